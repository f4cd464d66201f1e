//! An archive in memory.

use std::{collections::BTreeMap, ops::Range};

use parking_lot::{Mutex, MutexGuard};

use crate::{ArchiveStore, StorageError, StorageResult};

/// The content and the faults of a [`MemoryArchive`].
#[derive(Debug, Default)]
pub struct MemoryArchiveState {
    pub objects: BTreeMap<String, Vec<u8>>,
    pub is_unavailable: bool,
    /// Whether a new object loses its last byte although its creation succeeds.
    pub should_truncate_uploads: bool,
    pub read_count: u64,
}

/// An [`ArchiveStore`] that injects faults.
#[derive(Debug, Default)]
pub struct MemoryArchive(Mutex<MemoryArchiveState>);

impl MemoryArchive {
    pub fn lock_state(&self) -> MutexGuard<'_, MemoryArchiveState> {
        self.0.lock()
    }

    fn lock_available_state(&self) -> StorageResult<MutexGuard<'_, MemoryArchiveState>> {
        (Some(self.0.lock()).filter(|state| !state.is_unavailable))
            .ok_or_else(|| StorageError::from_unavailability("injected fault"))
    }
}

impl ArchiveStore for MemoryArchive {
    fn create_object(&self, key: &str, mut content: Vec<u8>) -> StorageResult<()> {
        let mut state = self.lock_available_state()?;
        content.pop_if(|_| state.should_truncate_uploads);
        state.objects.entry(key.to_owned()).or_insert(content);
        Ok(())
    }

    fn read_object(&self, key: &str, range: Range<u64>) -> StorageResult<Vec<u8>> {
        let mut state = self.lock_available_state()?;
        state.read_count += 1;
        let object = (state.objects.get(key))
            .ok_or_else(|| StorageError::from_corruption(key, "the object is missing"))?;
        let [start, end] = [range.start, range.end].map(|offset| object.len().min(offset as usize));
        Ok(object[start..end].to_vec())
    }
}
