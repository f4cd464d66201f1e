//! Backfill and repair of blocks and checkpoints.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use vidalia_ledger::LedgerResult;
use vidalia_storage::{FileSystem, LogReader, Record};
use vidalia_sync::{Action, Completion, Item, Message, RepairClient};
use vidalia_types::{limits::PERIOD_MS, *};

use super::start_client;
use crate::{
    network::{Behavior::*, *},
    source::*,
};

/// An operator with several pages of history, and a checkpoint for each block but the last.
pub(super) static SOURCE: LazyLock<Source> = LazyLock::new(|| {
    let mut source = Source::create_with_snapshot();
    for index in 0..600 {
        source.issue_receipts(index % 2);
    }
    source.write_snapshot();
    source
});
/// The first height of an operator that has just fetched a snapshot.
pub(super) const SYNCED_HEIGHT: u64 = 580;

/// Returns the block, the execution record and the checkpoint that `log` has for `height`.
pub(super) fn read_records(log: &LogReader, height: u64) -> Vec<Record> {
    let execution = log.read_execution(Height(height)).unwrap().unwrap();
    let (block, _) = log.read_block(Height(height)).unwrap().unwrap();
    let checkpoint = log.read_checkpoint(Period::from_timestamp(block.timestamp_ms));
    let parse_batch =
        |batch| Arc::new(ParsedBatch::parse(&execution.digest.registry_id, batch).unwrap());
    let batches = log.read_batches(Height(height)).unwrap().unwrap();
    let commit = Record::Committed {
        block: Arc::new(block),
        batches: batches.into_iter().map(parse_batch).collect(),
        certificate: None,
    };
    let mut records = vec![commit, Record::Executed(execution)];
    records.extend(checkpoint.unwrap().map(Record::Checkpoint));
    records
}

pub(super) fn copy_disk(edit: impl Fn(u64, &mut Record) -> bool) -> (Disk, LogReader) {
    copy_source_disk(&SOURCE, edit)
}

/// Returns a copy of the disk of `source` whose log has the records for which `edit` returns true.
pub(super) fn copy_source_disk(
    source: &Source,
    edit: impl Fn(u64, &mut Record) -> bool,
) -> (Disk, LogReader) {
    let (disk, source_log) = (source.disk.copy_files(), source.log.get_reader());
    let names = disk.files.list_files().unwrap().into_iter();
    (names.filter(|name| name.starts_with("log-")))
        .for_each(|name| disk.files.remove_file(&name).unwrap());
    let mut log = disk.open_log();
    for height in 1..=source_log.get_last_height().0 {
        let mut records = read_records(&source_log, height);
        records.retain_mut(|record| edit(height, record));
        log.append(&records, true).unwrap();
    }
    (disk, log.get_reader())
}

fn start_synced_client() -> (Disk, LogReader, RepairClient) {
    let (disk, log) = copy_disk(|height, _| height >= SYNCED_HEIGHT);
    let (_, client) = start_client(&disk, log.clone());
    (disk, log, client)
}

/// Makes the first `server_count` servers of `network` serve `log`.
pub(super) fn serve_log(network: &mut Network, server_count: usize, log: &LogReader) {
    let servers = network.servers.values_mut().take(server_count);
    servers.for_each(|(server, _)| server.sync.set_log(log.clone()));
}

pub(super) fn is_checkpoint(record: &Record) -> bool {
    matches!(record, Record::Checkpoint(_))
}

/// Reduces `record` to what log format 1 stored.
fn convert_to_format_1(record: &mut Record) {
    if let Record::Executed(execution) = record
        && let ResultDetails::Listed(details) = &execution.details
    {
        execution.details = ResultDetails::FirstIds {
            first_receipt: details.first().copied().unwrap_or_default().first_receipt,
            first_account: AccountId(4),
        };
        execution.frontier = None;
    }
}

#[track_caller]
pub(super) fn check_history(actual: &LogReader, expected: &LogReader, first_height: u64) {
    assert_eq!(actual.get_first_height(), Height(first_height));
    for height in first_height..=expected.get_last_height().0 {
        let [actual, expected] =
            [actual, expected].map(|log| format!("{:?}", read_records(log, height)));
        assert_eq!(actual, expected, "height {height}");
    }
}

