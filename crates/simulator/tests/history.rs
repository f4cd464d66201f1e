//! History survives outages, wiped and damaged disks, and the replacement of every operator.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use vidalia_replica::{Message, Restriction};
use vidalia_simulator::{Cluster, Delivery, Envelope, OperatorSet, Scenario, Setup, Violation};
use vidalia_storage::{FileSystem, LogReader};
use vidalia_sync::{
    Item,
    Message::{Request, Response},
};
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
    let mut batches = log.read_batches(height).ok()??;
    // The backfill does not store the owners' signatures.
    (batches.iter_mut()).for_each(|batch| batch.signature = Default::default());
    Some((log.read_execution(height).ok()??, batches))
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
        Message::Sync(Request(Item::History { .. })) if is_dropping.get() => Delivery::Drop,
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

fn drop_history_requests(cluster: &mut Cluster) {
    cluster.set_filter(|envelope| match envelope.message {
        Message::Sync(Request(Item::History { .. })) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
}

/// Makes `holder` the only source of history, with one new page for each peer in `interval_ms`.
fn throttle_sole_holder(holder: OperatorId, interval_ms: u64) -> impl FnMut(&Envelope) -> Delivery {
    let mut last_pages = BTreeMap::new();
    move |envelope| {
        let Message::Sync(Response { item, .. }) = *envelope.message else {
            return Delivery::Deliver;
        };
        let is_denied = match item {
            Item::History { .. } | Item::HistoryStart(_) if envelope.from != holder => true,
            Item::History { end, .. } => {
                let (last_end, sent_ms) = last_pages
                    .entry(envelope.to)
                    .or_insert((end, envelope.unix_ms));
                if end != *last_end && envelope.unix_ms >= *sent_ms + interval_ms {
                    (*last_end, *sent_ms) = (end, envelope.unix_ms);
                }
                end != *last_end
            }
            _ => false,
        };
        if is_denied {
            Delivery::Replace(Box::new(Message::Sync(Response { item, bytes: None })))
        } else {
            Delivery::Deliver
        }
    }
}

/// Like `throttle_sole_holder` for one peer, but every second page has one block.
fn alternate_page_lengths(holder: OperatorId) -> impl FnMut(&Envelope) -> Delivery {
    let mut throttle_message = throttle_sole_holder(holder, 12_000);
    // The index and the requested item of each page, by its end.
    let mut pages = BTreeMap::new();
    move |envelope| {
        let message = match (throttle_message(envelope), envelope.message) {
            (_, &Message::Sync(Request(item @ Item::History { end, .. })))
                if envelope.to == holder =>
            {
                let page_count = pages.len();
                let (index, _) = *pages.entry(end).or_insert((page_count, item));
                let start = Height(end.0 - 1);
                Request([item, Item::History { start, end }][index % 2])
            }
            (
                delivery,
                Message::Sync(Response {
                    item: Item::History { end, .. },
                    bytes,
                }),
            ) if envelope.from == holder => {
                let is_sent = matches!(delivery, Delivery::Deliver);
                Response {
                    item: pages[end].1,
                    bytes: bytes.clone().filter(|_| is_sent),
                }
            }
            // The claim of `holder` must arrive before a quorum's denials end the survey.
            (_, Message::Sync(Request(Item::HistoryStart(_)))) if envelope.to != holder => {
                return Delivery::Delay { delay_ms: 200 };
            }
            (delivery, _) => return delivery,
        };
        Delivery::Replace(Box::new(Message::Sync(message)))
    }
}

fn wipe_operator(cluster: &mut Cluster, operator: OperatorId) -> Result<(), Violation> {
    cluster.stop_operator(operator);
    cluster.get_disks(operator).wipe_data();
    cluster.mark_byzantine(operator);
    cluster.start_operator(operator)?;
    cluster.run_for(10_000)
}

#[test]
fn remove_member_that_alone_holds_old_history_and_sends_it_slowly() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(5));
    let (mut cluster, faulty) = (Cluster::open(&scenario)?, OperatorId(4));
    cluster.run_for(300_000)?;
    drop_history_requests(&mut cluster);
    for operator in build_set(0..4) {
        wipe_operator(&mut cluster, operator)?;
    }
    cluster.set_filter(throttle_sole_holder(faulty, 20_000));
    cluster.run_for(30_000)?;
    cluster.propose_membership(&OperatorSet::new(), &[faulty].into());
    cluster.run_until(90_000, |cluster| cluster.has_switched(OperatorId(0)))
}

