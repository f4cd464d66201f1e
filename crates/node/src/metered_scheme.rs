//! The product's signature scheme, with a metric of the CPU time that checkpoints take.

use std::{sync::atomic::AtomicU64, time::Duration};

use prometheus_client::{
    metrics::counter::Counter,
    registry::{Registry, Unit},
};
use rustix::time::{ClockId, clock_gettime};
use vidalia_crypto::{
    Bls, BlsSecretKey, ProvedShare, ShareProof, SignatureBatch, SignatureScheme, VerifyingKey,
    WeightedKey,
};
use vidalia_types::{BlsSignature, CHECKPOINT_DST};

pub struct MeteredScheme(Counter<f64, AtomicU64>);

impl MeteredScheme {
    pub fn register_metric(registry: &mut Registry) -> Self {
        let counter = Counter::default();
        let help = "CPU time to combine and verify checkpoint shares and signatures";
        registry.register_with_unit("checkpoint_cpu", help, Unit::Seconds, counter.clone());
        Self(counter)
    }

    fn measure_work<T>(&self, dst: &[u8], work: impl FnOnce() -> T) -> T {
        if dst != CHECKPOINT_DST {
            return work();
        }
        let start = clock_gettime(ClockId::ThreadCPUTime);
        let result = work();
        let duration = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start);
        self.0.inc_by(duration.unwrap_or_default().as_secs_f64());
        result
    }
}

#[deny(
    clippy::missing_trait_methods,
    reason = "a default method would bypass the wrapped scheme"
)]
impl SignatureScheme for MeteredScheme {
    fn sign(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> BlsSignature {
        Bls.sign(key, dst, message)
    }

    fn verify(
        &self,
        keys: &[&VerifyingKey],
        dst: &[u8],
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        self.measure_work(dst, || Bls.verify(keys, dst, message, signature))
    }

    fn verify_shares(
        &self,
        shares: &[(&WeightedKey, BlsSignature)],
        dst: &[u8],
        message: &[u8],
    ) -> Vec<bool> {
        self.measure_work(dst, || Bls.verify_shares(shares, dst, message))
    }

    fn prove_share(&self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) -> ShareProof {
        Bls.prove_share(key, dst, message)
    }

    fn screen_shares(&self, shares: &[ProvedShare<'_>], dst: &[u8], message: &[u8]) -> Vec<bool> {
        self.measure_work(dst, || Bls.screen_shares(shares, dst, message))
    }

    fn verify_batch(&self, signatures: SignatureBatch, secret_seed: [u8; 32]) -> bool {
        Bls.verify_batch(signatures, secret_seed)
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        Bls.aggregate(signatures)
    }

    fn interpolate(&self, shares: &[(usize, BlsSignature)]) -> Option<BlsSignature> {
        Bls.interpolate(shares)
    }

    fn recover_signature(
        &self,
        shares: &[(usize, BlsSignature)],
        group_key: &VerifyingKey,
        dst: &[u8],
        message: &[u8],
    ) -> Option<BlsSignature> {
        self.measure_work(dst, || {
            Bls.recover_signature(shares, group_key, dst, message)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_only_checkpoint_signatures() {
        let scheme = MeteredScheme::register_metric(&mut Registry::default());
        let key = BlsSecretKey::from_bytes(&[1; 32]).unwrap();
        let group_key = VerifyingKey::parse(&key.get_public_key()).unwrap();
        for dst in [b"other".as_slice(), CHECKPOINT_DST] {
            let share = scheme.sign(&key, dst, b"message");
            let signature = scheme.recover_signature(&[(0, share)], &group_key, dst, b"message");
            assert_eq!(signature, Some(share));
            assert_eq!(scheme.0.get() > 0.0, dst == CHECKPOINT_DST);
        }
    }
}
