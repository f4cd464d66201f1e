//! The threads that run a core's jobs: one named pool for each `Queue`.

use std::{collections::VecDeque, io, sync::Arc, thread, time::Instant};

use parking_lot::{Condvar, Mutex};
use prometheus_client::{
    metrics::{
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Registry, Unit},
};
use vidalia_types::{Job, Queue};

/// The niceness of `Verify` and `Secrets` threads, of which some are always runnable on a saturated machine.
/// A vote passes through the core and the log several times, and would wait for them each time. `Execute`
/// keeps its priority: a slow machine then delays the next block, instead of every signature.
const WORKER_NICENESS: i32 = 4;
/// The niceness of `Background`, `Transfer` and `Archive` threads: a tenth of a worker's CPU share.
const BACKGROUND_NICENESS: i32 = WORKER_NICENESS + 10;

type JobHistograms = Family<[(&'static str, &'static str); 1], Histogram, fn() -> Histogram>;

/// Returns a histogram of durations in seconds, from 50 microseconds to 52 seconds.
pub fn create_duration_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_05, 4.0, 11))
}

/// A job and the time of its submission.
type QueuedJob<T> = (Job<T>, Instant);

/// Jobs that wait for a thread. A core bounds the number of jobs that it has outstanding.
struct JobQueue<T> {
    /// `None` once the pool has stopped.
    jobs: Mutex<Option<VecDeque<QueuedJob<T>>>>,
    has_job: Condvar,
}

impl<T> JobQueue<T> {
    /// Blocks without spinning until there is a job; returns `None` once the pool has stopped.
    fn take_job(&self) -> Option<QueuedJob<T>> {
        let mut jobs = self.jobs.lock();
        loop {
            match jobs.as_mut()?.pop_front() {
                Some(job) => return Some(job),
                None => self.has_job.wait(&mut jobs),
            }
        }
    }
}

/// All pools. Dropping it discards the jobs that have not started.
pub struct JobPools<T> {
    queues: Vec<(Queue, Arc<JobQueue<T>>)>,
}

impl<T: 'static> JobPools<T> {
    /// Starts pools sized for `cpu_count` cores, which pass each result to `handle_result`.
    pub fn start(
        cpu_count: usize,
        registry: &mut Registry,
        handle_result: impl Fn(T) + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let [waits, durations] = [
            ("job_wait", "Time from the submission of a job to its start"),
            ("job_duration", "Time from the start of a job to its end"),
        ]
        .map(|(name, help)| {
            let family = JobHistograms::new_with_constructor(create_duration_histogram);
            registry.register_with_unit(name, help, Unit::Seconds, family.clone());
            family
        });
        let run_job = move |job: Job<T>, submitted_at: Instant| {
            let (labels, started_at) = ([("job", job.name)], Instant::now());
            handle_result(job.run());
            let (wait, duration) = (started_at - submitted_at, started_at.elapsed());
            (durations.get_or_create(&labels)).observe(duration.as_secs_f64());
            waits.get_or_create(&labels).observe(wait.as_secs_f64());
            let (wait_us, duration_us) = (wait.as_micros(), duration.as_micros());
            tracing::trace!(target: "stage", name = %labels[0].1, wait_us, duration_us, "job");
        };
        let mut pools = Self { queues: Vec::new() };
        for (queue, name, thread_count) in [
            (Queue::Verify, "verify", cpu_count),
            (Queue::Log, "log", 1),
            (Queue::SignedBlock, "signed-block", 1),
            (Queue::Secrets, "secrets", 1),
            (Queue::Escrow, "escrow", 1),
            (Queue::Execute, "execute", 1),
            (Queue::Transfer, "transfer", cpu_count.clamp(2, 24)),
            // With two threads, a snapshot does not hold up a resharing.
            (Queue::Background, "background", cpu_count.clamp(2, 8)),
            (Queue::Archive, "archive-read", cpu_count.clamp(2, 8)),
        ] {
            let jobs = Arc::new(JobQueue {
                jobs: Mutex::new(Some(VecDeque::new())),
                has_job: Condvar::new(),
            });
            pools.queues.push((queue, jobs.clone()));
            for _ in 0..thread_count {
                let (jobs, run_job) = (jobs.clone(), run_job.clone());
                thread::Builder::new()
                    .name(name.to_owned())
                    .spawn(move || {
                        match queue {
                            Queue::Background | Queue::Transfer | Queue::Archive => {
                                lower_thread_priority()
                            }
                            Queue::Verify | Queue::Secrets | Queue::Escrow => {
                                add_niceness(WORKER_NICENESS)
                            }
                            Queue::Log | Queue::SignedBlock | Queue::Execute => {}
                        }
                        while let Some((job, submitted_at)) = jobs.take_job() {
                            run_job(job, submitted_at);
                        }
                    })?;
            }
        }
        Ok(pools)
    }

    pub fn submit_job(&self, job: Job<T>) {
        let entry = self.queues.iter().find(|(queue, _)| *queue == job.queue);
        let (_, queue) = entry.expect("every Queue has a pool");
        if let Some(jobs) = queue.jobs.lock().as_mut() {
            jobs.push_back((job, Instant::now()));
        }
        queue.has_job.notify_one();
    }
}

impl<T> Drop for JobPools<T> {
    fn drop(&mut self) {
        for (_, queue) in &self.queues {
            queue.jobs.lock().take();
            queue.has_job.notify_all();
        }
    }
}

/// Gives the calling thread the priority of background work.
pub fn lower_thread_priority() {
    add_niceness(BACKGROUND_NICENESS);
}

/// On Linux, niceness belongs to the calling thread and not to its process.
fn add_niceness(increment: i32) {
    if let Err(error) = rustix::process::nice(increment) {
        tracing::warn!(%error, increment, "cannot lower the priority of a thread");
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(20);

    fn start_pools() -> (JobPools<i32>, mpsc::Receiver<i32>) {
        let (sender, results) = mpsc::channel();
        let handle_result = move |result| sender.send(result).unwrap();
        (
            JobPools::start(4, &mut Registry::default(), handle_result).unwrap(),
            results,
        )
    }

    #[test]
    fn run_log_jobs_in_order_while_execution_is_blocked() {
        let (pools, results) = start_pools();
        let (release, released) = mpsc::channel();
        pools.submit_job(Job::new(Queue::Execute, "block", move || {
            released.recv().unwrap()
        }));
        for index in 0..500 {
            pools.submit_job(Job::new(Queue::Log, "append", move || index));
        }
        for expected in 0..500 {
            assert_eq!(results.recv_timeout(TIMEOUT), Ok(expected));
        }
        release.send(-1).unwrap();
        assert_eq!(results.recv_timeout(TIMEOUT), Ok(-1));
    }

    #[test]
    fn give_the_log_priority_over_workers_and_background_threads() {
        let (pools, results) = start_pools();
        let get_niceness = || rustix::process::nice(0).unwrap();
        let normal = get_niceness();
        for (queue, expected) in [
            (Queue::Background, (normal + BACKGROUND_NICENESS).min(19)),
            (Queue::Transfer, (normal + BACKGROUND_NICENESS).min(19)),
            (Queue::Verify, (normal + WORKER_NICENESS).min(19)),
            (Queue::Log, normal),
            (Queue::Execute, normal),
        ] {
            pools.submit_job(Job::new(queue, "niceness", get_niceness));
            assert_eq!(results.recv_timeout(TIMEOUT), Ok(expected));
        }
    }
}
