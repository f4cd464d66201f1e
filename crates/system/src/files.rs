//! Reading and writing of the text files that people exchange: configuration, identities, genesis.

use std::{
    error::Error,
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::output_file::{OutputFile, PUBLIC_MODE, ReplacementCheck};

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

    pub fn get_cause(&self) -> &(dyn Error + 'static) {
        &*self.cause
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

/// Returns whether `text` has the `seed` or `key_source` field of an account key, even in damaged JSON, or a PEM
/// private key.
fn contains_key(text: &str) -> bool {
    let is_pem_key = |line: &str| line.starts_with("-----BEGIN") && line.contains("PRIVATE KEY");
    let compact = String::from_iter(text.split_whitespace());
    text.lines().any(is_pem_key)
        || compact.contains(r#""key_source":{"#)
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

/// Writes `bytes` to `path` through an [`OutputFile`].
pub fn write_file(
    path: &Path,
    bytes: &[u8],
    mode: u32,
    check_replacement: ReplacementCheck,
) -> Result<(), FileError> {
    let result = OutputFile::create_file(path, mode, check_replacement).and_then(|mut file| {
        file.write_all(bytes)?;
        file.commit_file()
    });
    result.map_err(|cause| FileError::new(path, cause))
}

/// Replaces `path` atomically and durably, unless it fails `check_replaceable`.
pub fn write_text(path: &Path, text: &str) -> Result<(), FileError> {
    write_file(path, text.as_bytes(), PUBLIC_MODE, &check_replaceable)
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    write_checked_json(path, value, &check_replaceable)
}

/// Like `write_json`, with `check_replacement` in place of `check_replaceable`.
pub fn write_checked_json(
    path: &Path,
    value: &impl Serialize,
    check_replacement: ReplacementCheck,
) -> Result<(), FileError> {
    let text = serde_json::to_string_pretty(value).map_err(|cause| FileError::new(path, cause))?;
    write_file(
        path,
        (text + "\n").as_bytes(),
        PUBLIC_MODE,
        check_replacement,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_pem_private_key_and_replace_certificate() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for label in [
            "PRIVATE KEY",
            "EC PRIVATE KEY",
            "OPENSSH PRIVATE KEY",
            "CERTIFICATE",
        ] {
            let pem = format!("comment\r\n-----BEGIN {label}-----\r\nAA==\r\n");
            fs::write(&file, &pem).unwrap();
            let is_key = label != "CERTIFICATE";
            assert_eq!(write_text(file.path(), "new").is_err(), is_key, "{label}");
            assert_eq!(read_text(file.path()).unwrap() == pem, is_key, "{label}");
        }
    }
}
