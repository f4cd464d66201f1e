//! Opening the log and appending to it.

use std::{io, ops::Range, sync::Arc};

use vidalia_types::{Height, RegistryId};

use super::{
    LogMaintenance, LogReader, Record, Recovered,
    block_records::RECORD_FILES,
    catalog::Catalog,
    diverged_file::DivergedFile,
    frame::{Entry, FrameBuffer, SAFETY_TAGS},
    index::{Index, Table, format_active_name},
    record::Summary,
    recovery::{ScannedSegment, open_active_file},
    sealed::Shared,
    segment::{FORMAT, FRAMES_OFFSET, Uncommitted, append_index, sync_segment, write_segment},
    span_file::{SpanFile, TaggedSpan},
};
use crate::{File, FileSystem, StorageError, StorageResult, ignore_unreadable, replace_file};

/// Bytes of records after which a segment is sealed.
pub const DEFAULT_SEGMENT_BYTES: u32 = 64 * 1024 * 1024;

/// The segment that receives records.
struct ActiveSegment {
    number: u64,
    file: Arc<dyn File>,
    /// The length of the frames that were copied from the previous segment, if known.
    initial_length: u32,
    length: u32,
    /// The frames that the `SpanFile` lacks. Between appends, these are the unsynced ones.
    pending_spans: Vec<TaggedSpan>,
    commit_count: u64,
    /// The heights of its execution records.
    executed_heights: Range<u64>,
    has_old_format: bool,
    uncommitted: Uncommitted,
}

impl ActiveSegment {
    /// Durably creates segment `number` with `summary` and what is uncommitted in `previous`.
    fn create(
        data: &dyn FileSystem,
        number: u64,
        summary: &Summary,
        previous: &Uncommitted,
    ) -> StorageResult<Self> {
        let mut uncommitted = Uncommitted::default();
        let mut frames = FrameBuffer::new(FRAMES_OFFSET);
        frames.push_entry(&Entry::Summary(summary.clone()));
        let blocks = previous.get_blocks();
        uncommitted.push_batches(&mut frames, &previous.own_batches, true);
        for (block, batches) in &blocks {
            uncommitted.push_block(&mut frames, block, batches);
        }
        replace_file(data, &format_active_name(number), |file| {
            write_segment(file, &frames)
        })?;
        let length = frames.get_end_offset();
        Ok(Self {
            number,
            file: open_active_file(data, number)?,
            initial_length: length,
            length,
            pending_spans: frames.spans,
            commit_count: 0,
            executed_heights: 0..0,
            has_old_format: false,
            uncommitted,
        })
    }

    /// Continues the undamaged segment `scanned`, and returns it with its index.
    fn resume(scanned: ScannedSegment, uncommitted: Uncommitted) -> StorageResult<(Self, Index)> {
        scanned.truncate_to_prefix()?;
        let name = scanned.index.build_name(scanned.number);
        let segment = Self {
            number: scanned.number,
            file: scanned.file,
            initial_length: 0,
            length: scanned.length,
            pending_spans: scanned.spans,
            commit_count: name.get_range(Table::Commits).count() as u64,
            executed_heights: name.get_range(Table::Executions),
            has_old_format: scanned.version != Some(FORMAT.version),
            uncommitted,
        };
        Ok((segment, scanned.index))
    }
}

/// The writer of the log. After an error it writes nothing more, and the process must end.
pub struct BlockLog {
    data: Arc<dyn FileSystem>,
    reader: LogReader,
    active: ActiveSegment,
    span_file: SpanFile,
    diverged_file: DivergedFile,
    summary: Summary,
    segment_bytes: u32,
    segment_blocks: u64,
    is_poisoned: bool,
}

