//! The block proofs of a load. They run beside its steps, and no step waits for one.

use std::collections::HashMap;

use tokio::task::JoinSet;
use vidalia_client::{BlockQuery, Client};
use vidalia_types::{BlockRecord, Height, ReceiptId};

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

pub struct BlockReader {
    client: Client,
    clock: LoadClock,
    /// The blocks of the acknowledgments.
    blocks: HashMap<Height, BlockRecord>,
    /// Each with its minimum height.
    queued: Vec<(Option<Height>, ReceiptId, BlockRead)>,
    calls: JoinSet<(BlockRead, Vec<BlockProofRecord>)>,
    reads: Vec<BlockRead>,
    proofs: Vec<BlockProofRecord>,
}

impl BlockReader {
    pub fn new(client: Client, clock: LoadClock) -> Self {
        Self {
            client,
            clock,
            blocks: HashMap::new(),
            queued: Vec::new(),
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
    pub fn queue_read(&mut self, read: BlockRead, receipt: ReceiptId, min_height: Option<Height>) {
        let min_height = min_height.filter(|height| self.blocks.contains_key(height));
        self.queued.push((min_height, receipt, read));
    }

    /// The client chooses each read's operator, without knowing that of the write.
    pub fn send_queued_reads(&mut self) {
        for (min_height, receipt, read) in self.queued.drain(..) {
            let known_block = min_height.map(|height| self.blocks[&height]);
            let client = self.client.clone();
            (self.calls).spawn(fetch_proof(client, self.clock, known_block, receipt, read));
        }
        while let Some(result) = self.calls.try_join_next() {
            let (read, proofs) = result.expect("a read does not panic");
            self.reads.push(read);
            self.proofs.extend(proofs);
        }
    }

    /// Waits for the open calls, and returns all reads and their verified proofs.
    pub async fn finish_reads(mut self) -> (Vec<BlockRead>, Vec<BlockProofRecord>) {
        for (read, proofs) in self.calls.join_all().await {
            self.reads.push(read);
            self.proofs.extend(proofs);
        }
        (self.reads, self.proofs)
    }
}

async fn fetch_proof(
    client: Client,
    clock: LoadClock,
    known_block: Option<BlockRecord>,
    receipt: ReceiptId,
    mut read: BlockRead,
) -> (BlockRead, Vec<BlockProofRecord>) {
    let sent_ms = clock.get_unix_ms(clock.get_elapsed_ms());
    let query = known_block.map_or(BlockQuery::Live, BlockQuery::After);
    let verified = client.prove_block(&[receipt], query).await.ok();
    (read.finished_ms, read.is_proved) = (Some(clock.get_elapsed_ms()), verified.is_some());
    let min_height = known_block.map(|block| block.height);
    let proofs = (verified.iter())
        .flat_map(|verified| BlockProofRecord::iterate_records(verified, min_height, sent_ms));
    (read, proofs.collect())
}
