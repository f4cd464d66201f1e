//! Restart documents after members have signed the handover of a final block.

use vidalia_consensus::Body;

use super::*;

/// Proposes the replacement of all four members, and runs until all have signed the handover. Only
/// `receiver`, if any, gets those signatures, and no member gets its blocks. Returns the newcomers.
fn withhold_handover(
    cluster: &mut Cluster,
    receiver: Option<OperatorId>,
) -> Result<OperatorSet, Violation> {
    let members = list_operators(0..4);
    let newcomers = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &members);
    cluster.set_filter(move |envelope| {
        let is_withheld = match envelope.message {
            _ if envelope.to.0 >= 4 || Some(envelope.to) == receiver => false,
            Message::Consensus(message) => match &message.body {
                Body::Certificate(certificate) => certificate.data.is_handover(),
                body => matches!(body, Body::Handover { .. }),
            },
            message => {
                matches!(message, Message::CatchUp(_) | Message::Sync(_))
                    && (envelope.from.0 >= 4 || Some(envelope.from) == receiver)
                    && !is_request(message)
            }
        };
        match is_withheld {
            true => Delivery::Drop,
            false => Delivery::Deliver,
        }
    });
    cluster.run_until(80_000, |cluster| {
        (members.iter().filter(|id| Some(**id) != receiver))
            .all(|id| has_signed_handover(cluster, *id))
    })?;
    cluster.run_for(1_000)?;
    stop_approvals(cluster);
    Ok(newcomers)
}

/// Only a final block becomes the signed block before it is committed.
fn has_signed_handover(cluster: &Cluster, operator: OperatorId) -> bool {
    let status = cluster.get_frontend(operator).unwrap().get_status();
    status.signed_height > status.consensus.as_ref().unwrap().committed_height
}

fn is_request(message: &Message) -> bool {
    match message {
        Message::Sync(message) => message.is_request(),
        message => matches!(
            message,
            Message::CatchUp(vidalia_sync::catch_up::Message::Request(_))
        ),
    }
}

#[test]
fn hand_over_after_a_power_loss_of_all_signers() -> Result<(), Violation> {
    for seed in 0..3 {
        let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
        let mut cluster = Cluster::open(&scenario)?;
        let newcomers = withhold_handover(&mut cluster, None)?;
        assert!(members.iter().all(|id| get_epoch(&cluster, *id) == 1));
        stop_operators(&mut cluster, &members);
        for operator in &members {
            let directories = cluster.get_disks(*operator).iterate_all();
            directories.for_each(|directory| directory.lose_power(seed));
        }
        cluster.set_filter(|_| Delivery::Deliver);
        start_operators(
            &mut cluster,
            &(&members - &[OperatorId(seed as u16)].into()),
        )?;
        run_until_signing(&mut cluster, &newcomers)?;
    }
    Ok(())
}

#[test]
fn hand_over_by_a_document_after_the_signers_have_lost_their_votes() -> Result<(), Violation> {
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let mut cluster = Cluster::open(&scenario)?;
    let newcomers = withhold_handover(&mut cluster, None)?;
    stop_operators(&mut cluster, &members);
    (0..2).for_each(|id| cluster.get_disks(OperatorId(id)).wipe_data());
    cluster.set_filter(|_| Delivery::Deliver);
    start_operators(&mut cluster, &members)?;
    cluster.run_until_halted(&members)?;
    stop_operators(&mut cluster, &members);
    let endorsers = list_operators(0..3);
    let file = cluster.draft_restart(&endorsers)?;
    let mut altered = file.clone();
    altered.document.excluded_periods.end = Period(1);
    assert_refusal(
        endorse_document(&cluster, 2, &altered),
        "excluded_periods.end",
    );
    let (file, _) = cluster.restart_registry(&endorsers)?;
    assert!(file.document.is_base_final);
    start_operators(&mut cluster, &endorsers)?;
    run_until_signing(&mut cluster, &newcomers)?;
    let log = cluster
        .get_frontend(*newcomers.first().unwrap())
        .unwrap()
        .get_log();
    let (block, certificate) = log.read_block(file.document.base_height).unwrap().unwrap();
    assert_eq!(
        certificate.unwrap().data.get_restart_id(block.epoch),
        file.document.get_id()
    );
    Ok(())
}

