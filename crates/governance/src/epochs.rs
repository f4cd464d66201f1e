//! When a ceremony starts, restarts and takes effect, and the keys to which it encrypts.

use std::{collections::BTreeMap, sync::Arc};

use vidalia_types::{
    Block, Committee, EncryptionKey, Epoch, Height, OperatorId, OperatorIdentity, ProtocolVersion,
};

use crate::{
    CeremonyId, CeremonyState, Governance, GovernanceError,
    governance::{ActiveSharing, Expense, State},
    identity::check_encryption_key,
};

/// Longest wait for the last recipients of key generation. Until the first switch the registry
/// serves nobody, and a late recipient recovers its share from the stored dealings.
pub(crate) const MAX_GENESIS_DEADLINE_MS: u64 = 5_000;
/// From protocol version 2, the longest wait for a member. It has the state already, decrypts within
/// seconds, and can do so after the switch.
pub(crate) const MAX_MEMBER_DEADLINE_MS: u64 = 60_000;
/// Longest wait after a switch for every member to register a fresh encryption key.
pub(crate) const MAX_REGISTRATION_WAIT_MS: u64 = 10_000;
/// Least time that the first attempt runs before a replaced encryption key restarts it.
pub(crate) const MIN_ATTEMPT_TIMEOUT_MS: u64 = 180_000;
/// Least time that the first attempt at a roster change runs before a lost share interrupts it.
/// Members can force that, so it exceeds the duration of a ceremony with `f` invalid dealings.
const MIN_INTERRUPTION_TIMEOUT_MS: u64 = 600_000;
/// From protocol version 3, the time in which the recipients of a resharing register new keys.
pub const KEY_REGISTRATION_MS: u64 = 3_000;
/// From protocol version 3, a block whose height is a multiple of this can cancel a ready switch.
const CANCELLATION_INTERVAL_BLOCKS: u64 = 256;

impl State {
    fn list_registered_keys(&self, members: &[OperatorIdentity]) -> Arc<Vec<EncryptionKey>> {
        let get_key = |member: &OperatorIdentity| self.operators[&member.id].encryption_key;
        Arc::new(members.iter().map(get_key).collect())
    }

    /// Starts a ceremony for the roster, in place of the running one.
    pub fn start_ceremony(&mut self, now_ms: u64) {
        self.start_ceremony_for(now_ms, self.roster.members.to_vec());
    }

