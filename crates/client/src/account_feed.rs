//! The changes of one account, from a portfolio proof on.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use vidalia_types::{
    AccountId, Height, Period, ReceiptId, SiteId, SystemKey, SystemRecord,
    queries::{
        Change, ChangeCause, ChangeFilter, ChangeKind, ChangePage, PageQuery, SuspendedSites,
        get_cursor_height,
    },
};
use vidalia_verify::{AccountTracker, PortfolioProof, SiteChange};

use crate::{Client, ProofTarget, ReadError, listings::build_changes_path, transport::WAIT_MS};

const PAGE_LENGTH: usize = 1_000;
const MAX_CONCURRENT_LOOKUPS: usize = 8;

/// What has happened to a tracked account since the previous poll.
#[derive(Clone, Debug)]
pub struct AccountUpdate {
    pub changes: Vec<Change>,
    pub site_changes: Vec<SiteChange>,
}

/// The comparison of a tracker with a current portfolio proof.
#[derive(Clone, Debug)]
pub struct Reconciliation {
    pub portfolio: PortfolioProof,
    /// The changes from the tracker's previous cursor up to `portfolio`.
    pub changes: Vec<Change>,
    /// The receipts for which the feed omitted or misstated a change since the last portfolio.
    pub mismatches: Vec<ReceiptId>,
    /// The suspensions and resumptions that no poll has reported.
    pub site_changes: Vec<SiteChange>,
}

/// The receipts of its account that a tracker has at least.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrackedReceipts {
    All,
    /// Only a registrar's hold changes one of the others without naming the account.
    PledgedToOthers,
}

impl Client {
    /// Like [`Client::poll_account_changes`], and also reports the sites of the account's receipts that
    /// were suspended or resumed.
    pub async fn poll_account(
        &self,
        tracker: &mut AccountTracker,
    ) -> Result<AccountUpdate, ReadError> {
        let mut advanced = tracker.clone();
        let changes = self.poll_account_changes(&mut advanced).await?;
        let list = self.fetch_latest_suspensions().await?;
        let recent = list.iterate_recent_sites(tracker.cursor_period, advanced.cursor_period);
        let site_changes =
            advanced.apply_site_history(&list.sites.iter().copied().collect(), recent);
        *tracker = advanced;
        Ok(AccountUpdate {
            changes,
            site_changes,
        })
    }

    /// Waits up to 5 s for a change, then advances `tracker` to a current checkpoint and returns the
    /// changes of its account. They do not show the suspension of a site. After an error, `tracker` is unchanged.
    pub async fn poll_account_changes(
        &self,
        tracker: &mut AccountTracker,
    ) -> Result<Vec<Change>, ReadError> {
        self.wait_for_change(tracker).await;
        let (last_height, period) = self.fetch_height_and_period(ProofTarget::Current).await?;
        self.advance_tracker(
            tracker,
            (last_height, period),
            usize::MAX,
            TrackedReceipts::All,
        )
        .await
    }

    /// Advances `tracker` to a current portfolio proof, compares the two, and restarts `tracker` at
    /// that proof. After an error, `tracker` is unchanged.
    pub async fn reconcile_account(
        &self,
        tracker: &mut AccountTracker,
    ) -> Result<Reconciliation, ReadError> {
        let portfolio = self
            .fetch_portfolio(tracker.account, ProofTarget::Current)
            .await?;
        let (proof, list) = (&portfolio.receipts, self.fetch_latest_suspensions().await?);
        let recent =
            list.iterate_recent_sites(tracker.cursor_period, Some(proof.checkpoint.period));
        let changes = self
            .advance_tracker(
                tracker,
                (proof.state.height, Some(proof.checkpoint.period)),
                usize::MAX,
                TrackedReceipts::All,
            )
            .await?;
        let reported_sites = tracker.suspended_sites.clone();
        let mismatches = tracker.reconcile_portfolio(&portfolio);
        let proved_sites = std::mem::replace(&mut tracker.suspended_sites, reported_sites);
        let site_changes = tracker.apply_site_history(&proved_sites, recent);
        Ok(Reconciliation {
            portfolio,
            changes,
            mismatches,
            site_changes,
        })
    }

    /// Returns the sites that are suspended at the latest checkpoint, as more members state than can be faulty.
    pub async fn fetch_suspended_sites(&self) -> Result<BTreeSet<SiteId>, ReadError> {
        Ok(BTreeSet::from_iter(
            self.fetch_latest_suspensions().await?.sites,
        ))
    }

