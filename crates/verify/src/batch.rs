//! Batch proofs: several receipts with their terms and sites, under one checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vidalia_types::{
    AccountId, Checkpoint, Hash, PledgeLocks, Receipt, ReceiptId, ReceiptProof, Site, SiteProof,
    StateSummary, Terms, TreeHead, encode, hash_leaf,
};

use crate::{
    Freshness, Verifier, VerifyError, check_receipt_accounts, merkle::merge_paths,
    statement::check_state, verify_multiproof,
};

/// Receipts by ascending id, exactly their terms and sites, and a multiproof for each of the lists.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct ProofPage {
    pub receipts: Vec<Receipt>,
    pub receipt_nodes: Vec<Hash>,
    pub terms: Vec<Terms>,
    pub terms_nodes: Vec<Hash>,
    pub sites: Vec<Site>,
    pub site_nodes: Vec<Hash>,
}

/// Leaves of one tree with their paths, by index.
pub type ProvedLeaves<T> = BTreeMap<u64, (T, Vec<Hash>)>;

/// A self-contained proof of several receipts. Their ids ascend across `pages`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BatchProof {
    pub format_version: u8,
    pub checkpoint: Checkpoint,
    pub state: StateSummary,
    pub pages: Vec<ProofPage>,
}

/// A receipt with its terms and its site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding<'a> {
    pub receipt: &'a Receipt,
    pub terms: &'a Terms,
    pub site: &'a Site,
}

impl Holding<'_> {
    /// Checks that the receipt is active, pledged to `pledgee`, and at a site that is not suspended.
    pub fn check_collateral(&self, pledgee: AccountId) -> Result<(), VerifyError> {
        check_receipt_accounts(self.receipt, None, Some(pledgee))?;
        self.check_site()
    }

    /// Like [`Holding::check_collateral`], and refuses a pledge in `locks`, which no receipt shows.
    pub fn check_unlocked_collateral(
        &self,
        pledgee: AccountId,
        locks: &PledgeLocks,
    ) -> Result<(), VerifyError> {
        self.check_collateral(pledgee)?;
        (locks.find_lock(self.receipt.id))
            .map_or(Ok(()), |lock| Err(VerifyError::LockedPledge(lock)))
    }

    /// Checks that `holder` can sell the receipt, and that its site is not suspended.
    pub fn check_unencumbered(&self, holder: AccountId) -> Result<(), VerifyError> {
        crate::check_unencumbered(self.receipt, holder)?;
        self.check_site()
    }

    fn check_site(&self) -> Result<(), VerifyError> {
        (self.site.limits.is_active)
            .then_some(())
            .ok_or(VerifyError::SiteInactive(self.site.id))
    }
}

impl ProofPage {
    /// Merges the proofs of `receipts` and of their `sites`, all against `state`.
    pub fn from_proofs(
        state: &StateSummary,
        receipts: &[ReceiptProof],
        sites: &[SiteProof],
    ) -> Self {
        let terms = receipts.iter().map(|proof| {
            let leaf = (proof.terms.clone(), proof.terms_path.clone());
            (proof.terms.index.into(), leaf)
        });
        let sites = (sites.iter()).map(|proof| {
            (
                proof.leaf.id.0.into(),
                (proof.leaf.clone(), proof.path.clone()),
            )
        });
        let receipts = (receipts.iter()).map(|proof| {
            (
                proof.receipt.id.0,
                (proof.receipt, proof.receipt_path.clone()),
            )
        });
        Self::from_paths(state, receipts.collect(), terms.collect(), sites.collect())
    }

    /// Merges the paths in `state` of `receipts`, and of exactly their `terms` and `sites`.
    pub fn from_paths(
        state: &StateSummary,
        receipts: ProvedLeaves<Receipt>,
        terms: ProvedLeaves<Terms>,
        sites: ProvedLeaves<Site>,
    ) -> Self {
        let (receipts, receipt_nodes) = merge_leaves(&state.receipts, receipts);
        let (terms, terms_nodes) = merge_leaves(&state.terms, terms);
        let (sites, site_nodes) = merge_leaves(&state.sites, sites);
        Self {
            receipts,
            receipt_nodes,
            terms,
            terms_nodes,
            sites,
            site_nodes,
        }
    }

    /// Checks that the receipts, and exactly their terms and sites, are in `state`.
    pub fn check_inclusion(&self, state: &StateSummary) -> Result<(), VerifyError> {
        let list_indexes =
            |get_index: fn(&Receipt) -> u64| self.receipts.iter().map(get_index).collect();
        let indexes = list_indexes(|receipt| receipt.id.0);
        check_leaves(
            "receipts",
            &state.receipts,
            indexes,
            &self.receipts,
            &self.receipt_nodes,
        )?;
        let indexes = list_indexes(|receipt| receipt.terms_index.into());
        check_leaves(
            "terms",
            &state.terms,
            indexes,
            &self.terms,
            &self.terms_nodes,
        )?;
        let indexes = list_indexes(|receipt| receipt.site.0.into());
        check_leaves(
            "sites",
            &state.sites,
            indexes,
            &self.sites,
            &self.site_nodes,
        )
    }

