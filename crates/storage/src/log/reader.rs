//! Reads of the history by height or period.
//!
//! A read that finds no intact copy of a record that the catalog lists adds it to the gaps, so
//! every kind of damage leads to the same repair.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use vidalia_types::{
    Batch, Block, Checkpoint, ExecutionRecord, Height, Period, QuorumCertificate, RegistryId,
};

use super::{
    LogMaintenance,
    block_records::{BlockLeaf, read_leaf},
    catalog::{Catalog, SegmentCopy},
    coverage::has_overlap,
    frame::{BlockEntry, CommitEntry, Entry, read_entry, read_indexed_entry},
    index::{Index, SealedName, Table},
    manifest::ManifestId,
    record::Summary,
    sealed::Shared,
};
use crate::{File, StorageError, StorageResult, ignore_corruption, ignore_unreadable};

/// Bounds the reads of one `LogReader::widen_gap`.
const MAX_WIDENING_STEPS: usize = 1_024;
/// `LogReader::recheck_periods` ends after this many failed reads, each of which can be slow.
const MAX_FAILED_RECHECKS: usize = 4;
/// `LogReader::check_archived_heights` ends at either of these limits.
const MAX_CHECKED_HEIGHTS: u64 = 640;
const MAX_CHECKED_BYTES: usize = 1 << 20;

/// Reads the log concurrently with appends. It also sees records that are not yet synced.
#[derive(Clone)]
pub struct LogReader {
    shared: Arc<Shared>,
    registry_id: RegistryId,
}

impl LogReader {
    pub(super) fn new(shared: Shared, registry_id: RegistryId) -> Self {
        Self {
            registry_id,
            shared: Arc::new(shared),
        }
    }

    /// Returns whether a read of `height` may have to wait for the archive.
    pub fn is_height_archived(&self, height: Height) -> bool {
        self.has_archived_height(height..Height(height.0.saturating_add(1)))
    }

    /// Returns whether `is_height_archived` holds for one of `heights`.
    pub fn has_archived_height(&self, heights: Range<Height>) -> bool {
        ([Table::Commits, Table::Executions].into_iter())
            .any(|table| self.has_archived_key(table, heights.start.0..heights.end.0))
    }

    /// Returns whether a read of the checkpoint of `period` may have to wait for the archive.
    pub fn is_period_archived(&self, period: Period) -> bool {
        self.has_archived_period(period..Period(period.0.saturating_add(1)))
    }

    /// Returns whether `is_period_archived` holds for one of `periods`.
    pub fn has_archived_period(&self, periods: Range<Period>) -> bool {
        self.has_archived_key(Table::Checkpoints, periods.start.0..periods.end.0)
    }

    fn has_archived_key(&self, table: Table, keys: Range<u64>) -> bool {
        (self
            .shared
            .catalog
            .read()
            .manifests
            .range(..ManifestId::Shard(0)))
        .any(|(_, group)| group.listed.has_any_key(table, &keys))
    }

    /// Reads the lowest archived block of `heights` from the archive itself, not from a cache.
    pub fn probe_archive(&self, heights: Range<Height>) -> StorageResult<()> {
        let catalog = self.shared.catalog.read();
        let lowest = (catalog.manifests.range(..ManifestId::Shard(0)))
            .flat_map(|(_, group)| &group.intact.commits)
            .filter_map(|keys| {
                (keys.start.max(heights.start.0)..keys.end.min(heights.end.0)).next()
            })
            .min();
        drop(catalog);
        let Some(key) = lowest else {
            return Ok(());
        };
        for copy in self.shared.find_copies(Table::Commits, &(key..key + 1))? {
            self.shared.open_segments.remove(copy);
        }
        self.read_block(Height(key)).map(drop)
    }

