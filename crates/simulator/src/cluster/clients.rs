//! Clients: they write, retry through other operators, and fetch acknowledgments and proofs.

use std::sync::LazyLock;

use rand::{RngExt, seq::IteratorRandom};
use vidalia_crypto::{SigningKey, derive_test_account_key, sign_request};
use vidalia_history::read_acknowledgment;
use vidalia_replica::{AcknowledgmentLookup, Frontend, Input};
use vidalia_types::{
    AccountId, ByteString, CommodityId, Height, Issuance, Operation, OperatorId, Period, ReceiptId,
    RequestBody, RequestId, Signer, SiteId, Unit, VersionedReceipt, limits::FORMAT_VERSION,
};

use super::{
    Cluster, TICK_INTERVAL_MS,
    founding::{LOAD_TEST_STATE, TEST_STATE},
    writes::Request,
};
use crate::{OperatorSet, Property, Violation, checker::WAREHOUSE};

/// Time without an acknowledgment after which a request goes to another operator.
const RETRY_INTERVAL_MS: u64 = 1_000;
/// Time after which a client asks an operator to collect the signature of a block itself.
const SIGNATURE_REQUEST_DELAY_MS: u64 = 300;
/// Longest time for which faulty operators can delay a request at an honest one.
const MAX_HEALTHY_ACKNOWLEDGMENT_MS: u64 = 5_000;
const EXPIRY_MS: u64 = 55_000;
/// Most requests without an acknowledgment; an outage then costs the simulation little.
const MAX_PENDING_REQUESTS: usize = 12;

static ACCOUNT_KEYS: LazyLock<Vec<SigningKey>> = LazyLock::new(|| {
    (0..LOAD_TEST_STATE.account_count)
        .map(AccountId)
        .map(derive_test_account_key)
        .collect()
});

/// A request that waits for its acknowledgment.
pub(super) struct PendingRequest {
    pub id: RequestId,
    bytes: std::rc::Rc<[u8]>,
    first_sent_ms: u64,
    /// The machine that got the request last, and when.
    pub machine: usize,
    sent_ms: u64,
    /// Whether every retry goes to the same machine, until the request expires.
    is_pinned: bool,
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

