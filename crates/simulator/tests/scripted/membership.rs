//! Committees that grow and shrink.

use vidalia_replica::{Capability, Message, Restriction};
use vidalia_simulator::{
    ApiForgery, Cluster, Delivery, Fault, FaultKind, OperatorSet, Scenario, Setup, Violation,
};
use vidalia_sync::catch_up;
use vidalia_types::{Now, OperatorId, ReceiptId};

#[test]
fn sign_after_growing_and_shrinking_with_a_silent_member() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    let (observer, silent) = (OperatorId(0), OperatorId(3));
    cluster.set_filter(move |envelope| {
        if envelope.from == silent {
            Delivery::Drop
        } else {
            Delivery::Deliver
        }
    });
    let added = OperatorSet::from([(); 3].map(|()| cluster.create_newcomer()));
    let removed = OperatorSet::from([1, 2, 4].map(OperatorId));
    for (added, removed) in [(added, OperatorSet::new()), (OperatorSet::new(), removed)] {
        cluster.propose_membership(&added, &removed);
        cluster.run_until(60_000, |cluster| cluster.has_switched(observer))?;
        cluster.run_until_checkpoint(&[observer, OperatorId(5)].into(), 5_000)?;
    }
    cluster.check_history()
}

#[test]
fn sync_genesis_state_after_most_founders_have_left() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 40_000;
        genesis.parameters.switch_deadline_ms = 10_000;
    })?;
    let founder = OperatorId(0);
    let successors = [(); 3].map(|()| cluster.create_newcomer());
    let retired = [1, 2, 3].map(OperatorId);
    cluster.propose_membership(&successors.into(), &retired.into());
    cluster.run_until(60_000, |cluster| cluster.has_switched(founder))?;
    cluster.run_until_checkpoint(&successors.into(), 5_000)?;
    for operator in retired {
        cluster.stop_operator(operator);
    }

    let governance = cluster.get_governance(founder).unwrap();
    let newcomer = cluster.create_newcomer();
    cluster.forget_initial_log(newcomer);
    let settings = cluster.get_settings(newcomer);
    settings.pinned_group_key = governance.get_group_key();
    settings.extra_peers = governance.get_peers();
    cluster.propose_membership(&[newcomer].into(), &[successors[2]].into());
    cluster.run_until(60_000, |cluster| cluster.has_switched(founder))?;
    cluster.stop_operator(founder);
    cluster.run_until_checkpoint(&[successors[0], newcomer].into(), 10_000)?;
    cluster.check_history()
}

/// Replaces and stops `retired` while `absent` is offline, starts `absent`, and returns the successors.
fn replace_peers(
    cluster: &mut Cluster,
    absent: OperatorId,
    retired: [OperatorId; 3],
) -> [OperatorId; 3] {
    cluster.stop_operator(absent);
    let successors = [(); 3].map(|()| cluster.create_newcomer());
    cluster.propose_membership(&successors.into(), &retired.into());
    (cluster.run_until(60_000, |cluster| cluster.has_switched(successors[0]))).unwrap();
    (cluster.run_until_checkpoint(&successors.into(), 5_000)).unwrap();
    retired.into_iter().for_each(|id| cluster.stop_operator(id));
    cluster.start_operator(absent).unwrap();
    successors
}

#[test]
fn refuse_reads_until_identity_files_name_the_new_peers() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    let absent = OperatorId(0);
    let successors = replace_peers(&mut cluster, absent, [1, 2, 3].map(OperatorId));
    // No introduction arrives.
    cluster.set_filter(move |envelope| match envelope.to == absent {
        true => Delivery::Drop,
        false => Delivery::Deliver,
    });
    cluster.run_for(10_000)?;
    let now = Now {
        monotonic_ms: 0,
        unix_ms: cluster.get_unix_ms(),
    };
    let state = cluster.get_frontend(absent).unwrap().get_serving_state(now);
    assert!(!state.has_capability(Capability::ProveLatest));
    assert!(!state.has_capability(Capability::ReadState));

    cluster.stop_operator(absent);
    let identities = successors.map(|id| cluster.load_secrets(id).identity.clone());
    cluster.get_settings(absent).extra_peers = identities.into();
    cluster.start_operator(absent)?;
    cluster.run_for(1_000)?;
    // Only the identity files can have named these peers, so none of them sends an introduction.
    let peers = cluster.list_peers(absent).unwrap();
    assert!(peers.is_superset(&successors.into()), "{peers:?}");
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until(59_000, |cluster| {
        (cluster.get_frontend(absent)).is_some_and(|frontend| frontend.get_status().signing)
    })?;
    // The quorum now needs the share of `absent`.
    cluster.stop_operator(successors[0]);
    cluster.run_for(5_000)?;
    cluster.run_until_checkpoint(&[absent].into(), 20_000)?;
    cluster.check_history()
}

