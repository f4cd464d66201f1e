//! Which records the log holds, according to its segment names, its manifest files and what reads
//! have found.
//!
//! Segments are in groups of thousands: those in the archive or a shard by manifest file, and the
//! local ones, which are directly in the data or bulk directory, by height.
//! A search skips a group by its coverage, so it stays short with millions of segments.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use vidalia_types::Height;

use super::{
    coverage::{Coverage, Ranges, has_overlap, merge_ranges, subtract_ranges},
    index::{Index, SealedName, Table},
    manifest::{ManifestEntry, ManifestId, compute_coverage},
    record::Summary,
};
use crate::{File, archive::ObjectDigest};

/// The segments of a local group end within this many heights and periods, and have this many
/// consecutive numbers at most. Each is about eight hours at 30,000 transfers a second.
const GROUP_WIDTHS: [u64; 3] = [1 << 18, 1 << 14, 1 << 11];
type GroupKey = [u64; 3];

/// One stored copy of a sealed segment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentCopy {
    pub(super) name: SealedName,
    pub(super) location: Location,
}

/// Reads prefer a greater value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Location {
    /// The archive or a shard, with the manifest file that has the digest.
    Manifest(ManifestId, ObjectDigest),
    Local,
}

impl SegmentCopy {
    pub(super) fn from_local(name: SealedName) -> Self {
        Self {
            name,
            location: Location::Local,
        }
    }

    pub(super) fn from_shard(number: u64, name: SealedName) -> Self {
        Self {
            name,
            location: Location::Manifest(ManifestId::Shard(number), ObjectDigest::default()),
        }
    }

    pub(super) fn from_entry(id: ManifestId, entry: &ManifestEntry) -> Self {
        Self {
            name: entry.name,
            location: Location::Manifest(id, entry.digest),
        }
    }
}

/// The keys of a group of segments.
#[derive(Default)]
pub(super) struct Group {
    pub(super) listed: Coverage,
    /// Without the corrupt segments.
    pub(super) intact: Coverage,
}

/// The segments that readers see.
#[derive(Default)]
pub(super) struct Catalog {
    /// The ascending names of each group of local segments.
    local: BTreeMap<GroupKey, (Vec<SealedName>, Group)>,
    /// A corrupt manifest file has an empty group.
    pub(super) manifests: BTreeMap<ManifestId, Group>,
    /// Sealed segments that are missing, or whose index is corrupt or that of another segment.
    pub(super) corrupt: BTreeSet<SegmentCopy>,
    /// Records within the range of another segment, of which a read found no intact copy.
    pub(super) lost: BTreeSet<(Table, u64)>,
    /// The number of times that checkpoints were found to be lost.
    pub(super) checkpoint_loss_count: u64,
    /// `None` if only the sealed segments were opened.
    pub(super) active_file: Option<Arc<dyn File>>,
    pub(super) active_index: Index,
    pub(super) last_height: Height,
    /// At most `last_height`.
    pub(super) executed_height: Height,
    pub(super) diverged: Vec<Range<Height>>,
}

fn get_group_key(name: &SealedName) -> GroupKey {
    let values = [
        name.get_end_height().0,
        name.get_range(Table::Checkpoints).end,
        name.number,
    ];
    std::array::from_fn(|index| values[index] / GROUP_WIDTHS[index])
}

impl Catalog {
    pub(super) fn from_local(names: Vec<SealedName>) -> Self {
        let mut catalog = Self::default();
        catalog.set_local(names, true);
        catalog
    }

    fn edit_local_group(&mut self, key: GroupKey, edit_names: impl FnOnce(&mut Vec<SealedName>)) {
        let (names, group) = self.local.entry(key).or_default();
        edit_names(names);
        names.sort();
        names.dedup();
        let is_intact =
            |name: &&SealedName| !self.corrupt.contains(&SegmentCopy::from_local(**name));
        group.listed = Coverage::from_names(names.iter());
        group.intact = Coverage::from_names(names.iter().filter(is_intact));
        if names.is_empty() {
            self.local.remove(&key);
        }
    }

    pub(super) fn has_local(&self, name: SealedName) -> bool {
        (self.local.get(&get_group_key(&name)))
            .is_some_and(|(names, _)| names.binary_search(&name).is_ok())
    }

