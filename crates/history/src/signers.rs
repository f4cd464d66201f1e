//! The keys behind a change that its own request does not have: the further signers of a leg, which
//! only its submission or lock has, and the signer of the operations on parts. Also the holder of an unlock.

use vidalia_types::{
    AccountId, Cause, DealId, Extension, PublicKey, RegistryId, RequestBody, SignedDeal, Signer,
    compute_request_id, encode, find_unlock_holder, queries::Change,
};

/// Follows the committed requests of one block, in which inner requests follow their cause.
#[derive(Default)]
pub(crate) struct SignerTracker {
    /// The latest submission or lock.
    deal: Option<SignedDeal>,
    deal_id: DealId,
    /// The key and the cosigners of the latest request or leg.
    signers: (Option<PublicKey>, Vec<PublicKey>),
}

impl SignerTracker {
    /// Returns the ascending keys that have signed the legs of `account`, or only that at `leg_index`.
    fn list_leg_signers(
        &self,
        registry_id: &RegistryId,
        account: AccountId,
        leg_index: Option<u32>,
    ) -> Vec<PublicKey> {
        let Some(SignedDeal { signatures, deal }) = &self.deal else {
            return Vec::new();
        };
        let entries = (signatures.iter())
            .filter(|entry| leg_index.is_none_or(|index| index == u32::from(entry.leg_index)));
        // A batch verifies each signature, but only execution ties it to its leg.
        let mut keys = Vec::from_iter(entries.filter_map(|entry| {
            let index = usize::from(entry.leg_index);
            let leg = deal.legs.get(index).filter(|leg| leg.account == account)?;
            let body = encode(&leg.build_body(self.deal_id, index));
            (entry.request_id == compute_request_id(registry_id, &entry.key, &body))
                .then_some(entry.key)
        }));
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Completes `changes`, which are those of the next committed request, with `key` and `body`.
    pub(crate) fn add_signers(
        &mut self,
        registry_id: &RegistryId,
        (key, body): (PublicKey, &RequestBody),
        changes: &mut [Change],
    ) {
        let Signer::Account(account) = body.signer else {
            return;
        };
        self.signers = match body.operations.first().and_then(Extension::from_operation) {
            Some(Extension::SubmitDeal(signed) | Extension::LockDeal(signed, _)) => {
                (self.deal_id, self.deal) = (signed.deal.compute_id(), Some(signed));
                return;
            }
            Some(Extension::Leg(_)) => {
                let mut cosigners = self.list_leg_signers(registry_id, account, Some(body.nonce));
                cosigners.retain(|cosigner| *cosigner != key);
                (Some(key), cosigners)
            }
            Some(Extension::Derived(Cause::Lock(_))) => {
                (None, self.list_leg_signers(registry_id, account, None))
            }
            Some(Extension::Derived(Cause::Parts(_))) => std::mem::take(&mut self.signers),
            Some(Extension::Derived(Cause::Unlock(_))) => {
                let holder = find_unlock_holder(body);
                return changes.iter_mut().for_each(|change| change.owner = holder);
            }
            Some(Extension::Derived(_)) => return,
            _ => (Some(key), Vec::new()),
        };
        for change in changes {
            (change.key, change.cosigners) = self.signers.clone();
        }
    }
}
