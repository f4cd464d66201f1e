//! Chooses the snapshot to fetch from what peers offer.
//!
//! An offer is *agreed* if `f + 1` members of the latest known committee make it, so an honest peer
//! holds that snapshot. A signed offer and the genesis state are authentic without agreement, but a
//! Byzantine peer may be their only holder. They are the fallback for an operator that does not
//! know the current committee.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use vidalia_crypto::{SignatureScheme, VerifyingKey};
use vidalia_ledger::{LedgerError, LedgerResult, compute_genesis_summary};
use vidalia_peers::PeerScore;
use vidalia_types::{
    ACKNOWLEDGMENT_DST, BlockDigest, BlsPublicKey, BlsSignature, CHECKPOINT_DST, Checkpoint,
    Committee, Epoch, Genesis, Height, OperatorId, RegistryId, StateRoot, StateSummary,
    build_checkpoint_message, get_fault_limit,
};

use crate::Offer;

/// Most offers of one peer: two snapshots, the one being replaced and the genesis state.
pub(crate) const MAX_OFFERS: usize = 4;
/// Age at which the offers of a peer that no longer answers are dropped.
const OFFER_LIFETIME_MS: u64 = 10_000;

/// Checks checkpoint signatures under the group key.
#[derive(Clone)]
pub(crate) struct CheckpointVerifier {
    pub(crate) scheme: Arc<dyn SignatureScheme>,
    key: VerifyingKey,
}

impl CheckpointVerifier {
    /// Returns `None` if `group_key` is not a valid key.
    pub(crate) fn new(scheme: Arc<dyn SignatureScheme>, group_key: &BlsPublicKey) -> Option<Self> {
        let key = VerifyingKey::parse(group_key).ok()?;
        Some(Self { scheme, key })
    }

    pub(crate) fn verify_block_signature(
        &self,
        digest: &BlockDigest,
        signature: &BlsSignature,
    ) -> bool {
        (self.scheme).verify(
            &[&self.key],
            ACKNOWLEDGMENT_DST,
            &digest.build_message(),
            signature,
        )
    }

    pub(crate) fn verify_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        let message = build_checkpoint_message(checkpoint.period, &checkpoint.root);
        (self.scheme).verify(
            &[&self.key],
            CHECKPOINT_DST,
            &message,
            &checkpoint.signature,
        )
    }
}

#[derive(Default)]
struct PeerOffers {
    offers: Vec<Offer>,
    received_ms: u64,
    /// Number of this peer's offers whose download stalled.
    failure_count: u32,
}

/// The latest offers of each peer.
pub(crate) struct OfferTable {
    registry_id: RegistryId,
    genesis: Arc<Genesis>,
    genesis_summary: OnceLock<LedgerResult<StateSummary>>,
    scheme: Arc<dyn SignatureScheme>,
    /// Lower offers are not selected.
    pub(crate) min_height: Height,
    committee: Committee,
    verifier: Option<CheckpointVerifier>,
    peers: BTreeMap<OperatorId, PeerOffers>,
    score: PeerScore,
    /// The roots of the authentic offers that the members have not confirmed. They are selected
    /// again once no other offer is left.
    unconfirmed_roots: BTreeSet<StateRoot>,
}

impl OfferTable {
    /// Returns a table that counts the founders and knows no group key.
    pub(crate) fn new(
        genesis: Arc<Genesis>,
        scheme: Arc<dyn SignatureScheme>,
        min_height: Height,
    ) -> Self {
        Self {
            registry_id: genesis.compute_registry_id(),
            committee: Committee {
                epoch: Epoch(0),
                members: genesis.operators.clone(),
            },
            genesis,
            genesis_summary: OnceLock::new(),
            scheme,
            min_height,
            verifier: None,
            peers: BTreeMap::new(),
            score: PeerScore::default(),
            unconfirmed_roots: BTreeSet::new(),
        }
    }

    pub(crate) fn get_committee(&self) -> &Committee {
        &self.committee
    }

    /// Counts the members of `committee` unless a later one is known, and returns whether it does.
    /// Trusts `group_key` unless a key is known.
    pub(crate) fn try_set_committee(
        &mut self,
        committee: &Committee,
        group_key: Option<BlsPublicKey>,
    ) -> bool {
        if self.verifier.is_none() {
            self.verifier =
                group_key.and_then(|key| CheckpointVerifier::new(self.scheme.clone(), &key));
        }
        let is_latest = committee.epoch >= self.committee.epoch;
        if is_latest {
            self.committee.clone_from(committee);
        }
        is_latest
    }

