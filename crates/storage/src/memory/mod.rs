//! A simulated directory with fault injection.

mod archive;
mod inode;

pub use archive::{MemoryArchive, MemoryArchiveState};

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::Arc,
};

use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

use self::inode::Inode;
use crate::{File, FileSystem, StorageError, StorageResult, build_short_read_error};

type SharedInode = Arc<Mutex<Inode>>;
type Entries = BTreeMap<String, SharedInode>;

/// An atomic change of the directory: an unlink, a link or, with both, a rename.
struct DirectoryChange {
    unlink: Option<String>,
    link: Option<(String, SharedInode)>,
}

impl DirectoryChange {
    fn apply_to(&self, entries: &mut Entries) {
        if let Some(name) = &self.unlink {
            entries.remove(name);
        }
        entries.extend(self.link.clone());
    }
}

#[derive(Default)]
struct State {
    entries: Entries,
    synced_entries: Entries,
    unsynced_changes: Vec<DirectoryChange>,
    /// Incremented at each power loss, which invalidates open files.
    boot_count: u64,
    operation_count: u64,
    first_failing_operation: Option<u64>,
    capacity_bytes: Option<u64>,
    read_only_name: Option<String>,
    inaccessible_name: Option<String>,
    failing_open_count: u32,
    should_fail_reads: bool,
}

impl State {
    fn change_directory(&mut self, change: DirectoryChange) {
        change.apply_to(&mut self.entries);
        self.unsynced_changes.push(change);
    }

    fn get_free_bytes(&self) -> u64 {
        (self.capacity_bytes).map_or(u64::MAX, |capacity| {
            capacity.saturating_sub(self.get_used_bytes())
        })
    }

    fn get_used_bytes(&self) -> u64 {
        let lengths = self
            .entries
            .values()
            .map(|inode| inode.lock().content.len());
        lengths.sum::<usize>() as u64
    }
}

/// A [`FileSystem`] in memory. `clone` returns another handle to the same directory.
#[derive(Clone, Default)]
pub struct MemoryFileSystem {
    state: Arc<Mutex<State>>,
}

impl MemoryFileSystem {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent directory with the current content, all of it durable, and no
    /// injected faults. File contents are copied on write.
    #[must_use]
    pub fn copy_files(&self) -> Self {
        let mut entries = self.state.lock().entries.clone();
        for shared_inode in entries.values_mut() {
            let mut inode = shared_inode.lock().clone();
            inode.sync();
            *shared_inode = Arc::new(Mutex::new(inode));
        }
        let state = State {
            synced_entries: entries.clone(),
            entries,
            ..State::default()
        };
        Self {
            state: Arc::new(Mutex::new(state)),
        }
    }

    /// Drops a subset, chosen by `seed`, of the unsynced sectors and directory changes. Files that
    /// are open can no longer be written, and the fault set by `fail_after` ends.
    pub fn lose_power(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *self.state.lock();
        for change in state.unsynced_changes.drain(..) {
            if rng.random() {
                change.apply_to(&mut state.synced_entries);
            }
        }
        for inode in state.synced_entries.values() {
            inode.lock().lose_power(&mut rng);
        }
        state.entries = state.synced_entries.clone();
        state.boot_count += 1;
        state.first_failing_operation = None;
    }

    /// Lets `success_count` more modifying operations (syncs included) succeed and fails all later
    /// ones. `None` ends the fault.
    pub fn fail_after(&self, success_count: Option<u64>) {
        let mut state = self.state.lock();
        state.first_failing_operation = success_count.map(|count| state.operation_count + count);
    }

    /// Limits the total length of all files. A write that passes the limit is partial and fails.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Makes `open_writable_file` fail for `name`. `None` ends the fault.
    pub fn set_read_only_file(&self, name: Option<&str>) {
        self.state.lock().read_only_name = name.map(str::to_owned);
    }

    /// Makes `open_file` fail for `name`. `None` ends the fault.
    pub fn set_inaccessible_file(&self, name: Option<&str>) {
        self.state.lock().inaccessible_name = name.map(str::to_owned);
    }

