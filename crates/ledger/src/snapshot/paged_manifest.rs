//! The form in which peers exchange a manifest, whose `terms_roots` alone can exceed a message.

use std::collections::BTreeMap;

use vidalia_merkle::{compute_root, hash_groups};
use vidalia_types::{Hash, StateRoot, encode};

use super::Manifest;
use crate::{LedgerResult, terms::TERMS_CHUNK_LEVEL};

/// A page has 2 MiB of `terms_roots`, which cover 134 million terms.
const PAGE_LEVEL: u32 = 16;
const PAGE_LENGTH: usize = 1 << PAGE_LEVEL;

/// Returns the number of pages that are sent separately: 0 if there is at most one.
fn count_separate_pages(manifest: &Manifest) -> u64 {
    match (manifest.summary.terms.size).div_ceil(1 << (TERMS_CHUNK_LEVEL + PAGE_LEVEL)) {
        0 | 1 => 0,
        page_count => page_count,
    }
}

impl Manifest {
    /// Encodes the manifest for a peer. Several pages of `terms_roots` are replaced by their roots.
    pub fn encode_paged(&self) -> Vec<u8> {
        let mut manifest = self.clone();
        if count_separate_pages(self) > 0 {
            manifest.terms_roots = hash_groups(manifest.terms_roots, PAGE_LEVEL);
        }
        encode(&manifest)
    }

    /// Returns page `page_index` of `terms_roots`, if it exists.
    pub fn get_terms_roots_page(&self, page_index: u32) -> Option<&[Hash]> {
        (self.terms_roots.chunks(PAGE_LENGTH)).nth(page_index as usize)
    }
}

/// The root and the length of one page of `terms_roots`.
#[derive(Clone, Copy)]
pub struct TermsRootsPage {
    root: Hash,
    root_count: u64,
}

impl TermsRootsPage {
    pub fn verify_roots(&self, roots: &[Hash]) -> bool {
        roots.len() as u64 == self.root_count && compute_root(roots.to_vec()) == self.root
    }
}

/// A verified result of `Manifest::encode_paged`, and the pages that have arrived.
pub struct PagedManifest {
    manifest: Manifest,
    pages: BTreeMap<u32, Vec<Hash>>,
}

impl PagedManifest {
    /// Checks `manifest` as `Manifest::verify` does, for the registry that it names.
    pub fn new(manifest: Manifest) -> LedgerResult<Self> {
        let level = match count_separate_pages(&manifest) {
            0 => TERMS_CHUNK_LEVEL,
            _ => TERMS_CHUNK_LEVEL + PAGE_LEVEL,
        };
        manifest.verify_with_terms_level(&manifest.summary.registry_id, level)?;
        let pages = BTreeMap::new();
        Ok(Self { manifest, pages })
    }

    pub fn compute_state_root(&self) -> StateRoot {
        self.manifest.summary.compute_root()
    }

    /// Returns the number of pages that `add_page` must receive.
    pub fn count_pages(&self) -> u32 {
        count_separate_pages(&self.manifest) as u32
    }

    /// Describes page `page_index`, which is below `count_pages`.
    pub fn describe_page(&self, page_index: u32) -> TermsRootsPage {
        let total_count = (self.manifest.summary.terms.size).div_ceil(1 << TERMS_CHUNK_LEVEL);
        let remaining_count = total_count - (u64::from(page_index) << PAGE_LEVEL);
        TermsRootsPage {
            root: self.manifest.terms_roots[page_index as usize],
            root_count: remaining_count.min(PAGE_LENGTH as u64),
        }
    }

    /// Stores `roots`, which passed `verify_roots` for page `page_index`.
    pub fn add_page(&mut self, page_index: u32, roots: Vec<Hash>) {
        self.pages.insert(page_index, roots);
    }

    /// Returns the whole manifest once no page is missing.
    pub fn try_build_manifest(&self) -> Option<Manifest> {
        (self.pages.len() == self.count_pages() as usize).then(|| {
            let mut manifest = self.manifest.clone();
            if !self.pages.is_empty() {
                manifest.terms_roots = self.pages.values().flatten().copied().collect();
            }
            manifest
        })
    }
}
