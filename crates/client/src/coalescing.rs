//! Lets small submissions share a call while acknowledgments are slow. A call costs an operator as
//! much as 10 to 30 requests, so fewer calls relieve a saturated registry. A fast one sees no delay.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::mpsc, time::Instant};
use vidalia_types::{Acknowledgment, api::MAX_BODY_BYTES};

use crate::{SignedRequest, SubmitError};

/// Few enough that a hedge costs little.
pub(crate) const MAX_PAGE_REQUESTS: usize = 256;
/// A larger page gains little from sharing a call.
const MAX_SMALL_PAGE_REQUESTS: usize = MAX_PAGE_REQUESTS / 8;
/// Acknowledgments are slow while `SLOW_PAGE_COUNT` pages have been open for this long.
const SLOW_PAGE_DURATION: Duration = Duration::from_millis(500);
const SLOW_PAGE_COUNT: usize = 4;
/// Time between two calls with small pages while acknowledgments are slow.
const CALL_INTERVAL: Duration = Duration::from_millis(100);
/// An exchange lasts until its last expiry, so only similar expiries share one.
const MAX_EXPIRY_DIFFERENCE_MS: u64 = 1_000;

/// A page that waits for a shared call.
pub(crate) struct QueuedPage {
    pub requests: Vec<SignedRequest>,
    /// Takes each result with its index in `requests`.
    pub results: mpsc::Sender<(usize, Result<Acknowledgment, SubmitError>)>,
}

/// Pages that the receiver of this value must send together.
pub(crate) struct SharedCall {
    pub send_at: Instant,
    pub pages: mpsc::Receiver<QueuedPage>,
}

/// The outcome of queuing a page.
pub(crate) struct QueuedResults {
    pub results: mpsc::Receiver<(usize, Result<Acknowledgment, SubmitError>)>,
    /// Present if the page is the first of its call.
    pub new_call: Option<SharedCall>,
}

/// The sending end of a `SharedCall`.
struct WaitingCall {
    pages: mpsc::Sender<QueuedPage>,
    timeout: Duration,
    expiry_ms: u64,
    request_count: usize,
    byte_count: usize,
}

#[derive(Default)]
struct Destination {
    /// The start and the number of each open page.
    open_pages: BTreeSet<(Instant, u64)>,
    page_count: u64,
    last_start: Option<Instant>,
    waiting_calls: Vec<WaitingCall>,
}

/// The open and the waiting pages of each first operator.
#[derive(Default)]
pub(crate) struct Coalescer(Mutex<HashMap<Option<usize>, Destination>>);

/// Counts as an open page until it is dropped.
pub(crate) struct OpenPage<'a> {
    coalescer: &'a Coalescer,
    first_operator: Option<usize>,
    key: (Instant, u64),
}

impl Drop for OpenPage<'_> {
    fn drop(&mut self) {
        if let Some(destination) = self.coalescer.0.lock().get_mut(&self.first_operator) {
            destination.open_pages.remove(&self.key);
        }
    }
}

/// Returns the size of `request` in the body of a call.
pub(crate) fn count_entry_bytes(request: &SignedRequest) -> usize {
    size_of::<u32>() + request.bytes.len()
}

impl Coalescer {
    pub fn open_page(&self, first_operator: Option<usize>) -> OpenPage<'_> {
        let mut destinations = self.0.lock();
        let destination = destinations.entry(first_operator).or_default();
        let key = (Instant::now(), destination.page_count);
        destination.page_count += 1;
        destination.last_start = Some(key.0);
        destination.open_pages.insert(key);
        OpenPage {
            coalescer: self,
            first_operator,
            key,
        }
    }

    /// Queues `requests`, whose submission has `timeout`, unless they should be sent at once.
    pub fn try_queue_page(
        &self,
        first_operator: Option<usize>,
        timeout: Duration,
        requests: &[SignedRequest],
    ) -> Option<QueuedResults> {
        let mut destinations = self.0.lock();
        let destination = destinations.get_mut(&first_operator)?;
        let (started_at, _) = destination.open_pages.iter().nth(SLOW_PAGE_COUNT - 1)?;
        let send_at = destination.last_start? + CALL_INTERVAL;
        if requests.len() > MAX_SMALL_PAGE_REQUESTS
            || !(*started_at + SLOW_PAGE_DURATION..send_at).contains(&Instant::now())
        {
            return None;
        }
        let expiry_ms = requests.iter().map(|request| request.expires_at_ms).max()?;
        let byte_count = requests.iter().map(count_entry_bytes).sum();
        let (sender, results) = mpsc::channel(requests.len());
        let mut page = QueuedPage {
            requests: requests.to_vec(),
            results: sender,
        };
        let calls = &mut destination.waiting_calls;
        calls.retain(|call| !call.pages.is_closed());
        if let Some(call) = calls.iter_mut().rfind(|call| {
            call.timeout == timeout
                && call.expiry_ms.abs_diff(expiry_ms) <= MAX_EXPIRY_DIFFERENCE_MS
                && call.request_count + requests.len() <= MAX_PAGE_REQUESTS
                && call.byte_count + byte_count <= MAX_BODY_BYTES
        }) {
            call.request_count += requests.len();
            call.byte_count += byte_count;
            let Err(error) = call.pages.try_send(page) else {
                let new_call = None;
                return Some(QueuedResults { results, new_call });
            };
            page = error.into_inner();
        }
        let (sender, pages) = mpsc::channel(MAX_PAGE_REQUESTS);
        sender.try_send(page).ok()?;
        calls.push(WaitingCall {
            pages: sender,
            timeout,
            expiry_ms,
            request_count: requests.len(),
            byte_count,
        });
        let new_call = Some(SharedCall { send_at, pages });
        Some(QueuedResults { results, new_call })
    }
}
