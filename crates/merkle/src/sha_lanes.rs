//! SHA-256 of several messages at once with the SHA extensions of x86-64.
//!
//! Each round of one message waits for the previous one, so a single message uses half of the
//! processor's hashing unit. No library interleaves messages of our lengths. See
//! `journal/decisions/interleaved-hashing.md`.

use std::arch::x86_64::*;

use vidalia_types::Hash;
use zerocopy::transmute;

/// Number of messages whose rounds are interleaved.
const MAX_LANE_COUNT: usize = 4;
const BLOCK_BYTES: usize = 64;
/// The byte 0x80 and the number of bits.
const MIN_PADDING_BYTES: usize = 9;

/// FIPS 180-4, section 5.3.3, as the instructions order it: `[F, E, B, A]` and `[H, G, D, C]`.
const INITIAL_STATE: [[u32; 4]; 2] = [
    [0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667],
    [0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372],
];

/// FIPS 180-4, section 4.2.2: the first 32 fractional bits of the cube roots of the first 64 primes.
const ROUND_CONSTANTS: [[u32; 4]; 16] = {
    let (mut constants, mut index, mut prime) = ([[0; 4]; 16], 0, 1u128);
    while index < 64 {
        prime += 1;
        let mut divisor = 2;
        while prime % divisor != 0 {
            divisor += 1;
        }
        if divisor == prime {
            let (mut root, mut bit) = (0u128, 1 << 35);
            while bit > 0 {
                if (root | bit).pow(3) <= prime << 96 {
                    root |= bit;
                }
                bit >>= 1;
            }
            constants[index / 4][index % 4] = root as u32;
            index += 1;
        }
    }
    constants
};

type State = [__m128i; 2];
/// The 16 words of a block.
type Block = [__m128i; 4];

/// Reverses the bytes of each word.
#[inline]
#[target_feature(enable = "avx2")]
fn swap_bytes(words: __m128i) -> __m128i {
    _mm_shuffle_epi8(
        words,
        _mm_set_epi64x(0x0c0d0e0f_08090a0b, 0x04050607_00010203),
    )
}

/// Returns the 16 bytes at `offset` of the padded `message`, which has `padded_length` bytes.
#[inline]
#[target_feature(enable = "avx2")]
fn load_words<const LENGTH: usize>(
    message: &[u8; LENGTH],
    offset: usize,
    padded_length: usize,
) -> __m128i {
    let load_bytes = |offset: usize| -> __m128i {
        transmute!(
            *message[offset..]
                .first_chunk::<16>()
                .expect("16 bytes remain")
        )
    };
    if offset + 16 <= LENGTH {
        return swap_bytes(load_bytes(offset));
    }
    // The indexes select the rest of the message from its last 16 bytes, and zeros otherwise.
    let (mut indexes, mut padding) = ([0x80u8; 16], [0u8; 16]);
    for index in 0..16 {
        match (offset + index).checked_sub(LENGTH) {
            None => indexes[index ^ 3] = (offset + index + 16 - LENGTH) as u8,
            Some(0) => padding[index ^ 3] = 0x80,
            Some(_) => {}
        }
    }
    if offset + 16 == padded_length {
        padding[12..].copy_from_slice(&(8 * LENGTH as u32).to_le_bytes());
    }
    let rest = _mm_shuffle_epi8(load_bytes(LENGTH.saturating_sub(16)), transmute!(indexes));
    _mm_or_si128(rest, transmute!(padding))
}

#[inline]
#[target_feature(enable = "sha,avx2")]
fn compress_blocks<const LANE_COUNT: usize>(
    states: &mut [State; LANE_COUNT],
    mut blocks: [Block; LANE_COUNT],
) {
    let initial_states = *states;
    // Constant indexes keep the words in registers.
    macro_rules! run_rounds {
        ($($group:literal)*) => {$(
            for ([first, second], words) in states.iter_mut().zip(&mut blocks) {
                if $group >= 4 {
                    let [oldest, older, newer, newest] =
                        [0, 1, 2, 3].map(|age| words[($group + age) % 4]);
                    let partial = _mm_add_epi32(
                        _mm_sha256msg1_epu32(oldest, older),
                        _mm_alignr_epi8::<4>(newest, newer),
                    );
                    words[$group % 4] = _mm_sha256msg2_epu32(partial, newest);
                }
                let sums = _mm_add_epi32(words[$group % 4], transmute!(ROUND_CONSTANTS[$group]));
                *second = _mm_sha256rnds2_epu32(*second, *first, sums);
                *first = _mm_sha256rnds2_epu32(*first, *second, _mm_shuffle_epi32::<0x0e>(sums));
            }
        )*};
    }
    run_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (half, initial) in (states.as_flattened_mut().iter_mut()).zip(initial_states.as_flattened())
    {
        *half = _mm_add_epi32(*half, *initial);
    }
}

