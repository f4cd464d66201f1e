//! Tells a state directory whose volume is not mounted from one that was never used.
//!
//! A file beside the token records each used directory. The token is outside that volume, because a
//! gateway without its token does not start.

use std::path::{Path, PathBuf, absolute};

use vidalia_system::files::{FileError, write_text};
use vidalia_types::hash_parts;

pub struct StateRecord {
    file: PathBuf,
    directory: PathBuf,
}

impl StateRecord {
    /// Gateways with different directories can share `token_file`.
    pub fn new(token_file: &Path, directory: &Path) -> Result<Self, FileError> {
        let directory = absolute(directory).map_err(|cause| FileError::new(directory, cause))?;
        let hash = hash_parts(&[directory.as_os_str().as_encoded_bytes()]).to_string();
        let file = token_file.with_added_extension(format!("state-{}", &hash[..16]));
        Ok(Self { file, directory })
    }

    /// Fails if the directory is recorded and does not exist.
    pub fn check_directory(&self) -> Result<(), FileError> {
        if self.directory.exists() || !self.file.exists() {
            return Ok(());
        }
        let message = format!(
            "an earlier start used this directory, which is missing; mount its volume, or remove {} to start without webhooks",
            self.file.display()
        );
        Err(FileError::new(&self.directory, message))
    }

    /// Records the directory, which must be durable. The token may be on a read-only volume.
    pub fn store_record(&self) {
        if !self.file.exists()
            && let Err(error) = write_text(&self.file, &format!("{}\n", self.directory.display()))
        {
            tracing::debug!(%error, "cannot record the state directory beside token_file");
        }
    }
}
