//! Replaces the registered encryption key just before an expected resharing.
//!
//! That key is on the disk for a whole epoch, so a copy of the secrets would also yield the next share.

use vidalia_dealing::DecryptionKey;
use vidalia_governance::GovernanceOperation;
use vidalia_types::{EncryptionKey, Epoch, Hash};

use crate::{key_ring::access_secrets, key_store::KeyStore, outbox::Subject, pass::Pass};

/// Time before a scheduled refresh at which the key is replaced, up to a quarter of the epoch.
const MAX_LEAD_MS: u64 = 60_000;
/// Replaced keys stay until the switch, because a restart can undo their replacement.
const MAX_KEY_COUNT: usize = 12;

/// The current epoch, and the open proposal unless the scheduled refresh is near.
type Cause = (Epoch, Option<Hash>);

/// The last key that this process has generated for a `Cause`.
#[derive(Default)]
pub(crate) struct KeyRotation(Option<(Cause, EncryptionKey)>);

fn find_cause(pass: &mut Pass<'_>) -> Option<Cause> {
    let governance = pass.governance;
    let (committee, parameters) = (
        governance.get_committee(),
        governance.get_rules().parameters,
    );
    committee
        .find_index(pass.operator)
        .filter(|_| governance.get_running_ceremony().is_none())?;
    let lead_ms = MAX_LEAD_MS.min(parameters.refresh_interval_ms / 4);
    let delay_ms =
        (governance.get_refresh_due_ms()).saturating_sub(pass.now.unix_ms.saturating_add(lead_ms));
    let proposal = match pass.check_due(pass.now.monotonic_ms.saturating_add(delay_ms)) {
        true => None,
        false => Some(governance.find_resharing_proposal(pass.operator)?),
    };
    Some((committee.epoch, proposal))
}

impl KeyRotation {
    /// Takes the next step toward replacing the `registered` key, if a resharing is expected.
    pub fn plan_steps(
        &mut self,
        pass: &mut Pass<'_>,
        store: &mut KeyStore,
        registered: EncryptionKey,
    ) {
        let Some(cause @ (epoch, _)) = find_cause(pass).filter(|_| store.is_durable()) else {
            return;
        };
        match self.0.filter(|(last_cause, _)| *last_cause == cause) {
            None if store.get_ring().count_secrets() < MAX_KEY_COUNT => {
                let key =
                    access_secrets(|| DecryptionKey::generate(&mut pass.entropy.create_rng()));
                let key = (store.edit_ring()).add_decryption_key(pass.operator, epoch, &key);
                self.0 = Some((cause, key));
            }
            Some((_, key)) if key != registered => {
                pass.require_operation(Subject::Registration(key), || {
                    GovernanceOperation::RegisterKey {
                        epoch,
                        previous: registered,
                        key,
                    }
                })
            }
            _ => {}
        }
    }
}
