//! Restart documents after the cancellation of a ready switch.

use vidalia_governance::{Change, GovernanceOperation, Proposal};

use super::*;
use crate::handover::open_with_deferred_switch;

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
    let replacements = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    cluster.propose_membership(&replacements, &members);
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

/// An abandoned block that replaces a refresh makes its recipients erase their shares.
fn restart_without_reported_shares(scenario: &Scenario) -> Result<Cluster<'_>, Violation> {
    let members = list_operators(0..4);
    let mut cluster = Cluster::open_with(scenario, |genesis| {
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
fn reshare_after_a_refresh_whose_shares_are_missing() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = restart_without_reported_shares(&scenario)?;
    approve_change(&mut cluster, Change::Refresh)?;
    cluster.run_until(60_000, |cluster| {
        let governance = cluster.get_governance(OBSERVER).unwrap();
        governance.get_committee().epoch.0 > 1
    })
}

/// The newcomers have their shares and run, but abandoned blocks could have made them erase those.
#[test]
fn cancel_ready_switch_and_retire_its_newcomers_after_a_restart() -> Result<(), Violation> {
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let (mut cluster, newcomers) = open_with_deferred_switch(&scenario)?;
    halt_by_wiping(&mut cluster, &members, 2)?;
    stop_approvals(&mut cluster);
    let (file, _) = cluster.restart_registry(&members)?;
    assert!(file.document.excluded_periods.is_empty());
    cluster.set_filter(|_| Delivery::Deliver);
    start_operators(&mut cluster, &(&members | &newcomers))?;
    cluster.run_until(30_000, |cluster| {
        cluster.get_governance(OBSERVER).is_some() && get_epoch(cluster, OBSERVER) > 1
    })?;
    let governance = cluster.get_governance(OBSERVER).unwrap();
    assert!(newcomers.iter().all(|id| governance.is_retired(*id)));
    run_until_signing(&mut cluster, &members)
}
