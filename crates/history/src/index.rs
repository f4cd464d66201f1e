//! Construction and maintenance of the index: a log-structured merge of sorted runs.
//!
//! Lookups use only the pending entries and the runs that lead up to them without a gap, so the
//! absence of an id means its absence from those blocks. A corrupt run or a gap in the log ends
//! that range. It then grows downward, as far as the log has blocks, until it joins the older runs.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, sync::Arc};

use parking_lot::Mutex;
use vidalia_storage::{FileSystem, LogReader, StorageError, StorageResult, ignore_unreadable};
use vidalia_types::{BlockDigest, Height};

use crate::{
    HistoryError, HistoryResult,
    block::ExecutedBlock,
    entry::{Entry, Key},
    merge::{Merge, PROGRESS_SUFFIX, list_merge_files, remove_merge_files, select_sources},
    run::{INDEX_PREFIX, Run, RunDescriptor, RunName, RunWriter},
};

/// Most blocks that one lookup returns.
pub(crate) const MAX_HEIGHTS: usize = 1_024;
/// Most blocks, about an hour's, that a restart indexes again.
const MAX_PENDING_BLOCKS: u64 = 36_000;
/// Most blocks that are indexed while the lock is held.
const BLOCKS_PER_STEP: usize = 64;
/// One maintenance merges this many times the entries of a new run, by default 16 MiB. It exceeds
/// the number of levels, so merges keep up.
const MERGE_RATE_FACTOR: usize = 8;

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

#[derive(Default)]
struct IndexState {
    /// Disjoint, in order of height.
    runs: Vec<Arc<Run>>,
    /// The entries of the heights `pending_first..end`.
    pending: Vec<Entry>,
    pending_first: Height,
    end: Height,
    /// The digest of the last of those heights.
    pending_digest: Option<BlockDigest>,
    /// Lower heights were dropped for the size limit, or are below a block that cannot be indexed.
    min_height: Height,
    /// `LogReader::get_diverged_end` when the indexed blocks were last known to be valid.
    diverged_end: Height,
    /// The runs that could not yet be compared with the log. They are not merged.
    unverified_runs: Vec<Arc<Run>>,
    /// Whether lookups wait, because no maintenance has tried to compare `unverified_runs`.
    is_verification_due: bool,
}

/// The heights that a lookup has covered.
pub(crate) struct Searched {
    pub(crate) heights: Range<Height>,
    /// Whether the log has lower heights that are still to be indexed.
    pub(crate) is_growing: bool,
}

impl Searched {
    /// Returns the error for a query that needs `height`, which is below `heights`.
    pub(crate) fn build_missing_error(&self, height: Height) -> HistoryError {
        match self.is_growing {
            true => HistoryError::Behind(Height(self.heights.start.0 - 1)),
            false => HistoryError::Pruned(height),
        }
    }
}

/// Finds the blocks that name a receipt, an account or a request.
pub struct HistoryIndex {
    pub(crate) log: LogReader,
    directory: Arc<dyn FileSystem>,
    settings: IndexSettings,
    /// By the level of their sources. Only the maintenance locks them.
    merges: Mutex<BTreeMap<u8, Merge>>,
    state: Mutex<IndexState>,
}

/// Returns the lowest height that `log` has not pruned. A later one may await its repair.
fn find_lowest_height(log: &LogReader) -> Height {
    let pruned = (log.list_gaps().into_iter()).find(|gap| gap.start == Height(1));
    pruned.map_or(Height(1), |gap| gap.end)
}

/// Returns whether `run` was built from the blocks that `log` has, or `None` while the record of its
/// last height is corrupt or unavailable. It may wait for the archive.
fn compare_run(run: &Run, log: &LogReader) -> StorageResult<Option<bool>> {
    let execution = ignore_unreadable(log.read_execution(run.name.get_last_height()))?;
    Ok(execution.map(|execution| {
        execution.is_some_and(|execution| execution.digest.state_root == run.descriptor.state_root)
    }))
}

fn push_entries(block: &ExecutedBlock, offset: u64, entries: &mut Vec<Entry>) {
    block.visit_requests(|request| {
        entries.push(Key::from_request(&request.compute_id()).to_entry(offset));
        for change in request.changes {
            let receipts = change.receipt.iter().chain(&change.parts).copied();
            let keys = (receipts.map(Key::from_receipt)).chain(Key::iterate_filter_keys(change));
            entries.extend(keys.map(|key| key.to_entry(offset)));
        }
    });
}

