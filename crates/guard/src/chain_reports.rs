//! What the ancestry rules know of the own chain and of the members' chains.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{BlockHash, Epoch, OperatorId, RestartId, get_quorum};

/// What an operator answers to a probe.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct ChainReport {
    /// The operator has reached this consensus epoch, and no restart after it.
    pub reached_id: RestartId,
    /// The last document that it has endorsed.
    pub endorsed_id: RestartId,
    /// Its last committed block.
    pub committed_hash: BlockHash,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Ancestry {
    /// The newest committee that is known to have taken over.
    pub committee_epoch: Epoch,
    pub members: BTreeSet<OperatorId>,
    /// The epoch that `committee.public` had at the start. Earlier vote keys may have leaked.
    pub entered_epoch: Epoch,
    /// The unexpired reports, the own one included.
    pub reports: BTreeMap<OperatorId, ChainReport>,
    pub is_current: bool,
    pub reached_id: RestartId,
    pub committed_hash: BlockHash,
}

impl Ancestry {
    /// A snapshot does not show the restarts of earlier epochs, so it stands for one.
    pub fn record_snapshot(&mut self, id: RestartId) {
        self.reached_id = self.reached_id.max(id);
    }

    /// Records that the chain has a block of `id`. A change of the epoch abandons no block.
    pub fn record_restart(&mut self, id: RestartId) {
        if id.number > 0 {
            self.reached_id = self.reached_id.max(id);
        }
    }

    pub fn record_committed_block(&mut self, id: RestartId, hash: BlockHash) {
        self.committed_hash = hash;
        self.record_restart(id);
    }

    pub fn iterate_member_reports(&self) -> impl Iterator<Item = &ChainReport> {
        self.members.iter().filter_map(|id| self.reports.get(id))
    }

    pub fn count_reports(&self, is_match: impl Fn(&&ChainReport) -> bool) -> usize {
        self.iterate_member_reports().filter(is_match).count()
    }

    pub fn get_quorum(&self) -> usize {
        get_quorum(self.members.len()).max(1)
    }
}
