//! A directory in memory with the file times of Linux, a virtual clock and a limit of writes.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

use vidalia_storage::{File, FileSystem, FileTimes, StorageError, StorageResult};

#[derive(Clone, Debug, Default)]
pub struct Inode {
    pub bytes: Vec<u8>,
    pub times: FileTimes,
}

#[derive(Clone, Default)]
pub struct Volume {
    pub now_ms: u64,
    /// The number of changes that still succeed, as before a kill.
    pub remaining_writes: Option<usize>,
    /// The time that passes after each change, as on a stalled disk.
    pub write_delay_ms: u64,
    names: BTreeMap<String, usize>,
    inodes: Vec<Inode>,
    /// The content of each inode at its last sync.
    synced_bytes: BTreeMap<usize, Vec<u8>>,
}

impl Volume {
    pub fn get_now_ns(&self) -> u128 {
        u128::from(self.now_ms) * 1_000_000
    }

    pub fn find_inode(&mut self, name: &str) -> Option<&mut Inode> {
        Some(&mut self.inodes[*self.names.get(name)?])
    }

    /// Discards what was written to the file `name` after its last sync, and keeps its times.
    pub fn discard_unsynced_bytes(&mut self, name: &str) {
        if let Some(index) = self.names.get(name) {
            self.inodes[*index].bytes = self.synced_bytes.get(index).cloned().unwrap_or_default();
        }
    }

    pub fn copy_files(&self) -> BTreeMap<String, Inode> {
        (self.names.iter())
            .map(|(name, index)| (name.clone(), self.inodes[*index].clone()))
            .collect()
    }
}

#[derive(Clone)]
pub struct TimedFileSystem(Arc<Mutex<Volume>>);

impl TimedFileSystem {
    pub fn new(volume: Volume) -> Self {
        Self(Arc::new(Mutex::new(volume)))
    }

    pub fn lock_volume(&self) -> MutexGuard<'_, Volume> {
        self.0.lock().unwrap()
    }

    fn change_volume<T>(&self, apply_change: impl FnOnce(&mut Volume) -> T) -> StorageResult<T> {
        let mut volume = self.lock_volume();
        if let Some(count) = &mut volume.remaining_writes {
            let cause = std::io::Error::other("remaining_writes is 0");
            *count = (count.checked_sub(1)).ok_or(StorageError::from_io("write", "", cause))?;
        }
        let result = apply_change(&mut volume);
        volume.now_ms += volume.write_delay_ms;
        Ok(result)
    }
}

struct TimedFile {
    directory: TimedFileSystem,
    name: String,
    index: usize,
}

impl TimedFile {
    fn change_bytes(&self, apply_change: impl FnOnce(&mut Vec<u8>)) -> StorageResult<()> {
        self.directory.change_volume(|volume| {
            let (now_ns, inode) = (volume.get_now_ns(), &mut volume.inodes[self.index]);
            apply_change(&mut inode.bytes);
            (inode.times.changed_ns, inode.times.modified_ns) = (now_ns, now_ns);
        })
    }
}

impl File for TimedFile {
    fn append_parts(&self, parts: &[&[u8]]) -> StorageResult<()> {
        self.change_bytes(|bytes| bytes.extend(parts.concat()))
    }

    fn write_at(&self, offset: u64, content: &[u8]) -> StorageResult<()> {
        let range = offset as usize..offset as usize + content.len();
        self.change_bytes(|bytes| {
            bytes.resize(bytes.len().max(range.end), 0);
            bytes[range].copy_from_slice(content);
        })
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> StorageResult<()> {
        let bytes = &self.directory.lock_volume().inodes[self.index].bytes;
        let content = bytes.get(offset as usize..offset as usize + buffer.len());
        let build_error = || StorageError::from_corruption(&self.name, "read past the end");
        buffer.copy_from_slice(content.ok_or_else(build_error)?);
        Ok(())
    }

    fn get_length(&self) -> StorageResult<u64> {
        Ok(self.directory.lock_volume().inodes[self.index].bytes.len() as u64)
    }

    fn truncate(&self, length: u64) -> StorageResult<()> {
        self.change_bytes(|bytes| bytes.resize(length as usize, 0))
    }

    fn sync(&self) -> StorageResult<()> {
        let mut volume = self.directory.lock_volume();
        let bytes = volume.inodes[self.index].bytes.clone();
        volume.synced_bytes.insert(self.index, bytes);
        Ok(())
    }

    fn get_times(&self) -> StorageResult<FileTimes> {
        Ok(self.directory.lock_volume().inodes[self.index].times)
    }

    fn get_name(&self) -> &str {
        &self.name
    }
}

impl FileSystem for TimedFileSystem {
    fn create_file(&self, name: &str) -> StorageResult<Arc<dyn File>> {
        self.change_volume(|volume| {
            let times = FileTimes {
                created_ns: volume.get_now_ns(),
                changed_ns: volume.get_now_ns(),
                modified_ns: volume.get_now_ns(),
            };
            volume.names.insert(name.to_owned(), volume.inodes.len());
            let bytes = Vec::new();
            volume.inodes.push(Inode { bytes, times });
        })?;
        Ok(self.open_file(name)?.expect("the file exists"))
    }

    fn open_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        Ok(self.lock_volume().names.get(name).map(|&index| {
            Arc::new(TimedFile {
                directory: self.clone(),
                name: name.to_owned(),
                index,
            }) as Arc<dyn File>
        }))
    }

    fn open_writable_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        self.open_file(name)
    }

    fn list_files(&self) -> StorageResult<Vec<String>> {
        Ok(self.lock_volume().names.keys().cloned().collect())
    }

    fn rename_file(&self, from: &str, to: &str) -> StorageResult<()> {
        self.change_volume(|volume| {
            let index = volume.names.remove(from).expect("the file exists");
            volume.inodes[index].times.changed_ns = volume.get_now_ns();
            volume.names.insert(to.to_owned(), index);
        })
    }

    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.change_volume(|volume| volume.names.retain(|other, _| other != name))
    }

    fn sync_directory(&self) -> StorageResult<()> {
        Ok(())
    }

    fn get_location(&self) -> String {
        format!("{:p}", self.0)
    }
}
