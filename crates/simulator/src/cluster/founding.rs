//! The founding of a simulated registry, and the cache of disk images that runs start from.

use std::{
    collections::BTreeMap,
    mem::discriminant,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use vidalia_ceremony::{OperatorSecrets, testing::install_share};
use vidalia_consensus::{Body, sign_batch};
use vidalia_crypto::sign_request;
use vidalia_devnet_state::write_test_state;
use vidalia_governance::{
    CeremonyId, GovernanceOperation,
    testing::{build_fake_ceremony, derive_group_secret},
};
use vidalia_ledger::LedgerContext;
use vidalia_replica::{Completion, Message, initialize_log};
use vidalia_storage::{LogReader, MemoryFileSystem};
use vidalia_types::{
    Epoch, Genesis, Height, Job, OperatorId, OperatorIdentity, Parameters, Recipient, RequestId,
    TestState, append_request,
};

use super::{Cluster, machine::Disks};
use crate::{Scenario, Setup, Violation};

const FOUNDING_UNIX_MS: u64 = 1_800_000_000_000;
/// Few receipts, so that requests often race.
pub(crate) const TEST_STATE: TestState = TestState {
    receipt_count: 24,
    account_count: 6,
    terms_bytes: 64,
    has_incompressible_terms: false,
};

/// Enough receipts that no two pending transfers name the same one.
pub(super) const LOAD_TEST_STATE: TestState = TestState {
    receipt_count: 65_536,
    account_count: 1_000,
    ..TEST_STATE
};
/// The jobs whose results `run_fake_key_generation` replaces.
const CEREMONY_JOB_NAMES: [&str; 3] = ["create_dealing", "verify_dealing", "decrypt_share"];
const FAKE_CEREMONY_POLL_INTERVAL_MS: u64 = 16;
const CEREMONY_STEP_TIMEOUT_MS: u64 = 55_000;

/// The disks of all operators at one moment.
pub(super) struct Image {
    pub genesis: Arc<Genesis>,
    pub disks: Vec<Disks>,
    pub unix_ms: u64,
}

type ImageSlot = Arc<OnceLock<Result<Arc<Image>, Violation>>>;

/// Images are a pure function of their key, so the cache cannot change a run.
static IMAGES: Mutex<BTreeMap<(Setup, bool), ImageSlot>> = Mutex::new(BTreeMap::new());

/// Returns the disks of `setup` before the first start or, if `has_group_key`, after key generation.
pub(super) fn load_image(setup: Setup, has_group_key: bool) -> Result<Arc<Image>, Violation> {
    let slot = IMAGES
        .lock()
        .entry((setup, has_group_key))
        .or_default()
        .clone();
    let build_image = || {
        if !has_group_key {
            return Ok(Arc::new(create_registry(setup, |_| ())));
        }
        let scenario = Scenario {
            load_ms: 0,
            ..Scenario::new(0, setup)
        };
        let mut cluster = Cluster::start(&scenario, &*load_image(setup, false)?)?;
        if setup.request_weight.is_some() {
            cluster.poll_interval_ms = FAKE_CEREMONY_POLL_INTERVAL_MS;
            cluster.run_fake_key_generation()?;
        }
        cluster.run_until_signing()?;
        let disks = cluster
            .machines
            .iter()
            .map(|machine| machine.disks.copy_files())
            .collect();
        Ok(Arc::new(Image {
            genesis: cluster.genesis,
            disks,
            unix_ms: cluster.queue.now_ms,
        }))
    };
    slot.get_or_init(build_image).clone()
}

impl Cluster<'_> {
    pub(super) fn is_skipped(&self, job: &Job<Completion>) -> bool {
        self.scenario.setup.request_weight.is_some() && CEREMONY_JOB_NAMES.contains(&job.name)
    }

    /// Commits dealings, approvals and reports that give every operator the group secret as its share.
    fn run_fake_key_generation(&mut self) -> Result<(), Violation> {
        let frontend = self
            .get_frontend(OperatorId(0))
            .expect("every operator runs");
        self.run_until(CEREMONY_STEP_TIMEOUT_MS, |_| {
            frontend.get_ledger().is_some()
        })?;
        let (ledger, governance) = frontend
            .get_ledger()
            .zip(frontend.get_governance())
            .expect("the state is loaded");
        // The operators first register their next keys on their lanes.
        self.run_for(2_000)?;
        let operations = build_fake_ceremony(&governance);
        for step in
            operations.chunk_by(|first, second| discriminant(&first.1) == discriminant(&second.1))
        {
            let mut ids = Vec::new();
            for (signer, operation) in step {
                ids.push(self.inject_operation(&frontend.get_log(), *signer, operation)?);
            }
            self.run_until(CEREMONY_STEP_TIMEOUT_MS, |_| {
                // The switch need not wait for the last reports.
                (frontend.get_governance())
                    .is_some_and(|governance| governance.get_sharing().is_some())
                    || ids.iter().all(|id| ledger.find_result_height(id).is_some())
            })?;
        }
        Ok(())
    }

    /// Appends `operation` to the idle lane of `signer`, which admits nothing before a checkpoint.
    fn inject_operation(
        &mut self,
        log: &LogReader,
        signer: OperatorId,
        operation: &GovernanceOperation,
    ) -> Result<RequestId, Violation> {
        let body =
            operation.build_request_body(signer, self.queue.now_ms + CEREMONY_STEP_TIMEOUT_MS);
        let (registry_id, key) = (
            self.checker.registry_id,
            &self.load_secrets(signer).identity_key,
        );
        let ((id, request), mut payload) = (sign_request(&registry_id, key, &body), Vec::new());
        append_request(&mut payload, &request);
        let blocks = (1..).map_while(|height| log.read_block(Height(height)).ok().flatten());
        let batch_count = blocks
            .flat_map(|(block, _)| block.batches.clone())
            .filter(|batch| batch.lane == signer)
            .count();
        let batch = sign_batch(
            &registry_id,
            key,
            (Epoch(0), signer, batch_count as u64 + 1),
            payload,
        );
        let message = Message::Consensus(vidalia_consensus::Message {
            epoch: Epoch(0),
            body: Body::Batch(batch),
        });
        self.inject_message(signer, Recipient::All, &message)?;
        Ok(id)
    }
}

