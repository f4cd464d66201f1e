//! The states at the ends of recent periods.

use std::{collections::VecDeque, sync::Arc};

use vidalia_merkle::{LogView, TreeView};
use vidalia_types::{
    Checkpoint, CountsCommitment, Hash, Parameters, StateRoot, StateSummary,
    limits::{PERIOD_MS, PROOF_PERIOD_COUNT},
};

use crate::{
    LedgerError, LedgerResult, counts::CountsView, records::ReceiptTree, sites::SiteList,
    state::SystemState, window::RecentBlocks,
};

/// Number of newest views that may still lack a checkpoint. They are kept in addition to
/// `PROOF_PERIOD_COUNT`, and any of them can be written as a snapshot.
const NEWEST_VIEW_COUNT: usize = 3;
const MAX_VIEWS: usize = PROOF_PERIOD_COUNT as usize + NEWEST_VIEW_COUNT;
/// The ordering rate allows 139 bytes for each request, and the shortest change of a receipt takes
/// 13. Views are therefore evicted only if blocks exceed that rate.
const MAX_CHANGES_PER_REQUEST: u64 = 11;

/// What proofs need of a past state.
pub(crate) struct StateView {
    pub(crate) summary: StateSummary,
    pub(crate) receipts: Arc<TreeView>,
    pub(crate) accounts: Arc<TreeView>,
    pub(crate) terms: LogView,
    pub(crate) sites: Arc<SiteList>,
    pub(crate) governance: crate::state::GovernanceTree,
    pub(crate) system_leaves: Vec<Hash>,
    pub(crate) system_table: crate::system_table::SystemView,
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
    snapshot: Option<Arc<SnapshotView>>,
    is_snapshot_due: bool,
}

/// The last `MAX_VIEWS` views, oldest first.
#[derive(Default)]
pub(crate) struct ViewList {
    entries: VecDeque<Entry>,
}

impl ViewList {
    pub(crate) fn push(&mut self, view: SnapshotView, mut is_snapshot_due: bool) {
        let root = view.state.summary.compute_root();
        if let Some(replaced) = self.entries.pop_back_if(|last| last.root == root) {
            is_snapshot_due |= replaced.is_snapshot_due;
        }
        if self.entries.len() == MAX_VIEWS {
            self.entries.pop_front();
        }
        self.entries.push_back(Entry {
            root,
            state: view.state.clone(),
            snapshot: Some(Arc::new(view)),
            is_snapshot_due,
        });
        let older = self.entries.iter_mut().rev().skip(NEWEST_VIEW_COUNT);
        (older.filter(|entry| !entry.is_snapshot_due)).for_each(|entry| entry.snapshot = None);
    }

    /// Evicts the oldest views while they keep too many previous `receipts` in memory.
    pub(crate) fn evict_excess_views(&mut self, receipts: &ReceiptTree, parameters: &Parameters) {
        let max_change_count = (parameters.max_requests_per_second)
            .saturating_mul(MAX_CHANGES_PER_REQUEST * MAX_VIEWS as u64 * PERIOD_MS / 1_000);
        while self.entries.len() > NEWEST_VIEW_COUNT
            && receipts.count_changes(&self.entries[0].state.receipts) as u64 > max_change_count
        {
            self.entries.pop_front();
        }
    }

    pub(crate) fn find_state(&self, checkpoint: &Checkpoint) -> LedgerResult<Arc<StateView>> {
        (self
            .entries
            .iter()
            .rfind(|entry| entry.root == checkpoint.root))
        .map(|entry| entry.state.clone())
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