    /// Replaces the offers of `peer` with those of `offers` that are consistent.
    pub(crate) fn set_offers(&mut self, now_ms: u64, peer: OperatorId, mut offers: Vec<Offer>) {
        if self.score.is_banned(now_ms, peer) {
            return;
        }
        offers.truncate(MAX_OFFERS);
        offers.retain(
            |Offer {
                 checkpoint,
                 summary,
             }| {
                summary.registry_id == self.registry_id
                    && checkpoint.map_or(summary.height == Height(0), |checkpoint| {
                        checkpoint.root == summary.compute_root()
                    })
            },
        );
        let entry = self.peers.entry(peer).or_default();
        (entry.offers, entry.received_ms) = (offers, now_ms);
    }

    /// The genesis state is unsigned, and more than `f` founders may have retired and lost their
    /// keys. Only a generated test state, which is expensive to compute, is not verified.
    fn is_genesis_state(&self, summary: &StateSummary) -> bool {
        let compute_summary = || compute_genesis_summary(&self.genesis);
        match self.genesis_summary.get_or_init(compute_summary) {
            Ok(expected) => expected == summary,
            Err(error) => matches!(error, LedgerError::GeneratedRecords),
        }
    }

    /// One holder suffices for an `offer` that can be verified. A generated test state needs
    /// `f + 1` peers, which need not be members of the known committee.
    fn has_enough_holders(&self, offer: &Offer) -> bool {
        let is_verifiable = offer.checkpoint.is_some() || self.genesis.test_state.is_none();
        let fault_limit = get_fault_limit(self.committee.members.len());
        is_verifiable || self.iterate_holders(offer).count() > fault_limit
    }

    pub(crate) fn expire_offers(&mut self, now_ms: u64) {
        for peer in self.peers.values_mut() {
            if now_ms - peer.received_ms >= OFFER_LIFETIME_MS {
                peer.offers.clear();
            }
        }
    }

    pub(crate) fn has_offer(&self, peer: OperatorId, offer: &Offer) -> bool {
        (self.peers.get(&peer)).is_some_and(|peer| peer.offers.contains(offer))
    }

    /// Returns whether `peer` offers any snapshot, so that it may hold terms and chunks.
    pub(crate) fn has_any_offer(&self, peer: OperatorId) -> bool {
        (self.peers.get(&peer)).is_some_and(|peer| !peer.offers.is_empty())
    }

    /// Returns the peers that have recently answered that they hold no snapshot.
    pub(crate) fn iterate_empty_peers(&self, now_ms: u64) -> impl Iterator<Item = OperatorId> {
        let is_empty = move |peer: &PeerOffers| {
            peer.offers.is_empty() && now_ms - peer.received_ms < OFFER_LIFETIME_MS
        };
        (self.peers.iter()).filter_map(move |(id, peer)| is_empty(peer).then_some(*id))
    }

    pub(crate) fn is_agreed(&self, offer: &Offer) -> bool {
        let holders = self.iterate_holders(offer).map(|(peer, _)| *peer);
        self.committee.count_members(holders).has_honest_member()
    }

    /// Ranks the holders of `offer` behind other peers when no offer is agreed.
    pub(crate) fn record_failure(&mut self, offer: &Offer) {
        for peer in self.peers.values_mut() {
            peer.failure_count += u32::from(peer.offers.contains(offer));
        }
    }

    pub(crate) fn mark_unconfirmed(&mut self, offer: &Offer) {
        self.unconfirmed_roots.insert(offer.summary.compute_root());
    }

    pub(crate) fn clear_unconfirmed(&mut self) {
        self.unconfirmed_roots.clear();
    }

    pub(crate) fn get_verifier(&self) -> Option<&CheckpointVerifier> {
        self.verifier.as_ref()
    }

    /// Returns the highest agreed offer.
    pub(crate) fn select_agreed_offer(&mut self, now_ms: u64) -> Option<Offer> {
        let mut offers = self.list_offers();
        offers.retain(|offer| self.is_agreed(offer));
        offers.sort_by_key(|offer| Reverse(offer.summary.height));
        offers
            .into_iter()
            .find(|offer| self.verify_offer(now_ms, offer))
    }

