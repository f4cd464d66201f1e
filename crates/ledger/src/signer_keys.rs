//! The keys of all accounts, which admission and the transport read without waiting for execution.

use vidalia_merkle::{RecordChange, RecordTree};
use vidalia_types::{AccountId, Block, Height, INHERITED_LOCKS_KEY, PublicKey, SystemKey};

use crate::{SigningKeys, records::AccountRecord, system_table::SystemView};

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
    pub(crate) signing_keys: SigningKeys,
    recovery_prefixes: Vec<KeyPrefix>,
    pub(crate) system_table: SystemView,
    /// That of the last block.
    timestamp_ms: u64,
}

impl SignerKeys {
    pub(crate) fn new(
        (height, timestamp_ms): (Height, u64),
        accounts: &[AccountRecord],
        system_table: SystemView,
    ) -> Self {
        Self {
            signing_keys: SigningKeys::new(height, accounts.iter().map(get_signing_key).collect()),
            recovery_prefixes: accounts.iter().map(get_recovery_prefix).collect(),
            system_table,
            timestamp_ms,
        }
    }

    /// Copies the uncommitted changes of `accounts`, which are those of `block`.
    pub(crate) fn apply_changes(&mut self, block: &Block, accounts: &RecordTree<AccountRecord>) {
        self.timestamp_ms = block.timestamp_ms;
        let records = accounts.get_records();
        (self.recovery_prefixes).resize(records.len(), Default::default());
        let changed_keys =
            accounts
                .iterate_changes()
                .map(|RecordChange { index, current, .. }| {
                    self.recovery_prefixes[index] = get_recovery_prefix(current);
                    (AccountId(index as u32), get_signing_key(current))
                });
        (self.signing_keys).record_block(block.height, records.len(), changed_keys);
    }

    pub(crate) fn find_role(&self, account: AccountId, key: &PublicKey) -> Option<KeyRole> {
        if self.signing_keys.find_key(account, Height(u64::MAX))? == *key {
            return Some(KeyRole::Signing);
        }
        if key
            .0
            .starts_with(&self.recovery_prefixes[account.0 as usize])
        {
            return Some(KeyRole::Recovery);
        }
        let record = (self.system_table).find_record(SystemKey::Authority(account))?;
        let authority = record.as_authority()?;
        match authority.inherited_locks {
            Some(locks) if locks.recovery_key == Some(*key) => Some(KeyRole::Recovery),
            _ => (authority.find_delegate(key))
                .filter(|state| !state.is_expired(self.timestamp_ms))
                .map(|_| KeyRole::Delegate),
        }
    }
}

fn get_signing_key(record: &AccountRecord) -> PublicKey {
    record.to_account(AccountId(0)).key
}

/// An account without a recovery key repeats its signing key, so that no further key matches.
fn get_recovery_prefix(record: &AccountRecord) -> KeyPrefix {
    let account = record.to_account(AccountId(0));
    // Anyone can sign for this marker.
    let recovery_key = (account.recovery_key).filter(|key| *key != INHERITED_LOCKS_KEY);
    let key = recovery_key.unwrap_or(account.key);
    std::array::from_fn(|index| key.0[index])
}
