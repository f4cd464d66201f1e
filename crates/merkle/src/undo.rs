//! Previous values of changed records, from which views reconstruct past states.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, Weak},
};

use crate::TreeView;

/// Commits after a view's creation at which the runs of the previous generation are merged. The
/// delay keeps the merge out of the interval in which the view's checkpoint is signed.
const MERGE_DELAY_COMMITS: usize = 6;

/// What a view keeps of an overwritten record `R`: at least the fields that can change.
pub trait UndoValue<R>: Copy + Sync {
    fn from_record(previous: &R) -> Self;

    /// Returns the overwritten record, given any `later` record at the same index.
    fn restore_record(self, later: &R) -> R;
}

impl<R: Copy + Sync> UndoValue<R> for R {
    fn from_record(previous: &R) -> Self {
        *previous
    }

    fn restore_record(self, _: &R) -> R {
        self
    }
}

/// Indexes and previous values, sorted by index, without duplicates.
type Run<R> = Vec<(u32, R)>;

/// The changes between the creation of `view` and of the next view.
struct Generation<R> {
    view: Weak<TreeView>,
    /// One run for each commit, oldest first; merged after the generation ends.
    runs: Vec<Run<R>>,
}

/// Every change since the oldest view that is still referenced.
pub(crate) struct UndoLog<R> {
    generations: VecDeque<Generation<R>>,
}

/// Returns the entry of the earliest of `runs` for each index.
fn merge_runs<R: Copy>(runs: &[Run<R>]) -> Run<R> {
    let mut entries: Vec<_> = runs.iter().flatten().collect();
    // The stable sort detects the sorted runs and merges them.
    entries.sort_by_key(|(index, _)| *index);
    entries.dedup_by_key(|(index, _)| *index);
    entries.iter().map(|entry| **entry).collect()
}

impl<R: Copy> UndoLog<R> {
    pub(crate) fn new() -> Self {
        Self {
            generations: VecDeque::new(),
        }
    }

    pub(crate) fn add_run(&mut self, run: Run<R>) {
        if let Some(generation) = self.generations.back_mut().filter(|_| !run.is_empty()) {
            generation.runs.push(run);
            if generation.runs.len() == MERGE_DELAY_COMMITS {
                self.compact_generations();
            }
        }
    }

    /// Frees the generations that no view needs, and merges the runs of the last ended one.
    fn compact_generations(&mut self) {
        let is_unused = |oldest: &mut Generation<R>| oldest.view.strong_count() == 0;
        while self.generations.pop_front_if(is_unused).is_some() {}
        let ended = self.generations.iter_mut().nth_back(1);
        if let Some(ended) = ended.filter(|ended| ended.runs.len() > 1) {
            ended.runs = vec![merge_runs(&ended.runs)];
        }
    }

    /// Returns the newest view if it has `size` leaves and nothing has been overwritten since.
    /// Otherwise starts the generation of the view from `build_view`.
    pub(crate) fn create_view(
        &mut self,
        size: usize,
        build_view: impl FnOnce() -> TreeView,
    ) -> Arc<TreeView> {
        let unchanged = (self.generations.back())
            .filter(|generation| generation.runs.is_empty())
            .and_then(|generation| generation.view.upgrade());
        (unchanged.filter(|view| view.size == size)).unwrap_or_else(|| {
            let view = Arc::new(build_view());
            // This merges only if the newest generation had fewer than `MERGE_DELAY_COMMITS` commits.
            self.compact_generations();
            self.generations.push_back(Generation {
                view: Arc::downgrade(&view),
                runs: Vec::new(),
            });
            view
        })
    }

    /// Returns the number of previous values that `view` needs.
    pub(crate) fn count_changes(&self, view: &TreeView) -> usize {
        let is_older = |generation: &&Generation<R>| !std::ptr::eq(generation.view.as_ptr(), view);
        let generations = self.generations.iter().skip_while(is_older);
        generations
            .flat_map(|generation| &generation.runs)
            .map(Vec::len)
            .sum()
    }

    /// Returns the indexes in `range` that have changed since a referenced view or are its last.
    /// The last one of `range` is needed only in the first case.
    pub(crate) fn list_needed_indexes(&self, range: Range<usize>) -> Vec<usize> {
        let views = Vec::from_iter(
            (self.generations.iter()).filter_map(|generation| generation.view.upgrade()),
        );
        let sizes = (views.iter().map(|view| view.size))
            .filter(|size| range.start < *size && *size < range.end);
        let mut indexes = Vec::from_iter(sizes.map(|size| size - 1));
        if let Some(oldest) = views.first() {
            self.visit_changes(oldest, range, |index, _| indexes.push(index));
        }
        indexes
    }

    /// Calls `restore` for each change in `range` since `view`, newest first. The last call for an
    /// index has its value in `view`.
    pub(crate) fn visit_changes(
        &self,
        view: &TreeView,
        range: Range<usize>,
        mut restore: impl FnMut(usize, R),
    ) {
        for generation in self.generations.iter().rev() {
            for run in generation.runs.iter().rev() {
                let start = run.partition_point(|(index, _)| (*index as usize) < range.start);
                (run[start..].iter())
                    .take_while(|(index, _)| (*index as usize) < range.end)
                    .for_each(|(index, record)| restore(*index as usize, *record));
            }
            if std::ptr::eq(generation.view.as_ptr(), view) {
                return;
            }
        }
        panic!("the view belongs to another tree");
    }
}
