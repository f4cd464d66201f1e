//! The simulated network: regional delays, loss, duplication, twins and message mutation.

use std::{hash::Hasher, rc::Rc};

use rand::{RngExt, seq::IndexedRandom};
use vidalia_replica::Message;
use vidalia_types::{OperatorId, Recipient, encode, hash_value};

use super::{Cluster, Delivery, Envelope, events::MachineEvent};
use crate::{DisturbanceKind, Property, Violation};

const REGION_COUNT: u16 = 5;
/// Adjacent regions are this far apart, one way, so round trips take up to 80 ms.
const REGION_DELAY_MS: u64 = 10;
const MAX_JITTER_MS: u64 = 3;
/// Twins trade their peers at this interval.
const TWIN_SHUFFLE_INTERVAL_MS: u64 = 900;
/// Messages that are kept for replay.
const INTRODUCTION_INTERVAL_MS: u64 = 10_000;
const MAX_REPLAYABLE_MESSAGES: usize = 256;

/// Returns the one-way delay between two operators, before 1 to 3 ms of jitter.
pub fn get_delay_ms(from: OperatorId, to: OperatorId) -> u64 {
    REGION_DELAY_MS * u64::from((from.0 % REGION_COUNT).abs_diff(to.0 % REGION_COUNT))
}

