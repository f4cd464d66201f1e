//! Appending to and reading from the segments.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::{Mutex, RwLock};
use vidalia_types::Terms;

use super::segment::{
    FORMAT, GROUP_TERMS, OffsetTable, TERMS_PREFIX, format_sealed_name, format_tail_name,
    read_entries, read_group_offset,
};
use crate::{
    File, FileSystem, SEGMENT_TERMS, StorageError, StorageResult, TermsChunk, cache::SegmentCache,
    header::HEADER_BYTES, ignore_corruption, salvage_file, write_terms_segment,
};

/// Most sealed segments that a store keeps open.
const MAX_OPEN_SEGMENTS: usize = 128;

/// The last segment, which is not sealed.
#[derive(Clone, Default)]
struct Tail {
    segment: u64,
    /// `None` until the segment has an entry.
    file: Option<Arc<dyn File>>,
    table: OffsetTable,
    /// Whether `file` continues after its valid entries. Those bytes stay until the next write,
    /// because intact entries among them may be the only copies.
    has_invalid_suffix: bool,
}

struct Shared {
    directory: Arc<dyn FileSystem>,
    tail: RwLock<Arc<Tail>>,
    /// After `TermsStore::rewind`, the stored entries from this index on are not visible.
    visible_end: AtomicU64,
    /// Each file with its length.
    sealed_files: SegmentCache<u64, (Arc<dyn File>, u64)>,
    corrupt_segments: Mutex<BTreeSet<u64>>,
}

/// Reads terms concurrently with a [`TermsStore`]'s appends.
#[derive(Clone)]
pub struct TermsReader {
    shared: Arc<Shared>,
}

impl TermsReader {
    fn get_tail(&self) -> Arc<Tail> {
        self.shared.tail.read().clone()
    }

    /// Returns the number of terms, which is also the next index.
    pub fn get_count(&self) -> u64 {
        let visible_end = self.shared.visible_end.load(Ordering::Acquire);
        visible_end.min(self.get_stored_count())
    }

    fn get_stored_count(&self) -> u64 {
        let tail = self.get_tail();
        tail.segment * SEGMENT_TERMS + tail.table.entry_count
    }

    /// Returns the terms with indexes in `range`. Missing terms are a `Corrupt` error.
    pub fn read_terms(&self, range: Range<u64>) -> StorageResult<Vec<Terms>> {
        Ok(self.read_chunk(range)?.decode_terms())
    }

    /// Like `read_terms`, without decoding. It is fastest if `range.start` is a multiple of 16.
    pub fn read_chunk(&self, range: Range<u64>) -> StorageResult<TermsChunk> {
        let count = self.get_count();
        if range.end > count {
            let reason = format!("expected at least {} terms, got {count}", range.end);
            return Err(StorageError::from_corruption("the terms store", reason));
        }
        let mut chunk = TermsChunk::new(range.start);
        while chunk.get_range().end < range.end {
            let start = chunk.get_range().end;
            let end = range.end.min((start + 1).next_multiple_of(SEGMENT_TERMS));
            let result = self.read_within_segment(start..end);
            if result.as_ref().is_err_and(StorageError::is_corruption) {
                self.report_corruption(start);
            }
            chunk.extend_from(result?);
        }
        Ok(chunk)
    }

    /// Records that the segment of terms `index` is corrupt. Reads do so for invalid entries.
    pub fn report_corruption(&self, index: u64) {
        let segment = index / SEGMENT_TERMS;
        // A repair replaces the file, so the next read must open it again.
        self.shared.sealed_files.remove(segment);
        self.shared.corrupt_segments.lock().insert(segment);
    }

    /// Returns and forgets one of the segments that were reported as corrupt.
    pub fn take_corrupt_segment(&self) -> Option<u64> {
        self.shared.corrupt_segments.lock().pop_first()
    }

    /// Makes all terms appended so far durable.
    pub fn sync(&self) -> StorageResult<()> {
        (self.get_tail().file.as_ref()).map_or(Ok(()), |file| file.sync())
    }

    fn read_within_segment(&self, range: Range<u64>) -> StorageResult<TermsChunk> {
        let segment = range.start / SEGMENT_TERMS;
        let tail = self.get_tail();
        if let Some(file) = tail.file.as_deref().filter(|_| segment == tail.segment) {
            return read_entries(file, range, |group| Ok(tail.table.get_group_offset(group)));
        }
        let sealed_files = &self.shared.sealed_files;
        (sealed_files.get_or_load(segment, || self.open_sealed(segment)))
            .and_then(|(file, length)| {
                read_entries(&*file, range, |group| {
                    read_group_offset(&*file, length, group)
                })
            })
            .map_err(StorageError::into_recoverable)
    }