    /// Records that the local files `names` have been written, or with `is_present` false, removed.
    pub(super) fn set_local(
        &mut self,
        names: impl IntoIterator<Item = SealedName>,
        is_present: bool,
    ) {
        let mut groups = BTreeMap::<GroupKey, Vec<SealedName>>::new();
        for name in names {
            self.corrupt.remove(&SegmentCopy::from_local(name));
            groups.entry(get_group_key(&name)).or_default().push(name);
        }
        for (key, mut changed) in groups {
            changed.sort();
            self.edit_local_group(key, |names| {
                names.retain(|name| changed.binary_search(name).is_err());
                if is_present {
                    names.extend(changed);
                }
            });
        }
    }

    /// Records that the manifest file `id` has `entries`.
    pub(super) fn set_manifest(&mut self, id: ManifestId, entries: &[ManifestEntry]) {
        let is_intact =
            |entry: &&ManifestEntry| !self.corrupt.contains(&SegmentCopy::from_entry(id, entry));
        let group = Group {
            listed: compute_coverage(entries.iter()),
            intact: compute_coverage(entries.iter().filter(is_intact)),
        };
        self.manifests.insert(id, group);
    }

    pub(super) fn remove_manifest(&mut self, id: ManifestId) {
        self.manifests.remove(&id);
        (self.corrupt)
            .retain(|copy| !matches!(copy.location, Location::Manifest(other, _) if other == id));
    }

    /// Iterates over the ascending numbers of the shards, and their keys.
    pub(super) fn iterate_shards(&self) -> impl Iterator<Item = (u64, &Coverage)> {
        self.manifests.iter().filter_map(|(id, group)| match id {
            ManifestId::Shard(number) => Some((*number, &group.listed)),
            ManifestId::Archive(_) => None,
        })
    }

    /// Records whether `copy` could be opened. One in a manifest needs `set_manifest` afterwards.
    pub(super) fn set_corrupt(&mut self, copy: SegmentCopy, is_corrupt: bool) {
        if !is_corrupt {
            self.corrupt.remove(&copy);
        } else if self.corrupt.insert(copy) {
            self.checkpoint_loss_count += 1;
        }
        self.edit_local_group(get_group_key(&copy.name), |_| {});
    }

    /// Iterates over the local segments that hold only heights below `height`.
    pub(super) fn iterate_local_below(&self, height: Height) -> impl Iterator<Item = SealedName> {
        let groups = self.local.range(..[height.0 / GROUP_WIDTHS[0] + 1, 0, 0]);
        (groups.flat_map(|(_, (names, _))| names).copied())
            .filter(move |name| name.get_end_height() <= height)
    }

    /// Returns the local segments whose range of `table` overlaps `keys`.
    pub(super) fn find_local(&self, table: Table, keys: &Range<u64>) -> Vec<SegmentCopy> {
        let groups = self
            .local
            .values()
            .filter(|(_, group)| group.listed.has_any_key(table, keys));
        (groups.flat_map(|(names, _)| names).copied())
            .filter(|name| has_overlap(&[name.get_range(table)], keys))
            .map(SegmentCopy::from_local)
            .collect()
    }

    /// Returns the start of the highest of `periods` that a local group covers, and the local
    /// segments with periods from there on, by descending last period.
    pub(super) fn find_last_local_checkpoints(
        &self,
        periods: Range<u64>,
    ) -> Option<(u64, Vec<SegmentCopy>)> {
        let ranges = self
            .local
            .values()
            .flat_map(|(_, group)| &group.listed.checkpoints);
        let parts = ranges.map(|range| range.start.max(periods.start)..range.end.min(periods.end));
        let start = parts
            .filter(|part| !part.is_empty())
            .map(|part| part.start)
            .max()?;
        let mut copies = self.find_local(Table::Checkpoints, &(start..periods.end));
        copies.sort_by_key(|copy| Reverse(copy.name.get_range(Table::Checkpoints).end));
        Some((start, copies))
    }

    /// Returns those of `periods` that are signed in an intact segment of a manifest file.
    pub(super) fn list_manifest_periods(&self, periods: Range<u64>) -> Ranges {
        let ranges = self
            .manifests
            .values()
            .flat_map(|group| &group.intact.checkpoints);
        merge_ranges(ranges.map(|range| range.start.max(periods.start)..range.end.min(periods.end)))
    }

