//! Which runs to merge, and merges that advance in steps, because the largest take hours.
//! After each step, a progress file records where a restart continues.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{FileSystem, StorageResult, read_atomic_file, write_atomic_file};

use crate::{
    entry::{Entry, MAX_RUN_HEIGHTS},
    run::{LayerBuffer, Run, RunDescriptor, RunName, RunReader, RunWriter},
};

/// Number of runs of one level that are merged into one.
const MERGE_WIDTH: usize = 16;
pub(crate) const PROGRESS_SUFFIX: &str = ".progress";
const PROGRESS_VERSION: u32 = 1;

/// Returns the indexes of consecutive `runs`, given by name and size, that are due to become one
/// run of at most `max_bytes`. They are `MERGE_WIDTH` runs of `level`, or as many as the heights
/// of one run allow, and any of lower levels that a repair has left among them.
pub(crate) fn select_sources(
    runs: &[(RunName, u64)],
    level: u8,
    max_bytes: u64,
) -> Option<Range<usize>> {
    (0..runs.len()).find_map(|start| {
        let first = runs[start].0.first;
        let (mut end, mut level_count, mut total_bytes) = (first, 0, 0);
        for (index, (name, byte_count)) in runs.iter().enumerate().skip(start) {
            if name.first != end || name.level > level {
                return None;
            }
            if name.end.0 - first.0 > MAX_RUN_HEIGHTS {
                return (level_count > 1).then_some(start..index);
            }
            (end, total_bytes) = (name.end, total_bytes + byte_count);
            level_count += usize::from(name.level == level);
            if total_bytes > max_bytes || level_count == MERGE_WIDTH {
                return (total_bytes <= max_bytes).then_some(start..index + 1);
            }
        }
        None
    })
}

#[derive(BorshSerialize, BorshDeserialize)]
struct MergeProgress {
    merged: (RunName, RunDescriptor),
    /// Each with its number of merged entries.
    sources: Vec<(RunName, RunDescriptor, u64)>,
    buffers: Vec<LayerBuffer>,
}

pub(crate) struct Merge {
    pub(crate) writer: RunWriter,
    readers: Vec<RunReader>,
    /// The number of written entries of each reader.
    merged_counts: Vec<u64>,
    /// The next entry of each reader, with its index.
    heads: BinaryHeap<Reverse<(Entry, usize)>>,
}

/// Returns the next entry of `reader`, with its offset counted from the first height of `merged`.
fn read_shifted_entry(reader: &mut RunReader, merged: RunName) -> StorageResult<Option<Entry>> {
    let shift = reader.run.name.first.0 - merged.first.0;
    Ok(reader.read_entry()?.map(|entry| entry + shift))
}

/// Returns the names of the progress file and of the unfinished run `merged`.
pub(crate) fn list_merge_files(merged: RunName) -> [String; 2] {
    [
        format!("{merged}{PROGRESS_SUFFIX}"),
        merged.format_temporary_name(),
    ]
}

/// Durably removes `list_merge_files`, so that no later merge of that name finds their progress.
pub(crate) fn remove_merge_files(directory: &dyn FileSystem, merged: RunName) -> StorageResult<()> {
    (list_merge_files(merged).iter()).try_for_each(|name| directory.remove_file(name))?;
    directory.sync_directory()
}

impl Merge {
    /// Starts to write the consecutive `sources` as one run of `level`.
    pub(crate) fn start(
        directory: Arc<dyn FileSystem>,
        sources: &[Arc<Run>],
        level: u8,
    ) -> StorageResult<Self> {
        let newest = &sources[sources.len() - 1];
        let name = RunName {
            first: sources[0].name.first,
            end: newest.name.end,
            level,
        };
        let descriptor = RunDescriptor {
            entry_count: sources.iter().map(|run| run.descriptor.entry_count).sum(),
            ..newest.descriptor
        };
        let writer = RunWriter::create(directory, name, descriptor)?;
        Self::from_writer(writer, sources.iter().map(|run| (run.clone(), 0)).collect())
    }

    fn from_writer(writer: RunWriter, sources: Vec<(Arc<Run>, u64)>) -> StorageResult<Self> {
        let (mut readers, mut merged_counts, mut heads) =
            (Vec::new(), Vec::new(), BinaryHeap::new());
        for (index, (run, merged_count)) in sources.into_iter().enumerate() {
            let mut reader = RunReader::open_at(run, merged_count)?;
            let head = read_shifted_entry(&mut reader, writer.run.name)?;
            heads.extend(head.map(|entry| Reverse((entry, index))));
            readers.push(reader);
            merged_counts.push(merged_count);
        }
        Ok(Self {
            writer,
            readers,
            merged_counts,
            heads,
        })
    }

