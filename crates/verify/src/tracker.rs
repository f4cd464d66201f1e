//! A portfolio that follows the change feed, and its reconciliation with a later proof.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vidalia_types::{
    AccountId, Period, Receipt, ReceiptId, ReceiptStatus, SiteId,
    queries::{Change, ChangeFilter, ChangeKind, ChangePage, MAX_FILTER_PLEDGEES},
};

use crate::{PortfolioProof, changes::iterate_changed_receipts, is_in_portfolio};

/// The portfolio of `account` after all changes before `cursor`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountTracker {
    pub account: AccountId,
    pub cursor: u64,
    /// The period at which `cursor` was read, by which operators recognize one of lost blocks.
    pub cursor_period: Option<Period>,
    pub receipts: BTreeMap<ReceiptId, Receipt>,
    /// The sites of `receipts` that are known to be suspended.
    #[serde(default)]
    pub suspended_sites: BTreeSet<SiteId>,
    /// The receipts with a change that did not follow their tracked version.
    gaps: BTreeSet<ReceiptId>,
}

/// The suspension or resumption of a site. Receipts of a suspended site are no collateral.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteChange {
    pub site: SiteId,
    pub is_active: bool,
    /// The tracked receipts of `site`, in order of id.
    pub receipts: Vec<ReceiptId>,
}

/// Returns a record with the immutable fields that `change` states.
fn build_template(change: &Change) -> Option<Receipt> {
    Some(Receipt {
        id: change.receipt?,
        holder: change.signer,
        pledgee: None,
        quantity: change.quantity?,
        version: 0,
        terms_index: change.terms_index?,
        site: change.site?,
        commodity: change.commodity?,
        unit: change.unit?,
        status: ReceiptStatus::Active,
    })
}

impl AccountTracker {
    /// Continues from stored `receipts`, which `account` had before `cursor`.
    pub fn new(
        account: AccountId,
        cursor: u64,
        cursor_period: Option<Period>,
        receipts: impl IntoIterator<Item = Receipt>,
    ) -> Self {
        Self {
            account,
            cursor,
            cursor_period,
            receipts: BTreeMap::from_iter(
                receipts.into_iter().map(|receipt| (receipt.id, receipt)),
            ),
            suspended_sites: BTreeSet::new(),
            gaps: BTreeSet::new(),
        }
    }

    /// Starts at the verified `portfolio`.
    pub fn from_portfolio(portfolio: &PortfolioProof) -> Self {
        let receipts = portfolio.receipts.iterate_receipts();
        let sites = (portfolio.receipts.iterate_holdings()).map(|holding| holding.site);
        Self {
            account: portfolio.account,
            cursor: portfolio.get_feed_cursor(),
            cursor_period: Some(portfolio.receipts.checkpoint.period),
            receipts: receipts.map(|receipt| (receipt.id, *receipt)).collect(),
            suspended_sites: BTreeSet::from_iter(
                sites
                    .filter(|site| !site.limits.is_active)
                    .map(|site| site.id),
            ),
            gaps: BTreeSet::new(),
        }
    }

    /// Tracks the receipt of `enforcement` as pledged to the account, until that change is applied.
    pub fn add_enforced_pledge(&mut self, enforcement: &Change) {
        self.receipts
            .extend(build_template(enforcement).map(|template| {
                let version = enforcement.version.unwrap_or_default().wrapping_sub(1);
                (
                    template.id,
                    Receipt {
                        pledgee: Some(self.account),
                        version,
                        ..template
                    },
                )
            }));
    }

    /// Records that exactly the `suspended` sites are, and returns those of tracked receipts whose
    /// standing has changed, in order of id.
    pub fn apply_suspended_sites(&mut self, suspended: &BTreeSet<SiteId>) -> Vec<SiteChange> {
        let previous = std::mem::take(&mut self.suspended_sites);
        let mut changed = BTreeMap::<SiteId, Vec<ReceiptId>>::new();
        for &Receipt { id, site, .. } in self.receipts.values() {
            let is_suspended = suspended.contains(&site);
            self.suspended_sites.extend(is_suspended.then_some(site));
            if is_suspended != previous.contains(&site) {
                changed.entry(site).or_default().push(id);
            }
        }
        Vec::from_iter(changed.into_iter().map(|(site, receipts)| SiteChange {
            site,
            is_active: !suspended.contains(&site),
            receipts,
        }))
    }

