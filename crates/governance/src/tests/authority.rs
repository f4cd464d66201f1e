//! Which identities, approvals and members count, under each protocol version.

use vidalia_types::{OperatorIdentity, Outcome, SiteDefinition, SiteId, SiteLimits};

use super::*;
use crate::testing::derive_vote_key;

fn submit_withdrawal(
    chain: &mut TestChain,
    approver: u16,
    proposal: &Proposal,
) -> Result<(), GovernanceError> {
    chain.apply_operation(
        OperatorId(approver),
        &GovernanceOperation::Withdraw(proposal.compute_id()),
    )
}

#[test]
fn refuse_identity_with_any_field_replaced_by_proposer() {
    let alterations: [fn(&mut OperatorIdentity); 5] = [
        |identity| {
            identity.encryption_key =
                derive_decryption_key(OperatorId(0), 9).get_encryption_key(identity.id)
        },
        |identity| {
            let key = derive_vote_key(OperatorId(99));
            identity.vote_key = key.get_public_key();
            identity.vote_key_proof = vidalia_crypto::prove_possession(&key);
        },
        |identity| identity.name.push('x'),
        |identity| identity.peer_address.insert(0, 'x'),
        |identity| identity.api_url.push('/'),
    ];
    for alter_identity in alterations {
        let mut chain = create_keyed_chain(4);
        let mut proposal = chain.build_proposal(build_replacement(&[4, 5], &[]));
        let Change::Membership { added, .. } = &mut proposal.change else {
            unreachable!()
        };
        alter_identity(&mut added[1]);
        for proposer in 0..3 {
            submit_proposal(&mut chain, proposer, &proposal).unwrap();
        }
        assert_eq!(
            list_statuses(&chain),
            [ProposalStatus::Failed(Outcome::GovernanceRefused)]
        );
        assert_eq!(chain.governance.get_peers().len(), 4);
    }
}

#[test]
fn refuse_proposal_without_its_roster_or_with_too_few_signatures() {
    let mut chain = create_keyed_chain(4);
    let mut proposal = chain.build_proposal(build_replacement(&[4, 5], &[]));
    proposal.binding.as_mut().unwrap().identity_signatures.pop();
    assert!(matches!(
        submit_proposal(&mut chain, 0, &proposal),
        Err(GovernanceError::WrongLength { .. })
    ));
    proposal.binding = None;
    assert!(matches!(
        submit_proposal(&mut chain, 1, &proposal),
        Err(GovernanceError::WrongRoster(_))
    ));
}

/// Two of 7 approve the removal of operators 0 to 2, and the quorum removes 4 to 6 instead. Returns
/// the result of operator 3's later approval of the first proposal.
fn complete_stale_removal(chain: &mut TestChain) -> Result<(), GovernanceError> {
    let stale = chain.build_proposal(build_replacement(&[], &[0, 1, 2]));
    for proposer in [1, 2] {
        submit_proposal(chain, proposer, &stale).unwrap();
    }
    chain
        .approve_change(build_replacement(&[], &[4, 5, 6]))
        .unwrap();
    chain.advance_block(1);
    chain.complete_fake_ceremony();
    submit_proposal(chain, 3, &stale)
}

#[test]
fn close_open_proposals_when_roster_changes() {
    let mut chain = create_keyed_chain(7);
    assert!(matches!(
        complete_stale_removal(&mut chain),
        Err(GovernanceError::UnknownProposal(_))
    ));
    assert_eq!(
        list_statuses(&chain),
        [ProposalStatus::Lapsed, ProposalStatus::Applied]
    );
}

#[test]
fn close_open_proposals_for_a_value_that_a_quorum_has_set() {
    let build_address = |(operator, host)| Change::Address {
        operator: OperatorId(operator),
        peer_address: format!("{host}:7000"),
        api_url: format!("https://{host}"),
    };
    let limits = SiteLimits {
        receipt_quota: 1,
        account_quota: 1,
        capacity_tonnes: 1,
        is_active: true,
    };
    let site = SiteDefinition {
        name: "north".to_owned(),
        warehouse_key: derive_identity(OperatorId(99)).identity_key,
        recovery_key: None,
        limits,
    };
    let build_limits = |(site, is_active)| Change::SiteLimits {
        site: SiteId(site),
        limits: SiteLimits {
            is_active,
            ..limits
        },
    };
    let parameters = [
        "leader_timeout_ms=300",
        "leader_timeout_ms=900",
        "leader_term_periods=9",
    ];
    for [stale, applied, unrelated] in [
        [(2, "old"), (2, "new"), (1, "other")].map(build_address),
        parameters.map(|text| Change::Parameter(text.parse().unwrap())),
        [(0, true), (0, false), (1, true)].map(build_limits),
        [
            Change::Refresh,
            Change::Refresh,
            Change::AddSite(site.clone()),
        ],
    ] {
        for version in [ProtocolVersion::V1, ProtocolVersion::V2] {
            if version < stale.get_first_version() {
                continue;
            }
            let mut chain = create_versioned_chain(4, version);
            chain.sites = vec![site.clone(); 2];
            let proposals = [&stale, &unrelated].map(|change| chain.build_proposal(change.clone()));
            for proposal in &proposals {
                submit_proposal(&mut chain, 0, proposal).unwrap();
                submit_approval(&mut chain, 1, proposal).unwrap();
                chain.advance_block(1_000);
            }
            chain.approve_change(applied.clone()).unwrap();
            assert!(
                list_statuses(&chain).contains(&ProposalStatus::Applied),
                "{applied:?}"
            );
            let actual =
                proposals.map(|proposal| submit_approval(&mut chain, 3, &proposal).is_ok());
            assert_eq!(actual, [version == ProtocolVersion::V1, true], "{stale:?}");
        }
    }
}

