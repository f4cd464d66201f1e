//! Transports that talk to each other over loopback sockets.

mod buffers;
mod introductions;
mod lossy_lanes;
mod rate_limits;
mod slow_links;

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::runtime::Runtime;
use vidalia_crypto::SigningKey;
use vidalia_peers::RECEIVE_TIMEOUT;
use vidalia_types::encode;

use super::{handshake::HandshakeError, *};
use crate::listener::bind_listener;

const TIMEOUT: Duration = Duration::from_secs(20);
/// Simultaneous dials may replace a new connection, which loses what it has buffered.
const SETTLING_TIME: Duration = Duration::from_secs(1);
const CHANNELS: [Channel; 3] = [Channel::Control, Channel::Lane, Channel::Bulk];
const REGISTRY_ID: RegistryId = RegistryId([7; 32]);

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct TestMessage(Channel, Vec<u8>);

impl PeerMessage for TestMessage {
    fn get_channel(&self) -> Channel {
        self.0
    }

    fn is_urgent(&self) -> bool {
        true
    }
}

struct Endpoint {
    transport: Transport<TestMessage>,
    inbox: Vec<(OperatorId, TestMessage)>,
    is_frozen: bool,
}

/// Endpoints that one thread drives in turn. Endpoint `i` is operator `i`, with seed `[i; 32]`.
struct Network {
    endpoints: Vec<Endpoint>,
    table: PeerTable,
    runtime: Runtime,
}

impl Network {
    fn start(endpoint_count: u16) -> Self {
        let mut network = Self {
            endpoints: Vec::new(),
            table: PeerTable::new(),
            runtime: Runtime::new().unwrap(),
        };
        network.endpoints = (0..endpoint_count)
            .map(|id| network.create_endpoint(id))
            .collect();
        for endpoint in &mut network.endpoints {
            endpoint.transport.set_peers(network.table.clone());
        }
        network
    }

    /// Starts operator `id` on a new port, and records that port in `table`.
    fn create_endpoint(&mut self, id: u16) -> Endpoint {
        let _context = self.runtime.enter();
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let seed = [id as u8; 32];
        let peer = Peer {
            address: listener.local_addr().unwrap().to_string(),
            alternative_addresses: Vec::new(),
            identity_key: SigningKey::from_seed(&seed).get_public_key(),
            is_former: false,
            is_history_source: false,
        };
        self.table.insert(OperatorId(id), peer);
        let settings = TransportSettings {
            registry_id: REGISTRY_ID,
            operator: OperatorId(id),
            identity_seed: &seed,
            coalescing_interval: Duration::ZERO,
            bulk_thread_count: 2,
        };
        let transport = Transport::start(&settings, listener, self.runtime.handle()).unwrap();
        Endpoint {
            transport,
            inbox: Vec::new(),
            is_frozen: false,
        }
    }

    #[track_caller]
    fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !is_done(self) {
            assert!(
                Instant::now() < deadline,
                "the condition is false after {TIMEOUT:?}"
            );
            for endpoint in self
                .endpoints
                .iter_mut()
                .filter(|endpoint| !endpoint.is_frozen)
            {
                let turn_end = Instant::now() + Duration::from_millis(1);
                endpoint
                    .transport
                    .exchange_messages(turn_end, &mut endpoint.inbox)
                    .unwrap();
            }
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let start = Instant::now();
        self.run_until(|_| start.elapsed() > duration);
    }

    fn get_peer(&self, local: usize, peer: u16) -> PeerStatus {
        self.endpoints[local].transport.get_statistics().get_peers()[&OperatorId(peer)].clone()
    }

    fn get_counters(&self, local: usize, channel: Channel) -> &ChannelCounters {
        self.endpoints[local]
            .transport
            .get_statistics()
            .get_counters(channel)
    }

    /// Resends a message on each channel from `from` until `to` has received it.
    #[track_caller]
    fn check_delivery(&mut self, from: u16, to: u16) {
        for channel in CHANNELS {
            let expected = (
                OperatorId(from),
                TestMessage(channel, encode(&rand::random::<u64>())),
            );
            self.run_until(|network| {
                let transport = &mut network.endpoints[usize::from(from)].transport;
                transport.queue_message(Recipient::Operator(OperatorId(to)), expected.1.clone());
                network.endpoints[usize::from(to)].inbox.contains(&expected)
            });
        }
    }

