//! Reads of the history by height or period.
//!
//! A read that finds no intact copy of a record that the catalog lists adds it to the gaps, so
//! every kind of damage leads to the same repair.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range, sync::Arc};

use parking_lot::{Mutex, RwLock};
use vidalia_types::{Batch, Block, Checkpoint, ExecutionRecord, Height, Period, QuorumCertificate};

use super::{
    LogArchive,
    catalog::Catalog,
    frame::{BlockEntry, CommitEntry, Entry, read_entry, read_indexed_entry},
    index::{Index, SealedName, Table},
    record::Summary,
    segment::read_index,
};
use crate::{
    File, FileSystem, StorageError, StorageResult, cache::SegmentCache, ignore_corruption,
};

/// Most sealed segments that are open, with their indexes in memory.
const MAX_OPEN_SEGMENTS: usize = 16;

type OpenSegment = (Arc<dyn File>, Arc<Index>);

pub(super) struct Shared {
    pub(super) data: Arc<dyn FileSystem>,
    pub(super) bulk: Arc<dyn FileSystem>,
    pub(super) catalog: RwLock<Catalog>,
    pub(super) open_segments: SegmentCache<SealedName, OpenSegment>,
    /// Serializes the operations of `LogArchive`.
    pub(super) maintenance: Mutex<()>,
}

/// Reads the log concurrently with appends. It also sees records that are not yet synced.
#[derive(Clone)]
pub struct LogReader {
    shared: Arc<Shared>,
}

impl LogReader {
    pub(super) fn new(
        data: Arc<dyn FileSystem>,
        bulk: Arc<dyn FileSystem>,
        sealed: BTreeSet<SealedName>,
        active_file: Arc<dyn File>,
    ) -> Self {
        let shared = Arc::new(Shared {
            data,
            bulk,
            catalog: RwLock::new(Catalog::new(sealed, active_file)),
            open_segments: SegmentCache::new(MAX_OPEN_SEGMENTS),
            maintenance: Mutex::new(()),
        });
        Self { shared }
    }

    /// Returns a handle for slow maintenance, which runs beside appends.
    pub fn get_archive(&self) -> LogArchive {
        LogArchive {
            shared: self.shared.clone(),
        }
    }

    /// Returns the committed block at `height` and the certificate that was stored with it.
    pub fn read_block(
        &self,
        height: Height,
    ) -> StorageResult<Option<(Block, Option<QuorumCertificate>)>> {
        self.read_record(Table::Commits, height.0, |file, commit: CommitEntry| {
            let entry: BlockEntry = read_entry(file, commit.block_span)?;
            Ok((entry.block, commit.certificate))
        })
    }

    /// Returns the batches of the committed block at `height`, in block order.
    pub fn read_batches(&self, height: Height) -> StorageResult<Option<Vec<Batch>>> {
        self.read_record(Table::Commits, height.0, |file, commit: CommitEntry| {
            let entry: BlockEntry = read_entry(file, commit.block_span)?;
            let spans = entry.batch_spans.into_iter();
            spans.map(|span| read_entry(file, span)).collect()
        })
    }

    pub fn read_execution(&self, height: Height) -> StorageResult<Option<ExecutionRecord>> {
        self.read_record(Table::Executions, height.0, |_, record| Ok(record))
    }

    pub fn read_checkpoint(&self, period: Period) -> StorageResult<Option<Checkpoint>> {
        self.read_record(Table::Checkpoints, period.0, |_, record| Ok(record))
    }

    /// Reads the records of `height`, so that damage to them becomes a gap. Returns the length of
    /// the intact payloads.
    pub fn check_height(&self, height: Height) -> StorageResult<usize> {
        ignore_corruption(self.read_execution(height))?;
        let batches = ignore_corruption(self.read_batches(height))?.flatten();
        Ok((batches.iter().flatten().map(|batch| batch.payload.len())).sum())
    }

    /// Returns the highest `max_count` of `periods` that have a checkpoint, in descending order.
    /// It reads only indexes, so it omits a corrupt checkpoint once that has been read.
    pub fn list_signed_periods(
        &self,
        periods: Range<Period>,
        max_count: usize,
    ) -> StorageResult<Vec<Period>> {
        let (table, keys) = (Table::Checkpoints, periods.start.0..periods.end.0);
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let list_keys = |catalog: &Catalog, index: &Index| {
            let stored = index.iterate_keys_descending(table, keys.clone());
            Vec::from_iter(
                stored
                    .filter(|key| !catalog.lost.contains(&(table, *key)))
                    .take(max_count),
            )
        };
        let catalog = self.shared.catalog.read();
        let mut signed = BTreeSet::from_iter(list_keys(&catalog, &catalog.active_index));
        drop(catalog);
        let mut names = self.find_segments(table, keys.clone());
        names.sort_by_key(|name| Reverse(name.get_range(table).end));
        for name in names {
            if signed.range(name.get_range(table).end..).count() >= max_count {
                break;
            }
            if let Some((_, index)) = ignore_corruption(self.open_segment(name))?.flatten() {
                signed.extend(list_keys(&self.shared.catalog.read(), &index));
            }
        }
        Ok(Vec::from_iter(
            signed.into_iter().rev().take(max_count).map(Period),
        ))
    }

    /// Returns a number that grows whenever the log turns out to have lost checkpoints.
    pub fn get_checkpoint_loss_count(&self) -> u64 {
        self.shared.catalog.read().checkpoint_loss_count
    }

    /// Returns the last committed height, or 0.
    pub fn get_last_height(&self) -> Height {
        self.shared.catalog.read().last_height
    }

