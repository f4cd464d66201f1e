//! Log events with the target `stage` for each step between a submission and its block signature.
//!
//! `scripts/stages/report.py` reads them; see `docs/benchmarks.md`. They derive from the core's
//! inputs and outputs, and cost nothing unless `VIDALIA_LOG` has `stage=trace`.

use std::collections::{BTreeMap, VecDeque};

use tracing::{Level, trace};
use vidalia_checkpoint::{Message as SigningMessage, Subject};
use vidalia_consensus::{Body, Proposal};
use vidalia_replica::{Input, Message};
use vidalia_types::{Batch, BatchDigest, OperatorId, Recipient, RegistryId, split_payload};

/// The newest batches of a lane whose arrival is remembered. It is below 256, so that the low byte of
/// a sequence identifies one.
const MAX_LANE_ARRIVALS: usize = 64;

struct Arrival {
    sequence: u64,
    digest: BatchDigest,
    monotonic_ms: u64,
}

pub struct StageTrace {
    operator: OperatorId,
    registry_id: RegistryId,
    arrivals: BTreeMap<OperatorId, VecDeque<Arrival>>,
    /// The latest proposal, and the time at which it arrived or left.
    proposal: Option<(Proposal, u64)>,
}

impl StageTrace {
    /// Returns `None` unless the log filter accepts the events.
    pub fn create_if_enabled(operator: OperatorId, registry_id: RegistryId) -> Option<Self> {
        tracing::enabled!(target: "stage", Level::TRACE).then(|| Self {
            operator,
            registry_id,
            arrivals: BTreeMap::new(),
            proposal: None,
        })
    }

    pub fn record_input(&mut self, now_ms: u64, input: &Input) {
        if let Input::Submit(submission) = input {
            trace!(target: "stage", count = submission.count_requests(), "submitted");
        } else if let Input::Message { from, message } = input {
            self.record_message(now_ms, message, "received", Some(*from));
        }
    }

    pub fn record_output(&mut self, now_ms: u64, to: Recipient, message: &Message) {
        let peer = match to {
            Recipient::Operator(operator) => Some(operator),
            Recipient::All => None,
        };
        self.record_message(now_ms, message, "sent", peer);
    }

    fn record_message(
        &mut self,
        now_ms: u64,
        message: &Message,
        direction: &str,
        peer: Option<OperatorId>,
    ) {
        let peer = peer.map(|operator| operator.0);
        let record_subject = |kind: &str, subject: Subject| match subject {
            Subject::Height(height) => {
                trace!(target: "stage", height = height.0, peer, "{kind}_{direction}");
            }
            Subject::Period(_) => {}
        };
        match message {
            Message::Consensus(message) => match &message.body {
                Body::Batch(batch) => self.record_batch(now_ms, batch),
                Body::Proposal(proposal) => self.record_proposal(now_ms, proposal, direction),
                Body::Vote { data, .. } => {
                    record_subject("vote", Subject::Height(data.height));
                    if direction == "sent" {
                        self.record_batch_wait();
                    }
                }
                Body::Certificate(certificate) => {
                    record_subject("certificate", Subject::Height(certificate.data.height));
                }
                _ => {}
            },
            Message::Signing(SigningMessage::Shares(shares)) => {
                (shares.iter()).for_each(|share| record_subject("share", share.subject));
            }
            Message::Signing(SigningMessage::Signatures(signatures)) => (signatures.iter())
                .for_each(|signed| record_subject("signature", signed.statement.get_subject())),
            _ => {}
        }
    }

    fn record_batch(&mut self, now_ms: u64, batch: &Batch) {
        let header = &batch.header;
        let digest = header.compute_digest(&self.registry_id);
        let arrivals = self.arrivals.entry(header.lane).or_default();
        if arrivals.iter().any(|arrival| arrival.digest == digest) {
            return;
        }
        if arrivals.len() == MAX_LANE_ARRIVALS {
            arrivals.pop_front();
        }
        arrivals.push_back(Arrival {
            sequence: header.sequence,
            digest,
            monotonic_ms: now_ms,
        });
        if header.lane == self.operator {
            let count = split_payload(&batch.payload).count();
            trace!(target: "stage", sequence = header.sequence, count, "batch_sent");
        }
    }

    fn record_proposal(&mut self, now_ms: u64, proposal: &Proposal, direction: &str) {
        let block = &proposal.block;
        if (self.proposal.as_ref()).is_some_and(|(latest, _)| latest.block.round == block.round) {
            return;
        }
        let own_sequence = (self.find_arrivals(proposal))
            .filter_map(|(lane, arrival)| arrival.filter(|_| lane == self.operator))
            .map(|arrival| arrival.sequence)
            .max();
        trace!(
            target: "stage",
            height = block.height.0,
            view = block.round.view.0,
            peer = block.proposer.0,
            count = block.batches.len(),
            sequence = own_sequence,
            "proposal_{direction}"
        );
        self.proposal = Some((proposal.clone(), now_ms));
    }

    /// Reports the batches that arrived after the latest proposal.
    fn record_batch_wait(&self) {
        let Some((proposal, proposed_ms)) = &self.proposal else {
            return;
        };
        let waits = Vec::from_iter(self.find_arrivals(proposal).filter_map(|(lane, arrival)| {
            let wait_ms = arrival?.monotonic_ms.checked_sub(*proposed_ms)?;
            (wait_ms > 0).then_some((wait_ms, lane.0))
        }));
        if let Some((wait_ms, peer)) = waits.iter().max() {
            let (height, count) = (proposal.block.height.0, waits.len());
            trace!(target: "stage", height, wait_ms, peer, count, "batches_received");
        }
    }

    /// Returns the lane of each batch of `proposal`, and its arrival if that is known.
    fn find_arrivals(
        &self,
        proposal: &Proposal,
    ) -> impl Iterator<Item = (OperatorId, Option<&Arrival>)> {
        let references = proposal.block.batches.iter().enumerate();
        references.map(move |(index, reference)| {
            let low_byte = (proposal.abbreviation.as_ref())
                .and_then(|abbreviation| *abbreviation.sequences.get(index)?);
            let is_named = |arrival: &&Arrival| match low_byte {
                Some(low_byte) => arrival.sequence as u8 == low_byte,
                None => arrival.digest == reference.digest,
            };
            let arrivals = self.arrivals.get(&reference.lane);
            (
                reference.lane,
                arrivals.and_then(|arrivals| arrivals.iter().rfind(is_named)),
            )
        })
    }
}
