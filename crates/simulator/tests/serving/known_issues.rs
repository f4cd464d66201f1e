//! Slow operators, slow networks, fast clocks and a full disk (`docs/known-issues.md`). Any change of
//! the order of events moves a failure to other seeds, so the tests stop at the first of several.

use vidalia_consensus::Body;
use vidalia_replica::Message;
use vidalia_simulator::{
    Cluster, Delivery, FaultKind, LoadFault, LoadReport, LoadTest, OperatorSet, STAGE_NAMES,
    Scenario, Setup, WithholdingMode, run_load_test, run_scenario,
};
use vidalia_types::{
    OperatorId,
    limits::{MAX_CHECKPOINT_LAG_MS, PERIOD_MS},
};

use crate::{OBSERVER, build_idle_scenario, list_operators};

const WITHHELD_VOTES: FaultKind = FaultKind::WithheldVotes(WithholdingMode::AllPeers);
const WITHHELD_SHARES: FaultKind = FaultKind::WithheldShares(WithholdingMode::AllPeers);

/// Runs 7 operators, of which two have the faults `kinds`, and an honest one has `slowness`.
fn iterate_reports(kinds: &[FaultKind], slowness: LoadFault) -> impl Iterator<Item = LoadReport> {
    let faults = kinds.iter().cloned().map(LoadFault::Byzantine);
    let faults = Vec::from_iter(faults.chain([slowness]));
    (0..20).map(move |seed| {
        let test = LoadTest {
            seed,
            faults: faults.clone(),
            faulty_leader_count: Some(0),
            ..LoadTest::find_case("healthy", 7).unwrap()
        };
        let report = run_load_test(&test).unwrap_or_else(|error| panic!("{error}"));
        println!("seed {seed}: {report}");
        report
    })
}

/// The operator executes 10,000 of the offered 30,000 requests a second.
const SLOW_EXECUTION: LoadFault = LoadFault::SlowExecution {
    execution_ns: 100_000,
};

