//! The file that holds an operator's witness (`docs/protocol/witness.md`).
//!
//! It has one fixed-size record, which is overwritten under `flock` and never synced. The record
//! names the boot, so it also ends with a reboot if the file is not on tmpfs.

use std::{
    fs::{self, DirBuilder, File, OpenOptions},
    io::{self, Read},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, symlink},
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::{fs::OFlags, process::geteuid};
use vidalia_ceremony::IDENTITY_FILE;
use vidalia_replica::{WitnessRecord, WitnessStore, accept_secrets};
use vidalia_storage::{
    CHECKSUM_BYTES, FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult,
    append_checksum, strip_checksum,
};
use vidalia_system::files::FileError;
use vidalia_types::{Hash, OperatorIdentity, PublicKey, RegistryId, encode, hash_value};

use crate::config::Config;

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLWTNSS",
    version: 1,
};
/// Within one page, so that a killed process leaves no partial write.
const FILE_BYTES: usize = 1_024;

/// Whose witness a file holds.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Owner {
    boot_id: String,
    identity_key: PublicKey,
    /// The hash of the directory of the configuration file.
    directory_hash: Hash,
}

pub struct WitnessFile {
    path: PathBuf,
    owner: Owner,
    default_path: PathBuf,
    /// Whether it replaces the witness of an earlier operator in the same directory.
    is_new_operator: bool,
}

fn encode_file(owner: &Owner, record: &WitnessRecord) -> Vec<u8> {
    let mut bytes = [FORMAT.encode_header(), encode(&(owner, record))].concat();
    assert!(bytes.len() <= FILE_BYTES - CHECKSUM_BYTES);
    bytes.resize(FILE_BYTES - CHECKSUM_BYTES, 0);
    append_checksum(&mut bytes, HEADER_BYTES);
    bytes
}

/// Returns `None` for a damaged record or another version, which both count as a missing witness.
fn decode_file(bytes: &[u8]) -> Option<(Owner, WitnessRecord)> {
    let mut content = strip_checksum(bytes.strip_prefix(&FORMAT.encode_header()[..])?)?;
    BorshDeserialize::deserialize(&mut content).ok()
}

/// Fails if another user can change the file of `metadata`.
fn check_private(metadata: &fs::Metadata) -> io::Result<()> {
    let (user_id, owner_id, mode) = (geteuid().as_raw(), metadata.uid(), metadata.mode() & 0o777);
    match owner_id == user_id && mode & 0o022 == 0 {
        true => Ok(()),
        false => Err(io::Error::other(format!(
            "expected owner {user_id} and no write access for others, got owner {owner_id} and mode {mode:o}; remove it, or set witness_file"
        ))),
    }
}

/// Creates and returns the directory of `path`. With `must_be_private`, no other user may change it.
fn create_parent(path: &Path, must_be_private: bool) -> io::Result<&Path> {
    let directory = path.parent().unwrap_or(path);
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    if must_be_private {
        check_private(&fs::symlink_metadata(directory)?)
            .map_err(|error| io::Error::other(format!("its directory is not private: {error}")))?;
    }
    Ok(directory)
}

/// Returns the two parts of the name of a default witness, or of the link beside it.
fn split_name(path: &Path) -> Option<(&str, &str)> {
    path.file_stem()?.to_str()?.split_once('-')
}

impl WitnessFile {
    /// Locates the witness of `identity` in `config`, and accesses no witness.
    pub fn new(config: &Config, identity: &OperatorIdentity) -> Result<Self, FileError> {
        let boot_id = fs::read_to_string(BOOT_ID_PATH)
            .map_err(|cause| FileError::new(Path::new(BOOT_ID_PATH), cause))?;
        let directory = (config.directory.canonicalize())
            .map_err(|cause| FileError::new(&config.directory, cause))?;
        let owner = Owner {
            boot_id: boot_id.trim().to_owned(),
            identity_key: identity.identity_key,
            directory_hash: hash_value(
                "vidalia/witness/v1",
                &directory.as_os_str().as_encoded_bytes(),
            ),
        };
        let name = format!(
            "{:.16}-{:.16}",
            owner.directory_hash.to_string(),
            owner.identity_key.to_string()
        );
        let default_path = PathBuf::from(format!("/dev/shm/vidalia-{}/{name}", geteuid().as_raw()));
        Ok(Self {
            path: (config.witness_file.clone()).unwrap_or(default_path.clone()),
            default_path,
            owner,
            is_new_operator: false,
        })
    }

