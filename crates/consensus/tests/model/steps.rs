//! The transitions of the model. The production rules in `vidalia_consensus::safety` decide them.

use vidalia_consensus::safety::{
    VoteRefusal, check_vote, compute_fence, try_pass_fence, try_pass_newcomer_fence,
};
use vidalia_types::View;

use crate::{
    Model, Mutation, Violation,
    state::{Block, Memory, NEWCOMER_INDEX, Operator, Round, State},
};

/// One transition of an honest operator.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Vote(Block, PowerLoss),
    SendNewView(Round, PowerLoss),
    Wipe,
    /// Adopts the fence and the lock that the replies of the other honest operators give.
    SetFence(Round, Round),
    /// Ends abstention with a lock on a block that committed above the fence.
    Resume(Round),
    SwitchEpoch,
}

/// Whether the operator restarts between the two halves of a step: its write and its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PowerLoss {
    No,
    Yes,
}

impl Model {
    /// Returns the steps that the operator at `index` can take in `state`.
    pub(crate) fn list_steps(&self, state: &State, index: usize) -> Vec<Step> {
        let operator = &state.operators[index];
        let chains = self.get_executed_blocks(state, operator.view.epoch);
        let mut steps = Vec::new();
        if chains.iter().any(|block| block.is_final) {
            steps.push(Step::SwitchEpoch);
        }
        let is_member = self.is_member(index, operator.view.epoch);
        match operator.memory {
            Memory::Lost => {
                let sets = self.list_replier_sets(index, operator.view.epoch);
                steps.extend(
                    sets.iter()
                        .filter_map(|set| self.collect_fence(state, index, set)),
                );
            }
            // A commit, a page of catch-up and a snapshot can each show any executed block.
            Memory::Fenced if !is_member => {
                if chains
                    .iter()
                    .any(|block| self.can_pass_newcomer_fence(operator, block))
                {
                    steps.push(Step::Resume(operator.lock));
                }
            }
            Memory::Intact if !is_member => {}
            Memory::Fenced if self.has_mutation(Mutation::NoAbstention) => {
                steps.push(Step::Resume(operator.lock));
            }
            Memory::Fenced => {
                let rounds = chains.iter().map(|block| block.round);
                steps.extend(
                    rounds
                        .filter(|round| can_pass_fence(operator, *round))
                        .map(Step::Resume),
                );
            }
            Memory::Intact => self.list_intact_steps(state, index, &mut steps),
        }
        steps
    }

    fn get_executed_blocks(&self, state: &State, epoch: u8) -> Vec<Block> {
        let chains = state.get_executed_chains(self, epoch);
        chains.into_iter().max_by_key(Vec::len).unwrap_or_default()
    }

    fn list_intact_steps(&self, state: &State, index: usize, steps: &mut Vec<Step>) {
        let operator = &state.operators[index];
        let is_all_intact = state
            .operators
            .iter()
            .all(|other| other.memory == Memory::Intact);
        // Operators are symmetric, so the first wipe is that of operator 0.
        let may_wipe = if self.has_newcomer {
            index == NEWCOMER_INDEX
        } else {
            index <= state.wipe_count.into()
        };
        if state.wipe_count < self.wipe_count && is_all_intact && may_wipe {
            steps.push(Step::Wipe);
        }
        let choice_count = if state.restart_count < self.restart_count {
            2
        } else {
            1
        };
        let blocks = self.list_proposals(state, operator.view.epoch);
        for &power_loss in &[PowerLoss::No, PowerLoss::Yes][..choice_count] {
            let acceptable = blocks
                .iter()
                .filter(|block| self.can_vote(state, operator, block));
            steps.extend(acceptable.map(|block| Step::Vote(*block, power_loss)));
            let views = operator.view.view.max(1)..self.view_count;
            steps.extend(views.map(|view| {
                Step::SendNewView(
                    Round {
                        view,
                        ..operator.view
                    },
                    power_loss,
                )
            }));
        }
    }

