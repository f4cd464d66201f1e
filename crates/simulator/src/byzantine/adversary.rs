//! What a faulty operator knows, and the dispatch of each fault kind to its tactic.

use std::sync::Arc;

use parking_lot::Mutex;
use vidalia_ceremony::OperatorSecrets;
use vidalia_consensus::Body;
use vidalia_crypto::{BlsSecretKey, SignatureScheme};
use vidalia_governance::CeremonyId;
use vidalia_replica::{Environment, FatalError, Frontend, Input, Message};
use vidalia_types::{Epoch, Now, OperatorId, OperatorIdentity, Parameters, Recipient, RegistryId};

use super::{
    catch_up::falsify_message,
    messages::{Outgoing, get_body},
    tactic_state::{FramingState, LaneState, SignatureState, Target},
};
use crate::{Fault, FaultKind, FramingMode, LaneMode, OperatorSet};

pub(super) struct Adversary {
    pub id: OperatorId,
    pub registry_id: RegistryId,
    pub parameters: Parameters,
    pub secrets: OperatorSecrets,
    pub scheme: Arc<dyn SignatureScheme>,
    /// The key share with which the replica last signed.
    pub share: Arc<Mutex<Option<BlsSecretKey>>>,
    pub frontend: Frontend,
    /// The other operators, in ascending order.
    pub peers: Vec<OperatorId>,
    /// The epoch of the replica's last consensus message.
    pub epoch: Epoch,
    /// The sender and the time of the last proposal.
    pub proposer: Option<OperatorId>,
    pub proposal_unix_ms: u64,
    pub lane: LaneState,
    pub framing: FramingState,
    /// Kept so that every copy of a batch has the same one.
    pub out_of_range_dealing: Option<(CeremonyId, Vec<u8>)>,
    pub signatures: SignatureState,
    /// Messages and inputs that the adversary has made up since the last poll.
    pub own_messages: Vec<Outgoing>,
    pub own_inputs: Vec<Input>,
}

impl Adversary {
    pub fn new(
        environment: &Environment,
        share: Arc<Mutex<Option<BlsSecretKey>>>,
        frontend: Frontend,
    ) -> Result<Self, FatalError> {
        Ok(Self {
            id: environment.operator,
            registry_id: environment.genesis.compute_registry_id(),
            parameters: environment.genesis.parameters,
            secrets: OperatorSecrets::load(&*environment.secrets)?,
            scheme: environment.scheme.clone(),
            share,
            frontend,
            peers: Vec::new(),
            epoch: Epoch(0),
            proposer: None,
            proposal_unix_ms: 0,
            lane: LaneState::default(),
            framing: FramingState::default(),
            out_of_range_dealing: None,
            signatures: SignatureState::default(),
            own_messages: Vec::new(),
            own_inputs: Vec::new(),
        })
    }

    pub fn set_peers(&mut self, peers: &[OperatorIdentity]) {
        self.peers = peers
            .iter()
            .map(|peer| peer.id)
            .filter(|id| *id != self.id)
            .collect();
    }

    pub fn is_leading(&self) -> bool {
        self.proposer == Some(self.id)
    }

    pub fn address_message(&self, to: Recipient, message: Message) -> Outgoing {
        let recipients = match to {
            Recipient::Operator(peer) => vec![peer],
            Recipient::All => self.peers.clone(),
        };
        Outgoing {
            recipients,
            message,
            delay_ms: 0,
        }
    }

    pub fn send_message(&mut self, to: Recipient, message: Message) {
        self.own_messages.push(self.address_message(to, message));
    }

    pub fn wrap_body(&self, body: Body) -> Message {
        Message::Consensus(vidalia_consensus::Message {
            epoch: self.epoch,
            body,
        })
    }

    /// Returns the faulty operators and `honest_count` others, the leader first. By default they
    /// are just a quorum.
    pub fn choose_subset(&self, fault: &Fault, honest_count: Option<usize>) -> OperatorSet {
        let quorum = vidalia_types::get_quorum(self.peers.len() + 1);
        let mut honest: Vec<_> = self
            .peers
            .iter()
            .filter(|peer| !fault.operators.contains(peer))
            .collect();
        honest.sort_by_key(|peer| Some(**peer) != self.proposer);
        honest.truncate(honest_count.unwrap_or(quorum.saturating_sub(fault.operators.len())));
        fault.operators.iter().chain(honest).copied().collect()
    }

    /// Learns from a `message` that `from`, which may be the replica, has sent.
    pub fn observe_message(&mut self, now: Now, from: OperatorId, message: &Message) {
        if let (Message::Consensus(message), true) = (message, from == self.id) {
            self.epoch = message.epoch;
        }
        if let Some(Body::Proposal(proposal)) = get_body(message) {
            self.proposer = Some(from);
            self.proposal_unix_ms = proposal.block.timestamp_ms.min(now.unix_ms);
        }
    }

