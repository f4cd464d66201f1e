//! Encrypted copies of the secrets, and the recovery from them.

use vidalia_governance::{Change, GovernanceOperation};
use vidalia_storage::{FileSystem, MemoryFileSystem, write_atomic_file};
use vidalia_types::OperatorId;

use super::cluster::{Cluster, build_escrow_key, read_key_file};
use crate::{
    CeremonyError, EscrowedSecrets, IDENTITY_FILE, read_escrow_files, restore_from_escrow,
};

fn read_files(cluster: &Cluster, id: u16) -> Vec<EscrowedSecrets> {
    let files = read_escrow_files(&cluster.escrow, &build_escrow_key(id)).unwrap();
    files.into_iter().map(|(_, secrets)| secrets).collect()
}

fn restore_operator(cluster: &mut Cluster, id: u16, directory: MemoryFileSystem) {
    let key = build_escrow_key(id);
    restore_from_escrow(&directory, &cluster.escrow, OperatorId(id), &key).unwrap();
    cluster.start_operator(id, directory);
}

fn refresh_sharing(cluster: &mut Cluster) {
    cluster.chain.approve_change(Change::Refresh).unwrap();
    cluster.run_until_epoch(cluster.get_epoch() + 1);
    cluster.run_steps(10);
}

#[test]
fn keep_group_key_after_over_a_third_lose_their_secrets_disks() {
    let mut cluster = Cluster::create_escrowed(0);
    // The administrators first restore only the identity, which must not erase the escrowed shares.
    for id in 0..2 {
        let (old, new) = (&cluster.operators[&id].directory, MemoryFileSystem::new());
        let bytes = old.open_file(IDENTITY_FILE).unwrap().unwrap().read_all();
        (new.create_file(IDENTITY_FILE).unwrap())
            .append(&bytes.unwrap())
            .unwrap();
        cluster.start_operator(id, new);
    }
    cluster.run_steps(300);
    assert!(!cluster.can_sign(&[1, 2, 3]));
    for id in 0..2 {
        let directory = cluster.operators[&id].directory.clone();
        restore_operator(&mut cluster, id, directory);
    }
    cluster.run_steps(3);
    assert!(cluster.can_sign(&[0, 1, 2]));
    // The operators have requested it.
    cluster.run_until_epoch(2);
    cluster.run_steps(10);
    assert!(cluster.can_sign(&[0, 1, 3]));
    assert!((0..4).all(|id| read_files(&cluster, id).len() == 1));
}

#[test]
fn keep_group_key_if_all_lose_their_secrets_disks_in_any_phase_of_a_resharing() {
    for step_count in (0..56).step_by(5) {
        let mut cluster = Cluster::create_escrowed(1);
        let group_key = cluster.chain.governance.get_group_key();
        cluster.chain.approve_change(Change::Refresh).unwrap();
        cluster.run_steps(step_count);
        cluster.escrow.lose_power(step_count as u64);
        (0..4).for_each(|id| restore_operator(&mut cluster, id, MemoryFileSystem::new()));
        cluster.run_until(|cluster| cluster.get_epoch() == 2 && cluster.can_sign(&[0, 1, 2, 3]));
        assert_eq!(cluster.chain.governance.get_group_key(), group_key);
    }
}

#[test]
fn erase_escrowed_secrets_of_past_epochs_and_of_removed_operators() {
    let mut cluster = Cluster::create_escrowed(2);
    let old_ring = read_files(&cluster, 0).remove(0).ring;
    cluster.replace_operators(&[4], &[3]);
    cluster.run_until_epoch(2);
    cluster.run_steps(10);
    for id in [0, 1, 2, 4] {
        let (files, file) = (
            read_files(&cluster, id),
            read_key_file(&cluster.operators[&id].directory),
        );
        assert!(files.len() == 1 && files[0].ring == file.ring && file.ring != old_ring);
    }
    assert_eq!(cluster.escrow.list_files().unwrap().len(), 4);
}

#[test]
fn register_no_key_and_report_no_readiness_while_the_escrow_fails() {
    let mut cluster = Cluster::create_escrowed(3);
    cluster.set_escrow_failing(3, true);
    cluster.submissions.clear();
    refresh_sharing(&mut cluster);
    assert!(!cluster.submissions.iter().any(|(id, _, operation)| {
        use GovernanceOperation::{RegisterKey, ReportReady};
        *id == 3 && matches!(operation, RegisterKey { .. } | ReportReady { .. })
    }));
    let status = cluster.get_ceremony(3).get_status().key_files;
    assert!(status.escrow_error.is_some() && cluster.can_sign(&[1, 2, 3]));
    // The key that it escrowed before the failure decrypts the new share.
    restore_operator(&mut cluster, 3, MemoryFileSystem::new());
    cluster.set_escrow_failing(3, false);
    cluster.run_steps(120);
    let status = cluster.get_ceremony(3).get_status().key_files;
    assert!(status.escrow_error.is_none() && cluster.can_sign(&[1, 2, 3]));
    assert_eq!(cluster.get_epoch(), 2);
}

#[test]
fn rewrite_deleted_or_corrupt_escrow_file() {
    let mut cluster = Cluster::create_escrowed(4);
    let names = cluster.escrow.list_files().unwrap();
    cluster.escrow.remove_file(&names[0]).unwrap();
    let file = cluster.escrow.open_writable_file(&names[1]).unwrap();
    file.unwrap().write_at(100, &[0; 8]).unwrap();
    assert!((0..2).all(|id| read_files(&cluster, id).is_empty()));
    cluster.run_steps(105);
    assert!((0..4).all(|id| read_files(&cluster, id).len() == 1));
}

#[test]
fn store_no_plaintext_and_refuse_another_key() {
    let mut cluster = Cluster::create_escrowed(5);
    let share = cluster.find_share(0).unwrap().1.to_bytes();
    for name in cluster.escrow.list_files().unwrap() {
        let bytes = cluster.escrow.open_file(&name).unwrap().unwrap().read_all();
        assert!(
            !bytes
                .unwrap()
                .windows(32)
                .any(|window| *window == share[..])
        );
    }
    let (directory, key) = (MemoryFileSystem::new(), build_escrow_key(1));
    let result = restore_from_escrow(&directory, &cluster.escrow, OperatorId(0), &key);
    assert!(matches!(result, Err(CeremonyError::MissingEscrow(..))));
    assert!(directory.list_files().unwrap().is_empty());
}

#[test]
fn restore_beside_an_unreadable_file_of_another_operator() {
    let mut cluster = Cluster::create_escrowed(6);
    write_atomic_file(&cluster.escrow, "operator-10-a.escrow", u32::MAX, &0_u8).unwrap();
    restore_operator(&mut cluster, 1, MemoryFileSystem::new());
    cluster.run_steps(3);
    assert!(cluster.can_sign(&[0, 1, 2]));
}

#[test]
fn read_file_of_format_version_1() {
    let (escrow, name) = (MemoryFileSystem::new(), "operator-0.escrow");
    let bytes = include_bytes!("../../../vidalia/tests/fixtures/operator-0.escrow");
    escrow.create_file(name).unwrap().append(bytes).unwrap();
    let files = read_escrow_files(&escrow, &build_escrow_key(0)).unwrap();
    assert_eq!(files[0].1.get_identity().id, OperatorId(0));
    assert_eq!(files[0].1.count_secrets(), 3);
}
