//! The time of an honest operator, measured so that no faulty operator can lower it.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use vidalia_types::get_quorum;

/// Time after which a floor is measured again.
const FLOOR_LIFETIME: Duration = Duration::from_secs(60);
/// A slower measurement serves only reads that begin this soon after its start, because it delays each
/// by its duration.
const SLOW_MEASUREMENT: Duration = Duration::from_secs(2);
/// A larger difference between the device's two clocks is a step or a suspension.
const MAX_DRIFT_MS: u64 = 500;

/// Returns whether the device's clock, now at `device_ms`, has stepped since it was `earlier_ms` at `instant`.
pub(crate) fn has_clock_stepped((instant, earlier_ms): (Instant, u64), device_ms: u64) -> bool {
    (earlier_ms + instant.elapsed().as_millis() as u64).abs_diff(device_ms) > MAX_DRIFT_MS
}

/// The times that the clocks of some operators had reached at one instant.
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

/// A time of the operators, with the device's two clocks at that moment.
#[derive(Clone, Copy)]
pub(crate) struct TimeFloor {
    pub operator_ms: u64,
    pub device_ms: u64,
    pub instant: Instant,
    /// The duration of the measurement, by which `operator_ms` can be too low.
    pub delay: Duration,
}

/// The last measured floor.
#[derive(Default)]
pub(crate) struct FloorCache {
    floor: Mutex<Option<TimeFloor>>,
    /// Held during a measurement.
    pub measurement: tokio::sync::Mutex<()>,
}

impl FloorCache {
    /// Returns the time that an honest operator's clock has reached, if the measurement still holds.
    pub fn get_floor_ms(&self, device_ms: u64) -> Option<u64> {
        let floor = (*self.floor.lock())?;
        let elapsed = floor.instant.elapsed();
        let elapsed_ms = elapsed.as_millis() as u64;
        let lifetime = match floor.delay > SLOW_MEASUREMENT {
            true => floor.delay + SLOW_MEASUREMENT,
            false => FLOOR_LIFETIME,
        };
        (elapsed < lifetime && !has_clock_stepped((floor.instant, floor.device_ms), device_ms))
            .then(|| floor.operator_ms.saturating_add(elapsed_ms))
    }

    /// Returns whether a new measurement would be quicker for a read that began at `started_at`.
    pub fn is_too_slow(&self, started_at: Instant) -> bool {
        self.floor.lock().is_some_and(|floor| {
            floor.delay > SLOW_MEASUREMENT && started_at > floor.instant + SLOW_MEASUREMENT
        })
    }

    pub fn get_delay_ms(&self) -> u64 {
        self.floor
            .lock()
            .map_or(0, |floor| floor.delay.as_millis() as u64)
    }

    pub fn set_floor(&self, floor: TimeFloor) {
        *self.floor.lock() = Some(floor);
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
