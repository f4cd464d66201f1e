//! The registries whose history a directory holds.

use std::{collections::BTreeSet, sync::Arc};

use vidalia_types::{ExecutionRecord, RegistryId};

use super::{frame::read_indexed_entry, index::Table, sealed::Shared};
use crate::{ArchiveStore, FileSystem, StorageResult, ignore_corruption};

/// Returns the registry ids of the lowest and the highest execution records in the sealed segments
/// that `directory` holds or lists. It skips what cannot be read, and changes nothing.
pub fn sample_registry_ids(
    directory: Arc<dyn FileSystem>,
    archive: Option<Arc<dyn ArchiveStore>>,
) -> StorageResult<BTreeSet<RegistryId>> {
    let (shared, _) = Shared::list_segments(directory.clone(), directory)?;
    if let Some(store) = archive {
        shared.archive.set(store).ok();
    }
    let (table, mut ids) = (Table::Executions, BTreeSet::new());
    let heights = shared.catalog.read().list_extreme_executions();
    for height in heights {
        let copies = ignore_corruption(shared.find_copies(table, &(height..height + 1)))?;
        for copy in copies.into_iter().flatten() {
            if let Some((file, index)) = ignore_corruption(shared.open_segment(copy))?.flatten()
                && let Some(span) = index.find_span(table, height)
            {
                let record = ignore_corruption(read_indexed_entry(&*file, span, (table, height)))?;
                ids.extend(record.map(|record: ExecutionRecord| record.digest.registry_id));
            }
        }
    }
    Ok(ids)
}
