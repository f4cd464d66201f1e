//! Restarts and lost, old or wrong disks.

use vidalia_simulator::{
    CatchUpForgery, DisturbanceKind, FaultKind, PowerLossTrigger, WithholdingMode,
};

use crate::*;

const TRIGGERS: [PowerLossTrigger; 4] = [
    PowerLossTrigger::Immediate,
    PowerLossTrigger::AfterVote,
    PowerLossTrigger::AfterShare,
    PowerLossTrigger::AfterWrites(6),
];

/// Kills the faulty operators, and then cuts the power of those that `choose_operators` returns.
fn run_power_losses(choose_operators: fn(&Scenario) -> OperatorSet) {
    for trigger in TRIGGERS {
        run_seeds(FirstLeader::Honest, |scenario| {
            add_endless_fault(scenario, FaultKind::Kill);
            scenario.add_disturbance(
                &choose_operators(scenario),
                4_000,
                6_500,
                DisturbanceKind::PowerLoss(trigger),
            );
        });
    }
}

#[test]
fn resume_after_a_power_loss_of_exactly_a_quorum() {
    run_power_losses(list_honest);
}

#[test]
fn resume_after_one_restart_among_exactly_a_quorum() {
    run_power_losses(choose_honest);
}

#[test]
fn keep_acknowledged_requests_through_repeated_power_losses() {
    run_seeds(FirstLeader::Honest, |scenario| {
        for (at_ms, write_count) in (1_000..8_000).step_by(1_500).zip([0, 2, 5, 9, 20]) {
            let kind = DisturbanceKind::PowerLoss(PowerLossTrigger::AfterWrites(write_count));
            scenario.add_disturbance(&list_operators(), at_ms, at_ms + 300, kind);
        }
    });
}

/// Runs `add_fault` for one faulty operator, with pruned history, while the other forges data.
fn run_with_forged_responses(add_fault: impl Fn(&mut Scenario, &OperatorSet)) -> Vec<u64> {
    let mut rebuild_counts = Vec::new();
    for forgery in [
        CatchUpForgery::FalseHeight,
        CatchUpForgery::CorruptOrStalledStateChunks,
    ] {
        let add_faults = |scenario: &mut Scenario| {
            let [victim, faulty_peer] =
                [scenario.faulty.first(), scenario.faulty.last()].map(|id| [*id.unwrap()].into());
            scenario.should_prune_history = true;
            scenario.add_fault(&faulty_peer, 0, None, FaultKind::LyingToPeers(forgery));
            add_fault(scenario, &victim);
        };
        for (scenario, report) in run_seeds(FirstLeader::Faulty, add_faults) {
            let status = &report.statuses[scenario.faulty.first().unwrap()];
            assert!(status.signing);
            rebuild_counts.push(status.rebuild_count);
        }
    }
    rebuild_counts
}

#[test]
fn rebuild_a_wiped_disk_although_the_process_is_killed_midway() {
    run_with_forged_responses(|scenario, victim| {
        scenario.add_fault(victim, ONSET_MS, Some(2_600), FaultKind::Wipe);
        scenario.add_disturbance(
            victim,
            2_650,
            3_500,
            DisturbanceKind::PowerLoss(PowerLossTrigger::AfterWrites(4)),
        );
    });
}

#[test]
fn fetch_a_snapshot_when_an_old_disk_needs_pruned_blocks() {
    let rebuild_counts = run_with_forged_responses(|scenario, victim| {
        scenario.add_fault(
            victim,
            15_000,
            Some(15_100),
            FaultKind::OldDisk { snapshot_at_ms: 0 },
        );
    });
    assert!(
        rebuild_counts.iter().all(|count| *count == 1),
        "{rebuild_counts:?}"
    );
}

#[test]
fn repair_a_corrupt_disk() {
    run_with_forged_responses(|scenario, victim| {
        scenario.add_fault(
            victim,
            5_000,
            Some(5_100),
            FaultKind::CorruptDisk {
                flipped_bit_count: 10,
            },
        );
    });
}

#[test]
fn rebuild_a_state_whose_root_differs_from_the_signed_one() {
    let rebuild_counts = run_with_forged_responses(|scenario, victim| {
        scenario.add_disturbance(victim, ONSET_MS, 2_600, DisturbanceKind::WrongRoot)
    });
    assert!(rebuild_counts.contains(&1), "{rebuild_counts:?}");
}

/// The twins lead and offer conflicting blocks to an operator that has just lost its vote log.
#[test]
fn sign_no_second_vote_after_a_wipe() {
    run_seeds(FirstLeader::Faulty, |scenario| {
        let [first, second] =
            [scenario.faulty.first(), scenario.faulty.last()].map(|id| [*id.unwrap()].into());
        let (twins, wiped) = if scenario.seed % 2 == 0 {
            (first, second)
        } else {
            (second, first)
        };
        scenario.add_disturbance(&twins, 0, 8_000, DisturbanceKind::Twin);
        scenario.add_fault(&wiped, ONSET_MS, Some(ONSET_MS + 1), FaultKind::Wipe);
    });
}

