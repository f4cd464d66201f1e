//! The file of an escrow's private key.
//!
//! That key and the escrow directory together yield a share. The key belongs offline, so one that a
//! start still finds beside the configuration moves to the secrets directory, which no backup has.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use rand::RngExt;
use serde::{Deserialize, Serialize};
use vidalia_ceremony::EscrowKey;
use vidalia_system::{
    files::{FileError, read_text, write_file},
    output_file::PRIVATE_MODE,
};
use vidalia_types::{EscrowPublicKey, FileVersion};
use zeroize::Zeroizing;

use crate::config::Config;

/// The file beside the configuration in which `init` stores the key that it generates.
pub const ESCROW_KEY_FILE: &str = "escrow.key";
/// Exceeds the length of a written file, so that no reallocation leaves a copy of the seed.
const KEY_FILE_CAPACITY: usize = 256;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EscrowKeyFile {
    format_version: FileVersion,
    pub public_key: EscrowPublicKey,
    /// The input of HPKE's `DeriveKeyPair`, in hex.
    escrow_seed: Zeroizing<String>,
}

impl EscrowKeyFile {
    pub fn generate_key() -> Self {
        let seed: Zeroizing<[u8; 32]> = Zeroizing::new(rand::rng().random());
        Self {
            format_version: FileVersion,
            public_key: EscrowKey::from_seed(&seed).public_key,
            escrow_seed: const_hex::encode(seed.as_slice()).into(),
        }
    }

    /// Creates the file at `path`, which must not exist, with mode 0600.
    pub fn save_file(&self, path: &Path) -> Result<(), FileError> {
        let mut bytes = Zeroizing::new(Vec::with_capacity(KEY_FILE_CAPACITY));
        serde_json::to_writer(&mut *bytes, self).map_err(|cause| FileError::new(path, cause))?;
        bytes.push(b'\n');
        let refuse_replacement =
            |_: &Path| Err(io::Error::other("the file exists, and may be a key"));
        write_file(path, &bytes, PRIVATE_MODE, &refuse_replacement)
    }
}

/// An error never quotes the content of the file.
pub fn load_escrow_key(path: &Path) -> Result<EscrowKey, FileError> {
    let text = Zeroizing::new(read_text(path)?);
    let parse_key = || {
        let (stored, mut seed): (EscrowKeyFile, _) =
            (serde_json::from_str(&text).ok()?, Zeroizing::new([0; 32]));
        const_hex::decode_to_slice(&*stored.escrow_seed, &mut *seed).ok()?;
        Some(EscrowKey::from_seed(&seed)).filter(|key| key.public_key == stored.public_key)
    };
    let expected = "expected a JSON object with format_version 1, public_key and its escrow_seed";
    parse_key().ok_or_else(|| FileError::new(path, expected))
}

/// Returns the name of the key of `public_key` in the secrets directory. No key replaces another.
pub(crate) fn format_secured_key_name(public_key: EscrowPublicKey) -> String {
    format!("escrow-{:.16}.key", public_key.to_string())
}

/// Returns the name of the file in the secrets directory that says that this key was lost.
pub fn format_lost_key_name(public_key: EscrowPublicKey) -> String {
    format_secured_key_name(public_key) + ".lost"
}

/// Returns where the secrets directory keeps the key of `public_key`.
pub fn build_secured_key_path(config: &Config, public_key: EscrowPublicKey) -> PathBuf {
    (config.secrets_directory).join(format_secured_key_name(public_key))
}

/// Moves `ESCROW_KEY_FILE` to the secrets directory if it decrypts the escrow of `config`. The
/// caller has loaded the secrets, so their volume is mounted.
pub(crate) fn secure_escrow_key(config: &Config) -> Result<(), FileError> {
    let source = config.directory.join(ESCROW_KEY_FILE);
    // A symbolic link holds no key.
    let is_file = (source.symlink_metadata()).is_ok_and(|metadata| metadata.is_file());
    if !is_file || config.escrow_public_key.is_none() {
        return Ok(());
    }
    let public_key = load_escrow_key(&source)?.public_key;
    if config.escrow_public_key != Some(public_key) {
        return Ok(());
    }
    let target = build_secured_key_path(config, public_key);
    let text = Zeroizing::new(read_text(&source)?);
    write_file(&target, text.as_bytes(), PRIVATE_MODE, &|_| Ok(()))?;
    (fs::remove_file(&source))
        .and_then(|()| fs::File::open(&config.directory)?.sync_all())
        .map_err(|cause| {
            let message = format!("cannot remove it ({cause}); move it to offline storage");
            FileError::new(&source, message)
        })?;
    tracing::warn!(path = %target.display(), "moved {ESCROW_KEY_FILE} to secrets_directory; move it to offline storage");
    Ok(())
}