impl BlockLog {
    /// Opens the log in `data`, or creates an empty one. Sealed segments may also be in `bulk`,
    /// which may be the same directory. They are listed but not read.
    pub fn open(
        data: Arc<dyn FileSystem>,
        bulk: Arc<dyn FileSystem>,
        registry_id: RegistryId,
    ) -> StorageResult<(Self, Recovered)> {
        // A killed process may have left a rename that is visible but not durable.
        data.sync_directory()?;
        RECORD_FILES.move_files(&*data, &*bulk)?;
        let diverged_file = DivergedFile::open(bulk.clone())?;
        let (mut shared, active_numbers) = Shared::open(data.clone(), bulk)?;
        let catalog = shared.catalog.get_mut();
        let (active, index, summary, is_damaged) = recover_active(
            &*data,
            catalog,
            &diverged_file,
            active_numbers.last().copied(),
            &registry_id,
        )?;
        let mut damaged_names = Vec::new();
        for number in active_numbers.range(..active.number) {
            let scanned = ScannedSegment::read(&*data, *number)?;
            let (is_damaged, name) = (scanned.is_damaged, scanned.seal(&*data)?);
            if let Some(name) = name {
                catalog.set_local([name], true);
            }
            damaged_names.extend(name.filter(|_| is_damaged));
        }
        let recovered = Recovered {
            safety: summary.safety,
            voted: active.uncommitted.get_blocks(),
            own_batches: active.uncommitted.own_batches.clone(),
            last_height: summary.last_height,
            sealed: summary.sealed.clone(),
            checkpoints: summary.checkpoints.values().copied().collect(),
            is_damaged,
        };
        catalog.active_file = Some(active.file.clone());
        let mut log = Self {
            span_file: SpanFile::create(&*data, active.number)?,
            diverged_file,
            reader: LogReader::new(shared, registry_id),
            data,
            active,
            summary,
            segment_bytes: DEFAULT_SEGMENT_BYTES,
            segment_blocks: u64::MAX,
            is_poisoned: false,
        };
        log.store_spans()?;
        log.diverged_file.store_ranges(&log.summary)?;
        log.reader.extend_active(index, &log.summary);
        for height in (damaged_names.iter()).flat_map(|name| name.get_range(Table::Commits)) {
            log.reader.check_height(Height(height))?;
        }
        Ok((log, recovered))
    }

    /// Sets the bytes of records after which a segment is sealed.
    pub fn set_segment_bytes(&mut self, segment_bytes: u32) {
        self.segment_bytes = segment_bytes;
    }

    /// Also seals a segment after `segment_blocks` committed blocks, which bounds the number of
    /// blocks that pruning leaves behind when they are small.
    pub fn set_segment_blocks(&mut self, segment_blocks: u64) {
        self.segment_blocks = segment_blocks.max(1);
    }

    pub fn get_reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Returns a handle for slow maintenance, which runs beside `append`.
    pub fn get_maintenance(&self) -> LogMaintenance {
        self.reader.get_maintenance()
    }

    /// See [`LogMaintenance::prune_below`], which does not delay appends.
    pub fn prune_below(&mut self, height: Height) -> StorageResult<()> {
        self.get_maintenance().prune_below(height)
    }

    /// Appends `records` with one write, unless a segment fills. With `should_sync`, they and all
    /// earlier records are durable on return.
    ///
    /// # Panics
    /// If the batches of a record are not those that its block names, in order.
    pub fn append(&mut self, records: &[Record], should_sync: bool) -> StorageResult<()> {
        if std::mem::replace(&mut self.is_poisoned, true) {
            let name = "the block log";
            return Err(StorageError::Poisoned { name });
        }
        let mut frames = FrameBuffer::new(self.active.length);
        for record in records {
            if self.needs_new_segment(record, frames.get_end_offset()) {
                self.write_frames(frames)?;
                self.start_segment()?;
                frames = FrameBuffer::new(self.active.length);
            }
            self.push_record(&mut frames, record)?;
        }
        self.write_frames(frames)?;
        let has_new_range = !self.diverged_file.has_all_ranges(&self.summary);
        let spans = &self.active.pending_spans;
        if (should_sync || has_new_range) && !spans.is_empty() {
            let has_new_safety = spans.iter().any(|span| SAFETY_TAGS.contains(&span.tag));
            sync_segment(&*self.active.file, self.active.length, has_new_safety)?;
            self.check_active_name()?;
            self.store_spans()?;
        }
        if has_new_range {
            self.diverged_file.store_ranges(&self.summary)?;
        }
        self.is_poisoned = false;
        Ok(())
    }

