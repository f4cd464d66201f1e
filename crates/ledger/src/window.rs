//! The blocks tree, and the results of the blocks of the last `MAX_EXPIRY_MS`.
//!
//! A request executes at most `MAX_EXPIRY_MS` before its expiry, so the window holds every result
//! whose request could still execute. Results have consecutive, process-local sequence numbers.

use std::{collections::VecDeque, sync::Arc};

use vidalia_merkle::{Frontier, Levels, append_path, hash_groups, hash_records};
use vidalia_types::{
    Acknowledgment, BlockDigest, BlockRecord, BlsSignature, Hash, Outcome, ProtocolVersion,
    RequestId, Rules, TreeHead, encode, hash_leaf,
    limits::{FORMAT_VERSION, MAX_BATCH_BYTES, MAX_EXPIRY_MS},
};

use crate::{records::ResultRecord, seen_ids::SeenIds};

/// Number of requests that are decoded, and whose records are prefetched, before the first of them
/// is applied.
pub(crate) const PREFETCH_REQUESTS: usize = 32;

/// The lowest stored level of a results tree.
const BASE_LEVEL: u32 = 3;
/// The window holds this many times the results of `max_requests_per_second`, plus `BURST_RESULTS`.
const RATE_MARGIN: u64 = 2;
const BURST_RESULTS: u64 = 1 << 17;
/// From version 2 it holds this many more for each of its blocks: over one batch of the shortest
/// requests, by which a block may exceed the ordering rate. No valid chain then fills the window.
const BLOCK_EXCESS_RESULTS: u64 = 2_304;
/// Length prefix, key, signature, and a body with an operator as signer and no operation.
const MIN_REQUEST_BYTES: usize = 4 + 32 + 64 + 20;
const _: () = assert!((MAX_BATCH_BYTES / MIN_REQUEST_BYTES) as u64 <= BLOCK_EXCESS_RESULTS);
/// Keeps the sequence numbers of one `SeenIds` table within `2^32` of each other.
const MAX_RESULTS: u64 = 1 << 30;

/// Fewest results that are loaded on several threads.
pub(crate) const MIN_PARALLEL_RESULTS: u64 = 1 << 18;

/// Returns whether the window of a state with `timestamp_ms` has the block of `record`. A reset of
/// block time evicts the later blocks, whose requests its exclusion then covers.
pub(crate) fn is_in_window(record: &BlockRecord, timestamp_ms: u64) -> bool {
    (timestamp_ms.checked_sub(record.timestamp_ms)).is_some_and(|age_ms| age_ms < MAX_EXPIRY_MS)
}

pub(crate) fn hash_block_record(record: &BlockRecord) -> Hash {
    hash_leaf(&encode(record))
}

/// The results of one block, in execution order.
pub(crate) struct ResultTree {
    pub(crate) records: Vec<ResultRecord>,
    levels: Levels,
}

impl ResultTree {
    pub(crate) fn new(mut records: Vec<ResultRecord>) -> Self {
        records.shrink_to_fit();
        let groups = hash_groups(hash_records(0, &records), BASE_LEVEL);
        let levels = Levels::new(BASE_LEVEL, &groups, records.len());
        Self { records, levels }
    }

    pub(crate) fn get_head(&self) -> TreeHead {
        TreeHead {
            root: self.levels.get_root(),
            size: self.records.len() as u64,
        }
    }
}

/// A block in the window.
pub(crate) struct WindowBlock {
    pub(crate) digest: BlockDigest,
    pub(crate) results: ResultTree,
    first_sequence: u64,
}

impl WindowBlock {
    /// Returns the acknowledgment of the result at `index`.
    pub(crate) fn build_acknowledgment(
        &self,
        index: usize,
        signature: BlsSignature,
    ) -> Option<Acknowledgment> {
        let group_length = 1 << BASE_LEVEL;
        let group = self
            .results
            .records
            .chunks(group_length)
            .nth(index / group_length)?;
        let mut path = Vec::with_capacity(20);
        append_path(hash_records(0, group), index % group_length, &mut path);
        self.results
            .levels
            .append_path(index / group_length, &mut path);
        Some(Acknowledgment {
            format_version: FORMAT_VERSION,
            result: self.results.records.get(index)?.to_result()?,
            index: index as u64,
            path,
            block: self.digest,
            signature,
        })
    }
}

/// The blocks in the window, and the blocks tree before them.
#[derive(Clone, Default)]
pub(crate) struct RecentBlocks {
    pub(crate) earlier: Frontier,
    pub(crate) blocks: VecDeque<Arc<WindowBlock>>,
}

impl RecentBlocks {
    /// Returns the block and index of result `sequence`, if that is the result of `id`.
    fn match_result(&self, sequence: u64, id: &RequestId) -> Option<(&Arc<WindowBlock>, usize)> {
        let position = self
            .blocks
            .partition_point(|block| block.first_sequence <= sequence);
        let block = &self.blocks[position.checked_sub(1)?];
        let index = (sequence - block.first_sequence) as usize;
        (block.results.records.get(index)?.get_request_id() == *id).then_some((block, index))
    }
}

pub(crate) struct ResultWindow {
    recent: RecentBlocks,
    seen_ids: SeenIds,
    /// The results of the block in execution, from `pending_sequence`.
    pending: Vec<ResultRecord>,
    pending_sequence: u64,
    /// The sequence number of the oldest result.
    first_sequence: u64,
    max_result_count: u64,
}

