//! Faulty dealers for tests, benchmarks and fault injection. No honest operator calls them.

use std::{array, iter};

use rand_core::CryptoRng;
use vidalia_crypto::{BlsSecretKey, Scalar, curve::get_evaluation_point};
use vidalia_types::{OperatorId, encode};

use crate::{
    AcceptedDealing, DealingContext, DealingError, DecryptionKey,
    chunking_proof::{MaskSampling, get_chunk_bound},
    chunks::{CHUNK_BASE, CHUNK_COUNT, join_chunks, split_scalar},
    combination::compute_dealer_weights,
    dealer::Witness,
    decryption::decrypt_chunks,
};

/// The magnitude of the out-of-range chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkMagnitude {
    /// About the largest with which the dealing still verifies.
    Provable,
    /// Just below the bound that the proof guarantees. The dealing decrypts but does not verify.
    SearchLimit,
}

/// Like [`create_dealing`](crate::create_dealing), but all chunks of the recipients at
/// `target_indices` are outside `0..2^16`, so they must search. Unknown indices are ignored.
pub fn create_out_of_range_dealing(
    context: &DealingContext,
    dealer: OperatorId,
    secret: Option<&BlsSecretKey>,
    target_indices: &[usize],
    magnitude: ChunkMagnitude,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<u8> {
    let bound = get_chunk_bound(context.keys.len());
    let (offset, accepted_sums) = match magnitude {
        // A subset sum of c chunks of magnitude v has standard deviation v * sqrt(c) / 2, so the
        // accepted range spans 3 standard deviations on each side of the mean.
        ChunkMagnitude::Provable => {
            let chunk_count = CHUNK_COUNT * target_indices.len().max(1);
            (bound / (3 * chunk_count.isqrt() as i64), 0..bound)
        }
        ChunkMagnitude::SearchLimit => (bound - CHUNK_BASE, i64::MIN..i64::MAX),
    };
    let offsets = array::from_fn(|index| if index % 2 == 0 { offset } else { -offset });
    let mut witness = Witness::generate(context, secret, rng);
    for (index, (chunks, share)) in
        iter::zip(witness.chunks.iter_mut(), &witness.shares).enumerate()
    {
        if target_indices.contains(&index) {
            let remainder = split_scalar(&(share - join_chunks(&offsets)));
            *chunks = array::from_fn(|index| offsets[index] + remainder[index]);
        }
    }
    let mask = (bound - witness.chunks.as_flattened().iter().sum::<i64>()) / 2;
    let sampling = MaskSampling {
        masks: mask..mask + CHUNK_BASE,
        accepted_sums,
    };
    let statement = witness.create_statement(context);
    encode(&witness.prove_statement(context, dealer, statement, &sampling, rng))
}

/// Returns the valid dealing of `secret` that, combined with `others`, makes the dealer's own share
/// 0. The dealer has `index` in both committees and decrypts with `key`.
pub fn create_zero_share_dealing(
    context: &DealingContext,
    (dealer, index): (OperatorId, usize),
    (secret, key): (&BlsSecretKey, &DecryptionKey),
    others: &[AcceptedDealing],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Vec<u8>, DealingError> {
    let mut dealings = others.to_vec();
    dealings.push(AcceptedDealing {
        dealer_index: index,
        bytes: &[],
    });
    let weights = compute_dealer_weights(&dealings)?;
    let Witness {
        mut coefficients,
        shares,
        ..
    } = Witness::generate(context, Some(secret), rng);
    let chunks = decrypt_chunks(context, others, index, key)?;
    let parts = chunks
        .iter()
        .map(join_chunks)
        .chain([shares[index].clone()]);
    let share: Scalar = iter::zip(parts, &weights)
        .map(|(part, weight)| part * weight)
        .sum();
    // The combined share is linear in coefficient 1, with this nonzero slope.
    let slope = get_evaluation_point(index) * &weights[others.len()];
    coefficients[1] += -(share * slope.compute_inverse().expect("slope is nonzero"));
    let witness = Witness::from_coefficients(context, coefficients, rng);
    Ok(witness.encode_dealing(context, dealer, rng))
}
