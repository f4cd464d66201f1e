//! The links of some channels to some peers, driven by one thread.
//!
//! Each turn reads at most `READ_BYTES` from every readable connection, so peers share the thread
//! equally, and the bounded kernel socket buffer is the only receive queue.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    num::NonZeroU32,
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use mio::{Events, Poll, Token};
use vidalia_types::{Channel, OperatorId, Recipient, decode};

use super::{
    PeerMessage,
    connection::{Connection, ConnectionError},
    copies::{CopyFilter, CopyId},
    frame::{encode_frame, get_max_frame_bytes},
    handshake::{HandshakeError, Handshaker, Session},
    link::Link,
    losses::{self, RecentLosses},
    mailbox::{MailSender, Mailbox, Notifier, WAKE_TOKEN},
    memory::select_evictions,
    peers::PeerWatch,
    socket_buffers::limit_socket_buffers,
    statistics::TransportStatistics,
};

const READ_BYTES: usize = 64 * 1024;
/// Exceeds the number of connections to a current and a next committee on three channels.
const MAX_EVENTS: usize = 1_024;
/// Former members are outside the fault limit, and the core handles only their requests and progress
/// reports, which are shorter than this.
const MAX_FORMER_MESSAGE_BYTES: usize = 8 * 1024;
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);

/// Identifies a link. `Control` sorts first, so it is read and written before `Lane`.
type LinkKey = (Channel, OperatorId);

fn encode_token((channel, operator): LinkKey) -> Token {
    Token((channel as usize) << u16::BITS | usize::from(operator.0))
}

fn decode_token(token: Token) -> LinkKey {
    (
        Channel::ALL[token.0 >> u16::BITS],
        OperatorId(token.0 as u16),
    )
}

/// Returns which of `shard_count` event loops has the links to `operator`.
pub fn get_shard_index(operator: OperatorId, shard_count: usize) -> usize {
    usize::from(operator.0) % shard_count
}

/// The end of a connection attempt.
pub enum HandshakeEvent {
    Established(Box<Session>),
    DialFailed(LinkKey, HandshakeError),
}

/// What the event loops of one transport share.
#[derive(Clone)]
pub struct LoopContext {
    pub operator: OperatorId,
    pub peers: PeerWatch,
    pub handshaker: Arc<Handshaker>,
    pub runtime: tokio::runtime::Handle,
    pub statistics: Arc<TransportStatistics>,
}

pub struct EventLoop {
    context: LoopContext,
    channels: &'static [Channel],
    /// The `get_shard_index` of this loop's peers, and the number of shards.
    shard: (usize, usize),
    poll: Poll,
    events: Events,
    notifier: Arc<Notifier>,
    handshake_sender: MailSender<HandshakeEvent>,
    handshakes: Mailbox<HandshakeEvent>,
    links: BTreeMap<LinkKey, Link>,
    copy_filters: BTreeMap<OperatorId, CopyFilter>,
    /// Starts at random, so that it does not repeat the unpaired ids of an earlier process.
    last_copy_id: u32,
    recent_losses: RecentLosses,
    next_loss_sample_at: Instant,
    readable_links: BTreeSet<LinkKey>,
    /// Readable links without message budget, until the next maintenance.
    throttled_links: BTreeSet<LinkKey>,
    /// Readable links with their `Link::next_read_at`.
    deferred_links: BTreeSet<(Instant, LinkKey)>,
    /// Links with new frames or new socket space; may repeat a link.
    unflushed_links: Vec<LinkKey>,
    read_buffer: Vec<u8>,
    next_maintenance_at: Instant,
    memory_budget_bytes: usize,
    memory_sampled_at: Instant,
}

impl EventLoop {
    pub fn new(
        context: LoopContext,
        channels: &'static [Channel],
        shard: (usize, usize),
        memory_budget_bytes: usize,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let notifier = Notifier::new(poll.registry())?;
        let (handshake_sender, handshakes) = notifier.create_mailbox(MAX_EVENTS);
        Ok(Self {
            context,
            channels,
            shard,
            poll,
            events: Events::with_capacity(MAX_EVENTS),
            notifier,
            handshake_sender,
            handshakes,
            links: BTreeMap::new(),
            copy_filters: BTreeMap::new(),
            last_copy_id: rand::random(),
            recent_losses: RecentLosses::default(),
            next_loss_sample_at: Instant::now(),
            readable_links: BTreeSet::new(),
            throttled_links: BTreeSet::new(),
            deferred_links: BTreeSet::new(),
            unflushed_links: Vec::new(),
            read_buffer: vec![0; READ_BYTES],
            next_maintenance_at: Instant::now(),
            memory_budget_bytes,
            memory_sampled_at: Instant::now(),
        })
    }