    /// Dials operator 0 with the key of `seed` and without an event loop.
    fn dial_directly(
        &self,
        seed: u8,
        registry_id: RegistryId,
        channel: Channel,
    ) -> Result<Session, HandshakeError> {
        let peers = watch::channel(Arc::new(self.table.clone())).1;
        let handshaker = Handshaker::new(registry_id, &[seed; 32], peers, Arc::default()).unwrap();
        self.runtime
            .block_on(handshaker.dial_peer(&self.table[&OperatorId(0)], channel))
    }
}

/// Returns a network in which operator 0 runs alone and knows the peers `1..=peer_count`.
fn start_alone(peer_count: u8) -> (Network, tokio::net::TcpSocket) {
    let mut network = Network::start(1);
    // Bound but not listening, so that each dial is refused.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    for id in 1..=peer_count {
        let peer = Peer {
            address: socket.local_addr().unwrap().to_string(),
            alternative_addresses: Vec::new(),
            identity_key: SigningKey::from_seed(&[id; 32]).get_public_key(),
            is_former: false,
            is_history_source: false,
        };
        network.table.insert(OperatorId(id.into()), peer);
    }
    (network.endpoints[0].transport).set_peers(network.table.clone());
    (network, socket)
}

/// Discards some input of the non-blocking `socket`, and returns whether its peer has closed it.
fn is_closed(socket: &mut impl Read) -> bool {
    match socket.read(&mut [0; 1_024]) {
        Ok(byte_count) => byte_count == 0,
        Err(error) => error.kind() != io::ErrorKind::WouldBlock,
    }
}

#[test]
fn deliver_broadcasts_of_every_size_in_order() {
    let mut network = Network::start(3);
    for peer in [1, 2] {
        network.check_delivery(0, peer);
    }
    network.run_for(SETTLING_TIME);
    for channel in CHANNELS {
        network
            .endpoints
            .iter_mut()
            .for_each(|endpoint| endpoint.inbox.clear());
        let sizes = (0..100).chain([70_000, channel.get_max_message_bytes() - 5]);
        let build_message = |size| {
            TestMessage(
                channel,
                (0..size).map(|index| (index % 251) as u8).collect(),
            )
        };
        let expected: Vec<_> = sizes
            .map(|size| (OperatorId(0), build_message(size)))
            .collect();
        for (_, message) in &expected {
            network.endpoints[0]
                .transport
                .queue_message(Recipient::All, message.clone());
        }
        network.run_until(|network| {
            network.endpoints[1..]
                .iter()
                .all(|endpoint| endpoint.inbox.len() >= expected.len())
        });
        assert!(
            network.endpoints[1..]
                .iter()
                .all(|endpoint| endpoint.inbox == expected)
        );
        assert!(network.endpoints[0].inbox.is_empty());
    }
}

#[test]
fn deliver_on_every_channel_from_an_operator_that_cannot_dial() {
    for (sender, receiver) in [(0, 1), (1, 0)] {
        let mut network = Network::start(2);
        // The receiver moves to a port that the sender does not know, and sends nothing.
        let mut endpoint = network.create_endpoint(receiver);
        endpoint.transport.set_peers(network.table.clone());
        network.endpoints[usize::from(receiver)] = endpoint;
        network.check_delivery(sender, receiver);
    }
}

pub(super) fn count_connecting_sockets(address: std::net::SocketAddr) -> usize {
    // The remote address and the state `SYN_SENT`.
    let pattern = format!("0100007F:{:04X} 02 ", address.port());
    // One read is not atomic, so only the sockets that are in two reads were open together.
    let [first, second] = [(); 2].map(|()| std::fs::read_to_string("/proc/net/tcp").unwrap());
    let local_addresses = (first.lines())
        .filter_map(|line| line.split_once(&pattern)?.0.split_whitespace().last())
        .filter(|local_address| second.contains(&format!("{local_address} {pattern}")));
    std::collections::BTreeSet::from_iter(local_addresses).len()
}

#[test]
fn open_at_most_one_socket_per_channel_to_a_peer_that_drops_packets() {
    let (mut network, socket) = start_alone(1);
    // The kernel drops the SYN of a connection beyond the backlog.
    let listener = (network.runtime.block_on(async { socket.listen(0) })).unwrap();
    let address = listener.local_addr().unwrap();
    let _queued = std::net::TcpStream::connect(address).unwrap();
    let mut max_socket_count = 0;
    for _ in 0..8 {
        network.run_for(Duration::from_millis(350));
        max_socket_count = max_socket_count.max(count_connecting_sockets(address));
    }
    assert!(
        (1..=Channel::ALL.len()).contains(&max_socket_count),
        "{max_socket_count} sockets"
    );
}

