//! Restart documents that a later document supersedes.

use super::*;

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

/// Seven operators, of which 5 and 6 are faulty, endorse two documents; operator 4 is absent. Returns
/// whether `follower` commits the first one after operator 0 and the faulty ones have applied it.
/// The operators `other_ids` run too.
fn has_followed_superseded_document(
    follower: OperatorId,
    other_ids: &[u16],
) -> Result<bool, Violation> {
    let scenario = build_idle_scenario(0, 7);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..7));
    halt_by_wiping(&mut cluster, &all, 3)?;
    let [(first, endorsements), _] = [[0, 1, 2, 5, 6], [1, 2, 3, 5, 6]].map(|endorsers| {
        let file = cluster.draft_restart(&all).unwrap();
        let endorsements = endorsers.map(|id| endorse_document(&cluster, id, &file).unwrap());
        (file, endorsements)
    });
    let appliers = OperatorSet::from([0, 5, 6].map(OperatorId));
    for operator in &appliers {
        (cluster.open_stopped_operator(*operator)?).apply_document(&first, &endorsements)?;
    }
    start_operators(&mut cluster, &(&appliers | &[follower].into()))?;
    (other_ids.iter()).try_for_each(|id| cluster.start_operator(OperatorId(*id)))?;
    cluster.run_for(5_000)?;
    let log = cluster.get_frontend(follower).unwrap().get_log();
    let entry = log
        .read_block(first.document.base_height.get_next())
        .unwrap();
    Ok(entry.is_some_and(|(block, _)| block == first.document.build_block()))
}

#[test]
fn follow_no_document_after_endorsing_its_successor() -> Result<(), Violation> {
    assert!(!has_followed_superseded_document(OperatorId(1), &[])?);
    Ok(())
}

#[test]
fn follow_no_superseded_document_after_an_absence() -> Result<(), Violation> {
    assert!(!has_followed_superseded_document(OperatorId(4), &[])?);
    // These endorsers of the second document enter the view of the first.
    assert!(!has_followed_superseded_document(
        OperatorId(4),
        &[1, 2, 3]
    )?);
    Ok(())
}

#[test]
fn follow_document_together_while_the_faulty_endorsers_are_silent() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 7);
    let mut cluster = Cluster::open(&scenario)?;
    halt_by_wiping(&mut cluster, &list_operators(0..7), 3)?;
    cluster.restart_registry(&list_operators(0..5))?;
    let honest = &list_operators(0..3) | &list_operators(5..7);
    start_operators(&mut cluster, &honest)?;
    run_until_signing(&mut cluster, &honest)
}

#[test]
fn sign_periods_that_only_a_superseded_document_excludes() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    halt_by_wiping(&mut cluster, &all, 2)?;
    let mut first = cluster.draft_restart(&all)?;
    first.document.lost_height = vidalia_replica::UNKNOWN_HEIGHT;
    first.document.excluded_periods = Period::from_timestamp(first.document.timestamp_ms)
        ..Period::from_timestamp(cluster.get_unix_ms() + 58_000);
    let first_endorsements = [0, 1, 3].map(|id| endorse_document(&cluster, id, &first).unwrap());
    let second = cluster.draft_restart(&all)?;
    let endorsements = [1, 2, 3].map(|id| endorse_document(&cluster, id, &second).unwrap());
    (cluster.open_stopped_operator(OBSERVER)?).apply_document(&first, &first_endorsements)?;
    for operator in list_operators(1..4) {
        (cluster.open_stopped_operator(operator)?).apply_document(&second, &endorsements)?;
    }
    // The checker allows one block at each height, and this operator has the first restart block.
    cluster.mark_byzantine(OBSERVER);
    start_operators(&mut cluster, &all)?;
    cluster.run_for(5_000)?;
    discard_lost_blocks(&mut cluster, OBSERVER, &second, &endorsements)?;
    cluster.run_for(30_000)?;
    let periods = [OBSERVER, OperatorId(1)].map(|id| {
        let proof = cluster
            .get_frontend(id)
            .unwrap()
            .prove_receipt(ReceiptId(1), None);
        proof.unwrap().checkpoint.period
    });
    assert!(periods[0].get_next() >= periods[1], "{periods:?}");
    Ok(())
}
