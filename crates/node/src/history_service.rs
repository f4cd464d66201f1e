//! The low-priority threads that maintain the history index and answer history queries.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use vidalia_history::{HistoryError, HistoryIndex, HistoryResult, IndexSettings};
use vidalia_replica::Frontend;
use vidalia_storage::{AccessMonitor, FileSystem};
use vidalia_types::api::ErrorCode;

use crate::{
    api::read_pool::READ_TIMEOUT,
    config::QueriesConfig,
    http::{ApiError, ApiResult, FairSemaphore, charge_read},
    jobs::lower_thread_priority,
};

const QUERY_THREAD_COUNT: usize = 2;
/// Queries that the threads run or have queued, in all and for one client address.
const MAX_QUERIES: usize = 64;
const MAX_ADDRESS_QUERIES: usize = 2 * QUERY_THREAD_COUNT;
/// A typical query costs as much as this many proofs. Low priority limits the rest of a long one.
const QUERY_COST: usize = 8;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// The longest pause of the index on a saturated operator, and the interval at which its end is checked.
const MAX_DEFERRAL: Duration = Duration::from_secs(30);
const DEFERRAL_STEP: Duration = Duration::from_millis(100);
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// How long, and at what interval, a query is repeated while the index is behind or a file is
/// under repair.
pub(crate) const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(4);
pub(crate) const CATCH_UP_INTERVAL: Duration = Duration::from_millis(100);

/// An indexing thread starts when this is set.
pub(crate) type StartSignal = Arc<OnceLock<()>>;

/// Runs `maintain` on a low-priority thread: at once, or on the signal with `index_on_demand`.
pub(crate) fn spawn_indexer(
    name: &str,
    config: &QueriesConfig,
    maintain: impl FnOnce() + Send + 'static,
) -> io::Result<StartSignal> {
    let start_signal = StartSignal::default();
    if !config.index_on_demand {
        start_signal.set(()).ok();
    }
    let receiver = start_signal.clone();
    thread::Builder::new()
        .name(name.to_owned())
        .spawn(move || {
            receiver.wait();
            lower_thread_priority();
            maintain();
        })?;
    Ok(start_signal)
}

pub struct HistoryService {
    start_signal: StartSignal,
    frontend: Frontend,
    index: Option<Arc<HistoryIndex>>,
    /// Set by each query of the index, which ends a deferral.
    has_query: Arc<AtomicBool>,
    threads: ThreadPool,
    disk_accesses: AccessMonitor,
    permits: FairSemaphore,
}

impl From<HistoryError> for ApiError {
    fn from(error: HistoryError) -> Self {
        match error {
            HistoryError::Pruned(_) | HistoryError::Ambiguous(_) => {
                Self::new(ErrorCode::PeriodExpired, error)
            }
            HistoryError::Unindexed(_) => Self::new(ErrorCode::Disabled, error),
            HistoryError::Behind(_)
            | HistoryError::Damaged(_)
            | HistoryError::Repairing(_)
            | HistoryError::Unavailable(_) => Self::new(ErrorCode::NotReady, error),
            HistoryError::Storage(_) => Self::from_internal(error),
        }
    }
}

impl HistoryService {
    /// Starts the threads, which run until the process ends. The index is kept in `directory`.
    pub fn start(
        frontend: Frontend,
        directory: Arc<dyn FileSystem>,
        config: &QueriesConfig,
    ) -> io::Result<Self> {
        let settings = IndexSettings::new(
            config
                .history_index_mib
                .unwrap_or(u64::MAX)
                .saturating_mul(1 << 20),
        );
        let index = (settings.max_bytes > 0)
            .then(|| HistoryIndex::open(frontend.get_log(), directory, settings).map(Arc::new));
        let index = index.transpose().map_err(io::Error::other)?;
        let has_query = Arc::<AtomicBool>::default();
        let (maintained, query_flag, core) = (index.clone(), has_query.clone(), frontend.clone());
        let disk_accesses = AccessMonitor::default();
        let (index_accesses, query_accesses) = (disk_accesses.clone(), disk_accesses.clone());
        let start_signal = spawn_indexer("index", config, move || {
            index_accesses.register_thread();
            if let Some(index) = maintained {
                maintain_index(&index, &query_flag, || core.is_saturated());
            }
        })?;
        let threads = ThreadPoolBuilder::new()
            .num_threads(QUERY_THREAD_COUNT)
            .thread_name(|_| "history".to_owned())
            .start_handler(move |_| {
                lower_thread_priority();
                query_accesses.register_thread();
            })
            .build()
            .map_err(io::Error::other)?;
        Ok(Self {
            start_signal,
            frontend,
            index,
            has_query,
            threads,
            disk_accesses,
            permits: FairSemaphore::new(MAX_QUERIES, MAX_ADDRESS_QUERIES),
        })
    }

