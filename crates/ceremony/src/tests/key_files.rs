//! Damaged, misplaced and outdated copies of the epoch secrets.

use std::sync::Arc;

use vidalia_governance::{Change, GovernanceOperation};
use vidalia_storage::{
    FileSystem, MemoryFileSystem, StorageError, replace_file, write_atomic_file,
};

use super::cluster::{Cluster, STEP_MS, read_key_file};
use crate::{
    KEY_FILES,
    identity_file::{IDENTITY_FILE, IdentityFile},
    key_files::{BARE_FORMAT_VERSION, list_quarantined_files},
    key_store::{CHECK_INTERVAL_MS, KeyStore},
};

const CHECK_STEPS: usize = (CHECK_INTERVAL_MS / STEP_MS) as usize + 10;

fn read_file(directory: &MemoryFileSystem, name: &str) -> Vec<u8> {
    directory
        .open_file(name)
        .unwrap()
        .unwrap()
        .read_all()
        .unwrap()
}

fn write_file(directory: &MemoryFileSystem, name: &str, bytes: &[u8]) {
    replace_file(directory, name, |file| file.append(bytes)).unwrap();
}

fn read_files(directory: &MemoryFileSystem) -> Vec<(Vec<u8>, String)> {
    let names = directory.list_files().unwrap().into_iter();
    names
        .map(|name| (read_file(directory, &name), name))
        .collect()
}

fn open_store(directory: &MemoryFileSystem) -> Result<KeyStore, StorageError> {
    KeyStore::open(
        Arc::new(directory.clone()),
        IdentityFile::read_from(&directory.copy_files()).unwrap(),
    )
}

/// Leaves the one file that release 0.1.0 wrote.
fn convert_to_bare_format(directory: &MemoryFileSystem) {
    let ring = read_key_file(directory).ring;
    directory.remove_file(KEY_FILES[1]).unwrap();
    write_atomic_file(directory, KEY_FILES[0], BARE_FORMAT_VERSION, &ring).unwrap();
}

#[test]
fn restore_either_copy_after_any_flipped_bit() {
    let cluster = Cluster::create_keyed(0, 4);
    let original = &cluster.operators[&0].directory;
    let expected = read_file(original, KEY_FILES[0]);
    for name in KEY_FILES {
        for bit_index in 0..8 * expected.len() as u64 {
            let directory = original.copy_files();
            assert!(directory.flip_bit(name, bit_index));
            assert_eq!(
                open_store(&directory)
                    .unwrap()
                    .get_status()
                    .repaired_copy_count,
                1
            );
            assert!(
                read_file(&directory, name) == expected,
                "{name}, bit {bit_index}"
            );
        }
    }
}

#[test]
fn rewrite_both_copies_from_memory() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let directory = cluster.operators[&0].directory.clone();
    let expected = read_files(&directory);
    directory.flip_bit(KEY_FILES[0], 999);
    directory.remove_file(KEY_FILES[1]).unwrap();
    cluster.run_steps(CHECK_STEPS);
    cluster.stop_operator(0);
    assert!(read_files(&directory) == expected);
}

#[test]
fn keep_share_in_memory_while_no_copy_can_be_rewritten() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let directory = cluster.operators[&0].directory.clone();
    let expected = read_files(&directory);
    for name in KEY_FILES {
        directory.remove_file(name).unwrap();
    }
    directory.set_capacity(Some(0));
    cluster.run_steps(CHECK_STEPS);
    assert!(
        cluster
            .get_ceremony(0)
            .get_status()
            .key_files
            .repair_error
            .is_some()
    );
    directory.set_capacity(None);
    cluster.run_steps(CHECK_STEPS);
    assert_eq!(
        cluster.get_ceremony(0).get_status().key_files.repair_error,
        None
    );
    assert!(read_files(&directory) == expected);
}

#[test]
fn keep_signing_after_one_flipped_bit_in_every_copy_on_more_than_f_disks() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let originals = [0, 1].map(|id| cluster.operators[&id].directory.copy_files());
    // The step is below the length of a secret, so each secret is hit in both formats.
    for (index, distance_bits) in (1..3_000).step_by(120).enumerate() {
        for id in [0, 1] {
            let directory = &cluster.operators[&id].directory;
            let copy_count = 1 + index % 2;
            if copy_count == 1 {
                convert_to_bare_format(directory);
            }
            for name in &KEY_FILES[..copy_count] {
                let bit_count = 8 * read_file(directory, name).len() as u64;
                assert!(directory.flip_bit(name, bit_count - distance_bits));
            }
        }
        for id in [0, 1] {
            cluster.restart_operator(id);
        }
        cluster.run_steps(8);
        assert!(
            cluster.can_sign(&[0, 1, 2]),
            "{distance_bits} bits before the end"
        );
        for (id, original) in (0..).zip(&originals) {
            let quarantined = list_quarantined_files(&cluster.operators[&id].directory);
            assert!(quarantined.unwrap().is_empty());
            cluster.start_operator(id, original.copy_files());
        }
    }
    assert_eq!(cluster.get_epoch(), 1);
}

