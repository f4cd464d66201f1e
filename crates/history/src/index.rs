//! Construction and maintenance of the index: a log-structured merge of sorted runs.
//!
//! The runs and then the pending entries cover consecutive heights without a gap, so the absence
//! of an id from the index means its absence from those blocks.

use std::{cmp::Reverse, ops::Range, sync::Arc};

use parking_lot::Mutex;
use vidalia_storage::{FileSystem, LogReader, StorageError, StorageResult, ignore_corruption};
use vidalia_types::{Height, StateRoot, queries::ChangeKind};

use crate::{
    HistoryError, HistoryResult,
    block::ExecutedBlock,
    entry::{Entry, Key},
    run::{FILE_PREFIX, Run, RunName},
};

/// Number of runs of one level that are merged into one.
const MERGE_WIDTH: usize = 16;
/// With the default settings, a run of this level has 512 MiB.
const MAX_LEVEL: u8 = 2;
/// Most blocks, about an hour's, that a restart indexes again.
const MAX_PENDING_BLOCKS: u64 = 36_000;
/// Most blocks that are indexed while the lock is held.
const BLOCKS_PER_STEP: usize = 64;
/// Blocks, about a minute's, without progress after which a backfill is assumed to have ended.
const BACKFILL_TIMEOUT_BLOCKS: u64 = 600;

#[derive(Clone, Copy, Debug)]
pub struct IndexSettings {
    /// The oldest runs are removed when all runs exceed this size. A merge needs up to a quarter
    /// more.
    pub max_bytes: u64,
    /// Number of pending entries that are written as one run.
    pub flush_entry_count: usize,
}

impl IndexSettings {
    pub fn new(max_bytes: u64) -> Self {
        Self {
            max_bytes,
            flush_entry_count: 1 << 18,
        }
    }
}

pub(crate) struct IndexState {
    /// In order of height.
    pub(crate) runs: Vec<Run>,
    /// The entries of the heights `pending_first..end`, in order of height.
    pub(crate) pending: Vec<Entry>,
    pub(crate) pending_first: Height,
    pub(crate) end: Height,
    /// Set when a read finds a corrupt run.
    pub(crate) is_corrupt: bool,
    /// The state root after the last indexed block.
    state_root: StateRoot,
    /// Whether older blocks were dropped that a rebuild would drop again.
    is_cut_off: bool,
    /// `LogReader::get_diverged_end` when the indexed blocks were last known to be valid.
    diverged_end: Height,
    /// `LogReader::get_first_height`, and the executed height at which it got that value.
    log_first: (Height, Height),
}

/// Finds the blocks that name a receipt, an account or a request.
pub struct HistoryIndex {
    pub(crate) log: LogReader,
    directory: Arc<dyn FileSystem>,
    settings: IndexSettings,
    pub(crate) state: Mutex<IndexState>,
}

/// Returns the lowest height that `log` has not pruned. A later one may await its repair.
pub(crate) fn find_lowest_height(log: &LogReader) -> Height {
    let pruned = (log.list_gaps().into_iter()).find(|gap| gap.start == Height(1));
    pruned.map_or(Height(1), |gap| gap.end)
}

/// Returns the run `name`, if it is intact and was built from the blocks that `log` has.
fn open_run(
    log: &LogReader,
    directory: &dyn FileSystem,
    name: RunName,
) -> StorageResult<Option<Run>> {
    let last = ignore_corruption(log.read_execution(Height(name.end.0 - 1)))?.flatten();
    Ok(last.and_then(|execution| Run::open(directory, name, execution.digest.state_root).ok()))
}

impl IndexState {
    pub(crate) fn get_first_height(&self) -> Height {
        self.runs
            .first()
            .map_or(self.pending_first, |run| run.name.first)
    }

    fn get_byte_count(&self) -> u64 {
        self.runs.iter().map(|run| run.byte_count).sum()
    }

