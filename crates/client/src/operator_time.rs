//! The time of an honest operator, measured so that no faulty operator can lower it.

use std::{collections::BTreeMap, sync::atomic::AtomicU64, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use vidalia_types::get_quorum;

/// Time for which the last floor corrects an estimate of the time.
const FLOOR_LIFETIME: Duration = Duration::from_secs(60);
/// A larger difference between the device's two clocks is a step or a suspension.
const MAX_DRIFT_MS: u64 = 500;

/// Returns whether the device's clock, now at `device_ms`, has stepped since it was `earlier_ms` at `instant`.
pub(crate) fn has_clock_stepped((instant, earlier_ms): (Instant, u64), device_ms: u64) -> bool {
    (earlier_ms + instant.elapsed().as_millis() as u64).abs_diff(device_ms) > MAX_DRIFT_MS
}

/// The times that some operators have stated in one measurement.
#[derive(Default)]
pub(crate) struct TimeSamples {
    times_ms: BTreeMap<usize, u64>,
}

impl TimeSamples {
    /// Adds a sample. Returns a time that is no earlier than an honest operator's, and no later than
    /// either an honest operator's or `plausible_ms`, once enough operators have answered.
    pub fn add_sample(
        &mut self,
        (member, member_count): (usize, usize),
        time_ms: u64,
        plausible_ms: u64,
    ) -> Option<u64> {
        self.times_ms.insert(member, time_ms);
        let mut times_ms = Vec::from_iter(self.times_ms.values().copied());
        times_ms.sort_unstable();
        let quorum = get_quorum(member_count);
        let fault_limit = member_count - quorum;
        if times_ms.len() >= quorum {
            return Some(times_ms[times_ms.len() - 1 - fault_limit]);
        }
        (times_ms.get(fault_limit).copied()).filter(|time_ms| *time_ms <= plausible_ms)
    }
}

/// The result of one measurement.
#[derive(Clone, Copy)]
pub(crate) struct TimeFloor {
    /// The number of measurements that began before this one.
    pub sequence: u64,
    /// No earlier than an honest operator's clock at `sent_at`.
    pub operator_ms: u64,
    pub sent_at: Instant,
    /// The device's two clocks at the end.
    pub received_at: (Instant, u64),
}

impl TimeFloor {
    /// Returns a time that is no earlier than an honest operator's clock at `instant`, which precedes
    /// the measurement. A pause of the monotonic clock only raises it.
    pub fn bound_earlier_time(&self, instant: Instant) -> u64 {
        (self.operator_ms).saturating_sub((self.sent_at - instant).as_millis() as u64)
    }

    /// Returns the operators' current time, or a later one by up to the duration of the measurement.
    pub fn bound_current_time(&self) -> u64 {
        (self.operator_ms).saturating_add(self.sent_at.elapsed().as_millis() as u64)
    }

    fn get_age(&self) -> Duration {
        self.received_at.0.elapsed()
    }
}

/// The measurements of a client.
#[derive(Default)]
pub(crate) struct FloorCache {
    pub last: Mutex<Option<TimeFloor>>,
    pub started_count: AtomicU64,
    /// Held during a measurement.
    pub measurement: tokio::sync::Mutex<()>,
}

impl FloorCache {
    /// Returns an estimate of the time from the last floor. It omits a pause of both clocks of the
    /// device, so it cannot show that a proof is current.
    pub fn estimate_time_ms(&self, device_ms: u64) -> Option<u64> {
        let floor = (*self.last.lock())?;
        (floor.get_age() < FLOOR_LIFETIME && !has_clock_stepped(floor.received_at, device_ms))
            .then(|| (floor.operator_ms).saturating_add(floor.get_age().as_millis() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the result for the samples `times_ms` of 7 operators, and the number that it needed.
    fn find_time(times_ms: [u64; 5]) -> Option<(u64, usize)> {
        let mut samples = TimeSamples::default();
        (times_ms.into_iter().enumerate()).find_map(|(index, time_ms)| {
            Some((samples.add_sample((index, 7), time_ms, 100)?, index + 1))
        })
    }

    #[test]
    fn let_no_faulty_operators_move_the_time() {
        assert_eq!(find_time([1, 2, 99, 99, 99]), Some((99, 3)));
        assert_eq!(find_time([1, 2, 500, 501, 502]), Some((500, 5)));
        assert_eq!(find_time([u64::MAX, 900, 97, 98, 99]), Some((99, 5)));
    }
}