    fn find_holding<'a>(&'a self, receipt: &'a Receipt) -> Option<Holding<'a>> {
        let terms = (self.terms).binary_search_by_key(&receipt.terms_index, |terms| terms.index);
        let site = (self.sites).binary_search_by_key(&receipt.site, |site| site.id);
        Some(Holding {
            receipt,
            terms: &self.terms[terms.ok()?],
            site: &self.sites[site.ok()?],
        })
    }
}

/// Returns `leaves` by index, and their multiproof.
fn merge_leaves<T>(head: &TreeHead, leaves: ProvedLeaves<T>) -> (Vec<T>, Vec<Hash>) {
    let paths = leaves.iter().map(|(index, (_, path))| (*index, &path[..]));
    let nodes = merge_paths(paths, head.size);
    (leaves.into_values().map(|(leaf, _)| leaf).collect(), nodes)
}

fn check_leaves<T: BorshSerialize>(
    tree: &'static str,
    head: &TreeHead,
    indexes: BTreeSet<u64>,
    leaves: &[T],
    nodes: &[Hash],
) -> Result<(), VerifyError> {
    let index = indexes.first().copied().unwrap_or_default();
    let hashes = leaves.iter().map(|leaf| hash_leaf(&encode(leaf)));
    (indexes.len() == leaves.len()
        && verify_multiproof(indexes.into_iter().zip(hashes).collect(), head, nodes))
    .then_some(())
    .ok_or(VerifyError::InvalidPath { tree, index })
}

/// Iterates over the receipts of the verified `pages`.
pub fn iterate_holdings(pages: &[ProofPage]) -> impl Iterator<Item = Holding<'_>> {
    (pages.iter())
        .flat_map(|page| (page.receipts.iter()).filter_map(|receipt| page.find_holding(receipt)))
}

fn iterate_receipts(pages: &[ProofPage]) -> impl Iterator<Item = &Receipt> {
    pages.iter().flat_map(|page| &page.receipts)
}

pub(crate) fn check_ascending(is_ascending: bool) -> Result<(), VerifyError> {
    let message = "expected receipts by strictly ascending id";
    (is_ascending.then_some(())).ok_or_else(|| VerifyError::Malformed(message.to_owned()))
}

/// Checks that the receipts of `pages` are distinct and, with their terms and sites, in `state`.
pub(crate) fn check_pages(pages: &[ProofPage], state: &StateSummary) -> Result<(), VerifyError> {
    check_ascending(iterate_receipts(pages).is_sorted_by(|left, right| left.id < right.id))?;
    (pages.iter()).try_for_each(|page| page.check_inclusion(state))
}

pub(crate) fn check_receipt_set(
    pages: &[ProofPage],
    expected: &BTreeSet<ReceiptId>,
) -> Result<(), VerifyError> {
    let actual = BTreeSet::from_iter(iterate_receipts(pages).map(|receipt| receipt.id));
    (expected.symmetric_difference(&actual).next())
        .map_or(Ok(()), |id| Err(VerifyError::WrongReceiptSet(*id)))
}

impl BatchProof {
    /// Iterates over the receipts of a verified proof, by ascending id.
    pub fn iterate_holdings(&self) -> impl Iterator<Item = Holding<'_>> {
        iterate_holdings(&self.pages)
    }

    pub(crate) fn check_pages(&self) -> Result<(), VerifyError> {
        check_pages(&self.pages, &self.state)
    }

    pub(crate) fn iterate_receipts(&self) -> impl Iterator<Item = &Receipt> {
        iterate_receipts(&self.pages)
    }
}

impl Verifier {
    /// Verifies that `proof` has exactly the receipts `ids`, which may be in any order.
    pub fn verify_batch_proof(
        &self,
        proof: &BatchProof,
        ids: &[ReceiptId],
        freshness: Freshness,
    ) -> Result<(), VerifyError> {
        proof.check_pages()?;
        self.check_batch_state(proof, freshness)?;
        check_receipt_set(&proof.pages, &ids.iter().copied().collect())
    }

    /// Like [`Verifier::verify_batch_proof`], and applies [`Holding::check_collateral`] to each.
    pub fn verify_collateral(
        &self,
        proof: &BatchProof,
        ids: &[ReceiptId],
        pledgee: AccountId,
        freshness: Freshness,
    ) -> Result<(), VerifyError> {
        self.verify_batch_proof(proof, ids, freshness)?;
        (proof.iterate_holdings()).try_for_each(|holding| holding.check_collateral(pledgee))
    }

    /// Checks that `proof.state` is signed for a period of `freshness`.
    pub(crate) fn check_batch_state(
        &self,
        proof: &BatchProof,
        freshness: Freshness,
    ) -> Result<(), VerifyError> {
        check_state(proof.format_version, &proof.checkpoint, &proof.state)?;
        self.verify_checkpoint(&proof.checkpoint)?;
        freshness.check_period(proof.checkpoint.period)
    }
}
