//! Restart documents that reset the block time.

use vidalia_simulator::DisturbanceKind;

use super::*;

const FUTURE_MS: u64 = 420_000;

fn halt_by_correcting_clocks(
    cluster: &mut Cluster,
    operators: &OperatorSet,
) -> Result<(), Violation> {
    stop_operators(cluster, operators);
    start_operators(cluster, operators)?;
    cluster.adopt_wall_clocks(operators)?;
    cluster.run_until_halted(operators)
}

#[test]
fn reset_block_time_and_neither_sign_nor_execute_the_future_periods_again() -> Result<(), Violation>
{
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.start_with_future_clocks(&all, FUTURE_MS as i64)?;
    cluster.run_for(6_000)?;
    let expiry_ms = cluster.get_unix_ms() + FUTURE_MS + 55_000;
    let (id, request) = sign_transfer(&cluster, 1, expiry_ms);
    assert!(cluster.submit_request(0, &request)?);
    cluster.run_for(4_000)?;
    halt_by_correcting_clocks(&mut cluster, &all)?;
    // Operator 3 keeps running with the future checkpoints in its memory.
    let quorum = list_operators(0..3);
    stop_operators(&mut cluster, &quorum);
    let excluded = cluster
        .restart_registry(&quorum)?
        .0
        .document
        .excluded_periods;
    start_operators(&mut cluster, &quorum)?;
    run_until_signing(&mut cluster, &all)?;
    submit_transfer(&mut cluster, OperatorId(3), 2)?.unwrap();
    cluster.run_for(1_000)?;
    stop_operators(&mut cluster, &quorum);
    start_operators(&mut cluster, &quorum)?;
    run_until_signing(&mut cluster, &all)?;
    for operator in &all {
        assert_eq!(
            [1, 2].map(|id| get_receipt_version(&cluster, *operator, id)),
            [1, 1]
        );
    }
    let frontend = cluster.get_frontend(OperatorId(3)).unwrap();
    let find_result_height = || frontend.get_ledger().unwrap().find_result_height(&id);
    assert_eq!(
        find_result_height(),
        None,
        "the result window keeps a future block"
    );

    let list_checkpoints = || {
        Vec::from_iter(
            (excluded.start.0..excluded.end.0)
                .map(|period| frontend.get_checkpoint(Period(period)).unwrap()),
        )
    };
    let expected = list_checkpoints();
    assert!(expected.iter().flatten().count() >= 150);
    cluster.run_for(excluded.end.get_end_ms() - cluster.get_unix_ms())?;
    run_until_signing(&mut cluster, &all)?;
    assert!(cluster.get_unix_ms() + 2_000 < expiry_ms);
    cluster.submit_request(0, &request)?;
    cluster.run_for(2_000)?;
    assert_eq!(find_result_height(), None, "the request has executed again");
    assert_eq!(list_checkpoints(), expected);
    Ok(())
}

#[test]
fn end_future_block_time_by_the_document_alone() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.start_with_future_clocks(&all, 86_400_000)?;
    cluster.run_for(5_000)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Consensus(message)
            if matches!(message.body, vidalia_consensus::Body::Vote { .. }) =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.run_until_halted(&all)?;
    cluster.set_filter(|_| Delivery::Deliver);
    // The stop corrects the wall clocks, and no operator adopts its own.
    stop_operators(&mut cluster, &all);
    let (file, _) = cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)?;
    cluster.run_for(10_000)?;
    let current_period = Period::from_timestamp(cluster.get_unix_ms());
    assert!(current_period < file.document.excluded_periods.start);
    for operator in &all {
        let frontend = cluster.get_frontend(*operator).unwrap();
        let period = frontend.get_latest_checkpoint().unwrap().period;
        assert!(period.0.abs_diff(current_period.0) <= 2, "{period:?}");
    }
    Ok(())
}

