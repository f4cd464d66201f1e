//! Decides when an operator that has a state also downloads a snapshot.
//!
//! One signed offer suffices, so the decision needs no knowledge of the current committee. It is
//! safe because nothing is given up: the operator goes on to vote and to fetch blocks until the
//! snapshot is complete and verified.

use std::sync::Arc;

use vidalia_crypto::SignatureScheme;
use vidalia_storage::LogReader;
use vidalia_types::{
    BlsPublicKey, Committee, Genesis, Height, OperatorId, Parameters, StateSummary, encode,
};

use crate::{BlockHolders, Message, Offer, catch_up::HeightClaims, offers::OfferTable};

/// Time over which the progress of block catch-up is measured, and between requests for offers.
const SURVEY_INTERVAL_MS: u64 = 2_000;
/// A longer time between two polls counts as this, because the process was not running.
const MAX_POLL_GAP_MS: u64 = 100;
/// Interval at which received offers are evaluated, which can cost a pairing.
const SELECTION_INTERVAL_MS: u64 = 250;
/// Snapshot intervals by which a snapshot must be ahead to be quicker than blocks that do arrive.
const MIN_LEAD_INTERVALS: u64 = 3;
/// Number of consecutive stalled intervals after which an operator that should keep all blocks
/// takes a snapshot all the same, because its peers may have pruned them.
const MAX_STALLED_INTERVALS: u64 = 10;

/// Most blocks that are preferred to a snapshot. Catch-up needs a round trip for 200 empty ones.
const MAX_PREFERRED_BLOCKS: u64 = 36_000;
const SAMPLE_COUNT: u64 = 8;

/// Estimates from a sample whether `log` has the blocks from `height` up to the state `summary`, and
/// they are smaller than its snapshot. Adds the bytes of the sample to `read_bytes`.
pub(crate) fn are_blocks_smaller(
    log: &LogReader,
    height: Height,
    summary: &StateSummary,
    read_bytes: &mut usize,
) -> bool {
    let block_count = summary.height.0.saturating_sub(height.0);
    let max_sample_bytes = vidalia_ledger::estimate_snapshot_bytes(summary) * SAMPLE_COUNT;
    let mut sample_bytes = 0;
    (1..=MAX_PREFERRED_BLOCKS).contains(&block_count)
        && (0..SAMPLE_COUNT).all(|index| {
            let height = Height(height.0 + 1 + index * block_count / SAMPLE_COUNT);
            let (Ok(Some((block, _))), Ok(Some(batches))) =
                (log.read_block(height), log.read_batches(height))
            else {
                return false;
            };
            let payload_bytes = batches.iter().map(|batch| batch.payload.len());
            let byte_count = encode(&block).len() + payload_bytes.sum::<usize>();
            *read_bytes += byte_count;
            sample_bytes += byte_count as u64;
            sample_bytes * block_count < max_sample_bytes
        })
}

/// Asks the peers that are ahead for their snapshots.
pub struct SnapshotSurvey {
    offers: OfferTable,
    /// The executed height at the start of the current interval, and the time since then.
    interval: (Height, u64),
    /// The number of consecutive intervals, up to the previous one, that executed fewer blocks
    /// than a chain commits in that time.
    stalled_count: u64,
    /// Whether the blocks that a snapshot skips could not be backfilled later, or are quicker.
    pub should_keep_all_blocks: bool,
    pub block_holders: BlockHolders,
    last_poll_ms: u64,
    next_request_ms: u64,
    next_selection_ms: u64,
}

impl SnapshotSurvey {
    pub fn new(genesis: Arc<Genesis>, scheme: Arc<dyn SignatureScheme>) -> Self {
        Self {
            offers: OfferTable::new(genesis, scheme, Height(u64::MAX)),
            interval: (Height(0), 0),
            stalled_count: 0,
            should_keep_all_blocks: false,
            block_holders: BlockHolders::default(),
            last_poll_ms: 0,
            next_request_ms: 0,
            next_selection_ms: 0,
        }
    }

    /// Without a `group_key`, only an offer of `f + 1` members of `committee` counts.
    pub fn set_committee(&mut self, committee: &Committee, group_key: Option<BlsPublicKey>) {
        self.offers.try_set_committee(committee, group_key);
    }

    /// Returns the peers to ask for offers now. A snapshot below `min_height` is never chosen.
    pub fn poll_requests(
        &mut self,
        now_ms: u64,
        claims: &HeightClaims,
        parameters: &Parameters,
        (executed, min_height): (Height, Height),
    ) -> Vec<OperatorId> {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.last_poll_ms, now_ms);
        self.interval.1 += elapsed_ms.min(MAX_POLL_GAP_MS);
        if (claims.iterate_holders(now_ms, executed.get_next()).next()).is_none() {
            (self.interval, self.stalled_count) = ((executed, 0), 0);
        } else if self.interval.1 >= SURVEY_INTERVAL_MS {
            let min_block_count = (SURVEY_INTERVAL_MS / parameters.round_interval_ms).max(1);
            let is_stalled = executed.0 < self.interval.0.0 + min_block_count;
            self.stalled_count = if is_stalled {
                self.stalled_count + 1
            } else {
                0
            };
            self.interval = (executed, 0);
        }
        let lead_intervals = if self.stalled_count > 0 {
            0
        } else {
            MIN_LEAD_INTERVALS
        };
        let lead_blocks =
            (parameters.get_snapshot_interval_blocks()).saturating_mul(lead_intervals);
        let min_height = min_height.max(Height(executed.0.saturating_add(lead_blocks)).get_next());
        let min_height =
            match self.should_keep_all_blocks && self.stalled_count < MAX_STALLED_INTERVALS {
                true => Height(u64::MAX),
                false => min_height,
            };
        self.offers.min_height = min_height;
        if now_ms < self.next_request_ms {
            return Vec::new();
        }
        let peers = Vec::from_iter(claims.iterate_holders(now_ms, min_height));
        if !peers.is_empty() {
            self.next_request_ms = now_ms + SURVEY_INTERVAL_MS;
        }
        peers
    }

    /// Returns the message for the peers of `poll_requests`. After a long stall any snapshot will do.
    pub fn build_request(&self, executed: Height) -> Message {
        match self.stalled_count < MAX_STALLED_INTERVALS {
            true => Message::ListSmallerOffers(executed),
            false => Message::ListOffers,
        }
    }

    /// Returns whether block catch-up was slower than the chain in the previous interval.
    pub fn is_stalled(&self) -> bool {
        self.stalled_count > 0
    }

    /// Records the `offers` of `peer`, if offers were requested in the current interval.
    pub fn record_offers(&mut self, now_ms: u64, peer: OperatorId, offers: Vec<Offer>) {
        if now_ms < self.next_request_ms {
            self.offers.set_offers(now_ms, peer, offers);
        }
    }

    /// Returns the height of a verified offer that is worth a download.
    pub fn try_select_height(&mut self, now_ms: u64) -> Option<Height> {
        if !(self.next_selection_ms..self.next_request_ms).contains(&now_ms) {
            return None;
        }
        self.next_selection_ms = now_ms + SELECTION_INTERVAL_MS;
        self.offers.expire_offers(now_ms);
        let offer = self.offers.select_agreed_offer(now_ms);
        let offer = offer.or_else(|| self.offers.select_fallback_offer(now_ms));
        offer.map(|offer| offer.summary.height)
    }
}
