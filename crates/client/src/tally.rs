//! Counts the operators that give each unproved answer.

use std::collections::BTreeSet;

/// The operators that gave each answer.
pub(crate) struct Tally<T>(Vec<(T, BTreeSet<usize>)>);

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: PartialEq> Tally<T> {
    pub fn new() -> Self {
        Self::default()
    }

    /// Records that `operator` gave `answer`. Returns the number of operators that gave it.
    pub fn add_answer(&mut self, operator: usize, answer: T) -> usize {
        let index = self.0.iter().position(|(other, _)| *other == answer);
        let index = index.unwrap_or_else(|| {
            self.0.push((answer, BTreeSet::new()));
            self.0.len() - 1
        });
        self.0[index].1.insert(operator);
        self.0[index].1.len()
    }

    pub fn contains_operator(&self, operator: usize) -> bool {
        self.0
            .iter()
            .any(|(_, operators)| operators.contains(&operator))
    }
}
