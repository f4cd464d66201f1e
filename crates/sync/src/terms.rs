//! Makes the stored terms match a manifest, one segment at a time.
//!
//! A segment is salvaged from its local file, completed in memory from peers, and written as a
//! new file. So a file that may be hard-linked is never modified, and each finished segment
//! survives a kill.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use vidalia_ledger::{LedgerResult, Manifest, TERMS_PER_CHUNK};
use vidalia_storage::{
    FileSystem, SEGMENT_TERMS, TermsChunk, list_unsealed_segments, salvage_terms_segment,
    write_terms_segment,
};
use vidalia_types::OperatorId;

use crate::{
    Item,
    action::{Event, TermsEvent},
    worker::Worker,
};

/// Most segments in memory. With several, a slow chunk delays only its own segment.
const MAX_OPEN_SEGMENTS: u64 = 16;
/// Bound of the estimated size of the segments in memory.
const MAX_OPEN_BYTES: u64 = 512 << 20;
/// The estimated size of a stored entry before any has been seen.
const TYPICAL_ENTRY_BYTES: u64 = 500;
/// Fewest pending segments that are worth deferring.
const MIN_DEFERRED_SEGMENTS: usize = 4;
const SEGMENT_CHUNKS: u64 = SEGMENT_TERMS / TERMS_PER_CHUNK;

/// The segments that wait until the snapshot is stored. None has a sealed file, so after a kill
/// `Ledger::load` fails and the transfer resumes.
enum Deferral {
    Unused,
    Listing,
    Segments(BTreeSet<u64>),
}

/// The transfer of terms. It remembers finished segments across manifests.
pub(crate) struct TermsTransfer {
    bulk: Arc<dyn FileSystem>,
    manifest: Arc<Manifest>,
    /// Segments that are not open and are not known to match.
    pending: BTreeSet<u64>,
    /// The chunks of each open segment; none while a job reads or writes it.
    open: BTreeMap<u64, Vec<TermsChunk>>,
    deferral: Deferral,
    pub(crate) reused_bytes: u64,
    /// The number and size of the entries seen so far.
    seen_count: u64,
    seen_bytes: u64,
}

fn get_segment_count(manifest: &Manifest) -> u64 {
    manifest.summary.terms.size.div_ceil(SEGMENT_TERMS)
}

fn iterate_chunk_ranges(manifest: &Manifest, segment: u64) -> impl Iterator<Item = Range<u64>> {
    (segment * SEGMENT_CHUNKS..(segment + 1) * SEGMENT_CHUNKS)
        .map(|chunk_index| manifest.get_terms_range(chunk_index))
        .filter(|range| !range.is_empty())
}

/// Returns the indexes that `chunk`, a prefix of a chunk of `manifest`, lacks.
fn get_missing_range(manifest: &Manifest, chunk: &TermsChunk) -> Range<u64> {
    let range = chunk.get_range();
    range.end..manifest.get_terms_range(range.start / TERMS_PER_CHUNK).end
}

impl TermsTransfer {
    /// Returns the transfer of all terms of `manifest`.
    pub(crate) fn new(bulk: Arc<dyn FileSystem>, manifest: Arc<Manifest>) -> Self {
        Self {
            bulk,
            pending: (0..get_segment_count(&manifest)).collect(),
            manifest,
            open: BTreeMap::new(),
            deferral: Deferral::Unused,
            reused_bytes: 0,
            seen_count: 1,
            seen_bytes: TYPICAL_ENTRY_BYTES,
        }
    }

    /// Returns the transfer of only `segment`.
    pub(crate) fn restrict_to_segment(mut self, segment: u64) -> Self {
        self.pending.retain(|other| *other == segment);
        self
    }

    /// Continues with `manifest`. No job may be running.
    pub(crate) fn set_manifest(&mut self, manifest: Arc<Manifest>) {
        let sizes = [&self.manifest, &manifest].map(|manifest| manifest.summary.terms.size);
        let segment_count = get_segment_count(&manifest);
        self.pending
            .extend(std::mem::take(&mut self.open).into_keys());
        if sizes[1] > sizes[0] {
            self.pending.extend(sizes[0] / SEGMENT_TERMS..segment_count);
        }
        match &mut self.deferral {
            Deferral::Segments(segments) => {
                (self.pending).extend(segments.split_off(&(sizes[1] / SEGMENT_TERMS)))
            }
            // The result of that job was dropped with the previous manifest.
            Deferral::Listing => self.deferral = Deferral::Unused,
            Deferral::Unused => {}
        }
        self.pending.split_off(&segment_count);
        self.manifest = manifest;
    }