#[inline]
#[target_feature(enable = "sha,avx2")]
fn hash_lanes<const LENGTH: usize, const LANE_COUNT: usize>(
    messages: &[[u8; LENGTH]; LANE_COUNT],
    hashes: &mut Vec<Hash>,
) {
    let padded_length = (LENGTH + MIN_PADDING_BYTES).next_multiple_of(BLOCK_BYTES);
    let mut states: [State; LANE_COUNT] = [transmute!(INITIAL_STATE); LANE_COUNT];
    // Constant offsets make the padding constant.
    macro_rules! load_blocks {
        ($($offset:literal)*) => {{
            let mut blocks = [[_mm_setzero_si128(); 4]; LANE_COUNT];
            for (block, message) in blocks.iter_mut().zip(messages) {
                *block = [$(load_words(message, $offset, padded_length)),*];
            }
            blocks
        }};
    }
    compress_blocks(&mut states, load_blocks!(0 16 32 48));
    if padded_length > BLOCK_BYTES {
        compress_blocks(&mut states, load_blocks!(64 80 96 112));
    }
    let reversal = _mm_set_epi64x(0x00010203_04050607, 0x08090a0b_0c0d0e0f);
    hashes.extend(states.iter().map(|[first, second]| {
        Hash(transmute!([
            _mm_shuffle_epi8(_mm_unpackhi_epi64(*second, *first), reversal),
            _mm_shuffle_epi8(_mm_unpacklo_epi64(*second, *first), reversal),
        ]))
    }));
}

#[target_feature(enable = "sha,avx2")]
fn hash_messages<const LENGTH: usize>(messages: &[[u8; LENGTH]]) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(messages.len());
    let (groups, rest) = messages.as_chunks::<MAX_LANE_COUNT>();
    for group in groups {
        hash_lanes(group, &mut hashes);
    }
    for message in rest {
        hash_lanes(std::array::from_ref(message), &mut hashes);
    }
    hashes
}

/// Returns the hash of each of `messages`, or `None` if the processor lacks the instructions or a
/// message does not have 16 to 119 bytes.
#[allow(unsafe_code)]
pub(crate) fn try_hash_messages<const LENGTH: usize>(
    messages: &[[u8; LENGTH]],
) -> Option<Vec<Hash>> {
    let is_supported = (16..=2 * BLOCK_BYTES - MIN_PADDING_BYTES).contains(&LENGTH)
        && is_x86_feature_detected!("sha")
        && is_x86_feature_detected!("avx2");
    // SAFETY: the processor has both features that the function enables.
    is_supported.then(|| unsafe { hash_messages(messages) })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use vidalia_types::hash_parts;

    use super::*;

    fn check_length<const LENGTH: usize>() {
        let mut messages = [[0; LENGTH]; 2 * MAX_LANE_COUNT + 1];
        ChaCha8Rng::seed_from_u64(0).fill_bytes(messages.as_flattened_mut());
        let has_instructions = is_x86_feature_detected!("sha") && is_x86_feature_detected!("avx2");
        for count in 0..=messages.len() {
            let expected = messages[..count]
                .iter()
                .map(|message| hash_parts(&[message]));
            assert_eq!(
                try_hash_messages(&messages[..count]),
                has_instructions.then(|| expected.collect()),
                "{count} messages of {LENGTH} bytes"
            );
        }
    }

    #[test]
    fn match_the_library_at_each_boundary_of_the_padding() {
        macro_rules! check_lengths {
            ($($length:literal)*) => {$(check_length::<$length>();)*};
        }
        check_lengths!(16 17 41 47 48 53 55 56 63 64 65 112 119);
        assert_eq!(try_hash_messages(&[[0; 15]]), None);
        assert_eq!(try_hash_messages(&[[0; 120]]), None);
    }
}
