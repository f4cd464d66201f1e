//! The history is complete only if no member may hold a block or a checkpoint that the log lacks.

use std::sync::Arc;

use vidalia_crypto::Bls;
use vidalia_storage::{LogReader, MemoryArchive, Record};
use vidalia_sync::RepairClient;
use vidalia_types::{Height, OperatorId};

use super::{
    history::{SOURCE, SYNCED_HEIGHT, check_history, copy_disk, is_checkpoint, serve_log},
    start_client,
};
use crate::network::{Behavior::*, CLIENT, Network};

/// Exceeds the holder timeout and the pause between two turns of a gap.
const OUTAGE_MS: u64 = 120_000;

/// Runs `client` for `OUTAGE_MS`, during which its history must never be complete.
#[track_caller]
fn check_incomplete(network: &mut Network, client: &mut RepairClient) {
    let end_ms = network.now.monotonic_ms + OUTAGE_MS;
    network.run_until(client, |network, client| {
        assert!(!client.is_history_complete(), "{:?}", network.now);
        network.now.monotonic_ms >= end_ms
    });
}

/// Runs `client` until its history is complete, and checks that `log` then has all of it.
#[track_caller]
fn check_completion(network: &mut Network, client: &mut RepairClient, log: &LogReader) {
    let start_ms = network.now.monotonic_ms;
    network.run_until(client, |_, client| client.is_history_complete());
    assert!(network.now.monotonic_ms < start_ms + 60_000);
    check_history(log, &SOURCE.log.get_reader(), 1);
}

#[test]
fn report_incomplete_history_while_sole_holder_is_slow_or_offline() {
    let missing_kinds: [fn(&Record) -> bool; 2] = [|record| !is_checkpoint(record), is_checkpoint];
    for (is_missing, behavior) in missing_kinds
        .into_iter()
        .flat_map(|is_missing| [(is_missing, Offline), (is_missing, Delay(OUTAGE_MS))])
    {
        let (disk, log) =
            copy_disk(|height, record| height >= SYNCED_HEIGHT || !is_missing(record));
        let (_, mut client) = start_client(&disk, log.clone());
        let mut behaviors = [Honest; 9];
        behaviors[8] = behavior;
        let mut network = Network::new(&SOURCE, &behaviors, 0);
        let (_, pruned_log) = copy_disk(|height, _| height >= SYNCED_HEIGHT);
        serve_log(&mut network, 8, &pruned_log);
        check_incomplete(&mut network, &mut client);
        network.servers.get_mut(&OperatorId(9)).unwrap().1 = Honest;
        check_completion(&mut network, &mut client, &log);
    }
}

#[test]
fn report_complete_history_while_members_are_offline_if_others_keep_all_of_it() {
    let (disk, log) = copy_disk(|height, _| height >= SYNCED_HEIGHT);
    let (_, mut client) = start_client(&disk, log.clone());
    let mut network = Network::new(&SOURCE, &[Offline; 3], 0);
    check_completion(&mut network, &mut client, &log);
}

#[test]
fn report_complete_history_once_every_member_lacks_the_rest() {
    let (disk, log) = copy_disk(|height, _| height >= SYNCED_HEIGHT);
    let (_, mut client) = start_client(&disk, log.clone());
    let mut network = Network::new(&SOURCE, &[], 0);
    serve_log(&mut network, 9, &copy_disk(|height, _| height >= 100).1);
    network.run_for(&mut client, 15_000);
    assert!(client.is_history_complete());
    check_history(&log, &SOURCE.log.get_reader(), 100);
}

#[test]
fn report_incomplete_history_while_archives_of_members_are_unavailable() {
    let (disk, log) = copy_disk(|height, record| height >= SYNCED_HEIGHT || !is_checkpoint(record));
    let (_, mut client) = start_client(&disk, log.clone());
    let archive = Arc::new(MemoryArchive::default());
    let served_log = SOURCE
        .disk
        .copy_files()
        .open_archived_log(&archive, Height(u64::MAX));
    let mut network = Network::new(&SOURCE, &[], 0);
    serve_log(&mut network, 9, &served_log);
    archive.lock_state().is_unavailable = true;
    check_incomplete(&mut network, &mut client);
    archive.lock_state().is_unavailable = false;
    check_completion(&mut network, &mut client, &log);
}

#[test]
fn report_incomplete_history_of_pruning_operator_until_its_gap_is_filled() {
    let (disk, log) = copy_disk(|height, _| height >= 100 && !(200..300).contains(&height));
    let (ledger, _) = start_client(&disk, log.clone());
    let (context, reader) = (disk.context.clone(), ledger.get_reader());
    let scheme = Arc::new(Bls);
    let mut client =
        RepairClient::new(context, scheme, CLIENT, &reader, log.clone(), true, [0; 32]);
    client.set_governance(&ledger.get_governance());
    let mut network = Network::new(&SOURCE, &[], 0);
    network.run_until(&mut client, |_, client| client.is_history_complete());
    assert_eq!(log.get_first_height(), Height(100));
}
