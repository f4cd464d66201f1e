//! Verified reads of receipts. Concurrent ones share a block proof.

use std::sync::Arc;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use vidalia_client::{BlockQuery, Client, ReadError};
use vidalia_types::{
    BlockRecord, Height, ReceiptId,
    api::{ErrorCode, ErrorResponse, MAX_PROOF_RECEIPTS},
};
use vidalia_verify::{BlockProof, PagePaths};

use crate::batcher::Batcher;

/// What the state of a read must include.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    /// Every request that was acknowledged before the read. This waits for a new block.
    Live,
    /// Every block that the gateway has seen. The proved one is at most 2 s old.
    Recent,
}

/// A verified proof of the receipts of several reads. `header` has no pages.
struct SharedProof {
    header: BlockProof,
    paths: PagePaths,
}

struct QueuedRead {
    ids: Vec<ReceiptId>,
    recency: Recency,
    result: oneshot::Sender<Result<Arc<SharedProof>, ReadError>>,
}

/// The highest block that the gateway has verified.
type KnownBlock = Arc<Mutex<Option<BlockRecord>>>;

fn record_higher_block(known: &mut Option<BlockRecord>, block: BlockRecord) {
    *known = Some(
        known
            .filter(|known| known.height > block.height)
            .unwrap_or(block),
    );
}

pub struct BlockReader {
    batcher: Batcher<QueuedRead>,
    known_block: KnownBlock,
}

/// Splits `reads` into groups of one recency, whose receipts fit one proof.
fn group_reads(mut reads: Vec<QueuedRead>) -> Vec<Vec<QueuedRead>> {
    reads.sort_by_key(|read| read.recency == Recency::Live);
    let (mut groups, mut receipt_count) = (Vec::<Vec<QueuedRead>>::new(), 0);
    for read in reads {
        receipt_count += read.ids.len();
        match groups.last_mut() {
            Some(group)
                if receipt_count <= MAX_PROOF_RECEIPTS && group[0].recency == read.recency =>
            {
                group.push(read)
            }
            _ => {
                receipt_count = read.ids.len();
                groups.push(vec![read]);
            }
        }
    }
    groups
}

/// Answers `reads` with one proof. The client draws a nonce only now, after all of them have begun.
async fn answer_reads(client: Client, known_block: KnownBlock, mut reads: Vec<QueuedRead>) {
    let ids = Vec::from_iter(reads.iter().flat_map(|read| &read.ids).copied());
    let earlier_block = *known_block.lock();
    let query = match reads[0].recency {
        Recency::Live => BlockQuery::Live,
        Recency::Recent => {
            earlier_block.map_or(BlockQuery::MinHeight(Height(0)), BlockQuery::After)
        }
    };
    let result = tokio::select! {
        result = client.prove_existing_receipts(&ids, query) => result,
        _ = join_all(reads.iter_mut().map(|read| read.result.closed())) => return,
    };
    let result = result.map(|verified| {
        let (mut header, mut known) = (verified.proof, known_block.lock());
        // The proof follows `earlier_block` even if it is lower: heights repeat after a declared loss.
        known.take_if(|known| Some(*known) == earlier_block);
        record_higher_block(&mut known, header.block.record);
        drop(known);
        header.nonce_proof = None;
        let paths = PagePaths::from_pages(&header.state, std::mem::take(&mut header.pages));
        Arc::new(SharedProof { header, paths })
    });
    for read in reads {
        read.result.send(result.clone()).ok();
    }
}

impl BlockReader {
    pub fn start(client: Client) -> Self {
        let known_block = KnownBlock::default();
        let shared_block = known_block.clone();
        let batcher = Batcher::start(move |reads| {
            for group in group_reads(reads) {
                tokio::spawn(answer_reads(client.clone(), shared_block.clone(), group));
            }
        });
        Self {
            batcher,
            known_block,
        }
    }

    /// Makes later reads include the verified `block`.
    pub fn record_block(&self, block: BlockRecord) {
        record_higher_block(&mut self.known_block.lock(), block);
    }

    /// Returns a proof of `ids`, at most `MAX_PROOF_RECEIPTS`, without a nonce. The refusal
    /// `ErrorCode::NotFound` is proved with `recency` too.
    pub async fn read_receipts(
        &self,
        ids: &[ReceiptId],
        recency: Recency,
    ) -> Result<BlockProof, ReadError> {
        let (result, receiver) = oneshot::channel();
        self.batcher.queue_item(QueuedRead {
            ids: ids.to_vec(),
            recency,
            result,
        });
        let shared = receiver.await.map_err(|_| ReadError::Unavailable {
            last_error: "the gateway is stopping".to_owned(),
        })??;
        let state = &shared.header.state;
        if let Some(id) = ids.iter().find(|id| id.0 >= state.receipts.size) {
            let message = format!("receipt {id} does not exist at height {}", state.height);
            return Err(ReadError::Refused(ErrorResponse::new(
                ErrorCode::NotFound,
                message,
            )));
        }
        Ok(BlockProof {
            pages: Vec::from_iter(shared.paths.select_page(state, ids)),
            ..shared.header.clone()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{Recency::*, *};

    #[test]
    fn group_reads_by_recency_and_within_one_proof() {
        let reads = [
            (Live, 1),
            (Recent, 200),
            (Live, 255),
            (Recent, 56),
            (Recent, 1),
            (Live, 1),
        ];
        let reads = reads.map(|(recency, count)| QueuedRead {
            ids: vec![ReceiptId(0); count],
            recency,
            result: oneshot::channel().0,
        });
        let describe_group = |group: &Vec<QueuedRead>| {
            Vec::from_iter(group.iter().map(|read| (read.recency, read.ids.len())))
        };
        let expected: [&[_]; 4] = [
            &[(Recent, 200), (Recent, 56)],
            &[(Recent, 1)],
            &[(Live, 1), (Live, 255)],
            &[(Live, 1)],
        ];
        assert_eq!(
            Vec::from_iter(group_reads(reads.into()).iter().map(describe_group)),
            expected
        );
    }
}