    /// A long feed can outlast the state of the checkpoint at which it ends.
    async fn fetch_latest_suspensions(&self) -> Result<SuspendedSites, ReadError> {
        (self.fetch_suspensions(self.fetch_latest_checkpoint().await?.period)).await
    }

    /// Returns the suspensions up to the recent `period`, as more members state than can be faulty.
    pub async fn fetch_suspensions(&self, period: Period) -> Result<SuspendedSites, ReadError> {
        let path = format!("/v1/sites/suspended?period={period}&wait_ms={WAIT_MS}");
        (self.fetch_agreed_json(&path, |list: SuspendedSites| list)).await
    }

    /// Waits up to 5 s until one operator states that a change may follow the cursor of `tracker`.
    pub async fn wait_for_change(&self, tracker: &AccountTracker) {
        let query = PageQuery {
            cursor: Some(tracker.cursor),
            limit: Some(1),
        };
        let path =
            build_changes_path(query, &tracker.build_filter()) + &format!("&wait_ms={WAIT_MS}");
        // The long poll decides only when to read, so any answer or failure ends it.
        let long_poll = self.fetch_operator_json::<ChangePage>(rand::random::<u16>().into(), &path);
        tokio::time::timeout(Duration::from_millis(WAIT_MS + 1_000), long_poll)
            .await
            .ok();
    }

    /// Advances `tracker` to `last_height`, or to the end of the page that gives it `change_count`
    /// changes, and returns those. [`Client::fetch_height_and_period`] gives the pair. After an error,
    /// `tracker` is unchanged.
    pub async fn advance_tracker(
        &self,
        tracker: &mut AccountTracker,
        (last_height, period): (Height, Option<Period>),
        change_count: usize,
        tracked: TrackedReceipts,
    ) -> Result<Vec<Change>, ReadError> {
        if get_cursor_height(tracker.cursor) > last_height.get_next() {
            // The operators refuse such a cursor if it is of lost blocks.
            let query = PageQuery {
                cursor: Some(tracker.cursor),
                limit: Some(1),
            };
            self.fetch_changes_since(
                query,
                tracker.cursor_period,
                tracker.build_filter(),
                last_height,
            )
            .await?;
        }
        let (mut advanced, mut changes) = (tracker.clone(), Vec::new());
        let mut filter = advanced.build_filter();
        while get_cursor_height(advanced.cursor) <= last_height && changes.len() < change_count {
            let query = PageQuery {
                cursor: Some(advanced.cursor),
                limit: Some(PAGE_LENGTH),
            };
            let page = self
                .fetch_changes_since(query, advanced.cursor_period, filter.clone(), last_height)
                .await?;
            if tracked == TrackedReceipts::PledgedToOthers {
                self.add_held_collateral(&mut advanced, &page, period)
                    .await?;
            }
            changes.extend(advanced.apply_filtered_page(page, &filter));
            advanced.cursor_period = period;
            filter = advanced.extend_filter(&filter);
        }
        *tracker = advanced;
        Ok(changes)
    }

    /// Adds the untracked receipts that the account has in pledge when `page` puts them on hold.
    async fn add_held_collateral(
        &self,
        tracker: &mut AccountTracker,
        page: &ChangePage,
        period: Option<Period>,
    ) -> Result<(), ReadError> {
        let (account, mut named_ids, mut lookups) = (tracker.account, BTreeSet::new(), Vec::new());
        for change in &page.changes {
            // After an earlier change of the page, the tracker knows the receipt if it must.
            if let Some(id) = change.receipt
                && named_ids.insert(id)
                && change.kind == ChangeKind::Enforce
                && change.order.is_some()
                && !tracker.receipts.contains_key(&id)
            {
                let lookup = self.fetch_prior_pledgee(id, change, period);
                lookups.push(lookup.map(move |result| (id, change, result)));
            }
        }
        let results: Vec<_> = (stream::iter(lookups).buffered(MAX_CONCURRENT_LOOKUPS))
            .collect()
            .await;
        let mut unindexed_holds = BTreeMap::new();
        for (id, hold, result) in results {
            if let Err(ReadError::Refused(_)) = result {
                unindexed_holds.insert(id, hold);
            } else if result? == Some(account) {
                tracker.add_enforced_pledge(hold);
            }
        }
        let filter = ChangeFilter::from_account(Some(account));
        let fetch_page =
            |query, height| self.fetch_changes_since(query, period, filter.clone(), height);
        // The feed omits the pledges to other accounts, so only the result `account` is exact.
        let pledgees = (self.fetch_later_pledgees(&unindexed_holds, period, fetch_page)).await?;
        for (id, hold) in unindexed_holds {
            if pledgees[&id] == Some(account) {
                tracker.add_enforced_pledge(hold);
            }
        }
        Ok(())
    }

