//! The core that a replica drives.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vidalia_crypto::{EntropySource, EpochKeys};
use vidalia_governance::{CeremonyId, CeremonySummary, Governance, GovernanceOperation};
use vidalia_storage::FileSystem;
use vidalia_types::{Checkpoint, Genesis, Job, Now, OperatorId, Period, Queue, RegistryId};

use crate::{
    CeremonyError, Completion, OperatorSecrets,
    attempt::Attempt,
    escrow_writer::{EscrowSettings, EscrowWriter},
    identity_file::IdentityFile,
    jobs::JobResult,
    key_ring::access_secrets,
    key_store::{KeyFileStatus, KeyStore},
    outbox::{Outbox, Subject},
    own_entry::{has_foreign_entry, is_own_entry},
    pass::Pass,
    shares::Shares,
};

/// Time between the reseed requests of consecutive leaders; normally only the first is sent.
const RESEED_STAGGER_MS: u64 = 500;

/// What the driver does for a `Ceremony`.
#[derive(Debug)]
pub enum Action {
    /// Submits an encoded, signed request to the ledger. It may be lost.
    Submit(Vec<u8>),
    Run(Job<Completion>),
}

/// The operator's view of the key sharing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CeremonyStatus {
    /// Whether the operator holds a share of the current epoch.
    pub has_share: bool,
    /// The phase of the running ceremony, and who it waits for.
    pub running: Option<CeremonySummary>,
    /// Dealers whose dealing in the running ceremony this operator has found invalid.
    pub invalid_dealers: Vec<OperatorId>,
    /// When a resharing starts for members that have lost their share.
    pub recovery_due_ms: Option<u64>,
    pub key_files: KeyFileStatus,
}

/// The first checkpoint of the latest leader term.
struct LeaderSeed {
    checkpoint: Checkpoint,
    received_ms: u64,
}

impl LeaderSeed {
    fn plan_reseed(&self, pass: &mut Pass<'_>, term_periods: u64) {
        let period = self.checkpoint.period;
        let is_term_current =
            Period::from_timestamp(pass.now.unix_ms).0 <= period.0.saturating_add(term_periods);
        let order = &pass.governance.get_leader_schedule().order;
        if let Some(rank) = order.iter().position(|&leader| leader == pass.operator)
            && is_term_current
            && pass.governance.is_reseed_period(period)
            && pass.check_due(self.received_ms + rank as u64 * RESEED_STAGGER_MS)
        {
            pass.require_operation(Subject::Reseed(period), || {
                GovernanceOperation::ReseedLeaders(self.checkpoint)
            });
        }
    }
}

/// One operator's part in key generation, resharing and the reseeding of the leader schedule.
pub struct Ceremony {
    registry_id: RegistryId,
    operator: OperatorId,
    leader_term_periods: u64,
    governance: Option<Arc<Governance>>,
    is_caught_up: bool,
    can_report: bool,
    entropy: EntropySource,
    outbox: Outbox,
    has_foreign_entry: bool,
    shares: Shares,
    /// For the running ceremony, if the operator is one of its dealers.
    attempt: Option<Attempt>,
    leader_seed: Option<LeaderSeed>,
    /// 0 after an input that may change what is due.
    next_pass_ms: u64,
}

impl Ceremony {
    /// Reads the secrets of `operator`. `entropy` generates its decryption keys and dealings.
    pub fn open(
        genesis: Arc<Genesis>,
        operator: OperatorId,
        secrets_directory: Arc<dyn FileSystem>,
        entropy: EntropySource,
    ) -> Result<Self, CeremonyError> {
        let secrets = OperatorSecrets::load(&*secrets_directory)?;
        if secrets.identity.id != operator {
            return Err(CeremonyError::WrongOperator {
                expected: operator,
                actual: secrets.identity.id,
            });
        }
        let identity_file = IdentityFile::read_from(&*secrets_directory)?;
        let store = access_secrets(|| KeyStore::open(secrets_directory, identity_file))?;
        if genesis.operators.iter().any(|founder| {
            founder.id == operator && !is_own_entry(founder, &secrets.identity, store.get_ring())
        }) {
            return Err(CeremonyError::ForeignEntry(operator));
        }
        let registry_id = genesis.compute_registry_id();
        Ok(Self {
            registry_id,
            operator,
            leader_term_periods: genesis.parameters.leader_term_periods,
            governance: None,
            is_caught_up: false,
            can_report: true,
            entropy,
            outbox: Outbox::new(registry_id, operator, secrets.identity_key),
            has_foreign_entry: false,
            shares: Shares::new(store),
            attempt: None,
            leader_seed: None,
            next_pass_ms: 0,
        })
    }

