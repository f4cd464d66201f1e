//! What the honest operators must achieve alone, without a restart of those that run.

use vidalia_types::{OperatorId, Period, ProtocolVersion};

use super::{Schedule, list_members};
use crate::{Delivery, Property, Violation};

const RECOVERY_TIMEOUT_MS: u64 = 60_000;
const POLL_INTERVAL_MS: u64 = 500;

impl Schedule<'_> {
    pub(super) fn check_recovery(&mut self) -> Result<(), Violation> {
        tracing::warn!("faulty operators stop for good");
        self.cluster.set_filter(|_| Delivery::Deliver);
        self.cluster.end_load();
        self.end_outages()?;
        let start_ms = self.cluster.get_unix_ms();
        loop {
            for operator in &self.faulty & &self.operators {
                self.stop_operator(operator);
            }
            let Some(condition) = self.find_unmet_condition(Period::from_timestamp(start_ms))
            else {
                return self.cluster.check_history();
            };
            if self.cluster.get_unix_ms() > start_ms + RECOVERY_TIMEOUT_MS {
                return Err(Property::Recovery.build_violation(format!(
                    "{RECOVERY_TIMEOUT_MS} ms after the faulty operators stopped, {condition}; {}",
                    self.cluster.describe_operators()
                )));
            }
            self.configure_isolated_members()?;
            self.cluster.run_for(POLL_INTERVAL_MS)?;
            self.follow_committee();
        }
    }

    /// Returns whether step 1 of the upgrade is incomplete: a change of the members is ready, or an
    /// honest member is not known to have the last switch.
    pub(super) fn is_switch_pending(&self) -> bool {
        let find_state = |id: &OperatorId| self.cluster.get_governance(*id);
        let states = self.operators.iter().filter_map(find_state);
        let Some(latest) =
            states.max_by_key(|state| (state.get_committee().epoch, state.get_revision()))
        else {
            return false;
        };
        let epoch = latest.get_committee().epoch;
        let lacks_switch = |id: &OperatorId| {
            find_state(id).is_none_or(|state| state.get_committee().epoch < epoch)
        };
        (latest.get_running_ceremony()).is_some_and(|ceremony| {
            ceremony.is_switch_ready && latest.is_membership_change(ceremony)
        }) || (epoch.0 > 1
            && (&list_members(&latest) - &self.faulty)
                .iter()
                .any(lacks_switch))
    }

    pub(super) fn upgrade_after_switch(&mut self) -> Result<(), Violation> {
        if !self.cluster.is_upgraded() && self.is_switch_pending() {
            self.check_recovery()?;
        }
        self.cluster.upgrade_operators()
    }

    fn find_unmet_condition(&self, period: Period) -> Option<String> {
        let members = self.list_honest_members();
        let get_status = |id: &OperatorId| Some(self.cluster.get_frontend(*id)?.get_status());
        let is_signing = |id: &OperatorId| {
            get_status(id)
                .is_some_and(|status| status.signing && status.latest_period >= Some(period))
        };
        if !members.iter().any(is_signing) {
            return Some("nobody signs".to_owned());
        }
        if let Some(id) = members.iter().find(|id| !is_signing(id)) {
            return Some(format!("member {id} does not sign"));
        }
        if self.next_members.is_some() {
            return Some("the membership change is not complete".to_owned());
        }
        if let Some(id) = self.find_unactivated_member() {
            return Some(format!("member {id} has not activated protocol version 4"));
        }
        let former = &(&self.operators - &list_members(&self.governance)) - &self.faulty;
        let has_share =
            |id: &&OperatorId| get_status(id).is_some_and(|status| status.ceremony.has_share);
        if let Some(id) = former.iter().find(has_share) {
            return Some(format!("former member {id} keeps its share"));
        }
        (self.cluster.find_missing_answer(&members))
            .or_else(|| self.cluster.find_unsigned_block_period(period))
    }

    /// Returns an honest member whose protocol version is below 4 although it is upgraded.
    fn find_unactivated_member(&self) -> Option<OperatorId> {
        let is_outdated = |id: &OperatorId| {
            (self.cluster.get_governance(*id))
                .is_some_and(|governance| !governance.get_rules().has_version(ProtocolVersion::V4))
        };
        (self.list_honest_members().into_iter())
            .find(is_outdated)
            .filter(|_| self.cluster.is_upgraded())
    }

    /// Restarts each honest operator that knows no honest peer, current or former, with the members in
    /// `peers.identity_files`, as the runbook requires. A removed one needs them to erase its share.
    fn configure_isolated_members(&mut self) -> Result<(), Violation> {
        let members = self.list_honest_members();
        for operator in &self.operators - &self.faulty {
            let is_isolated = self
                .cluster
                .list_peers(operator)
                .is_some_and(|peers| !peers.is_empty() && peers.is_subset(&self.faulty));
            if is_isolated {
                let identities = members
                    .iter()
                    .map(|id| self.cluster.load_secrets(*id).identity.clone());
                self.cluster.get_settings(operator).extra_peers = identities.collect();
                self.stop_operator(operator);
            }
        }
        self.end_outages()
    }
}
