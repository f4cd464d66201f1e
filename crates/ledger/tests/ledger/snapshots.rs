//! Writing, retention and loading of snapshots, under crashes and corruption.

use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use vidalia_ledger::{Ledger, LedgerContext, LedgerError, discard_snapshots, read_manifests};
use vidalia_storage::{File, FileSystem, MemoryFileSystem, StorageResult};
use vidalia_types::*;

use crate::{
    blocks::{START_MS, build_test_genesis},
    harness::*,
    workload::start_workload,
};

fn list_heights(disk: &Disk) -> Vec<u64> {
    let manifests = read_manifests(&disk.get_context()).unwrap();
    manifests
        .iter()
        .map(|manifest| manifest.summary.height.0)
        .collect()
}

fn read_newest_file(disk: &Disk) -> (String, Vec<u8>) {
    let name = disk.data.list_files().unwrap().pop().unwrap();
    let bytes = disk
        .data
        .open_file(&name)
        .unwrap()
        .unwrap()
        .read_all()
        .unwrap();
    (name, bytes)
}

#[test]
fn keep_two_snapshots_and_report_the_older() {
    let mut harness = Harness::new(8);
    assert_eq!(harness.ledger.get_snapshot_checkpoint(), None);
    for height in 1..4 {
        harness.execute_block(&[]);
        let checkpoint = harness.end_period();
        for _ in 0..2 {
            assert_eq!(
                harness.reader.write_snapshot(&checkpoint).unwrap(),
                Height(height - 1)
            );
        }
        assert_eq!(list_heights(&harness.disk), [height, height - 1]);
        assert_eq!(
            harness.restart().ledger.get_snapshot_checkpoint(),
            Some(checkpoint)
        );
    }
    discard_snapshots(&harness.disk.get_context()).unwrap();
    assert_eq!(harness.disk.load_state(), None);
}

#[test]
fn write_the_same_bytes_however_far_execution_has_moved_on() {
    let [mut early, mut late] = [7; 2].map(start_workload);
    let [_, checkpoint] = [&mut early, &mut late].map(|(harness, workload)| {
        // The sealed periods then include a multiple of the snapshot interval.
        harness.now_ms = START_MS + 120_000;
        workload.run_block(harness, 200, |_, _| {});
        harness.end_period()
    });
    early.0.reader.write_snapshot(&checkpoint).unwrap();
    let (harness, workload) = &mut late;
    for _ in 0..20 {
        workload.run_block(harness, 50, |_, _| {});
        harness.end_period();
    }
    harness.reader.write_snapshot(&checkpoint).unwrap();
    assert!(read_newest_file(&early.0.disk) == read_newest_file(&harness.disk));
    assert_eq!(
        harness.disk.copy_files().load_state().unwrap().1,
        checkpoint.root
    );
}

/// A directory in which `create_file` reports its start and then waits for a signal.
struct StalledDirectory {
    inner: Arc<MemoryFileSystem>,
    started: mpsc::Sender<()>,
    resume: Mutex<mpsc::Receiver<()>>,
}

impl FileSystem for StalledDirectory {
    fn create_file(&self, name: &str) -> StorageResult<Arc<dyn File>> {
        self.started.send(()).unwrap();
        self.resume.lock().recv().unwrap();
        self.inner.create_file(name)
    }
    fn open_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        self.inner.open_file(name)
    }
    fn open_writable_file(&self, name: &str) -> StorageResult<Option<Arc<dyn File>>> {
        self.inner.open_writable_file(name)
    }
    fn list_files(&self) -> StorageResult<Vec<String>> {
        self.inner.list_files()
    }
    fn rename_file(&self, from: &str, to: &str) -> StorageResult<()> {
        self.inner.rename_file(from, to)
    }
    fn remove_file(&self, name: &str) -> StorageResult<()> {
        self.inner.remove_file(name)
    }
    fn sync_directory(&self) -> StorageResult<()> {
        self.inner.sync_directory()
    }
    fn get_location(&self) -> String {
        self.inner.get_location()
    }
}

#[test]
fn execute_past_the_proof_window_while_a_snapshot_is_stalled() {
    let mut harness = Harness::new(8);
    let ((started, has_started), (resume, should_resume)) = (mpsc::channel(), mpsc::channel());
    let data = StalledDirectory {
        inner: harness.disk.data.clone(),
        started,
        resume: Mutex::new(should_resume),
    };
    let context = LedgerContext {
        data: Arc::new(data),
        ..harness.disk.get_context()
    };
    harness.ledger = Ledger::load(&context).unwrap().unwrap();
    harness.reader = harness.ledger.get_reader();
    harness.execute_block(&[]);
    let (checkpoint, reader) = (harness.end_period(), harness.reader.clone());
    let writer = std::thread::spawn(move || reader.write_snapshot(&checkpoint));
    has_started.recv().unwrap();
    for version in 0..100 {
        harness.submit_operations(
            0,
            vec![
                build_transfer(0, version, 0),
                build_issue(8 + u64::from(version)),
            ],
        );
        harness.end_period();
    }
    assert!(
        harness
            .reader
            .prove_receipt(&checkpoint, ReceiptId(0))
            .is_err()
    );
    resume.send(()).unwrap();
    writer.join().unwrap().unwrap();
    assert_eq!(
        harness.disk.copy_files().load_state(),
        Some((Height(1), checkpoint.root))
    );
}