#[test]
fn refuse_proposal_for_earlier_roster_with_same_members() {
    let mut chain = create_keyed_chain(4);
    let delayed = chain.build_proposal(Change::Refresh);
    for change in [build_replacement(&[4], &[]), build_replacement(&[], &[4])] {
        chain.approve_change(change).unwrap();
        chain.advance_block(1_000);
    }
    assert!(matches!(
        submit_proposal(&mut chain, 0, &delayed),
        Err(GovernanceError::WrongRoster(_))
    ));
}

#[test]
fn refuse_to_shrink_below_4_operators_but_let_small_rosters_change() {
    for (operator_count, added, removed, expected) in [
        (7, &[][..], &[0, 1, 2][..], Ok(())),
        (
            7,
            &[],
            &[0, 1, 2, 3],
            Err(GovernanceError::TooFewOperators(3)),
        ),
        (4, &[7], &[0, 1], Err(GovernanceError::TooFewOperators(3))),
        (3, &[], &[0], Err(GovernanceError::TooFewOperators(2))),
        (3, &[7], &[0], Ok(())),
        (1, &[7], &[], Ok(())),
    ] {
        let mut chain = create_keyed_chain(operator_count);
        assert_eq!(
            chain.approve_change(build_replacement(added, removed)),
            expected
        );
    }
}

#[test]
fn count_no_withdrawn_approval() {
    let mut chain = create_keyed_chain(4);
    let proposal = chain.build_proposal(Change::Refresh);
    submit_proposal(&mut chain, 0, &proposal).unwrap();
    submit_approval(&mut chain, 1, &proposal).unwrap();
    assert_eq!(
        submit_withdrawal(&mut chain, 2, &proposal),
        Err(GovernanceError::Redundant)
    );
    submit_withdrawal(&mut chain, 0, &proposal).unwrap();
    submit_approval(&mut chain, 2, &proposal).unwrap();
    assert_eq!(list_statuses(&chain), [ProposalStatus::Open]);
    let mut abandoned = chain.clone();
    submit_approval(&mut chain, 0, &proposal).unwrap();
    assert_eq!(list_statuses(&chain), [ProposalStatus::Applied]);
    assert!(submit_withdrawal(&mut chain, 0, &proposal).is_err());
    for approver in [1, 2] {
        submit_withdrawal(&mut abandoned, approver, &proposal).unwrap();
    }
    assert_eq!(list_statuses(&abandoned), [ProposalStatus::Open]);
    assert_eq!(
        abandoned.governance.build_summary().proposals[0].approvers,
        []
    );
}

#[test]
fn let_removed_member_approve_and_deal_but_not_propose() {
    let mut chain = create_keyed_chain(4);
    chain.approve_change(build_replacement(&[4], &[0])).unwrap();
    chain.advance_block(1_000);
    assert_eq!(chain.governance.build_summary().leaving, [OperatorId(0)]);
    let proposal = chain.build_proposal(Change::Refresh);
    assert_eq!(
        submit_proposal(&mut chain, 0, &proposal),
        Err(GovernanceError::Removed(OperatorId(0)))
    );
    submit_proposal(&mut chain, 1, &proposal).unwrap();
    submit_approval(&mut chain, 0, &proposal).unwrap();
    chain.complete_fake_ceremony();
    let completed = chain.governance.get_completed_ceremony().unwrap();
    assert!(completed.find_dealing(OperatorId(0)).is_some());
}

#[test]
fn let_removed_members_replace_absent_newcomers_if_at_most_f_members_remain() {
    let mut chain = create_keyed_chain(4);
    for change in [
        build_replacement(&[4, 5, 6], &[0, 1, 2]),
        build_replacement(&[7, 8, 9], &[4, 5, 6]),
    ] {
        let proposal = chain.build_proposal(change);
        for proposer in 0..3 {
            submit_proposal(&mut chain, proposer, &proposal).unwrap();
        }
        chain.advance_block(1_000);
    }
    chain.complete_fake_ceremony();
    assert_eq!(list_members(&chain), [3, 7, 8, 9]);
}

#[test]
fn close_proposals_that_are_open_at_activation() {
    let mut chain = create_versioned_chain(4, ProtocolVersion::V1);
    let proposal = chain.build_proposal(build_replacement(&[4], &[2, 3]));
    for proposer in [0, 1] {
        submit_proposal(&mut chain, proposer, &proposal).unwrap();
    }
    chain.activate_version_2();
    assert!(submit_approval(&mut chain, 2, &proposal).is_err());
    assert!(submit_proposal(&mut chain, 2, &proposal).is_err());
    assert_eq!(list_statuses(&chain), [ProposalStatus::Lapsed]);
}

#[test]
fn keep_rules_of_version_1_until_activation() {
    let mut chain = create_versioned_chain(7, ProtocolVersion::V1);
    let (unbound, bound) = (
        chain.build_proposal(Change::Refresh),
        create_keyed_chain(7).build_proposal(Change::Refresh),
    );
    submit_proposal(&mut chain, 3, &unbound).unwrap();
    let expected = chain.governance.to_leaves();
    assert_eq!(
        submit_proposal(&mut chain, 0, &bound),
        Err(GovernanceError::Malformed)
    );
    assert_eq!(
        submit_withdrawal(&mut chain, 3, &unbound),
        Err(GovernanceError::Malformed)
    );
    assert_eq!(chain.governance.to_leaves(), expected);

    complete_stale_removal(&mut chain).unwrap();
    assert_eq!(chain.governance.build_summary().leaving.len(), 3);
    chain.advance_block(1_000);
    chain.approve_change(Change::Refresh).unwrap();
}
