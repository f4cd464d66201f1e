//! Which recipients of a change of members still hold their shares (`docs/protocol/handover.md`).
//!
//! A report can be an hour old, and the switch erases the current shares. A recipient that stays a
//! member withholds its vote without its share, but those that leave are also part of the quorum.

use std::collections::BTreeMap;

use vidalia_governance::{CeremonyId, CeremonyState};
use vidalia_types::{OperatorId, Tally};

const REQUEST_INTERVAL_MS: u64 = 500;
/// Bounds the requests that a faulty leader causes with final proposals.
const MIN_REQUEST_INTERVAL_MS: u64 = 100;
/// Time after its last reply at which a recipient no longer counts for a proposal.
const MAX_SILENCE_MS: u64 = 3 * REQUEST_INTERVAL_MS;

#[derive(Clone, Copy)]
struct Reply {
    ceremony: CeremonyId,
    /// When the request was sent.
    sent_ms: u64,
    received_ms: u64,
}

#[derive(Default)]
pub(crate) struct SharePoll {
    last_request_ms: Option<u64>,
    replies: BTreeMap<OperatorId, Reply>,
}

impl SharePoll {
    /// Returns whether a request must be sent now. `proposal_ms` is the arrival of a final proposal
    /// that awaits the own vote.
    pub fn try_start_request(&mut self, now_ms: u64, proposal_ms: Option<u64>) -> bool {
        let is_due = self.last_request_ms.is_none_or(|last_ms| {
            now_ms >= last_ms + REQUEST_INTERVAL_MS
                || (proposal_ms > Some(last_ms) && now_ms >= last_ms + MIN_REQUEST_INTERVAL_MS)
        });
        if is_due {
            self.last_request_ms = Some(now_ms);
        }
        is_due
    }

    pub fn record_reply(
        &mut self,
        now_ms: u64,
        from: OperatorId,
        ceremony: CeremonyId,
        sent_ms: u64,
    ) {
        if (self.replies.get(&from)).is_none_or(|last| last.sent_ms <= sent_ms) {
            let reply = Reply {
                ceremony,
                sent_ms,
                received_ms: now_ms,
            };
            self.replies.insert(from, reply);
        }
    }

    fn tally_replies(&self, ceremony: &CeremonyState) -> Tally<Reply> {
        let replies = (self.replies.iter()).filter(|(_, reply)| reply.ceremony == ceremony.id);
        (ceremony.committee).tally_values(replies.map(|(from, reply)| (*from, *reply)))
    }

    /// Returns the latest time at or after which a quorum of the recipients has held its shares.
    pub fn find_confirmed_ms(&self, ceremony: &CeremonyState) -> Option<u64> {
        (self.tally_replies(ceremony)).find_quorum_bound(|reply| Some(reply.sent_ms))
    }

    /// Returns whether a quorum of the recipients keeps replying.
    pub fn has_live_quorum(&self, now_ms: u64, ceremony: &CeremonyState) -> bool {
        (self
            .tally_replies(ceremony)
            .find_quorum_bound(|reply| Some(reply.received_ms)))
        .is_some_and(|received_ms| now_ms <= received_ms + MAX_SILENCE_MS)
    }
}
