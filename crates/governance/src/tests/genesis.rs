use vidalia_types::{BlsPublicKey, Genesis, PublicKey, SiteDefinition, SiteLimits, TestState};

use super::*;
use crate::validate_genesis;

fn add_site(genesis: &mut Genesis, receipt_quota: u64) {
    genesis.sites.push(SiteDefinition {
        name: "north".to_owned(),
        warehouse_key: genesis.operators[0].identity_key,
        recovery_key: None,
        limits: SiteLimits {
            receipt_quota,
            account_quota: 1,
            capacity_tonnes: 1,
            is_active: true,
        },
    });
}

type Mutation = fn(&mut Genesis);

/// Asserts that each mutation of a valid genesis gives an error that contains its text.
fn assert_refusals(cases: &[(Mutation, &str)]) {
    let mut valid = derive_genesis(4);
    add_site(&mut valid, 1);
    validate_genesis(&valid).unwrap();
    for (mutate, expected) in cases {
        let mut genesis = valid.clone();
        mutate(&mut genesis);
        let message = validate_genesis(&genesis).unwrap_err().to_string();
        assert!(
            message.contains(expected),
            "expected {expected:?} in {message:?}"
        );
    }
}

#[test]
fn name_each_defect_of_operators() {
    assert_refusals(&[
        (|genesis| genesis.operators.clear(), "got 0"),
        (|genesis| genesis.operators.reverse(), "sorted"),
        (|genesis| genesis.operators[1].id = OperatorId(0), "in use"),
        (
            |genesis| genesis.operators[1].name.push('\n'),
            "control character",
        ),
        (
            |genesis| genesis.operators[1].peer_address = "host".to_owned(),
            "host:port",
        ),
        (
            |genesis| genesis.operators[1].api_url = "host:1".to_owned(),
            "http://",
        ),
        (
            |genesis| genesis.operators[1].identity_key = PublicKey::default(),
            "identity_key of operator 1",
        ),
        (
            |genesis| genesis.operators[1].vote_key = BlsPublicKey::default(),
            "vote_key of operator 1",
        ),
        (
            |genesis| genesis.operators[1].vote_key_proof = genesis.operators[0].vote_key_proof,
            "vote_key of operator 1",
        ),
        (
            |genesis| genesis.operators[1].encryption_key = genesis.operators[0].encryption_key,
            "encryption_key of operator 1",
        ),
    ]);
}

#[test]
fn name_each_defect_of_settings_and_sites() {
    const TEST_STATE: TestState = TestState {
        receipt_count: 1,
        account_count: 0,
        terms_bytes: 1,
        has_incompressible_terms: false,
        active_receipt_count: None,
    };
    assert_refusals(&[
        (|genesis| genesis.format_version = 0, "format_version"),
        (|genesis| genesis.name.clear(), "name must"),
        (
            |genesis| genesis.parameters.leader_term_periods = 0,
            "leader_term_periods",
        ),
        (
            |genesis| genesis.parameters.leader_timeout_ms = 100,
            "leader_timeout_ms",
        ),
        (|genesis| add_site(genesis, u64::MAX), "receipt_quota"),
        (
            |genesis| genesis.sites[0].warehouse_key = PublicKey::default(),
            "warehouse_key",
        ),
        (
            |genesis| genesis.test_state = Some(TEST_STATE),
            "sites must be empty",
        ),
        (
            |genesis| (genesis.sites, genesis.test_state) = (Vec::new(), Some(TEST_STATE)),
            "account_count",
        ),
    ]);
}

#[test]
fn refuse_leader_timeout_below_two_rounds_except_in_existing_registry() {
    let mut genesis = derive_genesis(1);
    genesis.parameters.leader_timeout_ms = 2 * genesis.parameters.round_interval_ms;
    assert_eq!(validate_genesis(&genesis), Ok(()));
    genesis.parameters.leader_timeout_ms -= 1;
    assert!(validate_genesis(&genesis).is_err());
    assert_eq!(
        validate_genesis(&genesis.with_protocol_version(ProtocolVersion::V1)),
        Ok(())
    );
}
