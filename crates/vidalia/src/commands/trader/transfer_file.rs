//! `transfer-file`.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::Result;
use serde_json::{Value, json};
use vidalia_book::parse_transfers;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::{Output, Progress, get_variant_name},
};
use vidalia_client::{ProofTarget, SubmitError};
use vidalia_types::{Operation, Outcome, Period, SiteId, VersionedReceipt};

use super::transfer_plan::{Planner, ResolvedRow};
use crate::commands::{
    files::{CHUNK_ROWS, FormatArguments, Problems, describe_list, read_table},
    registry::SignerArguments,
};

/// The size of a signed request with one transfer.
const TRANSFER_REQUEST_BYTES: usize = 135;

#[derive(Debug, clap::Args)]
pub struct TransferFileArguments {
    /// CSV file with the columns to and either receipt_id (the registry's id) or receipt_number (the
    /// warehouse's); site, commodity, quantity and unit are optional, and must match the receipt
    file: PathBuf,
    #[command(flatten)]
    signer: SignerArguments,
    /// Check every row against the registry, but transfer nothing
    #[arg(long)]
    dry_run: bool,
    /// The site that issued every receipt; a column site must agree with it
    #[arg(long, value_name = "ID")]
    site: Option<SiteId>,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(Default)]
struct Submissions {
    committed_count: usize,
    /// The line, request id and expiry of each request without an outcome.
    unknown: Vec<Value>,
}

/// Submits one request for each of `transfers`.
async fn submit_chunk(
    planner: &mut Planner<'_>,
    transfers: &[(ResolvedRow<'_>, u32)],
    submissions: &mut Submissions,
) -> Result<()> {
    let mut requests = Vec::new();
    for &(ResolvedRow { row, id }, version) in transfers {
        let (receipt, to) = (VersionedReceipt { id, version }, row.value.to);
        let operations = vec![Operation::Transfer { receipt, to }];
        requests.push(planner.session.sign_operations(operations).await?);
    }
    let results = planner.session.submit_batch(&requests).await?;
    let (mut rejected, mut outcomes, mut last_period) = (Vec::new(), BTreeMap::new(), Period(0));
    for (&(resolved, _), result) in transfers.iter().zip(results) {
        let row = resolved.row;
        match result {
            Ok(acknowledgment) if acknowledgment.result.outcome == Outcome::Committed => {
                submissions.committed_count += 1
            }
            Ok(rejection) => {
                rejected.push(resolved);
                outcomes.insert(row.line, rejection.result.outcome);
                last_period =
                    last_period.max(Period::from_timestamp(rejection.block.record.timestamp_ms));
            }
            Err(SubmitError::Unknown {
                request_id,
                expires_at_ms,
                ..
            }) => {
                submissions.unknown.push(json!({"line": row.line, "request_id": request_id, "expires_at_ms": expires_at_ms}));
            }
            Err(error) => planner.add_error(row, error),
        }
    }
    // Another run, or a request of a killed one, may have transferred a rejected row.
    match planner
        .plan_rows(&rejected, ProofTarget::NotBefore(last_period))
        .await
    {
        Ok(remaining) => {
            for (ResolvedRow { row, .. }, _) in remaining {
                let outcome = get_variant_name(&outcomes[&row.line]);
                planner.add_error(row, format!("the registry rejected it ({outcome})"));
            }
            Ok(())
        }
        // The report must list the unknown requests. The next run checks the rejected rows again.
        Err(_) if !submissions.unknown.is_empty() => Ok(()),
        Err(error) => Err(error.context(format!(
            "stopped after {} transfers; run the same command again to continue",
            submissions.committed_count
        ))),
    }
}

/// Submits `transfers` in chunks. Stops early if the registry does not answer.
async fn submit_transfers(
    planner: &mut Planner<'_>,
    transfers: &[(ResolvedRow<'_>, u32)],
    submissions: &mut Submissions,
) -> Result<()> {
    let mut remaining = transfers;
    while !remaining.is_empty() {
        planner.progress.report_step(
            "transfers submitted",
            (transfers.len() - remaining.len()) as u64,
            transfers.len() as u64,
        );
        let row_count = planner.session.batches.get_max_bytes() / TRANSFER_REQUEST_BYTES;
        let chunk;
        (chunk, remaining) = remaining.split_at(row_count.min(CHUNK_ROWS).min(remaining.len()));
        submit_chunk(planner, chunk, submissions).await?;
        if !submissions.unknown.is_empty() {
            planner.problems.file.push(format!(
                "{} transfers have no verified outcome; run the same command again",
                submissions.unknown.len()
            ));
            break;
        }
    }
    Ok(())
}

pub async fn transfer_receipts(arguments: TransferFileArguments, output: Output) -> CommandResult {
    let format = arguments.format.into();
    let file = read_table(&arguments.file, |bytes| {
        parse_transfers(bytes, &format, arguments.site)
    })?;
    let (session, progress) = (arguments.signer.open_session()?, Progress::start());
    let mut planner = Planner {
        session: &session,
        progress: &progress,
        existing_count: 0,
        problems: Problems {
            rows: file.errors,
            file: Vec::new(),
        },
    };
    let signer = session.prove_signer(ProofTarget::get_current()).await?;
    let rows = planner
        .resolve_rows(&file.rows, &signer, &arguments.signer.key)
        .await?;
    let transfers = planner
        .plan_rows(&rows, ProofTarget::NotBefore(signer.checkpoint.period))
        .await?;
    let mut submissions = Submissions::default();
    if !arguments.dry_run && planner.problems.is_empty() {
        let submission = submit_transfers(&mut planner, &transfers, &mut submissions);
        session.proof_file.append_proofs_of(submission).await?;
    }
    let Planner {
        existing_count,
        problems,
        ..
    } = planner;
    drop(progress);
    let Submissions {
        committed_count,
        unknown,
    } = submissions;
    let mut json = json!({
        "row_count": file.row_count,
        "existing_count": existing_count,
        "new_count": transfers.len(),
        "committed_count": committed_count,
        "unknown": unknown,
        "dry_run": arguments.dry_run,
        "ignored_columns": file.ignored_columns,
    });
    let status = problems.report_all(&mut json);
    let status = session.proof_file.report_save_error(status, &mut json);
    let text = format_args!(
        "{} rows: {existing_count} transferred before, {} new, {committed_count} transferred now{}",
        file.row_count,
        transfers.len(),
        describe_list("ignored columns:", &file.ignored_columns),
    );
    output.print_result(&json, text);
    Ok(if unknown.is_empty() {
        status
    } else {
        ExitStatus::Unavailable
    })
}
