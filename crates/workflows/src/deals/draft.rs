//! A deal from operations as users state them.

use std::{
    collections::{BTreeMap, BTreeSet},
    str::FromStr,
    time::Duration,
};

use futures_util::future::try_join_all;
use vidalia_client::{Client, ProofTarget};
use vidalia_types::{
    AccountId, AccountIdError, Deal, Extension, LOCK_VERSION_COUNT, Leg, MAX_DEAL_LIFETIME_MS,
    Operation, Receipt, ReceiptId, Terms,
};

use super::{file::DealFile, review::list_recipients};
use crate::{
    WorkflowError::InvalidInput,
    bundle::{Step, StepError, build_reference},
    error::Result,
};

/// A draft is valid from this long before its author's time, so that no block is too early for it.
const START_MARGIN_MS: u64 = 10_000;

#[derive(Clone, Debug)]
pub enum PartyAction {
    Receipt(Step),
    /// A `TransferPart` or a `PledgePart`.
    Part(Extension),
}

/// An operation of one party, such as `7: transfer 7 42` or `7: pledge part2 9`.
#[derive(Clone, Debug)]
pub struct PartyStep {
    pub account: AccountId,
    pub action: PartyAction,
}

/// Why a text is no [`PartyStep`].
#[derive(Debug, thiserror::Error)]
pub enum PartyStepError {
    #[error("expected an account, a colon and an operation, such as \"7: transfer 7 42\"")]
    Syntax,
    #[error("expected a part such as part1, the first receipt that the preceding splits create")]
    Part,
    #[error(transparent)]
    Account(#[from] AccountIdError),
    #[error(transparent)]
    Step(#[from] StepError),
}

impl FromStr for PartyStep {
    type Err = PartyStepError;

    fn from_str(text: &str) -> Result<Self, PartyStepError> {
        let (account, operation) = text.split_once(':').ok_or(PartyStepError::Syntax)?;
        let account = account.trim().parse()?;
        let action =
            match Vec::from_iter(operation.split([' ', ':']).filter(|word| !word.is_empty()))[..] {
                [verb @ ("transfer" | "pledge"), part, to] if part.starts_with("part") => {
                    let number = part["part".len()..].parse::<u16>().ok();
                    let index = (number.and_then(|number| number.checked_sub(1)))
                        .ok_or(PartyStepError::Part)?;
                    let to = to.parse()?;
                    PartyAction::Part(match verb {
                        "transfer" => Extension::TransferPart { index, to },
                        _ => Extension::PledgePart { index, to },
                    })
                }
                _ => PartyAction::Receipt(operation.parse()?),
            };
        Ok(Self { account, action })
    }
}

#[derive(Clone, Debug)]
pub struct DealOptions {
    /// Each gets a leg without operations.
    pub confirmers: Vec<AccountId>,
    pub locking_accounts: Vec<AccountId>,
    pub lifetime: Duration,
    /// The loan of each pledge.
    pub reference: Option<String>,
}

impl Default for DealOptions {
    fn default() -> Self {
        Self {
            confirmers: Vec::new(),
            locking_accounts: Vec::new(),
            lifetime: Duration::from_secs(3_600),
            reference: None,
        }
    }
}

fn is_pledge(operation: &Operation) -> bool {
    matches!(operation, Operation::Pledge { .. })
        || matches!(
            Extension::from_operation(operation),
            Some(Extension::PledgePart { .. })
        )
}

/// Returns one leg for each run of `steps` of one account. `records` have the current versions.
///
/// The ledger counts parts within a leg, so an operation on a part joins the leg of its account's
/// latest split. No other leg can name that part, so the move changes no effect.
fn build_legs(
    steps: &[PartyStep],
    options: &DealOptions,
    mut records: BTreeMap<ReceiptId, (Receipt, Terms)>,
) -> Result<Vec<Leg>> {
    let (mut legs, mut named, mut split_indexes) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
    let mut held_ids = BTreeSet::new();
    for run in steps.chunk_by(|left, right| left.account == right.account) {
        let (account, run_index) = (run[0].account, legs.len());
        legs.push(Leg {
            account,
            operations: Vec::new(),
        });
        for step in run {
            let (leg_index, operation) = match &step.action {
                PartyAction::Part(extension) => {
                    let leg_index = split_indexes.get(&account).ok_or_else(|| {
                        InvalidInput(format!(
                            "an operation of account {account} on a part must follow a split of that account"
                        ))
                    })?;
                    (*leg_index, extension.to_operation())
                }
                PartyAction::Receipt(step) => {
                    let (record, terms) = records
                        .get_mut(&step.receipt)
                        .expect("each receipt is proved");
                    let is_locked =
                        named.insert(record.id) && options.locking_accounts.contains(&account);
                    let rule = step.action.get_kind().get_receipt_rule();
                    if is_locked && rule.is_some_and(|rule| rule.role.is_holder()) {
                        record.version = record.version.wrapping_add(LOCK_VERSION_COUNT);
                        held_ids.insert(record.id);
                    }
                    // `step.version` never includes the versions that the lock uses.
                    if let Some(version) = step.version {
                        record.version = match held_ids.contains(&record.id) {
                            true => version.wrapping_add(LOCK_VERSION_COUNT),
                            false => version,
                        };
                    }
                    let operation = step.action.build_operation(record, terms)?;
                    record.version = record.version.wrapping_add(1);
                    if matches!(operation, Operation::Split { .. }) {
                        split_indexes.insert(account, run_index);
                    }
                    (run_index, operation)
                }
            };
            legs[leg_index].operations.push(operation);
        }
    }
    legs.retain(|leg| !leg.operations.is_empty());
    if let Some(text) = &options.reference {
        add_reference(&mut legs, text)?;
    }
    Ok(legs)
}

/// Names the loan `text` in each of `legs` that pledges.
fn add_reference(legs: &mut [Leg], text: &str) -> Result<()> {
    let pledging_legs =
        Vec::from_iter((legs.iter_mut()).filter(|leg| leg.operations.iter().any(is_pledge)));
    if pledging_legs.is_empty() {
        return Err(InvalidInput(format!(
            "the reference {text:?} names the loan of a pledge, and the deal has no pledge"
        )));
    }
    for leg in pledging_legs {
        leg.operations.insert(0, build_reference(text)?);
    }
    Ok(())
}

/// Returns the unsigned deal of `steps` at the current versions of their receipts. A recipient that
/// requires consent gets a leg too.
pub async fn draft_deal(
    client: &Client,
    steps: &[PartyStep],
    options: &DealOptions,
) -> Result<DealFile> {
    let ids = Vec::from_iter(steps.iter().filter_map(|step| match &step.action {
        PartyAction::Receipt(step) => Some(step.receipt),
        PartyAction::Part(_) => None,
    }));
    let records = client.fetch_records(&ids, ProofTarget::Current).await?;
    let records =
        (records.into_iter()).map(|record| (record.receipt.id, (record.receipt, record.terms)));
    let legs = build_legs(steps, options, records.collect())?;
    build_file(client, legs, options).await
}

/// Returns the unsigned deal in which the delegates of `account` approve `operation`.
pub async fn draft_approval(
    client: &Client,
    account: AccountId,
    operation: Operation,
) -> Result<DealFile> {
    let operations = vec![operation];
    build_file(
        client,
        vec![Leg {
            account,
            operations,
        }],
        &DealOptions::default(),
    )
    .await
}

pub(crate) async fn build_file(
    client: &Client,
    legs: Vec<Leg>,
    options: &DealOptions,
) -> Result<DealFile> {
    let lifetime_ms = u64::try_from(options.lifetime.as_millis()).unwrap_or(u64::MAX);
    if !(1..=MAX_DEAL_LIFETIME_MS).contains(&lifetime_ms) {
        return Err(InvalidInput(
            "a deal is valid for at most 7 days".to_owned(),
        ));
    }
    let now_ms = client.fetch_time_ms().await;
    let mut deal = Deal {
        valid_from_ms: now_ms.saturating_sub(START_MARGIN_MS),
        deadline_ms: now_ms + lifetime_ms,
        nonce: rand::random(),
        locking_accounts: Vec::from_iter(BTreeSet::from_iter(options.locking_accounts.clone())),
        legs,
    };
    let mut confirmers = BTreeSet::from_iter(options.confirmers.clone());
    let recipients = list_recipients(&deal);
    let fetch_authority = |&(_, id, _): &(_, _, _)| client.fetch_authority(id, ProofTarget::Latest);
    let authorities = try_join_all(recipients.iter().map(fetch_authority)).await?;
    for ((_, id, consent), authority) in recipients.into_iter().zip(authorities) {
        confirmers.extend(
            Some(id).filter(|_| authority.consent.overlaps(consent) && !deal.has_party(id)),
        );
    }
    let operations = Vec::new;
    deal.legs.extend(confirmers.into_iter().map(|account| Leg {
        account,
        operations: operations(),
    }));
    deal.check_form()
        .map_err(|error| InvalidInput(error.to_string()))?;
    Ok(DealFile::new(client.get_registry_id().await?, deal))
}
