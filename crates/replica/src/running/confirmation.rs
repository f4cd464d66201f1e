//! The exchange by which the members confirm an operator that has no witness. `ChainGuard` decides.

use rand::RngExt;
use vidalia_guard::WitnessAnswer;
use vidalia_types::{Now, OperatorId, Recipient};

use super::{Running, task_state::WitnessRequests};
use crate::{Message, Restriction, WitnessReply, WitnessRequest, host::Host};

const REQUEST_INTERVAL_MS: u64 = 250;
/// A later reply says too little about the sender's clock.
const MAX_ROUND_TRIP_MS: u64 = 5_000;

impl Running {
    pub(super) fn start_confirmation(&mut self, host: &mut Host) {
        host.guard
            .start_witness_poll(self.governance.get_committee());
        // The members of an ended epoch may all have left.
        let may_ask = !self.is_epoch_outdated(host) && !self.governance.is_retired(host.local.id);
        self.witness_requests = (may_ask && !host.guard.is_confirmed()).then(|| WitnessRequests {
            nonce: host.rng.random(),
            next_request_ms: 0,
        });
    }

    pub(super) fn poll_confirmation(&mut self, host: &mut Host, now: Now) {
        let (Some(consensus), now_ms) = (&mut self.consensus, now.monotonic_ms) else {
            return;
        };
        let reachable = consensus.iterate_reachable_members(now_ms);
        if (host.guard).is_fence_due(now_ms, &host.log.safety, reachable) {
            let fence = consensus.skip_forgotten_rounds();
            tracing::info!(%fence, "the members have confirmed the votes of this operator");
            host.guard.record_fence(fence);
        }
        let restriction = host.guard.find_witness_restriction();
        consensus.set_witness_missing(restriction == Some(Restriction::WitnessMissing));
        if let Some(requests) = (self.witness_requests.as_mut())
            .filter(|requests| restriction.is_some() && now_ms >= requests.next_request_ms)
        {
            requests.next_request_ms = now_ms + REQUEST_INTERVAL_MS;
            let request = WitnessRequest {
                nonce: requests.nonce,
                epoch: self.governance.get_committee().epoch,
                uptime_ms: now_ms - host.start_monotonic_ms,
            };
            host.send_message(Recipient::All, Message::WitnessRequest(request));
        }
    }

    pub(super) fn handle_witness_request(
        &mut self,
        host: &mut Host,
        now: Now,
        from: OperatorId,
        request: WitnessRequest,
    ) {
        let epoch = self.governance.get_committee().epoch;
        if request.epoch == epoch
            && !self.is_epoch_outdated(host)
            && let Some(consensus) = &mut self.consensus
            && let Some((view_certificate, highest, is_settled)) =
                consensus.try_report_certificates(now.monotonic_ms, from, request.uptime_ms)
        {
            let reply = WitnessReply {
                request,
                answer: WitnessAnswer {
                    is_confirming: is_settled && host.guard.may_confirm_others(),
                    signed_block: host.guard.get_signed_block(),
                },
                unix_ms: now.unix_ms,
                view_certificate,
                highest,
            };
            host.send_message(
                Recipient::Operator(from),
                Message::WitnessReply(Box::new(reply)),
            );
        }
    }

    pub(super) fn handle_witness_reply(
        &mut self,
        host: &mut Host,
        now: Now,
        from: OperatorId,
        reply: &WitnessReply,
    ) {
        let uptime_ms = now.monotonic_ms - host.start_monotonic_ms;
        if !host.guard.is_confirmed()
            && (self.witness_requests.as_ref())
                .is_some_and(|requests| requests.nonce == reply.request.nonce)
            && let Some(round_trip_ms @ ..=MAX_ROUND_TRIP_MS) =
                uptime_ms.checked_sub(reply.request.uptime_ms)
            && let Some(consensus) = &mut self.consensus
            && consensus.try_adopt_certificates(now, from, &reply.view_certificate, &reply.highest)
        {
            let lead_ms = now
                .unix_ms
                .saturating_sub(reply.unix_ms.saturating_add(round_trip_ms));
            (host.guard).handle_witness_answer(now.monotonic_ms, from, reply.answer, lead_ms);
            if host.guard.is_confirmed() {
                tracing::info!("the members have confirmed this operator");
                host.log.confirm_witness();
            }
        }
    }
}