    /// Reacts to a `message` from a peer before the replica does.
    pub fn answer_message(&mut self, fault: &Fault, now: Now, from: OperatorId, message: &Message) {
        if let Some(Body::Batch(batch)) = get_body(message) {
            self.framing.record_batch(batch.header);
        }
        let Some(Body::Proposal(proposal)) = get_body(message) else {
            return;
        };
        match &fault.kind {
            FaultKind::InvalidVotes(forgery) if forgery.send_early && forgery.is_due(now) => {
                self.send_blind_vote(from, proposal, Some(forgery.mode));
            }
            FaultKind::FaultyLane(LaneMode::Framing(FramingMode::FetchEveryLane)) => {
                self.fetch_every_lane(from)
            }
            FaultKind::Equivocation { .. } => self.send_blind_vote(from, proposal, None),
            _ => {}
        }
    }

    pub fn run_timers(&mut self, fault: &Fault, now: Now) {
        match &fault.kind {
            FaultKind::InvalidShares(forgery)
                if forgery.send_early && forgery.is_due(now) && !forgery.mode.is_dealing() =>
            {
                self.send_early_shares(forgery.mode);
            }
            FaultKind::FaultyLane(mode) if mode.is_flood() => self.send_throttled_batch(now),
            FaultKind::FaultyLane(_) | FaultKind::Equivocation { .. } => self.submit_filler(now),
            _ => {}
        }
    }

    /// Returns what is sent in place of `outgoing` during `fault`.
    pub fn tamper_message(
        &mut self,
        fault: &Fault,
        now: Now,
        mut outgoing: Outgoing,
    ) -> Vec<Outgoing> {
        if fault.kind.needs_leader()
            || matches!(
                fault.kind,
                FaultKind::FaultyLane(_) | FaultKind::LyingToPeers(_)
            )
        {
            self.collude_on_complaints(fault, &mut outgoing);
        }
        match &fault.kind {
            FaultKind::Partition { peers, .. } => {
                outgoing.recipients.retain(|peer| !peers.contains(peer))
            }
            FaultKind::InvalidShares(forgery) | FaultKind::InvalidVotes(forgery)
                if forgery.mode.is_dealing() =>
            {
                self.forge_dealings(fault, forgery.mode, &mut outgoing.message);
            }
            FaultKind::InvalidShares(forgery) if forgery.is_due(now) => {
                self.forge_message(Target::Checkpoints, forgery.mode, &mut outgoing.message)
            }
            FaultKind::InvalidVotes(forgery) if forgery.is_due(now) => {
                self.forge_message(Target::Votes, forgery.mode, &mut outgoing.message)
            }
            FaultKind::WithheldShares(mode) => {
                return Target::Checkpoints.withhold_message(*mode, outgoing);
            }
            FaultKind::WithheldVotes(mode) => {
                return Target::Votes.withhold_message(*mode, outgoing);
            }
            FaultKind::SilentLeader(mode) => self.tamper_as_leader(fault, *mode, &mut outgoing),
            FaultKind::FaultyLane(mode) => self.tamper_with_lane(fault, *mode, now, &mut outgoing),
            FaultKind::Equivocation { recipients } => {
                return self.equivocate(&recipients[1], outgoing);
            }
            FaultKind::LyingToPeers(forgery) => falsify_message(*forgery, now, &mut outgoing),
            _ => {}
        }
        vec![outgoing]
    }

    /// Sends a validly signed conflicting version of `outgoing` to those in `second_set`.
    fn equivocate(&mut self, second_set: &OperatorSet, mut outgoing: Outgoing) -> Vec<Outgoing> {
        let Some(message) = self.build_conflict(&outgoing.message) else {
            return vec![outgoing];
        };
        let recipients = outgoing
            .recipients
            .extract_if(.., |peer| second_set.contains(peer))
            .collect();
        vec![
            Outgoing {
                recipients,
                message,
                ..outgoing
            },
            outgoing,
        ]
    }

    fn build_conflict(&self, message: &Message) -> Option<Message> {
        let body = match get_body(message) {
            Some(Body::Batch(batch)) => Body::Batch(self.fork_batch(batch)?),
            Some(Body::Proposal(proposal)) => {
                let mut proposal = proposal.clone();
                proposal.abbreviation = None;
                let block = Arc::make_mut(&mut proposal.block);
                block.timestamp_ms += 1;
                block.batches.pop();
                Body::Proposal(proposal)
            }
            _ => return self.build_conflicting_signatures(message),
        };
        Some(self.wrap_body(body))
    }
}