/// Returns the merges of `runs` whose progress is among `file_names`, and removes the other files.
fn resume_merges(
    directory: &Arc<dyn FileSystem>,
    file_names: Vec<String>,
    runs: &[Arc<Run>],
) -> StorageResult<BTreeMap<u8, Merge>> {
    let mut merges = BTreeMap::new();
    for file_name in file_names
        .iter()
        .filter(|name| name.ends_with(PROGRESS_SUFFIX))
    {
        match Merge::load_progress(directory.clone(), file_name, runs) {
            Ok(Some(merge)) => {
                _ = merges.insert(merge.writer.run.name.level.saturating_sub(1), merge)
            }
            Err(error @ StorageError::Io { .. }) => return Err(error),
            _ => {}
        }
    }
    let used_names = Vec::from_iter(
        merges
            .values()
            .flat_map(|merge| list_merge_files(merge.writer.run.name)),
    );
    (file_names.iter().filter(|name| !used_names.contains(name)))
        .try_for_each(|name| directory.remove_file(name))?;
    if !file_names.is_empty() {
        directory.sync_directory()?;
    }
    Ok(merges)
}

impl IndexState {
    /// Returns the first height of the range that lookups use.
    fn get_first_height(&self) -> Height {
        (self.runs.iter().rev()).fold(self.pending_first, |first, run| {
            if run.name.end == first {
                run.name.first
            } else {
                first
            }
        })
    }

    fn get_byte_count(&self) -> u64 {
        self.runs.iter().map(|run| run.get_byte_count()).sum()
    }

    /// Returns false if `run` is not of `log`. It never reads the archive, and leaves such a run
    /// to `HistoryIndex::verify_runs`.
    fn check_run(&mut self, run: &Arc<Run>, log: &LogReader) -> StorageResult<bool> {
        if !log.is_height_archived(run.name.get_last_height())
            && let Some(is_equal) = compare_run(run, log)?
        {
            return Ok(is_equal);
        }
        self.unverified_runs.push(run.clone());
        self.is_verification_due = true;
        Ok(true)
    }

    fn restart_pending(&mut self, first: Height) {
        self.pending.clear();
        (self.pending_first, self.end, self.pending_digest) = (first, first, None);
    }
}

impl HistoryIndex {
    /// Opens the runs and the unfinished merges in `directory`, and removes every other index file.
    pub fn open(
        log: LogReader,
        directory: Arc<dyn FileSystem>,
        settings: IndexSettings,
    ) -> StorageResult<Self> {
        let mut file_names = directory.list_files_with_prefix(INDEX_PREFIX)?;
        // A merged run precedes its sources, which an interrupted merge may have left.
        file_names
            .sort_by_key(|name| RunName::parse(name).map(|name| (name.first, Reverse(name.end))));
        let mut state = IndexState {
            diverged_end: log.get_diverged_end(),
            ..IndexState::default()
        };
        let mut other_names = Vec::new();
        for file_name in file_names {
            let name = RunName::parse(&file_name).filter(|name| {
                state
                    .runs
                    .last()
                    .is_none_or(|last| last.name.end <= name.first)
            });
            let open_run = |name| Run::open(&*directory, name).map(Arc::new);
            match name.map(|name| open_run(name).map_err(StorageError::into_recoverable)) {
                Some(Ok(run)) if state.check_run(&run, &log)? => state.runs.push(run),
                Some(Err(error @ StorageError::Unavailable { .. })) => return Err(error),
                _ => other_names.push(file_name),
            }
        }
        let merges = resume_merges(&directory, other_names, &state.runs)?;
        state.restart_pending(
            state
                .runs
                .last()
                .map_or_else(|| log.get_first_height(), |run| run.name.end),
        );
        Ok(Self {
            log,
            directory,
            settings,
            merges: Mutex::new(merges),
            state: Mutex::new(state),
        })
    }

    /// Returns the heights that the index covers.
    pub fn get_indexed_range(&self) -> Range<Height> {
        let state = self.state.lock();
        state.get_first_height()..state.end
    }

