//! The genesis and the initial disks of a simulated registry.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use vidalia_ceremony::{OperatorSecrets, testing::install_share};
use vidalia_devnet_state::write_test_state;
use vidalia_governance::{CeremonyId, testing::derive_group_secret};
use vidalia_ledger::LedgerContext;
use vidalia_replica::{WitnessRecord, initialize_log};
use vidalia_storage::MemoryFileSystem;
use vidalia_types::{Epoch, Genesis, OperatorId, OperatorIdentity, Parameters, TestState};

use super::machine::Disks;
use crate::Setup;

const FOUNDING_UNIX_MS: u64 = 1_800_000_000_000;

/// Few receipts, so that requests often race.
pub(crate) const TEST_STATE: TestState = TestState {
    receipt_count: 24,
    account_count: 6,
    terms_bytes: 64,
    has_incompressible_terms: false,
    active_receipt_count: None,
};

/// Enough receipts that no two pending transfers name the same one.
pub(super) const LOAD_TEST_STATE: TestState = TestState {
    receipt_count: 65_536,
    account_count: 1_000,
    ..TEST_STATE
};

/// Two issues complete the first chunk.
const RETIRED_TEST_STATE: TestState = TestState {
    receipt_count: 32_766,
    terms_bytes: 0,
    active_receipt_count: Some(20),
    ..TEST_STATE
};

/// The disks of all operators at one moment.
pub(super) struct Image {
    pub genesis: Arc<Genesis>,
    pub disks: Vec<Disks>,
    pub unix_ms: u64,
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
        witness: Arc::new(WitnessRecord::for_new_operator().into()),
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
        test_state: Some(match setup.has_retired_receipts {
            true => RETIRED_TEST_STATE,
            false => TEST_STATE,
        }),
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