#[test]
fn load_the_old_or_the_new_snapshot_after_a_power_loss_at_any_operation() {
    let mut original = Harness::new(8);
    original.submit_operations(0, vec![build_issue(8)]);
    let old_root = original.write_snapshot().root;
    for success_count in 0.. {
        let mut harness = original.restart();
        harness.submit_operations(0, vec![build_issue(9)]);
        let (checkpoint, disk) = (harness.end_period(), harness.disk.clone());
        disk.data.fail_after(Some(success_count));
        let is_written = harness.reader.write_snapshot(&checkpoint).is_ok();
        drop(harness);
        for directory in [&disk.data, &disk.bulk] {
            directory.fail_after(None);
            directory.lose_power(success_count);
        }
        let root = disk.load_state().unwrap().1;
        assert!(
            root == checkpoint.root || (root == old_root && !is_written),
            "{success_count}"
        );
        if is_written {
            break;
        }
    }
}

#[test]
fn free_the_space_of_a_snapshot_that_fills_the_disk() {
    let mut harness = Harness::new(1_000);
    harness.execute_block(&[]);
    let (checkpoint, data) = (harness.end_period(), &harness.disk.data);
    let names = data.list_files().unwrap();
    data.set_capacity(Some(data.get_used_bytes() + 10_000));
    assert!(matches!(
        harness.reader.write_snapshot(&checkpoint),
        Err(LedgerError::Storage(_))
    ));
    assert_eq!(data.list_files().unwrap(), names);
    data.set_capacity(None);
    harness.reader.write_snapshot(&checkpoint).unwrap();
}

#[test]
fn fall_back_to_the_older_snapshot_after_a_bit_flip_in_any_part() {
    let mut harness = Harness::new(8);
    let genesis_state = (Height(0), harness.ledger.get_state_root());
    harness.submit_operations(0, vec![build_issue(8)]);
    harness.write_snapshot();
    let (name, bytes) = read_newest_file(&harness.disk);
    for bit_index in (0..8 * bytes.len() as u64).step_by(101) {
        let disk = harness.disk.copy_files();
        assert!(disk.data.flip_bit(&name, bit_index));
        assert_eq!(disk.load_state(), Some(genesis_state), "bit {bit_index}");
        assert_eq!(list_heights(&disk), [0]);
    }
}

#[test]
fn keep_a_snapshot_whose_terms_are_missing() {
    let harness = Harness::new(128);
    let disk = Disk {
        bulk: Arc::new(MemoryFileSystem::new()),
        ..harness.disk.clone()
    };
    assert_eq!(disk.load_state(), None);
    assert!(harness.disk.copy_files().load_state().is_some());
}

#[test]
fn refuse_the_snapshot_of_another_registry() {
    let disk = Disk {
        genesis: Arc::new(build_test_genesis(9, 8, 60)),
        ..Harness::new(8).disk
    };
    assert!(matches!(
        Ledger::load(&disk.get_context()),
        Err(LedgerError::ForeignSnapshot { .. })
    ));
    assert_eq!(list_heights(&disk), [0]);
}

#[test]
fn write_snapshot_in_bounded_steps_between_blocks() {
    let mut harness = Harness::new(300_000);
    harness.execute_block(&[]);
    let checkpoint = harness.end_period();
    let mut writer = harness.reader.start_snapshot(&checkpoint, 200).unwrap();
    assert_eq!(writer.get_remaining_step_count(), 3);
    for step_count in 1..3 {
        assert_eq!(writer.write_step().unwrap(), None);
        assert!(read_newest_file(&harness.disk).1.len() < step_count * (5 << 20));
        assert_eq!(list_heights(&harness.disk), [0]);
        harness.submit_operations(0, vec![build_issue(300_000 + step_count as u64)]);
    }
    assert_eq!(writer.write_step().unwrap(), Some(Height(0)));
    assert_eq!(
        harness.disk.copy_files().load_state(),
        Some((Height(1), checkpoint.root))
    );
}

#[test]
fn skip_and_keep_a_snapshot_that_cannot_be_opened() {
    let mut harness = Harness::new(8);
    harness.execute_block(&[]);
    harness.write_snapshot();
    let get_height = |disk: &Disk| {
        let ledger = Ledger::load(&disk.get_context()).unwrap().unwrap();
        ledger.get_summary().height.0
    };
    let (disk, (name, _)) = (harness.disk.copy_files(), read_newest_file(&harness.disk));
    disk.data.set_inaccessible_file(Some(&name));
    assert_eq!((get_height(&disk), list_heights(&disk)), (0, vec![0]));
    disk.data.set_inaccessible_file(None);
    assert_eq!(get_height(&disk), 1);

    harness.disk.data.set_inaccessible_file(Some(&name));
    for _ in 0..2 {
        harness.execute_block(&[]);
        harness.write_snapshot();
    }
    assert_eq!(list_heights(&harness.disk).len(), 2);
}
