//! The limits on a site's receipts. Splits leave quota for issuing and for other holders' splits.

use vidalia_governance::Change;
use vidalia_types::{Outcome::*, *};

use crate::{blocks::build_test_genesis, harness::*};

const TONNE: u64 = 1_000_000;

/// Returns a registry in which receipt `i` has `quantities[i]` grams and the holder `i + 1`.
fn start_site(version: ProtocolVersion, receipt_quota: u64, quantities: &[u64]) -> Harness {
    let genesis = build_test_genesis(0, 8, 0).with_protocol_version(version);
    start_site_from(genesis, receipt_quota, quantities)
}

fn build_genesis(version: ProtocolVersion, receipt_capacity: u64) -> Genesis {
    let mut genesis = build_test_genesis(0, 8, 0).with_protocol_version(version);
    genesis.parameters.receipt_capacity = receipt_capacity;
    genesis
}

fn build_limits(receipt_quota: u64) -> SiteLimits {
    SiteLimits {
        receipt_quota,
        account_quota: 8,
        capacity_tonnes: 50_000,
        is_active: true,
    }
}

fn set_quota(harness: &mut Harness, receipt_quota: u64) -> Outcome {
    harness.approve_change(Change::SiteLimits {
        site: SiteId(0),
        limits: build_limits(receipt_quota),
    })
}

fn add_site(harness: &mut Harness, receipt_quota: u64) -> Outcome {
    harness.approve_change(Change::AddSite(SiteDefinition {
        name: "Silo".into(),
        warehouse_key: create_key(1),
        recovery_key: None,
        limits: build_limits(receipt_quota),
    }))
}

fn start_site_from(genesis: Genesis, receipt_quota: u64, quantities: &[u64]) -> Harness {
    let mut harness = Harness::from_genesis(genesis);
    assert_eq!(set_quota(&mut harness, receipt_quota), Committed);
    for (serial, &quantity) in (0..).zip(quantities) {
        let issuance = Issuance {
            holder: AccountId(serial as u32 + 1),
            quantity,
            ..build_issuance(serial)
        };
        harness.expect_outcome(0, Operation::Issue(Box::new(issuance)), Committed);
    }
    harness
}

/// Returns the split of receipt `id` into `count` parts of `quantity` and a last part with the rest.
fn build_split(harness: &Harness, id: u64, count: u64, quantity: u64) -> Operation {
    let receipt = harness.get_receipt(id);
    let mut quantities = vec![quantity; count as usize];
    quantities.push(receipt.quantity.saturating_sub(count * quantity));
    let receipt = name_receipt(id, receipt.version);
    Operation::Split {
        receipt,
        quantities,
    }
}

/// Repeats `build_split` on the rest until a rejection. Returns the rest and the outcome.
fn split_repeatedly(
    harness: &mut Harness,
    mut id: u64,
    count: u64,
    quantity: u64,
) -> (u64, Outcome) {
    loop {
        let split = build_split(harness, id, count, quantity);
        let result = harness.submit_operations(harness.get_receipt(id).holder.0, vec![split]);
        if result.outcome != Committed {
            return (id, result.outcome);
        }
        id = result.first_receipt.0 + count;
    }
}

fn get_receipt_count(harness: &Harness) -> u64 {
    harness.ledger.get_summary().receipts.size
}

#[test]
fn issue_and_split_after_one_holder_has_split_all_it_can() {
    for (version, expected) in [
        (ProtocolVersion::V1, QuotaExceeded),
        (ProtocolVersion::V2, Committed),
    ] {
        let mut harness = start_site(version, 25_000, &[15 * TONNE; 2]);
        harness.expect_outcome(1, build_split(&harness, 0, 1, 5 * TONNE), Committed);
        harness.expect_outcome(1, build_transfer(2, 0, 3), Committed);
        let (rest, _) = split_repeatedly(&mut harness, 3, 63, 1);
        assert_eq!(split_repeatedly(&mut harness, rest, 1, 1).1, QuotaExceeded);

        harness.expect_outcome(0, build_issue(2), expected);
        harness.expect_outcome(2, build_split(&harness, 1, 63, 1), expected);
        // The buyer holds a part of the same issue.
        harness.expect_outcome(3, build_split(&harness, 2, 9, TONNE / 2), expected);
    }
}

