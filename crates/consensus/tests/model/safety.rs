//! The rules hold within the bounds, and each mutation is refuted within the same bounds.

use crate::{Model, Mutation, Violation, search_states};

const AGREEMENT: Model = Model {
    epoch_count: 1,
    view_count: 3,
    first_index: 4,
    last_index: 5,
    max_uncertified_blocks: 2,
    restart_count: 0,
    wipe_count: 0,
    has_newcomer: false,
    mutation: None,
};
const REOPENING: Model = Model {
    view_count: 2,
    first_index: 3,
    last_index: 5,
    ..AGREEMENT
};
const RESTART: Model = Model {
    view_count: 2,
    restart_count: 2,
    ..AGREEMENT
};
const FENCE: Model = Model {
    view_count: 2,
    last_index: 8,
    wipe_count: 1,
    ..AGREEMENT
};
const HANDOVER: Model = Model {
    epoch_count: 2,
    view_count: 1,
    last_index: 7,
    ..FENCE
};
const NEWCOMER: Model = Model {
    has_newcomer: true,
    max_uncertified_blocks: 1,
    ..HANDOVER
};

fn check_model(model: &Model, mutations: &[(Mutation, Violation)]) {
    let state_count = search_states(model).unwrap_or_else(|failure| panic!("{failure:#?}"));
    println!("{model:?}: {state_count} states");
    for &(mutation, expected) in mutations {
        let mutated = Model {
            mutation: Some(mutation),
            ..model.clone()
        };
        let failure = search_states(&mutated).expect_err(&format!("{mutation:?} is not refuted"));
        println!(
            "{mutation:?}: {:?} in {} steps",
            failure.violation,
            failure.steps.len()
        );
        assert_eq!(failure.violation, expected, "{mutation:?}: {failure:#?}");
    }
}

#[test]
fn check_agreement_across_views() {
    check_model(
        &AGREEMENT,
        &[
            (Mutation::SmallerQuorum, Violation::TwoCertificatesInRound),
            (Mutation::NoLock, Violation::ConflictingCommits),
        ],
    );
}

#[test]
fn check_agreement_with_repeated_openings() {
    check_model(
        &REOPENING,
        &[(
            Mutation::NonConsecutiveCommit,
            Violation::ConflictingCommits,
        )],
    );
}

#[test]
fn check_restart_rule() {
    check_model(
        &RESTART,
        &[(Mutation::SendBeforeWrite, Violation::ContradictoryVote)],
    );
}

#[test]
fn check_abstention_fence() {
    let mutations = [
        Mutation::NoFence,
        Mutation::NoAbstention,
        Mutation::NoNewViewCertificate,
        Mutation::ShortFence,
    ];
    check_model(
        &FENCE,
        &mutations.map(|mutation| (mutation, Violation::ContradictoryVote)),
    );
}

#[test]
fn check_epoch_handover() {
    check_model(
        &HANDOVER,
        &[
            (Mutation::DescendantsExecuted, Violation::ConflictingCommits),
            (Mutation::SwitchEndsAbstention, Violation::ContradictoryVote),
        ],
    );
}

#[test]
fn check_newcomer_fence() {
    let mutations = [
        Mutation::FinalBlockPassesFence,
        Mutation::FenceFromMinority,
        Mutation::FenceOutlastsProcess,
    ];
    check_model(
        &NEWCOMER,
        &mutations.map(|mutation| (mutation, Violation::ContradictoryVote)),
    );
}

/// The fence exceeds the fault limit by one lost disk, and no more: an operator that forgot its
/// `NewView` reports too low a view to the next one that loses its disk.
#[test]
fn refute_two_lost_disks_beside_a_byzantine_operator() {
    let model = Model {
        wipe_count: 2,
        last_index: 9,
        ..FENCE
    };
    let failure = search_states(&model).unwrap_err();
    assert_eq!(failure.violation, Violation::ContradictoryVote);
}
