//! Deals and locks, case by case. Receipt `i` starts with account `i mod 8`.

use vidalia_types::{Outcome::*, *};

use crate::{
    blocks::{build_test_genesis, encode_request},
    deal_workload::build_leg_signature,
    harness::*,
};

const HOUR_MS: u64 = 3_600_000;

pub fn build_pledge(id: u64, version: u32, to: u32) -> Operation {
    let (receipt, to) = (name_receipt(id, version), AccountId(to));
    Operation::Pledge { receipt, to }
}

pub fn build_release(id: u64, version: u32) -> Operation {
    let receipt = name_receipt(id, version);
    Operation::Release { receipt }
}

pub fn build_rotation(key: PublicKey, recovery_key: Option<PublicKey>) -> Operation {
    Operation::RotateKey { key, recovery_key }
}

impl Harness {
    /// Returns a deal that is valid for an hour.
    pub fn draft_deal(&mut self, lockers: &[u32], legs: &[(u32, &[Operation])]) -> Deal {
        self.nonce += 1;
        Deal {
            valid_from_ms: self.now_ms,
            deadline_ms: self.now_ms + HOUR_MS,
            nonce: self.nonce,
            locking_accounts: Vec::from_iter(lockers.iter().copied().map(AccountId)),
            legs: Vec::from_iter(legs.iter().map(|(account, operations)| Leg {
                account: AccountId(*account),
                operations: operations.to_vec(),
            })),
        }
    }

    /// Signs the legs at the indexes of `keys`, which ascend.
    pub fn sign_with_keys(&self, deal: &Deal, keys: &[(usize, PublicKey)]) -> SignedDeal {
        let registry_id = self.ledger.get_summary().registry_id;
        let sign = |(index, key): &(_, _)| build_leg_signature(&registry_id, deal, *index, *key);
        let mut signatures = Vec::from_iter(keys.iter().map(sign));
        signatures.sort_by_key(|entry| (entry.leg_index, entry.key));
        let deal = deal.clone();
        SignedDeal { signatures, deal }
    }

    /// Signs the legs of `signers` with their current keys.
    pub fn sign_deal(&self, deal: &Deal, signers: &[u32]) -> SignedDeal {
        let legs = deal.legs.iter().enumerate();
        let legs = legs.filter(|(_, leg)| signers.contains(&leg.account.0));
        let keys =
            legs.map(|(index, leg)| (index, self.reader.get_account(leg.account).unwrap().key));
        self.sign_with_keys(deal, &Vec::from_iter(keys))
    }

    /// Returns the `operation_index` and the outcome.
    pub fn submit_extension(&mut self, signer: u32, extension: Extension) -> (u8, Outcome) {
        let result = self.submit_operations(signer, vec![extension.to_operation()]);
        (result.operation_index, result.outcome)
    }

    pub fn submit_deal(&mut self, signed: &SignedDeal) -> (u8, Outcome) {
        self.submit_extension(7, Extension::SubmitDeal(signed.clone()))
    }

    pub fn lock_deal(&mut self, deal: &Deal, account: u32) -> (u8, Outcome) {
        let lock = Extension::LockDeal(self.sign_deal(deal, &[account]), AccountId(account));
        self.submit_extension(account, lock)
    }

    pub fn withdraw_deal(&mut self, deal: &Deal, account: u32) -> (u8, Outcome) {
        self.submit_extension(account, Extension::WithdrawDeal(deal.clone()))
    }

    pub fn add_confirming_delegate(&mut self, account: u32, key: PublicKey, approvals: u8) {
        let addition = Extension::AddDelegate(Delegate {
            key,
            operations: vec![Permission::Confirm],
            approvals,
            max_daily_grams: Some(0),
            expires_at_ms: None,
        });
        assert_eq!(self.submit_extension(account, addition), (0, Committed));
    }

    pub fn get_parties(&self, id: u64) -> (u32, Option<u32>) {
        let receipt = self.get_receipt(id);
        (receipt.holder.0, receipt.pledgee.map(|pledgee| pledgee.0))
    }

    pub fn draft_swap(&mut self) -> Deal {
        let (first, second) = ([build_transfer(1, 0, 2)], [build_transfer(2, 0, 1)]);
        self.draft_deal(&[], &[(1, &first), (2, &second)])
    }

