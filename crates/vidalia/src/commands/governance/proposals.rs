//! `governance propose` and `governance approve`.

use anyhow::{Context, Result, ensure};
use vidalia_ceremony::OperatorSecrets;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::Output,
};
use vidalia_client::{Client, get_unix_ms};
use vidalia_governance::{
    Change, GovernanceOperation, GovernanceSummary, MAX_PROPOSAL_LIFETIME_MS, Proposal,
    ProposalCheck, ProposalStatus, validate_identity,
};
use vidalia_node::{config::Config, files::read_json};
use vidalia_storage::DiskFileSystem;
use vidalia_types::{Acknowledgment, Genesis, Hash, Outcome, Signer};

use super::{
    changes::ChangeArguments,
    source::{Source, SourceArguments, build_registry_file},
    text::format_proposal,
};
use crate::commands::writes::report_acknowledgment;

const HOUR_MS: u64 = 3_600_000;

#[derive(Debug, clap::Args)]
pub struct ProposeArguments {
    #[command(flatten)]
    source: SourceArguments,
    /// Time within which a quorum must approve
    #[arg(long, value_name = "H", default_value_t = 7 * 24)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..MAX_PROPOSAL_LIFETIME_MS / HOUR_MS))]
    expires_in_hours: u64,
    #[command(subcommand)]
    change: ChangeArguments,
}

#[derive(Debug, clap::Args)]
pub struct ApproveArguments {
    #[command(flatten)]
    source: SourceArguments,
    /// Id of the proposal, as `governance list` prints it
    proposal: Hash,
}

pub async fn propose_change(arguments: ProposeArguments, output: Output) -> CommandResult {
    let source = arguments.source.open_source()?;
    let expires_at_ms = get_unix_ms() + arguments.expires_in_hours * HOUR_MS;
    let proposal = Proposal {
        change: arguments.change.load_change()?,
        expires_at_ms,
    };
    let summary = source.fetch_summary().await?;
    check_proposal(&source, &proposal).await?;
    let id = proposal.compute_id();
    submit_approval(
        &source,
        &summary,
        id,
        &GovernanceOperation::Propose(proposal),
        output,
    )
    .await
}

pub async fn approve_proposal(arguments: ApproveArguments, output: Output) -> CommandResult {
    let (source, id) = (arguments.source.open_source()?, arguments.proposal);
    let (summary, listed) = source.fetch_proposal(id).await?;
    if listed.status != ProposalStatus::Open {
        return report_proposal(&summary, id, output);
    }
    check_proposal(&source, &listed.proposal).await?;
    submit_approval(
        &source,
        &summary,
        id,
        &GovernanceOperation::Approve(id),
        output,
    )
    .await
}

/// Gives the reason for which the ledger would refuse `proposal`; an outcome names none.
async fn check_proposal(source: &Source, proposal: &Proposal) -> Result<()> {
    let build_error = |reason| UsageError(format!("invalid proposal: {reason}"));
    if let Change::Membership { added, .. } = &proposal.change {
        added
            .iter()
            .try_for_each(validate_identity)
            .map_err(|error| build_error(error.to_string()))?;
    }
    let check: ProposalCheck = source
        .probe
        .post_json(&source.url, "/v1/governance/check", proposal)
        .await?;
    check
        .refusal
        .map_or(Ok(()), |reason| Err(build_error(reason).into()))
}

/// Submits `operation`, which approves the proposal `id`, and prints the proposal afterwards.
async fn submit_approval(
    source: &Source,
    summary: &GovernanceSummary,
    id: Hash,
    operation: &GovernanceOperation,
    output: Output,
) -> CommandResult {
    let acknowledgment = submit_operation(source.get_config()?, summary, operation).await?;
    let summary = source
        .fetch_summary_after(acknowledgment.block.record.height)
        .await?;
    // An approval is also refused when it is repeated, or when others have completed the quorum.
    let operator = source.get_config()?.operator;
    let is_redundant = summary.proposals.iter().any(|listed| {
        listed.id == id
            && (listed.status != ProposalStatus::Open || listed.approvers.contains(&operator))
    });
    if acknowledgment.result.outcome != Outcome::Committed && !is_redundant {
        return Ok(report_acknowledgment(&acknowledgment, output));
    }
    report_proposal(&summary, id, output)
}

async fn submit_operation(
    config: &Config,
    summary: &GovernanceSummary,
    operation: &GovernanceOperation,
) -> Result<Acknowledgment> {
    let (operator, expected) = (
        config.operator,
        read_json::<Genesis>(&config.genesis_file)?.compute_registry_id(),
    );
    ensure!(
        summary.registry_id == expected,
        UsageError(format!(
            "expected a node of registry {expected}, got one of {}",
            summary.registry_id
        ))
    );
    let member = summary.members.iter().find(|member| member.id == operator);
    let member = member.ok_or_else(|| {
        UsageError(format!(
            "operator {operator} is not a member of the committee"
        ))
    })?;
    let secrets = OperatorSecrets::load(&DiskFileSystem::open_private(&config.secrets_directory)?)?;
    secrets.check_identity(member)?;
    let client = Client::from_registry(&build_registry_file(summary)?)?;
    let request = client
        .sign_operations(
            &secrets.identity_key,
            Signer::Operator(operator),
            vec![operation.to_operation()],
        )
        .await?;
    Ok(client.submit_request(&request).await?)
}

fn report_proposal(summary: &GovernanceSummary, id: Hash, output: Output) -> CommandResult {
    let listed = summary.proposals.iter().find(|listed| listed.id == id);
    let listed = listed.with_context(|| format!("proposal {id} is no longer listed"))?;
    output.print_result(listed, format_proposal(listed, summary.quorum));
    Ok(match listed.status {
        ProposalStatus::Open | ProposalStatus::Applied => ExitStatus::Success,
        ProposalStatus::Failed(_) => ExitStatus::Rejected,
    })
}
