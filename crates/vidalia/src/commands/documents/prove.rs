//! `prove` and `collateral`.

use std::{
    error::Error,
    path::{Path, PathBuf},
};

use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::{Output, print_diagnostic},
};
use vidalia_client::{Client, ProofTarget};
use vidalia_system::files::write_checked_json;
use vidalia_types::{AccountId, Nonce, Period, ReceiptId, ReceiptProof};
use vidalia_verify::BlockProof;
use vidalia_workflows::{
    block_proofs::{LiveProofs, prove_live_receipts},
    claim::Claim,
    document_reports::{BlockReport, CheckpointReport},
    reports::CollateralReport,
};

use super::{
    files::{check_state_proof, get_site_proof_path, write_compact_json, write_document},
    text::Describe,
};
use crate::commands::registry::RegistryArguments;

#[derive(Debug, clap::Args)]
pub struct ProveArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Id of the receipt
    #[arg(long, value_name = "ID")]
    receipt: ReceiptId,
    /// File to write. Without --block, FILE.site gets the proof of the site, for `verify --pledgee` and `--unencumbered`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Prove against this recent period [default: the current one, so that the proof includes
    /// every request that has been acknowledged]
    #[arg(long, value_name = "P", conflicts_with = "block")]
    period: Option<Period>,
    #[command(flatten)]
    block_options: BlockArguments,
}

#[derive(Debug, clap::Args)]
struct BlockArguments {
    /// Prove against a new block, which is sooner than a checkpoint and needs no clock
    #[arg(long)]
    block: bool,
    /// The 32 random bytes on which that block depends, such as those of the party that will verify
    /// the proof [default: new ones]
    #[arg(long, value_name = "HEX", requires = "block")]
    nonce: Option<Nonce>,
}

#[derive(Debug, clap::Args)]
pub struct CollateralArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Ids of the receipts
    #[arg(long = "receipt", value_name = "ID", required = true, num_args = 1..)]
    receipts: Vec<ReceiptId>,
    /// Your account
    #[arg(long, value_name = "ACCOUNT")]
    pledgee: AccountId,
    /// Write the proof of the receipts and their sites to this file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    block_options: BlockArguments,
}

pub async fn prove_receipt(arguments: ProveArguments, output: Output) -> CommandResult {
    let client = arguments.registry.create_client()?;
    if let BlockArguments { block: true, nonce } = arguments.block_options {
        let LiveProofs { proofs, nonce } =
            prove_live_receipts(&client, &[arguments.receipt], nonce).await?;
        write_checked_json(&arguments.output, &proofs[0], &check_state_proof)?;
        let claim = Claim {
            receipt: Some(arguments.receipt),
            nonce: Some(nonce),
            ..Claim::default()
        };
        BlockReport::new(&proofs, &claim).print_after_write(Some(&arguments.output), output);
        return Ok(ExitStatus::Success);
    }
    let target = arguments
        .period
        .map_or(ProofTarget::Current, ProofTarget::Period);
    let proof = client.fetch_proof(arguments.receipt, target).await?;
    write_checked_json(&arguments.output, &proof, &check_state_proof)?;
    save_site_proof(&client, &proof, &arguments.output).await;
    CheckpointReport::from_receipt_proof(&proof).print_after_write(Some(&arguments.output), output);
    Ok(ExitStatus::Success)
}

/// Saves the proof of the site of `proof`, at the same checkpoint, beside the file `proof_path`.
/// That file is valid by itself, so a failure is only reported.
pub async fn save_site_proof(client: &Client, proof: &ReceiptProof, proof_path: &Path) {
    if let Err(error) = write_site_proof(client, proof, proof_path).await {
        print_diagnostic(format_args!(
            "the proof of site {} was not saved, so `verify --pledgee` and `--unencumbered` refuse this proof: {error}",
            proof.receipt.site
        ));
    }
}

async fn write_site_proof(
    client: &Client,
    proof: &ReceiptProof,
    proof_path: &Path,
) -> Result<(), Box<dyn Error>> {
    let Some(site_path) = get_site_proof_path(proof_path) else {
        return Ok(());
    };
    let target = ProofTarget::Period(proof.checkpoint.period);
    let site_proof = client.fetch_site_proof(proof.receipt.site, target).await?;
    Ok(write_document(&site_path, &site_proof, "a site proof")?)
}

pub async fn check_collateral(arguments: CollateralArguments, output: Output) -> CommandResult {
    let (client, pledgee) = (arguments.registry.create_client()?, arguments.pledgee);
    let (ids, path) = (&arguments.receipts, arguments.output.as_deref());
    if let BlockArguments { block: true, nonce } = arguments.block_options {
        let LiveProofs { proofs, nonce } = prove_live_receipts(&client, ids, nonce).await?;
        match (path, &proofs[..]) {
            (None, _) => {}
            (Some(path), [proof]) => write_compact_json(path, proof, &check_state_proof)?,
            (Some(path), _) => write_compact_json(path, &proofs, &check_state_proof)?,
        }
        let claim = Claim {
            pledgee: Some(pledgee),
            nonce: Some(nonce),
            ..Claim::default()
        };
        let holdings = proofs.iter().flat_map(BlockProof::iterate_holdings);
        let locks = client.fetch_block_locks(pledgee, &proofs).await?;
        let receipts = BlockReport::with_locks(&proofs, &claim, &locks);
        let report = CollateralReport::new(receipts, holdings, pledgee, &locks);
        return Ok(print_verdict(&report, path, output));
    }
    let proof = client.fetch_batch_proof(ids, ProofTarget::Current).await?;
    if let Some(path) = path {
        write_compact_json(path, &proof, &check_state_proof)?;
    }
    let locks = client.fetch_pledge_locks(pledgee, &proof.state).await?;
    let receipts = CheckpointReport::from_batch_proof(&proof, Some(pledgee), &locks);
    let report = CollateralReport::new(receipts, proof.iterate_holdings(), pledgee, &locks);
    Ok(print_verdict(&report, path, output))
}

fn print_verdict(
    report: &CollateralReport<impl Describe>,
    path: Option<&Path>,
    output: Output,
) -> ExitStatus {
    report.print_after_write(path, output);
    match report.is_collateral {
        true => ExitStatus::Success,
        false => ExitStatus::Rejected,
    }
}
