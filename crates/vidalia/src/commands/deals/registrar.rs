//! `registrar show`, and the drafts of the registrar's acts.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::Output,
};
use vidalia_types::{
    AccountId, Appointment, DisposalKind, Hash, Hold, ReceiptId, RegistrarAction, Rekey, SystemKey,
    limits::MAX_OPERATIONS,
};
use vidalia_workflows::{
    deals::describe_keys,
    registrar::{
        OrderSelection, RegistrarReport, build_lifts, draft_acts, fetch_registrar_report,
        hash_order,
    },
};

use super::{
    deal::save_draft,
    duration::{format_duration, parse_duration},
};
use crate::commands::{
    documents::text::{Describe, format_time},
    keys::read_new_public_key,
    registry::RegistryArguments,
};

#[derive(Debug, clap::Subcommand)]
pub enum RegistrarCommand {
    /// Show from proofs who the registrar is, what it holds and what it has announced
    Show(ShowArguments),
    /// Draft a hold, which stops every operation on the receipts and cancels their pending acts
    Hold(ReceiptArguments),
    /// Draft the end of a hold, which restores the holder and the pledgee
    Lift(ReceiptArguments),
    /// Draft a hold that ends, after the public delay, with a transfer; a pledge stays
    Transfer(TransferArguments),
    /// Draft a hold that ends, after the public delay, with the cancellation of unpledged receipts
    Void(ReceiptArguments),
    /// Draft the replacement of both keys of an account after the public delay
    Rekey(RekeyArguments),
    /// Draft the cancellation of a pending replacement of keys
    CancelRekey(AccountArguments),
}

#[derive(Debug, clap::Args)]
pub struct ShowArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Only the hold on this receipt
    #[arg(long, value_name = "ID", group = "selection")]
    receipt: Option<ReceiptId>,
    /// Only the pending replacement of this account's keys
    #[arg(long, value_name = "ACCOUNT", group = "selection")]
    account: Option<AccountId>,
    /// Continue at the cursor that the previous call printed
    #[arg(long, group = "selection", value_parser = parse_cursor)]
    cursor: Option<SystemKey>,
    /// Most records to print
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
}

#[derive(Debug, clap::Args)]
pub struct OrderArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// The document that orders the act; only its SHA-256 hash is published
    #[arg(long, value_name = "FILE", required_unless_present = "order_hash")]
    order: Option<PathBuf>,
    /// That hash, instead of the document
    #[arg(long, value_name = "HEX", conflicts_with = "order")]
    order_hash: Option<Hash>,
    /// Deal file to create, for `deal sign` and `deal submit`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Time within which the officers must sign and submit it, at most 7d
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_duration)]
    valid_for: Duration,
}

#[derive(Debug, clap::Args)]
pub struct ReceiptArguments {
    #[command(flatten)]
    order: OrderArguments,
    /// Ids of up to 254 receipts
    #[arg(long, value_name = "ID", required = true, value_delimiter = ',', num_args = 1..MAX_OPERATIONS)]
    receipt: Vec<ReceiptId>,
}

#[derive(Debug, clap::Args)]
pub struct TransferArguments {
    #[command(flatten)]
    receipts: ReceiptArguments,
    /// The new holder
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountId,
}

#[derive(Debug, clap::Args)]
pub struct AccountArguments {
    #[command(flatten)]
    order: OrderArguments,
    /// The account whose keys are replaced
    #[arg(long, value_name = "ACCOUNT")]
    account: AccountId,
}

#[derive(Debug, clap::Args)]
pub struct RekeyArguments {
    #[command(flatten)]
    account: AccountArguments,
    /// The new public key, or its key file
    #[arg(long, value_name = "FILE|HEX")]
    new_key: PathBuf,
    /// The new recovery key; without it the account has none
    #[arg(long, value_name = "FILE|HEX")]
    recovery_key: Option<PathBuf>,
}

fn parse_cursor(text: &str) -> Result<SystemKey, &'static str> {
    let key = match text.split_once(':') {
        Some(("rekey", id)) => id.parse().ok().map(SystemKey::Rekey),
        Some(("hold", id)) => id.parse().ok().map(SystemKey::Hold),
        _ => None,
    };
    key.ok_or("expected rekey:ACCOUNT or hold:RECEIPT")
}

impl ReceiptArguments {
    fn build_actions(
        self,
        build: impl Fn(ReceiptId) -> RegistrarAction,
    ) -> (OrderArguments, Vec<RegistrarAction>) {
        (self.order, self.receipt.into_iter().map(build).collect())
    }
}

impl RekeyArguments {
    fn build_actions(self) -> Result<(OrderArguments, Vec<RegistrarAction>)> {
        let account = self.account.account;
        let read_key = |argument| read_new_public_key(argument, account);
        let action = RegistrarAction::Rekey {
            account,
            key: read_key(&self.new_key)?,
            recovery_key: (self.recovery_key.as_deref().map(read_key)).transpose()?,
        };
        Ok((self.account.order, vec![action]))
    }
}

