//! Invalid, withheld and conflicting votes and shares.

use vidalia_checkpoint::{Message as SigningMessage, Share, Subject};
use vidalia_consensus::{Body, CONSENSUS_DST, Proposal, Statement, safety::build_vote_data};
use vidalia_crypto::{BlsSecretKey, Scalar};
use vidalia_replica::Message;
use vidalia_types::{
    ACKNOWLEDGMENT_DST, BlsSignature, CHECKPOINT_DST, Height, Now, OperatorId, Period, Recipient,
    StateRoot, build_checkpoint_message, hash_value,
};

use super::{
    adversary::Adversary,
    messages::{Outgoing, get_body, get_body_mut},
    tactic_state::Target,
};
use crate::{Forgery, ForgeryMode, WithholdingMode};

/// Blocks within this many round intervals of a period's end may be its last.
const LAST_BLOCK_INTERVALS: u64 = 2;

impl Forgery {
    /// Returns whether signatures are forged in the period of `now`; all operators agree on it.
    pub(super) fn is_due(&self, now: Now) -> bool {
        let [first, second, ..] = hash_value("forgery", &Period::from_timestamp(now.unix_ms)).0;
        #[expect(
            clippy::float_arithmetic,
            reason = "one multiplication is reproducible"
        )]
        let limit = self.probability_per_period * 65_536.0;
        f64::from(u16::from_le_bytes([first, second])) < limit
    }
}

impl Target {
    fn covers(self, subject: Subject) -> bool {
        matches!(subject, Subject::Period(_)) == (self == Self::Checkpoints)
    }

    /// Returns the signatures of this target in `message`.
    fn list_signatures(self, message: &mut Message) -> Vec<&mut BlsSignature> {
        match message {
            Message::Signing(SigningMessage::Shares(shares)) => shares
                .iter_mut()
                .filter(|share| self.covers(share.subject))
                .map(|share| &mut share.signature)
                .collect(),
            Message::Signing(SigningMessage::Signatures(signatures)) => {
                let covered = signatures
                    .iter_mut()
                    .filter(|signed| self.covers(signed.statement.get_subject()));
                covered.map(|signed| &mut signed.signature).collect()
            }
            message => match get_body_mut(message) {
                Some(
                    Body::Vote { signature, .. }
                    | Body::Complaint { signature, .. }
                    | Body::NewView { signature, .. },
                ) if self == Self::Votes => vec![signature],
                _ => Vec::new(),
            },
        }
    }

    pub(super) fn withhold_message(
        self,
        mode: WithholdingMode,
        mut outgoing: Outgoing,
    ) -> Vec<Outgoing> {
        if !self.list_signatures(&mut outgoing.message).is_empty() {
            outgoing
                .recipients
                .retain(|peer| mode == WithholdingMode::OddPeers && peer.0 % 2 == 0);
        }
        vec![outgoing]
    }
}

fn alter_root(root: StateRoot) -> StateRoot {
    StateRoot(hash_value("other root", &root).0)
}

impl Adversary {
    pub(super) fn sign_statement(&self, statement: Statement) -> BlsSignature {
        let message = statement.build_message(&self.registry_id, self.epoch);
        self.scheme
            .sign(&self.secrets.vote_key, CONSENSUS_DST, &message)
    }

    /// Signs with the key share or, before the replica has used that, with the vote key.
    fn sign_with_share(&self, dst: &[u8], message: &[u8]) -> BlsSignature {
        let share = self.share.lock();
        self.scheme.sign(
            share.as_ref().unwrap_or(&self.secrets.vote_key),
            dst,
            message,
        )
    }

    /// Returns an invalid signature that depends on `seed`.
    fn forge_signature(&self, target: Target, mode: ForgeryMode, seed: &[u8]) -> BlsSignature {
        let hash = hash_value("forged", seed).0;
        match (mode, target) {
            (ForgeryMode::MalformedEncoding, _) => BlsSignature([0xff; 48]),
            (ForgeryMode::PreviousPeriod, _) if self.signatures.previous.contains_key(&target) => {
                self.signatures.previous[&target]
            }
            (ForgeryMode::RandomValidEncoding, _) => {
                let key = BlsSecretKey::from_scalar(Scalar::reduce_bytes(&hash));
                self.scheme.sign(&key, CHECKPOINT_DST, &hash)
            }
            (_, Target::Checkpoints) => self.sign_with_share(
                CHECKPOINT_DST,
                &build_checkpoint_message(Period(0), &StateRoot(hash)),
            ),
            (_, Target::Votes) => self.sign_with_share(ACKNOWLEDGMENT_DST, &hash),
        }
    }

