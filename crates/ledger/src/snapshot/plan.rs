//! Decides what a snapshot writes: only the changes since the older snapshot, whose file it then
//! extends, or everything.

use vidalia_merkle::CHUNK_LENGTH;
use vidalia_storage::{StorageResult, ignore_corruption, open_replaceable_file};

use super::{
    ChunkId, Manifest, SNAPSHOT_SUFFIX, Section,
    directory::{format_name, list_numbers},
    file::{SnapshotFile, read_manifest},
    payload::Payload,
    pieces::{Encoding, Piece},
};
use crate::{retired::is_pruning_likely, shared_state::SharedState};

/// Each snapshot reads back about this much of what it reuses, so that no damage stays for ever.
const SCRUBBED_BYTES: u64 = 16 << 20;
/// A patch is written for at most this part of a chunk's receipts.
const MAX_PATCH_DIVISOR: usize = 2;
/// The typical length of a receipt in a patch.
const PATCH_BYTES_PER_RECEIPT: u64 = 14;
/// The length of a pruned chunk without a record, and the most that a record and its hashes add.
const EMPTY_CHUNK_BYTES: u64 = 12 << 10;
const BYTES_PER_HELD_RECEIPT: u64 = 224;

/// How one chunk is stored.
pub(super) struct ChunkTask {
    pub(super) id: ChunkId,
    /// What the extended file has of the chunk. Without any, it is written in full.
    pub(super) pieces: Vec<Piece>,
    /// The ascending offsets of the receipts that have changed since `pieces`.
    pub(super) offsets: Vec<u16>,
    pub(super) should_verify: bool,
    pub(super) should_prune: bool,
    /// The number of records in memory, if the chunk is pruned.
    held_count: Option<u16>,
}

impl ChunkTask {
    /// `seed` selects the receipts that are sampled.
    fn new(shared: &SharedState, id: ChunkId, seed: usize) -> Self {
        let is_prunable = id.section == Section::Receipts && id.item_count as usize == CHUNK_LENGTH;
        let tables = is_prunable.then(|| shared.tables.read());
        let tree = tables.as_ref().map(|tables| &tables.receipts);
        let chunk = tree.and_then(|tree| tree.find_sparse_chunk(id.get_range().start));
        Self {
            id,
            pieces: Vec::new(),
            offsets: Vec::new(),
            should_verify: false,
            should_prune: tree.is_some_and(|tree| is_pruning_likely(tree, id.index as usize, seed)),
            held_count: chunk.map(|chunk| chunk.get_parts().1.len() as u16),
        }
    }

    /// Returns about the length of the chunk in memory.
    fn estimate_bytes(&self) -> u64 {
        let sparse_bytes = |count| EMPTY_CHUNK_BYTES + BYTES_PER_HELD_RECEIPT * u64::from(count);
        (self.held_count.map_or(u64::MAX, sparse_bytes)).min(self.id.estimate_memory_bytes())
    }

    /// Returns whether `pieces` have exactly the records that memory has.
    fn matches_pruning(&self, pieces: &[Piece]) -> bool {
        match pieces[0].encoding {
            Encoding::Sparse(count) => self.held_count == Some(count),
            _ => self.held_count.is_none(),
        }
    }

    /// Returns about how many bytes of memory the task processes.
    pub(super) fn estimate_work(&self) -> u64 {
        if self.should_prune || self.should_verify {
            self.id.estimate_memory_bytes()
        } else if self.pieces.is_empty() {
            self.estimate_bytes()
        } else {
            // Each is a cache miss.
            128 * self.offsets.len() as u64
        }
    }
}

/// Returns a number that differs between snapshots and not between runs.
fn derive_seed(manifest: &Manifest) -> usize {
    let [first, second, ..] = manifest.summary.compute_root().0;
    u16::from_le_bytes([first, second]).into()
}

/// Sets `should_verify` for about `SCRUBBED_BYTES` of `tasks`, whose chunks have `file_bytes`.
fn select_scrubbed_tasks(tasks: &mut [ChunkTask], manifest: &Manifest, file_bytes: u64) {
    let stride = (file_bytes / SCRUBBED_BYTES).max(1) as usize;
    let scrubbed = tasks.iter_mut().skip(derive_seed(manifest) % stride);
    (scrubbed.step_by(stride)).for_each(|task| task.should_verify = true);
}

/// The snapshot whose file is extended.
pub(super) struct Base {
    pub(super) name: String,
    pub(super) length: u64,
    /// Present if the new snapshot has the same.
    pub(super) terms_roots: Option<Payload>,
}

