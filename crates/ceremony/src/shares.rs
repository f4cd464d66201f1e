//! A recipient's part: it keeps an encryption key registered, decrypts its shares and reports.
//!
//! The ledger learns of a key or a share only after it is durable.

use std::{collections::BTreeMap, sync::Arc};

use vidalia_crypto::{BlsSecretKey, EpochKeys};
use vidalia_dealing::DealingError;
use vidalia_governance::{CeremonyId, CeremonyState, Governance, GovernanceOperation};
use vidalia_types::{OperatorId, ProtocolVersion, PublicSharing};

use crate::{
    attempt::RESHARING_STAGGER_MS, jobs::JobBuilder, key_ring::access_secrets, key_store::KeyStore,
    outbox::Subject, pass::Pass, rotation::KeyRotation,
};

enum Decryption {
    Running,
    /// The share is in the key ring.
    Finished(PublicSharing),
    Failed,
}

pub(crate) struct Shares {
    pub store: KeyStore,
    /// Of the current epoch.
    pub keys: Option<Arc<EpochKeys>>,
    /// For the completed and the running ceremony.
    decryptions: BTreeMap<CeremonyId, Decryption>,
    /// The running resharing, and when this operator first saw its sharing defined.
    defined_ms: Option<(CeremonyId, u64)>,
    rotation: KeyRotation,
}

impl Shares {
    pub fn new(store: KeyStore) -> Self {
        Self {
            store,
            keys: None,
            decryptions: BTreeMap::new(),
            defined_ms: None,
            rotation: KeyRotation::default(),
        }
    }

    pub fn get_current_share(&self) -> Option<&BlsSecretKey> {
        self.keys.as_ref()?.share.as_ref()
    }

    /// Returns whether `operator` is a recipient of `ceremony`, and cannot obtain its share.
    pub fn lacks_share(&self, ceremony: &CeremonyState, operator: OperatorId) -> bool {
        self.store.get_ring().lacks_share(ceremony, operator)
            || matches!(self.decryptions.get(&ceremony.id), Some(Decryption::Failed))
    }

    pub fn record_decryption(
        &mut self,
        id: CeremonyId,
        result: Result<Box<(PublicSharing, BlsSecretKey)>, DealingError>,
    ) {
        let decryption = match result {
            Ok(output) => {
                tracing::info!(epoch = %id.epoch, "decrypted the key share");
                self.store.edit_ring().add_share(id, &output.1);
                Decryption::Finished(output.0)
            }
            Err(error) => {
                tracing::error!(?id, %error, "the accepted dealings give this operator no share");
                Decryption::Failed
            }
        };
        self.decryptions.insert(id, decryption);
    }

    /// Erases obsolete secrets and brings `keys` up to date with `governance` and the key ring.
    pub fn update_keys(&mut self, governance: &Governance, operator: OperatorId) {
        self.store.erase_obsolete(governance, operator);
        let completed = governance.get_completed_ceremony();
        let ceremonies = [completed, governance.get_running_ceremony()];
        self.decryptions.retain(|id, _| {
            ceremonies
                .iter()
                .flatten()
                .any(|ceremony| ceremony.id == *id)
        });
        let (Some(ceremony), Some(sharing)) = (completed, governance.get_sharing()) else {
            self.keys = None;
            return;
        };
        let committee = governance.get_committee();
        let is_same_epoch = self
            .keys
            .as_ref()
            .is_some_and(|keys| keys.committee.epoch == committee.epoch);
        if is_same_epoch && self.get_current_share().is_some() {
            return;
        }
        let public_share = committee
            .find_index(operator)
            .map(|index| sharing.public_shares[index]);
        let mut share = public_share.and_then(|_| self.store.get_ring().find_share(ceremony.id));
        if share
            .take_if(|share| Some(access_secrets(|| share.get_public_key())) != public_share)
            .is_some()
        {
            tracing::error!(id = ?ceremony.id, "discarding a stored share that is not on the agreed polynomial");
            self.store.edit_ring().remove_share(ceremony.id);
        }
        if !is_same_epoch || share.is_some() {
            self.keys = Some(Arc::new(EpochKeys {
                committee: committee.clone(),
                sharing: sharing.clone(),
                share,
            }));
        }
    }

