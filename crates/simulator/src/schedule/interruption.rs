//! The last act of the faulty operators: a broadcast that reaches only some recipients.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use vidalia_types::OperatorId;

use super::policy::MessageKind;
use crate::{Delivery, Envelope, OperatorSet, generator::choose_item};

#[derive(Debug)]
pub(super) struct Interruption {
    faulty: OperatorSet,
    /// The faulty operators send nothing after their first broadcast of this kind.
    last_kind: MessageKind,
    victim: OperatorId,
    /// Whether that broadcast reaches only `victim`; otherwise it reaches only the others.
    reaches_victim: bool,
    /// The network delivers no message of this kind to `victim`.
    lost_kind: Option<MessageKind>,
    stop_ms: Option<u64>,
}

impl Interruption {
    pub fn draw(
        rng: &mut ChaCha8Rng,
        faulty: OperatorSet,
        victim: OperatorId,
        expects_switch: bool,
    ) -> Self {
        use MessageKind::*;
        let kinds: &[_] = match expects_switch {
            true => &[FinalProposal, FinalCertificate, FinalCertificate],
            false => &[Opening, Proposal, Certificate, ViewCertificate, Batch],
        };
        let lost_kind = choose_item(rng, &[Batch, Proposal, Certificate]);
        Self {
            faulty,
            last_kind: choose_item(rng, kinds),
            victim,
            reaches_victim: rng.random(),
            lost_kind: rng.random_ratio(3, 4).then_some(lost_kind),
            stop_ms: None,
        }
    }

    pub fn has_stopped(&self) -> bool {
        self.stop_ms.is_some()
    }

    pub fn filter_message(&mut self, envelope: &Envelope) -> Delivery {
        let kind = MessageKind::from_message(envelope.message);
        let (is_faulty, is_to_victim) = (
            self.faulty.contains(&envelope.from),
            envelope.to == self.victim,
        );
        let is_sent = match is_faulty {
            true if kind == self.last_kind => {
                *self.stop_ms.get_or_insert(envelope.unix_ms) == envelope.unix_ms
                    && is_to_victim == self.reaches_victim
            }
            true => !self.has_stopped(),
            false => true,
        };
        if is_sent && !(is_to_victim && self.lost_kind == Some(kind)) {
            Delivery::Deliver
        } else {
            Delivery::Drop
        }
    }
}
