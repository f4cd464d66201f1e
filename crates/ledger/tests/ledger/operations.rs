//! Scenarios for rules whose edges random requests rarely reach.

use vidalia_governance::Change;
use vidalia_types::{Outcome::*, *};

use crate::{blocks::encode_request, harness::*};

const SMALL_LIMITS: SiteLimits = SiteLimits {
    receipt_quota: 3,
    account_quota: 1,
    capacity_tonnes: 1,
    is_active: true,
};

fn define_site(limits: SiteLimits) -> Change {
    Change::AddSite(SiteDefinition {
        name: "Silo".into(),
        warehouse_key: create_key(1),
        recovery_key: None,
        limits,
    })
}

#[test]
fn report_ownership_errors_before_version_conflicts() {
    let mut harness = Harness::new(8);
    let (stale, to) = (name_receipt(1, 7), AccountId(3));
    harness.expect_outcome(2, build_transfer(1, 7, 3), NotHolder);
    harness.expect_outcome(1, build_transfer(1, 7, 3), VersionConflict);
    harness.expect_outcome(1, Operation::Release { receipt: stale }, NotPledgee);
    harness.expect_outcome(
        1,
        Operation::Pledge {
            receipt: name_receipt(1, 0),
            to,
        },
        Committed,
    );
    harness.expect_outcome(1, build_transfer(1, 0, 2), Pledged);
    harness.expect_outcome(1, Operation::Enforce { receipt: stale }, NotPledgee);
    harness.expect_outcome(3, Operation::Enforce { receipt: stale }, VersionConflict);
    harness.expect_outcome(
        3,
        Operation::Enforce {
            receipt: name_receipt(1, 1),
        },
        Committed,
    );
    let receipt = harness.get_receipt(1);
    assert_eq!(
        (receipt.holder, receipt.pledgee, receipt.version),
        (to, None, 2)
    );
}

#[test]
fn roll_back_every_table_when_the_last_operation_fails() {
    let mut harness = Harness::new(8);
    let before = *harness.ledger.get_summary();
    let mut operations = vec![
        build_issue(8),
        Operation::Split {
            receipt: name_receipt(8, 0),
            quantities: vec![1, 999_999],
        },
        Operation::OpenAccount {
            key: create_key(1),
            recovery_key: None,
        },
        build_transfer(9, 0, 8),
        Operation::Cancel {
            receipt: name_receipt(0, 0),
        },
        Operation::RotateKey {
            key: create_key(2),
            recovery_key: None,
        },
        build_transfer(1, 0, 2),
    ];
    let result = harness.submit_operations(0, operations.clone());
    assert_eq!(
        (result.outcome, result.operation_index, result.first_receipt),
        (NotHolder, 6, ReceiptId(0))
    );
    let get_heads = |summary: &StateSummary| {
        [
            summary.receipts,
            summary.terms,
            summary.accounts,
            summary.sites,
        ]
    };
    assert_eq!(get_heads(harness.ledger.get_summary()), get_heads(&before));

    operations.pop();
    let result = harness.submit_operations(0, operations);
    assert_eq!(
        (result.outcome, result.first_receipt, result.first_account),
        (Committed, ReceiptId(8), AccountId(8))
    );
    assert_eq!(harness.get_receipt(9).holder, AccountId(8));
}

#[test]
fn limit_the_number_of_operations() {
    let mut harness = Harness::new(8);
    let build_transfers = |count| {
        (0..count)
            .map(|version| build_transfer(1, version, 1))
            .collect()
    };
    let rotation = Operation::RotateKey {
        key: create_key(2),
        recovery_key: None,
    };
    for operations in [build_transfers(0), build_transfers(256), vec![rotation; 2]] {
        assert_eq!(
            harness.submit_operations(1, operations).outcome,
            InvalidOperation
        );
    }
    assert_eq!(
        harness.submit_operations(1, build_transfers(255)).outcome,
        Committed
    );
}

#[test]
fn let_the_recovery_key_only_rotate_and_only_it_replace_itself() {
    let mut harness = Harness::new(8);
    let build_rotation = |key, recovery_key: Option<u8>| Operation::RotateKey {
        key: create_key(key),
        recovery_key: recovery_key.map(create_key),
    };
    harness.expect_outcome(1, build_rotation(1, Some(9)), Committed);
    harness.expect_outcome(1, build_rotation(2, None), WrongKey);
    harness.expect_outcome(1, build_rotation(2, Some(9)), Committed);
    for (key, operation, expected) in [
        (derive_key(1), build_transfer(1, 0, 2), WrongKey),
        (create_key(9), build_transfer(1, 0, 2), WrongKey),
        (create_key(9), build_rotation(3, None), Committed),
        (create_key(2), build_transfer(1, 0, 2), WrongKey),
        (create_key(3), build_transfer(1, 0, 2), Committed),
    ] {
        let request = encode_request(&key, &harness.build_body(1, vec![operation]));
        assert_eq!(harness.execute_request(&request).unwrap().outcome, expected);
    }
}

