//! The registrar, case by case. Receipt `i` starts with account `i mod 8`, and account 6 is appointed.

use vidalia_governance::Change;
use vidalia_types::{Outcome::*, RegistrarAction as Action, *};

use crate::{
    deals::{build_pledge, build_release, build_rotation},
    harness::*,
};

const DELAY_MS: u64 = 60_000;
const HELD: (u32, Option<u32>) = (LEDGER_ACCOUNT.0, Some(LEDGER_ACCOUNT.0));

fn build_appointment() -> Appointment {
    let mut keys = Vec::from_iter([1, 2, 3].map(create_key));
    keys.sort();
    Appointment {
        account: AccountId(6),
        keys,
        approvals: 2,
        delay_ms: DELAY_MS,
    }
}

fn build_act(action: Action) -> Operation {
    Extension::Act(Act {
        order: Hash([7; 32]),
        action,
    })
    .to_operation()
}

fn build_ordered_transfer(id: u64, to: u32) -> Action {
    Action::Transfer {
        receipt: ReceiptId(id),
        to: AccountId(to),
    }
}

fn build_lift(id: u64, version: u32) -> Action {
    let id = ReceiptId(id);
    Action::Lift(VersionedReceipt { id, version })
}

fn build_rekey(account: u32) -> Action {
    Action::Rekey {
        account: AccountId(account),
        key: create_key(9),
        recovery_key: None,
    }
}

pub fn start_registry(receipt_count: u64) -> Harness {
    appoint_officers(Harness::new(receipt_count))
}

/// Keys 1, 2 and 4 are officers, and keys 1 to 3 are appointed.
fn appoint_officers(mut harness: Harness) -> Harness {
    assert_eq!(
        harness.approve_change(Change::Registrar(Some(build_appointment()))),
        Committed
    );
    for seed in [1, 2, 4] {
        let addition = Extension::AddDelegate(Delegate {
            key: create_key(seed),
            operations: vec![Permission::Order],
            approvals: 1,
            max_daily_grams: None,
            expires_at_ms: None,
        });
        assert_eq!(harness.submit_extension(6, addition), (0, Committed));
    }
    harness
}

impl Harness {
    fn sign_acts(&mut self, actions: &[Action], keys: &[PublicKey]) -> SignedDeal {
        let deal = self.draft_deal(
            &[],
            &[(6, &Vec::from_iter(actions.iter().copied().map(build_act)))],
        );
        self.sign_with_keys(&deal, &Vec::from_iter(keys.iter().map(|key| (0, *key))))
    }

    pub fn submit_acts(&mut self, actions: &[Action]) -> Outcome {
        let signed = self.sign_acts(actions, &[1, 2].map(create_key));
        self.submit_deal(&signed).1
    }

    fn execute_block_after(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
        self.execute_block(&[]);
    }

    fn get_keys(&self, id: u32) -> (PublicKey, Option<PublicKey>) {
        let account = self.reader.get_account(AccountId(id)).unwrap();
        (account.key, account.recovery_key)
    }
}

#[test]
fn act_only_with_enough_keys_that_are_appointed_and_delegates() {
    let (mut harness, hold) = (start_registry(16), [Action::Hold(ReceiptId(1))]);
    let [first, second, no_delegate, not_appointed] = [1, 2, 3, 4].map(create_key);
    for other in [derive_key(6), no_delegate, not_appointed] {
        let signed = harness.sign_acts(&hold, &[first, other]);
        assert_eq!(harness.submit_deal(&signed), (1, WrongKey));
    }
    harness.expect_outcome(6, build_act(hold[0]), InvalidOperation);
    let mixed = harness.draft_deal(&[], &[(6, &[build_transfer(6, 0, 1), build_act(hold[0])])]);
    assert_eq!(
        harness.submit_deal(&harness.sign_deal(&mixed, &[6])),
        (0, InvalidOperation)
    );
    let signed = harness.sign_acts(&hold, &[first, second]);
    assert_eq!(harness.submit_deal(&signed), (0, Committed));
    assert_eq!(harness.submit_acts(&[build_lift(1, 2)]), Committed);
    assert_eq!(harness.submit_deal(&signed), (0, VersionConflict));
    let other = Appointment {
        account: AccountId(5),
        ..build_appointment()
    };
    for appointment in [Some(other), None] {
        harness.approve_change(Change::Registrar(appointment));
        assert_eq!(harness.submit_acts(&hold), WrongKey);
    }
    assert_eq!(harness.get_parties(1), (1, None));
}