    /// Returns the first `MAX_HEIGHTS` heights of `keys` from `first` on, and the heights that both
    /// the index and the log cover. They include every block that was executed before the call.
    pub(crate) fn find_heights(
        &self,
        keys: &[Key],
        first: Height,
    ) -> HistoryResult<(Vec<Height>, Searched)> {
        let mut state = self.state.lock();
        if state.is_verification_due || !self.add_blocks(&mut state)? {
            return Err(HistoryError::Behind(state.end));
        }
        let searched = Searched {
            heights: state.get_first_height().max(find_lowest_height(&self.log))..state.end,
            is_growing: self.find_unindexed_heights(&state).is_some(),
        };
        let first = first.max(searched.heights.start);
        let mut heights = Vec::new();
        let mut sorted_keys = keys.to_vec();
        sorted_keys.sort_unstable_by_key(|key| key.to_entry(0));
        // One pass serves all keys, because it holds the lock.
        for entry in &state.pending {
            let count = sorted_keys.partition_point(|key| key.to_entry(0) <= *entry);
            let offset = sorted_keys[..count]
                .last()
                .and_then(|key| key.match_entry(*entry));
            heights.extend(offset.map(|offset| Height(state.pending_first.0 + offset)));
        }
        let runs = state.runs.clone();
        drop(state);
        heights.retain(|height| *height >= first);
        for key in keys {
            let mut stored_heights = Vec::new();
            for run in &runs {
                run.find_heights(*key, first, MAX_HEIGHTS, &mut stored_heights)?;
            }
            heights.extend(stored_heights);
        }
        heights.sort_unstable();
        heights.dedup();
        heights.truncate(MAX_HEIGHTS);
        Ok((heights, searched))
    }

    /// Does a bounded amount of indexing, merging and removal, and returns whether no block is
    /// left to index now. Merges continue in later calls. Only one thread may call it.
    pub fn run_maintenance(&self) -> HistoryResult<bool> {
        let mut state = self.state.lock();
        self.remove_invalid_runs(&mut state)?;
        drop(state);
        self.verify_runs()?;
        let mut state = self.state.lock();
        let is_current = match self.add_blocks(&mut state) {
            Ok(is_current) => is_current,
            Err(error @ HistoryError::Storage(_)) => return Err(error),
            Err(_) => {
                self.flush_pending(&mut state)?;
                state.restart_pending(self.log.get_executed_height().get_next());
                false
            }
        };
        let (pending_count, flush_count) = (state.pending.len(), self.settings.flush_entry_count);
        if pending_count >= flush_count || state.end.0 - state.pending_first.0 >= MAX_PENDING_BLOCKS
        {
            self.flush_pending(&mut state)?;
        }
        self.remove_oldest_runs(&mut state)?;
        let unindexed = self.find_unindexed_heights(&state);
        drop(state);
        let has_extended = unindexed.map_or(Ok(false), |heights| self.extend_downward(heights))?;
        let result = self.advance_merges(MERGE_RATE_FACTOR * pending_count.max(flush_count));
        if self.state.lock().runs.iter().any(|run| run.is_corrupt()) {
            return Ok(false);
        }
        result?;
        Ok(is_current && !has_extended)
    }

    /// Adds up to `BLOCKS_PER_STEP` blocks, and returns whether no executed block is left.
    fn add_blocks(&self, state: &mut IndexState) -> HistoryResult<bool> {
        if state.diverged_end != self.log.get_diverged_end() {
            return Ok(false);
        }
        for _ in 0..BLOCKS_PER_STEP {
            if state.end > self.log.get_executed_height() {
                return Ok(true);
            }
            // Queries add blocks between two flushes, so the bound is a multiple.
            let offset = state.end.0 - state.pending_first.0;
            if state.pending.len() >= 4 * self.settings.flush_entry_count
                || offset >= 4 * MAX_PENDING_BLOCKS
            {
                break;
            }
            let block = ExecutedBlock::read(&self.log, state.end)?;
            push_entries(&block, offset, &mut state.pending);
            (state.end, state.pending_digest) =
                (state.end.get_next(), Some(block.execution.digest));
        }
        Ok(false)
    }