    /// Makes the next `count` calls of `open_file` fail for lack of descriptors.
    pub fn fail_next_opens(&self, count: u32) {
        self.state.lock().failing_open_count = count;
    }

    /// While `should_fail`, every read fails as that of an unreadable sector does.
    pub fn set_read_failure(&self, should_fail: bool) {
        self.state.lock().should_fail_reads = should_fail;
    }

    /// Returns the number of modifying operations attempted so far.
    pub fn get_operation_count(&self) -> u64 {
        self.state.lock().operation_count
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().get_used_bytes()
    }

    /// Flips bit `bit_index`, modulo the length in bits, of the file `name`. Returns false if the
    /// file is missing or empty.
    pub fn flip_bit(&self, name: &str, bit_index: u64) -> bool {
        let state = self.state.lock();
        let inode = state.entries.get(name).map(|inode| inode.lock());
        let Some(mut inode) = inode.filter(|inode| !inode.content.is_empty()) else {
            return false;
        };
        let offset = (bit_index / 8) as usize % inode.content.len();
        Arc::make_mut(&mut inode.content)[offset] ^= 1 << (bit_index % 8);
        true
    }

    /// Makes reads of the sector at `offset` of the file `name` fail until it is written.
    pub fn make_sector_unreadable(&self, name: &str, offset: u64) {
        if let Some(inode) = self.state.lock().entries.get(name) {
            inode.lock().make_unreadable(offset as usize);
        }
    }

    /// Flips `bit_count` bits, each in a file and at a position chosen by `seed`.
    pub fn flip_random_bits(&self, seed: u64, bit_count: usize) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let names: Vec<_> = self.state.lock().entries.keys().cloned().collect();
        if !names.is_empty() {
            for _ in 0..bit_count {
                self.flip_bit(&names[rng.random_range(0..names.len())], rng.random());
            }
        }
    }

    /// Counts a modifying operation and applies the fault set by `fail_after`.
    fn begin_operation(
        &self,
        operation: &'static str,
        name: &str,
    ) -> StorageResult<MutexGuard<'_, State>> {
        let mut state = self.state.lock();
        state.operation_count += 1;
        if (state.first_failing_operation).is_some_and(|first| state.operation_count > first) {
            let cause = io::Error::other("injected failure");
            return Err(StorageError::from_io(operation, name, cause));
        }
        Ok(state)
    }

    fn open_handle(&self, name: &str, is_writable: bool) -> Option<Arc<dyn File>> {
        let state = self.state.lock();
        Some(Arc::new(MemoryFile {
            directory: self.clone(),
            inode: state.entries.get(name)?.clone(),
            name: name.to_owned(),
            boot_count: state.boot_count,
            is_writable,
        }))
    }
}

fn build_missing_error(operation: &'static str, name: &str) -> StorageError {
    StorageError::from_io(operation, name, ErrorKind::NotFound.into())
}

impl FileSystem for MemoryFileSystem {
    fn create_file(&self, name: &str) -> StorageResult<Arc<dyn File>> {
        self.begin_operation("create", name)?
            .change_directory(DirectoryChange {
                unlink: None,
                link: Some((name.to_owned(), SharedInode::default())),
            });
        self.open_handle(name, true)
            .ok_or_else(|| build_missing_error("create", name))
    }