impl Cluster<'_> {
    /// Returns which instance of a twinned operator the machine at `index` reaches, or is.
    fn get_side(&self, index: usize, twinned: &[OperatorId]) -> bool {
        let machine = &self.machines[index];
        if twinned.contains(&machine.operator) {
            return machine.is_twin;
        }
        let input = (
            self.scenario.seed,
            self.queue.now_ms / TWIN_SHUFFLE_INTERVAL_MS,
            machine.operator,
        );
        hash_value("side", &input).0[0] % 2 == 1
    }

    /// Returns the indices of the machines that a message from `sender` to `to` reaches.
    fn list_receivers(&self, sender: usize, to: Recipient) -> Vec<usize> {
        let twins = self
            .machines
            .iter()
            .filter(|machine| machine.is_twin && machine.process.is_some());
        let twinned: Vec<_> = twins.map(|machine| machine.operator).collect();
        let has_peer = |index: usize, peer: usize, allows_former: bool| {
            let operator = &self.machines[peer].operator;
            self.machines[index]
                .process
                .as_ref()
                .is_some_and(|process| {
                    process.peers.contains(operator)
                        || (allows_former && process.former_peers.contains(operator))
                })
        };
        let from = self.machines[sender].operator;
        let is_receiver = |index: &usize| {
            let operator = self.machines[*index].operator;
            let has_twin = twinned.contains(&from) || twinned.contains(&operator);
            operator != from
                && (to == Recipient::All || to == Recipient::Operator(operator))
                && has_peer(sender, *index, to != Recipient::All)
                && has_peer(*index, sender, true)
                && (!has_twin || self.get_side(sender, &twinned) == self.get_side(*index, &twinned))
        };
        (0..self.machines.len()).filter(is_receiver).collect()
    }

    pub(super) fn send_message(
        &mut self,
        sender: usize,
        to: Recipient,
        message: &Message,
    ) -> Result<(), Violation> {
        let (from, bytes) = (
            self.machines[sender].operator,
            Rc::<[u8]>::from(encode(message)),
        );
        tracing::trace!(?to, ?message, "send");
        self.trace.write(&bytes);
        if bytes.len() > message.get_channel().get_max_message_bytes() {
            return Err(Property::Operation.build_violation(format!(
                "operator {from} sent a message of {} bytes",
                bytes.len()
            )));
        }
        if self.checker.is_committee_unknown(message) {
            let frontend = self.machines[sender].get_frontend();
            if let Some(governance) = frontend.and_then(|frontend| frontend.get_governance()) {
                self.checker.record_committee(governance.get_committee());
            }
        }
        self.checker.observe_message(from, message)?;
        self.transmit_message(from, self.list_receivers(sender, to), message, &bytes);
        Ok(())
    }

    /// Sends each operator's introduction to those of its peers that would refuse its connections.
    pub(super) fn send_introductions(&mut self) {
        // The model of links has none between such operators.
        if self.queue.now_ms % INTRODUCTION_INTERVAL_MS >= super::TICK_INTERVAL_MS
            || self.resources.is_some()
        {
            return;
        }
        for sender in 0..self.machines.len() {
            let knows = |index: usize, peer: usize| {
                let (process, id) = (
                    self.machines[index].process.as_ref()?,
                    &self.machines[peer].operator,
                );
                Some(process.peers.contains(id) || process.former_peers.contains(id))
            };
            let is_stranger = |index: &usize| {
                (knows(sender, *index), knows(*index, sender)) == (Some(true), Some(false))
            };
            let receivers = Vec::from_iter((0..self.machines.len()).filter(is_stranger));
            let machine = &self.machines[sender];
            if !receivers.is_empty()
                && let Some(message) =
                    (machine.process.as_ref()).and_then(|process| process.introduction.clone())
            {
                self.transmit_message(
                    machine.operator,
                    receivers,
                    &message,
                    &encode(&message).into(),
                );
            }
        }
    }

    /// Passes `message`, which has the encoding `bytes`, through the filter to each of `receivers`.
    fn transmit_message(
        &mut self,
        from: vidalia_types::OperatorId,
        receivers: Vec<usize>,
        message: &Message,
        bytes: &Rc<[u8]>,
    ) {
        let disturbances = self.list_disturbances(from);
        for receiver in receivers {
            let envelope = Envelope {
                unix_ms: self.queue.now_ms,
                from,
                to: self.machines[receiver].operator,
                message,
            };
            let (bytes, delay_ms) = match self.filter.as_mut().map(|filter| filter(&envelope)) {
                None | Some(Delivery::Deliver) => (bytes.clone(), 0),
                Some(Delivery::Drop) => continue,
                Some(Delivery::Delay { delay_ms }) => (bytes.clone(), delay_ms),
                Some(Delivery::Replace(message)) => (encode(&message).into(), 0),
            };
            self.transmit_bytes(&envelope, receiver, bytes, delay_ms, &disturbances);
        }
    }

    /// Schedules the arrival of `bytes` at the machine `receiver`, after `disturbances`.
    fn transmit_bytes(
        &mut self,
        &Envelope { from, message, .. }: &Envelope,
        receiver: usize,
        mut bytes: Rc<[u8]>,
        extra_delay_ms: u64,
        disturbances: &[DisturbanceKind],
    ) {
        let (mut copy_count, mut max_jitter_ms) = (1, MAX_JITTER_MS);
        for kind in disturbances {
            match *kind {
                DisturbanceKind::LossyNetwork {
                    loss_percent,
                    duplicate_percent,
                    max_delay_ms,
                } => {
                    copy_count += u32::from(self.rng.random_ratio(duplicate_percent, 100));
                    copy_count *= u32::from(!self.rng.random_ratio(loss_percent, 100));
                    max_jitter_ms = max_jitter_ms.max(max_delay_ms);
                }
                DisturbanceKind::MutatedMessages { percent }
                    if self.rng.random_ratio(percent, 100) =>
                {
                    bytes = self.mutate_message(bytes)
                }
                DisturbanceKind::OmittedKinds { percent }
                    if self.is_omitted(message, receiver, percent) =>
                {
                    copy_count = 0
                }
                _ => {}
            }
        }
        for _ in 0..copy_count {
            if self.resources.is_some() {
                self.queue_frames((from.0.into(), receiver), message, bytes.clone());
                continue;
            }
            let delay_ms = extra_delay_ms
                + get_delay_ms(from, self.machines[receiver].operator)
                + self.rng.random_range(1..=max_jitter_ms);
            self.schedule_machine_event(
                receiver,
                delay_ms,
                MachineEvent::Message {
                    from,
                    bytes: bytes.clone(),
                },
            );
        }
    }

    /// All faulty operators omit the same pairs; in half of the runs, the receiver does not matter.
    fn is_omitted(&self, message: &Message, receiver: usize, percent: u32) -> bool {
        let variant = match message {
            Message::Consensus(message) => vec![encode(&message.body)[0]],
            message => encode(message)[..2].to_vec(),
        };
        let seed = self.scenario.seed;
        let hash = hash_value("omission", &(seed, variant, seed % 2 * receiver as u64));
        u32::from(hash.0[0]) * 100 < percent * 256
    }

    /// Returns an earlier message, or `bytes` with a small change. Changes favor the first bytes,
    /// where the variant, the epoch, rounds and heights are.
    fn mutate_message(&mut self, bytes: Rc<[u8]>) -> Rc<[u8]> {
        if self.replayable.len() < MAX_REPLAYABLE_MESSAGES {
            self.replayable.push(bytes.clone());
        }
        let mut mutated = bytes.to_vec();
        let limit = if self.rng.random() {
            mutated.len().min(48)
        } else {
            mutated.len()
        };
        let tail = &mut mutated[self.rng.random_range(0..limit)..];
        match self.rng.random_range(0..6) {
            0 => {
                return self
                    .replayable
                    .choose(&mut self.rng)
                    .cloned()
                    .unwrap_or(bytes);
            }
            1 | 2 => tail[0] = tail[0].wrapping_add(1),
            3 => tail[0] = tail[0].wrapping_sub(1),
            4 => tail.iter_mut().take(8).for_each(|byte| *byte = 0xff),
            _ => tail.iter_mut().take(8).for_each(|byte| *byte = 0),
        }
        mutated.into()
    }
}