#[test]
fn keep_damaged_file_until_operator_has_a_share() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let directory = cluster.operators[&0].directory.clone();
    for name in KEY_FILES {
        write_file(&directory, name, b"no secret is intact");
    }
    cluster.stop_operator(3);
    cluster.restart_operator(0);
    cluster.run_steps(CHECK_STEPS);
    assert_eq!(list_quarantined_files(&directory).unwrap().len(), 2);
    cluster.restart_operator(3);
    cluster.run_until_epoch(2);
    cluster.run_steps(5);
    assert!(cluster.can_sign(&[0, 1, 2]));
    assert!(list_quarantined_files(&directory).unwrap().is_empty());
}

#[test]
fn use_backup_that_is_restored_beside_a_later_generation() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let backups = [0, 1].map(|id| {
        let directory = cluster.operators[&id].directory.clone();
        convert_to_bare_format(&directory);
        let backup = read_file(&directory, KEY_FILES[0]);
        directory.remove_file(KEY_FILES[0]).unwrap();
        cluster.start_operator(id, directory.clone());
        (id, directory, backup)
    });
    cluster.run_steps(50);
    assert!(!cluster.can_sign(&[1, 2, 3]));
    for (id, directory, backup) in backups {
        write_file(&directory, KEY_FILES[0], &backup);
        cluster.restart_operator(id);
    }
    cluster.run_steps(5);
    assert!(cluster.can_sign(&[0, 1, 2]));
}

#[test]
fn recover_beside_key_files_of_another_operator_and_keep_them() {
    for copy_count in [1, 2] {
        let mut cluster = Cluster::create_keyed(0, 4);
        let [directory, foreign] = [0, 1].map(|id| cluster.operators[&id].directory.copy_files());
        if copy_count == 1 {
            convert_to_bare_format(&directory);
            convert_to_bare_format(&foreign);
        }
        let expected = read_file(&foreign, KEY_FILES[0]);
        for name in &KEY_FILES[..copy_count] {
            write_file(&directory, name, &expected);
        }
        cluster.start_operator(0, directory.clone());
        cluster.run_until_epoch(2);
        cluster.run_steps(5);
        assert!(cluster.can_sign(&[0, 1, 2]));
        let names = cluster.get_ceremony(0).get_status().key_files.foreign_files;
        assert_eq!(names.len(), copy_count);
        assert!(
            names
                .iter()
                .all(|name| read_file(&directory, name) == expected)
        );
    }
}

#[test]
fn migrate_single_file_despite_power_loss_at_every_step() {
    let cluster = Cluster::create_keyed(0, 4);
    let original = cluster.operators[&0].directory.copy_files();
    let expected = read_key_file(&original).ring;
    convert_to_bare_format(&original);
    for success_count in 0.. {
        let directory = original.copy_files();
        directory.fail_after(Some(success_count));
        let is_complete = open_store(&directory).is_ok_and(|store| store.is_durable());
        directory.lose_power(success_count);
        directory.fail_after(None);
        assert!(*open_store(&directory).unwrap().get_ring() == expected);
        assert!(read_file(&directory, KEY_FILES[0]) == read_file(&directory, KEY_FILES[1]));
        assert_eq!(directory.list_files().unwrap().len(), 3);
        if is_complete {
            break;
        }
    }
}

#[test]
fn complete_interrupted_erasure_at_start_without_any_state() {
    let mut cluster = Cluster::create_keyed(0, 4);
    cluster.replace_operators(&[4], &[0]);
    cluster.run_until_epoch(2);
    let directory = cluster.operators[&0].directory.clone();
    let before_erasure = read_file(&directory, KEY_FILES[1]);
    cluster.run_steps(2);
    let expected = read_files(&directory);
    write_file(&directory, KEY_FILES[1], &before_erasure);
    write_file(&directory, "epoch.secret.tmp", &before_erasure);
    open_store(&directory).unwrap();
    assert!(read_files(&directory) == expected);
    assert!(read_file(&directory, KEY_FILES[1]).len() < before_erasure.len());
}

#[test]
fn sync_both_copies_before_reporting() {
    let mut cluster = Cluster::create_keyed(0, 4);
    cluster.submissions.clear();
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_until(|cluster| {
        (cluster.submissions.iter())
            .any(|submission| matches!(submission, (0, _, GovernanceOperation::ReportReady { .. })))
    });
    cluster.stop_operator(0);
    let id = cluster.chain.governance.get_running_ceremony().unwrap().id;
    for name in KEY_FILES {
        let directory = cluster.operators[&0].directory.copy_files();
        directory.remove_file(name).unwrap();
        assert!(read_key_file(&directory).ring.find_share(id).is_some());
    }
}

