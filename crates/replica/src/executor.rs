//! Runs the ledger in jobs: replays the local log, then executes committed blocks.

#[cfg(test)]
mod tests;

use std::{collections::VecDeque, sync::Arc};

use vidalia_consensus::LaneOutcome;
use vidalia_ledger::{Ledger, LedgerReader, LedgerResult};
use vidalia_storage::{LogReader, StorageResult, ignore_corruption, ignore_unreadable};
use vidalia_types::{
    Block, BlockHash, ExecutionRecord, Height, Job, OperatorId, ParsedBatch, Period, Queue,
    QuorumCertificate, RegistryId, SealedPeriods,
};

use crate::{admission::Admission, block_reads::BlockReads};

/// Most blocks in one job, so that results reach the signer promptly.
const MAX_BLOCKS_PER_JOB: usize = 4;
const MAX_REPLAYED_BLOCKS_PER_JOB: usize = 32;

/// A committed block with all of its batches.
pub(crate) struct CompleteBlock {
    pub block: Arc<Block>,
    pub hash: BlockHash,
    pub batches: Vec<Arc<ParsedBatch>>,
}

pub(crate) enum Event {
    /// The replay has ended these periods and created their view.
    Sealed(SealedPeriods),
    /// The view of periods that `try_start_job` has reported exists.
    ViewCreated(SealedPeriods),
    Executed(Box<ExecutionRecord>),
    /// The lane and the outcome of each batch that has been executed after the replay.
    BatchesExecuted(Vec<(OperatorId, LaneOutcome)>),
    /// The block at this height ends the epoch although no switch is ready, so no honest quorum
    /// has certified it. It is not executed.
    InvalidFinalBlock(Height),
    /// The last readable block of the log, at this height, is not the one that its stored
    /// certificate commits. It is not executed.
    MismatchedLastBlock(Height),
    /// The last readable block of the log, at this height, has no certificate that checks its hash.
    UncertifiedLastBlock(Height),
    /// The block of the log at this height is no child of the last executed one. It is not executed.
    UnlinkedBlock(Height),
    /// Reads of block proofs have their receipts.
    ReadsPinned,
    /// The log holds no further block.
    ReplayEnded,
}

/// The result of an execution job.
pub(crate) struct Execution {
    pub ledger: Box<Ledger>,
    pub events: Vec<Event>,
}

pub(crate) struct Executor {
    /// Absent while a job owns it.
    ledger: Option<Box<Ledger>>,
    /// Set until the replay has ended.
    replay: Option<(LogReader, RegistryId)>,
    queue: VecDeque<CompleteBlock>,
    /// Learns the outcomes of the requests in the own lane.
    admission: (Arc<Admission>, OperatorId),
    block_reads: Arc<BlockReads>,
    /// The period of the last block for which earlier periods have been sealed.
    open_period: Period,
    is_creating_view: bool,
}

impl Executor {
    pub fn new(
        ledger: Box<Ledger>,
        log: LogReader,
        registry_id: RegistryId,
        admission: (Arc<Admission>, OperatorId),
        block_reads: Arc<BlockReads>,
    ) -> Self {
        Self {
            ledger: Some(ledger),
            replay: Some((log, registry_id)),
            queue: VecDeque::new(),
            admission,
            block_reads,
            open_period: Period(0),
            is_creating_view: false,
        }
    }

    pub fn is_creating_view(&self) -> bool {
        self.is_creating_view
    }

    /// Continues the replay from `log`, and returns true, unless a block awaits execution.
    pub fn try_resume_replay(&mut self, log: LogReader, registry_id: RegistryId) -> bool {
        let is_idle = self.ledger.is_some() && self.queue.is_empty();
        if is_idle {
            self.replay = Some((log, registry_id));
        }
        is_idle
    }

    pub fn enqueue_block(&mut self, block: CompleteBlock) {
        self.queue.push_back(block);
    }

