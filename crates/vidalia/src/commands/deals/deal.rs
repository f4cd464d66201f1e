//! `deal draft`, `show`, `sign`, `submit` and `withdraw`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, RejectedError},
    output::{Output, get_variant_name},
};
use vidalia_client::{Client, ProofTarget};
use vidalia_crypto::SigningKey;
use vidalia_types::{
    AccountId, DealId, Extension, LEDGER_ACCOUNT, Operation, Outcome, limits::MAX_OPERATIONS,
};
use vidalia_workflows::{
    deals::{
        DealFile, DealOptions, DealStatus, PartyStep, determine_ending, draft_approval, draft_deal,
        find_lock_obstacle, find_obstacle, review_deal, sign_deal,
    },
    reports::WriteReport,
};

use super::{duration::parse_duration, text::describe_creations};
use crate::commands::{
    documents::text::Describe,
    registry::{RegistryArguments, Session, SignerArguments, open_key},
    request_proof_file::RequestProofFile,
};

#[derive(Debug, clap::Subcommand)]
pub enum DealCommand {
    /// Write an unsigned deal to a file
    Draft(DraftArguments),
    /// State from proofs what each party gives and gets, and who has signed or locked
    Show(ShowArguments),
    /// Add your signature to the file, and lock your legs if the draft says so
    Sign(SignArguments),
    /// Commit all legs of a signed deal, or none
    Submit(SubmitArguments),
    /// End a deal in which you have a leg that you have not locked
    Withdraw(PartyArguments),
}

#[derive(Debug, clap::Args)]
pub struct DraftArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Deal file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// An account that must also sign, such as the bank that confirms the payment; repeatable
    #[arg(long, value_name = "ACCOUNT")]
    confirmer: Vec<AccountId>,
    /// A party whose signature is irrevocable until the deadline; repeatable
    #[arg(long, value_name = "ACCOUNT")]
    lock: Vec<AccountId>,
    /// Time until the deadline, at most 7d
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_duration)]
    valid_for: Duration,
    /// The loan that the pledges secure
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Operations in order, each as for `bundle` after its account: "7: transfer 7 42". After a
    /// split, its account can "transfer part1 ACCOUNT" or "pledge part1 ACCOUNT"
    #[arg(value_name = "ACCOUNT: OPERATION", required = true, num_args = 1..MAX_OPERATIONS)]
    steps: Vec<PartyStep>,
}

