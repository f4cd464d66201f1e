//! Applies a file of transfers, with one request for each row. A repetition skips the rows that are done.

use std::collections::BTreeMap;

use serde::Serialize;
use tokio::time::Instant;
use vidalia_book::{ParsedFile, Transfer};
use vidalia_client::{ProofTarget, SignedRequest, SubmitError};
use vidalia_types::{
    Mass, Operation, Outcome, Period, Permission, Receipt, RequestId, VersionedReceipt,
};

use crate::{
    Context, ProblemReport, WorkflowError,
    authorities::find_delegate_problem,
    batches::{BatchSubmitter, MAX_SIGNING_DURATION},
    error::Result,
    get_variant_name,
    problems::{CHUNK_ROWS, Problems},
    transfer_plan::{Planner, ResolvedRow},
};

/// The size of a signed request with one transfer.
const TRANSFER_REQUEST_BYTES: usize = 135;

/// The request of the row at `line`, which has no verified outcome.
#[derive(Debug, Serialize)]
pub struct UnknownTransfer {
    pub line: usize,
    pub request_id: RequestId,
    pub expires_at_ms: u64,
}

/// The result of a file of transfers. `docs/trader.md` describes its JSON form.
#[derive(Debug, Default, Serialize)]
pub struct TransferReport {
    pub row_count: usize,
    /// Rows whose receipt reached its recipient without a request of this run.
    pub existing_count: usize,
    /// Rows that were possible and not done at the start.
    pub new_count: usize,
    pub committed_count: usize,
    pub unknown: Vec<UnknownTransfer>,
    pub ignored_columns: Vec<String>,
    #[serde(flatten)]
    pub problems: ProblemReport,
}

/// A file of transfers that has been compared with the registry.
pub struct TransferRun<'a> {
    planner: Planner<'a>,
    /// The rows to submit, each with its receipt.
    transfers: Vec<(ResolvedRow<'a>, Receipt)>,
    batches: BatchSubmitter,
    report: TransferReport,
}

/// Compares each row of `file` with the current state of the registry.
pub async fn plan_transfers<'a>(
    context: Context<'a>,
    file: &'a ParsedFile<Transfer>,
) -> Result<TransferRun<'a>> {
    let mut planner = Planner {
        context,
        existing_count: 0,
        problems: Problems {
            rows: file.errors.clone(),
            file: Vec::new(),
        },
    };
    let (signer, delegate) = context.prove_signer(ProofTarget::get_current()).await?;
    let rows = planner.resolve_rows(&file.rows, &signer).await?;
    let target = ProofTarget::NotBefore(signer.checkpoint.period);
    let transfers = planner.plan_rows(&rows, target).await?;
    if let Some(delegate) = delegate {
        let get_mass =
            |(_, receipt): &(_, Receipt)| Mass::from_quantity(receipt.quantity, receipt.unit);
        let (now_ms, masses) = (
            signer.state.timestamp_ms,
            Vec::from_iter(transfers.iter().map(get_mass)),
        );
        (planner.problems.file).extend(find_delegate_problem(
            &delegate,
            now_ms,
            Permission::Transfer,
            &masses,
        ));
    }
    let report = TransferReport {
        row_count: file.row_count,
        new_count: transfers.len(),
        ignored_columns: file.ignored_columns.clone(),
        ..TransferReport::default()
    };
    Ok(TransferRun {
        planner,
        transfers,
        batches: BatchSubmitter::default(),
        report,
    })
}

impl TransferRun<'_> {
    pub fn has_problems(&self) -> bool {
        !self.planner.problems.is_empty()
    }

    /// Ends the run without submitting anything more.
    pub fn build_report(self) -> TransferReport {
        TransferReport {
            existing_count: self.planner.existing_count,
            problems: self.planner.problems.build_report(),
            ..self.report
        }
    }

    /// Submits the transfers, unless the file has a problem. Stops early if the registry does not answer.
    pub async fn submit_transfers(mut self) -> Result<TransferReport> {
        if self.has_problems() {
            return Ok(self.build_report());
        }
        let transfers = std::mem::take(&mut self.transfers);
        let mut remaining = &transfers[..];
        while !remaining.is_empty() {
            self.planner.context.observer.report_progress(
                "transfers submitted",
                (transfers.len() - remaining.len()) as u64,
                transfers.len() as u64,
            );
            let row_count = self.batches.get_max_bytes() / TRANSFER_REQUEST_BYTES;
            let chunk = &remaining[..row_count.min(CHUNK_ROWS).min(remaining.len())];
            let requests = self.sign_chunk(chunk).await?;
            self.submit_chunk(chunk, &requests).await?;
            remaining = &remaining[requests.len()..];
            if !self.report.unknown.is_empty() {
                self.planner.problems.file.push(format!(
                    "{} transfers have no verified outcome; run the same command again",
                    self.report.unknown.len()
                ));
                break;
            }
        }
        Ok(self.build_report())
    }

    /// Signs one request for each transfer of a nonempty prefix of `transfers`.
    async fn sign_chunk(
        &self,
        transfers: &[(ResolvedRow<'_>, Receipt)],
    ) -> Result<Vec<SignedRequest>> {
        let (started_at, mut requests) = (Instant::now(), Vec::new());
        for &(ResolvedRow { row, id }, Receipt { version, .. }) in transfers {
            let (receipt, to) = (VersionedReceipt { id, version }, row.value.to);
            let operations = vec![Operation::Transfer { receipt, to }];
            let request = self.planner.context.sign_operations(operations).await;
            requests.push(request.map_err(|cause| WorkflowError::Stopped {
                done_count: self.report.committed_count,
                items: "transfers",
                cause: Box::new(cause.into()),
            })?);
            if started_at.elapsed() > MAX_SIGNING_DURATION {
                break;
            }
        }
        Ok(requests)
    }

    /// Submits `requests`, which belong to the first of `transfers`.
    async fn submit_chunk(
        &mut self,
        transfers: &[(ResolvedRow<'_>, Receipt)],
        requests: &[SignedRequest],
    ) -> Result<()> {
        let Self {
            planner,
            batches,
            report,
            ..
        } = self;
        let results = batches.submit_batch(planner.context, requests).await?;
        let (mut rejected, mut outcomes, mut last_period) =
            (Vec::new(), BTreeMap::new(), Period(0));
        for (&(resolved, _), result) in transfers.iter().zip(results) {
            let row = resolved.row;
            match result {
                Ok(acknowledgment) if acknowledgment.result.outcome == Outcome::Committed => {
                    report.committed_count += 1
                }
                Ok(rejection) => {
                    rejected.push(resolved);
                    outcomes.insert(row.line, rejection.result.outcome);
                    last_period = last_period
                        .max(Period::from_timestamp(rejection.block.record.timestamp_ms));
                }
                Err(SubmitError::Unknown {
                    request_id,
                    expires_at_ms,
                    ..
                }) => {
                    report.unknown.push(UnknownTransfer {
                        line: row.line,
                        request_id,
                        expires_at_ms,
                    });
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
            Err(_) if !report.unknown.is_empty() => Ok(()),
            Err(cause) => Err(WorkflowError::Stopped {
                done_count: report.committed_count,
                items: "transfers",
                cause: cause.into(),
            }),
        }
    }
}
