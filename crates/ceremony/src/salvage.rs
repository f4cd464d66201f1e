//! Recovery of secrets from a quarantined file.
//!
//! The ledger has the public side of every secret, so the search needs no intact structure: it
//! tries the 32 bytes at each offset. Either the share or its decryption key restores the share.

use vidalia_crypto::BlsSecretKey;
use vidalia_dealing::DecryptionKey;
use vidalia_governance::{CeremonyId, Governance};
use vidalia_storage::{File, StorageResult};
use vidalia_types::{BlsPublicKey, EncryptionKey, Epoch, OperatorId};
use zeroize::Zeroizing;

use crate::key_ring::{KeyRing, access_secrets, iterate_addressed_keys};

/// About six times the length of a key file during a resharing.
const MAX_SEARCHED_BYTES: u64 = 4_096;

/// The public sides of the secrets that an operator needs and its ring lacks.
pub(crate) struct MissingSecrets {
    operator: OperatorId,
    epoch: Epoch,
    keys: Vec<EncryptionKey>,
    share: Option<(CeremonyId, BlsPublicKey)>,
}

impl MissingSecrets {
    pub fn new(governance: &Governance, operator: OperatorId, ring: &KeyRing) -> Self {
        let committee = governance.get_committee();
        let find_public_share = || {
            let public_shares = &governance.get_sharing()?.public_shares;
            let id = governance.get_completed_ceremony()?.id;
            Some((id, public_shares[committee.find_index(operator)?]))
        };
        Self {
            operator,
            epoch: committee.epoch,
            keys: iterate_addressed_keys(governance, operator)
                .filter(|key| !ring.has_decryption_key(key))
                .copied()
                .collect(),
            share: find_public_share().filter(|(id, _)| ring.find_share(*id).is_none()),
        }
    }

    /// Adds to `found` each missing secret that is intact in `file`.
    pub fn search_file(&self, file: &dyn File, found: &mut KeyRing) -> StorageResult<()> {
        if self.keys.is_empty() && self.share.is_none() {
            return Ok(());
        }
        let length = file.get_length()?.min(MAX_SEARCHED_BYTES) as usize;
        for bytes in Zeroizing::new(file.read_bytes(0, length)?).array_windows() {
            let is_missing_key =
                |key: &DecryptionKey| self.keys.contains(&key.get_encryption_key(self.operator));
            if let Some(key) =
                access_secrets(|| DecryptionKey::from_bytes(bytes).ok().filter(is_missing_key))
            {
                found.add_decryption_key(self.operator, self.epoch, &key);
            }
            if let Some((id, expected)) = self.share
                && let Some(share) = access_secrets(|| {
                    BlsSecretKey::from_bytes(bytes).filter(|key| key.get_public_key() == expected)
                })
            {
                found.add_share(id, &share);
            }
        }
        Ok(())
    }
}
