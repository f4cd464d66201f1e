//! The changes of sites and of the registrar that a quorum approves.

use vidalia_governance::SiteTable;
use vidalia_types::{
    Appointment, Cause, Operation, Outcome, ProtocolVersion, PublicKey, Site, SiteDefinition,
    SiteId, SiteLimits,
    limits::{MAX_SITE_NAME_BYTES, MAX_SITES},
};

use crate::{
    error::require,
    quotas::{get_granted_turnovers, get_lifetime_capacity, get_receipt_capacity},
    tables::{Tables, get_account_capacity},
};

impl Tables {
    /// Checks that the quotas and their turnovers, or the receipts of a site that has more, stay within
    /// the registry's capacity if `site` has `limits` and `receipt_count`.
    fn check_capacity(
        &self,
        site: SiteId,
        limits: SiteLimits,
        receipt_count: u64,
    ) -> Result<(), Outcome> {
        let others = (self.sites.get_list().sites.iter()).filter(|other| other.id != site);
        let sites = others
            .map(|other| (other.limits, other.receipt_count))
            .chain([(limits, receipt_count)]);
        let (mut receipt_quota, mut receipt_count, mut account_quota) = (0u64, 0u64, 0u32);
        let turnovers = get_granted_turnovers(&self.rules);
        for (limits, count) in sites {
            receipt_quota = receipt_quota.saturating_add(limits.receipt_quota);
            receipt_count = receipt_count
                .saturating_add(limits.receipt_quota.saturating_mul(turnovers).max(count));
            account_quota = account_quota.saturating_add(limits.account_quota);
        }
        // Protocol version 4 may have granted more, and such a registry can still change other limits.
        let granted_count = match self.rules.has_version(ProtocolVersion::V5) {
            true => self.sites.get_list().quota_sums.sum_limits(turnovers),
            false => 0,
        };
        require(
            receipt_quota <= get_receipt_capacity(&self.rules.parameters)
                && receipt_count <= get_lifetime_capacity(&self.rules).max(granted_count)
                && account_quota <= get_account_capacity(&self.rules.parameters),
            Outcome::CapacityExceeded,
        )
    }
}

impl SiteTable for Tables {
    fn add_site(&mut self, definition: &SiteDefinition) -> Result<(), Outcome> {
        let site_count = self.sites.get_list().sites.len();
        let id = SiteId(site_count as u32);
        require(
            definition.name.len() <= MAX_SITE_NAME_BYTES,
            Outcome::InvalidOperation,
        )?;
        require(site_count < MAX_SITES, Outcome::CapacityExceeded)?;
        self.check_capacity(id, definition.limits, 0)?;
        let warehouse = self.add_account(definition.warehouse_key, definition.recovery_key)?;
        self.sites.push_site(Site {
            id,
            name: definition.name.clone(),
            warehouse,
            limits: definition.limits,
            next_serial: 0,
            receipt_count: 0,
            account_count: 0,
            totals: Vec::new(),
        });
        Ok(())
    }

    fn set_site_limits(&mut self, id: SiteId, limits: SiteLimits) -> Result<(), Outcome> {
        let site = self.sites.get_site(id)?;
        let used_count = match self.rules.has_version(ProtocolVersion::V2) {
            true => self.active.get_counts(id).get_total(),
            false => site.receipt_count,
        };
        require(
            limits.receipt_quota >= used_count && limits.account_quota >= site.account_count,
            Outcome::QuotaExceeded,
        )?;
        self.check_capacity(id, limits, site.receipt_count)?;
        self.sites.set_limits(id, limits)?;
        Ok(())
    }

    fn set_site_keys(
        &mut self,
        id: SiteId,
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    ) -> Result<(), Outcome> {
        let warehouse = self.sites.get_site(id)?.warehouse;
        self.check_keys(warehouse, key, recovery_key)?;
        self.set_keys(warehouse, key, recovery_key);
        self.finish_key_change(warehouse);
        let cause = Cause::SiteKeys(
            self.extensions.height,
            self.extensions.get_inner_bytes() as u32,
        );
        let rotation = Operation::RotateKey { key, recovery_key };
        (self.extensions).push_derived_result(warehouse, cause, vec![rotation]);
        Ok(())
    }

    fn set_registrar(&mut self, appointment: Option<&Appointment>) -> Result<(), Outcome> {
        self.replace_appointment(appointment)
    }
}
