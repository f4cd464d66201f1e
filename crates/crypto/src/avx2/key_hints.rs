//! The `x` coordinates of recent keys, which save their square roots.
//!
//! An entry is only a hint, and is checked against the curve equation at each use. So no verdict depends
//! on the table, and it needs neither keys nor locks: a foreign or torn entry is a miss.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use zerocopy::transmute;

use super::decompression::{check_roots, compute_roots};

/// The table has 32 MiB, of which only the used pages are resident.
const ENTRY_COUNT: usize = 1 << 20;

static HINTS: [[AtomicU64; 4]; ENTRY_COUNT] =
    [const { [const { AtomicU64::new(0) }; 4] }; ENTRY_COUNT];

fn get_entry(key: &[u8; 32]) -> &'static [AtomicU64; 4] {
    let [low_word, ..]: [u32; 8] = transmute!(*key);
    &HINTS[low_word as usize % ENTRY_COUNT]
}

pub fn read_hint(key: &[u8; 32]) -> [u8; 32] {
    transmute!(get_entry(key).each_ref().map(|word| word.load(Relaxed)))
}

fn write_hint(key: &[u8; 32], hint: [u8; 32]) {
    let words: [u64; 4] = transmute!(hint);
    for (word, value) in get_entry(key).iter().zip(words) {
        word.store(value, Relaxed);
    }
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
