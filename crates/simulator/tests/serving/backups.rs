//! More operators than can be faulty are restored from backups.

use std::{cell::Cell, rc::Rc};

use vidalia_replica::Message;
use vidalia_simulator::{Delivery, Disks};
use vidalia_storage::FileSystem;
use vidalia_types::Period;

use crate::*;

/// Stops all 7 operators 10 s and one transfer after a backup, and restores the first 5.
pub fn restore_quorum(
    cluster: &mut Cluster,
    restore: impl Fn(&mut Disks, Disks),
) -> Result<(), Violation> {
    let restored = list_operators(0..5);
    let backups = Vec::from_iter(
        restored
            .iter()
            .map(|id| cluster.get_disks(*id).copy_files()),
    );
    cluster.run_for(3_000)?;
    submit_transfer(cluster, OBSERVER, 1)?.unwrap();
    cluster.run_for(7_000)?;
    stop_operators(cluster, &list_operators(0..7));
    for (id, backup) in restored.iter().zip(backups) {
        restore(cluster.get_disks(*id), backup);
    }
    start_operators(cluster, &restored)
}

/// Boots the machine of `disks` from the disk images in `backup`.
pub fn restore_and_reboot(disks: &mut Disks, backup: Disks) {
    disks.restore_files(backup);
    disks.lose_witness();
}

pub fn assert_restriction(cluster: &Cluster, operators: &OperatorSet, expected: &str) {
    for id in operators {
        let status = cluster.get_frontend(*id).unwrap().get_status();
        assert_eq!(
            serde_json::json!(status.restrictions)[0],
            expected,
            "operator {id}"
        );
        assert!(!status.signing && !status.is_ready);
    }
}

#[test]
fn halt_restored_quorum_until_an_intact_operator_supplies_the_signed_blocks()
-> Result<(), Violation> {
    for seed in 0..4 {
        let scenario = build_idle_scenario(seed, 7);
        let mut cluster = Cluster::open(&scenario)?;
        restore_quorum(&mut cluster, |disks, backup| {
            (disks.data, disks.bulk) = (backup.data, backup.bulk)
        })?;
        cluster.run_for(15_000)?;
        assert_restriction(&cluster, &list_operators(0..5), "behind_signed_block");
        start_operators(&mut cluster, &list_operators(5..7))?;
        cluster.run_until_checkpoint(&list_operators(0..7), 60_000)?;
        let proof = cluster
            .get_frontend(OBSERVER)
            .unwrap()
            .prove_receipt(ReceiptId(1), None);
        assert_eq!(proof.unwrap().receipt.version, 1);
    }
    Ok(())
}

#[test]
fn halt_intact_operators_after_a_quorum_of_whole_machines_has_forked() -> Result<(), Violation> {
    // The fork is shorter than the lost blocks when the intact operators start, or longer.
    for fork_duration_ms in [3_000, 15_000] {
        let scenario = build_idle_scenario(0, 7);
        let mut cluster = Cluster::open(&scenario)?;
        list_operators(0..5)
            .into_iter()
            .for_each(|id| cluster.mark_byzantine(id));
        restore_quorum(&mut cluster, |disks, backup| *disks = backup)?;
        // The checker would end the run at the first checkpoint of the fork.
        cluster.set_filter(|envelope| match envelope.message {
            Message::Signing(_) => Delivery::Drop,
            _ => Delivery::Deliver,
        });
        cluster.run_until(15_000, |cluster| {
            let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
            (status.consensus.as_ref()).is_some_and(|consensus| consensus.is_voting)
        })?;
        cluster.run_for(fork_duration_ms)?;
        start_operators(&mut cluster, &list_operators(5..7))?;
        cluster.run_for(15_000)?;
        assert_restriction(&cluster, &list_operators(5..7), "conflicting_chain");
    }
    Ok(())
}

