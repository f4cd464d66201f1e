//! Checks the five promises against histories. It shares no code with the ledger.

mod deals;
mod freshness;
mod model;
mod order;
mod roots;
#[cfg(test)]
mod tests;
mod violation;

use self::violation::{Check, Violations};
use crate::recording::{History, has_overlap};

pub use self::violation::Violation;

/// Longest time from the end of a period until a client has verified its checkpoint.
const MAX_LAG_MS: u64 = vidalia_types::limits::MAX_CHECKPOINT_LAG_MS;

/// Returns the violations in `histories`, which come from one registry. Drivers that ran at the
/// same time on the same receipts must all be included.
pub fn check_histories(histories: &[History]) -> Vec<Violation> {
    let mut violations = Violations::default();
    let writes = order::collect_writes(histories, &mut violations);
    model::check_receipts(histories, &writes, &mut violations);
    deals::check_swaps(histories, &writes, &mut violations);
    roots::check_roots(histories, &mut violations);
    for history in histories {
        order::check_real_time_order(history, &mut violations);
        freshness::check_block_proofs(history, &mut violations);
        check_lags(history, &mut violations);
    }
    let list_violations = |(check, descriptions): (Check, Vec<String>)| {
        descriptions.into_iter().map(move |description| Violation {
            promise: check.get_promise(),
            check,
            description,
        })
    };
    violations.0.into_iter().flat_map(list_violations).collect()
}

fn check_lags(history: &History, violations: &mut Violations) {
    let exempt_intervals_ms = &history.header.liveness_exempt_intervals_ms;
    for (period, lag_ms) in history.iterate_lags() {
        let end_ms = period.get_end_ms();
        if has_overlap(
            exempt_intervals_ms,
            end_ms,
            end_ms.saturating_add(MAX_LAG_MS),
        ) {
            continue;
        }
        let description = match lag_ms {
            Some(..=MAX_LAG_MS) => continue,
            Some(lag_ms) => format!("period {period} has lag {lag_ms} ms, limit {MAX_LAG_MS} ms"),
            None => format!("period {period} has no checkpoint"),
        };
        violations.add_violation(Check::CheckpointLag, description);
    }
}
