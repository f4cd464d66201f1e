//! From encodings to points. As ZIP 215 requires, `y` need not be reduced, and `x = 0` may have either
//! sign. A *root* of an encoding is its `x` or `-x`, in 32 little-endian bytes.

use zerocopy::transmute;

use super::{
    field::{FieldVector, LANE_COUNT, Mask, join_limbs, raise_to_root_exponent, split_limbs},
    point::{AffinePoint, CURVE_D},
};

/// `2^((p - 1) / 4)`, whose square is -1.
const ROOT_OF_MINUS_ONE: FieldVector = FieldVector::from_limbs(
    [[
        34513072, 25610706, 9377949, 3500415, 12389472, 33281959, 41962654, 31548777, 326685,
        11406482,
    ]; LANE_COUNT],
);
/// Points that are decompressed together.
const DECOMPRESSION_WIDTH: usize = 2 * LANE_COUNT;

/// Returns a root of each of `encodings`, or `None` if one is not on the curve.
#[target_feature(enable = "avx2")]
pub fn compute_roots(encodings: &[[u8; 32]]) -> Option<Vec<[u8; 32]>> {
    let mut roots = Vec::with_capacity(encodings.len() + DECOMPRESSION_WIDTH);
    for chunk in encodings.chunks(DECOMPRESSION_WIDTH) {
        let groups: [[[u8; 32]; LANE_COUNT]; 2] =
            transmute!(pad_chunk::<DECOMPRESSION_WIDTH>(chunk));
        let equations = groups.map(|group| CurveEquation::new(&group));
        let powers = raise_to_root_exponent(
            &(equations.each_ref()).map(|side| side.numerator.multiply(&side.denominator)),
        );
        for (equation, power) in equations.iter().zip(&powers) {
            let root = equation.solve(power)?.normalize();
            roots.extend((0..LANE_COUNT).map(|lane| join_limbs(&root.get_limbs(lane))));
        }
    }
    roots.truncate(encodings.len());
    Some(roots)
}

/// Returns whether each of `candidates` is a root of its entry of `encodings`.
#[target_feature(enable = "avx2")]
pub fn check_roots(encodings: &[[u8; 32]], candidates: &[[u8; 32]]) -> Vec<bool> {
    let chunks = encodings
        .chunks(LANE_COUNT)
        .zip(candidates.chunks(LANE_COUNT));
    let verdicts = chunks.flat_map(|(encodings, candidates)| {
        let equation = CurveEquation::new(encodings);
        let actual = equation.evaluate(&parse_elements(candidates));
        equation.numerator.subtract(&actual).is_zero()
    });
    verdicts.take(encodings.len()).collect()
}

/// Returns the points of `encodings`, given their `roots`.
#[target_feature(enable = "avx2")]
pub fn build_points(encodings: &[[u8; 32]], roots: &[[u8; 32]]) -> Vec<AffinePoint> {
    let mut points = Vec::with_capacity(encodings.len() + LANE_COUNT);
    for (encodings, roots) in encodings.chunks(LANE_COUNT).zip(roots.chunks(LANE_COUNT)) {
        let (root, signs) = (
            parse_elements(roots),
            pad_chunk::<LANE_COUNT>(encodings).map(|bytes| bytes[31] >> 7),
        );
        let is_odd = root.is_odd();
        let has_other_sign = std::array::from_fn(|lane| u8::from(is_odd[lane]) != signs[lane]);
        let negation = FieldVector::ZERO.subtract(&root).reduce();
        let x = root.replace_lanes(Mask::from_flags(has_other_sign), &negation);
        points.extend(AffinePoint::from_coordinates(
            &x,
            &parse_elements(encodings),
        ));
    }
    points.truncate(encodings.len());
    points
}

/// Repeats the first entry of the nonempty `chunk` up to `LENGTH`.
fn pad_chunk<const LENGTH: usize>(chunk: &[[u8; 32]]) -> [[u8; 32]; LENGTH] {
    std::array::from_fn(|index| *chunk.get(index).unwrap_or(&chunk[0]))
}

fn parse_elements(chunk: &[[u8; 32]]) -> FieldVector {
    FieldVector::from_limbs(pad_chunk(chunk).each_ref().map(split_limbs))
}

/// `x^2 * denominator = numerator` for up to four encodings. The denominator is never zero.
struct CurveEquation {
    numerator: FieldVector,
    denominator: FieldVector,
}

impl CurveEquation {
    #[target_feature(enable = "avx2")]
    fn new(encodings: &[[u8; 32]]) -> Self {
        let y_squared = parse_elements(encodings).square();
        Self {
            numerator: y_squared.subtract(&FieldVector::ONE), // 3
            denominator: y_squared.multiply(&CURVE_D).add(&FieldVector::ONE), // 2
        }
    }

    /// Returns the left side for `x`.
    #[target_feature(enable = "avx2")]
    fn evaluate(&self, x: &FieldVector) -> FieldVector {
        x.square().multiply(&self.denominator)
    }

    /// `power` is `(numerator * denominator)^((p - 5) / 8)`.
    #[target_feature(enable = "avx2")]
    fn solve(&self, power: &FieldVector) -> Option<FieldVector> {
        let candidate = self.numerator.multiply(power);
        let actual = self.evaluate(&candidate);
        let is_root = self.numerator.subtract(&actual).is_zero();
        let is_root_of_negation = self.numerator.add(&actual).is_zero();
        let has_roots = (0..LANE_COUNT).all(|lane| is_root[lane] || is_root_of_negation[lane]);
        let rotated = candidate.multiply(&ROOT_OF_MINUS_ONE);
        has_roots.then(|| rotated.replace_lanes(Mask::from_flags(is_root), &candidate))
    }
}
