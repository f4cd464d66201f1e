//! The arithmetic against `curve25519-dalek`, at the limits of its limbs, and with the assertions of
//! magnitudes. `tests/ed25519.rs` compares the verdicts of all backends.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use vidalia_types::PublicKey;

use super::{
    decompression::{build_points, check_roots, compute_roots},
    field::{FieldVector, LANE_COUNT, Limbs, Mask, get_max_limb, join_limbs, split_limbs},
    key_hints::{find_key_roots, read_hint},
    multiscalar::{WINDOW_COUNTS, Windows, sum_multiples},
    point::{AffinePoint, PointVector, Scratch},
};
use crate::BatchBackend;

/// Defines a test with a seeded generator, which passes trivially only where AVX2 code never runs.
macro_rules! avx2_test {
    (fn $name:ident($rng:ident) $body:block) => {
        #[test]
        #[allow(unsafe_code)]
        fn $name() {
            #[target_feature(enable = "avx2")]
            fn run_test($rng: &mut StdRng) $body

            if is_x86_feature_detected!("avx2") {
                // SAFETY: the condition detects AVX2.
                unsafe { run_test(&mut StdRng::seed_from_u64(0)) }
            }
        }
    };
}

/// Returns the largest element of `magnitude` in lane 0, and mixes extreme and random limbs in the rest.
fn draw_extreme_elements(rng: &mut StdRng, magnitude: u64) -> FieldVector {
    FieldVector::from_limbs(std::array::from_fn(|lane| {
        std::array::from_fn(|index| {
            let max = get_max_limb(index, magnitude) as u32;
            [max, 0, rng.random_range(0..=max)][rng.random_range(0..=lane.min(2))]
        })
    }))
}

#[target_feature(enable = "avx2")]
fn get_canonical_limbs(elements: &FieldVector) -> [Limbs; LANE_COUNT] {
    std::array::from_fn(|lane| elements.normalize().get_limbs(lane))
}

#[target_feature(enable = "avx2")]
fn decompress_points(encodings: &[[u8; 32]]) -> Option<Vec<AffinePoint>> {
    Some(build_points(encodings, &compute_roots(encodings)?))
}

#[target_feature(enable = "avx2")]
fn add_point(sum: &mut PointVector, point: &AffinePoint, is_negated: bool) {
    let mut scratch = Scratch::EMPTY;
    sum.add_affine(
        point,
        Mask::from_flags([is_negated; LANE_COUNT]),
        &mut scratch,
    );
}

avx2_test! {
    fn multiply_largest_limbs_without_overflow(rng) {
        for _ in 0..5_000 {
            let (first, second) = (draw_extreme_elements(rng, 5), draw_extreme_elements(rng, 3));
            let (reduced_first, reduced_second) = (first.normalize(), second.normalize());
            assert_eq!(
                get_canonical_limbs(&first.multiply(&second)),
                get_canonical_limbs(&reduced_second.multiply(&reduced_first))
            );
            assert_eq!(
                get_canonical_limbs(&second.square()),
                get_canonical_limbs(&reduced_second.multiply(&reduced_second))
            );
            let subtrahend = draw_extreme_elements(rng, 1);
            assert_eq!(
                get_canonical_limbs(&second.subtract(&subtrahend).add(&subtrahend)),
                get_canonical_limbs(&second)
            );
        }
    }
}

avx2_test! {
    fn normalize_values_around_the_modulus(_rng) {
        for low_byte in 0..=u8::MAX {
            let (mut bytes, mut remainder) = ([0xff; 32], [0; 32]);
            (bytes[0], remainder[0]) = (low_byte, low_byte.wrapping_sub(0xed));
            let expected = split_limbs(if low_byte < 0xed { &bytes } else { &remainder });
            let elements = FieldVector::from_limbs([split_limbs(&bytes); LANE_COUNT]);
            // The second form has twice the modulus added.
            for elements in [elements, elements.subtract(&FieldVector::ZERO)] {
                assert_eq!(get_canonical_limbs(&elements), [expected; LANE_COUNT]);
                assert_eq!(elements.is_zero(), [low_byte == 0xed; LANE_COUNT]);
                assert_eq!(elements.is_odd(), [expected[0] % 2 == 1; LANE_COUNT]);
            }
        }
    }
}

