//! `verify`.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use jiff::Timestamp;
use serde::de::IgnoredAny;
use serde_json::{json, value::RawValue};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::{Output, print_diagnostic},
};
use vidalia_client::get_unix_ms;
use vidalia_types::{
    AccountId, AccountProof, Acknowledgment, BlsPublicKey, Period, ReceiptId, RequestId, SiteId,
    SiteProof,
};
use vidalia_verify::{
    BatchProof, Expectation, Freshness, GroupKey, RequestProof, Verifier, VerifyError,
    check_receipt_accounts, parse_document, parse_large_document, verify_account_proof,
    verify_site_proof,
};

use super::{files::read_document, reports::*};

const SITE_WARNING: &str = "NOT A COLLATERAL CHECK: this proof does not show whether the site is \
    suspended; use `vidalia collateral`";

#[derive(Debug, clap::Args)]
pub struct VerifyArguments {
    /// A receipt, title, portfolio, batch, request, site or account proof, an acknowledgment, or a
    /// list of request or site proofs
    file: PathBuf,
    /// The registry's group key, obtained from a source that you trust
    #[arg(long, value_name = "HEX")]
    group_key: BlsPublicKey,
    /// Id of the receipt that the proof must be for
    #[arg(long, value_name = "ID")]
    receipt: Option<ReceiptId>,
    /// Id of the request that the proof must be for
    #[arg(long, value_name = "HEX")]
    request: Option<RequestId>,
    /// The account that the portfolio or account proof must be for
    #[arg(long, value_name = "ACCOUNT")]
    account: Option<AccountId>,
    /// Id of the site that the proof must be for
    #[arg(long, value_name = "ID")]
    site: Option<SiteId>,
    /// Require this holder
    #[arg(long, value_name = "ACCOUNT")]
    holder: Option<AccountId>,
    /// Require this pledgee. Only the file of `collateral` also shows that the site is not suspended
    #[arg(long, value_name = "ACCOUNT")]
    pledgee: Option<AccountId>,
    /// Check the receipt of a title proof as it was at this time, such as 2026-10-14T17:00:00-05:00
    #[arg(long, value_name = "RFC_3339_TIME")]
    at: Option<Timestamp>,
    /// Require this period, of any age, instead of a checkpoint of the last 30 seconds
    #[arg(long, value_name = "P")]
    period: Option<Period>,
}

type Check = fn(&VerifyArguments, &Verifier, &[u8]) -> Result<Report, VerifyError>;

/// A kind of document.
struct Kind {
    name: &'static str,
    /// A field that no later kind has, at the top level or in `leaf`.
    field: &'static str,
    /// The options that apply. The first is required, except for a list or a batch.
    options: &'static [&'static str],
    check: Check,
}

const KINDS: [Kind; 8] = [
    Kind {
        name: "title",
        field: "current",
        options: &["receipt", "holder", "pledgee", "period", "at"],
        check: check_title,
    },
    Kind {
        name: "portfolio",
        field: "counts",
        options: &["account", "period"],
        check: check_portfolio,
    },
    Kind {
        name: "batch",
        field: "pages",
        options: &["receipt", "holder", "pledgee", "period"],
        check: check_batch,
    },
    Kind {
        name: "request",
        field: "anchor",
        options: &["request"],
        check: check_request,
    },
    Kind {
        name: "acknowledgment",
        field: "result",
        options: &["request"],
        check: check_acknowledgment,
    },
    Kind {
        name: "site",
        field: "warehouse",
        options: &["site", "period"],
        check: check_site,
    },
    Kind {
        name: "account",
        field: "recovery_key",
        options: &["account", "period"],
        check: check_account,
    },
    Kind {
        name: "receipt",
        field: "receipt",
        options: &["receipt", "holder", "pledgee", "period"],
        check: check_receipt,
    },
];

fn build_malformed_error(cause: impl ToString) -> VerifyError {
    VerifyError::Malformed(cause.to_string())
}

fn detect_kind(document: &[u8]) -> Result<&'static Kind, VerifyError> {
    let fields: BTreeMap<String, &RawValue> =
        serde_json::from_slice(document).map_err(build_malformed_error)?;
    let leaf_fields: BTreeMap<String, IgnoredAny> = (fields.get("leaf"))
        .and_then(|leaf| serde_json::from_str(leaf.get()).ok())
        .unwrap_or_default();
    (KINDS.iter())
        .find(|kind| fields.contains_key(kind.field) || leaf_fields.contains_key(kind.field))
        .ok_or_else(|| build_malformed_error("expected a proof or an acknowledgment"))
}

