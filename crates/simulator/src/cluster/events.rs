//! The event queue and the simulated clock.

use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};

use vidalia_client::failover::CallResult;
use vidalia_replica::Completion;
use vidalia_types::{Acknowledgment, Channel, Job, OperatorId};
use vidalia_verify::BlockProof;

/// Something that happens at one machine.
pub(super) enum MachineEvent {
    Message { from: OperatorId, bytes: Rc<[u8]> },
    RunJob(Job<Completion>),
    Completion(Box<Completion>),
    Poll,
    TaskEnd,
    Readable(LinkKey),
    Writable(LinkKey),
}

pub(super) enum Event {
    /// It is dropped unless the process that it was meant for, `boot_count`, still runs.
    Machine {
        index: usize,
        boot_count: u64,
        event: MachineEvent,
    },
    /// The indices are those of the scenario's lists.
    StartFault(usize),
    EndFault(usize),
    CopyDisks(usize),
    StartDisturbance(usize),
    EndDisturbance(usize),
    Write(WriteEvent),
    Read(ReadEvent),
    /// A copy of a request arrives, whose sender does not wait for the answer.
    Submit {
        index: usize,
        bytes: Rc<[u8]>,
    },
    /// The machine with this index writes a part of its snapshot in a load test.
    SnapshotPart(usize),
    /// The host stops the machine with this index in a load test, or runs it again.
    Freeze(usize),
    Resume(usize),
    /// Clients act and checkers look at every operator.
    Tick,
}

/// Events of equal time keep their order of insertion.
#[derive(Default)]
pub(super) struct EventQueue {
    /// Simulated Unix time.
    pub now_ms: u64,
    events: BTreeMap<u64, VecDeque<Event>>,
    pub event_count: u64,
}

impl EventQueue {
    pub fn schedule_event(&mut self, at_ms: u64, event: Event) {
        self.event_count += 1;
        self.events
            .entry(at_ms.max(self.now_ms))
            .or_default()
            .push_back(event);
    }

    /// Moves the clock to the next event and returns it. A `Tick` is always pending.
    pub fn pop_event(&mut self) -> Event {
        let mut entry = self.events.first_entry().expect("a tick is pending");
        self.now_ms = *entry.key();
        let event = entry.get_mut().pop_front().expect("no entry is empty");
        if entry.get().is_empty() {
            entry.remove();
        }
        event
    }
}

/// A channel from one machine to another, by their indices.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkKey {
    pub(crate) sender: usize,
    pub(crate) receiver: usize,
    pub(crate) channel: Channel,
}

/// The machine that is called, the write or read, and the operator's index in the client's pool.
pub(super) type CallKey = (usize, u64, usize);

pub(super) enum WriteEvent {
    Poll(u64),
    Call(CallKey),
    Head(CallKey),
    Failure(CallKey, CallResult),
    Acknowledgment(CallKey, Box<Acknowledgment>, Option<Box<BlockProof>>),
}

/// A step of a read of a block proof.
pub(super) enum ReadEvent {
    Poll(u64),
    Call(CallKey),
    Head(CallKey),
    Answer(CallKey, BlockAnswer),
}

pub(super) enum BlockAnswer {
    Proof(Box<BlockProof>),
    /// No such block was signed in time.
    NotSigned,
    Lagging,
    Refused,
    Failed,
}
