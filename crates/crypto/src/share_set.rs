//! Combination of signature shares of which some may be invalid.
//!
//! A quorum of shares from members that are not suspects is combined unverified, and only the
//! result is verified. If it is invalid, each share is verified once and the senders of invalid
//! ones become suspects. A suspect's share is used only after its own verification.
//!
//! Shares with proofs are screened by them after the first failure, and verified only after a second.

use vidalia_types::{BlsSignature, Multisignature, limits::MAX_OPERATORS};

use crate::{ShareProof, Signers, VerifyingKey};

/// Failed combinations after which every share is verified first. Otherwise invalid shares that
/// arrive one at a time would cost one combination each.
const MAX_OPTIMISTIC_ATTEMPTS: usize = 2;
/// Invalid shares after which a set that is not overdue verifies no more shares of suspects.
const MAX_INVALID_SHARES_BEFORE_OVERDUE: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Unverified,
    Valid,
    Invalid,
}

#[derive(Clone, Debug)]
struct Share {
    index: usize,
    signature: BlsSignature,
    /// Present until the share is screened or verified.
    proof: Option<ShareProof>,
    verdict: Verdict,
}

impl Share {
    fn is_usable(&self, signers: &Signers) -> bool {
        match self.verdict {
            Verdict::Unverified => !signers.is_suspect(self.index),
            verdict => verdict == Verdict::Valid,
        }
    }
}

fn list_signatures(shares: &[&mut Share]) -> Vec<(usize, BlsSignature)> {
    shares
        .iter()
        .map(|share| (share.index, share.signature))
        .collect()
}

fn verify_shares(shares: &mut [&mut Share], signers: &mut Signers, dst: &[u8], message: &[u8]) {
    let verdicts = signers.verify_and_record_shares(&list_signatures(shares), dst, message);
    for (share, is_valid) in shares.iter_mut().zip(verdicts) {
        share.proof = None;
        share.verdict = if is_valid {
            Verdict::Valid
        } else {
            Verdict::Invalid
        };
    }
}

/// Checks and removes the proofs of `shares`, which all have one.
fn screen_shares(shares: &mut [&mut Share], signers: &mut Signers, dst: &[u8], message: &[u8]) {
    let proved: Vec<_> = (shares.iter_mut())
        .map(|share| {
            (
                share.index,
                share.signature,
                share.proof.take().unwrap_or_default(),
            )
        })
        .collect();
    let verdicts = signers.screen_and_record_shares(&proved, dst, message);
    for (share, is_accepted) in shares.iter_mut().zip(verdicts) {
        if !is_accepted {
            share.verdict = Verdict::Invalid;
        }
    }
}

/// Shares on one message, at most one for each member. Every call must name the same message
/// and committee, and the caller authenticates the sender of each share.
#[derive(Clone, Debug, Default)]
pub struct ShareSet {
    /// In order of arrival.
    shares: Vec<Share>,
    /// Bitmap of the members in `shares`.
    senders: u128,
    /// Bitmap of the members that sent more than one share.
    repeating_senders: u128,
    failed_attempt_count: usize,
    is_overdue: bool,
}

impl ShareSet {
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds the first share of the member at `index`, and returns whether it was added.
    pub fn insert(&mut self, index: usize, signature: BlsSignature) -> bool {
        self.insert_with_proof(index, signature, None)
    }

    /// Like `insert`. One invalid share without a `proof` causes the verification of all shares.
    pub fn insert_with_proof(
        &mut self,
        index: usize,
        signature: BlsSignature,
        proof: Option<ShareProof>,
    ) -> bool {
        if index >= MAX_OPERATORS {
            return false;
        }
        if self.contains(index) {
            self.repeating_senders |= 1 << index;
            return false;
        }
        self.senders |= 1 << index;
        self.shares.push(Share {
            index,
            signature,
            proof,
            verdict: Verdict::Unverified,
        });
        true
    }

    /// Returns the number of shares, invalid ones included.
    pub fn len(&self) -> usize {
        self.shares.len()
    }

    pub fn is_empty(&self) -> bool {
        self.shares.is_empty()
    }

    pub fn contains(&self, index: usize) -> bool {
        index < MAX_OPERATORS && (self.senders >> index) & 1 == 1
    }

    /// Returns the bitmap of the members whose share failed verification.
    pub fn get_invalid_senders(&self) -> u128 {
        let invalid = self
            .shares
            .iter()
            .filter(|share| share.verdict == Verdict::Invalid);
        invalid.map(|share| 1 << share.index).sum()
    }

