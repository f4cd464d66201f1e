//! The one list of routes, from which the router and the OpenAPI description are both built.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::Request,
    http::{HeaderValue, Method, Uri, header},
    middleware::{Next, from_fn},
    response::{IntoResponse, Response},
    routing::{MethodFilter, get, on},
};
use serde_json::{Map, Value};
use vidalia_openapi::Document;

use crate::{
    accounts,
    context::{CallLimit, Gateway},
    deals,
    endpoint::{Input, Output},
    error::{ApiError, ApiResult, ErrorCode},
    receipts, registrar, requests,
    token::BearerToken,
    webhooks::WebhookEvent,
};

const INTRODUCTION: &str = "A local service that verifies every answer of a Vidalia registry, and holds \
    no account key. Byte strings are lowercase hex. Every integer is below 2^53. Repeat a call \
    unchanged after status 429 or 503, or a connection error.";
const OPEN_PATHS: [&str; 2] = ["/readyz", "/v1/openapi.json"];

/// Calls in progress that share their calls to operators.
const MAX_SHARED_CALLS: usize = 12_288;
/// Other calls in progress.
const MAX_OTHER_CALLS: usize = 1_024;
/// Calls with a cursor, which can be long.
const MAX_CURSOR_CALLS: usize = 256;
/// Holds the largest request in hex, and the largest deal file.
const MAX_BODY_BYTES: usize = 1 << 20;
/// Holds the cursor of an account that has pledged 150,000 receipts to others.
const MAX_CURSOR_BODY_BYTES: usize = 8 << 20;

struct RouteList {
    gateway: Gateway,
    router: Router,
    document: Document,
    /// The limits of the routes that are added next.
    call_limit: Arc<CallLimit>,
    max_body_bytes: usize,
}

impl RouteList {
    fn add_route<I: Input, O: Output, F: Future<Output = ApiResult<O>> + Send + 'static>(
        &mut self,
        (request_line, id): (&'static str, &str),
        handle_call: fn(Gateway, I) -> F,
        summary: &str,
    ) {
        O::describe_output(I::describe_input(self.document.add_route(
            request_line,
            id,
            summary,
        )));
        let (gateway, limit, max_body_bytes) = (
            self.gateway.clone(),
            self.call_limit.clone(),
            self.max_body_bytes,
        );
        let handler = move |request: Request| async move {
            let _permit = limit.try_acquire_permit()?;
            if request.uri().query().is_some_and(|query| !query.is_empty()) {
                return Err(ApiError::from_malformed(
                    "the gateway has no query parameters",
                ));
            }
            let input = I::parse_input(request, max_body_bytes).await?;
            handle_call(gateway, input).await.map(O::into_response)
        };
        let (method, path) = request_line.split_once(' ').expect("a method and a path");
        let filter =
            (method.parse::<Method>().ok()).and_then(|method| MethodFilter::try_from(method).ok());
        self.router =
            std::mem::take(&mut self.router).route(path, on(filter.expect("a method"), handler));
    }

