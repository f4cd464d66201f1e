//! What the ledger stores of one ceremony.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{Committee, EncryptionKey, Hash, OperatorId};

use crate::CeremonyId;

/// From protocol version 5, replaces a withdrawn report. It refers to no leaf.
pub(crate) const WITHDRAWN_REPORT: Hash = Hash([0; 32]);

/// The one dealing that the ledger stores for a dealer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealingEntry {
    pub dealer: OperatorId,
    /// Index of `dealer` in the dealing committee.
    pub dealer_index: u8,
    /// Leaf hash of the dealing.
    pub hash: Hash,
    /// Bit `i` is the member at index `i` of the dealing committee. The dealer's bit is set.
    pub approvals: u128,
    pub is_accepted: bool,
}

impl DealingEntry {
    pub fn is_approved_by(&self, member_index: usize) -> bool {
        self.approvals >> member_index & 1 == 1
    }
}

/// The progress of one attempt at key generation or resharing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CeremonyState {
    pub id: CeremonyId,
    pub started_ms: u64,
    /// The recipients: the committee of `id.epoch`.
    pub committee: Arc<Committee>,
    /// The key of each recipient; empty while the attempt waits for new keys.
    pub encryption_keys: Arc<Vec<EncryptionKey>>,
    /// In ledger order. Once `is_sharing_defined`, exactly the dealings that define the sharing.
    pub dealings: Vec<DealingEntry>,
    pub is_sharing_defined: bool,
    /// Leaf hash of the `PublicSharing` that each recipient reported, or `WITHDRAWN_REPORT`.
    pub reports: BTreeMap<OperatorId, Hash>,
    /// The report that a quorum made, and the time of that quorum.
    pub agreement: Option<(Hash, u64)>,
    pub is_switch_ready: bool,
}

impl CeremonyState {
    /// Returns the key to which this ceremony encrypts the share of `operator`.
    pub fn find_encryption_key(&self, operator: OperatorId) -> Option<&EncryptionKey> {
        self.committee
            .find_index(operator)
            .and_then(|index| self.encryption_keys.get(index))
    }

    pub fn is_awaiting_keys(&self) -> bool {
        self.encryption_keys.is_empty()
    }

    /// Returns whether a quorum of the recipients has made the agreed report.
    pub fn has_ready_quorum(&self) -> bool {
        self.iterate_unready().count() <= self.committee.get_fault_limit()
    }

    pub fn has_withdrawn(&self, recipient: OperatorId) -> bool {
        self.reports.get(&recipient) == Some(&WITHDRAWN_REPORT)
    }

    /// Returns whether a recipient has withdrawn its report, and no quorum is ready without it.
    pub(crate) fn has_lost_ready_quorum(&self) -> bool {
        !self.has_ready_quorum() && self.iterate_unready().any(|id| self.has_withdrawn(id))
    }

    pub fn find_dealing(&self, dealer: OperatorId) -> Option<&DealingEntry> {
        self.dealings
            .iter()
            .find(|dealing| dealing.dealer == dealer)
    }

    /// Iterates over the recipients that have not reported, have withdrawn, or contradict the agreement.
    pub fn iterate_unready(&self) -> impl Iterator<Item = OperatorId> {
        let is_unready = |operator: &OperatorId| match (self.reports.get(operator), &self.agreement)
        {
            (Some(report), Some((agreed, _))) => report != agreed,
            (report, _) => report.is_none_or(|report| *report == WITHDRAWN_REPORT),
        };
        self.committee
            .members
            .iter()
            .map(|member| member.id)
            .filter(is_unready)
    }

    /// Adds the approval of the member at `member_index` of `dealers` to the dealing at `index`.
    pub(crate) fn add_approval(&mut self, dealers: &Committee, index: usize, member_index: usize) {
        let dealing = &mut self.dealings[index];
        dealing.approvals |= 1 << member_index;
        dealing.is_accepted = dealing.approvals.count_ones() as usize > dealers.get_fault_limit();
        if self
            .dealings
            .iter()
            .filter(|dealing| dealing.is_accepted)
            .count()
            == dealers.get_quorum()
        {
            self.dealings.retain(|dealing| dealing.is_accepted);
            self.is_sharing_defined = true;
        }
    }
}
