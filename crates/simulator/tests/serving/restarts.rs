//! Restart documents after lost disks, lost blocks and future periods.

use std::sync::{Arc, OnceLock};

use vidalia_checkpoint::{GroupSignature, Statement};
use vidalia_replica::{
    AcknowledgmentLookup, Endorsement, Message, RestartError, RestartFile, Restriction,
};
use vidalia_simulator::{Delivery, Disks};
use vidalia_storage::{FileSystem, replace_file};
use vidalia_types::{Acknowledgment, Height, Period, ProtocolVersion, Recipient, RestartDocument};

use crate::*;

const FUTURE_MS: u64 = 420_000;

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

fn halt_by_correcting_clocks(
    cluster: &mut Cluster,
    operators: &OperatorSet,
) -> Result<(), Violation> {
    stop_operators(cluster, operators);
    start_operators(cluster, operators)?;
    cluster.run_until_halted(operators)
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
    let restored = list_operators(0..3);
    cluster.stop_operator(OperatorId(3));
    restore_disks(cluster, &restored, backups);
    start_operators(cluster, &restored)?;
    cluster.run_until_halted(&restored)?;
    stop_operators(cluster, &restored);
    Ok(())
}

fn build_signature_message(acknowledgment: &Acknowledgment) -> Message {
    Message::Signing(vidalia_checkpoint::Message::Signatures(vec![
        GroupSignature {
            statement: Statement::Block(acknowledgment.block),
            signature: acknowledgment.signature,
        },
    ]))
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

#[test]
fn declare_loss_and_ignore_the_holder_of_the_lost_blocks_when_it_returns() -> Result<(), Violation>
{
    for protocol_version in [ProtocolVersion::V1, ProtocolVersion::V2] {
        let mut scenario = build_idle_scenario(0, 4);
        scenario.setup.protocol_version = protocol_version;
        let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
        let (restored, holder) = (list_operators(0..3), OperatorId(3));
        let backups = copy_disks(&mut cluster, &restored);
        cluster.run_for(1_000)?;
        let (id, request) = sign_transfer(&cluster, 1, cluster.get_unix_ms() + 59_000);
        assert!(cluster.submit_request(0, &request)?);
        cluster.run_for(if protocol_version == ProtocolVersion::V1 {
            15_000
        } else {
            45_000
        })?;
        let AcknowledgmentLookup::Ready(acknowledgment) = cluster
            .get_frontend(holder)
            .unwrap()
            .get_acknowledgment(&id)
        else {
            panic!("request {id} has no acknowledgment");
        };
        halt_by_restoring(&mut cluster, backups)?;
        let mut undeclared = cluster.draft_restart(&restored)?;
        undeclared.document.excluded_periods.end.0 -= 2;
        assert_refusal(
            endorse_document(&cluster, 0, &undeclared),
            "neither keeps nor declares lost",
        );
        let (file, endorsements) = cluster.restart_registry(&restored)?;
        start_operators(&mut cluster, &restored)?;
        run_until_signing(&mut cluster, &restored)?;
        cluster.submit_request(0, &request)?;

        cluster.mark_byzantine(holder);
        cluster.start_operator(holder)?;
        cluster.run_for(500)?;
        cluster.inject_message(
            holder,
            Recipient::All,
            &build_signature_message(&acknowledgment),
        )?;
        cluster.run_for(8_000)?;
        cluster.run_until_checkpoint(&restored, 5_000)?;
        for operator in &restored {
            assert_eq!(
                cluster
                    .get_frontend(*operator)
                    .unwrap()
                    .get_status()
                    .rebuild_count,
                0
            );
            assert_eq!(get_receipt_version(&cluster, *operator, 1), 0);
        }

        discard_lost_blocks(&mut cluster, holder, &file, &endorsements)?;
        run_until_signing(&mut cluster, &all)?;
        cluster.check_history()?;
    }
    Ok(())
}

#[test]
fn reset_block_time_and_neither_sign_nor_execute_the_future_periods_again() -> Result<(), Violation>
{
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.start_with_future_clocks(&all, FUTURE_MS as i64)?;
    cluster.run_for(6_000)?;
    let expiry_ms = cluster.get_unix_ms() + FUTURE_MS + 55_000;
    let (id, request) = sign_transfer(&cluster, 1, expiry_ms);
    assert!(cluster.submit_request(0, &request)?);
    cluster.run_for(4_000)?;
    halt_by_correcting_clocks(&mut cluster, &all)?;
    // Operator 3 keeps running with the future checkpoints in its memory.
    let quorum = list_operators(0..3);
    stop_operators(&mut cluster, &quorum);
    let excluded = cluster
        .restart_registry(&quorum)?
        .0
        .document
        .excluded_periods;
    start_operators(&mut cluster, &quorum)?;
    run_until_signing(&mut cluster, &all)?;
    submit_transfer(&mut cluster, OperatorId(3), 2)?.unwrap();
    cluster.run_for(1_000)?;
    stop_operators(&mut cluster, &quorum);
    start_operators(&mut cluster, &quorum)?;
    run_until_signing(&mut cluster, &all)?;
    for operator in &all {
        assert_eq!(
            [1, 2].map(|id| get_receipt_version(&cluster, *operator, id)),
            [1, 1]
        );
    }
    let frontend = cluster.get_frontend(OperatorId(3)).unwrap();
    let find_result_height = || frontend.get_ledger().unwrap().find_result_height(&id);
    assert_eq!(
        find_result_height(),
        None,
        "the result window keeps a future block"
    );

    let list_checkpoints = || {
        Vec::from_iter(
            (excluded.start.0..excluded.end.0)
                .map(|period| frontend.get_checkpoint(Period(period)).unwrap()),
        )
    };
    let expected = list_checkpoints();
    assert!(expected.iter().flatten().count() >= 150);
    cluster.run_for(excluded.end.get_end_ms() - cluster.get_unix_ms())?;
    run_until_signing(&mut cluster, &all)?;
    assert!(cluster.get_unix_ms() + 2_000 < expiry_ms);
    cluster.submit_request(0, &request)?;
    cluster.run_for(2_000)?;
    assert_eq!(find_result_height(), None, "the request has executed again");
    assert_eq!(list_checkpoints(), expected);
    Ok(())
}

#[test]
fn halt_holder_of_lost_blocks_that_passes_the_restart_by_a_snapshot() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, restored, holder) = (
        Cluster::open(&scenario)?,
        list_operators(0..3),
        OperatorId(3),
    );
    let backups = copy_disks(&mut cluster, &restored);
    cluster.run_for(5_000)?;
    halt_by_restoring(&mut cluster, backups)?;
    cluster.restart_registry(&restored)?;
    start_operators(&mut cluster, &restored)?;
    cluster.run_for(60_000)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::CatchUp(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.mark_byzantine(holder);
    cluster.start_operator(holder)?;
    cluster.run_until(30_000, |cluster| {
        has_restriction(cluster, holder, Restriction::ConflictingChain)
    })?;
    assert_eq!(
        cluster
            .get_frontend(holder)
            .unwrap()
            .get_status()
            .rebuild_count,
        1
    );
    Ok(())
}

