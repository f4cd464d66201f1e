//! Submission of signed requests and verification of their acknowledgments.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::Range,
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};
use vidalia_types::{
    Acknowledgment, ReceiptId,
    api::{BatchResponse, ErrorCode, ErrorResponse, MAX_BODY_BYTES, RequestStatus},
    append_request, encode,
};
use vidalia_verify::{BlockProof, ProvedBatchResponse};

use crate::{
    Client, SignedRequest, SubmitError, ThroughputWindow,
    coalescing::{MAX_PAGE_REQUESTS, SharedCall, count_entry_bytes},
    failover::{
        Plan, Traffic, WRITE_WAIT_MS,
        driver::{Exchange, Verdict},
        retain_if_any,
    },
    tally::Tally,
    transport::{Call, Reply, parse_binary},
};

/// Time after a request's expiry during which its acknowledgment may still arrive.
const EXPIRY_GRACE: Duration = Duration::from_secs(2);
const MAX_WINDOW_PAGES: usize = 64;
/// A faster page widens the window by one page, and a slower one narrows it.
const TARGET_PAGE_DURATION: Duration = Duration::from_secs(2);
/// The deadlines of a page allow for its upload at 2 Mbit/s.
const MIN_UPLOAD_BYTES_PER_MS: usize = 250;

/// A verified acknowledgment, which may prove a rejection, or the reason for its absence.
pub type SubmitResult = Result<Acknowledgment, SubmitError>;

/// Receipts to prove with the acknowledgments of a submission, and the last, unverified proof.
pub(crate) struct ProofRequest<'a> {
    pub ids: &'a [ReceiptId],
    pub proof: Option<BlockProof>,
}

/// The requests of one HTTP body.
struct Submission<'a, 'b, F> {
    proof_request: Option<&'a mut ProofRequest<'b>>,
    client: &'a Client,
    requests: &'a [SignedRequest],
    report_result: F,
    is_resolved: Vec<bool>,
    remaining_count: usize,
    /// The request indexes of the open call to each operator.
    calls: HashMap<usize, Vec<usize>>,
    /// By request index.
    refusals: HashMap<usize, Tally<ErrorCode>>,
    /// Requests that an operator refused for their signature, which the client found valid.
    checked_signatures: HashSet<usize>,
    /// Requests whose expiry an honest operator refused, each with its error. None is reported yet.
    expiry_refusals: Vec<(usize, String)>,
    /// The start, as a Unix time of the operators and as a time of the driver.
    start_times_ms: (u64, u64),
}

impl<F: FnMut(usize, SubmitResult)> Submission<'_, '_, F> {
    /// Returns the driver's times from the submission to `expires_at_ms`. A request that was submitted
    /// after its expiry only looks for its result, and has none.
    fn find_lifetime_ms(&self, expires_at_ms: u64) -> Option<Range<u64>> {
        let (unix_ms, driver_ms) = self.start_times_ms;
        Some(driver_ms..driver_ms.saturating_add(expires_at_ms.checked_sub(unix_ms)?))
    }

    fn close_request(&mut self, index: usize) {
        self.is_resolved[index] = true;
        self.remaining_count -= 1;
    }

    fn resolve_request(&mut self, index: usize, result: SubmitResult) {
        self.close_request(index);
        (self.report_result)(index, result);
    }

    fn report_unknown(&mut self, index: usize, last_error: String) {
        let error = self.requests[index].build_unknown_error(last_error);
        (self.report_result)(index, Err(error));
    }

    /// Reports an unknown outcome for each request without a result.
    async fn report_remaining_requests(mut self, last_error: String) {
        for index in 0..self.requests.len() {
            if !self.is_resolved[index] {
                self.report_unknown(index, last_error.clone());
            }
        }
        if !self.expiry_refusals.is_empty() {
            let offset = Some(self.client.check_clock().await).filter(|offset| offset.0 != 0);
            for (index, mut description) in std::mem::take(&mut self.expiry_refusals) {
                description.extend(offset.map(|offset| format!("; {offset}")));
                self.report_unknown(index, description);
            }
        }
    }

    fn handle_acknowledgment(&mut self, index: usize, acknowledgment: Acknowledgment) -> Verdict {
        let shared = &self.client.shared;
        let id = &self.requests[index].id;
        if let Err(error) = shared.verifier.verify_acknowledgment(&acknowledgment, id) {
            return Verdict::Invalid(error.to_string());
        }
        if let Some(refusals) = self.refusals.remove(&index) {
            (0..self.client.get_operator_count())
                .filter(|operator| refusals.contains_operator(*operator))
                .for_each(|operator| shared.driver.record_failure(operator));
        }
        self.resolve_request(index, Ok(acknowledgment));
        Verdict::Accepted
    }

