use std::collections::BTreeSet;

use vidalia_crypto::{Bls, SignatureScheme};
use vidalia_types::{
    CHECKPOINT_DST, Checkpoint, Period, StateRoot, View, build_checkpoint_message,
    limits::PERIOD_MS,
};

use super::*;
use crate::{leader_state::FAILURE_MEMORY_TERMS, testing::derive_group_secret};

const TERM_PERIODS: u64 = 300;

fn sign_checkpoint(period: u64) -> Checkpoint {
    let (period, root) = (Period(period), StateRoot::default());
    let signature = Bls.sign(
        &derive_group_secret(),
        CHECKPOINT_DST,
        &build_checkpoint_message(period, &root),
    );
    Checkpoint {
        period,
        root,
        signature,
    }
}

/// Moves into the second period of the next term, and returns the term's first period.
fn advance_term(chain: &mut TestChain) -> u64 {
    let period = (chain.block.timestamp_ms / PERIOD_MS / TERM_PERIODS + 1) * TERM_PERIODS;
    chain.advance_block((period + 1) * PERIOD_MS - chain.block.timestamp_ms);
    period
}

fn submit_seed(
    chain: &mut TestChain,
    signer: u16,
    checkpoint: Checkpoint,
) -> Result<(), GovernanceError> {
    chain.apply_operation(
        OperatorId(signer),
        &GovernanceOperation::ReseedLeaders(checkpoint),
    )
}

fn reseed_next_term(chain: &mut TestChain) -> Vec<OperatorId> {
    let period = advance_term(chain);
    submit_seed(chain, 0, sign_checkpoint(period)).unwrap();
    get_order(chain)
}

fn get_order(chain: &TestChain) -> Vec<OperatorId> {
    let order = chain.governance.get_leader_schedule().order.clone();
    let mut ids: Vec<_> = order.iter().map(|operator| operator.0).collect();
    ids.sort_unstable();
    assert_eq!(ids, list_members(chain));
    order
}

#[test]
fn seed_first_schedule_with_registry_id() {
    let mut genesis = derive_genesis(10);
    let order = get_order(&TestChain::new(&genesis));
    assert_eq!(get_order(&TestChain::new(&genesis)), order);
    genesis.name.push('2');
    assert_ne!(get_order(&TestChain::new(&genesis)), order);
}

#[test]
fn keep_proposer_first_and_move_failed_leaders_last_for_some_terms() {
    for (version, expected_count) in [(ProtocolVersion::V1, 9), (ProtocolVersion::V2, 1)] {
        assert_eq!(count_successors_of_one_leader(version), expected_count);
    }
}

/// Returns how many successors a new leader sees if it waits for 60 terms.
fn count_successors_of_one_leader(version: ProtocolVersion) -> usize {
    let mut chain = create_versioned_chain(10, version);
    reseed_next_term(&mut chain);
    let before = get_order(&chain);
    chain.block.round.view = View(2);
    chain.block.proposer = before[2];
    for _ in 0..FAILURE_MEMORY_TERMS {
        let order = reseed_next_term(&mut chain);
        assert_eq!(chain.governance.get_leader_schedule().base_view, View(2));
        assert_eq!((order[0], &order[8..]), (before[2], &before[..2]));
    }
    let successors: BTreeSet<_> = (0..60).map(|_| reseed_next_term(&mut chain)[1]).collect();
    successors.len()
}

#[test]
fn accept_only_valid_first_checkpoint_of_current_term_once() {
    let mut chain = create_keyed_chain(4);
    let period = advance_term(&mut chain);
    chain.advance_block(5 * PERIOD_MS);
    for other in [period - TERM_PERIODS, period + 1, period + TERM_PERIODS] {
        let result = submit_seed(&mut chain, 0, sign_checkpoint(other));
        assert!(matches!(result, Err(GovernanceError::WrongPeriod { .. })));
    }
    let checkpoint = sign_checkpoint(period);
    let forged = Checkpoint {
        root: StateRoot([1; 32]),
        ..checkpoint
    };
    assert_eq!(
        submit_seed(&mut chain, 0, forged),
        Err(GovernanceError::InvalidCheckpoint)
    );
    assert!(matches!(
        submit_seed(&mut chain, 0, forged),
        Err(GovernanceError::RateLimited { .. })
    ));
    submit_seed(&mut chain, 1, checkpoint).unwrap();
    assert_eq!(
        submit_seed(&mut chain, 2, checkpoint),
        Err(GovernanceError::Redundant)
    );
}

#[test]
fn start_epoch_with_last_leader_and_end_with_unready_recipients() {
    let mut chain = TestChain::new(&derive_genesis(10));
    let before = get_order(&chain);
    run_ceremony_without(&mut chain, &[before[1].0, before[2].0]);
    finish_block_after(&mut chain, DEADLINE_MS);
    switch_epoch(&mut chain);
    let order = get_order(&chain);
    assert_eq!(chain.governance.get_leader_schedule().base_view, View(0));
    assert_eq!(order[0], before[0]);
    assert_eq!(
        BTreeSet::from_iter(&order[8..]),
        BTreeSet::from_iter(&before[1..3])
    );
}

#[test]
fn record_view_jump_in_bounded_time() {
    let mut chain = create_keyed_chain(4);
    chain.block.round.view = View(u64::MAX);
    reseed_next_term(&mut chain);
    assert_eq!(
        chain.governance.get_leader_schedule().base_view,
        View(u64::MAX)
    );
}
