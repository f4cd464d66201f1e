//! The escrow directory: whether it is mounted, and the key to which its files are encrypted.
//!
//! The operator's marker lists each key that it has used there, the current one last. A new file
//! replaces all others, so a return to a replaced key, which was probably destroyed, is refused.

use std::{io, path::Path, sync::Arc};

use parking_lot::Mutex;
use vidalia_ceremony::{EscrowSettings, EscrowTarget, format_escrow_stem};
use vidalia_storage::{
    DiskFileSystem, FileSystem, StorageError, StorageResult, ignore_corruption, read_atomic_file,
    write_atomic_file,
};
use vidalia_types::{EscrowPublicKey, OperatorIdentity};

use crate::{
    config::Config,
    directory_marker::PathRecord,
    escrow_key::{format_lost_key_name, format_secured_key_name},
};

/// In the secrets directory: the last path of the escrow directory.
const PATH_FILE: &str = "escrow-directory.public";
const MARKER_SUFFIX: &str = ".recipients";
const FORMAT_VERSION: u32 = 1;

/// The files of one operator in an escrow directory.
pub struct EscrowDirectory<'a> {
    pub directory: &'a dyn FileSystem,
    pub secrets: &'a dyn FileSystem,
    pub identity: &'a OperatorIdentity,
}

impl EscrowDirectory<'_> {
    fn get_path_record(&self) -> PathRecord<'_> {
        PathRecord {
            directory: self.secrets,
            name: PATH_FILE,
        }
    }

    fn format_marker_name(&self) -> String {
        format_escrow_stem(self.identity) + MARKER_SUFFIX
    }

    /// Checks that the operator may store a file for `public_key`, and returns the keys that it has
    /// used. It writes nothing.
    pub fn check_target(&self, public_key: EscrowPublicKey) -> StorageResult<Vec<EscrowPublicKey>> {
        let location = self.directory.get_location();
        let build_error = |message: String| {
            StorageError::from_io("use escrow_directory", &location, io::Error::other(message))
        };
        let stem = format_escrow_stem(self.identity);
        if let Some(path) = (self.get_path_record()).find_missing_path(self.directory, &[&stem])? {
            return Err(build_error(format!(
                "it has none of the files {stem}* that were in {path}: mount it, or move them \
                 there; if they are lost, remove {}/{PATH_FILE}",
                self.secrets.get_location()
            )));
        }
        let name = self.format_marker_name();
        let marker = read_atomic_file(self.directory, &name, FORMAT_VERSION);
        let used_keys: Vec<_> = ignore_corruption(marker)?.flatten().unwrap_or_default();
        match used_keys.split_last() {
            Some((current, replaced)) if replaced.contains(&public_key) => {
                Err(build_error(format!(
                    "escrow_public_key {public_key} was replaced by {current}: set that key or a new \
                 one; only if you still hold the earlier key, remove {name}"
                )))
            }
            _ => Ok(used_keys),
        }
    }

    /// Marks the directory while the key of `public_key` is in the secrets. A key that has left them
    /// together with `PATH_FILE` was lost with them, and not moved offline.
    fn track_secured_key(&self, public_key: EscrowPublicKey) -> StorageResult<()> {
        let key_name = format_secured_key_name(public_key);
        let marker_name = format!("{}.holds-{key_name}", format_escrow_stem(self.identity));
        let has_key = self.secrets.open_file(&key_name)?.is_some();
        match (has_key, self.directory.open_file(&marker_name)?.is_some()) {
            (true, false) => write_atomic_file(self.directory, &marker_name, FORMAT_VERSION, &()),
            (false, true) => {
                if self.secrets.open_file(PATH_FILE)?.is_none() {
                    let name = format_lost_key_name(public_key);
                    write_atomic_file(self.secrets, &name, FORMAT_VERSION, &())?;
                }
                self.directory.remove_file(&marker_name)
            }
            _ => Ok(()),
        }
    }

    /// Like `check_target`, and then marks the directory as used with `public_key`.
    fn mark_target(&self, public_key: EscrowPublicKey) -> StorageResult<()> {
        let mut used_keys = self.check_target(public_key)?;
        if used_keys.last() != Some(&public_key) {
            used_keys.push(public_key);
            let name = self.format_marker_name();
            write_atomic_file(self.directory, &name, FORMAT_VERSION, &used_keys)?;
        }
        self.track_secured_key(public_key)?;
        self.get_path_record().store_path(self.directory)
    }
}

fn read_current_config(config_file: &Path) -> Option<Config> {
    (Config::load_file(config_file))
        .inspect_err(|error| tracing::warn!(%error, "keeping the previous escrow_public_key"))
        .ok()
}

