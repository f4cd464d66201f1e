//! The free space of the operator's disks, and the time until they are full.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vidalia_storage::FileSystem;

/// Less free space lasts only minutes at 30,000 transfers a second.
pub const MIN_FREE_BYTES: u64 = 1_000_000_000;
/// One hour of history at that rate. `deploy/alerts.yml` has this value and the next.
const WARNING_FREE_BYTES: u64 = 16_000_000_000;
const WARNING_DAYS_UNTIL_FULL: f64 = 30.0;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// Six hours.
const MAX_SAMPLES: usize = 4_320;
const SECONDS_PER_DAY: f64 = 86_400.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskUsage {
    pub free_bytes: u64,
    /// At the recent rate; `None` if the free space does not decrease.
    pub days_until_full: Option<f64>,
}

impl DiskUsage {
    pub fn needs_warning(&self) -> bool {
        self.free_bytes < WARNING_FREE_BYTES
            || (self.days_until_full).is_some_and(|days| days < WARNING_DAYS_UNTIL_FULL)
    }

    /// Compares the most free space in each half of `samples`, which ignores the space that a
    /// snapshot or a merge takes only for a while.
    fn from_samples(samples: &VecDeque<u64>) -> Option<Self> {
        let (free_bytes, half_count) = (*samples.back()?, samples.len() / 2);
        let [newer, older] = [0, half_count].map(|skipped_count| {
            let half = samples.iter().rev().skip(skipped_count).take(half_count);
            half.copied().max().unwrap_or(0)
        });
        let half_days = half_count as f64 * SAMPLE_INTERVAL.as_secs_f64() / SECONDS_PER_DAY;
        Some(Self {
            free_bytes,
            days_until_full: (newer < older)
                .then(|| half_days * free_bytes as f64 / (older - newer) as f64),
        })
    }
}

/// The recent samples of each directory's free space, by its name.
#[derive(Clone, Default)]
pub(crate) struct DiskMonitor(Arc<Mutex<BTreeMap<&'static str, VecDeque<u64>>>>);

impl DiskMonitor {
    /// Samples `directories` on a thread until the process ends.
    pub(crate) fn start(directories: [(&'static str, Arc<dyn FileSystem>); 2]) -> io::Result<Self> {
        let monitor = Self::default();
        let sampled = monitor.clone();
        thread::Builder::new()
            .name("disk-usage".to_owned())
            .spawn(move || {
                loop {
                    for (name, directory) in &directories {
                        match directory.get_free_bytes() {
                            Ok(free_bytes) => sampled.add_sample(name, free_bytes),
                            Err(error) => tracing::debug!(%error, "cannot sample the free space"),
                        }
                    }
                    thread::sleep(SAMPLE_INTERVAL);
                }
            })?;
        Ok(monitor)
    }

    fn add_sample(&self, name: &'static str, free_bytes: u64) {
        let mut directories = self.0.lock();
        let samples = directories.entry(name).or_default();
        if samples.len() == MAX_SAMPLES {
            samples.pop_front();
        }
        samples.push_back(free_bytes);
    }

    pub(crate) fn get_usage(&self) -> BTreeMap<String, DiskUsage> {
        (self.0.lock().iter())
            .filter_map(|(name, samples)| {
                Some((name.to_string(), DiskUsage::from_samples(samples)?))
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_days_from_steady_growth_despite_snapshots() {
        let monitor = DiskMonitor::default();
        // One day at 5 MB/s leaves the space of ten more, and a snapshot takes 3 GB every 2 minutes.
        for index in 0..17_280 {
            let free_bytes = 11 * 432_000_000_000 - u64::from(index % 24 < 8) * 3_000_000_000;
            monitor.add_sample("data", free_bytes);
            monitor.add_sample("bulk", free_bytes - index * 25_000_000);
        }
        let usage = monitor.get_usage();
        assert_eq!(usage["data"].days_until_full, None);
        let days = usage["bulk"].days_until_full.unwrap();
        assert!((9.9..10.1).contains(&days), "{days}");
    }
}
