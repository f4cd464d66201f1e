//! Restart documents after the cancellation of a ready switch.

use std::{cell::Cell, rc::Rc};

use vidalia_consensus::Body;
use vidalia_governance::{Change, GovernanceOperation, Proposal};

use super::*;
use crate::handover::open_with_deferred_switch;

#[test]
fn keep_record_of_later_attempt_after_restoring_a_cancelled_switch() -> Result<(), Violation> {
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let (mut cluster, cancelled) = open_with_deferred_switch(&scenario)?;
    let mut backups = copy_disks(&mut cluster, &members);
    let added = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    // The checker allows one block at each height.
    for operator in members.iter().chain(&cancelled).chain(&added) {
        cluster.mark_byzantine(*operator);
    }
    cluster.propose_membership(&added, &cancelled);
    let leader = withhold_final_commit(&mut cluster)?;
    let endorsers = &members - &[leader].into();
    stop_operators(&mut cluster, &endorsers);
    cluster.set_filter(|_| Delivery::Deliver);
    run_until_signing(&mut cluster, &added)?;
    stop_operators(&mut cluster, &(&added | &[leader].into()));
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    backups.remove(leader.0.into());
    halt_after_restore(&mut cluster, &endorsers, backups)?;
    cluster.restart_registry(&endorsers)?;
    start_operators(&mut cluster, &(&endorsers | &cancelled))?;
    cluster.run_for(30_000)?;
    for operator in endorsers {
        assert!(
            has_restriction(&cluster, operator, Restriction::RestartUnconfirmed),
            "operator {operator} resumes although the next committee has signed"
        );
    }
    Ok(())
}

fn replace_with_stopped_newcomers(cluster: &mut Cluster, removed: &OperatorSet) {
    let added = OperatorSet::from_iter(removed.iter().map(|_| cluster.create_newcomer()));
    stop_operators(cluster, &added);
    cluster.propose_membership(&added, removed);
}

#[test]
fn resume_by_a_restart_document_without_newcomers_of_a_cancelled_switch() -> Result<(), Violation> {
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let (mut cluster, lost) = open_with_deferred_switch(&scenario)?;
    replace_with_stopped_newcomers(&mut cluster, &lost);
    cluster.run_until(60_000, |cluster| {
        !cluster.get_governance(OBSERVER).unwrap().is_switch_ready()
    })?;
    halt_by_wiping(&mut cluster, &members, 2)?;
    cluster.restart_registry(&members)?;
    start_operators(&mut cluster, &members)?;
    run_until_signing(&mut cluster, &members)?;
    let replacements = list_operators(8..12);
    start_operators(&mut cluster, &replacements)?;
    run_until_signing(&mut cluster, &replacements)
}

#[test]
fn keep_members_if_a_loss_restores_newcomers_with_erased_vote_keys() -> Result<(), Violation> {
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 30_000;
    })?;
    let newcomers = handover::prepare_switch(&mut cluster)?;
    let all = &members | &newcomers;
    let backups = copy_disks(&mut cluster, &all);
    replace_with_stopped_newcomers(&mut cluster, &newcomers);
    cluster.run_until(10_000, |cluster| {
        (newcomers.iter()).all(|id| cluster.get_governance(*id).unwrap().is_retired(*id))
    })?;
    cluster.run_for(3_000)?;
    restore_disks(&mut cluster, &all, backups);
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    start_operators(&mut cluster, &members)?;
    cluster.run_until_halted(&members)?;
    stop_operators(&mut cluster, &members);
    cluster.restart_registry(&members)?;
    start_operators(&mut cluster, &all)?;
    cluster.run_for(10_000)?;
    // Another attempt encrypts to the keys that are registered by now.
    let added = cluster.create_newcomer();
    cluster.propose_membership(&[added].into(), &OperatorSet::new());
    cluster.run_until(80_000, |cluster| {
        cluster
            .get_governance(OBSERVER)
            .unwrap()
            .find_identity(added)
            .is_some()
    })?;
    cluster.run_for(45_000)?;
    let governance = cluster.get_governance(OBSERVER).unwrap();
    assert!(
        !governance.is_retired(OBSERVER),
        "a committee without a quorum of vote keys has taken over"
    );
    run_until_signing(&mut cluster, &members)
}

fn approve_change(cluster: &mut Cluster, change: Change) -> Result<(), Violation> {
    let roster_id = cluster
        .get_governance(OBSERVER)
        .unwrap()
        .compute_roster_id();
    let proposal = Proposal::new(
        change,
        cluster.get_unix_ms() + 60_000,
        roster_id,
        Vec::new(),
    );
    let operation = GovernanceOperation::Propose(proposal);
    for operator in list_operators(0..3) {
        assert!(cluster.submit_governance(operator, operator, &operation)?);
        cluster.run_for(1_000)?;
    }
    Ok(())
}

