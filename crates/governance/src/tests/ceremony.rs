use vidalia_dealing::get_dealing_length;
use vidalia_types::{Epoch, Hash, OperatorId, encode, hash_leaf};

use super::*;
use crate::{
    CeremonyId, CeremonyPhase,
    testing::{build_fake_sharing, derive_secret_key},
};

const FIRST: CeremonyId = CeremonyId {
    epoch: Epoch(1),
    attempt: 0,
};

fn build_dealing(dealer: u16) -> Vec<u8> {
    vec![dealer as u8; get_dealing_length(7, 5)]
}

fn submit_dealing(
    chain: &mut TestChain,
    dealer: u16,
    dealing: Vec<u8>,
) -> Result<(), GovernanceError> {
    chain.apply_operation(
        OperatorId(dealer),
        &GovernanceOperation::Deal {
            ceremony: FIRST,
            dealing,
        },
    )
}

fn approve_dealings(
    chain: &mut TestChain,
    approver: u16,
    dealers: &[u16],
) -> Result<(), GovernanceError> {
    let dealings = dealers
        .iter()
        .map(|&dealer| (OperatorId(dealer), hash_leaf(&build_dealing(dealer))))
        .collect();
    chain.apply_operation(
        OperatorId(approver),
        &GovernanceOperation::ApproveDealings {
            ceremony: FIRST,
            dealings,
        },
    )
}

fn list_accepted(chain: &TestChain) -> Vec<u16> {
    let dealings = &chain.governance.get_running_ceremony().unwrap().dealings;
    dealings
        .iter()
        .filter(|dealing| dealing.is_accepted)
        .map(|dealing| dealing.dealer.0)
        .collect()
}

fn create_chain_with_dealings() -> TestChain {
    let mut chain = TestChain::new(&derive_genesis(7));
    for dealer in 0..7 {
        submit_dealing(&mut chain, dealer, build_dealing(dealer)).unwrap();
    }
    chain
}

#[test]
fn accept_dealing_only_with_more_than_f_distinct_approvals_of_its_hash() {
    let mut chain = create_chain_with_dealings();
    assert_eq!(
        approve_dealings(&mut chain, 0, &[0]),
        Err(GovernanceError::Redundant)
    );
    approve_dealings(&mut chain, 1, &[0, 0, 0]).unwrap();
    assert_eq!(
        approve_dealings(&mut chain, 1, &[0]),
        Err(GovernanceError::Redundant)
    );
    let other_hash = GovernanceOperation::ApproveDealings {
        ceremony: FIRST,
        dealings: vec![(OperatorId(0), Hash::default())],
    };
    assert_eq!(
        chain.apply_operation(OperatorId(2), &other_hash),
        Err(GovernanceError::Redundant)
    );
    assert!(list_accepted(&chain).is_empty());
    approve_dealings(&mut chain, 2, &[0]).unwrap();
    assert_eq!(list_accepted(&chain), [0]);
}

#[test]
fn define_sharing_by_first_quorum_of_accepted_dealings() {
    let mut chain = create_chain_with_dealings();
    let order = [6, 5, 4, 3, 2, 1, 0];
    approve_dealings(&mut chain, 0, &order).unwrap();
    approve_dealings(&mut chain, 6, &order).unwrap();
    assert_eq!(list_accepted(&chain), [1, 2, 3, 4, 5]);
    assert_eq!(
        approve_dealings(&mut chain, 1, &order),
        Err(GovernanceError::WrongCeremony(FIRST))
    );
    chain.advance_block(1);
    assert_eq!(chain.governance.to_leaves().len(), 2 + 5);
    assert_eq!(chain.governance.blobs.len(), 5);
    assert_eq!(
        chain.governance.build_ceremony_summary().unwrap().phase,
        CeremonyPhase::Reporting
    );
}

