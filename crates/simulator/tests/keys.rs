//! The honest operators keep the group key and continue alone, whenever the faulty ones stop.

use std::cell::Cell;

use vidalia_consensus::Body;
use vidalia_governance::{Change, GovernanceOperation, Proposal};
use vidalia_replica::Message;
use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::{OperatorId, ParameterOverride};

/// Longer than a request's lifetime, and than any age up to which a block counts as current.
const HALT_MS: u64 = 90_000;

fn build_set(ids: impl IntoIterator<Item = u16>) -> OperatorSet {
    ids.into_iter().map(OperatorId).collect()
}

/// Replaces operator 0 by operator 4 while `unready` is down. The faulty operator 3 completes the
/// quorum of reports, and stops at the switch together with operator 0.
fn check_switch_without(unready: OperatorId, ready: OperatorId) -> Result<(), Violation> {
    for (snapshot_interval_periods, should_restart_all) in [(2, false), (2, true), (100, true)] {
        let scenario = Scenario::new(0, Setup::new(4));
        let mut cluster = Cluster::open_with(&scenario, |genesis| {
            genesis.parameters.snapshot_interval_periods = snapshot_interval_periods;
        })?;
        cluster.run_for(10_000)?;
        let newcomer = cluster.create_newcomer();
        cluster.stop_operator(unready);
        cluster.propose_membership(&[newcomer].into(), &build_set([0]));
        cluster.run_until(60_000, |cluster| cluster.has_switched(OperatorId(1)))?;
        cluster.stop_operator(OperatorId(0));
        cluster.stop_operator(OperatorId(3));
        if should_restart_all {
            cluster.stop_operator(OperatorId(1));
            cluster.stop_operator(ready);
            cluster.start_operator(OperatorId(1))?;
            cluster.start_operator(ready)?;
        }
        cluster.run_for(HALT_MS)?;
        cluster.start_operator(unready)?;
        cluster.run_until_checkpoint(&build_set([1, 2, 4]), 30_000)?;
        cluster.check_history()?;
    }
    Ok(())
}

#[test]
fn sign_with_member_that_missed_the_switch_after_faulty_reporter_stops() -> Result<(), Violation> {
    check_switch_without(OperatorId(2), OperatorId(4))
}

#[test]
fn sign_with_newcomer_that_missed_the_switch_after_faulty_reporter_stops() -> Result<(), Violation>
{
    check_switch_without(OperatorId(4), OperatorId(2))
}

#[test]
fn sign_with_newcomer_that_missed_resharings_that_a_faulty_member_forced() -> Result<(), Violation>
{
    for should_prune_history in [false, true] {
        let scenario = Scenario {
            should_prune_history,
            ..Scenario::new(0, Setup::new(4))
        };
        let (mut cluster, faulty) = (Cluster::open(&scenario)?, OperatorId(3));
        let newcomer = cluster.create_newcomer();
        cluster.stop_operator(newcomer);
        cluster.propose_membership(&[newcomer].into(), &build_set([0]));
        cluster.run_until(60_000, |cluster| cluster.has_switched(faulty))?;
        cluster.stop_operator(OperatorId(0));
        let get_epoch = |cluster: &Cluster| {
            let governance = cluster.get_frontend(faulty).unwrap().get_governance();
            governance.unwrap().get_committee().epoch
        };
        for _ in 0..2 {
            cluster.run_for(10_000)?;
            let epoch = get_epoch(&cluster);
            let request = GovernanceOperation::RequestReshare { epoch };
            assert!(cluster.submit_governance(faulty, faulty, &request)?);
            cluster.run_until(60_000, |cluster| get_epoch(cluster) > epoch)?;
        }
        cluster.stop_operator(faulty);
        cluster.run_for(HALT_MS)?;
        cluster.start_operator(newcomer)?;
        cluster.run_until_checkpoint(&build_set([1, 2, 4]), 30_000)?;
        cluster.check_history()?;
    }
    Ok(())
}

