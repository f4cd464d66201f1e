//! The state of one channel to one peer: its queue, its connection and when to dial.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use vidalia_peers::{FRAME_LIFETIME, RECEIVE_TIMEOUT};
use vidalia_types::{Channel, OperatorId, Recipient, TokenBucket};

use super::{
    connection::{Connection, ConnectionError, SendQueue},
    frame::HEARTBEAT_FRAME,
    memory::{MemoryUsage, QueuedFrame},
    peers::Peer,
    statistics::TransportStatistics,
};

/// A connection without writes for this long sends a heartbeat. It exceeds a period, in which
/// every operator sends a checkpoint share.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(2_500);
/// Least time between two reads that empty a lossy lane. BBR paces a batch in pairs of packets, and
/// Linux acknowledges them at each read; see `journal/measurements/packets.md`.
const LOSSY_READ_INTERVAL: Duration = Duration::from_millis(20);
/// Two connections that are established within this time count as dialed simultaneously.
const COLLISION_WINDOW: Duration = Duration::from_secs(2);
/// Rate and burst at which messages are read from one link; the rest wait in the socket.
pub const MESSAGES_PER_SECOND: u64 = 4_000;
/// The same rate for all peers together, on each channel that the core's thread reads.
const TOTAL_MESSAGES_PER_SECOND: u64 = 100_000;
/// A `Bulk` link is not read while the core has not taken this many of its bytes.
pub const MAX_UNDELIVERED_BYTES: usize = 8 * 1024 * 1024;
/// Former members are outside the fault limit. Each of their messages counts this many times, and
/// once more for each `FORMER_BYTES_PER_MESSAGE`: 100 messages or 128 KB a second.
const FORMER_MESSAGE_COST: usize = 40;
const FORMER_BYTES_PER_MESSAGE: usize = 32;
/// A connection is closed once a frame has been queued for this long, which is the longest timeout of
/// a request. This bounds the broadcasts that slow readers retain, which are outside the memory budget.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for former members. They share one serving rate, so they cannot fill the memory budget.
const FORMER_SEND_TIMEOUT: Duration = Duration::from_secs(10);
/// The `excess_bytes` of an ended connection that count as one message. An incomplete record then
/// costs about the burst of a link.
const EXCESS_BYTES_PER_MESSAGE: usize = 4;
const MIN_DIAL_DELAY: Duration = Duration::from_millis(50);
const MAX_DIAL_DELAY: Duration = Duration::from_millis(800);
/// The delay after a peer has refused the own key. That peer dials as soon as it learns the key.
const REFUSED_DIAL_DELAY: Duration = Duration::from_secs(4);
/// The mean time between two dials without a queued frame, to all former members together. That keeps
/// their sockets few, although most of their addresses may drop packets.
const FORMER_DIAL_INTERVAL: Duration = Duration::from_secs(2);

/// One channel to one peer.
pub struct Link {
    pub operator: OperatorId,
    pub channel: Channel,
    pub peer: Peer,
    pub connection: Option<Connection>,
    /// Nothing is read before this time.
    pub paused_until: Instant,
    /// Input that arrives before this time is read then.
    pub next_read_at: Instant,
    /// The size of the messages that were read and that the core may not have taken yet.
    pub undelivered_bytes: usize,
    pub memory: MemoryUsage,
    queue: SendQueue,
    message_budget: TokenBucket,
    messages_per_second: u64,
    created_at: Instant,
    /// Of two simultaneous connections, both sides keep the one that the lower id dialed.
    has_lower_id: bool,
    /// `None` while a dial is in progress.
    next_dial_at: Option<Instant>,
    dial_delay: Duration,
    /// A former member is dialed without a queued frame from this time on.
    next_idle_dial_at: Option<Instant>,
    former_peer_count: usize,
    statistics: Arc<TransportStatistics>,
}

impl Link {
    pub fn new(
        local_operator: OperatorId,
        (channel, operator): (Channel, OperatorId),
        peer: Peer,
        statistics: Arc<TransportStatistics>,
        now: Instant,
    ) -> Self {
        Self {
            operator,
            channel,
            peer,
            connection: None,
            memory: MemoryUsage::default(),
            queue: SendQueue::for_channel(channel),
            message_budget: TokenBucket::new(MESSAGES_PER_SECOND, MESSAGES_PER_SECOND),
            messages_per_second: MESSAGES_PER_SECOND,
            created_at: now,
            paused_until: now,
            next_read_at: now,
            undelivered_bytes: 0,
            has_lower_id: local_operator < operator,
            next_dial_at: Some(now),
            dial_delay: MIN_DIAL_DELAY,
            next_idle_dial_at: None,
            former_peer_count: 0,
            statistics,
        }
    }

