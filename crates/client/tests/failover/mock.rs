//! Mock operators that share a ledger of two receipts and hold the group's secret key.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::{
    Json, Router,
    body::{Body, Bytes},
    extract::{Query, State},
    http::{StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use serde_json::json;
use vidalia_client::{Client, get_unix_ms};
use vidalia_crypto::{Bls, BlsSecretKey, Scalar, SignatureScheme, SigningKey, verify_signature};
use vidalia_types::{api::*, limits::FORMAT_VERSION, signed_history::*, *};

pub const REGISTRY_ID: RegistryId = RegistryId([7; 32]);
pub const RECEIPT_VERSION: u32 = 3;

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
    Refusing(ErrorCode),
    /// Signs with another key, alters holders and reports a false version and registry id.
    Forging,
    /// Returns genuine answers about another request, receipt or period.
    Replaying,
    /// Returns genuine checkpoints and proofs of an earlier period.
    Stale,
    /// States that its complete history has no result for any request.
    Denying,
    /// Reports a time that is 60 s in the past.
    Backdating,
    /// Its reports of the time arrive 6 s late.
    DelayedStatus,
    /// Is honest, and responds after 3 s.
    Delayed,
}

pub struct Operator {
    pub behavior: Mutex<Behavior>,
    /// The committee, which all operators share.
    pub member_urls: Arc<Mutex<Vec<String>>>,
    identity_key: SigningKey,
    call_count: AtomicUsize,
    ledger: Arc<Mutex<HashMap<RequestId, Height>>>,
    link: Arc<tokio::sync::Mutex<()>>,
}

pub struct Cluster {
    pub client: Client,
    pub operators: Vec<Arc<Operator>>,
}

fn create_key(is_genuine: bool) -> BlsSecretKey {
    BlsSecretKey::from_scalar(Scalar::from_u64(if is_genuine { 11 } else { 12 }))
}

fn create_identity_key(index: usize) -> SigningKey {
    SigningKey::from_seed(&[index as u8; 32])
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
        let member_urls = Arc::<Mutex<Vec<String>>>::default();
        let (mut operators, mut urls) = (Vec::new(), Vec::new());
        for behavior in [behaviors, mirror_behaviors].concat() {
            let operator = Arc::new(Operator {
                behavior: Mutex::new(behavior),
                member_urls: member_urls.clone(),
                identity_key: create_identity_key(operators.len()),
                call_count: AtomicUsize::new(0),
                ledger: ledger.clone(),
                link: link.clone(),
            });
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            urls.push(json!({"api_url": url}));
            member_urls.lock().push(url);
            let router = Router::new().fallback(answer_call);
            tokio::spawn(axum::serve(listener, router.with_state(operator.clone())).into_future());
            operators.push(operator);
        }
        let mirrors = urls.split_off(behaviors.len());
        member_urls.lock().truncate(behaviors.len());
        let key = create_key(true).get_public_key();
        let registry = json!({"group_public_key": key, "operators": urls, "mirrors": mirrors});
        let client =
            Client::from_registry(&serde_json::from_str(&registry.to_string()).unwrap()).unwrap();
        Self { client, operators }
    }

    pub fn get_call_count(&self, index: usize) -> usize {
        self.operators[index].call_count.load(Ordering::Relaxed)
    }

    pub fn get_executed_count(&self) -> usize {
        self.operators[0].ledger.lock().len()
    }
}

