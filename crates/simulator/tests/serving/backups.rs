//! More operators than can be faulty are restored from backups.

use std::{cell::Cell, rc::Rc};

use vidalia_replica::Message;
use vidalia_simulator::{Delivery, Disks};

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
