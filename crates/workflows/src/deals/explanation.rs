//! The leg and the cause of a rejection, in words.

use std::fmt;

use serde::Serialize;
use vidalia_types::{AccountId, Deal, Extension, Operation, Outcome, PublicKey, RegistrarAction};

use crate::get_variant_name;

pub fn describe_keys(key: PublicKey, recovery_key: Option<PublicKey>) -> String {
    match recovery_key {
        Some(recovery_key) => format!("key {key} and recovery key {recovery_key}"),
        None => format!("key {key} and no recovery key"),
    }
}

pub fn describe_action(action: RegistrarAction) -> String {
    match action {
        RegistrarAction::Hold(id) => format!("hold receipt {id}"),
        RegistrarAction::Lift(receipt) => format!("lift the hold on receipt {}", receipt.id),
        RegistrarAction::Transfer { receipt, to } => {
            format!(
                "hold receipt {receipt} and then transfer it to account {}",
                to.to_checksummed()
            )
        }
        RegistrarAction::Void(id) => format!("hold receipt {id} and then void it"),
        RegistrarAction::Rekey {
            account,
            key,
            recovery_key,
        } => {
            format!(
                "give account {} {}",
                account.to_checksummed(),
                describe_keys(key, recovery_key)
            )
        }
        RegistrarAction::CancelRekey(account) => {
            format!(
                "cancel the replacement of the keys of account {}",
                account.to_checksummed()
            )
        }
    }
}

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
            "open an account with {}",
            describe_keys(*key, *recovery_key)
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
                Some(Extension::Act(act)) => {
                    format!("{} under order {}", describe_action(act.action), act.order)
                }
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
        let has_acts = deal.legs.first().is_some_and(|leg| leg.has_acts());
        let cause = match (step.map(|step| step.operation), outcome) {
            (Some(None), WrongKey) if has_acts => {
                "the account is not the registrar, or too few appointed keys that are its delegates have signed"
            }
            (Some(Some(_)), NotHolder) if has_acts => "the registrar does not hold the receipt",
            (Some(Some(_)), Pledged) if has_acts => {
                "a pledged receipt cannot be voided; its pledgee must release it first"
            }
            (Some(Some(_)), VersionConflict) if has_acts => {
                "the receipt is on hold at another version than the lift names, or no replacement of the account's keys is pending"
            }
            (Some(Some(_)), InvalidOperation) if has_acts => {
                "the registrar cannot replace its own keys, or those of a warehouse"
            }
            (Some(Some(_)), UnknownAccount) if has_acts => "the account does not exist",
            (Some(Some(_)), QuotaExceeded) if has_acts => {
                "the registrar has 16,384 holds and pending replacements of keys"
            }
            (None, WrongKey) => {
                "the key is not a current key of the account that sends the request"
            }
            (None, VersionConflict) => {
                "the deal has committed, is outdated or outside its validity, or a restart of the registry has voided it"
            }
            (None, InvalidOperation) => {
                "the account has no such role in the deal, or the registry's protocol version is below 4"
            }
            (None, QuotaExceeded) => {
                "the block was full, or the registry has no room for more locked or withdrawn deals of this account or site; repeat the request, or wait until some have ended"
            }
            (Some(None), WrongKey) => {
                "it lacks the signature of the account's current key, or of enough delegates that may sign it"
            }
            (Some(None), VersionConflict) => "the account has withdrawn from the deal",
            (Some(None), Pledged) => "the account has locked the deal until its deadline",
            (Some(None), QuotaExceeded) => {
                "it exceeds a delegate's daily limit, or the account has 1,024 locked or withdrawn deals (512 for a delegate)"
            }
            (_, VersionConflict) => "the receipt has another version than the deal names",
            (_, Pledged) => "the receipt is pledged, or locked for another deal",
            (_, NotHolder) => "the account is not the holder, or the registrar holds the receipt",
            (_, NotPledgee) => "the account is not the pledgee, or the registrar holds the receipt",
            (_, ReceiptRetired) => "the receipt is split or cancelled",
            (_, UnknownAccount) => {
                "the recipient does not exist, or requires consent and has no leg"
            }
            (_, WrongSerial) => "the site has issued another receipt since the draft",
            (_, UnknownReceipt) => "the receipt or part does not exist",
            (_, SiteInactive) => "the site is suspended",
            (_, NotWarehouse) => "the account is not the warehouse of the site",
            (_, CapacityExceeded) => "the site would exceed its capacity",
            (_, QuotaExceeded) => "the site would exceed a quota, or a part is too small",
            (_, InvalidKey) => "a new key is not valid",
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
