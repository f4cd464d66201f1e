//! The owner of the state, which executes blocks.

use std::sync::Arc;

use parking_lot::{Mutex, Once, RwLock};
use vidalia_governance::Governance;
use vidalia_storage::TermsStore;
use vidalia_types::{
    Block, BlockDigest, BlockHash, BlockRecord, ChainPosition, Checkpoint, CountsCommitment,
    ExecutionRecord, Height, ParsedBatch, Period, ProtocolVersion, ResultDetails, SealedPeriods,
    StateRoot, StateSummary, is_frontier_height,
};

use crate::{
    LedgerError, LedgerReader, LedgerResult,
    counts::{CountsView, PendingCounts, build_counts_tree},
    execution::Execution,
    queries::LockLog,
    retired::RetiredFiles,
    shared_state::{LedgerContext, SharedState},
    signer_keys::SignerKeys,
    state::{StateParts, SystemState},
    views::{SnapshotView, StateView},
    window::ResultTree,
};

/// The state after the last executed block.
pub struct Ledger {
    pub(crate) shared: Arc<SharedState>,
    system: SystemState,
    /// The copy of `system.governance` that requests change.
    working_governance: Governance,
    summary: StateSummary,
    /// The counts to which `system` commits, unless they precede the loaded snapshot.
    counts_view: Option<CountsView>,
    pending_counts: PendingCounts,
    terms_store: TermsStore,
    origin: Origin,
}

/// Where the first state of a `Ledger` came from. The default is that of the genesis state.
#[derive(Default)]
pub(crate) struct Origin {
    /// Signs that state.
    pub(crate) checkpoint: Option<Checkpoint>,
    /// The periods after the snapshot's and up to that of `checkpoint`, if the log was applied.
    pub(crate) redone_periods: Option<SealedPeriods>,
}

impl Ledger {
    /// Returns the ledger with the verified `parts` and a view of its state.
    pub(crate) fn from_parts(context: &LedgerContext, parts: StateParts, origin: Origin) -> Self {
        let summary = parts.build_summary();
        let StateParts {
            system,
            mut tables,
            window,
            terms_store,
            missing_chunks,
            counts,
        } = parts;
        tables.rules = *system.governance.state.get_rules();
        tables.extensions.timestamp_ms = summary.timestamp_ms;
        tables
            .site_index
            .update(&tables.receipts, &tables.summaries);
        let (counts, pending_counts) = counts.unwrap_or_else(|| {
            let tree = build_counts_tree(summary.accounts.size as usize, &tables.receipts);
            (tree, PendingCounts::default())
        });
        let ledger = Self {
            summary,
            shared: Arc::new(SharedState {
                has_corruption: false.into(),
                context: context.clone(),
                signer_keys: RwLock::new(SignerKeys::new(
                    (summary.height, summary.timestamp_ms),
                    tables.accounts.get_records(),
                    system.table.clone(),
                )),
                pledge_locks: RwLock::new(LockLog::new(
                    summary.height,
                    &tables.extensions.table.list_locked_deals(),
                )),
                tables: RwLock::new(tables),
                window: RwLock::new(window),
                counts: RwLock::new(counts),
                views: Mutex::default(),
                block_proofs: Default::default(),
                terms: terms_store.get_reader(),
                retired: RetiredFiles {
                    damaged: Mutex::new(missing_chunks),
                    ..RetiredFiles::default()
                },
                holdings_once: Once::new(),
            }),
            working_governance: Governance::clone(&system.governance.state),
            system,
            counts_view: None,
            pending_counts,
            terms_store,
            origin,
        };
        let view = ledger.create_view();
        ledger
            .shared
            .views
            .lock()
            .push(view, ledger.find_overdue_snapshot().is_some());
        if let Some(checkpoint) = &ledger.origin.checkpoint {
            ledger.get_reader().record_checkpoint(checkpoint);
        }
        ledger
    }

    pub(crate) fn create_view(&self) -> SnapshotView {
        let recent = self.shared.window.read().get_recent_blocks().clone();
        let mut tables = self.shared.tables.write();
        let state = StateView {
            summary: self.summary,
            receipts: tables.receipts.create_view(),
            accounts: tables.accounts.create_view(),
            terms: tables.terms.create_view(),
            sites: tables.sites.get_list().clone(),
            governance: self.system.governance.clone(),
            system_leaves: self.system.hash_leaves(recent.blocks.len()),
            counts_commitment: self.system.counts,
            counts: self.counts_view.clone(),
        };
        SnapshotView {
            state: Arc::new(state),
            system: self.system.clone(),
            recent,
        }
    }

    /// Returns the periods that end between the last block and a block with `next_timestamp_ms`,
    /// except those that a restart has excluded.
    pub fn find_ended_periods(&self, next_timestamp_ms: u64) -> Option<SealedPeriods> {
        let first = Period::from_timestamp(self.summary.timestamp_ms);
        let next = Period::from_timestamp(next_timestamp_ms);
        let sealed = (self.summary.height > Height(0) && next > first).then(|| SealedPeriods {
            first,
            last: Period(next.0 - 1),
            height: self.summary.height,
            root: self.get_state_root(),
        });
        self.system
            .governance
            .state
            .get_exclusions()
            .restrict_periods(sealed?)
    }