    /// Account 1 sells receipt 1 to account 2, and account 3 confirms.
    pub fn lock_sale(&mut self) -> Deal {
        let deal = self.draft_deal(&[1], &[(1, &[build_transfer(1, 2, 2)]), (3, &[])]);
        assert_eq!(self.lock_deal(&deal, 1), (0, Committed));
        deal
    }

    /// Returns a deal that uses no version, so that only its record prevents a repetition.
    fn draft_opening(&mut self) -> Deal {
        let (key, recovery_key) = (create_key(1), None);
        self.draft_deal(&[], &[(0, &[Operation::OpenAccount { key, recovery_key }])])
    }

    /// Executes a restart block at `now_ms` that excludes `periods`.
    pub fn declare_restart(&mut self, periods: std::ops::Range<Period>) {
        let position = self.ledger.get_position();
        let document = RestartDocument {
            number: 1,
            base_height: position.height,
            timestamp_ms: self.now_ms,
            excluded_periods: periods,
            ..RestartDocument::default()
        };
        let block = document.build_block();
        (self
            .ledger
            .execute_block(&block, document.compute_hash(), &[]))
        .unwrap();
    }
}

#[test]
fn give_legs_an_outcome_only_when_the_whole_deal_commits() {
    let mut harness = Harness::new(8);
    let deal = harness.draft_swap();
    let signed = harness.sign_deal(&deal, &[1, 2]);
    let registry_id = harness.ledger.get_summary().registry_id;
    let ids = signed.signatures.iter().map(|entry| entry.request_id);
    let ids = Vec::from_iter(ids.chain([deal.compute_id().compute_commit_id(&registry_id)]));
    assert_eq!(
        harness.submit_deal(&harness.sign_deal(&deal, &[1])),
        (3, WrongKey)
    );
    let alone = encode_request(
        &derive_key(1),
        &deal.legs[0].build_body(deal.compute_id(), 0),
    );
    harness.now_ms = deal.deadline_ms - 1_000;
    assert_eq!(harness.execute_request(&alone), None);
    assert!(
        ids.iter()
            .all(|id| harness.reader.find_result_height(id).is_none())
    );
    assert_eq!(harness.get_parties(1), (1, None));

    assert_eq!(harness.submit_deal(&signed), (0, Committed));
    assert_eq!(
        [1, 2].map(|id| harness.get_parties(id)),
        [(2, None), (1, None)]
    );
    assert_eq!(harness.find_result(&alone).unwrap().outcome, Committed);
    assert!(ids.iter().all(|id| harness.reader.has_committed(id)));
    assert_eq!(harness.withdraw_deal(&deal, 1), (0, VersionConflict));
}

#[test]
fn refuse_a_signature_in_another_deal_or_on_another_leg() {
    let mut harness = Harness::new(8);
    let swap = harness.draft_swap();
    let mut gift = harness.sign_deal(&swap, &[1]);
    gift.deal.legs.pop();
    assert_eq!(harness.submit_deal(&gift), (1, WrongKey));
    let confirmed = harness.draft_deal(&[], &[(1, &[build_transfer(1, 0, 2)]), (3, &[]), (3, &[])]);
    let mut signed = harness.sign_deal(&confirmed, &[1, 3]);
    signed.signatures[2].request_id = signed.signatures[1].request_id;
    assert_eq!(harness.submit_deal(&signed), (4, WrongKey));
}

#[test]
fn never_apply_a_committed_withdrawn_or_expired_deal() {
    let mut harness = Harness::new(8);
    let deals = [(); 3].map(|()| harness.draft_opening());
    let [committed, withdrawn, expired] =
        deals.each_ref().map(|deal| harness.sign_deal(deal, &[0]));
    assert_eq!(harness.submit_deal(&committed), (0, Committed));
    assert_eq!(harness.withdraw_deal(&withdrawn.deal, 0), (0, Committed));
    harness.now_ms = expired.deal.deadline_ms - 10_000;
    harness.execute_block(&[]);
    harness.write_snapshot();
    let mut harness = harness.restart();
    assert_eq!(harness.submit_deal(&committed), (0, VersionConflict));
    assert_eq!(harness.submit_deal(&withdrawn), (1, VersionConflict));
    harness.now_ms = expired.deal.deadline_ms;
    for signed in [&expired, &committed, &withdrawn] {
        assert_eq!(harness.submit_deal(signed), (0, VersionConflict));
    }
    let summary = harness.ledger.get_summary();
    assert_eq!((summary.accounts.size, summary.system.size), (9, 4));
}