impl ResultWindow {
    /// Returns an empty window that follows the blocks of `earlier`.
    pub(crate) fn new(earlier: Frontier) -> Self {
        Self {
            recent: RecentBlocks {
                earlier,
                blocks: VecDeque::new(),
            },
            seen_ids: SeenIds::default(),
            pending: Vec::new(),
            pending_sequence: 0,
            first_sequence: 0,
            max_result_count: 0,
        }
    }

    pub(crate) fn get_recent_blocks(&self) -> &RecentBlocks {
        &self.recent
    }

    /// Evicts the blocks that are at least `MAX_EXPIRY_MS` older than `timestamp_ms`.
    pub(crate) fn begin_block(&mut self, rules: &Rules, timestamp_ms: u64, request_count: usize) {
        let is_expired =
            |block: &mut Arc<WindowBlock>| !is_in_window(&block.digest.record, timestamp_ms);
        while let Some(block) = self.recent.blocks.pop_front_if(is_expired) {
            self.recent
                .earlier
                .push(hash_block_record(&block.digest.record));
            self.first_sequence += block.digest.record.results.size;
        }
        self.seen_ids.evict_below(self.first_sequence);
        self.pending.reserve_exact(request_count);
        let block_count = self.recent.blocks.len() as u64 + 1;
        let excess_count = match rules.has_version(ProtocolVersion::V2) {
            true => block_count * BLOCK_EXCESS_RESULTS,
            false => 0,
        };
        self.max_result_count = (rules.parameters.max_requests_per_second)
            .saturating_mul(RATE_MARGIN * MAX_EXPIRY_MS / 1_000)
            .saturating_add(BURST_RESULTS + excess_count)
            .min(MAX_RESULTS);
    }

    /// Starts to load what `admit_request` reads into the cache.
    #[inline]
    pub(crate) fn prefetch_request(&self, id: &RequestId, expires_at_ms: u64) {
        self.seen_ids.prefetch_slot(id, expires_at_ms);
    }

    /// Returns whether `id` is new and the window has room. If so, `push_result` must follow.
    #[inline]
    pub(crate) fn admit_request(&mut self, id: &RequestId, expires_at_ms: u64) -> bool {
        let sequence = self.pending_sequence + self.pending.len() as u64;
        let has_id = |candidate: u64| match candidate.checked_sub(self.pending_sequence) {
            Some(index) => self.pending[index as usize].get_request_id() == *id,
            None => self.recent.match_result(candidate, id).is_some(),
        };
        sequence - self.first_sequence < self.max_result_count
            && self.seen_ids.insert(id, expires_at_ms, sequence, has_id)
    }

    #[inline]
    pub(crate) fn push_result(&mut self, record: ResultRecord) {
        self.pending.push(record);
    }

    /// Appends the result of a leg or a derived request, whose id is new, and returns its index.
    pub(crate) fn push_inner_result(&mut self, record: ResultRecord, timestamp_ms: u64) -> u32 {
        let index = self.pending.len();
        self.index_result(&record, self.pending_sequence + index as u64, timestamp_ms);
        self.pending.push(record);
        index as u32
    }

    /// All inner requests have one expiry, whose table would never be evicted.
    fn index_result(&mut self, record: &ResultRecord, sequence: u64, timestamp_ms: u64) {
        let expiry_ms = (record.get_expiry_ms()).min(timestamp_ms.saturating_add(MAX_EXPIRY_MS));
        (self.seen_ids).insert(&record.get_request_id(), expiry_ms, sequence, |_| false);
    }

    /// Returns whether request `id` has committed in the window or in the block in execution.
    pub(crate) fn has_committed(&self, id: &RequestId) -> bool {
        let find_record = |sequence: u64| match sequence.checked_sub(self.pending_sequence) {
            Some(index) => self.pending.get(index as usize),
            None => (self.recent.match_result(sequence, id))
                .map(|(block, index)| &block.results.records[index]),
        };
        (self.seen_ids.find_candidates(id))
            .filter_map(|sequence| find_record(sequence)?.to_result())
            .any(|result| result.request_id == *id && result.outcome == Outcome::Committed)
    }

    /// Returns the results since `begin_block`, which must be passed to `finish_block`.
    pub(crate) fn take_results(&mut self) -> Vec<ResultRecord> {
        std::mem::take(&mut self.pending)
    }

    pub(crate) fn finish_block(&mut self, digest: BlockDigest, results: ResultTree) {
        let first_sequence = self.pending_sequence;
        self.pending_sequence += results.records.len() as u64;
        let block = WindowBlock {
            digest,
            results,
            first_sequence,
        };
        self.recent.blocks.push_back(Arc::new(block));
    }

    /// Appends a block from a snapshot or the log. One without `results` precedes the window.
    pub(crate) fn restore_block(&mut self, digest: BlockDigest, results: Option<ResultTree>) {
        let Some(results) = results else {
            return self.recent.earlier.push(hash_block_record(&digest.record));
        };
        let mut later_records = results.records.iter().skip(PREFETCH_REQUESTS);
        for (record, sequence) in results.records.iter().zip(self.pending_sequence..) {
            if let Some(later) = later_records.next() {
                self.prefetch_request(&later.get_request_id(), later.get_expiry_ms());
            }
            self.index_result(record, sequence, digest.record.timestamp_ms);
        }
        self.finish_block(digest, results);
    }

    /// Returns the finished block with the result of `id`, and the result's index.
    pub(crate) fn find_result(&self, id: &RequestId) -> Option<(&Arc<WindowBlock>, usize)> {
        (self.seen_ids.find_candidates(id))
            .find_map(|sequence| self.recent.match_result(sequence, id))
    }
}