#[test]
fn store_one_dealing_of_exact_length_per_dealer_and_attempt() {
    let mut chain = TestChain::new(&derive_genesis(7));
    let result = submit_dealing(&mut chain, 0, vec![0; get_dealing_length(7, 6)]);
    assert!(matches!(result, Err(GovernanceError::WrongLength { .. })));
    let ceremony = CeremonyId {
        attempt: 1,
        ..FIRST
    };
    let operation = GovernanceOperation::Deal {
        ceremony,
        dealing: build_dealing(0),
    };
    assert_eq!(
        chain.apply_operation(OperatorId(0), &operation),
        Err(GovernanceError::WrongCeremony(ceremony))
    );
    submit_dealing(&mut chain, 0, build_dealing(0)).unwrap();
    assert_eq!(
        submit_dealing(&mut chain, 0, build_dealing(1)),
        Err(GovernanceError::Redundant)
    );
    let entry = chain.governance.get_running_ceremony().unwrap().dealings[0];
    assert_eq!(chain.governance.get_dealing_bytes(&entry), build_dealing(0));
}

#[test]
fn refuse_unknown_signer_and_key_of_other_operator() {
    let mut chain = TestChain::new(&derive_genesis(7));
    let payload = encode(&GovernanceOperation::Deal {
        ceremony: FIRST,
        dealing: build_dealing(0),
    });
    for (signer, key_owner) in [(0, 1), (7, 7)] {
        let key = derive_identity(OperatorId(key_owner)).identity_key;
        let result = chain.apply_payload(OperatorId(signer), &key, &payload);
        assert_eq!(result, Err(GovernanceError::WrongKey(OperatorId(signer))));
    }
}

#[test]
fn agree_on_sharing_only_with_quorum_of_equal_reports() {
    let mut chain = TestChain::new(&derive_genesis(4));
    run_ceremony_without(&mut chain, &[0, 1]);
    let mut forged = build_fake_sharing(4);
    forged.group_key = derive_secret_key("forged", 0).get_public_key();
    let build_report = |sharing| GovernanceOperation::ReportReady {
        ceremony: FIRST,
        sharing,
    };
    chain
        .apply_operation(OperatorId(0), &build_report(forged))
        .unwrap();
    let honest = build_report(build_fake_sharing(4));
    assert_eq!(
        chain.apply_operation(OperatorId(0), &honest),
        Err(GovernanceError::Redundant)
    );
    finish_block_after(&mut chain, 2 * DEADLINE_MS);
    assert!(!chain.governance.is_switch_ready());

    chain.apply_operation(OperatorId(1), &honest).unwrap();
    let summary = chain.governance.build_ceremony_summary().unwrap();
    assert_eq!(summary.phase, CeremonyPhase::AwaitingDeadline);
    assert_eq!(summary.missing_operators, [OperatorId(0)]);
    finish_block_after(&mut chain, DEADLINE_MS);
    switch_epoch(&mut chain);
    assert_eq!(chain.governance.get_sharing(), Some(&build_fake_sharing(4)));
}

#[test]
fn refuse_reshare_report_with_other_group_key_or_share_count() {
    let mut chain = create_keyed_chain(4);
    chain.approve_change(Change::Refresh).unwrap();
    chain.advance_block(1);
    run_ceremony_without(&mut chain, &[0]);
    let ceremony = chain.governance.get_running_ceremony().unwrap().id;
    let mut submit_report = |sharing| {
        chain.apply_operation(
            OperatorId(0),
            &GovernanceOperation::ReportReady { ceremony, sharing },
        )
    };
    assert!(matches!(
        submit_report(build_fake_sharing(5)),
        Err(GovernanceError::WrongLength { .. })
    ));
    let mut forged = build_fake_sharing(4);
    forged.group_key = derive_secret_key("forged", 0).get_public_key();
    assert!(matches!(
        submit_report(forged),
        Err(GovernanceError::WrongGroupKey(_))
    ));
}

#[test]
fn let_only_members_deal_and_only_recipients_report() {
    let mut chain = create_keyed_chain(4);
    chain.approve_change(build_replacement(&[4], &[0])).unwrap();
    chain.advance_block(1);
    for (_, operation) in build_fake_ceremony(&chain.governance).into_iter().take(4) {
        let result = chain.apply_operation(OperatorId(4), &operation);
        assert_eq!(result, Err(GovernanceError::NotMember(OperatorId(4))));
    }
    let (_, report) = build_fake_ceremony(&chain.governance).pop().unwrap();
    run_ceremony_without(&mut chain, &[4]);
    assert_eq!(
        chain.apply_operation(OperatorId(0), &report),
        Err(GovernanceError::NotMember(OperatorId(0)))
    );
    chain.apply_operation(OperatorId(4), &report).unwrap();
}
