//! The end of an epoch, also while the next committee is unreachable.

use std::{cell::Cell, ops::Range};

use vidalia_consensus::{Body, Proposal};
use vidalia_governance::GovernanceOperation;
use vidalia_replica::{Message, Restriction};
use vidalia_simulator::{Delivery, Envelope, Property};
use vidalia_sync::{BlockHolders, Item, Message as SyncMessage};
use vidalia_types::{Epoch, Height, ProtocolVersion};

use crate::*;

const MEMBER_COUNT: u16 = 4;

fn crosses_committees(envelope: &Envelope) -> bool {
    (envelope.from.0 < MEMBER_COUNT) != (envelope.to.0 < MEMBER_COUNT)
}

/// Like `crosses_committees`, but false for the poll without which no final block gets a vote.
fn crosses_committees_outside_the_poll(envelope: &Envelope) -> bool {
    use vidalia_sync::ProbeMessage::{ShareReply, ShareRequest};
    crosses_committees(envelope)
        && !matches!(
            envelope.message,
            Message::Ancestry(ShareRequest(..) | ShareReply(..))
        )
}

/// Proposes the replacement of all members, and runs until the switch waits only for the last
/// newcomer, whose report is dropped. Returns the newcomers.
pub(crate) fn prepare_switch(cluster: &mut Cluster) -> Result<OperatorSet, Violation> {
    let newcomers = OperatorSet::from_iter((0..MEMBER_COUNT).map(|_| cluster.create_newcomer()));
    let late_newcomer = *newcomers.last().unwrap();
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Forward(_) if envelope.from == late_newcomer => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.propose_membership(&newcomers, &list_operators(0..MEMBER_COUNT));
    cluster.run_until(80_000, |cluster| {
        let governance = cluster.get_governance(OBSERVER).unwrap();
        (governance.get_running_ceremony()).is_some_and(|ceremony| ceremony.agreement.is_some())
    })?;
    Ok(newcomers)
}

#[test]
fn keep_signing_and_delay_switch_while_next_committee_is_unreachable() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, MEMBER_COUNT);
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 6_000;
    })?;
    let newcomers = prepare_switch(&mut cluster)?;
    cluster.set_filter(|envelope| match crosses_committees(envelope) {
        true => Delivery::Drop,
        false => Delivery::Deliver,
    });
    cluster.run_for(10_000)?;
    assert!(!cluster.has_switched(OBSERVER));
    assert!(cluster.get_governance(OBSERVER).unwrap().is_switch_ready());
    cluster.run_until_checkpoint(&list_operators(0..MEMBER_COUNT), 5_000)?;

    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until(20_000, |cluster| cluster.has_switched(OBSERVER))?;
    cluster.run_until_checkpoint(&newcomers, 10_000)
}

#[test]
fn report_pending_handover_until_next_committee_has_the_final_block() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, MEMBER_COUNT);
    let mut cluster = Cluster::open(&scenario)?;
    let newcomers = prepare_switch(&mut cluster)?;
    let mut is_partitioned = false;
    cluster.set_filter(move |envelope| {
        if let Message::Consensus(message) = envelope.message
            && let Body::Proposal(proposal) = &message.body
        {
            is_partitioned |= proposal.block.is_final;
        }
        match is_partitioned && crosses_committees_outside_the_poll(envelope) {
            true => Delivery::Drop,
            false => Delivery::Deliver,
        }
    });
    cluster.run_until(20_000, |cluster| cluster.has_switched(OBSERVER))?;
    let get_signing_error = |cluster: &Cluster| {
        let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
        status.restrictions.check_signing().unwrap_err()
    };
    cluster.run_for(3_000)?;
    assert_eq!(get_signing_error(&cluster), Restriction::HandoverPending);
    cluster.stop_operator(OBSERVER);
    cluster.start_operator(OBSERVER)?;
    cluster.run_for(3_000)?;
    assert_eq!(get_signing_error(&cluster), Restriction::HandoverPending);

    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until(10_000, |cluster| {
        get_signing_error(cluster) == Restriction::NotMember
    })?;
    stop_operators(&mut cluster, &list_operators(0..MEMBER_COUNT));
    cluster.run_until_checkpoint(&newcomers, 10_000)
}

#[test]
fn keep_history_of_newcomers_that_fall_behind_after_their_reports() -> Result<(), Violation> {
    assert_eq!(list_gaps_after_partition(0, MEMBER_COUNT)?, []);
    Ok(())
}

#[test]
fn keep_history_of_newcomers_whose_catch_up_stalls_after_their_reports() -> Result<(), Violation> {
    assert_eq!(list_gaps_after_partition(30_000, MEMBER_COUNT)?, []);
    Ok(())
}