#[test]
fn refuse_and_keep_copy_of_newer_format() {
    let directory = Cluster::new(0, 4).operators[&0].directory.clone();
    write_atomic_file(&directory, KEY_FILES[0], 3, &0_u8).unwrap();
    let expected = read_files(&directory);
    assert!(matches!(
        open_store(&directory),
        Err(StorageError::Version { actual: 3, .. })
    ));
    assert!(read_files(&directory) == expected);
}

#[test]
fn rewrite_identity_file_from_memory() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let directory = cluster.operators[&0].directory.clone();
    let expected = read_files(&directory);
    assert!(directory.flip_bit(IDENTITY_FILE, 999));
    cluster.run_steps(CHECK_STEPS);
    assert!(read_files(&directory) == expected);

    let foreign = read_file(&cluster.operators[&1].directory, IDENTITY_FILE);
    write_file(&directory, IDENTITY_FILE, &foreign);
    cluster.run_steps(CHECK_STEPS);
    cluster.restart_operator(0);
    let names = cluster.get_ceremony(0).get_status().key_files.foreign_files;
    assert!(read_file(&directory, &names[0]) == foreign);
}

#[test]
fn keep_share_in_memory_after_a_failed_write_in_a_resharing() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let directory = cluster.operators[&0].directory.clone();
    let find_error = |cluster: &mut Cluster| {
        let status = cluster.get_ceremony(0).get_status();
        status.key_files.repair_error
    };
    directory.fail_after(Some(0));
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_until_epoch(2);
    cluster.run_steps(5);
    assert!(find_error(&mut cluster).is_some() && cluster.can_sign(&[0, 1, 2]));
    directory.fail_after(None);
    cluster.run_steps(CHECK_STEPS);
    assert_eq!(find_error(&mut cluster), None);
    let id = cluster
        .chain
        .governance
        .get_completed_ceremony()
        .unwrap()
        .id;
    assert!(read_key_file(&directory).ring.find_share(id).is_some());
}

#[test]
fn start_from_one_copy_while_the_other_cannot_be_rewritten() {
    let cluster = Cluster::create_keyed(0, 4);
    let directory = cluster.operators[&0].directory.copy_files();
    directory.remove_file(KEY_FILES[1]).unwrap();
    directory.set_capacity(Some(0));
    let store = open_store(&directory).unwrap();
    assert!(store.get_status().repair_error.is_some() && !store.is_durable());
    assert!(*store.get_ring() == read_key_file(&directory).ring);
}

#[test]
fn report_read_only_copy_and_decrypt_the_next_share() {
    let mut cluster = Cluster::create_keyed(0, 4);
    for name in [Some(KEY_FILES[1]), None] {
        cluster.operators[&0].directory.set_read_only_file(name);
        cluster.run_steps(CHECK_STEPS);
        let status = cluster.get_ceremony(0).get_status();
        assert_eq!(status.key_files.repair_error.is_some(), name.is_some());
        cluster.chain.approve_change(Change::Refresh).unwrap();
        cluster.run_until_epoch(cluster.get_epoch() + 1);
        cluster.run_steps(5);
        assert!(cluster.can_sign(&[0, 1, 2]));
    }
}

#[test]
fn report_failing_reads_and_quarantine_each_copy_once() {
    let mut cluster = Cluster::create_keyed(0, 4);
    let directory = cluster.operators[&0].directory.clone();
    let get_error =
        |cluster: &mut Cluster| cluster.get_ceremony(0).get_status().key_files.repair_error;
    directory.set_read_failure(true);
    cluster.run_steps(3 * CHECK_STEPS);
    assert_eq!(list_quarantined_files(&directory).unwrap().len(), 2);
    assert!(get_error(&mut cluster).is_some());
    directory.set_read_failure(false);
    cluster.run_steps(CHECK_STEPS);
    assert!(list_quarantined_files(&directory).unwrap().is_empty());
    assert_eq!(get_error(&mut cluster), None);
}

#[test]
fn search_quarantined_files_again_after_a_failed_read() {
    let cluster = Cluster::create_keyed(0, 4);
    let (directory, governance) = (&cluster.operators[&0].directory, &cluster.chain.governance);
    let bytes = read_file(directory, KEY_FILES[0]);
    for name in KEY_FILES {
        directory.make_sector_unreadable(name, 0);
    }
    let mut store = open_store(directory).unwrap();
    let mut find_share = |now_ms| {
        for _ in 0..4 {
            store.plan_salvage(governance, vidalia_types::OperatorId(0), false);
            if let Some(job) = store.try_start_job(now_ms) {
                store.finish_job(job.run());
            }
        }
        assert!(store.is_durable(), "a new key could not be registered");
        (store.get_ring()).find_share(governance.get_completed_ceremony().unwrap().id)
    };
    assert!(find_share(0).is_none());
    // A write makes the sector readable again.
    for name in list_quarantined_files(directory).unwrap() {
        let file = directory.open_writable_file(&name).unwrap().unwrap();
        file.write_at(0, &bytes).unwrap();
    }
    assert!(find_share(CHECK_INTERVAL_MS).is_some());
}