#[test]
fn backfill_history_with_a_third_of_peers_faulty() {
    for seed in 0..6 {
        let (disk, _, mut client) = start_synced_client();
        // The honest peers are slow, so the faulty ones are asked too.
        let mut behaviors = [Delay(200); 9];
        behaviors[..3].copy_from_slice(&[FlipBits, FlipBits, [Stall, Deny][seed as usize % 2]]);
        let mut network = Network::new(&SOURCE, &behaviors, seed);
        network.loss_percent = 10;
        network.run_until(&mut client, |_, client| client.has_required_history());
        disk.files.lose_power(seed);
        check_history(&disk.open_log().get_reader(), &SOURCE.log.get_reader(), 1);
        network.run_until(&mut client, |_, client| client.is_history_complete());
    }
}

#[test]
fn backfill_history_from_one_honest_holder() {
    let (_, log, mut client) = start_synced_client();
    let behaviors = [
        Stall,
        Offline,
        Deny,
        Deny,
        Deny,
        Deny,
        Deny,
        Deny,
        Delay(300),
    ];
    let mut network = Network::new(&SOURCE, &behaviors, 0);
    network.run_until(&mut client, |_, client| client.has_required_history());
    check_history(&log, &SOURCE.log.get_reader(), 1);
    // An offline member may hold more.
    network.run_for(&mut client, 60_000);
    assert!(!client.is_history_complete());
    (network.servers.values_mut()).for_each(|(_, behavior)| *behavior = Honest);
    network.run_until(&mut client, |_, client| client.is_history_complete());
}

#[test]
fn refuse_forged_execution_records_from_every_peer() {
    let forgeries: [fn(&mut ExecutionRecord); 4] = [
        |execution| execution.digest.state_root = StateRoot([9; 32]),
        |execution| execution.outcomes.fill(Some(Outcome::NotHolder)),
        |execution| execution.details = ResultDetails::Listed(Vec::new()),
        |execution| {
            execution.outcomes.fill(None);
            execution.details = ResultDetails::Listed(Vec::new());
            execution.digest.record.results = TreeHead {
                root: hash_parts(&[]),
                size: 0,
            };
        },
    ];
    for forge in forgeries {
        let (_, forged_log) = copy_disk(|_, record| {
            if let Record::Executed(execution) = record {
                forge(execution);
            }
            !is_checkpoint(record)
        });
        let (_, log, mut client) = start_synced_client();
        let mut network = Network::new(&SOURCE, &[], 0);
        serve_log(&mut network, 9, &forged_log);
        network.run_for(&mut client, 30_000);
        assert!(network.received_bytes.values().sum::<u64>() > 100_000);
        assert_eq!(log.get_first_height(), Height(SYNCED_HEIGHT));

        serve_log(&mut network, 9, &SOURCE.log.get_reader());
        serve_log(&mut network, 3, &forged_log);
        network.run_for(&mut client, 100_000);
        check_history(&log, &SOURCE.log.get_reader(), 1);
    }
}

#[test]
fn backfill_checkpoints_that_quicker_peers_withhold() {
    let (_, log, mut client) = start_synced_client();
    let mut behaviors = [Honest; 9];
    behaviors[8] = Delay(300);
    let mut network = Network::new(&SOURCE, &behaviors, 0);
    let (_, partial_log) = copy_disk(|height, record| height % 7 == 0 || !is_checkpoint(record));
    serve_log(&mut network, 8, &partial_log);
    network.run_until(&mut client, |_, client| client.has_required_history());
    check_history(&log, &SOURCE.log.get_reader(), 1);
    network.run_until(&mut client, |_, client| client.is_history_complete());
}

#[test]
fn fetch_checkpoints_before_completion_although_the_log_has_no_later_one() {
    for last_signed_height in [0, 100] {
        let (disk, log) =
            copy_disk(|height, record| !is_checkpoint(record) || height <= last_signed_height);
        let (_, mut client) = start_client(&disk, log.clone());
        let mut network = Network::new(&SOURCE, &[], 0);
        network.run_until(&mut client, |_, client| client.has_required_history());
        check_history(&log, &SOURCE.log.get_reader(), 1);
        network.run_until(&mut client, |_, client| client.is_history_complete());
    }
}

