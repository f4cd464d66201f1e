//! What a running operator's background tasks keep between polls.

use vidalia_ledger::{LedgerResult, SnapshotWriter};
use vidalia_peers::RateLimiter;
use vidalia_sync::{Completion, SyncClient};
use vidalia_types::{Height, Now, OperatorId, Period};

pub(crate) struct Download {
    pub client: Box<SyncClient>,
    /// The height of the offer that started the download, which ends if blocks reach it first.
    pub height: Height,
    /// The jobs that have started. The client also counts those that only its next poll returns.
    pub running_job_count: usize,
}

impl Download {
    pub(super) fn finish_job(&mut self, now: Now, completion: Completion) -> LedgerResult<()> {
        self.running_job_count -= 1;
        self.client.handle_completion(now, completion)
    }
}

/// The rates of the newcomers at this member. A token is one millisecond of a rate.
pub(super) struct ForwardLimiter(pub RateLimiter<Option<OperatorId>>);

impl Default for ForwardLimiter {
    fn default() -> Self {
        Self(RateLimiter::new(1_000, 1_000))
    }
}

/// What the serving state depends on besides the present: how recently the operator was behind.
#[derive(Default)]
pub(super) struct RecoveryProgress {
    /// Whether the state has been current since it was loaded.
    pub has_caught_up: bool,
    /// Since when consensus has run without a peer that is known to be far ahead.
    pub level_since_ms: Option<u64>,
    /// See `ServingConditions::Running`.
    pub min_period: Period,
}

/// A snapshot that is being written.
pub(super) struct PacedSnapshot {
    /// Absent while a job owns it.
    pub writer: Option<Box<SnapshotWriter>>,
    pub next_step_ms: u64,
    pub end_ms: u64,
}

impl PacedSnapshot {
    /// Lets the remaining steps run without pauses.
    pub(super) fn disable_pacing(&mut self) {
        (self.next_step_ms, self.end_ms) = (0, 0);
    }
}

/// The requests of an unconfirmed operator. The nonce is of one instance of consensus,
/// which holds the certificates of the replies.
pub(super) struct WitnessRequests {
    pub nonce: u128,
    pub next_request_ms: u64,
}
