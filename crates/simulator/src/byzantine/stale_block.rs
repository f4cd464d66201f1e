//! A block proof that is valid in all but its freshness.

use std::collections::BTreeSet;

use vidalia_ledger::LedgerResult;
use vidalia_replica::Frontend;
use vidalia_types::{Period, ReceiptId, limits::FORMAT_VERSION};
use vidalia_verify::{BlockProof, ProofPage};

/// Proves `ids` in the last block of `period`, if `frontend` has that state and its block signature.
pub fn forge_stale_block_proof(
    frontend: &Frontend,
    ids: &[ReceiptId],
    period: Period,
) -> Option<BlockProof> {
    let content = frontend.read_proof(Some(period), |ledger, checkpoint| {
        let receipts = BTreeSet::from_iter(ids).into_iter();
        let receipts = receipts.map(|id| ledger.prove_receipt(checkpoint, *id));
        let receipts = receipts.collect::<LedgerResult<Vec<_>>>()?;
        let sites = BTreeSet::from_iter(receipts.iter().map(|proof| proof.receipt.site));
        let sites = (sites.into_iter()).map(|id| ledger.prove_site(checkpoint, id));
        let sites = sites.collect::<LedgerResult<Vec<_>>>()?;
        let state = ledger.find_summary(checkpoint)?;
        Ok((state, ProofPage::from_proofs(&state, &receipts, &sites)))
    });
    let (state, page) = content.ok()?;
    Some(BlockProof {
        format_version: FORMAT_VERSION,
        block: frontend.get_block_digest(state.height).ok()??,
        signature: frontend.get_block_signature(state.height)?,
        state,
        pages: vec![page],
        nonce_proof: None,
    })
}
