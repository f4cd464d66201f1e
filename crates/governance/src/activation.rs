//! Changes of the protocol version and of the parameters (`docs/protocol/versions.md`).
//!
//! Version 4 applies from the first block with `Block::activates`. Any other version is scheduled by
//! one block and applies from the following one, so a release that lacks it still computes the root
//! of the scheduling block.

use vidalia_types::{
    Block, OperatorId, ParameterOverride, Parameters, ProtocolVersion, Rules, Signature,
    UnsupportedVersion,
};

use crate::{
    Activation, ActivationStatement, Governance, GovernanceError, parameters::build_next_parameters,
};

/// Time for which one member after another may activate version 2 under any leader.
const ACTIVATION_SLOT_MS: u64 = 20_000;

impl Governance {
    /// Returns the rules of the block in execution, or else of the last executed block.
    pub fn get_rules(&self) -> &Rules {
        &self.rules
    }

    /// Returns the version of the next block and the parameters of the next epoch.
    pub fn get_scheduled_rules(&self) -> &Rules {
        &self.scheduled_rules
    }

    /// Adopts the version of `block`, before its first request. An error changes nothing.
    pub fn begin_block(&mut self, block: &Block) -> Result<(), UnsupportedVersion> {
        let is_activation = block.activates && self.scheduled_rules.version < ProtocolVersion::V4;
        if is_activation {
            self.schedule_version(ProtocolVersion::V4);
        }
        let version = self.scheduled_rules.version;
        if version != self.rules.version {
            version.check_support()?;
            self.lapse_open_proposals(|_| true);
            self.rules.version = version;
        }
        self.cancel_switch_after_restart(block, is_activation);
        Ok(())
    }

    /// Checks that `actual` directly follows the current version, and that none is scheduled.
    pub(crate) fn check_next_version(
        &self,
        actual: ProtocolVersion,
    ) -> Result<(), GovernanceError> {
        let current = self.scheduled_rules.version;
        (current == self.rules.version && current.0.checked_add(1) == Some(actual.0))
            .then_some(())
            .ok_or(GovernanceError::WrongProtocolVersion { current, actual })
    }

    pub(crate) fn schedule_version(&mut self, version: ProtocolVersion) {
        self.edit_state();
        self.scheduled_rules.version = version;
    }

    /// Returns the parameters of the next epoch if `change` applies.
    pub(crate) fn check_parameter(
        &self,
        change: &ParameterOverride,
    ) -> Result<Parameters, GovernanceError> {
        Ok(build_next_parameters(
            &self.rules,
            self.scheduled_rules.parameters,
            change,
        )?)
    }

    pub(crate) fn schedule_parameter(
        &mut self,
        change: &ParameterOverride,
    ) -> Result<(), GovernanceError> {
        self.scheduled_rules.parameters = self.check_parameter(change)?;
        let state = self.edit_state();
        state.is_refresh_approved |= state.ceremony.is_none();
        Ok(())
    }

    /// Returns what members sign to leave version 1 now; `None` once version 2 is scheduled.
    pub(crate) fn build_activation_statement(&self) -> Option<ActivationStatement> {
        (self.scheduled_rules.version == ProtocolVersion::V1).then_some(ActivationStatement {
            registry_id: self.registry_id,
            epoch: self.get_committee().epoch,
            version: ProtocolVersion::V2,
        })
    }

    /// Returns whether `signature` is that of the member `signer` on `build_activation_statement`.
    fn verify_version_approval(&self, signer: OperatorId, signature: &Signature) -> bool {
        (self.build_activation_statement())
            .zip(self.get_committee().find_member(signer))
            .is_some_and(|(statement, member)| statement.is_signed_by(member, signature))
    }

    /// Schedules version 2 if a quorum of the committee signed `activation`. Otherwise it has the
    /// effect of a payload that does not decode, so it cannot use up a rate limit.
    ///
    /// Each check can cost a quorum of verifications, so `block` checks at most two activations: the
    /// first of its proposer, and the first of the member whose slot contains its timestamp.
    pub(crate) fn apply_activation(
        &mut self,
        block: &Block,
        submitter: OperatorId,
        activation: &Activation,
    ) -> Result<(), GovernanceError> {
        let members = &self.get_committee().members;
        let slot_index = block.timestamp_ms / ACTIVATION_SLOT_MS % members.len() as u64;
        let is_checked = [block.proposer, members[slot_index as usize].id].contains(&submitter)
            && self.activation_heights.insert(submitter, block.height) != Some(block.height);
        let signatures = &activation.signatures;
        let statement = (self.build_activation_statement())
            .filter(|_| is_checked && signatures.len() == self.get_committee().get_quorum())
            .filter(|_| signatures.is_sorted_by(|left, right| left.0 < right.0))
            .filter(|_| {
                (signatures.iter())
                    .all(|(signer, signature)| self.verify_version_approval(*signer, signature))
            })
            .ok_or(GovernanceError::Malformed)?;
        self.schedule_version(statement.version);
        Ok(())
    }
}
