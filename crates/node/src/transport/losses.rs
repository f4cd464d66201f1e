//! Decides which peers get the second copy of control messages, from the kernel's loss counters.
//!
//! Every connection to a peer is a probe, so its lane reveals loss long before a control message is hit.
//! A faulty peer can only cause copies. See `journal/transport.md`.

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
/// The indexes of `tcpi_total_retrans` and `tcpi_dsack_dups` among the 32-bit words of `struct tcp_info`.
const RETRANSMITTED_INDEX: usize = 25;
const DUPLICATE_INDEX: usize = 54;

/// Returns the segments that `socket` has retransmitted, less those that its peer received twice.
#[allow(unsafe_code)]
pub fn count_lost_segments(socket: &impl AsFd) -> io::Result<u32> {
    let mut words = [0_u32; DUPLICATE_INDEX + 1];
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
        0 if length as usize == size_of_val(&words) => {
            Ok(words[RETRANSMITTED_INDEX].saturating_sub(words[DUPLICATE_INDEX]))
        }
        0 => Err(io::ErrorKind::Unsupported.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The samples of `count_lost_segments` of one connection.
#[derive(Default)]
pub struct LossCounter {
    previous_count: u32,
    /// `None` before the first sample.
    confirmed_count: Option<u32>,
}

impl LossCounter {
    /// Returns whether the connection is new, cannot be sampled, or has lost a further segment. A loss
    /// takes two samples, because a needless retransmission is recognized a round trip later.
    pub fn record_sample(&mut self, sample: io::Result<u32>) -> bool {
        let Ok(count) = sample else {
            return true;
        };
        let confirmed_count = Some(count.min(std::mem::replace(&mut self.previous_count, count)));
        std::mem::replace(&mut self.confirmed_count, confirmed_count) < confirmed_count
    }
}

/// The time of the last loss to each peer that has had one within `COPY_DURATION`.
#[derive(Default)]
pub struct RecentLosses(BTreeMap<OperatorId, Instant>);

impl RecentLosses {
    pub fn record_losses(&mut self, peers: impl Iterator<Item = OperatorId>, now: Instant) {
        self.0.retain(|_, time| now < *time + COPY_DURATION);
        self.0.extend(peers.map(|peer| (peer, now)));
    }

    pub fn needs_copy(&self, peer: OperatorId) -> bool {
        self.0.len() >= MIN_COMMON_PEER_COUNT || self.0.contains_key(&peer)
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
        assert_eq!(count_lost_segments(&sender).unwrap(), 0);
        // The program `ret #0` drops every packet.
        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&receiver).attach_filter(&[drop_all]).unwrap();
        sender.write_all(&[2]).unwrap();
        std::thread::sleep(Duration::from_millis(50));
        SockRef::from(&receiver).detach_filter().unwrap();
        receiver.read_exact(&mut [0]).unwrap();
        assert!(count_lost_segments(&sender).unwrap() > 0);
        assert_eq!(count_lost_segments(&receiver).unwrap(), 0);
    }

    #[test]
    fn report_new_connection_and_lasting_increase_but_no_needless_retransmission() {
        let mut counter = LossCounter::default();
        let verdicts = [0, 1, 0, 0, 2, 2, 2].map(|count| counter.record_sample(Ok(count)));
        assert_eq!(verdicts, [true, false, false, false, false, true, false]);
        assert!(counter.record_sample(Err(io::ErrorKind::Unsupported.into())));
    }

    #[test]
    fn copy_to_all_peers_while_several_have_recent_losses() {
        let (mut losses, start) = (RecentLosses::default(), Instant::now());
        for (seconds, peers, expected) in [
            (0, 0..3, [true, false, false]),
            (20, 3..4, [true, true, true]),
            (31, 0..0, [false, true, false]),
            (51, 0..0, [false, false, false]),
        ] {
            losses.record_losses(peers.map(OperatorId), start + Duration::from_secs(seconds));
            assert_eq!(
                [0, 3, 9].map(|id| losses.needs_copy(OperatorId(id))),
                expected
            );
        }
    }
}
