//! Rebuilding a ledger from a snapshot and verifying it against the state root.

use std::{collections::BTreeSet, sync::Arc};

use vidalia_merkle::{Frontier, Levels, LogTree, RecordTree, join_tasks, try_pipeline_tasks};
use vidalia_storage::{File, LogReader, TermsReader, TermsStore, open_replaceable_file};
use vidalia_types::{
    BlockDigest, BlockRecord, Genesis, Parameters, SealedPeriods, limits::MAX_SITES,
};
use zerocopy::{FromZeros, IntoBytes};

use super::{
    Manifest, SNAPSHOT_SUFFIX, Section,
    chunk::{decode_receipts, decode_values},
    directory::{discard_snapshot, format_name, list_numbers},
    file::{SnapshotFile, read_manifest},
    manifest::get_results_chunk,
    redo::Redo,
};
use crate::{
    Ledger, LedgerContext, LedgerError, LedgerResult,
    error::check_snapshot_part,
    ledger::Origin,
    quotas::get_receipt_capacity,
    records::{AccountRecord, ResultRecord},
    retired::{LoadedChunk, Receipts, load_receipts, place_chunk},
    state::{GovernanceTree, StateParts, SystemState},
    system_table::SystemTable,
    tables::{MIN_PARALLEL_RECEIPTS, Tables, get_account_capacity},
    terms::{TERMS_GROUP_LEVEL, open_terms_tree},
    window::{MIN_PARALLEL_RESULTS, ResultTree, ResultWindow, is_in_window},
};

/// Chunks of 1 MiB after which the file's cached pages are freed. The next reads reuse them, which
/// on a virtual machine is much cheaper than touching new memory (`journal/decisions/restart.md`).
const EVICTION_INTERVAL_CHUNKS: usize = 128;

/// Loads the newest snapshot that verifies, and discards corrupt ones.
fn load_newest_snapshot(
    context: &LedgerContext,
    first_terms_segment: u64,
    log: Option<&LogReader>,
) -> LedgerResult<Option<Ledger>> {
    for height in list_numbers(&*context.data, SNAPSHOT_SUFFIX)? {
        // A file that cannot be opened may be intact, so it is not discarded.
        let name = format_name(height, SNAPSHOT_SUFFIX);
        let Some(file) = open_replaceable_file(&*context.data, &name)? else {
            continue;
        };
        match Loader::open(context, height, file)
            .and_then(|loader| loader.load_newest_state(first_terms_segment, log))
        {
            Err(error) if error.is_corruption() => {
                tracing::warn!(height, %error, "cannot load a snapshot");
                // A snapshot without its terms loads again once they are restored.
                if !matches!(error, LedgerError::CorruptTerms { .. }) {
                    discard_snapshot(&*context.data, height)?;
                }
            }
            result => return result.map(Some),
        }
    }
    Ok(None)
}

struct Loader<'a> {
    context: &'a LedgerContext,
    genesis: &'a Genesis,
    manifest: Manifest,
    file: SnapshotFile,
}

impl<'a> Loader<'a> {
    fn open(context: &'a LedgerContext, height: u64, file: Arc<dyn File>) -> LedgerResult<Self> {
        let manifest = read_manifest(&*file)?;
        manifest.verify(&context.genesis.compute_registry_id())?;
        // An extended file has earlier trailers, and the height in its name decides what is pruned.
        check_snapshot_part("the file name", manifest.summary.height.0 == height)?;
        Ok(Self {
            context,
            genesis: &context.genesis,
            manifest,
            file: SnapshotFile::open(file)?,
        })
    }

    /// Applies `log` if that yields a certified root. Otherwise either may be corrupt, so the
    /// snapshot is loaded again by itself.
    fn load_newest_state(
        &self,
        first_terms_segment: u64,
        log: Option<&LogReader>,
    ) -> LedgerResult<Ledger> {
        if let Some(log) = log
            && let Some(redo) = Redo::find_newest(log, self.manifest.summary.height)?
        {
            match self.load_ledger(first_terms_segment, Some(&redo)) {
                Err(error) if error.is_corruption() => {
                    tracing::warn!(%error, "cannot apply the log; verifying the snapshot by itself");
                }
                result => return result,
            }
        }
        self.load_ledger(first_terms_segment, None)
    }

