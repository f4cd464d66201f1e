//! Prefixes of all account keys, which admission reads without waiting for execution.

use vidalia_merkle::RecordTree;
use vidalia_types::{AccountId, INHERITED_LOCKS_KEY, PublicKey, SystemKey};

use crate::{records::AccountRecord, system_table::SystemView};

/// Finding a key with the prefix of any of `2^22` keys takes `2^74` attempts. Execution compares
/// whole keys.
const PREFIX_BYTES: usize = 12;

type KeyPrefix = [u8; PREFIX_BYTES];

/// Which of its keys an account signs with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyRole {
    Signing,
    Recovery,
    Delegate,
}

/// The keys of each account.
pub(crate) struct SignerKeys {
    /// Of the signing key and the recovery key in each leaf.
    prefixes: Vec<[KeyPrefix; 2]>,
    pub(crate) system_table: SystemView,
}

impl SignerKeys {
    pub(crate) fn new(accounts: &[AccountRecord], system_table: SystemView) -> Self {
        Self {
            prefixes: accounts.iter().map(get_prefixes).collect(),
            system_table,
        }
    }

    /// Copies the uncommitted changes of `accounts`.
    pub(crate) fn apply_changes(&mut self, accounts: &RecordTree<AccountRecord>) {
        let records = accounts.get_records();
        self.prefixes.resize(records.len(), Default::default());
        for (index, _) in accounts.iterate_changes() {
            self.prefixes[index] = get_prefixes(&records[index]);
        }
    }

    pub(crate) fn find_role(&self, account: AccountId, key: &PublicKey) -> Option<KeyRole> {
        let prefixes = self.prefixes.get(account.0 as usize)?;
        if let Some(index) = prefixes.iter().position(|prefix| key.0.starts_with(prefix)) {
            return Some([KeyRole::Signing, KeyRole::Recovery][index]);
        }
        let record = (self.system_table).find_record(SystemKey::Authority(account))?;
        let authority = record.as_authority()?;
        match authority.inherited_locks {
            Some(locks) if locks.recovery_key == Some(*key) => Some(KeyRole::Recovery),
            _ => authority.find_delegate(key).map(|_| KeyRole::Delegate),
        }
    }
}

/// An account without a recovery key repeats its signing key, so that no further key matches.
fn get_prefixes(record: &AccountRecord) -> [KeyPrefix; 2] {
    let account = record.to_account(AccountId(0));
    // Anyone can sign for this marker.
    let recovery_key = (account.recovery_key).filter(|key| *key != INHERITED_LOCKS_KEY);
    [account.key, recovery_key.unwrap_or(account.key)]
        .map(|key| std::array::from_fn(|index| key.0[index]))
}
