//! Writing the snapshot of a view while execution continues.

use std::{collections::VecDeque, sync::Arc};

use vidalia_merkle::hash_groups;
use vidalia_storage::{FileSystem, StorageResult, TEMPORARY_SUFFIX, ignore_corruption};
use vidalia_types::{Checkpoint, Height, encode};
use zerocopy::IntoBytes;

use super::{
    ChunkId, Manifest, SNAPSHOT_SUFFIX, Section,
    chunk::encode_receipts,
    directory::{PARTIAL_SUFFIX, format_name, list_numbers, publish_snapshot, remove_files},
    file::SnapshotFile,
    indexed::INDEXED_FORMAT,
    pieces::{Encoding, Piece, encode_patch, encode_sparse_chunk},
    plan::{Base, ChunkTask, Plan},
};
use crate::{
    LedgerResult,
    retired::Pruner,
    shared_state::SharedState,
    terms::{RECENT_TERMS_COUNT, TERMS_CHUNK_LEVEL, TERMS_GROUP_LEVEL},
    views::SnapshotView,
};

/// A step ends after it has processed about this many bytes of memory.
const STEP_BYTES: u64 = 4 << 20;
/// A step syncs once this much is written, so that a sync of the log never waits behind much more.
const SYNC_BYTES: u64 = 1 << 20;

/// A snapshot that is written in steps. After an error it must be dropped.
pub struct SnapshotWriter {
    shared: Arc<SharedState>,
    view: Arc<SnapshotView>,
    manifest: Manifest,
    base: Option<Base>,
    steps: VecDeque<Vec<ChunkTask>>,
    pruner: Pruner,
    /// The file and the governance leaves, from the first step on.
    output: Option<(SnapshotFile, Vec<Vec<u8>>)>,
}

fn divide_tasks(tasks: Vec<ChunkTask>) -> VecDeque<Vec<ChunkTask>> {
    let (mut steps, mut step_bytes) = (VecDeque::<Vec<_>>::new(), STEP_BYTES);
    for task in tasks {
        if step_bytes >= STEP_BYTES {
            steps.push_back(Vec::new());
            step_bytes = 0;
        }
        step_bytes += task.estimate_work();
        let last_index = steps.len() - 1;
        steps[last_index].push(task);
    }
    steps
}

impl SnapshotWriter {
    /// The writer extends the file of the older snapshot up to `max_length_percent` of a new file.
    pub(crate) fn new(
        shared: Arc<SharedState>,
        view: Arc<SnapshotView>,
        checkpoint: Option<Checkpoint>,
        max_length_percent: u64,
    ) -> LedgerResult<Self> {
        let manifest = build_manifest(&shared, &view, checkpoint);
        let Plan { base, tasks } = Plan::new(&shared, &manifest, max_length_percent)?;
        Ok(Self {
            shared,
            view,
            manifest,
            base,
            steps: divide_tasks(tasks),
            pruner: Pruner::default(),
            output: None,
        })
    }

    pub fn get_remaining_step_count(&self) -> usize {
        self.steps.len()
    }

    /// Writes the next step. The last one completes the snapshot, keeps the two newest snapshots,
    /// and returns the height of the older one.
    pub fn write_step(&mut self) -> LedgerResult<Option<Height>> {
        let data = &*self.shared.context.data.clone();
        let height = self.manifest.summary.height;
        if self.output.is_some() || !list_numbers(data, SNAPSHOT_SUFFIX)?.contains(&height.0) {
            let name = format_name(height.0, TEMPORARY_SUFFIX);
            // The removal frees the space after a failure. The first error is the one to report.
            self.append_step(data, &name)
                .inspect_err(|_| drop(data.remove_file(&name)))?;
            if !self.steps.is_empty() {
                return Ok(None);
            }
            self.shared.terms.sync()?;
            publish_snapshot(data, &name, height)?;
        }
        (self.shared.tables.write().changes).add_base(&self.manifest.summary);
        Ok(prune_snapshots(data, 2)?.or(Some(height)))
    }

