//! The one definition of each operation: its encoding, who signs it, and its effect on a receipt.
//!
//! The ledger, the verifier and the history derive their behavior from [`Operation::get_definition`]
//! and [`ChangeKind::get_receipt_rule`]. `docs/adding-an-operation.md` lists the steps for a new one.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, ByteString, CommodityId, Outcome, ProtocolVersion, PublicKey, Receipt, ReceiptId,
    ReceiptStatus, RequestId, SiteId, Unit,
};

/// A receipt and the version at which an operation expects it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct VersionedReceipt {
    pub id: ReceiptId,
    pub version: u32,
}

/// The content of a new receipt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct Issuance {
    pub site: SiteId,
    /// Must equal the site's next serial number.
    pub serial: u64,
    pub holder: AccountId,
    pub pledgee: Option<AccountId>,
    pub commodity: CommodityId,
    pub quantity: u64,
    pub unit: Unit,
    /// Immutable text, opaque to execution; by convention a JSON object in UTF-8.
    pub terms: ByteString,
}

/// One state change. Each operation on a receipt increments its version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Signed by the holder of an unpledged receipt.
    Transfer {
        receipt: VersionedReceipt,
        to: AccountId,
    },
    /// Signed by the holder of an unpledged receipt.
    Pledge {
        receipt: VersionedReceipt,
        to: AccountId,
    },
    /// Signed by the pledgee.
    Release { receipt: VersionedReceipt },
    /// Signed by the pledgee, who becomes the holder.
    Enforce { receipt: VersionedReceipt },
    /// Signed by the holder. Retires the receipt and creates one for each of `quantities`.
    Split {
        receipt: VersionedReceipt,
        quantities: Vec<u64>,
    },
    /// Signed by the issuing warehouse while it is the holder.
    Cancel { receipt: VersionedReceipt },
    /// Signed by the warehouse of an active site.
    Issue(Box<Issuance>),
    /// Signed by the warehouse of an active site, which gets no power over the account.
    OpenAccount {
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    },
    /// Signed by the account's key or its recovery key. Once a recovery key is set, only the
    /// recovery key can change it.
    RotateKey {
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    },
    /// Signed by an operator, and the only operation of its request: an encoded governance
    /// operation. Signed by an account, from protocol version 4: an encoded extension for deals,
    /// delegates or consent.
    Governance(ByteString),
    /// Valid only as the first operation. Rejects the request with `VersionConflict` unless the
    /// named request has committed, earlier in this block or less than `MAX_EXPIRY_MS` before it.
    /// A client can thus send a request before it has the outcome of one that it depends on.
    After(RequestId),
}

/// The name of an account's operation in the change feed and in titles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Issue,
    Transfer,
    Pledge,
    Release,
    Enforce,
    Split,
    Cancel,
    OpenAccount,
    RotateKey,
}

/// The arguments of an operation, in a form that is the same for all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OperationDefinition<'a> {
    /// Under an earlier protocol version, execution treats the request as one that does not decode.
    pub first_version: ProtocolVersion,
    /// `None` if the operation is not in the change feed.
    pub kind: Option<ChangeKind>,
    /// The existing receipt that it changes.
    pub target: Option<VersionedReceipt>,
    /// The account that the `ReceiptRule` makes the holder or the pledgee of `target`.
    pub recipient: Option<AccountId>,
    /// The receipt that it issues.
    pub issuance: Option<&'a Issuance>,
    /// The quantities of the receipts that replace `target`.
    pub part_quantities: &'a [u64],
    pub new_account_count: u32,
    /// The number of account keys that execution must validate.
    pub new_key_count: usize,
}

impl OperationDefinition<'_> {
    const EMPTY: Self = Self {
        first_version: ProtocolVersion::V1,
        kind: None,
        target: None,
        recipient: None,
        issuance: None,
        part_quantities: &[],
        new_account_count: 0,
        new_key_count: 0,
    };

    #[inline]
    pub fn get_receipt_rule(&self) -> Option<ReceiptRule> {
        self.kind?.get_receipt_rule()
    }

    pub fn count_new_receipts(&self) -> u64 {
        u64::from(self.issuance.is_some()) + self.part_quantities.len() as u64
    }
}

impl Operation {
    #[inline(always)]
    pub fn get_definition(&self) -> OperationDefinition<'_> {
        let define = |kind| OperationDefinition {
            kind: Some(kind),
            ..OperationDefinition::EMPTY
        };
        let define_change = |kind, target: &VersionedReceipt, recipient| OperationDefinition {
            target: Some(*target),
            recipient,
            ..define(kind)
        };
        let define_keys = |kind, recovery_key: &Option<PublicKey>| OperationDefinition {
            new_key_count: 1 + usize::from(recovery_key.is_some()),
            ..define(kind)
        };
        match self {
            Self::Transfer { receipt, to } => {
                define_change(ChangeKind::Transfer, receipt, Some(*to))
            }
            Self::Pledge { receipt, to } => define_change(ChangeKind::Pledge, receipt, Some(*to)),
            Self::Release { receipt } => define_change(ChangeKind::Release, receipt, None),
            Self::Enforce { receipt } => define_change(ChangeKind::Enforce, receipt, None),
            Self::Cancel { receipt } => define_change(ChangeKind::Cancel, receipt, None),
            Self::Split {
                receipt,
                quantities,
            } => OperationDefinition {
                part_quantities: quantities,
                ..define_change(ChangeKind::Split, receipt, None)
            },
            Self::Issue(issuance) => OperationDefinition {
                issuance: Some(issuance),
                ..define(ChangeKind::Issue)
            },
            Self::OpenAccount { recovery_key, .. } => OperationDefinition {
                new_account_count: 1,
                ..define_keys(ChangeKind::OpenAccount, recovery_key)
            },
            Self::RotateKey { recovery_key, .. } => {
                define_keys(ChangeKind::RotateKey, recovery_key)
            }
            Self::Governance(_) | Self::After(_) => OperationDefinition::EMPTY,
        }
    }
}

