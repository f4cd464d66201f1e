//! Restarts in which one operator has the only current data, and a second fault affects it or the others.

use super::*;
use crate::rebuilds::{drop_old_terms, open_cluster_with_old_terms};

fn build_pruning_scenario() -> Scenario {
    Scenario {
        should_prune_history: true,
        ..build_idle_scenario(0, 4)
    }
}

/// Backs up all operators but the observer, and runs until it has pruned a later transfer of receipt 1.
fn prune_transfer_after_backups(cluster: &mut Cluster) -> Result<Vec<Disks>, Violation> {
    cluster.run_for(15_000)?;
    let backups = copy_disks(cluster, &list_operators(1..4));
    submit_transfer(cluster, OBSERVER, 1)?.unwrap();
    cluster.run_for(1_000)?;
    let log = cluster.get_frontend(OBSERVER).unwrap().get_log();
    let height = log.get_last_height();
    cluster.run_until(300_000, |_| log.get_first_height() > height)?;
    Ok(backups)
}

/// Follows the runbook from step 1, and checks that it keeps the transfer of receipt 1.
fn check_restart_without_loss(cluster: &mut Cluster) -> Result<(), Violation> {
    let all = list_operators(0..4);
    start_operators(cluster, &all)?;
    cluster.run_until_halted(&all)?;
    stop_operators(cluster, &all);
    let (file, _) = cluster.restart_registry(&all)?;
    assert_eq!(file.document.lost_height, Height(0));
    start_operators(cluster, &all)?;
    check_transfer(cluster)
}

fn check_transfer(cluster: &mut Cluster) -> Result<(), Violation> {
    let all = list_operators(0..4);
    run_until_signing(cluster, &all)?;
    for operator in &all {
        assert_eq!(get_receipt_version(cluster, *operator, 1), 1);
    }
    Ok(())
}

fn flip_terms_bit(cluster: &mut Cluster, operator: OperatorId) {
    let disks = cluster.get_disks(operator);
    let bulk = disks.bulk.as_ref().unwrap_or(&disks.data);
    assert!(bulk.flip_bit("terms-000000.tail", 400));
}

#[test]
fn keep_newest_snapshots_of_an_operator_whose_terms_older_backups_repair() -> Result<(), Violation>
{
    let scenario = build_pruning_scenario();
    let mut cluster = Cluster::open(&scenario)?;
    let backups = prune_transfer_after_backups(&mut cluster)?;
    cluster.stop_operator(OBSERVER);
    restore_disks(&mut cluster, &list_operators(1..4), backups);
    flip_terms_bit(&mut cluster, OBSERVER);
    start_operators(&mut cluster, &list_operators(0..4))?;
    check_transfer(&mut cluster)
}

#[test]
fn load_no_snapshot_of_lost_blocks_once_a_rebuild_has_repaired_its_terms() -> Result<(), Violation>
{
    let (scenario, restored) = (build_pruning_scenario(), list_operators(1..4));
    let mut cluster = Cluster::open(&scenario)?;
    let backups = prune_transfer_after_backups(&mut cluster)?;
    cluster.stop_operator(OBSERVER);
    restore_disks(&mut cluster, &restored, backups);
    flip_terms_bit(&mut cluster, OBSERVER);
    for directory in cluster.get_disks(OBSERVER).iterate_all() {
        for name in directory.list_files_with_prefix("log-").unwrap() {
            directory.remove_file(&name).unwrap();
        }
    }
    start_operators(&mut cluster, &restored)?;
    cluster.run_until_halted(&restored)?;
    stop_operators(&mut cluster, &restored);
    let (file, endorsements) = cluster.restart_registry(&restored)?;
    (cluster.open_stopped_operator(OBSERVER)?).apply_document(&file, &endorsements)?;
    start_operators(&mut cluster, &list_operators(0..4))?;
    run_until_signing(&mut cluster, &list_operators(0..4))?;
    assert_eq!(get_receipt_version(&cluster, OBSERVER, 1), 0);
    Ok(())
}

/// Runs `end_epoch` right after a snapshot, and restores the backups before the next one.
fn check_snapshot_of_earlier_epoch(
    end_epoch: impl Fn(&mut Cluster) -> Result<(), Violation>,
) -> Result<(), Violation> {
    let scenario = build_pruning_scenario();
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 30;
    })?;
    let backups = prune_transfer_after_backups(&mut cluster)?;
    let list_snapshots = |cluster: &mut Cluster| {
        let data = &cluster.get_disks(OBSERVER).data;
        data.list_files_with_prefix("snapshot-").unwrap()
    };
    let snapshots = list_snapshots(&mut cluster);
    end_epoch(&mut cluster)?;
    cluster.run_for(3_000)?;
    assert_eq!(list_snapshots(&mut cluster), snapshots);
    cluster.stop_operator(OBSERVER);
    restore_disks(&mut cluster, &list_operators(1..4), backups);
    start_operators(&mut cluster, &list_operators(0..4))?;
    check_transfer(&mut cluster)
}

#[test]
fn accept_only_snapshot_from_before_a_resharing_with_older_backups() -> Result<(), Violation> {
    check_snapshot_of_earlier_epoch(reshare_key)
}