/// Makes a switch to four newcomers ready under version 2, activates version 3, and cancels the switch
/// with the change of `build_change`. Declares both lost, starts all operators and returns the newcomers.
fn undo_activation_and_cancellation(
    scenario: &Scenario,
    build_change: fn(&OperatorSet) -> Change,
) -> Result<(Cluster<'_>, OperatorSet), Violation> {
    let mut cluster = Cluster::open_with(scenario, |genesis| {
        genesis.format_version = ProtocolVersion::V2.0;
        genesis.parameters.switch_deadline_ms = 6_000;
    })?;
    let is_ready =
        |cluster: &mut Cluster| cluster.get_governance(OBSERVER).unwrap().is_switch_ready();
    let (members, newcomers) = (
        list_operators(0..4),
        handover::prepare_switch(&mut cluster)?,
    );
    stop_operators(&mut cluster, &newcomers);
    cluster.run_until(10_000, is_ready)?;
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    cluster.run_for(1_000)?;
    let all = &members | &newcomers;
    let backups = copy_disks(&mut cluster, &all);
    approve_change(&mut cluster, Change::ProtocolVersion(ProtocolVersion::V3))?;
    let absent = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    stop_operators(&mut cluster, &absent);
    cluster.propose_membership(&absent, &OperatorSet::new());
    cluster.run_until(60_000, |cluster| !is_ready(cluster))?;
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    start_operators(&mut cluster, &newcomers)?;
    cluster.run_for(10_000)?;
    approve_change(&mut cluster, build_change(&newcomers))?;
    cluster.run_for(10_000)?;
    restore_disks(&mut cluster, &all, backups);
    start_operators(&mut cluster, &members)?;
    cluster.run_until_halted(&members)?;
    stop_operators(&mut cluster, &members);
    cluster.restart_registry(&members)?;
    start_operators(&mut cluster, &all)?;
    Ok((cluster, newcomers))
}

#[test]
fn switch_to_newcomers_that_decrypt_again_after_a_loss_undoes_version_3() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, newcomers) =
        undo_activation_and_cancellation(&scenario, |_| Change::Refresh)?;
    run_until_signing(&mut cluster, &newcomers)
}

fn build_removal(operators: &OperatorSet) -> Change {
    Change::Membership {
        added: Vec::new(),
        removed: operators.iter().copied().collect(),
    }
}

/// Release d8fc6ec reports its height without a share too, so the test replaces each height of 0.
#[test]
#[should_panic(expected = "known issue: a recipient of an earlier release hides its erased share")]
fn keep_members_if_recipients_without_shares_run_an_earlier_release() {
    use vidalia_replica::{Input, Message};
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, newcomers) =
        undo_activation_and_cancellation(&scenario, build_removal).unwrap();
    let (sender, reports) = std::sync::mpsc::channel();
    let height = cluster
        .get_frontend(OBSERVER)
        .unwrap()
        .get_log()
        .get_last_height();
    cluster.set_filter(move |envelope| {
        let (from, mut message) = (envelope.from, envelope.message.clone());
        if let Message::Consensus(consensus) = &mut message
            && let vidalia_consensus::Body::Progress(progress) = &mut consensus.body
            && progress.committed_height.0 == 0
            && newcomers.contains(&from)
            && !newcomers.contains(&envelope.to)
        {
            progress.committed_height = height;
            sender
                .send((envelope.to, Input::Message { from, message }))
                .unwrap();
            return Delivery::Drop;
        }
        Delivery::Deliver
    });
    for _ in 0..300 {
        cluster.run_for(100).unwrap();
        for (to, input) in reports.try_iter() {
            cluster.deliver_input(to.0.into(), input).unwrap();
        }
        assert!(
            !cluster
                .get_governance(OBSERVER)
                .unwrap()
                .is_retired(OBSERVER),
            "known issue: a recipient of an earlier release hides its erased share"
        );
    }
}

#[test]
fn keep_members_if_a_loss_undoes_version_3_and_a_removal() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, _) = undo_activation_and_cancellation(&scenario, build_removal)?;
    cluster.run_for(30_000)?;
    assert!(
        !cluster
            .get_governance(OBSERVER)
            .unwrap()
            .is_retired(OBSERVER),
        "a committee without shares has taken over"
    );
    run_until_signing(&mut cluster, &list_operators(0..4))
}