#[test]
fn keep_a_later_hold_despite_a_withheld_lift() {
    let (mut harness, hold) = (start_registry(16), Action::Hold(ReceiptId(1)));
    assert_eq!(harness.submit_acts(&[hold]), Committed);
    let withheld = harness.sign_acts(&[build_lift(1, 2)], &[1, 2].map(create_key));
    for actions in [&[hold][..], &[build_lift(1, 4), hold]] {
        assert_eq!(harness.submit_acts(actions), Committed);
        assert_eq!(harness.submit_deal(&withheld), (2, VersionConflict));
        assert_eq!(harness.get_parties(1), HELD);
    }
}

#[test]
fn refuse_appointments_of_one_key_or_without_a_delay() {
    let build = build_appointment;
    let repeated = Appointment {
        keys: vec![create_key(1); 2],
        ..build()
    };
    let invalid = [1, 4].map(|approvals| Appointment {
        approvals,
        ..build()
    });
    let undelayed = Appointment {
        delay_ms: 0,
        ..build()
    };
    let mut harness = Harness::new(16);
    for appointment in invalid.into_iter().chain([repeated, undelayed]) {
        let (governance, expires_at_ms) = (harness.ledger.get_governance(), harness.now_ms + 1_000);
        let change = Change::Registrar(Some(appointment));
        let proposal =
            vidalia_governance::testing::derive_proposal(&governance, change, expires_at_ms);
        let error = governance
            .check_proposal(harness.now_ms, &proposal)
            .unwrap_err();
        assert!(matches!(
            error,
            vidalia_governance::GovernanceError::Appointment(_)
        ));
    }
    let unknown = Appointment {
        account: AccountId(99),
        ..build()
    };
    assert_eq!(
        harness.approve_change(Change::Registrar(Some(unknown))),
        UnknownAccount
    );
}

#[test]
fn keep_the_pledge_through_a_hold_and_a_delayed_transfer() {
    let mut harness = start_registry(16);
    harness.expect_outcome(1, build_pledge(1, 0, 3), Committed);
    assert_eq!(
        harness.submit_acts(&[Action::Hold(ReceiptId(1))]),
        Committed
    );
    harness.expect_outcome(1, build_transfer(1, 3, 2), NotHolder);
    harness.expect_outcome(3, build_release(1, 3), NotPledgee);
    assert_eq!(harness.submit_acts(&[Action::Void(ReceiptId(1))]), Pledged);
    assert_eq!(
        harness.submit_acts(&[build_ordered_transfer(1, 2)]),
        Committed
    );
    harness.execute_block_after(DELAY_MS - 2);
    assert_eq!(harness.get_parties(1), HELD);
    harness.execute_block_after(0);
    assert_eq!(harness.get_parties(1), (2, Some(3)));
    harness.expect_outcome(3, build_release(1, 8), Committed);
}

#[test]
fn end_a_locked_deal_before_holding_its_receipt() {
    let mut harness = start_registry(16);
    let sale = harness.lock_sale();
    assert_eq!(
        harness.submit_acts(&[Action::Hold(ReceiptId(1)), build_lift(1, 4)]),
        Committed
    );
    assert_eq!(harness.get_parties(1), (1, None));
    assert_eq!(
        harness.submit_deal(&harness.sign_deal(&sale, &[1, 3])),
        (2, VersionConflict)
    );
}

