//! Exhaustive search of the ancestry rules of `ChainGuard` (`docs/protocol/sync.md#ancestry`).
//!
//! Three honest members and one Byzantine member handle two restart documents, or one and a change
//! of the epoch. Member 0 probes. Its clock may call any block recent, and the Byzantine member reports
//! anything. A mutation gives the production type the inputs that a weaker rule would act on.

mod member;

use vidalia_guard::{ChainGuard, ChainReport, SignedBlock};
use vidalia_model_check::{Counterexample, search_graph};
use vidalia_types::{Epoch, OperatorId, RestartId};

use self::member::{Member, NEXT_EPOCH_ID, build_committee, build_id};

const HONEST_COUNT: usize = 3;
/// The honest part of a quorum, which is also `f + 1`.
const HONEST_QUORUM: usize = 2;
const BYZANTINE: OperatorId = OperatorId(3);
const DOCUMENT_COUNT: u16 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// A reply from before the start counts, as without a nonce.
    AcceptOldReply,
    /// `f + 1` reports count as a quorum's.
    CountTooFewReports,
    /// A block that the local clock calls recent needs no reports.
    TrustClock,
    /// A member without data reports no restart.
    ReportOnlyLoadedChain,
    OmitEndorsement,
    /// An endorsement bounds all blocks, and not only restart blocks.
    BoundByEndorsement,
    /// An introduction needs no group signature.
    AcceptUnprovedCommittee,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Violation {
    LostBlockAccepted,
    SupersededRestartFollowed,
    /// Member 0 accepts certificates of a committee that has not taken over.
    UnprovedEpochAccepted,
    /// Member 0 cannot fetch what the honest members need it to hold.
    Stall,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Endorse(usize, u16),
    Apply(usize, u16),
    Follow(u16),
    RecordCommit,
    Switch(usize),
    RestartProcess(usize),
    WipeData(usize),
    ReceiveReport(usize),
    ReceiveFalseReport(RestartId),
    /// Member 0 gets a proof of the next committee, from anyone and at any time.
    ReceiveIntroduction,
    /// Member 0 commits a block that its clock calls recent, and all reports then expire.
    BecomeCurrent,
}

#[derive(Clone, Hash)]
struct State {
    members: [Member; HONEST_COUNT],
    /// The restart number under which a quorum has signed the handover.
    handover_number: Option<u16>,
    /// The last document that `f + 1` honest members had applied when the process of member 0 started.
    effective_number: u16,
    /// The last document that was complete at that time.
    complete_number: u16,
    /// The honest members whose reports member 0 holds.
    reporter_bits: u8,
}

impl State {
    fn find_last_number(&self, is_match: impl Fn(&Member, u16) -> bool) -> u16 {
        let has_quorum = |number: &u16| {
            let matching = self
                .members
                .iter()
                .filter(|member| is_match(member, *number));
            matching.count() >= HONEST_QUORUM
        };
        (1..=DOCUMENT_COUNT).rfind(has_quorum).unwrap_or(0)
    }

    fn is_complete(&self, number: u16) -> bool {
        self.find_last_number(|member, other| other == number && member.has_endorsed(number)) > 0
    }

    /// Returns the restart number under which the epoch has ended, or can end now.
    fn find_handover_number(&self) -> Option<u16> {
        let can_sign = |number: &u16| {
            let signers = self
                .members
                .iter()
                .filter(|member| member.may_sign_handover(*number));
            signers.count() >= HONEST_QUORUM
        };
        (self.handover_number).or_else(|| (0..=DOCUMENT_COUNT).find(can_sign))
    }

    fn start_process(&mut self, index: usize) {
        self.members[index].start_process();
        if index == 0 {
            self.reporter_bits = 0;
            self.effective_number = self.find_last_number(Member::has_applied);
            self.complete_number = self.find_last_number(Member::has_endorsed);
        }
    }
}

#[derive(Clone, Copy)]
struct Model {
    has_switch: bool,
    mutation: Option<Mutation>,
}

