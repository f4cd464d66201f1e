//! Pacing of the backlog and of requests for missing signatures.

use std::collections::BTreeMap;

use crate::{
    Subject,
    store::{ALL_HEIGHTS, ALL_PERIODS, Store},
};

/// Time without a checkpoint after which its first request is sent.
pub(crate) const PERIOD_RETRY_MS: u64 = 400;
/// Time without a block signature after which a requester repeats its request.
pub(crate) const HEIGHT_RETRY_MS: u64 = 300;
/// Least time between two ticks. A tick broadcasts at most one message of each kind.
const TICK_INTERVAL_MS: u64 = 150;
const MAX_PERIODS_PER_TICK: usize = 3;
/// Heights are requested at most once per `HEIGHT_RETRY_MS`, because one slow member makes every
/// block late, and each request costs every peer a reply.
const MAX_HEIGHTS_PER_TICK: usize = 24;
/// The retry interval doubles this many times, so that a full backlog of periods that cannot be
/// signed leaves ticks for older ones.
const MAX_BACKOFF_EXPONENT: u32 = 6;

struct Timer {
    due_ms: u64,
    backoff_exponent: u32,
}

/// A timer for each subject whose signature this operator pursues.
#[derive(Default)]
pub(crate) struct Schedule {
    timers: BTreeMap<Subject, Timer>,
    /// A lower bound of every `due_ms`.
    earliest_due_ms: u64,
    next_tick_ms: u64,
    next_height_tick_ms: u64,
}

impl Schedule {
    /// Makes `subject` due at `due_ms` and resets its backoff.
    pub(crate) fn set_timer(&mut self, subject: Subject, due_ms: u64) {
        self.timers.insert(
            subject,
            Timer {
                due_ms,
                backoff_exponent: 0,
            },
        );
        self.earliest_due_ms = self.earliest_due_ms.min(due_ms);
    }

    /// Makes `subject` due now, or within `HEIGHT_RETRY_MS` if it already has a timer.
    pub(crate) fn expedite_timer(&mut self, subject: Subject, now_ms: u64) {
        let timer = self.timers.get(&subject);
        self.set_timer(
            subject,
            timer.map_or(now_ms, |timer| timer.due_ms.min(now_ms + HEIGHT_RETRY_MS)),
        );
    }

    /// Returns whether a request for heights would exceed the limit of one per `HEIGHT_RETRY_MS`.
    pub(crate) fn has_recent_height_request(&self, now_ms: u64) -> bool {
        now_ms < self.next_height_tick_ms
    }

    /// Counts a collector's request against the limit of one per `HEIGHT_RETRY_MS`.
    pub(crate) fn record_collection(&mut self, now_ms: u64) {
        let start_ms = self
            .next_height_tick_ms
            .clamp(now_ms, now_ms + 2 * HEIGHT_RETRY_MS);
        self.next_height_tick_ms = start_ms + HEIGHT_RETRY_MS;
    }

    pub(crate) fn cancel_timer(&mut self, subject: Subject) {
        self.timers.remove(&subject);
    }

    /// Returns the subjects of one tick, newest first, and restarts their timers. The timer of
    /// the newest period does not back off. Timers of signed or expired subjects are removed.
    pub(crate) fn take_due(&mut self, now_ms: u64, store: &Store) -> Vec<Subject> {
        let mut due = Vec::new();
        if now_ms < self.earliest_due_ms.max(self.next_tick_ms) {
            return due;
        }
        self.timers.retain(|subject, _| store.is_pending(*subject));
        let newest_period = store.find_newest_period();
        let height_limit = if self.has_recent_height_request(now_ms) {
            0
        } else {
            MAX_HEIGHTS_PER_TICK
        };
        for (subjects, limit, retry_ms) in [
            (ALL_PERIODS, MAX_PERIODS_PER_TICK, PERIOD_RETRY_MS),
            (ALL_HEIGHTS, height_limit, HEIGHT_RETRY_MS),
        ] {
            let timers = self.timers.range_mut(subjects).rev();
            for (subject, timer) in timers
                .filter(|(_, timer)| timer.due_ms <= now_ms)
                .take(limit)
            {
                timer.due_ms = now_ms + (retry_ms << timer.backoff_exponent);
                if Some(*subject) != newest_period {
                    timer.backoff_exponent = MAX_BACKOFF_EXPONENT.min(timer.backoff_exponent + 1);
                }
                due.push(*subject);
            }
        }
        self.earliest_due_ms = self
            .timers
            .values()
            .map(|timer| timer.due_ms)
            .min()
            .unwrap_or(u64::MAX);
        if let Some(Subject::Height(_)) = due.last() {
            self.next_height_tick_ms = now_ms + HEIGHT_RETRY_MS;
        }
        if !due.is_empty() {
            self.next_tick_ms = now_ms + TICK_INTERVAL_MS;
        }
        due
    }
}
