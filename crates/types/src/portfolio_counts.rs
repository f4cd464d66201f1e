//! The number of active receipts of each account, which makes a list of receipt proofs complete.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Checkpoint, Hash, StateRoot, StateSummary, TreeHead};

/// The most accounts with which a `CountsLeaf` hashes in one SHA-256 block.
pub const ACCOUNTS_PER_COUNTS_LEAF: usize = 6;
/// The index of the `CountsCommitment` in the system tree.
pub const COUNTS_COMMITMENT_INDEX: u64 = 3;

/// The active receipts of one account. A receipt that is pledged to its holder counts in both.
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
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct PortfolioCounts {
    /// Those whose holder is the account, pledged or not.
    pub held: u32,
    /// Those whose pledgee is the account.
    pub pledged: u32,
}

/// The leaf at index `first_account / ACCOUNTS_PER_COUNTS_LEAF` of the counts tree.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct CountsLeaf {
    pub first_account: AccountId,
    /// Zeros for an account that does not exist.
    pub counts: [PortfolioCounts; ACCOUNTS_PER_COUNTS_LEAF],
}

/// The counts tree of the state with which the last period ended.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct CountsCommitment {
    /// The root of the counted state.
    pub state_root: StateRoot,
    pub counts: TreeHead,
}

/// A self-contained proof of counts. They belong to the state with `commitment.state_root`, which
/// precedes that of `checkpoint`. Paths list siblings from the leaf upward.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct CountsProof {
    pub format_version: u8,
    pub checkpoint: Checkpoint,
    pub state: StateSummary,
    pub commitment: CountsCommitment,
    /// Proves `commitment` in `state.system`.
    #[cfg_attr(feature = "schema", schemars(with = "crate::schema::Path"))]
    pub commitment_path: Vec<Hash>,
    pub leaf: CountsLeaf,
    /// Proves `leaf` in `commitment.counts`.
    #[cfg_attr(feature = "schema", schemars(with = "crate::schema::Path"))]
    pub path: Vec<Hash>,
}
