//! The open-loop scheduler. At each tick it sends every step that is due, in one batch per
//! operator, whatever is still in flight. A block proof waits for no tick.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::MissedTickBehavior,
};
use vidalia_client::{Client, ProofTarget, SignedRequest, SubmitError, SubmitResult};
use vidalia_types::{
    BlockDigest, Height, Outcome, Period, ReceiptId, RequestId, api::MAX_PROOF_RECEIPTS,
};

use super::{
    block_reads::{BlockRead, BlockReadKind, BlockReader},
    clock::LoadClock,
    cold_job::ColdClientSettings,
    signer::WorkloadSigner,
};
use crate::{
    recording::{
        BlockProofRecord, BlockRecord, Change, Execution, History, ProofRecord, WriteRecord,
    },
    workload::{Action, Expectation, StepIndex, Workload, Write},
};

/// A proof whose required period ended longer ago than this asks for the latest checkpoint.
const MAX_TARGET_AGE_MS: u64 = 6_000;
/// Of the proofs that follow no write.
const PROOFS_PER_NONCE_READ: u64 = 10;

#[derive(Clone, Copy)]
pub struct SendOptions {
    pub batch_interval: Duration,
    /// Whether a write with an unknown outcome is repeated until the workload's duration ends.
    pub renews_expired: bool,
    /// Transfers per second that run as cold jobs instead of in batches.
    pub cold_rate: u32,
}

/// How a step ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StepResult {
    /// It was never sent, because a step that it depends on has no final outcome.
    #[default]
    Blocked,
    Executed(Execution),
    Refused,
    Proved,
    /// No verified answer arrived before the timeout.
    Unknown,
}

/// The timing and the result of a step. Times count from the start of the load.
#[derive(Clone, Copy, Debug, Default)]
pub struct StepRecord {
    /// When its latency starts: `at_ms`, or the end of its explicit dependencies.
    pub start_ms: u32,
    pub sent_ms: u32,
    pub finished_ms: u32,
    /// For a proof outside a sweep, the latest `start_ms` of the writes on which it explicitly depends.
    pub write_start_ms: Option<u32>,
    /// The first period with the effects of its dependencies and, once it has ended, its own.
    period: Period,
    /// The same for heights.
    height: Height,
    is_blocked: bool,
    /// An earlier request for this write has an unknown outcome, and may have applied it.
    pub is_renewed: bool,
    pub result: StepResult,
    /// How and when the proof of a cold job ended.
    pub cold_proof: Option<(StepResult, u32)>,
}

enum Answer {
    Write {
        request_id: RequestId,
        expires_at_ms: u64,
        result: StepResult,
        block: Option<BlockDigest>,
    },
    Proof(Option<ProofRecord>),
    /// Precedes the `Write` of a cold job.
    ColdProof(Option<BlockProofRecord>),
    /// A cold job failed before it signed a request.
    Unsigned,
}

impl Answer {
    fn from_submission(request: &SignedRequest, result: &SubmitResult) -> Self {
        let (result, block) = summarize_result(result);
        Self::Write {
            request_id: request.id,
            expires_at_ms: request.expires_at_ms,
            result,
            block,
        }
    }
}

struct Completion {
    index: StepIndex,
    finished_ms: u32,
    answer: Answer,
}

/// The proofs that one call fetches.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ProofGroup {
    period: Period,
    is_exact: bool,
    operator: usize,
}

pub struct Scheduler<'a> {
    client: &'a Client,
    cold_clients: ColdClientSettings,
    /// When the next cold job is due, in microseconds.
    next_cold_job_us: u64,
    /// Until then, a write with an unknown outcome is repeated.
    renewal_end_ms: Option<u32>,
    workload: &'a Workload,
    signer: WorkloadSigner<'a>,
    clock: LoadClock,
    history: &'a mut History,
    records: Vec<StepRecord>,
    /// By step: unfinished dependencies.
    dependency_counts: Vec<u32>,
    /// Steps below this index have reached their `at_ms`.
    due_count: usize,
    finished_count: usize,
    ready: Vec<StepIndex>,
    /// Proofs wait here until their period ends, so that they share calls.
    waiting_proofs: BTreeMap<ProofGroup, Vec<StepIndex>>,
    blocks: BTreeSet<BlockRecord>,
    block_reader: BlockReader,
    /// The part of `Workload::nonce_reads` that is not due yet.
    nonce_reads: &'a [StepIndex],
    /// The ready proofs so far that follow no write.
    separate_proof_count: u64,
    /// Holds at most one entry for each step.
    sender: UnboundedSender<Completion>,
    receiver: UnboundedReceiver<Completion>,
}

