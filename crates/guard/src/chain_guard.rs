//! Compares the operator's chain with what it has signed and endorsed.
//!
//! Invariants:
//! 1. A share rests on a durable [`SignedBlock`] of the committed chain.
//! 2. An operator that has endorsed a restart neither votes nor signs before it has executed it.
//! 3. No input except [`ChainGuard::load_state`] ends a conflict, and a halted operator loads no state.

use vidalia_types::{
    Block, BlockHash, ChainPosition, Exclusions, Height, Period, RestartDocument, RestartId, Round,
};

use crate::{Restriction, SignedBlock, chain_reports::Ancestry, witness_poll::Confirmation};

/// The last restart document that an operator has endorsed or applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EndorsedRestart {
    pub id: RestartId,
    pub base_height: Height,
}

impl From<&RestartDocument> for EndorsedRestart {
    fn from(document: &RestartDocument) -> Self {
        Self {
            id: document.get_id(),
            base_height: document.base_height,
        }
    }
}

/// What contradicts the loaded chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Contradiction {
    #[default]
    None,
    /// An earlier process has recorded a conflict. The operator is halted, but still fetches committed
    /// descendants of its blocks, because the quorum may return to them.
    SuspectedFork,
    /// The chain has another block at the signed height, or a quorum has committed a conflicting one.
    Conflict,
}

/// The position of the loaded chain relative to the durable signed block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum SignedBlockRelation {
    /// The chain is below the block that the file had when the state was loaded.
    #[default]
    Behind,
    Reached,
    /// The chain has passed a restart that declares that block lost. No share leaves until the
    /// file has a block of this chain.
    Lost,
}

/// What the guard knows of the loaded state and its descendants. A rebuild replaces it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LoadedChain {
    /// The last committed block that has requests, ends a period or is a restart block. No share
    /// needs a later one.
    latest: SignedBlock,
    /// The consensus epoch of the last committed block.
    pub restart_id: RestartId,
    executed_height: Height,
    pub executed_round: Round,
    /// The height of the last restart block with excluded periods in the executed state, or 0.
    exclusion_height: Height,
    /// The height of the last replayed block, if the log has no certificate for it.
    uncertified_height: Option<Height>,
    pub relation: SignedBlockRelation,
    contradiction: Contradiction,
}

/// Lasts as long as the operator's process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChainGuard {
    /// The block in `signed-block.public`.
    pub(crate) durable: SignedBlock,
    pub(crate) endorsed: Option<EndorsedRestart>,
    pub(crate) chain: LoadedChain,
    pub(crate) confirmation: Confirmation,
    pub(crate) ancestry: Ancestry,
}

/// Inputs.
impl ChainGuard {
    pub fn new(durable: SignedBlock, endorsed: Option<EndorsedRestart>) -> Self {
        Self {
            durable,
            endorsed,
            chain: LoadedChain::default(),
            confirmation: Confirmation::default(),
            ancestry: Ancestry::default(),
        }
    }

    /// Starts from a snapshot at `position`. One at or above the signed block contains that block,
    /// because a quorum signed both, unless an earlier restart has declared the snapshot lost.
    pub fn load_state(&mut self, position: &ChainPosition, exclusions: &Exclusions) {
        self.chain = LoadedChain::default();
        self.ancestry.record_snapshot(get_restart_id(position));
        if position.height >= self.durable.height {
            self.chain.relation = SignedBlockRelation::Reached;
            if get_restart_id(position) < self.durable.get_restart_id() {
                self.record_conflict();
            }
        }
        self.handle_execution(position, exclusions);
    }

    /// Records a replayed or committed block, and returns false if it is not the signed one.
    pub fn check_block(&mut self, height: Height, hash: BlockHash) -> bool {
        let is_signed_block = hash == self.durable.hash;
        if is_signed_block && self.chain.relation == SignedBlockRelation::Behind {
            self.chain.relation = SignedBlockRelation::Reached;
        }
        height != self.durable.height
            || is_signed_block
            || self.chain.relation == SignedBlockRelation::Lost
    }

    /// Records that execution has reached `position` with `exclusions`.
    pub fn handle_execution(&mut self, position: &ChainPosition, exclusions: &Exclusions) {
        (self.chain.executed_height, self.chain.executed_round) = (position.height, position.round);
        self.check_final_block(get_restart_id(position), position.height);
        self.ancestry.record_restart(get_restart_id(position));
        self.chain.exclusion_height = exclusions.0.last().map_or(Height(0), |last| last.height);
        self.check_exclusions(get_restart_id(position), exclusions);
    }

    /// The operator may have started one more period than the endorsers, whose shares it lacked.
    fn check_exclusions(&mut self, id: RestartId, exclusions: &Exclusions) {
        let SignedBlock { height, period, .. } = self.durable;
        let periods = [period, Period(period.0.saturating_sub(1))];
        if !self.has_reached_signed_block()
            && id > self.durable.get_restart_id()
            && (periods.iter()).any(|period| exclusions.is_lost_state(height, *period))
        {
            tracing::warn!(%height, "a restart has declared the signed block lost");
            self.chain.relation = SignedBlockRelation::Lost;
        }
    }

    pub fn handle_commit(&mut self, block: &Block, hash: BlockHash) {
        self.check_final_block(block.get_restart_id(), block.height);
        if let Some(exclusion) = block.find_exclusion() {
            self.check_exclusions(block.get_restart_id(), &Exclusions(vec![exclusion]));
        }
        if !self.check_block(block.height, hash) {
            self.record_conflict();
        }
        let period = Period::from_timestamp(block.timestamp_ms);
        if !block.batches.is_empty()
            || period > self.chain.latest.period
            || block.round.is_restart()
        {
            self.chain.latest = SignedBlock::new(block, hash);
        }
        self.chain.restart_id = block.get_restart_id();
        (self.ancestry).record_committed_block(block.get_restart_id(), hash);
    }

