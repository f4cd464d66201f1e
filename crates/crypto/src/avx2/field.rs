//! Four elements of GF(2^255 - 19), one in each 64-bit lane of ten AVX2 vectors.
//!
//! Limb `i` has the weight `2^ceil(25.5 * i)`, so limbs have 26 and 25 bits in turn. An element has
//! *magnitude* `m` if each limb is at most `1.01 * m` times its modulus. Products have magnitude 1.
//! Magnitudes depend on the formula and never on the data, and the unit tests assert them.

use std::arch::{asm, x86_64::*};

use zerocopy::transmute;

pub const LANE_COUNT: usize = 4;
pub const LIMB_COUNT: usize = 10;

/// The limbs of one element.
pub type Limbs = [u32; LIMB_COUNT];

/// Repeats `$body` with `$index` as a constant, so that every limb can stay in a register.
macro_rules! unroll {
    ($index:ident in [$($value:literal),*] $body:block) => {
        $({
            const $index: usize = $value;
            $body
        })*
    };
    ($index:ident $body:block) => {
        unroll!($index in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] $body)
    };
}

pub(super) use unroll;

/// Returns the products of the low 32 bits of `limb` and of `factors[INDEX]`. With the intrinsics in
/// place of this and of `add_term`, LLVM reorders and spills the columns, which costs 8%.
#[inline]
#[target_feature(enable = "avx2")]
#[allow(unsafe_code)]
fn multiply_limb<const INDEX: usize>(limb: __m256i, factors: &[__m256i; LIMB_COUNT]) -> __m256i {
    const { assert!(INDEX < LIMB_COUNT) };
    let product;
    // SAFETY: the instruction belongs to AVX2, and reads only `factors[INDEX]`.
    unsafe {
        asm!(
            "vpmuludq {}, {}, [{} + {}]",
            lateout(ymm_reg) product,
            in(ymm_reg) limb,
            in(reg) factors,
            const INDEX * size_of::<__m256i>(),
            options(readonly, nostack, preserves_flags),
        );
    }
    product
}

/// Adds `term` to `column`, which is `None` before its first term.
#[inline]
#[target_feature(enable = "avx2")]
#[allow(unsafe_code)]
fn add_term(column: &mut Option<__m256i>, term: __m256i) {
    let Some(sum) = column else {
        return *column = Some(term);
    };
    // SAFETY: the instruction belongs to AVX2, and accesses no memory.
    unsafe {
        asm!(
            "vpaddq {0}, {0}, {1}",
            inout(ymm_reg) *sum,
            in(ymm_reg) term,
            options(nomem, nostack, preserves_flags),
        );
    }
}

/// Returns the limb at `index` of a difference, to which twice the modulus is added.
#[inline]
#[target_feature(enable = "avx2")]
fn subtract_limbs(index: usize, first: __m256i, second: __m256i) -> __m256i {
    let modulus_limb = get_limb_mask(index) - if index == 0 { 18 } else { 0 };
    _mm256_sub_epi64(
        _mm256_add_epi64(first, _mm256_set1_epi64x(2 * modulus_limb)),
        second,
    )
}

const fn get_limb_bits(index: usize) -> u32 {
    26 - (index % 2) as u32
}

const fn get_limb_mask(index: usize) -> i64 {
    (1 << get_limb_bits(index)) - 1
}

pub const fn get_max_limb(index: usize, magnitude: u64) -> u64 {
    ((101 * magnitude) << get_limb_bits(index)) / 100
}

/// Returns the low 255 bits of the little-endian `bytes`, which may exceed the modulus.
pub fn split_limbs(bytes: &[u8; 32]) -> Limbs {
    std::array::from_fn(|index| {
        let position = (51 * index).div_ceil(2);
        let word = bytes[position / 8..]
            .first_chunk()
            .expect("at most byte 28");
        (u32::from_le_bytes(*word) >> (position % 8)) & get_limb_mask(index) as u32
    })
}

