//! The operations of one request, built from proved records.

use std::{collections::BTreeMap, fmt::Display, str::FromStr};

use tokio::time::Instant;
use vidalia_book::{Amount, get_issue_unit, parse_terms};
use vidalia_client::{Client, ProofTarget, ReadError};
use vidalia_types::{
    AccountId, AccountIdError, Extension, MAX_REFERENCE_BYTES, Operation, QuantityError, Receipt,
    ReceiptId, SignerRole, Terms, Unit, VersionedReceipt, format_quantity, limits::MAX_SPLIT_PARTS,
    queries::ChangeKind,
};

use crate::WorkflowError::{self, InvalidParts};

/// An operation as a user states it, such as `transfer 7 42`.
#[derive(Clone, Debug)]
pub struct Step {
    pub receipt: ReceiptId,
    pub action: Action,
    /// The version of `receipt`, if the user names it.
    pub version: Option<u32>,
}

#[derive(Clone, Debug)]
pub enum Action {
    Transfer(AccountId),
    Pledge(AccountId),
    Release,
    Enforce,
    Cancel,
    Split(Vec<Amount>),
}

/// Why a text is no [`Step`].
#[derive(Debug, thiserror::Error)]
pub enum StepError {
    #[error("expected an operation, a receipt id and its parameter, such as \"transfer 7 42\"")]
    Syntax,
    #[error("expected an integer receipt id")]
    Receipt,
    #[error("expected an integer version")]
    Version,
    #[error(transparent)]
    Account(#[from] AccountIdError),
    #[error(transparent)]
    Amount(#[from] QuantityError),
}

/// The content of a request.
#[derive(Debug, Default)]
pub struct Bundle {
    pub operations: Vec<Operation>,
    /// The quantity of each receipt that `operations` create, in the order of their ids.
    pub parts: Vec<(u64, Unit)>,
}

impl FromStr for Step {
    type Err = StepError;

    fn from_str(text: &str) -> Result<Self, StepError> {
        let words = Vec::from_iter(text.split([' ', ':']).filter(|word| !word.is_empty()));
        let (words, version) = match words[..] {
            ["release" | "enforce", _, version] => (
                &words[..2],
                Some(version.parse().map_err(|_| StepError::Version)?),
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
            _ => return Err(StepError::Syntax),
        };
        Ok(Self {
            receipt: receipt.parse().map_err(|_| StepError::Receipt)?,
            action,
            version,
        })
    }
}

impl Action {
    pub fn get_kind(&self) -> ChangeKind {
        match self {
            Self::Transfer(_) => ChangeKind::Transfer,
            Self::Pledge(_) => ChangeKind::Pledge,
            Self::Release => ChangeKind::Release,
            Self::Enforce => ChangeKind::Enforce,
            Self::Cancel => ChangeKind::Cancel,
            Self::Split(_) => ChangeKind::Split,
        }
    }

    pub(crate) fn build_operation(
        &self,
        record: &Receipt,
        terms: &Terms,
    ) -> Result<Operation, WorkflowError> {
        let receipt = VersionedReceipt {
            id: record.id,
            version: record.version,
        };
        self.build_versioned_operation(receipt, |amounts| compute_parts(record, terms, amounts))
    }

    fn build_versioned_operation<E>(
        &self,
        receipt: VersionedReceipt,
        compute_parts: impl FnOnce(&[Amount]) -> Result<Vec<u64>, E>,
    ) -> Result<Operation, E> {
        Ok(match *self {
            Self::Transfer(to) => Operation::Transfer { receipt, to },
            Self::Pledge(to) => Operation::Pledge { receipt, to },
            Self::Release => Operation::Release { receipt },
            Self::Enforce => Operation::Enforce { receipt },
            Self::Cancel => Operation::Cancel { receipt },
            Self::Split(ref amounts) => Operation::Split {
                receipt,
                quantities: compute_parts(amounts)?,
            },
        })
    }
}

impl Step {
    /// Returns the operation if it needs no record: it names its version, and is no split.
    pub fn try_build_operation(&self) -> Option<Operation> {
        let receipt = VersionedReceipt {
            id: self.receipt,
            version: self.version?,
        };
        self.action
            .build_versioned_operation(receipt, |_| Err(()))
            .ok()
    }
}

/// Returns the quantities of `amounts` in the unit of `receipt`, and then any remainder. A bushel
/// weighs what it does in `terms`.
fn compute_parts(
    receipt: &Receipt,
    terms: &Terms,
    amounts: &[Amount],
) -> Result<Vec<u64>, WorkflowError> {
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
            |cause: &dyn Display| InvalidParts(format!("part {amount} of {whole}: {cause}"));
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
            .ok_or_else(|| InvalidParts(format!("the parts exceed {whole}")))?;
        quantities.push(quantity);
    }
    quantities.extend(Some(remainder).filter(|remainder| *remainder > 0));
    if !(2..=MAX_SPLIT_PARTS).contains(&quantities.len()) {
        return Err(InvalidParts(format!(
            "expected 2 to {MAX_SPLIT_PARTS} parts of {whole}, got {}",
            quantities.len()
        )));
    }
    Ok(quantities)
}

/// Returns the operation that names the loan `text` for the pledges after it.
pub fn build_reference(text: &str) -> Result<Operation, WorkflowError> {
    match text.len() {
        1..=MAX_REFERENCE_BYTES => Ok(Extension::Reference(text.to_owned()).to_operation()),
        length => Err(WorkflowError::InvalidInput(format!(
            "expected a reference of 1 to {MAX_REFERENCE_BYTES} bytes, got {length}"
        ))),
    }
}

/// Returns the operations of `steps`. A step that names no version applies only to the holding or the
/// pledge that existed at `started_at`.
pub async fn plan_bundle(
    client: &Client,
    steps: &[Step],
    started_at: Instant,
) -> Result<Bundle, WorkflowError> {
    let ids = Vec::from_iter(steps.iter().map(|step| step.receipt));
    let fetch_records = async {
        let proofs = client
            .fetch_proofs(&ids, ProofTarget::get_current())
            .await?;
        Ok(Vec::from_iter(
            proofs.into_iter().map(|proof| (proof.receipt, proof.terms)),
        ))
    };
    let fetch_stated_versions =
        |ids: Vec<ReceiptId>| async move { client.fetch_start_versions(&ids, started_at).await };
    plan_bundle_from_records(
        client,
        steps,
        started_at,
        fetch_records,
        fetch_stated_versions,
    )
    .await
}

/// Like [`plan_bundle`]. `fetch_records` gives the proved receipt of each step, and
/// `fetch_stated_versions` answers like [`Client::fetch_start_versions`] for `started_at` or earlier.
pub async fn plan_bundle_from_records<F>(
    client: &Client,
    steps: &[Step],
    started_at: Instant,
    fetch_records: impl Future<Output = Result<Vec<(Receipt, Terms)>, ReadError>>,
    fetch_stated_versions: impl FnOnce(Vec<ReceiptId>) -> F,
) -> Result<Bundle, WorkflowError>
where
    F: Future<Output = Result<Vec<Option<u32>>, ReadError>>,
{
    let ends_pledge = |step: &Step| {
        let rule = step.action.get_kind().get_receipt_rule();
        step.version.is_none() && rule.is_some_and(|rule| rule.role == SignerRole::Pledgee)
    };
    let pledge_steps = steps.iter().filter(|step| ends_pledge(step));
    let pledge_ids = Vec::from_iter(pledge_steps.map(|step| step.receipt));
    let holding_steps =
        (steps.iter()).filter(|step| step.version.is_none() && !pledge_ids.contains(&step.receipt));
    let holding_ids = Vec::from_iter(holding_steps.map(|step| step.receipt));
    let (proved, pledge_versions, stated_versions) = tokio::try_join!(
        fetch_records,
        client.fetch_pledge_versions(&pledge_ids, started_at),
        fetch_stated_versions(holding_ids.clone()),
    )?;
    let mut records = BTreeMap::from_iter(proved.iter().map(|(receipt, _)| (receipt.id, *receipt)));
    // One operator's statement suffices only for a version that is proved to exist.
    let unconfirmed = (holding_ids.into_iter().zip(stated_versions))
        .filter(|(id, stated)| *stated != records.get(id).map(|record| record.version));
    let unconfirmed_ids = Vec::from_iter(unconfirmed.map(|(id, _)| id));
    let prior_versions = (client.fetch_pledge_versions(&unconfirmed_ids, started_at)).await?;
    let versions = (pledge_ids.into_iter().zip(pledge_versions))
        .chain(unconfirmed_ids.into_iter().zip(prior_versions));
    for (id, version) in versions {
        (records.entry(id)).and_modify(|record| record.version = version);
    }
    let mut bundle = Bundle::default();
    for (step, (receipt, terms)) in steps.iter().zip(proved) {
        let record = records.entry(step.receipt).or_insert(receipt);
        record.version = step.version.unwrap_or(record.version);
        let operation = step.action.build_operation(record, &terms)?;
        if let Operation::Split { quantities, .. } = &operation {
            (bundle.parts).extend(quantities.iter().map(|quantity| (*quantity, record.unit)));
        }
        bundle.operations.push(operation);
        record.version = record.version.wrapping_add(1);
    }
    Ok(bundle)
}