pub async fn run_registrar(command: RegistrarCommand, output: Output) -> CommandResult {
    let (arguments, actions) = match command {
        RegistrarCommand::Show(arguments) => return show_registrar(arguments, output).await,
        RegistrarCommand::Hold(arguments) => arguments.build_actions(RegistrarAction::Hold),
        RegistrarCommand::Lift(ReceiptArguments { order, receipt }) => {
            let actions = build_lifts(&order.registry.create_client()?, &receipt).await?;
            (order, actions)
        }
        RegistrarCommand::Void(arguments) => arguments.build_actions(RegistrarAction::Void),
        RegistrarCommand::Transfer(TransferArguments { receipts, to }) => {
            receipts.build_actions(|receipt| RegistrarAction::Transfer { receipt, to })
        }
        RegistrarCommand::Rekey(arguments) => arguments.build_actions()?,
        RegistrarCommand::CancelRekey(AccountArguments { order, account }) => {
            (order, vec![RegistrarAction::CancelRekey(account)])
        }
    };
    let hashed = arguments.order.as_deref().map(hash_order).transpose()?;
    let order = (hashed.or(arguments.order_hash)).expect("the parser requires one of both");
    let client = arguments.registry.create_client()?;
    let file = draft_acts(&client, order, &actions, arguments.valid_for).await?;
    save_draft(&client, &file, &arguments.output, output).await
}

async fn show_registrar(arguments: ShowArguments, output: Output) -> CommandResult {
    let selection = match (arguments.receipt, arguments.account) {
        (Some(id), _) => OrderSelection::Receipt(id),
        (_, Some(id)) => OrderSelection::Account(id),
        (None, None) => OrderSelection::Page {
            first_key: arguments.cursor,
            limit: arguments.limit as usize,
        },
    };
    let client = arguments.registry.create_client()?;
    (fetch_registrar_report(&client, selection).await?).print_after_write(None, output);
    Ok(ExitStatus::Success)
}

pub fn describe_appointment(appointment: &Appointment) -> String {
    format!(
        "account {} as the registrar, with {} of {} keys and a public delay of {}",
        appointment.account.to_checksummed(),
        appointment.approvals,
        appointment.keys.len(),
        format_duration(appointment.delay_ms)
    )
}

fn describe_hold(hold: &Hold) -> String {
    let mut line = format!(
        "receipt {} of {}",
        hold.receipt,
        hold.holder.to_checksummed()
    );
    line.extend((hold.pledgee).map(|id| format!(", pledged to {},", id.to_checksummed())));
    line += &format!(" is on hold under order {}", hold.order);
    line.extend(hold.disposal.map(|disposal| {
        let (to, time) = (disposal.to.to_checksummed(), format_time(disposal.due_ms));
        match disposal.kind {
            DisposalKind::Lift => "; the hold is being lifted".to_owned(),
            DisposalKind::Transfer => format!("; it goes to {to} at {time}"),
            DisposalKind::Void => format!("; it is cancelled at {time}"),
        }
    }));
    line
}

fn describe_rekey(rekey: &Rekey) -> String {
    format!(
        "account {} gets {} at {} under order {}",
        rekey.account.to_checksummed(),
        describe_keys(rekey.key, rekey.recovery_key),
        format_time(rekey.due_ms),
        rekey.order
    )
}

impl Describe for RegistrarReport {
    fn describe(&self) -> String {
        let mut lines = vec![self.registrar.as_ref().map_or_else(
            || "the registry has no registrar".to_owned(),
            |appointment| {
                format!(
                    "a quorum has appointed {}",
                    describe_appointment(appointment)
                )
            },
        )];
        for key in self.registrar.iter().flat_map(|registrar| &registrar.keys) {
            lines.push(match self.inactive_keys.contains(key) {
                true => format!("  key {key} CANNOT SIGN: it is no delegate with `order`"),
                false => format!("  key {key}"),
            });
        }
        let orders = &self.orders;
        lines.extend(orders.rekeys.iter().map(describe_rekey));
        lines.extend(orders.holds.iter().map(describe_hold));
        if orders.rekeys.is_empty() && orders.holds.is_empty() {
            lines.push("no hold or pending replacement of keys".to_owned());
        }
        lines.extend(match orders.next_key {
            Some(SystemKey::Rekey(id)) => Some(format!("more: --cursor rekey:{id}")),
            Some(SystemKey::Hold(id)) => Some(format!("more: --cursor hold:{id}")),
            _ => None,
        });
        lines.push(format!("proved in period {}", self.period));
        lines.join("\n")
    }
}
