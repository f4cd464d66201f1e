//! Batch proofs, the collateral check and portfolio proofs.

use std::{collections::BTreeSet, ops::RangeInclusive, pin::pin};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use vidalia_types::{
    ACCOUNTS_PER_COUNTS_LEAF, AccountId, AccountProof, CountsProof, Period, ReceiptId,
    api::{ErrorCode, ErrorResponse, MAX_PROOF_RECEIPTS, ReceiptsRequest},
    encode,
    limits::FORMAT_VERSION,
    queries::{IdCursor, IdPage},
};
use vidalia_verify::{
    BatchProof, Freshness, PortfolioListing, PortfolioProof, PortfolioTally, ProofPage, VerifyError,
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
        let window = DownloadWindow::default();
        let other_pages = self.stream_batch_pages(other_ids, proof.checkpoint.period, &window);
        proof.pages.extend(other_pages.try_concat().await?);
        Ok(proof)
    }

    /// Returns a current proof of `ids`, if each is active, pledged to `pledgee`, not locked, and at a
    /// site that is not suspended.
    pub async fn check_collateral(
        &self,
        ids: &[ReceiptId],
        pledgee: AccountId,
    ) -> Result<BatchProof, CollateralError> {
        if ids.is_empty() {
            let message = "expected at least one receipt";
            let error = ErrorResponse::new(ErrorCode::MalformedRequest, message);
            return Err(ReadError::Refused(error).into());
        }
        let proof = self.fetch_batch_proof(ids, ProofTarget::Current).await?;
        let locks = self.fetch_pledge_locks(pledgee, &proof.state).await?;
        for holding in proof.iterate_holdings() {
            (holding.check_unlocked_collateral(pledgee, &locks))
                .map_err(|error| CollateralError::Ineligible(holding.receipt.id, error))?;
        }
        Ok(proof)
    }

    fn stream_batch_pages<'a>(
        &'a self,
        ids: &'a [ReceiptId],
        period: Period,
        window: &'a DownloadWindow,
    ) -> impl Stream<Item = Result<Vec<ProofPage>, ReadError>> + 'a {
        let fetch_page = move |start: usize| {
            let ids = &ids[start..ids.len().min(start + MAX_PROOF_RECEIPTS)];
            window.run_page(self.fetch_batch_page(ids, ProofTarget::Period(period)))
        };
        stream::iter((0..ids.len()).step_by(MAX_PROOF_RECEIPTS))
            .map(fetch_page)
            .buffered(MAX_CONCURRENT_PAGES)
            .map_ok(|proof| proof.pages)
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
        let (mut proof, pages) = self.stream_portfolio(account, target).await?;
        proof.receipts.pages = pages;
        Ok(proof)
    }

    /// Like [`Client::fetch_portfolio`], but adds each page to an `S` as it arrives, and returns the
    /// proof without pages. The client itself holds 8 bytes for each receipt.
    pub async fn stream_portfolio<S: Default + Extend<ProofPage>>(
        &self,
        account: AccountId,
        target: ProofTarget,
    ) -> Result<(PortfolioProof, S), ReadError> {
        let account = self.fetch_account_proof(account, target).await?;
        match self.assemble_portfolio(&account, false).await {
            // A false id shows only in its proof. Agreement lets no second operator cost a download.
            Err(ReadError::Inconsistent(_)) => self.assemble_portfolio(&account, true).await,
            result => result,
        }
    }

    async fn assemble_portfolio<S: Default + Extend<ProofPage>>(
        &self,
        proof: &AccountProof,
        needs_agreement: bool,
    ) -> Result<(PortfolioProof, S), ReadError> {
        let (account, checkpoint) = (proof.leaf.id, proof.checkpoint);
        let (counts, ids) = self.fetch_portfolio_ids(proof, needs_agreement).await?;
        let (window, mut tally) = (DownloadWindow::default(), PortfolioTally::new(account));
        let mut downloads = pin!(self.stream_batch_pages(&ids, checkpoint.period, &window));
        let mut all_pages = S::default();
        while !tally.has_foreign_receipt()
            && let Some(pages) = downloads.try_next().await?
        {
            pages.iter().for_each(|page| tally.add_verified_page(page));
            all_pages.extend(pages);
        }
        let format_version = FORMAT_VERSION;
        let receipts = BatchProof {
            format_version,
            checkpoint,
            state: proof.state,
            pages: Vec::new(),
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
            .verify_portfolio_tally(&proof, tally, freshness))
        .map_err(|error| ReadError::Inconsistent(error.to_string()))?;
        Ok((proof, all_pages))
    }

    /// Returns the counts of the account of `proof` in that state, and as many ascending ids.
    async fn fetch_portfolio_ids(
        &self,
        proof: &AccountProof,
        needs_agreement: bool,
    ) -> Result<(CountsProof, Vec<ReceiptId>), ReadError> {
        let (account, mut period) = (proof.leaf.id, proof.checkpoint.period.get_next());
        let (mut ids, mut cursor) = (Vec::new(), Some(ReceiptId(0)));
        loop {
            let read =
                self.fetch_portfolio_listing(account, IdCursor { cursor }, period, needs_agreement);
            let PortfolioListing {
                counts,
                receipts,
                next_cursor,
            } = read.await?;
            // A period without a block repeats the state.
            if counts.checkpoint.root == proof.checkpoint.root {
                period = period.get_next();
                continue;
            }
            ids.extend(receipts);
            let bounds = get_count_bounds(&counts, account);
            let is_plausible = ids.last().is_none_or(|id| id.0 < proof.state.receipts.size)
                && ids.len() <= *bounds.end()
                && (next_cursor.is_some() || bounds.contains(&ids.len()));
            ReadError::require(is_plausible, || {
                format!("expected {bounds:?} ids that exist")
            })?;
            cursor = next_cursor;
            if cursor.is_none() {
                return Ok((counts, ids));
            }
        }
    }

    /// Returns the counts of `account` that the checkpoint of `period` proves, with a page of its ids,
    /// or without a cursor with all. With `needs_agreement`, more operators state those ids than can
    /// be faulty.
    pub async fn fetch_portfolio_listing(
        &self,
        account: AccountId,
        IdCursor { cursor }: IdCursor,
        period: Period,
        needs_agreement: bool,
    ) -> Result<PortfolioListing, ReadError> {
        let mut path =
            format!("/v1/accounts/{account}/portfolio?period={period}&wait_ms={WAIT_MS}");
        path.extend(cursor.map(|cursor| format!("&cursor={cursor}")));
        let build_read = |_| Read::from_path(&path).with_optional_data();
        let read = self.run_proved_read(ProofTarget::Period(period), build_read, |_, body| {
            let listing: PortfolioListing = parse_json(body).map_err(Verdict::Invalid)?;
            let proof = &listing.counts;
            Freshness::Period(period).check_period(proof.checkpoint.period)?;
            (self.get_verifier()).verify_counts_proof(
                proof,
                account,
                proof.commitment.state_root,
            )?;
            if !is_plausible_listing(&listing, account, cursor) {
                let bounds = get_count_bounds(proof, account);
                let description = format!("expected the ascending ids of {bounds:?} receipts");
                return Err(Verdict::Invalid(description));
            }
            Ok((listing, period))
        });
        let mut listing = read.await?;
        if needs_agreement {
            let select = |listing: PortfolioListing| (listing.receipts, listing.next_cursor);
            (listing.receipts, listing.next_cursor) = self.fetch_agreed_json(&path, select).await?;
        }
        Ok(listing)
    }
}

/// Returns the possible numbers of receipts of `account`, which may hold one and have it in pledge.
fn get_count_bounds(proof: &CountsProof, account: AccountId) -> RangeInclusive<usize> {
    let counts = proof.leaf.counts[account.0 as usize % ACCOUNTS_PER_COUNTS_LEAF];
    let (held, pledged) = (counts.held as usize, counts.pledged as usize);
    held.max(pledged)..=held + pledged
}

fn is_plausible_listing(
    listing: &PortfolioListing,
    account: AccountId,
    cursor: Option<ReceiptId>,
) -> bool {
    let (ids, next_cursor) = (&listing.receipts, listing.next_cursor);
    let is_whole = cursor.is_none_or(|first| first.0 == 0 && next_cursor.is_none());
    let has_order = match cursor {
        Some(first) => IdPage {
            receipts: ids.clone(),
            next_cursor,
        }
        .is_well_formed(first, 1 << u32::BITS),
        None => next_cursor.is_none() && ids.is_sorted_by(|left, right| left < right),
    };
    has_order && (!is_whole || get_count_bounds(&listing.counts, account).contains(&ids.len()))
}
