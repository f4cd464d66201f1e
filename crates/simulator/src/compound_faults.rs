//! The faults of a scenario: `f` operators combine two to four kinds, and change them midway.

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use vidalia_types::{OperatorId, get_fault_limit};

use crate::{FaultKind, FaultPlan, OperatorSet, hardware::REFERENCE_OPERATOR_COUNT};

pub(crate) const ONSET_MS: u64 = 4_000;
/// Each would hide the other faults of its operators, so it gets a part of them for itself.
const EXCLUSIVE_KINDS: [&str; 7] = [
    "kill",
    "pause",
    "slow",
    "partition",
    "wipe",
    "old_disk",
    "corrupt_disk",
];
const FORGERY_MODES: &[&str] = &[
    "wrong_root",
    "previous_period",
    "malformed_encoding",
    "random_valid_encoding",
];
/// The kinds that one operator can combine, with their modes.
const SHARED_KINDS: [(&str, &[&str]); 10] = [
    ("clock_skew", &[]),
    ("equivocation", &[]),
    ("invalid_shares", FORGERY_MODES),
    ("invalid_votes", FORGERY_MODES),
    ("withheld_shares", &["all_peers", "odd_peers"]),
    ("withheld_votes", &["all_peers", "odd_peers"]),
    (
        "silent_leader",
        &[
            "no_proposal",
            "delay_proposal",
            "send_to_subset",
            "censor_lanes",
            "stale_time",
        ],
    ),
    (
        "faulty_lane",
        &["send_to_subset", "invalid_signatures", "flood"],
    ),
    (
        "lying_to_clients",
        &[
            "acknowledge_and_drop",
            "false_rejection",
            "stale_proof",
            "altered_holder",
            "other_receipt",
            "no_response",
        ],
    ),
    (
        "lying_to_peers",
        &["corrupt_or_stalled_state_chunks", "false_height"],
    ),
];

/// Returns the fault file of the scenario `seed`.
pub fn draw_fault_file(seed: u64, operator_count: u32, duration_ms: u64) -> Value {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let faulty_count = get_fault_limit(operator_count as usize);
    let faulty = if rng.random() {
        let ids = (0..operator_count).cycle();
        Vec::from_iter(
            ids.skip(rng.random_range(0..operator_count) as usize)
                .take(faulty_count),
        )
    } else {
        (0..operator_count).sample(rng, faulty_count)
    };
    let mut honest = Vec::from_iter((0..operator_count).filter(|id| !faulty.contains(id)));
    honest.shuffle(rng);
    let (first_half, second_half) = honest.split_at(honest.len() / 2);
    let phases = [(ONSET_MS, duration_ms / 2), (duration_ms / 2, duration_ms)];
    let phases = phases.map(|interval_ms| draw_phase(rng, &faulty, interval_ms));
    let block_lies = phases.each_ref().map(|phase| draw_block_lie(rng, phase));
    let faults = phases
        .into_iter()
        .flatten()
        .chain(block_lies.into_iter().flatten());
    json!({
        "operator_sets": {"faulty": faulty, "first_half": first_half, "second_half": second_half},
        "faults": Vec::from_iter(faults),
    })
}

/// Returns the faults that the scenario `seed` has with 100 operators, for `operator_count` of them.
pub(crate) fn draw_scaled_plan(seed: u64, operator_count: u16, duration_ms: u64) -> FaultPlan {
    let drawn_count = (REFERENCE_OPERATOR_COUNT as u16).max(operator_count);
    let file = draw_fault_file(seed, drawn_count.into(), duration_ms);
    let mut plan = FaultPlan::parse(&file.to_string()).expect("a drawn fault file is valid");
    let (faulty, honest): (Vec<_>, Vec<_>) = (0..drawn_count)
        .map(OperatorId)
        .partition(|id| plan.faults.iter().any(|fault| fault.operators.contains(id)));
    let faulty_count = get_fault_limit(operator_count.into());
    let honest_count = usize::from(operator_count) - faulty_count;
    let kept_honest = (0..honest_count).map(|index| honest[index * honest.len() / honest_count]);
    let kept = OperatorSet::from_iter(faulty.into_iter().take(faulty_count).chain(kept_honest));
    let renumber_set = |set: &mut OperatorSet| {
        let ids = (0..).zip(&kept).filter(|(_, id)| set.contains(id));
        *set = ids.map(|(index, _)| OperatorId(index)).collect();
    };
    for fault in &mut plan.faults {
        renumber_set(&mut fault.operators);
        match &mut fault.kind {
            FaultKind::Partition { peers, .. } => renumber_set(peers),
            FaultKind::Equivocation { recipients } => recipients.iter_mut().for_each(renumber_set),
            _ => {}
        }
    }
    plan
}

