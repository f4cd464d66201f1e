//! `prove` and `collateral`.

use std::path::PathBuf;

use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::Output,
};
use vidalia_client::ProofTarget;
use vidalia_system::files::write_checked_json;
use vidalia_types::{AccountId, Period, ReceiptId};
use vidalia_workflows::{document_reports::CheckpointReport, reports::CollateralReport};

use super::{
    files::{check_state_proof, write_compact_json},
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
    /// File to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Prove against this recent period [default: the current one, so that the proof includes
    /// every request that has been acknowledged]
    #[arg(long, value_name = "P")]
    period: Option<Period>,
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
}

pub async fn prove_receipt(arguments: ProveArguments, output: Output) -> CommandResult {
    let client = arguments.registry.create_client()?;
    let target = arguments
        .period
        .map_or(ProofTarget::Current, ProofTarget::Period);
    let proof = client.fetch_proof(arguments.receipt, target).await?;
    write_checked_json(&arguments.output, &proof, &check_state_proof)?;
    CheckpointReport::from_receipt_proof(&proof).print_after_write(Some(&arguments.output), output);
    Ok(ExitStatus::Success)
}

pub async fn check_collateral(arguments: CollateralArguments, output: Output) -> CommandResult {
    let client = arguments.registry.create_client()?;
    let proof = client
        .fetch_batch_proof(&arguments.receipts, ProofTarget::Current)
        .await?;
    if let Some(path) = &arguments.output {
        write_compact_json(path, &proof, &check_state_proof)?;
    }
    let receipts = CheckpointReport::from_batch_proof(&proof, Some(arguments.pledgee));
    let report = CollateralReport::new(receipts, proof.iterate_holdings(), arguments.pledgee);
    report.print_after_write(arguments.output.as_deref(), output);
    Ok(match report.is_collateral {
        true => ExitStatus::Success,
        false => ExitStatus::Rejected,
    })
}
