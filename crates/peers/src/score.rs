//! The record of each peer's failures, latency and invalid data.

use std::collections::BTreeMap;

use vidalia_types::{OperatorId, Tally};

/// Duration of a peer's first ban. Each further one lasts twice as long.
pub const MIN_BAN_MS: u64 = 10_000;
const MAX_BAN_DOUBLINGS: u32 = 6;
/// The pause after a first failure. It doubles with each further one, and so does the backoff.
const MIN_PAUSE_MS: u64 = 125;
const MAX_BACKOFF_DOUBLINGS: u32 = 8;
/// The backoff after a first failure, as a multiple of the time that the failure has cost.
const BACKOFF_FACTOR: u64 = 8;
const MAX_BACKOFF_MS: u64 = 120_000;
/// The timeout as a multiple of the latency that `f + 1` members reach.
pub(crate) const TIMEOUT_FACTOR: u64 = 4;
/// Time by which a latency sample outlives the timeout that it justifies.
const SAMPLE_LIFETIME_MS: u64 = 10_000;

#[derive(Clone, Copy, Debug, Default)]
struct Record {
    ban_count: u32,
    ban_end_ms: u64,
    failure_count: u32,
    pause_end_ms: u64,
    backoff_end_ms: u64,
    latency_ms: u64,
    sample_expiry_ms: u64,
}

impl Record {
    fn get_latency_ms(&self, now_ms: u64) -> Option<u64> {
        (now_ms < self.sample_expiry_ms).then_some(self.latency_ms)
    }
}

/// What this operator has observed of each peer, for one kind of data.
///
/// Invalid data proves a fault and leads to a ban. A timeout proves nothing, so it only lowers a
/// peer's rank, and for at most `f` members at a time.
#[derive(Clone, Debug, Default)]
pub struct PeerScore {
    records: BTreeMap<OperatorId, Record>,
}

/// Values that `f + 1` members reach, so that `f` members cannot raise them.
#[derive(Clone, Copy)]
pub(crate) struct HonestBounds {
    pub(crate) latency_ms: Option<u64>,
    backoff_end_ms: u64,
}

/// The rank of a peer that may be asked.
#[derive(Clone, Copy)]
pub(crate) struct Rank {
    /// The peer is in backoff, and at most `f` members, itself included, are for at least as long.
    pub(crate) is_avoided: bool,
    /// The latency of the peer exceeds the honest bound.
    pub(crate) is_slow: bool,
}

impl PeerScore {
    /// Bans `peer`, which sent data that no honest operator sends. A running ban is not extended.
    pub fn ban_peer(&mut self, now_ms: u64, peer: OperatorId) {
        let record = self.records.entry(peer).or_default();
        if now_ms >= record.ban_end_ms {
            record.ban_end_ms = now_ms + (MIN_BAN_MS << record.ban_count.min(MAX_BAN_DOUBLINGS));
            record.ban_count = record.ban_count.saturating_add(1);
        }
    }

    pub fn is_banned(&self, now_ms: u64, peer: OperatorId) -> bool {
        now_ms < self.get_record(peer).ban_end_ms
    }

    /// Returns whether `peer` has ever been banned.
    pub fn has_sent_invalid_data(&self, peer: OperatorId) -> bool {
        self.get_record(peer).ban_count > 0
    }

    fn get_record(&self, peer: OperatorId) -> Record {
        self.records.get(&peer).copied().unwrap_or_default()
    }

    /// Starts a backoff of `peer`, whose failure has cost `cost_ms`, and a pause of all requests.
    /// Failures during that pause count once, because they belong to one window of requests.
    pub(crate) fn record_failure(
        &mut self,
        now_ms: u64,
        peer: OperatorId,
        cost_ms: u64,
        max_pause_ms: u64,
    ) {
        let record = self.records.entry(peer).or_default();
        if now_ms >= record.pause_end_ms {
            let backoff_ms = MAX_BACKOFF_MS.min((BACKOFF_FACTOR * cost_ms) << record.failure_count);
            record.pause_end_ms = now_ms + (MIN_PAUSE_MS << record.failure_count).min(max_pause_ms);
            record.backoff_end_ms = now_ms + backoff_ms;
            record.failure_count = MAX_BACKOFF_DOUBLINGS.min(record.failure_count + 1);
        }
    }

    /// Ends the backoff of `peer`, and cancels one failure.
    pub(crate) fn record_success(&mut self, peer: OperatorId) {
        let record = self.records.entry(peer).or_default();
        record.failure_count = record.failure_count.saturating_sub(1);
        record.backoff_end_ms = 0;
    }

    pub(crate) fn record_latency(&mut self, now_ms: u64, peer: OperatorId, latency_ms: u64) {
        let record = self.records.entry(peer).or_default();
        record.latency_ms = latency_ms;
        record.sample_expiry_ms = now_ms + SAMPLE_LIFETIME_MS + TIMEOUT_FACTOR * latency_ms;
    }

    /// Returns the bounds of the committee of `members`, which maps each member to its id.
    pub(crate) fn compute_bounds(&self, now_ms: u64, members: &Tally<OperatorId>) -> HonestBounds {
        let get_latency_ms = |peer: &OperatorId| self.get_record(*peer).get_latency_ms(now_ms);
        let get_backoff_end_ms = |peer: &OperatorId| Some(self.get_record(*peer).backoff_end_ms);
        HonestBounds {
            latency_ms: members.find_honest_bound(get_latency_ms),
            backoff_end_ms: members.find_honest_bound(get_backoff_end_ms).unwrap_or(0),
        }
    }

    /// Returns the rank of `peer`, or `None` if it is banned or paused.
    pub(crate) fn compute_rank(
        &self,
        now_ms: u64,
        bounds: HonestBounds,
        peer: OperatorId,
        is_member: bool,
    ) -> Option<Rank> {
        let record = self.get_record(peer);
        let exempt_end_ms = if is_member { bounds.backoff_end_ms } else { 0 };
        (now_ms >= record.ban_end_ms.max(record.pause_end_ms)).then_some(Rank {
            is_avoided: record.backoff_end_ms > now_ms.max(exempt_end_ms),
            is_slow: bounds.latency_ms.is_some()
                && record.get_latency_ms(now_ms) > bounds.latency_ms,
        })
    }
}
