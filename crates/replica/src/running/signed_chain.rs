//! Keeps the operator on the chain that it has signed, also after its data was restored.

use vidalia_checkpoint::SigningLimit;
use vidalia_types::Now;

use super::{Rebuild, Running, completion::RunningCompletion};
use crate::{Capability, SignedBlock, host::Host};

impl Running {
    /// Stores the latest block if a share or a handover needs it, and returns what may be signed now.
    pub(super) fn poll_signed_chain(&mut self, host: &mut Host, now: Now) -> Option<SigningLimit> {
        let may_sign = self.serving_state.has_capability(Capability::Sign);
        let may_record = self.serving_state.has_capability(Capability::RecordBlock);
        let is_vote_log_confirmed =
            (self.consensus.as_ref()).is_some_and(|consensus| consensus.is_vote_log_confirmed());
        let final_block = (self.consensus.as_ref())
            .filter(|consensus| consensus.may_sign_handover())
            .and_then(|consensus| consensus.find_final_block())
            .map(|(block, commit)| SignedBlock::from_final_commit(block, &commit))
            .filter(|block| host.guard.should_record_final_block(block));
        if host.signed_block_file.can_start_write(now.monotonic_ms)
            && let Some(block) = final_block
                .or((host.guard).find_unrecorded_block(may_record, is_vote_log_confirmed))
        {
            let job = host.signed_block_file.start_write(block);
            (host.signed_block_file.pending_since_ms).get_or_insert(now.monotonic_ms);
            self.run_job(host, job, RunningCompletion::SignedBlock);
        }
        let block = host.guard.find_signable_block().filter(|_| may_sign)?;
        Some(SigningLimit {
            last_height: block.height,
            open_period: block.period,
        })
    }

    /// Continues the halt of an earlier process until a quorum has committed a descendant of its last
    /// block, or rests at that block.
    pub(super) fn check_recorded_conflict(&mut self, host: &mut Host) {
        let (Some(recorded), Some(_)) = (host.conflict_file.get_value().0, &self.consensus) else {
            return;
        };
        let id = self.get_executed_restart_id();
        let is_resolved = (id.epoch, id.number, self.summary.height) > recorded
            || host.guard.is_quorum_at_committed_block();
        host.guard.set_fork_suspected(!is_resolved);
        if is_resolved {
            host.conflict_file.edit_value().0 = None;
        }
    }

    /// Ends consensus for good after a conflict. The state and the log stay, as evidence. A block
    /// whose hash nothing has checked may be wrong itself, so its state is rebuilt instead.
    pub(super) fn halt_on_conflict(&mut self, host: &mut Host) {
        let guard = &mut host.guard;
        if let (Some(consensus), Some(height)) = (&self.consensus, guard.get_uncertified_height())
            && consensus.has_conflict()
            && consensus.get_committed_height() == height
            && height != host.signed_block_file.get_block().height
        {
            self.mark_diverged_heights(host, height);
            return self.start_rebuild(host, Rebuild::Diverged);
        }
        if let Some(consensus) =
            (self.consensus).take_if(|consensus| guard.has_conflict() || consensus.has_conflict())
        {
            guard.record_conflict();
            tracing::error!(committed_height = %consensus.get_committed_height(), signed_height = %guard.get_signed_block().height, signed_hash = %guard.get_signed_block().hash, "{}", crate::Restriction::ConflictingChain);
            host.store_conflict(consensus.get_committed_height());
        }
    }
}
