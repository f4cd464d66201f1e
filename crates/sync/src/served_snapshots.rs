//! The snapshot files that a server has open.
//!
//! A download may take longer than a snapshot is kept, so one removed file stays open while clients
//! read it. That bounds the disk space that faulty clients can hold.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use vidalia_ledger::{
    ChunkId, ChunkSource, LedgerContext, LedgerResult, Manifest, SNAPSHOT_SUFFIX,
    read_served_manifests,
};

/// Time after its last read for which a removed file stays open.
const RETENTION_MS: u64 = 60_000;
/// A removed file stays open only if this many times its length is free, so that the next
/// snapshot fits.
const FREE_SPACE_FACTOR: u64 = 2;

struct ServedFile {
    name: String,
    length: u64,
    chunks: ChunkSource,
    retention_end_ms: AtomicU64,
}

#[derive(Clone, Default)]
pub(crate) struct ServedSnapshots {
    /// `None` until the files are opened.
    file_names: Option<Vec<String>>,
    pub(crate) manifests: Arc<[Manifest]>,
    /// Newest first, so an older file is read only for the chunks that have changed.
    files: Vec<Arc<ServedFile>>,
    removed_file: Option<Arc<ServedFile>>,
}

impl ServedSnapshots {
    pub(crate) fn is_open(&self) -> bool {
        self.file_names.is_some()
    }

    /// Reopens the files if they have changed, and closes a removed one that is not retained.
    pub(crate) fn refresh_files(
        &mut self,
        context: &LedgerContext,
        now_ms: u64,
    ) -> LedgerResult<()> {
        let mut candidates = Vec::from_iter(self.removed_file.clone());
        let mut file_names = context.data.list_files()?;
        file_names.retain(|name| name.ends_with(SNAPSHOT_SUFFIX));
        if self.file_names.as_ref() != Some(&file_names) {
            self.manifests = read_served_manifests(context)?.into();
            let source = ChunkSource::open(context)?;
            let mut old_files = std::mem::take(&mut self.files);
            for (name, length, chunks) in source.split_files() {
                let old_file = old_files.extract_if(.., |file| file.name == name).next();
                let end_ms =
                    old_file.map_or(0, |file| file.retention_end_ms.load(Ordering::Relaxed));
                self.files.push(Arc::new(ServedFile {
                    name,
                    length,
                    chunks,
                    retention_end_ms: end_ms.into(),
                }));
            }
            candidates.extend(old_files);
            self.file_names = Some(file_names);
        }
        let free_bytes = context.data.get_free_bytes()?;
        self.removed_file = candidates.into_iter().find(|file| {
            now_ms < file.retention_end_ms.load(Ordering::Relaxed)
                && file.length <= free_bytes / FREE_SPACE_FACTOR
        });
        Ok(())
    }

    pub(crate) fn read_chunk(&self, now_ms: u64, id: &ChunkId) -> LedgerResult<Option<Vec<u8>>> {
        for file in self.files.iter().chain(&self.removed_file) {
            if let Some(bytes) = file.chunks.read_chunk(id)? {
                (file.retention_end_ms).fetch_max(now_ms + RETENTION_MS, Ordering::Relaxed);
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }
}
