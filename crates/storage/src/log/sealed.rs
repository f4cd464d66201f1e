//! Finding and opening sealed segments, in the local directories and in the archive.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Arc, OnceLock},
};

use parking_lot::{Mutex, RwLock};
use vidalia_types::Height;

use super::{
    catalog::{Catalog, Group, Location, SegmentCopy},
    index::{Index, PREFIX, SealedName, Table, parse_active_name},
    manifest::{
        MAX_MANIFEST_ENTRIES, ManifestEntry, ManifestFile, ManifestId, compute_coverage,
        write_manifest,
    },
    segment::read_index,
};
use crate::{
    ArchiveStore, File, FileSystem, StorageError, StorageResult, TEMPORARY_SUFFIX,
    archive::ArchivedFile, cache::SegmentCache, ignore_corruption, ignore_unreadable,
};

/// Most sealed segments that are open, with their indexes in memory.
const MAX_OPEN_SEGMENTS: usize = 16;
/// Most manifest files whose entries are in memory, at about 0.6 MB each.
const MAX_LOADED_MANIFESTS: usize = 8;

pub(super) type OpenSegment = (Arc<dyn File>, Arc<Index>);
type ManifestCache = SegmentCache<ManifestId, Arc<Vec<ManifestEntry>>>;

/// The state of `LogMaintenance`.
#[derive(Default)]
pub(super) struct MaintenanceState {
    /// A restart replays no block below this height.
    pub(super) replay_start: Height,
    /// The number of times that a backfilled segment has replaced a file of the same name.
    pub(super) replacement_count: u64,
    /// The segments whose upload has failed since all others were last archived.
    pub(super) failed_uploads: BTreeSet<SealedName>,
}

/// What all handles of a log share. Locks are taken in the order of the fields.
pub(super) struct Shared {
    pub(super) data: Arc<dyn FileSystem>,
    pub(super) bulk: Arc<dyn FileSystem>,
    pub(super) archive: OnceLock<Arc<dyn ArchiveStore>>,
    /// Held while local files of sealed segments change, and never while the archive is accessed.
    pub(super) maintenance: Mutex<MaintenanceState>,
    /// Held while a manifest file is read or written, so that it agrees with the catalog.
    pub(super) manifests: Mutex<ManifestCache>,
    pub(super) catalog: RwLock<Catalog>,
    pub(super) open_segments: SegmentCache<SegmentCopy, OpenSegment>,
}

/// Returns the start of the path of each file in the shard `number`.
pub(super) fn format_shard_prefix(number: u64) -> String {
    format!("log-shard-{number:06}/")
}

/// Moves the segments of each shard in `data`, which predates the separate directory `bulk`, to
/// `data` itself. `LogMaintenance::move_below` then moves them to a new shard in `bulk`.
fn unpack_shards(data: &dyn FileSystem, bulk: &dyn FileSystem) -> StorageResult<()> {
    for manifest_name in data.list_files_with_prefix(PREFIX)? {
        let Some(ManifestId::Shard(number)) = ManifestId::parse(&manifest_name) else {
            continue;
        };
        unpack_shard(data, number, |name| {
            let name = name.to_string();
            Ok(data.open_file(&name)?.is_some() || bulk.open_file(&name)?.is_some())
        })?;
        data.remove_file(&manifest_name)?;
        data.sync_directory()?;
    }
    Ok(())
}

/// Durably moves the segments of the shard `number` to `directory` itself, and returns their names.
/// Removes those for which `is_replaced` reports a backfilled file of the same name.
pub(super) fn unpack_shard(
    directory: &dyn FileSystem,
    number: u64,
    is_replaced: impl Fn(SealedName) -> StorageResult<bool>,
) -> StorageResult<Vec<SealedName>> {
    let (prefix, mut names) = (format_shard_prefix(number), Vec::new());
    for path in directory.list_files_with_prefix(&prefix)? {
        let Some(name) = SealedName::parse(&path[prefix.len()..]) else {
            continue;
        };
        if is_replaced(name)? {
            directory.remove_file(&path)?;
        } else {
            directory.rename_file(&path, &name.to_string())?;
            names.push(name);
        }
    }
    directory.sync_directory()?;
    Ok(names)
}

fn remove_temporary_files(directory: &dyn FileSystem) -> StorageResult<()> {
    (directory.list_files_with_prefix(PREFIX)?.iter())
        .filter(|name| name.ends_with(TEMPORARY_SUFFIX))
        .try_for_each(|name| directory.remove_file(name))
}