/// Adapts `genesis` and `disks` to `Setup::request_weight`.
fn prepare_load_test(genesis: &mut Genesis, disks: &[Disks], request_weight: u64) {
    let defaults = Parameters::default();
    genesis.test_state = Some(LOAD_TEST_STATE);
    genesis.parameters.max_requests_per_second = defaults.max_requests_per_second / request_weight;
    genesis.parameters.snapshot_interval_periods = defaults.snapshot_interval_periods;
    let ceremony = CeremonyId {
        epoch: Epoch(1),
        attempt: 0,
    };
    for (identity, disks) in genesis.operators.iter().zip(disks) {
        install_share(&disks.secrets, identity, ceremony, &derive_group_secret())
            .expect("the disk has no fault");
    }
}

/// Creates the secrets and the initial vote log of `operator`, as `vidalia init` does.
pub(super) fn create_operator(
    rng: &mut ChaCha8Rng,
    operator: OperatorId,
) -> (OperatorIdentity, Disks) {
    let disks = Disks {
        bulk: (operator.0 % 2 == 1).then(MemoryFileSystem::new),
        ..Disks::default()
    };
    let name = format!("operator-{operator}");
    let (peer_address, api_url) = (
        format!("{name}.invalid:7001"),
        format!("http://{name}.invalid:7000"),
    );
    let identity =
        OperatorSecrets::create(&disks.secrets, rng, operator, name, peer_address, api_url);
    initialize_log(disks.get_data(), disks.get_bulk()).expect("the disk has no fault");
    (identity.expect("the disk has no fault"), disks)
}

pub(super) fn create_registry(setup: Setup, adjust_genesis: impl FnOnce(&mut Genesis)) -> Image {
    let mut rng = ChaCha8Rng::seed_from_u64(setup.key_seed);
    let (operators, mut disks): (Vec<_>, Vec<_>) = (0..setup.operator_count)
        .map(|id| create_operator(&mut rng, OperatorId(id)))
        .unzip();
    let parameters = Parameters {
        // Enough for the dealings of a ceremony, and low enough that a flood is cheap to simulate.
        max_requests_per_second: 10 * u64::from(setup.operator_count.max(8)).pow(2),
        snapshot_interval_periods: [2, 3, 1, 8, 60][setup.key_seed as usize % 5],
        // Execution verifies the checkpoint of a reseed with BLS, so only real signatures can reseed.
        leader_term_periods: if setup.has_real_signatures {
            2
        } else {
            u32::MAX.into()
        },
        switch_deadline_ms: 2_000,
        refresh_interval_ms: if setup.has_frequent_refresh {
            4_000
        } else {
            Parameters::default().refresh_interval_ms
        },
        ..Parameters::default()
    };
    let mut genesis = Genesis {
        format_version: setup.protocol_version.0,
        name: "simulation".to_owned(),
        parameters,
        operators,
        sites: Vec::new(),
        test_state: Some(TEST_STATE),
    };
    if let Some(request_weight) = setup.request_weight {
        prepare_load_test(&mut genesis, &disks, request_weight);
    }
    adjust_genesis(&mut genesis);
    let genesis = Arc::new(genesis);
    // Operators with the same directories start with the same files.
    let (templates, others) = disks.split_at_mut(2);
    for disks in &*templates {
        let context = LedgerContext {
            genesis: genesis.clone(),
            data: disks.get_data(),
            bulk: disks.get_bulk(),
        };
        write_test_state(&context, |_, _| ()).expect("the disk has no fault");
    }
    for (disks, template) in others.iter_mut().zip(templates.iter().cycle()) {
        Disks {
            data: disks.data,
            bulk: disks.bulk,
            ..
        } = template.copy_files();
    }
    Image {
        genesis,
        disks,
        unix_ms: FOUNDING_UNIX_MS,
    }
}
