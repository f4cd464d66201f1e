//! An independent model of the rules for receipts.
//!
//! A write with an unknown outcome may or may not have applied, so the model keeps every state
//! that a receipt can be in. Each observation, in execution order, must fit one of them.

use rayon::slice::ParallelSliceMut;
use vidalia_types::{Height, LEDGER_ACCOUNT, Outcome, ReceiptId};

use super::violation::{Check, Violations};
use crate::recording::{Change, History, ReceiptState, WriteRecord};

/// Orders events by receipt, height and index. Unknown writes have no height, and come first.
type EventKey = (ReceiptId, Option<Height>, u64);

#[derive(Clone, Copy)]
enum Event<'a> {
    UnknownWrite(&'a WriteRecord),
    Write(&'a WriteRecord, Outcome),
    Proof(&'a ReceiptState, Height),
    /// The state that a load started from.
    Start(&'a ReceiptState),
}

/// Returns whether `reason` is a correct reason to reject `write` in `state`.
fn is_rejection_correct(state: &ReceiptState, write: &WriteRecord, reason: Outcome) -> bool {
    let is_release = write.change == Change::Release;
    let is_settlement = matches!(write.change, Change::Settle(_));
    match reason {
        Outcome::Pledged if is_settlement => state.pledgee.is_some_and(|id| id != LEDGER_ACCOUNT),
        // A settlement makes the lock itself if that is missing.
        Outcome::VersionConflict if is_settlement && state.pledgee.is_none() => {
            write.version != state.version.wrapping_add(1)
        }
        Outcome::VersionConflict => write.version != state.version,
        Outcome::NotHolder => !is_release && write.signer != state.holder,
        Outcome::Pledged => !is_release && state.pledgee.is_some(),
        Outcome::NotPledgee => is_release && state.pledgee != Some(write.signer),
        // Other reasons concern state that is outside the model, such as accounts.
        _ => true,
    }
}

/// Returns the state after `write`, or `None` if the rules reject it.
fn apply_write(state: &ReceiptState, write: &WriteRecord) -> Option<ReceiptState> {
    let reasons = [
        Outcome::VersionConflict,
        Outcome::NotHolder,
        Outcome::Pledged,
        Outcome::NotPledgee,
    ];
    if reasons
        .iter()
        .any(|reason| is_rejection_correct(state, write, *reason))
    {
        return None;
    }
    let (holder, pledgee) = match write.change {
        Change::Transfer(to) => (to, None),
        Change::Pledge(to) => (state.holder, Some(to)),
        Change::Release => (state.holder, None),
        Change::Swap { to, .. } | Change::Settle(to) => (to, None),
        Change::Lock(_) => (state.holder, Some(LEDGER_ACCOUNT)),
    };
    let version = write.version.checked_add(write.change.count_versions())?;
    Some(ReceiptState {
        id: state.id,
        version,
        holder,
        pledgee,
    })
}

#[derive(Default)]
struct Model<'a> {
    /// Empty before the first observation and after a violation, until a state is observed.
    states: Vec<ReceiptState>,
    unknown_writes: Vec<&'a WriteRecord>,
}

impl<'a> Model<'a> {
    fn add_unknown_effects(&mut self) {
        let mut index = 0;
        while let Some(state) = self.states.get(index).copied() {
            for write in &self.unknown_writes {
                let next = apply_write(&state, write).filter(|next| !self.states.contains(next));
                self.states.extend(next);
            }
            index += 1;
        }
    }

    fn apply_event(&mut self, event: Event<'a>, violations: &mut Violations) {
        self.add_unknown_effects();
        let states = std::mem::take(&mut self.states);
        let is_possible = |state| states.is_empty() || states.contains(state);
        match event {
            Event::UnknownWrite(write) => self.unknown_writes.push(write),
            Event::Write(write, outcome) => {
                let get_next_state = |state: &ReceiptState| match outcome {
                    Outcome::Committed => apply_write(state, write),
                    // The other receipt may be the reason.
                    _ if matches!(write.change, Change::Swap { .. }) => Some(*state),
                    _ => is_rejection_correct(state, write, outcome).then_some(*state),
                };
                self.states.extend(states.iter().filter_map(get_next_state));
                if self.states.is_empty() && !states.is_empty() {
                    let description = format!("{write:?} is impossible in {states:?}");
                    violations.add_violation(Check::WriteModel, description);
                }
            }
            Event::Proof(state, height) => {
                if !is_possible(state) {
                    let description =
                        format!("expected one of {states:?} at height {height}, got {state:?}");
                    violations.add_violation(Check::ProofModel, description);
                }
                self.states.push(*state);
            }
            Event::Start(state) => {
                // Other clients may have written between two loads.
                let is_newer = states.iter().any(|other| other.version < state.version);
                if !is_possible(state) && !is_newer {
                    let description = format!("a later load read {state:?}, expected {states:?}");
                    violations.add_violation(Check::WriteModel, description);
                }
                self.states.push(*state);
            }
        }
    }
}

/// Replays `writes`, which are distinct, and the proofs of `histories`, one receipt at a time.
pub(super) fn check_receipts(
    histories: &[History],
    writes: &[WriteRecord],
    violations: &mut Violations,
) {
    let mut events: Vec<(EventKey, Event)> = Vec::new();
    let other_sides = Vec::from_iter(
        writes
            .iter()
            .flat_map(|write| write.iterate_sides().skip(1)),
    );
    for write in writes.iter().chain(&other_sides) {
        match write.execution {
            Some(execution) => {
                let key = (write.receipt, Some(execution.height), execution.index);
                events.push((key, Event::Write(write, execution.outcome)));
            }
            None if write.has_valid_signature => {
                events.push(((write.receipt, None, 0), Event::UnknownWrite(write)));
            }
            None => {}
        }
    }
    for history in histories {
        // Both follow every write of their height. A start state may be newer than a proof.
        for (state, height) in history.iterate_proved_states() {
            let key = (state.id, Some(height), u64::MAX - 1);
            events.push((key, Event::Proof(state, height)));
        }
        for state in &history.receipts {
            let key = (state.id, Some(history.header.start_height), u64::MAX);
            events.push((key, Event::Start(state)));
        }
    }
    events.par_sort_unstable_by_key(|(key, _)| *key);
    for receipt_events in events.chunk_by(|(left, _), (right, _)| left.0 == right.0) {
        let mut model = Model::default();
        for (_, event) in receipt_events {
            model.apply_event(*event, violations);
        }
    }
}