#[test]
fn backfill_missed_checkpoints_below_the_future_ones_after_a_reset() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.start_with_future_clocks(&all, 86_400_000)?;
    cluster.run_for(5_000)?;
    halt_by_correcting_clocks(&mut cluster, &all)?;
    stop_operators(&mut cluster, &all);
    cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) if envelope.to == OBSERVER => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    let period = Period::from_timestamp(cluster.get_unix_ms()).get_next();
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    cluster.run_until(60_000, |_| {
        frontend.get_checkpoint(period).unwrap().is_some()
    })
}

#[test]
fn sign_no_earlier_period_when_block_time_jumps_into_an_exclusion() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let (future_ms, mut first_period) = (cluster.get_unix_ms() + 86_400_000, Period(u64::MAX));
    for _ in 0..2 {
        cluster.start_with_future_clocks(&all, (future_ms - cluster.get_unix_ms()) as i64)?;
        cluster.run_for(6_000)?;
        halt_by_correcting_clocks(&mut cluster, &all)?;
        stop_operators(&mut cluster, &all);
        let (file, _) = cluster.restart_registry(&all)?;
        first_period = first_period.min(file.document.excluded_periods.start);
        start_operators(&mut cluster, &all)?;
        run_until_signing(&mut cluster, &all)?;
    }
    let log = cluster.get_frontend(OBSERVER).unwrap().get_log();
    let periods = Period::from_timestamp(cluster.get_unix_ms())..first_period;
    assert_eq!(
        log.list_signed_periods(periods, 1).unwrap(),
        [],
        "a future period is signed and not excluded"
    );
    Ok(())
}

#[test]
fn forget_future_checkpoints_after_passing_a_reset_by_a_snapshot() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.start_with_future_clocks(&all, 86_400_000)?;
    cluster.run_for(5_000)?;
    halt_by_correcting_clocks(&mut cluster, &all)?;
    let (quorum, absent) = (list_operators(0..3), OperatorId(3));
    cluster.set_filter(move |envelope| match envelope.to == absent {
        true => Delivery::Drop,
        false => Delivery::Deliver,
    });
    stop_operators(&mut cluster, &quorum);
    cluster.restart_registry(&quorum)?;
    start_operators(&mut cluster, &quorum)?;
    run_until_signing(&mut cluster, &quorum)?;
    cluster.run_for(40_000)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::CatchUp(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    let frontend = cluster.get_frontend(absent).unwrap();
    cluster.run_until(30_000, |_| frontend.get_status().rebuild_count == 1)?;
    cluster.set_filter(|_| Delivery::Deliver);
    run_until_signing(&mut cluster, &all)
}

#[test]
fn declare_loss_and_reset_block_time_in_one_document() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let restored = list_operators(0..3);
    cluster.start_with_future_clocks(&all, FUTURE_MS as i64)?;
    cluster.run_for(6_000)?;
    let backups = copy_disks(&mut cluster, &restored);
    cluster.run_for(6_000)?;
    halt_by_restoring(&mut cluster, backups)?;
    let (file, endorsements) = cluster.restart_registry(&restored)?;
    assert!(file.document.lost_height > file.document.base_height);
    assert!(file.document.timestamp_ms < cluster.get_unix_ms() + FUTURE_MS / 2);
    start_operators(&mut cluster, &all)?;
    discard_lost_blocks(&mut cluster, OperatorId(3), &file, &endorsements)?;
    run_until_signing(&mut cluster, &all)?;
    cluster.run_for(file.document.excluded_periods.end.get_end_ms() - cluster.get_unix_ms())?;
    run_until_signing(&mut cluster, &all)?;
    cluster.check_history()
}

#[test]
fn refuse_to_draft_document_that_cannot_end_a_halt_by_future_periods() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let resume_ms = cluster.get_unix_ms() + 100_000;
    cluster.start_with_future_clocks(&all, 100_000)?;
    cluster.run_for(6_000)?;
    halt_by_correcting_clocks(&mut cluster, &all)?;
    stop_operators(&mut cluster, &all);
    let result = cluster.draft_restart(&all);
    assert!(
        matches!(
            result,
            Err(RestartError::NoTimeReset {
                delay_seconds: 95..=106
            })
        ),
        "{result:?}"
    );
    start_operators(&mut cluster, &all)?;
    cluster.run_for(resume_ms - cluster.get_unix_ms())?;
    run_until_signing(&mut cluster, &all)
}

