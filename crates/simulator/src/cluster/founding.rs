//! The founding of a simulated registry, and the cache of disk images that runs start from.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use vidalia_ceremony::OperatorSecrets;
use vidalia_devnet_state::write_test_state;
use vidalia_ledger::LedgerContext;
use vidalia_replica::initialize_log;
use vidalia_storage::MemoryFileSystem;
use vidalia_types::{Genesis, OperatorId, OperatorIdentity, Parameters, TestState};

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
        let scenario = Scenario::new(0, setup);
        let mut cluster = Cluster::start(&scenario, &*load_image(setup, false)?)?;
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
    let (operators, disks): (Vec<_>, Vec<_>) = (0..setup.operator_count)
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
    adjust_genesis(&mut genesis);
    let genesis = Arc::new(genesis);
    for disks in &disks {
        let context = LedgerContext {
            genesis: genesis.clone(),
            data: disks.get_data(),
            bulk: disks.get_bulk(),
        };
        write_test_state(&context, |_, _| ()).expect("the disk has no fault");
    }
    Image {
        genesis,
        disks,
        unix_ms: FOUNDING_UNIX_MS,
    }
}
