//! Checks of the outcomes and positions of requests.

use std::collections::HashMap;

use rayon::slice::ParallelSliceMut;

use super::violation::{Check, Violations};
use crate::recording::{History, WriteRecord};

/// Returns one record for each request: its earliest submission, with the execution that any
/// submission learned. Requests without an execution come first, then the others in its order.
fn merge_submissions<'a>(
    records: impl Iterator<Item = &'a WriteRecord>,
    violations: &mut Violations,
) -> Vec<WriteRecord> {
    let mut writes: Vec<WriteRecord> = records.copied().collect();
    writes.par_sort_unstable_by_key(|write| write.request_id);
    writes.dedup_by(|other, kept| {
        if other.request_id != kept.request_id {
            return false;
        }
        kept.sent_ms = kept.sent_ms.min(other.sent_ms);
        kept.has_valid_signature |= other.has_valid_signature;
        match (kept.execution, other.execution) {
            (Some(first), Some(second)) if first != second => violations.add_violation(
                Check::OneOutcome,
                format!("request {} has {first:?} and {second:?}", kept.request_id),
            ),
            (Some(_), Some(_)) => kept.finished_ms = kept.finished_ms.min(other.finished_ms),
            (None, Some(_)) => {
                kept.execution = other.execution;
                kept.finished_ms = other.finished_ms;
            }
            (_, None) => {}
        }
        true
    });
    writes.par_sort_unstable_by_key(|write| write.execution);
    writes
}

/// Returns the distinct requests of `histories`, and checks each execution by itself.
pub(super) fn collect_writes(
    histories: &[History],
    violations: &mut Violations,
) -> Vec<WriteRecord> {
    let records = histories.iter().flat_map(|history| &history.writes);
    let writes = merge_submissions(records, violations);
    let blocks = histories.iter().flat_map(|history| &history.blocks);
    let timestamps_ms: HashMap<_, _> = blocks
        .map(|block| (block.height, block.timestamp_ms))
        .collect();
    let mut previous_position = None;
    for write in &writes {
        let Some(execution) = write.execution else {
            continue;
        };
        let (id, height, index) = (write.request_id, execution.height, execution.index);
        if previous_position.replace((height, index)) == Some((height, index)) {
            let description = format!("two requests have index {index} at height {height}");
            violations.add_violation(Check::OneOutcome, description);
        }
        if !write.has_valid_signature {
            let description = format!("request {id} was executed with an invalid signature");
            violations.add_violation(Check::RequestValidity, description);
        }
        if timestamps_ms.get(&height) >= Some(&write.expires_at_ms) {
            let description =
                format!("request {id} was executed at height {height}, after its expiry");
            violations.add_violation(Check::RequestValidity, description);
        }
    }
    writes
}

/// Checks one history at a time, because only its times come from one clock.
pub(super) fn check_real_time_order(history: &History, violations: &mut Violations) {
    // `collect_writes` reports conflicting outcomes.
    let writes = merge_submissions(history.writes.iter(), &mut Violations::default());
    let mut last_sent: Option<&WriteRecord> = None;
    for write in writes.iter().filter(|write| write.execution.is_some()) {
        if let Some(earlier) = last_sent.filter(|earlier| earlier.sent_ms > write.finished_ms) {
            let description = format!(
                "request {} was sent after request {} was acknowledged, but executed before it",
                earlier.request_id, write.request_id
            );
            violations.add_violation(Check::RealTimeOrder, description);
        }
        if last_sent.is_none_or(|earlier| earlier.sent_ms < write.sent_ms) {
            last_sent = Some(write);
        }
    }
}
