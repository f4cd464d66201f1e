//! The state at height 0.

use std::{ops::Range, sync::Arc};

use vidalia_governance::{Governance, SiteTable};
use vidalia_merkle::{
    CHUNK_LEVEL, Frontier, Levels, LogTree, RecordTree, hash_groups, hash_leaves, try_map_tasks,
};
use vidalia_storage::{SEGMENT_TERMS, TermsChunk, TermsStore, write_terms_segment};
use vidalia_types::{
    AccountId, BlockHash, ChainPosition, Genesis, PublicKey, Receipt, ReceiptId, Site, StateSummary,
};

use crate::{
    Ledger, LedgerContext, LedgerError, LedgerResult,
    error::require,
    records::{AccountRecord, ReceiptRecord, ReceiptTree},
    retired::{Summaries, load_receipts, place_chunk},
    snapshot::SnapshotWriter,
    state::{GovernanceTree, StateParts, SystemState},
    tables::Tables,
    terms::{TERMS_GROUP_LEVEL, open_terms_tree},
    window::ResultWindow,
};

/// Tasks of about 10 ms.
const ACCOUNT_TASK_LEVEL: u32 = 9;

/// The records with which a registry starts. Receipt `i` has the terms at index `i`. The methods
/// are called from several threads.
pub trait GenesisRecords: Sync {
    fn get_account_count(&self) -> u32;
    fn get_receipt_count(&self) -> u64;
    fn build_sites(&self) -> Vec<Site>;
    fn build_account_key(&self, id: AccountId) -> PublicKey;
    fn build_receipt(&self, id: ReceiptId) -> Receipt;
    /// Returns the terms of one segment.
    fn build_terms(&self, indexes: Range<u64>) -> TermsChunk;
    /// Takes the number of accounts, receipts or terms that a task has completed.
    fn add_progress(&self, record_count: usize);
}

fn build_system_state(genesis: &Genesis) -> LedgerResult<SystemState> {
    let registry_id = genesis.compute_registry_id();
    Ok(SystemState {
        registry_id,
        position: ChainPosition {
            block_hash: BlockHash(registry_id.0),
            ..ChainPosition::default()
        },
        blocks: Frontier::default(),
        governance: GovernanceTree::new(Governance::from_genesis(genesis)?),
        counts: None,
        table: Default::default(),
    })
}

/// Returns the tables with the sites of `genesis`, which must name no generated records.
fn build_tables(genesis: &Arc<Genesis>) -> LedgerResult<Tables> {
    require(genesis.test_state.is_none(), LedgerError::GeneratedRecords)?;
    let terms = LogTree::new(Levels::new(TERMS_GROUP_LEVEL, &[], 0), 0, Vec::new());
    let mut tables = Tables::new(
        genesis.clone(),
        terms.expect("an empty tree has no tail"),
        Vec::new(),
        RecordTree::build(0, genesis.sites.len(), ACCOUNT_TASK_LEVEL, |_, _| {
            LedgerResult::Ok(())
        })?,
        (
            RecordTree::build(0, 0, CHUNK_LEVEL, |_, _| LedgerResult::Ok(()))?,
            Summaries::new(),
        ),
    );
    for (index, site) in genesis.sites.iter().enumerate() {
        (tables.add_site(site)).map_err(|outcome| LedgerError::GenesisSite { index, outcome })?;
    }
    tables.commit();
    Ok(tables)
}

/// Returns the summary of the state that `write_genesis_state` writes.
pub fn compute_genesis_summary(genesis: &Arc<Genesis>) -> LedgerResult<StateSummary> {
    let tables = build_tables(genesis)?;
    Ok(build_system_state(genesis)?.build_summary(&tables, 0))
}

/// Writes the snapshot of height 0 and keeps any stored terms. If the genesis names generated
/// records, it returns `GeneratedRecords` and changes nothing.
pub fn write_genesis_state(context: &LedgerContext) -> LedgerResult<()> {
    let tables = build_tables(&context.genesis)?;
    let system = build_system_state(&context.genesis)?;
    let mut terms_store = TermsStore::open(context.bulk.clone())?;
    terms_store.rewind(0)?;
    write_snapshot(context, system, tables, terms_store)
}

/// Writes the snapshot and the terms of height 0 from `records`, replacing any stored terms.
pub fn write_generated_state(
    context: &LedgerContext,
    records: &impl GenesisRecords,
) -> LedgerResult<()> {
    let system = build_system_state(&context.genesis)?;
    let receipt_count = records.get_receipt_count();
    TermsStore::open(context.bulk.clone())?.truncate(0)?;
    let groups = try_map_tasks(0..receipt_count.div_ceil(SEGMENT_TERMS), |_, segment| {
        let start = segment * SEGMENT_TERMS;
        let chunk = records.build_terms(start..receipt_count.min(start + SEGMENT_TERMS));
        let leaf_hashes = hash_leaves(chunk.iterate_leaves());
        write_terms_segment(&*context.bulk, segment, &[chunk])?;
        records.add_progress(leaf_hashes.len());
        LedgerResult::Ok(hash_groups(leaf_hashes, TERMS_GROUP_LEVEL))
    })?;
    let terms_levels = Levels::new(TERMS_GROUP_LEVEL, &groups.concat(), receipt_count as usize);
    let terms_store = TermsStore::open(context.bulk.clone())?;
    let tables = Tables::new(
        context.genesis.clone(),
        open_terms_tree(&terms_store.get_reader(), terms_levels, receipt_count)?,
        records.build_sites(),
        build_accounts(records)?,
        build_receipts(context, records)?,
    );
    write_snapshot(context, system, tables, terms_store)
}

fn build_accounts(source: &impl GenesisRecords) -> LedgerResult<RecordTree<AccountRecord>> {
    let count = source.get_account_count() as usize;
    RecordTree::build(count, count, ACCOUNT_TASK_LEVEL, |task, records| {
        for (record, id) in records
            .iter_mut()
            .zip((task as u32) << ACCOUNT_TASK_LEVEL..)
        {
            *record = AccountRecord::new(source.build_account_key(AccountId(id)), None);
        }
        source.add_progress(records.len());
        Ok(())
    })
}

fn build_receipts(
    context: &LedgerContext,
    source: &impl GenesisRecords,
) -> LedgerResult<(ReceiptTree, Summaries)> {
    let (data, count) = (&*context.data, source.get_receipt_count() as usize);
    let mut receipts = load_receipts(
        data,
        (count, count),
        |_| false,
        |chunk_index, destination| {
            let ids = ((chunk_index as u64) << CHUNK_LEVEL..).take(destination.len());
            let records =
                ids.map(|id| ReceiptRecord::from_receipt(&source.build_receipt(ReceiptId(id))));
            source.add_progress(destination.len());
            place_chunk(data, (chunk_index, None), records.collect(), destination)
        },
    )?;
    receipts.tree.commit();
    Ok((receipts.tree, receipts.summaries))
}

fn write_snapshot(
    context: &LedgerContext,
    system: SystemState,
    tables: Tables,
    terms_store: TermsStore,
) -> LedgerResult<()> {
    let window = ResultWindow::new(Frontier::default());
    let parts = StateParts {
        system,
        tables,
        window,
        terms_store,
        missing_chunks: Default::default(),
        counts: None,
    };
    let ledger = Ledger::from_parts(context, parts, Default::default());
    SnapshotWriter::new(ledger.shared.clone(), ledger.create_view().into(), None, 0)?
        .write_all_steps()
        .map(drop)
}