#[test]
fn stay_halted_at_a_conflict_after_a_read_finds_corruption() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let (mut cluster, intact) = (Cluster::open(&scenario)?, OperatorId(6));
    let (restored, is_isolated) = (list_operators(0..5), Rc::new(Cell::new(true)));
    let backups = Vec::from_iter(
        restored
            .iter()
            .map(|id| cluster.get_disks(*id).copy_files()),
    );
    cluster.run_for(10_000)?;
    stop_operators(&mut cluster, &list_operators(0..6));
    for (id, backup) in restored.iter().zip(backups) {
        cluster.mark_byzantine(*id);
        *cluster.get_disks(*id) = backup;
    }
    let is_filtered = is_isolated.clone();
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Signing(_) => Delivery::Drop,
        _ if is_filtered.get() && [envelope.from, envelope.to].contains(&intact) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    start_operators(&mut cluster, &restored)?;
    cluster.run_for(45_000)?;
    is_isolated.set(false);
    cluster.run_for(10_000)?;
    assert_restriction(&cluster, &[intact].into(), "conflicting_chain");
    report_corruption(&cluster, intact);
    cluster.run_for(5_000)?;
    assert_restriction(&cluster, &[intact].into(), "conflicting_chain");
    let status = cluster.get_frontend(intact).unwrap().get_status();
    assert_eq!(status.rebuild_count, 0);
    Ok(())
}

#[test]
fn halt_restored_quorum_that_has_deleted_its_signed_blocks() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    restore_quorum(&mut cluster, |disks, backup| {
        (disks.data, disks.bulk) = (backup.data, backup.bulk);
        disks.secrets.remove_file("signed-block.public").unwrap();
    })?;
    cluster.run_for(120_000)?;
    assert_restriction(&cluster, &list_operators(0..5), "behind_signed_block");
    Ok(())
}

#[test]
fn resume_after_a_joint_outage_from_which_one_operator_does_not_return() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, quorum) = (Cluster::open(&scenario)?, list_operators(0..3));
    stop_operators(&mut cluster, &list_operators(0..4));
    cluster.run_for(600_000)?;
    start_operators(&mut cluster, &quorum)?;
    cluster.run_until_checkpoint(&quorum, 10_000)?;
    stop_operators(&mut cluster, &list_operators(0..2));
    cluster.run_for(60_000)?;
    start_operators(&mut cluster, &list_operators(0..2))?;
    cluster.run_until_checkpoint(&quorum, 8_000)
}

/// Lets machine snapshots of 3 operators of 4 fork for `fork_duration_ms`, and then starts the
/// fourth. Returns whether that one signs the fork.
fn check_fork_adoption(should_prune_history: bool, fork_duration_ms: u64) -> bool {
    check_fork_adoption_after(should_prune_history, |cluster| {
        cluster.run_for(fork_duration_ms)
    })
}

fn check_fork_adoption_after(
    should_prune_history: bool,
    run_fork: impl Fn(&mut Cluster) -> Result<(), Violation>,
) -> bool {
    let mut scenario = build_idle_scenario(0, 4);
    scenario.should_prune_history = should_prune_history;
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 2
    })
    .unwrap();
    let (restored, intact) = (list_operators(0..3), OperatorId(3));
    let copy_disks = |id: &OperatorId| cluster.get_disks(*id).copy_files();
    let backups = Vec::from_iter(restored.iter().map(copy_disks));
    // No lost block is in the last period of the backups, which the fork signs again.
    stop_operators(&mut cluster, &list_operators(0..4));
    cluster.run_for(4_000).unwrap();
    start_operators(&mut cluster, &list_operators(0..4)).unwrap();
    cluster.run_for(5_000).unwrap();
    stop_operators(&mut cluster, &list_operators(0..4));
    for (id, backup) in restored.iter().zip(backups) {
        *cluster.get_disks(*id) = backup;
    }
    (0..4).for_each(|id| cluster.mark_byzantine(OperatorId(id)));
    // The fork then signs no period of the lost blocks, at which the checker would end the run.
    cluster.run_for(400_000).unwrap();
    start_operators(&mut cluster, &restored).unwrap();
    run_fork(&mut cluster).unwrap();
    if should_prune_history {
        // The evidence of the fork must be durable.
        stop_operators(&mut cluster, &restored);
        start_operators(&mut cluster, &restored).unwrap();
    }
    cluster.start_operator(intact).unwrap();
    let is_signing = |cluster: &mut Cluster| {
        let frontend = cluster.get_frontend(intact).unwrap();
        frontend.get_status().signing
    };
    if cluster.run_until(60_000, is_signing).is_ok() {
        return true;
    }
    assert_restriction(&cluster, &[intact].into(), "conflicting_chain");
    let status = cluster.get_frontend(intact).unwrap().get_status();
    assert_eq!(status.rebuild_count, 0, "the intact state was replaced");
    false
}