#[test]
fn keep_history_of_newcomers_whose_catch_up_stalls_for_over_a_minute() -> Result<(), Violation> {
    assert_eq!(list_gaps_after_partition(90_000, MEMBER_COUNT)?, []);
    Ok(())
}

#[test]
fn keep_history_of_stalled_newcomers_if_one_member_claims_the_blocks() -> Result<(), Violation> {
    assert_eq!(list_gaps_after_partition(30_000, 1)?, []);
    Ok(())
}

/// Separates the newcomers from the members, and then drops catch-up messages for `stall_ms`.
/// Meanwhile only `holder_count` members claim to store the blocks. Returns the heights
/// that each newcomer lacks after the switch.
fn list_gaps_after_partition(
    stall_ms: u64,
    holder_count: u16,
) -> Result<Vec<(OperatorId, Range<Height>)>, Violation> {
    let scenario = build_idle_scenario(0, MEMBER_COUNT);
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 6_000;
        genesis.parameters.snapshot_interval_periods = 1;
    })?;
    let newcomers = prepare_switch(&mut cluster)?;
    cluster.set_filter(|envelope| match crosses_committees(envelope) {
        true => Delivery::Drop,
        false => Delivery::Deliver,
    });
    cluster.run_for(30_000)?;
    cluster.set_filter(move |envelope| match envelope.message {
        Message::CatchUp(_) => Delivery::Drop,
        Message::Sync(SyncMessage::Response {
            item: BlockHolders::ITEM,
            ..
        }) if (holder_count..MEMBER_COUNT).contains(&envelope.from.0) => {
            Delivery::Replace(Box::new(Message::Sync(SyncMessage::Response {
                item: BlockHolders::ITEM,
                bytes: None,
            })))
        }
        _ => Delivery::Deliver,
    });
    cluster.run_for(stall_ms)?;
    // A snapshot arrives before the blocks.
    cluster.set_filter(|envelope| match envelope.message {
        Message::CatchUp(_) => Delivery::Delay { delay_ms: 300 },
        _ => Delivery::Deliver,
    });
    cluster.run_until(30_000, |cluster| cluster.has_switched(OBSERVER))?;
    cluster.run_until_checkpoint(&newcomers, 30_000)?;
    cluster.run_for(10_000)?;
    let mut gaps = Vec::new();
    for newcomer in newcomers {
        let log = cluster.get_frontend(newcomer).unwrap().get_log();
        gaps.extend(log.list_gaps().into_iter().map(|gap| (newcomer, gap)));
    }
    Ok(gaps)
}

/// Stops the newcomers after their reports, and runs until the switch is ready.
pub(crate) fn open_with_deferred_switch(
    scenario: &Scenario,
) -> Result<(Cluster<'_>, OperatorSet), Violation> {
    let mut cluster = Cluster::open_with(scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 6_000;
    })?;
    let newcomers = prepare_switch(&mut cluster)?;
    stop_operators(&mut cluster, &newcomers);
    cluster.run_until(10_000, |cluster| {
        cluster.get_governance(OBSERVER).unwrap().is_switch_ready()
    })?;
    Ok((cluster, newcomers))
}

#[test]
fn keep_the_leader_while_the_switch_is_deferred() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, MEMBER_COUNT);
    let (mut cluster, _) = open_with_deferred_switch(&scenario)?;
    let get_view = |cluster: &Cluster| {
        let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
        status.consensus.as_ref().unwrap().view
    };
    let view = get_view(&cluster);
    cluster.run_for(15_000)?;
    assert_eq!(get_view(&cluster), view);
    Ok(())
}

#[test]
fn replace_newcomers_that_are_lost_after_the_switch_is_ready() {
    let scenario = build_idle_scenario(0, MEMBER_COUNT);
    let (mut cluster, lost) = open_with_deferred_switch(&scenario).unwrap();
    let added = OperatorSet::from_iter((0..MEMBER_COUNT).map(|_| cluster.create_newcomer()));
    cluster.propose_membership(&added, &lost);
    cluster.run_for(40_000).unwrap();
    let governance = cluster.get_governance(OBSERVER).unwrap();
    assert!(
        added
            .iter()
            .all(|id| governance.find_identity(*id).is_some())
    );
    assert!(cluster.has_switched(OBSERVER));
    cluster.run_until_checkpoint(&added, 10_000).unwrap();
}

