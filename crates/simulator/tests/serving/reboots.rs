//! Operators that start without their witness.

use std::{cell::Cell, rc::Rc};

use vidalia_consensus::Body;
use vidalia_replica::{Message, Restriction, UNKNOWN_HEIGHT};
use vidalia_simulator::{Delivery, Disks, Property};

use crate::{backups::*, *};

const DAY_MS: i64 = 86_400_000;

fn reboot_operators(cluster: &mut Cluster, operators: &OperatorSet) -> Result<(), Violation> {
    operators
        .iter()
        .try_for_each(|id| cluster.reboot_operator(*id))
}

fn run_until_all_sign(
    cluster: &mut Cluster,
    operators: &OperatorSet,
    timeout_ms: u64,
) -> Result<(), Violation> {
    cluster.run_for(200)?;
    cluster.run_until(timeout_ms, |cluster| {
        (operators.iter()).all(|id| cluster.get_frontend(*id).unwrap().get_status().signing)
    })
}

/// No operator may vote or sign, and each must name the reason.
fn assert_unconfirmed(cluster: &Cluster, operators: &OperatorSet) {
    assert_restriction(cluster, operators, "witness_missing");
    for id in operators {
        let status = cluster.get_frontend(*id).unwrap().get_status();
        assert!(!status.consensus.as_ref().unwrap().is_voting);
    }
}

#[test]
fn resume_unattended_after_each_reboot_that_leaves_over_a_third_running() -> Result<(), Violation> {
    for seed in 0..4 {
        let scenario = build_idle_scenario(seed, 7);
        let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..7));
        // The second group is confirmed only by operators that were confirmed themselves.
        for rebooted in [0..4, 3..7] {
            reboot_operators(&mut cluster, &list_operators(rebooted))?;
            run_until_all_sign(&mut cluster, &all, 9_000)?;
        }
        // The confirmation outlasts the processes.
        stop_operators(&mut cluster, &all);
        start_operators(&mut cluster, &all)?;
        run_until_all_sign(&mut cluster, &all, 4_000)?;
    }
    Ok(())
}

#[test]
fn confirm_on_time_although_the_leader_timeout_has_grown() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Consensus(message) if matches!(message.body, Body::Vote { .. }) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_until(120_000, |cluster| {
        let status = cluster.get_frontend(OperatorId(1)).unwrap().get_status();
        status.consensus.as_ref().unwrap().leader_timeout_ms >= 4_800
    })?;
    // A return after 2 s of silence would restore the timeout.
    cluster.reboot_operator(OBSERVER)?;
    cluster.run_until(4_000, |cluster| {
        let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
        (status.consensus.as_ref()).is_some_and(|consensus| consensus.is_voting)
    })
}

#[test]
fn fetch_snapshot_below_the_last_vote_of_the_witness() -> Result<(), Violation> {
    let mut scenario = build_idle_scenario(0, 4);
    scenario.should_prune_history = true;
    let (mut cluster, restored) = (Cluster::open(&scenario)?, list_operators(0..2));
    let backups = Vec::from_iter(
        restored
            .iter()
            .map(|id| cluster.get_disks(*id).copy_files()),
    );
    cluster.run_for(120_000)?;
    stop_operators(&mut cluster, &restored);
    for (id, backup) in restored.iter().zip(backups) {
        cluster.restore_data(*id, backup);
    }
    start_operators(&mut cluster, &restored)?;
    run_until_all_sign(&mut cluster, &list_operators(0..4), 30_000)?;
    assert_eq!(
        cluster
            .get_frontend(OBSERVER)
            .unwrap()
            .get_status()
            .rebuild_count,
        1
    );
    Ok(())
}

#[test]
fn wait_for_over_a_third_of_the_administrators_after_a_reboot_of_all() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..7));
    reboot_operators(&mut cluster, &all)?;
    for confirmed_count in 0..3 {
        cluster.run_for(120_000)?;
        assert_unconfirmed(&cluster, &list_operators(confirmed_count..7));
        cluster.accept_secrets(OperatorId(confirmed_count)).unwrap();
    }
    run_until_all_sign(&mut cluster, &all, 9_000)
}

#[test]
fn found_registry_after_a_reboot_between_init_and_the_first_start() -> Result<(), Violation> {
    let mut scenario = build_idle_scenario(0, 4);
    scenario.includes_key_generation = true;
    let (mut cluster, all) = (Cluster::open_with(&scenario, |_| ())?, list_operators(0..4));
    reboot_operators(&mut cluster, &all)?;
    cluster.run_for(20_000)?;
    assert_unconfirmed(&cluster, &all);
    (0..2).for_each(|id| cluster.accept_secrets(OperatorId(id)).unwrap());
    run_until_all_sign(&mut cluster, &all, 30_000)
}

