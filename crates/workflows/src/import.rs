//! Issues a book, or one receipt by the same rules.

use jiff::tz::Offset;
use serde::Serialize;
use vidalia_book::{Book, Entry, FileFormat, Row, Totals, UnitWeight};
use vidalia_client::ProofTarget;
use vidalia_types::{Operation, ReceiptId};

use crate::{
    Context, ProblemReport, WorkflowError,
    issuer::{Issuer, Plan},
    problems::Problems,
};

/// The result of an import. `docs/clerk.md` describes its JSON form.
#[derive(Debug, Serialize)]
pub struct ImportReport {
    pub row_count: usize,
    pub pledged_count: usize,
    /// Rows that were issued before this import.
    pub existing_count: usize,
    /// Rows that were not.
    pub new_count: usize,
    /// Receipts that this import issued.
    pub issued_count: usize,
    /// The sums of the well-formed rows.
    pub totals: Totals,
    pub unit_weights: Vec<UnitWeight>,
    /// Existing rows that are cancelled, whole or in all their parts.
    pub cancelled_lines: Vec<usize>,
    pub ignored_columns: Vec<String>,
    #[serde(flatten)]
    pub problems: ProblemReport,
}

/// A book that has been compared with the registry.
pub struct Import<'a> {
    issuer: Issuer<'a>,
    rows: &'a [Row<Entry>],
    plan: Plan<'a>,
    report: ImportReport,
}

/// Compares `book`, which was read with `format`, with its expected totals and with the signer's site
/// at `target`.
pub async fn plan_import<'a>(
    context: Context<'a>,
    book: &'a Book,
    format: &FileFormat,
    target: ProofTarget,
) -> Result<Import<'a>, WorkflowError> {
    let (mut totals, mut pledged_count) = (Totals::default(), 0);
    for Row { value: entry, .. } in &book.rows {
        totals.add_mass(entry.commodity, entry.unit, entry.mass);
        pledged_count += usize::from(entry.pledgee.is_some());
    }
    let issuer = Issuer::open(context, target).await?;
    let mut plan = issuer.plan_rows(&book.rows).await?;
    plan.problems.rows.extend_from_slice(&book.errors);
    plan.problems.file.extend(
        (format.expected_totals.iter())
            .filter_map(|expected| totals.check_total(expected, format).err()),
    );
    let report = ImportReport {
        row_count: book.row_count,
        pledged_count,
        existing_count: plan.existing_rows.len(),
        new_count: plan.new_rows.len(),
        issued_count: 0,
        unit_weights: totals.list_unit_weights(),
        totals,
        cancelled_lines: issuer.find_cancelled_lines(&plan).await?,
        ignored_columns: book.ignored_columns.clone(),
        problems: ProblemReport::default(),
    };
    Ok(Import {
        issuer,
        rows: &book.rows,
        plan,
        report,
    })
}

impl Import<'_> {
    /// Ends the import without issuing anything.
    pub fn build_report(self) -> ImportReport {
        ImportReport {
            problems: self.plan.problems.build_report(),
            ..self.report
        }
    }

    /// Issues the new rows, unless the book has a problem.
    pub async fn issue_rows(mut self) -> Result<ImportReport, WorkflowError> {
        let problems = self.issuer.issue_rows(self.rows, self.plan).await?;
        Ok(ImportReport {
            issued_count: self.issuer.issued_count,
            problems: problems.build_report(),
            ..self.report
        })
    }
}

#[derive(Debug, Serialize)]
pub struct IssueReport {
    pub receipt: ReceiptId,
    /// 0 if the receipt was issued before, and otherwise 1.
    pub issued_count: usize,
}

/// Issues `entry`, unless its number is issued. With `has_default_date`, today in UTC by the
/// registry's clock replaces its `issue_date`, and any date of an issued receipt matches.
pub async fn issue_entry(
    context: Context<'_>,
    entry: Entry,
    has_default_date: bool,
) -> Result<IssueReport, WorkflowError> {
    let number = &entry.receipt_number;
    if let Some(issuer) = Issuer::try_open_without_wait(context, number).await? {
        match issue_with(issuer, entry.clone(), has_default_date).await {
            // A current checkpoint shows whether the problem remains, and explains it.
            Err(WorkflowError::RefusedEntry(_)) => {}
            result => return result,
        }
    }
    let issuer = Issuer::open_for_number(context, number).await?;
    issue_with(issuer, entry, has_default_date).await
}

async fn issue_with(
    mut issuer: Issuer<'_>,
    mut entry: Entry,
    has_default_date: bool,
) -> Result<IssueReport, WorkflowError> {
    issuer.has_default_date = has_default_date;
    if has_default_date {
        entry.issue_date = issuer.get_current_date(Offset::UTC)?;
    }
    let receipt_number = entry.receipt_number.clone();
    let rows = [Row {
        line: 0,
        value: entry,
    }];
    let plan = issuer.plan_rows(&rows).await?;
    if !issuer.find_cancelled_lines(&plan).await?.is_empty() {
        return Err(WorkflowError::CancelledNumber(receipt_number));
    }
    let problems = issuer.issue_rows(&rows, plan).await?;
    check_problems(problems)?;
    Ok(IssueReport {
        receipt: (issuer.find_receipt(&receipt_number)).expect("a plan without problems is issued"),
        issued_count: issuer.issued_count,
    })
}

fn check_problems(problems: Problems) -> Result<(), WorkflowError> {
    if problems.is_empty() {
        return Ok(());
    }
    let row_messages = (problems.rows.iter())
        .map(|error| format!("{} {:?}: {}", error.column, error.value, error.message));
    Err(WorkflowError::RefusedEntry(
        row_messages.chain(problems.file).collect(),
    ))
}

/// Returns the operation that `issue_entry` would sign now. Its serial makes it fail after any other
/// issue of the site, so it never repeats a number.
pub async fn plan_issue(
    context: Context<'_>,
    mut entry: Entry,
    has_default_date: bool,
) -> Result<Operation, WorkflowError> {
    let mut issuer = Issuer::open_for_number(context, &entry.receipt_number).await?;
    issuer.has_default_date = has_default_date;
    if has_default_date {
        entry.issue_date = issuer.get_current_date(Offset::UTC)?;
    }
    let rows = [Row {
        line: 0,
        value: entry,
    }];
    let Plan {
        existing_rows,
        mut problems,
        ..
    } = issuer.plan_deal_rows(&rows).await?;
    (problems.file).extend(
        existing_rows
            .iter()
            .map(|(_, id)| format!("receipt {id} was issued with this number")),
    );
    check_problems(problems)?;
    Ok(Operation::Issue(
        issuer.build_next_issuance(&rows[0].value)?.into(),
    ))
}
