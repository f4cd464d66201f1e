//! The payload of operation 9 in an account's request, from protocol version 4. Verifiers of earlier
//! releases treat it as opaque, so every effect on a receipt is spelled by another operation.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    AccountId, Act, ByteString, Consent, Deal, DealId, Delegate, Height, INNER_EXPIRY_MS,
    LEDGER_ACCOUNT, Leg, MAX_DEAL_INTERVAL_MS, Operation, OrderCause, Permission, PublicKey,
    RegistryId, RequestBody, RequestId, SignedDeal, Signer, SiteId, compute_request_id, decode,
    encode,
    limits::{FORMAT_VERSION, MAX_OPERATIONS},
};

/// Longest loan reference.
pub const MAX_REFERENCE_BYTES: usize = 128;
/// Most serials between `NumberCondition::first_serial` and the serial of its issue.
pub const MAX_UNCHECKED_SERIALS: u64 = 16;
/// The key of a derived request. It has small order, so no account has it.
pub const DERIVED_KEY: PublicKey = PublicKey([0; 32]);

/// Why the ledger made a request that nobody signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The deal has committed. The request has no other operation.
    Commit(DealId),
    /// A holder has locked the deal.
    Lock(DealId),
    /// The locked deal commits, is withdrawn or has passed its deadline.
    Unlock(DealId),
    /// The preceding request or leg transfers or pledges receipts that it has created.
    Parts(Option<DealId>),
    /// A quorum has replaced the keys of a warehouse. The height and the bytes of earlier inner
    /// requests in the block make the request unique.
    SiteKeys(Height, u32),
    /// An act of the registrar, or its delayed effect.
    Order(OrderCause),
    /// The site has issued this serial with a `NumberCondition`. One such request has its
    /// fingerprint, and one has none. Neither has another operation.
    Numbered(SiteId, u64, Option<u64>),
}

impl Cause {
    /// Returns the id of the derived request of `LEDGER_ACCOUNT` that has no operation but this cause.
    pub fn compute_marker_id(self, registry_id: &RegistryId) -> RequestId {
        let body = build_inner_body(LEDGER_ACCOUNT, 0, &Extension::Derived(self), []);
        compute_request_id(registry_id, &DERIVED_KEY, &encode(&body))
    }
}

/// Requires that the site has issued each serial from `first_serial` on within `MAX_EXPIRY_MS`,
/// and with a condition of another `fingerprint`. Of the requests that have one condition and
/// different serials, at most one commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct NumberCondition {
    /// The signer has checked that no lower serial has its receipt number.
    pub first_serial: u64,
    /// Of the receipt number. Execution does not compare it with the terms.
    pub fingerprint: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Extension {
    /// Executes all legs. This and the next two must be the only operation of their request.
    SubmitDeal(SignedDeal),
    /// Makes the legs of the account irrevocable until the deadline.
    LockDeal(SignedDeal, AccountId),
    /// Ends a deal in which the signer has a leg that it has not locked.
    WithdrawDeal(Deal),
    /// Starts the request of a leg. Invalid in any submitted request, as `Derived` is.
    Leg(DealId),
    /// Starts a derived request.
    Derived(Cause),
    /// Adds a delegate, or replaces the one with the same key.
    AddDelegate(Delegate),
    RemoveDelegate(PublicKey),
    SetConsent(Consent),
    /// Names the loan of the pledges that follow it in the request.
    Reference(String),
    /// At the end of the request, transfers the receipt at `index` among those that it has created.
    TransferPart {
        index: u16,
        to: AccountId,
    },
    /// Like `TransferPart`, for a pledge.
    PledgePart {
        index: u16,
        to: AccountId,
    },
    /// An act of the registrar. Valid only in a deal that has one leg, and only acts in it.
    Act(Act),
    /// Valid only after an issue that is the only other operation of its request.
    NewNumber(NumberCondition),
}

impl Extension {
    pub fn to_operation(&self) -> Operation {
        Operation::Governance(ByteString(encode(self)))
    }

    /// Returns `None` unless `operation`, of an account's request, has a payload that decodes.
    pub fn from_operation(operation: &Operation) -> Option<Self> {
        let Operation::Governance(payload) = operation else {
            return None;
        };
        decode(&payload.0).ok()
    }
}

/// What a key needs in order to sign an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Authorization {
    /// Any key that may sign the rest of the request.
    None,
    Permission(Permission),
    /// A key of the account itself. A leg cannot have such an operation.
    Owner,
}

