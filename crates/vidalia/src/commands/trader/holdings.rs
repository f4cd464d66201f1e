//! `holdings`.

use serde_json::{Value, json};
use vidalia_book::parse_terms;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus},
    output::Output,
};
use vidalia_types::{
    AccountId, ReceiptProof, format_quantity,
    queries::{DEFAULT_PAGE_LENGTH, MAX_PAGE_RECEIPTS, PageQuery},
};

use crate::commands::registry::RegistryArguments;

#[derive(Debug, clap::Args)]
pub struct HoldingsArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// The holder or pledgee
    #[arg(long, value_name = "ACCOUNT")]
    account: AccountId,
    /// Continue at the cursor that the previous page printed
    #[arg(long)]
    cursor: Option<u64>,
    /// Most receipts on the page
    #[arg(long, value_name = "N", default_value_t = DEFAULT_PAGE_LENGTH as u16, value_parser = clap::value_parser!(u16).range(1..=MAX_PAGE_RECEIPTS as i64))]
    limit: u16,
}

fn format_row([id, commodity, quantity, holder, pledgee, number]: [&str; 6]) -> String {
    format!("{id:>9}  {commodity:<9} {quantity:>15}  {holder:<14} {pledgee:<14} {number}")
}

/// Returns the JSON and the table row of a proved receipt.
fn describe_receipt(ReceiptProof { receipt, terms, .. }: &ReceiptProof) -> (Value, String) {
    let fields = parse_terms(&terms.text.0).unwrap_or_default();
    let row = format_row([
        &receipt.id.to_string(),
        &receipt.commodity.get_name(),
        &format_quantity(receipt.quantity, receipt.unit),
        &receipt.holder.to_checksummed(),
        &receipt
            .pledgee
            .map_or("-".to_owned(), AccountId::to_checksummed),
        &fields
            .get("receipt_number")
            .map_or("-".to_owned(), |number| number.escape_debug().to_string()),
    ]);
    let mut json = json!(receipt);
    json["terms"] = json!(String::from_utf8_lossy(&terms.text.0));
    (json, row)
}

pub async fn show_holdings(arguments: HoldingsArguments, output: Output) -> CommandResult {
    let query = PageQuery {
        cursor: arguments.cursor,
        limit: Some(arguments.limit.into()),
    };
    let page = arguments
        .registry
        .create_client()?
        .fetch_holdings(arguments.account, query)
        .await?;
    let (receipts, mut lines): (Vec<_>, Vec<_>) = page.proofs.iter().map(describe_receipt).unzip();
    lines.insert(
        0,
        format_row([
            "receipt",
            "commodity",
            "quantity",
            "holder",
            "pledgee",
            "number",
        ]),
    );
    lines.extend(
        page.next_cursor
            .map(|cursor| format!("next page: --cursor {cursor}")),
    );
    let period = page.proofs.first().map(|proof| proof.checkpoint.period);
    output.print_result(
        &json!({"receipts": receipts, "period": period, "next_cursor": page.next_cursor}),
        lines.join("\n"),
    );
    Ok(ExitStatus::Success)
}
