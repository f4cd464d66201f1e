//! A value that is kept beside the key share, and written in the background.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{
    FileSystem, StorageError, StorageResult, ignore_corruption, read_atomic_file, write_atomic_file,
};
use vidalia_types::{Job, Queue, RegistryId};

use crate::write_retry::WriteRetry;

/// The content of a `ValueFile`.
pub(crate) trait StoredValue:
    BorshSerialize + BorshDeserialize + Clone + Default + Send + 'static
{
    const FILE_NAME: &'static str;
    const FORMAT_VERSION: u32;
    const QUEUE: Queue;
    /// What an administrator must do about a corrupt file. Without one, it counts as absent.
    const CORRUPTION_REMEDY: Option<&'static str> = None;
}

pub(crate) struct ValueFile<T> {
    directory: Arc<dyn FileSystem>,
    registry_id: RegistryId,
    value: T,
    /// Whether no running or successful write has `value`.
    is_dirty: bool,
    is_writing: bool,
    pub retry: WriteRetry,
}

impl<T: StoredValue> ValueFile<T> {
    /// Reads the file in `directory`. One of another registry counts as absent.
    pub fn open_file(
        directory: Arc<dyn FileSystem>,
        registry_id: RegistryId,
    ) -> StorageResult<Self> {
        let content =
            read_atomic_file::<(RegistryId, T)>(&*directory, T::FILE_NAME, T::FORMAT_VERSION);
        let content = match (content, T::CORRUPTION_REMEDY) {
            (Err(StorageError::Corrupt { name, reason }), Some(remedy)) => {
                let reason = format!("{reason}; {remedy}");
                return Err(StorageError::Corrupt { name, reason });
            }
            (content, _) => ignore_corruption(content)?.flatten(),
        };
        let content = content.filter(|(id, _)| *id == registry_id);
        Ok(Self {
            directory,
            registry_id,
            value: content.map(|(_, value)| value).unwrap_or_default(),
            is_dirty: false,
            is_writing: false,
            retry: WriteRetry::default(),
        })
    }

    pub fn get_value(&self) -> &T {
        &self.value
    }

    pub fn edit_value(&mut self) -> &mut T {
        self.is_dirty = true;
        &mut self.value
    }

    /// Returns the job that stores an edited value, or that repeats a failed write.
    pub fn try_start_write(&mut self, now_ms: u64) -> Option<Job<StorageResult<()>>> {
        if !self.is_dirty || self.is_writing || !self.retry.is_write_allowed(now_ms) {
            return None;
        }
        (self.is_dirty, self.is_writing) = (false, true);
        let (directory, content) = (
            self.directory.clone(),
            (self.registry_id, self.value.clone()),
        );
        Some(Job::new(T::QUEUE, "write_value", move || {
            write_atomic_file(&*directory, T::FILE_NAME, T::FORMAT_VERSION, &content)
        }))
    }

    pub fn finish_write(&mut self, now_ms: u64, result: StorageResult<()>) {
        self.is_writing = false;
        self.is_dirty |= self.retry.record_result(now_ms, result).is_none();
    }
}

/// Asserts that `value` is stored as `expected`, and that only an intact file of the registry is read.
#[cfg(test)]
pub(crate) fn check_format<T: StoredValue>(value: T, expected: &[u8]) -> StorageResult<()> {
    use vidalia_types::encode;

    let directory = Arc::new(vidalia_storage::MemoryFileSystem::new());
    let open_file = |byte| ValueFile::<T>::open_file(directory.clone(), RegistryId([byte; 32]));
    let mut file = open_file(7)?;
    *file.edit_value() = value.clone();
    file.try_start_write(0)
        .expect("the value is edited")
        .run()?;
    let stored = directory.open_file(T::FILE_NAME)?.expect("the file exists");
    assert!(stored.read_all()? == expected, "the format has changed");
    assert_eq!(encode(&open_file(7)?.value), encode(&value));
    assert_eq!(encode(&open_file(8)?.value), encode(&T::default()));
    assert!(directory.flip_bit(T::FILE_NAME, 400));
    match T::CORRUPTION_REMEDY {
        Some(remedy) => {
            assert!(open_file(7).is_err_and(|error| error.to_string().ends_with(remedy)))
        }
        None => assert_eq!(encode(&open_file(7)?.value), encode(&T::default())),
    }
    Ok(())
}