    fn handle_refusal(&mut self, operator: usize, index: usize, error: ErrorResponse) -> Verdict {
        let description = error.to_string();
        match error.code {
            code if code.is_transient() => Verdict::RetryLater(description),
            ErrorCode::InvalidSignature => {
                if !self.checked_signatures.insert(index)
                    || self.requests[index].has_valid_signature()
                {
                    return Verdict::Invalid(description);
                }
                self.resolve_request(index, Err(SubmitError::Refused(error)));
                Verdict::Accepted
            }
            // These codes also answer an incomplete upload, of which another copy may have applied.
            ErrorCode::MalformedRequest | ErrorCode::TooLarge
                if self.requests[index].is_well_formed() =>
            {
                Verdict::Invalid(description)
            }
            code @ (ErrorCode::MalformedRequest
            | ErrorCode::TooLarge
            | ErrorCode::InvalidExpiry) => {
                let refusals = self.refusals.entry(index).or_default();
                if refusals.add_answer(operator, code) < self.client.get_agreement_count() {
                    return Verdict::Unconfirmed(description);
                }
                if code == ErrorCode::InvalidExpiry {
                    // The request may have been executed before it expired.
                    self.close_request(index);
                    self.expiry_refusals.push((index, description));
                } else {
                    self.resolve_request(index, Err(SubmitError::Refused(error)));
                }
                Verdict::Accepted
            }
            _ => Verdict::Invalid(description),
        }
    }
}

fn parse_statuses(
    reply: Reply,
    expected_count: usize,
    proof_request: Option<&mut ProofRequest>,
) -> Result<Vec<RequestStatus>, String> {
    let body = match reply.content {
        Ok(body) => body,
        Err(error) => return Ok(vec![RequestStatus::Refused { error }; expected_count]),
    };
    let results = match proof_request {
        None => parse_binary::<BatchResponse>(&body)?.results,
        Some(request) => {
            let ProvedBatchResponse { results, proof } = parse_binary(&body)?;
            request.proof = proof;
            results
        }
    };
    if results.len() != expected_count {
        return Err(format!(
            "expected {expected_count} results, got {}",
            results.len()
        ));
    }
    Ok(results)
}

impl<F: FnMut(usize, SubmitResult)> Exchange for Submission<'_, '_, F> {
    fn build_call(&mut self, operator: usize) -> Call {
        let is_open = |index: &usize| !self.is_resolved[*index];
        let mut indexes: Vec<usize> = (0..self.requests.len()).filter(is_open).collect();
        // One request that expires in the lane would delay the acknowledgments of all others.
        retain_if_any(&mut indexes, |index| {
            (self.find_lifetime_ms(self.requests[*index].expires_at_ms))
                .is_none_or(|lifetime_ms| !self.client.shared.driver.is_expiring(lifetime_ms))
        });
        let requests = indexes.iter().map(|index| &self.requests[*index].bytes);
        let (route, payload) = match &self.proof_request {
            None => {
                let mut payload = Vec::new();
                requests.for_each(|request| append_request(&mut payload, request));
                ("batch", payload)
            }
            Some(proof) => (
                "block-proof",
                encode(&(Vec::from_iter(requests), proof.ids)),
            ),
        };
        self.calls.insert(operator, indexes);
        let path = format!("/v1/requests/{route}?wait_ms={WRITE_WAIT_MS}");
        Call::build_post(path, payload)
    }

    fn handle_reply(&mut self, operator: usize, reply: Reply) -> Verdict {
        let indexes = self.calls.remove(&operator).expect("each reply has a call");
        let statuses = match parse_statuses(reply, indexes.len(), self.proof_request.as_deref_mut())
        {
            Ok(statuses) => statuses,
            Err(description) => return Verdict::Invalid(description),
        };
        let mut verdict = Verdict::Accepted;
        for (index, status) in indexes.into_iter().zip(statuses) {
            let next_verdict = match status {
                _ if self.is_resolved[index] => continue,
                RequestStatus::Acknowledged { acknowledgment } => {
                    self.handle_acknowledgment(index, *acknowledgment)
                }
                RequestStatus::Pending { .. } => Verdict::Pending("still pending".to_owned()),
                RequestStatus::Refused { error } => self.handle_refusal(operator, index, error),
            };
            match next_verdict {
                // Each further forgery could cost a pairing.
                Verdict::Invalid(_) => return next_verdict,
                Verdict::Accepted => {}
                _ if matches!(verdict, Verdict::RetryLater(_)) => {}
                _ => verdict = next_verdict,
            }
        }
        verdict
    }