    /// Runs `write_step` until the snapshot is complete.
    pub fn write_all_steps(mut self) -> LedgerResult<Height> {
        loop {
            if let Some(older_height) = self.write_step()? {
                return Ok(older_height);
            }
        }
    }

    /// Turns the file of the older snapshot into `name`, or replaces it with a new file.
    fn open_output(&mut self, data: &dyn FileSystem, name: &str) -> StorageResult<SnapshotFile> {
        remove_files(data, TEMPORARY_SUFFIX, |_| true)?;
        let mut output = None;
        if let Some(base) = &self.base {
            match data.open_writable_file(&base.name)? {
                Some(file) if file.get_length()? == base.length => {
                    data.rename_file(&base.name, name)?;
                    // The old name must not outlast the old trailer.
                    data.sync_directory()?;
                    output = Some(SnapshotFile::new(file, base.length));
                }
                _ => {
                    self.steps =
                        divide_tasks(Plan::for_new_file(&self.shared, &self.manifest).tasks);
                    self.base = None;
                }
            }
        }
        prune_snapshots(data, 1)?;
        output.map(Ok).unwrap_or_else(|| {
            let mut file = SnapshotFile::new(data.create_file(name)?, 0);
            (file.append_payload(&INDEXED_FORMAT.encode_header())).map(|_| file)
        })
    }

    fn append_step(&mut self, data: &dyn FileSystem, name: &str) -> LedgerResult<()> {
        let (mut file, governance_leaves) = match self.output.take() {
            Some(output) => output,
            None => (
                self.open_output(data, name)?,
                self.view.system.governance.state.to_leaves(),
            ),
        };
        for task in self.steps.pop_front().unwrap_or_default() {
            self.write_chunk(&mut file, &governance_leaves, task)?;
        }
        if self.steps.is_empty() {
            let terms_roots = self.base.as_ref().and_then(|base| base.terms_roots);
            self.shared.tables.write().receipts.release_sparse_memory();
            (self.shared.tables.write().terms).release_old_nodes(RECENT_TERMS_COUNT);
            file.append_trailer(self.manifest.clone(), terms_roots)?;
        }
        if self.steps.is_empty() || file.get_unsynced_bytes() >= SYNC_BYTES {
            file.sync_and_evict()?;
        }
        self.output = Some((file, governance_leaves));
        Ok(())
    }

    /// Returns the patch of `task`, unless one of its receipts is not in memory.
    fn build_patch(&self, task: &ChunkTask) -> Option<Vec<u8>> {
        let (start, tables) = (task.id.get_range().start, self.shared.tables.read());
        let indexes = (task.offsets.iter()).map(|offset| start + usize::from(*offset));
        let mut records = (indexes.map(|index| Some((index, *tables.receipts.get_record(index)?))))
            .collect::<Option<Vec<_>>>()?;
        (tables.receipts).restore_records(&self.view.state.receipts, &mut records);
        drop(tables);
        let records = Vec::from_iter(records.into_iter().map(|(_, record)| record));
        Some(encode_patch(&task.offsets, &records))
    }

    fn write_chunk(
        &mut self,
        file: &mut SnapshotFile,
        governance_leaves: &[Vec<u8>],
        mut task: ChunkTask,
    ) -> LedgerResult<()> {
        let id = task.id;
        if task.should_prune
            && (self.pruner).try_prune_chunk(&self.shared, &self.view.state, &id)?
        {
            task.pieces.clear();
        } else if !task.offsets.is_empty() {
            match self.build_patch(&task) {
                Some(patch) => task.pieces.push(Piece {
                    encoding: Encoding::Patch,
                    payload: file.append_payload(&patch)?,
                }),
                None => task.pieces.clear(),
            }
        }
        if task.should_verify && id.section == Section::Receipts {
            self.shared.scrub_file(id.index as usize)?;
        }
        if !task.pieces.is_empty() {
            file.set_pieces(id, task.pieces);
            if !task.should_verify || ignore_corruption(file.verify_chunk(&id))? == Some(true) {
                return Ok(());
            }
            tracing::warn!(section = ?id.section, index = id.index, "rewriting a damaged chunk");
        }
        let (encoding, bytes) = encode_chunk(&self.shared, &self.view, governance_leaves, &id);
        let payload = file.append_payload(&bytes)?;
        file.set_pieces(id, vec![Piece { encoding, payload }]);
        Ok(())
    }
}

