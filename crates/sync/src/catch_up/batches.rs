//! Holds committed blocks until all of their batches are present, and fetches the missing ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vidalia_consensus::CommittedBlock;
use vidalia_peers::{FetchLimits, Fetcher, Verdict};
use vidalia_types::{Batch, Committee, Height, Job, OperatorId, ParsedBatch, Queue, RegistryId};

use super::{claims::HeightClaims, message::Request};

const FETCH_LIMITS: FetchLimits = FetchLimits {
    min_timeout_ms: 300,
    max_timeout_ms: 3_000,
    max_pause_ms: 3_000,
    min_window: 4,
    max_window: 16,
    max_fanout: 2,
};

/// The well-formed batches of a response. A committed block vouches for their signatures.
pub struct FetchedBatches {
    peer: OperatorId,
    height: Height,
    /// `None` if a batch is malformed.
    batches: Option<Vec<Arc<ParsedBatch>>>,
}

pub(super) struct BatchFetcher {
    registry_id: RegistryId,
    /// Batches are fetched only for this many blocks above the executed height.
    window_blocks: u64,
    pub(super) fetcher: Fetcher<Height>,
    /// Consecutive heights.
    blocks: BTreeMap<Height, CommittedBlock>,
}

pub(super) fn has_all_batches(commit: &CommittedBlock) -> bool {
    commit.batches.iter().all(Option::is_some)
}

impl BatchFetcher {
    pub(super) fn new(
        registry_id: RegistryId,
        window_blocks: u64,
        (committee, operator): (&Committee, OperatorId),
        seed: [u8; 32],
    ) -> Self {
        Self {
            registry_id,
            window_blocks,
            fetcher: Fetcher::new(FETCH_LIMITS, committee, operator, seed),
            blocks: BTreeMap::new(),
        }
    }

    pub(super) fn push_block(&mut self, commit: CommittedBlock) {
        self.blocks.insert(commit.block.height, commit);
    }

    pub(super) fn get_first_block(&self) -> Option<&CommittedBlock> {
        self.blocks.values().next()
    }

    pub(super) fn pop_complete_block(&mut self) -> Option<CommittedBlock> {
        let first = self.blocks.first_entry()?;
        has_all_batches(first.get()).then(|| first.remove())
    }

    /// Returns the requests for missing batches that are due.
    pub(super) fn poll_requests(
        &mut self,
        now_ms: u64,
        claims: &HeightClaims,
        executed: Height,
    ) -> Vec<(OperatorId, Request)> {
        let window = self
            .blocks
            .range(..=Height(executed.0 + self.window_blocks));
        for (height, _) in window.filter(|(_, commit)| !has_all_batches(commit)) {
            self.fetcher.add_item(*height);
        }
        let max_outstanding = self.window_blocks as usize + FETCH_LIMITS.max_fanout;
        let is_source = |peer, height: &Height| claims.get_height(now_ms, peer) >= *height;
        let requests = (self.fetcher).poll_requests(now_ms, max_outstanding, is_source);
        let build_request = |(peer, height)| {
            let batches = (0..).zip(&self.blocks[&height].batches);
            let missing = batches.filter_map(|(index, batch)| batch.is_none().then_some(index));
            let indices = missing.collect();
            (peer, Request::Batches { height, indices })
        };
        requests.into_iter().map(build_request).collect()
    }

    /// Returns the job that parses `batches`, if `peer` was asked for batches of `height`.
    pub(super) fn handle_batches(
        &mut self,
        now_ms: u64,
        peer: OperatorId,
        height: Height,
        batches: Vec<Batch>,
    ) -> Option<Job<FetchedBatches>> {
        let registry_id = self.registry_id;
        let parse_batch = move |batch| ParsedBatch::parse(&registry_id, batch).ok().map(Arc::new);
        self.fetcher
            .accept_response(now_ms, peer, &height)
            .then(|| {
                Job::new(Queue::Verify, "parse_batches", move || FetchedBatches {
                    peer,
                    height,
                    batches: batches.into_iter().map(parse_batch).collect(),
                })
            })
    }

    /// Adds the batches of `fetched` to their block, and returns it.
    pub(super) fn insert_batches(
        &mut self,
        now_ms: u64,
        fetched: FetchedBatches,
    ) -> Option<&CommittedBlock> {
        let FetchedBatches {
            peer,
            height,
            batches,
        } = fetched;
        let verdict = match (batches, self.blocks.get_mut(&height)) {
            (Some(batches), Some(commit)) => fill_block(commit, batches),
            (Some(_), None) => Verdict::Complete,
            (None, _) => Verdict::Invalid,
        };
        self.fetcher.record_verdict(now_ms, peer, &height, verdict);
        self.blocks.get(&height)
    }
}

/// Adds `batches` to `commit`. An invalid response changes nothing, so only `Verdict::Complete`,
/// which ends the requests for its height, completes a block.
fn fill_block(commit: &mut CommittedBlock, batches: Vec<Arc<ParsedBatch>>) -> Verdict {
    let by_digest =
        BTreeMap::from_iter(batches.into_iter().map(|batch| (batch.get_digest(), batch)));
    let references = &commit.block.batches;
    let expected = BTreeSet::from_iter(references.iter().map(|reference| reference.digest));
    if !by_digest.keys().all(|digest| expected.contains(digest)) {
        return Verdict::Invalid;
    }
    for (reference, batch) in references.iter().zip(&mut commit.batches) {
        *batch = (batch.take()).or_else(|| by_digest.get(&reference.digest).cloned());
    }
    if has_all_batches(commit) {
        Verdict::Complete
    } else {
        Verdict::Incomplete
    }
}