    /// Returns the heights directly below the indexed ones that the log has and the index needs.
    fn find_unindexed_heights(&self, state: &IndexState) -> Option<Range<Height>> {
        let end = state.get_first_height();
        let older_run = state.runs.iter().rfind(|run| run.name.end < end);
        // An index that its size limit has cut off has more than half of that size.
        if older_run.is_none() && state.get_byte_count() >= self.settings.max_bytes / 2 {
            return None;
        }
        let gap = (self.log.list_gaps().into_iter()).rfind(|gap| gap.start < end);
        let start = older_run
            .map(|run| run.name.end)
            .max(gap.map(|gap| gap.end));
        Some(start.unwrap_or(Height(1)).max(state.min_height)..end)
            .filter(|heights| !heights.is_empty())
    }

    /// Writes the highest of `heights` as one run. Returns false if not even one could be read.
    fn extend_downward(&self, heights: Range<Height>) -> HistoryResult<bool> {
        let lowest = heights
            .start
            .0
            .max(heights.end.0.saturating_sub(MAX_PENDING_BLOCKS));
        let (mut first, mut entries, mut last_digest) = (heights.end.0, Vec::new(), None);
        while first > lowest && entries.len() < self.settings.flush_entry_count {
            match ExecutedBlock::read(&self.log, Height(first - 1)) {
                Ok(block) => {
                    first -= 1;
                    last_digest.get_or_insert(block.execution.digest);
                    push_entries(&block, first - lowest, &mut entries);
                }
                Err(error @ HistoryError::Storage(_)) => return Err(error),
                Err(HistoryError::Ambiguous(_)) => {
                    self.state.lock().min_height = Height(first);
                    break;
                }
                Err(_) => break,
            }
        }
        let Some(digest) = last_digest else {
            return Ok(false);
        };
        entries
            .iter_mut()
            .for_each(|entry| *entry -= first - lowest);
        let run = self.write_run(Height(first)..heights.end, &digest, &mut entries)?;
        let runs = &mut self.state.lock().runs;
        runs.insert(
            runs.partition_point(|other| other.name.first.0 < first),
            run,
        );
        Ok(true)
    }

    fn write_run(
        &self,
        heights: Range<Height>,
        last_digest: &BlockDigest,
        entries: &mut Vec<Entry>,
    ) -> StorageResult<Arc<Run>> {
        entries.sort_unstable();
        entries.dedup();
        let name = RunName {
            first: heights.start,
            end: heights.end,
            level: 0,
        };
        let descriptor = RunDescriptor {
            registry_id: last_digest.registry_id,
            state_root: last_digest.state_root,
            entry_count: entries.len() as u64,
        };
        let mut writer = RunWriter::create(self.directory.clone(), name, descriptor)?;
        entries
            .iter()
            .try_for_each(|entry| writer.push_entry(*entry))?;
        writer.finish_run()
    }

    fn flush_pending(&self, state: &mut IndexState) -> StorageResult<()> {
        if let Some(digest) = &state.pending_digest {
            let run = self.write_run(state.pending_first..state.end, digest, &mut state.pending)?;
            state.runs.push(run);
            state.restart_pending(state.end);
        }
        Ok(())
    }

    /// Removes the runs that a read has found corrupt, and all that may hold void results.
    fn remove_invalid_runs(&self, state: &mut IndexState) -> StorageResult<()> {
        let diverged_end = self.log.get_diverged_end();
        let has_diverged = state.diverged_end != diverged_end;
        for index in (0..state.runs.len()).rev() {
            let run = state.runs[index].clone();
            if run.is_corrupt() || (has_diverged && !state.check_run(&run, &self.log)?) {
                self.directory
                    .remove_file(&state.runs.remove(index).name.to_string())?;
            }
        }
        if has_diverged {
            state.restart_pending(state.pending_first);
            state.diverged_end = diverged_end;
        }
        Ok(())
    }

    /// Compares the unverified runs with the log, and removes those of another chain.
    fn verify_runs(&self) -> StorageResult<()> {
        let runs = self.state.lock().unverified_runs.clone();
        for run in runs.into_iter().rev() {
            let is_equal = compare_run(&run, &self.log)?;
            let mut state = self.state.lock();
            // An abandoned chain differs in its newest run, so lookups need not await the others.
            state.is_verification_due &= is_equal == Some(false);
            let Some(is_equal) = is_equal else {
                continue;
            };
            let is_this_run = |other: &Arc<Run>| Arc::ptr_eq(other, &run);
            state.unverified_runs.retain(|other| !is_this_run(other));
            if !is_equal && let Some(index) = state.runs.iter().position(is_this_run) {
                state.runs.remove(index);
                self.directory.remove_file(&run.name.to_string())?;
            }
        }
        self.state.lock().is_verification_due = false;
        Ok(())
    }

