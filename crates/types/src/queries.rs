//! Parameters and answers of the HTTP API's listings and history. They have no proofs, but every
//! honest operator answers a query that names a period or a last height with the same bytes.
//!
//! | Route | Request | Response |
//! |---|---|---|
//! | `GET /v1/accounts/{id}/receipts` | [`PageQuery`], `ProofQuery`, [`DigestQuery`] | [`ReceiptPage`] |
//! | `GET /v1/sites/{id}/receipts` | the same | [`ReceiptPage`] |
//! | `GET /v1/sites/{id}/active` | [`IdCursor`], `ProofQuery`, [`DigestQuery`] | [`IdPage`] |
//! | `GET /v1/sites/{id}/numbers` | [`NumberQuery`] | [`NumberMatches`] |
//! | `GET /v1/sites/{id}/serials` | [`SerialRange`], `ProofQuery` | `ReceiptsRequest` |
//! | `GET /v1/deals/validity` | [`DealInterval`], `ProofQuery` | [`DealValidity`] |
//! | `GET /v1/receipts/{id}/history` | [`PageQuery`], [`CursorPeriodQuery`], [`HeightRange`], [`DigestQuery`] | [`ChangePage`] |
//! | `GET /v1/changes` | the same, and [`ChangeFilter`] | [`ChangePage`] |
//! | `GET /v1/requests/{id}/history` | | [`crate::signed_history::SignedHistory`] |

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use crate::ChangeKind;
use crate::{
    AccountId, CommodityId, DealId, Hash, Height, OrderStep, Outcome, Period, PublicKey, ReceiptId,
    RequestId, SiteId, Unit,
};

pub const DEFAULT_PAGE_LENGTH: usize = 100;
/// Most receipts in a [`ReceiptPage`].
pub const MAX_PAGE_RECEIPTS: usize = 1_000;
/// Most ids in an [`IdPage`].
pub const MAX_PAGE_IDS: usize = 65_536;
/// Most serials in [`NumberMatches`].
pub const MAX_NUMBER_MATCHES: usize = 64;
/// Most changes in a [`ChangePage`].
pub const MAX_PAGE_CHANGES: usize = 5_000;
/// Most accounts in [`ChangeFilter::released_by`].
pub const MAX_FILTER_PLEDGEES: usize = 256;
/// Bits of a change's cursor below its height. An operation that changes anything has at least 13
/// bytes, so a block has fewer than `2^20` of them.
const ORDINAL_BITS: u32 = 20;

/// Selects up to `limit` items, from the one at `cursor` or else from the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct PageQuery {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<u64>,
    /// Default 100; at most 1,000 receipts or 5,000 changes.
    pub limit: Option<usize>,
}

impl PageQuery {
    /// Returns `limit` or its default, within 1 and `maximum`.
    pub fn get_limit(&self, maximum: usize) -> usize {
        self.limit.unwrap_or(DEFAULT_PAGE_LENGTH).clamp(1, maximum)
    }
}

/// Limits a query of changes to the blocks from `from_height`, unless it has a cursor, up to
/// `last_height`. An operator that lacks one of them refuses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct HeightRange {
    /// The first block if there is no `cursor`.
    pub from_height: Option<Height>,
    /// The last block.
    pub last_height: Option<Height>,
}

/// Tells a cursor of lost blocks from the equal one of the chain that has replaced them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct CursorPeriodQuery {
    /// The period of the checkpoint up to which the page or portfolio of the cursor was read.
    pub cursor_period: Option<Period>,
}

/// With `digest`, the response is the [`AnswerDigest`] of the answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct DigestQuery {
    /// Return only `{"digest": HEX}`, the SHA-256 hash of the body.
    #[serde(default)]
    pub digest: bool,
}

/// The SHA-256 hash of a response body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswerDigest {
    pub digest: Hash,
}

/// The response of `GET /v1/sites/suspended`, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct SuspendedSites {
    pub sites: Vec<crate::SiteId>,
    /// The last suspension of each site since protocol version 5, which may have ended.
    #[serde(default)]
    pub suspensions: Vec<Suspension>,
}

/// A suspension that began in `period`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct Suspension {
    pub site: crate::SiteId,
    pub period: crate::Period,
}

impl SuspendedSites {
    /// Iterates over the sites whose last suspension began after period `start`, and by period `end`.
    pub fn iterate_recent_sites(
        &self,
        start: Option<crate::Period>,
        end: Option<crate::Period>,
    ) -> impl Iterator<Item = crate::SiteId> {
        let is_recent =
            move |period| start.is_some_and(|start| start < period) && Some(period) <= end;
        (self.suspensions.iter())
            .filter(move |entry| is_recent(entry.period))
            .map(|entry| entry.site)
    }
}

/// The time during which a deal can commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct DealInterval {
    /// The start of the deal.
    pub valid_from_ms: u64,
    /// Its deadline.
    pub deadline_ms: u64,
}

/// The response of `GET /v1/deals/validity`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct DealValidity {
    /// Whether a restart has voided the deals with that start and deadline.
    pub is_void: bool,
}

