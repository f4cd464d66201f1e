//! Block proofs through a mirror. Concurrent reads share one call to an operator, and the root of
//! their nonces is the nonce of that call.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, oneshot},
    time::{Instant, sleep, timeout, timeout_at},
};
use vidalia_client::{BlockQuery, Client, ReadError, ThroughputWindow, WindowPermit};
use vidalia_node::{
    http::{ApiError, ApiResult, BlockProofSource, FairSemaphore},
    mirror_metrics::MirrorCounters,
};
use vidalia_replica::BlockSelector;
use vidalia_types::{
    Height, Nonce, ReceiptId,
    api::{ErrorCode, MAX_PROOF_RECEIPTS},
};
use vidalia_verify::{BlockProof, NonceTree, PagePaths};

/// Least time between two dispatches of calls that are not full. An idle mirror adds no delay.
const DISPATCH_INTERVAL: Duration = Duration::from_millis(5);
/// Reads within both limits share few calls, so the limit of connections bounds them.
const MAX_SMALL_READ_RECEIPTS: usize = MAX_PROOF_RECEIPTS / 16;
const MAX_HEIGHT_LEAD: u64 = 20;
/// The window of the receipts in larger reads. Without one, a link that is a fifth too slow lets over
/// half of all reads time out after using it. See `journal/decisions/block-proofs.md`.
const MIN_WINDOW_RECEIPTS: usize = 32 * MAX_PROOF_RECEIPTS;
const TARGET_READ_DURATION: Duration = Duration::from_millis(1_500);
/// Longest wait for that window. It covers its growth when a load starts.
const WINDOW_TIMEOUT: Duration = Duration::from_secs(1);

struct QueuedRead {
    ids: Vec<ReceiptId>,
    min_height: Height,
    nonce: Option<Nonce>,
    result: oneshot::Sender<ApiResult<BlockProof>>,
}

/// The reads that may share a call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ReadClass {
    Nonce,
    /// The mirror has seen a block of at least `min_height`.
    KnownHeight,
    /// This height may never come, so no other read waits for it.
    LaterHeight(Height),
}

#[derive(Default)]
struct Batch {
    reads: Vec<QueuedRead>,
    receipt_count: usize,
}

struct Shared {
    client: Client,
    counters: MirrorCounters,
    permits: FairSemaphore,
    window: ThroughputWindow,
    /// One read of each client address waits for `window`, so that the addresses take turns.
    window_turns: FairSemaphore,
    batches: Mutex<BTreeMap<ReadClass, Batch>>,
    has_batch: Notify,
    /// That of the last proof, and not the highest, because heights repeat after a declared loss.
    known_height: AtomicU64,
}

/// Serves only what its client has verified.
#[derive(Clone)]
pub struct BlockMirror(Arc<Shared>);

impl BlockMirror {
    /// Spawns a task. Each read of a height far above the known one holds one of `permits`.
    pub fn start(client: Client, counters: MirrorCounters, permits: FairSemaphore) -> Self {
        let mirror = Self(Arc::new(Shared {
            client,
            counters,
            permits,
            window: ThroughputWindow::new(MIN_WINDOW_RECEIPTS, TARGET_READ_DURATION),
            window_turns: FairSemaphore::new(Semaphore::MAX_PERMITS, 1),
            batches: Mutex::default(),
            has_batch: Notify::new(),
            known_height: AtomicU64::new(0),
        }));
        tokio::spawn(mirror.clone().dispatch_batches());
        mirror
    }

    async fn dispatch_batches(self) {
        loop {
            self.0.has_batch.notified().await;
            let batches = std::mem::take(&mut *self.0.batches.lock());
            batches
                .into_values()
                .for_each(|batch| self.spawn_call(batch));
            sleep(DISPATCH_INTERVAL).await;
        }
    }

    /// Waits for room in the window, and refuses the read after `WINDOW_TIMEOUT`.
    async fn enter_window(&self, receipt_count: usize) -> ApiResult<WindowPermit> {
        let acquire_permit = async {
            let _turn = self.0.window_turns.acquire_permit().await?;
            Ok(self.0.window.acquire_permit(receipt_count).await)
        };
        timeout(WINDOW_TIMEOUT, acquire_permit).await.map_err(|_| {
            let message =
                format!("the mirror had no capacity for this read within {WINDOW_TIMEOUT:?}");
            ApiError::new(ErrorCode::Overloaded, message)
        })?
    }

