//! A bounded table of recent requests.

// The tables are never iterated, and their keys are a seeded hash, so they are deterministic.
#![allow(clippy::disallowed_types)]

use std::{
    collections::HashMap,
    hash::{BuildHasherDefault, DefaultHasher, Hasher},
};

use rand::RngExt;

use crate::context::Context;

/// Bounds of the entries in one generation, which otherwise holds 1 s of the ordering rate.
const GENERATION_ENTRIES: (u64, u64) = (1_000, 400_000);

/// A keyed hash of all bytes of a request. A request id would leave out the signature.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Fingerprint(u64);

/// SipHash after a secret prefix, so that no peer can choose requests that collide.
#[derive(Clone)]
pub(crate) struct Fingerprinter(DefaultHasher);

impl Fingerprinter {
    pub fn new(context: &mut Context) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(&context.rng.random::<[u8; 32]>());
        Self(hasher)
    }

    pub fn compute_fingerprint(&self, request: &[u8]) -> Fingerprint {
        let mut hasher = self.0.clone();
        hasher.write(request);
        Fingerprint(hasher.finish())
    }
}

/// Passes a `Fingerprint` through.
#[derive(Default)]
struct IdentityHasher(u64);

impl Hasher for IdentityHasher {
    fn finish(&self) -> u64 {
        self.0
    }

    fn write(&mut self, bytes: &[u8]) {
        self.0 = u64::from_ne_bytes(bytes.try_into().expect("a fingerprint has 8 bytes"));
    }
}

/// Keeps at least the last `generation_entries` fingerprints, and at most twice as many.
pub(crate) struct RecentRequests<V> {
    /// The current generation, then the previous one.
    generations: [HashMap<Fingerprint, V, BuildHasherDefault<IdentityHasher>>; 2],
    generation_entries: usize,
}

impl<V> RecentRequests<V> {
    pub fn new(context: &Context) -> Self {
        let rate = context.local.parameters.max_requests_per_second;
        Self {
            generations: Default::default(),
            generation_entries: rate.clamp(GENERATION_ENTRIES.0, GENERATION_ENTRIES.1) as usize,
        }
    }

    pub fn find_value(&self, fingerprint: Fingerprint) -> Option<&V> {
        (self.generations.iter()).find_map(|generation| generation.get(&fingerprint))
    }

    pub fn insert_value(&mut self, fingerprint: Fingerprint, value: V) {
        if self.generations[0].len() >= self.generation_entries {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(fingerprint, value);
    }
}
