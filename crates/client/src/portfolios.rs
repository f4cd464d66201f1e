//! Batch proofs, the collateral check and portfolio proofs.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use vidalia_types::{
    AccountId, AccountProof, Period, ReceiptId,
    api::{MAX_PROOF_RECEIPTS, ReceiptsRequest},
    encode,
    limits::FORMAT_VERSION,
};
use vidalia_verify::{
    BatchProof, Freshness, PortfolioListing, PortfolioProof, ProofPage, VerifyError,
};

use crate::{
    Client, DownloadWindow, ProofTarget, ReadError,
    failover::driver::Verdict,
    freshness::PeriodSelector,
    read_exchange::Read,
    transport::{Call, WAIT_MS, parse_binary, parse_json},
};

/// Number of pages of one proof that are in flight together.
const MAX_CONCURRENT_PAGES: usize = 8;

/// The reason for which receipts cannot be accepted as collateral.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CollateralError {
    #[error(transparent)]
    Read(#[from] ReadError),
    /// The authentic, current record fails the check.
    #[error("receipt {0} is not collateral: {1}")]
    Ineligible(ReceiptId, VerifyError),
}

impl From<VerifyError> for Verdict {
    fn from(error: VerifyError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl Client {
    /// Returns a verified proof of the receipts `ids` with their terms and sites.
    pub async fn fetch_batch_proof(
        &self,
        ids: &[ReceiptId],
        target: ProofTarget,
    ) -> Result<BatchProof, ReadError> {
        let ids = Vec::from_iter(BTreeSet::from_iter(ids.iter().copied()));
        let (first_ids, other_ids) = ids.split_at(ids.len().min(MAX_PROOF_RECEIPTS));
        let mut proof = self.fetch_batch_page(first_ids, target).await?;
        (proof.pages).extend(
            self.fetch_batch_pages(other_ids, proof.checkpoint.period)
                .await?,
        );
        Ok(proof)
    }

    /// Returns a current proof that each of `ids` is active, pledged to `pledgee`, and at a site
    /// that is not suspended.
    pub async fn check_collateral(
        &self,
        ids: &[ReceiptId],
        pledgee: AccountId,
    ) -> Result<BatchProof, CollateralError> {
        let proof = self.fetch_batch_proof(ids, ProofTarget::Current).await?;
        for holding in proof.iterate_holdings() {
            (holding.check_collateral(pledgee))
                .map_err(|error| CollateralError::Ineligible(holding.receipt.id, error))?;
        }
        Ok(proof)
    }

    async fn fetch_batch_pages(
        &self,
        ids: &[ReceiptId],
        period: Period,
    ) -> Result<Vec<ProofPage>, ReadError> {
        let window = DownloadWindow::default();
        let fetch_page =
            |ids| window.run_page(self.fetch_batch_page(ids, ProofTarget::Period(period)));
        stream::iter(Vec::from_iter(
            ids.chunks(MAX_PROOF_RECEIPTS).map(fetch_page),
        ))
        .buffered(MAX_CONCURRENT_PAGES)
        .map_ok(|proof| proof.pages)
        .try_concat()
        .await
    }

    async fn fetch_batch_page(
        &self,
        ids: &[ReceiptId],
        target: ProofTarget,
    ) -> Result<BatchProof, ReadError> {
        let build_read = |selector: PeriodSelector| {
            let body = encode(&ReceiptsRequest {
                receipts: ids.to_vec(),
            });
            Read::new(Call::build_post(
                selector.build_path("/v1/proofs/batch"),
                body,
            ))
        };
        self.run_proved_read(target, build_read, |selector, body| {
            let proof: BatchProof = parse_binary(body).map_err(Verdict::Invalid)?;
            let period = selector
                .check_period(proof.checkpoint.period)
                .map_err(Verdict::Invalid)?;
            self.get_verifier()
                .verify_batch_proof(&proof, ids, Freshness::Period(period))?;
            Ok((proof, period))
        })
        .await
    }

    /// Returns a verified proof of all active receipts that `account` holds or has in pledge at
    /// `target`. It waits for the checkpoint after `target`, and is refused with
    /// `ErrorCode::PeriodExpired` if the download outlasts the 32 periods that operators keep.
    pub async fn fetch_portfolio(
        &self,
        account: AccountId,
        target: ProofTarget,
    ) -> Result<PortfolioProof, ReadError> {
        let account = self.fetch_account_proof(account, target).await?;
        match self.assemble_portfolio(&account, false).await {
            // A false id shows only in its proof. Agreement lets no second operator cost a download.
            Err(ReadError::Inconsistent(_)) => self.assemble_portfolio(&account, true).await,
            result => result,
        }
    }

    async fn assemble_portfolio(
        &self,
        &AccountProof {
            checkpoint,
            state,
            leaf,
            ..
        }: &AccountProof,
        needs_agreement: bool,
    ) -> Result<PortfolioProof, ReadError> {
        let (account, mut period) = (leaf.id, checkpoint.period);
        let PortfolioListing {
            counts,
            receipts: ids,
        } = loop {
            period = period.get_next();
            let listing = self
                .fetch_portfolio_listing(account, period, needs_agreement)
                .await?;
            // A period without a block repeats the state.
            if listing.counts.checkpoint.root != checkpoint.root {
                break listing;
            }
        };
        ReadError::require(ids.iter().all(|id| id.0 < state.receipts.size), || {
            "a listed receipt does not exist".to_owned()
        })?;
        let (format_version, pages) = (
            FORMAT_VERSION,
            self.fetch_batch_pages(&ids, checkpoint.period).await?,
        );
        let receipts = BatchProof {
            format_version,
            checkpoint,
            state,
            pages,
        };
        let proof = PortfolioProof {
            format_version,
            account,
            counts,
            receipts,
        };
        let freshness = Freshness::Period(checkpoint.period);
        (self
            .get_verifier()
            .verify_portfolio_proof(&proof, account, freshness))
        .map_err(|error| ReadError::Inconsistent(error.to_string()))?;
        Ok(proof)
    }

    /// Returns the counts of `account` that the checkpoint of `period` proves, with as many ids. With
    /// `needs_agreement`, more operators state those ids than can be faulty.
    pub async fn fetch_portfolio_listing(
        &self,
        account: AccountId,
        period: Period,
        needs_agreement: bool,
    ) -> Result<PortfolioListing, ReadError> {
        let path = format!("/v1/accounts/{account}/portfolio?period={period}&wait_ms={WAIT_MS}");
        let build_read = |_| Read::from_path(&path).with_optional_data();
        let read = self.run_proved_read(ProofTarget::Period(period), build_read, |_, body| {
            let listing: PortfolioListing = parse_json(body).map_err(Verdict::Invalid)?;
            let (proof, ids) = (&listing.counts, &listing.receipts);
            Freshness::Period(period).check_period(proof.checkpoint.period)?;
            let counts = self.get_verifier().verify_counts_proof(
                proof,
                account,
                proof.commitment.state_root,
            )?;
            let (held, pledged) = (counts.held as usize, counts.pledged as usize);
            if !(held.max(pledged)..=held + pledged).contains(&ids.len())
                || !ids.is_sorted_by(|left, right| left < right)
            {
                let description = format!(
                    "expected the ascending ids of {held} held and {pledged} pledged receipts"
                );
                return Err(Verdict::Invalid(description));
            }
            Ok((listing, period))
        });
        let mut listing = read.await?;
        if needs_agreement {
            let select = |listing: PortfolioListing| listing.receipts;
            listing.receipts = self.fetch_agreed_json(&path, select).await?;
        }
        Ok(listing)
    }
}