#[test]
fn receive_request_of_former_member_that_cannot_dial() {
    for is_former in [false, true] {
        // Operator 1 has an address of operator 0 at which nothing listens.
        let (mut network, socket) = start_alone(0);
        let mut endpoint = network.create_endpoint(1);
        let mut table = network.table.clone();
        table.get_mut(&OperatorId(0)).unwrap().address = socket.local_addr().unwrap().to_string();
        endpoint.transport.set_peers(table.clone());
        network.endpoints.push(endpoint);
        table.get_mut(&OperatorId(1)).unwrap().is_former = is_former;
        network.endpoints[0].transport.set_peers(table);
        network.run_until(|network| {
            let message = TestMessage(Channel::Bulk, Vec::new());
            (network.endpoints[1].transport).queue_message(Recipient::All, message);
            !network.endpoints[0].inbox.is_empty()
        });
    }
}

#[test]
fn reconnect_to_restarted_peer_whose_address_is_stale() {
    for (restarted, other) in [(0, 1), (1, 0)] {
        let mut network = Network::start(2);
        network.check_delivery(0, 1);
        let mut endpoint = network.create_endpoint(restarted);
        endpoint.transport.set_peers(network.table.clone());
        // The old endpoint keeps its sockets open, as a machine that lost power appears to.
        let _half_open =
            std::mem::replace(&mut network.endpoints[usize::from(restarted)], endpoint);
        network.check_delivery(restarted, other);
        network.check_delivery(other, restarted);
    }
}

#[test]
fn bound_queue_of_frozen_peer_and_serve_others() {
    let mut network = Network::start(3);
    network.check_delivery(0, 2);
    network.endpoints[2].is_frozen = true;
    network.run_until(|network| {
        let message = TestMessage(Channel::Lane, vec![0; 1 << 20]);
        network.endpoints[0]
            .transport
            .queue_message(Recipient::Operator(OperatorId(2)), message);
        network
            .get_counters(0, Channel::Lane)
            .dropped_messages
            .get()
            > 0
    });
    network.check_delivery(0, 1);
    network.run_until(|network| !network.get_peer(0, 2).is_connected);
    network.endpoints[2].is_frozen = false;
    network.check_delivery(0, 2);
}

#[test]
fn keep_idle_connection_open_with_heartbeats() {
    let mut network = Network::start(2);
    network.check_delivery(0, 1);
    network.run_for(SETTLING_TIME);
    let get_count = |network: &Network| {
        network
            .get_counters(0, Channel::Control)
            .established_connections
            .get()
    };
    let expected = get_count(&network);
    network.run_for(RECEIVE_TIMEOUT + SETTLING_TIME);
    assert!(network.get_peer(0, 1).is_connected);
    assert_eq!(get_count(&network), expected);
}

#[test]
fn disconnect_and_refuse_removed_operator() {
    let mut network = Network::start(3);
    network.check_delivery(2, 0);
    let mut table = network.table.clone();
    table.remove(&OperatorId(2));
    network.endpoints[0].transport.set_peers(table);
    network.run_until(|network| !network.get_peer(2, 0).is_connected);
    assert!(
        network
            .dial_directly(2, REGISTRY_ID, Channel::Control)
            .is_err()
    );
    network.check_delivery(1, 0);
}

#[test]
fn refuse_unknown_key_other_registry_and_wrong_server() {
    let mut network = Network::start(3);
    assert!(
        network
            .dial_directly(1, REGISTRY_ID, Channel::Control)
            .is_ok()
    );
    assert!(
        network
            .dial_directly(9, REGISTRY_ID, Channel::Control)
            .is_err_and(|error| error.is_refusal())
    );
    let result = network.dial_directly(1, RegistryId([8; 32]), Channel::Control);
    assert!(matches!(
        result,
        Err(HandshakeError::Hello(super::hello::HelloError::Registry {
            actual: REGISTRY_ID,
            ..
        }))
    ));

    let other_address = network.table[&OperatorId(2)].address.clone();
    network.table.get_mut(&OperatorId(0)).unwrap().address = other_address;
    let result = network.dial_directly(1, REGISTRY_ID, Channel::Control);
    assert!(matches!(result, Err(HandshakeError::UnexpectedKey)));
}

