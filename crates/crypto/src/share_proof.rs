//! Chaum-Pedersen proofs that a share and its key have the same discrete logarithm.
//!
//! They reject an invalid share without a pairing, and are only a filter: the combination of the
//! accepted shares is still verified. A forgery, which takes 2^48 hashes, therefore only causes a
//! search with pairings. `docs/signing.md` specifies the proof.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use vidalia_types::{BlsPublicKey, BlsSignature, hash_parts, hash_value};

use crate::{
    BlsSecretKey, KEY_OPERATION_STACK_BYTES, VerifyingKey,
    curve::{G1, G1Affine, G1Table, G2, G2Table, Scalar},
    run_and_zeroize_stack,
};

/// Proofs from which a table of the message's hash saves more time than it takes.
const MIN_TABLE_PROOFS: usize = 16;

static GENERATOR_TABLE: LazyLock<G2Table> = LazyLock::new(|| G2Table::new(G2::get_generator()));

/// A little-endian integer.
type Challenge = [u8; 6];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareProof {
    pub challenge: Challenge,
    /// A little-endian scalar.
    pub response: [u8; 32],
}

/// A share with the key of its sender and its proof.
pub type ProvedShare<'a> = (&'a VerifyingKey, BlsSignature, ShareProof);

fn compute_challenge(
    statement: (&BlsPublicKey, [u8; 48], BlsSignature),
    commitments: (G1, G2),
) -> Challenge {
    let transcript = (
        statement,
        commitments.0.compress(),
        commitments.1.compress(),
    );
    let digest = hash_value("vidalia/share-challenge/v1", &transcript);
    std::array::from_fn(|index| digest.0[index])
}

fn decode_challenge(challenge: Challenge) -> u64 {
    let mut bytes = [0; 8];
    bytes[..challenge.len()].copy_from_slice(&challenge);
    u64::from_le_bytes(bytes)
}

/// Returns the proof for the share of `key` on the message that hashes to `hash`.
pub(crate) fn create_proof(key: &BlsSecretKey, hash: G1) -> ShareProof {
    // Built with the first share, so that the first invalid ones do not wait for it.
    LazyLock::force(&GENERATOR_TABLE);
    run_and_zeroize_stack::<KEY_OPERATION_STACK_BYTES, _>(|| {
        // Two challenges for one nonce would reveal `secret`, so the whole statement is computed
        // here from the inputs of the nonce.
        let (secret, encoded_hash) = (key.get_scalar(), hash.compress());
        let seed = hash_parts(&[
            b"vidalia/share-nonce/v1",
            &*secret.to_bytes(),
            &encoded_hash,
        ]);
        let nonce = Scalar::generate(&mut ChaCha20Rng::from_seed(seed.0));
        let share = BlsSignature((hash * secret).compress());
        let challenge = compute_challenge(
            (&key.get_public_key(), encoded_hash, share),
            (hash * &nonce, G2::get_generator() * &nonce),
        );
        let response = Scalar::from_u64(decode_challenge(challenge)) * secret + &nonce;
        ShareProof {
            challenge,
            response: *response.to_bytes(),
        }
    })
}

/// Returns whether each of `shares`, on the message that hashes to `hash`, has a valid proof.
pub(crate) fn check_proofs(shares: &[ProvedShare<'_>], hash: G1) -> Vec<bool> {
    let hash_table = (shares.len() >= MIN_TABLE_PROOFS).then(|| G1Table::new(hash));
    let encoded_hash = hash.compress();
    let recompute_challenge = |(key, share, proof): &ProvedShare<'_>| {
        let point = G1Affine::decompress(&share.0)?.to_projective();
        let response = Scalar::from_bytes(&proof.response)?;
        let challenge = decode_challenge(proof.challenge);
        let hash_product = match &hash_table {
            Some(table) => table.multiply_base(&response),
            None => hash * &response,
        };
        let key_product = key.get_point().to_projective().multiply_small(challenge);
        let commitments = (
            hash_product - point.multiply_small(challenge),
            GENERATOR_TABLE.multiply_base(&response) - key_product,
        );
        Some(compute_challenge(
            (key.get_encoding(), encoded_hash, *share),
            commitments,
        ))
    };
    (shares.iter())
        .map(|share| recompute_challenge(share) == Some(share.2.challenge))
        .collect()
}