    /// Returns whether all segments match, except for deferred ones.
    pub(crate) fn is_finished(&self) -> bool {
        self.pending.is_empty()
            && self.open.is_empty()
            && !matches!(self.deferral, Deferral::Listing)
    }

    /// Defers the pending full segments that have no sealed file. It has an effect at most once.
    pub(crate) fn defer_segments(&mut self, worker: &mut Worker) {
        if matches!(self.deferral, Deferral::Unused) && self.pending.len() >= MIN_DEFERRED_SEGMENTS
        {
            self.deferral = Deferral::Listing;
            let (bulk, end) = (
                self.bulk.clone(),
                self.manifest.summary.terms.size / SEGMENT_TERMS,
            );
            worker.run_job("list_terms", move || {
                let segments = list_unsealed_segments(&*bulk, 0..end)?;
                Ok(Event::Terms(TermsEvent::Listed(segments)))
            });
        }
    }

    /// Makes the deferred segments pending, and returns the segment after the last one, if any.
    pub(crate) fn resume_deferred_segments(&mut self) -> Option<u64> {
        let Deferral::Segments(segments) = &mut self.deferral else {
            return None;
        };
        let end = segments.last()? + 1;
        self.pending.append(segments);
        Some(end)
    }

    /// Returns an estimate of the bytes that are still to be verified.
    pub(crate) fn estimate_remaining_bytes(&self) -> u64 {
        let deferred_count = match &self.deferral {
            Deferral::Segments(segments) => segments.len(),
            Deferral::Unused | Deferral::Listing => 0,
        };
        let segment_count = (self.pending.len() + self.open.len() + deferred_count) as u64;
        let terms_count = (segment_count * SEGMENT_TERMS).min(self.manifest.summary.terms.size);
        terms_count * (self.seen_bytes / self.seen_count)
    }

    /// Opens pending segments, within the bounds on memory.
    pub(crate) fn open_segments(&mut self, worker: &mut Worker) {
        if matches!(self.deferral, Deferral::Listing) {
            return;
        }
        let segment_bytes = SEGMENT_TERMS * (self.seen_bytes / self.seen_count);
        let max_open_count = match self.seen_count {
            1 => 1,
            _ => (MAX_OPEN_BYTES / segment_bytes).clamp(2, MAX_OPEN_SEGMENTS),
        };
        while (self.open.len() as u64) < max_open_count
            && let Some(segment) = self.pending.pop_first()
        {
            self.open.insert(segment, Vec::new());
            let (bulk, manifest) = (self.bulk.clone(), self.manifest.clone());
            worker.run_job("salvage_terms", move || {
                salvage_segment(&*bulk, &manifest, segment).map(Event::Terms)
            });
        }
    }

    /// Verifies `bytes`, which `peer` sent for the terms `range` that this transfer requested.
    pub(crate) fn verify_response(
        &mut self,
        worker: &mut Worker,
        peer: OperatorId,
        range: Range<u64>,
        bytes: Vec<u8>,
    ) {
        let chunk_index = range.start / TERMS_PER_CHUNK;
        let mut chunk = self.get_chunk(chunk_index).clone();
        let (manifest, item) = (self.manifest.clone(), build_item(&range));
        worker.run_verification("verify_terms", peer, item, move || {
            let reused_bytes = chunk.get_bytes().len() as u64;
            let event = TermsChunk::parse(range, bytes).and_then(|suffix| {
                chunk.extend_from(suffix);
                if manifest.verify_terms_chunk(&chunk) {
                    return Some(TermsEvent::Verified {
                        chunk,
                        reused_bytes,
                    });
                }
                (reused_bytes > 0).then_some(TermsEvent::Mismatched { chunk_index })
            });
            Ok(event.map(Event::Terms))
        });
    }

    pub(crate) fn handle_event(&mut self, worker: &mut Worker, event: TermsEvent) {
        match event {
            TermsEvent::Intact {
                segment,
                byte_count,
            } => {
                self.record_entries(SEGMENT_TERMS, byte_count, byte_count);
                self.open.remove(&segment);
            }
            TermsEvent::Salvaged { segment, chunks } => {
                for chunk in &chunks {
                    let missing = get_missing_range(&self.manifest, chunk);
                    if missing.is_empty() {
                        self.record_chunk(chunk, chunk.get_bytes().len() as u64);
                    } else {
                        worker.fetcher.add_item(build_item(&missing));
                    }
                }
                self.open.insert(segment, chunks);
                self.write_if_complete(worker, segment);
            }
            TermsEvent::Verified {
                chunk,
                reused_bytes,
            } => {
                let start = chunk.get_range().start;
                self.record_chunk(&chunk, reused_bytes);
                *self.get_chunk(start / TERMS_PER_CHUNK) = chunk;
                self.write_if_complete(worker, start / SEGMENT_TERMS);
            }
            TermsEvent::Mismatched { chunk_index } => {
                let range = self.manifest.get_terms_range(chunk_index);
                *self.get_chunk(chunk_index) = TermsChunk::new(range.start);
                worker.fetcher.add_item(build_item(&range));
            }
            TermsEvent::Written { segment } => drop(self.open.remove(&segment)),
            TermsEvent::Listed(mut segments) => {
                segments.retain(|segment| self.pending.remove(segment));
                self.deferral = Deferral::Segments(segments.into_iter().collect());
            }
        }
    }

