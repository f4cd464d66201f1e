//! Block proofs: receipts with their terms and sites, under the group signature of one block.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vidalia_types::{
    AccountId, BlockDigest, BlockRecord, BlsSignature, ByteString, Height, Nonce, ReceiptId,
    StateSummary, api::RequestStatus, limits::MAX_CLOCK_LEAD_MS,
};

use crate::{
    Holding, MAX_BLOCK_AGE_MS, NonceProof, ProofPage, Verifier, VerifyError,
    batch::{check_pages, check_receipt_set, iterate_holdings},
    statement::{SignatureCheck, check_state_root},
};

/// A self-contained proof of the state of some receipts after `block`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BlockProof {
    pub format_version: u8,
    pub block: BlockDigest,
    pub signature: BlsSignature,
    pub state: StateSummary,
    /// The requested receipts that exist in `state`. Their ids ascend across the pages.
    pub pages: Vec<ProofPage>,
    /// Present if the proof was requested with a nonce.
    #[serde(deserialize_with = "<Option<NonceProof> as Deserialize>::deserialize")]
    pub nonce_proof: Option<NonceProof>,
}

/// Encoded, signed requests, and the receipts to prove once all of them have an outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct ProvedBatchRequest {
    pub requests: Vec<ByteString>,
    pub receipts: Vec<ReceiptId>,
}

/// One entry for each submitted request, in order, and the proof of a block that includes them all.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct ProvedBatchResponse {
    pub results: Vec<RequestStatus>,
    /// Absent unless every request is acknowledged and the operator could prove the receipts.
    pub proof: Option<BlockProof>,
}

/// The blocks for which a block proof is accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockFreshness {
    /// A block that was proposed after the caller drew this nonce. It needs no clock.
    Nonce(Nonce),
    /// A block that is at most `MAX_BLOCK_AGE_MS` old at the Unix time `now_ms`, and not before a
    /// known one. Heights repeat after a declared loss, so that block's timestamp counts too.
    Recent {
        min_height: Height,
        min_timestamp_ms: u64,
        now_ms: u64,
    },
    /// Exactly this height, whatever its age. The proof then says only when it held.
    Height(Height),
}

impl BlockFreshness {
    /// Returns the rule for a recent state that includes `block`, which an acknowledgment names.
    pub fn from_known_block(block: &BlockRecord, now_ms: u64) -> Self {
        Self::Recent {
            min_height: block.height,
            min_timestamp_ms: block.timestamp_ms,
            now_ms,
        }
    }

    /// Checks only this rule. [`Verifier::verify_block_proof`] also checks that `proof` is authentic.
    pub fn check_proof(self, proof: &BlockProof) -> Result<(), VerifyError> {
        let (height, timestamp_ms) = (proof.block.record.height, proof.block.record.timestamp_ms);
        match self {
            Self::Nonce(nonce) => (proof.nonce_proof.as_ref())
                .ok_or(VerifyError::WrongNonce)?
                .check_nonce(nonce, &proof.block),
            Self::Height(expected) if expected != height => Err(VerifyError::WrongHeight {
                expected,
                actual: height,
            }),
            Self::Height(_) => Ok(()),
            Self::Recent {
                min_height,
                min_timestamp_ms,
                now_ms,
            } => {
                let age_ms = now_ms.saturating_sub(timestamp_ms);
                let lead_ms = timestamp_ms.saturating_sub(now_ms);
                if height < min_height || timestamp_ms < min_timestamp_ms {
                    Err(VerifyError::EarlyBlock {
                        height,
                        timestamp_ms,
                        min_height,
                        min_timestamp_ms,
                    })
                } else if age_ms > MAX_BLOCK_AGE_MS {
                    Err(VerifyError::StaleBlock { height, age_ms })
                } else if lead_ms > MAX_CLOCK_LEAD_MS {
                    Err(VerifyError::FutureBlock { height, lead_ms })
                } else {
                    Ok(())
                }
            }
        }
    }
}

impl BlockProof {
    /// Iterates over the receipts of a verified proof, by ascending id.
    pub fn iterate_holdings(&self) -> impl Iterator<Item = Holding<'_>> {
        iterate_holdings(&self.pages)
    }

    /// Returns receipt `id` of a verified proof.
    pub fn find_holding(&self, id: ReceiptId) -> Option<Holding<'_>> {
        (self.iterate_holdings()).find(|holding| holding.receipt.id == id)
    }
}

/// Checks that each receipt of the verified `proofs` exists in all of their blocks. Otherwise one
/// proof could show a receipt as active, and a later one the receipts that have replaced it.
pub fn check_block_list<'a>(
    proofs: impl Iterator<Item = &'a BlockProof> + Clone,
) -> Result<(), VerifyError> {
    let sizes = proofs.clone().map(|proof| proof.state.receipts.size);
    let min_size = sizes.min().unwrap_or_default();
    (proofs.flat_map(BlockProof::iterate_holdings))
        .find(|holding| holding.receipt.id.0 >= min_size)
        .map_or(Ok(()), |holding| {
            Err(VerifyError::UnknownReceipt(holding.receipt.id))
        })
}

impl Verifier {
    /// Verifies that `proof` has exactly the receipts `ids`, which may be in any order, in a block
    /// of `freshness`. [`VerifyError::UnknownReceipt`] is proved like a success.
    pub fn verify_block_proof(
        &self,
        proof: &BlockProof,
        ids: &[ReceiptId],
        freshness: BlockFreshness,
    ) -> Result<(), VerifyError> {
        check_pages(&proof.pages, &proof.state)?;
        check_state_root(proof.format_version, proof.block.state_root, &proof.state)?;
        self.check_block_signature(&proof.block, proof.signature)?;
        freshness.check_proof(proof)?;
        let mut existing = BTreeSet::from_iter(ids.iter().copied());
        let unknown = existing.split_off(&ReceiptId(proof.state.receipts.size));
        check_receipt_set(&proof.pages, &existing)?;
        (unknown.first()).map_or(Ok(()), |id| Err(VerifyError::UnknownReceipt(*id)))
    }

    /// Like [`Verifier::verify_block_proof`], and applies [`Holding::check_collateral`] to each.
    pub fn verify_block_collateral(
        &self,
        proof: &BlockProof,
        ids: &[ReceiptId],
        pledgee: AccountId,
        freshness: BlockFreshness,
    ) -> Result<(), VerifyError> {
        self.verify_block_proof(proof, ids, freshness)?;
        (proof.iterate_holdings()).try_for_each(|holding| holding.check_collateral(pledgee))
    }
}