fn get_signing_error(cluster: &Cluster, operator: OperatorId) -> Option<Restriction> {
    let status = cluster.get_frontend(operator).unwrap().get_status();
    status.restrictions.check_signing().err()
}

#[test]
fn fetch_history_of_sole_holder_that_was_offline_during_its_removal() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(5));
    let (mut cluster, holder) = (Cluster::open(&scenario)?, OperatorId(4));
    cluster.run_for(40_000)?;
    let history = History::read(&get_log(&cluster, holder));
    let drop_requests = |cluster: &mut Cluster, is_dropped: fn(&Item) -> bool| {
        cluster.set_filter(move |envelope| match envelope.message {
            Message::Sync(Request(item)) if is_dropped(item) => Delivery::Drop,
            // Periods are not signed again, so each checkpoint must be copied.
            Message::Signing(vidalia_checkpoint::Message::Requests(_)) => Delivery::Drop,
            _ => Delivery::Deliver,
        })
    };
    drop_requests(&mut cluster, |item| {
        matches!(item, Item::History { .. } | Item::Checkpoints { .. })
    });
    for operator in build_set(0..4) {
        wipe_operator(&mut cluster, operator)?;
    }
    cluster.stop_operator(holder);
    drop_requests(&mut cluster, |_| false);
    cluster.propose_membership(&OperatorSet::new(), &[holder].into());
    cluster.run_until(120_000, |cluster| cluster.has_switched(OperatorId(0)))?;
    cluster.run_for(120_000)?;
    assert!(get_log(&cluster, OperatorId(0)).get_first_height() > Height(1));

    drop_requests(&mut cluster, |item| {
        matches!(item, Item::History { .. } | Item::Checkpoints { .. })
    });
    cluster.start_operator(holder)?;
    cluster.run_for(30_000)?;
    let expected = Some(Restriction::HistoryHandoverPending);
    assert_eq!(get_signing_error(&cluster, holder), expected);
    cluster.set_filter(|envelope| match envelope.message {
        Message::Sync(Request(Item::Checkpoints { .. })) | Message::Signing(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(60_000)?;
    assert_eq!(get_log(&cluster, OperatorId(0)).list_gaps(), []);
    assert_eq!(get_signing_error(&cluster, holder), expected);

    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_until(60_000, |cluster| {
        get_signing_error(cluster, holder) == Some(Restriction::NotMember)
    })?;
    cluster.stop_operator(holder);
    cluster.run_for(30_000)?;
    history.check_logs(&cluster, &build_set(0..4));
    Ok(())
}

#[test]
fn finish_handover_once_members_of_a_later_change_keep_the_history() {
    let scenario = Scenario::new(0, Setup::new(5));
    let (mut cluster, holder) = (Cluster::open(&scenario).unwrap(), OperatorId(4));
    // The other founders answer as operators that prune.
    cluster.set_filter(move |envelope| match *envelope.message {
        Message::Sync(Response {
            item: item @ Item::RetainedHeights(_),
            ..
        }) if envelope.from < holder => {
            Delivery::Replace(Box::new(Message::Sync(Response { item, bytes: None })))
        }
        _ => Delivery::Deliver,
    });
    cluster.propose_membership(&OperatorSet::new(), &[holder].into());
    let is_pending = |cluster: &Cluster| {
        get_signing_error(cluster, holder) == Some(Restriction::HistoryHandoverPending)
    };
    cluster
        .run_until(60_000, |cluster| is_pending(cluster))
        .unwrap();
    let newcomers = OperatorSet::from([(); 2].map(|()| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &build_set(2..4));
    let has_history = |cluster: &Cluster| {
        newcomers.iter().all(|&id| {
            cluster.get_frontend(id).is_some_and(|frontend| {
                frontend.get_status().signing && frontend.get_log().list_gaps().is_empty()
            })
        })
    };
    cluster
        .run_until(120_000, |cluster| has_history(cluster))
        .unwrap();
    cluster.run_for(60_000).unwrap();
    assert!(!is_pending(&cluster));
}

/// Restarts `operators` with `prune_history`.
fn enable_pruning(cluster: &mut Cluster, operators: OperatorSet) -> Result<(), Violation> {
    for operator in operators {
        cluster.stop_operator(operator);
        cluster.get_settings(operator).should_prune_history = true;
        cluster.start_operator(operator)?;
        cluster.run_for(3_000)?;
    }
    Ok(())
}

fn run_until_pruned(
    cluster: &mut Cluster,
    operators: OperatorSet,
    height: Height,
) -> Result<(), Violation> {
    cluster.run_until(300_000, |cluster| {
        (operators.iter()).all(|&operator| get_log(cluster, operator).get_first_height() > height)
    })
}

fn run_until_handover_ends(cluster: &mut Cluster, holder: OperatorId) -> Result<(), Violation> {
    cluster.run_until(180_000, |cluster| {
        get_signing_error(cluster, holder) == Some(Restriction::NotMember)
    })
}

#[test]
fn fetch_history_of_removed_holder_below_blocks_that_all_have_pruned() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let (mut cluster, holder) = (Cluster::open(&scenario)?, OperatorId(3));
    enable_pruning(&mut cluster, build_set(0..3))?;
    let history = History::read(&get_log(&cluster, holder));
    cluster.run_for(3_000)?;
    let last_height = get_log(&cluster, holder).get_last_height();
    cluster.stop_operator(holder);
    run_until_pruned(&mut cluster, build_set(0..3), Height(last_height.0 + 30))?;
    let newcomers = OperatorSet::from([(); 2].map(|()| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &[holder].into());
    cluster.run_until(4_000_000, |cluster| cluster.has_switched(OperatorId(0)))?;
    cluster.start_operator(holder)?;
    run_until_handover_ends(&mut cluster, holder)?;
    history.check_logs(&cluster, &newcomers);
    Ok(())
}

#[test]
fn keep_block_signature_whose_holders_are_removed() -> Result<(), Violation> {
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.load_ms = 30_000;
    let (mut cluster, holders) = (Cluster::open(&scenario)?, build_set(2..4));
    cluster.run_for(40_000)?;
    let history = History::read(&get_log(&cluster, OperatorId(2)));
    let heights = (history.blocks.iter()).map(|(execution, _)| execution.digest.record.height);
    let frontend = cluster.get_frontend(OperatorId(2)).unwrap();
    let signatures = Vec::from_iter(
        heights.filter_map(|height| Some((height, frontend.get_block_signature(height)?))),
    );
    // They need more than one message.
    assert!(signatures.len() > 64, "{} signatures", signatures.len());
    enable_pruning(&mut cluster, build_set(0..2))?;
    run_until_pruned(
        &mut cluster,
        build_set(0..2),
        Height(history.blocks.len() as u64),
    )?;
    let newcomers = OperatorSet::from([(); 2].map(|()| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &holders);
    for &holder in &holders {
        run_until_handover_ends(&mut cluster, holder)?;
        cluster.stop_operator(holder);
    }
    let frontend = cluster.get_frontend(OperatorId(4)).unwrap();
    for (height, expected) in signatures {
        cluster.deliver_input(4, vidalia_replica::Input::RequestBlockSignature(height))?;
        cluster.run_for(1_000)?;
        assert_eq!(
            frontend.get_block_signature(height),
            Some(expected),
            "height {height}"
        );
    }
    Ok(())
}

#[test]
fn accept_removed_operator_after_a_loss_of_the_committee_file() {
    let scenario = Scenario::new(0, Setup::new(4));
    let (mut cluster, member) = (Cluster::open(&scenario).unwrap(), OperatorId(0));
    let (changed, none) = (
        OperatorSet::from([cluster.create_newcomer()]),
        OperatorSet::new(),
    );
    for (added, removed) in [(&changed, &none), (&none, &changed)] {
        cluster.propose_membership(added, removed);
        cluster
            .run_until(120_000, |cluster| cluster.has_switched(member))
            .unwrap();
        cluster.run_for(30_000).unwrap();
    }
    assert!(cluster.list_peers(member).unwrap().is_superset(&changed));
    cluster.stop_operator(member);
    cluster
        .get_disks(member)
        .secrets
        .remove_file("committee.public")
        .unwrap();
    cluster.start_operator(member).unwrap();
    cluster.run_for(30_000).unwrap();
    assert!(cluster.list_peers(member).unwrap().is_superset(&changed));
}

/// Removes operator 4, while operator 0 has two gaps and `filter` delays its backfill.
fn check_removal_with_two_gaps(
    filter: impl FnMut(&Envelope) -> Delivery + 'static,
) -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(5));
    // With these rules, the switch waits for every report.
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        (
            genesis.format_version,
            genesis.parameters.switch_deadline_ms,
        ) = (1, 3_600_000);
    })?;
    let (operator, faulty) = (OperatorId(0), OperatorId(4));
    cluster.run_for(20_000)?;
    drop_history_requests(&mut cluster);
    wipe_operator(&mut cluster, operator)?;
    cluster.stop_operator(operator);
    cluster.run_for(540_000)?;
    cluster.start_operator(operator)?;
    cluster.run_until(30_000, |cluster| {
        get_log(cluster, operator).list_gaps().len() == 2
    })?;
    // After a restart, the backfill begins with the higher gap.
    cluster.run_for(10_000)?;
    cluster.stop_operator(operator);
    cluster.start_operator(operator)?;
    cluster.set_filter(filter);
    cluster.propose_membership(&OperatorSet::new(), &[faulty].into());
    cluster.run_until(150_000, |cluster| cluster.has_switched(operator))
}

