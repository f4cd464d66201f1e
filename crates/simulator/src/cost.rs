//! The CPU time of an operator's work. The constants add up to the 20 microseconds for each
//! transfer that were measured on the reference cluster (`journal/decisions/simulated-load.md`).

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use vidalia_consensus::CONSENSUS_DST;
use vidalia_crypto::{
    BlsSecretKey, ProvedShare, SignatureBatch, SignatureScheme, VerifyingKey, WeightedKey,
};
use vidalia_types::{BlsSignature, REQUEST_NAMESPACE};

use crate::{Setup, hardware::REFERENCE_OPERATOR_COUNT, scheme::InsecureScheme};

pub(crate) const MILLISECOND_NS: u64 = 1_000_000;
/// One turn of the core, or one job, without the work that is charged below.
pub(crate) const BASE_NS: u64 = 20_000;
/// TLS and copies, for each byte that is sent or received.
const TRANSPORT_BYTE_NS: u64 = 6;
/// System calls and decoding, for each message that is sent or received.
const MESSAGE_NS: u64 = 25_000;
/// Checksums and indexing, for each byte of a batch.
pub(crate) const LOG_BYTE_NS: u64 = 11;
const ED25519_NS: u64 = 6_600;
/// Encoding and hashing, for each byte of a snapshot.
pub(crate) const SNAPSHOT_BYTE_NS: u64 = 4;
/// HTTP, admission and the acknowledgment, at the one operator that a client calls.
const ADMISSION_NS: u64 = 300_000;
/// The same for a request that is refused.
const REFUSAL_NS: u64 = 30_000;
/// The packets of a call, acknowledgments included, for each of its requests.
const CALL_PACKET_COUNT: u64 = 2;
const BLS_SIGNING_NS: u64 = 250_000;
const BLS_VERIFICATION_NS: u64 = 1_200_000;
/// For each share in an aggregation, an interpolation and a search for invalid ones.
const AGGREGATION_NS: u64 = 15_000;
const INTERPOLATION_NS: u64 = 35_000;
const SHARE_SEARCH_NS: u64 = 400_000;

/// Accumulates the CPU time of the work that runs now. All operators of a run share one.
pub(crate) struct CostMeter {
    /// The real requests for which each simulated one stands.
    pub request_weight: u64,
    operator_count: u64,
    total_ns: AtomicU64,
}

impl CostMeter {
    pub fn new(setup: Setup) -> Self {
        Self {
            request_weight: setup.request_weight.unwrap_or(1),
            operator_count: setup.operator_count.into(),
            total_ns: 0.into(),
        }
    }

    fn charge_time(&self, count: usize, unit_ns: u64) {
        self.total_ns.fetch_add(count as u64 * unit_ns, Relaxed);
    }

    /// Returns the cost of work that an operator does once for each peer.
    pub fn scale_to_reference(&self, cost_ns: u64) -> u64 {
        cost_ns * REFERENCE_OPERATOR_COUNT / self.operator_count
    }

    fn charge_per_peer(&self, count: usize, unit_ns: u64) {
        self.charge_time(count, self.scale_to_reference(unit_ns));
    }

    pub fn charge_message(&self, byte_count: usize) {
        self.charge_per_peer(1, MESSAGE_NS);
        self.charge_time(byte_count, TRANSPORT_BYTE_NS);
    }

    pub fn charge_execution(&self, result_count: u64, request_ns: u64) {
        self.charge_time(result_count as usize, request_ns * self.request_weight);
    }

    /// A smaller committee divides the same clients among fewer operators, so each call costs less.
    pub fn charge_call(&self, is_admitted: bool, packet_ns: u64) {
        let unit_ns = if is_admitted {
            ADMISSION_NS
        } else {
            REFUSAL_NS
        };
        let cost_ns =
            (unit_ns + CALL_PACKET_COUNT * packet_ns) * self.request_weight * self.operator_count;
        self.charge_time(1, cost_ns / REFERENCE_OPERATOR_COUNT);
    }

    /// Returns the time that was charged since the last call.
    pub fn take_total_ns(&self) -> u64 {
        self.total_ns.swap(0, Relaxed)
    }
}

/// `InsecureScheme` at the cost of BLS.
pub(crate) struct MeteredScheme(pub InsecureScheme, pub Arc<CostMeter>);

impl SignatureScheme for MeteredScheme {
    fn sign(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> BlsSignature {
        self.1.charge_time(1, BLS_SIGNING_NS);
        self.0.sign(key, dst, message)
    }

    fn verify(
        &self,
        keys: &[&VerifyingKey],
        dst: &[u8],
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        match keys {
            [_] if dst == CONSENSUS_DST => self.1.charge_per_peer(1, BLS_VERIFICATION_NS),
            _ => self.1.charge_time(1, BLS_VERIFICATION_NS),
        }
        self.0.verify(keys, dst, message, signature)
    }

    fn verify_shares(
        &self,
        shares: &[(&WeightedKey, BlsSignature)],
        dst: &[u8],
        message: &[u8],
    ) -> Vec<bool> {
        self.1.charge_per_peer(shares.len(), SHARE_SEARCH_NS);
        self.0.verify_shares(shares, dst, message)
    }

    fn screen_shares(&self, shares: &[ProvedShare<'_>], dst: &[u8], message: &[u8]) -> Vec<bool> {
        self.1.charge_per_peer(shares.len(), SHARE_SEARCH_NS);
        self.0.screen_shares(shares, dst, message)
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        self.1.charge_per_peer(signatures.len(), AGGREGATION_NS);
        self.0.aggregate(signatures)
    }

    fn interpolate(&self, shares: &[(usize, BlsSignature)]) -> Option<BlsSignature> {
        self.1.charge_per_peer(shares.len(), INTERPOLATION_NS);
        self.0.interpolate(shares)
    }

    fn verify_batch(&self, signatures: SignatureBatch, secret_seed: [u8; 32]) -> bool {
        let items = signatures.get_items().iter();
        let request_count = items
            .filter(|item| item.namespace == REQUEST_NAMESPACE)
            .count();
        let meter = &self.1;
        meter.charge_time(request_count, ED25519_NS * meter.request_weight);
        meter.charge_per_peer(signatures.len() - request_count, ED25519_NS);
        self.0.verify_batch(signatures, secret_seed)
    }
}
