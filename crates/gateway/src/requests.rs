//! Preparation, submission and lookup of requests.

use axum::{Json, extract::Path};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use vidalia_client::{ProofTarget, ReadError, UnsignedRequest};
use vidalia_types::{
    AccountId, ByteString, Operation, Outcome, PublicKey, RawRequest, Receipt, RequestId,
    Signature, Signer, Terms, limits::MAX_OPERATIONS,
};
use vidalia_verify::BlockProof;
use vidalia_workflows::bundle::{Step, build_reference, plan_bundle_from_records};

use crate::{
    block_reads::Recency,
    context::Gateway,
    endpoint::{Body, Id, Verdict, format_file},
    error::{ApiError, ApiResult, ErrorCode, check_length},
    operations::OperationInput,
    outcomes::{RequestOutcome, resolve_request},
};

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PreparationInput {
    account: AccountId,
    /// The Ed25519 key that will sign: that of the account, or of one of its delegates.
    public_key: PublicKey,
    /// They apply in order, and all or nothing.
    #[schemars(length(min = 1, max = MAX_OPERATIONS))]
    operations: Vec<OperationInput>,
    /// The loan that the pledges secure, of 1 to 128 bytes. It counts as an operation.
    reference: Option<String>,
}

/// A request for the caller to sign.
#[derive(Debug, Serialize, JsonSchema)]
pub struct PreparedRequest {
    request_id: RequestId,
    /// The request cannot execute from this Unix time on.
    expires_at_ms: u64,
    /// The value to submit: the public key and the encoded body.
    request: ByteString,
    /// The bytes to sign with plain Ed25519.
    message: ByteString,
}

impl PreparedRequest {
    pub async fn prepare_operations(
        gateway: &Gateway,
        (account, public_key): (AccountId, PublicKey),
        operations: Vec<Operation>,
    ) -> ApiResult<Self> {
        let request = (gateway.client)
            .prepare_request(public_key, Signer::Account(account), operations)
            .await?;
        Ok(Self {
            request_id: request.get_id(),
            expires_at_ms: request.get_expiry_ms(),
            request: ByteString(request.to_bytes()),
            message: ByteString(request.build_message()),
        })
    }
}

/// Returns whether `proof` lets `account` sign the first of `steps` on each receipt.
fn has_signer_roles(proof: &BlockProof, account: AccountId, steps: &[Step]) -> bool {
    proof.iterate_holdings().all(|holding| {
        let step = steps.iter().find(|step| step.receipt == holding.receipt.id);
        let rule = step.and_then(|step| step.action.get_kind().get_receipt_rule());
        rule.is_some_and(|rule| rule.role.check_signer(holding.receipt, account).is_ok())
    })
}

/// Returns the proved record of each step. A recent proof needs no new block. If it would make the
/// request fail, it may lack the account's latest change, so a live one replaces it.
async fn fetch_records(
    gateway: &Gateway,
    account: AccountId,
    steps: &[Step],
) -> Result<Vec<(Receipt, Terms)>, ReadError> {
    let ids = Vec::from_iter(steps.iter().map(|step| step.receipt));
    let proof = match gateway.reader.read_receipts(&ids, Recency::Recent).await {
        Ok(proof) if has_signer_roles(&proof, account, steps) => proof,
        Ok(_) | Err(ReadError::Refused(_)) => {
            gateway.reader.read_receipts(&ids, Recency::Live).await?
        }
        Err(error) => return Err(error),
    };
    let holdings = ids.iter().filter_map(|id| proof.find_holding(*id));
    Ok(Vec::from_iter(
        holdings.map(|holding| (*holding.receipt, holding.terms.clone())),
    ))
}

pub async fn prepare_request(
    gateway: Gateway,
    Body(input): Body<PreparationInput>,
) -> ApiResult<Json<PreparedRequest>> {
    let started_at = Instant::now();
    let reference = input
        .reference
        .as_deref()
        .map(build_reference)
        .transpose()?;
    check_length(
        "operations",
        input.operations.len(),
        MAX_OPERATIONS - usize::from(reference.is_some()),
    )?;
    let steps = input
        .operations
        .iter()
        .enumerate()
        .map(|(index, operation)| {
            (operation.build_step())
                .map_err(|cause| ApiError::from_malformed(format!("operations[{index}]: {cause}")))
        });
    let steps = ApiResult::<Vec<_>>::from_iter(steps)?;
    let mut operations = match steps.iter().map(Step::try_build_operation).collect() {
        Some(operations) => operations,
        None => {
            let records = fetch_records(&gateway, input.account, &steps);
            let read_versions = |ids| gateway.version_reader.read_versions(ids, started_at);
            plan_bundle_from_records(&gateway.client, &steps, started_at, records, read_versions)
                .await?
                .operations
        }
    };
    operations.splice(..0, reference);
    let signer = (input.account, input.public_key);
    PreparedRequest::prepare_operations(&gateway, signer, operations)
        .await
        .map(Json)
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmissionInput {
    /// The `request` of a prepared request.
    request: ByteString,
    /// The Ed25519 signature of its `message`.
    signature: Signature,
    /// Also returns a block proof of the receipts that the request names.
    prove: Option<bool>,
}

pub async fn submit_request(
    gateway: Gateway,
    Body(input): Body<SubmissionInput>,
) -> ApiResult<Verdict<RequestOutcome>> {
    let registry_id = gateway.client.get_registry_id().await?;
    let (request, body) = UnsignedRequest::from_bytes(&registry_id, &input.request.0)
        .ok_or_else(|| ApiError::from_malformed("`request` is not that of a prepared request"))?;
    let request = request.attach_signature(input.signature);
    RawRequest::parse(&request.bytes).map_err(|error| ApiError::new(ErrorCode::TooLarge, error))?;
    if !request.has_valid_signature() {
        let message = "`signature` is not that of the prepared `public_key` on the bytes of `message`, which is hex";
        return Err(ApiError::new(ErrorCode::InvalidSignature, message));
    }
    let body = resolve_request(
        &gateway,
        &request,
        &body.operations,
        input.prove == Some(true),
    )
    .await?;
    Ok(Verdict {
        is_success: body.is_committed(),
        body,
    })
}

pub async fn get_request(
    gateway: Gateway,
    (Path(id), ()): Id<RequestId>,
) -> ApiResult<Json<RequestOutcome>> {
    let lookup = gateway.client.find_request(&id, None).await?;
    Ok(Json(RequestOutcome::new(id, &lookup, None)))
}

/// A proof of the content and the outcome of a request, which may be a rejection.
#[derive(Debug, Serialize, JsonSchema)]
pub struct ProvedRequest {
    outcome: Outcome,
    /// The text of a file for `vidalia verify`.
    proof: String,
}

pub async fn get_request_proof(
    gateway: Gateway,
    (Path(id), ()): Id<RequestId>,
) -> ApiResult<Json<ProvedRequest>> {
    let proof = gateway
        .client
        .fetch_request_proof(&id, ProofTarget::Current)
        .await?;
    Ok(Json(ProvedRequest {
        outcome: proof.request.result.outcome,
        proof: format_file(&proof),
    }))
}
