//! The threads for reads, which may wait for the disk or for the block in execution.

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    sync::Semaphore,
    time::timeout,
};
use vidalia_types::api::ErrorCode;

use crate::http::{ApiError, ApiResult, wait_for_read_refusal};

const THREADS_PER_CORE: usize = 2;
const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(3_600);
/// Reads that the threads have taken, which run even if their clients leave.
const STARTED_READS_PER_CORE: usize = 32;
/// The read budget keeps this wait short, unless the disk stalls.
const START_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub struct ReadPool {
    threads: Handle,
    permits: Arc<Semaphore>,
}

impl ReadPool {
    /// The pool lasts until the process ends. Its threads have normal priority, because they hold
    /// locks for which execution waits.
    pub fn start(cpu_count: usize) -> io::Result<Self> {
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(THREADS_PER_CORE * cpu_count)
            .thread_keep_alive(THREAD_IDLE_TIMEOUT)
            .thread_name("read")
            .build()?;
        Ok(Self {
            threads: Box::leak(Box::new(runtime)).handle().clone(),
            permits: Arc::new(Semaphore::new(STARTED_READS_PER_CORE * cpu_count)),
        })
    }

    /// Runs `read` for up to `READ_TIMEOUT`. After that, it keeps the result of `record_stall` until
    /// `read` returns.
    pub async fn run_timed_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
        record_stall: impl FnOnce() -> Arc<()>,
    ) -> ApiResult<T> {
        let stall = Arc::new(OnceLock::new());
        let stall_of_read = stall.clone();
        let task = self.run_read(move || {
            let _stall = stall_of_read;
            read()
        });
        timeout(READ_TIMEOUT, task).await.map_err(|_| {
            stall.get_or_init(record_stall);
            let message = format!("a read has not returned within {READ_TIMEOUT:?}");
            ApiError::new(ErrorCode::NotReady, message)
        })?
    }

    async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> ApiResult<T> {
        // Either a thread takes the read, or its caller withdraws it.
        let unstarted = Arc::new(Mutex::new(Some(read)));
        let run_task = async {
            let permit = timeout(START_TIMEOUT, self.permits.clone().acquire_owned()).await;
            let permit = permit.map_err(|_| {
                ApiError::new(ErrorCode::Overloaded, "too many reads are in progress")
            })?;
            let unstarted = unstarted.clone();
            let task = self.threads.spawn_blocking(move || {
                let (_permit, read) = (permit, unstarted.lock().take());
                read.map(|read| read())
            });
            let result = task.await.map_err(ApiError::from_internal)?;
            Ok(result.expect("a withdrawn read is not awaited"))
        };
        let withdraw_read = async {
            let error = wait_for_read_refusal().await;
            unstarted.lock().take().map(|_| error)
        };
        tokio::select! {
            biased;
            result = run_task => result,
            Some(error) = withdraw_read => Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use axum::{Router, body::Body, http::Request, routing::get};
    use futures_util::FutureExt;
    use tower::ServiceExt;

    use super::*;
    use crate::http::apply_read_budget;

    #[tokio::test(start_paused = true)]
    async fn fail_hung_read_and_keep_its_stall_until_it_returns() {
        let (pool, stall) = (ReadPool::start(1).unwrap(), Arc::new(()));
        let (release, released) = std::sync::mpsc::channel::<()>();
        let read = pool.run_timed_read(move || released.recv(), || stall.clone());
        let result = (timeout(2 * READ_TIMEOUT, read).await).expect("the read has no timeout");
        assert_eq!(result.unwrap_err().0.code, ErrorCode::NotReady);
        assert_eq!(Arc::strong_count(&stall), 2);
        drop(release);
        drop(
            pool.permits
                .acquire_many(STARTED_READS_PER_CORE as u32)
                .await,
        );
        assert_eq!(Arc::strong_count(&stall), 1);
    }

    #[tokio::test]
    async fn refuse_only_the_read_that_finds_every_thread_blocked() {
        let (pool, lock) = (
            Arc::new(ReadPool::start(1).unwrap()),
            Arc::new(tokio::sync::RwLock::new(())),
        );
        let guard = lock.clone().write_owned().await;
        let (started, mut starts) = tokio::sync::mpsc::unbounded_channel();
        let handle_call = async move || {
            let read = move || (started.send(()), drop(lock.blocking_read()));
            pool.run_read(read).await.map(drop)
        };
        let router = apply_read_budget(Router::new().route("/", get(handle_call)), 1);
        let start_call = || tokio::spawn(router.clone().oneshot(Request::new(Body::empty())));
        let blocked = [(); THREADS_PER_CORE].map(|()| start_call());
        for _ in &blocked {
            starts.recv().await;
        }
        assert_eq!(start_call().await.unwrap().unwrap().status(), 429);
        drop(guard);
        for call in blocked {
            assert_eq!(call.await.unwrap().unwrap().status(), 200);
        }
        drop(router);
        assert_eq!(starts.recv().await, None, "the refused read has run");
    }

    #[tokio::test(start_paused = true)]
    async fn queue_read_while_the_pool_is_full_and_refuse_it_after_the_timeout() {
        let pool = ReadPool::start(1).unwrap();
        let lock = Arc::new(tokio::sync::RwLock::new(()));
        let guard = lock.write().await;
        // Each of these reads keeps its permit although its caller has left.
        for _ in 0..STARTED_READS_PER_CORE {
            let lock = lock.clone();
            let read = pool.run_read(move || drop(lock.blocking_read()));
            assert!(read.now_or_never().is_none());
        }
        let refusal = timeout(2 * START_TIMEOUT, pool.run_read(|| ()))
            .await
            .unwrap();
        assert_eq!(refusal.unwrap_err().0.code, ErrorCode::Overloaded);
        let mut queued = pin!(pool.run_read(|| ()));
        assert!(queued.as_mut().now_or_never().is_none());
        drop(guard);
        // The paused clock would reach `START_TIMEOUT` before the threads release a permit.
        while pool.permits.available_permits() == 0 {
            std::thread::yield_now();
        }
        queued.await.unwrap();
    }
}
