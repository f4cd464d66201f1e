//! Everything that clients can do, from any thread and without entering the core.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::RwLock;
use vidalia_governance::Governance;
use vidalia_guard::ServingConditions;
use vidalia_ledger::{LedgerError, LedgerReader, LedgerResult};
use vidalia_storage::{LogReader, StorageResult};
use vidalia_types::{
    Acknowledgment, BlockDigest, BlsSignature, Checkpoint, Exclusions, Height, Now, Period,
    ReceiptId, ReceiptProof, RegistryId, RequestId,
    api::ErrorCode,
    limits::{MAX_BACKLOG_PERIODS, MAX_EXPIRY_MS, PROOF_PERIOD_COUNT},
    signed_answer::MAX_VERSION_AGE_MS,
};

use crate::{
    Refusal, Restriction, ServingState, Status, Submission,
    admission::{Admission, PublishedState},
    block_reads::BlockReads,
    protocol_clock::ClockOrigin,
};

/// How long, in block time, a block's digest and signature stay in memory.
const RECENT_BLOCKS_MS: u64 = MAX_EXPIRY_MS + 30_000;
/// Most signatures of older blocks in memory; more than the signer retains at its highest rate.
const MAX_OLD_SIGNATURES: usize = 8_192;

/// What an operator knows about the outcome of a request.
#[derive(Debug)]
pub enum AcknowledgmentLookup {
    Ready(Box<Acknowledgment>),
    /// The request has executed, but its block is not signed yet. If that lasts, the driver sends
    /// `Input::RequestBlockSignature`.
    Unsigned(Height),
    Unknown,
}

/// Why a proof cannot be served.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("the operator is not caught up")]
    NotReady,
    #[error("the operator is behind the others")]
    Lagging,
    #[error("this operator has no checkpoint for the period")]
    NotSigned,
    #[error("this operator has no such signed block with results; a nonce creates one")]
    NoSignedBlock,
    #[error("this operator does not keep that part of the history")]
    Untracked,
    #[error(transparent)]
    Restricted(#[from] Restriction),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
}

impl ReadError {
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::NotReady | Self::Restricted(_) => ErrorCode::NotReady,
            Self::Lagging => ErrorCode::Overloaded,
            Self::NotSigned | Self::NoSignedBlock => ErrorCode::NotSigned,
            Self::Untracked | Self::Ledger(LedgerError::ViewUnavailable(_)) => {
                ErrorCode::PeriodExpired
            }
            Self::Ledger(
                LedgerError::UnknownReceipt(_)
                | LedgerError::UnknownAccount(_)
                | LedgerError::UnknownSite(_),
            ) => ErrorCode::NotFound,
            Self::Ledger(LedgerError::CountsNotActive(_)) => ErrorCode::Disabled,
            Self::Ledger(LedgerError::Storage(error)) if error.is_recoverable() => {
                ErrorCode::NotReady
            }
            Self::Ledger(error) if error.is_corruption() => ErrorCode::NotReady,
            Self::Ledger(_) => ErrorCode::Internal,
        }
    }
}

/// An operator that prunes backfills no checkpoint before period `first`, in which it last caught
/// up. Its signer may still receive one, until the `latest` is `PROOF_PERIOD_COUNT` periods later.
fn check_tracked_period(
    period: Period,
    first: Period,
    latest: Option<Period>,
) -> Result<(), ReadError> {
    if period >= first {
        Ok(())
    } else if latest < Some(Period(first.0 + PROOF_PERIOD_COUNT)) {
        Err(ReadError::NotReady)
    } else {
        Err(ReadError::Untracked)
    }
}

/// When the core learned that a block has executed.
#[derive(Clone, Copy, Debug)]
pub struct ExecutionTime {
    pub height: Height,
    /// The block's own time.
    pub timestamp_ms: u64,
    pub monotonic_ms: u64,
}

/// What the core has published. The lock is held only to copy from it.
#[derive(Default)]
struct Published {
    /// Each stalled read holds a clone.
    stalled_reads: Arc<()>,
    status: Arc<Status>,
    conditions: ServingConditions,
    /// Set once the log is replayed and no peer is known to be far ahead.
    ledger: Option<LedgerReader>,
    governance: Option<Arc<Governance>>,
    checkpoints: BTreeMap<Period, Checkpoint>,
    first_tracked_period: Period,
    blocks: BTreeMap<Height, (BlockDigest, Option<BlsSignature>)>,
    /// By ascending height. Only the first is older than `MAX_VERSION_AGE_MS`.
    execution_times: VecDeque<ExecutionTime>,
    /// Requested signatures of earlier blocks, in the order of their arrival.
    old_signatures: VecDeque<(Height, BlsSignature)>,
}