#[test]
fn void_deals_that_may_have_ended_in_lost_blocks() {
    let mut harness = Harness::new(8);
    let (sale, opening) = (harness.lock_sale(), harness.draft_opening());
    let period = Period::from_timestamp(harness.now_ms);
    harness.now_ms += 10_000;
    let mut later = harness.draft_opening();
    later.valid_from_ms += 2_000;
    harness.declare_restart(period..Period(period.0 + 10));
    assert_eq!(harness.get_parties(1), (1, None));
    harness.now_ms += 100_000;
    for deal in [&sale, &opening, &later] {
        assert_eq!(
            harness.submit_deal(&harness.sign_deal(deal, &[0, 3])),
            (0, VersionConflict)
        );
    }
    let deal = harness.draft_opening();
    assert_eq!(
        harness.submit_deal(&harness.sign_deal(&deal, &[0])),
        (0, Committed)
    );
}

#[test]
fn keep_a_deal_committed_after_a_reset_of_block_time() {
    let mut harness = Harness::new(8);
    let deal = harness.draft_opening();
    let (signed, true_ms) = (harness.sign_deal(&deal, &[0]), harness.now_ms + 10_000);
    assert_eq!(harness.submit_deal(&signed), (0, Committed));
    // This block removes the record.
    harness.now_ms += 100 * HOUR_MS;
    harness.execute_block(&[]);
    let period = Period::from_timestamp(harness.now_ms);
    harness.now_ms = true_ms;
    harness.declare_restart(Period(period.0 - 150)..period.get_next());
    assert_eq!(harness.submit_deal(&signed), (0, VersionConflict));
}

#[test]
fn let_nothing_that_a_locked_seller_does_stop_the_sale() {
    let mut harness = Harness::new(8);
    let deal = harness.lock_sale();
    assert_eq!(harness.get_parties(1), (1, Some(LEDGER_ACCOUNT.0)));
    harness.expect_outcome(1, build_transfer(1, 1, 4), Pledged);
    harness.expect_outcome(1, build_release(1, 1), NotPledgee);
    assert_eq!(harness.withdraw_deal(&deal, 1), (1, Pledged));
    assert_eq!(harness.withdraw_deal(&deal, 4), (0, InvalidOperation));
    let body = harness.build_body(LEDGER_ACCOUNT.0, vec![build_release(1, 1)]);
    let result = harness.execute_request(&encode_request(&DERIVED_KEY, &body));
    assert_eq!(result.unwrap().outcome, WrongKey);
    harness.expect_outcome(1, build_rotation(create_key(1), None), Committed);
    let consent = Consent {
        transfers: true,
        ..Consent::default()
    };
    harness.submit_extension(2, Extension::SetConsent(consent));

    assert_eq!(
        harness.submit_deal(&harness.sign_deal(&deal, &[])),
        (3, WrongKey)
    );
    assert_eq!(
        harness.submit_deal(&harness.sign_deal(&deal, &[3])),
        (0, Committed)
    );
    assert_eq!(harness.get_parties(1), (2, None));
}

#[test]
fn lock_only_a_deal_that_lacks_nothing_but_signatures() {
    let mut harness = Harness::new(8);
    let transfers = [build_transfer(1, 2, 2), build_transfer(4, 0, 2)];
    let deal = harness.draft_deal(&[1], &[(1, &transfers[..1]), (5, &transfers[1..])]);
    assert_eq!(harness.lock_deal(&deal, 1), (4, NotHolder));
    let (receipt, quantities) = (
        name_receipt(1, 2),
        vec![1, harness.get_receipt(1).quantity - 1],
    );
    let deal = harness.draft_deal(
        &[1],
        &[(
            1,
            &[Operation::Split {
                receipt,
                quantities,
            }],
        )],
    );
    assert_eq!(harness.lock_deal(&deal, 1), (2, InvalidOperation));
    assert_eq!(harness.get_receipt(1).version, 0);
}