impl Delegate {
    /// Returns the index of the first of `operations` that this delegate may not sign, whatever its
    /// quantity. That of a confirmation is 0.
    pub fn find_forbidden_operation(&self, operations: &[Operation]) -> Option<usize> {
        let mut is_confirmation = true;
        for (index, operation) in operations.iter().enumerate() {
            match operation.get_authorization() {
                Authorization::None => {}
                Authorization::Permission(needed) if self.operations.contains(&needed) => {
                    is_confirmation = false
                }
                Authorization::Permission(_) | Authorization::Owner => return Some(index),
            }
        }
        (is_confirmation && !self.operations.contains(&Permission::Confirm)).then_some(0)
    }
}

impl Operation {
    pub fn decode_act(&self) -> Option<Act> {
        match Extension::from_operation(self)? {
            Extension::Act(act) => Some(act),
            _ => None,
        }
    }

    /// Returns each account that gains a right, with the consent that it can require for that.
    #[inline(always)]
    pub fn list_recipients(&self) -> [Option<(AccountId, Consent)>; 2] {
        match self {
            Self::Transfer { to, .. } => [Some((*to, Consent::TRANSFERS)), None],
            Self::Pledge { to, .. } => [Some((*to, Consent::PLEDGES)), None],
            Self::Issue(issuance) => [
                Some((issuance.holder, Consent::ISSUES)),
                issuance.pledgee.map(|id| (id, Consent::PLEDGES)),
            ],
            Self::Release { .. }
            | Self::Enforce { .. }
            | Self::Split { .. }
            | Self::Cancel { .. }
            | Self::OpenAccount { .. }
            | Self::RotateKey { .. }
            | Self::Governance(_)
            | Self::After(_) => [None; 2],
        }
    }

    pub fn get_authorization(&self) -> Authorization {
        Authorization::Permission(match self {
            Self::Transfer { .. } => Permission::Transfer,
            Self::Pledge { .. } => Permission::Pledge,
            Self::Release { .. } => Permission::Release,
            Self::Enforce { .. } => Permission::Enforce,
            Self::Split { .. } => Permission::Split,
            Self::Cancel { .. } => Permission::Cancel,
            Self::Issue(_) => Permission::Issue,
            Self::OpenAccount { .. } => Permission::OpenAccount,
            Self::RotateKey { .. } => return Authorization::Owner,
            Self::After(_) => return Authorization::None,
            Self::Governance(_) => match Extension::from_operation(self) {
                Some(Extension::TransferPart { .. }) => Permission::Transfer,
                Some(Extension::PledgePart { .. }) => Permission::Pledge,
                Some(Extension::Act(_)) => Permission::Order,
                Some(Extension::Reference(_)) => return Authorization::None,
                _ => return Authorization::Owner,
            },
        })
    }
}

/// Returns the body of a leg or a derived request, which `header` identifies as such.
pub fn build_inner_body(
    signer: AccountId,
    nonce: u32,
    header: &Extension,
    operations: impl IntoIterator<Item = Operation>,
) -> RequestBody {
    RequestBody {
        format_version: FORMAT_VERSION,
        signer: Signer::Account(signer),
        expires_at_ms: INNER_EXPIRY_MS,
        nonce,
        operations: Vec::from_iter([header.to_operation()].into_iter().chain(operations)),
    }
}

/// Returns the body of the request with the `releases` of `deal`. Its nonce names their `holder`,
/// because released verifiers decode no other cause.
pub fn build_unlock_body(
    deal: DealId,
    holder: Option<AccountId>,
    releases: Vec<Operation>,
) -> RequestBody {
    let nonce = holder.map_or(0, |holder| holder.0 + 1);
    let header = Extension::Derived(Cause::Unlock(deal));
    build_inner_body(LEDGER_ACCOUNT, nonce, &header, releases)
}

/// Returns the holder that `body`, which `build_unlock_body` has built, names.
pub fn find_unlock_holder(body: &RequestBody) -> Option<AccountId> {
    body.nonce.checked_sub(1).map(AccountId)
}

impl Leg {
    /// Returns whether this leg of a well-formed deal consists of acts of the registrar.
    pub fn has_acts(&self) -> bool {
        (self.operations.first()).is_some_and(|operation| operation.decode_act().is_some())
    }

    /// Returns the body of the request of this leg, which is at `leg_index` of deal `id`.
    pub fn build_body(&self, id: DealId, leg_index: usize) -> RequestBody {
        let operations = self.operations.iter().cloned();
        build_inner_body(
            self.account,
            leg_index as u32,
            &Extension::Leg(id),
            operations,
        )
    }
}