/// A handle for serving clients.
#[derive(Clone)]
pub struct Frontend {
    published: Arc<RwLock<Published>>,
    is_lagging: Arc<AtomicBool>,
    is_saturated: Arc<AtomicBool>,
    clock_origin: Arc<RwLock<ClockOrigin>>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) block_reads: Arc<BlockReads>,
    log: LogReader,
}

impl Frontend {
    /// Returns a frontend to which no core has published yet.
    pub fn new(registry_id: RegistryId, log: LogReader, secret_seed: [u8; 32]) -> Self {
        Self {
            published: Arc::default(),
            is_lagging: Arc::default(),
            is_saturated: Arc::default(),
            clock_origin: Arc::default(),
            admission: Arc::new(Admission::new(registry_id, secret_seed)),
            block_reads: Arc::default(),
            log,
        }
    }

    /// Checks the length, body, expiry and signature of each of `requests`, and the load. The
    /// driver passes the submission to the core.
    pub fn admit_requests(
        &self,
        now: Now,
        requests: &[&[u8]],
    ) -> (Vec<Result<RequestId, Refusal>>, Option<Submission>) {
        let state = PublishedState {
            serving_state: self.get_serving_state(now),
            ledger: self.get_ledger(),
            governance: self.get_governance(),
        };
        self.admission.admit_requests(now, requests, &state)
    }

    pub fn get_acknowledgment(&self, id: &RequestId) -> AcknowledgmentLookup {
        let Some((height, ledger)) = self
            .get_ledger()
            .and_then(|ledger| Some((ledger.find_result_height(id)?, ledger)))
        else {
            return AcknowledgmentLookup::Unknown;
        };
        let Some(signature) = self.get_block_signature(height) else {
            return AcknowledgmentLookup::Unsigned(height);
        };
        ledger
            .build_acknowledgment(id, signature)
            .map_or(AcknowledgmentLookup::Unknown, |acknowledgment| {
                AcknowledgmentLookup::Ready(Box::new(acknowledgment))
            })
    }

    /// Returns the signature of the block at `height` if it is in memory. For a block of any age in
    /// the log, `Input::RequestBlockSignature` fetches it.
    pub fn get_block_signature(&self, height: Height) -> Option<BlsSignature> {
        let published = self.published.read();
        match published.blocks.get(&height) {
            Some((_, signature)) => *signature,
            None => (published.old_signatures.iter())
                .rfind(|(other, _)| *other == height)
                .map(|(_, signature)| *signature),
        }
    }

    pub fn get_latest_checkpoint(&self) -> Option<Checkpoint> {
        self.published
            .read()
            .checkpoints
            .values()
            .next_back()
            .copied()
    }

    /// Returns the checkpoint of `period` if it is in memory, which recent ones are.
    pub fn get_recent_checkpoint(&self, period: Period) -> Option<Checkpoint> {
        self.published.read().checkpoints.get(&period).copied()
    }

    /// Returns the checkpoint of `period`; an old one is read from the disk.
    pub fn get_checkpoint(&self, period: Period) -> StorageResult<Option<Checkpoint>> {
        self.get_recent_checkpoint(period).map_or_else(
            || self.log.read_checkpoint(period),
            |checkpoint| Ok(Some(checkpoint)),
        )
    }

    /// Fails if `period` may be signed although this operator lacks its checkpoint.
    pub fn check_tracking(&self, period: Period) -> Result<(), ReadError> {
        let first = self.published.read().first_tracked_period;
        let latest = self.get_latest_checkpoint().map(|latest| latest.period);
        check_tracked_period(period, first, latest)
    }

    pub(crate) fn publish_first_tracked_period(&self, period: Period) {
        self.published.write().first_tracked_period = period;
    }

    /// Returns the digest of the block at `height` if it is in memory, which recent ones are.
    pub fn get_recent_block_digest(&self, height: Height) -> Option<BlockDigest> {
        self.get_recent_block(height).map(|(digest, _)| digest)
    }

    pub(crate) fn get_recent_block(
        &self,
        height: Height,
    ) -> Option<(BlockDigest, Option<BlsSignature>)> {
        self.published.read().blocks.get(&height).copied()
    }

    pub(crate) fn list_recent_digests(&self) -> Vec<BlockDigest> {
        let published = self.published.read();
        Vec::from_iter(published.blocks.values().map(|(digest, _)| *digest))
    }

    /// Returns the digest of the block at `height`; an old one is read from the disk.
    pub fn get_block_digest(&self, height: Height) -> StorageResult<Option<BlockDigest>> {
        self.get_recent_block_digest(height).map_or_else(
            || Ok(self.log.read_execution(height)?.map(|record| record.digest)),
            |digest| Ok(Some(digest)),
        )
    }

