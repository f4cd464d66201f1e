//! An operator whose log and snapshots belong to different chains of one registry.

use std::{fs, path::Path};

use reqwest::Method;
use vidalia_devnet::ClusterPlan;
use vidalia_types::OperatorId;

use crate::harness::{TestCluster, list_file_names, send_request, wait_until};

const TARGET: OperatorId = OperatorId(0);

/// Replaces the files in `destination` that start with `prefix` by those of `source`.
fn replace_files(source: &Path, destination: &Path, prefix: &str) {
    for name in list_file_names(destination, prefix) {
        fs::remove_file(destination.join(name)).unwrap();
    }
    for name in list_file_names(source, prefix) {
        fs::copy(source.join(&name), destination.join(name)).unwrap();
    }
}

/// Runs the target until it has executed `min_height`, and has replaced all of its snapshots.
/// Returns a height above that of every snapshot.
async fn extend_chain(cluster: &mut TestCluster, data: &Path, min_height: u64) -> u64 {
    cluster.processes.start_operator(TARGET).unwrap();
    cluster.wait_until_signing().await;
    // The first snapshot after a start can be of the height at which the operator stopped.
    for _ in 0..2 {
        let old_names = list_file_names(data, "snapshot-");
        let are_replaced =
            async || (old_names.iter().all(|name| !data.join(name).exists())).then_some(());
        wait_until("the snapshots are replaced", are_replaced).await;
    }
    let get_height = async || {
        let height = cluster.get_path(TARGET, "/v1/status").await.json["height"].as_u64();
        height.filter(|height| *height >= min_height)
    };
    let height = wait_until("the chain is extended", get_height).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    height
}

#[tokio::test]
async fn halt_and_serve_no_history_if_the_log_does_not_continue_the_snapshot() {
    let plan = ClusterPlan {
        operators: Some(1),
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        ..ClusterPlan::default()
    };
    let mut cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    let [data, secrets, saved_data, saved_secrets, snapshots] = [
        "net/operator-0/data",
        "net/operator-0/secrets",
        "saved-data",
        "saved-secrets",
        "snapshots",
    ]
    .map(|name| cluster.workspace.get_path(name));
    replace_files(&data, &saved_data, "");
    replace_files(&secrets, &saved_secrets, "");
    let height = extend_chain(&mut cluster, &data, 0).await;
    replace_files(&data, &snapshots, "snapshot-");
    replace_files(&saved_data, &data, "");
    replace_files(&saved_secrets, &secrets, "");
    cluster.remove_witness(TARGET);
    cluster.accept_secrets(TARGET);
    extend_chain(&mut cluster, &data, height + 30).await;
    replace_files(&snapshots, &data, "snapshot-");

    cluster.processes.start_operator(TARGET).unwrap();
    let get_restriction = async || {
        let reply = send_request(Method::GET, &cluster.get_url(TARGET, "/v1/status"), "").await?;
        let restriction = reply.json["restrictions"][0].clone();
        (restriction != "loading" && restriction != "replaying").then_some(restriction)
    };
    let restriction = wait_until("the replay has ended", get_restriction).await;
    assert_eq!(restriction, "conflicting_chain");
    for path in [
        format!("/v1/blocks/{height}"),
        "/v1/changes?last_height=5".to_owned(),
    ] {
        let reply = cluster.get_path(TARGET, &path).await;
        assert_eq!(reply.status, 503, "{path}: {reply:?}");
    }
}
