//! The receipts that have changed since recent snapshots, which the next snapshots must write.

use std::{collections::VecDeque, sync::Arc};

use vidalia_types::{Height, StateRoot, StateSummary};

/// Most recorded changes: 128 MB, or two default snapshot intervals at 100,000 a second.
const MAX_CHANGE_COUNT: usize = 1 << 25;

#[derive(Default)]
pub(crate) struct ChangeLog {
    /// The earlier states of this ledger after which `blocks` has every change, oldest first.
    bases: Vec<(Height, StateRoot)>,
    /// The ids of the receipts that each block has overwritten.
    blocks: VecDeque<(Height, Arc<[u32]>)>,
    change_count: usize,
    /// The changes up to this height have been dropped.
    dropped_height: Height,
}

impl ChangeLog {
    pub(crate) fn record_block(&mut self, height: Height, ids: impl Iterator<Item = u32>) {
        let ids: Arc<[u32]> = ids.collect();
        if !ids.is_empty() {
            self.change_count += ids.len();
            self.blocks.push_back((height, ids));
        }
        while self.change_count > MAX_CHANGE_COUNT {
            self.drop_changes(self.blocks[0].0);
        }
    }

    fn drop_changes(&mut self, last_height: Height) {
        while let Some((_, ids)) = self.blocks.pop_front_if(|block| block.0 <= last_height) {
            self.change_count -= ids.len();
        }
        self.dropped_height = self.dropped_height.max(last_height);
        self.bases.retain(|base| base.0 >= self.dropped_height);
    }

    /// Records that a snapshot has `state`, which this ledger has had. Only the last two count.
    pub(crate) fn add_base(&mut self, state: &StateSummary) {
        let base = (state.height, state.compute_root());
        if state.height >= self.dropped_height && !self.bases.contains(&base) {
            self.bases.push(base);
        }
        if let [.., (height, _), _] = self.bases[..] {
            self.drop_changes(height);
        }
    }

    /// Returns the ids that were overwritten after `base` and up to `height`, if they are known.
    pub(crate) fn find_changes(
        &self,
        base: &StateSummary,
        height: Height,
    ) -> Option<Vec<Arc<[u32]>>> {
        let is_known =
            base.height <= height && self.bases.contains(&(base.height, base.compute_root()));
        let blocks =
            (self.blocks.iter()).filter(|block| base.height < block.0 && block.0 <= height);
        is_known.then(|| blocks.map(|block| block.1.clone()).collect())
    }
}