/// Keeps the `count` newest snapshots, and returns the height of the oldest of them.
fn prune_snapshots(data: &dyn FileSystem, count: usize) -> StorageResult<Option<Height>> {
    let older = list_numbers(data, SNAPSHOT_SUFFIX)?
        .into_iter()
        .take(count)
        .min();
    remove_files(data, SNAPSHOT_SUFFIX, |height| Some(height) < older)?;
    remove_files(data, PARTIAL_SUFFIX, |_| true)?;
    Ok(older.map(Height))
}

fn build_manifest(
    shared: &SharedState,
    view: &SnapshotView,
    checkpoint: Option<Checkpoint>,
) -> Manifest {
    let (state, governance) = (&view.state, &view.system.governance);
    let terms_roots =
        (shared.tables.read().terms).copy_nodes(&state.terms, TERMS_CHUNK_LEVEL, 0..usize::MAX);
    Manifest {
        checkpoint,
        summary: state.summary,
        position: view.system.position.clone(),
        governance: governance.head,
        earlier_blocks: view.recent.earlier.get_roots().to_vec(),
        window_blocks: view
            .recent
            .blocks
            .iter()
            .map(|block| block.digest.record)
            .collect(),
        governance_roots: hash_groups(
            governance.state.get_leaf_hashes(),
            Section::Governance.get_chunk_level(),
        ),
        site_roots: hash_groups(
            state.sites.leaf_hashes.clone(),
            Section::Sites.get_chunk_level(),
        ),
        account_roots: state
            .accounts
            .copy_nodes(Section::Accounts.get_chunk_level()),
        receipt_roots: state
            .receipts
            .copy_nodes(Section::Receipts.get_chunk_level()),
        terms_roots,
        counts: view.system.counts,
        system_table: (view.system.table.get_head()).map(|head| {
            (
                head,
                view.system
                    .table
                    .copy_nodes(Section::SystemTable.get_chunk_level()),
            )
        }),
    }
}

/// Each copy is a statement of its own, which releases the lock on the tables before the encoding.
fn encode_chunk(
    shared: &SharedState,
    view: &SnapshotView,
    governance_leaves: &[Vec<u8>],
    id: &ChunkId,
) -> (Encoding, Vec<u8>) {
    let (state, range) = (&view.state, id.get_range());
    let bytes = match id.section {
        Section::Governance => encode(&governance_leaves[range]),
        Section::Sites => encode(&Vec::from_iter(state.sites.sites[range].iter().map(encode))),
        Section::SystemTable => encode(&view.system.table.encode_leaves(range)),
        Section::Accounts => {
            let records = (shared.tables.read().accounts).copy_records(&state.accounts, range);
            records.as_bytes().to_vec()
        }
        Section::TermsHashes => {
            let nodes =
                (shared.tables.read().terms).copy_nodes(&state.terms, TERMS_GROUP_LEVEL, range);
            nodes.into_iter().flat_map(|node| node.0).collect()
        }
        Section::Receipts => {
            let (chunk_index, tables) = (id.index as usize, shared.tables.read());
            if let Some(chunk) = tables
                .receipts
                .copy_sparse_chunk(&state.receipts, chunk_index)
            {
                let summary = tables.summaries[&chunk_index].clone();
                drop(tables);
                return encode_sparse_chunk(&chunk, &summary);
            }
            let records = tables.receipts.copy_records(&state.receipts, range);
            drop(tables);
            return (Encoding::Packed, encode_receipts(&records));
        }
        Section::Results => {
            let blocks = &view.recent.blocks;
            let block = &blocks[(id.index - blocks[0].digest.record.height.0) as usize];
            block.results.records.as_bytes().to_vec()
        }
    };
    (Encoding::Plain, bytes)
}
