//! A directory of the operating system.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, OpenOptions, Permissions},
    io::{self, ErrorKind, IoSlice, Seek, SeekFrom, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;

use crate::{
    File, FileSystem, StorageError, StorageResult, TEMPORARY_SUFFIX, access_monitor::time_access,
    build_short_read_error,
};

/// A [`FileSystem`] on a directory of the operating system.
#[derive(Debug)]
pub struct DiskFileSystem {
    path: PathBuf,
    file_mode: u32,
    /// The subdirectories that have changed since the last `sync_directory`.
    unsynced_subdirectories: Mutex<BTreeSet<String>>,
}

impl DiskFileSystem {
    /// Opens the directory `path`, creating it and its ancestors if needed.
    pub fn open(path: impl AsRef<Path>) -> StorageResult<Self> {
        let path = path.as_ref();
        let path = create_directory(path)
            .map_err(|cause| StorageError::from_io("open directory", path.display(), cause))?;
        Ok(Self {
            path,
            file_mode: 0o666,
            unsynced_subdirectories: Mutex::default(),
        })
    }

    /// Like `open`, for secrets: the directory gets mode 0700 and new files get mode 0600.
    pub fn open_private(path: impl AsRef<Path>) -> StorageResult<Self> {
        let mut directory = Self::open(path)?;
        directory.file_mode = 0o600;
        directory.access_path("restrict access to", "", |path| {
            fs::set_permissions(path, Permissions::from_mode(0o700))
        })?;
        Ok(directory)
    }

    /// Runs `change` on the files `names`, after creating their subdirectories.
    fn change_files(
        &self,
        names: &[&str],
        change: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut unsynced = None;
        for (subdirectory, _) in names.iter().filter_map(|name| name.split_once('/')) {
            let unsynced = unsynced.get_or_insert_with(|| self.unsynced_subdirectories.lock());
            create_directory(&self.path.join(subdirectory))?;
            unsynced.insert(subdirectory.to_owned());
        }
        change()
    }

    fn access_path<T>(
        &self,
        operation: &'static str,
        name: &str,
        access: impl FnOnce(&Path) -> io::Result<T>,
    ) -> StorageResult<T> {
        let path = self.path.join(name);
        time_access(|| access(&path))
            .map_err(|cause| StorageError::from_io(operation, path.display(), cause))
    }
}

/// Creates `path` durably and returns its canonical form.
fn create_directory(path: &Path) -> io::Result<PathBuf> {
    let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
    DirBuilder::new().recursive(true).mode(0o777).create(path)?;
    let path = path.canonicalize()?;
    for parent in path.ancestors().skip(1).take(missing_count) {
        fs::File::open(parent)?.sync_all()?;
    }
    Ok(path)
}

fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Replaces `path` with a private copy if it has other hard links.
fn unshare_file(path: &Path) -> io::Result<()> {
    if fs::metadata(path)?.nlink() > 1 {
        let mut copy_path = path.as_os_str().to_owned();
        copy_path.push(TEMPORARY_SUFFIX);
        ignore_missing(fs::remove_file(&copy_path))?;
        fs::copy(path, &copy_path)?;
        fs::File::open(&copy_path)?.sync_all()?;
        fs::rename(&copy_path, path)?;
        fs::File::open(path.with_file_name("."))?.sync_all()?;
    }
    Ok(())
}

fn open_handle(path: &Path, options: &OpenOptions) -> io::Result<Arc<dyn File>> {
    Ok(Arc::new(DiskFile {
        file: options.open(path)?,
        name: path.display().to_string(),
    }))
}

impl FileSystem for DiskFileSystem {
    fn create_file(&self, name: &str) -> StorageResult<Arc<dyn File>> {
        self.remove_file(name)?;
        let mut options = OpenOptions::new();
        options.read(true).write(true).create_new(true);
        options.mode(self.file_mode);
        self.access_path("create", name, |path| open_handle(path, &options))
    }

    fn open_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        self.access_path("open", name, |path| {
            ignore_missing(open_handle(path, OpenOptions::new().read(true)))
        })
    }

    fn open_writable_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        self.access_path("open", name, |path| {
            ignore_missing(unshare_file(path))?;
            ignore_missing(open_handle(path, OpenOptions::new().read(true).write(true)))
        })
    }

    fn list_files(&self) -> StorageResult<Vec<String>> {
        self.list_files_with_prefix("")
    }

    fn list_files_with_prefix(&self, prefix: &str) -> StorageResult<Vec<String>> {
        let (subdirectory, prefix) = prefix.split_at(prefix.find('/').map_or(0, |index| index + 1));
        self.access_path("list", subdirectory, |path| {
            let mut names = Vec::new();
            if !subdirectory.is_empty() && !path.try_exists()? {
                return Ok(names);
            }
            for entry in fs::read_dir(path)? {
                let entry = entry?;
                if let Ok(name) = entry.file_name().into_string()
                    && name.starts_with(prefix)
                    && !entry.file_type()?.is_dir()
                {
                    names.push([subdirectory, &name].concat());
                }
            }
            names.sort_unstable();
            Ok(names)
        })
    }

    fn get_free_bytes(&self) -> StorageResult<u64> {
        let statistics = self.access_path("stat", "", |path| Ok(rustix::fs::statvfs(path)?))?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn rename_file(&self, from: &str, to: &str) -> StorageResult<()> {
        self.access_path("rename", from, |path| {
            self.change_files(&[from, to], || fs::rename(path, self.path.join(to)))
        })
    }

    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.access_path("remove", name, |path| {
            self.change_files(&[name], || ignore_missing(fs::remove_file(path)).map(drop))
        })
    }

    fn sync_directory(&self) -> StorageResult<()> {
        let mut unsynced = self.unsynced_subdirectories.lock();
        while let Some(subdirectory) = unsynced.pop_first() {
            self.access_path("sync", &subdirectory, |path| {
                fs::File::open(path)?.sync_all()?;
                fs::read_dir(path)?
                    .next()
                    .map_or_else(|| fs::remove_dir(path), |_| Ok(()))
            })?;
        }
        drop(unsynced);
        self.access_path("sync", "", |path| fs::File::open(path)?.sync_all())
    }

    fn get_location(&self) -> String {
        self.path.display().to_string()
    }
}

