//! Applies the guard's `RestartBound` to consensus, catch-up and the group signatures of peers.

use vidalia_checkpoint::{Message as SigningMessage, Statement};
use vidalia_sync::catch_up::BlockPage;
use vidalia_types::{BlockHash, Height, Now, OperatorId, Period, RestartId};

use super::Running;
use crate::host::Host;

impl Running {
    /// Tells consensus and catch-up which certificates may commit a block.
    pub(super) fn apply_restart_bound(&mut self, host: &Host, now: Now) {
        let Some(consensus) = &mut self.consensus else {
            return;
        };
        let (guard, own_id) = (&host.guard, host.guard.get_restart_id());
        let bound = guard.find_restart_bound();
        consensus.set_min_commit_id(now, bound.map(|bound| bound.min_id));
        let min_id = bound.and_then(|bound| {
            let epoch = match bound.min_id.epoch > own_id.epoch {
                // Only the newest committee's certificates can be verified ahead of the state.
                true => bound.committee_epoch,
                false => own_id.epoch,
            };
            let min_id = bound.min_id.max(own_id).max(RestartId::from_epoch(epoch));
            bound.contains_id(min_id).then_some(min_id)
        });
        if let Some(bound) = bound
            && std::mem::replace(&mut self.min_restart_id, bound.min_id) < bound.min_id
        {
            self.catch_up.clear_required_blocks();
        }
        // A handover needs no reports.
        let has_epoch_ended = host.probe.is_later_epoch_reported(own_id.epoch);
        let handover_id = has_epoch_ended.then(|| RestartId::from_epoch_end(own_id.epoch));
        self.catch_up.set_min_id(min_id.or(handover_id));
        // The committee of that block may have certified nothing yet.
        if let Some(known) = host.committee_file.find_later_epoch(own_id.epoch)
            && guard.may_accept_id(RestartId::from_epoch(known.committee.epoch))
        {
            self.catch_up.require_block(known.height, known.block_hash);
        }
    }

    /// Returns whether the certificate of `page`, if it is valid, shows that no restart has
    /// abandoned its last block.
    pub(super) fn may_follow_page(&self, host: &Host, page: &BlockPage) -> bool {
        let (Some(block), Some(certificate)) = (page.blocks.last(), &page.certificate) else {
            return true;
        };
        let (guard, own_id) = (&host.guard, host.guard.get_restart_id());
        let id = certificate.data.get_restart_id(block.epoch);
        let is_own_epoch = block.epoch == own_id.epoch && !self.is_epoch_outdated(host);
        id >= own_id
            && (is_own_epoch || block.epoch == host.probe.get_committee().epoch)
            && match block.round.is_restart() {
                true => guard.may_follow_restart(id),
                false => certificate.data.is_handover() || guard.may_accept_id(id),
            }
    }

    /// Drops the signatures of lost blocks. They stay valid, and would look like a divergence.
    pub(super) fn handle_signing_message(
        &mut self,
        now: Now,
        from: OperatorId,
        mut message: SigningMessage,
    ) {
        if let SigningMessage::Signatures(signatures) = &mut message {
            let exclusions = self.governance.get_exclusions();
            signatures.retain(|signed| match signed.statement {
                Statement::Checkpoint { period, .. } => !exclusions.contains_period(period),
                Statement::Block(digest) => !exclusions.is_lost_state(
                    digest.record.height,
                    Period::from_timestamp(digest.record.timestamp_ms),
                ),
            });
        }
        self.signer.handle_message(now, from, message)
    }

    /// Returns the last executed block whose hash a certificate or a child has checked.
    pub(super) fn find_own_block(&self, host: &Host) -> Option<(Height, BlockHash)> {
        (self.reader.get_recent_digests().iter().rev())
            .map(|digest| (digest.record.height, digest.record.block_hash))
            .find(|(height, _)| Some(*height) != host.guard.get_uncertified_height())
    }
}
