//! A halt proof (`docs/protocol/sync.md#halts`) never stops an operator on the chain of a quorum.
//!
//! The Byzantine operator keeps each proof that the group has signed, and may send it at any time.

use vidalia_types::{Exclusions, Height, Period};

use super::{
    Block, Chain, HONEST_QUORUM, Model, Mutation, Operator, State, Violation, collect_exclusions,
    get_last_block,
};

/// The state after `chain` was the latest one at the end of `period`, which has no block.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct HaltProof {
    pub chain: Chain,
    pub period: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum HaltProofMutation {
    IgnoreExclusions,
    /// An operator compares a proof with each state of the replay of its log.
    CompareDuringReplay,
}

impl Model {
    /// Restates `HaltProof::contradicts_state` for the state after `chain`.
    fn contradicts_state(&self, proof: &HaltProof, chain: &[Block]) -> bool {
        let exclusions = match self.mutation {
            Some(Mutation::HaltProof(HaltProofMutation::IgnoreExclusions)) => Exclusions::default(),
            _ => collect_exclusions(chain),
        };
        proof.chain.len() < chain.len()
            && proof.period >= get_last_block(chain).period
            && !exclusions.contains_period(Period(proof.period.into()))
            && !exclusions.has_exclusion_above(Height(proof.chain.len() as u64 - 1))
    }

    pub(super) fn check_halt_proofs(&self, state: &State) -> Result<(), Violation> {
        let has_quorum = |is_match: &dyn Fn(&&Operator) -> bool| {
            state.operators.iter().filter(is_match).count() >= HONEST_QUORUM
        };
        for operator in &state.operators {
            let chain = &operator.signed;
            let min_length = match self.mutation {
                Some(Mutation::HaltProof(HaltProofMutation::CompareDuringReplay)) => 1,
                _ => chain.len(),
            };
            let has_conflict = operator.halt_shares.iter().any(|proof| {
                has_quorum(&|peer| peer.halt_shares.contains(proof))
                    && (min_length..=chain.len())
                        .any(|length| self.contradicts_state(proof, &chain[..length]))
            });
            if has_conflict && has_quorum(&|peer| peer.signed == *chain) {
                return Err(Violation::FalseConflict);
            }
        }
        Ok(())
    }
}

/// Lost blocks can fork below the base, so their halt contradicts a state before the restart block.
#[test]
fn refute_comparing_halt_proofs_during_replay() {
    let model = Model {
        mutation: Some(Mutation::HaltProof(HaltProofMutation::CompareDuringReplay)),
        ..super::LOSS_MODEL
    };
    assert_eq!(model.search_states(), Err(Violation::FalseConflict));
}
