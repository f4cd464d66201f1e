//! Breadth-first search of the reachable states of a model.

use std::{
    collections::{HashSet, VecDeque},
    fmt::Debug,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
};

/// A shortest sequence of steps that breaks an invariant.
#[derive(Debug)]
pub struct Counterexample<V> {
    pub violation: V,
    pub steps: Vec<String>,
}

/// How a state was first reached.
struct Edge<L> {
    source: Option<u32>,
    label: L,
}

/// Visits every state that is reachable from `initial`, and returns their number. States are
/// compared by a 64-bit hash.
pub fn search_graph<S: Hash, L: Debug, V>(
    initial: S,
    list_successors: impl Fn(&S) -> Vec<(L, S)>,
    find_violation: impl Fn(&S) -> Option<V>,
) -> Result<usize, Counterexample<V>> {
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
