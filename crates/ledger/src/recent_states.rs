//! The states after the last blocks with results, from which block proofs are built.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use vidalia_merkle::{Levels, LogView};
use vidalia_types::{BlockDigest, Hash, Height, StateSummary};

use crate::{sites::SiteList, tables::Tables};

/// Blocks that may execute before an earlier one is signed, and still leave its state provable.
const MAX_UNSIGNED_BLOCKS: usize = 4;
/// Earlier states slow the execution, so they are kept only for this many blocks after a read that
/// could use one. See `journal/decisions/block-proofs.md`.
const DEMAND_BLOCK_COUNT: u64 = 100;

/// The blocks that a read accepts instead of the newest one, which may be unsigned.
#[derive(Clone, Copy, Debug)]
pub struct BlockPreference {
    pub min_height: Height,
    pub min_timestamp_ms: u64,
    /// That of the latest signature.
    pub signed_height: Height,
}

/// The state after `block`. Terms only grow, and sites are copied on write.
#[derive(Clone)]
pub(crate) struct BlockState {
    pub(crate) block: BlockDigest,
    pub(crate) summary: StateSummary,
    pub(crate) terms: LogView,
    pub(crate) sites: Arc<SiteList>,
}

/// What block proofs share with execution.
#[derive(Default)]
pub(crate) struct RecentStates {
    /// Oldest first. Only blocks with results are signed without a request. It changes only under
    /// the write lock of the tables.
    states: Mutex<VecDeque<BlockState>>,
    demand_end_height: AtomicU64,
    /// The sites tree that the last proof used.
    site_levels: Mutex<Option<Arc<Levels>>>,
}

impl RecentStates {
    pub(crate) fn record_block(
        &self,
        block: BlockDigest,
        summary: StateSummary,
        tables: &mut Tables,
    ) {
        let has_demand = summary.height.0 < self.demand_end_height.load(Relaxed);
        let earlier_count = usize::from(has_demand) * MAX_UNSIGNED_BLOCKS;
        tables.receipts.keep_recent_states(earlier_count);
        if block.record.results.size > 0 {
            let states = &mut *self.states.lock();
            states.drain(..states.len().saturating_sub(earlier_count));
            states.push_back(BlockState {
                block,
                summary,
                terms: tables.terms.create_view(),
                sites: tables.sites.get_list().clone(),
            });
        }
    }

    pub(crate) fn get_last_height(&self) -> Option<Height> {
        Some(self.states.lock().back()?.summary.height)
    }

    /// Returns the latest signed state that `preference` accepts, or else the one that is signed next.
    /// Without either, returns the newest state, unless a block without results has changed it.
    pub(crate) fn select_state(
        &self,
        tables: &Tables,
        preference: Option<BlockPreference>,
    ) -> Option<BlockState> {
        let states = self.states.lock();
        let newest = states.back()?;
        let heads = [
            tables.receipts.get_head(),
            tables.terms.get_head(),
            tables.sites.get_head(),
        ];
        let summary = &newest.summary;
        if heads != [summary.receipts, summary.terms, summary.sites] {
            return None;
        }
        let preferred = preference.and_then(|preference| {
            (self.demand_end_height).store(summary.height.0 + DEMAND_BLOCK_COUNT, Relaxed);
            let mut accepted = states.iter().filter(|state| {
                state.summary.height >= preference.min_height
                    && state.summary.timestamp_ms >= preference.min_timestamp_ms
                    && tables.receipts.has_recent_state(state.summary.receipts)
            });
            let is_signed = |state: &&BlockState| state.summary.height <= preference.signed_height;
            accepted.clone().rfind(is_signed).or(accepted.next())
        });
        Some(preferred.unwrap_or(newest).clone())
    }

    pub(crate) fn get_site_levels(&self, sites: &SiteList, root: Hash) -> Arc<Levels> {
        let cached = self.site_levels.lock().clone();
        (cached.filter(|levels| levels.get_root() == root)).unwrap_or_else(|| {
            let levels = Arc::new(Levels::new(0, &sites.leaf_hashes, sites.leaf_hashes.len()));
            self.site_levels.lock().insert(levels).clone()
        })
    }
}
