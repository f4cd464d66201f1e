//! Honest operators whose wall clocks step.

use vidalia_replica::{Input, Message, TimeMessage};
use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::OperatorId;

const DAY_MS: i64 = 86_400_000;

fn list_operators() -> OperatorSet {
    (0..4).map(OperatorId).collect()
}

fn set_all_clocks(cluster: &mut Cluster, error_ms: i64) {
    for operator in list_operators() {
        cluster.set_clock_error(operator, error_ms);
    }
}

fn get_clock_step(cluster: &Cluster, operator: OperatorId) -> Option<i64> {
    cluster.get_frontend(operator)?.get_status().clock_step_ms
}

/// Adds `error_ms` to the time that operator 3 reports.
fn falsify_time_reports(cluster: &mut Cluster, error_ms: i64) {
    cluster.set_filter(move |envelope| match *envelope.message {
        Message::Time(TimeMessage::Report { sent_ms, unix_ms })
            if envelope.from == OperatorId(3) =>
        {
            let unix_ms = unix_ms.saturating_add_signed(error_ms);
            Delivery::Replace(Message::Time(TimeMessage::Report { sent_ms, unix_ms }).into())
        }
        _ => Delivery::Deliver,
    });
}

/// Checks that the current period is signed on time, and no later one.
fn check_true_time(cluster: &mut Cluster) -> Result<(), Violation> {
    cluster.run_until_checkpoint(&list_operators(), 5_000)?;
    for operator in list_operators() {
        let checkpoint = cluster
            .get_frontend(operator)
            .unwrap()
            .get_latest_checkpoint();
        let lead_ms =
            (checkpoint.unwrap().period.get_end_ms()).saturating_sub(cluster.get_unix_ms());
        assert_eq!(lead_ms, 0, "operator {operator} has a future checkpoint");
    }
    Ok(())
}

#[test]
fn sign_true_periods_after_all_clocks_jump_briefly() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    set_all_clocks(&mut cluster, DAY_MS);
    cluster.run_for(400)?;
    set_all_clocks(&mut cluster, 0);
    cluster.run_for(1_000)?;
    check_true_time(&mut cluster)?;
    assert_eq!(get_clock_step(&cluster, OperatorId(0)), None);
    Ok(())
}

#[test]
fn sign_true_periods_while_clocks_stay_wrong_and_one_peer_confirms_them() -> Result<(), Violation> {
    for error_ms in [DAY_MS, -DAY_MS, 2_100] {
        let scenario = Scenario::new(0, Setup::new(4));
        let mut cluster = Cluster::open(&scenario)?;
        falsify_time_reports(&mut cluster, error_ms);
        set_all_clocks(&mut cluster, error_ms);
        cluster.run_for(5_000)?;
        check_true_time(&mut cluster)?;
        assert_eq!(get_clock_step(&cluster, OperatorId(0)), Some(error_ms));
    }
    Ok(())
}

#[test]
fn add_up_small_steps() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    for step_count in 1..=30 {
        set_all_clocks(&mut cluster, 900 * step_count);
        cluster.run_for(300)?;
    }
    check_true_time(&mut cluster)
}

#[test]
fn adopt_corrected_clock_that_matches_peers() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let (mut cluster, operator) = (Cluster::open(&scenario)?, OperatorId(1));
    cluster.set_clock_error(operator, -DAY_MS);
    cluster.run_for(3_000)?;
    assert_eq!(get_clock_step(&cluster, operator), Some(-DAY_MS));
    cluster.deliver_input(operator.0.into(), Input::AdoptWallClock)?;
    cluster.run_for(1_000)?;
    assert_eq!(get_clock_step(&cluster, operator), None);

    cluster.set_clock_error(operator, 0);
    cluster.run_for(1_000)?;
    assert_eq!(get_clock_step(&cluster, operator), None);
    cluster.stop_operator(OperatorId(2));
    cluster.run_until_checkpoint(&[operator].into(), 5_000)
}

#[test]
fn sign_true_periods_when_faulty_peer_confirms_the_wrong_clock_of_a_restarted_one()
-> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let (mut cluster, restarted) = (Cluster::open(&scenario)?, OperatorId(1));
    cluster.run_for(2_000)?;
    falsify_time_reports(&mut cluster, DAY_MS);
    set_all_clocks(&mut cluster, DAY_MS);
    cluster.restart_with_clock_error(restarted)?;
    cluster.run_for(15_000)?;
    set_all_clocks(&mut cluster, 0);
    cluster.run_for(2_000)?;
    check_true_time(&mut cluster)
}

