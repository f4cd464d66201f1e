//! The changes of one account, from a cursor that holds all state of the reader.
//!
//! A release or an enforcement does not name the holder. So the cursor has the receipts that the
//! account has pledged to others, and no others.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use vidalia_client::{Client, ProofTarget, ReadError, TrackedReceipts};
use vidalia_types::{
    AccountId, Height, Period, Receipt, SiteId,
    api::{ErrorCode, ErrorResponse},
    queries::{Change, SuspendedSites, get_cursor_height},
};
use vidalia_verify::AccountTracker;

use crate::{WorkflowError, portfolio::SpooledPortfolio};

/// A page ends with the feed's page that reaches this length, so it has fewer than twice as many.
const PAGE_CHANGE_COUNT: usize = 1_000;

/// A position in the changes of `account`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountCursor {
    pub account: AccountId,
    feed_cursor: u64,
    period: Option<Period>,
    /// Whether a checkpoint is known to have further changes.
    is_behind: bool,
    suspended_sites: BTreeSet<SiteId>,
    pledged_receipts: Vec<Receipt>,
}

/// The suspension or resumption of any site. Receipts of a suspended site are no collateral.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct SiteStanding {
    pub site: SiteId,
    pub is_active: bool,
}

/// What more members state than can be faulty.
#[derive(Clone, Debug, Default, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct AccountPage {
    /// In order of execution.
    pub changes: Vec<Change>,
    /// Up to the newest checkpoint. A site's suspension precedes its resumption.
    pub site_changes: Vec<SiteStanding>,
    /// This page and the earlier ones have every change up to this block.
    pub height: Height,
    /// Unless this is set, that block follows every request that was acknowledged before the read.
    pub has_more: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum AccountFeedError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error("the operators have pruned the blocks of the cursor, or a restart has declared them lost ({})", vidalia_client::escape_server_text(.0))]
    LostCursor(ErrorResponse),
}

fn is_pledged_to_other(receipt: &Receipt, account: AccountId) -> bool {
    receipt.pledgee.is_some_and(|pledgee| pledgee != account)
}

impl AccountCursor {
    /// Returns the position after the verified `portfolio`.
    pub fn from_portfolio(portfolio: &SpooledPortfolio) -> Result<Self, WorkflowError> {
        let mut cursor = Self {
            account: portfolio.account,
            feed_cursor: portfolio.copy_without_pages().get_feed_cursor(),
            period: Some(portfolio.receipts.checkpoint.period),
            is_behind: false,
            suspended_sites: BTreeSet::new(),
            pledged_receipts: Vec::new(),
        };
        for page in portfolio.receipts.pages.iterate_pages() {
            let mut page = page?;
            page.receipts
                .retain(|receipt| is_pledged_to_other(receipt, portfolio.account));
            cursor.pledged_receipts.extend(page.receipts);
            page.sites.retain(|site| !site.limits.is_active);
            cursor
                .suspended_sites
                .extend(page.sites.iter().map(|site| site.id));
        }
        Ok(cursor)
    }

    fn build_tracker(&self) -> AccountTracker {
        let receipts = self.pledged_receipts.iter().copied();
        AccountTracker::new(self.account, self.feed_cursor, self.period, receipts)
    }

    /// Returns the changes of standing up to `list`, which is of `period`, and the suspended sites.
    fn compare_sites(
        &self,
        list: &SuspendedSites,
        period: Period,
    ) -> (Vec<SiteStanding>, BTreeSet<SiteId>) {
        let current = BTreeSet::from_iter(list.sites.iter().copied());
        let mut affected = &self.suspended_sites | &current;
        affected.extend(list.iterate_recent_sites(self.period, Some(period)));
        let suspensions = (affected.difference(&self.suspended_sites)).map(|site| (*site, false));
        let resumptions = affected.difference(&current).map(|site| (*site, true));
        let changes = suspensions.chain(resumptions);
        (
            Vec::from_iter(changes.map(|(site, is_active)| SiteStanding { site, is_active })),
            current,
        )
    }

    /// Waits up to 5 s until a change may follow.
    pub async fn wait_for_change(&self, client: &Client) {
        if !self.is_behind {
            client.wait_for_change(&self.build_tracker()).await;
        }
    }

    /// Returns the next page, and the position after it.
    pub async fn fetch_page(
        &self,
        client: &Client,
    ) -> Result<(AccountPage, Self), AccountFeedError> {
        // A backlog must not wait for the end of a period on each page.
        let target = if self.is_behind {
            ProofTarget::Latest
        } else {
            ProofTarget::Current
        };
        let (mut tracker, end) = (
            self.build_tracker(),
            client.fetch_height_and_period(target).await?,
        );
        // Another client may have read the previous page at a later checkpoint.
        let (site_changes, suspended_sites) = match end.1.filter(|_| end.1 >= self.period) {
            Some(period) => self.compare_sites(&client.fetch_suspensions(period).await?, period),
            None => (Vec::new(), self.suspended_sites.clone()),
        };
        let changes = match client
            .advance_tracker(
                &mut tracker,
                end,
                PAGE_CHANGE_COUNT,
                TrackedReceipts::PledgedToOthers,
            )
            .await
        {
            Err(ReadError::Refused(error))
                if matches!(error.code, ErrorCode::NotFound | ErrorCode::PeriodExpired) =>
            {
                return Err(AccountFeedError::LostCursor(error));
            }
            result => result?,
        };
        let next_height = get_cursor_height(tracker.cursor);
        let is_behind = next_height <= end.0;
        let has_more = is_behind || self.is_behind;
        let page = AccountPage {
            changes,
            site_changes,
            height: Height(next_height.0.saturating_sub(1)),
            has_more,
        };
        let receipts = tracker.receipts.into_values();
        let cursor = Self {
            account: self.account,
            feed_cursor: tracker.cursor,
            period: tracker.cursor_period,
            is_behind,
            suspended_sites,
            pledged_receipts: Vec::from_iter(
                receipts.filter(|receipt| is_pledged_to_other(receipt, self.account)),
            ),
        };
        Ok((page, cursor))
    }
}