async fn answer_call(
    State(operator): State<Arc<Operator>>,
    uri: Uri,
    Query(query): Query<ProofQuery>,
    body: Bytes,
) -> Response {
    operator.call_count.fetch_add(1, Ordering::Relaxed);
    let behavior = *operator.behavior.lock();
    if matches!(behavior, Behavior::Throttled) {
        operator.simulate_upload(&body, 25_000, 4).await;
    }
    if matches!(behavior, Behavior::Delayed) {
        tokio::time::sleep(Duration::from_secs(3)).await;
    }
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
        (Behavior::Refusing(code), _) => build_refusal(code),
        (_, ["requests", "batch"]) => {
            let execute = |request| operator.execute_request(behavior, request);
            let results = split_payload(&body).flatten().map(execute).collect();
            tokio::time::sleep(Duration::from_millis(20)).await;
            encode(&BatchResponse { results }).into_response()
        }
        (_, ["requests", _]) | (_, ["receipts", _, "title"]) => build_refusal(ErrorCode::NotFound),
        (_, ["requests", _, "history"]) => operator.sign_history(behavior, segments[1]),
        (_, ["committee", "proof"]) => operator.prove_committee(),
        (_, ["status"]) => report_time(behavior).await,
        (_, ["proofs"]) => {
            let ReceiptsRequest { receipts } = decode(&body).unwrap();
            if receipts.iter().any(|id| id.0 > 1) {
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
        _ => Json(operator.build_info(is_genuine)).into_response(),
    }
}

async fn report_time(behavior: Behavior) -> Response {
    let unix_ms = get_unix_ms() - 60_000 * u64::from(matches!(behavior, Behavior::Backdating));
    if matches!(behavior, Behavior::DelayedStatus) {
        tokio::time::sleep(Duration::from_secs(6)).await;
    }
    Json(json!({"unix_ms": unix_ms})).into_response()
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

    fn sign_history(&self, behavior: Behavior, id: &str) -> Response {
        let history = queries::RequestHistory {
            result: None,
            first_timestamp_ms: 0,
            last_timestamp_ms: u64::from(matches!(behavior, Behavior::Denying)) << 50,
        };
        let message = build_history_message(&REGISTRY_ID, &id.parse().unwrap(), &history);
        Json(SignedHistory {
            history,
            identity_key: self.identity_key.get_public_key(),
            signature: self.identity_key.sign(HISTORY_NAMESPACE, &message),
        })
        .into_response()
    }

    /// Proves as many of the first operators as there are `member_urls`, under an old checkpoint.
    fn prove_committee(&self) -> Response {
        let build_member = |index| OperatorIdentity {
            identity_key: create_identity_key(index).get_public_key(),
            ..decode(&[0; 2 + 3 * 4 + 32 + 96 + 48 + 128]).unwrap()
        };
        let members = Vec::from_iter((0..self.member_urls.lock().len()).map(build_member));
        let leaf = ByteString(encode(&(2u8, 0u64, Epoch(1), members)));
        let head = TreeHead {
            root: hash_leaf(&leaf.0),
            size: 1,
        };
        let period = Period(1);
        let mut state = build_proof(Behavior::Honest, ReceiptId(0), period).state;
        state.system = TreeHead {
            root: hash_node(&Hash::default(), &hash_leaf(&encode(&head))),
            size: 3,
        };
        let governance = LeafProof {
            format_version: FORMAT_VERSION,
            checkpoint: sign_checkpoint(true, period, &state),
            state,
            leaf: head,
            path: vec![Hash::default()],
        };
        let path = Vec::new();
        Json(CommitteeProof {
            governance,
            leaf,
            path,
        })
        .into_response()
    }

    fn build_info(&self, is_genuine: bool) -> InfoResponse {
        let describe_member = |url: &String| RegistryOperator {
            api_url: url.clone(),
            ..RegistryOperator::default()
        };
        InfoResponse {
            format_version: FORMAT_VERSION,
            name: "mock".to_owned(),
            registry_id: if is_genuine {
                REGISTRY_ID
            } else {
                RegistryId::default()
            },
            group_public_key: None,
            test_state: None,
            operators: self
                .member_urls
                .lock()
                .iter()
                .map(describe_member)
                .collect(),
        }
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

fn sign_checkpoint(is_genuine: bool, period: Period, state: &StateSummary) -> Checkpoint {
    let root = state.compute_root();
    let message = build_checkpoint_message(period, &root);
    let signature = Bls.sign(&create_key(is_genuine), CHECKPOINT_DST, &message);
    Checkpoint {
        period,
        root,
        signature,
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
        format_version: FORMAT_VERSION,
        registry_id: REGISTRY_ID,
        height: Height(1),
        timestamp_ms: 0,
        receipts: TreeHead {
            root: hash_node(&leaves[0], &leaves[1]),
            size: 2,
        },
        terms: TreeHead {
            root: hash_leaf(&encode(&terms)),
            size: 1,
        },
        accounts: TreeHead::default(),
        sites: TreeHead::default(),
        blocks: TreeHead::default(),
        system: TreeHead::default(),
    };
    let is_genuine = !matches!(behavior, Behavior::Forging);
    let mut receipt = build_receipt(id.0);
    receipt.holder.0 += u32::from(!is_genuine);
    ReceiptProof {
        format_version: FORMAT_VERSION,
        checkpoint: sign_checkpoint(is_genuine, period, &state),
        state,
        receipt,
        receipt_path: vec![leaves[id.0 as usize ^ 1]],
        terms,
        terms_path: Vec::new(),
    }
}
