//! Members that were absent for a declared loss, beside a faulty holder of the lost blocks.

use std::cell::{Cell, RefCell};

use vidalia_consensus::Body;
use vidalia_sync::{Item, Message as SyncMessage, ProbeMessage, catch_up};

use super::*;

const ABSENT: OperatorId = OperatorId(5);
const HOLDER: OperatorId = OperatorId(6);

/// Lets all but `ABSENT` commit for `lost_ms`, and has the first five declare those blocks lost.
/// `HOLDER` and the endorsers are then stopped.
fn declare_loss(cluster: &mut Cluster, lost_ms: u64) -> Result<RestartDocument, Violation> {
    let endorsers = list_operators(0..5);
    cluster.mark_byzantine(HOLDER);
    let backups = copy_disks(cluster, &endorsers);
    cluster.run_for(lost_ms)?;
    stop_operators(cluster, &(&endorsers | &[HOLDER].into()));
    halt_after_restore(cluster, &endorsers, backups)?;
    Ok(cluster.restart_registry(&endorsers)?.0.document)
}

/// Delivers to `ABSENT` the probes of all operators, and the other messages of `HOLDER`, which ignores
/// the bound in a request.
fn deliver_only_lost_data(envelope: &vidalia_simulator::Envelope) -> Delivery {
    let is_for_absent = [envelope.from, envelope.to].contains(&ABSENT);
    match envelope.message {
        Message::Ancestry(_) => Delivery::Deliver,
        Message::Sync(SyncMessage::Request(item) | SyncMessage::Response { item, .. })
            if matches!(item, Item::StateClaim(_)) =>
        {
            Delivery::Deliver
        }
        &Message::CatchUp(catch_up::Message::Request(catch_up::Request::Blocks {
            first,
            last,
            ..
        })) if is_for_absent && envelope.to == HOLDER => {
            let min_id = Default::default();
            let request = catch_up::Request::Blocks {
                first,
                last,
                min_id,
            };
            Delivery::Replace(Message::CatchUp(catch_up::Message::Request(request)).into())
        }
        _ if is_for_absent != [envelope.from, envelope.to].contains(&HOLDER) => Delivery::Drop,
        _ => Delivery::Deliver,
    }
}

/// Has `HOLDER` send a commit of lost blocks, and their recent ancestors, as consensus does.
fn relay_lost_blocks(cluster: &mut Cluster, document: &RestartDocument) -> Result<(), Violation> {
    let (log, base) = (
        cluster.get_frontend(HOLDER).unwrap().get_log(),
        document.base_height.0,
    );
    let read_block = |height| log.read_block(Height(height)).unwrap().unwrap().0;
    let blocks = (base.saturating_sub(20).max(1)..=base + 3).rev();
    let bodies = [Body::Certificate(read_block(base + 4).parent)]
        .into_iter()
        .chain(blocks.map(|height| Body::Block(read_block(height).into())));
    for body in bodies {
        let epoch = document.epoch;
        let message = Message::Consensus(vidalia_consensus::Message { epoch, body });
        cluster.deliver_input(
            ABSENT.0.into(),
            vidalia_replica::Input::Message {
                from: HOLDER,
                message,
            },
        )?;
    }
    Ok(())
}

/// Requires that `ABSENT` stays at or below the base for 20 s, and signs once all messages arrive.
fn check_absent_operator(
    cluster: &mut Cluster,
    document: &RestartDocument,
) -> Result<(), Violation> {
    cluster.run_for(5_000)?;
    relay_lost_blocks(cluster, document)?;
    cluster.run_for(15_000)?;
    let [holder_height, absent_height] =
        [HOLDER, ABSENT].map(|id| cluster.get_frontend(id).unwrap().get_status().height);
    assert!(holder_height > document.base_height && absent_height <= document.base_height);
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until(80_000, |cluster| {
        cluster.get_frontend(ABSENT).unwrap().get_status().signing
    })
}

#[test]
fn take_no_lost_block_or_snapshot_from_the_only_source() -> Result<(), Violation> {
    for (should_wipe, should_switch) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let scenario = build_idle_scenario(0, 7);
        let mut cluster = Cluster::open(&scenario)?;
        cluster.stop_operator(ABSENT);
        let document = declare_loss(&mut cluster, 20_000)?;
        start_operators(&mut cluster, &list_operators(0..5))?;
        run_until_signing(&mut cluster, &list_operators(0..5))?;
        if should_switch {
            cluster.run_for(62_000)?;
            reshare_key(&mut cluster)?;
        }
        if should_wipe {
            cluster.get_disks(ABSENT).wipe_data();
        }
        cluster.set_filter(deliver_only_lost_data);
        start_operators(&mut cluster, &[ABSENT, HOLDER].into())?;
        check_absent_operator(&mut cluster, &document)?;
    }
    Ok(())
}

#[test]
fn follow_no_lost_block_after_a_partition() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    cluster.set_filter(|envelope| match envelope.to {
        ABSENT => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(1_000)?;
    let document = declare_loss(&mut cluster, 10_000)?;
    cluster.set_filter(deliver_only_lost_data);
    cluster.start_operator(HOLDER)?;
    cluster.run_for(5_000)?;
    start_operators(&mut cluster, &list_operators(0..5))?;
    check_absent_operator(&mut cluster, &document)
}

#[test]
fn count_no_report_from_before_the_own_start() -> Result<(), Violation> {
    let (scenario, replies) = (build_idle_scenario(0, 7), RefCell::new(Vec::new()));
    let sent_ms = Cell::new(None);
    let mut cluster = Cluster::open(&scenario)?;
    cluster.stop_operator(ABSENT);
    cluster.set_filter(|envelope| {
        if let Message::Ancestry(ProbeMessage::Reply { .. }) = envelope.message {
            (replies.borrow_mut()).push((envelope.from, envelope.message.clone()));
        }
        Delivery::Deliver
    });
    cluster.start_operator(ABSENT)?;
    cluster.run_for(1_000)?;
    cluster.stop_operator(ABSENT);
    let replies = replies.take();
    assert!(replies.len() >= 6);
    let document = declare_loss(&mut cluster, 3_000)?;
    cluster.set_filter(|envelope| {
        if let (ABSENT, Message::Ancestry(ProbeMessage::Request(nonce))) =
            (envelope.from, envelope.message)
        {
            sent_ms.set(Some(nonce.sent_ms));
        }
        deliver_only_lost_data(envelope)
    });
    start_operators(&mut cluster, &[ABSENT, HOLDER].into())?;
    cluster.run_for(1_000)?;
    for (from, mut message) in replies {
        if let Message::Ancestry(ProbeMessage::Reply { nonce, .. }) = &mut message {
            nonce.sent_ms = sent_ms.get().unwrap();
        }
        cluster.deliver_input(
            ABSENT.0.into(),
            vidalia_replica::Input::Message { from, message },
        )?;
    }
    cluster.run_for(5_000)?;
    start_operators(&mut cluster, &list_operators(0..5))?;
    check_absent_operator(&mut cluster, &document)
}
