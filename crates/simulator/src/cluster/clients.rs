//! The users of a scenario: which requests they write through which clients, and by when each must
//! be acknowledged.

use std::sync::LazyLock;

use rand::{RngExt, seq::IteratorRandom};
use vidalia_crypto::{SigningKey, derive_test_account_key, sign_request};
use vidalia_history::read_acknowledgment;
use vidalia_replica::{AcknowledgmentLookup, Frontend, Input};
use vidalia_types::{
    AccountId, Acknowledgment, ByteString, CommodityId, Height, Issuance, Operation, OperatorId,
    Period, ReceiptId, RequestBody, RequestId, Signer, SiteId, Unit, VersionedReceipt,
    limits::FORMAT_VERSION,
};

use super::{
    Cluster, TICK_INTERVAL_MS,
    client_state::{Request, Write},
    image::{LOAD_TEST_STATE, TEST_STATE},
    machine::Machine,
};
use crate::{OperatorSet, Property, Violation, checker::WAREHOUSE};

/// Longest time for which faulty operators can delay a request at an honest one.
const MAX_HEALTHY_ACKNOWLEDGMENT_MS: u64 = 5_000;
/// The same for a client that may call faulty operators first.
const MAX_FAILOVER_ACKNOWLEDGMENT_MS: u64 = 5_000;
pub(super) const EXPIRY_MS: u64 = 55_000;
/// Most requests without an acknowledgment; an outage then costs the simulation little.
const MAX_PENDING_REQUESTS: usize = 12;

static ACCOUNT_KEYS: LazyLock<Vec<SigningKey>> = LazyLock::new(|| {
    (0..LOAD_TEST_STATE.account_count)
        .map(AccountId)
        .map(derive_test_account_key)
        .collect()
});

pub(super) fn build_issuance(serial: u64, holder: AccountId, terms: ByteString) -> Issuance {
    Issuance {
        site: SiteId(0),
        serial,
        holder,
        pledgee: None,
        commodity: CommodityId(1),
        quantity: 1_000,
        unit: Unit::Gram,
        terms,
    }
}

