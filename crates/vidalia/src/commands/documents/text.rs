//! The content of verified proofs, for people.

use std::{io, path::Path};

use jiff::Timestamp;
use serde::Serialize;
use serde_json::json;
use vidalia_book::{format_traded_quantity, parse_terms};
use vidalia_cli::output::{Output, get_variant_name};
use vidalia_client::get_unix_ms;
use vidalia_types::{
    AccountId, ChangeKind, LEDGER_ACCOUNT, Outcome, Period, format_quantity, queries::Change,
};
use vidalia_workflows::{
    document_reports::{
        AccountReport, BlockReport, CheckpointReport, DocumentContent, DocumentReport,
        PortfolioReport, RequestReport, ResultReport, TitleReport,
    },
    reports::{
        BatchReport, BlockTime, Collateral, CollateralReport, ListedReceipt, ReceiptReport,
        SiteReport,
    },
};

/// A report that has a text form beside its JSON form.
pub trait Describe: Serialize {
    fn describe(&self) -> String;

    /// Prints the report of a proof that was written to `path`, if that is set.
    fn print_after_write(&self, path: Option<&Path>, output: Output) {
        match output {
            Output::Json => output.print_result(&json!(self), ""),
            Output::Text => {
                let heading = path.map(|path| format!("wrote {}\n", path.display()));
                output.print_result(&(), heading.unwrap_or_default() + &self.describe());
            }
        }
    }
}

pub fn format_time(timestamp_ms: u64) -> String {
    let timestamp = i64::try_from(timestamp_ms)
        .ok()
        .and_then(|ms| Timestamp::from_millisecond(ms).ok());
    timestamp.map_or_else(
        || timestamp_ms.to_string(),
        |timestamp| format!("{timestamp:.3}"),
    )
}

fn describe_change(change: &Change) -> String {
    let name = (change.cause).map_or_else(
        || get_variant_name(&change.kind),
        |cause| get_variant_name(&cause),
    );
    let mut line = format!("{}  {name:<12}", format_time(change.timestamp_ms));
    line.extend(change.receipt.map(|id| format!(" receipt {id}")));
    for (role, account) in [
        ("of", change.owner),
        ("by", Some(change.signer).filter(|_| change.order.is_none())),
        ("to", change.holder),
        ("pledgee", change.pledgee),
        ("account", change.account),
    ] {
        let account = account.filter(|account| *account != LEDGER_ACCOUNT);
        line.extend(account.map(|account| format!(" {role} {}", account.to_checksummed())));
    }
    if let [first, .., last] = change.parts[..] {
        line += &format!(" into receipts {first} to {last}");
    }
    line.extend((change.reference.as_ref()).map(|text| format!(" for loan {text:?}")));
    line.extend(
        change
            .deal
            .map(|id| format!(" in deal {:.16}", id.to_string())),
    );
    line.extend((change.order).map(|hash| format!(" by the registrar under order {hash}")));
    line.extend((change.due_ms).map(|due_ms| format!(", due {}", format_time(due_ms))));
    line.extend((change.key).map(|key| format!(" with key {:.16}", key.to_string())));
    line.extend(
        (change.cosigners.iter()).map(|key| format!(", signed by key {:.16}", key.to_string())),
    );
    line
}

/// Returns a line for each of `changes`, but only one for the two of a hold or of its end.
pub fn describe_changes(changes: &[Change]) -> impl Iterator<Item = String> {
    let is_auxiliary = |change: &Change| {
        change.order.is_some()
            && (change.kind == ChangeKind::Release || change.pledgee == Some(LEDGER_ACCOUNT))
    };
    (changes.iter().filter(move |change| !is_auxiliary(change))).map(describe_change)
}

fn describe_period(period: Period) -> String {
    let end_ms = period.get_end_ms();
    format!(
        "\nperiod    {period}, which ended {:.1} s ago, at {}",
        get_unix_ms().saturating_sub(end_ms) as f64 / 1e3,
        format_time(end_ms)
    )
}

impl<T: Describe> Describe for CheckpointReport<T> {
    fn describe(&self) -> String {
        self.content.describe() + &describe_period(self.period)
    }
}

