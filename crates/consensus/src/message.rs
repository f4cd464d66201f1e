//! Peer messages of lanes and consensus.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    Batch, BatchDigest, BatchHeader, Block, BlockHash, BlsSignature, ComplaintCertificate, Epoch,
    OperatorId, QuorumCertificate, RegistryId, Round, Signature, View, VoteData, encode,
    limits::MAX_OPERATORS,
};

use crate::{Progress, Proposal, bounded_list::read_bounded_list, limits::MAX_LANE_BATCHES};

/// Hash-to-curve domain separation tag of every `Statement`.
pub const CONSENSUS_DST: &[u8] = b"VIDALIA_CONSENSUS_V1_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// What an operator signs with its vote key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    Vote(VoteData),
    /// The signer asks to replace the leader of the view. It keeps voting in the view.
    Complaint(View),
    /// The signer has durably entered the view, and never votes in an earlier one.
    NewView(View),
}

impl Statement {
    /// Returns the bytes that are signed under `CONSENSUS_DST`.
    pub fn build_message(&self, registry_id: &RegistryId, epoch: Epoch) -> Vec<u8> {
        encode(&(registry_id, epoch, self))
    }
}

/// A requested batch: the one with `digest` if that is set, otherwise any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchQuery {
    pub lane: OperatorId,
    pub sequence: u64,
    pub digest: Option<BatchDigest>,
}

/// Two signed headers with the same lane and sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForkEvidence(pub [(BatchHeader, Signature); 2]);

/// What a peer knows about an operator that has restarted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProbeReply {
    pub nonce: u128,
    /// False while the sender itself may have forgotten votes, or knows no certificate of its signed block.
    pub is_authoritative: bool,
    pub view_certificate: ComplaintCertificate,
    pub highest: QuorumCertificate,
    /// The latest certificate that contains the asker's vote.
    pub last_certificate: Option<QuorumCertificate>,
    /// The latest vote that the asker sent to the sender.
    pub last_vote: Option<(VoteData, BlsSignature)>,
}

/// Most queries in one request: every uncommitted sequence of every lane.
const MAX_QUERIES: usize = MAX_OPERATORS * MAX_LANE_BATCHES as usize;

/// The content of a `Message`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    Batch(Batch),
    BatchRequest(
        #[borsh(deserialize_with = "read_bounded_list::<_, _, MAX_QUERIES>")] Vec<BatchQuery>,
    ),
    ForkEvidence(Box<ForkEvidence>),
    Progress(Progress),
    Proposal(Proposal),
    Vote {
        data: VoteData,
        signature: BlsSignature,
    },
    Certificate(QuorumCertificate),
    Complaint {
        view: View,
        signature: BlsSignature,
    },
    ViewCertificate(ComplaintCertificate),
    NewView {
        view: View,
        signature: BlsSignature,
        highest: Box<QuorumCertificate>,
    },
    BlockRequest(BlockHash),
    Block(Arc<Block>),
    ProbeRequest {
        nonce: u128,
    },
    ProbeReply(Box<ProbeReply>),
    /// Progress for the leader alone, which travels ahead of a vote.
    Report(Progress),
    /// The sender signs a `Complaint` once a quorum complains.
    ComplaintNotice(View),
    /// The sender's signature on `Handover::build_vote`.
    Handover {
        data: VoteData,
        signature: BlsSignature,
    },
    /// How long the sender's next vote, in `round`, has waited for the batches of the proposal.
    BatchWait {
        round: Round,
        wait_ms: u16,
    },
}

/// A message within `epoch`, the sender's current one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Message {
    pub epoch: Epoch,
    pub body: Body,
}

impl Message {
    /// Returns whether the message travels with batches, on a connection apart from votes.
    pub fn is_lane_traffic(&self) -> bool {
        matches!(self.body, Body::Batch(_) | Body::Progress(_))
    }
}
