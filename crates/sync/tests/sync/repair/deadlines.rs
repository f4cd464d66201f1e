//! History that a quorum lacks delays a committee switch for a bounded time, however it is sent.

use std::sync::{Arc, LazyLock};

use vidalia_storage::{LogReader, Record};
use vidalia_sync::RepairClient;
use vidalia_types::{OperatorId, Period};

use super::{
    history::{copy_source_disk, is_checkpoint},
    start_client,
};
use crate::{
    network::{Behavior::*, Network},
    source::Source,
};

/// 128 pages of blocks and of checkpoints.
const BLOCK_COUNT: u64 = 128 * 256;

static SOURCE: LazyLock<Source> = LazyLock::new(|| {
    let mut source = Source::create_with_snapshot();
    for _ in 0..BLOCK_COUNT + 32 {
        source.execute_requests(&[], false);
    }
    source.write_snapshot();
    source
});

fn count_checkpoints(log: &LogReader) -> usize {
    let periods = log.list_signed_periods(Period(0)..Period(u64::MAX), usize::MAX);
    periods.unwrap().len()
}

/// Backfills the records up to `last_height` for which `is_missing` holds from one peer, which sends
/// each page after `delay_ms`, before any timeout.
fn check_backfill_from_sole_holder(
    is_missing: fn(&Record) -> bool,
    last_height: u64,
    delay_ms: u64,
) {
    let (disk, log) = copy_source_disk(&SOURCE, |height, record| {
        height > last_height || !is_missing(record)
    });
    let (_, mut client) = start_client(&disk, log.clone());
    let mut behaviors = [Deny; 9];
    behaviors[0] = Honest;
    let mut network = Network::new(&SOURCE, &behaviors, 0);
    // A prompt first page makes the holder the preferred source.
    let holder = OperatorId(1);
    network.run_until(&mut client, |network, _| {
        network.received_bytes.get(&holder) > Some(&10_000)
    });
    network.servers.get_mut(&holder).unwrap().1 = Delay(delay_ms);
    let has_all_records = || {
        log.list_gaps().is_empty()
            && count_checkpoints(&log) == count_checkpoints(&SOURCE.log.get_reader())
    };
    network.run_until(&mut client, |_, client| client.has_required_history());
    let completion_ms = network.now.monotonic_ms;
    assert!((40_000..65_000).contains(&completion_ms), "{completion_ms}");
    assert!(!has_all_records());
    for _ in 0..600 {
        network.run_for(&mut client, 100);
        assert!(client.has_required_history());
        assert!(!client.is_history_complete() || has_all_records());
    }
    assert!(has_all_records() && client.is_history_complete());
}

#[test]
fn complete_before_sole_holder_has_sent_all_blocks_and_fetch_the_rest() {
    check_backfill_from_sole_holder(|record| !is_checkpoint(record), BLOCK_COUNT, 380);
}

#[test]
fn complete_before_sole_holder_has_sent_all_checkpoints_and_fetch_the_rest() {
    check_backfill_from_sole_holder(is_checkpoint, 56 * 256, 880);
}

/// Returns a log without the blocks up to `last_height`, and a network in which only operator 1
/// holds them.
fn start_with_sole_holder(last_height: u64) -> (LogReader, RepairClient, Network) {
    let (disk, log) = copy_source_disk(&SOURCE, |height, record| {
        height > last_height || is_checkpoint(record)
    });
    let mut behaviors = [Deny; 9];
    behaviors[0] = Honest;
    let client = start_client(&disk, log.clone()).1;
    (log, client, Network::new(&SOURCE, &behaviors, 0))
}

#[test]
fn wait_for_sole_holder_that_restarts_within_the_holder_timeout() {
    let (log, mut client, mut network) = start_with_sole_holder(100);
    network.servers.get_mut(&OperatorId(1)).unwrap().1 = Offline;
    network.run_for(&mut client, 30_000);
    assert!(!client.has_required_history());
    network.servers.get_mut(&OperatorId(1)).unwrap().1 = Honest;
    network.run_until(&mut client, |_, client| client.has_required_history());
    assert_eq!(log.list_gaps(), []);
}

