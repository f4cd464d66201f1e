//! The threads of one process, which share its CPU time by their weights.

use std::collections::{BTreeMap, VecDeque};

use vidalia_types::Queue;

const CORE_MILLICORES: u64 = 1_000;
/// The weight of a thread with the normal priority.
const NORMAL_WEIGHT: u64 = 100;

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
    /// The share in the current step of `run_until`.
    millicores: u64,
    result: Option<T>,
}

/// Each task may have a result `T`, which becomes available when the task ends.
pub struct Cpu<T> {
    pub millicores: u64,
    /// See `Hardware::worker_weight_percent`.
    worker_weight: u64,
    /// Threads of other processes that always run.
    pub competing_thread_count: u64,
    running: Vec<Task<T>>,
    waiting: BTreeMap<ThreadPool, VecDeque<Task<T>>>,
    results: Vec<T>,
    now_ns: u64,
    pub used_ns: u64,
}

impl<T> Cpu<T> {
    pub fn new(millicores: u64, worker_weight: u64) -> Self {
        Self {
            millicores,
            worker_weight,
            competing_thread_count: 0,
            running: Vec::new(),
            waiting: BTreeMap::new(),
            results: Vec::new(),
            now_ns: 0,
            used_ns: 0,
        }
    }

    fn get_weight(&self, pool: ThreadPool) -> u64 {
        match pool {
            _ if self.worker_weight == NORMAL_WEIGHT => NORMAL_WEIGHT,
            ThreadPool::Jobs(Queue::Verify) => self.worker_weight,
            ThreadPool::Jobs(Queue::Background | Queue::Transfer) => self.worker_weight / 10,
            _ => NORMAL_WEIGHT,
        }
    }

    /// Returns the share of a running thread of `pool`. What a heavier thread cannot use, because
    /// it runs on one core, goes to the others.
    pub fn get_thread_millicores(&self, pool: ThreadPool) -> u64 {
        let own_weight = self.get_weight(pool);
        let weights = self.running.iter().map(|task| self.get_weight(task.pool));
        let mut total_weight =
            weights.clone().sum::<u64>() + self.competing_thread_count * NORMAL_WEIGHT;
        let mut millicores = self.millicores;
        for weight in weights.filter(|weight| *weight > own_weight) {
            if millicores * weight / total_weight > CORE_MILLICORES {
                (millicores, total_weight) = (millicores - CORE_MILLICORES, total_weight - weight);
            }
        }
        (millicores * own_weight / total_weight.max(own_weight)).clamp(1, CORE_MILLICORES)
    }

    /// Returns when the next task ends, unless another one starts before.
    pub fn find_next_end_ns(&self) -> Option<u64> {
        let durations_ns = self.running.iter().map(|task| {
            (task.remaining_ns * CORE_MILLICORES).div_ceil(self.get_thread_millicores(task.pool))
        });
        Some(self.now_ns + durations_ns.min()?)
    }

    fn run_until(&mut self, now_ns: u64) {
        while self.now_ns < now_ns {
            let step_end_ns = self.find_next_end_ns().unwrap_or(now_ns).min(now_ns);
            let step_ns = step_end_ns - std::mem::replace(&mut self.now_ns, step_end_ns);
            for index in 0..self.running.len() {
                self.running[index].millicores =
                    self.get_thread_millicores(self.running[index].pool);
            }
            let mut index = 0;
            while let Some(task) = self.running.get_mut(index) {
                let served_ns = step_ns.saturating_mul(task.millicores) / CORE_MILLICORES;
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
            millicores: 0,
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
        let mut cpu = Cpu::new(1_000, NORMAL_WEIGHT);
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
        let mut cpu = Cpu::new(2_000, NORMAL_WEIGHT);
        cpu.submit_task(0, ThreadPool::Core, 100, Some(()));
        assert_eq!(cpu.find_next_end_ns(), Some(100));
        cpu.competing_thread_count = 19;
        assert_eq!(cpu.find_next_end_ns(), Some(1_000));
    }

    #[test]
    fn give_workers_what_the_core_cannot_use() {
        let (mut cpu, worker) = (Cpu::new(2_000, 25), ThreadPool::Jobs(Queue::Verify));
        for pool in [ThreadPool::Core, worker, worker] {
            cpu.submit_task(0, pool, 100, Some(()));
        }
        assert_eq!(cpu.get_thread_millicores(ThreadPool::Core), 1_000);
        assert_eq!(cpu.get_thread_millicores(worker), 500);
    }
}
