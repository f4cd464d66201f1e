//! All connections, and the network interfaces that they share.

use std::{cell::Cell, rc::Rc};

use rand::RngExt;
use vidalia_consensus::Body;
use vidalia_replica::{Input, Message};
use vidalia_sync::catch_up;
use vidalia_types::{Channel, OperatorId, decode};

use super::{
    Resources,
    cpu::ThreadPool,
    link::{Frame, Link, MIN_RETRANSMISSION_TIMEOUT_MS, Path},
};
use crate::{
    Cluster, OperatorSet,
    cluster::events::{Event, LinkKey, MachineEvent},
    cost::MILLISECOND_NS,
    get_delay_ms,
};

/// The receive buffers of one channel, over all peers.
const RECEIVE_BUFFER_BYTES: usize = 12 * 1024 * 1024;
/// Lane traffic wakes a core only at multiples of this, because turns dominate the cost of a run.
const LANE_READ_INTERVAL_MS: u64 = 6;
/// The node closes a connection whose data stay unacknowledged for this long.
const UNACKNOWLEDGED_TIMEOUT_MS: u64 = 3_000;
/// Longest time between two `SYN` packets of a pair of nodes that dial each other.
const MAX_DIAL_INTERVAL_MS: u64 = 1_000;
/// TCP, TLS and the hello message.
const HANDSHAKE_ROUND_TRIPS: u64 = 3;

/// Returns the bytes of `message`, whose encoding has `byte_count`, that grow with the request rate.
fn count_payload_bytes(message: &Message, byte_count: usize) -> usize {
    match message {
        Message::Consensus(vidalia_consensus::Message {
            body: Body::Batch(batch),
            ..
        }) => batch.payload.len(),
        Message::CatchUp(catch_up::Message::Batches { .. }) => byte_count,
        _ => 0,
    }
}

impl Resources {
    fn get_link(&mut self, key: LinkKey) -> &mut Link {
        let window_bytes = RECEIVE_BUFFER_BYTES / self.hosts.len();
        self.hosts[key.receiver].inbound_links[key.sender][key.channel as usize]
            .get_or_insert_with(|| Link::new(key.channel, window_bytes))
    }

    /// Returns when `frame` has passed the interfaces at both ends of its link.
    /// Its first packet and one acknowledgment take `packet_ns` of CPU time at both, which is scaled
    /// to the reference committee. The further packets grow with the request weight instead.
    fn reserve_interfaces(
        &mut self,
        now_ms: u64,
        key: LinkKey,
        frame: &Frame,
        packet_ns: u64,
    ) -> u64 {
        let byte_count = frame.count_wire_bytes() as u64;
        let transmission_ns = byte_count * 8_000 / self.hardware.megabits_per_second;
        let is_appended =
            std::mem::replace(&mut self.get_link(key).last_write_ms, now_ms) == now_ms;
        let cost_ns = 2 * u64::from(!is_appended) * packet_ns
            + (frame.packet_count as u64 - 1) * self.hardware.packet_ns;
        let [egress_ns, ingress_ns] = [key.sender, key.receiver].map(|index| {
            let host = &mut self.hosts[index];
            let mut millicores = 1_000;
            if !self.hardware.has_network_core {
                host.uncharged_packet_ns += cost_ns;
                millicores = host.cpu.get_thread_millicores(ThreadPool::Network);
            }
            transmission_ns.max(cost_ns * host.cost_percent * 10 / millicores)
        });
        let extend_queue = |end_ns: &mut u64, duration_ns| {
            *end_ns = (*end_ns).max(now_ms * MILLISECOND_NS) + duration_ns;
            *end_ns
        };
        let mut end_ns: u64 = extend_queue(
            &mut self.hosts[key.receiver].interface.ingress_end_ns,
            ingress_ns,
        );
        let sender = &mut self.hosts[key.sender];
        sender.sent_bytes += byte_count;
        end_ns = end_ns.max(extend_queue(&mut sender.interface.egress_end_ns, egress_ns));
        if matches!(key.channel, Channel::Control | Channel::ControlCopy) {
            let control_end_ns =
                extend_queue(&mut sender.interface.control_egress_end_ns, egress_ns);
            end_ns = end_ns.min(control_end_ns + self.hardware.max_queueing_ms * MILLISECOND_NS);
        }
        end_ns / MILLISECOND_NS
    }
}