#[test]
fn accept_only_snapshot_from_before_a_restart_with_older_backups() -> Result<(), Violation> {
    check_snapshot_of_earlier_epoch(|cluster| {
        let all = list_operators(0..4);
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
        stop_operators(cluster, &all);
        cluster.restart_registry(&all)?;
        start_operators(cluster, &all)?;
        run_until_signing(cluster, &all)
    })
}

/// Stops all operators after a transfer of receipt 1, and wipes all but the observer.
fn wipe_all_but_observer(cluster: &mut Cluster) -> Result<(), Violation> {
    submit_transfer(cluster, OBSERVER, 1)?.unwrap();
    cluster.run_for(15_000)?;
    stop_operators(cluster, &list_operators(0..4));
    (list_operators(1..4).iter()).for_each(|id| cluster.get_disks(*id).wipe_data());
    Ok(())
}

#[test]
fn refuse_report_until_the_old_terms_have_arrived() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (
        open_cluster_with_old_terms(&scenario)?,
        list_operators(0..4),
    );
    wipe_all_but_observer(&mut cluster)?;
    cluster.set_filter(drop_old_terms);
    start_operators(&mut cluster, &all)?;
    cluster.run_for(15_000)?;
    assert!(has_restriction(
        &cluster,
        OperatorId(1),
        Restriction::TermsIncomplete
    ));
    stop_operators(&mut cluster, &all);
    let expected = "no snapshot loads with all its terms";
    assert_refusal(cluster.draft_restart(&all), expected);
    let file = cluster.draft_restart(&[OBSERVER].into())?;
    assert_refusal(endorse_document(&cluster, 1, &file), expected);
    cluster.set_filter(|_| Delivery::Deliver);
    check_restart_without_loss(&mut cluster)
}

#[test]
#[should_panic(expected = "known issue: a lost chunk of old terms blocks every wiped operator")]
fn resume_although_the_only_copy_of_old_terms_has_a_damaged_chunk() {
    let (scenario, all) = (build_idle_scenario(0, 4), list_operators(0..4));
    let mut cluster = open_cluster_with_old_terms(&scenario).unwrap();
    wipe_all_but_observer(&mut cluster).unwrap();
    let disks = cluster.get_disks(OBSERVER);
    let bulk = disks.bulk.as_ref().unwrap_or(&disks.data);
    let name = (bulk.list_files_with_prefix("terms-000000").unwrap()).remove(0);
    assert!(bulk.flip_bit(&name, 400));
    start_operators(&mut cluster, &all).unwrap();
    cluster.run_for(60_000).unwrap();
    assert!(
        !has_restriction(&cluster, OperatorId(1), Restriction::TermsIncomplete),
        "known issue: a lost chunk of old terms blocks every wiped operator"
    );
    stop_operators(&mut cluster, &all);
    check_restart_without_loss(&mut cluster).unwrap();
}

#[test]
fn resume_although_most_operators_lose_terms_after_applying() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    wipe_all_but_observer(&mut cluster)?;
    start_operators(&mut cluster, &all)?;
    cluster.run_until_halted(&all)?;
    stop_operators(&mut cluster, &all);
    cluster.restart_registry(&all)?;
    (list_operators(1..4).iter()).for_each(|id| flip_terms_bit(&mut cluster, *id));
    start_operators(&mut cluster, &all)?;
    check_transfer(&mut cluster)
}

#[test]
fn refuse_report_of_a_log_that_starts_above_the_snapshot() -> Result<(), Violation> {
    let scenario = build_pruning_scenario();
    let mut cluster = Cluster::open(&scenario)?;
    let backups = prune_transfer_after_backups(&mut cluster)?;
    cluster.stop_operator(OBSERVER);
    incomplete_copies::replace_snapshots(cluster.get_disks(OBSERVER), &backups[0].data);
    let result = cluster.draft_restart(&[OBSERVER].into());
    assert_refusal(result, "lacks the block at height");
    Ok(())
}

#[test]
fn keep_transfers_if_a_disk_is_restored_before_a_wiped_operator_has_voted() -> Result<(), Violation>
{
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, wiped) = (Cluster::open(&scenario)?, OperatorId(1));
    let restored = list_operators(2..3);
    let backups = copy_disks(&mut cluster, &restored);
    cluster.run_for(15_000)?;
    cluster.stop_operator(wiped);
    cluster.get_disks(wiped).wipe_data();
    for _ in 0..2 {
        cluster.start_operator(wiped)?;
        cluster.run_for(100)?;
        cluster.stop_operator(wiped);
    }
    submit_transfer(&mut cluster, OBSERVER, 1)?.unwrap();
    cluster.run_for(3_000)?;
    restore_disks(&mut cluster, &restored, backups);
    stop_operators(&mut cluster, &[0, 3].map(OperatorId).into());
    // The witnesses would let both operators vote again.
    for operator in list_operators(1..3) {
        cluster.get_disks(operator).lose_witness();
    }
    let all = list_operators(0..4);
    start_operators(&mut cluster, &all)?;
    cluster.run_for(20_000)?;
    assert!(!cluster.get_frontend(OBSERVER).unwrap().get_status().signing);
    stop_operators(&mut cluster, &all);
    cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    check_transfer(&mut cluster)?;
    cluster.check_history()
}
