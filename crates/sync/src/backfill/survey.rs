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
    /// The former operator that is asked for the gaps that delay no switch.
    pub(crate) former_source: Option<OperatorId>,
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
pub(crate) struct Survey<T> {
    item: Item,
    request: Message,
    /// An absent item is an empty list. A local operator that is a member has answered with one.
    pub(crate) responses: Tally<Vec<T>>,
    /// A former operator that is asked too, and its response. It counts toward no threshold.
    former: Option<(OperatorId, Option<Vec<T>>)>,
    started_ms: u64,
    next_send_ms: u64,
}

impl<T> Survey<T> {
    pub(crate) fn new(context: &Context, item: Item) -> Self {
        Self::from_request(context, item, Message::Request(item))
    }

    /// Returns a survey that sends `request`, which a response for `item` answers.
    pub(crate) fn from_request(context: &Context, item: Item, request: Message) -> Self {
        Self {
            item,
            request,
            responses: (context.committee).tally_values([(context.operator, Vec::new())]),
            former: None,
            started_ms: context.now_ms,
            next_send_ms: context.now_ms,
        }
    }

    /// Asks `Context::former_source` too, for as long as it stays selected.
    pub(super) fn add_former_source(&mut self, context: &Context) {
        self.former = context.former_source.map(|peer| (peer, None));
    }

    pub(super) fn get_former_source(&self) -> Option<OperatorId> {
        self.former.as_ref().map(|(peer, _)| *peer)
    }

    /// Iterates over the responses of the members and of the former source.
    pub(super) fn iterate_responses(&self) -> impl Iterator<Item = (OperatorId, &Vec<T>)> {
        let former =
            (self.former.iter()).filter_map(|(peer, values)| Some((*peer, values.as_ref()?)));
        self.responses.iterate_values().chain(former)
    }

    /// Replaces the response of `peer` with an empty list.
    pub(super) fn clear_response(&mut self, peer: OperatorId) {
        match &mut self.former {
            Some((former, response)) if *former == peer => *response = Some(Vec::new()),
            _ => _ = self.responses.set_value(peer, Vec::new()),
        }
    }

    /// Requests the item from the members that have not responded. A new committee starts again.
    pub(crate) fn send_due_requests(&mut self, context: &mut Context) {
        if self.responses.get_epoch() != context.committee.epoch {
            *self = Self::from_request(context, self.item, self.request.clone());
        }
        (self.former).take_if(|(peer, _)| context.former_source != Some(*peer));
        if context.now_ms < self.next_send_ms {
            return;
        }
        self.next_send_ms = context.now_ms + RESEND_INTERVAL_MS;
        let members = context.committee.members.iter().map(|member| member.id);
        let members = members.filter(|peer| self.responses.get_value(*peer).is_none());
        for peer in members.chain(self.find_awaited_former_source()) {
            (context.worker).push_action(Action::send_to(peer, self.request.clone()));
        }
    }

    fn find_awaited_former_source(&self) -> Option<OperatorId> {
        (self.former.as_ref()).and_then(|(peer, response)| response.is_none().then_some(*peer))
    }

    pub(super) fn is_awaiting_response(&self, peer: OperatorId, item: Item) -> bool {
        item == self.item && self.iterate_responses().all(|(other, _)| other != peer)
    }

    pub(crate) fn record_response(&mut self, peer: OperatorId, item: Item, values: Vec<T>) {
        if item != self.item {
            return;
        }
        if self.find_awaited_former_source() == Some(peer) {
            self.former = Some((peer, Some(values)));
        } else if self.responses.get_value(peer).is_none() {
            self.responses.set_value(peer, values);
        }
    }

    pub(super) fn has_all_responses(&self, context: &Context) -> bool {
        self.responses.count_members().get_count() == context.committee.members.len()
    }

    /// Returns whether all peers have responded, or a quorum has and `wait_ms` have passed.
    pub(crate) fn is_finished(&self, context: &Context, wait_ms: u64) -> bool {
        (self.has_all_responses(context) && self.find_awaited_former_source().is_none())
            || (self.responses.count_members().has_quorum()
                && context.now_ms >= self.started_ms + wait_ms)
    }
}