/// The newcomers become reachable just before the block that cancels their switch is executed.
#[test]
fn commit_no_final_block_above_the_cancellation_of_its_switch() -> Result<(), Violation> {
    let mut outcomes = std::collections::BTreeSet::new();
    for block_count in 0..9 {
        let scenario = build_idle_scenario(0, MEMBER_COUNT);
        let mut cluster = Cluster::open_with(&scenario, |genesis| {
            genesis.parameters.switch_deadline_ms = 6_000;
        })?;
        let newcomers = prepare_switch(&mut cluster)?;
        cluster.set_filter(
            |envelope| match crosses_committees_outside_the_poll(envelope) {
                true => Delivery::Drop,
                false => Delivery::Deliver,
            },
        );
        cluster.run_for(10_000)?;
        let frontend = cluster.get_frontend(OBSERVER).unwrap();
        let get_max_height =
            || vidalia_governance::compute_max_final_height(frontend.get_executed_height());
        // The proposal must not cancel the switch before the run below has begun.
        cluster.run_until(40_000, |_| {
            frontend.get_executed_height().0 + 100 < get_max_height().0
        })?;
        let added = cluster.create_newcomer();
        cluster.propose_membership(&[added].into(), &OperatorSet::new());
        cluster.run_for(2_000)?;
        let max_height = get_max_height();
        cluster.run_until(40_000, |_| {
            frontend.get_executed_height().0 + block_count >= max_height.0
        })?;
        let epoch = frontend.get_governance().unwrap().get_committee().epoch;
        let progress = vidalia_consensus::Progress {
            committed_height: Height(1),
            ..Default::default()
        };
        let message = Message::Consensus(vidalia_consensus::Message {
            epoch,
            body: Body::Progress(progress),
        });
        for from in newcomers {
            for index in 0..MEMBER_COUNT {
                let message = message.clone();
                cluster.deliver_input(
                    index.into(),
                    vidalia_replica::Input::Message { from, message },
                )?;
            }
        }
        cluster.run_for(1_500)?;
        assert_eq!(frontend.get_status().rebuild_count, 0);
        let governance = frontend.get_governance().unwrap();
        outcomes.insert(governance.get_committee().epoch == epoch);
    }
    assert_eq!(
        outcomes.len(),
        2,
        "one run must switch, and one must cancel"
    );
    Ok(())
}

#[test]
fn keep_handover_finished_after_a_restart_without_its_successors() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, MEMBER_COUNT);
    let mut cluster = Cluster::open(&scenario)?;
    let has_finished = |cluster: &mut Cluster| {
        let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
        let restrictions = status.restrictions.get_restrictions();
        restrictions.contains(&Restriction::NotMember)
            && !restrictions.contains(&Restriction::HandoverPending)
            && !restrictions.contains(&Restriction::HistoryHandoverPending)
    };
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &[OBSERVER].into());
    cluster.run_until(120_000, has_finished)?;
    cluster.run_for(1_000)?;
    stop_operators(&mut cluster, &list_operators(0..MEMBER_COUNT));
    cluster.start_operator(OBSERVER)?;
    cluster.run_for(10_000)?;
    assert!(has_finished(&mut cluster), "the handover is pending again");
    Ok(())
}

/// Returns a scenario whose blocks, below version 4, are those of an earlier release.
fn build_versioned_scenario(seed: u64, operator_count: u16, version: ProtocolVersion) -> Scenario {
    let mut scenario = build_idle_scenario(seed, operator_count);
    scenario.setup.protocol_version = version;
    scenario
}

fn request_reshare(cluster: &mut Cluster) -> Result<(), Violation> {
    let operation = GovernanceOperation::RequestReshare { epoch: Epoch(1) };
    assert!(cluster.submit_governance(OBSERVER, OBSERVER, &operation)?);
    Ok(())
}

fn has_reshared(cluster: &Cluster, operator: OperatorId) -> bool {
    (cluster.get_governance(operator))
        .is_some_and(|governance| governance.get_committee().epoch > Epoch(1))
}

#[test]
fn fetch_final_block_of_an_earlier_release_by_its_commit() -> Result<(), Violation> {
    let scenario = build_versioned_scenario(0, 4, ProtocolVersion::V3);
    let (mut cluster, absent) = (Cluster::open(&scenario)?, OperatorId(3));
    cluster.stop_operator(absent);
    request_reshare(&mut cluster)?;
    cluster.run_until(80_000, |cluster| has_reshared(cluster, OBSERVER))?;
    cluster.run_for(2_000)?;
    cluster.upgrade_operators()?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Sync(SyncMessage::Offers(_)) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.start_operator(absent)?;
    cluster.run_until(30_000, |cluster| has_reshared(cluster, absent))?;
    cluster.run_until_checkpoint(&[absent].into(), 20_000)?;
    let log = cluster.get_frontend(absent).unwrap().get_log();
    let blocks =
        (1..=log.get_last_height().0).filter_map(|height| log.read_block(Height(height)).unwrap());
    let (block, certificate) = blocks.rev().find(|(block, _)| block.is_final).unwrap();
    assert_eq!((block.epoch, block.activates), (Epoch(1), false));
    assert!(certificate.is_none_or(|certificate| certificate.is_final_commit()));
    Ok(())
}

