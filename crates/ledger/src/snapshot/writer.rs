//! Writing the snapshot of a view while execution continues.

use std::{collections::VecDeque, sync::Arc};

use vidalia_merkle::hash_groups;
use vidalia_storage::{FileSystem, StorageResult, TEMPORARY_SUFFIX};
use vidalia_types::{Checkpoint, Height, encode};
use zerocopy::IntoBytes;

use super::{
    ChunkId, Manifest, SNAPSHOT_SUFFIX, Section,
    directory::{PARTIAL_SUFFIX, format_name, list_numbers, publish_snapshot, remove_files},
    file::SnapshotFile,
};
use crate::{
    LedgerResult,
    shared_state::SharedState,
    terms::{TERMS_CHUNK_LEVEL, TERMS_GROUP_LEVEL},
    views::SnapshotView,
};

/// A step ends after about this many bytes, so that a sync of the log never waits behind more.
const STEP_BYTES: u64 = 4 << 20;

/// A snapshot that is written in steps. After an error it must be dropped.
pub struct SnapshotWriter {
    shared: Arc<SharedState>,
    view: Arc<SnapshotView>,
    manifest: Manifest,
    /// The chunks of each remaining step.
    steps: VecDeque<Vec<ChunkId>>,
    /// The file and the governance leaves, from the first step on.
    output: Option<(SnapshotFile, Vec<Vec<u8>>)>,
}

impl SnapshotWriter {
    pub(crate) fn new(
        shared: Arc<SharedState>,
        view: Arc<SnapshotView>,
        checkpoint: Option<Checkpoint>,
    ) -> Self {
        let manifest = build_manifest(&shared, &view, checkpoint);
        let mut step_bytes = 0;
        let is_same_step = |previous: &ChunkId, _: &ChunkId| {
            step_bytes += previous.estimate_bytes();
            let is_full = step_bytes >= STEP_BYTES;
            if is_full {
                step_bytes = 0;
            }
            !is_full
        };
        let steps = manifest
            .list_chunks()
            .chunk_by(is_same_step)
            .map(Vec::from)
            .collect();
        Self {
            shared,
            view,
            manifest,
            steps,
            output: None,
        }
    }

    pub fn get_remaining_step_count(&self) -> usize {
        self.steps.len()
    }

    /// Writes and syncs the next step. The last one completes the snapshot, keeps the two newest
    /// snapshots, and returns the height of the older one.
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

    fn append_step(&mut self, data: &dyn FileSystem, name: &str) -> StorageResult<()> {
        let (file, governance_leaves) = match &mut self.output {
            Some(output) => output,
            output @ None => {
                remove_files(data, TEMPORARY_SUFFIX, |_| true)?;
                // The new snapshot takes the disk space of the older one.
                prune_snapshots(data, 1)?;
                let file = SnapshotFile::create(data.create_file(name)?, &self.manifest)?;
                output.insert((file, self.view.system.governance.state.to_leaves()))
            }
        };
        for id in self.steps.pop_front().unwrap_or_default() {
            write_chunk(&self.shared, &self.view, governance_leaves, &id, file)?;
        }
        file.sync_and_evict()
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
    }
}

/// Each copy is a statement of its own, which releases the lock on the tables before the write.
fn write_chunk(
    shared: &SharedState,
    view: &SnapshotView,
    governance_leaves: &[Vec<u8>],
    id: &ChunkId,
    file: &mut SnapshotFile,
) -> StorageResult<()> {
    let (state, range) = (&view.state, id.get_range());
    match id.section {
        Section::Governance => file.append_chunk(id, &encode(&governance_leaves[range])),
        Section::Sites => {
            let leaves: Vec<_> = state.sites.sites[range].iter().map(encode).collect();
            file.append_chunk(id, &encode(&leaves))
        }
        Section::Accounts => {
            let records = shared
                .tables
                .read()
                .accounts
                .copy_records(&state.accounts, range);
            file.append_chunk(id, records.as_bytes())
        }
        Section::TermsHashes => {
            let nodes =
                (shared.tables.read().terms).copy_nodes(&state.terms, TERMS_GROUP_LEVEL, range);
            let nodes: Vec<_> = nodes.into_iter().map(|node| node.0).collect();
            file.append_chunk(id, nodes.as_bytes())
        }
        Section::Receipts => {
            let records = shared
                .tables
                .read()
                .receipts
                .copy_records(&state.receipts, range);
            file.append_chunk(id, records.as_bytes())
        }
        Section::Results => {
            let blocks = &view.recent.blocks;
            let block = &blocks[(id.index - blocks[0].digest.record.height.0) as usize];
            file.append_chunk(id, block.results.records.as_bytes())
        }
    }
}
