//! Authenticated, lossy message delivery between operators (`docs/protocol/transport.md`).
//!
//! The thread that owns a [`Transport`] reads and writes the `Control` and `Lane` sockets itself.
//! `Bulk` messages are encoded, encrypted and decoded on threads of their own, and handshakes run
//! on the async runtime. No call blocks on a peer.

mod connection;
mod copies;
mod dialer;
mod duplicates;
mod event_loop;
mod frame;
mod handshake;
mod handshake_limit;
mod hello;
mod introduction;
mod link;
mod losses;
mod mailbox;
mod memory;
mod message;
mod peers;
mod socket_buffers;
mod statistics;
#[cfg(test)]
mod tests;
mod tls;

use std::{
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{net::TcpListener, runtime::Handle, sync::watch, task::JoinSet};
use vidalia_types::{Channel, OperatorId, Recipient, RegistryId};

pub use self::{
    connection::select_bbr,
    mailbox::{MailSender, Mailbox, Notifier},
    message::PeerMessage,
    peers::{Peer, PeerTable},
    statistics::{ChannelCounters, PeerStatus, TransportStatistics},
};
use self::{
    event_loop::{EventLoop, HandshakeEvent, LoopContext, get_shard_index},
    handshake::{Handshaker, Session},
};

/// `Bulk` messages on the way to their thread; a further one is dropped.
const MAX_OUTBOUND_BULK_MESSAGES: usize = 1_024;
const BULK_POLL_TIMEOUT: Duration = Duration::from_millis(250);

/// Decoded `Bulk` messages on the way from their thread. Each link has its own limit of bytes in it,
/// so that no peer can stop the reading of another.
struct BulkInbox<M> {
    messages: Vec<(OperatorId, M)>,
    /// Whether the core has emptied `messages` since the thread last looked.
    was_drained: bool,
}

/// The identity and pacing of a `Transport`.
pub struct TransportSettings<'a> {
    pub registry_id: RegistryId,
    pub operator: OperatorId,
    /// The seed of the operator's Ed25519 identity key.
    pub identity_seed: &'a [u8; 32],
    /// Least time between two turns. Input that arrives meanwhile wakes no thread and is handled
    /// together (`journal/decisions/transport.md`).
    pub coalescing_interval: Duration,
    /// Number of threads among which the `Bulk` links are divided; at least 1.
    pub bulk_thread_count: usize,
}

/// The connections of one operator. Dropping it closes them.
pub struct Transport<M> {
    operator: OperatorId,
    event_loop: EventLoop,
    peers: watch::Sender<Arc<PeerTable>>,
    statistics: Arc<TransportStatistics>,
    handshaker: Arc<Handshaker>,
    /// One for each bulk thread.
    bulk_senders: Vec<MailSender<(Recipient, Arc<M>)>>,
    bulk_inboxes: Vec<Arc<Mutex<BulkInbox<M>>>>,
    coalescing_interval: Duration,
    last_turn_at: Instant,
    _accept_task: JoinSet<()>,
}

impl<M: PeerMessage> Transport<M> {
    /// Starts to accept peers on `listener`. There are none until `set_peers`.
    pub fn start(
        settings: &TransportSettings<'_>,
        listener: TcpListener,
        runtime: &Handle,
    ) -> io::Result<Self> {
        let (peers, peer_watch) = watch::channel(Arc::default());
        let statistics = Arc::<TransportStatistics>::default();
        let handshaker = Handshaker::new(
            settings.registry_id,
            settings.identity_seed,
            peer_watch.clone(),
            statistics.clone(),
        );
        let context = LoopContext {
            operator: settings.operator,
            peers: peer_watch,
            handshaker: Arc::new(handshaker.map_err(io::Error::other)?),
            runtime: runtime.clone(),
            statistics,
        };
        let event_loop = EventLoop::new(
            context.clone(),
            &[Channel::Control, Channel::Lane, Channel::ControlCopy],
            (0, 1),
            memory::CORE_BUDGET_BYTES,
        )?;
        let thread_count = settings.bulk_thread_count;
        let mut bulk_inboxes = Vec::new();
        let (mut senders, mut bulk_senders) = (vec![event_loop.get_handshake_sender()], Vec::new());
        for index in 0..thread_count {
            let bulk_loop = EventLoop::new(
                context.clone(),
                &[Channel::Bulk],
                (index, thread_count),
                memory::compute_bulk_budget(thread_count),
            )?;
            let (bulk_sender, outbound) = bulk_loop
                .get_notifier()
                .create_mailbox(MAX_OUTBOUND_BULK_MESSAGES);
            senders.push(bulk_loop.get_handshake_sender());
            bulk_senders.push(bulk_sender);
            let (peers, notifier) = (context.peers.clone(), event_loop.get_notifier().clone());
            let inbox = Arc::new(Mutex::new(BulkInbox {
                messages: Vec::new(),
                was_drained: false,
            }));
            bulk_inboxes.push(inbox.clone());
            thread::Builder::new()
                .name("bulk".to_owned())
                .spawn(move || run_bulk_loop(bulk_loop, &peers, &outbound, &inbox, &notifier))?;
        }

        let route_session = move |session: Session| {
            let sender = match session.channel {
                Channel::Bulk => &senders[1 + get_shard_index(session.operator, thread_count)],
                _ => &senders[0],
            };
            sender.try_send_item(HandshakeEvent::Established(Box::new(session)));
        };
        let mut accept_task = JoinSet::new();
        accept_task.spawn_on(
            (context.handshaker.clone()).accept_peers(listener, route_session),
            runtime,
        );

        Ok(Self {
            operator: settings.operator,
            event_loop,
            peers,
            statistics: context.statistics,
            handshaker: context.handshaker,
            bulk_senders,
            bulk_inboxes,
            coalescing_interval: settings.coalescing_interval,
            last_turn_at: Instant::now(),
            _accept_task: accept_task,
        })
    }

