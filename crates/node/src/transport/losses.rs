//! Detects packet loss from the kernel's counters. It decides which peers get the second copy of control
//! messages, which connections use BBR, and which lanes are read less often.
//!
//! Every connection to a peer is a probe, so its lane reveals loss long before a control message is hit.
//! A faulty peer can only cause copies. See `journal/decisions/transport.md`.

use std::{
    collections::BTreeMap,
    io,
    os::fd::{AsFd, AsRawFd},
    time::{Duration, Instant},
};

use vidalia_types::OperatorId;

/// Interval between two samples of a connection. It exceeds the usual round trip.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// How long a loss or a new connection causes copies.
const COPY_DURATION: Duration = Duration::from_secs(30);
/// With losses to this many peers, the cause is probably common, and all peers get copies.
const MIN_COMMON_PEER_COUNT: usize = 4;
/// A connection with two losses within this time is lossy.
const LOSSY_INTERVAL: Duration = Duration::from_secs(10);
/// The indexes of `tcpi_total_retrans`, `tcpi_bytes_acked`, `tcpi_dsack_dups` and `tcpi_rcv_ooopack`
/// among the 32-bit words of `struct tcp_info`.
const RETRANSMITTED_INDEX: usize = 25;
const ACKNOWLEDGED_INDEX: usize = 30;
const DUPLICATE_INDEX: usize = 54;
const REORDERED_INDEX: usize = 56;

#[derive(Clone, Copy, Default)]
pub struct LossSample {
    /// Retransmitted segments, less those that the peer received twice.
    lost_count: u32,
    /// Changes whenever the peer acknowledges data.
    acknowledged_words: [u32; 2],
    /// Segments that arrived after a gap; 0 before Linux 5.4.
    reordered_count: u32,
}

