//! Dealers that compute fresh proofs for false statements.
//!
//! Each `reject_` test violates one check and satisfies all others, so it fails if that check is
//! removed. Changing bytes of a finished dealing cannot show this: it changes the challenges.

use vidalia_crypto::{
    Scalar,
    curve::{G2, G2Affine},
};
use vidalia_types::encode;

use super::*;
use crate::{
    chunking_proof::{ChunkingProver, MaskSampling, get_chunk_bound},
    chunks::{CHUNK_BASE, join_digits, split_scalar},
    dealer::Witness,
    format::Dealing,
    sharing_proof::SharingProof,
    statement::Statement,
    transcript::Transcript,
};

/// A dealer of the polynomial with `coefficients`, whose witness and statement a test can change.
struct Forger {
    fixture: Fixture,
    witness: Witness,
    statement: Statement,
    sampling: MaskSampling,
}

impl Forger {
    fn new(recipient_count: usize, coefficients: &[u64]) -> Self {
        let mut fixture = Fixture::new(recipient_count, 0);
        let coefficients = coefficients.iter().copied().map(Scalar::from_u64).collect();
        let witness = Witness::from_coefficients(&fixture.context, coefficients, &mut fixture.rng);
        let statement = witness.create_statement(&fixture.context);
        Self {
            fixture,
            witness,
            statement,
            sampling: MaskSampling::new(recipient_count),
        }
    }

    fn create_honest() -> Self {
        Self::new(4, &[11, 12, 13])
    }

    fn update_statement(&mut self) {
        self.statement = self.witness.create_statement(&self.fixture.context);
    }

    fn get_transcript(&self) -> Transcript {
        self.fixture.context.bind_statement(DEALER, &self.statement)
    }

    fn prove_statement(&mut self) -> Dealing {
        let Fixture { context, rng, .. } = &mut self.fixture;
        self.witness
            .prove_statement(context, DEALER, self.statement.clone(), &self.sampling, rng)
    }

    fn prove_and_verify(&mut self) -> Result<(), DealingError> {
        let dealing = self.prove_statement();
        self.fixture.verify_dealing(&encode(&dealing))
    }
}

/// Adds multiples of `addend` to two of `points` that cancel in the sum of `B^j * points[j]`.
fn add_cancelling_points(points: &mut [G1Bytes], addend: G1) {
    add_to_point(&mut points[0], addend.multiply_small(CHUNK_BASE as u64));
    add_to_point(&mut points[1], -addend);
}

#[test]
fn accept_unchanged_statement() {
    Forger::create_honest().prove_and_verify().unwrap();
}

#[test]
fn reject_commitment_of_wrong_length() {
    for coefficients in [&[][..], &[11, 12], &[11, 12, 13, 14], &[11, 12, 13, 0]] {
        assert_error!(
            Forger::new(4, coefficients).prove_and_verify(),
            WrongCount { expected: 3, .. }
        );
    }
}

#[test]
fn reject_identity_as_first_or_last_coefficient() {
    for coefficients in [[0, 12, 13], [11, 12, 0]] {
        assert_error!(
            Forger::new(4, &coefficients).prove_and_verify(),
            DegenerateCommitment
        );
    }
}

#[test]
fn reject_coefficient_outside_subgroup() {
    let mut forger = Forger::create_honest();
    forger.statement.commitment[1] =
        find_encoding(|bytes| G2Affine::decompress_unchecked(bytes).is_some());
    assert_error!(forger.prove_and_verify(), InvalidG2Point);
}

#[test]
fn reject_rogue_coefficient() {
    let mut forger = Forger::create_honest();
    let other_term = read_constant_term(&forger.fixture.create_dealing(None)).unwrap();
    let other_term = G2Affine::decompress(&other_term.0).unwrap().to_projective();
    forger.statement.commitment[0] =
        (G2::get_generator().multiply_small(11) - other_term).compress();
    assert_error!(forger.prove_and_verify(), InvalidCommitmentProof);
}