pub(super) struct Plan {
    pub(super) base: Option<Base>,
    pub(super) tasks: Vec<ChunkTask>,
}

impl Plan {
    pub(super) fn for_new_file(shared: &SharedState, manifest: &Manifest) -> Self {
        let (chunks, seed) = (manifest.list_chunks().into_iter(), derive_seed(manifest));
        Self {
            base: None,
            tasks: chunks.map(|id| ChunkTask::new(shared, id, seed)).collect(),
        }
    }

    /// Extends the older snapshot unless its file would exceed `max_length_percent` of a new one.
    pub(super) fn new(
        shared: &SharedState,
        manifest: &Manifest,
        max_length_percent: u64,
    ) -> StorageResult<Self> {
        let plan = ignore_corruption(plan_extension(shared, manifest, max_length_percent))?;
        Ok(plan.flatten().unwrap_or_else(|| {
            let mut plan = Self::for_new_file(shared, manifest);
            let file_bytes = plan.tasks.iter().map(ChunkTask::estimate_bytes).sum();
            select_scrubbed_tasks(&mut plan.tasks, manifest, file_bytes);
            plan
        }))
    }
}

/// Returns the offsets of the overwritten receipts of each chunk, in any order and with duplicates.
fn list_changes(shared: &SharedState, base: &Manifest, new: &Manifest) -> Option<Vec<Vec<u16>>> {
    let blocks = (shared.tables.read().changes).find_changes(&base.summary, new.summary.height)?;
    let level = Section::Receipts.get_chunk_level();
    let mut chunks = vec![Vec::new(); new.receipt_roots.len()];
    for id in blocks.iter().flat_map(|ids| ids.iter()) {
        chunks[(id >> level) as usize].push((id % (1 << level)) as u16);
    }
    Some(chunks)
}

fn plan_extension(
    shared: &SharedState,
    manifest: &Manifest,
    max_length_percent: u64,
) -> StorageResult<Option<Plan>> {
    let data = &*shared.context.data;
    let Some(height) = list_numbers(data, SNAPSHOT_SUFFIX)?.get(1).copied() else {
        return Ok(None);
    };
    let name = format_name(height, SNAPSHOT_SUFFIX);
    let Some(file) = open_replaceable_file(data, &name)?.filter(|file| !file.has_other_links())
    else {
        return Ok(None);
    };
    let (base, file) = (read_manifest(&*file)?, SnapshotFile::open(file)?);
    let Some(trailer) = file.trailer else {
        return Ok(None);
    };
    let mut changes = list_changes(shared, &base, manifest);
    let Plan { mut tasks, .. } = Plan::for_new_file(shared, manifest);
    let mut new_file_bytes = trailer.terms_roots.get_length();
    let mut added_bytes = 0;
    for task in &mut tasks {
        let id = task.id;
        let stored = (file.find_position(&id)).filter(|(_, pieces)| task.matches_pruning(pieces));
        let full_bytes = stored.map_or(task.estimate_bytes(), |(_, pieces)| {
            pieces[0].payload.get_length()
        });
        if let Some((stored_id, pieces)) = stored {
            let changes = changes.as_mut().filter(|_| id.section == Section::Receipts);
            if *stored_id == id {
                task.pieces = pieces.to_vec();
            } else if let Some(changes) = changes {
                let mut offsets = std::mem::take(&mut changes[id.index as usize]);
                offsets.extend((stored_id.item_count..id.item_count).map(|offset| offset as u16));
                offsets.sort_unstable();
                offsets.dedup();
                if offsets.len() <= id.item_count as usize / MAX_PATCH_DIVISOR {
                    (task.pieces, task.offsets) = (pieces.to_vec(), offsets);
                }
            }
        }
        new_file_bytes += full_bytes;
        added_bytes += match task.pieces.is_empty() {
            true => full_bytes,
            false => PATCH_BYTES_PER_RECEIPT * task.offsets.len() as u64,
        };
    }
    select_scrubbed_tasks(&mut tasks, manifest, new_file_bytes);
    let (_, length) = file.get_name_and_length();
    let terms_roots = (base.terms_roots == manifest.terms_roots).then_some(trailer.terms_roots);
    let is_worthwhile = 100 * (length + added_bytes) <= max_length_percent * new_file_bytes;
    Ok(is_worthwhile.then_some(Plan {
        base: Some(Base {
            name,
            length,
            terms_roots,
        }),
        tasks,
    }))
}
