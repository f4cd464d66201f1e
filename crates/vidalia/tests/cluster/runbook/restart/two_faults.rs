//! The commands of the procedure as the manual prints them, after two faults at once.

use std::net::SocketAddr;

use super::*;

const MANUAL: &str = include_str!("../../../../../../docs/operations.md");

/// Returns the arguments of `vidalia restart step` in the manual, as `operator` of four runs it.
fn read_printed_command(step: &str, operator: u16) -> String {
    let prefix = format!("vidalia restart {step} ");
    let line = MANUAL.lines().find(|line| line.starts_with(&prefix));
    let expand_word = |word: &str| match word.contains('*') {
        true => Vec::from_iter((0..4).map(|id| word.replace('*', &id.to_string()))).join(" "),
        false => word
            .replace("-3.json", &format!("-{operator}.json"))
            .replace("op/", &format!("net/operator-{operator}/")),
    };
    Vec::from_iter(line.unwrap().split(' ').skip(1).map(expand_word)).join(" ")
}

/// Follows steps 1 to 4 with all four operators, until each has to endorse.
async fn draft_as_printed(cluster: &mut TestCluster) {
    run_until_halted(cluster, 0..4).await;
    kill_operators(cluster, 0..4);
    for id in 0..4 {
        (cluster.workspace).check_command(&read_printed_command("inspect", id), 0);
    }
    (cluster.workspace).check_command(&read_printed_command("draft", 0), 0);
}

async fn endorse_and_apply_as_printed(cluster: &mut TestCluster, endorse_options: &str) {
    for (step, options) in [("endorse", endorse_options), ("apply", "")] {
        for id in 0..4 {
            let command = format!("{} {options}", read_printed_command(step, id));
            cluster.workspace.check_command(&command, 0);
        }
    }
    start_and_wait_until_healthy(cluster, 0..4).await;
}

#[tokio::test]
async fn keep_transfer_after_three_restored_machines_and_damaged_terms_on_the_fourth() {
    let plan = ClusterPlan {
        parameters: vec!["snapshot_interval_periods=1".parse().unwrap()],
        prune_history: true,
        ..ClusterPlan::default()
    };
    let mut cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let directories = back_up_data(&mut cluster).await;
    (cluster.workspace).check_write(1, "transfer --receipt 1 --to 40", 0);
    let height = fetch_status(&cluster, 0)["height"].take();
    let url = cluster.get_url(OperatorId(0), &format!("/v1/blocks/{height}"));
    // A start, and then a request for an unsigned block, each stop pruning for one result window.
    let delay = std::time::Duration::from_millis(2 * vidalia_types::limits::MAX_EXPIRY_MS);
    crate::harness::wait_with_delay("operator 0 has pruned the transfer", delay, async || {
        (send_request(Method::GET, &url, "").await?.status == 410).then_some(())
    })
    .await;
    restore_data(&mut cluster, &directories[1..]);
    (1..4).for_each(|id| cluster.remove_witness(OperatorId(id)));
    let path = directories[0][0].join("terms-000000.tail");
    let mut bytes = fs::read(&path).unwrap();
    bytes[100] ^= 1;
    fs::remove_file(&path).unwrap();
    fs::write(&path, bytes).unwrap();
    let inspect = read_printed_command("inspect", 0);
    (cluster.workspace).check_failure(&inspect, 1, "no snapshot loads with all its terms");

    draft_as_printed(&mut cluster).await;
    endorse_and_apply_as_printed(&mut cluster, "--accept-loss").await;
    cluster.workspace.check_receipt(1, "--holder 40");
}

async fn move_operator(cluster: &mut TestCluster, id: u16) {
    let port = cluster.workspace.ports.base_port + 30 + id;
    let (address, operator) = (SocketAddr::from(([127, 0, 0, 1], port)), OperatorId(id));
    let run_governance = |command: &str, offset: u16, arguments: &str| {
        let config = build_config_option((id + offset) % 4);
        (cluster.workspace).check_command(&format!("governance {command} {config} {arguments}"), 0)
    };
    let api_url = cluster.get_url(operator, "");
    let change = format!("address --operator {id} --peer-address {address} --api-url {api_url}");
    let proposal = run_governance("propose", 1, &change);
    for offset in [2, 3] {
        run_governance("approve", offset, proposal["id"].as_str().unwrap());
    }
    kill_operators(cluster, id..id + 1);
    cluster.edit_config(operator, |config| config.peers.listen_address = address);
    start_and_wait_until_healthy(cluster, id..id + 1).await;
}

#[tokio::test]
async fn reach_moved_operators_after_a_reboot_with_backups_from_before_the_moves() {
    let mut cluster = TestCluster::start().await;
    let directories = back_up_data(&mut cluster).await;
    for id in 0..4 {
        move_operator(&mut cluster, id).await;
    }
    restore_data(&mut cluster, &directories);
    (0..4).for_each(|id| cluster.remove_witness(OperatorId(id)));
    draft_as_printed(&mut cluster).await;
    let endorse = read_printed_command("endorse", 0);
    (cluster.workspace).check_failure(&endorse, 1, "LOST: heights");
    endorse_and_apply_as_printed(&mut cluster, "--accept-loss").await;

    // Step 7 stops each operator for its backup.
    back_up_data(&mut cluster).await;
    cluster.workspace.check_receipt(1, "--holder 1");
}
