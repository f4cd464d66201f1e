//! Queries against a model, across merges, restarts, disk faults and size limits.

mod common;

use std::sync::Arc;

use common::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_history::*;
use vidalia_storage::{FileSystem, MemoryArchive, MemoryFileSystem, Record};
use vidalia_types::{queries::*, *};

const SETTINGS: IndexSettings = IndexSettings {
    max_bytes: u64::MAX,
    flush_entry_count: 16,
};
const RECEIPT_COUNT: u64 = 12;

/// An executed transfer.
struct Executed {
    height: Height,
    id: RequestId,
    receipt: ReceiptId,
    outcome: Outcome,
}

struct Harness {
    log: TestLog,
    directory: Arc<MemoryFileSystem>,
    model: Vec<Executed>,
    rng: ChaCha8Rng,
}

impl Harness {
    fn new(seed: u64) -> Self {
        let log = TestLog::open(Arc::new(MemoryFileSystem::new()));
        Self {
            log,
            directory: Arc::new(MemoryFileSystem::new()),
            model: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    fn open_index(&self, settings: IndexSettings) -> HistoryIndex {
        HistoryIndex::open(self.log.log.get_reader(), self.directory.clone(), settings).unwrap()
    }

    fn append_random_block(&mut self) {
        let mut requests = Vec::new();
        for _ in 0..self.rng.random_range(0..16) {
            let receipt = ReceiptId(
                self.rng
                    .random_range(0..RECEIPT_COUNT)
                    .min(self.rng.random_range(0..RECEIPT_COUNT)),
            );
            let (request, id) =
                build_request(self.rng.random(), vec![build_transfer(receipt.0, 2)]);
            let outcome = [
                None,
                Some(Outcome::Pledged),
                Some(Outcome::Committed),
                Some(Outcome::Committed),
            ][self.rng.random_range(0..4)];
            let height = self.log.height.get_next();
            self.model.extend(outcome.map(|outcome| Executed {
                height,
                id,
                receipt,
                outcome,
            }));
            requests.push((request, outcome));
        }
        self.log.append_block(&requests);
    }

    fn append_and_index(&mut self, index: &HistoryIndex, block_count: usize) {
        for _ in 0..block_count {
            self.append_random_block();
            catch_up(index);
        }
    }

    /// Checks every answer of `index`, and returns the first height that it covers.
    #[track_caller]
    fn check_index(&self, index: &HistoryIndex) -> Height {
        let first_height = index.get_indexed_range().start;
        for receipt in (0..=RECEIPT_COUNT).map(ReceiptId) {
            let expected = (self.model.iter()).filter(|entry| {
                entry.receipt == receipt
                    && entry.outcome == Outcome::Committed
                    && entry.height >= first_height
            });
            let actual = collect_pages(70, |query| {
                let cursor = query.cursor.or(Some(get_first_cursor(first_height)));
                index.read_receipt_changes(receipt, PageQuery { cursor, ..query }, None)
            });
            assert!(
                actual
                    .iter()
                    .map(|change| change.request_id)
                    .eq(expected.map(|entry| entry.id)),
                "receipt {receipt}"
            );
        }
        for entry in self.model.iter().step_by(7) {
            let history = index.find_request(&entry.id).unwrap();
            assert_eq!(history.last_timestamp_ms, 100 * self.log.height.0);
            let expected = Some((entry.height, entry.outcome))
                .filter(|_| 100 * entry.height.0 >= history.first_timestamp_ms);
            assert_eq!(
                history.result.map(|result| (result.height, result.outcome)),
                expected
            );
        }
        first_height
    }
}

fn catch_up(index: &HistoryIndex) {
    while !index.run_maintenance().unwrap() {}
}

fn collect_pages(
    limit: usize,
    read_page: impl Fn(PageQuery) -> HistoryResult<ChangePage>,
) -> Vec<Change> {
    let (mut changes, mut cursor) = (Vec::new(), None);
    loop {
        let page = read_page(PageQuery {
            cursor,
            limit: Some(limit),
        })
        .unwrap();
        assert!(page.changes.len() <= limit);
        changes.extend(page.changes);
        cursor = Some(page.next_cursor);
        if !page.has_more {
            assert_eq!(
                read_page(PageQuery {
                    cursor,
                    limit: None
                })
                .unwrap()
                .changes,
                []
            );
            return changes;
        }
    }
}

#[test]
fn answer_like_model_across_merges_and_restart() {
    let mut harness = Harness::new(1);
    let index = harness.open_index(SETTINGS);
    harness.append_and_index(&index, 1_500);
    let names = harness.directory.list_files().unwrap();
    assert!(names.len() < 40 && names[0].ends_with("-2"), "{names:?}");
    // A query indexes the newest blocks itself.
    (0..3).for_each(|_| harness.append_random_block());
    assert_eq!(harness.check_index(&index), Height(1));
    let index = harness.open_index(SETTINGS);
    catch_up(&index);
    assert_eq!(harness.check_index(&index), Height(1));
}

#[test]
fn recover_from_power_loss_at_any_operation() {
    for seed in 0..150 {
        let mut harness = Harness::new(seed);
        let index = harness.open_index(SETTINGS);
        harness.append_and_index(&index, 20);
        harness.directory.fail_after(Some(seed));
        while index.run_maintenance().is_ok() {
            harness.append_random_block();
        }
        harness.directory.lose_power(seed);
        let index = harness.open_index(SETTINGS);
        catch_up(&index);
        assert_eq!(harness.check_index(&index), Height(1), "seed {seed}");
    }
}

#[test]
fn rebuild_after_corruption_without_wrong_answer() {
    for seed in 0..30 {
        let mut harness = Harness::new(seed);
        harness.append_and_index(&harness.open_index(SETTINGS), 50);
        harness.directory.flip_random_bits(seed, 1);
        let index = harness.open_index(SETTINGS);
        catch_up(&index);
        for entry in &harness.model {
            match index.find_request(&entry.id) {
                Ok(history) => assert!(history.result.is_some(), "seed {seed}"),
                Err(_) => catch_up(&index),
            }
        }
        assert_eq!(harness.check_index(&index), Height(1), "seed {seed}");
    }
}

#[test]
fn drop_oldest_runs_at_size_limit() {
    let mut harness = Harness::new(2);
    let settings = IndexSettings {
        max_bytes: 16_000,
        ..SETTINGS
    };
    harness.append_and_index(&harness.open_index(settings), 600);
    let index = harness.open_index(settings);
    catch_up(&index);
    assert!((8_000..=16_000).contains(&harness.directory.get_used_bytes()));
    assert!(harness.check_index(&index) > Height(300));
    let query = PageQuery {
        cursor: Some(get_first_cursor(Height(1))),
        limit: None,
    };
    assert!(matches!(
        index.read_receipt_changes(ReceiptId(0), query, None),
        Err(HistoryError::Pruned(_))
    ));
}

#[test]
fn never_answer_across_gap_in_log() {
    let mut harness = Harness::new(3);
    let index = harness.open_index(SETTINGS);
    harness.append_and_index(&index, 30);
    harness.log.height = Height(99);
    (0..100).for_each(|_| harness.append_random_block());
    assert!(index.find_request(&harness.model[0].id).is_err());
    catch_up(&index);
    assert_eq!(harness.check_index(&index), Height(100));
    let query = PageQuery {
        cursor: Some(get_first_cursor(Height(31))),
        limit: None,
    };
    let result = read_changes(
        &harness.log.log.get_reader(),
        query,
        ChangeFilter::default(),
        None,
    );
    assert!(matches!(result, Err(HistoryError::Pruned(Height(31)))));
}

#[test]
fn page_through_feed_without_loss_or_repetition() {
    let mut harness = Harness::new(4);
    (0..100).for_each(|_| harness.append_random_block());
    let reader = harness.log.log.get_reader();
    let expected = Vec::from_iter(
        harness
            .model
            .iter()
            .filter(|entry| entry.outcome == Outcome::Committed)
            .map(|entry| entry.id),
    );
    for (limit, account, is_named) in [
        (1, None, true),
        (7, Some(2), true),
        (5_000, Some(1), true),
        (7, Some(3), false),
    ] {
        let filter = ChangeFilter::from_account(account.map(AccountId));
        let changes = collect_pages(limit, |query| {
            read_changes(&reader, query, filter.clone(), None)
        });
        let actual = Vec::from_iter(changes.iter().map(|change| change.request_id));
        assert_eq!(actual, if is_named { &expected[..] } else { &[] });
    }
}

#[test]
fn assign_ids_only_for_committed_requests() {
    let mut harness = Harness::new(5);
    let split = Operation::Split {
        receipt: VersionedReceipt {
            id: ReceiptId(3),
            version: 4,
        },
        quantities: vec![1, 2],
    };
    let open = Operation::OpenAccount {
        key: PublicKey::default(),
        recovery_key: None,
    };
    let requests = [0, 1, 2].map(|nonce| build_request(nonce, vec![open.clone(), split.clone()]));
    let outcomes = [Outcome::Committed, Outcome::NotHolder, Outcome::Committed].map(Some);
    harness.log.append_block(&Vec::from_iter(
        requests
            .iter()
            .map(|request| request.0.clone())
            .zip(outcomes),
    ));
    let index = harness.open_index(SETTINGS);
    let result = index.find_request(&requests[2].1).unwrap().result.unwrap();
    let parts = [2, 3].map(|offset| ReceiptId(FIRST_RECEIPT.0 + offset));
    assert_eq!(
        (result.first_receipt, result.first_account),
        (Some(parts[0]), Some(FIRST_ACCOUNT.get_next()))
    );
    let changes = index
        .read_receipt_changes(parts[1], PageQuery::default(), None)
        .unwrap()
        .changes;
    let summaries = Vec::from_iter(
        changes
            .iter()
            .map(|change| (change.request_id, change.version, &change.parts[..])),
    );
    assert_eq!(summaries, [(requests[2].1, Some(5), &parts[..])]);
}

#[test]
fn list_account_changes_like_scan_without_reading_other_blocks() {
    let mut harness = Harness::new(6);
    for nonce in 0..20_000 {
        let operation = match nonce % 1_000 {
            500 => Operation::Enforce {
                receipt: VersionedReceipt {
                    id: ReceiptId(1),
                    version: 0,
                },
            },
            remainder => build_transfer(1, if remainder == 999 { 3 } else { 2 }),
        };
        let (request, _) = build_request(nonce, vec![operation]);
        harness
            .log
            .append_block(&[(request, Some(Outcome::Committed))]);
    }
    let reader = harness.log.log.get_reader();
    let scan_log = |account, query| {
        read_changes(
            &reader,
            query,
            ChangeFilter::from_account(Some(account)),
            None,
        )
    };
    // The second index has dropped its oldest runs.
    for (max_bytes, is_one_page) in [(u64::MAX, true), (100_000, false)] {
        let index = harness.open_index(IndexSettings {
            max_bytes,
            ..SETTINGS
        });
        catch_up(&index);
        let page = index
            .read_filtered_changes(
                ChangeFilter::from_account(Some(AccountId(3))),
                PageQuery::default(),
                None,
            )
            .unwrap();
        assert_eq!(page.changes.len() == 40 && !page.has_more, is_one_page);
        for account in [1, 2, 3, 4].map(AccountId) {
            let actual = collect_pages(1_500, |query| {
                index.read_filtered_changes(ChangeFilter::from_account(Some(account)), query, None)
            });
            assert!(
                actual == collect_pages(1_500, |query| scan_log(account, query)),
                "account {account}"
            );
        }
    }
}

/// Checks that an index that `damage` has changed gives no wrong answer, and is then complete.
#[track_caller]
fn check_rebuild_after(damage: impl Fn(&MemoryFileSystem, &[String])) {
    let settings = IndexSettings {
        flush_entry_count: 4_096,
        ..SETTINGS
    };
    for is_open in [false, true] {
        let mut harness = Harness::new(7);
        let mut index = harness.open_index(settings);
        harness.append_and_index(&index, 800);
        let names = harness.directory.list_files().unwrap();
        assert_eq!(names.len(), 3);
        damage(&harness.directory, &names);
        if !is_open {
            index = harness.open_index(settings);
        }
        for entry in harness.model.iter().step_by(5) {
            catch_up(&index);
            if let Ok(history) = index.find_request(&entry.id) {
                assert!(history.result.is_some(), "height {}", entry.height);
            }
        }
        for receipt in (0..RECEIPT_COUNT).map(ReceiptId) {
            (index.read_receipt_changes(receipt, PageQuery::default(), None)).ok();
            catch_up(&index);
        }
        assert_eq!(harness.check_index(&index), Height(1));
    }
}

fn edit_file(directory: &MemoryFileSystem, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let file = directory.open_writable_file(name).unwrap().unwrap();
    let mut bytes = file.read_all().unwrap();
    edit(&mut bytes);
    file.truncate(0).unwrap();
    file.append(&bytes).unwrap();
}

const PAGE_BYTES: usize = 4_092;

/// Returns the offset of the entries of a run with two layers.
fn find_first_leaf(run: &[u8]) -> usize {
    let entry_count = u64::from_le_bytes(run[80..88].try_into().unwrap());
    88 + 8 * entry_count.div_ceil(511) as usize + 4
}

#[test]
fn rebuild_run_that_is_truncated_at_page_boundary() {
    for (run_index, page_count) in [(0, 0), (1, 1), (2, 2)] {
        check_rebuild_after(|directory, names| {
            edit_file(directory, &names[run_index], |bytes| {
                bytes.truncate(find_first_leaf(bytes) + page_count * PAGE_BYTES)
            })
        });
    }
}

#[test]
fn rebuild_run_with_swapped_pages() {
    check_rebuild_after(|directory, names| {
        edit_file(directory, &names[1], |bytes| {
            let offset = find_first_leaf(bytes);
            bytes[offset..][..3 * PAGE_BYTES].rotate_left(PAGE_BYTES)
        })
    });
}

#[test]
fn rebuild_run_that_is_overwritten_by_another() {
    check_rebuild_after(|directory, names| {
        let source = directory.open_file(&names[0]).unwrap().unwrap();
        edit_file(directory, &names[1], |bytes| {
            *bytes = source.read_all().unwrap()
        })
    });
}

#[test]
fn rebuild_run_that_is_missing_or_unreadable() {
    for run_index in 0..3 {
        check_rebuild_after(|directory, names| directory.remove_file(&names[run_index]).unwrap());
    }
    check_rebuild_after(|directory, names| directory.make_sector_unreadable(&names[1], 9_000));
}

#[test]
fn rebuild_run_that_cannot_be_opened() {
    let mut harness = Harness::new(7);
    harness.append_and_index(&harness.open_index(SETTINGS), 100);
    let names = harness.directory.list_files().unwrap();
    harness.directory.set_inaccessible_file(Some(&names[0]));
    let index = harness.open_index(SETTINGS);
    harness.directory.set_inaccessible_file(None);
    catch_up(&index);
    assert_eq!(harness.check_index(&index), Height(1));
}

#[test]
fn rebuild_index_of_another_log() {
    let mut other = Harness::new(8);
    other.append_and_index(&other.open_index(SETTINGS), 100);
    let mut harness = Harness {
        directory: other.directory,
        ..Harness::new(9)
    };
    (0..100).for_each(|_| harness.append_random_block());
    let index = harness.open_index(SETTINGS);
    catch_up(&index);
    assert_eq!(harness.check_index(&index), Height(1));
}

#[test]
fn return_equal_pages_up_to_last_height_as_log_grows() {
    let mut harness = Harness::new(10);
    let (index, reader) = (harness.open_index(SETTINGS), harness.log.log.get_reader());
    let (last_height, filter) = (Some(Height(20)), ChangeFilter::default());
    let query = PageQuery {
        cursor: None,
        limit: Some(1_000),
    };
    let read_pages = || {
        [
            read_changes(&reader, query, filter.clone(), last_height),
            index.read_filtered_changes(
                ChangeFilter::from_account(Some(AccountId(2))),
                query,
                last_height,
            ),
            index.read_receipt_changes(ReceiptId(9), query, last_height),
        ]
    };
    harness.append_and_index(&index, 19);
    for page in read_pages() {
        assert!(matches!(page, Err(HistoryError::Behind(Height(20)))));
    }
    harness.append_and_index(&index, 1);
    let expected = read_pages().map(Result::unwrap);
    for page in &expected {
        assert_eq!(
            (page.next_cursor, page.has_more),
            (get_first_cursor(Height(21)), false)
        );
    }
    harness.append_and_index(&index, 30);
    assert_eq!(read_pages().map(Result::unwrap), expected);
}

#[test]
fn answer_from_partial_history_only_for_receipt_created_in_it() {
    let mut harness = Harness::new(11);
    harness.log.height = Height(50);
    let split = Operation::Split {
        receipt: VersionedReceipt {
            id: ReceiptId(3),
            version: 4,
        },
        quantities: vec![1, 2],
    };
    let (request, _) = build_request(0, vec![split, build_transfer(FIRST_RECEIPT.0, 2)]);
    harness
        .log
        .append_block(&[(request, Some(Outcome::Committed))]);
    let (index, query) = (harness.open_index(SETTINGS), PageQuery::default());
    for page in [
        read_changes(
            &harness.log.log.get_reader(),
            query,
            ChangeFilter::default(),
            None,
        ),
        index.read_filtered_changes(ChangeFilter::from_account(Some(AccountId(2))), query, None),
        index.read_receipt_changes(ReceiptId(3), query, None),
    ] {
        assert!(matches!(page, Err(HistoryError::Pruned(Height(1)))));
    }
    let page = index.read_receipt_changes(FIRST_RECEIPT, query, None);
    assert_eq!(page.unwrap().changes.len(), 2);
}

#[test]
fn index_backfill_that_ends_above_height_1() {
    let mut harness = Harness::new(12);
    harness.log.height = Height(99);
    let index = harness.open_index(SETTINGS);
    harness.append_and_index(&index, 10);
    assert_eq!(harness.check_index(&index), Height(100));
    let mut peer = TestLog::open(Arc::new(MemoryFileSystem::new()));
    peer.height = Height(98);
    peer.append_block(&[]);
    let reader = peer.log.get_reader();
    let records = [
        Record::Committed {
            block: Arc::new(reader.read_block(peer.height).unwrap().unwrap().0),
            batches: Vec::new(),
            certificate: None,
        },
        Record::Executed(reader.read_execution(peer.height).unwrap().unwrap()),
    ];
    harness
        .log
        .log
        .get_maintenance()
        .add_history(&records)
        .unwrap();
    catch_up(&index);
    assert_eq!(harness.check_index(&index), Height(99));
}

/// Returns an indexed log of 800 blocks in three runs, of which all but the newest are archived.
fn build_archived_history(settings: IndexSettings) -> (Harness, Arc<MemoryArchive>) {
    let (mut harness, store) = (Harness::new(7), Arc::new(MemoryArchive::default()));
    harness.log.log.set_segment_blocks(20);
    harness.append_and_index(&harness.open_index(settings), 800);
    let segments = harness.log.log.get_maintenance();
    segments.set_archive_store(store.clone());
    segments.move_below(Height(790)).unwrap();
    while segments.archive_oldest_segment().unwrap().is_some() {}
    (harness, store)
}

#[test]
fn keep_runs_while_archive_is_unavailable_and_rebuild_only_lost_one() {
    let settings = IndexSettings {
        flush_entry_count: 4_096,
        ..SETTINGS
    };
    let (mut harness, store) = build_archived_history(settings);
    let names = harness.directory.list_files().unwrap();
    harness.directory.remove_file(&names[1]).unwrap();
    store.lock_state().is_unavailable = true;
    let index = harness.open_index(settings);
    harness.append_and_index(&index, 300);
    let kept = harness.directory.list_files().unwrap();
    assert!(kept.contains(&names[0]) && kept.contains(&names[2]));
    assert!(matches!(
        index.find_request(&harness.model[0].id),
        Err(HistoryError::Behind(_))
    ));

    store.lock_state().is_unavailable = false;
    store.lock_state().read_count = 0;
    catch_up(&index);
    // A segment takes two reads, and the two kept runs cover at least 18 of the 39.
    assert!(store.lock_state().read_count <= 2 * (39 - 18));
    assert_eq!(harness.check_index(&index), Height(1));
}

#[test]
fn answer_like_model_during_merge_and_after_corruption_of_its_source() {
    let mut harness = Harness::new(13);
    let index = harness.open_index(SETTINGS);
    let list_names = |harness: &Harness| harness.directory.list_files().unwrap();
    while !list_names(&harness)
        .iter()
        .any(|name| name.ends_with("-2.tmp"))
    {
        harness.append_and_index(&index, 1);
    }
    assert_eq!(harness.check_index(&index), Height(1));
    harness.directory.flip_bit(&list_names(&harness)[3], 1_000);
    index.find_request(&harness.model[0].id).unwrap_err();
    harness.append_and_index(&index, 100);
    assert_eq!(harness.check_index(&index), Height(1));
    assert!(list_names(&harness)[0].ends_with("-2"));
}

#[test]
fn finish_merge_although_a_power_loss_follows_each_step() {
    let mut harness = Harness::new(13);
    let has_file = |harness: &Harness, suffix: &str| {
        (harness.directory.list_files().unwrap().iter()).any(|name| name.ends_with(suffix))
    };
    let index = harness.open_index(SETTINGS);
    while !has_file(&harness, "-2.tmp") {
        harness.append_and_index(&index, 1);
    }
    drop(index);
    for seed in 0..300 {
        let index = harness.open_index(SETTINGS);
        index.run_maintenance().unwrap();
        harness.directory.lose_power(seed);
    }
    assert!(has_file(&harness, "-2") && !has_file(&harness, ".progress"));
    assert_eq!(
        harness.check_index(&harness.open_index(SETTINGS)),
        Height(1)
    );
}

#[test]
fn rebuild_index_of_another_chain_whose_heights_are_archived() {
    let mut other = Harness::new(8);
    other.append_and_index(&other.open_index(SETTINGS), 100);
    let (mut harness, _store) = build_archived_history(SETTINGS);
    harness.directory = other.directory;
    let index = harness.open_index(SETTINGS);
    let result = index.find_request(&harness.model[0].id);
    assert!(matches!(result, Err(HistoryError::Behind(_))), "{result:?}");
    catch_up(&index);
    assert_eq!(harness.check_index(&index), Height(1));
}

#[test]
fn keep_run_whose_last_execution_record_is_corrupt() {
    let files = Arc::new(MemoryFileSystem::new());
    let mut harness = Harness {
        log: TestLog::open(files.clone()),
        ..Harness::new(14)
    };
    let index = harness.open_index(SETTINGS);
    while harness.directory.list_files().unwrap().is_empty() {
        harness.append_and_index(&index, 1);
    }
    let (names, log_name) = (
        harness.directory.list_files().unwrap(),
        "log-00000001.active",
    );
    let length = files.open_file(log_name).unwrap().unwrap().get_length();
    files.flip_bit(log_name, 8 * length.unwrap() - 1);
    let reader = harness.log.log.get_reader();
    assert!(reader.read_execution(harness.log.height).is_err());
    harness.open_index(SETTINGS).run_maintenance().unwrap();
    assert_eq!(harness.directory.list_files().unwrap(), names);
}

/// Returns a log with `block_count` blocks, in which every `interval`-th pays account 3.
fn build_sparse_history(block_count: u32, interval: u32) -> Harness {
    let mut harness = Harness::new(11);
    for nonce in 0..block_count {
        let payment = (nonce % interval == 0).then(|| {
            let (request, _) = build_request(nonce, vec![build_transfer(1, 3)]);
            (request, Some(Outcome::Committed))
        });
        harness.log.append_block(payment.as_slice());
    }
    harness
}

#[test]
fn end_scanned_and_indexed_account_page_at_the_same_cursor() {
    let harness = build_sparse_history(12_000, 10);
    let (index, reader) = (harness.open_index(SETTINGS), harness.log.log.get_reader());
    catch_up(&index);
    let query = PageQuery {
        cursor: None,
        limit: Some(5_000),
    };
    // The index also selects the blocks in which a pledgee of `released_by` does anything else.
    for (account, released_by) in [(3, vec![]), (4, vec![]), (4, vec![AccountId(1)])] {
        let account = Some(AccountId(account));
        let filter = ChangeFilter {
            account,
            released_by,
        };
        for last_height in [9_000, 10_231, 12_000].map(|height| Some(Height(height))) {
            let scanned = read_changes(&reader, query, filter.clone(), last_height);
            let indexed = index.read_filtered_changes(filter.clone(), query, last_height);
            assert!(
                scanned.unwrap() == indexed.unwrap(),
                "{filter:?} up to {last_height:?}"
            );
        }
    }
}

#[test]
fn refuse_account_page_whose_scan_exceeds_its_limit() {
    let harness = build_sparse_history(33_000, 33_000);
    let filter = ChangeFilter::from_account(Some(AccountId(3)));
    let (reader, last_height) = (harness.log.log.get_reader(), Some(Height(33_000)));
    let error = read_changes(&reader, PageQuery::default(), filter, last_height).unwrap_err();
    assert!(error.to_string().contains("last_height"), "{error}");
}

#[test]
fn answer_from_indexed_heights_while_lower_ones_are_unavailable() {
    let (mut harness, store) = build_archived_history(SETTINGS);
    harness.directory = Arc::default();
    store.lock_state().is_unavailable = true;
    let index = harness.open_index(SETTINGS);
    catch_up(&index);
    harness.append_and_index(&index, 5);
    let (old, new) = (&harness.model[0], harness.model.last().unwrap());
    let result = index.find_request(&new.id).unwrap().result;
    assert_eq!(result.map(|result| result.height), Some(new.height));
    let (tree_height, query) = (harness.log.height, PageQuery::default());
    let mut walk = vidalia_verify::TitleWalk(Some(VersionedReceipt {
        id: ReceiptId(RECEIPT_COUNT),
        version: 1,
    }));
    for error in [
        index.find_request(&old.id).err(),
        index.prove_request(&old.id, tree_height).err(),
        index.read_receipt_changes(old.receipt, query, None).err(),
        (index.prove_title_page(&mut walk, (tree_height, tree_height), 0)).err(),
    ] {
        assert!(matches!(error, Some(HistoryError::Behind(_))), "{error:?}");
    }
}

#[test]
fn refuse_to_call_request_absent_while_the_first_segment_is_overwritten() {
    let files = Arc::new(MemoryFileSystem::new());
    let mut harness = Harness {
        log: TestLog::open(files.clone()),
        ..Harness::new(15)
    };
    harness.log.log.set_segment_blocks(20);
    harness.append_and_index(&harness.open_index(SETTINGS), 100);
    let names = files.list_files().unwrap();
    let second = files.open_file(&names[1]).unwrap().unwrap();
    edit_file(&files, &names[0], |bytes| {
        *bytes = second.read_all().unwrap()
    });
    harness.log = TestLog::open(files);
    let index = harness.open_index(SETTINGS);
    // The first lookup may find the damage.
    for _ in 0..2 {
        catch_up(&index);
        let result = index.find_request(&harness.model[0].id);
        assert!(result.is_err(), "{result:?}");
    }
}
