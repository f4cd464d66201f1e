use vidalia_types::{OperatorIdentity, Outcome, SiteDefinition, SiteId, SiteLimits};

use super::*;
use crate::{
    MAX_PROPOSAL_LIFETIME_MS,
    proposals::{MAX_CLOSED_PROPOSALS, MAX_OPEN_PROPOSALS},
};

const LIMITS: SiteLimits = SiteLimits {
    receipt_quota: 10,
    account_quota: 10,
    capacity_tonnes: 10,
    is_active: true,
};

fn build_site_addition() -> Change {
    let warehouse_key = derive_identity(OperatorId(99)).identity_key;
    Change::AddSite(SiteDefinition {
        name: "north".to_owned(),
        warehouse_key,
        recovery_key: None,
        limits: LIMITS,
    })
}

#[test]
fn apply_change_once_at_quorum_of_distinct_members() {
    let mut chain = create_keyed_chain(4);
    let proposal = chain.build_proposal(build_site_addition());
    submit_proposal(&mut chain, 0, &proposal).unwrap();
    submit_approval(&mut chain, 1, &proposal).unwrap();
    assert_eq!(
        submit_approval(&mut chain, 1, &proposal),
        Err(GovernanceError::Redundant)
    );
    assert_eq!(chain.sites.len(), 0);
    submit_proposal(&mut chain, 2, &proposal).unwrap();
    assert!(matches!(
        submit_proposal(&mut chain, 3, &proposal),
        Err(GovernanceError::UnknownProposal(_))
    ));
    assert_eq!(chain.sites.len(), 1);
    assert_eq!(list_statuses(&chain), [ProposalStatus::Applied]);
}

#[test]
fn record_outcome_of_site_table() {
    let mut chain = create_keyed_chain(4);
    let limits = SiteLimits {
        is_active: false,
        ..LIMITS
    };
    let deactivation = Change::SiteLimits {
        site: SiteId(0),
        limits,
    };
    for change in [deactivation.clone(), build_site_addition(), deactivation] {
        chain.approve_change(change).unwrap();
        chain.advance_block(1_000);
    }
    let failed = ProposalStatus::Failed(Outcome::UnknownSite);
    assert_eq!(
        list_statuses(&chain),
        [failed, ProposalStatus::Applied, ProposalStatus::Applied]
    );
    assert_eq!(chain.sites[0].limits, limits);
}

#[test]
fn replace_every_operator_in_one_step() {
    let mut chain = create_keyed_chain(4);
    let group_key = chain.governance.get_group_key();
    chain
        .approve_change(build_replacement(&[8, 7, 6, 5, 4], &[0, 1, 2, 3]))
        .unwrap();
    chain.advance_block(1_000);
    assert_eq!(chain.governance.get_peers().len(), 9);
    let proposal = chain.build_proposal(Change::Refresh);
    assert_eq!(
        submit_proposal(&mut chain, 4, &proposal),
        Err(GovernanceError::NotMember(OperatorId(4)))
    );
    chain.complete_fake_ceremony();
    assert_eq!(list_members(&chain), [4, 5, 6, 7, 8]);
    assert_eq!(
        chain.governance.get_peers(),
        chain.governance.get_committee().members
    );
    assert_eq!(chain.governance.get_group_key(), group_key);
    assert_eq!(
        submit_proposal(&mut chain, 0, &proposal),
        Err(GovernanceError::WrongKey(OperatorId(0)))
    );
}

#[test]
fn refuse_invalid_membership_changes_and_keys_of_removed_operators() {
    let mut chain = create_keyed_chain(4);
    chain.approve_change(build_replacement(&[4], &[0])).unwrap();
    chain.advance_block(1);
    chain.complete_fake_ceremony();
    let (removed, fresh) = (
        derive_identity(OperatorId(0)),
        derive_identity(OperatorId(5)),
    );
    let build_addition = |identity| Change::Membership {
        added: vec![identity],
        removed: Vec::new(),
    };
    let reused = || GovernanceError::Reused(fresh.id);
    for (change, expected) in [
        (
            build_replacement(&[0], &[]),
            GovernanceError::Reused(removed.id),
        ),
        (
            build_addition(OperatorIdentity {
                identity_key: removed.identity_key,
                ..fresh.clone()
            }),
            reused(),
        ),
        (
            build_addition(OperatorIdentity {
                vote_key: removed.vote_key,
                ..fresh.clone()
            }),
            reused(),
        ),
        (build_replacement(&[5, 5], &[]), reused()),
        (build_replacement(&[], &[]), GovernanceError::EmptyChange),
        (
            build_replacement(&[], &[1, 1]),
            GovernanceError::UnknownOperator(OperatorId(1)),
        ),
        (
            build_replacement(&[], &[1, 2, 3, 4]),
            GovernanceError::CommitteeSize(0),
        ),
        (
            build_replacement(&Vec::from_iter(5..130), &[]),
            GovernanceError::CommitteeSize(129),
        ),
    ] {
        chain.advance_block(1_000);
        assert_eq!(chain.approve_change(change), Err(expected));
    }
}

#[test]
fn close_proposal_whose_proof_of_possession_fails_at_quorum() {
    let mut chain = create_keyed_chain(4);
    let mut added = vec![
        derive_identity(OperatorId(4)),
        derive_identity(OperatorId(5)),
    ];
    added[1].vote_key_proof = added[0].vote_key_proof;
    chain
        .approve_change(Change::Membership {
            added,
            removed: vec![OperatorId(0)],
        })
        .unwrap();
    chain.advance_block(1);
    assert_eq!(
        list_statuses(&chain),
        [ProposalStatus::Failed(Outcome::GovernanceRefused)]
    );
    assert_eq!(chain.governance.get_peers().len(), 4);
    assert_eq!(chain.governance.get_running_ceremony(), None);
}

