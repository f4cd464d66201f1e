//! The clients' pending writes, calls and fetches.

use std::{collections::BTreeMap, rc::Rc};

use rand_chacha::ChaCha8Rng;
use vidalia_client::failover::{Attempts, Pool, WRITE_WAIT_MS};
use vidalia_replica::BlockRead;
use vidalia_types::{Acknowledgment, BlockRecord, Nonce, Period, ReceiptId, RequestId};
use vidalia_verify::BlockProof;

use super::events::CallKey;
use crate::OperatorSet;

/// Time after which a client ends a call without an answer.
pub(super) const CALL_TIMEOUT_MS: u64 = WRITE_WAIT_MS + 2_000;
/// Time for which a block may stay unsigned before an operator with a waiting call asks for shares.
pub(super) const SIGNATURE_REQUEST_DELAY_MS: u64 = 300;

pub(super) struct Client {
    pub pool: Pool,
    /// The index of the machine behind each operator of `pool`.
    pub machines: Vec<usize>,
}

/// A ticket that a clerk has entered, and has not yet seen issued.
pub(super) struct OpenTicket {
    pub number: u64,
    /// The requests of the latest attempt.
    pub candidate_ids: Vec<RequestId>,
    pub expires_at_ms: u64,
}

/// A signed request.
#[derive(Clone)]
pub(super) struct Request {
    pub id: RequestId,
    pub bytes: Rc<[u8]>,
    pub created_ms: u64,
    pub expires_at_ms: u64,
    pub proof_plan: Option<ProofPlan>,
}

/// How the client of a write obtains its block proof.
#[derive(Clone, Copy)]
pub(super) struct ProofPlan {
    pub receipt: ReceiptId,
    /// Whether it asks for the proof together with the acknowledgment.
    pub is_combined: bool,
    /// Time from the acknowledgment to a read by height.
    pub delay_ms: u64,
}

/// A request that waits for its acknowledgment.
pub(super) struct Write {
    pub request: Request,
    pub client: usize,
    pub attempts: Attempts,
    /// The time of the one `WriteEvent::Poll` that is not stale.
    pub next_poll_ms: u64,
}

/// A call that has reached its machine and has no answer yet.
pub(super) struct OpenCall {
    pub arrival_ms: u64,
    pub boot_count: u64,
    pub is_admitted: bool,
    /// When the operator asks for the signature of the request's block.
    pub signature_due_ms: Option<u64>,
    pub read: Option<BlockRead>,
}

impl OpenCall {
    pub fn new(arrival_ms: u64, boot_count: u64) -> Self {
        Self {
            arrival_ms,
            boot_count,
            is_admitted: false,
            signature_due_ms: None,
            read: None,
        }
    }
}

/// Counts of the calls of all clients.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallCounts {
    pub total: u64,
    pub refused: u64,
}

#[derive(Default)]
pub(super) struct Writes {
    pub clients: Vec<Client>,
    pub pending: BTreeMap<u64, Write>,
    pub write_count: u64,
    pub calls: BTreeMap<CallKey, OpenCall>,
    /// Each with the time of its acknowledgment.
    pub acknowledged: Vec<(Write, u64, Box<Acknowledgment>)>,
    /// Operators that accept requests and do not submit them.
    pub dropping_operators: OperatorSet,
    pub call_counts: CallCounts,
    /// All drafts so far.
    pub deals: Vec<vidalia_types::Deal>,
    /// Those of the registrar.
    pub acts: Vec<vidalia_types::Deal>,
    pub next_appointment_ms: u64,
    pub open_tickets: Vec<OpenTicket>,
    pub last_ticket_number: u64,
}

impl Writes {
    /// Ends the write `key`. Operators notice that its calls are closed when they next serve them.
    pub fn remove_write(&mut self, key: u64, now_ms: u64) -> Option<Write> {
        let mut write = self.pending.remove(&key)?;
        write
            .attempts
            .close_calls(&mut self.clients[write.client].pool, now_ms);
        Some(write)
    }

    /// Returns the machine of `write` if its client knows no other.
    pub fn find_pinned_machine(&self, write: &Write) -> Option<usize> {
        let machines = &self.clients[write.client].machines;
        (machines.len() == 1).then(|| machines[0])
    }

    /// Returns the first client that knows `machine_count` machines.
    pub fn find_client(&self, machine_count: usize) -> Option<usize> {
        self.clients
            .iter()
            .position(|client| client.machines.len() == machine_count)
    }

    pub(super) fn find_policy(&mut self, key: u64) -> Option<(&mut Attempts, &mut Pool)> {
        let write = self.pending.get_mut(&key)?;
        Some((&mut write.attempts, &mut self.clients[write.client].pool))
    }
}

/// A fetch that waits for the period which covers every block committed before `start_ms`.
#[derive(Clone, Copy)]
pub(super) struct LiveFetch {
    pub start_ms: u64,
    pub period: Period,
    /// The part of `followed_step_ms` that the clock lacked at `start_ms`.
    pub unknown_step_ms: u64,
}

/// What a client needs a block proof of.
#[derive(Clone, Copy)]
pub(super) struct BlockTarget {
    pub receipt: ReceiptId,
    /// The block of the acknowledgment that the read follows.
    pub known_block: Option<BlockRecord>,
    /// When that write was created, or else the read.
    pub created_ms: u64,
}

/// The calls for one nonce, or for one minimum height.
pub(super) struct BlockExchange {
    pub target: BlockTarget,
    pub nonce: Option<Nonce>,
    pub start_ms: u64,
    /// An index into `BlockReaders::pools`.
    pub pool: usize,
    pub attempts: Attempts,
    /// The time of the one `ReadEvent::Poll` that is not stale.
    pub next_poll_ms: u64,
}

/// A block proof that its client has accepted.
pub(super) struct BlockReadResult {
    pub target: BlockTarget,
    /// When the client drew its nonce.
    pub nonce_ms: Option<u64>,
    pub verified_ms: u64,
    pub proof: Box<BlockProof>,
}

/// The readers of block proofs. They share no random draw and no client with the writers.
pub(super) struct BlockReaders {
    pub rng: ChaCha8Rng,
    /// Each has one operator for each machine that existed at its creation.
    pub pools: Vec<Pool>,
    /// The index of the long-lived pool, and its number of machines.
    pub shared_pool: Option<(usize, usize)>,
    pub pending: BTreeMap<u64, BlockExchange>,
    pub exchange_count: u64,
    pub calls: BTreeMap<CallKey, OpenCall>,
    pub served_proofs: BTreeMap<ReceiptId, Vec<BlockProof>>,
    /// The proofs that the checker has not seen yet.
    pub results: Vec<BlockReadResult>,
}