#[test]
fn complete_after_executing_unsigned_periods_only_when_a_quorum_has_answered() {
    let (_, log, mut client) = start_synced_client();
    let mut network = Network::new(&SOURCE, &[], 0);
    network.run_until(&mut client, |_, client| client.is_history_complete());
    let (block, _) = log.read_block(log.get_last_height()).unwrap().unwrap();
    client.record_execution(block.timestamp_ms + PERIOD_MS);
    assert!(client.has_required_history() && client.is_history_complete());

    client.record_execution(block.timestamp_ms + 200 * PERIOD_MS);
    for behavior in [Offline, Honest] {
        assert!(!client.has_required_history() && !client.is_history_complete());
        (network.servers.values_mut()).for_each(|server| server.1 = behavior);
        network.run_for(&mut client, 10_000);
    }
    assert!(client.has_required_history() && client.is_history_complete());
}

#[test]
fn fetch_checkpoints_of_caught_up_blocks_from_holder_that_returns_later() {
    let (disk, log) =
        copy_disk(|height, record| !is_checkpoint(record) || !(100..400).contains(&height));
    let (_, mut client) = start_client(&disk, log.clone());
    let mut behaviors = [Deny; 9];
    behaviors[0] = Offline;
    let mut network = Network::new(&SOURCE, &behaviors, 0);
    network.run_for(&mut client, 60_000);
    assert!(client.has_required_history() && !client.is_history_complete());
    network.servers.values_mut().next().unwrap().1 = Honest;
    network.run_for(&mut client, 60_000);
    check_history(&log, &SOURCE.log.get_reader(), 1);
    assert!(client.is_history_complete());
}

/// A client to which the operators 1 to 3 answer each request for a page with one block.
struct OneBlockPages {
    client: RepairClient,
    /// The item that the client requested, by the item that the server was asked for.
    requested_items: BTreeMap<Item, Item>,
}

impl Client for OneBlockPages {
    fn handle_message(&mut self, now: Now, from: OperatorId, mut message: Message) {
        if let Message::Response { item, .. } = &mut message {
            *item = *self.requested_items.get(item).unwrap_or(item);
        }
        self.client.handle_message(now, from, message);
    }

    fn handle_completion(&mut self, now: Now, completion: Completion) -> LedgerResult<()> {
        self.client.handle_completion(now, completion)
    }

    fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        let mut actions = self.client.poll_actions(now);
        for action in &mut actions {
            if let Action::Send {
                to: Recipient::Operator(OperatorId(1..=3)),
                message: Message::Request(item),
            } = action
                && let Item::History { end, .. } = *item
            {
                let start = Height(end.0 - 1);
                let requested = std::mem::replace(item, Item::History { start, end });
                self.requested_items.insert(*item, requested);
            }
        }
        actions
    }
}

#[test]
fn backfill_promptly_although_quickest_peers_send_one_block_pages() {
    for seed in 0..4 {
        let (_, log, client) = start_synced_client();
        let mut client = OneBlockPages {
            client,
            requested_items: BTreeMap::new(),
        };
        let mut behaviors = [Delay(200); 9];
        behaviors[..3].fill(Honest);
        Network::new(&SOURCE, &behaviors, seed).run_for(&mut client, 2_000);
        assert_eq!(log.find_last_gap(), None, "seed {seed}");
    }
}

#[test]
fn wait_for_claims_again_after_each_short_page() {
    let (_, log, client) = start_synced_client();
    let mut client = OneBlockPages {
        client,
        requested_items: BTreeMap::new(),
    };
    // Operator 1 sends short pages while operator 9, the only honest holder, restarts.
    let mut behaviors = [Deny; 9];
    (behaviors[0], behaviors[8]) = (Delay(300), Offline);
    let mut network = Network::new(&SOURCE, &behaviors, 0);
    network.run_for(&mut client, 10_000);
    network.servers.get_mut(&OperatorId(1)).unwrap().1 = Deny;
    network.servers.get_mut(&OperatorId(9)).unwrap().1 = Delay(300);
    network.run_until(&mut client, |_, pages| pages.client.has_required_history());
    check_history(&log, &SOURCE.log.get_reader(), 1);
    network.run_until(&mut client, |_, pages| pages.client.is_history_complete());
}

/// A client to which the operators 1 to 3 answer each request for a page with `bytes`.
struct FixedPages {
    client: RepairClient,
    bytes: Vec<u8>,
    replaced_count: usize,
}

impl Client for FixedPages {
    fn handle_message(&mut self, now: Now, from: OperatorId, mut message: Message) {
        if let Message::Response {
            item: Item::History { .. },
            bytes,
        } = &mut message
            && from.0 <= 3
        {
            *bytes = Some(self.bytes.clone());
            self.replaced_count += 1;
        }
        self.client.handle_message(now, from, message);
    }

