//! From committed blocks to the log, the ledger and sealed periods.

use vidalia_consensus::CommittedBlock;
use vidalia_storage::Record;
use vidalia_types::{Height, Now, SealedPeriods};

use super::{Rebuild, Running, completion::RunningCompletion};
use crate::{
    executor::{CompleteBlock, Event, Execution},
    host::Host,
    log_writer::Effect,
};

/// Records waiting for the disk at which execution pauses, which in turn stops votes and catch-up.
const MAX_WAITING_RECORDS: usize = 128;

impl Running {
    pub(super) fn handle_commit(&mut self, host: &mut Host, now: Now, commit: CommittedBlock) {
        host.guard.handle_commit(&commit.block, commit.hash);
        (host.probe).record_commit(&mut host.guard, now, commit.block.timestamp_ms);
        if host.guard.has_conflict() {
            return;
        }
        host.server.catch_up.record_commit(&commit);
        if self.catch_up.must_wait(&commit) {
            self.catch_up.push_block(commit);
        } else {
            self.enqueue_commit(host, commit);
        }
    }

    /// Logs `commit`, which has all of its batches, and queues it for execution.
    fn enqueue_commit(&mut self, host: &mut Host, commit: CommittedBlock) {
        let CommittedBlock {
            block,
            hash,
            certificate,
            batches,
        } = commit;
        let batches = Vec::from_iter(batches.into_iter().flatten());
        host.log.append_record(Record::Committed {
            block: block.clone(),
            batches: batches.clone(),
            certificate,
        });
        self.executor.enqueue_block(CompleteBlock {
            block,
            hash,
            batches,
        });
    }

    pub(super) fn poll_execution(&mut self, host: &mut Host) {
        while let Some(commit) = self.catch_up.pop_complete_block() {
            self.enqueue_commit(host, commit);
        }
        let next_timestamp_ms = self
            .catch_up
            .get_waiting_block()
            .map(|commit| commit.block.timestamp_ms);
        if host.log.get_waiting_record_count() < MAX_WAITING_RECORDS
            && let Some(job) = self
                .executor
                .try_start_job(next_timestamp_ms, |sealed| sign_periods(host, sealed))
        {
            self.run_job(host, job, RunningCompletion::Executed);
        }
    }

    pub(super) fn finish_execution(&mut self, host: &mut Host, now: Now, execution: Execution) {
        let (ledger, events) = self.executor.finish_job(execution);
        let governance = ledger.get_governance();
        (host.guard).handle_execution(&ledger.get_position(), governance.get_exclusions());
        let has_replay_ended = matches!(events.last(), Some(Event::ReplayEnded));
        let is_new_epoch = self.consensus.is_some()
            && governance.get_committee().epoch != self.governance.get_committee().epoch;
        let start_position = (has_replay_ended || is_new_epoch).then(|| ledger.get_position());
        let is_new_governance =
            self.consensus.is_some() && governance.get_revision() != self.governance.get_revision();
        let has_new_exclusion = governance.get_exclusions() != self.governance.get_exclusions();
        self.executed_round = ledger.get_position().round;
        (self.summary, self.governance) = (*ledger.get_summary(), governance);
        if has_new_exclusion {
            self.handle_new_exclusion(host, now);
        }
        self.repair.record_execution(self.summary.timestamp_ms);
        self.update_parameters(host);
        for event in events {
            match event {
                Event::Sealed(sealed) => {
                    sign_periods(host, sealed);
                    self.schedule_snapshot(host, sealed);
                }
                Event::ViewCreated(sealed) => self.schedule_snapshot(host, sealed),
                Event::Executed(record) => {
                    let (height, hash) =
                        (record.digest.record.height, record.digest.record.block_hash);
                    if !host.guard.check_block(height, hash) {
                        tracing::error!(%height, "the log holds another block than this operator has signed");
                        return self.abandon_diverged_state(host, self.summary.height);
                    }
                    self.executed_request_count += record.digest.record.results.size;
                    if !self.governance.get_exclusions().has_exclusion_above(height) {
                        self.signer.handle_executed(now, record.digest);
                        host.frontend.publish_block(now, record.digest);
                    }
                    host.log.append_record(Record::Executed(*record));
                }
                Event::BatchesExecuted(outcomes) => (self.consensus.iter_mut())
                    .for_each(|consensus| consensus.record_lane_outcomes(now, &outcomes)),
                Event::InvalidFinalBlock(height) => {
                    tracing::error!(%height, "a certified block ends the epoch although no switch is ready; a quorum of its vote keys is compromised");
                    return self.abandon_diverged_state(host, height);
                }
                Event::MismatchedLastBlock(height) => {
                    tracing::error!(%height, "the log holds another block than its certificate commits");
                    return self.abandon_diverged_state(host, height);
                }
                Event::UnlinkedBlock(height) => return self.handle_unlinked_block(host, height),
                Event::UncertifiedLastBlock(height) => host.guard.record_uncertified_block(height),
                Event::ReadsPinned => host.actions.push(crate::Action::Notify),
                Event::ReplayEnded => {
                    self.replayed_height = self.summary.height;
                    self.read_recent_signatures(host)
                }
            }
        }
        if is_new_governance || has_replay_ended {
            host.update_peers(&self.governance);
            host.frontend.publish_governance(self.governance.clone());
            host.log
                .defer_effect(Effect::ApplyGovernance(self.governance.clone()));
        }
        if let Some(position) = start_position {
            self.check_restart_blocks(host);
            self.start_consensus(host, now, position);
        }
        self.check_recorded_conflict(host);
        self.report_executed_state(host, now);
    }

