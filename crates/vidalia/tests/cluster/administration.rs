//! `status`, `doctor`, metrics and `mirror`.

use std::{fs, os::unix::fs::PermissionsExt};

use reqwest::Method;
use serde_json::{Value, json};
use vidalia_client::{Client, ProofTarget};
use vidalia_devnet::ClusterPlan;
use vidalia_system::files::write_json;
use vidalia_types::{AccountId, OperatorId, ReceiptId, api::RegistryFile};

use crate::harness::{TestCluster, Workspace, send_request, wait_for_success, wait_until};

const CONFIG_OPTION: &str = "--config net/operator-0/config.toml";

fn get_level<'a>(report: &'a Value, name: &str) -> &'a Value {
    let checks = report["checks"].as_array().unwrap();
    &checks.iter().find(|check| check["name"] == name).unwrap()["level"]
}

fn assert_missing_share_logged(workspace: &Workspace, operator_digit: char) {
    let log = std::fs::read_to_string(workspace.get_path("net/operator-0/node.log")).unwrap();
    let mut lines = log
        .lines()
        .filter_map(|line| line.split_once("sent no checkpoint share"));
    assert!(
        lines.any(|(_, operators)| operators.contains(operator_digit)),
        "{log}"
    );
}

#[tokio::test]
async fn report_dead_peer_and_exposed_secrets() {
    let mut cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let report = workspace.check_command(&format!("doctor {CONFIG_OPTION}"), 0);
    for name in ["secrets", "ports", "peers", "clock"] {
        assert_eq!(get_level(&report, name), "ok", "{report}");
    }
    cluster.processes.kill_operators(&[OperatorId(2)]).unwrap();
    let metrics_url = format!(
        "{}/metrics",
        cluster.registry.operators[0].admin_url.as_ref().unwrap()
    );
    let fetch_metrics = async || {
        Some(wait_for_success(&metrics_url).await.text)
            .filter(|text| text.contains("vidalia_missing_shares_total{operator=\"2\"}"))
    };
    let metrics = wait_until("a missing share is counted", fetch_metrics).await;
    assert!(
        metrics.contains("vidalia_job_duration_seconds_count{job="),
        "{metrics}"
    );
    assert_missing_share_logged(workspace, '2');
    let alerts = include_str!("../../../../deploy/alerts.yml");
    for name in alerts
        .split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|word| word.starts_with("vidalia_"))
    {
        let family = name
            .trim_end_matches("_total")
            .trim_end_matches("_sum")
            .trim_end_matches("_count");
        assert!(
            metrics.contains(&format!("# TYPE {family} ")),
            "alerts.yml uses the unknown metric {name}"
        );
    }

    let read_screen = async || {
        let screen = String::from_utf8(
            workspace
                .run_command(&format!("status {CONFIG_OPTION}"))
                .stdout,
        )
        .unwrap();
        (screen.contains("disconnected   2\n") && screen.contains("signing        yes"))
            .then_some(screen)
    };
    let screen = wait_until("status shows the dead peer", read_screen).await;
    assert!(
        screen.contains(&cluster.registry.group_public_key.to_string()),
        "{screen}"
    );
    assert_eq!(
        get_level(
            &workspace.check_command(&format!("doctor {CONFIG_OPTION}"), 0),
            "peers"
        ),
        "warning"
    );

    cluster.processes.stop_cluster().unwrap();
    workspace.check_failure(&format!("status {CONFIG_OPTION}"), 3, "cannot read");
    fs::set_permissions(
        workspace.get_path("net/operator-0/secrets"),
        fs::Permissions::from_mode(0o755),
    )
    .unwrap();
    let report = workspace.check_command(&format!("doctor {CONFIG_OPTION}"), 1);
    assert_eq!(
        ["secrets", "peers", "ports"].map(|name| get_level(&report, name)),
        ["failure", "failure", "ok"],
        "{report}"
    );
}

