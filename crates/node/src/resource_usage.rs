//! The use of the limits at which an operator or a site stops: memory and the sites' quotas.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, RefreshKind, System};
use vidalia_ledger::{LedgerReader, SiteUsage};
use vidalia_types::SiteId;

/// At ten harvests to the limit, the rest lasts two. `deploy/alerts.yml` has the same value.
const WARNING_PERCENT: u64 = 80;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceUsage {
    /// For a limit of sites, the one that is nearest to it.
    pub site: Option<SiteId>,
    pub used: u64,
    pub limit: u64,
}

impl ResourceUsage {
    pub fn compute_percent(&self) -> u64 {
        self.used.saturating_mul(100) / self.limit.max(1)
    }

    pub fn needs_warning(&self) -> bool {
        self.compute_percent() >= WARNING_PERCENT
    }
}

impl fmt::Display for ResourceUsage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (percent, Self { used, limit, .. }) = (self.compute_percent(), self);
        write!(formatter, "{percent}% used, {used} of {limit}")?;
        (self.site.iter()).try_for_each(|site| write!(formatter, " at site {site}"))
    }
}

/// Returns the resident bytes of this process, and the memory of its control group or machine.
pub(crate) fn read_memory_usage() -> Option<ResourceUsage> {
    let memory = MemoryRefreshKind::nothing().with_ram();
    let mut system = System::new_with_specifics(RefreshKind::nothing().with_memory(memory)).ok()?;
    let process_id = sysinfo::get_current_pid().ok()?;
    let details = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[process_id]), false, details);
    let process = system.process(process_id)?;
    Some(ResourceUsage {
        site: None,
        used: process.memory(),
        limit: (process.cgroup_limits()).map_or(system.total_memory(), |group| group.total_memory),
    })
}

/// Returns each resource by its name; those of sites only once a state is loaded.
pub(crate) fn list_resources(ledger: Option<LedgerReader>) -> BTreeMap<String, ResourceUsage> {
    let convert_usage = |usage: SiteUsage| {
        let SiteUsage { used, limit, .. } = usage;
        let site = Some(usage.site);
        (usage.name, ResourceUsage { site, used, limit })
    };
    let sites = ledger.iter().flat_map(LedgerReader::list_site_usage);
    let mut resources = Vec::from_iter(sites.map(convert_usage));
    resources.extend(read_memory_usage().map(|usage| ("memory_bytes", usage)));
    // A map keeps the last value of each key.
    resources.sort_by_key(|(_, usage)| usage.compute_percent());
    BTreeMap::from_iter((resources.into_iter()).map(|(name, usage)| (name.to_owned(), usage)))
}