/// Selects a page of ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct IdCursor {
    /// 0, or the `next_cursor` of the previous page.
    pub cursor: Option<ReceiptId>,
}

/// Ascending receipt ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct IdPage {
    pub receipts: Vec<ReceiptId>,
    /// Null on the last page, which is the only one with fewer than 65,536 ids.
    pub next_cursor: Option<ReceiptId>,
}

impl IdPage {
    /// Returns the page with the first of the ascending `ids`.
    pub fn new(mut ids: Vec<ReceiptId>) -> Self {
        ids.truncate(MAX_PAGE_IDS);
        Self {
            next_cursor: ids.get(MAX_PAGE_IDS - 1).map(|last| last.get_next()),
            receipts: ids,
        }
    }

    /// Returns whether `new` could return this page for ids from `first` and below `end`.
    pub fn is_well_formed(&self, first: ReceiptId, end: u64) -> bool {
        let ids = &self.receipts;
        ids.len() <= MAX_PAGE_IDS
            && ids.is_sorted_by(|left, right| left < right)
            && ids.iter().all(|id| (first.0..end).contains(&id.0))
            && self.next_cursor == ids.get(MAX_PAGE_IDS - 1).map(|last| last.get_next())
    }
}

/// Looks up a receipt number among those that a site has issued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct NumberQuery {
    /// The fingerprint of the number.
    pub fingerprint: u64,
    /// Also selects the numbers with this similarity hash.
    pub similarity_hash: Option<u32>,
    /// The size of the terms tree in the state to search.
    pub terms_count: u64,
    /// The least serial to return.
    #[serde(default)]
    pub first_serial: u64,
}

/// The response of `GET /v1/sites/{id}/numbers`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct NumberMatches {
    /// The site's first serials, which a test registry generated and the search leaves out.
    pub generated_count: u64,
    /// The site's next serial in the searched state.
    pub next_serial: u64,
    /// The first 64 serials whose numbers have the fingerprint or the similarity hash.
    pub serials: Vec<u64>,
}

/// The state of receipts, in order of id. A cursor is a receipt id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct ReceiptPage {
    pub receipts: Vec<crate::Receipt>,
    /// `None` after the last receipt.
    pub next_cursor: Option<u64>,
}

/// Consecutive serial numbers of a site; `count` is at most `api::MAX_PROOF_RECEIPTS`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct SerialRange {
    /// The first of the consecutive serial numbers.
    pub first_serial: u64,
    /// The number of serial numbers, at most 256.
    pub count: u32,
}

/// A committed operation of an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Change {
    /// The position among all changes, which is the same on every operator.
    pub cursor: u64,
    pub height: Height,
    pub timestamp_ms: u64,
    pub request_id: RequestId,
    pub signer: AccountId,
    pub kind: ChangeKind,
    /// The changed or issued receipt, and its version after the change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<ReceiptId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<u32>,
    /// The new holder, after an issue, a transfer or an enforcement.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holder: Option<AccountId>,
    /// The new pledgee, after a pledge or an issue.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pledgee: Option<AccountId>,
    /// The receipts that a split created.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<ReceiptId>,
    /// The opened account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account: Option<AccountId>,
    /// The immutable fields of `receipt`. The feed and a title have them all. A request proof has
    /// only those that an issue states.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<SiteId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commodity: Option<CommodityId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quantity: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unit: Option<Unit>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms_index: Option<u32>,
    /// The quantity of each of `parts`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub part_quantities: Vec<u64>,
    /// The deal to which the change belongs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deal: Option<DealId>,
    /// What the change means, if `signer` did not ask for it as `kind` suggests.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<ChangeCause>,
    /// The loan that the pledgor named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The key that signed: the account's or a delegate's. Absent if the ledger derived the request,
    /// except that the feed gives an operation on a part the key of the request that created it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<PublicKey>,
    /// In the feed, the keys other than `key` that signed the leg, or the legs of a lock.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cosigners: Vec<PublicKey>,
    /// The hash of the document under which the registrar acts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<Hash>,
    /// The account that `order` concerns: the holder before the hold, or the one whose keys change.
    /// In the feed, also the holder of an `unlock` from protocol version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<AccountId>,
    /// When the act that a notice announces takes effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub due_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case")]
pub enum ChangeCause {
    /// The pledge locks the receipt for the deal.
    Lock,
    /// The release ends that lock.
    Unlock,
    /// A quorum has replaced the keys.
    SiteKeys,
    /// The registrar holds the receipt.
    Hold,
    /// It holds the receipt, and will transfer it at `due_ms`.
    TransferNotice,
    /// It holds the receipt, and will cancel it at `due_ms`.
    VoidNotice,
    /// It will replace the keys at `due_ms`. Until then, no check of both keys passes.
    RekeyNotice,
    /// The hold has ended, and `owner` is the holder again.
    Lift,
    /// The registrar's transfer has taken effect.
    OrderedTransfer,
    /// The registrar's cancellation has taken effect.
    Void,
    /// The pledge from before the hold continues.
    RestoredPledge,
    /// The registrar has replaced the keys.
    Rekey,
    /// It will not replace them.
    RekeyCancellation,
    /// A cause of a later release.
    #[serde(other)]
    Other,
}