#[tokio::test]
async fn serve_only_verified_answers_from_mirror() {
    let mut cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    // The second mirror trusts another key, under which no operator's answer verifies.
    let other_key = cluster.processes.get_layout().get_genesis().operators[0].vote_key;
    write_json(
        &workspace.get_path("other.json"),
        &RegistryFile {
            group_public_key: other_key,
            ..cluster.registry.clone()
        },
    )
    .unwrap();
    let [address, other_address, admin_address] =
        [20, 21, 22].map(|offset| format!("127.0.0.1:{}", workspace.ports.base_port + offset));
    let _mirror = workspace.spawn_command(&format!(
        "mirror --registry net/registry.json --listen-address {address} --admin-listen-address {admin_address}"
    ));
    let _other = workspace.spawn_command(&format!(
        "mirror --registry other.json --listen-address {other_address}"
    ));
    let url = format!("http://{address}");
    wait_for_success(&format!("{url}/readyz")).await;

    let result = workspace.check_write(3, "transfer --receipt 3 --to 4", 0);
    let target = ProofTarget::NotBefore(serde_json::from_value(result["period"].clone()).unwrap());
    let client = Client::new(&cluster.registry.group_public_key, [&url]).unwrap();
    let proof = client.fetch_proof(ReceiptId(3), target).await.unwrap();
    assert_eq!(proof.receipt.holder, AccountId(4));
    let account = client.fetch_account_proof(AccountId(0), target).await;
    let site = client.find_warehouse_site(&account.unwrap()).await;
    let (site, first_serial, count) = (site.unwrap().unwrap().leaf.id, 2, 2);
    let serials = vidalia_types::queries::SerialRange {
        first_serial,
        count,
    };
    let issued = client.fetch_issued_proofs(site, serials, target).await;
    assert_eq!(issued.unwrap()[1].receipt, proof.receipt);
    for (path, expected_status) in [
        ("/v1/checkpoints/latest", 404),
        ("/v1/receipts/3/proof", 404),
        ("/readyz", 503),
    ] {
        let reply = send_request(Method::GET, &format!("http://{other_address}{path}"), "")
            .await
            .unwrap();
        assert_eq!(reply.status, expected_status, "{reply:?}");
    }

    cluster.processes.stop_cluster().unwrap();
    let cached = wait_for_success(&format!(
        "{url}/v1/receipts/3/proof?period={}",
        proof.checkpoint.period
    ))
    .await;
    assert_eq!(cached.json, json!(proof));
    let mut registry = json!(cluster.registry);
    registry["mirrors"] = json!([{"api_url": url}]);
    write_json(&workspace.get_path("mirrors.json"), &registry).unwrap();
    let options = format!(
        "--receipt 3 --period {} --output proof.json",
        proof.checkpoint.period
    );
    workspace.check_command(&format!("prove --registry mirrors.json {options}"), 0);
    check_mirror_metrics(&admin_address, proof.checkpoint.period.get_end_ms()).await;
}

/// One core carries the lowest valid rate on any processor, and 100,000 transfers a second on none.
#[tokio::test]
async fn compare_cpu_capacity_with_ordering_rate() {
    for (rate, expected_level) in [(1_000, "ok"), (100_000, "warning")] {
        let plan = ClusterPlan {
            parameters: vec![format!("max_requests_per_second={rate}").parse().unwrap()],
            ..ClusterPlan::default()
        };
        let cluster = TestCluster::start_with_plan(plan, |_| {}).await;
        cluster.edit_config(OperatorId(0), |config| {
            config.cpu_count = std::num::NonZero::new(1)
        });
        let expected_text = format!("max_requests_per_second is {rate}");
        (cluster.workspace).check_doctor(OperatorId(0), "cpu", expected_level, &expected_text);
    }
}

/// Returns the values of the samples `names`, which lack the prefix `vidalia_`.
async fn fetch_metrics<const N: usize>(url: &str, names: [&str; N]) -> [u64; N] {
    let text = wait_for_success(&format!("{url}/metrics")).await.text;
    names.map(|name| {
        let value = text
            .lines()
            .find_map(|line| line.strip_prefix(&format!("vidalia_{name} ")));
        value.expect(name).parse().unwrap()
    })
}

async fn check_mirror_metrics(address: &str, min_period_end_ms: u64) {
    let names = [
        "checkpoint_timestamp_seconds",
        "mirror_proof_reads_total",
        "mirror_upstream_reads_total",
    ];
    let [period_end_seconds, read_count, miss_count] =
        fetch_metrics(&format!("http://{address}"), names).await;
    assert!(1_000 * period_end_seconds >= min_period_end_ms);
    assert!((1..read_count).contains(&miss_count));
}

#[tokio::test]
async fn export_version_proposals_disk_and_memory() {
    let cluster = TestCluster::start().await;
    (cluster.workspace).check_command(&format!("governance propose {CONFIG_OPTION} refresh"), 0);
    let names = [
        "protocol_version",
        "open_proposals",
        "disk_free_bytes{directory=\"data\"}",
        "resident_memory_bytes",
    ];
    let url = cluster.registry.operators[0].admin_url.as_ref().unwrap();
    let [version, proposal_count, free_bytes, resident_bytes] = fetch_metrics(url, names).await;
    assert_eq!((version, proposal_count), (5, 1));
    assert!(free_bytes > 0 && (1 << 20..1 << 32).contains(&resident_bytes));
}
