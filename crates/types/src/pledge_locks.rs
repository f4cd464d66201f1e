//! The locks of a pledgee. They change no receipt, and no proof is keyed by the locked receipt.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{DealId, Height, ReceiptId};

/// The query of `GET /v1/accounts/{id}/locks`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct PledgeLocksQuery {
    /// A block of the last 100 s.
    pub height: Height,
}

/// Until `deadline_ms`, the pledgee cannot release or enforce a receipt, and `deal` can end its pledge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct PledgeLock {
    pub deal: DealId,
    pub deadline_ms: u64,
}

/// The pledges that one account has locked for one deal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct LockedPledges {
    #[serde(flatten)]
    pub lock: PledgeLock,
    pub receipts: Vec<ReceiptId>,
}

/// The response of `GET /v1/accounts/{id}/locks`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct PledgeLocksResponse {
    /// By ascending deal id.
    pub locks: Vec<LockedPledges>,
}

/// The lock of each locked pledge.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PledgeLocks(pub BTreeMap<ReceiptId, PledgeLock>);

impl PledgeLocks {
    /// For a document that is verified offline, which shows no such lock.
    pub const NONE: &Self = &Self(BTreeMap::new());

    pub fn find_lock(&self, id: ReceiptId) -> Option<PledgeLock> {
        self.0.get(&id).copied()
    }
}

impl From<PledgeLocksResponse> for PledgeLocks {
    fn from(response: PledgeLocksResponse) -> Self {
        let iterate_locks =
            |LockedPledges { lock, receipts }| receipts.into_iter().map(move |id| (id, lock));
        Self(response.locks.into_iter().flat_map(iterate_locks).collect())
    }
}
