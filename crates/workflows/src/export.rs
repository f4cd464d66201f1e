//! The proved receipts of a site, as a CSV file.

use std::io::Write;

use serde::Serialize;
use vidalia_book::{ExportWriter, Totals};
use vidalia_client::{Client, ProofTarget, ReadError};
use vidalia_types::{Period, ReceiptStatus, SiteId, api::ErrorCode};

use crate::{Observer, WorkflowError};

/// Number of proofs that are in memory together.
const CHUNK_RECEIPTS: usize = 8_192;

#[derive(Clone, Copy, Debug)]
pub struct ExportOptions {
    pub site: SiteId,
    /// Whether cancelled and split receipts are listed.
    pub includes_retired: bool,
    /// Whether to continue at a later checkpoint if the first expires. A split in between is then
    /// left out.
    pub allows_mixed_periods: bool,
}

#[derive(Debug, Serialize)]
pub struct ExportReport {
    pub row_count: usize,
    /// The sums of the active receipts.
    pub totals: Totals,
    pub first_period: Period,
    pub last_period: Period,
}

/// Writes the export to `output`. After an error, the caller must discard what was written.
pub async fn export_site(
    client: &Client,
    options: ExportOptions,
    output: impl Write,
    observer: &dyn Observer,
) -> Result<ExportReport, WorkflowError> {
    let site = client
        .fetch_site_proof(options.site, ProofTarget::get_current())
        .await?;
    let ids = client.fetch_site_receipt_ids(&site).await?;
    let (mut writer, mut row_count, mut period) =
        (ExportWriter::new(output)?, 0, site.checkpoint.period);
    for (index, chunk) in ids.chunks(CHUNK_RECEIPTS).enumerate() {
        let (done_count, total_count) = (index * CHUNK_RECEIPTS, ids.len());
        observer.report_progress("receipts verified", done_count as u64, total_count as u64);
        let proofs = match client
            .fetch_records(chunk, ProofTarget::Period(period))
            .await
        {
            Err(ReadError::Refused(error)) if error.code == ErrorCode::PeriodExpired => {
                if !options.allows_mixed_periods {
                    return Err(WorkflowError::ExportExpired {
                        period,
                        done_count,
                        total_count,
                    });
                }
                client.fetch_records(chunk, ProofTarget::Latest).await
            }
            result => result,
        };
        for proof in proofs? {
            let receipt = proof.receipt;
            if receipt.site != options.site {
                return Err(WorkflowError::ForeignReceipt {
                    receipt: receipt.id,
                    site: receipt.site,
                });
            }
            period = period.max(proof.period);
            if options.includes_retired || receipt.status == ReceiptStatus::Active {
                writer.write_receipt(&receipt, &proof.terms)?;
                row_count += 1;
            }
        }
    }
    Ok(ExportReport {
        row_count,
        totals: writer.finish()?,
        first_period: site.checkpoint.period,
        last_period: period,
    })
}