    fn start_ceremony_for(&mut self, now_ms: u64, members: Vec<OperatorIdentity>) {
        let epoch = self.committee.epoch.get_next();
        let attempt = self
            .ceremony
            .as_ref()
            .map_or(0, |ceremony| ceremony.id.attempt.saturating_add(1));
        let encryption_keys = self.list_registered_keys(&members);
        self.ceremony = Some(CeremonyState {
            id: CeremonyId { epoch, attempt },
            started_ms: now_ms,
            committee: Arc::new(Committee { epoch, members }),
            encryption_keys,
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

/// Returns the greatest height of a final block for which an operator may vote if the switch is ready
/// at `executed_height`. It holds under every protocol version, because a later block may activate 3.
pub fn compute_max_final_height(executed_height: Height) -> Height {
    Height((executed_height.0 + 1).next_multiple_of(CANCELLATION_INTERVAL_BLOCKS))
}

/// Returns when `ceremony` has run for `first_timeout_ms`, doubled for each earlier attempt.
fn compute_attempt_end_ms(ceremony: &CeremonyState, first_timeout_ms: u64) -> u64 {
    let timeout_ms = first_timeout_ms.saturating_mul(2_u64.saturating_pow(ceremony.id.attempt));
    ceremony.started_ms.saturating_add(timeout_ms)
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
        if block.is_final {
            self.switch_epoch(block);
        }
        let previous_id = self.get_running_ceremony().map(|ceremony| ceremony.id);
        self.advance_ceremony(block);
        let Some(ceremony) = self.get_running_ceremony() else {
            return;
        };
        if Some(ceremony.id) != previous_id {
            self.await_new_keys();
        } else if ceremony.is_awaiting_keys()
            && block.timestamp_ms >= ceremony.started_ms.saturating_add(KEY_REGISTRATION_MS)
        {
            let keys = self.state.list_registered_keys(&ceremony.committee.members);
            self.edit_ceremony().encryption_keys = keys;
        }
    }

    /// From version 3, makes a new attempt at a resharing take its keys after `KEY_REGISTRATION_MS`.
    pub(crate) fn await_new_keys(&mut self) {
        if self.state.sharing.is_some() && self.rules.has_version(ProtocolVersion::V3) {
            self.edit_ceremony().encryption_keys = Arc::default();
        }
    }

    /// Returns whether the switch is ready, and a later block may still cancel it.
    pub(crate) fn is_switch_cancellable(&self) -> bool {
        self.rules.has_version(ProtocolVersion::V3)
            && (self.get_running_ceremony()).is_some_and(|ceremony| {
                ceremony.is_switch_ready && self.is_membership_change(ceremony)
            })
    }

    fn advance_ceremony(&mut self, block: &Block) {
        let now_ms = block.timestamp_ms;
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
            if block.height.0.is_multiple_of(CANCELLATION_INTERVAL_BLOCKS)
                && (ceremony.has_lost_ready_quorum()
                    || self.is_switch_refused(ceremony, now_ms)
                    || (self.is_switch_cancellable()
                        && self.is_change_approved(&ceremony.committee)))
            {
                self.edit_state().start_ceremony(now_ms);
            }
            return;
        }
        let is_due = |due_ms: Option<u64>| due_ms.is_some_and(|due_ms| now_ms >= due_ms);
        let is_interim = self.is_interim_ceremony(ceremony);
        let is_outdated = !is_interim && self.is_change_approved(&ceremony.committee);
        if !is_interim && !is_outdated && is_due(self.find_interruption_due_ms(ceremony)) {
            let state = self.edit_state();
            for operator in state.operators.values_mut() {
                operator.recovery_count += u32::from(operator.has_requested_reshare);
            }
            state.start_ceremony_for(now_ms, state.committee.members.clone());
        } else if is_outdated || is_due(self.find_restart_due_ms(ceremony)) {
            self.edit_state().start_ceremony(now_ms);
        } else if is_due(self.find_switch_due_ms(ceremony)) {
            self.edit_ceremony().is_switch_ready = true;
        }
    }

    /// Returns whether the ready switch of `ceremony` is overdue, and a member has lost its key for
    /// it. Such a member votes for no final block, and gets a share only in another attempt.
    fn is_switch_refused(&self, ceremony: &CeremonyState, now_ms: u64) -> bool {
        let timeout_ms = compute_attempt_end_ms(ceremony, self.get_member_deadline_ms())
            .saturating_sub(ceremony.started_ms);
        let has_lost_key = |operator| {
            self.require_member(operator).is_ok() && self.has_lost_key(ceremony, operator)
        };
        self.rules.has_version(ProtocolVersion::V5)
            && (self.find_switch_due_ms(ceremony))
                .is_some_and(|due_ms| now_ms >= due_ms.saturating_add(timeout_ms))
            && ceremony.iterate_unready().any(has_lost_key)
    }

    /// Returns whether the unready `operator` has withdrawn its report or registered another key.
    fn has_lost_key(&self, ceremony: &CeremonyState, operator: OperatorId) -> bool {
        ceremony.has_withdrawn(operator)
            || (ceremony.find_encryption_key(operator))
                .is_some_and(|key| Some(key) != self.find_registered_key(operator))
    }

    fn start_ceremony_if_due(&mut self, now_ms: u64) {
        let state = &self.state;
        let age_ms = now_ms.saturating_sub(state.epoch_started_ms);
        let is_scheduled = age_ms >= self.rules.parameters.refresh_interval_ms;
        let is_due = is_scheduled
            || self.is_change_approved(&state.committee)
            || self
                .find_recovery_due_ms()
                .is_some_and(|due_ms| now_ms >= due_ms);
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

    /// Returns the longest wait for an operator that is a member already.
    fn get_member_deadline_ms(&self) -> u64 {
        let limit_ms = match self.state.sharing {
            None => MAX_GENESIS_DEADLINE_MS,
            Some(_) if self.rules.has_version(ProtocolVersion::V2) => MAX_MEMBER_DEADLINE_MS,
            Some(_) => u64::MAX,
        };
        self.rules.parameters.switch_deadline_ms.min(limit_ms)
    }

    /// Returns when the scheduled refresh of this epoch starts.
    pub fn get_refresh_due_ms(&self) -> u64 {
        (self.state.epoch_started_ms).saturating_add(self.rules.parameters.refresh_interval_ms)
    }

    /// Returns when the earliest request for a resharing starts one, if no ceremony is running.
    pub fn find_recovery_due_ms(&self) -> Option<u64> {
        (self.find_request_due_ms()).filter(|_| self.state.ceremony.is_none())
    }

    /// An operator's first request is served at once. Each later one needs an epoch about four
    /// times as old, so after a few it forces nothing before the scheduled refresh.
    fn find_request_due_ms(&self) -> Option<u64> {
        let recovery_count = (self.state.operators.values())
            .filter(|operator| operator.has_requested_reshare)
            .map(|operator| operator.recovery_count)
            .min()?;
        let factor = 4_u64.saturating_pow(recovery_count) - 1;
        let delay_ms = self.get_member_deadline_ms().saturating_mul(factor);
        Some(self.state.epoch_started_ms.saturating_add(delay_ms))
    }

    /// Returns whether the recipients of `ceremony` differ from the current members.
    pub fn is_membership_change(&self, ceremony: &CeremonyState) -> bool {
        let [recipients, members] = [&ceremony.committee, &self.state.committee]
            .map(|committee| committee.members.iter().map(|member| member.id));
        recipients.ne(members)
    }

    /// Returns whether a lost share and a roster change both wait, from protocol version 2.
    fn has_competing_changes(&self) -> bool {
        self.rules.has_version(ProtocolVersion::V2)
            && self.find_request_due_ms().is_some()
            && !(self.state.roster).matches_members(&self.state.committee.members)
    }

    /// Returns whether `ceremony` replaces lost shares of the current members before a roster change.
    fn is_interim_ceremony(&self, ceremony: &CeremonyState) -> bool {
        ceremony.id.attempt > 0
            && !self.is_membership_change(ceremony)
            && self.has_competing_changes()
    }

    /// Returns when a ceremony for the roster yields to an interim one, or the reverse. A roster
    /// change can wait for days, and lost shares count toward `f` until they are replaced.
    fn find_interruption_due_ms(&self, ceremony: &CeremonyState) -> Option<u64> {
        let request_due_ms =
            (self.find_request_due_ms()).filter(|_| self.has_competing_changes())?;
        let due_ms = compute_attempt_end_ms(ceremony, MIN_INTERRUPTION_TIMEOUT_MS);
        if self.is_interim_ceremony(ceremony) {
            return ceremony.agreement.is_none().then_some(due_ms);
        }
        let due_ms = due_ms.max(request_due_ms);
        let is_awaiting_newcomer = self.rules.has_version(ProtocolVersion::V3)
            && (ceremony.iterate_unready()).any(|operator| self.require_member(operator).is_err())
            && self.find_switch_due_ms(ceremony) > Some(due_ms);
        (ceremony.agreement.is_none() || is_awaiting_newcomer).then_some(due_ms)
    }

    /// Returns when another attempt replaces `ceremony`, unless it has the missing reports by then.
    pub(crate) fn find_restart_due_ms(&self, ceremony: &CeremonyState) -> Option<u64> {
        let due_times_ms = [
            self.find_rekeying_due_ms(ceremony),
            self.find_interruption_due_ms(ceremony),
        ];
        due_times_ms.into_iter().flatten().min()
    }

    /// Returns when a recipient that has lost its key restarts `ceremony`. That needs a timeout
    /// without an agreement, and the timeout doubles with each attempt. It is short after a withdrawal
    /// if more recipients than can be faulty have lost their keys, since no quorum is then left.
    fn find_rekeying_due_ms(&self, ceremony: &CeremonyState) -> Option<u64> {
        let has_lost_key = |operator: &OperatorId| self.has_lost_key(ceremony, *operator);
        let lost_count = ceremony.iterate_unready().filter(has_lost_key).count();
        // A request that is due later, perhaps in years, must not postpone the restart.
        let interruption_ms = compute_attempt_end_ms(ceremony, MIN_INTERRUPTION_TIMEOUT_MS);
        let timeout_ms = match lost_count > ceremony.committee.get_fault_limit() {
            true if ceremony.has_lost_ready_quorum() => self.get_member_deadline_ms(),
            // A further attempt for the roster would double the wait of a lost share for its own.
            _ if self.rules.has_version(ProtocolVersion::V5)
                && self.find_interruption_due_ms(ceremony) == Some(interruption_ms) =>
            {
                return None;
            }
            _ => (self.rules.parameters.switch_deadline_ms).max(MIN_ATTEMPT_TIMEOUT_MS),
        };
        (ceremony.agreement.is_none() && lost_count > 0)
            .then(|| compute_attempt_end_ms(ceremony, timeout_ms))
    }

    /// Returns when `ceremony` stops waiting for its unready recipients, once a quorum is ready.
    pub(crate) fn find_switch_due_ms(&self, ceremony: &CeremonyState) -> Option<u64> {
        let (_, agreed_ms) = ceremony.agreement?;
        let get_deadline_ms = |operator| match self.require_member(operator) {
            Err(_) if self.state.sharing.is_some() => self.rules.parameters.switch_deadline_ms,
            _ => self.get_member_deadline_ms(),
        };
        let deadline_ms = ceremony.iterate_unready().map(get_deadline_ms).max();
        Some(agreed_ms.saturating_add(deadline_ms.unwrap_or(0)))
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
        self.rules.parameters = self.scheduled_rules.parameters;
        let keeps_former_members = self.rules.has_version(ProtocolVersion::V4);
        let state = self.edit_state();
        if keeps_former_members {
            let (members, former) = (
                state.committee.members.iter(),
                Arc::make_mut(&mut state.former_members),
            );
            former.extend(
                members
                    .filter(|member| ceremony.committee.find_index(member.id).is_none())
                    .cloned(),
            );
            former.drain(
                ..former
                    .len()
                    .saturating_sub(vidalia_types::limits::MAX_OPERATORS),
            );
        }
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