#[test]
fn free_receipts_at_the_deadline_and_when_another_party_withdraws() {
    for is_withdrawn in [false, true] {
        let mut harness = Harness::new(8);
        let deal = harness.lock_sale();
        harness.now_ms = deal.deadline_ms - 1;
        match is_withdrawn {
            true => assert_eq!(harness.withdraw_deal(&deal, 3), (0, Committed)),
            false => {
                harness.execute_block(&[]);
                assert_eq!(harness.get_parties(1), (1, Some(LEDGER_ACCOUNT.0)));
                assert_eq!(harness.execute_block(&[]).digest.record.results.size, 1);
            }
        }
        assert_eq!(harness.get_parties(1), (1, None));
        assert_eq!(
            harness.submit_deal(&harness.sign_deal(&deal, &[1, 3])).1,
            VersionConflict
        );
    }
}

#[test]
fn show_no_true_pair_of_keys_while_a_former_owner_has_a_lock() {
    let mut harness = Harness::new(8);
    harness.expect_outcome(1, build_pledge(1, 0, 2), Committed);
    let deal = harness.draft_deal(&[2], &[(2, &[build_release(1, 1)]), (3, &[])]);
    assert_eq!(harness.lock_deal(&deal, 2), (0, Committed));
    harness.expect_outcome(2, build_release(1, 1), Pledged);
    let [key, recovery_key, next_key] = [1, 2, 3].map(create_key);
    harness.expect_outcome(2, build_rotation(key, Some(recovery_key)), Committed);
    let get_keys = |harness: &Harness| {
        let account = harness.reader.get_account(AccountId(2)).unwrap();
        (account.key, account.recovery_key)
    };
    assert_eq!(get_keys(&harness), (key, Some(INHERITED_LOCKS_KEY)));
    for (signing_key, expected) in [(INHERITED_LOCKS_KEY, WrongKey), (recovery_key, Committed)] {
        let body = harness.build_body(2, vec![build_rotation(next_key, Some(recovery_key))]);
        let result = harness.execute_request(&encode_request(&signing_key, &body));
        assert_eq!(result.unwrap().outcome, expected);
    }
    assert_eq!(get_keys(&harness), (next_key, Some(INHERITED_LOCKS_KEY)));
    harness.now_ms = deal.deadline_ms;
    harness.execute_block(&[]);
    assert_eq!(get_keys(&harness), (next_key, Some(recovery_key)));
    harness.expect_outcome(2, build_release(1, 1), Committed);
}

#[test]
fn keep_chosen_parts_pledged_in_a_partial_release() {
    let mut harness = Harness::new(8);
    harness.expect_outcome(1, build_pledge(1, 0, 2), Committed);
    let (receipt, quantities) = (
        name_receipt(1, 2),
        vec![9, harness.get_receipt(1).quantity - 9],
    );
    let pledge = Extension::PledgePart {
        index: 1,
        to: AccountId(2),
    };
    let split = [
        Operation::Split {
            receipt,
            quantities,
        },
        pledge.to_operation(),
    ];
    let deal = harness.draft_deal(&[], &[(2, &[build_release(1, 1)]), (1, &split)]);
    assert_eq!(
        harness.submit_deal(&harness.sign_deal(&deal, &[1, 2])),
        (0, Committed)
    );
    assert_eq!(
        [8, 9].map(|id| harness.get_parties(id)),
        [(1, None), (1, Some(2))]
    );
}

#[test]
fn bound_the_locks_and_the_withdrawals_of_each_account() {
    let mut harness = Harness::new(8);
    for is_lock in [true, false] {
        let requests = Vec::from_iter((0..=MAX_ACCOUNT_DEALS).map(|_| {
            let deal = harness.draft_deal(&[1], &[(1, &[]), (2, &[build_transfer(2, 0, 3)])]);
            let extension = match is_lock {
                true => Extension::LockDeal(harness.sign_deal(&deal, &[1]), AccountId(1)),
                false => Extension::WithdrawDeal(deal),
            };
            harness.build_request(1, vec![extension.to_operation()])
        }));
        let mut outcomes = harness.execute_block(&requests).outcomes;
        assert_eq!(outcomes.pop(), Some(Some(QuotaExceeded)));
        assert_eq!(outcomes, [Some(Committed); MAX_ACCOUNT_DEALS]);
    }
    harness.now_ms += HOUR_MS;
    harness.execute_block(&[]);
    assert_eq!(harness.ledger.get_summary().system.size, 4);
}

