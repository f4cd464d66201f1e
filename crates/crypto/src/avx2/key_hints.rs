//! The `x` coordinates of recent keys, which save their square roots.
//!
//! An entry is only a hint, and is checked against the curve equation at each use. So no verdict depends
//! on the table, and it needs neither whole keys nor locks: a foreign or torn entry is a miss.

use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};

use zerocopy::transmute;

use super::decompression::{check_roots, compute_roots};

/// The table holds 97% of two million keys. It has 136 MiB, of which only the used pages are resident.
const SET_COUNT: usize = 1 << 20;
const WAY_COUNT: usize = 4;
pub const MAX_HINT_COUNT: usize = SET_COUNT * WAY_COUNT;

/// 16 bits of the key of each entry, or 0 for an unused one.
static TAGS: [[AtomicU16; WAY_COUNT]; SET_COUNT] =
    [const { [const { AtomicU16::new(0) }; WAY_COUNT] }; SET_COUNT];
static HINTS: [[[AtomicU64; 4]; SET_COUNT]; WAY_COUNT] =
    [const { [const { [const { AtomicU64::new(0) }; 4] }; SET_COUNT] }; WAY_COUNT];

/// Returns the index of the set of `key`, and its tag.
fn locate_key(key: &[u8; 32]) -> (usize, u16) {
    let [first_word, second_word, ..]: [u32; 8] = transmute!(*key);
    (first_word as usize % SET_COUNT, (second_word as u16).max(1))
}

fn find_way(set_index: usize, tag: u16) -> Option<usize> {
    (TAGS[set_index].iter()).position(|stored| stored.load(Relaxed) == tag)
}

pub fn read_hint(key: &[u8; 32]) -> [u8; 32] {
    let (set_index, tag) = locate_key(key);
    find_way(set_index, tag).map_or([0; 32], |way| {
        transmute!((HINTS[way][set_index].each_ref()).map(|word| word.load(Relaxed)))
    })
}

fn write_hint(key: &[u8; 32], hint: [u8; 32]) {
    let (set_index, tag) = locate_key(key);
    let way = (find_way(set_index, tag).or(find_way(set_index, 0)))
        .unwrap_or(usize::from(tag) % WAY_COUNT);
    let words: [u64; 4] = transmute!(hint);
    for (word, value) in HINTS[way][set_index].iter().zip(words) {
        word.store(value, Relaxed);
    }
    TAGS[set_index][way].store(tag, Relaxed);
}

/// Like `compute_roots`, for `keys` that may recur.
#[target_feature(enable = "avx2")]
pub fn find_key_roots(keys: &[[u8; 32]]) -> Option<Vec<[u8; 32]>> {
    let mut roots = Vec::from_iter(keys.iter().map(read_hint));
    let is_hit = check_roots(keys, &roots);
    let missed_indexes = Vec::from_iter((0..keys.len()).filter(|index| !is_hit[*index]));
    let missed_keys = Vec::from_iter(missed_indexes.iter().map(|index| keys[*index]));
    for (index, root) in missed_indexes.into_iter().zip(compute_roots(&missed_keys)?) {
        write_hint(&keys[index], root);
        roots[index] = root;
    }
    Some(roots)
}
