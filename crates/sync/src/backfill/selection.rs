//! Chooses the gap of the next turn, and reads the stored records at both of its ends.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use vidalia_storage::{FileSystem, LogReader, StorageResult};
use vidalia_types::{Block, Height};

use super::{ancestry::StoredBlock, page::Anchor};

/// The part of a gap that a turn may fill.
pub(crate) struct Selection {
    /// The lowest height of the gap.
    pub(super) start: Height,
    /// The lowest height to fetch: above `start` while the block below the gap is unavailable.
    pub(super) lowest: Height,
    /// The stored block below the gap, which must be the parent of the one at `start`.
    pub(super) lower_block: Option<Block>,
    pub(super) anchor: Anchor,
}

impl Selection {
    /// Returns `None` if no block of `gap` can be verified now.
    fn read(
        log: &LogReader,
        bulk: &dyn FileSystem,
        gap: &Range<Height>,
    ) -> StorageResult<Option<Self>> {
        let (lowest, lower_block) = match StoredBlock::read(log, Height(gap.start.0 - 1))? {
            StoredBlock::Intact(block) => (gap.start, Some(*block)),
            StoredBlock::Missing => (gap.start, None),
            StoredBlock::Unavailable => (gap.start.get_next(), None),
        };
        let anchor = Anchor::read(log, bulk, gap.end)?.filter(|_| lowest < gap.end);
        Ok(anchor.map(|anchor| Self {
            start: gap.start,
            lowest,
            lower_block,
            anchor,
        }))
    }
}

/// Returns the gaps of `log`, and the one whose turn has been due for the longest time.
/// `turn_times_ms` has the time of the next turn by lowest height, or 0 before the first.
pub(super) fn find_due_gap(
    log: &LogReader,
    bulk: &dyn FileSystem,
    is_pruning: bool,
    turn_times_ms: &BTreeMap<Height, u64>,
    now_ms: u64,
) -> StorageResult<(Vec<Range<Height>>, Option<Selection>)> {
    let get_turn_ms = |gap: &Range<Height>| *turn_times_ms.get(&gap.start).unwrap_or(&0);
    log.get_maintenance().reload_manifests();
    for gap in log.list_gaps() {
        match get_turn_ms(&gap) {
            0 if log.has_damage() => log.widen_gap(gap.start)?,
            // No member may hold what a transient fault has made a gap.
            turn_ms if (1..=now_ms).contains(&turn_ms) => log.recheck_gap(gap)?,
            _ => {}
        }
    }
    let mut gaps = log.list_gaps();
    gaps.retain(|gap| !is_pruning || gap.start > Height(1));
    gaps.sort_by_key(|gap| (get_turn_ms(gap), Reverse(gap.start)));
    let mut due_gaps = gaps.iter().filter(|gap| get_turn_ms(gap) <= now_ms);
    let selected = due_gaps.find_map(|gap| Selection::read(log, bulk, gap).transpose());
    Ok((gaps, selected.transpose()?))
}
