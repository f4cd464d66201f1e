use super::*;
use crate::epochs::{MAX_GENESIS_DEADLINE_MS, MAX_MEMBER_DEADLINE_MS, MAX_REGISTRATION_WAIT_MS};

fn get_attempt(chain: &TestChain) -> Option<u32> {
    chain
        .governance
        .get_running_ceremony()
        .map(|ceremony| ceremony.id.attempt)
}

fn request_reshare(chain: &mut TestChain, operator: u16) -> Result<(), GovernanceError> {
    let epoch = get_epoch(chain);
    chain.apply_operation(
        OperatorId(operator),
        &GovernanceOperation::RequestReshare { epoch },
    )
}

/// Asserts that the switch is ready exactly `deadline_ms` after the last block.
fn assert_switch_deadline(chain: &mut TestChain, deadline_ms: u64) {
    let summary = chain.governance.build_ceremony_summary().unwrap();
    assert_eq!(
        summary.switch_due_ms,
        Some(chain.block.timestamp_ms - 1 + deadline_ms)
    );
    finish_block_after(chain, deadline_ms - 2);
    assert!(!chain.governance.is_switch_ready());
    chain.advance_block(1);
    assert!(chain.governance.is_switch_ready());
}

#[test]
fn finish_key_generation_soon_with_f_operators_absent() {
    let mut chain = TestChain::new(&derive_genesis(7));
    run_ceremony_without(&mut chain, &[5, 6]);
    assert_eq!(chain.governance.get_group_key(), None);
    assert_switch_deadline(&mut chain, MAX_GENESIS_DEADLINE_MS);
    switch_epoch(&mut chain);
    assert!(chain.governance.get_group_key().is_some());
    assert_eq!(get_epoch(&chain), Epoch(1));
}

#[test]
fn wait_for_deadline_before_switch_without_all_reports() {
    for (version, unready, deadline_ms) in [
        (ProtocolVersion::NEWEST, &[2][..], MAX_MEMBER_DEADLINE_MS),
        (ProtocolVersion::NEWEST, &[2, 7], DEADLINE_MS),
        (ProtocolVersion::V1, &[2], DEADLINE_MS),
    ] {
        let mut chain = create_versioned_chain(7, version);
        chain.approve_change(build_replacement(&[7], &[0])).unwrap();
        chain.advance_block(1);
        run_ceremony_without(&mut chain, unready);
        assert_switch_deadline(&mut chain, deadline_ms);
    }
}

#[test]
fn reshare_for_second_lost_share_at_the_announced_time() {
    for (version, delay_ms) in [
        (ProtocolVersion::NEWEST, 180_000),
        (ProtocolVersion::V1, 3 * DEADLINE_MS),
    ] {
        let mut chain = create_versioned_chain(4, version);
        request_reshare(&mut chain, 2).unwrap();
        chain.advance_block(1);
        chain.complete_fake_ceremony();
        request_reshare(&mut chain, 2).unwrap();
        let due_ms = chain.governance.state.epoch_started_ms + delay_ms;
        assert_eq!(
            chain.governance.build_summary().recovery_due_ms,
            Some(due_ms)
        );
        chain.block.timestamp_ms = due_ms - 1;
        for expected in [None, Some(0)] {
            chain.advance_block(1);
            assert_eq!(get_attempt(&chain), expected);
        }
    }
}

#[test]
fn freeze_next_committee_once_switch_is_ready() {
    let mut chain = create_keyed_chain(4);
    chain.approve_change(build_replacement(&[4], &[0])).unwrap();
    chain.advance_block(1_000);
    run_ceremony_without(&mut chain, &[]);
    chain.approve_change(build_replacement(&[5], &[1])).unwrap();
    chain.advance_block(1);
    assert!(chain.governance.is_switch_ready());
    switch_epoch(&mut chain);
    assert_eq!(list_members(&chain), [1, 2, 3, 4]);
    finish_block_after(&mut chain, MAX_REGISTRATION_WAIT_MS);
    chain.complete_fake_ceremony();
    assert_eq!(list_members(&chain), [2, 3, 4, 5]);
}

#[test]
fn restart_ceremony_when_quorum_changes_roster() {
    let mut chain = create_keyed_chain(4);
    chain
        .approve_change(build_replacement(&[4, 5], &[0, 1]))
        .unwrap();
    chain.advance_block(1_000);
    run_ceremony_without(&mut chain, &[4, 5]);
    chain
        .approve_change(build_replacement(&[6, 7], &[4, 5]))
        .unwrap();
    chain.advance_block(1);
    assert_eq!(get_attempt(&chain), Some(1));
    assert!(chain.governance.is_retired(OperatorId(4)));
    chain.complete_fake_ceremony();
    assert_eq!(list_members(&chain), [2, 3, 6, 7]);
}

