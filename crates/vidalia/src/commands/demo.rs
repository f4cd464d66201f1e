//! `demo`: the main job from start to finish on a temporary cluster.

use std::{fmt::Display, time::Instant};

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::{Output, Progress},
};
use vidalia_client::{BlockQuery, Client, ProofTarget, VerifiedBlockProof};
use vidalia_devnet::{ClusterPlan, LocalCluster, PortRange, build_node_command};
use vidalia_system::shutdown::listen_for_shutdown;
use vidalia_types::{AccountId, Acknowledgment, Operation, Outcome, ReceiptId, api::RegistryFile};
use vidalia_verify::check_receipt_accounts;
use vidalia_workflows::{claim::Claim, document_reports::BlockReport, key_file::KeyFile};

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

fn print_step(output: Output, text: impl Display) {
    if output == Output::Text {
        output.print_result(&(), text);
    }
}

async fn show_transfer(cluster: &mut LocalCluster, output: Output) -> Result<()> {
    let operator_count = cluster.get_layout().get_genesis().operators.len();
    print_step(
        output,
        format!("1. {operator_count} operator processes generate a group key without a dealer"),
    );
    let registry = cluster.start_cluster(&Progress::start()).await?;
    print_step(output, format!("group key {}", registry.group_public_key));

    print_step(
        output,
        format!("\n2. Account {SELLER} transfers receipt {RECEIPT} to account {BUYER}"),
    );
    let (client, seller) = (
        Client::from_registry(&registry)?,
        KeyFile::derive_test_key(SELLER),
    );
    let submitted_at = Instant::now();
    let build_transfer = |receipt| Operation::Transfer { receipt, to: BUYER };
    let acknowledgment =
        (client.write_receipt(&seller.key, SELLER, RECEIPT, build_transfer)).await?;
    let acknowledgment_ms = submitted_at.elapsed().as_millis();
    let (outcome, height) = (
        acknowledgment.result.outcome,
        acknowledgment.block.record.height,
    );
    ensure!(
        outcome == Outcome::Committed,
        "expected the transfer to commit, got {outcome:?}"
    );
    print_step(
        output,
        format!(
            "committed at height {height}; acknowledgment verified after {acknowledgment_ms} ms"
        ),
    );

    let mut json = show_proofs(&registry, &acknowledgment, submitted_at, output).await?;
    json["group_public_key"] = json!(registry.group_public_key);
    json["acknowledgment_ms"] = json!(acknowledgment_ms);
    if output == Output::Json {
        output.print_result(&json, "");
    }
    Ok(())
}

/// Verifies the new holder with a client of its own, which trusts only the group key.
async fn show_proofs(
    registry: &RegistryFile,
    acknowledgment: &Acknowledgment,
    submitted_at: Instant,
    output: Output,
) -> Result<Value> {
    print_step(
        output,
        "\n3. A bank verifies a block proof of the new holder, with only the group key",
    );
    let (client, query) = (
        Client::from_registry(registry)?,
        BlockQuery::After(acknowledgment.block.record),
    );
    let VerifiedBlockProof { proof, nonce } = client.prove_block(&[RECEIPT], query).await?;
    (proof.iterate_holdings())
        .try_for_each(|item| check_receipt_accounts(item.receipt, Some(BUYER), None))?;
    let (block_proofs, block_proof_ms) = ([proof], submitted_at.elapsed().as_millis());
    let claim = Claim {
        receipt: Some(RECEIPT),
        nonce,
        ..Claim::default()
    };
    let report = BlockReport::new(&block_proofs, &claim).describe();
    print_step(
        output,
        format!("{report}\nproof verified {block_proof_ms} ms after the submission"),
    );

    print_step(
        output,
        "\n4. The next checkpoint proves the same to any verifier for 30 seconds",
    );
    let target = ProofTarget::from_acknowledgment(acknowledgment);
    let proof = client.fetch_proof(RECEIPT, target).await?;
    check_receipt_accounts(&proof.receipt, Some(BUYER), None)?;
    let (period, proof_ms) = (proof.checkpoint.period, submitted_at.elapsed().as_millis());
    print_step(
        output,
        format!("proof of period {period} verified {proof_ms} ms after the submission"),
    );
    Ok(json!({
        "submit_to_block_proof_ms": block_proof_ms,
        "block_proof": block_proofs[0],
        "submit_to_proof_ms": proof_ms,
        "proof": proof,
    }))
}
