//! Restart documents that declare signed blocks lost.

use vidalia_verify::{GroupKey, verify_acknowledgment};

use super::*;

fn build_signature_message(acknowledgment: &Acknowledgment) -> Message {
    Message::Signing(vidalia_checkpoint::Message::Signatures(vec![
        GroupSignature {
            statement: Statement::Block(acknowledgment.block),
            signature: acknowledgment.signature,
        },
    ]))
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
        cluster.upgrade_operators()?;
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

/// Returns how often the holder has replaced its state before it halts.
fn halt_holder_by_a_snapshot(absence_ms: u64, are_records_kept: bool) -> Result<u64, Violation> {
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
    cluster.run_for(absence_ms)?;
    cluster.set_filter(move |envelope| match envelope.message {
        Message::CatchUp(_) => Delivery::Drop,
        _ if are_records_kept => Delivery::Deliver,
        _ => ancestry::deny_record_proofs(envelope),
    });
    cluster.mark_byzantine(holder);
    cluster.start_operator(holder)?;
    cluster.run_until(30_000, |cluster| {
        has_restriction(cluster, holder, Restriction::ConflictingChain)
    })?;
    Ok(cluster
        .get_frontend(holder)
        .unwrap()
        .get_status()
        .rebuild_count)
}

#[test]
fn halt_holder_of_lost_blocks_before_a_snapshot_replaces_its_state() -> Result<(), Violation> {
    assert_eq!(halt_holder_by_a_snapshot(60_000, false)?, 0);
    assert_eq!(halt_holder_by_a_snapshot(120_000, true)?, 0);
    Ok(())
}

#[test]
fn halt_holder_of_lost_blocks_that_passes_the_restart_by_a_snapshot() -> Result<(), Violation> {
    assert_eq!(halt_holder_by_a_snapshot(120_000, false)?, 1);
    Ok(())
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

    restore_disks_and_witnesses(&mut cluster, &all, earlier_backups);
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

    restore_disks_and_witnesses(&mut cluster, &all, later_backups);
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

#[test]
fn resume_signer_of_lost_blocks_from_an_empty_disk_after_a_switch() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let (restored, absent) = (list_operators(0..3), OperatorId(3));
    let backups = copy_disks(&mut cluster, &restored);
    cluster.run_for(120_000)?;
    halt_by_restoring(&mut cluster, backups)?;
    let lost_height = cluster.restart_registry(&restored)?.0.document.lost_height;
    start_operators(&mut cluster, &restored)?;
    cluster.run_for(62_000)?;
    reshare_key(&mut cluster)?;
    cluster.restore_data(absent, Disks::default());
    // The second start reads the rewritten `signed-block.public`.
    for _ in 0..2 {
        cluster.start_operator(absent)?;
        run_until_signing(&mut cluster, &[absent].into())?;
        let status = cluster.get_frontend(absent).unwrap().get_status();
        assert!(
            status.signed_height.max(status.height) < lost_height,
            "{status:?}"
        );
        cluster.stop_operator(absent);
    }
    Ok(())
}

#[test]
fn verify_acknowledgment_of_a_transfer_that_is_declared_lost() {
    let mut scenario = build_idle_scenario(0, 4);
    scenario.setup.has_real_signatures = true;
    let (mut cluster, restored) = (Cluster::open(&scenario).unwrap(), list_operators(0..3));
    let backups = copy_disks(&mut cluster, &restored);
    let id = submit_transfer(&mut cluster, OBSERVER, 1).unwrap().unwrap();
    cluster.run_for(5_000).unwrap();
    let lookup = cluster
        .get_frontend(OBSERVER)
        .unwrap()
        .get_acknowledgment(&id);
    let AcknowledgmentLookup::Ready(acknowledgment) = lookup else {
        panic!("request {id} has no acknowledgment");
    };
    halt_by_restoring(&mut cluster, backups).unwrap();
    cluster.restart_registry(&restored).unwrap();
    start_operators(&mut cluster, &restored).unwrap();
    run_until_signing(&mut cluster, &restored).unwrap();
    let group_key = cluster.get_governance(OBSERVER).unwrap().get_group_key();
    let group_key = GroupKey::parse(&group_key.unwrap()).unwrap();
    verify_acknowledgment(&group_key, &acknowledgment, &id).unwrap();
    assert_eq!(get_receipt_version(&cluster, OBSERVER, 1), 0);
}

#[test]
fn backfill_no_checkpoint_of_lost_blocks_below_the_base() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    // The checker cannot follow two chains of unsigned blocks from one backup.
    all.iter().for_each(|id| cluster.mark_byzantine(*id));
    let snapshots = copy_disks(&mut cluster, &all);
    let period = Period::from_timestamp(cluster.get_unix_ms()).get_next();
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(6_000)?;
    let backups = copy_disks(&mut cluster, &list_operators(0..3));
    stop_operators(&mut cluster, &all);
    for (operator, snapshot) in all.iter().zip(snapshots) {
        *cluster.get_disks(*operator) = snapshot;
    }
    cluster.set_filter(|_| Delivery::Deliver);
    start_operators(&mut cluster, &all)?;
    cluster.run_for(15_000)?;
    let find_checkpoint = |cluster: &Cluster| {
        let log = cluster.get_frontend(OBSERVER).unwrap().get_log();
        log.read_checkpoint(period).unwrap()
    };
    let lost_checkpoint = find_checkpoint(&cluster).unwrap();

    // The restored operators lack the shares to sign the period again.
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    halt_by_restoring(&mut cluster, backups)?;
    let (file, _) = cluster.restart_registry(&list_operators(0..3))?;
    assert!(period < file.document.excluded_periods.start);
    cluster.set_filter(|_| Delivery::Deliver);
    start_operators(&mut cluster, &all)?;
    cluster.run_for(30_000)?;
    assert_ne!(find_checkpoint(&cluster), Some(lost_checkpoint));
    Ok(())
}