/// Any of the three other newcomers may be Byzantine, and may have reported without a share.
#[test]
fn defer_switch_until_its_cancellation_if_a_loss_restores_one_removed_newcomer()
-> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, mut newcomers) =
        undo_activation_and_cancellation(&scenario, |newcomers| Change::Membership {
            added: Vec::new(),
            removed: Vec::from_iter(newcomers.first().copied()),
        })?;
    cluster.run_for(30_000)?;
    assert!(
        !cluster
            .get_governance(OBSERVER)
            .unwrap()
            .is_retired(OBSERVER),
        "a committee that needs the share of a Byzantine member has taken over"
    );
    run_until_signing(&mut cluster, &list_operators(0..4))?;
    // Execution skips every request that a lost block may have executed.
    cluster.run_for(60_000)?;
    approve_change(&mut cluster, Change::ProtocolVersion(ProtocolVersion::V3))?;
    let (removed, added) = (newcomers.pop_first().unwrap(), cluster.create_newcomer());
    cluster.propose_membership(&[added].into(), &[removed].into());
    newcomers.insert(added);
    run_until_signing(&mut cluster, &newcomers)?;
    cluster.stop_operator(newcomers.pop_first().unwrap());
    run_until_signing(&mut cluster, &newcomers)
}

/// An abandoned block that replaces a refresh makes its recipients erase their shares.
fn restart_without_reported_shares(scenario: &Scenario) -> Result<Cluster<'_>, Violation> {
    let members = list_operators(0..4);
    let mut cluster = Cluster::open_with(scenario, |genesis| {
        genesis.format_version = ProtocolVersion::V2.0;
        genesis.parameters.switch_deadline_ms = 30_000;
    })?;
    cluster.run_for(15_000)?;
    cluster.stop_operator(OperatorId(3));
    let backups = copy_disks(&mut cluster, &list_operators(0..2));
    approve_change(&mut cluster, Change::Refresh)?;
    // The second attempt encrypts to keys that `backups` lack.
    approve_change(&mut cluster, Change::Refresh)?;
    cluster.run_until(20_000, |cluster| {
        let governance = cluster.get_governance(OBSERVER).unwrap();
        (governance.get_running_ceremony()).is_some_and(|ceremony| ceremony.agreement.is_some())
    })?;
    halt_by_wiping(&mut cluster, &list_operators(0..3), 1)?;
    for (operator, backup) in members.iter().zip(backups) {
        for name in ["epoch.secret", "epoch-copy.secret"] {
            vidalia_storage::move_file(
                &backup.secrets,
                &cluster.get_disks(*operator).secrets,
                name,
            )
            .unwrap();
        }
    }
    cluster.restart_registry(&list_operators(0..3))?;
    start_operators(&mut cluster, &members)?;
    cluster.run_for(40_000)?;
    Ok(cluster)
}

#[test]
fn keep_group_key_if_reported_shares_are_missing_after_a_restart_without_a_loss()
-> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    restart_without_reported_shares(&scenario)?.run_until_checkpoint(&list_operators(0..4), 10_000)
}

#[test]
#[should_panic(expected = "known issue: nothing cancels a ready refresh")]
fn reshare_after_a_refresh_whose_shares_are_missing() {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = restart_without_reported_shares(&scenario).unwrap();
    for change in [
        Change::ProtocolVersion(ProtocolVersion::V3),
        Change::Refresh,
    ] {
        approve_change(&mut cluster, change).unwrap();
    }
    cluster.run_for(60_000).unwrap();
    let governance = cluster.get_governance(OBSERVER).unwrap();
    assert!(
        governance.get_committee().epoch.0 > 1,
        "known issue: nothing cancels a ready refresh"
    );
}

#[test]
fn report_no_height_between_the_commit_and_the_execution_of_a_restart() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let (quorum, follower) = (list_operators(0..3), OperatorId(3));
    cluster.stop_operator(follower);
    halt_by_wiping(&mut cluster, &quorum, 1)?;
    let (file, _) = cluster.restart_registry(&quorum)?;
    let max_height = Rc::new(Cell::new(None));
    let recorded_height = max_height.clone();
    // The follower receives blocks, but no batches and no snapshot.
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Consensus(vidalia_consensus::Message {
            body: Body::Progress(progress),
            ..
        }) => {
            if envelope.from == follower && progress.restart_number > 0 {
                recorded_height.set(recorded_height.get().max(Some(progress.committed_height)));
            }
            Delivery::Deliver
        }
        Message::CatchUp(vidalia_sync::catch_up::Message::Blocks { .. }) => Delivery::Deliver,
        _ if envelope.to == follower => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    start_operators(&mut cluster, &all)?;
    cluster.run_for(10_000)?;
    let status = cluster.get_frontend(follower).unwrap().get_status();
    assert!(status.height < file.document.base_height);
    assert_eq!(max_height.get(), Some(Height(0)));
    cluster.set_filter(|_| Delivery::Deliver);
    run_until_signing(&mut cluster, &all)
}
