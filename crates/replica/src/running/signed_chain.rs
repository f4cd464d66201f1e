//! Keeps the operator on the chain that it has signed, also after its data was restored.

use vidalia_checkpoint::SigningLimit;
use vidalia_types::{Block, BlockHash, ChainPosition, Height, Period, RestartId};

use super::{Running, RunningCompletion, restarts::RestartClaims};
use crate::{Capability, host::Host, signed_block::SignedBlock};

pub(super) struct SignedChain {
    /// The block in the file.
    durable: SignedBlock,
    /// The last committed block that has requests, ends a period or is a restart block. No share
    /// needs a later one.
    latest: SignedBlock,
    /// The consensus epoch of the last committed block.
    pub restart_id: RestartId,
    pub restart_claims: RestartClaims,
    /// Whether the chain has reached the height that the file had when the state was loaded.
    pub has_reached_signed_block: bool,
    /// The chain has another block at that height, or a quorum has committed a conflicting one.
    pub has_conflict: bool,
    /// The height of the last replayed block, if the log has no certificate for it.
    pub uncertified_height: Option<Height>,
}

impl SignedChain {
    /// A snapshot at or above `durable` contains it if the group signed it: a quorum signed both.
    pub fn new(durable: SignedBlock, snapshot_height: Height) -> Self {
        Self {
            durable,
            latest: SignedBlock::default(),
            restart_id: RestartId::default(),
            restart_claims: RestartClaims::default(),
            has_reached_signed_block: snapshot_height >= durable.height,
            has_conflict: false,
            uncertified_height: None,
        }
    }

    /// Records a replayed or committed block, and returns false if it is not the signed one.
    pub fn check_block(&mut self, height: Height, hash: BlockHash) -> bool {
        self.has_reached_signed_block |= hash == self.durable.hash;
        height != self.durable.height || hash == self.durable.hash
    }

    pub fn handle_commit(&mut self, block: &Block, hash: BlockHash) {
        self.has_conflict |= !self.check_block(block.height, hash);
        let period = Period::from_timestamp(block.timestamp_ms);
        if !block.batches.is_empty() || period > self.latest.period || block.round.is_restart() {
            self.latest = SignedBlock::new(block, hash);
        }
        self.restart_id = block.get_restart_id();
    }

    pub fn handle_epoch_start(&mut self, position: &ChainPosition) {
        self.restart_id = RestartId::from_view(position.epoch, position.round.view);
        // A final block that has just committed keeps its own epoch, because it may not be durable.
        // An uncertified block is stored only through a committed descendant.
        if self.latest.height == Height(0) && self.uncertified_height != Some(position.height) {
            self.latest = SignedBlock {
                height: position.height,
                hash: position.block_hash,
                period: Period::from_timestamp(position.timestamp_ms),
                epoch: position.epoch,
                round: position.round,
            };
        }
    }

    /// Returns whether the file has a block from restart `id` on, or `id` names no restart.
    pub fn has_recorded_restart(&self, id: RestartId) -> bool {
        id.number == 0 || id <= self.durable.get_restart_id()
    }

    pub fn get_signed_height(&self) -> Height {
        self.durable.height
    }

    pub fn finish_write(&mut self, block: SignedBlock) {
        self.durable = block;
    }
}

impl Running {
    /// Stores the latest block if a share needs it, and returns what may be signed now.
    pub(super) fn poll_signed_chain(&mut self, host: &mut Host) -> Option<SigningLimit> {
        let SignedChain {
            durable,
            latest,
            has_conflict,
            ..
        } = self.signed_chain;
        let may_sign = self.serving_state.has_capability(Capability::Sign);
        // Votes after a restart wait for this write. Until then, applying its document ends amnesia.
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
        let is_writing = host.signed_block_file.get_block() != durable;
        if !is_writing && latest.height > durable.height {
            let job = host.signed_block_file.start_write(latest);
            self.run_job(host, job, RunningCompletion::SignedBlock);
        }
        // The period of a block before a reset of block time covers none after it.
        let last_exclusion = self.governance.get_exclusions().0.last();
        let is_current = last_exclusion.is_none_or(|exclusion| exclusion.height <= durable.height);
        (may_sign && is_current).then_some(SigningLimit {
            last_height: durable.height,
            open_period: durable.period,
        })
    }

    /// Ends consensus for good after a conflict. The state and the log stay, as evidence. A block
    /// whose hash nothing has checked may be wrong itself, so its state is rebuilt instead.
    pub(super) fn halt_on_conflict(&mut self, host: &mut Host) {
        let chain = &mut self.signed_chain;
        if let (Some(consensus), Some(height)) = (&self.consensus, chain.uncertified_height)
            && consensus.has_conflict()
            && consensus.get_committed_height() == height
            && height != host.signed_block_file.get_block().height
        {
            return self.abandon_diverged_state(host, height);
        }
        if let Some(consensus) =
            (self.consensus).take_if(|consensus| chain.has_conflict || consensus.has_conflict())
        {
            chain.has_conflict = true;
            tracing::error!(committed_height = %consensus.get_committed_height(), signed_height = %chain.durable.height, signed_hash = %chain.durable.hash, "{}", crate::Restriction::ConflictingChain);
        }
    }
}
