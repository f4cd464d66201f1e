//! Reading manifests and chunks from local files, for peers and for reuse.

use std::sync::Arc;

use vidalia_storage::{
    File, FileSystem, StorageResult, ignore_corruption, ignore_unreadable, open_replaceable_file,
};

use super::{
    ChunkId, Manifest, SNAPSHOT_SUFFIX,
    directory::{DISCARDED_SUFFIX, PARTIAL_SUFFIX, format_name, list_numbers},
    file::{SnapshotFile, read_manifest},
};
use crate::{LedgerContext, LedgerResult};

/// Applies `read_file` to the snapshot files with each of `suffixes`, newest first. Skips files that
/// are corrupt, cannot be opened or have been pruned meanwhile.
fn read_files<T>(
    context: &LedgerContext,
    suffixes: &[&str],
    read_file: impl Fn(Arc<dyn File>) -> StorageResult<T>,
) -> LedgerResult<Vec<T>> {
    let mut values = Vec::new();
    for suffix in suffixes {
        for number in list_numbers(&*context.data, suffix)? {
            if let Some(file) = open_replaceable_file(&*context.data, &format_name(number, suffix))?
            {
                values.extend(ignore_corruption(read_file(file))?);
            }
        }
    }
    Ok(values)
}

/// Returns the manifests of the complete snapshots, newest first.
pub fn read_manifests(context: &LedgerContext) -> LedgerResult<Vec<Manifest>> {
    read_files(context, &[SNAPSHOT_SUFFIX], |file| read_manifest(&*file))
}

/// Returns the manifests of the complete snapshots and then of the discarded ones, whose intact
/// chunks may be what a peer lacks.
pub fn read_served_manifests(context: &LedgerContext) -> LedgerResult<Vec<Manifest>> {
    read_files(context, &[SNAPSHOT_SUFFIX, DISCARDED_SUFFIX], |file| {
        read_manifest(&*file)
    })
}

/// The chunks of all snapshot files that existed at `open`. A pruned file stays readable, and
/// occupies its disk space, until the source is dropped.
pub struct ChunkSource {
    data: Arc<dyn FileSystem>,
    files: Vec<SnapshotFile>,
}

impl ChunkSource {
    pub fn open(context: &LedgerContext) -> LedgerResult<Self> {
        let suffixes = [PARTIAL_SUFFIX, SNAPSHOT_SUFFIX, DISCARDED_SUFFIX];
        Ok(Self {
            data: context.data.clone(),
            files: read_files(context, &suffixes, SnapshotFile::open)?,
        })
    }

    /// Returns one source for each file, newest first, with the file's name and length.
    pub fn split_files(self) -> impl Iterator<Item = (String, u64, Self)> {
        self.files.into_iter().map(move |file| {
            let (name, length) = file.get_name_and_length();
            (
                name,
                length,
                Self {
                    data: self.data.clone(),
                    files: vec![file],
                },
            )
        })
    }

    /// Returns whether a file lists chunk `id`, which may be damaged.
    pub(super) fn has_chunk(&self, id: &ChunkId) -> bool {
        self.files.iter().any(|file| file.has_chunk(id))
    }

    /// Returns chunk `id` from any file in which it passes its checksum.
    pub fn read_chunk(&self, id: &ChunkId) -> LedgerResult<Option<Vec<u8>>> {
        let mut results = self
            .files
            .iter()
            .map(|file| ignore_unreadable(file.read_chunk(&*self.data, id)));
        Ok(results.find_map(Result::transpose).transpose()?)
    }
}
