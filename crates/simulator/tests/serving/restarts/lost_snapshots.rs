//! Newcomers to which a faulty member offers a snapshot that a restart has declared lost.

use vidalia_replica::Capability;

use super::*;

/// Starts `holder`, which has the lost blocks, and `newcomer`, which only `holder` accepts.
fn offer_lost_snapshot(
    cluster: &mut Cluster,
    holder: OperatorId,
    newcomer: OperatorId,
) -> Result<(), Violation> {
    cluster.mark_byzantine(holder);
    cluster.set_filter(move |envelope| {
        let operators = [envelope.from, envelope.to];
        match operators.contains(&holder) != operators.contains(&newcomer) {
            true => Delivery::Drop,
            false => Delivery::Deliver,
        }
    });
    cluster.get_settings(newcomer).pinned_group_key = cluster
        .get_governance(OperatorId(0))
        .unwrap()
        .get_group_key();
    start_operators(cluster, &[holder, newcomer].into())?;
    for _ in 0..200 {
        let status = cluster.get_frontend(newcomer).unwrap().get_status();
        assert_eq!(status.state_root, None);
        for capability in [
            Capability::ReadState,
            Capability::ReadGovernance,
            Capability::ReadLatestCheckpoint,
        ] {
            assert!(!status.restrictions.has_capability(capability));
        }
        cluster.run_for(100)?;
    }
    assert!(cluster.get_governance(newcomer).is_none());
    cluster.stop_operator(holder);
    Ok(())
}

/// Replaces `holder` by `newcomer`, which must then sign and have the history of operator 0.
fn check_replacement(
    cluster: &mut Cluster,
    holder: OperatorId,
    newcomer: OperatorId,
) -> Result<(), Violation> {
    cluster.propose_membership(&[newcomer].into(), &[holder].into());
    cluster.run_until(200_000, |cluster| cluster.has_switched(OperatorId(0)))?;
    run_until_signing(cluster, &[newcomer].into())?;
    cluster.run_for(20_000)?;
    let logs = [newcomer, OperatorId(0)].map(|id| cluster.get_frontend(id).unwrap().get_log());
    for height in (1..logs[1].get_executed_height().0 - 20).map(Height) {
        let [actual, expected] = logs
            .each_ref()
            .map(|log| log.read_execution(height).unwrap());
        assert_eq!(actual, expected, "height {height}");
    }
    Ok(())
}

#[test]
fn refuse_snapshot_with_an_approval_that_is_declared_lost() -> Result<(), Violation> {
    for lost_ms in [15_000, 400_000] {
        let scenario = build_idle_scenario(0, 4);
        let mut cluster = Cluster::open_with(&scenario, |genesis| {
            genesis.parameters.switch_deadline_ms = 600_000
        })?;
        let (restored, holder, newcomer) = (
            list_operators(0..3),
            OperatorId(3),
            cluster.create_newcomer(),
        );
        let backups = copy_disks(&mut cluster, &restored);
        cluster.stop_operator(newcomer);
        cluster.propose_membership(&[newcomer].into(), &OperatorSet::new());
        cluster.run_for(lost_ms)?;
        cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
        halt_by_restoring(&mut cluster, backups)?;
        cluster.restart_registry(&restored)?;
        start_operators(&mut cluster, &restored)?;
        run_until_signing(&mut cluster, &restored)?;
        offer_lost_snapshot(&mut cluster, holder, newcomer)?;
        cluster.set_filter(|_| Delivery::Deliver);
        check_replacement(&mut cluster, holder, newcomer)?;
    }
    Ok(())
}

