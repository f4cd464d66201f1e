//! What a running operator does at a restart block (`docs/protocol/restart.md`).

use vidalia_types::{Block, Height, Now, RestartId};

use super::{Running, components::create_signer};
use crate::{host::Host, old_statements::BacklogScan};

impl Running {
    /// Returns whether the operator has endorsed a restart that it has not executed, or has entered a
    /// view after one that `signed-block.public` does not yet record.
    pub(super) fn is_restart_pending(&self, host: &Host, view_id: RestartId) -> bool {
        (host.restart_record.as_ref()).is_some_and(|document| {
            (document.get_id(), document.base_height)
                >= (self.signed_chain.restart_id, self.summary.height)
        }) || !self.signed_chain.has_recorded_restart(view_id)
    }

    /// Returns whether a switch is ready after a restart that no quorum of the next committee has
    /// committed. The restart may have abandoned a final block from which that committee signs.
    pub(super) fn is_restart_unconfirmed(&self, host: &Host) -> bool {
        let (id, claims) = (
            self.signed_chain.restart_id,
            &self.signed_chain.restart_claims,
        );
        let followers = claims
            .iterate_followers(id, Height(0))
            .chain([host.local.id]);
        id.number > 0
            && (self.find_ready_successor())
                .is_some_and(|committee| !committee.count_members(followers).has_quorum())
    }

    /// Returns whether catch-up may commit the restart `block` on its endorsements alone. Faulty
    /// members can complete those of a superseded document.
    pub(super) fn may_follow_restart(&self, host: &Host, block: &Block) -> bool {
        let id = block.get_restart_id();
        let followers = (self.signed_chain.restart_claims).iterate_followers(id, block.height);
        (host.restart_record.as_ref()).is_none_or(|document| document.get_id() <= id)
            && (self.governance.get_committee().count_members(followers)).has_honest_member()
    }

    /// Halts an operator that has passed a restart by a snapshot while its log holds lost blocks,
    /// which it would serve as history. It reads no archived block, because that may block.
    pub(super) fn check_restart_blocks(&mut self, host: &Host) {
        let log = host.frontend.get_log();
        let heights = self
            .governance
            .get_exclusions()
            .0
            .iter()
            .map(|exclusion| exclusion.height);
        for height in heights.filter(|height| !log.is_height_archived(*height)) {
            if matches!(log.read_block(height), Ok(Some((block, _))) if !block.round.is_restart()) {
                self.signed_chain.has_conflict = true;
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
