//! Decryption of one recipient's share.

use std::iter;

use vidalia_crypto::{BlsSecretKey, curve::G1};
use vidalia_types::PublicSharing;
use zeroize::Zeroizing;

use crate::{
    AcceptedDealing, DealingContext, DealingError, DecryptionKey,
    chunking_proof::get_chunk_bound,
    chunks::{CHUNK_COUNT, Chunks, join_chunks},
    combination::compute_dealer_weights,
    discrete_log::{find_honest_chunk, find_large_chunks},
    encoding::parse_curve_point,
    format::Dealing,
};

/// Returns the share of `recipient_index` in `sharing`, which `dealings` define.
///
/// This succeeds for every set of verified dealings, unless a dealer that knew `key` made the share
/// 0, which can neither sign nor be dealt. Chunks outside `0..2^16`, which only a faulty dealer
/// sends, cost a search of up to a few seconds and 64 MiB.
pub fn decrypt_share(
    context: &DealingContext,
    dealings: &[AcceptedDealing],
    sharing: &PublicSharing,
    recipient_index: usize,
    key: &DecryptionKey,
) -> Result<BlsSecretKey, DealingError> {
    let recipient_count = context.keys.len();
    let encryption_key =
        context
            .keys
            .get(recipient_index)
            .ok_or(DealingError::InvalidRecipientIndex {
                index: recipient_index,
                recipient_count,
            })?;
    // With a wrong key, every chunk would take the longest search and then fail.
    if G1::get_generator() * &*key.0 != encryption_key.to_projective() {
        return Err(DealingError::WrongDecryptionKey(recipient_index));
    }
    let weights = compute_dealer_weights(dealings)?;
    let chunks = decrypt_chunks(context, dealings, recipient_index, key)?;
    let terms =
        iter::zip(chunks.iter(), weights).map(|(chunks, weight)| join_chunks(chunks) * weight);
    let share = BlsSecretKey::from_scalar(terms.sum());
    if sharing.public_shares.get(recipient_index) != Some(&share.get_public_key()) {
        return Err(DealingError::ShareMismatch(recipient_index));
    }
    if share.get_scalar().is_zero() {
        return Err(DealingError::ZeroShare(recipient_index));
    }
    Ok(share)
}

/// Returns the chunks of `recipient_index` in each of `dealings`.
pub(crate) fn decrypt_chunks(
    context: &DealingContext,
    dealings: &[AcceptedDealing],
    recipient_index: usize,
    key: &DecryptionKey,
) -> Result<Zeroizing<Vec<Chunks>>, DealingError> {
    let mut chunks = Zeroizing::new(vec![[0; CHUNK_COUNT]; dealings.len()]);
    let (mut large_chunks, mut large_plaintexts) = (Vec::new(), Vec::new());
    for (dealing, row) in iter::zip(dealings, chunks.iter_mut()) {
        let statement = Dealing::parse(context, dealing.bytes)?.statement;
        let pairs = iter::zip(
            &statement.randomizers,
            &statement.ciphertexts[recipient_index],
        );
        for (chunk, (randomizer, ciphertext)) in iter::zip(row, pairs) {
            // The key multiplies only subgroup points, so small-order components reveal nothing.
            let plaintext = parse_curve_point(ciphertext)?.clear_cofactor()
                - parse_curve_point(randomizer)?.clear_cofactor() * &*key.0;
            match find_honest_chunk(&plaintext) {
                Some(value) => *chunk = value,
                None => {
                    large_chunks.push(chunk);
                    large_plaintexts.push(plaintext);
                }
            }
        }
    }
    let bound = get_chunk_bound(context.keys.len()) as u64;
    let values = find_large_chunks(&large_plaintexts, bound)
        .ok_or(DealingError::UndecryptableChunk { bound })?;
    for (chunk, value) in iter::zip(large_chunks, values) {
        *chunk = value;
    }
    Ok(chunks)
}
