//! Restart documents that abandon a final block whose commit a faulty leader has withheld.

use vidalia_consensus::Body;
use vidalia_simulator::Property;
use vidalia_sync::catch_up::{self, BlockPage};

use super::*;

/// Replaces all four members, of which only the leader sees the final commit, and restarts the other
/// three. With `has_loss`, their data is from before the proposal. Returns whether a period then has
/// two signed roots.
fn restart_beside_next_committee(has_loss: bool) -> Result<bool, Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, members) = (Cluster::open(&scenario)?, list_operators(0..4));
    let mut backups = copy_disks(&mut cluster, &members);
    let newcomers = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    // The checker allows one block at each height.
    (&members | &newcomers)
        .into_iter()
        .for_each(|id| cluster.mark_byzantine(id));
    cluster.propose_membership(&newcomers, &members);
    let leader = withhold_final_commit(&mut cluster)?;
    let endorsers = &members - &[leader].into();
    stop_operators(&mut cluster, &endorsers);
    cluster.set_filter(|_| Delivery::Deliver);
    run_until_signing(&mut cluster, &newcomers)?;
    cluster.stop_operator(leader);
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    cluster.set_filter(
        |envelope| match (envelope.from.0 < 4) == (envelope.to.0 < 4) {
            true => Delivery::Deliver,
            false => Delivery::Drop,
        },
    );
    if has_loss {
        backups.remove(leader.0.into());
        halt_after_restore(&mut cluster, &endorsers, backups)?;
    }
    cluster.restart_registry(&endorsers)?;
    start_operators(&mut cluster, &endorsers)?;
    match cluster.run_for(15_000) {
        Err(violation) if violation.property == Property::Promise3 => Ok(true),
        result => result.map(|()| false),
    }
}

#[test]
fn sign_nothing_after_a_restart_if_the_next_committee_has_taken_over() -> Result<(), Violation> {
    assert!(!restart_beside_next_committee(false)?);
    Ok(())
}

#[test]
fn sign_nothing_after_a_loss_if_the_next_committee_has_taken_over() -> Result<(), Violation> {
    assert!(!restart_beside_next_committee(true)?);
    Ok(())
}

#[test]
fn resume_after_the_loss_of_a_ready_switch_once_its_record_is_removed() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, members) = (Cluster::open(&scenario)?, list_operators(0..4));
    let mut backups = copy_disks(&mut cluster, &members);
    let newcomers = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    cluster.propose_membership(&newcomers, &members);
    let leader = withhold_final_commit(&mut cluster)?;
    stop_operators(&mut cluster, &(&members | &newcomers));
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    let endorsers = &members - &[leader].into();
    backups.remove(leader.0.into());
    halt_after_restore(&mut cluster, &endorsers, backups)?;
    cluster.restart_registry(&endorsers)?;
    start_operators(&mut cluster, &endorsers)?;
    cluster.run_for(10_000)?;
    for id in &endorsers {
        assert!(has_restriction(
            &cluster,
            *id,
            Restriction::RestartUnconfirmed
        ));
        cluster.stop_operator(*id);
        cluster
            .get_disks(*id)
            .secrets
            .remove_file("successor.public")
            .unwrap();
    }
    start_operators(&mut cluster, &endorsers)?;
    run_until_signing(&mut cluster, &endorsers)
}

#[test]
fn follow_no_abandoned_final_block_after_an_absence() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    let (faulty, members, honest) = halt_before_final_commit(&mut cluster, 7)?;
    cluster.mark_byzantine(faulty);
    let endorsers = OperatorSet::from_iter(members.into_iter().skip(1));
    cluster.restart_registry(&endorsers)?;
    start_operators(&mut cluster, &(&honest - &endorsers))?;
    cluster.run_for(5_000)?;
    start_operators(&mut cluster, &endorsers)?;
    run_until_signing(&mut cluster, &honest)
}

#[test]
#[should_panic(expected = "known issue: a withheld final commit divides the endorsers")]
fn resume_after_one_endorser_applies_and_the_others_follow_a_final_block() {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario).unwrap();
    let (faulty, members, honest) = halt_before_final_commit(&mut cluster, 4).unwrap();
    (&honest | &[faulty].into())
        .into_iter()
        .for_each(|id| cluster.mark_byzantine(id));
    let file = cluster.draft_restart(&members).unwrap();
    let endorse = |id: &OperatorId| endorse_document(&cluster, id.0, &file).unwrap();
    let (endorsements, applier) = (
        Vec::from_iter(members.iter().map(endorse)),
        *members.last().unwrap(),
    );
    let operator = cluster.open_stopped_operator(applier).unwrap();
    operator.apply_document(&file, &endorsements).unwrap();
    start_operators(&mut cluster, &(&honest - &[applier].into())).unwrap();
    cluster.run_for(5_000).unwrap();
    cluster.stop_operator(faulty);
    cluster.start_operator(applier).unwrap();
    let result = run_until_signing(&mut cluster, &honest);
    assert!(
        result.is_ok(),
        "known issue: a withheld final commit divides the endorsers"
    );
}

