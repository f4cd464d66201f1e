//! Block proofs: the client's verdict on one, and what an accepted one must satisfy.

use vidalia_checkpoint::Statement;
use vidalia_types::{BlockRecord, ReceiptId};
use vidalia_verify::{BlockFreshness, BlockProof, MAX_BLOCK_AGE_MS, Verifier, VerifyError};

use super::Checker;
use crate::{Property, Violation};

impl Checker {
    /// Returns the result of the product's verifier, with the signature check of the operators' scheme.
    pub fn verify_block_proof(
        &self,
        proof: &BlockProof,
        id: ReceiptId,
        freshness: BlockFreshness,
    ) -> Result<(), VerifyError> {
        let (_, key) = self
            .group_key
            .as_ref()
            .ok_or(VerifyError::InvalidSignature)?;
        let result = Verifier::new(*key).verify_block_proof(proof, &[id], freshness);
        let statement = Statement::Block(proof.block);
        if self.has_real_signatures
            || result != Err(VerifyError::InvalidSignature)
            || (self.check_signature(Property::Promise4, &statement, &proof.signature)).is_err()
        {
            return result;
        }
        freshness.check_proof(proof)?;
        let ids = proof.iterate_holdings().map(|holding| holding.receipt.id);
        ids.eq([id])
            .then_some(())
            .ok_or(VerifyError::WrongReceiptSet(id))
    }

    /// Checks a proof that a client has accepted at `verified_ms`, after the acknowledgment in
    /// `known_block`, or with a nonce that it drew at `nonce_ms`.
    pub fn observe_block_proof(
        &mut self,
        proof: BlockProof,
        known_block: Option<BlockRecord>,
        nonce_ms: Option<u64>,
        verified_ms: u64,
    ) -> Result<(), Violation> {
        let BlockRecord {
            height,
            timestamp_ms,
            ..
        } = proof.block.record;
        let min_height = match nonce_ms {
            Some(nonce_ms) => Some(self.acknowledged_heights.get_height(nonce_ms)),
            None => known_block.map(|block| block.height),
        };
        let age_ms = verified_ms.saturating_sub(timestamp_ms);
        let detail = if let Some(expected) = min_height.filter(|expected| height < *expected) {
            format!("height {expected} was acknowledged before its read")
        } else if nonce_ms.is_none() && age_ms > MAX_BLOCK_AGE_MS {
            format!("it has no nonce and is {age_ms} ms old")
        } else if self.chain.is_block_lost(&proof.block.record) {
            "a restart has declared its block lost".to_owned()
        } else {
            self.chain.record_digest(Property::Promise4, proof.block)?;
            self.block_proofs.push(proof);
            return Ok(());
        };
        Err(Property::Freshness.build_violation(format!(
            "a block proof of height {height} verifies, but {detail}"
        )))
    }
}
