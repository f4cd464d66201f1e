//! Restart documents after lost disks, lost blocks and future periods.

mod abandoned_switches;
mod activation;
mod block_proofs;
mod cancelled_switches;
mod copied_secrets;
mod corrupt_files;
mod erased_shares;
mod false_reports;
mod final_bases;
mod incomplete_copies;
mod loss_restarts;
mod lost_blocks;
mod lost_snapshots;
mod only_copies;
mod power_losses;
mod superseded_restarts;
mod time_reset_restarts;

use std::sync::{Arc, OnceLock};

use vidalia_checkpoint::{GroupSignature, Statement};
use vidalia_replica::{
    AcknowledgmentLookup, Endorsement, Message, RestartError, RestartFile, Restriction,
};
use vidalia_simulator::{Delivery, Disks};
use vidalia_storage::{FileSystem, replace_file};
use vidalia_types::{Acknowledgment, Height, Period, ProtocolVersion, Recipient, RestartDocument};

use crate::*;

fn get_receipt_version(cluster: &Cluster, operator: OperatorId, id: u64) -> u32 {
    let frontend = cluster.get_frontend(operator).unwrap();
    frontend
        .prove_receipt(ReceiptId(id), None)
        .unwrap()
        .receipt
        .version
}

fn has_restriction(cluster: &Cluster, operator: OperatorId, restriction: Restriction) -> bool {
    let status = cluster.get_frontend(operator).unwrap().get_status();
    status
        .restrictions
        .get_restrictions()
        .contains(&restriction)
}

fn run_until_signing(cluster: &mut Cluster, operators: &OperatorSet) -> Result<(), Violation> {
    cluster.run_for(500)?;
    cluster.run_until(80_000, |cluster| {
        operators
            .iter()
            .all(|id| cluster.get_frontend(*id).unwrap().get_status().signing)
    })?;
    cluster.run_until_checkpoint(operators, 10_000)
}

/// Transfers receipt 1, wipes the first `wiped_count` of `operators`, and stops all once they hold
/// the same blocks again.
fn halt_by_wiping(
    cluster: &mut Cluster,
    operators: &OperatorSet,
    wiped_count: usize,
) -> Result<(), Violation> {
    submit_transfer(cluster, OBSERVER, 1)?.unwrap();
    cluster.run_for(3_000)?;
    stop_operators(cluster, operators);
    operators
        .iter()
        .take(wiped_count)
        .for_each(|id| cluster.get_disks(*id).wipe_data());
    start_operators(cluster, operators)?;
    cluster.run_until_halted(operators)?;
    stop_operators(cluster, operators);
    Ok(())
}

fn endorse_document(
    cluster: &Cluster,
    id: u16,
    file: &RestartFile,
) -> Result<Endorsement, RestartError> {
    cluster
        .open_stopped_operator(OperatorId(id))?
        .endorse_document(file, cluster.get_unix_ms())
}

#[track_caller]
fn assert_refusal<T: std::fmt::Debug>(result: Result<T, RestartError>, expected: &str) {
    let actual = result.expect_err(expected).to_string();
    assert!(
        actual.contains(expected),
        "expected {expected:?} in {actual:?}"
    );
}

#[test]
fn resume_after_three_lost_disks_of_seven_and_let_the_others_follow() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..7));
    halt_by_wiping(&mut cluster, &all, 3)?;
    // Operator 0 has lost its votes and operator 6 has not. Neither learns of the document.
    let quorum = list_operators(1..6);
    let (file, _) = cluster.restart_registry(&quorum)?;
    assert!(file.document.excluded_periods.is_empty());
    start_operators(&mut cluster, &quorum)?;
    run_until_signing(&mut cluster, &quorum)?;
    start_operators(&mut cluster, &(&all - &quorum))?;
    run_until_signing(&mut cluster, &all)?;
    stop_operators(&mut cluster, &list_operators(3..5));
    submit_transfer(&mut cluster, OBSERVER, 2)?.unwrap();
    cluster.run_for(6_000)?;
    assert_eq!(
        [1, 2].map(|id| get_receipt_version(&cluster, OBSERVER, id)),
        [1, 1]
    );
    Ok(())
}

