//! The states at the ends of recent periods.

use std::{collections::VecDeque, sync::Arc};

use vidalia_merkle::{LogView, TreeView};
use vidalia_types::{
    Checkpoint, CountsCommitment, Hash, Period, StateRoot, StateSummary,
    limits::{PERIOD_MS, PROOF_PERIOD_COUNT},
};

use crate::{
    LedgerError, LedgerResult, counts::CountsView, sites::SiteList, state::SystemState,
    system_table::SystemView, tables::Tables, window::RecentBlocks,
};

/// Number of newest views that may still lack a checkpoint. They are kept in addition to
/// `PROOF_PERIOD_COUNT`, and any of them can be written as a snapshot.
const NEWEST_VIEW_COUNT: usize = 3;
const MAX_VIEWS: usize = PROOF_PERIOD_COUNT as usize + NEWEST_VIEW_COUNT;
/// The ordering rate allows 139 bytes for each request, and the shortest change of a receipt takes
/// 13. Views are therefore evicted only if blocks exceed that rate.
const MAX_CHANGES_PER_REQUEST: u64 = 11;
/// A view other than the newest ones loses its system table once later blocks have replaced this much.
const MAX_REPLACED_TABLE_BYTES: u64 = 128 << 20;

/// What proofs need of a past state.
pub(crate) struct StateView {
    pub(crate) summary: StateSummary,
    pub(crate) receipts: Arc<TreeView>,
    pub(crate) accounts: Arc<TreeView>,
    pub(crate) terms: LogView,
    pub(crate) sites: Arc<SiteList>,
    pub(crate) governance: crate::state::GovernanceTree,
    pub(crate) system_leaves: Vec<Hash>,
    pub(crate) counts_commitment: Option<CountsCommitment>,
    /// Absent if the counted state precedes the loaded snapshot.
    pub(crate) counts: Option<CountsView>,
}

/// What a snapshot needs of a past state. Keeping it for every view would double the memory of the
/// result window.
pub(crate) struct SnapshotView {
    pub(crate) state: Arc<StateView>,
    pub(crate) system: SystemState,
    pub(crate) recent: RecentBlocks,
}

struct Entry {
    root: StateRoot,
    state: Arc<StateView>,
    system_table: Option<SystemView>,
    snapshot: Option<Arc<SnapshotView>>,
    is_snapshot_due: bool,
}

/// The last `MAX_VIEWS` views, and those of the last checkpoints while signing lags, oldest first.
#[derive(Default)]
pub(crate) struct ViewList {
    entries: VecDeque<Entry>,
    /// The latest checkpoint that had a view when it was signed.
    signed: Option<(Period, StateRoot)>,
}

impl ViewList {
    pub(crate) fn push(&mut self, view: SnapshotView, mut is_snapshot_due: bool) {
        let root = view.state.summary.compute_root();
        if let Some(replaced) = self.entries.pop_back_if(|last| last.root == root) {
            is_snapshot_due |= replaced.is_snapshot_due;
        }
        let signed_end =
            (self.signed.and_then(|(_, root)| self.find_index(root))).map_or(0, |index| index + 1);
        let signed = signed_end.saturating_sub(PROOF_PERIOD_COUNT as usize)..signed_end;
        let (first_recent, mut indexes) = (self.entries.len().saturating_sub(MAX_VIEWS - 1), 0..);
        self.entries.retain(|_| {
            (indexes.next()).is_some_and(|index| index >= first_recent || signed.contains(&index))
        });
        let min_replaced_bytes =
            (view.system.table.replaced_bytes).saturating_sub(MAX_REPLACED_TABLE_BYTES);
        self.entries.push_back(Entry {
            system_table: Some(view.system.table.clone()),
            root,
            state: view.state.clone(),
            snapshot: Some(Arc::new(view)),
            is_snapshot_due,
        });
        for entry in self.entries.iter_mut().rev().skip(NEWEST_VIEW_COUNT) {
            entry.snapshot.take_if(|_| !entry.is_snapshot_due);
            (entry.system_table).take_if(|table| table.replaced_bytes < min_replaced_bytes);
        }
    }

    pub(crate) fn record_checkpoint(&mut self, checkpoint: &Checkpoint) {
        if self.find_index(checkpoint.root).is_some() {
            self.signed = self.signed.max(Some((checkpoint.period, checkpoint.root)));
        }
    }

    /// Evicts the oldest views while they keep too many previous records of `tables` in memory. Those
    /// beyond `MAX_VIEWS` have no age limit, so they may keep only one for each request of that time.
    pub(crate) fn evict_excess_views(&mut self, tables: &Tables) {
        let request_count = (tables.rules.parameters.max_requests_per_second)
            .saturating_mul(MAX_VIEWS as u64 * PERIOD_MS / 1_000);
        while self.entries.len() > NEWEST_VIEW_COUNT {
            let oldest = &self.entries[0].state;
            let change_count = tables.receipts.count_changes(&oldest.receipts)
                + tables.accounts.count_changes(&oldest.accounts);
            let factor = if self.entries.len() > MAX_VIEWS {
                1
            } else {
                MAX_CHANGES_PER_REQUEST
            };
            if change_count as u64 <= request_count.saturating_mul(factor) {
                break;
            }
            self.entries.pop_front();
        }
    }

    fn find_index(&self, root: StateRoot) -> Option<usize> {
        self.entries.iter().rposition(|entry| entry.root == root)
    }

    pub(crate) fn find_state(&self, checkpoint: &Checkpoint) -> LedgerResult<Arc<StateView>> {
        (self.find_index(checkpoint.root))
            .map(|index| self.entries[index].state.clone())
            .ok_or(LedgerError::ViewUnavailable(checkpoint.period))
    }

    pub(crate) fn find_system_table(&self, checkpoint: &Checkpoint) -> LedgerResult<SystemView> {
        (self.find_index(checkpoint.root))
            .and_then(|index| self.entries[index].system_table.clone())
            .ok_or(LedgerError::ViewUnavailable(checkpoint.period))
    }

    /// Returns the view of `checkpoint` to the snapshot writer, whose reference then pins it.
    pub(crate) fn claim_snapshot(
        &mut self,
        checkpoint: &Checkpoint,
    ) -> LedgerResult<Arc<SnapshotView>> {
        (self
            .entries
            .iter_mut()
            .rfind(|entry| entry.root == checkpoint.root))
        .and_then(|entry| {
            entry.is_snapshot_due = false;
            entry.snapshot.clone()
        })
        .ok_or(LedgerError::ViewUnavailable(checkpoint.period))
    }
}
