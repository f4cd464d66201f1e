//! Asks every member for one small item. No single answer shows that something does not exist.

use vidalia_types::{Committee, OperatorId, Tally};

use crate::{Action, Item, Message, offers::CheckpointVerifier, worker::Worker};

const RESEND_INTERVAL_MS: u64 = 1_000;
/// The parts of `Context::get_holder_timeout_ms`: one for the longest pause that the fetcher imposes
/// on a peer, and one for each faulty member that it may ask first.
const HOLDER_TIMEOUT_MS: u64 = 40_000;
const HOLDER_TIMEOUT_PER_FAULT_MS: u64 = 2_000;

/// What each step of a backfill works with.
pub(crate) struct Context<'a> {
    pub(crate) now_ms: u64,
    pub(crate) operator: OperatorId,
    pub(crate) committee: &'a Committee,
    pub(crate) verifier: &'a CheckpointVerifier,
    pub(crate) worker: &'a mut Worker,
}

impl Context<'_> {
    /// Returns the time that a single honest holder needs to be found and to send a page.
    pub(crate) fn get_holder_timeout_ms(&self) -> u64 {
        HOLDER_TIMEOUT_MS + self.committee.get_fault_limit() as u64 * HOLDER_TIMEOUT_PER_FAULT_MS
    }
}

/// The first response of each member for an item that is a list of `T`.
pub(super) struct Survey<T> {
    item: Item,
    /// An absent item is an empty list. A local operator that is a member has answered with one.
    pub(super) responses: Tally<Vec<T>>,
    started_ms: u64,
    next_send_ms: u64,
}

impl<T> Survey<T> {
    pub(super) fn new(context: &Context, item: Item) -> Self {
        Self {
            item,
            responses: (context.committee).tally_values([(context.operator, Vec::new())]),
            started_ms: context.now_ms,
            next_send_ms: context.now_ms,
        }
    }

    /// Requests the item from the members that have not responded. A new committee starts again.
    pub(super) fn send_due_requests(&mut self, context: &mut Context) {
        if self.responses.get_epoch() != context.committee.epoch {
            *self = Self::new(context, self.item);
        }
        if context.now_ms < self.next_send_ms {
            return;
        }
        self.next_send_ms = context.now_ms + RESEND_INTERVAL_MS;
        let members = context.committee.members.iter().map(|member| member.id);
        for peer in members.filter(|peer| self.responses.get_value(*peer).is_none()) {
            (context.worker).push_action(Action::send_to(peer, Message::Request(self.item)));
        }
    }

    pub(super) fn record_response(&mut self, peer: OperatorId, item: Item, values: Vec<T>) {
        if item == self.item && self.responses.get_value(peer).is_none() {
            self.responses.set_value(peer, values);
        }
    }

    pub(super) fn has_all_responses(&self, context: &Context) -> bool {
        self.responses.count_members().get_count() == context.committee.members.len()
    }

    /// Returns whether all members have responded, or a quorum has and `wait_ms` have passed.
    pub(super) fn is_finished(&self, context: &Context, wait_ms: u64) -> bool {
        self.has_all_responses(context)
            || (self.responses.count_members().has_quorum()
                && context.now_ms >= self.started_ms + wait_ms)
    }
}
