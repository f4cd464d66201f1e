//! The end of an epoch: the final block, its handover, and the next committee's copy of both.

use vidalia_consensus::Consensus;
use vidalia_governance::{CeremonyState, compute_max_final_height};
use vidalia_ledger::LedgerReader;
use vidalia_types::{
    Committee, Epoch, Height, Now, OperatorId, ProtocolVersion, RestartId, limits::PERIOD_MS,
};

use super::Running;
use crate::{Action, finished_handover::FinishedHandover, host::Host};

impl Running {
    /// Returns the next committee, if it has other members and the switch to it is ready.
    fn find_ready_successor(&self) -> Option<&Committee> {
        let ceremony = self.governance.get_running_ceremony()?;
        (ceremony.is_switch_ready && self.governance.is_membership_change(ceremony))
            .then_some(&*ceremony.committee)
    }

    /// Returns the ceremony of that committee, if this operator is a member that must poll its shares.
    fn find_polled_ceremony(&self, host: &Host) -> Option<&CeremonyState> {
        self.find_ready_successor()?;
        self.governance.get_committee().find_index(host.local.id)?;
        let has_poll = (self.governance.get_rules()).has_version(ProtocolVersion::V5);
        self.governance.get_running_ceremony().filter(|_| has_poll)
    }

    /// Tells consensus the executed height, and up to which height a block may be final.
    pub(super) fn report_executed_state(&mut self, host: &Host, now: Now) {
        let max_final_height = Some(compute_max_final_height(self.summary.height));
        let max_arrival_ms = (self.find_polled_ceremony(host))
            .map(|ceremony| host.share_poll.find_confirmed_ms(ceremony).unwrap_or(0));
        let (Some(consensus), governance) = (&mut self.consensus, &self.governance) else {
            return;
        };
        let view_id = RestartId::from_view(governance.get_committee().epoch, consensus.get_view());
        // After a restart, the block that activates version 4 cancels the ceremony too.
        let is_switch_ready = governance.is_switch_ready()
            && (governance.get_running_ceremony()).is_some_and(CeremonyState::has_ready_quorum)
            && !host.ceremony.lacks_next_share(governance)
            && host.guard.may_vote_for_final_block(view_id)
            && (view_id.number == 0 || governance.get_rules().has_version(ProtocolVersion::V4));
        let schedule = governance.get_leader_schedule();
        consensus.set_max_final_height(max_final_height);
        consensus.set_max_final_arrival_ms(max_arrival_ms);
        consensus.set_executed_state(now, self.summary.height, schedule, is_switch_ready);
    }

    /// Proposes no final block while too few of the next committee follow the chain and hold their
    /// shares, because their reports may be as old as `switch_deadline_ms`. Signs the handover once it may.
    pub(super) fn poll_switch(&mut self, host: &mut Host, now: Now) {
        let now_ms = now.monotonic_ms;
        let mut is_deferred = false;
        if let Some(ceremony) = self.find_polled_ceremony(host) {
            let proposal_ms = self
                .consensus
                .as_ref()
                .and_then(Consensus::find_final_arrival_ms);
            if host.share_poll.try_start_request(now_ms, proposal_ms) {
                host.request_share_replies(now_ms, ceremony);
            }
            is_deferred = !host.share_poll.has_live_quorum(now_ms, ceremony);
        }
        if self.governance.is_switch_ready() {
            self.report_executed_state(host, now);
        }
        is_deferred |= self.find_ready_successor().is_some_and(|committee| {
            let followers = (self.catch_up.get_claims()).iterate_holders(now_ms, Height(1));
            !(committee.count_members(followers.chain([host.local.id]))).has_quorum()
        });
        if let Some(consensus) = &mut self.consensus {
            consensus.set_switch_deferred(now, is_deferred);
            // All erase their shares after the switch, so a quorum must be able to decrypt the next.
            if let Some(handover) = host.guard.find_handover()
                && !host.ceremony.lacks_next_share(&self.governance)
            {
                consensus.sign_handover(handover);
            }
        }
    }

    pub(super) fn get_executed_restart_id(&self) -> RestartId {
        RestartId::from_view(
            self.governance.get_committee().epoch,
            self.executed_round.view,
        )
    }

    /// Records the report of `peer`, which regards this operator as a former one, of its `height`.
    pub(super) fn record_handover(&mut self, peer: OperatorId, height: Height) {
        if height >= self.summary.height {
            self.successors.insert(peer);
        }
    }

    /// Returns whether this operator has left, and no quorum is known to hold its last block and
    /// an introduction.
    pub(super) fn is_handover_pending(&self, host: &Host) -> bool {
        let committee = self.governance.get_committee();
        self.governance.is_retired(host.local.id)
            && !host.handover_file.get_value().includes_last_block
            && !(committee.count_members(self.successors.iter().copied())).has_quorum()
    }

    pub(super) fn is_history_handover_pending(&self, host: &Host) -> bool {
        self.governance.is_retired(host.local.id)
            && !host.handover_file.get_value().includes_history
            && !self.repair.is_handover_finished()
    }

    /// Returns whether this operator was removed, and no longer needs to know the committee.
    pub fn has_left(&self, host: &Host) -> bool {
        self.is_retired(host) && !self.is_history_handover_pending(host)
    }

    /// Returns whether a member that knows none of the committee could not learn of it from the driver.
    pub fn lacks_introduction(&self) -> bool {
        self.governance.get_committee().epoch > Epoch(1).max(self.introduction.0)
    }

    /// Gives the driver a proof of each committee after that of the founders, once there is one.
    pub(super) fn update_introduction(&mut self, host: &mut Host, now: Now) {
        if !self.lacks_introduction() || now.monotonic_ms < self.introduction.1 {
            return;
        }
        let epoch = self.governance.get_committee().epoch;
        let (introduced, next_attempt_ms) = &mut self.introduction;
        *next_attempt_ms = now.monotonic_ms + PERIOD_MS;
        if let Ok(proof) = host
            .frontend
            .read_proof(None, LedgerReader::prove_committee)
            && proof
                .decode_committee()
                .is_some_and(|committee| committee.epoch == epoch)
        {
            *introduced = epoch;
            host.actions.push(Action::SetIntroduction(proof.into()));
        }
    }

    /// Stores what this operator, which has left, has handed over.
    pub(super) fn record_finished_handover(&self, host: &mut Host) {
        let finished = FinishedHandover {
            includes_last_block: !self.is_handover_pending(host),
            includes_history: !host.settings.should_prune_history
                && !self.is_history_handover_pending(host),
        };
        if *host.handover_file.get_value() != finished {
            *host.handover_file.edit_value() = finished;
        }
    }
}