    /// Returns the next height, while the peers supply neither that block nor a snapshot.
    pub fn find_unreplayed_height(&self) -> Option<Height> {
        let height = self.consensus.as_ref()?.get_committed_height();
        (height == self.summary.height && self.download.is_none()).then(|| height.get_next())
    }

    /// Ends consensus for a further replay, because the log has the block at `height` again.
    pub fn try_resume_replay(&mut self, host: &Host, height: Height) {
        if self.find_unreplayed_height() == Some(height)
            && (self.executor).try_resume_replay(host.frontend.get_log(), host.local.registry_id)
        {
            tracing::info!(%height, "the archive is available again; continuing the replay");
            self.consensus = None;
        }
    }

    /// The group has signed the snapshot, so a log that does not continue it is of another chain.
    /// At a later `height`, either of the two stored blocks may be wrong.
    fn handle_unlinked_block(&mut self, host: &mut Host, height: Height) {
        if height == self.snapshot_height.get_next() {
            tracing::error!(%height, "the log does not continue the snapshot: {}", crate::Restriction::ConflictingChain);
            host.guard.record_conflict();
        } else {
            tracing::error!(%height, "the log holds a block that is no child of the previous one");
            self.abandon_diverged_state(host, height);
        }
    }

    /// Distrusts what was executed after the latest snapshot, up to `height`, and rebuilds. The
    /// blocks themselves may be wrong, so the snapshot need not descend from them.
    pub(super) fn abandon_diverged_state(&mut self, host: &mut Host, height: Height) {
        self.mark_diverged_heights(host, height);
        self.start_rebuild(host, Rebuild::Diverged);
        self.required_ancestor = None;
    }

    pub(super) fn mark_diverged_heights(&self, host: &mut Host, height: Height) {
        let heights = self.snapshot_height.get_next()..height.get_next();
        host.log.append_record(Record::Diverged(heights));
    }

    fn schedule_snapshot(&mut self, host: &Host, sealed: SealedPeriods) {
        if sealed.is_snapshot_due(host.local.parameters.snapshot_interval_periods) {
            self.due_snapshot = Some(sealed);
        }
    }
}

/// Signs `sealed` only once it is durable, so that a restart cannot sign another root.
fn sign_periods(host: &mut Host, sealed: SealedPeriods) {
    host.log.append_record(Record::Sealed(sealed));
    host.log.defer_effect(Effect::SignPeriods(sealed));
}
