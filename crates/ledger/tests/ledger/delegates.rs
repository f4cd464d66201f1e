//! Delegates, consent and the keys of sites, case by case.

use vidalia_governance::Change;
use vidalia_types::{Outcome::*, *};

use crate::{
    blocks::encode_request,
    deals::{build_pledge, build_rotation},
    harness::*,
};

/// Returns a delegate that may transfer and issue alone.
fn build_delegate(seed: u8) -> Delegate {
    Delegate {
        key: create_key(seed),
        operations: vec![Permission::Transfer, Permission::Issue],
        approvals: 1,
        max_daily_grams: None,
        expires_at_ms: None,
    }
}

impl Harness {
    fn add_delegate(&mut self, account: u32, delegate: Delegate) -> Outcome {
        self.submit_extension(account, Extension::AddDelegate(delegate))
            .1
    }

    fn submit_with_key(&mut self, account: u32, seed: u8, operation: Operation) -> Outcome {
        let body = self.build_body(account, vec![operation]);
        let result = self.execute_request(&encode_request(&create_key(seed), &body));
        result.unwrap().outcome
    }
}

#[test]
fn let_a_delegate_sign_only_its_operations_until_it_expires() {
    let mut harness = Harness::new(24);
    let end_ms = harness.now_ms + 1_000;
    let expires_at_ms = Some(end_ms);
    harness.add_delegate(
        1,
        Delegate {
            expires_at_ms,
            ..build_delegate(1)
        },
    );
    for operation in [
        build_pledge(1, 0, 2),
        build_rotation(create_key(1), None),
        Extension::AddDelegate(build_delegate(2)).to_operation(),
        Extension::RemoveDelegate(create_key(1)).to_operation(),
        Extension::SetConsent(Consent::default()).to_operation(),
    ] {
        assert_eq!(harness.submit_with_key(1, 1, operation), WrongKey);
    }
    assert_eq!(
        harness.submit_with_key(2, 1, build_transfer(2, 0, 3)),
        WrongKey
    );
    let sale = harness.draft_deal(&[], &[(2, &[build_transfer(2, 0, 3)]), (1, &[])]);
    let signed = harness.sign_with_keys(&sale, &[(0, derive_key(2)), (1, create_key(1))]);
    assert_eq!(harness.submit_deal(&signed), (3, WrongKey));
    harness.now_ms = end_ms - 1;
    assert_eq!(
        harness.submit_with_key(1, 1, build_transfer(1, 0, 2)),
        Committed
    );
    assert_eq!(
        harness.submit_with_key(1, 1, build_transfer(9, 0, 2)),
        WrongKey
    );
}

#[test]
fn limit_the_mass_of_a_day_over_all_requests() {
    let mut harness = Harness::new(8);
    let max_daily_grams = Some(2_000_000);
    let delegate = Delegate {
        max_daily_grams,
        ..build_delegate(1)
    };
    harness.add_delegate(0, delegate.clone());
    let outcomes = [8, 8, 9, 10].map(|serial| harness.submit_with_key(0, 1, build_issue(serial)));
    assert_eq!(outcomes, [Committed, WrongSerial, Committed, QuotaExceeded]);
    harness.add_delegate(0, delegate);
    harness.now_ms = harness.now_ms.next_multiple_of(DAY_MS) - 1;
    let outcomes = [(); 2].map(|()| harness.submit_with_key(0, 1, build_issue(10)));
    assert_eq!(outcomes, [QuotaExceeded, Committed]);
}

#[test]
fn require_distinct_current_delegates_for_two_approvals() {
    let mut harness = Harness::new(8);
    for seed in 1..=3 {
        harness.add_delegate(
            1,
            Delegate {
                approvals: 2,
                ..build_delegate(seed)
            },
        );
    }
    assert_eq!(
        harness.submit_with_key(1, 1, build_transfer(1, 0, 2)),
        WrongKey
    );
    harness.submit_extension(1, Extension::RemoveDelegate(create_key(3)));
    let deal = harness.draft_deal(&[], &[(1, &[build_transfer(1, 0, 2)])]);
    for (seeds, expected) in [
        ([1, 1], (0, InvalidOperation)),
        ([1, 3], (1, WrongKey)),
        ([1, 2], (0, Committed)),
    ] {
        let signed = harness.sign_with_keys(&deal, &seeds.map(|seed| (0, create_key(seed))));
        assert_eq!(harness.submit_deal(&signed), expected);
    }
}

