//! Agreement of single verification, batch verification and `ed25519-zebra`.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use sha2::{Digest, Sha512};
use vidalia_crypto::*;
use vidalia_types::*;

const NAMESPACE: &[u8] = b"namespace";
const MESSAGE: [u8; 32] = [7; 32];

fn build_signed_bytes() -> Vec<u8> {
    [&[NAMESPACE.len() as u8], NAMESPACE, &MESSAGE].concat()
}

/// Returns the verdict on `signature` after asserting that every verifier gives the same.
fn get_agreed_verdict(key: [u8; 32], signature: [u8; 64], rng: &mut StdRng) -> bool {
    let expected = ed25519_zebra::VerificationKey::try_from(key)
        .and_then(|key| key.verify(&signature.into(), &build_signed_bytes()))
        .is_ok();
    let (key, signature) = (PublicKey(key), Signature(signature));
    assert_eq!(
        verify_signature(&key, NAMESPACE, &MESSAGE, &signature),
        expected,
        "{key} {signature}"
    );
    // The sizes lie on both sides of the SIMD width, and the case takes a random lane.
    for batch_size in [1, rng.random_range(4..8), rng.random_range(8..40)] {
        let index = rng.random_range(0..batch_size);
        let mut batch = SignatureBatch::new();
        for account in 0..batch_size {
            let other = derive_test_account_key(AccountId(account));
            let valid = (other.get_public_key(), other.sign(NAMESPACE, &MESSAGE));
            let (key, signature) = if account == index {
                (key, signature)
            } else {
                valid
            };
            batch.add(&key, NAMESPACE, &MESSAGE, &signature);
        }
        for backend in BatchBackend::ALL {
            assert_eq!(
                batch.verify_with(backend, rng.random()),
                expected,
                "{key} {signature} in {batch_size}, {backend:?}"
            );
        }
    }
    expected
}

fn join_signature(commitment: [u8; 32], response: [u8; 32]) -> [u8; 64] {
    [commitment, response].concat().try_into().unwrap()
}

/// Returns the 14 encodings of the 8 points of small order, of which 6 are not canonical.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings: Vec<_> = EIGHT_TORSION
        .iter()
        .map(|point| point.compress().0)
        .collect();
    for low_byte in [0xed, 0xee] {
        // `y + p` for `y` of 0 and 1.
        let mut unreduced = [0xff; 32];
        unreduced[0] = low_byte;
        encodings.push(unreduced);
    }
    for mut encoding in encodings.clone() {
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings.sort();
    encodings.dedup();
    assert_eq!(encodings.len(), 14);
    encodings
}

#[test]
fn accept_all_small_order_encodings() {
    let rng = &mut StdRng::seed_from_u64(1);
    for key in list_small_order_encodings() {
        for commitment in list_small_order_encodings() {
            assert!(get_agreed_verdict(
                key,
                join_signature(commitment, [0; 32]),
                rng
            ));
        }
    }
}

#[test]
fn accept_torsion_components_and_refuse_unreduced_response() {
    let rng = &mut StdRng::seed_from_u64(2);
    for key_torsion in EIGHT_TORSION {
        for commitment_torsion in EIGHT_TORSION {
            let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(rng.random()));
            let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let commitment = (EdwardsPoint::mul_base(&nonce) + commitment_torsion)
                .compress()
                .0;
            let challenge = Sha512::digest([&commitment[..], &key, &build_signed_bytes()].concat());
            let response =
                (nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret).to_bytes();
            assert!(get_agreed_verdict(
                key,
                join_signature(commitment, response),
                rng
            ));

            let (order_minus_one, mut carry) = ((-Scalar::ONE).to_bytes(), 1);
            let unreduced = std::array::from_fn(|index| {
                let sum = u16::from(response[index]) + u16::from(order_minus_one[index]) + carry;
                carry = sum >> 8;
                sum as u8
            });
            assert!(!get_agreed_verdict(
                key,
                join_signature(commitment, unreduced),
                rng
            ));
        }
    }
}

#[test]
fn refuse_every_flipped_bit() {
    let rng = &mut StdRng::seed_from_u64(3);
    let key = SigningKey::generate(rng);
    let valid = [
        &key.get_public_key().0[..],
        &key.sign(NAMESPACE, &MESSAGE).0,
    ]
    .concat();
    for bit in 0..8 * valid.len() {
        let mut bytes = valid.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let (key, signature) = bytes.split_first_chunk().unwrap();
        assert!(!get_agreed_verdict(
            *key,
            signature.try_into().unwrap(),
            rng
        ));
    }
}

#[test]
fn refuse_batch_with_cancelling_signatures() {
    let key = derive_test_account_key(AccountId(0));
    let valid = key.sign(NAMESPACE, &MESSAGE).0;
    let ([commitment, response], []) = valid.as_chunks::<32>() else {
        unreachable!()
    };
    let mut batch = SignatureBatch::new();
    for offset in [Scalar::ONE, -Scalar::ONE].repeat(8) {
        let response = (Scalar::from_bytes_mod_order(*response) + offset).to_bytes();
        batch.add(
            &key.get_public_key(),
            NAMESPACE,
            &MESSAGE,
            &Signature(join_signature(*commitment, response)),
        );
    }
    assert_eq!(
        BatchBackend::ALL.map(|backend| batch.verify_with(backend, [1; 32])),
        [false; 3]
    );
    assert!(SignatureBatch::new().verify([1; 32]));
}

