//! How long work has recently waited for this operator's processors, and when it sheds its clients.
//!
//! With `f` members silent, every vote and signature needs the slowest honest machine. Its clients are the
//! only work that other operators can take over. Shedding ends the delay that has caused it, so the delay
//! is a peak that decays: the further behind a machine was, the longer it sheds.
//!
//! It sheds only while `1.5 f` peers report under half of its delay. If all machines are saturated alike,
//! none does. Whatever faulty members report, `f / 2` far quicker honest peers then take the clients, and
//! the `f / 2` slowest honest members can shed theirs.

use crate::timing::Timing;

/// A peer has spare time if this operator's delay is over this many times its report.
const MAX_DELAY_FACTOR: u64 = 2;

#[derive(Default)]
pub(crate) struct WorkDelay {
    peak_ms: u64,
    peak_time_ms: u64,
}

impl WorkDelay {
    /// Records that verification or execution is `delay_ms` behind.
    pub fn record_delay(&mut self, timing: &Timing, now_ms: u64, delay_ms: u64) {
        if delay_ms >= self.get_delay_ms(timing, now_ms) {
            (self.peak_ms, self.peak_time_ms) = (delay_ms.min(timing.work_delay_ms.end), now_ms);
        }
    }

    /// Returns `Progress::work_delay_ms`, which falls linearly within each half-life.
    pub fn get_delay_ms(&self, timing: &Timing, now_ms: u64) -> u64 {
        let (age_ms, half_life_ms) = (now_ms - self.peak_time_ms, timing.work_delay_half_life_ms);
        let delay_ms = self.peak_ms >> (age_ms / half_life_ms).min(u64::from(u64::BITS - 1));
        delay_ms - delay_ms * (age_ms % half_life_ms) / (2 * half_life_ms)
    }

    /// Returns whether this operator sheds its clients, given the delays that its peers report.
    pub fn should_shed_clients(
        &self,
        timing: &Timing,
        now_ms: u64,
        fault_limit: usize,
        reports_ms: impl Iterator<Item = u16>,
    ) -> bool {
        let delay_ms = self.get_delay_ms(timing, now_ms);
        let spare_peers = reports_ms.filter(|ms| MAX_DELAY_FACTOR * u64::from(*ms) < delay_ms);
        delay_ms >= timing.work_delay_ms.start
            && spare_peers.count() >= (3 * fault_limit).div_ceil(2).max(1)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use vidalia_types::Parameters;

    use super::*;

    const FAULT_LIMIT: usize = 33;

    /// Returns the verdict of an operator `age_ms` after a delay of `delay_ms`.
    fn is_shedding(delay_ms: u64, age_ms: u64, reports_ms: impl Iterator<Item = u16>) -> bool {
        let (timing, mut delay) = (Timing::new(&Parameters::default()), WorkDelay::default());
        delay.record_delay(&timing, 0, delay_ms);
        delay.record_delay(&timing, age_ms, 0);
        delay.should_shed_clients(&timing, age_ms, FAULT_LIMIT, reports_ms)
    }

    #[test]
    fn shed_no_clients_without_quick_honest_peers_whatever_faulty_ones_report() {
        for slow_count in 0..=2 * FAULT_LIMIT {
            let actual = [None, Some(u16::MAX), Some(0)].map(|false_report_ms| {
                let reports_ms = repeat_n(500, slow_count)
                    .chain(repeat_n(20, 2 * FAULT_LIMIT - slow_count))
                    .chain(repeat_n(false_report_ms, FAULT_LIMIT).flatten());
                is_shedding(500, 0, reports_ms)
            });
            let expected = [slow_count <= 16, slow_count <= 16, slow_count <= 49];
            assert_eq!(actual, expected, "{slow_count} slow peers");
        }
    }

    #[test]
    fn shed_clients_for_longer_after_a_longer_delay() {
        for (delay_ms, expected_ms) in [(200, 0), (300, 1_000), (600, 2_500), (60_000, 3_300)] {
            let ages_ms = (0..100_000).step_by(100);
            let shedding = ages_ms.filter(|ms| is_shedding(delay_ms, *ms, repeat_n(20, 99)));
            assert_eq!(100 * shedding.count(), expected_ms, "{delay_ms} ms");
        }
    }
}
