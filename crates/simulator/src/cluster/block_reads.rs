//! Clients' reads of block proofs: the production failover policy and verifier, and the client's rule
//! that a read by height ends in a read by nonce if no block is recent.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_client::failover::{Attempts, CallResult, Plan, Pool, Traffic};
use vidalia_types::{BlockRecord, Nonce, ReceiptId};
use vidalia_verify::{BlockFreshness, BlockProof, MAX_BLOCK_AGE_MS, VerifyError};

use super::{
    Cluster,
    client_state::{BlockExchange, BlockReadResult, BlockReaders, BlockTarget, ProofPlan},
    events::{BlockAnswer, CallKey, Event, ReadEvent},
};
use crate::{Property, Violation};

/// Longest time of a read by height, or of one by nonce, while only faulty operators are disturbed.
const MAX_HEALTHY_READ_MS: u64 = 5_000;
/// A read this long after its acknowledgment can meet an idle registry.
const MAX_READ_DELAY_MS: u64 = 6_000;
/// An outage then costs the simulation little.
const MAX_PENDING_READS: usize = 8;
const RETRY_AFTER_MS: u64 = 1_000;

impl BlockReaders {
    pub(super) fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1);
        Self {
            rng,
            pools: Vec::new(),
            shared_pool: None,
            pending: BTreeMap::new(),
            exchange_count: 0,
            calls: BTreeMap::new(),
            served_proofs: BTreeMap::new(),
            results: Vec::new(),
        }
    }

    /// Ends the exchange `key`. Operators notice that its calls are closed when they next serve them.
    fn remove_exchange(&mut self, key: u64, now_ms: u64) -> Option<BlockExchange> {
        let mut exchange = self.pending.remove(&key)?;
        (exchange.attempts).close_calls(&mut self.pools[exchange.pool], now_ms);
        Some(exchange)
    }

    pub(super) fn cancel_reads(&mut self, now_ms: u64) {
        while let Some(key) = self.pending.keys().next().copied() {
            self.remove_exchange(key, now_ms);
        }
        self.results.clear();
    }

    /// Returns how a write of `receipt` is proved: with its acknowledgment, by height, or not at all.
    pub(super) fn draw_plan(&mut self, receipt: ReceiptId) -> Option<ProofPlan> {
        let (is_combined, delay_ms) = match self.rng.random_range(0..8) {
            _ if self.pending.len() >= MAX_PENDING_READS => return None,
            0 | 1 => (true, 0),
            2 => (false, 0),
            3 => (false, self.rng.random_range(0..MAX_READ_DELAY_MS)),
            _ => return None,
        };
        Some(ProofPlan {
            receipt,
            is_combined,
            delay_ms,
        })
    }
}

