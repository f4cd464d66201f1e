//! `export`.

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use serde_json::json;
use vidalia_book::{ExportWriter, Totals, is_export};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UnavailableError},
    output::{Output, Progress},
};
use vidalia_client::{ProofTarget, ReadError};
use vidalia_system::{
    files::FileError,
    output_file::{OutputFile, PUBLIC_MODE},
};
use vidalia_types::{Period, ReceiptStatus, SiteId, api::ErrorCode};

use crate::commands::{documents::files::parse_replaced_file, registry::RegistryArguments};

/// Number of proofs that are in memory together.
const CHUNK_RECEIPTS: usize = 8_192;

#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Id of the site
    #[arg(long, value_name = "ID")]
    site: SiteId,
    /// CSV file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Also list cancelled and split receipts
    #[arg(long)]
    include_retired: bool,
    /// Continue at a later checkpoint if the first expires; a split in between is then left out
    #[arg(long)]
    allow_mixed_periods: bool,
}

fn check_export(path: &Path) -> io::Result<()> {
    parse_replaced_file(path, "an export", |bytes| is_export(bytes).then_some(()))
}

pub async fn export_book(arguments: ExportArguments, output: Output) -> CommandResult {
    let path = &arguments.output;
    ensure!(
        !path.metadata().is_ok_and(|metadata| !metadata.is_file()),
        FileError::new(path, "expected a regular file")
    );
    let mut file = OutputFile::create_file(path, PUBLIC_MODE, &check_export)
        .map_err(|cause| FileError::new(path, cause))?;
    let (client, progress) = (arguments.registry.create_client()?, Progress::start());
    let site = client
        .fetch_site_proof(arguments.site, ProofTarget::get_current())
        .await?;
    let ids = client.fetch_site_receipt_ids(&site).await?;
    let (mut writer, mut row_count, mut period) =
        (ExportWriter::new(&mut file)?, 0, site.checkpoint.period);
    for (index, chunk) in ids.chunks(CHUNK_RECEIPTS).enumerate() {
        progress.report_step(
            "receipts verified",
            (index * CHUNK_RECEIPTS) as u64,
            ids.len() as u64,
        );
        let proofs = match client
            .fetch_records(chunk, ProofTarget::Period(period))
            .await
        {
            Err(ReadError::Refused(error)) if error.code == ErrorCode::PeriodExpired => {
                ensure!(
                    arguments.allow_mixed_periods,
                    UnavailableError(format!(
                        "period {period} expired after {} of {} receipts, and nothing was written; use a faster connection, or pass --allow-mixed-periods",
                        index * CHUNK_RECEIPTS,
                        ids.len()
                    ))
                );
                client.fetch_records(chunk, ProofTarget::Latest).await
            }
            result => result,
        };
        for proof in proofs? {
            let receipt = proof.receipt;
            ensure!(
                receipt.site == arguments.site,
                UnavailableError(format!(
                    "an operator listed receipt {} of site {}",
                    receipt.id, receipt.site
                ))
            );
            period = period.max(proof.period);
            if arguments.include_retired || receipt.status == ReceiptStatus::Active {
                writer.write_receipt(&receipt, &proof.terms)?;
                row_count += 1;
            }
        }
    }
    let totals = writer.finish()?;
    file.commit_file()
        .map_err(|cause| FileError::new(path, cause))?;
    drop(progress);

    print_summary(
        path,
        row_count,
        &totals,
        [site.checkpoint.period, period],
        output,
    );
    Ok(ExitStatus::Success)
}

fn print_summary(
    path: &Path,
    row_count: usize,
    totals: &Totals,
    [first_period, period]: [Period; 2],
    output: Output,
) {
    let json = json!({"row_count": row_count, "totals": totals, "first_period": first_period, "last_period": period});
    let time = if period == first_period {
        format!("at period {period}")
    } else {
        format!("at periods {first_period} to {period}; the totals may not be those of one moment")
    };
    let text = format_args!(
        "wrote {row_count} receipts to {}, proved {time}\ntotals of the active receipts:{totals}",
        path.display()
    );
    output.print_result(&json, text);
}
