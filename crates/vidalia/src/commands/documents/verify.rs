//! `verify`.

use std::{fs::File, path::PathBuf};

use jiff::Timestamp;
use serde::Serialize;
use serde_json::json;
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::{Output, print_diagnostic},
};
use vidalia_client::get_unix_ms;
use vidalia_system::files::FileError;
use vidalia_types::{AccountId, BlsPublicKey, Height, Nonce, Period, ReceiptId, RequestId, SiteId};
use vidalia_verify::{GroupKey, Verifier};
use vidalia_workflows::{
    claim::Claim,
    document_reports::{DocumentContent, DocumentReport},
    verification::{DocumentError, verify_document},
};

use super::{
    files::read_site_proof,
    text::{Describe, print_portfolio},
};

#[derive(Debug, clap::Args)]
pub struct VerifyArguments {
    /// A receipt, title, portfolio, batch, block, request, site or account proof, an
    /// acknowledgment, or a list of request, site or block proofs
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
    /// Require this pledgee, and without --at that the site is not suspended. A receipt or title
    /// proof needs the file FILE.site that was saved beside it
    #[arg(long, value_name = "ACCOUNT")]
    pledgee: Option<AccountId>,
    /// Require that --holder can sell: no pledge, no lock and no suspension of the site. It needs
    /// FILE.site like --pledgee
    #[arg(long, requires = "holder", conflicts_with = "pledgee")]
    unencumbered: bool,
    /// Check the receipt of a title proof as it was at this time, such as 2026-10-14T17:00:00-05:00
    #[arg(long, value_name = "RFC_3339_TIME")]
    at: Option<Timestamp>,
    /// Require this period, of any age, instead of a checkpoint of the last 30 seconds
    #[arg(long, value_name = "P")]
    period: Option<Period>,
    /// Require a block proof that depends on this nonce, and so is newer than its creation
    #[arg(long, value_name = "HEX")]
    nonce: Option<Nonce>,
    /// Require a block proof of this block, of any age
    #[arg(long, value_name = "H", conflicts_with = "nonce")]
    height: Option<Height>,
}

impl VerifyArguments {
    fn build_claim(&self) -> Claim {
        Claim {
            receipt: self.receipt,
            request: self.request,
            account: self.account,
            site: self.site,
            holder: self.holder,
            pledgee: self.pledgee,
            is_unencumbered: self.unencumbered,
            at_ms: self.at.map(|time| time.as_millisecond().max(0) as u64),
            period: self.period,
            nonce: self.nonce,
            height: self.height,
        }
    }
}

#[derive(Serialize)]
struct ValidReport<'a> {
    valid: bool,
    #[serde(flatten)]
    report: &'a DocumentReport<'a>,
}

pub fn verify_file(arguments: &VerifyArguments, output: Output) -> CommandResult {
    let key =
        GroupKey::parse(&arguments.group_key).map_err(|error| UsageError(error.to_string()))?;
    let build_file_error = |cause| FileError::new(&arguments.file, cause);
    let (file, claim) = (
        File::open(&arguments.file).map_err(build_file_error)?,
        arguments.build_claim(),
    );
    let site_document = match claim.find_site_option() {
        Some(_) => read_site_proof(&arguments.file)?,
        None => None,
    };
    let (verifier, site_document) = (Verifier::new(key), site_document.as_deref());
    let error = match verify_document(&verifier, file, site_document, &claim, get_unix_ms()) {
        Ok(document) => {
            let report = DocumentReport::new(&document, &claim)?;
            if let DocumentContent::Portfolio(portfolio) = &report.content {
                let json = ValidReport {
                    valid: true,
                    report: &report,
                };
                print_portfolio(portfolio, &json, "valid", output);
                return Ok(ExitStatus::Success);
            }
            if let (Output::Json, Some(warning)) = (output, report.warning) {
                print_diagnostic(warning);
            }
            let mut json = json!(report);
            json["valid"] = true.into();
            output.print_result(&json, format_args!("valid\n{}", report.describe()));
            return Ok(ExitStatus::Success);
        }
        Err(DocumentError::Claim(error)) => return Err(UsageError(error.to_string()).into()),
        Err(DocumentError::Io(error)) => return Err(build_file_error(error).into()),
        Err(DocumentError::Invalid(error)) => error,
    };
    // A parser error may quote the file, so control characters are replaced.
    let text = error.to_string().replace(char::is_control, "\u{fffd}");
    output.print_result(
        &json!({"valid": false, "code": error.get_code(), "error": error.to_string()}),
        format_args!("INVALID: {text}"),
    );
    Ok(ExitStatus::Rejected)
}