#[test]
fn backfill_missed_checkpoints_below_the_future_ones_after_a_reset() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.start_with_future_clocks(&all, 86_400_000)?;
    cluster.run_for(5_000)?;
    halt_by_correcting_clocks(&mut cluster, &all)?;
    stop_operators(&mut cluster, &all);
    cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) if envelope.to == OBSERVER => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    let period = Period::from_timestamp(cluster.get_unix_ms()).get_next();
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    cluster.run_until(60_000, |_| {
        frontend.get_checkpoint(period).unwrap().is_some()
    })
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

#[test]
fn keep_group_key_if_lost_blocks_have_retired_ready_newcomers() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 30_000;
    })?;
    let members = list_operators(0..4);
    let newcomers = OperatorSet::from_iter((0..3).map(|_| cluster.create_newcomer()));
    // The switch waits for operator 6, which withholds its report.
    cluster.set_filter(|envelope| match envelope.message {
        Message::Forward(_) if envelope.from == OperatorId(6) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.propose_membership(&newcomers, &OperatorSet::new());
    cluster.run_until(80_000, |cluster| {
        let governance = cluster.get_governance(OBSERVER).unwrap();
        (governance.get_running_ceremony()).is_some_and(|ceremony| ceremony.reports.len() == 6)
    })?;
    cluster.run_for(500)?;
    let backups = copy_disks(&mut cluster, &members);
    cluster.propose_membership(&OperatorSet::new(), &newcomers);
    cluster.run_until(10_000, |cluster| {
        (newcomers.iter()).all(|id| cluster.get_governance(*id).unwrap().is_retired(*id))
    })?;
    cluster.run_for(200)?;
    stop_operators(&mut cluster, &newcomers);
    restore_disks(&mut cluster, &members, backups);
    // The administrators do not repeat the lost removal.
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    start_operators(&mut cluster, &members)?;
    cluster.run_until_halted(&members)?;
    stop_operators(&mut cluster, &members);
    cluster.restart_registry(&members)?;
    start_operators(&mut cluster, &members)?;
    cluster.run_for(35_000)?;
    let governance = cluster.get_governance(OBSERVER).unwrap();
    assert_eq!(
        governance.get_committee().members.len(),
        members.len(),
        "a committee with 4 shares and a quorum of 5 has taken over"
    );
    run_until_signing(&mut cluster, &members)
}

#[test]
fn sign_no_earlier_period_when_block_time_jumps_into_an_exclusion() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let (future_ms, mut first_period) = (cluster.get_unix_ms() + 86_400_000, Period(u64::MAX));
    for _ in 0..2 {
        cluster.start_with_future_clocks(&all, (future_ms - cluster.get_unix_ms()) as i64)?;
        cluster.run_for(6_000)?;
        halt_by_correcting_clocks(&mut cluster, &all)?;
        stop_operators(&mut cluster, &all);
        let (file, _) = cluster.restart_registry(&all)?;
        first_period = first_period.min(file.document.excluded_periods.start);
        start_operators(&mut cluster, &all)?;
        run_until_signing(&mut cluster, &all)?;
    }
    let log = cluster.get_frontend(OBSERVER).unwrap().get_log();
    let periods = Period::from_timestamp(cluster.get_unix_ms())..first_period;
    assert_eq!(
        log.list_signed_periods(periods, 1).unwrap(),
        [],
        "a future period is signed and not excluded"
    );
    Ok(())
}

