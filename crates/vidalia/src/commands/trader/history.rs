//! `title`, `changes` and `request`.

use std::path::PathBuf;

use serde::Serialize;
use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::{Output, get_variant_name, print_diagnostic},
};
use vidalia_client::{ProofTarget, ReadError, RequestLookup};
use vidalia_types::{
    AccountId, Height, Outcome, Period, ReceiptId, RequestId,
    api::ErrorCode,
    queries::{ChangeFilter, DEFAULT_PAGE_LENGTH},
};
use vidalia_workflows::{
    document_reports::{RequestReport, TitleReport},
    listings::{FeedStart, add_feed_cursors, fetch_changes},
    requests::{RequestEvidence, prove_request},
};

use crate::commands::{
    documents::{
        files::{check_state_proof, write_compact_json},
        prove::save_site_proof,
        text::{Describe, describe_changes, format_time},
    },
    registry::RegistryArguments,
    request_proof_file::save_request_proof,
    writes::report_acknowledgment,
};

#[derive(Debug, clap::Args)]
pub struct TitleArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Id of the receipt
    #[arg(long, value_name = "ID")]
    receipt: ReceiptId,
    /// Write the title proof to this file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct ChangesArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Continue at the cursor that the previous call printed [default: the first block]
    #[arg(long)]
    cursor: Option<u64>,
    /// The period that was printed with the cursor, by which operators recognize one of lost blocks
    #[arg(
        long,
        value_name = "PERIOD",
        requires = "cursor",
        conflicts_with = "from_height"
    )]
    cursor_period: Option<Period>,
    /// Start at this block
    #[arg(long, value_name = "HEIGHT", conflicts_with = "cursor")]
    from_height: Option<Height>,
    /// Only changes that name this account, and every enforcement
    #[arg(long, value_name = "ACCOUNT")]
    account: Option<AccountId>,
    /// Also the releases by these pledgees, which do not name the holder
    #[arg(long, value_name = "ACCOUNT", num_args = 1.., requires = "account")]
    released_by: Vec<AccountId>,
    /// Most changes to print
    #[arg(long, value_name = "N", default_value_t = DEFAULT_PAGE_LENGTH as u32, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
}

#[derive(Debug, clap::Args)]
pub struct RequestArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Id of the request, as a write printed it
    #[arg(long, value_name = "HEX")]
    id: RequestId,
    /// The request's expiry, with which the answer can be that it never executed
    #[arg(long, value_name = "MS")]
    expires_at_ms: Option<u64>,
    /// Write a proof of the content and the outcome of the request to this file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(Serialize)]
struct TitleOutput<'a> {
    #[serde(flatten)]
    title: TitleReport<'a>,
    has_feed_cursors: bool,
}

impl Describe for TitleOutput<'_> {
    fn describe(&self) -> String {
        self.title.describe()
    }
}

pub async fn show_title(arguments: TitleArguments, output: Output) -> CommandResult {
    let client = arguments.registry.create_client()?;
    let mut title = client
        .fetch_title(arguments.receipt, ProofTarget::Current)
        .await?;
    if let Some(path) = &arguments.output {
        write_compact_json(path, &title.proof, &check_state_proof)?;
        save_site_proof(&client, &title.proof.current, path).await;
    }
    // The text has no cursors, and only a deal or a derived request has further signers.
    let needs_feed = output == Output::Json
        || (title.changes.iter()).any(|change| change.deal.is_some() || change.key.is_none());
    let has_feed_cursors = needs_feed && add_feed_cursors(&client, &mut title).await;
    let report = TitleOutput {
        title: TitleReport::new(&title),
        has_feed_cursors,
    };
    report.print_after_write(arguments.output.as_deref(), output);
    Ok(ExitStatus::Success)
}

