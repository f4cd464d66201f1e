//! The keys of one committee and the record of its invalid shares.

use std::{cmp::Reverse, sync::Arc};

use rand_core::CryptoRng;
use vidalia_types::{BlsPublicKey, BlsSignature, Multisignature, limits::MAX_OPERATORS};

use crate::{InvalidKeyError, ShareProof, SignatureScheme, VerifyingKey, WeightedKey, curve::G2};

/// Consecutive valid shares that end a member's first suspicion. The number doubles with each
/// later suspicion, so that alternating valid and invalid shares defeats ever fewer combinations.
const INITIAL_CLEARING_SHARE_COUNT: u64 = 16;

/// A committee whose keys or quorum are invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignersError {
    #[error("expected 1 <= quorum <= key_count <= {MAX_OPERATORS}, got {quorum} and {key_count}")]
    Size { quorum: usize, key_count: usize },
    #[error("key at index {index}: {source}")]
    Key {
        index: usize,
        source: InvalidKeyError,
    },
}

#[derive(Clone)]
struct Member {
    /// `None` if the key is the identity.
    key: Option<WeightedKey>,
    is_suspect: bool,
    invalid_share_count: u64,
    /// Shares verified singly since the last invalid one.
    valid_share_count: u64,
    /// The `valid_share_count` that ends the current or next suspicion.
    clearing_share_count: u64,
}

/// The parsed keys of one committee, in committee order, and its suspects: the members that have
/// recently sent an invalid share.
#[derive(Clone)]
pub struct Signers {
    scheme: Arc<dyn SignatureScheme>,
    members: Vec<Member>,
    quorum: usize,
    /// Bitmap of the members whose shares are presumed valid after a failed combination.
    pub(crate) preferred_members: u128,
    /// Whether the last overdue set that verified shares of suspects did not need any.
    pub(crate) was_overdue_search_futile: bool,
}

