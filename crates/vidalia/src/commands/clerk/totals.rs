//! `totals`.

use std::path::PathBuf;

use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::Output,
};
use vidalia_system::files::write_checked_json;
use vidalia_types::SiteId;
use vidalia_workflows::listings::fetch_site_proofs;

use crate::commands::{
    documents::{files::check_state_proof, reports::build_site_report},
    registry::RegistryArguments,
};

#[derive(Debug, clap::Args)]
pub struct TotalsArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Id of the site [default: all]
    #[arg(long, value_name = "ID")]
    site: Option<SiteId>,
    /// Also write the proofs of the sites to this file, as a JSON array
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub async fn show_totals(arguments: TotalsArguments, output: Output) -> CommandResult {
    let client = arguments.registry.create_client()?;
    let proofs = fetch_site_proofs(&client, arguments.site).await?;
    let period = proofs[0].checkpoint.period;
    if let Some(path) = &arguments.output {
        write_checked_json(path, &proofs, &check_state_proof)?;
    }
    let (sites, texts): (Vec<_>, Vec<_>) = (proofs.iter())
        .map(|proof| build_site_report(&proof.leaf))
        .map(|report| (report.json, report.text))
        .unzip();
    let text = format_args!(
        "outstanding grain, proved at period {period}\n{}",
        texts.join("\n")
    );
    output.print_result(&json!({"period": period, "sites": sites}), text);
    Ok(ExitStatus::Success)
}
