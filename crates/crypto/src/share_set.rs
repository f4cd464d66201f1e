//! Combination of signature shares of which some may be invalid.
//!
//! A quorum of shares from members that are not suspects is combined unverified, and only the
//! result is verified. If it is invalid, each share is verified once and the senders of invalid
//! ones become suspects. A suspect's share is used only after its own verification.
//!
//! Shares with proofs are screened by them after the first failure, and verified only after a second.
//!
//! Without proofs, the first failure defers the shares of the members that `Signers` does not
//! prefer. Each later call verifies those only up to the next invalid one, so the caller keeps
//! receiving shares, and the set completes as soon as those of the preferred members arrive.

use vidalia_types::{BlsSignature, Multisignature, limits::MAX_OPERATORS};

use crate::{ShareProof, Signers, VerifyingKey};

/// Failed combinations after which every share is verified first. Otherwise invalid shares that
/// arrive one at a time would cost one combination each.
const MAX_OPTIMISTIC_ATTEMPTS: usize = 2;
/// Invalid shares after which a set that is not overdue verifies no more shares of suspects.
const MAX_INVALID_SHARES_BEFORE_OVERDUE: usize = 2;
/// Timeouts after which a set is overdue if the last overdue one needed no suspect; otherwise 1.
/// So a slow member does not cost a pairing for each suspect and message.
const TIMEOUTS_AFTER_FUTILE_SEARCH: usize = 3;
/// Invalid shares of preferred members above which a set defers no share.
const MAX_INVALID_PREFERRED_SHARES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Unverified,
    /// Unverified, and used only after its verification.
    Deferred,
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
    /// Further shares that the member sent.
    repeat_count: usize,
}

impl Share {
    fn is_presumed_valid(&self, signers: &Signers) -> bool {
        self.verdict == Verdict::Unverified && !signers.is_suspect(self.index)
    }

    fn is_deferrable(&self, signers: &Signers) -> bool {
        self.is_presumed_valid(signers) && (signers.preferred_members >> self.index) & 1 == 0
    }

    fn is_usable(&self, signers: &Signers) -> bool {
        self.verdict == Verdict::Valid || self.is_presumed_valid(signers)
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
    failed_attempt_count: usize,
    timeout_count: usize,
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
            let shares = self.shares.iter_mut().filter(|share| share.index == index);
            shares.for_each(|share| share.repeat_count += 1);
            return false;
        }
        self.senders |= 1 << index;
        self.shares.push(Share {
            index,
            signature,
            proof,
            verdict: Verdict::Unverified,
            repeat_count: 0,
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

    /// Records a timeout, which lets later attempts verify the shares of all suspects. Call it
    /// again while the set is incomplete. A share that a member other than a suspect resends has
    /// the same effect.
    pub fn mark_overdue(&mut self) {
        self.timeout_count += 1;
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
        let unsuspected = (self.shares.iter()).filter(|share| !signers.is_suspect(share.index));
        self.timeout_count = unsuspected.fold(self.timeout_count, |count, share| {
            count.max(share.repeat_count)
        });
        // Each iteration defers, screens or verifies at least one share or returns.
        loop {
            self.verify_deferred_shares(signers, dst, message);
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
                    if selected.iter().any(|share| signers.is_suspect(share.index)) {
                        signers.was_overdue_search_futile = false;
                    } else if self.timeout_count > 0 && self.get_invalid_senders() != 0 {
                        signers.was_overdue_search_futile = true;
                    }
                    return result;
                }
                self.failed_attempt_count += 1;
                if self.failed_attempt_count == 1
                    && !has_proofs
                    && selected.iter().any(|share| share.is_deferrable(signers))
                {
                    self.defer_shares(signers, dst, message);
                    continue;
                }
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

    /// Verifies the shares of the preferred members if their sum is invalid, and defers the others.
    fn defer_shares(&mut self, signers: &mut Signers, dst: &[u8], message: &[u8]) {
        let (mut others, mut preferred): (Vec<_>, Vec<_>) = (self.shares.iter_mut())
            .filter(|share| share.is_presumed_valid(signers))
            .partition(|share| share.is_deferrable(signers));
        if !preferred.is_empty() && !signers.verify_sum(&list_signatures(&preferred), dst, message)
        {
            verify_shares(&mut preferred, signers, dst, message);
        }
        preferred.retain(|share| share.verdict == Verdict::Invalid);
        if preferred.len() > MAX_INVALID_PREFERRED_SHARES {
            return verify_shares(&mut others, signers, dst, message);
        }
        for share in others {
            share.verdict = Verdict::Deferred;
        }
    }

    /// Returns whether the usable shares are no quorum, and the unverified ones can complete one.
    fn needs_verification(&self, signers: &Signers) -> bool {
        let usable = self.shares.iter().filter(|share| share.is_usable(signers));
        let invalid_count = self.get_invalid_senders().count_ones() as usize;
        usable.count() < signers.get_quorum() && self.len() - invalid_count >= signers.get_quorum()
    }

    /// Verifies deferred shares while they are needed; before a timeout, up to an invalid one.
    fn verify_deferred_shares(&mut self, signers: &mut Signers, dst: &[u8], message: &[u8]) {
        while self.needs_verification(signers)
            && let Some(share) =
                (self.shares.iter_mut()).rfind(|share| share.verdict == Verdict::Deferred)
        {
            verify_shares(&mut [&mut *share], signers, dst, message);
            if share.verdict == Verdict::Invalid && self.timeout_count == 0 {
                return;
            }
        }
    }

    /// Verifies shares of suspects while they are needed for a quorum and can complete one.
    fn verify_suspect_shares(&mut self, signers: &mut Signers, dst: &[u8], message: &[u8]) {
        // Waiting for the other members is futile if they are fewer than a quorum.
        let is_overdue = self.timeout_count >= TIMEOUTS_AFTER_FUTILE_SEARCH
            || (self.timeout_count > 0 && !signers.was_overdue_search_futile)
            || signers.get_member_count() - signers.get_suspects().len() < signers.get_quorum();
        while self.needs_verification(signers) {
            let invalid_count = self.get_invalid_senders().count_ones() as usize;
            if invalid_count >= MAX_INVALID_SHARES_BEFORE_OVERDUE && !is_overdue {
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
