//! The file that holds an account's signing key, or says where it is (`docs/keys.md`).

use std::{
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vidalia_client::RequestSigner;
use vidalia_crypto::{SigningKey, derive_test_account_key};
use vidalia_system::{
    files::{FileError, read_text, write_file},
    output_file::PRIVATE_MODE,
};
use vidalia_types::{AccountId, PublicKey};
use zeroize::Zeroizing;

use crate::signers::{
    CommandKey, CommandSigner, EncryptedSeed, SecretReader, SecretRequest, TokenKey, TokenSession,
};

/// The version of a file with a plain seed, which every release and package reads.
const PLAIN_VERSION: u8 = 1;
const PROTECTED_VERSION: u8 = 2;
/// Exceeds the length of a file with a plain seed, so that no reallocation leaves a copy of it.
const KEY_FILE_CAPACITY: usize = 256;
/// The write permissions of the group and of others.
const FOREIGN_WRITE_MODE: u32 = 0o022;

#[derive(Deserialize)]
struct Header {
    format_version: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlainFile {
    format_version: u8,
    account: Option<AccountId>,
    /// The Ed25519 seed in hex.
    seed: Zeroizing<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProtectedFile {
    format_version: u8,
    account: Option<AccountId>,
    public_key: PublicKey,
    key_source: KeySource,
}

/// Where the secret key is.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum KeySource {
    #[serde(skip)]
    Seed(Box<SigningKey>),
    EncryptedSeed(EncryptedSeed),
    Pkcs11(TokenKey),
    Command(CommandKey),
}

/// The content of a key file. Only [`StoredKey::open_signer`] asks for a secret or runs other code.
pub struct StoredKey {
    path: PathBuf,
    /// The text that was read from `path`, or `None` for a new file.
    original_text: Option<Zeroizing<String>>,
    /// `None` until the key has an account.
    pub account: Option<AccountId>,
    pub public_key: PublicKey,
    pub(crate) source: KeySource,
}

/// An error never quotes `text`.
fn parse_text<T: DeserializeOwned>(text: &str, field_names: &str) -> Result<T, String> {
    serde_json::from_str(text).map_err(|error| {
        let line = error.line();
        format!(
            "expected a JSON object with format_version, {field_names}; the error is in line {line}"
        )
    })
}

fn parse_key(text: &str) -> Result<(Option<AccountId>, PublicKey, KeySource), String> {
    match parse_text::<Header>(text, "account and seed or key_source")?.format_version {
        PLAIN_VERSION => {
            let file: PlainFile = parse_text(text, "account and seed")?;
            let mut seed = Zeroizing::new([0; 32]);
            const_hex::decode_to_slice(&*file.seed, &mut *seed)
                .map_err(|_| "expected a seed of 64 hex digits")?;
            let key = Box::new(SigningKey::from_seed(&seed));
            Ok((file.account, key.get_public_key(), KeySource::Seed(key)))
        }
        PROTECTED_VERSION => {
            let file: ProtectedFile = parse_text(text, "account, public_key and key_source")?;
            Ok((file.account, file.public_key, file.key_source))
        }
        version => Err(format!(
            "expected format_version {PLAIN_VERSION} or {PROTECTED_VERSION}, got {version}"
        )),
    }
}

impl StoredKey {
    /// Returns a key without an account, for a file at `path` that does not exist yet.
    pub(crate) fn new(path: &Path, public_key: PublicKey, source: KeySource) -> Self {
        Self {
            path: path.to_owned(),
            original_text: None,
            account: None,
            public_key,
            source,
        }
    }

    /// An error never quotes the content of the file.
    pub fn load_file(path: &Path) -> Result<Self, FileError> {
        let text = Zeroizing::new(read_text(path)?);
        let (account, public_key, source) =
            parse_key(&text).map_err(|cause| FileError::new(path, cause))?;
        Ok(Self {
            original_text: Some(text),
            account,
            ..Self::new(path, public_key, source)
        })
    }

    pub(crate) fn build_error(&self, cause: impl Into<String>) -> FileError {
        FileError::new(&self.path, cause.into())
    }

    pub fn require_account(&self) -> Result<AccountId, FileError> {
        (self.account)
            .ok_or_else(|| self.build_error("the key has no account yet; run `vidalia bind-key`"))
    }

    pub fn is_protected(&self) -> bool {
        !matches!(self.source, KeySource::Seed(_))
    }

    /// Returns `none`, `passphrase`, `pkcs11` or `command`.
    pub fn get_protection(&self) -> &'static str {
        match self.source {
            KeySource::Seed(_) => "none",
            KeySource::EncryptedSeed(_) => "passphrase",
            KeySource::Pkcs11(_) => "pkcs11",
            KeySource::Command(_) => "command",
        }
    }

    /// Returns the secret key of a file that holds it, with or without a passphrase.
    pub(crate) fn read_secret_key(
        &self,
        read_secret: SecretReader,
    ) -> Result<SigningKey, FileError> {
        match &self.source {
            KeySource::Seed(key) => Ok(SigningKey::clone(key)),
            KeySource::EncryptedSeed(seed) => read_secret(SecretRequest::Passphrase(&self.path))
                .and_then(|passphrase| seed.decrypt_key(&self.public_key, &passphrase)),
            KeySource::Pkcs11(_) | KeySource::Command(_) => Err(
                "the secret key is not in this file, but on a token or behind a command".to_owned(),
            ),
        }
        .map_err(|cause| self.build_error(cause))
    }

    /// Decrypts the key, or logs in to its token, or prepares its command.
    pub fn open_signer(
        &self,
        read_secret: SecretReader,
    ) -> Result<Arc<dyn RequestSigner>, FileError> {
        Ok(match &self.source {
            KeySource::Seed(_) | KeySource::EncryptedSeed(_) => {
                Arc::new(self.read_secret_key(read_secret)?)
            }
            KeySource::Pkcs11(key) => {
                self.check_exclusive_writer()?;
                let signer = TokenSession::log_in(key, false, read_secret)
                    .and_then(|session| session.create_signer(self.public_key));
                Arc::new(signer.map_err(|cause| self.build_error(cause))?)
            }
            KeySource::Command(command) => {
                self.check_exclusive_writer()?;
                Arc::new(CommandSigner {
                    command: command.clone(),
                    public_key: self.public_key,
                })
            }
        })
    }

    /// Whoever can write the file chooses the code that it runs.
    fn check_exclusive_writer(&self) -> Result<(), FileError> {
        let metadata = self.path.metadata();
        let user_id = rustix::process::geteuid().as_raw();
        if metadata
            .is_ok_and(|metadata| has_foreign_writer(metadata.mode(), metadata.uid(), user_id))
        {
            return Err(self.build_error(
                "other users can write this file, which names code to run; check it, make yourself its owner and run `chmod go-w`",
            ));
        }
        Ok(())
    }

    /// Records `account` in the file, which keeps its protection.
    pub fn record_account(&mut self, account: AccountId) -> Result<(), FileError> {
        match self.account.replace(account) == Some(account) {
            true => Ok(()),
            false => self.save_file(),
        }
    }

    /// Replaces the file atomically with one of mode 0600, unless it has changed since it was read.
    pub(crate) fn save_file(&self) -> Result<(), FileError> {
        if matches!(self.source, KeySource::Pkcs11(_) | KeySource::Command(_)) {
            // The new mode would hide that another user may have changed the file.
            self.check_exclusive_writer()?;
        }
        let check_replacement = |path: &Path| {
            if read_text(path).ok().map(Zeroizing::new) != self.original_text {
                return Err(io::Error::other(
                    "another program has changed the file; try again",
                ));
            }
            Ok(())
        };
        let mut bytes = Zeroizing::new(Vec::with_capacity(KEY_FILE_CAPACITY));
        match &self.source {
            KeySource::Seed(key) => {
                let file = PlainFile {
                    format_version: PLAIN_VERSION,
                    account: self.account,
                    seed: const_hex::encode(key.get_seed().as_slice()).into(),
                };
                serde_json::to_writer(&mut *bytes, &file)
            }
            source => {
                let file = ProtectedFile {
                    format_version: PROTECTED_VERSION,
                    account: self.account,
                    public_key: self.public_key,
                    key_source: source.clone(),
                };
                serde_json::to_writer_pretty(&mut *bytes, &file)
            }
        }
        .map_err(|cause| FileError::new(&self.path, cause))?;
        bytes.push(b'\n');
        write_file(&self.path, &bytes, PRIVATE_MODE, &check_replacement)
    }
}

/// An account and its signing key, in a file without protection.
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

    /// Reads the file at `path`, which must name its account. [`StoredKey`] reads any key file.
    pub fn load_file(path: &Path) -> Result<Self, FileError> {
        let stored = StoredKey::load_file(path)?;
        Ok(Self {
            account: stored.require_account()?,
            key: stored.read_secret_key(&|_| Err("the key has a passphrase".to_owned()))?,
        })
    }

    /// Writes the file at `path` with mode 0600. It refuses to replace another key that is not a
    /// test key, because that may be the only copy, and any protected key.
    pub fn save_file(&self, path: &Path) -> Result<(), FileError> {
        let public_key = self.key.get_public_key();
        let mut stored = StoredKey::new(
            path,
            public_key,
            KeySource::Seed(Box::new(self.key.clone())),
        );
        if path
            .metadata()
            .is_ok_and(|file| file.is_file() && file.len() > 0)
        {
            let existing = StoredKey::load_file(path).map_err(|_| {
                stored.build_error("the file exists and may be a damaged key; remove it first")
            })?;
            let test_key =
                (existing.account).map(|id| derive_test_account_key(id).get_public_key());
            if ![test_key, Some(public_key)].contains(&Some(existing.public_key))
                || existing.is_protected()
            {
                return Err(stored.build_error("the file holds another key; remove it first"));
            }
            stored.original_text = existing.original_text;
        }
        stored.record_account(self.account)
    }
}

