//! Committee switches that a faulty leader or newcomers without a vote log could stop.

use std::cell::Cell;

use vidalia_consensus::Body;
use vidalia_governance::GovernanceOperation;
use vidalia_replica::Message;
use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::{Epoch, OperatorId};

#[test]
fn sign_after_adding_newcomers_that_have_no_vote_log() -> Result<(), Violation> {
    for newcomer_count in [2, 3] {
        let scenario = Scenario::new(0, Setup::new(4));
        let mut cluster = Cluster::open(&scenario)?;
        let added = OperatorSet::from_iter((0..newcomer_count).map(|_| cluster.create_newcomer()));
        added
            .iter()
            .for_each(|newcomer| cluster.forget_initial_log(*newcomer));
        cluster.propose_membership(&added, &OperatorSet::new());
        cluster.run_until(60_000, |cluster| cluster.has_switched(OperatorId(0)))?;
        cluster.run_until_checkpoint(&added, 5_000)?;
        cluster.check_history()?;
    }
    Ok(())
}

/// A newcomer without a vote log queries the old committee, but gets no block until it is a member
/// whose vote is needed. With `should_rebuild`, it gets later snapshots meanwhile.
fn switch_with_lagging_newcomer(should_rebuild: bool) -> Result<(), Violation> {
    let allows_sync = &Cell::new(true);
    let mut scenario = Scenario::new(0, Setup::new(4));
    // One page then reaches the final block.
    scenario.limits.catch_up.min_page_blocks = scenario.limits.catch_up.max_page_blocks;
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 2;
        genesis.parameters.switch_deadline_ms = 10_000;
    })?;
    // The snapshots are then of the current epoch.
    cluster.run_for(12_000)?;
    let newcomer = cluster.create_newcomer();
    cluster.forget_initial_log(newcomer);
    cluster.set_filter(move |envelope| match envelope.message {
        _ if envelope.to != newcomer => Delivery::Deliver,
        Message::Sync(_) if !allows_sync.get() => Delivery::Drop,
        Message::CatchUp(vidalia_sync::catch_up::Message::Blocks { .. }) => Delivery::Drop,
        Message::Consensus(message)
            if matches!(message.body, Body::Proposal(_) | Body::Block(_)) =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.propose_membership(&[newcomer].into(), &[OperatorId(3)].into());
    cluster.run_until(20_000, |cluster| {
        (cluster.get_frontend(newcomer))
            .is_some_and(|frontend| frontend.get_status().consensus.is_some())
    })?;
    let frontend = cluster.get_frontend(newcomer).unwrap();
    let first_height = frontend.get_status().height;
    allows_sync.set(should_rebuild);
    cluster.run_until(60_000, |cluster| cluster.has_switched(OperatorId(0)))?;
    let status = frontend.get_status();
    assert_eq!(
        (status.key_epoch, status.height > first_height),
        (0, should_rebuild)
    );
    assert_eq!(
        status.consensus.as_ref().unwrap().is_vote_log_incomplete,
        !should_rebuild
    );
    cluster.stop_operator(OperatorId(2));
    // A snapshot of the next epoch would not show the round of the final block.
    cluster.set_filter(|envelope| match envelope.message {
        Message::Sync(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_until_checkpoint(&[OperatorId(0), newcomer].into(), 20_000)?;
    cluster.check_history()
}

#[test]
fn vote_as_newcomer_that_passes_its_fence_with_the_final_block() -> Result<(), Violation> {
    switch_with_lagging_newcomer(false)
}

#[test]
fn vote_as_newcomer_that_passes_its_fence_by_a_snapshot() -> Result<(), Violation> {
    switch_with_lagging_newcomer(true)
}

/// Returns whether the final block had a batch that the observer lacked.
fn switch_with_one_observer(seed: u64) -> Result<bool, Violation> {
    let (scenario, lacks_batch) = (Scenario::new(seed, Setup::new(4)), &Cell::new(false));
    let (final_height, has_committed) = (&Cell::new(None), &Cell::new(false));
    let mut cluster = Cluster::open(&scenario)?;
    let status = cluster.get_frontend(OperatorId(0)).unwrap().get_status();
    let leader = status.consensus.as_ref().unwrap().leader;
    let honest = OperatorSet::from_iter((0..4).map(OperatorId).filter(|id| *id != leader));
    let observer = *honest.first().unwrap();
    cluster.set_filter(move |envelope| {
        let body = match envelope.message {
            Message::Consensus(message) => Some(&message.body),
            _ => None,
        };
        let is_delivered = match body {
            Some(Body::Batch(batch)) => envelope.to != observer || batch.header.lane != leader,
            _ if envelope.from != leader => true,
            Some(Body::Proposal(proposal)) => {
                if proposal.block.is_final {
                    lacks_batch
                        .set((proposal.block.batches.iter()).any(|batch| batch.lane == leader));
                    final_height.set(Some(proposal.block.height));
                }
                true
            }
            Some(Body::Certificate(certificate))
                if certificate.data.block_hash == certificate.data.parent_hash =>
            {
                has_committed.set(true);
                envelope.to == observer
            }
            _ => final_height.get().is_none(),
        };
        if is_delivered {
            Delivery::Deliver
        } else {
            Delivery::Drop
        }
    });
    cluster.submit_governance(
        leader,
        leader,
        &GovernanceOperation::RequestReshare { epoch: Epoch(1) },
    )?;
    cluster.run_until(30_000, |cluster| {
        let rejected = GovernanceOperation::RequestReshare { epoch: Epoch(0) };
        cluster
            .submit_governance(leader, leader, &rejected)
            .unwrap();
        has_committed.get()
    })?;
    cluster.stop_operator(leader);
    cluster.run_until_checkpoint(&honest, 10_000)?;
    Ok(lacks_batch.get())
}

#[test]
fn switch_when_only_an_operator_without_its_batch_sees_the_final_commit() {
    assert!((0..16).any(|seed| switch_with_one_observer(seed).unwrap()));
}