#[test]
fn fail_each_check_of_both_keys_while_a_rekey_is_pending() {
    let mut harness = start_registry(16);
    for account in [0, 6] {
        assert_eq!(
            harness.submit_acts(&[build_rekey(account)]),
            InvalidOperation
        );
    }
    assert_eq!(
        harness.submit_acts(&[build_rekey(1), build_rekey(2)]),
        Committed
    );
    harness.expect_outcome(1, build_rotation(create_key(8), None), Committed);
    assert_eq!(
        harness.get_keys(1),
        (create_key(8), Some(INHERITED_LOCKS_KEY))
    );
    assert_eq!(
        harness.submit_acts(&[Action::CancelRekey(AccountId(2))]),
        Committed
    );
    harness.execute_block_after(DELAY_MS);
    assert_eq!(
        [1, 2].map(|id| harness.get_keys(id)),
        [(create_key(9), None), (derive_key(2), None)]
    );
}

#[test]
fn cancel_pending_acts_at_a_reappointment_and_lift_holds_at_a_dismissal() {
    let mut harness = start_registry(16);
    harness.expect_outcome(1, build_pledge(1, 0, 3), Committed);
    let actions = [
        build_ordered_transfer(1, 6),
        Action::Void(ReceiptId(2)),
        build_rekey(3),
    ];
    assert_eq!(harness.submit_acts(&actions), Committed);
    harness.approve_change(Change::Registrar(Some(build_appointment())));
    harness.execute_block_after(DELAY_MS);
    assert_eq!([1, 2].map(|id| harness.get_parties(id)), [HELD; 2]);
    assert_eq!(harness.get_keys(3), (derive_key(3), None));
    assert_eq!(harness.submit_acts(&actions), Committed);
    harness.approve_change(Change::Registrar(None));
    harness.execute_block_after(DELAY_MS);
    assert_eq!(
        [1, 2].map(|id| harness.get_parties(id)),
        [(1, Some(3)), (2, None)]
    );
    assert_eq!(harness.get_keys(3), (derive_key(3), None));
}

/// Appoints the registrar again, and returns the step and the owner of each derived request.
fn list_cancellations(harness: &mut Harness) -> Vec<(OrderStep, u32)> {
    let outcome = harness.approve_change(Change::Registrar(Some(build_appointment())));
    assert_eq!(outcome, Committed);
    list_last_derived_steps(harness)
}

fn list_last_derived_steps(harness: &Harness) -> Vec<(OrderStep, u32)> {
    let Some(vidalia_storage::Record::Executed(execution)) = harness.records.last() else {
        panic!("expected an execution record");
    };
    let decode_cause = |request: &InnerRequest| {
        let body: RequestBody = decode(&request.body).unwrap();
        match Extension::from_operation(&body.operations[0]) {
            Some(Extension::Derived(Cause::Order(cause))) => (cause.step, cause.owner.0),
            other => panic!("expected the cause of an order, got {other:?}"),
        }
    };
    Vec::from_iter(
        execution
            .details
            .get_inner_requests()
            .iter()
            .map(decode_cause),
    )
}

#[test]
fn derive_a_request_for_each_cancelled_act_from_protocol_version_5() {
    let cancellations = [
        (OrderStep::RekeyCancellation, 3),
        (OrderStep::Hold, 1),
        (OrderStep::Hold, 2),
    ];
    for (version, expected) in [
        (ProtocolVersion::V4, &[][..]),
        (ProtocolVersion::V5, &cancellations),
    ] {
        let genesis = crate::blocks::build_test_genesis(16, 8, 30).with_protocol_version(version);
        let mut harness = appoint_officers(Harness::from_genesis(genesis));
        let actions = [
            build_ordered_transfer(1, 6),
            Action::Void(ReceiptId(2)),
            Action::Hold(ReceiptId(4)),
            build_rekey(3),
        ];
        assert_eq!(harness.submit_acts(&actions), Committed);
        assert_eq!(list_cancellations(&mut harness), expected);
        assert_eq!(list_cancellations(&mut harness), []);
    }
}