    /// Returns an operation that is valid in the model's latest state, except for one in ten.
    fn choose_operation(&mut self) -> (AccountId, Operation) {
        let (model, rng) = (self.checker.get_model(), &mut self.rng);
        let to = AccountId(rng.random_range(0..TEST_STATE.account_count));
        let id = ReceiptId(rng.random_range(0..model.get_receipt_count()));
        let holding = model
            .get_holding(id, Height(u64::MAX))
            .expect("the receipt exists");
        let receipt = VersionedReceipt {
            id,
            version: holding.version,
        };
        match (rng.random_range(0..10), holding.pledgee) {
            (0, _) => (to, Operation::Transfer { receipt, to }),
            (1 | 2, _) => {
                let issuance = Issuance {
                    site: SiteId(0),
                    serial: model.get_receipt_count(),
                    holder: to,
                    pledgee: None,
                    commodity: CommodityId(1),
                    quantity: 1_000,
                    unit: Unit::Gram,
                    terms: ByteString(vec![b'7'; rng.random_range(1..700)]),
                };
                (WAREHOUSE, Operation::Issue(Box::new(issuance)))
            }
            (_, Some(pledgee)) => (pledgee, Operation::Release { receipt }),
            (3, None) if to != holding.holder => {
                (holding.holder, Operation::Pledge { receipt, to })
            }
            (_, None) => (holding.holder, Operation::Transfer { receipt, to }),
        }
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
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(account),
            expires_at_ms: created_ms + lifetime_ms,
            nonce: self.rng.random(),
            operations: vec![operation],
        };
        let (id, bytes) = sign_request(
            &self.checker.registry_id,
            &ACCOUNT_KEYS[account.0 as usize],
            &body,
        );
        self.checker.record_request(id, body);
        Request {
            id,
            bytes: bytes.into(),
            created_ms,
        }
    }

    fn create_request(&mut self, only_operator: Option<OperatorId>) -> Result<(), Violation> {
        let operation = self.choose_operation();
        let Request { id, bytes, .. } =
            self.sign_operation(operation, self.queue.now_ms, EXPIRY_MS);
        // A hedged request reaches two lanes.
        if only_operator.is_none() && self.rng.random_ratio(1, 8) {
            let index = self.rng.random_range(0..self.machines.len());
            self.submit_request(index, &bytes)?;
        }
        self.requests.push(PendingRequest {
            id,
            bytes,
            first_sent_ms: self.queue.now_ms,
            machine: only_operator.unwrap_or_default().0.into(),
            is_pinned: only_operator.is_some(),
            sent_ms: 0,
        });
        Ok(())
    }

    /// Runs the clients for one tick. `is_loading` lets them create requests.
    pub(super) fn advance_clients(&mut self, is_loading: bool) -> Result<(), Violation> {
        let interval_ms = self.scenario.request_interval_ms.max(TICK_INTERVAL_MS);
        if is_loading
            && self.requests.len() < MAX_PENDING_REQUESTS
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
        for mut request in std::mem::take(&mut self.requests) {
            if !self.advance_request(&mut request)? {
                self.requests.push(request);
            }
        }
        if self.rng.random_ratio(1, 4) {
            self.fetch_proof()?;
        }
        Ok(())
    }

    /// Returns whether the pinned `request` is at an honest operator of a run without outages.
    fn is_served_on_time(&self, request: &PendingRequest) -> bool {
        !self
            .scenario
            .faulty
            .contains(&self.machines[request.machine].operator)
            && self.scenario.list_unhealthy_intervals().is_empty()
    }

    pub(super) fn check_request_deadlines(&self) -> Result<(), Violation> {
        for request in &self.requests {
            if request.is_pinned
                && self.queue.now_ms > request.first_sent_ms + MAX_HEALTHY_ACKNOWLEDGMENT_MS
                && self.is_served_on_time(request)
            {
                let detail = format!(
                    "operator {} has not acknowledged request {}",
                    request.machine, request.id
                );
                return Err(Property::Recovery.build_violation(detail));
            }
        }
        Ok(())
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

    /// Returns whether `request` is acknowledged. One acknowledged request in ten is sent again, as
    /// after a lost reply, and must then get the same outcome.
    fn advance_request(&mut self, request: &mut PendingRequest) -> Result<bool, Violation> {
        let now_ms = self.queue.now_ms;
        let frontend = self.machines[request.machine].get_frontend();
        match frontend.map(|frontend| self.find_acknowledgment(&frontend, &request.id)) {
            Some(AcknowledgmentLookup::Ready(acknowledgment)) => {
                self.checker
                    .observe_acknowledgment(now_ms, &request.id, *acknowledgment)?;
                self.report.acknowledgment_count += 1;
                self.report.max_acknowledgment_ms = self
                    .report
                    .max_acknowledgment_ms
                    .max(now_ms - request.first_sent_ms);
                if self.rng.random_ratio(9, 10) {
                    return Ok(true);
                }
                (request.first_sent_ms, request.sent_ms) = (now_ms, 0);
            }
            Some(AcknowledgmentLookup::Unsigned(height))
                if now_ms >= request.sent_ms + SIGNATURE_REQUEST_DELAY_MS =>
            {
                self.deliver_input(request.machine, Input::RequestBlockSignature(height))?;
            }
            _ => {}
        }
        if now_ms >= request.sent_ms + RETRY_INTERVAL_MS {
            if !request.is_pinned || now_ms >= request.first_sent_ms + EXPIRY_MS {
                request.machine = self.rng.random_range(0..self.machines.len());
            }
            request.sent_ms = if self.submit_request(request.machine, &request.bytes)? {
                now_ms
            } else {
                0
            };
        }
        Ok(false)
    }

    /// Returns a request that has executed, or still can, and has no acknowledgment; or a signed
    /// checkpoint that none of `operators` holds.
    pub(crate) fn find_missing_answer(
        &self,
        operators: &OperatorSet,
        can_sign_old_blocks: bool,
    ) -> Option<String> {
        let is_due = |request: &&PendingRequest| {
            self.queue.now_ms < request.first_sent_ms + EXPIRY_MS
                || (can_sign_old_blocks
                    && self.checker.get_model().get_result(&request.id).is_some())
        };
        if let Some(request) = self.requests.iter().find(is_due) {
            let result = self.checker.get_model().get_result(&request.id);
            return Some(format!(
                "request {} with result {result:?} has no acknowledgment",
                request.id
            ));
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

    /// Creates no more requests, and lets the pending ones go to any operator.
    pub fn end_load(&mut self) {
        self.load_ms = 0;
        self.requests
            .iter_mut()
            .for_each(|request| request.is_pinned = false);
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
        let id = cluster.requests[0].id;
        assert!(cluster.checker.get_model().get_result(&id).is_some());
        assert_eq!(cluster.report.acknowledgment_count, 0);
        cluster.stop_operator(operator);
        cluster.run_until(100_000, |cluster| cluster.report.acknowledgment_count > 0)
    }
}
