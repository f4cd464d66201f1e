//! What every sans-I/O core exchanges with its driver: time, jobs and recipients.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::OperatorId;

/// One reading of the driver's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Never decreases within a process; used for every timeout.
    pub monotonic_ms: u64,
    /// May jump; used only for block timestamps and request expiry.
    pub unix_ms: u64,
}

/// The destination of a peer message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    Operator(OperatorId),
    /// Every peer, without the sender.
    All,
}

/// The connection that carries a peer message, so that large messages never delay small ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Channel {
    /// Proposals, votes, certificates and signature shares.
    Control,
    /// Batches.
    Lane,
    /// Catch-up and state sync.
    Bulk,
    /// Second copies of `Control` messages, so that one lost packet delays none of them.
    ControlCopy,
}

impl Channel {
    pub const ALL: [Self; 4] = [Self::Control, Self::Lane, Self::Bulk, Self::ControlCopy];

    /// Returns the size of the largest encoded message that this channel carries.
    pub fn get_max_message_bytes(self) -> usize {
        match self {
            Self::Control | Self::ControlCopy => 1024 * 1024,
            Self::Lane => 4 * 1024 * 1024,
            Self::Bulk => crate::limits::MAX_MESSAGE_BYTES,
        }
    }
}

/// Where a job runs. Queues are independent of each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    /// Checks of batches, and reads of the newest blocks for peers; jobs may run in parallel.
    Verify,
    /// Writes to the log; jobs run one at a time, in order.
    Log,
    /// The write that precedes a share; it does not wait behind the log.
    SignedBlock,
    /// Other access to the secrets directory; it waits for no other disk.
    Secrets,
    /// Execution of blocks; jobs run one at a time, in order.
    Execute,
    /// Short reads and writes for state sync and old history, at low priority; jobs may run in parallel.
    Transfer,
    /// Long work at low priority, such as snapshots and dealings; jobs may run in parallel.
    Background,
    /// Reads for peers that may wait for the archive, at low priority; jobs may run in parallel.
    Archive,
    /// Access to the escrow directory, which is remote; jobs run one at a time.
    Escrow,
}

/// Blocking work that a core hands to its driver. The result returns to the core as an input.
pub struct Job<T> {
    pub queue: Queue,
    /// Names the work in metrics and traces.
    pub name: &'static str,
    work: Box<dyn FnOnce() -> T + Send>,
}

impl<T: 'static> Job<T> {
    pub fn new(
        queue: Queue,
        name: &'static str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Self {
        Self {
            queue,
            name,
            work: Box::new(work),
        }
    }

    pub fn run(self) -> T {
        (self.work)()
    }

    /// Returns the same job with `convert` applied to its result.
    pub fn map<U: 'static>(self, convert: impl FnOnce(T) -> U + Send + 'static) -> Job<U> {
        Job::new(self.queue, self.name, move || convert((self.work)()))
    }
}

impl<T> fmt::Debug for Job<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Job({:?}, {})", self.queue, self.name)
    }
}