    /// Fails if the next start would not find the synced records, because the active segment was
    /// deleted, moved or replaced. A failed `open`, as for lack of descriptors, shows nothing.
    fn check_active_name(&self) -> StorageResult<()> {
        let name = format_active_name(self.active.number);
        let Ok(file) = self.data.open_file(&name) else {
            return Ok(());
        };
        if file.map(|file| file.get_length()).transpose()? == Some(self.active.length.into()) {
            return Ok(());
        }
        let cause = io::Error::other("the file was deleted or replaced while it was in use");
        Err(StorageError::from_io(
            "sync",
            self.active.file.get_name(),
            cause,
        ))
    }

    /// Moves `pending_spans` to the span file. The active segment must be durable.
    fn store_spans(&mut self) -> StorageResult<()> {
        (self.span_file).append_spans(&std::mem::take(&mut self.active.pending_spans))
    }

    /// Returns whether `record` cannot follow offset `end_offset` of the active segment.
    fn needs_new_segment(&self, record: &Record, end_offset: u32) -> bool {
        let is_jump = matches!(record, Record::Committed { block, .. }
            if block.height > self.summary.last_height.get_next());
        // The name of a segment claims every height between its first and its last record.
        let Range { start, end } = self.active.executed_heights;
        let is_execution_jump = matches!(record, Record::Executed(execution)
            if start < end && execution.digest.record.height.0 > end);
        (is_jump && self.active.commit_count > 0)
            || is_execution_jump
            || self.active.has_old_format
            || self.active.commit_count >= self.segment_blocks
            || end_offset - self.active.initial_length >= self.segment_bytes
    }

    /// Adds the frames of `record` to `frames`, unless the log already has its effect.
    fn push_record<'a>(
        &mut self,
        frames: &mut FrameBuffer<'a>,
        record: &'a Record,
    ) -> StorageResult<()> {
        let (summary, uncommitted) = (&mut self.summary, &mut self.active.uncommitted);
        match record {
            Record::Safety(safety) => {
                summary.safety = Some(*safety);
                frames.push_entry(&Entry::Safety(*safety));
            }
            Record::Batches { batches, is_own } => {
                uncommitted.push_batches(frames, batches, *is_own)
            }
            Record::Voted { block, batches } if block.height > summary.last_height => {
                uncommitted.push_block(frames, block, batches);
            }
            Record::Committed {
                block,
                batches,
                certificate,
            } if block.height > summary.last_height => {
                uncommitted.push_commit(frames, block, batches, *certificate);
                summary.last_height = block.height;
                self.active.commit_count += 1;
            }
            Record::Executed(execution) => {
                let height = execution.digest.record.height;
                let is_replayed = height <= summary.last_executed_height
                    && ignore_unreadable(self.reader.read_execution(height))?
                        .is_some_and(|stored| stored.as_ref() == Some(execution));
                if !is_replayed {
                    summary.add_execution(execution);
                    let heights = &mut self.active.executed_heights;
                    *heights = match heights.start < heights.end {
                        true => heights.start.min(height.0)..heights.end.max(height.0 + 1),
                        false => height.0..height.0 + 1,
                    };
                    frames.push_entry(&Entry::Executed(execution.clone()));
                }
            }
            Record::Sealed(sealed) if summary.add_sealed(*sealed) => {
                frames.push_entry(&Entry::Sealed(*sealed));
            }
            Record::Checkpoint(checkpoint) if summary.add_checkpoint(*checkpoint) => {
                frames.push_entry(&Entry::Checkpoint(*checkpoint));
            }
            Record::Diverged(heights) => {
                summary.diverged.push(heights.clone());
                frames.push_entry(&Entry::Diverged(heights.clone()));
            }
            Record::Voted { .. }
            | Record::Committed { .. }
            | Record::Sealed(_)
            | Record::Checkpoint(_) => {}
        }
        Ok(())
    }

    fn write_frames(&mut self, frames: FrameBuffer<'_>) -> StorageResult<()> {
        frames.append_to(&*self.active.file)?;
        self.active.length = frames.get_end_offset();
        self.active.pending_spans.extend(frames.spans);
        self.reader.extend_active(frames.index, &self.summary);
        Ok(())
    }

    /// Seals the active segment and starts the next. The rename comes last, so a sealed segment
    /// without a later active one proves that data was lost.
    fn start_segment(&mut self) -> StorageResult<()> {
        let index = self.reader.get_active_index();
        let number = self.active.number;
        let name = index.build_name(number);
        append_index(&*self.active.file, self.active.length, index)?;
        self.active.file.sync()?;
        let previous = &self.active.uncommitted;
        self.active = ActiveSegment::create(&*self.data, number + 1, &self.summary, previous)?;
        self.data
            .rename_file(&format_active_name(number), &name.to_string())?;
        self.reader.replace_active(name, self.active.file.clone());
        self.span_file = SpanFile::create(&*self.data, self.active.number)?;
        self.store_spans()?;
        self.diverged_file.store_ranges(&self.summary)
    }
}

