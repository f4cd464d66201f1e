//! `holdings`.

use std::path::{Path, PathBuf};

use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UnavailableError, UsageError},
    output::Output,
};
use vidalia_client::{ProofTarget, ReadError, get_unix_ms};
use vidalia_types::{
    AccountId, Period,
    api::ErrorCode,
    queries::{DEFAULT_PAGE_LENGTH, MAX_PAGE_RECEIPTS},
};
use vidalia_workflows::{
    WorkflowError,
    document_reports::PortfolioReport,
    listings::{decode_cursor, encode_cursor},
    portfolio::SpooledPortfolio,
    reports::ListedReceipt,
};

use crate::commands::{
    documents::{
        files::{check_state_proof, write_compact_json},
        text::{Describe, format_table_header, print_portfolio},
    },
    registry::RegistryArguments,
};

#[derive(Debug, clap::Args)]
pub struct HoldingsArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// The holder or pledgee
    #[arg(long, value_name = "ACCOUNT")]
    account: AccountId,
    /// Continue at the cursor that the previous page printed, within a minute of the first page
    #[arg(long)]
    cursor: Option<u64>,
    /// Most receipts on the page
    #[arg(long, value_name = "N", default_value_t = DEFAULT_PAGE_LENGTH as u16, value_parser = clap::value_parser!(u16).range(1..=MAX_PAGE_RECEIPTS as i64))]
    limit: u16,
    /// List all receipts, and write the proof that the list is complete to this file
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cursor", "limit"])]
    output: Option<PathBuf>,
    /// Prove the portfolio at the end of this recent period [default: the current one]
    #[arg(long, value_name = "P", requires = "output")]
    period: Option<Period>,
}

async fn write_portfolio(
    arguments: &HoldingsArguments,
    path: &Path,
    output: Output,
) -> CommandResult {
    let client = arguments.registry.create_client()?;
    let target = arguments
        .period
        .map_or(ProofTarget::Current, ProofTarget::Period);
    let proof = match SpooledPortfolio::fetch_proof(&client, arguments.account, target).await {
        Err(WorkflowError::Read(ReadError::Refused(error)))
            if error.code == ErrorCode::PeriodExpired =>
        {
            let advice = "a portfolio must be downloaded within a minute of its checkpoint";
            return Err(UnavailableError(format!("{error}; {advice}")).into());
        }
        result => result?,
    };
    write_compact_json(path, &proof, &check_state_proof)?;
    let locks = (client.fetch_pledge_locks(proof.account, &proof.receipts.state)).await?;
    let report = PortfolioReport::new(&proof, &locks)?;
    print_portfolio(
        &report,
        &report,
        &format!("wrote {}", path.display()),
        output,
    );
    Ok(ExitStatus::Success)
}

pub async fn show_holdings(arguments: HoldingsArguments, output: Output) -> CommandResult {
    if let Some(path) = &arguments.output {
        return write_portfolio(&arguments, path, output).await;
    }
    let current = Period::from_timestamp(get_unix_ms());
    let cursor = (arguments.cursor.filter(|value| *value != 0))
        .map(|value| {
            decode_cursor(value, current).ok_or_else(|| {
                UsageError(format!("--cursor {value} is not one that a page printed"))
            })
        })
        .transpose()?;
    let client = arguments.registry.create_client()?;
    let page = match client
        .fetch_holdings(arguments.account, cursor, arguments.limit.into())
        .await
    {
        Err(ReadError::Refused(error)) if error.code == ErrorCode::PeriodExpired => {
            let advice = "all pages must be of one checkpoint, so start again without --cursor";
            return Err(UnavailableError(format!("{error}; {advice}")).into());
        }
        result => result?,
    };
    let next_cursor = page.next_cursor.map(encode_cursor);
    let suspended_sites = client.fetch_suspensions(page.period).await?.sites;
    let receipts = Vec::from_iter(page.proofs.iter().map(|proof| ListedReceipt {
        is_site_active: Some(!suspended_sites.contains(&proof.receipt.site)),
        ..ListedReceipt::new(&proof.receipt, &proof.terms)
    }));
    let mut lines = Vec::from_iter(receipts.iter().map(Describe::describe));
    lines.insert(0, format_table_header());
    lines.extend(next_cursor.map(|cursor| format!("next page: --cursor {cursor}")));
    output.print_result(
        &json!({"receipts": receipts, "period": page.period, "next_cursor": next_cursor}),
        lines.join("\n"),
    );
    Ok(ExitStatus::Success)
}
