//! Mistakes of an administrator, which `node`, `doctor` and `status` must name.

use std::{fs, path::Path};

use axum::{Router, response::Redirect, routing::get};
use tokio::net::TcpListener;
use vidalia_devnet::ClusterPlan;
use vidalia_node::config::Config;
use vidalia_types::OperatorId;

use super::{TARGET, copy_files, wait_until_healthy};
use crate::harness::{TestCluster, Workspace, list_file_names, wait_until};

const ONLY_OPERATOR: OperatorId = OperatorId(0);

async fn start_one_operator() -> TestCluster {
    let plan = ClusterPlan {
        operators: Some(1),
        ..ClusterPlan::default()
    };
    TestCluster::start_with_plan(plan, |_| {}).await
}

fn read_files(directory: &Path) -> Vec<(Vec<u8>, String)> {
    let read_file = |name: String| (fs::read(directory.join(&name)).unwrap(), name);
    let names = ["log-", "snapshot-", "terms-"].map(|prefix| list_file_names(directory, prefix));
    names.into_iter().flatten().map(read_file).collect()
}

/// Checks that `doctor` and `node` give the same reason not to start, and change no data.
#[track_caller]
fn check_refusal(workspace: &Workspace, expected_status: i32, expected_text: &str) {
    let data = workspace.get_path("net/operator-0/data");
    let expected_files = read_files(&data);
    workspace.check_doctor(ONLY_OPERATOR, "data", "failure", expected_text);
    workspace.check_failure(
        "node --config net/operator-0/config.toml",
        expected_status,
        expected_text,
    );
    assert!(read_files(&data) == expected_files);
}

#[tokio::test]
async fn refuse_edited_genesis_foreign_data_and_unreadable_log() {
    let (mut cluster, mut other) = tokio::join!(start_one_operator(), start_one_operator());
    for cluster in [&mut cluster, &mut other] {
        cluster.processes.stop_cluster().unwrap();
    }
    let (workspace, config) = (
        &cluster.workspace,
        cluster.edit_config(ONLY_OPERATOR, |_| {}),
    );
    let data = &config.data_directory;
    workspace.check_doctor(ONLY_OPERATOR, "data", "ok", "");
    assert!(
        workspace
            .run_doctor(ONLY_OPERATOR, "data disk")
            .contains(" days ")
    );

    let log_file = data.join("log-00000001.active");
    let original = fs::read(&log_file).unwrap();
    let header = vidalia_storage::FileFormat {
        magic: *b"VDLBKLOG",
        version: 99,
    }
    .encode_header();
    fs::write(&log_file, [&header, &original[header.len()..]].concat()).unwrap();
    check_refusal(workspace, 4, "has format version 99");
    fs::write(&log_file, original).unwrap();

    let genesis = fs::read_to_string(&config.genesis_file).unwrap();
    fs::write(
        &config.genesis_file,
        genesis.replacen("\"name\": \"", "\"name\": \"x", 1),
    )
    .unwrap();
    check_refusal(workspace, 2, "data: it belongs to registry");
    fs::remove_dir_all(data).unwrap();
    check_refusal(workspace, 2, "secrets: it belongs to registry");
    fs::write(&config.genesis_file, genesis).unwrap();

    for prefix in ["log-", "snapshot-"] {
        copy_files(
            &other.workspace.get_path("net/operator-0/data"),
            data,
            prefix,
        );
        check_refusal(workspace, 2, "data: it belongs to registry");
        fs::remove_dir_all(data).unwrap();
    }
}