#[test]
fn endorse_reset_without_a_witness_only_if_it_resumes_after_the_report() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.start_with_future_clocks(&all, 2 * FUTURE_MS as i64)?;
    cluster.run_for(6_000)?;
    halt_by_correcting_clocks(&mut cluster, &all)?;
    stop_operators(&mut cluster, &all);
    let backups = copy_disks(&mut cluster, &all);
    let boot_from_backups = |cluster: &mut Cluster| {
        for (id, backup) in all.iter().zip(&backups) {
            backups::restore_and_reboot(cluster.get_disks(*id), backup.copy_files());
        }
    };
    boot_from_backups(&mut cluster);
    // The reports are written at different times.
    let mut reports = Vec::new();
    for id in &all {
        cluster.run_for(30_000)?;
        reports.push((cluster.open_stopped_operator(*id)?).build_report(cluster.get_unix_ms())?);
    }
    let file = vidalia_replica::draft_restart(&reports, cluster.get_unix_ms())?;
    let endorsements = [0, 1, 2, 3].map(|id| endorse_document(&cluster, id, &file).unwrap());
    for id in &all {
        (cluster.open_stopped_operator(*id)?).apply_document(&file, &endorsements)?;
        assert!(cluster.get_disks(*id).witness.lock().is_confirmed);
    }
    // The restarted registry could now sign for 10 s.
    cluster.run_for(10_000)?;
    boot_from_backups(&mut cluster);
    (cluster.open_stopped_operator(OBSERVER)?).build_report(cluster.get_unix_ms())?;
    assert_refusal(
        endorse_document(&cluster, OBSERVER.0, &file),
        "neither keeps nor declares lost",
    );
    Ok(())
}

#[test]
fn find_no_conflict_in_a_slow_replay_after_a_reset_and_a_switch() -> Result<(), Violation> {
    let (mut scenario, replay_start_ms) = (build_idle_scenario(0, 4), 240_000);
    scenario.add_disturbance(
        &[OBSERVER].into(),
        replay_start_ms,
        replay_start_ms + 30_000,
        DisturbanceKind::SlowJobs {
            max_delay_ms: 1_000,
        },
    );
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let start_unix_ms = cluster.get_unix_ms();
    cluster.start_with_future_clocks(&all, 2 * FUTURE_MS as i64)?;
    cluster.run_for(10_000)?;
    halt_by_correcting_clocks(&mut cluster, &all)?;
    stop_operators(&mut cluster, &all);
    cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)?;
    // In a later epoch, `restart.public` no longer supplies the exclusion.
    reshare_key(&mut cluster)?;
    cluster.run_for(start_unix_ms + replay_start_ms - cluster.get_unix_ms())?;
    for _ in 0..5 {
        cluster.stop_operator(OBSERVER);
        cluster.start_operator(OBSERVER)?;
        cluster.run_until(40_000, |cluster| cluster.get_governance(OBSERVER).is_some())?;
        cluster.run_for(500)?;
        let conflict = Restriction::ConflictingChain;
        assert!(!has_restriction(&cluster, OBSERVER, conflict));
    }
    run_until_signing(&mut cluster, &all)
}

#[test]
fn follow_reset_without_its_document_from_each_earlier_protocol_version() -> Result<(), Violation> {
    for protocol_version in (1..=3).map(ProtocolVersion) {
        let mut scenario = build_idle_scenario(0, 4);
        scenario.setup.protocol_version = protocol_version;
        let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
        cluster.start_with_future_clocks(&all, 2 * FUTURE_MS as i64)?;
        cluster.run_for(10_000)?;
        halt_by_correcting_clocks(&mut cluster, &all)?;
        stop_operators(&mut cluster, &all);
        cluster.upgrade_operators()?;
        cluster.restart_registry(&list_operators(1..4))?;
        start_operators(&mut cluster, &all)?;
        cluster.run_for(100_000)?;
        run_until_signing(&mut cluster, &all)?;
    }
    Ok(())
}
