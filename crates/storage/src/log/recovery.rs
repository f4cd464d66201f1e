//! Reading the segments that were active when the process ended.

use std::sync::Arc;

use vidalia_types::{Batch, Height, ParsedBatch, RegistryId, SafetyState};

use super::{
    frame::{BlockEntry, Entry, read_entry},
    index::{Index, PREFIX, SealedName, Span, format_active_name, parse_active_name},
    record::Summary,
    scan::scan_frames,
    segment::{
        FORMAT, FRAMES_OFFSET, Uncommitted, append_index, check_header, parse_watermark,
        sync_segment,
    },
    span_file::{TaggedSpan, read_spans},
};
use crate::{
    File, FileSystem, StorageError, StorageResult, ignore_corruption, replace_file, salvage_bytes,
};

/// What the active segments of a log hold.
#[derive(Debug, Default)]
pub struct LogInspection {
    /// `None` if they have no execution record.
    pub registry_id: Option<RegistryId>,
    /// Whether synced bytes are invalid. An append during the inspection can look like that.
    pub is_damaged: bool,
    /// Whether the only file of the log is a first segment whose only content is a default safety
    /// state, which shows that its operator has never voted.
    pub is_unused: bool,
}

/// Reads the active segments in `data` as `BlockLog::open` does, but changes nothing.
pub fn inspect_log(data: &dyn FileSystem) -> StorageResult<LogInspection> {
    let mut inspection = LogInspection::default();
    let names = data.list_files_with_prefix(PREFIX)?;
    for name in &names {
        if let Some(number) = parse_active_name(name)
            && let Some(file) = data.open_file(name)?
        {
            let segment = ScannedSegment::from_file(data, file, number)?;
            inspection.registry_id = segment.registry_id.or(inspection.registry_id);
            inspection.is_damaged |= segment.is_damaged;
            inspection.is_unused = names.len() == 1 && segment.is_unused();
        }
    }
    Ok(inspection)
}

pub(super) fn open_active_file(data: &dyn FileSystem, number: u64) -> StorageResult<Arc<dyn File>> {
    let name = format_active_name(number);
    (data.open_writable_file(&name)?)
        .ok_or_else(|| StorageError::from_corruption(name, "the file is missing"))
}

/// The valid frames of an active segment.
pub(super) struct ScannedSegment {
    pub(super) number: u64,
    pub(super) file: Arc<dyn File>,
    /// `None` if the header is damaged.
    pub(super) version: Option<u32>,
    /// The end of the last valid frame.
    pub(super) length: u32,
    pub(super) index: Index,
    pub(super) spans: Vec<TaggedSpan>,
    pub(super) summary: Summary,
    /// Whether synced bytes are invalid or missing.
    pub(super) is_damaged: bool,
    /// Whether they may have held a safety state that is newer than that of `summary`.
    pub(super) may_lack_vote: bool,
    /// That of the last execution record.
    registry_id: Option<RegistryId>,
    uncommitted_blocks: Vec<(BlockEntry, Span)>,
    /// The own batches that have not committed.
    own_spans: Vec<Span>,
    /// The first `length` bytes, as far as they exist.
    bytes: Vec<u8>,
    synced_length: usize,
}

impl ScannedSegment {
    pub(super) fn read(data: &dyn FileSystem, number: u64) -> StorageResult<Self> {
        Self::from_file(data, open_active_file(data, number)?, number)
    }

    pub(super) fn from_file(
        data: &dyn FileSystem,
        file: Arc<dyn File>,
        number: u64,
    ) -> StorageResult<Self> {
        let (mut bytes, unreadable_end) = salvage_bytes(&*file, 0..file.get_length()?)?;
        let version = ignore_corruption(check_header(file.get_name(), &bytes))?;
        // Without a watermark, any invalid frame may have been synced.
        let watermark = parse_watermark(&bytes).map_or(bytes.len(), |length| length as usize);
        let synced_length = watermark.max(unreadable_end as usize);
        let scan = scan_frames(&bytes, synced_length, || read_spans(data, number))?;
        bytes.truncate(scan.length as usize);
        let mut segment = Self {
            number,
            file,
            version,
            length: scan.length,
            index: Index::default(),
            spans: scan.spans,
            summary: Summary::default(),
            is_damaged: scan.is_damaged || version.is_none() || unreadable_end > 0,
            may_lack_vote: scan.may_lack_vote,
            registry_id: None,
            uncommitted_blocks: Vec::new(),
            own_spans: Vec::new(),
            bytes,
            synced_length,
        };
        for (entry, span) in scan.entries {
            segment.apply_entry(entry, span);
        }
        Ok(segment)
    }

