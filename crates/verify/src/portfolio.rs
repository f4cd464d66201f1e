//! Portfolio proofs: all active receipts that an account holds or has in pledge.

use serde::{Deserialize, Serialize};
use vidalia_types::{
    ACCOUNTS_PER_COUNTS_LEAF, AccountId, COUNTS_COMMITMENT_INDEX, CountsProof, PortfolioCounts,
    Receipt, ReceiptId, ReceiptStatus, StateRoot, encode, queries::get_first_cursor,
};

use crate::{
    BatchProof, Freshness, Verifier, VerifyError,
    statement::{check_format_version, check_path, check_state},
};

/// Most receipts of a portfolio that an operator lists.
pub const MAX_PORTFOLIO_RECEIPTS: usize = 500_000;

/// A self-contained proof of a whole portfolio. A later checkpoint proves the `counts` of the state
/// of `receipts`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PortfolioProof {
    pub format_version: u8,
    pub account: AccountId,
    pub counts: CountsProof,
    pub receipts: BatchProof,
}

/// The proved counts of an account, and the unproved ids of its receipts in the counted state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct PortfolioListing {
    pub counts: CountsProof,
    pub receipts: Vec<ReceiptId>,
}

/// Returns whether `receipt` is active, and `account` holds it or has it in pledge.
pub fn is_in_portfolio(receipt: &Receipt, account: AccountId) -> bool {
    receipt.status == ReceiptStatus::Active
        && (receipt.holder == account || receipt.pledgee == Some(account))
}

impl PortfolioProof {
    /// Returns the cursor of the first change after this portfolio.
    pub fn get_feed_cursor(&self) -> u64 {
        get_first_cursor(self.receipts.state.height.get_next())
    }
}

impl Verifier {
    /// Verifies that `proof` has every receipt in the portfolio of `account`, and no other.
    pub fn verify_portfolio_proof(
        &self,
        proof: &PortfolioProof,
        account: AccountId,
        freshness: Freshness,
    ) -> Result<(), VerifyError> {
        check_format_version(proof.format_version)?;
        if proof.account != account {
            let (expected, actual) = (account, proof.account);
            return Err(VerifyError::WrongAccount { expected, actual });
        }
        let checkpoint = proof.receipts.checkpoint;
        proof.receipts.check_pages()?;
        let counts = self.verify_counts_proof(&proof.counts, account, checkpoint.root)?;
        let (mut held_count, mut pledged_count) = (0, 0);
        for receipt in proof.receipts.iterate_receipts() {
            if !is_in_portfolio(receipt, account) {
                let receipt = receipt.id;
                return Err(VerifyError::ForeignReceipt { receipt, account });
            }
            held_count += u64::from(receipt.holder == account);
            pledged_count += u64::from(receipt.pledgee == Some(account));
        }
        if (held_count, pledged_count) != (counts.held.into(), counts.pledged.into()) {
            return Err(VerifyError::Incomplete(format!(
                "expected {} held and {} pledged receipts, got {held_count} and {pledged_count}",
                counts.held, counts.pledged
            )));
        }
        self.check_batch_state(&proof.receipts, freshness)
    }

    /// Returns the counts of `account` in the state with the root `expected`.
    pub fn verify_counts_proof(
        &self,
        proof: &CountsProof,
        account: AccountId,
        expected: StateRoot,
    ) -> Result<PortfolioCounts, VerifyError> {
        let CountsProof {
            state,
            commitment,
            leaf,
            ..
        } = proof;
        self.verify_checkpoint(&proof.checkpoint)?;
        let actual = commitment.state_root;
        if actual != expected {
            return Err(VerifyError::StateRoot { expected, actual });
        }
        check_state(proof.format_version, &proof.checkpoint, state)?;
        let (index, path) = (COUNTS_COMMITMENT_INDEX, &proof.commitment_path);
        check_path("system", &state.system, index, &encode(commitment), path)?;
        let index = account.0 as usize / ACCOUNTS_PER_COUNTS_LEAF;
        check_path(
            "counts",
            &commitment.counts,
            index as u64,
            &encode(leaf),
            &proof.path,
        )?;
        Ok(leaf.counts[account.0 as usize % ACCOUNTS_PER_COUNTS_LEAF])
    }
}