#[test]
#[should_panic(expected = "known issue: a slow voter gets honest leaders replaced")]
fn keep_quick_leader_when_a_quorum_needs_a_slow_voter() {
    let slowness = LoadFault::SlowDisk {
        fsync_delay_ms: 200,
    };
    for report in iterate_reports(&[WITHHELD_VOTES, WITHHELD_SHARES], slowness) {
        let leader_count = report.count_replaced_honest_leaders();
        assert!(
            leader_count <= 1,
            "known issue: a slow voter gets honest leaders replaced: {leader_count} leaders"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: admitted writes wait for seconds")]
fn refuse_writes_that_a_slow_voter_cannot_commit_on_time() {
    let stage = STAGE_NAMES.iter().position(|name| *name == "proposal");
    for report in iterate_reports(&[WITHHELD_VOTES, WITHHELD_SHARES], SLOW_EXECUTION) {
        let stages_ms = (report.requests.iter()).filter_map(|request| request.stages_ms);
        let wait_ms = stages_ms.map(|stages_ms| stages_ms[stage.unwrap()]).max();
        assert!(
            wait_ms.unwrap() <= 3_000,
            "known issue: admitted writes wait for seconds: {wait_ms:?} ms from batch to proposal"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: a starved signer delays checkpoints")]
fn sign_on_time_from_the_onset_of_a_starved_signer() {
    let slowness = LoadFault::SlowExecution {
        execution_ns: 200_000,
    };
    for report in iterate_reports(&[WITHHELD_SHARES], slowness) {
        let lag_ms = report.compute_max_lag_ms(..);
        assert!(
            lag_ms <= MAX_CHECKPOINT_LAG_MS,
            "known issue: a starved signer delays checkpoints: a lag of {lag_ms} ms"
        );
    }
}

pub fn find_body(message: &Message) -> Option<&Body> {
    match message {
        Message::Consensus(message) => Some(&message.body),
        _ => None,
    }
}

pub fn get_consensus_position(cluster: &Cluster) -> (u64, OperatorId) {
    let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
    let status = status.consensus.as_ref().unwrap();
    (status.view.0, status.leader)
}

/// Returns the longest time within `duration_ms` by which `OBSERVER` lacked the checkpoint of a period
/// that had ended.
fn measure_max_lag_ms(cluster: &mut Cluster, duration_ms: u64) -> u64 {
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    let lags_ms = (0..duration_ms / 100).map(|_| {
        cluster.run_for(100).unwrap();
        let period = frontend.get_latest_checkpoint().unwrap().period.get_next();
        cluster.get_unix_ms().saturating_sub(period.get_end_ms())
    });
    lags_ms.max().unwrap()
}

#[test]
#[should_panic(expected = "known issue: fast clocks delay a period after recent timeouts")]
fn sign_on_time_with_three_fast_clocks_after_recent_timeouts() {
    for onset_ms in (0..PERIOD_MS).step_by(400) {
        let scenario = Scenario {
            load_ms: 0,
            ..Scenario::new(0, Setup::with_fixed_leaders(10))
        };
        let leaders = run_scenario(&scenario).unwrap().initial_leaders;
        let mut cluster = Cluster::open(&scenario).unwrap();
        cluster.run_for(3_000).unwrap();
        let (first_view, _) = get_consensus_position(&cluster);
        cluster.set_filter(|envelope| match find_body(envelope.message) {
            Some(Body::Proposal(_)) => Delivery::Drop,
            _ => Delivery::Deliver,
        });
        let has_timeouts =
            |cluster: &mut Cluster| get_consensus_position(cluster).0 >= first_view + 4;
        cluster.run_until(60_000, has_timeouts).unwrap();
        cluster.set_filter(|_| Delivery::Deliver);
        cluster.run_for(10_000 + onset_ms).unwrap();
        assert!(measure_max_lag_ms(&mut cluster, PERIOD_MS) <= 1_000);
        let (_, leader) = get_consensus_position(&cluster);
        let successors = leaders.iter().cycle().skip_while(|id| **id != leader);
        let fast_operators = OperatorSet::from_iter(successors.take(3).copied());
        for operator in &fast_operators {
            cluster.mark_byzantine(*operator);
            cluster.set_clock_error(*operator, 10_000);
        }
        cluster.adopt_wall_clocks(&fast_operators).unwrap();
        let lag_ms = measure_max_lag_ms(&mut cluster, 10_000);
        assert!(
            lag_ms <= MAX_CHECKPOINT_LAG_MS,
            "known issue: fast clocks delay a period after recent timeouts: a lag of {lag_ms} ms"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: a long round trip with loss delays a period")]
fn sign_on_time_with_round_trips_of_550_ms_and_packet_loss() {
    for seed in 0..100 {
        let scenario = build_idle_scenario(seed, 7);
        let mut cluster = Cluster::open(&scenario).unwrap();
        cluster.run_for(3_000).unwrap();
        // TCP repeats every hundredth message after a round trip and 200 ms.
        let mut message_count = 0;
        cluster.set_filter(move |_| {
            message_count += 1;
            let delay_ms = 275 + 750 * u64::from(message_count % 100 == 0);
            Delivery::Delay { delay_ms }
        });
        // The timeouts adapt first.
        cluster.run_for(20_000).unwrap();
        let lag_ms = measure_max_lag_ms(&mut cluster, 60_000);
        assert!(
            lag_ms <= MAX_CHECKPOINT_LAG_MS,
            "known issue: a long round trip with loss delays a period: a lag of {lag_ms} ms"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: a full disk ends the process")]
fn keep_running_with_a_full_disk() {
    let scenario = Scenario {
        load_ms: 30_000,
        ..Scenario::new(0, Setup::new(4))
    };
    let mut cluster = Cluster::open(&scenario).unwrap();
    (cluster.run_until_checkpoint(&list_operators(0..4), 5_000)).unwrap();
    let data = &cluster.get_disks(OBSERVER).data;
    data.set_capacity(Some(data.get_used_bytes() + 20_000));
    if let Err(error) = cluster.run_for(20_000) {
        let error = format!("{error:?}");
        assert!(
            error.contains("operator 0 ended") && error.contains("storage"),
            "{error}"
        );
        panic!("known issue: a full disk ends the process: {error}");
    }
}
