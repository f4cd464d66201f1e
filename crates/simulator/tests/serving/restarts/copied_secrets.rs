//! Restart documents at operators that have booted from backups.

use super::*;

#[test]
fn keep_copy_restriction_if_an_old_document_is_applied_again() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let quorum = list_operators(0..3);
    halt_by_wiping(&mut cluster, &all, 2)?;
    let copies = copy_disks(&mut cluster, &quorum);
    let (file, endorsements) = cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)?;
    stop_operators(&mut cluster, &all);
    for (id, copy) in quorum.iter().zip(copies) {
        backups::restore_and_reboot(cluster.get_disks(*id), copy);
        (cluster.open_stopped_operator(*id)?).apply_document(&file, &endorsements)?;
    }
    start_operators(&mut cluster, &quorum)?;
    cluster.run_for(20_000)?;
    assert!((quorum.iter()).all(|id| has_restriction(&cluster, *id, Restriction::WitnessMissing)));
    Ok(())
}

#[test]
fn confirm_nobody_by_an_old_document_after_a_start_with_a_past_clock() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let (quorum, backup_ms) = (list_operators(0..3), cluster.get_unix_ms());
    let copies = copy_disks(&mut cluster, &quorum);
    let restore_quorum = |cluster: &mut Cluster| {
        stop_operators(cluster, &quorum);
        for (id, copy) in quorum.iter().zip(&copies) {
            backups::restore_and_reboot(cluster.get_disks(*id), copy.copy_files());
        }
        start_operators(cluster, &quorum)?;
        cluster.run_until_halted(&quorum)?;
        stop_operators(cluster, &quorum);
        Ok::<_, Violation>(())
    };
    cluster.run_for(3_000)?;
    stop_operators(&mut cluster, &(&all - &quorum));
    restore_quorum(&mut cluster)?;
    let (file, endorsements) = cluster.restart_registry(&quorum)?;
    assert_eq!(file.document.lost_height, vidalia_replica::UNKNOWN_HEIGHT);
    start_operators(&mut cluster, &quorum)?;
    run_until_signing(&mut cluster, &quorum)?;
    restore_quorum(&mut cluster)?;
    for id in &quorum {
        assert_refusal(
            endorse_document(&cluster, id.0, &file),
            "neither keeps nor declares lost",
        );
        cluster
            .open_stopped_operator(*id)?
            .build_report(backup_ms)?;
        (cluster.open_stopped_operator(*id)?).apply_document(&file, &endorsements)?;
        assert!(!cluster.get_disks(*id).witness.lock().is_confirmed);
    }
    Ok(())
}

#[test]
fn keep_transfer_if_newcomers_restore_copies_from_before_their_first_start() {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, founders) = (Cluster::open(&scenario).unwrap(), list_operators(0..4));
    let newcomers = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    let (restored, observer) = (list_operators(4..7), OperatorId(4));
    let backups = copy_disks(&mut cluster, &restored);
    cluster.propose_membership(&newcomers, &founders);
    run_until_signing(&mut cluster, &newcomers).unwrap();
    submit_transfer(&mut cluster, observer, 1).unwrap().unwrap();
    stop_operators(&mut cluster, &newcomers);
    for (operator, backup) in restored.iter().zip(backups) {
        cluster.mark_byzantine(*operator);
        cluster.restore_data(*operator, backup.copy_files());
        cluster.get_disks(*operator).secrets = backup.secrets;
        cluster.get_disks(*operator).lose_witness();
    }
    start_operators(&mut cluster, &restored).unwrap();
    let is_transfer_lost = match cluster.run_for(30_000) {
        Err(violation) if violation.property == vidalia_simulator::Property::Promise3 => true,
        result => {
            result.unwrap();
            cluster.get_frontend(observer).unwrap().get_status().signing
                && get_receipt_version(&cluster, observer, 1) == 0
        }
    };
    assert!(
        !is_transfer_lost,
        "a copy from before the first start is unnoticed"
    );
}
