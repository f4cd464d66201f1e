//! When a ceremony starts, restarts and takes effect, and the keys to which it encrypts.

use std::{collections::BTreeMap, sync::Arc};

use vidalia_types::{Block, Committee, EncryptionKey, Epoch, OperatorId};

use crate::{
    CeremonyId, CeremonyState, Governance, GovernanceError,
    governance::{ActiveSharing, Expense, OperatorState, State},
    roster::check_encryption_key,
};

/// Longest wait for the last recipients of key generation. Until the first switch the registry
/// serves nobody, and a late recipient recovers its share from the stored dealings.
pub(crate) const MAX_GENESIS_DEADLINE_MS: u64 = 5_000;
/// Longest wait after a switch for every member to register a fresh encryption key.
pub(crate) const MAX_REGISTRATION_WAIT_MS: u64 = 10_000;
/// Least time that the first attempt runs before a replaced encryption key restarts it.
pub(crate) const MIN_ATTEMPT_TIMEOUT_MS: u64 = 180_000;

impl State {
    /// Starts a ceremony for the roster, in place of the running one.
    pub fn start_ceremony(&mut self, now_ms: u64) {
        let epoch = self.committee.epoch.get_next();
        let attempt = self
            .ceremony
            .as_ref()
            .map_or(0, |ceremony| ceremony.id.attempt.saturating_add(1));
        let members = self.roster.members.to_vec();
        let encryption_keys = members
            .iter()
            .map(|member| self.operators[&member.id].encryption_key)
            .collect();
        self.ceremony = Some(CeremonyState {
            id: CeremonyId { epoch, attempt },
            started_ms: now_ms,
            committee: Arc::new(Committee { epoch, members }),
            encryption_keys: Arc::new(encryption_keys),
            dealings: Vec::new(),
            is_sharing_defined: false,
            reports: BTreeMap::new(),
            agreement: None,
            is_switch_ready: false,
        });
        self.is_refresh_approved = false;
        self.update_operators();
    }
}

impl Governance {
    /// Returns the key to which the next ceremony will encrypt the share of `operator`.
    pub fn find_registered_key(&self, operator: OperatorId) -> Option<&EncryptionKey> {
        self.state
            .operators
            .get(&operator)
            .map(|state| &state.encryption_key)
    }

    /// Returns whether the current epoch's dealings address the registered key of `operator`.
    pub fn is_registered_key_used(&self, operator: OperatorId) -> bool {
        let used_key = self
            .get_completed_ceremony()
            .and_then(|ceremony| ceremony.find_encryption_key(operator));
        used_key.is_some() && used_key == self.find_registered_key(operator)
    }

    pub fn has_requested_reshare(&self, operator: OperatorId) -> bool {
        self.state
            .operators
            .get(&operator)
            .is_some_and(|state| state.has_requested_reshare)
    }

    fn require_epoch(&self, actual: Epoch) -> Result<(), GovernanceError> {
        let expected = self.state.committee.epoch;
        (actual == expected)
            .then_some(())
            .ok_or(GovernanceError::WrongEpoch { expected, actual })
    }

    pub(crate) fn register_key(
        &mut self,
        now_ms: u64,
        operator: OperatorId,
        epoch: Epoch,
        previous: &EncryptionKey,
        key: EncryptionKey,
    ) -> Result<(), GovernanceError> {
        self.require_epoch(epoch)?;
        if self.find_registered_key(operator) != Some(previous) {
            return Err(GovernanceError::StaleRegistration);
        }
        self.charge_operator(now_ms, operator, Expense::Registration)?;
        check_encryption_key(operator, &key)?;
        self.edit_operator(operator).encryption_key = key;
        Ok(())
    }

    pub(crate) fn request_reshare(
        &mut self,
        operator: OperatorId,
        epoch: Epoch,
    ) -> Result<(), GovernanceError> {
        self.require_member(operator)?;
        self.require_epoch(epoch)?;
        if self.has_requested_reshare(operator) {
            return Err(GovernanceError::Redundant);
        }
        self.edit_operator(operator).has_requested_reshare = true;
        Ok(())
    }

    /// Takes the step that is due at the end of `block`.
    pub(crate) fn advance_epoch(&mut self, block: &Block) {
        let now_ms = block.timestamp_ms;
        if block.is_final {
            self.switch_epoch(block);
        }
        if self
            .get_running_ceremony()
            .is_some_and(|ceremony| ceremony.started_ms == 0)
        {
            // The genesis has no timestamp, so key generation starts with the first block.
            self.edit_ceremony().started_ms = now_ms;
        }
        let Some(ceremony) = self.get_running_ceremony() else {
            return self.start_ceremony_if_due(now_ms);
        };
        if ceremony.is_switch_ready {
            return;
        }
        if self.is_restart_due(ceremony, now_ms) {
            self.edit_state().start_ceremony(now_ms);
        } else if self.is_switch_due(ceremony, now_ms) {
            self.edit_ceremony().is_switch_ready = true;
        }
    }

