//! The snapshot files that a server has open.
//!
//! A download may take longer than a snapshot is kept, so a removed file stays open while clients
//! read it. Each client holds one at most, so a faulty one cannot use up the disk space for them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use vidalia_ledger::{
    ChunkId, ChunkSource, LedgerContext, LedgerResult, Manifest, SNAPSHOT_SUFFIX,
    read_served_manifests,
};
use vidalia_types::OperatorId;

/// Time after its last read for which a removed file stays open.
const RETENTION_MS: u64 = 60_000;
/// Interval at which removed files are checked although no client asks for the offers.
const REFRESH_INTERVAL_MS: u64 = 5_000;
/// Removed files stay open only if this many times their total length is free, so that the next
/// snapshot fits.
const FREE_SPACE_FACTOR: u64 = 2;

struct ServedFile {
    name: String,
    length: u64,
    chunks: ChunkSource,
    /// The time of the last read of each client.
    read_times_ms: Arc<Mutex<BTreeMap<OperatorId, u64>>>,
}

#[derive(Clone, Default)]
pub(crate) struct ServedSnapshots {
    /// `None` until the files are opened.
    file_names: Option<Vec<String>>,
    pub(crate) manifests: Arc<[Manifest]>,
    /// Newest first, so an older file is read only for the chunks that have changed.
    files: Vec<Arc<ServedFile>>,
    /// Oldest first.
    removed_files: Vec<Arc<ServedFile>>,
    refreshed_ms: u64,
}

impl ServedSnapshots {
    pub(crate) fn needs_refresh(&self, now_ms: u64) -> bool {
        self.file_names.is_none()
            || (!self.removed_files.is_empty() && now_ms >= self.refreshed_ms + REFRESH_INTERVAL_MS)
    }

    /// Reopens the files if they have changed, and closes a removed one that is not retained.
    pub(crate) fn refresh_files(
        &mut self,
        context: &LedgerContext,
        now_ms: u64,
    ) -> LedgerResult<()> {
        let mut candidates = self.removed_files.clone();
        let mut file_names = context.data.list_files()?;
        file_names.retain(|name| name.ends_with(SNAPSHOT_SUFFIX));
        if self.file_names.as_ref() != Some(&file_names) {
            self.manifests = read_served_manifests(context)?.into();
            let source = ChunkSource::open(context)?;
            let mut old_files = std::mem::take(&mut self.files);
            for (name, length, chunks) in source.split_files() {
                let old_file = old_files.extract_if(.., |file| file.name == name).next();
                self.files.push(Arc::new(ServedFile {
                    name,
                    length,
                    chunks,
                    read_times_ms: old_file
                        .map(|file| file.read_times_ms.clone())
                        .unwrap_or_default(),
                }));
            }
            candidates.extend(old_files.into_iter().rev());
            self.file_names = Some(file_names);
        }
        let mut budget_bytes = context.data.get_free_bytes()? / FREE_SPACE_FACTOR;
        let mut served_clients = BTreeSet::new();
        candidates.retain(|file| {
            let mut read_times_ms = file.read_times_ms.lock();
            read_times_ms.retain(|_, read_ms| now_ms < *read_ms + RETENTION_MS);
            let is_retained = file.length <= budget_bytes
                && (read_times_ms.keys()).any(|client| !served_clients.contains(client));
            if is_retained {
                budget_bytes -= file.length;
                served_clients.extend(read_times_ms.keys().copied());
            }
            is_retained
        });
        (self.removed_files, self.refreshed_ms) = (candidates, now_ms);
        Ok(())
    }

    pub(crate) fn read_chunk(
        &self,
        now_ms: u64,
        client: OperatorId,
        id: &ChunkId,
    ) -> LedgerResult<Option<Vec<u8>>> {
        for file in self.files.iter().chain(self.removed_files.iter().rev()) {
            if let Some(bytes) = file.chunks.read_chunk(id)? {
                file.read_times_ms.lock().insert(client, now_ms);
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }
}