#[test]
fn confirm_rebooted_newcomers_before_they_replace_all_members() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let newcomers = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    newcomers
        .iter()
        .for_each(|id| cluster.get_disks(*id).lose_witness());
    cluster.propose_membership(&newcomers, &list_operators(0..4));
    run_until_all_sign(&mut cluster, &newcomers, 60_000)
}

/// Adds operator 4 to the founders 0 to 3, and loses their signatures on the handover until now.
fn run_until_handover(cluster: &mut Cluster) -> Result<(), Violation> {
    let has_handover = Rc::new(Cell::new(false));
    let is_seen = has_handover.clone();
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Consensus(message) if matches!(message.body, Body::Handover { .. }) => {
            is_seen.set(true);
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &OperatorSet::new());
    cluster.run_until(60_000, |_| has_handover.get())?;
    cluster.run_for(1_000)?;
    cluster.set_filter(|_| Delivery::Deliver);
    Ok(())
}

#[test]
fn complete_handover_after_a_reboot_and_confirm_again_in_the_next_epoch() -> Result<(), Violation> {
    for has_document in [false, true] {
        let scenario = build_idle_scenario(0, 4);
        let (mut cluster, founders) = (Cluster::open(&scenario)?, list_operators(0..4));
        run_until_handover(&mut cluster)?;
        if has_document {
            stop_operators(&mut cluster, &founders);
            assert!(
                cluster
                    .restart_registry(&founders)?
                    .0
                    .document
                    .is_base_final
            );
            start_operators(&mut cluster, &founders)?;
        }
        reboot_operators(&mut cluster, &list_operators(0..2))?;
        cluster.run_for(2_000)?;
        assert!(
            !cluster.has_switched(OperatorId(3)),
            "an unconfirmed operator has signed the handover"
        );
        cluster.run_until(5_000, |cluster| cluster.has_switched(OBSERVER))?;
        assert!(!cluster.get_disks(OBSERVER).witness.lock().is_confirmed);
        run_until_all_sign(&mut cluster, &list_operators(0..5), 10_000)?;
    }
    Ok(())
}

#[test]
fn halt_quorum_that_boots_from_disk_images_beside_the_intact_operators() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..7));
    restore_quorum(&mut cluster, restore_and_reboot)?;
    cluster.run_for(120_000)?;
    assert_unconfirmed(&cluster, &list_operators(0..5));
    start_operators(&mut cluster, &list_operators(5..7))?;
    cluster.run_for(20_000)?;
    assert_unconfirmed(&cluster, &list_operators(0..5));
    stop_operators(&mut cluster, &all);
    let report = (cluster.open_stopped_operator(OBSERVER)?).build_report(cluster.get_unix_ms())?;
    assert_eq!(report.signed_height, UNKNOWN_HEIGHT);
    cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    run_until_all_sign(&mut cluster, &all, 20_000)?;
    assert_transfer_is_kept(&mut cluster)
}

fn assert_transfer_is_kept(cluster: &mut Cluster) -> Result<(), Violation> {
    cluster.run_for(3_000)?;
    let proof = cluster
        .get_frontend(OBSERVER)
        .unwrap()
        .prove_receipt(ReceiptId(1), None);
    assert_eq!(proof.unwrap().receipt.version, 1);
    Ok(())
}

#[test]
fn halt_quorum_that_restores_all_directories_without_a_reboot() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    restore_quorum(&mut cluster, Disks::restore_files)?;
    // The administrator's word does not override a witness.
    cluster.accept_secrets(OBSERVER).unwrap();
    cluster.run_for(120_000)?;
    assert_restriction(&cluster, &list_operators(0..5), "behind_signed_block");
    start_operators(&mut cluster, &list_operators(5..7))?;
    run_until_all_sign(&mut cluster, &list_operators(0..7), 20_000)?;
    assert_transfer_is_kept(&mut cluster)
}

#[test]
fn keep_endorsement_across_a_restore_without_a_reboot() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    stop_operators(&mut cluster, &all);
    let (backup, file) = (
        cluster.get_disks(OBSERVER).copy_files(),
        cluster.draft_restart(&[OBSERVER].into())?,
    );
    (cluster.open_stopped_operator(OBSERVER)?).endorse_document(&file, cluster.get_unix_ms())?;
    cluster.get_disks(OBSERVER).restore_files(backup);
    start_operators(&mut cluster, &all)?;
    cluster.run_for(10_000)?;
    let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
    assert_eq!(
        status.restrictions.get_restrictions(),
        [Restriction::RestartPending]
    );
    Ok(())
}

#[test]
fn sign_only_after_the_confirmers_have_recorded_a_new_block() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    for id in 2..4 {
        cluster
            .get_disks(OperatorId(id))
            .secrets
            .fail_after(Some(0));
    }
    reboot_operators(&mut cluster, &list_operators(0..2))?;
    cluster.run_for(30_000)?;
    let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
    assert_eq!(
        status.restrictions.get_restrictions()[0],
        Restriction::WitnessPending
    );
    assert!(status.block_timestamp_ms + 1_000 > cluster.get_unix_ms());
    (2..4).for_each(|id| cluster.get_disks(OperatorId(id)).secrets.fail_after(None));
    run_until_all_sign(&mut cluster, &list_operators(0..4), 20_000)
}

