//! Paged, unproved listings of the latest state and of recent checkpoints.
//! Their indexes are not under the state root.

mod active_sites;
mod checkpoints;
mod holdings;
mod holdings_scan;
mod pledge_locks;
mod recent_changes;
mod shard;
mod site_index;
mod site_usage;
mod terms_reads;

use std::ops::Range;

pub(crate) use holdings::Holdings;
pub(crate) use pledge_locks::LockLog;
pub(crate) use recent_changes::RecentChanges;
pub use recent_changes::VersionHeight;
pub(crate) use site_index::SiteIndex;
pub use site_usage::SiteUsage;
use vidalia_types::{
    AccountId, Height, LockedPledges, Receipt, ReceiptId, SiteId, queries::SiteQuota,
};

use crate::{
    LedgerError, LedgerReader, LedgerResult, error::require, quotas::compute_lifetime_limit,
};

/// Most receipts that one listing returns. A shorter answer to this limit is the last one.
pub const MAX_LISTING_LENGTH: usize = 1_000;

impl LedgerReader {
    /// Builds the index of `list_holdings` unless it exists, in time proportional to the number of
    /// receipts. Execution continues meanwhile, and maintains the index from then on.
    pub fn prepare_holdings(&self) {
        (self.shared.holdings_once).call_once(|| holdings_scan::build_index(&self.shared.tables));
    }

    pub fn has_holdings_index(&self) -> bool {
        self.shared.holdings_once.state().done()
    }

    /// Returns up to `limit` active receipts that `account` holds or has in pledge, in order of id
    /// from `first`. The first call runs `prepare_holdings`.
    pub fn list_holdings(
        &self,
        account: AccountId,
        first: ReceiptId,
        limit: usize,
    ) -> LedgerResult<Vec<Receipt>> {
        self.get_account(account)
            .ok_or(LedgerError::UnknownAccount(account))?;
        self.prepare_holdings();
        let tables = self.shared.tables.read();
        let ids = tables
            .holdings
            .list_ids(account, first, limit.min(MAX_LISTING_LENGTH));
        ids.iter()
            .for_each(|id| tables.receipts.prefetch_record(*id as usize));
        Ok(ids
            .into_iter()
            .filter_map(|id| tables.get_active_receipt(ReceiptId(id.into())).ok())
            .collect())
    }

    /// Like `get_receipt` for each of `ids`, all in the state after one block.
    pub fn get_receipts(&self, ids: &[ReceiptId]) -> LedgerResult<Vec<Option<Receipt>>> {
        let mut receipts = Vec::with_capacity(ids.len());
        let tables = self.shared.tables.read();
        let end = tables.get_next_receipt_id();
        let copy_record = |id: &ReceiptId| {
            let record = (*id < end).then(|| tables.receipts.get_record(id.0 as usize))??;
            Some(record.to_receipt(*id))
        };
        receipts.extend(ids.iter().map(copy_record));
        drop(tables);
        for (id, receipt) in ids.iter().zip(&mut receipts) {
            // A record that is only on disk is retired, and never changes.
            if *id < end && receipt.is_none() {
                *receipt = self.get_receipt(*id)?;
            }
        }
        Ok(receipts)
    }

    /// Returns since when receipt `id` has had its latest version, or `None` if it does not exist.
    pub fn find_version_height(&self, id: ReceiptId) -> LedgerResult<Option<VersionHeight>> {
        let Some(earlier) = self.get_receipt(id)? else {
            return Ok(None);
        };
        let tables = self.shared.tables.read();
        let latest = tables.receipts.get_record(id.0 as usize);
        let version = latest
            .map_or(earlier, |record| record.to_receipt(id))
            .version;
        let unknown = (Height(u64::MAX), false);
        let (height, is_exact) = tables.recent_changes.find_height(id).unwrap_or(unknown);
        Ok(Some(VersionHeight {
            version,
            height,
            is_exact,
        }))
    }

