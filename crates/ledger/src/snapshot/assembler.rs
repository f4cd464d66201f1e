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
    number: u64,
    /// The files that existed at `open`, until `reuse_chunks` has read them.
    local_files: Mutex<Option<ChunkSource>>,
    progress: Mutex<Progress>,
}

impl SnapshotAssembler {
    /// Verifies `manifest` and starts its snapshot, without chunks. The caller has verified the
    /// checkpoint's signature.
    pub fn open(context: &LedgerContext, manifest: Manifest) -> LedgerResult<Self> {
        manifest.verify(&context.genesis.compute_registry_id())?;
        let data = &*context.data;
        // Any later file is from an assembly that has not finished `reuse_chunks`.
        let oldest_number = list_numbers(data, PARTIAL_SUFFIX)?.pop();
        remove_files(data, PARTIAL_SUFFIX, |other| Some(other) != oldest_number)?;
        let source = ChunkSource::open(context)?;
        let number = oldest_number.map_or(0, |oldest| oldest.saturating_add(1));
        let file = data.create_file(&format_name(number, PARTIAL_SUFFIX))?;
        Ok(Self {
            progress: Mutex::new(Progress {
                file: SnapshotFile::create(file, &manifest)?,
                missing: manifest.list_chunks().into_iter().collect(),
            }),
            local_files: Mutex::new(Some(source)),
            context: context.clone(),
            manifest,
            number,
        })
    }

    /// Returns the missing chunks that `reuse_chunks` will not look for. It reads no chunk, so they
    /// can be fetched before the peers replace their snapshot.
    pub fn list_remote_chunks(&self) -> Vec<ChunkId> {
        let (mut ids, source) = (self.get_missing_chunks(), self.local_files.lock());
        ids.retain(|id| !source.as_ref().is_some_and(|source| source.has_chunk(id)));
        ids
    }

    /// Adds every matching chunk of the local files, which include earlier assemblies, and returns
    /// those whose local copies are damaged. `add_chunk` may run meanwhile.
    pub fn reuse_chunks(&self) -> LedgerResult<Vec<ChunkId>> {
        let Some(source) = self.local_files.lock().take() else {
            return Ok(Vec::new());
        };
        let mut ids = self.get_missing_chunks();
        ids.retain(|id| source.has_chunk(id));
        // Only the receipts can be large enough to need several threads.
        let (receipts, others): (Vec<_>, Vec<_>) =
            ids.iter().partition(|id| id.section == Section::Receipts);
        (others.into_iter()).try_for_each(|id| self.reuse_chunk(&source, id))?;
        try_map_tasks(receipts, |_, id| self.reuse_chunk(&source, id))?;
        let (data, mut progress) = (&*self.context.data, self.progress.lock());
        progress.file.sync()?;
        ids.retain(|id| progress.missing.contains(id));
        drop(progress);
        data.sync_directory()?;
        remove_files(data, PARTIAL_SUFFIX, |other| other != self.number)?;
        Ok(ids)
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

    /// Durably replaces all older snapshots. A newer one may be the only copy of its state, and loads
    /// again once its terms are repaired. The caller has stored and synced the terms of this one.
    pub fn finish(&self) -> LedgerResult<()> {
        let mut progress = self.progress.lock();
        let missing_count = progress.missing.len();
        require(
            missing_count == 0,
            LedgerError::IncompleteSnapshot { missing_count },
        )?;
        progress.file.sync()?;
        let (data, height) = (&*self.context.data, self.manifest.summary.height);
        publish_snapshot(data, &format_name(self.number, PARTIAL_SUFFIX), height)?;
        Ok(remove_files(data, SNAPSHOT_SUFFIX, |other| {
            other < height.0
        })?)
    }
}
