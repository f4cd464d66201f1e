//! Restart documents after the cancellation of a ready switch.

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
