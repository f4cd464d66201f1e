//! Collects the pages that damaged files of retired receipts lack, from one peer after another.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_ledger::LedgerReader;
use vidalia_types::OperatorId;

use crate::{Item, action::Event, worker::Worker};

const MAX_ROUND_CHUNKS: usize = 64;
/// A round ends after this long without a response. The next one asks all peers again.
const ROUND_TIMEOUT_MS: u64 = 10_000;

pub(crate) struct RetiredRepair {
    reader: LedgerReader,
    /// The chunks of the round whose files are not repaired, and the peers that have sent pages.
    senders: BTreeMap<u32, BTreeSet<OperatorId>>,
    /// The next round starts here, so that files that no peer can repair exclude no others.
    next_chunk_index: u32,
    round_deadline_ms: u64,
}

impl RetiredRepair {
    pub(crate) fn new(reader: LedgerReader) -> Self {
        Self {
            reader,
            senders: BTreeMap::new(),
            next_chunk_index: 0,
            round_deadline_ms: 0,
        }
    }

    pub(crate) fn start_due_round(&mut self, worker: &mut Worker, now_ms: u64) {
        if !self.senders.is_empty() {
            if now_ms < self.round_deadline_ms {
                return;
            }
            self.senders.clear();
            (worker.fetcher).retain_items(|item| !matches!(item, Item::RetiredPages(_)));
        }
        self.round_deadline_ms = now_ms + ROUND_TIMEOUT_MS;
        for index in (self.reader).list_damaged_chunks(self.next_chunk_index, MAX_ROUND_CHUNKS) {
            self.senders.insert(index, BTreeSet::new());
            worker.fetcher.add_item(Item::RetiredPages(index));
            self.next_chunk_index = index + 1;
        }
    }

    pub(crate) fn is_source(&self, peer: OperatorId, chunk_index: u32) -> bool {
        (self.senders.get(&chunk_index)).is_some_and(|senders| !senders.contains(&peer))
    }

    /// An honest peer can lack pages or have older ones, so no response counts as invalid.
    pub(crate) fn verify_response(
        &self,
        worker: &mut Worker,
        peer: OperatorId,
        chunk_index: u32,
        bytes: Vec<u8>,
    ) {
        let (reader, item) = (self.reader.clone(), Item::RetiredPages(chunk_index));
        worker.run_verification("repair_retired_receipts", peer, item, move || {
            Ok(Some(Event::RetiredPagesStored {
                peer,
                chunk_index,
                is_intact: reader.repair_retired_file(chunk_index, &bytes)?,
            }))
        });
    }

    pub(crate) fn finish_response(
        &mut self,
        (worker, now_ms): (&mut Worker, u64),
        peer: OperatorId,
        chunk_index: u32,
        is_intact: bool,
    ) {
        self.round_deadline_ms = now_ms + ROUND_TIMEOUT_MS;
        if is_intact {
            tracing::info!(chunk = chunk_index, "repaired a file of retired receipts");
            self.senders.remove(&chunk_index);
        } else if let Some(senders) = self.senders.get_mut(&chunk_index) {
            senders.insert(peer);
            worker.fetcher.add_item(Item::RetiredPages(chunk_index));
        }
    }
}
