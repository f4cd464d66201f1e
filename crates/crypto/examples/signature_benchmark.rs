//! Times request signatures and multisignatures of 67 of 100 members on one core.
//! `benchmarks/peers` times threshold recovery.
//!
//! `cargo run --release -p vidalia-crypto --example signature_benchmark`

use std::{sync::Arc, time::Instant};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use vidalia_crypto::*;
use vidalia_types::{AccountId, CHECKPOINT_DST, REQUEST_NAMESPACE};

const REPEAT_COUNT: usize = 11;
const MESSAGE: &[u8] = b"message";

/// Prints the minimum, median and maximum time of `run`, which handles `item_count` items.
fn report_time(name: &str, item_count: usize, mut run: impl FnMut() -> bool) {
    let mut times_us = [(); REPEAT_COUNT].map(|()| {
        let start = Instant::now();
        assert!(run(), "{name} failed");
        start.elapsed().as_secs_f64() * 1e6 / item_count as f64
    });
    times_us.sort_by(f64::total_cmp);
    let [minimum, median, maximum] =
        [0, REPEAT_COUNT / 2, REPEAT_COUNT - 1].map(|index| times_us[index]);
    println!("{name:<52}{minimum:>10.1}{median:>10.1}{maximum:>10.1}");
}

fn time_request_signatures(rng: &mut StdRng) {
    let sign_message = |account| {
        let (key, message) = (
            derive_test_account_key(AccountId(account)),
            rng.random::<[u8; 32]>(),
        );
        (
            key.get_public_key(),
            message,
            key.sign(REQUEST_NAMESPACE, &message),
        )
    };
    let signed: Vec<_> = (0..1_024).map(sign_message).collect();
    let key = SigningKey::generate(rng);
    report_time("Ed25519 sign", 256, || {
        signed[..256]
            .iter()
            .all(|(_, message, other)| key.sign(REQUEST_NAMESPACE, message) != *other)
    });
    report_time("Ed25519 verify singly", 256, || {
        signed[..256].iter().all(|(key, message, signature)| {
            verify_signature(key, REQUEST_NAMESPACE, message, signature)
        })
    });
    let cases =
        [4, 16, 64, 256, 1_024].map(|size| BatchBackend::ALL.map(|backend| (size, backend)));
    for (batch_size, backend) in cases.concat() {
        report_time(
            &format!("Ed25519 verify in batches of {batch_size}, {backend:?}"),
            signed.len(),
            || {
                signed.chunks(batch_size).all(|chunk| {
                    let mut batch = SignatureBatch::new();
                    for (key, message, signature) in chunk {
                        batch.add(key, REQUEST_NAMESPACE, message, signature);
                    }
                    batch.verify_with(backend, rng.random())
                })
            },
        );
    }
}

fn time_multisignatures(rng: &mut StdRng) {
    let keys: Vec<_> = (0..100).map(|_| BlsSecretKey::generate(rng)).collect();
    let public_keys: Vec<_> = keys.iter().map(BlsSecretKey::get_public_key).collect();
    let mut signers = Signers::new(Arc::new(Bls), &public_keys, 67, rng).unwrap();
    let sign_shares = || {
        Vec::from_iter(
            keys.iter()
                .map(|key| Bls.sign(key, CHECKPOINT_DST, MESSAGE)),
        )
    };
    let shares = sign_shares();
    report_time("BLS sign", 100, || sign_shares() == shares);
    report_time("BLS verify one share", 1, || {
        signers.verify_share(0, CHECKPOINT_DST, MESSAGE, &shares[0])
    });
    let mut aggregate_shares = || {
        let mut set = ShareSet::new();
        shares.iter().enumerate().find_map(|(index, share)| {
            set.insert(index, *share);
            set.try_aggregate(&mut signers, CHECKPOINT_DST, MESSAGE)
        })
    };
    report_time("BLS aggregate and verify 67 shares", 1, || {
        aggregate_shares().is_some()
    });
    let multisignature = aggregate_shares().unwrap();
    report_time("BLS verify a multisignature of 67", 1, || {
        signers.verify_multisignature(CHECKPOINT_DST, MESSAGE, &multisignature)
    });
}

fn main() {
    println!(
        "{:<52}{:>10}{:>10}{:>10}",
        "microseconds per item", "minimum", "median", "maximum"
    );
    let mut rng = StdRng::seed_from_u64(0);
    time_request_signatures(&mut rng);
    time_multisignatures(&mut rng);
}
