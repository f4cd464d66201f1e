//! Shards: subdirectories of the bulk directory for old segments of a log without an archive.
//!
//! Each has a manifest file, so its segments are neither listed at the start nor kept in memory.
//! That file is durable before the first segment moves in, and until the last has moved out.

use std::collections::BTreeSet;

use vidalia_types::Height;

use super::{
    catalog::SegmentCopy,
    index::{SealedName, Table},
    manifest::{MAX_MANIFEST_ENTRIES, ManifestEntry, ManifestId, write_manifest},
    sealed::{Shared, format_shard_prefix, unpack_shard},
};
use crate::{StorageResult, archive::ObjectDigest, ignore_unreadable};

/// The caller of each method holds the `maintenance` lock.
impl Shared {
    /// Moves the oldest segments to a new shard if those below `height` fill one. Only those in the
    /// bulk directory count. A shard with a corrupt manifest file is removed first, and so rebuilt.
    pub(super) fn create_shard(&self, height: Height) -> StorageResult<()> {
        let catalog = self.catalog.read();
        let corrupt = (catalog.iterate_shards()).filter(|(_, keys)| keys.last_number.is_none());
        let corrupt_numbers = Vec::from_iter(corrupt.map(|(number, _)| number));
        let number = (catalog.iterate_shards().last()).map_or(0, |(number, _)| number + 1);
        drop(catalog);
        (corrupt_numbers.into_iter()).try_for_each(|number| self.remove_shard(number))?;

        // A segment with an unreadable sector stays in the data directory.
        let file_names = self.bulk.list_files()?;
        let bulk_names =
            BTreeSet::from_iter(file_names.iter().filter_map(|name| SealedName::parse(name)));
        let catalog = self.catalog.read();
        let copies = (catalog.iterate_local_below(height))
            .filter(|name| bulk_names.contains(name))
            .map(SegmentCopy::from_local)
            .filter(|copy| !catalog.corrupt.contains(copy));
        let copies = Vec::from_iter(copies.take(MAX_MANIFEST_ENTRIES));
        drop(catalog);
        if copies.len() < MAX_MANIFEST_ENTRIES {
            return Ok(());
        }
        let mut entries = Vec::new();
        for copy in copies {
            if let Some((_, index)) = ignore_unreadable(self.open_segment(copy))?.flatten() {
                entries.push(ManifestEntry::new(
                    copy.name,
                    &index,
                    ObjectDigest::default(),
                ));
            }
        }
        let (id, names) = (
            ManifestId::Shard(number),
            entries.iter().map(|entry| entry.name),
        );
        // The renames that sealed the segments must not be undone afterwards.
        self.data.sync_directory()?;
        let cache = self.manifests.lock();
        write_manifest(&*self.bulk, id, &entries)?;
        let mut catalog = self.catalog.write();
        catalog.set_manifest(id, &entries);
        catalog.set_local(names.clone(), false);
        drop((catalog, cache));
        for name in names {
            let path = format!("{}{name}", format_shard_prefix(number));
            self.bulk.rename_file(&name.to_string(), &path)?;
            self.open_segments.remove(SegmentCopy::from_local(name));
        }
        self.bulk.sync_directory()
    }

    /// Removes the oldest shard if it holds only heights below `height`, and none above the
    /// segment `next`. Returns whether it did. Its segments can then be pruned or archived.
    pub(super) fn remove_older_shard(
        &self,
        height: Height,
        next: Option<SealedName>,
    ) -> StorageResult<bool> {
        let end = next.map_or(height, |name| name.get_end_height());
        let catalog = self.catalog.read();
        let oldest = (catalog.iterate_shards())
            .map(|(number, keys)| (keys.get_last_key(Table::Commits), number))
            .filter(|(last_height, _)| *last_height < end.0)
            .min();
        drop(catalog);
        oldest.map_or(Ok(false), |(_, number)| {
            self.remove_shard(number).map(|()| true)
        })
    }

    /// Moves the segments of the shard `number` back to the bulk directory.
    fn remove_shard(&self, number: u64) -> StorageResult<()> {
        let id = ManifestId::Shard(number);
        let is_replaced = |name| Ok(self.catalog.read().has_local(name));
        let names = unpack_shard(&*self.bulk, number, is_replaced)?;
        let cache = self.manifests.lock();
        self.bulk.remove_file(&id.to_string())?;
        cache.remove(id);
        let mut catalog = self.catalog.write();
        catalog.remove_manifest(id);
        catalog.set_local(names.iter().copied(), true);
        drop((catalog, cache));
        for name in names {
            self.open_segments
                .remove(SegmentCopy::from_shard(number, name));
        }
        self.bulk.sync_directory()
    }
}