#[test]
fn backfill_newcomer_and_switch_epoch_after_a_restart() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    halt_by_wiping(&mut cluster, &all, 2)?;
    let (file, endorsements) = cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    cluster.run_for(30_000)?;
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &[OperatorId(3)].into());
    cluster.run_until(80_000, |cluster| {
        cluster
            .get_frontend(newcomer)
            .is_some_and(|frontend| frontend.get_status().signing)
    })?;
    let log = cluster.get_frontend(newcomer).unwrap().get_log();
    let (block, _) = log
        .read_block(file.document.base_height.get_next())
        .unwrap()
        .unwrap();
    assert_eq!(block, file.document.build_block());
    assert_eq!(log.list_gaps(), []);
    cluster.stop_operator(OBSERVER);
    assert_refusal(
        cluster
            .open_stopped_operator(OBSERVER)?
            .apply_document(&file, &endorsements),
        "epoch 2",
    );
    Ok(())
}

fn check_altered_documents(cluster: &Cluster, file: &RestartFile) {
    type Edit = fn(&mut RestartDocument);
    let edits: [(Edit, &str); 9] = [
        (|document| document.registry_id.0[0] ^= 1, "registry_id"),
        (|document| document.epoch.0 += 1, "got epoch 2"),
        (
            |document| document.number = 0,
            "already endorsed or reached",
        ),
        (|document| document.number = u16::MAX, "number in"),
        (|document| document.base_hash.0[0] ^= 1, "base_hash"),
        (|document| document.timestamp_ms += 1, "timestamp_ms in"),
        (|document| document.timestamp_ms -= 1, "no jump"),
        (
            |document| document.excluded_periods.end = Period(u64::MAX),
            "excluded_periods.end",
        ),
        (
            |document| {
                document.lost_height = Height(u64::MAX);
                document.excluded_periods =
                    Period::from_timestamp(document.timestamp_ms)..Period(u64::MAX);
            },
            "excluded_periods.end",
        ),
    ];
    for (edit_document, expected) in edits {
        let mut altered = file.clone();
        edit_document(&mut altered.document);
        assert_refusal(endorse_document(cluster, 0, &altered), expected);
    }
    let mut uncertified = file.clone();
    *uncertified.uncommitted_blocks.0.last_mut().unwrap() ^= 1;
    assert_refusal(
        endorse_document(cluster, 0, &uncertified),
        "must be certified",
    );
}

#[test]
fn refuse_altered_stale_and_foreign_documents_and_a_minority() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    stop_operators(&mut cluster, &all);
    let stale = cluster.draft_restart(&all)?;
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)?;
    halt_by_wiping(&mut cluster, &all, 2)?;
    assert_refusal(
        endorse_document(&cluster, 0, &stale),
        "neither keeps nor declares lost",
    );

    let file = cluster.draft_restart(&all)?;
    check_altered_documents(&cluster, &file);
    let [first, second, mut forged] =
        [0, 1, 1].map(|id| endorse_document(&cluster, id, &file).unwrap());
    let apply_document = |endorsements: &[_]| {
        cluster
            .open_stopped_operator(OperatorId(3))?
            .apply_document(&file, endorsements)
    };
    assert_refusal(apply_document(&[first, second, forged]), "3 members, got 2");
    forged.operator = OperatorId(2);
    assert_refusal(
        apply_document(&[first, second, forged]),
        "operator 2 is not valid",
    );

    let mut competing = file.clone();
    competing.document.lost_height = Height(u64::MAX);
    assert_refusal(
        endorse_document(&cluster, 0, &competing),
        "already endorsed or reached restart 1",
    );
    let (next, _) = cluster.restart_registry(&all)?;
    assert_eq!(next.document.number, 2);
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)
}