    fn start_ceremony_if_due(&mut self, now_ms: u64) {
        let state = &self.state;
        let age_ms = now_ms.saturating_sub(state.epoch_started_ms);
        let is_scheduled = age_ms >= self.rules.parameters.refresh_interval_ms;
        let is_due = is_scheduled
            || self.is_change_approved(&state.committee)
            || state
                .operators
                .values()
                .any(|operator| self.is_recovery_due(operator, age_ms));
        let is_waiting_for_keys = || {
            age_ms
                < self
                    .rules
                    .parameters
                    .switch_deadline_ms
                    .min(MAX_REGISTRATION_WAIT_MS)
                && state
                    .roster
                    .members
                    .iter()
                    .any(|member| self.is_registered_key_used(member.id))
        };
        if !is_due || is_waiting_for_keys() {
            return;
        }
        let state = self.edit_state();
        for operator in state.operators.values_mut() {
            if is_scheduled {
                operator.recovery_count = operator.recovery_count.saturating_sub(1);
            } else if operator.has_requested_reshare {
                operator.recovery_count = operator.recovery_count.saturating_add(1);
            }
        }
        state.start_ceremony(now_ms);
    }

    /// Returns whether a quorum has approved something that a sharing among `committee` lacks.
    fn is_change_approved(&self, committee: &Committee) -> bool {
        self.state.is_refresh_approved || !self.state.roster.matches_members(&committee.members)
    }

    /// An operator's first request is served at once. Each later one needs an epoch about four
    /// times as old, so after a few it forces nothing before the scheduled refresh.
    fn is_recovery_due(&self, operator: &OperatorState, epoch_age_ms: u64) -> bool {
        let factor = 4_u64.saturating_pow(operator.recovery_count) - 1;
        operator.has_requested_reshare
            && epoch_age_ms
                >= self
                    .rules
                    .parameters
                    .switch_deadline_ms
                    .saturating_mul(factor)
    }

    /// A quorum can always restart a ceremony. A recipient that replaced its key restarts only one
    /// that has timed out without an agreement, and the timeout doubles with each attempt.
    fn is_restart_due(&self, ceremony: &CeremonyState, now_ms: u64) -> bool {
        let timeout_ms = self
            .rules
            .parameters
            .switch_deadline_ms
            .max(MIN_ATTEMPT_TIMEOUT_MS)
            .saturating_mul(2_u64.saturating_pow(ceremony.id.attempt));
        let is_key_replaced =
            |operator| ceremony.find_encryption_key(operator) != self.find_registered_key(operator);
        self.is_change_approved(&ceremony.committee)
            || (ceremony.agreement.is_none()
                && now_ms.saturating_sub(ceremony.started_ms) >= timeout_ms
                && ceremony.iterate_unready().any(is_key_replaced))
    }

    fn is_switch_due(&self, ceremony: &CeremonyState, now_ms: u64) -> bool {
        let deadline_ms = match self.state.sharing {
            Some(_) => self.rules.parameters.switch_deadline_ms,
            None => self
                .rules
                .parameters
                .switch_deadline_ms
                .min(MAX_GENESIS_DEADLINE_MS),
        };
        ceremony.agreement.is_some_and(|(_, agreed_ms)| {
            ceremony.iterate_unready().next().is_none()
                || now_ms.saturating_sub(agreed_ms) >= deadline_ms
        })
    }

    fn switch_epoch(&mut self, block: &Block) {
        let ready_ceremony = self
            .edit_state()
            .ceremony
            .take()
            .filter(|ceremony| ceremony.is_switch_ready);
        let mut ceremony = ready_ceremony.expect("a final block requires is_switch_ready");
        let (report, _) = ceremony
            .agreement
            .expect("is_switch_ready requires an agreement");
        let public = self.decode_blob(&report);
        let state = self.edit_state();
        state.leaders.start_epoch(&ceremony, block.proposer);
        state.committee = ceremony.committee.clone();
        state.epoch_started_ms = block.timestamp_ms;
        ceremony.reports.clear();
        state.sharing = Some(Arc::new(ActiveSharing { ceremony, public }));
        state.update_operators();
        for operator in state.operators.values_mut() {
            operator.has_requested_reshare = false;
        }
        for proposal in &mut state.proposals {
            proposal.remove_departed_approvers(&state.committee);
        }
    }
}