#[test]
fn agree_on_unreduced_and_off_curve_encodings() {
    let rng = &mut StdRng::seed_from_u64(5);
    let identity = EIGHT_TORSION[0].compress().0;
    let mut accepted_count = 0;
    for y in 0..19 {
        let (mut reduced, mut unreduced) = ([0; 32], [0xff; 32]);
        (reduced[0], unreduced[0]) = (y, 0xed + y);
        for mut encoding in [reduced, unreduced].repeat(2) {
            encoding[31] ^= u8::from(rng.random::<bool>()) << 7;
            for (key, commitment) in [(encoding, identity), (identity, encoding)] {
                let signature = join_signature(commitment, [0; 32]);
                accepted_count += usize::from(get_agreed_verdict(key, signature, rng));
            }
        }
    }
    // Only the points with a `y` of 0 or 1 have small order.
    assert_eq!(accepted_count, 2 * 8);
}

#[test]
fn find_one_altered_signature_in_large_batches_with_repeated_keys() {
    let rng = &mut StdRng::seed_from_u64(6);
    for (batch_size, key_count) in [(16, 1), (61, 7), (250, 250), (700, 40), (2_500, 2_000)] {
        let keys = Vec::from_iter((0..key_count).map(|_| SigningKey::generate(rng)));
        let items = Vec::from_iter((0..batch_size).map(|_| {
            let (key, message) = (
                &keys[rng.random_range(0..key_count)],
                rng.random::<[u8; 32]>(),
            );
            (key.get_public_key(), message, key.sign(NAMESPACE, &message))
        }));
        for altered_index in [None, Some(0), Some(rng.random_range(0..batch_size))] {
            let mut batch = SignatureBatch::new();
            for (index, (key, mut message, signature)) in items.iter().copied().enumerate() {
                message[0] ^= u8::from(altered_index == Some(index));
                batch.add(&key, NAMESPACE, &message, &signature);
            }
            let verdicts =
                BatchBackend::ALL.map(|backend| batch.verify_with(backend, rng.random()));
            assert_eq!(verdicts, [altered_index.is_none(); 3], "{batch_size}");
            assert_eq!(batch.verify(rng.random()), altered_index.is_none());
        }
    }
}

/// A key and its negation share their hint, and differ only in the sign bit.
#[test]
fn refuse_signature_of_the_negated_key_while_threads_share_hints() {
    let run_thread = |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        for index in 0..20 {
            let secret = Scalar::from(2 + index % 3_u8);
            let secrets = [secret, -secret];
            for (key_secret, signing_secret) in [(0, 0), (0, 1), (1, 1), (1, 0)]
                .map(|(key_index, signer_index)| (secrets[key_index], secrets[signer_index]))
            {
                let nonce = Scalar::from_bytes_mod_order(rng.random());
                let [key, commitment] =
                    [key_secret, nonce].map(|scalar| EdwardsPoint::mul_base(&scalar).compress().0);
                let hash = Sha512::digest([&commitment[..], &key, &build_signed_bytes()].concat());
                let response =
                    nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * signing_secret;
                let signature = join_signature(commitment, response.to_bytes());
                assert_eq!(
                    get_agreed_verdict(key, signature, rng),
                    key_secret == signing_secret
                );
            }
        }
    };
    std::thread::scope(|scope| {
        for seed in 0..2 {
            scope.spawn(move || run_thread(seed));
        }
    });
}

#[test]
fn match_standard_key_expansion_and_signature() {
    let key = SigningKey::generate(&mut StdRng::seed_from_u64(4));
    let oracle = ed25519_zebra::SigningKey::from(*key.get_seed());
    assert_eq!(
        key.get_public_key().0,
        <[u8; 32]>::from(oracle.verification_key())
    );
    assert_eq!(
        key.sign(NAMESPACE, &MESSAGE).0,
        oracle.sign(&build_signed_bytes()).to_bytes()
    );
}

#[test]
fn refuse_small_order_and_off_curve_account_keys() {
    let off_curve = (0..)
        .map(|byte| [byte; 32])
        .find(|bytes| CompressedEdwardsY(*bytes).decompress().is_none());
    for key in list_small_order_encodings().into_iter().chain(off_curve) {
        assert!(!is_valid_account_key(&PublicKey(key)));
    }
    assert!(is_valid_account_key(
        &derive_test_account_key(AccountId(0)).get_public_key()
    ));
}

#[test]
fn match_specified_request_and_bind_it_to_registry() {
    let body = RequestBody {
        format_version: limits::FORMAT_VERSION,
        signer: Signer::Account(AccountId(1)),
        expires_at_ms: 1_800_000_000_000,
        nonce: 2,
        operations: vec![Operation::Transfer {
            receipt: VersionedReceipt {
                id: ReceiptId(3),
                version: 4,
            },
            to: AccountId(5),
        }],
    };
    let (id, bytes) = sign_request(
        &RegistryId([1; 32]),
        &SigningKey::from_seed(&[2; 32]),
        &body,
    );
    let specification = include_str!("../../../docs/protocol/verification.md");
    let (key, rest) = bytes.split_at(32);
    for part in [&id.0, key, &rest[..32], &rest[32..64], &rest[64..]] {
        let text = ByteString(part.to_vec()).to_string();
        assert!(
            specification.contains(&text),
            "the specification's example lacks {text}"
        );
    }
    let request = RawRequest::parse(&bytes).unwrap();
    assert_eq!(request.compute_id(&RegistryId([1; 32])), id);
    for (registry_id, expected) in [([1; 32], true), ([2; 32], false)] {
        let id = request.compute_id(&RegistryId(registry_id));
        let (key, signature) = (request.get_public_key(), request.get_signature());
        assert_eq!(
            verify_signature(&key, REQUEST_NAMESPACE, &id.0, &signature),
            expected
        );
    }
}