    fn open_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        let mut state = self.state.lock();
        if state.inaccessible_name.as_deref() == Some(name) {
            let cause = ErrorKind::PermissionDenied.into();
            return Err(StorageError::from_io("open", name, cause));
        }
        if let Some(count) = state.failing_open_count.checked_sub(1) {
            state.failing_open_count = count;
            return Err(StorageError::from_io("open", name, Errno::MFILE.into()));
        }
        drop(state);
        Ok(self.open_handle(name, false))
    }

    fn open_writable_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        if self.state.lock().read_only_name.as_deref() == Some(name) {
            let cause = ErrorKind::PermissionDenied.into();
            return Err(StorageError::from_io("open", name, cause));
        }
        Ok(self.open_handle(name, true))
    }

    fn list_files(&self) -> StorageResult<Vec<String>> {
        Ok(self.state.lock().entries.keys().cloned().collect())
    }

    fn get_free_bytes(&self) -> StorageResult<u64> {
        Ok(self.state.lock().get_free_bytes())
    }

    fn rename_file(&self, from: &str, to: &str) -> StorageResult<()> {
        let mut state = self.begin_operation("rename", from)?;
        let inode = state.entries.get(from).cloned();
        let inode = inode.ok_or_else(|| build_missing_error("rename", from))?;
        state.change_directory(DirectoryChange {
            unlink: Some(from.to_owned()),
            link: Some((to.to_owned(), inode)),
        });
        Ok(())
    }

    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.begin_operation("remove", name)?
            .change_directory(DirectoryChange {
                unlink: Some(name.to_owned()),
                link: None,
            });
        Ok(())
    }

    fn sync_directory(&self) -> StorageResult<()> {
        let mut state = self.begin_operation("sync", "the directory")?;
        state.synced_entries = state.entries.clone();
        state.unsynced_changes.clear();
        Ok(())
    }

    fn get_location(&self) -> String {
        format!("memory at {:p}", Arc::as_ptr(&self.state))
    }
}

struct MemoryFile {
    directory: MemoryFileSystem,
    inode: SharedInode,
    name: String,
    boot_count: u64,
    is_writable: bool,
}

impl MemoryFile {
    fn begin_operation(&self, operation: &'static str) -> StorageResult<MutexGuard<'_, State>> {
        let state = self.directory.begin_operation(operation, &self.name)?;
        let reason = if state.boot_count != self.boot_count {
            "the file was opened before a power loss"
        } else if !self.is_writable && operation != "sync" {
            "the file is open for reading only"
        } else {
            return Ok(state);
        };
        let cause = io::Error::other(reason);
        Err(StorageError::from_io(operation, &self.name, cause))
    }
}

impl File for MemoryFile {
    fn append_parts(&self, parts: &[&[u8]]) -> StorageResult<()> {
        self.write_at(self.get_length()?, &parts.concat())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> StorageResult<()> {
        let state = self.begin_operation("write")?;
        let free_bytes = state.get_free_bytes();
        let max_length = self.get_length()?.saturating_add(free_bytes);
        let byte_count = max_length.saturating_sub(offset).min(bytes.len() as u64) as usize;
        if byte_count > 0 {
            let written = &bytes[..byte_count];
            self.inode.lock().write_at(offset as usize, written);
        }
        if byte_count < bytes.len() {
            let cause = ErrorKind::StorageFull.into();
            return Err(StorageError::from_io("write", &self.name, cause));
        }
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> StorageResult<()> {
        let should_fail = self.directory.state.lock().should_fail_reads;
        let inode = self.inode.lock();
        let bytes = (inode.content.get(offset as usize..))
            .and_then(|rest| rest.get(..buffer.len()))
            .ok_or_else(|| build_short_read_error(&self.name, offset, buffer.len()))?;
        if should_fail || !inode.is_readable(offset as usize..offset as usize + bytes.len()) {
            return Err(StorageError::from_read(
                &self.name,
                rustix::io::Errno::IO.into(),
            ));
        }
        buffer.copy_from_slice(bytes);
        Ok(())
    }

    fn get_length(&self) -> StorageResult<u64> {
        Ok(self.inode.lock().content.len() as u64)
    }

    fn truncate(&self, length: u64) -> StorageResult<()> {
        let _state = self.begin_operation("truncate")?;
        self.inode.lock().truncate(length as usize);
        Ok(())
    }

    fn sync(&self) -> StorageResult<()> {
        let _state = self.begin_operation("sync")?;
        self.inode.lock().sync();
        Ok(())
    }

    fn get_name(&self) -> &str {
        &self.name
    }
}