    fn iterate_groups(&self) -> impl Iterator<Item = &Group> {
        self.manifests
            .values()
            .chain(self.local.values().map(|(_, group)| group))
    }

    pub(super) fn get_last_sealed_number(&self) -> Option<u64> {
        self.iterate_groups()
            .filter_map(|group| group.listed.last_number)
            .max()
    }

    /// Returns the highest height in `table` of any sealed segment.
    pub(super) fn get_last_sealed_height(&self, table: Table) -> Height {
        let keys = self
            .iterate_groups()
            .map(|group| group.listed.get_last_key(table));
        Height(keys.max().unwrap_or(0))
    }

    /// Raises the heights in `summary` to those of the sealed segments.
    pub(super) fn raise_to_sealed_heights(&self, summary: &mut Summary) {
        summary.last_height =
            (summary.last_height).max(self.get_last_sealed_height(Table::Commits));
        summary.last_executed_height =
            (summary.last_executed_height).max(self.get_last_sealed_height(Table::Executions));
    }

    /// Returns the lowest and the highest height of an execution record in a sealed segment.
    pub(super) fn list_extreme_executions(&self) -> BTreeSet<u64> {
        let lists = (self.iterate_groups().map(|group| &group.listed))
            .flat_map(|keys| [&keys.appended_executions, &keys.backfilled_executions]);
        let heights = merge_ranges(lists.flatten().cloned());
        let ends = heights.first().zip(heights.last());
        (ends.iter())
            .flat_map(|(first, last)| [first.start, last.end - 1])
            .collect()
    }

    pub(super) fn get_active_name(&self) -> SealedName {
        self.active_index.build_name(u64::MAX)
    }

    pub(super) fn is_diverged(&self, height: Height) -> bool {
        (self.diverged.iter()).any(|heights| heights.contains(&height))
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

    /// Returns whether a gap has one of `heights` that was stored and then found corrupt or missing.
    pub(super) fn has_damage(&self, heights: Range<u64>) -> bool {
        let mut damaged = Vec::from_iter(
            self.corrupt
                .iter()
                .map(|copy| copy.name.get_range(Table::Commits)),
        );
        let lost = self.lost.range(..(Table::Checkpoints, 0));
        damaged.extend(lost.map(|(_, height)| *height..height + 1));
        // The heights of a corrupt manifest file are unknown.
        if self
            .manifests
            .values()
            .any(|group| group.listed.last_number.is_none())
        {
            damaged.push(0..u64::MAX);
        }
        !damaged.is_empty() && {
            let gaps = self.list_gaps();
            (damaged
                .iter()
                .map(|range| range.start.max(heights.start)..range.end.min(heights.end)))
            .any(|part| !part.is_empty() && has_overlap(&gaps, &part))
        }
    }

    /// Returns the ascending, maximal ranges of heights that lack a block or an execution record.
    pub(super) fn list_gaps(&self) -> Ranges {
        let active = Coverage::from_names([self.get_active_name()].iter());
        let iterate_intact = |select: fn(&Coverage) -> &Ranges| {
            let sealed = self.iterate_groups().map(|group| &group.intact);
            sealed.chain([&active]).flat_map(select).cloned()
        };
        let committed = 1..self.last_height.get_next().0;
        let executed = 1..self.executed_height.get_next().0;
        let mut missing = subtract_ranges(committed.clone(), iterate_intact(|keys| &keys.commits));

        let mut not_appended = subtract_ranges(
            executed.clone(),
            iterate_intact(|keys| &keys.appended_executions),
        );
        not_appended.extend((self.diverged.iter()).map(|heights| heights.start.0..heights.end.0));
        let appended = subtract_ranges(executed.clone(), not_appended);
        missing.extend(subtract_ranges(
            executed,
            iterate_intact(|keys| &keys.backfilled_executions).chain(appended),
        ));

        let lost = self.lost.range(..(Table::Checkpoints, 0));
        missing.extend(lost.map(|(_, height)| *height..height + 1));
        subtract_ranges(committed.clone(), subtract_ranges(committed, missing))
    }
}
