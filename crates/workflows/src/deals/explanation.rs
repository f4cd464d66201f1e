//! The leg and the cause of a rejection, in words.

use std::fmt;

use serde::Serialize;
use vidalia_types::{AccountId, Deal, Extension, Operation, Outcome};

use crate::get_variant_name;

/// Returns `operation` of a leg in words.
pub fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::Transfer { receipt, to } => {
            format!("transfer receipt {} to account {to}", receipt.id)
        }
        Operation::Pledge { receipt, to } => {
            format!("pledge receipt {} to account {to}", receipt.id)
        }
        Operation::Release { receipt } => format!("release receipt {}", receipt.id),
        Operation::Enforce { receipt } => format!("enforce the pledge of receipt {}", receipt.id),
        Operation::Cancel { receipt } => format!("cancel receipt {}", receipt.id),
        Operation::Split {
            receipt,
            quantities,
        } => format!(
            "split receipt {} into {} parts",
            receipt.id,
            quantities.len()
        ),
        Operation::Issue(issuance) => format!(
            "issue serial {} of site {} to account {} with the terms {:?}",
            issuance.serial,
            issuance.site,
            issuance.holder,
            String::from_utf8_lossy(&issuance.terms.0)
        ),
        Operation::OpenAccount { key, recovery_key } => format!(
            "open an account with key {key} and {}",
            recovery_key.map_or("no recovery key".to_owned(), |key| format!(
                "recovery key {key}"
            ))
        ),
        Operation::RotateKey { .. } | Operation::After(_) | Operation::Governance(_) => {
            match Extension::from_operation(operation) {
                Some(Extension::TransferPart { index, to }) => {
                    format!("transfer part {} to account {to}", u32::from(index) + 1)
                }
                Some(Extension::PledgePart { index, to }) => {
                    format!("pledge part {} to account {to}", u32::from(index) + 1)
                }
                Some(Extension::Reference(text)) => format!("name the loan {text:?}"),
                _ => "an operation that no deal can have".to_owned(),
            }
        }
    }
}

/// What has rejected a deal, or would reject it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Obstacle {
    pub outcome: Outcome,
    /// From 0; `None` for the deal as a whole.
    pub leg_index: Option<usize>,
    pub account: Option<AccountId>,
    pub operation: Option<String>,
    pub cause: String,
}

impl Obstacle {
    /// `step_index` is the `operation_index` of a rejected submission, lock or withdrawal of `deal`.
    pub fn new(deal: &Deal, step_index: usize, outcome: Outcome) -> Self {
        use Outcome::*;

        let step = deal.iterate_steps().find(|step| step.index == step_index);
        let cause = match (step.map(|step| step.operation), outcome) {
            (None, WrongKey) => {
                "the key is not a current key of the account that sends the request"
            }
            (None, VersionConflict) => {
                "the deal has committed, is outdated or outside its validity, or a restart of the registry has voided it"
            }
            (None, InvalidOperation) => {
                "the account has no such role in the deal, or the registry's protocol version is below 4"
            }
            (None, QuotaExceeded) => "the block was full; repeat the request",
            (Some(None), WrongKey) => {
                "it lacks the signature of the account's current key, or of enough delegates that may sign it"
            }
            (Some(None), VersionConflict) => "the account has withdrawn from the deal",
            (Some(None), Pledged) => "the account has locked the deal until its deadline",
            (Some(None), QuotaExceeded) => {
                "it exceeds a delegate's daily limit, or the account has 1,024 locked or withdrawn deals"
            }
            (_, VersionConflict) => "the receipt has another version than the deal names",
            (_, Pledged) => "the receipt is pledged, or locked for another deal",
            (_, NotHolder) => "the account is not the holder",
            (_, NotPledgee) => "the account is not the pledgee",
            (_, ReceiptRetired) => "the receipt is split or cancelled",
            (_, UnknownAccount) => {
                "the recipient does not exist, or requires consent and has no leg"
            }
            (_, WrongSerial) => "the site has issued another receipt since the draft",
            (_, UnknownReceipt) => "the receipt or part does not exist",
            _ => "the operation is not allowed",
        };
        Self {
            outcome,
            leg_index: step.map(|step| step.leg_index),
            account: step.map(|step| step.account),
            operation: step.and_then(|step| step.operation).map(describe_operation),
            cause: cause.to_owned(),
        }
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some((index, account)) = self.leg_index.zip(self.account) {
            write!(formatter, "leg {} of account {account}", index + 1)?;
            if let Some(operation) = &self.operation {
                write!(formatter, ", {operation}")?;
            }
            formatter.write_str(": ")?;
        }
        write!(
            formatter,
            "{} ({})",
            self.cause,
            get_variant_name(&self.outcome)
        )
    }
}
