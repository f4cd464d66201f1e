//! Whether the honest administrators can resume from a state once the Byzantine operator is silent.
//!
//! A quorum is then all honest operators. They know only the chains that one of them has signed or
//! applied, so a document that needs a withheld endorsement is of no use to them.

use super::{Block, Model, Mutation, Operator, State, ends_with_restart, get_last_block};

/// The `f + 1` members whose reports confirm a block.
const CONFIRMING_COUNT: usize = 2;

fn list_known_chains(operators: &[Operator]) -> impl Iterator<Item = &[Block]> {
    (operators.iter())
        .flat_map(|operator| (1..=operator.signed.len()).map(|length| &operator.signed[..length]))
}

fn is_chain_confirmed(operators: &[Operator], chain: &[Block]) -> bool {
    let holders = (operators.iter()).filter(|operator| operator.signed.starts_with(chain));
    holders.count() >= CONFIRMING_COUNT
}

fn is_committed_final(state: &State, chain: &[Block]) -> bool {
    get_last_block(chain).is_final && state.committed.contains(chain)
}

/// Returns whether one operator has followed a final block whose chain lacks another's signed block.
pub(super) fn has_epoch_conflict(state: &State) -> bool {
    list_known_chains(&state.operators).any(|chain| {
        is_committed_final(state, chain)
            && (state.operators.iter()).any(|operator| !chain.starts_with(&operator.signed))
    })
}

impl Model {
    /// Follows the runbook: all enter the next epoch, or all apply the latest document that one has
    /// applied and then endorse a new one.
    pub(super) fn can_resume(&self, state: &State) -> bool {
        let operators = &state.operators;
        if let Some(chain) =
            list_known_chains(operators).find(|chain| is_committed_final(state, chain))
        {
            // If `chain` has all signed blocks, no operator reports a later restart, so the honest
            // operators are the quorum that `may_follow_final_block` needs.
            return operators.iter().all(|operator| {
                let is_deferred = self.has_mutation(Mutation::DeferFinalBlock)
                    && operator.signed != chain
                    && operator.recorded_number > get_last_block(chain).restart_number
                    && !is_chain_confirmed(operators, chain);
                chain.starts_with(&operator.signed) && !is_deferred
            });
        }
        let can_commit = |chain: &[Block]| {
            (operators.iter()).all(|operator| {
                operator.signed == chain || self.may_sign(operator, &chain[..chain.len() - 1])
            })
        };
        if list_known_chains(operators)
            .any(|chain| get_last_block(chain).is_final && can_commit(chain))
        {
            return true;
        }
        let latest_restart = list_known_chains(operators)
            .filter(|chain| ends_with_restart(chain))
            .max_by_key(|chain| get_last_block(chain).restart_number);
        let operators = operators.each_ref().map(|operator| {
            (latest_restart.and_then(|chain| self.apply_document(operator, chain)))
                .unwrap_or_else(|| operator.clone())
        });
        let genesis = [Block::default()];
        (list_known_chains(&operators).chain([&genesis[..]]))
            .any(|base| self.can_all_endorse(&operators, base))
    }

    /// The document declares every block after `base` lost, and may exceed `document_count`.
    fn can_all_endorse(&self, operators: &[Operator], base: &[Block]) -> bool {
        let block = Block {
            restart_number: self.document_count + 1,
            has_loss: true,
            excluded_periods: (get_last_block(base).period, self.period_count),
            ..get_last_block(base)
        };
        // Catch-up may refuse a restart block, so each operator must have the last restart of `base`.
        operators.iter().all(|operator| {
            get_last_block(&operator.signed).restart_number == get_last_block(base).restart_number
                && self.may_endorse(operator, base, block)
        })
    }
}
