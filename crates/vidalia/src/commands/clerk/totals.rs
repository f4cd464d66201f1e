//! `totals`.

use std::path::PathBuf;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::Output,
};
use vidalia_client::ProofTarget;
use vidalia_system::files::write_checked_json;
use vidalia_types::SiteId;

use crate::commands::{
    documents::{files::check_state_proof, reports::build_site_report},
    registry::RegistryArguments,
};

const MAX_CONCURRENT_PROOFS: usize = 16;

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
    let first = client
        .fetch_site_proof(
            arguments.site.unwrap_or_default(),
            ProofTarget::get_current(),
        )
        .await?;
    let (period, site_count) = (first.checkpoint.period, first.state.sites.size as u32);
    let mut proofs = vec![first];
    if arguments.site.is_none() {
        let fetches = stream::iter(1..site_count)
            .map(|id| client.fetch_site_proof(SiteId(id), ProofTarget::Period(period)));
        proofs.append(
            &mut fetches
                .buffered(MAX_CONCURRENT_PROOFS)
                .try_collect()
                .await?,
        );
    }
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
