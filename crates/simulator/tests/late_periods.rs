//! Cases with at most `f` faulty members in which a period is signed late, or not at all.

use std::ops::Range;

use vidalia_consensus::Body;
use vidalia_replica::Message;
use vidalia_simulator::{
    Cluster, Delivery, FaultKind, LeaderMode, LoadReport, LoadTest, OperatorSet, Property,
    Scenario, Setup, StallMode, Violation, WithholdingMode, run_load_test, run_scenario,
};
use vidalia_types::{
    OperatorId, Recipient,
    limits::{MAX_CHECKPOINT_LAG_MS, PERIOD_MS},
};

fn run_case(name: &str, operator_count: u16, adjust_test: impl Fn(&mut LoadTest)) -> LoadReport {
    let mut test = LoadTest::find_case(name, operator_count).unwrap();
    adjust_test(&mut test);
    let report = run_load_test(&test).unwrap_or_else(|error| panic!("{error}"));
    println!("{name}: {report}");
    report
}

#[test]
#[should_panic(expected = "known issue: seven faulty leaders in a row make a period late")]
fn sign_on_time_despite_seven_stalling_leaders_in_a_row() {
    let mut scenario = Scenario {
        load_ms: 2_000,
        ..Scenario::new(0, Setup::new(22))
    };
    let rehearsal = run_scenario(&scenario).unwrap();
    scenario.faulty = rehearsal.initial_leaders[..7].iter().copied().collect();
    let onset_ms = 2 * PERIOD_MS - 100 - rehearsal.start_unix_ms % PERIOD_MS;
    for kind in [
        FaultKind::SilentLeader(LeaderMode::Stall(StallMode::PublicOpening)),
        FaultKind::WithheldShares(WithholdingMode::AllPeers),
    ] {
        scenario.add_fault(&scenario.faulty.clone(), onset_ms, None, kind);
    }
    if let Err(error) = run_scenario(&scenario) {
        assert_eq!(error.violation.property, Property::Promise5, "{error}");
        panic!("known issue: seven faulty leaders in a row make a period late: {error}");
    }
}

#[test]
fn sign_on_time_with_half_of_the_cpu_time_that_the_load_needs() {
    for (name, seed) in ["healthy", "overload", "overload-frozen"]
        .into_iter()
        .flat_map(|name| [(name, 0), (name, 1)])
    {
        let report = run_case(name, 7, |test| {
            (test.seed, test.hardware.cpu_millicores) = (seed, 300)
        });
        assert!(report.compute_max_lag_ms(..) <= MAX_CHECKPOINT_LAG_MS);
    }
}

/// Returns the longest lag of each overload case of each of `seeds`.
fn iterate_lags_with_half_of_the_cpu_time(seeds: Range<u64>) -> impl Iterator<Item = u64> {
    seeds.flat_map(|seed| {
        ["overload-frozen", "overload"].map(|name| {
            let report = run_case(name, 7, |test| {
                (test.seed, test.hardware.cpu_millicores) = (seed, 300)
            });
            report.compute_max_lag_ms(..)
        })
    })
}

/// Bounds the known issue of the next test, which makes about 1 run in 250 late. Any change of the
/// order of events moves those runs to other seeds.
#[test]
fn limit_late_periods_in_thirty_seeds_with_half_of_the_cpu_time() {
    let lags_ms = iterate_lags_with_half_of_the_cpu_time(43..73);
    let late_lags_ms = Vec::from_iter(lags_ms.filter(|lag_ms| *lag_ms > MAX_CHECKPOINT_LAG_MS));
    assert!(late_lags_ms.len() <= 1, "{late_lags_ms:?}");
    let is_bounded = |lag_ms: &u64| *lag_ms <= MAX_CHECKPOINT_LAG_MS + 100;
    assert!(late_lags_ms.iter().all(is_bounded), "{late_lags_ms:?}");
}

