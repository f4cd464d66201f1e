//! Faults beyond `f`, after which the administrators restart the registry.

use rand::{RngExt, seq::IteratorRandom};

use super::Schedule;
use crate::{OperatorSet, Violation, generator::choose_item};

const FUTURE_CLOCK_ERRORS_MS: [i64; 2] = [3_600_000, 365 * 86_400_000];
/// A reset of block time waits 60 s for earlier requests to expire.
const RESUMPTION_TIMEOUT_MS: u64 = 100_000;

impl Schedule<'_> {
    /// Halts the registry once or twice. Each time, a quorum's document must resume it.
    pub(super) fn check_restarts(&mut self) -> Result<(), Violation> {
        self.cluster.resume_load();
        for _ in 0..self.rng.random_range(1..=2) {
            let members = self.list_honest_members();
            let mut is_all_restored = false;
            match self.rng.random_range(0..5) {
                0 => self.sign_future_periods(&members)?,
                1 | 2 => is_all_restored = self.restore_all_backups(&members)?,
                _ => self.wipe_many_disks(&members)?,
            }
            self.end_outages()?;
            self.cluster.run_until_halted(&members)?;
            self.stop_operators(&members);
            self.cluster.upgrade_operators()?;
            let quorum = self.governance.get_committee().get_quorum();
            let endorsers =
                OperatorSet::from_iter(members.iter().copied().sample(&mut self.rng, quorum));
            if is_all_restored {
                self.cluster.remove_lost_final_records(&endorsers)?;
            }
            let (file, endorsements) = self.cluster.restart_registry(&endorsers)?;
            for operator in &members - &endorsers {
                // Without a loss, the others need not know of the document.
                if file.document.lost_height.0 > 0 || self.rng.random() {
                    self.cluster
                        .open_stopped_operator(operator)?
                        .apply_document(&file, &endorsements)?;
                }
            }
            self.end_outages()?;
            self.cluster.run_until(RESUMPTION_TIMEOUT_MS, |cluster| {
                (members.iter()).all(|id| {
                    cluster.get_frontend(*id).is_some_and(|frontend| {
                        let status = frontend.get_status();
                        status.signing && status.signed_height.0 > file.document.base_height.0 + 1
                    })
                })
            })?;
            self.cluster
                .run_until_checkpoint(&members, RESUMPTION_TIMEOUT_MS)?;
        }
        self.cluster.check_history()
    }

    fn stop_operators(&mut self, operators: &OperatorSet) {
        operators.iter().for_each(|id| self.stop_operator(*id));
    }

    /// Cuts the power of all `members`, so that commits become certified blocks again.
    fn cut_power(&mut self, members: &OperatorSet) -> Result<(), Violation> {
        self.cluster.run_for(self.rng.random_range(2_500..5_000))?;
        self.follow_committee();
        self.stop_operators(members);
        for operator in members {
            for directory in self.cluster.get_disks(*operator).iterate_all() {
                directory.lose_power(self.rng.random());
            }
        }
        Ok(())
    }

    /// Leaves `f + 1` intact members, which a test registry needs to serve its genesis state.
    fn wipe_many_disks(&mut self, members: &OperatorSet) -> Result<(), Violation> {
        self.cut_power(members)?;
        let intact_count = self.governance.get_committee().get_fault_limit() + 1;
        for operator in members
            .iter()
            .sample(&mut self.rng, members.len() - intact_count)
        {
            tracing::warn!(%operator, "data is lost");
            self.cluster.get_disks(*operator).wipe_data();
        }
        Ok(())
    }

    /// A backup from before a resharing cannot be restarted, so disks are wiped instead after one.
    /// Returns whether it has restored the backups.
    fn restore_all_backups(&mut self, members: &OperatorSet) -> Result<bool, Violation> {
        let epoch = self.governance.get_committee().epoch;
        // The schedule follows the first member that switches, whose log may still lack the final block.
        self.cluster.run_until(RESUMPTION_TIMEOUT_MS, |cluster| {
            (members.iter().filter_map(|id| cluster.get_governance(*id)))
                .all(|governance| governance.get_committee().epoch >= epoch)
        })?;
        let backups = Vec::from_iter(
            members
                .iter()
                .map(|id| self.cluster.get_disks(*id).copy_files()),
        );
        self.cut_power(members)?;
        if self.governance.get_committee().epoch != epoch {
            self.end_outages()?;
            return self.wipe_many_disks(members).map(|()| false);
        }
        tracing::warn!("all members start from backups");
        for (operator, backup) in members.iter().zip(backups) {
            self.cluster.restore_data(*operator, backup);
        }
        Ok(true)
    }

    fn sign_future_periods(&mut self, members: &OperatorSet) -> Result<(), Violation> {
        let error_ms = choose_item(&mut self.rng, &FUTURE_CLOCK_ERRORS_MS);
        tracing::warn!(error_ms, "all members start with a future clock");
        self.cluster.start_with_future_clocks(members, error_ms)?;
        self.cluster.run_for(5_000)?;
        self.cut_power(members)?;
        self.end_outages()?;
        self.cluster.adopt_wall_clocks(members)
    }
}
