//! `prove` and `verify`.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use serde_json::{Value, json};
use vidalia_cli::{
    failure::{CommandResult, ExitStatus, UsageError},
    output::{Output, get_variant_name},
};
use vidalia_client::{ProofTarget, get_unix_ms};
use vidalia_node::files::{FileError, write_json};
use vidalia_types::{AccountId, BlsPublicKey, Period, ReceiptId, ReceiptProof, format_quantity};
use vidalia_verify::{
    Expectation, Freshness, GroupKey, MAX_DOCUMENT_BYTES, VerifyError, parse_document,
    verify_receipt_proof,
};

use super::registry::RegistryArguments;

#[derive(Debug, clap::Args)]
pub struct ProveArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Id of the receipt
    #[arg(long, value_name = "ID")]
    receipt: ReceiptId,
    /// File to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Prove against this recent period [default: the current one, so that the proof includes
    /// every request that has been acknowledged]
    #[arg(long, value_name = "P")]
    period: Option<Period>,
}

#[derive(Debug, clap::Args)]
pub struct VerifyArguments {
    /// The proof file
    file: PathBuf,
    /// The registry's group key, obtained from a source that you trust
    #[arg(long, value_name = "HEX")]
    group_key: BlsPublicKey,
    /// Id of the receipt that the proof must be for
    #[arg(long, value_name = "ID")]
    receipt: ReceiptId,
    /// Require this holder
    #[arg(long, value_name = "ACCOUNT")]
    holder: Option<AccountId>,
    /// Require this pledgee
    #[arg(long, value_name = "ACCOUNT")]
    pledgee: Option<AccountId>,
    /// Require this period, of any age, instead of a checkpoint of the last 30 seconds
    #[arg(long, value_name = "P")]
    period: Option<Period>,
}

pub async fn prove_receipt(arguments: ProveArguments, output: Output) -> CommandResult {
    let client = arguments.registry.create_client()?;
    let current = ProofTarget::get_current();
    let target = arguments.period.map_or(current, ProofTarget::Period);
    let proof = client.fetch_proof(arguments.receipt, target).await?;
    write_json(&arguments.output, &proof)?;
    let text = format_args!(
        "wrote {}\n{}",
        arguments.output.display(),
        describe_proof(&proof)
    );
    output.print_result(&summarize_proof(&proof), text);
    Ok(ExitStatus::Success)
}

pub fn verify_file(arguments: &VerifyArguments, output: Output) -> CommandResult {
    let key =
        GroupKey::parse(&arguments.group_key).map_err(|error| UsageError(error.to_string()))?;
    let current = Freshness::Current {
        now_ms: get_unix_ms(),
    };
    let expectation = Expectation {
        receipt: arguments.receipt,
        holder: arguments.holder,
        pledgee: arguments.pledgee,
        freshness: arguments.period.map_or(current, Freshness::Period),
    };
    match check_proof(&read_proof_bytes(&arguments.file)?, &key, &expectation) {
        Ok(proof) => {
            output.print_result(
                &summarize_proof(&proof),
                format_args!("valid\n{}", describe_proof(&proof)),
            );
            Ok(ExitStatus::Success)
        }
        Err(error) => {
            // A parser error may quote the file, so control characters are replaced.
            let text = format_args!(
                "INVALID: {}",
                error.to_string().replace(char::is_control, "\u{fffd}")
            );
            output.print_result(
                &json!({"valid": false, "code": error.get_code(), "error": error.to_string()}),
                text,
            );
            Ok(ExitStatus::Rejected)
        }
    }
}

fn read_proof_bytes(path: &Path) -> Result<Vec<u8>, FileError> {
    let mut bytes = Vec::new();
    let result = File::open(path).and_then(|file| {
        file.take(MAX_DOCUMENT_BYTES as u64 + 1)
            .read_to_end(&mut bytes)
    });
    result.map_err(|cause| FileError::new(path, cause))?;
    Ok(bytes)
}

fn check_proof(
    bytes: &[u8],
    key: &GroupKey,
    expectation: &Expectation,
) -> Result<ReceiptProof, VerifyError> {
    let proof = parse_document(bytes)?;
    verify_receipt_proof(key, &proof, expectation)?;
    Ok(proof)
}

fn summarize_proof(proof: &ReceiptProof) -> Value {
    json!({
        "valid": true,
        "period": proof.checkpoint.period,
        "root": proof.checkpoint.root,
        "holder": proof.receipt.holder,
        "pledgee": proof.receipt.pledgee,
        "receipt": proof.receipt,
        "terms": String::from_utf8_lossy(&proof.terms.text.0),
    })
}

/// Returns the content of a verified proof for a person, one field on each line.
pub fn describe_proof(proof: &ReceiptProof) -> String {
    let ReceiptProof {
        receipt,
        checkpoint,
        ..
    } = proof;
    let pledgee = receipt
        .pledgee
        .map_or("none".to_owned(), |account| format!("account {account}"));
    let quantity = format_quantity(receipt.quantity, receipt.unit);
    let age_seconds = get_unix_ms().saturating_sub(checkpoint.period.get_end_ms()) as f64 / 1e3;
    [
        format!(
            "receipt   {} ({}, version {})",
            receipt.id,
            get_variant_name(&receipt.status),
            receipt.version
        ),
        format!("holder    account {}", receipt.holder),
        format!("pledgee   {pledgee}"),
        format!(
            "quantity  {quantity} of {} at site {}",
            receipt.commodity.get_name(),
            receipt.site
        ),
        format!(
            "period    {}, which ended {age_seconds:.1} s ago",
            checkpoint.period
        ),
    ]
    .join("\n")
}
