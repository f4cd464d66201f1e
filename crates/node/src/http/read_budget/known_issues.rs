//! Reads that delay or refuse writes (`docs/known-issues.md`), in simulated time.

use std::pin::Pin;

use axum::{body::to_bytes, http::StatusCode, routing::get};
use bytes::Bytes;
use futures_util::poll;
use tower::ServiceExt;
use vidalia_types::{
    ByteString, Checkpoint, Period, ReceiptId,
    api::{MAX_PROOF_RECEIPTS, ReceiptsRequest},
    append_request, decode, encode,
    limits::PERIOD_MS,
};
use vidalia_verify::{ProvedBatchRequest, ProvedBatchResponse};

use super::{
    rate::{CpuTimes, MIN_RATE_PER_CORE},
    *,
};
use crate::http::{CheckpointFeed, test_operator::Operator};

/// Returns whether the memory budget admits a batch of 100 requests. It precedes their verification.
async fn has_memory_for_batch(operator: &mut Operator) -> bool {
    let mut payload = Vec::new();
    (0..100).for_each(|_| append_request(&mut payload, &[0; 135]));
    let response = operator.post_body("/v1/requests/batch", payload).await;
    if response.status() == StatusCode::OK {
        return true;
    }
    let error = to_bytes(response.into_body(), usize::MAX).await.unwrap();
    let error = String::from_utf8_lossy(&error);
    assert!(error.contains("too many bytes"), "{error}");
    false
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: unread responses exhaust the memory for writes")]
async fn admit_batch_while_responses_are_unread() {
    let mut operator = Operator::start(24, None);
    assert!(has_memory_for_batch(&mut operator).await);
    let (content, mut responses) = (Bytes::from(vec![0; 10 << 20]), Vec::new());
    // Each client halves its response after a refusal.
    let mut length = content.len();
    for _ in 0..40 {
        let memory = operator.create_client_budget().memory.clone();
        let response = Response::new(content.slice(..length).into());
        match memory.charge_response(response).await {
            Ok(response) => responses.push(response),
            Err(_) => length /= 2,
        }
    }
    assert!(
        has_memory_for_batch(&mut operator).await,
        "known issue: unread responses exhaust the memory for writes"
    );
}

/// Its handler runs before the read budget and the memory budget, so it may use neither.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: each call encodes the OpenAPI description")]
async fn share_one_encoding_of_the_openapi_description() {
    let operator = Operator::start(24, None);
    let first = operator.fetch_body("/v1/openapi.json").await;
    let second = operator.fetch_body("/v1/openapi.json").await;
    assert!(
        first.as_ptr() == second.as_ptr(),
        "known issue: each call encodes the OpenAPI description: {} bytes",
        first.len()
    );
}

fn list_receipt_ids(count: usize) -> Vec<ReceiptId> {
    Vec::from_iter((0..count as u64).map(ReceiptId))
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: queued block proofs exhaust the memory for writes")]
async fn admit_batch_while_block_proofs_are_queued() {
    let mut operator = Operator::start(256, None);
    assert!(has_memory_for_batch(&mut operator).await);
    let path = format!("/v1/proofs/block?nonce={}", vidalia_types::Nonce::default());
    let mut calls: Vec<Pin<Box<dyn Future<Output = Response>>>> = Vec::new();
    for receipt_count in [256, 128, 64, 32, 16] {
        let receipts = list_receipt_ids(receipt_count);
        let body = encode(&ReceiptsRequest { receipts });
        for _ in 0..600 {
            let mut call = Box::pin(operator.post_body(&path, body.clone()));
            tokio::task::yield_now().await;
            if poll!(&mut call).is_pending() {
                calls.push(call);
            }
        }
    }
    assert!(calls.len() > 100, "{} queued calls", calls.len());
    assert!(
        has_memory_for_batch(&mut operator).await,
        "known issue: queued block proofs exhaust the memory for writes"
    );
}

async fn submit_proved_batch(
    operator: &mut Operator,
    requests: Vec<ByteString>,
    receipts: Vec<ReceiptId>,
) -> Response {
    let body = encode(&ProvedBatchRequest { requests, receipts });
    operator.post_body("/v1/requests/block-proof", body).await
}

/// Commits the first transfer of receipt `index`, and returns whether its response has a proof.
async fn is_transfer_proved(operator: &mut Operator, index: u32) -> bool {
    let (request, receipt) = (operator.sign_transfer(index), ReceiptId(index.into()));
    let response = submit_proved_batch(operator, vec![ByteString(request)], vec![receipt]).await;
    assert_eq!(response.status(), StatusCode::OK);
    operator.run_registry(1_000);
    let body = to_bytes(response.into_body(), usize::MAX).await.unwrap();
    let response: ProvedBatchResponse = decode(&body).unwrap();
    response.proof.is_some()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: empty submissions exhaust the budget of writers")]
async fn prove_write_after_submissions_without_requests() {
    let mut operator = Operator::start(256, None);
    assert!(is_transfer_proved(&mut operator, 1).await);
    for _ in 0..30 {
        let receipts = list_receipt_ids(MAX_PROOF_RECEIPTS);
        let call = submit_proved_batch(&mut operator, Vec::new(), receipts);
        tokio::task::yield_now().await;
        _ = poll!(std::pin::pin!(call));
    }
    assert!(
        is_transfer_proved(&mut operator, 2).await,
        "known issue: empty submissions exhaust the budget of writers"
    );
}

/// The proof of a retired receipt reads one page, so a page costs at least as much as a proof.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: reads of retired receipts are undercharged")]
async fn charge_a_proof_for_each_page_of_retired_receipts() {
    const PAGE_COUNT: u64 = 256;
    let mut operator = Operator::start(PAGE_COUNT * 128 + 100, Some(20));
    let ledger = operator.frontend.get_ledger().unwrap();
    assert!(ledger.count_pruned_receipts() > (PAGE_COUNT - 1) * 128);
    let receipts = Vec::from_iter((0..PAGE_COUNT).map(|page| ReceiptId(page * 128 + 1)));
    let (body, start) = (encode(&ReceiptsRequest { receipts }), Instant::now());
    let mut page_count = 0;
    while page_count < 4 * MIN_RATE_PER_CORE as u64 {
        let response = operator.post_body("/v1/receipts", body.clone()).await;
        if !start.elapsed().is_zero() {
            return;
        }
        assert_eq!(response.status(), StatusCode::OK);
        page_count += PAGE_COUNT;
    }
    panic!(
        "known issue: reads of retired receipts are undercharged: {page_count} pages without a wait"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: checkpoint streams fall behind")]
async fn keep_or_end_checkpoint_streams_on_a_saturated_core() {
    const LAST_PERIOD: u64 = 60;
    /// Verifiers refuse an older checkpoint.
    const MAX_AGE_PERIODS: u64 = 30_000 / PERIOD_MS;
    let feed = CheckpointFeed::default();
    let served_feed = feed.clone();
    let read_cpu_times = || CpuTimes {
        process: Duration::ZERO,
        idle: Some(Duration::ZERO),
    };
    let router = apply_read_rate(
        Router::new().route("/", get(async move || served_feed.build_stream_response())),
        ReadRate::new(1, Box::new(read_cpu_times)),
        create_refusal_rate(1),
    );
    let start_reader = |index: u32| {
        let request = Request::get("/").extension(ClientAddress(Ipv4Addr::from(index).into()));
        let call = (router.clone()).oneshot(request.body(Body::empty()).unwrap());
        let last_period = Arc::new(Mutex::new(0));
        let received_period = last_period.clone();
        let task = tokio::spawn(async move {
            let mut events = call.await.unwrap().into_body().into_data_stream();
            while let Some(Ok(event)) = events.next().await {
                let event = String::from_utf8_lossy(&event);
                if let Some(id) = event.lines().find_map(|line| line.strip_prefix("id: ")) {
                    *received_period.lock() = id.parse::<u64>().unwrap();
                }
            }
        });
        (task, last_period)
    };
    let readers = Vec::from_iter((0..6_000).map(start_reader));
    for period in 1..=LAST_PERIOD {
        feed.publish_checkpoint(Checkpoint {
            period: Period(period),
            root: Default::default(),
            signature: Default::default(),
        });
        sleep(Duration::from_millis(PERIOD_MS)).await;
    }
    for (_, last_period) in readers.iter().filter(|(task, _)| !task.is_finished()) {
        let last_period = *last_period.lock();
        assert!(last_period > 0);
        assert!(
            last_period + MAX_AGE_PERIODS >= LAST_PERIOD,
            "known issue: checkpoint streams fall behind: period {last_period} of {LAST_PERIOD}"
        );
    }
}