#[derive(Debug, clap::Args)]
pub struct ShowArguments {
    /// The deal file
    file: PathBuf,
    #[command(flatten)]
    registry: RegistryArguments,
    /// Not read; accepted so that all commands on a deal file take the same options
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct PartyArguments {
    /// The deal file
    file: PathBuf,
    #[command(flatten)]
    signer: SignerArguments,
}

#[derive(Debug, clap::Args)]
pub struct SignArguments {
    #[command(flatten)]
    party: PartyArguments,
    /// Sign only the deal with this id, as `deal show` printed it
    #[arg(long, value_name = "HEX")]
    id: Option<DealId>,
}

#[derive(Debug, clap::Args)]
pub struct SubmitArguments {
    /// The deal file
    file: PathBuf,
    #[command(flatten)]
    registry: RegistryArguments,
    /// Key file of any account [default: none; operators admit few such requests a second]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    proof_file: RequestProofFile,
}

pub async fn run_deal(command: DealCommand, output: Output) -> CommandResult {
    match command {
        DealCommand::Draft(arguments) => write_draft(arguments, output).await,
        DealCommand::Show(arguments) => show_deal(arguments, output).await,
        DealCommand::Sign(arguments) => add_signature(arguments, output).await,
        DealCommand::Submit(arguments) => submit_deal(arguments, output).await,
        DealCommand::Withdraw(arguments) => withdraw_deal(arguments, output).await,
    }
}

async fn load_deal(client: &Client, path: &Path) -> Result<DealFile> {
    Ok(DealFile::load_file(path, &client.get_registry_id().await?)?)
}

async fn write_draft(arguments: DraftArguments, output: Output) -> CommandResult {
    let client = arguments.registry.create_client()?;
    let options = DealOptions {
        confirmers: arguments.confirmer,
        locking_accounts: arguments.lock,
        lifetime: arguments.valid_for,
        reference: arguments.reference,
    };
    let file = draft_deal(&client, &arguments.steps, &options).await?;
    save_draft(&client, &file, &arguments.output, output).await
}

/// Writes the deal in which the delegates of `account` approve `operation` to `path`.
pub async fn write_approval(
    client: &Client,
    (account, operation): (AccountId, Operation),
    path: &Path,
    output: Output,
) -> CommandResult {
    save_draft(
        client,
        &draft_approval(client, account, operation).await?,
        path,
        output,
    )
    .await
}

pub(super) async fn save_draft(
    client: &Client,
    file: &DealFile,
    path: &Path,
    output: Output,
) -> CommandResult {
    let review = review_deal(client, file, ProofTarget::Latest).await?;
    if let Some(obstacle) = review.obstacle {
        return Err(RejectedError(format!("the deal cannot commit: {obstacle}")).into());
    }
    file.create_file(path)?;
    review.print_after_write(Some(path), output);
    Ok(ExitStatus::Success)
}

async fn show_deal(arguments: ShowArguments, output: Output) -> CommandResult {
    let client = arguments.registry.create_client()?;
    let file = load_deal(&client, &arguments.file).await?;
    let review = review_deal(&client, &file, ProofTarget::Current).await?;
    review.print_after_write(None, output);
    Ok(match review.status {
        DealStatus::Open | DealStatus::Committed => ExitStatus::Success,
        DealStatus::Blocked | DealStatus::Withdrawn | DealStatus::Expired => ExitStatus::Rejected,
        DealStatus::Unknown => ExitStatus::Unavailable,
    })
}

async fn add_signature(arguments: SignArguments, output: Output) -> CommandResult {
    let (session, path) = (
        arguments.party.signer.open_session()?,
        &arguments.party.file,
    );
    let file = load_deal(&session.client, path).await?;
    let id = file.deal.compute_id();
    if let Some(expected) = arguments.id.filter(|expected| *expected != id) {
        return Err(RejectedError(format!("expected deal {expected}, got {id}")).into());
    }
    let signing = sign_deal(
        &session.client,
        (path, &file),
        session.account,
        &session.key,
    )
    .await?;
    let (mut json, mut status) = (json!(signing.review), ExitStatus::Success);
    let mut text = format!(
        "{}\nsigned for {} in {}",
        signing.review.describe(),
        session.account.to_checksummed(),
        path.display()
    );
    json["is_approved"] = signing.is_approved.into();
    text.extend((!signing.is_approved).then_some("; the account needs a further signature"));
    if let Some(lock) = signing.lock {
        let acknowledgment = session.submit_operations(vec![lock]).await?;
        json["lock"] = json!(WriteReport::new(&acknowledgment, 0));
        match find_lock_obstacle(&file.deal, &acknowledgment) {
            None if acknowledgment.result.outcome == Outcome::Committed => {
                text += &format!("\nlocked at height {}", acknowledgment.block.record.height);
            }
            None => {
                json["lock"] = json!({"outcome": Outcome::Committed});
                text += "\nlocked by an earlier request";
            }
            Some(obstacle) => {
                text += &format!("\nNOT LOCKED: {obstacle}");
                (json["obstacle"], status) = (json!(obstacle), ExitStatus::Rejected);
            }
        }
    }
    output.print_result(&json, text);
    Ok(status)
}

async fn submit_deal(arguments: SubmitArguments, output: Output) -> CommandResult {
    let (account, key) = match &arguments.key {
        Some(path) => open_key(path)?,
        None => (
            LEDGER_ACCOUNT,
            Arc::new(SigningKey::generate(&mut rand::rng())) as _,
        ),
    };
    let (client, proof_file) = (arguments.registry.create_client()?, arguments.proof_file);
    let session = Session {
        client,
        account,
        proof_file,
        key,
    };
    let file = load_deal(&session.client, &arguments.file).await?;
    let submission = Extension::SubmitDeal(file.to_signed_deal());
    end_deal(&session, &file, submission, DealStatus::Committed, output).await
}

async fn withdraw_deal(arguments: PartyArguments, output: Output) -> CommandResult {
    let session = arguments.signer.open_session()?;
    let file = load_deal(&session.client, &arguments.file).await?;
    let withdrawal = Extension::WithdrawDeal(file.deal.clone());
    end_deal(&session, &file, withdrawal, DealStatus::Withdrawn, output).await
}

/// Submits `extension`, and succeeds if the deal then has `expected`, also through an earlier request.
async fn end_deal(
    session: &Session,
    file: &DealFile,
    extension: Extension,
    expected: DealStatus,
    output: Output,
) -> CommandResult {
    let acknowledgment = session
        .submit_operations(vec![extension.to_operation()])
        .await?;
    let (id, obstacle) = (
        file.deal.compute_id(),
        find_obstacle(&file.deal, &acknowledgment),
    );
    let ending = determine_ending(&session.client, file, &acknowledgment, expected).await;
    let (status, report) = (ending.status, WriteReport::new(&acknowledgment, 0));
    let (mut json, name) = (json!(report), get_variant_name(&status));
    let mut text = match &obstacle {
        None => format!(
            "{name} at height {} in period {}",
            report.height, report.period
        ),
        Some(_) if status == expected => {
            json = json!({"outcome": Outcome::Committed});
            let mut text = format!("{name} by an earlier request");
            if let Some(height) = ending.commit_height {
                json["height"] = json!(height);
                text += &format!(" at height {height}");
            }
            text
        }
        Some(obstacle) => {
            json["obstacle"] = json!(obstacle);
            format!("rejected: {obstacle}\nthis request changed nothing, and the deal is {name}")
        }
    };
    text += &format!("\ndeal {id}");
    if status == DealStatus::Committed {
        text += &describe_creations(ending.created.as_ref());
    }
    if let Some(created) = &ending.created {
        if !created.receipts.is_empty() {
            json["receipts"] = json!(created.receipts);
        }
        if let Some(account) = created.accounts.first() {
            json["account"] = json!(account);
            json["checksummed_account"] = json!(account.to_checksummed());
        }
    }
    (json["deal_id"], json["status"]) = (json!(id), json!(status));
    output.print_result(&json, text);
    Ok(match status {
        _ if status == expected => ExitStatus::Success,
        DealStatus::Unknown => ExitStatus::Unavailable,
        _ => ExitStatus::Rejected,
    })
}
