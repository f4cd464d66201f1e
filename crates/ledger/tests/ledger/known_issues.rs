//! Work that delays a block, and a download that outlasts its view (`docs/known-issues.md`).

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use vidalia_ledger::{Ledger, LedgerContext, LedgerError};
use vidalia_storage::{File, FileSystem, MemoryFileSystem, StorageResult};
use vidalia_types::{Outcome::Committed, limits::PROOF_PERIOD_COUNT, *};

use crate::{blocks::build_test_genesis, deals::build_rotation, harness::*};

/// Four times as many changes of the system table take longer than the interval of blocks.
const MAX_CHANGED_RECORDS: usize = 1_024;
const LOCKING_ACCOUNTS: std::ops::Range<u32> = 1..5;

/// Lets each of `LOCKING_ACCOUNTS` lock 512 deals with one deadline.
fn lock_deals(harness: &mut Harness) -> Vec<Deal> {
    let (mut deals, mut requests) = (Vec::new(), Vec::new());
    let reference = [Extension::Reference(String::new()).to_operation()];
    for account in LOCKING_ACCOUNTS.flat_map(|account| [account; 512]) {
        let deal = harness.draft_deal(&[account], &[(account, &reference), (7, &[])]);
        let lock = Extension::LockDeal(harness.sign_deal(&deal, &[account]), AccountId(account));
        requests.push(harness.build_request(account, vec![lock.to_operation()]));
        deals.push(deal);
    }
    commit_block(harness, &requests);
    deals
}

fn commit_block(harness: &mut Harness, requests: &[Vec<u8>]) {
    let outcomes = harness.execute_block(requests).outcomes;
    assert!(outcomes.iter().all(|outcome| *outcome == Some(Committed)));
}

/// Returns the number of `deals` whose records `run_block` changes or removes.
fn count_changed_records(
    harness: &mut Harness,
    deals: &[Deal],
    run_block: impl FnOnce(&mut Harness),
) -> usize {
    let read_records = |harness: &mut Harness| {
        let checkpoint = harness.end_period();
        Vec::from_iter(deals.iter().map(|deal| {
            let key = SystemKey::Deal(deal.compute_id());
            let proof = harness.reader.prove_system_record(&checkpoint, key);
            proof.unwrap().find_record(key).cloned()
        }))
    };
    let earlier = read_records(harness);
    assert!(earlier.iter().all(Option::is_some));
    run_block(harness);
    let later = read_records(harness);
    (earlier.iter().zip(&later))
        .filter(|(earlier, later)| earlier != later)
        .count()
}

#[test]
#[should_panic(expected = "known issue: a key rotation rewrites every lock")]
fn bound_the_records_that_key_rotations_change() {
    let mut harness = Harness::new(8);
    let deals = lock_deals(&mut harness);
    let record_count = count_changed_records(&mut harness, &deals, |harness| {
        let rotate_key =
            |account| harness.build_request(account, vec![build_rotation(create_key(1), None)]);
        let requests = Vec::from_iter(LOCKING_ACCOUNTS.map(rotate_key));
        assert_eq!(
            harness.execute_block(&requests).outcomes[0],
            Some(Committed)
        );
    });
    assert!(
        record_count <= MAX_CHANGED_RECORDS,
        "known issue: a key rotation rewrites every lock: {record_count} records"
    );
}

#[test]
#[should_panic(expected = "known issue: a block removes too many expired deals")]
fn bound_the_records_that_expire_in_one_block() {
    let mut harness = Harness::new(8);
    let deals = lock_deals(&mut harness);
    let record_count = count_changed_records(&mut harness, &deals, |harness| {
        harness.now_ms = deals[0].deadline_ms + 1;
        commit_block(harness, &[]);
    });
    assert!(
        record_count <= MAX_CHANGED_RECORDS,
        "known issue: a block removes too many expired deals: {record_count} records"
    );
}

/// Counts the syncs of a directory by the thread that has created it.
struct SyncCounter {
    directory: Arc<MemoryFileSystem>,
    thread: std::thread::ThreadId,
    sync_count: AtomicUsize,
}

impl FileSystem for SyncCounter {
    fn create_file(&self, name: &str) -> StorageResult<Arc<dyn File>> {
        self.directory.create_file(name)
    }

    fn open_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        self.directory.open_file(name)
    }

    fn open_writable_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        self.directory.open_writable_file(name)
    }

    fn list_files(&self) -> StorageResult<Vec<String>> {
        self.directory.list_files()
    }

    fn rename_file(&self, from: &str, to: &str) -> StorageResult<()> {
        self.directory.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.directory.remove_file(name)
    }

    fn sync_directory(&self) -> StorageResult<()> {
        let is_counted = std::thread::current().id() == self.thread;
        self.sync_count.fetch_add(is_counted.into(), Relaxed);
        self.directory.sync_directory()
    }

    fn get_location(&self) -> String {
        self.directory.get_location()
    }
}

#[test]
#[should_panic(expected = "known issue: execution waits for the bulk disk")]
fn fill_a_terms_segment_without_a_sync_in_execution() {
    const SEGMENT_TERMS: u64 = 65_536;
    let genesis = build_test_genesis(SEGMENT_TERMS - 3, 8, 0);
    let Harness { disk, now_ms, .. } = Harness::from_genesis(genesis);
    let bulk = Arc::new(SyncCounter {
        directory: disk.bulk.clone(),
        thread: std::thread::current().id(),
        sync_count: AtomicUsize::new(0),
    });
    let context = LedgerContext {
        bulk: bulk.clone(),
        ..disk.get_context()
    };
    let mut harness =
        Harness::from_ledger(disk, Ledger::load(&context).unwrap().unwrap(), now_ms, 0);
    let mut count_syncs = || {
        let serial = harness.reader.get_site(SiteId(0)).unwrap().next_serial;
        let request = harness.build_request(0, vec![build_issue(serial), build_issue(serial + 1)]);
        bulk.sync_count.store(0, Relaxed);
        commit_block(&mut harness, &[request]);
        bulk.sync_count.load(Relaxed)
    };
    assert_eq!(count_syncs(), 0);
    let sync_count = count_syncs();
    assert!(
        sync_count == 0,
        "known issue: execution waits for the bulk disk: {sync_count} syncs of the directory"
    );
}

#[test]
#[should_panic(expected = "known issue: a download outlasts its period")]
fn list_holdings_of_one_period_for_as_long_as_pages_are_read() {
    let mut harness = Harness::new(8 * 4 * PROOF_PERIOD_COUNT);
    commit_block(&mut harness, &[]);
    let (checkpoint, mut first) = (harness.end_period(), ReceiptId(0));
    for page_index in 0..2 * PROOF_PERIOD_COUNT {
        match (harness.reader).list_holdings_at(&checkpoint, AccountId(1), first, 1) {
            Err(LedgerError::ViewUnavailable(_)) if page_index >= PROOF_PERIOD_COUNT => {
                panic!("known issue: a download outlasts its period: page {page_index}")
            }
            page => first = page.unwrap()[0].id.get_next(),
        }
        commit_block(&mut harness, &[]);
        harness.end_period();
    }
}
