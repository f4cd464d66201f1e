//! The height at which each receipt last changed, for the blocks of the last minute.

use std::collections::VecDeque;

use vidalia_types::{Block, Height, ReceiptId, signed_answer::MAX_VERSION_AGE_MS};

use crate::records::ReceiptTree;

/// At 30,000 changes a second, a lookup scans 15 KB, and the ends of all shards fit into the L2 cache.
const SHARD_COUNT: usize = 1_024;

/// The latest version of a receipt, which it has had since the block at `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionHeight {
    pub version: u32,
    pub height: Height,
    /// Whether that block made the change. Otherwise an earlier one may have.
    pub is_exact: bool,
}

#[derive(Default)]
pub(crate) struct RecentChanges {
    /// The heights and timestamps of consecutive blocks. All changes after the first are recorded.
    blocks: VecDeque<(Height, u64)>,
    /// The receipt ids and the low 32 bits of the heights, oldest first. A shard drops its outdated
    /// entries when it gets a new one.
    shards: Vec<VecDeque<(u32, u32)>>,
}

impl RecentChanges {
    /// Records the uncommitted changes of `receipts` as those of `block`.
    pub(crate) fn record_block(&mut self, block: &Block, receipts: &ReceiptTree) {
        if self.blocks.is_empty() {
            let parent = Height(block.height.0 - 1);
            self.blocks.push_back((parent, block.timestamp_ms));
            self.shards.resize(SHARD_COUNT, VecDeque::new());
        }
        self.blocks.push_back((block.height, block.timestamp_ms));
        // A restart can reset the time to an earlier one.
        while self.blocks[1].1.abs_diff(block.timestamp_ms) > MAX_VERSION_AGE_MS {
            self.blocks.pop_front();
        }
        let (height, block_count) = (block.height.0 as u32, self.blocks.len() as u32 - 1);
        for index in receipts.iterate_changes().map(|change| change.index) {
            let shard = &mut self.shards[index % SHARD_COUNT];
            let is_outdated = |entry: &mut (u32, u32)| height.wrapping_sub(entry.1) >= block_count;
            while shard.pop_front_if(is_outdated).is_some() {}
            shard.push_back((index as u32, height));
        }
    }

    /// Returns `height` and `is_exact` of a [`VersionHeight`], or `None` before the first block.
    pub(crate) fn find_height(&self, id: ReceiptId) -> Option<(Height, bool)> {
        let (first, last) = (self.blocks.front()?.0, self.blocks.back()?.0);
        let shard = &self.shards[id.0 as usize % SHARD_COUNT];
        let distance = (shard.iter().rfind(|entry| u64::from(entry.0) == id.0))
            .map(|entry| u64::from((last.0 as u32).wrapping_sub(entry.1)))
            .filter(|distance| *distance < last.0 - first.0);
        Some(distance.map_or((first, false), |distance| (Height(last.0 - distance), true)))
    }
}
