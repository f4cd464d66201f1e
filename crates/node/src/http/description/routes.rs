//! Each route of an operator, with the types of its parameters, body and response.

use schemars::JsonSchema;
use serde_json::{Map, Value};
use vidalia_governance::{Proposal, ProposalCheck};
use vidalia_openapi::{Document, Route};
use vidalia_types::{
    Account, AccountId, AccountProof, Checkpoint, Height, Period, Receipt, ReceiptId, ReceiptProof,
    RequestId, Site, SiteId, SiteProof,
    api::{
        BatchRequest, BatchResponse, BlockProofQuery, BlockResponse, ErrorResponse,
        GovernanceQuery, InfoResponse, ProofQuery, ProofsResponse, ReceiptsRequest,
        ReceiptsResponse, RequestStatus, StatusResponse, SubmitRequest, WaitQuery,
    },
    queries::{
        ChangeFilter, CursorPeriodQuery, DatedPage, DealInterval, DealValidity, DigestQuery,
        HeightRange, IdCursor, IdPage, NumberMatches, NumberQuery, PageQuery, ReceiptPage,
        SerialRange, SiteQuota, SuspendedSites, TitleQuery,
    },
    signed_answer::AgesResponse,
    signed_history::{CommitteeProof, CommitteeQuery, SignedHistory},
};
use vidalia_verify::{
    BatchProof, BlockProof, PortfolioListing, ProvedBatchRequest, ProvedBatchResponse,
    RequestProof, TitleProof,
};

const INTRODUCTION: &str = "Checkpoints, proofs and acknowledgments verify under the group key. \
    Every other answer rests on one operator's word, which it signs in a last member \
    `answer_signature` if the call has the query parameter `answer_nonce`, of 16 bytes. Byte \
    strings are lowercase hex.";

type AnyObject = Map<String, Value>;

/// The parameters and responses that several routes have.
trait RouteForms {
    fn with_proof<Id: JsonSchema, Proof: JsonSchema>(self, description: &str) -> Self;
    fn with_request_status(self) -> Self;
    fn with_receipt_page(self) -> Self;
    fn with_change_page(self) -> Self;
}

impl RouteForms for Route<'_> {
    fn with_proof<Id: JsonSchema, Proof: JsonSchema>(self, description: &str) -> Self {
        (self.with_path::<Id>().with_query::<ProofQuery>()).with_response::<Proof>(200, description)
    }

    fn with_request_status(self) -> Self {
        let description = "The request has an outcome, which may be a rejection";
        self.with_query::<WaitQuery>()
            .with_response::<RequestStatus>(200, description)
            .with_response::<RequestStatus>(202, "There is no acknowledgment yet")
    }

    fn with_receipt_page(self) -> Self {
        let description = "Receipts in order of id; next_cursor is null after the last";
        self.with_query::<PageQuery>()
            .with_query::<DigestQuery>()
            .with_query::<ProofQuery>()
            .with_response::<ReceiptPage>(200, description)
    }

    fn with_change_page(self) -> Self {
        let description =
            "Changes in order of execution. A page may be empty although has_more is true.";
        self.with_query::<PageQuery>()
            .with_query::<CursorPeriodQuery>()
            .with_query::<HeightRange>()
            .with_query::<DigestQuery>()
            .with_response::<DatedPage>(200, description)
    }
}

pub fn build_description() -> Value {
    let mut document = Document::new("Vidalia operator API", INTRODUCTION);
    document.share_parameters::<WaitQuery>();
    add_write_routes(&mut document);
    add_checkpoint_routes(&mut document);
    add_state_proof_routes(&mut document);
    add_registrar_routes(&mut document);
    add_block_proof_routes(&mut document);
    add_record_routes(&mut document);
    add_listing_routes(&mut document);
    add_site_lookup_routes(&mut document);
    add_history_routes(&mut document);
    add_registry_routes(&mut document);
    document.into_json::<ErrorResponse>()
}

fn add_write_routes(document: &mut Document) {
    document
        .add_route(
            "POST /v1/requests",
            "submitRequest",
            "Submit one signed request and wait for its acknowledgment",
        )
        .with_body::<SubmitRequest>()
        .with_request_status();
    document.add_route("POST /v1/requests/batch", "submitBatch", "Submit up to 1,024 signed requests and wait for their acknowledgments").with_description("The response head follows admission and the body the acknowledgments, so a proxy must not buffer it.").with_query::<WaitQuery>().with_body::<BatchRequest>().with_response::<BatchResponse>(200, "One entry for each request, in order").with_binary_format();
    document
        .add_route(
            "GET /v1/requests/{id}",
            "getRequest",
            "The acknowledgment of an executed request of any age",
        )
        .with_path::<RequestId>()
        .with_request_status();
}

