//! The executed requests of a logged block, and the changes that they made.

use vidalia_storage::LogReader;
use vidalia_types::{
    AccountId, Batch, ExecutionRecord, Height, Outcome, RawRequest, ReceiptId, RequestId,
    ResultDetail, decode,
    queries::{Change, ChangeKind, PastResult, get_first_cursor},
};
use vidalia_verify::iterate_changes;

use crate::{HistoryError, HistoryResult, reconstruction::recover_ids, signers::SignerTracker};

pub(crate) struct ExecutedBlock {
    pub(crate) execution: ExecutionRecord,
    pub(crate) batches: Vec<Batch>,
    details: Vec<ResultDetail>,
}

/// A request that has an outcome.
pub(crate) struct ExecutedRequest<'a> {
    block: &'a ExecutedBlock,
    pub(crate) raw: RawRequest<'a>,
    outcome: Outcome,
    detail: ResultDetail,
    /// Without their cursor and request id, which `ExecutedBlock::collect_changes` adds.
    pub(crate) changes: &'a [Change],
}

/// Returns the execution record at `height`, or the reason for its absence.
pub(crate) fn read_execution(log: &LogReader, height: Height) -> HistoryResult<ExecutionRecord> {
    if height > log.get_executed_height() {
        return Err(HistoryError::Behind(height));
    }
    log.read_execution(height)?
        .ok_or(HistoryError::Pruned(height))
}

impl ExecutedBlock {
    pub(crate) fn read(log: &LogReader, height: Height) -> HistoryResult<Self> {
        let execution = read_execution(log, height)?;
        let batches = if execution.outcomes.is_empty() {
            Vec::new()
        } else {
            log.read_batches(height)?
                .ok_or(HistoryError::Pruned(height))?
        };
        Ok(Self {
            details: recover_ids(log, &execution, &batches)?,
            execution,
            batches,
        })
    }

    pub(crate) fn get_payload_bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.payload.len()).sum()
    }

    /// Calls `visit` for each request with an outcome, in order.
    pub(crate) fn visit_requests(&self, mut visit: impl FnMut(&ExecutedRequest)) {
        let mut details = self.details.iter().copied().peekable();
        let (mut changes, mut signers) = (Vec::new(), SignerTracker::default());
        for ((raw, outcome), index) in self.execution.iterate_requests(&self.batches).zip(0..) {
            let detail = details
                .next_if(|detail| detail.result_index == index)
                .unwrap_or_default();
            changes.clear();
            if outcome == Outcome::Committed
                && let Ok(body) = decode(raw.get_body())
            {
                let record = &self.execution.digest.record;
                changes.extend(iterate_changes(
                    (raw.get_public_key(), &body),
                    record,
                    detail.first_receipt,
                    detail.first_account,
                ));
                let registry_id = &self.execution.digest.registry_id;
                signers.add_signers(registry_id, (raw.get_public_key(), &body), &mut changes);
            }
            visit(&ExecutedRequest {
                block: self,
                raw,
                outcome,
                detail,
                changes: &changes,
            });
        }
    }

    /// Appends to `selected`, until it has `limit` items, the changes from `first_cursor` on for
    /// which `is_match` holds.
    pub(crate) fn collect_changes(
        &self,
        first_cursor: u64,
        limit: usize,
        is_match: impl Fn(&Change) -> bool,
        selected: &mut Vec<Change>,
    ) {
        let mut cursors = get_first_cursor(self.execution.digest.record.height)..;
        self.visit_requests(|request| {
            let mut request_id = None;
            for (change, cursor) in request.changes.iter().zip(&mut cursors) {
                if cursor >= first_cursor && selected.len() < limit && is_match(change) {
                    let request_id = *request_id.get_or_insert_with(|| request.compute_id());
                    selected.push(Change {
                        cursor,
                        request_id,
                        ..change.clone()
                    });
                }
            }
        });
    }
}

impl ExecutedRequest<'_> {
    pub(crate) fn compute_id(&self) -> RequestId {
        self.raw
            .compute_id(&self.block.execution.digest.registry_id)
    }

    pub(crate) fn to_result(&self) -> PastResult {
        let record = &self.block.execution.digest.record;
        let find_new_receipt = |change: &Change| {
            let issued = change.receipt.filter(|_| change.kind == ChangeKind::Issue);
            issued.or(change.parts.first().copied())
        };
        PastResult {
            outcome: self.outcome,
            height: record.height,
            timestamp_ms: record.timestamp_ms,
            // The submission of a deal has the ids of its legs, but none of their changes.
            first_receipt: (self.changes.iter().find_map(find_new_receipt))
                .or(Some(self.detail.first_receipt).filter(|id| *id != ReceiptId(0))),
            first_account: Some(self.detail.first_account).filter(|id| *id != AccountId(0)),
        }
    }
}