    /// Continues the merge of the progress file `file_name`, if `runs` has all of its sources.
    pub(crate) fn load_progress(
        directory: Arc<dyn FileSystem>,
        file_name: &str,
        runs: &[Arc<Run>],
    ) -> StorageResult<Option<Self>> {
        let progress = read_atomic_file::<MergeProgress>(&*directory, file_name, PROGRESS_VERSION)?;
        let find_source = |(name, descriptor, merged_count)| {
            let run = (runs.iter()).find(|run| (run.name, run.descriptor) == (name, descriptor))?;
            Some((run.clone(), merged_count))
        };
        if let Some(progress) = progress
            && let Some(sources) = progress.sources.into_iter().map(find_source).collect()
            && let Some(writer) =
                RunWriter::resume_run(directory, progress.merged, progress.buffers)?
        {
            return Self::from_writer(writer, sources).map(Some);
        }
        Ok(None)
    }

    pub(crate) fn store_progress(&mut self, directory: &dyn FileSystem) -> StorageResult<()> {
        let sources = (self.readers.iter().zip(&self.merged_counts))
            .map(|(reader, count)| (reader.run.name, reader.run.descriptor, *count));
        let progress = MergeProgress {
            merged: (self.writer.run.name, self.writer.run.descriptor),
            sources: sources.collect(),
            buffers: self.writer.save_buffers()?,
        };
        let [file_name, _] = list_merge_files(progress.merged.0);
        write_atomic_file(directory, &file_name, PROGRESS_VERSION, &progress)
    }

    pub(crate) fn has_source(&self, run: &Arc<Run>) -> bool {
        self.readers
            .iter()
            .any(|reader| Arc::ptr_eq(&reader.run, run))
    }

    /// Returns the indexes of the sources in `runs`, unless one has been removed.
    pub(crate) fn find_sources(&self, runs: &[Arc<Run>]) -> Option<Range<usize>> {
        let start = runs.iter().position(|run| self.has_source(run))?;
        let indexes = start..start + self.readers.len();
        (runs
            .get(indexes.clone())?
            .iter()
            .all(|run| self.has_source(run)))
        .then_some(indexes)
    }

    /// Writes up to `budget` entries and subtracts their number. Returns whether none is left.
    pub(crate) fn write_entries(&mut self, budget: &mut usize) -> StorageResult<bool> {
        while *budget > 0
            && let Some(mut head) = self.heads.peek_mut()
        {
            let Reverse((entry, index)) = *head;
            match read_shifted_entry(&mut self.readers[index], self.writer.run.name)? {
                Some(next) => *head = Reverse((next, index)),
                None => drop(PeekMut::pop(head)),
            }
            self.writer.push_entry(entry)?;
            self.merged_counts[index] += 1;
            *budget -= 1;
        }
        Ok(self.heads.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::Height;

    use super::*;

    const BLOCKS_PER_YEAR: u64 = 365 * 864_000;

    /// Returns the most runs that exist during a year, if each new one has `block_count` blocks.
    fn simulate_year(block_count: u64, level: u8) -> usize {
        let (mut runs, mut max_run_count) = (Vec::new(), 0);
        for first in (1..BLOCKS_PER_YEAR)
            .step_by(block_count as usize)
            .map(Height)
        {
            runs.push((
                RunName {
                    first,
                    end: Height(first.0 + block_count),
                    level,
                },
                0,
            ));
            max_run_count = runs.len().max(max_run_count);
            let mut level = level;
            while let Some(sources) = select_sources(&runs, level, u64::MAX) {
                level += 1;
                let name = RunName {
                    first: runs[sources.start].0.first,
                    end: runs[sources.end - 1].0.end,
                    level,
                };
                assert!(name.is_valid());
                runs.splice(sources, [(name, 0)]);
            }
        }
        max_run_count
    }

    #[test]
    fn keep_few_runs_through_idle_year_and_through_peak_year() {
        assert!(simulate_year(36_000, 0) < 70);
        // At 30,000 transfers a second, a run of level 2 has 5,600 blocks. Up to 30 are below it.
        // Levels 5 to 2: a run of level 5 has the heights of 11 of level 4.
        assert_eq!(simulate_year(5_600, 2), 19 + 10 + 15 + 16);
    }

    #[test]
    fn merge_neither_across_missing_heights_nor_beyond_size_limit() {
        let build_run = |first| {
            (
                RunName {
                    first: Height(first),
                    end: Height(first + 1),
                    level: 0,
                },
                10,
            )
        };
        let runs = Vec::from_iter((1..16).chain(17..33).map(build_run));
        assert_eq!(select_sources(&runs, 0, 160), Some(15..31));
        assert_eq!(select_sources(&runs, 0, 159), None);
    }
}
