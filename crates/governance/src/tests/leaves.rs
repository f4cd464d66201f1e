use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vidalia_types::{ByteString, View, encode, hash_leaf};

use super::*;
use crate::{Governance, LeavesError, governance::State};

/// Returns operations that mostly apply to the current state of `chain`.
fn list_plausible_operations(
    chain: &TestChain,
    rng: &mut ChaCha8Rng,
) -> Vec<(OperatorId, GovernanceOperation)> {
    let governance = &chain.governance;
    if governance.get_running_ceremony().is_some() && rng.random_bool(0.8) {
        return build_fake_ceremony(governance);
    }
    let members = list_members(chain);
    let member = OperatorId(*members.choose(rng).unwrap());
    let operation = match rng.random_range(0..4) {
        0 => GovernanceOperation::RequestReshare {
            epoch: get_epoch(chain),
        },
        1 => GovernanceOperation::RegisterKey {
            epoch: get_epoch(chain),
            previous: *governance.find_registered_key(member).unwrap(),
            key: derive_decryption_key(member, rng.random()).get_encryption_key(member),
        },
        2 => GovernanceOperation::Propose(chain.build_proposal(Change::Refresh)),
        _ => GovernanceOperation::Propose(
            chain.build_proposal(build_replacement(&[rng.random()], &[member.0])),
        ),
    };
    members
        .into_iter()
        .map(|signer| (OperatorId(signer), operation.clone()))
        .collect()
}

fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    // Half of the mutations hit the tags and lengths at the start.
    let limit = if rng.random() { 16 } else { usize::MAX };
    let index = rng.random_range(0..bytes.len().min(limit));
    match rng.random_range(0..4) {
        0 => bytes.truncate(index),
        1 => bytes.insert(index, rng.random()),
        _ => bytes[index] = rng.random(),
    }
}

/// Returns the state without what a rejected operation may change.
fn strip_rate_limits(governance: &Governance) -> State {
    let mut state = governance.state.clone();
    state.revision = 0;
    for operator in state.operators.values_mut() {
        operator.next_operation_ms = Default::default();
    }
    state
}

/// Runs mutated operations on one chain that stays in memory and one that is restored from its
/// leaves after every block.
#[test]
fn execute_mutated_operations_equally_after_restore() {
    let genesis = derive_genesis(4);
    for seed in 0..8 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut chain = TestChain::new(&genesis);
        for _ in 0..150 {
            let mut restored = chain.clone();
            restored.governance =
                Governance::from_leaves(&genesis, &chain.governance.to_leaves()).unwrap();
            let (revision, hashes) = (
                chain.governance.get_revision(),
                chain.governance.get_leaf_hashes(),
            );
            for (signer, operation) in list_plausible_operations(&chain, &mut rng) {
                let mut payload = encode(&operation);
                if rng.random_bool(0.1) {
                    mutate_bytes(&mut payload, &mut rng);
                }
                let key = chain.governance.find_identity(signer).unwrap().identity_key;
                let before = strip_rate_limits(&chain.governance);
                let result = chain.apply_payload(signer, &key, &payload);
                assert_eq!(
                    restored.apply_payload(signer, &key, &payload),
                    result,
                    "seed {seed}"
                );
                assert!(
                    result.is_ok() || strip_rate_limits(&chain.governance) == before,
                    "seed {seed}"
                );
            }
            let view = View(chain.block.round.view.0 + rng.random_range(0..2));
            let (is_final, elapsed_ms) = (
                chain.governance.is_switch_ready(),
                1 << rng.random_range(0..24),
            );
            for replica in [&mut chain, &mut restored] {
                (replica.block.round.view, replica.block.is_final) = (view, is_final);
                replica.advance_block(elapsed_ms);
            }
            let expected: Vec<_> = restored
                .governance
                .to_leaves()
                .iter()
                .map(|leaf| hash_leaf(leaf))
                .collect();
            assert_eq!(chain.governance.get_leaf_hashes(), expected, "seed {seed}");
            assert_eq!(
                chain.governance.get_revision() == revision,
                expected == hashes,
                "seed {seed}"
            );
        }
        assert!(get_epoch(&chain) > Epoch(3), "seed {seed}");
    }
}

#[test]
fn refuse_missing_reordered_and_mutated_leaves() {
    let genesis = derive_genesis(4);
    let leaves = create_keyed_chain(4).governance.to_leaves();
    let restore = |leaves: &[Vec<u8>]| Governance::from_leaves(&genesis, leaves);
    assert!(matches!(restore(&[]), Err(LeavesError::Empty)));
    assert!(matches!(
        restore(&leaves[..2]),
        Err(LeavesError::References)
    ));
    let mut reordered = leaves.clone();
    reordered.swap(1, 2);
    assert!(matches!(restore(&reordered), Err(LeavesError::References)));
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..2_000 {
        let mut mutated = leaves.clone();
        mutate_bytes(&mut mutated[rng.random_range(0..2)], &mut rng);
        // The encoding is canonical, so whatever decodes has the hashes of the given leaves.
        if let Ok(governance) = restore(&mutated) {
            assert_eq!(governance.to_leaves(), mutated);
        }
    }
}

#[test]
fn leave_state_unchanged_in_idle_block() {
    let mut chain = create_keyed_chain(4);
    let revision = chain.governance.get_revision();
    chain.advance_block(100);
    chain.advance_block(100);
    assert_eq!(chain.governance.get_revision(), revision);
}

/// A committee proof contains its leaf as hexadecimal text, and its response is not compressed.
#[test]
fn fit_committee_proof_of_100_members_into_the_default_timeout_on_a_slow_link() {
    const LINK_BITS_PER_SECOND: usize = 64_000;
    const DEFAULT_READ_TIMEOUT_SECONDS: usize = 20;
    let max_byte_count = LINK_BITS_PER_SECOND / 8 * DEFAULT_READ_TIMEOUT_SECONDS;
    let leaf = ByteString(create_keyed_chain(100).governance.encode_members_leaf().1);
    let byte_count = serde_json::to_vec(&leaf).unwrap().len();
    assert!(
        byte_count <= max_byte_count,
        "byte_count {byte_count}, max_byte_count {max_byte_count}"
    );
}
