//! `transfer-file`.

use std::path::PathBuf;

use vidalia_book::parse_transfers;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::Output,
};
use vidalia_types::SiteId;
use vidalia_workflows::transfer_file::plan_transfers;

use crate::commands::{
    bulk_session::BulkSession,
    files::{FormatArguments, describe_list, read_table},
    registry::SignerArguments,
};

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

pub async fn transfer_receipts(arguments: TransferFileArguments, output: Output) -> CommandResult {
    let format = arguments.format.into();
    let file = read_table(&arguments.file, |bytes| {
        parse_transfers(bytes, &format, arguments.site)
    })?;
    let session = BulkSession::open(&arguments.signer)?;
    let run = plan_transfers(session.build_context(), &file).await?;
    let report = if arguments.dry_run || run.has_problems() {
        run.build_report()
    } else {
        (arguments
            .signer
            .proof_file
            .append_proofs_of(run.submit_transfers()))
        .await?
    };
    let (json, status) = session.finish_run(&report, &report.problems, arguments.dry_run);
    let text = format_args!(
        "{} rows: {} transferred before, {} new, {} transferred now{}",
        report.row_count,
        report.existing_count,
        report.new_count,
        report.committed_count,
        describe_list("ignored columns:", &report.ignored_columns),
    );
    output.print_result(&json, text);
    Ok(if report.unknown.is_empty() {
        status
    } else {
        ExitStatus::Unavailable
    })
}
