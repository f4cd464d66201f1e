//! The two limits on a site's receipts (`docs/protocol/state.md`).
//!
//! `receipt_quota` bounds the active receipts. Retired ones keep their records, so the lifetime
//! limit bounds all of them. Creating receipts within these limits never takes another site's
//! reserved turnovers.

use vidalia_types::{
    Parameters, ProtocolVersion, Receipt, ReceiptStatus, Rules, Site, SiteId, limits::MAX_SITES,
};

use crate::sites::SiteList;

/// Multiple of its quota that is reserved for each site, from protocol version 4.
const RESERVED_TURNOVERS: u64 = 10;
/// Multiple of its quota up to which a site may take receipts that are reserved for nobody.
const MAX_TURNOVERS: u64 = 100;

/// Returns the bound of the sum of all receipt quotas.
pub fn get_receipt_capacity(parameters: &Parameters) -> u64 {
    parameters.receipt_capacity.min(u32::MAX.into())
}

/// Returns the bound of the number of receipts, retired ones included. A terms index has 32 bits.
pub(crate) fn get_lifetime_capacity(rules: &Rules) -> u64 {
    let factor = match rules.has_version(ProtocolVersion::V4) {
        true => 2 * RESERVED_TURNOVERS,
        false => 1,
    };
    (rules.parameters.receipt_capacity.saturating_mul(factor)).min(u32::MAX.into())
}

/// Returns the multiple of its quota that a site must be granted with it. A large `receipt_capacity`
/// leaves room for fewer than `RESERVED_TURNOVERS`.
pub(crate) fn get_granted_turnovers(rules: &Rules) -> u64 {
    match rules.has_version(ProtocolVersion::V5) {
        true => (get_lifetime_capacity(rules) / get_receipt_capacity(&rules.parameters).max(1))
            .min(RESERVED_TURNOVERS),
        false => 1,
    }
}

/// The active receipts of one site.
#[derive(Clone, Copy, Default)]
pub(crate) struct ActiveCounts {
    pub(crate) issued_count: u64,
    pub(crate) part_count: u64,
}

impl ActiveCounts {
    pub(crate) fn get_total(self) -> u64 {
        self.issued_count + self.part_count
    }

    pub(crate) fn retire_receipt(&mut self, is_part: bool) {
        self.issued_count -= u64::from(!is_part);
        self.part_count -= u64::from(is_part);
    }
}

/// The `ActiveCounts` of each site. It is a function of the receipts.
#[derive(Default)]
pub(crate) struct ActiveIndex {
    sites: Vec<ActiveCounts>,
    /// The previous value of each entry that the current request changed.
    journal: Vec<(usize, ActiveCounts)>,
}

impl ActiveIndex {
    /// Counts `receipt` of a snapshot that is not yet verified, so its site id may be invalid.
    #[inline]
    pub(crate) fn add_receipt(&mut self, receipt: &Receipt, is_part: bool) {
        if receipt.status == ReceiptStatus::Active && (receipt.site.0 as usize) < MAX_SITES {
            let counts = self.get_entry(receipt.site);
            counts.issued_count += u64::from(!is_part);
            counts.part_count += u64::from(is_part);
        }
    }

    fn get_entry(&mut self, site: SiteId) -> &mut ActiveCounts {
        let index = site.0 as usize;
        if index >= self.sites.len() {
            self.sites.resize(index + 1, ActiveCounts::default());
        }
        &mut self.sites[index]
    }

    pub(crate) fn get_counts(&self, site: SiteId) -> ActiveCounts {
        self.sites.get(site.0 as usize).copied().unwrap_or_default()
    }

    pub(crate) fn edit_counts(&mut self, site: SiteId) -> &mut ActiveCounts {
        self.journal.push((site.0 as usize, self.get_counts(site)));
        self.get_entry(site)
    }

    #[inline]
    pub(crate) fn begin_request(&mut self) {
        self.journal.clear();
    }

    /// Reverts the changes since `begin_request`.
    pub(crate) fn roll_back(&mut self) {
        while let Some((index, previous)) = self.journal.pop() {
            self.sites[index] = previous;
        }
    }
}

/// Returns whether the lifetime limit of `site`, one of `sites`, is at least `receipt_count`.
pub(crate) fn is_within_lifetime_limit(
    rules: &Rules,
    sites: &SiteList,
    site: &Site,
    receipt_count: u64,
) -> bool {
    let quota = site.limits.receipt_quota;
    if receipt_count <= quota {
        return true;
    }
    if quota == 0 || !rules.has_version(ProtocolVersion::V2) {
        return false;
    }
    let multiple = receipt_count.div_ceil(quota);
    if sites.quota_sums.sum_limits(multiple) <= rules.parameters.receipt_capacity {
        return true;
    }
    let reserved_multiple = multiple.min(RESERVED_TURNOVERS);
    let summed_count = (reserved_multiple * quota).max(site.receipt_count);
    let total_count = (sites.quota_sums.sum_limits(reserved_multiple))
        .saturating_add(receipt_count.saturating_sub(summed_count));
    rules.has_version(ProtocolVersion::V4)
        && multiple <= MAX_TURNOVERS
        && total_count <= get_lifetime_capacity(rules)
}

pub(crate) fn compute_lifetime_limit(rules: &Rules, sites: &SiteList, site: &Site) -> u64 {
    (0..u32::BITS).rev().fold(0, |limit, bit| {
        let is_within = is_within_lifetime_limit(rules, sites, site, limit | 1 << bit);
        limit | u64::from(is_within) << bit
    })
}
