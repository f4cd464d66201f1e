//! Maintenance of sealed segments: pruning, moving and backfilling.

use std::sync::Arc;

use vidalia_types::Height;

use super::{
    Record,
    frame::{Entry, FrameBuffer},
    index::{BACKFILL_NUMBER, SealedName, Table},
    reader::Shared,
    segment::{FRAMES_OFFSET, Uncommitted, append_index, write_segment},
};
use crate::{StorageResult, copy_range, replace_file};

/// Changes sealed segments. Its methods are slow, but never block appends or reads.
#[derive(Clone)]
pub struct LogArchive {
    pub(super) shared: Arc<Shared>,
}

impl LogArchive {
    /// Removes the sealed segments that hold only heights below `height`. The safety state and
    /// uncommitted blocks are in the active segment, so they remain.
    pub fn prune_below(&self, height: Height) -> StorageResult<()> {
        let shared = &self.shared;
        let _maintenance = shared.maintenance.lock();
        for name in self.find_segments_below(height) {
            let mut catalog = shared.catalog.write();
            catalog.sealed.remove(&name);
            catalog.corrupt.remove(&name);
            (catalog.lost).retain(|(table, key)| !name.get_range(*table).contains(key));
            drop(catalog);
            shared.data.remove_file(&name.to_string())?;
            shared.bulk.remove_file(&name.to_string())?;
            shared.open_segments.remove(name);
        }
        Ok(())
    }

    /// Moves the sealed segments that hold only heights below `height` to the bulk directory, if
    /// it differs from the data directory.
    pub fn move_below(&self, height: Height) -> StorageResult<()> {
        let (data, bulk) = (&*self.shared.data, &*self.shared.bulk);
        if data.get_location() == bulk.get_location() {
            return Ok(());
        }
        let _maintenance = self.shared.maintenance.lock();
        // The rename that sealed a segment must not be undone after the segment has moved.
        let names = data.list_files()?;
        data.sync_directory()?;
        for name in self.find_segments_below(height) {
            let file_name = name.to_string();
            if names.binary_search(&file_name).is_ok()
                && let Some(source) = data.open_file(&file_name)?
            {
                replace_file(bulk, &file_name, |destination| {
                    copy_range(&*source, 0..source.get_length()?, destination)
                })?;
                data.remove_file(&file_name)?;
                self.shared.open_segments.remove(name);
            }
        }
        Ok(())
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
                | Record::Voted { .. }
                | Record::Sealed(_)
                | Record::Diverged(_) => {}
            }
        }
        let name = frames.index.build_name(BACKFILL_NUMBER);
        let _maintenance = self.shared.maintenance.lock();
        replace_file(&*self.shared.bulk, &name.to_string(), |file| {
            write_segment(file, &frames)?;
            append_index(file, frames.get_end_offset(), frames.index.clone())
        })?;
        // A damaged copy from before the bulk directory was set would hide the new one.
        if self.shared.data.get_location() != self.shared.bulk.get_location() {
            self.shared.data.remove_file(&name.to_string())?;
        }
        self.shared.open_segments.remove(name);
        let mut catalog = self.shared.catalog.write();
        // A replaced segment may have had other checkpoints between the same bounds.
        catalog.checkpoint_loss_count += u64::from(!catalog.sealed.insert(name));
        catalog.corrupt.remove(&name);
        catalog.mark_stored(&frames.index);
        Ok(())
    }

    fn find_segments_below(&self, height: Height) -> Vec<SealedName> {
        let is_below = |name: &&SealedName| {
            [Table::Commits, Table::Executions]
                .iter()
                .all(|table| name.get_range(*table).end <= height.0)
        };
        let catalog = self.shared.catalog.read();
        catalog.sealed.iter().filter(is_below).copied().collect()
    }
}