impl Describe for ReceiptReport<'_> {
    fn describe(&self) -> String {
        let receipt = self.receipt;
        let holder = match (receipt.holder, receipt.pledgee) {
            (LEDGER_ACCOUNT, None) => "none: the registrar has voided it".to_owned(),
            (LEDGER_ACCOUNT, _) => "none: the registrar holds it".to_owned(),
            (id, _) => format!("account {id}"),
        };
        let pledgee = match receipt.pledgee {
            Some(_) if receipt.holder == LEDGER_ACCOUNT => {
                format!("see `vidalia registrar show --receipt {}`", receipt.id)
            }
            None => "none".to_owned(),
            Some(LEDGER_ACCOUNT) => "the ledger: the holder has locked it for a deal".to_owned(),
            Some(id) => format!("account {id}"),
        };
        format!(
            "receipt   {} ({}, version {})\nholder    {holder}\npledgee   {pledgee}\n\
             quantity  {} of {} at site {}",
            receipt.id,
            get_variant_name(&receipt.status),
            receipt.version,
            format_traded_quantity(
                (receipt.quantity, receipt.unit),
                receipt.commodity,
                self.terms.as_bytes()
            ),
            receipt.commodity.get_name(),
            receipt.site,
        )
    }
}

impl Describe for TitleReport<'_> {
    fn describe(&self) -> String {
        let (origin, record) = (get_variant_name(&self.origin), self.record.describe());
        let mut text = format!("all changes, proved from {origin} on:\n");
        text.extend(describe_changes(self.changes).map(|line| line + "\n"));
        text + &match self.at_ms {
            Some(time_ms) => format!("at {}:\n{record}", format_time(time_ms)),
            None => format!(
                "at the checkpoint:\n{record}{}",
                describe_period(self.period)
            ),
        }
    }
}

impl Describe for ResultReport {
    fn describe(&self) -> String {
        let verdict = match self.result.outcome {
            Outcome::Committed => "committed".to_owned(),
            outcome => format!("REJECTED ({})", get_variant_name(&outcome)),
        };
        let (id, time) = (self.result.request_id, format_time(self.timestamp_ms));
        format!("request {id}\n{verdict} at height {}, {time}", self.height)
    }
}

impl Describe for RequestReport<'_> {
    fn describe(&self) -> String {
        let mut text = self.execution.describe();
        if self.changes.is_empty() {
            text += &format!("\n{}", json!(self.body));
        }
        text.extend(describe_changes(&self.changes).map(|line| format!("\n{line}")));
        text
    }
}

impl Describe for AccountReport<'_> {
    fn describe(&self) -> String {
        let account = self.account;
        let recovery_key = (account.recovery_key).map_or("none".to_owned(), |key| key.to_string());
        format!(
            "account   {}\nkey       {}\nrecovery  {recovery_key}",
            account.id, account.key
        )
    }
}

impl Describe for SiteReport<'_> {
    fn describe(&self) -> String {
        format!(
            "site {} {:?}: warehouse {}, {} receipts issued, capacity {} t{}{}",
            self.site,
            self.name,
            self.warehouse.to_checksummed(),
            self.issued_count,
            self.limits.capacity_tonnes,
            if self.limits.is_active {
                ""
            } else {
                ", suspended"
            },
            self.totals,
        )
    }
}

fn format_party(id: AccountId) -> String {
    match id {
        LEDGER_ACCOUNT => "the ledger".to_owned(),
        _ => id.to_checksummed(),
    }
}

fn format_row([id, commodity, quantity, holder, pledgee, number]: [&str; 6]) -> String {
    format!("{id:>9}  {commodity:<9} {quantity:>15}  {holder:<14} {pledgee:<14} {number}")
}

pub fn format_table_header() -> String {
    format_row([
        "receipt",
        "commodity",
        "quantity",
        "holder",
        "pledgee",
        "number",
    ])
}

