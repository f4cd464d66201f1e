//! The workload file: JSON Lines, sorted by `at_ms`.
//!
//! Versions follow the order of the lines. So that each write meets its version, it waits for the
//! previous write that changes its receipt, and a change also waits for earlier rejections.

use std::{collections::HashMap, io::BufRead};

use serde::Deserialize;
use serde_json::Value;
use vidalia_types::{AccountId, Outcome, ReceiptId, VersionedReceipt};

use super::{Action, Dependency, Expectation, Step, StepIndex, Workload, Write, sort_distinct};
use crate::recording::Change;

/// A workload file that cannot be run.
#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {description}")]
pub struct WorkloadError {
    pub line_number: usize,
    pub description: String,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum OperationName {
    Transfer,
    Pledge,
    Release,
    Swap,
    Lock,
    Settle,
    Prove,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ExpectedName {
    Commit,
    Reject,
    Duplicate,
    Race,
}

/// One line. Ids and the values of `race` and `sweep` are numbers or strings.
#[derive(Deserialize)]
struct Entry {
    id: Value,
    at_ms: f64,
    op: Option<OperationName>,
    receipt: Option<ReceiptId>,
    signer: Option<AccountId>,
    to: Option<AccountId>,
    other_receipt: Option<ReceiptId>,
    operator: Option<u32>,
    after: Option<Vec<Value>>,
    /// Ignored for a proof.
    expected: Option<Value>,
    reason: Option<Value>,
    duplicate_of: Option<Value>,
    race: Option<Value>,
    sweep: Option<Value>,
}

fn require_field<T>(value: Option<T>, name: &str) -> Result<T, String> {
    value.ok_or_else(|| format!("missing field `{name}`"))
}

/// The writes so far on one receipt.
#[derive(Default)]
struct ReceiptPlan {
    /// Relative to the initial version.
    version: u32,
    /// The last commit, or the writes of the last race.
    changes: Vec<StepIndex>,
    rejections: Vec<StepIndex>,
}

#[derive(Default)]
struct Planner {
    indexes: HashMap<Value, StepIndex>,
    steps: Vec<Step>,
    /// By step: its earlier steps, each with `Dependency::is_explicit`.
    predecessors: Vec<Vec<(StepIndex, bool)>>,
    receipts: HashMap<ReceiptId, ReceiptPlan>,
    race_starts: HashMap<Value, StepIndex>,
    sweep_starts: HashMap<Value, StepIndex>,
}

impl Planner {
    fn find_index(&self, id: &Value) -> Result<StepIndex, String> {
        (self.indexes.get(id).copied()).ok_or_else(|| format!("no line has id {id}"))
    }

    fn add_entry(&mut self, entry: Entry) -> Result<(), String> {
        let index = self.steps.len() as StepIndex;
        let min_ms = self.steps.last().map_or(0, |step| step.at_ms);
        if !(f64::from(min_ms)..f64::from(i32::MAX)).contains(&entry.at_ms) {
            return Err(format!(
                "expected at_ms from {min_ms} to {}, got {}",
                i32::MAX,
                entry.at_ms
            ));
        }
        let after = (entry.after.iter().flatten()).map(|id| Ok((self.find_index(id)?, true)));
        let after = after.collect::<Result<_, String>>()?;
        self.predecessors.push(after);
        let (receipt, action) = if entry.op == Some(OperationName::Prove) {
            (
                require_field(entry.receipt, "receipt")?,
                self.plan_proof(index, &entry),
            )
        } else {
            let expected = entry
                .expected
                .as_ref()
                .map(ExpectedName::deserialize)
                .transpose();
            match expected.map_err(|error| error.to_string())? {
                Some(ExpectedName::Duplicate) => self.plan_duplicate(index, &entry)?,
                expected => self.plan_write(index, &entry, expected)?,
            }
        };
        let (at_ms, operator) = (entry.at_ms as u32, entry.operator.unwrap_or(index));
        self.steps.push(Step {
            at_ms,
            operator,
            receipt,
            action,
        });
        Ok(())
    }

    /// Makes `later` wait for the steps that `source` waits for.
    fn copy_predecessors(&mut self, source: StepIndex, later: StepIndex, is_explicit_copied: bool) {
        let copies: Vec<_> = (self.predecessors[source as usize].iter())
            .filter(|(earlier, is_explicit)| {
                *earlier != later && (is_explicit_copied || !is_explicit)
            })
            .map(|(earlier, _)| (*earlier, false))
            .collect();
        self.predecessors[later as usize].extend(copies);
    }

    fn plan_proof(&mut self, index: StepIndex, entry: &Entry) -> Action {
        let sweep_start =
            (entry.sweep.clone()).map(|sweep| *self.sweep_starts.entry(sweep).or_insert(index));
        if let Some(start) = sweep_start.filter(|start| *start != index) {
            // The first proof selects the checkpoint, which must have the effects that all need.
            let is_member = |earlier: &StepIndex| {
                let step = self.steps.get(*earlier as usize);
                step.is_some_and(|step| step.action == Action::Prove { sweep_start })
            };
            let earlier = self.predecessors[index as usize]
                .iter()
                .map(|(earlier, _)| *earlier);
            let copies: Vec<_> = earlier.filter(|earlier| !is_member(earlier)).collect();
            self.predecessors[start as usize]
                .extend(copies.into_iter().map(|earlier| (earlier, false)));
            self.predecessors[index as usize].push((start, false));
        }
        Action::Prove { sweep_start }
    }

    fn plan_duplicate(
        &mut self,
        index: StepIndex,
        entry: &Entry,
    ) -> Result<(ReceiptId, Action), String> {
        let id = require_field(entry.duplicate_of.as_ref(), "duplicate_of")?;
        let original = self.find_index(id)?;
        let (receipt, write_index) = match self.steps.get(original as usize) {
            Some(Step {
                receipt,
                action: Action::Write(_),
                ..
            }) => (*receipt, original),
            Some(Step {
                receipt,
                action: Action::Duplicate(first),
                ..
            }) => (*receipt, *first),
            _ => return Err(format!("duplicate_of {id} is not an earlier write")),
        };
        self.copy_predecessors(write_index, index, true);
        Ok((receipt, Action::Duplicate(write_index)))
    }

    fn plan_write(
        &mut self,
        index: StepIndex,
        entry: &Entry,
        expected: Option<ExpectedName>,
    ) -> Result<(ReceiptId, Action), String> {
        let receipt = require_field(entry.receipt, "receipt")?;
        let signer = require_field(entry.signer, "signer")?;
        let mut change = match require_field(entry.op, "op")? {
            OperationName::Transfer => Change::Transfer(require_field(entry.to, "to")?),
            OperationName::Pledge => Change::Pledge(require_field(entry.to, "to")?),
            OperationName::Lock => Change::Lock(require_field(entry.to, "to")?),
            OperationName::Settle => Change::Settle(require_field(entry.to, "to")?),
            OperationName::Swap => Change::Swap {
                to: require_field(entry.to, "to")?,
                other: VersionedReceipt {
                    id: require_field(entry.other_receipt, "other_receipt")?,
                    version: 0,
                },
            },
            OperationName::Release | OperationName::Prove => Change::Release,
        };
        let expected = match expected {
            Some(ExpectedName::Reject) => match require_field(entry.reason.as_ref(), "reason")? {
                reason if reason == "invalid_signature" => Expectation::InvalidSignature,
                reason => Expectation::Outcome(
                    Outcome::deserialize(reason).map_err(|error| error.to_string())?,
                ),
            },
            Some(ExpectedName::Race) if change.get_party().is_some() => {
                return Err("a deal cannot be in a race".to_owned());
            }
            Some(ExpectedName::Race) => {
                let race = require_field(entry.race.clone(), "race")?;
                Expectation::Race(*self.race_starts.entry(race).or_insert(index))
            }
            _ => Expectation::Outcome(Outcome::Committed),
        };
        let version = self.assign_version(index, (receipt, change), expected)?;
        if let Change::Swap { to, other } = change {
            let version = self.assign_version(index, (other.id, change), expected)?;
            change = Change::Swap {
                to,
                other: VersionedReceipt { version, ..other },
            };
        }
        Ok((
            receipt,
            Action::Write(Write {
                signer,
                version,
                change,
                expected,
            }),
        ))
    }

    fn assign_version(
        &mut self,
        index: StepIndex,
        (receipt, change): (ReceiptId, Change),
        expected: Expectation,
    ) -> Result<u32, String> {
        let plan = self.receipts.entry(receipt).or_default();
        let version = plan.version;
        let earlier = match expected {
            Expectation::InvalidSignature => Vec::new(),
            Expectation::Race(start) if start != index => {
                let first = self.steps[start as usize];
                let (Action::Write(write), true) = (first.action, first.receipt == receipt) else {
                    return Err(format!(
                        "expected receipt {} in this race, got {receipt}",
                        first.receipt
                    ));
                };
                plan.changes.push(index);
                self.copy_predecessors(start, index, false);
                return Ok(write.version);
            }
            Expectation::Race(_) | Expectation::Outcome(Outcome::Committed) => {
                plan.version += change.count_versions();
                let mut earlier = std::mem::replace(&mut plan.changes, vec![index]);
                earlier.append(&mut plan.rejections);
                earlier
            }
            Expectation::Outcome(_) => {
                plan.rejections.push(index);
                plan.changes.clone()
            }
        };
        self.predecessors[index as usize]
            .extend(earlier.into_iter().map(|earlier| (earlier, false)));
        Ok(version)
    }

    fn build_workload(self) -> Workload {
        let list_dependencies = |(later, predecessors): (StepIndex, Vec<(StepIndex, bool)>)| {
            (predecessors.into_iter()).map(move |(earlier, is_explicit)| Dependency {
                earlier,
                later,
                is_explicit,
            })
        };
        Workload {
            dependencies: sort_distinct(
                (0..)
                    .zip(self.predecessors)
                    .flat_map(list_dependencies)
                    .collect(),
            ),
            nonce_reads: Vec::new(),
            duration_ms: self.steps.last().map_or(0, |step| step.at_ms + 1),
            steps: self.steps,
        }
    }
}

/// Returns the first step that a dependency cycle keeps from running.
fn find_blocked_step(workload: &Workload) -> Option<usize> {
    let mut counts = workload.count_dependencies();
    let mut ready: Vec<_> = (0..counts.len() as StepIndex)
        .filter(|index| counts[*index as usize] == 0)
        .collect();
    while let Some(index) = ready.pop() {
        for dependency in workload.get_dependents(index) {
            counts[dependency.later as usize] -= 1;
            if counts[dependency.later as usize] == 0 {
                ready.push(dependency.later);
            }
        }
    }
    counts.iter().position(|count| *count > 0)
}

/// Parses a workload whose versions count from 0; see `Workload::add_initial_versions`.
pub fn parse_workload(reader: impl BufRead) -> Result<Workload, WorkloadError> {
    let mut planner = Planner::default();
    let (mut entries, mut line_numbers) = (Vec::new(), Vec::new());
    for (line_number, line) in (1..).zip(reader.lines()) {
        let build_error = |description| WorkloadError {
            line_number,
            description,
        };
        let line = line.map_err(|error| build_error(error.to_string()))?;
        if line.trim().is_empty() {
            continue;
        }
        let entry: Entry =
            serde_json::from_str(&line).map_err(|error| build_error(error.to_string()))?;
        if planner
            .indexes
            .insert(entry.id.clone(), entries.len() as StepIndex)
            .is_some()
        {
            return Err(build_error(format!("id {} is not unique", entry.id)));
        }
        entries.push(entry);
        line_numbers.push(line_number);
    }
    let build_error = |index: usize, description| WorkloadError {
        line_number: line_numbers[index],
        description,
    };
    for (index, entry) in entries.into_iter().enumerate() {
        planner
            .add_entry(entry)
            .map_err(|description| build_error(index, description))?;
    }
    let workload = planner.build_workload();
    match find_blocked_step(&workload) {
        Some(index) => Err(build_error(
            index,
            "its dependencies form a cycle".to_owned(),
        )),
        None => Ok(workload),
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    const EXAMPLE: &str = include_str!("../../tests/data/workload.jsonl");

    fn list_predecessors(workload: &Workload, later: StepIndex) -> Vec<StepIndex> {
        let dependencies = workload
            .dependencies
            .iter()
            .filter(|other| other.later == later);
        sort_distinct(dependencies.map(|dependency| dependency.earlier).collect())
    }

    #[test]
    fn assign_versions_and_dependencies() {
        let workload = parse_workload(EXAMPLE.as_bytes()).unwrap();
        let versions: Vec<_> = (0..11)
            .map(|index| workload.find_write(index).unwrap().1.version)
            .collect();
        assert_eq!(versions, [0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 4]);
        let expected: [&[StepIndex]; 14] = [
            &[],
            &[],
            &[0],
            &[],
            &[0, 2],
            &[4],
            &[4],
            &[4, 5, 6],
            &[7],
            &[7],
            &[8, 9],
            &[0],
            &[10],
            &[10, 12],
        ];
        for (later, expected) in (0..).zip(expected) {
            assert_eq!(
                list_predecessors(&workload, later),
                expected,
                "step {later}"
            );
        }
        assert_eq!(
            workload.steps[13].action,
            Action::Prove {
                sweep_start: Some(12)
            }
        );
    }

    #[test]
    fn order_a_swap_after_the_writes_on_both_receipts() {
        let lines = r#"{"id":0,"at_ms":0,"op":"lock","receipt":2,"signer":2,"to":3}
            {"id":1,"at_ms":0,"op":"settle","receipt":2,"signer":2,"to":3}
            {"id":2,"at_ms":0,"op":"swap","receipt":1,"signer":1,"to":3,"other_receipt":2}
            {"id":3,"at_ms":0,"op":"transfer","receipt":2,"signer":1,"to":4}"#;
        let workload = parse_workload(lines.as_bytes()).unwrap();
        let writes = [2, 3].map(|index| workload.find_write(index).unwrap().1);
        let (id, version, to) = (ReceiptId(2), 3, AccountId(3));
        let other = VersionedReceipt { id, version };
        assert_eq!(
            (writes[0].change, writes[1].version),
            (Change::Swap { to, other }, 4)
        );
        assert_eq!(
            [2, 3].map(|index| list_predecessors(&workload, index)),
            [[1], [2]]
        );
    }

    #[test]
    fn name_the_line_of_each_error() {
        let first = r#"{"id":1,"at_ms":5,"op":"prove","receipt":0}"#;
        for (second, expected) in [
            (
                r#"{"id":1,"at_ms":5,"op":"prove","receipt":0}"#,
                "not unique",
            ),
            (
                r#"{"id":2,"at_ms":4,"op":"prove","receipt":0}"#,
                "at_ms from 5",
            ),
            (
                r#"{"id":2,"at_ms":5,"op":"prove","receipt":0,"after":[3]}"#,
                "no line has id 3",
            ),
            (
                r#"{"id":2,"at_ms":5,"op":"prove","receipt":0,"after":[2]}"#,
                "cycle",
            ),
            (
                r#"{"id":2,"at_ms":5,"op":"pledge","receipt":0,"signer":0}"#,
                "`to`",
            ),
            (
                r#"{"id":2,"at_ms":5,"expected":"duplicate","duplicate_of":1}"#,
                "earlier write",
            ),
            (r#"{"id":2,"at_ms":5,"op":"burn"}"#, "unknown variant"),
        ] {
            let error = parse_workload(format!("{first}\n\n{second}").as_bytes()).unwrap_err();
            assert_eq!(error.line_number, 3, "{error}");
            assert!(error.description.contains(expected), "{error}");
        }
    }

    #[test]
    fn parse_mutated_files_without_panic() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut parsed_count = 0;
        for _ in 0..5_000 {
            let mut bytes = EXAMPLE.as_bytes().to_vec();
            bytes[rng.random_range(0..EXAMPLE.len())] = rng.random_range(b'-'..=b':');
            parsed_count += usize::from(parse_workload(bytes.as_slice()).is_ok());
        }
        assert!(parsed_count > 100, "parsed_count {parsed_count}");
    }
}
