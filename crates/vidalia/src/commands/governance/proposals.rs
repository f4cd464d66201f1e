//! `governance propose`, `approve` and `withdraw`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::Output,
};
use vidalia_client::get_unix_ms;
use vidalia_governance::{
    Change, EXPENSIVE_OPERATION_INTERVAL_MS, GovernanceError, GovernanceOperation,
    GovernanceSummary, MAX_PROPOSAL_LIFETIME_MS, Proposal, ProposalCheck, ProposalStatus,
    compute_fingerprint, validate_identity,
};
use vidalia_types::{Acknowledgment, Hash, OperatorId, Outcome, Signer};

use super::{
    addresses::{check_public_addresses, check_unique_url},
    changes::ChangeArguments,
    identities::{load_member_secrets, read_signed_identities},
    source::{Source, SourceArguments, create_submission_client},
    text::format_proposal,
    versions::{check_version_support, fetch_protocol_status, report_protocol},
};
use crate::commands::interruption::run_interruptible_write;

/// The ledger takes one proposal a second from an operator, and its outcome does not name that
/// cause. These retries let an operator open all four of its proposals at once.
const MAX_PROPOSAL_RETRIES: u32 = 3;
use crate::commands::{request_proof_file::RequestProofFile, writes::report_acknowledgment};

const HOUR_MS: u64 = 3_600_000;

#[derive(Debug, clap::Args)]
pub struct ProposeArguments {
    #[command(flatten)]
    source: SourceArguments,
    #[command(flatten)]
    proof_file: RequestProofFile,
    /// Time within which a quorum must approve
    #[arg(long, value_name = "H", default_value_t = 7 * 24)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..MAX_PROPOSAL_LIFETIME_MS / HOUR_MS))]
    expires_in_hours: u64,
    /// Approve a protocol version although a connected member does not support it
    #[arg(long, global = true)]
    force: bool,
    #[command(subcommand)]
    change: ChangeArguments,
}

#[derive(Debug, clap::Args)]
pub struct ProposalArguments {
    #[command(flatten)]
    source: SourceArguments,
    #[command(flatten)]
    proof_file: RequestProofFile,
    /// Id of the proposal, as `governance list` prints it
    proposal: Hash,
}

impl ProposalArguments {
    fn open_source(self) -> Result<(Source, Hash)> {
        let mut source = self.source.open_source()?;
        source.proof_file = self.proof_file;
        Ok((source.with_proposal(Some(self.proposal)), self.proposal))
    }
}

#[derive(Debug, clap::Args)]
pub struct ApproveArguments {
    #[command(flatten)]
    target: ProposalArguments,
    /// Identity files that the added operators gave you, to compare with the proposal
    #[arg(long = "identity", value_name = "FILE", num_args = 1..)]
    identity_files: Vec<PathBuf>,
    /// Approve a protocol version although a connected member does not support it
    #[arg(long)]
    force: bool,
}

pub async fn propose_change(arguments: ProposeArguments, output: Output) -> CommandResult {
    let mut source = arguments.source.open_source()?;
    source.proof_file = arguments.proof_file;
    let expires_at_ms = get_unix_ms() + arguments.expires_in_hours * HOUR_MS;
    let (change, signatures) = arguments.change.load_change()?;
    let summary = source.fetch_summary().await?;
    check_version_support(&source, &change, arguments.force).await?;
    if let Change::ProtocolVersion(version) = change {
        let status = fetch_protocol_status(&source).await?;
        // The administrators beyond the quorum find the version active.
        if version == status.version {
            return Ok(report_protocol(&status, output));
        }
    }
    let proposal = Proposal::new(change, expires_at_ms, summary.roster_id, signatures);
    check_new_urls(&summary, &proposal.change)?;
    check_proposal(&source, &proposal).await?;
    let id = proposal.compute_id();
    submit_approval(
        &source.with_proposal(Some(id)),
        &summary,
        id,
        &GovernanceOperation::Propose(proposal),
        output,
    )
    .await
}

