//! Operators that lose the key of a running ceremony, and the health of restored operators.

use std::cell::Cell;

use vidalia_consensus::Body;
use vidalia_governance::GovernanceOperation;
use vidalia_replica::{Message, Restriction, UNKNOWN_HEIGHT};
use vidalia_simulator::{Delivery, Disks, Envelope};
use vidalia_storage::FileSystem;
use vidalia_types::{Epoch, ProtocolVersion};

use crate::*;

const RESTORED: [OperatorId; 2] = [OperatorId(2), OperatorId(3)];

/// Returns images of `RESTORED` from before a resharing, which has started and has its keys.
fn start_resharing(cluster: &mut Cluster) -> Result<[Disks; 2], Violation> {
    cluster.run_for(3_000)?;
    let images = RESTORED.map(|id| cluster.get_disks(id).copy_files());
    let operation = GovernanceOperation::RequestReshare { epoch: Epoch(1) };
    assert!(cluster.submit_governance(OBSERVER, OBSERVER, &operation)?);
    cluster.run_until(20_000, |cluster| {
        let governance = cluster.get_governance(OBSERVER).unwrap();
        (governance.get_running_ceremony()).is_some_and(|ceremony| !ceremony.is_awaiting_keys())
    })?;
    Ok(images)
}

fn restore_secrets(cluster: &mut Cluster, id: OperatorId, image: Disks) -> Result<(), Violation> {
    cluster.stop_operator(id);
    cluster.get_disks(id).secrets = image.secrets;
    cluster.start_operator(id)
}

fn drop_final_proposal(envelope: &Envelope) -> Delivery {
    match envelope.message {
        Message::Consensus(message) => match &message.body {
            Body::Proposal(proposal) if proposal.block.is_final => Delivery::Drop,
            _ => Delivery::Deliver,
        },
        _ => Delivery::Deliver,
    }
}

fn get_epoch(cluster: &Cluster) -> Epoch {
    let governance = cluster.get_governance(OBSERVER).unwrap();
    governance.get_committee().epoch
}

fn check_health(cluster: &Cluster, id: OperatorId) -> Result<(), Restriction> {
    let status = cluster.get_frontend(id).unwrap().get_status();
    assert_eq!(status.is_ready, status.restrictions.check_health().is_ok());
    status.restrictions.check_health()
}

fn run_until_all_are_healthy_in_a_later_epoch(cluster: &mut Cluster) -> Result<(), Violation> {
    let operators = list_operators(0..4);
    cluster.run_until(200_000, |cluster| {
        get_epoch(cluster) > Epoch(1)
            && operators
                .iter()
                .all(|id| check_health(cluster, *id).is_ok())
    })?;
    cluster.run_until_checkpoint(&operators, 10_000)
}

/// Operator 3 is restored before its report, and operator 2 after the agreement.
fn restore_two_before_the_deadline(cluster: &mut Cluster) -> Result<(), Violation> {
    let [second, first] = start_resharing(cluster)?;
    restore_secrets(cluster, RESTORED[1], first)?;
    cluster.run_until(20_000, |cluster| {
        let governance = cluster.get_governance(OBSERVER).unwrap();
        governance
            .get_running_ceremony()
            .unwrap()
            .agreement
            .is_some()
    })?;
    restore_secrets(cluster, RESTORED[0], second)
}

#[test]
fn keep_group_key_if_two_of_four_lose_their_keys_before_the_deadline() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    restore_two_before_the_deadline(&mut cluster)?;
    run_until_all_are_healthy_in_a_later_epoch(&mut cluster)
}

#[test]
fn refuse_switch_of_version_4_that_two_of_four_cannot_decrypt() -> Result<(), Violation> {
    let mut scenario = build_idle_scenario(0, 4);
    scenario.setup.protocol_version = ProtocolVersion::V4;
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 6_000;
    })?;
    restore_two_before_the_deadline(&mut cluster)?;
    cluster.run_for(20_000)?;
    assert_eq!(get_epoch(&cluster), Epoch(1));
    cluster.run_until_checkpoint(&list_operators(0..4), 30_000)
}

#[test]
fn keep_group_key_if_two_of_four_lose_their_keys_before_the_final_block() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let images = start_resharing(&mut cluster)?;
    cluster.set_filter(drop_final_proposal);
    cluster.run_until(20_000, |cluster| {
        cluster.get_governance(OBSERVER).unwrap().is_switch_ready()
    })?;
    for (id, image) in RESTORED.into_iter().zip(images) {
        restore_secrets(&mut cluster, id, image)?;
    }
    cluster.set_filter(|_| Delivery::Deliver);
    run_until_all_are_healthy_in_a_later_epoch(&mut cluster)
}

