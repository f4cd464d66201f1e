//! The files that release 0.1.0 wrote for a registry of one operator.

use std::{fs, sync::Arc};

use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use vidalia_cli::founding::open_ledger_context;
use vidalia_history::{HistoryIndex, IndexSettings};
use vidalia_ledger::{Ledger, LedgerContext, read_manifests};
use vidalia_node::config::Config;
use vidalia_storage::{
    BlockLog, DiskFileSystem, FileSystem, MANIFEST_PREFIX, MemoryArchive, Record, SEGMENT_TERMS,
    TermsStore,
};
use vidalia_sync::{Item, Message, SyncServer};
use vidalia_system::files::{read_json, write_json};
use vidalia_types::{
    AccountId, Acknowledgment, ByteString, Genesis, Height, OperatorIdentity, ReceiptId,
    ReceiptProof, ResultDetail, ResultDetails, SiteId, Terms, api::RegistryFile, encode,
    hash_parts,
};
use vidalia_verify::{Expectation, Freshness, GroupKey, Verifier};

use super::{check_samples, copy_fixture, get_fixture_path};
use crate::harness::{Process, Workspace, wait_for_success};

fn copy_registry() -> Workspace {
    copy_fixture("registry")
}

/// Starts the operator of `copy_registry` on free ports, and returns it with its URL.
async fn start_operator(workspace: &Workspace) -> (Process, String) {
    let config_file = workspace.get_path("net/operator-0/config.toml");
    let mut config = Config::load_file(&config_file).unwrap();
    let base_port = workspace.ports.base_port;
    config.api.listen_address.set_port(base_port);
    config.peers.listen_address.set_port(base_port + 1);
    config.admin.listen_address.set_port(base_port + 2);
    config.save_file(&config_file).unwrap();

    let url = format!("http://{}", config.api.listen_address);
    let mut registry: RegistryFile = read_document("registry/registry.json");
    registry.operators[0].api_url = url.clone();
    write_json(&workspace.get_path("net/registry.json"), &registry).unwrap();

    let process = workspace.spawn_command("node --config net/operator-0/config.toml");
    wait_for_success(&format!("{url}/readyz")).await;
    (process, url)
}

/// Parses the JSON fixture `name`, and checks that this version writes the same fields.
pub fn read_document<T: Serialize + DeserializeOwned>(name: &str) -> T {
    let path = get_fixture_path(name);
    let document = read_json(&path).unwrap();
    assert_eq!(
        serde_json::to_value(&document).unwrap(),
        read_json::<Value>(&path).unwrap(),
        "{name}"
    );
    document
}

async fn check_recorded_state(workspace: &Workspace) {
    let (_process, url) = start_operator(workspace).await;
    let expected = read_document::<Acknowledgment>("acknowledgment.json").block;
    let block = wait_for_success(&format!("{url}/v1/blocks/{}", expected.record.height)).await;
    assert_eq!(block.json["state_root"], expected.state_root.to_string());
    let page = wait_for_success(&format!("{url}/v1/changes")).await;
    assert_eq!(
        super::select_released_fields(&page.json),
        read_document::<Value>("changes.json")["changes"]
    );

    workspace.check_receipt(5, "--holder 5 --pledgee 6");
    fs::copy(get_fixture_path("account.key"), workspace.get_path("key")).unwrap();
    workspace.check_command(
        "release --receipt 5 --registry net/registry.json --key key",
        0,
    );
}

#[tokio::test]
async fn start_operator_from_recorded_directory() {
    check_recorded_state(&copy_registry()).await;
}

#[tokio::test]
async fn replay_recorded_log_from_older_snapshot() {
    let workspace = copy_registry();
    let data = DiskFileSystem::open(workspace.get_path("net/operator-0/data")).unwrap();
    let mut names = data.list_files().unwrap();
    names.retain(|name| name.starts_with("snapshot-"));
    assert_eq!(names.len(), 2);
    data.remove_file(names.iter().max().unwrap()).unwrap();
    check_recorded_state(&workspace).await;
}

/// Opens the data directory of `copy_registry`, whose log must be intact.
fn open_data(workspace: &Workspace) -> (LedgerContext, BlockLog) {
    let genesis: Arc<Genesis> = read_document("registry/genesis.json");
    let registry_id = genesis.compute_registry_id();
    let context = open_ledger_context(genesis, &workspace.get_path("net/operator-0/data")).unwrap();
    let (log, recovered) =
        BlockLog::open(context.data.clone(), context.bulk.clone(), registry_id).unwrap();
    assert!(!recovered.is_damaged && !recovered.safety.unwrap().is_vote_log_incomplete);
    (context, log)
}

/// An operator ignores a snapshot that it cannot decode, so its start does not show this.
#[test]
fn load_newest_recorded_snapshot() {
    let workspace = copy_registry();
    let (context, _) = open_data(&workspace);
    let manifests = read_manifests(&context).unwrap();
    assert_eq!(manifests.len(), 2);
    let expected_height = manifests
        .iter()
        .map(|manifest| manifest.summary.height)
        .max();
    let ledger = Ledger::load(&context).unwrap();
    assert_eq!(
        ledger.map(|ledger| ledger.get_position().height),
        expected_height
    );
}

