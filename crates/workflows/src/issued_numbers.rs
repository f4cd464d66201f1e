//! The receipt numbers that a site has issued, known only from proofs and acknowledgments.
//!
//! Terms never change, so what has been verified once is cached in a file.
//! A restart can drop issued receipts, so the cache is valid only for a prefix of the terms tree.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{StreamExt, TryStreamExt, stream};
use vidalia_book::{build_number_key, build_ungrouped_key, parse_terms};
use vidalia_client::{Client, DownloadWindow, ProofTarget};
use vidalia_storage::{DiskFileSystem, read_atomic_file, write_atomic_file};
use vidalia_types::{
    Hash, ReceiptId, ReceiptProof, SiteId, SiteProof,
    api::{InfoResponse, MAX_PROOF_RECEIPTS},
    hash_parts, hash_value,
    queries::SerialRange,
};

use crate::{Context, WorkflowError, error::Result};

const CACHE_VERSION: u32 = 4;
/// Fewer new serials than this are verified again faster than the cache is rewritten.
const MIN_UNCACHED_SERIALS: u64 = 2_000;
const MAX_CONCURRENT_PAGES: usize = 8;

/// A truncated SHA-256 hash. Only the warehouse itself chooses what is hashed.
type Digest = [u8; 16];

fn compute_digest(bytes: &[u8]) -> Digest {
    *hash_parts(&[bytes])
        .0
        .first_chunk()
        .expect("a hash has 32 bytes")
}

/// Returns a hash of the id of the verified `proof`, and of all terms up to its own. The left
/// siblings of a leaf cover exactly the leaves before it, in a tree of any size.
fn compute_prefix_hash(proof: &ReceiptProof) -> Hash {
    let (mut index, mut last_index) = (u64::from(proof.terms.index), proof.state.terms.size - 1);
    let (mut path, mut left_siblings) = (proof.terms_path.iter(), Vec::new());
    while index > 0 {
        if index % 2 == 1 {
            left_siblings.extend(path.next().copied());
        } else if index < last_index {
            path.next();
        }
        (index, last_index) = (index / 2, last_index / 2);
    }
    let prefix = (proof.receipt.id, &proof.terms, left_siblings);
    hash_value("vidalia/issued-prefix/v1", &prefix)
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct IssuedReceipt {
    pub id: ReceiptId,
    terms: Digest,
}

impl IssuedReceipt {
    pub fn has_terms(&self, terms: &[u8]) -> bool {
        self.terms == compute_digest(terms)
    }
}

/// Every receipt number with a serial below `next_serial`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct IssuedNumbers {
    /// Identifies the group key, the registry and the site.
    scope: Hash,
    /// The generated receipts of a test registry, whose numbers are known without reading them.
    generated_count: u64,
    pub next_serial: u64,
    /// `compute_prefix_hash` of the last serial, or `None` if only its acknowledgment is known.
    prefix_hash: Option<Hash>,
    /// The first receipt of each number.
    receipts: BTreeMap<Digest, IssuedReceipt>,
    /// The numbers that other software has issued again.
    repeated_numbers: BTreeSet<Digest>,
    /// By `build_ungrouped_key`, the first receipt whose number has thousands separators.
    grouped_numbers: BTreeMap<Digest, ReceiptId>,
    #[borsh(skip)]
    last_receipt: Option<IssuedReceipt>,
    #[borsh(skip)]
    cached_serial: u64,
}

/// Returns the directory and the name of `cache_file`.
fn locate_cache(cache_file: &Path) -> Result<(DiskFileSystem, String)> {
    let path = std::path::absolute(cache_file)?;
    let name = path
        .file_name()
        .unwrap_or_default()
        .to_string_lossy()
        .into_owned();
    Ok((DiskFileSystem::open(path.with_file_name("."))?, name))
}