/// Returns the client and the log of a newcomer that lacks the first 100 heights.
fn start_newcomer() -> (RepairClient, LogReader) {
    let (disk, log) = copy_source_disk(&SOURCE, |height, _| height > 100);
    let (ledger, _) = start_client(&disk, log.clone());
    let (context, scheme) = (disk.context.clone(), Arc::new(vidalia_crypto::Bls));
    let (newcomer, reader) = (OperatorId(100), ledger.get_reader());
    let mut client = RepairClient::new(
        context,
        scheme,
        newcomer,
        &reader,
        log.clone(),
        false,
        [0; 32],
    );
    client.set_governance(&ledger.get_governance());
    (client, log)
}

#[test]
fn wait_one_holder_timeout_for_offline_member_as_a_newcomer_with_all_blocks() {
    let (mut client, log) = start_newcomer();
    let mut behaviors = [Deny; 9];
    (behaviors[0], behaviors[1]) = (Offline, Honest);
    let mut network = Network::new(&SOURCE, &behaviors, 0);
    network.run_until(&mut client, |_, _| log.list_gaps().is_empty());
    network.run_for(&mut client, 30_000);
    assert!(!client.has_required_history());
    network.run_for(&mut client, 30_000);
    assert!(client.has_required_history());
}

#[test]
fn wait_for_sole_holder_until_the_switch_deadline_as_a_newcomer() {
    let (mut client, _) = start_newcomer();
    let mut behaviors = [Deny; 9];
    behaviors[0] = Offline;
    let mut network = Network::new(&SOURCE, &behaviors, 0);
    network.run_for(&mut client, 120_000);
    assert!(!client.has_required_history());
    let parameters = SOURCE.ledger.get_governance().get_rules().parameters;
    network.now.monotonic_ms = parameters.switch_deadline_ms;
    network.run_for(&mut client, 10_000);
    assert!(client.has_required_history() && !client.is_history_complete());
}

#[test]
fn leave_half_of_a_slow_link_to_live_blocks_during_a_backfill() {
    const BYTES_PER_MS: u64 = 500;
    let (disk, log) = copy_source_disk(&SOURCE, |height, record| {
        height > BLOCK_COUNT || is_checkpoint(record)
    });
    let (mut client, mut network) = (start_client(&disk, log).1, Network::new(&SOURCE, &[], 0));
    network.link_bytes_per_ms = Some(BYTES_PER_MS);
    network.run_for(&mut client, 10_000);
    let byte_count: u64 = network.received_bytes.values().sum();
    assert!(
        byte_count <= 10_000 * BYTES_PER_MS / 2,
        "byte_count {byte_count}"
    );
}

#[test]
fn limit_page_bytes_on_a_slow_link() {
    const BYTES_PER_MS: u64 = 500;
    let mut source = Source::create_with_snapshot();
    (0..100).for_each(|_| source.issue_receipts(200));
    for _ in 0..600 {
        source.execute_requests(&[], false);
    }
    let last_height = source.ledger.get_position().height.0 - 32;
    source.write_snapshot();
    let (disk, log) = copy_source_disk(&source, |height, record| {
        height > last_height || is_checkpoint(record)
    });
    let (_, mut client) = start_client(&disk, log.clone());
    let mut network = Network::new(&source, &[], 0);
    network.link_bytes_per_ms = Some(BYTES_PER_MS);
    // `LimitNextPage` precedes its request on the connection.
    network.page_limit_delay_ms = 0;
    let (mut total_bytes, mut max_page_bytes) = (0, 0);
    while network.now.monotonic_ms < 60_000 {
        network.run_tick(&mut client).unwrap();
        let previous_bytes = std::mem::replace(
            &mut total_bytes,
            network.received_bytes.values().sum::<u64>(),
        );
        max_page_bytes = max_page_bytes.max(total_bytes - previous_bytes);
    }
    assert_eq!(log.get_first_height().0, 1);
    let page_ms = max_page_bytes / BYTES_PER_MS;
    assert!(page_ms < 1_000, "page_ms {page_ms}");
}
