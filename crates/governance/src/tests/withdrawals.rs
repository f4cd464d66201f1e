//! Recipients that lose the share that they have reported.

use vidalia_types::Height;

use super::*;
use crate::{Governance, epochs::MAX_MEMBER_DEADLINE_MS};

/// Returns a chain with a refresh for which all but `unready` have reported.
fn create_reported_chain(version: ProtocolVersion, unready: &[u16]) -> TestChain {
    let mut chain = create_versioned_chain(4, version);
    chain.approve_change(Change::Refresh).unwrap();
    chain.advance_block(1_000);
    run_ceremony_without(&mut chain, unready);
    chain
}

fn withdraw_report(chain: &mut TestChain, recipient: u16) -> Result<(), GovernanceError> {
    let id = chain.governance.get_running_ceremony().unwrap().id;
    chain.apply_operation(
        OperatorId(recipient),
        &GovernanceOperation::WithdrawReport(id),
    )
}

fn get_attempt(chain: &TestChain) -> u32 {
    chain.governance.get_running_ceremony().unwrap().id.attempt
}

#[test]
fn accept_one_withdrawal_of_an_own_report_from_version_5() {
    let mut chain = create_reported_chain(ProtocolVersion::V4, &[3]);
    assert!(matches!(
        withdraw_report(&mut chain, 2),
        Err(GovernanceError::Malformed)
    ));
    let mut chain = create_reported_chain(ProtocolVersion::V5, &[3]);
    withdraw_report(&mut chain, 2).unwrap();
    for recipient in [2, 3] {
        let result = withdraw_report(&mut chain, recipient);
        assert!(matches!(result, Err(GovernanceError::Redundant)));
    }
    let genesis = derive_genesis(4).with_protocol_version(ProtocolVersion::V5);
    let copy = Governance::from_leaves(&genesis, &chain.governance.to_leaves()).unwrap();
    assert!(
        copy.get_running_ceremony()
            .unwrap()
            .has_withdrawn(OperatorId(2))
    );
}

#[test]
fn restart_attempt_early_only_if_an_honest_recipient_has_lost_its_key() {
    for (rekeyed, expected_attempt) in [(&[2][..], 0), (&[2, 3], 1)] {
        let mut chain = create_reported_chain(ProtocolVersion::V5, &[3]);
        withdraw_report(&mut chain, 2).unwrap();
        (rekeyed.iter()).for_each(|id| register_key(&mut chain, *id, 2).unwrap());
        finish_block_after(&mut chain, MAX_MEMBER_DEADLINE_MS);
        assert!(!chain.governance.is_switch_ready());
        assert_eq!(get_attempt(&chain), expected_attempt);
    }
}

#[test]
fn cancel_ready_refresh_only_without_a_quorum_and_at_a_multiple_of_256() {
    for (recipients, expected_attempt) in [(&[3][..], 0), (&[2, 3], 1)] {
        let mut chain = create_reported_chain(ProtocolVersion::V5, &[]);
        chain.block.height = Height(250);
        (recipients.iter()).for_each(|id| withdraw_report(&mut chain, *id).unwrap());
        while chain.block.height <= Height(256) {
            assert!(chain.governance.is_switch_ready());
            chain.advance_block(100);
        }
        assert_eq!(get_attempt(&chain), expected_attempt);
        assert_eq!(chain.governance.is_switch_ready(), expected_attempt == 0);
    }
}

/// The recipient has restored its key from the escrow after the withdrawal, so it registers none.
#[test]
fn restart_attempt_after_a_withdrawal_without_a_new_key() {
    let mut chain = create_reported_chain(ProtocolVersion::V5, &[3]);
    withdraw_report(&mut chain, 2).unwrap();
    finish_block_after(&mut chain, DEADLINE_MS / 2);
    assert_eq!(get_attempt(&chain), 0);
    finish_block_after(&mut chain, DEADLINE_MS / 2);
    assert_eq!(get_attempt(&chain), 1);
}

#[test]
fn restart_roster_change_for_a_new_key_despite_a_request_that_is_not_due() {
    let mut chain = create_versioned_chain(4, ProtocolVersion::V5);
    chain.approve_change(build_replacement(&[4], &[0])).unwrap();
    chain.advance_block(1_000);
    let requester = chain.governance.edit_operator(OperatorId(0));
    (requester.has_requested_reshare, requester.recovery_count) = (true, 8);
    run_ceremony_without(&mut chain, &[2, 3]);
    register_key(&mut chain, 3, 2).unwrap();
    finish_block_after(&mut chain, DEADLINE_MS);
    assert_eq!(get_attempt(&chain), 1);
}