impl VerifyArguments {
    /// Refuses an option that the check of `kind` would ignore, and a missing subject.
    fn check_options(&self, kind: &Kind, is_list: bool) -> Result<(), UsageError> {
        let name = kind.name;
        let options = [
            ("receipt", self.receipt.is_some()),
            ("request", self.request.is_some()),
            ("account", self.account.is_some()),
            ("site", self.site.is_some()),
            ("holder", self.holder.is_some()),
            ("pledgee", self.pledgee.is_some()),
            ("at", self.at.is_some()),
            ("period", self.period.is_some()),
        ];
        for (option, is_given) in options {
            if is_given && !kind.options.contains(&option) {
                let options = kind.options.join(", --");
                return Err(UsageError(format!(
                    "--{option} does not apply to this {name} proof, which takes --{options}"
                )));
            }
            if !is_given && option == kind.options[0] && !is_list && name != "batch" {
                return Err(UsageError(format!("this {name} proof requires --{option}")));
            }
        }
        Ok(())
    }

    fn get_freshness(&self) -> Freshness {
        let now_ms = get_unix_ms();
        self.period
            .map_or(Freshness::Current { now_ms }, Freshness::Period)
    }

    fn build_expectation(&self) -> Expectation {
        Expectation {
            receipt: self.receipt.expect("check_options requires --receipt"),
            holder: self.holder,
            pledgee: self.pledgee,
            freshness: self.get_freshness(),
        }
    }

    fn get_account(&self) -> AccountId {
        self.account.expect("check_options requires --account")
    }
}

fn check_receipt(
    arguments: &VerifyArguments,
    verifier: &Verifier,
    bytes: &[u8],
) -> Result<Report, VerifyError> {
    let proof = parse_document(bytes)?;
    verifier.verify_receipt_proof(&proof, &arguments.build_expectation())?;
    Ok(build_receipt_report(&proof))
}

fn check_title(
    arguments: &VerifyArguments,
    verifier: &Verifier,
    bytes: &[u8],
) -> Result<Report, VerifyError> {
    let (proof, expectation) = (parse_large_document(bytes)?, arguments.build_expectation());
    let Some(time) = arguments.at else {
        let title = verifier.verify_title_proof(proof, &expectation)?;
        return Ok(build_title_report(&title));
    };
    let time_ms = time.as_millisecond().max(0) as u64;
    let (title, receipt) = verifier.verify_title_at(proof, &expectation, time_ms)?;
    Ok(build_past_receipt_report(&title, &receipt, time_ms))
}

fn check_portfolio(
    arguments: &VerifyArguments,
    verifier: &Verifier,
    bytes: &[u8],
) -> Result<Report, VerifyError> {
    let proof = parse_large_document(bytes)?;
    verifier.verify_portfolio_proof(&proof, arguments.get_account(), arguments.get_freshness())?;
    Ok(build_portfolio_report(&proof))
}

/// Applies `--holder` and `--pledgee` to `--receipt`, or else to every receipt.
fn check_batch(
    arguments: &VerifyArguments,
    verifier: &Verifier,
    bytes: &[u8],
) -> Result<Report, VerifyError> {
    let proof: BatchProof = parse_large_document(bytes)?;
    let ids = proof.iterate_holdings().map(|holding| holding.receipt.id);
    let ids = Vec::from_iter(ids.chain(arguments.receipt));
    verifier.verify_batch_proof(&proof, &ids, arguments.get_freshness())?;
    if ids.is_empty() {
        return Err(VerifyError::Incomplete(
            "expected at least one receipt".to_owned(),
        ));
    }
    for holding in proof.iterate_holdings() {
        if arguments.receipt.is_none_or(|id| id == holding.receipt.id) {
            check_receipt_accounts(holding.receipt, arguments.holder, None)?;
            (arguments.pledgee).map_or(Ok(()), |pledgee| holding.check_collateral(pledgee))?;
        }
    }
    Ok(build_batch_report(&proof, arguments.pledgee))
}

fn check_request(
    arguments: &VerifyArguments,
    verifier: &Verifier,
    bytes: &[u8],
) -> Result<Report, VerifyError> {
    let proof: RequestProof = parse_large_document(bytes)?;
    let id = arguments.request.unwrap_or(proof.request.result.request_id);
    verifier.verify_request_proof(&proof, &id)?;
    Ok(build_request_report(&proof.request))
}

fn check_acknowledgment(
    arguments: &VerifyArguments,
    verifier: &Verifier,
    bytes: &[u8],
) -> Result<Report, VerifyError> {
    let acknowledgment: Acknowledgment = parse_document(bytes)?;
    let id = arguments
        .request
        .unwrap_or(acknowledgment.result.request_id);
    verifier.verify_acknowledgment(&acknowledgment, &id)?;
    Ok(build_result_report(
        &acknowledgment.result,
        &acknowledgment.block.record,
    ))
}

fn check_site(
    arguments: &VerifyArguments,
    verifier: &Verifier,
    bytes: &[u8],
) -> Result<Report, VerifyError> {
    let proof: SiteProof = parse_document(bytes)?;
    let id = arguments.site.unwrap_or(proof.leaf.id);
    verify_site_proof(
        verifier.get_group_key(),
        &proof,
        id,
        arguments.get_freshness(),
    )?;
    Ok(build_site_report(&proof.leaf).with_checkpoint(&proof.checkpoint))
}