#[test]
fn send_no_vote_or_share_after_endorsing_a_document_without_a_quorum() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    stop_operators(&mut cluster, &all);
    let backup = cluster.get_disks(OBSERVER).copy_files();
    endorse_document(
        &cluster,
        OBSERVER.0,
        &cluster.draft_restart(&[OBSERVER].into())?,
    )?;
    cluster.restore_data(OBSERVER, backup);
    cluster.set_filter(|envelope| {
        let is_binding = match envelope.message {
            Message::Consensus(message) => {
                matches!(message.body, vidalia_consensus::Body::Vote { .. })
            }
            message => matches!(
                message,
                Message::Signing(vidalia_checkpoint::Message::Shares(_))
            ),
        };
        assert!(
            !is_binding || envelope.from != OBSERVER,
            "{:?}",
            envelope.message
        );
        Delivery::Deliver
    });
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &list_operators(1..4))?;
    assert!(has_restriction(
        &cluster,
        OBSERVER,
        Restriction::RestartPending
    ));
    Ok(())
}

#[test]
fn release_no_share_after_a_restart_until_a_later_block_commits() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(5_000)?;
    stop_operators(&mut cluster, &all);
    cluster.restart_registry(&all)?;
    cluster.run_for(1_000)?;
    cluster.set_filter(|envelope| {
        assert!(
            !matches!(
                envelope.message,
                Message::Signing(vidalia_checkpoint::Message::Shares(_))
            ),
            "operator {} released a share",
            envelope.from
        );
        match envelope.message {
            Message::Consensus(message)
                if matches!(message.body, vidalia_consensus::Body::Vote { .. }) =>
            {
                Delivery::Drop
            }
            _ => Delivery::Deliver,
        }
    });
    start_operators(&mut cluster, &all)?;
    cluster.run_for(5_000)?;
    cluster.set_filter(|_| Delivery::Deliver);
    run_until_signing(&mut cluster, &all)
}

#[test]
fn keep_abstaining_if_a_document_is_applied_again_after_another_lost_disk() -> Result<(), Violation>
{
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    halt_by_wiping(&mut cluster, &all, 2)?;
    // Operator 1 applies the document twice, and operator 0 only after it has voted beyond it.
    let (file, endorsements) = cluster.restart_registry(&list_operators(1..4))?;
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)?;
    halt_by_wiping(&mut cluster, &all, 2)?;
    for operator in list_operators(0..2) {
        cluster
            .open_stopped_operator(operator)?
            .apply_document(&file, &endorsements)?;
        assert!(
            cluster
                .open_stopped_operator(operator)?
                .build_report(cluster.get_unix_ms())?
                .is_vote_log_incomplete
        );
    }
    start_operators(&mut cluster, &all)?;
    cluster.run_for(10_000)?;
    for operator in list_operators(0..2) {
        assert!(has_restriction(
            &cluster,
            operator,
            Restriction::VoteLogUnconfirmed
        ));
    }
    Ok(())
}

/// Stops all four operators, and restores the first three, which then hold the same blocks.
fn halt_by_restoring(cluster: &mut Cluster, backups: Vec<Disks>) -> Result<(), Violation> {
    cluster.stop_operator(OperatorId(3));
    stop_operators(cluster, &list_operators(0..3));
    halt_after_restore(cluster, &list_operators(0..3), backups)
}

/// Restores the stopped `operators`, runs them until they hold the same blocks, and stops them.
fn halt_after_restore(
    cluster: &mut Cluster,
    operators: &OperatorSet,
    backups: Vec<Disks>,
) -> Result<(), Violation> {
    for (operator, backup) in operators.iter().zip(backups) {
        cluster.restore_data(*operator, backup);
    }
    start_operators(cluster, operators)?;
    cluster.run_until_halted(operators)?;
    stop_operators(cluster, operators);
    Ok(())
}

