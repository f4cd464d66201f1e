//! Assembling a snapshot from local chunks and chunks that peers send.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use vidalia_merkle::try_map_tasks;

use super::{
    ChunkId, ChunkSource, Manifest, SNAPSHOT_SUFFIX, Section,
    directory::{PARTIAL_SUFFIX, format_name, list_numbers, publish_snapshot, remove_files},
    file::SnapshotFile,
    verify_chunk,
};
use crate::{LedgerContext, LedgerError, LedgerResult, error::require};

struct Progress {
    file: SnapshotFile,
    missing: BTreeSet<ChunkId>,
}

/// A snapshot in assembly. After an error it must be dropped; a new one reuses its chunks.
pub struct SnapshotAssembler {
    context: LedgerContext,
    manifest: Manifest,
    name: String,
    progress: Mutex<Progress>,
}

impl SnapshotAssembler {
    /// Verifies `manifest` and starts its snapshot with every matching chunk of the local files,
    /// which include earlier assemblies. The caller has verified the checkpoint's signature.
    pub fn open(context: &LedgerContext, manifest: Manifest) -> LedgerResult<Self> {
        manifest.verify(&context.genesis.compute_registry_id())?;
        let data = &*context.data;
        // Any later file is from a failed call, and has only copies of local chunks.
        let oldest_number = list_numbers(data, PARTIAL_SUFFIX)?.pop();
        remove_files(data, PARTIAL_SUFFIX, |other| Some(other) != oldest_number)?;
        let source = ChunkSource::open(context)?;
        let number = oldest_number.map_or(0, |oldest| oldest.saturating_add(1));
        let name = format_name(number, PARTIAL_SUFFIX);
        let chunks = manifest.list_chunks();
        let assembler = Self {
            progress: Mutex::new(Progress {
                file: SnapshotFile::create(data.create_file(&name)?, &manifest)?,
                missing: chunks.iter().copied().collect(),
            }),
            context: context.clone(),
            manifest,
            name,
        };
        // Only the receipts can be large enough to need several threads.
        let (receipts, others): (Vec<_>, Vec<_>) = chunks
            .iter()
            .partition(|id| id.section == Section::Receipts);
        (others.into_iter()).try_for_each(|id| assembler.reuse_chunk(&source, id))?;
        try_map_tasks(receipts, |_, id| assembler.reuse_chunk(&source, id))?;
        assembler.progress.lock().file.sync()?;
        data.sync_directory()?;
        remove_files(data, PARTIAL_SUFFIX, |other| other != number)?;
        Ok(assembler)
    }

    fn reuse_chunk(&self, source: &ChunkSource, id: &ChunkId) -> LedgerResult<()> {
        let bytes = source
            .read_chunk(id)?
            .filter(|bytes| verify_chunk(id, bytes));
        bytes.map_or(Ok(()), |bytes| self.add_chunk(id, &bytes))
    }

    /// Returns the chunks that are still to be added, in ascending order.
    pub fn get_missing_chunks(&self) -> Vec<ChunkId> {
        self.progress.lock().missing.iter().copied().collect()
    }

    /// Stores `bytes`, which passed `verify_chunk` for `id`. Ignores a chunk that is not missing.
    pub fn add_chunk(&self, id: &ChunkId, bytes: &[u8]) -> LedgerResult<()> {
        let mut progress = self.progress.lock();
        if progress.missing.contains(id) {
            progress.file.append_chunk(id, bytes)?;
            progress.missing.remove(id);
        }
        let due_file = progress.file.take_due_sync();
        // Other threads append during the sync.
        drop(progress);
        Ok(due_file.map_or(Ok(()), |file| {
            file.sync().map(|()| file.evict_cached_pages())
        })?)
    }

    /// Durably makes this the only snapshot. The caller has stored and synced its terms.
    pub fn finish(&self) -> LedgerResult<()> {
        let mut progress = self.progress.lock();
        let missing_count = progress.missing.len();
        require(
            missing_count == 0,
            LedgerError::IncompleteSnapshot { missing_count },
        )?;
        progress.file.sync()?;
        let (data, height) = (&*self.context.data, self.manifest.summary.height);
        publish_snapshot(data, &self.name, height)?;
        Ok(remove_files(data, SNAPSHOT_SUFFIX, |other| {
            other != height.0
        })?)
    }
}
