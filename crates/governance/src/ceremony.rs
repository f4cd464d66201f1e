//! One ceremony on the ledger: dealings, their approvals and readiness reports.
//!
//! The current committee deals and approves; the next committee receives and reports. A dealing
//! is accepted with `f + 1` approvals, so an honest operator has verified it. A sharing is agreed
//! with a quorum of equal reports, so an honest operator has computed it.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_dealing::get_dealing_length;
use vidalia_types::{Committee, EncryptionKey, Hash, OperatorId, PublicSharing, encode};

use crate::{CeremonyId, Governance, GovernanceError, error::check_length};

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
    /// The key of each recipient, fixed at the start.
    pub encryption_keys: Arc<Vec<EncryptionKey>>,
    /// In ledger order. Once `is_sharing_defined`, exactly the dealings that define the sharing.
    pub dealings: Vec<DealingEntry>,
    pub is_sharing_defined: bool,
    /// Leaf hash of the `PublicSharing` that each recipient reported.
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
            .map(|index| &self.encryption_keys[index])
    }

    pub fn find_dealing(&self, dealer: OperatorId) -> Option<&DealingEntry> {
        self.dealings
            .iter()
            .find(|dealing| dealing.dealer == dealer)
    }

    /// Iterates over the recipients that have not reported, or that contradict the agreement.
    pub fn iterate_unready(&self) -> impl Iterator<Item = OperatorId> {
        let is_unready = |operator: &OperatorId| match (self.reports.get(operator), &self.agreement)
        {
            (Some(report), Some((agreed, _))) => report != agreed,
            (report, _) => report.is_none(),
        };
        self.committee
            .members
            .iter()
            .map(|member| member.id)
            .filter(is_unready)
    }

    /// Adds the approval of the member at `member_index` of `dealers` to the dealing at `index`.
    fn add_approval(&mut self, dealers: &Committee, index: usize, member_index: usize) {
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

impl Governance {
    /// Returns the bytes of `dealing`, an entry of the running or the completed ceremony.
    pub fn get_dealing_bytes(&self, dealing: &DealingEntry) -> &[u8] {
        &self.blobs[&dealing.hash]
    }

    /// Returns the running ceremony if it is `id` and in the phase that `is_sharing_defined` names.
    fn require_ceremony(
        &self,
        id: CeremonyId,
        is_sharing_defined: bool,
    ) -> Result<&CeremonyState, GovernanceError> {
        self.get_running_ceremony()
            .filter(|ceremony| {
                ceremony.id == id && ceremony.is_sharing_defined == is_sharing_defined
            })
            .ok_or(GovernanceError::WrongCeremony(id))
    }

    pub(crate) fn edit_ceremony(&mut self) -> &mut CeremonyState {
        self.edit_state()
            .ceremony
            .as_mut()
            .expect("the caller found a running ceremony")
    }

    pub(crate) fn store_dealing(
        &mut self,
        dealer: OperatorId,
        id: CeremonyId,
        dealing: Vec<u8>,
    ) -> Result<(), GovernanceError> {
        let dealer_index = self.require_member(dealer)?;
        let ceremony = self.require_ceremony(id, false)?;
        if ceremony.find_dealing(dealer).is_some() {
            return Err(GovernanceError::Redundant);
        }
        let recipients = &ceremony.committee;
        let expected_length = get_dealing_length(recipients.members.len(), recipients.get_quorum());
        check_length("bytes of dealing", expected_length, dealing.len())?;
        let entry = DealingEntry {
            dealer,
            dealer_index: dealer_index as u8,
            hash: self.store_blob(dealing),
            approvals: 0,
            is_accepted: false,
        };
        let dealers = self.state.committee.clone();
        let ceremony = self.edit_ceremony();
        ceremony.dealings.push(entry);
        ceremony.add_approval(&dealers, ceremony.dealings.len() - 1, dealer_index);
        Ok(())
    }

    /// Counts each of `approvals` that names a stored dealing which still needs it, and ignores
    /// the others: other operators' approvals may have overtaken a part of the batch.
    pub(crate) fn approve_dealings(
        &mut self,
        approver: OperatorId,
        id: CeremonyId,
        approvals: &[(OperatorId, Hash)],
    ) -> Result<(), GovernanceError> {
        let approver_index = self.require_member(approver)?;
        self.require_ceremony(id, false)?;
        let dealers = self.state.committee.clone();
        let mut result = Err(GovernanceError::Redundant);
        for &(dealer, hash) in approvals.iter().take(dealers.members.len()) {
            let Ok(ceremony) = self.require_ceremony(id, false) else {
                break;
            };
            let index = ceremony.dealings.iter().position(|dealing| {
                dealing.dealer == dealer
                    && dealing.hash == hash
                    && !dealing.is_accepted
                    && !dealing.is_approved_by(approver_index)
            });
            if let Some(index) = index {
                self.edit_ceremony()
                    .add_approval(&dealers, index, approver_index);
                result = Ok(());
            }
        }
        result
    }

    pub(crate) fn record_report(
        &mut self,
        now_ms: u64,
        recipient: OperatorId,
        id: CeremonyId,
        sharing: &PublicSharing,
    ) -> Result<(), GovernanceError> {
        let ceremony = self.require_ceremony(id, true)?;
        if ceremony.committee.find_index(recipient).is_none() {
            return Err(GovernanceError::NotMember(recipient));
        }
        if ceremony.reports.contains_key(&recipient) {
            return Err(GovernanceError::Redundant);
        }
        check_length(
            "public shares",
            ceremony.committee.members.len(),
            sharing.public_shares.len(),
        )?;
        if let Some(group_key) = self.get_group_key().filter(|key| *key != sharing.group_key) {
            return Err(GovernanceError::WrongGroupKey(group_key.into()));
        }
        let hash = self.store_blob(encode(sharing));
        let ceremony = self.edit_ceremony();
        ceremony.reports.insert(recipient, hash);
        let equal_count = ceremony
            .reports
            .values()
            .filter(|report| **report == hash)
            .count();
        if equal_count == ceremony.committee.get_quorum() {
            ceremony.agreement = Some((hash, now_ms));
        }
        Ok(())
    }
}
