//! The secrets that change with the epoch: decryption keys and key shares.
//!
//! Erasure depends only on facts that no later state reverses. A state that is older than the
//! secrets, such as one during replay, therefore never erases anything that a newer one needs.

use std::{collections::BTreeMap, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_crypto::{BlsSecretKey, KEY_OPERATION_STACK_BYTES, run_and_zeroize_stack};
use vidalia_dealing::{DecryptionKey, verify_encryption_key};
use vidalia_governance::{CeremonyId, CeremonyState, Governance};
use vidalia_types::{EncryptionKey, Epoch, OperatorId};
use zeroize::{Zeroize, ZeroizeOnDrop};

/// Runs `work`, which handles shares or decryption keys, and leaves no copy of them on the stack.
///
/// Each operation on a secret needs its own call. Otherwise a later value can carry a stale copy
/// from the stack to the heap in its padding bytes.
pub(crate) fn access_secrets<T>(work: impl FnOnce() -> T) -> T {
    run_and_zeroize_stack::<KEY_OPERATION_STACK_BYTES, _>(work)
}

#[derive(PartialEq, Eq, BorshSerialize, Zeroize, ZeroizeOnDrop)]
struct SecretBytes([u8; 32]);

/// A secret in its own zeroized allocation, so that moving or cloning it leaves no copy.
#[derive(Clone, PartialEq, Eq, BorshSerialize)]
pub(crate) struct Secret(Arc<SecretBytes>);

/// Borsh decodes an `Arc` through a `Box`, which it frees without zeroizing it.
impl BorshDeserialize for Secret {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::new(&BorshDeserialize::deserialize_reader(reader)?))
    }
}

impl Secret {
    pub fn new(bytes: &[u8; 32]) -> Self {
        Self(Arc::new(SecretBytes(*bytes)))
    }