/// Starts `operators` on empty data directories for 20 s, after a reboot if `has_reboot`. Then starts
/// them on their intact volumes.
fn start_once_without_data(
    cluster: &mut Cluster,
    operators: &[OperatorId],
    has_reboot: bool,
) -> Result<(), Violation> {
    let volumes = Vec::from_iter(
        operators
            .iter()
            .map(|id| cluster.get_disks(*id).copy_files()),
    );
    for &id in operators {
        cluster.get_disks(id).wipe_data();
        if has_reboot {
            cluster.get_disks(id).lose_witness();
        }
        cluster.start_operator(id)?;
    }
    cluster.run_for(20_000)?;
    for (&id, volume) in operators.iter().zip(volumes) {
        cluster.stop_operator(id);
        let disks = cluster.get_disks(id);
        (disks.data, disks.bulk) = (volume.data, volume.bulk);
        cluster.start_operator(id)?;
    }
    Ok(())
}

#[test]
fn sign_again_after_all_have_rebooted_without_their_data() -> Result<(), Violation> {
    let (scenario, operators) = (build_idle_scenario(0, 4), list_operators(0..4));
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(3_000)?;
    stop_operators(&mut cluster, &operators);
    start_once_without_data(&mut cluster, &Vec::from_iter(operators.clone()), true)?;
    (RESTORED.iter()).for_each(|id| cluster.accept_secrets(*id).unwrap());
    cluster.run_until_checkpoint(&operators, 60_000)
}

#[test]
fn sign_again_after_two_of_four_have_rebooted_without_their_data() -> Result<(), Violation> {
    for has_administrators in [true, false] {
        let (scenario, operators) = (build_idle_scenario(0, 4), list_operators(0..4));
        let mut cluster = Cluster::open(&scenario)?;
        cluster.run_for(3_000)?;
        stop_operators(&mut cluster, &RESTORED.into());
        start_once_without_data(&mut cluster, &RESTORED, true)?;
        if has_administrators {
            (RESTORED.iter()).for_each(|id| cluster.accept_secrets(*id).unwrap());
        }
        cluster.run_until_checkpoint(&operators, 60_000)?;
    }
    Ok(())
}

#[test]
fn sign_after_two_of_four_have_started_without_their_data_after_a_restart() -> Result<(), Violation>
{
    for has_reboot in [false, true] {
        let (scenario, operators) = (build_idle_scenario(0, 4), list_operators(0..4));
        let mut cluster = Cluster::open(&scenario)?;
        stop_operators(&mut cluster, &operators);
        cluster.restart_registry(&operators)?;
        start_operators(&mut cluster, &list_operators(0..2))?;
        start_once_without_data(&mut cluster, &RESTORED, has_reboot)?;
        cluster.run_until_checkpoint(&operators, 60_000)?;
    }
    Ok(())
}

#[test]
fn found_registry_after_two_of_four_have_rebooted_without_their_data() -> Result<(), Violation> {
    let (mut scenario, operators) = (build_idle_scenario(0, 4), list_operators(0..4));
    scenario.includes_key_generation = true;
    let mut cluster = Cluster::open_with(&scenario, |_| ())?;
    stop_operators(&mut cluster, &RESTORED.into());
    start_once_without_data(&mut cluster, &RESTORED, true)?;
    cluster.run_until_checkpoint(&operators, 60_000)
}

#[test]
fn report_unknown_height_for_a_log_that_the_witness_has_never_seen() -> Result<(), Violation> {
    let (scenario, id) = (build_idle_scenario(0, 4), RESTORED[1]);
    let mut cluster = Cluster::open(&scenario)?;
    let backup = cluster.get_disks(id).copy_files();
    cluster.run_for(3_000)?;
    stop_operators(&mut cluster, &list_operators(0..4));
    cluster.get_disks(id).wipe_data();
    cluster.get_disks(id).lose_witness();
    cluster.start_operator(id)?;
    cluster.accept_secrets(id).unwrap();
    cluster.stop_operator(id);
    let disks = cluster.get_disks(id);
    (disks.data, disks.bulk) = (backup.data, backup.bulk);
    for is_confirmed in [false, true] {
        let report = (cluster.open_stopped_operator(id)?).build_report(cluster.get_unix_ms())?;
        assert_eq!(report.signed_height != UNKNOWN_HEIGHT, is_confirmed);
        cluster.accept_secrets(id).unwrap();
    }
    Ok(())
}