/// Replaces one honest member. The faulty leader shows the handover of the final block only to the
/// operator that `select_witness` takes from the removed member and the newcomer, and then stops.
fn check_handover_with_one_witness(
    select_witness: fn(OperatorId, OperatorId) -> OperatorId,
) -> Result<(), Violation> {
    for should_restart_witness in [false, true] {
        let scenario = Scenario::new(0, Setup::new(4));
        let (is_withholding, is_leader_stopped) = (&Cell::new(false), &Cell::new(false));
        let mut cluster = Cluster::open(&scenario)?;
        cluster.run_for(4_000)?;
        let status = cluster.get_frontend(OperatorId(0)).unwrap().get_status();
        let leader = status.consensus.as_ref().unwrap().leader;
        let (removed, newcomer) = (OperatorId((leader.0 + 1) % 4), cluster.create_newcomer());
        let witness = select_witness(removed, newcomer);
        cluster.set_filter(move |envelope| {
            let involves_leader = envelope.from == leader || envelope.to == leader;
            if is_withholding.get() && !is_leader_stopped.get() && !involves_leader {
                return Delivery::Drop;
            }
            if let Message::Consensus(message) = envelope.message {
                match &message.body {
                    Body::Handover { .. } if envelope.to != leader => return Delivery::Drop,
                    Body::Certificate(certificate) if certificate.data.is_handover() => {
                        is_withholding.set(true)
                    }
                    _ => {}
                }
            }
            if envelope.from != leader {
                return Delivery::Deliver;
            }
            if is_withholding.get() && envelope.to != witness {
                Delivery::Drop
            } else {
                Delivery::Deliver
            }
        });
        cluster.propose_membership(&[newcomer].into(), &[removed].into());
        cluster.run_until(60_000, |cluster| cluster.has_switched(witness))?;
        cluster.stop_operator(leader);
        is_leader_stopped.set(true);
        let members = &build_set(0..5) - &OperatorSet::from([leader, removed]);
        assert!(
            members
                .iter()
                .all(|&member| cluster.has_switched(member) == (member == witness))
        );
        if should_restart_witness {
            cluster.stop_operator(witness);
            cluster.run_for(HALT_MS)?;
            cluster.start_operator(witness)?;
        }
        cluster.run_until_checkpoint(&members, 30_000)?;
        cluster.check_history()?;
    }
    Ok(())
}

#[test]
fn switch_when_only_the_removed_member_knows_the_handover() -> Result<(), Violation> {
    check_handover_with_one_witness(|removed, _| removed)
}

#[test]
fn switch_when_only_the_newcomer_knows_the_handover() -> Result<(), Violation> {
    check_handover_with_one_witness(|_, newcomer| newcomer)
}

/// Has operators 0 to 2 approve the parameter change `text`, and runs until it is in effect.
fn change_parameter(cluster: &mut Cluster, text: &str) -> Result<(), Violation> {
    let get_governance = |cluster: &Cluster| {
        let frontend = cluster.get_frontend(OperatorId(0)).unwrap();
        frontend.get_governance().unwrap()
    };
    let (change, governance): (ParameterOverride, _) =
        (text.parse().unwrap(), get_governance(cluster));
    let expected = governance
        .get_rules()
        .parameters
        .apply_overrides([&change])
        .unwrap();
    let operation = GovernanceOperation::Propose(Proposal::new(
        Change::Parameter(change),
        cluster.get_unix_ms() + HALT_MS,
        governance.compute_roster_id(),
        Vec::new(),
    ));
    for operator in build_set(0..3) {
        assert!(
            cluster.submit_governance(operator, operator, &operation)?,
            "{text}"
        );
    }
    cluster.run_until(120_000, |cluster| {
        get_governance(cluster).get_rules().parameters == expected
    })?;
    cluster.run_until_checkpoint(&build_set(0..3), 30_000)?;
    cluster.run_for(2_000)
}

#[test]
fn correct_each_extreme_parameter_with_exactly_a_quorum() -> Result<(), Violation> {
    for texts in [
        &[
            "max_requests_per_second=4294967295",
            "max_requests_per_second=2147483647",
        ][..],
        &["leader_term_periods=1", "leader_term_periods=4294967295"],
        &[
            "snapshot_interval_periods=1",
            "snapshot_interval_periods=4294967295",
        ],
        &[
            "switch_deadline_ms=18446744073709551615",
            "switch_deadline_ms=1",
            "refresh_interval_ms=1",
            "refresh_interval_ms=18446744073709551615",
        ],
        &["receipt_capacity=4294967295", "account_capacity=4294967294"],
        &["leader_timeout_ms=600000", "round_interval_ms=2000"],
    ] {
        let scenario = Scenario::new(0, Setup::new(4));
        let mut cluster = Cluster::open(&scenario)?;
        cluster.stop_operator(OperatorId(3));
        cluster.run_for(5_000)?;
        for text in texts.iter().chain(&["round_interval_ms=101"]) {
            change_parameter(&mut cluster, text).unwrap_or_else(|error| panic!("{text}: {error}"));
        }
        cluster.check_history()?;
    }
    Ok(())
}

#[test]
fn prune_history_after_the_snapshot_interval_is_shortened() -> Result<(), Violation> {
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.should_prune_history = true;
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 1_000
    })?;
    change_parameter(&mut cluster, "snapshot_interval_periods=3")?;
    cluster.run_for(200_000)?;
    let log = cluster.get_frontend(OperatorId(0)).unwrap().get_log();
    let heights = log.get_history_range();
    assert!(heights.start.0 > heights.end.0 / 2, "heights {heights:?}");
    Ok(())
}
