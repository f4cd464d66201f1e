//! Verdicts on shares whose errors are chosen to cancel in the syndromes of one group.

use std::{collections::BTreeMap, iter};

use rand::{Rng, SeedableRng, rngs::StdRng};
use vidalia_crypto::{curve::*, *};
use vidalia_types::BlsSignature;

const DST: &[u8] = b"dst";
const MESSAGE: &[u8] = b"message";

/// Adds `errors[i]` times the generator to share `i`, and checks that exactly the unchanged shares
/// are valid.
fn assert_verdicts(errors: &[i64]) {
    let mut rng = StdRng::seed_from_u64(0);
    let sign_share = |error: &i64| {
        let secret = BlsSecretKey::generate(&mut rng);
        let offset = G1::get_generator().multiply_small(error.unsigned_abs());
        let offset = if *error < 0 { -offset } else { offset };
        let share = hash_to_g1(DST, MESSAGE) * secret.get_scalar() + offset;
        let key = VerifyingKey::parse(&secret.get_public_key()).unwrap();
        (
            WeightedKey::new(key, &mut rng),
            BlsSignature(share.compress()),
        )
    };
    let signed: Vec<_> = errors.iter().map(sign_share).collect();
    let shares: Vec<_> = signed.iter().map(|(key, share)| (key, *share)).collect();
    let expected: Vec<_> = errors.iter().map(|error| *error == 0).collect();
    assert_eq!(
        Bls.verify_shares(&shares, DST, MESSAGE),
        expected,
        "errors {errors:?}"
    );
}

#[test]
fn find_every_invalid_subset_of_8_shares() {
    for set in 0..256 {
        assert_verdicts(&Vec::from_iter((0..8).map(|index| (set >> index) & 1)));
    }
}

#[test]
fn reject_colluding_shares_and_accept_the_share_that_they_frame() {
    // A finite difference of order `k` cancels in the first `k` unweighted syndromes. Without one
    // of its terms, it has the syndromes of a single error at the index of that term.
    for difference in [
        &[1, -1][..],
        &[1, -2, 1],
        &[1, -3, 3, -1],
        &[1, -4, 6, -4, 1],
    ] {
        let errors = [&[0], difference, &[0; 2]].concat();
        assert_verdicts(&errors);
        for framed_index in 1..=difference.len() {
            let mut errors = errors.clone();
            errors[framed_index] = 0;
            assert_verdicts(&errors);
        }
    }
}

#[test]
fn reject_cancelling_shares_whose_weights_have_32_equal_bits() {
    let mut seeds_by_word = BTreeMap::new();
    let mut collisions = (0..).filter_map(|seed| {
        let word = StdRng::seed_from_u64(seed).next_u32();
        Some([seeds_by_word.insert(word, seed)?, seed])
    });
    let secret = BlsSecretKey::from_scalar(Scalar::from_u64(7));
    let key = VerifyingKey::parse(&secret.get_public_key()).unwrap();
    let keys = (collisions.next().unwrap())
        .map(|seed| WeightedKey::new(key.clone(), &mut StdRng::seed_from_u64(seed)));
    let valid = hash_to_g1(DST, MESSAGE) * secret.get_scalar();
    let invalid = [valid + G1::get_generator(), valid - G1::get_generator()];
    let shares = Vec::from_iter(iter::zip(
        &keys,
        invalid.map(|share| BlsSignature(share.compress())),
    ));
    assert_eq!(Bls.verify_shares(&shares, DST, MESSAGE), [false, false]);
}
