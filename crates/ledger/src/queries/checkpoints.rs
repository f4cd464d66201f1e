//! Listings of the state at a recent checkpoint, from the latest indexes and the changes since.

use std::{collections::BTreeSet, ops::Range};

use vidalia_merkle::TreeView;
use vidalia_types::{
    AccountId, Checkpoint, Receipt, ReceiptId, SiteId,
    queries::{SuspendedSites, Suspension},
};

use super::{MAX_LISTING_LENGTH, holdings::iterate_accounts};
use crate::{LedgerError, LedgerReader, LedgerResult, error::require, records::ReceiptRecord};

/// A listing scans the changes since its checkpoint, which can be millions. It releases the lock
/// after each of this many ranges of ids.
const SCAN_RANGE_COUNT: usize = 64;

impl LedgerReader {
    /// Returns whether receipt `id` was created or changed after the state of `checkpoint`.
    pub fn has_receipt_changed(
        &self,
        checkpoint: &Checkpoint,
        id: ReceiptId,
    ) -> LedgerResult<bool> {
        let view = self.shared.views.lock().find_state(checkpoint)?;
        if id.0 >= view.summary.receipts.size {
            return Ok(self.has_receipt(id));
        }
        let (index, mut has_changed) = (id.0 as usize, false);
        let tables = self.shared.tables.read();
        (tables.receipts)
            .visit_changes(&view.receipts, index..index + 1, |_, _| has_changed = true);
        Ok(has_changed)
    }

    /// Returns the sites that are suspended in the state of `checkpoint`, in order of id.
    pub fn list_suspended_sites(&self, checkpoint: &Checkpoint) -> LedgerResult<SuspendedSites> {
        let view = self.shared.views.lock().find_state(checkpoint)?;
        let suspended = (view.sites.sites.iter()).filter(|site| !site.limits.is_active);
        let periods = view.governance.state.get_suspension_periods().iter();
        Ok(SuspendedSites {
            sites: suspended.map(|site| site.id).collect(),
            suspensions: Vec::from_iter(
                periods.map(|(&site, &period)| Suspension { site, period }),
            ),
        })
    }

    /// Like `list_holdings`, for the state of `checkpoint`.
    pub fn list_holdings_at(
        &self,
        checkpoint: &Checkpoint,
        account: AccountId,
        first: ReceiptId,
        limit: usize,
    ) -> LedgerResult<Vec<Receipt>> {
        let view = self.shared.views.lock().find_state(checkpoint)?;
        require(
            u64::from(account.0) < view.summary.accounts.size,
            LedgerError::UnknownAccount(account),
        )?;
        self.prepare_holdings();
        let size = view.summary.receipts.size as usize;
        let range_length = size.div_ceil(SCAN_RANGE_COUNT).max(1);
        let starts = (first.0.min(size as u64) as usize..size).step_by(range_length);
        Ok(starts
            .map(|start| start..size.min(start + range_length))
            .flat_map(|range| self.find_candidates(&view.receipts, account, range))
            .filter_map(|index| Some((index, self.copy_record(&view.receipts, index)?)))
            .filter(|(_, record)| is_in_account(record, account))
            .map(|(index, record)| record.to_receipt(ReceiptId(index as u64)))
            .take(limit.min(MAX_LISTING_LENGTH))
            .collect())
    }

    /// Iterates in ascending order over the receipts in `range` that have been in `account` at any
    /// time since `view`.
    fn find_candidates(
        &self,
        view: &TreeView,
        account: AccountId,
        mut range: Range<usize>,
    ) -> impl Iterator<Item = usize> {
        let copy_next_ids = move || {
            if range.is_empty() {
                return None;
            }
            let tables = self.shared.tables.read();
            let first = ReceiptId(range.start as u64);
            let latest = tables.holdings.list_ids(account, first, MAX_LISTING_LENGTH);
            let end = (latest.get(MAX_LISTING_LENGTH - 1))
                .map_or(range.end, |last| range.end.min(*last as usize + 1));
            let latest = latest.into_iter().map(|id| id as usize);
            let mut indexes = BTreeSet::from_iter(latest.take_while(|index| *index < end));
            (tables.receipts).visit_changes(view, range.start..end, |index, previous| {
                if is_in_account(&previous, account) {
                    indexes.insert(index);
                }
            });
            range.start = end;
            Some(indexes)
        };
        std::iter::from_fn(copy_next_ids).flatten()
    }

    /// Returns `None` for a pruned record, which has not changed since `view`.
    fn copy_record(&self, view: &TreeView, index: usize) -> Option<ReceiptRecord> {
        let receipts = &self.shared.tables.read().receipts;
        let mut records = [(index, *receipts.get_record(index)?)];
        receipts.restore_records(view, &mut records);
        Some(records[0].1)
    }

    /// Like `list_site_receipts`, for the state of `checkpoint`.
    pub fn list_site_receipts_at(
        &self,
        checkpoint: &Checkpoint,
        site: SiteId,
        first: ReceiptId,
        limit: usize,
    ) -> LedgerResult<Vec<Receipt>> {
        let view = self.shared.views.lock().find_state(checkpoint)?;
        require(
            u64::from(site.0) < view.summary.sites.size,
            LedgerError::UnknownSite(site),
        )?;
        let latest = self.list_site_receipts(site, first, limit)?;
        Ok((latest.into_iter())
            .take_while(|receipt| receipt.id.0 < view.summary.receipts.size)
            .map(|receipt| {
                (self.copy_record(&view.receipts, receipt.id.0 as usize))
                    .map_or(receipt, |record| record.to_receipt(receipt.id))
            })
            .collect())
    }
}

fn is_in_account(record: &ReceiptRecord, account: AccountId) -> bool {
    iterate_accounts(record).any(|other| other == account)
}
