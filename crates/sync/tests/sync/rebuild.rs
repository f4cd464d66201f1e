//! Rebuilds of empty, old and corrupt disks.

use vidalia_ledger::{Ledger, Section, discard_snapshots, read_manifests};
use vidalia_storage::{FileSystem, SEGMENT_TERMS, write_terms_segment};
use vidalia_sync::*;
use vidalia_types::*;

use crate::{
    network::{Behavior::*, *},
    source::*,
};

/// The length of a stored entry with 16 bytes of text.
const ENTRY_BYTES: u64 = 40;
/// Each sealed terms segment stores this much that is not transferred.
const OFFSET_TABLE_BYTES: u64 = 4 * 4_097;
const CHUNK_BYTES: u64 = 2_048 * ENTRY_BYTES;

fn is_in_phase(phase: SyncPhase) -> impl Fn(&Network, &SyncClient) -> bool {
    move |_, client| client.get_progress().phase == phase
}

#[test]
fn fetch_each_byte_once_from_all_peers() {
    let source = Source::create_with_snapshot();
    let mut network = Network::new(&source, &[], 0);
    let disk = Disk::create_empty();
    let progress = network.rebuild_disk(&source, &disk);
    assert!(progress.fetched_bytes < disk.files.get_used_bytes() - 2 * OFFSET_TABLE_BYTES);
    assert_eq!(
        progress.fetched_terms_bytes,
        (RECEIPT_COUNT + 10) * ENTRY_BYTES
    );
    assert_eq!(
        progress.fetched_bytes,
        network.received_bytes.values().sum::<u64>()
    );
    assert!(
        network
            .received_bytes
            .values()
            .all(|bytes| *bytes > CHUNK_BYTES)
    );
    assert_eq!(
        (progress.phase, progress.remaining_bytes),
        (SyncPhase::Finished, 0)
    );
}

#[test]
fn finish_with_a_third_of_peers_faulty() {
    let source = Source::create_with_snapshot();
    let behaviors = [
        FlipBits,
        ForgeTerms,
        Stall,
        Delay(700),
        Delay(30_000),
        Deny,
        FalseHeight,
        Offline,
    ];
    for (seed, behavior) in (0..).zip(behaviors) {
        let mut network = Network::new(&source, &[behavior; 3], seed);
        let mut progress = network.rebuild_disk(&source, &Disk::create_empty());
        progress.banned_peers.sort();
        let is_lying = matches!(behavior, FlipBits | ForgeTerms);
        let expected = [1, 2, 3].map(OperatorId).into_iter().filter(|_| is_lying);
        assert_eq!(
            progress.banned_peers,
            Vec::from_iter(expected),
            "{behavior:?}"
        );
        assert!(
            network.now.monotonic_ms < 8_000,
            "{behavior:?}: {:?}",
            network.now
        );
    }
}

#[test]
fn finish_with_message_loss_and_mixed_faults() {
    let source = Source::create_with_snapshot();
    for seed in 0..8 {
        let mut network = Network::new(&source, &[ForgeTerms, Stall, FalseHeight], seed);
        network.loss_percent = 20;
        network.rebuild_disk(&source, &Disk::create_empty());
    }
}

#[test]
fn saturate_fast_and_slow_links() {
    let source = Source::create_with_snapshot();
    for bytes_per_ms in [1_000, 200] {
        let mut network = Network::new(&source, &[Stall; 3], 0);
        network.link_bytes_per_ms = Some(bytes_per_ms);
        let progress = network.rebuild_disk(&source, &Disk::create_empty());
        let (expected_ms, actual_ms) = (
            progress.fetched_bytes / bytes_per_ms,
            network.now.monotonic_ms,
        );
        assert!(
            actual_ms < expected_ms * 13 / 10 + 4_000,
            "expected {expected_ms} ms, actual {actual_ms} ms"
        );
    }
}

#[test]
fn trust_genesis_state_only_from_more_than_f_peers() {
    let (source, disk) = (Source::create_at_genesis(), Disk::create_empty());
    let mut network = Network::new(&source, &[Offline; 6], 0);
    let mut client = network.start_client(&disk, Some(get_group_key()), 0);
    network.run_for(&mut client, 30_000);
    assert_eq!(client.get_progress().phase, SyncPhase::WaitingForSnapshot);
    network.servers.get_mut(&OperatorId(1)).unwrap().1 = Honest;
    network.run_until_finished(&mut client);
    source.check_rebuilt_disk(&disk);
}

#[test]
fn wait_for_snapshot_at_min_height() {
    let (mut source, disk) = (Source::create_with_snapshot(), Disk::create_empty());
    let mut network = Network::new(&source, &[FalseHeight; 3], 0);
    let mut client =
        network.start_client(&disk, Some(get_group_key()), source.snapshot_height.0 + 1);
    network.run_for(&mut client, 30_000);
    assert_eq!(client.get_progress(), SyncProgress::default());
    source.write_snapshot();
    network.run_until_finished(&mut client);
    source.check_rebuilt_disk(&disk);
}

