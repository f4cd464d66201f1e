//! The totals of the system table. Accounts from 8 on fill it.

use vidalia_governance::Change;
use vidalia_ledger::LedgerError;
use vidalia_types::{Outcome::*, *};

use crate::{blocks::build_test_genesis, deals::build_rotation, harness::*};

/// These accounts have room for 1,024 records each, and together exceed 32 MiB of them.
pub const FLOODING_ACCOUNTS: std::ops::Range<u32> = 8..52;

pub fn create_registry(version: ProtocolVersion, receipt_count: u64) -> Harness {
    let genesis = build_test_genesis(receipt_count, FLOODING_ACCOUNTS.end, 0);
    Harness::from_genesis(genesis.with_protocol_version(version))
}

pub fn draft_reference(harness: &mut Harness, account: u32) -> Deal {
    let reference = Extension::Reference(String::new()).to_operation();
    harness.draft_deal(&[], &[(account, &[reference])])
}

fn count_commits(harness: &mut Harness, requests: &[Vec<u8>]) -> usize {
    let outcomes = harness.execute_block(requests).outcomes;
    let (committed, rejected): (Vec<_>, Vec<_>) =
        (outcomes.into_iter()).partition(|outcome| *outcome == Some(Committed));
    assert!(
        rejected
            .iter()
            .all(|outcome| *outcome == Some(QuotaExceeded))
    );
    committed.len()
}

/// Lets each of `accounts` withdraw `deal_count` invented deals, and returns how many commit.
pub fn withdraw_deals(
    harness: &mut Harness,
    accounts: std::ops::Range<u32>,
    deal_count: usize,
) -> usize {
    let signers = accounts.flat_map(|account| std::iter::repeat_n(account, deal_count));
    let requests = Vec::from_iter(signers.map(|account| {
        let withdrawal = Extension::WithdrawDeal(draft_reference(harness, account));
        harness.build_request(account, vec![withdrawal.to_operation()])
    }));
    count_commits(harness, &requests)
}

#[test]
fn bound_closed_deals_and_leave_each_account_its_reserve_and_its_open_deals() {
    let mut harness = create_registry(ProtocolVersion::V5, 8);
    let withdrawn_sale = harness.lock_sale();
    let count = withdraw_deals(&mut harness, FLOODING_ACCOUNTS, MAX_ACCOUNT_DEALS);
    assert_eq!(count, (32 << 20) / 768 + 4 * FLOODING_ACCOUNTS.len());
    assert_eq!(withdraw_deals(&mut harness, 3..4, 5), 4);
    let reference = draft_reference(&mut harness, 3);
    let signed = harness.sign_deal(&reference, &[3]);
    assert_eq!(harness.submit_deal(&signed), (0, QuotaExceeded));

    assert_eq!(harness.withdraw_deal(&withdrawn_sale, 3), (0, Committed));
    assert_eq!(harness.get_parties(1), (1, None));
    let signed = harness.sign_deal(&withdrawn_sale, &[1, 3]);
    assert_eq!(harness.submit_deal(&signed), (2, VersionConflict));
    let sale = harness.draft_deal(&[1], &[(3, &[]), (1, &[build_transfer(1, 4, 2)])]);
    assert_eq!(harness.lock_deal(&sale, 1), (0, Committed));
    let signed = harness.sign_deal(&sale, &[3]);
    assert_eq!(harness.submit_deal(&signed), (0, Committed));
    harness.expect_outcome(8, build_rotation(create_key(1), None), Committed);

    // The log and a snapshot both lead to the same usage.
    let mut harness = harness.restart_at_checkpoint();
    assert_eq!(withdraw_deals(&mut harness, 3..5, 5), 4);
    harness.write_snapshot();
    let mut harness = harness.restart();
    assert_eq!(withdraw_deals(&mut harness, 3..6, 5), 4);
    harness.now_ms += DAY_MS;
    assert_eq!(withdraw_deals(&mut harness, 3..4, 100), 100);
}