#[test]
fn refresh_on_schedule() {
    let mut chain = TestChain::new(&derive_genesis(4));
    chain.complete_fake_ceremony();
    finish_block_after(&mut chain, Parameters::default().refresh_interval_ms - 101);
    assert_eq!(get_attempt(&chain), None);
    chain.advance_block(1);
    assert_eq!(get_attempt(&chain), Some(0));
}

#[test]
fn reuse_key_of_operator_that_registers_none() {
    let mut chain = TestChain::new(&derive_genesis(4));
    chain.complete_fake_ceremony();
    for operator in 0..3 {
        register_key(&mut chain, operator, 1).unwrap();
    }
    chain.approve_change(Change::Refresh).unwrap();
    chain.advance_block(1);
    assert_eq!(get_attempt(&chain), None);
    finish_block_after(&mut chain, MAX_REGISTRATION_WAIT_MS);
    chain.finish_key_registration();
    let keys = &chain
        .governance
        .get_running_ceremony()
        .unwrap()
        .encryption_keys;
    assert_eq!(
        keys[0],
        derive_decryption_key(OperatorId(0), 1).get_encryption_key(OperatorId(0))
    );
    assert_eq!(keys[3], derive_identity(OperatorId(3)).encryption_key);
}

#[test]
fn refuse_copied_and_stale_registrations_and_charge_for_invalid_ones() {
    let mut chain = create_keyed_chain(4);
    let registered = *chain.governance.find_registered_key(OperatorId(0)).unwrap();
    let key = derive_identity(OperatorId(1)).encryption_key;
    let mut register = |epoch, previous| {
        chain.apply_operation(
            OperatorId(0),
            &GovernanceOperation::RegisterKey {
                epoch,
                previous,
                key,
            },
        )
    };
    assert!(matches!(
        register(Epoch(0), registered),
        Err(GovernanceError::WrongEpoch { .. })
    ));
    assert_eq!(
        register(Epoch(1), key),
        Err(GovernanceError::StaleRegistration)
    );
    assert!(matches!(
        register(Epoch(1), registered),
        Err(GovernanceError::Identity(_))
    ));
    assert!(matches!(
        register(Epoch(1), registered),
        Err(GovernanceError::RateLimited { .. })
    ));
    assert_eq!(
        chain.governance.find_registered_key(OperatorId(0)),
        Some(&registered)
    );
}

#[test]
fn reshare_at_once_for_first_lost_share() {
    let mut chain = create_keyed_chain(4);
    request_reshare(&mut chain, 2).unwrap();
    assert_eq!(
        chain.governance.build_summary().operators_without_share,
        [OperatorId(2)]
    );
    chain.advance_block(1);
    chain.complete_fake_ceremony();
    finish_block_after(&mut chain, 100 * DEADLINE_MS);
    assert_eq!((get_epoch(&chain), get_attempt(&chain)), (Epoch(2), None));
}

#[test]
fn bound_reshares_that_faulty_operators_force() {
    assert_forced_reshare_count(ProtocolVersion::V1, 5);
    assert_forced_reshare_count(ProtocolVersion::NEWEST, 8);
}

/// `initial_count` is the number of an operator's delays that are below the refresh interval.
fn assert_forced_reshare_count(version: ProtocolVersion, initial_count: u32) {
    let mut chain = create_versioned_chain(7, version);
    // Operators 0 and 1 take turns, which forces the most ceremonies, for 360 days.
    for _ in 0..360 * 24 {
        let requester = (get_epoch(&chain).0 % 2) as u16;
        request_reshare(&mut chain, requester).ok();
        finish_block_after(&mut chain, DEADLINE_MS);
        if get_attempt(&chain).is_some() {
            chain.complete_fake_ceremony();
        }
    }
    // `initial_count` requests each, then at most one each for every scheduled refresh.
    assert!(
        (12..=2 * initial_count + 3 * 12).contains(&get_epoch(&chain).0),
        "{}",
        get_epoch(&chain)
    );
}

#[test]
fn restart_stalled_ceremony_for_replaced_key_with_doubling_timeout() {
    let mut chain = create_keyed_chain(4);
    chain.approve_change(Change::Refresh).unwrap();
    chain.advance_block(1);
    finish_block_after(&mut chain, 10 * DEADLINE_MS);
    assert_eq!(get_attempt(&chain), Some(0));
    register_key(&mut chain, 0, 2).unwrap();
    chain.advance_block(1_000);
    for attempt in 1..4 {
        let end_ms = chain.block.timestamp_ms + (DEADLINE_MS << attempt) - 2_000;
        chain.finish_key_registration();
        register_key(&mut chain, 0, 2 + attempt as u16).unwrap();
        chain.block.timestamp_ms = end_ms;
        chain.advance_block(1);
        assert_eq!(get_attempt(&chain), Some(attempt));
        chain.advance_block(1_000);
        chain.advance_block(1_000);
        assert_eq!(get_attempt(&chain), Some(attempt + 1));
    }
}