#[test]
fn refuse_agreed_snapshot_that_group_key_did_not_sign() {
    let source = Source::create_with_snapshot();
    let mut network = Network::new(&source, &[FalseHeight; 9], 0);
    let mut client = network.start_client(&Disk::create_empty(), Some(get_group_key()), 0);
    network.run_for(&mut client, 10_000);
    assert_eq!(client.get_progress().height, None);
}

#[test]
fn switch_snapshot_when_pruned_in_any_phase() {
    for phase in [
        SyncPhase::Manifest,
        SyncPhase::Committee,
        SyncPhase::Terms,
        SyncPhase::Snapshot,
    ] {
        let (mut source, disk) = (Source::create_with_snapshot(), Disk::create_empty());
        let mut network = Network::new(&source, &[Stall; 3], 0);
        let mut client = network.start_client(&disk, None, 0);
        network.run_until(&mut client, is_in_phase(phase));
        for _ in 0..2 {
            source.change_every_chunk();
            source.issue_receipts(100);
            source.write_snapshot();
        }
        (network.servers.values_mut())
            .for_each(|(server, _)| *server = create_server(&source, u64::MAX));
        let progress = network.run_until_finished(&mut client);
        source.check_rebuilt_disk(&disk);
        assert_eq!(
            progress.fetched_terms_bytes,
            (RECEIPT_COUNT + 210) * ENTRY_BYTES,
            "{phase:?}"
        );
    }
}

#[test]
fn find_new_committee_through_one_honest_peer() {
    let (mut source, disk) = (Source::create_with_snapshot(), Disk::create_empty());
    for removed in 3..OPERATOR_COUNT {
        source.replace_operator(removed, removed + 100);
    }
    source.write_snapshot();
    // Operator 1 offers a signed and higher state that no honest peer can serve.
    let mut fork = Source::create_with_snapshot();
    (0..source.snapshot_height.0).for_each(|_| _ = fork.execute_requests(&[], false));
    fork.write_snapshot();
    let manifest = read_manifests(&fork.disk.context).unwrap().remove(0);
    let (checkpoint, summary) = (manifest.checkpoint, manifest.summary);
    assert!(summary.height > source.snapshot_height);

    let mut network = Network::new(
        &source,
        &[OfferOnly(Box::leak(Box::new(Offer {
            checkpoint,
            summary,
        })))],
        0,
    );
    let mut client = network.start_client(&disk, Some(get_group_key()), 0);
    network.run_until_finished(&mut client);
    source.check_rebuilt_disk(&disk);
    assert!(network.added_peers.contains(&OperatorId(109)));
    assert!(network.received_bytes[&OperatorId(109)] > 0);
}

#[test]
fn resume_after_power_loss_at_every_write() {
    let source = Source::create_with_snapshot();
    for success_count in 0.. {
        let (disk, mut network) = (
            Disk::create_empty(),
            Network::new(&source, &[], success_count),
        );
        let mut client = network.start_client(&disk, None, 0);
        disk.files.fail_after(Some(success_count));
        while network.run_tick(&mut client).is_ok() && !network.is_finished {}
        if network.is_finished {
            assert!(success_count > 20);
            break;
        }
        disk.files.lose_power(success_count);
        if Ledger::load(&disk.copy_files().context).unwrap().is_some() {
            source.check_rebuilt_disk(&disk);
        }
        let names = disk.files.list_files().unwrap();
        let sealed_count = names
            .iter()
            .filter(|name| name.ends_with(".sealed"))
            .count() as u64;
        let progress = network.rebuild_disk(&source, &disk);
        assert!(progress.reused_terms_bytes >= sealed_count * SEGMENT_TERMS * ENTRY_BYTES);
    }
}

#[test]
fn fail_on_full_disk_and_resume() {
    let (source, disk) = (Source::create_with_snapshot(), Disk::create_empty());
    let mut network = Network::new(&source, &[], 0);
    let mut client = network.start_client(&disk, None, 0);
    // The disk fills in the last third of the snapshot.
    let complete = Disk::create_empty();
    let total = Network::new(&source, &[], 0).rebuild_disk(&source, &complete);
    let snapshot_bytes = total.fetched_bytes - total.fetched_terms_bytes;
    disk.files
        .set_capacity(Some(complete.files.get_used_bytes() - snapshot_bytes / 3));
    let error = (0..100_000).find_map(|_| network.run_tick(&mut client).err());
    assert!(error.unwrap().to_string().contains("no storage space"));
    disk.files.set_capacity(None);
    let progress = network.rebuild_disk(&source, &disk);
    assert_eq!(progress.fetched_terms_bytes, 0);
    assert!(progress.fetched_bytes < snapshot_bytes * 2 / 3);
}

