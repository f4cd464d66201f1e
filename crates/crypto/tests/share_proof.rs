//! Proofs of shares, and the tables with which they are checked.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use vidalia_crypto::{curve::*, *};
use vidalia_types::{BlsSignature, hash_parts};

const DST: &[u8] = b"dst";
const MESSAGE: &[u8] = b"message";

fn generate_keys(rng: &mut StdRng) -> (BlsSecretKey, VerifyingKey) {
    let secret = BlsSecretKey::generate(rng);
    let key = VerifyingKey::parse(&secret.get_public_key()).unwrap();
    (secret, key)
}

/// Follows `docs/signing.md`, for any `share` and with a random nonce.
fn prove_point(secret: &BlsSecretKey, share: BlsSignature, rng: &mut StdRng) -> ShareProof {
    let (hash, nonce) = (hash_to_g1(DST, MESSAGE), Scalar::generate(rng));
    let digest = hash_parts(&[
        b"vidalia/share-challenge/v1",
        &secret.get_public_key().0,
        &hash.compress(),
        &share.0,
        &(hash * &nonce).compress(),
        &(G2::get_generator() * &nonce).compress(),
    ]);
    let challenge = *digest.0.first_chunk::<6>().unwrap();
    let response = *(Scalar::reduce_bytes(&challenge) * secret.get_scalar() + nonce).to_bytes();
    ShareProof {
        challenge,
        response,
    }
}

/// Multiplies random curve points by a third of the curve's order, with complete additions.
fn generate_point_of_order_3(rng: &mut StdRng) -> G1 {
    const COFACTOR: u128 = 0x396c_8c00_5555_e156_8c00_aaab_0000_aaab;
    let multiply_point = |point: G1, factor: &[u8]| {
        (0..8 * factor.len())
            .rev()
            .fold(G1::default(), |sum, index| {
                sum + sum
                    + [G1::default(), point][usize::from(factor[index / 8] >> (index % 8) & 1)]
            })
    };
    let points = std::iter::repeat_with(|| G1Affine::decompress_unchecked(&rng.random()));
    (points.flatten())
        .map(|point| multiply_point(point.to_projective(), &(COFACTOR / 3).to_le_bytes()))
        .map(|point| multiply_point(point, &*(-Scalar::from_u64(1)).to_bytes()) + point)
        .find(|point| !point.is_identity())
        .inspect(|point| assert!((point + point + point).is_identity()))
        .unwrap()
}

#[test]
fn match_plain_products_with_tables() {
    let rng = &mut StdRng::seed_from_u64(0);
    let (hash, generator) = (hash_to_g1(DST, MESSAGE), G2::get_generator());
    let tables = (G1Table::new(hash), G2Table::new(generator));
    let edges = [0, 1, 15, 16, 255, 256, u64::MAX].map(Scalar::from_u64);
    for factor in edges
        .into_iter()
        .chain((0..20).map(|_| Scalar::generate(rng)))
    {
        for factor in [factor.clone(), -factor] {
            assert_eq!(tables.0.multiply_base(&factor), hash * &factor);
            assert_eq!(tables.1.multiply_base(&factor), generator * &factor);
        }
    }
}

#[test]
fn accept_only_unaltered_key_message_share_and_proof() {
    let rng = &mut StdRng::seed_from_u64(1);
    let ((secret, key), (_, other_key)) = (generate_keys(rng), generate_keys(rng));
    let (share, proof) = (
        Bls.sign(&secret, DST, MESSAGE),
        Bls.prove_share(&secret, DST, MESSAGE),
    );
    let mut shares = vec![
        (&key, share, proof),
        (&other_key, share, proof),
        (
            &key,
            Bls.sign(&secret, DST, b"other"),
            Bls.prove_share(&secret, DST, b"other"),
        ),
        (&key, share, ShareProof::default()),
        (&key, BlsSignature(G1::default().compress()), proof),
    ];
    for index in 0..48 + 6 + 32 {
        let (mut share, mut proof) = (share, proof);
        let mut bytes = (share.0.iter_mut())
            .chain(&mut proof.challenge)
            .chain(&mut proof.response);
        *bytes.nth(index).unwrap() ^= 0xa0;
        shares.push((&key, share, proof));
    }
    for count in [5, shares.len()] {
        let expected = Vec::from_iter((0..count).map(|index| index == 0));
        assert_eq!(Bls.screen_shares(&shares[..count], DST, MESSAGE), expected);
    }
}

#[test]
fn reject_wrong_shares_that_the_key_owner_proves() {
    let rng = &mut StdRng::seed_from_u64(2);
    let (secret, key) = generate_keys(rng);
    // A third of all challenges cancel an error of order 3, so only the subgroup check finds it.
    let errors = [
        G1::default(),
        G1::get_generator(),
        generate_point_of_order_3(rng),
    ];
    for error in errors.into_iter().cycle().take(60) {
        let point = hash_to_g1(DST, MESSAGE) * secret.get_scalar() + error;
        let share = BlsSignature(point.compress());
        let proved = (&key, share, prove_point(&secret, share, rng));
        assert_eq!(
            Bls.screen_shares(&[proved], DST, MESSAGE),
            [error.is_identity()]
        );
    }
}

#[test]
fn derive_another_nonce_for_each_key_and_message() {
    let rng = &mut StdRng::seed_from_u64(3);
    let mut nonces = std::collections::BTreeSet::new();
    for secret in [(); 2].map(|()| BlsSecretKey::generate(rng)) {
        for (dst, message) in [(DST, MESSAGE), (DST, b"other"), (b"other", MESSAGE)] {
            let ShareProof {
                challenge,
                response,
            } = Bls.prove_share(&secret, dst, message);
            let nonce = Scalar::reduce_bytes(&response)
                - Scalar::reduce_bytes(&challenge) * secret.get_scalar();
            assert!(nonces.insert(*nonce.to_bytes()));
        }
    }
}
