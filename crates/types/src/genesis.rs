//! The public founding document of a registry.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    OperatorIdentity, Parameters, ProtocolVersion, PublicKey, ReceiptId, RegistryId, Rules,
    hash_value,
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteDefinition {
    pub name: String,
    pub warehouse_key: PublicKey,
    /// From protocol version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_key: Option<PublicKey>,
    pub limits: SiteLimits,
}

/// Precedes the recovery key of a site, where a site without one has the length of its name.
const RECOVERY_KEY_TAG: [u8; 4] = [u8::MAX; 4];

impl BorshSerialize for SiteDefinition {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        if let Some(key) = self.recovery_key {
            BorshSerialize::serialize(&(RECOVERY_KEY_TAG, key), writer)?;
        }
        BorshSerialize::serialize(&(&self.name, self.warehouse_key, self.limits), writer)
    }
}

impl BorshDeserialize for SiteDefinition {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (recovery_key, length) = match BorshDeserialize::deserialize_reader(reader)? {
            RECOVERY_KEY_TAG => {
                <(_, _)>::deserialize_reader(reader).map(|(key, length)| (Some(key), length))?
            }
            length => (None, length),
        };
        let (name, warehouse_key, limits) =
            BorshDeserialize::deserialize_reader(&mut std::io::Read::chain(&length[..], reader))?;
        Ok(Self {
            name,
            warehouse_key,
            recovery_key,
            limits,
        })
    }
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
    /// If set, only about this many receipts are active, and the others are cancelled.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub active_receipt_count: Option<u64>,
}

impl TestState {
    /// Returns the first of the newest receipts, which are all active: nine tenths of
    /// `active_receipt_count`.
    pub fn get_first_recent_id(&self) -> u64 {
        self.active_receipt_count.map_or(0, |count| {
            self.receipt_count.saturating_sub(count - count / 10)
        })
    }

    /// Returns the distance between the active receipts before `get_first_recent_id`, of which the
    /// first has id 0.
    pub fn get_old_stride(&self) -> u64 {
        let old_count = self.active_receipt_count.map_or(0, |count| count / 10);
        (self.get_first_recent_id() / old_count.max(1)).max(1)
    }

    /// Returns whether the generated receipt `id` is active at height 0.
    pub fn is_active(&self, id: ReceiptId) -> bool {
        id.0 >= self.get_first_recent_id() || id.0.is_multiple_of(self.get_old_stride())
    }
}

/// The founding document. Its hash is the registry id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// Precedes an encoded `TestState::active_receipt_count`. No list of sites has this length.
const ACTIVE_COUNT_MARKER: u32 = u32::MAX;

/// The fields in order. `active_receipt_count` precedes `sites` if it is set, because title proofs
/// rely on the encoding from `sites` on.
impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let head = (
            self.format_version,
            &self.name,
            &self.parameters,
            &self.operators,
        );
        BorshSerialize::serialize(&head, writer)?;
        if let Some(count) = self.test_state.and_then(|state| state.active_receipt_count) {
            BorshSerialize::serialize(&(ACTIVE_COUNT_MARKER, count), writer)?;
        }
        BorshSerialize::serialize(&(&self.sites, &self.test_state), writer)
    }
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (format_version, name, parameters, operators, length) =
            <(_, _, _, _, u32)>::deserialize_reader(reader)?;
        let (sites, test_state) = if length == ACTIVE_COUNT_MARKER {
            let (count, sites, state) = <(_, _, Option<TestState>)>::deserialize_reader(reader)?;
            let state = TestState {
                active_receipt_count: Some(count),
                ..state.ok_or(io::ErrorKind::InvalidData)?
            };
            (sites, Some(state))
        } else {
            <(_, _)>::deserialize_reader(&mut length.to_le_bytes().chain(reader))?
        };
        Ok(Self {
            format_version,
            name,
            parameters,
            operators,
            sites,
            test_state,
        })
    }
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
