//! What a running operator does at a restart block (`docs/protocol/restart.md`).

use vidalia_types::{Now, Round};

use super::{Running, components::create_signer};
use crate::{host::Host, old_statements::BacklogScan};

impl Running {
    /// Returns whether the state may be one that a restart has declared lost. An operator that has
    /// left follows no more blocks, so it would not notice. No loss reaches back beyond a switch.
    pub(super) fn has_unconfirmed_blocks(&self, host: &Host) -> bool {
        self.executed_round != Round::default() && self.governance.is_retired(host.local.id)
    }

    /// Halts an operator that has passed a restart by a snapshot while its log holds lost blocks,
    /// which it would serve as history. It reads no archived block, because that may block.
    pub(super) fn check_restart_blocks(&self, host: &mut Host) {
        let log = host.frontend.get_log();
        let heights = self
            .governance
            .get_exclusions()
            .0
            .iter()
            .map(|exclusion| exclusion.height);
        for height in heights.filter(|height| !log.is_height_archived(*height)) {
            if matches!(log.read_block(height), Ok(Some((block, _))) if !block.round.is_restart()) {
                host.guard.record_conflict();
            }
        }
    }

    /// Forgets all statements, of which those ahead of time would keep the true ones out of memory.
    /// The signer reads those that it still needs from the log.
    pub(super) fn handle_new_exclusion(&mut self, host: &mut Host, now: Now) {
        tracing::warn!(exclusion = ?self.governance.get_exclusions().0.last(), "a restart document excludes periods");
        host.frontend
            .remove_excluded(self.governance.get_exclusions());
        (self.signer, self.due_snapshot) = (create_signer(host), None);
        self.unpublished_checkpoints.clear();
        // The backfill starts only after the replay.
        if self.consensus.is_some() {
            self.repair.set_governance(&self.governance);
        }
        self.backlog = BacklogScan::default();
        self.backlog.retain_results(now.monotonic_ms);
    }
}