/// Returns whether a user other than `user_id` and root can write a file with `mode` and `owner_id`.
fn has_foreign_writer(mode: u32, owner_id: u32, user_id: u32) -> bool {
    mode & FOREIGN_WRITE_MODE != 0 || ![user_id, 0].contains(&owner_id)
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

    #[test]
    fn count_another_owner_as_a_writer() {
        let files = [(0o644, 1_000), (0o644, 0), (0o664, 1_000), (0o444, 1_001)];
        let actual = files.map(|(mode, owner_id)| has_foreign_writer(mode, owner_id, 1_000));
        assert_eq!(actual, [false, false, true, true]);
    }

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
        let save_key = |key: &SigningKey| {
            let (account, key) = (AccountId(1), key.clone());
            KeyFile { account, key }.save_file(file.path())
        };
        save_key(&key).unwrap();
        let text = fs::read_to_string(&file).unwrap();
        fs::write(&file, format!("{text},")).unwrap();
        assert!(save_key(&other).is_err());
        fs::write(&file, format!("\u{feff}{text}")).unwrap();
        assert_eq!(
            StoredKey::load_file(file.path()).unwrap().public_key,
            key.get_public_key()
        );
    }

    #[test]
    fn keep_change_that_follows_the_read() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let path = file.path();
        KeyFile::derive_test_key(AccountId(1))
            .save_file(path)
            .unwrap();
        let [mut first, mut second] = [(); 2].map(|()| StoredKey::load_file(path).unwrap());
        first.record_account(AccountId(2)).unwrap();
        assert!(second.record_account(AccountId(3)).is_err());
        assert_eq!(KeyFile::load_file(path).unwrap().account, AccountId(2));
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
