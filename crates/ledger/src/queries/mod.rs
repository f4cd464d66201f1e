//! Paged, unproved listings of the latest state and of recent checkpoints.
//! Their indexes are not under the state root.

mod active_sites;
mod checkpoints;
mod holdings;
mod holdings_scan;
mod recent_changes;
mod shard;
mod site_index;
mod terms_reads;

pub(crate) use holdings::Holdings;
pub(crate) use recent_changes::RecentChanges;
pub use recent_changes::VersionHeight;
pub(crate) use site_index::SiteIndex;
use vidalia_types::{AccountId, Height, Receipt, ReceiptId, SiteId, queries::SiteQuota};

use crate::{LedgerError, LedgerReader, LedgerResult, quotas::compute_lifetime_limit};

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
            .filter_map(|id| tables.get_receipt(ReceiptId(id.into())))
            .collect())
    }

    /// Returns since when receipt `id` has had its latest version, or `None` if it does not exist.
    pub fn find_version_height(&self, id: ReceiptId) -> Option<VersionHeight> {
        let tables = self.shared.tables.read();
        let version = tables.get_receipt(id)?.version;
        let unknown = (Height(u64::MAX), false);
        let (height, is_exact) = tables.recent_changes.find_height(id).unwrap_or(unknown);
        Some(VersionHeight {
            version,
            height,
            is_exact,
        })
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

    /// Returns the id of the receipt that `site` issued with `serial`.
    pub fn find_issued_receipt(&self, site: SiteId, serial: u64) -> Option<ReceiptId> {
        let tables = self.shared.tables.read();
        tables
            .site_index
            .find_issued_receipt(tables.receipts.get_records(), site, serial)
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
        let mut receipts = Vec::new();
        // The lock is released after each page of the index.
        while receipts.len() < limit {
            let tables = self.shared.tables.read();
            let page = tables
                .site_index
                .copy_next_page(tables.receipts.get_records(), site, first);
            let Some(last) = page.last() else { break };
            first = last.id.get_next();
            receipts.extend(page);
        }
        receipts.truncate(limit);
        Ok(receipts)
    }
}
