//! Start-time fair queueing of peers' requests within one byte rate.

use std::collections::{BTreeMap, VecDeque};

use vidalia_types::{OperatorId, TokenBucket};

use crate::worker::MAX_WINDOW;

/// Most queued requests of one client. A further one replaces its oldest.
const MAX_QUEUED_REQUESTS: usize = 2 * MAX_WINDOW;
/// A response is charged when it is complete, so running requests overdraw the budget. One may run
/// for each multiple of this rate, within `RUNNING_REQUEST_LIMITS`.
const BYTES_PER_SECOND_PER_RUNNING_REQUEST: u64 = 25_000_000;
const RUNNING_REQUEST_LIMITS: (u64, u64) = (2, 16);
/// The charge for any request, in addition to the bytes of its response.
const REQUEST_COST_BYTES: usize = 4 * 1024;
/// The burst, as the time in which the rate limit allows it.
const BURST_MS: u64 = 50;

struct ClientQueue<R> {
    requests: VecDeque<R>,
    /// The client with the lowest value is served next.
    charged_bytes: u64,
    /// Breaks ties, so that clients that ask for much in bursts do not go before one that asks for little.
    total_bytes: u64,
}

/// Requests of type `R` that wait for a byte budget, which all clients share equally.
pub struct ServingQueue<R> {
    rate_limit: TokenBucket,
    clients: BTreeMap<OperatorId, ClientQueue<R>>,
    /// The `charged_bytes` of the client that was served last.
    current_charge: u64,
    /// Further requests that may run now.
    free_slot_count: u64,
}

impl<R: PartialEq> ServingQueue<R> {
    pub fn new(bytes_per_second: u64) -> Self {
        let burst_bytes = (bytes_per_second / 1_000 * BURST_MS).max(1);
        let (min_count, max_count) = RUNNING_REQUEST_LIMITS;
        Self {
            rate_limit: TokenBucket::new(bytes_per_second, burst_bytes),
            clients: BTreeMap::new(),
            current_charge: 0,
            free_slot_count: (bytes_per_second / BYTES_PER_SECOND_PER_RUNNING_REQUEST)
                .clamp(min_count, max_count),
        }
    }

    /// Queues `request` unless an equal one of `from` is waiting.
    pub fn push_request(&mut self, from: OperatorId, request: R) {
        let client = self.clients.entry(from).or_insert(ClientQueue {
            requests: VecDeque::new(),
            charged_bytes: 0,
            total_bytes: 0,
        });
        // Idle time earns no credit.
        client.charged_bytes = client.charged_bytes.max(self.current_charge);
        if !client.requests.contains(&request) {
            if client.requests.len() == MAX_QUEUED_REQUESTS {
                client.requests.pop_front();
            }
            client.requests.push_back(request);
        }
    }

    /// Returns the next request that the budget allows, for which and whose client `is_eligible` holds.
    /// `finish_request` must follow.
    pub fn try_start_request(
        &mut self,
        now_ms: u64,
        mut is_eligible: impl FnMut(OperatorId, &R) -> bool,
    ) -> Option<(OperatorId, R)> {
        let free_slot_count = self.free_slot_count.checked_sub(1)?;
        let (from, client) = (self.clients.iter_mut())
            .filter(|(from, client)| {
                (client.requests.front()).is_some_and(|request| is_eligible(**from, request))
            })
            .min_by_key(|(_, client)| (client.charged_bytes, client.total_bytes))
            .filter(|_| self.rate_limit.try_take(now_ms, REQUEST_COST_BYTES))?;
        self.current_charge = client.charged_bytes;
        client.charged_bytes += REQUEST_COST_BYTES as u64;
        self.free_slot_count = free_slot_count;
        Some((*from, client.requests.pop_front()?))
    }

    /// Charges `byte_count` bytes of another queue that shares the rate of this one.
    pub fn charge_rate(&mut self, byte_count: usize) {
        self.rate_limit.charge(byte_count);
    }

    /// Ends a started request of `from`, for which `byte_count` bytes were read.
    pub fn finish_request(&mut self, from: OperatorId, byte_count: usize) {
        self.rate_limit.charge(byte_count);
        self.free_slot_count += 1;
        (self.clients.entry(from)).and_modify(|client| {
            client.charged_bytes += byte_count as u64;
            client.total_bytes += byte_count as u64;
        });
    }
}
