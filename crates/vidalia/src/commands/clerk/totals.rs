//! `totals`.

use std::path::PathBuf;

use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::Output,
};
use vidalia_system::files::write_checked_json;
use vidalia_types::SiteId;
use vidalia_workflows::{listings::fetch_site_proofs, reports::SiteReport};

use crate::commands::{
    documents::{files::check_state_proof, text::Describe},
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
    let sites = Vec::from_iter(proofs.iter().map(|proof| SiteReport::new(&proof.leaf)));
    let texts = Vec::from_iter(sites.iter().map(Describe::describe));
    let text = format_args!(
        "outstanding grain, proved at period {period}\n{}",
        texts.join("\n")
    );
    output.print_result(&json!({"period": period, "sites": sites}), text);
    Ok(ExitStatus::Success)
}
