//! Deals. Each call takes the text of a deal file, which is the one of `vidalia deal`.

use std::time::Duration;

use axum::Json;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use vidalia_client::{ProofTarget, RequestLookup, build_request_message};
use vidalia_crypto::SigningKey;
use vidalia_types::{
    AccountId, ByteString, DealId, Extension, Height, LEDGER_ACCOUNT, PublicKey, Signature, Signer,
    limits::MAX_OPERATIONS,
};
use vidalia_workflows::deals::{
    CreatedIds, DealFile, DealOptions, DealReview, DealStatus, PartyStep, determine_ending,
    draft_deal, plan_signing, review_deal,
};

use crate::{
    context::Gateway,
    endpoint::{Body, Verdict, format_file, parse_json},
    error::{ApiError, ApiResult, ErrorCode, check_length},
    operations::OperationInput,
    outcomes::RequestOutcome,
    requests::PreparedRequest,
};

async fn parse_deal_file(gateway: &Gateway, text: &str) -> ApiResult<DealFile> {
    let build_error = |cause| ApiError::from_malformed(format!("deal_file: {cause}"));
    let file: DealFile =
        parse_json(text.trim_start_matches('\u{feff}').as_bytes()).map_err(build_error)?;
    file.check_content(&gateway.client.get_registry_id().await?)
        .map_err(build_error)?;
    Ok(file)
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DealStepInput {
    /// The account that signs the operation.
    account: AccountId,
    operation: OperationInput,
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DraftInput {
    /// In order of execution.
    #[schemars(length(min = 1, max = MAX_OPERATIONS - 1))]
    steps: Vec<DealStepInput>,
    /// Accounts that must also sign, such as the bank that confirms the payment.
    confirmers: Option<Vec<AccountId>>,
    /// Parties whose signatures are irrevocable until the deadline.
    locking_accounts: Option<Vec<AccountId>>,
    /// The time until the deadline: 1 hour by default, and at most 7 days.
    valid_for_ms: Option<u64>,
    /// The loan that the pledges secure.
    reference: Option<String>,
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct DraftedDeal {
    /// The text of the deal file.
    deal_file: String,
    review: DealReview,
}

pub async fn create_draft(
    gateway: Gateway,
    Body(input): Body<DraftInput>,
) -> ApiResult<Json<DraftedDeal>> {
    check_length("steps", input.steps.len(), MAX_OPERATIONS - 1)?;
    let steps = input.steps.iter().enumerate().map(|(index, step)| {
        match step.operation.build_party_action() {
            Ok(action) => Ok(PartyStep {
                account: step.account,
                action,
            }),
            Err(cause) => Err(ApiError::from_malformed(format!(
                "steps[{index}].operation: {cause}"
            ))),
        }
    });
    let options = DealOptions {
        confirmers: input.confirmers.unwrap_or_default(),
        locking_accounts: input.locking_accounts.unwrap_or_default(),
        lifetime: (input.valid_for_ms)
            .map_or(DealOptions::default().lifetime, Duration::from_millis),
        reference: input.reference,
    };
    let file = draft_deal(
        &gateway.client,
        &ApiResult::<Vec<_>>::from_iter(steps)?,
        &options,
    )
    .await?;
    review_draft(&gateway, &file).await
}

/// Refuses a draft that the state would reject.
pub async fn review_draft(gateway: &Gateway, file: &DealFile) -> ApiResult<Json<DraftedDeal>> {
    let review = review_deal(&gateway.client, file, ProofTarget::Latest).await?;
    if let Some(obstacle) = &review.obstacle {
        return Err(ApiError::new(
            ErrorCode::Refused,
            format!("the deal cannot commit: {obstacle}"),
        ));
    }
    Ok(Json(DraftedDeal {
        deal_file: format_file(file),
        review,
    }))
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DealInput {
    /// The text of a deal file.
    deal_file: String,
}

pub async fn show_deal(
    gateway: Gateway,
    Body(input): Body<DealInput>,
) -> ApiResult<Json<DealReview>> {
    let file = parse_deal_file(&gateway, &input.deal_file).await?;
    Ok(Json(
        review_deal(&gateway.client, &file, ProofTarget::Current).await?,
    ))
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PartyInput {
    /// The text of a deal file.
    deal_file: String,
    account: AccountId,
    /// The Ed25519 key that will sign: that of the account, or of one of its delegates.
    public_key: PublicKey,
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct PreparedLegs {
    /// What the signatures would agree to.
    review: DealReview,
    /// The bytes to sign with plain Ed25519, for each leg that the key may sign.
    messages: Vec<ByteString>,
}

pub async fn prepare_legs(
    gateway: Gateway,
    Body(input): Body<PartyInput>,
) -> ApiResult<Json<PreparedLegs>> {
    let file = parse_deal_file(&gateway, &input.deal_file).await?;
    let plan = plan_signing(&gateway.client, &file, input.account, input.public_key).await?;
    let messages = Vec::from_iter(
        plan.legs
            .iter()
            .map(|(_, id)| ByteString(build_request_message(id))),
    );
    Ok(Json(PreparedLegs {
        review: plan.review,
        messages,
    }))
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SigningInput {
    /// The text of a deal file.
    deal_file: String,
    account: AccountId,
    public_key: PublicKey,
    /// One for each of the prepared `messages`, in order.
    signatures: Vec<Signature>,
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct SignedLegs {
    /// The text of the deal file with the new signatures.
    deal_file: String,
    /// Whether the account's legs now have all their approvals.
    is_approved: bool,
    /// The request to sign and submit, if the account locks and has not done so.
    #[serde(skip_serializing_if = "Option::is_none")]
    lock: Option<PreparedRequest>,
}

pub async fn add_signatures(
    gateway: Gateway,
    Body(input): Body<SigningInput>,
) -> ApiResult<Json<SignedLegs>> {
    let mut file = parse_deal_file(&gateway, &input.deal_file).await?;
    let plan = plan_signing(&gateway.client, &file, input.account, input.public_key).await?;
    let (expected, actual) = (plan.legs.len(), input.signatures.len());
    if expected != actual {
        return Err(ApiError::from_malformed(format!(
            "expected {expected} signatures, got {actual}"
        )));
    }
    plan.add_signatures(&mut file, &input.signatures);
    file.check_content(&file.registry_id).map_err(|_| {
        let message =
            "`signatures` are not those of `public_key` on the prepared `messages`, in order";
        ApiError::new(ErrorCode::InvalidSignature, message)
    })?;
    let (signing, signer) = (plan.finish_signing(file), (input.account, input.public_key));
    let lock = match signing.lock {
        Some(lock) => {
            Some(PreparedRequest::prepare_operations(&gateway, signer, vec![lock]).await?)
        }
        None => None,
    };
    Ok(Json(SignedLegs {
        deal_file: format_file(&signing.file),
        is_approved: signing.is_approved,
        lock,
    }))
}

async fn prepare_ending(
    gateway: Gateway,
    input: PartyInput,
    build_extension: fn(DealFile) -> Extension,
) -> ApiResult<Json<PreparedRequest>> {
    let operation =
        build_extension(parse_deal_file(&gateway, &input.deal_file).await?).to_operation();
    let signer = (input.account, input.public_key);
    PreparedRequest::prepare_operations(&gateway, signer, vec![operation])
        .await
        .map(Json)
}

pub async fn prepare_submission(
    gateway: Gateway,
    Body(input): Body<PartyInput>,
) -> ApiResult<Json<PreparedRequest>> {
    prepare_ending(gateway, input, |file| {
        Extension::SubmitDeal(file.to_signed_deal())
    })
    .await
}

pub async fn prepare_withdrawal(
    gateway: Gateway,
    Body(input): Body<PartyInput>,
) -> ApiResult<Json<PreparedRequest>> {
    prepare_ending(gateway, input, |file| Extension::WithdrawDeal(file.deal)).await
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct DealOutcome {
    deal_id: DealId,
    status: DealStatus,
    /// The block in which the deal committed, unless the operators have pruned it.
    #[serde(skip_serializing_if = "Option::is_none")]
    height: Option<Height>,
    /// What the deal has created, unless they have pruned that.
    #[serde(skip_serializing_if = "Option::is_none")]
    created: Option<CreatedIds>,
    /// The request of this call, unless an earlier one has committed the deal.
    #[serde(skip_serializing_if = "Option::is_none")]
    request: Option<RequestOutcome>,
}

/// Each call signs another request with a new key that has no account. A deal commits at most once.
pub async fn submit_deal(
    gateway: Gateway,
    Body(input): Body<DealInput>,
) -> ApiResult<Verdict<DealOutcome>> {
    let (client, file) = (
        &gateway.client,
        parse_deal_file(&gateway, &input.deal_file).await?,
    );
    let operations = vec![Extension::SubmitDeal(file.to_signed_deal()).to_operation()];
    let key = SigningKey::generate(&mut rand::rng());
    let request = client
        .sign_operations(&key, Signer::Account(LEDGER_ACCOUNT), operations.clone())
        .await?;
    let acknowledgment = client.submit_request(&request).await?;
    gateway.reader.record_block(acknowledgment.block.record);
    let ending = determine_ending(client, &file, &acknowledgment, DealStatus::Committed).await;
    if ending.status == DealStatus::Unknown {
        let message = "this request changed nothing, and the operators have not shown whether an earlier one committed the deal";
        return Err(ApiError::new(ErrorCode::OutcomeUnknown, message));
    }
    let is_success = ending.status == DealStatus::Committed;
    let outcome = RequestOutcome::new(
        request.id,
        &RequestLookup::Acknowledged(acknowledgment.into()),
        Some(&operations),
    );
    Ok(Verdict {
        is_success,
        body: DealOutcome {
            deal_id: file.deal.compute_id(),
            status: ending.status,
            height: ending.commit_height,
            created: ending.created,
            request: Some(outcome).filter(|outcome| outcome.is_committed() || !is_success),
        },
    })
}
