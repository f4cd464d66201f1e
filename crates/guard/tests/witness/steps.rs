//! The steps of the model. Every decision of an operator is one of `ChainGuard` or `safety`.

use vidalia_consensus::safety::{self, MAX_OPENING_INDEX};
use vidalia_guard::{
    Capability, SignedBlock, WitnessAnswer, build_lost_vote_state, is_vote_log_unwitnessed,
    select_vote_state,
};
use vidalia_types::{BlockHash, Epoch, OperatorId, Round, SafetyState, View};

use crate::{Model, Mutation, state::*};

/// The fields appear only in counterexamples.
#[expect(dead_code)]
#[derive(Debug)]
pub enum Step {
    Vote {
        block: Block,
        voter_bitmap: u8,
    },
    VoteLate {
        absent: usize,
    },
    Sign {
        operator: usize,
        block: usize,
    },
    Endorse(usize),
    EnterEpoch(usize),
    Restore(usize),
    Reboot {
        operator: usize,
        is_restored: bool,
    },
    ReturnVolume {
        operator: usize,
        outage: Outage,
        logged: Votes,
    },
    Answer {
        asker: usize,
        members: [usize; 2],
    },
}

/// Why a start has lacked the intact log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    Unmounted,
    RebootedUnmounted,
    /// The log's last vote is unreadable.
    RebootedDamaged,
}

/// Stands for `f + 1` members of epoch 0 that are not in the next committee.
const FORMER_MEMBERS: [usize; 2] = [OPERATOR_COUNT; 2];

type Successors = Vec<(Step, State)>;

impl Model {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns the vote state after a vote for `block`. Leaders are arbitrary, because a restored one
    /// proposes twice, and any later view can be entered.
    fn try_vote(&self, state: &State, operator: &Operator, block: Block) -> Option<Votes> {
        if operator.is_byzantine {
            return Some(operator.votes);
        }
        let mut safety = SafetyState::from(operator.votes);
        safety.view_certificate.view = block.round.view.max(operator.votes.view);
        let parent_round = state.get_round(block.parent, block.epoch);
        let min_round = (operator.guard.get_signed_block()).get_min_parent_round(block.epoch);
        let may_vote = safety.epoch == block.epoch
            && safety::check_vote(&safety, block.round, parent_round, true).is_ok()
            && safety::covers_signed_block(parent_round, min_round)
            && operator.has_capability(Capability::Vote);
        let vote = build_certificate(block.round).data;
        safety::record_vote(&mut safety, vote, build_certificate(parent_round));
        may_vote.then(|| safety.into())
    }

    /// Returns the state after the operators of `voter_bitmap` have reached their `votes`.
    fn try_apply_votes(
        &self,
        state: &State,
        votes: &[Option<Votes>],
        voter_bitmap: u8,
    ) -> Option<State> {
        let voters = (0..OPERATOR_COUNT).filter(|index| voter_bitmap >> index & 1 == 1);
        let mut next =
            (voters.clone().all(|index| votes[index].is_some())).then(|| state.clone())?;
        for index in voters {
            let operator = &mut next.operators[index];
            let previous = std::mem::replace(&mut operator.votes, votes[index]?);
            if self.has_missing_volumes || self.has_mutation(Mutation::LateWitnessWrite) {
                operator.previous_votes = previous;
            }
        }
        Some(next)
    }

    fn list_proposals(&self, state: &State) -> Vec<Block> {
        let mut proposals = Vec::new();
        for (parent, parent_block) in state.blocks.iter().enumerate() {
            let is_handed_over = parent_block.is_final && state.is_group_signed(parent);
            let next_epoch = is_handed_over.then_some(parent_block.epoch.get_next());
            let epochs = next_epoch.into_iter().chain([parent_block.epoch]);
            for epoch in epochs.filter(|epoch| !self.starts_after_handover || *epoch == Epoch(1)) {
                let parent_round = state.get_round(parent, epoch);
                let openings = (0..self.view_count).map(|view| Round {
                    view: View(view),
                    index: MAX_OPENING_INDEX,
                });
                let next_round = (parent_round.index > 0).then_some(parent_round.get_next());
                for round in openings
                    .filter(|round| *round > parent_round)
                    .chain(next_round)
                {
                    let block = Block {
                        epoch,
                        round,
                        parent,
                        is_final: false,
                    };
                    proposals.push(block);
                    if self.has_final_blocks && epoch == Epoch(0) && !state.is_after_final(&block) {
                        proposals.push(Block {
                            is_final: true,
                            ..block
                        });
                    }
                }
            }
        }
        proposals
    }