#[test]
fn refuse_snapshot_of_a_fork() {
    assert!(!check_fork_adoption(false, 120_000));
    assert!(!check_fork_adoption(true, 50_000));
}

#[test]
fn refuse_snapshot_of_a_pruned_fork() {
    assert!(!check_fork_adoption(true, 600_000));
}

/// Stops the intact operator once it has found the conflict, and lets the fork prune those blocks.
fn prune_fork_after_conflict(cluster: &mut Cluster) -> Result<(), Violation> {
    let intact = OperatorId(3);
    cluster.run_for(15_000)?;
    cluster.start_operator(intact)?;
    cluster.run_for(10_000)?;
    assert_restriction(cluster, &[intact].into(), "conflicting_chain");
    cluster.stop_operator(intact);
    cluster.run_for(600_000)
}

#[test]
fn stay_halted_after_a_process_restart_beside_a_pruned_fork() {
    assert!(!check_fork_adoption_after(true, prune_fork_after_conflict));
}

#[test]
fn stay_halted_after_a_process_restart_without_block_records() {
    let is_fork_adopted = check_fork_adoption_after(true, |cluster| {
        cluster.set_filter(ancestry::deny_record_proofs);
        prune_fork_after_conflict(cluster)
    });
    assert!(!is_fork_adopted, "a process restart forgets a conflict");
}

#[test]
fn end_recorded_conflict_once_the_quorum_returns_to_the_own_chain() -> Result<(), Violation> {
    undo_fork(&build_idle_scenario(0, 4), &list_operators(0..3))?
        .run_until_checkpoint(&[OperatorId(3)].into(), 20_000)
}

#[test]
fn end_recorded_conflict_if_the_quorum_needs_the_own_vote() -> Result<(), Violation> {
    undo_fork(&build_idle_scenario(0, 4), &list_operators(0..2))?
        .run_until_checkpoint(&[OperatorId(3)].into(), 20_000)
}

/// Lets operators 0 to 2 fork, and then starts `returning` on the chain of operator 3.
fn undo_fork<'a>(
    scenario: &'a Scenario,
    returning: &OperatorSet,
) -> Result<Cluster<'a>, Violation> {
    let (mut cluster, all) = (Cluster::open(scenario)?, list_operators(0..4));
    let (restored, intact) = (list_operators(0..3), OperatorId(3));
    let copy_disks = |id: &OperatorId| cluster.get_disks(*id).copy_files();
    let mut copies = Vec::from_iter(restored.iter().map(copy_disks));
    let mut swap_disks = |cluster: &mut Cluster, started: &OperatorSet| {
        stop_operators(cluster, &all);
        for (id, copy) in restored.iter().zip(&mut copies) {
            std::mem::swap(cluster.get_disks(*id), copy);
        }
        start_operators(cluster, started)?;
        cluster.run_for(20_000)?;
        cluster.start_operator(intact)?;
        cluster.run_for(10_000)
    };
    cluster.run_for(5_000)?;
    // All operators then have the same last block.
    cluster.set_filter(|envelope| match &envelope.message {
        Message::Consensus(message)
            if matches!(message.body, vidalia_consensus::Body::Vote { .. }) =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.run_for(2_000)?;
    all.iter().for_each(|id| cluster.mark_byzantine(*id));
    // The checker would end the run at the first checkpoint of the fork.
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    swap_disks(&mut cluster, &restored)?;
    assert_restriction(&cluster, &[intact].into(), "conflicting_chain");
    stop_operators(&mut cluster, &all);
    cluster.start_operator(intact)?;
    cluster.run_for(2_000)?;
    assert_restriction(&cluster, &[intact].into(), "conflicting_chain");
    start_operators(&mut cluster, &restored)?;
    swap_disks(&mut cluster, returning)?;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.stop_operator(OperatorId(2));
    Ok(cluster)
}

#[test]
fn sign_periods_of_a_joint_outage_while_a_third_stays_down() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    let get_period = |cluster: &Cluster| Period::from_timestamp(cluster.get_unix_ms());
    let first_period = get_period(&cluster);
    stop_operators(&mut cluster, &list_operators(0..7));
    cluster.run_for(10_000)?;
    let last_period = get_period(&cluster);
    start_operators(&mut cluster, &list_operators(0..5))?;
    cluster.run_for(30_000)?;
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    let mut unsigned_periods = Vec::from_iter((first_period.0..=last_period.0).map(Period));
    unsigned_periods.retain(|period| frontend.get_checkpoint(*period).unwrap().is_none());
    assert_eq!(unsigned_periods, []);
    Ok(())
}

