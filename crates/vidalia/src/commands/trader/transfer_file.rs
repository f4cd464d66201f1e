//! `transfer-file`.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::{Value, json};
use vidalia_book::{Row, RowError, TextEncoding, Transfer, parse_transfers};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::{Output, Progress, get_variant_name},
};
use vidalia_client::{ProofTarget, SubmitError};
use vidalia_types::{AccountId, Operation, Outcome, Receipt, ReceiptStatus, VersionedReceipt};

use crate::commands::{
    files::{Problems, describe_ignored_columns, read_table},
    registry::{Session, SignerArguments},
};

/// Number of proofs, or of requests, that are in flight together.
const CHUNK_ROWS: usize = 16_384;

#[derive(Debug, clap::Args)]
pub struct TransferFileArguments {
    /// CSV file with the columns receipt and to
    file: PathBuf,
    #[command(flatten)]
    signer: SignerArguments,
    /// Check every row against the registry, but transfer nothing
    #[arg(long)]
    dry_run: bool,
    /// Encoding of a file without a byte-order mark [default: utf-8]
    #[arg(long, value_name = "NAME")]
    encoding: Option<TextEncoding>,
}

/// A transfer and the proved version of its receipt.
type NewTransfer<'a> = (&'a Row<Transfer>, u32);

#[derive(Default)]
struct Report {
    /// Rows whose recipient already holds the receipt.
    existing_count: usize,
    committed_count: usize,
    /// The line, request id and expiry of each request without an outcome.
    unknown: Vec<Value>,
    problems: Problems,
}

impl Report {
    fn add_error(&mut self, row: &Row<Transfer>, message: impl std::fmt::Display) {
        self.problems.rows.push(RowError::new(
            row.line,
            "receipt",
            row.value.receipt,
            message,
        ));
    }
}

/// Returns why `signer` cannot transfer `receipt`.
fn find_transfer_error(receipt: &Receipt, signer: AccountId) -> Option<String> {
    match receipt.pledgee {
        _ if receipt.status != ReceiptStatus::Active => {
            Some(format!("it is {}", get_variant_name(&receipt.status)))
        }
        _ if receipt.holder != signer => Some(format!(
            "account {} holds it, not account {signer}",
            receipt.holder
        )),
        pledgee => pledgee.map(|pledgee| format!("it is pledged to account {pledgee}")),
    }
}

/// Returns the rows that proofs show to be possible and not yet done.
async fn plan_transfers<'a>(
    session: &Session,
    rows: &'a [Row<Transfer>],
    report: &mut Report,
    progress: &Progress,
) -> Result<Vec<NewTransfer<'a>>> {
    let signer = session.prove_signer(ProofTarget::get_current()).await?;
    let (known, unknown): (Vec<_>, Vec<_>) = rows
        .iter()
        .partition(|row| row.value.receipt.0 < signer.state.receipts.size);
    unknown
        .into_iter()
        .for_each(|row| report.add_error(row, "the receipt does not exist"));
    for row in rows
        .iter()
        .filter(|row| u64::from(row.value.to.0) >= signer.state.accounts.size)
    {
        report.problems.rows.push(RowError::new(
            row.line,
            "to",
            row.value.to,
            "the account does not exist",
        ));
    }
    let mut transfers = Vec::new();
    for (index, chunk) in known.chunks(CHUNK_ROWS).enumerate() {
        progress.report_step(
            "receipts verified",
            (index * CHUNK_ROWS) as u64,
            known.len() as u64,
        );
        let ids = Vec::from_iter(chunk.iter().map(|row| row.value.receipt));
        let proofs = session
            .client
            .fetch_proofs(&ids, ProofTarget::NotBefore(signer.checkpoint.period))
            .await?;
        for (row, proof) in chunk.iter().zip(proofs) {
            match find_transfer_error(&proof.receipt, session.account) {
                _ if proof.receipt.holder == row.value.to => report.existing_count += 1,
                Some(error) => report.add_error(row, error),
                None => transfers.push((*row, proof.receipt.version)),
            }
        }
    }
    Ok(transfers)
}

/// Submits one request for each of `transfers`. Stops early if the registry does not answer.
async fn submit_transfers(
    session: &Session,
    transfers: &[NewTransfer<'_>],
    report: &mut Report,
    progress: &Progress,
) -> Result<()> {
    for (index, chunk) in transfers.chunks(CHUNK_ROWS).enumerate() {
        progress.report_step(
            "transfers submitted",
            (index * CHUNK_ROWS) as u64,
            transfers.len() as u64,
        );
        let mut requests = Vec::new();
        for &(
            Row {
                value: transfer, ..
            },
            version,
        ) in chunk
        {
            let receipt = VersionedReceipt {
                id: transfer.receipt,
                version,
            };
            requests.push(
                session
                    .sign_operations(vec![Operation::Transfer {
                        receipt,
                        to: transfer.to,
                    }])
                    .await?,
            );
        }
        for ((row, _), result) in chunk
            .iter()
            .zip(session.client.submit_batch(&requests).await)
        {
            match result.map(|acknowledgment| acknowledgment.result.outcome) {
                Ok(Outcome::Committed) => report.committed_count += 1,
                Ok(outcome) => report.add_error(
                    row,
                    format!("the registry rejected it ({})", get_variant_name(&outcome)),
                ),
                Err(SubmitError::Unknown {
                    request_id,
                    expires_at_ms,
                    ..
                }) => {
                    report.unknown.push(json!({"line": row.line, "request_id": request_id, "expires_at_ms": expires_at_ms}));
                }
                Err(error) => report.add_error(row, error),
            }
        }
        if !report.unknown.is_empty() {
            let message = format!(
                "{} transfers have no verified outcome; run the same command again",
                report.unknown.len()
            );
            report.problems.file.push(message);
            break;
        }
    }
    Ok(())
}

pub async fn transfer_receipts(arguments: TransferFileArguments, output: Output) -> CommandResult {
    let file = read_table(&arguments.file, |bytes| {
        parse_transfers(bytes, arguments.encoding)
    })?;
    let (session, progress, mut report) = (
        arguments.signer.open_session()?,
        Progress::start(),
        Report::default(),
    );
    report.problems.rows = file.errors;
    let transfers = plan_transfers(&session, &file.rows, &mut report, &progress).await?;
    if !arguments.dry_run && report.problems.is_empty() {
        submit_transfers(&session, &transfers, &mut report, &progress).await?;
    }
    drop(progress);
    let Report {
        existing_count,
        committed_count,
        unknown,
        problems,
    } = report;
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
    let text = format_args!(
        "{} rows: {existing_count} already with their recipient, {} new, {committed_count} transferred now{}",
        file.row_count,
        transfers.len(),
        describe_ignored_columns(&file.ignored_columns),
    );
    output.print_result(&json, text);
    Ok(if unknown.is_empty() {
        status
    } else {
        ExitStatus::Unavailable
    })
}
