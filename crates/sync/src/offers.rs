//! Chooses the snapshot to fetch from what peers offer.
//!
//! An offer is *agreed* if more than `f` peers make it, so an honest peer holds that snapshot. An
//! offer that is only signed is authentic, but a Byzantine peer may be its only holder. It is the fallback
//! for an operator that knows too few members of the current committee.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use vidalia_crypto::{SignatureScheme, VerifyingKey};
use vidalia_ledger::{LedgerContext, read_manifests, write_genesis_state};
use vidalia_storage::MemoryFileSystem;
use vidalia_types::{
    BlsPublicKey, CHECKPOINT_DST, Checkpoint, Genesis, Height, OperatorId, RegistryId,
    StateSummary, build_checkpoint_message, get_fault_limit,
};

use crate::Offer;

/// Most offers of one peer: two snapshots, the one being replaced and the genesis state.
pub(crate) const MAX_OFFERS: usize = 4;
/// Age at which the offers of a peer that no longer answers are dropped.
const OFFER_LIFETIME_MS: u64 = 10_000;

/// Checks checkpoint signatures under the group key.
#[derive(Clone)]
pub(crate) struct CheckpointVerifier {
    scheme: Arc<dyn SignatureScheme>,
    key: VerifyingKey,
}

impl CheckpointVerifier {
    /// Returns `None` if `group_key` is not a valid key.
    pub(crate) fn new(scheme: Arc<dyn SignatureScheme>, group_key: &BlsPublicKey) -> Option<Self> {
        let key = VerifyingKey::parse(group_key).ok()?;
        Some(Self { scheme, key })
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
    /// Number of this peer's offers whose download stalled or whose signature was invalid.
    failure_count: u32,
}

/// The latest offers of each peer.
pub(crate) struct OfferTable {
    registry_id: RegistryId,
    genesis: Arc<Genesis>,
    genesis_summary: OnceLock<Option<StateSummary>>,
    min_height: Height,
    fault_limit: usize,
    pub(crate) verifier: Option<CheckpointVerifier>,
    peers: BTreeMap<OperatorId, PeerOffers>,
}

impl OfferTable {
    pub(crate) fn new(genesis: Arc<Genesis>, min_height: Height) -> Self {
        Self {
            registry_id: genesis.compute_registry_id(),
            genesis,
            genesis_summary: OnceLock::new(),
            min_height,
            fault_limit: 0,
            verifier: None,
            peers: BTreeMap::new(),
        }
    }

    /// Raises the number of tolerated Byzantine peers to that of a committee of `member_count`.
    pub(crate) fn add_committee(&mut self, member_count: usize) {
        self.fault_limit = self.fault_limit.max(get_fault_limit(member_count));
    }

    /// Replaces the offers of `peer` with those of `offers` that are consistent and high enough.
    pub(crate) fn set_offers(&mut self, now_ms: u64, peer: OperatorId, mut offers: Vec<Offer>) {
        offers.truncate(MAX_OFFERS);
        offers.retain(
            |Offer {
                 checkpoint,
                 summary,
             }| {
                let is_consistent = match checkpoint {
                    Some(checkpoint) => checkpoint.root == summary.compute_root(),
                    None => summary.height == Height(0) && self.is_genesis_state(summary),
                };
                is_consistent
                    && summary.registry_id == self.registry_id
                    && summary.height >= self.min_height
            },
        );
        let entry = self.peers.entry(peer).or_default();
        (entry.offers, entry.received_ms) = (offers, now_ms);
    }

    /// The genesis state is unsigned, and more than `f` founders may have retired and lost their
    /// keys. Only a generated test state, which is expensive to compute, is not verified.
    fn is_genesis_state(&self, summary: &StateSummary) -> bool {
        let compute_summary = || compute_genesis_summary(&self.genesis);
        self.genesis.test_state.is_some()
            || *self.genesis_summary.get_or_init(compute_summary) == Some(*summary)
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

    pub(crate) fn is_agreed(&self, offer: &Offer) -> bool {
        self.iterate_holders(offer).count() > self.fault_limit
    }

    /// Ranks the holders of `offer` behind other peers when no offer is agreed.
    pub(crate) fn record_failure(&mut self, offer: &Offer) {
        for peer in self.peers.values_mut() {
            peer.failure_count += u32::from(peer.offers.contains(offer));
        }
    }

    /// Returns the highest agreed offer or, with `allows_fallback`, else the best signed one.
    pub(crate) fn select_offer(&mut self, allows_fallback: bool) -> Option<Offer> {
        loop {
            let offer = self.find_best_offer(allows_fallback)?;
            let verifiable = self.verifier.as_ref().zip(offer.checkpoint);
            if verifiable
                .is_none_or(|(verifier, checkpoint)| verifier.verify_checkpoint(&checkpoint))
            {
                return Some(offer);
            }
            tracing::warn!(
                "the snapshot offered at height {} is not signed by the group key",
                offer.summary.height
            );
            self.record_failure(&offer);
            for peer in self.peers.values_mut() {
                peer.offers.retain(|other| *other != offer);
            }
        }
    }

    fn find_best_offer(&self, allows_fallback: bool) -> Option<Offer> {
        let mut seen = BTreeSet::new();
        let offers: Vec<_> = (self.peers.values().flat_map(|peer| &peer.offers))
            .filter(|offer| seen.insert(vidalia_types::encode(offer)))
            .collect();
        let agreed = offers.iter().filter(|offer| self.is_agreed(offer));
        let signed = offers.iter().filter(|offer| {
            allows_fallback && self.verifier.is_some() && offer.checkpoint.is_some()
        });
        let best = agreed.max_by_key(|offer| offer.summary.height).or_else(|| {
            signed.min_by_key(|offer| {
                let failure_counts = self.iterate_holders(offer).map(|peer| peer.failure_count);
                (failure_counts.min(), Reverse(offer.summary.height))
            })
        });
        best.map(|offer| **offer)
    }

    fn iterate_holders(&self, offer: &Offer) -> impl Iterator<Item = &PeerOffers> {
        self.peers
            .values()
            .filter(|peer| peer.offers.contains(offer))
    }
}

/// Returns the state at height 0 of a registry without a generated test state.
fn compute_genesis_summary(genesis: &Arc<Genesis>) -> Option<StateSummary> {
    let files = Arc::new(MemoryFileSystem::new());
    let context = LedgerContext {
        genesis: genesis.clone(),
        data: files.clone(),
        bulk: files,
    };
    write_genesis_state(&context, |_, _| ()).ok()?;
    Some(read_manifests(&context).ok()?.first()?.summary)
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
            let mut table = OfferTable::new(genesis.clone(), Height(0));
            table.add_committee(4);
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
                table.select_offer(true).map(|offer| offer.summary),
                expected
            );
        }
    }
}
