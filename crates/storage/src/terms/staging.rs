//! Terms segments that are written beside a running `TermsStore`, without affecting it.

use std::sync::Arc;

use super::segment::{format_sealed_name, format_tail_name};
use crate::{File, FileSystem, SEGMENT_TERMS, StorageResult};

const PREFIX: &str = "staged-";

fn format_staged_name(name: &str) -> String {
    format!("{PREFIX}{name}")
}

/// An overlay of a terms directory. Reads see staged files, and otherwise those of the store.
/// Writes, renames and removals affect only staged files.
pub struct StagedTerms {
    directory: Arc<dyn FileSystem>,
}

impl StagedTerms {
    pub fn new(directory: Arc<dyn FileSystem>) -> Self {
        Self { directory }
    }

    /// Durably moves the staged segments of the first `terms_count` terms into the store, which
    /// must be closed, and removes all other staged files.
    pub fn install_segments(&self, terms_count: u64) -> StorageResult<()> {
        for segment in 0..terms_count.div_ceil(SEGMENT_TERMS) {
            let names = [format_sealed_name(segment), format_tail_name(segment)];
            // The last segment is sealed too if it has kept later terms of the store.
            let is_last = segment == terms_count / SEGMENT_TERMS;
            for index in 0..=usize::from(is_last) {
                let staged_name = format_staged_name(&names[index]);
                if self.directory.open_file(&staged_name)?.is_some() {
                    self.directory.rename_file(&staged_name, &names[index])?;
                    self.directory.sync_directory()?;
                    self.directory.remove_file(&names[1 - index])?;
                    self.directory.sync_directory()?;
                    break;
                }
            }
        }
        self.remove_segments()
    }

    /// Removes all staged files.
    pub fn remove_segments(&self) -> StorageResult<()> {
        let names = self.directory.list_files_with_prefix(PREFIX)?;
        names
            .iter()
            .try_for_each(|name| self.directory.remove_file(name))
    }
}

impl FileSystem for StagedTerms {
    fn create_file(&self, name: &str) -> StorageResult<Arc<dyn File>> {
        self.directory.create_file(&format_staged_name(name))
    }

    fn open_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        match self.directory.open_file(&format_staged_name(name))? {
            None => self.directory.open_file(name),
            staged_file => Ok(staged_file),
        }
    }

    fn open_writable_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        self.directory.open_writable_file(&format_staged_name(name))
    }

    fn list_files(&self) -> StorageResult<Vec<String>> {
        let names = self.directory.list_files()?;
        let strip_prefix = |name: &String| name.strip_prefix(PREFIX).unwrap_or(name).to_owned();
        let mut names = Vec::from_iter(names.iter().map(strip_prefix));
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn rename_file(&self, from: &str, to: &str) -> StorageResult<()> {
        (self.directory).rename_file(&format_staged_name(from), &format_staged_name(to))
    }

    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.directory.remove_file(&format_staged_name(name))
    }

    fn sync_directory(&self) -> StorageResult<()> {
        self.directory.sync_directory()
    }

    fn get_location(&self) -> String {
        format!("{}/{PREFIX}", self.directory.get_location())
    }
}