    pub fn get_site_quota(&self, id: SiteId) -> LedgerResult<SiteQuota> {
        let tables = self.shared.tables.read();
        let site = (tables.sites.get_site(id)).map_err(|_| LedgerError::UnknownSite(id))?;
        let active_count = tables.active.get_counts(id).get_total();
        let lifetime_limit = compute_lifetime_limit(&tables.rules, tables.sites.get_list(), site);
        let available_count = (site.limits.receipt_quota - active_count)
            .min(lifetime_limit.saturating_sub(site.receipt_count));
        Ok(SiteQuota {
            active_count,
            lifetime_limit,
            serial_limit: site.next_serial + available_count,
        })
    }

    fn read_receipt_page(&self, ids: Range<usize>) -> LedgerResult<impl Iterator<Item = Receipt>> {
        let records = self.shared.read_receipts(ids.clone())?.into_iter().zip(ids);
        Ok(records.map(|(record, id)| record.to_receipt(ReceiptId(id as u64))))
    }

    /// Returns the ids of the receipts that `site` issued with the `count` serials from
    /// `first_serial`, or as many of them as exist.
    pub fn find_issued_receipts(
        &self,
        site: SiteId,
        first_serial: u64,
        count: usize,
    ) -> LedgerResult<Vec<ReceiptId>> {
        let mut ids = Vec::new();
        while ids.len() < count {
            let serial = first_serial + ids.len() as u64;
            let entry = self
                .shared
                .tables
                .read()
                .site_index
                .find_serial(site, serial);
            let Some(entry) = entry else { break };
            let mut next_serial = u64::from(entry.first_serial);
            for page in entry.iterate_pages() {
                let mut terms_count = self
                    .shared
                    .tables
                    .read()
                    .site_index
                    .count_earlier_terms(page.start);
                for receipt in self.read_receipt_page(page)? {
                    let is_issued = receipt.terms_index == terms_count;
                    terms_count += u32::from(is_issued);
                    if is_issued && receipt.site == site {
                        ids.extend((next_serial >= serial).then_some(receipt.id));
                        next_serial += 1;
                    }
                }
                if ids.len() >= count {
                    break;
                }
            }
            let (table, index) = ("serials", serial);
            require(
                next_serial > serial,
                LedgerError::CorruptMemory { table, index },
            )?;
        }
        ids.truncate(count);
        Ok(ids)
    }

    /// Returns the pledges that `account` had locked after the block at `height`, by ascending deal
    /// id. It is `None` unless this ledger has executed that block, and recently enough.
    pub fn list_pledge_locks(
        &self,
        account: AccountId,
        height: Height,
    ) -> Option<Vec<LockedPledges>> {
        self.shared.pledge_locks.read().list_locks(account, height)
    }

    /// Returns up to `limit` receipts of `site`, in order of id from `first`.
    /// Issued receipts thus appear in order of serial. Retired receipts and the parts of splits
    /// are included.
    pub fn list_site_receipts(
        &self,
        site: SiteId,
        mut first: ReceiptId,
        limit: usize,
    ) -> LedgerResult<Vec<Receipt>> {
        self.get_site(site).ok_or(LedgerError::UnknownSite(site))?;
        let limit = limit.min(MAX_LISTING_LENGTH);
        // An entry lacks the pages of receipts that are created after it has been copied.
        let end = self.shared.tables.read().get_next_receipt_id();
        let mut receipts = Vec::new();
        while receipts.len() < limit && first < end {
            let entry = self
                .shared
                .tables
                .read()
                .site_index
                .find_next_entry(site, first);
            let Some(entry) = entry else { break };
            for page in entry.iterate_pages() {
                if page.end as u64 > first.0 && receipts.len() < limit {
                    let page = self.read_receipt_page(page)?;
                    receipts.extend(page.filter(|receipt| {
                        receipt.site == site && (first..end).contains(&receipt.id)
                    }));
                }
            }
            first = entry.get_end_id();
        }
        receipts.truncate(limit);
        Ok(receipts)
    }
}
