//! `delegate add`, `remove`, `list` and `bind`, and `consent`.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use anyhow::ensure;
use serde_json::json;
use vidalia_book::Amount;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::Output,
};
use vidalia_client::ProofTarget;
use vidalia_types::{
    AccountId, CommodityId, Consent, Delegate, DelegateState, Extension, MAX_APPROVALS, Permission,
    TradeUnit, Unit, format_quantity,
};
use vidalia_workflows::delegates::{assign_key_file, bind_delegate};

use super::duration::parse_duration;
use crate::commands::{
    documents::text::format_time,
    keys::{print_key, read_public_key},
    registry::{RegistryArguments, Session, SignerArguments},
    writes::report_acknowledgment,
};

#[derive(Debug, clap::Subcommand)]
pub enum DelegateCommand {
    /// Let a further key sign some operations for your account, or change what it may sign. An omitted limit stays as it is
    Add(AddArguments),
    /// Remove a delegate
    Remove(DelegateArguments),
    /// Show the proved delegates of an account, and what needs its consent
    List(AccountArguments),
    /// Record the account in the key file of a delegate that was added by its public key
    Bind(BindArguments),
}

#[derive(Debug, clap::Args)]
pub struct DelegateArguments {
    #[command(flatten)]
    signer: SignerArguments,
    /// The delegate's key file or public key
    #[arg(long, value_name = "FILE|HEX")]
    delegate_key: PathBuf,
}

#[derive(Debug, clap::Args)]
pub struct AddArguments {
    #[command(flatten)]
    delegate: DelegateArguments,
    /// Any of transfer, pledge, release, enforce, split, cancel, issue, open-account, confirm for a
    /// leg without operations, and order for an act of the registrar
    #[arg(long, value_name = "NAME", value_delimiter = ',', required = true)]
    operations: Vec<Permission>,
    /// Delegates, this one included, that must sign; above 1, they sign a deal [default: 1 for a new delegate]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MAX_APPROVALS as i64))]
    approvals: Option<u8>,
    /// Most grain in the operations of one UTC day, such as 500t, or none [default: none for a new delegate]
    #[arg(long, value_name = "AMOUNT", value_parser = |text: &str| Limit::parse_argument(text, parse_grams))]
    daily_limit: Option<Limit<u64>>,
    /// Time until the delegate expires, such as 90d, or none [default: none for a new delegate]
    #[arg(long, value_name = "DURATION", value_parser = |text: &str| Limit::parse_argument(text, parse_duration))]
    valid_for: Option<Limit<Duration>>,
}

/// A value, or `none` to remove the limit.
#[derive(Clone, Copy, Debug)]
struct Limit<T>(Option<T>);

impl<T> Limit<T> {
    fn parse_argument<E>(text: &str, parse_value: fn(&str) -> Result<T, E>) -> Result<Self, E> {
        (text != "none")
            .then(|| parse_value(text))
            .transpose()
            .map(Self)
    }
}

#[derive(Debug, clap::Args)]
pub struct AccountArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// The account that has the delegates
    #[arg(long, value_name = "ACCOUNT")]
    account: AccountId,
}

#[derive(Debug, clap::Args)]
pub struct BindArguments {
    #[command(flatten)]
    account: AccountArguments,
    /// The delegate's key file, which is updated
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Incoming {
    Transfers,
    Pledges,
    Issues,
}

#[derive(Debug, clap::Args)]
pub struct ConsentArguments {
    #[command(flatten)]
    signer: SignerArguments,
    /// What reaches the account only in a deal that it signs; replaces the previous list
    #[arg(
        long,
        value_name = "KIND",
        value_delimiter = ',',
        required_unless_present = "none"
    )]
    require: Vec<Incoming>,
    /// Accept everything without a signature again
    #[arg(long, conflicts_with = "require")]
    none: bool,
}

fn parse_grams(text: &str) -> Result<u64, String> {
    let amount = text.parse::<Amount>().map_err(|error| error.to_string())?;
    if amount.unit == TradeUnit::Bushel {
        return Err("the weight of a bushel depends on the grain; use kg, t or lb".to_owned());
    }
    let mass = (amount.to_mass(CommodityId::default())).map_err(|error| error.to_string())?;
    mass.round_up_to_grams()
        .ok_or_else(|| "expected less than 2^64 grams".to_owned())
}

