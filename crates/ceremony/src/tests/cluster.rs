//! Several `Ceremony` instances over one `Governance`, with real dealings and simulated time.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Mutex},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_crypto::{Bls, BlsSecretKey, EntropySource, SignatureScheme};
use vidalia_governance::{
    Change, Governance, GovernanceOperation, Proposal,
    testing::{TestChain, build_genesis},
};
use vidalia_storage::{FileSystem, MemoryFileSystem, StorageError};
use vidalia_types::{
    CHECKPOINT_DST, Checkpoint, Genesis, Job, Now, Operation, OperatorId, OperatorIdentity, Period,
    ProtocolVersion, RawRequest, RequestBody, StateRoot, build_checkpoint_message, decode,
};
use vidalia_verify::{GroupKey, verify_checkpoint};

use crate::{
    Action, Ceremony, Completion, EscrowKey, EscrowSettings, OperatorSecrets, key_files::KeyFile,
};

pub const STEP_MS: u64 = 100;
pub const REGISTRATION_STEPS: usize = (vidalia_governance::KEY_REGISTRATION_MS / STEP_MS) as usize;
pub const SWITCH_DEADLINE_MS: u64 = 8_000;
const TIMEOUT_STEPS: usize = 3_000;

/// Replaces or drops an operation on its way to the ledger.
pub type Filter =
    Box<dyn FnMut(&Governance, u16, GovernanceOperation) -> Option<GovernanceOperation>>;

pub struct Operator {
    pub directory: MemoryFileSystem,
    /// `None` while the operator is stopped.
    pub ceremony: Option<Ceremony>,
    /// Each step runs the jobs of the step before, so that a kill can lose them.
    jobs: Vec<Job<Completion>>,
}

pub struct Cluster {
    pub genesis: Arc<Genesis>,
    pub chain: TestChain,
    pub operators: BTreeMap<u16, Operator>,
    pub rng: ChaCha8Rng,
    pub filter: Filter,
    /// The signer, time and content of every submission, before `filter`.
    pub submissions: Vec<(u16, u64, GovernanceOperation)>,
    pub job_counts: BTreeMap<&'static str, usize>,
    /// The escrow directory of all operators.
    pub escrow: MemoryFileSystem,
    has_escrow: bool,
    failing_escrows: Arc<Mutex<BTreeSet<u16>>>,
}

pub fn create_secrets(id: u16, rng: &mut ChaCha8Rng) -> (MemoryFileSystem, OperatorIdentity) {
    let directory = MemoryFileSystem::new();
    let identity = OperatorSecrets::create(
        &directory,
        rng,
        OperatorId(id),
        "test",
        "test.invalid:1",
        format!("http://operator-{id}.invalid"),
    );
    (directory, identity.unwrap())
}

pub fn build_escrow_key(id: u16) -> EscrowKey {
    EscrowKey::from_seed(&[id as u8; 32])
}

pub(crate) fn read_key_file(directory: &dyn FileSystem) -> KeyFile {
    let identity = OperatorSecrets::load(directory).unwrap().identity;
    KeyFile::read_newest(directory, &identity).unwrap()
}

impl Cluster {
    pub fn new(seed: u64, operator_count: u16) -> Self {
        Self::with_version(seed, operator_count, ProtocolVersion::NEWEST)
    }

