//! Exhaustive search of the voting rule for a switch whose reports have outlasted restart documents,
//! as under protocol version 2. It restates `replica/src/running/handover.rs`.
//!
//! The leader is Byzantine: it proposes the final block at any time, and votes of any views add up. One of
//! the four recipients is Byzantine and always reports progress. The network can deliver any earlier report
//! as the latest. `cancellation.rs` shows that no chain commits both a cancellation and the final block.

use crate::{Counterexample, Violation, search::search_graph, state::HONEST_COUNT};

const MAX_RESTART_NUMBER: usize = 2;
/// The honest operators that form a quorum together with the Byzantine one.
const HONEST_QUORUM_COUNT: usize = HONEST_COUNT - 1;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Recipient {
    /// The restart number of the last committed block.
    committed_number: usize,
    /// That of the last executed block; `None` before the start of the ceremony.
    executed_number: Option<usize>,
    /// The greatest restart number in a progress report with a height above 0.
    reported_number: Option<usize>,
    has_erased_secrets: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    /// Whether the restart documents declare a loss.
    has_declared_loss: bool,
    restart_number: usize,
    /// Whether the chain of each restart number has committed a cancellation.
    has_cancellation: [bool; MAX_RESTART_NUMBER + 1],
    /// Sorted.
    recipients: [Recipient; HONEST_COUNT],
    /// The honest votes for a final block since the last restart.
    vote_count: usize,
}

/// A field is the index of a recipient.
#[derive(Clone, Copy, Debug)]
enum Step {
    CommitCancellation,
    ApplyDocument,
    VoteForFinalBlock,
    EraseSecrets(usize),
    CommitRestartBlock(usize),
    ExecuteBlocks(usize),
    LoadOldSnapshot(usize),
    ReportProgress(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// Only an honest leader defers the switch.
    NoVotingRule,
    /// A report counts whatever its restart number.
    CountEarlierReports,
    /// A recipient reports its height although it has erased its secrets.
    ReportWithoutSecrets,
    /// A recipient reports its height before it has executed the restart block.
    ReportBeforeExecution,
}

impl Recipient {
    /// Restates `Running::has_outdated_report`.
    fn has_outdated_report(&self, mutation: Option<Mutation>) -> bool {
        let is_behind = self.executed_number < Some(self.committed_number)
            && mutation != Some(Mutation::ReportBeforeExecution);
        let has_lost_share = self.executed_number.is_some()
            && self.has_erased_secrets
            && mutation != Some(Mutation::ReportWithoutSecrets);
        self.committed_number > 0 && (is_behind || has_lost_share)
    }
}

impl State {
    /// Restates the refusal in `Running::report_executed_state`.
    fn should_defer_switch(&self, mutation: Option<Mutation>) -> bool {
        let min_number = match mutation {
            Some(Mutation::NoVotingRule) => return false,
            Some(Mutation::CountEarlierReports) => 0,
            _ => self.restart_number,
        };
        let followers = (self.recipients.iter())
            .filter(|recipient| recipient.reported_number >= Some(min_number));
        let min_count = match self.has_declared_loss {
            true => HONEST_COUNT,
            false => HONEST_QUORUM_COUNT,
        };
        self.restart_number > 0 && followers.count() < min_count
    }

    fn apply_step(mut self, step: Step, mutation: Option<Mutation>) -> Self {
        match step {
            Step::CommitCancellation => self.has_cancellation[self.restart_number] = true,
            Step::ApplyDocument => {
                self.restart_number = (self.restart_number + 1).min(MAX_RESTART_NUMBER);
                self.vote_count = 0;
            }
            Step::VoteForFinalBlock => {
                let is_ready = !self.has_cancellation[self.restart_number];
                self.vote_count += usize::from(is_ready && !self.should_defer_switch(mutation));
            }
            Step::EraseSecrets(index) => {
                let recipient = &mut self.recipients[index];
                recipient.has_erased_secrets |= self.has_cancellation[recipient.committed_number];
            }
            Step::CommitRestartBlock(index) => {
                let number = &mut self.recipients[index].committed_number;
                *number = (*number + 1).min(self.restart_number);
            }
            Step::ExecuteBlocks(index) => {
                let recipient = &mut self.recipients[index];
                let next_number = recipient.executed_number.map_or(0, |number| number + 1);
                recipient.executed_number = Some(next_number.min(recipient.committed_number));
            }
            Step::LoadOldSnapshot(index) => self.recipients[index].executed_number = None,
            Step::ReportProgress(index) => {
                let recipient = &mut self.recipients[index];
                if !recipient.has_outdated_report(mutation) {
                    recipient.reported_number = Some(recipient.committed_number);
                }
            }
        }
        self.recipients.sort();
        self
    }

    fn has_switched(&self) -> bool {
        self.vote_count >= HONEST_QUORUM_COUNT
    }
}

fn search_states(
    mutation: Option<Mutation>,
    min_holder_count: usize,
) -> Result<usize, Counterexample> {
    search_states_from(State::default(), mutation, min_holder_count)
}

/// Checks that at least `min_holder_count` honest recipients have their secrets at the switch.
fn search_states_from(
    initial_state: State,
    mutation: Option<Mutation>,
    min_holder_count: usize,
) -> Result<usize, Counterexample> {
    use Step::*;
    let list_successors = |state: &State| {
        let recipient_steps = [
            EraseSecrets,
            CommitRestartBlock,
            ExecuteBlocks,
            LoadOldSnapshot,
            ReportProgress,
        ];
        (recipient_steps.into_iter())
            .flat_map(|build_step| (0..HONEST_COUNT).map(build_step))
            .chain([CommitCancellation, ApplyDocument, VoteForFinalBlock])
            .filter(|_| !state.has_switched())
            .map(|step| (step, state.apply_step(step, mutation)))
            .collect()
    };
    search_graph(initial_state, list_successors, |state| {
        let holders = (state.recipients.iter()).filter(|recipient| !recipient.has_erased_secrets);
        (state.has_switched() && holders.count() < min_holder_count)
            .then_some(Violation::SwitchToErasedShares)
    })
}

#[test]
fn check_that_no_switch_follows_the_erasure_of_over_a_third_of_the_shares() {
    let result = search_states(None, HONEST_QUORUM_COUNT);
    let state_count = result.unwrap_or_else(|failure| panic!("{failure:#?}"));
    println!("{state_count} states");
}

#[test]
fn refute_weaker_rules_of_the_deferral() {
    use Mutation::*;
    for mutation in [
        NoVotingRule,
        CountEarlierReports,
        ReportWithoutSecrets,
        ReportBeforeExecution,
    ] {
        let result = search_states(Some(mutation), HONEST_QUORUM_COUNT);
        assert!(result.is_err(), "{mutation:?} is not refuted");
    }
}

#[test]
fn check_that_honest_recipients_hold_a_quorum_of_shares_after_a_declared_loss() {
    let initial_state = State {
        has_declared_loss: true,
        ..State::default()
    };
    search_states_from(initial_state, None, HONEST_COUNT)
        .unwrap_or_else(|failure| panic!("{failure:#?}"));
}

#[test]
#[should_panic(expected = "known issue: a Byzantine recipient's report hides an erased share")]
fn check_that_honest_recipients_hold_a_quorum_of_shares_after_a_restart() {
    assert!(
        search_states(None, HONEST_COUNT).is_ok(),
        "known issue: a Byzantine recipient's report hides an erased share"
    );
}
