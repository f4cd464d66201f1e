//! Keeps the operator on the chain that it has signed, also after its data was restored.

use vidalia_checkpoint::SigningLimit;
use vidalia_types::Now;

use super::{Running, completion::RunningCompletion, signed_chain_state::SignedChain};
use crate::{Capability, host::Host};

impl Running {
    /// Stores the latest block if a share needs it, and returns what may be signed now.
    pub(super) fn poll_signed_chain(&mut self, host: &mut Host, now: Now) -> Option<SigningLimit> {
        let SignedChain {
            durable,
            latest,
            has_conflict,
            is_durable_lost,
            ..
        } = self.signed_chain;
        let may_sign = self.serving_state.has_capability(Capability::Sign);
        // Votes after a restart wait for this write. Until then, applying its document ends abstention.
        let has_new_restart = self.signed_chain.has_reached_signed_block
            && self
                .consensus
                .as_ref()
                .is_some_and(|consensus| consensus.is_vote_log_confirmed())
            && !self
                .signed_chain
                .has_recorded_restart(latest.get_restart_id());
        if has_conflict || !(may_sign || has_new_restart) {
            return None;
        }
        if host.signed_block_file.can_start_write(now.monotonic_ms)
            && (latest.height > durable.height
                || (is_durable_lost && latest.get_restart_id() > durable.get_restart_id()))
        {
            let job = host.signed_block_file.start_write(latest);
            (host.signed_block_file.pending_since_ms).get_or_insert(now.monotonic_ms);
            self.run_job(host, job, RunningCompletion::SignedBlock);
        }
        // The period of a block before a reset of block time covers none after it.
        let last_exclusion = self.governance.get_exclusions().0.last();
        let is_current = last_exclusion.is_none_or(|exclusion| exclusion.height <= durable.height);
        // Until a later block commits, another document can replace a restart block and its base.
        (may_sign && is_current && !is_durable_lost && !durable.round.is_restart()).then_some(
            SigningLimit {
                last_height: durable.height,
                open_period: durable.period,
            },
        )
    }

    /// Continues the halt of an earlier process until a quorum has committed a descendant of its last block.
    pub(super) fn check_recorded_conflict(&mut self, host: &mut Host) {
        let (Some(recorded), Some(_)) = (host.conflict_file.get_value().0, &self.consensus) else {
            return;
        };
        let id = self.get_executed_restart_id();
        let is_resolved = (id.epoch, id.number, self.summary.height) > recorded;
        self.signed_chain.has_fork_proof = !is_resolved;
        if is_resolved {
            host.conflict_file.edit_value().0 = None;
        }
    }

    /// Ends consensus for good after a conflict. The state and the log stay, as evidence. A block
    /// whose hash nothing has checked may be wrong itself, so its state is rebuilt instead.
    pub(super) fn halt_on_conflict(&mut self, host: &mut Host, now: Now) {
        let chain = &mut self.signed_chain;
        if let (Some(consensus), Some(height)) = (&self.consensus, chain.uncertified_height)
            && consensus.has_conflict()
            && consensus.get_committed_height() == height
            && height != host.signed_block_file.get_block().height
        {
            return self.start_fork_check(host, now);
        }
        if let Some(consensus) =
            (self.consensus).take_if(|consensus| chain.has_conflict || consensus.has_conflict())
        {
            chain.has_conflict = true;
            let (id, height) = (chain.restart_id, consensus.get_committed_height());
            host.conflict_file.edit_value().0 = Some((id.epoch, id.number, height));
            tracing::error!(committed_height = %consensus.get_committed_height(), signed_height = %chain.durable.height, signed_hash = %chain.durable.hash, "{}", crate::Restriction::ConflictingChain);
        }
    }
}