    /// Returns a handle for slow maintenance, which runs beside appends.
    pub fn get_maintenance(&self) -> LogMaintenance {
        LogMaintenance {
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
        self.read_record(
            Table::Executions,
            height.0,
            |file, record: ExecutionRecord| {
                let actual = record.digest.registry_id;
                if actual != self.registry_id {
                    let reason = format!("the record of height {height} is of registry {actual}");
                    return Err(StorageError::from_corruption(file.get_name(), reason));
                }
                Ok(record)
            },
        )
    }

    /// Returns the leaf of the blocks tree at `height`, also if that block is pruned.
    pub fn read_block_leaf(&self, height: Height) -> StorageResult<Option<BlockLeaf>> {
        match self.read_execution(height)? {
            Some(execution) => Ok(Some(execution.into())),
            None => read_leaf(&*self.shared.bulk, height),
        }
    }

    pub fn read_checkpoint(&self, period: Period) -> StorageResult<Option<Checkpoint>> {
        self.read_record(Table::Checkpoints, period.0, |_, record| Ok(record))
    }

    /// Reads the records of `height`, so that damage to them becomes a gap, and ends that gap if
    /// they are intact. Returns the length of the intact payloads.
    pub fn check_height(&self, height: Height) -> StorageResult<usize> {
        let execution = ignore_unreadable(self.read_execution(height))?.flatten();
        let batches = ignore_unreadable(self.read_batches(height))?.flatten();
        let keys = [Table::Commits, Table::Executions].map(|table| (table, height.0));
        let is_lost = |key| self.shared.catalog.read().lost.contains(key);
        if execution.is_some() && batches.is_some() && keys.iter().any(is_lost) {
            let lost = &mut self.shared.catalog.write().lost;
            keys.iter().for_each(|key| _ = lost.remove(key));
        }
        Ok((batches.iter().flatten().map(|batch| batch.payload.len())).sum())
    }

    /// Reads some archived heights from `next_height` on, and their checkpoints, so that damage
    /// becomes a gap. `next_height` wraps around, and stays at a height that is unavailable.
    pub fn check_archived_heights(&self, next_height: &mut Height) -> StorageResult<()> {
        fn skip_corrupt<T>(result: StorageResult<Option<T>>) -> StorageResult<Option<T>> {
            ignore_corruption(result).map(Option::flatten)
        }
        let (height_count, mut byte_count) = (self.get_last_height().0, 0);
        for _ in 0..height_count.min(MAX_CHECKED_HEIGHTS) {
            if self.is_height_archived(*next_height) {
                let batches = skip_corrupt(self.read_batches(*next_height))?.unwrap_or_default();
                byte_count += (batches.iter().map(|batch| batch.payload.len())).sum::<usize>();
                if let Some(execution) = skip_corrupt(self.read_execution(*next_height))? {
                    let period = Period::from_timestamp(execution.digest.record.timestamp_ms);
                    skip_corrupt(self.read_checkpoint(period))?;
                }
            }
            *next_height = Height(next_height.0 % height_count + 1);
            if byte_count >= MAX_CHECKED_BYTES {
                break;
            }
        }
        Ok(())
    }

    /// Reads `gap` from the top down, as far as records that once failed are readable again.
    pub fn recheck_gap(&self, gap: Range<Height>) -> StorageResult<()> {
        let mut end = gap.end;
        while end > gap.start {
            let height = Height(end.0 - 1);
            self.check_height(height)?;
            match self.list_gaps().into_iter().rfind(|rest| rest.start < end) {
                Some(rest) if rest.end <= height => end = rest.end,
                _ => break,
            }
        }
        Ok(())
    }

    /// Reads those checkpoints of `periods` again that once failed, so that the intact ones are listed.
    pub fn recheck_periods(&self, periods: Range<Period>) -> StorageResult<()> {
        let (table, keys) = (Table::Checkpoints, periods.start.0..periods.end.0);
        let catalog = self.shared.catalog.read();
        let has_period = |copy: &SegmentCopy| has_overlap(&[copy.name.get_range(table)], &keys);
        let copies = Vec::from_iter(catalog.corrupt.iter().copied().filter(has_period));
        let lost = catalog.lost.range((table, keys.start)..).copied();
        let lost = Vec::from_iter(lost.take_while(|key| *key < (table, keys.end)));
        drop(catalog);
        let segment_results =
            (copies.into_iter()).map(|copy| self.shared.open_segment(copy).map(drop));
        let record_results = lost.into_iter().map(|key| {
            if self.read_checkpoint(Period(key.1))?.is_some() {
                self.shared.catalog.write().lost.remove(&key);
            }
            Ok(())
        });
        (segment_results.chain(record_results).filter(Result::is_err))
            .take(MAX_FAILED_RECHECKS)
            .try_for_each(|result| ignore_unreadable(result).map(drop))
    }

    /// Reads the heights above and below the gap with `height`, as far as that finds more damage.
    pub fn widen_gap(&self, height: Height) -> StorageResult<()> {
        let find_gap = || (self.list_gaps().into_iter()).find(|gap| gap.contains(&height));
        let mut gap = find_gap();
        for _ in 0..MAX_WIDENING_STEPS {
            let Some(Range { start, end }) = gap else {
                break;
            };
            self.check_height(Height(start.0 - 1))?;
            self.check_height(end)?;
            gap = find_gap().filter(|wider| *wider != (start..end));
        }
        Ok(())
    }

    /// Returns the highest `max_count` of `periods` that have a checkpoint, in descending order.
    /// It reads only local indexes, so it omits a corrupt checkpoint once that has been read.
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
        // `signed` keeps at most `max_count` keys, so this test does not iterate over it.
        let is_complete_from = |signed: &BTreeSet<u64>, start: u64| {
            signed.len() == max_count && signed.first().is_none_or(|lowest| *lowest >= start)
        };
        let mut end = keys.end;
        while !is_complete_from(&signed, end) {
            let Some((start, copies)) = self
                .shared
                .catalog
                .read()
                .find_last_local_checkpoints(keys.start..end)
            else {
                break;
            };
            for copy in copies {
                if is_complete_from(&signed, copy.name.get_range(table).end) {
                    break;
                }
                if let Some((_, index)) =
                    ignore_unreadable(self.shared.open_segment(copy))?.flatten()
                {
                    signed.extend(list_keys(&self.shared.catalog.read(), &index));
                    while signed.len() > max_count {
                        signed.pop_first();
                    }
                }
            }
            end = start;
        }
        // Last, so that it includes a segment that has moved to a manifest file meanwhile.
        let catalog = self.shared.catalog.read();
        let listed = catalog.list_manifest_periods(keys.clone());
        let is_intact = |key: &u64| !catalog.lost.contains(&(table, *key));
        signed.extend(
            listed
                .into_iter()
                .flatten()
                .rev()
                .filter(is_intact)
                .take(max_count),
        );
        Ok(Vec::from_iter(
            signed.into_iter().rev().take(max_count).map(Period),
        ))
    }