/// The inverse of `split_limbs`, for `limbs` without excess.
pub fn join_limbs(limbs: &Limbs) -> [u8; 32] {
    let mut halves = [0_u128; 2];
    for (index, limb) in limbs.iter().enumerate() {
        // Limb 5 starts at bit 128.
        halves[index / 5] |= u128::from(*limb) << ((51 * index).div_ceil(2) % 128);
    }
    transmute!(halves)
}

/// A condition for each lane: all bits set, or none.
#[derive(Clone, Copy)]
pub struct Mask(pub __m256i);

impl Mask {
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn from_flags(flags: [bool; LANE_COUNT]) -> Self {
        Self(transmute!(flags.map(|flag| -i64::from(flag))))
    }

    #[target_feature(enable = "avx2")]
    pub fn to_flags(self) -> [bool; LANE_COUNT] {
        let lanes: [i64; LANE_COUNT] = transmute!(self.0);
        lanes.map(|lane| lane != 0)
    }
}

#[derive(Clone, Copy)]
pub struct FieldVector(pub [__m256i; LIMB_COUNT]);

impl FieldVector {
    pub const ZERO: Self = Self::from_limbs([[0; LIMB_COUNT]; LANE_COUNT]);
    pub const ONE: Self = Self::from_limbs([[1, 0, 0, 0, 0, 0, 0, 0, 0, 0]; LANE_COUNT]);

    pub const fn from_limbs(lanes: [Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [[0; LANE_COUNT]; LIMB_COUNT];
        unroll!(INDEX {
            unroll!(LANE in [0, 1, 2, 3] {
                limbs[INDEX][LANE] = lanes[LANE][INDEX] as u64;
            });
        });
        Self(transmute!(limbs))
    }

    pub fn get_limbs(&self, lane: usize) -> Limbs {
        let limbs: &[[u64; LANE_COUNT]; LIMB_COUNT] = zerocopy::transmute_ref!(&self.0);
        std::array::from_fn(|index| limbs[index][lane] as u32)
    }

    #[inline]
    fn assert_magnitude(&self, magnitude: u64) {
        if cfg!(test) {
            let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] = transmute!(self.0);
            for (index, lanes) in limbs.into_iter().enumerate() {
                let limit = get_max_limb(index, magnitude);
                assert!(
                    lanes.iter().all(|limb| u64::from(*limb as u32) <= limit),
                    "limb {index}: {lanes:?}"
                );
            }
        }
    }