#[test]
fn install_no_snapshot_of_lost_blocks_after_endorsing_a_later_document() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let (restored, holder) = (list_operators(0..3), OperatorId(3));
    let backups = copy_disks(&mut cluster, &restored);
    cluster.run_for(15_000)?;
    halt_by_restoring(&mut cluster, backups)?;
    let file = cluster.draft_restart(&restored)?;
    let endorsements = [0, 1, 2].map(|id| endorse_document(&cluster, id, &file).unwrap());
    endorse_document(&cluster, OBSERVER.0, &cluster.draft_restart(&restored)?)?;
    cluster.get_disks(OBSERVER).wipe_data();
    (cluster.open_stopped_operator(OBSERVER)?).apply_document(&file, &endorsements)?;
    start_operators(&mut cluster, &[OBSERVER, holder].into())?;
    cluster.run_for(15_000)?;
    let status = cluster.get_frontend(OBSERVER).unwrap().get_status();
    assert_eq!(status.state_root, None);
    assert!(has_restriction(&cluster, OBSERVER, Restriction::Syncing));
    Ok(())
}

#[test]
fn declare_loss_if_the_signed_block_files_were_deleted() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.run_for(3_000)?;
    let backups = copy_disks(&mut cluster, &all);
    cluster.run_for(5_000)?;
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    let lost_period = frontend.get_latest_checkpoint().unwrap().period;
    stop_operators(&mut cluster, &all);
    for operator in &all {
        let secrets = &cluster.get_disks(*operator).secrets;
        secrets.remove_file("signed-block.public").unwrap();
    }
    halt_after_restore(&mut cluster, &all, backups)?;
    let mut undeclared = cluster.draft_restart(&all)?;
    assert!(undeclared.document.excluded_periods.contains(&lost_period));
    (
        undeclared.document.lost_height,
        undeclared.document.excluded_periods,
    ) = Default::default();
    assert_refusal(
        endorse_document(&cluster, 0, &undeclared),
        "neither keeps nor declares lost",
    );
    cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)
}

/// Declares a fork from below the base lost, while one operator is absent.
fn resume_after_lost_fork(should_apply_document: bool) -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let (quorum, absent) = (list_operators(0..3), OperatorId(3));
    // The checker cannot follow two chains of unsigned blocks from one backup.
    all.iter().for_each(|id| cluster.mark_byzantine(*id));
    let now_ms = cluster.get_unix_ms();
    cluster.run_for(Period::from_timestamp(now_ms).get_end_ms() + 400 - now_ms)?;
    let earlier_backups = copy_disks(&mut cluster, &quorum);
    cluster.run_for(1_200)?;
    let later_backups = copy_disks(&mut cluster, &quorum);
    cluster.stop_operator(absent);
    restore_disks_and_witnesses(&mut cluster, &quorum, earlier_backups);
    cluster.run_for(6_000)?;
    start_operators(&mut cluster, &quorum)?;
    cluster.run_for(12_000)?;
    stop_operators(&mut cluster, &quorum);
    halt_after_restore(&mut cluster, &quorum, later_backups)?;
    let (file, endorsements) = cluster.restart_registry(&quorum)?;
    if should_apply_document {
        (cluster.open_stopped_operator(absent)?).apply_document(&file, &endorsements)?;
    }
    cluster.start_operator(absent)?;
    cluster.run_for(1_000)?;
    start_operators(&mut cluster, &quorum)?;
    run_until_signing(&mut cluster, &all)
}

#[test]
fn resume_absent_operator_after_a_lost_fork_with_or_without_the_document() -> Result<(), Violation>
{
    resume_after_lost_fork(true)?;
    resume_after_lost_fork(false)
}

#[test]
fn install_no_lost_snapshot_on_an_empty_disk_after_a_switch() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let (restored, wiped, holder) = (list_operators(0..3), OperatorId(2), OperatorId(3));
    let backups = copy_disks(&mut cluster, &restored);
    cluster.run_for(20_000)?;
    halt_by_restoring(&mut cluster, backups)?;
    cluster.restart_registry(&restored)?;
    start_operators(&mut cluster, &restored)?;
    cluster.run_for(62_000)?;
    reshare_key(&mut cluster)?;
    cluster.run_for(5_000)?;
    stop_operators(&mut cluster, &restored);
    cluster.get_disks(wiped).wipe_data();
    cluster.mark_byzantine(holder);
    start_operators(&mut cluster, &[wiped, holder].into())?;
    cluster.run_for(15_000)?;
    assert!(has_restriction(&cluster, wiped, Restriction::Syncing));
    start_operators(&mut cluster, &list_operators(0..2))?;
    cluster.run_until_halted(&restored)
}

/// Lets `operators` fork their unsigned blocks, as snapshots of their memory would.
fn restore_disks_and_witnesses(
    cluster: &mut Cluster,
    operators: &OperatorSet,
    backups: Vec<Disks>,
) {
    for (operator, backup) in operators.iter().zip(&backups) {
        cluster.get_disks(*operator).witness = backup.witness.clone();
    }
    restore_disks(cluster, operators, backups);
}