pub async fn approve_proposal(arguments: ApproveArguments, output: Output) -> CommandResult {
    let (source, id) = arguments.target.open_source()?;
    let (summary, listed) = source.fetch_proposal(id).await?;
    if listed.status != ProposalStatus::Open {
        return report_proposal(&summary, id, output);
    }
    check_identities(&listed.proposal, &arguments.identity_files)?;
    check_version_support(&source, &listed.proposal.change, arguments.force).await?;
    check_new_urls(&summary, &listed.proposal.change)?;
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

pub async fn withdraw_approval(arguments: ProposalArguments, output: Output) -> CommandResult {
    let (source, id) = arguments.open_source()?;
    let (summary, _) = source.fetch_proposal(id).await?;
    let config = source.get_config()?;
    let acknowledgment =
        submit_operation(&source, &summary, &GovernanceOperation::Withdraw(id)).await?;
    source
        .fetch_summary_after(acknowledgment.block.record.height)
        .await?;
    let (summary, listed) = source.fetch_proposal(id).await?;
    output.print_result(&listed, format_proposal(&listed, summary.quorum));
    let is_counted = matches!(
        listed.status,
        ProposalStatus::Open | ProposalStatus::Applied
    ) && listed.approvers.contains(&config.operator);
    Ok(if is_counted {
        ExitStatus::Rejected
    } else {
        ExitStatus::Success
    })
}

/// Checks that each added operator signed its identity in `proposal`, and that `identity_files`, if
/// any, have the same identities.
fn check_identities(proposal: &Proposal, identity_files: &[PathBuf]) -> Result<()> {
    proposal
        .verify_identity_signatures()
        .map_err(|error| UsageError(format!("invalid proposal: {error}")))?;
    if identity_files.is_empty() {
        return Ok(());
    }
    let (expected, _) = read_signed_identities(identity_files)?;
    for added in proposal.change.get_added_operators() {
        ensure!(
            expected.contains(added),
            UsageError(format!(
                "the proposal adds operator {} with fingerprint {}, which no file of --identity has; pass the file that this operator gave you",
                added.id,
                compute_fingerprint(added)
            ))
        );
    }
    Ok(())
}

/// Checks that `change` introduces no API URL that another operator has afterwards.
fn check_new_urls(summary: &GovernanceSummary, change: &Change) -> Result<(), UsageError> {
    let operators = summary.members.iter().chain(&summary.incoming);
    match change {
        Change::Address {
            operator, api_url, ..
        } => check_unique_url(*operator, api_url, operators),
        Change::Membership { added, removed } => {
            let is_staying =
                |id: &OperatorId| !removed.contains(id) && !summary.leaving.contains(id);
            let roster = operators
                .filter(|member| is_staying(&member.id))
                .chain(added);
            (added.iter())
                .try_for_each(|new| check_unique_url(new.id, &new.api_url, roster.clone()))
        }
        _ => Ok(()),
    }
}

/// Gives the reason for which the ledger would refuse `proposal`; an outcome names none.
async fn check_proposal(source: &Source, proposal: &Proposal) -> Result<()> {
    let build_error = |reason| UsageError(format!("invalid proposal: {reason}"));
    for identity in proposal.change.get_added_operators() {
        validate_identity(identity).map_err(|error| build_error(error.to_string()))?;
        check_public_addresses(&identity.peer_address, &identity.api_url)?;
    }
    if let Change::Address {
        peer_address,
        api_url,
        ..
    } = &proposal.change
    {
        check_public_addresses(peer_address, api_url)?;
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
    let acknowledgment = submit_operation(source, summary, operation).await?;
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
        let is_proposal = matches!(operation, GovernanceOperation::Propose(_));
        ensure!(
            !is_proposal || !summary.leaving.contains(&operator),
            UsageError(GovernanceError::Removed(operator).to_string())
        );
        return Ok(report_acknowledgment(&acknowledgment, output));
    }
    report_proposal(&summary, id, output)
}

async fn submit_operation(
    source: &Source,
    summary: &GovernanceSummary,
    operation: &GovernanceOperation,
) -> Result<Acknowledgment> {
    let config = source.get_config()?;
    let secrets = load_member_secrets(config, summary)?;
    let client = create_submission_client(summary)?;
    let signer = Signer::Operator(config.operator);
    let sign_request = || {
        client.sign_operations(
            &secrets.identity_key,
            signer,
            vec![operation.to_operation()],
        )
    };
    let mut request = sign_request().await?;
    let mut remaining_count = match operation {
        GovernanceOperation::Propose(_) => MAX_PROPOSAL_RETRIES,
        _ => 0,
    };
    run_interruptible_write(&source.proof_file, async |record_request| {
        loop {
            record_request(&request);
            let acknowledgment = client.submit_request(&request).await?;
            if acknowledgment.result.outcome != Outcome::GovernanceRefused || remaining_count == 0 {
                return Ok(acknowledgment);
            }
            remaining_count -= 1;
            tokio::time::sleep(Duration::from_millis(EXPENSIVE_OPERATION_INTERVAL_MS)).await;
            match sign_request().await {
                Ok(next) => request = next,
                Err(_) => return Ok(acknowledgment),
            }
        }
    })
    .await
}

fn report_proposal(summary: &GovernanceSummary, id: Hash, output: Output) -> CommandResult {
    let listed = summary.proposals.iter().find(|listed| listed.id == id);
    let listed = listed.with_context(|| format!("proposal {id} is no longer listed"))?;
    output.print_result(listed, format_proposal(listed, summary.quorum));
    Ok(match listed.status {
        ProposalStatus::Open | ProposalStatus::Applied => ExitStatus::Success,
        ProposalStatus::Failed(_) | ProposalStatus::Lapsed => ExitStatus::Rejected,
    })
}