#[test]
fn replace_stopped_member_although_another_has_lost_its_key() -> Result<(), Violation> {
    // Seed 0 is also that of the founding, so a process would generate the key in `image` again.
    let (scenario, [restored, stopped]) = (build_idle_scenario(1, 4), RESTORED);
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(3_000)?;
    let image = cluster.get_disks(restored).copy_files();
    cluster.stop_operator(stopped);
    let newcomer = cluster.create_newcomer();
    cluster.set_filter(move |envelope| match envelope.from == newcomer {
        true => Delivery::Drop,
        false => Delivery::Deliver,
    });
    cluster.propose_membership(&[newcomer].into(), &[stopped].into());
    cluster.run_until(120_000, |cluster| {
        let governance = cluster.get_governance(OBSERVER).unwrap();
        (governance.get_running_ceremony())
            .is_some_and(|ceremony| ceremony.reports.contains_key(&restored))
    })?;
    restore_secrets(&mut cluster, restored, image)?;
    cluster.run_until(10_000, |cluster| {
        check_health(cluster, restored) == Err(Restriction::NoNextShare)
    })?;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until(300_000, |cluster| cluster.has_switched(OBSERVER))?;
    cluster.run_until_checkpoint(&[restored, newcomer].into(), 10_000)
}

/// The ledger, and not the operator's own report, says whether it holds its keys.
#[test]
fn pass_no_health_check_from_the_loss_of_a_key_until_a_later_share() -> Result<(), Violation> {
    let (scenario, id) = (build_idle_scenario(0, 4), RESTORED[1]);
    let mut cluster = Cluster::open(&scenario)?;
    let [_, image] = start_resharing(&mut cluster)?;
    restore_secrets(&mut cluster, id, image)?;
    let mut faults = std::collections::BTreeSet::new();
    cluster.run_until(200_000, |cluster| {
        let has_later_share = get_epoch(cluster) > Epoch(2);
        if !has_later_share {
            faults.insert(check_health(cluster, id).unwrap_err());
        }
        has_later_share && check_health(cluster, id).is_ok()
    })?;
    assert!(faults.contains(&Restriction::NoNextShare) && faults.contains(&Restriction::NoShare));
    Ok(())
}

#[test]
fn sign_again_after_two_of_four_have_started_without_their_data() -> Result<(), Violation> {
    let (scenario, operators) = (build_idle_scenario(0, 4), list_operators(0..4));
    let mut cluster = Cluster::open(&scenario)?;
    stop_operators(&mut cluster, &operators);
    let volumes = RESTORED.map(|id| cluster.get_disks(id).copy_files());
    for id in RESTORED {
        cluster.get_disks(id).wipe_data();
        cluster.start_operator(id)?;
    }
    cluster.run_for(3_000)?;
    for (id, volume) in RESTORED.into_iter().zip(volumes) {
        assert!(check_health(&cluster, id).is_err());
        cluster.stop_operator(id);
        let disks = cluster.get_disks(id);
        (disks.data, disks.bulk) = (volume.data, volume.bulk);
    }
    start_operators(&mut cluster, &operators)?;
    cluster.run_until_checkpoint(&operators, 30_000)
}

/// The administrator's statement is true when it is made, and the backup arrives later.
#[test]
fn require_new_confirmation_for_a_log_that_the_witness_has_never_seen() -> Result<(), Violation> {
    for has_peers in [false, true] {
        let (scenario, operators) = (build_idle_scenario(0, 4), list_operators(0..4));
        let (mut cluster, id) = (Cluster::open(&scenario)?, RESTORED[1]);
        cluster.run_for(3_000)?;
        let backup = cluster.get_disks(id).copy_files();
        cluster.run_for(3_000)?;
        stop_operators(&mut cluster, &operators);
        cluster.get_disks(id).wipe_data();
        cluster.get_disks(id).lose_witness();
        cluster.start_operator(id)?;
        if has_peers {
            cluster.start_operator(OBSERVER)?;
        }
        cluster.run_for(3_000)?;
        cluster.accept_secrets(id).unwrap();
        cluster.stop_operator(id);
        if has_peers {
            cluster.stop_operator(OBSERVER);
        }
        let disks = cluster.get_disks(id);
        (disks.data, disks.bulk) = (backup.data, backup.bulk);
        for _ in 0..2 {
            cluster.start_operator(id)?;
            cluster.run_for(3_000)?;
            assert!(!cluster.get_disks(id).witness.lock().is_confirmed);
            let status = cluster.get_frontend(id).unwrap().get_status();
            assert!(
                (status.restrictions.get_restrictions()).contains(&Restriction::WitnessMissing)
            );
            cluster.stop_operator(id);
        }
        start_operators(&mut cluster, &operators)?;
        cluster.run_until(60_000, |cluster| check_health(cluster, id).is_ok())?;
    }
    Ok(())
}

