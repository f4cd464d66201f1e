//! The error of the device's clock, as the operators report it.
//!
//! The offset corrects the expiry of requests and appears in errors. It never lowers the period that
//! a live read requires: not even all operators together may make an old proof look current.

use std::{fmt, ops::RangeInclusive, time::Duration};

use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::Instant;

use crate::operator_time::has_clock_stepped;

/// A reported time confirms a clock if it is ahead of it by this much. An HTTP date is rounded down
/// to a second, and arrives later.
const CONFIRMING_LEAD_MS: RangeInclusive<i64> = -2_000..=500;
/// Largest difference between the offsets of operators that agree.
const MAX_SPREAD_MS: u64 = 1_000;
/// Time after which an offset must be confirmed again.
const OFFSET_LIFETIME_MS: u64 = 10_000;
/// Longest duration of a measurement.
pub(crate) const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(3);

/// The operators' time minus the device's time, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockOffset(pub i64);

impl ClockOffset {
    pub(crate) fn from_times(operator_ms: u64, device_ms: u64) -> Self {
        let difference = i128::from(operator_ms) - i128::from(device_ms);
        Self(difference.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }

    /// Returns the operators' time at the device's time `device_ms`.
    pub fn correct_time(self, device_ms: u64) -> u64 {
        device_ms.saturating_add_signed(self.0)
    }

    /// Returns whether `sample`, the offset from one operator's report, confirms this offset.
    pub(crate) fn is_confirmed_by(self, sample: Self) -> bool {
        CONFIRMING_LEAD_MS.contains(&sample.0.saturating_sub(self.0))
    }
}

impl fmt::Display for ClockOffset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.0.unsigned_abs() as f64 / 1e3;
        let direction = if self.0 > 0 { "behind" } else { "ahead of" };
        write!(
            formatter,
            "this device's clock is {seconds:.1} s {direction} the operators' clocks"
        )
    }
}

/// The part of `GET /v1/status` that a measurement reads.
#[derive(Deserialize)]
pub(crate) struct OperatorTime {
    pub unix_ms: u64,
}

/// Returns the largest of `agreement_count` `samples` that are within `MAX_SPREAD_MS` of each other.
pub(crate) fn find_agreed_offset(
    mut samples: Vec<ClockOffset>,
    agreement_count: usize,
) -> Option<ClockOffset> {
    samples.sort_unstable();
    (samples.windows(agreement_count))
        .map(|group| (group[0], group[agreement_count - 1]))
        .find(|(smallest, largest)| largest.0.abs_diff(smallest.0) <= MAX_SPREAD_MS)
        .map(|(_, largest)| largest)
}

#[derive(Default)]
struct OffsetState {
    offset: ClockOffset,
    /// The device's two clocks at the measurement.
    measured_at: Option<(Instant, u64)>,
    /// The device's time at the last confirmation.
    confirmed_at_ms: Option<u64>,
    has_first_write: bool,
    /// The offset that dates requests until the device's clock steps, and its two clocks then.
    signing: Option<(ClockOffset, (Instant, u64))>,
}

/// The last measured offset.
#[derive(Default)]
pub(crate) struct OffsetCache(Mutex<OffsetState>);

impl OffsetCache {
    pub fn get_last_offset(&self) -> ClockOffset {
        self.0.lock().offset
    }

    pub fn get_confirmed_offset(&self, device_ms: u64) -> Option<ClockOffset> {
        let state = self.0.lock();
        (!has_clock_stepped(state.measured_at?, device_ms)
            && state.confirmed_at_ms?.abs_diff(device_ms) <= OFFSET_LIFETIME_MS)
            .then_some(state.offset)
    }

    /// Returns true at most once, if nothing is measured and the last response confirms the clock.
    pub fn claim_first_write(&self) -> bool {
        let mut state = self.0.lock();
        !std::mem::replace(&mut state.has_first_write, true) && state.confirmed_at_ms.is_some()
    }

    pub fn set_offset(&self, offset: ClockOffset, device_ms: u64) {
        self.0.lock().offset = offset;
        self.set_signing_offset(offset, device_ms);
        self.finish_measurement(device_ms);
    }

    /// Lets the last offset hold for another `OFFSET_LIFETIME_MS`.
    pub fn finish_measurement(&self, device_ms: u64) {
        let mut state = self.0.lock();
        state.has_first_write = true;
        state.measured_at = Some((Instant::now(), device_ms));
        state.confirmed_at_ms = Some(device_ms);
    }

    pub fn get_signing_offset(&self, device_ms: u64) -> Option<ClockOffset> {
        let (offset, clocks) = self.0.lock().signing?;
        (!has_clock_stepped(clocks, device_ms)).then_some(offset)
    }

    pub fn set_signing_offset(&self, offset: ClockOffset, device_ms: u64) {
        self.0.lock().signing = Some((offset, (Instant::now(), device_ms)));
    }

    /// One operator can confirm a measured offset or cause a measurement, but not replace one.
    /// A signing offset that differs from the measured one is one operator's estimate, so any
    /// contradicting `operator_ms` invalidates it.
    pub fn record_operator_time(&self, operator_ms: u64, device_ms: u64) {
        let mut state = self.0.lock();
        let sample = ClockOffset::from_times(operator_ms, device_ms);
        state.confirmed_at_ms = state.offset.is_confirmed_by(sample).then_some(device_ms);
        state.signing = (state.signing)
            .filter(|(offset, _)| *offset == state.offset || offset.is_confirmed_by(sample));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignore_offsets_that_too_few_operators_report() {
        let find = |samples: &[i64]| {
            find_agreed_offset(samples.iter().copied().map(ClockOffset).collect(), 3)
        };
        assert_eq!(find(&[i64::MIN, i64::MAX, 5_000, 5_100]), None);
        assert_eq!(find(&[5_000, 6_001, 5_100]), None);
        assert_eq!(find(&[0, 0, 5_000, 5_900, 5_100]), Some(ClockOffset(5_900)));
    }

    #[tokio::test(start_paused = true)]
    async fn require_new_confirmation_after_clock_step() {
        let cache = OffsetCache::default();
        cache.record_operator_time(100_000, 100_000);
        assert_eq!(cache.get_confirmed_offset(100_000), None);
        cache.set_offset(ClockOffset(0), 100_000);
        cache.record_operator_time(125_000, 100_000);
        assert_eq!(cache.get_confirmed_offset(100_000), None);
        cache.record_operator_time(99_000, 100_000);
        let offsets = [99_000, 100_000, 101_000].map(|time| cache.get_confirmed_offset(time));
        assert_eq!(offsets, [None, Some(ClockOffset(0)), None]);
        tokio::time::advance(Duration::from_secs(11)).await;
        assert_eq!(cache.get_confirmed_offset(111_000), None);
    }
}
