//! The keys that a set of segments holds, as a few ranges.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::index::{SealedName, Table};

pub(super) type Ranges = Vec<Range<u64>>;

/// Each list has ascending, maximal ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Coverage {
    pub(super) commits: Ranges,
    pub(super) appended_executions: Ranges,
    pub(super) backfilled_executions: Ranges,
    pub(super) checkpoints: Ranges,
    /// The highest segment number.
    pub(super) last_number: Option<u64>,
}

impl Coverage {
    /// A name bounds the periods of its segment, so `checkpoints` may include unsigned ones.
    pub(super) fn from_names<'a>(names: impl Iterator<Item = &'a SealedName> + Clone) -> Self {
        let merge_table = |table, is_included: fn(&SealedName) -> bool| {
            let included = names.clone().filter(|name| is_included(name));
            merge_ranges(included.map(|name| name.get_range(table)))
        };
        Self {
            commits: merge_table(Table::Commits, |_| true),
            appended_executions: merge_table(Table::Executions, |name| !name.is_backfilled()),
            backfilled_executions: merge_table(Table::Executions, SealedName::is_backfilled),
            checkpoints: merge_table(Table::Checkpoints, |_| true),
            last_number: names.clone().map(|name| name.number).max(),
        }
    }

    fn get_lists(&self, table: Table) -> [&[Range<u64>]; 2] {
        match table {
            Table::Commits => [&self.commits, &[]],
            Table::Executions => [&self.appended_executions, &self.backfilled_executions],
            Table::Checkpoints => [&self.checkpoints, &[]],
        }
    }

    pub(super) fn has_any_key(&self, table: Table, keys: &Range<u64>) -> bool {
        self.get_lists(table)
            .iter()
            .any(|ranges| has_overlap(ranges, keys))
    }

    /// Returns the highest key of `table`, or 0.
    pub(super) fn get_last_key(&self, table: Table) -> u64 {
        let ranges = self.get_lists(table).into_iter().flatten();
        ranges
            .map(|range| range.end.saturating_sub(1))
            .max()
            .unwrap_or(0)
    }
}

/// Returns whether one of the ascending `ranges` has one of `keys`.
pub(super) fn has_overlap(ranges: &[Range<u64>], keys: &Range<u64>) -> bool {
    let index = ranges.partition_point(|range| range.end <= keys.start);
    ranges
        .get(index)
        .is_some_and(|range| range.start < keys.end)
}

/// Returns the union of `ranges` as ascending, maximal ranges.
pub(super) fn merge_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> Ranges {
    let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, merged| {
        let is_connected = next.start <= merged.end;
        if is_connected {
            merged.end = merged.end.max(next.end);
        }
        is_connected
    });
    ranges.shrink_to_fit();
    ranges
}

/// Returns the ascending, maximal parts of `whole` that none of `ranges` covers.
pub(super) fn subtract_ranges(
    whole: Range<u64>,
    ranges: impl IntoIterator<Item = Range<u64>>,
) -> Ranges {
    let (mut parts, mut start) = (Vec::new(), whole.start);
    for range in merge_ranges(ranges) {
        parts.push(start..range.start.min(whole.end));
        start = start.max(range.end);
    }
    parts.push(start..whole.end);
    parts.retain(|part| !part.is_empty());
    parts
}