impl Model {
    fn list_steps(self) -> Vec<Step> {
        let numbers = 1..=DOCUMENT_COUNT - u16::from(self.has_switch);
        let mut steps = vec![Step::BecomeCurrent, Step::WipeData(0), Step::WipeData(1)];
        steps.push(Step::RecordCommit);
        steps.extend(self.has_switch.then_some(Step::ReceiveIntroduction));
        for index in 0..HONEST_COUNT {
            steps.extend([Step::RestartProcess(index), Step::ReceiveReport(index)]);
            steps.extend(self.has_switch.then_some(Step::Switch(index)));
            for number in numbers.clone() {
                steps.extend([Step::Endorse(index, number), Step::Apply(index, number)]);
            }
        }
        steps.extend(numbers.map(Step::Follow));
        steps.extend((0..=DOCUMENT_COUNT).map(|number| Step::ReceiveFalseReport(build_id(number))));
        steps
    }

    fn build_report(self, member: &Member) -> ChainReport {
        let mut report = member.guard.build_report();
        match self.mutation {
            Some(Mutation::OmitEndorsement) => report.endorsed_id = RestartId::default(),
            Some(Mutation::ReportOnlyLoadedChain) if member.data_id.is_none() => {
                report.reached_id = RestartId::default()
            }
            Some(Mutation::BoundByEndorsement) => {
                report.reached_id = report.reached_id.max(report.endorsed_id)
            }
            _ => {}
        }
        report
    }

    fn receive_false_report(self, guard: &mut ChainGuard, reached_id: RestartId) {
        let report = ChainReport {
            reached_id,
            ..ChainReport::default()
        };
        guard.record_report(BYZANTINE, report);
        match self.mutation {
            Some(Mutation::CountTooFewReports) => guard.record_report(OperatorId(2), report),
            Some(Mutation::AcceptOldReply) => {
                guard.record_report(OperatorId(2), Member::new().guard.build_report())
            }
            _ => {}
        }
    }

    fn try_become_current(self, guard: &mut ChainGuard) -> Option<()> {
        let ids = (0..=BYZANTINE.0).map(OperatorId);
        if self.mutation == Some(Mutation::TrustClock) {
            (ids.clone()).for_each(|id| guard.record_report(id, ChainReport::default()));
        }
        guard.set_block_recent(true);
        ids.for_each(|id| guard.expire_report(id));
        guard.is_current().then_some(())
    }

    fn apply_step(self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            // A report that comes again can also come only then, and what a peer does after its
            // report can wait until member 0 has dropped that.
            Step::ReceiveReport(index)
            | Step::Endorse(index @ 1.., _)
            | Step::Apply(index @ 1.., _)
            | Step::Switch(index @ 1..)
            | Step::RestartProcess(index @ 1..)
            | Step::WipeData(index @ 1..)
                if state.reporter_bits >> index & 1 == 1 =>
            {
                return None;
            }
            Step::Endorse(index, number) => {
                next.members[index].try_endorse(number)?;
                next.start_process(index);
            }
            Step::Apply(index, number) => {
                state.is_complete(number).then_some(())?;
                next.members[index].try_apply(number)?;
                next.start_process(index);
            }
            Step::Follow(number) => {
                state.is_complete(number).then_some(())?;
                next.members[0].try_follow(number)?;
            }
            Step::RecordCommit => next.members[0].try_record_commit()?,
            Step::Switch(index) => {
                next.handover_number = state.find_handover_number();
                next.members[index].try_switch(next.handover_number?)?;
            }
            Step::RestartProcess(index) => next.start_process(index),
            Step::WipeData(index) => {
                next.members[index].data_id = None;
                next.start_process(index);
            }
            Step::ReceiveReport(index) => {
                let report = self.build_report(&state.members[index]);
                next.reporter_bits |= 1 << index;
                (next.members[0].guard).record_report(OperatorId(index as u16), report)
            }
            Step::ReceiveFalseReport(id) => {
                self.receive_false_report(&mut next.members[0].guard, id)
            }
            Step::ReceiveIntroduction => {
                let is_forged = self.mutation == Some(Mutation::AcceptUnprovedCommittee);
                (state.handover_number.is_some() || is_forged).then_some(())?;
                next.members[0].set_committee(NEXT_EPOCH_ID.epoch)
            }
            Step::BecomeCurrent => {
                state.members[0].data_id?;
                next.reporter_bits = 0;
                self.try_become_current(&mut next.members[0].guard)?
            }
        }
        Some(next)
    }

    /// Returns whether member 0, with the reports of all honest members, refuses the base of a
    /// further document although none is applied, or a restart that the others have applied last.
    fn is_stalled(self, state: &State) -> bool {
        let mut guard = state.members[0].guard.clone();
        for (member, id) in state.members.iter().zip(0..) {
            guard.record_report(OperatorId(id), self.build_report(member));
        }
        let ids = state
            .members
            .each_ref()
            .map(|member| member.signed.get_restart_id());
        let number = state.find_last_number(Member::has_applied);
        let is_last = |member: &Member| member.get_last_id() <= build_id(number);
        (ids == [build_id(0); HONEST_COUNT] && !guard.may_accept_id(build_id(0)))
            || (number > 0
                && state.members.iter().all(is_last)
                && !guard.may_follow_restart(build_id(number)))
    }

    fn has_violation(self, state: &State, violation: Violation) -> bool {
        let member = &state.members[0];
        match violation {
            Violation::LostBlockAccepted => (0..state.effective_number)
                .any(|number| member.guard.may_accept_id(build_id(number))),
            Violation::SupersededRestartFollowed => (1..state.complete_number).any(|number| {
                !member.has_applied(number) && member.guard.may_follow_restart(build_id(number))
            }),
            Violation::UnprovedEpochAccepted => {
                state.handover_number.is_none() && member.guard.may_accept_id(NEXT_EPOCH_ID)
            }
            Violation::Stall => self.is_stalled(state),
        }
    }

    fn search_states(self, violations: &[Violation]) -> Result<usize, Counterexample<Violation>> {
        let initial = State {
            members: std::array::from_fn(|_| Member::new()),
            handover_number: None,
            effective_number: 0,
            complete_number: 0,
            reporter_bits: 0,
        };
        let steps = self.list_steps();
        let list_successors = |state: &State| {
            let apply_step = |step: &Step| Some((*step, self.apply_step(state, *step)?));
            steps.iter().filter_map(apply_step).collect()
        };
        search_graph(initial, list_successors, |state| {
            (violations.iter().copied()).find(|violation| self.has_violation(state, *violation))
        })
    }
}

