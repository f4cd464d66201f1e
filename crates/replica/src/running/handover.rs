//! Makes sure that the next committee obtains the last blocks of the previous one.

use vidalia_consensus::{Body, Message};
use vidalia_types::{Committee, Height, Now, OperatorId, RestartId};

use super::Running;
use crate::{finished_handover::FinishedHandover, host::Host, successor::Successor};

impl Running {
    /// Returns the next committee, if it has other members and the switch to it is ready.
    pub(super) fn find_ready_successor(&self) -> Option<&Committee> {
        let ceremony = self.governance.get_running_ceremony()?;
        (ceremony.is_switch_ready && self.governance.is_membership_change(ceremony))
            .then_some(&*ceremony.committee)
    }

    /// Stores the ready successor, or the cancellation of the stored one. Returns false while a
    /// ready successor is not durable.
    pub(super) fn try_record_successor(&self, host: &mut Host) -> bool {
        let Some(ceremony) = self.governance.get_running_ceremony() else {
            return true;
        };
        let (ready, round) = (self.find_ready_successor(), self.executed_round);
        let restart_number = self.get_executed_restart_id().number;
        let successor = Successor::new(ceremony.id, restart_number, ready);
        let file = &mut host.successor_file;
        // Only a block after the restart block shows that the stored committee has not taken over.
        if !round.is_restart() && successor.should_replace(file.get_value()) {
            *file.edit_value() = successor.clone();
        }
        ready.is_none() || (*file.get_value() == successor && file.is_durable())
    }

    /// Returns the committee of a ready switch that changes the members or follows a restart.
    pub(super) fn find_deferrable_committee(&self, host: &Host) -> Option<&Committee> {
        match self.may_have_undone_cancellation(host) {
            true => Some(&self.governance.get_running_ceremony()?.committee),
            false => self.find_ready_successor(),
        }
    }

    /// Returns whether such a switch is ready, but too few of the next committee follow
    /// the chain. Their reports of readiness may be as old as `switch_deadline_ms`.
    pub(super) fn should_defer_switch(&self, host: &Host, now: Now) -> bool {
        let (id, claims) = (host.guard.get_restart_id(), self.catch_up.get_claims());
        self.find_deferrable_committee(host)
            .is_some_and(|committee| {
                let followers = (claims.iterate_holders(now.monotonic_ms, Height(1)))
                    .filter(|peer| self.restart_claims.has_passed_restart(*peer, id))
                    .chain((!self.has_outdated_report(host)).then_some(host.local.id));
                if self.is_switch_older_than_exclusion() {
                    let followers = Vec::from_iter(followers);
                    return (committee.members.iter())
                        .any(|member| !followers.contains(&member.id));
                }
                !committee.count_members(followers).has_quorum()
            })
    }

    /// Returns whether the agreement of a ready change of the members precedes the last exclusion.
    /// Lost blocks may have cancelled it, and a quorum of reports could then hide `f` erased shares.
    fn is_switch_older_than_exclusion(&self) -> bool {
        let agreement = (self.find_ready_successor())
            .and_then(|_| self.governance.get_running_ceremony()?.agreement);
        // A reset of block time can leave an earlier agreement in the future.
        (agreement.zip(self.governance.get_exclusions().0.last())).is_some_and(
            |((_, agreed_ms), exclusion)| {
                agreed_ms <= exclusion.timestamp_ms || agreed_ms > self.summary.timestamp_ms
            },
        )
    }

    /// Returns whether a restart may have undone the cancellation of the ceremony whose switch is ready.
    pub(super) fn may_have_undone_cancellation(&self, host: &Host) -> bool {
        host.guard.get_restart_id().number > 0
            && (self.governance.get_running_ceremony())
                .is_some_and(|ceremony| ceremony.is_switch_ready)
    }

    /// A restart under protocol version 2 keeps the reports, also if it has undone version 3. A state
    /// from before the restart block may not name the ceremony yet.
    fn has_outdated_report(&self, host: &Host) -> bool {
        let committed_id = host.guard.get_restart_id();
        committed_id.number > 0
            && (self.get_executed_restart_id() < committed_id
                || host.ceremony.has_lost_next_share(&self.governance))
    }

    pub(super) fn get_executed_restart_id(&self) -> RestartId {
        RestartId::from_view(
            self.governance.get_committee().epoch,
            self.executed_round.view,
        )
    }

    /// Makes the progress in `message` name no block if this operator must not count toward the switch.
    pub(super) fn retract_outdated_report(&self, host: &Host, message: &mut Message) {
        if let Body::Progress(progress) = &mut message.body
            && self.has_outdated_report(host)
        {
            progress.committed_height = Height(0);
        }
    }

    /// Records the report of `peer`, which regards this operator as a former one, of its `height`.
    pub(super) fn record_handover(&mut self, peer: OperatorId, height: Height) {
        if height >= self.summary.height {
            self.successors.insert(peer);
        }
    }

    /// Returns whether this operator has left, and no quorum is known to hold its last block.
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