    pub fn get_notifier(&self) -> &Arc<Notifier> {
        &self.notifier
    }

    pub fn get_handshake_sender(&self) -> MailSender<HandshakeEvent> {
        self.handshake_sender.clone()
    }

    /// Returns whether the last turn left input unread.
    pub fn has_unread_input(&self) -> bool {
        !self.readable_links.is_empty()
    }

    /// Records that the core has taken every message of earlier turns.
    pub fn record_delivery(&mut self) {
        self.links
            .values_mut()
            .for_each(|link| link.undelivered_bytes = 0);
    }

    pub fn pause_link(&mut self, key: LinkKey, duration: Duration) {
        if let Some(link) = self.links.get_mut(&key) {
            link.paused_until = link.paused_until.max(Instant::now() + duration);
        }
    }

    /// Encodes `message` once and queues it for `to`, except for the ascending `omitted_peers`.
    /// `flush_messages` writes it.
    pub fn queue_message(
        &mut self,
        to: Recipient,
        omitted_peers: &[OperatorId],
        message: &impl PeerMessage,
    ) {
        self.update_peers();
        let (channel, now) = (message.get_channel(), Instant::now());
        let is_urgent = channel == Channel::Control && message.is_urgent();
        self.last_copy_id = self.last_copy_id.wrapping_add(1);
        let id: CopyId = NonZeroU32::new(self.last_copy_id).filter(|_| is_urgent);
        let frame = match channel {
            Channel::Control => encode_frame(&(id, message), get_max_frame_bytes(channel)),
            _ => encode_frame(message, get_max_frame_bytes(channel)),
        };
        let frame = match frame {
            Ok(frame) => frame,
            Err(error) => return tracing::error!(?channel, %error, "cannot send a message"),
        };
        let (first, last) = match to {
            Recipient::Operator(operator) => (operator, operator),
            Recipient::All => (OperatorId(0), OperatorId(u16::MAX)),
        };
        let mut copied_peers = Vec::new();
        let links = self.links.range_mut((channel, first)..=(channel, last));
        for (key, link) in links.filter(|(key, _)| omitted_peers.binary_search(&key.1).is_err()) {
            if !link.peer.is_former || to != Recipient::All {
                link.push_frame(&frame, to, now);
                self.unflushed_links.push(*key);
            }
            let needs_copy = link.connection.is_none() || self.recent_losses.needs_copy(key.1);
            copied_peers.extend((is_urgent && needs_copy && !link.peer.is_former).then_some(key.1));
        }
        for key in copied_peers
            .into_iter()
            .map(|peer| (Channel::ControlCopy, peer))
        {
            if let Some(link) = self.links.get_mut(&key) {
                link.push_frame(&frame, to, now);
                self.unflushed_links.push(key);
            }
        }
    }

    /// Writes the queued frames, with one system call per link unless they are large.
    pub fn flush_messages(&mut self) {
        let now = Instant::now();
        self.unflushed_links.sort_unstable();
        self.unflushed_links.dedup();
        for key in self.unflushed_links.drain(..) {
            if let Some(link) = self.links.get_mut(&key) {
                link.flush_frames(now);
                dial_if_due(link, &self.context, &self.handshake_sender, now);
            }
        }
    }

    /// Waits at most `timeout` for input or a notification, and appends the messages of one turn.
    pub fn receive_messages<M: PeerMessage>(
        &mut self,
        timeout: Duration,
        messages: &mut Vec<(OperatorId, M)>,
    ) -> io::Result<()> {
        self.wait_for_events(timeout)?;
        self.update_peers();
        let now = Instant::now();
        let handshakes: Vec<_> = self.handshakes.drain_items().collect();
        for event in handshakes {
            self.handle_handshake(event, now)?;
        }
        self.read_links(now, messages);
        if now >= self.next_maintenance_at {
            self.next_maintenance_at = now + MAINTENANCE_INTERVAL;
            self.readable_links.append(&mut self.throttled_links);
            self.enforce_memory_budget(now);
            self.sample_losses(now);
            for link in self.links.values_mut() {
                link.check_timeouts(now);
                dial_if_due(link, &self.context, &self.handshake_sender, now);
            }
        }
        Ok(())
    }

