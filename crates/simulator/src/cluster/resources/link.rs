//! One direction of a TCP connection, behind the node's send queue.

use std::{cell::Cell, collections::VecDeque, rc::Rc};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use vidalia_peers::{FRAME_LIFETIME, SendQueue};
use vidalia_types::Channel;

/// IP, TCP and TLS headers.
const PACKET_HEADER_BYTES: usize = 74;
/// Linux's retransmission timeout exceeds the round trip by this much.
pub const MIN_RETRANSMISSION_TIMEOUT_MS: u64 = 200;

/// One message on one connection.
#[derive(Clone)]
pub struct Frame {
    pub bytes: Rc<[u8]>,
    /// The length of `bytes` if each request in it were repeated by its weight.
    pub scaled_byte_count: usize,
    pub packet_count: usize,
    /// Shared by the two copies of an urgent message.
    pub is_delivered: Option<Rc<Cell<bool>>>,
}

impl vidalia_peers::Frame for Frame {
    fn get_byte_count(&self) -> usize {
        self.scaled_byte_count
    }
}

impl Frame {
    pub fn count_wire_bytes(&self) -> usize {
        self.scaled_byte_count + self.packet_count * PACKET_HEADER_BYTES
    }
}

/// A frame that the sender's socket has taken and the receiver has not read.
struct SentFrame {
    frame: Frame,
    /// When the last packet arrives, after at most one retransmission.
    arrival_ms: u64,
    /// Further delay from lost retransmissions.
    backoff_ms: u64,
}

/// The conditions that one frame meets.
pub struct Path {
    /// When the frame arrives if no packet is lost.
    pub arrival_ms: u64,
    pub round_trip_ms: u64,
    pub loss_basis_points: u32,
}

pub struct Link {
    queue: SendQueue<Frame, u64>,
    sent_frames: VecDeque<SentFrame>,
    sent_bytes: usize,
    /// The socket takes no frame while `sent_bytes` has reached this.
    window_bytes: usize,
    /// Frames that are written in one millisecond share their packets.
    pub last_write_ms: u64,
    /// Nothing is transmitted before this time.
    pub blocked_until_ms: u64,
    /// Whether a new connection starts at `blocked_until_ms`.
    pub is_disconnected: bool,
}

impl Link {
    pub fn new(channel: Channel, window_bytes: usize) -> Self {
        Self {
            queue: SendQueue::for_channel(channel),
            sent_frames: VecDeque::new(),
            sent_bytes: 0,
            window_bytes,
            last_write_ms: 0,
            blocked_until_ms: 0,
            is_disconnected: false,
        }
    }

    /// Returns false if the queue is full.
    pub fn try_push_frame(&mut self, now_ms: u64, frame: Frame) -> bool {
        self.queue.try_push_frame(frame, now_ms)
    }

    /// Removes the next frame from the queue if the socket takes it.
    pub fn try_take_frame(&mut self, now_ms: u64) -> Option<Frame> {
        if self.is_disconnected {
            self.queue
                .drop_frames_before(now_ms - FRAME_LIFETIME.as_millis() as u64);
            self.is_disconnected = now_ms < self.blocked_until_ms;
        }
        if now_ms < self.blocked_until_ms || self.sent_bytes >= self.window_bytes {
            return None;
        }
        let frame = self.queue.get_first_frame()?.clone();
        self.queue.consume_bytes(frame.scaled_byte_count);
        Some(frame)
    }

