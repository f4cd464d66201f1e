//! Makes sure that the next committee obtains the last blocks of the previous one.

use vidalia_types::{Committee, Height, Now, OperatorId};

use super::Running;
use crate::{host::Host, successor::Successor};

impl Running {
    /// Returns the next committee, if it has other members and the switch to it is ready.
    pub(super) fn find_ready_successor(&self) -> Option<&Committee> {
        let ceremony = self.governance.get_running_ceremony()?;
        (ceremony.is_switch_ready && self.governance.is_membership_change(ceremony))
            .then_some(&*ceremony.committee)
    }

    /// Stores the ready successor, if any. Returns false until it is durable.
    pub(super) fn try_record_successor(&self, host: &mut Host) -> bool {
        let Some(successor) = self.find_ready_successor().map(Successor::from) else {
            return true;
        };
        // A replay must not replace the record of a later epoch.
        let stored = host.successor_file.get_value();
        if stored.epoch <= successor.epoch && *stored != successor {
            *host.successor_file.edit_value() = successor;
        }
        host.successor_file.is_durable()
    }

    /// Returns whether a change of the members is ready, but too few of the next committee follow
    /// the chain. Their reports of readiness may be as old as `switch_deadline_ms`.
    pub(super) fn should_defer_switch(&self, host: &Host, now: Now) -> bool {
        let followers = (self.catch_up.get_claims()).iterate_holders(now.monotonic_ms, Height(1));
        self.find_ready_successor().is_some_and(|committee| {
            !(committee.count_members(followers.chain([host.local.id]))).has_quorum()
        })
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
            && !(committee.count_members(self.successors.iter().copied())).has_quorum()
    }
}
