//! The thread that runs a core: it feeds it inputs and carries out its actions.
//!
//! One turn handles every completion, submission and peer message that is ready, polls the core
//! once, and writes to each peer once.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use prometheus_client::{
    metrics::{counter::Counter, histogram::Histogram},
    registry::{Registry, Unit},
};
use tokio::sync::watch;
use vidalia_replica::{
    Action, Completion, Core, FatalError, Frontend, Input, Message, PeerDirectory,
};
use vidalia_types::{OperatorId, OperatorIdentity, Recipient, decode, encode};

use crate::{
    NodeError,
    clock::{Clock, CoreClock},
    http::CheckpointFeed,
    jobs::{JobPools, create_duration_histogram},
    packed_batch::UnpackingError,
    rebuilding_peers::RebuildingPeers,
    stage_trace::StageTrace,
    transport::{MailSender, Mailbox, Peer, PeerTable, Transport},
    wire_message::WireMessage,
};

/// Completions and submissions that wait for the core; at this limit their senders block.
const MAX_QUEUED_INPUTS: usize = 4_096;
/// Longest time between two turns.
const MAX_TURN_INTERVAL_MS: u64 = 50;
/// Pause of a lane after a batch that cannot be unpacked, which bounds what false ones cost.
const UNPACKING_PAUSE: Duration = Duration::from_millis(250);

/// What the other threads of the process hold of a running core.
#[derive(Clone)]
pub struct CoreHandle {
    pub clock: CoreClock,
    pub frontend: Frontend,
    pub inputs: MailSender<Input>,
    pub feed: CheckpointFeed,
    /// Changes on each `Action::Notify`.
    pub notifications: watch::Sender<()>,
    /// Ends `Driver::run_core` within `MAX_TURN_INTERVAL_MS`.
    pub should_stop: Arc<AtomicBool>,
}

pub struct Driver<C> {
    core: C,
    handle: CoreHandle,
    transport: Transport<WireMessage>,
    inputs: Mailbox<Input>,
    jobs: JobPools<Completion>,
    turn_durations: Histogram,
    unpacking_failures: Counter,
    rebuilding_peers: RebuildingPeers,
    stage_trace: Option<StageTrace>,
}

impl<C: Core> Driver<C> {
    pub fn new(
        core: C,
        clock: Clock,
        transport: Transport<WireMessage>,
        cpu_count: usize,
        stage_trace: Option<StageTrace>,
        metrics: &mut Registry,
    ) -> std::io::Result<Self> {
        let (sender, inputs) = transport.get_notifier().create_mailbox(MAX_QUEUED_INPUTS);
        let handle = CoreHandle {
            clock: CoreClock {
                system: clock,
                frontend: core.get_frontend(),
            },
            frontend: core.get_frontend(),
            inputs: sender.clone(),
            feed: CheckpointFeed::default(),
            notifications: watch::Sender::default(),
            should_stop: Arc::default(),
        };
        let jobs = JobPools::start(cpu_count, metrics, move |completion| {
            sender.send_item(Input::Completion(completion))
        })?;
        let turn_durations = create_duration_histogram();
        let help = "Time in which the core handles one burst of inputs, without socket calls";
        metrics.register_with_unit("turn_duration", help, Unit::Seconds, turn_durations.clone());
        let unpacking_failures = Counter::default();
        let help = "Packed batches that did not give the payload of their header";
        metrics.register("unpacking_failures", help, unpacking_failures.clone());
        Ok(Self {
            core,
            handle,
            transport,
            inputs,
            jobs,
            turn_durations,
            unpacking_failures,
            rebuilding_peers: RebuildingPeers::default(),
            stage_trace,
        })
    }

    pub fn get_handle(&self) -> &CoreHandle {
        &self.handle
    }

