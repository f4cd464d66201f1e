//! What the last commits of a tree have overwritten.

use std::collections::VecDeque;

use vidalia_types::TreeHead;

use crate::levels::SavedNodes;

/// Each list is in ascending order of the index.
pub(super) struct Commit<U> {
    pub previous_head: TreeHead,
    pub records: Vec<(u32, U)>,
    /// From the base level upward.
    pub nodes: Vec<SavedNodes>,
}

pub(super) struct RecentCommits<U> {
    /// Oldest first.
    pub commits: VecDeque<Commit<U>>,
    pub max_count: usize,
}

impl<U> RecentCommits<U> {
    pub fn new() -> Self {
        Self {
            commits: VecDeque::new(),
            max_count: 0,
        }
    }

    /// Call it when the tree stops storing any node or record.
    pub fn clear(&mut self) {
        self.commits.clear();
    }
}