    fn open_sealed(&self, segment: u64) -> StorageResult<(Arc<dyn File>, u64)> {
        let name = format_sealed_name(segment);
        let file = (self.shared.directory.open_file(&name)?)
            .ok_or_else(|| StorageError::from_corruption(&name, "the file is missing"))?;
        FORMAT.check_header(file.get_name(), &file.read_bytes(0, HEADER_BYTES)?)?;
        let length = file.get_length()?;
        Ok((file, length))
    }
}

/// The append-only sequence of all terms, in segments of `SEGMENT_TERMS` entries.
pub struct TermsStore {
    reader: TermsReader,
    is_poisoned: bool,
}

impl TermsStore {
    /// Opens the terms in `directory`, up to the first missing segment or the first invalid entry
    /// of the last one. Sealed segments are not read.
    pub fn open(directory: Arc<dyn FileSystem>) -> StorageResult<Self> {
        Self::open_from_segment(directory, 0)
    }

    /// Like `open`, but counts the segments below `segment` even if they are missing.
    pub fn open_from_segment(
        directory: Arc<dyn FileSystem>,
        mut segment: u64,
    ) -> StorageResult<Self> {
        // A killed process may have left a file that is visible but not durable.
        directory.sync_directory()?;
        let names = directory.list_files_with_prefix(TERMS_PREFIX)?;
        while names.binary_search(&format_sealed_name(segment)).is_ok() {
            segment += 1;
        }
        let shared = Arc::new(Shared {
            tail: RwLock::new(Arc::new(open_tail(&*directory, segment)?)),
            visible_end: u64::MAX.into(),
            directory,
            sealed_files: SegmentCache::new(MAX_OPEN_SEGMENTS),
            corrupt_segments: Mutex::default(),
        });
        Ok(Self {
            reader: TermsReader { shared },
            is_poisoned: false,
        })
    }

    pub fn get_reader(&self) -> TermsReader {
        self.reader.clone()
    }

    /// Returns the number of terms, which is also the next index.
    pub fn get_count(&self) -> u64 {
        self.reader.get_count()
    }

    /// Appends `terms`, which are readable at once and durable after `sync`.
    ///
    /// # Panics
    /// If the indexes of `terms` are not consecutive from `get_count()`.
    pub fn append(&mut self, mut terms: &[Terms]) -> StorageResult<()> {
        while !terms.is_empty() {
            let mut chunk = TermsChunk::new(self.get_count());
            let free_count = SEGMENT_TERMS - self.get_count() % SEGMENT_TERMS;
            let (appended, rest) = terms.split_at(terms.len().min(free_count as usize));
            appended.iter().for_each(|terms| chunk.push(terms));
            let reused_count = self.reuse_hidden_entries(&chunk)?;
            if reused_count > 0 {
                terms = &terms[reused_count..];
                continue;
            }
            self.update_tail(|directory, tail| append_chunk(directory, tail, &chunk))?;
            terms = rest;
        }
        Ok(())
    }

    /// Makes the hidden entries in the range of `chunk` visible and returns their number, if they
    /// start `chunk`. Otherwise removes all hidden entries.
    fn reuse_hidden_entries(&mut self, chunk: &TermsChunk) -> StorageResult<usize> {
        let Range { start, end } = chunk.get_range();
        let range = start..end.min(self.reader.get_stored_count());
        if !range.is_empty()
            && let Some(stored) = ignore_corruption(self.reader.read_within_segment(range.clone()))?
        {
            let mut hidden = TermsChunk::new(start);
            hidden.extend_from(stored);
            if chunk.get_bytes().starts_with(hidden.get_bytes()) {
                self.set_visible_end(range.end);
                return Ok(range.count());
            }
        }
        self.truncate(start).map(|()| 0)
    }

    fn set_visible_end(&self, end: u64) {
        self.reader.shared.visible_end.store(end, Ordering::Release);
    }

    /// Hides the terms from index `count` on. They stay on disk until an append differs from them,
    /// because a newer snapshot or log than the one that is being loaded may need them.
    pub fn rewind(&mut self, count: u64) -> StorageResult<()> {
        if count >= self.get_count() {
            return Ok(());
        }
        // A later truncation needs these entries.
        (self.reader).read_chunk(count - count % SEGMENT_TERMS..count)?;
        self.update_tail(|_, tail| {
            // After a failed sync, Linux may keep pages in its cache that it will never write back.
            if let Some(file) = &tail.file {
                let group = count.saturating_sub(tail.segment * SEGMENT_TERMS) / GROUP_TERMS;
                let start = tail.table.get_group_offset(group);
                let length = u64::from(tail.table.get_end_offset()) - start;
                file.write_at(start, &file.read_bytes(start, length as usize)?)?;
            }
            Ok(tail)
        })?;
        self.set_visible_end(count);
        Ok(())
    }