impl Describe for ListedReceipt<'_> {
    fn describe(&self) -> String {
        let (receipt, fields) = (
            self.receipt,
            parse_terms(self.raw_terms).unwrap_or_default(),
        );
        let mut row = format_row([
            &receipt.id.to_string(),
            &receipt.commodity.get_name(),
            &format_quantity(receipt.quantity, receipt.unit),
            &format_party(receipt.holder),
            &(receipt.pledgee).map_or("-".to_owned(), format_party),
            &(fields.get("receipt_number"))
                .map_or("-".to_owned(), |number| number.escape_debug().to_string()),
        ]);
        if self.is_site_active == Some(false) {
            row += &format!("  SITE {} SUSPENDED", receipt.site);
        }
        row.extend(self.lock.map(|lock| {
            let (deal, deadline) = (lock.deal.to_string(), format_time(lock.deadline_ms));
            format!("  LOCKED for deal {deal:.16} until {deadline}")
        }));
        row
    }
}

impl Describe for BatchReport<'_> {
    fn describe(&self) -> String {
        let mut text = format_table_header();
        for receipt in &self.receipts {
            text.extend(["\n", &receipt.describe()]);
        }
        text.extend(self.collateral.as_ref().map(Describe::describe));
        text
    }
}

impl Describe for Collateral {
    fn describe(&self) -> String {
        let (pledgee, count) = (self.pledgee.to_checksummed(), self.receipt_count);
        format!("\ncollateral of {pledgee}: {count} receipts{}", self.totals)
    }
}

impl Describe for BlockTime {
    fn describe(&self) -> String {
        let (height, time) = (self.height, format_time(self.timestamp_ms));
        let mut text = match self.last_height {
            None => format!("as of     {time}, the block at height {height}"),
            Some(last) => {
                format!("as of     {time} or later, the blocks at heights {height} to {last}")
            }
        };
        text.extend(self.nonce.map(|nonce| format!("\nnonce     {nonce}")));
        text
    }
}

impl Describe for BlockReport<'_> {
    fn describe(&self) -> String {
        let content = match (&self.subject, &self.receipts.receipts[..]) {
            (Some(subject), [listed]) if listed.is_site_active == Some(false) => {
                subject.describe() + ", WHICH IS SUSPENDED"
            }
            (Some(subject), [_]) => subject.describe(),
            _ => self.receipts.describe(),
        };
        format!("{content}\n{}", self.time.describe())
    }
}

impl<T: Describe> Describe for CollateralReport<T> {
    fn describe(&self) -> String {
        let mut text = self.receipts.describe();
        for problem in &self.problems {
            text += &format!(
                "\nNOT COLLATERAL: receipt {}: {}",
                problem.receipt, problem.error
            );
        }
        text
    }
}

/// Prints `json`, or `heading` and the text of `report`, page by page.
pub fn print_portfolio(
    report: &PortfolioReport,
    json: &impl Serialize,
    heading: &str,
    output: Output,
) {
    output.stream_result(json, |writer| {
        write!(writer, "{heading}\n{}", format_table_header())?;
        report.receipts.visit_pages(io::Error::from, |receipts| {
            (receipts.iter()).try_for_each(|receipt| write!(writer, "\n{}", receipt.describe()))
        })?;
        write!(
            writer,
            "{}\nThe list is proved complete. Later changes: --account {} --cursor {} --cursor-period {}",
            report.collateral.describe(),
            report.account,
            report.feed_cursor,
            report.collateral.period
        )
    });
}

impl Describe for DocumentReport<'_> {
    fn describe(&self) -> String {
        let warning = self.warning.map(|warning| format!("{warning}\n"));
        warning.unwrap_or_default()
            + &match &self.content {
                DocumentContent::Receipt(report) => report.describe(),
                DocumentContent::Title(report) => report.describe(),
                DocumentContent::Portfolio(_) => unreachable!("print_portfolio prints it"),
                DocumentContent::Batch(report) => report.describe(),
                DocumentContent::Block(report) => report.describe(),
                DocumentContent::Request(report) => report.describe(),
                DocumentContent::Acknowledgment(report) => report.describe(),
                DocumentContent::Site(report) => report.describe(),
                DocumentContent::Account(report) => report.describe(),
                DocumentContent::List { proofs } => {
                    Vec::from_iter(proofs.iter().map(Self::describe)).join("\n")
                }
            }
    }
}
