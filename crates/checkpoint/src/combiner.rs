//! The choice of the member that combines block signatures, which is independent of the leader.
//!
//! Each term has a pseudorandom combiner. A member requests a later term if it holds a signature
//! that the combiner has not delivered; a signature that nobody has would be late under any
//! combiner. It repeats a request that `f + 1` members have made, and enters the term that a quorum
//! requests. So `f` members can neither replace a combiner nor divide the others between two.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    BlockRecord, Committee, Epoch, Height, Now, OperatorId, Tally, hash_value, limits::PERIOD_MS,
};

/// Time after sending a share within which the combiner must deliver the signature.
const DELIVERY_TIMEOUT_MS: u64 = 400;
/// Least time that the combiner has after the signature arrived from elsewhere.
const DELIVERY_GRACE_MS: u64 = 200;
/// Least time between two timeouts. It doubles up to the maximum, and is reset after twice the
/// maximum without a timeout. Collectors deliver the signatures meanwhile.
const MIN_BACKOFF_MS: u64 = 500;
const MAX_BACKOFF_MS: u64 = 8_000;
const MAX_MONITORED_HEIGHTS: usize = 64;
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
    last_timeout_ms: u64,
    backoff_ms: u64,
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
            last_timeout_ms: 0,
            backoff_ms: 0,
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
            if self.undelivered.len() == MAX_MONITORED_HEIGHTS {
                // The oldest heights are signed first by a slow quorum, the newest after an outage.
                self.undelivered.remove(MAX_MONITORED_HEIGHTS / 2);
            }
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
        let is_new = self.requests.get_value(from) < Some(&terms.requested)
            && self.requests.set_value(from, terms.requested);
        if is_new {
            self.request_term(
                self.requests
                    .find_honest_bound(|term| Some(*term))
                    .unwrap_or(0),
            );
        }
        // The requests that started the current term are on their way to such a sender.
        let is_joining = is_new && terms.requested == self.terms.current;
        (terms.current < self.terms.current && !is_joining).then_some(self.terms)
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
    pub(crate) fn poll_broadcast(
        &mut self,
        now_ms: u64,
        is_signed: impl Fn(Height) -> bool,
    ) -> Option<CombinerTerms> {
        for (height, deadline_ms) in &mut self.undelivered {
            if *deadline_ms < now_ms + DELIVERY_GRACE_MS && !is_signed(*height) {
                *deadline_ms = now_ms + DELIVERY_GRACE_MS;
            }
        }
        if now_ms >= self.last_timeout_ms + self.backoff_ms
            && (self.undelivered.iter()).any(|(_, deadline_ms)| now_ms >= *deadline_ms)
        {
            if now_ms >= self.last_timeout_ms + 2 * MAX_BACKOFF_MS {
                self.backoff_ms = 0;
            }
            self.backoff_ms = (2 * self.backoff_ms).clamp(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
            self.last_timeout_ms = now_ms;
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