    /// Returns whether a block or checkpoint that the log lacks may still be fetched or repaired.
    pub fn is_repairing_history(&self) -> bool {
        self.log.has_damage() || !self.get_status().is_history_complete
    }

    /// Proves receipt `id` against the checkpoint of `period`, or else the latest one.
    pub fn prove_receipt(
        &self,
        id: ReceiptId,
        period: Option<Period>,
    ) -> Result<ReceiptProof, ReadError> {
        self.read_proof(period, |ledger, checkpoint| {
            ledger.prove_receipt(checkpoint, id)
        })
    }

    /// Calls `prove` with the checkpoint of `period`, or else the latest one. Corruption that it
    /// finds makes the operator repair its state from its peers.
    pub fn read_proof<T>(
        &self,
        period: Option<Period>,
        prove: impl FnOnce(&LedgerReader, &Checkpoint) -> LedgerResult<T>,
    ) -> Result<T, ReadError> {
        let ledger = self.get_ledger().ok_or(ReadError::NotReady)?;
        let checkpoint = match period {
            Some(period)
                if self.get_recent_checkpoint(period).is_none()
                    && self.log.is_period_archived(period) =>
            {
                return Err(LedgerError::ViewUnavailable(period).into());
            }
            Some(period) => self.get_checkpoint(period).map_err(LedgerError::from)?,
            None => self.get_latest_checkpoint(),
        };
        let result = prove(&ledger, &checkpoint.ok_or(ReadError::NotSigned)?);
        Self::report_corruption(&ledger, result)
    }

    pub(crate) fn report_corruption<T>(
        ledger: &LedgerReader,
        result: LedgerResult<T>,
    ) -> Result<T, ReadError> {
        if let Some(error) = result.as_ref().err().filter(|error| error.is_corruption()) {
            tracing::error!(%error, "local state is corrupt");
            // The ledger reports damaged files, which are repaired without a rebuild.
            let is_repairable = matches!(
                error,
                LedgerError::CorruptTerms { .. } | LedgerError::CorruptRetired { .. }
            );
            if !is_repairable {
                ledger.report_corruption();
            }
        }
        Ok(result?)
    }

    /// Returns the driver's `reading` with the protocol time, which the other methods expect.
    pub fn correct_clock_reading(&self, reading: Now) -> Now {
        self.clock_origin.read().correct_reading(reading)
    }

    pub(crate) fn publish_clock_origin(&self, origin: ClockOrigin) {
        *self.clock_origin.write() = origin;
    }

    /// Returns what the operator may do at `now`.
    pub fn get_serving_state(&self, now: Now) -> ServingState {
        let published = self.published.read();
        let latest_period = published.checkpoints.keys().next_back().copied();
        let mut state = (published.conditions).evaluate_state(latest_period, now.unix_ms);
        if Arc::strong_count(&published.stalled_reads) > 1 {
            state.add_restriction(Restriction::ReadsStalled);
        }
        state
    }

    /// Refuses a proof that any operator can give, while this one is behind the others. A quorum may be
    /// waiting for it, so it needs its cores to catch up.
    pub fn check_lag(&self) -> Result<(), ReadError> {
        match self.is_lagging.load(Relaxed) {
            true => Err(ReadError::Lagging),
            false => Ok(()),
        }
    }

    pub(crate) fn publish_lag(&self, is_lagging: bool) {
        self.is_lagging.store(is_lagging, Relaxed);
    }

