//! Request proofs: the content and the result of a request, at any age.

use serde::{Deserialize, Serialize};
use vidalia_types::{
    Acknowledgment, BlockDigest, BlockRecord, BlsSignature, Checkpoint, Hash, Outcome, PublicKey,
    RawRequest, RegistryId, RequestBody, RequestId, RequestResult, StateRoot, StateSummary,
    compute_request_id, decode, encode, limits::FORMAT_VERSION, queries::Change,
};

use crate::{
    Verifier, VerifyError, iterate_changes,
    statement::{SignatureCheck, check_format_version, check_path, check_state},
};

/// A request and its result in a block. The request id does not cover the signature, so a proof has
/// none; a result exists only if the operators verified it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ExecutedRequest {
    pub key: PublicKey,
    pub body: RequestBody,
    pub result: RequestResult,
    /// The index and the path of `result` in `block.results`.
    pub index: u64,
    #[cfg_attr(feature = "schema", schemars(with = "vidalia_types::schema::Path"))]
    pub path: Vec<Hash>,
    pub block: BlockRecord,
}

/// The group signature that authenticates a block record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Anchor {
    /// A client builds it from an acknowledgment. No route returns it.
    #[cfg_attr(feature = "schema", schemars(skip))]
    BlockSignature {
        registry_id: RegistryId,
        state_root: StateRoot,
        signature: BlsSignature,
    },
    /// A later checkpoint, and the path of the record in `state.blocks`.
    BlocksTree {
        checkpoint: Checkpoint,
        state: Box<StateSummary>,
        #[cfg_attr(feature = "schema", schemars(with = "vidalia_types::schema::Path"))]
        block_path: Vec<Hash>,
    },
}

/// A self-contained proof of what a request contained and whether it applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct RequestProof {
    pub format_version: u8,
    pub request: ExecutedRequest,
    pub anchor: Anchor,
}

impl ExecutedRequest {
    /// Returns the changes that the request made, which are none unless it committed.
    pub fn list_changes(&self) -> Vec<Change> {
        let (body, result) = (&self.body, self.result);
        iterate_changes(
            (self.key, body),
            &self.block,
            result.first_receipt,
            result.first_account,
        )
        .filter(|_| result.outcome == Outcome::Committed)
        .map(|change| Change {
            request_id: result.request_id,
            ..change
        })
        .collect()
    }

    fn check_id(&self, expected: RequestId) -> Result<(), VerifyError> {
        let actual = self.result.request_id;
        (expected == actual)
            .then_some(())
            .ok_or(VerifyError::WrongRequest { expected, actual })
    }

    /// Checks that `block` has `result`, and that this is the result of `key` and `body`.
    fn check_result(&self, registry_id: &RegistryId) -> Result<(), VerifyError> {
        self.check_id(compute_request_id(
            registry_id,
            &self.key,
            &encode(&self.body),
        ))?;
        let leaf = encode(&self.result);
        check_path(
            "results",
            &self.block.results,
            self.index,
            &leaf,
            &self.path,
        )
    }

    /// Checks that the request is in the history of `state`.
    pub(crate) fn check_inclusion(
        &self,
        state: &StateSummary,
        block_path: &[Hash],
    ) -> Result<(), VerifyError> {
        self.check_result(&state.registry_id)?;
        let index = self.block.height.0.wrapping_sub(1);
        check_path(
            "blocks",
            &state.blocks,
            index,
            &encode(&self.block),
            block_path,
        )
    }
}

impl RequestProof {
    /// Returns the proof of the encoded `request` with its `acknowledgment`, or `None` if `request`
    /// does not decode.
    pub fn from_acknowledgment(request: &[u8], acknowledgment: &Acknowledgment) -> Option<Self> {
        let request = RawRequest::parse(request).ok()?;
        Some(Self {
            format_version: FORMAT_VERSION,
            request: ExecutedRequest {
                key: request.get_public_key(),
                body: decode(request.get_body()).ok()?,
                result: acknowledgment.result,
                index: acknowledgment.index,
                path: acknowledgment.path.clone(),
                block: acknowledgment.block.record,
            },
            anchor: Anchor::BlockSignature {
                registry_id: acknowledgment.block.registry_id,
                state_root: acknowledgment.block.state_root,
                signature: acknowledgment.signature,
            },
        })
    }
}

impl Verifier {
    /// Verifies that `proof` has the content and the final result of `request_id`. The outcome may
    /// be a rejection.
    pub fn verify_request_proof(
        &self,
        proof: &RequestProof,
        request_id: &RequestId,
    ) -> Result<(), VerifyError> {
        let request = &proof.request;
        check_format_version(proof.format_version)?;
        request.check_id(*request_id)?;
        match &proof.anchor {
            &Anchor::BlockSignature {
                registry_id,
                state_root,
                signature,
            } => {
                request.check_result(&registry_id)?;
                let digest = BlockDigest {
                    registry_id,
                    record: request.block,
                    state_root,
                };
                self.check_block_signature(&digest, signature)
            }
            Anchor::BlocksTree {
                checkpoint,
                state,
                block_path,
            } => {
                check_state(proof.format_version, checkpoint, state)?;
                request.check_inclusion(state, block_path)?;
                self.check_checkpoint(checkpoint)
            }
        }
    }
}