impl From<OrderStep> for ChangeCause {
    fn from(step: OrderStep) -> Self {
        match step {
            OrderStep::Hold => Self::Hold,
            OrderStep::TransferNotice => Self::TransferNotice,
            OrderStep::VoidNotice => Self::VoidNotice,
            OrderStep::RekeyNotice => Self::RekeyNotice,
            OrderStep::Lift => Self::Lift,
            OrderStep::OrderedTransfer => Self::OrderedTransfer,
            OrderStep::Void => Self::Void,
            OrderStep::RestoredPledge => Self::RestoredPledge,
            OrderStep::Rekey => Self::Rekey,
            OrderStep::RekeyCancellation => Self::RekeyCancellation,
        }
    }
}

impl Change {
    /// Copies the immutable fields of `receipt`.
    pub fn set_receipt_fields(&mut self, receipt: &crate::Receipt) {
        (self.site, self.commodity) = (Some(receipt.site), Some(receipt.commodity));
        (self.quantity, self.unit) = (Some(receipt.quantity), Some(receipt.unit));
        self.terms_index = Some(receipt.terms_index);
    }

    /// Iterates over the accounts that the change names.
    pub fn iterate_accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        [
            Some(self.signer),
            self.holder,
            self.pledgee,
            self.account,
            self.owner,
        ]
        .into_iter()
        .flatten()
    }
}

/// Returns the cursor of the first change at `height`.
pub fn get_first_cursor(height: Height) -> u64 {
    height.0.saturating_mul(1 << ORDINAL_BITS)
}

pub fn get_cursor_height(cursor: u64) -> Height {
    Height(cursor >> ORDINAL_BITS)
}

/// Selects the changes that name `account`, and every enforcement, because an enforcement does not
/// name the holder who loses the receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct ChangeFilter {
    /// Only changes that name this account, and every enforcement.
    pub account: Option<AccountId>,
    /// Also selects the releases of these pledgees, because a release does not name the holder
    /// either. A query separates them with commas.
    #[cfg_attr(feature = "schema", schemars(with = "String"))]
    #[serde(default, deserialize_with = "parse_pledgees")]
    pub released_by: Vec<AccountId>,
}

fn parse_pledgees<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Vec<AccountId>, D::Error> {
    use serde::de::Error;
    let text = <String as Deserialize>::deserialize(input)?;
    let ids = text.split_terminator(',');
    if ids.clone().count() > MAX_FILTER_PLEDGEES {
        let message = format!("expected at most {MAX_FILTER_PLEDGEES} accounts");
        return Err(Error::custom(message));
    }
    ids.map(|id| id.parse().map_err(Error::custom)).collect()
}

impl ChangeFilter {
    pub fn from_account(account: Option<AccountId>) -> Self {
        Self {
            account,
            released_by: Vec::new(),
        }
    }

    pub fn is_match(&self, change: &Change) -> bool {
        self.account.is_none_or(|account| {
            change.kind.replaces_unnamed_holder()
                || change.iterate_accounts().any(|id| id == account)
                || (change.kind.has_unnamed_holder() && self.released_by.contains(&change.signer))
        })
    }
}

/// Continues a title proof that one response cannot hold: it selects the requests up to
/// `last_height` that lead to `version`. The default is the proved version and height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct TitleQuery {
    /// The version to which the requests lead; by default the proved one.
    pub version: Option<u32>,
    /// The last block to search.
    pub last_height: Option<Height>,
}

/// Changes in order of execution. A page may be short or empty although `has_more` is set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct ChangePage {
    pub changes: Vec<Change>,
    /// Continues after this page, now or later.
    pub next_cursor: u64,
    pub has_more: bool,
    /// The operator has no history below this height.
    pub first_height: Height,
}

/// A page of changes. One without a last height also has the period to send with its cursor.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct DatedPage {
    #[serde(flatten)]
    pub page: ChangePage,
    /// Without `last_height`, the period to send with `next_cursor`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor_period: Option<Period>,
}

/// The result of a request, as the log has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct PastResult {
    pub outcome: Outcome,
    pub height: Height,
    pub timestamp_ms: u64,
    /// The first receipt and the first account that the request created.
    pub first_receipt: Option<ReceiptId>,
    pub first_account: Option<AccountId>,
}

/// The result of a request, if it has one in a block with a timestamp in the searched range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct RequestHistory {
    pub result: Option<PastResult>,
    /// 0 if the search started at the first block.
    pub first_timestamp_ms: u64,
    pub last_timestamp_ms: u64,
}

/// The response of `GET /v1/sites/{id}/quota`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct SiteQuota {
    /// The receipts that count against `receipt_quota`.
    pub active_count: u64,
    /// The bound of the site's `receipt_count`.
    pub lifetime_limit: u64,
    /// The lowest serial that the two limits do not let the site issue now.
    pub serial_limit: u64,
}
