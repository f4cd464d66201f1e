//! The blocks tree at past heights, from the frontiers in the log's execution records.

use std::collections::BTreeMap;

use vidalia_history::{hash_record, parse_frontier, read_frontier};
use vidalia_merkle::Frontier;
use vidalia_storage::{LogReader, Record, StorageResult, ignore_unreadable};
use vidalia_types::{
    ExecutionRecord, FRONTIER_INTERVAL, Hash, Height, ResultDetails, TreeHead, is_frontier_height,
};

/// Size of the execution records that one call of `add_missing_frontiers` reads.
const MIGRATION_STEP_BYTES: usize = 32 << 20;
/// Most entries of `UnconfirmedLeaves`; the lowest heights are dropped.
const MAX_UNCONFIRMED_LEAVES: usize = 1_024;

/// The leaves and frontiers of pages that nothing has proved. They complete the local records below
/// a higher page whose holder has damage too. A frontier from them must pass `TrustedHead`.
#[derive(Clone, Default)]
pub(super) struct UnconfirmedLeaves(BTreeMap<Height, (Hash, Option<Frontier>)>);

fn build_leaf(execution: &ExecutionRecord) -> (Hash, Option<Frontier>) {
    (hash_record(execution), parse_frontier(execution))
}

impl UnconfirmedLeaves {
    pub(super) fn add_records(&mut self, records: &[Record]) {
        for record in records {
            if let Record::Executed(execution) = record {
                (self.0).insert(execution.digest.record.height, build_leaf(execution));
            }
        }
        while self.0.len() > MAX_UNCONFIRMED_LEAVES {
            self.0.pop_first();
        }
    }

    /// Returns the blocks tree before `height` according to `log` and these leaves.
    pub(super) fn compute_frontier(&self, log: &LogReader, height: Height) -> Option<Frontier> {
        let mut leaves = Vec::new();
        for earlier in (1..height.0)
            .rev()
            .take(FRONTIER_INTERVAL as usize)
            .map(Height)
        {
            let (leaf, frontier) = match log.read_execution(earlier) {
                Ok(Some(execution)) => build_leaf(&execution),
                _ => self.0.get(&earlier)?.clone(),
            };
            leaves.push(leaf);
            if let Some(mut frontier) = frontier {
                leaves.iter().rev().for_each(|leaf| frontier.push(*leaf));
                return Some(frontier);
            }
        }
        None
    }
}

/// A trusted head of the blocks tree, and its leaves from some height on.
#[derive(Clone)]
pub(super) struct TrustedHead {
    pub(super) head: TreeHead,
    /// By descending height.
    last_leaves: Vec<Hash>,
}

impl TrustedHead {
    pub(super) fn new(head: TreeHead) -> Self {
        Self {
            head,
            last_leaves: Vec::new(),
        }
    }

    /// Returns the head that proves the records below the trusted `execution`. `later` is the one
    /// that proves `execution` itself.
    pub(super) fn extend_down(later: Option<Self>, execution: &ExecutionRecord) -> Option<Self> {
        if let Some(frontier) = parse_frontier(execution) {
            return Some(Self::new(frontier.compute_head()));
        }
        let mut head = later.filter(|head| head.last_leaves.len() < FRONTIER_INTERVAL as usize)?;
        head.last_leaves.push(hash_record(execution));
        Some(head)
    }

    /// Returns whether `frontier` is that of all leaves before `last_leaves`.
    pub(super) fn verify_frontier(&self, mut frontier: Frontier) -> bool {
        self.last_leaves
            .iter()
            .rev()
            .for_each(|leaf| frontier.push(*leaf));
        frontier.compute_head() == self.head
    }
}

pub(super) fn read_intact_execution(
    log: &LogReader,
    height: Height,
) -> StorageResult<Option<ExecutionRecord>> {
    Ok(ignore_unreadable(log.read_execution(height))?.flatten())
}

/// Returns the blocks tree before `height`, if `log` has the records from the previous frontier on.
pub(super) fn compute_frontier(log: &LogReader, height: Height) -> StorageResult<Option<Frontier>> {
    Ok(ignore_unreadable(read_frontier(log, height))?.flatten())
}

fn has_format_1(execution: &ExecutionRecord) -> bool {
    matches!(execution.details, ResultDetails::FirstIds { .. })
}

/// Like `read_intact_execution`, but fails if the archive is unavailable.
fn read_available_execution(
    log: &LogReader,
    height: Height,
) -> StorageResult<Option<ExecutionRecord>> {
    match log.read_execution(height) {
        Err(error) if error.is_corruption() => Ok(None),
        result => result,
    }
}

/// Gives the lowest records of log format 1 that lack a frontier a copy with one. Returns false if
/// none is left that consecutive records connect to height 1. Fails while the archive is unavailable.
pub(super) fn add_missing_frontiers(log: &LogReader) -> StorageResult<bool> {
    let get_height = |index: u64| Height(index * FRONTIER_INTERVAL + 1);
    // The records that earlier calls have copied are the lowest ones.
    let (mut low, mut high) = (0, log.get_executed_height().0.div_ceil(FRONTIER_INTERVAL));
    while low < high {
        let middle = low.midpoint(high);
        match read_available_execution(log, get_height(middle))? {
            Some(execution) if has_format_1(&execution) && execution.frontier.is_some() => {
                low = middle + 1
            }
            _ => high = middle,
        }
    }
    let mut height = get_height(low.saturating_sub(1));
    let mut frontier = match read_frontier(log, height) {
        Ok(Some(frontier)) => frontier,
        Err(error) if !error.is_corruption() => return Err(error),
        _ => return Ok(false),
    };
    let (mut records, mut byte_count) = (Vec::new(), 0);
    while byte_count < MIGRATION_STEP_BYTES
        && let Some(mut execution) = read_available_execution(log, height)?.filter(has_format_1)
    {
        byte_count += borsh::object_length(&execution).unwrap_or(MIGRATION_STEP_BYTES);
        let leaf = hash_record(&execution);
        if is_frontier_height(height) && execution.frontier.is_none() {
            execution.frontier = Some(frontier.get_roots().to_vec());
            records.push(Record::Executed(execution));
        }
        frontier.push(leaf);
        height = height.get_next();
    }
    let Some(Record::Executed(last)) = records.last() else {
        return Ok(false);
    };
    log.get_maintenance().add_history(&records)?;
    // Another call would write the same segment if reads do not return it.
    Ok(read_available_execution(log, last.digest.record.height)?.as_ref() == Some(last))
}