    fn handle_completion(&mut self, now: Now, completion: Completion) -> LedgerResult<()> {
        self.client.handle_completion(now, completion)
    }

    fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        self.client.poll_actions(now)
    }
}

#[test]
fn refuse_page_with_frontier_of_the_greatest_height() {
    let source_log = SOURCE.log.get_reader();
    let (block, _) = source_log.read_block(Height(1)).unwrap().unwrap();
    let mut execution = source_log.read_execution(Height(1)).unwrap().unwrap();
    execution.digest.record.height = Height(u64::MAX);
    execution.frontier = Some(vec![Hash::default(); 63]);
    let (_, log, client) = start_synced_client();
    let mut client = FixedPages {
        client,
        bytes: encode(&vec![(block, Vec::<Batch>::new(), execution); 2]),
        replaced_count: 0,
    };
    let mut behaviors = [Deny; 9];
    behaviors[..4].copy_from_slice(&[Honest, Honest, Honest, Delay(200)]);
    let mut network = Network::new(&SOURCE, &behaviors, 0);
    network.run_until(&mut client, |_, pages| pages.client.has_required_history());
    assert!(client.replaced_count > 0);
    check_history(&log, &source_log, 1);
    network.run_until(&mut client, |_, pages| pages.client.is_history_complete());
}

#[test]
fn backfill_as_far_as_peers_keep_history() {
    let (_, log, mut client) = start_synced_client();
    let mut network = Network::new(&SOURCE, &[Offline, Offline], 0);
    serve_log(&mut network, 9, &copy_disk(|height, _| height >= 100).1);
    network.run_until(&mut client, |_, client| client.has_required_history());
    check_history(&log, &SOURCE.log.get_reader(), 100);
    // An offline member may hold more.
    network.run_for(&mut client, 60_000);
    assert!(!client.is_history_complete());
    (network.servers.values_mut()).for_each(|(_, behavior)| *behavior = Honest);
    network.run_until(&mut client, |_, client| client.is_history_complete());
}

#[test]
fn report_incomplete_history_until_quorum_denies_having_it() {
    let (disk, log) = copy_disk(|height, record| height >= SYNCED_HEIGHT || is_checkpoint(record));
    let (_, mut client) = start_client(&disk, log);
    let behaviors = [
        Deny, Deny, Deny, Deny, Deny, Honest, Offline, Offline, Offline,
    ];
    let mut network = Network::new(&SOURCE, &behaviors, 0);
    let (_, forged_log) = copy_disk(|_, record| {
        if let Record::Executed(execution) = record {
            execution.digest.state_root = StateRoot::default();
        }
        true
    });
    serve_log(&mut network, 9, &forged_log);
    network.run_for(&mut client, 100_000);
    assert!(!client.has_required_history());
    network.servers.values_mut().last().unwrap().1 = Deny;
    network.run_for(&mut client, 30_000);
    assert!(client.has_required_history() && !client.is_history_complete());
}

#[test]
fn prove_history_of_log_format_1_from_one_holder() {
    let (holder_disk, holder_log) = copy_disk(|_, record| {
        convert_to_format_1(record);
        true
    });
    let (_, mut holder) = start_client(&holder_disk, holder_log);
    Network::new(&SOURCE, &[Offline; 9], 0).run_for(&mut holder, 1_000);

    let (_, log, mut client) = start_synced_client();
    let mut network = Network::new(&SOURCE, &[Deny; 8], 0);
    serve_log(&mut network, 9, &holder_disk.open_log().get_reader());
    network.run_until(&mut client, |_, client| client.has_required_history());
    check_history(&log, &SOURCE.log.get_reader(), 1);
    network.run_until(&mut client, |_, client| client.is_history_complete());
}