#[test]
fn reject_shares_off_polynomial_even_if_errors_cancel() {
    for errors in [[0, 0, 0, 1], [1, -1, 0, 0]] {
        let mut forger = Forger::create_honest();
        for (index, error) in errors.into_iter().enumerate() {
            forger.witness.chunks[index][0] += error;
            forger.witness.shares[index] = Scalar::from_u64(forger.witness.chunks[index][0] as u64);
        }
        forger.update_statement();
        assert_error!(forger.prove_and_verify(), InvalidCommitmentProof);
    }
}

#[test]
fn reject_ciphertext_of_other_share() {
    let mut forger = Forger::create_honest();
    forger.witness.chunks[2][15] += 1;
    forger.update_statement();
    assert_error!(forger.prove_and_verify(), InvalidEncryptionProof);
}

/// A dealer that knows a recipient's key can open its ciphertext to any share with other randomness.
#[test]
fn reject_sharing_proof_with_other_randomness() {
    let mut forger = Forger::new(1, &[11]);
    forger.witness.chunks[0] =
        split_scalar(&(&forger.witness.shares[0] + &*forger.fixture.keys[0].0));
    forger.update_statement();
    let (mut dealing, transcript) = (forger.prove_statement(), forger.get_transcript());
    let Forger {
        fixture: Fixture { context, rng, .. },
        witness,
        ..
    } = &mut forger;
    let randomness = join_digits(&witness.randomness) + Scalar::from_u64(1);
    dealing.sharing_proof = SharingProof::create(
        &transcript,
        &context.keys,
        &witness.shares,
        &randomness,
        rng,
    );
    assert_error!(
        forger.fixture.verify_dealing(&encode(&dealing)),
        InvalidEncryptionProof
    );
}

#[test]
fn reject_undecryptable_ciphertexts_that_join_to_share() {
    let mut forger = Forger::create_honest();
    add_cancelling_points(
        &mut forger.statement.ciphertexts[3],
        G1::get_generator().multiply_small(u64::MAX),
    );
    assert_error!(forger.prove_and_verify(), InvalidEncryptionProof);
}

#[test]
fn reject_wrong_randomizers_that_join_to_randomness() {
    let mut forger = Forger::create_honest();
    add_cancelling_points(&mut forger.statement.randomizers, G1::get_generator());
    assert_error!(forger.prove_and_verify(), InvalidEncryptionProof);
}

/// With mask key `g1`, a dealer can open a mask ciphertext to any value with other randomness.
#[test]
fn reject_masked_sum_opened_with_other_randomness() {
    for shift in [0, 1] {
        let mut forger = Forger::create_honest();
        let (mut dealing, transcript) = (forger.prove_statement(), forger.get_transcript());
        let Forger {
            fixture: Fixture { context, rng, .. },
            witness,
            sampling,
            ..
        } = &mut forger;
        let mut prover = ChunkingProver::mask_chunks(
            &transcript,
            G1::get_generator(),
            &witness.chunks,
            sampling,
            rng,
        );
        prover.masked_sums[127] += shift;
        prover.mask_randomness[127] -= Scalar::from_u64(shift);
        dealing.chunking_proof = prover.finish_proof(&context.keys, &witness.randomness, rng);
        assert_eq!(
            forger.fixture.verify_dealing(&encode(&dealing)).is_ok(),
            shift == 0
        );
    }
}

#[test]
fn reject_chunk_at_bound() {
    let mut forger = Forger::create_honest();
    let bound = get_chunk_bound(4);
    forger.witness.chunks[0][0] -= bound + CHUNK_BASE;
    forger.witness.chunks[0][1] += bound / CHUNK_BASE + 1;
    forger.sampling.accepted_sums = i64::MIN..i64::MAX;
    forger.update_statement();
    assert_error!(forger.prove_and_verify(), MaskedSumOutOfRange { .. });
}

#[test]
fn ignore_small_order_components() {
    let mut forger = Forger::create_honest();
    let point = create_small_order_point();
    add_to_point(&mut forger.statement.randomizers[3], point);
    add_to_point(&mut forger.statement.ciphertexts[1][5], point);
    let dealing = encode(&forger.prove_statement());
    forger.fixture.verify_dealing(&dealing).unwrap();
    let (_, shares) = forger.fixture.finish_ceremony(&accept_dealings(&[dealing]));
    assert!(
        shares
            .iter()
            .map(BlsSecretKey::get_scalar)
            .eq(&forger.witness.shares)
    );
}
