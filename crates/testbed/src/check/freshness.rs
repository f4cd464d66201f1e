//! Checks that block proofs are as fresh as their calls required.

use vidalia_types::Height;
use vidalia_verify::MAX_BLOCK_AGE_MS;

use super::violation::{Check, Violations};
use crate::recording::{BlockProofRecord, History};

/// Checks one history at a time, because only its times come from one clock.
pub(super) fn check_block_proofs(history: &History, violations: &mut Violations) {
    let mut acknowledgments = Vec::from_iter(
        (history.writes.iter())
            .filter_map(|write| Some((write.finished_ms, write.execution?.height))),
    );
    acknowledgments.sort_unstable();
    let mut max_height = Height(0);
    for (_, height) in &mut acknowledgments {
        max_height = max_height.max(*height);
        *height = max_height;
    }
    for proof in &history.block_proofs {
        let earlier_count =
            acknowledgments.partition_point(|(time_ms, _)| *time_ms < proof.sent_ms);
        let acknowledged = acknowledgments[..earlier_count].last();
        if let Some(description) = find_staleness(proof, acknowledged.map(|(_, height)| *height)) {
            violations.add_violation(Check::BlockFreshness, format!("{description}: {proof:?}"));
        }
    }
}

/// `acknowledged_height` is the highest one from before the call of `proof`.
fn find_staleness(proof: &BlockProofRecord, acknowledged_height: Option<Height>) -> Option<String> {
    let is_live = proof.has_nonce || proof.min_height.is_none();
    let min_height = (proof.min_height).max(acknowledged_height.filter(|_| is_live));
    let age_ms = proof.sent_ms.saturating_sub(proof.block.timestamp_ms);
    match min_height {
        Some(height) if proof.block.height < height => {
            Some(format!("height {height} was acknowledged before the call"))
        }
        _ if !proof.has_nonce && age_ms > MAX_BLOCK_AGE_MS => Some(format!(
            "a block without a nonce was {age_ms} ms old before the call"
        )),
        _ => None,
    }
}
