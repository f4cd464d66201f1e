//! Maintenance of sealed segments: pruning, moving, archiving and backfilling.

use std::sync::Arc;

use vidalia_types::{ExecutionRecord, Height};

use super::{
    Record,
    block_records::{BlockLeaf, write_leaves},
    catalog::SegmentCopy,
    frame::{Entry, FrameBuffer, read_indexed_entry},
    index::{BACKFILL_NUMBER, SealedName, Table},
    manifest::{ManifestEntry, ManifestFile},
    sealed::{MaintenanceState, Shared},
    segment::{FRAMES_OFFSET, Uncommitted, append_index, write_segment},
};
use crate::{
    ArchiveStore, FileSystem, StorageResult, archive::ObjectDigest, ignore_corruption,
    ignore_unreadable, move_intact_file, replace_file,
};

/// Changes sealed segments. Its methods are slow, but never block appends or reads.
#[derive(Clone)]
pub struct LogMaintenance {
    pub(super) shared: Arc<Shared>,
}

impl LogMaintenance {
    /// Opens only the sealed segments of a log that is not open, which needs no free disk space.
    pub fn open(
        data: Arc<dyn FileSystem>,
        bulk: Arc<dyn FileSystem>,
        replay_start: Height,
    ) -> StorageResult<Self> {
        let (mut shared, _) = Shared::open(data, bulk)?;
        shared.maintenance.get_mut().replay_start = replay_start;
        Ok(Self {
            shared: Arc::new(shared),
        })
    }

    /// Sets the store that holds the archived segments. Only the first call has an effect.
    pub fn set_archive_store(&self, store: Arc<dyn ArchiveStore>) {
        self.shared.archive.set(store).ok();
    }

    /// Reads the manifest files again that were found corrupt, because a read error can be transient.
    /// Such an error may also have kept one in the data directory.
    pub fn reload_manifests(&self) {
        let shared = &self.shared;
        let cache = shared.manifests.lock();
        let ids = Vec::from_iter(
            (shared.catalog.read().manifests.iter())
                .filter_map(|(id, group)| group.listed.last_number.is_none().then_some(*id)),
        );
        for id in ids {
            if matches!(shared.bulk.open_file(&id.to_string()), Ok(None)) {
                move_intact_file(&*shared.data, &*shared.bulk, &id.to_string()).ok();
            }
            let result = ManifestFile::open(&*shared.bulk, id).and_then(|file| file.read_entries());
            if let Ok(entries) = result {
                cache.remove(id);
                shared.catalog.write().set_manifest(id, &entries);
            }
        }
    }

    /// Removes the local sealed segments that hold only heights below `height`. The safety state
    /// and uncommitted blocks are in the active segment, so they remain, as do the block records.
    pub fn prune_below(&self, height: Height) -> StorageResult<()> {
        while self.prune_oldest_segment(height)? {}
        Ok(())
    }

    /// Does one step of `prune_below`. Returns false if no segment is left to remove, or if the
    /// block records of the oldest one are unavailable.
    pub fn prune_oldest_segment(&self, height: Height) -> StorageResult<bool> {
        let _maintenance = self.shared.maintenance.lock();
        let name = self
            .shared
            .catalog
            .read()
            .iterate_local_below(height)
            .next();
        if self.shared.remove_older_shard(height, name)? {
            return Ok(true);
        }
        let Some(name) = name else {
            return Ok(false);
        };
        let Some(leaves) = ignore_unreadable(self.read_leaves(name))? else {
            return Ok(false);
        };
        let result = write_leaves(&*self.shared.bulk, &leaves);
        let mut catalog = self.shared.catalog.write();
        (catalog.lost).retain(|(table, key)| !name.get_range(*table).contains(key));
        drop(catalog);
        self.remove_local(name)?;
        // A full disk has room for the records only after the removal.
        if let Err(error) = result.or_else(|_| write_leaves(&*self.shared.bulk, &leaves)) {
            tracing::warn!(%error, segment = %name, "cannot store the block records");
        }
        Ok(true)
    }

    /// Returns the leaves of the intact and valid execution records in the local segment `name`.
    fn read_leaves(&self, name: SealedName) -> StorageResult<Vec<BlockLeaf>> {
        let segment = self.shared.open_segment(SegmentCopy::from_local(name));
        let Some((file, index)) = ignore_corruption(segment)?.flatten() else {
            return Ok(Vec::new());
        };
        let table = Table::Executions;
        let is_valid = |key: &u64| {
            name.is_backfilled() || !self.shared.catalog.read().is_diverged(Height(*key))
        };
        let executions = (name.get_range(table).filter(is_valid)).filter_map(|key| {
            let span = index.find_span(table, key)?;
            read_indexed_entry::<ExecutionRecord>(&*file, span, (table, key)).ok()
        });
        Ok(executions.map(BlockLeaf::from).collect())
    }

    fn remove_local(&self, name: SealedName) -> StorageResult<()> {
        let shared = &self.shared;
        shared.catalog.write().set_local([name], false);
        shared.data.remove_file(&name.to_string())?;
        shared.bulk.remove_file(&name.to_string())?;
        shared.open_segments.remove(SegmentCopy::from_local(name));
        Ok(())
    }

    /// Declares that a restart replays no block below `height`. The sealed segments below it may
    /// then be archived, and move to the bulk directory if it differs from the data directory.
    /// Without an archive, they move on to a shard once they fill one.
    pub fn move_below(&self, height: Height) -> StorageResult<()> {
        let mut maintenance = self.shared.maintenance.lock();
        maintenance.replay_start = height;
        self.move_to_bulk_directory(height)?;
        match self.shared.archive.get() {
            Some(_) => Ok(()),
            None => self.shared.create_shard(height),
        }
    }

