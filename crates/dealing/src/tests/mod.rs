//! Tests of the whole scheme. They are unit tests because faulty dealers need the private types.

mod ceremony;
mod encoding;
mod forged_proofs;
mod keys;
mod masks;

use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use vidalia_crypto::{
    BlsSecretKey,
    curve::{G1, G1Affine},
};
use vidalia_types::{EncryptionKey, Epoch, OperatorId, PublicSharing, RegistryId, get_quorum};

use crate::{encoding::G1Bytes, *};

const REGISTRY_ID: RegistryId = RegistryId([7; 32]);
const DEALER: OperatorId = OperatorId(0);

/// Asserts that `$result` is a `DealingError` that matches `$pattern`.
macro_rules! assert_error {
    ($result:expr, $pattern:pat) => {{
        #[allow(unused_imports)]
        use crate::DealingError::*;
        let error = $result.err();
        assert!(matches!(error, Some($pattern)), "got {error:?}");
    }};
}
use assert_error;

/// The recipients of one attempt, with their secrets.
struct Fixture {
    context: DealingContext,
    keys: Vec<DecryptionKey>,
    recipients: Vec<(OperatorId, EncryptionKey)>,
    rng: ChaCha20Rng,
}

impl Fixture {
    fn new(recipient_count: usize, seed: u64) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let keys: Vec<_> = (0..recipient_count)
            .map(|_| DecryptionKey::generate(&mut rng))
            .collect();
        let recipients: Vec<_> = (keys.iter().zip((0..).map(OperatorId)))
            .map(|(key, operator)| (operator, key.get_encryption_key(operator)))
            .collect();
        let context = create_context(get_quorum(recipient_count), &recipients).unwrap();
        Self {
            context,
            keys,
            recipients,
            rng,
        }
    }

    fn create_dealing(&mut self, secret: Option<&BlsSecretKey>) -> Vec<u8> {
        create_dealing(&self.context, DEALER, secret, &mut self.rng)
    }

    fn verify_dealing(&self, bytes: &[u8]) -> Result<(), DealingError> {
        verify_dealing(&self.context, DEALER, bytes, None)
    }

    /// Returns the sharing that `dealings` define, and the share of every recipient.
    fn finish_ceremony(&self, dealings: &[AcceptedDealing]) -> (PublicSharing, Vec<BlsSecretKey>) {
        let sharing = combine_dealings(&self.context, dealings).unwrap();
        let shares = (self.keys.iter().enumerate())
            .map(|(index, key)| {
                decrypt_share(&self.context, dealings, &sharing, index, key).unwrap()
            })
            .collect();
        (sharing, shares)
    }
}

fn create_context(
    threshold: usize,
    recipients: &[(OperatorId, EncryptionKey)],
) -> Result<DealingContext, DealingError> {
    DealingContext::new(REGISTRY_ID, Epoch(1), 0, threshold, recipients)
}

/// Gives `dealings` the dealer indices 0, 1, ...
fn accept_dealings(dealings: &[Vec<u8>]) -> Vec<AcceptedDealing<'_>> {
    let dealings = dealings.iter().enumerate();
    dealings
        .map(|(dealer_index, bytes)| AcceptedDealing {
            dealer_index,
            bytes,
        })
        .collect()
}

/// Returns the compressed encoding with the smallest x coordinate that `is_accepted` accepts.
fn find_encoding<const LENGTH: usize>(is_accepted: impl Fn(&[u8; LENGTH]) -> bool) -> [u8; LENGTH] {
    let encode_x = |x| {
        let mut bytes = [0; LENGTH];
        (bytes[0], bytes[LENGTH - 1]) = (0x80, x);
        bytes
    };
    (1..=u8::MAX).map(encode_x).find(is_accepted).unwrap()
}

/// Returns a curve point, other than the identity, whose subgroup component is the identity.
fn create_small_order_point() -> G1 {
    let bytes = find_encoding(|bytes| G1Affine::decompress_unchecked(bytes).is_some());
    let point = G1Affine::decompress_unchecked(&bytes)
        .unwrap()
        .to_projective();
    // Computes (order - 1) * point + point with additions, which are exact outside the subgroup.
    let factor = (-vidalia_crypto::Scalar::from_u64(1)).to_bytes();
    let bits = (0..256)
        .rev()
        .map(|index| (factor[index / 8] >> (index % 8)) & 1 == 1);
    let product = bits.fold(G1::default(), |sum, bit| {
        if bit { sum + sum + point } else { sum + sum }
    });
    let result = product + point;
    assert_eq!(G1Affine::decompress(&result.compress()), None);
    result
}

fn add_to_point(bytes: &mut G1Bytes, addend: G1) {
    *bytes = (G1Affine::decompress_unchecked(bytes)
        .unwrap()
        .to_projective()
        + addend)
        .compress();
}