    /// Takes the next steps for the registered key, the current share and the next share.
    pub fn plan_steps(&mut self, pass: &mut Pass<'_>) {
        let governance = pass.governance;
        let has_share = self.get_current_share().is_some();
        if !self
            .store
            .plan_salvage(governance, pass.operator, has_share)
        {
            return;
        }
        let has_fresh_key = self.rotation.plan_registration(pass, &mut self.store);
        self.store.plan_escrow_erasure(governance, pass.operator);
        if let Some(ceremony) = governance.get_completed_ceremony()
            && ceremony.committee.find_index(pass.operator).is_some()
            && self.get_current_share().is_none()
        {
            let is_recoverable = self.plan_decryption(pass, ceremony);
            // Without a fresh key, the resharing would encrypt the new share to the lost one.
            if !is_recoverable && has_fresh_key && !governance.has_requested_reshare(pass.operator)
            {
                let epoch = ceremony.id.epoch;
                pass.require_operation(Subject::Reshare(epoch), || {
                    GovernanceOperation::RequestReshare { epoch }
                });
            }
        }
        if let Some(ceremony) = governance
            .get_running_ceremony()
            .filter(|ceremony| ceremony.is_sharing_defined)
        {
            self.plan_report(pass, ceremony);
        }
    }

    /// Starts to decrypt the share of `ceremony`, once. Returns false if that cannot succeed.
    fn plan_decryption(&mut self, pass: &mut Pass<'_>, ceremony: &CeremonyState) -> bool {
        if let Some(decryption) = self.decryptions.get(&ceremony.id) {
            return !matches!(decryption, Decryption::Failed);
        }
        let Some(index) = ceremony.committee.find_index(pass.operator) else {
            return false;
        };
        let Some(key) = self
            .store
            .get_ring()
            .find_decryption_key(&ceremony.encryption_keys[index])
        else {
            return false;
        };
        tracing::info!(epoch = %ceremony.id.epoch, "decrypting the key share");
        let jobs = JobBuilder::new(pass.registry_id, ceremony);
        pass.jobs.push(jobs.build_decryption_job(
            pass.governance.clone(),
            ceremony.dealings.clone(),
            index,
            key,
        ));
        self.decryptions.insert(ceremony.id, Decryption::Running);
        true
    }

    /// Spreads the decryptions of a resharing, so that few members are slowed down at a time.
    /// The agreement starts the deadline of the switch, so no member waits beyond it.
    fn is_decryption_due(&mut self, pass: &mut Pass<'_>, ceremony: &CeremonyState) -> bool {
        self.defined_ms.take_if(|(id, _)| *id != ceremony.id);
        let (_, defined_ms) = *self
            .defined_ms
            .get_or_insert((ceremony.id, pass.now.monotonic_ms));
        let index = ceremony.committee.find_index(pass.operator).unwrap_or(0);
        pass.governance.get_sharing().is_none()
            || ceremony.agreement.is_some()
            || pass.check_due(defined_ms + index as u64 * RESHARING_STAGGER_MS)
    }

    fn plan_report(&mut self, pass: &mut Pass<'_>, ceremony: &CeremonyState) {
        let has_reported = ceremony.reports.contains_key(&pass.operator);
        if has_reported && self.store.get_ring().find_share(ceremony.id).is_some() {
            return;
        }
        if has_reported && self.lacks_share(ceremony, pass.operator) {
            if pass.governance.get_rules().has_version(ProtocolVersion::V5)
                && !ceremony.has_withdrawn(pass.operator)
            {
                pass.require_operation(Subject::Withdrawal(ceremony.id), || {
                    GovernanceOperation::WithdrawReport(ceremony.id)
                });
            }
            return;
        }
        if self.is_decryption_due(pass, ceremony) {
            self.plan_decryption(pass, ceremony);
        }
        if let Some(Decryption::Finished(sharing)) = self.decryptions.get(&ceremony.id)
            && self.store.is_durable()
            && pass.can_report
        {
            pass.require_operation(Subject::Report(ceremony.id), || {
                GovernanceOperation::ReportReady {
                    ceremony: ceremony.id,
                    sharing: sharing.clone(),
                }
            });
        }
    }
}
