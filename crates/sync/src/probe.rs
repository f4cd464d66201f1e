//! Collects the reports from which `ChainGuard` derives its `RestartBound`, and finds the newest
//! committee. An operator that commits current blocks sends nothing.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha12Rng;
use vidalia_crypto::SignatureScheme;
use vidalia_governance::CeremonyId;
use vidalia_guard::{ChainGuard, ChainReport};
use vidalia_peers::RateLimiter;
use vidalia_types::{
    BlsPublicKey, Channel, Committee, Epoch, Now, OperatorId, OperatorIdentity, encode, hash_leaf,
    signed_history::{CommitteeProof, GOVERNANCE_LEAF_INDEX},
};
use vidalia_verify::verify_inclusion;

use crate::{SignedState, SyncClient, offers::CheckpointVerifier};

/// Age of the last committed block from which an operator probes, and of a report that it renews.
const RENEWAL_AGE_MS: u64 = 2_000;
/// Age at which either of them no longer counts. It is far below the time that a restart takes.
const MAX_AGE_MS: u64 = 10_000;
const RESEND_INTERVAL_MS: u64 = 250;
const REPLIES_PER_SECOND: u64 = 20;
/// A proof has the whole first governance leaf, so each peer gets one in this time.
const SECONDS_PER_PROOF: usize = 2;
/// Most checks of proofs that this operator has not requested.
const INTRODUCTIONS_PER_SECOND: u64 = 10;

/// Only the process that has sent a request knows `process_id`, so no earlier reply has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProbeNonce {
    pub process_id: u128,
    pub sent_ms: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ProbeMessage {
    Request(ProbeNonce),
    Reply {
        nonce: ProbeNonce,
        /// The newest committee that the sender knows.
        epoch: Epoch,
        report: ChainReport,
    },
    CommitteeRequest,
    Committee(Box<CommitteeProof>),
    /// From protocol version 5, asks a recipient whether it still holds its share of a ceremony.
    ShareRequest(ProbeNonce, CeremonyId),
    /// Repeats the request if it does.
    ShareReply(ProbeNonce, CeremonyId),
}

impl ProbeMessage {
    pub fn get_channel(&self) -> Channel {
        match self {
            Self::Committee(_) => Channel::Bulk,
            _ => Channel::Control,
        }
    }
}

/// What the caller must do after a message.
pub enum ProbeAction {
    Reply(ProbeMessage),
    /// Reply with a `ProbeMessage::Committee` of the latest checkpoint, if there is one.
    ProveCommittee,
    /// Connect to these members of a later committee.
    AddPeers(Vec<OperatorIdentity>),
    /// Reply with a `ProbeMessage::ShareReply` if this operator holds that share.
    ConfirmShare(ProbeNonce, CeremonyId),
    /// The sender has held its share of `ceremony` at or after the local time `sent_ms`.
    RecordShare {
        ceremony: CeremonyId,
        sent_ms: u64,
    },
}

#[derive(Clone, Copy)]
struct Reply {
    sent_ms: u64,
    epoch: Epoch,
}

pub struct AncestryProbe {
    operator: OperatorId,
    scheme: Arc<dyn SignatureScheme>,
    verifier: Option<CheckpointVerifier>,
    committee: Committee,
    process_id: u128,
    replies: BTreeMap<OperatorId, Reply>,
    /// The peers whose next proof is checked. This bounds the signature checks.
    awaited_provers: Vec<OperatorId>,
    /// When a block last committed whose timestamp was near the local time.
    recent_block_ms: Option<u64>,
    next_send_ms: u64,
    reply_limiter: RateLimiter<OperatorId>,
    proof_limiter: RateLimiter<OperatorId>,
    introduction_limiter: RateLimiter<()>,
    rng: ChaCha12Rng,
}