fn check_all_properties(has_switch: bool) {
    use Violation::*;
    let model = Model {
        has_switch,
        mutation: None,
    };
    let result = model.search_states(&[
        LostBlockAccepted,
        SupersededRestartFollowed,
        UnprovedEpochAccepted,
        Stall,
    ]);
    println!("{} states", result.unwrap());
}

#[test]
fn accept_no_lost_block_and_never_stall_with_two_documents() {
    check_all_properties(false)
}

#[test]
fn accept_no_lost_block_and_never_stall_across_a_switch() {
    check_all_properties(true)
}

#[test]
fn refute_each_weakening() {
    for (mutation, expected) in [
        (Mutation::AcceptOldReply, Violation::LostBlockAccepted),
        (Mutation::CountTooFewReports, Violation::LostBlockAccepted),
        (Mutation::TrustClock, Violation::LostBlockAccepted),
        (
            Mutation::ReportOnlyLoadedChain,
            Violation::LostBlockAccepted,
        ),
        (
            Mutation::OmitEndorsement,
            Violation::SupersededRestartFollowed,
        ),
        (Mutation::BoundByEndorsement, Violation::Stall),
        (
            Mutation::AcceptUnprovedCommittee,
            Violation::UnprovedEpochAccepted,
        ),
    ] {
        let model = Model {
            has_switch: mutation == Mutation::AcceptUnprovedCommittee,
            mutation: Some(mutation),
        };
        let result = model.search_states(&[expected]);
        println!(
            "{mutation:?}: {:?}",
            result.expect_err("no counterexample").steps
        );
    }
}

/// Former members know no restart of the next committee.
#[test]
fn accept_no_epoch_after_that_of_the_reporting_committee() {
    let mut guard = ChainGuard::new(SignedBlock::default(), None);
    guard.set_committee(&build_committee(Epoch(1), 0..4));
    (0..4).for_each(|id| guard.record_report(OperatorId(id), ChainReport::default()));
    let ids = [build_id(0), NEXT_EPOCH_ID];
    assert_eq!(ids.map(|id| guard.may_accept_id(id)), [true, false]);
    guard.set_committee(&build_committee(Epoch(2), 2..6));
    assert_eq!(ids.map(|id| guard.may_accept_id(id)), [false, false]);
    guard.record_report(OperatorId(4), ChainReport::default());
    assert_eq!(ids.map(|id| guard.may_accept_id(id)), [true, true]);
}