#[test]
fn start_newcomer_without_the_document_beside_the_holder_of_an_abandoned_block() {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario).unwrap();
    let (faulty, members, honest) = halt_before_final_commit(&mut cluster, 7).unwrap();
    let (holder, newcomer) = (*members.last().unwrap(), *honest.last().unwrap());
    // The checker allows one block at each height, and these operators execute the final block.
    for operator in [faulty, holder, newcomer] {
        cluster.mark_byzantine(operator);
    }
    follow_withheld_commit(&mut cluster, &[holder].into(), &members).unwrap();
    assert!(cluster.has_switched(holder));
    cluster.stop_operator(faulty);
    let endorsers = &members - &[holder].into();
    let (file, _) = cluster.restart_registry(&endorsers).unwrap();
    // If all start together, the order of the first messages decides.
    cluster.start_operator(newcomer).unwrap();
    cluster.run_for(1_000).unwrap();
    start_operators(&mut cluster, &endorsers).unwrap();
    cluster.run_for(40_000).unwrap();
    let log = cluster.get_frontend(newcomer).unwrap().get_log();
    let stored = log.read_block(file.document.base_height.get_next());
    assert!(stored.unwrap().unwrap().0.round.is_restart());
}

#[test]
fn follow_no_abandoned_final_block_whose_holder_reports_a_later_epoch() {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario).unwrap();
    let (faulty, mut endorsers, _) = halt_before_final_commit(&mut cluster, 7).unwrap();
    let absent = endorsers.pop_first().unwrap();
    cluster.restart_registry(&endorsers).unwrap();
    cluster.mark_byzantine(faulty);
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Consensus(message) if envelope.from == faulty => {
            let mut message = message.clone();
            message.epoch = message.epoch.get_next();
            Delivery::Replace(Message::Consensus(message).into())
        }
        _ => Delivery::Deliver,
    });
    cluster.start_operator(absent).unwrap();
    cluster.run_for(5_000).unwrap();
    assert!(!cluster.has_switched(absent));
}

/// The absent member first receives only the reports of the restarted chain. The holder answers its
/// requests for later blocks with that chain's, optionally with the abandoned block as their parent.
fn return_after_restarted_chain_has_switched(should_relink: bool) -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    let (faulty, mut endorsers, honest) = halt_before_final_commit(&mut cluster, 7)?;
    let absent = endorsers.pop_first().unwrap();
    cluster.mark_byzantine(faulty);
    cluster.run_for(1_000)?;
    let log = cluster.get_frontend(faulty).unwrap().get_log();
    let (final_block, certificate) = log.read_block(log.get_last_height()).unwrap().unwrap();
    let final_hash = certificate.unwrap().get_committed_hash().unwrap();
    assert!(final_block.is_final);
    cluster.stop_operator(faulty);
    cluster.restart_registry(&endorsers)?;
    start_operators(&mut cluster, &(&honest - &[absent].into()))?;
    run_until_signing(&mut cluster, &(&honest - &[absent].into()))?;
    let log = (cluster.get_frontend(*endorsers.first().unwrap()).unwrap()).get_log();
    cluster.set_filter(move |envelope| match envelope.message {
        _ if envelope.to == faulty && envelope.from != absent => Delivery::Drop,
        _ if envelope.to != absent => Delivery::Deliver,
        Message::Consensus(message) if matches!(message.body, Body::Progress(_)) => {
            let mut message = message.clone();
            if let Body::Progress(progress) = &mut message.body {
                progress.committed_height = log.get_last_height();
            }
            Delivery::Replace(Message::Consensus(message).into())
        }
        _ if envelope.from != faulty => Delivery::Drop,
        Message::CatchUp(catch_up::Message::Blocks {
            last: Some(last), ..
        }) => {
            let mut page = Box::<BlockPage>::default();
            for height in final_block.height.0 + 1..log.get_last_height().0 {
                let (mut block, certificate) = log.read_block(Height(height)).unwrap().unwrap();
                if block.epoch > final_block.epoch && page.blocks.len() < 4 {
                    if should_relink && page.blocks.is_empty() {
                        block.parent.data.block_hash = final_hash;
                    }
                    page.blocks.push(block.into());
                    page.certificate = certificate;
                }
            }
            assert!(page.certificate.is_some());
            let last = Some(*last);
            Delivery::Replace(Message::CatchUp(catch_up::Message::Blocks { last, page }).into())
        }
        _ => Delivery::Deliver,
    });
    start_operators(&mut cluster, &[faulty, absent].into())?;
    cluster.run_for(20_000)?;
    assert!(!cluster.has_switched(absent));
    cluster.set_filter(|_| Delivery::Deliver);
    run_until_signing(&mut cluster, &honest)
}

#[test]
fn follow_no_abandoned_final_block_after_the_restarted_chain_has_switched() -> Result<(), Violation>
{
    return_after_restarted_chain_has_switched(false)?;
    return_after_restarted_chain_has_switched(true)
}

#[test]
#[should_panic(expected = "known issue: an absent operator follows lost blocks")]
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
        "known issue: an absent operator follows lost blocks"
    );
}

/// Loses all newcomers of a ready switch, and applies a restart document before or after that.
/// Returns whether the members sign after their processes have restarted.
fn sign_beside_lost_newcomers(is_document_first: bool) -> Result<bool, Violation> {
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
    if has_restriction(&cluster, OBSERVER, Restriction::RestartUnconfirmed) {
        return Ok(false);
    }
    run_until_signing(&mut cluster, &members).map(|()| true)
}

#[test]
fn sign_beside_newcomers_that_are_lost_after_a_restart_document() {
    assert!(sign_beside_lost_newcomers(true).unwrap());
}

#[test]
#[should_panic(expected = "known issue: a restart waits for a lost next committee")]
fn resume_by_a_restart_document_while_the_next_committee_is_lost() {
    assert!(
        sign_beside_lost_newcomers(false).unwrap(),
        "known issue: a restart waits for a lost next committee"
    );
}
