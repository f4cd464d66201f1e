//! Paged listings against scans of the state.

use std::{
    panic::AssertUnwindSafe,
    sync::{
        Barrier,
        atomic::{AtomicBool, Ordering},
    },
};

use vidalia_ledger::{LedgerError, LedgerReader, MAX_LISTING_LENGTH};
use vidalia_types::*;

use crate::{blocks::build_test_genesis, harness::*, model::Tables, workload::start_workload};

/// Concatenates the pages of `list_page`, each of which starts after the last id of the previous.
fn collect_pages<T>(
    list_page: impl Fn(ReceiptId) -> Vec<T>,
    get_id: impl Fn(&T) -> ReceiptId,
) -> Vec<T> {
    let mut items = list_page(ReceiptId(0));
    while let Some(last) = items.last() {
        let page = list_page(get_id(last).get_next());
        if page.is_empty() {
            break;
        }
        items.extend(page);
    }
    items
}

fn select_holdings(receipts: &[Receipt], account: AccountId) -> impl Iterator<Item = &Receipt> {
    (receipts.iter())
        .filter(|receipt| receipt.status == ReceiptStatus::Active)
        .filter(move |receipt| receipt.holder == account || receipt.pledgee == Some(account))
}

fn check_holdings(reader: &LedgerReader, receipts: &[Receipt], account: AccountId, limit: usize) {
    let actual = collect_pages(
        |first| reader.list_holdings(account, first, limit).unwrap(),
        |receipt| receipt.id,
    );
    let expected = select_holdings(receipts, account);
    assert!(actual.iter().eq(expected), "account {account}");
}

fn check_site(reader: &LedgerReader, tables: &Tables, site: &Site) {
    let actual = collect_pages(
        |first| reader.list_site_receipts(site.id, first, 9).unwrap(),
        |receipt| receipt.id,
    );
    let expected: Vec<_> = (tables
        .receipts
        .iter()
        .filter(|receipt| receipt.site == site.id))
    .copied()
    .collect();
    assert_eq!(actual, expected);
    for serial in (0..=site.next_serial).chain([u64::MAX]) {
        let issued = expected
            .iter()
            .find(|receipt| tables.terms[receipt.terms_index as usize].serial == serial);
        assert_eq!(
            reader
                .find_issued_receipts(site.id, serial, 1)
                .unwrap()
                .pop(),
            issued.map(|receipt| receipt.id)
        );
    }
}

#[test]
fn list_what_the_model_holds_before_and_after_a_restart() {
    let (mut harness, mut workload) = start_workload(1);
    while workload.model.tables.receipts.len() < 1_100 {
        for _ in 0..15 {
            workload.run_block(&mut harness, 200, |_, _| {});
        }
        harness.write_snapshot();
        let tables = &workload.model.tables;
        for reader in [&harness.reader, &harness.restart().reader] {
            (tables.accounts.iter())
                .for_each(|account| check_holdings(reader, &tables.receipts, account.id, 7));
            tables
                .sites
                .iter()
                .for_each(|site| check_site(reader, tables, site));
        }
    }
}

#[test]
fn list_state_of_checkpoint_after_later_blocks() {
    let (mut harness, mut workload) = start_workload(2);
    let get_id = |receipt: &Receipt| receipt.id;
    for _ in 0..8 {
        let checkpoint = harness.end_period();
        let (reader, tables) = (harness.reader.clone(), workload.model.tables.clone());
        for _ in 0..4 {
            workload.run_block(&mut harness, 200, |_, _| {});
        }
        assert_ne!(tables.receipts, workload.model.tables.receipts);
        let latest = &workload.model.tables.receipts;
        for index in 0..=latest.len() {
            let actual = reader.has_receipt_changed(&checkpoint, ReceiptId(index as u64));
            let expected = tables.receipts.get(index) != latest.get(index);
            assert_eq!(actual.unwrap(), expected, "receipt {index}");
        }
        for id in tables.accounts.iter().map(|account| account.id) {
            let list = |first| reader.list_holdings_at(&checkpoint, id, first, 7).unwrap();
            let expected = select_holdings(&tables.receipts, id);
            assert!(
                collect_pages(list, get_id).iter().eq(expected),
                "account {id}"
            );
        }
        for id in tables.sites.iter().map(|site| site.id) {
            let list = |first| {
                reader
                    .list_site_receipts_at(&checkpoint, id, first, 9)
                    .unwrap()
            };
            let expected = tables.receipts.iter().filter(|receipt| receipt.site == id);
            assert!(collect_pages(list, get_id).iter().eq(expected), "site {id}");
        }
    }
}

#[test]
fn list_checkpoint_past_more_new_holdings_than_one_page() {
    let mut harness = Harness::from_genesis(build_test_genesis(300_000, 2, 0));
    harness.execute_block(&[]);
    let (checkpoint, account, first) = (harness.end_period(), AccountId(1), ReceiptId(0));
    let expected = harness.reader.list_holdings(account, first, usize::MAX);
    for round in 0..6 {
        let operations = (0..250).map(|index| build_transfer(2 * (250 * round + index), 0, 1));
        let result = harness.submit_operations(0, operations.collect());
        assert_eq!(result.outcome, Outcome::Committed);
    }
    harness.expect_outcome(1, build_transfer(1_501, 0, 0), Outcome::Committed);
    let actual = (harness.reader).list_holdings_at(&checkpoint, account, first, usize::MAX);
    assert_eq!(actual.unwrap(), expected.unwrap());
}