    /// Returns whether consensus has recently lacked CPU or disk time, so that other work should wait.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated.load(Relaxed)
    }

    pub(crate) fn publish_saturation(&self, is_saturated: bool) {
        self.is_saturated.store(is_saturated, Relaxed);
    }

    /// Sets `Restriction::ReadsStalled` until the result is dropped.
    pub fn record_stalled_read(&self) -> Arc<()> {
        self.published.read().stalled_reads.clone()
    }

    /// Returns the timestamp of the last executed block, or 0 without one.
    pub fn get_executed_timestamp_ms(&self) -> u64 {
        match self.published.read().conditions {
            ServingConditions::Running {
                block_timestamp_ms, ..
            } => block_timestamp_ms,
            ServingConditions::Unavailable(_) => 0,
        }
    }

    /// Returns the height of the last executed block, or 0 without one.
    pub fn get_executed_height(&self) -> Height {
        let published = self.published.read();
        (published.blocks.keys().next_back().copied()).unwrap_or_default()
    }

    /// Returns the time of the first remembered block from `height` on.
    pub fn find_execution_time(&self, height: Height) -> Option<ExecutionTime> {
        let times = &self.published.read().execution_times;
        (times.get(times.partition_point(|time| time.height < height))).copied()
    }

    pub fn get_status(&self) -> Arc<Status> {
        self.published.read().status.clone()
    }

    /// Returns the status with the serving state at `now`, which also shows a stalled core.
    pub fn compute_current_status(&self, now: Now) -> Arc<Status> {
        let (mut status, state) = (self.get_status(), self.get_serving_state(now));
        // A restriction ends only with a new status, whose other fields agree with that.
        if (state.get_restrictions().iter())
            .any(|restriction| !status.restrictions.get_restrictions().contains(restriction))
        {
            Arc::make_mut(&mut status).set_serving_state(state);
        }
        status
    }

    pub fn get_governance(&self) -> Option<Arc<Governance>> {
        self.published.read().governance.clone()
    }

    /// Returns the ledger, which is not current after a start in a halt. An answer that names no period
    /// or height also needs a capability of `get_serving_state`.
    pub fn get_ledger(&self) -> Option<LedgerReader> {
        self.published.read().ledger.clone()
    }

    pub fn get_log(&self) -> LogReader {
        self.log.clone()
    }

    pub(crate) fn publish_status(&self, status: Status) {
        self.published.write().status = Arc::new(status);
    }

    pub(crate) fn publish_conditions(&self, conditions: ServingConditions) {
        if self.published.read().conditions != conditions {
            self.published.write().conditions = conditions;
        }
    }

    pub(crate) fn publish_ledger(&self, ledger: LedgerReader) {
        self.published.write().ledger = Some(ledger);
    }

    pub(crate) fn publish_governance(&self, governance: Arc<Governance>) {
        self.published.write().governance = Some(governance);
    }

    pub(crate) fn publish_checkpoint(&self, checkpoint: Checkpoint) {
        let checkpoints = &mut self.published.write().checkpoints;
        checkpoints.insert(checkpoint.period, checkpoint);
        if checkpoints.len() as u64 > MAX_BACKLOG_PERIODS {
            checkpoints.pop_first();
        }
    }

    pub(crate) fn publish_block(&self, now: Now, digest: BlockDigest) {
        let published = &mut *self.published.write();
        let (times, blocks) = (&mut published.execution_times, &mut published.blocks);
        times.truncate(times.partition_point(|time| time.height < digest.record.height));
        times.push_back(ExecutionTime {
            height: digest.record.height,
            timestamp_ms: digest.record.timestamp_ms,
            monotonic_ms: now.monotonic_ms,
        });
        while (times.get(1))
            .is_some_and(|time| time.monotonic_ms + MAX_VERSION_AGE_MS < now.monotonic_ms)
        {
            times.pop_front();
        }
        blocks.insert(digest.record.height, (digest, None));
        while let Some(oldest) = blocks.first_entry().filter(|oldest| {
            oldest.get().0.record.timestamp_ms + RECENT_BLOCKS_MS < digest.record.timestamp_ms
        }) {
            oldest.remove();
        }
    }

    pub(crate) fn publish_block_signature(&self, height: Height, signature: BlsSignature) {
        let mut published = self.published.write();
        if let Some((_, slot)) = published.blocks.get_mut(&height) {
            *slot = Some(signature);
            self.block_reads.signed_height.fetch_max(height.0, Relaxed);
            return;
        }
        published.old_signatures.push_back((height, signature));
        if published.old_signatures.len() > MAX_OLD_SIGNATURES {
            published.old_signatures.pop_front();
        }
    }

    /// Forgets the checkpoints and blocks of excluded periods.
    pub(crate) fn remove_excluded(&self, exclusions: &Exclusions) {
        let mut published = self.published.write();
        published
            .checkpoints
            .retain(|period, _| !exclusions.contains_period(*period));
        published
            .blocks
            .retain(|height, _| !exclusions.has_exclusion_above(*height));
        self.block_reads.signed_height.store(0, Relaxed);
    }

    /// Stops answering from a state that is about to be replaced.
    pub(crate) fn withdraw_state(&self) {
        let mut published = self.published.write();
        published.conditions = ServingConditions::Unavailable(Restriction::Syncing);
        (published.ledger, published.blocks) = (None, BTreeMap::new());
        published.execution_times.clear();
        self.publish_lag(false);
        self.publish_saturation(false);
        self.block_reads.signed_height.store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_no_period_unsigned_that_ended_before_a_catch_up() {
        for (period, latest, expected) in [
            (99, None, Some(ErrorCode::NotReady)),
            (99, Some(131), Some(ErrorCode::NotReady)),
            (99, Some(132), Some(ErrorCode::PeriodExpired)),
            (100, Some(131), None),
            (100, Some(132), None),
        ] {
            let result = check_tracked_period(Period(period), Period(100), latest.map(Period));
            let code = result.err().map(|error| error.get_code());
            assert_eq!(code, expected, "period {period}, latest {latest:?}");
        }
    }
}
