//! Restart documents that abandon a final block whose commit a faulty leader has withheld.

use std::{cell::Cell, rc::Rc};

use vidalia_consensus::Body;
use vidalia_storage::BlockLog;
use vidalia_sync::catch_up;

use super::*;

/// Replaces all four members, of which only the leader sees the final commit, and restarts the other
/// three. With `has_loss`, their data is from before the proposal.
fn restart_beside_holder_of_final_commit(has_loss: bool) -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, members) = (Cluster::open(&scenario)?, list_operators(0..4));
    let mut backups = copy_disks(&mut cluster, &members);
    let newcomers = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &members);
    let leader = withhold_final_commit(&mut cluster)?;
    let endorsers = &members - &[leader].into();
    stop_operators(&mut cluster, &endorsers);
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_for(10_000)?;
    for operator in &newcomers | &[leader].into() {
        assert!(!cluster.has_switched(operator), "operator {operator}");
    }
    stop_operators(&mut cluster, &(&newcomers | &[leader].into()));
    stop_approvals(&mut cluster);
    if has_loss {
        backups.remove(leader.0.into());
        halt_after_restore(&mut cluster, &endorsers, backups)?;
    }
    let (file, _) = cluster.restart_registry(&endorsers)?;
    assert_eq!(file.document.lost_height > Height(0), has_loss);
    start_operators(&mut cluster, &endorsers)?;
    run_until_signing(&mut cluster, &endorsers)
}

#[test]
fn resume_without_the_next_committee_after_a_withheld_final_commit() -> Result<(), Violation> {
    restart_beside_holder_of_final_commit(false)
}

#[test]
fn resume_without_the_next_committee_after_the_loss_of_a_ready_switch() -> Result<(), Violation> {
    restart_beside_holder_of_final_commit(true)
}

#[test]
fn follow_no_abandoned_final_block_after_an_absence() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    let (faulty, members, newcomer) = halt_before_final_commit(&mut cluster, 7)?;
    let mut endorsers = members.clone();
    let absent = endorsers.pop_first().unwrap();
    let (file, _) = cluster.restart_registry(&endorsers)?;
    start_operators(&mut cluster, &[absent, newcomer].into())?;
    cluster.run_for(5_000)?;
    let status = cluster.get_frontend(faulty).unwrap().get_status();
    assert!(
        status.signed_height > status.height,
        "no handover is signed"
    );
    start_operators(&mut cluster, &endorsers)?;
    run_until_signing(&mut cluster, &(&members | &[faulty].into()))?;
    for operator in [absent, faulty, newcomer] {
        let log = cluster.get_frontend(operator).unwrap().get_log();
        let stored = log.read_block(file.document.base_height.get_next());
        assert_eq!(stored.unwrap().unwrap().0, file.document.build_block());
    }
    Ok(())
}

/// The faulty member answers every request for blocks with the abandoned block and its valid commit.
#[test]
fn fetch_no_final_block_that_has_only_its_commit() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    let (faulty, members, newcomer) = halt_before_final_commit(&mut cluster, 7)?;
    cluster.run_for(1_000)?;
    cluster.stop_operator(faulty);
    let registry_id = cluster.draft_restart(&members)?.document.registry_id;
    let disks = cluster.get_disks(faulty);
    let (_, recovered) = BlockLog::open(disks.get_data(), disks.get_bulk(), registry_id).unwrap();
    let commit = recovered.safety.unwrap().lock;
    let mut blocks = recovered.voted.into_iter().map(|(block, _)| block);
    let final_block = blocks.find(|block| block.is_final).unwrap();
    assert!(commit.is_final_commit());
    let page_count = Rc::new(Cell::new(0));
    let sent_page_count = page_count.clone();
    cluster.set_filter(move |envelope| {
        let mut message = envelope.message.clone();
        match &mut message {
            _ if envelope.from != faulty || envelope.to != newcomer => {}
            Message::Consensus(message) => match &mut message.body {
                Body::Progress(progress) => progress.committed_height = final_block.height,
                _ => return Delivery::Drop,
            },
            Message::CatchUp(catch_up::Message::Blocks { last: None, page })
                if page.blocks.is_empty() =>
            {
                (page.blocks, page.certificate) = (vec![final_block.clone()], Some(commit));
                sent_page_count.set(sent_page_count.get() + 1);
            }
            _ => {}
        }
        Delivery::Replace(message.into())
    });
    // Five of the seven run, but only four can sign the handover.
    let endorser = *members.first().unwrap();
    endorse_document(&cluster, endorser.0, &cluster.draft_restart(&members)?)?;
    let running = OperatorSet::from_iter(members.into_iter().take(4).chain([faulty, newcomer]));
    start_operators(&mut cluster, &running)?;
    cluster.run_for(10_000)?;
    assert!(page_count.get() > 0);
    assert_eq!(get_epoch(&cluster, newcomer), 1);
    Ok(())
}

