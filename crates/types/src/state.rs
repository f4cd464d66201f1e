//! Merkle leaves of the ledger state and the summary that its root commits to.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, BlockHash, ByteString, CommodityId, Hash, Height, Outcome, PublicKey, ReceiptId,
    RegistryId, RequestResult, SiteId, StateRoot, encode, hash_value,
};

/// The unit of a quantity. Metric masses use grams; pounds and bushels use hundredths of a pound.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Gram,
    Centipound,
}

/// Whether a receipt is still a claim to grain.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum ReceiptStatus {
    Active,
    Split,
    Cancelled,
}

/// A leaf of the receipts tree, at index `id`. Its encoding has 40 bytes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub id: ReceiptId,
    pub holder: AccountId,
    /// Encoded in 4 bytes, with `u32::MAX` for none.
    #[borsh(serialize_with = "write_pledgee", deserialize_with = "read_pledgee")]
    #[serde(deserialize_with = "parse_pledgee")]
    pub pledgee: Option<AccountId>,
    pub quantity: u64,
    /// 0 at creation.
    pub version: u32,
    pub terms_index: u32,
    pub site: SiteId,
    pub commodity: CommodityId,
    pub unit: Unit,
    pub status: ReceiptStatus,
}

/// The encoded `pledgee` of an unpledged receipt. No account has this id.
pub const NO_PLEDGEE: AccountId = AccountId(u32::MAX);

fn write_pledgee<W: std::io::Write>(
    pledgee: &Option<AccountId>,
    writer: &mut W,
) -> std::io::Result<()> {
    BorshSerialize::serialize(&pledgee.unwrap_or(NO_PLEDGEE), writer)
}

fn read_pledgee<R: std::io::Read>(reader: &mut R) -> std::io::Result<Option<AccountId>> {
    Ok(Some(AccountId::deserialize_reader(reader)?).filter(|id| *id != NO_PLEDGEE))
}

/// Requires the field, and refuses `NO_PLEDGEE`, which would be a second spelling of `null`.
fn parse_pledgee<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<AccountId>, D::Error> {
    match <Option<AccountId> as Deserialize>::deserialize(deserializer)? {
        Some(NO_PLEDGEE) => Err(serde::de::Error::custom(
            "pledgee 4294967295 is not an account id",
        )),
        pledgee => Ok(pledgee),
    }
}

/// A leaf of the terms tree, at `index`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub index: u32,
    pub site: SiteId,
    pub serial: u64,
    pub text: ByteString,
}

/// A leaf of the accounts tree, at index `id`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Account {
    pub id: AccountId,
    pub key: PublicKey,
    #[serde(deserialize_with = "<Option<PublicKey> as Deserialize>::deserialize")]
    pub recovery_key: Option<PublicKey>,
}

/// The root and leaf count of an RFC 9162 tree. An empty tree has the hash of the empty string.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct TreeHead {
    pub root: Hash,
    pub size: u64,
}

/// A leaf of the blocks tree, at index `height - 1`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct BlockRecord {
    pub height: Height,
    pub timestamp_ms: u64,
    pub block_hash: BlockHash,
    pub parent_state_root: StateRoot,
    /// The tree of the block's `RequestResult`s, in execution order.
    pub results: TreeHead,
}

/// A block's record and the state after it: what a commit acknowledgment's signature covers.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BlockDigest {
    pub registry_id: RegistryId,
    pub record: BlockRecord,
    pub state_root: StateRoot,
}

impl BlockDigest {
    /// Returns the message that the group signs under `ACKNOWLEDGMENT_DST`.
    pub fn build_message(&self) -> Vec<u8> {
        [b"vidalia/block/v1".as_slice(), &encode(self)].concat()
    }
}

/// What the execution of a block produced, as kept in history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionRecord {
    pub digest: BlockDigest,
    /// One entry for each request of the block's batches; `None` for a skipped request.
    pub outcomes: Vec<Option<Outcome>>,
    pub details: ResultDetails,
    /// The roots of the perfect subtrees of the blocks tree before this block, largest first.
    /// Execution sets it at each height for which `is_frontier_height` holds.
    pub frontier: Option<Vec<Hash>>,
}

/// Distance between the heights whose `ExecutionRecord` has a frontier.
pub const FRONTIER_INTERVAL: u64 = 16;

pub fn is_frontier_height(height: Height) -> bool {
    height.0 % FRONTIER_INTERVAL == 1
}

/// What the results of a block hold beyond their requests and outcomes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ResultDetails {
    /// Log format 1 kept only the next unused ids before the block.
    FirstIds {
        first_receipt: ReceiptId,
        first_account: AccountId,
    },
    /// By ascending `result_index`, without the results in which all three fields are 0.
    Listed(Vec<ResultDetail>),
    /// Like `Listed`, for a block with legs or derived requests, which are in the same order.
    Extended(Vec<ResultDetail>, Vec<InnerRequest>),
}

/// A leg or a derived request. It has committed, and it is in no batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InnerRequest {
    pub result_index: u32,
    pub key: PublicKey,
    pub body: Vec<u8>,
}

impl ResultDetails {
    pub fn from_lists(details: Vec<ResultDetail>, inner_requests: Vec<InnerRequest>) -> Self {
        match inner_requests.is_empty() {
            true => Self::Listed(details),
            false => Self::Extended(details, inner_requests),
        }
    }

    /// Returns `None` for log format 1.
    pub fn get_listed(&self) -> Option<&[ResultDetail]> {
        match self {
            Self::FirstIds { .. } => None,
            Self::Listed(details) | Self::Extended(details, _) => Some(details),
        }
    }

    pub fn get_inner_requests(&self) -> &[InnerRequest] {
        match self {
            Self::FirstIds { .. } | Self::Listed(_) => &[],
            Self::Extended(_, requests) => requests,
        }
    }
}

/// The fields of the `RequestResult` at `result_index` that only execution can determine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResultDetail {
    pub result_index: u32,
    pub operation_index: u8,
    pub first_receipt: ReceiptId,
    pub first_account: AccountId,
}

impl ResultDetail {
    pub fn is_empty(&self) -> bool {
        (
            self.operation_index,
            self.first_receipt.0,
            self.first_account.0,
        ) == (0, 0, 0)
    }

    /// Returns the list for `ResultDetails::Listed`.
    pub fn from_results(results: &[RequestResult]) -> Vec<Self> {
        let details = results.iter().zip(0..).map(|(result, result_index)| Self {
            result_index,
            operation_index: result.operation_index,
            first_receipt: result.first_receipt,
            first_account: result.first_account,
        });
        details.filter(|detail| !detail.is_empty()).collect()
    }
}

/// The preimage of a state root.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct StateSummary {
    pub format_version: u8,
    pub registry_id: RegistryId,
    pub height: Height,
    pub timestamp_ms: u64,
    pub receipts: TreeHead,
    pub terms: TreeHead,
    pub accounts: TreeHead,
    pub sites: TreeHead,
    pub blocks: TreeHead,
    /// The chain position and the governance state.
    pub system: TreeHead,
}

impl StateSummary {
    pub fn compute_root(&self) -> StateRoot {
        StateRoot(hash_value("vidalia/state/v1", self).0)
    }
}