    /// Returns every block of `epoch` within the bounds that has a certified parent.
    fn list_proposals(&self, state: &State, epoch: u8) -> Vec<Block> {
        let certified = state.certified.iter().map(|block| block.round);
        let parents = certified.filter(|round| round.epoch == epoch);
        let mut blocks = Vec::new();
        for parent in parents.chain([Round::get_epoch_start(epoch)]) {
            for view in 0..self.view_count {
                for index in self.first_index..=self.last_index {
                    let round = Round { epoch, view, index };
                    blocks.push(Block {
                        round,
                        parent,
                        is_final: false,
                    });
                    if epoch + 1 < self.epoch_count {
                        blocks.push(Block {
                            round,
                            parent,
                            is_final: true,
                        });
                    }
                }
            }
        }
        blocks
    }

    /// View 0 is always open, which only allows more than the protocol does.
    fn is_view_open(&self, state: &State, round: Round) -> bool {
        let has_quorum = |(view, senders): &(Round, u8)| {
            *view == Round { index: 0, ..round } && senders.count_ones() >= self.get_honest_quorum()
        };
        round.view == 0
            || state.new_views.iter().any(has_quorum)
            || self.has_mutation(Mutation::NoNewViewCertificate)
    }

    fn can_vote(&self, state: &State, operator: &Operator, block: &Block) -> bool {
        let mut safety = operator.to_safety_state();
        safety.view_certificate.view.0 = operator.view.view.max(block.round.view).into();
        let has_opening = self.is_view_open(state, block.round);
        match check_vote(
            &safety,
            block.round.into(),
            block.parent.into(),
            has_opening,
        ) {
            Err(VoteRefusal::Locked { .. }) => self.has_mutation(Mutation::NoLock),
            result => result.is_ok(),
        }
    }

    fn can_pass_newcomer_fence(&self, operator: &Operator, committed: &Block) -> bool {
        let (mut safety, fence) = (operator.to_safety_state(), operator.last_vote);
        try_pass_newcomer_fence(&mut safety, fence.into(), committed.round.into())
            || (committed.is_final && self.has_mutation(Mutation::FinalBlockPassesFence))
    }

    /// Returns the pairs of honest members that are a quorum with the Byzantine one and without `index`.
    fn list_replier_sets(&self, index: usize, epoch: u8) -> Vec<[usize; 2]> {
        let peers =
            (0..=NEWCOMER_INDEX).filter(|peer| *peer != index && self.is_member(*peer, epoch));
        let min_distance = usize::from(!self.has_mutation(Mutation::FenceFromMinority));
        (peers.clone())
            .flat_map(|first| peers.clone().map(move |second| [first, second]))
            .filter(|[first, second]| first + min_distance <= *second)
            .collect()
    }

    /// The Byzantine reply is empty, and each honest one holds the least that its sender must know.
    fn collect_fence(&self, state: &State, index: usize, repliers: &[usize]) -> Option<Step> {
        let start = Round::get_epoch_start(state.operators[index].view.epoch);
        let replies = repliers.iter().map(|peer| &state.operators[*peer]);
        let (view, lock) = replies.fold((start, start), |(view, lock), reply| {
            (view.max(reply.view), lock.max(reply.lock))
        });
        let certified = if self.has_mutation(Mutation::ShortFence) {
            Round {
                index: lock.index.saturating_sub(2),
                ..lock
            }
        } else {
            lock
        };
        let fence = compute_fence(View(view.view.into()), certified.into());
        let fence = Round {
            epoch: start.epoch,
            view: fence.view.0 as u8,
            index: fence.index as u8,
        };
        // A peer in a later epoch does not reply.
        (view.epoch == start.epoch).then_some(Step::SetFence(fence, lock))
    }