#[test]
fn keep_locks_against_one_of_several_approvers() {
    let (mut harness, key) = (Harness::new(8), create_key(1));
    let withdraw_as_delegate = |harness: &mut Harness, deal: &Deal| {
        let withdrawal = Extension::WithdrawDeal(deal.clone()).to_operation();
        let request = encode_request(&key, &harness.build_body(3, vec![withdrawal]));
        harness.execute_request(&request).unwrap().outcome
    };
    harness.add_confirming_delegate(3, key, 2);
    let sale = harness.lock_sale();
    assert_eq!(withdraw_as_delegate(&mut harness, &sale), WrongKey);
    assert_eq!(harness.get_parties(1), (1, Some(LEDGER_ACCOUNT.0)));
    let unlocked = harness.draft_deal(&[], &[(2, &[build_transfer(2, 0, 1)]), (3, &[])]);
    assert_eq!(withdraw_as_delegate(&mut harness, &unlocked), Committed);
    harness.add_confirming_delegate(3, key, 1);
    assert_eq!(withdraw_as_delegate(&mut harness, &sale), Committed);
}

#[test]
fn reserve_withdrawals_for_the_key_of_the_account() {
    let (mut harness, key) = (Harness::new(8), create_key(1));
    harness.add_confirming_delegate(1, key, 1);
    let reference = [Extension::Reference(String::new()).to_operation()];
    for is_withdrawal in [true, false] {
        let requests = Vec::from_iter((0..MAX_ACCOUNT_DEALS).map(|_| {
            let deal = harness.draft_deal(&[], &[(1, &reference)]);
            let extension = match is_withdrawal {
                true => Extension::WithdrawDeal(deal),
                false => Extension::SubmitDeal(harness.sign_with_keys(&deal, &[(0, key)])),
            };
            encode_request(&key, &harness.build_body(1, vec![extension.to_operation()]))
        }));
        let outcomes = harness.execute_block(&requests).outcomes;
        let swap = harness.draft_swap();
        assert_eq!(harness.withdraw_deal(&swap, 1), (0, Committed));
        let expected = [[Some(Committed); 512], [Some(QuotaExceeded); 512]].concat();
        assert_eq!(outcomes, expected);
        harness.now_ms += HOUR_MS;
        harness.execute_block(&[]);
    }
}

#[test]
fn reserve_locks_for_the_key_of_the_account_from_protocol_version_5() {
    for (version, lock_count, expected) in [
        (ProtocolVersion::V4, 1_024, (1, QuotaExceeded)),
        (ProtocolVersion::V5, 512, (0, Committed)),
    ] {
        let genesis = build_test_genesis(8, 8, 30).with_protocol_version(version);
        let (mut harness, key) = (Harness::from_genesis(genesis), create_key(1));
        harness.add_confirming_delegate(1, key, 1);
        let reference = [Extension::Reference(String::new()).to_operation()];
        let requests = Vec::from_iter((0..MAX_ACCOUNT_DEALS).map(|_| {
            let deal = harness.draft_deal(&[1], &[(1, &reference)]);
            let lock =
                Extension::LockDeal(harness.sign_with_keys(&deal, &[(0, key)]), AccountId(1));
            encode_request(&key, &harness.build_body(1, vec![lock.to_operation()]))
        }));
        let outcomes = harness.execute_block(&requests).outcomes;
        let mut expected_outcomes = vec![Some(Committed); lock_count];
        expected_outcomes.resize(MAX_ACCOUNT_DEALS, Some(QuotaExceeded));
        assert!(outcomes == expected_outcomes, "version {version}");
        let sale = harness.draft_deal(&[1], &[(1, &[build_transfer(1, 2, 2)]), (3, &[])]);
        assert_eq!(harness.lock_deal(&sale, 1), expected);
    }
}