/// Returns the escrow of `config`. It follows a change of `escrow_public_key` in the configuration
/// file, because the administrator then destroys the previous key.
pub(crate) fn build_escrow_settings(
    config: &Config,
    secrets: Arc<dyn FileSystem>,
    identity: OperatorIdentity,
) -> Option<EscrowSettings> {
    let (path, config_file) = (config.escrow_directory.clone()?, config.file.clone());
    let current_key = Mutex::new(config.escrow_public_key?);
    let open_target = move || -> StorageResult<EscrowTarget> {
        let mut public_key = current_key.lock();
        if let Some(current) = config_file.as_deref().and_then(read_current_config) {
            if current
                .escrow_directory
                .is_some_and(|current| current != path)
            {
                let cause = io::Error::other("the setting has changed; restart the operator");
                let location = path.display().to_string();
                return Err(StorageError::from_io(
                    "use escrow_directory",
                    &location,
                    cause,
                ));
            }
            *public_key = current.escrow_public_key.unwrap_or(*public_key);
        }
        let directory = Arc::new(DiskFileSystem::open(&path)?);
        let escrow = EscrowDirectory {
            directory: &*directory,
            secrets: &*secrets,
            identity: &identity,
        };
        escrow.mark_target(*public_key)?;
        Ok((directory, *public_key))
    };
    Some(EscrowSettings {
        open_target: Arc::new(open_target),
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use vidalia_governance::testing::derive_identity;
    use vidalia_storage::MemoryFileSystem;
    use vidalia_types::OperatorId;

    use super::*;

    fn save_config(directory: &Path, key_byte: u8) -> Config {
        let config = Config {
            escrow_directory: Some("escrow".into()),
            escrow_public_key: Some(EscrowPublicKey([key_byte; 32])),
            ..Config::new(OperatorId(0))
        };
        config.save_file(&directory.join("config.toml")).unwrap();
        Config::load_file(&directory.join("config.toml")).unwrap()
    }

    /// Returns a function that gives the first byte of the key of the next escrow job, or its error.
    fn start_escrow(
        config: &Config,
        secrets: &MemoryFileSystem,
    ) -> impl Fn() -> Result<u8, String> + use<> {
        let (secrets, identity) = (Arc::new(secrets.clone()), derive_identity(config.operator));
        let settings = build_escrow_settings(config, secrets, identity).unwrap();
        move || match (settings.open_target)() {
            Ok((_, public_key)) => Ok(public_key.0[0]),
            Err(error) => Err(error.to_string()),
        }
    }

    #[test]
    fn follow_new_key_and_refuse_a_replaced_one() {
        let (directory, secrets) = (tempfile::tempdir().unwrap(), MemoryFileSystem::new());
        let open_target = start_escrow(&save_config(directory.path(), 1), &secrets);
        assert_eq!(open_target(), Ok(1));
        let config = save_config(directory.path(), 2);
        assert_eq!(open_target(), Ok(2));
        fs::write(config.file.unwrap(), "invalid").unwrap();
        assert_eq!(open_target(), Ok(2));

        // A new machine has the backup of the configuration, and secrets from the escrow.
        let open_target = start_escrow(&save_config(directory.path(), 1), &MemoryFileSystem::new());
        assert!(open_target().unwrap_err().contains("was replaced by 0202"));
        save_config(directory.path(), 2);
        assert_eq!(open_target(), Ok(2));
    }

    #[test]
    fn fail_once_the_configuration_names_another_directory() {
        let (directory, secrets) = (tempfile::tempdir().unwrap(), MemoryFileSystem::new());
        let mut config = save_config(directory.path(), 1);
        let open_target = start_escrow(&config, &secrets);
        config.escrow_directory = Some("other".into());
        config
            .save_file(&directory.path().join("config.toml"))
            .unwrap();
        assert!(open_target().unwrap_err().contains("restart the operator"));
    }

    #[test]
    fn record_loss_of_a_key_only_if_it_has_left_with_the_secrets() {
        for is_moved_offline in [false, true] {
            let (directory, secrets) = (tempfile::tempdir().unwrap(), MemoryFileSystem::new());
            let (config, key) = (save_config(directory.path(), 1), EscrowPublicKey([1; 32]));
            secrets.create_file(&format_secured_key_name(key)).unwrap();
            assert_eq!(start_escrow(&config, &secrets)(), Ok(1));
            if is_moved_offline {
                secrets.remove_file(&format_secured_key_name(key)).unwrap();
                assert_eq!(start_escrow(&config, &secrets)(), Ok(1));
            }
            let replaced = MemoryFileSystem::new();
            assert_eq!(start_escrow(&config, &replaced)(), Ok(1));
            let is_lost = [secrets, replaced].map(|secrets| {
                secrets
                    .open_file(&format_lost_key_name(key))
                    .unwrap()
                    .is_some()
            });
            assert_eq!(is_lost, [false, !is_moved_offline]);
        }
    }

    #[test]
    fn write_nothing_below_the_mount_point() {
        let (directory, secrets) = (tempfile::tempdir().unwrap(), MemoryFileSystem::new());
        let config = save_config(directory.path(), 1);
        let [mount_point, volume] = ["escrow", "volume"].map(|name| directory.path().join(name));
        assert_eq!(start_escrow(&config, &secrets)(), Ok(1));
        fs::rename(&mount_point, &volume).unwrap();
        let open_target = start_escrow(&config, &secrets);
        assert!(open_target().unwrap_err().contains("mount it"));
        // A rename replaces only an empty directory.
        fs::rename(&volume, &mount_point).unwrap();
        assert_eq!(open_target(), Ok(1));

        fs::remove_dir_all(&mount_point).unwrap();
        secrets.remove_file(PATH_FILE).unwrap();
        assert_eq!(open_target(), Ok(1));
    }
}
