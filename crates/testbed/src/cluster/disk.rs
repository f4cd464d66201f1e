//! Faults of the directories of an operator that is not running.
//!
//! Local operators share immutable files by hard links, so no file is ever changed in place.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use vidalia_node::config::Config;

/// The directories of one operator.
#[derive(Clone)]
pub struct Disk {
    data_directories: Vec<PathBuf>,
    secrets_directory: PathBuf,
}

fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

fn remove_files(directory: &Path) -> io::Result<()> {
    list_files(directory)?.iter().try_for_each(fs::remove_file)
}

/// Returns the directory beside `directory` that holds its copy from `snapshot_at_ms`.
fn get_copy_directory(directory: &Path, snapshot_at_ms: u64) -> PathBuf {
    directory.with_added_extension(format!("at-{snapshot_at_ms}"))
}

/// Returns whether a running operator never changes the file at `path`, or does not read it after a crash.
fn is_linkable(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("sealed" | "complete" | "tmp") => true,
        Some(_) => false,
        None => name.starts_with("history-index-") || name.starts_with("receipts-"),
    }
}

/// Copies the tree `source` to the new directory `target`, and links the files that satisfy `should_link`.
/// It skips a file that a running operator deletes meanwhile.
fn copy_tree(source: &Path, target: &Path, should_link: fn(&Path) -> bool) -> io::Result<()> {
    fs::create_dir(target)?;
    fs::set_permissions(target, source.metadata()?.permissions())?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (path, copy) = (entry.path(), target.join(entry.file_name()));
        let result = if path.is_dir() {
            copy_tree(&path, &copy, should_link)
        } else if should_link(&path) {
            fs::hard_link(&path, copy)
        } else {
            fs::copy(&path, copy).map(drop)
        };
        if path.exists() {
            result?;
        }
    }
    Ok(())
}

/// Copies the tree `source`, whose operator may be running, to the new directory `target`.
pub fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    copy_tree(source, target, is_linkable)
}

fn remove_tree(directory: &Path) -> io::Result<()> {
    match directory.try_exists()? {
        true => fs::remove_dir_all(directory),
        false => Ok(()),
    }
}

/// Replaces `target` with a copy of `source` once that copy is complete, so that an interruption
/// leaves no partial `target`.
fn replace_tree(source: &Path, target: &Path, should_link: fn(&Path) -> bool) -> io::Result<()> {
    let [next, previous] = ["next", "previous"].map(|suffix| target.with_added_extension(suffix));
    remove_tree(&next)?;
    remove_tree(&previous)?;
    copy_tree(source, &next, should_link)?;
    if target.try_exists()? {
        fs::rename(target, &previous)?;
    }
    fs::rename(next, target)?;
    remove_tree(&previous)
}

impl Disk {
    pub fn from_config(config: &Config) -> Self {
        let mut data_directories = vec![
            config.data_directory.clone(),
            config.get_bulk_directory().to_owned(),
        ];
        data_directories.dedup();
        Self {
            data_directories,
            secrets_directory: config.secrets_directory.clone(),
        }
    }

    /// Iterates over the directories that are inside no other one.
    fn iterate_directories(&self) -> impl Iterator<Item = &PathBuf> {
        let directories = (self.data_directories.iter()).chain([&self.secrets_directory]);
        directories.clone().filter(move |directory| {
            !(directories.clone()).any(|other| other != *directory && directory.starts_with(other))
        })
    }

    /// Deletes the data, and keeps the secrets.
    pub fn wipe_data(&self) -> io::Result<()> {
        self.data_directories
            .iter()
            .try_for_each(|directory| remove_files(directory))
    }

    /// Copies the data and the secrets for `restore_copy`.
    pub fn save_copy(&self, snapshot_at_ms: u64) -> io::Result<()> {
        self.iterate_directories().try_for_each(|directory| {
            let copy = get_copy_directory(directory, snapshot_at_ms);
            replace_tree(directory, &copy, is_linkable)
        })
    }

    /// Links every file, because an operator unshares one when it opens it for writing.
    pub fn restore_copy(&self, snapshot_at_ms: u64) -> io::Result<()> {
        self.iterate_directories().try_for_each(|directory| {
            let copy = get_copy_directory(directory, snapshot_at_ms);
            replace_tree(&copy, directory, |_| true)
        })
    }

