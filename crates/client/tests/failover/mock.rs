//! Mock operators that share a ledger of two receipts and hold the group's secret key.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, UNIX_EPOCH},
};

use axum::{
    Json, Router,
    body::{Body, Bytes, to_bytes},
    extract::{Query, State},
    http::{HeaderMap, Method, StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use serde_json::json;
use vidalia_client::Client;
use vidalia_crypto::{Bls, BlsSecretKey, Scalar, SignatureScheme, SigningKey, verify_signature};
use vidalia_types::{api::*, limits::FORMAT_VERSION, queries::*, signed_answer::*, *};

use crate::{
    clock::{create_options, get_unix_ms},
    mock_committee::{build_empty_state, prove_committee, sign_checkpoint},
};

pub const REGISTRY_ID: RegistryId = RegistryId([7; 32]);
pub const RECEIPT_VERSION: u32 = 3;
/// The operators have no index, and scan only this many blocks for an account.
const MAX_SCANNED_HEIGHTS: u64 = 5_000;

#[derive(Clone, Copy, Debug)]
pub enum Behavior {
    Honest,
    /// Accepts connections and never answers.
    Frozen,
    /// Sends the response head and never the body.
    Dropping,
    /// Sends 64 KiB of an endless body every 50 ms.
    Trickling,
    /// Is honest, behind a link of 2 Mbit/s that all operators share.
    Throttled,
    /// Is honest, behind a shared link of 200 kbit/s. Like an operator, it allows 10 s for a body.
    SlowUplink,
    Garbage,
    /// Refuses every call but that for the committee.
    Refusing(ErrorCode),
    /// Does so with `LAGGING_HEADER`.
    Lagging,
    /// Signs with another key, alters holders and reports a false version and registry id.
    Forging,
    /// Returns genuine answers about another request, receipt or period.
    Replaying,
    /// Returns genuine checkpoints and proofs of an earlier period.
    Stale,
    /// States that its complete history has no result for any request.
    Denying,
    /// Denies that receipt 1 exists.
    Concealing,
    /// Reports a time that is 60 s in the past.
    Backdating,
    /// Is honest, and its `Date` header has the virtual time instead of the system's.
    VirtualDate,
    /// Its reports of the time arrive 6 s late.
    DelayedStatus,
    /// Is honest, and responds after 3 s.
    Delayed,
    /// Its first report of an age settles nothing, as after a delay. Then it is honest.
    UncertainOnce,
    /// Responds after 100 ms, and every receipt has changed meanwhile.
    RecentChange,
}

/// The committee that an operator proves.
#[derive(Clone, Default)]
pub struct Membership {
    /// The index of the identity key of each member, and its `api_url`.
    pub members: Vec<(usize, String)>,
    /// The age of the checkpoint.
    pub age_ms: u64,
}

pub struct Operator {
    pub behavior: Mutex<Behavior>,
    pub membership: Mutex<Membership>,
    /// The index of the key with which it signs its answers.
    pub key_index: AtomicUsize,
    call_count: AtomicUsize,
    ledger: Arc<Mutex<HashMap<RequestId, Height>>>,
    link: Arc<tokio::sync::Mutex<()>>,
}

pub struct Cluster {
    pub client: Client,
    pub operators: Vec<Arc<Operator>>,
    /// Those of the operators, without the mirrors.
    pub urls: Vec<String>,
}

fn create_key(is_genuine: bool) -> BlsSecretKey {
    BlsSecretKey::from_scalar(Scalar::from_u64(if is_genuine { 11 } else { 12 }))
}

fn create_identity_key(index: usize) -> SigningKey {
    SigningKey::from_seed(&[index as u8; 32])
}

pub fn create_client(urls: &[String], mirror_urls: &[String]) -> Client {
    let list_servers =
        |urls: &[String]| Vec::from_iter(urls.iter().map(|url| json!({"api_url": url})));
    let key = create_key(true).get_public_key();
    let registry = json!({"group_public_key": key, "operators": list_servers(urls), "mirrors": list_servers(mirror_urls)});
    let client = Client::from_registry(&serde_json::from_value(registry).unwrap());
    client.unwrap().with_options(create_options())
}

impl Cluster {
    /// Starts `operator_count` operators, of which the first `faulty_count` have `behavior`.
    pub async fn start(operator_count: usize, faulty_count: usize, behavior: Behavior) -> Self {
        let mut behaviors = vec![behavior; faulty_count];
        behaviors.resize(operator_count, Behavior::Honest);
        let mut cluster = Self::start_servers(&behaviors, &[]).await;
        cluster.client = cluster.client.with_first_operator(0);
        cluster
    }

    /// Starts a server for each behavior. The indexes of the mirrors follow those of the operators.
    pub async fn start_servers(behaviors: &[Behavior], mirror_behaviors: &[Behavior]) -> Self {
        let ledger = Arc::new(Mutex::new(HashMap::new()));
        let link = Arc::<tokio::sync::Mutex<()>>::default();
        let (mut operators, mut urls) = (Vec::new(), Vec::new());
        for behavior in [behaviors, mirror_behaviors].concat() {
            let operator = Arc::new(Operator {
                behavior: Mutex::new(behavior),
                membership: Mutex::default(),
                key_index: AtomicUsize::new(operators.len()),
                call_count: AtomicUsize::new(0),
                ledger: ledger.clone(),
                link: link.clone(),
            });
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            urls.push(url);
            let router = Router::new().fallback(sign_answer);
            tokio::spawn(axum::serve(listener, router.with_state(operator.clone())).into_future());
            operators.push(operator);
        }
        let mirrors = urls.split_off(behaviors.len());
        for operator in &operators {
            operator.membership.lock().members = urls.iter().cloned().enumerate().collect();
        }
        let client = create_client(&urls, &mirrors);
        Self {
            client,
            operators,
            urls,
        }
    }

    pub fn get_call_count(&self, index: usize) -> usize {
        self.operators[index].call_count.load(Ordering::Relaxed)
    }

    pub fn get_executed_count(&self) -> usize {
        self.operators[0].ledger.lock().len()
    }
}

async fn sign_answer(
    State(operator): State<Arc<Operator>>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> Response {
    let is_binary = headers
        .get(header::CONTENT_TYPE)
        .is_some_and(|value| value == BINARY_CONTENT_TYPE);
    let call_hash = hash_call(method.as_str(), &uri.to_string(), is_binary, &body);
    let mut response = answer_call(&operator, &uri, body).await;
    if matches!(*operator.behavior.lock(), Behavior::VirtualDate) {
        let date = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_millis(get_unix_ms()));
        (response.headers_mut()).insert(header::DATE, date.parse().unwrap());
    }
    let is_json = (response.headers().get(header::CONTENT_TYPE))
        .is_some_and(|value| value == "application/json");
    if !is_json || !uri.to_string().contains(NONCE_PARAMETER) {
        return response;
    }
    let (head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap();
    let message = build_answer_message(
        &REGISTRY_ID,
        &call_hash,
        head.status.as_u16(),
        &hash_parts(&[&body]),
    );
    let key = create_identity_key(operator.key_index.load(Ordering::Relaxed));
    let signature = AnswerSignature {
        identity_key: key.get_public_key(),
        signature: key.sign(ANSWER_NAMESPACE, &message),
    };
    (head, signature.append_to_body(&body).unwrap()).into_response()
}

async fn delay_call(operator: &Operator, behavior: Behavior, body: &Bytes) {
    match behavior {
        Behavior::Throttled => operator.simulate_upload(body, 25_000, 4).await,
        Behavior::Delayed => tokio::time::sleep(Duration::from_secs(3)).await,
        Behavior::RecentChange => tokio::time::sleep(Duration::from_millis(100)).await,
        _ => {}
    }
}

async fn answer_call(operator: &Operator, uri: &Uri, body: Bytes) -> Response {
    let Query(query) = Query::<ProofQuery>::try_from_uri(uri).unwrap();
    operator.call_count.fetch_add(1, Ordering::Relaxed);
    let behavior = *operator.behavior.lock();
    delay_call(operator, behavior, &body).await;
    if matches!(behavior, Behavior::SlowUplink) {
        let upload = operator.simulate_upload(&body, 500, 40);
        if (tokio::time::timeout(Duration::from_secs(10), upload).await).is_err() {
            return build_refusal(ErrorCode::MalformedRequest);
        }
    }
    let is_genuine = !matches!(behavior, Behavior::Forging);
    let segments: Vec<&str> = uri.path().split('/').skip(2).collect();
    match (behavior, segments.as_slice()) {
        (Behavior::Frozen, _) => std::future::pending().await,
        (Behavior::Dropping, _) => {
            Body::from_stream(futures_util::stream::pending::<std::io::Result<Bytes>>())
                .into_response()
        }
        (Behavior::Trickling, _) => build_endless_body().into_response(),
        (Behavior::Garbage, _) => [0xff; 64].into_response(),
        (_, ["committee", "proof"]) => operator.prove_committee(is_genuine),
        (Behavior::Refusing(code), _) => build_refusal(code),
        (Behavior::Lagging, _) => (
            [(LAGGING_HEADER, "1")],
            build_refusal(ErrorCode::Overloaded),
        )
            .into_response(),
        (_, ["requests", "batch"]) => {
            let execute = |request| operator.execute_request(behavior, request);
            let results = split_payload(&body).flatten().map(execute).collect();
            tokio::time::sleep(Duration::from_millis(20)).await;
            encode(&BatchResponse { results }).into_response()
        }
        (_, ["requests", _]) => build_refusal(ErrorCode::NotFound),
        (_, ["requests", _, "history"]) => report_history(behavior),
        (_, ["changes"]) => list_changes(uri),
        (_, ["receipts", "ages"]) => report_ages(operator, behavior),
        (_, ["status"]) => report_time(behavior).await,
        (_, ["proofs", "block"]) if uri.to_string().contains("min_height") => {
            build_refusal(ErrorCode::NotSigned)
        }
        (_, ["proofs", "block"]) => std::future::pending().await,
        (_, ["proofs"]) => {
            let ReceiptsRequest { receipts } = decode(&body).unwrap();
            let last_id = u64::from(!matches!(behavior, Behavior::Concealing));
            if receipts.iter().any(|id| id.0 > last_id) {
                return build_refusal(ErrorCode::NotFound);
            }
            let period = query.period.or(query.min_period).unwrap();
            if query.max_age_ms.is_some() {
                let wait_ms = period.get_end_ms().saturating_sub(get_unix_ms());
                tokio::time::sleep(Duration::from_millis(wait_ms)).await;
            }
            let prove = |id| build_proof(behavior, id, period);
            let proofs = receipts.into_iter().map(prove).collect();
            encode(&ProofsResponse { proofs }).into_response()
        }
        (_, ["checkpoints", period]) => {
            let period = period.parse().unwrap_or(Period(get_unix_ms() / 2_000 - 1));
            Json(build_proof(behavior, ReceiptId(0), period).checkpoint).into_response()
        }
        (_, ["receipts", _]) => {
            let mut receipt = build_receipt(0);
            receipt.version += u32::from(!is_genuine);
            Json(receipt).into_response()
        }
        _ => panic!("the mock has no route for {uri}"),
    }
}

async fn report_time(behavior: Behavior) -> Response {
    let unix_ms = get_unix_ms() - 60_000 * u64::from(matches!(behavior, Behavior::Backdating));
    if matches!(behavior, Behavior::DelayedStatus) {
        tokio::time::sleep(Duration::from_secs(6)).await;
    }
    Json(json!({"unix_ms": unix_ms})).into_response()
}

fn report_history(behavior: Behavior) -> Response {
    Json(RequestHistory {
        result: None,
        first_timestamp_ms: 0,
        last_timestamp_ms: u64::from(matches!(behavior, Behavior::Denying)) << 50,
    })
    .into_response()
}

fn report_ages(operator: &Operator, behavior: Behavior) -> Response {
    let is_uncertain = matches!(behavior, Behavior::UncertainOnce);
    if is_uncertain {
        *operator.behavior.lock() = Behavior::Honest;
    }
    let is_recent = matches!(behavior, Behavior::RecentChange);
    let age = VersionAge {
        version: RECEIPT_VERSION + u32::from(matches!(behavior, Behavior::Forging)),
        age_ms: if is_uncertain || is_recent {
            0
        } else {
            MAX_VERSION_AGE_MS
        },
        is_exact: is_recent,
    };
    Json(AgesResponse {
        ages: vec![Some(age)],
    })
    .into_response()
}

fn list_changes(uri: &Uri) -> Response {
    let last_height = Query::<HeightRange>::try_from_uri(uri)
        .unwrap()
        .last_height
        .unwrap();
    if last_height.0 > MAX_SCANNED_HEIGHTS {
        return build_refusal(ErrorCode::Disabled);
    }
    let page = ChangePage {
        changes: Vec::new(),
        next_cursor: get_first_cursor(last_height.get_next()),
        has_more: false,
        first_height: Height(1),
    };
    let digest = hash_parts(&[&serde_json::to_vec(&page).unwrap()]);
    match Query::<DigestQuery>::try_from_uri(uri).unwrap().digest {
        true => Json(AnswerDigest { digest }).into_response(),
        false => Json(page).into_response(),
    }
}

fn build_endless_body() -> Body {
    Body::from_stream(futures_util::stream::unfold((), async |()| {
        tokio::time::sleep(Duration::from_millis(50)).await;
        Some((std::io::Result::Ok(vec![b' '; 64 * 1024]), ()))
    }))
}

fn build_refusal(code: ErrorCode) -> Response {
    let status = StatusCode::from_u16(code.get_http_status()).unwrap();
    let error = Json(ErrorResponse::new(
        code,
        "\r\x1b[2Kmock refusal\n".repeat(100),
    ));
    (status, [(header::RETRY_AFTER, "2")], error).into_response()
}

impl Operator {
    /// Occupies the shared link for each segment of `body` in turn.
    async fn simulate_upload(&self, body: &[u8], segment_bytes: usize, micros_per_byte: u64) {
        for segment in body.chunks(segment_bytes) {
            let _link = self.link.lock().await;
            tokio::time::sleep(Duration::from_micros(
                micros_per_byte * segment.len() as u64,
            ))
            .await;
        }
    }

    fn prove_committee(&self, is_genuine: bool) -> Response {
        let Membership { members, age_ms } = self.membership.lock().clone();
        let members = (members.into_iter())
            .map(|(index, url)| (create_identity_key(index).get_public_key(), url));
        let period = Period(Period::from_timestamp(get_unix_ms() - age_ms).0 - 1);
        let registry_id = if is_genuine {
            REGISTRY_ID
        } else {
            RegistryId::default()
        };
        Json(prove_committee(
            &create_key(is_genuine),
            registry_id,
            period,
            members,
        ))
        .into_response()
    }

    fn execute_request(&self, behavior: Behavior, bytes: &[u8]) -> RequestStatus {
        let request = RawRequest::parse(bytes).unwrap();
        let mut request_id = request.compute_id(&REGISTRY_ID);
        let (key, signature) = (request.get_public_key(), request.get_signature());
        if !verify_signature(&key, REQUEST_NAMESPACE, &request_id.0, &signature) {
            let error = ErrorResponse::new(ErrorCode::InvalidSignature, "mock refusal");
            return RequestStatus::Refused { error };
        }
        let body: RequestBody = decode(request.get_body()).unwrap();
        let outcome = match body.operations[0] {
            Operation::Release { receipt } | Operation::Cancel { receipt }
                if receipt.version == RECEIPT_VERSION =>
            {
                Outcome::Committed
            }
            _ => Outcome::VersionConflict,
        };
        let mut height = Height(0);
        match behavior {
            Behavior::Forging => {}
            Behavior::Replaying => request_id.0[0] ^= 1,
            _ => {
                let mut ledger = self.ledger.lock();
                let next_height = Height(ledger.len() as u64 + 1);
                height = *ledger.entry(request_id).or_insert(next_height);
            }
        }
        let result = RequestResult {
            request_id,
            expires_at_ms: body.expires_at_ms,
            outcome,
            operation_index: 0,
            first_receipt: ReceiptId(0),
            first_account: AccountId(0),
        };
        let key = create_key(!matches!(behavior, Behavior::Forging));
        let acknowledgment = Box::new(build_acknowledgment(&key, result, height));
        RequestStatus::Acknowledged { acknowledgment }
    }
}

fn build_acknowledgment(
    key: &BlsSecretKey,
    result: RequestResult,
    height: Height,
) -> Acknowledgment {
    let record = BlockRecord {
        height,
        timestamp_ms: get_unix_ms(),
        block_hash: BlockHash::default(),
        parent_state_root: StateRoot::default(),
        results: TreeHead {
            root: hash_leaf(&encode(&result)),
            size: 1,
        },
    };
    let block = BlockDigest {
        registry_id: REGISTRY_ID,
        record,
        state_root: StateRoot::default(),
    };
    Acknowledgment {
        format_version: FORMAT_VERSION,
        result,
        index: 0,
        path: Vec::new(),
        signature: Bls.sign(key, ACKNOWLEDGMENT_DST, &block.build_message()),
        block,
    }
}

pub fn build_receipt(id: u64) -> Receipt {
    Receipt {
        id: ReceiptId(id),
        holder: AccountId(id as u32),
        pledgee: None,
        quantity: 1,
        version: RECEIPT_VERSION,
        terms_index: 0,
        site: SiteId(0),
        commodity: CommodityId(0),
        unit: Unit::Gram,
        status: ReceiptStatus::Active,
    }
}

fn build_proof(behavior: Behavior, mut id: ReceiptId, mut period: Period) -> ReceiptProof {
    match behavior {
        Behavior::Replaying => (id, period) = (ReceiptId(id.0 ^ 1), period.get_next()),
        Behavior::Stale => period.0 -= 5,
        _ => {}
    }
    let leaves = [0, 1].map(|id| hash_leaf(&encode(&build_receipt(id))));
    let terms = Terms {
        index: 0,
        site: SiteId(0),
        serial: 0,
        text: ByteString::default(),
    };
    let state = StateSummary {
        receipts: TreeHead {
            root: hash_node(&leaves[0], &leaves[1]),
            size: 2,
        },
        terms: TreeHead {
            root: hash_leaf(&encode(&terms)),
            size: 1,
        },
        ..build_empty_state(REGISTRY_ID)
    };
    let is_genuine = !matches!(behavior, Behavior::Forging);
    let mut receipt = build_receipt(id.0);
    receipt.holder.0 += u32::from(!is_genuine);
    ReceiptProof {
        format_version: FORMAT_VERSION,
        checkpoint: sign_checkpoint(&create_key(is_genuine), period, state.compute_root()),
        state,
        receipt,
        receipt_path: vec![leaves[id.0 as usize ^ 1]],
        terms,
        terms_path: Vec::new(),
    }
}