impl IssuedNumbers {
    /// Returns the numbers of all receipts that `site` has issued, and updates the cache.
    pub async fn fetch_all(context: Context<'_>, site: &SiteProof) -> Result<Self> {
        let mut numbers = Self::load(context.client, site, context.cache_file).await?;
        numbers.update(context, site).await?;
        numbers.save_cache(context, site.leaf.id).await;
        Ok(numbers)
    }

    /// Starts from `cache_file` if it is intact and `site` has issued all of it.
    async fn load(client: &Client, site: &SiteProof, cache_file: &Path) -> Result<Self> {
        let group_key = client.get_verifier().get_group_key().get_encoding();
        let scope = hash_value(
            "vidalia/issued/v1",
            &(group_key, site.state.registry_id, site.leaf.id),
        );
        let cached = locate_cache(cache_file).ok().and_then(|(directory, name)| {
            read_atomic_file::<Self>(&directory, &name, CACHE_VERSION).ok()?
        });
        let target = ProofTarget::NotBefore(site.checkpoint.period);
        if let Some(cached) = cached
            && cached.scope == scope
            && (1..=site.leaf.next_serial).contains(&cached.next_serial)
            && let proof = cached
                .fetch_last_proof(client, site.leaf.id, target)
                .await?
            && cached.prefix_hash == Some(compute_prefix_hash(&proof))
        {
            return Ok(Self {
                cached_serial: cached.next_serial,
                ..cached
            });
        }
        let test_state = client
            .fetch_agreed_json("/v1/info", |info: InfoResponse| info.test_state)
            .await?;
        let generated_count = test_state
            .filter(|_| site.leaf.id == SiteId(0))
            .map_or(0, |state| state.receipt_count);
        Ok(Self {
            scope,
            generated_count,
            next_serial: generated_count,
            prefix_hash: None,
            receipts: BTreeMap::new(),
            repeated_numbers: BTreeSet::new(),
            grouped_numbers: BTreeMap::new(),
            last_receipt: None,
            cached_serial: generated_count,
        })
    }

    async fn fetch_last_proof(
        &self,
        client: &Client,
        site: SiteId,
        target: ProofTarget,
    ) -> Result<ReceiptProof> {
        let serials = SerialRange {
            first_serial: self.next_serial - 1,
            count: 1,
        };
        Ok(client
            .fetch_issued_proofs(site, serials, target)
            .await?
            .remove(0))
    }

    pub async fn save_cache(&mut self, context: Context<'_>, site: SiteId) {
        if self.next_serial - self.cached_serial >= MIN_UNCACHED_SERIALS
            && let Err(error) = self
                .write_cache(context.client, site, context.cache_file)
                .await
        {
            context.observer.report_cache_error(&error);
        }
    }

    async fn write_cache(
        &mut self,
        client: &Client,
        site: SiteId,
        cache_file: &Path,
    ) -> Result<()> {
        if self.prefix_hash.is_none() {
            let proof = self
                .fetch_last_proof(client, site, ProofTarget::get_current())
                .await?;
            let (id, terms) = (proof.receipt.id, &proof.terms.text.0);
            if !(self.last_receipt).is_some_and(|last| last.id == id && last.has_terms(terms)) {
                return Err(WorkflowError::ChangedReceipt(id));
            }
            self.prefix_hash = Some(compute_prefix_hash(&proof));
        }
        let (directory, name) = locate_cache(cache_file)?;
        write_atomic_file(&directory, &name, CACHE_VERSION, self)?;
        self.cached_serial = self.next_serial;
        Ok(())
    }