fn check_account(
    arguments: &VerifyArguments,
    verifier: &Verifier,
    bytes: &[u8],
) -> Result<Report, VerifyError> {
    let proof: AccountProof = parse_document(bytes)?;
    verify_account_proof(
        verifier.get_group_key(),
        &proof,
        arguments.get_account(),
        arguments.get_freshness(),
    )?;
    Ok(build_account_report(&proof.leaf).with_checkpoint(&proof.checkpoint))
}

fn check_document(
    arguments: &VerifyArguments,
    verifier: &Verifier,
    document: &[u8],
    is_in_list: bool,
) -> anyhow::Result<Report> {
    let kind = detect_kind(document)?;
    if is_in_list && !["request", "site"].contains(&kind.name) {
        return Err(build_malformed_error("expected a list of request or site proofs").into());
    }
    arguments.check_options(kind, is_in_list)?;
    let mut report = (kind.check)(arguments, verifier, document)?;
    report.json["kind"] = kind.name.into();
    if arguments.pledgee.is_some() {
        let has_site = kind.name == "batch";
        report.json["collateral_verified"] = has_site.into();
        if !has_site {
            report.json["warning"] = SITE_WARNING.into();
            report.text = format!("{SITE_WARNING}\n{}", report.text);
        }
    }
    Ok(report)
}

/// Checks that the verified `proofs` are those of all sites at one checkpoint, by ascending id.
fn check_site_list(proofs: Vec<SiteProof>) -> Result<(), VerifyError> {
    let (period, site_count) = (proofs[0].checkpoint.period, proofs[0].state.sites.size);
    let ids = proofs.iter().map(|proof| u64::from(proof.leaf.id.0));
    if !ids.eq(0..site_count) {
        return Err(VerifyError::Incomplete(format!(
            "expected each of the {site_count} sites once, by ascending id; --site verifies one"
        )));
    }
    (proofs.iter())
        .try_for_each(|proof| Freshness::Period(period).check_period(proof.checkpoint.period))
}

/// Checks that the verified `proofs` are of distinct requests.
fn check_request_list(proofs: Vec<RequestProof>) -> Result<(), VerifyError> {
    let mut seen_ids = BTreeSet::new();
    let mut ids = proofs.iter().map(|proof| proof.request.result.request_id);
    ids.find(|id| !seen_ids.insert(*id)).map_or(Ok(()), |id| {
        Err(build_malformed_error(format!(
            "the list repeats request {id}"
        )))
    })
}

/// Verifies the file. Of a list, it verifies the proof of `--request` or `--site`, or else all.
fn check_file(arguments: &VerifyArguments, verifier: &Verifier) -> anyhow::Result<Report> {
    let bytes = read_document(&arguments.file)?;
    let document: &RawValue = serde_json::from_slice(&bytes).map_err(build_malformed_error)?;
    let Ok(list) = serde_json::from_str::<Vec<&RawValue>>(document.get()) else {
        return check_document(arguments, verifier, &bytes, false);
    };
    let results = list
        .iter()
        .map(|document| check_document(arguments, verifier, document.get().as_bytes(), true));
    if arguments.request.is_some() || arguments.site.is_some() || list.is_empty() {
        let empty = build_malformed_error("expected at least one proof");
        return results.fold(Err(empty.into()), Result::or);
    }
    let reports = results.collect::<anyhow::Result<Vec<_>>>()?;
    match detect_kind(list[0].get().as_bytes())?.name {
        "site" => check_site_list(parse_large_document(&bytes)?)?,
        _ => check_request_list(parse_large_document(&bytes)?)?,
    }
    let (proofs, texts): (Vec<_>, Vec<_>) = reports
        .into_iter()
        .map(|report| (report.json, report.text))
        .unzip();
    Ok(Report {
        json: json!({"kind": "list", "proofs": proofs}),
        text: texts.join("\n"),
    })
}

pub fn verify_file(arguments: &VerifyArguments, output: Output) -> CommandResult {
    let key =
        GroupKey::parse(&arguments.group_key).map_err(|error| UsageError(error.to_string()))?;
    let error: VerifyError = match check_file(arguments, &Verifier::new(key)) {
        Ok(Report { mut json, text }) => {
            json["valid"] = true.into();
            if let (Output::Json, Some(warning)) = (output, json["warning"].as_str()) {
                print_diagnostic(warning);
            }
            output.print_result(&json, format_args!("valid\n{text}"));
            return Ok(ExitStatus::Success);
        }
        Err(error) => error.downcast()?,
    };
    // A parser error may quote the file, so control characters are replaced.
    let text = error.to_string().replace(char::is_control, "\u{fffd}");
    output.print_result(
        &json!({"valid": false, "code": error.get_code(), "error": error.to_string()}),
        format_args!("INVALID: {text}"),
    );
    Ok(ExitStatus::Rejected)
}
