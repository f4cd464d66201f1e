//! Damaged, unsynced and unwritable files beside the key share.

use std::sync::Arc;

use vidalia_replica::SignedBlockFile;
use vidalia_storage::{FileSystem, MemoryFileSystem};

use crate::*;

const SIGNED_BLOCK_FILE: &str = "signed-block.public";

fn corrupt_signed_block(secrets: &MemoryFileSystem) {
    for slot_offset in [0, 4_096] {
        assert!(secrets.flip_bit(SIGNED_BLOCK_FILE, 8 * (slot_offset + 40)));
    }
}

#[test]
fn halt_restored_quorum_whose_signed_blocks_are_corrupt() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    backups::restore_quorum(&mut cluster, |disks, backup| {
        (disks.data, disks.bulk) = (backup.data, backup.bulk);
        corrupt_signed_block(&disks.secrets);
        disks.lose_witness();
    })?;
    cluster.run_for(60_000)?;
    backups::assert_restriction(&cluster, &list_operators(0..5), "witness_missing");
    assert!(cluster.accept_secrets(OBSERVER).is_err());
    cluster.stop_operator(OBSERVER);
    let error = cluster.open_stopped_operator(OBSERVER).err().unwrap();
    assert!(error.to_string().contains(SIGNED_BLOCK_FILE), "{error}");
    Ok(())
}

#[test]
fn repair_corrupt_signed_block_of_one_operator() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    cluster.stop_operator(OBSERVER);
    for is_reboot in [false, true] {
        corrupt_signed_block(&cluster.get_disks(OBSERVER).secrets);
        if is_reboot {
            cluster.get_disks(OBSERVER).lose_witness();
        }
        cluster.start_operator(OBSERVER)?;
        cluster.run_for(8_000)?;
        let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
        assert!(status.signing);
        cluster.stop_operator(OBSERVER);
        let report =
            (cluster.open_stopped_operator(OBSERVER)?).build_report(cluster.get_unix_ms())?;
        assert!(report.signed_height >= status.signed_height);
    }
    Ok(())
}

#[test]
fn sync_signed_block_that_a_killed_process_has_only_written() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let registry_id = cluster.get_genesis().compute_registry_id();
    for seed in 0..8 {
        cluster.run_for(3_000)?;
        cluster.stop_operator(OBSERVER);
        let secrets = cluster.get_disks(OBSERVER).secrets.clone();
        let open_file = || SignedBlockFile::open(Arc::new(secrets.clone()), registry_id).unwrap();
        let mut file = open_file();
        let mut block = file.get_block();
        block.height = block.height.get_next();
        let original = secrets.copy_files();
        let witness = cluster.get_disks(OBSERVER).copy_files().witness;
        // The write of the slot succeeds, and the sync fails.
        secrets.fail_after(Some(1));
        assert!(file.start_write(block).run().is_err());
        secrets.fail_after(None);
        cluster.start_operator(OBSERVER)?;
        cluster.stop_operator(OBSERVER);
        secrets.lose_power(seed);
        assert_eq!(open_file().get_block(), block);
        cluster.get_disks(OBSERVER).secrets = original;
        cluster.get_disks(OBSERVER).witness = witness;
        cluster.start_operator(OBSERVER)?;
    }
    Ok(())
}

#[test]
fn keep_running_through_a_switch_while_secrets_are_unwritable() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let get_status = |cluster: &Cluster| cluster.get_frontend(OBSERVER).unwrap().get_status();
    cluster.run_for(3_000)?;
    let secrets = cluster.get_disks(OBSERVER).secrets.clone();
    let read_committee = || {
        let file = secrets.open_file("committee.public").unwrap().unwrap();
        file.read_all().unwrap()
    };
    secrets.fail_after(Some(0));
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &OperatorSet::new());
    cluster.run_until(120_000, |cluster| cluster.has_switched(OBSERVER))?;
    cluster.run_for(3_000)?;
    assert!(
        get_status(&cluster)
            .ceremony
            .key_files
            .repair_error
            .is_some()
    );
    let (old_committee, old_height) = (read_committee(), get_status(&cluster).signed_height);
    secrets.fail_after(None);
    cluster.run_for(12_000)?;
    let status = get_status(&cluster);
    assert_eq!(status.ceremony.key_files.repair_error, None);
    assert!(status.signing && status.signed_height > old_height);
    assert!(read_committee() != old_committee);
    Ok(())
}

#[test]
fn keep_signing_while_the_secrets_volume_is_full() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.run_for(5_000)?;
    for id in &all {
        cluster.get_disks(*id).secrets.set_capacity(Some(0));
    }
    cluster.run_for(3_000)?;
    cluster.run_until_checkpoint(&all, 5_000)
}
