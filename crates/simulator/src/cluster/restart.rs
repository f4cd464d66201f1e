//! Administrators who restart the registry.

use std::sync::Arc;

use vidalia_ledger::LedgerContext;
use vidalia_replica::{
    Endorsement, RestartError, RestartFile, SignedBlockFile, StoppedOperator, draft_restart,
};
use vidalia_storage::FileSystem;
use vidalia_types::OperatorId;

use super::Cluster;
use crate::{OperatorSet, Property, Violation};

impl From<RestartError> for Violation {
    fn from(error: RestartError) -> Self {
        Property::Recovery.build_violation(format!("the restart fails: {error}"))
    }
}

impl Cluster<'_> {
    /// Opens the directories of the stopped `operator`, as the restart commands do.
    pub fn open_stopped_operator(
        &self,
        operator: OperatorId,
    ) -> Result<StoppedOperator, RestartError> {
        let disks = &self.machines[usize::from(operator.0)].disks;
        let context = LedgerContext {
            genesis: self.genesis.clone(),
            data: disks.get_data(),
            bulk: disks.get_bulk(),
        };
        let secrets = Arc::new(disks.secrets.clone());
        StoppedOperator::open(
            &context,
            self.checker.scheme.clone(),
            secrets,
            disks.witness.clone(),
            None,
        )
    }

    /// Returns the document for the reports of the stopped `operators`.
    pub fn draft_restart(&self, operators: &OperatorSet) -> Result<RestartFile, RestartError> {
        let build_report = |id: &OperatorId| {
            self.open_stopped_operator(*id)?
                .build_report(self.queue.now_ms)
        };
        draft_restart(
            &operators
                .iter()
                .map(build_report)
                .collect::<Result<Vec<_>, _>>()?,
            self.queue.now_ms,
        )
    }

    /// Has the stopped `operators` draft, endorse and apply a document. The checker then forgets the
    /// blocks that it declares lost, but none of their shares and checkpoints.
    pub fn restart_registry(
        &mut self,
        operators: &OperatorSet,
    ) -> Result<(RestartFile, Vec<Endorsement>), RestartError> {
        let (file, now_ms) = (self.draft_restart(operators)?, self.queue.now_ms);
        tracing::warn!(document = ?file.document, "registry restarts");
        let endorse_document = |id: &OperatorId| {
            self.open_stopped_operator(*id)?
                .endorse_document(&file, now_ms)
        };
        let endorsements = operators
            .iter()
            .map(endorse_document)
            .collect::<Result<Vec<_>, _>>()?;
        for operator in operators {
            self.open_stopped_operator(*operator)?
                .apply_document(&file, &endorsements)?;
        }
        self.checker.record_restart(&file.document);
        self.expects_future_periods = false;
        if !file.document.excluded_periods.is_empty() {
            self.readers.cancel_reads(now_ms);
            self.writes.acknowledged.clear();
            for key in Vec::from_iter(self.writes.pending.keys().copied()) {
                self.writes.remove_write(key, now_ms);
            }
        }
        Ok((file, endorsements))
    }

    /// Follows the runbook for each of the stopped `endorsers` that has signed the handover of a final
    /// block which their document must abandon.
    pub(crate) fn remove_lost_final_records(
        &mut self,
        endorsers: &OperatorSet,
    ) -> Result<(), RestartError> {
        let document = self.draft_restart(endorsers)?.document;
        for operator in endorsers.iter().filter(|_| !document.is_base_final) {
            let disks = &mut self.machines[usize::from(operator.0)].disks;
            let secrets = Arc::new(disks.secrets.copy_files());
            let block = SignedBlockFile::open(secrets, document.registry_id)?.get_block();
            if block.is_final && block.epoch == document.epoch {
                tracing::warn!(%operator, "the record of a lost final block is removed");
                disks.secrets.remove_file("signed-block.public")?;
                disks.secrets.sync_directory()?;
                disks.lose_witness();
            }
        }
        Ok(())
    }

    /// Restarts the running `operators` together, with clocks that are `error_ms` ahead.
    pub fn start_with_future_clocks(
        &mut self,
        operators: &OperatorSet,
        error_ms: i64,
    ) -> Result<(), Violation> {
        self.expects_future_periods = true;
        operators.iter().try_for_each(|operator| {
            self.set_clock_error(*operator, error_ms);
            self.restart_with_clock_error(*operator)
        })
    }

    /// Runs until `operators` have executed the same height for 1 s without a rebuild, as in a halted registry.
    pub fn run_until_halted(&mut self, operators: &OperatorSet) -> Result<(), Violation> {
        let (mut last_heights, mut since_ms) = (Vec::new(), 0);
        self.run_until(60_000, |cluster| {
            let find_height = |id: &OperatorId| {
                let status = cluster.get_frontend(*id)?.get_status();
                (status.consensus.is_some() && status.sync.is_none()).then_some(status.height)
            };
            let heights = Vec::from_iter(operators.iter().map(find_height));
            if heights != last_heights
                || heights
                    .iter()
                    .any(|height| height.is_none() || *height != heights[0])
            {
                (last_heights, since_ms) = (heights, cluster.queue.now_ms);
            }
            cluster.queue.now_ms >= since_ms + 1_000
        })
    }

    /// Lets clients create requests again.
    pub(crate) fn resume_load(&mut self) {
        self.load_ms = u64::MAX;
    }
}