    /// The magnitudes add up.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(&self, other: &Self) -> Self {
        let mut sum = *self;
        unroll!(INDEX {
            sum.0[INDEX] = _mm256_add_epi64(self.0[INDEX], other.0[INDEX]);
        });
        sum
    }

    /// The magnitude doubles.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn double_in_place(&mut self) {
        unroll!(INDEX {
            self.0[INDEX] = _mm256_add_epi64(self.0[INDEX], self.0[INDEX]);
        });
    }

    /// `other` has magnitude 1. Twice the modulus is added, so the magnitude grows by 2.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn subtract(&self, other: &Self) -> Self {
        other.assert_magnitude(1);
        let mut difference = *self;
        unroll!(INDEX {
            difference.0[INDEX] = subtract_limbs(INDEX, self.0[INDEX], other.0[INDEX]);
        });
        difference
    }

    /// Stores `self + other` and `self - other`, with the magnitudes of `add` and `subtract`.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn store_sum_and_difference(&self, other: &Self, sum: &mut Self, difference: &mut Self) {
        other.assert_magnitude(1);
        unroll!(INDEX {
            sum.0[INDEX] = _mm256_add_epi64(self.0[INDEX], other.0[INDEX]);
            difference.0[INDEX] = subtract_limbs(INDEX, self.0[INDEX], other.0[INDEX]);
        });
    }

    /// Sets the lanes of `mask` to `other`, and the rest to `limbs`. The result is only a factor: the
    /// high halves of its lanes, which a multiplication ignores, are not zero.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn set_factor(&mut self, limbs: &Limbs, mask: &Mask, other: &Limbs) {
        unroll!(INDEX {
            let (first, second) = (limbs[INDEX] as i32, other[INDEX] as i32);
            self.0[INDEX] =
                _mm256_blendv_epi8(_mm256_set1_epi32(first), _mm256_set1_epi32(second), mask.0);
        });
    }

    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn replace_lanes(&self, mask: Mask, other: &Self) -> Self {
        let mut selected = *self;
        unroll!(INDEX {
            selected.0[INDEX] = _mm256_blendv_epi8(self.0[INDEX], other.0[INDEX], mask.0);
        });
        selected
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn multiply(&self, other: &Self) -> Self {
        let mut product = Self::ZERO;
        product.set_product(self, other);
        product
    }

    /// `first` has magnitude 5 at most, and `second` 3, so that 19 times its limbs fit 32 bits. The
    /// largest column is then below `15.4 * 124.5 * 2^52 < 2^63`.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn set_product(&mut self, first: &Self, second: &Self) {
        first.assert_magnitude(5);
        second.assert_magnitude(3);
        // A column from 2^255 on wraps around with a factor of 19.
        let (mut wrapped, mut columns) = (Self::ZERO.0, [None; LIMB_COUNT]);
        unroll!(INDEX in [1, 2, 3, 4, 5, 6, 7, 8, 9] {
            wrapped[INDEX] = multiply_limb::<INDEX>(_mm256_set1_epi64x(19), &second.0);
        });
        unroll!(LEFT {
            let limb = first.0[LEFT];
            let multiples = [limb, _mm256_add_epi32(limb, limb)];
            unroll!(RIGHT {
                // The weights of two odd limbs multiply to twice that of their column.
                let multiple = multiples[LEFT * RIGHT % 2];
                let factors = [&second.0, &wrapped][(LEFT + RIGHT) / LIMB_COUNT];
                let term = multiply_limb::<RIGHT>(multiple, factors);
                add_term(&mut columns[(LEFT + RIGHT) % LIMB_COUNT], term);
            });
        });
        *self = Self::from_columns(columns).reduce();
    }

    #[inline(always)]
    fn from_columns(columns: [Option<__m256i>; LIMB_COUNT]) -> Self {
        let mut sums = Self::ZERO;
        unroll!(INDEX {
            sums.0[INDEX] = columns[INDEX].expect("every column has a term");
        });
        sums
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn square(mut self) -> Self {
        self.square_in_place();
        self
    }

    /// `self` has magnitude 3 at most.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn square_in_place(&mut self) {
        self.assert_magnitude(3);
        let (mut wrapped, mut columns) = (Self::ZERO.0, [None; LIMB_COUNT]);
        unroll!(INDEX in [5, 6, 7, 8, 9] {
            wrapped[INDEX] = multiply_limb::<INDEX>(_mm256_set1_epi64x(19), &self.0);
        });
        unroll!(LEFT {
            let (limb, doubled) = (self.0[LEFT], _mm256_add_epi32(self.0[LEFT], self.0[LEFT]));
            let multiples = [limb, doubled, _mm256_add_epi32(doubled, doubled)];
            unroll!(RIGHT {
                // As in `set_product`, but a term of two different limbs stands for both orders.
                if (LEFT..).contains(&RIGHT) {
                    let multiple = multiples[usize::from(LEFT != RIGHT) + LEFT * RIGHT % 2];
                    let factors = [&self.0, &wrapped][(LEFT + RIGHT) / LIMB_COUNT];
                    let term = multiply_limb::<RIGHT>(multiple, factors);
                    add_term(&mut columns[(LEFT + RIGHT) % LIMB_COUNT], term);
                }
            });
        });
        *self = Self::from_columns(columns).reduce();
    }

    /// Cuts the limb at `index` to its width, and returns the excess.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn take_carry(&mut self, index: usize) -> __m256i {
        let limb = self.0[index];
        self.0[index] = _mm256_and_si256(limb, _mm256_set1_epi64x(get_limb_mask(index)));
        match index % 2 {
            0 => _mm256_srli_epi64::<26>(limb),
            _ => _mm256_srli_epi64::<25>(limb),
        }
    }

    /// Moves the excess of the limb at `index` to the next one; 2^255 wraps around to 19.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn propagate_carry(&mut self, index: usize) {
        let mut carry = self.take_carry(index);
        if index == LIMB_COUNT - 1 {
            let tripled = _mm256_add_epi64(carry, _mm256_slli_epi64::<1>(carry));
            carry = _mm256_add_epi64(tripled, _mm256_slli_epi64::<4>(carry));
        }
        let next = &mut self.0[(index + 1) % LIMB_COUNT];
        *next = _mm256_add_epi64(*next, carry);
    }

    /// Reduces limbs below 2^63 to magnitude 1, in two interleaved chains. Only limbs 1 and 6 can
    /// then exceed their width, by less than 2^17.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn reduce(mut self) -> Self {
        unroll!(INDEX in [0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0] {
            self.propagate_carry(INDEX);
        });
        self
    }

    /// Returns the representative below the modulus, with no excess in any limb.
    #[target_feature(enable = "avx2")]
    pub fn normalize(&self) -> Self {
        // The reduced value is below twice the modulus, which it reaches if adding 19 overflows 2^255.
        let (mut value, nineteen) = (self.reduce(), _mm256_set1_epi64x(19));
        let (mut trial, mut overflow) = (value, nineteen);
        unroll!(INDEX {
            trial.0[INDEX] = _mm256_add_epi64(trial.0[INDEX], overflow);
            overflow = trial.take_carry(INDEX);
        });
        let is_too_large = _mm256_cmpgt_epi64(overflow, _mm256_setzero_si256());
        unroll!(INDEX in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
            value.propagate_carry(INDEX);
        });
        value.replace_lanes(Mask(is_too_large), &trial)
    }

    #[target_feature(enable = "avx2")]
    pub fn is_zero(&self) -> [bool; LANE_COUNT] {
        let limbs = self.normalize().0.into_iter();
        let bits = limbs.fold(_mm256_setzero_si256(), |bits, limb| {
            _mm256_or_si256(bits, limb)
        });
        Mask(_mm256_cmpeq_epi64(bits, _mm256_setzero_si256())).to_flags()
    }

    #[target_feature(enable = "avx2")]
    pub fn is_odd(&self) -> [bool; LANE_COUNT] {
        Mask(_mm256_slli_epi64::<63>(self.normalize().0[0])).to_flags()
    }
}

/// Returns `base^(2^squaring_count) * factor` for each pair. The chains are independent, so the
/// processor overlaps the carries of one with the products of another.
#[target_feature(enable = "avx2")]
fn square_and_multiply<const COUNT: usize>(
    bases: &[FieldVector; COUNT],
    squaring_count: usize,
    factors: &[FieldVector; COUNT],
) -> [FieldVector; COUNT] {
    let mut powers = *bases;
    for _ in 0..squaring_count {
        for power in &mut powers {
            power.square_in_place();
        }
    }
    std::array::from_fn(|index| powers[index].multiply(&factors[index]))
}

/// Raises `bases` to `(p - 5) / 8 = 2^252 - 3`. `ones_k` has the exponent `2^k - 1`.
#[target_feature(enable = "avx2")]
pub fn raise_to_root_exponent<const COUNT: usize>(
    bases: &[FieldVector; COUNT],
) -> [FieldVector; COUNT] {
    let ones_2 = square_and_multiply(bases, 1, bases);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, bases);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_25 = square_and_multiply(&ones_20, 5, &ones_5);
    let ones_50 = square_and_multiply(&ones_25, 25, &ones_25);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(&ones_200, 50, &ones_50);
    square_and_multiply(&ones_250, 2, bases)
}
