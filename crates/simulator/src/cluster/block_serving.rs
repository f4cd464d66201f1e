//! A model of the HTTP routes of block proofs, and of the operators that lie on them.

use rand::{RngExt, seq::IndexedRandom};
use vidalia_client::failover::WRITE_WAIT_MS;
use vidalia_replica::{BlockRead, BlockReadProgress, BlockSelector, Frontend, Input, ReadError};
use vidalia_types::{Nonce, OperatorId, Period, ReceiptId, limits::PERIOD_MS};
use vidalia_verify::{BlockProof, MAX_BLOCK_AGE_MS};

use super::{
    Cluster,
    client_state::{CALL_TIMEOUT_MS, OpenCall, SIGNATURE_REQUEST_DELAY_MS},
    events::{BlockAnswer, CallKey, Event, ReadEvent},
};
use crate::{ApiForgery, FaultKind, Violation, forge_stale_block_proof};

impl Cluster<'_> {
    pub(super) fn may_lie(&self, operator: OperatorId) -> bool {
        self.scenario.faulty.contains(&operator) || self.checker.untrusted.contains(&operator)
    }

    fn find_block_lie(&self, index: usize) -> Option<ApiForgery> {
        let (operator, elapsed_ms) = (self.machines[index].operator, self.get_elapsed_ms()?);
        let planned = (self.scenario.plan.faults.iter())
            .filter(|fault| fault.is_active(elapsed_ms) && fault.operators.contains(&operator))
            .find_map(|fault| match fault.kind {
                FaultKind::LyingToClients(forgery) => Some(forgery),
                _ => None,
            });
        planned.or(self.scenario.block_lie.filter(|_| self.may_lie(operator)))
    }

    /// Starts a read of `receipt` at the running machine at `index`.
    pub(super) fn admit_block_read(
        &self,
        index: usize,
        receipt: ReceiptId,
        selector: BlockSelector,
    ) -> Result<BlockRead, ReadError> {
        let machine = &self.machines[index];
        let (frontend, process) =
            (machine.get_frontend().zip(machine.process.as_ref())).ok_or(ReadError::NotReady)?;
        let now = frontend.correct_clock_reading(process.read_clocks(self.queue.now_ms));
        frontend.start_block_read(now, vec![receipt], selector)
    }

    /// Returns the proof of `read`, or the stale one with which the machine at `index` replaces it.
    pub(super) fn finish_block_read(
        &mut self,
        (index, frontend): (usize, &Frontend),
        receipt: ReceiptId,
        read: Option<&BlockRead>,
    ) -> Option<Box<BlockProof>> {
        if let Some(ApiForgery::StaleBlock { age_ms } | ApiForgery::StaleProof { age_ms }) =
            self.find_block_lie(index)
        {
            let readers = &mut self.readers;
            // Faulty operators replay what any operator has served, also in blocks that are lost by now.
            let served = readers
                .served_proofs
                .get(&receipt)
                .map_or(&[][..], Vec::as_slice);
            let replayed = match readers.rng.random_range(0..3) {
                0 => served.choose(&mut readers.rng),
                1 => served.iter().max_by_key(|proof| proof.state.height),
                _ => None,
            };
            let period = Period::from_timestamp(self.queue.now_ms - age_ms - PERIOD_MS);
            let proof = (replayed.cloned())
                .or_else(|| forge_stale_block_proof(frontend, &[receipt], period));
            return proof.or_else(|| served.last().cloned()).map(Box::new);
        }
        let proof = frontend.finish_block_read(read?).ok()?;
        (self.readers.served_proofs.entry(receipt).or_default()).push(proof.clone());
        Some(Box::new(proof))
    }

    pub(super) fn accept_read_call(&mut self, key: CallKey) -> Result<(), Violation> {
        let call = OpenCall::new(self.queue.now_ms, self.machines[key.0].boot_count);
        self.serve_read_call(key, call)
    }

    /// Answers the open reads of the machine at `index` that it can answer now.
    pub(super) fn serve_read_calls(&mut self, index: usize) -> Result<(), Violation> {
        let range = (index, 0, 0)..(index + 1, 0, 0);
        let calls = Vec::from_iter(self.readers.calls.extract_if(range, |_, _| true));
        (calls.into_iter()).try_for_each(|(key, call)| self.serve_read_call(key, call))
    }

    /// Answers `call`, or else stores it.
    fn serve_read_call(&mut self, key: CallKey, mut call: OpenCall) -> Result<(), Violation> {
        let Some(exchange) = self.readers.pending.get(&key.1) else {
            return Ok(());
        };
        let (machine, age_ms) = (&self.machines[key.0], self.queue.now_ms - call.arrival_ms);
        let is_reset = machine.process.is_none() || machine.boot_count != call.boot_count;
        let has_nonce = exchange.nonce.is_some();
        let answer = match (machine.get_frontend(), self.find_block_lie(key.0)) {
            _ if is_reset || age_ms >= CALL_TIMEOUT_MS => Some(BlockAnswer::Failed),
            (None, _) | (_, Some(ApiForgery::NoResponse)) => None,
            (_, Some(ApiForgery::AlteredHolder | ApiForgery::OtherReceipt)) => {
                Some(BlockAnswer::Failed)
            }
            (Some(frontend), lie) => self.find_block_answer(&frontend, (key, &mut call), lie)?,
        };
        let Some(answer) = answer else {
            self.readers.calls.insert(key, call);
            return Ok(());
        };
        if !has_nonce && !matches!(answer, BlockAnswer::Failed) {
            self.transmit_event(key, Event::Read(ReadEvent::Head(key)));
        }
        self.transmit_event(key, Event::Read(ReadEvent::Answer(key, answer)));
        Ok(())
    }

    fn find_block_answer(
        &mut self,
        frontend: &Frontend,
        (key, call): (CallKey, &mut OpenCall),
        lie: Option<ApiForgery>,
    ) -> Result<Option<BlockAnswer>, Violation> {
        let (index, now_ms, exchange) = (key.0, self.queue.now_ms, &self.readers.pending[&key.1]);
        let (target, nonce) = (exchange.target, exchange.nonce);
        let is_stale = matches!(
            lie,
            Some(ApiForgery::StaleBlock { .. } | ApiForgery::StaleProof { .. })
        );
        if !std::mem::replace(&mut call.is_admitted, true) {
            let selector = match (nonce, lie) {
                _ if is_stale => None,
                (Some(_), Some(ApiForgery::DroppedNonce)) => None,
                (Some(nonce), Some(ApiForgery::OtherNonce)) => {
                    Some(BlockSelector::Nonce(Nonce(nonce.0.map(|byte| !byte))))
                }
                (Some(nonce), _) => Some(BlockSelector::Nonce(nonce)),
                (None, _) => {
                    (target.known_block).map(|block| BlockSelector::MinHeight(block.height))
                }
            };
            if nonce.is_some() {
                self.transmit_event(key, Event::Read(ReadEvent::Head(key)));
            }
            match selector
                .map(|selector| self.admit_block_read(index, target.receipt, selector))
                .transpose()
            {
                Ok(read) => call.read = read,
                Err(ReadError::NoSignedBlock) => return Ok(Some(BlockAnswer::NotSigned)),
                Err(ReadError::Lagging) => return Ok(Some(BlockAnswer::Lagging)),
                Err(_) => return Ok(Some(BlockAnswer::Refused)),
            }
        }
        let progress = call.read.as_ref().map(BlockRead::get_progress);
        if is_stale || progress == Some(BlockReadProgress::Ready) {
            let proof =
                self.finish_block_read((index, frontend), target.receipt, call.read.as_ref());
            return Ok(Some(
                proof.map_or(BlockAnswer::NotSigned, BlockAnswer::Proof),
            ));
        }
        if let Some(BlockReadProgress::Unsigned(height)) = progress {
            let next_due_ms = now_ms + SIGNATURE_REQUEST_DELAY_MS;
            if now_ms >= *call.signature_due_ms.get_or_insert(next_due_ms) {
                call.signature_due_ms = Some(next_due_ms);
                self.deliver_input(index, Input::RequestBlockSignature(height))?;
            }
        }
        let wait_ms = nonce.map_or(MAX_BLOCK_AGE_MS, |_| WRITE_WAIT_MS);
        Ok((now_ms >= call.arrival_ms + wait_ms).then_some(BlockAnswer::NotSigned))
    }
}
