//! The CPU limit of a `slow` fault.

use std::time::Duration;

/// Length of the measurement of the CPU time that an operator needs under the load.
pub const MEASUREMENT_MS: u64 = 2_000;
/// Unused CPU time is kept for this long.
const BURST_SECONDS: f64 = 0.2;

/// Decides when a process must be stopped to use `cpu_fraction` of the CPU time that it used during
/// its first `MEASUREMENT_MS`.
pub struct Throttle {
    cpu_fraction: f64,
    /// The previous sample: the time since the start of the load, and the CPU time.
    sample: Option<(u64, Duration)>,
    /// CPU seconds per second; `None` during the measurement.
    allowed_rate: Option<f64>,
    credit_seconds: f64,
}

impl Throttle {
    pub fn new(cpu_fraction: f64) -> Self {
        Self {
            cpu_fraction,
            sample: None,
            allowed_rate: None,
            credit_seconds: 0.0,
        }
    }

    /// Returns whether the process, which has used `cpu_time` in total, may run.
    pub fn record_sample(&mut self, elapsed_ms: u64, cpu_time: Duration) -> bool {
        let (previous_ms, previous_time) = *self.sample.get_or_insert((elapsed_ms, cpu_time));
        if self.allowed_rate.is_none() && elapsed_ms < previous_ms + MEASUREMENT_MS {
            return true;
        }
        let seconds = (elapsed_ms - previous_ms) as f64 / 1e3;
        let used_seconds = cpu_time.saturating_sub(previous_time).as_secs_f64();
        self.sample = Some((elapsed_ms, cpu_time));
        match self.allowed_rate {
            None => self.allowed_rate = Some(self.cpu_fraction * used_seconds / seconds),
            Some(rate) => {
                self.credit_seconds =
                    (self.credit_seconds + rate * seconds - used_seconds).min(rate * BURST_SECONDS);
            }
        }
        self.credit_seconds >= 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grant_fraction_of_measured_rate() {
        let (mut throttle, mut cpu_ms) = (Throttle::new(0.5), 0);
        for elapsed_ms in (0..MEASUREMENT_MS + 10_000).step_by(10) {
            if throttle.record_sample(elapsed_ms, Duration::from_millis(cpu_ms)) {
                cpu_ms += if elapsed_ms < MEASUREMENT_MS { 4 } else { 20 };
            }
        }
        assert!((2_780..=2_820).contains(&cpu_ms), "{cpu_ms}");
    }
}
