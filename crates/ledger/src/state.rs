//! The parts of the state that only execution reads, and the state root.

use std::{collections::BTreeSet, sync::Arc};

use vidalia_governance::Governance;
use vidalia_merkle::{Frontier, compute_head, hash_leaves};
use vidalia_storage::TermsStore;
use vidalia_types::{
    Block, BlockRecord, ChainPosition, CountsCommitment, Hash, Period, RegistryId, StateSummary,
    TreeHead, encode, limits::FORMAT_VERSION,
};

use crate::{
    counts::{CountsTree, PendingCounts},
    system_table::SystemView,
    tables::Tables,
    window::{ResultWindow, hash_block_record},
};

/// A state that is being created or loaded, and that no reader shares yet.
pub(crate) struct StateParts {
    pub(crate) system: SystemState,
    pub(crate) tables: Tables,
    pub(crate) window: ResultWindow,
    pub(crate) terms_store: TermsStore,
    /// The pruned chunks of receipts that have no file.
    pub(crate) missing_chunks: BTreeSet<usize>,
    /// The counts at the start of the last period and their changes since, if the log has led to them.
    pub(crate) counts: Option<(CountsTree, PendingCounts)>,
}

impl StateParts {
    pub(crate) fn build_summary(&self) -> StateSummary {
        (self.system).build_summary(&self.tables, self.window.get_recent_blocks().blocks.len())
    }
}

/// Returns the leaf hashes of the system tree.
pub(crate) fn hash_system_leaves(
    position: &ChainPosition,
    window_block_count: usize,
    governance: &TreeHead,
    counts: Option<&CountsCommitment>,
    table: Option<TreeHead>,
) -> Vec<Hash> {
    let leaves = [
        encode(position),
        encode(&(window_block_count as u64)),
        encode(governance),
    ];
    hash_leaves((leaves.into_iter().chain(counts.map(encode))).chain(table.as_ref().map(encode)))
}

/// The governance state after a block, and its tree.
#[derive(Clone)]
pub(crate) struct GovernanceTree {
    pub(crate) state: Arc<Governance>,
    pub(crate) head: TreeHead,
}

impl GovernanceTree {
    pub(crate) fn new(state: Governance) -> Self {
        Self {
            head: compute_head(state.get_leaf_hashes()),
            state: Arc::new(state),
        }
    }
}

/// The chain position, the blocks tree, governance and the commitment to the portfolio counts.
#[derive(Clone)]
pub(crate) struct SystemState {
    pub(crate) registry_id: RegistryId,
    pub(crate) position: ChainPosition,
    pub(crate) blocks: Frontier,
    pub(crate) governance: GovernanceTree,
    /// Absent until a block of protocol version 2 starts a period.
    pub(crate) counts: Option<CountsCommitment>,
    /// The system table as of the last commit of the tables.
    pub(crate) table: SystemView,
}

impl SystemState {
    /// Returns whether `block`, the next one, starts a period.
    pub(crate) fn is_new_period(&self, block: &Block) -> bool {
        Period::from_timestamp(block.timestamp_ms)
            != Period::from_timestamp(self.position.timestamp_ms)
    }

    /// Moves to `block`, whose requests have been applied to `governance`.
    pub(crate) fn finish_block(
        &mut self,
        block: &Block,
        record: &BlockRecord,
        governance: &mut Governance,
    ) {
        governance.finish_block(block);
        if governance.get_revision() != self.governance.state.get_revision() {
            self.governance = GovernanceTree::new(governance.clone());
        }
        self.position.advance_to(block, record.block_hash);
        self.blocks.push(hash_block_record(record));
    }

    pub(crate) fn hash_leaves(&self, window_block_count: usize) -> Vec<Hash> {
        let (governance, counts) = (&self.governance.head, self.counts.as_ref());
        hash_system_leaves(
            &self.position,
            window_block_count,
            governance,
            counts,
            self.table.get_head(),
        )
    }

    /// Returns the summary of this state together with the committed `tables`.
    pub(crate) fn build_summary(&self, tables: &Tables, window_block_count: usize) -> StateSummary {
        StateSummary {
            format_version: FORMAT_VERSION,
            registry_id: self.registry_id,
            height: self.position.height,
            timestamp_ms: self.position.timestamp_ms,
            receipts: tables.receipts.get_head(),
            terms: tables.terms.get_head(),
            accounts: tables.accounts.get_head(),
            sites: tables.sites.get_head(),
            blocks: self.blocks.compute_head(),
            system: compute_head(self.hash_leaves(window_block_count)),
        }
    }
}
