//! Restarts from one copy of the data, which lacks files or predates `committee.public`.

use super::*;

/// Replaces the snapshots of `backup` with those of `source`.
pub fn replace_snapshots(backup: &Disks, source: &dyn FileSystem) {
    for name in backup.data.list_files_with_prefix("snapshot-").unwrap() {
        backup.data.remove_file(&name).unwrap();
    }
    for name in source.list_files_with_prefix("snapshot-").unwrap() {
        let bytes = source
            .open_file(&name)
            .unwrap()
            .unwrap()
            .read_all()
            .unwrap();
        replace_file(&backup.data, &name, |file| file.append(&bytes)).unwrap();
    }
}

/// Gives the observer `backup` and the others empty disks, follows the runbook, and checks that
/// the transfer of receipt 1 is kept.
fn check_restart_from_copy(cluster: &mut Cluster, backup: Disks) -> Result<(), Violation> {
    let all = list_operators(0..4);
    stop_operators(cluster, &all);
    for operator in &all {
        cluster.restore_data(*operator, Disks::default());
    }
    cluster.restore_data(OBSERVER, backup);
    start_operators(cluster, &all)?;
    cluster.run_until_halted(&all)?;
    stop_operators(cluster, &all);
    cluster.restart_registry(&all)?;
    start_operators(cluster, &all)?;
    run_until_signing(cluster, &all)?;
    for operator in &all {
        assert_eq!(get_receipt_version(cluster, *operator, 1), 1);
    }
    Ok(())
}

#[test]
fn restart_from_copy_whose_snapshot_is_above_its_log() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let backup = cluster.get_disks(OBSERVER).copy_files();
    submit_transfer(&mut cluster, OBSERVER, 1)?.unwrap();
    cluster.run_for(15_000)?;
    replace_snapshots(&backup, &cluster.get_disks(OBSERVER).data);
    check_restart_from_copy(&mut cluster, backup)
}

#[test]
fn restart_from_copy_with_a_complete_log_and_no_snapshot() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    submit_transfer(&mut cluster, OBSERVER, 1)?.unwrap();
    cluster.run_for(15_000)?;
    let backup = cluster.get_disks(OBSERVER).copy_files();
    replace_snapshots(&backup, &Disks::default().data);
    cluster.run_for(5_000)?;
    check_restart_from_copy(&mut cluster, backup)
}

#[test]
fn restart_from_copy_whose_snapshots_precede_the_last_resharing() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 30;
    })?;
    // The snapshot of the first minute is complete after 35 s more.
    cluster.run_for(96_000 - cluster.get_unix_ms() % 60_000)?;
    reshare_key(&mut cluster)?;
    cluster.run_for(1_000)?;
    submit_transfer(&mut cluster, OBSERVER, 1)?.unwrap();
    cluster.run_for(500)?;
    let backup = cluster.get_disks(OBSERVER).copy_files();
    // After a start, the next change of the governance state stores a later block of the epoch.
    for operator in list_operators(1..4) {
        cluster.run_for(3_000)?;
        cluster.stop_operator(operator);
        cluster.start_operator(operator)?;
    }
    cluster.run_for(3_000)?;
    let newcomer = cluster.create_newcomer();
    cluster.stop_operator(newcomer);
    cluster.propose_membership(&[newcomer].into(), &OperatorSet::new());
    cluster.run_until(5_000, |cluster| {
        let governance = cluster.get_governance(OBSERVER).unwrap();
        governance.find_identity(newcomer).is_some()
    })?;
    cluster.run_for(300)?;
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    check_restart_from_copy(&mut cluster, backup)
}