/// Returns the time from the proposal of a final block until the first proposal of the next epoch.
fn measure_switch_ms(
    seed: u64,
    operator_count: u16,
    version: ProtocolVersion,
) -> Result<u64, Violation> {
    let scenario = build_versioned_scenario(seed, operator_count, version);
    let (start_ms, end_ms) = (&Cell::new(None), &Cell::new(None));
    let mut cluster = Cluster::open(&scenario)?;
    cluster.set_filter(move |envelope| {
        if let Message::Consensus(message) = envelope.message
            && let Body::Proposal(Proposal { block, .. }) = &message.body
            && (block.is_final || block.epoch > Epoch(1))
        {
            let time_ms = if block.is_final { start_ms } else { end_ms };
            time_ms.set(time_ms.get().or(Some(envelope.unix_ms)));
        }
        Delivery::Deliver
    });
    request_reshare(&mut cluster)?;
    cluster.run_until(80_000, |_| end_ms.get().is_some())?;
    Ok(end_ms.get().unwrap() - start_ms.get().unwrap())
}

#[test]
fn start_next_epoch_within_300_ms_of_the_final_proposal() -> Result<(), Violation> {
    for version in [ProtocolVersion::V3, ProtocolVersion::V4] {
        let duration_ms = measure_switch_ms(0, 7, version)?;
        assert!(duration_ms <= 300, "{version:?}: {duration_ms} ms");
    }
    Ok(())
}

/// Replaces three members while the fourth is absent. One newcomer and two removed members stop before
/// the next committee has signed. Returns whether it signs once the absent member has returned.
/// Otherwise it must sign once a quorum of the previous committee runs. `filter` applies from the return.
fn return_after_removed_members_have_left(
    version: ProtocolVersion,
    should_prune_history: bool,
    filter: fn(&Envelope) -> Delivery,
) -> Result<bool, Violation> {
    let mut scenario = build_versioned_scenario(0, 4, version);
    scenario.should_prune_history = should_prune_history;
    let (mut cluster, absent) = (Cluster::open(&scenario)?, OperatorId(3));
    let height = cluster.get_frontend(absent).unwrap().get_status().height;
    cluster.stop_operator(absent);
    if should_prune_history {
        cluster.run_for(150_000)?;
        let log = cluster.get_frontend(OBSERVER).unwrap().get_log();
        assert!(log.get_first_height() > height.get_next());
    }
    let newcomers = OperatorSet::from_iter((0..3).map(|_| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &list_operators(0..3));
    cluster.set_filter(|envelope| match envelope.message {
        Message::Consensus(message)
            if message.epoch > Epoch(1) && matches!(message.body, Body::Vote { .. }) =>
        {
            Delivery::Drop
        }
        Message::Signing(_) if envelope.from.0 >= 4 => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_until(80_000, |cluster| {
        newcomers.iter().all(|id| cluster.has_switched(*id))
    })?;
    cluster.run_for(1_000)?;
    stop_operators(&mut cluster, &[1, 2, 6].map(OperatorId).into());
    cluster.set_filter(filter);
    cluster.upgrade_operators()?;
    cluster.start_operator(absent)?;
    match cluster.run_until_checkpoint(&list_operators(3..6), 60_000) {
        Err(violation) if violation.property == Property::Recovery => {
            cluster.start_operator(OperatorId(1))?;
            cluster.run_until_checkpoint(&list_operators(3..6), 60_000)?;
            Ok(false)
        }
        result => result.map(|()| true),
    }
}

#[test]
fn fetch_handover_after_removed_members_have_left() {
    assert!(
        return_after_removed_members_have_left(ProtocolVersion::V4, false, |_| Delivery::Deliver)
            .unwrap()
    );
}

#[test]
fn confirm_snapshot_by_the_handover_after_removed_members_have_left() {
    assert!(
        return_after_removed_members_have_left(ProtocolVersion::V4, true, |_| Delivery::Deliver)
            .unwrap()
    );
}

#[test]
fn fetch_final_block_of_an_earlier_release_only_from_a_quorum_of_its_committee() {
    assert!(
        !return_after_removed_members_have_left(ProtocolVersion::V3, false, |_| Delivery::Deliver)
            .unwrap()
    );
}

#[test]
fn confirm_no_snapshot_by_a_handover_with_an_invalid_signature() {
    let corrupt_signature = |envelope: &Envelope| match envelope.message.clone() {
        Message::Sync(SyncMessage::Response {
            item: item @ Item::StateClaim(_),
            bytes: Some(mut bytes),
        }) => {
            // A claim ends with the signature of its handover.
            *bytes.last_mut().unwrap() ^= 1;
            let bytes = Some(bytes);
            Delivery::Replace(Message::Sync(SyncMessage::Response { item, bytes }).into())
        }
        _ => Delivery::Deliver,
    };
    assert!(
        !return_after_removed_members_have_left(ProtocolVersion::V4, true, corrupt_signature)
            .unwrap()
    );
}