#[test]
fn resume_restored_quorum_if_an_intact_operator_starts_seconds_later() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    restore_quorum(&mut cluster, |disks, backup| {
        (disks.data, disks.bulk) = (backup.data, backup.bulk)
    })?;
    cluster.run_for(3_000)?;
    start_operators(&mut cluster, &list_operators(5..7))?;
    cluster.run_until_checkpoint(&list_operators(0..7), 60_000)
}

#[test]
fn halt_rebooted_operators_that_an_absent_and_a_restored_one_confirm() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, restored) = (Cluster::open(&scenario)?, list_operators(0..3));
    cluster.stop_operator(OperatorId(3));
    cluster.run_for(3_000)?;
    let backups = [0, 1, 2].map(|id| cluster.get_disks(OperatorId(id)).copy_files());
    cluster.run_for(8_000)?;
    stop_operators(&mut cluster, &restored);
    for (id, backup) in restored.iter().zip(backups) {
        if id.0 < 2 {
            restore_and_reboot(cluster.get_disks(*id), backup);
        } else {
            cluster.restore_data(*id, backup);
        }
    }
    start_operators(&mut cluster, &list_operators(0..4))?;
    cluster.run_for(20_000)?;
    // The witness of operator 2 has its lock, so nobody votes for a chain without the lost blocks.
    for id in list_operators(0..4) {
        let status = cluster.get_frontend(id).unwrap().get_status();
        assert!(!status.signing && status.block_timestamp_ms + 20_000 < cluster.get_unix_ms());
    }
    Ok(())
}

#[test]
fn halt_quorum_that_restores_no_guard_files() -> Result<(), Violation> {
    for kept_name in ["identity.secret", "committee.public"] {
        let scenario = build_idle_scenario(0, 7);
        let mut cluster = Cluster::open(&scenario)?;
        cluster.run_for(3_000)?;
        restore_quorum(&mut cluster, |disks, backup| {
            restore_and_reboot(disks, backup);
            for name in disks.secrets.list_files().unwrap() {
                if name.ends_with(".public") && name != kept_name {
                    disks.secrets.remove_file(&name).unwrap();
                }
            }
        })?;
        cluster.run_for(20_000)?;
        assert_restriction(&cluster, &list_operators(0..5), "witness_missing");
        cluster.stop_operator(OBSERVER);
        let report =
            (cluster.open_stopped_operator(OBSERVER)?).build_report(cluster.get_unix_ms())?;
        assert_eq!(report.signed_height, vidalia_replica::UNKNOWN_HEIGHT);
    }
    Ok(())
}

#[test]
fn halt_quorum_that_overwrites_only_its_signed_blocks_in_place() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let (mut cluster, name) = (Cluster::open(&scenario)?, "signed-block.public");
    restore_quorum(&mut cluster, |disks, backup| {
        (disks.data, disks.bulk) = (backup.data, backup.bulk);
        let source = backup.secrets.open_file(name).unwrap().unwrap();
        let target = disks.secrets.open_writable_file(name).unwrap().unwrap();
        target.write_at(0, &source.read_all().unwrap()).unwrap();
    })?;
    cluster.run_for(20_000)?;
    assert_restriction(&cluster, &list_operators(0..5), "behind_signed_block");
    Ok(())
}