    /// Returns the lowest of `periods` from which the manifest files list a checkpoint for all of
    /// them, or their end. A search for unsigned periods can continue below it.
    pub fn skip_signed_periods(&self, periods: Range<Period>) -> Period {
        let (catalog, table) = (self.shared.catalog.read(), Table::Checkpoints);
        let last = catalog
            .list_manifest_periods(periods.start.0..periods.end.0)
            .pop();
        (last.filter(|run| run.end == periods.end.0)).map_or(periods.end, |run| {
            let mut lost = catalog.lost.range((table, run.start)..(table, run.end));
            Period(lost.next_back().map_or(run.start, |(_, period)| period + 1))
        })
    }

    /// Returns whether corruption, rather than pruning or a state transfer, has caused a gap.
    pub fn has_damage(&self) -> bool {
        self.has_damage_in(Height(0)..Height(u64::MAX))
    }

    /// Returns whether `has_damage` holds for one of `heights`.
    pub fn has_damage_in(&self, heights: Range<Height>) -> bool {
        self.shared
            .catalog
            .read()
            .has_damage(heights.start.0..heights.end.0)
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

    /// Returns whether `height` is in a `Record::Diverged` range.
    pub fn is_height_diverged(&self, height: Height) -> bool {
        self.shared.catalog.read().is_diverged(height)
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
    /// Backfilled execution records are verified, so they precede those of local execution. So do
    /// the backfilled blocks of diverged heights; other blocks may have lost their certificate.
    fn read_record<E: TryFrom<Entry>, T>(
        &self,
        table: Table,
        key: u64,
        read: impl Fn(&dyn File, E) -> StorageResult<T>,
    ) -> StorageResult<Option<T>> {
        let catalog = self.shared.catalog.read();
        let is_diverged = table != Table::Checkpoints && catalog.is_diverged(Height(key));
        let active = SegmentCopy::from_local(catalog.get_active_name());
        let (active_file, active_span) = (
            catalog.active_file.clone(),
            catalog.active_index.find_span(table, key),
        );
        drop(catalog);
        let (keys, mut corruption) = (key..key.saturating_add(1), None);
        let mut copies = loop {
            // Each such error removes one manifest file from the search.
            match self.shared.find_copies(table, &keys) {
                Err(error) if error.is_corruption() => corruption = Some(error),
                result => break result?,
            }
        };
        copies.extend(Some(active).filter(|copy| copy.name.get_range(table).contains(&key)));
        let is_execution = table == Table::Executions;
        copies.retain(|copy| !(is_diverged && is_execution) || copy.name.is_backfilled());
        // A segment without blocks has the copies that add a frontier to records of log format 1.
        copies.sort_by_key(|copy| {
            let is_preferred = (is_diverged || is_execution) && copy.name.is_backfilled();
            let has_no_blocks = copy.name.get_range(Table::Commits).is_empty();
            (is_preferred, is_preferred && has_no_blocks)
        });

        let mut is_lost = false;
        for copy in copies.into_iter().rev() {
            let (file, span) = match active_file.as_ref().filter(|_| copy == active) {
                Some(file) => (file.clone(), active_span),
                None => match self.shared.open_segment(copy) {
                    Ok(Some((file, index))) => (file, index.find_span(table, key)),
                    Ok(None) => return self.read_record(table, key, read),
                    Err(error) if error.is_corruption() => {
                        corruption = Some(error);
                        continue;
                    }
                    Err(error) => return Err(error),
                },
            };
            // The heights of a segment are consecutive, but not all of its periods were signed.
            is_lost |= span.is_some() || table != Table::Checkpoints;
            let mut result =
                span.map(|span| read(&*file, read_indexed_entry(&*file, span, (table, key))?));
            if copy != active && matches!(result, Some(Err(StorageError::Io { .. }))) {
                // The handle may be stale.
                self.shared.open_segments.remove(copy);
                result = result.map(|result| result.map_err(StorageError::into_recoverable));
            }
            match result {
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
        catalog.set_local([sealed_name], true);
        catalog.active_file = Some(active_file);
        catalog.active_index = Index::default();
    }
}