#[test]
fn remove_member_that_sends_the_higher_of_two_gaps_slowly() -> Result<(), Violation> {
    check_removal_with_two_gaps(throttle_sole_holder(OperatorId(4), 20_000))
}

#[test]
fn remove_member_that_alternates_full_and_short_pages_of_the_higher_gap() -> Result<(), Violation> {
    check_removal_with_two_gaps(alternate_page_lengths(OperatorId(4)))
}

#[test]
fn backfill_final_block_without_a_certificate_of_the_next_epoch() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(60_000)?;
    wipe_operator(&mut cluster, OperatorId(3))?;
    cluster.run_for(20_000)?;
    let [original, backfilled] = [0, 3].map(|id| get_log(&cluster, OperatorId(id)));
    let read_commit = |log: &LogReader, height| log.read_block(Height(height)).unwrap().unwrap();
    let height = (1..=original.get_last_height().0)
        .find(|height| read_commit(&original, *height).0.is_final)
        .unwrap();
    // A client that is still in the block's epoch would ban the sender of such a certificate.
    assert_eq!(read_commit(&backfilled, height).1, None);
    assert!(read_commit(&backfilled, height + 1).1.is_some());
    Ok(())
}

#[test]
fn catch_up_across_final_block_whose_certificate_no_peer_holds() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(7));
    let (mut cluster, absent) = (Cluster::open(&scenario)?, OperatorId(0));
    cluster.run_for(4_000)?;
    cluster.stop_operator(absent);
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &OperatorSet::new());
    cluster.run_until(90_000, |cluster| cluster.has_switched(newcomer))?;
    cluster.run_for(40_000)?;
    for operator in build_set(1..8) {
        wipe_operator(&mut cluster, operator)?;
        let log = get_log(&cluster, operator);
        let heights = (1..=log.get_last_height().0).map(Height);
        let mut commits = heights.map(|height| log.read_block(height).unwrap().unwrap());
        assert!(commits.all(|(block, certificate)| !block.is_final || certificate.is_none()));
    }
    // The registry halts until `absent` votes.
    cluster.stop_operator(OperatorId(1));
    cluster.stop_operator(OperatorId(2));
    cluster.run_for(20_000)?;
    cluster.start_operator(absent)?;
    cluster.run_until_checkpoint(&[absent].into(), 30_000)
}