#[test]
fn enforce_the_quotas_and_the_exact_capacity_of_a_site() {
    let mut harness = Harness::new(0);
    assert_eq!(harness.approve_change(define_site(SMALL_LIMITS)), Committed);
    let (site, holder) = (SiteId(1), AccountId(8));
    let build_issue = |serial, quantity, unit| {
        Operation::Issue(Box::new(Issuance {
            site,
            holder,
            quantity,
            unit,
            ..build_issuance(serial)
        }))
    };
    // 2,204.62 lb are 999,998.8 g.
    harness.expect_outcome(
        8,
        build_issue(0, 220_463, Unit::Centipound),
        CapacityExceeded,
    );
    harness.expect_outcome(8, build_issue(0, 220_462, Unit::Centipound), Committed);
    harness.expect_outcome(8, build_issue(1, 2, Unit::Gram), CapacityExceeded);
    harness.expect_outcome(8, build_issue(1, 1, Unit::Gram), Committed);
    let split = Operation::Split {
        receipt: name_receipt(0, 0),
        quantities: vec![220_461, 1],
    };
    harness.expect_outcome(8, split, QuotaExceeded);
    harness.expect_outcome(
        8,
        Operation::Cancel {
            receipt: name_receipt(0, 0),
        },
        Committed,
    );
    harness.expect_outcome(8, build_issue(2, 999_997, Unit::Gram), Committed);
    harness.expect_outcome(8, build_issue(3, 1, Unit::Gram), Committed);
    harness.expect_outcome(8, build_issue(4, 1, Unit::Gram), QuotaExceeded);
    let total = OutstandingTotal {
        commodity: CommodityId(9),
        unit: Unit::Gram,
        quantity: 999_999,
    };
    assert_eq!(harness.reader.get_site(site).unwrap().totals, [total]);

    let open_account = Operation::OpenAccount {
        key: create_key(2),
        recovery_key: None,
    };
    harness.expect_outcome(8, open_account.clone(), Committed);
    harness.expect_outcome(8, open_account, QuotaExceeded);
}

#[test]
fn limit_the_number_of_totals_of_a_site() {
    let mut harness = Harness::new(0);
    for (commodity, expected) in (0..256)
        .map(|commodity| (commodity, Committed))
        .chain([(256, QuotaExceeded)])
    {
        let issuance = Issuance {
            commodity: CommodityId(commodity),
            ..build_issuance(commodity.into())
        };
        harness.expect_outcome(0, Operation::Issue(Box::new(issuance)), expected);
    }
}

#[test]
fn keep_the_quotas_of_all_sites_within_the_registry_capacity() {
    let mut harness = Harness::new(8);
    let current = harness.reader.get_site(SiteId(0)).unwrap().limits;
    let free_count = harness.disk.genesis.parameters.receipt_capacity - current.receipt_quota;
    let set_limits = |site, limits| Change::SiteLimits {
        site: SiteId(site),
        limits,
    };
    for (change, expected) in [
        (
            define_site(SiteLimits {
                receipt_quota: free_count + 1,
                ..SMALL_LIMITS
            }),
            CapacityExceeded,
        ),
        (
            define_site(SiteLimits {
                account_quota: u32::MAX,
                ..SMALL_LIMITS
            }),
            CapacityExceeded,
        ),
        (set_limits(1, SMALL_LIMITS), UnknownSite),
        (
            define_site(SiteLimits {
                receipt_quota: free_count,
                ..SMALL_LIMITS
            }),
            Committed,
        ),
        (
            set_limits(
                0,
                SiteLimits {
                    receipt_quota: current.receipt_quota + 1,
                    ..current
                },
            ),
            CapacityExceeded,
        ),
        (
            set_limits(
                0,
                SiteLimits {
                    receipt_quota: 7,
                    ..current
                },
            ),
            QuotaExceeded,
        ),
        (
            set_limits(
                0,
                SiteLimits {
                    is_active: false,
                    ..current
                },
            ),
            Committed,
        ),
    ] {
        assert_eq!(harness.approve_change(change), expected);
    }
    harness.expect_outcome(0, build_issue(8), SiteInactive);
    harness.expect_outcome(1, build_transfer(1, 0, 2), Committed);
}

#[test]
fn give_an_operator_no_power_over_receipts() {
    let mut harness = Harness::new(8);
    let key = harness.disk.genesis.operators[0].identity_key;
    let mut body = harness.build_body(0, vec![build_transfer(0, 0, 1)]);
    let as_account = encode_request(&key, &body);
    body.signer = Signer::Operator(OperatorId(0));
    let outcomes = harness
        .execute_block(&[as_account, encode_request(&key, &body)])
        .outcomes;
    assert_eq!(outcomes, [Some(WrongKey), Some(InvalidOperation)]);
    harness.expect_outcome(
        0,
        Operation::Governance(ByteString::default()),
        InvalidOperation,
    );
}