    /// Returns the highest authentic offer of the peers that have failed least often, or `None`
    /// without a group key.
    pub(crate) fn select_fallback_offer(&mut self, now_ms: u64) -> Option<Offer> {
        let mut offers = self.list_offers();
        offers.retain(|offer| self.verifier.is_some() && self.has_enough_holders(offer));
        offers.sort_by_cached_key(|offer| {
            let failure_counts = self
                .iterate_holders(offer)
                .map(|(_, peer)| peer.failure_count);
            let holder_count = self.iterate_holders(offer).count();
            (
                failure_counts.min(),
                Reverse((offer.summary.height, holder_count)),
            )
        });
        offers
            .into_iter()
            .find(|offer| self.verify_offer(now_ms, offer))
    }

    /// Returns the distinct offers from `min_height` on.
    fn list_offers(&self) -> Vec<Offer> {
        let mut seen = BTreeSet::new();
        (self.peers.values().flat_map(|peer| &peer.offers))
            .filter(|offer| offer.summary.height >= self.min_height)
            .filter(|offer| {
                !self
                    .unconfirmed_roots
                    .contains(&offer.summary.compute_root())
            })
            .filter(|offer| seen.insert(vidalia_types::encode(offer)))
            .copied()
            .collect()
    }

    /// Returns whether `offer` still has a holder and is authentic, as far as that can be checked.
    /// Bans the holders of a forged one.
    fn verify_offer(&mut self, now_ms: u64, offer: &Offer) -> bool {
        let holders = Vec::from_iter(self.iterate_holders(offer).map(|(peer, _)| *peer));
        let is_valid = !holders.is_empty()
            && match &offer.checkpoint {
                Some(checkpoint) => (self.verifier.as_ref())
                    .is_none_or(|verifier| verifier.verify_checkpoint(checkpoint)),
                None => self.is_genesis_state(&offer.summary),
            };
        for peer in holders.into_iter().filter(|_| !is_valid) {
            tracing::warn!(
                "the snapshot that operator {peer} offers at height {} is not signed by the group key",
                offer.summary.height
            );
            self.set_offers(now_ms, peer, Vec::new());
            self.score.ban_peer(now_ms, peer);
        }
        is_valid
    }

    fn iterate_holders(&self, offer: &Offer) -> impl Iterator<Item = (&OperatorId, &PeerOffers)> {
        (self.peers.iter()).filter(|(_, peer)| peer.offers.contains(offer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_forged_genesis_state_from_any_number_of_peers() {
        let genesis = Arc::new(vidalia_governance::testing::derive_genesis(4));
        let authentic = compute_genesis_summary(&genesis).unwrap();
        let forged = StateSummary {
            system: Default::default(),
            ..authentic
        };
        for (summary, expected) in [(forged, None), (authentic, Some(authentic))] {
            let mut table =
                OfferTable::new(genesis.clone(), Arc::new(vidalia_crypto::Bls), Height(0));
            for peer in (1..4).map(OperatorId) {
                table.set_offers(
                    0,
                    peer,
                    vec![Offer {
                        checkpoint: None,
                        summary,
                    }],
                );
            }
            assert_eq!(
                table.select_agreed_offer(0).map(|offer| offer.summary),
                expected
            );
        }
    }

    #[test]
    fn fall_back_to_genesis_state_of_peers_outside_known_committee() {
        let genesis = vidalia_governance::testing::derive_genesis(4);
        let authentic = compute_genesis_summary(&Arc::new(genesis.clone())).unwrap();
        let forged = StateSummary {
            system: Default::default(),
            ..authentic
        };
        let generated_genesis = Genesis {
            test_state: Some(vidalia_types::TestState {
                receipt_count: 1,
                account_count: 1,
                terms_bytes: 1,
                has_incompressible_terms: false,
                active_receipt_count: None,
            }),
            ..genesis.clone()
        };
        let generated = StateSummary {
            registry_id: generated_genesis.compute_registry_id(),
            ..authentic
        };
        for (genesis, summary, holder_count, is_selected) in [
            (&genesis, authentic, 1, true),
            (&genesis, forged, 4, false),
            (&generated_genesis, generated, 1, false),
            (&generated_genesis, generated, 2, true),
        ] {
            let mut table = OfferTable::new(
                Arc::new(genesis.clone()),
                Arc::new(vidalia_crypto::Bls),
                Height(0),
            );
            let founders = table.get_committee().clone();
            // Any valid key serves as the group key, because no offer has a checkpoint.
            table.try_set_committee(&founders, Some(founders.members[0].vote_key));
            let offer = Offer {
                checkpoint: None,
                summary,
            };
            for peer in (4..4 + holder_count).map(OperatorId) {
                table.set_offers(0, peer, vec![offer]);
            }
            assert_eq!(table.select_fallback_offer(0), is_selected.then_some(offer));
        }
    }
}