#[test]
fn split_large_receipt_down_to_minimum_of_site() {
    let mut harness = start_site(ProtocolVersion::V2, 25_000, &[4_000 * TONNE; 2]);
    assert_eq!(
        split_repeatedly(&mut harness, 0, 1, 8 * TONNE).1,
        InvalidQuantity
    );
    assert_eq!(get_receipt_count(&harness), 2 + 2 * 499);
    assert_eq!(
        split_repeatedly(&mut harness, 1, 1, 8 * TONNE - 1).1,
        QuotaExceeded
    );
    assert_eq!(get_receipt_count(&harness), 2 + 2 * 499 + 64);
}

#[test]
fn leave_half_of_unissued_quota_when_all_holders_split() {
    // The lifetime limit binds in the first case. In the second, the four split receipts are free.
    for (receipt_capacity, end_serial) in [(204, 104), (204_000, 106)] {
        let genesis = build_genesis(ProtocolVersion::V2, receipt_capacity);
        let mut harness = start_site_from(genesis, 204, &[15 * TONNE; 4]);
        for id in 0..4 {
            split_repeatedly(&mut harness, id, 1, 1);
        }
        let issues = (4..end_serial).map(build_issue).collect();
        assert_eq!(harness.submit_operations(0, issues).outcome, Committed);
        harness.expect_outcome(0, build_issue(end_serial), QuotaExceeded);
    }
}

/// Issues to the warehouse until a rejection, cancels those receipts and returns their number.
fn run_harvest(harness: &mut Harness) -> usize {
    let quota = harness.reader.get_site_quota(SiteId(0)).unwrap();
    let mut ids = Vec::new();
    for serial in harness.reader.get_site(SiteId(0)).unwrap().next_serial..quota.serial_limit {
        let issuance = Issuance {
            holder: AccountId(0),
            ..build_issuance(serial)
        };
        let issue = Operation::Issue(Box::new(issuance));
        let repeated = harness.submit_operations(0, vec![issue.clone(), issue.clone()]);
        let result = harness.submit_operations(0, vec![issue]);
        assert_eq!((repeated.outcome, result.outcome), (WrongSerial, Committed));
        ids.push(result.first_receipt.0);
    }
    harness.expect_outcome(0, build_issue(quota.serial_limit), QuotaExceeded);
    for id in &ids {
        let receipt = name_receipt(*id, 0);
        harness.expect_outcome(0, Operation::Cancel { receipt }, Committed);
    }
    ids.len()
}

#[test]
fn reuse_quota_from_version_2_up_to_lifetime_limit_also_after_restart() {
    let genesis = build_genesis(ProtocolVersion::V1, 39);
    let mut harness = start_site_from(genesis, 6, &[TONNE]);
    assert_eq!(add_site(&mut harness, 4), Committed);
    harness.expect_outcome(1, build_split(&harness, 0, 1, 1), Committed);
    harness.expect_outcome(1, build_transfer(1, 0, 0), Committed);
    let receipt = name_receipt(1, 1);
    harness.expect_outcome(0, Operation::Cancel { receipt }, Committed);
    assert_eq!([(); 2].map(|()| run_harvest(&mut harness)), [3, 0]);
    assert_eq!(set_quota(&mut harness, 5), QuotaExceeded);

    harness.activate_version_2();
    harness.execute_block(&[]);
    harness.write_snapshot();
    for mut harness in [harness.restart(), harness] {
        // The capacity holds three times the sum of the quotas, and one part is active.
        assert_eq!([(); 4].map(|()| run_harvest(&mut harness)), [5, 5, 2, 0]);
        let other = harness.reader.get_site_quota(SiteId(1)).unwrap();
        assert_eq!((other.lifetime_limit, other.serial_limit), (12, 4));
    }
}

/// Returns the number of receipts that site 0 can issue and cancel, in all.
fn exhaust_lifetime_limit(harness: &mut Harness) -> usize {
    let harvests = std::iter::repeat_with(|| run_harvest(harness));
    harvests.take_while(|count| *count > 0).sum()
}

#[test]
fn reserve_ten_turnovers_for_each_site_while_another_issues_in_a_loop() {
    // The site takes all that is not reserved in the first case, and 100 turnovers in the second.
    for (receipt_quota, other_quota, expected_count) in [(4, 6, 140), (1, 9, 100)] {
        let genesis = build_genesis(ProtocolVersion::V4, 10);
        let mut harness = start_site_from(genesis, receipt_quota, &[]);
        assert_eq!(add_site(&mut harness, other_quota), Committed);
        assert_eq!(exhaust_lifetime_limit(&mut harness), expected_count);
        let other = harness.reader.get_site_quota(SiteId(1)).unwrap();
        assert_eq!(other.lifetime_limit, 200 - expected_count as u64);
        assert!(other.lifetime_limit >= 10 * other_quota);
    }
}