fn draw_phase(rng: &mut ChaCha8Rng, faulty: &[u32], (at_ms, until_ms): (u64, u64)) -> Vec<Value> {
    let kind_count = rng.random_range(2..=4);
    let exclusive_count = rng.random_range(0..=2).min(faulty.len() - 1);
    let group_count = exclusive_count + usize::from(kind_count > exclusive_count);
    let exclusive = EXCLUSIVE_KINDS.iter().sample(rng, exclusive_count);
    let shared = SHARED_KINDS
        .into_iter()
        .sample(rng, kind_count - exclusive_count);
    let kinds = (exclusive.into_iter().map(|kind| (*kind, &[][..]))).chain(shared);
    let build_fault = |(index, (kind, modes)): (usize, (&str, &[&str]))| {
        let group = faulty
            .iter()
            .skip(index.min(exclusive_count))
            .step_by(group_count);
        let mut fault = match kind {
            "slow" => {
                json!({"cpu_fraction": ([0.1, 0.3, 0.6].choose(rng)), "fsync_delay_ms": ([0, 50, 300].choose(rng))})
            }
            "partition" => {
                json!({"peers": "first_half", "direction": (["both", "outbound"].choose(rng))})
            }
            "old_disk" => json!({"snapshot_at_ms": ONSET_MS / 2}),
            "corrupt_disk" => json!({"flipped_bit_count": 8}),
            "clock_skew" => json!({"offset_ms": rng.random_range(-1_500..=1_500)}),
            "equivocation" => json!({"recipients": ["first_half", "second_half"]}),
            _ => json!({"mode": modes.choose(rng)}),
        };
        fault["kind"] = json!(kind);
        fault["operators"] = group.copied().collect();
        fault["at_ms"] = json!(at_ms);
        // An operator with a disk fault restarts at once, and recovers under the load.
        let is_disk_fault = matches!(kind, "wipe" | "old_disk" | "corrupt_disk");
        fault["until_ms"] = json!(if is_disk_fault { at_ms } else { until_ms });
        fault
    };
    kinds.enumerate().map(build_fault).collect()
}

/// In half of the draws, the operators that combine kinds in `phase` also lie about block proofs,
/// unless they already lie to clients.
fn draw_block_lie(rng: &mut ChaCha8Rng, phase: &[Value]) -> Option<Value> {
    let mode = ["stale_block", "dropped_nonce", "other_nonce"].get(rng.random_range(0..6))?;
    let last =
        (phase.last()).filter(|last| EXCLUSIVE_KINDS.iter().all(|kind| last["kind"] != *kind))?;
    (phase.iter().all(|fault| fault["kind"] != "lying_to_clients")).then(|| {
        json!({"kind": "lying_to_clients", "mode": mode, "operators": last["operators"], "at_ms": last["at_ms"], "until_ms": last["until_ms"]})
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ApiForgery;

    fn is_block_lie(kind: &FaultKind) -> bool {
        matches!(
            kind,
            FaultKind::LyingToClients(lie) if ApiForgery::BLOCK_LIES.contains(lie)
        )
    }

    #[test]
    fn draw_each_lie_about_block_proofs() {
        let plans = (0..30).map(|seed| draw_scaled_plan(seed, 100, 60_000));
        let kinds = Vec::from_iter(plans.flat_map(|plan| plan.faults).map(|fault| fault.kind));
        for forgery in ApiForgery::BLOCK_LIES {
            assert!(
                kinds.contains(&FaultKind::LyingToClients(forgery)),
                "{forgery:?}"
            );
        }
    }

    #[test]
    fn give_every_faulty_operator_an_implemented_fault_in_both_phases() {
        for (seed, operator_count) in (0..300).zip([4, 7, 100].into_iter().cycle()) {
            let plan = FaultPlan::parse(&draw_fault_file(seed, operator_count, 60_000).to_string())
                .unwrap();
            assert!(plan.faults_not_run.is_empty(), "seed {seed}");
            let [first, second] = [ONSET_MS, 30_000].map(|at_ms| {
                let faults = plan.faults.iter().filter(|fault| fault.at_ms == at_ms);
                let kinds = faults.clone().filter(|fault| !is_block_lie(&fault.kind));
                assert!((2..=4).contains(&kinds.count()), "seed {seed}");
                OperatorSet::from_iter(faults.flat_map(|fault| fault.operators.clone()))
            });
            assert_eq!(first.len(), get_fault_limit(operator_count as usize));
            assert_eq!(first, second, "seed {seed}");
        }
    }
}