#[test]
fn build_the_holdings_index_during_execution() {
    let mut harness = Harness::from_genesis(build_test_genesis(300_000, 75, 0));
    let reader = harness.reader.clone();
    let mut builder = None;
    for round in 0..60 {
        if round == 5 {
            let reader = reader.clone();
            builder = Some(std::thread::spawn(move || reader.prepare_holdings()));
        }
        // Account 1 grows past the array limit, with ids from every part of the scan.
        let operations = (0..60).map(|index| build_transfer(75 * (60 * index + round), 0, 1));
        assert_eq!(
            harness.submit_operations(0, operations.collect()).outcome,
            Outcome::Committed
        );
    }
    builder.unwrap().join().unwrap();
    harness.expect_outcome(1, build_transfer(76, 0, 2), Outcome::Committed);
    let receipts: Vec<_> = (0..300_000).map(|id| harness.get_receipt(id)).collect();
    (0..3).for_each(|account| check_holdings(&reader, &receipts, AccountId(account), 500));
}

#[test]
fn bound_listings_and_refuse_unknown_ids() {
    let reader = Harness::new(9_000).reader;
    let (account, site) = (AccountId(0), SiteId(0));
    for (first, length) in [(ReceiptId(0), MAX_LISTING_LENGTH), (ReceiptId(u64::MAX), 0)] {
        assert_eq!(
            reader
                .list_holdings(account, first, usize::MAX)
                .unwrap()
                .len(),
            length
        );
        assert_eq!(
            reader
                .list_site_receipts(site, first, usize::MAX)
                .unwrap()
                .len(),
            length
        );
    }
    let holdings = reader.list_holdings(AccountId(8), ReceiptId(0), 1);
    assert!(matches!(holdings, Err(LedgerError::UnknownAccount(_))));
    let receipts = reader.list_site_receipts(SiteId(1), ReceiptId(0), 1);
    assert!(matches!(receipts, Err(LedgerError::UnknownSite(_))));
}

#[test]
fn find_height_of_each_version_until_it_is_64_seconds_old() {
    let mut harness = Harness::new(2_000);
    let find_height = |harness: &Harness, id| {
        let found = harness
            .ledger
            .get_reader()
            .find_version_height(ReceiptId(id))
            .unwrap();
        found.map(|found| (found.version, found.height.0, found.is_exact))
    };
    harness.expect_outcome(1, build_transfer(1, 0, 2), Outcome::Committed);
    // Receipt 1,025 is in the same shard as receipt 1.
    harness.expect_outcome(1, build_transfer(1_025, 0, 2), Outcome::Committed);
    let rolled_back = vec![build_transfer(1, 1, 3), build_transfer(1, 0, 3)];
    assert_ne!(
        harness.submit_operations(2, rolled_back).outcome,
        Outcome::Committed
    );
    let actual = [1, 1_025, 2, 2_000].map(|id| find_height(&harness, id));
    assert_eq!(
        actual,
        [
            Some((1, 1, true)),
            Some((1, 2, true)),
            Some((0, 0, false)),
            None
        ]
    );

    harness.now_ms += 63_998;
    harness.expect_outcome(2, build_transfer(2, 0, 3), Outcome::Committed);
    let actual = [1, 1_025, 2].map(|id| find_height(&harness, id).unwrap());
    assert_eq!(actual, [(1, 1, false), (1, 2, true), (1, 4, true)]);
}

/// Repeats `check` on another thread, from before `execute` starts until it has returned.
fn check_during_execution(check: impl Fn() + Sync, execute: impl FnOnce()) {
    let (started, is_finished) = (Barrier::new(2), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            started.wait();
            while !is_finished.load(Ordering::Relaxed) {
                check();
            }
        });
        started.wait();
        let result = std::panic::catch_unwind(AssertUnwindSafe(execute));
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}

#[test]
fn skip_no_receipt_of_a_site_while_a_block_fills_a_chunk() {
    // The block fills the last page of the first chunk, and starts the second chunk.
    let (first_new, new_count) = (vidalia_merkle::CHUNK_LENGTH as u64 - 512, 600);
    for _ in 0..8 {
        let mut harness = Harness::from_genesis(build_test_genesis(first_new, 8, 0));
        let issues = Vec::from_iter((first_new..first_new + new_count).map(build_issue));
        let requests = issues.chunks(200).map(<[_]>::to_vec);
        let requests = Vec::from_iter(requests.map(|issues| harness.build_request(0, issues)));
        let (reader, first) = (harness.reader.clone(), first_new - 1);
        let check_listing = || {
            let receipts = reader.list_site_receipts(SiteId(0), ReceiptId(first), 1_000);
            for (receipt, expected) in receipts.unwrap().iter().zip(first..) {
                assert_eq!(receipt.id.0, expected);
            }
        };
        check_during_execution(check_listing, || drop(harness.execute_block(&requests)));
        assert!(reader.has_receipt(ReceiptId(first + new_count)));
    }
}

#[test]
fn read_a_list_of_receipts_from_one_block() {
    let mut harness = Harness::new(16);
    let reader = harness.reader.clone();
    let ids = [0, 8, 16, u64::MAX].map(ReceiptId).repeat(1_000);
    let check_versions = || {
        let receipts = reader.get_receipts(&ids).unwrap();
        let version = Some(receipts[0].unwrap().version);
        for (index, receipt) in receipts.iter().enumerate() {
            let expected = version.filter(|_| index % 4 < 2);
            assert_eq!(receipt.map(|receipt| receipt.version), expected);
        }
    };
    check_during_execution(check_versions, || {
        for version in 0..100 {
            let transfers = [0, 8].map(|id| build_transfer(id, version, (version + 1) % 2));
            let result = harness.submit_operations(version % 2, transfers.to_vec());
            assert_eq!(result.outcome, Outcome::Committed);
        }
    });
}