    /// Like `apply_suspended_sites`. The `recent` sites have been suspended since the last call, so each
    /// of them that is active again gets both changes.
    pub fn apply_site_history(
        &mut self,
        suspended: &BTreeSet<SiteId>,
        recent: impl Iterator<Item = SiteId>,
    ) -> Vec<SiteChange> {
        let mut changes = self.apply_suspended_sites(&recent.chain(suspended.clone()).collect());
        changes.extend(self.apply_suspended_sites(suspended));
        changes
    }

    /// Returns the filter that selects the next change of every tracked receipt. With more than
    /// `MAX_FILTER_PLEDGEES` pledgees, it selects all changes.
    pub fn build_filter(&self) -> ChangeFilter {
        let pledgees = self.receipts.values().filter_map(|receipt| receipt.pledgee);
        let pledgees = BTreeSet::from_iter(pledgees.filter(|pledgee| *pledgee != self.account));
        if pledgees.len() > MAX_FILTER_PLEDGEES {
            return ChangeFilter::default();
        }
        ChangeFilter {
            account: Some(self.account),
            released_by: Vec::from_iter(pledgees),
        }
    }

    /// Like `build_filter`, but keeps the pledgees of `previous` if all fit, so that another pledge
    /// to one of them does not end a page.
    pub fn extend_filter(&self, previous: &ChangeFilter) -> ChangeFilter {
        let mut filter = self.build_filter();
        let pledgees = filter.released_by.iter().chain(&previous.released_by);
        let pledgees = BTreeSet::from_iter(pledgees.copied());
        if filter.account.is_some() && pledgees.len() <= MAX_FILTER_PLEDGEES {
            filter.released_by = Vec::from_iter(pledgees);
        }
        filter
    }

    /// Applies `page`, which starts at `cursor` and has the filter of `build_filter`, and returns
    /// the changes that concern the account. It stops after a pledge whose release that filter would
    /// miss. It clears `cursor_period`, which the caller sets to the period of the page.
    pub fn apply_page(&mut self, page: ChangePage) -> Vec<Change> {
        self.apply_filtered_page(page, &self.build_filter())
    }

    /// Like `apply_page`, for a page with `filter`, which `extend_filter` has returned.
    pub fn apply_filtered_page(&mut self, page: ChangePage, filter: &ChangeFilter) -> Vec<Change> {
        let mut applied = Vec::new();
        (self.cursor, self.cursor_period) = (page.next_cursor, None);
        for change in page.changes {
            if !self.apply_change(&change) {
                continue;
            }
            let has_new_pledgee = (change.receipt)
                .and_then(|id| self.receipts.get(&id)?.pledgee)
                .is_some_and(|pledgee| {
                    pledgee != self.account && !filter.released_by.contains(&pledgee)
                });
            let next_cursor = change.cursor.saturating_add(1);
            applied.push(change);
            if has_new_pledgee && filter.account.is_some() {
                self.cursor = next_cursor;
                break;
            }
        }
        applied
    }

    /// Returns whether `change` concerns the account.
    fn apply_change(&mut self, change: &Change) -> bool {
        let known = change.receipt.and_then(|id| self.receipts.remove(&id));
        if known.is_none() && change.iterate_accounts().all(|id| id != self.account) {
            return false;
        }
        let is_consecutive = match known {
            Some(receipt) => change.version == receipt.version.checked_add(1),
            None => change.kind == ChangeKind::Issue || change.signer != self.account,
        };
        self.gaps.extend(change.receipt.filter(|_| !is_consecutive));
        // A release does not name the holder, and its signer has no right in the receipt afterwards.
        let template = || build_template(change).filter(|_| change.kind != ChangeKind::Release);
        if let Some(previous) = known.or_else(template) {
            let receipts = iterate_changed_receipts(previous, change)
                .filter(|receipt| is_in_portfolio(receipt, self.account));
            (self.receipts).extend(receipts.map(|receipt| (receipt.id, receipt)));
        }
        true
    }

