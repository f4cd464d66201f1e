//! What peers last reported, and which of them to ask for missing data.

use rand::Rng;

use crate::Progress;

/// Time before a peer is asked again after its first failure; it doubles with each further one.
const BASE_BACKOFF_MS: u64 = 100;
const MAX_BACKOFF_EXPONENT: u32 = 6;
/// Time after which one failure stops counting for a peer's rank. Otherwise a Byzantine peer that delivers
/// just enough would for ever be preferred to every honest peer that has timed out once.
const FAILURE_DECAY_MS: u64 = 10_000;

/// The latest contact with each member.
pub(crate) struct Peers {
    last_heard_ms: Vec<u64>,
    progress: Vec<Option<Progress>>,
}

impl Peers {
    pub fn new(now_ms: u64, member_count: usize) -> Self {
        Self {
            last_heard_ms: vec![now_ms; member_count],
            progress: vec![None; member_count],
        }
    }

    pub fn record_contact(&mut self, now_ms: u64, member: usize) {
        self.last_heard_ms[member] = now_ms;
    }

    pub fn record_progress(&mut self, member: usize, progress: Progress) {
        if progress.held_sequences.len() == self.progress.len() {
            self.progress[member] = Some(progress);
        }
    }

    pub fn get_silence_ms(&self, now_ms: u64, member: usize) -> u64 {
        now_ms.saturating_sub(self.last_heard_ms[member])
    }

    pub fn get_progress(&self, member: usize) -> Option<&Progress> {
        self.progress[member].as_ref()
    }

    /// Iterates over the members heard within `max_silence_ms` and their latest reports.
    pub fn iterate_live(
        &self,
        now_ms: u64,
        max_silence_ms: u64,
    ) -> impl Iterator<Item = (usize, &Progress)> {
        let reports = self
            .progress
            .iter()
            .enumerate()
            .filter_map(|(member, progress)| Some((member, progress.as_ref()?)));
        reports.filter(move |(member, _)| self.get_silence_ms(now_ms, *member) <= max_silence_ms)
    }
}

/// Chooses among peers that claim to hold some data, so that Byzantine peers are soon asked last.
#[derive(Default)]
pub struct PeerSelector<P> {
    /// For each peer that has failed: its failure count and when it may be asked again.
    failures: std::collections::BTreeMap<P, (u32, u64)>,
}

impl<P: Copy + Ord> PeerSelector<P> {
    /// Returns up to `count` of `candidates`: those with the fewest failures, in random order.
    pub fn select_peers(
        &self,
        now_ms: u64,
        rng: &mut impl Rng,
        candidates: impl Iterator<Item = P>,
        count: usize,
    ) -> Vec<P> {
        let mut ranked: Vec<_> = candidates
            .filter_map(|peer| {
                let (failure_count, retry_ms) =
                    self.failures.get(&peer).copied().unwrap_or_default();
                let decayed_count = now_ms.checked_sub(retry_ms)? / FAILURE_DECAY_MS;
                let rank = u64::from(failure_count).saturating_sub(decayed_count);
                Some((rank, rng.next_u32(), peer))
            })
            .collect();
        ranked.sort_unstable();
        ranked
            .into_iter()
            .take(count)
            .map(|(_, _, peer)| peer)
            .collect()
    }

    /// Records that `peer` did not deliver. Requests that time out together count once.
    pub fn record_failure(&mut self, now_ms: u64, peer: P) {
        let (failure_count, retry_ms) = self.failures.entry(peer).or_default();
        if now_ms >= *retry_ms {
            *retry_ms = now_ms + (BASE_BACKOFF_MS << *failure_count);
            *failure_count = (*failure_count + 1).min(MAX_BACKOFF_EXPONENT);
        }
    }

    pub fn record_success(&mut self, peer: P) {
        self.failures.remove(&peer);
    }
}