avx2_test! {
    fn decompress_the_encodings_that_dalek_does(rng) {
        let valid = EIGHT_TORSION[1].compress().0;
        for _ in 0..2_000 {
            let encoding = [(); 32].map(|()| [0, 0xff, rng.random()][rng.random_range(0..3)]);
            let mut encodings = vec![valid; rng.random_range(1..12)];
            let index = rng.random_range(0..encodings.len());
            encodings[index] = encoding;
            let expected = CompressedEdwardsY(encoding).decompress().is_some();
            assert_eq!(decompress_points(&encodings).is_some(), expected, "{encoding:?}");
        }
    }
}

avx2_test! {
    fn match_sums_of_dalek_with_every_number_of_windows(rng) {
        for count in WINDOW_COUNTS {
            let windows = Windows { count };
            let bias = windows.get_bias();
            // Few distinct points make buckets meet equal points and their negations.
            let bases = EIGHT_TORSION.map(|torsion| {
                torsion + EdwardsPoint::mul_base(&Scalar::from(rng.random_range(0..3_u8)))
            });
            let (mut expected, mut encodings, mut scalars) = (EIGHT_TORSION[0], vec![], vec![]);
            for _ in 0..rng.random_range(1..100) {
                let point = bases[rng.random_range(0..bases.len())];
                let scalar = [0, bias, u128::MAX, rng.random()][rng.random_range(0..4)];
                expected += point * Scalar::from(scalar) - point * Scalar::from(bias);
                encodings.push(point.compress().0);
                scalars.push(scalar);
            }
            let sum = sum_multiples(None, &decompress_points(&encodings).unwrap(), &scalars, windows);
            // Only the first difference is the identity; the third is the point of order 2.
            let candidates = [0, 1, 4].map(|index| (expected + EIGHT_TORSION[index]).compress().0);
            for (index, candidate) in decompress_points(&candidates).unwrap().iter().enumerate() {
                let mut difference = sum;
                add_point(&mut difference, candidate, true);
                assert_eq!(difference.is_identity(), [index == 0; LANE_COUNT], "{count} windows");
            }
        }
    }
}

avx2_test! {
    fn accept_only_the_two_roots_as_hints(rng) {
        let random = [(); 50].map(|()| EdwardsPoint::mul_base(&Scalar::from(rng.random::<u128>())));
        for point in random.into_iter().chain(EIGHT_TORSION) {
            let encoding = point.compress().0;
            let root = compute_roots(&[encoding]).unwrap()[0];
            let elements = FieldVector::from_limbs([split_limbs(&root); LANE_COUNT]);
            let negation = get_canonical_limbs(&FieldVector::ZERO.subtract(&elements))[0];
            let mut hints = vec![root; 257];
            (0..255).for_each(|bit| hints[bit][bit / 8] ^= 1 << (bit % 8));
            hints[256] = join_limbs(&negation);
            let expected = Vec::from_iter((0..257).map(|index| index >= 255));
            assert_eq!(check_roots(&[encoding; 257], &hints), expected);

            let points = build_points(&[encoding; 2], &hints[255..]);
            let mut difference = PointVector::IDENTITY;
            add_point(&mut difference, &points[0], false);
            add_point(&mut difference, &points[1], true);
            assert!(difference.is_identity()[0]);
        }
    }
}

avx2_test! {
    fn find_the_same_roots_with_and_without_stored_hints(rng) {
        let mut keys = Vec::new();
        for _ in 0..40 {
            let key = EdwardsPoint::mul_base(&Scalar::from(rng.random::<u128>())).compress().0;
            keys.insert(rng.random_range(0..=keys.len()), key);
            assert_eq!(find_key_roots(&keys), compute_roots(&keys));
            assert_eq!(Some(vec![read_hint(&key)]), compute_roots(&[key]));
        }
        // This encoding has the table entry of a valid key.
        let mut off_curve = keys[0];
        while CompressedEdwardsY(off_curve).decompress().is_some() {
            off_curve[20] = rng.random();
        }
        keys.push(off_curve);
        assert_eq!(find_key_roots(&keys), None);
    }
}