#[test]
fn keep_state_despite_signature_of_lost_block_below_the_base() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    // The checker cannot follow two chains of unsigned blocks from one backup.
    all.iter().for_each(|id| cluster.mark_byzantine(*id));
    let now_ms = cluster.get_unix_ms();
    cluster.run_for(Period::from_timestamp(now_ms).get_end_ms() + 400 - now_ms)?;
    let earlier_backups = copy_disks(&mut cluster, &all);
    cluster.run_for(1_200)?;
    let later_backups = copy_disks(&mut cluster, &all);
    let height = cluster.get_frontend(OBSERVER).unwrap().get_status().height;

    restore_disks(&mut cluster, &all, earlier_backups);
    start_operators(&mut cluster, &all)?;
    cluster.run_for(6_000)?;
    cluster.deliver_input(0, vidalia_replica::Input::RequestBlockSignature(height))?;
    cluster.run_for(1_000)?;
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    let lost_digest = frontend.get_block_digest(height).unwrap().unwrap();
    let message = Message::Signing(vidalia_checkpoint::Message::Signatures(vec![
        GroupSignature {
            statement: Statement::Block(lost_digest),
            signature: frontend.get_block_signature(height).unwrap(),
        },
    ]));

    restore_disks(&mut cluster, &all, later_backups);
    start_operators(&mut cluster, &all)?;
    cluster.run_until_halted(&all)?;
    stop_operators(&mut cluster, &all);
    assert!(cluster.restart_registry(&all)?.0.document.base_height >= height);
    // The second start loads a state that already has the exclusion.
    for _ in 0..2 {
        start_operators(&mut cluster, &all)?;
        run_until_signing(&mut cluster, &all)?;
        let frontend = cluster.get_frontend(OBSERVER).unwrap();
        assert_ne!(
            frontend.get_block_digest(height).unwrap().unwrap(),
            lost_digest
        );
        cluster.inject_message(OperatorId(3), Recipient::All, &message)?;
        cluster.run_for(3_000)?;
        assert_eq!(frontend.get_status().rebuild_count, 0);
        stop_operators(&mut cluster, &all);
    }
    Ok(())
}