impl AncestryProbe {
    /// Returns a probe that needs a call of `set_committee`.
    pub fn new(operator: OperatorId, scheme: Arc<dyn SignatureScheme>, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        Self {
            operator,
            scheme,
            verifier: None,
            committee: Committee {
                epoch: Epoch(0),
                members: Vec::new(),
            },
            process_id: rng.random(),
            replies: BTreeMap::new(),
            awaited_provers: Vec::new(),
            recent_block_ms: None,
            next_send_ms: 0,
            reply_limiter: RateLimiter::new(REPLIES_PER_SECOND, REPLIES_PER_SECOND),
            proof_limiter: RateLimiter::new(1, 1),
            introduction_limiter: RateLimiter::new(
                INTRODUCTIONS_PER_SECOND,
                INTRODUCTIONS_PER_SECOND,
            ),
            rng,
        }
    }

    /// Returns the newest committee that is known to have taken over.
    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    /// Counts the members of `committee` unless a later one is known. Trusts `group_key` unless a
    /// key is known.
    pub fn set_committee(
        &mut self,
        guard: &mut ChainGuard,
        committee: &Committee,
        group_key: Option<BlsPublicKey>,
    ) {
        if self.verifier.is_none() {
            self.verifier =
                group_key.and_then(|key| CheckpointVerifier::new(self.scheme.clone(), &key));
        }
        if committee.epoch > self.committee.epoch || self.committee.members.is_empty() {
            self.committee.clone_from(committee);
            guard.set_committee(committee);
        }
    }

    /// Exchanges the newest committee with `client`, and gives it the bound of `guard`.
    pub fn update_client(&mut self, guard: &mut ChainGuard, client: &mut SyncClient) {
        let (committee, group_key) = client.get_committee();
        self.set_committee(guard, committee, group_key);
        if committee.epoch < self.committee.epoch {
            client.set_committee(&self.committee, None);
        }
        client.set_restart_bound(guard.find_restart_bound());
    }

    /// Returns the nonce of a request that is sent at `sent_ms`.
    pub fn build_nonce(&self, sent_ms: u64) -> ProbeNonce {
        ProbeNonce {
            process_id: self.process_id,
            sent_ms,
        }
    }

    /// Returns whether any peer reports a committee after that of `epoch`.
    pub fn is_later_epoch_reported(&self, epoch: Epoch) -> bool {
        self.replies.values().any(|reply| reply.epoch > epoch)
    }

    /// Records the commit of a block with `timestamp_ms`.
    pub fn record_commit(&mut self, guard: &mut ChainGuard, now: Now, timestamp_ms: u64) {
        if now.unix_ms.abs_diff(timestamp_ms) < RENEWAL_AGE_MS {
            self.recent_block_ms = Some(now.monotonic_ms);
            guard.set_block_recent(true);
        }
    }

    /// Withdraws from `guard` what has expired. Call it before each input, because the process may
    /// have been paused.
    pub fn expire_reports(&mut self, guard: &mut ChainGuard, now_ms: u64) {
        let is_expired = |start_ms: u64| now_ms >= start_ms + MAX_AGE_MS;
        if (self
            .recent_block_ms
            .take_if(|block_ms| is_expired(*block_ms)))
        .is_some()
        {
            guard.set_block_recent(false);
        }
        for (peer, _) in (self.replies).extract_if(.., |_, reply| is_expired(reply.sent_ms)) {
            guard.expire_report(peer);
        }
    }

    /// Returns the requests to `peers` that are due.
    pub fn poll_requests(
        &mut self,
        guard: &mut ChainGuard,
        now_ms: u64,
        peers: &[OperatorIdentity],
    ) -> Vec<(OperatorId, ProbeMessage)> {
        let is_recent = |start_ms: u64| now_ms < start_ms + RENEWAL_AGE_MS;
        if now_ms < self.next_send_ms
            || (guard.is_current() && self.recent_block_ms.is_some_and(is_recent))
        {
            return Vec::new();
        }
        self.next_send_ms = now_ms + RESEND_INTERVAL_MS;
        let (sent_ms, epoch) = (now_ms, self.committee.epoch);
        self.replies.insert(self.operator, Reply { sent_ms, epoch });
        guard.record_report(self.operator, guard.build_report());
        let request = ProbeMessage::Request(self.build_nonce(sent_ms));
        let mut requests = Vec::from_iter(
            (peers.iter().map(|peer| peer.id))
                .filter(|peer| {
                    !(self.replies.get(peer)).is_some_and(|last| is_recent(last.sent_ms))
                })
                .map(|peer| (peer, request.clone())),
        );
        let provers = (self.replies.iter()).filter(|(_, reply)| reply.epoch > epoch);
        if let Some((&peer, _)) = provers
            .choose(&mut self.rng)
            .filter(|_| self.verifier.is_some())
        {
            self.awaited_provers.retain(|other| *other != peer);
            self.awaited_provers.push(peer);
            requests.push((peer, ProbeMessage::CommitteeRequest));
        }
        requests
    }

