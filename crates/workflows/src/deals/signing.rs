//! One key's signatures on a reviewed deal.

use std::path::Path;

use vidalia_client::{
    Client, ProofTarget, RequestSigner, SubmitError, UnsignedRequest, list_leg_requests,
};
use vidalia_types::{
    AccountId, Extension, LegSignature, MAX_APPROVALS, Operation, PublicKey, RequestId, Signature,
    SignedDeal,
};

use super::{
    file::DealFile,
    review::{DealReview, DealStatus, LegStanding, review_deal},
};
use crate::{
    WorkflowError::RefusedDeal, authorities::find_limit_problem, error::Result, get_variant_name,
};

/// The result of [`sign_deal`].
#[derive(Debug)]
pub struct Signing {
    /// The file with the new signatures.
    pub file: DealFile,
    /// The review with those signatures, from before any lock.
    pub review: DealReview,
    /// Whether the account's legs now have all their approvals.
    pub is_approved: bool,
    /// The operation that the caller must submit, if the account locks and has not done so.
    pub lock: Option<Operation>,
}

/// The legs of an open deal that one key may sign.
#[derive(Debug)]
pub struct SigningPlan {
    pub review: DealReview,
    /// The index of each leg, and the request id that the key signs for it.
    pub legs: Vec<(u8, RequestId)>,
    account: AccountId,
    key: PublicKey,
}

/// Reviews the deal of `file`, and returns what `key` signs for `account` if it is open.
pub async fn plan_signing(
    client: &Client,
    file: &DealFile,
    account: AccountId,
    key: PublicKey,
) -> Result<SigningPlan> {
    let deal = &file.deal;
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
    let mut legs = list_leg_requests(&file.registry_id, deal, account, &key);
    legs.retain(|(leg_index, _)| may_sign(&review, file, *leg_index, &key));
    if legs.is_empty() && deal.legs[0].has_acts() {
        return Err(RefusedDeal(format!(
            "key {key} is not both in the registrar's appointment and a delegate with `order`"
        )));
    } else if legs.is_empty() {
        return Err(RefusedDeal(format!(
            "key {key} is neither the key of account {account} nor that of a delegate that may sign one of its legs"
        )));
    }
    let unsigned_legs = (legs
        .iter()
        .map(|(index, _)| &review.legs[usize::from(*index)]))
    .filter(|leg| leg.standing == LegStanding::Unsigned);
    let masses = Vec::from_iter(unsigned_legs.map(|leg| leg.mass));
    if let Some(delegate) = review.signers[&account].authority.find_delegate(&key)
        && let Some(problem) = find_limit_problem(delegate, review.timestamp_ms, &masses)
    {
        return Err(RefusedDeal(problem));
    }
    Ok(SigningPlan {
        review,
        legs,
        account,
        key,
    })
}

fn may_sign(review: &DealReview, file: &DealFile, leg_index: u8, key: &PublicKey) -> bool {
    let leg = &file.deal.legs[usize::from(leg_index)];
    (review.signers.get(&leg.account)).is_some_and(|signers| {
        signers
            .get_approvals(key, leg, review.timestamp_ms)
            .is_some()
    })
}

impl SigningPlan {
    /// Adds `signatures`, one for each of `legs`, to `file`. It does not verify them.
    pub fn add_signatures(&self, file: &mut DealFile, signatures: &[Signature]) {
        let mut entries = std::mem::take(&mut file.signatures);
        for (&(leg_index, request_id), &signature) in self.legs.iter().zip(signatures) {
            // The new signature must fit, so it replaces useless ones and any beyond the limit.
            let mut kept_count = 0;
            entries.retain(|old| {
                let is_other_leg = old.leg_index != leg_index;
                let is_useful = !is_other_leg
                    && old.key != self.key
                    && may_sign(&self.review, file, leg_index, &old.key);
                kept_count += usize::from(is_useful);
                is_other_leg || (is_useful && kept_count < MAX_APPROVALS)
            });
            entries.push(LegSignature {
                leg_index,
                key: self.key,
                request_id,
                signature,
            });
        }
        entries.sort_by_key(|entry| (entry.leg_index, entry.key));
        file.signatures = entries;
    }

    /// Returns the standing of the account in `file`, which has the new signatures.
    pub fn finish_signing(self, file: DealFile) -> Signing {
        let (deal, mut review, account) = (&file.deal, self.review, self.account);
        review.count_signatures(&file);
        let is_own = |index: usize| deal.legs[index].account == account;
        let own_indexes = Vec::from_iter((0..deal.legs.len()).filter(|index| is_own(*index)));
        let is_locked = review.legs[own_indexes[0]].standing == LegStanding::Locked;
        let is_approved =
            (own_indexes.iter()).all(|index| review.legs[*index].standing != LegStanding::Unsigned);
        let lock =
            (is_approved && !is_locked && deal.locking_accounts.contains(&account)).then(|| {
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
        Signing {
            file,
            review,
            is_approved,
            lock,
        }
    }
}

/// Adds the signatures of `key` on the legs of `account` to `file` at `path`, if the deal is open.
pub async fn sign_deal(
    client: &Client,
    (path, file): (&Path, &DealFile),
    account: AccountId,
    key: &dyn RequestSigner,
) -> Result<Signing> {
    let plan = plan_signing(client, file, account, key.get_public_key()).await?;
    let mut signatures = Vec::new();
    for &(index, _) in &plan.legs {
        let leg = UnsignedRequest::build_leg(file.registry_id, plan.key, &file.deal, index.into());
        let signed = key.sign_request(leg).await.map_err(SubmitError::from)?;
        signatures.push(signed.get_signature());
    }
    let file = file.update_signatures(path, |file| plan.add_signatures(file, &signatures))?;
    Ok(plan.finish_signing(file))
}
