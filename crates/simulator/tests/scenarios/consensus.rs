//! Faulty leaders, voters and clocks.

use vidalia_simulator::{
    CatchUpForgery, Direction, DisturbanceKind, FaultKind, Forgery, ForgeryMode, LeaderMode,
    StallMode, WithholdingMode,
};

use vidalia_types::limits::PERIOD_MS;

use crate::*;

#[test]
fn replace_a_killed_or_frozen_leader() {
    assert_leader_replaced(FaultKind::Kill);
    assert_leader_replaced(FaultKind::Pause);
}

#[test]
fn replace_a_leader_that_proposes_nothing() {
    assert_leader_replaced(FaultKind::SilentLeader(LeaderMode::NoProposal));
}

#[test]
fn replace_a_leader_that_is_barely_on_time() {
    assert_leader_replaced(FaultKind::SilentLeader(LeaderMode::DelayProposal {
        timeout_fraction: 0.7,
    }));
}

#[test]
fn replace_a_leader_that_omits_lanes() {
    assert_leader_replaced(FaultKind::SilentLeader(LeaderMode::CensorLanes));
}

#[test]
fn replace_a_leader_that_reports_stale_time() {
    assert_leader_replaced(FaultKind::SilentLeader(LeaderMode::StaleTime));
}

#[test]
fn acknowledge_within_a_second_while_combiners_withhold_signatures() {
    for (scenario, report) in run_seeds(FirstLeader::Honest, |scenario| {
        add_endless_fault(
            scenario,
            FaultKind::WithheldVotes(WithholdingMode::AllPeers),
        )
    }) {
        let latency_ms = report.max_acknowledgment_ms;
        assert!(
            latency_ms <= 1_000,
            "seed {}: {latency_ms} ms",
            scenario.seed
        );
        let (first_view, last_view, _) = get_views(&scenario, &report);
        assert_eq!(first_view, last_view, "seed {}", scenario.seed);
    }
}

#[test]
fn sign_on_time_when_the_leader_informs_only_a_quorum() {
    let add_faults = |scenario: &mut Scenario| {
        add_endless_fault(
            scenario,
            FaultKind::SilentLeader(LeaderMode::SendToSubset {
                honest_recipient_count: None,
            }),
        );
        add_endless_fault(
            scenario,
            FaultKind::WithheldShares(WithholdingMode::AllPeers),
        );
    };
    for (_, report) in run_seeds(FirstLeader::Faulty, add_faults) {
        assert!(report.has_faulty_leader);
    }
}

#[test]
fn hand_the_lead_to_a_faulty_operator_before_a_leader_fault() {
    let add_fault = |scenario: &mut Scenario| {
        add_endless_fault(scenario, FaultKind::SilentLeader(LeaderMode::NoProposal))
    };
    for (_, report) in run_seeds(FirstLeader::Honest, add_fault) {
        assert!(report.has_faulty_leader);
    }
}

/// Once the faulty operators are dead, progress needs the vote of the one that timed out.
#[test]
fn keep_voting_in_the_view_after_timing_out_alone() {
    assert_leader_stays(|scenario| {
        let isolated: OperatorSet = [OperatorId(
            (scenario.faulty.last().unwrap().0 + 2) % OPERATOR_COUNT,
        )]
        .into();
        let kind = FaultKind::Partition {
            peers: isolated.clone(),
            direction: Direction::Outbound,
        };
        scenario.add_fault(&(&list_operators() - &isolated), 500, Some(2_000), kind);
        scenario.add_fault(&scenario.faulty.clone(), 4_000, None, FaultKind::Kill);
    });
}

#[test]
fn keep_leader_when_peers_report_false_heights_and_tips() {
    assert_leader_stays(|scenario| {
        add_endless_fault(
            scenario,
            FaultKind::LyingToPeers(CatchUpForgery::FalseHeight),
        )
    });
}

#[test]
fn keep_leader_when_invalid_votes_arrive_first() {
    let forgery = Forgery {
        mode: ForgeryMode::RandomValidEncoding,
        send_early: true,
        probability_per_period: 0.5,
    };
    assert_leader_stays(|scenario| add_endless_fault(scenario, FaultKind::InvalidVotes(forgery)));
}

#[test]
fn keep_block_time_true_despite_false_clocks() {
    for offset_ms in [-100_000, 100_000] {
        let add_skew = |scenario: &mut Scenario| {
            add_endless_fault(scenario, FaultKind::ClockSkew { offset_ms })
        };
        for (scenario, report) in run_seeds(FirstLeader::Faulty, add_skew) {
            let (_, _, leader) = get_views(&scenario, &report);
            let end_ms = report.start_unix_ms + report.duration_ms;
            assert!(
                (end_ms - 1_000..=end_ms).contains(&report.statuses[&leader].block_timestamp_ms)
            );
        }
    }
}