    /// Like `new`, and creates an unconfirmed witness if there is none.
    pub fn open(config: &Config, identity: &OperatorIdentity) -> Result<Self, FileError> {
        let file = Self::new(config, identity)?;
        file.edit_file(&|_| ())
            .map_err(|cause| FileError::new(&file.path, cause))?;
        Ok(file)
    }

    /// Like `open`, for a command beside the node. Each user has other default witnesses, so it
    /// creates one only for the owner of the secrets.
    pub fn open_for_administrator(
        config: &Config,
        identity: &OperatorIdentity,
    ) -> Result<Self, FileError> {
        let (file, path) = (
            Self::new(config, identity)?,
            config.secrets_directory.join(IDENTITY_FILE),
        );
        let metadata = path
            .metadata()
            .map_err(|cause| FileError::new(&path, cause))?;
        let (owner_id, user_id) = (metadata.uid(), geteuid().as_raw());
        if owner_id != user_id && !file.path.exists() {
            let message = format!(
                "it belongs to user {owner_id}, and user {user_id} has no witness of this operator; run this command as the user of the node"
            );
            return Err(FileError::new(&path, message));
        }
        Self::open(config, identity)
    }

    /// Like `open`, for a process that uses the operator's directories. It applies
    /// `trust_disk_after_reboot` to the files in `secrets`.
    pub fn open_for_operator(
        config: &Config,
        identity: &OperatorIdentity,
        secrets: &Arc<dyn FileSystem>,
        registry_id: RegistryId,
    ) -> Result<Arc<Self>, FileError> {
        let file = Self::open(config, identity)?;
        file.remove_stale_files()?;
        if config.trust_disk_after_reboot
            && let Err(error) = accept_secrets(secrets, &file, registry_id)
        {
            tracing::error!(%error, "trust_disk_after_reboot does not apply");
        }
        Ok(Arc::new(file))
    }