    /// Returns `find_ended_periods`, and keeps a view of their state. Call it before executing the
    /// block with `next_timestamp_ms`.
    pub fn seal_periods(&mut self, next_timestamp_ms: u64) -> Option<SealedPeriods> {
        let sealed = self.find_ended_periods(next_timestamp_ms)?;
        let parameters = &self.system.governance.state.get_rules().parameters;
        let is_snapshot_due = sealed.is_snapshot_due(parameters.snapshot_interval_periods);
        let view = self.create_view();
        let (tables, mut views) = (self.shared.tables.read(), self.shared.views.lock());
        views.push(view, is_snapshot_due);
        views.evict_excess_views(&tables);
        Some(sealed)
    }

    /// Executes `block`, whose hash is `block_hash` and which lists `batches`. `UnsupportedVersion`
    /// leaves the ledger unchanged. Any other error means that the terms could not be stored; the
    /// ledger is unusable afterwards.
    ///
    /// # Panics
    /// If `block` does not have the next height.
    pub fn execute_block(
        &mut self,
        block: &Block,
        block_hash: BlockHash,
        batches: &[Arc<ParsedBatch>],
    ) -> LedgerResult<ExecutionRecord> {
        assert_eq!(block.height, self.summary.height.get_next(), "block height");
        let height = block.height;
        (self.working_governance.begin_block(block))
            .map_err(|cause| LedgerError::UnsupportedVersion { height, cause })?;
        if self.system.is_new_period(block) {
            self.commit_counts();
        }
        let mut tables = self.shared.tables.write();
        let mut window = self.shared.window.write();
        let frontier =
            is_frontier_height(block.height).then(|| self.system.blocks.get_roots().to_vec());
        let (mut inner_requests, savepoint) = (Vec::new(), tables.receipts.create_savepoint());
        let execution = Execution {
            block,
            tables: &mut tables,
            governance: &mut self.working_governance,
            window: &mut window,
            inner_requests: &mut inner_requests,
            has_counts: self.system.counts.is_some(),
        };
        let outcomes = execution.execute_batches(batches);
        let results = window.take_results();
        let window_block_count = window.get_recent_blocks().blocks.len() + 1;
        drop(window);

        let details =
            (results.iter().zip(0..)).filter_map(|(result, index)| result.get_detail(index));
        let details = ResultDetails::from_lists(details.collect(), inner_requests);
        let results = ResultTree::new(results);
        let record = BlockRecord {
            height: block.height,
            timestamp_ms: block.timestamp_ms,
            block_hash,
            parent_state_root: self.summary.compute_root(),
            results: results.get_head(),
        };
        (self.system).finish_block(block, &record, &mut self.working_governance);
        (self.shared.signer_keys.write()).apply_changes(block, &tables.accounts);
        tables.receipts.sort_changes();
        self.pending_counts.update(&tables.receipts, savepoint);
        tables.record_changes(block);
        (self.shared.pledge_locks.write())
            .record_block(block, tables.extensions.table.iterate_changed_deals());
        self.terms_store.append(&tables.commit())?;
        self.system.table = tables.extensions.table.get_view().clone();
        self.shared.signer_keys.write().system_table = self.system.table.clone();
        self.summary = self.system.build_summary(&tables, window_block_count);
        let digest = BlockDigest {
            registry_id: self.system.registry_id,
            record,
            state_root: self.get_state_root(),
        };
        (self.shared.block_proofs).record_block(digest, self.summary, &mut tables);
        drop(tables);

        self.shared.window.write().finish_block(digest, results);
        Ok(ExecutionRecord {
            digest,
            outcomes,
            details,
            frontier,
        })
    }

    /// Hashes the counts of the current state, with which a period ends, into the following states.
    fn commit_counts(&mut self) {
        let mut tree = self.shared.counts.write();
        let view = self
            .pending_counts
            .apply_to(&mut tree, self.summary.accounts.size);
        if (self.working_governance.get_rules()).has_version(ProtocolVersion::V2) {
            self.counts_view = Some(view);
            self.system.counts = Some(CountsCommitment {
                state_root: self.get_state_root(),
                counts: tree.get_head(),
            });
        }
    }

    pub fn get_position(&self) -> ChainPosition {
        self.system.position.clone()
    }

    pub fn get_summary(&self) -> &StateSummary {
        &self.summary
    }

    pub fn get_state_root(&self) -> StateRoot {
        self.summary.compute_root()
    }

    pub fn get_governance(&self) -> Arc<Governance> {
        self.system.governance.state.clone()
    }

    /// Returns the checkpoint of the loaded state; `None` for the genesis state.
    pub fn get_snapshot_checkpoint(&self) -> Option<Checkpoint> {
        self.origin.checkpoint
    }

    /// Returns the loaded state if it replaces a due snapshot that the last process did not finish.
    pub fn find_overdue_snapshot(&self) -> Option<SealedPeriods> {
        let parameters = &self.system.governance.state.get_rules().parameters;
        (self.origin.redone_periods)
            .filter(|periods| periods.is_snapshot_due(parameters.snapshot_interval_periods))
    }

    pub fn get_reader(&self) -> LedgerReader {
        LedgerReader {
            shared: self.shared.clone(),
        }
    }
}
