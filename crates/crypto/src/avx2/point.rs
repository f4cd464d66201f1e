//! Four points of edwards25519, one in each lane.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson for `a = -1`. They are complete on this
//! curve, so equal points, the identity and points of small order need no special case. Comments
//! give the magnitudes that `field` defines.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::field::{FieldVector, LANE_COUNT, LIMB_COUNT, Limbs, Mask, unroll};

/// `d = -121665 / 121666`.
pub const CURVE_D: FieldVector = FieldVector::from_limbs(
    [[
        56195235, 13857412, 51736253, 6949390, 114729, 24766616, 60832955, 30306712, 48412415,
        21499315,
    ]; LANE_COUNT],
);

/// One affine point, prepared for additions.
pub struct AffinePoint {
    y_plus_x: Limbs,
    y_minus_x: Limbs,
    two_d_xy: Limbs,
    minus_two_d_xy: Limbs,
}

impl AffinePoint {
    #[target_feature(enable = "avx2")]
    pub fn from_coordinates(x: &FieldVector, y: &FieldVector) -> [Self; LANE_COUNT] {
        let (y_plus_x, y_minus_x) = (y.add(x), y.subtract(x)); // 2, 3
        let two_d_xy = x.add(x).multiply(y).multiply(&CURVE_D);
        let minus_two_d_xy = FieldVector::ZERO.subtract(&two_d_xy); // 2
        std::array::from_fn(|lane| Self {
            y_plus_x: y_plus_x.get_limbs(lane),
            y_minus_x: y_minus_x.get_limbs(lane),
            two_d_xy: two_d_xy.get_limbs(lane),
            minus_two_d_xy: minus_two_d_xy.get_limbs(lane),
        })
    }
}

/// One point in extended coordinates, with 32 bits for each limb.
#[derive(Clone, Copy)]
pub struct PackedPoint([__m256i; 5]);

impl PackedPoint {
    pub const IDENTITY: Self = {
        let mut coordinates = [[0_u32; LIMB_COUNT]; 4];
        (coordinates[1][0], coordinates[2][0]) = (1, 1);
        Self(transmute!(coordinates))
    };
}

/// Transposes a matrix of 64-bit words.
#[inline]
#[target_feature(enable = "avx2")]
fn transpose_words([first, second, third, fourth]: [__m256i; 4]) -> [__m256i; 4] {
    let lows = [
        _mm256_permute2x128_si256::<0x20>(first, third),
        _mm256_permute2x128_si256::<0x20>(second, fourth),
    ];
    let highs = [
        _mm256_permute2x128_si256::<0x31>(first, third),
        _mm256_permute2x128_si256::<0x31>(second, fourth),
    ];
    [
        _mm256_unpacklo_epi64(lows[0], lows[1]),
        _mm256_unpackhi_epi64(lows[0], lows[1]),
        _mm256_unpacklo_epi64(highs[0], highs[1]),
        _mm256_unpackhi_epi64(highs[0], highs[1]),
    ]
}

/// The intermediate values of an addition. As local variables they are cleared and copied, which costs 11%.
pub struct Scratch([FieldVector; 4]);

impl Scratch {
    pub const EMPTY: Self = Self([FieldVector::ZERO; 4]);
}

/// The extended coordinates `X`, `Y`, `Z` and `T`, of magnitude 1.
#[derive(Clone, Copy)]
pub struct PointVector([FieldVector; 4]);

