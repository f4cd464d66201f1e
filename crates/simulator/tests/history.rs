//! History survives outages, wiped and damaged disks, and the replacement of every operator.

use std::{cell::Cell, rc::Rc};

use vidalia_replica::Message;
use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_storage::{FileSystem, LogReader};
use vidalia_sync::Item;
use vidalia_types::{Batch, Checkpoint, ExecutionRecord, Height, OperatorId, Period};

/// What one operator's log held at some time.
struct History {
    blocks: Vec<(ExecutionRecord, Vec<Batch>)>,
    checkpoints: Vec<Checkpoint>,
}

fn get_log(cluster: &Cluster, operator: OperatorId) -> LogReader {
    cluster.get_frontend(operator).unwrap().get_log()
}

fn read_block(log: &LogReader, height: Height) -> Option<(ExecutionRecord, Vec<Batch>)> {
    (log.read_execution(height).ok()?).zip(log.read_batches(height).ok()?)
}

impl History {
    fn read(log: &LogReader) -> Self {
        let heights = (1..=log.get_executed_height().0).map(Height);
        let periods = log.list_signed_periods(Period(0)..Period(u64::MAX), usize::MAX);
        let read_checkpoint = |period| log.read_checkpoint(period).unwrap().unwrap();
        Self {
            blocks: heights
                .map(|height| read_block(log, height).unwrap())
                .collect(),
            checkpoints: periods.unwrap().into_iter().map(read_checkpoint).collect(),
        }
    }

    #[track_caller]
    fn check_logs(&self, cluster: &Cluster, operators: &OperatorSet) {
        for &operator in operators {
            let log = get_log(cluster, operator);
            for expected in &self.blocks {
                let height = expected.0.digest.record.height;
                assert!(
                    read_block(&log, height).as_ref() == Some(expected),
                    "operator {operator}, height {height}"
                );
            }
            for &expected in &self.checkpoints {
                assert_eq!(
                    log.read_checkpoint(expected.period).unwrap(),
                    Some(expected),
                    "operator {operator}"
                );
            }
        }
    }
}

fn build_set(ids: impl IntoIterator<Item = u16>) -> OperatorSet {
    ids.into_iter().map(OperatorId).collect()
}

#[test]
fn keep_checkpoints_of_long_outage_after_all_their_signers_are_wiped() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    // Without a snapshot, the returning operator catches up block by block.
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 100
    })?;
    cluster.run_for(10_000)?;
    cluster.stop_operator(OperatorId(3));
    cluster.run_for(340_000)?;
    let history = History::read(&get_log(&cluster, OperatorId(0)));
    assert!(history.checkpoints.len() > 165);
    // Periods are not signed again, so each checkpoint must be copied.
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Signing(vidalia_checkpoint::Message::Requests(_)) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.start_operator(OperatorId(3))?;
    cluster.run_for(30_000)?;
    history.check_logs(&cluster, &build_set([3]));
    for operator in build_set(0..3) {
        cluster.stop_operator(operator);
        cluster.get_disks(operator).wipe_data();
        cluster.mark_byzantine(operator);
        cluster.start_operator(operator)?;
        cluster.run_for(30_000)?;
    }
    history.check_logs(&cluster, &build_set(0..4));
    Ok(())
}

#[test]
fn replace_every_operator_only_after_newcomers_have_the_history() -> Result<(), Violation> {
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.load_ms = 30_000;
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(60_000)?;
    let history = History::read(&get_log(&cluster, OperatorId(0)));
    let is_backfill_slow = Rc::new(Cell::new(true));
    let is_dropping = is_backfill_slow.clone();
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Sync(vidalia_sync::Message::Request(Item::History { .. }))
            if is_dropping.get() =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    let newcomers = OperatorSet::from([(); 4].map(|()| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &build_set(0..4));
    cluster.run_for(200_000)?;
    assert!(!cluster.has_switched(OperatorId(4)));
    cluster.run_until_checkpoint(&build_set(0..8), 5_000)?;

    is_backfill_slow.set(false);
    cluster.run_until(90_000, |cluster| cluster.has_switched(OperatorId(4)))?;
    cluster.run_until_checkpoint(&newcomers, 5_000)?;
    build_set(0..4)
        .into_iter()
        .for_each(|operator| cluster.stop_operator(operator));
    cluster.run_for(10_000)?;
    history.check_logs(&cluster, &newcomers);
    cluster.check_history()
}

#[test]
fn keep_signing_and_repair_different_damage_in_every_active_log() -> Result<(), Violation> {
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.load_ms = 20_000;
    let (mut cluster, operators) = (Cluster::open(&scenario)?, build_set(0..4));
    cluster.run_for(20_000)?;
    let history = History::read(&get_log(&cluster, OperatorId(0)));
    for &operator in &operators {
        cluster.stop_operator(operator);
        let data = &cluster.get_disks(operator).data;
        let name = (data.list_files().unwrap().into_iter())
            .find(|name| name.ends_with(".active"))
            .unwrap();
        let length = data
            .open_file(&name)
            .unwrap()
            .unwrap()
            .get_length()
            .unwrap();
        let offset = length * u64::from(2 * operator.0 + 1) / 9;
        (0..16).for_each(|index| assert!(data.flip_bit(&name, 8 * offset + 1_501 * index)));
        data.make_sector_unreadable(&name, offset + length / 9);
        cluster.mark_byzantine(operator);
    }
    for &operator in &operators {
        cluster.start_operator(operator)?;
    }
    cluster.run_until_checkpoint(&operators, 10_000)?;
    cluster.run_for(20_000)?;
    history.check_logs(&cluster, &operators);
    Ok(())
}

#[test]
fn remove_member_that_alone_holds_old_history_and_sends_it_slowly() -> Result<(), Violation> {
    use vidalia_sync::Message::{Request, Response};
    const PAGE_INTERVAL_MS: u64 = 20_000;
    let scenario = Scenario::new(0, Setup::new(5));
    let (mut cluster, faulty) = (Cluster::open(&scenario)?, OperatorId(4));
    cluster.run_for(300_000)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Sync(Request(Item::History { .. })) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    for operator in build_set(0..4) {
        cluster.stop_operator(operator);
        cluster.get_disks(operator).wipe_data();
        cluster.mark_byzantine(operator);
        cluster.start_operator(operator)?;
        cluster.run_for(10_000)?;
    }
    let mut last_pages = std::collections::BTreeMap::new();
    cluster.set_filter(move |envelope| match *envelope.message {
        Message::Sync(Response {
            item: item @ Item::History { end, .. },
            ..
        }) if envelope.from == faulty => {
            let (last_end, sent_ms) = last_pages
                .entry(envelope.to)
                .or_insert((end, envelope.unix_ms));
            if end < *last_end && envelope.unix_ms >= *sent_ms + PAGE_INTERVAL_MS {
                (*last_end, *sent_ms) = (end, envelope.unix_ms);
            }
            if end >= *last_end {
                return Delivery::Deliver;
            }
            Delivery::Replace(Box::new(Message::Sync(Response { item, bytes: None })))
        }
        _ => Delivery::Deliver,
    });
    cluster.run_for(30_000)?;
    cluster.propose_membership(&OperatorSet::new(), &[faulty].into());
    cluster.run_until(90_000, |cluster| cluster.has_switched(OperatorId(0)))
}