    /// Runs the core on this thread until `should_stop` is set or the core fails.
    pub fn run_core(&mut self) -> Result<(), NodeError> {
        let (clock, mut messages) = (self.handle.clock.system, Vec::new());
        self.notify_clients();
        while !self.handle.should_stop.load(Ordering::Relaxed) {
            let (started_at, now) = (Instant::now(), clock.get_now());
            let message_inputs = messages
                .drain(..)
                .filter_map(|(from, message)| self.unpack_input(from, message));
            let message_inputs = Vec::from_iter(message_inputs);
            let introduction = (self.transport.take_introduction())
                .and_then(|bytes| decode(&bytes).ok().map(Input::Introduction));
            for input in self
                .inputs
                .drain_items()
                .chain(message_inputs)
                .chain(introduction)
            {
                if let Some(trace) = &mut self.stage_trace {
                    trace.record_input(now.monotonic_ms, &input);
                }
                if let Input::Message { from, message } = &input {
                    (self.rebuilding_peers).record_message(now.monotonic_ms, *from, message);
                }
                self.core.handle_input(now, input)?;
            }
            self.perform_actions()?;
            self.turn_durations
                .observe(started_at.elapsed().as_secs_f64());
            let deadline_ms = self
                .core
                .get_deadline_ms()
                .min(now.monotonic_ms + MAX_TURN_INTERVAL_MS);
            self.transport
                .exchange_messages(clock.get_instant(deadline_ms), &mut messages)?;
        }
        Ok(())
    }

    fn unpack_input(&mut self, from: OperatorId, message: WireMessage) -> Option<Input> {
        let message = message.unpack_message(&self.handle.frontend, from);
        if matches!(message, Err(UnpackingError::Mismatch)) {
            self.unpacking_failures.inc();
            self.transport.pause_lane(from, UNPACKING_PAUSE);
        }
        message.ok().map(|message| Input::Message { from, message })
    }

    fn perform_actions(&mut self) -> Result<(), FatalError> {
        let now = self.handle.clock.system.get_now();
        for action in self.core.poll_actions(now)? {
            match action {
                Action::Send { to, message } => {
                    if let Some(trace) = &mut self.stage_trace {
                        trace.record_output(now.monotonic_ms, to, &message);
                    }
                    self.send_message(now.monotonic_ms, to, message)
                }
                Action::Run(job) => self.jobs.submit_job(job),
                Action::SetPeers(peers) => self.transport.set_peers(build_peer_table(peers)),
                Action::SetIntroduction(proof) => self.transport.set_introduction(&encode(&proof)),
                Action::Throttle { peer, duration_ms } => self
                    .transport
                    .pause_lane(peer, Duration::from_millis(duration_ms)),
                Action::PublishCheckpoint(checkpoint) => {
                    self.handle.feed.publish_checkpoint(checkpoint)
                }
                Action::Notify => self.notify_clients(),
            }
        }
        Ok(())
    }

    fn send_message(&mut self, now_ms: u64, to: Recipient, message: Message) {
        let omitted_peers = match to {
            Recipient::All => self.rebuilding_peers.list_omitted_peers(now_ms, &message),
            Recipient::Operator(_) => Vec::new(),
        };
        let message = WireMessage::pack_message(&self.handle.frontend, to, message);
        match omitted_peers.is_empty() {
            true => self.transport.queue_message(to, message),
            false => self
                .transport
                .queue_partial_broadcast(&omitted_peers, &message),
        }
    }

    fn notify_clients(&self) {
        if let Some(checkpoint) = self.handle.frontend.get_latest_checkpoint() {
            self.handle.feed.replace_latest(checkpoint);
        }
        self.handle.notifications.send_replace(());
    }
}

fn build_peer_table(peers: PeerDirectory) -> PeerTable {
    let build_entry = |(identity, is_former): (&OperatorIdentity, bool)| {
        let (address, identity_key) = (identity.peer_address.clone(), identity.identity_key);
        (
            identity.id,
            Peer {
                address,
                alternative_addresses: peers.list_alternative_addresses(identity),
                identity_key,
                is_former,
                is_history_source: peers.history_source == Some(identity.id),
            },
        )
    };
    let current = peers.current.iter().map(|peer| (peer, false));
    let former = peers.former.iter().map(|peer| (peer, true));
    current.chain(former).map(build_entry).collect()
}