    pub fn remove_copy(&self, snapshot_at_ms: u64) -> io::Result<()> {
        self.iterate_directories().try_for_each(|directory| {
            fs::remove_dir_all(get_copy_directory(directory, snapshot_at_ms))
        })
    }

    /// Flips `bit_count` bits of the data, and returns the changed files. Each bit is in a
    /// uniformly chosen file, so that the small log is hit as often as a large file of terms.
    pub fn flip_bits(&self, bit_count: u32, seed: u64) -> io::Result<Vec<PathBuf>> {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut paths = Vec::new();
        for directory in &self.data_directories {
            paths.extend(list_files(directory)?);
        }
        paths.retain(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 0));
        let mut changed_paths = std::collections::BTreeSet::new();
        for _ in 0..bit_count {
            let Some(path) = paths.choose(&mut rng) else {
                break;
            };
            if path.metadata()?.nlink() > 1 {
                let copy = path.with_added_extension("copy");
                fs::copy(path, &copy)?;
                fs::rename(copy, path)?;
            }
            let file = File::options().read(true).write(true).open(path)?;
            let offset = rng.random_range(0..file.metadata()?.len());
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
            changed_paths.insert(path.clone());
        }
        Ok(changed_paths.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a disk with the files `data/log`, `data/terms`, which is a link to `shared`, and
    /// `secrets/share`.
    fn create_disk(root: &Path) -> Disk {
        let disk = Disk {
            data_directories: vec![root.join("data")],
            secrets_directory: root.join("secrets"),
        };
        disk.iterate_directories()
            .for_each(|directory| fs::create_dir(directory).unwrap());
        for name in ["shared", "data/log", "secrets/share"] {
            fs::write(root.join(name), [0; 1_000]).unwrap();
        }
        fs::hard_link(root.join("shared"), root.join("data/terms")).unwrap();
        disk
    }

    fn count_set_bits(path: PathBuf) -> u32 {
        fs::read(path)
            .unwrap()
            .iter()
            .map(|byte| byte.count_ones())
            .sum()
    }

    #[test]
    fn flip_bits_only_in_the_own_data() {
        let root = tempfile::tempdir().unwrap();
        assert_eq!(create_disk(root.path()).flip_bits(9, 1).unwrap().len(), 2);
        let count_bits = |name| count_set_bits(root.path().join(name));
        assert_eq!(count_bits("data/log") + count_bits("data/terms"), 9);
        assert_eq!(count_bits("shared") + count_bits("secrets/share"), 0);
    }

    #[test]
    fn restore_data_and_secrets_but_wipe_only_data() {
        let root = tempfile::tempdir().unwrap();
        let disk = create_disk(root.path());
        disk.save_copy(5).unwrap();
        for name in ["data/log", "data/new", "secrets/share"] {
            fs::write(root.path().join(name), [1]).unwrap();
        }
        disk.restore_copy(5).unwrap();
        assert_eq!(list_files(&root.path().join("data")).unwrap().len(), 2);
        assert_eq!(count_set_bits(root.path().join("data/log")), 0);
        disk.wipe_data().unwrap();
        assert!(list_files(&root.path().join("data")).unwrap().is_empty());
        assert_eq!(count_set_bits(root.path().join("secrets/share")), 0);
    }

    #[test]
    fn link_immutable_files_and_restore_subdirectories() {
        let root = tempfile::tempdir().unwrap();
        let (disk, data) = (create_disk(root.path()), root.path().join("data"));
        let get_inode = |path: PathBuf| path.metadata().unwrap().ino();
        let names = ["terms-0.sealed", "history-index-1", "retired/receipts-0"];
        fs::create_dir(data.join("retired")).unwrap();
        for name in names {
            fs::write(data.join(name), [1]).unwrap();
        }
        let inodes = names.map(|name| get_inode(data.join(name)));
        disk.save_copy(5).unwrap();
        fs::write(data.join("retired/receipts-1"), [1]).unwrap();
        disk.restore_copy(5).unwrap();
        assert_eq!(names.map(|name| get_inode(data.join(name))), inodes);
        assert!(!data.join("retired/receipts-1").exists());
    }

    #[test]
    fn keep_data_if_a_restore_fails() {
        let root = tempfile::tempdir().unwrap();
        assert!(create_disk(root.path()).restore_copy(5).is_err());
        assert_eq!(list_files(&root.path().join("data")).unwrap().len(), 2);
    }
}
