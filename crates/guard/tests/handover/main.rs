//! Exhaustive search of the handover rules at four members, one of them Byzantine.
//!
//! A final block has committed. The Byzantine member shows that commit at any time, and signs
//! everything, so a quorum is any two honest members. Documents keep or abandon the block in any
//! order. The next committee signs once a handover exists, and erases its shares once a block follows
//! a restart block. A declared loss also abandons the snapshot of the final block's parent.
//! `journal/measurements/model-check-searches.md` has the bounds.

mod member;

use std::{cell::RefCell, collections::BTreeMap};

use member::{Document, Event, Member, is_snapshot_confirmed};
use vidalia_model_check::{Counterexample, search_graph};

const HONEST_COUNT: usize = 3;

struct Model {
    document_count: u16,
    /// Whether the documents that abandon the final block declare it and its parent lost.
    has_loss: bool,
    mutation: Option<Mutation>,
}

/// A deliberate error in the rules, which the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    /// The commit of the final block lets the next committee sign.
    CommitEndsEpoch,
    NoRestartNumber,
    SignBeforeRecord,
    SignAfterEndorsing,
    EndorseDespiteFinalBlock,
    LossOverridesFinalBlock,
    /// A member loses its signed block together with its data, and continues.
    ForgetFinalBlock,
    /// The endorsement of a document with a final base counts as a signature on the handover.
    EndorsementIsHandover,
    /// A member that has reached a restart block endorses a document with the final base.
    AbandonRestartBlock,
    /// The restart block itself makes the next committee erase its shares.
    CancelAtRestartBlock,
    /// A member that has recorded the final block applies no document that abandons it.
    NeverReplaceFinalBlock,
    /// The commit of the final block confirms a snapshot.
    CommitConfirmsSnapshot,
    /// A handover confirms a snapshot of an earlier restart number.
    LaterHandoverConfirmsSnapshot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Violation {
    /// Both committees can sign.
    Fork,
    /// The next committee takes over after it has erased its shares.
    LostKey,
    /// A certificate confirms a snapshot that the latest complete document declares lost.
    LostSnapshotConfirmed,
    /// The honest members cannot resume without the Byzantine one.
    Halt,
}

/// The honest members in ascending order, as indices into `Search::members`.
type State = [usize; HONEST_COUNT];

/// Evaluates each event once for each distinct member.
struct Search<'a> {
    model: &'a Model,
    events: Vec<Event>,
    members: Vec<Member>,
    indices: BTreeMap<Member, usize>,
    /// For each member and each of `events`, the resulting member.
    transitions: Vec<Vec<Option<usize>>>,
}

fn list_documents(numbers: impl Iterator<Item = u16>) -> impl Iterator<Item = Document> {
    numbers.flat_map(|number| {
        [false, true].map(|is_base_final| Document {
            number,
            is_base_final,
        })
    })
}

/// Returns the bits that at least two of `masks` have.
fn find_quorum_bits([first, second, third]: [u16; HONEST_COUNT]) -> u16 {
    (first & second) | (first & third) | (second & third)
}

impl<'a> Search<'a> {
    fn new(model: &'a Model) -> Self {
        let mut events = vec![Event::RecordRestart, Event::ReceiveFinalCommit(0)];
        events.extend([false, true].map(|loses_data| Event::Crash { loses_data }));
        for document in list_documents(1..=model.document_count) {
            events.extend([Event::Endorse(document), Event::Apply(document)]);
            match document.is_base_final {
                true => events.push(Event::ReceiveFinalCommit(document.number)),
                false => events.extend([false, true].map(|is_writing_final_block| {
                    Event::FollowRestart {
                        document,
                        is_writing_final_block,
                    }
                })),
            }
        }
        let initial = Member::new(model);
        let mut search = Self {
            model,
            events,
            members: vec![initial.clone()],
            indices: BTreeMap::from([(initial, 0)]),
            transitions: Vec::new(),
        };
        while let Some(member) = search.members.get(search.transitions.len()).cloned() {
            let successors = search.events.clone().into_iter().map(|event| {
                let next = member.apply_event(model, event)?;
                Some(*search.indices.entry(next).or_insert_with_key(|next| {
                    search.members.push(next.clone());
                    search.members.len() - 1
                }))
            });
            let successors = successors.collect();
            search.transitions.push(successors);
        }
        search
    }

    fn find_quorum_bits(&self, state: &State, get_mask: fn(&Member) -> u16) -> u16 {
        find_quorum_bits(state.map(|index| get_mask(&self.members[index])))
    }

    fn list_successors(&self, state: &State) -> Vec<((usize, Event), State)> {
        let complete = self.find_quorum_bits(state, |member| member.endorsements);
        let is_enabled = |event: Event| match event {
            Event::Apply(document) | Event::FollowRestart { document, .. } => {
                complete & document.get_bit() != 0
            }
            Event::ReceiveFinalCommit(number @ 1..) => {
                complete
                    & Document {
                        number,
                        is_base_final: true,
                    }
                    .get_bit()
                    != 0
            }
            _ => true,
        };
        let mut successors = Vec::new();
        for (position, index) in state.iter().enumerate() {
            for (event, next_index) in self.events.iter().zip(&self.transitions[*index]) {
                if let Some(next_index) =
                    next_index.filter(|next| next != index && is_enabled(*event))
                {
                    let mut next = *state;
                    next[position] = next_index;
                    next.sort_unstable();
                    successors.push(((position, *event), next));
                }
            }
        }
        successors
    }

