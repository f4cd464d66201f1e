//! Live block proofs of any number of receipts.

use std::collections::BTreeSet;

use vidalia_client::{BlockQuery, Client, ReadError};
use vidalia_types::{Nonce, ReceiptId};
use vidalia_verify::BlockProof;

/// Proofs that include every request that was acknowledged before `nonce` was drawn.
#[derive(Debug)]
pub struct LiveProofs {
    /// By ascending id, with 256 receipts in each but the last. They may be of different blocks.
    pub proofs: Vec<BlockProof>,
    pub nonce: Nonce,
}

/// Proves the distinct `ids` with `nonce`, or else with a new one. All proofs share it, so that a
/// saved list of them verifies with it.
pub async fn prove_live_receipts(
    client: &Client,
    ids: &[ReceiptId],
    nonce: Option<Nonce>,
) -> Result<LiveProofs, ReadError> {
    let nonce = nonce.unwrap_or_else(|| Nonce(rand::random()));
    let ids = Vec::from_iter(BTreeSet::from_iter(ids.iter().copied()));
    let pages = (client.prove_block_pages(&ids, BlockQuery::Nonce(nonce))).await?;
    let proofs = pages.into_iter().map(|page| page.proof).collect();
    Ok(LiveProofs { proofs, nonce })
}
