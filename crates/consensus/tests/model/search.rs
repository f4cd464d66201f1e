//! Breadth-first search of the reachable states.

use std::{
    collections::{HashSet, VecDeque},
    fmt::Debug,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
};

use crate::{
    Model, Violation,
    state::{HONEST_COUNT, State},
};

/// A shortest sequence of steps that breaks an invariant.
#[derive(Debug)]
pub struct Counterexample {
    pub violation: Violation,
    pub steps: Vec<String>,
}

/// How a state was first reached.
struct Edge<L> {
    source: Option<u32>,
    label: L,
}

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

/// Visits every state that is reachable from `initial`, and returns their number. States are
/// compared by a 64-bit hash.
pub fn search_graph<S: Hash, L: Debug>(
    initial: S,
    list_successors: impl Fn(&S) -> Vec<(L, S)>,
    find_violation: impl Fn(&S) -> Option<Violation>,
) -> Result<usize, Counterexample> {
    let mut visited = HashSet::new();
    let mut edges = Vec::new();
    let mut frontier = VecDeque::from([(initial, None)]);
    while let Some((state, source)) = frontier.pop_front() {
        for (label, next) in list_successors(&state) {
            if !visited.insert(hash_state(&next)) {
                continue;
            }
            edges.push(Edge { source, label });
            if let Some(violation) = find_violation(&next) {
                return Err(Counterexample {
                    violation,
                    steps: format_path(&edges),
                });
            }
            frontier.push_back((next, Some(edges.len() as u32 - 1)));
        }
    }
    Ok(visited.len())
}

pub fn hash_state(state: &impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(state)
}

/// Returns the steps that lead to the last of `edges`.
fn format_path(edges: &[Edge<impl Debug>]) -> Vec<String> {
    let path = std::iter::successors(edges.last(), |edge| Some(&edges[edge.source? as usize]));
    let mut steps: Vec<String> = path.map(|edge| format!("{:?}", edge.label)).collect();
    steps.reverse();
    steps
}
