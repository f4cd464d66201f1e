//! Holds committed blocks until all of their batches are present, and fetches the missing ones.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rand::Rng;
use vidalia_consensus::CommittedBlock;
use vidalia_types::{
    Batch, Height, Job, OperatorId, ParsedBatch, Queue, QuorumCertificate, RegistryId,
};

use super::{Follower, Message};
use crate::executor::CompleteBlock;

/// Batches are fetched only for this many blocks above the executed height, which bounds memory.
const FETCH_WINDOW_BLOCKS: u64 = 32;
/// Least timeout of the first request for a block's batches. It grows with further requests,
/// because the size of the response is not known.
const BASE_TIMEOUT_MS: u64 = 300;
const MAX_TIMEOUT_MS: u64 = 3_000;
/// The timeout is at least this multiple of the median latency, so that responses that queue
/// behind each other are not requested from a second peer.
const TIMEOUT_FACTOR: u64 = 4;
const LATENCY_SAMPLE_COUNT: usize = 15;

struct Entry {
    commit: CommittedBlock,
    /// Peers whose response is still accepted, and when each was last asked.
    asked: BTreeMap<OperatorId, u64>,
    /// The peer whose response is awaited or being parsed.
    last_asked: Option<OperatorId>,
    attempt_count: u64,
}

/// The well-formed batches of a response. A committed block vouches for their signatures.
pub(crate) struct FetchedBatches {
    peer: OperatorId,
    height: Height,
    batches: Vec<Arc<ParsedBatch>>,
}

#[derive(Default)]
pub(crate) struct Assembler {
    /// Consecutive heights.
    entries: VecDeque<Entry>,
    /// Those of the latest responses since `entries` was empty.
    latencies_ms: VecDeque<u64>,
}

impl Assembler {
    pub fn push_block(&mut self, commit: CommittedBlock) {
        if self.entries.is_empty() {
            self.latencies_ms.clear();
        }
        self.entries.push_back(Entry {
            commit,
            asked: BTreeMap::new(),
            last_asked: None,
            attempt_count: 0,
        });
    }

    /// Returns the first block that lacks batches.
    pub fn get_first(&self) -> Option<&CommittedBlock> {
        self.entries.front().map(|entry| &entry.commit)
    }

    /// Removes the first block if it is complete, and returns it with its certificate.
    pub fn pop_complete(&mut self) -> Option<(CompleteBlock, Option<QuorumCertificate>)> {
        let entry = self
            .entries
            .pop_front_if(|entry| entry.commit.batches.iter().all(Option::is_some))?;
        let CommittedBlock {
            block,
            hash,
            certificate,
            batches,
        } = entry.commit;
        Some((
            CompleteBlock {
                block,
                hash,
                batches: batches.into_iter().flatten().collect(),
            },
            certificate,
        ))
    }

    fn get_median_latency_ms(&self) -> u64 {
        let mut latencies_ms = Vec::from(self.latencies_ms.clone());
        latencies_ms.sort_unstable();
        // A single slow response does not raise the timeout.
        let index = (latencies_ms.len() / 2).checked_sub(1);
        index.map_or(0, |index| latencies_ms[index])
    }

    /// Returns the requests for missing batches that are due.
    pub fn plan_requests(
        &mut self,
        now_ms: u64,
        rng: &mut impl Rng,
        follower: &mut Follower,
        executed: Height,
    ) -> Vec<(OperatorId, Message)> {
        let mut requests = Vec::new();
        let min_timeout_ms = TIMEOUT_FACTOR * self.get_median_latency_ms();
        let window = self
            .entries
            .iter_mut()
            .take_while(|entry| entry.commit.block.height.0 <= executed.0 + FETCH_WINDOW_BLOCKS);
        for entry in window.filter(|entry| entry.commit.batches.contains(&None)) {
            let timeout_ms = (BASE_TIMEOUT_MS * entry.attempt_count.div_ceil(2))
                .max(min_timeout_ms)
                .min(MAX_TIMEOUT_MS);
            let is_awaited = |peer| {
                entry
                    .asked
                    .get(&peer)
                    .is_none_or(|sent_ms| now_ms < sent_ms + timeout_ms)
            };
            if entry.last_asked.is_some_and(is_awaited) {
                continue;
            }
            let height = entry.commit.block.height;
            if let Some(peer) = entry.last_asked.take() {
                follower.selector.record_failure(now_ms, peer);
            }
            let Some(peer) = follower.select_holders(now_ms, rng, height, 1).pop() else {
                continue;
            };
            entry.attempt_count += 1;
            entry.last_asked = Some(peer);
            entry.asked.insert(peer, now_ms);
            let indices = (0..)
                .zip(&entry.commit.batches)
                .filter(|(_, batch)| batch.is_none())
                .map(|(index, _)| index)
                .collect();
            requests.push((peer, Message::BatchesRequest { height, indices }));
        }
        requests
    }