    fn queue_read(&self, read: QueuedRead) {
        let class = match read.nonce {
            Some(_) => ReadClass::Nonce,
            None if read.min_height.0 <= self.0.known_height.load(Relaxed) => {
                ReadClass::KnownHeight
            }
            None => ReadClass::LaterHeight(read.min_height),
        };
        let (receipt_count, mut batches) = (read.ids.len().max(1), self.0.batches.lock());
        let batch = batches.entry(class).or_default();
        if batch.receipt_count + receipt_count > MAX_PROOF_RECEIPTS {
            self.spawn_call(std::mem::take(batch));
        }
        batch.receipt_count += receipt_count;
        batch.reads.push(read);
        if batch.receipt_count == MAX_PROOF_RECEIPTS {
            batches
                .remove(&class)
                .into_iter()
                .for_each(|batch| self.spawn_call(batch));
        } else {
            self.0.has_batch.notify_one();
        }
    }

    fn spawn_call(&self, batch: Batch) {
        tokio::spawn(self.clone().answer_reads(batch.reads));
    }

    /// Answers `reads`, which are of one class, with one call. It ends when all of them have left.
    async fn answer_reads(self, mut reads: Vec<QueuedRead>) {
        let ids = Vec::from_iter(reads.iter().flat_map(|read| &read.ids).copied());
        let nonces = Option::<Vec<_>>::from_iter(reads.iter().map(|read| read.nonce));
        let tree = nonces.map(NonceTree::new);
        let min_height = reads.iter().map(|read| read.min_height).max();
        let query = match &tree {
            Some(tree) => BlockQuery::Nonce(tree.get_root()),
            None => BlockQuery::MinHeight(min_height.unwrap_or_default()),
        };
        self.0.counters.upstream_reads.inc();
        let result = tokio::select! {
            result = self.0.client.prove_existing_receipts(&ids, query) => result,
            _ = join_all(reads.iter_mut().map(|read| read.result.closed())) => return,
        };
        let mut proof = match result {
            Ok(verified) => verified.proof,
            Err(error) => return self.report_failure(reads, error),
        };
        self.0.known_height.store(proof.state.height.0, Relaxed);
        proof.nonce_proof.take_if(|_| tree.is_none());
        if let [_] = reads[..] {
            reads.remove(0).result.send(Ok(proof)).ok();
            return;
        }
        let paths = PagePaths::from_pages(&proof.state, std::mem::take(&mut proof.pages));
        for (index, read) in reads.into_iter().enumerate() {
            let mut proof = proof.clone();
            proof.pages = Vec::from_iter(paths.select_page(&proof.state, &read.ids));
            if let Some((nonce_proof, tree)) = proof.nonce_proof.as_mut().zip(tree.as_ref()) {
                nonce_proof.siblings.splice(..0, tree.list_siblings(index));
            }
            read.result.send(Ok(proof)).ok();
        }
    }

    fn report_failure(&self, reads: Vec<QueuedRead>, error: ReadError) {
        self.0.counters.upstream_failures.inc();
        let error = match error {
            ReadError::Refused(error) => ApiError(error),
            error => ApiError::new(ErrorCode::NotReady, error),
        };
        for read in reads {
            read.result.send(Err(error.clone())).ok();
        }
    }
}

impl BlockProofSource for BlockMirror {
    async fn start_block_read(
        self,
        ids: Vec<ReceiptId>,
        selector: BlockSelector,
        deadline: Instant,
    ) -> ApiResult<impl Future<Output = ApiResult<BlockProof>> + Send + 'static> {
        let (min_height, nonce) = match selector {
            BlockSelector::MinHeight(height) => (height, None),
            BlockSelector::Nonce(nonce) => (Height(0), Some(nonce)),
            BlockSelector::Results(_) => unreachable!("a mirror takes no submission"),
        };
        self.0.counters.proof_reads.inc();
        let max_height = self.0.known_height.load(Relaxed) + MAX_HEIGHT_LEAD;
        let is_large = ids.len() > MAX_SMALL_READ_RECEIPTS;
        // Reads of a height that may never come must not fill the window.
        let window_permit = match is_large && min_height.0 <= max_height {
            true => Some(self.enter_window(ids.len()).await?),
            false => None,
        };
        let permit = match min_height.0 > max_height {
            true => Some(self.0.permits.acquire_permit().await?),
            false => None,
        };
        let (result, receiver) = oneshot::channel();
        self.queue_read(QueuedRead {
            ids,
            min_height,
            nonce,
            result,
        });
        Ok(async move {
            let (result, _permit) = (timeout_at(deadline, receiver).await, permit);
            let message = "the operators have signed no such block within wait_ms";
            let result = result.ok().and_then(Result::ok);
            if let (Some(permit), Some(Ok(_))) = (window_permit, &result) {
                permit.finish_transfer();
            }
            result.unwrap_or_else(|| Err(ApiError::new(ErrorCode::NotSigned, message)))
        })
    }
}
