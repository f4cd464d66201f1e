//! The public founding document of a registry.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    OperatorIdentity, Parameters, ProtocolVersion, PublicKey, RegistryId, Rules, hash_value,
};

/// The limits within which a site issues receipts and opens accounts.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct SiteLimits {
    /// Most active receipts of the site. Protocol version 1 also counts the retired ones.
    pub receipt_quota: u64,
    /// Most accounts that the site's warehouse sponsors.
    pub account_quota: u32,
    /// Largest outstanding quantity, over all commodities.
    pub capacity_tonnes: u64,
    pub is_active: bool,
}

/// A site to create, with a new account for its warehouse.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteDefinition {
    pub name: String,
    pub warehouse_key: PublicKey,
    pub limits: SiteLimits,
}

/// Generated accounts and receipts of a test registry, whose keys derive from a public seed.
/// Receipt `i` belongs to site 0 and is held by account `i mod account_count`; account 0 is the
/// warehouse of site 0.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct TestState {
    pub receipt_count: u64,
    pub account_count: u32,
    pub terms_bytes: u32,
    pub has_incompressible_terms: bool,
}

/// The founding document. Its hash is the registry id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The protocol version at which the registry starts.
    pub format_version: u8,
    pub name: String,
    pub parameters: Parameters,
    /// Sorted by id.
    pub operators: Vec<OperatorIdentity>,
    /// Empty if `test_state` is set.
    pub sites: Vec<SiteDefinition>,
    pub test_state: Option<TestState>,
}

impl Genesis {
    /// Returns the rules of the first block. Those of later blocks are in the replicated state.
    pub fn get_initial_rules(&self) -> Rules {
        Rules {
            version: ProtocolVersion(self.format_version),
            parameters: self.parameters,
        }
    }

    /// Returns the genesis of another registry, which starts at `version`.
    #[must_use]
    pub fn with_protocol_version(self, version: ProtocolVersion) -> Self {
        Self {
            format_version: version.0,
            ..self
        }
    }

    pub fn compute_registry_id(&self) -> RegistryId {
        RegistryId(hash_value("vidalia/genesis/v1", self).0)
    }
}
