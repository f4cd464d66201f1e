//! The verdict after each sequence of events in a secrets directory, with and without a restore.

use std::collections::BTreeMap;

use vidalia_ceremony::IDENTITY_FILE;

use super::{
    timed_file_system::{Inode, TimedFileSystem, Volume},
    *,
};
use crate::last_write;

const EVENT_INTERVAL_MS: u64 = 60_000;
const MAX_EVENT_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Write {
    Share,
    /// An old block, which an operator stores if it starts in a halt.
    OldBlock,
    RestartApply,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Start,
    Chown,
    AcceptSecrets,
    CurrentRelease(Write),
    /// Release d8fc6ec, which writes only the guard file.
    EarlierRelease(Write),
}

use Event::*;

const EVENTS: [Event; 9] = [
    Start,
    Chown,
    AcceptSecrets,
    CurrentRelease(Write::Share),
    CurrentRelease(Write::OldBlock),
    CurrentRelease(Write::RestartApply),
    EarlierRelease(Write::Share),
    EarlierRelease(Write::OldBlock),
    EarlierRelease(Write::RestartApply),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scope {
    AllFiles,
    PublicFiles,
    DifferingFiles,
    GuardFile,
}

#[derive(Clone, Copy, Debug)]
struct RestoreMethod {
    scope: Scope,
    is_in_place: bool,
    should_keep_times: bool,
    should_delete: bool,
}

fn iterate_restore_methods() -> impl Iterator<Item = RestoreMethod> {
    use Scope::*;
    ([AllFiles, PublicFiles, DifferingFiles, GuardFile].into_iter()).flat_map(|scope| {
        (0..8).map(move |flags| RestoreMethod {
            scope,
            is_in_place: flags & 1 != 0,
            should_keep_times: flags & 2 != 0,
            should_delete: flags & 4 != 0,
        })
    })
}

type Backup = BTreeMap<String, Inode>;

struct Operator {
    directory: TimedFileSystem,
    /// The timestamp of the block that made it a member, just before its first signed block.
    switch_ms: Option<u64>,
}

impl Operator {
    /// Returns the directory that `init` leaves.
    fn new() -> Self {
        let directory = TimedFileSystem::new(Volume::default());
        directory.lock_volume().now_ms = EVENT_INTERVAL_MS;
        directory.create_file(IDENTITY_FILE).unwrap();
        Self {
            directory,
            switch_ms: None,
        }
    }

    /// Returns an independent instance with the same inodes, one interval later.
    fn advance_clock(&self) -> Self {
        let mut volume = self.directory.lock_volume().clone();
        (volume.now_ms, volume.remaining_writes) = (volume.now_ms + EVENT_INTERVAL_MS, None);
        Self {
            directory: TimedFileSystem::new(volume),
            switch_ms: self.switch_ms,
        }
    }

    fn get_now_ms(&self) -> u64 {
        self.directory.lock_volume().now_ms
    }

    fn copy_files(&self) -> Backup {
        self.directory.lock_volume().copy_files()
    }

    fn open_guard(&self) -> SignedBlockFile {
        SignedBlockFile::open(Arc::new(self.directory.clone()), RegistryId::default()).unwrap()
    }

    fn start_node(&self) -> SignedBlockFile {
        let mut file = self.open_guard();
        file.record_first_start(self.get_now_ms()).unwrap();
        file
    }

    /// Returns whether the operator waits for intact members. A start must not change that.
    fn detect_copy(&self) -> bool {
        let mut operator = self.advance_clock();
        let verdicts = [(); 2].map(|()| {
            operator = operator.advance_clock();
            let switch_ms = self.switch_ms.unwrap_or(operator.get_now_ms());
            let file = operator.start_node();
            file.is_copied() || file.may_lack_shares(Epoch(1), switch_ms)
        });
        assert_eq!(verdicts[0], verdicts[1]);
        verdicts[0]
    }

    fn build_block(&mut self, write: Write) -> SignedBlock {
        let (mut block, now_ms) = (self.open_guard().get_block(), self.get_now_ms());
        self.switch_ms.get_or_insert(now_ms);
        block.height.0 += 1;
        match write {
            Write::Share => block.period = Period::from_timestamp(now_ms),
            Write::OldBlock => {}
            Write::RestartApply => block.round.view.0 += 1 << 48,
        }
        block
    }

    fn run_event(&mut self, event: Event) -> StorageResult<()> {
        match event {
            Start => drop(self.start_node()),
            Chown => {
                for name in self.directory.list_files()? {
                    let mut volume = self.directory.lock_volume();
                    volume.find_inode(&name).unwrap().times.changed_ns = volume.get_now_ns();
                }
            }
            AcceptSecrets => self.open_guard().accept_copy()?,
            CurrentRelease(write @ Write::RestartApply) => {
                let file = self.open_guard();
                let is_copied = file.is_copied();
                file.replace_block(self.build_block(write), is_copied)?
            }
            CurrentRelease(write) => {
                let job = self.start_node().start_write(self.build_block(write));
                job.run()?.map_or(Ok(()), Err)?
            }
            EarlierRelease(write) => {
                let slot = encode_slot(RegistryId::default(), self.build_block(write));
                let offset = SLOT_OFFSETS[1 - self.open_guard().slot_index];
                write_slot(&self.directory, offset, &slot, write == Write::RestartApply)?
            }
        }
        Ok(())
    }

    fn run_events(&self, events: &[Event]) -> Self {
        events.iter().fold(self.advance_clock(), |operator, event| {
            let mut operator = operator.advance_clock();
            operator.run_event(*event).unwrap();
            operator
        })
    }

    fn restore_backup(&self, backup: &Backup, method: RestoreMethod) -> Self {
        let (operator, present) = (self.advance_clock(), self.copy_files());
        let directory = &operator.directory;
        let is_selected = |name: &str| match method.scope {
            Scope::AllFiles => true,
            Scope::PublicFiles => name != IDENTITY_FILE,
            Scope::DifferingFiles => find_bytes(&present, name) != find_bytes(backup, name),
            Scope::GuardFile => name == FILE_NAME,
        };
        for name in present.keys().filter(|name| is_selected(name)) {
            if method.should_delete && !backup.contains_key(name) {
                directory.remove_file(name).unwrap();
            }
        }
        for (name, inode) in backup.iter().filter(|(name, _)| is_selected(name)) {
            let existing = directory.open_file(name).unwrap();
            let file = (existing.filter(|_| method.is_in_place))
                .unwrap_or_else(|| directory.create_file(name).unwrap());
            file.truncate(0).and(file.append(&inode.bytes)).unwrap();
            if method.should_keep_times {
                let mut volume = directory.lock_volume();
                volume.find_inode(name).unwrap().times.modified_ns = inode.times.modified_ns;
            }
        }
        operator
    }
}

fn find_bytes<'a>(files: &'a Backup, name: &str) -> Option<&'a [u8]> {
    files.get(name).map(|inode| &inode.bytes[..])
}