#[test]
fn accept_unprovable_records_only_from_more_than_f_peers() {
    // Without its first blocks, a log of format 1 cannot compute a frontier.
    let copy_pruned_log = |outcome| {
        copy_disk(|height, record| {
            if height < SYNCED_HEIGHT {
                convert_to_format_1(record);
            }
            if let Record::Executed(execution) = record {
                execution.outcomes.fill(Some(outcome));
            }
            height >= 100
        })
    };
    let [honest_log, forged_log] =
        [Outcome::Committed, Outcome::NotHolder].map(|outcome| copy_pruned_log(outcome).1);
    let (_, log, mut client) = start_synced_client();
    let mut behaviors = [Offline; 9];
    behaviors[..3].fill(Honest);
    let mut network = Network::new(&SOURCE, &behaviors, 0);
    serve_log(&mut network, 9, &honest_log);
    serve_log(&mut network, 3, &forged_log);
    network.run_for(&mut client, 60_000);
    assert_eq!(log.get_first_height(), Height(SYNCED_HEIGHT));

    (network.servers.values_mut()).for_each(|(_, behavior)| *behavior = Honest);
    network.run_until(&mut client, |_, client| client.has_required_history());
    check_history(&log, &honest_log, 100);
    network.run_until(&mut client, |_, client| client.is_history_complete());
}

#[test]
fn repair_corrupt_terms_and_history_that_no_client_reads() {
    let (disk, log) =
        copy_disk(|height, record| height != 300 || !matches!(record, Record::Executed(_)));
    let read_file = |name| (disk.files.open_file(name).unwrap().unwrap().read_all()).unwrap();
    let (terms_name, log_name) = ("terms-000001.sealed", "log-00000002.active");
    let (expected_terms, log_bytes) = (read_file(terms_name), read_file(log_name));
    assert!(disk.files.flip_bit(terms_name, 200));
    assert!(
        disk.files
            .flip_bit(log_name, 8 * (log_bytes.len() as u64 - 100_000))
    );
    for offset in (0..8).map(|index| log_bytes.len() as u64 - 50_000 + 512 * index) {
        disk.files.make_sector_unreadable(log_name, offset);
    }

    let (_ledger, mut client) = start_client(&disk, log.clone());
    Network::new(&SOURCE, &[], 0).run_for(&mut client, 160_000);
    assert!(read_file(terms_name) == expected_terms);
    check_history(&log, &SOURCE.log.get_reader(), 1);
}

#[test]
fn repair_backfilled_segment_that_no_client_reads() {
    let (disk, log, mut client) = start_synced_client();
    let mut network = Network::new(&SOURCE, &[], 0);
    network.run_until(&mut client, |_, client| client.is_history_complete());
    let get_length =
        |name: &String| (disk.files.open_file(name).unwrap().unwrap().get_length()).unwrap();
    let names = disk.files.list_files().unwrap().into_iter();
    let sealed = names.filter(|name| name.starts_with("log-") && name.ends_with(".sealed"));
    assert!((disk.files).flip_bit(&sealed.max_by_key(get_length).unwrap(), 200_000));

    let (_ledger, mut client) = start_client(&disk, log.clone());
    network.run_until(&mut client, |_, _| log.find_last_gap().is_some());
    network.run_for(&mut client, 100_000);
    check_history(&log, &SOURCE.log.get_reader(), 1);
}

#[test]
fn add_frontiers_to_backfilled_history_of_log_format_1() {
    let (disk, log) = copy_disk(|height, record| {
        convert_to_format_1(record);
        height >= SYNCED_HEIGHT
    });
    let source_log = SOURCE.log.get_reader();
    let heights = 1..SYNCED_HEIGHT;
    let mut records = Vec::from_iter(heights.flat_map(|height| read_records(&source_log, height)));
    records.iter_mut().for_each(convert_to_format_1);
    log.get_maintenance().add_history(&records).unwrap();
    let (_, mut client) = start_client(&disk, log.clone());
    Network::new(&SOURCE, &[], 0).run_for(&mut client, 2_000);
    for height in (1..=log.get_last_height().0).map(Height) {
        let [actual, expected] =
            [&log, &source_log].map(|log| log.read_execution(height).unwrap().unwrap().frontier);
        assert_eq!(actual, expected, "height {height}");
    }
    assert!(client.is_history_complete());
}

#[test]
fn add_frontiers_once_the_archive_is_available() {
    let (disk, _) = copy_disk(|_, record| {
        convert_to_format_1(record);
        true
    });
    let archive = Arc::default();
    let log = disk.open_archived_log(&archive, Height(u64::MAX));
    let (_, mut client) = start_client(&disk, log.clone());
    let mut network = Network::new(&SOURCE, &[], 0);
    for is_unavailable in [true, false] {
        archive.lock_state().is_unavailable = is_unavailable;
        network.run_for(&mut client, 5_000);
    }
    let execution = log.read_execution(Height(17)).unwrap().unwrap();
    assert!(execution.frontier.is_some());
}
