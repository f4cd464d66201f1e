//! History reports the ids and results that execution produced, in both log formats.

mod common;

use std::sync::Arc;

use common::*;
use vidalia_history::*;
use vidalia_storage::MemoryFileSystem;
use vidalia_types::{queries::*, *};

const OPEN_ACCOUNT: Operation = Operation::OpenAccount {
    key: PublicKey([1; 32]),
    recovery_key: None,
};

/// Returns a log whose first block has a committed request for each of `operations` and a rejected
/// one with each of `rejected_lengths` operations, and the results of that block.
fn write_block(
    has_format_1: bool,
    operations: &[Operation],
    rejected_lengths: &[usize],
) -> (TestLog, Vec<RequestResult>) {
    let mut log = TestLog::open(Arc::new(MemoryFileSystem::new()));
    log.has_format_1 = has_format_1;
    let committed =
        (operations.iter()).map(|operation| (vec![operation.clone()], Outcome::Committed));
    let rejected = (rejected_lengths.iter())
        .map(|length| (vec![OPEN_ACCOUNT; *length], Outcome::QuotaExceeded));
    let requests = (committed.chain(rejected).zip(0..))
        .map(|((operations, outcome), nonce)| (build_request(nonce, operations).0, Some(outcome)));
    let results = log.append_block(&Vec::from_iter(requests));
    log.append_block(&[]);
    (log, results)
}

fn open_index(log: &TestLog) -> HistoryIndex {
    let directory = Arc::new(MemoryFileSystem::new());
    HistoryIndex::open(log.log.get_reader(), directory, IndexSettings::new(1 << 20)).unwrap()
}

#[track_caller]
fn check_account_ids(log: &TestLog, operations: &[Operation], results: &[RequestResult]) {
    let index = open_index(log);
    for (operation, expected) in operations.iter().zip(results) {
        let actual = index
            .find_request(&expected.request_id)
            .unwrap()
            .result
            .unwrap();
        assert_eq!(
            actual.first_account.unwrap_or_default(),
            expected.first_account
        );
        if *operation == OPEN_ACCOUNT {
            let page = index.read_filtered_changes(
                ChangeFilter::from_account(Some(expected.first_account)),
                PageQuery::default(),
                None,
            );
            assert_eq!(page.unwrap().changes[0].request_id, expected.request_id);
        }
    }
}

fn interleave_accounts(proposal_ids: &[u8]) -> Vec<Operation> {
    Vec::from_iter(
        proposal_ids
            .iter()
            .flat_map(|id| [build_approval(*id), OPEN_ACCOUNT]),
    )
}

#[test]
fn report_account_ids_of_block_that_adds_sites() {
    let operations = interleave_accounts(&[2, 1, 4, 3]);
    for has_format_1 in [false, true] {
        let (log, results) = write_block(has_format_1, &operations, &[1, 3, 20]);
        check_account_ids(&log, &operations, &results);
        assert_eq!(
            read_results(&log.log.get_reader(), Height(1)).unwrap().1,
            results
        );
    }
}

#[test]
fn report_account_ids_although_format_1_lost_operation_indexes() {
    for proposal_ids in [[2, 4], [1, 3]] {
        let operations = interleave_accounts(&proposal_ids);
        let (log, results) = write_block(true, &operations, &[200; 4]);
        check_account_ids(&log, &operations, &results);
        let actual = read_results(&log.log.get_reader(), Height(1));
        assert!(matches!(actual, Err(HistoryError::Ambiguous(Height(1)))));
    }
}

#[test]
fn refuse_block_whose_account_ids_format_1_lost() {
    let (log, _) = write_block(true, &interleave_accounts(&[1, 2]), &[200; 4]);
    let page = read_changes(
        &log.log.get_reader(),
        PageQuery::default(),
        ChangeFilter::default(),
        None,
    );
    assert!(matches!(page, Err(HistoryError::Ambiguous(Height(1)))));
    let index = open_index(&log);
    assert!((0..3).any(|_| index.run_maintenance().unwrap()));
    assert_eq!(index.get_indexed_range(), Height(2)..Height(3));
}

#[test]
#[should_panic(expected = "known issue: results of release 0.1.0 are not recovered")]
fn recover_results_of_release_0_1_0_with_several_long_rejected_requests() {
    let (log, expected) = write_block(true, &interleave_accounts(&[1, 2]), &[200; 4]);
    let result = read_results(&log.log.get_reader(), Height(1));
    assert!(
        !matches!(result, Err(HistoryError::Ambiguous(_))),
        "known issue: results of release 0.1.0 are not recovered"
    );
    assert_eq!(result.unwrap().1, expected);
}
