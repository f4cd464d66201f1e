//! The byte-bounded queue of frames for one peer on one channel.

use std::{collections::VecDeque, io::IoSlice, time::Duration};

use vidalia_types::Channel;

/// A connection without reads for this long is half-open, or its peer is frozen.
pub const RECEIVE_TIMEOUT: Duration = Duration::from_secs(7);
/// While there is no connection, frames older than this are dropped.
pub const FRAME_LIFETIME: Duration = Duration::from_secs(3);

/// Charged to each frame for its queue entry, so that tiny frames are bounded too.
const ENTRY_BYTES: usize = 64;
/// The capacity that an empty queue may retain.
const MAX_SPARE_ENTRIES: usize = 128;

/// An encoded message.
pub trait Frame {
    fn get_byte_count(&self) -> usize;
}

impl<F: AsRef<[u8]>> Frame for F {
    fn get_byte_count(&self) -> usize {
        self.as_ref().len()
    }
}

/// Frames that no connection has consumed yet, each with the time `T` at which it was queued. They
/// outlive a connection.
pub struct SendQueue<F, T> {
    frames: VecDeque<(F, T)>,
    /// Bytes of the first frame that the current connection has consumed.
    offset: usize,
    queued_bytes: usize,
    limit_bytes: usize,
}

impl<F: Frame, T: Ord> SendQueue<F, T> {
    pub fn for_channel(channel: Channel) -> Self {
        Self::new(match channel {
            Channel::Control | Channel::ControlCopy => 1024 * 1024,
            Channel::Lane => 8 * 1024 * 1024,
            Channel::Bulk => 24 * 1024 * 1024,
        })
    }

    fn new(limit_bytes: usize) -> Self {
        Self {
            frames: VecDeque::new(),
            offset: 0,
            queued_bytes: 0,
            limit_bytes,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Appends `frame` unless the queue has reached its limit, and returns whether it did.
    pub fn try_push_frame(&mut self, frame: F, now: T) -> bool {
        let has_capacity = self.queued_bytes < self.limit_bytes;
        if has_capacity {
            self.queued_bytes += ENTRY_BYTES + frame.get_byte_count();
            self.frames.push_back((frame, now));
        }
        has_capacity
    }

    pub fn get_first_frame(&self) -> Option<&F> {
        self.frames.front().map(|(frame, _)| frame)
    }

    /// Returns when the first frame was queued.
    pub fn get_first_time(&self) -> Option<&T> {
        self.frames.front().map(|(_, time)| time)
    }

    /// Marks the next `byte_count` bytes as consumed.
    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.offset += byte_count;
        while let Some((frame, _)) = self
            .frames
            .pop_front_if(|(frame, _)| frame.get_byte_count() <= self.offset)
        {
            self.offset -= frame.get_byte_count();
            self.queued_bytes -= ENTRY_BYTES + frame.get_byte_count();
        }
        self.shrink_capacity();
    }

    fn shrink_capacity(&mut self) {
        if self.frames.capacity() > MAX_SPARE_ENTRIES + 4 * self.frames.len() {
            self.frames.shrink_to(2 * self.frames.len());
        }
    }

    /// Prepares for a new connection, which must start at a frame boundary: rewinds the first
    /// frame, and drops the frames queued before `cutoff`. Returns the number dropped.
    pub fn drop_frames_before(&mut self, cutoff: T) -> usize {
        self.offset = 0;
        let count = self.frames.partition_point(|(_, time)| *time < cutoff);
        for (frame, _) in self.frames.drain(..count) {
            self.queued_bytes -= ENTRY_BYTES + frame.get_byte_count();
        }
        self.shrink_capacity();
        count
    }
}

impl<F: AsRef<[u8]>, T> SendQueue<F, T> {
    /// Fills the start of `slices` with the unconsumed bytes and returns the number of slices.
    pub fn fill_slices<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let mut offset = self.offset;
        for (slice, (frame, _)) in slices.iter_mut().zip(&self.frames) {
            *slice = IoSlice::new(&frame.as_ref()[std::mem::take(&mut offset)..]);
        }
        slices.len().min(self.frames.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_queue(queue: &SendQueue<Vec<u8>, Duration>) -> Vec<u8> {
        let mut slices = [IoSlice::new(&[]); 8];
        let count = queue.fill_slices(&mut slices);
        slices[..count]
            .iter()
            .flat_map(|slice| slice.to_vec())
            .collect()
    }

    #[test]
    fn free_entries_of_consumed_frames() {
        let mut queue = SendQueue::for_channel(Channel::Bulk);
        while queue.try_push_frame([0_u8], Duration::ZERO) {}
        queue.consume_bytes(queue.frames.len());
        assert!(queue.frames.capacity() <= MAX_SPARE_ENTRIES);
    }

    #[test]
    fn refuse_frames_at_limit_until_consumed() {
        let (mut queue, now) = (SendQueue::new(100), Duration::ZERO);
        assert!(queue.try_push_frame(vec![0_u8; 500], now));
        queue.consume_bytes(499);
        assert!(!queue.try_push_frame("a".into(), now));
        queue.consume_bytes(1);
        assert!(queue.try_push_frame("a".into(), now));
    }

    #[test]
    fn restart_at_frame_boundary_without_expired_frames() {
        let (mut queue, start) = (SendQueue::new(1_000), Duration::ZERO);
        for (seconds, frame) in [(0, "abc"), (1, "def"), (2, "ghi")] {
            queue.try_push_frame(frame.into(), start + Duration::from_secs(seconds));
        }
        queue.consume_bytes(4);
        assert_eq!(read_queue(&queue), b"efghi");
        assert_eq!(queue.drop_frames_before(start), 0);
        assert_eq!(read_queue(&queue), b"defghi");
        assert_eq!(queue.drop_frames_before(start + Duration::from_secs(2)), 1);
        assert_eq!(read_queue(&queue), b"ghi");
    }
}