    /// Durably removes the terms from index `count` on. A sealed file is replaced, not modified.
    /// Later segments stay on disk until appends reach them, because state sync may reuse them.
    pub fn truncate(&mut self, count: u64) -> StorageResult<()> {
        let count = count.min(self.get_count());
        if count < self.reader.get_stored_count() {
            let segment = count / SEGMENT_TERMS;
            let kept = self.reader.read_chunk(segment * SEGMENT_TERMS..count)?;
            let shared = self.reader.shared.clone();
            self.update_tail(|directory, _| {
                write_terms_segment(directory, segment, &[kept])?;
                shared.sealed_files.clear();
                open_tail(directory, segment)
            })?;
        }
        self.set_visible_end(u64::MAX);
        Ok(())
    }

    /// Makes all appended terms durable.
    pub fn sync(&mut self) -> StorageResult<()> {
        let reader = self.get_reader();
        self.update_tail(|_, tail| reader.sync().map(|()| tail))
    }

    /// Replaces the tail with the result of `update`. After one failure, refuses all updates.
    fn update_tail(
        &mut self,
        update: impl FnOnce(&dyn FileSystem, Tail) -> StorageResult<Tail>,
    ) -> StorageResult<()> {
        if std::mem::replace(&mut self.is_poisoned, true) {
            let name = "the terms store";
            return Err(StorageError::Poisoned { name });
        }
        let shared = &self.reader.shared;
        let tail = update(&*shared.directory, Tail::clone(&self.reader.get_tail()))?;
        *shared.tail.write() = Arc::new(tail);
        self.is_poisoned = false;
        Ok(())
    }
}

/// Opens `segment` as the tail, up to its first invalid entry.
fn open_tail(directory: &dyn FileSystem, segment: u64) -> StorageResult<Tail> {
    let mut tail = Tail {
        segment,
        ..Tail::default()
    };
    let Some(file) = directory.open_writable_file(&format_tail_name(segment))? else {
        return Ok(tail);
    };
    let mut bytes = salvage_file(&*file)?;
    if ignore_corruption(FORMAT.check_header(file.get_name(), &bytes))?.is_none() {
        return Ok(tail);
    }
    bytes.drain(..HEADER_BYTES);
    let chunk = TermsChunk::parse_prefix(segment * SEGMENT_TERMS, bytes, SEGMENT_TERMS);
    tail.table.add_chunk(&chunk);
    tail.has_invalid_suffix = file.get_length()? > tail.table.get_end_offset().into();
    tail.file = Some(file.clone());
    seal_if_full(directory, &*file, tail)
}

fn cut_invalid_suffix(file: &dyn File, tail: &mut Tail) -> StorageResult<()> {
    if std::mem::take(&mut tail.has_invalid_suffix) {
        file.truncate(tail.table.get_end_offset().into())?;
        file.sync()?;
    }
    Ok(())
}

fn append_chunk(
    directory: &dyn FileSystem,
    mut tail: Tail,
    chunk: &TermsChunk,
) -> StorageResult<Tail> {
    let file = match tail.file.clone() {
        Some(file) => file,
        None => {
            directory.remove_file(&format_sealed_name(tail.segment))?;
            let file = directory.create_file(&format_tail_name(tail.segment))?;
            file.append(&FORMAT.encode_header())?;
            directory.sync_directory()?;
            tail.file.insert(file).clone()
        }
    };
    cut_invalid_suffix(&*file, &mut tail)?;
    file.append(chunk.get_bytes())?;
    tail.table.add_chunk(chunk);
    seal_if_full(directory, &*file, tail)
}

/// Seals `tail`, whose file is `file`, if it is full. Returns the new tail.
fn seal_if_full(
    directory: &dyn FileSystem,
    file: &dyn File,
    mut tail: Tail,
) -> StorageResult<Tail> {
    let segment = tail.segment;
    if tail.table.entry_count < SEGMENT_TERMS {
        return Ok(tail);
    }
    cut_invalid_suffix(file, &mut tail)?;
    file.append(&tail.table.encode())?;
    file.sync()?;
    directory.rename_file(&format_tail_name(segment), &format_sealed_name(segment))?;
    directory.sync_directory()?;
    Ok(Tail {
        segment: segment + 1,
        ..Tail::default()
    })
}
