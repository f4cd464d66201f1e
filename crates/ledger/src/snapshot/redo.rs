//! Advances a loaded snapshot to the newest checkpoint of the log, without hashing its records.
//!
//! The log has the outcome of every request, so only the effects of committed ones are applied, and
//! only the blocks that stay in the result window get request ids. Nothing read from the log is
//! trusted: the caller compares the resulting root with the checkpoint's.
//! See `journal/decisions/restart.md`.

use std::ops::RangeInclusive;

use vidalia_governance::Governance;
use vidalia_merkle::try_pipeline_tasks;
use vidalia_storage::{LogReader, StorageResult, ignore_unreadable};
use vidalia_types::{
    AccountId, Block, BlockDigest, ByteString, Checkpoint, CountsCommitment, ExecutionRecord,
    Height, INNER_EXPIRY_MS, Operation, OperatorId, Outcome, Period, ProtocolVersion, PublicKey,
    RawRequest, RequestBody, RequestResult, ResultDetail, ResultDetails, Signer, decode,
};

use crate::{
    LedgerError, LedgerResult,
    counts::{PendingCounts, build_counts_tree},
    error::require,
    records::ResultRecord,
    state::StateParts,
    window::{MIN_PARALLEL_RESULTS, PREFETCH_REQUESTS, ResultTree, is_in_window},
};

/// The logged blocks between a snapshot and `checkpoint`.
pub(super) struct Redo<'a> {
    log: &'a LogReader,
    heights: RangeInclusive<u64>,
    result_count: u64,
    /// The period of the first block.
    pub(super) first_period: Period,
    pub(super) checkpoint: Checkpoint,
    /// The timestamp of the last block.
    pub(super) timestamp_ms: u64,
}

enum Effect {
    /// A committed request, whose application derives its inner requests again.
    Request(AccountId, PublicKey, Vec<Operation>),
    /// Such a request with one operation. A list would be a cache miss, and be freed by another thread.
    Operation(AccountId, PublicKey, Operation),
    /// A rejected governance request can change the state too.
    Governance(OperatorId, PublicKey, ByteString),
}

struct DecodedBlock {
    block: Block,
    payload_bytes: usize,
    digest: BlockDigest,
    effects: Vec<Effect>,
    /// Absent if the block leaves the window before the checkpoint.
    results: Option<ResultTree>,
}

impl<'a> Redo<'a> {
    /// Returns `None` unless `log` has the execution records from `snapshot_height` up to a later
    /// state with a checkpoint.
    pub(super) fn find_newest(
        log: &'a LogReader,
        snapshot_height: Height,
    ) -> StorageResult<Option<Self>> {
        let (mut newest, mut first_period, mut result_count) = (None, None, 0);
        let first_height = snapshot_height.0 + 1;
        for height in first_height..=log.get_executed_height().0 {
            let Some(ExecutionRecord {
                digest,
                details: ResultDetails::Listed(_) | ResultDetails::Extended(..),
                ..
            }) = ignore_unreadable(log.read_execution(Height(height)))?.flatten()
            else {
                break;
            };
            result_count += digest.record.results.size;
            let timestamp_ms = digest.record.timestamp_ms;
            let period = Period::from_timestamp(timestamp_ms);
            let first_period = *first_period.get_or_insert(period);
            if let Some(checkpoint) = ignore_unreadable(log.read_checkpoint(period))?.flatten()
                && checkpoint.root == digest.state_root
            {
                newest = Some(Self {
                    log,
                    heights: first_height..=height,
                    result_count,
                    first_period,
                    checkpoint,
                    timestamp_ms,
                });
            }
        }
        Ok(newest)
    }

    /// Applies the blocks to `state`, whose receipts and accounts stay uncommitted.
    pub(super) fn apply_blocks(&self, state: &mut StateParts) -> LedgerResult<()> {
        let mut governance = Governance::clone(&state.system.governance.state);
        try_pipeline_tasks(
            self.result_count >= MIN_PARALLEL_RESULTS,
            self.heights.clone().map(Height),
            |height| {
                self.read_block(height)?
                    .ok_or(LedgerError::InvalidLog { height })
            },
            |block| self.apply_block(block, &mut governance, state),
        )
    }

    fn read_block(&self, height: Height) -> StorageResult<Option<DecodedBlock>> {
        let (Some((block, _)), Some(batches), Some(execution)) = (
            self.log.read_block(height)?,
            self.log.read_batches(height)?,
            self.log.read_execution(height)?,
        ) else {
            return Ok(None);
        };
        let executed = execution.iterate_requests(&batches);
        let has_results = is_in_window(&execution.digest.record, self.timestamp_ms);
        let payload_bytes = batches.iter().map(|batch| batch.payload.len()).sum();
        Ok(decode_block(
            (block, payload_bytes),
            &execution,
            executed,
            has_results,
        ))
    }

