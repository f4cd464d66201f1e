//! Reboots, after which an operator has no witness, and the administrators who confirm operators.

use std::sync::Arc;

use vidalia_replica::{Input, accept_secrets};
use vidalia_storage::StorageResult;
use vidalia_types::OperatorId;

use super::{Cluster, Disks};
use crate::{OperatorSet, Violation};

impl Cluster<'_> {
    /// Runs `vidalia restart accept-secrets` for `operator`, which may be running.
    pub fn accept_secrets(&self, operator: OperatorId) -> StorageResult<()> {
        let disks = &self.machines[usize::from(operator.0)].disks;
        let secrets = Arc::new(disks.secrets.clone()) as _;
        accept_secrets(&secrets, &*disks.witness, self.checker.registry_id).map(drop)
    }

    /// Empties the disk of a `newcomer`, and reboots and confirms it. Nothing then shows that it has
    /// never voted.
    pub fn forget_initial_log(&mut self, newcomer: OperatorId) {
        let disks = self.get_disks(newcomer);
        disks.wipe_data();
        disks.lose_witness();
        self.accept_secrets(newcomer)
            .expect("the secrets are intact");
    }

    /// Restarts the process of the running `operator`, and keeps the error of its wall clock.
    pub fn restart_process(&mut self, operator: OperatorId) -> Result<(), Violation> {
        self.stop_with_clock_error(operator);
        self.start_operator(operator)
    }

    /// Like `restart_process`, with a reboot.
    pub fn reboot_operator(&mut self, operator: OperatorId) -> Result<(), Violation> {
        self.stop_with_clock_error(operator).lose_witness();
        self.start_operator(operator)
    }

    /// Like `reboot_operator`, with an administrator who confirms the operator and its clock.
    pub fn restart_with_clock_error(&mut self, operator: OperatorId) -> Result<(), Violation> {
        self.stop_with_clock_error(operator).lose_witness();
        self.accept_secrets(operator)
            .expect("the secrets are intact");
        self.start_operator(operator)
    }

    /// Sends SIGUSR2 to each of the running `operators`.
    pub fn adopt_wall_clocks(&mut self, operators: &OperatorSet) -> Result<(), Violation> {
        (operators.iter()).try_for_each(|id| self.deliver_input(id.0.into(), Input::AdoptWallClock))
    }

    fn stop_with_clock_error(&mut self, operator: OperatorId) -> &mut Disks {
        let machine = &mut self.machines[usize::from(operator.0)];
        machine.start_clock_error_ms = machine.get_process().clock_error_ms;
        machine.stop_process();
        &mut machine.disks
    }

    /// Confirms just enough honest members that `f + 1` of the newest committee can confirm the
    /// others. No administrator confirms a disk that was rolled back.
    pub(super) fn confirm_enough_members(&self) {
        let is_confirmed = |id: &OperatorId| {
            self.machines[usize::from(id.0)]
                .disks
                .witness
                .lock()
                .is_confirmed
        };
        let operators = (self.machines.iter().map(|machine| machine.operator))
            .filter(|id| !self.scenario.faulty.contains(id));
        if self.scenario.trusts_disks || operators.clone().all(|id| is_confirmed(&id)) {
            return;
        }
        let is_reliable = |id: &OperatorId| {
            let status = self.get_frontend(*id).map(|frontend| frontend.get_status());
            let has_lost_votes = status.is_some_and(|status| {
                (status.consensus.as_ref())
                    .is_some_and(|consensus| consensus.is_vote_log_incomplete)
            });
            !has_lost_votes
                && !self.scenario.faulty.contains(id)
                && !self.checker.rolled_back.contains(id)
        };
        let governances = operators.filter_map(|id| self.get_governance(id));
        let Some(governance) =
            governances.max_by_key(|governance| governance.get_committee().epoch)
        else {
            return;
        };
        let committee = governance.get_committee();
        let mut members = Vec::from_iter(
            committee
                .members
                .iter()
                .map(|member| member.id)
                .filter(is_reliable),
        );
        members.sort_by_key(|id| !is_confirmed(id));
        for id in members.iter().take(committee.get_fault_limit() + 1) {
            // An armed write fault can fail the command, which the next tick repeats.
            if !is_confirmed(id) && self.accept_secrets(*id).is_ok() {
                tracing::warn!(operator = id.0, "administrator confirms");
            }
        }
    }
}
