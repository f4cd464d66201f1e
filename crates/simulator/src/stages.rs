//! Divides the time to an acknowledgment into stages, from the messages that operators send.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
    sync::Arc,
};

use vidalia_checkpoint::Subject;
use vidalia_consensus::Body;
use vidalia_replica::Message;
use vidalia_types::{
    BatchDigest, Block, BlockHash, Height, OperatorId, QuorumCertificate, RegistryId, Round,
    get_fault_limit, split_payload,
};

use crate::{Envelope, OperatorSet};

/// Each stage ends when this is sent: the request's batch; the proposal; the vote that completes its
/// quorum; its certificate; the same vote for the next block; the certificate that commits; the share
/// that completes a quorum; the signature. The last stage ends when the client has it.
pub const STAGE_NAMES: [&str; 9] = [
    "batch", "proposal", "votes", "certify", "votes 2", "commit", "shares", "combine", "deliver",
];

/// The senders of one kind of vote or share, and when they became a quorum.
#[derive(Default)]
struct Quorum {
    senders: OperatorSet,
    completed_ms: Option<u64>,
}

impl Quorum {
    /// Returns whether the sender of `envelope` completes the quorum.
    fn record_sender(&mut self, envelope: &Envelope, sender_count: usize) -> bool {
        let is_last = self.senders.insert(envelope.from) && self.senders.len() == sender_count;
        self.completed_ms = self.completed_ms.or(is_last.then_some(envelope.unix_ms));
        is_last
    }
}

/// When each message of a block's path was first sent.
#[derive(Default)]
pub(crate) struct StageTrace {
    /// A quorum without the recipient, whose own vote or share is no message.
    sender_count: usize,
    /// The time and the payload of each batch.
    batches: BTreeMap<BatchDigest, (u64, Vec<u8>)>,
    proposals: BTreeMap<BlockHash, (u64, Arc<Block>)>,
    /// The sender and the time of the last message, which each of its recipients shows again.
    last_message: Option<(OperatorId, u64, Round)>,
    votes: BTreeMap<Round, Quorum>,
    certificates_ms: BTreeMap<Round, u64>,
    /// For the height that each certificate commits, its time and its round.
    commits: BTreeMap<Height, (u64, Round)>,
    shares: BTreeMap<Subject, Quorum>,
    signatures_ms: BTreeMap<Subject, u64>,
    pub last_signer_counts: BTreeMap<OperatorId, u64>,
}

impl StageTrace {
    pub fn new(operator_count: u16) -> Self {
        let operator_count = usize::from(operator_count);
        Self {
            sender_count: operator_count - get_fault_limit(operator_count) - 1,
            ..Self::default()
        }
    }

    fn record_certificate(&mut self, now_ms: u64, certificate: &QuorumCertificate) {
        let round = certificate.data.round;
        self.certificates_ms.entry(round).or_insert(now_ms);
        if certificate.get_committed_hash().is_some() {
            let height = Height(certificate.data.height.0 - 1);
            self.commits.entry(height).or_insert((now_ms, round));
        }
    }

    pub fn record_message(&mut self, registry_id: &RegistryId, envelope: &Envelope) {
        let (now_ms, mut last_count) = (envelope.unix_ms, 0);
        match envelope.message {
            Message::Consensus(message) => match &message.body {
                Body::Batch(batch) if batch.header.lane == envelope.from => {
                    if let Entry::Vacant(entry) =
                        self.batches.entry(batch.header.compute_digest(registry_id))
                    {
                        entry.insert((now_ms, batch.payload.clone()));
                    }
                }
                Body::Proposal(proposal) => {
                    let block = &proposal.block;
                    let key = Some((envelope.from, now_ms, block.round));
                    if std::mem::replace(&mut self.last_message, key) != key {
                        (self.proposals.entry(block.compute_hash(registry_id)))
                            .or_insert((now_ms, block.clone()));
                        self.record_certificate(now_ms, &block.parent);
                    }
                }
                Body::Certificate(certificate) => self.record_certificate(now_ms, certificate),
                Body::Vote { data, .. } => {
                    let votes = self.votes.entry(data.round).or_default();
                    last_count += u64::from(votes.record_sender(envelope, self.sender_count));
                }
                _ => {}
            },
            Message::Signing(vidalia_checkpoint::Message::Shares(shares)) => {
                for share in shares {
                    if let Subject::Height(_) = share.subject {
                        let shares = self.shares.entry(share.subject).or_default();
                        last_count += u64::from(shares.record_sender(envelope, self.sender_count));
                    }
                }
            }
            Message::Signing(vidalia_checkpoint::Message::Signatures(signatures)) => {
                for signed in signatures {
                    let subject = signed.statement.get_subject();
                    self.signatures_ms.entry(subject).or_insert(now_ms);
                }
            }
            _ => {}
        }
        if last_count > 0 {
            *self.last_signer_counts.entry(envelope.from).or_default() += last_count;
        }
    }

    /// Returns the stages of `request`, which the block `block_hash` has executed and which its client
    /// awaited during `waited_ms`. A stage whose end was not seen counts as part of the next one.
    pub fn find_stages_ms(
        &self,
        request: &[u8],
        block_hash: &BlockHash,
        waited_ms: Range<u64>,
    ) -> Option<[u64; STAGE_NAMES.len()]> {
        let (proposed_ms, block) = self.proposals.get(block_hash)?;
        let batch = (block.batches.iter())
            .filter_map(|reference| self.batches.get(&reference.digest))
            .find(|(_, payload)| {
                split_payload(payload)
                    .flatten()
                    .any(|other| other == request)
            });
        let (subject, commit) = (
            Subject::Height(block.height),
            self.commits.range(block.height..).next(),
        );
        let find_votes_ms = |round: &Round| self.votes.get(round)?.completed_ms;
        let ends_ms = [
            batch.map(|(sent_ms, _)| *sent_ms),
            Some(*proposed_ms),
            find_votes_ms(&block.round),
            self.certificates_ms.get(&block.round).copied(),
            commit.and_then(|(_, (_, round))| find_votes_ms(round)),
            commit.map(|(_, (sent_ms, _))| *sent_ms),
            (self.shares.get(&subject)).and_then(|shares| shares.completed_ms),
            self.signatures_ms.get(&subject).copied(),
            Some(waited_ms.end),
        ];
        let mut start_ms = waited_ms.start;
        Some(ends_ms.map(|end_ms| {
            let end_ms = end_ms.unwrap_or(start_ms).clamp(start_ms, waited_ms.end);
            end_ms - std::mem::replace(&mut start_ms, end_ms)
        }))
    }
}