    /// Records that consensus starts at `position`, after the replay or after a final block.
    pub fn handle_epoch_start(&mut self, position: &ChainPosition) {
        let chain = &mut self.chain;
        chain.restart_id = get_restart_id(position);
        (self.ancestry).record_committed_block(chain.restart_id, position.block_hash);
        // A final block that has just committed keeps its own epoch, because it may not be durable.
        // An uncertified block is stored only through a committed descendant.
        if chain.latest.height == Height(0) && chain.uncertified_height != Some(position.height) {
            chain.latest = SignedBlock {
                height: position.height,
                hash: position.block_hash,
                period: Period::from_timestamp(position.timestamp_ms),
                epoch: position.epoch,
                round: position.round,
                is_final: false,
            };
        }
    }

    /// Records that the log has no certificate for the last replayed block, at `height`.
    pub fn record_uncertified_block(&mut self, height: Height) {
        self.chain.uncertified_height = Some(height);
    }

    /// Records that a write has ended with `block` in `signed-block.public`.
    pub fn finish_write(&mut self, block: SignedBlock) {
        if self.chain.relation == SignedBlockRelation::Lost && block != self.durable {
            self.chain.relation = SignedBlockRelation::Reached;
        }
        self.durable = block;
        self.check_final_block(self.chain.restart_id, self.chain.executed_height);
    }

    pub fn record_conflict(&mut self) {
        self.chain.contradiction = Contradiction::Conflict;
    }

    pub fn set_fork_suspected(&mut self, is_suspected: bool) {
        self.chain.contradiction = match (self.chain.contradiction, is_suspected) {
            (Contradiction::Conflict, _) => Contradiction::Conflict,
            (_, true) => Contradiction::SuspectedFork,
            (_, false) => Contradiction::None,
        };
    }
}

/// Decisions.
impl ChainGuard {
    /// Returns the restrictions that follow from the chain, while consensus is in a view of `view_id`.
    pub fn list_restrictions(&self, view_id: RestartId) -> Vec<Restriction> {
        #[rustfmt::skip]
        let observations = [
            (Restriction::ConflictingChain, self.is_halted()),
            (Restriction::RestartPending, self.is_restart_pending(view_id)),
            (Restriction::BehindSignedBlock, !self.has_reached_signed_block()),
        ];
        (observations.into_iter())
            .filter_map(|(restriction, is_present)| is_present.then_some(restriction))
            .chain(self.find_witness_restriction())
            .collect()
    }

    /// Returns whether the operator has endorsed a restart that it has not executed, or has entered
    /// a view after one that the signed block does not yet record.
    fn is_restart_pending(&self, view_id: RestartId) -> bool {
        self.endorsed.is_some_and(|endorsed| {
            (endorsed.id, endorsed.base_height)
                >= (self.chain.restart_id, self.chain.executed_height)
        }) || !self.has_recorded_restart(view_id)
    }

    /// Returns whether the signed block is from restart `id` on, or `id` names no restart.
    fn has_recorded_restart(&self, id: RestartId) -> bool {
        id.number == 0 || id <= self.durable.get_restart_id()
    }

    /// Returns the block that must become durable next, if there is one. Votes after a restart wait
    /// for that write, so it needs only `is_vote_log_confirmed`, and not `may_record`.
    pub fn find_unrecorded_block(
        &self,
        may_record: bool,
        is_vote_log_confirmed: bool,
    ) -> Option<SignedBlock> {
        let (latest, durable) = (self.chain.latest, self.durable);
        let has_new_restart = self.has_reached_signed_block()
            && is_vote_log_confirmed
            && !self.has_recorded_restart(latest.get_restart_id());
        let is_newer = latest.height > durable.height
            || (self.chain.relation == SignedBlockRelation::Lost
                && latest.get_restart_id() > durable.get_restart_id());
        (!self.has_conflict() && (may_record || has_new_restart) && is_newer).then_some(latest)
    }

    /// Returns the block that covers the shares which may leave, given `Capability::Sign`.
    pub fn find_signable_block(&self) -> Option<SignedBlock> {
        // The period of a block before a reset of block time covers none after it.
        let is_current = self.chain.exclusion_height <= self.durable.height;
        // Until a later block commits, another document can replace a restart block and its base.
        (is_current
            && !self.has_conflict()
            && self.chain.relation == SignedBlockRelation::Reached
            && !self.durable.round.is_restart())
        .then_some(self.durable)
    }

    pub fn is_halted(&self) -> bool {
        self.chain.contradiction != Contradiction::None
    }

    pub fn has_conflict(&self) -> bool {
        self.chain.contradiction == Contradiction::Conflict
    }

    pub fn is_fork_suspected(&self) -> bool {
        self.chain.contradiction == Contradiction::SuspectedFork
    }

    pub fn has_reached_signed_block(&self) -> bool {
        self.chain.relation != SignedBlockRelation::Behind
    }

    /// Returns the block in `signed-block.public`.
    pub fn get_signed_block(&self) -> SignedBlock {
        self.durable
    }

    /// Returns the last committed block that a share can need.
    pub fn get_latest_block(&self) -> SignedBlock {
        self.chain.latest
    }

    /// Returns the consensus epoch of the last committed block.
    pub fn get_restart_id(&self) -> RestartId {
        self.chain.restart_id
    }

    pub fn get_uncertified_height(&self) -> Option<Height> {
        self.chain.uncertified_height
    }
}

fn get_restart_id(position: &ChainPosition) -> RestartId {
    RestartId::from_view(position.epoch, position.round.view)
}
