//! Whether the honest administrators can resume from a state once the Byzantine operator is silent.
//!
//! A quorum is then all honest operators. They know only the chains that one of them has signed or
//! applied, so a document that needs a withheld endorsement is of no use to them.

use super::{Block, Model, Operator, State, ends_with_restart, get_last_block};

fn list_known_chains(operators: &[Operator]) -> impl Iterator<Item = &[Block]> {
    (operators.iter())
        .flat_map(|operator| (1..=operator.signed.len()).map(|length| &operator.signed[..length]))
}

impl Model {
    /// Follows the runbook: all apply the latest document that one has applied, and endorse a new one.
    pub(super) fn can_resume(&self, state: &State) -> bool {
        let operators = &state.operators;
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