#[test]
fn rejoin_without_identity_files_after_all_peers_were_replaced() {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario).unwrap();
    let (absent, retired) = (OperatorId(0), [1, 2, 3].map(OperatorId));
    replace_peers(&mut cluster, absent, retired);
    (cluster.run_until_checkpoint(&[absent].into(), 60_000)).unwrap();
}

#[test]
fn rejoin_if_a_newcomer_fails_before_the_first_checkpoint_of_its_committee() -> Result<(), Violation>
{
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    let (absent, retired) = (OperatorId(0), [1, 2, 3].map(OperatorId));
    cluster.stop_operator(absent);
    let successors = [(); 3].map(|()| cluster.create_newcomer());
    let failed = successors[2];
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Signing(_) if envelope.from == failed || envelope.to == failed => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.propose_membership(&successors.into(), &retired.into());
    cluster.run_until(60_000, |cluster| cluster.has_switched(failed))?;
    cluster.run_for(10_000)?;
    cluster.stop_operator(failed);
    let may_stop = |cluster: &Cluster, operator| {
        let status = cluster.get_frontend(operator).unwrap().get_status();
        !(status.restrictions.get_restrictions()).contains(&Restriction::HandoverPending)
    };
    for operator in retired {
        if may_stop(&cluster, operator) {
            cluster.stop_operator(operator);
        }
    }
    cluster.start_operator(absent)?;
    cluster.run_until_checkpoint(&[absent].into(), 60_000)?;
    cluster.run_until(10_000, |cluster| {
        retired.iter().all(|operator| may_stop(cluster, *operator))
    })
}

#[test]
fn prove_read_that_outlasts_the_replacement_of_all_members() -> Result<(), Violation> {
    let founders = OperatorSet::from_iter((0..4).map(OperatorId));
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.load_ms = 0;
    scenario.plan.faults.push(Fault {
        at_ms: 0,
        until_ms: None,
        operators: founders.clone(),
        kind: FaultKind::LyingToClients(ApiForgery::NoResponse),
    });
    let mut cluster = Cluster::open(&scenario)?;
    cluster.start_block_read(0, ReceiptId(0), None);
    let successors = OperatorSet::from([(); 4].map(|()| cluster.create_newcomer()));
    cluster.propose_membership(&successors, &founders);
    assert_eq!(cluster.finish_block_reads(120_000)?.len(), 1);
    Ok(())
}

/// The newcomer has the disks of a member that has voted and then lost its data and rebooted.
#[test]
fn wait_for_a_silent_member_if_a_late_newcomer_has_lost_its_data_and_its_witness()
-> Result<(), Violation> {
    let mut scenario = Scenario::new(0, Setup::new(4));
    scenario.load_ms = 0;
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 10_000;
    })?;
    let (observer, silent, removed) = (OperatorId(0), OperatorId(2), OperatorId(3));
    let newcomer = cluster.create_newcomer();
    cluster.forget_initial_log(newcomer);
    cluster.set_filter(
        move |envelope| match [envelope.from, envelope.to].contains(&newcomer) {
            true => Delivery::Drop,
            false => Delivery::Deliver,
        },
    );
    cluster.propose_membership(&[newcomer].into(), &[removed].into());
    cluster.run_until(120_000, |cluster| cluster.has_switched(observer))?;
    cluster.run_until_checkpoint(&[observer].into(), 10_000)?;
    cluster.stop_operator(silent);
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_for(30_000)?;
    let status = cluster.get_frontend(newcomer).unwrap().get_status();
    let restrictions = status.restrictions.get_restrictions();
    assert!(restrictions.contains(&Restriction::VoteLogUnconfirmed));
    assert!(restrictions.contains(&Restriction::NoRecentBlock));
    cluster.start_operator(silent)?;
    cluster.run_until(60_000, |cluster| {
        cluster.get_frontend(newcomer).unwrap().get_status().signing
    })
}

#[test]
fn erase_share_after_a_removal_together_with_all_peers() {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario).unwrap();
    let founders = [0, 1, 2, 3].map(OperatorId);
    cluster.stop_operator(founders[0]);
    let successors = [(); 4].map(|()| cluster.create_newcomer());
    cluster.propose_membership(&successors.into(), &founders.into());
    (cluster.run_until(60_000, |cluster| cluster.has_switched(successors[0]))).unwrap();
    (cluster.run_until_checkpoint(&successors.into(), 5_000)).unwrap();
    founders[1..]
        .iter()
        .for_each(|id| cluster.stop_operator(*id));
    cluster.start_operator(founders[0]).unwrap();
    cluster.run_for(60_000).unwrap();
    let status = cluster.get_frontend(founders[0]).unwrap().get_status();
    assert!(!status.ceremony.has_share);
}