#[test]
fn agree_despite_twins_and_mutated_messages() {
    run_seeds(FirstLeader::Faulty, |scenario| {
        let faulty = scenario.faulty.clone();
        scenario.add_disturbance(&faulty, 0, 8_000, DisturbanceKind::Twin);
        scenario.add_disturbance(
            &faulty,
            4_000,
            8_000,
            DisturbanceKind::MutatedMessages { percent: 20 },
        );
    });
}

#[test]
fn change_committee_despite_twins() {
    let add_faults = |scenario: &mut Scenario| {
        scenario.add_fault(&choose_honest(scenario), 0, None, FaultKind::Replace);
        scenario.add_disturbance(&scenario.faulty.clone(), 500, 8_000, DisturbanceKind::Twin);
    };
    for (_, report) in run_seeds(FirstLeader::Faulty, add_faults) {
        assert_eq!(report.statuses[&OperatorId(OPERATOR_COUNT)].key_epoch, 1);
    }
}

/// With a full timeout for each, the fourth silent leader made a period late.
#[test]
fn sign_on_time_despite_four_silent_leaders_in_a_row() {
    let mut scenario = Scenario {
        load_ms: 2_000,
        ..Scenario::new(0, Setup::new(13))
    };
    let rehearsal = run_scenario(&scenario).unwrap();
    scenario.faulty = rehearsal.initial_leaders[..4].iter().copied().collect();
    let onset_ms = 2 * PERIOD_MS - 100 - rehearsal.start_unix_ms % PERIOD_MS;
    scenario.add_fault(
        &scenario.faulty.clone(),
        onset_ms,
        None,
        FaultKind::SilentLeader(LeaderMode::NoProposal),
    );
    let lag_ms = run_scenario(&scenario).unwrap().max_lag_ms;
    assert!((1_200..2_400).contains(&lag_ms), "lag {lag_ms} ms");
}

/// With 33 of 100 faulty, a faulty leader has more than five faulty successors with probability
/// 0.08%. With a full timeout for each successor that stalls, the second made a period late.
#[test]
fn sign_on_time_despite_six_stalling_leaders_in_a_row() {
    let healthy = Scenario {
        load_ms: 2_000,
        ..Scenario::new(0, Setup::new(19))
    };
    let rehearsal = run_scenario(&healthy).unwrap();
    let faulty = rehearsal.initial_leaders[..6].iter().copied().collect();
    let onset_ms = 2 * PERIOD_MS - 100 - rehearsal.start_unix_ms % PERIOD_MS;
    for mode in StallMode::ALL {
        let mut scenario = healthy.clone();
        scenario.faulty.clone_from(&faulty);
        for kind in [
            FaultKind::SilentLeader(LeaderMode::Stall(mode)),
            FaultKind::WithheldShares(WithholdingMode::AllPeers),
        ] {
            scenario.add_fault(&faulty, onset_ms, None, kind);
        }
        let lag_ms = run_scenario(&scenario).unwrap().max_lag_ms;
        assert!(
            (2_500..=3_000).contains(&lag_ms),
            "{mode:?}: lag {lag_ms} ms"
        );
    }
}

/// With a fixed time for a takeover, one honest successor after another was replaced.
#[test]
fn keep_honest_successor_when_all_operators_are_slow() {
    for seed in 0..8 {
        let setup = Setup {
            key_seed: seed % 4,
            ..Setup::new(10)
        };
        let mut scenario = Scenario {
            load_ms: 2_000,
            ..Scenario::new(seed, setup)
        };
        let rehearsal = run_scenario(&scenario).unwrap();
        let leaders = rehearsal.initial_leaders;
        scenario.faulty = [leaders[0], leaders[8], leaders[9]].into();
        let onset_ms = 4 * PERIOD_MS - rehearsal.start_unix_ms % PERIOD_MS;
        scenario.add_fault(&scenario.faulty.clone(), onset_ms, None, FaultKind::Kill);
        let kind = DisturbanceKind::SlowJobs { max_delay_ms: 150 };
        scenario.add_disturbance(&leaders.into_iter().collect(), 2_000, 12_000, kind);
        let report = run_scenario(&scenario).unwrap();
        for (period, time_ms) in report.checkpoint_times_ms {
            let lag_ms = report.start_unix_ms + time_ms - period.get_end_ms();
            assert!(time_ms < onset_ms || lag_ms < 2_000, "lag {lag_ms} ms");
        }
    }
}

#[test]
fn commit_on_a_network_that_is_slower_than_the_timeout() {
    let kind = DisturbanceKind::LossyNetwork {
        loss_percent: 0,
        duplicate_percent: 0,
        max_delay_ms: 900,
    };
    let add_faults = |scenario: &mut Scenario| {
        add_endless_fault(scenario, FaultKind::Kill);
        scenario.add_disturbance(&list_operators(), 0, 60_000, kind);
    };
    for (_, report) in run_seeds(FirstLeader::Honest, add_faults) {
        let mut times_ms = report.checkpoint_times_ms.into_values();
        assert!(times_ms.any(|time_ms| (40_000..60_000).contains(&time_ms)));
    }
}
