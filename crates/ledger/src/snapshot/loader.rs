//! Rebuilding a ledger from a snapshot and verifying it against the state root.

use vidalia_merkle::{Frontier, Levels, Record, RecordTree};
use vidalia_storage::{StorageError, TermsReader, TermsStore};
use vidalia_types::{BlockDigest, Genesis, Parameters, TreeHead, decode, limits::MAX_SITES};
use zerocopy::{FromZeros, IntoBytes};

use super::{
    Manifest, SNAPSHOT_SUFFIX, Section,
    chunk::{decode_hashes, decode_leaves},
    directory::{discard_snapshot, format_name, list_numbers},
    file::{SnapshotFile, read_manifest},
    manifest::get_results_chunk,
};
use crate::{
    Ledger, LedgerContext, LedgerError, LedgerResult,
    error::check_snapshot_part,
    records::ResultRecord,
    state::{GovernanceTree, SystemState},
    tables::{Tables, get_account_capacity, get_receipt_capacity},
    terms::{TERMS_GROUP_LEVEL, open_terms_tree},
    window::{ResultTree, ResultWindow},
};

/// Loads the newest snapshot that verifies, and discards corrupt ones.
pub(crate) fn load_newest_snapshot(
    context: &LedgerContext,
    first_terms_segment: u64,
) -> LedgerResult<Option<Ledger>> {
    for height in list_numbers(&*context.data, SNAPSHOT_SUFFIX)? {
        match Loader::open(context, height)
            .and_then(|loader| loader.load_ledger(first_terms_segment))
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
    fn open(context: &'a LedgerContext, height: u64) -> LedgerResult<Self> {
        let name = format_name(height, SNAPSHOT_SUFFIX);
        let file = (context.data.open_file(&name)?)
            .ok_or_else(|| StorageError::from_corruption(&name, "the file is missing"))?;
        let manifest = read_manifest(&*file)?;
        manifest.verify(&context.genesis.compute_registry_id())?;
        Ok(Self {
            context,
            genesis: &context.genesis,
            manifest,
            file: SnapshotFile::open(file)?,
        })
    }

    fn load_ledger(&self, first_terms_segment: u64) -> LedgerResult<Ledger> {
        let manifest = &self.manifest;
        let mut terms_store =
            TermsStore::open_from_segment(self.context.bulk.clone(), first_terms_segment)?;
        let governance = self.file.read_governance(self.genesis, manifest)?;
        let tables = self.load_tables(
            &terms_store.get_reader(),
            &governance.get_rules().parameters,
        )?;
        let (earlier_blocks, blocks) = manifest.build_block_frontiers()?;
        let system = SystemState {
            registry_id: manifest.summary.registry_id,
            position: manifest.position.clone(),
            blocks,
            governance: GovernanceTree::new(governance),
            counts: manifest.counts,
        };
        let window = self.load_window(earlier_blocks)?;
        let summary = system.build_summary(&tables, manifest.window_blocks.len());
        check_snapshot_part("the content", summary == manifest.summary)?;
        terms_store
            .truncate(summary.terms.size)
            .map_err(|error| match error.is_corruption() {
                true => LedgerError::CorruptTerms {
                    index: summary.terms.size,
                },
                false => error.into(),
            })?;
        Ok(Ledger::from_parts(
            self.context,
            system,
            tables,
            window,
            terms_store,
            manifest.checkpoint,
        ))
    }

    fn load_tables(
        &self,
        terms_reader: &TermsReader,
        parameters: &Parameters,
    ) -> LedgerResult<Tables> {
        let (manifest, summary) = (&self.manifest, &self.manifest.summary);
        let receipt_capacity = get_receipt_capacity(parameters) as usize;
        let account_capacity = get_account_capacity(parameters) as usize + MAX_SITES;
        let groups = self
            .file
            .read_section(manifest, Section::TermsHashes, decode_hashes)?;
        let terms_levels = Levels::new(TERMS_GROUP_LEVEL, &groups, receipt_capacity);
        check_snapshot_part(
            "the terms tree",
            terms_levels.get_root() == summary.terms.root,
        )?;
        let sites = self.file.read_section(manifest, Section::Sites, |bytes| {
            decode_leaves(bytes)?
                .iter()
                .map(|leaf| decode(leaf).ok())
                .collect()
        })?;
        Ok(Tables::new(
            self.context.genesis.clone(),
            open_terms_tree(terms_reader, terms_levels, summary.terms.size)?,
            sites,
            self.load_records(Section::Accounts, &summary.accounts, account_capacity)?,
            self.load_records(Section::Receipts, &summary.receipts, receipt_capacity)?,
        ))
    }

    fn load_records<R: Record>(
        &self,
        section: Section,
        head: &TreeHead,
        capacity: usize,
    ) -> LedgerResult<RecordTree<R>> {
        let chunks = self.manifest.list_section(section);
        RecordTree::build(
            head.size as usize,
            capacity,
            section.get_chunk_level(),
            |index, records: &mut [R]| {
                Ok(self
                    .file
                    .read_chunk_into(&chunks[index], records.as_mut_bytes())?)
            },
        )
    }

    fn load_window(&self, earlier_blocks: Frontier) -> LedgerResult<ResultWindow> {
        let (records, summary) = (&self.manifest.window_blocks, &self.manifest.summary);
        let later_roots = records.iter().skip(1).map(|next| next.parent_state_root);
        let mut window = ResultWindow::new(earlier_blocks);
        for (record, state_root) in records
            .iter()
            .zip(later_roots.chain([summary.compute_root()]))
        {
            let mut results = vec![ResultRecord::new_zeroed(); record.results.size as usize];
            if let Some(id) = get_results_chunk(record) {
                self.file.read_chunk_into(&id, results.as_mut_bytes())?;
            }
            let results = ResultTree::new(results);
            check_snapshot_part("a results tree", results.get_head() == record.results)?;
            let digest = BlockDigest {
                registry_id: summary.registry_id,
                record: *record,
                state_root,
            };
            window.restore_block(digest, results);
        }
        Ok(window)
    }
}
