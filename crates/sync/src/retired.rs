//! Replaces damaged files of retired receipts with chunks of the newest snapshot.
//!
//! Peers have the same snapshots at about the same time. A round that they cannot serve, or whose
//! snapshot precedes the pruning, ends at its deadline, and the next one starts from a later snapshot.

use std::collections::BTreeSet;

use vidalia_ledger::{ChunkId, LedgerReader, verify_chunk};
use vidalia_types::OperatorId;

use crate::{Item, Message, action::Event, worker::Worker};

const MAX_ROUND_CHUNKS: usize = 64;
const ROUND_TIMEOUT_MS: u64 = 10_000;

pub(crate) struct RetiredRepair {
    reader: LedgerReader,
    /// The chunks of the round whose files are not repaired.
    requested: BTreeSet<ChunkId>,
    next_round_ms: u64,
}

impl RetiredRepair {
    pub(crate) fn new(reader: LedgerReader) -> Self {
        Self {
            reader,
            requested: BTreeSet::new(),
            next_round_ms: 0,
        }
    }

    pub(crate) fn start_due_round(&mut self, worker: &mut Worker, now_ms: u64) {
        if now_ms >= self.next_round_ms && self.reader.count_damaged_files() > 0 {
            self.next_round_ms = u64::MAX;
            // This makes the peers open their newest snapshots.
            worker.broadcast_message(&Message::ListOffers);
            let reader = self.reader.clone();
            worker.run_job("list_repair_chunks", move || {
                (reader.list_repair_chunks(MAX_ROUND_CHUNKS)).map(Event::RepairChunksListed)
            });
        }
    }

    pub(crate) fn request_chunks(&mut self, worker: &mut Worker, now_ms: u64, ids: Vec<ChunkId>) {
        (self.requested, self.next_round_ms) =
            (ids.into_iter().collect(), now_ms + ROUND_TIMEOUT_MS);
        (worker.fetcher)
            .retain_items(|item| !matches!(item, Item::Chunk(id) if !self.requested.contains(id)));
        (self.requested.iter()).for_each(|id| worker.fetcher.add_item(Item::Chunk(*id)));
    }

    pub(crate) fn verify_response(
        &self,
        worker: &mut Worker,
        peer: OperatorId,
        id: ChunkId,
        bytes: Vec<u8>,
    ) {
        let reader = self.reader.clone();
        worker.run_verification(
            "repair_retired_receipts",
            peer,
            Item::Chunk(id),
            move || {
                let result =
                    verify_chunk(&id, &bytes).then(|| reader.repair_retired_file(&id, &bytes));
                Ok(result
                    .transpose()?
                    .map(|is_repaired| Event::RetiredRepaired(is_repaired.then_some(id))))
            },
        );
    }

    pub(crate) fn finish_chunk(&mut self, id: &ChunkId) {
        tracing::info!(chunk = id.index, "repaired a file of retired receipts");
        if self.requested.remove(id) && self.requested.is_empty() && self.next_round_ms < u64::MAX {
            self.next_round_ms = 0;
        }
    }
}
