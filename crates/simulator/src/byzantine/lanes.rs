//! Faulty lanes.

use vidalia_consensus::{Body, compute_batch_limit, sign_batch};
use vidalia_crypto::sign_request;
use vidalia_replica::Input;
use vidalia_types::{
    AccountId, Batch, Epoch, Now, Operation, ReceiptId, Recipient, RequestBody, Signer,
    VersionedReceipt, append_request,
    limits::{FORMAT_VERSION, MAX_EXPIRY_MS},
};

use super::{
    adversary::{Adversary, Outgoing},
    get_body_mut,
};
use crate::{Fault, LaneMode};

/// Time between the requests that keep an otherwise idle faulty lane sending batches.
const FILLER_INTERVAL_MS: u64 = 200;
/// Batches of the largest valid size by which a flood stays ahead of verification. That is half of
/// a receiver's window: a sender that overruns the window is paused, and would cause less work.
const FLOOD_LEAD_BATCHES: u64 = 32;
/// One request in this many of a flood is new; the others are copies, which cost no signing.
const FLOOD_COPY_RATIO: usize = 16;
/// Offset of a byte of the signature in an encoded request.
const SIGNATURE_OFFSET: usize = 64;

#[derive(Default)]
pub(super) struct LaneState {
    next_filler_ms: u64,
    nonce: u32,
    /// The epoch and sequence of the last flood batch.
    last_flood_batch: (Epoch, u64),
}

impl Adversary {
    /// Returns a request with a valid signature that execution rejects.
    fn sign_filler(&self, nonce: u32, expires_at_ms: u64) -> Vec<u8> {
        let receipt = VersionedReceipt {
            id: ReceiptId(0),
            version: 0,
        };
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Operator(self.id),
            expires_at_ms,
            nonce,
            operations: vec![Operation::Transfer {
                receipt,
                to: AccountId(1),
            }],
        };
        sign_request(&self.registry_id, &self.secrets.identity_key, &body).1
    }

    fn sign_fresh_filler(&mut self, now: Now) -> Vec<u8> {
        self.lane.nonce = self.lane.nonce.wrapping_add(1);
        self.sign_filler(self.lane.nonce, now.unix_ms + MAX_EXPIRY_MS / 2)
    }

    pub(super) fn submit_filler(&mut self, now: Now) {
        if now.monotonic_ms >= self.lane.next_filler_ms {
            self.lane.next_filler_ms = now.monotonic_ms + FILLER_INTERVAL_MS;
            let request = self.sign_fresh_filler(now);
            let (_, submission) = self.frontend.admit_requests(now, &[&request]);
            self.own_inputs.extend(submission.map(Input::Submit));
        }
    }

    pub(super) fn sign_payload(&self, epoch: Epoch, sequence: u64, payload: Vec<u8>) -> Batch {
        sign_batch(
            &self.registry_id,
            &self.secrets.identity_key,
            (epoch, self.id, sequence),
            payload,
        )
    }

    fn compute_batch_limit(&self) -> usize {
        let governance = self.frontend.get_governance();
        let member_count =
            governance.map_or(1, |governance| governance.get_committee().members.len());
        compute_batch_limit(&self.parameters, member_count)
    }

    /// Returns the own `batch` with `request` at its end, or alone if that would be too long.
    fn extend_batch(&self, batch: &Batch, request: &[u8]) -> Option<Batch> {
        let has_room =
            batch.payload.len() + size_of::<u32>() + request.len() <= self.compute_batch_limit();
        let mut payload = if has_room {
            batch.payload.clone()
        } else {
            Vec::new()
        };
        append_request(&mut payload, request);
        (batch.header.lane == self.id)
            .then(|| self.sign_payload(batch.header.epoch, batch.header.sequence, payload))
    }

    /// Returns another valid batch with the sequence of the own `batch`.
    pub(super) fn fork_batch(&self, batch: &Batch) -> Option<Batch> {
        self.extend_batch(batch, &self.sign_filler(0, 0))
    }

    pub(super) fn tamper_with_lane(
        &mut self,
        fault: &Fault,
        mode: LaneMode,
        now: Now,
        outgoing: &mut Outgoing,
    ) {
        let is_reply = outgoing.recipients.len() == 1;
        match (mode, get_body_mut(&mut outgoing.message)) {
            (LaneMode::SendToSubset, Some(Body::Batch(_))) => {
                let subset = self.choose_subset(fault, None);
                outgoing
                    .recipients
                    .retain(|peer| !is_reply && subset.contains(peer));
            }
            (LaneMode::InvalidSignatures, Some(Body::Batch(batch))) => {
                let mut request = self.sign_fresh_filler(now);
                request[SIGNATURE_OFFSET] ^= 1;
                if let Some(invalid) = self.extend_batch(batch, &request) {
                    *batch = invalid;
                }
            }
            (LaneMode::Flood, Some(Body::Progress(progress))) => {
                let governance = self.frontend.get_governance();
                let lane = governance
                    .and_then(|governance| governance.get_committee().find_index(self.id));
                if let Some(held_sequence) = lane.and_then(|lane| progress.held_sequences.get(lane))
                {
                    self.flood_lane(now, *held_sequence);
                }
            }
            _ => {}
        }
    }

    /// Sends the unsent batches after `held_sequence` to every peer and to the own replica.
    fn flood_lane(&mut self, now: Now, held_sequence: u64) {
        for offset in 1..=FLOOD_LEAD_BATCHES {
            let key = (self.epoch, held_sequence.saturating_add(offset));
            if key <= self.lane.last_flood_batch {
                continue;
            }
            self.lane.last_flood_batch = key;
            let payload = self.build_flood_payload(now);
            let batch = self.sign_payload(key.0, key.1, payload);
            let message = self.wrap_body(Body::Batch(batch));
            self.send_message(Recipient::All, message.clone());
            self.own_inputs.push(Input::Message {
                from: self.id,
                message,
            });
        }
    }

    fn build_flood_payload(&mut self, now: Now) -> Vec<u8> {
        let max_bytes = self.compute_batch_limit();
        let (mut payload, mut request) = (Vec::new(), Vec::new());
        for index in 0.. {
            if index % FLOOD_COPY_RATIO == 0 {
                request = self.sign_fresh_filler(now);
            }
            if index > 0 && payload.len() + size_of::<u32>() + request.len() > max_bytes {
                break;
            }
            append_request(&mut payload, &request);
        }
        payload
    }
}