#[test]
fn keep_changed_address_across_switch() {
    let mut chain = create_keyed_chain(4);
    chain.approve_change(Change::Refresh).unwrap();
    chain.advance_block(1_000);
    let (peer_address, api_url) = (
        "moved.invalid:1".to_owned(),
        "https://moved.invalid".to_owned(),
    );
    chain
        .approve_change(Change::Address {
            operator: OperatorId(2),
            peer_address,
            api_url,
        })
        .unwrap();
    assert_eq!(
        chain.governance.get_committee().members[2].peer_address,
        "moved.invalid:1"
    );
    chain.complete_fake_ceremony();
    assert_eq!(
        chain.governance.get_committee().members[2].api_url,
        "https://moved.invalid"
    );
    assert_eq!(
        chain.governance.get_peers(),
        chain.governance.get_committee().members
    );
}

#[test]
fn discard_approvals_of_departed_members() {
    for version in [ProtocolVersion::V1, ProtocolVersion::NEWEST] {
        let mut chain = create_versioned_chain(4, version);
        chain.approve_change(build_replacement(&[4], &[0])).unwrap();
        let proposal = chain.build_proposal(build_site_addition());
        submit_proposal(&mut chain, 3, &proposal).unwrap();
        submit_approval(&mut chain, 0, &proposal).unwrap();
        chain.advance_block(1);
        chain.complete_fake_ceremony();
        submit_approval(&mut chain, 4, &proposal).unwrap();
        assert_eq!(chain.sites.len(), 0);
        submit_approval(&mut chain, 1, &proposal).unwrap();
        assert_eq!(chain.sites.len(), 1);
    }
}

#[test]
fn expire_proposals() {
    let mut chain = create_keyed_chain(4);
    let now_ms = chain.block.timestamp_ms;
    for (proposer, expires_at_ms) in [(1, now_ms), (2, now_ms + MAX_PROPOSAL_LIFETIME_MS + 1)] {
        let proposal = Proposal {
            expires_at_ms,
            ..chain.build_proposal(Change::Refresh)
        };
        let result = submit_proposal(&mut chain, proposer, &proposal);
        assert!(matches!(result, Err(GovernanceError::InvalidExpiry { .. })));
    }
    let proposal = chain.build_proposal(Change::Refresh);
    submit_proposal(&mut chain, 0, &proposal).unwrap();
    chain.advance_block(proposal.expires_at_ms - now_ms);
    assert!(matches!(
        submit_approval(&mut chain, 1, &proposal),
        Err(GovernanceError::UnknownProposal(_))
    ));
    chain.advance_block(1);
    assert_eq!(list_statuses(&chain), []);
}

#[test]
fn bound_proposals_without_evicting_those_of_others() {
    let mut chain = create_keyed_chain(4);
    let honest = chain.build_proposal(build_site_addition());
    submit_proposal(&mut chain, 3, &honest).unwrap();
    for _ in 0..MAX_CLOSED_PROPOSALS + 5 {
        chain
            .approve_change(Change::SiteLimits {
                site: SiteId(0),
                limits: LIMITS,
            })
            .unwrap();
        let proposal = chain.build_proposal(Change::Refresh);
        assert!(matches!(
            submit_proposal(&mut chain, 0, &proposal),
            Err(GovernanceError::RateLimited { .. })
        ));
        submit_proposal(&mut chain, 1, &proposal).unwrap();
        chain.advance_block(1_000);
    }
    assert_eq!(
        list_statuses(&chain).len(),
        1 + MAX_OPEN_PROPOSALS + MAX_CLOSED_PROPOSALS
    );
    submit_approval(&mut chain, 2, &honest).unwrap();
}

#[test]
fn keep_approvals_when_a_proposer_replaces_its_proposal() {
    let mut chain = create_keyed_chain(7);
    let removal = chain.build_proposal(build_replacement(&[], &[6]));
    for proposer in [6, 0, 1, 2] {
        submit_proposal(&mut chain, proposer, &removal).unwrap();
    }
    for _ in 0..=MAX_OPEN_PROPOSALS {
        chain.advance_block(1_000);
        let proposal = chain.build_proposal(Change::Refresh);
        submit_proposal(&mut chain, 6, &proposal).unwrap();
    }
    assert_eq!(list_statuses(&chain).len(), 1 + MAX_OPEN_PROPOSALS);
    submit_approval(&mut chain, 3, &removal).unwrap();
    assert_eq!(list_statuses(&chain).pop(), Some(ProposalStatus::Applied));
}

#[test]
fn refuse_second_approval_of_one_api_url() {
    let mut chain = create_keyed_chain(4);
    let build_change = |id| Change::Address {
        operator: OperatorId(id),
        peer_address: format!("moved.invalid:{id}"),
        api_url: "https://moved.invalid".to_owned(),
    };
    chain.approve_change(build_change(2)).unwrap();
    chain.advance_block(1_000);
    let result = chain.approve_change(build_change(3));
    let members = &chain.governance.get_committee().members;
    assert_ne!(members[2].api_url, members[3].api_url, "{result:?}");
    let mut added = derive_identity(OperatorId(4));
    added.api_url = "https://Moved.invalid:443/".to_owned();
    for (removed, expected) in [
        (
            3,
            Err(GovernanceError::RepeatedUrl(added.id, OperatorId(2))),
        ),
        (2, Ok(())),
    ] {
        let (added, removed) = (vec![added.clone()], vec![OperatorId(removed)]);
        let proposal = crate::testing::derive_proposal(
            &chain.governance,
            Change::Membership { added, removed },
            u64::MAX,
        );
        assert_eq!(
            chain.governance.check_proposal(u64::MAX - 1, &proposal),
            expected
        );
    }
}