/// Calls `check_sequence` with each sequence of events, and the operator after each of its prefixes.
fn visit_sequences(mut check_sequence: impl FnMut(&[Event], &[Operator])) {
    for event_count in 0..=MAX_EVENT_COUNT as u32 {
        for number in 0..EVENTS.len().pow(event_count) {
            let events: Vec<Event> = (0..event_count)
                .map(|index| EVENTS[number / EVENTS.len().pow(index) % EVENTS.len()])
                .collect();
            let mut stages = vec![Operator::new()];
            for (index, event) in events.iter().enumerate() {
                stages.push(stages[index].run_events(&[*event]));
            }
            check_sequence(&events, &stages);
        }
    }
}

/// Returns whether `events` end with a change that a restore causes too: a `chown` of a guard file,
/// or an old block that the earlier release has written.
fn has_ambiguous_change(events: &[Event]) -> bool {
    let (mut has_guard, mut is_ambiguous) = (false, false);
    for event in events {
        is_ambiguous = match event {
            Start | CurrentRelease(Write::RestartApply) => is_ambiguous,
            Chown => has_guard,
            AcceptSecrets | CurrentRelease(_) | EarlierRelease(Write::Share) => false,
            EarlierRelease(_) => true,
        };
        has_guard |= matches!(event, CurrentRelease(_) | EarlierRelease(_));
    }
    is_ambiguous
}

