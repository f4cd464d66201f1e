//! What a ledger shares with its readers and snapshot writers.

use std::sync::{Arc, atomic::AtomicBool};

use parking_lot::{Mutex, Once, RwLock};
use vidalia_storage::{FileSystem, TermsReader};
use vidalia_types::Genesis;

use crate::{
    counts::CountsTree, queries::LockLog, recent_states::RecentStates, retired::RetiredFiles,
    signer_keys::SignerKeys, tables::Tables, views::ViewList, window::ResultWindow,
};

/// A registry and the directories of one operator's copy of its state.
#[derive(Clone)]
pub struct LedgerContext {
    pub genesis: Arc<Genesis>,
    /// Holds the snapshots and the retired receipts.
    pub data: Arc<dyn FileSystem>,
    /// Holds the terms.
    pub bulk: Arc<dyn FileSystem>,
}

/// What readers share with execution. A reader holds one lock at a time, only to copy from memory.
pub(crate) struct SharedState {
    pub(crate) context: LedgerContext,
    pub(crate) tables: RwLock<Tables>,
    pub(crate) window: RwLock<ResultWindow>,
    pub(crate) counts: RwLock<CountsTree>,
    pub(crate) signer_keys: RwLock<SignerKeys>,
    pub(crate) pledge_locks: RwLock<LockLog>,
    pub(crate) views: Mutex<ViewList>,
    pub(crate) block_proofs: RecentStates,
    pub(crate) terms: TermsReader,
    pub(crate) retired: RetiredFiles,
    /// Set once a read has found corruption that only a new state removes.
    pub(crate) has_corruption: AtomicBool,
    /// Runs the build of the holdings index.
    pub(crate) holdings_once: Once,
}
