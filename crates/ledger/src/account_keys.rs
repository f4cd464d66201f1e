//! Changes of an account's keys, after which the former keys have no hidden power.

use vidalia_types::{
    Account, AccountId, DealState, INHERITED_LOCKS_KEY, InheritedLocks, MAX_ACCOUNT_DEALS,
    PublicKey,
};

use crate::{records::AccountRecord, system_table::DealRole, tables::Tables};

/// Most closed deals that an account keeps through a change of keys without `INHERITED_LOCKS_KEY`.
/// They count against its limits, so more of them could stop the new owner's withdrawals.
const MAX_INHERITED_CLOSURES: usize = MAX_ACCOUNT_DEALS / 4;

impl Tables {
    /// Returns account `id` with its true recovery key, which its leaf may hide.
    pub(crate) fn get_signer_account(&self, id: AccountId) -> Option<Account> {
        let account = self.get_account(id)?;
        let authority = self.extensions.table.find_authority(id);
        let inherited = authority.and_then(|authority| authority.inherited_locks);
        Some(Account {
            recovery_key: inherited.map_or(account.recovery_key, |locks| locks.recovery_key),
            ..account
        })
    }

    pub(crate) fn set_keys(&mut self, id: AccountId, key: PublicKey, recovery: Option<PublicKey>) {
        (self.accounts).set_record(id.0 as usize, AccountRecord::new(key, recovery));
    }

    /// Ends a request that has set both keys of account `id`. It deletes the delegates. Deals must
    /// survive, so the leaf shows `INHERITED_LOCKS_KEY` while `has_foreign_claims` holds.
    pub(crate) fn finish_key_change(&mut self, id: AccountId) {
        let table = &mut self.extensions.table;
        for deal in Vec::from_iter(table.iterate_deals(id, DealRole::Lock)) {
            let Some(mut record) = table.take_deal(deal) else {
                continue;
            };
            if let DealState::Locked(locks) = &mut record.state {
                (locks.iter_mut()).for_each(|lock| lock.is_inherited |= lock.account == id);
            }
            table.store_deal(record);
        }
        table.edit_authority(id, |authority| {
            authority.delegates.clear();
            authority.inherited_locks = None;
        });
        if self.has_foreign_claims(id) {
            self.hide_recovery_key(id);
        }
    }

    /// Moves the recovery key of account `id` to its record, and shows `INHERITED_LOCKS_KEY`.
    pub(crate) fn hide_recovery_key(&mut self, id: AccountId) {
        if let Some(Account {
            key, recovery_key, ..
        }) = self.get_signer_account(id)
        {
            let hidden = Some(InheritedLocks { recovery_key });
            (self.extensions.table)
                .edit_authority(id, |authority| authority.inherited_locks = hidden);
            self.set_keys(id, key, Some(INHERITED_LOCKS_KEY));
        }
    }

    /// Shows the recovery key of account `id` again unless `has_foreign_claims` still holds.
    pub(crate) fn restore_recovery_key(&mut self, id: AccountId) {
        let authority = self.extensions.table.find_authority(id);
        if authority.is_some_and(|authority| authority.inherited_locks.is_some())
            && let Some(account) = self.get_signer_account(id)
            && !self.has_foreign_claims(id)
        {
            (self.extensions.table)
                .edit_authority(id, |authority| authority.inherited_locks = None);
            self.set_keys(id, account.key, account.recovery_key);
        }
    }

    /// Returns whether account `id` has an inherited lock, a pending change of keys by the registrar,
    /// or over `MAX_INHERITED_CLOSURES` closed deals.
    fn has_foreign_claims(&self, id: AccountId) -> bool {
        let iterate_deals = |role| self.extensions.table.iterate_deals(id, role);
        iterate_deals(DealRole::InheritedLock).next().is_some()
            || self.extensions.table.find_rekey(id).is_some()
            || (iterate_deals(DealRole::Closure).nth(MAX_INHERITED_CLOSURES)).is_some()
    }
}