    /// Makes each key and share wait for its encrypted copy before the ledger learns of it.
    pub fn set_escrow(&mut self, settings: EscrowSettings) {
        self.shares.store.escrow = Some(EscrowWriter::new(settings, self.entropy.split_source()));
    }

    /// Sets the executed and durable state, which erases the secrets of earlier epochs. The
    /// operator starts no other work and submits nothing unless `is_caught_up`.
    pub fn set_governance(&mut self, _now: Now, governance: Arc<Governance>, is_caught_up: bool) {
        let revision = self
            .governance
            .as_ref()
            .map(|governance| governance.get_revision());
        if revision == Some(governance.get_revision()) && is_caught_up == self.is_caught_up {
            return;
        }
        let store = &self.shares.store;
        if has_foreign_entry(&governance, store.get_identity(), store.get_ring()) {
            self.has_foreign_entry = true;
            return;
        }
        access_secrets(|| self.shares.update_keys(&governance, self.operator));
        let running_id = governance
            .get_running_ceremony()
            .map(|ceremony| ceremony.id);
        self.attempt
            .take_if(|attempt| Some(attempt.id) != running_id);
        self.leader_term_periods = governance.get_rules().parameters.leader_term_periods;
        self.governance = Some(governance);
        self.is_caught_up = is_caught_up;
        self.next_pass_ms = 0;
    }

    /// Sets whether the operator could serve in the next committee. While it could not, it withholds
    /// its readiness report, and still deals, approves and decrypts.
    pub fn set_can_report(&mut self, can_report: bool) {
        if std::mem::replace(&mut self.can_report, can_report) != can_report {
            self.next_pass_ms = 0;
        }
    }

    /// Takes a verified checkpoint; the first one of each term reseeds the leader schedule.
    pub fn handle_checkpoint(&mut self, now: Now, checkpoint: &Checkpoint) {
        let is_newer = self
            .leader_seed
            .as_ref()
            .is_none_or(|seed| seed.checkpoint.period < checkpoint.period);
        if is_newer && checkpoint.period.0.is_multiple_of(self.leader_term_periods) {
            self.leader_seed = Some(LeaderSeed {
                checkpoint: *checkpoint,
                received_ms: now.monotonic_ms,
            });
            self.next_pass_ms = 0;
        }
    }

    /// Takes the result of a job. After an error the process must end.
    pub fn handle_completion(
        &mut self,
        now: Now,
        completion: Completion,
    ) -> Result<(), CeremonyError> {
        self.next_pass_ms = 0;
        match (completion.0, &mut self.attempt) {
            (JobResult::Stored(result), _) => {
                access_secrets(|| self.shares.store.finish_job(result));
                self.update_keys();
            }
            (JobResult::Escrowed(result), _) => {
                let escrow = self.shares.store.escrow.as_mut();
                escrow.expect("it started the job").finish_job(result)
            }
            (JobResult::ForeignEntry, _) => return Err(CeremonyError::ForeignEntry(self.operator)),
            (JobResult::InvalidRecipients(error), _) => return Err(error.into()),
            (JobResult::Decrypted(id, result), _) => {
                access_secrets(|| self.shares.record_decryption(id, result));
                self.update_keys();
            }
            (JobResult::Dealt(id, dealing), Some(attempt)) if id == attempt.id => {
                attempt.record_dealing(dealing)
            }
            (JobResult::Verified(id, dealer, result), Some(attempt)) if id == attempt.id => {
                if let Err(error) = &result {
                    tracing::warn!(?id, %dealer, %error, "invalid dealing");
                }
                attempt.record_verdict(now.monotonic_ms, dealer, result.is_ok());
            }
            (JobResult::Dealt(..) | JobResult::Verified(..), _) => {}
        }
        Ok(())
    }

    fn update_keys(&mut self) {
        if let Some(governance) = &self.governance {
            access_secrets(|| self.shares.update_keys(governance, self.operator));
        }
    }

