//! Reads that wait for a block, from which `Frontend` builds block proofs.
//!
//! A read is *pinned* once its receipts are copied from the state after a suitable block. That
//! happens at once if the block has executed, and otherwise on the execution queue before the next
//! block, so arriving blocks never make a read miss its state. It then waits for the signature.

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use vidalia_ledger::{BlockPreference, LedgerReader, PinnedReceipts};
use vidalia_types::{BlsSignature, Height, Nonce, PublicKey, ReceiptId, RequestId};
use vidalia_verify::{MAX_BLOCK_AGE_MS, NonceProof, NonceTree};

/// Most receipts under one nonce request, and of other reads in one pass. It bounds the time by which
/// readers occupy the execution queue. The reads beyond it get a later block.
pub(crate) const MAX_PINNED_RECEIPTS: usize = 4_096;
/// Least time between two nonce requests, which bounds what readers add to the log.
const MIN_NONCE_INTERVAL_MS: u64 = 50;

/// An earlier block replaces the newest one only if that leaves this time for the response to arrive.
const MIN_REMAINING_AGE_MS: u64 = 500;

/// The block whose state a read proves.
#[derive(Clone, Debug)]
pub enum BlockSelector {
    /// A block with results of at least this height: the latest signed one if that is recent.
    MinHeight(Height),
    /// The block that orders this nonce.
    Nonce(Nonce),
    /// The newest block with results, once all of these requests have one.
    Results(Vec<RequestId>),
}

/// What a read needs of its block, apart from the signature.
pub(crate) struct Pin {
    pub receipts: PinnedReceipts,
    pub nonce_proof: Option<NonceProof>,
}

pub(crate) struct ReadState {
    ids: Vec<ReceiptId>,
    selector: BlockSelector,
    started_at_unix_ms: u64,
    /// Holds `None` if this operator cannot prove the selected block.
    pub pin: OnceLock<Option<Pin>>,
}

impl ReadState {
    fn is_due(&self, ledger: &LedgerReader) -> bool {
        match &self.selector {
            BlockSelector::MinHeight(height) => ledger.get_provable_height() >= Some(*height),
            // The last request usually has its result last.
            BlockSelector::Results(ids) => {
                (ids.iter().rev()).all(|id| ledger.find_result_height(id).is_some())
            }
            BlockSelector::Nonce(_) => false,
        }
    }

    fn set_pin(&self, receipts: Option<PinnedReceipts>, nonce_proof: Option<NonceProof>) {
        self.pin.get_or_init(|| {
            receipts.map(|receipts| Pin {
                receipts,
                nonce_proof,
            })
        });
    }

    fn count_receipts(&self) -> usize {
        self.ids.len().max(1)
    }
}

/// The reads of one nonce request, in the order of their nonces in `tree`.
struct NonceBatch {
    request_id: RequestId,
    key: PublicKey,
    tree: NonceTree,
    reads: Vec<Weak<ReadState>>,
}

impl NonceBatch {
    /// Pins the reads and returns true if the request has a result.
    fn try_pin_reads(&self, ledger: &LedgerReader) -> bool {
        let Some(result) = ledger.build_acknowledgment(&self.request_id, BlsSignature::default())
        else {
            return false;
        };
        for (index, read) in self.reads.iter().enumerate() {
            let Some(read) = read.upgrade() else { continue };
            let receipts = ledger.pin_receipts(&read.ids, None);
            let nonce_proof = NonceProof {
                siblings: self.tree.list_siblings(index),
                key: self.key,
                result: result.result,
                index: result.index,
                path: result.path.clone(),
            };
            // The nonce and the state must be of one block.
            let receipts = receipts.filter(|receipts| receipts.block == result.block);
            read.set_pin(receipts, Some(nonce_proof));
        }
        true
    }
}

#[derive(Default)]
struct Queues {
    /// The reads without a nonce, oldest first.
    waiting: Vec<Weak<ReadState>>,
    /// The reads whose nonce is in no request yet, oldest first.
    unordered: VecDeque<(Nonce, Weak<ReadState>)>,
    batches: Vec<NonceBatch>,
    next_request_ms: u64,
}

/// The reads that are not pinned yet. A read that its caller has dropped is skipped.
#[derive(Default)]
pub(crate) struct BlockReads {
    queues: Mutex<Queues>,
    /// Whether `pin_due_reads` may have work.
    has_due_reads: AtomicBool,
    /// That of the latest block whose signature the frontend has.
    pub signed_height: AtomicU64,
}