fn add_checkpoint_routes(document: &mut Document) {
    document
        .add_route(
            "GET /v1/checkpoints/latest",
            "getLatestCheckpoint",
            "The newest checkpoint",
        )
        .with_response::<Checkpoint>(200, "A checkpoint");
    document
        .add_route(
            "GET /v1/checkpoints/{period}",
            "getCheckpoint",
            "The checkpoint of a period",
        )
        .with_path::<Period>()
        .with_query::<WaitQuery>()
        .with_response::<Checkpoint>(200, "A checkpoint");
    document.add_route("GET /v1/checkpoints/stream", "streamCheckpoints", "The newest checkpoint and each later one in the order of signing, as server-sent events").with_event_stream("Events whose id is the period and whose data is the checkpoint").without_errors();
}

fn add_registrar_routes(document: &mut Document) {
    document
        .add_route(
            "GET /v1/registrar",
            "getRegistrarProof",
            "A proof of the registrar's appointment, or that there is none",
        )
        .with_query::<ProofQuery>()
        .with_response::<vidalia_types::SystemProof>(200, "A proof");
    document
        .add_route(
            "GET /v1/accounts/{id}/rekey",
            "getRekeyProof",
            "A proof of the registrar's pending change of an account's keys, or of none",
        )
        .with_proof::<AccountId, vidalia_types::SystemProof>("A proof");
    document
        .add_route(
            "GET /v1/receipts/{id}/hold",
            "getHoldProof",
            "A proof of the registrar's hold on a receipt, or that there is none",
        )
        .with_proof::<ReceiptId, vidalia_types::SystemProof>("A proof");
}

fn add_state_proof_routes(document: &mut Document) {
    document
        .add_route(
            "GET /v1/receipts/{id}/proof",
            "getReceiptProof",
            "A proof of a receipt and its terms",
        )
        .with_proof::<ReceiptId, ReceiptProof>("A proof file");
    document
        .add_route(
            "POST /v1/proofs",
            "getReceiptProofs",
            "Proofs of up to 256 receipts against one checkpoint",
        )
        .with_query::<ProofQuery>()
        .with_body::<ReceiptsRequest>()
        .with_response::<ProofsResponse>(200, "One proof for each receipt, in order")
        .with_binary_format();
    document
        .add_route(
            "POST /v1/proofs/batch",
            "getBatchProof",
            "One proof of up to 256 receipts, their terms and their sites",
        )
        .with_query::<ProofQuery>()
        .with_body::<ReceiptsRequest>()
        .with_response::<BatchProof>(200, "A proof file")
        .with_binary_format();
    document
        .add_route(
            "GET /v1/accounts/{id}/proof",
            "getAccountProof",
            "A proof of an account's keys",
        )
        .with_proof::<AccountId, AccountProof>("A proof");
    document
        .add_route(
            "GET /v1/accounts/{id}/authority",
            "getAuthorityProof",
            "A proof of an account's delegates and consent, or that it has none",
        )
        .with_proof::<AccountId, vidalia_types::SystemProof>("A proof");
    document
        .add_route(
            "GET /v1/deals/{id}/proof",
            "getDealProof",
            "A proof of a deal's locks or withdrawal, or that it has none",
        )
        .with_proof::<vidalia_types::DealId, vidalia_types::SystemProof>("A proof");
    document
        .add_route(
            "GET /v1/sites/{id}/proof",
            "getSiteProof",
            "A proof of a site and its outstanding totals",
        )
        .with_proof::<SiteId, SiteProof>("A proof");
    document
        .add_route(
            "POST /v1/sites/{id}/proofs",
            "getIssuedReceiptProofs",
            "Proofs of the receipts that a site issued with up to 256 consecutive serials",
        )
        .with_path::<SiteId>()
        .with_query::<ProofQuery>()
        .with_body::<SerialRange>()
        .with_response::<ProofsResponse>(200, "One proof for each receipt, in order")
        .with_binary_format();
    document.add_route("GET /v1/accounts/{id}/portfolio", "listPortfolio", "The proved counts of an account at the end of the previous period, and the unproved ids of those receipts").with_path::<AccountId>().with_description("With a cursor it returns a page of ids, and otherwise all of at most 500,000.").with_query::<IdCursor>().with_query::<ProofQuery>().with_response::<PortfolioListing>(200, "With batch proofs of the ids, a portfolio proof");
}