    /// Returns the pledgee of receipt `id` before `hold`, which is not after `period`. Operators
    /// without a history index refuse this read.
    async fn fetch_prior_pledgee(
        &self,
        id: ReceiptId,
        hold: &Change,
        period: Option<Period>,
    ) -> Result<Option<AccountId>, ReadError> {
        match self.fetch_earlier_pledgee(id, hold).await {
            Err(ReadError::Refused(_)) => {}
            result => return result,
        }
        let fetch_page =
            |query, height| self.fetch_receipt_changes_since(id, query, period, height);
        let holds = BTreeMap::from([(id, hold)]);
        Ok((self.fetch_later_pledgees(&holds, period, fetch_page)).await?[&id])
    }

    /// Returns the pledgee after the change of receipt `id` that precedes `hold`. Operators refuse
    /// this read once they have pruned the block that created the receipt.
    async fn fetch_earlier_pledgee(
        &self,
        id: ReceiptId,
        hold: &Change,
    ) -> Result<Option<AccountId>, ReadError> {
        let (mut cursor, mut previous) = (None, None);
        loop {
            let limit = Some(PAGE_LENGTH);
            let page = self
                .fetch_receipt_changes_since(id, PageQuery { cursor, limit }, None, hold.height)
                .await?;
            let mut earlier =
                (page.changes.into_iter()).filter(|earlier| earlier.cursor < hold.cursor);
            previous = earlier.next_back().or(previous);
            if !page.has_more {
                return Ok(previous.and_then(|previous| previous.pledgee));
            }
            cursor = Some(page.next_cursor);
        }
    }

    /// Returns for each of `holds` the pledgee that its end has restored, or else the one in its
    /// record. `fetch_page` reads changes up to a height, and needs no block before the holds, which
    /// are not after `period`.
    async fn fetch_later_pledgees<F: Future<Output = Result<ChangePage, ReadError>>>(
        &self,
        holds: &BTreeMap<ReceiptId, &Change>,
        period: Option<Period>,
        fetch_page: impl Fn(PageQuery, Height) -> F,
    ) -> Result<BTreeMap<ReceiptId, Option<AccountId>>, ReadError> {
        let target = period.map_or(ProofTarget::Current, ProofTarget::NotBefore);
        let reads = (holds.keys()).map(|id| self.fetch_system_proof(SystemKey::Hold(*id), target));
        let proofs: Vec<_> = (stream::iter(Vec::from_iter(reads)).buffered(MAX_CONCURRENT_LOOKUPS))
            .try_collect()
            .await?;
        let mut cursor = holds.values().map(|hold| hold.cursor).min();
        let last_height = proofs.iter().map(|proof| proof.state.height).max();
        let mut pledgees = BTreeMap::new();
        while let Some(last_height) = last_height.filter(|_| pledgees.len() < holds.len()) {
            let limit = Some(PAGE_LENGTH);
            let page = fetch_page(PageQuery { cursor, limit }, last_height).await?;
            for change in &page.changes {
                let is_after_hold = |id: &ReceiptId| {
                    (holds.get(id)).is_some_and(|hold| hold.cursor < change.cursor)
                };
                let is_restored = change.cause == Some(ChangeCause::RestoredPledge);
                // A change without an order shows that the hold has ended without that pledge.
                if let Some(id) = change.receipt.filter(is_after_hold)
                    && (is_restored || change.order.is_none())
                {
                    (pledgees.entry(id)).or_insert(change.pledgee.filter(|_| is_restored));
                }
            }
            if !page.has_more {
                break;
            }
            cursor = Some(page.next_cursor);
        }
        for (&id, proof) in holds.keys().zip(&proofs) {
            let record = (proof.find_record(SystemKey::Hold(id))).and_then(SystemRecord::as_hold);
            (pledgees.entry(id)).or_insert(record.and_then(|record| record.pledgee));
        }
        Ok(pledgees)
    }
}