#[test]
fn close_connection_after_invalid_frame() {
    let mut network = Network::start(3);
    network.endpoints[1].is_frozen = true;
    let wrong_channel = frame::encode_frame(&TestMessage(Channel::Lane, Vec::new()), 100).unwrap();
    let frames: [&[u8]; 3] = [&u32::MAX.to_le_bytes(), &[1, 0, 0, 0, 99], &wrong_channel];
    for (index, frame) in frames.into_iter().enumerate() {
        let mut session = network
            .dial_directly(1, REGISTRY_ID, Channel::Bulk)
            .unwrap();
        session.socket.set_nonblocking(false).unwrap();
        session.socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        session.tls.writer().write_all(frame).unwrap();
        session.tls.write_tls(&mut session.socket).unwrap();
        assert_eq!(session.socket.read(&mut [0]).unwrap(), 0);
        assert_eq!(network.get_peer(0, 1).violation_count, index as u64 + 1);
    }
    assert!(network.endpoints[0].inbox.is_empty());
    network.check_delivery(2, 0);
}

#[test]
fn limit_message_rate_of_peer_without_loss() {
    let mut network = Network::start(2);
    network.run_for(SETTLING_TIME);
    network.check_delivery(0, 1);
    let message = TestMessage(Channel::Lane, vec![0; 100]);
    let (started_at, message_count) = (Instant::now(), 3 * link::MESSAGES_PER_SECOND as usize);
    for _ in 0..message_count {
        let transport = &mut network.endpoints[0].transport;
        transport.queue_message(Recipient::All, message.clone());
    }
    let mut received_count = 0;
    network.run_until(|network| {
        let received = network.endpoints[1].inbox.drain(..);
        received_count += received.filter(|(_, actual)| *actual == message).count();
        received_count == message_count
    });
    assert!(started_at.elapsed() > Duration::from_millis(1_500));
}

#[test]
fn pause_lane_without_loss_busy_waiting_or_timeout() {
    let mut network = Network::start(2);
    network.check_delivery(0, 1);
    network.run_for(SETTLING_TIME);
    let count_connections = |network: &Network| {
        let counters = network.get_counters(1, Channel::Lane);
        counters.established_connections.get()
    };
    let (connection_count, duration) =
        (count_connections(&network), RECEIVE_TIMEOUT + SETTLING_TIME);
    let [sender, receiver] = &mut network.endpoints[..] else {
        unreachable!("the network has two endpoints");
    };
    let paused_at = Instant::now();
    receiver.inbox.clear();
    receiver.transport.pause_lane(OperatorId(0), duration);
    let [lane, control] = [Channel::Lane, Channel::Control].map(|channel| {
        let message = TestMessage(channel, Vec::new());
        sender
            .transport
            .queue_message(Recipient::All, message.clone());
        (OperatorId(0), message)
    });
    sender
        .transport
        .exchange_messages(paused_at, &mut sender.inbox)
        .unwrap();

    let (deadline, mut turn_count) = (paused_at + SETTLING_TIME, 0);
    while Instant::now() < deadline {
        receiver
            .transport
            .exchange_messages(deadline, &mut receiver.inbox)
            .unwrap();
        turn_count += 1;
    }
    assert!(turn_count < 100, "{turn_count} turns");

    network.run_until(|network| network.endpoints[1].inbox.contains(&lane));
    assert!(paused_at.elapsed() >= duration);
    assert!(network.endpoints[1].inbox.ends_with(&[control, lane]));
    assert_eq!(count_connections(&network), connection_count);
}

#[test]
fn dial_name_while_blocking_threads_are_busy() {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .max_blocking_threads(1)
        .enable_all()
        .build()
        .unwrap();
    let mut network = Network {
        endpoints: Vec::new(),
        table: PeerTable::new(),
        runtime,
    };
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    network.runtime.spawn_blocking(move || receiver.recv());
    network.endpoints = Vec::from([0, 1].map(|id| network.create_endpoint(id)));
    for peer in network.table.values_mut() {
        peer.address = peer.address.replace("127.0.0.1", "localhost");
    }
    for endpoint in &mut network.endpoints {
        endpoint.transport.set_peers(network.table.clone());
    }
    network.check_delivery(0, 1);
}

