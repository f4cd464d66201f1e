//! Breadth-first search of the reachable states.

pub use vidalia_model_check::{hash_state, search_graph};

use crate::{
    Model, Violation,
    state::{HONEST_COUNT, State},
};

pub type Counterexample = vidalia_model_check::Counterexample<Violation>;

/// Visits every state that is reachable within the bounds of `model`, and returns their number.
/// Each step of a counterexample starts with the index of its operator.
pub fn search_states(model: &Model) -> Result<usize, Counterexample> {
    let list_successors = |state: &State| {
        let mut successors = Vec::new();
        for index in 0..HONEST_COUNT + usize::from(model.has_newcomer) {
            for step in model.list_steps(state, index) {
                let next = model.apply_step(state, index, step);
                successors.extend(next.map(|next| ((index as u8, step), next)));
            }
        }
        successors
    };
    search_graph(State::new(model), list_successors, |state| state.violation)
}
