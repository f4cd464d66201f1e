//! Decides which blocks and snapshots of peers an operator accepts (`docs/protocol/sync.md`).
//!
//! Blocks that a restart abandons keep valid certificates and group signatures. An operator that is
//! not current therefore collects fresh reports, and accepts only data within the [`RestartBound`]
//! of a quorum, or ancestors of such data.
//!
//! Invariant: an operator accepts no abandoned block of a restart that `f + 1` honest members had
//! applied before they reported. That includes each restart under which a quorum has voted.

use vidalia_types::{Committee, Epoch, OperatorId, RestartId, Round, VoteData, get_fault_limit};

use crate::{ChainGuard, ChainReport, SignedBlock};

/// The consensus epochs in which a valid certificate or group signature is proof enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestartBound {
    pub min_id: RestartId,
    /// The epoch of the committee that has reported. It knows no restart of a later one.
    pub committee_epoch: Epoch,
}

impl RestartBound {
    pub fn contains_id(self, id: RestartId) -> bool {
        self.min_id <= id && id.epoch <= self.committee_epoch
    }
}

/// Returns whether a certificate of `vote` by the committee of `epoch` confirms a snapshot of consensus
/// epoch `snapshot_id`. The final block of a handover descends from every signed block of its own
/// consensus epoch, and no restart abandons it. That of a later restart number may follow a loss.
pub fn is_snapshot_confirmation(vote: &VoteData, epoch: Epoch, snapshot_id: RestartId) -> bool {
    vote.is_handover() && vote.get_restart_id(epoch) == snapshot_id
}

impl SignedBlock {
    /// Returns a consensus epoch in which the chain has a block. A document with a final base adds none.
    pub(crate) fn get_chain_id(&self) -> RestartId {
        // Only the endorsements of a document are votes in the view of its restart round.
        let first_round = Round {
            index: 0,
            ..self.round
        };
        match self.is_final && first_round.is_restart() {
            true => RestartId::from_epoch(self.epoch),
            false => self.get_restart_id(),
        }
    }
}

/// Inputs.
impl ChainGuard {
    /// Counts the members of `committee`, unless a later one is known. It must have taken over.
    pub fn set_committee(&mut self, committee: &Committee) {
        if committee.epoch >= self.ancestry.committee_epoch {
            self.ancestry.committee_epoch = committee.epoch;
            self.ancestry.members = committee.members.iter().map(|member| member.id).collect();
        }
    }

    /// Records that an earlier process has entered `epoch`.
    pub fn record_entered_epoch(&mut self, epoch: Epoch) {
        self.ancestry.entered_epoch = epoch;
    }

    /// Records the answer of `operator` to a probe of this process.
    pub fn record_report(&mut self, operator: OperatorId, report: ChainReport) {
        self.ancestry.reports.insert(operator, report);
    }

    pub fn expire_report(&mut self, operator: OperatorId) {
        self.ancestry.reports.remove(&operator);
    }

    /// Sets whether the last committed block is so recent that no restart can have followed it. That
    /// replaces the reports only once they have confirmed the chain, because the clock may be wrong.
    pub fn set_block_recent(&mut self, is_recent: bool) {
        self.ancestry.is_current = is_recent && self.may_accept_id(self.get_restart_id());
    }
}

/// Decisions.
impl ChainGuard {
    fn get_endorsed_id(&self) -> RestartId {
        self.endorsed
            .map(|endorsed| endorsed.id)
            .unwrap_or_default()
    }

    pub fn build_report(&self) -> ChainReport {
        // Blocks that the chain lacks may hold any restart up to the signed block.
        let signed_id = Some(self.durable.get_chain_id())
            .filter(|id| id.number > 0 || !self.has_reached_signed_block());
        ChainReport {
            reached_id: self.ancestry.reached_id.max(signed_id.unwrap_or_default()),
            endorsed_id: self.get_endorsed_id(),
            committed_hash: self.ancestry.committed_hash,
        }
    }

    /// Returns whether the operator follows the chain without reports.
    pub fn is_current(&self) -> bool {
        self.ancestry.is_current
    }

    /// Returns the consensus epoch that the operator has reached according to its secrets directory.
    pub fn get_remembered_id(&self) -> RestartId {
        RestartId::from_epoch(self.ancestry.entered_epoch).max(self.durable.get_chain_id())
    }

    /// Returns `None` until a quorum has reported. Further reports can only lower the bound.
    pub fn find_restart_bound(&self) -> Option<RestartBound> {
        let ancestry = &self.ancestry;
        let reported_id = if ancestry.committee_epoch == Epoch(0) {
            // The first epoch has no group key, and so no restart.
            RestartId::default()
        } else if ancestry.is_current {
            // The signed block of an operator that abstains may precede the restarts of its chain.
            ancestry.reached_id
        } else {
            let reports = ancestry.iterate_member_reports();
            let mut ids = Vec::from_iter(reports.map(|report| report.reached_id));
            ids.sort_unstable();
            *ids.get(ancestry.get_quorum() - 1)?
        };
        Some(RestartBound {
            min_id: reported_id.max(self.get_remembered_id()),
            committee_epoch: ancestry.committee_epoch,
        })
    }

    /// Returns whether a certificate or group signature of consensus epoch `id` is proof enough.
    pub fn may_accept_id(&self, id: RestartId) -> bool {
        (self.find_restart_bound()).is_some_and(|bound| bound.contains_id(id))
    }

    /// Returns whether the restart block `id` may be committed on its endorsements alone. Faulty
    /// members can complete those of a superseded document, but every quorum has an honest endorser
    /// of its successor. They can also withhold them from the administrators.
    pub fn may_follow_restart(&self, id: RestartId) -> bool {
        let ancestry = &self.ancestry;
        let is_applied = self.durable.get_chain_id() == id;
        let follower_count = ancestry.count_reports(|report| report.reached_id == id);
        let supporter_count =
            ancestry.count_reports(|report| report.reached_id.max(report.endorsed_id) <= id);
        self.may_accept_id(id)
            && (is_applied
                || (self.get_endorsed_id() <= id
                    && follower_count > get_fault_limit(ancestry.members.len())
                    && supporter_count >= ancestry.get_quorum()))
    }

    /// Returns whether a quorum reports the own last committed block as its last one.
    pub fn is_quorum_at_committed_block(&self) -> bool {
        let ancestry = &self.ancestry;
        ancestry.count_reports(|report| report.committed_hash == ancestry.committed_hash)
            >= ancestry.get_quorum()
    }
}