#[test]
fn deliver_bulk_message_in_few_turns_behind_flood_of_other_peer() {
    const MAX_TURN_COUNT: usize = 20;
    // Operators 1 and 3 share a bulk thread.
    let mut network = Network::start(4);
    for sender in [1, 3] {
        network.check_delivery(sender, 0);
    }
    let [small, expected] = [0, 100_000].map(|size| TestMessage(Channel::Bulk, vec![0; size]));
    for (sender, message, count) in [(3, &small, 1_000), (1, &expected, 1)] {
        for _ in 0..count {
            let transport = &mut network.endpoints[sender].transport;
            transport.queue_message(Recipient::Operator(OperatorId(0)), message.clone());
        }
        thread::sleep(SETTLING_TIME);
    }
    let Endpoint {
        transport, inbox, ..
    } = &mut network.endpoints[0];
    assert!((0..MAX_TURN_COUNT).any(|_| {
        transport
            .exchange_messages(Instant::now() + SETTLING_TIME, inbox)
            .unwrap();
        inbox.contains(&(OperatorId(1), expected.clone()))
    }));
}

#[test]
fn stop_reading_bulk_link_until_its_messages_are_taken() {
    const MESSAGE_BYTES: usize = 1 << 20;
    let mut network = Network::start(2);
    network.check_delivery(1, 0);
    let (message, count) = (TestMessage(Channel::Bulk, vec![0; MESSAGE_BYTES]), 20);
    for _ in 0..count {
        let transport = &mut network.endpoints[1].transport;
        transport.queue_message(Recipient::All, message.clone());
    }
    thread::sleep(SETTLING_TIME);
    let read_bytes = network.get_counters(0, Channel::Bulk).received_bytes.get() as usize;
    assert!(read_bytes < link::MAX_UNDELIVERED_BYTES + 2 * MESSAGE_BYTES);
    network.run_until(|network| {
        let inbox = network.endpoints[0].inbox.iter();
        inbox
            .filter(|(_, actual)| actual.1.len() == MESSAGE_BYTES)
            .count()
            == count
    });
}

#[test]
fn answer_former_member_without_broadcasts_and_read_it_slowly() {
    let mut network = Network::start(2);
    let mut table = network.table.clone();
    table.get_mut(&OperatorId(1)).unwrap().is_former = true;
    network.endpoints[0].transport.set_peers(table);
    network.check_delivery(1, 0);
    let broadcast = TestMessage(Channel::Control, Vec::new());
    let transport = &mut network.endpoints[0].transport;
    assert!(transport.get_statistics().get_peers().is_empty());
    transport.queue_message(Recipient::All, broadcast.clone());
    network.check_delivery(0, 1);
    assert!(
        !network.endpoints[1]
            .inbox
            .contains(&(OperatorId(0), broadcast))
    );

    let (started_at, message) = (Instant::now(), TestMessage(Channel::Lane, vec![1]));
    let transport = &mut network.endpoints[1].transport;
    transport.queue_message(Recipient::All, TestMessage(Channel::Lane, vec![0; 500_000]));
    transport.queue_message(Recipient::All, message.clone());
    let expected = (OperatorId(1), message);
    network.run_until(|network| network.endpoints[0].inbox.contains(&expected));
    assert!(started_at.elapsed() > Duration::from_secs(2));
}

#[test]
fn discard_large_messages_of_former_member() {
    let mut network = Network::start(2);
    network.check_delivery(1, 0);
    network.run_for(SETTLING_TIME);
    let mut table = network.table.clone();
    table.get_mut(&OperatorId(1)).unwrap().is_former = true;
    network.endpoints[0].transport.set_peers(table);
    for channel in CHANNELS {
        network.endpoints[0].inbox.clear();
        let transport = &mut network.endpoints[1].transport;
        for byte_count in [20_000, 4_096] {
            transport.queue_message(Recipient::All, TestMessage(channel, vec![0; byte_count]));
        }
        let expected = (OperatorId(1), TestMessage(channel, vec![0; 4_096]));
        network.run_until(|network| network.endpoints[0].inbox.contains(&expected));
        let lengths = (network.endpoints[0].inbox.iter()).map(|(_, message)| message.1.len());
        assert_eq!(lengths.max(), Some(4_096), "{channel:?}");
    }
}

