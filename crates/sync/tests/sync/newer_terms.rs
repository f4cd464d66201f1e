//! An older state keeps a newer one and its terms, because they may be the only copy.

use vidalia_ledger::{Ledger, discard_snapshots, read_served_manifests, write_genesis_state};
use vidalia_storage::{FileSystem, SEGMENT_TERMS};
use vidalia_types::limits::MAX_OPERATIONS;

use crate::{
    network::Network,
    source::{Disk, RECEIPT_COUNT, Source},
};

/// Replaces the snapshots of `destination` with those of `source`.
fn replace_snapshots(source: &Disk, destination: &Disk) {
    for name in destination
        .files
        .list_files_with_prefix("snapshot-")
        .unwrap()
    {
        destination.files.remove_file(&name).unwrap();
    }
    for name in source.files.list_files_with_prefix("snapshot-").unwrap() {
        let bytes = source.files.open_file(&name).unwrap().unwrap().read_all();
        let copy = destination.files.create_file(&name).unwrap();
        copy.append(&bytes.unwrap()).unwrap();
    }
}

/// Runs `use_old_state` on disks that have no snapshot, and more terms than the source that it
/// gets: in the same segment, and in one that has since been sealed. Those terms must remain.
fn check_terms_remain(use_old_state: impl Fn(&Source, &Disk)) {
    let (old, mut new) = (
        Source::create_with_snapshot(),
        Source::create_with_snapshot(),
    );
    for receipt_count in [MAX_OPERATIONS as u64, 3 * SEGMENT_TERMS - RECEIPT_COUNT] {
        new.issue_receipts(receipt_count);
        new.write_snapshot();
        let disk = new.disk.copy_files();
        replace_snapshots(&Disk::create_empty(), &disk);
        use_old_state(&old, &disk);
        replace_snapshots(&new.disk, &disk);
        new.check_rebuilt_disk(&disk);
    }
}

#[test]
fn keep_newer_terms_when_loading_older_snapshot() {
    check_terms_remain(|old, disk| {
        replace_snapshots(&old.disk, disk);
        let ledger = Ledger::load(&disk.context).unwrap().unwrap();
        assert_eq!(ledger.get_summary().height, old.snapshot_height);
    });
}

#[test]
fn keep_newer_terms_when_fetching_older_snapshot() {
    check_terms_remain(|old, disk| _ = Network::new(old, &[], 0).rebuild_disk(old, disk));
}

#[test]
fn keep_newer_terms_when_staging_older_snapshot() {
    check_terms_remain(|old, disk| {
        let mut network = Network::new(old, &[], 0);
        let mut client = network.start_client(disk, None, 0);
        client.enable_staging();
        network.run_until(&mut client, |_, client| {
            client.get_staged_height().is_some()
        });
        client.install_snapshot();
        network.run_until_finished(&mut client);
        old.check_rebuilt_disk(disk);
    });
}

#[test]
fn keep_terms_when_writing_the_genesis_state() {
    check_terms_remain(|_, disk| {
        let mut context = disk.context.clone();
        std::sync::Arc::make_mut(&mut context.genesis).test_state = None;
        write_genesis_state(&context).unwrap();
    });
}

#[test]
fn keep_newer_snapshots_when_fetching_older_snapshot() {
    let (old, mut new) = (
        Source::create_with_snapshot(),
        Source::create_with_snapshot(),
    );
    new.issue_receipts(10);
    new.write_snapshot();
    let disk = new.disk.copy_files();
    assert!(disk.files.flip_bit("terms-000002.tail", 8 * 5_000));
    assert!(Ledger::load(&disk.context).unwrap().is_none());
    let discarded = disk.copy_files();
    discard_snapshots(&discarded.context).unwrap();
    for disk in [&disk, &discarded] {
        let mut network = Network::new(&old, &[], 0);
        let mut client = network.start_client(disk, None, 0);
        network.run_until_finished(&mut client);
        let manifests = read_served_manifests(&disk.context).unwrap();
        let heights = manifests.iter().map(|manifest| manifest.summary.height);
        assert_eq!(heights.max(), Some(new.snapshot_height));
    }
    new.check_rebuilt_disk(&disk);
}
