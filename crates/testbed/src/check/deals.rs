//! The atomicity of swaps, including those with an unknown outcome.

use std::collections::HashMap;

use vidalia_types::{Height, ReceiptId};

use super::violation::{Check, Violations};
use crate::recording::{Change, History, ReceiptState, WriteRecord};

/// Requires that no proved state has one side of a swap, while that or a later one lacks the other.
pub(super) fn check_swaps(
    histories: &[History],
    writes: &[WriteRecord],
    violations: &mut Violations,
) {
    let is_swap = |write: &&WriteRecord| matches!(write.change, Change::Swap { .. });
    let sides = writes
        .iter()
        .filter(is_swap)
        .flat_map(WriteRecord::iterate_sides);
    let mut proofs: HashMap<ReceiptId, Vec<(Height, &ReceiptState)>> =
        sides.map(|side| (side.receipt, Vec::new())).collect();
    for (state, height) in histories.iter().flat_map(History::iterate_proved_states) {
        if let Some(proofs) = proofs.get_mut(&state.id) {
            proofs.push((height, state));
        }
    }
    // The writes that could have used each version.
    let mut changes: HashMap<(ReceiptId, u32), Vec<Change>> = HashMap::new();
    let sides = writes.iter().flat_map(WriteRecord::iterate_sides);
    for side in sides.filter(|side| proofs.contains_key(&side.receipt)) {
        changes
            .entry((side.receipt, side.version))
            .or_default()
            .push(side.change);
    }
    for swap in writes.iter().filter(is_swap) {
        let (mut applied_heights, mut unapplied_heights) = (Vec::new(), Vec::new());
        for side in swap.iterate_sides() {
            let is_only_cause = (changes[&(side.receipt, side.version)].iter())
                .all(|change| *change == side.change);
            for (height, state) in &proofs[&side.receipt] {
                if state.version <= side.version {
                    unapplied_heights.push(height);
                } else if is_only_cause
                    && (state.version - 1, Some(state.holder))
                        == (side.version, side.change.get_party())
                {
                    applied_heights.push(height);
                }
            }
        }
        if let Some((applied, unapplied)) = applied_heights
            .iter()
            .min()
            .zip(unapplied_heights.iter().max())
            && applied <= unapplied
        {
            let description =
                format!("{swap:?} has one side at height {applied}, and lacks one at {unapplied}");
            violations.add_violation(Check::DealAtomicity, description);
        }
    }
}
