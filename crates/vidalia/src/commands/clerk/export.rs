//! `export`.

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use serde_json::json;
use vidalia_book::is_export;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::{Output, Progress},
};
use vidalia_system::{
    files::FileError,
    output_file::{OutputFile, PUBLIC_MODE},
};
use vidalia_types::SiteId;
use vidalia_workflows::export::{ExportOptions, export_site};

use crate::commands::files::describe_list;
use crate::commands::{documents::files::parse_replaced_file, registry::RegistryArguments};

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
    let options = ExportOptions {
        site: arguments.site,
        includes_retired: arguments.include_retired,
        allows_mixed_periods: arguments.allow_mixed_periods,
    };
    let report = export_site(&client, options, &mut file, &progress).await?;
    file.commit_file()
        .map_err(|cause| FileError::new(path, cause))?;
    drop(progress);

    let (first_period, period) = (report.first_period, report.last_period);
    let time = if period == first_period {
        format!("at period {period}")
    } else {
        format!("at periods {first_period} to {period}; the totals may not be those of one moment")
    };
    let text = format_args!(
        "wrote {} receipts to {}, proved {time}{}{}\ntotals of the active receipts:{}",
        report.row_count,
        path.display(),
        describe_list("locked for a deal: receipts", &report.locked_receipts),
        describe_list("held by the registrar: receipts", &report.held_receipts),
        report.totals
    );
    output.print_result(&json!(report), text);
    Ok(ExitStatus::Success)
}