#[allow(unsafe_code)]
pub fn read_loss_sample(socket: &impl AsFd) -> io::Result<LossSample> {
    let mut words = [0_u32; REORDERED_INDEX + 1];
    let mut length = size_of_val(&words) as libc::socklen_t;
    let (descriptor, buffer) = (socket.as_fd().as_raw_fd(), words.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `length` bytes to `buffer`, and every bit pattern is a `u32`.
    let status = unsafe {
        libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            buffer,
            &mut length,
        )
    };
    match status {
        0 if length as usize > DUPLICATE_INDEX * size_of::<u32>() => Ok(LossSample {
            lost_count: words[RETRANSMITTED_INDEX].saturating_sub(words[DUPLICATE_INDEX]),
            acknowledged_words: [words[ACKNOWLEDGED_INDEX], words[ACKNOWLEDGED_INDEX + 1]],
            reordered_count: words[REORDERED_INDEX],
        }),
        0 => Err(io::ErrorKind::Unsupported.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossVerdict {
    NoLoss,
    /// The connection is new, so nothing is known.
    Unknown,
    /// It has lost a further segment.
    Loss,
    /// It has lost a second one within `LOSSY_INTERVAL`, or cannot be sampled.
    Lossy,
}

/// The samples of one connection.
#[derive(Default)]
pub struct LossCounter {
    previous: Option<LossSample>,
    confirmed_count: u32,
    last_loss_at: Option<Instant>,
    last_gap_at: Option<Instant>,
}

impl LossCounter {
    /// Returns whether the received stream has had a gap within `LOSSY_INTERVAL`.
    pub fn has_lossy_input(&self, now: Instant) -> bool {
        (self.last_gap_at).is_some_and(|time| now < time + LOSSY_INTERVAL)
    }

    /// A loss takes two samples with an acknowledgment between them, because only that reveals a needless
    /// retransmission, as to a machine that has paused.
    pub fn record_sample(&mut self, sample: io::Result<LossSample>, now: Instant) -> LossVerdict {
        let Ok(sample) = sample else {
            return LossVerdict::Lossy;
        };
        let Some(previous) = self.previous.replace(sample) else {
            return LossVerdict::Unknown;
        };
        if sample.reordered_count != previous.reordered_count {
            self.last_gap_at = Some(now);
        }
        if sample.acknowledged_words == previous.acknowledged_words {
            return LossVerdict::NoLoss;
        }
        let count = sample.lost_count.min(previous.lost_count);
        let new_count = count.saturating_sub(std::mem::replace(&mut self.confirmed_count, count));
        if new_count == 0 {
            return LossVerdict::NoLoss;
        }
        let is_repeated =
            (self.last_loss_at.replace(now)).is_some_and(|time| now < time + LOSSY_INTERVAL);
        match is_repeated || new_count > 1 {
            true => LossVerdict::Lossy,
            false => LossVerdict::Loss,
        }
    }
}

/// The times of the last loss and of the last new connection to each peer, within `COPY_DURATION`.
#[derive(Default)]
pub struct RecentLosses {
    losses: BTreeMap<OperatorId, Instant>,
    /// A peer's restart says nothing about the path to the others.
    connections: BTreeMap<OperatorId, Instant>,
}

impl RecentLosses {
    pub fn record_verdicts(
        &mut self,
        verdicts: impl Iterator<Item = (OperatorId, LossVerdict)>,
        now: Instant,
    ) {
        for times in [&mut self.losses, &mut self.connections] {
            times.retain(|_, time| now < *time + COPY_DURATION);
        }
        for (peer, verdict) in verdicts {
            match verdict {
                LossVerdict::NoLoss => None,
                LossVerdict::Unknown => self.connections.insert(peer, now),
                LossVerdict::Loss | LossVerdict::Lossy => self.losses.insert(peer, now),
            };
        }
    }

    pub fn needs_copy(&self, peer: OperatorId) -> bool {
        self.losses.len() >= MIN_COMMON_PEER_COUNT
            || self.losses.contains_key(&peer)
            || self.connections.contains_key(&peer)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use socket2::{SockFilter, SockRef};

    use super::*;

    #[test]
    fn count_segment_that_the_receiver_drops() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        sender.write_all(&[1]).unwrap();
        receiver.read_exact(&mut [0]).unwrap();
        assert_eq!(read_loss_sample(&sender).unwrap().lost_count, 0);
        let acknowledged_words = read_loss_sample(&sender).unwrap().acknowledged_words;
        // The program `ret #0` drops every packet.
        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&receiver).attach_filter(&[drop_all]).unwrap();
        sender.write_all(&[2]).unwrap();
        std::thread::sleep(Duration::from_millis(50));
        SockRef::from(&receiver).detach_filter().unwrap();
        receiver.read_exact(&mut [0]).unwrap();
        assert!(read_loss_sample(&sender).unwrap().lost_count > 0);
        // The reply carries the acknowledgment.
        receiver.write_all(&[3]).unwrap();
        sender.read_exact(&mut [0]).unwrap();
        assert_ne!(
            read_loss_sample(&sender).unwrap().acknowledged_words,
            acknowledged_words
        );
        assert_eq!(read_loss_sample(&receiver).unwrap().lost_count, 0);
    }

    #[test]
    fn report_new_connection_and_lasting_increase_but_no_needless_retransmission() {
        use LossVerdict::*;

        let (mut counter, start) = (LossCounter::default(), Instant::now());
        for (seconds, acknowledged_bytes, lost_count, expected) in [
            (0, 1, 0, Unknown),
            // The peer pauses, and then reports a duplicate.
            (1, 2, 1, NoLoss),
            (2, 2, 2, NoLoss),
            (3, 3, 0, NoLoss),
            (4, 4, 1, NoLoss),
            (5, 5, 1, Loss),
            (20, 6, 2, NoLoss),
            (21, 7, 3, Loss),
            (22, 8, 3, Lossy),
            (23, 9, 3, NoLoss),
        ] {
            let sample = LossSample {
                lost_count,
                acknowledged_words: [acknowledged_bytes, 0],
                reordered_count: 0,
            };
            let now = start + Duration::from_secs(seconds);
            assert_eq!(
                counter.record_sample(Ok(sample), now),
                expected,
                "{seconds} s"
            );
        }
        let error = Err(io::ErrorKind::Unsupported.into());
        assert_eq!(counter.record_sample(error, start), Lossy);
    }

    #[test]
    fn copy_to_all_peers_while_several_have_recent_losses() {
        let (mut losses, start) = (RecentLosses::default(), Instant::now());
        for (seconds, peers, verdict, expected) in [
            (0, 0..3, LossVerdict::Loss, [true, false, false]),
            (20, 3..4, LossVerdict::Loss, [true, true, true]),
            (31, 0..0, LossVerdict::Loss, [false, true, false]),
            (51, 0..0, LossVerdict::Loss, [false, false, false]),
            (52, 0..9, LossVerdict::Unknown, [true, true, false]),
            (82, 0..9, LossVerdict::NoLoss, [false, false, false]),
        ] {
            losses.record_verdicts(
                peers.map(|id| (OperatorId(id), verdict)),
                start + Duration::from_secs(seconds),
            );
            assert_eq!(
                [0, 3, 9].map(|id| losses.needs_copy(OperatorId(id))),
                expected
            );
        }
    }
}