impl DealId {
    /// Returns the id of the derived request that has a result exactly if this deal has committed.
    pub fn compute_commit_id(self, registry_id: &RegistryId) -> RequestId {
        Cause::Commit(self).compute_marker_id(registry_id)
    }
}

/// Why no block executes a deal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DealError {
    #[error("a deal has at least one operation, and at most {MAX_OPERATIONS} legs and operations")]
    Length,
    #[error("a deal is valid for at most 7 days")]
    Interval,
    #[error("locking_accounts must ascend, and each must have a leg")]
    LockingAccounts,
    #[error("a leg cannot have `after`, or change keys, delegates or consent")]
    Operation { step_index: usize },
    #[error(
        "a deal with a lock cannot split, issue or open an account, because a quota could then \
         stop it after the lock"
    )]
    LockedOperation { step_index: usize },
    #[error("a deal with an act of the registrar has one leg, and no other kind of operation")]
    MixedActs,
}

impl DealError {
    /// Returns the `operation_index` of the rejection.
    pub fn get_step_index(self) -> usize {
        match self {
            Self::Length | Self::Interval | Self::LockingAccounts | Self::MixedActs => 0,
            Self::Operation { step_index } | Self::LockedOperation { step_index } => step_index,
        }
    }
}

impl Deal {
    pub fn get_interval(&self) -> Range<u64> {
        self.valid_from_ms..self.deadline_ms
    }

    /// Checks the rules that do not depend on the state.
    pub fn check_form(&self) -> Result<(), DealError> {
        let step_count = self.iterate_steps().count();
        if step_count == self.legs.len() || step_count > MAX_OPERATIONS {
            return Err(DealError::Length);
        }
        let interval_ms = self.deadline_ms.saturating_sub(self.valid_from_ms);
        if !(1..=MAX_DEAL_INTERVAL_MS).contains(&interval_ms) {
            return Err(DealError::Interval);
        }
        let locking = &self.locking_accounts;
        if !locking.is_sorted_by(|left, right| left < right)
            || !locking.iter().all(|account| self.has_party(*account))
        {
            return Err(DealError::LockingAccounts);
        }
        let mut act_count = 0;
        for step in self.iterate_steps() {
            let (step_index, Some(operation)) = (step.index, step.operation) else {
                continue;
            };
            let (authorization, definition) =
                (operation.get_authorization(), operation.get_definition());
            if authorization == Authorization::Owner || matches!(operation, Operation::After(_)) {
                return Err(DealError::Operation { step_index });
            }
            let is_lockable = authorization == Authorization::None
                || (definition.target.is_some() && !matches!(operation, Operation::Split { .. }));
            if !locking.is_empty() && !is_lockable {
                return Err(DealError::LockedOperation { step_index });
            }
            act_count += usize::from(authorization == Authorization::Permission(Permission::Order));
        }
        if act_count > 0 && act_count + 1 != step_count {
            return Err(DealError::MixedActs);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LegSignature, OperatorId, Signature, deal::iterate_leg_signatures};

    #[test]
    fn find_signatures_exactly_in_submissions_and_locks_of_accounts() {
        let signatures = Vec::from_iter((0..3).map(|index| LegSignature {
            leg_index: index,
            key: PublicKey([index + 1; 32]),
            request_id: RequestId([index + 2; 32]),
            signature: Signature([index + 3; 64]),
        }));
        let deal = Deal {
            valid_from_ms: 1,
            deadline_ms: 2,
            nonce: 3,
            locking_accounts: vec![AccountId(0); 200],
            legs: Vec::new(),
        };
        let signed = SignedDeal {
            signatures: signatures.clone(),
            deal: deal.clone(),
        };
        let list_signatures = |signer, extension: Extension| {
            let body = RequestBody {
                signer,
                ..build_inner_body(AccountId(0), 0, &extension, [])
            };
            Vec::from_iter(iterate_leg_signatures(&encode(&body)))
        };
        let (account, operator) = (
            Signer::Account(AccountId(7)),
            Signer::Operator(OperatorId(0)),
        );
        let submission = Extension::SubmitDeal(signed.clone());
        assert_eq!(list_signatures(account, submission.clone()), signatures);
        let lock = Extension::LockDeal(signed, AccountId(7));
        assert_eq!(list_signatures(account, lock), signatures);
        assert_eq!(list_signatures(operator, submission), []);
        assert_eq!(list_signatures(account, Extension::WithdrawDeal(deal)), []);
    }
}