#[test]
fn show_no_true_pair_of_keys_while_a_former_owner_occupies_the_withdrawals() {
    for (count, expected) in [(256, None), (257, Some(INHERITED_LOCKS_KEY))] {
        let mut harness = Harness::new(8);
        let requests = Vec::from_iter((0..count).map(|index| {
            let mut deal = harness.draft_swap();
            deal.deadline_ms += u64::from(index > 0) * HOUR_MS;
            harness.build_request(1, vec![Extension::WithdrawDeal(deal).to_operation()])
        }));
        harness.execute_block(&requests);
        harness.expect_outcome(1, build_rotation(create_key(1), None), Committed);
        let get_recovery_key = |harness: &Harness| {
            let account = harness.reader.get_account(AccountId(1));
            account.unwrap().recovery_key
        };
        assert_eq!(get_recovery_key(&harness), expected);
        harness.now_ms += HOUR_MS;
        harness.execute_block(&[]);
        assert_eq!(get_recovery_key(&harness), None);
    }
}

#[test]
fn keep_the_inner_requests_of_a_block_within_1_mib() {
    let mut harness = Harness::new(8);
    let requests = Vec::from_iter((0..40).map(|version| {
        let mut operations = vec![Extension::Reference("x".repeat(128)).to_operation(); 253];
        operations.push(build_transfer(1, version, 1));
        let deal = harness.draft_deal(&[], &[(1, &operations)]);
        let submission = Extension::SubmitDeal(harness.sign_deal(&deal, &[1]));
        harness.build_request(1, vec![submission.to_operation()])
    }));
    let record = harness.execute_block(&requests);
    let byte_count = encode(record.details.get_inner_requests()).len();
    assert!((1_000_000..=1 << 20).contains(&byte_count), "{byte_count}");
    assert_eq!(
        record.outcomes[28..30],
        [Some(Committed), Some(QuotaExceeded)]
    );
}

#[test]
#[should_panic(expected = "known issue: others can fill the inner requests of a block")]
fn commit_a_locked_deal_after_others_have_filled_the_inner_requests() {
    let mut harness = Harness::new(8);
    let sale = harness.lock_sale();
    let mut requests = Vec::from_iter((0..4_000).map(|version| {
        let deal = harness.draft_deal(&[], &[(4, &[build_transfer(4, version, 4)]), (5, &[])]);
        let submission = Extension::SubmitDeal(harness.sign_deal(&deal, &[4, 5]));
        harness.build_request(4, vec![submission.to_operation()])
    }));
    let submission = Extension::SubmitDeal(harness.sign_deal(&sale, &[3]));
    requests.push(harness.build_request(3, vec![submission.to_operation()]));
    let outcomes = harness.execute_block(&requests).outcomes;
    assert_eq!(outcomes[0], Some(Committed));
    assert!(
        outcomes.last() != Some(&Some(QuotaExceeded)),
        "known issue: others can fill the inner requests of a block"
    );
    assert_eq!(outcomes.last(), Some(&Some(Committed)));
}

#[test]
fn give_no_role_to_the_key_of_an_expired_delegate() {
    let (mut harness, key) = (Harness::new(8), create_key(1));
    let addition = Extension::AddDelegate(Delegate {
        key,
        operations: vec![Permission::Confirm],
        approvals: 1,
        max_daily_grams: None,
        expires_at_ms: Some(harness.now_ms + 1),
    });
    assert_eq!(harness.submit_extension(1, addition), (0, Committed));
    let has_role = |harness: &Harness| harness.reader.find_key_role(AccountId(1), &key).is_some();
    assert!(has_role(&harness));
    harness.execute_block(&[]);
    harness.write_snapshot();
    assert!(!has_role(&harness) && !has_role(&harness.restart()));
}

#[test]
fn reject_extensions_before_protocol_version_4() {
    let genesis = build_test_genesis(8, 8, 30).with_protocol_version(ProtocolVersion::V3);
    let mut harness = Harness::from_genesis(genesis);
    let deal = harness.draft_swap();
    assert_eq!(
        harness.submit_deal(&harness.sign_deal(&deal, &[1, 2])),
        (0, InvalidOperation)
    );
    let consent = Extension::SetConsent(Consent::default());
    assert_eq!(harness.submit_extension(1, consent), (0, InvalidOperation));
}