impl<'a> Scheduler<'a> {
    pub fn new(
        client: &'a Client,
        cold_clients: ColdClientSettings,
        workload: &'a Workload,
        signer: WorkloadSigner<'a>,
        clock: LoadClock,
        history: &'a mut History,
    ) -> Self {
        let (sender, receiver) = unbounded_channel();
        let create_record = |step: &crate::workload::Step| StepRecord {
            start_ms: step.at_ms,
            ..StepRecord::default()
        };
        history.writes.reserve(workload.steps.len());
        Self {
            client,
            cold_clients,
            next_cold_job_us: 0,
            renewal_end_ms: None,
            workload,
            signer,
            clock,
            history,
            records: workload.steps.iter().map(create_record).collect(),
            dependency_counts: workload.count_dependencies(),
            due_count: 0,
            finished_count: 0,
            ready: Vec::new(),
            waiting_proofs: BTreeMap::new(),
            blocks: BTreeSet::new(),
            block_reader: BlockReader::new(client.clone(), clock),
            nonce_reads: &workload.nonce_reads,
            separate_proof_count: 0,
            sender,
            receiver,
        }
    }

    /// Runs every step, adds what was sent and received to the history, and returns the records.
    pub async fn run_steps(mut self, options: SendOptions) -> (Vec<StepRecord>, Vec<BlockRead>) {
        let batch_interval = options.batch_interval;
        self.renewal_end_ms = options.renews_expired.then_some(self.workload.duration_ms);
        let mut ticks = tokio::time::interval_at(self.clock.get_instant(0), batch_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut completions = Vec::new();
        while self.finished_count < self.records.len() {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    while let Ok(completion) = self.receiver.try_recv() {
                        self.handle_completion(completion);
                    }
                    let now_ms = self.clock.get_elapsed_ms();
                    self.queue_due_steps(now_ms);
                    self.send_ready_steps(now_ms, options.cold_rate);
                    self.send_waiting_proofs(now_ms, batch_interval);
                }
                _ = self.receiver.recv_many(&mut completions, usize::MAX) => {
                    completions.drain(..).for_each(|completion| self.handle_completion(completion));
                }
            }
            self.block_reader.send_queued_reads();
        }
        let (block_reads, block_proofs) = self.block_reader.finish_reads().await;
        self.history.block_proofs.extend(block_proofs);
        self.history.blocks.extend(self.blocks);
        (self.records, block_reads)
    }

    fn queue_due_steps(&mut self, now_ms: u32) {
        let steps = &self.workload.steps;
        while (steps.get(self.due_count)).is_some_and(|step| step.at_ms <= now_ms) {
            if self.dependency_counts[self.due_count] == 0 {
                self.queue_step(self.due_count as StepIndex, now_ms);
            }
            self.due_count += 1;
        }
        let due_count =
            (self.nonce_reads).partition_point(|index| (*index as usize) < self.due_count);
        for index in self.nonce_reads.split_off(..due_count).unwrap_or_default() {
            let step = &steps[*index as usize];
            let read = BlockRead::new(BlockReadKind::ByNonce, step.at_ms);
            (self.block_reader).queue_read(read, step.receipt, None);
        }
    }

    /// The backlog of a renewing load has no bound, so it is not drained.
    fn is_blocked(&self, index: StepIndex, now_ms: u32) -> bool {
        self.records[index as usize].is_blocked
            || self.renewal_end_ms.is_some_and(|end_ms| now_ms > end_ms)
    }

    /// Makes the step at `index` ready for the next tick, and queues its block proof if it has one.
    fn queue_step(&mut self, index: StepIndex, now_ms: u32) {
        self.ready.push(index);
        let (step, record) = (
            self.workload.steps[index as usize],
            self.records[index as usize],
        );
        let (read, min_height) = match (step.action, record.write_start_ms) {
            (Action::Write(_) | Action::Duplicate(_), _) => return,
            (Action::Prove { .. }, Some(start_ms)) => (
                BlockRead::new(BlockReadKind::AfterWrite, start_ms),
                Some(record.height),
            ),
            (Action::Prove { .. }, None) => {
                self.separate_proof_count += 1;
                if self.separate_proof_count % PROOFS_PER_NONCE_READ != 1 {
                    return;
                }
                (
                    BlockRead::new(BlockReadKind::ByNonce, record.start_ms),
                    None,
                )
            }
        };
        match self.is_blocked(index, now_ms) {
            true => self.block_reader.record_blocked_read(read),
            false => (self.block_reader).queue_read(read, step.receipt, min_height),
        }
    }

    fn send_ready_steps(&mut self, now_ms: u32, cold_rate: u32) {
        let operator_count = self.client.get_operator_count();
        let mut batches = vec![Vec::new(); operator_count];
        while let Some(index) = self.ready.pop() {
            let step = &self.workload.steps[index as usize];
            let operator = step.operator as usize % operator_count;
            self.records[index as usize].sent_ms = now_ms;
            if self.is_blocked(index, now_ms) {
                self.finish_step(index, now_ms, StepResult::Blocked);
            } else if let Action::Prove { sweep_start } = step.action {
                let period = self.records[sweep_start.unwrap_or(index) as usize].period;
                let group = ProofGroup {
                    period,
                    is_exact: sweep_start.is_some_and(|start| start != index),
                    operator,
                };
                self.waiting_proofs.entry(group).or_default().push(index);
            } else if !self.try_start_cold_job(index, cold_rate) {
                batches[operator].push(index);
            }
        }
        for (operator, indexes) in batches.into_iter().enumerate() {
            if !indexes.is_empty() {
                self.send_writes(operator, indexes, now_ms);
            }
        }
    }

    /// Runs the step at `index` as a cold job if one is due, and the step is a valid transfer on which
    /// no other depends.
    fn try_start_cold_job(&mut self, index: StepIndex, rate: u32) -> bool {
        let (step, record) = (
            self.workload.steps[index as usize],
            &mut self.records[index as usize],
        );
        let Action::Write(Write {
            signer,
            change: Change::Transfer(to),
            expected: Expectation::Outcome(Outcome::Committed),
            ..
        }) = step.action
        else {
            return false;
        };
        let at_us = u64::from(step.at_ms) * 1_000;
        if rate == 0
            || at_us < self.next_cold_job_us
            || record.is_renewed
            || self.signer.has_duplicate(index)
            || !self.workload.get_dependents(index).is_empty()
        {
            return false;
        }
        // Jobs that are over a second late are skipped.
        self.next_cold_job_us = self.next_cold_job_us.max(at_us.saturating_sub(1_000_000))
            + 1_000_000 / u64::from(rate);
        let (clients, clock, sender) = (self.cold_clients.clone(), self.clock, self.sender.clone());
        let sent_ms = clock.get_unix_ms(record.sent_ms);
        tokio::spawn(async move {
            let job = clients.run_job(signer, step.receipt, to).await;
            let job = job.expect("the driver's own client has the same registry file");
            let acknowledgment = job.acknowledgment.as_ref().ok();
            let min_height =
                acknowledgment.map(|acknowledgment| acknowledgment.block.record.height);
            let proof = Answer::ColdProof(job.proof.and_then(|proof| {
                BlockProofRecord::iterate_records(&proof.ok()?, min_height, sent_ms).next()
            }));
            let write = job.request.map_or(Answer::Unsigned, |request| {
                Answer::from_submission(&request, &job.acknowledgment)
            });
            let finished_ms = clock.get_elapsed_ms();
            for answer in [proof, write] {
                let _ = sender.send(Completion {
                    index,
                    finished_ms,
                    answer,
                });
            }
        });
        true
    }

    fn send_writes(&mut self, operator: usize, indexes: Vec<StepIndex>, now_ms: u32) {
        let unix_ms = self.clock.get_unix_ms(now_ms);
        let requests: Vec<_> = (indexes.iter())
            .filter_map(|index| self.workload.find_write(*index))
            .map(|(original, _)| self.signer.take_request(original, unix_ms))
            .collect();
        let (client, clock, sender) = (
            self.client.with_first_operator(operator),
            self.clock,
            self.sender.clone(),
        );
        tokio::spawn(async move {
            let report_result = |offset: usize, result: SubmitResult| {
                let answer = Answer::from_submission(&requests[offset], &result);
                let (index, finished_ms) = (indexes[offset], clock.get_elapsed_ms());
                // The receiver is gone only if the load was cancelled.
                let _ = sender.send(Completion {
                    index,
                    finished_ms,
                    answer,
                });
            };
            client.stream_batch(&requests, report_result).await;
        });
    }

    fn send_waiting_proofs(&mut self, now_ms: u32, batch_interval: Duration) {
        let unix_ms = self.clock.get_unix_ms(now_ms);
        let next_tick_ms = unix_ms + batch_interval.as_millis() as u64;
        while let Some(entry) = self.waiting_proofs.first_entry()
            && entry.key().period.get_end_ms() <= next_tick_ms
        {
            let (group, indexes) = entry.remove_entry();
            let target = if group.is_exact {
                ProofTarget::Period(group.period)
            } else if group.period.get_end_ms() + MAX_TARGET_AGE_MS < unix_ms {
                ProofTarget::Latest
            } else {
                ProofTarget::NotBefore(group.period)
            };
            for page in indexes.chunks(MAX_PROOF_RECEIPTS) {
                self.send_proofs(group.operator, page.to_vec(), target);
            }
        }
    }

    fn send_proofs(&self, operator: usize, indexes: Vec<StepIndex>, target: ProofTarget) {
        let get_receipt = |index: &StepIndex| self.workload.steps[*index as usize].receipt;
        let ids: Vec<ReceiptId> = indexes.iter().map(get_receipt).collect();
        let client = self.client.with_first_operator(operator);
        let (clock, sender) = (self.clock, self.sender.clone());
        tokio::spawn(async move {
            let proofs = client.fetch_proofs(&ids, target).await.unwrap_or_default();
            let finished_ms = clock.get_elapsed_ms();
            for (offset, index) in indexes.into_iter().enumerate() {
                let answer = Answer::Proof(proofs.get(offset).map(ProofRecord::from));
                let _ = sender.send(Completion {
                    index,
                    finished_ms,
                    answer,
                });
            }
        });
    }

    fn handle_completion(&mut self, completion: Completion) {
        let Completion {
            index,
            finished_ms,
            answer,
        } = completion;
        let record = &mut self.records[index as usize];
        let result = match answer {
            Answer::Proof(None) | Answer::Unsigned => StepResult::Unknown,
            Answer::ColdProof(proof) => {
                let result = proof.map_or(StepResult::Unknown, |_| StepResult::Proved);
                record.cold_proof = Some((result, finished_ms));
                return self.history.block_proofs.extend(proof);
            }
            Answer::Proof(Some(proof)) => {
                record.period = proof.period;
                self.history.proofs.push(proof);
                StepResult::Proved
            }
            Answer::Write {
                request_id,
                expires_at_ms,
                result,
                block,
            } => {
                if let Some(block) = block {
                    record.period = Period::from_timestamp(block.record.timestamp_ms);
                    record.height = block.record.height;
                    if self.blocks.insert((&block).into()) {
                        self.block_reader.record_block(block.record);
                    }
                }
                let (_, write) = self
                    .workload
                    .find_write(index)
                    .expect("the step is a write");
                self.history.writes.push(WriteRecord {
                    request_id,
                    signer: write.signer,
                    receipt: self.workload.steps[index as usize].receipt,
                    version: write.version,
                    change: write.change,
                    has_valid_signature: write.expected != Expectation::InvalidSignature,
                    expires_at_ms,
                    sent_ms: self.clock.get_unix_ms(record.sent_ms),
                    finished_ms: self.clock.get_unix_ms(finished_ms),
                    execution: result.get_execution(),
                });
                if result == StepResult::Unknown
                    && self
                        .renewal_end_ms
                        .is_some_and(|end_ms| finished_ms < end_ms)
                {
                    record.is_renewed = true;
                    return self.ready.push(index);
                }
                result
            }
        };
        self.finish_step(index, finished_ms, result);
    }

    fn finish_step(&mut self, index: StepIndex, finished_ms: u32, result: StepResult) {
        self.finished_count += 1;
        let record = &mut self.records[index as usize];
        (record.finished_ms, record.result) = (finished_ms, result);
        let earlier = *record;
        let is_write = self.workload.find_write(index).is_some();
        for dependency in self.workload.get_dependents(index) {
            let later_index = dependency.later as usize;
            let later = &mut self.records[later_index];
            later.period = later.period.max(earlier.period);
            later.height = later.height.max(earlier.height);
            later.is_blocked |= result.is_miss();
            if dependency.is_explicit {
                later.start_ms = later.start_ms.max(finished_ms);
                // A sweep audits writes of any age, so it says nothing about submit-to-proof.
                let action = self.workload.steps[later_index].action;
                let is_measured = is_write && action == Action::Prove { sweep_start: None };
                later.write_start_ms = later
                    .write_start_ms
                    .max(is_measured.then_some(earlier.start_ms));
            }
            self.dependency_counts[later_index] -= 1;
            if self.dependency_counts[later_index] == 0 && later_index < self.due_count {
                self.queue_step(dependency.later, finished_ms);
            }
        }
    }
}

impl StepResult {
    /// Returns whether the step has no final outcome.
    pub fn is_miss(self) -> bool {
        matches!(self, Self::Blocked | Self::Unknown)
    }

    pub fn get_execution(self) -> Option<Execution> {
        match self {
            Self::Executed(execution) => Some(execution),
            _ => None,
        }
    }
}

fn summarize_result(result: &SubmitResult) -> (StepResult, Option<BlockDigest>) {
    match result {
        Ok(acknowledgment) => {
            let execution = Execution {
                height: acknowledgment.block.record.height,
                index: acknowledgment.index,
                outcome: acknowledgment.result.outcome,
            };
            (StepResult::Executed(execution), Some(acknowledgment.block))
        }
        Err(SubmitError::Refused(_)) => (StepResult::Refused, None),
        Err(_) => (StepResult::Unknown, None),
    }
}