/// Shows the withheld commit to `follower_count` of the three endorsers before they apply the document.
fn show_final_commit_to_endorsers(follower_count: usize) -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let (faulty, members, newcomer) = halt_before_final_commit(&mut cluster, 4)?;
    let file = cluster.draft_restart(&members)?;
    let endorse = |id: &OperatorId| endorse_document(&cluster, id.0, &file).unwrap();
    let endorsements = Vec::from_iter(members.iter().map(endorse));
    let apply_document = |cluster: &Cluster, id| {
        (cluster.open_stopped_operator(id)?).apply_document(&file, &endorsements)
    };
    let followers = OperatorSet::from_iter(members.iter().copied().take(follower_count));
    for operator in &members - &followers {
        apply_document(&cluster, operator)?;
    }
    start_operators(&mut cluster, &(&followers | &[newcomer].into()))?;
    cluster.run_for(5_000)?;
    cluster.stop_operator(faulty);
    for operator in &followers {
        assert_eq!(get_epoch(&cluster, *operator), 1);
        assert!(has_restriction(
            &cluster,
            *operator,
            Restriction::RestartPending
        ));
        cluster.stop_operator(*operator);
        apply_document(&cluster, *operator)?;
    }
    start_operators(&mut cluster, &members)?;
    run_until_signing(&mut cluster, &members)
}

#[test]
fn resume_after_one_endorser_applies_and_the_others_see_the_final_commit() -> Result<(), Violation>
{
    show_final_commit_to_endorsers(2)
}

#[test]
fn resume_after_one_or_all_endorsers_see_the_final_commit() -> Result<(), Violation> {
    show_final_commit_to_endorsers(1)?;
    show_final_commit_to_endorsers(3)
}

#[test]
fn pass_restart_by_a_snapshot_after_signing_the_handover_that_it_abandons() -> Result<(), Violation>
{
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let (signer, members, _) = halt_before_final_commit(&mut cluster, 4)?;
    cluster.run_for(1_000)?;
    cluster.stop_operator(signer);
    cluster.restart_registry(&members)?;
    start_operators(&mut cluster, &members)?;
    cluster.run_for(40_000)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::CatchUp(_) => Delivery::Delay { delay_ms: 300 },
        _ => Delivery::Deliver,
    });
    cluster.start_operator(signer)?;
    cluster.run_for(10_000)?;
    cluster.set_filter(|_| Delivery::Deliver);
    run_until_signing(&mut cluster, &list_operators(0..4))?;
    assert!(
        cluster
            .get_frontend(signer)
            .unwrap()
            .get_status()
            .rebuild_count
            > 0
    );
    Ok(())
}

#[test]
fn follow_no_lost_block_after_an_absence() {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario).unwrap();
    cluster.run_for(3_000).unwrap();
    let (endorsers, absent, faulty) = (list_operators(0..5), OperatorId(5), OperatorId(6));
    // The checker allows one block at each height.
    for operator in [faulty, absent] {
        cluster.mark_byzantine(operator);
    }
    cluster.stop_operator(absent);
    let backups = copy_disks(&mut cluster, &endorsers);
    cluster.run_for(5_000).unwrap();
    stop_operators(&mut cluster, &(&endorsers | &[faulty].into()));
    halt_after_restore(&mut cluster, &endorsers, backups).unwrap();
    let (file, _) = cluster.restart_registry(&endorsers).unwrap();
    start_operators(&mut cluster, &[faulty, absent].into()).unwrap();
    cluster.run_for(5_000).unwrap();
    let [faulty_height, absent_height] =
        [faulty, absent].map(|id| cluster.get_frontend(id).unwrap().get_status().height);
    assert!(faulty_height > file.document.base_height);
    assert!(
        absent_height <= file.document.base_height,
        "an absent operator follows lost blocks"
    );
    start_operators(&mut cluster, &endorsers).unwrap();
    run_until_signing(&mut cluster, &(&endorsers | &[absent].into())).unwrap();
}

/// Loses all newcomers of a ready switch, and applies a restart document before or after that.
fn sign_beside_lost_newcomers(is_document_first: bool) -> Result<(), Violation> {
    let (scenario, members) = (build_idle_scenario(0, 4), list_operators(0..4));
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 6_000;
    })?;
    if is_document_first {
        halt_by_wiping(&mut cluster, &members, 2)?;
        cluster.restart_registry(&members)?;
        start_operators(&mut cluster, &members)?;
        run_until_signing(&mut cluster, &members)?;
    }
    let newcomers = handover::prepare_switch(&mut cluster)?;
    stop_operators(&mut cluster, &newcomers);
    cluster.run_for(8_000)?;
    assert!(cluster.get_governance(OBSERVER).unwrap().is_switch_ready());
    if is_document_first {
        stop_operators(&mut cluster, &members);
    } else {
        halt_by_wiping(&mut cluster, &members, 2)?;
        cluster.restart_registry(&members)?;
    }
    start_operators(&mut cluster, &members)?;
    cluster.run_for(15_000)?;
    run_until_signing(&mut cluster, &members)
}

#[test]
fn sign_beside_newcomers_that_are_lost_after_a_restart_document() -> Result<(), Violation> {
    sign_beside_lost_newcomers(true)
}

#[test]
fn resume_by_a_restart_document_while_the_next_committee_is_lost() -> Result<(), Violation> {
    sign_beside_lost_newcomers(false)
}
