//! The threads that answer reads, and the limits that keep reads from delaying the core.
//!
//! Proofs within a budget run at normal priority, so a saturated machine still proves a write
//! quickly. Further proofs run at low priority, on CPU time that the core leaves idle. A proof that
//! finds its queue full is refused at once. See `journal/read-path.md`.

use std::{io, num::NonZero, sync::Arc, time::Duration};

use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use tokio::{
    runtime::{Builder, Handle},
    sync::Semaphore,
};
use vidalia_types::api::ErrorCode;

use crate::{
    http::{ApiError, ApiResult},
    jobs::lower_thread_priority,
};

/// Proofs per second and core at normal priority: about a tenth of the CPU time.
const BUDGET_PROOFS_PER_CORE: u32 = 1_000;
/// Proofs per core that run or wait in one pool: about 100 ms of CPU time.
const QUEUED_PROOFS_PER_CORE: usize = 1_024;
/// Longest wait of a lookup for a full queue. Each write begins with one.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// Blocking threads with a bounded queue.
struct ReadPool {
    threads: Handle,
    permits: Arc<Semaphore>,
}

impl ReadPool {
    /// The pool lasts until the process ends. It has two threads per core, which wait for the disk.
    fn start(name: &str, cpu_count: usize, prepare_thread: fn()) -> io::Result<Self> {
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(2 * cpu_count)
            .thread_name(name)
            .on_thread_start(prepare_thread)
            .build()?;
        let threads = Box::leak(Box::new(runtime)).handle().clone();
        Ok(Self {
            threads,
            permits: Arc::new(Semaphore::new(QUEUED_PROOFS_PER_CORE * cpu_count)),
        })
    }
}

pub struct ReadScheduler {
    budget: DefaultDirectRateLimiter,
    normal_priority: ReadPool,
    low_priority: ReadPool,
}

impl ReadScheduler {
    pub fn start(cpu_count: usize) -> io::Result<Self> {
        let rate = NonZero::new(BUDGET_PROOFS_PER_CORE * cpu_count as u32);
        Self::start_with_budget(
            cpu_count,
            Quota::per_second(rate.expect("cpu_count is not 0")),
        )
    }

    fn start_with_budget(cpu_count: usize, budget: Quota) -> io::Result<Self> {
        Ok(Self {
            budget: RateLimiter::direct(budget),
            normal_priority: ReadPool::start("read", cpu_count, || {})?,
            low_priority: ReadPool::start("read-excess", cpu_count, lower_thread_priority)?,
        })
    }

    /// Runs `read`, which costs as much as `proof_count` proofs and may wait for the disk or for
    /// execution. A `proof_count` of 0, for the lookup of one record, needs no budget.
    pub async fn run_read<T: Send + 'static>(
        &self,
        proof_count: usize,
        read: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let cost = u32::try_from(proof_count).unwrap_or(u32::MAX);
        let pools: &[_] = match NonZero::new(cost).map(|cost| self.budget.check_n(cost)) {
            None | Some(Ok(Ok(()))) => &[&self.normal_priority, &self.low_priority],
            Some(_) => &[&self.low_priority],
        };
        let mut admitted = (pools.iter()).find_map(|pool| {
            let permit = pool.permits.clone().try_acquire_many_owned(cost.max(1));
            Some((*pool, permit.ok()?))
        });
        if admitted.is_none() && cost == 0 {
            let permit = self.normal_priority.permits.clone().acquire_owned();
            let permit = tokio::time::timeout(LOOKUP_TIMEOUT, permit).await;
            admitted = Some(&self.normal_priority).zip(permit.ok().and_then(Result::ok));
        }
        let (pool, permit) = admitted.ok_or_else(|| {
            ApiError::new(ErrorCode::Overloaded, "too many reads are in progress")
        })?;
        let task = pool.threads.spawn_blocking(move || {
            let _permit = permit;
            read()
        });
        task.await.map_err(ApiError::from_internal)?
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, sync::mpsc};

    use futures_util::FutureExt;

    use super::*;

    fn start_scheduler() -> ReadScheduler {
        ReadScheduler::start_with_budget(1, Quota::per_hour(NonZero::new(3).unwrap())).unwrap()
    }

    #[tokio::test]
    async fn lower_priority_of_proofs_beyond_budget() {
        let scheduler = start_scheduler();
        let describe_thread = || {
            let name = std::thread::current().name().unwrap().to_owned();
            Ok((name, rustix::process::nice(0).unwrap()))
        };
        let normal = rustix::process::nice(0).unwrap();
        for (proof_count, expected) in [
            (2, "read"),
            (2, "read-excess"),
            (1, "read"),
            (1, "read-excess"),
            (0, "read"),
        ] {
            let (name, niceness) = scheduler
                .run_read(proof_count, describe_thread)
                .await
                .unwrap();
            assert_eq!(name, expected);
            assert_eq!(niceness > normal, expected == "read-excess" && normal < 19);
        }
    }

    #[tokio::test]
    async fn use_low_priority_pool_while_lookups_fill_normal_one() {
        let scheduler = start_scheduler();
        let lock = Arc::new(tokio::sync::RwLock::new(()));
        let _guard = lock.write().await;
        for _ in 0..QUEUED_PROOFS_PER_CORE {
            let lock = lock.clone();
            let lookup = scheduler.run_read(0, move || {
                drop(lock.blocking_read());
                Ok(())
            });
            assert!(lookup.now_or_never().is_none());
        }
        for proof_count in [0, 1] {
            scheduler.run_read(proof_count, || Ok(())).await.unwrap();
        }
    }

    #[tokio::test]
    async fn queue_lookup_while_both_pools_are_full() {
        let scheduler = start_scheduler();
        let permits = [&scheduler.normal_priority, &scheduler.low_priority].map(|pool| {
            pool.permits
                .try_acquire_many(QUEUED_PROOFS_PER_CORE as u32)
                .unwrap()
        });
        let mut lookup = pin!(scheduler.run_read(0, || Ok(())));
        assert!(lookup.as_mut().now_or_never().is_none());
        drop(permits);
        lookup.await.unwrap();
    }

    #[tokio::test]
    async fn refuse_excess_proofs_and_serve_others_while_queue_is_full() {
        let scheduler = start_scheduler();
        let (release, released) = mpsc::channel::<()>();
        let wait_for_release = move || Ok(released.recv());
        let mut blocked = pin!(scheduler.run_read(QUEUED_PROOFS_PER_CORE, wait_for_release));
        assert!(blocked.as_mut().now_or_never().is_none());
        let refusal = scheduler.run_read(4, || Ok(())).now_or_never().unwrap();
        assert_eq!(refusal.unwrap_err().0.code, ErrorCode::Overloaded);
        for proof_count in [0, 1] {
            scheduler.run_read(proof_count, || Ok(())).await.unwrap();
        }
        release.send(()).unwrap();
        blocked.await.unwrap().unwrap();
        scheduler.run_read(4, || Ok(())).await.unwrap();
    }
}
