//! `read` against real operators, and against a proxy that falsifies or refuses answers.

use std::{path::Path, process::Command};

use axum::{
    Router,
    http::{StatusCode, Uri},
};
use serde_json::Value;
use vidalia_cli::output::Progress;
use vidalia_devnet::{ClusterPlan, CommandBuilder, LocalCluster, PortRange};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_vidalia-testbed");

/// Reads 20 checkpoints and 40 proofs, and returns the exit status and the report.
fn run_reads(directory: &Path, options: &str) -> (Option<i32>, Value) {
    let arguments = format!(
        "read --registry cluster/registry.json --checkpoint-rate 20 --proof-rate 40 --seconds 1 --report report.json {options}"
    );
    let mut command = Command::new(EXECUTABLE);
    command
        .current_dir(directory)
        .args(arguments.split_whitespace());
    let status = command.status().unwrap();
    let report = std::fs::read(directory.join("report.json")).unwrap();
    (status.code(), serde_json::from_slice(&report).unwrap())
}

/// Returns the URL of a server that refuses checkpoints and proves receipt 0 for every receipt.
async fn start_faulty_proxy(operator_url: &str) -> String {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]);
    let request = http
        .build()
        .unwrap()
        .get(format!("{operator_url}/v1/receipts/0/proof"));
    let proof = request.send().await.unwrap().bytes().await.unwrap();
    let router = Router::new().fallback(async move |uri: Uri| {
        (uri.path().ends_with("/proof").then_some(proof)).ok_or(StatusCode::TOO_MANY_REQUESTS)
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn count_verified_refused_and_invalid_reads() {
    let (directory, ports) = (
        tempfile::tempdir().unwrap(),
        PortRange::reserve_ports().unwrap(),
    );
    let build_command: CommandBuilder = Box::new(|_, config_file| {
        let mut command = Command::new(EXECUTABLE);
        command.args(["node", "--config"]).arg(config_file);
        command
    });
    let plan = ClusterPlan {
        directory: directory.path().join("cluster"),
        base_port: Some(ports.base_port),
        ..ClusterPlan::default()
    };
    let progress = Progress::start();
    let mut cluster = LocalCluster::open(&plan, build_command, &progress).unwrap();
    let registry = cluster.start_cluster(&progress).await.unwrap();
    for options in [
        "",
        "--batch-size 8 --distribution uniform",
        "--block nonce",
        "--block nonce --batch-size 8",
    ] {
        let (status, report) = run_reads(directory.path(), options);
        assert_eq!(status, Some(0), "{report}");
        assert_eq!(report["checkpoints"]["verified_count"], 20, "{report}");
        assert_eq!(report["proofs"]["verified_count"], 40, "{report}");
    }

    // No block has results after the last nonce, so the newest one ages.
    tokio::time::sleep(std::time::Duration::from_millis(
        vidalia_verify::MAX_BLOCK_AGE_MS,
    ))
    .await;
    let (status, report) = run_reads(directory.path(), "--block recent");
    assert_eq!(
        (status, &report["proofs"]["invalid_count"]),
        (Some(1), &40.into()),
        "{report}"
    );

    let url = start_faulty_proxy(&registry.operators[0].api_url).await;
    let (status, report) = run_reads(directory.path(), &format!("--url {url}"));
    assert_eq!(status, Some(1), "{report}");
    assert_eq!(report["checkpoints"]["refused_count"], 20, "{report}");
    assert!(
        report["proofs"]["invalid_count"].as_u64() > Some(20),
        "{report}"
    );
}
