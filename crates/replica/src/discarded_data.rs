//! Removes the data of a newcomer that has followed lost blocks.
//!
//! Every thread of the process uses those files, so the next start removes them.

use std::sync::Arc;

use vidalia_storage::{
    BlockLog, FileSystem, LOG_PREFIX, Record, StorageResult, TERMS_PREFIX, ignore_corruption,
    read_atomic_file, write_atomic_file,
};
use vidalia_sync::SIGNED_STATE_PREFIX;
use vidalia_types::{RegistryId, SafetyState};

const MARKER_FILE: &str = "discard-data";
const FORMAT_VERSION: u32 = 1;
/// The files that hold the chain or are derived from it.
const DISCARDED_PREFIXES: [&str; 9] = [
    crate::recorded_conflict::FILE_NAME,
    LOG_PREFIX,
    TERMS_PREFIX,
    SIGNED_STATE_PREFIX,
    "recovery-",
    "snapshot-",
    "staged-",
    "history-index-",
    "block-signatures-",
];

/// Has the next start remove the chain from `data` and the bulk directory, and keep only `safety`.
pub(crate) fn mark_data_discarded(
    data: &dyn FileSystem,
    safety: &SafetyState,
) -> StorageResult<()> {
    write_atomic_file(data, MARKER_FILE, FORMAT_VERSION, safety)
}

/// Carries out `mark_data_discarded`. With `has_known_committee`, the marker is from a backup.
pub(crate) fn remove_discarded_data(
    data: &Arc<dyn FileSystem>,
    bulk: &Arc<dyn FileSystem>,
    has_known_committee: bool,
) -> StorageResult<()> {
    let marker = read_atomic_file(&**data, MARKER_FILE, FORMAT_VERSION);
    let Some(safety) = ignore_corruption(marker)?.flatten() else {
        return Ok(());
    };
    if !has_known_committee {
        for directory in [data, bulk] {
            for prefix in DISCARDED_PREFIXES {
                (directory.list_files_with_prefix(prefix)?.iter())
                    .try_for_each(|name| directory.remove_file(name))?;
            }
            directory.sync_directory()?;
        }
        let (mut log, _) = BlockLog::open(data.clone(), bulk.clone(), RegistryId::default())?;
        log.append(&[Record::Safety(safety)], true)?;
    }
    data.remove_file(MARKER_FILE)?;
    data.sync_directory()
}

#[cfg(test)]
mod tests {
    use vidalia_storage::{MemoryFileSystem, replace_file};

    use super::*;

    #[test]
    fn remove_marked_chain_despite_power_loss_unless_a_committee_is_known() -> StorageResult<()> {
        for (has_known_committee, success_count) in
            (0..40).map(|count| (false, count)).chain([(true, 0)])
        {
            let files = MemoryFileSystem::new();
            let directory: Arc<dyn FileSystem> = Arc::new(files.clone());
            let names = ["snapshot-1", "terms-1", "registry-id"];
            for name in names {
                replace_file(&files, name, |_| Ok(()))?;
            }
            let safety = SafetyState {
                is_vote_log_incomplete: true,
                ..SafetyState::default()
            };
            mark_data_discarded(&files, &safety)?;
            files.fail_after(Some(success_count));
            remove_discarded_data(&directory, &directory, has_known_committee).ok();
            files.lose_power(success_count);
            remove_discarded_data(&directory, &directory, has_known_committee)?;
            let is_present = |name| matches!(files.open_file(name), Ok(Some(_)));
            assert_eq!(
                names.map(is_present),
                [has_known_committee, has_known_committee, true]
            );
            assert!(!is_present(MARKER_FILE));
            let (_, recovered) =
                BlockLog::open(directory.clone(), directory, RegistryId::default())?;
            assert_eq!(recovered.safety, (!has_known_committee).then_some(safety));
        }
        Ok(())
    }
}
