//! The choice of the member that combines block signatures, which is independent of the leader.
//!
//! Each term has a pseudorandom combiner. A member that misses a signature requests a later term,
//! repeats a request that `f + 1` members have made, and enters the term that a quorum requests. So
//! `f` members can neither replace a combiner nor divide the others between two.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    BlockRecord, Committee, Epoch, Height, Now, OperatorId, Tally, hash_value, limits::PERIOD_MS,
};

/// Time after sending a share within which the combiner must deliver the signature.
const DELIVERY_TIMEOUT_MS: u64 = 400;
/// Age from which a block is not monitored, because its signature was broadcast long ago.
const MAX_BLOCK_AGE_MS: u64 = 5_000;
/// A member that sends no checkpoint share for this long is skipped as the next combiner.
const MAX_SILENCE_MS: u64 = PERIOD_MS * 3 / 2;
const MAX_SKIPPED_TERMS: usize = 16;

/// The sender's term of `epoch`, and the highest one that it has requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CombinerTerms {
    pub epoch: Epoch,
    pub current: u64,
    pub requested: u64,
}

pub(crate) struct CombinerRotation {
    committee: Arc<Committee>,
    operator: OperatorId,
    terms: CombinerTerms,
    requests: Tally<u64>,
    last_message_ms: Tally<u64>,
    /// The heights that the combiner has not delivered yet and their deadlines, oldest first.
    undelivered: VecDeque<(Height, u64)>,
    /// The last height whose share was sent. A share that is sent again is not monitored, because
    /// an earlier combiner may have broadcast the signature.
    shared_height: Height,
    is_broadcast_due: bool,
}

impl CombinerRotation {
    pub(crate) fn new(committee: Arc<Committee>, operator: OperatorId) -> Self {
        Self {
            terms: CombinerTerms {
                epoch: committee.epoch,
                current: 0,
                requested: 0,
            },
            requests: Tally::new(&committee),
            last_message_ms: Tally::new(&committee),
            undelivered: VecDeque::new(),
            shared_height: Height(0),
            is_broadcast_due: false,
            committee,
            operator,
        }
    }

    fn compute_combiner(&self, term: u64) -> OperatorId {
        let hash = hash_value("vidalia/combiner/v1", &(self.terms.epoch, term)).0;
        let index = u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]]) as usize;
        self.committee.members[index % self.committee.members.len()].id
    }

    pub(crate) fn get_combiner(&self) -> OperatorId {
        self.compute_combiner(self.terms.current)
    }

    pub(crate) fn record_message(&mut self, now_ms: u64, from: OperatorId) {
        self.last_message_ms.set_value(from, now_ms);
    }

    /// Records that the share of `block` went to the combiner.
    pub(crate) fn record_share(&mut self, now: Now, block: &BlockRecord) {
        if block.height > self.shared_height && now.unix_ms <= block.timestamp_ms + MAX_BLOCK_AGE_MS
        {
            self.shared_height = block.height;
            (self.undelivered).push_back((block.height, now.monotonic_ms + DELIVERY_TIMEOUT_MS));
        }
    }

    /// Records that `from` sent the valid signature of `height`.
    pub(crate) fn record_delivery(&mut self, from: OperatorId, height: Height) {
        if from == self.get_combiner() {
            self.undelivered.retain(|(other, _)| *other != height);
        }
    }

    /// Records the `terms` of `from`, and returns the own ones if `from` is behind.
    pub(crate) fn handle_terms(
        &mut self,
        from: OperatorId,
        terms: CombinerTerms,
    ) -> Option<CombinerTerms> {
        if terms.epoch != self.terms.epoch {
            return None;
        }
        if self.requests.get_value(from) < Some(&terms.requested)
            && self.requests.set_value(from, terms.requested)
        {
            self.request_term(
                self.requests
                    .find_honest_bound(|term| Some(*term))
                    .unwrap_or(0),
            );
        }
        (terms.current < self.terms.current).then_some(self.terms)
    }

    fn request_term(&mut self, term: u64) {
        self.is_broadcast_due |= term > self.terms.requested;
        self.terms.requested = self.terms.requested.max(term);
        self.requests.set_value(self.operator, self.terms.requested);
        if let Some(term) = self.requests.find_quorum_bound(|term| Some(*term))
            && term > self.terms.current
        {
            self.terms.current = term;
            self.undelivered.clear();
            tracing::debug!(term, combiner = %self.get_combiner(), "replaced the combiner");
        }
    }

    /// Returns the terms to broadcast now, if any.
    pub(crate) fn poll_broadcast(&mut self, now_ms: u64) -> Option<CombinerTerms> {
        if (self.undelivered.front()).is_some_and(|(_, deadline_ms)| now_ms >= *deadline_ms) {
            self.undelivered.clear();
            self.record_message(now_ms, self.operator);
            let is_available = |term: &u64| {
                let last_ms = self.last_message_ms.get_value(self.compute_combiner(*term));
                last_ms.is_some_and(|last_ms| now_ms <= last_ms + MAX_SILENCE_MS)
            };
            let next = self.terms.current + 1;
            let mut candidates = (next..)
                .take(MAX_SKIPPED_TERMS)
                .filter(|term| self.compute_combiner(*term) != self.get_combiner());
            let term = candidates.clone().find(is_available).or(candidates.next());
            self.request_term(term.unwrap_or(next));
            self.is_broadcast_due = true;
        }
        std::mem::take(&mut self.is_broadcast_due).then_some(self.terms)
    }
}
