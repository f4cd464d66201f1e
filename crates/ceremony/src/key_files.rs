//! The two copies of the key ring in the secrets directory.
//!
//! A file is overwritten only if the ring replaces its content. Any other file may hold the last
//! copy of a share, so it is renamed instead: a *quarantined* file is damaged or from a backup, and
//! a *foreign* file belongs to another operator.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{
    File, FileSystem, StorageError, StorageResult, TEMPORARY_SUFFIX, read_atomic_file,
    write_atomic_file,
};
use vidalia_types::{OperatorId, OperatorIdentity, PublicKey};

use crate::key_ring::{KeyRing, access_secrets};

/// The copies, in the order in which they are written.
pub const KEY_FILES: [&str; 2] = ["epoch.secret", "epoch-copy.secret"];
const QUARANTINED_PREFIX: &str = "epoch-quarantined-";
pub(crate) const FOREIGN_PREFIX: &str = "epoch-foreign-";
const FORMAT_VERSION: u32 = 2;
/// The format that holds only a `KeyRing`.
pub(crate) const BARE_FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Owner {
    id: OperatorId,
    identity_key: PublicKey,
}

/// The content of each of `KEY_FILES`.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyFile {
    owner: Owner,
    /// Increases by 1 with each write of a changed `ring`.
    pub generation: u64,
    pub ring: KeyRing,
}

enum StoredCopy {
    Missing,
    Valid(KeyFile),
    /// A valid file of `BARE_FORMAT_VERSION`.
    Bare(KeyRing),
    Foreign,
    /// A `Corrupt` or an `Io` error.
    Damaged(StorageError),
}

impl StoredCopy {
    /// Reads `name` from the disk, bypassing the page cache. Only a newer format is an error.
    fn read_from(directory: &dyn FileSystem, name: &str, owner: Owner) -> StorageResult<Self> {
        evict_cached_pages(directory, name);
        let result = access_secrets(|| match read_atomic_file(directory, name, FORMAT_VERSION) {
            Err(StorageError::Version {
                actual: BARE_FORMAT_VERSION,
                ..
            }) => Ok(read_atomic_file(directory, name, BARE_FORMAT_VERSION)?.map(Self::Bare)),
            result => result.map(|file| file.map(Self::Valid)),
        });
        Ok(match result {
            Ok(Some(Self::Valid(file))) if file.owner != owner => Self::Foreign,
            Ok(Some(Self::Bare(ring))) if !ring.has_only_keys_of(owner.id) => Self::Foreign,
            Ok(copy) => copy.unwrap_or(Self::Missing),
            Err(error @ StorageError::Version { .. }) => return Err(error),
            Err(error) => Self::Damaged(error),
        })
    }

    fn describe_fault(&self, name: &str) -> Option<String> {
        match self {
            Self::Valid(_) | Self::Bare(_) => None,
            Self::Missing => Some(format!("{name} is missing")),
            Self::Foreign => Some(format!("{name} belongs to another operator")),
            Self::Damaged(error) => Some(error.to_string()),
        }
    }
}

impl KeyFile {
    pub fn new(identity: &OperatorIdentity, ring: KeyRing) -> Self {
        let (id, identity_key) = (identity.id, identity.identity_key);
        Self {
            owner: Owner { id, identity_key },
            generation: 0,
            ring,
        }
    }

    /// Returns the valid copy with the highest generation, or an empty ring if there is none. A
    /// failed read may be transient, so it is an error unless the other copy is valid.
    pub fn read_newest(
        directory: &dyn FileSystem,
        identity: &OperatorIdentity,
    ) -> StorageResult<Self> {
        let empty = Self::new(identity, KeyRing::default());
        let (mut candidates, mut read_error) = (Vec::new(), None);
        for name in KEY_FILES {
            match StoredCopy::read_from(directory, name, empty.owner)? {
                StoredCopy::Valid(file) => candidates.push((Some(file.generation), file)),
                StoredCopy::Bare(ring) => candidates.push((None, Self::new(identity, ring))),
                StoredCopy::Damaged(error) if !error.is_corruption() => read_error = Some(error),
                _ => {}
            }
        }
        let newest = (candidates.into_iter()).max_by_key(|(generation, _)| *generation);
        match (newest, read_error) {
            (Some((_, file)), _) => Ok(file),
            (None, Some(error)) => Err(error),
            (None, None) => Ok(empty),
        }
    }

    /// Makes both copies durably equal to `self`. Returns the number of files that it quarantined.
    pub fn store_copies(&self, directory: &dyn FileSystem) -> StorageResult<usize> {
        self.repair_copies(directory, false)
    }

