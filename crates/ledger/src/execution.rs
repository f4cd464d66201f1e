//! Decoding, deduplication and atomic application of the requests of one block.

use std::sync::Arc;

use vidalia_governance::Governance;
use vidalia_types::{
    AccountId, Block, InnerRequest, Operation, OperatorId, Outcome, ParsedBatch, PublicKey,
    RawRequest, ReceiptId, RequestBody, RequestId, RequestResult, Signer, decode,
    limits::{FORMAT_VERSION, MAX_EXPIRY_MS},
};

use crate::{
    extensions::InnerResult,
    keys::KeyCheckBudget,
    records::ResultRecord,
    tables::Tables,
    window::{PREFETCH_REQUESTS, ResultWindow},
};

/// A request that is decodable and within its validity interval.
struct Request<'a> {
    id: &'a RequestId,
    lane: OperatorId,
    key: PublicKey,
    body: RequestBody,
}

/// The state that the requests of `block` change.
pub(crate) struct Execution<'a> {
    pub(crate) block: &'a Block,
    pub(crate) tables: &'a mut Tables,
    pub(crate) governance: &'a mut Governance,
    pub(crate) window: &'a mut ResultWindow,
    /// Receives the legs and the derived requests.
    pub(crate) inner_requests: &'a mut Vec<InnerRequest>,
    /// Whether the system tree has the portfolio counts, which the system table must follow.
    pub(crate) has_counts: bool,
}

impl Execution<'_> {
    /// Returns the outcome of each request of `batches`; `None` for a skipped one.
    pub(crate) fn execute_batches(mut self, batches: &[Arc<ParsedBatch>]) -> Vec<Option<Outcome>> {
        let request_count = batches.iter().map(|batch| batch.get_request_count()).sum();
        let payload_bytes = (batches.iter().map(|batch| batch.get_batch().payload.len())).sum();
        (self.tables).begin_block(
            (self.block, payload_bytes),
            self.governance,
            self.has_counts,
        );
        self.window
            .begin_block(&self.tables.rules, self.block.timestamp_ms, request_count);
        self.push_inner_results();
        let mut outcomes = Vec::with_capacity(request_count);
        let mut requests = batches.iter().flat_map(|batch| {
            std::iter::repeat(batch.get_batch().header.lane).zip(batch.iterate_requests())
        });
        let mut key_checks = KeyCheckBudget::new(&self.tables.rules);
        let mut decoded = Vec::with_capacity(PREFETCH_REQUESTS.min(request_count));
        while outcomes.len() < request_count {
            let group = requests.by_ref().take(PREFETCH_REQUESTS);
            decoded.extend(group.map(|(lane, (id, raw))| self.decode_request(lane, id, raw)));
            let group = decoded.drain(..);
            outcomes.extend(
                group.map(|request| self.execute_within_budget(&request?, &mut key_checks)),
            );
        }
        outcomes
    }

    #[inline]
    fn decode_request<'a>(
        &self,
        lane: OperatorId,
        id: &'a RequestId,
        raw: RawRequest,
    ) -> Option<Request<'a>> {
        let body: RequestBody = decode(raw.get_body()).ok()?;
        let rules = self.governance.get_rules();
        let is_defined =
            |operation: &Operation| rules.has_version(operation.get_definition().first_version);
        if !body.operations.iter().all(is_defined) {
            return None;
        }
        let remaining_ms = body.expires_at_ms.saturating_sub(self.block.timestamp_ms);
        if body.format_version != FORMAT_VERSION
            || !(1..=MAX_EXPIRY_MS).contains(&remaining_ms)
            || self
                .governance
                .get_exclusions()
                .contains_expiry(body.expires_at_ms)
        {
            return None;
        }
        self.window.prefetch_request(id, body.expires_at_ms);
        if let Signer::Account(signer) = body.signer {
            self.tables.accounts.prefetch_record(signer.0 as usize);
        }
        for target in
            (body.operations.iter()).filter_map(|operation| operation.get_definition().target)
        {
            self.tables.receipts.prefetch_record(target.id.0 as usize);
        }
        let key = raw.get_public_key();
        Some(Request {
            id,
            lane,
            key,
            body,
        })
    }

    #[inline]
    fn execute_within_budget(
        &mut self,
        request: &Request,
        key_checks: &mut KeyCheckBudget,
    ) -> Option<Outcome> {
        let keys = self.tables.count_new_keys(&request.body.operations);
        let (Signer::Account(id), 1..) = (request.body.signer, keys.total) else {
            return self.execute_request(request);
        };
        let sender = (id, self.tables.classify_key(id, &request.key));
        if !key_checks.has_room(request.lane, sender, keys.total) {
            return None;
        }
        self.tables.checked_key_count = 0;
        let outcome = self.execute_request(request)?;
        let unproductive_count = match outcome {
            Outcome::Committed => keys.total - keys.productive,
            _ => self.tables.checked_key_count,
        };
        key_checks.charge_checks(request.lane, sender, unproductive_count);
        Some(outcome)
    }

    #[inline]
    fn execute_request(&mut self, request: &Request) -> Option<Outcome> {
        if !self
            .window
            .admit_request(request.id, request.body.expires_at_ms)
        {
            return None;
        }
        let mut result = RequestResult {
            request_id: *request.id,
            expires_at_ms: request.body.expires_at_ms,
            outcome: Outcome::Committed,
            operation_index: 0,
            first_receipt: ReceiptId(0),
            first_account: AccountId(0),
        };
        if let Signer::Account(signer) = request.body.signer
            && let Some(outcome) =
                (self.tables).try_reassign_receipt((signer, &request.key), &request.body.operations)
        {
            result.outcome = outcome;
            self.window.push_result(ResultRecord::from_result(&result));
            return Some(outcome);
        }
        Some(self.apply_request(request, result))
    }

    /// Applies `request` atomically, and records `result` with what that has determined.
    #[inline(never)]
    fn apply_request(&mut self, request: &Request, result: RequestResult) -> Outcome {
        let next_ids = self.tables.get_next_ids();
        let (block, governance) = (self.block, &mut *self.governance);
        let operations = request.body.operations.as_slice();
        let has_committed = |id: &RequestId| self.window.has_committed(id);
        let applied = (self.tables).apply_atomically(|tables| match request.body.signer {
            Signer::Account(signer) => tables.apply_account_request(
                (signer, &request.key),
                operations,
                Some(&has_committed),
            ),
            Signer::Operator(signer) => match operations {
                [Operation::Governance(payload)] => governance
                    .apply_request(block, signer, &request.key, &payload.0, tables)
                    .map_err(|outcome| (0, outcome)),
                _ => Err((0, Outcome::InvalidOperation)),
            },
        });
        let (operation_index, outcome) = applied.err().unwrap_or((0, Outcome::Committed));
        // A submission names the first ids of all its legs.
        let (first_receipt, first_account) = self.tables.select_created_ids(next_ids);
        self.window
            .push_result(ResultRecord::from_result(&RequestResult {
                outcome,
                operation_index: operation_index as u8,
                first_receipt,
                first_account,
                ..result
            }));
        self.push_inner_results();
        outcome
    }

    fn push_inner_results(&mut self) {
        for InnerResult { key, body, result } in self.tables.extensions.inner_results.drain(..) {
            let record = ResultRecord::from_result(&result);
            let result_index = (self.window).push_inner_result(record, self.block.timestamp_ms);
            (self.inner_requests).push(InnerRequest {
                result_index,
                key,
                body,
            });
        }
    }
}