    fn add_block(&mut self, block: &ExecutedBlock) {
        let offset = self.end.0 - self.pending_first.0;
        block.visit_requests(|request| {
            self.pending
                .push(Key::from_request(&request.compute_id()).to_entry(offset));
            for change in request.changes {
                let receipts = change.receipt.iter().chain(&change.parts).copied();
                let keys = (receipts.map(Key::from_receipt))
                    .chain(change.iterate_accounts().map(Key::from_account))
                    .chain((change.kind == ChangeKind::Enforce).then_some(Key::ENFORCEMENT));
                self.pending.extend(keys.map(|key| key.to_entry(offset)));
            }
        });
        (self.end, self.state_root) = (self.end.get_next(), block.execution.digest.state_root);
    }
}

impl HistoryIndex {
    /// Opens the runs in `directory`, and removes every index file that does not continue them.
    pub fn open(
        log: LogReader,
        directory: Arc<dyn FileSystem>,
        settings: IndexSettings,
    ) -> StorageResult<Self> {
        let mut file_names = directory.list_files()?;
        file_names.retain(|name| name.starts_with(FILE_PREFIX));
        // A merged run precedes its sources, which an interrupted merge may have left.
        file_names
            .sort_by_key(|name| RunName::parse(name).map(|name| (name.first, Reverse(name.end))));
        let mut runs: Vec<Run> = Vec::new();
        for file_name in file_names {
            let name = RunName::parse(&file_name)
                .filter(|name| runs.last().is_none_or(|last| last.name.end == name.first));
            match name.map_or(Ok(None), |name| open_run(&log, &*directory, name))? {
                Some(run) => runs.push(run),
                None => directory.remove_file(&file_name)?,
            }
        }
        let end = runs
            .last()
            .map_or_else(|| log.get_first_height(), |run| run.name.end);
        let state = IndexState {
            runs,
            pending: Vec::new(),
            pending_first: end,
            end,
            is_corrupt: false,
            state_root: StateRoot::default(),
            is_cut_off: false,
            diverged_end: log.get_diverged_end(),
            log_first: Default::default(),
        };
        let index = Self {
            log,
            directory,
            settings,
            state: Mutex::new(state),
        };
        index.restart_outdated_index(&mut index.state.lock())?;
        Ok(index)
    }

    /// Returns the heights that the index covers.
    pub fn get_indexed_range(&self) -> Range<Height> {
        let state = self.state.lock();
        state.get_first_height()..state.end
    }

    /// Does a bounded amount of indexing, merging and removal, and returns whether the index has
    /// reached the last executed block. Only one thread may call it.
    pub fn run_maintenance(&self) -> HistoryResult<bool> {
        let mut state = self.state.lock();
        self.restart_outdated_index(&mut state)?;
        let is_current = match self.add_blocks(&mut state) {
            Ok(is_current) => is_current,
            Err(error @ (HistoryError::Storage(_) | HistoryError::Behind(_))) => return Err(error),
            Err(error) => {
                let first = self.log.get_first_height().max(state.end.get_next());
                self.restart_index(&mut state, first)?;
                state.is_cut_off = matches!(error, HistoryError::Ambiguous(_));
                false
            }
        };
        self.flush_pending(&mut state)?;
        let lowest_height = find_lowest_height(&self.log);
        while let Some(oldest) = state.runs.first()
            && let is_too_large = state.get_byte_count() > self.settings.max_bytes
            && (oldest.name.end <= lowest_height || is_too_large)
        {
            state.is_cut_off |= is_too_large;
            self.remove_runs([state.runs.remove(0)])?;
        }
        drop(state);
        while self
            .try_merge()
            .inspect_err(|error| self.record_error(error))?
        {}
        Ok(is_current)
    }

