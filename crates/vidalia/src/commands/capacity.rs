//! Estimates the rate of transfers that an operator can carry on this machine, in a registry of 100
//! operators and 80 million receipts.
//! `journal/measurements/capacity-estimate.md` derives the constants.

use std::{hint::black_box, time::Instant};

use vidalia_crypto::{SignatureBatch, derive_test_account_key};
use vidalia_merkle::compute_root;
use vidalia_types::{AccountId, Hash, REQUEST_NAMESPACE};

const SAMPLE_COUNT: usize = 7;
const SIGNATURE_COUNT: u32 = 256;
const HASH_COUNT: u32 = 4_096;
/// An operator's time for one signature, relative to the measured one.
const SIGNATURE_FACTOR: f64 = 1.5;
/// The tree updates of one transfer take as long as hashing this many nodes.
const NODES_PER_TRANSFER: f64 = 35.0;
/// Rules, indexes, storage, peers and clients.
const OTHER_US_PER_TRANSFER: f64 = 11.0;
/// Above this share of the cores, queues delay the proofs.
const MAX_UTILIZATION: f64 = 0.7;

/// The two costs that depend most on the processor's instruction set.
#[derive(Clone, Copy)]
pub struct CpuCosts {
    pub signature_us: f64,
    pub node_us: f64,
}

/// Returns the shortest time for each of the `item_count` items that `run` handles, which other
/// processes affect least.
fn measure_minimum_us(item_count: u32, run: impl Fn()) -> f64 {
    let samples = (0..SAMPLE_COUNT).map(|_| {
        let start = Instant::now();
        run();
        start.elapsed().as_secs_f64() * 1e6 / f64::from(item_count)
    });
    samples.fold(f64::INFINITY, f64::min)
}

impl CpuCosts {
    /// Takes about 0.1 s of one core.
    pub fn measure_locally() -> Self {
        let signed = Vec::from_iter((0..SIGNATURE_COUNT).map(|account| {
            let key = derive_test_account_key(AccountId(account));
            (key.get_public_key(), key.sign(REQUEST_NAMESPACE, &[0; 32]))
        }));
        let verify_signatures = || {
            let mut batch = SignatureBatch::new();
            for (key, signature) in &signed {
                batch.add(key, REQUEST_NAMESPACE, &[0; 32], signature);
            }
            assert!(batch.verify([1; 32]), "valid signatures must verify");
        };
        let hash_nodes = || _ = black_box(compute_root(vec![Hash::default(); HASH_COUNT as usize]));
        Self {
            signature_us: measure_minimum_us(SIGNATURE_COUNT, verify_signatures),
            node_us: measure_minimum_us(HASH_COUNT, hash_nodes),
        }
    }

    /// Returns the transfers per second that `cpu_count` cores carry, rounded down to thousands.
    pub fn estimate_rate(self, cpu_count: usize) -> u64 {
        let transfer_us = SIGNATURE_FACTOR * self.signature_us
            + NODES_PER_TRANSFER * self.node_us
            + OTHER_US_PER_TRANSFER;
        (MAX_UTILIZATION * cpu_count as f64 * 1e3 / transfer_us) as u64 * 1_000
    }
}