    /// Reads one turn of each readable link that is neither deferred nor throttled.
    fn read_links<M: PeerMessage>(&mut self, now: Instant, messages: &mut Vec<(OperatorId, M)>) {
        let due_links = (self.deferred_links).extract_if(.., |(read_at, _)| *read_at <= now);
        self.readable_links.extend(due_links.map(|(_, key)| key));
        self.readable_links.retain(|key| {
            let Some(link) = self.links.get_mut(key) else {
                return false;
            };
            if now < link.next_read_at {
                self.deferred_links.insert((link.next_read_at, *key));
                return false;
            }
            if !link.has_message_budget(now) {
                self.throttled_links.insert(*key);
                return false;
            }
            let previous_count = messages.len();
            let copies = self.copy_filters.entry(key.1).or_default();
            let (buffer, statistics) = (&mut self.read_buffer, &self.context.statistics);
            let is_readable = read_link(link, copies, buffer, statistics, messages, now);
            link.charge_input(messages.len() - previous_count);
            if !is_readable {
                link.record_complete_read(now);
            }
            is_readable
        });
    }

    #[cfg(test)]
    pub(super) fn get_link(&self, key: LinkKey) -> &Link {
        &self.links[&key]
    }

    pub(super) fn sample_losses(&mut self, now: Instant) {
        if now < self.next_loss_sample_at || !self.channels.contains(&Channel::ControlCopy) {
            return;
        }
        self.next_loss_sample_at = now + losses::SAMPLE_INTERVAL;
        let members = self.links.values_mut().filter(|link| !link.peer.is_former);
        let verdicts = members
            .filter_map(|link| Some((link.operator, link.connection.as_mut()?.sample_losses(now))));
        self.recent_losses.record_verdicts(verdicts, now);
    }

    pub(super) fn enforce_memory_budget(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.memory_sampled_at, now);
        (self.links.values_mut()).for_each(|link| link.sample_memory(elapsed));
        let usages = self
            .links
            .iter()
            .map(|(key, link)| (*key, &link.memory, !link.peer.is_former));
        for key in select_evictions(usages, self.memory_budget_bytes) {
            (self.links.entry(key)).and_modify(|link| link.evict_buffers(now));
        }
    }

    fn wait_for_events(&mut self, timeout: Duration) -> io::Result<()> {
        let may_block = self.notifier.begin_wait() && !self.has_unread_input();
        let timeout = match may_block {
            false => Duration::ZERO,
            true if self.throttled_links.is_empty() => timeout,
            true => timeout.min(MAINTENANCE_INTERVAL),
        };
        let timeout = (self.deferred_links.first()).map_or(timeout, |(read_at, _)| {
            timeout.min(read_at.saturating_duration_since(Instant::now()))
        });
        let result = self.poll.poll(&mut self.events, Some(timeout));
        self.notifier.end_wait();
        match result {
            // After SIGCONT, the sockets must be polled before any receive timeout applies.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                return self.wait_for_events(Duration::ZERO);
            }
            result => result?,
        }
        for event in self
            .events
            .iter()
            .filter(|event| event.token() != WAKE_TOKEN)
        {
            let key = decode_token(event.token());
            if let Some(connection) = self
                .links
                .get_mut(&key)
                .and_then(|link| link.connection.as_mut())
            {
                let was_blocked = !connection.is_writable;
                if connection.handle_event(event) {
                    self.readable_links.insert(key);
                }
                self.unflushed_links.extend(was_blocked.then_some(key));
            }
        }
        Ok(())
    }

    /// Applies a changed peer table. Removing a link closes its connection.
    fn update_peers(&mut self) {
        if !self.context.peers.has_changed().unwrap_or(false) {
            return;
        }
        let (table, now) = (
            self.context.peers.borrow_and_update().clone(),
            Instant::now(),
        );
        self.links.retain(|(_, operator), link| {
            let peer = table.get(operator);
            peer.is_some_and(|peer| peer.identity_key == link.peer.identity_key)
        });
        self.copy_filters
            .retain(|operator, _| table.contains_key(operator));
        let LoopContext {
            operator,
            statistics,
            ..
        } = &self.context;
        let (shard_index, shard_count) = self.shard;
        let peer_count = table.values().filter(|peer| !peer.is_former).count();
        for (peer_id, peer) in table
            .iter()
            .filter(|(id, _)| get_shard_index(**id, shard_count) == shard_index)
        {
            for channel in self.channels {
                let key = (*channel, *peer_id);
                let create_link =
                    || Link::new(*operator, key, peer.clone(), statistics.clone(), now);
                let link = self.links.entry(key).or_insert_with(create_link);
                link.set_peer(peer, now);
                link.set_peer_count(peer_count, table.len() - peer_count);
            }
        }
        self.next_maintenance_at = now;
    }

    fn handle_handshake(&mut self, event: HandshakeEvent, now: Instant) -> io::Result<()> {
        match event {
            HandshakeEvent::DialFailed(key, error) => {
                if let Some(link) = self.links.get_mut(&key) {
                    if error.is_refusal() {
                        link.record_refusal();
                    }
                    link.schedule_dial(now);
                    if link.connection.is_none() {
                        self.context
                            .statistics
                            .record_disconnection(key.1, key.0, &error);
                    }
                }
            }
            HandshakeEvent::Established(session) => {
                let key = (session.channel, session.operator);
                let Some(link) = self.links.get_mut(&key) else {
                    return Ok(());
                };
                if session.is_outbound {
                    link.schedule_dial(now);
                }
                if link.peer.identity_key == session.identity_key
                    && link.should_adopt(session.is_outbound, now)
                {
                    let (registry, token) = (self.poll.registry(), encode_token(key));
                    let (socket, table) = (
                        (&session.socket).into(),
                        self.context.peers.borrow().clone(),
                    );
                    limit_socket_buffers(&socket, key.0, &link.peer, &table)?;
                    let connection = Connection::register_session(*session, registry, token, now)?;
                    link.adopt_connection(connection, now);
                    self.readable_links.insert(key);
                    self.unflushed_links.push(key);
                }
            }
        }
        Ok(())
    }
}

