//! The record of the chain that the operator has signed.

use std::collections::BTreeMap;

use vidalia_consensus::Progress;
use vidalia_types::{
    Block, BlockHash, ChainPosition, Epoch, Exclusions, Height, OperatorId, Period, RestartId,
};

use crate::signed_block::SignedBlock;

pub(super) struct SignedChain {
    /// The block in the file.
    pub durable: SignedBlock,
    /// The last committed block that has requests, ends a period or is a restart block. No share
    /// needs a later one.
    pub latest: SignedBlock,
    /// The consensus epoch of the last committed block.
    pub restart_id: RestartId,
    pub restart_claims: RestartClaims,
    /// Whether the chain has reached the height that the file had when the state was loaded.
    pub has_reached_signed_block: bool,
    /// Whether the chain has passed a restart that declares `durable` lost. It then counts as
    /// reached, and no share leaves until the file has a block of this chain.
    pub is_durable_lost: bool,
    /// The chain has another block at that height, or a quorum has committed a conflicting one.
    pub has_conflict: bool,
    /// A halt proof contradicts the chain. The operator is halted as after a conflict, but still fetches
    /// committed descendants of its blocks, because a restart among them may declare that halt lost.
    pub has_fork_proof: bool,
    /// The height of the last replayed block, if the log has no certificate for it.
    pub uncertified_height: Option<Height>,
}

impl SignedChain {
    /// A snapshot at or above `durable` contains it if the group signed it: a quorum signed both.
    /// The exception is one of the blocks that a restart before `durable` has declared lost.
    pub fn new(durable: SignedBlock, position: &ChainPosition, exclusions: &Exclusions) -> Self {
        let has_reached_signed_block = position.height >= durable.height;
        let id = RestartId::from_view(position.epoch, position.round.view);
        let mut chain = Self {
            durable,
            latest: SignedBlock::default(),
            restart_id: RestartId::default(),
            restart_claims: RestartClaims::default(),
            has_reached_signed_block,
            is_durable_lost: false,
            has_conflict: has_reached_signed_block && id < durable.get_restart_id(),
            has_fork_proof: false,
            uncertified_height: None,
        };
        chain.check_exclusions(id, exclusions);
        chain
    }

    pub fn is_halted(&self) -> bool {
        self.has_conflict || self.has_fork_proof
    }

    /// Records a replayed or committed block, and returns false if it is not the signed one.
    pub fn check_block(&mut self, height: Height, hash: BlockHash) -> bool {
        self.has_reached_signed_block |= hash == self.durable.hash;
        height != self.durable.height || hash == self.durable.hash || self.is_durable_lost
    }

    /// Records that the chain has reached `position` with `exclusions`.
    pub fn check_state(&mut self, position: &ChainPosition, exclusions: &Exclusions) {
        self.check_exclusions(
            RestartId::from_view(position.epoch, position.round.view),
            exclusions,
        )
    }

    /// The operator may have started one more period than the endorsers, whose shares it lacked.
    fn check_exclusions(&mut self, id: RestartId, exclusions: &Exclusions) {
        let SignedBlock { height, period, .. } = self.durable;
        let periods = [period, Period(period.0.saturating_sub(1))];
        if !self.has_reached_signed_block
            && id > self.durable.get_restart_id()
            && (periods.iter()).any(|period| exclusions.is_lost_state(height, *period))
        {
            tracing::warn!(%height, "a restart has declared the signed block lost");
            (self.is_durable_lost, self.has_reached_signed_block) = (true, true);
        }
    }

    pub fn handle_commit(&mut self, block: &Block, hash: BlockHash) {
        if let Some(exclusion) = block.find_exclusion() {
            self.check_exclusions(block.get_restart_id(), &Exclusions(vec![exclusion]));
        }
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
        self.is_durable_lost &= block == self.durable;
        self.durable = block;
    }
}

struct RestartClaim {
    /// The consensus epoch of the last committed block.
    committed_id: RestartId,
    committed_height: Height,
    /// The consensus epoch of the view, or of a later endorsement.
    view_id: RestartId,
}

/// What each peer has last reported.
#[derive(Default)]
pub(super) struct RestartClaims(BTreeMap<OperatorId, RestartClaim>);

impl RestartClaims {
    pub fn record_progress(&mut self, peer: OperatorId, epoch: Epoch, progress: &Progress) {
        let id = RestartId {
            epoch,
            number: progress.restart_number,
        };
        let claim = RestartClaim {
            committed_id: id,
            committed_height: progress.committed_height,
            view_id: RestartId::from_view(epoch, progress.view).max(id),
        };
        self.0.insert(peer, claim);
    }

    fn iterate_peers(
        &self,
        is_match: impl Fn(&RestartClaim) -> bool,
    ) -> impl Iterator<Item = OperatorId> {
        (self.0.iter()).filter_map(move |(peer, claim)| is_match(claim).then_some(*peer))
    }

    /// Returns whether `peer` has committed the restart `id`, or `id` names no restart.
    pub fn has_passed_restart(&self, peer: OperatorId, id: RestartId) -> bool {
        id.number == 0
            || self
                .0
                .get(&peer)
                .is_some_and(|claim| claim.committed_id >= id)
    }

    /// Returns the peers that are in a view of consensus epoch `id`, and have endorsed no later one.
    pub fn iterate_supporters(&self, id: RestartId) -> impl Iterator<Item = OperatorId> {
        self.iterate_peers(move |claim| claim.view_id == id)
    }

    /// Returns the peers whose last committed block follows no restart after `id`, or is a final block
    /// at `final_height`. A higher block of a later epoch may follow any restart.
    pub fn iterate_unrestarted_peers(
        &self,
        id: RestartId,
        final_height: Height,
    ) -> impl Iterator<Item = OperatorId> {
        self.iterate_peers(move |claim| {
            claim.committed_id <= id
                || (claim.committed_id.epoch > id.epoch && claim.committed_height == final_height)
        })
    }

    /// Returns the peers whose last committed block is below `height`, but after consensus epoch `id`.
    pub fn iterate_restarted_peers(
        &self,
        id: RestartId,
        height: Height,
    ) -> impl Iterator<Item = OperatorId> {
        self.iterate_peers(move |claim| {
            claim.committed_id > id && (Height(1)..height).contains(&claim.committed_height)
        })
    }

    /// Returns the peers whose last committed block is in consensus epoch `id`, from `min_height` on.
    pub fn iterate_followers(
        &self,
        id: RestartId,
        min_height: Height,
    ) -> impl Iterator<Item = OperatorId> {
        self.iterate_peers(move |claim| {
            claim.committed_id == id && claim.committed_height >= min_height
        })
    }
}