fn add_block_proof_routes(document: &mut Document) {
    document
        .add_route(
            "GET /v1/receipts/{id}/block-proof",
            "getReceiptBlockProof",
            "A proof of a receipt, its terms and its site under the signature of a block",
        )
        .with_path::<ReceiptId>()
        .with_query::<BlockProofQuery>()
        .with_response::<BlockProof>(200, "A proof file");
    document
        .add_route(
            "POST /v1/proofs/block",
            "getBlockProof",
            "One block proof of those of up to 256 receipts that exist",
        )
        .with_description("With a nonce, the response head precedes the proof.")
        .with_query::<BlockProofQuery>()
        .with_body::<ReceiptsRequest>()
        .with_response::<Option<BlockProof>>(200, "A proof file; null if a nonce got no block")
        .with_binary_format();
    document
        .add_route(
            "POST /v1/requests/block-proof",
            "submitProvedBatch",
            "Submit signed requests, and prove up to 256 receipts in their last block",
        )
        .with_description("The response head follows admission, so a proxy must not buffer it.")
        .with_query::<WaitQuery>()
        .with_body::<ProvedBatchRequest>()
        .with_response::<ProvedBatchResponse>(200, "One entry for each request, and the proof")
        .with_binary_format();
}

fn add_record_routes(document: &mut Document) {
    document
        .add_route(
            "GET /v1/receipts/{id}",
            "getReceipt",
            "The latest state of a receipt, unproved",
        )
        .with_path::<ReceiptId>()
        .with_response::<Receipt>(200, "A receipt");
    document
        .add_route(
            "POST /v1/receipts",
            "getReceipts",
            "The latest state of up to 65,536 receipts, unproved",
        )
        .with_body::<ReceiptsRequest>()
        .with_response::<ReceiptsResponse>(
            200,
            "One entry for each id, in order; null for an unknown receipt",
        )
        .with_binary_format();
    document.add_route("POST /v1/receipts/ages", "getVersionAges", "The time for which this operator has had the latest version of up to 4,096 receipts, unproved").with_body::<ReceiptsRequest>().with_response::<AgesResponse>(200, "One entry for each id, in order; null for an unknown receipt. Unless is_exact, the version may be older.");
    document
        .add_route(
            "GET /v1/accounts/{id}",
            "getAccount",
            "The latest keys of an account, unproved",
        )
        .with_path::<AccountId>()
        .with_response::<Account>(200, "An account");
    document
        .add_route(
            "GET /v1/sites/{id}",
            "getSite",
            "The latest limits, next serial and outstanding totals of a site, unproved",
        )
        .with_path::<SiteId>()
        .with_response::<Site>(200, "A site");
    document.add_route("GET /v1/sites/{id}/quota", "getSiteQuota", "How much of its receipt limits a site has used, unproved").with_path::<SiteId>().with_response::<SiteQuota>(200, "The active receipts, the bound of `receipt_count`, and the lowest serial that the site cannot issue now");
    document
        .add_route(
            "GET /v1/blocks/{height}",
            "getBlock",
            "The digest of an executed block, unproved",
        )
        .with_path::<Height>()
        .with_response::<BlockResponse>(200, "A block");
}

fn add_listing_routes(document: &mut Document) {
    document
        .add_route(
            "GET /v1/accounts/{id}/locks",
            "listPledgeLocks",
            "The pledges that an account had locked for deals after a recent block, unproved",
        )
        .with_path::<AccountId>()
        .with_query::<vidalia_types::PledgeLocksQuery>()
        .with_response::<vidalia_types::PledgeLocksResponse>(200, "The locks");
    document
        .add_route(
            "GET /v1/sites/suspended",
            "listSuspendedSites",
            "The sites that are suspended at a checkpoint, unproved",
        )
        .with_query::<ProofQuery>()
        .with_response::<SuspendedSites>(200, "Site ids in ascending order");
    document
        .add_route(
            "GET /v1/deals/validity",
            "getDealValidity",
            "Whether a restart has voided a deal, unproved",
        )
        .with_query::<DealInterval>()
        .with_query::<ProofQuery>()
        .with_response::<DealValidity>(200, "The answer at the selected checkpoint");
    document
        .add_route(
            "GET /v1/accounts/{id}/receipts",
            "listHoldings",
            "The active receipts that an account holds or has in pledge, unproved",
        )
        .with_path::<AccountId>()
        .with_receipt_page();
    document
        .add_route(
            "GET /v1/sites/{id}/receipts",
            "listSiteReceipts",
            "All receipts of a site, unproved",
        )
        .with_path::<SiteId>()
        .with_receipt_page();
    document.add_route("GET /v1/sites/{id}/serials", "listIssuedReceipts", "The ids of the receipts that a site issued with up to 256 consecutive serials, unproved").with_path::<SiteId>().with_query::<SerialRange>().with_query_except::<ProofQuery>(&["period", "max_age_ms"]).with_response::<ReceiptsRequest>(200, "One id for each serial, in order");
}

