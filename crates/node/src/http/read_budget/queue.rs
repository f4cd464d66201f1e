//! The reads that wait for the budget. Classes share it by cost, and the client addresses within a
//! class by calls, so a flood delays only its own class, and mostly its own addresses.

use std::{
    collections::{HashMap, VecDeque},
    net::IpAddr,
};

use tokio::sync::oneshot;

/// Bounds the work of one `push_read`.
const MAX_COUNTED_READS: usize = 512;

#[derive(PartialEq, Eq, Hash)]
pub struct ReadClass {
    /// The pattern of the route, or empty for an unknown path.
    pub route: String,
    /// Whether the read proves the result of a recent write.
    pub follows_write: bool,
}

pub struct QueuedRead {
    pub cost: usize,
    /// Closed once the call has timed out or its client has left.
    pub start_signal: oneshot::Sender<()>,
}

#[derive(Default)]
struct ClassQueue {
    /// Grows with the weighted cost of the reads that have left this queue.
    virtual_time: u64,
    /// The keys of `reads`, in round-robin order.
    addresses: VecDeque<IpAddr>,
    /// No value is empty.
    reads: HashMap<IpAddr, VecDeque<QueuedRead>>,
}

impl ClassQueue {
    fn pop_read(&mut self) -> Option<QueuedRead> {
        let address = self.addresses.pop_front()?;
        let reads = self.reads.get_mut(&address)?;
        let read = reads.pop_front();
        if reads.is_empty() {
            self.reads.remove(&address);
        } else {
            self.addresses.push_back(address);
        }
        read
    }
}

/// Start-time fair queuing over the classes.
#[derive(Default)]
pub struct FairQueue {
    classes: HashMap<ReadClass, ClassQueue>,
    virtual_time: u64,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.classes.values().all(|queue| queue.reads.is_empty())
    }

    /// Returns the cost of the reads of `address` and `class` that precede `read`, up to `MAX_COUNTED_READS`.
    pub fn push_read(&mut self, class: ReadClass, address: IpAddr, read: QueuedRead) -> usize {
        let queue = self.classes.entry(class).or_default();
        queue.virtual_time = queue.virtual_time.max(self.virtual_time);
        let reads = queue.reads.entry(address).or_default();
        if reads.is_empty() {
            queue.addresses.push_back(address);
        }
        // Reads that were refused at once are at the end.
        while reads
            .pop_back_if(|read| read.start_signal.is_closed())
            .is_some()
        {}
        let preceding = reads
            .iter()
            .rev()
            .take(MAX_COUNTED_READS)
            .filter(|read| !read.start_signal.is_closed());
        let preceding_cost = preceding.map(|read| read.cost).sum();
        reads.push_back(read);
        preceding_cost
    }

    /// Returns the next read whose caller still waits.
    pub fn pop_read(&mut self) -> Option<QueuedRead> {
        loop {
            let queue = (self.classes.values_mut())
                .filter(|queue| !queue.reads.is_empty())
                .min_by_key(|queue| queue.virtual_time)?;
            let read = queue.pop_read()?;
            if !read.start_signal.is_closed() {
                self.virtual_time = queue.virtual_time;
                queue.virtual_time += read.cost as u64;
                return Some(read);
            }
        }
    }

    /// Leaves only reads of open calls, which the server's connection limit bounds.
    pub fn remove_closed_reads(&mut self) {
        for queue in self.classes.values_mut() {
            queue.reads.retain(|_, reads| {
                reads.retain(|read| !read.start_signal.is_closed());
                !reads.is_empty()
            });
            (queue.addresses).retain(|address| queue.reads.contains_key(address));
        }
    }
}
