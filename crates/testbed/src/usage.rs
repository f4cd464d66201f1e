//! CPU time and memory of a process, from Linux's `/proc`.

use std::{
    collections::HashMap,
    fs::{read_dir, read_to_string},
    time::Duration,
};

/// Returns the user and system time of all threads of `pid`.
pub fn read_cpu_time(pid: u32) -> Option<Duration> {
    let text = read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // `utime` and `stime` are fields 14 and 15; field 2, the name, may contain spaces.
    let fields = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count: u64 = fields
        .map(|field| field.parse::<u64>().ok())
        .sum::<Option<_>>()?;
    Some(Duration::from_millis(
        tick_count * 1_000 / rustix::param::clock_ticks_per_second(),
    ))
}

/// Returns the largest resident size that `pid` has had.
pub fn read_peak_memory_bytes(pid: u32) -> Option<u64> {
    read_status_bytes(pid, "VmHWM:")
}

pub fn read_memory_bytes(pid: u32) -> Option<u64> {
    read_status_bytes(pid, "VmRSS:")
}

fn read_status_bytes(pid: u32, label: &str) -> Option<u64> {
    let text = read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(label))?;
    Some(1_024 * value.trim_end_matches("kB").trim().parse::<u64>().ok()?)
}

pub fn list_children(pid: u32) -> Vec<u32> {
    let entries = read_dir("/proc").into_iter().flatten().flatten();
    let find_child = |entry: std::fs::DirEntry| {
        let text = read_to_string(entry.path().join("stat")).ok()?;
        let parent: u32 = text
            .rsplit_once(')')?
            .1
            .split_whitespace()
            .nth(1)?
            .parse()
            .ok()?;
        entry
            .file_name()
            .to_str()?
            .parse()
            .ok()
            .filter(|_| parent == pid)
    };
    entries.filter_map(find_child).collect()
}

/// The CPU time of some threads, by their directory. It is exact, unlike that of a process.
pub struct ThreadTimes(HashMap<std::path::PathBuf, Duration>);

impl ThreadTimes {
    /// Reads the threads of `pids` whose name `is_included`.
    pub fn read(pids: impl Iterator<Item = u32>, is_included: impl Fn(&str) -> bool) -> Self {
        let read_thread = |entry: std::fs::DirEntry| {
            let name = read_to_string(entry.path().join("comm")).ok()?;
            let text = read_to_string(entry.path().join("schedstat")).ok()?;
            let time = Duration::from_nanos(text.split(' ').next()?.parse().ok()?);
            is_included(name.trim_end()).then_some((entry.path(), time))
        };
        let threads = pids
            .flat_map(|pid| read_dir(format!("/proc/{pid}/task")))
            .flatten()
            .flatten();
        Self(threads.filter_map(read_thread).collect())
    }

    /// Returns the CPU time since `earlier`, without that of threads that have ended.
    pub fn sum_increase(&self, earlier: &Self) -> Duration {
        let get_earlier = |path| earlier.0.get(path).copied().unwrap_or_default();
        (self.0.iter())
            .map(|(path, time)| time.saturating_sub(get_earlier(path)))
            .sum()
    }
}

/// Measures the CPU time of this process; 0 where `/proc` is missing.
pub struct CpuTimer(Duration);

impl CpuTimer {
    pub fn start() -> Self {
        Self(read_cpu_time(std::process::id()).unwrap_or_default())
    }

    pub fn get_elapsed_seconds(&self) -> f64 {
        Self::start().0.saturating_sub(self.0).as_secs_f64()
    }
}
