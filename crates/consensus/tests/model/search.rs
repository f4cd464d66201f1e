//! Breadth-first search of the reachable states.

use std::{
    collections::{HashSet, VecDeque},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
};

use crate::{
    Model, Violation,
    state::{HONEST_COUNT, State},
    steps::Step,
};

/// A shortest sequence of steps that breaks an invariant.
#[derive(Debug)]
pub struct Counterexample {
    pub violation: Violation,
    pub steps: Vec<String>,
}

/// How a state was first reached.
struct Edge {
    source: Option<u32>,
    operator_index: u8,
    step: Step,
}

/// Visits every state that is reachable within the bounds of `model`, and returns their number.
/// States are compared by a 64-bit hash.
pub fn search_states(model: &Model) -> Result<usize, Counterexample> {
    let mut visited = HashSet::new();
    let mut edges = Vec::new();
    let mut frontier = VecDeque::from([(State::default(), None)]);
    while let Some((state, source)) = frontier.pop_front() {
        for index in 0..HONEST_COUNT {
            for step in model.list_steps(&state, index) {
                let Some(next) = model.apply_step(&state, index, step) else {
                    continue;
                };
                if !visited.insert(hash_state(&next)) {
                    continue;
                }
                edges.push(Edge {
                    source,
                    operator_index: index as u8,
                    step,
                });
                if let Some(violation) = next.violation {
                    return Err(Counterexample {
                        violation,
                        steps: format_path(&edges),
                    });
                }
                frontier.push_back((next, Some(edges.len() as u32 - 1)));
            }
        }
    }
    Ok(visited.len())
}

pub fn hash_state(state: &impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(state)
}

/// Returns the steps that lead to the last of `edges`.
fn format_path(edges: &[Edge]) -> Vec<String> {
    let path = std::iter::successors(edges.last(), |edge| Some(&edges[edge.source? as usize]));
    let mut steps: Vec<String> = path
        .map(|edge| format!("operator {}: {:?}", edge.operator_index, edge.step))
        .collect();
    steps.reverse();
    steps
}