    fn list_votes(&self, state: &State, successors: &mut Successors) {
        for block in self.list_proposals(state) {
            let votes =
                (state.operators.each_ref()).map(|operator| self.try_vote(state, operator, block));
            for voter_bitmap in 1..15_u8 {
                let is_quorum = voter_bitmap.count_ones() as usize == QUORUM;
                if (is_quorum || (self.has_votes_in_flight && !state.has_opened_ballot))
                    && let Some(mut next) = self.try_apply_votes(state, &votes, voter_bitmap)
                {
                    if is_quorum {
                        next.blocks.push(block);
                    } else {
                        (next.ballot, next.has_opened_ballot) = (Some(block), true);
                        for (index, operator) in next.operators.iter_mut().enumerate() {
                            operator.ballot.has_voted = voter_bitmap >> index & 1 == 1;
                        }
                    }
                    successors.push((
                        Step::Vote {
                            block,
                            voter_bitmap,
                        },
                        next,
                    ));
                }
            }
        }
    }

    fn list_late_votes(&self, state: &State, block: Block, successors: &mut Successors) {
        let votes = state
            .operators
            .each_ref()
            .map(|operator| match operator.ballot {
                ballot if ballot.has_voted => Some(operator.votes),
                ballot if ballot.is_expired => None,
                _ => self.try_vote(state, operator, block),
            });
        for absent in 0..OPERATOR_COUNT {
            if let Some(mut next) = self.try_apply_votes(state, &votes, !(1 << absent)) {
                (next.operators.iter_mut())
                    .for_each(|operator| operator.ballot = BallotState::default());
                next.ballot = None;
                next.blocks.push(block);
                successors.push((Step::VoteLate { absent }, next));
            }
        }
    }

    /// An operator records a final block whenever it may vote, but signs it only as it signs others.
    fn list_signatures(&self, state: &State, index: usize, successors: &mut Successors) {
        let operator = &state.operators[index];
        let may_sign = operator.has_capability(Capability::Sign)
            || (self.has_mutation(Mutation::SignWhilePending)
                && operator.has_capability(Capability::Vote));
        if let Some(block) = state.iterate_committed().last() {
            let signed = state.build_signed_block(block);
            let is_recorded_early =
                signed.is_final || self.has_mutation(Mutation::ConfirmWhilePending);
            if signed.epoch == operator.votes.epoch
                && state.is_ancestor(operator.get_signed_index(), block)
                && (may_sign || (is_recorded_early && operator.has_capability(Capability::Vote)))
            {
                let mut next = state.clone();
                next.operators[index].guard.finish_write(signed);
                let may_sign =
                    match signed.is_final && !self.has_mutation(Mutation::SignWhilePending) {
                        true => next.operators[index].guard.find_handover().is_some(),
                        false => may_sign,
                    };
                // Shares on other blocks matter only to a document.
                let is_relevant = self.has_document || signed.is_final;
                next.operators[index].share_bitmap |= u8::from(may_sign && is_relevant) << block;
                successors.push((
                    Step::Sign {
                        operator: index,
                        block,
                    },
                    next,
                ));
            }
        }
    }

    /// The base of the document is the genesis, which stands for any block before the search.
    fn try_endorse(&self, state: &State, index: usize) -> Option<State> {
        let operator = &state.operators[index];
        let may_endorse = operator.guard.is_confirmed()
            && operator.votes.epoch == Epoch(0)
            && operator.get_signed_index() == 0;
        let mut next = (self.has_document && may_endorse).then(|| state.clone())?;
        next.operators[index].guard = build_guard(SignedBlock::default(), true);
        next.operators[index].has_endorsed = true;
        Some(next)
    }

    fn try_enter_epoch(&self, state: &State, index: usize) -> Option<State> {
        (state.iterate_committed())
            .find(|block| state.blocks[*block].is_final && state.is_group_signed(*block))
            .filter(|_| state.operators[index].votes.epoch == Epoch(0))?;
        let mut next = state.clone();
        let operator = &mut next.operators[index];
        if self.has_mutation(Mutation::ConfirmByFinalBlock)
            && operator.has_capability(Capability::Sign)
        {
            operator.guard.accept_secrets();
        }
        operator.votes = Votes {
            epoch: Epoch(1),
            ..Votes::default()
        };
        operator
            .guard
            .start_witness_poll(&build_committee(Epoch(1)));
        Some(next)
    }

