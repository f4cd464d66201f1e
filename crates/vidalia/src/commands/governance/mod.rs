//! `governance`: proposals, approvals and the current committee (`docs/consortium.md`).

pub(super) mod addresses;
mod changes;
pub(super) mod identities;
mod proposals;
mod source;
pub(super) mod text;
mod versions;

use std::{fs, path::PathBuf};

use anyhow::Context;
use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::Output,
};
use vidalia_devnet::REGISTRY_FILE;
use vidalia_system::files::write_json;
use vidalia_types::Hash;

use self::source::SourceArguments;
use super::status::describe_protocol;

#[derive(Debug, clap::Subcommand)]
pub enum GovernanceCommand {
    /// Open a proposal and approve it; it applies when a quorum of operators has approved it
    Propose(proposals::ProposeArguments),
    /// Approve an open proposal
    Approve(proposals::ApproveArguments),
    /// Withdraw your approval of an open proposal
    Withdraw(proposals::ProposalArguments),
    /// Show the committee, the running key ceremony and the proposals
    List(ListArguments),
    /// Write a registry file for clients, and the identity file of each operator
    Export(ExportArguments),
    /// Write the signed identity file of your operator, and print its fingerprint
    SignIdentity(identities::SignIdentityArguments),
}

#[derive(Debug, clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    source: SourceArguments,
    /// Id of a proposal to show in full, even if it is among the largest
    #[arg(long, value_name = "ID")]
    proposal: Option<Hash>,
}

#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    #[command(flatten)]
    source: SourceArguments,
    /// Directory for registry.json and operator-ID.json
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

pub async fn run_governance(command: GovernanceCommand, output: Output) -> CommandResult {
    match command {
        GovernanceCommand::Propose(arguments) => proposals::propose_change(arguments, output).await,
        GovernanceCommand::Approve(arguments) => {
            proposals::approve_proposal(arguments, output).await
        }
        GovernanceCommand::Withdraw(arguments) => {
            proposals::withdraw_approval(arguments, output).await
        }
        GovernanceCommand::SignIdentity(arguments) => {
            identities::write_signed_identity(arguments, output)
        }
        GovernanceCommand::List(arguments) => list_governance(arguments, output).await,
        GovernanceCommand::Export(arguments) => export_committee(arguments, output).await,
    }
}

async fn list_governance(arguments: ListArguments, output: Output) -> CommandResult {
    let source = (arguments.source.open_source()?).with_proposal(arguments.proposal);
    let summary = source.fetch_summary().await?;
    let protocol = versions::fetch_protocol_status(&source).await?;
    let mut json = json!(summary);
    json["protocol"] = json!(protocol);
    let text = format!(
        "protocol {}\n{}\n{}",
        describe_protocol(&protocol),
        text::format_parameters(protocol.parameters, protocol.scheduled_parameters),
        text::format_summary(&summary)
    );
    output.print_result(&json, text);
    Ok(ExitStatus::Success)
}

async fn export_committee(arguments: ExportArguments, output: Output) -> CommandResult {
    let summary = arguments.source.open_source()?.fetch_summary().await?;
    let registry = source::build_registry_file(&summary)?;
    let directory = arguments.directory;
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let registry_file = directory.join(REGISTRY_FILE);
    write_json(&registry_file, &registry)?;
    let mut identity_files = Vec::new();
    for member in &summary.members {
        let path = directory.join(format!("operator-{}.json", member.id));
        write_json(&path, member)?;
        identity_files.push(path);
    }
    let json = json!({
        "group_public_key": registry.group_public_key,
        "registry_file": registry_file,
        "identity_files": identity_files,
    });
    let text = format_args!(
        "group key {}\nwrote {} and {} identity files",
        registry.group_public_key,
        registry_file.display(),
        identity_files.len()
    );
    output.print_result(&json, text);
    Ok(ExitStatus::Success)
}
