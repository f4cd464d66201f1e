//! `bundle` and `split`: operations that are built from proved records.

use std::{collections::BTreeMap, fmt::Display, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
use tokio::time::Instant;
use vidalia_book::{Amount, get_issue_unit, parse_terms};
use vidalia_cli::{
    failure::{CommandResult, UsageError},
    output::Output,
};
use vidalia_client::ProofTarget;
use vidalia_types::{
    AccountId, Operation, QuantityError, Receipt, ReceiptId, Terms, Unit, VersionedReceipt,
    format_quantity,
    limits::{MAX_OPERATIONS, MAX_SPLIT_PARTS},
};

use super::{
    registry::SignerArguments,
    writes::{WriteArguments, report_outcome},
};

#[derive(Debug, clap::Args)]
pub struct BundleArguments {
    #[command(flatten)]
    signer: SignerArguments,
    /// Operations in order: "transfer ID ACCOUNT", "pledge ID ACCOUNT", "release ID [VERSION]",
    /// "enforce ID [VERSION]", "cancel ID" or "split ID AMOUNT,…"
    #[arg(value_name = "OPERATION", required = true, num_args = 1..=MAX_OPERATIONS)]
    steps: Vec<Step>,
}

#[derive(Debug, clap::Args)]
pub struct SplitArguments {
    #[command(flatten)]
    write: WriteArguments,
    /// Amounts of the new receipts, such as 10t,5000kg; a remainder becomes one more receipt
    #[arg(long, value_name = "AMOUNT", value_delimiter = ',', required = true)]
    parts: Vec<Amount>,
}

#[derive(Clone, Debug)]
struct Step {
    receipt: ReceiptId,
    action: Action,
    /// The version of `receipt`, if the user names it.
    version: Option<u32>,
}

#[derive(Clone, Debug)]
enum Action {
    Transfer(AccountId),
    Pledge(AccountId),
    Release,
    Enforce,
    Cancel,
    Split(Vec<Amount>),
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let words = Vec::from_iter(text.split([' ', ':']).filter(|word| !word.is_empty()));
        let (words, version) = match words[..] {
            ["release" | "enforce", _, version] => (
                &words[..2],
                Some(version.parse().context("expected an integer version")?),
            ),
            _ => (&words[..], None),
        };
        let (receipt, action) = match *words {
            ["transfer", receipt, to] => (receipt, Action::Transfer(to.parse()?)),
            ["pledge", receipt, to] => (receipt, Action::Pledge(to.parse()?)),
            ["release", receipt] => (receipt, Action::Release),
            ["enforce", receipt] => (receipt, Action::Enforce),
            ["cancel", receipt] => (receipt, Action::Cancel),
            ["split", receipt, parts] => (
                receipt,
                Action::Split(parts.split(',').map(str::parse).collect::<Result<_, _>>()?),
            ),
            _ => bail!(
                "expected an operation, a receipt id and its parameter, such as \"transfer 7 42\""
            ),
        };
        Ok(Self {
            receipt: receipt.parse().context("expected an integer receipt id")?,
            action,
            version,
        })
    }
}

impl Action {
    fn build_operation(&self, record: &Receipt, terms: &Terms) -> Result<Operation> {
        let receipt = VersionedReceipt {
            id: record.id,
            version: record.version,
        };
        Ok(match *self {
            Self::Transfer(to) => Operation::Transfer { receipt, to },
            Self::Pledge(to) => Operation::Pledge { receipt, to },
            Self::Release => Operation::Release { receipt },
            Self::Enforce => Operation::Enforce { receipt },
            Self::Cancel => Operation::Cancel { receipt },
            Self::Split(ref amounts) => Operation::Split {
                receipt,
                quantities: compute_parts(record, terms, amounts)?,
            },
        })
    }
}

