//! Runs the reads with which the signer reaches periods and blocks of any age.

use vidalia_checkpoint::{GroupSignature, Statement, StoredStatement, Subject};
use vidalia_storage::{SignedDigest, StorageResult, read_block_signature};
use vidalia_types::{Job, Now, Queue};

use super::{
    Running,
    completion::{LoadedStatements, RunningCompletion},
};
use crate::{Action, Capability, Restriction, host::Host, old_statements::read_statement};

/// With `MIN_LOAD_PAUSE_MS`, at most 80 old statements a second are read and signed.
const MAX_STATEMENTS_PER_JOB: usize = 8;
const MIN_LOAD_PAUSE_MS: u64 = 100;
/// A pause lasts this many times as long as the job before it, which bounds the use of a slow disk.
const LOAD_PAUSE_FACTOR: u64 = 3;
/// A job that has stalled says nothing about the disk afterwards.
const MAX_LOAD_PAUSE_MS: u64 = 3_000;
/// With less free space, no request stops pruning or starts a backfill, because its sender may be
/// faulty. It holds a snapshot, and what one request can add to the log at the peak load.
const MIN_RETENTION_FREE_BYTES: u64 = 8_000_000_000;

fn compute_load_pause_ms(job_duration_ms: u64) -> u64 {
    (LOAD_PAUSE_FACTOR * job_duration_ms).clamp(MIN_LOAD_PAUSE_MS, MAX_LOAD_PAUSE_MS)
}

impl Running {
    pub(super) fn poll_backlog(&mut self, host: &mut Host, now: Now) {
        if self
            .serving_state
            .get_restrictions()
            .contains(&Restriction::SigningOutage)
        {
            self.backlog.retain_results(now.monotonic_ms);
        }
        let is_on_time = self
            .serving_state
            .has_capability(Capability::PassHealthCheck);
        let Some(latest) = host.frontend.get_latest_checkpoint().filter(|_| is_on_time) else {
            return self.backlog.handle_outage();
        };
        let (log, signed) = (
            host.frontend.get_log(),
            (latest.period, self.snapshot_height),
        );
        if let Some(job) = self.backlog.try_start_read(
            now.monotonic_ms,
            (&log, self.governance.get_exclusions()),
            &self.signer,
            signed,
        ) {
            self.run_job(host, job, RunningCompletion::BacklogPage);
        }
    }

    pub(super) fn poll_statement_loads(&mut self, host: &mut Host, now: Now) {
        let start_ms = now.monotonic_ms;
        if start_ms < self.next_load_ms {
            return;
        }
        let subjects = self.signer.take_subjects_to_load(MAX_STATEMENTS_PER_JOB);
        if subjects.is_empty() {
            return;
        }
        self.next_load_ms = u64::MAX;
        let (log, exclusions) = (
            host.frontend.get_log(),
            self.governance.get_exclusions().clone(),
        );
        let (data, bulk) = (host.context.data.clone(), host.context.bulk.clone());
        let job = Job::new(Queue::Transfer, "read_statements", move || {
            let read = |subject| Ok((subject, read_statement(&log, &*bulk, &exclusions, subject)?));
            let statements = subjects
                .into_iter()
                .map(read)
                .collect::<StorageResult<_>>()?;
            Ok(LoadedStatements {
                start_ms,
                free_bytes: data.get_free_bytes()?.min(bulk.get_free_bytes()?),
                statements,
            })
        });
        self.run_job(host, job, RunningCompletion::Statements);
    }

    pub(super) fn finish_statement_load(
        &mut self,
        host: &Host,
        now: Now,
        loaded: LoadedStatements,
    ) {
        let duration_ms = now.monotonic_ms - loaded.start_ms;
        self.next_load_ms = now.monotonic_ms + compute_load_pause_ms(duration_ms);
        let has_space = loaded.free_bytes >= MIN_RETENTION_FREE_BYTES;
        for (subject, stored) in loaded.statements {
            let is_excluded = matches!(subject, Subject::Period(period) if self.governance.get_exclusions().contains_period(period));
            match stored {
                Some(StoredStatement {
                    statement: Statement::Block(digest),
                    signature,
                }) => match signature {
                    Some(signature) => {
                        (host.frontend).publish_block_signature(digest.record.height, signature)
                    }
                    None if digest.record.results.size > 0 && has_space => {
                        _ = self.backlog.try_extend_retention(now.monotonic_ms)
                    }
                    None => {}
                },
                // A quorum may need the share of this operator, which then needs the block.
                None if host.settings.should_prune_history
                    && has_space
                    && (self.missing_subjects).record_request(now.monotonic_ms, subject)
                    && self.backlog.try_extend_retention(now.monotonic_ms) =>
                {
                    self.repair.request_pruned_blocks(now)
                }
                _ => {}
            }
            self.signer
                .handle_loaded(now, subject, stored.filter(|_| !is_excluded));
        }
    }

    /// Reads the stored signatures of the blocks that the replay has left in memory.
    pub(super) fn read_recent_signatures(&mut self, host: &mut Host) {
        let (bulk, digests) = (
            host.context.bulk.clone(),
            host.frontend.list_recent_digests(),
        );
        let job = Job::new(Queue::Transfer, "read_signatures", move || {
            let read = |digest| Some((digest, read_block_signature(&*bulk, &digest)?));
            digests.into_iter().filter_map(read).collect()
        });
        self.run_job(host, job, RunningCompletion::StoredSignatures);
    }

    pub(super) fn restore_signatures(&mut self, host: &mut Host, signatures: Vec<SignedDigest>) {
        for (digest, signature) in signatures {
            let (statement, height) = (Statement::Block(digest), digest.record.height);
            if host.frontend.get_recent_block_digest(height) == Some(digest) {
                (self.signer).restore_signature(GroupSignature {
                    statement,
                    signature,
                });
                host.frontend.publish_block_signature(height, signature);
            }
        }
        host.actions.push(Action::Notify);
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn limit_pause_after_a_stalled_read() {
        let pauses_ms = [0, 200, 40_000].map(super::compute_load_pause_ms);
        assert_eq!(pauses_ms, [100, 600, 3_000]);
    }
}
