//! The batch equation of ZIP 215 with AVX2, for processors without AVX-512 IFMA.
//!
//! Every input is public, so nothing here runs in constant time. The `unsafe` code is the calls after the
//! detection of AVX2, and two instructions in `field`.
//! `journal/decisions/request-signatures.md` has the gain over
//! libraries.

mod decompression;
mod field;
mod key_hints;
mod multiscalar;
mod point;
mod product_sum;
#[cfg(test)]
mod tests;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand::RngExt;
use rand_core::CryptoRng;
use sha2::{Digest, Sha512};

pub use self::key_hints::MAX_HINT_COUNT;
use self::{
    decompression::{build_points, compute_roots},
    key_hints::find_key_roots,
    multiscalar::{Windows, sum_multiples},
    product_sum::{ProductSum, is_canonical},
};
use crate::ed25519::BatchItem;

/// Returns whether all `items` are valid, or `None` if the processor lacks AVX2.
#[allow(unsafe_code)]
pub fn try_verify_batch(items: &[BatchItem], rng: &mut impl CryptoRng) -> Option<bool> {
    // SAFETY: the function needs only AVX2, which the condition detects.
    is_x86_feature_detected!("avx2").then(|| unsafe { verify_batch(items, rng) })
}

/// Stores the hints of `keys`, unless one is not on the curve or the processor lacks AVX2.
#[allow(unsafe_code)]
pub fn store_key_hints(keys: &[[u8; 32]]) {
    // SAFETY: the function needs only AVX2, which the condition detects.
    is_x86_feature_detected!("avx2").then(|| unsafe { find_key_roots(keys) });
}

/// Checks `8 * (sum(z * R) + sum(z * h * A) - sum(z * S) * B) = 0`, where each signature `(R, S)` has
/// the key `A`, the challenge `h` and a coefficient `z` drawn from 2^128 values.
#[target_feature(enable = "avx2")]
fn verify_batch(items: &[BatchItem], rng: &mut impl CryptoRng) -> bool {
    // Signatures by one key share its term.
    let mut sorted = Vec::from_iter(items);
    sorted.sort_unstable_by_key(|item| &item.key.0);
    let groups = Vec::from_iter(sorted.chunk_by(|left, right| left.key == right.key));

    // The commitments `R` come first. Only the keys and `B` have scalars of more than 128 bits.
    let point_count = items.len() + groups.len() + 1;
    let low_windows = Windows::select_for(point_count);
    let high_windows = Windows::select_for(groups.len() + 1);
    let low_bias = low_windows.get_bias();
    let mut commitments = Vec::with_capacity(items.len());
    let mut low_scalars = Vec::with_capacity(point_count);
    let (mut keys, mut key_scalars) = (Vec::new(), Vec::new());
    let mut response_sum = ProductSum::default();
    for group in groups {
        let mut key_sum = ProductSum::default();
        for item in group {
            let [commitment, response]: [[u8; 32]; 2] = zerocopy::transmute!(item.signature.0);
            if !is_canonical(&response) {
                return false;
            }
            let biased_coefficient: u128 = rng.random();
            let challenge = compute_challenge(item, &commitment);
            key_sum.add_product((biased_coefficient, low_bias), challenge.as_bytes());
            response_sum.add_product((biased_coefficient, low_bias), &response);
            commitments.push(commitment);
            low_scalars.push(biased_coefficient);
        }
        keys.push(group[0].key.0);
        key_scalars.push(key_sum.reduce());
    }
    keys.push(ED25519_BASEPOINT_COMPRESSED.0);
    key_scalars.push(-response_sum.reduce());

    let mut high_scalars = Vec::with_capacity(keys.len());
    let biases = [low_bias, high_windows.get_bias()];
    for scalar in key_scalars {
        // The scalar is below 2^253, and the high bias below 2^127 + 2^126, so the sum fits 256 bits.
        let [low, high]: [u128; 2] = zerocopy::transmute!(scalar.to_bytes());
        let (low, carry) = low.overflowing_add(biases[0]);
        low_scalars.push(low);
        high_scalars.push(high + biases[1] + u128::from(carry));
    }
    let (Some(roots), Some(key_roots)) = (compute_roots(&commitments), find_key_roots(&keys))
    else {
        return false;
    };
    let points = build_points(&[commitments, keys].concat(), &[roots, key_roots].concat());
    let high = sum_multiples(None, &points[items.len()..], &high_scalars, high_windows);
    let mut sum = sum_multiples(Some(high), &points, &low_scalars, low_windows);
    sum.double_repeatedly(3);
    sum.is_identity()[0]
}

fn compute_challenge(item: &BatchItem, commitment: &[u8; 32]) -> Scalar {
    let hasher = Sha512::new()
        .chain_update(commitment)
        .chain_update(item.key.0)
        .chain_update([item.namespace.len() as u8])
        .chain_update(item.namespace)
        .chain_update(item.message);
    Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
}
