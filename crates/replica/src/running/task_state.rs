//! What a running operator's background tasks keep between polls.

use vidalia_ledger::{LedgerResult, SnapshotWriter};
use vidalia_peers::RateLimiter;
use vidalia_sync::{Completion, SyncClient};
use vidalia_types::{Height, Now, OperatorId, Period};

/// A deferred snapshot continues at most this long after the saturation has ended.
const DEFERRAL_STEP_MS: u64 = 100;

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
    /// When `min_period` was last assigned.
    pub min_period_update_ms: u64,
    /// Until when `Frontend::is_saturated` holds.
    pub saturation_end_ms: u64,
}

/// A snapshot that is being written.
pub(super) struct PacedSnapshot {
    /// Absent while a job owns it.
    pub writer: Option<Box<SnapshotWriter>>,
    pub next_step_ms: u64,
    pub end_ms: u64,
    /// The time by which a saturation may still postpone the remaining steps.
    pub max_deferral_ms: u64,
}

impl PacedSnapshot {
    /// Lets the remaining steps run without pauses.
    pub(super) fn disable_pacing(&mut self) {
        (self.next_step_ms, self.end_ms, self.max_deferral_ms) = (0, 0, 0);
    }

    /// Postpones a step that is due at `now_ms` and all later ones, within `max_deferral_ms`.
    pub(super) fn defer_steps(&mut self, now_ms: u64) {
        if now_ms >= self.next_step_ms {
            let deferral_ms =
                (now_ms - self.next_step_ms + DEFERRAL_STEP_MS).min(self.max_deferral_ms);
            self.max_deferral_ms -= deferral_ms;
            self.next_step_ms += deferral_ms;
            self.end_ms += deferral_ms;
        }
    }
}

/// The requests of an unconfirmed operator. The nonce is of one instance of consensus,
/// which holds the certificates of the replies.
pub(super) struct WitnessRequests {
    pub nonce: u128,
    pub next_request_ms: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_snapshot() -> PacedSnapshot {
        PacedSnapshot {
            writer: None,
            next_step_ms: 1_000,
            end_ms: 9_000,
            max_deferral_ms: 5_000,
        }
    }

    /// Returns when the next step runs, if the operator is saturated until `saturation_end_ms`.
    fn find_step_ms(snapshot: &mut PacedSnapshot, saturation_end_ms: u64) -> u64 {
        let is_due = |now_ms: &u64| {
            if *now_ms < saturation_end_ms {
                snapshot.defer_steps(*now_ms);
            }
            *now_ms >= snapshot.next_step_ms
        };
        (0..20_000).step_by(25).find(is_due).unwrap()
    }

    #[test]
    fn postpone_snapshot_during_saturation_up_to_its_limit() {
        for (saturation_end_ms, expected_ms) in [(900, 1_000), (2_950, 3_000), (u64::MAX, 6_000)] {
            let mut snapshot = build_snapshot();
            assert_eq!(find_step_ms(&mut snapshot, saturation_end_ms), expected_ms);
            assert_eq!(snapshot.end_ms, expected_ms + 8_000);
        }
    }

    #[test]
    fn postpone_no_snapshot_for_which_a_download_waits() {
        let mut snapshot = build_snapshot();
        snapshot.disable_pacing();
        assert_eq!(find_step_ms(&mut snapshot, u64::MAX), 0);
    }
}