    /// Returns the last committed height whose execution was logged, or 0.
    pub fn get_executed_height(&self) -> Height {
        self.shared.catalog.read().executed_height
    }

    /// Returns the height above all `Record::Diverged` ranges, or 0.
    pub fn get_diverged_end(&self) -> Height {
        let catalog = self.shared.catalog.read();
        let ends = catalog.diverged.iter().map(|heights| heights.end);
        ends.max().unwrap_or_default()
    }

    /// Returns the height above the last gap, or 1.
    pub fn get_first_height(&self) -> Height {
        self.find_last_gap().map_or(Height(1), |gap| gap.end)
    }

    /// Returns the executed heights above the last gap. Each has a block and an execution record.
    pub fn get_history_range(&self) -> Range<Height> {
        let end = self.get_executed_height().get_next();
        self.get_first_height().min(end)..end
    }

    /// Returns the last of `list_gaps`.
    pub fn find_last_gap(&self) -> Option<Range<Height>> {
        self.list_gaps().pop()
    }

    /// Returns the ascending ranges of heights whose block or execution record is missing or
    /// diverged, or was found corrupt by a read. Blocks that await execution are not a gap.
    pub fn list_gaps(&self) -> Vec<Range<Height>> {
        let gaps = self.shared.catalog.read().list_gaps().into_iter();
        gaps.map(|gap| Height(gap.start)..Height(gap.end)).collect()
    }

    /// Applies `read` to the entry `key` of `table` in the newest segment in which that succeeds.
    /// Backfilled execution records are verified, so they precede those of local execution.
    fn read_record<E: TryFrom<Entry>, T>(
        &self,
        table: Table,
        key: u64,
        read: impl Fn(&dyn File, E) -> StorageResult<T>,
    ) -> StorageResult<Option<T>> {
        let catalog = self.shared.catalog.read();
        let is_diverged = table == Table::Executions
            && (catalog.diverged.iter()).any(|heights| heights.contains(&Height(key)));
        let (active_name, active_file) = (catalog.get_active_name(), catalog.active_file.clone());
        let active_span = catalog.active_index.find_span(table, key);
        drop(catalog);
        let mut names = self.find_segments(table, key..key.saturating_add(1));
        names.extend(Some(active_name).filter(|name| name.get_range(table).contains(&key)));
        names.retain(|name| !is_diverged || name.is_backfilled());
        names.sort_by_key(|name| table == Table::Executions && name.is_backfilled());

        let (mut corruption, mut is_lost) = (None, false);
        for name in names.into_iter().rev() {
            let (file, span) = match (name != active_name).then(|| self.open_segment(name)) {
                None => (active_file.clone(), active_span),
                Some(Ok(Some((file, index)))) => (file, index.find_span(table, key)),
                Some(Ok(None)) => continue,
                Some(Err(error)) if error.is_corruption() => {
                    corruption = Some(error);
                    continue;
                }
                Some(Err(error)) => return Err(error),
            };
            // The heights of a segment are consecutive, but not all of its periods were signed.
            is_lost |= span.is_some() || table != Table::Checkpoints;
            match span.map(|span| read(&*file, read_indexed_entry(&*file, span, (table, key))?)) {
                Some(Err(error)) if error.is_corruption() => corruption = Some(error),
                Some(result) => return result.map(Some),
                None => {}
            }
        }
        if is_lost {
            self.shared.catalog.write().mark_lost(table, key);
        }
        corruption.map_or(Ok(None), Err)
    }

    /// Returns the sealed segments whose range of `table` overlaps `keys`, oldest first.
    fn find_segments(&self, table: Table, keys: Range<u64>) -> Vec<SealedName> {
        let is_overlapping = |name: &SealedName| {
            let range = name.get_range(table);
            range.start < keys.end && keys.start < range.end
        };
        let catalog = self.shared.catalog.read();
        Vec::from_iter(catalog.sealed.iter().copied().filter(is_overlapping))
    }

    /// Returns `None` if segment `name` was pruned during the lookup.
    fn open_segment(&self, name: SealedName) -> StorageResult<Option<OpenSegment>> {
        let result = self.shared.open_segments.get_or_load(name, || {
            // A move creates the file in `bulk` before it removes the one in `data`.
            for directory in [&self.shared.data, &self.shared.bulk] {
                if let Some(file) = directory.open_file(&name.to_string())? {
                    let index = read_index(&*file, name)?;
                    return Ok((file, Arc::new(index)));
                }
            }
            Err(StorageError::from_corruption(name, "the file is missing"))
        });
        let is_corrupt = result.as_ref().is_err_and(StorageError::is_corruption);
        if is_corrupt && !self.shared.catalog.write().mark_corrupt(name) {
            return Ok(None);
        }
        result.map(Some)
    }

    /// Publishes frames of the active segment, after which the log has `summary`.
    pub(super) fn extend_active(&self, index: Index, summary: &Summary) {
        let mut catalog = self.shared.catalog.write();
        catalog.mark_stored(&index);
        catalog.active_index.extend(index);
        catalog.last_height = summary.last_height;
        catalog.executed_height = summary.last_executed_height.min(summary.last_height);
        catalog.diverged.clone_from(&summary.diverged);
    }

    pub(super) fn get_active_index(&self) -> Index {
        self.shared.catalog.read().active_index.clone()
    }

    /// Publishes that the active segment is now `sealed_name`, and `active_file` follows it.
    pub(super) fn replace_active(&self, sealed_name: SealedName, active_file: Arc<dyn File>) {
        let mut catalog = self.shared.catalog.write();
        catalog.sealed.insert(sealed_name);
        catalog.active_file = active_file;
        catalog.active_index = Index::default();
    }
}
