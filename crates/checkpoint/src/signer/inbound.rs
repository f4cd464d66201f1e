//! Messages from peers.

use vidalia_types::{Now, OperatorId, Recipient};

use super::ThresholdSigner;
use crate::{
    GroupSignature, MAX_MESSAGE_ITEMS, Message, Share, SignatureRequest, statistics::Fault,
    store::VerifiedSignature,
};

impl ThresholdSigner {
    /// Handles `message` from the authenticated peer `from`.
    pub fn handle_message(&mut self, now: Now, from: OperatorId, message: Message) {
        if self.has_diverged
            || from == self.operator
            || message.get_item_count() > MAX_MESSAGE_ITEMS
            || !self
                .peers
                .is_admitted(from, self.find_index(from).is_some())
        {
            return;
        }
        match message {
            Message::Shares(shares) => {
                for share in shares {
                    self.handle_share(from, share);
                }
            }
            Message::Signatures(signatures) => {
                for signed in signatures {
                    self.handle_signature(now, from, signed);
                }
            }
            Message::Requests(requests) => self.answer_requests(now, from, &requests),
        }
    }

    /// Moves the buffered shares whose statement and epoch are now known into their slots.
    pub(super) fn drain_early_shares(&mut self) {
        let Some(active) = &self.active else {
            return;
        };
        let epoch = active.keys.committee.epoch;
        let shares = self.peers.take_shares(|share| {
            share.epoch < epoch
                || (share.epoch == epoch && self.store.slots.contains_key(&share.subject))
        });
        for (from, share) in shares {
            self.handle_share(from, share);
        }
    }

    /// Collects `share`, buffers it if it is early, or drops it if its epoch has ended.
    pub(super) fn handle_share(&mut self, from: OperatorId, share: Share) {
        let (active, slot) = match (&self.active, self.store.slots.get_mut(&share.subject)) {
            (Some(active), _) if share.epoch < active.keys.committee.epoch => return,
            (Some(active), Some(slot)) if share.epoch == active.keys.committee.epoch => {
                (active, slot)
            }
            _ => return self.peers.buffer_share(from, share),
        };
        let Some(index) = active.keys.committee.find_index(from) else {
            return;
        };
        let (collection, sender) = (&mut slot.collection, 1 << index);
        let is_first = collection.senders & sender == 0;
        collection.senders |= sender;
        // A missing proof counts as an invalid one.
        let proof = (share.subject.needs_proof()).then(|| share.proof.unwrap_or_default());
        if share.root != slot.statement.get_root() {
            // Which of the two roots is wrong is unknown until one of them is signed.
            if is_first && slot.signature.is_some() {
                self.record_faults(Fault::InvalidShare, sender);
            } else if is_first {
                collection.conflicting_senders |= sender;
            }
        } else if slot.signature.is_none()
            // A block share is resent to each requester, which is no timeout.
            && (share.subject.needs_proof() || !collection.shares.contains(index))
            && collection
                .shares
                .insert_with_proof(index, share.signature, proof)
            && collection.shares.len() >= active.keys.committee.get_quorum()
        {
            self.combinable.insert(share.subject);
        }
    }

    fn handle_signature(&mut self, now: Now, from: OperatorId, signed: GroupSignature) {
        let subject = signed.statement.get_subject();
        if self.store.find_signature(subject).is_none() && self.store.has_room_for(subject) {
            self.verify_signature(now, from, signed);
        }
    }

    fn verify_signature(&mut self, now: Now, from: OperatorId, signed: GroupSignature) {
        let Some(active) = self
            .active
            .as_mut()
            .filter(|_| !self.peers.score.is_banned(now.monotonic_ms, from))
        else {
            return;
        };
        let (dst, message) = (signed.statement.get_dst(), signed.statement.build_message());
        if self
            .scheme
            .verify(&[&active.group_key], dst, &message, &signed.signature)
        {
            active.routing.last_responder = Some(from);
            self.accept_signature(VerifiedSignature {
                signed,
                is_restored: false,
            });
        } else {
            self.peers.score.ban_peer(now.monotonic_ms, from);
            let sender = self.find_index(from).map_or(0, |index| 1 << index);
            self.record_faults(Fault::InvalidSignature, sender);
        }
    }

    fn answer_requests(&mut self, now: Now, from: OperatorId, requests: &[SignatureRequest]) {
        if !self
            .peers
            .try_charge_requests(now.monotonic_ms, from, requests.len())
        {
            return;
        }
        let own_bit = self.find_index(self.operator).map_or(0, |index| 1 << index);
        let (mut signatures, mut shares) = (Vec::new(), Vec::new());
        for request in requests {
            if let Some(signed) = self.store.find_signature(request.subject) {
                signatures.push(signed);
            } else if self.store.is_evicted(request.subject) {
                // The requester repeats its request.
                self.load_queue.push_subject(from, request.subject);
            } else if let Some(share) = self.try_sign(request.subject)
                && (share.epoch > request.epoch
                    || (share.epoch == request.epoch && request.held_shares & own_bit == 0))
            {
                shares.push(share);
            }
        }
        self.send_message(Recipient::Operator(from), Message::Signatures(signatures));
        self.send_message(Recipient::Operator(from), Message::Shares(shares));
    }
}
