//! An archive in SeaweedFS, which the test starts. `scripts/test` skips it without that program.

use std::{
    fs,
    net::TcpListener,
    process::{Command, Stdio},
};

use axum::{
    Router,
    http::{HeaderMap, StatusCode},
};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{
    NODE_ARGUMENTS, TARGET, check_history, check_outage, check_proofs, start_cluster,
    wait_for_finding, wait_until_archived,
};
use crate::harness::{Process, Workspace, wait_for_success};

const ACCESS_KEY_ID: &str = "operator";
const SECRET_ACCESS_KEY: &str = "test-secret";
const ARCHIVE_URL: &str = "s3://history/operator-0";
const S3_PORT_OFFSET: u16 = 20;

fn get_endpoint(workspace: &Workspace) -> String {
    format!(
        "http://127.0.0.1:{}",
        workspace.ports.base_port + S3_PORT_OFFSET
    )
}

fn build_node_command(workspace: &Workspace, secret_access_key: &str) -> Command {
    let mut command = workspace.build_command(NODE_ARGUMENTS);
    command
        .env("NO_PROXY", "127.0.0.1")
        .env("AWS_ENDPOINT_URL", get_endpoint(workspace))
        .env("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
        .env("AWS_SECRET_ACCESS_KEY", secret_access_key);
    command
}

/// Starts a server on loopback that creates a bucket at its first use.
async fn start_seaweedfs(workspace: &Workspace) -> tokio::process::Child {
    let credentials = json!([{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]);
    let config = json!({"identities": [{"name": "operator", "credentials": credentials, "actions": ["Admin"]}]});
    fs::write(workspace.get_path("s3.json"), config.to_string()).unwrap();
    let options = "server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=16 \
        -volume.max=32 -volume.minFreeSpace=0 -filer.localSocket=filer.sock \
        -s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0";
    let port_options = ["s3", "master", "volume", "filer"]
        .into_iter()
        .flat_map(|service| ["port", "port.grpc"].map(|name| format!("-{service}.{name}")))
        .zip(workspace.ports.base_port + S3_PORT_OFFSET..)
        .map(|(option, port)| format!("{option}={port}"));
    let server = tokio::process::Command::new("weed")
        .args(options.split(' '))
        .args(port_options)
        .current_dir(workspace.get_path(""))
        .env("TMPDIR", workspace.get_path(""))
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .expect("the program weed is on PATH");
    wait_for_success(&format!("{}/status", get_endpoint(workspace))).await;
    server
}

#[tokio::test]
#[ignore = "needs the program weed of SeaweedFS"]
async fn prove_history_from_seaweedfs_and_sign_while_it_is_frozen() {
    let (cluster, transfer) = start_cluster(1).await;
    cluster.edit_config(TARGET, |config| {
        config.archive_url = Some(ARCHIVE_URL.to_owned())
    });
    let server = start_seaweedfs(&cluster.workspace).await;
    let server_id = Pid::from_raw(server.id().unwrap() as i32).unwrap();
    let start_operator =
        |key| Process(build_node_command(&cluster.workspace, key).spawn().unwrap());

    let operator = start_operator(SECRET_ACCESS_KEY);
    wait_until_archived(&cluster).await;
    drop(operator);

    let operator = start_operator("wrong-secret");
    wait_for_finding(&cluster, "403").await;
    drop(operator);

    kill_process(server_id, Signal::STOP).unwrap();
    let _operator = start_operator(SECRET_ACCESS_KEY);
    check_outage(&cluster, "no answer within").await;

    kill_process(server_id, Signal::CONT).unwrap();
    wait_for_finding(&cluster, "ok:").await;
    check_history(&cluster, &transfer).await;
    check_proofs(&cluster, &transfer);
}

#[tokio::test]
async fn refuse_bucket_without_credentials_before_any_connection() {
    let (cluster, _) = start_cluster(1).await;
    cluster.edit_config(TARGET, |config| {
        config.archive_url = Some(ARCHIVE_URL.to_owned())
    });
    let workspace = &cluster.workspace;
    let endpoint =
        TcpListener::bind(("127.0.0.1", workspace.ports.base_port + S3_PORT_OFFSET)).unwrap();
    endpoint.set_nonblocking(true).unwrap();
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
        let output = build_node_command(workspace, SECRET_ACCESS_KEY)
            .env_remove(name)
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8(output.stderr).unwrap().contains(name));
    }
    endpoint.accept().unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn send_session_token_and_report_missing_bucket() {
    let (cluster, _) = start_cluster(1).await;
    cluster.edit_config(TARGET, |config| {
        config.archive_url = Some(ARCHIVE_URL.to_owned())
    });
    let workspace = &cluster.workspace;
    let answer_request = async |headers: HeaderMap| match headers.get("x-amz-security-token") {
        Some(token) if token == "test-token" => (StatusCode::NOT_FOUND, "NoSuchBucket"),
        _ => (StatusCode::FORBIDDEN, "InvalidAccessKeyId"),
    };
    let address = ("127.0.0.1", workspace.ports.base_port + S3_PORT_OFFSET);
    let listener = tokio::net::TcpListener::bind(address).await.unwrap();
    tokio::spawn(axum::serve(listener, Router::new().fallback(answer_request)).into_future());
    let mut node = build_node_command(workspace, SECRET_ACCESS_KEY);
    node.env("AWS_SESSION_TOKEN", "test-token");
    let mut doctor = workspace.build_command("doctor --config net/operator-0/config.toml");
    doctor.envs((node.get_envs()).filter_map(|(name, value)| Some((name, value?))));
    let report = String::from_utf8(doctor.output().unwrap().stdout).unwrap();
    assert!(report.contains("NoSuchBucket"), "{report}");

    let _operator = Process(node.spawn().unwrap());
    wait_for_finding(&cluster, "NoSuchBucket").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn send_checksum_that_a_bucket_with_object_lock_requires() {
    let (cluster, _) = start_cluster(1).await;
    cluster.edit_config(TARGET, |config| {
        config.archive_url = Some(ARCHIVE_URL.to_owned())
    });
    let (workspace, (sender, mut receiver)) =
        (&cluster.workspace, tokio::sync::mpsc::unbounded_channel());
    let record_upload = async move |headers: HeaderMap| {
        _ = sender.send(headers);
        StatusCode::BAD_REQUEST
    };
    let router = Router::new().fallback_service(axum::routing::put(record_upload));
    let address = ("127.0.0.1", workspace.ports.base_port + S3_PORT_OFFSET);
    let listener = tokio::net::TcpListener::bind(address).await.unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());
    let _operator = Process(
        build_node_command(workspace, SECRET_ACCESS_KEY)
            .spawn()
            .unwrap(),
    );
    let upload = tokio::time::timeout(crate::harness::TIMEOUT, receiver.recv()).await;
    let headers = upload.unwrap().unwrap();
    assert!(headers.contains_key("x-amz-checksum-sha256"), "{headers:?}");
}
