//! Directories that belong to another registry, are not mounted, or were changed after `init`.

use std::{fs, path::Path};

use reqwest::Method;
use vidalia_devnet::ClusterPlan;
use vidalia_node::config::Config;
use vidalia_storage::{DiskFileSystem, FileSystem, read_atomic_file};
use vidalia_types::OperatorId;

use crate::{
    founding::initialize_operator,
    harness::{
        Process, TestCluster, Workspace, list_file_names, send_request, wait_for_success,
        wait_until,
    },
};

const TARGET: OperatorId = OperatorId(0);

/// Returns a stopped operator that has moved its files to the directory `bulk` of its workspace,
/// and with `has_archive` a segment to an archive.
async fn fill_bulk_directory(has_archive: bool) -> TestCluster {
    let plan = ClusterPlan {
        operators: Some(1),
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        ..ClusterPlan::default()
    };
    let mut cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let [bulk, archive] = ["bulk", "archive"].map(|name| cluster.workspace.get_path(name));
    fs::create_dir(&archive).unwrap();
    cluster.edit_config(TARGET, |config| {
        config.bulk_directory = Some(bulk.clone());
        config.archive_url = has_archive.then(|| format!("file://{}", archive.display()));
    });
    cluster.processes.start_operator(TARGET).unwrap();
    cluster.wait_until_signing().await;
    let is_archived =
        async || (!has_archive || bulk.join("log-manifest-000000").exists()).then_some(());
    wait_until("a segment is archived", is_archived).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    cluster
}

fn read_files(directory: &Path) -> Vec<(Vec<u8>, String)> {
    let read_file = |name: String| (fs::read(directory.join(&name)).unwrap(), name);
    let names = list_file_names(directory, "").into_iter();
    names.map(read_file).collect()
}

/// Checks that `doctor` and `node` give the same reason not to start, and change no file.
#[track_caller]
fn check_refusal(cluster: &TestCluster, expected_status: i32, expected_text: &str) {
    let config = cluster.edit_config(TARGET, |_| {});
    let read_directories = || [&config.data_directory, config.get_bulk_directory()].map(read_files);
    let (expected_files, workspace) = (read_directories(), &cluster.workspace);
    workspace.check_doctor(TARGET, "data", "failure", expected_text);
    let arguments = "node --config net/operator-0/config.toml";
    workspace.check_failure(arguments, expected_status, expected_text);
    assert!(read_directories() == expected_files);
}

#[tokio::test]
async fn refuse_bulk_directory_of_another_registry() {
    let (cluster, other) = tokio::join!(fill_bulk_directory(false), fill_bulk_directory(true));
    let other_config = other.edit_config(TARGET, |_| {});
    cluster.edit_config(TARGET, |config| {
        config.bulk_directory = other_config.bulk_directory.clone();
        config.archive_url = other_config.archive_url.clone();
    });
    check_refusal(&cluster, 2, "bulk: it belongs to registry");

    // Earlier releases wrote no marker.
    let bulk = other_config.get_bulk_directory();
    fs::remove_file(bulk.join("registry-id")).unwrap();
    check_refusal(&cluster, 2, "bulk: it belongs to registry");

    for name in list_file_names(bulk, "log-") {
        fs::remove_file(bulk.join(name)).unwrap();
    }
    let own_terms = cluster
        .workspace
        .get_path("net/operator-0/data/terms-000000.tail");
    fs::write(own_terms, "other terms").unwrap();
    check_refusal(&cluster, 2, "terms-000000.tail differs");
}

#[tokio::test]
async fn refuse_to_start_until_bulk_directory_is_mounted() {
    let mut cluster = fill_bulk_directory(false).await;
    let [bulk, volume] = ["bulk", "volume"].map(|name| cluster.workspace.get_path(name));
    let [data_files, bulk_files] = [&cluster.workspace.get_path("net/operator-0/data"), &bulk]
        .map(|path| DiskFileSystem::open(path).unwrap());
    let registry_id = read_atomic_file(&bulk_files, "registry-id", 1).unwrap();
    assert_eq!(registry_id, cluster.registry.registry_id);
    let bulk_path = read_atomic_file(&data_files, "bulk-directory", 1).unwrap();
    assert_eq!(bulk_path, Some(bulk_files.get_location()));

    fs::rename(&bulk, &volume).unwrap();
    fs::create_dir(&bulk).unwrap();
    check_refusal(&cluster, 4, "mount it");
    cluster.edit_config(TARGET, |config| config.bulk_directory = None);
    check_refusal(&cluster, 4, "set bulk_directory");

    cluster.edit_config(TARGET, |config| config.bulk_directory = Some(volume));
    cluster.processes.start_operator(TARGET).unwrap();
    cluster.wait_until_signing().await;
    cluster.workspace.check_receipt(1, "--holder 1");
}

