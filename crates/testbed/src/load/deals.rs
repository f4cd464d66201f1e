//! The deals of a workload: swaps, and sales that the seller locks and the buyer confirms.

use std::ops::Range;

use vidalia_client::sign_legs;
use vidalia_crypto::SigningKey;
use vidalia_types::{
    AccountId, Deal, Extension, LOCK_VERSION_COUNT, Leg, Operation, RegistryId, SignedDeal,
    VersionedReceipt,
};

use crate::recording::Change;

fn build_leg(account: AccountId, receipt: VersionedReceipt, to: AccountId) -> Leg {
    let operations = vec![Operation::Transfer { receipt, to }];
    Leg {
        account,
        operations,
    }
}

/// Returns the operation with which `signer` makes `change` to `receipt`. Its deal, if it has one, is
/// valid in `interval_ms`.
pub fn build_operation<'a>(
    (signer, receipt, change): (AccountId, VersionedReceipt, Change),
    (registry_id, interval_ms): (&RegistryId, &Range<u64>),
    get_key: impl Fn(AccountId) -> &'a SigningKey,
) -> Operation {
    let build_sale = |buyer, version_count| {
        let version = receipt.version.wrapping_add(version_count);
        let confirmation = Leg {
            account: buyer,
            operations: Vec::new(),
        };
        let sale = build_leg(signer, VersionedReceipt { version, ..receipt }, buyer);
        (vec![signer], vec![sale, confirmation])
    };
    let (locking_accounts, legs) = match change {
        Change::Transfer(to) => return Operation::Transfer { receipt, to },
        Change::Pledge(to) => return Operation::Pledge { receipt, to },
        Change::Release => return Operation::Release { receipt },
        Change::Swap { to, other } => (
            Vec::new(),
            vec![build_leg(signer, receipt, to), build_leg(to, other, signer)],
        ),
        Change::Lock(buyer) => build_sale(buyer, LOCK_VERSION_COUNT),
        Change::Settle(buyer) => build_sale(buyer, LOCK_VERSION_COUNT - 1),
    };
    let deal = Deal {
        valid_from_ms: interval_ms.start,
        deadline_ms: interval_ms.end,
        nonce: 0,
        locking_accounts,
        legs,
    };
    let is_lock = matches!(change, Change::Lock(_));
    let confirmer = change
        .get_party()
        .filter(|party| !is_lock && *party != signer);
    let signatures = ([signer].into_iter().chain(confirmer))
        .flat_map(|account| sign_legs(registry_id, &deal, account, get_key(account)))
        .collect();
    let signed = SignedDeal { signatures, deal };
    let extension = match is_lock {
        true => Extension::LockDeal(signed, signer),
        false => Extension::SubmitDeal(signed),
    };
    extension.to_operation()
}
