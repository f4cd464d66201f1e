//! Sizes and spaces the pages of the backfill, so that live blocks keep over half of the own link.
//!
//! The rate of that link is taken from the fastest recent provider. A slow or faulty one therefore
//! slows the backfill only while it is the only provider.

use std::collections::BTreeMap;

use vidalia_types::OperatorId;

use super::source::{MAX_LIST_LENGTH, MAX_PAGE_BYTES};

/// Limits the backfill to 16 MB/s.
const MAX_BYTES_PER_MS: u64 = 16_000;
/// No link is taken to be slower, which bounds the pause after a page that needed retries.
const MIN_BYTES_PER_MS: u64 = 250;
/// Time for which one page should occupy the link.
const TARGET_TRANSFER_MS: u64 = 150;
/// The size of a page on the slowest link.
const MIN_TARGET_BYTES: u64 = 128 << 10;
/// The pause after a page, in percent of its transfer time.
const PAUSE_PERCENT: u64 = 150;
/// The size of blocks is unknown until they arrive, so a page has at most this many times the
/// heights of the previous one.
const MAX_GROWTH_FACTOR: u64 = 16;
/// The blocks of one period, which the link of a live operator carries in less than a period.
const INITIAL_HEIGHT_COUNT: u64 = 20;
const SAMPLE_LIFETIME_MS: u64 = 60_000;

struct RateSample {
    bytes_per_ms: u64,
    time_ms: u64,
}

/// The arrival of a verified page.
pub(super) struct PageTransfer {
    pub(super) provider: OperatorId,
    pub(super) height_count: u64,
    pub(super) byte_count: u64,
    /// The time since the first request for the page, to any peer.
    pub(super) latency_ms: u64,
}

pub(super) struct PagePacer {
    height_count: u64,
    /// Ends the next page if its blocks are larger than expected; `None` on a fast link.
    pub(super) byte_limit: Option<u32>,
    /// The latency of the last claim of each peer.
    round_trips_ms: BTreeMap<OperatorId, u64>,
    samples: BTreeMap<OperatorId, RateSample>,
}

impl PagePacer {
    pub(super) fn new() -> Self {
        Self {
            height_count: INITIAL_HEIGHT_COUNT,
            byte_limit: None,
            round_trips_ms: BTreeMap::new(),
            samples: BTreeMap::new(),
        }
    }

    /// Returns the number of heights to request next.
    pub(super) fn get_height_count(&self) -> u64 {
        self.height_count
    }

    pub(super) fn record_round_trip(&mut self, peer: OperatorId, latency_ms: u64) {
        self.round_trips_ms.insert(peer, latency_ms);
    }

    /// Returns the earliest time of the next request.
    pub(super) fn record_page(&mut self, now_ms: u64, page: PageTransfer) -> u64 {
        let round_trip_ms = *self.round_trips_ms.get(&page.provider).unwrap_or(&0);
        // A claim that was repeated or had to wait for a connection is no measure of the round trip.
        let transfer_ms = (page.latency_ms.checked_sub(round_trip_ms)).unwrap_or(page.latency_ms);
        let sample = RateSample {
            bytes_per_ms: page.byte_count / transfer_ms.max(1),
            time_ms: now_ms,
        };
        self.samples.insert(page.provider, sample);
        (self.samples).retain(|_, sample| now_ms < sample.time_ms + SAMPLE_LIFETIME_MS);
        let rates = self.samples.values().map(|sample| sample.bytes_per_ms);
        let bytes_per_ms = rates.fold(MIN_BYTES_PER_MS, u64::max);
        let target_bytes = MIN_TARGET_BYTES.max(bytes_per_ms * TARGET_TRANSFER_MS);
        self.byte_limit = (target_bytes < MAX_PAGE_BYTES as u64).then_some(target_bytes as u32);
        let max_count = (MAX_GROWTH_FACTOR * self.height_count).min(MAX_LIST_LENGTH as u64);
        self.height_count =
            (target_bytes * page.height_count / page.byte_count.max(1)).clamp(1, max_count);
        let pause_ms = page.byte_count * PAUSE_PERCENT / 100 / bytes_per_ms;
        now_ms + pause_ms.max((page.byte_count / MAX_BYTES_PER_MS).saturating_sub(page.latency_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bytes of the last of 20 pages and the pause after it. The providers take turns.
    fn transfer_pages(provider_bytes_per_ms: &[u64]) -> (u64, u64) {
        let (mut pacer, mut last) = (PagePacer::new(), (0, 0));
        for (id, bytes_per_ms) in (0..).zip(provider_bytes_per_ms).cycle().take(20) {
            let (provider, height_count) = (OperatorId(id), pacer.get_height_count());
            let byte_count = height_count * 10_000;
            pacer.record_round_trip(provider, 300);
            let page = PageTransfer {
                provider,
                height_count,
                byte_count,
                latency_ms: 300 + byte_count / bytes_per_ms,
            };
            last = (byte_count, pacer.record_page(0, page));
        }
        last
    }

    #[test]
    fn shorten_pages_for_a_slow_link_but_not_for_one_slow_provider() {
        assert_eq!(transfer_pages(&[1_000, 1_000]), (150_000, 225));
        assert_eq!(transfer_pages(&[128_000, 1_000]), (2_560_000, 30));
    }
}
