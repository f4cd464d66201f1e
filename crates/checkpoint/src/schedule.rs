//! Pacing of the backlog and of requests for missing signatures.

use std::{
    collections::BTreeMap,
    ops::{
        Bound::{Excluded, Included},
        RangeBounds,
    },
};

use vidalia_types::Height;

use crate::{
    Subject,
    store::{ALL_HEIGHTS, ALL_PERIODS, Store},
};

/// Time without a checkpoint after which its first request is sent.
pub(crate) const PERIOD_RETRY_MS: u64 = 400;
/// Time without a block signature after which a requester repeats its request.
pub(crate) const HEIGHT_RETRY_MS: u64 = 300;
/// Least time between two ticks with periods. A tick broadcasts at most one message of each kind.
const PERIOD_TICK_MS: u64 = 150;
const MAX_PERIODS_PER_TICK: usize = 3;
/// Heights are requested at most once per `HEIGHT_RETRY_MS`, because one slow member makes every
/// block late, and each request costs every peer a reply.
const MAX_SUBJECTS_PER_TICK: usize = 24;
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
    /// No subject is returned before this time.
    earliest_due_ms: u64,
    next_period_tick_ms: u64,
    next_height_tick_ms: u64,
    /// The same for old heights.
    next_lookup_tick_ms: u64,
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

    /// Returns whether a request for current heights would exceed the limit of one per `HEIGHT_RETRY_MS`.
    pub(crate) fn has_recent_height_request(&self, now_ms: u64) -> bool {
        now_ms < self.next_height_tick_ms
    }

    /// Counts a collector's request against the limit of one per `HEIGHT_RETRY_MS`.
    pub(crate) fn record_collection(&mut self, now_ms: u64) {
        let start_ms = self
            .next_height_tick_ms
            .clamp(now_ms, now_ms + 2 * HEIGHT_RETRY_MS);
        self.next_height_tick_ms = start_ms + HEIGHT_RETRY_MS;
        self.next_lookup_tick_ms = self.next_lookup_tick_ms.max(self.next_height_tick_ms);
    }

    pub(crate) fn cancel_timer(&mut self, subject: Subject) {
        self.timers.remove(&subject);
    }

    /// Returns the subjects of one tick, newest first, and restarts their timers. The timer of
    /// the newest period does not back off. Timers of signed or expired subjects are removed.
    ///
    /// Periods, the heights from `current_height` on and older heights are paced separately, so that no
    /// lookup of an old block delays a current one.
    pub(crate) fn take_due(
        &mut self,
        now_ms: u64,
        store: &Store,
        current_height: Height,
    ) -> Vec<Subject> {
        let mut due = Vec::new();
        if now_ms < self.earliest_due_ms {
            return due;
        }
        self.timers.retain(|subject, _| store.is_pending(*subject));
        let (newest_period, current) =
            (store.find_newest_period(), Subject::Height(current_height));
        let period_bounds = (Included(*ALL_PERIODS.start()), Included(*ALL_PERIODS.end()));
        let current_bounds = (Included(current), Included(*ALL_HEIGHTS.end()));
        let old_bounds = (Included(*ALL_HEIGHTS.start()), Excluded(current));
        for (bounds, next_tick_ms, max_count, (interval_ms, retry_ms)) in [
            (
                period_bounds,
                &mut self.next_period_tick_ms,
                MAX_PERIODS_PER_TICK,
                (PERIOD_TICK_MS, PERIOD_RETRY_MS),
            ),
            (
                current_bounds,
                &mut self.next_height_tick_ms,
                MAX_SUBJECTS_PER_TICK,
                (HEIGHT_RETRY_MS, HEIGHT_RETRY_MS),
            ),
            (
                old_bounds,
                &mut self.next_lookup_tick_ms,
                MAX_SUBJECTS_PER_TICK,
                (HEIGHT_RETRY_MS, HEIGHT_RETRY_MS),
            ),
        ] {
            let count = usize::from(now_ms >= *next_tick_ms) * (max_count - due.len());
            let timers = self.timers.range_mut(bounds).rev();
            for (subject, timer) in timers
                .filter(|(_, timer)| timer.due_ms <= now_ms)
                .take(count)
            {
                timer.due_ms = now_ms + (retry_ms << timer.backoff_exponent);
                if Some(*subject) != newest_period {
                    timer.backoff_exponent = MAX_BACKOFF_EXPONENT.min(timer.backoff_exponent + 1);
                }
                *next_tick_ms = now_ms + interval_ms;
                due.push(*subject);
            }
        }
        let next_ticks_ms = [
            self.next_period_tick_ms,
            self.next_height_tick_ms,
            self.next_lookup_tick_ms,
        ];
        let find_due_ms = |(subject, timer): (&Subject, &Timer)| {
            let index = usize::from(ALL_HEIGHTS.contains(subject))
                + usize::from(old_bounds.contains(subject));
            timer.due_ms.max(next_ticks_ms[index])
        };
        self.earliest_due_ms = self
            .timers
            .iter()
            .map(find_due_ms)
            .min()
            .unwrap_or(u64::MAX);
        due
    }
}
