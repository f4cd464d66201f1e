//! The active receipts of a site at a recent checkpoint. They are all in memory, so a scan costs the
//! same however many receipts have retired.

use std::collections::BTreeSet;

use vidalia_types::{Checkpoint, ReceiptId, ReceiptStatus, SiteId};

use crate::{LedgerError, LedgerReader, LedgerResult, error::require, records::ReceiptRecord};

/// Number of ids that a scan passes under one lock.
const LOCKED_ID_COUNT: usize = 1 << 16;
/// Number of records after which a scan returns.
const MAX_SCANNED_RECORDS: usize = 1 << 22;

/// One step of a scan.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct SiteScan {
    /// Ascending.
    pub ids: Vec<ReceiptId>,
    /// The first id of the next step, unless this is the last.
    pub next: Option<ReceiptId>,
    /// The number of records that the step read, which is its cost.
    pub record_count: usize,
}

impl LedgerReader {
    /// Lists the receipts of `site` from `first` on that are active in the state of `checkpoint`. It
    /// returns early once it has `min_count` of them.
    pub fn scan_active_receipts(
        &self,
        checkpoint: &Checkpoint,
        site: SiteId,
        first: ReceiptId,
        min_count: usize,
    ) -> LedgerResult<SiteScan> {
        let view = self.shared.views.lock().find_state(checkpoint)?;
        let is_known = u64::from(site.0) < view.summary.sites.size;
        require(is_known, LedgerError::UnknownSite(site))?;
        let (size, mut scan) = (view.summary.receipts.size as usize, SiteScan::default());
        let is_listed = |record: &ReceiptRecord| {
            let receipt = record.to_receipt(ReceiptId(0));
            receipt.site == site && receipt.status == ReceiptStatus::Active
        };
        for start in (first.0.min(size as u64) as usize..size).step_by(LOCKED_ID_COUNT) {
            if scan.ids.len() >= min_count || scan.record_count >= MAX_SCANNED_RECORDS {
                scan.next = Some(ReceiptId(start as u64));
                break;
            }
            let (range, mut indexes) = (start..size.min(start + LOCKED_ID_COUNT), Vec::new());
            let mut visit = |index, record: &ReceiptRecord| {
                scan.record_count += 1;
                indexes.extend(is_listed(record).then_some(index));
            };
            // A retired receipt stays so. One that was active at any time since the view thus was in it.
            let tables = self.shared.tables.read();
            (tables.receipts).visit_records(range.clone(), &mut visit);
            (tables.receipts).visit_changes(&view.receipts, range, |index, old| visit(index, &old));
            drop(tables);
            let indexes = BTreeSet::from_iter(indexes).into_iter();
            (scan.ids).extend(indexes.map(|index| ReceiptId(index as u64)));
        }
        Ok(scan)
    }
}