#[test]
fn sign_no_future_period_after_a_quorum_boots_with_a_future_clock() -> Result<(), Violation> {
    for rebooted in [0..2, 0..3, 0..4].map(list_operators) {
        let scenario = build_idle_scenario(0, 4);
        let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
        cluster.run_for(2_000)?;
        rebooted
            .iter()
            .for_each(|id| cluster.set_clock_error(*id, DAY_MS));
        reboot_operators(&mut cluster, &rebooted)?;
        cluster.run_for(30_000)?;
        let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
        assert!(status.block_timestamp_ms <= cluster.get_unix_ms());
        // Over a third supply their time.
        assert_eq!(status.signing, (&all - &rebooted).len() > 1);
    }
    Ok(())
}

#[test]
fn correct_time_that_was_taken_over_by_a_delayed_request() -> Result<(), Violation> {
    for (error_ms, delay_ms) in [(1_400, 850), (300, 150)] {
        let scenario = build_idle_scenario(0, 4);
        let mut cluster = Cluster::open(&scenario)?;
        cluster.run_for(2_000)?;
        let connected_ms = cluster.get_unix_ms() + delay_ms;
        cluster.set_filter(move |envelope| match envelope.message {
            Message::Time(_) if envelope.from == OBSERVER => Delivery::Delay {
                delay_ms: connected_ms.saturating_sub(envelope.unix_ms),
            },
            _ => Delivery::Deliver,
        });
        cluster.set_clock_error(OBSERVER, error_ms);
        cluster.reboot_operator(OBSERVER)?;
        run_until_all_sign(&mut cluster, &[OBSERVER].into(), 9_000)?;
    }
    Ok(())
}

#[test]
fn stay_unconfirmed_while_the_clock_is_ahead_of_the_members() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Time(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.set_clock_error(OBSERVER, 900);
    cluster.reboot_operator(OBSERVER)?;
    cluster.run_for(20_000)?;
    assert_unconfirmed(&cluster, &[OBSERVER].into());
    cluster.set_clock_error(OBSERVER, 0);
    run_until_all_sign(&mut cluster, &[OBSERVER].into(), 5_000)
}

/// Restores a quorum with `restore`, lets `act` follow, and expects the fork that the assumptions name.
fn assert_fork(restore: fn(&mut Disks, Disks), act: fn(&mut Cluster)) {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario).unwrap();
    (0..7).for_each(|id| cluster.mark_byzantine(OperatorId(id)));
    restore_quorum(&mut cluster, restore).unwrap();
    act(&mut cluster);
    let violation = cluster.run_for(30_000).unwrap_err();
    assert_eq!(violation.property, Property::Promise3, "{violation}");
}

#[test]
fn sign_second_root_after_memory_snapshots_of_a_quorum_or_false_confirmations() {
    assert_fork(|disks, backup| *disks = backup, |_| ());
    assert_fork(restore_and_reboot, |cluster| {
        (0..3).for_each(|id| cluster.accept_secrets(OperatorId(id)).unwrap())
    });
}

/// Operator 0 boots from a backup, 2 lies by running from a snapshot of its memory, and 3 was absent.
/// Together they exceed the fault limit, so only the intact operator 1 can prevent the fork.
#[test]
fn wait_for_a_slow_intact_member_after_a_byzantine_signer_has_confirmed() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let [restored, intact, byzantine, absent] = [0, 1, 2, 3].map(OperatorId);
    cluster.mark_byzantine(byzantine);
    cluster.run_for(3_000)?;
    cluster.stop_operator(absent);
    let [backup, snapshot] = [restored, byzantine].map(|id| cluster.get_disks(id).copy_files());
    cluster.run_for(8_000)?;
    stop_operators(&mut cluster, &[restored, byzantine].into());
    restore_and_reboot(cluster.get_disks(restored), backup);
    *cluster.get_disks(byzantine) = snapshot;
    let release_ms = cluster.get_unix_ms() + 4_500;
    cluster.set_filter(move |envelope| {
        let is_progress =
            matches!(envelope.message, Message::Consensus(message) if message.is_lane_traffic());
        let is_cut = envelope.from == intact && (envelope.to != restored || !is_progress);
        match is_cut && envelope.unix_ms < release_ms {
            true => Delivery::Drop,
            false => Delivery::Deliver,
        }
    });
    start_operators(&mut cluster, &[restored, byzantine, absent].into())?;
    cluster.run_for(4_400)?;
    let status = cluster.get_frontend(restored).unwrap().get_status();
    assert!((status.restrictions.get_restrictions()).contains(&Restriction::WitnessMissing));
    cluster.run_for(20_000)
}
