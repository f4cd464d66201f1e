//! Proofs in the states before the last few commits of a [`RecordTree`]. Unlike a view, such a state
//! needs no copy of the upper levels.

use vidalia_types::{Hash, TreeHead};

use super::RecordTree;
use crate::{Record, Subtree, undo::UndoValue};

fn find_entry<T: Copy>(entries: &[(u32, T)], index: usize) -> Option<T> {
    let position = entries.binary_search_by_key(&index, |entry| entry.0 as usize);
    Some(entries[position.ok()?].1)
}

impl<R: Record, U: UndoValue<R>> RecordTree<R, U> {
    /// Keeps the states before the last `max_count` commits from now on. Each commit then copies the
    /// nodes that it overwrites.
    pub fn keep_recent_states(&mut self, max_count: usize) {
        let recent = &mut self.recent_commits;
        recent.max_count = max_count;
        (recent.commits).drain(..recent.commits.len().saturating_sub(max_count));
    }

    /// Returns the position of the first commit after the state with `head`.
    fn find_recent_state(&self, head: TreeHead) -> Option<usize> {
        let commits = &self.recent_commits.commits;
        let heads = commits.iter().map(|commit| commit.previous_head);
        heads
            .chain([self.get_head()])
            .position(|other| other == head)
    }

    /// Returns whether `head` is that of the last commit or of a kept state.
    pub fn has_recent_state(&self, head: TreeHead) -> bool {
        self.find_recent_state(head).is_some()
    }

    /// Copies what the proof of record `index` under `head` needs: the lowest stored node above it, and
    /// that node's path. Returns `None` without such a recent state or record.
    pub fn pin_record(&self, head: TreeHead, index: usize) -> Option<(Subtree<R>, Vec<Hash>)> {
        self.assert_committed();
        let size = head.size as usize;
        let position = self.find_recent_state(head).filter(|_| index < size)?;
        let iterate_commits = || self.recent_commits.commits.range(position..);
        let get_node = |level: u32, index: usize| {
            let depth = (level - self.levels.get_base_level()) as usize;
            (iterate_commits().find_map(|commit| find_entry(&commit.nodes[depth], index)))
                .unwrap_or_else(|| Hash(self.levels.get_nodes(level)[index]))
        };
        let level = self.get_lowest_level(index);
        let path = (level..).take_while(|level| size > 1 << level);
        let path = path.filter_map(|level| {
            let sibling = (index >> level) ^ 1;
            (sibling << level < size).then(|| get_node(level, sibling))
        });
        let root = get_node(level, index >> level);
        let mut subtree = self.copy_subtree(index, vec![index], (level, root), size);
        for (index, record) in &mut subtree.records {
            let previous = iterate_commits().find_map(|commit| find_entry(&commit.records, *index));
            *record = previous.map_or(*record, |previous| previous.restore_record(record));
        }
        Some((subtree, path.collect()))
    }
}