#[tokio::test]
async fn found_registry_after_data_directory_has_changed() {
    let workspace = Workspace::create();
    let urls = [0, 1].map(|id| initialize_operator(&workspace, id));
    let mut nodes = Vec::new();
    for id in 0..2 {
        let files = "0/identity.json 1/identity.json";
        let arguments = format!("genesis --name grain --output {id}/genesis.json {files}");
        workspace.check_command(&arguments, 0);
        let path = workspace.get_path(format!("{id}/config.toml"));
        let mut config = Config::load_file(&path).unwrap();
        let new_directory = workspace.get_path(format!("disk-{id}"));
        let old_directory = std::mem::replace(&mut config.data_directory, new_directory);
        config.save_file(&path).unwrap();
        // Operator 1 copies its log, which must not remain as a claim that it has never voted.
        if id == 1 {
            fs::create_dir(&config.data_directory).unwrap();
            for (bytes, name) in read_files(&old_directory) {
                fs::write(config.data_directory.join(name), bytes).unwrap();
            }
        }
        nodes.push(workspace.spawn_command(&format!("node --config {id}/config.toml")));
    }
    for (id, url) in urls.iter().enumerate() {
        wait_for_success(&format!("{url}/readyz")).await;
        assert_eq!(read_files(&workspace.get_path(format!("{id}/data"))), []);
    }
}

#[tokio::test]
async fn keep_the_longer_terms_and_all_manifests_when_bulk_directory_has_copies() {
    let mut cluster = fill_bulk_directory(true).await;
    let [data, bulk] = ["net/operator-0/data", "bulk"].map(|name| cluster.workspace.get_path(name));
    let [terms, manifest] = ["terms-000000.tail", "log-manifest-000000"];
    let old_manifest = fs::read(bulk.join(manifest)).unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
    let has_grown = async || (fs::read(bulk.join(manifest)).unwrap() != old_manifest).then_some(());
    wait_until("another segment is archived", has_grown).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    for name in [terms, manifest] {
        fs::rename(bulk.join(name), data.join(name)).unwrap();
    }
    fs::write(bulk.join(manifest), old_manifest).unwrap();
    fs::write(bulk.join(terms), "other terms").unwrap();
    check_refusal(&cluster, 2, "terms-000000.tail differs");

    fs::write(
        bulk.join(terms),
        &fs::read(data.join(terms)).unwrap()[..200],
    )
    .unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
    cluster.wait_until_signing().await;
    cluster.workspace.check_receipt(1, "--holder 1");
    wait_for_success(&cluster.get_url(TARGET, "/v1/changes")).await;
}

#[tokio::test]
async fn start_without_a_vote_log_if_the_initial_one_cannot_be_removed() {
    let workspace = Workspace::create();
    let url = initialize_operator(&workspace, 0);
    initialize_operator(&workspace, 1);
    let arguments = "genesis --name grain --output 0/genesis.json 0/identity.json 1/identity.json";
    workspace.check_command(arguments, 0);
    let path = workspace.get_path("0/config.toml");
    let mut config = Config::load_file(&path).unwrap();
    config.data_directory = workspace.get_path("disk");
    config.save_file(&path).unwrap();
    let mut command = workspace.build_command("node --config 0/config.toml");
    command.env("LD_PRELOAD", workspace.compile_library("read_only_data"));
    let mut node = Process(command.spawn().unwrap());
    let get_status = async || {
        assert_eq!(node.0.try_wait().unwrap(), None);
        send_request(Method::GET, &format!("{url}/v1/status"), "").await
    };
    wait_until("the operator answers", get_status).await;
    assert_eq!(
        list_file_names(&workspace.get_path("0/data"), "log-").len(),
        1
    );
}