    fn load_ledger(&self, first_terms_segment: u64, redo: Option<&Redo>) -> LedgerResult<Ledger> {
        let (manifest, summary) = (&self.manifest, &self.manifest.summary);
        let timestamp_ms = redo.map(|redo| redo.timestamp_ms);
        let mut parts = self.read_parts(first_terms_segment, timestamp_ms)?;
        parts.tables.changes.add_base(summary);
        tracing::debug!(height = %summary.height, "read a snapshot");
        if let Some(redo) = redo {
            redo.apply_blocks(&mut parts)?;
            // The root has only the window's length, and block time can be reset.
            let recent = parts.window.get_recent_blocks();
            let first_height = (recent.blocks.front()).map(|block| block.digest.record.height.0);
            let expected_height = parts.system.position.height.0 + 1 - recent.blocks.len() as u64;
            check_snapshot_part("the result window", first_height == Some(expected_height))?;
            tracing::debug!(height = %parts.system.position.height, "applied the log");
        }
        parts.tables.accounts.commit();
        parts.tables.receipts.commit();
        let root = redo.map_or_else(|| summary.compute_root(), |redo| redo.checkpoint.root);
        check_snapshot_part("the content", parts.build_summary().compute_root() == root)?;
        tracing::debug!(%root, "verified the state");
        let origin = Origin {
            checkpoint: redo.map(|redo| redo.checkpoint).or(manifest.checkpoint),
            redone_periods: redo.map(|redo| SealedPeriods {
                first: redo.first_period,
                last: redo.checkpoint.period,
                height: parts.system.position.height,
                root,
            }),
        };
        Ok(Ledger::from_parts(self.context, parts, origin))
    }

    /// Returns the snapshot's state with uncommitted and unverified receipts and accounts. It
    /// omits the results that have left the window at a later `timestamp_ms`.
    fn read_parts(
        &self,
        first_terms_segment: u64,
        timestamp_ms: Option<u64>,
    ) -> LedgerResult<StateParts> {
        let (manifest, summary) = (&self.manifest, &self.manifest.summary);
        let mut terms_store =
            TermsStore::open_from_segment(self.context.bulk.clone(), first_terms_segment)?;
        let governance = self.file.read_governance(self.genesis, manifest)?;
        let (mut tables, missing_chunks) = self.load_tables(
            &terms_store.get_reader(),
            &governance.get_rules().parameters,
        )?;
        let leaves = (self.file).read_section(manifest, Section::SystemTable, decode_values)?;
        tables.extensions.table =
            SystemTable::from_leaves(leaves, manifest.get_system_head(), &tables.receipts).ok_or(
                LedgerError::InvalidSnapshot {
                    part: "the system table",
                },
            )?;
        let (earlier_blocks, blocks) = manifest.build_block_frontiers()?;
        let system = SystemState {
            registry_id: manifest.summary.registry_id,
            position: manifest.position.clone(),
            blocks,
            governance: GovernanceTree::new(governance),
            counts: manifest.counts,
            table: tables.extensions.table.get_view().clone(),
        };
        let window = self.load_window(earlier_blocks, timestamp_ms)?;
        check_snapshot_part(
            "the governance state",
            system.governance.head == manifest.governance,
        )?;
        check_snapshot_part("the sites tree", tables.sites.get_head() == summary.sites)?;
        terms_store
            .rewind(summary.terms.size)
            .map_err(|error| match error.is_corruption() {
                true => LedgerError::CorruptTerms {
                    index: summary.terms.size,
                },
                false => error.into(),
            })?;
        Ok(StateParts {
            system,
            tables,
            window,
            terms_store,
            missing_chunks,
            counts: None,
        })
    }

    fn load_tables(
        &self,
        terms_reader: &TermsReader,
        parameters: &Parameters,
    ) -> LedgerResult<(Tables, BTreeSet<usize>)> {
        let (manifest, summary) = (&self.manifest, &self.manifest.summary);
        let receipt_capacity = get_receipt_capacity(parameters) as usize;
        let account_capacity = get_account_capacity(parameters) as usize + MAX_SITES;
        let sites = (self.file).read_section(manifest, Section::Sites, decode_values)?;
        // Each side hashes while the other waits for the disk.
        let (terms_and_accounts, receipts) = join_tasks(
            summary.receipts.size as usize >= MIN_PARALLEL_RECEIPTS,
            || {
                let terms = self.load_terms(terms_reader, receipt_capacity)?;
                LedgerResult::Ok((terms, self.load_accounts(account_capacity)?))
            },
            || self.load_receipts(receipt_capacity),
        );
        let (terms, accounts) = terms_and_accounts?;
        let Receipts {
            tree,
            summaries,
            missing_chunks,
        } = receipts?;
        let genesis = self.context.genesis.clone();
        Ok((
            Tables::new(genesis, terms, sites, accounts, (tree, summaries)),
            missing_chunks,
        ))
    }

