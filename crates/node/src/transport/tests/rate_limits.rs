//! The rate limits of TLS records, messages and handshakes.

use super::*;

/// Sends the records of `write_records` and then a message on a lane from operator 1 to operator 0.
/// Returns the time until the message arrives, or `None` if operator 0 closes the connection.
fn measure_delay_after_records(
    network: &mut Network,
    write_records: fn(&mut rustls::Connection),
) -> Option<Duration> {
    network.endpoints.truncate(1);
    network.endpoints[0].inbox.clear();
    let Session {
        mut socket,
        mut tls,
        ..
    } = (network.dial_directly(1, REGISTRY_ID, Channel::Lane)).unwrap();
    tls.set_buffer_limit(None);
    write_records(&mut tls);
    let frame = frame::encode_frame(&TestMessage(Channel::Lane, Vec::new()), usize::MAX);
    tls.writer().write_all(&frame.unwrap()).unwrap();
    let mut ciphertext = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut ciphertext).unwrap();
    }
    let (started_at, mut offset) = (Instant::now(), 0);
    network.run_until(|network| {
        offset += socket.write(&ciphertext[offset..]).unwrap_or(0);
        is_closed(&mut socket) || !network.endpoints[0].inbox.is_empty()
    });
    (!network.endpoints[0].inbox.is_empty()).then(|| started_at.elapsed())
}

#[test]
fn limit_rate_of_short_tls_records() {
    let delay = measure_delay_after_records(&mut Network::start(2), |tls| {
        // Every four records form a heartbeat.
        for _ in 0..4 * link::MESSAGES_PER_SECOND {
            tls.writer().write_all(&[0]).unwrap();
        }
    });
    assert!(delay > Some(Duration::from_millis(1_500)), "{delay:?}");
}

fn write_key_updates<const COUNT: usize>(tls: &mut rustls::Connection) {
    for index in 0..COUNT {
        tls.refresh_traffic_keys().unwrap();
        // rustls itself refuses over 32 requests without application data between them.
        if index % 32 == 0 {
            tls.writer().write_all(&frame::HEARTBEAT_FRAME).unwrap();
        }
    }
}

#[test]
fn close_connection_after_many_key_updates_but_not_after_few() {
    let network = &mut Network::start(2);
    assert!(measure_delay_after_records(network, write_key_updates::<16>).is_some());
    assert_eq!(
        measure_delay_after_records(network, write_key_updates::<10_000>),
        None
    );
}

#[test]
fn limit_rate_of_key_updates_across_connections() {
    let network = &mut Network::start(2);
    let started_at = Instant::now();
    for _ in 0..6 {
        assert!(measure_delay_after_records(network, write_key_updates::<500>).is_some());
    }
    assert!(started_at.elapsed() > Duration::from_secs(2));
}

#[test]
fn divide_one_message_rate_among_many_peers() {
    let (mut network, _socket) = start_alone(99);
    let delay = measure_delay_after_records(&mut network, |tls| {
        for _ in 0..link::MESSAGES_PER_SECOND * 9 / 4 {
            tls.writer().write_all(&[0]).unwrap();
        }
    });
    assert!(delay > Some(Duration::from_millis(1_800)), "{delay:?}");
}

#[test]
fn limit_rate_of_handshakes() {
    let network = Network::start(1);
    let (address, started_at) = (&network.table[&OperatorId(0)].address, Instant::now());
    // A handshake that starts answers these bytes with an alert.
    let starts_handshake = |_: &u64| {
        let mut socket = std::net::TcpStream::connect(address).unwrap();
        socket.write_all(&[0; 5]).is_ok() && socket.read(&mut [0]).is_ok_and(|length| length == 1)
    };
    let handshake_count = (0..3_000).filter(starts_handshake).count() as u128;
    // One address gets at least half of the burst.
    let max_count = 1_030 + started_at.elapsed().as_millis() / 4;
    assert!(
        (512..=max_count).contains(&handshake_count),
        "{handshake_count} of {max_count}"
    );
}

#[test]
fn keep_pending_handshake_while_another_address_opens_many_connections() {
    let mut network = Network::start(1);
    let address = network.table[&OperatorId(0)].address.parse().unwrap();
    let connect_from = |host: u8| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        let stream = network.runtime.block_on(socket.connect(address));
        stream.unwrap().into_std().unwrap()
    };
    let mut peer_socket = connect_from(2);
    let mut other_sockets = [1; handshake::MAX_PENDING_HANDSHAKES + 1].map(connect_from);
    network
        .run_until(|_| other_sockets[..2].iter_mut().all(is_closed) || is_closed(&mut peer_socket));
    assert!(!is_closed(&mut peer_socket));
}
