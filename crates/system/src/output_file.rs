//! The atomic, durable replacement of a file that a command writes.

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;

/// The mode of a new file, before the umask.
pub const PUBLIC_MODE: u32 = 0o666;
/// The mode of a file with a secret.
pub const PRIVATE_MODE: u32 = 0o600;
/// The limit of Linux for one path.
const MAX_SYMBOLIC_LINKS: usize = 40;

const TEMPORARY_PREFIX: &str = ".tmp";

/// Fails if the nonempty regular file at its argument must not be replaced.
pub type ReplacementCheck<'a> = &'a dyn Fn(&Path) -> io::Result<()>;

/// New content for a path. Until `commit_file`, it is in a temporary file beside the target.
pub struct OutputFile<'a> {
    target: PathBuf,
    check_replacement: ReplacementCheck<'a>,
    /// The temporary file and its directory, or `None` if `target` is a stream.
    replacement: Option<(NamedTempFile, File)>,
    stream: Option<File>,
}

/// Returns the absolute path at the end of the symbolic links from `path`, which need not exist.
/// Stops in `/proc`, where a link such as the target of `/dev/stdout` denotes a file descriptor.
fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..=MAX_SYMBOLIC_LINKS {
        if !path.is_symlink() {
            return Ok(path);
        }
        let directory = path.with_file_name(".").canonicalize()?;
        if directory.starts_with("/proc") {
            return Ok(path);
        }
        path = directory.join(fs::read_link(&path)?);
    }
    Err(io::Error::other("too many levels of symbolic links"))
}

fn check_target(target: &Path, check_replacement: ReplacementCheck) -> io::Result<()> {
    match target.metadata() {
        Ok(metadata) if metadata.is_dir() => Err(io::ErrorKind::IsADirectory.into()),
        Ok(metadata) if metadata.is_file() && metadata.len() > 0 => check_replacement(target),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

/// Returns the temporary files beside the target of `path`. A process that was killed before
/// `commit_file` leaves one.
pub fn list_temporary_files(path: &Path) -> io::Result<Vec<PathBuf>> {
    let (target, mut paths) = (resolve_links(path)?, Vec::new());
    for entry in fs::read_dir(target.with_file_name("."))? {
        let entry = entry?;
        let name = entry.file_name();
        if name
            .as_encoded_bytes()
            .starts_with(TEMPORARY_PREFIX.as_bytes())
            && Some(&*name) != target.file_name()
            && entry.file_type()?.is_file()
        {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

impl<'a> OutputFile<'a> {
    /// Fails if `path` cannot be written or fails `check_replacement`, and changes nothing. The new
    /// file has at most `mode` and the mode of the file that it replaces. A device, a pipe or a
    /// file descriptor is written directly.
    pub fn create_file(
        path: &Path,
        mode: u32,
        check_replacement: ReplacementCheck<'a>,
    ) -> io::Result<Self> {
        let target = resolve_links(path)?;
        check_target(&target, check_replacement)?;
        let replacement = match target.symlink_metadata() {
            Ok(metadata) if !metadata.is_file() => None,
            existing => {
                let mode = existing.map_or(mode, |metadata| mode & metadata.permissions().mode());
                let directory = target.with_file_name(".");
                let file = (tempfile::Builder::new().permissions(Permissions::from_mode(mode)))
                    .prefix(TEMPORARY_PREFIX)
                    .tempfile_in(&directory)?;
                Some((file, File::open(directory)?))
            }
        };
        Ok(Self {
            target,
            check_replacement,
            replacement,
            stream: None,
        })
    }

    /// Renames the written content to the target, and syncs it and the directory.
    pub fn commit_file(self) -> io::Result<()> {
        let Some((file, directory)) = self.replacement else {
            return Ok(());
        };
        file.as_file().sync_all()?;
        // Another process may have created the target since `create_file`.
        if let Err(error) = file.persist_noclobber(&self.target) {
            check_target(&self.target, self.check_replacement)?;
            error.file.persist(&self.target)?;
        }
        directory.sync_all()
    }
}

impl Write for OutputFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match (&mut self.replacement, &mut self.stream) {
            (Some((file, _)), _) => file.write(bytes),
            (None, Some(stream)) => stream.write(bytes),
            // Opening a pipe blocks and truncates, so `create_file` does not do it.
            (None, stream) => stream.insert(File::create(&self.target)?).write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::Read,
        os::{fd::AsRawFd, unix::fs::symlink},
    };

    use super::*;

    fn refuse_replacement(_: &Path) -> io::Result<()> {
        Err(io::Error::other("refused"))
    }

    #[test]
    fn keep_file_that_appears_before_commit() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output");
        let mut file = OutputFile::create_file(&path, PUBLIC_MODE, &refuse_replacement).unwrap();
        file.write_all(b"new").unwrap();
        fs::write(&path, "concurrent").unwrap();
        assert_eq!(file.commit_file().unwrap_err().to_string(), "refused");
        assert_eq!(fs::read(&path).unwrap(), b"concurrent");
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }

    #[test]
    fn replace_target_of_link_atomically_and_keep_its_mode() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
        symlink("target", &link).unwrap();
        fs::write(&target, "old").unwrap();
        fs::set_permissions(&target, Permissions::from_mode(PRIVATE_MODE)).unwrap();
        let mut file = OutputFile::create_file(&link, PUBLIC_MODE, &|_| Ok(())).unwrap();
        file.write_all(b"new").unwrap();
        assert_eq!(fs::read(&link).unwrap(), b"old");
        file.commit_file().unwrap();
        assert!(link.is_symlink());
        assert_eq!(fs::read(&target).unwrap(), b"new");
        let mode = target.metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, PRIVATE_MODE);
    }

    #[test]
    fn write_to_file_descriptor_directly() {
        let mut redirection = NamedTempFile::new().unwrap();
        let path = PathBuf::from(format!("/dev/fd/{}", redirection.as_raw_fd()));
        let mut file = OutputFile::create_file(&path, PUBLIC_MODE, &refuse_replacement).unwrap();
        file.write_all(b"new").unwrap();
        file.commit_file().unwrap();
        let mut text = String::new();
        redirection.read_to_string(&mut text).unwrap();
        assert_eq!(text, "new");
    }
}