/// No checkpoint, and so no snapshot, can be made without the operator that is behind.
#[test]
fn catch_up_on_blocks_when_no_newer_snapshot_is_signed() {
    run_seeds(FirstLeader::Honest, |scenario| {
        add_endless_fault(
            scenario,
            FaultKind::WithheldShares(WithholdingMode::AllPeers),
        );
        add_endless_fault(
            scenario,
            FaultKind::LyingToPeers(CatchUpForgery::CorruptOrStalledStateChunks),
        );
        scenario.add_fault(
            &choose_honest(scenario),
            3_000,
            Some(28_000),
            FaultKind::Kill,
        );
    });
}

/// The operators with false clocks complain but cannot vote, so view after view times out.
#[test]
fn resume_soon_after_a_long_outage_that_raised_the_timeout() {
    let add_faults = |scenario: &mut Scenario| {
        add_endless_fault(scenario, FaultKind::ClockSkew { offset_ms: 100_000 });
        scenario.add_fault(
            &choose_honest(scenario),
            3_000,
            Some(36_000),
            FaultKind::Kill,
        );
    };
    for (_, report) in run_seeds(FirstLeader::Honest, add_faults) {
        let mut times_ms = report.checkpoint_times_ms.into_values();
        assert!(times_ms.any(|time_ms| (36_000..39_000).contains(&time_ms)));
    }
}

/// Wipes `f` honest operators at once and later kills `f` others, so that every quorum then needs
/// all of the rebuilt ones.
fn run_wipe_and_kill(seed: u64, operator_count: u16) {
    let fault_limit = vidalia_types::get_fault_limit(operator_count.into());
    let [wiped, killed]: [OperatorSet; 2] = [0, 1].map(|offset| {
        let ids = (offset..).step_by(3).take(fault_limit);
        ids.map(|id| OperatorId((id + seed as u16) % operator_count))
            .collect()
    });
    let mut scenario = Scenario::new(seed, Setup::new(operator_count));
    scenario.load_ms = 22_000;
    scenario.add_fault(&wiped, ONSET_MS, Some(ONSET_MS + 1), FaultKind::Wipe);
    scenario.add_fault(&killed, 15_000, None, FaultKind::Kill);
    scenario.faulty = killed;
    let report = run_scenario(&scenario).unwrap_or_else(|error| panic!("{error}"));
    assert!(wiped.iter().all(|id| report.statuses[id].signing));
}

#[test]
fn keep_signing_when_rebuilt_operators_replace_killed_ones() {
    (0..SEED_COUNT).for_each(|seed| run_wipe_and_kill(seed, OPERATOR_COUNT));
}

/// The peers have restarted since the operator's last vote, so only its missing log shows the loss.
#[test]
fn abstain_after_a_wipe_that_no_peer_can_see() {
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.faulty = [OperatorId(0)].into();
    scenario.add_fault(
        &scenario.faulty.clone(),
        1_000,
        Some(7_000),
        FaultKind::Wipe,
    );
    scenario.add_fault(
        &[1, 2, 3].map(OperatorId).into(),
        4_000,
        Some(4_100),
        FaultKind::Kill,
    );
    scenario.add_fault(
        &[OperatorId(1)].into(),
        6_500,
        Some(20_000),
        FaultKind::Kill,
    );
    let mut times_ms = run_scenario(&scenario)
        .unwrap()
        .checkpoint_times_ms
        .into_values();
    assert!(!times_ms.any(|time_ms| (7_000..20_000).contains(&time_ms)));
}

/// Blocks commit unsigned until an operator returns. The newest period is then signed and stored as
/// a snapshot, and all operators restart before they have signed the older ones.
#[test]
fn sign_missed_periods_below_the_snapshot_after_a_restart() {
    for (seed, restart_ms) in (0..).zip((40_500..43_500).step_by(500)) {
        let mut scenario = Scenario::new(seed, Setup::new(4));
        scenario.faulty = [OperatorId(0)].into();
        add_endless_fault(
            &mut scenario,
            FaultKind::WithheldShares(WithholdingMode::AllPeers),
        );
        scenario.add_fault(
            &[OperatorId(1)].into(),
            ONSET_MS,
            Some(40_000),
            FaultKind::Kill,
        );
        let all = (0..4).map(OperatorId).collect();
        scenario.add_fault(&all, restart_ms, Some(restart_ms + 100), FaultKind::Kill);
        run_scenario(&scenario).unwrap();
    }
}