    /// Returns the actions that are due. Call it after inputs and several times per second.
    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        let mut actions = Vec::new();
        if now.monotonic_ms >= self.next_pass_ms {
            self.next_pass_ms = u64::MAX;
            if let Some(governance) = self.governance.clone().filter(|_| self.is_caught_up) {
                actions = access_secrets(|| self.run_pass(now, &governance));
            }
        }
        let jobs = [
            self.shares
                .store
                .try_start_job(now.monotonic_ms)
                .map(|job| job.map(JobResult::Stored)),
            (self.shares.store)
                .try_start_escrow_job(now.monotonic_ms)
                .map(|job| job.map(JobResult::Escrowed)),
            // Only a completion can end the process.
            std::mem::take(&mut self.has_foreign_entry)
                .then(|| Job::new(Queue::Secrets, "refuse_entry", || JobResult::ForeignEntry)),
        ];
        actions.extend(
            jobs.into_iter()
                .flatten()
                .map(|job| Action::Run(job.map(Completion))),
        );
        actions
    }

    fn run_pass(&mut self, now: Now, governance: &Arc<Governance>) -> Vec<Action> {
        // A report would count toward a committee in which this operator cannot vote.
        if self.shares.store.is_vote_key_erased()
            && governance.find_identity(self.operator).is_some()
        {
            tracing::error!(operator = %self.operator, "the vote key was erased after a removal that a restart has undone; replace this operator with a new identity");
            return Vec::new();
        }
        let mut pass = Pass {
            now,
            registry_id: self.registry_id,
            operator: self.operator,
            governance,
            can_report: self.can_report,
            entropy: &mut self.entropy,
            jobs: Vec::new(),
            outbox: &mut self.outbox,
            next_pass_ms: u64::MAX,
        };
        self.shares.plan_steps(&mut pass);
        if let Some(ceremony) = governance
            .get_running_ceremony()
            .filter(|ceremony| !ceremony.is_sharing_defined && !ceremony.is_awaiting_keys())
            && let Some(member_index) = governance.get_committee().find_index(self.operator)
        {
            self.attempt
                .get_or_insert_with(|| {
                    Attempt::new(
                        now.monotonic_ms,
                        self.registry_id,
                        ceremony,
                        member_index,
                        governance.get_sharing().is_some(),
                    )
                })
                .plan_steps(&mut pass, ceremony, self.shares.get_current_share());
        }
        if let Some(seed) = &self.leader_seed {
            seed.plan_reseed(&mut pass, self.leader_term_periods);
        }
        let (requests, retry_ms) = pass.outbox.finish_pass();
        self.next_pass_ms = pass.next_pass_ms.min(retry_ms.unwrap_or(u64::MAX));
        requests
            .into_iter()
            .map(Action::Submit)
            .chain(pass.jobs.into_iter().map(Action::Run))
            .collect()
    }

    /// Returns the keys of the current epoch, or `None` in epoch 0. The result is a new `Arc` only
    /// after a switch, and when a missing share has been recovered.
    pub fn get_keys(&self) -> Option<Arc<EpochKeys>> {
        self.shares.keys.clone()
    }

    /// Returns whether the operator is a recipient of the running ceremony of `governance`, and cannot
    /// obtain its share. It then counts as faulty, and must not help to end the epoch.
    pub fn lacks_next_share(&self, governance: &Governance) -> bool {
        (governance.get_running_ceremony())
            .is_some_and(|ceremony| self.shares.lacks_share(ceremony, self.operator))
    }

    /// Returns whether the operator holds its share of `ceremony`, which may still be running.
    pub fn has_share(&self, ceremony: CeremonyId) -> bool {
        self.shares.store.get_ring().has_share(ceremony)
    }

    pub fn get_status(&self) -> CeremonyStatus {
        CeremonyStatus {
            has_share: self.shares.get_current_share().is_some(),
            running: self
                .governance
                .as_ref()
                .and_then(|governance| governance.build_ceremony_summary()),
            invalid_dealers: self
                .attempt
                .as_ref()
                .map(Attempt::list_invalid_dealers)
                .unwrap_or_default(),
            recovery_due_ms: self
                .governance
                .as_ref()
                .and_then(|governance| governance.find_recovery_due_ms()),
            key_files: self.shares.store.get_status(),
        }
    }
}
