//! The ticket number of each serial, and the rule of `NumberCondition`.

use std::collections::BTreeMap;

use vidalia_types::{Block, ByteString, Issuance, NumberCondition, limits::MAX_EXPIRY_MS};

const TERMS_PREFIX: &[u8] = b"ticket ";

pub fn build_ticket_terms(number: u64) -> ByteString {
    ByteString([TERMS_PREFIX, &number.to_le_bytes()].concat())
}

struct IssuedTicket {
    number: u64,
    /// The timestamp of its block, if it was issued with a condition.
    condition_time_ms: Option<u64>,
}

/// The issued tickets, by serial.
#[derive(Default)]
pub struct TicketModel {
    tickets: BTreeMap<u64, IssuedTicket>,
    /// Issues without a condition, with one at its `first_serial`, and with one at a later serial.
    pub counts: [usize; 3],
    /// A number that has two serials.
    pub repeated_number: Option<u64>,
}

impl TicketModel {
    pub fn find_serial(&self, number: u64) -> Option<u64> {
        let mut tickets = self.tickets.iter();
        tickets.find_map(|(serial, ticket)| (ticket.number == number).then_some(*serial))
    }

    /// Returns whether `condition` holds for `issuance` in `block`.
    pub fn is_met(&self, condition: NumberCondition, issuance: &Issuance, block: &Block) -> bool {
        let has_other_number = |ticket: &IssuedTicket| {
            let age_ms =
                (ticket.condition_time_ms).and_then(|ms| block.timestamp_ms.checked_sub(ms));
            ticket.number != condition.fingerprint
                && age_ms.is_some_and(|age_ms| age_ms < MAX_EXPIRY_MS)
        };
        // Every block of protocol version 4 has this flag.
        block.activates
            && (condition.first_serial..issuance.serial)
                .all(|serial| self.tickets.get(&serial).is_some_and(has_other_number))
    }

    /// Records the committed `issuance`, if its terms are those of a ticket.
    pub fn record_issue(
        &mut self,
        issuance: &Issuance,
        condition: Option<NumberCondition>,
        timestamp_ms: u64,
    ) {
        let bytes = issuance.terms.0.strip_prefix(TERMS_PREFIX);
        let Some(number) = bytes
            .and_then(|bytes| bytes.try_into().ok())
            .map(u64::from_le_bytes)
        else {
            return;
        };
        if self.find_serial(number).is_some() {
            self.repeated_number = Some(number);
        }
        let index = condition.map_or(0, |condition| {
            1 + usize::from(condition.first_serial < issuance.serial)
        });
        self.counts[index] += 1;
        let ticket = IssuedTicket {
            number,
            condition_time_ms: condition.map(|_| timestamp_ms),
        };
        self.tickets.insert(issuance.serial, ticket);
    }

    pub fn remove_serials_from(&mut self, serial: u64) {
        self.tickets.split_off(&serial);
    }
}
