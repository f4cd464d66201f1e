//! The admitted requests that are in no batch yet, where copies and expired ones are still dropped.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::BorshDeserialize;
use vidalia_types::{Now, PublicKey, RawRequest, Signer, append_request};

use super::{Lanes, recent::SharedRequests};
use crate::{
    context::Context,
    limits::{TRANSFER_BYTES, compute_request_weight},
};

/// The virtual time advances by at least this much while the waiting requests are sent once.
const CYCLE_BYTES: u64 = TRANSFER_BYTES as u64;
/// Cycles after its last request for which a key is not new.
const REMEMBERED_CYCLES: u64 = 4;

/// What an owner does with an admitted request.
enum Disposition {
    Send,
    Defer,
    Drop,
}

struct QueuedRequest {
    bytes: Arc<[u8]>,
    key: PublicKey,
    arrival_index: u64,
    admitted_ms: u64,
    expires_at_ms: u64,
}

/// Shares the lane among signing keys by start-time fair queueing. A new key starts one cycle earlier,
/// so it does not wait for many keys that each keep a single request in the backlog.
pub(crate) struct Backlog {
    pub recent: SharedRequests,
    /// The requests that wait for room, by virtual start time and arrival index.
    waiting: BTreeMap<(u64, u64), QueuedRequest>,
    /// The requests that wait for the commit of another batch.
    deferred: Vec<QueuedRequest>,
    /// The bytes of `waiting` and `deferred`.
    encodings: BTreeSet<Arc<[u8]>>,
    /// The virtual finish time, in bytes, of each key's last request.
    virtual_finishes: BTreeMap<PublicKey, u64>,
    virtual_time: u64,
    arrival_count: u64,
    /// Weight of `waiting`.
    pub waiting_bytes: usize,
    /// Weight of `waiting` and `deferred`.
    pub total_bytes: usize,
}

impl Backlog {
    pub fn new(recent: SharedRequests) -> Self {
        Self {
            recent,
            waiting: BTreeMap::new(),
            deferred: Vec::new(),
            encodings: BTreeSet::new(),
            virtual_finishes: BTreeMap::new(),
            virtual_time: CYCLE_BYTES,
            arrival_count: 0,
            waiting_bytes: 0,
            total_bytes: 0,
        }
    }

    pub fn iterate_requests(&self) -> impl Iterator<Item = &[u8]> {
        let requests = self.deferred.iter().chain(self.waiting.values());
        requests.map(|request| &*request.bytes)
    }

    /// Queues the request `bytes`, unless it is queued already or the backlog has twice `lane_bytes`.
    /// Admission stops at half of that, but it counts lengths, not weights.
    pub fn enqueue_request(&mut self, state: (&Context, &Lanes), now: Now, bytes: &[u8]) {
        let request = RawRequest::parse(bytes).expect("admitted requests have a valid length");
        let encoding = Arc::<[u8]>::from(bytes);
        if self.total_bytes >= 2 * state.0.limits.lane_bytes
            || !self.encodings.insert(encoding.clone())
        {
            return;
        }
        // These are the fields of a `RequestBody` up to `expires_at_ms`.
        let header = <(u8, Signer, u64)>::deserialize(&mut request.get_body());
        self.arrival_count += 1;
        self.total_bytes += compute_request_weight(bytes);
        let request = QueuedRequest {
            bytes: encoding,
            key: request.get_public_key(),
            arrival_index: self.arrival_count,
            admitted_ms: now.monotonic_ms,
            expires_at_ms: header.map_or(0, |(_, _, expires_at_ms)| expires_at_ms),
        };
        self.schedule_request(state, now, request);
    }

