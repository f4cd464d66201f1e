//! `title`, `changes` and `request`.

use jiff::Timestamp;
use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::{Output, get_variant_name},
};
use vidalia_client::{ProofTarget, RequestLookup, TitleOrigin};
use vidalia_types::{
    AccountId, Height, Outcome, ReceiptId, RequestId,
    queries::{Change, ChangeFilter, DEFAULT_PAGE_LENGTH, PageQuery, get_first_cursor},
};

use crate::commands::{
    proofs::describe_proof, registry::RegistryArguments, writes::report_acknowledgment,
};

/// Most pages that one `changes` reads, so that a filter with few matches still returns.
const MAX_PAGE_COUNT: usize = 100;

#[derive(Debug, clap::Args)]
pub struct TitleArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Id of the receipt
    #[arg(long, value_name = "ID")]
    receipt: ReceiptId,
}

#[derive(Debug, clap::Args)]
pub struct ChangesArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Continue at the cursor that the previous call printed [default: the first block]
    #[arg(long)]
    cursor: Option<u64>,
    /// Start at this block
    #[arg(long, value_name = "HEIGHT", conflicts_with = "cursor")]
    from_height: Option<Height>,
    /// Only changes that name this account, and every enforcement
    #[arg(long, value_name = "ACCOUNT")]
    account: Option<AccountId>,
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
}

fn format_time(timestamp_ms: u64) -> String {
    let timestamp = i64::try_from(timestamp_ms)
        .ok()
        .and_then(|ms| Timestamp::from_millisecond(ms).ok());
    timestamp.map_or_else(
        || timestamp_ms.to_string(),
        |timestamp| format!("{timestamp:.3}"),
    )
}

fn describe_change(change: &Change) -> String {
    let mut line = format!(
        "{}  {:<12}",
        format_time(change.timestamp_ms),
        get_variant_name(&change.kind)
    );
    line.extend(change.receipt.map(|id| format!(" receipt {id}")));
    for (role, account) in [
        ("by", Some(change.signer)),
        ("to", change.holder),
        ("pledgee", change.pledgee),
        ("account", change.account),
    ] {
        line.extend(account.map(|account| format!(" {role} {}", account.to_checksummed())));
    }
    if let [first, .., last] = change.parts[..] {
        line += &format!(" into receipts {first} to {last}");
    }
    line
}

pub async fn show_title(arguments: TitleArguments, output: Output) -> CommandResult {
    let chain = arguments
        .registry
        .create_client()?
        .fetch_chain_of_title(arguments.receipt)
        .await?;
    let origin = match chain.origin {
        TitleOrigin::Issue => "since its issue",
        TitleOrigin::Genesis => "since genesis",
    };
    let lines: String = chain
        .changes
        .iter()
        .map(|change| format!("{}\n", describe_change(change)))
        .collect();
    let json = json!({"changes": chain.changes, "origin": chain.origin, "receipt": chain.proof.receipt, "period": chain.proof.checkpoint.period});
    let text = format_args!(
        "changes as more operators list them than can be faulty, {origin}:\n{lines}proved now:\n{}",
        describe_proof(&chain.proof)
    );
    output.print_result(&json, text);
    Ok(ExitStatus::Success)
}

pub async fn show_changes(arguments: ChangesArguments, output: Output) -> CommandResult {
    let (client, filter) = (
        arguments.registry.create_client()?,
        ChangeFilter {
            account: arguments.account,
        },
    );
    let limit = arguments.limit as usize;
    let cursor = arguments
        .cursor
        .or(arguments.from_height.map(get_first_cursor));
    let last_height = client.fetch_height(ProofTarget::Current).await?;
    let query = PageQuery {
        cursor,
        limit: Some(limit),
    };
    let mut page = client.fetch_changes(query, filter, last_height).await?;
    for _ in 1..MAX_PAGE_COUNT {
        if !page.has_more || page.changes.len() >= limit {
            break;
        }
        let query = PageQuery {
            cursor: Some(page.next_cursor),
            limit: Some(limit - page.changes.len()),
        };
        let mut next_page = client.fetch_changes(query, filter, last_height).await?;
        page.changes.append(&mut next_page.changes);
        (page.next_cursor, page.has_more) = (next_page.next_cursor, next_page.has_more);
    }
    let mut lines = Vec::from_iter(page.changes.iter().map(describe_change));
    lines.push(format!(
        "{}: --cursor {}",
        if page.has_more {
            "more now"
        } else {
            "more later"
        },
        page.next_cursor
    ));
    output.print_result(&page, lines.join("\n"));
    Ok(ExitStatus::Success)
}

pub async fn show_request(arguments: RequestArguments, output: Output) -> CommandResult {
    let client = arguments.registry.create_client()?;
    let (mut json, text, status) = match client
        .find_request(&arguments.id, arguments.expires_at_ms)
        .await?
    {
        RequestLookup::Acknowledged(acknowledgment) => {
            return Ok(report_acknowledgment(&acknowledgment, output));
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
            let status = if result.outcome == Outcome::Committed {
                ExitStatus::Success
            } else {
                ExitStatus::Rejected
            };
            (json!(result), text, status)
        }
        RequestLookup::Expired => (
            json!({"outcome": "expired"}),
            "expired without an outcome; it can never apply".to_owned(),
            ExitStatus::Rejected,
        ),
        RequestLookup::NotFound => {
            let text = "unknown: the kept history has no result. With --expires-at-ms, a later call shows whether it expired";
            (
                json!({"outcome": "unknown"}),
                text.to_owned(),
                ExitStatus::Unavailable,
            )
        }
    };
    json["request_id"] = json!(arguments.id);
    output.print_result(
        &json,
        format_args!("{text}\nnot proved, but stated by more operators than can be faulty"),
    );
    Ok(status)
}
