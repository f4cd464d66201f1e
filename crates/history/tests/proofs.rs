//! Paths in the blocks tree, and pages of titles.

mod common;

use std::sync::Arc;

use common::*;
use vidalia_history::*;
use vidalia_merkle::append_path;
use vidalia_storage::MemoryFileSystem;
use vidalia_types::*;
use vidalia_verify::TitleWalk;

const RECEIPT: ReceiptId = ReceiptId(7);

/// Returns the index of `block_count` blocks with `request_count` transfers of `RECEIPT` each.
fn build_index(
    log: &mut TestLog,
    block_count: u32,
    request_count: u32,
) -> (HistoryIndex, Vec<RequestId>) {
    let mut ids = Vec::new();
    for first_version in (0..block_count).map(|index| index * request_count) {
        let requests = (first_version..first_version + request_count).map(|version| {
            let (receipt, to) = (
                VersionedReceipt {
                    id: RECEIPT,
                    version,
                },
                AccountId(1),
            );
            (
                build_request(0, vec![Operation::Transfer { receipt, to }]).0,
                Some(Outcome::Committed),
            )
        });
        ids.extend(
            log.append_block(&Vec::from_iter(requests))
                .iter()
                .map(|result| result.request_id),
        );
    }
    let (directory, settings) = (
        Arc::new(MemoryFileSystem::new()),
        IndexSettings::new(u64::MAX),
    );
    let index = HistoryIndex::open(log.log.get_reader(), directory, settings).unwrap();
    while !index.run_maintenance().unwrap() {}
    (index, ids)
}

#[test]
fn match_path_of_whole_tree_at_every_height_and_size() {
    let mut log = TestLog::open(Arc::new(MemoryFileSystem::new()));
    let (index, ids) = build_index(&mut log, 70, 1);
    let (reader, mut leaves) = (log.log.get_reader(), Vec::new());
    for tree_height in (1..=70).map(Height) {
        leaves.push(hash_record(
            &reader.read_execution(tree_height).unwrap().unwrap(),
        ));
        for (leaf_index, id) in ids.iter().enumerate() {
            let mut expected = (leaf_index < leaves.len()).then(Vec::new);
            if let Some(path) = &mut expected {
                append_path(leaves.clone(), leaf_index, path);
            }
            let actual = index.prove_request(id, tree_height).unwrap();
            assert_eq!(actual.map(|entry| entry.block_path), expected);
        }
    }
}

#[test]
fn wait_for_frontiers_of_log_format_1() {
    let mut log = TestLog::open(Arc::new(MemoryFileSystem::new()));
    log.has_format_1 = true;
    let (index, ids) = build_index(&mut log, 70, 1);
    let result = index.prove_request(&ids[0], Height(70));
    assert!(matches!(result, Err(HistoryError::Behind(_))), "{result:?}");
}

#[test]
fn page_title_within_blocks_and_beyond_one_index_lookup() {
    let mut log = TestLog::open(Arc::new(MemoryFileSystem::new()));
    let (index, mut ids) = build_index(&mut log, 1_100, 3);
    let mut walk = TitleWalk(Some(VersionedReceipt {
        id: RECEIPT,
        version: 3_300,
    }));
    let mut last_height = log.height;
    while !ids.is_empty() {
        let page = index
            .prove_title_page(&mut walk, (last_height, log.height), 8)
            .unwrap();
        let expected = ids.split_off(ids.len().saturating_sub(64));
        assert!(
            page.iter()
                .map(|entry| entry.request.result.request_id)
                .eq(expected)
        );
        last_height = page[0].request.block.height;
    }
    let without_issue = index.prove_title_page(&mut walk, (last_height, log.height), 7);
    assert!(matches!(without_issue, Err(HistoryError::Pruned(_))));
    // A page ends at the oldest request that the history has.
    let [start, end] = [3, 0].map(|version| {
        TitleWalk(Some(VersionedReceipt {
            id: RECEIPT,
            version,
        }))
    });
    walk = start;
    let page = index.prove_title_page(&mut walk, (log.height, log.height), 7);
    assert!(!page.unwrap().is_empty());
    assert_eq!(walk, end);
}

#[test]
fn read_few_blocks_for_title_of_a_low_or_unknown_version() {
    let (files, store) = (
        Arc::new(MemoryFileSystem::new()),
        Arc::new(vidalia_storage::MemoryArchive::default()),
    );
    let (mut log, id) = (TestLog::open(files.clone()), ReceiptId(7));
    log.log.set_segment_blocks(1);
    for version in 0..1_000 {
        let receipt = VersionedReceipt { id, version };
        let (request, _) = build_request(
            0,
            vec![Operation::Transfer {
                receipt,
                to: AccountId(2),
            }],
        );
        log.append_block(&[(request, Some(Outcome::Committed))]);
    }
    let index =
        HistoryIndex::open(log.log.get_reader(), files, IndexSettings::new(u64::MAX)).unwrap();
    while !index.run_maintenance().unwrap() {}
    let segments = log.log.get_maintenance();
    segments.set_archive_store(store.clone());
    segments.move_below(log.height).unwrap();
    while segments.archive_oldest_segment().unwrap().is_some() {}
    for (version, expected_count) in [(2, Some(2)), (5_000, None)] {
        store.lock_state().read_count = 0;
        let mut walk = TitleWalk(Some(VersionedReceipt { id, version }));
        let page = index.prove_title_page(&mut walk, (log.height, log.height), 8);
        assert_eq!(page.ok().map(|entries| entries.len()), expected_count);
        let read_count = store.lock_state().read_count;
        assert!(read_count < 500, "version {version}: {read_count}");
    }
}
