//! The memory that many peers together can occupy.

use super::*;
use crate::transport::{connection::Connection, link::Link, memory::CORE_BUDGET_BYTES};

/// Returns how many of `sender_count` among `peer_count` peers keep their connections of `channel`
/// while each withholds the end of a frame of nearly the largest size.
fn count_partial_frames(channel: Channel, peer_count: u8, sender_count: u8) -> usize {
    let (mut network, _socket) = start_alone(peer_count);
    let frame_bytes = channel.get_max_message_bytes() - 1_024;
    let frame = frame::encode_frame(&vec![0u8; frame_bytes], usize::MAX).unwrap();
    let mut senders = Vec::from_iter((0..sender_count).map(|index| {
        let session = network.dial_directly(2 * index + 1, REGISTRY_ID, channel);
        (session.unwrap(), &frame[..frame_bytes])
    }));
    let mut last_write_at = Instant::now();
    network.run_until(|_| {
        senders.retain_mut(|(session, remaining)| {
            *remaining = &remaining[session.tls.writer().write(remaining).unwrap()..];
            if session.tls.wants_write() {
                last_write_at = Instant::now();
                _ = session.tls.write_tls(&mut session.socket);
            }
            !is_closed(&mut session.socket)
        });
        last_write_at.elapsed() > 3 * SETTLING_TIME
    });
    senders.len()
}

#[test]
fn limit_partial_frames_of_all_peers_together() {
    // The odd ids share one of two bulk threads.
    for (channel, sender_count, expected_count) in [(Channel::Lane, 28, 8), (Channel::Bulk, 10, 4)]
    {
        let frame_count = count_partial_frames(channel, 2 * sender_count, sender_count);
        assert_eq!(frame_count, expected_count, "{channel:?}");
    }
}

#[test]
fn leave_half_of_the_memory_budget_to_the_honest_peers() {
    let byte_count =
        count_partial_frames(Channel::Lane, 60, 20) * Channel::Lane.get_max_message_bytes();
    assert!(byte_count <= CORE_BUDGET_BYTES / 2, "{byte_count} bytes");
}

#[test]
fn limit_queued_responses_of_all_peers_together_but_keep_broadcasts() {
    let (mut network, _socket) = start_alone(33);
    let message = TestMessage(Channel::Lane, vec![0; 4_000_000]);
    let mut count_dropped_messages = |recipients: Vec<Recipient>| {
        let transport = &mut network.endpoints[0].transport;
        for to in recipients {
            transport.queue_message(to, message.clone());
        }
        // A whole turn of the event loop would also drop the frames older than `FRAME_LIFETIME`.
        transport.event_loop.enforce_memory_budget(Instant::now());
        network
            .get_counters(0, Channel::Lane)
            .dropped_messages
            .get()
    };
    assert_eq!(count_dropped_messages(vec![Recipient::All]), 0);
    let recipients = (1..=33).map(|id| Recipient::Operator(OperatorId(id)));
    // The shared part holds 9 responses. Each other queue loses its response and the broadcast.
    assert_eq!(count_dropped_messages(recipients.collect()), 2 * 24);
}

#[test]
fn close_connection_of_member_that_retains_old_broadcasts() {
    let (network, _socket) = start_alone(1);
    let (poll, start, peer) = (mio::Poll::new().unwrap(), Instant::now(), OperatorId(0));
    let session = network
        .dial_directly(1, REGISTRY_ID, Channel::Lane)
        .unwrap();
    let connection = Connection::register_session(session, poll.registry(), mio::Token(0), start);
    let (key, entry) = ((Channel::Lane, peer), network.table[&peer].clone());
    let mut link = Link::new(OperatorId(1), key, entry, Arc::default(), start);
    link.adopt_connection(connection.unwrap(), start);
    link.push_frame(&vec![0; 100].into(), Recipient::All, start);
    for (age_seconds, is_open) in [(29, true), (31, false)] {
        let now = start + Duration::from_secs(age_seconds);
        link.connection.as_mut().unwrap().last_read_at = now;
        link.check_timeouts(now);
        assert_eq!(link.connection.is_some(), is_open, "{age_seconds} s");
    }
}