    /// A restore returns to the disks before the first start, which forgets the most.
    fn list_faults(&self, state: &State, index: usize, successors: &mut Successors) {
        let operator = &state.operators[index];
        let edit_operator = |edit: &dyn Fn(&mut Operator)| {
            let mut next = state.clone();
            next.fault_count += 1;
            edit(&mut next.operators[index]);
            next
        };
        let witnessed = match self.mutation {
            Some(Mutation::WitnessWithoutVotes) => None,
            Some(Mutation::LateWitnessWrite) => Some(operator.previous_votes.into()),
            _ => Some(operator.votes.into()),
        };
        let votes = select_vote_state(Some(SafetyState::default()), witnessed).map(Votes::from);
        if let Some(votes) = votes.filter(|votes| *votes != operator.votes) {
            successors.push((
                Step::Restore(index),
                edit_operator(&|next| next.votes = votes),
            ));
        }
        let is_restored =
            !self.has_byzantine_member || self.has_mutation(Mutation::ExceedFaultLimit);
        let next = edit_operator(&|next| {
            if is_restored {
                (next.guard, next.votes) =
                    (build_guard(SignedBlock::default(), false), Votes::default());
            }
            next.guard.record_missing_witness();
            next.guard
                .start_witness_poll(&build_committee(next.votes.epoch));
            next.ballot.is_older = state.ballot.is_some();
            next.has_rebooted = self.has_mutation(Mutation::FindChainOfConfirmations);
        });
        successors.push((
            Step::Reboot {
                operator: index,
                is_restored,
            },
            next,
        ));
    }

    /// Lists the witness after a start without the intact log, and the log of the next start. A last
    /// vote names no block after a fence or a restart.
    fn list_returning_logs(operator: &Operator) -> Vec<(Outage, SafetyState, SafetyState)> {
        let mut cases = Vec::new();
        for has_block in [false, true] {
            let build_state = |votes: Votes| {
                let mut safety = SafetyState::from(votes);
                let has_block = has_block && votes != Votes::default();
                safety.last_vote.block_hash = BlockHash([u8::from(has_block); 32]);
                safety
            };
            let (intact, previous) = (
                build_state(operator.votes),
                build_state(operator.previous_votes),
            );
            let damaged = SafetyState {
                is_vote_log_incomplete: true,
                ..previous
            };
            let witnesses = [
                (Outage::Unmounted, select_vote_state(None, Some(intact))),
                (Outage::RebootedUnmounted, Some(build_lost_vote_state())),
                (Outage::RebootedDamaged, Some(damaged)),
            ];
            for (outage, witnessed) in witnesses {
                let selected = select_vote_state(Some(intact), witnessed);
                assert!(outage == Outage::RebootedDamaged || selected == Some(intact));
                let logs = [intact, previous, SafetyState::default()];
                cases.extend(logs.map(|logged| (outage, witnessed.unwrap(), logged)));
            }
        }
        cases
    }

    /// The operator starts without its intact log, and after a reboot its administrator confirms it.
    /// It then starts with that log or an older one. A log that stays incomplete ends its votes, which
    /// adds no behavior.
    fn list_volume_faults(&self, state: &State, index: usize, successors: &mut Successors) {
        for (outage, witnessed, logged) in Self::list_returning_logs(&state.operators[index]) {
            let selected = select_vote_state(Some(logged), Some(witnessed));
            let Some(selected) = selected.filter(|safety| !safety.is_vote_log_incomplete) else {
                continue;
            };
            let mut next = state.clone();
            next.fault_count += 1;
            let restarted = &mut next.operators[index];
            restarted.votes = selected.into();
            if outage != Outage::Unmounted {
                restarted.guard.accept_secrets();
            }
            let is_ignored = self.has_mutation(Mutation::ConfirmUnwitnessedLog)
                || (self.has_mutation(Mutation::ConfirmLogWithoutBlock)
                    && witnessed.last_vote.round != Round::default());
            if is_vote_log_unwitnessed(&selected, &witnessed) && !is_ignored {
                restarted.guard.record_missing_witness();
                (restarted.guard).start_witness_poll(&build_committee(selected.epoch));
            }
            let step = Step::ReturnVolume {
                operator: index,
                outage,
                logged: logged.into(),
            };
            successors.push((step, next));
        }
    }

    /// Returns the signed block with which `member` confirms `asker`.
    fn find_confirmation(&self, asker: &Operator, member: &Operator) -> Option<SignedBlock> {
        let (signed, own) = (
            member.guard.get_signed_block(),
            asker.guard.get_signed_block(),
        );
        let may_confirm = member.guard.may_confirm_others()
            || (self.has_mutation(Mutation::ConfirmWhilePending)
                && member.has_capability(Capability::Vote));
        let mut future = SignedBlock::default();
        (future.epoch, future.round.view) = (asker.votes.epoch, View(self.view_count));
        if member.is_byzantine {
            Some(if own.is_final { own } else { future })
        } else {
            let is_ignored = self.has_mutation(Mutation::AnySignedBlock) && !signed.is_final;
            (may_confirm && member.votes.epoch == asker.votes.epoch).then_some(if is_ignored {
                future
            } else {
                signed
            })
        }
    }