struct DiskFile {
    file: fs::File,
    name: String,
}

impl DiskFile {
    fn add_context<T>(&self, operation: &'static str, result: io::Result<T>) -> StorageResult<T> {
        result.map_err(|cause| StorageError::from_io(operation, &self.name, cause))
    }
}

fn append_slices(mut file: &fs::File, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
    file.seek(SeekFrom::End(0))?;
    IoSlice::advance_slices(&mut slices, 0);
    while !slices.is_empty() {
        match file.write_vectored(slices) {
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(byte_count) => IoSlice::advance_slices(&mut slices, byte_count),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

impl File for DiskFile {
    fn append_parts(&self, parts: &[&[u8]]) -> StorageResult<()> {
        let mut slices: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
        self.add_context("append to", append_slices(&self.file, &mut slices))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> StorageResult<()> {
        self.add_context("write", self.file.write_all_at(bytes, offset))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> StorageResult<()> {
        match time_access(|| self.file.read_exact_at(buffer, offset)) {
            // `InvalidInput` reports an offset above `i64::MAX`.
            Err(error)
                if [ErrorKind::UnexpectedEof, ErrorKind::InvalidInput].contains(&error.kind()) =>
            {
                Err(build_short_read_error(&self.name, offset, buffer.len()))
            }
            result => result.map_err(|cause| StorageError::from_read(&self.name, cause)),
        }
    }

    fn get_length(&self) -> StorageResult<u64> {
        Ok(self.add_context("stat", self.file.metadata())?.len())
    }

    fn truncate(&self, length: u64) -> StorageResult<()> {
        self.add_context("truncate", self.file.set_len(length))
    }

    fn sync(&self) -> StorageResult<()> {
        self.add_context("sync", self.file.sync_data())
    }

    #[cfg(target_os = "linux")]
    fn evict_cached_pages(&self) {
        if let Err(error) = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed) {
            tracing::debug!(%error, file = self.name, "fadvise failed");
        }
    }

    fn has_other_links(&self) -> bool {
        self.file.metadata().is_ok_and(|data| data.nlink() > 1)
    }

    fn get_name(&self) -> &str {
        &self.name
    }
}