#[test]
fn adopt_corrected_clocks_after_a_restart_of_all_operators() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    for operator in list_operators() {
        cluster.set_clock_error(operator, -DAY_MS * i64::from(operator.0 % 2));
        cluster.restart_with_clock_error(operator)?;
    }
    cluster.run_for(10_000)?;
    set_all_clocks(&mut cluster, 0);
    cluster.run_for(2_000)?;
    check_true_time(&mut cluster)
}

/// Until the command, the operators have the same inputs as in the next test.
#[test]
fn adopt_corrected_clocks_only_on_command_after_a_start_with_past_clocks() -> Result<(), Violation>
{
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = start_quorum_with_past_clocks(&scenario)?;
    set_all_clocks(&mut cluster, 0);
    cluster.run_for(4_000)?;
    assert_eq!(get_clock_step(&cluster, OperatorId(0)), Some(DAY_MS));
    cluster.deliver_input(0, Input::AdoptWallClock)?;
    cluster.run_for(4_000)?;
    check_true_time(&mut cluster)
}

fn start_quorum_with_past_clocks(scenario: &Scenario) -> Result<Cluster<'_>, Violation> {
    let mut cluster = Cluster::open(scenario)?;
    for operator in (0..3).map(OperatorId) {
        cluster.set_clock_error(operator, -DAY_MS);
        cluster.restart_with_clock_error(operator)?;
    }
    cluster.run_for(3_000)?;
    Ok(cluster)
}

#[test]
fn ignore_step_to_the_future_after_a_start_with_past_clocks() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = start_quorum_with_past_clocks(&scenario)?;
    set_all_clocks(&mut cluster, DAY_MS);
    cluster.run_for(10_000)?;
    let status = cluster.get_frontend(OperatorId(0)).unwrap().get_status();
    assert!(status.block_timestamp_ms <= cluster.get_unix_ms());
    Ok(())
}

#[test]
fn adopt_clock_that_over_a_third_of_the_administrators_confirm() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(2_000)?;
    set_all_clocks(&mut cluster, -DAY_MS);
    cluster.restart_with_clock_error(OperatorId(1))?;
    for (index, expected) in [(0, Some(-DAY_MS)), (1, None)] {
        cluster.deliver_input(index, Input::AdoptWallClock)?;
        cluster.run_for(2_000)?;
        assert_eq!(get_clock_step(&cluster, OperatorId(2)), expected);
    }
    Ok(())
}

#[test]
fn confirm_no_wrong_clock_by_old_blocks_during_catch_up() -> Result<(), Violation> {
    for step_ms in [-3_000i64, -30_000] {
        let scenario = Scenario::new(0, Setup::new(4));
        let (mut cluster, restarted) = (Cluster::open(&scenario)?, OperatorId(1));
        cluster.run_for(2_000)?;
        set_all_clocks(&mut cluster, step_ms);
        cluster.set_filter(move |envelope| {
            if [envelope.from, envelope.to].contains(&restarted) {
                Delivery::Drop
            } else {
                Delivery::Deliver
            }
        });
        // Its last block then matches its wrong clock.
        cluster.run_for(step_ms.unsigned_abs())?;
        cluster.mark_byzantine(restarted);
        cluster.restart_with_clock_error(restarted)?;
        falsify_time_reports(&mut cluster, step_ms);
        cluster.run_for(15_000)?;
        assert_eq!(get_clock_step(&cluster, OperatorId(0)), Some(step_ms));
    }
    Ok(())
}

#[test]
fn correct_time_after_a_start_with_a_lead_below_the_step_limit() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let (mut cluster, operator) = (Cluster::open(&scenario)?, OperatorId(1));
    cluster.run_for(2_000)?;
    cluster.set_clock_error(operator, 1_500);
    cluster.restart_with_clock_error(operator)?;
    cluster.run_for(4_000)?;
    let step_ms = get_clock_step(&cluster, operator);
    assert!(matches!(step_ms, Some(1_300..=1_700)), "{step_ms:?}");
    check_true_time(&mut cluster)?;
    cluster.set_clock_error(operator, 0);
    check_true_time(&mut cluster)?;
    assert_eq!(get_clock_step(&cluster, operator), None);
    Ok(())
}

#[test]
fn sign_true_periods_after_each_operator_restarts_with_a_lead_below_1_second() {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario).unwrap();
    for operator in list_operators() {
        cluster.run_for(4_000).unwrap();
        cluster.set_clock_error(operator, 900);
        cluster.restart_with_clock_error(operator).unwrap();
    }
    cluster
        .run_until_checkpoint(&list_operators(), 10_000)
        .unwrap();
    for _ in 0..100 {
        cluster.run_for(100).unwrap();
        let frontend = cluster.get_frontend(OperatorId(0)).unwrap();
        let end_ms = frontend
            .get_latest_checkpoint()
            .unwrap()
            .period
            .get_end_ms();
        let lead_ms = end_ms.saturating_sub(cluster.get_unix_ms());
        assert_eq!(lead_ms, 0, "a period is signed before its end");
    }
}