    /// Transmits `frame`, and reports each new time at which a frame may become readable.
    ///
    /// The sender detects a lost packet when a later one is acknowledged, which costs a round trip.
    /// If none follows in time, it waits for the retransmission timeout.
    pub fn transmit_frame(
        &mut self,
        rng: &mut ChaCha8Rng,
        frame: Frame,
        path: &Path,
        mut report_arrival: impl FnMut(u64),
    ) {
        let mut is_lost =
            || path.loss_basis_points > 0 && rng.random_ratio(path.loss_basis_points, 10_000);
        let is_tail_lost = is_lost();
        let mut lost_count =
            usize::from(is_tail_lost) + (1..frame.packet_count).filter(|_| is_lost()).count();
        let recovery_ms = path.arrival_ms + path.round_trip_ms * 5 / 4;
        let mut timeout_ms = MIN_RETRANSMISSION_TIMEOUT_MS + path.round_trip_ms;
        let arrival_ms = match (is_tail_lost, lost_count) {
            (true, _) => path.arrival_ms + timeout_ms,
            (false, 0) => path.arrival_ms,
            (false, _) => recovery_ms,
        };
        let unrecovered = self.sent_frames.iter_mut().rev();
        for earlier in
            unrecovered.take_while(|earlier| !is_tail_lost && earlier.arrival_ms > recovery_ms)
        {
            earlier.arrival_ms = recovery_ms;
            report_arrival(recovery_ms + earlier.backoff_ms);
        }
        let mut backoff_ms = 0;
        while let count @ 1.. = (0..lost_count).filter(|_| is_lost()).count() {
            (lost_count, backoff_ms, timeout_ms) = (count, backoff_ms + timeout_ms, 2 * timeout_ms);
        }
        report_arrival(arrival_ms + backoff_ms);
        self.sent_bytes += frame.scaled_byte_count;
        self.sent_frames.push_back(SentFrame {
            frame,
            arrival_ms,
            backoff_ms,
        });
    }

    /// Returns the next frame if it has arrived. A late frame delays all later ones.
    pub fn try_read_frame(&mut self, now_ms: u64) -> Option<Frame> {
        let has_arrived = |sent: &mut SentFrame| sent.arrival_ms + sent.backoff_ms <= now_ms;
        let frame = self.sent_frames.pop_front_if(has_arrived)?.frame;
        self.sent_bytes -= frame.scaled_byte_count;
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn build_frame(scaled_byte_count: usize) -> Frame {
        Frame {
            bytes: [0].into(),
            scaled_byte_count,
            packet_count: 1,
            is_delivered: None,
        }
    }

    /// Returns a link with one packet that was due at 0 ms and was lost once.
    fn create_link_with_lost_packet() -> Link {
        let try_create_link = |seed| {
            let (mut link, mut actual_ms) = (Link::new(Channel::Control, 1_000), 0);
            let path = Path {
                arrival_ms: 0,
                round_trip_ms: 40,
                loss_basis_points: 5_000,
            };
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            link.transmit_frame(rng, build_frame(10), &path, |time_ms| actual_ms = time_ms);
            (actual_ms == 240).then_some(link)
        };
        (0..100)
            .find_map(try_create_link)
            .expect("a quarter of the seeds lose the packet once")
    }

    #[test]
    fn block_later_frame_until_it_has_triggered_a_retransmission() {
        let mut link = create_link_with_lost_packet();
        let path = Path {
            arrival_ms: 10,
            round_trip_ms: 40,
            loss_basis_points: 0,
        };
        link.transmit_frame(
            &mut ChaCha8Rng::seed_from_u64(0),
            build_frame(20),
            &path,
            drop,
        );
        assert!(link.try_read_frame(59).is_none());
        let frames = std::iter::from_fn(|| link.try_read_frame(60));
        assert!(frames.map(|frame| frame.scaled_byte_count).eq([10, 20]));
    }

    #[test]
    fn take_no_frame_until_the_receiver_has_read_a_full_window() {
        let mut link = Link::new(Channel::Lane, 1_000);
        let path = Path {
            arrival_ms: 10,
            round_trip_ms: 20,
            loss_basis_points: 0,
        };
        link.transmit_frame(
            &mut ChaCha8Rng::seed_from_u64(0),
            build_frame(1_000),
            &path,
            drop,
        );
        assert!(link.try_push_frame(0, build_frame(1)));
        assert!(link.try_take_frame(50).is_none());
        assert!(link.try_read_frame(50).is_some());
        assert!(link.try_take_frame(50).is_some());
    }
}