    fn move_to_bulk_directory(&self, height: Height) -> StorageResult<()> {
        let (data, bulk) = (&*self.shared.data, &*self.shared.bulk);
        if data.get_location() == bulk.get_location() {
            return Ok(());
        }
        // The rename that sealed a segment must not be undone after the segment has moved.
        let file_names = data.list_files()?;
        data.sync_directory()?;
        for file_name in file_names {
            if let Some(name) = SealedName::parse(&file_name)
                && name.get_end_height() <= height
                // One that cannot be opened stays, and is a gap once a read needs it.
                && data.open_file(&file_name).is_ok()
            {
                if ignore_corruption(move_intact_file(data, bulk, &file_name))?.is_none() {
                    tracing::warn!(
                        file_name,
                        "an unreadable segment stays in the data directory"
                    );
                }
                self.shared
                    .open_segments
                    .remove(SegmentCopy::from_local(name));
            }
        }
        Ok(())
    }

    /// Moves one segment that no restart replays to the archive. The local file goes only after
    /// the object has been read back and its manifest entry is durable. Returns the number of
    /// uploaded bytes, or `None` if no such segment is left.
    pub fn archive_oldest_segment(&self) -> StorageResult<Option<u64>> {
        let shared = &self.shared;
        let mut maintenance = shared.maintenance.lock();
        let name = self.select_upload(&mut maintenance);
        if shared.remove_older_shard(maintenance.replay_start, name)? {
            return Ok(Some(0));
        }
        let Some(name) = name else {
            return Ok(None);
        };
        let Some((file, index)) =
            ignore_unreadable(shared.open_segment(SegmentCopy::from_local(name)))?.flatten()
        else {
            return Ok(Some(0));
        };
        let replacement_count = maintenance.replacement_count;
        maintenance.failed_uploads.insert(name);
        drop(maintenance);

        let store = &**shared.get_archive_store()?;
        let digest = ObjectDigest::upload_file(store, &name.to_string(), &file.read_all()?)?;
        let mut maintenance = shared.maintenance.lock();
        maintenance.failed_uploads.remove(&name);
        if maintenance.replacement_count == replacement_count {
            // The rename that sealed the segment must not be undone afterwards.
            shared.data.sync_directory()?;
            shared.add_manifest_entry(ManifestEntry::new(name, &index, digest))?;
            self.remove_local(name)?;
        }
        Ok(Some(digest.file_length.into()))
    }

    /// Returns the oldest intact segment to archive. One that has failed waits for the others.
    fn select_upload(&self, maintenance: &mut MaintenanceState) -> Option<SealedName> {
        let catalog = self.shared.catalog.read();
        let is_intact =
            |name: &SealedName| !catalog.corrupt.contains(&SegmentCopy::from_local(*name));
        let mut names = catalog
            .iterate_local_below(maintenance.replay_start)
            .filter(is_intact)
            .peekable();
        let oldest = names.peek().copied();
        names
            .find(|name| !maintenance.failed_uploads.contains(name))
            .or_else(|| {
                maintenance.failed_uploads.clear();
                oldest
            })
    }

    /// Durably stores `records` of past heights as one sealed segment in the bulk directory. Only
    /// `Committed`, `Executed` and `Checkpoint` records are history; others are ignored.
    ///
    /// # Panics
    /// If the heights of the `Committed` records do not ascend by 1.
    pub fn add_history(&self, records: &[Record]) -> StorageResult<()> {
        let mut frames = FrameBuffer::new(FRAMES_OFFSET);
        let mut uncommitted = Uncommitted::default();
        let mut next_height = None;
        for record in records {
            match record {
                Record::Committed {
                    block,
                    batches,
                    certificate,
                } => {
                    let expected = next_height.replace(block.height.get_next());
                    assert_eq!(block.height, expected.unwrap_or(block.height), "height");
                    uncommitted.push_commit(&mut frames, block, batches, *certificate);
                }
                Record::Executed(record) => _ = frames.push_entry(&Entry::Executed(record.clone())),
                Record::Checkpoint(record) => _ = frames.push_entry(&Entry::Checkpoint(*record)),
                Record::Safety(_)
                | Record::Batches { .. }
                | Record::Voted { .. }
                | Record::Sealed(_)
                | Record::Diverged(_) => {}
            }
        }
        let name = frames.index.build_name(BACKFILL_NUMBER);
        let mut maintenance = self.shared.maintenance.lock();
        replace_file(&*self.shared.bulk, &name.to_string(), |file| {
            write_segment(file, &frames)?;
            append_index(file, frames.get_end_offset(), frames.index.clone())
        })?;
        // A damaged copy from before the bulk directory was set would hide the new one.
        if self.shared.data.get_location() != self.shared.bulk.get_location() {
            self.shared.data.remove_file(&name.to_string())?;
        }
        self.shared
            .open_segments
            .remove(SegmentCopy::from_local(name));
        let mut catalog = self.shared.catalog.write();
        if catalog.has_local(name) {
            maintenance.replacement_count += 1;
            // The replaced segment may have had other checkpoints between the same bounds.
            catalog.checkpoint_loss_count += 1;
        }
        catalog.set_local([name], true);
        catalog.mark_stored(&frames.index);
        Ok(())
    }
}
