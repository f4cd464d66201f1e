//! The file that holds an account's signing key.

use std::{io, path::Path};

use serde::{Deserialize, Serialize};
use vidalia_crypto::{SigningKey, derive_test_account_key};
use vidalia_system::{
    files::{FileError, read_text, write_file},
    output_file::PRIVATE_MODE,
};
use vidalia_types::AccountId;
use zeroize::Zeroizing;

const KEY_FILE_VERSION: u8 = 1;
/// Exceeds the length of a written file, so that no reallocation leaves a copy of the seed.
const KEY_FILE_CAPACITY: usize = 256;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredKey {
    format_version: u8,
    /// `None` until the key has an account.
    account: Option<AccountId>,
    /// The Ed25519 seed in hex.
    seed: Zeroizing<String>,
}

/// An account and its signing key.
pub struct KeyFile {
    pub account: AccountId,
    pub key: SigningKey,
}

impl KeyFile {
    /// Returns the key that `account` has at the genesis of a test registry.
    pub fn derive_test_key(account: AccountId) -> Self {
        Self {
            account,
            key: derive_test_account_key(account),
        }
    }

    /// Reads the file at `path`, which must name its account.
    pub fn load_file(path: &Path) -> Result<Self, FileError> {
        let (account, key) = load_key(path)?;
        let account = account.ok_or_else(|| {
            FileError::new(path, "the key has no account yet; run `vidalia bind-key`")
        })?;
        Ok(Self { account, key })
    }

    pub fn save_file(&self, path: &Path) -> Result<(), FileError> {
        save_key(path, Some(self.account), &self.key)
    }
}

/// Returns the account, if any, and the key of the file at `path`. An error never quotes its content.
pub fn load_key(path: &Path) -> Result<(Option<AccountId>, SigningKey), FileError> {
    let text = Zeroizing::new(read_text(path)?);
    let stored: StoredKey = serde_json::from_str(&text).map_err(|error| {
        let expected = "expected a JSON object with format_version, account and seed";
        FileError::new(
            path,
            format!("{expected}; the error is in line {}", error.line()),
        )
    })?;
    if stored.format_version != KEY_FILE_VERSION {
        let message = format!(
            "expected format_version {KEY_FILE_VERSION}, got {}",
            stored.format_version
        );
        return Err(FileError::new(path, message));
    }
    let mut seed = Zeroizing::new([0; 32]);
    const_hex::decode_to_slice(&*stored.seed, &mut *seed)
        .map_err(|_| FileError::new(path, "expected a seed of 64 hex digits"))?;
    Ok((stored.account, SigningKey::from_seed(&seed)))
}

/// Writes the file at `path` with mode 0600. It refuses to replace another key that is not a test
/// key, because that may be the only copy.
pub fn save_key(
    path: &Path,
    account: Option<AccountId>,
    key: &SigningKey,
) -> Result<(), FileError> {
    let check_replacement = |path: &Path| {
        let (existing_account, existing_key) = load_key(path).map_err(|_| {
            io::Error::other("the file exists and may be a damaged key; remove it first")
        })?;
        let test_key =
            existing_account.map(|account| derive_test_account_key(account).get_public_key());
        if ![test_key, Some(key.get_public_key())].contains(&Some(existing_key.get_public_key())) {
            return Err(io::Error::other(
                "the file holds another key; remove it first",
            ));
        }
        Ok(())
    };
    let stored = StoredKey {
        format_version: KEY_FILE_VERSION,
        account,
        seed: const_hex::encode(key.get_seed().as_slice()).into(),
    };
    let mut bytes = Zeroizing::new(Vec::with_capacity(KEY_FILE_CAPACITY));
    serde_json::to_writer(&mut *bytes, &stored).map_err(|cause| FileError::new(path, cause))?;
    bytes.push(b'\n');
    write_file(path, &bytes, PRIVATE_MODE, &check_replacement)
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

    #[test]
    fn keep_key_private_and_never_replace_real_key() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("account.key");
        KeyFile::derive_test_key(AccountId(1))
            .save_file(&path)
            .unwrap();
        let real = KeyFile {
            account: AccountId(2),
            key: SigningKey::from_seed(&[0xab; 32]),
        };
        real.save_file(&path).unwrap();
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o777,
            0o600
        );
        assert!(
            KeyFile::derive_test_key(AccountId(1))
                .save_file(&path)
                .is_err()
        );
        let loaded = KeyFile::load_file(&path).unwrap();
        assert_eq!(
            (loaded.account, loaded.key.get_public_key()),
            (real.account, real.key.get_public_key())
        );
    }

    #[test]
    fn read_key_with_byte_order_mark_and_never_replace_damaged_key() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let [key, other] = [1, 2].map(|byte| SigningKey::from_seed(&[byte; 32]));
        save_key(file.path(), None, &key).unwrap();
        let text = fs::read_to_string(&file).unwrap();
        fs::write(&file, format!("{text},")).unwrap();
        assert!(save_key(file.path(), None, &other).is_err());
        fs::write(&file, format!("\u{feff}{text}")).unwrap();
        assert_eq!(
            load_key(file.path()).unwrap().1.get_public_key(),
            key.get_public_key()
        );
    }

    #[test]
    fn never_quote_seed_in_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let seed = "ab".repeat(32);
        for text in [
            format!("\"{seed}\""),
            format!(r#"{{"format_version":1,"account":1,"seed":"{seed}0"}}"#),
        ] {
            fs::write(&file, text).unwrap();
            let message = KeyFile::load_file(file.path()).err().unwrap().to_string();
            assert!(!message.contains("abab"), "{message}");
        }
    }
}
