//! What the archive remembers about calls that have failed or have not returned.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tokio::task::AbortHandle;

/// Time for which an object of a bucket must keep failing to count as corrupt. The operator then
/// denies its blocks, and throttling can affect the buckets of all operators together.
const MAX_FAILURE_DURATION: Duration = Duration::from_secs(3_600);
/// Failures of one object that are further apart are unrelated.
const MAX_FAILURE_INTERVAL: Duration = Duration::from_secs(300);
/// While calls hang, the pause between two is the time since the first, divided by this. That
/// allows fewer than 300 calls in a year.
const PAUSE_DIVISOR: u32 = 16;

/// The times of the first and the last failure of each object whose last read has failed.
#[derive(Debug, Default)]
pub(super) struct ObjectFailures(BTreeMap<String, (Instant, Instant)>);

impl ObjectFailures {
    /// Returns whether `key` has now failed for `MAX_FAILURE_DURATION`.
    pub(super) fn record_failure(&mut self, now: Instant, key: &str) -> bool {
        (self.0).retain(|_, (_, last)| now - *last <= MAX_FAILURE_INTERVAL);
        let (first, last) = self.0.entry(key.to_owned()).or_insert((now, now));
        *last = now;
        now - *first >= MAX_FAILURE_DURATION
    }

    pub(super) fn record_success(&mut self, key: &str) {
        self.0.remove(key);
    }
}

/// Consecutive calls on a directory that have timed out. Each keeps its thread until it returns.
#[derive(Debug)]
pub(super) struct HungCalls {
    pub(super) first_start: Instant,
    pub(super) last_start: Instant,
    pub(super) last_task: AbortHandle,
}

impl HungCalls {
    pub(super) fn allows_call(&self, now: Instant) -> bool {
        self.last_task.is_finished()
            || now - self.last_start >= (now - self.first_start) / PAUSE_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_up_object_only_after_an_hour_of_consecutive_failures() {
        let (mut failures, start) = (ObjectFailures::default(), Instant::now());
        let find_last_minute = |failures: &mut ObjectFailures, first_minute: u64| {
            (first_minute..1_000).find(|minute| {
                failures.record_failure(start + Duration::from_secs(60 * minute), "key")
            })
        };
        assert_eq!(find_last_minute(&mut failures, 0), Some(60));
        assert_eq!(find_last_minute(&mut failures, 70), Some(130));
        failures.record_success("key");
        assert_eq!(find_last_minute(&mut failures, 131), Some(191));
    }

    #[tokio::test]
    async fn limit_calls_in_a_year_until_the_last_one_returns() {
        let (start, task) = (Instant::now(), tokio::spawn(std::future::pending::<()>()));
        let mut calls = HungCalls {
            first_start: start,
            last_start: start,
            last_task: task.abort_handle(),
        };
        let mut call_count = 0;
        for seconds in (0..365 * 86_400).step_by(4) {
            let now = start + Duration::from_secs(seconds);
            if calls.allows_call(now) {
                (calls.last_start, call_count) = (now, call_count + 1);
            }
        }
        assert!((100..300).contains(&call_count), "call_count {call_count}");
        assert!(!calls.allows_call(calls.last_start));
        task.abort();
        task.await.unwrap_err();
        assert!(calls.allows_call(calls.last_start));
    }
}
