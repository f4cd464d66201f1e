use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_types::{Genesis, ProtocolVersion, RegistryId, UnsupportedVersion, encode};

use super::*;
use crate::{
    Activation, ActivationStatement, Governance,
    testing::{build_activation, derive_identity_key, sign_activation},
};

fn derive_version_1_genesis() -> Genesis {
    derive_genesis(4).with_protocol_version(ProtocolVersion::V1)
}

fn create_version_1_chain() -> TestChain {
    let mut chain = TestChain::new(&derive_version_1_genesis());
    chain.complete_fake_ceremony();
    chain
}

/// Asserts the effect that release 0.1.0 gives a `payload` that it cannot decode.
#[track_caller]
fn assert_undecodable(chain: &mut TestChain, payload: &[u8]) {
    let expected_hashes = chain.governance.get_leaf_hashes();
    let key = derive_identity_key(chain.block.proposer).get_public_key();
    let result = chain.apply_payload(chain.block.proposer, &key, payload);
    assert_eq!(result, Err(GovernanceError::Malformed), "{payload:?}");
    assert_eq!(chain.governance.get_leaf_hashes(), expected_hashes);
}

#[test]
fn apply_version_2_from_block_after_activation_also_after_restore() {
    let mut chain = create_version_1_chain();
    let activation = build_activation(&chain.governance);
    chain
        .apply_operation(chain.block.proposer, &activation)
        .unwrap();
    assert_undecodable(&mut chain, &encode(&activation));
    for expected in [ProtocolVersion::V1, ProtocolVersion::V2] {
        let leaves = chain.governance.to_leaves();
        chain.governance = Governance::from_leaves(&derive_version_1_genesis(), &leaves).unwrap();
        assert_eq!(chain.governance.get_rules().version, expected);
        chain.advance_block(100);
    }
    assert_undecodable(&mut chain, &encode(&activation));
}

#[test]
fn apply_version_4_from_first_flagged_block_and_lapse_open_proposals_once() {
    for version in (1..=3).map(ProtocolVersion) {
        let genesis = derive_genesis(4).with_protocol_version(version);
        let mut chain = TestChain::new(&genesis);
        chain.complete_fake_ceremony();
        let propose_refresh = |chain: &mut TestChain| {
            let operation = GovernanceOperation::Propose(chain.build_proposal(Change::Refresh));
            chain.apply_operation(OperatorId(0), &operation).unwrap();
            chain.advance_block(1_000);
        };
        propose_refresh(&mut chain);
        assert_eq!(chain.governance.get_rules().version, version);
        chain.block.activates = true;
        chain.advance_block(1_000);
        assert_eq!(chain.governance.get_rules().version, ProtocolVersion::V4);
        propose_refresh(&mut chain);
        let restored = Governance::from_leaves(&genesis, &chain.governance.to_leaves()).unwrap();
        let proposals = restored.build_summary().proposals;
        let statuses = Vec::from_iter(proposals.iter().map(|listed| listed.status));
        assert_eq!(statuses, [ProposalStatus::Lapsed, ProposalStatus::Open]);
        assert_eq!(restored.get_rules().version, ProtocolVersion::V4);
    }
}

#[test]
fn give_invalid_activation_the_effect_of_undecodable_payload() {
    let mut chain = create_version_1_chain();
    chain.approve_change(build_replacement(&[4], &[])).unwrap();
    let valid = chain.governance.build_activation_statement().unwrap();
    let sign_statement = |statement, signers: &[u16]| {
        sign_activation(&statement, signers.iter().copied().map(OperatorId))
    };
    let other_statements = [
        ActivationStatement {
            registry_id: RegistryId::default(),
            ..valid
        },
        ActivationStatement {
            epoch: Epoch(0),
            ..valid
        },
        ActivationStatement {
            version: ProtocolVersion(3),
            ..valid
        },
    ];
    let other_signers: [&[u16]; 6] = [
        &[],
        &[0, 1],
        &[0, 1, 1],
        &[1, 0, 2],
        &[0, 1, 4],
        &[0, 1, 2, 3],
    ];
    let mut forged = sign_statement(valid, &[0, 1, 2]);
    forged.signatures[1].1 = forged.signatures[0].1;
    let activations: Vec<Activation> = (other_statements
        .map(|other| sign_statement(other, &[0, 1, 2]))
        .into_iter())
    .chain(other_signers.map(|signers| sign_statement(valid, signers)))
    .chain([forged])
    .collect();
    for activation in activations {
        assert_undecodable(
            &mut chain,
            &encode(&GovernanceOperation::Activate(activation)),
        );
        chain.advance_block(100);
    }
    chain.activate_version_2();
}

