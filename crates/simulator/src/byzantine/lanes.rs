//! Faulty lanes.

use vidalia_consensus::{Body, compute_batch_limit, compute_request_weight, sign_batch};
use vidalia_crypto::{sign_encoded_request, sign_request};
use vidalia_replica::Input;
use vidalia_types::{
    AccountId, Batch, ByteString, Epoch, Now, Operation, ReceiptId, Recipient, RequestBody, Signer,
    VersionedReceipt, append_request,
    limits::{FORMAT_VERSION, MAX_EXPIRY_MS, MAX_REQUEST_BYTES},
    split_payload,
};

use super::{
    adversary::Adversary,
    messages::{Outgoing, get_body_mut},
};
use crate::{Fault, LaneMode};

/// Time between the requests that keep an otherwise idle faulty lane sending batches.
const FILLER_INTERVAL_MS: u64 = 200;
/// Batches of the largest valid size by which a flood stays ahead of verification. That is half of
/// a receiver's window: a sender that overruns the window is paused, and would cause less work.
const FLOOD_LEAD_BATCHES: u64 = 32;
/// The same for batches with one request of the largest size.
const FLOOD_LEAD_LARGE_BATCHES: u64 = 4;
/// One request in this many of a flood is new; the others are copies, which cost no signing.
const FLOOD_COPY_RATIO: usize = 16;
/// Exceeds the bytes of a request besides the payload of its one operation.
const MAX_HEADER_BYTES: usize = 128;
/// Offset of a byte of the signature in an encoded request.
const SIGNATURE_OFFSET: usize = 64;

/// An operation that execution rejects from an operator.
const FILLER: Operation = Operation::Transfer {
    receipt: VersionedReceipt {
        id: ReceiptId(0),
        version: 0,
    },
    to: AccountId(1),
};

impl Adversary {
    fn sign_operation(&self, nonce: u32, expires_at_ms: u64, operation: Operation) -> Vec<u8> {
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Operator(self.id),
            expires_at_ms,
            nonce,
            operations: vec![operation],
        };
        sign_request(&self.registry_id, &self.secrets.identity_key, &body).1
    }

    fn sign_fresh_request(&mut self, now: Now, operation: Operation) -> Vec<u8> {
        self.lane.nonce = self.lane.nonce.wrapping_add(1);
        self.sign_operation(self.lane.nonce, now.unix_ms + MAX_EXPIRY_MS / 2, operation)
    }

    pub(super) fn submit_filler(&mut self, now: Now) {
        if now.monotonic_ms >= self.lane.next_filler_ms {
            self.lane.next_filler_ms = now.monotonic_ms + FILLER_INTERVAL_MS;
            let request = self.sign_fresh_request(now, FILLER);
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
        let requests = split_payload(&batch.payload).flatten().chain([request]);
        let has_room =
            requests.map(compute_request_weight).sum::<usize>() <= self.compute_batch_limit();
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
        self.extend_batch(batch, &self.sign_operation(0, 0, FILLER))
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
                let mut request = self.sign_fresh_request(now, FILLER);
                request[SIGNATURE_OFFSET] ^= 1;
                if let Some(invalid) = self.extend_batch(batch, &request) {
                    *batch = invalid;
                }
            }
            // The replica still cuts nonces and earlier submissions, and a fork would end the flood.
            (_, Some(Body::Batch(batch)))
                if LaneMode::FLOODS.contains(&mode) && batch.header.lane == self.id =>
            {
                let key = (batch.header.epoch, batch.header.sequence);
                if let Some(flood_batch) = self.lane.flood_batches.get(&key) {
                    batch.clone_from(flood_batch);
                }
            }
            (_, Some(Body::Progress(progress))) if mode.is_flood() => {
                let governance = self.frontend.get_governance();
                let lane = governance
                    .and_then(|governance| governance.get_committee().find_index(self.id));
                if let Some(held_sequence) = lane.and_then(|lane| progress.held_sequences.get(lane))
                {
                    self.flood_lane(fault, mode, now, *held_sequence);
                }
            }
            (LaneMode::Framing(mode), _) => self.frame_leader(fault, mode, outgoing),
            _ => {}
        }
    }

    /// Sends the unsent batches after `held_sequence` to every peer and to the own replica.
    fn flood_lane(&mut self, fault: &Fault, mode: LaneMode, now: Now, held_sequence: u64) {
        let mut previous = std::mem::take(&mut self.lane.flood_batches);
        let lead_count = if mode == LaneMode::FloodLargeRequests {
            FLOOD_LEAD_LARGE_BATCHES
        } else {
            FLOOD_LEAD_BATCHES
        };
        for offset in 1..=lead_count {
            let key = (self.epoch, held_sequence.saturating_add(offset));
            let is_sent = previous.contains_key(&key);
            let batch = previous.remove(&key).unwrap_or_else(|| {
                let payload = self.build_flood_payload(mode, now);
                self.sign_payload(key.0, key.1, payload)
            });
            let batch = self.lane.flood_batches.entry(key).or_insert(batch);
            if is_sent && mode != LaneMode::FloodRepeatedBatches {
                continue;
            }
            let body = Body::Batch(batch.clone());
            let message = self.wrap_body(body);
            let mut outgoing = self.address_message(Recipient::All, message.clone());
            if let LaneMode::Framing(mode) = mode {
                self.frame_leader(fault, mode, &mut outgoing);
            }
            self.own_messages.push(outgoing);
            self.own_inputs.push(Input::Message {
                from: self.id,
                message,
            });
        }
    }

    fn build_flood_payload(&mut self, mode: LaneMode, now: Now) -> Vec<u8> {
        let mut payload = Vec::new();
        if mode == LaneMode::FloodLargeRequests {
            let padding =
                Operation::Governance(ByteString(vec![0; MAX_REQUEST_BYTES - MAX_HEADER_BYTES]));
            append_request(&mut payload, &self.sign_fresh_request(now, padding));
            return payload;
        }
        let max_bytes = self.compute_batch_limit();
        let (_, smallest) =
            sign_encoded_request(&self.registry_id, &self.secrets.identity_key, &[]);
        let mut weight = 0;
        for index in 0.. {
            let fresh =
                (index % FLOOD_COPY_RATIO == 0).then(|| self.sign_fresh_request(now, FILLER));
            let request = fresh.as_ref().unwrap_or(&smallest);
            weight += compute_request_weight(request);
            if index > 0 && weight > max_bytes {
                break;
            }
            append_request(&mut payload, request);
        }
        payload
    }
}