impl Shared {
    /// Like `list_segments`, after removing the log's temporary files and misplaced shards.
    pub(super) fn open(
        data: Arc<dyn FileSystem>,
        bulk: Arc<dyn FileSystem>,
    ) -> StorageResult<(Self, BTreeSet<u64>)> {
        if data.get_location() != bulk.get_location() {
            unpack_shards(&*data, &*bulk)?;
            remove_temporary_files(&*bulk)?;
        }
        remove_temporary_files(&*data)?;
        Self::list_segments(data, bulk)
    }

    /// Lists the segments, and changes nothing. Also returns the numbers of the active segments.
    pub(super) fn list_segments(
        data: Arc<dyn FileSystem>,
        bulk: Arc<dyn FileSystem>,
    ) -> StorageResult<(Self, BTreeSet<u64>)> {
        let (mut sealed_names, mut active_numbers, mut manifest_ids) =
            (Vec::new(), BTreeSet::new(), Vec::new());
        let is_separate = data.get_location() != bulk.get_location();
        let directories = [(&data, true, !is_separate), (&bulk, false, true)];
        for (directory, is_data, is_bulk) in
            directories.into_iter().take(1 + usize::from(is_separate))
        {
            for name in directory.list_files_with_prefix(PREFIX)? {
                sealed_names.extend(SealedName::parse(&name));
                active_numbers.extend(parse_active_name(&name).filter(|_| is_data));
                // An archive manifest that is still in `data` counts as corrupt until it has moved.
                let is_listed = |id: &_| is_bulk || matches!(id, ManifestId::Archive(_));
                manifest_ids.extend(ManifestId::parse(&name).filter(is_listed));
            }
        }
        let mut catalog = Catalog::from_local(sealed_names);
        for id in manifest_ids {
            let coverage = ManifestFile::open(&*bulk, id)
                .and_then(|file| file.read_coverage())
                .inspect_err(|error| tracing::warn!(%error, "cannot read a manifest file"));
            let listed = ignore_corruption(coverage)?.unwrap_or_default();
            catalog.manifests.insert(
                id,
                Group {
                    intact: listed.clone(),
                    listed,
                },
            );
        }
        let shared = Self {
            data,
            bulk,
            archive: OnceLock::new(),
            maintenance: Mutex::default(),
            manifests: Mutex::new(SegmentCache::new(MAX_LOADED_MANIFESTS)),
            catalog: RwLock::new(catalog),
            open_segments: SegmentCache::new(MAX_OPEN_SEGMENTS),
        };
        Ok((shared, active_numbers))
    }

    pub(super) fn get_archive_store(&self) -> StorageResult<&Arc<dyn ArchiveStore>> {
        (self.archive.get()).ok_or_else(|| StorageError::from_unavailability("none is configured"))
    }

    /// Returns the copies that may have one of `keys` of `table`, in ascending order.
    pub(super) fn find_copies(
        &self,
        table: Table,
        keys: &Range<u64>,
    ) -> StorageResult<Vec<SegmentCopy>> {
        let catalog = self.catalog.read();
        let mut copies = catalog.find_local(table, keys);
        let groups =
            (catalog.manifests.iter()).filter(|(_, group)| group.listed.has_any_key(table, keys));
        let ids = Vec::from_iter(groups.map(|(id, _)| *id));
        drop(catalog);
        for id in ids {
            let entries = self.load_manifest(&self.manifests.lock(), id)?;
            let Some(entries) = entries else {
                return self.find_copies(table, keys);
            };
            let matching = entries
                .iter()
                .filter(|entry| entry.has_any_key(table, keys));
            copies.extend(matching.map(|entry| SegmentCopy::from_entry(id, entry)));
        }
        copies.sort_unstable();
        Ok(copies)
    }