#[test]
#[should_panic(expected = "known issue: a sudden overload makes a period late")]
fn sign_on_time_in_every_seed_with_half_of_the_cpu_time() {
    for lag_ms in iterate_lags_with_half_of_the_cpu_time(137..537) {
        assert!(
            lag_ms <= MAX_CHECKPOINT_LAG_MS,
            "known issue: a sudden overload makes a period late: a lag of {lag_ms} ms"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: a starved CPU makes a period late")]
fn sign_on_time_with_a_tenth_of_a_core() {
    // Any change of the order of events moves the late periods to other seeds.
    for seed in 0..20 {
        let report = run_case("healthy", 7, |test| {
            (test.seed, test.hardware.cpu_millicores) = (seed, 100)
        });
        assert!(
            report.compute_max_lag_ms(..) <= MAX_CHECKPOINT_LAG_MS,
            "known issue: a starved CPU makes a period late: {report}"
        );
    }
}

#[test]
fn keep_leader_and_latency_while_faulty_peers_flood_it_with_requests() {
    for seed in 0..5 {
        let report = run_case("request-flood", 16, |test| {
            (test.seed, test.load_ms) = (seed, 10_000)
        });
        assert_eq!(report.count_replaced_honest_leaders(), 0);
        assert!(report.compute_acknowledgment_ms(6_000.., 50) <= 1_000);
        assert!(report.compute_max_lag_ms(..) <= 1_000);
    }
}

#[test]
#[should_panic(expected = "known issue: faulty peers can saturate the incoming link")]
fn sign_on_time_while_faulty_peers_flood_the_incoming_link_of_each_leader() {
    for seed in 0..6 {
        let report = run_case("response-flood", 16, |test| test.seed = seed);
        assert!(
            report.compute_max_lag_ms(..) <= MAX_CHECKPOINT_LAG_MS,
            "known issue: faulty peers can saturate the incoming link: {report}"
        );
    }
}

#[test]
fn keep_committing_while_faulty_peers_flood_the_incoming_link_of_each_leader() {
    let reports = [0, 1].map(|seed| run_case("response-flood", 16, |test| test.seed = seed));
    for report in &reports {
        assert!(report.count_replaced_honest_leaders() > 0);
        assert_eq!(report.count_unknown_outcomes(), 0);
    }
}

/// Returns whether operator 0 gives `leader` a timeout of at least 9.6 s.
fn has_long_timeout(cluster: &Cluster, leader: OperatorId) -> bool {
    let status = cluster.get_frontend(OperatorId(0)).unwrap().get_status();
    let status = status.consensus.as_ref().unwrap();
    status.leader == leader && status.leader_timeout_ms >= 9_600
}

/// Returns the time from the end of an outage until a checkpoint. Messages for which `is_delayed` holds
/// take 4 s, until the timeout is 9.6 s and a faulty member leads, which stalls.
fn measure_recovery_ms(is_delayed: fn(&Message) -> bool) -> u64 {
    let (faulty, honest) = (OperatorId(3), OperatorSet::from([0, 1, 2].map(OperatorId)));
    let mut scenario = Scenario::new(0, Setup::new(4));
    (scenario.load_ms, scenario.faulty) = (0, [faulty].into());
    let kind = FaultKind::SilentLeader(LeaderMode::Stall(StallMode::PublicOpening));
    scenario.add_fault(&[faulty].into(), 0, None, kind);
    let mut cluster = Cluster::open(&scenario).unwrap();
    cluster.set_filter(move |envelope| Delivery::Delay {
        delay_ms: 4_000 * u64::from(is_delayed(envelope.message)),
    });
    (cluster.run_until(300_000, |cluster| has_long_timeout(cluster, faulty))).unwrap();
    cluster.set_filter(|_| Delivery::Deliver);
    let healed_ms = cluster.get_unix_ms();
    cluster.run_until_checkpoint(&honest, 60_000).unwrap();
    cluster.get_unix_ms() - healed_ms
}

#[test]
#[should_panic(expected = "known issue: a faulty leader uses an increased timeout")]
fn replace_faulty_leader_on_time_after_slow_votes() {
    let recovery_ms = measure_recovery_ms(
        |message| matches!(message, Message::Consensus(message) if matches!(message.body, Body::Vote { .. })),
    );
    assert!(
        recovery_ms <= PERIOD_MS + MAX_CHECKPOINT_LAG_MS,
        "known issue: a faulty leader uses an increased timeout: {recovery_ms} ms"
    );
}

#[test]
fn replace_faulty_leader_on_time_after_a_slow_network() {
    let recovery_ms = measure_recovery_ms(|_| true);
    assert!(
        recovery_ms <= PERIOD_MS + MAX_CHECKPOINT_LAG_MS,
        "{recovery_ms} ms"
    );
}

#[test]
fn replace_faulty_leader_on_time_after_an_outage_in_which_it_left_and_returned()
-> Result<(), Violation> {
    let [observer, absent, faulty] = [0, 2, 3].map(OperatorId);
    let mut scenario = Scenario::new(0, Setup::with_fixed_leaders(4));
    (scenario.load_ms, scenario.faulty) = (0, [faulty].into());
    for kind in [
        FaultKind::SilentLeader(LeaderMode::Stall(StallMode::PublicOpening)),
        FaultKind::WithheldVotes(WithholdingMode::AllPeers),
    ] {
        scenario.add_fault(&[faulty].into(), 0, None, kind);
    }
    let mut cluster = Cluster::open(&scenario)?;
    cluster.stop_operator(absent);
    let silence_ms = cluster.get_unix_ms() + 20_000..cluster.get_unix_ms() + 23_000;
    cluster.set_filter(move |envelope| {
        match envelope.from == faulty && silence_ms.contains(&envelope.unix_ms) {
            true => Delivery::Drop,
            false => Delivery::Deliver,
        }
    });
    cluster.run_for(24_000)?;
    let epoch = cluster
        .get_governance(observer)
        .unwrap()
        .get_committee()
        .epoch;
    // Without its notices, the outage could rest in one of its views before the timeout is long.
    cluster.run_until(300_000, |cluster| {
        let status = cluster.get_frontend(observer).unwrap().get_status();
        let body = Body::ComplaintNotice(status.consensus.as_ref().unwrap().view);
        let message = Message::Consensus(vidalia_consensus::Message { epoch, body });
        has_long_timeout(cluster, faulty)
            || (cluster.inject_message(faulty, Recipient::All, &message)).is_err()
    })?;
    assert!(has_long_timeout(&cluster, faulty));
    cluster.start_operator(absent)?;
    cluster.run_until_checkpoint(&[observer].into(), PERIOD_MS + MAX_CHECKPOINT_LAG_MS)
}

#[test]
fn replace_faulty_leader_on_time_after_a_one_way_partition() -> Result<(), Violation> {
    let [observer, partitioned, faulty] = [0, 2, 3].map(OperatorId);
    let mut scenario = Scenario::new(0, Setup::with_fixed_leaders(4));
    (scenario.load_ms, scenario.faulty) = (0, [faulty].into());
    for kind in [
        FaultKind::SilentLeader(LeaderMode::Stall(StallMode::PublicOpening)),
        FaultKind::WithheldVotes(WithholdingMode::AllPeers),
    ] {
        scenario.add_fault(&[faulty].into(), 0, None, kind);
    }
    let mut cluster = Cluster::open(&scenario)?;
    cluster.set_filter(move |envelope| match envelope.to == partitioned {
        true => Delivery::Drop,
        false => Delivery::Deliver,
    });
    cluster.run_until(300_000, |cluster| has_long_timeout(cluster, faulty))?;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until_checkpoint(&[observer].into(), PERIOD_MS + MAX_CHECKPOINT_LAG_MS)
}

#[test]
fn sign_with_newcomer_that_starts_after_the_switch_while_one_member_is_down() {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario).unwrap();
    let newcomer = cluster.create_newcomer();
    cluster.get_disks(newcomer).wipe_data();
    cluster.stop_operator(newcomer);
    cluster.propose_membership(&[newcomer].into(), &[OperatorId(3)].into());
    (cluster.run_until(60_000, |cluster| cluster.has_switched(OperatorId(0)))).unwrap();
    let members = OperatorSet::from([0, 1].map(OperatorId));
    cluster.run_until_checkpoint(&members, 5_000).unwrap();
    cluster.stop_operator(OperatorId(2));
    cluster.start_operator(newcomer).unwrap();
    cluster.run_for(PERIOD_MS).unwrap();
    cluster.run_until_checkpoint(&members, 60_000).unwrap();
}