impl Cluster<'_> {
    /// Starts a read of `receipt` in a recent block from `known_block` on, or else by nonce. Its first
    /// call goes to the machine at `index`.
    pub fn start_block_read(
        &mut self,
        index: usize,
        receipt: ReceiptId,
        known_block: Option<BlockRecord>,
    ) {
        let now_ms = self.queue.now_ms;
        let target = BlockTarget {
            receipt,
            known_block,
            created_ms: now_ms,
        };
        self.start_exchange(target, known_block.is_none(), (now_ms, Some(index)));
    }

    /// Runs until every read has a proof, checks those, and returns them.
    pub fn finish_block_reads(&mut self, timeout_ms: u64) -> Result<Vec<BlockProof>, Violation> {
        let first_index = self.checker.block_proofs.len();
        self.run_until(timeout_ms, |cluster| cluster.readers.pending.is_empty())?;
        Ok(self.checker.block_proofs[first_index..].to_vec())
    }

    /// Gives each open read the URLs of all machines, as a new registry file does. Its nonce and its
    /// deadline stay.
    pub(super) fn extend_reader_pools(&mut self) {
        for key in Vec::from_iter(self.readers.pending.keys().copied()) {
            let exchange = self.readers.remove_exchange(key, self.queue.now_ms);
            let exchange = exchange.expect("the key is pending");
            let pool = self.select_pool();
            self.insert_exchange(
                (exchange.target, exchange.nonce),
                pool,
                (exchange.start_ms, None),
            );
        }
    }

    /// Checks the proofs that have arrived. `is_loading` lets a client start a read by nonce.
    pub(super) fn advance_readers(&mut self, is_loading: bool) -> Result<(), Violation> {
        self.check_block_reads()?;
        let readers = &mut self.readers;
        if is_loading
            && readers.pending.len() < MAX_PENDING_READS
            && readers.rng.random_ratio(1, 15)
        {
            let index = readers.rng.random_range(0..self.machines.len());
            let receipt = readers
                .rng
                .random_range(0..self.checker.get_model().get_receipt_count());
            self.start_block_read(index, ReceiptId(receipt), None);
        }
        Ok(())
    }

    /// Checks the proofs that have arrived, and returns the time of each beside its `created_ms`.
    pub(super) fn check_block_reads(&mut self) -> Result<Vec<(u64, u64)>, Violation> {
        let mut times_ms = Vec::new();
        for result in std::mem::take(&mut self.readers.results) {
            let BlockReadResult {
                target,
                nonce_ms,
                verified_ms,
                proof,
            } = result;
            self.report.block_proof_count += 1;
            self.report.nonce_proof_count += u64::from(nonce_ms.is_some());
            (self.checker).observe_block_proof(
                *proof,
                target.known_block,
                nonce_ms,
                verified_ms,
            )?;
            times_ms.push((target.created_ms, verified_ms));
        }
        Ok(times_ms)
    }

    /// Uses the `proof` that came with the acknowledgment in `block` if it is valid, and otherwise reads one.
    pub(super) fn prove_write(
        &mut self,
        (plan, created_ms): (ProofPlan, u64),
        block: BlockRecord,
        proof: Option<Box<BlockProof>>,
    ) {
        let (receipt, known_block, now_ms) = (plan.receipt, Some(block), self.queue.now_ms);
        let target = BlockTarget {
            receipt,
            known_block,
            created_ms,
        };
        let freshness = BlockFreshness::from_known_block(&block, now_ms);
        match proof.filter(|proof| {
            self.checker
                .verify_block_proof(proof, receipt, freshness)
                .is_ok()
        }) {
            Some(proof) => {
                self.report.combined_proof_count += 1;
                self.readers.results.push(BlockReadResult {
                    target,
                    nonce_ms: None,
                    verified_ms: now_ms,
                    proof,
                })
            }
            None => {
                let index = self.readers.rng.random_range(0..self.machines.len());
                self.start_exchange(target, false, (now_ms + plan.delay_ms, Some(index)));
            }
        }
    }

    /// Returns the pool of a long-lived client, or outside load tests half of the time a new one.
    fn select_pool(&mut self) -> usize {
        let (readers, machine_count) = (&mut self.readers, self.machines.len());
        let shared = (readers.shared_pool).filter(|(_, count)| *count == machine_count);
        match shared {
            Some((index, _)) if self.resources.is_some() || readers.rng.random() => index,
            _ => {
                let index = readers.pools.len();
                (readers.pools).push(Pool::new(machine_count, usize::MAX, readers.rng.random()));
                readers.shared_pool = shared.or(Some((index, machine_count)));
                index
            }
        }
    }

    fn start_exchange(
        &mut self,
        target: BlockTarget,
        has_nonce: bool,
        start: (u64, Option<usize>),
    ) {
        let pool = self.select_pool();
        let nonce = has_nonce.then(|| Nonce(self.readers.rng.random()));
        self.insert_exchange((target, nonce), pool, start);
    }

    fn insert_exchange(
        &mut self,
        (target, nonce): (BlockTarget, Option<Nonce>),
        pool: usize,
        (start_ms, first_operator): (u64, Option<usize>),
    ) {
        let readers = &mut self.readers;
        let attempts = Attempts::new(Plan {
            traffic: if nonce.is_some() {
                Traffic::Nonce
            } else {
                Traffic::Block
            },
            needs_agreement: false,
            ready_at_ms: 0,
            period: None,
            first_operator,
            prefers_mirrors: false,
        });
        let (key, next_poll_ms) = (readers.exchange_count, start_ms.max(self.queue.now_ms));
        readers.exchange_count += 1;
        let exchange = BlockExchange {
            target,
            nonce,
            start_ms,
            pool,
            attempts,
            next_poll_ms,
        };
        readers.pending.insert(key, exchange);
        (self.queue).schedule_event(next_poll_ms, Event::Read(ReadEvent::Poll(key)));
    }

    fn poll_exchange(&mut self, key: u64) {
        let (readers, now_ms) = (&mut self.readers, self.queue.now_ms);
        let Some(exchange) = readers.pending.get_mut(&key) else {
            return;
        };
        let (machines, wake_at_ms) =
            (exchange.attempts).poll_calls(&mut readers.pools[exchange.pool], now_ms);
        exchange.next_poll_ms = wake_at_ms.max(now_ms + 1);
        (self.queue).schedule_event(exchange.next_poll_ms, Event::Read(ReadEvent::Poll(key)));
        for machine in machines {
            tracing::trace!(read = key, machine, time_ms = self.get_elapsed_ms(), "call");
            let call = (machine, key, machine);
            self.transmit_event(call, Event::Read(ReadEvent::Call(call)));
        }
    }

    pub(super) fn handle_read_event(&mut self, event: ReadEvent) -> Result<(), Violation> {
        let (readers, now_ms) = (&mut self.readers, self.queue.now_ms);
        match event {
            ReadEvent::Poll(key) => {
                if (readers.pending.get(&key))
                    .is_some_and(|exchange| exchange.next_poll_ms == now_ms)
                {
                    self.poll_exchange(key);
                }
            }
            ReadEvent::Call(call) => self.accept_read_call(call)?,
            ReadEvent::Head((machine, key, _)) => {
                if let Some(exchange) = readers.pending.get_mut(&key) {
                    (exchange.attempts).record_head(
                        &mut readers.pools[exchange.pool],
                        now_ms,
                        machine,
                    );
                }
            }
            ReadEvent::Answer(call, answer) => self.handle_block_answer(call, answer)?,
        }
        Ok(())
    }

    fn handle_block_answer(
        &mut self,
        (machine, key, _): CallKey,
        answer: BlockAnswer,
    ) -> Result<(), Violation> {
        let now_ms = self.queue.now_ms;
        let Some(&BlockExchange {
            target,
            nonce,
            start_ms,
            ..
        }) = self.readers.pending.get(&key)
        else {
            return Ok(());
        };
        let (result, proof) = self.evaluate_answer(machine, (target, nonce), answer)?;
        let readers = &mut self.readers;
        let exchange = readers.pending.get_mut(&key).expect("it was found above");
        (exchange.attempts).finish_call(&mut readers.pools[exchange.pool], now_ms, machine, result);
        if result != CallResult::Accepted {
            self.poll_exchange(key);
            return Ok(());
        }
        readers.remove_exchange(key, now_ms);
        let nonce_ms = nonce.map(|_| start_ms);
        match proof {
            Some(proof) => readers.results.push(BlockReadResult {
                target,
                nonce_ms,
                verified_ms: now_ms,
                proof,
            }),
            None => self.start_exchange(target, true, (now_ms, None)),
        }
        Ok(())
    }

    /// An accepted answer without a proof means that no block is recent.
    fn evaluate_answer(
        &self,
        machine: usize,
        (target, nonce): (BlockTarget, Option<Nonce>),
        answer: BlockAnswer,
    ) -> Result<(CallResult, Option<Box<BlockProof>>), Violation> {
        let now_ms = self.queue.now_ms;
        let (freshness, can_wait) = match (nonce, target.known_block) {
            (Some(nonce), _) => (BlockFreshness::Nonce(nonce), true),
            (None, Some(block)) => (
                BlockFreshness::from_known_block(&block, now_ms),
                block.timestamp_ms.abs_diff(now_ms) <= MAX_BLOCK_AGE_MS,
            ),
            (None, None) => unreachable!("a read without a known block has a nonce"),
        };
        let proof = match answer {
            BlockAnswer::Proof(proof) => proof,
            BlockAnswer::NotSigned if can_wait => return Ok((CallResult::Pending, None)),
            BlockAnswer::NotSigned => return Ok((CallResult::Accepted, None)),
            BlockAnswer::Lagging => return Ok((CallResult::Lagging, None)),
            BlockAnswer::Refused => return Ok((CallResult::RetryAfter(RETRY_AFTER_MS), None)),
            BlockAnswer::Failed => return Ok((CallResult::Failed, None)),
        };
        let operator = self.machines[machine].operator;
        match self
            .checker
            .verify_block_proof(&proof, target.receipt, freshness)
        {
            Ok(()) => Ok((CallResult::Accepted, Some(proof))),
            Err(VerifyError::StaleBlock { .. } | VerifyError::FutureBlock { .. }) => {
                Ok((CallResult::Accepted, None))
            }
            // An honest operator can still hold the blocks that a restart has abandoned.
            Err(VerifyError::EarlyBlock { .. }) => Ok((CallResult::Failed, None)),
            Err(_) if self.may_lie(operator) => Ok((CallResult::Failed, None)),
            Err(error) => Err(Property::Promise4.build_violation(format!(
                "operator {operator} serves an invalid block proof: {error}"
            ))),
        }
    }

    /// Returns a read that has had no proof for over `timeout_ms`.
    pub(super) fn find_late_read(&self, timeout_ms: u64) -> Option<String> {
        let mut exchanges = self.readers.pending.values();
        let exchange =
            exchanges.find(|exchange| self.queue.now_ms > exchange.start_ms + timeout_ms)?;
        Some(format!(
            "the read by {} of {} ms has no block proof",
            if exchange.nonce.is_some() {
                "nonce"
            } else {
                "height"
            },
            exchange.start_ms - self.report.start_unix_ms
        ))
    }

    pub(super) fn check_read_deadlines(&self) -> Result<(), Violation> {
        match self.find_late_read(MAX_HEALTHY_READ_MS) {
            Some(read) if self.scenario.list_unhealthy_intervals().is_empty() => {
                Err(Property::Recovery
                    .build_violation(format!("after {MAX_HEALTHY_READ_MS} ms, {read}")))
            }
            _ => Ok(()),
        }
    }
}