    fn load_terms(&self, reader: &TermsReader, capacity: usize) -> LedgerResult<LogTree> {
        let (chunks, head) = (
            self.manifest.list_section(Section::TermsHashes),
            self.manifest.summary.terms,
        );
        let node_count = chunks.iter().map(|id| id.item_count as usize).sum();
        let levels = Levels::build(TERMS_GROUP_LEVEL, node_count, capacity, |nodes| {
            (chunks.iter()).try_for_each(|id| {
                (self.file).read_chunk_into(id, nodes[id.get_range()].as_mut_bytes())
            })
        })?;
        check_snapshot_part("the terms tree", levels.get_root() == head.root)?;
        open_terms_tree(reader, levels, head.size)
    }

    fn load_accounts(&self, capacity: usize) -> LedgerResult<RecordTree<AccountRecord>> {
        let chunks = self.manifest.list_section(Section::Accounts);
        let (count, level) = (
            self.manifest.summary.accounts.size,
            Section::Accounts.get_chunk_level(),
        );
        RecordTree::fill_records(
            count as usize,
            capacity,
            level,
            |index, records: &mut [AccountRecord]| {
                Ok(self
                    .file
                    .read_chunk_into(&chunks[index], records.as_mut_bytes())?)
            },
        )
    }

    /// Prunes the chunks that state sync or an earlier release has stored, as it reads them.
    fn load_receipts(&self, capacity: usize) -> LedgerResult<Receipts> {
        let (data, chunks) = (
            &*self.context.data,
            self.manifest.list_section(Section::Receipts),
        );
        let count = self.manifest.summary.receipts.size as usize;
        let is_known_dense = |index| self.file.is_known_dense(&chunks[index]);
        load_receipts(
            data,
            (count, capacity),
            is_known_dense,
            |index, destination| {
                let id = &chunks[index];
                if (index + 1).is_multiple_of(EVICTION_INTERVAL_CHUNKS) {
                    self.file.evict_cached_pages();
                }
                if self.file.trailer.is_none() {
                    let records = decode_receipts(id, &self.file.read_chunk(data, id)?);
                    let records =
                        records.ok_or(LedgerError::InvalidSnapshot { part: "a chunk" })?;
                    return place_chunk(data, (index, Some(id.hash)), records, destination);
                }
                Ok(match self.file.read_receipts(id, destination)? {
                    Some((chunk, summary)) => LoadedChunk::Sparse(chunk, summary),
                    None => LoadedChunk::from_dense_records(destination),
                })
            },
        )
    }

    fn load_window(
        &self,
        earlier_blocks: Frontier,
        timestamp_ms: Option<u64>,
    ) -> LedgerResult<ResultWindow> {
        let (records, summary) = (&self.manifest.window_blocks, &self.manifest.summary);
        let later_roots = records.iter().skip(1).map(|next| next.parent_state_root);
        let digests = (records
            .iter()
            .zip(later_roots.chain([summary.compute_root()])))
        .map(|(record, state_root)| BlockDigest {
            registry_id: summary.registry_id,
            record: *record,
            state_root,
        });
        let mut window = ResultWindow::new(earlier_blocks);
        try_pipeline_tasks(
            records
                .iter()
                .map(|record| record.results.size)
                .sum::<u64>()
                >= MIN_PARALLEL_RESULTS,
            digests,
            |digest| {
                let results = timestamp_ms
                    .is_none_or(|timestamp_ms| is_in_window(&digest.record, timestamp_ms))
                    .then(|| self.load_results(&digest.record));
                LedgerResult::Ok((digest, results.transpose()?))
            },
            |(digest, results)| {
                window.restore_block(digest, results);
                Ok(())
            },
        )?;
        Ok(window)
    }

    fn load_results(&self, record: &BlockRecord) -> LedgerResult<ResultTree> {
        let mut results = vec![ResultRecord::new_zeroed(); record.results.size as usize];
        if let Some(id) = get_results_chunk(record) {
            self.file.read_chunk_into(&id, results.as_mut_bytes())?;
        }
        let results = ResultTree::new(results);
        check_snapshot_part("a results tree", results.get_head() == record.results)?;
        Ok(results)
    }
}

impl Ledger {
    /// Loads the newest snapshot that verifies, and removes the terms that were issued after it.
    /// Returns `None` if there is no such snapshot. No other `Ledger` may use the directories.
    pub fn load(context: &LedgerContext) -> LedgerResult<Option<Self>> {
        load_newest_snapshot(context, 0, None)
    }

    /// Like `load`, and then advances to the newest checkpoint that `log` leads to, if any. The
    /// periods before that checkpoint have no views.
    ///
    /// Terms segments below `first_terms_segment` may be missing. Execution does not read them; the
    /// caller stores them before it serves reads.
    pub fn restore_state(
        context: &LedgerContext,
        first_terms_segment: u64,
        log: &LogReader,
    ) -> LedgerResult<Option<Self>> {
        load_newest_snapshot(context, first_terms_segment, Some(log))
    }
}