#[test]
fn deliver_large_bulk_messages_of_former_member_that_is_the_history_source() {
    let mut network = Network::start(2);
    let mut table = network.table.clone();
    for is_history_source in [false, true] {
        let peer = table.get_mut(&OperatorId(1)).unwrap();
        (peer.is_former, peer.is_history_source) = (true, is_history_source);
        network.endpoints[0].transport.set_peers(table.clone());
        network.run_for(SETTLING_TIME);
        network.check_delivery(1, 0);
    }
    let message = TestMessage(Channel::Bulk, vec![0; 4 << 20]);
    (network.endpoints[1].transport).queue_message(Recipient::All, message.clone());
    let expected = (OperatorId(1), message);
    network.run_until(|network| network.endpoints[0].inbox.contains(&expected));
}

#[test]
fn drop_responses_that_former_member_reads_slowly() {
    let mut network = Network::start(2);
    network.endpoints.truncate(1);
    let mut table = network.table.clone();
    table.get_mut(&OperatorId(1)).unwrap().is_former = true;
    network.endpoints[0].transport.set_peers(table);
    let Session {
        mut socket,
        mut tls,
        ..
    } = (network.dial_directly(1, REGISTRY_ID, Channel::Bulk)).unwrap();
    for _ in 0..20 {
        let message = TestMessage(Channel::Bulk, vec![0; 1_000_000]);
        (network.endpoints[0].transport).queue_message(Recipient::Operator(OperatorId(1)), message);
    }
    network.run_until(|network| {
        thread::sleep(Duration::from_millis(100));
        // These calls fail once operator 0 has closed the connection.
        _ = socket.read(&mut [0; 40_000]);
        _ = tls.writer().write_all(&frame::HEARTBEAT_FRAME);
        _ = tls.write_tls(&mut socket);
        network
            .get_counters(0, Channel::Bulk)
            .dropped_messages
            .get()
            > 0
    });
}

#[test]
fn deliver_urgent_messages_once_although_either_connection_stalls() {
    let mut network = Network::start(2);
    network.check_delivery(0, 1);
    network.run_for(SETTLING_TIME);
    let message = TestMessage(Channel::Control, Vec::new());
    let expected = vec![(OperatorId(0), message.clone()); 3];
    for (stalled, duration) in [
        (Channel::ControlCopy, SETTLING_TIME),
        (Channel::Control, 2 * TIMEOUT),
    ] {
        let receiver = &mut network.endpoints[1];
        receiver.inbox.clear();
        (receiver.transport.event_loop).pause_link((stalled, OperatorId(0)), duration);
        for _ in &expected {
            let transport = &mut network.endpoints[0].transport;
            transport.queue_message(Recipient::All, message.clone());
        }
        network.run_until(|network| network.endpoints[1].inbox.len() >= expected.len());
        network.run_for(2 * SETTLING_TIME);
        assert_eq!(network.endpoints[1].inbox, expected);
    }
}

#[test]
fn stop_copies_to_a_peer_without_recent_loss() {
    let mut network = Network::start(2);
    network.check_delivery(0, 1);
    network.run_for(2 * SETTLING_TIME);
    let count_copies = |network: &mut Network| {
        let get_count = |network: &Network| {
            network
                .get_counters(0, Channel::ControlCopy)
                .sent_messages
                .get()
        };
        let previous_count = get_count(network);
        network.check_delivery(0, 1);
        get_count(network) - previous_count
    };
    assert!(count_copies(&mut network) > 0);
    let event_loop = &mut network.endpoints[0].transport.event_loop;
    event_loop.sample_losses(Instant::now() + Duration::from_secs(31));
    assert_eq!(count_copies(&mut network), 0);
}

#[test]
fn omit_peer_from_a_partial_broadcast() {
    let mut network = Network::start(3);
    (1..3).for_each(|peer| network.check_delivery(0, peer));
    network.run_for(SETTLING_TIME);
    (network.endpoints.iter_mut()).for_each(|endpoint| endpoint.inbox.clear());
    let [partial, last] = [1, 2].map(|byte| TestMessage(Channel::Lane, vec![byte]));
    let transport = &mut network.endpoints[0].transport;
    transport.queue_partial_broadcast(&[OperatorId(1)], &partial);
    transport.queue_message(Recipient::All, last.clone());
    let [partial, last] = [partial, last].map(|message| (OperatorId(0), message));
    network.run_until(|network| {
        (network.endpoints[1..].iter()).all(|endpoint| endpoint.inbox.contains(&last))
    });
    let has_partial = |peer: usize| network.endpoints[peer].inbox.contains(&partial);
    assert_eq!([1, 2].map(has_partial), [false, true]);
}
