//! Reads of a lane whose packets get lost.

use socket2::{SockFilter, SockRef};

use super::*;

const MESSAGE_COUNT: usize = 200;

fn send_lane_message(network: &mut Network, byte_count: usize) {
    let message = TestMessage(Channel::Lane, vec![0; byte_count]);
    let transport = &mut network.endpoints[1].transport;
    transport.queue_message(Recipient::Operator(OperatorId(0)), message);
    transport.event_loop.flush_messages();
}

/// Sends operator 0 one message in each turn. Returns the turns in which any arrived, and the duration.
fn count_reading_turns(network: &mut Network) -> (u128, Duration) {
    let (start, mut turn_count, mut sent_count, mut received_count) = (Instant::now(), 0, 0, 0);
    network.endpoints[0].inbox.clear();
    network.run_until(|network| {
        if sent_count < MESSAGE_COUNT {
            sent_count += 1;
            send_lane_message(network, 100);
        }
        let message_count = network.endpoints[0].inbox.drain(..).count();
        turn_count += u128::from(message_count > 0);
        received_count += message_count;
        received_count == MESSAGE_COUNT
    });
    (turn_count, start.elapsed())
}

#[test]
fn read_a_lane_once_in_20_ms_only_after_a_lost_packet() {
    let mut network = Network::start(2);
    network.run_for(SETTLING_TIME);
    network.check_delivery(1, 0);
    network.run_for(SETTLING_TIME);
    assert!(count_reading_turns(&mut network).0 > MESSAGE_COUNT as u128 / 2);

    let event_loop = &network.endpoints[0].transport.event_loop;
    let link = event_loop.get_link((Channel::Lane, OperatorId(1)));
    let socket = SockRef::from(link.connection.as_ref().unwrap().get_socket());
    let socket = socket.try_clone().unwrap();
    // The program `ret #0` drops every packet.
    let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    socket.attach_filter(&[drop_all]).unwrap();
    send_lane_message(&mut network, 1_000);
    std::thread::sleep(Duration::from_millis(5));
    socket.detach_filter().unwrap();
    send_lane_message(&mut network, 1_000);
    network.run_until(|network| network.endpoints[0].inbox.len() == 2);
    network.run_for(2 * losses::SAMPLE_INTERVAL);

    let (turn_count, duration) = count_reading_turns(&mut network);
    assert!(
        turn_count <= duration.as_millis() / 20 + 2,
        "{turn_count} reads in {duration:?}"
    );
}