    pub fn get_index(&self) -> ApiResult<Arc<HistoryIndex>> {
        self.start_signal.set(()).ok();
        self.has_query.store(true, Relaxed);
        (self.index.clone()).ok_or_else(|| {
            ApiError::new(
                ErrorCode::Disabled,
                "this operator has set queries.history_index_mib to 0",
            )
        })
    }

    /// A query may take long on a slow archive or a busy CPU, so only a hung disk ends it.
    pub async fn run_query<T: Send + 'static>(
        &self,
        query: impl FnOnce() -> HistoryResult<T> + Clone + Send + 'static,
    ) -> ApiResult<T> {
        tokio::select! {
            result = self.retry_query(query) => result,
            error = self.wait_for_disk_stall() => Err(error),
        }
    }

    async fn wait_for_disk_stall(&self) -> ApiError {
        loop {
            sleep(STALL_CHECK_INTERVAL).await;
            if (self.disk_accesses)
                .mark_stalls(READ_TIMEOUT, || self.frontend.record_stalled_read())
            {
                let message = format!("a disk access has not returned within {READ_TIMEOUT:?}");
                return ApiError::new(ErrorCode::NotReady, message);
            }
        }
    }

    async fn retry_query<T: Send + 'static>(
        &self,
        query: impl FnOnce() -> HistoryResult<T> + Clone + Send + 'static,
    ) -> ApiResult<T> {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        loop {
            charge_read(QUERY_COST).await?;
            let permit = self.permits.acquire_permit().await?;
            let (frontend, query) = (self.frontend.clone(), query.clone());
            let (sender, receiver) = oneshot::channel();
            self.threads.spawn_fifo(move || {
                let _permit = permit;
                if !sender.is_closed() {
                    sender.send(run_on_log(&frontend, query)).ok();
                }
            });
            match receiver.await.map_err(ApiError::from_internal)? {
                Err(HistoryError::Behind(_) | HistoryError::Damaged(_))
                    if Instant::now() < deadline =>
                {
                    sleep(CATCH_UP_INTERVAL).await
                }
                result => return Ok(result?),
            }
        }
    }
}

/// Runs `query`. Queries do not cross a gap of the log, so damage or an unfinished backfill makes
/// all older history look pruned.
fn run_on_log<T>(
    frontend: &Frontend,
    query: impl FnOnce() -> HistoryResult<T>,
) -> HistoryResult<T> {
    // The query can find damage, and a repair can end while it runs.
    let was_repairing = frontend.is_repairing_history();
    query().map_err(|error| match error {
        HistoryError::Pruned(height) | HistoryError::Ambiguous(height)
            if was_repairing || frontend.is_repairing_history() =>
        {
            HistoryError::Repairing(height)
        }
        error => error,
    })
}

/// Sleeps while `is_saturated` returns true, until `deadline` at the latest. A query clears that.
fn defer_maintenance(
    deadline: &mut Option<std::time::Instant>,
    has_query: &AtomicBool,
    is_saturated: impl Fn() -> bool,
) {
    loop {
        deadline
            .take_if(|time| has_query.swap(false, Relaxed) || std::time::Instant::now() >= *time);
        if deadline.is_none() || !is_saturated() {
            return;
        }
        thread::sleep(DEFERRAL_STEP);
    }
}

/// The index is derived data, so its errors never end the process. It pauses only within
/// `MAX_DEFERRAL` of being current, which bounds how far it falls behind.
fn maintain_index(index: &HistoryIndex, has_query: &AtomicBool, is_saturated: impl Fn() -> bool) {
    let mut deadline = None;
    loop {
        defer_maintenance(&mut deadline, has_query, &is_saturated);
        match index.run_maintenance() {
            Ok(false) => {}
            Ok(true) => {
                deadline = Some(std::time::Instant::now() + MAX_DEFERRAL);
                thread::sleep(MAINTENANCE_INTERVAL);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot update the history index");
                thread::sleep(RETRY_INTERVAL);
            }
        }
    }
}

#[cfg(test)]
mod tests;