pub async fn show_changes(arguments: ChangesArguments, output: Output) -> CommandResult {
    let (client, filter) = (
        arguments.registry.create_client()?,
        ChangeFilter {
            account: arguments.account,
            released_by: arguments.released_by,
        },
    );
    let start = match (arguments.cursor, arguments.from_height) {
        (Some(cursor), _) => FeedStart::Cursor(cursor, arguments.cursor_period),
        (None, Some(height)) => FeedStart::Height(height),
        (None, None) => FeedStart::FirstBlock,
    };
    let feed = fetch_changes(&client, start, filter, arguments.limit as usize).await?;
    let (page, period) = (&feed.page, feed.cursor_period);
    let mut lines = Vec::from_iter(describe_changes(&page.changes));
    let mut continuation = format!(
        "{}: --cursor {}",
        if page.has_more {
            "more now"
        } else {
            "more later"
        },
        page.next_cursor
    );
    continuation.extend(period.map(|period| format!(" --cursor-period {period}")));
    lines.push(continuation);
    output.print_result(&json!(feed), lines.join("\n"));
    Ok(ExitStatus::Success)
}

fn get_exit_status(outcome: Outcome) -> ExitStatus {
    match outcome {
        Outcome::Committed => ExitStatus::Success,
        _ => ExitStatus::Rejected,
    }
}

pub async fn show_request(arguments: RequestArguments, output: Output) -> CommandResult {
    let client = arguments.registry.create_client()?;
    let (id, expires_at_ms) = (arguments.id, arguments.expires_at_ms);
    let Some(path) = &arguments.output else {
        let lookup = client.find_request(&id, expires_at_ms).await?;
        return Ok(report_lookup(id, lookup, output));
    };
    let (lookup, error) = match prove_request(&client, &id, expires_at_ms).await? {
        RequestEvidence::Proved(proof) => {
            save_request_proof(path, (*proof).clone())?;
            RequestReport::new(&proof.request).print_after_write(Some(path), output);
            return Ok(get_exit_status(proof.request.result.outcome));
        }
        RequestEvidence::NotExecuted(lookup) => return Ok(report_lookup(id, lookup, output)),
        RequestEvidence::Unproved { lookup, cause } => (lookup, cause),
    };
    report_lookup(id, lookup, output);
    print_diagnostic(format_args!(
        "error: the request executed, but its proof was not saved: {error}{}",
        match &error {
            ReadError::Refused(refusal) if refusal.code == ErrorCode::NotFound =>
                "; run the command again",
            _ => "",
        }
    ));
    Ok(ExitStatus::Unavailable)
}

/// Prints `lookup` of request `id`, and returns the exit status for it.
fn report_lookup(id: RequestId, lookup: RequestLookup, output: Output) -> ExitStatus {
    let (mut json, text, status) = match lookup {
        RequestLookup::Acknowledged(acknowledgment) => {
            return report_acknowledgment(&acknowledgment, output);
        }
        RequestLookup::Executed(result) => {
            let mut text = format!(
                "{} at height {}, {}",
                get_variant_name(&result.outcome),
                result.height,
                format_time(result.timestamp_ms)
            );
            text.extend(
                result
                    .first_receipt
                    .map(|id| format!("; first new receipt {id}")),
            );
            text.extend(
                result
                    .first_account
                    .map(|id| format!("; first new account {}", id.to_checksummed())),
            );
            (json!(result), text, get_exit_status(result.outcome))
        }
        RequestLookup::Expired => (
            json!({"outcome": "expired"}),
            "expired without an outcome; it can never apply".to_owned(),
            ExitStatus::Rejected,
        ),
        RequestLookup::NotFound => {
            let text = "unknown: the kept history has no result. It shows an expiry only with --expires-at-ms, after that time, and if no block of its lifetime is pruned";
            (
                json!({"outcome": "unknown"}),
                text.to_owned(),
                ExitStatus::Unavailable,
            )
        }
    };
    json["request_id"] = json!(id);
    output.print_result(
        &json,
        format_args!("{text}\nnot proved, but stated by more operators than can be faulty"),
    );
    status
}
