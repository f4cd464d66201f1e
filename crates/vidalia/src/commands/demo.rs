//! `demo`: the main job from start to finish on a temporary cluster.

use std::time::Instant;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::{Output, Progress},
};
use vidalia_client::{Client, ProofTarget, get_unix_ms};
use vidalia_devnet::{ClusterPlan, LocalCluster, PortRange, build_node_command};
use vidalia_system::shutdown::listen_for_shutdown;
use vidalia_types::{AccountId, Operation, Outcome, ReceiptId};
use vidalia_verify::{Expectation, Freshness, GroupKey, verify_receipt_proof};
use vidalia_workflows::{document_reports::CheckpointReport, key_file::KeyFile};

use super::documents::text::Describe;

const RECEIPT: ReceiptId = ReceiptId(7);
const SELLER: AccountId = AccountId(7);
const BUYER: AccountId = AccountId(42);

pub async fn run_demo(output: Output) -> CommandResult {
    let shutdown = listen_for_shutdown()?;
    let (directory, ports) = (tempfile::tempdir()?, PortRange::reserve_ports()?);
    let plan = ClusterPlan {
        directory: directory.path().to_owned(),
        base_port: Some(ports.base_port),
        ..ClusterPlan::default()
    };
    let command = build_node_command(std::env::current_exe()?);
    let mut cluster = LocalCluster::open(&plan, command, &Progress::start())?;
    tokio::select! {
        biased;
        () = shutdown => bail!("interrupted"),
        result = show_transfer(&mut cluster, output) => result.map(|()| ExitStatus::Success),
    }
}

async fn show_transfer(cluster: &mut LocalCluster, output: Output) -> Result<()> {
    let print_step = |text: String| {
        if output == Output::Text {
            output.print_result(&(), text);
        }
    };
    let operator_count = cluster.get_layout().get_genesis().operators.len();
    print_step(format!(
        "1. {operator_count} operator processes generate a group key without a dealer"
    ));
    let registry = cluster.start_cluster(&Progress::start()).await?;
    print_step(format!("group key {}", registry.group_public_key));

    print_step(format!(
        "\n2. Account {SELLER} transfers receipt {RECEIPT} to account {BUYER}"
    ));
    let (client, seller) = (
        Client::from_registry(&registry)?,
        KeyFile::derive_test_key(SELLER),
    );
    let submitted_at = Instant::now();
    let build_transfer = |receipt| Operation::Transfer { receipt, to: BUYER };
    let acknowledgment = client
        .write_receipt(&seller.key, SELLER, RECEIPT, build_transfer)
        .await?;
    let acknowledgment_ms = submitted_at.elapsed().as_millis();
    let (outcome, height) = (
        acknowledgment.result.outcome,
        acknowledgment.block.record.height,
    );
    ensure!(
        outcome == Outcome::Committed,
        "expected the transfer to commit, got {outcome:?}"
    );
    print_step(format!(
        "committed at height {height}; acknowledgment verified after {acknowledgment_ms} ms"
    ));

    print_step(
        "\n3. A bank verifies a proof of the new holder, with only the group key".to_owned(),
    );
    let proof = client
        .fetch_proof(RECEIPT, ProofTarget::from_acknowledgment(&acknowledgment))
        .await?;
    let freshness = Freshness::Current {
        now_ms: get_unix_ms(),
    };
    let expectation = Expectation {
        holder: Some(BUYER),
        ..Expectation::new(RECEIPT, freshness)
    };
    verify_receipt_proof(
        &GroupKey::parse(&registry.group_public_key)?,
        &proof,
        &expectation,
    )?;
    let submit_to_proof_ms = submitted_at.elapsed().as_millis();
    let json = json!({
        "group_public_key": registry.group_public_key,
        "acknowledgment_ms": acknowledgment_ms,
        "submit_to_proof_ms": submit_to_proof_ms,
        "proof": proof,
    });
    let text = format_args!(
        "{}\nproof verified {submit_to_proof_ms} ms after the submission",
        CheckpointReport::from_receipt_proof(&proof).describe()
    );
    output.print_result(&json, text);
    Ok(())
}