    /// Adds up to `BLOCKS_PER_STEP` blocks, and returns whether no executed block is left.
    pub(crate) fn add_blocks(&self, state: &mut IndexState) -> HistoryResult<bool> {
        if state.is_corrupt || state.diverged_end != self.log.get_diverged_end() {
            return Ok(false);
        }
        for _ in 0..BLOCKS_PER_STEP {
            if state.end > self.log.get_executed_height() {
                return Ok(true);
            }
            // Queries add blocks while a merge delays the flush, so the bound is a multiple.
            if state.pending.len() >= 4 * self.settings.flush_entry_count
                || state.end.0 - state.pending_first.0 >= 4 * MAX_PENDING_BLOCKS
            {
                break;
            }
            state.add_block(&ExecutedBlock::read(&self.log, state.end)?);
        }
        Ok(false)
    }

    /// Makes the next maintenance rebuild the index if `error`, of a run, is corruption.
    pub(crate) fn record_error(&self, error: &StorageError) {
        self.state.lock().is_corrupt |= error.is_corruption();
    }

    /// Starts again if the index is corrupt, may hold void results, or lacks blocks that the log has.
    fn restart_outdated_index(&self, state: &mut IndexState) -> StorageResult<()> {
        let log_first = self.log.get_first_height();
        let executed_height = self.log.get_executed_height();
        if state.log_first.0 != log_first {
            state.log_first = (log_first, executed_height);
        }
        let has_backfill_ended = log_first == Height(1)
            || executed_height.0 >= state.log_first.1.0 + BACKFILL_TIMEOUT_BLOCKS;
        // An index that its size limit cut off before the start has more than half of that size.
        let is_incomplete = has_backfill_ended
            && state.get_first_height() > log_first
            && !state.is_cut_off
            && state.get_byte_count() < self.settings.max_bytes / 2;
        if state.is_corrupt || is_incomplete || state.diverged_end != self.log.get_diverged_end() {
            self.restart_index(state, log_first)?;
        }
        Ok(())
    }

    fn restart_index(&self, state: &mut IndexState, first: Height) -> StorageResult<()> {
        state.pending.clear();
        (state.pending_first, state.end, state.is_corrupt) = (first, first, false);
        (state.is_cut_off, state.diverged_end) = (false, self.log.get_diverged_end());
        self.remove_runs(std::mem::take(&mut state.runs))
    }

    fn remove_runs(&self, runs: impl IntoIterator<Item = Run>) -> StorageResult<()> {
        runs.into_iter()
            .try_for_each(|run| self.directory.remove_file(&run.name.to_string()))
    }

    fn flush_pending(&self, state: &mut IndexState) -> StorageResult<()> {
        let name = RunName {
            first: state.pending_first,
            end: state.end,
            level: 0,
        };
        if state.pending.len() < self.settings.flush_entry_count
            && name.end.0 - name.first.0 < MAX_PENDING_BLOCKS
        {
            return Ok(());
        }
        // Sorting keeps the entries of each key in order of height, so a failed write is harmless.
        state.pending.sort_unstable();
        state.pending.dedup();
        let mut entries = state.pending.iter().copied();
        let run = Run::write(&*self.directory, name, state.state_root, || {
            Ok(entries.next())
        })?;
        state.runs.push(run);
        state.pending.clear();
        state.pending_first = name.end;
        Ok(())
    }

    /// Merges the newest runs if they have one level. Queries continue meanwhile.
    fn try_merge(&self) -> StorageResult<bool> {
        let Some(sources) = self.state.lock().runs.last_chunk::<MERGE_WIDTH>().cloned() else {
            return Ok(false);
        };
        let (oldest, newest) = (sources[0].name, sources[MERGE_WIDTH - 1].name);
        let name = RunName {
            first: oldest.first,
            end: newest.end,
            level: oldest.level.saturating_add(1),
        };
        if sources.iter().any(|run| run.name.level != oldest.level)
            || name.level > MAX_LEVEL
            || !name.is_valid()
            || sources.iter().map(|run| run.byte_count).sum::<u64>() > self.settings.max_bytes / 4
        {
            return Ok(false);
        }
        let merged = Run::merge(&*self.directory, name, &sources)?;
        let mut state = self.state.lock();
        let first_source = state.runs.len() - MERGE_WIDTH;
        state.runs.splice(first_source.., [merged]);
        drop(state);
        self.remove_runs(sources).map(|()| true)
    }
}
