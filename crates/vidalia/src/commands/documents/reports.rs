//! The content of verified proofs, for programs and for people.

use std::path::Path;

use jiff::Timestamp;
use serde_json::{Value, json};
use vidalia_book::parse_terms;
use vidalia_cli::output::{Output, get_variant_name};
use vidalia_client::get_unix_ms;
use vidalia_types::{
    Account, AccountId, BlockRecord, Checkpoint, Outcome, Period, Receipt, ReceiptProof,
    RequestResult, Site, Terms, format_quantity, queries::Change,
};
use vidalia_verify::{BatchProof, ExecutedRequest, Holding, PortfolioProof, Title};
use vidalia_workflows::reports::{BatchReport, ReceiptReport, SiteReport};

pub struct Report {
    pub json: Value,
    pub text: String,
}

impl Report {
    pub fn with_checkpoint(mut self, Checkpoint { period, root, .. }: &Checkpoint) -> Self {
        let (time, age_ms) = (
            format_time(period.get_end_ms()),
            get_unix_ms().saturating_sub(period.get_end_ms()),
        );
        (self.json["period"], self.json["root"]) = (json!(period), json!(root));
        self.text += &format!(
            "\nperiod    {period}, which ended {:.1} s ago, at {time}",
            age_ms as f64 / 1e3
        );
        self
    }

    /// Prints the report of a proof that was written to `path`, if that is set.
    pub fn print_after_write(&self, path: Option<&Path>, output: Output) {
        let heading = path.map(|path| format!("wrote {}\n", path.display()));
        output.print_result(&self.json, heading.unwrap_or_default() + &self.text);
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

pub fn describe_change(change: &Change) -> String {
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

fn build_record_report(receipt: &Receipt, terms: &Terms) -> Report {
    let Receipt {
        id,
        holder,
        version,
        site,
        ..
    } = receipt;
    let pledgee = receipt
        .pledgee
        .map_or("none".to_owned(), |account| format!("account {account}"));
    let text = format!(
        "receipt   {id} ({}, version {version})\nholder    account {holder}\npledgee   {pledgee}\n\
         quantity  {} of {} at site {site}",
        get_variant_name(&receipt.status),
        format_quantity(receipt.quantity, receipt.unit),
        receipt.commodity.get_name(),
    );
    let mut json = json!(ReceiptReport::new(receipt, terms));
    json["valid"] = true.into();
    Report { json, text }
}

pub fn build_receipt_report(proof: &ReceiptProof) -> Report {
    build_record_report(&proof.receipt, &proof.terms).with_checkpoint(&proof.checkpoint)
}

/// Adds the changes of `title` to the report of one of its records.
fn add_changes(title: &Title, heading: &str, Report { mut json, text }: Report) -> Report {
    let origin = title
        .proof
        .test_genesis
        .as_ref()
        .map_or("issue", |_| "genesis");
    (json["changes"], json["origin"]) = (json!(title.changes), json!(origin));
    let lines: String = title
        .changes
        .iter()
        .map(|change| describe_change(change) + "\n")
        .collect();
    Report {
        json,
        text: format!("all changes, proved from {origin} on:\n{lines}{heading}:\n{text}"),
    }
}

pub fn build_title_report(title: &Title) -> Report {
    add_changes(
        title,
        "at the checkpoint",
        build_receipt_report(&title.proof.current),
    )
}

/// Returns the report of `receipt`, the record of `title` at `time_ms`.
pub fn build_past_receipt_report(title: &Title, receipt: &Receipt, time_ms: u64) -> Report {
    let current = &title.proof.current;
    let mut report = build_record_report(receipt, &current.terms);
    (report.json["at_ms"], report.json["period"]) =
        (json!(time_ms), json!(current.checkpoint.period));
    add_changes(title, &format!("at {}", format_time(time_ms)), report)
}

pub fn build_result_report(result: &RequestResult, block: &BlockRecord) -> Report {
    let verdict = match result.outcome {
        Outcome::Committed => "committed".to_owned(),
        outcome => format!("REJECTED ({})", get_variant_name(&outcome)),
    };
    let mut json = json!(result);
    (json["height"], json["timestamp_ms"]) = (json!(block.height), json!(block.timestamp_ms));
    json["period"] = json!(Period::from_timestamp(block.timestamp_ms));
    let (id, time) = (result.request_id, format_time(block.timestamp_ms));
    Report {
        json,
        text: format!("request {id}\n{verdict} at height {}, {time}", block.height),
    }
}

pub fn build_request_report(request: &ExecutedRequest) -> Report {
    let (mut report, changes) = (
        build_result_report(&request.result, &request.block),
        request.list_changes(),
    );
    if changes.is_empty() {
        report.text += &format!("\n{}", json!(request.body));
    }
    report.text.extend(
        changes
            .iter()
            .map(|change| format!("\n{}", describe_change(change))),
    );
    (report.json["body"], report.json["changes"]) = (json!(request.body), json!(changes));
    report
}

pub fn build_account_report(account: &Account) -> Report {
    let recovery_key = account
        .recovery_key
        .map_or("none".to_owned(), |key| key.to_string());
    let text = format!(
        "account   {}\nkey       {}\nrecovery  {recovery_key}",
        account.id, account.key
    );
    Report {
        json: json!({"account": account}),
        text,
    }
}

pub fn build_site_report(site: &Site) -> Report {
    let report = SiteReport::new(site);
    let (json, totals) = (json!(report), report.totals);
    let suspension = if site.limits.is_active {
        ""
    } else {
        ", suspended"
    };
    let text = format!(
        "site {} {:?}: warehouse {}, {} receipts issued, capacity {} t{suspension}{totals}",
        site.id,
        site.name,
        site.warehouse.to_checksummed(),
        site.next_serial,
        site.limits.capacity_tonnes
    );
    Report { json, text }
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

pub fn format_table_row(receipt: &Receipt, terms: &Terms) -> String {
    let fields = parse_terms(&terms.text.0).unwrap_or_default();
    format_row([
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
    ])
}

/// Returns the table of the receipts, and the totals of those that are collateral for `pledgee`.
pub fn build_batch_report(proof: &BatchProof, pledgee: Option<AccountId>) -> Report {
    let (report, mut text) = (BatchReport::new(proof, pledgee), format_table_header());
    for Holding {
        receipt,
        terms,
        site,
    } in proof.iterate_holdings()
    {
        text.extend(["\n", &format_table_row(receipt, terms)]);
        text.extend((!site.limits.is_active).then(|| format!("  SITE {} SUSPENDED", site.id)));
    }
    if let Some((pledgee, collateral)) = pledgee.zip(report.collateral.as_ref()) {
        text += &format!(
            "\ncollateral of {}: {} receipts{}",
            pledgee.to_checksummed(),
            collateral.receipt_count,
            collateral.totals
        );
    }
    let json = json!(report);
    Report { json, text }.with_checkpoint(&proof.checkpoint)
}

pub fn build_portfolio_report(proof: &PortfolioProof) -> Report {
    let (mut report, cursor) = (
        build_batch_report(&proof.receipts, Some(proof.account)),
        proof.get_feed_cursor(),
    );
    (report.json["account"], report.json["feed_cursor"]) = (json!(proof.account), json!(cursor));
    report.text += &format!(
        "\nThe list is proved complete. Later changes: --account {} --cursor {cursor} --cursor-period {}",
        proof.account, proof.receipts.checkpoint.period
    );
    report
}