#[test]
fn grant_quota_that_only_retired_receipts_occupied_from_version_4() {
    let mut harness = start_site_from(build_genesis(ProtocolVersion::V4, 10), 5, &[]);
    assert_eq!([(); 10].map(|()| run_harvest(&mut harness)), [5; 10]);
    assert_eq!(add_site(&mut harness, 6), CapacityExceeded);
    assert_eq!(add_site(&mut harness, 1), Committed);
    assert_eq!(exhaust_lifetime_limit(&mut harness), 140);
    assert_eq!(set_quota(&mut harness, 0), Committed);
    assert_eq!(add_site(&mut harness, 9), Committed);
    let usage = harness.reader.list_site_usage();
    let lifetimes = usage.iter().filter(|usage| usage.name == "lifetime_limit");
    let limits = Vec::from_iter(lifetimes.map(|usage| (usage.used, usage.limit)));
    assert_eq!(limits, [(190, 0), (0, 1), (0, 9)]);
}

#[test]
fn grant_no_quota_from_the_reserved_turnovers_of_others_from_version_5() {
    let mut harness = start_site_from(build_genesis(ProtocolVersion::V5, 10), 2, &[]);
    assert_eq!(add_site(&mut harness, 1), Committed);
    let counts = [(); 85].map(|()| run_harvest(&mut harness));
    assert_eq!(counts, [2; 85]);
    assert_eq!(add_site(&mut harness, 3), CapacityExceeded);
    assert_eq!(add_site(&mut harness, 2), Committed);
    let limits = [1, 2].map(|id| {
        harness
            .reader
            .get_site_quota(SiteId(id))
            .unwrap()
            .lifetime_limit
    });
    assert_eq!(limits, [10, 20]);
}

#[test]
fn issue_for_ten_harvests_after_an_upgrade_at_the_lifetime_limit() {
    let mut harness = start_site_from(build_genesis(ProtocolVersion::V3, 5), 5, &[]);
    assert_eq!(exhaust_lifetime_limit(&mut harness), 5);
    harness.activate_version_4();
    harness.write_snapshot();
    for mut harness in [harness.restart(), harness] {
        assert_eq!([(); 10].map(|()| run_harvest(&mut harness)), [5; 10]);
    }
}

#[test]
fn grant_no_quota_from_capacity_that_retired_receipts_occupy() {
    let genesis = build_genesis(ProtocolVersion::V2, 20);
    let mut harness = start_site_from(genesis, 6, &[TONNE]);
    assert_eq!([(); 3].map(|()| run_harvest(&mut harness)), [5, 5, 5]);
    assert_eq!(set_quota(&mut harness, 0), QuotaExceeded);
    assert_eq!(set_quota(&mut harness, 2), Committed);
    assert_eq!(add_site(&mut harness, 5), CapacityExceeded);
    assert_eq!(add_site(&mut harness, 4), Committed);
    assert_eq!(run_harvest(&mut harness), 0);
}

#[test]
fn count_parts_of_version_1_and_no_rejected_ones_also_after_restart() {
    let mut harness = start_site(ProtocolVersion::V1, 25_000, &[32 * TONNE]);
    let split = build_split(&harness, 0, 61, 1);
    let result = harness.submit_operations(1, vec![split.clone(), split.clone()]);
    assert_eq!(result.outcome, ReceiptRetired);
    harness.expect_outcome(1, split, Committed);
    harness.activate_version_2();
    harness.write_snapshot();
    for mut harness in [harness.restart(), harness] {
        assert_eq!(
            split_repeatedly(&mut harness, 62, 1, TONNE - 1),
            (64, QuotaExceeded)
        );
        harness.expect_outcome(1, build_split(&harness, 64, 1, TONNE), Committed);
    }
}

#[test]
fn split_after_one_holder_has_split_many_truckloads() {
    let truckload_count = 12;
    let mut harness = start_site(ProtocolVersion::V4, 1_000, &[15 * TONNE]);
    for serial in 1..=truckload_count {
        let issuance = Issuance {
            holder: AccountId(2),
            quantity: 15 * TONNE,
            ..build_issuance(serial)
        };
        harness.expect_outcome(0, Operation::Issue(Box::new(issuance)), Committed);
    }
    for id in 1..=truckload_count {
        let (rest, _) = split_repeatedly(&mut harness, id, 63, 1);
        split_repeatedly(&mut harness, rest, 1, 1);
    }
    let split = build_split(&harness, 0, 1, 5 * TONNE);
    harness.expect_outcome(1, split, Committed);
}
