//! The threads of one process, which share its CPU time equally.

use std::collections::{BTreeMap, VecDeque};

use vidalia_types::Queue;

const CORE_MILLICORES: u64 = 1_000;

/// A pool of threads that run their tasks in the order of submission.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ThreadPool {
    Core,
    Http,
    Network,
    Jobs(Queue),
}

impl ThreadPool {
    /// Returns the size of the pool in a node on two cores.
    fn get_thread_count(self) -> usize {
        match self {
            Self::Jobs(Queue::Verify | Queue::Transfer | Queue::Background) => 2,
            _ => 1,
        }
    }
}

struct Task<T> {
    pool: ThreadPool,
    remaining_ns: u64,
    result: Option<T>,
}

/// Each task may have a result `T`, which becomes available when the task ends.
pub struct Cpu<T> {
    millicores: u64,
    /// Threads of other processes that always run.
    pub competing_thread_count: u64,
    running: Vec<Task<T>>,
    waiting: BTreeMap<ThreadPool, VecDeque<Task<T>>>,
    results: Vec<T>,
    now_ns: u64,
    pub used_ns: u64,
}

impl<T> Cpu<T> {
    pub fn new(millicores: u64) -> Self {
        Self {
            millicores,
            competing_thread_count: 0,
            running: Vec::new(),
            waiting: BTreeMap::new(),
            results: Vec::new(),
            now_ns: 0,
            used_ns: 0,
        }
    }

    /// Returns the share of each running thread.
    pub fn get_thread_millicores(&self) -> u64 {
        let thread_count = self.running.len() as u64 + self.competing_thread_count;
        (self.millicores / thread_count.max(1)).clamp(1, CORE_MILLICORES)
    }

    /// Returns when the next task ends, unless another one starts before.
    pub fn find_next_end_ns(&self) -> Option<u64> {
        let remaining_ns = self.running.iter().map(|task| task.remaining_ns).min()?;
        Some(self.now_ns + (remaining_ns * CORE_MILLICORES).div_ceil(self.get_thread_millicores()))
    }

    fn run_until(&mut self, now_ns: u64) {
        while self.now_ns < now_ns {
            let step_end_ns = self.find_next_end_ns().unwrap_or(now_ns).min(now_ns);
            let served_ns = (step_end_ns - self.now_ns)
                .saturating_mul(self.get_thread_millicores())
                / CORE_MILLICORES;
            self.now_ns = step_end_ns;
            let mut index = 0;
            while let Some(task) = self.running.get_mut(index) {
                self.used_ns += served_ns;
                task.remaining_ns = task.remaining_ns.saturating_sub(served_ns);
                if task.remaining_ns == 0 {
                    self.results.extend(task.result.take());
                    let queue = self.waiting.get_mut(&task.pool);
                    let Some(next) = queue.and_then(VecDeque::pop_front) else {
                        self.running.remove(index);
                        continue;
                    };
                    *task = next;
                }
                index += 1;
            }
        }
    }

    pub fn submit_task(&mut self, now_ns: u64, pool: ThreadPool, cost_ns: u64, result: Option<T>) {
        self.run_until(now_ns);
        let task = Task {
            pool,
            remaining_ns: cost_ns,
            result,
        };
        let running = self.running.iter().filter(|task| task.pool == pool);
        if running.count() < pool.get_thread_count() {
            self.running.push(task);
        } else {
            self.waiting.entry(pool).or_default().push_back(task);
        }
    }

    /// Returns the results of the tasks that have ended by `now_ns`.
    pub fn take_results(&mut self, now_ns: u64) -> Vec<T> {
        self.run_until(now_ns);
        std::mem::take(&mut self.results)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_one_core_among_pools_and_serialize_each_pool() {
        let mut cpu = Cpu::new(1_000);
        cpu.submit_task(0, ThreadPool::Core, 100, Some("first"));
        cpu.submit_task(0, ThreadPool::Core, 100, Some("second"));
        cpu.submit_task(0, ThreadPool::Http, 500, Some("other"));
        for (end_ns, expected) in [(200, "first"), (400, "second"), (700, "other")] {
            assert!(cpu.take_results(end_ns - 2).is_empty());
            assert_eq!(cpu.take_results(end_ns), [expected]);
        }
        assert_eq!(cpu.used_ns, 700);
    }

    #[test]
    fn limit_a_thread_to_one_core_and_to_its_share() {
        let mut cpu = Cpu::new(2_000);
        cpu.submit_task(0, ThreadPool::Core, 100, Some(()));
        assert_eq!(cpu.find_next_end_ns(), Some(100));
        cpu.competing_thread_count = 19;
        assert_eq!(cpu.find_next_end_ns(), Some(1_000));
    }
}
