//! Repair of many damaged records, also from a holder that has damage of its own.

use vidalia_storage::{FileSystem, Record};
use vidalia_types::{Height, Period};

use super::{
    history::{SOURCE, check_history, copy_disk, is_checkpoint, read_records, serve_log},
    start_client,
};
use crate::network::{Behavior::*, Network};

#[test]
fn repair_from_sole_holder_whose_damage_is_interleaved() {
    let omit_executions = |heights: &'static [u64]| {
        copy_disk(|height, record| {
            !(heights.contains(&height) && matches!(record, Record::Executed(_)))
        })
    };
    let cases: [(&[u64], &[u64]); 2] = [(&[50], &[49]), (&[50, 52, 54], &[49, 51, 53, 55])];
    for (own_heights, holder_heights) in cases {
        let (disk, log) = omit_executions(own_heights);
        let (_, mut client) = start_client(&disk, log.clone());
        let mut behaviors = [Deny; 9];
        behaviors[0] = Honest;
        let mut network = Network::new(&SOURCE, &behaviors, 0);
        serve_log(&mut network, 1, &omit_executions(holder_heights).1);
        network.run_for(&mut client, 180_000);
        check_history(&log, &SOURCE.log.get_reader(), 1);
    }
}

#[test]
fn repair_contiguous_damage_in_one_turn() {
    let (disk, log) = copy_disk(|_, _| true);
    let (_, mut client) = start_client(&disk, log.clone());
    let file = disk.files.open_writable_file("log-00000001.active");
    let file = file.unwrap().unwrap();
    let length = file.get_length().unwrap();
    let zeros = vec![0; length as usize / 2];
    file.write_at(length / 4, &zeros).unwrap();
    log.check_height(Height(300)).unwrap();
    Network::new(&SOURCE, &[], 0).run_for(&mut client, 10_000);
    for height in (1..=log.get_last_height().0).map(Height) {
        log.check_height(height).unwrap();
    }
    assert_eq!(log.list_gaps(), []);
}

#[test]
fn list_checkpoints_that_no_peer_has_again_after_a_transient_read_error() {
    for is_segment_open in [false, true] {
        let (disk, log) = copy_disk(|height, record| height > 100 || !is_checkpoint(record));
        let records = (1..=100).flat_map(|height| read_records(&SOURCE.log.get_reader(), height));
        let checkpoints = Vec::from_iter(records.filter(is_checkpoint));
        log.get_maintenance().add_history(&checkpoints).unwrap();
        let (_, mut client) = start_client(&disk, log.clone());
        let Record::Checkpoint(checkpoint) = checkpoints[50] else {
            unreachable!("the records are checkpoints");
        };
        if is_segment_open {
            log.read_checkpoint(checkpoint.period).unwrap();
        }
        disk.files.set_read_failure(true);
        log.read_checkpoint(checkpoint.period).unwrap_err();
        disk.files.set_read_failure(false);
        Network::new(&SOURCE, &[Deny; 9], 0).run_for(&mut client, 30_000);
        let signed = log.list_signed_periods(Period(0)..checkpoint.period.get_next(), 1);
        assert_eq!(signed.unwrap(), [checkpoint.period]);
    }
}

#[test]
fn pause_backfill_while_the_disk_has_no_room_for_it() {
    let (disk, log) = copy_disk(|height, record| height > 580 || is_checkpoint(record));
    let (_, mut client) = start_client(&disk, log.clone());
    let mut network = Network::new(&SOURCE, &[], 0);
    disk.files
        .set_capacity(Some(disk.files.get_used_bytes() + 10_000));
    network.run_for(&mut client, 30_000);
    assert_eq!(disk.files.get_free_bytes().unwrap(), 10_000);
    assert!(!client.has_required_history());
    disk.files.set_capacity(None);
    network.run_for(&mut client, 30_000);
    check_history(&log, &SOURCE.log.get_reader(), 1);
}