    fn get_chunk(&mut self, chunk_index: u64) -> &mut TermsChunk {
        let chunks = self.open.get_mut(&(chunk_index / SEGMENT_CHUNKS));
        &mut chunks.expect("only chunks of open segments are requested")
            [(chunk_index % SEGMENT_CHUNKS) as usize]
    }

    fn record_chunk(&mut self, chunk: &TermsChunk, reused_bytes: u64) {
        let range = chunk.get_range();
        self.record_entries(
            range.end - range.start,
            chunk.get_bytes().len() as u64,
            reused_bytes,
        );
    }

    fn record_entries(&mut self, entry_count: u64, byte_count: u64, reused_bytes: u64) {
        self.seen_count += entry_count;
        self.seen_bytes += byte_count;
        self.reused_bytes += reused_bytes;
    }

    fn write_if_complete(&mut self, worker: &mut Worker, segment: u64) {
        let chunks = self.open.entry(segment).or_default();
        if (chunks.iter()).all(|chunk| get_missing_range(&self.manifest, chunk).is_empty()) {
            let (bulk, mut chunks) = (self.bulk.clone(), std::mem::take(chunks));
            let later = self.manifest.summary.terms.size..(segment + 1) * SEGMENT_TERMS;
            worker.run_job("write_terms", move || {
                // A newer state than that of the manifest may need the later terms of the file.
                if !later.is_empty() {
                    chunks.extend(salvage_terms_segment(&*bulk, segment, [later])?.chunks);
                }
                write_terms_segment(&*bulk, segment, &chunks)?;
                Ok(Event::Terms(TermsEvent::Written { segment }))
            });
        }
    }
}

fn build_item(range: &Range<u64>) -> Item {
    Item::Terms {
        start: range.start,
        end: range.end,
    }
}

/// Reads the local file of `segment`, and empties each complete chunk that does not verify.
fn salvage_segment(
    bulk: &dyn FileSystem,
    manifest: &Manifest,
    segment: u64,
) -> LedgerResult<TermsEvent> {
    let salvaged = salvage_terms_segment(bulk, segment, iterate_chunk_ranges(manifest, segment))?;
    let (mut chunks, mut is_intact) = (salvaged.chunks, salvaged.is_intact);
    for chunk in &mut chunks {
        if get_missing_range(manifest, chunk).is_empty() && !manifest.verify_terms_chunk(chunk) {
            *chunk = TermsChunk::new(chunk.get_range().start);
            is_intact = false;
        }
    }
    if is_intact {
        let byte_count = chunks
            .iter()
            .map(|chunk| chunk.get_bytes().len() as u64)
            .sum();
        return Ok(TermsEvent::Intact {
            segment,
            byte_count,
        });
    }
    Ok(TermsEvent::Salvaged { segment, chunks })
}

#[cfg(test)]
mod tests {
    use vidalia_ledger::{LedgerContext, read_manifests, write_genesis_state};
    use vidalia_storage::MemoryFileSystem;
    use vidalia_types::Queue;

    use super::*;

    #[test]
    fn open_segments_after_the_manifest_has_changed_during_the_listing() -> LedgerResult<()> {
        let files = Arc::new(MemoryFileSystem::new());
        let context = LedgerContext {
            genesis: Arc::new(vidalia_governance::testing::derive_genesis(4)),
            data: files.clone(),
            bulk: files.clone(),
        };
        write_genesis_state(&context)?;
        let mut manifest = read_manifests(&context)?.remove(0);
        manifest.summary.terms.size = MIN_DEFERRED_SEGMENTS as u64 * SEGMENT_TERMS;
        let manifest = Arc::new(manifest);
        let create_worker = || Worker::new(Queue::Transfer, OperatorId(0), [0; 32]);
        let mut transfer = TermsTransfer::new(files, manifest.clone());
        transfer.defer_segments(&mut create_worker());
        transfer.set_manifest(manifest);
        let mut worker = create_worker();
        transfer.defer_segments(&mut worker);
        transfer.open_segments(&mut worker);
        assert!(worker.has_running_jobs());
        Ok(())
    }
}