    #[rustfmt::skip]
    fn add_all_routes(&mut self) {
        self.add_route(("POST /v1/requests/prepare", "prepareRequest"), requests::prepare_request,
            "Build a request for the caller to sign; nothing is sent");
        self.add_route(("POST /v1/requests/submit", "submitRequest"), requests::submit_request,
            "Submit a signed request, and wait for its one outcome; safe to repeat");
        self.add_route(("GET /v1/receipts/{id}", "getReceipt"), receipts::get_receipt,
            "The live record of a receipt");

        self.call_limit = Arc::new(CallLimit::new(MAX_OTHER_CALLS, "checks, proofs and other calls"));
        self.add_route(("GET /v1/requests/{id}", "getRequest"), requests::get_request,
            "The outcome of a request of any age");
        self.add_route(("GET /v1/requests/{id}/proof", "getRequestProof"), requests::get_request_proof,
            "A proof of the content and the outcome of a request");
        self.add_route(("POST /v1/checks/unencumbered", "checkUnencumbered"), receipts::check_unencumbered,
            "Check live that a holder can sell or pledge receipts");
        self.add_route(("POST /v1/checks/collateral", "checkCollateral"), receipts::check_collateral,
            "Check live that receipts are active, pledged to an account and at sites in good standing");
        self.add_route(("POST /v1/proofs", "proveReceipts"), receipts::prove_receipts,
            "Receipts with a block proof by nonce");
        self.add_route(("GET /v1/receipts/{id}/proof", "getReceiptProof"), receipts::get_checkpoint_proof,
            "A proof of a receipt under the next checkpoint");
        self.add_route(("GET /v1/receipts/{id}/title", "getTitle"), receipts::get_title,
            "The proved chain of title of a receipt");
        self.add_route(("GET /v1/accounts/{id}", "getAccount"), accounts::get_account,
            "The proved keys of an account");
        self.add_route(("GET /v1/accounts/{id}/portfolio", "getPortfolio"), accounts::get_portfolio,
            "All active receipts that an account holds or has in pledge");
        self.add_route(("GET /v1/accounts/{id}/portfolio/proof", "getPortfolioProof"), accounts::get_portfolio_proof,
            "The proof file of a portfolio");
        self.add_route(("POST /v1/deals/draft", "draftDeal"), deals::create_draft,
            "Draft operations of several accounts, which commit together");
        self.add_route(("POST /v1/deals/show", "showDeal"), deals::show_deal,
            "State from proofs what each party gives and gets, and who has signed or locked");
        self.add_route(("POST /v1/deals/prepare-legs", "prepareLegs"), deals::prepare_legs,
            "The messages that a key signs for an open deal");
        self.add_route(("POST /v1/deals/sign", "signDeal"), deals::add_signatures,
            "Add signatures to a deal file, and prepare the lock that it requires");
        self.add_route(("POST /v1/deals/submit", "submitDeal"), deals::submit_deal,
            "Commit a signed deal without a key; safe to repeat");
        self.add_route(("POST /v1/deals/prepare-submission", "prepareSubmission"), deals::prepare_submission,
            "Build the request with which any account commits a signed deal");
        self.add_route(("POST /v1/deals/prepare-withdrawal", "prepareWithdrawal"), deals::prepare_withdrawal,
            "Build the request with which a party that has not locked ends a deal");
        self.add_route(("POST /v1/registrar/draft", "draftActs"), registrar::create_draft,
            "Draft acts of the registrar, as a deal for its officers to sign");
        self.add_route(("POST /v1/registrar/show", "showOrders"), registrar::show_orders,
            "State from proofs who the registrar is, what it holds and what it has announced");
        self.add_route(("GET /v1/webhooks", "listWebhooks"), accounts::list_webhooks,
            "The progress of all webhooks");
        self.add_route(("GET /v1/webhooks/{name}", "getWebhook"), accounts::get_webhook,
            "The progress of a webhook");
        self.add_route(("DELETE /v1/webhooks/{name}", "deleteWebhook"), accounts::delete_webhook,
            "End a webhook, and forget its position");

        self.call_limit = Arc::new(CallLimit::new(MAX_CURSOR_CALLS, "calls with a cursor"));
        self.max_body_bytes = MAX_CURSOR_BODY_BYTES;
        self.add_route(("POST /v1/accounts/{id}/changes", "listChanges"), accounts::list_changes,
            "The changes of an account after a cursor");
        self.add_route(("PUT /v1/webhooks/{name}", "putWebhook"), accounts::put_webhook,
            "Deliver the changes of an account to a URL, or replace the URL and the secret");
    }
}

fn finish_description(mut document: Document) -> Value {
    document.require_bearer_token();
    (document.add_route(
        "GET /readyz",
        "getReadiness",
        "Whether the gateway has just verified a current checkpoint",
    ))
    .without_token()
    .with_text_response("The gateway is ready");
    (document.add_route(
        "GET /v1/openapi.json",
        "getOpenApiDescription",
        "This description",
    ))
    .without_token()
    .with_response::<Map<String, Value>>(200, "An OpenAPI document");
    document.add_webhook::<WebhookEvent>(
        "accountEvent",
        "Delivered at least once and in order, with a Standard Webhooks signature",
    );
    document.into_json::<ApiError>()
}

async fn authorize_call(token: BearerToken, request: Request, next: Next) -> ApiResult<Response> {
    if !OPEN_PATHS.contains(&request.uri().path()) {
        token.check_headers(request.headers())?;
    }
    let mut response = next.run(request).await;
    (response.headers_mut()).insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(response)
}

pub fn build_router(gateway: Gateway, token: BearerToken) -> Router {
    let mut routes = RouteList {
        gateway: gateway.clone(),
        router: Router::new(),
        document: Document::new("Vidalia gateway", INTRODUCTION),
        call_limit: Arc::new(CallLimit::new(
            MAX_SHARED_CALLS,
            "preparations, submissions and receipt reads",
        )),
        max_body_bytes: MAX_BODY_BYTES,
    };
    routes.add_all_routes();
    let description = Arc::new(finish_description(routes.document));
    let get_readiness = async move || match gateway.is_ready() {
        true => "ready\n".into_response(),
        false => ApiError::new(
            ErrorCode::Unavailable,
            "no operator has a current checkpoint",
        )
        .into_response(),
    };
    let refuse_path = async |uri: Uri| {
        ApiError::new(
            ErrorCode::UnknownRoute,
            format!("no route for {}", uri.path()),
        )
    };
    let refuse_method = async |method: Method| {
        ApiError::new(
            ErrorCode::MethodNotAllowed,
            format!("the route does not accept {method}"),
        )
    };
    let router = (routes.router)
        .route("/readyz", get(get_readiness))
        .route("/v1/openapi.json", get(async move || Json(description)))
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method);
    router.layer(from_fn(move |request, next| {
        authorize_call(token, request, next)
    }))
}