    /// Returns the state after the operator at `index` takes `step`, unless it is out of bounds.
    pub(crate) fn apply_step(&self, state: &State, index: usize, step: Step) -> Option<State> {
        let mut next = state.clone();
        let operator = &mut next.operators[index];
        match step {
            Step::Vote(block, power_loss) => {
                let (is_written, is_sent) = self.order_halves(power_loss);
                if is_written {
                    operator.view = Round {
                        index: 0,
                        ..block.round
                    };
                    (operator.last_vote, operator.lock) = (block.round, block.parent);
                }
                if is_sent {
                    self.send_vote(&mut next, index, block);
                }
                next.restart_count += u8::from(power_loss == PowerLoss::Yes);
            }
            Step::SendNewView(view, power_loss) => {
                let (is_written, is_sent) = self.order_halves(power_loss);
                if is_written {
                    operator.view = view;
                }
                if is_sent {
                    send_new_view(&mut next, index, view);
                }
                next.restart_count += u8::from(power_loss == PowerLoss::Yes);
            }
            Step::Wipe => {
                *operator = Operator::default();
                if !self.has_mutation(Mutation::NoFence) {
                    operator.memory = Memory::Lost;
                }
                if let Some(fence) = state.stored_fence {
                    (operator.last_vote, operator.memory) = (fence, Memory::Fenced);
                }
                next.wipe_count += 1;
            }
            Step::SetFence(fence, lock) => {
                let view = Round { index: 0, ..fence };
                *operator = Operator {
                    view,
                    last_vote: fence,
                    lock,
                    memory: Memory::Fenced,
                };
                if fence.epoch == 0 && self.has_mutation(Mutation::FenceOutlastsProcess) {
                    next.stored_fence = Some(fence);
                }
            }
            Step::Resume(lock) => (operator.lock, operator.memory) = (lock, Memory::Intact),
            Step::SwitchEpoch => {
                let start = Round::get_epoch_start(operator.view.epoch + 1);
                let is_intact = operator.memory == Memory::Intact
                    || self.has_mutation(Mutation::SwitchEndsAbstention);
                let memory = if is_intact {
                    Memory::Intact
                } else {
                    Memory::Lost
                };
                *operator = Operator {
                    view: start,
                    last_vote: start,
                    lock: start,
                    memory,
                };
            }
        }
        (next.uncertified.len() <= self.max_uncertified_blocks).then_some(next)
    }

    /// Returns whether the write and whether the message of a step take effect.
    fn order_halves(&self, power_loss: PowerLoss) -> (bool, bool) {
        match power_loss {
            PowerLoss::No => (true, true),
            PowerLoss::Yes if self.has_mutation(Mutation::SendBeforeWrite) => (false, true),
            PowerLoss::Yes => (true, false),
        }
    }

    fn send_vote(&self, state: &mut State, index: usize, block: Block) {
        let vote = (block.round, block.parent);
        let (last_round, last_parent) = std::mem::replace(&mut state.sent_votes[index], vote);
        // `NoLock` contradicts earlier votes by definition, so it must be refuted by a real fork.
        let is_parent_older = block.parent < last_parent && !self.has_mutation(Mutation::NoLock);
        if block.round <= last_round || is_parent_older {
            state.violation = Some(Violation::ContradictoryVote);
            return;
        }
        if state.certified.contains(&block) {
            return;
        }
        let earlier_vote = state
            .uncertified
            .iter()
            .position(|(other, _)| *other == block);
        if let Some(position) = earlier_vote {
            state.uncertified.remove(position);
        } else if self.get_honest_quorum() > 1 {
            state.uncertified.push((block, index as u8));
            state.uncertified.sort_unstable();
            return;
        }
        if state
            .certified
            .iter()
            .any(|other| other.round == block.round)
        {
            state.violation = Some(Violation::TwoCertificatesInRound);
        }
        state.certified.push(block);
        state.certified.sort_unstable();
        if !state.has_agreement(self) {
            state.violation = Some(Violation::ConflictingCommits);
        }
    }
}

fn send_new_view(state: &mut State, index: usize, view: Round) {
    match state
        .new_views
        .binary_search_by_key(&view, |(round, _)| *round)
    {
        Ok(position) => state.new_views[position].1 |= 1 << index,
        Err(position) => state.new_views.insert(position, (view, 1 << index)),
    }
}

fn can_pass_fence(operator: &Operator, committed: Round) -> bool {
    let mut safety = operator.to_safety_state();
    let mut highest = safety.lock;
    highest.data.round = committed.into();
    try_pass_fence(
        &mut safety,
        operator.last_vote.into(),
        committed.into(),
        highest,
    )
}