    fn find_entry(&mut self, height: Height) -> Option<&mut Entry> {
        let offset = height.0.checked_sub(self.get_first()?.block.height.0)?;
        self.entries.get_mut(usize::try_from(offset).ok()?)
    }

    /// Returns the job that parses `batches`, if `peer` was asked for batches of `height`.
    pub fn handle_batches(
        &mut self,
        now_ms: u64,
        registry_id: RegistryId,
        peer: OperatorId,
        height: Height,
        batches: Vec<Batch>,
    ) -> Option<Job<FetchedBatches>> {
        let entry = self
            .find_entry(height)
            .filter(|entry| batches.len() <= entry.commit.batches.len())?;
        let sent_ms = entry.asked.remove(&peer)?;
        self.latencies_ms.truncate(LATENCY_SAMPLE_COUNT - 1);
        self.latencies_ms.push_front(now_ms - sent_ms);
        Some(Job::new(Queue::Verify, "parse_batches", move || {
            let batches = batches
                .into_iter()
                .flat_map(|batch| ParsedBatch::parse(&registry_id, batch))
                .map(Arc::new)
                .collect();
            FetchedBatches {
                peer,
                height,
                batches,
            }
        }))
    }

    pub fn insert_batches(
        &mut self,
        now_ms: u64,
        follower: &mut Follower,
        FetchedBatches {
            peer,
            height,
            batches,
        }: FetchedBatches,
    ) {
        let Some(entry) = self.find_entry(height) else {
            return;
        };
        let by_digest: BTreeMap<_, _> = batches
            .into_iter()
            .map(|batch| (batch.get_digest(), batch))
            .collect();
        for (reference, batch) in entry
            .commit
            .block
            .batches
            .iter()
            .zip(&mut entry.commit.batches)
        {
            *batch = batch
                .take()
                .or_else(|| by_digest.get(&reference.digest).cloned());
        }
        if !entry.commit.batches.contains(&None) {
            follower.selector.record_success(peer);
        } else if entry.last_asked == Some(peer) {
            entry.last_asked = None;
            follower.selector.record_failure(now_ms, peer);
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use vidalia_types::{BatchReference, Block};

    use super::*;

    pub fn build_commit(height: u64) -> CommittedBlock {
        let block = Block {
            epoch: Default::default(),
            round: Default::default(),
            height: Height(height),
            timestamp_ms: height,
            proposer: OperatorId(0),
            parent: Default::default(),
            is_final: false,
            batches: vec![BatchReference {
                lane: OperatorId(0),
                digest: Default::default(),
            }],
        };
        CommittedBlock {
            block: Arc::new(block),
            hash: Default::default(),
            certificate: None,
            batches: vec![None],
        }
    }

    /// Returns the requests for a full window until all are answered, one every `interval_ms`.
    fn count_requests(interval_ms: u64) -> usize {
        let (mut assembler, mut follower) = (Assembler::default(), Follower::default());
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        (1..=FETCH_WINDOW_BLOCKS).for_each(|height| assembler.push_block(build_commit(height)));
        let mut requests = Vec::new();
        for index in 0..=FETCH_WINDOW_BLOCKS {
            let now_ms = index * interval_ms;
            (0..67).for_each(|peer| follower.record_claim(now_ms, OperatorId(peer), Height(99)));
            requests.extend(assembler.plan_requests(now_ms, &mut rng, &mut follower, Height(0)));
            if index > 0 {
                let (peer, _) = requests[index as usize - 1];
                let job = assembler.handle_batches(
                    now_ms,
                    RegistryId::default(),
                    peer,
                    Height(index),
                    Vec::new(),
                );
                assert!(job.is_some());
            }
        }
        requests.len()
    }

    #[test]
    fn request_each_block_once_while_responses_keep_arriving() {
        assert_eq!(count_requests(40), FETCH_WINDOW_BLOCKS as usize);
        assert!(count_requests(BASE_TIMEOUT_MS) > FETCH_WINDOW_BLOCKS as usize);
    }
}
