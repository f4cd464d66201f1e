//! Deals: requests of several accounts that commit in one block or not at all
//! (`docs/protocol/deals.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, DealId, Operation, PublicKey, RequestId, Signature, decode, hash_value,
    limits::MAX_EXPIRY_MS,
};

/// The pledgee of a receipt that its holder has locked, the holder and the pledgee of one that the
/// registrar holds, and the signer of what no account signs. No account has this id.
pub const LEDGER_ACCOUNT: AccountId = AccountId(u32::MAX - 1);
/// The expiry of every leg and derived request: 9999-01-01. No block executes such a request by
/// itself, and no client concludes from the blocks before that time that it has expired.
pub const INNER_EXPIRY_MS: u64 = 253_370_764_800_000;
/// Longest time from a draft to its deadline.
pub const MAX_DEAL_LIFETIME_MS: u64 = 7 * 24 * 3_600_000;
/// Longest validity interval. The margin lets a draft start before its author's clock.
pub const MAX_DEAL_INTERVAL_MS: u64 = MAX_DEAL_LIFETIME_MS + MAX_EXPIRY_MS;
/// A holder's lock uses two versions of each receipt: for the pledge and for its release.
pub const LOCK_VERSION_COUNT: u32 = 2;
/// Most signatures on one leg, and so most approvals that a delegate can need.
pub const MAX_APPROVALS: usize = 4;

/// What one account does in a deal. Without operations, it confirms the deal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leg {
    pub account: AccountId,
    pub operations: Vec<Operation>,
}

/// The content of a deal, to which each of its legs commits.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Deal {
    /// The deal executes only in a block with a timestamp in `valid_from_ms..deadline_ms`.
    pub valid_from_ms: u64,
    pub deadline_ms: u64,
    /// Distinguishes deals that are otherwise equal.
    pub nonce: u32,
    /// The parties that lock their legs, in ascending order.
    pub locking_accounts: Vec<AccountId>,
    /// In the order of execution.
    pub legs: Vec<Leg>,
}

/// The signature of `key` on the request of one leg. It states the request's id, so that lanes
/// verify it without decoding the deal; execution compares the id.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct LegSignature {
    pub leg_index: u8,
    pub key: PublicKey,
    pub request_id: RequestId,
    pub signature: Signature,
}

/// A deal and some of its signatures, in ascending order of `leg_index` and `key`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SignedDeal {
    pub signatures: Vec<LegSignature>,
    pub deal: Deal,
}

/// A leg, or one of its operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DealStep<'a> {
    /// The `operation_index` of a rejection at this step. That of the deal as a whole is 0.
    pub index: usize,
    pub leg_index: usize,
    pub account: AccountId,
    /// `None` for the leg itself, which precedes its operations.
    pub operation: Option<&'a Operation>,
}

impl Deal {
    pub fn compute_id(&self) -> DealId {
        DealId(hash_value("vidalia/deal/v1", self).0)
    }

    pub fn has_party(&self, account: AccountId) -> bool {
        self.legs.iter().any(|leg| leg.account == account)
    }

    /// Iterates over each leg and its operations, in the order of execution.
    pub fn iterate_steps(&self) -> impl Iterator<Item = DealStep<'_>> {
        let steps = self.legs.iter().enumerate().flat_map(|(leg_index, leg)| {
            let operations = std::iter::once(None).chain(leg.operations.iter().map(Some));
            operations.map(move |operation| (leg_index, leg.account, operation))
        });
        (steps.zip(1..)).map(|((leg_index, account, operation), index)| DealStep {
            index,
            leg_index,
            account,
            operation,
        })
    }
}

/// The offset of the operation count in the body of an account's request.
const OPERATIONS_OFFSET: usize = 1 + 5 + 8 + 4;
/// One operation, with the index of `Operation::Governance`.
const SINGLE_PAYLOAD: [u8; 5] = [1, 0, 0, 0, 9];
const LEG_SIGNATURE_BYTES: usize = 1 + 32 + 32 + 64;

/// Iterates over the signatures that the encoded `body` carries if it submits or locks a deal. It
/// reads fixed offsets, whether or not the rest decodes.
#[inline]
pub(crate) fn iterate_leg_signatures(body: &[u8]) -> impl Iterator<Item = LegSignature> {
    let entries = find_signature_entries(body).unwrap_or_default();
    (entries.chunks_exact(LEG_SIGNATURE_BYTES)).filter_map(|entry| decode(entry).ok())
}

#[inline]
fn find_signature_entries(body: &[u8]) -> Option<&[u8]> {
    let payload = (body.get(OPERATIONS_OFFSET..)?).strip_prefix(&SINGLE_PAYLOAD)?;
    // The second byte is the tag of the signer. The payload follows its length.
    let (0, [0 | 1, signatures @ ..]) = (body[1], payload.get(size_of::<u32>()..)?) else {
        return None;
    };
    let (count, entries) = signatures.split_first_chunk()?;
    entries.get(..(u32::from_le_bytes(*count) as usize).checked_mul(LEG_SIGNATURE_BYTES)?)
}