/// Returns the segment to append to, its index, the log's summary and whether records were lost.
fn recover_active(
    data: &dyn FileSystem,
    catalog: &Catalog,
    diverged_file: &DivergedFile,
    active_number: Option<u64>,
    registry_id: &RegistryId,
) -> StorageResult<(ActiveSegment, Index, Summary, bool)> {
    let sealed_number = catalog.get_last_sealed_number();
    let sealed_height = catalog.get_last_sealed_height(Table::Commits);
    let (mut summary, mut previous, mut has_last_vote) =
        (Summary::default(), Uncommitted::default(), false);
    if let Some(number) = active_number {
        let mut scanned = ScannedSegment::read(data, number)?;
        let uncommitted = scanned.load_uncommitted(registry_id)?;
        summary = scanned.summary.clone();
        // An intact segment that ends below a sealed one has been overwritten with an older one.
        let is_newest = active_number > sealed_number
            && (scanned.is_damaged || summary.last_height >= sealed_height);
        if !scanned.is_damaged && is_newest {
            let (active, index) = ActiveSegment::resume(scanned, uncommitted)?;
            return Ok((active, index, summary, false));
        }
        (previous, has_last_vote) = (uncommitted, is_newest && !scanned.may_lack_vote);
    }
    let last_number = active_number.max(sealed_number);
    if let Some(number) = last_number {
        catalog.raise_to_sealed_heights(&mut summary);
        diverged_file.restore_ranges(&mut summary);
        previous.retain_blocks_above(summary.last_height);
        let blocks = previous.get_blocks();
        has_last_vote &= summary.safety.is_some_and(|safety| {
            let height = safety.last_vote.height;
            height <= summary.last_height || blocks.iter().any(|(block, _)| block.height == height)
        });
        let effect = if has_last_vote {
            "the last vote is intact"
        } else {
            "votes may be lost"
        };
        tracing::warn!("log segment {number} is damaged or has no successor; {effect}");
        let safety = summary.safety.get_or_insert_default();
        safety.is_vote_log_incomplete |= !has_last_vote;
    }
    let active = ActiveSegment::create(data, last_number.unwrap_or(0) + 1, &summary, &previous)?;
    Ok((active, Index::default(), summary, last_number.is_some()))
}