    /// Removes the runs of pruned blocks, and the oldest ones beyond the size limit.
    fn remove_oldest_runs(&self, state: &mut IndexState) -> StorageResult<()> {
        // Damage from height 1 on looks like pruning until it is repaired.
        let lowest_height = match self.log.has_damage() {
            true => Height(1),
            false => find_lowest_height(&self.log),
        };
        while let Some(oldest) = state.runs.first()
            && let is_too_large = state.get_byte_count() > self.settings.max_bytes
            && (oldest.name.end <= lowest_height || is_too_large)
        {
            if is_too_large {
                state.min_height = state.min_height.max(oldest.name.end);
            }
            self.directory
                .remove_file(&state.runs.remove(0).name.to_string())?;
        }
        Ok(())
    }

    /// Merges up to `budget` entries, at the lowest levels first. Queries continue meanwhile.
    fn advance_merges(&self, mut budget: usize) -> StorageResult<()> {
        let (mut merges, mut runs, mut level) =
            (self.merges.lock(), self.state.lock().runs.clone(), 0);
        for (_, merge) in merges.extract_if(.., |_, merge| merge.find_sources(&runs).is_none()) {
            remove_merge_files(&*self.directory, merge.writer.run.name)?;
        }
        let unverified = self.state.lock().unverified_runs.clone();
        while budget > 0 && runs.iter().any(|run| run.name.level >= level) {
            let running = merges.remove(&level).map(Ok);
            let Some(merge) = running
                .or_else(|| self.start_merge(&merges, &runs, level).transpose())
                .transpose()?
            else {
                level += 1;
                continue;
            };
            let name = merge.writer.run.name;
            let result = if unverified.iter().any(|run| merge.has_source(run)) {
                Ok(Some(merge))
            } else {
                self.advance_merge(merge, &mut runs, &mut budget)
            };
            if let Ok(Some(merge)) = result {
                merges.insert(level, merge);
                level += 1;
            } else {
                result.and(remove_merge_files(&*self.directory, name))?;
            }
        }
        Ok(())
    }

    /// Returns `merge` if `budget` ends first. Otherwise its result replaces its sources in `runs`.
    fn advance_merge(
        &self,
        mut merge: Merge,
        runs: &mut Vec<Arc<Run>>,
        budget: &mut usize,
    ) -> StorageResult<Option<Merge>> {
        if !merge.write_entries(budget)? {
            return merge.store_progress(&*self.directory).map(|()| Some(merge));
        }
        if let Some(sources) = merge.find_sources(runs) {
            let removed = Vec::from_iter(runs.splice(sources, [merge.writer.finish_run()?]));
            self.state.lock().runs.clone_from(runs);
            (removed.iter())
                .try_for_each(|run| self.directory.remove_file(&run.name.to_string()))?;
        }
        Ok(None)
    }

    /// Starts a merge of `level`, if one is due and leaves at least half of the free disk space.
    fn start_merge(
        &self,
        merges: &BTreeMap<u8, Merge>,
        runs: &[Arc<Run>],
        level: u8,
    ) -> StorageResult<Option<Merge>> {
        let unverified = self.state.lock().unverified_runs.clone();
        let is_idle = |run: &&Arc<Run>| {
            !merges.values().any(|merge| merge.has_source(run))
                && !unverified.iter().any(|other| Arc::ptr_eq(other, run))
        };
        let runs = Vec::from_iter(runs.iter().filter(is_idle).cloned());
        let sizes = Vec::from_iter(runs.iter().map(|run| (run.name, run.get_byte_count())));
        let max_bytes = (self.settings.max_bytes / 4).min(self.directory.get_free_bytes()? / 2);
        let sources = select_sources(&sizes, level, max_bytes);
        (sources.map(|sources| Merge::start(self.directory.clone(), &runs[sources], level + 1)))
            .transpose()
    }
}