#[test]
fn leave_a_sponsor_no_delegate_and_no_leg_after_a_change_of_keys() {
    let mut harness = Harness::new(8);
    harness.add_delegate(1, build_delegate(1));
    let deal = harness.draft_deal(&[], &[(1, &[build_transfer(1, 0, 0)])]);
    let signed = harness.sign_with_keys(&deal, &[(0, derive_key(1)), (0, create_key(1))]);
    let late_delegate = Extension::AddDelegate(build_delegate(2)).to_operation();
    let operations = vec![build_rotation(create_key(9), None), late_delegate];
    assert_eq!(harness.submit_operations(1, operations).outcome, Committed);
    let outcomes = [1, 2].map(|seed| harness.submit_with_key(1, seed, build_transfer(1, 0, 0)));
    assert_eq!(outcomes, [WrongKey; 2]);
    assert_eq!(harness.submit_deal(&signed), (1, WrongKey));
    assert_eq!(harness.ledger.get_summary().system.size, 4);
}

#[test]
fn bound_the_delegates_of_an_account_and_refuse_weak_keys() {
    let mut harness = Harness::new(8);
    let key = INHERITED_LOCKS_KEY;
    assert_eq!(
        harness.add_delegate(
            1,
            Delegate {
                key,
                ..build_delegate(0)
            }
        ),
        InvalidKey
    );
    for seed in 0..MAX_DELEGATES as u8 {
        assert_eq!(harness.add_delegate(1, build_delegate(seed)), Committed);
    }
    assert_eq!(harness.add_delegate(1, build_delegate(99)), QuotaExceeded);
    assert_eq!(harness.add_delegate(1, build_delegate(0)), Committed);
}

#[test]
fn count_the_keys_of_delegates_and_legs_against_the_checks_of_a_block() {
    let mut harness = Harness::new(8);
    let (key, recovery_key) = (create_key(1), None);
    let mut operations = vec![Operation::OpenAccount { key, recovery_key }; 199];
    operations.push(build_transfer(1, 0, 2));
    let deal = harness.draft_deal(&[], &[(0, &operations)]);
    let submission = Extension::SubmitDeal(harness.sign_deal(&deal, &[0])).to_operation();
    let additions = vec![Extension::AddDelegate(build_delegate(1)).to_operation(); 199];
    for (operations, outcome) in [(vec![submission], NotHolder), (additions, Committed)] {
        let requests = [(); 4].map(|()| harness.build_request(1, operations.clone()));
        let outcomes = harness.execute_block(&requests).outcomes;
        assert_eq!(
            outcomes,
            [Some(outcome), Some(outcome), Some(outcome), None]
        );
    }
}

#[test]
fn pledge_to_a_consenting_account_only_with_its_leg() {
    let mut harness = Harness::new(8);
    let consent = Consent {
        pledges: true,
        ..Consent::default()
    };
    harness.submit_extension(2, Extension::SetConsent(consent));
    harness.expect_outcome(1, build_pledge(1, 0, 2), UnknownAccount);
    let issuance = Issuance {
        pledgee: Some(AccountId(2)),
        ..build_issuance(8)
    };
    harness.expect_outcome(0, Operation::Issue(issuance.into()), UnknownAccount);
    harness.expect_outcome(3, build_transfer(3, 0, 2), Committed);
    for (confirmer, expected) in [(3, (2, UnknownAccount)), (2, (0, Committed))] {
        let deal = harness.draft_deal(&[], &[(1, &[build_pledge(1, 0, 2)]), (confirmer, &[])]);
        assert_eq!(
            harness.submit_deal(&harness.sign_deal(&deal, &[1, 2, 3])),
            expected
        );
    }
}

#[test]
fn recover_a_warehouse_with_its_recovery_key_or_by_a_quorum() {
    let mut harness = Harness::new(8);
    let site = SiteDefinition {
        name: "Silo".into(),
        warehouse_key: create_key(1),
        recovery_key: Some(create_key(2)),
        limits: SiteLimits {
            receipt_quota: 1,
            account_quota: 1,
            capacity_tonnes: 1,
            is_active: true,
        },
    };
    assert_eq!(decode::<SiteDefinition>(&encode(&site)).unwrap(), site);
    assert_eq!(harness.approve_change(Change::AddSite(site)), Committed);
    let takeover = build_rotation(create_key(3), Some(create_key(3)));
    assert_eq!(harness.submit_with_key(8, 1, takeover.clone()), WrongKey);
    assert_eq!(harness.submit_with_key(8, 2, takeover), Committed);
    harness.add_delegate(8, build_delegate(4));

    let replace_keys = |site, key| Change::SiteKeys {
        site: SiteId(site),
        key,
        recovery_key: None,
    };
    assert_eq!(
        harness.approve_change(replace_keys(2, create_key(5))),
        UnknownSite
    );
    assert_eq!(
        harness.approve_change(replace_keys(1, DERIVED_KEY)),
        InvalidKey
    );
    assert_eq!(
        harness.approve_change(replace_keys(1, create_key(5))),
        Committed
    );
    let account = harness.reader.get_account(AccountId(8)).unwrap();
    assert_eq!((account.key, account.recovery_key), (create_key(5), None));
    assert_eq!(harness.submit_with_key(8, 4, build_issue(0)), WrongKey);
    harness.restart_at_checkpoint();
}
