//! An altered restart document, which an operator is asked to apply and to endorse.

use std::{fs, path::Path, sync::Arc};

use vidalia_crypto::Bls;
use vidalia_ledger::LedgerContext;
use vidalia_replica::{Endorsement, RestartFile, StoppedOperator};
use vidalia_storage::{FileSystem, MemoryFileSystem};
use vidalia_types::{Batch, Genesis, RestartDocument, encode};

use super::Target;

/// Only the original document is applied, and only one with its base and time is endorsed.
pub fn build_restart_target() -> Target {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../vidalia/tests/fixtures");
    let read_fixture = |path: &str| fs::read(fixtures.join(path)).unwrap();
    let files = MemoryFileSystem::new();
    for path in [
        "registry/operator-0/data/log-00000001.active",
        "registry/operator-0/secrets/identity.secret",
        "restart/committee.public",
        "restart/signed-block.public",
    ] {
        let file = files.create_file(path.rsplit('/').next().unwrap()).unwrap();
        file.append(&read_fixture(path)).unwrap();
    }
    let endorsement: Endorsement =
        serde_json::from_slice(&read_fixture("restart/endorsement.json")).unwrap();
    let genesis: Arc<Genesis> =
        Arc::new(serde_json::from_slice(&read_fixture("registry/genesis.json")).unwrap());
    let text = read_fixture("restart/document.json");
    let mut original: RestartFile = serde_json::from_slice(&text).unwrap();
    let block = original.document.build_block();
    original.uncommitted_blocks.0 = encode(&(vec![(&block, Vec::<Batch>::new())], block.parent));
    Target::new(
        [text, serde_json::to_vec(&original).unwrap()],
        move |input| {
            let Ok(file) = serde_json::from_slice::<RestartFile>(input) else {
                return false;
            };
            let expected = &original.document;
            let open_operator = || {
                let copy: Arc<dyn FileSystem> = Arc::new(files.copy_files());
                let context = LedgerContext {
                    genesis: genesis.clone(),
                    data: copy.clone(),
                    bulk: copy.clone(),
                };
                let witness = Arc::new(parking_lot::Mutex::new(
                    vidalia_replica::WitnessRecord::for_new_operator(),
                ));
                StoppedOperator::open(&context, Arc::new(Bls), copy, witness, None).unwrap()
            };
            if open_operator()
                .endorse_document(&file, expected.timestamp_ms)
                .is_ok()
            {
                let actual = RestartDocument {
                    number: expected.number,
                    lost_height: expected.lost_height,
                    excluded_periods: expected.excluded_periods.clone(),
                    ..file.document
                };
                assert_eq!(&actual, expected);
            }
            let is_applied = open_operator()
                .apply_document(&file, &[endorsement])
                .is_ok();
            assert!(!is_applied || file.document == *expected);
            is_applied
        },
    )
}
