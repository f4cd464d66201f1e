//! The receipt numbers that a site has issued, known only from proofs and acknowledgments.
//! For a single number, the operators' agreed lookup replaces the proofs of all other numbers.
//!
//! Terms never change, so what has been verified once is cached in a file.
//! A restart can drop issued receipts, so the cache is valid only for a prefix of the terms tree.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{StreamExt, TryStreamExt, stream};
use vidalia_book::{
    build_number_key, build_similarity_key, compute_number_fingerprint, compute_similarity_hash,
    parse_terms,
};
use vidalia_client::{Client, DownloadWindow, ProofTarget, ReadError};
use vidalia_storage::{DiskFileSystem, read_atomic_file, write_atomic_file};
use vidalia_types::{
    Hash, ReceiptId, ReceiptProof, SiteId, SiteProof, StateSummary,
    api::{ErrorCode, InfoResponse, MAX_PROOF_RECEIPTS},
    hash_parts, hash_value,
    queries::{MAX_NUMBER_MATCHES, NumberMatches, NumberQuery, SerialRange},
};
use vidalia_verify::list_left_siblings;

use crate::{Context, WorkflowError, error::Result};

const CACHE_VERSION: u32 = 5;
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

/// Returns a hash of the id of the verified `proof`, and of all terms up to its own.
fn compute_prefix_hash(proof: &ReceiptProof) -> Hash {
    let (index, size) = (proof.terms.index.into(), proof.state.terms.size);
    let left_siblings = list_left_siblings(index, size, &proof.terms_path);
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

/// Every receipt number with a serial below `next_serial`, or all that resemble `sole_number`.
#[derive(Default, BorshSerialize, BorshDeserialize)]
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
    /// The first receipt of each `build_similarity_key`.
    similar_numbers: BTreeMap<Digest, ReceiptId>,
    #[borsh(skip)]
    last_receipt: Option<IssuedReceipt>,
    #[borsh(skip)]
    cached_serial: u64,
    #[borsh(skip)]
    sole_number: Option<String>,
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
        numbers.verify_new_serials(context, site).await?;
        numbers.save_cache(context, site.leaf.id).await;
        Ok(numbers)
    }

    /// Returns an empty set that will keep only `receipt_number` and those that resemble it.
    pub fn from_sole_number(receipt_number: &str) -> Self {
        Self {
            sole_number: Some(receipt_number.to_owned()),
            ..Self::default()
        }
    }

    pub fn has_sole_number(&self) -> bool {
        self.sole_number.is_some()
    }

    /// Returns the unknown serials of `site` with the sole number in `state`, or `None` if there is
    /// no sole number or the operators cannot list all of them.
    async fn look_up_number(
        &self,
        client: &Client,
        site: SiteId,
        state: &StateSummary,
    ) -> Result<Option<NumberMatches>> {
        let Some(number) = &self.sole_number else {
            return Ok(None);
        };
        let query = NumberQuery {
            fingerprint: compute_number_fingerprint(number),
            similarity_hash: Some(compute_similarity_hash(number)),
            terms_count: state.terms.size,
            first_serial: self.next_serial,
        };
        match client.fetch_number_matches(site, query).await {
            // Operators of release 0.3.0 refuse `similarity_hash` as malformed.
            Err(ReadError::Refused(error))
                if matches!(
                    error.code,
                    ErrorCode::Disabled | ErrorCode::MalformedRequest
                ) =>
            {
                Ok(None)
            }
            result => {
                Ok(Some(result?).filter(|matches| matches.serials.len() < MAX_NUMBER_MATCHES))
            }
        }
    }

    fn skip_serials(&mut self, matches: &NumberMatches) {
        self.generated_count = matches.generated_count;
        self.next_serial = self.next_serial.max(matches.next_serial);
    }

    /// Advances to `state` and returns true, if `site` has no further receipt with the sole number
    /// there. It needs no checkpoint.
    pub async fn try_advance(
        &mut self,
        client: &Client,
        site: SiteId,
        state: &StateSummary,
    ) -> Result<bool> {
        let matches = self.look_up_number(client, site, state).await?;
        let matches = matches.filter(|matches| matches.serials.is_empty());
        Ok(matches
            .inspect(|matches| self.skip_serials(matches))
            .is_some())
    }

    /// Verifies the terms of each serial that `site` has issued and that is needed and not known yet.
    pub async fn update(&mut self, context: Context<'_>, site: &SiteProof) -> Result<()> {
        if !self.has_sole_number() {
            return self.verify_new_serials(context, site).await;
        }
        let (client, id) = (context.client, site.leaf.id);
        let Some(matches) = self.look_up_number(client, id, &site.state).await? else {
            *self = Self::fetch_all(context, site).await?;
            return Ok(());
        };
        self.generated_count = matches.generated_count;
        for &first_serial in &matches.serials {
            let (serials, target) = (
                SerialRange {
                    first_serial,
                    count: 1,
                },
                ProofTarget::NotBefore(site.checkpoint.period),
            );
            self.next_serial = first_serial;
            self.add_proofs(&client.fetch_issued_proofs(id, serials, target).await?);
        }
        self.skip_serials(&matches);
        Ok(())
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
            cached_serial: generated_count,
            ..Self::default()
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
        if !self.has_sole_number()
            && self.next_serial - self.cached_serial >= MIN_UNCACHED_SERIALS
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

    async fn verify_new_serials(&mut self, context: Context<'_>, site: &SiteProof) -> Result<()> {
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
            self.add_proofs(&proofs);
            self.prefix_hash = proofs.last().map(compute_prefix_hash);
            observer.report_progress(
                "existing receipts verified",
                self.next_serial - first,
                end - first,
            );
        }
        Ok(())
    }

    /// Records the receipts of the serials from `next_serial` on.
    fn add_proofs(&mut self, proofs: &[ReceiptProof]) {
        for proof in proofs {
            let fields = parse_terms(&proof.terms.text.0).unwrap_or_default();
            let receipt_number = fields.get("receipt_number").map(String::as_str);
            self.add_receipt(receipt_number, &proof.terms.text.0, proof.receipt.id);
        }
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
            let similarity_key = compute_digest(build_similarity_key(number).as_bytes());
            self.similar_numbers.entry(similarity_key).or_insert(id);
        }
    }

    /// Returns whether the site has issued more than one receipt with `receipt_number`.
    pub fn is_repeated(&self, receipt_number: &str) -> bool {
        let key = compute_digest(build_number_key(receipt_number).as_bytes());
        self.repeated_numbers.contains(&key)
    }

    /// Returns the first receipt whose number resembles `receipt_number`.
    pub fn find_similar_receipt(&self, receipt_number: &str) -> Option<ReceiptId> {
        let key = compute_digest(build_similarity_key(receipt_number).as_bytes());
        self.similar_numbers.get(&key).copied()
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
    fn decode_cache_of_version_5() {
        let entry = (compute_digest(b"number"), 4u64, compute_digest(b"terms"));
        let bytes = vidalia_types::encode(&(
            [1u8; 32],
            2u64,
            3u64,
            Some([5u8; 32]),
            vec![entry],
            vec![entry.0],
            vec![(compute_digest(b"(1001)"), 6u64)],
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