#[test]
fn derive_a_request_for_each_of_8000_cancelled_acts() {
    let mut harness = announce_voidings(8_000);
    assert_eq!(list_cancellations(&mut harness).len(), 8_000);
}

#[test]
fn cancel_the_most_acts_and_redo_that_block() {
    let mut harness = announce_voidings(MAX_REGISTRAR_RECORDS as u64);
    harness.write_snapshot();
    let count = list_cancellations(&mut harness).len();
    assert_eq!(count, MAX_REGISTRAR_RECORDS);
    harness.restart_at_checkpoint();
}

#[test]
#[should_panic(expected = "known issue: feeds omit cancellations")]
fn derive_a_request_for_each_act_that_a_full_block_cancels() {
    let mut harness = announce_voidings(8_000);
    let request = harness.build_request(0, vec![build_transfer(0, 0, 1); 255]);
    let requests = vec![request.clone(); limits::MAX_BLOCK_BYTES / (request.len() + 4) - 1];
    let change = Change::Registrar(Some(build_appointment()));
    assert_eq!(harness.approve_change_before(change, &requests), Committed);
    let count = list_last_derived_steps(&harness).len();
    assert!(count >= 5_000, "expected 1 MiB of requests, got {count}");
    assert_eq!(count, 8_000, "known issue: feeds omit cancellations");
}

fn announce_voidings(count: u64) -> Harness {
    let mut harness = start_registry(count);
    for acts in Vec::from_iter((0..count).map(ReceiptId).map(Action::Void)).chunks(254) {
        assert_eq!(harness.submit_acts(acts), Committed);
    }
    harness
}

#[test]
fn bound_the_records_and_the_work_of_one_block() {
    let limit = MAX_REGISTRAR_RECORDS as u64;
    let mut harness = start_registry(limit + 1);
    for holds in Vec::from_iter((0..limit).map(ReceiptId).map(Action::Hold)).chunks(254) {
        assert_eq!(harness.submit_acts(holds), Committed);
    }
    for action in [Action::Hold(ReceiptId(limit)), build_rekey(1)] {
        assert_eq!(harness.submit_acts(&[action]), QuotaExceeded);
    }
    assert_eq!(
        harness.submit_acts(&[Action::Void(ReceiptId(0))]),
        Committed
    );
    harness.approve_change(Change::Registrar(None));
    for _ in 0..limit / 512 {
        assert_eq!(harness.execute_block(&[]).digest.record.results.size, 512);
    }
    assert_eq!(harness.get_parties(limit - 1), (7, None));
}

#[test]
fn act_after_one_officer_has_used_up_the_withdrawals_of_delegates() {
    let mut harness = start_registry(16);
    let requests = Vec::from_iter((0..MAX_ACCOUNT_DEALS).map(|_| {
        let deal = harness.sign_acts(&[Action::Hold(ReceiptId(1))], &[]).deal;
        let body = harness.build_body(6, vec![Extension::WithdrawDeal(deal).to_operation()]);
        crate::blocks::encode_request(&create_key(4), &body)
    }));
    assert!(
        harness
            .execute_block(&requests)
            .outcomes
            .contains(&Some(QuotaExceeded))
    );
    assert_eq!(
        harness.submit_acts(&[Action::Hold(ReceiptId(1))]),
        Committed
    );
}

#[test]
fn cancel_pending_acts_at_a_restart_whose_lost_blocks_may_have_cancelled_them() {
    let mut harness = start_registry(16);
    assert_eq!(
        harness.submit_acts(&[build_ordered_transfer(1, 2), build_rekey(3)]),
        Committed
    );
    let first = Period::from_timestamp(harness.now_ms).get_next();
    harness.now_ms += 2 * DELAY_MS;
    harness.declare_restart(first..Period::from_timestamp(harness.now_ms));
    assert_eq!(
        (harness.get_parties(1), harness.get_keys(3)),
        (HELD, (derive_key(3), None))
    );
}
