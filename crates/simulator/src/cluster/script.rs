//! Step-by-step control of a cluster, for tests that arrange one exact sequence of events.

use vidalia_ceremony::OperatorSecrets;
use vidalia_crypto::sign_request;
use vidalia_governance::GovernanceOperation;
use vidalia_replica::{MAX_STEP_MS, Message, Settings};
use vidalia_types::{Acknowledgment, Genesis, OperatorId, Period, Recipient, RequestId};

use super::{
    Cluster, Disks,
    filter::{Delivery, Envelope},
    founding::load_image,
    image::create_registry,
};
use crate::{OperatorSet, Property, Scenario, Violation};

const GOVERNANCE_EXPIRY_MS: u64 = 10_000;

impl<'a> Cluster<'a> {
    /// Returns the cluster of `scenario` at the start of its load, with its faults scheduled. The
    /// safety checks run at each step; deadlines are the caller's to check.
    pub fn open(scenario: &'a Scenario) -> Result<Self, Violation> {
        let mut cluster = Self::start(scenario, &*load_image(scenario.setup, true)?)?;
        cluster.begin_load()?;
        Ok(cluster)
    }

    /// Like `open`, with a genesis that `adjust_genesis` changes. It includes a key generation.
    pub fn open_with(
        scenario: &'a Scenario,
        adjust_genesis: impl FnOnce(&mut Genesis),
    ) -> Result<Self, Violation> {
        let mut cluster = Self::start(scenario, &create_registry(scenario.setup, adjust_genesis))?;
        cluster.begin_load()?;
        Ok(cluster)
    }

