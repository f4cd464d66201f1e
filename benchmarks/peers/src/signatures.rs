//! Verification of request signatures from their encodings, in batches of several sizes.

use std::num::NonZeroUsize;

use anyhow::{Result, ensure};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::time::{ClockId, clock_gettime};
use solana_ed25519::ed_sigs as solana;
use vidalia_crypto::{BatchBackend, SignatureBatch, SigningKey};
use vidalia_types::{PublicKey, REQUEST_NAMESPACE, Signature};

use crate::report::{format_samples, print_header};

const BATCH_SIZES: [usize; 5] = [16, 64, 256, 1_024, 4_096];
const SIGNATURE_COUNT: u32 = 4_096;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value = "11")]
    repeat_count: NonZeroUsize,
}

struct Request {
    key: PublicKey,
    id: [u8; 32],
    signed_bytes: Vec<u8>,
    signature: Signature,
}

type Verifier = fn(&[Request]) -> bool;

/// They get the same requests in this order, so the second finds the hints that the first has stored.
const VERIFIERS: [(&str, Verifier); 7] = [
    ("Vidalia, new keys", |requests| {
        verify_with_backend(requests, BatchBackend::Avx2)
    }),
    ("Vidalia, known keys", |requests| {
        verify_with_backend(requests, BatchBackend::Avx2)
    }),
    ("commonware", |requests| {
        verify_with_backend(requests, BatchBackend::Commonware)
    }),
    ("ed25519-zebra", |requests| {
        verify_with_backend(requests, BatchBackend::Zebra)
    }),
    ("ed25519-dalek", verify_with_dalek),
    ("solana-ed25519", verify_with_solana),
    ("aws-lc, singly", verify_with_aws_lc),
];

fn verify_with_backend(requests: &[Request], backend: BatchBackend) -> bool {
    let mut batch = SignatureBatch::new();
    for request in requests {
        batch.add(
            &request.key,
            REQUEST_NAMESPACE,
            &request.id,
            &request.signature,
        );
    }
    batch.verify_with(backend, rand::random())
}

fn verify_with_dalek(requests: &[Request]) -> bool {
    let messages = Vec::from_iter(requests.iter().map(|request| &request.signed_bytes[..]));
    let signatures = Vec::from_iter(requests.iter().map(|request| request.signature.0.into()));
    let parse_key = |request: &Request| ed25519_dalek::VerifyingKey::from_bytes(&request.key.0);
    let keys: Result<Vec<_>, _> = requests.iter().map(parse_key).collect();
    keys.is_ok_and(|keys| ed25519_dalek::verify_batch(&messages, &signatures, &keys).is_ok())
}

fn verify_with_solana(requests: &[Request]) -> bool {
    let mut verifier = solana::batch::Verifier::new();
    for request in requests {
        verifier.queue((
            request.key.0.into(),
            request.signature.0.into(),
            &request.signed_bytes,
        ));
    }
    verifier.verify().is_ok()
}

fn verify_with_aws_lc(requests: &[Request]) -> bool {
    requests.iter().all(|request| {
        let key = UnparsedPublicKey::new(&ED25519, request.key.0);
        key.verify(&request.signed_bytes, &request.signature.0)
            .is_ok()
    })
}

fn read_cpu_time_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn sign_requests(rng: &mut StdRng, count: u32) -> Vec<Request> {
    let sign_request = |_| {
        let (key, id) = (SigningKey::generate(rng), rng.random::<[u8; 32]>());
        Request {
            key: key.get_public_key(),
            id,
            signed_bytes: [&[REQUEST_NAMESPACE.len() as u8], REQUEST_NAMESPACE, &id].concat(),
            signature: key.sign(REQUEST_NAMESPACE, &id),
        }
    };
    (0..count).map(sign_request).collect()
}

pub fn compare_verifiers(options: &Options) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(0);
    let mut forged = sign_requests(&mut rng, 16);
    forged[0].signature = forged[1].signature;
    let mut times_us = VERIFIERS.map(|_| BATCH_SIZES.map(|_| Vec::new()));
    for _ in 0..options.repeat_count.get() {
        for (column, batch_size) in BATCH_SIZES.into_iter().enumerate() {
            let requests = sign_requests(&mut rng, SIGNATURE_COUNT);
            for ((name, verify), row) in VERIFIERS.iter().zip(&mut times_us) {
                ensure!(!verify(&forged), "{name} accepts an invalid signature");
                let start_us = read_cpu_time_us();
                ensure!(
                    requests.chunks(batch_size).all(verify),
                    "{name} refuses a valid signature"
                );
                row[column].push((read_cpu_time_us() - start_us) / f64::from(SIGNATURE_COUNT));
            }
        }
    }
    let sizes = BATCH_SIZES.map(|size| size.to_string());
    print_header(
        &[
            &["us in batches of"][..],
            &sizes.each_ref().map(String::as_str),
        ]
        .concat(),
    );
    for ((name, _), row) in VERIFIERS.iter().zip(times_us) {
        let cells = row.map(|samples| format_samples(samples, 1));
        println!("| {name} | {} |", cells.join(" | "));
    }
    Ok(())
}
