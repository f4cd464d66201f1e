//! What must outlast a rebuild of the state within one process.

use std::sync::Arc;

use vidalia_replica::{Message, Restriction};
use vidalia_simulator::{Delivery, Envelope};
use vidalia_storage::{FileSystem, MemoryArchive, SEGMENT_TERMS, move_file};
use vidalia_sync::{Item, Message as SyncMessage};

use crate::*;

#[test]
fn resume_signing_after_all_operators_rebuild_at_once() -> Result<(), Violation> {
    for seed in 0..4 {
        let scenario = build_idle_scenario(seed, 4);
        let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
        cluster.run_for(20_000)?;
        all.iter().for_each(|id| report_corruption(&cluster, *id));
        cluster.run_for(3_000)?;
        cluster.run_until_checkpoint(&all, 20_000)?;
        for id in all {
            let status = cluster.get_frontend(id).unwrap().get_status();
            assert_eq!(status.rebuild_count, 1);
        }
    }
    Ok(())
}

#[test]
fn repair_a_corrupt_page_under_load_and_prune_after_a_wipe() -> Result<(), Violation> {
    let setup = Setup {
        has_retired_receipts: true,
        ..Setup::new(4)
    };
    let scenario = Scenario {
        load_ms: 120_000,
        request_interval_ms: 100,
        ..Scenario::new(0, setup)
    };
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let has_pruned = |cluster: &Cluster| {
        let ledgers = all.iter().map(|id| cluster.get_frontend(*id)?.get_ledger());
        (ledgers
            .flatten()
            .filter(|ledger| ledger.count_pruned_receipts() > 32_000))
        .count()
            == 4
    };
    cluster.run_until(30_000, |cluster| has_pruned(cluster))?;
    let (damaged, wiped, id) = (OperatorId(1), OperatorId(2), vidalia_types::ReceiptId(1));
    let can_prove = |cluster: &Cluster, operator| {
        (cluster.get_frontend(operator))
            .is_some_and(|frontend| frontend.prove_receipt(id, None).is_ok())
    };
    assert!(can_prove(&cluster, damaged));
    assert!((cluster.get_disks(damaged).data).flip_bit("retired/receipts-000000", 9_000));
    assert!(!can_prove(&cluster, damaged));
    cluster.run_until(15_000, |cluster| can_prove(cluster, damaged))?;
    assert_eq!(
        cluster
            .get_frontend(damaged)
            .unwrap()
            .get_status()
            .rebuild_count,
        0
    );
    cluster.stop_operator(wiped);
    cluster.get_disks(wiped).wipe_data();
    cluster.start_operator(wiped)?;
    cluster.run_until(30_000, |cluster| {
        can_prove(cluster, wiped) && has_pruned(cluster)
    })?;
    cluster.run_until_checkpoint(&all, 5_000)
}

/// Returns a cluster with enough terms that a rebuild fetches them after the snapshot.
pub fn open_cluster_with_old_terms(scenario: &Scenario) -> Result<Cluster<'_>, Violation> {
    Cluster::open_with(scenario, |genesis| {
        let test_state = genesis.test_state.as_mut().unwrap();
        (test_state.receipt_count, test_state.terms_bytes) = (4 * SEGMENT_TERMS + 10, 0);
        genesis.parameters.receipt_capacity = 8 * SEGMENT_TERMS;
    })
}

pub fn drop_old_terms(envelope: &Envelope) -> Delivery {
    match envelope.message {
        Message::Sync(SyncMessage::Request(Item::Terms { end, .. }))
            if *end <= 4 * SEGMENT_TERMS =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    }
}