#[test]
fn forget_future_checkpoints_after_passing_a_reset_by_a_snapshot() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.start_with_future_clocks(&all, 86_400_000)?;
    cluster.run_for(5_000)?;
    halt_by_correcting_clocks(&mut cluster, &all)?;
    let (quorum, absent) = (list_operators(0..3), OperatorId(3));
    cluster.set_filter(move |envelope| match envelope.to == absent {
        true => Delivery::Drop,
        false => Delivery::Deliver,
    });
    stop_operators(&mut cluster, &quorum);
    cluster.restart_registry(&quorum)?;
    start_operators(&mut cluster, &quorum)?;
    run_until_signing(&mut cluster, &quorum)?;
    cluster.run_for(40_000)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::CatchUp(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    let frontend = cluster.get_frontend(absent).unwrap();
    cluster.run_until(30_000, |_| frontend.get_status().rebuild_count == 1)?;
    cluster.set_filter(|_| Delivery::Deliver);
    run_until_signing(&mut cluster, &all)
}

#[test]
fn ignore_superseded_document_that_a_withheld_endorsement_completes() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    halt_by_wiping(&mut cluster, &all, 2)?;
    let (absent, faulty) = (OperatorId(2), OperatorId(3));
    let endorsers = &all - &[absent].into();
    let superseded = cluster.draft_restart(&endorsers)?;
    let endorsements = [0, 1, 3].map(|id| endorse_document(&cluster, id, &superseded).unwrap());
    let faulty_disks = cluster.get_disks(faulty).copy_files();
    cluster.restart_registry(&endorsers)?;
    *cluster.get_disks(faulty) = faulty_disks;
    cluster
        .open_stopped_operator(faulty)?
        .apply_document(&superseded, &endorsements)?;
    cluster.mark_byzantine(faulty);
    start_operators(&mut cluster, &[absent, faulty].into())?;
    cluster.run_for(3_000)?;
    start_operators(&mut cluster, &list_operators(0..2))?;
    run_until_signing(&mut cluster, &list_operators(0..3))
}

/// Operator 3 reveals its endorsement of the first document once operators 1 and 2 have endorsed a
/// second one, and operator 0 applies the first. Returns both with their endorsements.
fn apply_superseded_document(
    cluster: &mut Cluster,
) -> Result<[(RestartFile, [Endorsement; 3]); 2], Violation> {
    let all = list_operators(0..4);
    halt_by_wiping(cluster, &all, 2)?;
    let documents = [[0, 1, 3], [1, 2, 3]].map(|endorsers| {
        let file = cluster.draft_restart(&all).unwrap();
        let endorsements = endorsers.map(|id| endorse_document(cluster, id, &file).unwrap());
        (file, endorsements)
    });
    let (file, endorsements) = &documents[0];
    (cluster.open_stopped_operator(OBSERVER)?).apply_document(file, endorsements)?;
    Ok(documents)
}

