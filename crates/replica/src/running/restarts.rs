//! What a running operator does at a restart block (`docs/protocol/restart.md`).

use std::collections::BTreeMap;

use vidalia_consensus::Progress;
use vidalia_types::{Block, Committee, Epoch, Height, Now, OperatorId, RestartId};

use super::{Running, signing::create_signer};
use crate::{host::Host, old_statements::BacklogScan};

/// The consensus epoch and the committed height that each peer has last reported.
#[derive(Default)]
pub(super) struct RestartClaims(BTreeMap<OperatorId, (RestartId, Height)>);

impl RestartClaims {
    pub fn record_progress(&mut self, peer: OperatorId, epoch: Epoch, progress: &Progress) {
        let id = RestartId::from_view(epoch, progress.view);
        self.0.insert(peer, (id, progress.committed_height));
    }

    /// Returns whether an honest member has committed the restart `block`. Its endorsements do not
    /// show that, because faulty members can complete those of a superseded document.
    pub fn is_block_confirmed(&self, committee: &Committee, block: &Block) -> bool {
        let holders = (self.0.iter())
            .filter(|(_, (id, height))| *id == block.get_restart_id() && *height >= block.height);
        (committee.count_members(holders.map(|(peer, _)| *peer))).has_honest_member()
    }
}

impl Running {
    /// Returns whether the operator has endorsed a restart that it has not executed, or has entered a
    /// view after one that `signed-block.public` does not yet record.
    pub(super) fn is_restart_pending(&self, host: &Host, view_id: RestartId) -> bool {
        (host.restart_record.as_ref()).is_some_and(|document| {
            (document.get_id(), document.base_height)
                >= (self.signed_chain.restart_id, self.summary.height)
        }) || !self.signed_chain.has_recorded_restart(view_id)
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
        self.backlog = BacklogScan::default();
        self.backlog.retain_results(now.monotonic_ms);
    }
}