#[test]
fn report_no_lost_root_at_a_removed_operator() {
    let mut scenario = Scenario::new(0, Setup::new(5));
    scenario.load_ms = 0;
    let mut cluster = Cluster::open(&scenario).unwrap();
    let (removed, members) = (
        OperatorId(4),
        OperatorSet::from_iter((0..4).map(OperatorId)),
    );
    cluster.stop_operator(removed);
    cluster.propose_membership(&OperatorSet::new(), &[removed].into());
    (cluster.run_until(60_000, |cluster| cluster.has_switched(OperatorId(0)))).unwrap();
    cluster.run_for(10_000).unwrap();
    let backups = Vec::from_iter(members.iter().map(|id| cluster.get_disks(*id).copy_files()));
    cluster.run_for(30_000).unwrap();
    // It learns of its removal from a snapshot, which is later than the backups.
    cluster.set_filter(move |envelope| match envelope.message {
        Message::CatchUp(catch_up::Message::Blocks { .. }) if envelope.to == removed => {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.start_operator(removed).unwrap();
    (cluster.run_until(60_000, |cluster| cluster.has_switched(removed))).unwrap();
    members.iter().for_each(|id| cluster.stop_operator(*id));
    for (operator, backup) in members.iter().zip(backups) {
        cluster.restore_data(*operator, backup);
        cluster.start_operator(*operator).unwrap();
    }
    cluster.run_until_halted(&members).unwrap();
    members.iter().for_each(|id| cluster.stop_operator(*id));
    let (file, _) = cluster.restart_registry(&members).unwrap();
    let frontend = cluster.get_frontend(removed).unwrap();
    (members.iter()).for_each(|id| cluster.start_operator(*id).unwrap());
    cluster.run_until_checkpoint(&members, 100_000).unwrap();
    cluster.run_for(60_000).unwrap();
    let status = frontend.get_status();
    assert!(status.consensus.as_ref().unwrap().committed_height > file.document.base_height);
    assert_eq!(status.state_root, None);
    for capability in [Capability::ReadHistory, Capability::ReadLatestCheckpoint] {
        assert!(!status.restrictions.has_capability(capability));
    }
}

#[test]
fn serve_history_at_an_operator_that_stops_at_its_removal() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(5));
    let (mut cluster, removed) = (Cluster::open(&scenario)?, OperatorId(4));
    cluster.propose_membership(&OperatorSet::new(), &[removed].into());
    cluster.run_until(60_000, |cluster| cluster.has_switched(removed))?;
    for _ in 0..2 {
        cluster.run_for(10_000)?;
        let status = cluster.get_frontend(removed).unwrap().get_status();
        assert!(status.state_root.is_some());
        assert!(status.restrictions.has_capability(Capability::ReadHistory));
        cluster.stop_operator(removed);
        cluster.start_operator(removed)?;
    }
    Ok(())
}

#[test]
fn pass_old_final_block_after_both_of_its_committees_have_lost_their_quorum()
-> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(5));
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 40_000;
        genesis.parameters.switch_deadline_ms = 10_000;
    })?;
    let (observer, absent) = (OperatorId(3), OperatorId(4));
    cluster.stop_operator(absent);
    for retired_ids in [0..1, 1..3] {
        let retired = OperatorSet::from_iter(retired_ids.map(OperatorId));
        let added = OperatorSet::from_iter(retired.iter().map(|_| cluster.create_newcomer()));
        cluster.propose_membership(&added, &retired);
        cluster.run_until(60_000, |cluster| cluster.has_switched(observer))?;
        cluster.run_until_checkpoint(&added, 10_000)?;
        retired.into_iter().for_each(|id| cluster.stop_operator(id));
    }
    cluster.start_operator(absent)?;
    cluster.run_until_checkpoint(&[absent].into(), 30_000)
}

#[test]
fn replace_stopped_member_while_the_secrets_volume_of_another_is_full() {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario).unwrap();
    let has_switched = |cluster: &mut Cluster| cluster.has_switched(OperatorId(0));
    cluster.run_for(3_000).unwrap();
    cluster.stop_operator(OperatorId(3));
    let secrets = cluster.get_disks(OperatorId(2)).secrets.clone();
    secrets.set_capacity(Some(0));
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &[OperatorId(3)].into());
    cluster.run_until(80_000, has_switched).unwrap();
}

#[test]
fn replace_stopped_member_if_a_secrets_volume_is_full_since_the_upgrade() {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario).unwrap();
    let has_switched = |cluster: &mut Cluster| cluster.has_switched(OperatorId(0));
    cluster.run_for(3_000).unwrap();
    (2..4).for_each(|id| cluster.stop_operator(OperatorId(id)));
    let secrets = cluster.get_disks(OperatorId(2)).secrets.clone();
    secrets.set_capacity(Some(0));
    cluster.start_operator(OperatorId(2)).unwrap();
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &[OperatorId(3)].into());
    cluster.run_until(80_000, has_switched).unwrap();
}
