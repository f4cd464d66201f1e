//! One key's signatures on a reviewed deal.

use std::path::Path;

use vidalia_client::{Client, ProofTarget, sign_legs};
use vidalia_crypto::SigningKey;
use vidalia_types::{AccountId, Extension, LegSignature, MAX_APPROVALS, Operation, SignedDeal};

use super::{
    file::DealFile,
    review::{DealReview, DealStatus, LegStanding, review_deal},
};
use crate::{WorkflowError::RefusedDeal, error::Result, get_variant_name};

/// The result of [`sign_deal`].
#[derive(Debug)]
pub struct Signing {
    /// The file with the new signatures.
    pub file: DealFile,
    /// The review from before them.
    pub review: DealReview,
    /// Whether the account's legs now have all their approvals.
    pub is_approved: bool,
    /// The operation that the caller must submit, if the account locks and has not done so.
    pub lock: Option<Operation>,
}

/// Adds the signatures of `key` on the legs of `account` to `file` at `path`, if the deal is open.
pub async fn sign_deal(
    client: &Client,
    (path, file): (&Path, &DealFile),
    account: AccountId,
    key: &SigningKey,
) -> Result<Signing> {
    let (deal, public_key) = (&file.deal, key.get_public_key());
    if !deal.has_party(account) {
        return Err(RefusedDeal(format!(
            "account {account} has no leg in this deal"
        )));
    }
    let review = review_deal(client, file, ProofTarget::Current).await?;
    if review.status != DealStatus::Open {
        let cause =
            (review.obstacle.as_ref()).map_or(String::new(), |obstacle| format!(": {obstacle}"));
        return Err(RefusedDeal(format!(
            "the deal is {}{cause}",
            get_variant_name(&review.status)
        )));
    }
    let is_permitted = |entry: &LegSignature| {
        let leg = &deal.legs[usize::from(entry.leg_index)];
        let signers = review.signers.get(&leg.account);
        signers
            .and_then(|signers| signers.get_approvals(&entry.key, leg, review.timestamp_ms))
            .is_some()
    };
    let mut added = sign_legs(&file.registry_id, deal, account, key);
    added.retain(is_permitted);
    if added.is_empty() {
        return Err(RefusedDeal(format!(
            "key {public_key} is neither the key of account {account} nor that of a delegate that may sign one of its legs"
        )));
    }
    let file = file.update_signatures(path, |signatures| {
        for new in added {
            // The new signature must fit, so it replaces useless ones and any beyond the limit.
            let mut kept_count = 0;
            signatures.retain(|old| {
                let is_other_leg = old.leg_index != new.leg_index;
                let is_useful = !is_other_leg && old.key != new.key && is_permitted(old);
                kept_count += usize::from(is_useful);
                is_other_leg || (is_useful && kept_count < MAX_APPROVALS)
            });
            signatures.push(new);
        }
    })?;
    let is_own = |index: usize| deal.legs[index].account == account;
    let own_indexes = Vec::from_iter((0..deal.legs.len()).filter(|index| is_own(*index)));
    let is_locked = review.legs[own_indexes[0]].standing == LegStanding::Locked;
    let is_approved = is_locked
        || own_indexes
            .iter()
            .all(|index| review.is_leg_signed(&file, *index));
    let lock = (is_approved && !is_locked && deal.locking_accounts.contains(&account)).then(|| {
        // A request is public, so it must not reveal the signatures of other parties.
        let own = file
            .signatures
            .iter()
            .filter(|entry| is_own(entry.leg_index.into()));
        let signed = SignedDeal {
            signatures: own.copied().collect(),
            deal: deal.clone(),
        };
        Extension::LockDeal(signed, account).to_operation()
    });
    Ok(Signing {
        file,
        review,
        is_approved,
        lock,
    })
}
