//! Which records the log holds, according to its segment names and to what reads have found.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use vidalia_types::Height;

use super::index::{Index, SealedName, Table};
use crate::File;

/// The segments that readers see.
pub(super) struct Catalog {
    pub(super) sealed: BTreeSet<SealedName>,
    /// Sealed segments that are missing, or whose index is corrupt or that of another segment.
    pub(super) corrupt: BTreeSet<SealedName>,
    /// Records within the range of another segment, of which a read found no intact copy.
    pub(super) lost: BTreeSet<(Table, u64)>,
    /// The number of times that checkpoints were found to be lost.
    pub(super) checkpoint_loss_count: u64,
    pub(super) active_file: Arc<dyn File>,
    pub(super) active_index: Index,
    pub(super) last_height: Height,
    /// At most `last_height`.
    pub(super) executed_height: Height,
    pub(super) diverged: Vec<Range<Height>>,
}

impl Catalog {
    pub(super) fn new(sealed: BTreeSet<SealedName>, active_file: Arc<dyn File>) -> Self {
        Self {
            sealed,
            corrupt: BTreeSet::new(),
            lost: BTreeSet::new(),
            checkpoint_loss_count: 0,
            active_file,
            active_index: Index::default(),
            last_height: Height(0),
            executed_height: Height(0),
            diverged: Vec::new(),
        }
    }

    pub(super) fn get_active_name(&self) -> SealedName {
        self.active_index.build_name(u64::MAX)
    }

    /// Records that segment `name` is corrupt. Returns false if it has been pruned instead.
    pub(super) fn mark_corrupt(&mut self, name: SealedName) -> bool {
        let is_listed = self.sealed.contains(&name);
        if is_listed && self.corrupt.insert(name) {
            tracing::warn!("log segment {name} is corrupt or missing");
            self.checkpoint_loss_count += 1;
        }
        is_listed
    }

    pub(super) fn mark_lost(&mut self, table: Table, key: u64) {
        if self.lost.insert((table, key)) {
            tracing::warn!(?table, key, "a record of the log is corrupt or missing");
            self.checkpoint_loss_count += u64::from(table == Table::Checkpoints);
        }
    }

    /// Records that the frames of `index` have just been written.
    pub(super) fn mark_stored(&mut self, index: &Index) {
        (self.lost).retain(|(table, key)| index.find_span(*table, *key).is_none());
    }

    /// Returns the ascending, maximal ranges of heights that lack a block or an execution record.
    pub(super) fn list_gaps(&self) -> Vec<Range<u64>> {
        let active_name = self.get_active_name();
        let names = || self.sealed.difference(&self.corrupt).chain([&active_name]);
        let list_executions = |is_backfilled: bool| {
            let names = names().filter(move |name| name.is_backfilled() == is_backfilled);
            names.map(|name| name.get_range(Table::Executions))
        };
        let committed = 1..self.last_height.get_next().0;
        let executed = 1..self.executed_height.get_next().0;
        let commits = names().map(|name| name.get_range(Table::Commits));
        let mut missing = subtract_ranges(committed.clone(), commits);

        let mut not_appended = subtract_ranges(executed.clone(), list_executions(false));
        not_appended.extend((self.diverged.iter()).map(|heights| heights.start.0..heights.end.0));
        let appended = subtract_ranges(executed.clone(), not_appended);
        missing.extend(subtract_ranges(
            executed,
            list_executions(true).chain(appended),
        ));

        let lost = self.lost.range(..(Table::Checkpoints, 0));
        missing.extend(lost.map(|(_, height)| *height..height + 1));
        subtract_ranges(committed.clone(), subtract_ranges(committed, missing))
    }
}

/// Returns the ascending, maximal parts of `whole` that none of `ranges` covers.
fn subtract_ranges(
    whole: Range<u64>,
    ranges: impl IntoIterator<Item = Range<u64>>,
) -> Vec<Range<u64>> {
    let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
    ranges.sort_unstable_by_key(|range| range.start);
    let (mut parts, mut start) = (Vec::new(), whole.start);
    for range in ranges {
        parts.push(start..range.start.min(whole.end));
        start = start.max(range.end);
    }
    parts.push(start..whole.end);
    parts.retain(|part| !part.is_empty());
    parts
}
