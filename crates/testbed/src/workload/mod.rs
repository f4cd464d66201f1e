//! A schedule of writes and proofs, from a file or from the generator.

pub mod file;
pub mod generator;

use std::collections::HashMap;

use vidalia_types::{AccountId, Outcome, ReceiptId};

use crate::recording::{Change, ReceiptState};

/// An index into `Workload::steps`.
pub type StepIndex = u32;
/// The state of each receipt of a workload before it runs.
pub type InitialStates = HashMap<ReceiptId, ReceiptState>;

/// The outcome that a write should have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expectation {
    Outcome(Outcome),
    /// The driver corrupts the signature, and operators refuse the request.
    InvalidSignature,
    /// Exactly one of the writes with this value commits; it is the index of the first.
    Race(StepIndex),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write {
    pub signer: AccountId,
    pub version: u32,
    pub change: Change,
    pub expected: Expectation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Write(Write),
    /// Sends the same bytes as the write at this index.
    Duplicate(StepIndex),
    /// Fetches a proof; with `sweep_start`, against the checkpoint of the proof at that index,
    /// which is the first of its sweep.
    Prove {
        sweep_start: Option<StepIndex>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    pub at_ms: u32,
    /// The first operator to contact, modulo the operator count.
    pub operator: u32,
    pub receipt: ReceiptId,
    pub action: Action,
}

impl Step {
    fn iterate_receipts(&self) -> impl Iterator<Item = ReceiptId> {
        let other = match self.action {
            Action::Write(Write {
                change: Change::Swap { other, .. },
                ..
            }) => Some(other.id),
            _ => None,
        };
        [self.receipt].into_iter().chain(other)
    }
}

/// Step `later` is not sent before step `earlier` has a final outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dependency {
    pub earlier: StepIndex,
    pub later: StepIndex,
    /// Whether the workload states the dependency, so that the latency of `later` starts when
    /// `earlier` ends. Waiting for a dependency that the driver adds counts as latency.
    pub is_explicit: bool,
}

/// Steps in the order of `at_ms`, with acyclic dependencies.
#[derive(Debug, Default)]
pub struct Workload {
    pub steps: Vec<Step>,
    /// Sorted.
    pub dependencies: Vec<Dependency>,
    /// The writes whose receipt is also read by nonce at their `at_ms`, in ascending order.
    pub nonce_reads: Vec<StepIndex>,
    pub duration_ms: u32,
}

impl Workload {
    /// Returns the dependencies on the step at `earlier`.
    pub fn get_dependents(&self, earlier: StepIndex) -> &[Dependency] {
        let start = self
            .dependencies
            .partition_point(|other| other.earlier < earlier);
        let rest = &self.dependencies[start..];
        &rest[..rest
            .iter()
            .take_while(|other| other.earlier == earlier)
            .count()]
    }

    /// Returns the number of dependencies of each step.
    pub fn count_dependencies(&self) -> Vec<u32> {
        let mut counts = vec![0; self.steps.len()];
        (self.dependencies.iter()).for_each(|dependency| counts[dependency.later as usize] += 1);
        counts
    }

    /// Returns the write whose bytes the step at `index` sends, and the index of that write.
    pub fn find_write(&self, index: StepIndex) -> Option<(StepIndex, &Write)> {
        match &self.steps[index as usize].action {
            Action::Write(write) => Some((index, write)),
            Action::Duplicate(original) => self.find_write(*original),
            Action::Prove { .. } => None,
        }
    }

    /// Returns the distinct receipts, in ascending order.
    pub fn list_receipts(&self) -> Vec<ReceiptId> {
        sort_distinct(self.steps.iter().flat_map(Step::iterate_receipts).collect())
    }

    /// Adds the initial version of its receipt to the version of each write.
    pub fn add_initial_versions(&mut self, states: &InitialStates) {
        for step in &mut self.steps {
            if let (Action::Write(write), Some(state)) =
                (&mut step.action, states.get(&step.receipt))
            {
                write.version = write.version.saturating_add(state.version);
                if let Change::Swap { other, .. } = &mut write.change {
                    other.version = other.version.saturating_add(states[&other.id].version);
                }
            }
        }
    }
}

fn sort_distinct<T: Ord + Send>(mut values: Vec<T>) -> Vec<T> {
    rayon::slice::ParallelSliceMut::par_sort_unstable(values.as_mut_slice());
    values.dedup();
    values
}
