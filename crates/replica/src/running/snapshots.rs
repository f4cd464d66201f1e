//! Writes each due snapshot in small steps that are spread over time, so that it takes a small and
//! even share of the CPU and the disk from consensus.

use rand::RngExt;
use vidalia_ledger::{LedgerError, LedgerResult, SnapshotWriter};
use vidalia_storage::{StagedTerms, prune_block_signatures};
use vidalia_types::{Job, Now, Queue, limits::PERIOD_MS};

use super::{Rebuild, Running, completion::RunningCompletion, task_state::PacedSnapshot};
use crate::{FatalError, host::Host};

/// A snapshot takes a third of the snapshot interval, and at most this long. A longer time adds to
/// the replay after a restart, and shortens the time for which peers can fetch the snapshot.
/// A saturation can add as much again, because a quorum may be waiting for this operator.
const MAX_SNAPSHOT_DURATION_MS: u64 = 40_000;

/// The first step has a random delay of up to half the snapshot interval, and at most this long.
/// It removes a large file, which can stall `fsync`, and a quorum must not stall together.
const MAX_START_DELAY_MS: u64 = 15_000;

/// A snapshot file grows by the changes up to a limit, in percent of a new file. The random delay
/// adds up to 100 to it, so that operators write new files in different intervals.
const MIN_LENGTH_LIMIT_PERCENT: u64 = 150;

impl Running {
    pub(super) fn poll_snapshot(&mut self, host: &mut Host, now: Now) {
        let Some(snapshot) = &mut self.snapshot else {
            return self.try_start_snapshot(host, now);
        };
        if host.frontend.is_saturated() && snapshot.writer.is_some() {
            snapshot.defer_steps(now.monotonic_ms);
        }
        if let Some(writer) = snapshot
            .writer
            .take_if(|_| now.monotonic_ms >= snapshot.next_step_ms)
        {
            self.run_snapshot_step(host, writer);
        }
    }

    /// Starts the due snapshot if its checkpoint is signed. It would remove the files of a download.
    fn try_start_snapshot(&mut self, host: &mut Host, now: Now) {
        if self.download.is_none()
            && let Some(sealed) = self.due_snapshot
            && let Some(checkpoint) = host.frontend.get_recent_checkpoint(sealed.last)
            && checkpoint.root == sealed.root
        {
            (self.snapshot_height, self.due_snapshot) = (sealed.height, None);
            let interval_ms =
                PERIOD_MS.saturating_mul(host.local.parameters.snapshot_interval_periods);
            let max_delay_ms = (interval_ms / 2).min(MAX_START_DELAY_MS);
            let delay_ms = host.rng.random_range(0..=max_delay_ms);
            let start_ms = now.monotonic_ms + delay_ms;
            let duration_ms = (interval_ms / 3).min(MAX_SNAPSHOT_DURATION_MS);
            self.snapshot = Some(PacedSnapshot {
                writer: None,
                next_step_ms: start_ms,
                end_ms: start_ms + duration_ms,
                max_deferral_ms: duration_ms,
            });
            // The writer pins the view, which catch-up could otherwise evict during the delay.
            let reader = self.reader.clone();
            let max_length_percent =
                MIN_LENGTH_LIMIT_PERCENT + 100 * delay_ms / max_delay_ms.max(1);
            let job = Job::new(Queue::Background, "write_snapshot", move || {
                let writer = reader.start_snapshot(&checkpoint, max_length_percent)?;
                Ok(Some(Box::new(writer)))
            });
            self.run_job(host, job, RunningCompletion::SnapshotStep);
        }
    }

    fn run_snapshot_step(&mut self, host: &mut Host, mut writer: Box<SnapshotWriter>) {
        let maintenance = host.frontend.get_log().get_maintenance();
        let staged_terms = StagedTerms::new(host.context.bulk.clone());
        let bulk = host.context.bulk.clone();
        let should_prune = host.settings.should_prune_history;
        let scanned_height = self.backlog.get_scanned_height();
        let job = Job::new(Queue::Background, "write_snapshot", move || {
            match writer.write_step()? {
                None => return Ok(Some(writer)),
                Some(older_height) if should_prune => {
                    let height = older_height.min(scanned_height);
                    maintenance.prune_below(height)?;
                    prune_block_signatures(&*bulk, height)?
                }
                Some(older_height) => maintenance.move_below(older_height)?,
            }
            staged_terms.remove_segments()?;
            Ok(None)
        });
        self.run_job(host, job, RunningCompletion::SnapshotStep);
    }

    /// Takes back the writer from a job; `None` means that the snapshot is complete.
    pub(super) fn finish_snapshot_step(
        &mut self,
        host: &Host,
        now: Now,
        result: LedgerResult<Option<Box<SnapshotWriter>>>,
    ) -> Result<(), FatalError> {
        match (result, self.snapshot.take()) {
            (Ok(Some(writer)), Some(snapshot)) => {
                let ready_ms = snapshot.next_step_ms.max(now.monotonic_ms);
                let pause_ms = snapshot.end_ms.saturating_sub(ready_ms)
                    / (writer.get_remaining_step_count() as u64 + 1);
                self.snapshot = Some(PacedSnapshot {
                    writer: Some(writer),
                    next_step_ms: ready_ms + pause_ms,
                    ..snapshot
                });
            }
            (Ok(_), _) => {}
            (Err(LedgerError::ViewUnavailable(period)), _) => {
                tracing::warn!(%period, "skipped a snapshot whose state is no longer kept")
            }
            (Err(error), _) if error.is_corruption() => {
                tracing::error!(%error, "local state is corrupt");
                self.start_rebuild(host, Rebuild::Corrupt);
            }
            (Err(error), _) => return Err(error.into()),
        }
        Ok(())
    }
}