/// `restart apply` stores the verdict on an ambiguous change, which the earlier release cannot clear.
fn compute_expected_verdict(events: &[Event]) -> bool {
    let unconfirmed = (0..events.len()).rev().take_while(|index| {
        !matches!(
            events[*index],
            AcceptSecrets | CurrentRelease(Write::Share | Write::OldBlock)
        )
    });
    let mut applications = unconfirmed.filter(|index| matches!(events[*index], CurrentRelease(_)));
    has_ambiguous_change(events) || applications.any(|index| has_ambiguous_change(&events[..index]))
}

#[test]
fn accept_each_unambiguous_sequence_without_a_restore() {
    visit_sequences(|events, stages| {
        let actual = stages[events.len()].detect_copy();
        assert_eq!(actual, compute_expected_verdict(events), "{events:?}");
    });
}

#[test]
fn keep_verdict_after_a_kill_or_power_loss_between_any_two_writes() {
    visit_sequences(|events, stages| {
        let ([.., event], [.., before, after]) = (events, stages) else {
            return;
        };
        let expected = [before.detect_copy(), after.detect_copy()];
        for write_count in 0.. {
            let mut operator = before.advance_clock();
            operator.directory.lock_volume().remaining_writes = Some(write_count);
            let result = operator.run_event(*event);
            let has_unused_writes = operator.directory.lock_volume().remaining_writes > Some(0);
            operator.switch_ms = before.switch_ms;
            let has_new_block = operator.open_guard().block != before.open_guard().block;
            let may_change = has_new_block || matches!(event, AcceptSecrets | Chown);
            let expected = &expected[..1 + usize::from(may_change)];
            let context = (events, write_count);
            assert!(expected.contains(&operator.detect_copy()), "{context:?}");
            (operator.directory.lock_volume()).discard_unsynced_bytes(last_write::FILE_NAME);
            assert!(expected.contains(&operator.detect_copy()), "{context:?}");
            if result.is_ok() && has_unused_writes {
                break;
            }
        }
    });
}

#[test]
fn detect_each_restore_that_changes_the_guard_file() {
    check_restores(|_| ());
}

#[test]
fn detect_each_restore_of_a_backup_with_an_empty_last_write() {
    check_restores(|backup| {
        if let Some(inode) = backup.get_mut(last_write::FILE_NAME) {
            inode.bytes.clear();
        }
    });
}

#[test]
fn detect_each_restore_of_a_backup_without_a_last_write() {
    check_restores(|backup| drop(backup.remove(last_write::FILE_NAME)));
}

fn check_restores(edit_backup: fn(&mut Backup)) {
    visit_sequences(|events, stages| {
        let (operator, backup_stages) = stages.split_last().unwrap();
        let present = operator.copy_files();
        // Only such a write replaces the origin from before the first share.
        let has_recorded_guard = (events.iter().zip(&stages[1..])).any(|(event, stage)| {
            matches!(event, CurrentRelease(_) | AcceptSecrets) && stage.switch_ms.is_some()
        });
        for (backup_index, stage) in backup_stages.iter().enumerate() {
            let mut backup = stage.copy_files();
            edit_backup(&mut backup);
            for method in iterate_restore_methods() {
                let restored = operator.restore_backup(&backup, method);
                let files = restored.copy_files();
                let guard = find_bytes(&files, FILE_NAME);
                let get_origin_times = |files: &Backup| {
                    let inode = files.get("origin.public")?;
                    Some((inode.times.created_ns, inode.times.modified_ns))
                };
                // See `detect_deleted_guard_file_that_only_an_earlier_release_has_written`.
                let is_known_issue = guard.is_none()
                    && !has_recorded_guard
                    && get_origin_times(&files).is_some()
                    && get_origin_times(&files) == get_origin_times(&present);
                assert!(
                    guard == find_bytes(&present, FILE_NAME)
                        || is_known_issue
                        || restored.detect_copy(),
                    "{events:?}, backup_index {backup_index}, {method:?}"
                );
            }
        }
    });
}

/// `rsync -rc --delete`.
const CHECKSUM_RESTORE: RestoreMethod = RestoreMethod {
    scope: Scope::DifferingFiles,
    is_in_place: false,
    should_keep_times: false,
    should_delete: true,
};