    pub fn with_version(seed: u64, operator_count: u16, version: ProtocolVersion) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (directories, identities): (Vec<_>, _) = (0..operator_count)
            .map(|id| create_secrets(id, &mut rng))
            .unzip();
        let mut genesis = build_genesis(identities).with_protocol_version(version);
        genesis.parameters.switch_deadline_ms = SWITCH_DEADLINE_MS;
        let mut cluster = Self {
            chain: TestChain::new(&genesis),
            genesis: Arc::new(genesis),
            operators: BTreeMap::new(),
            rng,
            filter: Box::new(|_, _, operation| Some(operation)),
            submissions: Vec::new(),
            job_counts: BTreeMap::new(),
            escrow: MemoryFileSystem::new(),
            has_escrow: false,
            failing_escrows: Arc::default(),
        };
        for (id, directory) in (0..).zip(directories) {
            cluster.start_operator(id, directory);
        }
        cluster
    }

    /// Returns a cluster in epoch 1 in which every operator has registered its next key.
    pub fn create_keyed(seed: u64, operator_count: u16) -> Self {
        Self::create_keyed_with_version(seed, operator_count, ProtocolVersion::NEWEST)
    }

    /// Like `create_keyed`, for four operators that escrow their secrets.
    pub fn create_escrowed(seed: u64) -> Self {
        let mut cluster = Self::new(seed, 4);
        cluster.has_escrow = true;
        (0..4).for_each(|id| cluster.restart_operator(id));
        cluster.run_until_epoch(1);
        cluster.run_steps(10);
        cluster
    }

    pub fn create_keyed_with_version(
        seed: u64,
        operator_count: u16,
        version: ProtocolVersion,
    ) -> Self {
        let mut cluster = Self::with_version(seed, operator_count, version);
        cluster.run_until_epoch(1);
        cluster.run_steps(10);
        cluster
    }

    pub fn start_operator(&mut self, id: u16, directory: MemoryFileSystem) {
        let secrets: Arc<dyn FileSystem> = Arc::new(directory.clone());
        let mut ceremony = Ceremony::open(
            self.genesis.clone(),
            OperatorId(id),
            secrets,
            EntropySource::Seeded(self.rng.random()),
        )
        .unwrap();
        let (escrow, failing) = (self.escrow.clone(), self.failing_escrows.clone());
        let settings = EscrowSettings {
            open_target: Arc::new(move || match failing.lock().unwrap().contains(&id) {
                true => Err(StorageError::from_io(
                    "open",
                    "escrow",
                    io::ErrorKind::TimedOut.into(),
                )),
                false => Ok((Arc::new(escrow.clone()), build_escrow_key(id).public_key)),
            }),
        };
        if self.has_escrow {
            ceremony.set_escrow(settings);
        }
        self.operators.insert(
            id,
            Operator {
                directory,
                ceremony: Some(ceremony),
                jobs: Vec::new(),
            },
        );
    }

    pub fn set_escrow_failing(&self, id: u16, is_failing: bool) {
        let mut failing = self.failing_escrows.lock().unwrap();
        match is_failing {
            true => failing.insert(id),
            false => failing.remove(&id),
        };
    }

    /// Stops the operator by a power loss.
    pub fn stop_operator(&mut self, id: u16) {
        let operator = self.operators.get_mut(&id).unwrap();
        (operator.ceremony, operator.jobs) = (None, Vec::new());
        operator.directory.lose_power(self.rng.random());
    }

    pub fn restart_operator(&mut self, id: u16) {
        self.stop_operator(id);
        self.start_operator(id, self.operators[&id].directory.clone());
    }

    /// Starts the operators `added` and has a quorum approve the membership change.
    pub fn replace_operators(&mut self, added: &[u16], removed: &[u16]) {
        let (mut identities, mut signatures) = (Vec::new(), Vec::new());
        for &id in added {
            let (directory, identity) = create_secrets(id, &mut self.rng);
            signatures.push(OperatorSecrets::load(&directory).unwrap().sign_identity());
            self.start_operator(id, directory);
            identities.push(identity);
        }
        let removed = removed.iter().copied().map(OperatorId).collect();
        let change = Change::Membership {
            added: identities,
            removed,
        };
        let (expires_at_ms, roster_id) = (
            self.get_now().unix_ms + 60_000,
            self.chain.governance.compute_roster_id(),
        );
        self.chain
            .approve_proposal(Proposal::new(change, expires_at_ms, roster_id, signatures))
            .unwrap();
    }

    pub fn get_now(&self) -> Now {
        let time_ms = self.chain.block.timestamp_ms;
        Now {
            monotonic_ms: time_ms,
            unix_ms: time_ms,
        }
    }

    pub fn get_epoch(&self) -> u32 {
        self.chain.governance.get_committee().epoch.0
    }

    pub fn get_ceremony(&mut self, id: u16) -> &mut Ceremony {
        self.operators
            .get_mut(&id)
            .unwrap()
            .ceremony
            .as_mut()
            .unwrap()
    }

    /// Lets each running operator act, then finishes a block. An operator stops after an error.
    pub fn run_step(&mut self) {
        let (now, governance) = (self.get_now(), Arc::new(self.chain.governance.clone()));
        let mut requests = Vec::new();
        for (&id, operator) in &mut self.operators {
            let Some(ceremony) = &mut operator.ceremony else {
                continue;
            };
            ceremony.set_governance(now, governance.clone(), true);
            if operator
                .jobs
                .drain(..)
                .try_for_each(|job| ceremony.handle_completion(now, job.run()))
                .is_err()
            {
                operator.ceremony = None;
                continue;
            }
            for action in ceremony.poll_actions(now) {
                match action {
                    Action::Submit(request) => requests.push((id, request)),
                    Action::Run(job) => {
                        // Hung reads of old history can block every thread of that queue.
                        assert_ne!(job.queue, vidalia_types::Queue::Transfer, "{}", job.name);
                        *self.job_counts.entry(job.name).or_default() += 1;
                        operator.jobs.push(job);
                    }
                }
            }
        }
        for (id, request) in requests {
            self.execute_request(id, &request);
        }
        self.chain.block.is_final = governance.is_switch_ready();
        self.chain.advance_block(STEP_MS);
    }

    fn execute_request(&mut self, id: u16, request: &[u8]) {
        let request = RawRequest::parse(request).unwrap();
        let body: RequestBody = decode(request.get_body()).unwrap();
        let [Operation::Governance(payload)] = &body.operations[..] else {
            panic!(
                "expected one governance operation, got {:?}",
                body.operations
            );
        };
        let operation: GovernanceOperation = decode(&payload.0).unwrap();
        self.submissions
            .push((id, self.chain.block.timestamp_ms, operation.clone()));
        if let Some(operation) = (self.filter)(&self.chain.governance, id, operation) {
            // A rejection is normal: other operators' requests may have made this one redundant.
            self.chain
                .apply_payload(
                    OperatorId(id),
                    &request.get_public_key(),
                    &vidalia_types::encode(&operation),
                )
                .ok();
        }
    }

    pub fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.run_step();
        }
    }

    pub fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        for _ in 0..TIMEOUT_STEPS {
            if is_done(self) {
                return;
            }
            self.run_step();
        }
        panic!(
            "timeout in epoch {}: {:?}",
            self.get_epoch(),
            self.chain.governance.build_ceremony_summary()
        );
    }

    /// Runs until `epoch`, and gives its first state to the operators without running any job.
    pub fn run_until_epoch(&mut self, epoch: u32) {
        self.run_until(|cluster| cluster.get_epoch() == epoch);
        let (now, governance) = (self.get_now(), Arc::new(self.chain.governance.clone()));
        for ceremony in self
            .operators
            .values_mut()
            .filter_map(|operator| operator.ceremony.as_mut())
        {
            ceremony.set_governance(now, governance.clone(), true);
        }
    }

    /// Returns the operator's index and share in the current epoch.
    pub fn find_share(&mut self, id: u16) -> Option<(usize, BlsSecretKey)> {
        let keys = self.get_ceremony(id).get_keys()?;
        Some((
            keys.committee.find_index(OperatorId(id))?,
            keys.share.clone()?,
        ))
    }

    /// Combines the signatures of `signers` and checks the result under the group key.
    pub fn sign_checkpoint(&mut self, period: Period, signers: &[u16]) -> Option<Checkpoint> {
        let shares: Vec<_> = signers
            .iter()
            .map(|&id| self.find_share(id))
            .collect::<Option<_>>()?;
        self.combine_shares(period, &shares)
    }

    pub fn combine_shares(
        &self,
        period: Period,
        shares: &[(usize, BlsSecretKey)],
    ) -> Option<Checkpoint> {
        let root = StateRoot::default();
        let message = build_checkpoint_message(period, &root);
        let signatures: Vec<_> = shares
            .iter()
            .map(|(index, share)| (*index, Bls.sign(share, CHECKPOINT_DST, &message)))
            .collect();
        let checkpoint = Checkpoint {
            period,
            root,
            signature: Bls.interpolate(&signatures)?,
        };
        let group_key = GroupKey::parse(&self.chain.governance.get_group_key()?).ok()?;
        verify_checkpoint(&group_key, &checkpoint)
            .ok()
            .map(|()| checkpoint)
    }

    pub fn can_sign(&mut self, signers: &[u16]) -> bool {
        self.sign_checkpoint(Period(0), signers).is_some()
    }
}