fn discard_lost_blocks(
    cluster: &mut Cluster,
    holder: OperatorId,
    file: &RestartFile,
    endorsements: &[Endorsement],
) -> Result<(), Violation> {
    cluster.stop_operator(holder);
    assert_refusal(
        cluster
            .open_stopped_operator(holder)?
            .apply_document(file, endorsements),
        "the restart abandons",
    );
    cluster.get_disks(holder).wipe_data();
    assert!(
        !cluster
            .open_stopped_operator(holder)?
            .apply_document(file, endorsements)?
    );
    cluster.start_operator(holder)
}

/// Requests a resharing, and runs until the observer has switched.
fn reshare_key(cluster: &mut Cluster) -> Result<(), Violation> {
    let epoch = vidalia_types::Epoch(get_epoch(cluster, OBSERVER));
    let operation = vidalia_governance::GovernanceOperation::RequestReshare { epoch };
    assert!(cluster.submit_governance(OBSERVER, OBSERVER, &operation)?);
    cluster.run_until(80_000, |cluster| get_epoch(cluster, OBSERVER) > epoch.0)
}

fn copy_disks(cluster: &mut Cluster, operators: &OperatorSet) -> Vec<Disks> {
    Vec::from_iter(
        operators
            .iter()
            .map(|id| cluster.get_disks(*id).copy_files()),
    )
}

fn restore_disks(cluster: &mut Cluster, operators: &OperatorSet, backups: Vec<Disks>) {
    stop_operators(cluster, operators);
    for (operator, backup) in operators.iter().zip(backups) {
        cluster.restore_data(*operator, backup);
    }
}

/// Admits a newcomer, and stops all operators except the leader that alone has the final commit.
/// Returns that leader, the other members and the newcomer. No administrator approves again.
fn halt_before_final_commit(
    cluster: &mut Cluster,
    member_count: u16,
) -> Result<(OperatorId, OperatorSet, OperatorId), Violation> {
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &OperatorSet::new());
    let faulty = withhold_final_commit(cluster)?;
    let members = &list_operators(0..member_count) - &[faulty].into();
    stop_operators(cluster, &(&members | &[newcomer].into()));
    cluster.set_filter(|_| Delivery::Deliver);
    stop_approvals(cluster);
    Ok((faulty, members, newcomer))
}

fn stop_approvals(cluster: &mut Cluster) {
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
}

fn get_epoch(cluster: &Cluster, operator: OperatorId) -> u32 {
    let governance = cluster.get_governance(operator).unwrap();
    governance.get_committee().epoch.0
}

fn is_member(cluster: &Cluster, operator: OperatorId, member: OperatorId) -> bool {
    let governance = cluster.get_governance(operator).unwrap();
    governance.get_committee().find_index(member).is_some()
}

/// A leader whose next proposal is already due sends the commit first as its parent.
fn has_final_commit(body: &vidalia_consensus::Body) -> bool {
    match body {
        vidalia_consensus::Body::Certificate(certificate) => certificate.is_final_commit(),
        vidalia_consensus::Body::Proposal(proposal) => proposal.block.parent.is_final_commit(),
        _ => false,
    }
}

/// Runs until a leader has the commit of a final block, drops its messages from then on, and returns it.
fn withhold_final_commit(cluster: &mut Cluster) -> Result<OperatorId, Violation> {
    let leader = Arc::new(OnceLock::new());
    let filtered_sender = leader.clone();
    cluster.set_filter(move |envelope| {
        if let Message::Consensus(message) = envelope.message
            && has_final_commit(&message.body)
        {
            filtered_sender.get_or_init(|| envelope.from);
        }
        match filtered_sender.get() == Some(&envelope.from) {
            true => Delivery::Drop,
            false => Delivery::Deliver,
        }
    });
    cluster.run_until(80_000, |_| leader.get().is_some())?;
    Ok(*leader.get().unwrap())
}