    pub fn get_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct StoredKey {
    /// The only epoch in which the operator registers this key.
    epoch: Epoch,
    secret: Secret,
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyRing {
    decryption_keys: BTreeMap<EncryptionKey, StoredKey>,
    shares: BTreeMap<CeremonyId, Secret>,
}

/// Iterates over the registered key of `operator`, and those that stored or future dealings address.
pub(crate) fn iterate_addressed_keys(
    governance: &Governance,
    operator: OperatorId,
) -> impl Iterator<Item = &EncryptionKey> {
    let ceremonies = [
        governance.get_completed_ceremony(),
        governance.get_running_ceremony(),
    ];
    (ceremonies.into_iter().flatten())
        .filter_map(move |ceremony| ceremony.find_encryption_key(operator))
        .chain(governance.find_registered_key(operator))
}

fn is_key_addressed(governance: &Governance, operator: OperatorId, key: &EncryptionKey) -> bool {
    iterate_addressed_keys(governance, operator).any(|addressed| addressed == key)
}

impl KeyRing {
    /// Returns whether the proof of possession of every key names `operator`.
    pub fn has_only_keys_of(&self, operator: OperatorId) -> bool {
        (self.decryption_keys.keys()).all(|key| verify_encryption_key(operator, key).is_ok())
    }

    pub fn has_decryption_key(&self, key: &EncryptionKey) -> bool {
        self.decryption_keys.contains_key(key)
    }

    pub fn add_secrets(&mut self, other: Self) {
        self.decryption_keys.extend(other.decryption_keys);
        self.shares.extend(other.shares);
    }

    /// Adds `key`, which `operator` is to register in `epoch`, and returns its public side.
    pub fn add_decryption_key(
        &mut self,
        operator: OperatorId,
        epoch: Epoch,
        key: &DecryptionKey,
    ) -> EncryptionKey {
        let encryption_key = access_secrets(|| key.get_encryption_key(operator));
        let secret = access_secrets(|| Secret::new(&key.to_bytes()));
        self.decryption_keys
            .insert(encryption_key, StoredKey { epoch, secret });
        encryption_key
    }

    pub fn find_decryption_key(&self, key: &EncryptionKey) -> Option<DecryptionKey> {
        let secret = &self.decryption_keys.get(key)?.secret;
        access_secrets(|| DecryptionKey::from_bytes(secret.get_bytes()).ok())
    }

    /// Returns the epoch in which `key` was generated.
    pub fn find_key_epoch(&self, key: &EncryptionKey) -> Option<Epoch> {
        self.decryption_keys.get(key).map(|stored| stored.epoch)
    }

    /// Returns the key that was generated in `epoch`, if there is exactly one.
    pub fn find_only_key(&self, epoch: Epoch) -> Option<EncryptionKey> {
        let mut keys = (self.decryption_keys.iter()).filter(|(_, stored)| stored.epoch == epoch);
        let (key, _) = keys.next()?;
        keys.next().is_none().then_some(*key)
    }

    /// Erases one key of the current epoch that the ledger does not have, other than `pending`.
    pub fn remove_replaced_key(
        &mut self,
        governance: &Governance,
        operator: OperatorId,
        pending: Option<EncryptionKey>,
    ) {
        let epoch = governance.get_committee().epoch;
        let is_replaced = |key: &EncryptionKey, stored: &mut StoredKey| {
            stored.epoch == epoch
                && Some(*key) != pending
                && !is_key_addressed(governance, operator, key)
        };
        self.decryption_keys.extract_if(.., is_replaced).next();
    }

    pub fn add_share(&mut self, ceremony: CeremonyId, share: &BlsSecretKey) {
        let secret = access_secrets(|| Secret::new(&share.to_bytes()));
        self.shares.insert(ceremony, secret);
    }

    pub fn find_share(&self, ceremony: CeremonyId) -> Option<BlsSecretKey> {
        let secret = self.shares.get(&ceremony)?;
        access_secrets(|| BlsSecretKey::from_bytes(secret.get_bytes()))
    }

    pub fn has_share(&self, ceremony: CeremonyId) -> bool {
        self.shares.contains_key(&ceremony)
    }

    pub fn remove_share(&mut self, ceremony: CeremonyId) {
        self.shares.remove(&ceremony);
    }

    /// Erases what `operator` needs neither in the state `governance` nor in any later one, and
    /// returns whether there was anything.
    pub fn erase_obsolete(&mut self, governance: &Governance, operator: OperatorId) -> bool {
        let count_before = self.count_secrets();
        if governance.is_retired(operator) {
            *self = Self::default();
        } else if governance.find_identity(operator).is_some() {
            let epoch = governance.get_committee().epoch;
            self.decryption_keys.retain(|key, stored| {
                stored.epoch >= epoch || is_key_addressed(governance, operator, key)
            });
            let current = governance
                .get_completed_ceremony()
                .map(|ceremony| ceremony.id);
            let first_possible = governance.get_running_ceremony().map_or(
                CeremonyId {
                    epoch: epoch.get_next(),
                    attempt: 0,
                },
                |ceremony| ceremony.id,
            );
            self.shares
                .retain(|&id, _| Some(id) == current || id >= first_possible);
        }
        self.count_secrets() < count_before
    }

    /// Returns whether `operator` is a recipient of `ceremony`, and has neither its share nor the
    /// key that decrypts it.
    pub fn lacks_share(&self, ceremony: &CeremonyState, operator: OperatorId) -> bool {
        !self.has_share(ceremony.id)
            && (ceremony.find_encryption_key(operator))
                .is_some_and(|key| !self.has_decryption_key(key))
    }

    /// Returns the public keys and the ceremonies, which determine the secrets.
    pub fn list_public_names(&self) -> (Vec<&EncryptionKey>, Vec<&CeremonyId>) {
        (
            self.decryption_keys.keys().collect(),
            self.shares.keys().collect(),
        )
    }

    pub fn count_secrets(&self) -> usize {
        self.decryption_keys.len() + self.shares.len()
    }
}
