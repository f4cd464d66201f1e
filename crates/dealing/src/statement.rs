//! The part of a dealing that its proofs are about.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    chunks::CHUNK_COUNT,
    encoding::{G1Bytes, G2Bytes},
};

/// The committed polynomial and its encrypted shares.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Statement {
    /// `A_k`, constant term first.
    pub commitment: Vec<G2Bytes>,
    /// `R_j`.
    pub randomizers: [G1Bytes; CHUNK_COUNT],
    /// `C_ij`, one row per recipient.
    pub ciphertexts: Vec<[G1Bytes; CHUNK_COUNT]>,
}
