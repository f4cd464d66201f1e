//! Rebuilds whose sources are damaged, have left or are not yet known, and beside a ledger.

use std::collections::BTreeMap;

use vidalia_ledger::{Ledger, SNAPSHOT_SUFFIX, read_manifests};
use vidalia_storage::{FileSystem, SEGMENT_TERMS};
use vidalia_sync::*;
use vidalia_types::*;

use crate::{
    network::{Behavior::*, *},
    source::*,
};

/// Damages the files with `suffix` at another offset on each of three disks, so that none loads,
/// and rebuilds each disk from the other two.
fn rebuild_from_damaged_peers(suffix: &str) {
    let source = Source::create_with_snapshot();
    let disks = [20, 55, 90].map(|percent| {
        let disk = source.disk.copy_files();
        let names = disk.files.list_files().unwrap();
        for name in names.iter().filter(|name| name.ends_with(suffix)) {
            let length = disk
                .files
                .open_file(name)
                .unwrap()
                .unwrap()
                .get_length()
                .unwrap();
            disk.files.flip_bit(name, 8 * length * percent / 100);
        }
        assert!(Ledger::load(&disk.context).unwrap().is_none());
        disk
    });
    for index in 0..disks.len() {
        let mut network = Network::new(&source, &[Offline; 7], 0);
        for (offset, peer) in [(1, 8), (2, 9)] {
            let context = disks[(index + offset) % disks.len()].context.clone();
            network.servers.get_mut(&OperatorId(peer)).unwrap().0.sync = SyncServer::new(context);
        }
        let disk = disks[index].copy_files();
        let mut client = network.start_client(&disk, Some(get_group_key()), 0);
        network.run_until_finished(&mut client);
        source.check_rebuilt_disk(&disk);
    }
}

#[test]
fn rebuild_from_peers_with_other_damaged_snapshot_chunks() {
    rebuild_from_damaged_peers(SNAPSHOT_SUFFIX);
}

#[test]
fn rebuild_from_peers_with_other_damaged_terms() {
    rebuild_from_damaged_peers(".tail");
}

fn replace_founders(source: &mut Source, founders: impl Iterator<Item = u16>) {
    founders.for_each(|removed| source.replace_operator(removed, removed + 100));
}

#[test]
fn finish_after_all_known_peers_have_left() {
    let (mut source, disk) = (Source::create_with_snapshot(), Disk::create_empty());
    let mut network = Network::new(&source, &[Stall; 9], 0);
    let mut client = network.start_client(&disk, Some(get_group_key()), 0);
    replace_founders(&mut source, 1..OPERATOR_COUNT);
    let peers = source.ledger.get_governance().get_peers();
    (network.servers.values_mut()).for_each(|(server, _)| server.sync.set_peers(&peers));
    network.run_for(&mut client, 1_500);
    (0..2).for_each(|_| source.write_snapshot());
    network.servers = Network::new(&source, &[], 0).servers;
    network.run_until_finished(&mut client);
    source.check_rebuilt_disk(&disk);
}

#[test]
fn connect_only_to_operators_that_more_than_f_members_report() {
    let source = Source::create_with_snapshot();
    let reported = [vidalia_governance::testing::derive_identity(OperatorId(77))];
    for (reporter_count, expected) in [(3, vec![]), (4, vec![OperatorId(77)])] {
        let mut network = Network::new(&source, &[Stall; 9], 0);
        let reporters = network.servers.values_mut().take(reporter_count);
        reporters.for_each(|(server, _)| server.sync.set_peers(&reported));
        let mut client = network.start_client(&Disk::create_empty(), None, 0);
        network.run_for(&mut client, 3_000);
        assert_eq!(network.added_peers, expected);
    }
}

#[test]
fn finish_although_former_members_agree_on_a_snapshot_that_they_withhold() {
    let (mut source, disk) = (Source::create_with_snapshot(), Disk::create_empty());
    let manifest = read_manifests(&source.disk.context).unwrap().remove(0);
    let offer = Box::leak(Box::new(Offer {
        checkpoint: manifest.checkpoint,
        summary: manifest.summary,
    }));
    let mut network = Network::new(&source, &[OfferOnly(offer); 9], 0);
    replace_founders(&mut source, 2..OPERATOR_COUNT);
    (0..2).for_each(|_| source.write_snapshot());
    network
        .servers
        .extend(Network::new(&source, &[], 0).servers);
    let mut client = network.start_client(&disk, Some(get_group_key()), 0);
    network.run_until_finished(&mut client);
    source.check_rebuilt_disk(&disk);
}

/// Nine members offer the snapshot, and the other 21 configured peers are newcomers.
#[test]
fn take_unapproved_snapshot_although_many_newcomers_are_listed() {
    let (source, disk) = (Source::create_with_snapshot(), Disk::create_empty());
    let mut network = Network::new(&source, &[], 0);
    let newcomers = (101..122).map(|id| (OperatorId(id), (create_server(&source, 1), Offline)));
    network.servers.extend(newcomers);
    let mut client = SyncClient::new(
        network.now,
        disk.context.clone(),
        std::sync::Arc::new(vidalia_crypto::Bls),
        OperatorId(100),
        network.servers.keys().copied().collect(),
        Some(get_group_key()),
        Default::default(),
        [0; 32],
    );
    client.set_restart_bound(Some(BOUND_WITHOUT_RESTARTS));
    network.run_for(&mut client, 60_000);
    assert!(network.is_finished);
}

fn read_files(disk: &Disk) -> BTreeMap<String, Vec<u8>> {
    let read_file = |name: String| {
        let bytes = disk
            .files
            .open_file(&name)
            .unwrap()
            .unwrap()
            .read_all()
            .unwrap();
        (name, bytes)
    };
    disk.files
        .list_files()
        .unwrap()
        .into_iter()
        .map(read_file)
        .collect()
}

#[test]
fn keep_old_state_until_staged_snapshot_is_installed() {
    let mut source = Source::create_with_snapshot();
    let (old_disk, old_height) = (source.disk.copy_files(), source.snapshot_height);
    (0..16).for_each(|_| source.issue_receipts(SEGMENT_TERMS / 16));
    source.write_snapshot();
    for success_count in 0.. {
        let (disk, mut network) = (
            old_disk.copy_files(),
            Network::new(&source, &[], success_count),
        );
        let mut client = network.start_client(&disk, None, old_height.0 + 1);
        client.enable_staging();
        network.run_until(&mut client, |_, client| {
            client.get_staged_height().is_some()
        });
        let files = read_files(&disk);
        assert!(
            read_files(&old_disk)
                .iter()
                .all(|(name, bytes)| files[name] == *bytes)
        );

        disk.files.fail_after(Some(success_count));
        client.install_snapshot();
        while network.run_tick(&mut client).is_ok() && !network.is_finished {}
        disk.files.lose_power(success_count);
        if network.is_finished {
            assert!(success_count > 5);
            return source.check_rebuilt_disk(&disk);
        }
        let ledger = Ledger::load(&disk.context).unwrap().unwrap();
        assert!(ledger.get_position().height >= old_height);
    }
}