    /// Queues `frame` of a message for `to`, or drops it if the queue is full.
    pub fn push_frame(&mut self, frame: &Bytes, to: Recipient, now: Instant) {
        let counters = self.statistics.get_counters(self.channel);
        let entry = match to {
            Recipient::All => QueuedFrame::from_shared(frame.clone()),
            Recipient::Operator(_) => self.memory.charge_frame(frame.clone()),
        };
        if self.queue.try_push_frame(entry, now) {
            counters.sent_messages.inc();
            counters.sent_bytes.inc_by(frame.len() as u64);
        } else {
            counters.dropped_messages.inc();
        }
    }

    pub fn set_peer(&mut self, peer: &Peer, now: Instant) {
        let is_source = peer.is_history_source && self.channel == Channel::Bulk;
        // The kernel never tunes a receive buffer again once its size has been set.
        if is_source && self.peer.is_former && self.connection.is_some() {
            self.close_connection(&ConnectionError::Closed, now);
        }
        self.peer = Peer {
            is_former: peer.is_former && !is_source,
            ..peer.clone()
        };
    }

    /// Limits the link to its share of `TOTAL_MESSAGES_PER_SECOND`. Former members have their own limit.
    pub fn set_peer_count(&mut self, peer_count: usize, former_peer_count: usize) {
        self.former_peer_count = former_peer_count;
        let is_shared = self.channel != Channel::Bulk && !self.peer.is_former;
        let share_count = if is_shared { peer_count as u64 } else { 1 };
        let rate = MESSAGES_PER_SECOND.min(TOTAL_MESSAGES_PER_SECOND / share_count);
        if std::mem::replace(&mut self.messages_per_second, rate) != rate {
            self.message_budget = TokenBucket::new(rate, MESSAGES_PER_SECOND);
        }
    }

    pub fn has_message_budget(&mut self, now: Instant) -> bool {
        let now_ms = (now - self.created_at).as_millis() as u64;
        now >= self.paused_until
            && (self.channel != Channel::Bulk || self.undelivered_bytes < MAX_UNDELIVERED_BYTES)
            && self.message_budget.try_take(now_ms, 0)
    }

    /// Records a read that has left no input in the socket.
    pub fn record_complete_read(&mut self, now: Instant) {
        let is_lossy = (self.connection.as_ref())
            .is_some_and(|connection| connection.losses.has_lossy_input(now));
        if is_lossy && self.channel == Channel::Lane {
            self.next_read_at = now + LOSSY_READ_INTERVAL;
        }
    }

    /// Charges what was read since the last call: `message_count` messages, or the short TLS
    /// records if those are more.
    pub fn charge_input(&mut self, message_count: usize) {
        let (record_count, byte_count) = self.connection.as_mut().map_or((0, 0), |connection| {
            (
                std::mem::take(&mut connection.short_record_count),
                std::mem::take(&mut connection.read_bytes),
            )
        });
        let message_count = message_count.max(record_count);
        self.message_budget.charge(if self.peer.is_former {
            message_count * FORMER_MESSAGE_COST + byte_count / FORMER_BYTES_PER_MESSAGE
        } else {
            message_count
        });
    }

    /// Removes the connection and charges its remaining input, so that reconnecting gains no budget.
    fn take_connection(&mut self) -> Option<Connection> {
        self.charge_input(0);
        let connection = self.connection.take()?;
        (self.message_budget).charge(connection.excess_bytes / EXCESS_BYTES_PER_MESSAGE);
        Some(connection)
    }

    pub fn flush_frames(&mut self, now: Instant) {
        if let Some(connection) = &mut self.connection
            && let Err(error) = connection.write_frames(&mut self.queue, now)
        {
            self.close_connection(&error.into(), now);
        }
    }

    /// Returns whether a new connection replaces the current one. It does unless it lost a
    /// simultaneous dial, because a peer dials only after it has lost its connection.
    pub fn should_adopt(&self, is_outbound: bool, now: Instant) -> bool {
        !self.connection.as_ref().is_some_and(|current| {
            now < current.established_at + COLLISION_WINDOW
                && current.is_outbound == self.has_lower_id
                && is_outbound != self.has_lower_id
        })
    }