/// Only a faulty member combines the handover, and the next committee takes over. With `has_loss`,
/// the data of the other three is then from before the proposal.
fn restart_beside_next_committee(has_loss: bool) -> Result<(), Violation> {
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let (mut cluster, endorsers) = (Cluster::open(&scenario)?, list_operators(0..3));
    let backups = copy_disks(&mut cluster, &endorsers);
    let newcomers = withhold_handover(&mut cluster, Some(OperatorId(3)))?;
    stop_operators(&mut cluster, &endorsers);
    run_until_signing(&mut cluster, &newcomers)?;
    stop_operators(&mut cluster, &(&members - &endorsers));
    cluster.set_filter(
        |envelope| match (envelope.from.0 < 4) == (envelope.to.0 < 4) {
            true => Delivery::Deliver,
            false => Delivery::Drop,
        },
    );
    if has_loss {
        halt_after_restore(&mut cluster, &endorsers, backups)?;
        let file = cluster.draft_restart(&endorsers)?;
        assert!(file.document.lost_height > file.document.base_height);
        for operator in &endorsers {
            assert_refusal(
                endorse_document(&cluster, operator.0, &file),
                "may have signed the handover",
            );
        }
    } else {
        assert!(
            cluster
                .restart_registry(&endorsers)?
                .0
                .document
                .is_base_final
        );
    }
    start_operators(&mut cluster, &endorsers)?;
    // The checker refuses a second root for a period.
    cluster.run_for(15_000)?;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until(30_000, |cluster| {
        (endorsers.iter()).all(|id| {
            cluster
                .get_governance(*id)
                .is_some_and(|governance| governance.is_retired(*id))
        })
    })
}

#[test]
fn sign_nothing_after_a_restart_if_the_next_committee_has_taken_over() -> Result<(), Violation> {
    restart_beside_next_committee(false)
}

#[test]
fn sign_nothing_after_a_loss_if_the_next_committee_has_taken_over() -> Result<(), Violation> {
    restart_beside_next_committee(true)
}

/// Two members have endorsed a document that abandons the final block, and the third signs its handover.
#[test]
fn hand_over_by_a_second_document_if_one_member_refuses_the_first() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let (faulty, members, newcomer) = halt_before_final_commit(&mut cluster, 4)?;
    let (file, signer) = (cluster.draft_restart(&members)?, *members.first().unwrap());
    for id in members.iter().skip(1) {
        endorse_document(&cluster, id.0, &file)?;
    }
    start_operators(&mut cluster, &members)?;
    cluster.run_for(5_000)?;
    assert!(members.iter().all(|id| get_epoch(&cluster, *id) == 1));
    stop_operators(&mut cluster, &(&members | &[faulty].into()));
    assert_refusal(
        endorse_document(&cluster, signer.0, &file),
        "may have signed the handover",
    );
    let (file, _) = cluster.restart_registry(&members)?;
    assert_eq!(
        (file.document.number, file.document.is_base_final),
        (2, true)
    );
    let honest = &members | &[newcomer].into();
    start_operators(&mut cluster, &honest)?;
    run_until_signing(&mut cluster, &honest)?;
    assert!(is_member(&cluster, signer, newcomer));
    Ok(())
}