impl PointVector {
    pub const IDENTITY: Self = Self([
        FieldVector::ZERO,
        FieldVector::ONE,
        FieldVector::ONE,
        FieldVector::ZERO,
    ]);

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn load_points(&mut self, [first, second, third, fourth]: [&PackedPoint; LANE_COUNT]) {
        unroll!(ROW in [0, 1, 2, 3, 4] {
            let pairs = transpose_words([first.0[ROW], second.0[ROW], third.0[ROW], fourth.0[ROW]]);
            unroll!(COLUMN in [0, 1, 2, 3] {
                let (index, pair) = (8 * ROW + 2 * COLUMN, pairs[COLUMN]);
                let limbs = &mut self.0[index / LIMB_COUNT].0[index % LIMB_COUNT..];
                limbs[0] = _mm256_and_si256(pair, _mm256_set1_epi64x(0xffff_ffff));
                limbs[1] = _mm256_srli_epi64::<32>(pair);
            });
        });
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn store_points(&self, points: [&mut PackedPoint; LANE_COUNT]) {
        unroll!(ROW in [0, 1, 2, 3, 4] {
            let mut pairs = [_mm256_setzero_si256(); 4];
            unroll!(COLUMN in [0, 1, 2, 3] {
                let index = 8 * ROW + 2 * COLUMN;
                let limbs = &self.0[index / LIMB_COUNT].0[index % LIMB_COUNT..];
                pairs[COLUMN] = _mm256_or_si256(limbs[0], _mm256_slli_epi64::<32>(limbs[1]));
            });
            let words = transpose_words(pairs);
            unroll!(LANE in [0, 1, 2, 3] {
                points[LANE].0[ROW] = words[LANE];
            });
        });
    }

    /// Completes an addition whose terms `A`, `B` and `D` are in `X`, `Y` and `Z`, and whose term `C` is
    /// the last scratch value. `D` has magnitude 2.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn finish_addition(&mut self, Scratch([e, f, g, h]): &mut Scratch) {
        let [x, y, z, t] = &mut self.0;
        z.store_sum_and_difference(h, g, f); // 3, 4
        y.store_sum_and_difference(x, h, e); // 2, 3
        x.set_product(f, e);
        y.set_product(g, h);
        z.set_product(f, g);
        t.set_product(e, h);
    }

    /// Subtracts `point` in the lanes of `is_negated` and adds it in the rest: 7 multiplications.
    #[target_feature(enable = "avx2")]
    pub fn add_affine(&mut self, point: &AffinePoint, is_negated: Mask, scratch: &mut Scratch) {
        let ([x, y, z, t], [sum, difference, factor, term_c]) = (&mut self.0, &mut scratch.0);
        y.store_sum_and_difference(x, sum, difference);
        z.double_in_place();
        factor.set_factor(&point.y_minus_x, &is_negated, &point.y_plus_x);
        x.set_product(difference, factor);
        factor.set_factor(&point.y_plus_x, &is_negated, &point.y_minus_x);
        y.set_product(sum, factor);
        factor.set_factor(&point.two_d_xy, &is_negated, &point.minus_two_d_xy);
        term_c.set_product(t, factor);
        self.finish_addition(scratch);
    }

    /// Takes 9 multiplications.
    #[target_feature(enable = "avx2")]
    pub fn add_points(&mut self, other: &Self, scratch: &mut Scratch) {
        let ([x, y, z, t], [other_x, other_y, other_z, other_t]) = (&mut self.0, &other.0);
        let [sum, difference, other_sum, other_difference] = &mut scratch.0;
        y.store_sum_and_difference(x, sum, difference);
        other_y.store_sum_and_difference(other_x, other_sum, other_difference);
        x.set_product(difference, other_difference);
        y.set_product(sum, other_sum);
        sum.set_product(t, other_t);
        sum.double_in_place();
        other_difference.set_product(sum, &CURVE_D);
        *sum = z.add(z);
        z.set_product(sum, other_z);
        self.finish_addition(scratch);
    }

    /// Multiplies by `2^count`, with 4 squarings and 3 multiplications for each doubling.
    #[target_feature(enable = "avx2")]
    pub fn double_repeatedly(&mut self, count: usize) {
        for index in 0..count {
            let [x, y, z, t] = &mut self.0;
            let (x_squared, y_squared, z_squared) = (x.square(), y.square(), z.square());
            // The negations of the paper's `E`, `F`, `G` and `H`, with magnitudes 1, 5, 3 and 2.
            let (g, h) = (x_squared.subtract(&y_squared), x_squared.add(&y_squared));
            let e = h.subtract(&x.add(y).square()).reduce();
            let f = z_squared.add(&z_squared).add(&g);
            x.set_product(&f, &e);
            y.set_product(&g, &h);
            z.set_product(&f, &g);
            if index == count - 1 {
                t.set_product(&e, &h);
            }
        }
    }

    /// Returns the point of `lane` in every lane.
    #[target_feature(enable = "avx2")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let broadcast = |coordinate: FieldVector| {
            FieldVector::from_limbs([coordinate.get_limbs(lane); LANE_COUNT])
        };
        Self(self.0.map(broadcast))
    }

    #[target_feature(enable = "avx2")]
    pub fn is_identity(&self) -> [bool; LANE_COUNT] {
        let [x, y, z, _] = &self.0;
        let (is_x_zero, is_y_one) = (x.is_zero(), y.subtract(z).is_zero());
        std::array::from_fn(|lane| is_x_zero[lane] && is_y_one[lane])
    }
}
