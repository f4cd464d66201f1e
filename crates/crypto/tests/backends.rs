//! Seeded comparison of every `BatchBackend` with single verification by `ed25519-zebra`.
//!
//! `Commonware` runs its IFMA code only on a processor that has it, so the test prints which code ran.
//! `VIDALIA_BATCH_COUNT` and `VIDALIA_FIRST_SEED` select a longer run, and `VIDALIA_REQUIRE_IFMA`
//! makes it fail on another processor.

use std::ops::Range;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sha2::{Digest, Sha512};
use vidalia_crypto::{BatchBackend, SignatureBatch};
use vidalia_types::{PublicKey, Signature};

const NAMESPACE: &[u8] = b"namespace";
const DEFAULT_BATCH_COUNT: u64 = 150;
/// The sizes surround the vector widths, and reach that of a verification job.
const BATCH_SIZES: [Range<usize>; 8] = [
    4..9,
    4..9,
    9..18,
    9..18,
    18..70,
    18..70,
    70..300,
    300..2_500,
];

#[derive(Clone, Copy)]
struct Item {
    key: [u8; 32],
    message: [u8; 32],
    commitment: [u8; 32],
    response: [u8; 32],
}

impl Item {
    fn build_signed_bytes(&self) -> Vec<u8> {
        [&[NAMESPACE.len() as u8], NAMESPACE, &self.message].concat()
    }

    fn join_signature(&self) -> [u8; 64] {
        zerocopy::transmute!([self.commitment, self.response])
    }

    fn verify_alone(&self) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.key)
            .and_then(|key| key.verify(&self.join_signature().into(), &self.build_signed_bytes()))
            .is_ok()
    }
}

/// Returns a scalar and its point. One in eight has a torsion component, and one in sixteen is small.
fn draw_point(rng: &mut StdRng) -> (Scalar, [u8; 32]) {
    let scalar = match rng.random_ratio(1, 16) {
        true => Scalar::from(rng.random_range(0..3_u8)),
        false => Scalar::from_bytes_mod_order(rng.random()),
    };
    let torsion = EIGHT_TORSION[usize::from(rng.random_ratio(1, 8)) * rng.random_range(1..8)];
    let point = EdwardsPoint::mul_base(&scalar) + torsion;
    (scalar, point.compress().0)
}

fn draw_valid_item(rng: &mut StdRng, (secret, key): (Scalar, [u8; 32])) -> Item {
    let (nonce, commitment) = draw_point(rng);
    let mut item = Item {
        key,
        message: rng.random(),
        commitment,
        response: [0; 32],
    };
    let hash = Sha512::digest([&commitment[..], &key, &item.build_signed_bytes()].concat());
    item.response = (nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret).to_bytes();
    item
}

/// Returns an encoding whose `y` is within 19 of 0 or of the modulus, with either sign.
fn draw_extreme_encoding(rng: &mut StdRng) -> [u8; 32] {
    let (mut encoding, low_bytes) = match rng.random() {
        true => ([0; 32], 0..=18),
        false => ([0xff; 32], 0xdb..=0xff),
    };
    encoding[0] = rng.random_range(low_bytes);
    encoding[31] ^= u8::from(rng.random::<bool>()) << 7;
    encoding
}

/// Changes `item`, which usually makes it invalid.
fn alter_item(rng: &mut StdRng, item: &mut Item) {
    let fields = [
        &mut item.key,
        &mut item.message,
        &mut item.commitment,
        &mut item.response,
    ];
    let field = &mut *fields[rng.random_range(0..4)];
    match rng.random_range(0..6) {
        0 => field[rng.random_range(0..32)] ^= 1 << rng.random_range(0..8),
        1 => field[31] ^= 0x80,
        2 => *field = rng.random(),
        3 => *field = draw_point(rng).1,
        4 => *field = draw_extreme_encoding(rng),
        _ => {
            item.key = draw_extreme_encoding(rng);
            (item.commitment, item.response) =
                (EIGHT_TORSION[rng.random_range(0..8)].compress().0, [0; 32]);
        }
    }
}

/// Asserts that all backends give the verdict of single verification, and returns it.
fn compare_backends(seed: u64) -> bool {
    let rng = &mut StdRng::seed_from_u64(seed);
    let sizes = BATCH_SIZES.choose(rng).unwrap().clone();
    let size = rng.random_range(sizes);
    let keys = Vec::from_iter((0..rng.random_range(1..=size)).map(|_| draw_point(rng)));
    let mut items = Vec::from_iter((0..size).map(|_| {
        let key = *keys.choose(rng).unwrap();
        draw_valid_item(rng, key)
    }));
    for _ in 0..[0, 0, 1, 1, 2][rng.random_range(0..5)] {
        let index = rng.random_range(0..size);
        alter_item(rng, &mut items[index]);
    }
    let mut batch = SignatureBatch::new();
    for item in &items {
        let signature = Signature(item.join_signature());
        batch.add(&PublicKey(item.key), NAMESPACE, &item.message, &signature);
    }
    let expected = items.iter().all(Item::verify_alone);
    for backend in BatchBackend::ALL {
        let actual = batch.verify_with(backend, rng.random());
        assert_eq!(
            actual, expected,
            "seed {seed}, {size} signatures, {backend:?}"
        );
    }
    expected
}

fn read_number(name: &str) -> Option<u64> {
    let text = std::env::var(name).ok()?;
    Some((text.parse()).unwrap_or_else(|error| panic!("{name} is {text:?}: {error}")))
}

#[test]
fn give_the_verdict_of_single_verification_with_every_backend() {
    let selected = BatchBackend::select_for_cpu();
    let has_ifma = cfg!(target_arch = "x86_64") && selected == BatchBackend::Commonware;
    assert!(
        has_ifma || std::env::var_os("VIDALIA_REQUIRE_IFMA").is_none(),
        "VIDALIA_REQUIRE_IFMA is set, and the processor lacks avx512ifma"
    );
    let first_seed = read_number("VIDALIA_FIRST_SEED").unwrap_or(0);
    let batch_count = read_number("VIDALIA_BATCH_COUNT").unwrap_or(DEFAULT_BATCH_COUNT);
    let seeds = first_seed..first_seed + batch_count;
    let valid_count = seeds.clone().filter(|seed| compare_backends(*seed)).count() as u64;
    println!("seeds {seeds:?}: {valid_count} valid batches; has_ifma is {has_ifma}");
    assert!(
        (batch_count / 4..=batch_count * 3 / 4).contains(&valid_count),
        "{valid_count} of {batch_count} batches are valid, expected about half"
    );
}