    /// Replaces the signatures of `target`. A share still names the true root, so that receivers
    /// must do curve arithmetic to find it invalid.
    pub(super) fn forge_message(
        &mut self,
        target: Target,
        mode: ForgeryMode,
        message: &mut Message,
    ) {
        for signature in target.list_signatures(message) {
            let valid = *signature;
            *signature = self.forge_signature(target, mode, &valid.0);
            if *signature == valid {
                *signature = self.forge_signature(target, ForgeryMode::WrongRoot, &valid.0);
            }
            self.signatures.previous.insert(target, valid);
        }
    }

    /// Votes for `block` at once and without any check; with a `mode`, the signature is invalid.
    pub(super) fn send_blind_vote(
        &mut self,
        leader: OperatorId,
        proposal: &Proposal,
        mode: Option<ForgeryMode>,
    ) {
        let hash = (proposal.abbreviation.as_ref()).map_or_else(
            || proposal.block.compute_hash(&self.registry_id),
            |abbreviation| abbreviation.block_hash,
        );
        let data = build_vote_data(&proposal.block, hash, false);
        let signature = match mode {
            Some(mode) => self.forge_signature(Target::Votes, mode, &data.block_hash.0),
            None => self.sign_statement(Statement::Vote(data)),
        };
        self.send_message(
            Recipient::Operator(leader),
            self.wrap_body(Body::Vote { data, signature }),
        );
    }

    /// Sends an invalid share for each executed block that may be the last of its period. Honest
    /// operators sign only after the next block commits, so the invalid share arrives first.
    pub(super) fn send_early_shares(&mut self, mode: ForgeryMode) {
        let known_height = self.frontend.get_status().height;
        let mut height = self
            .signatures
            .scanned_height
            .max(Height(known_height.0.saturating_sub(1)));
        while let Ok(Some(digest)) = self.frontend.get_block_digest(height.get_next()) {
            height = height.get_next();
            let (root, period) = (
                digest.state_root,
                Period::from_timestamp(digest.record.timestamp_ms),
            );
            if period.get_end_ms() - digest.record.timestamp_ms
                <= LAST_BLOCK_INTERVALS * self.parameters.round_interval_ms
            {
                let signature = self.forge_signature(Target::Checkpoints, mode, &root.0);
                let share = Share {
                    epoch: self.epoch,
                    subject: Subject::Period(period),
                    root,
                    signature,
                    // Well-formed and without a zero digit, so that its check takes the longest time.
                    proof: Some(vidalia_crypto::ShareProof {
                        challenge: [0xff; 6],
                        response: [0x35; 32],
                    }),
                };
                self.send_message(
                    Recipient::All,
                    Message::Signing(SigningMessage::Shares(vec![share])),
                );
            }
        }
        self.signatures.scanned_height = height;
    }

    /// Returns valid signatures on another block or root than those in `message`.
    pub(super) fn build_conflicting_signatures(&self, message: &Message) -> Option<Message> {
        if let Some(&Body::Vote { mut data, .. }) = get_body(message) {
            data.block_hash.0[0] ^= 1;
            return Some(self.wrap_body(Body::Vote {
                data,
                signature: self.sign_statement(Statement::Vote(data)),
            }));
        }
        let Message::Signing(SigningMessage::Shares(shares)) = message else {
            return None;
        };
        let build_share = |share: &Share| {
            let root = alter_root(share.root);
            let signature = match share.subject {
                Subject::Period(period) => {
                    self.sign_with_share(CHECKPOINT_DST, &build_checkpoint_message(period, &root))
                }
                Subject::Height(height) => {
                    let mut digest = self.frontend.get_block_digest(height).ok()??;
                    digest.state_root = root;
                    self.sign_with_share(ACKNOWLEDGMENT_DST, &digest.build_message())
                }
            };
            Some(Share {
                root,
                signature,
                ..*share
            })
        };
        Some(Message::Signing(SigningMessage::Shares(
            shares.iter().filter_map(build_share).collect(),
        )))
    }
}
