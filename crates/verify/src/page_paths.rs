//! Splits verified multiproofs, so that a mirror answers several readers from one proof.

use std::collections::BTreeMap;

use borsh::BorshSerialize;
use vidalia_types::{
    Hash, Receipt, ReceiptId, Site, StateSummary, Terms, TreeHead, encode, hash_leaf,
};

use crate::{ProofPage, ProvedLeaves, merkle::split_multiproof};

/// Each leaf of some pages, with its own path.
#[derive(Debug, Default)]
pub struct PagePaths {
    receipts: ProvedLeaves<Receipt>,
    terms: ProvedLeaves<Terms>,
    sites: ProvedLeaves<Site>,
}

fn split_leaves<T: BorshSerialize>(
    head: &TreeHead,
    (leaves, nodes): (Vec<T>, &[Hash]),
    get_index: impl Fn(&T) -> u64,
) -> impl Iterator<Item = (u64, (T, Vec<Hash>))> {
    let hashes = (leaves.iter()).map(|leaf| (get_index(leaf), hash_leaf(&encode(leaf))));
    let paths = split_multiproof(hashes.collect(), head.size, nodes);
    (leaves.into_iter().zip(paths)).map(move |leaf| (get_index(&leaf.0), leaf))
}

fn select_leaves<T: Clone>(
    leaves: &ProvedLeaves<T>,
    indexes: impl Iterator<Item = u64>,
) -> ProvedLeaves<T> {
    BTreeMap::from_iter(indexes.filter_map(|index| Some((index, leaves.get(&index)?.clone()))))
}

impl PagePaths {
    /// Splits `pages`, which have been verified against `state`.
    pub fn from_pages(state: &StateSummary, pages: Vec<ProofPage>) -> Self {
        let mut paths = Self::default();
        for page in pages {
            let receipts = (page.receipts, &page.receipt_nodes[..]);
            (paths.receipts).extend(split_leaves(&state.receipts, receipts, |leaf| leaf.id.0));
            let terms = (page.terms, &page.terms_nodes[..]);
            (paths.terms).extend(split_leaves(&state.terms, terms, |leaf| leaf.index.into()));
            let sites = (page.sites, &page.site_nodes[..]);
            (paths.sites).extend(split_leaves(&state.sites, sites, |leaf| leaf.id.0.into()));
        }
        paths
    }

    /// Returns the page of those of the receipts `ids` that are present, if any.
    pub fn select_page(&self, state: &StateSummary, ids: &[ReceiptId]) -> Option<ProofPage> {
        let receipts = select_leaves(&self.receipts, ids.iter().map(|id| id.0));
        let list = || receipts.values().map(|(receipt, _)| receipt);
        let terms = select_leaves(&self.terms, list().map(|leaf| leaf.terms_index.into()));
        let sites = select_leaves(&self.sites, list().map(|leaf| leaf.site.0.into()));
        (!receipts.is_empty()).then(|| ProofPage::from_paths(state, receipts, terms, sites))
    }
}
