//! What follows from the registry's entry for this operator: a refusal, or its retirement.

use std::sync::Arc;

use vidalia_governance::{Governance, compute_fingerprint};
use vidalia_storage::FileSystem;
use vidalia_types::{Job, OperatorIdentity, Queue};

use crate::{CeremonyError, OperatorSecrets, key_ring::KeyRing};

pub(crate) struct OwnEntry {
    /// As the operator created it.
    identity: OperatorIdentity,
    directory: Arc<dyn FileSystem>,
    is_retired: bool,
    /// Ends the process with a refusal, or erases the vote key.
    pub due_job: Option<Job<Result<(), CeremonyError>>>,
}

impl OwnEntry {
    pub fn new(identity: OperatorIdentity, directory: Arc<dyn FileSystem>) -> Self {
        Self {
            identity,
            directory,
            is_retired: false,
            due_job: None,
        }
    }

    /// Checks that `entry` has this operator's keys. Its encryption key no longer matters once the
    /// operator has joined and erased its first one from `ring`.
    pub fn check_entry(
        &self,
        entry: &OperatorIdentity,
        ring: &KeyRing,
    ) -> Result<(), CeremonyError> {
        let own = &self.identity;
        let is_own = (entry.identity_key, entry.vote_key) == (own.identity_key, own.vote_key)
            && (entry.encryption_key == own.encryption_key
                || !ring.has_decryption_key(&own.encryption_key));
        is_own
            .then_some(())
            .ok_or_else(|| CeremonyError::ForeignEntry {
                operator: entry.id,
                fingerprint: compute_fingerprint(entry),
            })
    }

    /// Returns whether the operator may act on `governance`.
    pub fn accept_governance(&mut self, governance: &Governance, ring: &KeyRing) -> bool {
        if let Some(entry) = governance.find_identity(self.identity.id)
            && let Err(error) = self.check_entry(entry, ring)
        {
            self.due_job = Some(Job::new(Queue::Transfer, "refuse_entry", || Err(error)));
            return false;
        }
        if governance.is_retired(self.identity.id) && !std::mem::replace(&mut self.is_retired, true)
        {
            let directory = self.directory.clone();
            self.due_job = Some(Job::new(Queue::Transfer, "erase_vote_key", move || {
                OperatorSecrets::erase_vote_key(&*directory)
            }));
        }
        true
    }
}
