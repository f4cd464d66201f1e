//! Promise 5: each period is signed within 5 seconds of its start.

use vidalia_replica::Frontend;
use vidalia_types::{OperatorId, Period, limits::PERIOD_MS};

use crate::{OperatorSet, Property, Scenario, Violation};

/// Time from the end of a period by which every honest operator holds its checkpoint.
const MAX_LAG_MS: u64 = 5_000 - PERIOD_MS;
/// Time from the end of an outage to the deadline of the first period that must be on time.
const RECOVERY_MS: u64 = 10_000;
/// Consecutive periods that must be on time before a run ends.
const STEADY_PERIOD_COUNT: u64 = 2;

pub struct Timeliness {
    /// The founding members that are neither faulty nor replaced.
    operators: OperatorSet,
    /// Deadlines, in Unix time, that may be missed.
    exempt_intervals: Vec<(u64, u64)>,
    /// The oldest period that is neither signed everywhere nor overdue.
    next_period: Period,
    /// All periods from this one to before `next_period` were on time.
    first_timely_period: Period,
    pub max_lag_ms: u64,
}

impl Timeliness {
    pub fn new(scenario: &Scenario, start_unix_ms: u64) -> Self {
        let outages = scenario.list_unhealthy_intervals();
        let to_deadlines = |(at_ms, until_ms): (u64, u64)| {
            (
                start_unix_ms + at_ms,
                until_ms.saturating_add(start_unix_ms + RECOVERY_MS),
            )
        };
        let period = Period::from_timestamp(start_unix_ms);
        Self {
            operators: scenario.list_honest_operators(),
            exempt_intervals: outages.into_iter().map(to_deadlines).collect(),
            next_period: period,
            first_timely_period: period,
            max_lag_ms: 0,
        }
    }

    pub fn check_periods(
        &mut self,
        now_ms: u64,
        get_frontend: impl Fn(OperatorId) -> Option<Frontend>,
    ) -> Result<(), Violation> {
        while let Some(lag_ms) = now_ms.checked_sub(self.next_period.get_end_ms()) {
            let (period, deadline_ms) =
                (self.next_period, self.next_period.get_end_ms() + MAX_LAG_MS);
            let is_exempt = self
                .exempt_intervals
                .iter()
                .any(|(first_ms, last_ms)| (*first_ms..*last_ms).contains(&deadline_ms));
            let has_checkpoint = |id: &OperatorId| {
                get_frontend(*id)
                    .is_some_and(|frontend| frontend.get_recent_checkpoint(period).is_some())
            };
            let lacking = self.operators.iter().find(|id| !has_checkpoint(id));
            match (lacking, now_ms <= deadline_ms, is_exempt) {
                (Some(_), true, _) => break,
                (None, true, true) => {}
                (None, true, false) => self.max_lag_ms = self.max_lag_ms.max(lag_ms),
                (_, false, true) => self.first_timely_period = period.get_next(),
                (_, false, false) => {
                    let detail = format!(
                        "period {period} was not seen everywhere within {MAX_LAG_MS} ms of its end; it is now missing at {lacking:?}"
                    );
                    return Err(Property::Promise5.build_violation(detail));
                }
            }
            self.next_period = period.get_next();
        }
        Ok(())
    }

    /// Returns whether the latest periods, which end after `unix_ms`, were on time.
    pub fn is_steady_after(&self, unix_ms: u64) -> bool {
        self.next_period.0
            >= self
                .first_timely_period
                .max(Period::from_timestamp(unix_ms))
                .0
                + STEADY_PERIOD_COUNT
    }
}
