//! The rules of protocol versions 3 and 4, and a search of the chains below a final block.

use vidalia_types::{Height, Period, RestartDocument};

use super::*;
use crate::compute_max_final_height;

/// Returns a chain with a ready switch, whose next block has `height`.
fn create_ready_chain(version: ProtocolVersion, change: Change, height: u64) -> TestChain {
    let mut chain = create_versioned_chain(4, version);
    chain.approve_change(change).unwrap();
    chain.advance_block(1_000);
    run_ceremony_without(&mut chain, &[]);
    assert!(chain.governance.is_switch_ready());
    chain.block.height = Height(height);
    chain
}

#[test]
fn cancel_ready_change_of_members_only_from_version_3() {
    for (version, change, expected) in [
        (ProtocolVersion::V3, build_replacement(&[4], &[0]), false),
        (ProtocolVersion::V2, build_replacement(&[4], &[0]), true),
        (ProtocolVersion::V3, Change::Refresh, true),
    ] {
        let mut chain = create_ready_chain(version, change, 256);
        chain.advance_block(1_000);
        chain.approve_change(Change::Refresh).unwrap();
        while chain.block.height <= Height(512) {
            assert!(chain.governance.is_switch_ready());
            chain.advance_block(100);
        }
        assert_eq!(chain.governance.is_switch_ready(), expected);
    }
}

#[test]
fn refuse_dealings_until_the_keys_are_fixed() {
    let mut chain = create_keyed_chain(4);
    chain.approve_change(Change::Refresh).unwrap();
    chain.advance_block(1_000);
    let (dealer, dealing) = build_fake_ceremony(&chain.governance).remove(0);
    chain.apply_operation(dealer, &dealing).unwrap_err();
    register_key(&mut chain, 0, 2).unwrap();
    chain.finish_key_registration();
    chain.apply_operation(dealer, &dealing).unwrap();
    let ceremony = chain.governance.get_running_ceremony().unwrap();
    let expected = derive_decryption_key(OperatorId(0), 2).get_encryption_key(OperatorId(0));
    assert_eq!(ceremony.find_encryption_key(OperatorId(0)), Some(&expected));
}

fn declare_loss(chain: &mut TestChain) {
    execute_restart_block(chain, true);
}

fn execute_restart_block(chain: &mut TestChain, has_loss: bool) {
    let period = Period::from_timestamp(chain.block.timestamp_ms);
    let document = RestartDocument {
        epoch: get_epoch(chain),
        number: 1,
        timestamp_ms: chain.block.timestamp_ms,
        excluded_periods: period..Period(period.0 + u64::from(has_loss)),
        ..RestartDocument::default()
    };
    chain.block = document.build_block();
    chain.advance_block(1);
}

/// Stored chains of version 2 must keep their roots.
#[test]
fn keep_reports_of_a_ready_switch_after_a_loss_under_version_2() {
    let mut chain = create_ready_chain(ProtocolVersion::V2, build_replacement(&[4], &[0]), 100);
    declare_loss(&mut chain);
    assert!(chain.governance.is_switch_ready());
}

#[test]
fn require_new_reports_for_a_ready_switch_after_a_loss() {
    let mut chain = create_keyed_chain(4);
    chain.approve_change(build_replacement(&[4], &[0])).unwrap();
    chain.advance_block(1_000);
    run_ceremony_without(&mut chain, &[]);
    declare_loss(&mut chain);
    for (signer, report) in build_fake_ceremony(&chain.governance).iter().rev().take(3) {
        assert!(!chain.governance.is_switch_ready());
        chain.apply_operation(*signer, report).unwrap();
        chain.advance_block(1);
    }
    switch_epoch(&mut chain);
    assert_eq!(list_members(&chain), [1, 2, 3, 4]);
}

/// Returns whether the reports of a quorum from before a restart block make the switch ready.
fn uses_reports_after_restart(version: ProtocolVersion, has_loss: bool) -> bool {
    let mut chain = create_versioned_chain(4, version);
    chain.approve_change(build_replacement(&[4], &[0])).unwrap();
    chain.advance_block(1_000);
    run_ceremony_without(&mut chain, &[4]);
    assert!(
        chain
            .governance
            .get_running_ceremony()
            .unwrap()
            .agreement
            .is_some()
    );
    execute_restart_block(&mut chain, has_loss);
    finish_block_after(&mut chain, DEADLINE_MS);
    chain.governance.is_switch_ready()
}