#[test]
fn resume_without_the_member_that_divided_the_others_between_documents() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, honest) = (Cluster::open(&scenario)?, list_operators(0..3));
    let [(first, endorsements), (second, _)] = apply_superseded_document(&mut cluster)?;
    assert_refusal(endorse_document(&cluster, 0, &second), "neither keeps");
    start_operators(&mut cluster, &honest)?;
    cluster.run_for(10_000)?;
    stop_operators(&mut cluster, &honest);
    let third = cluster.draft_restart(&honest)?;
    assert_refusal(endorse_document(&cluster, 1, &third), "does not lead");

    for operator in list_operators(1..3) {
        (cluster.open_stopped_operator(operator)?).apply_document(&first, &endorsements)?;
    }
    start_operators(&mut cluster, &honest)?;
    cluster.run_until_halted(&honest)?;
    // Operator 3 can still complete the second document.
    for id in list_operators(1..3) {
        assert!(has_restriction(&cluster, id, Restriction::RestartPending));
    }
    stop_operators(&mut cluster, &honest);
    cluster.restart_registry(&honest)?;
    assert_refusal(
        (cluster.open_stopped_operator(OBSERVER)?).apply_document(&first, &endorsements),
        "reached restart 3",
    );
    start_operators(&mut cluster, &honest)?;
    run_until_signing(&mut cluster, &honest)
}

#[test]
fn replace_applied_document_with_its_complete_successor() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let [_, (second, endorsements)] = apply_superseded_document(&mut cluster)?;
    for operator in list_operators(1..3) {
        (cluster.open_stopped_operator(operator)?).apply_document(&second, &endorsements)?;
    }
    // The checker allows one block at each height, and this operator has the first restart block.
    cluster.mark_byzantine(OBSERVER);
    start_operators(&mut cluster, &list_operators(0..3))?;
    cluster.run_for(5_000)?;
    discard_lost_blocks(&mut cluster, OBSERVER, &second, &endorsements)?;
    run_until_signing(&mut cluster, &list_operators(0..3))
}

#[test]
fn backfill_no_checkpoint_of_lost_blocks() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let (restored, holder) = (list_operators(0..3), OperatorId(3));
    let backups = copy_disks(&mut cluster, &restored);
    cluster.run_for(8_000)?;
    halt_by_restoring(&mut cluster, backups)?;
    let (file, _) = cluster.restart_registry(&restored)?;
    cluster.mark_byzantine(holder);
    start_operators(&mut cluster, &list_operators(0..4))?;
    run_until_signing(&mut cluster, &restored)?;
    cluster.run_for(15_000)?;
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    let periods = (frontend.get_log()).list_signed_periods(file.document.excluded_periods, 10);
    assert_eq!(periods.unwrap(), []);
    assert!(frontend.get_status().is_history_complete);
    Ok(())
}

#[test]
fn declare_loss_and_reset_block_time_in_one_document() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let restored = list_operators(0..3);
    cluster.start_with_future_clocks(&all, FUTURE_MS as i64)?;
    cluster.run_for(6_000)?;
    let backups = copy_disks(&mut cluster, &restored);
    cluster.run_for(6_000)?;
    halt_by_restoring(&mut cluster, backups)?;
    let (file, endorsements) = cluster.restart_registry(&restored)?;
    assert!(file.document.lost_height > file.document.base_height);
    assert!(file.document.timestamp_ms < cluster.get_unix_ms() + FUTURE_MS / 2);
    start_operators(&mut cluster, &all)?;
    discard_lost_blocks(&mut cluster, OperatorId(3), &file, &endorsements)?;
    run_until_signing(&mut cluster, &all)?;
    cluster.run_for(file.document.excluded_periods.end.get_end_ms() - cluster.get_unix_ms())?;
    run_until_signing(&mut cluster, &all)?;
    cluster.check_history()
}