#[test]
fn never_restart_agreed_ceremony_for_replaced_key() {
    let mut chain = create_keyed_chain(4);
    chain.approve_change(Change::Refresh).unwrap();
    chain.advance_block(1);
    run_ceremony_without(&mut chain, &[0]);
    register_key(&mut chain, 0, 2).unwrap();
    finish_block_after(&mut chain, 10 * DEADLINE_MS);
    assert_eq!(get_attempt(&chain), Some(0));
    assert!(chain.governance.is_switch_ready());
}

#[test]
fn alternate_between_roster_change_and_share_recovery_while_neither_has_an_agreement() {
    for version in [ProtocolVersion::V1, ProtocolVersion::NEWEST] {
        let mut chain = create_versioned_chain(4, version);
        (chain.approve_change(build_replacement(&[4, 5], &[0, 1]))).unwrap();
        chain.advance_block(1);
        request_reshare(&mut chain, 2).unwrap();
        let has_newcomers = |chain: &TestChain| {
            let ceremony = chain.governance.get_running_ceremony().unwrap();
            ceremony.committee.find_index(OperatorId(4)).is_some()
        };
        for (timeout_ms, is_for_roster) in [(600_000, true), (1_200_000, false), (2_400_000, true)]
        {
            let is_version_1 = version == ProtocolVersion::V1;
            finish_block_after(&mut chain, timeout_ms - 2);
            assert_eq!(has_newcomers(&chain), is_for_roster || is_version_1);
            chain.advance_block(1);
            assert_eq!(has_newcomers(&chain), !is_for_roster || is_version_1);
        }
    }
}

#[test]
fn interrupt_roster_change_for_one_member_ever_less_often() {
    check_interruptions(ProtocolVersion::V2, 4);
    check_interruptions(ProtocolVersion::V3, 3);
}

/// After the agreement, no lost share interrupts the wait for `unready_id`.
fn check_interruptions(version: ProtocolVersion, unready_id: u16) {
    let mut chain = create_versioned_chain(4, version);
    chain.approve_change(build_replacement(&[4], &[0])).unwrap();
    let mut interruption_count = 0;
    for _ in 0..24 * 60 {
        request_reshare(&mut chain, 0).ok();
        finish_block_after(&mut chain, 60_000);
        if get_attempt(&chain) == Some(1) {
            chain.complete_fake_ceremony();
            interruption_count += 1;
        }
    }
    assert_eq!(
        (interruption_count, list_members(&chain)),
        (3, vec![0, 1, 2, 3])
    );
    run_ceremony_without(&mut chain, &[unready_id]);
    request_reshare(&mut chain, 1).unwrap();
    let deadline_ms = match unready_id {
        4 => DEADLINE_MS,
        _ => crate::epochs::MAX_MEMBER_DEADLINE_MS,
    };
    assert_switch_deadline(&mut chain, deadline_ms);
}

/// Returns a chain in which a lost share has waited 10 minutes behind an absent newcomer.
fn request_reshare_behind_absent_newcomer(version: ProtocolVersion) -> TestChain {
    let mut chain = create_versioned_chain(4, version);
    chain.governance.rules.parameters.switch_deadline_ms = 3_600_000;
    chain.approve_change(build_replacement(&[4], &[])).unwrap();
    chain.advance_block(1_000);
    run_ceremony_without(&mut chain, &[4]);
    request_reshare(&mut chain, 1).unwrap();
    finish_block_after(&mut chain, 540_000);
    assert_eq!(get_attempt(&chain), Some(0));
    finish_block_after(&mut chain, 60_000);
    chain
}

#[test]
fn interrupt_wait_for_an_absent_newcomer_only_from_version_3() {
    for (version, expected) in [
        (ProtocolVersion::V2, 0),
        (ProtocolVersion::V3, 1),
        (ProtocolVersion::NEWEST, 1),
    ] {
        let chain = request_reshare_behind_absent_newcomer(version);
        assert_eq!(get_attempt(&chain), Some(expected));
    }
}

#[test]
fn keep_refresh_that_is_approved_during_an_interim_ceremony() {
    let mut chain = request_reshare_behind_absent_newcomer(ProtocolVersion::V3);
    chain.approve_change(Change::Refresh).unwrap();
    chain.advance_block(1_000);
    assert_eq!(get_attempt(&chain), Some(1));
    chain.complete_fake_ceremony();
    assert_eq!(list_members(&chain), [0, 1, 2, 3]);
    assert!(chain.governance.state.is_refresh_approved);
}