#[test]
fn require_new_reports_for_an_unready_switch_after_a_restart() {
    assert!(!uses_reports_after_restart(ProtocolVersion::V2, true));
    assert!(!uses_reports_after_restart(ProtocolVersion::V3, true));
    assert!(!uses_reports_after_restart(ProtocolVersion::V3, false));
}

#[test]
fn keep_reports_after_a_restart_without_a_loss_under_version_2() {
    assert!(uses_reports_after_restart(ProtocolVersion::V2, false));
}

fn get_attempt(chain: &TestChain) -> u32 {
    chain.governance.get_running_ceremony().unwrap().id.attempt
}

#[test]
fn cancel_ceremony_and_reset_roster_only_at_the_child_of_a_restart_block() {
    for change in [build_replacement(&[4], &[0]), Change::Refresh] {
        let mut chain = create_ready_chain(ProtocolVersion::V4, change, 100);
        let peers = chain.governance.get_peers();
        execute_restart_block(&mut chain, false);
        assert_eq!(
            (get_attempt(&chain), chain.governance.get_peers()),
            (0, peers)
        );
        chain.block.activates = true;
        chain.begin_child_of_restart();
        assert_eq!(get_attempt(&chain), 1);
        assert!(chain.governance.find_identity(OperatorId(4)).is_none());
        run_ceremony_without(&mut chain, &[]);
        switch_epoch(&mut chain);
        assert_eq!(list_members(&chain), [0, 1, 2, 3]);
    }
}

/// An earlier release kept a ready refresh, whose shares abandoned blocks may have erased.
#[test]
fn cancel_ceremony_at_the_activation_of_version_4_only_after_a_restart() {
    for has_restart in [false, true] {
        let mut chain = create_ready_chain(ProtocolVersion::V2, Change::Refresh, 100);
        if has_restart {
            execute_restart_block(&mut chain, false);
            chain.begin_child_of_restart();
        }
        assert!(chain.governance.is_switch_ready());
        chain.block.activates = true;
        chain.governance.begin_block(&chain.block).unwrap();
        chain.advance_block(1);
        chain.advance_block(1);
        assert_eq!(get_attempt(&chain), u32::from(has_restart));
    }
}

/// Searches every chain of `block_count` more blocks, each with any approval, for a final block that
/// cannot execute although a voter at some earlier height accepts it. `max_height` is the greatest
/// height that such a voter accepts so far, and `compute_limit` is the voting rule.
fn find_invalid_final_block(
    chain: &TestChain,
    block_count: usize,
    mut max_height: Height,
    compute_limit: fn(Height) -> Height,
) -> Option<Height> {
    let height = chain.block.height;
    if chain.governance.is_switch_ready() {
        max_height = max_height.max(compute_limit(Height(height.0 - 1)));
    } else if height <= max_height {
        return Some(height);
    }
    let remaining_count = block_count.checked_sub(1)?;
    let changes = [
        None,
        Some(Change::Refresh),
        Some(Change::ProtocolVersion(ProtocolVersion::V3)),
        Some(build_replacement(&[], &[4])),
    ];
    changes.into_iter().find_map(|change| {
        let mut chain = chain.clone();
        change
            .map_or(Ok(()), |change| chain.approve_change(change))
            .ok()?;
        chain.advance_block(1_000);
        find_invalid_final_block(&chain, remaining_count, max_height, compute_limit)
    })
}

#[test]
fn execute_every_final_block_that_a_lagging_voter_accepts() {
    for version in [ProtocolVersion::V2, ProtocolVersion::V3] {
        let chain = create_ready_chain(version, build_replacement(&[4], &[]), 254);
        let search_chains = |rule| find_invalid_final_block(&chain, 5, Height(0), rule);
        assert_eq!(search_chains(compute_max_final_height), None);
        assert_eq!(search_chains(|_| Height(u64::MAX)), Some(Height(257)));
        assert_eq!(
            search_chains(|height| compute_max_final_height(height).get_next()),
            Some(Height(257))
        );
    }
}
