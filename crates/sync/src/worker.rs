//! The requests and jobs of one client, under a common bound.

use vidalia_ledger::LedgerResult;
use vidalia_peers::{FetchLimits, Fetcher, Verdict};
use vidalia_types::{Committee, Epoch, Job, OperatorId, Queue};

use crate::{
    Action, Completion, Item, Message,
    action::{Event, JobResult},
};

/// Most outstanding requests to one peer.
pub(crate) const MAX_WINDOW: usize = 16;
/// Most outstanding requests and jobs together. It bounds the memory of unverified responses, and
/// slows the requests to the rate of the disk.
const MAX_OUTSTANDING: usize = 128;
/// Items are large and none is urgent, so each is requested from one peer at a time.
const FETCH_LIMITS: FetchLimits = FetchLimits {
    min_timeout_ms: 1_000,
    max_timeout_ms: 30_000,
    max_pause_ms: 30_000,
    min_window: 1,
    max_window: MAX_WINDOW,
    max_fanout: 1,
};

/// Collects the actions of a client.
pub(crate) struct Worker {
    pub(crate) fetcher: Fetcher<Item>,
    queue: Queue,
    job_count: usize,
    actions: Vec<Action>,
}

impl Worker {
    /// Returns a worker without peers, whose jobs run on `queue`.
    pub(crate) fn new(queue: Queue, operator: OperatorId, seed: [u8; 32]) -> Self {
        let committee = Committee {
            epoch: Epoch(0),
            members: Vec::new(),
        };
        Self {
            fetcher: Fetcher::new(FETCH_LIMITS, &committee, operator, seed),
            queue,
            job_count: 0,
            actions: Vec::new(),
        }
    }

    pub(crate) fn has_running_jobs(&self) -> bool {
        self.job_count > 0
    }

    pub(crate) fn push_action(&mut self, action: Action) {
        self.actions.push(action);
    }

    /// Sends `message` to each peer of the fetcher.
    pub(crate) fn broadcast_message(&mut self, message: &Message) {
        let peers = self.fetcher.iterate_peers();
        self.actions
            .extend(peers.map(|peer| Action::send_to(peer, message.clone())));
    }

    fn start_job(
        &mut self,
        name: &'static str,
        work: impl FnOnce() -> LedgerResult<JobResult> + Send + 'static,
    ) {
        self.job_count += 1;
        let job = Job::new(self.queue, name, move || Completion(work()));
        self.push_action(Action::Run(job));
    }

    pub(crate) fn run_job(
        &mut self,
        name: &'static str,
        work: impl FnOnce() -> LedgerResult<Event> + Send + 'static,
    ) {
        self.start_job(name, move || work().map(JobResult::Local));
    }

    /// Returns true if `peer` has sent data that was requested from it for `item`, which is still
    /// needed. `run_verification` must then follow.
    pub(crate) fn accept_response(
        &mut self,
        now_ms: u64,
        peer: OperatorId,
        item: Item,
        has_data: bool,
    ) -> bool {
        let is_accepted = self.fetcher.accept_response(now_ms, peer, &item);
        if is_accepted && !has_data {
            (self.fetcher).record_verdict(now_ms, peer, &item, Verdict::Incomplete);
        }
        is_accepted && has_data
    }

    /// Runs `verify` on the response of `peer` for `item`. It returns `None` for invalid data.
    pub(crate) fn run_verification(
        &mut self,
        name: &'static str,
        peer: OperatorId,
        item: Item,
        verify: impl FnOnce() -> LedgerResult<Option<Event>> + Send + 'static,
    ) {
        self.start_job(name, move || {
            verify().map(|event| JobResult::Verification { peer, item, event })
        });
    }

    /// Returns the event of `completion`, after scoring the sender of verified data. Returns
    /// `None` for valid data that is no longer needed, so each item yields at most one event.
    pub(crate) fn finish_job(
        &mut self,
        now_ms: u64,
        completion: Completion,
    ) -> LedgerResult<Option<Event>> {
        self.job_count -= 1;
        Ok(match completion.0? {
            JobResult::Local(event) => Some(event),
            JobResult::Verification { peer, item, event } if event.is_some() => event
                .filter(|_| (self.fetcher).record_verdict(now_ms, peer, &item, Verdict::Complete)),
            JobResult::Verification { peer, item, .. } => {
                if self.fetcher.is_usable(now_ms, peer) {
                    tracing::warn!(
                        "operator {peer} sent invalid data and is dropped from state sync"
                    );
                }
                (self.fetcher).record_verdict(now_ms, peer, &item, Verdict::Invalid);
                Some(Event::Invalid(peer))
            }
        })
    }

    /// Requests needed items from peers that pass `is_source`, and returns all pending actions.
    pub(crate) fn poll_actions(
        &mut self,
        now_ms: u64,
        is_source: impl Fn(OperatorId, &Item) -> bool,
    ) -> Vec<Action> {
        let max_request_count = MAX_OUTSTANDING.saturating_sub(self.job_count);
        for (peer, item) in (self.fetcher).poll_requests(now_ms, max_request_count, is_source) {
            self.push_action(Action::send_to(peer, Message::Request(item)));
        }
        std::mem::take(&mut self.actions)
    }
}