#[test]
fn fetch_only_new_terms_and_changed_chunks_for_old_disk() {
    let mut source = Source::create_with_snapshot();
    let old_disk = source.disk.copy_files();
    source.issue_receipts(3_000);
    source.write_snapshot();
    let progress = Network::new(&source, &[], 0).rebuild_disk(&source, &old_disk);
    assert_eq!(progress.fetched_terms_bytes, 3_000 * ENTRY_BYTES);
    assert!(progress.fetched_bytes < 1 << 20, "{progress:?}");
}

#[test]
fn fetch_only_damaged_chunks_for_corrupt_disk() {
    let source = Source::create_with_snapshot();
    for seed in 0..8 {
        let disk = source.disk.copy_files();
        disk.files.flip_random_bits(seed, 6);
        let progress = Network::new(&source, &[FlipBits; 3], seed).rebuild_disk(&source, &disk);
        assert!(
            progress.fetched_terms_bytes <= (6 + 3) * CHUNK_BYTES,
            "{progress:?}"
        );
    }
}

#[test]
fn replace_diverged_terms_without_blaming_peers() {
    let mut source = Source::create_with_snapshot();
    let disk = source.disk.copy_files();
    let terms = source.ledger.get_reader().get_terms_reader();
    let tail = terms
        .read_chunk(2 * SEGMENT_TERMS..terms.get_count())
        .unwrap();
    write_terms_segment(&disk.files, 2, &[forge_chunk(&tail)]).unwrap();
    discard_snapshots(&disk.context).unwrap();
    source.issue_receipts(10);
    source.write_snapshot();
    let progress = Network::new(&source, &[], 0).rebuild_disk(&source, &disk);
    assert_eq!(progress.banned_peers, []);
    assert_eq!(progress.reused_terms_bytes, 2 * SEGMENT_TERMS * ENTRY_BYTES);
}

#[test]
fn finish_rebuild_although_each_snapshot_is_replaced_before_it_has_arrived() {
    assert!(run_slow_rebuild(false));
}

#[test]
fn finish_slow_rebuild_while_another_client_reads_an_older_snapshot() {
    assert!(run_slow_rebuild(true));
}

/// Returns whether a rebuild finishes although each snapshot is replaced before it has arrived. If
/// `has_second_client`, another operator requests the offers and an older chunk every 2 s.
fn run_slow_rebuild(has_second_client: bool) -> bool {
    let (mut source, disk) = (Source::create_with_snapshot(), Disk::create_empty());
    let old_ids = read_manifests(&source.disk.context).unwrap()[0].list_chunks();
    let old_id = (old_ids
        .into_iter()
        .find(|id| id.section == Section::Receipts))
    .unwrap();
    source.change_every_chunk();
    source.write_snapshot();
    let mut network = Network::new(&source, &[], 0);
    let mut client = network.start_client(&disk, None, 0);
    network.run_until(&mut client, is_in_phase(SyncPhase::Snapshot));
    // One peer sends a chunk of 1 MiB in 4 s, which is as long as it keeps each snapshot.
    (network.servers.values_mut()).for_each(|(_, behavior)| *behavior = Stall);
    (network.servers).insert(OperatorId(1), (create_server(&source, 250_000), Honest));
    for _ in 0..40 {
        if has_second_client {
            // These requests bypass the queue, so they take no bandwidth from `client`.
            let (server, _) = network.servers.get_mut(&OperatorId(1)).unwrap();
            for request in [Message::ListOffers, Message::Request(Item::Chunk(old_id))] {
                server
                    .sync
                    .build_job(network.now.monotonic_ms, OperatorId(2), request)
                    .run();
            }
        }
        source.change_every_chunk();
        source.write_snapshot();
        network.run_for(&mut client, 2_000);
    }
    network.is_finished && Ledger::load(&disk.context).unwrap().is_some()
}

#[test]
fn finish_rebuild_although_peers_replace_each_snapshot_while_local_chunks_are_copied() {
    let mut source = Source::create_with_snapshot();
    let disk = source.disk.copy_files();
    let mut network = Network::new(&source, &[], 0);
    let length =
        disk.list_lengths()[&format!("snapshot-{:020}.complete", source.snapshot_height.0)];
    // The copy takes 100 s, and the peers keep a snapshot that nobody reads for 20 s.
    network.slow_disk = Some((disk.clone(), length / 2));
    let mut client = network.start_client(&disk, None, 0);
    for _ in 0..15 {
        source.issue_receipts(1);
        source.write_snapshot();
        network.run_for(&mut client, 10_000);
    }
    assert!(network.is_finished, "{:?}", client.get_progress());
    let ledger = Ledger::load(&disk.context).unwrap().unwrap();
    assert!(ledger.get_summary().terms.size > RECEIPT_COUNT + 10);
}