#[test]
fn recover_operator_that_followed_the_commit_of_an_abandoned_final_block() -> Result<(), Violation>
{
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &OperatorSet::new());
    let faulty = withhold_final_commit(&mut cluster)?;
    let members = &list_operators(0..4) - &[faulty].into();
    let honest = &members | &[newcomer].into();
    stop_operators(&mut cluster, &honest);
    let follower = *members.first().unwrap();
    // The checker allows one block at each height, and these operators execute the final block.
    [faulty, follower]
        .into_iter()
        .for_each(|id| cluster.mark_byzantine(id));
    cluster.set_filter(|_| Delivery::Deliver);
    let file = cluster.draft_restart(&members)?;
    let endorsements = Vec::from_iter(
        members
            .iter()
            .map(|id| endorse_document(&cluster, id.0, &file).unwrap()),
    );
    let apply_document = |cluster: &Cluster, id| {
        (cluster.open_stopped_operator(id)?).apply_document(&file, &endorsements)
    };
    cluster.start_operator(follower)?;
    cluster.run_for(5_000)?;
    cluster.stop_operator(follower);
    cluster.get_disks(follower).wipe_data();
    assert_refusal(apply_document(&cluster, follower), "base block in epoch 2");

    let name = "committee.public";
    let source = cluster
        .get_disks(*members.last().unwrap())
        .secrets
        .open_file(name);
    let bytes = source.unwrap().unwrap().read_all().unwrap();
    let secrets = &cluster.get_disks(follower).secrets;
    replace_file(secrets, name, |file| file.append(&bytes)).unwrap();
    for operator in &honest {
        apply_document(&cluster, *operator)?;
    }
    start_operators(&mut cluster, &honest)?;
    run_until_signing(&mut cluster, &honest)
}

/// Runs until a leader has committed a final block, drops its messages from then on, and returns it.
fn withhold_final_commit(cluster: &mut Cluster) -> Result<OperatorId, Violation> {
    let leader = Arc::new(OnceLock::new());
    let filtered_sender = leader.clone();
    cluster.set_filter(move |envelope| {
        if let Message::Consensus(message) = envelope.message
            && let vidalia_consensus::Body::Certificate(certificate) = &message.body
            && certificate.data.block_hash == certificate.data.parent_hash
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

#[test]
fn count_no_holder_of_lost_blocks_as_having_committed_a_restart() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let (restored, faulty, holder) = (list_operators(0..3), OperatorId(2), OperatorId(3));
    let backups = copy_disks(&mut cluster, &restored);
    cluster.run_for(3_000)?;
    halt_by_restoring(&mut cluster, backups)?;
    let file = cluster.draft_restart(&restored)?;
    let endorsements = [0, 1, 2].map(|id| endorse_document(&cluster, id, &file).unwrap());
    (cluster.open_stopped_operator(faulty)?).apply_document(&file, &endorsements)?;
    cluster.mark_byzantine(faulty);
    // The holder enters the view of the withheld endorsements, and its blocks arrive late.
    cluster.set_filter(move |envelope| match envelope.message {
        Message::CatchUp(_) if envelope.from == holder => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    start_operators(&mut cluster, &[faulty, holder].into())?;
    cluster.run_for(2_000)?;
    start_operators(&mut cluster, &list_operators(0..2))?;
    cluster.run_for(3_000)?;
    let log = cluster.get_frontend(OBSERVER).unwrap().get_log();
    assert_eq!(log.get_last_height(), file.document.base_height);

    let honest = &list_operators(0..4) - &[faulty].into();
    cluster.stop_operator(faulty);
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until_halted(&honest)?;
    stop_operators(&mut cluster, &honest);
    assert_eq!(
        cluster.restart_registry(&honest)?.0.document.lost_height,
        Height(0)
    );
    start_operators(&mut cluster, &honest)?;
    run_until_signing(&mut cluster, &honest)
}