    /// Verifies the terms of each serial that `site` has issued and that is not known yet.
    pub async fn update(&mut self, context: Context<'_>, site: &SiteProof) -> Result<()> {
        let Context {
            client, observer, ..
        } = context;
        let (first, end) = (self.next_serial, site.leaf.next_serial);
        let target = ProofTarget::NotBefore(site.checkpoint.period);
        let window = DownloadWindow::default();
        let fetch_page = |first_serial: u64| {
            let count = (end - first_serial).min(MAX_PROOF_RECEIPTS as u64) as u32;
            let serials = SerialRange {
                first_serial,
                count,
            };
            window.run_page(client.fetch_issued_proofs(site.leaf.id, serials, target))
        };
        let mut pages = stream::iter((first..end).step_by(MAX_PROOF_RECEIPTS))
            .map(fetch_page)
            .buffered(MAX_CONCURRENT_PAGES);
        while let Some(proofs) = pages.try_next().await? {
            for proof in &proofs {
                let fields = parse_terms(&proof.terms.text.0).unwrap_or_default();
                self.add_receipt(
                    fields.get("receipt_number").map(String::as_str),
                    &proof.terms.text.0,
                    proof.receipt.id,
                );
            }
            self.prefix_hash = proofs.last().map(compute_prefix_hash);
            observer.report_progress(
                "existing receipts verified",
                self.next_serial - first,
                end - first,
            );
        }
        Ok(())
    }

    /// Records the receipt with serial `next_serial`.
    pub fn add_receipt(&mut self, receipt_number: Option<&str>, terms: &[u8], id: ReceiptId) {
        self.next_serial += 1;
        let receipt = IssuedReceipt {
            id,
            terms: compute_digest(terms),
        };
        (self.prefix_hash, self.last_receipt) = (None, Some(receipt));
        if let Some(number) = receipt_number {
            let key = compute_digest(build_number_key(number).as_bytes());
            if self.find_receipt(number).is_some() {
                self.repeated_numbers.insert(key);
            } else {
                self.receipts.insert(key, receipt);
            }
            let ungrouped_key = compute_digest(build_ungrouped_key(number).as_bytes());
            if ungrouped_key != key {
                self.grouped_numbers.entry(ungrouped_key).or_insert(id);
            }
        }
    }

    /// Returns whether the site has issued more than one receipt with `receipt_number`.
    pub fn is_repeated(&self, receipt_number: &str) -> bool {
        let key = compute_digest(build_number_key(receipt_number).as_bytes());
        self.repeated_numbers.contains(&key)
    }

    /// Returns a receipt whose number is `receipt_number` if thousands separators are ignored.
    pub fn find_similar_receipt(&self, receipt_number: &str) -> Option<ReceiptId> {
        let key = build_ungrouped_key(receipt_number);
        let grouped_id = self.grouped_numbers.get(&compute_digest(key.as_bytes()));
        (grouped_id.copied()).or_else(|| Some(self.find_receipt(&key)?.id))
    }

    /// Returns the first receipt with `receipt_number`.
    pub fn find_receipt(&self, receipt_number: &str) -> Option<IssuedReceipt> {
        let key = build_number_key(receipt_number);
        let generated_id = key
            .strip_prefix("t-")
            .and_then(|digits| digits.parse().ok());
        match generated_id.filter(|id| *id < self.generated_count && key == format!("t-{id:08}")) {
            // Generated terms have other fields than any entry's.
            Some(id) => Some(IssuedReceipt {
                id: ReceiptId(id),
                terms: Digest::default(),
            }),
            None => self.receipts.get(&compute_digest(key.as_bytes())).copied(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_cache_of_version_4() {
        let entry = (compute_digest(b"number"), 4u64, compute_digest(b"terms"));
        let bytes = vidalia_types::encode(&(
            [1u8; 32],
            2u64,
            3u64,
            Some([5u8; 32]),
            vec![entry],
            vec![entry.0],
            vec![(compute_digest(b"1001"), 6u64)],
        ));
        let cache: IssuedNumbers = vidalia_types::decode(&bytes).unwrap();
        assert_eq!(
            (cache.scope, cache.generated_count, cache.next_serial),
            (Hash([1; 32]), 2, 3)
        );
        assert_eq!(cache.prefix_hash, Some(Hash([5; 32])));
        assert!(cache.is_repeated("number"));
        assert_eq!(cache.find_similar_receipt("1.001"), Some(ReceiptId(6)));
        let receipt = cache.receipts[&entry.0];
        assert!(receipt.id == ReceiptId(4) && receipt.has_terms(b"terms"));
    }
}