/// Release 0.1.0 has 8 operations and 5 changes. Short fields of zeros and ones decode as most types.
#[test]
fn reject_every_later_operation_under_version_1() {
    let mut chain = create_version_1_chain();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let refresh = encode(&GovernanceOperation::Propose(
        chain.build_proposal(Change::Refresh),
    ));
    let prefixes = ((8..24).map(|tag| vec![tag]))
        .chain((5..16).map(|tag| vec![0, tag]))
        .chain([[refresh, vec![0]].concat()]);
    for prefix in prefixes {
        for length in prefix.len()..256 {
            let mut payload = prefix.clone();
            payload.resize(length, 0);
            assert_undecodable(&mut chain, &payload);
            payload[prefix.len()..].fill_with(|| rng.random_bool(0.05).into());
            assert_undecodable(&mut chain, &payload);
        }
    }
}

#[test]
fn schedule_only_the_next_version_by_proposal_and_stop_if_it_is_unsupported() {
    let mut chain = create_keyed_chain(4);
    chain.block.activates = true;
    let current = ProtocolVersion::NEWEST;
    for actual in [ProtocolVersion::V1, current, ProtocolVersion(current.0 + 2)] {
        let expected = GovernanceError::WrongProtocolVersion { current, actual };
        assert_eq!(
            chain.approve_change(Change::ProtocolVersion(actual)),
            Err(expected)
        );
        chain.advance_block(1_000);
    }
    let next = ProtocolVersion(current.0 + 1);
    chain.approve_change(Change::ProtocolVersion(next)).unwrap();
    chain.governance.finish_block(&chain.block);
    let leaves = chain.governance.to_leaves();
    let mut restored = Governance::from_leaves(&derive_genesis(4), &leaves).unwrap();
    assert_eq!(
        restored.begin_block(&chain.block),
        Err(UnsupportedVersion(next))
    );
    assert_eq!(restored.to_leaves(), leaves);
}

#[test]
fn apply_valid_parameters_together_from_next_epoch() {
    let mut chain = create_keyed_chain(4);
    for (text, is_valid) in [
        ("round_interval_ms=500", false),
        ("leader_timeout_ms=299", false),
        ("leader_timeout_ms=1000", true),
        ("round_interval_ms=500", true),
        ("max_requests_per_second=50000", true),
        ("max_requests_per_second=49999", false),
        ("receipt_capacity=99999999", false),
        ("account_capacity=3999999", false),
        ("leader_term_periods=0", false),
    ] {
        let result = chain.approve_change(Change::Parameter(text.parse().unwrap()));
        assert_eq!(result.is_ok(), is_valid, "{text}: {result:?}");
        chain.advance_block(1_000);
    }
    chain.governance =
        Governance::from_leaves(&derive_genesis(4), &chain.governance.to_leaves()).unwrap();
    assert_eq!(
        chain.governance.get_rules().parameters,
        Parameters::default()
    );
    assert_eq!(
        chain.governance.get_running_ceremony().unwrap().id.attempt,
        0
    );
    chain.complete_fake_ceremony();
    let expected = Parameters {
        round_interval_ms: 500,
        leader_timeout_ms: 1_000,
        max_requests_per_second: 50_000,
        ..Parameters::default()
    };
    assert_eq!(chain.governance.get_rules().parameters, expected);
}

#[test]
fn verify_at_most_two_activations_in_a_block_and_let_each_member_activate_in_its_slot() {
    let mut chain = create_version_1_chain();
    let (valid, proposer) = (build_activation(&chain.governance), chain.block.proposer);
    let statement = chain.governance.build_activation_statement().unwrap();
    let mut forged = sign_activation(&statement, (0..3).map(OperatorId));
    forged.signatures[2].1 = forged.signatures[0].1;
    let forged = GovernanceOperation::Activate(forged);
    let list_submitters = |chain: &TestChain| {
        let can_activate = |id: &OperatorId| chain.clone().apply_operation(*id, &valid).is_ok();
        Vec::from_iter((0..4).map(OperatorId).filter(can_activate))
    };
    let mut all_submitters = BTreeSet::new();
    for _ in 0..4 {
        let submitters = list_submitters(&chain);
        assert!(
            submitters.len() <= 2 && submitters.contains(&proposer),
            "{submitters:?}"
        );
        for submitter in submitters {
            assert_eq!(
                chain.apply_operation(submitter, &forged),
                Err(GovernanceError::Malformed)
            );
            all_submitters.insert(submitter);
        }
        assert_eq!(list_submitters(&chain), []);
        chain.advance_block(20_000);
    }
    assert_eq!(all_submitters.len(), 4);
}