    /// Lets later attempts verify the shares of all suspects, because the shares of other members
    /// are late. A share that a member other than a suspect resends has the same effect.
    pub fn mark_overdue(&mut self) {
        self.is_overdue = true;
    }

    /// Returns a verified multisignature of a quorum on `message`, if the shares suffice.
    pub fn try_aggregate(
        &mut self,
        signers: &mut Signers,
        dst: &[u8],
        message: &[u8],
    ) -> Option<Multisignature> {
        self.try_combine(signers, dst, message, |signers, shares| {
            let signatures: Vec<_> = shares.iter().map(|(_, signature)| *signature).collect();
            let aggregate = Multisignature {
                signers: shares.iter().map(|(index, _)| 1 << index).sum(),
                signature: signers.get_scheme().aggregate(&signatures)?,
            };
            signers
                .verify_multisignature(dst, message, &aggregate)
                .then_some(aggregate)
        })
    }

    /// Returns the verified signature of `group_key` on `message`, if the shares suffice.
    pub fn try_interpolate(
        &mut self,
        signers: &mut Signers,
        group_key: &VerifyingKey,
        dst: &[u8],
        message: &[u8],
    ) -> Option<BlsSignature> {
        self.try_combine(signers, dst, message, |signers, shares| {
            signers
                .get_scheme()
                .recover_signature(shares, group_key, dst, message)
        })
    }

    /// Applies `combine`, which verifies its result, to quorums of shares until one succeeds.
    fn try_combine<T>(
        &mut self,
        signers: &mut Signers,
        dst: &[u8],
        message: &[u8],
        combine: impl Fn(&Signers, &[(usize, BlsSignature)]) -> Option<T>,
    ) -> Option<T> {
        if self.len() < signers.get_quorum() {
            return None;
        }
        self.shares
            .retain(|share| signers.find_key(share.index).is_some());
        // Each iteration screens or verifies at least one share or returns.
        loop {
            self.verify_suspect_shares(signers, dst, message);
            let quorum = signers.get_quorum();
            let usable = self
                .shares
                .iter_mut()
                .filter(|share| share.is_usable(signers));
            let mut selected: Vec<_> = usable.take(quorum).collect();
            if selected.len() < quorum {
                return None;
            }
            let is_verified = selected.iter().all(|share| share.verdict == Verdict::Valid);
            let has_proofs = selected.iter().any(|share| share.proof.is_some());
            // The last attempt is reserved for screened shares.
            let max_attempt_count = MAX_OPTIMISTIC_ATTEMPTS - usize::from(has_proofs);
            if is_verified || self.failed_attempt_count < max_attempt_count {
                let result = combine(signers, &list_signatures(&selected));
                if result.is_some() || is_verified {
                    return result;
                }
                self.failed_attempt_count += 1;
            }
            if has_proofs {
                selected.retain(|share| share.proof.is_some());
                screen_shares(&mut selected, signers, dst, message);
            } else {
                selected.retain(|share| share.verdict == Verdict::Unverified);
                verify_shares(&mut selected, signers, dst, message);
            }
        }
    }

    /// Verifies shares of suspects while they are needed for a quorum and can complete one.
    fn verify_suspect_shares(&mut self, signers: &mut Signers, dst: &[u8], message: &[u8]) {
        self.is_overdue |= self.shares.iter().any(|share| {
            (self.repeating_senders >> share.index) & 1 == 1 && !signers.is_suspect(share.index)
        });
        // Waiting for the other members is futile if they are fewer than a quorum.
        self.is_overdue |=
            signers.get_member_count() - signers.get_suspects().len() < signers.get_quorum();
        loop {
            let usable_count = self
                .shares
                .iter()
                .filter(|share| share.is_usable(signers))
                .count();
            let invalid_count = self.get_invalid_senders().count_ones() as usize;
            if usable_count >= signers.get_quorum()
                || self.len() - invalid_count < signers.get_quorum()
                || (invalid_count >= MAX_INVALID_SHARES_BEFORE_OVERDUE && !self.is_overdue)
            {
                return;
            }
            let candidates = self.shares.iter_mut().filter(|share| {
                share.verdict == Verdict::Unverified && signers.is_suspect(share.index)
            });
            match candidates.min_by_key(|share| signers.get_suspicion_rank(share.index)) {
                Some(share) if share.proof.is_some() => {
                    screen_shares(&mut [share], signers, dst, message);
                }
                Some(share) => verify_shares(&mut [share], signers, dst, message),
                None => return,
            }
        }
    }
}