#[test]
fn sign_true_periods_after_each_operator_restarts_with_a_future_clock() -> Result<(), Violation> {
    for reported_error_ms in [0, DAY_MS, DAY_MS / 2, -DAY_MS] {
        let scenario = Scenario::new(0, Setup::new(4));
        let mut cluster = Cluster::open(&scenario)?;
        cluster.run_for(2_000)?;
        falsify_time_reports(&mut cluster, reported_error_ms);
        set_all_clocks(&mut cluster, DAY_MS);
        for operator in list_operators() {
            cluster.restart_with_clock_error(operator)?;
            cluster.run_for(4_000)?;
        }
        check_true_time(&mut cluster)?;
        assert!(get_clock_step(&cluster, OperatorId(0)).is_some());
        set_all_clocks(&mut cluster, 0);
        check_true_time(&mut cluster)?;
        assert_eq!(get_clock_step(&cluster, OperatorId(0)), None);
    }
    Ok(())
}

#[test]
fn keep_the_time_across_a_restart_of_all_processes() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(2_000)?;
    set_all_clocks(&mut cluster, DAY_MS);
    for operator in list_operators() {
        cluster.restart_process(operator)?;
    }
    cluster.run_for(4_000)?;
    assert!(get_clock_step(&cluster, OperatorId(0)).is_some());
    check_true_time(&mut cluster)
}

#[test]
fn keep_the_time_across_restarts_of_processes_after_a_backward_step() -> Result<(), Violation> {
    for step_ms in [-DAY_MS, -3_000] {
        let scenario = Scenario::new(0, Setup::new(4));
        let mut cluster = Cluster::open(&scenario)?;
        cluster.run_for(2_000)?;
        set_all_clocks(&mut cluster, step_ms);
        for operator in list_operators() {
            cluster.restart_process(operator)?;
            cluster.run_for(4_000)?;
            assert_eq!(get_clock_step(&cluster, operator), Some(step_ms));
            check_true_time(&mut cluster)?;
        }
    }
    Ok(())
}

#[test]
fn add_up_small_steps_across_restarts_of_processes() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(2_000)?;
    for step_count in 1..=4 {
        set_all_clocks(&mut cluster, 1_500 * step_count);
        cluster.run_for(3_000)?;
        for operator in list_operators() {
            cluster.restart_process(operator)?;
        }
        cluster.run_for(3_000)?;
    }
    assert_eq!(get_clock_step(&cluster, OperatorId(0)), Some(6_000));
    check_true_time(&mut cluster)
}

#[test]
fn keep_an_adopted_clock_across_a_restart_without_a_vote() -> Result<(), Violation> {
    for step_ms in [-DAY_MS, DAY_MS] {
        let scenario = Scenario::new(0, Setup::new(4));
        let (mut cluster, operator) = (Cluster::open(&scenario)?, OperatorId(0));
        cluster.run_for(2_000)?;
        (1..4).for_each(|id| cluster.stop_operator(OperatorId(id)));
        cluster.run_for(5_000)?;
        cluster.set_clock_error(operator, step_ms);
        cluster.deliver_input(0, Input::AdoptWallClock)?;
        cluster.run_for(200)?;
        cluster.restart_process(operator)?;
        cluster.run_for(500)?;
        assert_eq!(get_clock_step(&cluster, operator), None);
    }
    Ok(())
}

#[test]
fn take_over_the_time_of_members_that_have_restarted_in_a_halt() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let (mut cluster, rebooted) = (Cluster::open(&scenario)?, OperatorId(2));
    cluster.run_for(2_000)?;
    cluster.stop_operator(OperatorId(3));
    cluster.set_filter(|_| Delivery::Drop);
    (0..2).try_for_each(|id| cluster.restart_process(OperatorId(id)))?;
    cluster.set_clock_error(rebooted, DAY_MS);
    cluster.reboot_operator(rebooted)?;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until_checkpoint(&[OperatorId(0)].into(), 20_000)?;
    assert!(get_clock_step(&cluster, rebooted).is_some());
    Ok(())
}