    pub fn handle_message(
        &mut self,
        guard: &mut ChainGuard,
        now_ms: u64,
        from: OperatorId,
        message: ProbeMessage,
    ) -> Option<ProbeAction> {
        match message {
            ProbeMessage::Request(nonce) => {
                let (epoch, report) = (self.committee.epoch, guard.build_report());
                (self.reply_limiter.try_take(now_ms, from, 1)).then_some(ProbeAction::Reply(
                    ProbeMessage::Reply {
                        nonce,
                        epoch,
                        report,
                    },
                ))
            }
            ProbeMessage::Reply {
                nonce:
                    ProbeNonce {
                        process_id,
                        sent_ms,
                    },
                epoch,
                report,
            } => {
                let min_sent_ms = (self.replies.get(&from)).map_or(0, |last| last.sent_ms);
                if process_id == self.process_id
                    && (min_sent_ms..=now_ms).contains(&sent_ms)
                    && now_ms < sent_ms + MAX_AGE_MS
                {
                    self.replies.insert(from, Reply { sent_ms, epoch });
                    guard.record_report(from, report);
                }
                None
            }
            ProbeMessage::CommitteeRequest => {
                (self.proof_limiter.try_take(now_ms, from, SECONDS_PER_PROOF))
                    .then_some(ProbeAction::ProveCommittee)
            }
            ProbeMessage::Committee(proof) => {
                match self.awaited_provers.iter().position(|peer| *peer == from) {
                    Some(index) => _ = self.awaited_provers.remove(index),
                    // Only an operator that commits nothing needs an introduction.
                    None if self.recent_block_ms.is_some() => return None,
                    None => (self.introduction_limiter.try_take(now_ms, (), 1)).then_some(())?,
                }
                let committee = verify_committee(self.verifier.as_ref()?, &proof)
                    .filter(|committee| committee.epoch > self.committee.epoch)?;
                self.set_committee(guard, &committee, None);
                Some(ProbeAction::AddPeers(committee.members))
            }
            ProbeMessage::ShareRequest(nonce, ceremony) => {
                (self.reply_limiter.try_take(now_ms, from, 1))
                    .then_some(ProbeAction::ConfirmShare(nonce, ceremony))
            }
            ProbeMessage::ShareReply(nonce, ceremony) => {
                let sent_ms = nonce.sent_ms;
                (nonce == self.build_nonce(sent_ms))
                    .then_some(ProbeAction::RecordShare { ceremony, sent_ms })
            }
        }
    }
}

/// Returns the committee of `proof`, if the group has signed a state that has it.
fn verify_committee(verifier: &CheckpointVerifier, proof: &CommitteeProof) -> Option<Committee> {
    let head = &proof.governance;
    let state = SignedState {
        checkpoint: head.checkpoint,
        summary: head.state,
    };
    let head_hash = hash_leaf(&encode(&head.leaf));
    let is_valid = verify_inclusion(hash_leaf(&proof.leaf.0), 0, &head.leaf, &proof.path)
        && verify_inclusion(
            head_hash,
            GOVERNANCE_LEAF_INDEX,
            &head.state.system,
            &head.path,
        )
        && state.verify_signature(verifier);
    is_valid.then(|| proof.decode_committee())?
}
