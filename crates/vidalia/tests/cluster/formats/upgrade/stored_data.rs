//! The logs of earlier releases, read without a process.

use std::{fs, sync::Arc};

use vidalia_cli::{founding::open_ledger_context, output::Progress};
use vidalia_devnet::generate_genesis_state;
use vidalia_history::read_results;
use vidalia_ledger::Ledger;
use vidalia_storage::{BlockLog, DiskFileSystem, MemoryFileSystem, replace_file};
use vidalia_system::files::read_json;
use vidalia_types::{
    Genesis, Height, OperatorId, ParsedBatch, ProtocolVersion, ResultDetail, ResultDetails,
};

use super::release::{RecordedVote, ReleasedRegistry};
use crate::formats::get_fixture_path;

fn read_genesis(registry: &ReleasedRegistry) -> Arc<Genesis> {
    read_json(&registry.workspace.get_path("net/genesis.json")).unwrap()
}

/// The first log also holds invalid activations and governance operations that 0.1.0 could not decode.
/// The last has deals, and key rotations and locks that protocol version 5 executes differently.
#[test]
fn replay_released_log_from_genesis_to_recorded_roots() {
    check_replay("release-0.1.0", ProtocolVersion::V1);
    check_replay("release-d8fc6ec", ProtocolVersion::V2);
    check_replay("release-0.2.0", ProtocolVersion::V3);
    check_replay("release-0.3.0", ProtocolVersion::V4);
}

fn check_replay(fixture: &str, version: ProtocolVersion) {
    let registry = ReleasedRegistry::copy_release(fixture);
    let genesis = read_genesis(&registry);
    let registry_id = genesis.compute_registry_id();
    let data = Arc::new(DiskFileSystem::open(registry.get_data_directory(OperatorId(0))).unwrap());
    let (log, _) = BlockLog::open(data.clone(), data, registry_id).unwrap();
    let log = log.get_reader();
    let context = open_ledger_context(genesis, &registry.workspace.get_path("replay")).unwrap();
    generate_genesis_state(&context, &Progress::start()).unwrap();
    let mut ledger = Ledger::load(&context).unwrap().unwrap();
    for (height, expected_root) in (1..).map(Height).zip(&registry.expected.state_roots) {
        let (block, _) = log.read_block(height).unwrap().unwrap();
        let batches = log.read_batches(height).unwrap().unwrap().into_iter();
        let batches: Vec<_> = batches
            .map(|batch| Arc::new(ParsedBatch::parse(&registry_id, batch).unwrap()))
            .collect();
        let block_hash = block.compute_hash(&registry_id);
        let execution = ledger.execute_block(&block, block_hash, &batches).unwrap();
        assert_eq!(ledger.get_state_root(), *expected_root, "height {height}");
        if height <= log.get_executed_height() {
            let (_, results) = read_results(&log, height).unwrap();
            let inner_requests = execution.details.get_inner_requests().to_vec();
            assert!(
                version == ProtocolVersion::V4 || inner_requests.is_empty(),
                "height {height}"
            );
            let recovered =
                ResultDetails::from_lists(ResultDetail::from_results(&results), inner_requests);
            assert_eq!(recovered, execution.details, "height {height}");
        }
    }
    let governance = ledger.get_governance();
    assert_eq!(governance.get_rules().version, version);
    assert_eq!(governance.get_committee().epoch.0, 2);
}

/// The power fails under 0.1.0, and again at each write with which this build opens the log.
#[test]
fn keep_released_votes_lock_and_uncommitted_blocks_after_power_losses() {
    let registry = ReleasedRegistry::copy_files();
    registry.inject_power_loss();
    let registry_id = read_genesis(&registry).compute_registry_id();
    for (operator, expected) in &registry.expected.operators {
        let name = &expected.log_file;
        let bytes = fs::read(registry.get_data_directory(*operator).join(name)).unwrap();
        for success_count in 0.. {
            let data = Arc::new(MemoryFileSystem::new());
            replace_file(&*data, name, |file| file.append(&bytes)).unwrap();
            let open_log = || BlockLog::open(data.clone(), data.clone(), registry_id);
            data.fail_after(Some(success_count));
            let has_opened = open_log().is_ok();
            data.lose_power(success_count + u64::from(operator.0));

            let (_, recovered) = open_log().unwrap();
            let safety = recovered.safety.unwrap();
            assert!(!safety.is_vote_log_incomplete);
            assert_eq!(RecordedVote::from(safety.last_vote), expected.last_vote);
            assert_eq!(RecordedVote::from(safety.lock.data), expected.lock);
            assert_eq!(recovered.last_height, expected.committed_height);
            let voted = recovered.voted.iter().map(|(block, batches)| {
                assert!(!batches.is_empty() && batches.len() == block.batches.len());
                block.compute_hash(&registry_id)
            });
            let expected_hashes = [expected.lock.block_hash, expected.last_vote.block_hash];
            assert_eq!(Vec::from_iter(voted), expected_hashes);
            if has_opened {
                break;
            }
        }
    }
}

/// `UPDATE_VECTORS` rewrites the current list of encodings, but not the released one.
#[test]
fn keep_released_encodings_of_operations() {
    let read_text = |name| fs::read_to_string(get_fixture_path(name)).unwrap();
    let current = read_text("governance-operations.txt");
    for expected in read_text("release-0.1.0/governance-operations.txt").lines() {
        assert!(current.lines().any(|line| line == expected), "{expected}");
    }
}