impl BlockReads {
    fn build_preference(&self, read: &ReadState) -> Option<BlockPreference> {
        let BlockSelector::MinHeight(min_height) = read.selector else {
            return None;
        };
        Some(BlockPreference {
            min_height,
            min_timestamp_ms: (read.started_at_unix_ms + MIN_REMAINING_AGE_MS)
                .saturating_sub(MAX_BLOCK_AGE_MS),
            signed_height: Height(self.signed_height.load(SeqCst)),
        })
    }

    /// Starts a read of `ids`. It does not wait for the state in execution.
    pub fn start_read(
        &self,
        ledger: &LedgerReader,
        ids: Vec<ReceiptId>,
        selector: BlockSelector,
        now_unix_ms: u64,
    ) -> Arc<ReadState> {
        let read = Arc::new(ReadState {
            ids,
            selector,
            started_at_unix_ms: now_unix_ms,
            pin: OnceLock::new(),
        });
        if let BlockSelector::Nonce(nonce) = read.selector {
            let unordered = &mut self.queues.lock().unordered;
            while (unordered.pop_front_if(|(_, read)| read.strong_count() == 0)).is_some() {}
            unordered.push_back((nonce, Arc::downgrade(&read)));
            return read;
        }
        // The read is queued before its check, so a block that ends in between finds it.
        self.queues.lock().waiting.push(Arc::downgrade(&read));
        if read.is_due(ledger) {
            match ledger.try_pin_receipts(&read.ids, self.build_preference(&read)) {
                None => self.has_due_reads.store(true, SeqCst),
                receipts => read.set_pin(receipts, None),
            }
        }
        read
    }

    /// Aggregates the waiting nonces, and returns the request that `sign_root` builds of their root.
    pub fn take_nonce_request(
        &self,
        now_ms: u64,
        sign_root: impl FnOnce(Nonce) -> (RequestId, PublicKey, Vec<u8>),
    ) -> Option<Vec<u8>> {
        let (mut queues, mut receipt_count) = (self.queues.lock(), 0);
        let (mut nonces, mut reads) = (Vec::new(), Vec::new());
        while now_ms >= queues.next_request_ms
            && receipt_count < MAX_PINNED_RECEIPTS
            && let Some((nonce, read)) = queues.unordered.pop_front()
        {
            if let Some(state) = read.upgrade() {
                receipt_count += state.count_receipts();
                nonces.push(nonce);
                reads.push(read);
            }
        }
        if nonces.is_empty() {
            return None;
        }
        queues.next_request_ms = now_ms + MIN_NONCE_INTERVAL_MS;
        drop(queues);
        let tree = NonceTree::new(nonces);
        let (request_id, key, request) = sign_root(tree.get_root());
        self.queues.lock().batches.push(NonceBatch {
            request_id,
            key,
            tree,
            reads,
        });
        Some(request)
    }

    /// Call it after each block, and `pin_due_reads` before the next one.
    pub fn record_block(&self) {
        let queues = self.queues.lock();
        if !queues.waiting.is_empty() || !queues.batches.is_empty() {
            self.has_due_reads.store(true, SeqCst);
        }
    }

    pub fn has_due_reads(&self) -> bool {
        self.has_due_reads.load(SeqCst)
    }

    /// Pins the reads whose block has executed, and returns whether there were any. No block may be in
    /// execution.
    pub fn pin_due_reads(&self, ledger: &LedgerReader) -> bool {
        if !self.has_due_reads.swap(false, SeqCst) {
            return false;
        }
        let (mut waiting, mut batches) = {
            let Queues {
                waiting, batches, ..
            } = &mut *self.queues.lock();
            (std::mem::take(waiting), std::mem::take(batches))
        };
        let batch_count = batches.len();
        batches.retain(|batch| {
            batch.reads.iter().any(|read| read.strong_count() > 0) && !batch.try_pin_reads(ledger)
        });
        let mut receipt_count = 0;
        waiting.retain(|read| {
            let Some(read) = read.upgrade().filter(|read| read.pin.get().is_none()) else {
                return false;
            };
            if receipt_count >= MAX_PINNED_RECEIPTS || !read.is_due(ledger) {
                return true;
            }
            receipt_count += read.count_receipts();
            let preference = self.build_preference(&read);
            read.set_pin(ledger.pin_receipts(&read.ids, preference), None);
            false
        });
        (self.has_due_reads).fetch_or(receipt_count >= MAX_PINNED_RECEIPTS, SeqCst);
        let has_pinned = receipt_count > 0 || batches.len() < batch_count;
        let queues = &mut *self.queues.lock();
        queues.waiting.splice(..0, waiting);
        queues.batches.append(&mut batches);
        has_pinned
    }
}
