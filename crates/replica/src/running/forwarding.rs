//! Governance requests of newcomers, which have no lane yet and use those of the members.

use rand::seq::IndexedRandom;
use vidalia_ceremony::MAX_RECIPIENT_REQUEST_BYTES;
use vidalia_types::{
    Now, Operation, OperatorId, OperatorIdentity, RawRequest, Recipient, RequestBody, Signer,
    decode,
};

use super::Running;
use crate::{Message, host::Host};

/// Members to which a newcomer forwards each of its requests; the ceremony repeats them.
const FORWARD_PEER_COUNT: usize = 3;
/// All newcomers together get a lane's equal share of the ordering rate, divided by this.
const AVERAGE_RATE_DIVISOR: usize = 16;
/// The same for newcomers that send at once. It is the looser limit, so that faulty newcomers
/// cannot keep it exhausted.
const PEAK_RATE_DIVISOR: usize = 4;
/// Least cost of a request, which bounds the signature checks on the core's thread.
const MIN_COST_MS: usize = 250;

/// Returns whether `request` is one governance operation in the name of `sender`.
fn is_own_operation(request: &[u8], sender: &OperatorIdentity) -> bool {
    RawRequest::parse(request).is_ok_and(|request| {
        request.get_public_key() == sender.identity_key
            && decode::<RequestBody>(request.get_body()).is_ok_and(|body| {
                body.signer == Signer::Operator(sender.id)
                    && matches!(body.operations[..], [Operation::Governance(_)])
            })
    })
}

impl Running {
    pub(super) fn forward_request(&self, host: &mut Host, request: &[u8]) {
        let members = &self.governance.get_committee().members;
        for member in members.sample(&mut host.rng, FORWARD_PEER_COUNT) {
            host.send_message(
                Recipient::Operator(member.id),
                Message::Forward(request.to_vec()),
            );
        }
    }

    /// Passes `request` to admission if it is the own one of the newcomer `from`, within its rate.
    pub(super) fn handle_forwarded_request(
        &mut self,
        host: &Host,
        now: Now,
        from: OperatorId,
        request: &[u8],
    ) {
        let (governance, committee) = (&self.governance, self.governance.get_committee());
        let (Some(consensus), Some(sender)) = (&self.consensus, governance.find_identity(from))
        else {
            return;
        };
        let (limiter, now_ms) = (&mut self.forward_limiter.0, now.monotonic_ms);
        if committee.find_index(from).is_some()
            || request.len() > MAX_RECIPIENT_REQUEST_BYTES
            || !limiter.try_take(now_ms, Some(from), MIN_COST_MS)
            || !is_own_operation(request, sender)
        {
            return;
        }
        let lane_bytes_per_second = consensus.get_lane_bytes_per_second().max(1) as usize;
        let compute_cost_ms =
            |divisor: usize| 1_000 * request.len() * divisor / lane_bytes_per_second;
        let newcomer_count = governance.get_peers().len() - committee.members.len();
        let cost_ms = compute_cost_ms(AVERAGE_RATE_DIVISOR * newcomer_count);
        limiter.charge_tokens(now_ms, Some(from), cost_ms.saturating_sub(MIN_COST_MS));
        if limiter.try_take(now_ms, None, compute_cost_ms(PEAK_RATE_DIVISOR))
            && let (_, Some(submission)) = host.frontend.admit_requests(now, &[request])
        {
            self.handle_submission(&submission);
        }
    }
}