    /// Returns the entries of the manifest file `id`, or `None` if its shard has been removed. If
    /// it is corrupt, its keys become gaps.
    fn load_manifest(
        &self,
        cache: &ManifestCache,
        id: ManifestId,
    ) -> StorageResult<Option<Arc<Vec<ManifestEntry>>>> {
        if !self.catalog.read().manifests.contains_key(&id) {
            return Ok(None);
        }
        let result = cache.get_or_load(id, || {
            let entries = ManifestFile::open(&*self.bulk, id)?.read_entries()?;
            let coverage = compute_coverage(entries.iter());
            if coverage != self.catalog.read().manifests[&id].listed {
                return Err(StorageError::from_corruption(
                    id,
                    "its key ranges have changed",
                ));
            }
            Ok(Arc::new(entries))
        });
        let result = result.map_err(StorageError::into_recoverable);
        if let Err(error @ StorageError::Corrupt { .. }) = &result {
            tracing::warn!(%error, "cannot read a manifest file");
            let mut catalog = self.catalog.write();
            catalog.set_manifest(id, &[]);
            catalog.checkpoint_loss_count += 1;
        }
        result.map(Some)
    }

    /// Durably adds `entry` to the last manifest file, or to a new one if that is full or corrupt.
    pub(super) fn add_manifest_entry(&self, entry: ManifestEntry) -> StorageResult<()> {
        let cache = self.manifests.lock();
        let catalog = self.catalog.read();
        let last_id = catalog
            .manifests
            .range(..ManifestId::Shard(0))
            .next_back()
            .map(|(id, _)| *id);
        drop(catalog);
        let (mut id, mut entries) = (ManifestId::Archive(0), Vec::new());
        if let Some(last_id @ ManifestId::Archive(number)) = last_id {
            (id, entries) = match ignore_unreadable(self.load_manifest(&cache, last_id))?.flatten()
            {
                Some(entries) if entries.len() < MAX_MANIFEST_ENTRIES => {
                    (last_id, entries.to_vec())
                }
                _ => (ManifestId::Archive(number + 1), Vec::new()),
            };
        }
        let copy = SegmentCopy::from_entry(id, &entry);
        entries.retain(|other| *other != entry);
        entries.push(entry);
        write_manifest(&*self.bulk, id, &entries)?;
        cache.remove(id);
        let mut catalog = self.catalog.write();
        catalog.corrupt.remove(&copy);
        catalog.set_manifest(id, &entries);
        Ok(())
    }

    /// Opens `copy`, and records whether it is corrupt. Returns `None` if it has been pruned or
    /// moved since it was found.
    pub(super) fn open_segment(&self, copy: SegmentCopy) -> StorageResult<Option<OpenSegment>> {
        let result = self.open_segments.get_or_load(copy, || {
            let file = self.open_file(copy)?;
            let index = read_index(&*file, copy.name)?;
            Ok((file, Arc::new(index)))
        });
        let result = result.map_err(StorageError::into_recoverable);
        let is_corrupt = result.as_ref().is_err_and(StorageError::is_corruption);
        if (is_corrupt || result.is_ok())
            && is_corrupt != self.catalog.read().corrupt.contains(&copy)
        {
            if let Location::Manifest(id, _) = copy.location {
                let cache = self.manifests.lock();
                let Some(entries) = self.load_manifest(&cache, id)? else {
                    return Ok(None);
                };
                let mut catalog = self.catalog.write();
                catalog.set_corrupt(copy, is_corrupt);
                catalog.set_manifest(id, &entries);
            } else {
                let mut catalog = self.catalog.write();
                if !catalog.has_local(copy.name) {
                    return Ok(None);
                }
                catalog.set_corrupt(copy, is_corrupt);
            }
            if let Err(error) = &result {
                tracing::warn!(%error, "log segment {} is corrupt or missing", copy.name);
            }
        }
        result.map(Some)
    }

    fn open_file(&self, copy: SegmentCopy) -> StorageResult<Arc<dyn File>> {
        let name = copy.name.to_string();
        if let Location::Manifest(ManifestId::Archive(_), digest) = copy.location {
            return Ok(Arc::new(ArchivedFile::open(
                self.get_archive_store()?.clone(),
                &name,
                digest,
            )?));
        }
        if let Location::Manifest(ManifestId::Shard(number), _) = copy.location {
            // A concurrent rename can move the file in either direction.
            let path = format_shard_prefix(number) + &name;
            for path in [&path, &name, &path] {
                if let Some(file) = self.bulk.open_file(path)? {
                    return Ok(file);
                }
            }
        }
        // A move creates the file in `bulk` before it removes the one in `data`.
        for directory in [&self.data, &self.bulk] {
            if let Some(file) = directory.open_file(&name)? {
                return Ok(file);
            }
        }
        Err(StorageError::from_corruption(name, "the file is missing"))
    }
}