impl Cluster<'_> {
    /// Submits `request` at the machine at `index`, and returns whether it was admitted.
    pub fn submit_request(&mut self, index: usize, request: &[u8]) -> Result<bool, Violation> {
        let machine = &self.machines[index];
        let Some((frontend, process)) = machine.get_frontend().zip(machine.process.as_ref()) else {
            return Ok(false);
        };
        if self.writes.dropping_operators.contains(&machine.operator) {
            return Ok(true);
        }
        let now = frontend.correct_clock_reading(process.read_clocks(self.queue.now_ms));
        let (results, submission) = frontend.admit_requests(now, &[request]);
        if let Some(submission) = submission {
            self.deliver_input(index, Input::Submit(submission))?;
        }
        self.charge_call(index, results[0].is_ok());
        Ok(results[0].is_ok())
    }

    /// Returns an operation that is valid in the model's latest state, except for one in ten, and the
    /// receipt that it changes, or any for an issuance.
    fn choose_operation(&mut self) -> ((AccountId, Operation), ReceiptId) {
        if let Some(choice) =
            (self.choose_authority_operation()).or_else(|| self.choose_deal_operation())
        {
            return choice;
        }
        let (model, rng) = (self.checker.get_model(), &mut self.rng);
        let to = AccountId(rng.random_range(0..TEST_STATE.account_count));
        let id = model.choose_receipt(ReceiptId(rng.random_range(0..model.get_receipt_count())));
        let holding = model
            .get_holding(id, Height(u64::MAX))
            .expect("the receipt exists");
        let receipt = VersionedReceipt {
            id,
            version: holding.version,
        };
        let operation = match (rng.random_range(0..10), holding.pledgee) {
            (0, _) => (to, Operation::Transfer { receipt, to }),
            (1 | 2, _) => {
                let terms = ByteString(vec![b'7'; rng.random_range(1..700)]);
                let issuance = build_issuance(model.get_receipt_count(), to, terms);
                (WAREHOUSE, Operation::Issue(Box::new(issuance)))
            }
            _ if holding.holder == vidalia_types::LEDGER_ACCOUNT => {
                (to, Operation::Transfer { receipt, to })
            }
            (_, Some(vidalia_types::LEDGER_ACCOUNT)) => {
                (holding.holder, Operation::Transfer { receipt, to })
            }
            (_, Some(pledgee)) => (pledgee, Operation::Release { receipt }),
            (3, None) if to != holding.holder => {
                (holding.holder, Operation::Pledge { receipt, to })
            }
            (_, None) => (holding.holder, Operation::Transfer { receipt, to }),
        };
        (operation, id)
    }

    /// Submits a request that only its own lane can carry to each operator that must recover.
    pub(super) fn probe_every_lane(&mut self) -> Result<(), Violation> {
        let operators =
            &self.scenario.list_lasting_operators() - &self.scenario.list_unrecovered_operators();
        operators
            .into_iter()
            .try_for_each(|operator| self.create_request(Some(operator)))
    }

    /// Signs `operation` for `account`, and shows the request to the checker.
    pub(super) fn sign_operation(
        &mut self,
        (account, operation): (AccountId, Operation),
        created_ms: u64,
        lifetime_ms: u64,
    ) -> Request {
        self.sign_operations(account, vec![operation], created_ms, lifetime_ms)
    }

    pub(super) fn sign_operations(
        &mut self,
        account: AccountId,
        operations: Vec<Operation>,
        created_ms: u64,
        lifetime_ms: u64,
    ) -> Request {
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(account),
            expires_at_ms: created_ms + lifetime_ms,
            nonce: self.rng.random(),
            operations,
        };
        let (id, bytes) = sign_request(
            &self.checker.registry_id,
            &ACCOUNT_KEYS[account.0 as usize],
            &body,
        );
        self.checker.record_request(id, body);
        self.report.request_count += 1;
        Request {
            id,
            bytes: bytes.into(),
            created_ms,
            expires_at_ms: created_ms + lifetime_ms,
            proof_plan: None,
        }
    }

    fn create_request(&mut self, only_operator: Option<OperatorId>) -> Result<(), Violation> {
        let (operation, receipt) = self.choose_operation();
        let mut request = self.sign_operation(operation, self.queue.now_ms, EXPIRY_MS);
        if let Some(operator) = only_operator {
            let client = self.create_client(vec![operator.0.into()]);
            self.start_write(client, request, None);
            return Ok(());
        }
        request.proof_plan = self.readers.draw_plan(receipt);
        // A copy reaches a second lane.
        if self.rng.random_ratio(1, 8) {
            let index = self.rng.random_range(0..self.machines.len());
            self.submit_request(index, &request.bytes)?;
        }
        self.start_failover_write(request);
        Ok(())
    }

    /// Writes `request` through a client that knows every machine: a long-lived one or a new one.
    pub(super) fn start_failover_write(&mut self, request: Request) {
        let machine_count = self.machines.len();
        let client = self
            .writes
            .find_client(machine_count)
            .filter(|_| self.rng.random());
        let client = client.unwrap_or_else(|| self.create_client((0..machine_count).collect()));
        self.start_write(client, request, None);
    }

    /// Lets the pinned requests for which `should_release` holds go to any operator.
    fn release_requests(&mut self, should_release: impl Fn(&Self, &Request, &Machine) -> bool) {
        let is_released = |write: &Write| {
            (self.writes.find_pinned_machine(write))
                .is_some_and(|index| should_release(self, &write.request, &self.machines[index]))
        };
        let writes = self
            .writes
            .pending
            .iter()
            .filter(|(_, write)| is_released(write));
        for (key, request) in
            Vec::from_iter(writes.map(|(key, write)| (*key, write.request.clone())))
        {
            self.writes.remove_write(key, self.queue.now_ms);
            self.start_failover_write(request);
        }
    }

    /// Returns whether the running `machine` holds the block that has executed request `id`.
    fn has_result_block(&self, machine: &Machine, id: &RequestId) -> bool {
        let result = self.checker.get_model().get_result(id);
        (machine.get_frontend().zip(result)).is_some_and(|(frontend, result)| {
            matches!(
                frontend.get_log().read_execution(result.height),
                Ok(Some(_))
            )
        })
    }

    /// Lets the requests that are pinned to an operator outside `operators` go to any.
    pub(crate) fn release_requests_outside(&mut self, operators: &OperatorSet) {
        self.release_requests(|_, _, machine| !operators.contains(&machine.operator));
    }

    /// Runs the clients for one tick. `is_loading` lets them create requests.
    pub(super) fn advance_clients(&mut self, is_loading: bool) -> Result<(), Violation> {
        let interval_ms = self.scenario.request_interval_ms.max(TICK_INTERVAL_MS);
        if is_loading
            && self.writes.pending.len() < MAX_PENDING_REQUESTS
            && self.rng.random_range(0..interval_ms) < TICK_INTERVAL_MS
        {
            let honest = self
                .scenario
                .list_honest_operators()
                .into_iter()
                .choose(&mut self.rng);
            let only_operator = honest.filter(|_| self.rng.random_ratio(1, 4));
            self.create_request(only_operator)?;
        }
        self.advance_clerks(is_loading);
        for (write, time_ms, acknowledgment) in std::mem::take(&mut self.writes.acknowledged) {
            self.record_acknowledgment(write.request, time_ms, *acknowledgment)?;
        }
        if self.scenario.should_prune_history {
            // Peers that prune do not keep a block for an operator that was down.
            let now_ms = self.queue.now_ms;
            self.release_requests(|cluster, request, machine| {
                now_ms >= request.expires_at_ms
                    && !cluster.has_result_block(machine, &request.id)
                    && (machine.process.as_ref())
                        .is_none_or(|process| process.boot_unix_ms > request.created_ms)
            });
        }
        if self.rng.random_ratio(1, 4) {
            self.fetch_proof()?;
        }
        self.advance_readers(is_loading)
    }

    /// Without outages, neither an honest operator nor the failover policy may take long.
    pub(super) fn check_request_deadlines(&self) -> Result<(), Violation> {
        for write in self.writes.pending.values() {
            let machine = self.writes.find_pinned_machine(write);
            let timeout_ms = match machine {
                Some(index)
                    if self
                        .scenario
                        .faulty
                        .contains(&self.machines[index].operator) =>
                {
                    continue;
                }
                Some(_) => MAX_HEALTHY_ACKNOWLEDGMENT_MS,
                None => MAX_FAILOVER_ACKNOWLEDGMENT_MS,
            };
            if self.queue.now_ms > write.request.created_ms + timeout_ms
                && self.scenario.list_unhealthy_intervals().is_empty()
            {
                let detail = format!("after {timeout_ms} ms, {}", self.describe_write(write));
                return Err(Property::Recovery.build_violation(detail));
            }
        }
        self.check_read_deadlines()
    }

    pub(super) fn describe_write(&self, write: &Write) -> String {
        let (id, machine) = (write.request.id, self.writes.find_pinned_machine(write));
        format!(
            "request {id} of {} ms, with result {:?}, has no acknowledgment from {}",
            write.request.created_ms - self.report.start_unix_ms,
            self.checker.get_model().get_result(&id),
            machine.map_or("any operator".to_owned(), |index| format!(
                "operator {index}"
            )),
        )
    }

    /// Looks in the result window and then in the log, as the HTTP API does. The model replaces the
    /// history index.
    pub(super) fn find_acknowledgment(
        &self,
        frontend: &Frontend,
        id: &RequestId,
    ) -> AcknowledgmentLookup {
        match (
            frontend.get_acknowledgment(id),
            self.checker.get_model().get_result(id),
        ) {
            (AcknowledgmentLookup::Unknown, Some(result))
                if result.height <= frontend.get_status().height =>
            {
                let logged = frontend
                    .get_block_signature(result.height)
                    .and_then(|signature| {
                        read_acknowledgment(&frontend.get_log(), result.height, id, signature)
                            .ok()?
                    });
                logged.map_or(
                    AcknowledgmentLookup::Unsigned(result.height),
                    |acknowledgment| AcknowledgmentLookup::Ready(Box::new(acknowledgment)),
                )
            }
            (lookup, _) => lookup,
        }
    }

    /// One acknowledged request in ten is sent again, as after a lost reply, and must then get the
    /// same outcome.
    fn record_acknowledgment(
        &mut self,
        request: Request,
        time_ms: u64,
        acknowledgment: Acknowledgment,
    ) -> Result<(), Violation> {
        self.checker
            .observe_acknowledgment(time_ms, &request.id, acknowledgment)?;
        let report = &mut self.report;
        report.acknowledgment_count += 1;
        report.max_acknowledgment_ms = report
            .max_acknowledgment_ms
            .max(time_ms - request.created_ms);
        if self.rng.random_ratio(1, 10) {
            self.start_failover_write(Request {
                created_ms: self.queue.now_ms,
                ..request
            });
        }
        Ok(())
    }

    /// Returns a request that has executed, or still can, and has no acknowledgment; a late read; or a signed
    /// checkpoint that none of `operators` holds.
    pub(crate) fn find_missing_answer(&self, operators: &OperatorSet) -> Option<String> {
        let is_due = |write: &&Write| {
            let result = self.checker.get_model().get_result(&write.request.id);
            self.queue.now_ms < write.request.expires_at_ms || result.is_some()
        };
        if let Some(write) = self.writes.pending.values().find(is_due) {
            return Some(self.describe_write(write));
        }
        if let Some(read) = self.find_late_read(MAX_FAILOVER_ACKNOWLEDGMENT_MS) {
            return Some(read);
        }
        if let Some(ticket) = self.find_unissued_ticket() {
            return Some(ticket);
        }
        if !self.checker.is_model_complete() {
            return Some("no honest operator serves a committed block".to_owned());
        }
        let is_held = |period: &&Period| {
            let mut frontends = operators.iter().filter_map(|id| self.get_frontend(*id));
            self.scenario.should_prune_history
                || frontends
                    .any(|frontend| matches!(frontend.get_checkpoint(**period), Ok(Some(_))))
        };
        let period = self
            .checker
            .checkpoints
            .keys()
            .find(|period| !is_held(period))?;
        Some(format!("the checkpoint of period {period} has vanished"))
    }

    /// Creates no more requests.
    pub fn end_load(&mut self) {
        self.load_ms = 0;
    }
}

#[cfg(test)]
mod tests {
    use vidalia_replica::Message;

    use super::*;
    use crate::{Delivery, Scenario, Setup};

    #[test]
    fn fetch_acknowledgment_from_pruning_peers_if_the_pinned_operator_stays_down()
    -> Result<(), Violation> {
        let operator = OperatorId(0);
        let scenario = Scenario {
            load_ms: 0,
            should_prune_history: true,
            ..Scenario::new(0, Setup::new(4))
        };
        let mut cluster = Cluster::open(&scenario)?;
        cluster.set_filter(move |envelope| match envelope.message {
            Message::Signing(_) if envelope.to == operator => Delivery::Drop,
            _ => Delivery::Deliver,
        });
        cluster.create_request(Some(operator))?;
        cluster.run_for(2_000)?;
        let id = cluster.writes.pending[&0].request.id;
        assert!(cluster.checker.get_model().get_result(&id).is_some());
        assert_eq!(cluster.report.acknowledgment_count, 0);
        cluster.stop_operator(operator);
        cluster.run_until(100_000, |cluster| cluster.report.acknowledgment_count > 0)
    }
}
