//! Operations as callers state them.

use schemars::JsonSchema;
use serde::Deserialize;
use vidalia_types::{AccountId, Extension, ReceiptId, limits::MAX_SPLIT_PARTS};
use vidalia_workflows::{
    bundle::{Action, Step},
    deals::PartyAction,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Transfer,
    Pledge,
    Release,
    Enforce,
    Split,
    Cancel,
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct OperationInput {
    kind: OperationKind,
    /// Required unless there is a `part`.
    receipt: Option<ReceiptId>,
    /// In a deal, transfers or pledges a receipt that the account's preceding splits create, from 1.
    part: Option<u16>,
    /// The new holder of a transfer, or the pledgee of a pledge.
    to: Option<AccountId>,
    /// The parts of a split, such as `10t` or `500bu`. A remainder becomes one more.
    amounts: Option<Vec<String>>,
    /// The version at which the operation applies. The default is the current one.
    version: Option<u32>,
}

impl OperationInput {
    fn build_action(&self) -> Result<Action, String> {
        use OperationKind::*;

        // Generated clients send an empty list for an unset one.
        let amounts = self.amounts.as_ref().filter(|amounts| !amounts.is_empty());
        Ok(match (self.kind, self.to, amounts) {
            (Transfer, Some(to), None) => Action::Transfer(to),
            (Pledge, Some(to), None) => Action::Pledge(to),
            (Release, None, None) => Action::Release,
            (Enforce, None, None) => Action::Enforce,
            (Cancel, None, None) => Action::Cancel,
            (Split, None, Some(amounts)) if amounts.len() <= MAX_SPLIT_PARTS => {
                let parse_amount = |text: &String| {
                    text.parse()
                        .map_err(|error| format!("amount {text:?}: {error}"))
                };
                Action::Split(amounts.iter().map(parse_amount).collect::<Result<_, _>>()?)
            }
            (Transfer | Pledge, ..) => {
                return Err("this kind needs `to`, and has no `amounts`".to_owned());
            }
            (Split, ..) => {
                return Err(format!(
                    "a split needs 1 to {MAX_SPLIT_PARTS} `amounts`, and has no `to`"
                ));
            }
            (Release | Enforce | Cancel, ..) => {
                return Err("this kind has neither `to` nor `amounts`".to_owned());
            }
        })
    }

    pub fn build_step(&self) -> Result<Step, String> {
        match (self.receipt, self.part) {
            (Some(receipt), None) => Ok(Step {
                receipt,
                action: self.build_action()?,
                version: self.version,
            }),
            _ => Err("expected `receipt`, or in a deal `part` instead".to_owned()),
        }
    }

    pub fn build_party_action(&self) -> Result<PartyAction, String> {
        let (None, Some(part)) = (self.receipt, self.part) else {
            return self.build_step().map(PartyAction::Receipt);
        };
        Ok(PartyAction::Part(
            match (part.checked_sub(1), self.build_action()?, self.version) {
                (Some(index), Action::Transfer(to), None) => Extension::TransferPart { index, to },
                (Some(index), Action::Pledge(to), None) => Extension::PledgePart { index, to },
                _ => {
                    return Err(
                        "`part` counts from 1, and needs a transfer or a pledge without `version`"
                            .to_owned(),
                    );
                }
            },
        ))
    }
}
