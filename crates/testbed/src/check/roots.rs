//! Checks of state roots and checkpoints.

use std::{
    collections::{BTreeSet, HashMap},
    fmt,
    hash::Hash,
};

use vidalia_types::{Checkpoint, Height, Period, StateRoot};
use vidalia_verify::{GroupKey, Verifier};

use super::violation::{Check, Violations};
use crate::recording::{BlockRecord, History, Statement};

/// Where a root comes from.
#[derive(Clone, Copy, Debug)]
enum Source {
    Acknowledgment,
    Proof,
    Observer,
    Operator(usize),
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Acknowledgment => formatter.write_str("an acknowledgment"),
            Self::Proof => formatter.write_str("a proof"),
            Self::Observer => formatter.write_str("the checkpoint observer"),
            Self::Operator(index) => write!(formatter, "operator {index}"),
        }
    }
}

/// Reports `check` for each key of `roots` that has two different roots.
fn check_unique_roots<K: Copy + Eq + Hash + fmt::Debug>(
    check: Check,
    roots: Vec<(K, StateRoot, Source)>,
    violations: &mut Violations,
) {
    let mut first_roots = HashMap::new();
    for (key, root, source) in roots {
        let (first_root, first_source) = *first_roots.entry(key).or_insert((root, source));
        if root != first_root {
            let description = format!(
                "{key:?} has root {first_root} from {first_source}, and {root} from {source}"
            );
            violations.add_violation(check, description);
        }
    }
}

pub(super) fn check_roots(histories: &[History], violations: &mut Violations) {
    let mut height_roots: Vec<(Height, StateRoot, Source)> = Vec::new();
    let mut period_roots: Vec<(Period, StateRoot, Source)> = Vec::new();
    let mut checkpoints: Vec<(Checkpoint, Source)> = Vec::new();
    for history in histories {
        for block in &history.blocks {
            height_roots.push((block.height, block.state_root, Source::Acknowledgment));
        }
        for proof in &history.proofs {
            height_roots.push((proof.height, proof.root, Source::Proof));
            period_roots.push((proof.period, proof.root, Source::Proof));
        }
        for proof in &history.block_proofs {
            height_roots.push((proof.block.height, proof.block.state_root, Source::Proof));
        }
        for record in &history.checkpoints {
            checkpoints.push((record.checkpoint, Source::Observer));
        }
        for report in &history.reports {
            let source = Source::Operator(report.operator);
            match report.statement {
                _ if history.header.lying_operators.contains(&report.operator) => {}
                Statement::Root { height, state_root } => {
                    height_roots.push((height, state_root, source))
                }
                Statement::Checkpoint(checkpoint) => checkpoints.push((checkpoint, source)),
            }
        }
    }
    period_roots.extend(verify_checkpoints(histories, checkpoints, violations));
    check_unique_roots(Check::EqualRoots, height_roots, violations);
    check_unique_roots(Check::OneRootPerPeriod, period_roots, violations);
    check_period_content(histories, violations);
}

/// Returns the roots of those `checkpoints` that verify under the first history's group key.
fn verify_checkpoints(
    histories: &[History],
    checkpoints: Vec<(Checkpoint, Source)>,
    violations: &mut Violations,
) -> Vec<(Period, StateRoot, Source)> {
    let keys: BTreeSet<_> = (histories
        .iter()
        .map(|history| history.header.group_public_key))
    .collect();
    let group_key = keys
        .first()
        .filter(|_| keys.len() == 1)
        .map(GroupKey::parse);
    let Some(Ok(group_key)) = group_key else {
        let description = format!("expected one valid group key, got {keys:?}");
        violations.add_violation(Check::GroupSignature, description);
        return Vec::new();
    };
    let verifier = Verifier::new(group_key);
    let mut roots = Vec::new();
    for (checkpoint, source) in checkpoints {
        match verifier.verify_checkpoint(&checkpoint) {
            Ok(()) => roots.push((checkpoint.period, checkpoint.root, source)),
            Err(error) => violations.add_violation(
                Check::GroupSignature,
                format!("period {} from {source}: {error}", checkpoint.period),
            ),
        }
    }
    roots
}

fn check_period_content(histories: &[History], violations: &mut Violations) {
    let blocks: Vec<&BlockRecord> = histories
        .iter()
        .flat_map(|history| &history.blocks)
        .collect();
    let proofs = histories.iter().flat_map(|history| &history.proofs);
    let periods: BTreeSet<_> = proofs.map(|proof| (proof.period, proof.height)).collect();
    for (period, height) in periods {
        let is_misplaced = |block: &&&BlockRecord| {
            (block.height <= height) != (block.timestamp_ms < period.get_end_ms())
        };
        if let Some(block) = blocks.iter().find(is_misplaced) {
            let description = format!(
                "period {period} has height {height}, but height {} has timestamp {} ms",
                block.height, block.timestamp_ms
            );
            violations.add_violation(Check::PeriodContent, description);
        }
    }
}
