//! `import` and `issue`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use jiff::civil::Date;
use serde_json::json;
use vidalia_book::{
    Amount, BushelWeight, DateOrder, Entry, ExpectedTotal, FileFormat, Totals, ValueError,
    has_text_marker, parse_book, parse_issue_date, parse_pledgee, parse_receipt_number, parse_text,
};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::Output,
};
use vidalia_client::ProofTarget;
use vidalia_types::{AccountId, CommodityId, SiteId};
use vidalia_workflows::{
    WorkflowError,
    import::{issue_entry, plan_import, plan_issue},
};

use crate::commands::{
    bulk_session::BulkSession,
    deals::deal::write_approval,
    files::{FormatArguments, describe_list, read_table},
    registry::SignerArguments,
};

#[derive(Debug, clap::Args)]
pub struct ImportArguments {
    /// CSV file with the columns receipt_number, holder, commodity, grade, quantity, unit,
    /// issue_date and, optionally, pledgee
    file: PathBuf,
    #[command(flatten)]
    signer: SignerArguments,
    /// Check every row against the registry and print the totals, but issue nothing
    #[arg(long)]
    dry_run: bool,
    /// Issue nothing unless the file has exactly this total, such as corn=25401.2kg; repeatable
    #[arg(long, value_name = "COMMODITY=AMOUNT")]
    expect_total: Vec<ExpectedTotal>,
    /// Publish this further column in the terms, for ever; repeatable
    #[arg(long, value_name = "NAME")]
    include_column: Vec<String>,
    /// Pounds in a bushel, such as oats=34; repeatable [default: those of the United States]
    #[arg(long, value_name = "COMMODITY=POUNDS")]
    bushel_weight: Vec<BushelWeight>,
    #[command(flatten)]
    format: FormatArguments,
    /// dmy, mdy or ymd; needed for a date with two readings, such as 02/10/2026
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
}

#[derive(Debug, clap::Args)]
pub struct IssueArguments {
    #[command(flatten)]
    signer: SignerArguments,
    /// The warehouse's own number; a site issues each number once
    #[arg(long, value_name = "TEXT", value_parser = parse_marked_number)]
    receipt_number: (String, bool),
    /// The first holder
    #[arg(long, value_name = "ACCOUNT")]
    holder: AccountId,
    /// Such as corn, wheat or soybeans
    #[arg(long, value_name = "NAME", value_parser = CommodityId::parse_name)]
    commodity: CommodityId,
    /// Such as "US No. 2"
    #[arg(long, value_name = "TEXT", value_parser = parse_text)]
    grade: String,
    /// A number and kg, t, lb, cwt, bu or "bu (34 lb)", such as 25401.2kg
    #[arg(long, value_name = "AMOUNT")]
    quantity: Amount,
    /// [default: today in UTC, or the date with which the number was issued before]
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_issue_date)]
    issue_date: Option<Date>,
    /// Issue the receipt in pledge to this account
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_pledgee)]
    pledgee: Option<AccountId>,
    /// A further field of the terms, such as moisture_percent=14.5; repeatable
    #[arg(long, value_name = "NAME=TEXT", value_parser = parse_field)]
    field: Vec<(String, String)>,
    /// Only write a deal to this file, for delegates that need several approvals
    #[arg(long, value_name = "FILE")]
    draft: Option<PathBuf>,
}

/// Returns the receipt number in `text`, and whether an apostrophe confirms it.
fn parse_marked_number(text: &str) -> Result<(String, bool), ValueError> {
    Ok((parse_receipt_number(text)?, has_text_marker(text)))
}

fn parse_field(text: &str) -> Result<(String, String), ValueError> {
    let (name, value) = text.split_once('=').unwrap_or((text, ""));
    Ok((parse_text(name)?, parse_text(value)?))
}

pub async fn import_book(arguments: ImportArguments, output: Output) -> CommandResult {
    let target = ProofTarget::get_current();
    let format = FileFormat {
        date_order: arguments.date_order,
        bushel_weights: arguments.bushel_weight,
        expected_totals: arguments.expect_total,
        ..arguments.format.into()
    };
    let book = read_table(&arguments.file, |bytes| {
        parse_book(bytes, &format, &arguments.include_column)
    })?;
    let session = BulkSession::open(&arguments.signer)?;
    let context = session.build_context();
    let import = plan_import(context, &book, &format, target).await?;
    let report = if arguments.dry_run {
        import.build_report()
    } else {
        (arguments
            .signer
            .proof_file
            .append_proofs_of(import.issue_rows()))
        .await?
    };
    let (json, status) = session.finish_run(&report, &report.problems, arguments.dry_run);
    let text = format_args!(
        "{} rows ({} pledged): {} issued before, {} new, {} issued now{}{}{}\ntotals of the well-formed rows:{}{}",
        report.row_count,
        report.pledged_count,
        report.existing_count,
        report.new_count,
        report.issued_count,
        if arguments.dry_run { " (dry run)" } else { "" },
        describe_list("ignored columns:", &report.ignored_columns),
        describe_list(
            "issued before and since cancelled, so not active: lines",
            &report.cancelled_lines
        ),
        report.totals,
        describe_list("weights used (see --bushel-weight):", &report.unit_weights),
    );
    output.print_result(&json, text);
    Ok(status)
}

impl IssueArguments {
    /// Without `issue_date`, the entry has a placeholder of the same length.
    fn build_entry(&self) -> Result<Entry, ValueError> {
        let entry = Entry {
            receipt_number: self.receipt_number.0.clone(),
            is_number_confirmed: self.receipt_number.1,
            holder: self.holder,
            pledgee: self.pledgee,
            commodity: self.commodity,
            grade: self.grade.clone(),
            mass: self.quantity.to_mass(self.commodity)?,
            unit: self.quantity.unit.resolve_bushel(None, self.commodity),
            issue_date: self.issue_date.unwrap_or_default(),
            further_fields: self.field.iter().cloned().collect(),
        };
        entry.build_issuance(SiteId(0), 0).map(|_| entry)
    }
}

pub async fn issue_receipt(arguments: IssueArguments, output: Output) -> CommandResult {
    let entry = (arguments.build_entry())
        .map_err(|error| UsageError(format!("cannot issue {}: {error}", arguments.quantity)))?;
    ensure!(
        entry.further_fields.len() == arguments.field.len(),
        UsageError("expected a different name in each --field".to_owned())
    );
    let mut totals = Totals::default();
    totals.add_mass(entry.commodity, entry.unit, entry.mass);
    let unit_weights = totals.list_unit_weights();
    let session = BulkSession::open(&arguments.signer)?;
    if let Some(path) = &arguments.draft {
        let context = session.build_context();
        let operation = plan_issue(context, entry, arguments.issue_date.is_none()).await?;
        return write_approval(context.client, (context.account, operation), path, output).await;
    }
    let result = issue_entry(
        session.build_context(),
        entry,
        arguments.issue_date.is_none(),
    )
    .await;
    drop(session);
    if matches!(result, Ok(_) | Err(WorkflowError::RefusedEntry(_))) {
        arguments.signer.proof_file.write_last_proof()?;
    }
    let report = result?;
    let verb = if report.issued_count == 0 {
        "was issued before"
    } else {
        "issued"
    };
    let weights = describe_list("weight used:", &unit_weights);
    output.print_result(
        &json!(report),
        format_args!("receipt {} {verb}{weights}", report.receipt),
    );
    Ok(ExitStatus::Success)
}
