//! Portfolio proofs: all active receipts that an account holds or has in pledge.

use serde::{Deserialize, Serialize};
use vidalia_types::{
    ACCOUNTS_PER_COUNTS_LEAF, AccountId, COUNTS_COMMITMENT_INDEX, CountsProof, PortfolioCounts,
    Receipt, ReceiptId, ReceiptStatus, StateRoot, StateSummary, encode, queries::get_first_cursor,
};

use crate::{
    BatchProof, Freshness, ProofPage, Verifier, VerifyError,
    batch::check_ascending,
    statement::{check_format_version, check_path, check_state},
};

/// Most receipts of a portfolio that an operator lists without a cursor.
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
    /// Present if the call had a cursor, and further ids may follow.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<ReceiptId>,
}

/// What the pages of a portfolio add up to, so that they need not be in memory together.
#[derive(Debug)]
pub struct PortfolioTally {
    account: AccountId,
    last_id: Option<ReceiptId>,
    is_ascending: bool,
    path_error: Option<VerifyError>,
    foreign_id: Option<ReceiptId>,
    held_count: u64,
    pledged_count: u64,
}

impl PortfolioTally {
    pub fn new(account: AccountId) -> Self {
        Self {
            account,
            last_id: None,
            is_ascending: true,
            path_error: None,
            foreign_id: None,
            held_count: 0,
            pledged_count: 0,
        }
    }

    /// Adds the next `page` of a proof with `state`.
    pub fn add_page(&mut self, page: &ProofPage, state: &StateSummary) {
        if self.path_error.is_none() {
            self.path_error = page.check_inclusion(state).err();
        }
        self.add_verified_page(page);
    }

    /// Like `add_page`, for a page that the caller has verified against that state.
    pub fn add_verified_page(&mut self, page: &ProofPage) {
        for receipt in &page.receipts {
            self.is_ascending &= self.last_id.replace(receipt.id) < Some(receipt.id);
            if !is_in_portfolio(receipt, self.account) {
                self.foreign_id.get_or_insert(receipt.id);
            }
            self.held_count += u64::from(receipt.holder == self.account);
            self.pledged_count += u64::from(receipt.pledgee == Some(self.account));
        }
    }

    /// Returns whether a receipt so far is not in the portfolio.
    pub fn has_foreign_receipt(&self) -> bool {
        self.foreign_id.is_some()
    }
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
        let mut tally = PortfolioTally::new(account);
        (proof.receipts.pages.iter()).for_each(|page| tally.add_page(page, &proof.receipts.state));
        self.verify_portfolio_tally(proof, tally, freshness)
    }

    /// Like [`Verifier::verify_portfolio_proof`], with the pages of `tally` in place of its own.
    pub fn verify_portfolio_tally(
        &self,
        proof: &PortfolioProof,
        tally: PortfolioTally,
        freshness: Freshness,
    ) -> Result<(), VerifyError> {
        let PortfolioTally {
            account,
            held_count,
            pledged_count,
            ..
        } = tally;
        check_format_version(proof.format_version)?;
        if proof.account != account {
            let (expected, actual) = (account, proof.account);
            return Err(VerifyError::WrongAccount { expected, actual });
        }
        let checkpoint = proof.receipts.checkpoint;
        check_ascending(tally.is_ascending)?;
        tally.path_error.map_or(Ok(()), Err)?;
        let counts = self.verify_counts_proof(&proof.counts, account, checkpoint.root)?;
        if let Some(receipt) = tally.foreign_id {
            return Err(VerifyError::ForeignReceipt { receipt, account });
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