    /// Creates the witness of `identity`, whose keys are new.
    pub fn create(config: &Config, identity: &OperatorIdentity) -> Result<(), FileError> {
        let file = Self {
            is_new_operator: true,
            ..Self::new(config, identity)?
        };
        (file.edit_file(&|record| *record = WitnessRecord::for_new_operator()))
            .map_err(|cause| FileError::new(&file.path, cause))?;
        file.remove_stale_files()
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Removes each other witness to which a restore of the configuration could return: that of an
    /// earlier `witness_file` and, by default, that of another directory. A link beside the default
    /// path remembers any other one. Operators can share a directory, so those of other keys stay.
    fn remove_stale_files(&self) -> Result<(), FileError> {
        let is_default = self.path == self.default_path;
        let remove_files = || {
            let (directory_hash, key) = split_name(&self.default_path).unwrap_or_default();
            for entry in fs::read_dir(create_parent(&self.default_path, true)?)? {
                let path = entry?.path();
                let is_stale = split_name(&path).is_some_and(|other| {
                    other.1 == key && (is_default || other.0 == directory_hash)
                });
                if is_stale && path != self.path {
                    self.remove_stale_file(&path)?;
                }
            }
            match is_default {
                true => Ok(()),
                false => symlink(&self.path, self.default_path.with_extension("link")),
            }
        };
        match remove_files() {
            Err(cause) if is_default => return Err(FileError::new(&self.default_path, cause)),
            Err(error) => {
                tracing::warn!(%error, "cannot look for the witness of an earlier witness_file")
            }
            Ok(()) => {}
        }
        Ok(())
    }

    fn remove_stale_file(&self, path: &Path) -> io::Result<()> {
        let is_own = |target: &PathBuf| {
            let stored = fs::read(target).ok().and_then(|bytes| decode_file(&bytes));
            stored.is_some_and(|(owner, _)| owner.identity_key == self.owner.identity_key)
        };
        // One file can have several paths.
        let target = fs::read_link(path).ok().filter(|target| {
            is_own(target) && target.canonicalize().ok() != self.path.canonicalize().ok()
        });
        for path in target.as_deref().into_iter().chain([path]) {
            match fs::remove_file(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(())
    }

    fn open_locked(&self) -> io::Result<File> {
        create_parent(&self.path, self.path == self.default_path)?;
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600);
        let file = options
            .custom_flags(OFlags::NOFOLLOW.bits() as i32)
            .open(&self.path)?;
        check_private(&file.metadata()?)?;
        if !file.metadata()?.is_file() {
            return Err(io::Error::other("expected a regular file"));
        }
        file.lock()?;
        Ok(file)
    }

    fn edit_file(&self, edit: &dyn Fn(&mut WitnessRecord)) -> io::Result<WitnessRecord> {
        let (file, mut bytes) = (self.open_locked()?, Vec::with_capacity(FILE_BYTES));
        (&file).take(FILE_BYTES as u64).read_to_end(&mut bytes)?;
        if !bytes.is_empty() && !bytes.starts_with(&FORMAT.magic) {
            return Err(io::Error::other(
                "it is not a witness; remove it, or set witness_file to another path",
            ));
        }
        let stored = decode_file(&bytes).filter(|(owner, _)| owner.boot_id == self.owner.boot_id);
        let mut record = match stored {
            Some((owner, record)) if owner.identity_key == self.owner.identity_key => record,
            Some((owner, _))
                if !self.is_new_operator || owner.directory_hash != self.owner.directory_hash =>
            {
                return Err(io::Error::other(
                    "it is the witness of another operator; give each its own witness_file",
                ));
            }
            _ => WitnessRecord::default(),
        };
        edit(&mut record);
        let edited = encode_file(&self.owner, &record);
        if edited != bytes {
            file.write_all_at(&edited, 0)?;
        }
        Ok(record)
    }
}

impl WitnessStore for WitnessFile {
    fn update_record(&self, edit: &dyn Fn(&mut WitnessRecord)) -> StorageResult<WitnessRecord> {
        (self.edit_file(edit)).map_err(|cause| {
            StorageError::from_io("update witness_file", self.path.display(), cause)
        })
    }
}

#[cfg(test)]
mod tests {
    use vidalia_ceremony::OperatorSecrets;
    use vidalia_storage::MemoryFileSystem;
    use vidalia_types::{OperatorId, RestartDocument, SafetyState};

    use super::*;

    fn create_identity() -> OperatorIdentity {
        let [name, address, url] = ["a", "a:1", "http://a"].map(String::from);
        let directory = MemoryFileSystem::new();
        OperatorSecrets::create(
            &directory,
            &mut rand::rng(),
            OperatorId(0),
            name,
            address,
            url,
        )
        .unwrap()
    }

    fn build_config(directory: &tempfile::TempDir) -> Config {
        Config::new(OperatorId(0)).resolve_paths(directory.path())
    }

    fn is_confirmed(file: &WitnessFile) -> bool {
        file.edit_file(&|_| ()).unwrap().is_confirmed
    }

    #[test]
    fn keep_largest_record_until_a_reboot_or_damage() {
        let directory = tempfile::tempdir().unwrap();
        let mut config = build_config(&directory);
        config.witness_file = Some(directory.path().join("run/witness"));
        let mut file = WitnessFile::open(&config, &create_identity()).unwrap();
        let expected = WitnessRecord {
            registry_id: Some(RegistryId([1; 32])),
            reported_period: Some(vidalia_types::Period(2)),
            confirming_document: Some(Default::default()),
            restart_document: Some(RestartDocument::default()),
            vote_state: Some(SafetyState::default()),
            clock_origin_ms: Some(3),
            ..WitnessRecord::for_new_operator()
        };
        let write_record = |file: &WitnessFile| {
            file.edit_file(&|record| *record = expected.clone())
                .unwrap()
        };
        write_record(&file);
        assert_eq!(file.edit_file(&|_| ()).unwrap(), expected);
        file.owner.boot_id.replace_range(..1, "x");
        assert!(!is_confirmed(&file));
        write_record(&file);
        file.open_locked().unwrap().write_all_at(&[9], 900).unwrap();
        assert!(!is_confirmed(&file));
    }

    #[test]
    fn keep_witness_of_a_neighbor_and_remove_the_own_one_of_another_directory() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let ([first, second], identities) = (
            directories.each_ref().map(build_config),
            [(); 2].map(|()| create_identity()),
        );
        let files = identities.each_ref().map(|identity| {
            WitnessFile::create(&first, identity).unwrap();
            WitnessFile::new(&first, identity).unwrap()
        });
        assert!(files.iter().all(is_confirmed));
        fs::remove_file(&files[0].path).unwrap();
        let secrets = Arc::new(MemoryFileSystem::new()) as _;
        let copy = WitnessFile::open_for_operator(
            &second,
            &identities[1],
            &secrets,
            RegistryId::default(),
        )
        .unwrap();
        assert!(!files[1].path.exists() && !is_confirmed(&copy));
        fs::remove_file(&copy.path).unwrap();
    }

    #[test]
    fn create_no_witness_for_an_administrator_who_does_not_own_the_secrets() {
        let (directory, identity) = (tempfile::tempdir().unwrap(), create_identity());
        let config = build_config(&directory);
        let path = config.secrets_directory.join(IDENTITY_FILE);
        fs::create_dir(&config.secrets_directory).unwrap();
        if geteuid().is_root() {
            fs::write(&path, "").unwrap();
            std::os::unix::fs::chown(&path, Some(1), None).unwrap();
        } else {
            symlink("/", &path).unwrap();
        }
        let error = WitnessFile::open_for_administrator(&config, &identity).err();
        assert!(
            error
                .unwrap()
                .to_string()
                .contains("as the user of the node")
        );
        // A node that runs as this user has created its witness.
        let file = WitnessFile::open(&config, &identity).unwrap();
        WitnessFile::open_for_administrator(&config, &identity).unwrap();
        fs::remove_file(file.path).unwrap();
    }

    #[test]
    fn refuse_witness_file_of_a_neighbor() {
        let (directory, identities) = (
            tempfile::tempdir().unwrap(),
            [(); 2].map(|()| create_identity()),
        );
        let mut config = build_config(&directory);
        config.witness_file = Some(directory.path().join("witness"));
        let file = WitnessFile::open(&config, &identities[0]).unwrap();
        file.edit_file(&|record| record.is_confirmed = true)
            .unwrap();
        let error = WitnessFile::open(&config, &identities[1]).err().unwrap();
        assert!(error.to_string().contains("another operator") && is_confirmed(&file));
    }

    #[test]
    fn remove_witness_of_an_earlier_path_but_keep_it_across_starts() {
        let (directory, identity) = (tempfile::tempdir().unwrap(), create_identity());
        let (mut config, secrets) = (
            build_config(&directory),
            Arc::new(MemoryFileSystem::new()) as _,
        );
        WitnessFile::create(&config, &identity).unwrap();
        let mut path = PathBuf::new();
        for name in [Some("first"), Some("second"), Some("first"), None] {
            config.witness_file = name.map(|name| directory.path().join(name));
            let start_node = || {
                WitnessFile::open_for_operator(&config, &identity, &secrets, RegistryId::default())
                    .unwrap()
            };
            let file = start_node();
            assert!(!is_confirmed(&file), "{name:?}");
            file.edit_file(&|record| record.is_confirmed = true)
                .unwrap();
            assert!(is_confirmed(&start_node()), "{name:?}");
            path.clone_from(&file.path);
        }
        fs::remove_file(path).unwrap();
    }
}