    /// The operator computes its fence as early as it may, because further answers only raise it.
    fn try_skip_rounds(&self, asker: &mut Operator, members: [&Operator; 2]) {
        let (votes, mut safety) = (asker.votes, SafetyState::from(asker.votes));
        if !asker.guard.is_fence_due(0, &safety, std::iter::empty()) {
            return;
        }
        let mut highest = votes.lock_round;
        for member in members {
            let signed_round = member
                .guard
                .get_signed_block()
                .get_min_parent_round(votes.epoch);
            highest = highest.max(member.votes.lock_round).max(signed_round);
            if !self.has_mutation(Mutation::NoAdoptedView) {
                safety.view_certificate.view = member.votes.view.max(safety.view_certificate.view);
            }
        }
        let fence = safety::skip_forgotten_rounds(&mut safety, build_certificate(highest));
        asker.guard.record_fence(fence);
        asker.votes = safety.into();
        match self.mutation {
            Some(Mutation::NoLock) => asker.votes.lock_round = votes.lock_round,
            Some(Mutation::NoSkippedRounds) => asker.votes.last_round = votes.last_round,
            _ => {}
        }
    }

    /// The answers get the ids 0 and 1 whoever sends them, so that operators stay symmetric.
    fn try_answer(&self, state: &State, index: usize, members: [usize; 2]) -> Option<State> {
        // A former member still awaits the handover, with the final block as its signed block.
        let mut former = Operator::new(false);
        if members == FORMER_MEMBERS {
            former.guard = build_guard(state.build_signed_block(1), false);
        }
        let asker = &state.operators[index];
        let senders = members.map(|member| state.operators.get(member).unwrap_or(&former));
        let blocks = senders.map(|sender| self.find_confirmation(asker, sender));
        let blocks = [blocks[0]?, blocks[1]?];
        let mut next = state.clone();
        let operator = &mut next.operators[index];
        for (id, signed_block) in (0..).map(OperatorId).zip(blocks) {
            let answer = WitnessAnswer {
                is_confirming: true,
                signed_block,
            };
            operator.guard.handle_witness_answer(0, id, answer, 0);
        }
        self.try_skip_rounds(operator, senders);
        if !operator.has_capability(Capability::Sign) {
            operator
                .guard
                .start_witness_poll(&build_committee(operator.votes.epoch));
        }
        next.has_chain_of_confirmations =
            operator.guard.is_confirmed() && senders.iter().any(|sender| sender.has_rebooted);
        if asker.ballot.is_older && !self.has_mutation(Mutation::NoProposalExpiry) {
            for member in members {
                next.operators[member].ballot.is_expired = !next.operators[member].is_byzantine;
            }
        }
        Some(next)
    }

    fn list_answers(&self, state: &State, asker: usize, successors: &mut Successors) {
        if self.starts_after_handover {
            let (members, next) = (
                FORMER_MEMBERS,
                self.try_answer(state, asker, FORMER_MEMBERS),
            );
            successors.extend(next.map(|next| (Step::Answer { asker, members }, next)));
        }
        let min_offset = usize::from(!self.has_mutation(Mutation::FewerConfirmers));
        for first in 0..OPERATOR_COUNT {
            for members in (first + min_offset..OPERATOR_COUNT).map(|second| [first, second]) {
                let next =
                    (!members.contains(&asker)).then(|| self.try_answer(state, asker, members));
                successors.extend(
                    next.flatten()
                        .map(|next| (Step::Answer { asker, members }, next)),
                );
            }
        }
    }

    pub fn list_successors(&self, state: &State) -> Successors {
        let mut successors = Vec::new();
        if state.blocks.len() <= self.certificate_count {
            self.list_votes(state, &mut successors);
            if let Some(block) = state.ballot {
                self.list_late_votes(state, block, &mut successors);
            }
        }
        for (index, operator) in state.operators.iter().enumerate() {
            if operator.is_byzantine {
                continue;
            }
            if self.has_signatures {
                self.list_signatures(state, index, &mut successors);
            }
            let next = self.try_endorse(state, index);
            successors.extend(next.map(|next| (Step::Endorse(index), next)));
            if state.fault_count < self.fault_count && self.has_missing_volumes {
                self.list_volume_faults(state, index, &mut successors);
            } else if state.fault_count < self.fault_count {
                self.list_faults(state, index, &mut successors);
            }
            if !operator.guard.is_confirmed() {
                self.list_answers(state, index, &mut successors);
            }
            let next = self.try_enter_epoch(state, index);
            successors.extend(next.map(|next| (Step::EnterEpoch(index), next)));
        }
        for (_, next) in &mut successors {
            next.operators.sort_unstable();
        }
        successors
    }
}