impl Cluster<'_> {
    /// Queues `message`, whose encoding is `bytes`, as the node's transport does.
    pub(in crate::cluster) fn queue_frames(
        &mut self,
        (sender, receiver): (usize, usize),
        message: &Message,
        bytes: Rc<[u8]>,
    ) {
        let channel = message.get_channel();
        let has_copy = channel == Channel::Control && message.is_urgent();
        let added_bytes =
            count_payload_bytes(message, bytes.len()) * (self.meter.request_weight as usize - 1);
        let scaled_byte_count = bytes.len() + added_bytes;
        let frame = Frame {
            scaled_byte_count,
            packet_count: scaled_byte_count
                .div_ceil(self.get_resources().hardware.packet_payload_bytes),
            bytes,
            is_delivered: has_copy.then(Rc::<Cell<bool>>::default),
        };
        for channel in std::iter::once(channel).chain(has_copy.then_some(Channel::ControlCopy)) {
            let (key, now_ms) = (
                LinkKey {
                    sender,
                    receiver,
                    channel,
                },
                self.queue.now_ms,
            );
            if self
                .get_resources()
                .get_link(key)
                .try_push_frame(now_ms, frame.clone())
            {
                self.flush_link(key);
            }
        }
    }

    fn get_link_delay_ms(&self, key: LinkKey) -> u64 {
        get_delay_ms(
            self.machines[key.sender].operator,
            self.machines[key.receiver].operator,
        )
    }

    /// Transmits the queued frames that the socket of `key` takes.
    pub(in crate::cluster) fn flush_link(&mut self, key: LinkKey) {
        let (now_ms, delay_ms) = (self.queue.now_ms, self.get_link_delay_ms(key));
        let Some(resources) = &mut self.resources else {
            return;
        };
        let hardware = resources.hardware;
        let packet_ns = self.meter.scale_to_reference(hardware.packet_ns);
        while let Some(frame) = resources.get_link(key).try_take_frame(now_ms) {
            resources.hosts[key.sender]
                .uncharged_frames
                .push(frame.scaled_byte_count);
            let path = Path {
                arrival_ms: resources.reserve_interfaces(now_ms, key, &frame, packet_ns)
                    + delay_ms
                    + self.rng.random_range(0..=hardware.jitter_ms),
                round_trip_ms: 2 * delay_ms + hardware.jitter_ms,
                loss_basis_points: hardware.loss_basis_points,
            };
            let (index, boot_count) = (key.receiver, self.machines[key.receiver].boot_count);
            let schedule_arrival = |arrival_ms: u64| {
                let arrival_ms = match key.channel {
                    Channel::Lane => arrival_ms.next_multiple_of(LANE_READ_INTERVAL_MS),
                    _ => arrival_ms,
                };
                let event = MachineEvent::Readable(key);
                self.queue.schedule_event(
                    arrival_ms,
                    Event::Machine {
                        index,
                        boot_count,
                        event,
                    },
                );
            };
            resources
                .get_link(key)
                .transmit_frame(&mut self.rng, frame, &path, schedule_arrival);
        }
    }

    /// Appends the messages that have arrived on the link `key` to `inputs`.
    pub(super) fn read_link(&mut self, key: LinkKey, inputs: &mut Vec<Input>) {
        let (now_ms, from) = (self.queue.now_ms, self.machines[key.sender].operator);
        if let Some(delay_ms) = self.find_throttle_ms(key.receiver, from, key.channel) {
            return self.schedule_machine_event(
                key.receiver,
                delay_ms,
                MachineEvent::Readable(key),
            );
        }
        while let Some(frame) = self.get_resources().get_link(key).try_read_frame(now_ms) {
            self.meter.charge_message(frame.scaled_byte_count);
            if key.channel == Channel::Lane {
                self.get_resources().hosts[key.receiver].unlogged_bytes +=
                    (frame.scaled_byte_count - frame.bytes.len()) as u64;
            }
            if !frame.is_delivered.is_some_and(|flag| flag.replace(true)) {
                inputs.extend(decode(&frame.bytes).map(|message| Input::Message { from, message }));
            }
        }
        if self.machines[key.sender].pause_count == 0 {
            self.flush_link(key);
        }
    }

    /// Drops all packets between `operators` and the others for `duration_ms`. A connection resumes
    /// with its next retransmission or, if it has timed out, with the next dial.
    pub(in crate::cluster) fn cut_links(&mut self, operators: &OperatorSet, duration_ms: u64) {
        let is_inside = |index: &usize| operators.contains(&OperatorId(*index as u16));
        let (inside, outside): (Vec<_>, Vec<_>) = (0..self.machines.len()).partition(is_inside);
        let pairs = inside
            .iter()
            .flat_map(|first| outside.iter().map(|second| (*first, *second)));
        for ((sender, receiver), channel) in
            pairs.flat_map(|pair| Channel::ALL.map(|channel| (pair, channel)))
        {
            let round_trip_ms = 2 * self.get_link_delay_ms(LinkKey {
                sender,
                receiver,
                channel,
            });
            let timeout_ms = MIN_RETRANSMISSION_TIMEOUT_MS + round_trip_ms;
            let retransmission_ms =
                ((duration_ms.div_ceil(timeout_ms) + 1).next_power_of_two() - 1) * timeout_ms;
            let is_disconnected = retransmission_ms > UNACKNOWLEDGED_TIMEOUT_MS;
            let blocked_ms = if is_disconnected {
                duration_ms.max(UNACKNOWLEDGED_TIMEOUT_MS)
                    + self.rng.random_range(0..MAX_DIAL_INTERVAL_MS)
                    + HANDSHAKE_ROUND_TRIPS * round_trip_ms
            } else {
                retransmission_ms
            };
            for (sender, receiver) in [(sender, receiver), (receiver, sender)] {
                let (key, until_ms) = (
                    LinkKey {
                        sender,
                        receiver,
                        channel,
                    },
                    self.queue.now_ms + blocked_ms,
                );
                let link = self.get_resources().get_link(key);
                (link.blocked_until_ms, link.is_disconnected) = (until_ms, is_disconnected);
                self.schedule_machine_event(sender, blocked_ms, MachineEvent::Writable(key));
            }
        }
    }
}