    /// Follows the runbook without the Byzantine member: all apply the latest document that one has
    /// reached, and then endorse and apply one more. Returns whether `member` then signs or votes.
    fn can_resume(&self, member: usize, reached: Option<Document>, is_base_final: bool) -> bool {
        let number = self.model.document_count + 1;
        let document = Document {
            number,
            is_base_final,
        };
        let mut events = (reached.map(Event::Apply).into_iter())
            .chain([Event::Endorse(document), Event::Apply(document)]);
        events
            .try_fold(self.members[member].clone(), |member, event| {
                member.apply_event(self.model, event)
            })
            .is_some_and(|member| (member.handovers | member.votes) >> number == 1)
    }

    fn is_lost_snapshot_confirmed(&self, state: &State) -> bool {
        let complete = self.find_quorum_bits(state, |member| member.endorsements);
        let latest = list_documents(1..=self.model.document_count)
            .filter(|document| complete & document.get_bit() != 0)
            .max();
        // A chain that has continued after a restart block can end in another final block.
        let handover_bits = self.find_quorum_bits(state, |member| member.handovers)
            | self.find_quorum_bits(state, |member| member.votes);
        self.model.has_loss
            && latest.is_some_and(|document| !document.is_base_final)
            && is_snapshot_confirmed(self.model, handover_bits)
    }

    fn find_violation(
        &self,
        state: &State,
        can_resume: impl Fn(usize, Option<Document>, bool) -> bool,
    ) -> Option<Violation> {
        let (members, mutation) = (state.map(|index| &self.members[index]), self.model.mutation);
        let has_taken_over = mutation == Some(Mutation::CommitEndsEpoch)
            || self.find_quorum_bits(state, |member| member.handovers) != 0;
        let complete = self.find_quorum_bits(state, |member| member.endorsements);
        let has_restart_block = list_documents(1..=self.model.document_count)
            .any(|document| !document.is_base_final && complete & document.get_bit() != 0);
        let reached = (members
            .iter()
            .filter_map(|member| member.find_reached_document()))
        .max();
        let is_base_final = reached.map_or(
            members.iter().any(|member| member.has_final_block()),
            |document| document.is_base_final,
        );
        if has_taken_over && self.find_quorum_bits(state, |member| member.votes) != 0 {
            Some(Violation::Fork)
        } else if has_taken_over
            && has_restart_block
            && mutation == Some(Mutation::CancelAtRestartBlock)
        {
            Some(Violation::LostKey)
        } else if mutation != Some(Mutation::LossOverridesFinalBlock)
            && self.is_lost_snapshot_confirmed(state)
        {
            Some(Violation::LostSnapshotConfirmed)
        } else if mutation.is_none_or(|mutation| mutation == Mutation::NeverReplaceFinalBlock)
            && (members.iter().any(|member| member.is_stuck())
                || !state
                    .iter()
                    .all(|index| can_resume(*index, reached, is_base_final)))
        {
            Some(Violation::Halt)
        } else {
            None
        }
    }
}

fn search_states(model: &Model) -> Result<usize, Counterexample<Violation>> {
    let (search, verdicts) = (Search::new(model), RefCell::new(BTreeMap::new()));
    let can_resume = |member, reached, is_base_final| {
        *(verdicts
            .borrow_mut()
            .entry((member, reached, is_base_final)))
        .or_insert_with(|| search.can_resume(member, reached, is_base_final))
    };
    search_graph(
        [0; HONEST_COUNT],
        |state| search.list_successors(state),
        |state| search.find_violation(state, can_resume),
    )
}

fn check_rules(document_count: u16, has_loss: bool) {
    let model = Model {
        document_count,
        has_loss,
        mutation: None,
    };
    let state_count = search_states(&model).unwrap();
    println!("{state_count} states");
    assert!(state_count > 10_000);
}

#[test]
fn check_that_one_committee_signs_and_the_honest_members_can_resume() {
    check_rules(3, false);
}

#[test]
fn check_that_one_committee_signs_and_no_lost_snapshot_is_confirmed() {
    check_rules(3, true);
}

#[test]
fn refute_each_weakened_handover_rule() {
    use Mutation::*;
    for (mutation, expected) in [
        (CommitEndsEpoch, Violation::Fork),
        (NoRestartNumber, Violation::Fork),
        (SignBeforeRecord, Violation::Fork),
        (SignAfterEndorsing, Violation::Fork),
        (EndorseDespiteFinalBlock, Violation::Fork),
        (LossOverridesFinalBlock, Violation::Fork),
        (ForgetFinalBlock, Violation::Fork),
        (EndorsementIsHandover, Violation::Fork),
        (AbandonRestartBlock, Violation::Fork),
        (CancelAtRestartBlock, Violation::LostKey),
        (NeverReplaceFinalBlock, Violation::Halt),
        (CommitConfirmsSnapshot, Violation::LostSnapshotConfirmed),
        (
            LaterHandoverConfirmsSnapshot,
            Violation::LostSnapshotConfirmed,
        ),
    ] {
        let model = Model {
            document_count: 3,
            has_loss: mutation == LossOverridesFinalBlock
                || expected == Violation::LostSnapshotConfirmed,
            mutation: Some(mutation),
        };
        let counterexample = search_states(&model).expect_err(&format!("{mutation:?}"));
        println!("{mutation:?}: {:?}", counterexample.steps);
        assert_eq!(counterexample.violation, expected, "{mutation:?}");
    }
}