/// The quorum needs a member that fetches many blocks, which the others must serve while they wait.
#[test]
fn serve_lagging_member_while_the_final_block_awaits_its_handover() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 1_000;
    })?;
    let (members, lagging) = (list_operators(0..3), OperatorId(3));
    cluster.stop_operator(lagging);
    cluster.run_for(60_000)?;
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &OperatorSet::new());
    cluster.set_filter(|envelope| match envelope.message {
        Message::Consensus(message) if matches!(message.body, Body::Handover { .. }) => {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.run_until(80_000, |cluster| {
        members.iter().all(|id| has_signed_handover(cluster, *id))
    })?;
    stop_operators(&mut cluster, &[OBSERVER, newcomer].into());
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.start_operator(lagging)?;
    cluster.run_until(30_000, |cluster| cluster.has_switched(lagging))
}

/// No data holds the final block, and the reports of the next committee show that it has not taken over.
#[test]
fn resume_after_the_loss_of_the_final_block_once_its_records_are_removed() -> Result<(), Violation>
{
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(3_000)?;
    let backups = copy_disks(&mut cluster, &members);
    let newcomers = withhold_handover(&mut cluster, None)?;
    stop_operators(&mut cluster, &(&members | &newcomers));
    cluster.set_filter(|_| Delivery::Deliver);
    halt_after_restore(&mut cluster, &members, backups)?;
    assert_refusal(
        cluster.restart_registry(&members),
        "may have signed the handover",
    );
    for operator in &members {
        let disks = cluster.get_disks(*operator);
        disks.secrets.remove_file("signed-block.public").unwrap();
        disks.lose_witness();
    }
    let (file, _) = cluster.restart_registry(&members)?;
    assert_eq!(file.document.lost_height, vidalia_replica::UNKNOWN_HEIGHT);
    start_operators(&mut cluster, &members)?;
    run_until_signing(&mut cluster, &members)
}

#[test]
fn confirm_rebooted_members_after_a_document_with_a_final_base() -> Result<(), Violation> {
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let mut cluster = Cluster::open(&scenario)?;
    let newcomers = withhold_handover(&mut cluster, None)?;
    stop_operators(&mut cluster, &members);
    cluster.set_filter(|_| Delivery::Deliver);
    assert!(cluster.restart_registry(&members)?.0.document.is_base_final);
    (0..2).for_each(|id| cluster.get_disks(OperatorId(id)).lose_witness());
    start_operators(&mut cluster, &members)?;
    run_until_signing(&mut cluster, &newcomers)
}

/// The intact member holds the final block, but the restored ones can endorse only a loss.
#[test]
fn declare_loss_if_a_quorum_is_restored_while_a_final_block_awaits_its_handover()
-> Result<(), Violation> {
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let (mut cluster, restored) = (Cluster::open(&scenario)?, list_operators(0..3));
    cluster.run_for(3_000)?;
    let backups = copy_disks(&mut cluster, &restored);
    let newcomers = withhold_handover(&mut cluster, None)?;
    stop_operators(&mut cluster, &(&restored | &newcomers));
    cluster.set_filter(|_| Delivery::Deliver);
    for (operator, backup) in restored.iter().zip(backups) {
        backups::restore_and_reboot(cluster.get_disks(*operator), backup);
    }
    start_operators(&mut cluster, &restored)?;
    cluster.run_for(10_000)?;
    stop_operators(&mut cluster, &members);
    let file = cluster.draft_restart(&members)?;
    assert_eq!(file.document.lost_height, vidalia_replica::UNKNOWN_HEIGHT);
    assert_refusal(
        endorse_document(&cluster, 3, &file),
        "may have signed the handover",
    );
    let endorsements = [0, 1, 2].map(|id| endorse_document(&cluster, id, &file).unwrap());
    for operator in &members {
        (cluster.open_stopped_operator(*operator)?).apply_document(&file, &endorsements)?;
    }
    start_operators(&mut cluster, &members)?;
    run_until_signing(&mut cluster, &members)
}

/// No block has the number of the document, so that number must not bound what the member fetches.
#[test]
fn fetch_ancestors_of_a_final_base_after_applying_its_document() -> Result<(), Violation> {
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let (mut cluster, endorsers) = (Cluster::open(&scenario)?, list_operators(0..3));
    let lagging = OperatorId(3);
    let backup = cluster.get_disks(lagging).copy_files();
    let newcomers = withhold_handover(&mut cluster, None)?;
    stop_operators(&mut cluster, &members);
    cluster.set_filter(|_| Delivery::Deliver);
    let (file, endorsements) = cluster.restart_registry(&endorsers)?;
    cluster.restore_data(lagging, backup);
    assert!(!(cluster.open_stopped_operator(lagging)?).apply_document(&file, &endorsements)?);
    start_operators(&mut cluster, &list_operators(1..4))?;
    run_until_signing(&mut cluster, &newcomers)
}
