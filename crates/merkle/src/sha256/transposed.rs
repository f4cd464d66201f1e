//! SHA-256 of 16 messages at once with AVX-512. Each vector holds one word of all messages.

use std::arch::x86_64::*;

use vidalia_types::Hash;
use zerocopy::transmute;

use super::constants::{BLOCK_BYTES, INITIAL_STATE, MIN_PADDING_BYTES, ROUND_CONSTANTS, plan_load};

pub(super) const LANE_COUNT: usize = 16;

/// Truth tables of three inputs.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

type State = [__m512i; 8];
type Block = [__m512i; 16];

/// Reverses the bytes of each word.
#[inline]
#[target_feature(enable = "avx512bw")]
fn swap_bytes(words: __m512i) -> __m512i {
    let indexes = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
    _mm512_shuffle_epi8(words, indexes)
}

/// Transposes the 4 by 4 words that `rows` have in each quarter.
#[inline]
#[target_feature(enable = "avx512bw")]
fn transpose_words([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    let (low_ab, high_ab) = (_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
    let (low_cd, high_cd) = (_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
    [
        _mm512_unpacklo_epi64(low_ab, low_cd),
        _mm512_unpackhi_epi64(low_ab, low_cd),
        _mm512_unpacklo_epi64(high_ab, high_cd),
        _mm512_unpackhi_epi64(high_ab, high_cd),
    ]
}

/// Returns the 4 words at `OFFSET` of the padded `messages`. The quarter `q` of a result has the
/// messages `4q` to `4q + 3`.
#[inline]
#[target_feature(enable = "avx512bw")]
fn load_words<const LENGTH: usize, const OFFSET: usize>(
    messages: &[[u8; LENGTH]; LANE_COUNT],
) -> [__m512i; 4] {
    let (indexes, padding) = const { plan_load(LENGTH, OFFSET) };
    let mut words = [_mm512_setzero_si512(); 4];
    if OFFSET < LENGTH {
        let start = OFFSET.min(LENGTH.saturating_sub(16));
        let indexes = _mm512_broadcast_i32x4(transmute!(indexes));
        for (row, words) in words.iter_mut().enumerate() {
            let load_quarter = |quarter: usize| -> __m128i {
                let bytes = messages[4 * quarter + row][start..].first_chunk::<16>();
                transmute!(*bytes.expect("16 bytes remain"))
            };
            let bytes = _mm512_castsi128_si512(load_quarter(0));
            let bytes = _mm512_inserti32x4::<1>(bytes, load_quarter(1));
            let bytes = _mm512_inserti32x4::<2>(bytes, load_quarter(2));
            *words = _mm512_shuffle_epi8(_mm512_inserti32x4::<3>(bytes, load_quarter(3)), indexes);
        }
        words = transpose_words(words);
    }
    let padding: [i32; 4] = transmute!(padding);
    for (index, word) in words.iter_mut().enumerate() {
        let padding = _mm512_set1_epi32(padding[index]);
        // The compiler simplifies the schedule of a constant word.
        *word = match OFFSET + 4 * index < LENGTH {
            true => _mm512_or_si512(*word, padding),
            false => padding,
        };
    }
    words
}

/// Applies the compression function of FIPS 180-4, section 6.2.2, to `$state`.
macro_rules! compress_block {
    ($state:ident, $words:expr) => {{
        let (mut words, mut variables): (Block, State) = (transmute!($words), $state);
        compress_block!(@rounds words variables
            0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31
            32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60
            61 62 63);
        for (word, variable) in $state.iter_mut().zip(variables) {
            *word = _mm512_add_epi32(*word, variable);
        }
    }};
    // Constant indexes keep the words in registers.
    (@rounds $words:ident $variables:ident $($round:literal)*) => {$(
        if $round >= 16 {
            $words[$round % 16] = compute_next_word([
                $words[$round % 16],
                $words[($round + 1) % 16],
                $words[($round + 9) % 16],
                $words[($round + 14) % 16],
            ]);
        }
        let constant = _mm512_set1_epi32(ROUND_CONSTANTS[$round / 4][$round % 4] as i32);
        $variables = run_round($variables, _mm512_add_epi32($words[$round % 16], constant));
    )*};
}

/// Takes the words that are 16, 15, 7 and 2 rounds old.
#[inline]
#[target_feature(enable = "avx512bw")]
fn compute_next_word([oldest, older, newer, newest]: [__m512i; 4]) -> __m512i {
    let sigma0 = _mm512_ternarylogic_epi32::<XOR>(
        _mm512_ror_epi32::<7>(older),
        _mm512_ror_epi32::<18>(older),
        _mm512_srli_epi32::<3>(older),
    );
    let sigma1 = _mm512_ternarylogic_epi32::<XOR>(
        _mm512_ror_epi32::<17>(newest),
        _mm512_ror_epi32::<19>(newest),
        _mm512_srli_epi32::<10>(newest),
    );
    _mm512_add_epi32(
        _mm512_add_epi32(oldest, sigma0),
        _mm512_add_epi32(newer, sigma1),
    )
}

/// `addend` is the sum of the round's word and its constant.
#[inline]
#[target_feature(enable = "avx512bw")]
fn run_round([a, b, c, d, e, f, g, h]: State, addend: __m512i) -> State {
    let sum0 = _mm512_ternarylogic_epi32::<XOR>(
        _mm512_ror_epi32::<2>(a),
        _mm512_ror_epi32::<13>(a),
        _mm512_ror_epi32::<22>(a),
    );
    let sum1 = _mm512_ternarylogic_epi32::<XOR>(
        _mm512_ror_epi32::<6>(e),
        _mm512_ror_epi32::<11>(e),
        _mm512_ror_epi32::<25>(e),
    );
    let choice = _mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
    let first = _mm512_add_epi32(_mm512_add_epi32(_mm512_add_epi32(h, addend), choice), sum1);
    let second = _mm512_add_epi32(sum0, _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c));
    let (next_a, next_e) = (_mm512_add_epi32(first, second), _mm512_add_epi32(d, first));
    [next_a, a, b, c, next_e, e, f, g]
}

/// Appends the hash of each message of `groups` to `hashes`.
#[target_feature(enable = "avx512bw")]
pub(super) fn hash_groups<const LENGTH: usize>(
    groups: &[[[u8; LENGTH]; LANE_COUNT]],
    hashes: &mut Vec<Hash>,
) {
    let initial_state = INITIAL_STATE.map(|word| _mm512_set1_epi32(word as i32));
    for messages in groups {
        macro_rules! load_block {
            ($($offset:literal)*) => {[$(load_words::<LENGTH, $offset>(messages)),*]};
        }
        let mut state = initial_state;
        compress_block!(state, load_block!(0 16 32 48));
        if LENGTH + MIN_PADDING_BYTES > BLOCK_BYTES {
            compress_block!(state, load_block!(64 80 96 112));
        }
        for word in &mut state {
            *word = swap_bytes(*word);
        }
        let [a, b, c, d, e, f, g, h] = state;
        let halves = [transpose_words([a, b, c, d]), transpose_words([e, f, g, h])];
        let halves: [[[[u8; 16]; 4]; 4]; 2] = transmute!(halves);
        hashes.extend((0..LANE_COUNT).map(|lane| {
            let (quarter, row) = (lane / 4, lane % 4);
            Hash(transmute!([
                halves[0][row][quarter],
                halves[1][row][quarter]
            ]))
        }));
    }
}
