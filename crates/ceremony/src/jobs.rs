//! The curve arithmetic of a ceremony, as background jobs.

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use vidalia_crypto::{BlsSecretKey, EntropySource, run_and_zeroize_stack};
use vidalia_dealing::{
    AcceptedDealing, DealingContext, DealingError, DecryptionKey, combine_dealings, create_dealing,
    decrypt_share, verify_dealing,
};
use vidalia_governance::{CeremonyId, CeremonyState, DealingEntry, Governance};
use vidalia_storage::StorageResult;
use vidalia_types::{EscrowPublicKey, Job, OperatorId, PublicSharing, Queue, RegistryId};

use crate::key_store::DiskReport;

/// Exceeds the stack use of every job.
pub(crate) const JOB_STACK_BYTES: usize = 512 * 1024;

/// The result of a job, for `Ceremony::handle_completion`.
pub struct Completion(pub(crate) JobResult);

impl fmt::Debug for Completion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A result may hold a key share.
        formatter.debug_struct("Completion").finish_non_exhaustive()
    }
}

pub(crate) enum JobResult {
    Stored(StorageResult<DiskReport>),
    Escrowed(StorageResult<EscrowPublicKey>),
    ForeignEntry,
    InvalidRecipients(Arc<DealingError>),
    Dealt(CeremonyId, Vec<u8>),
    Verified(CeremonyId, OperatorId, Result<(), DealingError>),
    Decrypted(
        CeremonyId,
        Result<Box<(PublicSharing, BlsSecretKey)>, DealingError>,
    ),
}

/// Returns what every dealing of `ceremony` is bound to. It verifies each recipient's key.
pub fn build_dealing_context(
    registry_id: RegistryId,
    ceremony: &CeremonyState,
) -> Result<DealingContext, DealingError> {
    let committee = &ceremony.committee;
    let operators = committee.members.iter().map(|member| member.id);
    let recipients: Vec<_> = operators
        .zip(ceremony.encryption_keys.iter().copied())
        .collect();
    DealingContext::new(
        registry_id,
        ceremony.id.epoch,
        ceremony.id.attempt,
        committee.get_quorum(),
        &recipients,
    )
}

/// Builds the jobs of one ceremony, which share one `DealingContext`.
#[derive(Clone)]
pub(crate) struct JobBuilder {
    registry_id: RegistryId,
    ceremony: Arc<CeremonyState>,
    /// Built by the first job, because that takes too long for the core's thread.
    context: Arc<OnceLock<Result<DealingContext, Arc<DealingError>>>>,
}

impl JobBuilder {
    pub fn new(registry_id: RegistryId, ceremony: &CeremonyState) -> Self {
        Self {
            registry_id,
            ceremony: Arc::new(ceremony.clone()),
            context: Arc::default(),
        }
    }

    fn build_job(
        &self,
        name: &'static str,
        work: impl FnOnce(&DealingContext, CeremonyId) -> JobResult + Send + 'static,
    ) -> Job<Completion> {
        let Self {
            registry_id,
            ceremony,
            context,
        } = self.clone();
        Job::new(Queue::Background, name, move || {
            Completion(
                match context
                    .get_or_init(|| build_dealing_context(registry_id, &ceremony).map_err(Arc::new))
                {
                    Ok(context) => {
                        run_and_zeroize_stack::<JOB_STACK_BYTES, _>(|| work(context, ceremony.id))
                    }
                    Err(error) => JobResult::InvalidRecipients(error.clone()),
                },
            )
        })
    }

    /// Deals `secret`, the current share of `dealer`, or a random secret in key generation.
    pub fn build_dealing_job(
        &self,
        dealer: OperatorId,
        secret: Option<&BlsSecretKey>,
        mut entropy: EntropySource,
    ) -> Job<Completion> {
        let secret = secret.cloned();
        self.build_job("create_dealing", move |context, id| {
            JobResult::Dealt(
                id,
                create_dealing(context, dealer, secret.as_ref(), &mut entropy.create_rng()),
            )
        })
    }

    /// Verifies `dealing`. In a resharing, it must deal the dealer's current share.
    pub fn build_verification_job(
        &self,
        governance: Arc<Governance>,
        dealing: DealingEntry,
    ) -> Job<Completion> {
        self.build_job("verify_dealing", move |context, id| {
            let public_share = governance
                .get_sharing()
                .map(|sharing| &sharing.public_shares[usize::from(dealing.dealer_index)]);
            let bytes = governance.get_dealing_bytes(&dealing);
            JobResult::Verified(
                id,
                dealing.dealer,
                verify_dealing(context, dealing.dealer, bytes, public_share),
            )
        })
    }

    /// Combines `dealings`, which define the sharing, and decrypts the share at `recipient_index`.
    pub fn build_decryption_job(
        &self,
        governance: Arc<Governance>,
        dealings: Vec<DealingEntry>,
        recipient_index: usize,
        key: DecryptionKey,
    ) -> Job<Completion> {
        self.build_job("decrypt_share", move |context, id| {
            let dealings: Vec<_> = dealings
                .iter()
                .map(|dealing| AcceptedDealing {
                    dealer_index: dealing.dealer_index.into(),
                    bytes: governance.get_dealing_bytes(dealing),
                })
                .collect();
            let agreed_sharing = governance
                .get_sharing()
                .filter(|_| governance.get_committee().epoch == id.epoch);
            let result = agreed_sharing
                .cloned()
                .map_or_else(|| combine_dealings(context, &dealings), Ok)
                .and_then(|sharing| {
                    let share = decrypt_share(context, &dealings, &sharing, recipient_index, &key)?;
                    Ok(Box::new((sharing, share)))
                });
            JobResult::Decrypted(id, result)
        })
    }
}