/// Returns the quantities of `amounts` in the unit of `receipt`, and then any remainder. A bushel
/// weighs what it does in `terms`.
fn compute_parts(receipt: &Receipt, terms: &Terms, amounts: &[Amount]) -> Result<Vec<u64>> {
    let whole = format!(
        "receipt {} with {}",
        receipt.id,
        format_quantity(receipt.quantity, receipt.unit)
    );
    let (mut quantities, mut remainder) = (Vec::new(), receipt.quantity);
    let issue_unit = get_issue_unit(receipt, &parse_terms(&terms.text.0).unwrap_or_default());
    for amount in amounts {
        let amount = amount.resolve_bushel(issue_unit, receipt.commodity);
        let build_error =
            |cause: &dyn Display| UsageError(format!("part {amount} of {whole}: {cause}"));
        let mass = (amount.to_mass(receipt.commodity)).map_err(|error| build_error(&error))?;
        let quantity = (mass.to_quantity(receipt.unit)).map_err(|error| match (error, receipt.unit) {
            (QuantityError::Inexact, Unit::Gram) => {
                build_error(&"expected a whole number of grams, the unit of the receipt; use kg or t")
            }
            (QuantityError::Inexact, Unit::Centipound) => build_error(
                &"expected whole hundredths of a pound, the unit of the receipt; use lb, cwt or bu",
            ),
            (error, _) => build_error(&error),
        })?;
        remainder = (remainder.checked_sub(quantity))
            .ok_or_else(|| UsageError(format!("the parts exceed {whole}")))?;
        quantities.push(quantity);
    }
    quantities.extend(Some(remainder).filter(|remainder| *remainder > 0));
    ensure!(
        (2..=MAX_SPLIT_PARTS).contains(&quantities.len()),
        UsageError(format!(
            "expected 2 to {MAX_SPLIT_PARTS} parts of {whole}, got {}",
            quantities.len()
        ))
    );
    Ok(quantities)
}

pub async fn split_receipt(arguments: SplitArguments, output: Output) -> CommandResult {
    let WriteArguments { signer, receipt } = arguments.write;
    let steps = vec![Step {
        receipt,
        action: Action::Split(arguments.parts),
        version: None,
    }];
    submit_bundle(BundleArguments { signer, steps }, output).await
}

pub async fn submit_bundle(arguments: BundleArguments, output: Output) -> CommandResult {
    let started_at = Instant::now();
    let session = arguments.signer.open_session()?;
    let ids = Vec::from_iter(arguments.steps.iter().map(|step| step.receipt));
    let ends_pledge = |step: &Step| {
        step.version.is_none() && matches!(step.action, Action::Release | Action::Enforce)
    };
    let pledge_steps = arguments.steps.iter().filter(|step| ends_pledge(step));
    let pledge_ids = Vec::from_iter(pledge_steps.map(|step| step.receipt));
    let (proofs, max_versions) = tokio::join!(
        session
            .client
            .fetch_proofs(&ids, ProofTarget::get_current()),
        session.client.fetch_max_versions(&pledge_ids),
    );
    let proofs = proofs?;
    let pledges = Vec::from_iter(
        (arguments.steps.iter().zip(&proofs))
            .filter(|(step, _)| ends_pledge(step))
            .map(|(_, proof)| proof),
    );
    let versions = session
        .client
        .select_pledge_versions(&pledges, &max_versions, started_at);
    let mut records = BTreeMap::new();
    for (proof, version) in pledges.iter().zip(versions.await?) {
        records.entry(proof.receipt.id).or_insert(Receipt {
            version,
            ..proof.receipt
        });
    }
    let (mut operations, mut parts) = (Vec::new(), Vec::new());
    for (step, proof) in arguments.steps.iter().zip(proofs) {
        let record = records.entry(step.receipt).or_insert(proof.receipt);
        record.version = step.version.unwrap_or(record.version);
        let operation = step.action.build_operation(record, &proof.terms)?;
        if let Operation::Split { quantities, .. } = &operation {
            parts.extend(
                quantities
                    .iter()
                    .map(|quantity| format_quantity(*quantity, record.unit)),
            );
        }
        operations.push(operation);
        record.version = record.version.wrapping_add(1);
    }
    Ok(report_outcome(
        &session.submit_operations(operations).await?,
        &parts,
        output,
    ))
}