#[test]
fn leave_a_site_its_locks_when_those_of_another_are_at_their_limit() {
    let account_count = u64::from(FLOODING_ACCOUNTS.end);
    let mut harness = create_registry(ProtocolVersion::V5, 500 * account_count);
    let mut lock_count = 0;
    for index in 0..500 {
        let requests = Vec::from_iter(FLOODING_ACCOUNTS.map(|account| {
            let transfer = build_transfer(index * account_count + u64::from(account), 2, 0);
            let deal = harness.draft_deal(&[account], &[(account, &[transfer])]);
            let lock =
                Extension::LockDeal(harness.sign_deal(&deal, &[account]), AccountId(account));
            harness.build_request(account, vec![lock.to_operation()])
        }));
        lock_count += count_commits(&mut harness, &requests);
    }
    assert_eq!(lock_count, ((32 << 20) + (512 << 10)) / (1_536 + 2 * 96));

    let site = SiteDefinition {
        name: "Silo".into(),
        warehouse_key: create_key(1),
        recovery_key: None,
        limits: SiteLimits {
            receipt_quota: 10,
            account_quota: 0,
            capacity_tonnes: 10,
            is_active: true,
        },
    };
    assert_eq!(harness.approve_change(Change::AddSite(site)), Committed);
    let issuance = Issuance {
        site: SiteId(1),
        holder: AccountId(1),
        ..build_issuance(0)
    };
    let issue = Operation::Issue(Box::new(issuance));
    let receipt = harness
        .submit_operations(FLOODING_ACCOUNTS.end, vec![issue])
        .first_receipt;
    harness.write_snapshot();
    for mut harness in [harness.restart(), harness] {
        for (id, expected) in [(1, QuotaExceeded), (receipt.0, Committed)] {
            let sale = harness.draft_deal(&[1], &[(1, &[build_transfer(id, 2, 2)]), (3, &[])]);
            assert_eq!(harness.lock_deal(&sale, 1), (0, expected));
        }
    }
}

#[test]
fn bound_the_delegates_of_all_accounts() {
    const ACCOUNT_COUNT: u32 = 4_400;
    let mut harness = Harness::from_genesis(build_test_genesis(0, ACCOUNT_COUNT, 0));
    let additions = Vec::from_iter((1..=MAX_DELEGATES as u8).map(|seed| {
        let delegate = Delegate {
            key: create_key(seed),
            operations: vec![Permission::Confirm],
            approvals: 1,
            max_daily_grams: None,
            expires_at_ms: None,
        };
        Extension::AddDelegate(delegate).to_operation()
    }));
    let mut account_count = 0;
    // A block checks the keys of 16 such requests.
    for first in (16..ACCOUNT_COUNT).step_by(16) {
        let requests = Vec::from_iter(
            (first..first + 16).map(|id| harness.build_request(id, additions.clone())),
        );
        account_count += count_commits(&mut harness, &requests);
    }
    assert_eq!(account_count, (16 << 20) / (768 + 32 * 160 - 2_048));
    let result = harness.submit_operations(1, additions[..8].to_vec());
    assert_eq!(result.outcome, Committed);
}

#[test]
fn keep_old_views_without_their_tables_once_many_records_are_replaced() {
    let mut harness = create_registry(ProtocolVersion::V5, 8);
    withdraw_deals(&mut harness, FLOODING_ACCOUNTS, 700);
    let (first, key) = (harness.end_period(), SystemKey::Registrar {});
    let end_periods = |harness: &mut Harness| {
        let checkpoints = [(); 8].map(|()| {
            harness.execute_block(&[]);
            harness.end_period()
        });
        checkpoints[0]
    };
    end_periods(&mut harness);
    assert!(harness.reader.prove_system_record(&first, key).is_ok());
    harness.now_ms += DAY_MS;
    end_periods(&mut harness);
    withdraw_deals(&mut harness, FLOODING_ACCOUNTS, 700);
    let later = end_periods(&mut harness);
    let result = harness.reader.prove_system_record(&first, key);
    assert!(matches!(result, Err(LedgerError::ViewUnavailable(_))));
    assert!(harness.reader.prove_system_record(&later, key).is_ok());
    harness.prove_receipt(&first, 0);
}
