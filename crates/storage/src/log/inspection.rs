//! Reads of a log that is not open, which change nothing.

use std::{collections::BTreeSet, sync::Arc};

use vidalia_types::{ExecutionRecord, RegistryId};

use super::{
    LogReader,
    frame::read_indexed_entry,
    index::{Index, Table, format_active_name},
    record::Summary,
    recovery::ScannedSegment,
    sealed::Shared,
};
use crate::{ArchiveStore, FileSystem, StorageResult, ignore_unreadable};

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
        let copies = ignore_unreadable(shared.find_copies(table, &(height..height + 1)))?;
        for copy in copies.into_iter().flatten() {
            if let Some((file, index)) = ignore_unreadable(shared.open_segment(copy))?.flatten()
                && let Some(span) = index.find_span(table, height)
            {
                let record = ignore_unreadable(read_indexed_entry(&*file, span, (table, height)))?;
                ids.extend(record.map(|record: ExecutionRecord| record.digest.registry_id));
            }
        }
    }
    Ok(ids)
}

/// Returns a reader of the local history in `data` and `bulk`. It needs no free disk space.
pub fn open_log_reader(
    data: Arc<dyn FileSystem>,
    bulk: Arc<dyn FileSystem>,
    registry_id: RegistryId,
) -> StorageResult<LogReader> {
    let (mut shared, active_numbers) = Shared::list_segments(data.clone(), bulk)?;
    let (catalog, mut index, mut summary) = (
        shared.catalog.get_mut(),
        Index::default(),
        Summary::default(),
    );
    if let Some(&number) = active_numbers.last()
        && let Some(file) = data.open_file(&format_active_name(number))?
    {
        let active = ScannedSegment::from_file(&*data, file, number)?;
        (catalog.active_file, index, summary) = (Some(active.file), active.index, active.summary);
    }
    catalog.raise_to_sealed_heights(&mut summary);
    let reader = LogReader::new(shared, registry_id);
    reader.extend_active(index, &summary);
    Ok(reader)
}