impl From<Operation> for Vec<Operation> {
    fn from(operation: Operation) -> Self {
        vec![operation]
    }
}

/// What the signer of an operation must be to its receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignerRole {
    /// The holder of an unpledged receipt.
    Holder,
    /// That holder, and also the warehouse of the receipt's site.
    HoldingWarehouse,
    Pledgee,
}

/// Who gains a right to the receipt. Every rule but `RecipientIsPledgee` leaves it unpledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Assignment {
    None,
    RecipientIsHolder,
    RecipientIsPledgee,
    SignerIsHolder,
}

/// The authorization and the effect of an operation on an active receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceiptRule {
    pub role: SignerRole,
    pub assignment: Assignment,
    /// The status afterwards.
    pub status: ReceiptStatus,
}

impl ChangeKind {
    /// Returns `None` if the change affects no existing receipt.
    #[inline(always)]
    pub fn get_receipt_rule(self) -> Option<ReceiptRule> {
        use ReceiptStatus::{Active, Cancelled, Split};
        let (role, assignment, status) = match self {
            Self::Transfer => (SignerRole::Holder, Assignment::RecipientIsHolder, Active),
            Self::Pledge => (SignerRole::Holder, Assignment::RecipientIsPledgee, Active),
            Self::Release => (SignerRole::Pledgee, Assignment::None, Active),
            Self::Enforce => (SignerRole::Pledgee, Assignment::SignerIsHolder, Active),
            Self::Split => (SignerRole::Holder, Assignment::None, Split),
            Self::Cancel => (SignerRole::HoldingWarehouse, Assignment::None, Cancelled),
            Self::Issue | Self::OpenAccount | Self::RotateKey => return None,
        };
        Some(ReceiptRule {
            role,
            assignment,
            status,
        })
    }

    /// Returns whether the change does not name the account that held its receipt.
    pub fn has_unnamed_holder(self) -> bool {
        (self.get_receipt_rule()).is_some_and(|rule| !rule.role.is_holder())
    }

    /// Returns whether that account also loses the receipt.
    pub fn replaces_unnamed_holder(self) -> bool {
        self.get_receipt_rule().is_some_and(|rule| {
            let parties = rule.assign_parties(AccountId(0), Some(AccountId(0)));
            !rule.role.is_holder()
                && (parties.holder.is_some() || rule.status != ReceiptStatus::Active)
        })
    }
}

impl SignerRole {
    /// Checks that `signer` is the pledgee of `receipt`, or its holder while it has none.
    #[inline(always)]
    pub fn check_signer(self, receipt: &Receipt, signer: AccountId) -> Result<(), Outcome> {
        match self.is_holder() {
            false if receipt.pledgee != Some(signer) => Err(Outcome::NotPledgee),
            true if receipt.holder != signer => Err(Outcome::NotHolder),
            true if receipt.pledgee.is_some() => Err(Outcome::Pledged),
            _ => Ok(()),
        }
    }

    #[inline]
    pub fn is_holder(self) -> bool {
        match self {
            Self::Holder | Self::HoldingWarehouse => true,
            Self::Pledgee => false,
        }
    }
}

/// The accounts that a change assigns to its receipt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Parties {
    /// `None` if the holder stays.
    pub holder: Option<AccountId>,
    pub pledgee: Option<AccountId>,
}

impl ReceiptRule {
    #[inline(always)]
    pub fn assign_parties(self, signer: AccountId, recipient: Option<AccountId>) -> Parties {
        let (holder, pledgee) = match self.assignment {
            Assignment::None => (None, None),
            Assignment::RecipientIsHolder => (recipient, None),
            Assignment::RecipientIsPledgee => (None, recipient),
            Assignment::SignerIsHolder => (Some(signer), None),
        };
        Parties { holder, pledgee }
    }

    /// Returns `receipt` after an authorized change by `signer`, with its next version. It reads
    /// `receipt.holder` only if the change does not name that account.
    #[inline(always)]
    pub fn apply_to_receipt(
        self,
        receipt: Receipt,
        signer: AccountId,
        parties: Parties,
    ) -> Receipt {
        let previous_holder = match self.role.is_holder() {
            true => signer,
            false => receipt.holder,
        };
        Receipt {
            holder: parties.holder.unwrap_or(previous_holder),
            pledgee: parties.pledgee,
            version: receipt.version.wrapping_add(1),
            status: self.status,
            ..receipt
        }
    }
}

impl Receipt {
    /// Returns the part `id` of this receipt, which a split has just retired.
    pub fn build_part(self, id: ReceiptId, quantity: u64) -> Self {
        Self {
            id,
            quantity,
            version: 0,
            status: ReceiptStatus::Active,
            ..self
        }
    }
}
