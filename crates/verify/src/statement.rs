//! The checks that tie a proof or an acknowledgment to one signed message.

use vidalia_types::{
    ACKNOWLEDGMENT_DST, Acknowledgment, BlockDigest, BlsSignature, CHECKPOINT_DST, Checkpoint,
    Hash, ReceiptProof, RequestId, StateRoot, StateSummary, TreeHead, build_checkpoint_message,
    encode, hash_leaf, limits::FORMAT_VERSION,
};

use crate::{Expectation, VerifyError, verify_inclusion};

/// A message and its unverified group signature.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SignedMessage {
    pub(crate) signature: BlsSignature,
    pub(crate) dst: &'static [u8],
    pub(crate) message: Vec<u8>,
}

/// Verifies group signatures, with or without a cache. The provided methods hold all other rules.
pub(crate) trait SignatureCheck {
    fn check_signature(&self, signed: SignedMessage) -> Result<(), VerifyError>;

    fn check_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), VerifyError> {
        self.check_signature(SignedMessage {
            signature: checkpoint.signature,
            dst: CHECKPOINT_DST,
            message: build_checkpoint_message(checkpoint.period, &checkpoint.root),
        })
    }

    fn check_receipt_proof(
        &self,
        proof: &ReceiptProof,
        expectation: &Expectation,
    ) -> Result<(), VerifyError> {
        let ReceiptProof {
            format_version,
            checkpoint,
            state,
            receipt,
            receipt_path,
            terms,
            terms_path,
        } = proof;
        check_state(*format_version, checkpoint, state)?;
        check_path(
            "receipts",
            &state.receipts,
            receipt.id.0,
            &encode(receipt),
            receipt_path,
        )?;
        let (expected, actual) = (receipt.terms_index, terms.index);
        if expected != actual {
            return Err(VerifyError::TermsIndex { expected, actual });
        }
        check_path(
            "terms",
            &state.terms,
            terms.index.into(),
            &encode(terms),
            terms_path,
        )?;
        self.check_checkpoint(checkpoint)?;
        // Last, so that an error about the holder or the period reports authentic values.
        expectation.check_receipt(receipt, checkpoint.period)
    }

    fn check_acknowledgment(
        &self,
        acknowledgment: &Acknowledgment,
        request_id: &RequestId,
    ) -> Result<(), VerifyError> {
        let Acknowledgment {
            format_version,
            result,
            index,
            path,
            block,
            signature,
        } = acknowledgment;
        check_format_version(*format_version)?;
        let (expected, actual) = (*request_id, result.request_id);
        if expected != actual {
            return Err(VerifyError::WrongRequest { expected, actual });
        }
        check_path(
            "results",
            &block.record.results,
            *index,
            &encode(result),
            path,
        )?;
        self.check_block_signature(block, *signature)
    }

    fn check_block_signature(
        &self,
        block: &BlockDigest,
        signature: BlsSignature,
    ) -> Result<(), VerifyError> {
        self.check_signature(SignedMessage {
            signature,
            dst: ACKNOWLEDGMENT_DST,
            message: block.build_message(),
        })
    }
}

/// Checks the format versions of a proof, and that `checkpoint` has the root of `state`.
pub(crate) fn check_state(
    format_version: u8,
    checkpoint: &Checkpoint,
    state: &StateSummary,
) -> Result<(), VerifyError> {
    check_state_root(format_version, checkpoint.root, state)
}

/// Checks the format versions of a proof, and that `state` has the root `expected`.
pub(crate) fn check_state_root(
    format_version: u8,
    expected: StateRoot,
    state: &StateSummary,
) -> Result<(), VerifyError> {
    check_format_version(format_version)?;
    check_format_version(state.format_version)?;
    let actual = state.compute_root();
    (expected == actual)
        .then_some(())
        .ok_or(VerifyError::StateRoot { expected, actual })
}

pub(crate) fn check_format_version(actual: u8) -> Result<(), VerifyError> {
    (actual == FORMAT_VERSION)
        .then_some(())
        .ok_or(VerifyError::FormatVersion { actual })
}

pub(crate) fn check_path(
    tree: &'static str,
    head: &TreeHead,
    index: u64,
    leaf: &[u8],
    path: &[Hash],
) -> Result<(), VerifyError> {
    let is_valid = verify_inclusion(hash_leaf(leaf), index, head, path);
    is_valid
        .then_some(())
        .ok_or(VerifyError::InvalidPath { tree, index })
}
