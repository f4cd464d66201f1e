//! Decoding, deduplication and atomic application of the requests of one block.

use std::sync::Arc;

use vidalia_governance::Governance;
use vidalia_types::{
    AccountId, Block, Operation, OperatorId, Outcome, ParsedBatch, PublicKey, RawRequest,
    ReceiptId, RequestBody, RequestId, RequestResult, Signer, decode,
    limits::{FORMAT_VERSION, MAX_EXPIRY_MS, MAX_OPERATIONS},
};

use crate::{
    KeyRole,
    error::require,
    keys::{KeyCheckBudget, count_new_keys},
    records::ResultRecord,
    tables::Tables,
    window::ResultWindow,
};

/// Number of requests that are decoded, and whose records are prefetched, before the first of them
/// is applied.
pub(crate) const PREFETCH_REQUESTS: usize = 32;

/// A request that is decodable and within its validity interval.
struct Request<'a> {
    id: &'a RequestId,
    lane: OperatorId,
    key: PublicKey,
    body: RequestBody,
}

/// The index of a rejected operation, and the reason.
type Rejection = (usize, Outcome);

/// The state that the requests of `block` change.
pub(crate) struct Execution<'a> {
    pub(crate) block: &'a Block,
    pub(crate) tables: &'a mut Tables,
    pub(crate) governance: &'a mut Governance,
    pub(crate) window: &'a mut ResultWindow,
}

impl Execution<'_> {
    /// Returns the outcome of each request of `batches`; `None` for a skipped one.
    pub(crate) fn execute_batches(mut self, batches: &[Arc<ParsedBatch>]) -> Vec<Option<Outcome>> {
        let request_count = batches.iter().map(|batch| batch.get_request_count()).sum();
        self.tables.rules = *self.governance.get_rules();
        self.window
            .begin_block(&self.tables.rules, self.block.timestamp_ms, request_count);
        let mut outcomes = Vec::with_capacity(request_count);
        let mut requests = batches.iter().flat_map(|batch| {
            std::iter::repeat(batch.get_batch().header.lane).zip(batch.iterate_requests())
        });
        let mut key_checks = KeyCheckBudget::default();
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
        let operations = &request.body.operations;
        let key_count = count_new_keys(operations);
        let (Signer::Account(id), 1..) = (request.body.signer, key_count) else {
            return self.execute_request(request).map(|(_, outcome)| outcome);
        };
        let sender = match self.tables.get_account(id) {
            Some(account) if account.key != request.key => (id, KeyRole::Recovery),
            _ => (id, KeyRole::Signing),
        };
        if !key_checks.has_room(request.lane, sender, key_count) {
            return None;
        }
        let (operation_index, outcome) = self.execute_request(request)?;
        let unproductive_count = match outcome {
            Outcome::Committed => (operations.iter().position(is_rotation))
                .map_or(0, |index| count_new_keys(&operations[index..=index])),
            _ => count_checked_keys(operations, (operation_index, outcome)),
        };
        key_checks.charge_checks(request.lane, sender, unproductive_count);
        Some(outcome)
    }

    #[inline]
    fn execute_request(&mut self, request: &Request) -> Option<(usize, Outcome)> {
        if !self
            .window
            .admit_request(request.id, request.body.expires_at_ms)
        {
            return None;
        }
        let next_receipt = self.tables.get_next_receipt_id();
        let next_account = self.tables.get_next_account_id();
        let (block, governance) = (self.block, &mut *self.governance);
        let applied = (self.tables).apply_atomically(|tables| match request.body.signer {
            Signer::Account(signer) => apply_account_request(tables, self.window, signer, request),
            Signer::Operator(signer) => match request.body.operations.as_slice() {
                [Operation::Governance(payload)] => governance
                    .apply_request(block, signer, &request.key, &payload.0, tables)
                    .map_err(|outcome| (0, outcome)),
                _ => Err((0, Outcome::InvalidOperation)),
            },
        });
        let (operation_index, outcome) = applied.err().unwrap_or((0, Outcome::Committed));
        let has_new_receipts = self.tables.get_next_receipt_id() > next_receipt;
        let has_new_accounts = self.tables.get_next_account_id() > next_account;
        self.window
            .push_result(ResultRecord::from_result(&RequestResult {
                request_id: *request.id,
                expires_at_ms: request.body.expires_at_ms,
                outcome,
                operation_index: operation_index as u8,
                first_receipt: if has_new_receipts {
                    next_receipt
                } else {
                    ReceiptId(0)
                },
                first_account: if has_new_accounts {
                    next_account
                } else {
                    AccountId(0)
                },
            }));
        Some((operation_index, outcome))
    }
}

#[inline]
fn apply_account_request(
    tables: &mut Tables,
    window: &ResultWindow,
    signer: AccountId,
    request: &Request,
) -> Result<(), Rejection> {
    let operations = &request.body.operations;
    // `KeyCheckBudget` charges a committed request for one rotation.
    let rotations = (operations.iter()).filter(|operation| is_rotation(operation));
    require(
        (1..=MAX_OPERATIONS).contains(&operations.len()) && rotations.count() <= 1,
        (0, Outcome::InvalidOperation),
    )?;
    let signer = (tables.get_account(signer))
        .filter(|account| account.key == request.key || account.recovery_key == Some(request.key))
        .ok_or((0, Outcome::WrongKey))?;
    operations
        .iter()
        .enumerate()
        .try_for_each(|(index, operation)| {
            let result = if let Operation::After(id) = operation
                && index == 0
                && request.key == signer.key
            {
                require(window.has_committed(id), Outcome::VersionConflict)
            } else {
                tables.apply_operation(&signer, &request.key, operation)
            };
            result.map_err(|outcome| (index, outcome))
        })
}

fn is_rotation(operation: &Operation) -> bool {
    matches!(operation, Operation::RotateKey { .. })
}

/// Returns the number of keys that were checked before `operations` were rejected.
fn count_checked_keys(operations: &[Operation], (index, outcome): Rejection) -> usize {
    count_new_keys(&operations[..index + usize::from(outcome == Outcome::InvalidKey)])
}