avx2_test! {
    fn keep_the_hints_of_four_prepared_keys_in_one_set(_rng) {
        // The first four bytes select the set, and the next two are the tag.
        let build_encoding = |tag: u8| std::array::from_fn(|index| if index == 4 { tag } else { 7 });
        let encodings = (0..=u8::MAX).map(build_encoding);
        let keys = Vec::from_iter(encodings.filter(|key| compute_roots(&[*key]).is_some()).take(5));
        let is_stored = |key: &&[u8; 32]| Some(vec![read_hint(key)]) == compute_roots(&[**key]);
        for (key_count, expected_count) in [(0, 0), (4, 4), (5, 4)] {
            let prepared = Vec::from_iter(keys[..key_count].iter().map(|key| PublicKey(*key)));
            BatchBackend::Avx2.prepare_keys(&prepared);
            assert_eq!(keys.iter().filter(is_stored).count(), expected_count);
        }
        assert!(is_stored(&&keys[4]));
    }
}

/// The high and the low half of an integer below the modulus. Its arithmetic shares no code with `field`.
type Residue = (u128, u128);

const MODULUS: Residue = (u128::MAX >> 1, u128::MAX - 18);

fn add_residues(first: Residue, second: Residue) -> Residue {
    let (low, carry) = first.1.overflowing_add(second.1);
    let high = first.0 + second.0 + u128::from(carry);
    if (high, low) < MODULUS {
        return (high, low);
    }
    let (low, borrow) = low.overflowing_sub(MODULUS.1);
    (high - MODULUS.0 - u128::from(borrow), low)
}

/// Returns `factor` times the integer with `limbs`, which may exceed their widths.
fn multiply_residue(mut factor: Residue, limbs: Limbs) -> Residue {
    let (mut product, mut carry) = ((0, 0), 0);
    // The last limb continues beyond bit 255.
    for (limb, bit_count) in limbs
        .into_iter()
        .zip([26, 25, 26, 25, 26, 25, 26, 25, 26, 33])
    {
        carry += u64::from(limb);
        for _ in 0..bit_count {
            if carry % 2 == 1 {
                product = add_residues(product, factor);
            }
            (factor, carry) = (add_residues(factor, factor), carry / 2);
        }
    }
    product
}

avx2_test! {
    fn match_integer_arithmetic_at_the_limb_bounds(rng) {
        for _ in 0..5_000 {
            let (first, second) = (draw_extreme_elements(rng, 5), draw_extreme_elements(rng, 3));
            for (left, actual) in [(first, first.multiply(&second)), (second, second.square())] {
                for (lane, limbs) in get_canonical_limbs(&actual).iter().enumerate() {
                    let factor = multiply_residue((0, 1), left.get_limbs(lane));
                    let [low, high]: [u128; 2] = zerocopy::transmute!(join_limbs(limbs));
                    assert_eq!((high, low), multiply_residue(factor, second.get_limbs(lane)));
                }
            }
        }
    }
}

/// Returns a point whose `y` has only limbs at or next to their bounds, and its encoding.
fn draw_extreme_point(rng: &mut StdRng) -> (EdwardsPoint, [u8; 32]) {
    loop {
        let mut encoding = join_limbs(&std::array::from_fn(|index| {
            let max = (1 << (26 - index % 2)) - 1;
            [0, 1, max - 1, max, max, max][rng.random_range(0..6)]
        }));
        encoding[31] |= u8::from(rng.random::<bool>()) << 7;
        if let Some(point) = CompressedEdwardsY(encoding).decompress() {
            return (point, encoding);
        }
    }
}

avx2_test! {
    fn match_sums_of_dalek_for_points_with_extreme_limbs(rng) {
        for count in WINDOW_COUNTS.cycle().take(200) {
            let windows = Windows { count };
            let bias = windows.get_bias();
            let (mut expected, mut encodings, mut scalars) = (EIGHT_TORSION[0], vec![], vec![]);
            for _ in 0..rng.random_range(1..20) {
                let (point, encoding) = draw_extreme_point(rng);
                let scalar = [0, bias - 1, bias + 1, u128::MAX, rng.random()][rng.random_range(0..5)];
                expected += point * Scalar::from(scalar) - point * Scalar::from(bias);
                encodings.push(encoding);
                scalars.push(scalar);
            }
            // The second pass reads the hints of the first.
            for _ in 0..2 {
                let points = build_points(&encodings, &find_key_roots(&encodings).unwrap());
                let mut sum = sum_multiples(None, &points, &scalars, windows);
                add_point(&mut sum, &decompress_points(&[expected.compress().0]).unwrap()[0], true);
                assert_eq!(sum.is_identity(), [true; LANE_COUNT], "{encodings:?}");
            }
        }
    }
}
