//! How much of each limit the sites have used, for monitoring.

use vidalia_types::SiteId;

use crate::{LedgerReader, quotas::compute_lifetime_limit};

/// The use of one limit of a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SiteUsage {
    pub site: SiteId,
    /// `receipt_quota`, `lifetime_limit` or `account_quota`.
    pub name: &'static str,
    pub used: u64,
    pub limit: u64,
}

impl LedgerReader {
    /// Returns the three limits of each active site.
    pub fn list_site_usage(&self) -> Vec<SiteUsage> {
        // Execution must not wait for the lifetime limits of thousands of sites.
        let (rules, list, active_counts) = {
            let tables = self.shared.tables.read();
            let list = tables.sites.get_list().clone();
            let counts = (list.sites.iter()).map(|site| tables.active.get_counts(site.id));
            let active_counts = Vec::from_iter(counts);
            (tables.rules, list, active_counts)
        };
        let sites = list.sites.iter().zip(active_counts);
        (sites.filter(|(site, _)| site.limits.is_active))
            .flat_map(|(site, active)| {
                let lifetime_limit = compute_lifetime_limit(&rules, &list, site);
                let (account_count, limits) = (site.account_count.into(), site.limits);
                [
                    ("receipt_quota", active.get_total(), limits.receipt_quota),
                    ("lifetime_limit", site.receipt_count, lifetime_limit),
                    ("account_quota", account_count, limits.account_quota.into()),
                ]
                .map(|(name, used, limit)| SiteUsage {
                    site: site.id,
                    name,
                    used,
                    limit,
                })
            })
            .collect()
    }
}
