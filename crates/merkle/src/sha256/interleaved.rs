//! SHA-256 of several messages at once with the SHA extensions of x86-64.
//!
//! Each round of one message waits for the previous one, so a single message uses half of the
//! processor's hashing unit.

use std::arch::x86_64::*;

use vidalia_types::Hash;
use zerocopy::transmute;

use super::constants::{BLOCK_BYTES, INITIAL_STATE, MIN_PADDING_BYTES, ROUND_CONSTANTS, plan_load};

/// Number of messages whose rounds are interleaved.
const MAX_LANE_COUNT: usize = 4;

/// The initial state as the instructions order it.
const INITIAL_HALVES: [[u32; 4]; 2] = {
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
    [[f, e, b, a], [h, g, d, c]]
};

type State = [__m128i; 2];
/// The 16 words of a block.
type Block = [__m128i; 4];

/// Returns the 4 words at `OFFSET` of the padded `message`.
#[inline]
#[target_feature(enable = "avx2")]
fn load_words<const LENGTH: usize, const OFFSET: usize>(message: &[u8; LENGTH]) -> __m128i {
    let (indexes, padding) = const { plan_load(LENGTH, OFFSET) };
    let bytes = message[OFFSET.min(LENGTH.saturating_sub(16))..].first_chunk::<16>();
    let bytes = transmute!(*bytes.expect("16 bytes remain"));
    _mm_or_si128(
        _mm_shuffle_epi8(bytes, transmute!(indexes)),
        transmute!(padding),
    )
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
    let mut states: [State; LANE_COUNT] = [transmute!(INITIAL_HALVES); LANE_COUNT];
    // Constant offsets make the padding constant.
    macro_rules! load_blocks {
        ($($offset:literal)*) => {{
            let mut blocks = [[_mm_setzero_si128(); 4]; LANE_COUNT];
            for (block, message) in blocks.iter_mut().zip(messages) {
                *block = [$(load_words::<LENGTH, $offset>(message)),*];
            }
            blocks
        }};
    }
    compress_blocks(&mut states, load_blocks!(0 16 32 48));
    if LENGTH + MIN_PADDING_BYTES > BLOCK_BYTES {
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

/// Appends the hash of each of `messages` to `hashes`.
#[target_feature(enable = "sha,avx2")]
pub(super) fn hash_messages<const LENGTH: usize>(
    messages: &[[u8; LENGTH]],
    hashes: &mut Vec<Hash>,
) {
    let (groups, rest) = messages.as_chunks::<MAX_LANE_COUNT>();
    for group in groups {
        hash_lanes(group, hashes);
    }
    for message in rest {
        hash_lanes(std::array::from_ref(message), hashes);
    }
}