fn add_site_lookup_routes(document: &mut Document) {
    document
        .add_route(
            "GET /v1/sites/{id}/active",
            "listActiveReceipts",
            "The ids of a site's active receipts at a checkpoint, unproved",
        )
        .with_path::<SiteId>()
        .with_query::<IdCursor>()
        .with_query::<DigestQuery>()
        .with_query::<ProofQuery>()
        .with_response::<IdPage>(200, "Up to 65,536 ids");
    document
        .add_route(
            "GET /v1/sites/{id}/numbers",
            "lookUpReceiptNumber",
            "The serials under which a site has issued a receipt number, unproved",
        )
        .with_path::<SiteId>()
        .with_query::<NumberQuery>()
        .with_response::<NumberMatches>(200, "The matches");
}

fn add_history_routes(document: &mut Document) {
    document
        .add_route(
            "GET /v1/committee/proof",
            "getCommitteeProof",
            "A proof of a governance leaf with the members, under the latest checkpoint",
        )
        .with_query::<CommitteeQuery>()
        .with_response::<CommitteeProof>(200, "A proof");
    document
        .add_route(
            "GET /v1/requests/{id}/proof",
            "getRequestProof",
            "A proof of the content and the result of a request of any age",
        )
        .with_proof::<RequestId, RequestProof>("A proof file");
    document
        .add_route(
            "GET /v1/receipts/{id}/title",
            "getTitleProof",
            "A proof of a receipt and of up to 64 requests that led to it",
        )
        .with_path::<ReceiptId>()
        .with_query::<ProofQuery>()
        .with_query::<TitleQuery>()
        .with_response::<TitleProof>(200, "A proof file, unless earlier requests remain");
    document
        .add_route(
            "GET /v1/receipts/{id}/history",
            "listReceiptChanges",
            "The changes of a receipt, unproved",
        )
        .with_path::<ReceiptId>()
        .with_change_page();
    document
        .add_route(
            "GET /v1/changes",
            "listChanges",
            "The feed of all committed operations, unproved",
        )
        .with_change_page()
        .with_query::<ChangeFilter>()
        .with_query::<WaitQuery>();
    document
        .add_route(
            "GET /v1/requests/{id}/history",
            "getRequestHistory",
            "The result of a request of any age, signed by this operator",
        )
        .with_path::<RequestId>()
        .with_response::<SignedHistory>(
            200,
            "The result, or null if no block with a timestamp in the searched range has one",
        );
}

fn add_registry_routes(document: &mut Document) {
    document
        .add_route(
            "GET /v1/info",
            "getInfo",
            "The registry's id, group key and operators; usable as a registry file",
        )
        .with_response::<InfoResponse>(200, "The registry");
    document
        .add_route(
            "GET /v1/governance",
            "getGovernance",
            "The committee, the running key ceremony and the proposals, unproved",
        )
        .with_query::<GovernanceQuery>()
        .with_response::<AnyObject>(200, "See docs/http-api.md");
    document.add_route("POST /v1/governance/check", "checkProposal", "The reason, in `refusal`, for which the ledger would not open a proposal; null if it would").with_body::<Proposal>().with_response::<ProposalCheck>(200, "The result of the check");
    document
        .add_route(
            "GET /v1/status",
            "getStatus",
            "The operator's progress; fields beyond these are diagnostic and may change",
        )
        .with_response::<StatusResponse>(200, "The status")
        .without_errors();
    document
        .add_route(
            "GET /v1/openapi.json",
            "getOpenApiDescription",
            "This description",
        )
        .with_response::<AnyObject>(200, "An OpenAPI document");
    document
        .add_route(
            "GET /readyz",
            "getReadiness",
            "Whether the operator has no fault and periods are signed on time",
        )
        .with_text_response("The operator is ready");
}
