//! The wire format of a dealing.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{BlsPublicKey, decode};

use crate::{
    DealingContext, DealingError,
    chunking_proof::{ChunkingProof, REPETITION_COUNT},
    chunks::CHUNK_COUNT,
    encoding::{G1Bytes, G2Bytes, ScalarBytes},
    sharing_proof::SharingProof,
    statement::Statement,
};

pub(crate) const FORMAT_VERSION: u8 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Dealing {
    pub version: u8,
    pub statement: Statement,
    pub sharing_proof: SharingProof,
    pub chunking_proof: ChunkingProof,
}

impl Dealing {
    fn decode_bytes(bytes: &[u8]) -> Result<Self, DealingError> {
        match bytes.first() {
            Some(&actual) if actual != FORMAT_VERSION => Err(DealingError::UnsupportedVersion {
                expected: FORMAT_VERSION,
                actual,
            }),
            _ => Ok(decode(bytes)?),
        }
    }

    /// Decodes `bytes` and checks every list length against `context`. No point is decompressed.
    pub fn parse(context: &DealingContext, bytes: &[u8]) -> Result<Self, DealingError> {
        let dealing = Self::decode_bytes(bytes)?;
        let (statement, proof) = (&dealing.statement, &dealing.chunking_proof);
        let recipient_count = context.keys.len();
        for (field, expected, actual) in [
            (
                "commitment coefficients",
                context.threshold,
                statement.commitment.len(),
            ),
            (
                "ciphertext rows",
                recipient_count,
                statement.ciphertexts.len(),
            ),
            (
                "nonce points",
                recipient_count + 1,
                proof.sums.nonce_points.len(),
            ),
            ("responses", recipient_count + 1, proof.responses.len()),
        ] {
            if actual != expected {
                return Err(DealingError::WrongCount {
                    field,
                    expected,
                    actual,
                });
            }
        }
        Ok(dealing)
    }
}

/// Returns the byte length of every valid dealing for `recipient_count` and `threshold`.
pub fn get_dealing_length(recipient_count: usize, threshold: usize) -> usize {
    let g1_count = (recipient_count + 1) * (CHUNK_COUNT + 1) + 2 * REPETITION_COUNT + 4;
    size_of_val(&FORMAT_VERSION)
        + 4 * size_of::<u32>()
        + g1_count * size_of::<G1Bytes>()
        + (threshold + 1) * size_of::<G2Bytes>()
        + (recipient_count + 3) * size_of::<ScalarBytes>()
        + REPETITION_COUNT * size_of::<u64>()
}

/// Returns the public key of the secret that the dealing `bytes` claims to share, unverified.
pub fn read_constant_term(bytes: &[u8]) -> Result<BlsPublicKey, DealingError> {
    let commitment = Dealing::decode_bytes(bytes)?.statement.commitment;
    commitment
        .first()
        .copied()
        .map(BlsPublicKey)
        .ok_or(DealingError::DegenerateCommitment)
}
