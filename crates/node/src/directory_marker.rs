//! Tells a directory whose volume is not mounted from one that was never used.
//!
//! A used directory has a *marker* file, and a directory on another volume has a *record* of its
//! path. A record without a marker means that the files are elsewhere, so nothing may be written.
//!
//! | Directory | Marker | Record |
//! |---|---|---|
//! | bulk | `registry-id` | `bulk-directory` in the data directory |
//! | escrow | `operator-*.recipients` | `escrow-directory.public` in the secrets directory |
//!
//! The archive's record is its manifests, and the secrets are never created by a start. An empty data
//! directory is a replaced disk, which must work; the witness keeps such a start reversible.

use vidalia_storage::{
    FileSystem, StorageResult, ignore_corruption, read_atomic_file, write_atomic_file,
};

const FORMAT_VERSION: u32 = 1;

/// The file `name` in `directory`, which holds the last path of another directory.
pub(crate) struct PathRecord<'a> {
    pub directory: &'a dyn FileSystem,
    pub name: &'static str,
}

impl PathRecord<'_> {
    fn read_path(&self) -> StorageResult<Option<String>> {
        let result = read_atomic_file(self.directory, self.name, FORMAT_VERSION);
        Ok(ignore_corruption(result)?.flatten())
    }

    /// Returns the recorded path if `marked` has no file that starts with one of `marker_prefixes`.
    pub fn find_missing_path(
        &self,
        marked: &dyn FileSystem,
        marker_prefixes: &[&str],
    ) -> StorageResult<Option<String>> {
        for prefix in marker_prefixes {
            if !marked.list_files_with_prefix(prefix)?.is_empty() {
                return Ok(None);
            }
        }
        self.read_path()
    }

    /// Records the path of `marked`, whose marker must be durable.
    pub fn store_path(&self, marked: &dyn FileSystem) -> StorageResult<()> {
        let path = marked.get_location();
        match self.read_path()?.as_ref() == Some(&path) {
            true => Ok(()),
            false => write_atomic_file(self.directory, self.name, FORMAT_VERSION, &path),
        }
    }
}