/// Reads one turn of `link` into `messages`, and returns whether more may be readable.
fn read_link<M: PeerMessage>(
    link: &mut Link,
    copies: &mut CopyFilter,
    buffer: &mut [u8],
    statistics: &TransportStatistics,
    messages: &mut Vec<(OperatorId, M)>,
    now: Instant,
) -> bool {
    let Some(connection) = &mut link.connection else {
        return false;
    };
    connection.set_max_delivered_bytes(match link.peer.is_former {
        true => MAX_FORMER_MESSAGE_BYTES,
        false => usize::MAX,
    });
    let counters = statistics.get_counters(link.channel);
    let result = connection.read_frames(buffer, now, &mut |mut payload| {
        let mut channel = link.channel;
        if matches!(channel, Channel::Control | Channel::ControlCopy) {
            let id = CopyId::deserialize(&mut payload).map_err(|_| ConnectionError::CopyId)?;
            if !copies.record_arrival(id) {
                return Ok(());
            }
            channel = Channel::Control;
        }
        let message: M = decode(payload)?;
        if message.get_channel() != channel {
            return Err(ConnectionError::WrongChannel);
        }
        counters.received_messages.inc();
        counters.received_bytes.inc_by(payload.len() as u64);
        link.undelivered_bytes += size_of::<M>() + payload.len();
        messages.push((link.operator, message));
        Ok(())
    });
    result
        .inspect_err(|error| link.close_connection(error, now))
        .unwrap_or(false)
}

fn dial_if_due(
    link: &mut Link,
    context: &LoopContext,
    sender: &MailSender<HandshakeEvent>,
    now: Instant,
) {
    if !link.try_begin_dial(now) {
        return;
    }
    let (handshaker, sender) = (context.handshaker.clone(), sender.clone());
    let (peer, key) = (link.peer.clone(), (link.channel, link.operator));
    context.runtime.spawn(async move {
        sender.send_item(match handshaker.dial_peer(&peer, key.0).await {
            Ok(session) => HandshakeEvent::Established(Box::new(session)),
            Err(error) => HandshakeEvent::DialFailed(key, error),
        });
    });
}
