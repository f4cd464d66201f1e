//! One ceremony on the ledger: dealings, their approvals and readiness reports.
//!
//! The current committee deals and approves; the next committee receives and reports. A dealing
//! is accepted with `f + 1` approvals, so an honest operator has verified it. A sharing is agreed
//! with a quorum of equal reports, so an honest operator has computed it.

use vidalia_dealing::get_dealing_length;
use vidalia_types::{Hash, OperatorId, PublicSharing, encode};

use crate::{
    CeremonyId, Governance, GovernanceError,
    ceremony_state::{CeremonyState, DealingEntry, WITHDRAWN_REPORT},
    error::check_length,
};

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
                ceremony.id == id
                    && !ceremony.is_awaiting_keys()
                    && ceremony.is_sharing_defined == is_sharing_defined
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

    /// A withdrawal is final for the attempt. A ready switch keeps its agreement until it is cancelled.
    pub(crate) fn withdraw_report(
        &mut self,
        recipient: OperatorId,
        id: CeremonyId,
    ) -> Result<(), GovernanceError> {
        let ceremony = self.require_ceremony(id, true)?;
        if !ceremony.reports.contains_key(&recipient) || ceremony.has_withdrawn(recipient) {
            return Err(GovernanceError::Redundant);
        }
        let ceremony = self.edit_ceremony();
        ceremony.reports.insert(recipient, WITHDRAWN_REPORT);
        if !ceremony.is_switch_ready && !ceremony.has_ready_quorum() {
            ceremony.agreement = None;
        }
        Ok(())
    }
}
