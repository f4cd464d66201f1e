//! The members' signatures on the handover of a final block.

use vidalia_crypto::ShareSet;
use vidalia_types::{BlsSignature, QuorumCertificate, VoteData};

use crate::{Statement, context::Context};

pub(crate) struct HandoverVotes {
    /// Each member's last vote, which may arrive before the own one exists.
    received: Vec<Option<(VoteData, BlsSignature)>>,
    /// The own vote, and the signatures on it.
    pub own: Option<(VoteData, BlsSignature, ShareSet)>,
    pub resend_ms: u64,
}

impl HandoverVotes {
    pub fn new(member_count: usize) -> Self {
        Self {
            received: vec![None; member_count],
            own: None,
            resend_ms: 0,
        }
    }

    pub fn record_vote(&mut self, member: usize, data: VoteData, signature: BlsSignature) {
        self.received[member] = Some((data, signature));
    }

    /// Returns the certificate of the own vote once a quorum has sent the same one.
    pub fn try_certify(&mut self, context: &mut Context) -> Option<QuorumCertificate> {
        let (data, _, shares) = self.own.as_mut()?;
        for (member, vote) in self.received.iter_mut().enumerate() {
            if let Some((_, signature)) = vote.take_if(|(received, _)| received == data) {
                shares.insert(member, signature);
            }
        }
        let votes = context.try_aggregate(Statement::Vote(*data), shares)?;
        Some(QuorumCertificate { data: *data, votes })
    }
}