#[test]
fn verify_recorded_documents() {
    let group_key = read_document::<RegistryFile>("registry/registry.json").group_public_key;
    let verifier = Verifier::new(GroupKey::parse(&group_key).unwrap());
    let acknowledgment: Acknowledgment = read_document("acknowledgment.json");
    verifier
        .verify_acknowledgment(&acknowledgment, &acknowledgment.result.request_id)
        .unwrap();
    let proof: ReceiptProof = read_document("receipt-proof.json");
    let expectation = Expectation::new(ReceiptId(5), Freshness::Period(proof.checkpoint.period));
    verifier.verify_receipt_proof(&proof, &expectation).unwrap();
}

#[test]
fn refuse_other_versions_of_identity_and_registry_files() {
    fn check_versions<T: Serialize + DeserializeOwned>(name: &str) {
        let mut json = serde_json::to_value(read_document::<T>(name)).unwrap();
        json["format_version"] = 2.into();
        let error = T::deserialize(&json).err().unwrap();
        assert_eq!(error.to_string(), "expected format_version 1, got 2");
        json.as_object_mut().unwrap().remove("format_version");
        T::deserialize(&json).unwrap();
    }
    check_versions::<OperatorIdentity>("registry/operator-0/identity.json");
    check_versions::<RegistryFile>("registry/registry.json");
}

/// Returns the name and the SHA-256 hash of each file in `directory`.
fn hash_files(directory: &dyn FileSystem) -> Vec<(String, Vec<u8>)> {
    let mut names = directory.list_files().unwrap();
    names.sort();
    let hash_file = |name: String| {
        let file = directory.open_file(&name).unwrap().unwrap();
        (name, encode(&hash_parts(&[&file.read_all().unwrap()])))
    };
    names.into_iter().map(hash_file).collect()
}

/// A small registry has no such files, and a sealed terms segment has at least 1.5 MB.
#[test]
fn write_expected_sealed_segments_and_history_index() {
    let workspace = copy_registry();
    let (LedgerContext { data, .. }, mut log) = open_data(&workspace);
    let settings = IndexSettings {
        max_bytes: u64::MAX,
        flush_entry_count: 16,
    };
    let index = HistoryIndex::open(log.get_reader(), data.clone(), settings).unwrap();
    while !index.run_maintenance().unwrap() {}

    log.set_segment_bytes(1);
    let mut execution = log
        .get_reader()
        .read_execution(Height(17))
        .unwrap()
        .unwrap();
    execution.frontier = Some(vec![hash_parts(&[])]);
    execution.details = ResultDetails::Listed(vec![ResultDetail {
        result_index: 1,
        operation_index: 2,
        first_receipt: ReceiptId(3),
        first_account: AccountId(4),
    }]);
    log.append(
        &[
            Record::Diverged(Height(2)..Height(3)),
            Record::Executed(execution),
        ],
        true,
    )
    .unwrap();

    let mut store = TermsStore::open(data.clone()).unwrap();
    let terms = (store.get_count()..=SEGMENT_TERMS).map(|index| Terms {
        index: index as u32,
        site: SiteId(1),
        serial: index + 2,
        text: ByteString(vec![3]),
    });
    store.append(&Vec::from_iter(terms)).unwrap();
    check_samples("file-hashes.txt", &hash_files(&*data));
}

#[test]
fn write_expected_manifest_and_archive_object() {
    let workspace = copy_registry();
    let (LedgerContext { data, .. }, mut log) = open_data(&workspace);
    log.append(&[Record::Diverged(Height(2)..Height(3))], true)
        .unwrap();
    let (segments, store) = (log.get_maintenance(), Arc::new(MemoryArchive::default()));
    segments.set_archive_store(store.clone());
    segments.move_below(Height(u64::MAX)).unwrap();
    segments.archive_oldest_segment().unwrap().unwrap();
    let mut samples = hash_files(&*data);
    samples.retain(|(name, _)| name.starts_with(MANIFEST_PREFIX));
    let objects = std::mem::take(&mut store.lock_state().objects).into_iter();
    samples.extend(objects.map(|(key, bytes)| (key, encode(&hash_parts(&[&bytes])))));
    check_samples("archive-hashes.txt", &samples);
}

#[test]
fn serve_expected_sync_responses() {
    let workspace = copy_registry();
    let (context, log) = open_data(&workspace);
    let mut server = SyncServer::new(context);
    server.set_log(log.get_reader());
    let (start, end) = (
        Height(1),
        read_document::<Acknowledgment>("acknowledgment.json")
            .block
            .record
            .height,
    );
    let items = [
        ("History", Item::History { start, end }),
        ("ExecutionHashes", Item::ExecutionHashes { start, end }),
    ];
    let samples = items.map(|(label, item)| {
        let response = server
            .build_job(0, vidalia_types::OperatorId(0), Message::Request(item))
            .run()
            .0
            .unwrap();
        assert!(response.get_item_bytes() > 0, "{label}");
        (label.to_owned(), encode(&hash_parts(&[&encode(&response)])))
    });
    check_samples("sync-response-hashes.txt", &samples);
}