    /// Returns the receipts with an omitted or false change, and starts again at the verified
    /// `portfolio`. The tracker must have reached the cursor of `portfolio`.
    pub fn reconcile_portfolio(&mut self, portfolio: &PortfolioProof) -> Vec<ReceiptId> {
        let mut tracked = std::mem::replace(self, Self::from_portfolio(portfolio));
        let ids = tracked.receipts.keys().chain(self.receipts.keys());
        (tracked.gaps).extend(ids.filter(|id| tracked.receipts.get(id) != self.receipts.get(id)));
        Vec::from_iter(tracked.gaps)
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::{CommodityId, Unit};

    use super::*;

    fn build_tracker(pledgee_count: u32) -> AccountTracker {
        let build_receipt = |pledgee: u32| Receipt {
            id: ReceiptId(pledgee.into()),
            holder: AccountId(0),
            pledgee: Some(AccountId(pledgee)),
            quantity: 1,
            version: 0,
            terms_index: 0,
            site: SiteId(0),
            commodity: CommodityId(0),
            unit: Unit::Gram,
            status: ReceiptStatus::Active,
        };
        let receipts = (1..=pledgee_count).map(build_receipt);
        AccountTracker {
            account: AccountId(0),
            cursor: 0,
            cursor_period: None,
            receipts: receipts.map(|receipt| (receipt.id, receipt)).collect(),
            suspended_sites: BTreeSet::new(),
            gaps: BTreeSet::new(),
        }
    }

    #[test]
    fn report_each_suspension_and_resumption_of_a_tracked_site_once() {
        let mut tracker = build_tracker(2);
        let build_change = |is_active| SiteChange {
            site: SiteId(0),
            is_active,
            receipts: vec![ReceiptId(1), ReceiptId(2)],
        };
        let mut apply = |sites: &[u32]| {
            tracker.apply_suspended_sites(&sites.iter().copied().map(SiteId).collect())
        };
        assert_eq!(apply(&[1]), []);
        assert_eq!(apply(&[0, 1]), [build_change(false)]);
        assert_eq!(apply(&[0]), []);
        assert_eq!(apply(&[]), [build_change(true)]);
    }

    #[test]
    fn track_nothing_after_the_release_of_an_unknown_receipt() {
        let build_change = |kind, signer: u32| -> Change {
            serde_json::from_value(serde_json::json!({
                "cursor": 0, "height": 0, "timestamp_ms": 0, "request_id": "00".repeat(32),
                "kind": kind, "signer": signer, "receipt": 1, "version": 2,
                "site": 0, "commodity": 0, "quantity": 1, "unit": "gram", "terms_index": 0,
            }))
            .unwrap()
        };
        let mut tracker = build_tracker(0);
        assert!(tracker.apply_change(&build_change("release", 0)));
        assert!(!tracker.apply_change(&build_change("enforce", 12)));
    }

    #[test]
    fn select_whole_feed_if_pledgees_exceed_the_filter_limit() {
        assert_eq!(build_tracker(256).build_filter().released_by.len(), 256);
        assert_eq!(build_tracker(257).build_filter(), ChangeFilter::default());
    }

    #[test]
    fn keep_former_pledgees_within_the_filter_limit() {
        let previous = ChangeFilter {
            account: Some(AccountId(0)),
            released_by: vec![AccountId(300)],
        };
        let filters = [1, 256, 257].map(|count| build_tracker(count).extend_filter(&previous));
        assert_eq!(filters[0].released_by, [1, 300].map(AccountId));
        assert_eq!(filters[1], build_tracker(256).build_filter());
        assert_eq!(filters[2], ChangeFilter::default());
    }
}