impl Signers {
    /// The members must be unable to predict `rng`.
    ///
    /// A faulty dealer can make the public share of a faulty member the identity. Anyone could sign
    /// under that key, so its member is a permanent suspect whose shares never count.
    pub fn new(
        scheme: Arc<dyn SignatureScheme>,
        keys: &[BlsPublicKey],
        quorum: usize,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, SignersError> {
        let key_count = keys.len();
        if quorum == 0 || quorum > key_count || key_count > MAX_OPERATORS {
            return Err(SignersError::Size { quorum, key_count });
        }
        let identity = BlsPublicKey(G2::default().compress());
        let parse_member = |(index, key): (usize, &BlsPublicKey)| {
            let key = (*key != identity)
                .then(|| VerifyingKey::parse(key))
                .transpose()
                .map_err(|source| SignersError::Key { index, source })?;
            Ok(Member {
                is_suspect: key.is_none(),
                key: key.map(|key| WeightedKey::new(key, rng)),
                invalid_share_count: 0,
                valid_share_count: 0,
                clearing_share_count: INITIAL_CLEARING_SHARE_COUNT,
            })
        };
        let members = keys
            .iter()
            .enumerate()
            .map(parse_member)
            .collect::<Result<_, _>>()?;
        Ok(Self {
            scheme,
            members,
            quorum,
            preferred_members: u128::MAX,
            was_overdue_search_futile: false,
        })
    }

    /// Sets the bitmap of the `members` that recently sent a valid share elsewhere, such as the
    /// signers of a certificate. It affects only the order in which shares are verified.
    pub fn set_preferred_members(&mut self, members: u128) {
        self.preferred_members = members;
    }

    pub fn get_scheme(&self) -> &dyn SignatureScheme {
        self.scheme.as_ref()
    }

    pub fn get_member_count(&self) -> usize {
        self.members.len()
    }

    pub fn get_quorum(&self) -> usize {
        self.quorum
    }

    /// Returns whether at least a quorum of members, and only members, signed `message`.
    #[must_use]
    pub fn verify_multisignature(
        &self,
        dst: &[u8],
        message: &[u8],
        multisignature: &Multisignature,
    ) -> bool {
        let Multisignature { signers, signature } = multisignature;
        let members = self.members.iter().enumerate();
        let keys: Vec<_> = members
            .filter(|(index, _)| (signers >> index) & 1 == 1)
            .filter_map(|(_, member)| member.key.as_ref().map(WeightedKey::get_key))
            .collect();
        keys.len() == signers.count_ones() as usize
            && keys.len() >= self.quorum
            && self.scheme.verify(&keys, dst, message, signature)
    }

    /// Returns whether the member at `index` signed `message`. Records no verdict.
    #[must_use]
    pub fn verify_share(
        &self,
        index: usize,
        dst: &[u8],
        message: &[u8],
        share: &BlsSignature,
    ) -> bool {
        self.find_key(index)
            .is_some_and(|key| self.scheme.verify(&[key.get_key()], dst, message, share))
    }

    /// Returns whether the sum of `shares` is valid. Invalid shares can cancel in it.
    pub(crate) fn verify_sum(
        &self,
        shares: &[(usize, BlsSignature)],
        dst: &[u8],
        message: &[u8],
    ) -> bool {
        let (keys, signatures): (Vec<_>, Vec<_>) = (shares.iter())
            .map(|(index, share)| (self.get_key(*index).get_key(), *share))
            .unzip();
        (self.scheme.aggregate(&signatures))
            .is_some_and(|sum| self.scheme.verify(&keys, dst, message, &sum))
    }

    /// Returns the key of the member at `index`, if its shares can count.
    pub(crate) fn find_key(&self, index: usize) -> Option<&WeightedKey> {
        self.members.get(index)?.key.as_ref()
    }

    fn get_key(&self, index: usize) -> &WeightedKey {
        self.find_key(index)
            .expect("a ShareSet drops the shares of members without a key")
    }

    /// Verifies `shares`, each with the index of a member, and records and returns the verdicts.
    pub(crate) fn verify_and_record_shares(
        &mut self,
        shares: &[(usize, BlsSignature)],
        dst: &[u8],
        message: &[u8],
    ) -> Vec<bool> {
        let keyed: Vec<_> = shares
            .iter()
            .map(|(index, share)| (self.get_key(*index), *share))
            .collect();
        let verdicts = self.scheme.verify_shares(&keyed, dst, message);
        for ((index, _), is_valid) in shares.iter().zip(&verdicts) {
            self.record_verdict(*index, *is_valid);
        }
        verdicts
    }

    /// Checks the proofs of `shares`, suspects the senders of invalid ones, and returns the verdicts.
    pub(crate) fn screen_and_record_shares(
        &mut self,
        shares: &[(usize, BlsSignature, ShareProof)],
        dst: &[u8],
        message: &[u8],
    ) -> Vec<bool> {
        let keyed: Vec<_> = shares
            .iter()
            .map(|(index, share, proof)| (self.get_key(*index).get_key(), *share, *proof))
            .collect();
        let verdicts = self.scheme.screen_shares(&keyed, dst, message);
        for ((index, ..), is_accepted) in shares.iter().zip(&verdicts) {
            if !is_accepted {
                self.record_verdict(*index, false);
            }
        }
        verdicts
    }

    /// Records the result of `verify_share` for a share that the member at `index` sent.
    pub fn record_verdict(&mut self, index: usize, is_valid: bool) {
        let Some(member) = self.members.get_mut(index) else {
            return;
        };
        if !is_valid {
            member.is_suspect = true;
            member.invalid_share_count += 1;
            member.valid_share_count = 0;
            return;
        }
        member.valid_share_count += 1;
        if member.is_suspect && member.valid_share_count >= member.clearing_share_count {
            member.is_suspect = false;
            member.clearing_share_count = member.clearing_share_count.saturating_mul(2);
        }
    }

    pub fn is_suspect(&self, index: usize) -> bool {
        self.members
            .get(index)
            .is_some_and(|member| member.is_suspect)
    }

    /// Returns the indices of the suspects in ascending order.
    pub fn get_suspects(&self) -> Vec<usize> {
        (0..self.members.len())
            .filter(|index| self.is_suspect(*index))
            .collect()
    }

    /// Returns a sort key that is lowest for the member most likely to send a valid share.
    pub(crate) fn get_suspicion_rank(&self, index: usize) -> impl Ord + use<> {
        let member = &self.members[index];
        (
            Reverse(member.valid_share_count),
            member.invalid_share_count,
        )
    }
}
