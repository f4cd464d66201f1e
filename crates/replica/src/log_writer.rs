//! Group commit: one write to the log at a time, and effects that wait for it to be durable.

use std::sync::Arc;

use vidalia_consensus::VotedBlock;
use vidalia_governance::Governance;
use vidalia_storage::{BlockLog, FileSystem, MAX_OWN_BATCHES, Record, Recovered, StorageResult};
use vidalia_types::{Job, OperatorId, ParsedBatch, Queue, RegistryId, SafetyState, SealedPeriods};

/// Creates the vote log of an operator that has never voted. An operator whose log is missing
/// assumes that it has forgotten votes, so this must run only together with creating its keys.
pub fn initialize_log(data: Arc<dyn FileSystem>, bulk: Arc<dyn FileSystem>) -> StorageResult<()> {
    let (mut log, _) = BlockLog::open(data, bulk, RegistryId::default())?;
    log.append(&[Record::Safety(SafetyState::default())], true)
}

/// What happens once all earlier records are durable.
pub(crate) enum Effect {
    Send {
        to: OperatorId,
        message: Box<vidalia_consensus::Message>,
        queued_ms: u64,
    },
    SendBatch(Arc<ParsedBatch>),
    SignPeriods(SealedPeriods),
    /// The ceremony may erase the secrets of epochs before this state's.
    ApplyGovernance(Arc<Governance>),
}

pub(crate) struct LogWriter {
    /// Absent while a job owns it.
    log: Option<Box<BlockLog>>,
    records: Vec<Record>,
    should_sync: bool,
    waiting_effects: Vec<Effect>,
    running_effects: Vec<Effect>,
    /// The argument of `BlockLog::set_segment_blocks`, if segments are pruned or archived.
    pub segment_blocks: Option<u64>,
    /// The last appended safety state.
    pub safety: SafetyState,
    /// The latest appended batches of the own lane, which outlast a rebuild of the state.
    pub own_batches: Vec<Arc<ParsedBatch>>,
    /// The uncommitted blocks for which a vote was appended. `safety` may be locked on one.
    pub voted: Vec<VotedBlock>,
}

impl LogWriter {
    /// A missing safety state in `recovered` means that the log was lost.
    pub fn new(log: BlockLog, recovered: &Recovered) -> Self {
        Self {
            log: Some(Box::new(log)),
            records: Vec::new(),
            should_sync: false,
            waiting_effects: Vec::new(),
            running_effects: Vec::new(),
            segment_blocks: None,
            own_batches: recovered.own_batches.clone(),
            voted: recovered.voted.clone(),
            safety: recovered.safety.unwrap_or(SafetyState {
                is_vote_log_incomplete: true,
                ..SafetyState::default()
            }),
        }
    }

    pub fn append_record(&mut self, record: Record) {
        if let Record::Safety(safety) = &record {
            (self.safety, self.should_sync) = (*safety, true);
        } else if let Record::Voted { block, batches } = &record {
            self.voted.push((block.clone(), batches.clone()));
        } else if let Record::Committed { block, .. } = &record {
            self.voted.retain(|(voted, _)| voted.height > block.height);
        } else if let Record::Batches {
            batches,
            is_own: true,
        } = &record
        {
            self.own_batches.extend_from_slice(batches);
            self.own_batches
                .drain(..self.own_batches.len().saturating_sub(MAX_OWN_BATCHES));
        }
        self.records.push(record);
    }

    pub fn defer_effect(&mut self, effect: Effect) {
        self.should_sync = true;
        self.waiting_effects.push(effect);
    }

    pub fn is_idle(&self) -> bool {
        self.log.is_some() && self.records.is_empty() && !self.should_sync
    }

    /// Returns the records that wait for the running write.
    pub fn get_waiting_record_count(&self) -> usize {
        self.records.len()
    }

    /// Returns the next write unless one is running or there is nothing to write.
    pub fn try_start_write(&mut self) -> Option<Job<StorageResult<Box<BlockLog>>>> {
        let mut log = self
            .log
            .take_if(|_| self.should_sync || !self.records.is_empty())?;
        log.set_segment_blocks(self.segment_blocks.unwrap_or(u64::MAX));
        let (records, should_sync) = (
            std::mem::take(&mut self.records),
            std::mem::take(&mut self.should_sync),
        );
        self.running_effects = std::mem::take(&mut self.waiting_effects);
        let name = if should_sync {
            "sync_log"
        } else {
            "append_log"
        };
        Some(Job::new(Queue::Log, name, move || {
            log.append(&records, should_sync).map(|()| log)
        }))
    }

    /// Takes back `log` from a successful write, and returns the effects that waited for it.
    pub fn finish_write(&mut self, log: Box<BlockLog>) -> Vec<Effect> {
        self.log = Some(log);
        std::mem::take(&mut self.running_effects)
    }
}