    fn is_complete(&self) -> bool {
        self.remaining_count == 0
    }

    fn get_lifetime_ms(&self) -> Option<Range<u64>> {
        let open_requests = (self.requests.iter().zip(&self.is_resolved))
            .filter_map(|(request, is_resolved)| (!is_resolved).then_some(request));
        self.find_lifetime_ms(open_requests.map(|request| request.expires_at_ms).max()?)
    }
}

/// Yields ranges of `requests` that each fit one HTTP body, and `window` when they are taken.
fn split_into_pages(
    requests: &[SignedRequest],
    window: &ThroughputWindow,
) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, mut page_bytes) = (end, count_entry_bytes(requests.get(end)?));
        // That leaves room for another page while one operator is silent.
        let max_bytes = window.compute_limit() / 2;
        let further_requests = requests[start + 1..].iter().take(MAX_PAGE_REQUESTS - 1);
        let fits_page = |request: &&SignedRequest| {
            page_bytes += count_entry_bytes(request);
            // Only one body keeps the order of a chain.
            page_bytes <= MAX_BODY_BYTES && (page_bytes <= max_bytes || request.has_dependency())
        };
        end += 1 + further_requests.take_while(fits_page).count();
        Some(start..end)
    })
}

impl Client {
    /// Submits `request` and waits for its outcome. Submitting it again returns the same outcome.
    pub async fn submit_request(&self, request: &SignedRequest) -> SubmitResult {
        let mut results = self.submit_batch(std::slice::from_ref(request)).await;
        results.remove(0)
    }

    /// Like [`Client::submit_request`], and asks for the proof of `proof_request` in the same call.
    pub(crate) async fn submit_proved_request(
        &self,
        request: &SignedRequest,
        proof_request: Option<&mut ProofRequest<'_>>,
    ) -> SubmitResult {
        if proof_request.is_none() {
            return self.submit_request(request).await;
        }
        let (requests, mut slot) = (std::slice::from_ref(request), None);
        (self.send_page(requests, proof_request, |_, result| slot = Some(result))).await;
        slot.expect("each request of a page gets a result")
    }

    /// Submits `requests`, which may execute in any order, and returns one result for each.
    pub async fn submit_batch(&self, requests: &[SignedRequest]) -> Vec<SubmitResult> {
        let mut results = vec![None; requests.len()];
        self.stream_batch(requests, |index, result| results[index] = Some(result))
            .await;
        results.into_iter().flatten().collect()
    }

    /// Submits `requests`, and calls `report_result` once with the index and the result of each
    /// as soon as that result is known.
    pub async fn stream_batch(
        &self,
        requests: &[SignedRequest],
        report_result: impl FnMut(usize, SubmitResult),
    ) {
        let report_result = &Mutex::new(report_result);
        let last_answer_at = &Mutex::new(Instant::now());
        let submit_page = |page: Range<usize>| async move {
            let (started_at, first_index) = (Instant::now(), page.start);
            let report_page_result = move |index, result: SubmitResult| {
                if !matches!(result, Err(SubmitError::Unknown { .. })) {
                    *last_answer_at.lock() = Instant::now();
                }
                report_result.lock()(first_index + index, result);
            };
            let (page_requests, silence) = (&requests[page], last_answer_at.lock().elapsed());
            // Each further page would add its own timeout to that of the batch.
            let timeout = self.compute_timeout(page_requests);
            let is_expired = timeout <= EXPIRY_GRACE;
            if silence
                < if is_expired {
                    timeout
                } else {
                    self.options.submit_timeout
                }
            {
                self.submit_page(page_requests, report_page_result).await;
            } else {
                for (index, request) in page_requests.iter().enumerate() {
                    let last_error = format!("not sent after {silence:.1?} without an answer");
                    report_page_result(index, Err(request.build_unknown_error(last_error)));
                }
            }
            started_at.elapsed()
        };
        let (mut pages, window) = (
            split_into_pages(requests, &self.shared.upload_window).peekable(),
            &self.shared.window_pages,
        );
        let is_bulk = pages.peek().is_some_and(|page| page.end < requests.len());
        let mut running = FuturesUnordered::new();
        loop {
            let free_count = window.load(Relaxed).saturating_sub(running.len());
            running.extend(pages.by_ref().take(free_count).map(submit_page));
            let Some(duration) = running.next().await else {
                return;
            };
            if is_bulk {
                let step = if duration < TARGET_PAGE_DURATION {
                    1
                } else {
                    -1
                };
                let page_count = window.load(Relaxed).saturating_add_signed(step);
                window.store(page_count.clamp(1, MAX_WINDOW_PAGES), Relaxed);
            }
        }
    }

