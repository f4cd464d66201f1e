//! `transfer`, `pledge`, `release`, `enforce` and `cancel`.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf, absolute},
};

use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::{Output, get_variant_name, print_diagnostic},
};
use vidalia_client::{Client, ProofTarget, VerifiedBlockProof};
use vidalia_system::{
    files::write_checked_json,
    output_file::{OutputFile, PUBLIC_MODE},
    shutdown::listen_for_shutdown,
};
use vidalia_types::{AccountId, Acknowledgment, Operation, Outcome, ReceiptId, VersionedReceipt};
use vidalia_workflows::{
    bundle::build_reference,
    reports::{BlockTime, WriteReport},
};

use super::{
    documents::{files::check_state_proof, prove::save_site_proof},
    interruption::run_interruptible_write,
    registry::{Session, SignerArguments},
};

#[derive(Debug, clap::Args)]
pub struct WriteArguments {
    #[command(flatten)]
    pub signer: SignerArguments,
    /// Id of the receipt
    #[arg(long, value_name = "ID")]
    pub receipt: ReceiptId,
}

#[derive(Debug, clap::Args)]
pub struct RecipientArguments {
    #[command(flatten)]
    write: WriteArguments,
    /// The new holder, or the pledgee
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountId,
    /// After a commit, also write a proof of the receipt to this file, sooner than `prove` would
    #[arg(long, value_name = "FILE", value_parser = parse_replaceable_path)]
    proof: Option<PathBuf>,
    /// After a commit, also write a block proof of the receipt, which needs no wait for a checkpoint
    #[arg(long, value_name = "FILE", value_parser = parse_replaceable_path)]
    block_proof: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct PledgeArguments {
    #[command(flatten)]
    recipient: RecipientArguments,
    /// The loan that the pledge secures, which titles and the feed show
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
}

/// The files for the proofs of a written receipt.
#[derive(Default)]
struct ProofPaths {
    checkpoint: Option<PathBuf>,
    block: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct PledgeeArguments {
    #[command(flatten)]
    write: WriteArguments,
    /// End the pledge only if the receipt has this version, as its proof shows [default: the version at the start of the command]
    #[arg(long, value_name = "VERSION")]
    receipt_version: Option<u32>,
}

/// Refuses a path that cannot be written or holds another kind of file, before a request is sent.
fn parse_replaceable_path(text: &str) -> std::io::Result<PathBuf> {
    OutputFile::create_file(text.as_ref(), PUBLIC_MODE, &check_state_proof).map(|_| text.into())
}

pub async fn transfer_receipt(arguments: RecipientArguments, output: Output) -> CommandResult {
    assign_receipt(arguments, output, |receipt, to| Operation::Transfer {
        receipt,
        to,
    })
    .await
}

pub async fn pledge_receipt(arguments: PledgeArguments, output: Output) -> CommandResult {
    let reference = (arguments.reference.as_deref().map(build_reference)).transpose()?;
    assign_receipt(arguments.recipient, output, |receipt, to| {
        Vec::from_iter(
            reference
                .iter()
                .cloned()
                .chain([Operation::Pledge { receipt, to }]),
        )
    })
    .await
}

async fn assign_receipt<T: Into<Vec<Operation>>>(
    arguments: RecipientArguments,
    output: Output,
    build_operation: impl Fn(VersionedReceipt, AccountId) -> T,
) -> CommandResult {
    let (checkpoint, block, to) = (arguments.proof, arguments.block_proof, arguments.to);
    let request = &arguments.write.signer.proof_file.proof_path;
    let options = [
        ("--proof", &checkpoint),
        ("--block-proof", &block),
        ("--output", request),
    ];
    let mut path_options = BTreeMap::new();
    for (option, path) in options {
        if let Some(path) = path
            && let Some(other) = path_options.insert(absolute(path)?, option)
        {
            return Err(UsageError(format!("{other} and {option} name the same file")).into());
        }
    }
    let paths = ProofPaths { checkpoint, block };
    write_receipt(arguments.write, paths, output, |receipt| {
        build_operation(receipt, to)
    })
    .await
}

pub async fn release_receipt(arguments: PledgeeArguments, output: Output) -> CommandResult {
    end_pledge(arguments, output, |receipt| Operation::Release { receipt }).await
}

pub async fn enforce_pledge(arguments: PledgeeArguments, output: Output) -> CommandResult {
    end_pledge(arguments, output, |receipt| Operation::Enforce { receipt }).await
}

async fn end_pledge(
    arguments: PledgeeArguments,
    output: Output,
    build_operation: fn(VersionedReceipt) -> Operation,
) -> CommandResult {
    let Some(version) = arguments.receipt_version else {
        return write_receipt(
            arguments.write,
            ProofPaths::default(),
            output,
            build_operation,
        )
        .await;
    };
    let (session, id) = (
        arguments.write.signer.open_session()?,
        arguments.write.receipt,
    );
    let operations = vec![build_operation(VersionedReceipt { id, version })];
    let acknowledgment = session.submit_operations(operations).await?;
    Ok(report_acknowledgment(&acknowledgment, output))
}

pub async fn cancel_receipt(arguments: WriteArguments, output: Output) -> CommandResult {
    write_receipt(arguments, ProofPaths::default(), output, |receipt| {
        Operation::Cancel { receipt }
    })
    .await
}

async fn write_receipt<T: Into<Vec<Operation>>>(
    arguments: WriteArguments,
    paths: ProofPaths,
    output: Output,
    build_operation: impl Fn(VersionedReceipt) -> T,
) -> CommandResult {
    // The receipt can change while the key waits for a passphrase or a PIN.
    let started_at = tokio::time::Instant::now();
    let Session {
        client,
        account,
        key,
        proof_file,
        ..
    } = arguments.signer.open_session()?;
    let client = client.with_write_start(started_at);
    let (id, interruption, mut block_proof) = (arguments.receipt, listen_for_shutdown()?, None);
    let acknowledgment = run_interruptible_write(&proof_file, async |record| {
        if paths.block.is_none() {
            return (client.write_observed_receipt(&key, account, id, build_operation, record))
                .await;
        }
        let write = client.write_proved_receipt(&key, account, id, build_operation, record);
        let (acknowledgment, proof) = write.await?;
        block_proof = Some(proof);
        Ok(acknowledgment)
    })
    .await?;
    if acknowledgment.result.outcome != Outcome::Committed {
        return Ok(report_acknowledgment(&acknowledgment, output));
    }
    let block_time = paths.block.zip(block_proof).map(|(path, proof)| {
        let VerifiedBlockProof { proof, nonce } = proof?;
        write_checked_json(&path, &proof, &check_state_proof)?;
        anyhow::Ok(BlockTime::new(&[proof], nonce))
    });
    let block_time = block_time.transpose();
    let report = WriteReport {
        block_proof: block_time.as_ref().ok().copied().flatten(),
        ..WriteReport::new(&acknowledgment, 0)
    };
    print_write_report(&report, &[], output);
    let mut results = vec![block_time.map(drop)];
    if let Some(path) = &paths.checkpoint {
        results.push(save_proof(&client, id, &acknowledgment, path, interruption).await);
    }
    let Some(error) = results.into_iter().find_map(Result::err) else {
        return Ok(ExitStatus::Success);
    };
    print_diagnostic(format_args!(
        "error: the request committed, but its proof was not saved; use `prove`: {error:#}"
    ));
    Ok(ExitStatus::Unavailable)
}

async fn save_proof(
    client: &Client,
    id: ReceiptId,
    acknowledgment: &Acknowledgment,
    path: &Path,
    interruption: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let target = ProofTarget::from_acknowledgment(acknowledgment);
    let save_files = async {
        let proof = client.fetch_proof(id, target).await?;
        write_checked_json(path, &proof, &check_state_proof)?;
        save_site_proof(client, &proof, path).await;
        Ok(())
    };
    tokio::select! {
        result = save_files => result,
        () = interruption => anyhow::bail!("interrupted"),
    }
}

/// Prints the outcome of a verified `acknowledgment` and returns the exit status for it.
pub fn report_acknowledgment(acknowledgment: &Acknowledgment, output: Output) -> ExitStatus {
    report_outcome(acknowledgment, &[], output)
}

/// Like `report_acknowledgment`, for a request that would create receipts with `new_quantities`.
pub fn report_outcome(
    acknowledgment: &Acknowledgment,
    new_quantities: &[String],
    output: Output,
) -> ExitStatus {
    let report = WriteReport::new(acknowledgment, new_quantities.len());
    print_write_report(&report, new_quantities, output)
}

fn print_write_report(
    report: &WriteReport,
    new_quantities: &[String],
    output: Output,
) -> ExitStatus {
    let result = report.acknowledgment.result;
    let (status, verdict) = match result.outcome {
        Outcome::Committed => (ExitStatus::Success, "committed".to_owned()),
        outcome => (
            ExitStatus::Rejected,
            format!("rejected ({})", get_variant_name(&outcome)),
        ),
    };
    let mut text = format!(
        "{verdict} at height {} in period {}\nrequest {}",
        report.height, report.period, report.request_id
    );
    if let Some(index) = report.operation_index {
        let number = u32::from(index) + 1;
        text.extend(
            (number > 1).then(|| format!("\noperation {number} was rejected, so none applied")),
        );
        if result.outcome == Outcome::UnknownAccount {
            text += "\nthe account does not exist, or accepts this only in a deal that it signs";
        }
    } else if !new_quantities.is_empty() {
        text.extend(
            (report.receipts.iter().zip(new_quantities))
                .map(|(id, quantity)| format!("\nreceipt {id}: {quantity}")),
        );
    } else if result.first_receipt != ReceiptId(0) {
        text += &format!("\nfirst new receipt {}", result.first_receipt);
    }
    if let Some(account) = &report.checksummed_account {
        text += &format!("\naccount {account}");
    }
    if let Some(time) = report.block_proof {
        text += &format!("\nblock proof at height {}", time.height);
    }
    output.print_result(&json!(report), text);
    status
}
