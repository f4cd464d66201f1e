//! The block proofs of a load. They run beside its steps, and no step waits for one.

use std::collections::{BTreeMap, HashMap};

use tokio::task::JoinSet;
use vidalia_client::{BlockQuery, Client};
use vidalia_types::{BlockRecord, Height, ReceiptId, api::MAX_PROOF_RECEIPTS};

use super::clock::LoadClock;
use crate::recording::BlockProofRecord;

/// The latency to which a read belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockReadKind {
    AfterWrite,
    ByNonce,
}

/// The timing of one read. Times count from the start of the load.
#[derive(Clone, Copy, Debug)]
pub struct BlockRead {
    pub kind: BlockReadKind,
    /// The scheduled time of the write or of the read.
    pub start_ms: u32,
    /// `None` if it was never sent, because a step that it depends on has no final outcome.
    pub finished_ms: Option<u32>,
    pub is_proved: bool,
}

impl BlockRead {
    pub fn new(kind: BlockReadKind, start_ms: u32) -> Self {
        Self {
            kind,
            start_ms,
            finished_ms: None,
            is_proved: false,
        }
    }
}

/// The reads that share a call: those with one first operator and one minimum height, or none.
type CallKey = (usize, Option<Height>);

pub struct BlockReader {
    client: Client,
    clock: LoadClock,
    /// The blocks of the acknowledgments.
    blocks: HashMap<Height, BlockRecord>,
    queued: BTreeMap<CallKey, Vec<(ReceiptId, BlockRead)>>,
    calls: JoinSet<(Vec<BlockRead>, Vec<BlockProofRecord>)>,
    reads: Vec<BlockRead>,
    proofs: Vec<BlockProofRecord>,
}

impl BlockReader {
    pub fn new(client: Client, clock: LoadClock) -> Self {
        Self {
            client,
            clock,
            blocks: HashMap::new(),
            queued: BTreeMap::new(),
            calls: JoinSet::new(),
            reads: Vec::new(),
            proofs: Vec::new(),
        }
    }

    pub fn record_block(&mut self, block: BlockRecord) {
        self.blocks.insert(block.height, block);
    }

    pub fn record_blocked_read(&mut self, read: BlockRead) {
        self.reads.push(read);
    }

    /// Queues a read of `receipt` in a block from `min_height` on, or by nonce if no acknowledgment
    /// has that height.
    pub fn queue_read(
        &mut self,
        read: BlockRead,
        receipt: ReceiptId,
        (operator, min_height): CallKey,
    ) {
        let min_height = min_height.filter(|height| self.blocks.contains_key(height));
        let reads = self.queued.entry((operator, min_height)).or_default();
        reads.push((receipt, read));
    }

    pub fn send_queued_reads(&mut self) {
        for ((operator, min_height), reads) in std::mem::take(&mut self.queued) {
            for page in reads.chunks(MAX_PROOF_RECEIPTS) {
                self.calls.spawn(fetch_page(
                    self.client.with_first_operator(operator),
                    self.clock,
                    min_height.map(|height| self.blocks[&height]),
                    page.to_vec(),
                ));
            }
        }
        while let Some(result) = self.calls.try_join_next() {
            let (reads, proofs) = result.expect("a read does not panic");
            self.reads.extend(reads);
            self.proofs.extend(proofs);
        }
    }

    /// Waits for the open calls, and returns all reads and their verified proofs.
    pub async fn finish_reads(mut self) -> (Vec<BlockRead>, Vec<BlockProofRecord>) {
        for (reads, proofs) in self.calls.join_all().await {
            self.reads.extend(reads);
            self.proofs.extend(proofs);
        }
        (self.reads, self.proofs)
    }
}

async fn fetch_page(
    client: Client,
    clock: LoadClock,
    known_block: Option<BlockRecord>,
    page: Vec<(ReceiptId, BlockRead)>,
) -> (Vec<BlockRead>, Vec<BlockProofRecord>) {
    let (mut ids, mut reads): (Vec<_>, Vec<_>) = page.into_iter().unzip();
    ids.sort_unstable();
    ids.dedup();
    let sent_ms = clock.get_unix_ms(clock.get_elapsed_ms());
    let query = known_block.map_or(BlockQuery::Live, BlockQuery::After);
    let verified = client.prove_block(&ids, query).await.ok();
    let finished_ms = Some(clock.get_elapsed_ms());
    for read in &mut reads {
        (read.finished_ms, read.is_proved) = (finished_ms, verified.is_some());
    }
    let min_height = known_block.map(|block| block.height);
    let proofs = (verified.iter())
        .flat_map(|verified| BlockProofRecord::iterate_records(verified, min_height, sent_ms));
    (reads, proofs.collect())
}
