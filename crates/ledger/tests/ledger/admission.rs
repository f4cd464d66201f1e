//! What the ledger tells an operator that admits requests.

use vidalia_types::{Outcome::*, *};

use crate::{
    harness::*,
    table_limits::{FLOODING_ACCOUNTS, create_registry, draft_reference, withdraw_deals},
};

fn is_authorized(harness: &Harness, signed: &SignedDeal, locking_account: Option<u32>) -> bool {
    let registry_id = harness.ledger.get_summary().registry_id;
    (harness.reader).is_authorized_deal(&registry_id, signed, locking_account.map(AccountId))
}

#[test]
fn authorize_only_an_open_deal_with_all_needed_signatures() {
    let mut harness = Harness::new(8);
    let deal = harness.draft_deal(&[1], &[(1, &[build_transfer(1, 2, 2)]), (3, &[])]);
    harness.execute_block(&[]);
    let [seller, bank] = [1, 3].map(|account| harness.sign_deal(&deal, &[account]));
    assert!(is_authorized(&harness, &seller, Some(1)));
    assert!(!is_authorized(&harness, &bank, Some(1)));
    assert!(!is_authorized(&harness, &bank, Some(3)));
    assert!(!is_authorized(&harness, &bank, None));

    assert_eq!(harness.lock_deal(&deal, 1), (0, Committed));
    assert!(!is_authorized(&harness, &seller, Some(1)));
    assert!(!is_authorized(&harness, &seller, None));
    assert!(is_authorized(&harness, &bank, None));
    let mut moved = bank.clone();
    moved.signatures[0].request_id = seller.signatures[0].request_id;
    assert!(!is_authorized(&harness, &moved, None));

    let officers = [1, 2].map(|seed| (1, create_key(seed)));
    let [one, both] = [1, 2].map(|count| harness.sign_with_keys(&deal, &officers[..count]));
    assert!(!is_authorized(&harness, &both, None));
    (officers.iter()).for_each(|(_, key)| harness.add_confirming_delegate(3, *key, 2));
    assert!(!is_authorized(&harness, &one, None));
    assert!(is_authorized(&harness, &both, None));

    let complete = harness.sign_deal(&deal, &[1, 3]);
    assert_eq!(harness.submit_deal(&complete), (0, Committed));
    assert!(!is_authorized(&harness, &complete, None));
}

#[test]
fn report_a_full_table_while_protocol_version_4_has_no_limit() {
    let mut harness = create_registry(ProtocolVersion::V4, 8);
    let sale = harness.lock_sale();
    let count = withdraw_deals(&mut harness, FLOODING_ACCOUNTS, MAX_ACCOUNT_DEALS);
    assert_eq!(count, FLOODING_ACCOUNTS.len() * MAX_ACCOUNT_DEALS);
    assert_eq!(withdraw_deals(&mut harness, 3..4, 4), 4);
    let (reference, swap) = (draft_reference(&mut harness, 3), harness.draft_swap());
    let [signed_reference, signed_swap, signed_sale] =
        [&reference, &swap, &sale].map(|deal| harness.sign_deal(deal, &[]));
    for (signer, extension, expected) in [
        (3, Extension::WithdrawDeal(reference.clone()), false),
        (4, Extension::WithdrawDeal(reference), true),
        (3, Extension::WithdrawDeal(sale), true),
        (4, Extension::SubmitDeal(signed_reference.clone()), false),
        (3, Extension::SubmitDeal(signed_swap), true),
        (
            4,
            Extension::LockDeal(signed_reference, AccountId(3)),
            false,
        ),
        (3, Extension::LockDeal(signed_sale, AccountId(1)), true),
        (3, Extension::SetConsent(Consent::PLEDGES), true),
    ] {
        let actual =
            (harness.reader).has_table_room(AccountId(signer), &[extension.to_operation()]);
        assert_eq!(actual, expected, "{extension:?}");
    }
}
