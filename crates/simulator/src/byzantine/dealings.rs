//! Faulty dealers, which replace the dealings in their own batches.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use vidalia_ceremony::build_dealing_context;
use vidalia_consensus::Body;
use vidalia_crypto::sign_request;
use vidalia_dealing::byzantine::{ChunkMagnitude, create_out_of_range_dealing};
use vidalia_governance::{CeremonyId, GovernanceOperation};
use vidalia_replica::Message;
use vidalia_types::{
    Operation, RawRequest, RequestBody, append_request, decode, hash_value, split_payload,
};

use super::{adversary::Adversary, messages::get_body_mut};
use crate::{Fault, ForgeryMode};

impl Adversary {
    /// Replaces every own dealing in `message` with one of kind `mode`.
    pub(super) fn forge_dealings(
        &mut self,
        fault: &Fault,
        mode: ForgeryMode,
        message: &mut Message,
    ) {
        let Some(Body::Batch(batch)) = get_body_mut(message) else {
            return;
        };
        if batch.header.lane != self.id {
            return;
        }
        let mut payload = Vec::new();
        for request in split_payload(&batch.payload).flatten() {
            let forged = self.forge_request(fault, mode, request);
            append_request(&mut payload, forged.as_deref().unwrap_or(request));
        }
        if payload != batch.payload {
            *batch = self.sign_payload(batch.header.epoch, batch.header.sequence, payload);
        }
    }

    fn forge_request(
        &mut self,
        fault: &Fault,
        mode: ForgeryMode,
        request: &[u8],
    ) -> Option<Vec<u8>> {
        let body: RequestBody = decode(RawRequest::parse(request).ok()?.get_body()).ok()?;
        let [Operation::Governance(payload)] = &body.operations[..] else {
            return None;
        };
        let GovernanceOperation::Deal {
            ceremony,
            mut dealing,
        } = decode(&payload.0).ok()?
        else {
            return None;
        };
        if mode == ForgeryMode::OutOfRangeDealings {
            if self
                .out_of_range_dealing
                .as_ref()
                .is_none_or(|(id, _)| *id != ceremony)
            {
                self.out_of_range_dealing =
                    Some((ceremony, self.deal_out_of_range(fault, ceremony)?));
            }
            dealing.clone_from(&self.out_of_range_dealing.as_ref()?.1);
        } else {
            // The end of a dealing is its proof, so the error is found only by full verification.
            let index = dealing.len().checked_sub(16)?;
            dealing[index] ^= 1;
        }
        let body = GovernanceOperation::Deal { ceremony, dealing }
            .build_request_body(self.id, body.expires_at_ms);
        Some(sign_request(&self.registry_id, &self.secrets.identity_key, &body).1)
    }

    /// Returns a dealing that verifies, and targets the last recipient that `fault` does not name.
    /// The fewer the targets, the larger the chunks that pass the proof.
    fn deal_out_of_range(&self, fault: &Fault, id: CeremonyId) -> Option<Vec<u8>> {
        let governance = self.frontend.get_governance()?;
        let ceremony = governance
            .get_running_ceremony()
            .filter(|ceremony| ceremony.id == id)?;
        let target_index = ceremony
            .committee
            .members
            .iter()
            .rposition(|member| !fault.operators.contains(&member.id))?;
        let context = build_dealing_context(self.registry_id, ceremony).ok()?;
        let mut rng = ChaCha8Rng::from_seed(hash_value("out-of-range", &(self.id, id)).0);
        let share = self.share.lock().clone();
        Some(create_out_of_range_dealing(
            &context,
            self.id,
            share.as_ref(),
            &[target_index],
            ChunkMagnitude::Provable,
            &mut rng,
        ))
    }
}