/// Each quorum thus has the terms, so disks that are replaced in turn cannot lose them.
#[test]
fn abstain_after_a_wipe_while_old_terms_are_missing() -> Result<(), Violation> {
    for seed in 0..3 {
        let scenario = Scenario {
            load_ms: 60_000,
            ..Scenario::new(seed, Setup::new(4))
        };
        let mut cluster = open_cluster_with_old_terms(&scenario)?;
        let (wiped, quorum) = (OperatorId(2), list_operators(0..3));
        cluster.run_for(5_000 + 3_000 * seed)?;
        cluster.stop_operator(wiped);
        cluster.get_disks(wiped).wipe_data();
        cluster.set_filter(move |envelope| {
            let is_binding = match envelope.message {
                Message::Consensus(message) => {
                    matches!(message.body, vidalia_consensus::Body::Vote { .. })
                }
                Message::Signing(vidalia_checkpoint::Message::Shares(_)) => true,
                _ => false,
            };
            assert!(
                !is_binding || envelope.from != wiped,
                "{:?}",
                envelope.message
            );
            drop_old_terms(envelope)
        });
        cluster.start_operator(wiped)?;
        let lacks_terms = |cluster: &Cluster| {
            let status = cluster.get_frontend(wiped).unwrap().get_status();
            (status.restrictions.get_restrictions()).contains(&Restriction::TermsIncomplete)
        };
        cluster.run_until(15_000, |cluster| lacks_terms(cluster))?;
        cluster.run_for(5_000)?;
        cluster.stop_operator(OperatorId(3));
        let can_prove = |cluster: &Cluster| {
            let frontend = cluster.get_frontend(wiped).unwrap();
            (frontend.prove_receipt(vidalia_types::ReceiptId(1), None)).is_ok()
        };
        for _ in 0..2 {
            cluster.run_for(10_000)?;
            assert!(lacks_terms(&cluster) && !can_prove(&cluster));
            stop_operators(&mut cluster, &quorum);
            start_operators(&mut cluster, &quorum)?;
        }
        cluster.set_filter(|_| Delivery::Deliver);
        cluster.run_until(60_000, |cluster| can_prove(cluster))?;
        cluster.run_until_checkpoint(&quorum, 10_000)?;
    }
    Ok(())
}

#[test]
fn rebuild_once_although_a_read_of_the_replaced_state_finds_corruption() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(5_000)?;
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    let result = frontend.read_proof::<()>(None, |_, _| {
        report_corruption(&cluster, OBSERVER);
        cluster.run_for(10_000).unwrap();
        Err(vidalia_storage::StorageError::from_corruption("terms", "checksum mismatch").into())
    });
    assert!(result.is_err());
    cluster.run_for(10_000)?;
    assert_eq!(frontend.get_status().rebuild_count, 1);
    Ok(())
}

#[test]
fn continue_replay_after_a_peer_has_supplied_some_blocks() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, quorum) = (Cluster::open(&scenario)?, list_operators(0..3));
    let archives = [(); 3].map(|()| Arc::new(MemoryArchive::default()));
    stop_operators(&mut cluster, &quorum);
    let mut backups = Vec::new();
    for (id, archive) in quorum.iter().zip(&archives) {
        cluster.get_settings(*id).archive = Some(archive.clone());
        backups.push(cluster.get_disks(*id).data.copy_files());
    }
    start_operators(&mut cluster, &quorum)?;
    cluster.run_for(2_000)?;
    let peer_height = cluster
        .get_frontend(OperatorId(3))
        .unwrap()
        .get_status()
        .height;
    cluster.stop_operator(OperatorId(3));
    cluster.run_for(90_000)?;
    for ((id, archive), backup) in quorum.iter().zip(&archives).zip(&backups) {
        let log = cluster.get_frontend(*id).unwrap().get_log();
        cluster.stop_operator(*id);
        while log
            .get_maintenance()
            .archive_oldest_segment()
            .unwrap()
            .is_some()
        {}
        assert!(log.is_height_archived(peer_height.get_next()));
        archive.lock_state().is_unavailable = true;
        let data = &cluster.get_disks(*id).data;
        for name in data.list_files_with_prefix("snapshot-").unwrap() {
            data.remove_file(&name).unwrap();
        }
        for name in backup.list_files_with_prefix("snapshot-").unwrap() {
            move_file(backup, data, &name).unwrap();
        }
    }
    start_operators(&mut cluster, &list_operators(0..4))?;
    cluster.run_for(20_000)?;
    for id in &quorum {
        let status = cluster.get_frontend(*id).unwrap().get_status();
        assert!(
            status.height >= peer_height && !status.signing,
            "{status:?}"
        );
        assert_eq!(status.rebuild_count, 0);
    }
    (archives.iter()).for_each(|archive| archive.lock_state().is_unavailable = false);
    cluster.run_until_checkpoint(&quorum, 20_000)
}
