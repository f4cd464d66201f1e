//! A log that holds blocks of an abandoned chain is never joined to the current one.

use std::sync::{Arc, LazyLock};

use vidalia_storage::{LogReader, MemoryArchive, Record};
use vidalia_types::{Height, SafetyState};

use super::{
    history::{copy_source_disk, read_records},
    start_client,
};
use crate::{
    network::Network,
    source::{Disk, Source},
};

/// The chains are equal below this height.
const FORK_HEIGHT: u64 = 20;
const LAST_HEIGHT: u64 = 100;

/// Returns an operator whose block at `FORK_HEIGHT` issues `receipt_count` receipts.
fn build_chain(receipt_count: u64) -> Source {
    let mut source = Source::create_with_snapshot();
    while let height = source.ledger.get_position().height.0 + 1
        && height < LAST_HEIGHT
    {
        source.issue_receipts(if height == FORK_HEIGHT {
            receipt_count
        } else {
            0
        });
    }
    source.write_snapshot();
    source
}

static CURRENT: LazyLock<Source> = LazyLock::new(|| build_chain(1));
static ABANDONED: LazyLock<Source> = LazyLock::new(|| build_chain(2));

/// Returns a disk with the current snapshot, the abandoned records for which `is_kept` holds, and
/// the current records from `first_current_height` on.
fn mix_chains(is_kept: impl Fn(u64, &Record) -> bool, first_current_height: u64) -> Disk {
    let (disk, _) = copy_source_disk(&CURRENT, |_, _| false);
    let mut log = disk.open_log();
    for height in 1..=LAST_HEIGHT {
        let mut records = read_records(&ABANDONED.log.get_reader(), height);
        records.retain(|record| is_kept(height, record));
        if height >= first_current_height {
            records = read_records(&CURRENT.log.get_reader(), height);
        }
        log.append(&records, true).unwrap();
    }
    disk
}

/// Checks that a client reports the abandoned blocks of `log` only once `archive` is available.
#[track_caller]
fn check_conflict_after_outage(disk: &Disk, log: &LogReader, archive: &MemoryArchive) {
    let (_, mut client) = start_client(disk, log.clone());
    let mut network = Network::new(&CURRENT, &[], 0);
    archive.lock_state().is_unavailable = true;
    network.run_for(&mut client, 20_000);
    assert!(!client.has_abandoned_block() && !client.is_history_complete());
    archive.lock_state().is_unavailable = false;
    network.run_for(&mut client, 20_000);
    assert!(client.has_abandoned_block() && !client.is_history_complete());
}

#[test]
fn report_abandoned_block_below_or_within_a_gap() {
    let predicates: [fn(u64, &Record) -> bool; 2] = [
        |height, _| height <= 30,
        |height, record| {
            height < FORK_HEIGHT || (height <= 30 && matches!(record, Record::Committed { .. }))
        },
    ];
    for is_kept in predicates {
        let disk = mix_chains(is_kept, 60);
        let log = disk.open_log().get_reader();
        let (_, mut client) = start_client(&disk, log.clone());
        Network::new(&CURRENT, &[], 0).run_for(&mut client, 20_000);
        assert!(client.has_abandoned_block());
        assert_eq!(log.get_first_height(), Height(60));
    }
}

#[test]
fn report_abandoned_block_in_the_archive_below_a_gap() {
    let (disk, archive) = (mix_chains(|height, _| height <= 30, 60), Arc::default());
    let log = disk.open_archived_log(&archive, Height(31));
    check_conflict_after_outage(&disk, &log, &archive);
    assert!(log.find_last_gap().is_some());
}

#[test]
fn report_abandoned_block_in_the_archive_at_the_height_of_the_snapshot() {
    let (disk, archive) = (mix_chains(|_, _| true, u64::MAX), Arc::default());
    let log = disk.open_archived_log(&archive, Height(u64::MAX));
    check_conflict_after_outage(&disk, &log, &archive);
}

#[test]
fn replace_blocks_of_diverged_heights() {
    let disk = mix_chains(|height, _| height <= 30, 60);
    let mut log = disk.open_log();
    let records = [
        Record::Diverged(Height(10)..Height(31)),
        Record::Safety(SafetyState::default()),
    ];
    log.append(&records, true).unwrap();
    let (_, mut client) = start_client(&disk, log.get_reader());
    Network::new(&CURRENT, &[], 0).run_until(&mut client, |_, client| client.is_history_complete());
    let [actual, expected] =
        [&log, &CURRENT.log].map(|log| log.get_reader().read_batches(Height(FORK_HEIGHT)).unwrap());
    assert_eq!(actual, expected);
}

#[test]
fn report_altered_block_without_a_certificate_below_a_gap() {
    let (disk, _) = copy_source_disk(&CURRENT, |_, _| false);
    let mut log = disk.open_log();
    for height in (1..=30).chain(60..=LAST_HEIGHT) {
        let mut records = read_records(&CURRENT.log.get_reader(), height);
        for record in records.iter_mut().filter(|_| height == 30) {
            if let Record::Committed { block, .. } = record {
                Arc::make_mut(block).timestamp_ms += 1;
            }
        }
        log.append(&records, true).unwrap();
    }
    let (_, mut client) = start_client(&disk, log.get_reader());
    Network::new(&CURRENT, &[], 0).run_for(&mut client, 20_000);
    assert!(!client.has_abandoned_block());
    assert_eq!(client.take_altered_height(), Some(Height(30)));
}
