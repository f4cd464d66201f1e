//! The rate at which reads may start, in proofs per second: a token bucket that follows idle CPU time.
//!
//! Most of a small call's cost is outside this process, in the kernel, a proxy or a hypervisor, so
//! the input is the idle time of the cores and not the CPU time of the threads that read.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;
use vidalia_types::limits::PERIOD_MS;

/// The rate on a saturated machine, about a tenth of its CPU time. It is also the burst size.
pub const MIN_RATE_PER_CORE: f64 = 1_500.0;
/// Proofs of recent writes have a further bucket of `MIN_RATE_PER_CORE`. They all arrive with a
/// checkpoint, so it holds the income of a period.
const WRITER_BURST_PER_CORE: f64 = MIN_RATE_PER_CORE * (PERIOD_MS / 1_000) as f64;
/// Keeps the cheapest calls from saturating the HTTP threads, which submissions also need.
const MAX_RATE_PER_CORE: f64 = 20_000.0;
/// The fraction of the CPU time that reads leave idle.
const IDLE_FRACTION: f64 = 0.3;
/// Change of the rate for one spare core. A core builds over twice as many proofs, so the rate
/// converges without overshoot.
const RATE_STEP_PER_CORE: f64 = 5_000.0;
/// The kernel reports idle time in units of 10 ms.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Cumulative CPU times.
#[derive(Clone, Copy)]
pub struct CpuTimes {
    pub process: Duration,
    /// Of the cores that this process may use, if the system reports it.
    pub idle: Option<Duration>,
}

pub type CpuTimeReader = Box<dyn Fn() -> CpuTimes + Send>;

pub fn read_cpu_times() -> CpuTimes {
    let process = clock_gettime(ClockId::ProcessCPUTime);
    CpuTimes {
        process: Duration::try_from(process).unwrap_or_default(),
        idle: read_idle_time(),
    }
}

/// Threads with low priority yield to writes, so their time counts as idle. A wait for the disk does
/// not, so reads that saturate the disk are also limited.
#[cfg(target_os = "linux")]
fn read_idle_time() -> Option<Duration> {
    let cores = rustix::thread::sched_getaffinity(None).ok()?;
    let parse_idle_ticks = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        let index: usize = fields.next()?.parse().ok()?;
        // The fields are user, nice, system and idle time.
        let tick_count =
            fields.nth(1)?.parse::<u64>().ok()? + fields.nth(1)?.parse::<u64>().ok()?;
        (index < rustix::thread::CpuSet::MAX_CPU && cores.is_set(index)).then_some(tick_count)
    };
    let text = std::fs::read_to_string("/proc/stat").ok()?;
    let tick_count: u64 = text.lines().filter_map(parse_idle_ticks).sum();
    // Some sandboxes report only zeros.
    (tick_count > 0).then(|| Duration::from_millis(10 * tick_count))
}

#[cfg(not(target_os = "linux"))]
fn read_idle_time() -> Option<Duration> {
    None
}

pub struct ReadRate {
    cpu_count: f64,
    read_cpu_times: CpuTimeReader,
    rate: f64,
    /// Whether the last sample found no spare CPU time even at the minimum rate.
    pub is_saturated: bool,
    /// Negative after a read that cost more than the balance.
    balance: f64,
    writer_balance: f64,
    refilled_at: Instant,
    sample: (Instant, CpuTimes),
    cost_since_sample: f64,
}

impl ReadRate {
    pub fn new(cpu_count: usize, read_cpu_times: CpuTimeReader) -> Self {
        let (cpu_count, now) = (cpu_count as f64, Instant::now());
        Self {
            cpu_count,
            rate: MIN_RATE_PER_CORE * cpu_count,
            is_saturated: false,
            balance: MIN_RATE_PER_CORE * cpu_count,
            writer_balance: WRITER_BURST_PER_CORE * cpu_count,
            refilled_at: now,
            sample: (now, read_cpu_times()),
            cost_since_sample: 0.0,
            read_cpu_times,
        }
    }

    pub fn refill_balance(&mut self) {
        let now = Instant::now();
        let (seconds, min_rate) = (
            (now - self.refilled_at).as_secs_f64(),
            MIN_RATE_PER_CORE * self.cpu_count,
        );
        self.balance = (self.balance + self.rate * seconds).min(min_rate);
        self.writer_balance =
            (self.writer_balance + min_rate * seconds).min(WRITER_BURST_PER_CORE * self.cpu_count);
        self.refilled_at = now;
        if now - self.sample.0 >= SAMPLE_INTERVAL {
            self.adjust_rate(now);
        }
    }

    /// Returns the time that reads of `cost` take at the current rate.
    pub fn compute_duration(&self, cost: usize) -> Duration {
        Duration::from_secs_f64(cost as f64 / self.rate)
    }

    /// Returns whether a read of any cost may start.
    pub fn has_balance(&self) -> bool {
        self.balance > 0.0
    }

    pub fn charge_cost(&mut self, cost: usize) {
        self.balance -= cost as f64;
        self.cost_since_sample += cost as f64;
    }

    pub fn try_charge_writer(&mut self, cost: usize) -> bool {
        let has_balance = self.writer_balance > 0.0;
        if has_balance {
            self.writer_balance -= cost as f64;
        }
        has_balance
    }

    fn adjust_rate(&mut self, now: Instant) {
        let times = (self.read_cpu_times)();
        let (sampled_at, previous) = std::mem::replace(&mut self.sample, (now, times));
        let seconds = (now - sampled_at).as_secs_f64();
        let count_cores =
            |(new, old): (Duration, Duration)| new.saturating_sub(old).as_secs_f64() / seconds;
        // A container's quota, which `cpu_count` follows, may end while the host has idle cores.
        let unused_cores = self.cpu_count - count_cores((times.process, previous.process));
        let idle_cores = (times.idle.zip(previous.idle)).map_or(unused_cores, count_cores);
        let spare_cores = idle_cores.min(unused_cores) - IDLE_FRACTION * self.cpu_count;
        let used_rate = (std::mem::take(&mut self.cost_since_sample) / seconds).min(self.rate);
        self.rate = (used_rate + spare_cores * RATE_STEP_PER_CORE).clamp(
            MIN_RATE_PER_CORE * self.cpu_count,
            MAX_RATE_PER_CORE * self.cpu_count,
        );
        self.is_saturated = spare_cores < 0.0 && self.rate <= MIN_RATE_PER_CORE * self.cpu_count;
    }
}
