//! The clocks that the core and the frontend read.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use vidalia_replica::Frontend;
use vidalia_types::Now;

/// A thread that is interrupted for longer between its two clocks reads both again, because the
/// difference would look like a step of the wall clock.
const MAX_READING_DURATION: Duration = Duration::from_millis(10);

/// Converts between the system clocks and `Now`. Copies share one origin.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Duration,
    #[cfg(test)]
    fixed_reading: Option<Now>,
}

/// Unlike `Instant`, this clock runs while the machine is suspended.
fn read_boot_clock() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).expect("the time since boot is positive")
}

impl Clock {
    pub fn start() -> Self {
        Self {
            origin: read_boot_clock(),
            #[cfg(test)]
            fixed_reading: None,
        }
    }

    /// Returns a clock whose `get_now` is always `reading`.
    #[cfg(test)]
    pub fn from_fixed_reading(reading: Now) -> Self {
        Self {
            fixed_reading: Some(reading),
            ..Self::start()
        }
    }

    pub fn get_now(self) -> Now {
        #[cfg(test)]
        if let Some(reading) = self.fixed_reading {
            return reading;
        }
        loop {
            let boot_time = read_boot_clock();
            let unix_time = SystemTime::now().duration_since(UNIX_EPOCH);
            if read_boot_clock() <= boot_time + MAX_READING_DURATION {
                return Now {
                    monotonic_ms: boot_time.saturating_sub(self.origin).as_millis() as u64,
                    unix_ms: unix_time.unwrap_or_default().as_millis() as u64,
                };
            }
        }
    }

    /// Returns the time since the boot of the machine when `Now::monotonic_ms` was 0.
    pub fn get_uptime_ms(self) -> u64 {
        self.origin.as_millis() as u64
    }

    /// Returns the instant at which `Now::monotonic_ms` reaches `monotonic_ms`.
    pub fn get_instant(self, monotonic_ms: u64) -> Instant {
        let boot_time = self.origin + Duration::from_millis(monotonic_ms);
        let remaining = boot_time.saturating_sub(read_boot_clock());
        Instant::now() + remaining
    }
}

/// The time that the core uses, for other threads. It ignores a step of the wall clock.
#[derive(Clone)]
pub struct CoreClock {
    pub system: Clock,
    pub frontend: Frontend,
}

impl CoreClock {
    pub fn get_now(&self) -> Now {
        self.frontend.correct_clock_reading(self.system.get_now())
    }
}
