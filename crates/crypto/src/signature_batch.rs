//! Batch verification of Ed25519 signatures under the ZIP-215 rules.

use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use vidalia_types::{PublicKey, Signature};

use crate::{BatchItem, ed25519::import_bytes, verify_signature};

/// Batch size at which the batch equation costs about as much as single verification.
const MIN_BATCH_SIZE: usize = 4;

/// Batch size from which `BatchBackend::Avx2` is faster than `BatchBackend::Zebra`.
const MIN_AVX2_BATCH_SIZE: usize = 12;

/// An implementation of the batch equation. All give the same verdicts on every CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchBackend {
    /// `commonware-cryptography-curve25519`, with AVX-512 IFMA, NEON or portable code. Its authors
    /// mark it as alpha.
    Commonware,
    /// `ed25519-zebra`, whose cost for each batch is lowest without IFMA.
    Zebra,
    /// This crate's code for four points at a time. It falls back to `Zebra` without AVX2.
    Avx2,
}

impl BatchBackend {
    pub const ALL: [Self; 3] = [Self::Commonware, Self::Zebra, Self::Avx2];

    /// Returns the fastest backend for large batches on this CPU; see
    /// `journal/decisions/request-signatures.md`.
    pub fn select_for_cpu() -> Self {
        #[cfg(target_arch = "x86_64")]
        if !is_x86_feature_detected!("avx512ifma") {
            return Self::Avx2;
        }
        Self::Commonware
    }

    /// Returns for how many keys `prepare_keys` can keep its results.
    pub fn get_max_prepared_keys(self) -> usize {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => crate::avx2::MAX_HINT_COUNT,
            _ => 0,
        }
    }

    /// Does now what the first signature by each of `keys` would cost more than a later one.
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    pub fn prepare_keys(self, keys: &[PublicKey]) {
        #[cfg(target_arch = "x86_64")]
        if self == Self::Avx2 {
            crate::avx2::store_key_hints(&Vec::from_iter(keys.iter().map(|key| key.0)));
        }
    }
}

/// Signatures that are verified together, several times faster than one at a time.
#[derive(Default)]
pub struct SignatureBatch(Vec<BatchItem>);

impl SignatureBatch {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn add(
        &mut self,
        key: &PublicKey,
        namespace: &'static [u8],
        message: &[u8; 32],
        signature: &Signature,
    ) {
        self.0.push(BatchItem {
            key: *key,
            namespace,
            message: *message,
            signature: *signature,
        });
    }

    pub fn get_items(&self) -> &[BatchItem] {
        &self.0
    }

    pub fn retain_items(&mut self, should_keep: impl FnMut(&BatchItem) -> bool) {
        self.0.retain(should_keep);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether every signature is valid, which holds for an empty batch. A signer that
    /// can predict `secret_seed` can make an invalid batch pass.
    #[must_use]
    pub fn verify(self, secret_seed: [u8; 32]) -> bool {
        let backend = match BatchBackend::select_for_cpu() {
            BatchBackend::Avx2 if self.len() < MIN_AVX2_BATCH_SIZE => BatchBackend::Zebra,
            backend => backend,
        };
        self.verify_with(backend, secret_seed)
    }

    /// Like `verify`, with the given `backend`.
    #[must_use]
    pub fn verify_with(&self, backend: BatchBackend, secret_seed: [u8; 32]) -> bool {
        if self.len() < MIN_BATCH_SIZE {
            return self.0.iter().all(|item| {
                verify_signature(&item.key, item.namespace, &item.message, &item.signature)
            });
        }
        let rng = ChaCha20Rng::from_seed(secret_seed);
        match backend {
            BatchBackend::Commonware => verify_with_commonware(&self.0, rng),
            BatchBackend::Avx2 => verify_with_avx2(&self.0, rng),
            BatchBackend::Zebra => verify_with_zebra(&self.0, rng),
        }
    }
}

fn verify_with_commonware(items: &[BatchItem], mut rng: ChaCha20Rng) -> bool {
    let import_item =
        |item: &BatchItem| (import_bytes(&item.key.0), import_bytes(&item.signature.0));
    let imported: Vec<_> = items.iter().map(import_item).collect();
    signing::VerifyingKey::verify_batch(
        &mut rng,
        &imported,
        |index, (public_key, signature)| BatchEntry {
            namespace: items[index].namespace,
            message: &items[index].message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

fn verify_with_avx2(items: &[BatchItem], rng: ChaCha20Rng) -> bool {
    #[cfg(target_arch = "x86_64")]
    if let Some(is_valid) = crate::avx2::try_verify_batch(items, &mut rng.clone()) {
        return is_valid;
    }
    verify_with_zebra(items, rng)
}

fn verify_with_zebra(items: &[BatchItem], rng: ChaCha20Rng) -> bool {
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for item in items {
        let signed_bytes = [&[item.namespace.len() as u8], item.namespace, &item.message].concat();
        verifier.queue((item.key.0.into(), item.signature.0.into(), &signed_bytes));
    }
    verifier.verify(rng).is_ok()
}