#[test]
fn refuse_to_accept_a_guard_file_below_the_last_write() {
    let signed = Operator::new().run_events(&[CurrentRelease(Write::Share)]);
    let method = RestoreMethod {
        scope: Scope::GuardFile,
        ..CHECKSUM_RESTORE
    };
    let mut restored = (signed.run_events(&[CurrentRelease(Write::Share)]))
        .restore_backup(&signed.copy_files(), method);
    let error = restored.run_event(AcceptSecrets).unwrap_err().to_string();
    assert!(
        error.contains("height 1") && error.contains("height 2"),
        "{error}"
    );
    assert!(restored.detect_copy());
}

fn assert_equal_files(left: &Operator, right: &Operator) {
    let [left, right] = [left, right].map(|operator| format!("{:?}", operator.copy_files()));
    assert!(left == right, "the content or the times differ");
}

/// Returns the operator after a late `write` of the earlier release. Its files equal those after an
/// earlier such write, a backup, a share and a restore, so one of the two verdicts must be wrong.
fn write_old_block_with_earlier_release(write: Write) -> Operator {
    let signed = Operator::new().run_events(&[EarlierRelease(Write::Share)]);
    let written = signed.run_events(&[EarlierRelease(write)]);
    let method = RestoreMethod {
        is_in_place: write == Write::OldBlock,
        ..CHECKSUM_RESTORE
    };
    let restored = (written.run_events(&[EarlierRelease(Write::Share)]))
        .restore_backup(&written.copy_files(), method);
    let mut intact = signed;
    intact.directory.lock_volume().now_ms = restored.get_now_ms();
    intact.run_event(EarlierRelease(write)).unwrap();
    assert_equal_files(&intact, &restored);
    intact
}

#[test]
#[should_panic(expected = "known issue: an earlier release's restart apply looks like a restore")]
fn accept_restart_block_that_an_earlier_release_has_just_applied() {
    assert!(
        !write_old_block_with_earlier_release(Write::RestartApply).detect_copy(),
        "known issue: an earlier release's restart apply looks like a restore"
    );
}

#[test]
#[should_panic(expected = "known issue: an earlier release's write in a halt looks like a restore")]
fn accept_late_write_of_an_earlier_release() {
    assert!(
        !write_old_block_with_earlier_release(Write::OldBlock).detect_copy(),
        "known issue: an earlier release's write in a halt looks like a restore"
    );
}

#[test]
#[should_panic(expected = "known issue: the earlier release's guard file leaves no trace")]
fn detect_deleted_guard_file_that_only_an_earlier_release_has_written() {
    let started = Operator::new().run_events(&[Start]);
    let restored = (started.run_events(&[EarlierRelease(Write::Share)]))
        .restore_backup(&started.copy_files(), CHECKSUM_RESTORE);
    assert_equal_files(&started, &restored);
    assert!(
        restored.detect_copy(),
        "known issue: the earlier release's guard file leaves no trace"
    );
}

/// Returns `operator` after a power loss that directly follows its next change of the guard file.
fn interrupt_guard_write(operator: &Operator, write_delay_ms: u64) -> Operator {
    let mut candidates = (0..100).map(|write_count| {
        let mut candidate = operator.advance_clock();
        candidate.directory.lock_volume().remaining_writes = Some(write_count);
        candidate.directory.lock_volume().write_delay_ms = write_delay_ms;
        drop(candidate.run_event(CurrentRelease(Write::Share)));
        (candidate.directory.lock_volume()).discard_unsynced_bytes(last_write::FILE_NAME);
        candidate
    });
    (candidates.find(|candidate| candidate.open_guard().block != operator.open_guard().block))
        .expect("the write changes the guard file")
}

#[test]
#[should_panic(expected = "known issue: an interrupted late write looks like a restore")]
fn accept_late_guard_write_that_a_power_loss_interrupts() {
    let signed = Operator::new().run_events(&[CurrentRelease(Write::Share)]);
    let on_time = interrupt_guard_write(&signed, 0);
    assert!(!on_time.detect_copy());
    let method = RestoreMethod {
        is_in_place: true,
        ..CHECKSUM_RESTORE
    };
    let restored = (on_time.run_events(&[EarlierRelease(Write::Share)]))
        .restore_backup(&on_time.copy_files(), method);
    let late = interrupt_guard_write(&signed, restored.get_now_ms() - on_time.get_now_ms());
    assert_equal_files(&late, &restored);
    assert!(
        !late.detect_copy(),
        "known issue: an interrupted late write looks like a restore"
    );
}
