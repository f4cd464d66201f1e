//! Clients' writes: the production failover policy, over a model of the HTTP API.

use rand::RngExt;
use vidalia_client::failover::{Attempts, CallResult, Plan, Pool, Traffic, WRITE_WAIT_MS};
use vidalia_replica::{AcknowledgmentLookup, BlockSelector, Frontend, Input};
use vidalia_types::OperatorId;

use super::{
    Cluster,
    client_state::{CALL_TIMEOUT_MS, Client, OpenCall, Request, SIGNATURE_REQUEST_DELAY_MS, Write},
    events::{CallKey, Event, WriteEvent},
    get_delay_ms,
};
use crate::Violation;

const RETRY_AFTER_MS: u64 = 1_000;
/// After this time from its expiry, a write stands for a lookup of its result.
const EXPIRY_GRACE_MS: u64 = 2_000;

impl Cluster<'_> {
    /// Returns the index of a new client that knows `machines`.
    pub(super) fn create_client(&mut self, machines: Vec<usize>) -> usize {
        let index = self.writes.clients.len();
        self.writes.clients.push(Client {
            pool: Pool::new(machines.len(), usize::MAX, self.rng.random()),
            machines,
        });
        index
    }

    /// Makes `client` submit `request` at its `created_ms`, until it is acknowledged or removed.
    pub(super) fn start_write(
        &mut self,
        client: usize,
        request: Request,
        first_operator: Option<usize>,
    ) {
        let (key, next_poll_ms) = (
            self.writes.write_count,
            request.created_ms.max(self.queue.now_ms),
        );
        let attempts = Attempts::new(Plan {
            traffic: Traffic::Write,
            needs_agreement: false,
            ready_at_ms: 0,
            period: None,
            first_operator,
            prefers_mirrors: false,
        });
        self.writes.write_count += 1;
        self.writes.pending.insert(
            key,
            Write {
                request,
                client,
                attempts,
                next_poll_ms,
            },
        );
        self.queue
            .schedule_event(next_poll_ms, Event::Write(WriteEvent::Poll(key)));
    }

    /// Schedules `event` after the one-way delay between the two ends of a call. Consecutive writes
    /// come from different regions.
    pub(super) fn transmit_event(&mut self, (machine, key, _): CallKey, event: Event) {
        let delay_ms = 1 + get_delay_ms(OperatorId(key as u16), self.machines[machine].operator);
        self.queue
            .schedule_event(self.queue.now_ms + delay_ms, event);
    }

    fn poll_write(&mut self, key: u64) {
        let Some(write) = self.writes.pending.get_mut(&key) else {
            return;
        };
        let client = &mut self.writes.clients[write.client];
        let (now_ms, request) = (self.queue.now_ms, &write.request);
        let lookup_ms = request.expires_at_ms + EXPIRY_GRACE_MS;
        let (operators, wake_at_ms) = if now_ms < lookup_ms {
            let lifetime_ms = request.created_ms..request.expires_at_ms;
            (write
                .attempts
                .poll_write_calls(&mut client.pool, now_ms, lifetime_ms))
            .unwrap_or((Vec::new(), lookup_ms))
        } else {
            write.attempts.poll_calls(&mut client.pool, now_ms)
        };
        write.next_poll_ms = wake_at_ms.max(self.queue.now_ms + 1);
        self.queue
            .schedule_event(write.next_poll_ms, Event::Write(WriteEvent::Poll(key)));
        let calls = Vec::from_iter(
            operators
                .into_iter()
                .map(|operator| (client.machines[operator], key, operator)),
        );
        for call in calls {
            tracing::trace!(
                write = key,
                machine = call.0,
                time_ms = self.get_elapsed_ms(),
                "call"
            );
            self.writes.call_counts.total += 1;
            self.transmit_event(call, Event::Write(WriteEvent::Call(call)));
        }
    }

    pub(super) fn handle_write_event(&mut self, event: WriteEvent) -> Result<(), Violation> {
        let now_ms = self.queue.now_ms;
        match event {
            WriteEvent::Poll(key) => {
                if self
                    .writes
                    .pending
                    .get(&key)
                    .is_some_and(|write| write.next_poll_ms == now_ms)
                {
                    self.poll_write(key);
                }
            }
            WriteEvent::Call(key @ (machine, ..)) => {
                let call = OpenCall::new(now_ms, self.machines[machine].boot_count);
                self.serve_call(key, call)?;
            }
            WriteEvent::Head((_, key, operator)) => {
                if let Some((attempts, pool)) = self.writes.find_policy(key) {
                    attempts.record_head(pool, now_ms, operator);
                }
            }
            WriteEvent::Failure((_, key, operator), result) => {
                if let Some((attempts, pool)) = self.writes.find_policy(key) {
                    attempts.finish_call(pool, now_ms, operator, result);
                    self.poll_write(key);
                }
            }
            WriteEvent::Acknowledgment((_, key, operator), acknowledgment, proof) => {
                if let Some((attempts, pool)) = self.writes.find_policy(key) {
                    attempts.finish_call(pool, now_ms, operator, CallResult::Accepted);
                }
                let write = self.writes.remove_write(key, now_ms);
                if let Some(Write { request, .. }) = &write
                    && let Some(plan) = request.proof_plan
                {
                    self.prove_write(
                        (plan, request.created_ms),
                        acknowledgment.block.record,
                        proof,
                    );
                }
                self.writes
                    .acknowledged
                    .extend(write.map(|write| (write, now_ms, acknowledgment)));
            }
        }
        Ok(())
    }

    /// Answers the open calls of the machine at `index` that it can answer now.
    pub(super) fn serve_calls(&mut self, index: usize) -> Result<(), Violation> {
        let range = (index, 0, 0)..(index + 1, 0, 0);
        let calls = Vec::from_iter(self.writes.calls.extract_if(range, |_, _| true));
        calls
            .into_iter()
            .try_for_each(|(key, call)| self.serve_call(key, call))?;
        self.serve_read_calls(index)
    }

    /// Answers `call`, or else stores it.
    fn serve_call(&mut self, key: CallKey, mut call: OpenCall) -> Result<(), Violation> {
        if !self.writes.pending.contains_key(&key.1) {
            return Ok(());
        }
        let (machine, age_ms) = (&self.machines[key.0], self.queue.now_ms - call.arrival_ms);
        let is_reset = machine.process.is_none() || machine.boot_count != call.boot_count;
        let answer = match machine.get_frontend() {
            _ if is_reset || age_ms >= CALL_TIMEOUT_MS => {
                Some(WriteEvent::Failure(key, CallResult::Failed))
            }
            Some(frontend) => self.find_answer(&frontend, key, &mut call)?,
            None => None,
        };
        match answer {
            Some(event) => self.transmit_event(key, Event::Write(event)),
            None => drop(self.writes.calls.insert(key, call)),
        }
        Ok(())
    }

    fn find_answer(
        &mut self,
        frontend: &Frontend,
        key: CallKey,
        call: &mut OpenCall,
    ) -> Result<Option<WriteEvent>, Violation> {
        let (index, now_ms) = (key.0, self.queue.now_ms);
        let request = self.writes.pending[&key.1].request.clone();
        let is_dropping = (self.writes.dropping_operators).contains(&self.machines[index].operator);
        if !call.is_admitted && !is_dropping && frontend.check_lag().is_err() {
            self.writes.call_counts.refused += 1;
            self.charge_call(index, false);
            self.transmit_event(key, Event::Write(WriteEvent::Head(key)));
            return Ok(Some(WriteEvent::Failure(key, CallResult::Lagging)));
        }
        let lookup = self.find_acknowledgment(frontend, &request.id);
        let proved_receipt =
            (request.proof_plan).and_then(|plan| plan.is_combined.then_some(plan.receipt));
        if !call.is_admitted {
            call.is_admitted = self.submit_request(index, &request.bytes)?
                || !matches!(lookup, AcknowledgmentLookup::Unknown);
            self.transmit_event(key, Event::Write(WriteEvent::Head(key)));
            call.read = proved_receipt.and_then(|receipt| {
                self.admit_block_read(index, receipt, BlockSelector::Results(vec![request.id]))
                    .ok()
            });
        }
        match lookup {
            AcknowledgmentLookup::Ready(acknowledgment) => {
                let proof = proved_receipt.and_then(|receipt| {
                    self.finish_block_read((index, frontend), receipt, call.read.as_ref())
                });
                return Ok(Some(WriteEvent::Acknowledgment(key, acknowledgment, proof)));
            }
            AcknowledgmentLookup::Unsigned(height) => {
                let next_due_ms = now_ms + SIGNATURE_REQUEST_DELAY_MS;
                if now_ms >= *call.signature_due_ms.get_or_insert(next_due_ms) {
                    call.signature_due_ms = Some(next_due_ms);
                    self.deliver_input(index, Input::RequestBlockSignature(height))?;
                }
            }
            // A client asks for the status of an expired request, which this operator does not know.
            AcknowledgmentLookup::Unknown
                if !call.is_admitted && now_ms >= request.expires_at_ms =>
            {
                return Ok(Some(WriteEvent::Failure(key, CallResult::Pending)));
            }
            AcknowledgmentLookup::Unknown if !call.is_admitted => {
                self.writes.call_counts.refused += 1;
                return Ok(Some(WriteEvent::Failure(
                    key,
                    CallResult::RetryAfter(RETRY_AFTER_MS),
                )));
            }
            AcknowledgmentLookup::Unknown => {}
        }
        Ok((now_ms >= call.arrival_ms + WRITE_WAIT_MS)
            .then_some(WriteEvent::Failure(key, CallResult::Pending)))
    }
}