    /// Returns the next job unless one is running. `next_timestamp_ms` belongs to a committed
    /// block that follows the queued ones and still lacks batches; it suffices to seal a period.
    /// `handle_sealed` gets ended periods at once, so that their share does not wait for their view.
    pub fn try_start_job(
        &mut self,
        next_timestamp_ms: Option<u64>,
        handle_sealed: impl FnOnce(SealedPeriods),
    ) -> Option<Job<LedgerResult<Execution>>> {
        if let Some((log, registry_id)) = self.replay.clone() {
            let ledger = self.ledger.take()?;
            return Some(Job::new(Queue::Execute, "replay_blocks", move || {
                replay_blocks(ledger, &log, &registry_id)
            }));
        }
        let reads = self.block_reads.clone();
        // In a job of its own, pinning delays no share. A queued block's job pins by itself.
        if self.queue.is_empty() && reads.has_due_reads() {
            let ledger = self.ledger.take()?;
            return Some(Job::new(Queue::Execute, "pin_reads", move || {
                let has_pinned = reads.pin_due_reads(&ledger.get_reader());
                let events = Vec::from_iter(has_pinned.then_some(Event::ReadsPinned));
                Ok(Execution { ledger, events })
            }));
        }
        let timestamp_ms = self
            .queue
            .front()
            .map(|next| next.block.timestamp_ms)
            .or(next_timestamp_ms)?;
        let period = Period::from_timestamp(timestamp_ms);
        let mut ledger = self
            .ledger
            .take_if(|_| period != self.open_period || !self.queue.is_empty())?;
        if period != self.open_period {
            (self.open_period, self.is_creating_view) = (period, true);
            if let Some(sealed) = ledger.find_ended_periods(timestamp_ms) {
                handle_sealed(sealed);
            }
            return Some(Job::new(Queue::Execute, "seal_periods", move || {
                let events = ledger
                    .seal_periods(timestamp_ms)
                    .map(Event::ViewCreated)
                    .into_iter()
                    .collect();
                Ok(Execution { ledger, events })
            }));
        }
        let count = self
            .queue
            .iter()
            .take(MAX_BLOCKS_PER_JOB)
            .take_while(|next| Period::from_timestamp(next.block.timestamp_ms) == period)
            .count();
        let blocks: Vec<_> = self.queue.drain(..count).collect();
        let (admission, own_lane) = self.admission.clone();
        Some(Job::new(Queue::Execute, "execute_blocks", move || {
            let mut events = execute_blocks(&mut ledger, &blocks, &reads)?;
            let (reader, mut lane_outcomes) = (ledger.get_reader(), Vec::new());
            for (block, event) in blocks.iter().zip(&events) {
                if let Event::Executed(record) = event {
                    let timestamp_ms = record.digest.record.timestamp_ms;
                    admission.record_outcomes(
                        own_lane,
                        timestamp_ms,
                        &block.batches,
                        &record.outcomes,
                        |id| reader.has_committed(id),
                    );
                    lane_outcomes.extend(iterate_lane_outcomes(block, record, &reader));
                }
            }
            events.insert(0, Event::BatchesExecuted(lane_outcomes));
            Ok(Execution { ledger, events })
        }))
    }

    /// Takes back the ledger from a job, and returns it with the job's events.
    pub fn finish_job(&mut self, Execution { ledger, events }: Execution) -> (&Ledger, Vec<Event>) {
        self.replay
            .take_if(|_| matches!(events.last(), Some(Event::ReplayEnded)));
        self.is_creating_view = false;
        (self.ledger.insert(ledger), events)
    }
}