/// Serves `router` on a free port, and returns its address.
async fn start_server(router: Router) -> std::net::SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn follow_no_redirect_and_read_no_oversized_body() {
    let router = Router::new()
        .route(
            "/moved/v1/diagnostics",
            get(async || Redirect::temporary("/large/v1/diagnostics")),
        )
        .route("/large/v1/diagnostics", get(async || " ".repeat(17 << 20)));
    let (address, workspace) = (start_server(router).await, Workspace::create());
    for (path, expected) in [("moved", "HTTP status 307"), ("large", "the body exceeds")] {
        workspace.check_failure(
            &format!("status --admin-url http://{address}/{path}"),
            3,
            expected,
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn fail_api_check_without_answer_and_for_broken_tls_at_own_url() {
    let cluster = start_one_operator().await;
    let (workspace, address) = (&cluster.workspace, start_server(Router::new()).await);
    let propose = format!(
        "governance propose --config net/operator-0/config.toml address --operator 0 \
         --peer-address {address} --api-url https://{address}"
    );
    workspace.check_command(&propose, 0);
    workspace.check_doctor(ONLY_OPERATOR, "api", "failure", "cannot read https://");

    let silent_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    cluster.edit_config(ONLY_OPERATOR, |config| {
        config.api.listen_address = silent_listener.local_addr().unwrap()
    });
    workspace.check_doctor(ONLY_OPERATOR, "api", "failure", "the API does not answer");
}

#[tokio::test]
async fn dial_remembered_addresses_while_operator_is_stopped() {
    let mut cluster = TestCluster::start().await;
    let address = format!("127.0.0.1:{}", cluster.workspace.ports.base_port + 30);
    let api_url = cluster.get_url(OperatorId(1), "");
    let change = format!("address --operator 1 --peer-address {address} --api-url {api_url}");
    let listed = (cluster.workspace).check_command(
        &format!("governance propose --config net/operator-1/config.toml {change}"),
        0,
    );
    for operator in [2, 3] {
        let id = listed["id"].as_str().unwrap();
        (cluster.workspace).check_command(
            &format!("governance approve --config net/operator-{operator}/config.toml {id}"),
            0,
        );
    }
    let file = cluster
        .workspace
        .get_path("net/operator-3/secrets/committee.public");
    let is_stored = async || {
        String::from_utf8_lossy(&fs::read(&file).ok()?)
            .contains(&address)
            .then_some(())
    };
    wait_until("the address is stored", is_stored).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    cluster
        .workspace
        .check_doctor(TARGET, "peers", "warning", &address);
}

#[tokio::test]
async fn count_no_removed_operator_whose_identity_file_is_configured() {
    let plan = ClusterPlan {
        operators: Some(5),
        ..ClusterPlan::default()
    };
    let mut cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let workspace = &cluster.workspace;
    let propose = "governance propose --config net/operator-0/config.toml membership --remove 4";
    let proposal = workspace.check_command(propose, 0);
    for operator in 1..4 {
        let id = proposal["id"].as_str().unwrap();
        let approve =
            format!("governance approve --config net/operator-{operator}/config.toml {id}");
        workspace.check_command(&approve, 0);
    }
    let layout = cluster.processes.get_layout();
    let mut config = layout.load_config(TARGET).unwrap();
    config.peers.identity_files = vec![workspace.get_path("net/operator-4/identity.json")];
    config.save_file(&layout.get_config_file(TARGET)).unwrap();
    let secrets = vidalia_storage::DiskFileSystem::open(&config.secrets_directory).unwrap();
    wait_until("the removal is stored", async || {
        (vidalia_replica::read_known_peers(&secrets)
            .unwrap()?
            .1
            .current
            .len()
            == 4)
            .then_some(())
    })
    .await;
    (cluster.processes.kill_operators(&[TARGET, OperatorId(4)])).unwrap();
    workspace.check_doctor(TARGET, "peers", "ok", "3 of 3");
}

/// Returns a cluster with two approved newcomers, and the listener of the second.
async fn approve_newcomers() -> (TestCluster, std::net::TcpListener) {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let mut propose =
        "governance propose --config net/operator-0/config.toml membership".to_owned();
    let listener = std::net::TcpListener::bind("127.0.0.77:0").unwrap();
    let listener_address = listener.local_addr().unwrap().to_string();
    for (id, peer_address) in [(4, "new-4.invalid:1"), (5, &listener_address)] {
        let addresses = format!("--peer-address {peer_address} --api-url http://new-{id}.invalid");
        workspace.check_command(
            &format!("init --directory {id} --id {id} --name new-{id} {addresses}"),
            0,
        );
        propose += &format!(" --add {id}/identity.json");
    }
    let proposal = workspace.check_command(&propose, 0);
    for operator in 1..3 {
        let id = proposal["id"].as_str().unwrap();
        let approve =
            format!("governance approve --config net/operator-{operator}/config.toml {id}");
        workspace.check_command(&approve, 0);
    }
    let config = cluster.processes.get_layout().load_config(TARGET).unwrap();
    let secrets = vidalia_storage::DiskFileSystem::open(&config.secrets_directory).unwrap();
    wait_until("the newcomers are stored", async || {
        let (_, peers) = vidalia_replica::read_known_peers(&secrets).unwrap()?;
        (peers.current.len() == 6).then_some(())
    })
    .await;
    (cluster, listener)
}

#[tokio::test]
async fn find_quorum_after_a_missed_replacement() {
    let plan = ClusterPlan {
        parameters: vec!["switch_deadline_ms=2000".parse().unwrap()],
        ..ClusterPlan::default()
    };
    let mut cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let path = cluster
        .workspace
        .get_path("net/operator-3/secrets/committee.public");
    let old_committee = wait_until("the committee is stored", async || fs::read(&path).ok()).await;
    let (removed, added) = ([0, 1, 2].map(OperatorId), [4, 5, 6].map(OperatorId));
    let files = added.map(|id| {
        cluster.processes.get_layout().create_operator(id).unwrap();
        format!("net/operator-{id}/identity.json")
    });
    let change = format!("membership --add {} --remove 0 1 2", files.join(" "));
    let run_governance = |command: &str, id: OperatorId, arguments: &str| {
        let config = format!("--config net/operator-{id}/config.toml");
        (cluster.workspace).check_command(&format!("governance {command} {config} {arguments}"), 0)
    };
    let proposal = run_governance("propose", removed[0], &change);
    for id in &removed[1..] {
        run_governance("approve", *id, proposal["id"].as_str().unwrap());
    }
    for id in added {
        cluster.processes.start_operator(id).unwrap();
        let operator = cluster.processes.describe_operator(id).unwrap();
        cluster.registry.operators.push(operator);
    }
    for id in added {
        crate::harness::wait_for_success(&cluster.get_url(id, "/readyz")).await;
        wait_until("the newcomer signs", async || {
            (cluster.get_path(id, "/v1/status").await.json["signing"] == true).then_some(())
        })
        .await;
    }
    cluster
        .processes
        .kill_operators(&[&removed[..], &[TARGET]].concat())
        .unwrap();
    // A member that is really stopped would delay the switch by a minute.
    fs::write(path, old_committee).unwrap();
    let paths = files.map(|file| cluster.workspace.get_path(&file));
    cluster.edit_config(TARGET, |config| {
        config.peers.identity_files = paths.to_vec()
    });
    let finding = cluster.workspace.run_doctor(TARGET, "peers");
    assert!(
        !finding.contains("no quorum"),
        "doctor counts the replaced committee: {finding}"
    );
    (cluster.workspace).check_doctor(TARGET, "peers", "warning", "3 of 3");
    cluster.processes.kill_operators(&added[1..]).unwrap();
    (cluster.workspace).check_doctor(TARGET, "peers", "failure", "no quorum");
}

#[tokio::test]
async fn count_no_incoming_operator_while_a_member_is_stopped() {
    let (mut cluster, _listener) = approve_newcomers().await;
    let workspace = &cluster.workspace;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    workspace.check_doctor(TARGET, "peers", "ok", "3 of 3");
    cluster
        .processes
        .kill_operators(&[1, 2].map(OperatorId))
        .unwrap();
    workspace.check_doctor(TARGET, "peers", "failure", "no quorum: 1 of 3");
}

#[tokio::test]
async fn tell_both_processes_that_have_one_identity() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let original = cluster.edit_config(TARGET, |_| {});
    let workspace = &cluster.workspace;
    let mut copy = Config {
        data_directory: workspace.get_path("data"),
        secrets_directory: workspace.get_path("secrets"),
        ..original.clone()
    };
    copy_files(&original.data_directory, &copy.data_directory, "");
    copy_files(&original.secrets_directory, &copy.secrets_directory, "");
    let addresses = [
        &mut copy.api.listen_address,
        &mut copy.peers.listen_address,
        &mut copy.admin.listen_address,
    ];
    for (address, port) in addresses.into_iter().zip(workspace.ports.base_port + 20..) {
        address.set_port(port);
    }
    copy.save_file(&workspace.get_path("copy.toml")).unwrap();
    cluster.processes.start_operator(TARGET).unwrap();
    let second_process = workspace.spawn_command("node --config copy.toml");
    for config_file in ["copy.toml", "net/operator-3/config.toml"] {
        wait_until("status names the second process", async || {
            let output = workspace.run_command(&format!("status --config {config_file}"));
            let is_named = String::from_utf8_lossy(&output.stdout)
                .contains("a second process runs as operator 3");
            is_named.then(|| assert_eq!(output.status.code(), Some(1)))
        })
        .await;
    }
    workspace.check_doctor(TARGET, "peers", "failure", "stop one of the two");
    drop(second_process);
    wait_until_healthy(&cluster, TARGET).await;
}

#[tokio::test]
async fn refuse_export_of_another_registry_without_a_configured_group_key() {
    let (cluster, other) = tokio::join!(TestCluster::start(), TestCluster::start());
    let api = other.edit_config(OperatorId(0), |_| {}).api;
    cluster.edit_config(OperatorId(0), |config| {
        (config.api, config.group_public_key) = (api, None)
    });
    let command = "governance export --config net/operator-0/config.toml --directory public";
    cluster
        .workspace
        .check_failure(command, 4, "expected registry");
    assert!(!cluster.workspace.get_path("public/registry.json").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupt_proposal_that_waits_for_a_lagging_node() {
    use rustix::process::{Pid, Signal, kill_process};
    let cluster = start_one_operator().await;
    let summary = cluster.get_path(ONLY_OPERATOR, "/v1/governance").await.json;
    let mut status = cluster.get_path(ONLY_OPERATOR, "/v1/status").await.json;
    status["height"] = 0.into();
    let (sender, polls) = std::sync::mpsc::channel();
    let answer_status = async move || {
        sender.send(()).ok();
        axum::Json(status)
    };
    let router = Router::new()
        .route("/v1/status", get(answer_status))
        .fallback(axum::Json(summary));
    let address = start_server(router).await;
    let arguments = format!(
        "governance propose --config net/operator-0/config.toml --url http://{address} refresh --json"
    );
    let mut command = cluster.workspace.build_command(&arguments);
    let child = command
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    wait_until("the command polls the node", async || polls.try_recv().ok()).await;
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let report = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    assert!(
        report.contains("interrupted; the request executed"),
        "{report}"
    );
}