    /// Like `store_copies`. If `are_copies_own`, this process wrote the files from its ring, so a
    /// damaged one is counted but only overwritten.
    pub fn repair_copies(
        &self,
        directory: &dyn FileSystem,
        are_copies_own: bool,
    ) -> StorageResult<usize> {
        let mut quarantined_count = 0;
        for name in KEY_FILES {
            erase_file(directory, &format!("{name}{TEMPORARY_SUFFIX}"))?;
            let copy = StoredCopy::read_from(directory, name, self.owner)?;
            let is_first_write = self.generation == 0 && matches!(copy, StoredCopy::Missing);
            if let Some(fault) = copy.describe_fault(name).filter(|_| !is_first_write) {
                tracing::warn!(fault, "rewriting a copy of the epoch secrets");
            }
            match copy {
                StoredCopy::Valid(file) if file == *self => {
                    // A read-only copy is reported before a resharing needs it.
                    directory.open_writable_file(name)?;
                    continue;
                }
                StoredCopy::Valid(file)
                    if Some(file.generation) == self.generation.checked_sub(1) => {}
                StoredCopy::Bare(ring) if ring == self.ring => {}
                StoredCopy::Missing => {}
                StoredCopy::Damaged(_) if are_copies_own => quarantined_count += 1,
                StoredCopy::Foreign => rename_with_prefix(directory, name, FOREIGN_PREFIX)?,
                StoredCopy::Valid(_) | StoredCopy::Bare(_) | StoredCopy::Damaged(_) => {
                    rename_with_prefix(directory, name, QUARANTINED_PREFIX)?;
                    quarantined_count += 1;
                }
            }
            replace_secret_file(directory, name, FORMAT_VERSION, self)?;
        }
        Ok(quarantined_count)
    }
}

/// Describes each of `KEY_FILES` that is not a valid copy for `identity`. It writes nothing.
pub fn list_key_file_faults(
    directory: &dyn FileSystem,
    identity: &OperatorIdentity,
) -> StorageResult<Vec<String>> {
    let (owner, mut faults) = (KeyFile::new(identity, KeyRing::default()).owner, Vec::new());
    for name in KEY_FILES {
        faults.extend(StoredCopy::read_from(directory, name, owner)?.describe_fault(name));
    }
    Ok(faults)
}

pub(crate) fn list_quarantined_files(directory: &dyn FileSystem) -> StorageResult<Vec<String>> {
    list_files_with_prefix(directory, QUARANTINED_PREFIX)
}

/// Returns the files of other operators, which only an administrator removes.
pub fn list_foreign_files(directory: &dyn FileSystem) -> StorageResult<Vec<String>> {
    list_files_with_prefix(directory, FOREIGN_PREFIX)
}

pub(crate) fn list_files_with_prefix(
    directory: &dyn FileSystem,
    prefix: &str,
) -> StorageResult<Vec<String>> {
    let mut names = directory.list_files()?;
    names.retain(|name| name.starts_with(prefix));
    Ok(names)
}

pub(crate) fn rename_with_prefix(
    directory: &dyn FileSystem,
    name: &str,
    prefix: &str,
) -> StorageResult<()> {
    let used_names = list_files_with_prefix(directory, prefix)?;
    let new_name = (0..=used_names.len())
        .map(|index| format!("{prefix}{index}.secret"))
        .find(|new_name| !used_names.contains(new_name))
        .expect("the candidates outnumber used_names");
    directory.rename_file(name, &new_name)?;
    directory.sync_directory()
}

/// Makes the next read of `name` come from the disk. That read reports any error.
pub(crate) fn evict_cached_pages(directory: &dyn FileSystem, name: &str) {
    if let Ok(Some(file)) = directory.open_file(name) {
        file.evict_cached_pages();
    }
}

/// The blocks of a removed file would otherwise keep secrets until the file system reuses them.
fn overwrite_with_zeros(file: &dyn File) -> StorageResult<()> {
    file.write_at(0, &vec![0; file.get_length()? as usize])?;
    file.sync()
}

/// Durably replaces `name` with `value`, then overwrites the replaced file.
pub(crate) fn replace_secret_file(
    directory: &dyn FileSystem,
    name: &str,
    version: u32,
    value: &impl BorshSerialize,
) -> StorageResult<()> {
    let replaced = directory.open_writable_file(name)?;
    access_secrets(|| write_atomic_file(directory, name, version, value))?;
    replaced.map_or(Ok(()), |file| overwrite_with_zeros(&*file))
}

/// Overwrites and durably removes `name`, if it exists.
pub(crate) fn erase_file(directory: &dyn FileSystem, name: &str) -> StorageResult<()> {
    let Some(file) = directory.open_writable_file(name)? else {
        return Ok(());
    };
    overwrite_with_zeros(&*file)?;
    directory.remove_file(name)?;
    directory.sync_directory()
}