fn iterate_lane_outcomes(
    block: &CompleteBlock,
    record: &ExecutionRecord,
    reader: &LedgerReader,
) -> impl Iterator<Item = (OperatorId, LaneOutcome)> {
    let mut outcomes = &record.outcomes[..];
    block.batches.iter().map(move |batch| {
        let batch_outcomes = outcomes.split_off(..batch.get_request_count());
        let batch_outcomes = batch_outcomes.expect("each request has an entry");
        let outcome = LaneOutcome::from_batch(batch, batch_outcomes, |id| reader.has_committed(id));
        (batch.get_batch().header.lane, outcome)
    })
}

/// Returns the event of each of `blocks`, and then `ReadsPinned` if reads were due before one.
fn execute_blocks(
    ledger: &mut Ledger,
    blocks: &[CompleteBlock],
    reads: &BlockReads,
) -> LedgerResult<Vec<Event>> {
    let (reader, mut has_pinned, mut events) = (ledger.get_reader(), false, Vec::new());
    for block in blocks {
        has_pinned |= reads.pin_due_reads(&reader);
        events.push(execute_block(ledger, block)?);
        reads.record_block();
    }
    events.extend(has_pinned.then_some(Event::ReadsPinned));
    Ok(events)
}

fn execute_block(ledger: &mut Ledger, block: &CompleteBlock) -> LedgerResult<Event> {
    if block.block.is_final && !ledger.get_governance().is_switch_ready() {
        return Ok(Event::InvalidFinalBlock(block.block.height));
    }
    Ok(Event::Executed(Box::new(ledger.execute_block(
        &block.block,
        block.hash,
        &block.batches,
    )?)))
}

/// Executes blocks from `log` without checking signatures. A missing or unreadable block ends the
/// replay, and catch-up fetches the rest. Consensus continues from the hash of the last block and
/// would report a wrong one as a fork, so that hash must match the block's stored certificate.
fn replay_blocks(
    mut ledger: Box<Ledger>,
    log: &LogReader,
    registry_id: &RegistryId,
) -> LedgerResult<Execution> {
    let read_block = |height| {
        ignore_unreadable(read_complete_block(log, registry_id, height)).map(Option::flatten)
    };
    let mut events = Vec::new();
    for _ in 0..MAX_REPLAYED_BLOCKS_PER_JOB {
        let height = ledger.get_summary().height.get_next();
        let Some((block, certificate)) = read_block(height)? else {
            events.push(Event::ReplayEnded);
            break;
        };
        if height > Height(1)
            && block.block.parent.data.block_hash != ledger.get_position().block_hash
        {
            events.push(Event::UnlinkedBlock(height));
            break;
        }
        if certificate.is_none_or(|certificate| certificate.data.parent_hash != block.hash)
            && read_block(height.get_next())?.is_none()
        {
            if certificate.is_some() {
                events.push(Event::MismatchedLastBlock(height));
                break;
            }
            events.push(Event::UncertifiedLastBlock(height));
        }
        events.extend(
            ledger
                .seal_periods(block.block.timestamp_ms)
                .map(Event::Sealed),
        );
        events.push(execute_block(&mut ledger, &block)?);
        // The guard sees each restart in the position after a job.
        if block.block.round.is_restart()
            || matches!(events.last(), Some(Event::InvalidFinalBlock(_)))
        {
            break;
        }
    }
    Ok(Execution { ledger, events })
}

pub(crate) fn read_complete_block(
    log: &LogReader,
    registry_id: &RegistryId,
    height: Height,
) -> StorageResult<Option<(CompleteBlock, Option<QuorumCertificate>)>> {
    let block = ignore_corruption(log.read_block(height))?.flatten();
    let batches = ignore_corruption(log.read_batches(height))?.flatten();
    Ok(block
        .zip(batches)
        .and_then(|((block, certificate), batches)| {
            let batches = batches
                .into_iter()
                .map(|batch| ParsedBatch::parse(registry_id, batch).ok().map(Arc::new))
                .collect::<Option<_>>()?;
            let block = CompleteBlock {
                hash: block.compute_hash(registry_id),
                block: Arc::new(block),
                batches,
            };
            Some((block, certificate))
        }))
}
