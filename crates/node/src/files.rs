//! Reading and writing of the text files that people exchange: configuration, identities, genesis.

use std::{
    error::Error,
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

/// Largest text file; a genesis with 128 operators and 10,000 sites has about 3 MB.
const MAX_TEXT_BYTES: u64 = 16 * 1024 * 1024;

/// Largest file that `check_replaceable` searches for a key.
const MAX_KEY_FILE_BYTES: u64 = 64 * 1024;

type Cause = Box<dyn Error + Send + Sync>;

/// A file that could not be read, parsed or written.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    path: PathBuf,
    cause: Cause,
}

impl FileError {
    pub fn new(path: &Path, cause: impl Into<Cause>) -> Self {
        Self {
            path: path.to_owned(),
            cause: cause.into(),
        }
    }
}

/// Returns the content of `path`, which is UTF-8 of at most `MAX_TEXT_BYTES`, without a
/// byte-order mark.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    read_limited_text(path, MAX_TEXT_BYTES)
}

/// Like `read_text`, for a file of at most `max_bytes`.
pub fn read_limited_text(path: &Path, max_bytes: u64) -> Result<String, FileError> {
    let mut text = String::new();
    let result =
        File::open(path).and_then(|file| file.take(max_bytes + 1).read_to_string(&mut text));
    if result.map_err(|cause| FileError::new(path, cause))? as u64 > max_bytes {
        return Err(FileError::new(
            path,
            format!("expected at most {max_bytes} bytes"),
        ));
    }
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    serde_json::from_str(&read_text(path)?).map_err(|cause| FileError::new(path, cause))
}

/// Returns whether `text` has the `seed` field of an account key, even in damaged JSON, or a PEM
/// private key.
fn contains_key(text: &str) -> bool {
    let is_pem_key = |line: &str| line.starts_with("-----BEGIN") && line.contains("PRIVATE KEY");
    let compact = String::from_iter(text.split_whitespace());
    text.lines().any(is_pem_key)
        || (compact.contains(r#""seed":""#) && compact.contains(r#""account":"#))
}

/// Fails if `path`, after symbolic links, is an account key, a PEM private key or a `.secret` file
/// of an operator, or cannot be read to rule that out.
pub fn check_replaceable(path: &Path) -> io::Result<()> {
    let Some(metadata) = path.metadata().ok().filter(fs::Metadata::is_file) else {
        return Ok(());
    };
    let is_secret = fs::canonicalize(path)
        .is_ok_and(|target| target.extension() == Some("secret".as_ref()))
        || ((1..=MAX_KEY_FILE_BYTES).contains(&metadata.len())
            && contains_key(&String::from_utf8_lossy(&Zeroizing::new(fs::read(path)?))));
    if is_secret {
        return Err(io::Error::other(
            "the file holds a secret key; choose another name",
        ));
    }
    Ok(())
}

/// Replaces `path` atomically, so that a concurrent reader never sees a part of `text`. A path
/// that is not a regular file, such as `/dev/stdout`, is written directly. Refuses a `path` that
/// fails `check_replaceable`.
pub fn write_text(path: &Path, text: &str) -> Result<(), FileError> {
    check_replaceable(path).map_err(|cause| FileError::new(path, cause))?;
    let replace_file = || {
        let temporary_path = path.with_added_extension(format!("{}.tmp", std::process::id()));
        let mut file = File::create(&temporary_path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(temporary_path, path)
    };
    let result = match path.symlink_metadata() {
        Ok(metadata) if !metadata.is_file() => fs::write(path, text),
        _ => replace_file(),
    };
    result.map_err(|cause| FileError::new(path, cause))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text = serde_json::to_string_pretty(value).map_err(|cause| FileError::new(path, cause))?;
    write_text(path, &(text + "\n"))
}