/// Operators 0 to 2 leave. With operators 3 and 4 they are a quorum for the final block.
#[test]
fn keep_group_key_if_two_of_four_next_members_lose_their_keys_before_the_final_block() {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario).unwrap();
    cluster.run_for(3_000).unwrap();
    let (survivor, restored) = (OperatorId(3), [5, 6].map(OperatorId));
    let images = restored.map(|id| cluster.get_disks(id).copy_files());
    // The images lack the encryption keys that are registered after this resharing.
    let operation = GovernanceOperation::RequestReshare { epoch: Epoch(1) };
    assert!((cluster.submit_governance(OBSERVER, OBSERVER, &operation)).unwrap());
    let has_reshared = |cluster: &mut Cluster| get_epoch(cluster) > Epoch(1);
    cluster.run_until(60_000, has_reshared).unwrap();
    cluster.run_for(5_000).unwrap();
    cluster.set_filter(drop_final_proposal);
    cluster.propose_membership(&OperatorSet::new(), &list_operators(0..3));
    let is_ready = |cluster: &mut Cluster| {
        let governance = cluster.get_governance(survivor).unwrap();
        governance.is_switch_ready()
    };
    cluster.run_until(120_000, is_ready).unwrap();
    // Both are down until the others have had the time for the switch.
    for (id, image) in restored.into_iter().zip(images) {
        cluster.stop_operator(id);
        cluster.get_disks(id).secrets = image.secrets;
    }
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_for(30_000).unwrap();
    start_operators(&mut cluster, &restored.into()).unwrap();
    cluster.run_for(60_000).unwrap();
    let result = cluster.run_until_checkpoint(&list_operators(3..5), 60_000);
    let lacks_share = |id: &OperatorId| {
        let status = cluster.get_frontend(*id).unwrap().get_status();
        (status.restrictions.get_restrictions()).contains(&Restriction::NoShare)
    };
    assert!(
        !(cluster.has_switched(survivor) && restored.iter().all(lacks_share)),
        "the change of members has lost the group key: {result:?}"
    );
    result.unwrap();
}

/// The loss coincides with the first final proposal, so all earlier messages show a ready committee.
fn lose_two_newcomers_at_the_final_proposal(version: ProtocolVersion) -> Result<(), Violation> {
    let (mut scenario, has_proposal) = (build_idle_scenario(0, 4), Cell::new(false));
    scenario.setup.protocol_version = version;
    let mut cluster = Cluster::open(&scenario)?;
    let newcomers = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    cluster.set_filter(|envelope| {
        has_proposal.update(|has| has || matches!(drop_final_proposal(envelope), Delivery::Drop));
        Delivery::Deliver
    });
    cluster.propose_membership(&newcomers, &list_operators(0..4));
    cluster.run_until(120_000, |_| has_proposal.get())?;
    let lost = OperatorSet::from_iter(newcomers.iter().copied().take(2));
    stop_operators(&mut cluster, &lost);
    for id in &lost {
        let secrets = &cluster.get_disks(*id).secrets;
        for name in secrets.list_files_with_prefix("epoch").unwrap() {
            secrets.remove_file(&name).unwrap();
        }
    }
    let result = cluster.run_until_checkpoint(&list_operators(0..4), 5_000);
    cluster.run_for(10_000)?;
    assert!(
        !cluster.has_switched(OBSERVER),
        "known issue: a change of members under version 4 loses the group key"
    );
    result?;
    start_operators(&mut cluster, &lost)?;
    cluster.run_until(300_000, |cluster| cluster.has_switched(OBSERVER))?;
    cluster.run_until_checkpoint(&newcomers, 10_000)
}

#[test]
fn keep_group_key_if_two_of_four_newcomers_lose_their_keys_at_the_final_proposal()
-> Result<(), Violation> {
    lose_two_newcomers_at_the_final_proposal(ProtocolVersion::NEWEST)
}

#[test]
#[should_panic(expected = "known issue: a change of members under version 4 loses the group key")]
fn keep_group_key_of_version_4_if_two_of_four_newcomers_lose_their_keys() {
    lose_two_newcomers_at_the_final_proposal(ProtocolVersion::V4).unwrap();
}

/// The replies about their shares take several leader timeouts.
#[test]
fn switch_to_newcomers_with_round_trips_of_1200_ms() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let newcomers = OperatorSet::from_iter((0..2).map(|_| cluster.create_newcomer()));
    cluster.set_filter(|envelope| match envelope.from.max(envelope.to).0 < 4 {
        true => Delivery::Deliver,
        false => Delivery::Delay { delay_ms: 600 },
    });
    cluster.propose_membership(&newcomers, &list_operators(2..4));
    cluster.run_until(200_000, |cluster| cluster.has_switched(OBSERVER))
}