    fn is_unused(&self) -> bool {
        (self.number, self.summary.last_height) == (1, Height(0))
            && self.summary.safety == Some(SafetyState::default())
            && self.uncommitted_blocks.is_empty()
            && self.own_spans.is_empty()
            && !self.is_damaged
    }

    fn apply_entry(&mut self, entry: Entry, span: Span) {
        if let Some(key) = entry.get_key() {
            self.index.add_span(key, span);
        }
        let summary = &mut self.summary;
        match entry {
            Entry::Block(block) => self.uncommitted_blocks.push((block, span)),
            Entry::Commit(commit) => {
                summary.last_height = commit.height;
                let mut blocks = self.uncommitted_blocks.iter();
                if let Some((block, _)) = blocks.find(|(_, span)| *span == commit.block_span) {
                    self.own_spans
                        .retain(|span| !block.batch_spans.contains(span));
                }
                (self.uncommitted_blocks).retain(|(entry, _)| entry.block.height > commit.height);
            }
            Entry::Executed(record) => {
                summary.add_execution(&record);
                self.registry_id = Some(record.digest.registry_id);
            }
            Entry::Safety(safety) => summary.safety = Some(safety),
            Entry::Sealed(sealed) => _ = summary.add_sealed(sealed),
            Entry::Checkpoint(checkpoint) => _ = summary.add_checkpoint(checkpoint),
            Entry::Diverged(heights) => summary.diverged.push(heights),
            Entry::Summary(initial_summary) => *summary = initial_summary,
            Entry::Batches(batches) if batches.is_own => self.own_spans.extend(batches.batch_spans),
            Entry::Batch(_) | Entry::Batches(_) | Entry::Index(_) | Entry::ExecutedV1(_) => {}
        }
    }

    /// Reads the batches of the uncommitted blocks, and drops each block with a damaged batch.
    /// The own batches end before the first damaged one.
    pub(super) fn load_uncommitted(
        &mut self,
        registry_id: &RegistryId,
    ) -> StorageResult<Uncommitted> {
        let mut uncommitted = Uncommitted::default();
        for (entry, span) in self.uncommitted_blocks.drain(..) {
            let batches = (entry.batch_spans.iter()).map(|span| read_entry(&*self.file, *span));
            let Some(batches) = ignore_corruption::<Vec<Batch>>(batches.collect())? else {
                continue;
            };
            let references = entry.block.batches.iter().zip(batches);
            let batches = references.map(|(reference, batch)| {
                let batch = ParsedBatch::parse(registry_id, batch)
                    .ok()
                    .filter(|batch| batch.get_digest() == reference.digest);
                batch.map(Arc::new).ok_or_else(|| {
                    let reason = format!(
                        "batch {} is not of registry {registry_id}",
                        reference.digest
                    );
                    StorageError::from_corruption(self.file.get_name(), reason)
                })
            });
            let batches = batches.collect::<StorageResult<_>>()?;
            uncommitted.restore_block(entry, span, batches);
        }
        for span in self.own_spans.drain(..) {
            let batch = ignore_corruption(read_entry(&*self.file, span))?;
            let Some(Ok(batch)) = batch.map(|batch| ParsedBatch::parse(registry_id, batch)) else {
                break;
            };
            uncommitted.restore_own_batch(Arc::new(batch), span);
        }
        Ok(uncommitted)
    }

    /// Cuts off what follows the last valid frame and makes the rest durable.
    pub(super) fn truncate_to_prefix(&self) -> StorageResult<()> {
        self.file.truncate(self.length.into())?;
        // After a failed sync, Linux may keep pages in its cache that it will never write back.
        let offset = self.synced_length.min(self.bytes.len());
        self.file.write_at(offset as u64, &self.bytes[offset..])?;
        sync_segment(&*self.file, self.length, true)
    }

    /// Seals the valid frames, or removes the segment if it has none. A later active segment must
    /// be durable.
    pub(super) fn seal(mut self, data: &dyn FileSystem) -> StorageResult<Option<SealedName>> {
        let active_name = format_active_name(self.number);
        if self.length == FRAMES_OFFSET {
            return data.remove_file(&active_name).map(|()| None);
        }
        if self.is_damaged {
            // A write into a page with an unreadable sector can fail, so the file is replaced.
            let header = FORMAT.encode_header();
            let parts = [&header, &self.bytes[header.len()..]];
            replace_file(data, &active_name, |file| file.append_parts(&parts))?;
            self.file = open_active_file(data, self.number)?;
        }
        self.truncate_to_prefix()?;
        let name = self.index.build_name(self.number);
        append_index(&*self.file, self.length, self.index)?;
        self.file.sync()?;
        data.rename_file(&active_name, &name.to_string())?;
        // The spans of this segment are replaced next, so it must not become active again.
        data.sync_directory()?;
        Ok(Some(name))
    }
}