#[test]
fn report_a_clock_that_is_behind_the_members_after_a_boot() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let (mut cluster, operator) = (Cluster::open(&scenario)?, OperatorId(1));
    cluster.run_for(2_000)?;
    cluster.set_clock_error(operator, -3_000);
    cluster.reboot_operator(operator)?;
    cluster.run_for(6_000)?;
    let step_ms = get_clock_step(&cluster, operator);
    assert!(matches!(step_ms, Some(-3_200..=-2_800)), "{step_ms:?}");
    cluster.set_clock_error(operator, 0);
    cluster.run_for(3_000)?;
    assert_eq!(get_clock_step(&cluster, operator), None);
    check_true_time(&mut cluster)
}

#[test]
fn report_a_clock_that_leaves_the_members_by_less_than_a_step() -> Result<(), Violation> {
    for error_ms in [-1_000, 1_000] {
        let scenario = Scenario::new(0, Setup::new(4));
        let (mut cluster, operator) = (Cluster::open(&scenario)?, OperatorId(1));
        cluster.run_for(4_000)?;
        falsify_time_reports(&mut cluster, error_ms);
        cluster.set_clock_error(operator, error_ms);
        cluster.run_for(12_000)?;
        let step_ms = get_clock_step(&cluster, operator);
        assert!(step_ms.is_some_and(|step_ms| step_ms.abs_diff(error_ms) < 100));
        cluster.set_clock_error(operator, 0);
        cluster.run_for(12_000)?;
        for operator in list_operators() {
            assert_eq!(get_clock_step(&cluster, operator), None);
        }
    }
    Ok(())
}

/// Over `f` members have a wrong time here, which may stop signing but must not move it ahead.
#[test]
fn take_over_no_later_time_than_the_own_clock_has() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(2_000)?;
    for id in [2, 3] {
        cluster.set_clock_error(OperatorId(id), DAY_MS);
        cluster.deliver_input(id.into(), Input::AdoptWallClock)?;
        cluster.restart_with_clock_error(OperatorId(id - 2))?;
    }
    cluster.run_for(10_000)?;
    set_all_clocks(&mut cluster, 0);
    (2..4).try_for_each(|index| cluster.deliver_input(index, Input::AdoptWallClock))?;
    check_true_time(&mut cluster)
}

/// Stops operators 1 to 3, and returns when the confirmed time of operator 0 is 60 s behind its
/// correct wall clock, as after a suspension.
fn suspend_first_operator(scenario: &Scenario) -> Cluster<'_> {
    let mut cluster = Cluster::open(scenario).unwrap();
    (1..4).for_each(|id| cluster.stop_operator(OperatorId(id)));
    cluster.run_for(60_000).unwrap();
    cluster.set_clock_error(OperatorId(0), -60_000);
    cluster.deliver_input(0, Input::AdoptWallClock).unwrap();
    cluster.set_clock_error(OperatorId(0), 0);
    cluster
}

#[test]
fn resume_with_a_suspended_operator_after_the_processes_of_its_peers_have_restarted() {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = suspend_first_operator(&scenario);
    (1..3).for_each(|id| cluster.start_operator(OperatorId(id)).unwrap());
    let quorum = (0..3).map(OperatorId).collect();
    cluster.run_until_checkpoint(&quorum, 60_000).unwrap();
}

#[test]
fn resume_with_a_suspended_operator_only_on_command_after_its_peers_have_rebooted() {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = suspend_first_operator(&scenario);
    for operator in (1..3).map(OperatorId) {
        cluster.get_disks(operator).lose_witness();
        cluster.accept_secrets(operator).unwrap();
        cluster.start_operator(operator).unwrap();
    }
    let quorum = (0..3).map(OperatorId).collect();
    let has_resumed = cluster.run_until_checkpoint(&quorum, 120_000).is_ok();
    cluster.deliver_input(0, Input::AdoptWallClock).unwrap();
    cluster.run_until_checkpoint(&quorum, 60_000).unwrap();
    assert!(
        !has_resumed,
        "the operator has adopted a step that no confirmed member has"
    );
}

/// Operator 0 has the same inputs as in the test of a suspended operator.
#[test]
fn ignore_future_clocks_of_peers_that_restart_during_a_halt() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    cluster.deliver_input(0, Input::AdoptWallClock)?;
    (1..4).for_each(|id| cluster.stop_operator(OperatorId(id)));
    cluster.run_for(60_000)?;
    (1..3).try_for_each(|id| cluster.start_operator(OperatorId(id)))?;
    (0..3).for_each(|id| cluster.set_clock_error(OperatorId(id), 60_000));
    (1..3).try_for_each(|id| cluster.restart_with_clock_error(OperatorId(id)))?;
    cluster.run_for(20_000)?;
    let status = cluster.get_frontend(OperatorId(0)).unwrap().get_status();
    assert!(status.block_timestamp_ms <= cluster.get_unix_ms());
    Ok(())
}
