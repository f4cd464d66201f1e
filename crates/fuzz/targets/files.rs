//! Damaged files. An input is the index of a file followed by its new content.

#[path = "../../storage/tests/common/mod.rs"]
mod fixture;

use std::sync::Arc;

use vidalia_ledger::Ledger;
use vidalia_storage::{FileSystem, MemoryArchive, MemoryFileSystem};
use vidalia_types::{Height, Period};

use self::fixture::{Disks, build_block, build_checkpoint, build_execution};
use super::{Target, state::GenesisDisk};

const LAST_HEIGHT: u64 = 13;

fn list_seed_inputs(files: &dyn FileSystem) -> Vec<Vec<u8>> {
    let build_input = |(name, index): (String, u8)| {
        let file = files.open_file(&name).unwrap().unwrap();
        [vec![index], file.read_all().unwrap()].concat()
    };
    let names = files.list_files().unwrap();
    names.into_iter().zip(0..).map(build_input).collect()
}

fn overwrite_file(files: &dyn FileSystem, input: &[u8]) {
    let (index, content) = input.split_first().unwrap_or((&0, &[]));
    let names = files.list_files().unwrap();
    let name = &names[usize::from(*index) % names.len()];
    files.remove_file(name).unwrap();
    files.create_file(name).unwrap().append(content).unwrap();
}

/// A snapshot and its terms load as the original state or not at all.
pub fn build_snapshot_target() -> Target {
    let disk = GenesisDisk::new();
    let expected = *Ledger::load(&disk.copy_context())
        .unwrap()
        .unwrap()
        .get_summary();
    Target::new(list_seed_inputs(&*disk.copy_context().data), move |input| {
        let context = disk.copy_context();
        overwrite_file(&*context.data, input);
        let ledger = Ledger::load(&context).ok().flatten();
        ledger
            .inspect(|ledger| assert_eq!(*ledger.get_summary(), expected))
            .is_some()
    })
}

/// The log, whose oldest segment is archived, returns the original records or none.
pub fn build_log_target() -> Target {
    let join_disks = |data: MemoryFileSystem| Disks {
        bulk: data.clone(),
        data,
    };
    let (original, store) = (
        join_disks(MemoryFileSystem::new()),
        Arc::new(MemoryArchive::default()),
    );
    let segments = original.write_rounds(LAST_HEIGHT).get_maintenance();
    segments.set_archive_store(store.clone());
    segments.move_below(Height(LAST_HEIGHT)).unwrap();
    segments.archive_oldest_segment().unwrap().unwrap();
    Target::new(list_seed_inputs(&original.data), move |input| {
        let disks = join_disks(original.data.copy_files());
        overwrite_file(&disks.data, input);
        let Ok((log, recovered)) = disks.open_log() else {
            return false;
        };
        log.get_maintenance().set_archive_store(store.clone());
        let (reader, mut block_count) = (log.get_reader(), 0);
        for height in 1..=LAST_HEIGHT {
            let (expected_block, expected_batches) = build_block(height);
            if let Ok(Some((block, _))) = reader.read_block(Height(height)) {
                assert_eq!(block, *expected_block);
                block_count += 1;
            }
            if let Ok(Some(batches)) = reader.read_batches(Height(height)) {
                assert!(
                    batches
                        .iter()
                        .eq(expected_batches.iter().map(|batch| batch.get_batch()))
                );
            }
            if let Ok(Some(execution)) = reader.read_execution(Height(height)) {
                assert_eq!(execution, build_execution(height));
            }
            if let Ok(Some(checkpoint)) = reader.read_checkpoint(Period(height)) {
                assert_eq!(checkpoint, build_checkpoint(height));
            }
        }
        !recovered.is_damaged && block_count == LAST_HEIGHT - 2
    })
}
