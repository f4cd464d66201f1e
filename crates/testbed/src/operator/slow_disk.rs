//! A directory whose files sync late during a `slow` fault.

use std::{sync::Arc, time::Duration};

use vidalia_storage::{File, FileSystem, StorageResult};

/// A `FileSystem` or `File` whose syncs first wait for `get_delay()`.
pub struct SlowDisk<T: ?Sized> {
    pub inner: Arc<T>,
    pub get_delay: Arc<dyn Fn() -> Duration + Send + Sync>,
}

impl SlowDisk<dyn FileSystem> {
    fn wrap_file(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(SlowDisk {
            inner,
            get_delay: self.get_delay.clone(),
        })
    }
}

impl FileSystem for SlowDisk<dyn FileSystem> {
    fn create_file(&self, name: &str) -> StorageResult<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.create_file(name)?))
    }

    fn open_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        self.inner.open_file(name)
    }

    fn open_writable_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        Ok((self.inner.open_writable_file(name)?).map(|file| self.wrap_file(file)))
    }

    fn list_files(&self) -> StorageResult<Vec<String>> {
        self.inner.list_files()
    }

    fn rename_file(&self, from: &str, to: &str) -> StorageResult<()> {
        self.inner.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> StorageResult<()> {
        std::thread::sleep((self.get_delay)());
        self.inner.sync_directory()
    }

    fn get_location(&self) -> String {
        self.inner.get_location()
    }
}

impl File for SlowDisk<dyn File> {
    fn append_parts(&self, parts: &[&[u8]]) -> StorageResult<()> {
        self.inner.append_parts(parts)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> StorageResult<()> {
        self.inner.write_at(offset, bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> StorageResult<()> {
        self.inner.read_at(offset, buffer)
    }

    fn get_length(&self) -> StorageResult<u64> {
        self.inner.get_length()
    }

    fn truncate(&self, length: u64) -> StorageResult<()> {
        self.inner.truncate(length)
    }

    fn sync(&self) -> StorageResult<()> {
        std::thread::sleep((self.get_delay)());
        self.inner.sync()
    }

    fn evict_cached_pages(&self) {
        self.inner.evict_cached_pages();
    }

    fn get_name(&self) -> &str {
        self.inner.get_name()
    }
}
