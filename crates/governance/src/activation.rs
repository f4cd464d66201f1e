//! Changes of the protocol version and of the parameters (`docs/protocol/versions.md`).
//!
//! A version is scheduled by one block and applies from the following one, so a release that lacks
//! it still computes the root of the scheduling block.

use std::collections::BTreeSet;

use vidalia_types::{
    Epoch, OperatorId, ParameterOverride, Parameters, ProtocolVersion, Rules, Signature,
    UnsupportedVersion,
};

use crate::{
    Activation, ActivationStatement, Governance, GovernanceError, parameters::build_next_parameters,
};

/// The members whose signature this process has found valid in an `Activation`. It is not part of
/// the replicated state, and decides only the order in which signatures are verified.
#[derive(Clone, Debug, Default)]
pub(crate) struct KnownApprovers {
    epoch: Epoch,
    operators: BTreeSet<OperatorId>,
}

impl Governance {
    /// Returns the rules of the block in execution, or else of the last executed block.
    pub fn get_rules(&self) -> &Rules {
        &self.rules
    }

    /// Returns the version of the next block and the parameters of the next epoch.
    pub fn get_scheduled_rules(&self) -> &Rules {
        &self.scheduled_rules
    }

    /// Adopts the scheduled version, before the first request of a block. An error changes nothing.
    pub fn begin_block(&mut self) -> Result<(), UnsupportedVersion> {
        let version = self.scheduled_rules.version;
        if version != self.rules.version {
            version.check_support()?;
            self.lapse_open_proposals(|_| true);
            self.rules.version = version;
        }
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
    pub fn build_activation_statement(&self) -> Option<ActivationStatement> {
        (self.scheduled_rules.version == ProtocolVersion::V1).then_some(ActivationStatement {
            registry_id: self.registry_id,
            epoch: self.get_committee().epoch,
            version: ProtocolVersion::V2,
        })
    }

    /// Returns whether `signature` is that of the member `signer` on `build_activation_statement`.
    pub fn verify_version_approval(&self, signer: OperatorId, signature: &Signature) -> bool {
        (self.build_activation_statement())
            .zip(self.get_committee().find_member(signer))
            .is_some_and(|(statement, member)| statement.is_signed_by(member, signature))
    }

    /// Schedules version 2 if a quorum of the committee signed `activation`. Otherwise it has the
    /// effect of a payload that does not decode, so it cannot use up a rate limit.
    ///
    /// Signatures of members that are not known to approve are verified first. Until a quorum has
    /// signed, an invalid activation therefore costs one verification, amortized.
    pub(crate) fn apply_activation(
        &mut self,
        activation: &Activation,
    ) -> Result<(), GovernanceError> {
        let committee = self.get_committee().clone();
        let signatures = &activation.signatures;
        let statement = (self.build_activation_statement())
            .filter(|_| signatures.len() == committee.get_quorum())
            .filter(|_| signatures.is_sorted_by(|left, right| left.0 < right.0))
            .ok_or(GovernanceError::Malformed)?;
        let known = &mut self.known_approvers;
        if std::mem::replace(&mut known.epoch, committee.epoch) != committee.epoch {
            known.operators.clear();
        }
        let mut signatures = signatures.clone();
        signatures.sort_by_key(|(signer, _)| known.operators.contains(signer));
        for (signer, signature) in signatures {
            if !self.verify_version_approval(signer, &signature) {
                return Err(GovernanceError::Malformed);
            }
            self.known_approvers.operators.insert(signer);
        }
        self.schedule_version(statement.version);
        Ok(())
    }
}
