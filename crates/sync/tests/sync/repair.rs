//! Repair of terms and backfill of history beside a loaded ledger.

mod account_ids;
mod completeness;
mod damage;
mod deadlines;
mod forks;
mod history;
mod signed_states;

use std::sync::Arc;

use vidalia_crypto::Bls;
use vidalia_ledger::{Ledger, LedgerError};
use vidalia_storage::{FileSystem, LogReader, SEGMENT_TERMS, write_terms_segment};
use vidalia_sync::RepairClient;
use vidalia_types::*;

use crate::{
    network::{Behavior::*, *},
    source::*,
};

fn start_client(disk: &Disk, log: LogReader) -> (Ledger, RepairClient) {
    let ledger = Ledger::load(&disk.context).unwrap().unwrap();
    let (context, reader) = (disk.context.clone(), ledger.get_reader());
    let mut client =
        RepairClient::new(context, Arc::new(Bls), CLIENT, &reader, log, false, [0; 32]);
    client.set_governance(&ledger.get_governance());
    (ledger, client)
}

#[test]
fn repair_terms_that_a_proof_finds_corrupt() {
    let source = Source::create_with_snapshot();
    let terms = source.ledger.get_reader().get_terms_reader();
    let disk = source.disk.copy_files();
    let forged = forge_chunk(&terms.read_chunk(SEGMENT_TERMS..2 * SEGMENT_TERMS).unwrap());
    write_terms_segment(&disk.files, 1, &[forged]).unwrap();
    assert!(disk.files.flip_bit("terms-000000.sealed", 200));
    let (ledger, mut client) = start_client(&disk, disk.open_log().get_reader());
    let mut network = Network::new(&source, &[FlipBits, ForgeTerms, Stall], 0);
    let checkpoint = source.checkpoint.unwrap();
    for id in [0, SEGMENT_TERMS].map(ReceiptId) {
        let prove_receipt = |ledger: &Ledger| ledger.get_reader().prove_receipt(&checkpoint, id);
        assert!(matches!(
            prove_receipt(&ledger),
            Err(LedgerError::CorruptTerms { .. })
        ));
        network.run_until(&mut client, |_, _| prove_receipt(&ledger).is_ok());
        assert_eq!(
            prove_receipt(&ledger).unwrap(),
            prove_receipt(&source.ledger).unwrap()
        );
    }
    assert!(!client.is_rebuild_required());
}

#[test]
fn repair_corrupt_and_missing_files_of_retired_receipts() {
    let source = Source::create_with_retired_receipts();
    let disk = source.disk.copy_files();
    assert!(disk.files.flip_bit("retired/receipts-000000", 9_000));
    disk.files.remove_file("retired/receipts-000002").unwrap();
    let (ledger, mut client) = start_client(&disk, disk.open_log().get_reader());
    let checkpoint = source.checkpoint.unwrap();
    let prove_receipts = |ledger: &Ledger| {
        [1, 70_001].map(|id| {
            ledger
                .get_reader()
                .prove_receipt(&checkpoint, ReceiptId(id))
                .ok()
        })
    };
    assert_eq!(prove_receipts(&ledger), [None, None]);
    let mut network = Network::new(&source, &[FlipBits, Deny, Stall], 0);
    network.run_until(&mut client, |_, _| {
        ledger.get_reader().count_damaged_files() == 0
    });
    assert_eq!(
        prove_receipts(&ledger).map(Option::unwrap),
        prove_receipts(&source.ledger).map(Option::unwrap)
    );
    assert!(!client.is_rebuild_required());
}

/// Each page is intact at one honest peer only, and the first sector of every other file is zeros.
#[test]
fn repair_a_file_of_retired_receipts_that_is_damaged_at_every_operator() {
    const NAME: &str = "retired/receipts-000000";
    let source = Source::create_with_retired_receipts();
    let read_file =
        |disk: &Disk| (disk.files.open_file(NAME).unwrap().unwrap().read_all()).unwrap();
    let intact = read_file(&source.disk);
    let copy_disk = |kept: std::ops::Range<usize>| {
        let (disk, mut bytes) = (source.disk.copy_files(), vec![0; intact.len()]);
        let kept = kept.start..kept.end.min(intact.len());
        bytes[kept.clone()].copy_from_slice(&intact[kept]);
        disk.files
            .create_file("copy")
            .unwrap()
            .append(&bytes)
            .unwrap();
        disk.files.rename_file("copy", NAME).unwrap();
        disk
    };
    let part_bytes = intact.len() / 7;
    let get_part = |index: usize| index * part_bytes..(index + 1) * part_bytes + 2_000;
    let disk = copy_disk(get_part(6));
    let (ledger, mut client) = start_client(&disk, disk.open_log().get_reader());
    let mut network = Network::new(&source, &[FlipBits, Deny, Stall], 0);
    let peers = [0, 0, 0, 0, 1, 2, 3, 4, 5].map(|index| Source::load(copy_disk(get_part(index))));
    for ((server, _), peer) in network.servers.values_mut().zip(&peers) {
        *server = create_server(peer, u64::MAX);
    }
    assert!(ledger.get_reader().get_receipt(ReceiptId(1)).is_err());
    network.run_until(&mut client, |_, _| {
        ledger.get_reader().count_damaged_files() == 0
    });
    assert_eq!(read_file(&disk), intact);
    assert!((peers[4..].iter()).all(|peer| peer.ledger.get_reader().count_damaged_files() == 1));
}

#[test]
fn start_the_repair_of_a_chunk_that_a_rebuild_requests() {
    let source = Source::create_with_retired_receipts();
    assert!(source.disk.files.flip_bit("retired/receipts-000000", 9_000));
    let (mut network, disk) = (
        Network::new(&source, &[], 0),
        Disk::new(source.disk.context.genesis.clone(), Default::default()),
    );
    let mut client = network.start_client(&disk, None, 0);
    network.run_until(&mut client, |_, _| {
        source.ledger.get_reader().list_damaged_chunks(0, 2) == [0]
    });
    assert!(!network.is_finished);
}

#[test]
fn require_rebuild_for_corrupt_tail() {
    let source = Source::create_with_snapshot();
    let disk = source.disk.copy_files();
    let (ledger, mut client) = start_client(&disk, disk.open_log().get_reader());
    assert!(disk.files.flip_bit("terms-000002.tail", 200));
    let proof = ledger
        .get_reader()
        .prove_receipt(&source.checkpoint.unwrap(), ReceiptId(2 * SEGMENT_TERMS));
    assert!(proof.is_err());
    Network::new(&source, &[], 0).run_until(&mut client, |_, client| client.is_rebuild_required());
}