    fn apply_block(
        &self,
        decoded: DecodedBlock,
        governance: &mut Governance,
        state: &mut StateParts,
    ) -> LedgerResult<()> {
        let DecodedBlock {
            block,
            payload_bytes,
            digest,
            effects,
            results,
        } = decoded;
        let check_log = |is_valid| {
            require(
                is_valid,
                LedgerError::InvalidLog {
                    height: block.height,
                },
            )
        };
        let StateParts { system, tables, .. } = state;
        check_log(!block.is_final || governance.is_switch_ready())?;
        check_log(governance.begin_block(&block).is_ok())?;
        // Only the last commitment is part of the checkpoint's state.
        if system.is_new_period(&block)
            && Period::from_timestamp(block.timestamp_ms) == self.checkpoint.period
            && governance.get_rules().has_version(ProtocolVersion::V2)
        {
            let account_count = tables.accounts.get_records().len();
            let tree = build_counts_tree(account_count, &tables.receipts);
            system.counts = Some(CountsCommitment {
                state_root: digest.record.parent_state_root,
                counts: tree.get_head(),
            });
            state.counts = Some((tree, PendingCounts::default()));
        }
        let savepoint = tables.receipts.create_savepoint();
        // A request with an extension has committed only if the system tree had the counts.
        tables.begin_block((&block, payload_bytes), governance, true);
        for (index, effect) in effects.iter().enumerate() {
            let find_target = |distance: usize| match effects.get(index + distance)? {
                Effect::Operation(_, _, later) => later.get_definition().target,
                Effect::Request(..) | Effect::Governance(..) => None,
            };
            if let Some(target) = find_target(PREFETCH_REQUESTS) {
                tables.receipts.prefetch_record(target.id.0 as usize);
            }
            if let Some(target) = find_target(PREFETCH_REQUESTS / 2) {
                tables.receipts.prefetch_sparse_record(target.id.0 as usize);
            }
            match effect {
                Effect::Request(id, key, operations) => {
                    check_log(tables.redo_account_request((*id, key), operations).is_ok())?;
                }
                Effect::Operation(id, key, operation) => {
                    let operations = std::slice::from_ref(operation);
                    check_log(tables.redo_account_request((*id, key), operations).is_ok())?;
                }
                Effect::Governance(signer, key, payload) => {
                    _ = tables.apply_atomically(|tables| {
                        governance.apply_request(&block, *signer, key, &payload.0, tables)
                    });
                }
            }
        }
        if let Some((_, pending_counts)) = &mut state.counts {
            pending_counts.update(&tables.receipts, savepoint);
        }
        system.finish_block(&block, &digest.record, governance);
        (tables.changes).record_block(block.height, tables.receipts.iterate_overwrites());
        state.terms_store.append(&tables.commit_without_records())?;
        system.table = tables.extensions.table.get_view().clone();
        state.window.restore_block(digest, results);
        Ok(())
    }
}

/// Returns `None` if one of the `executed` requests does not decode.
fn decode_block<'a>(
    (block, payload_bytes): (Block, usize),
    execution: &ExecutionRecord,
    executed: impl Iterator<Item = (RawRequest<'a>, Outcome)>,
    has_results: bool,
) -> Option<DecodedBlock> {
    let mut details = execution.details.get_listed()?.iter().copied().peekable();
    let mut effects = Vec::with_capacity(execution.outcomes.len());
    let mut results = has_results.then(|| Vec::with_capacity(execution.outcomes.len()));
    for ((raw, outcome), index) in executed.zip(0..) {
        let body: RequestBody = decode(raw.get_body()).ok()?;
        if let Some(results) = &mut results {
            let detail: ResultDetail =
                (details.next_if(|detail| detail.result_index == index)).unwrap_or_default();
            results.push(ResultRecord::from_result(&RequestResult {
                request_id: raw.compute_id(&execution.digest.registry_id),
                expires_at_ms: body.expires_at_ms,
                outcome,
                operation_index: detail.operation_index,
                first_receipt: detail.first_receipt,
                first_account: detail.first_account,
            }));
        }
        match (body.signer, body.operations.as_slice()) {
            (Signer::Account(signer), _)
                if outcome == Outcome::Committed && body.expires_at_ms != INNER_EXPIRY_MS =>
            {
                let key = raw.get_public_key();
                effects.push(match <[_; 1]>::try_from(body.operations) {
                    Ok([operation]) => Effect::Operation(signer, key, operation),
                    Err(operations) => Effect::Request(signer, key, operations),
                });
            }
            (Signer::Operator(signer), [Operation::Governance(payload)]) => {
                effects.push(Effect::Governance(
                    signer,
                    raw.get_public_key(),
                    payload.clone(),
                ));
            }
            _ => {}
        }
    }
    Some(DecodedBlock {
        block,
        payload_bytes,
        digest: execution.digest,
        effects,
        results: results.map(ResultTree::new),
    })
}
