//! What administrators, clocks and machines do between two message policies.

use rand::{RngExt, seq::IteratorRandom};
use vidalia_governance::GovernanceOperation;
use vidalia_replica::Message;
use vidalia_types::{OperatorId, get_fault_limit, limits::PERIOD_MS};

use super::{Schedule, list_members};
use crate::{Delivery, OperatorSet, Violation, generator::choose_item};

const MIN_MEMBERS: usize = 4;
const MAX_MEMBERS: usize = 7;
/// Longer than operators keep results and block digests in memory.
const SIGNING_OUTAGE_MS: u64 = 100_000;
/// Long enough for restored operators to commit blocks and sign a period.
const RESTORE_PHASE_MS: u64 = 5_000;
/// Errors of a wall clock, all of which exceed the step that an operator follows.
const CLOCK_ERRORS_MS: [i64; 4] = [-86_400_000, -2_500, 2_500, 86_400_000];

impl Schedule<'_> {
    /// Returns whether the event starts a resharing.
    pub(super) fn apply_event(&mut self) -> Result<bool, Violation> {
        if self.rng.random() && !self.is_switch_pending() {
            self.cluster.upgrade_operators()?;
        }
        if self.rng.random_ratio(2, 5) && self.try_start_ceremony()? {
            return Ok(true);
        }
        let operator = self.choose_honest_member();
        match self.rng.random_range(0..40) {
            0..16 if self.stopped.is_empty() || self.rng.random_ratio(1, 8) => {
                self.stop_operator(operator)
            }
            16..20 => self.end_outages()?,
            20..26 if self.tolerates_loss(operator) => self.lose_data(operator),
            26..29 => self.step_clocks(),
            29..32 => {
                for member in self.list_honest_members() {
                    self.stop_operator(member);
                    self.try_reboot(member);
                }
                self.end_outages()?;
            }
            32 => self.interrupt_signing(operator)?,
            _ => {}
        }
        for operator in self.stopped.clone() {
            self.try_reboot(operator);
        }
        Ok(false)
    }

    /// Makes the stop of `operator` a reboot, in one case of two. Returns whether it has.
    fn try_reboot(&mut self, operator: OperatorId) -> bool {
        let is_reboot = self.reboot_rng.random();
        if is_reboot {
            tracing::warn!(%operator, "operator reboots");
            self.cluster.get_disks(operator).lose_witness();
        }
        is_reboot
    }

    pub(super) fn create_backups(&mut self) {
        for operator in self.list_honest_members() {
            self.backups
                .insert(operator, self.cluster.get_disks(operator).copy_files());
        }
    }

    /// In one run of eight, restores the backups of most members, with or without their secrets
    /// and a reboot, and starts those first. That exceeds the fault limit, so the registry may halt; the safety checks still apply.
    pub(super) fn try_restore_many_backups(&mut self) -> Result<(), Violation> {
        if !self.rng.random_ratio(1, 8) {
            return Ok(());
        }
        let members = self.list_honest_members();
        members
            .iter()
            .for_each(|member| self.stop_operator(*member));
        for (operator, backup) in std::mem::take(&mut self.backups) {
            if members.contains(&operator) && self.rng.random_ratio(5, 6) {
                tracing::warn!(%operator, "operator starts from its backup");
                if self.reboot_rng.random() {
                    self.cluster.get_disks(operator).secrets = backup.secrets.clone();
                }
                self.cluster.restore_data(operator, backup);
                self.try_reboot(operator);
                self.stopped.remove(&operator);
                self.cluster.start_operator(operator)?;
            }
        }
        self.cluster.run_for(RESTORE_PHASE_MS)?;
        self.end_outages()?;
        self.cluster.run_for(RESTORE_PHASE_MS)
    }

    /// Stops `operator`, and wipes its data or restores its backup. The secrets stay.
    fn lose_data(&mut self, operator: OperatorId) {
        self.stop_operator(operator);
        self.wiped.insert(operator);
        let backup = self.backups.remove(&operator).filter(|_| self.rng.random());
        tracing::warn!(%operator, has_backup = backup.is_some(), "data is lost");
        match backup {
            Some(backup) => self.cluster.restore_data(operator, backup),
            None => self.cluster.get_disks(operator).wipe_data(),
        }
    }

    /// Steps the wall clock of every running operator, until its next start.
    fn step_clocks(&mut self) {
        let error_ms = choose_item(&mut self.rng, &CLOCK_ERRORS_MS);
        tracing::warn!(error_ms, "clocks step");
        for operator in &self.operators {
            if self.cluster.get_frontend(*operator).is_some() {
                self.cluster.set_clock_error(*operator, error_ms);
            }
        }
    }

    /// Stops `operator` for `SIGNING_OUTAGE_MS`, while the faulty ones vote but send no share.
    fn interrupt_signing(&mut self, operator: OperatorId) -> Result<(), Violation> {
        tracing::warn!("shares are withheld");
        self.stop_operator(operator);
        let faulty = self.faulty.clone();
        self.cluster
            .set_filter(move |envelope| match envelope.message {
                Message::Signing(_) if faulty.contains(&envelope.from) => Delivery::Drop,
                _ => Delivery::Deliver,
            });
        // A write that is pinned to a removed operator must move before its block is pruned.
        for _ in 0..SIGNING_OUTAGE_MS / PERIOD_MS {
            self.cluster.run_for(PERIOD_MS)?;
            self.follow_committee();
        }
        Ok(())
    }

    /// Proposes a membership change or requests a resharing, if the run may have another ceremony.
    pub(super) fn try_start_ceremony(&mut self) -> Result<bool, Violation> {
        if self.remaining_ceremony_count == 0 || self.next_members.is_some() {
            return Ok(false);
        }
        self.remaining_ceremony_count -= 1;
        if self.rng.random_ratio(2, 3) {
            self.propose_change();
        } else {
            let (signer, epoch) = (
                self.choose_honest_member(),
                self.governance.get_committee().epoch,
            );
            tracing::warn!(%signer, "resharing is requested");
            let operation = GovernanceOperation::RequestReshare { epoch };
            self.cluster.submit_governance(signer, signer, &operation)?;
        }
        Ok(true)
    }

    /// Returns by how many `members` could have more unreliable operators; `None` if it has too many.
    fn count_spare_faults(&self, members: &OperatorSet) -> Option<usize> {
        get_fault_limit(members.len()).checked_sub((&(&self.faulty | &self.wiped) & members).len())
    }

    fn tolerates_loss(&self, operator: OperatorId) -> bool {
        let mut committees = self
            .next_members
            .iter()
            .cloned()
            .chain([list_members(&self.governance)]);
        self.wiped.contains(&operator)
            || committees.all(|members| self.count_spare_faults(&members) > Some(0))
    }

    /// Proposes to add and remove up to three operators each, if a draw gives a valid committee.
    pub(super) fn propose_change(&mut self) {
        let (members, first_id) = (list_members(&self.governance), self.operators.len() as u16);
        let Some((added, removed)) = (0..20).find_map(|_| {
            let [added_count, removed_count] =
                [(); 2].map(|()| choose_item(&mut self.rng, &[0, 0, 1, 2, 3]));
            let added = OperatorSet::from_iter((first_id..first_id + added_count).map(OperatorId));
            let removed = OperatorSet::from_iter(
                members
                    .iter()
                    .copied()
                    .sample(&mut self.rng, removed_count.into()),
            );
            let next = &(&members - &removed) | &added;
            (next != members
                && (MIN_MEMBERS..=MAX_MEMBERS).contains(&next.len())
                && self.count_spare_faults(&next).is_some())
            .then_some((added, removed))
        }) else {
            return;
        };
        let has_empty_disks = self.rng.random_ratio(1, 3);
        tracing::warn!(?added, ?removed, has_empty_disks, "change is proposed");
        let next_members = &(&members - &removed) | &added;
        for _ in &added {
            let id = self.cluster.create_newcomer();
            self.operators.insert(id);
            if has_empty_disks {
                self.cluster.get_disks(id).wipe_data();
            }
            // Without its log and its witness, a newcomer cannot show that it has never voted.
            let may_reboot = !has_empty_disks || self.count_spare_faults(&next_members) > Some(0);
            if may_reboot && self.try_reboot(id) && has_empty_disks {
                self.wiped.insert(id);
            }
            let settings = self.cluster.get_settings(id);
            settings.pinned_group_key = self.governance.get_group_key();
            settings.extra_peers = self.governance.get_peers();
        }
        self.cluster.propose_membership(&added, &removed);
        self.next_members = Some(next_members);
    }
}