    /// Returns the time from now after which a submission of `requests` ends.
    fn compute_timeout(&self, requests: &[SignedRequest]) -> Duration {
        let expiry_ms = requests.iter().map(|request| request.expires_at_ms).max();
        let now_ms = self.get_clock_offset().correct_time(self.get_device_ms());
        let lifetime_ms = expiry_ms.unwrap_or(0).saturating_sub(now_ms);
        (Duration::from_millis(lifetime_ms) + EXPIRY_GRACE).min(self.options.submit_timeout)
    }

    async fn submit_page(
        &self,
        requests: &[SignedRequest],
        mut report_result: impl FnMut(usize, SubmitResult),
    ) {
        let (coalescer, timeout) = (&self.shared.coalescer, self.options.submit_timeout);
        let Some(mut queued) = coalescer.try_queue_page(self.first_operator, timeout, requests)
        else {
            return self.send_page(requests, None, report_result).await;
        };
        if let Some(call) = queued.new_call {
            tokio::spawn(self.clone().send_shared_call(call));
        }
        let mut open_indexes = BTreeSet::from_iter(0..requests.len());
        while !open_indexes.is_empty()
            && let Some((index, result)) = queued.results.recv().await
        {
            open_indexes.remove(&index);
            report_result(index, result);
        }
        if !open_indexes.is_empty() {
            // The shared call ran on another caller's runtime, which has shut down.
            let report_open_result = |index, result| {
                if open_indexes.contains(&index) {
                    report_result(index, result);
                }
            };
            self.send_page(requests, None, report_open_result).await;
        }
    }

    /// Sends the pages of `call` as one, until all have their results or have been cancelled.
    async fn send_shared_call(self, mut call: SharedCall) {
        sleep_until(call.send_at).await;
        call.pages.close();
        let (mut requests, mut positions, mut senders) = (Vec::new(), Vec::new(), Vec::new());
        while let Some(page) = call.pages.recv().await {
            if !page.results.is_closed() {
                positions.extend((0..page.requests.len()).map(|index| (senders.len(), index)));
                requests.extend(page.requests);
                senders.push(page.results);
            }
        }
        let forward_result = |index: usize, result| {
            let (page_index, request_index) = positions[index];
            senders[page_index].try_send((request_index, result)).ok();
        };
        tokio::select! {
            biased;
            _ = join_all(senders.iter().map(|sender| sender.closed())) => {}
            () = self.send_page(&requests, None, forward_result) => {}
        }
    }

    async fn send_page(
        &self,
        requests: &[SignedRequest],
        proof_request: Option<&mut ProofRequest<'_>>,
        report_result: impl FnMut(usize, SubmitResult),
    ) {
        let _open_page = self.shared.coalescer.open_page(self.first_operator);
        let byte_count: usize = requests.iter().map(|request| request.bytes.len()).sum();
        let deadline = Instant::now() + self.compute_timeout(requests);
        let start_times_ms = (
            self.get_clock_offset().correct_time(self.get_device_ms()),
            self.shared.driver.get_now_ms(),
        );
        let acquisition = self.shared.upload_window.acquire_permit(byte_count);
        // Without a permit, the exchange has no time left and sends nothing.
        let permit = Mutex::new(timeout_at(deadline, acquisition).await.ok());
        let record_head = move || {
            if let Some(permit) = permit.lock().take() {
                permit.finish_transfer();
            }
        };
        let upload_ms = (byte_count / MIN_UPLOAD_BYTES_PER_MS) as u64;
        let plan = Plan {
            traffic: Traffic::Write,
            needs_agreement: false,
            ready_at_ms: self.shared.driver.get_now_ms() + upload_ms,
            period: None,
            first_operator: self.first_operator,
            prefers_mirrors: false,
        };
        let mut submission = Submission {
            proof_request,
            client: self,
            requests,
            report_result,
            is_resolved: vec![false; requests.len()],
            remaining_count: requests.len(),
            calls: HashMap::new(),
            refusals: HashMap::new(),
            checked_signatures: HashSet::new(),
            expiry_refusals: Vec::new(),
            start_times_ms,
        };
        let last_error = self
            .run_exchange(
                &self.shared.driver,
                &mut submission,
                plan,
                deadline - Instant::now(),
                record_head,
            )
            .await;
        if !submission.is_complete() {
            // Until the request has expired, no lookup by the caller could settle its outcome.
            sleep_until(deadline).await;
        }
        submission.report_remaining_requests(last_error).await;
    }
}