pub async fn run_delegate(command: DelegateCommand, output: Output) -> CommandResult {
    match command {
        DelegateCommand::Add(arguments) => add_delegate(arguments, output).await,
        DelegateCommand::Remove(DelegateArguments {
            signer,
            delegate_key,
        }) => {
            let removal = Extension::RemoveDelegate(read_public_key(&delegate_key)?);
            submit_extension(&signer.open_session()?, removal, output).await
        }
        DelegateCommand::List(arguments) => list_delegates(arguments, output).await,
        DelegateCommand::Bind(BindArguments { account, key }) => {
            let client = account.registry.create_client()?;
            Ok(print_key(
                &bind_delegate(&client, &key, account.account).await?,
                output,
            ))
        }
    }
}

async fn submit_extension(
    session: &Session,
    extension: Extension,
    output: Output,
) -> CommandResult {
    let acknowledgment = session
        .submit_operations(vec![extension.to_operation()])
        .await?;
    Ok(report_acknowledgment(&acknowledgment, output))
}

async fn add_delegate(arguments: AddArguments, output: Output) -> CommandResult {
    let (session, path) = (
        arguments.delegate.signer.open_session()?,
        &arguments.delegate.delegate_key,
    );
    // The file is written first, so that an interruption of the request loses nothing.
    let key = match path.to_str().and_then(|text| text.parse().ok()) {
        Some(public_key) => public_key,
        None => assign_key_file(path, session.account)?,
    };
    let authority = (session.client).fetch_authority(session.account, ProofTarget::Current);
    let authority = authority.await?;
    let now_ms = session.client.fetch_time_ms().await;
    let existing = authority.find_delegate(&key);
    ensure!(
        arguments.valid_for.is_some() || !existing.is_some_and(|state| state.is_expired(now_ms)),
        UsageError(format!(
            "delegate {key} has expired; renew it with --valid-for DURATION or --valid-for none"
        ))
    );
    let existing = existing.map(|state| &state.delegate);
    let delegate = Delegate {
        key,
        operations: Vec::from_iter(BTreeSet::from_iter(arguments.operations)),
        approvals: (arguments.approvals.or(existing.map(|old| old.approvals))).unwrap_or(1),
        max_daily_grams: match arguments.daily_limit {
            Some(Limit(grams)) => grams,
            None => existing.and_then(|old| old.max_daily_grams),
        },
        expires_at_ms: match arguments.valid_for {
            Some(Limit(duration)) => duration.map(|duration| now_ms + duration.as_millis() as u64),
            None => existing.and_then(|old| old.expires_at_ms),
        },
    };
    submit_extension(&session, Extension::AddDelegate(delegate), output).await
}

fn describe_delegate(DelegateState { delegate, .. }: &DelegateState) -> String {
    let operations = Vec::from_iter(delegate.operations.iter().map(Permission::to_string));
    let mut line = format!("{}  {}", delegate.key, operations.join(","));
    line.extend((delegate.approvals > 1).then(|| format!("; {} approvals", delegate.approvals)));
    line.extend(
        (delegate.max_daily_grams)
            .map(|grams| format!("; {} a day", format_quantity(grams, Unit::Gram))),
    );
    line.extend(
        (delegate.expires_at_ms).map(|time_ms| format!("; until {}", format_time(time_ms))),
    );
    line
}

async fn list_delegates(arguments: AccountArguments, output: Output) -> CommandResult {
    let (client, account) = (arguments.registry.create_client()?, arguments.account);
    let proof = client
        .fetch_account_proof(account, ProofTarget::Current)
        .await?;
    let authority = client
        .fetch_authority(account, ProofTarget::Period(proof.checkpoint.period))
        .await?;
    let mut lines = vec![format!(
        "account {} has {} delegates",
        account.to_checksummed(),
        authority.delegates.len()
    )];
    lines.extend(authority.delegates.iter().map(describe_delegate));
    let Consent {
        transfers,
        pledges,
        issues,
    } = authority.consent;
    for (is_required, kind) in [
        (transfers, "transfers"),
        (pledges, "pledges"),
        (issues, "issues"),
    ] {
        lines.extend(is_required.then(|| format!("{kind} to it need its consent")));
    }
    lines.extend((authority.inherited_locks).map(|_| {
        "it has locks, or many withdrawals, from before its last change of keys, or the registrar is about to replace its keys".to_owned()
    }));
    output.print_result(&json!(authority), lines.join("\n"));
    Ok(ExitStatus::Success)
}

pub async fn set_consent(arguments: ConsentArguments, output: Output) -> CommandResult {
    let [transfers, pledges, issues] = [Incoming::Transfers, Incoming::Pledges, Incoming::Issues]
        .map(|kind| arguments.require.contains(&kind));
    let consent = Extension::SetConsent(Consent {
        transfers,
        pledges,
        issues,
    });
    submit_extension(&arguments.signer.open_session()?, consent, output).await
}