    pub fn adopt_connection(&mut self, connection: Connection, now: Instant) {
        tracing::debug!(peer = %self.operator, channel = ?self.channel, "connected");
        self.drop_expired_frames(now);
        self.take_connection();
        self.connection = Some(connection);
        self.statistics
            .record_connection(self.operator, self.channel);
    }

    pub fn close_connection(&mut self, error: &ConnectionError, now: Instant) {
        let (peer, channel) = (self.operator, self.channel);
        if error.is_protocol_violation() {
            self.statistics.record_violation(peer, error);
        }
        tracing::debug!(%peer, ?channel, %error, "disconnected");
        let connection = self.take_connection();
        if connection.is_some_and(|closed| now > closed.established_at + COLLISION_WINDOW) {
            self.dial_delay = MIN_DIAL_DELAY;
        }
        self.statistics.record_disconnection(peer, channel, error);
        if self.next_dial_at.is_some() {
            self.schedule_dial(now);
        }
    }

    /// Samples `memory`, `elapsed` after the previous sample.
    pub fn sample_memory(&mut self, elapsed: Duration) {
        let byte_count = (self.connection.as_ref()).map_or(0, Connection::get_reassembly_bytes);
        self.memory.record_sample(byte_count, elapsed);
    }

    /// Frees the partial frame and all queued frames, which closes the connection.
    pub fn evict_buffers(&mut self, now: Instant) {
        if self.connection.is_some() {
            self.close_connection(&ConnectionError::MemoryBudget, now);
        }
        self.drop_frames_before(now + Duration::from_nanos(1));
    }

    /// Returns whether a dial is due, and if so marks it as in progress.
    pub fn try_begin_dial(&mut self, now: Instant) -> bool {
        // The peer may have frames to send, and be unable to dial.
        let is_needed = self.connection.is_none()
            && (!self.peer.is_former || !self.queue.is_empty() || self.try_take_idle_dial(now));
        is_needed && self.next_dial_at.take_if(|time| *time <= now).is_some()
    }

    /// Returns true once in about `former_peer_count` times `FORMER_DIAL_INTERVAL`.
    fn try_take_idle_dial(&mut self, now: Instant) -> bool {
        let interval = FORMER_DIAL_INTERVAL * self.former_peer_count as u32;
        (self.next_idle_dial_at)
            .get_or_insert_with(|| now + interval.mul_f64(rand::random_range(0.5..1.5)));
        self.next_idle_dial_at
            .take_if(|time| *time <= now)
            .is_some()
    }

    /// Makes the next `schedule_dial` wait for `REFUSED_DIAL_DELAY`.
    pub fn record_refusal(&mut self) {
        self.dial_delay = REFUSED_DIAL_DELAY;
    }

    /// Ends a dial and sets the earliest time of the next one, with exponential backoff. The
    /// operator with the higher id waits longer, so that simultaneous dials are rare.
    pub fn schedule_dial(&mut self, now: Instant) {
        let factor = rand::random_range(if self.has_lower_id {
            0.5..0.75
        } else {
            1.0..1.25
        });
        self.next_dial_at = Some(now + self.dial_delay.mul_f64(factor));
        self.dial_delay = (self.dial_delay * 2).min(MAX_DIAL_DELAY);
    }

    /// Applies the timeouts, and sends a heartbeat if one is due.
    pub fn check_timeouts(&mut self, now: Instant) {
        let Some(connection) = &self.connection else {
            return self.drop_expired_frames(now);
        };
        let send_timeout = match self.peer.is_former {
            true => FORMER_SEND_TIMEOUT,
            false => SEND_TIMEOUT,
        };
        if now > connection.last_read_at.max(self.paused_until) + RECEIVE_TIMEOUT {
            self.close_connection(&ConnectionError::Timeout, now);
        } else if (self.queue.get_first_time()).is_some_and(|time| now > *time + send_timeout) {
            self.close_connection(&ConnectionError::SendTimeout, now);
        } else if now > connection.last_write_at + HEARTBEAT_INTERVAL && self.queue.is_empty() {
            self.queue
                .try_push_frame(QueuedFrame::from_shared(HEARTBEAT_FRAME), now);
            self.flush_frames(now);
        }
    }

    fn drop_expired_frames(&mut self, now: Instant) {
        self.drop_frames_before(now.checked_sub(FRAME_LIFETIME).unwrap_or(now));
    }

    fn drop_frames_before(&mut self, cutoff: Instant) {
        let dropped_count = self.queue.drop_frames_before(cutoff) as u64;
        let counters = self.statistics.get_counters(self.channel);
        counters.dropped_messages.inc_by(dropped_count);
    }
}
