//! What delegates may sign, and which operations need the consent of their recipient.

use vidalia_types::{
    Account, AccountId, Consent, Deal, Delegate, DelegateState, MAX_APPROVALS, MAX_DELEGATES, Mass,
    Operation, Outcome, PublicKey,
};

use crate::{error::require, extensions::Rejection, tables::Tables};

/// The recipients that have consented to an operation, besides its signer.
#[derive(Clone, Copy)]
pub(crate) enum Consenting<'a> {
    Nobody,
    Parties(&'a Deal),
    /// The first lock of the deal has checked them.
    Everyone,
}

impl Tables {
    /// Returns the delegate of `account` with `key`, unless it has expired.
    pub(crate) fn find_delegate(
        &self,
        account: AccountId,
        key: &PublicKey,
    ) -> Option<&DelegateState> {
        let state = (self.extensions.table.find_authority(account))?.find_delegate(key)?;
        (!state.is_expired(self.extensions.timestamp_ms)).then_some(state)
    }

    /// Checks that at least `min_approvals` of the distinct `keys` are delegates of `account` that may
    /// sign `operations`, and charges all of those. Returns the first whose approvals they make up.
    pub(crate) fn authorize_delegates(
        &mut self,
        account: AccountId,
        keys: &[PublicKey],
        min_approvals: u8,
        operations: &[Operation],
    ) -> Result<PublicKey, Rejection> {
        let (mut charged, mut first_rejection) = (Vec::new(), None);
        for state in keys
            .iter()
            .filter_map(|key| self.find_delegate(account, key))
        {
            match self.charge_delegate(state, operations) {
                Ok(state) => charged.push(state),
                Err(rejection) => _ = first_rejection.get_or_insert(rejection),
            }
        }
        let key = (charged.iter().map(|state| &state.delegate))
            .find(|delegate| usize::from(delegate.approvals.max(min_approvals)) <= charged.len())
            .ok_or(first_rejection.unwrap_or((0, Outcome::WrongKey)))?
            .key;
        self.extensions.table.edit_authority(account, |authority| {
            for state in &mut authority.delegates {
                let is_same = |new: &&DelegateState| new.delegate.key == state.delegate.key;
                if let Some(new) = charged.iter().find(is_same) {
                    (state.day, state.used_grams) = (new.day, new.used_grams);
                }
            }
        });
        Ok(key)
    }

    fn charge_delegate(
        &self,
        state: &DelegateState,
        operations: &[Operation],
    ) -> Result<DelegateState, Rejection> {
        if let Some(index) = state.delegate.find_forbidden_operation(operations) {
            return Err((index, Outcome::WrongKey));
        }
        let mut masses = Vec::new();
        let is_limited = state.delegate.max_daily_grams.is_some();
        for (index, operation) in operations.iter().enumerate().filter(|_| is_limited) {
            let definition = operation.get_definition();
            let ordered = || operation.decode_act()?.action.get_receipt();
            if let Some(id) = definition.target.map(|target| target.id).or_else(ordered) {
                let receipt = self.get_active_receipt(id);
                let receipt = receipt.map_err(|outcome| (index, outcome))?;
                masses.push(Mass::from_quantity(receipt.quantity, receipt.unit));
            }
            let issuance = definition.issuance;
            masses.extend(issuance.map(|new| Mass::from_quantity(new.quantity, new.unit)));
        }
        (state.charge_mass(self.extensions.timestamp_ms, masses.into_iter().sum()))
            .ok_or((0, Outcome::QuotaExceeded))
    }

    pub(crate) fn add_delegate(&mut self, signer: &Account, new: Delegate) -> Result<(), Outcome> {
        require(
            !new.operations.is_empty()
                && new.operations.is_sorted_by(|left, right| left < right)
                && (1..=MAX_APPROVALS).contains(&new.approvals.into()),
            Outcome::InvalidOperation,
        )?;
        require(
            new.key != signer.key && Some(new.key) != signer.recovery_key,
            Outcome::InvalidKey,
        )?;
        let now_ms = self.extensions.timestamp_ms;
        let key = new.key;
        let count = self
            .extensions
            .table
            .edit_authority(signer.id, |authority| {
                let delegates = &mut authority.delegates;
                delegates.retain(|state| state.delegate.key == key || !state.is_expired(now_ms));
                match delegates.iter_mut().find(|state| state.delegate.key == key) {
                    Some(state) => state.delegate = new,
                    None => delegates.push(DelegateState {
                        delegate: new,
                        day: 0,
                        used_grams: 0,
                    }),
                }
                delegates.len()
            });
        require(count <= MAX_DELEGATES, Outcome::QuotaExceeded)?;
        self.check_keys(signer.id, key, None)
    }

    pub(crate) fn remove_delegate(&mut self, id: AccountId, key: PublicKey) -> Result<(), Outcome> {
        self.extensions.table.edit_authority(id, |authority| {
            require(authority.find_delegate(&key).is_some(), Outcome::InvalidKey)?;
            (authority.delegates).retain(|state| state.delegate.key != key);
            Ok(())
        })
    }

    /// Checks that each account to which `operation` of `signer` gives a right accepts it.
    #[inline(always)]
    pub(crate) fn check_consent(
        &self,
        signer: AccountId,
        operation: &Operation,
        consenting: Consenting,
    ) -> Result<(), Outcome> {
        let is_accepted = |pair: Option<(AccountId, Consent)>| {
            pair.is_none_or(|(recipient, kind)| {
                let authority = self.extensions.table.find_authority(recipient);
                authority.is_none_or(|authority| !authority.consent.overlaps(kind))
                    || recipient == signer
                    || match consenting {
                        Consenting::Nobody => false,
                        Consenting::Parties(deal) => deal.has_party(recipient),
                        Consenting::Everyone => true,
                    }
            })
        };
        let [first, second] = operation.list_recipients();
        require(
            is_accepted(first) && is_accepted(second),
            Outcome::UnknownAccount,
        )
    }
}