/// The lost snapshot has three members, so one holder counts as over a third of them.
#[test]
fn refuse_lost_snapshot_of_a_smaller_committee() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 3);
    let (mut cluster, founders, holder) = (
        Cluster::open(&scenario)?,
        list_operators(0..3),
        OperatorId(2),
    );
    let backups = copy_disks(&mut cluster, &founders);
    cluster.run_for(15_000)?;
    stop_operators(&mut cluster, &founders);
    let lost_disks = cluster.get_disks(holder).copy_files();
    halt_after_restore(&mut cluster, &founders, backups)?;
    cluster.restart_registry(&founders)?;
    start_operators(&mut cluster, &founders)?;
    let [added, newcomer] = [(); 2].map(|()| cluster.create_newcomer());
    cluster.propose_membership(&[added].into(), &OperatorSet::new());
    cluster.run_until(200_000, |cluster| cluster.has_switched(added))?;
    cluster.stop_operator(holder);
    *cluster.get_disks(holder) = lost_disks;
    cluster.get_settings(holder).extra_peers = vec![cluster.load_secrets(newcomer).identity];
    offer_lost_snapshot(&mut cluster, holder, newcomer)?;
    cluster.set_filter(move |envelope| match envelope.message {
        Message::CatchUp(vidalia_sync::catch_up::Message::Request(
            vidalia_sync::catch_up::Request::Blocks { first, .. },
        )) if first.0 < 400 => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    check_replacement(&mut cluster, holder, newcomer)
}

#[test]
fn discard_snapshot_of_a_lost_fork_that_ends_below_the_base() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 600_000
    })?;
    let (all, restored, holder) = (list_operators(0..4), list_operators(0..3), OperatorId(3));
    // The checker cannot follow two chains from one backup.
    all.iter().for_each(|id| cluster.mark_byzantine(*id));
    let newcomer = cluster.create_newcomer();
    cluster.stop_operator(newcomer);
    let machine_snapshots = copy_disks(&mut cluster, &all);
    // Only the fork is signed, so that no period gets two roots.
    let drop_signing = |envelope: &vidalia_simulator::Envelope| match envelope.message {
        Message::Signing(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    };
    cluster.set_filter(drop_signing);
    cluster.run_for(40_000)?;
    let backups = copy_disks(&mut cluster, &restored);
    stop_operators(&mut cluster, &all);
    for (operator, snapshot) in all.iter().zip(machine_snapshots) {
        *cluster.get_disks(*operator) = snapshot;
    }
    cluster.set_filter(|_| Delivery::Deliver);
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)?;
    cluster.propose_membership(&[newcomer].into(), &OperatorSet::new());
    cluster.run_for(20_000)?;
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    let lost_disks = cluster.get_disks(holder).copy_files();
    cluster.run_for(40_000)?;
    cluster.set_filter(drop_signing);
    halt_by_restoring(&mut cluster, backups)?;
    *cluster.get_disks(holder) = lost_disks;
    let (file, _) = cluster.restart_registry(&restored)?;
    cluster.set_filter(|_| Delivery::Deliver);
    start_operators(&mut cluster, &restored)?;
    run_until_signing(&mut cluster, &restored)?;
    cluster.run_for(30_000)?;
    offer_lost_snapshot(&mut cluster, holder, newcomer)?;
    // The members answer as if they had pruned the blocks up to the base.
    cluster.set_filter(move |envelope| match envelope.message {
        Message::CatchUp(vidalia_sync::catch_up::Message::Request(
            vidalia_sync::catch_up::Request::Blocks { first, .. },
        )) if *first <= file.document.base_height => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    check_replacement(&mut cluster, holder, newcomer)
}

/// The clock of the newcomer is at the end of the lost blocks.
#[test]
fn confirm_no_lost_snapshot_by_a_slow_clock() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 600_000
    })?;
    let (restored, newcomer) = (list_operators(0..3), cluster.create_newcomer());
    let backups = copy_disks(&mut cluster, &restored);
    cluster.stop_operator(newcomer);
    cluster.propose_membership(&[newcomer].into(), &OperatorSet::new());
    cluster.run_for(15_000)?;
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    let lost_at_ms = cluster.get_unix_ms();
    halt_by_restoring(&mut cluster, backups)?;
    cluster.restart_registry(&restored)?;
    start_operators(&mut cluster, &restored)?;
    run_until_signing(&mut cluster, &restored)?;
    offer_lost_snapshot(&mut cluster, OperatorId(3), newcomer)?;
    cluster.start_operator(OperatorId(3))?;
    cluster.set_clock_error(newcomer, lost_at_ms as i64 - cluster.get_unix_ms() as i64);
    cluster.restart_with_clock_error(newcomer)?;
    cluster.run_for(10_000)?;
    let status = cluster.get_frontend(newcomer).unwrap().get_status();
    assert_eq!(status.state_root, None);
    Ok(())
}
