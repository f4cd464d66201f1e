//! The adversary's choice, for each message and recipient, to send, delay or withhold it.
//!
//! Independent choices rarely reach a deep state, so a policy treats all messages of one kind on
//! one link alike, and can wait for a kind of message before it takes effect.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_consensus::Body;
use vidalia_replica::Message;
use vidalia_types::{OperatorId, encode};

use super::substitution::Substitution;
use crate::{Delivery, Envelope, OperatorSet, generator::choose_item};

/// The variant of a message, and for the steps of a round also its role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MessageKind {
    Opening,
    FinalProposal,
    Proposal,
    /// A vote whose certificate commits the parent block.
    CommitVote,
    Vote,
    /// The certificate that commits a final block.
    FinalCertificate,
    Certificate,
    ViewCertificate,
    Batch,
    OtherConsensus(u8),
    Other([u8; 2]),
}

impl MessageKind {
    pub fn from_message(message: &Message) -> Self {
        let Message::Consensus(message) = message else {
            let bytes = encode(message);
            return Self::Other([bytes[0], bytes[1]]);
        };
        match &message.body {
            Body::Proposal(proposal) if proposal.block.is_final => Self::FinalProposal,
            Body::Proposal(proposal) if proposal.opening.is_some() => Self::Opening,
            Body::Proposal(_) => Self::Proposal,
            Body::Vote { data, .. } if data.parent_round.get_next() == data.round => {
                Self::CommitVote
            }
            Body::Vote { .. } => Self::Vote,
            Body::Certificate(certificate)
                if certificate.data.block_hash == certificate.data.parent_hash =>
            {
                Self::FinalCertificate
            }
            Body::Certificate(_) => Self::Certificate,
            Body::ViewCertificate(_) => Self::ViewCertificate,
            Body::Batch(_) => Self::Batch,
            body => Self::OtherConsensus(encode(body)[0]),
        }
    }
}

#[derive(Debug)]
pub(super) struct PolicyParameters {
    /// The policy waits until any operator sends a message of this kind.
    trigger: Option<MessageKind>,
    duration_ms: u64,
    /// Whether the faulty operators send nothing after `duration_ms`.
    ends_in_silence: bool,
    drop_percent: u32,
    delay_percent: u32,
    /// Applies to each message by itself.
    loss_percent: u32,
    /// Whether all recipients of a kind are treated alike.
    is_uniform: bool,
    /// An honest operator for whose inbound links the network follows the policy too.
    victim: Option<OperatorId>,
}

pub(super) struct Policy {
    pub parameters: PolicyParameters,
    pub faulty: OperatorSet,
    start_ms: Option<u64>,
    /// The delay of each kind and link; `None` withholds the message.
    delays_ms: BTreeMap<(MessageKind, bool, Option<OperatorId>), Option<u64>>,
    /// Set if the faulty operators falsify their responses.
    substitution: Option<Substitution>,
    rng: ChaCha8Rng,
}

impl Policy {
    /// `expects_switch` makes a final block the likeliest trigger.
    pub fn draw(
        rng: &mut ChaCha8Rng,
        faulty: OperatorSet,
        victim: OperatorId,
        expects_switch: bool,
    ) -> Self {
        let trigger = match rng.random_range(0..8) {
            0..5 if expects_switch => Some(MessageKind::FinalProposal),
            0 => Some(MessageKind::ViewCertificate),
            1 => Some(MessageKind::Opening),
            _ => None,
        };
        let parameters = PolicyParameters {
            trigger,
            duration_ms: choose_item(rng, &[300, 600, 2_000, u64::MAX, u64::MAX]),
            ends_in_silence: rng.random(),
            drop_percent: choose_item(rng, &[0, 15, 30, 50]),
            delay_percent: choose_item(rng, &[0, 0, 25]),
            loss_percent: choose_item(rng, &[0, 0, 0, 10]),
            is_uniform: rng.random_ratio(1, 3),
            victim: rng.random_ratio(1, 3).then_some(victim),
        };
        let mut rng = ChaCha8Rng::from_seed(rng.random());
        Self {
            parameters,
            faulty,
            start_ms: None,
            delays_ms: BTreeMap::new(),
            substitution: rng.random_ratio(1, 3).then(Substitution::default),
            rng,
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.start_ms.is_none()
    }

    pub fn filter_message(&mut self, envelope: &Envelope) -> Delivery {
        let (parameters, rng) = (&self.parameters, &mut self.rng);
        let is_faulty = self.faulty.contains(&envelope.from);
        let is_controlled = is_faulty || parameters.victim == Some(envelope.to);
        if !is_controlled && self.start_ms.is_some() {
            return Delivery::Deliver;
        }
        let kind = MessageKind::from_message(envelope.message);
        if parameters.trigger.is_none_or(|trigger| trigger == kind) {
            self.start_ms.get_or_insert(envelope.unix_ms);
        }
        let Some(start_ms) = self.start_ms.filter(|_| is_controlled) else {
            return Delivery::Deliver;
        };
        if envelope.unix_ms - start_ms >= parameters.duration_ms {
            return if is_faulty && parameters.ends_in_silence {
                Delivery::Drop
            } else {
                Delivery::Deliver
            };
        }
        if is_faulty
            && let Some(substitution) = &mut self.substitution
            && let Some(message) = substitution.alter_response(rng, envelope.message)
        {
            return Delivery::Replace(Box::new(message));
        }
        let key = (
            kind,
            is_faulty,
            (!parameters.is_uniform).then_some(envelope.to),
        );
        let delay_ms = *self.delays_ms.entry(key).or_insert_with(|| {
            let delay_ms = choose_item(rng, &[60, 270, 1_500])
                * u64::from(rng.random_ratio(parameters.delay_percent, 100));
            (!rng.random_ratio(parameters.drop_percent, 100)).then_some(delay_ms)
        });
        (delay_ms.filter(|_| !rng.random_ratio(parameters.loss_percent, 100)))
            .map_or(Delivery::Drop, |delay_ms| Delivery::Delay { delay_ms })
    }
}
