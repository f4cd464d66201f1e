//! Replaces the registered encryption key if it is unusable, and just before an expected resharing.
//!
//! That key is on the disk for a whole epoch, so a copy of the secrets would also yield the next share.
//! For the same reason, a replaced key is never registered again.

use std::collections::BTreeSet;

use vidalia_dealing::DecryptionKey;
use vidalia_governance::{CeremonyId, GovernanceOperation};
use vidalia_types::{EncryptionKey, Epoch, Hash};

use crate::{
    key_ring::{KeyRing, access_secrets},
    key_store::KeyStore,
    outbox::Subject,
    pass::Pass,
};

/// Time before a scheduled refresh at which the key is replaced, up to a quarter of the epoch.
const MAX_LEAD_MS: u64 = 60_000;
/// Up to this many secrets, replaced keys stay, because a restart can undo their replacement.
const MAX_SECRET_COUNT: usize = 12;

/// A reason for one new key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// The registered key is lost, used, or from an earlier epoch.
    StaleKey(EncryptionKey),
    /// The attempt waits for new keys.
    Attempt(CeremonyId),
    ScheduledRefresh,
    OwnApproval(Hash),
    /// The proposal has at least this many approvals.
    ApprovalCount(Hash, usize),
}

/// The causes that this process has seen in `epoch`, and the key that it generated after the last.
#[derive(Default)]
pub(crate) struct KeyRotation {
    epoch: Epoch,
    causes: BTreeSet<Cause>,
    key: Option<EncryptionKey>,
    /// The registered key at the last pass.
    registered: Option<EncryptionKey>,
}

/// Returns why a member replaces the usable key `registered`. Faulty members alone add no cause.
fn list_causes(pass: &mut Pass<'_>, ring: &KeyRing, registered: EncryptionKey) -> BTreeSet<Cause> {
    let (governance, mut causes) = (pass.governance, BTreeSet::new());
    let committee = governance.get_committee();
    if committee.find_index(pass.operator).is_none() {
        return causes;
    }
    if ring.find_key_epoch(&registered) < Some(committee.epoch) {
        causes.insert(Cause::StaleKey(registered));
    }
    let awaiting =
        (governance.get_running_ceremony()).filter(|ceremony| ceremony.is_awaiting_keys());
    causes.extend(awaiting.map(|ceremony| Cause::Attempt(ceremony.id)));
    let lead_ms = MAX_LEAD_MS.min(governance.get_rules().parameters.refresh_interval_ms / 4);
    let delay_ms =
        (governance.get_refresh_due_ms()).saturating_sub(pass.now.unix_ms.saturating_add(lead_ms));
    if governance.get_running_ceremony().is_none()
        && pass.check_due(pass.now.monotonic_ms.saturating_add(delay_ms))
    {
        causes.insert(Cause::ScheduledRefresh);
    }
    let min_count = committee.get_fault_limit() + 1;
    for (id, approvers) in governance.iterate_resharing_proposals(pass.operator) {
        causes.extend((approvers.contains(&pass.operator)).then_some(Cause::OwnApproval(id)));
        for count in [min_count, min_count.max(committee.get_quorum() - 1)] {
            causes.extend((approvers.len() >= count).then_some(Cause::ApprovalCount(id, count)));
        }
    }
    causes
}

impl KeyRotation {
    /// Takes the next step toward a new key, if one is due. Returns whether the operator holds the
    /// registered key, and the current epoch's dealings do not address it.
    pub fn plan_registration(&mut self, pass: &mut Pass<'_>, store: &mut KeyStore) -> bool {
        let (governance, operator) = (pass.governance, pass.operator);
        let Some(&previous) = governance.find_registered_key(operator) else {
            return false;
        };
        let epoch = governance.get_committee().epoch;
        if epoch != self.epoch {
            *self = Self {
                epoch,
                ..Self::default()
            };
            // An earlier process may have left the epoch's first registration unfinished.
            if governance.is_registered_key_used(operator) {
                self.key = store.get_ring().find_only_key(epoch);
                self.causes
                    .extend(self.key.map(|_| Cause::StaleKey(previous)));
            }
        }
        // A registration names the key that it replaces, so it can commit until that key changes.
        if self
            .registered
            .replace(previous)
            .is_some_and(|key| key != previous)
        {
            for _ in MAX_SECRET_COUNT..store.get_ring().count_secrets() {
                (store.edit_ring()).remove_replaced_key(governance, operator, self.key);
            }
        }
        let is_usable = store.get_ring().has_decryption_key(&previous)
            && !governance.is_registered_key_used(operator);
        let causes = match is_usable {
            true => list_causes(pass, store.get_ring(), previous),
            false => [Cause::StaleKey(previous)].into(),
        };
        if causes.is_empty() || !store.is_durable() {
            return is_usable;
        }
        if !causes.is_subset(&self.causes) {
            let key = access_secrets(|| DecryptionKey::generate(&mut pass.entropy.create_rng()));
            let ring = store.edit_ring();
            self.key = Some(ring.add_decryption_key(operator, epoch, &key));
            self.causes.extend(causes);
        } else if let Some(key) = self.key.filter(|key| *key != previous) {
            pass.require_operation(Subject::Registration(key), || {
                GovernanceOperation::RegisterKey {
                    epoch,
                    previous,
                    key,
                }
            });
        }
        is_usable
    }
}
