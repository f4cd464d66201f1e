//! What an operator checks before it admits a request with an extension. Execution uses none of it.

use vidalia_types::{
    AccountId, Consent, Extension, MAX_APPROVALS, Operation, PublicKey, RegistryId, SignedDeal,
    compute_request_id, encode,
};

use crate::{
    LedgerReader,
    table_usage::{DELEGATE_BYTES, Payer, RECORD_BYTES, UsageChange},
    tables::Tables,
};

impl LedgerReader {
    /// Returns whether `signed` can still commit, and has current keys on all legs that the lock of
    /// `locking_account` needs, or else its submission. The caller verifies the signatures.
    pub fn is_authorized_deal(
        &self,
        registry_id: &RegistryId,
        SignedDeal { signatures, deal }: &SignedDeal,
        locking_account: Option<AccountId>,
    ) -> bool {
        if deal.check_form().is_err() {
            return false;
        }
        let id = deal.compute_id();
        let leg_keys = Vec::from_iter(deal.legs.iter().enumerate().map(|(index, leg)| {
            let body = encode(&leg.build_body(id, index));
            let entries = (signatures.iter())
                .filter(|entry| usize::from(entry.leg_index) == index)
                .take(MAX_APPROVALS)
                .filter(|entry| {
                    entry.request_id == compute_request_id(registry_id, &entry.key, &body)
                });
            (leg.account, Vec::from_iter(entries.map(|entry| entry.key)))
        }));
        let tables = self.shared.tables.read();
        let is_authorized = |(account, keys): &(AccountId, Vec<PublicKey>)| match locking_account {
            Some(locking_account) if locking_account != *account => true,
            _ if tables.has_lock(id, *account) => locking_account.is_none(),
            _ => tables.has_enough_keys(*account, keys),
        };
        locking_account.is_none_or(|account| deal.locking_accounts.contains(&account))
            && tables.check_open(id, deal).is_ok()
            && !tables.is_outdated(deal)
            && leg_keys.iter().all(is_authorized)
    }

    /// Returns false if `operations` of `signer` would exceed a limit of the system table. It ignores
    /// pending requests.
    pub fn has_table_room(&self, signer: AccountId, operations: &[Operation]) -> bool {
        let extensions = Vec::from_iter(operations.iter().filter_map(Extension::from_operation));
        if extensions.is_empty() {
            return true;
        }
        let deal_id = match &extensions[..] {
            [Extension::WithdrawDeal(deal)] => Some(deal.compute_id()),
            [Extension::SubmitDeal(signed)] => Some(signed.deal.compute_id()),
            _ => None,
        };
        let tables = self.shared.tables.read();
        let table = &tables.extensions.table;
        deal_id.is_some_and(|id| table.find_deal(id).is_some())
            || (table.get_usage()).has_room(
                &tables.estimate_growth(signer, &extensions),
                &tables.rules.parameters,
            )
    }
}

impl Tables {
    fn has_enough_keys(&self, id: AccountId, keys: &[PublicKey]) -> bool {
        let delegates = keys.iter().filter_map(|key| self.find_delegate(id, key));
        let approvals = delegates
            .clone()
            .map(|state| state.delegate.approvals)
            .min();
        (self.get_account(id)).is_some_and(|account| keys.contains(&account.key))
            || approvals.is_some_and(|approvals| usize::from(approvals) <= delegates.count())
    }

    /// Returns what `extensions` of `signer` add if they commit, given that their deal has no record.
    fn estimate_growth(&self, signer: AccountId, extensions: &[Extension]) -> UsageChange {
        let (mut change, payer) = (UsageChange::default(), Payer::Authority(signer));
        let authority = self.extensions.table.find_authority(signer);
        let mut needs_authority = false;
        for extension in extensions {
            match extension {
                Extension::WithdrawDeal(_) => {
                    change.add_bytes(Payer::Deals(signer), RECORD_BYTES, 1)
                }
                Extension::SubmitDeal(SignedDeal { deal, .. }) => {
                    let mut operations = deal.legs.iter().flat_map(|leg| &leg.operations);
                    let needs_record = operations.all(|operation| {
                        let definition = operation.get_definition();
                        definition.target.is_none() && definition.issuance.is_none()
                    });
                    if let Some(leg) = deal
                        .legs
                        .first()
                        .filter(|leg| needs_record && !leg.has_acts())
                    {
                        change.add_bytes(Payer::Deals(leg.account), RECORD_BYTES, 1);
                    }
                }
                Extension::LockDeal(SignedDeal { deal, .. }, account) => {
                    let steps = || deal.iterate_steps().filter(|step| step.account == *account);
                    let target = steps().find_map(|step| step.operation?.get_definition().target);
                    let lock = (*account, target.map(|target| target.id));
                    change.add_lock(lock, steps().count(), &self.receipts, 1);
                }
                Extension::AddDelegate(delegate) => {
                    needs_authority = true;
                    if authority.is_none_or(|record| record.find_delegate(&delegate.key).is_none())
                    {
                        change.add_bytes(payer, DELEGATE_BYTES, 1);
                    }
                }
                Extension::SetConsent(consent) => needs_authority |= *consent != Consent::default(),
                _ => {}
            }
        }
        if needs_authority && authority.is_none() {
            change.add_bytes(payer, RECORD_BYTES, 1);
        }
        change
    }
}