    pub fn get_unix_ms(&self) -> u64 {
        self.queue.now_ms
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Runs until `is_done` holds, which is checked every 100 ms, and fails after `timeout_ms`.
    /// Clients submit requests during the scenario's `load_ms`.
    pub fn run_until(
        &mut self,
        timeout_ms: u64,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Violation> {
        let deadline_ms = self.queue.now_ms.saturating_add(timeout_ms);
        while !is_done(self) {
            if self.queue.now_ms >= deadline_ms {
                let description = format!(
                    "timeout after {timeout_ms} ms: {}",
                    self.describe_operators()
                );
                return Err(Property::Recovery.build_violation(description));
            }
            self.run_until_tick()?;
            self.advance_users()?;
        }
        Ok(())
    }

    pub fn run_for(&mut self, duration_ms: u64) -> Result<(), Violation> {
        let end_ms = self.queue.now_ms + duration_ms;
        self.run_until(u64::MAX, |cluster| cluster.queue.now_ms >= end_ms)
    }

    /// Runs until each of `operators` has the checkpoint of the current period or a later one.
    pub fn run_until_checkpoint(
        &mut self,
        operators: &OperatorSet,
        timeout_ms: u64,
    ) -> Result<(), Violation> {
        let period = Period::from_timestamp(self.queue.now_ms);
        self.run_until(timeout_ms, |cluster| {
            operators.iter().all(|operator| {
                (cluster
                    .get_frontend(*operator)
                    .and_then(|frontend| frontend.get_latest_checkpoint()))
                .is_some_and(|checkpoint| checkpoint.period >= period)
            })
        })
    }

    /// Passes every later message through `filter`, in place of any earlier filter.
    pub fn set_filter(&mut self, filter: impl FnMut(&Envelope) -> Delivery + 'a) {
        self.filter = Some(Box::new(filter));
    }

    /// Sends `message` over the connections of the running operator `from`, past the filter.
    pub fn inject_message(
        &mut self,
        from: OperatorId,
        to: Recipient,
        message: &Message,
    ) -> Result<(), Violation> {
        let filter = self.filter.take();
        let result = self.send_message(from.0.into(), to, message);
        self.filter = filter;
        result
    }

    /// Exempts what `operator` sends and reports from the checks.
    pub fn mark_byzantine(&mut self, operator: OperatorId) {
        self.checker.untrusted.insert(operator);
    }

    /// Ends the process of `operator`, without a loss of written data, until `start_operator`.
    pub fn stop_operator(&mut self, operator: OperatorId) {
        self.machines[usize::from(operator.0)].stop_process();
    }

    pub fn start_operator(&mut self, operator: OperatorId) -> Result<(), Violation> {
        let index = usize::from(operator.0);
        self.machines[index].stop_count = self.machines[index].stop_count.saturating_sub(1);
        self.try_start_process(index)
    }

    /// Restarts all running operators together as a release that activates protocol version 4, unless
    /// they run one already. Stopped operators run it from their next start.
    pub fn upgrade_operators(&mut self) -> Result<(), Violation> {
        if std::mem::replace(&mut self.is_upgraded, true) {
            return Ok(());
        }
        tracing::warn!("all operators are upgraded");
        let running = (self.machines.iter()).filter(|machine| machine.process.is_some());
        let operators = OperatorSet::from_iter(running.map(|machine| machine.operator));
        operators.iter().for_each(|id| self.stop_operator(*id));
        operators.iter().try_for_each(|id| self.start_operator(*id))
    }

    pub(crate) fn is_upgraded(&self) -> bool {
        self.is_upgraded
    }

    /// Steps the wall clock of the running `operator` to `error_ms` ahead of the true time.
    pub fn set_clock_error(&mut self, operator: OperatorId, error_ms: i64) {
        if let Ok(step_ms @ ..=MAX_STEP_MS) = u64::try_from(error_ms) {
            self.followed_step_ms = self.followed_step_ms.max(step_ms);
        }
        self.clocks_corrected_at_ms = None;
        let process = self.machines[usize::from(operator.0)].process.as_mut();
        process.expect("the operator runs").clock_error_ms = error_ms;
    }

    /// Replaces the data of the stopped `operator`, but not its secrets, by those of `backup`.
    pub fn restore_data(&mut self, operator: OperatorId, backup: Disks) {
        self.checker.rolled_back.insert(operator);
        let disks = self.get_disks(operator);
        (disks.data, disks.bulk) = (backup.data, backup.bulk);
    }

    /// Returns the current and former peers that `operator` knows, or `None` while it is stopped.
    pub fn list_peers(&self, operator: OperatorId) -> Option<OperatorSet> {
        let process = self.machines[usize::from(operator.0)].process.as_ref()?;
        Some(&(&process.peers | &process.former_peers) - &[operator].into())
    }

    pub fn get_disks(&mut self, operator: OperatorId) -> &mut Disks {
        &mut self.machines[usize::from(operator.0)].disks
    }

    /// Returns the settings for the next start. The scenario decides about the limits.
    pub fn get_settings(&mut self, operator: OperatorId) -> &mut Settings {
        &mut self.machines[usize::from(operator.0)].settings
    }

    pub fn load_secrets(&self, operator: OperatorId) -> OperatorSecrets {
        OperatorSecrets::load(&self.machines[usize::from(operator.0)].disks.secrets)
            .expect("no fault alters the identity")
    }

    /// Submits `operation` of `signer` at `operator`, and returns whether it was admitted.
    pub fn submit_governance(
        &mut self,
        signer: OperatorId,
        operator: OperatorId,
        operation: &GovernanceOperation,
    ) -> Result<bool, Violation> {
        let body = operation.build_request_body(signer, self.queue.now_ms + GOVERNANCE_EXPIRY_MS);
        let key = &self.load_secrets(signer).identity_key;
        let (_, request) = sign_request(&self.checker.registry_id, key, &body);
        self.submit_request(operator.0.into(), &request)
    }

    /// Checks `acknowledgment` as the client of request `id` would, and against the chain.
    pub fn check_acknowledgment(
        &mut self,
        id: &RequestId,
        acknowledgment: Acknowledgment,
    ) -> Result<(), Violation> {
        self.checker
            .observe_acknowledgment(self.queue.now_ms, id, acknowledgment)
    }

    /// Compares everything that clients have seen so far with the model and the chain.
    pub fn check_history(&mut self) -> Result<(), Violation> {
        // A client can see a block before the status of any operator shows it to the model.
        let start_ms = self.queue.now_ms;
        while !self.checker.is_model_complete() {
            self.run_until_tick()?;
            self.check_timeout(start_ms, "no honest operator serves a committed block")?;
        }
        self.checker.check_history()
    }
}
