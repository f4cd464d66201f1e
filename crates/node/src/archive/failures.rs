//! What the archive remembers about calls that have not returned.

use std::time::Instant;

use tokio::task::AbortHandle;

/// While calls hang, the pause between two is the time since the first, divided by this. That
/// allows fewer than 300 calls in a year.
const PAUSE_DIVISOR: u32 = 16;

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
    use std::time::Duration;

    use super::*;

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