/// Adds three newcomers to four members, and keeps the newcomers from fetching the history.
fn start_growth_without_backfill(cluster: &mut Cluster) -> Result<(), Violation> {
    cluster.run_for(60_000)?;
    drop_history_requests(cluster);
    let newcomers = OperatorSet::from([(); 3].map(|()| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &OperatorSet::new());
    cluster.run_for(100_000)
}

/// Otherwise the holders become a minority, whose later removal has a deadline.
#[test]
fn grow_committee_only_after_its_quorum_has_the_history() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    start_growth_without_backfill(&mut cluster)?;
    assert!(!cluster.has_switched(OperatorId(0)));
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until(90_000, |cluster| cluster.has_switched(OperatorId(0)))
}

#[test]
fn replace_lost_share_while_a_replacement_waits_for_the_backfill() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let (mut cluster, operator) = (Cluster::open(&scenario)?, OperatorId(0));
    cluster.run_for(60_000)?;
    drop_history_requests(&mut cluster);
    let newcomers = OperatorSet::from([(); 2].map(|()| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &build_set(2..4));
    cluster.run_for(20_000)?;
    cluster.stop_operator(operator);
    let secrets = &cluster.get_disks(operator).secrets;
    let names = secrets.list_files().unwrap().into_iter();
    (names.filter(|name| name.starts_with("epoch")))
        .for_each(|name| secrets.remove_file(&name).unwrap());
    cluster.start_operator(operator)?;
    cluster.run_for(5_000)?;
    let frontend = cluster.get_frontend(operator).unwrap();
    assert!(!frontend.get_status().ceremony.has_share);
    cluster.run_until(620_000, |_| frontend.get_status().ceremony.has_share)?;
    assert!(!cluster.has_switched(operator));

    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until(90_000, |cluster| cluster.has_switched(operator))?;
    cluster.run_until_checkpoint(&build_set([0, 1, 4, 5]), 5_000)
}
