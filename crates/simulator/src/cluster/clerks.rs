//! The clerks of one site, who enter tickets concurrently, some of them twice.

use rand::RngExt;
use vidalia_types::{AccountId, Extension, Height, NumberCondition, Operation};

use super::{
    Cluster,
    client_state::OpenTicket,
    clients::{EXPIRY_MS, build_issuance},
};
use crate::checker::{WAREHOUSE, build_ticket_terms};

const CLERK_COUNT: usize = 5;
const MAX_CANDIDATE_COUNT: u64 = 8;
/// Most blocks by which a clerk's check of a number lags.
const MAX_CHECK_LAG: u64 = 3;

impl Cluster<'_> {
    /// Runs the clerks for one tick. `is_loading` lets them enter tickets.
    pub(super) fn advance_clerks(&mut self, is_loading: bool) {
        if !self.scenario.has_clerks() {
            return;
        }
        for ticket in std::mem::take(&mut self.writes.open_tickets) {
            let model = self.checker.get_model();
            let has_results =
                (ticket.candidate_ids.iter()).all(|id| model.get_result(id).is_some());
            if has_results || self.queue.now_ms >= ticket.expires_at_ms {
                self.enter_ticket(ticket.number);
            } else {
                self.writes.open_tickets.push(ticket);
            }
        }
        if is_loading && self.writes.open_tickets.len() < CLERK_COUNT && self.rng.random_ratio(1, 3)
        {
            // Another clerk, or a command that is run again after a kill, repeats the last number.
            self.writes.last_ticket_number += u64::from(self.rng.random_ratio(2, 3));
            self.enter_ticket(self.writes.last_ticket_number);
        }
    }

    /// Checks `number` at a recent block and, if it is new there, submits the candidates for it.
    /// One attempt in eight is a single request without a condition, like that of an import.
    fn enter_ticket(&mut self, number: u64) {
        let (model, now_ms) = (self.checker.get_model(), self.queue.now_ms);
        let lag = self.rng.random_range(0..=MAX_CHECK_LAG);
        let height = Height(self.checker.get_model_height().0.saturating_sub(lag));
        let first_serial = model.count_receipts(height);
        if (model.tickets.find_serial(number)).is_some_and(|serial| serial < first_serial) {
            return;
        }
        let condition = self.rng.random_ratio(7, 8).then_some(NumberCondition {
            first_serial,
            fingerprint: number,
        });
        let count = condition.map_or(1, |_| self.rng.random_range(1..=MAX_CANDIDATE_COUNT));
        let mut candidate_ids = Vec::new();
        for serial in first_serial..first_serial + count {
            let issuance = build_issuance(serial, AccountId(1), build_ticket_terms(number));
            let mut operations = vec![Operation::Issue(Box::new(issuance))];
            operations.extend(condition.map(|value| Extension::NewNumber(value).to_operation()));
            let request = self.sign_operations(WAREHOUSE, operations, now_ms, EXPIRY_MS);
            candidate_ids.push(request.id);
            self.start_failover_write(request);
        }
        self.writes.open_tickets.push(OpenTicket {
            number,
            candidate_ids,
            expires_at_ms: now_ms + EXPIRY_MS,
        });
    }

    /// Describes a ticket that has been entered and is not issued.
    pub(super) fn find_unissued_ticket(&self) -> Option<String> {
        let tickets = &self.checker.get_model().tickets;
        let ticket = (self.writes.open_tickets.iter())
            .find(|ticket| tickets.find_serial(ticket.number).is_none())?;
        Some(format!("ticket {} is not issued", ticket.number))
    }
}