    fn choose_disposition(
        &self,
        (context, lanes): (&Context, &Lanes),
        now: Now,
        request: &QueuedRequest,
    ) -> Disposition {
        // A block's timestamp decides the expiry, and is set about halfway to the commit.
        let latency_ms = context
            .own_member
            .map_or(0, |own| lanes.lanes[own].commit_latency_ms);
        if request.expires_at_ms <= now.unix_ms + context.timing.window_ms.min(latency_ms) / 2 {
            return Disposition::Drop;
        }
        let (recent, timing) = (self.recent.lock(), &context.timing);
        let Some(copy) = recent.find_valid_batch(&request.bytes) else {
            return Disposition::Send;
        };
        let header = copy.batch.get_batch().header;
        let index = context.committee.find_index(header.lane);
        let lane = &lanes.lanes[index.expect("a valid batch is a member's")];
        if let Some(commit) = lane.find_commit(header.sequence) {
            // A request that is admitted long after its commit got no result, and may get one now.
            let is_answered = commit.digest == copy.batch.get_digest()
                && request.admitted_ms < commit.time_ms + timing.execution_ms;
            return if is_answered {
                Disposition::Drop
            } else {
                Disposition::Send
            };
        }
        // Peers fetch a batch that this operator holds, so its owner cannot withhold it. The time
        // counts from the admission at the latest, so faulty lanes cannot take turns to extend it.
        // While honest lanes wait as long, a copy would not commit sooner and only add to their load.
        let deferral_ms = timing.copy_deferral_ms + lanes.honest_age_ms;
        let deadline_ms = copy.inserted_ms.min(request.admitted_ms) + deferral_ms;
        let can_commit = header.sequence > lane.committed_sequence
            && !lane.was_forked_recently(now.monotonic_ms);
        if can_commit && now.monotonic_ms < deadline_ms {
            Disposition::Defer
        } else {
            Disposition::Send
        }
    }

    /// Defers or drops `request`, or returns it if it must be sent.
    fn filter_request(
        &mut self,
        state: (&Context, &Lanes),
        now: Now,
        request: QueuedRequest,
    ) -> Option<QueuedRequest> {
        match self.choose_disposition(state, now, &request) {
            Disposition::Send => return Some(request),
            Disposition::Defer => self.deferred.push(request),
            Disposition::Drop => self.remove_request(&request),
        }
        None
    }

    fn remove_request(&mut self, request: &QueuedRequest) {
        self.encodings.remove(&request.bytes);
        self.total_bytes -= compute_request_weight(&request.bytes);
    }

    fn schedule_request(&mut self, state: (&Context, &Lanes), now: Now, request: QueuedRequest) {
        let Some(request) = self.filter_request(state, now, request) else {
            return;
        };
        let weight = compute_request_weight(&request.bytes);
        let previous_finish = self.virtual_finishes.get(&request.key);
        let virtual_start = previous_finish.map_or(self.virtual_time - CYCLE_BYTES, |finish| {
            self.virtual_time.max(*finish)
        });
        (self.virtual_finishes).insert(
            request.key,
            virtual_start.max(self.virtual_time) + weight as u64,
        );
        self.waiting_bytes += weight;
        (self.waiting).insert((virtual_start, request.arrival_index), request);
    }

    /// Drops the deferred requests that have committed, and schedules those whose deferral has ended.
    pub fn review_deferred_requests(&mut self, state: (&Context, &Lanes), now: Now) {
        // Without a backlog, no key has delayed another.
        let max_finish = if self.waiting.is_empty() {
            self.virtual_time
        } else {
            u64::MAX
        };
        self.virtual_finishes.retain(|_, finish| {
            *finish = max_finish.min(*finish);
            *finish + REMEMBERED_CYCLES * CYCLE_BYTES > self.virtual_time
        });
        for request in std::mem::take(&mut self.deferred) {
            self.schedule_request(state, now, request);
        }
    }

    /// Removes one request, or several with a weight of at most `max_bytes`, and returns them as
    /// a payload in the order of their arrival.
    pub fn take_payload(
        &mut self,
        state: (&Context, &Lanes),
        now: Now,
        max_bytes: usize,
    ) -> Vec<u8> {
        let (mut requests, mut byte_count, previous_time) = (Vec::new(), 0, self.virtual_time);
        while let Some(entry) = self.waiting.first_entry() {
            let weight = compute_request_weight(&entry.get().bytes);
            if byte_count > 0 && byte_count + weight > max_bytes {
                break;
            }
            let ((virtual_start, _), request) = entry.remove_entry();
            self.virtual_time = self.virtual_time.max(virtual_start);
            self.waiting_bytes -= weight;
            if let Some(request) = self.filter_request(state, now, request) {
                byte_count += weight;
                requests.push(request);
            }
        }
        // The time advances even if every request has a new key, so that no earlier one starves.
        let service_bytes = (TRANSFER_BYTES * requests.len())
            .div_ceil((requests.len() + self.waiting.len()).max(1));
        self.virtual_time = self.virtual_time.max(previous_time + service_bytes as u64);
        requests.sort_unstable_by_key(|request| request.arrival_index);
        let mut payload = Vec::with_capacity(byte_count);
        for request in requests {
            append_request(&mut payload, &request.bytes);
            self.remove_request(&request);
        }
        payload
    }
}