    /// Returns the notifier that ends the wait in `receive_messages`.
    pub fn get_notifier(&self) -> &Arc<Notifier> {
        self.event_loop.get_notifier()
    }

    pub fn get_statistics(&self) -> &Arc<TransportStatistics> {
        &self.statistics
    }

    /// Replaces the peers. An operator that is not in `table` is disconnected and refused.
    pub fn set_peers(&mut self, mut table: PeerTable) {
        table.remove(&self.operator);
        self.statistics.set_peers(&table);
        self.peers.send_replace(Arc::new(table));
    }

    /// Sets the bytes that each peer gets which refuses this operator's key.
    pub fn set_introduction(&self, bytes: &[u8]) {
        self.handshaker.introductions.set_own(bytes);
    }

    /// Returns the last such bytes that have arrived. Anyone may have sent them.
    pub fn take_introduction(&self) -> Option<Vec<u8>> {
        self.handshaker.introductions.take_received()
    }

    /// Leaves the `Lane` messages of `peer` in their socket for `duration`.
    pub fn pause_lane(&mut self, peer: OperatorId, duration: Duration) {
        self.event_loop.pause_link((Channel::Lane, peer), duration);
    }

    /// Queues `message`, or drops it for each recipient that is unknown or whose queue is full.
    pub fn queue_message(&mut self, to: Recipient, message: M) {
        if message.get_channel() != Channel::Bulk {
            return self.event_loop.queue_message(to, &[], &message);
        }
        let senders = match to {
            Recipient::All => &self.bulk_senders[..],
            Recipient::Operator(operator) => std::slice::from_ref(
                &self.bulk_senders[get_shard_index(operator, self.bulk_senders.len())],
            ),
        };
        let message = Arc::new(message);
        for sender in senders {
            if !sender.try_send_item((to, message.clone())) {
                self.statistics
                    .get_counters(Channel::Bulk)
                    .dropped_messages
                    .inc();
            }
        }
    }

    /// Queues `message`, which is not for `Bulk`, for all peers but the ascending `omitted_peers`.
    pub fn queue_partial_broadcast(&mut self, omitted_peers: &[OperatorId], message: &M) {
        (self.event_loop).queue_message(Recipient::All, omitted_peers, message);
    }

    /// Writes the queued messages, waits until `deadline` at the latest for input or a
    /// notification, and appends what has arrived to `messages`. The owner calls it at least
    /// every 100 ms, because it also runs the dial and heartbeat timers.
    pub fn exchange_messages(
        &mut self,
        deadline: Instant,
        messages: &mut Vec<(OperatorId, M)>,
    ) -> io::Result<()> {
        self.event_loop.flush_messages();
        if !self.event_loop.has_unread_input() {
            let next_turn_at = deadline.min(self.last_turn_at + self.coalescing_interval);
            thread::sleep(next_turn_at.saturating_duration_since(Instant::now()));
        }
        let timeout = deadline.saturating_duration_since(Instant::now());
        self.event_loop.receive_messages(timeout, messages)?;
        for inbox in &self.bulk_inboxes {
            let mut inbox = inbox.lock();
            inbox.was_drained = true;
            messages.append(&mut inbox.messages);
        }
        self.last_turn_at = Instant::now();
        Ok(())
    }
}

/// Moves `Bulk` messages between the sockets and the mailboxes until the `Transport` is dropped.
fn run_bulk_loop<M: PeerMessage>(
    mut event_loop: EventLoop,
    peers: &peers::PeerWatch,
    outbound: &Mailbox<(Recipient, Arc<M>)>,
    inbox: &Mutex<BulkInbox<M>>,
    notifier: &Notifier,
) {
    let mut messages = Vec::new();
    while peers.has_changed().is_ok() {
        event_loop
            .receive_messages(BULK_POLL_TIMEOUT, &mut messages)
            .expect("polling registered sockets cannot fail");
        let has_messages = !messages.is_empty();
        let was_drained = {
            let mut inbox = inbox.lock();
            inbox.messages.append(&mut messages);
            std::mem::take(&mut inbox.was_drained)
        };
        if was_drained {
            event_loop.record_delivery();
        }
        if has_messages {
            notifier.notify_loop();
        }
        for (to, message) in outbound.drain_items() {
            event_loop.queue_message(to, &[], &*message);
        }
        event_loop.flush_messages();
    }
}
