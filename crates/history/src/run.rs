//! Immutable files of sorted entries (`docs/protocol/storage.md`).

use std::{cmp::Reverse, collections::BinaryHeap, fmt, sync::Arc};

use vidalia_storage::{
    CHECKSUM_BYTES, File, FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult,
    replace_file,
};
use vidalia_types::{Height, StateRoot, encode};

use crate::entry::{Entry, Key, MAX_RUN_HEIGHTS};

const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLHINDX",
    version: 3,
};
pub(crate) const FILE_PREFIX: &str = "history-index-";
/// Entries under one checksum; the last page of a run, and no other, has fewer.
const PAGE_ENTRIES: usize = 511;
const PAGE_BYTES: usize = PAGE_ENTRIES * size_of::<Entry>() + CHECKSUM_BYTES;
/// Pages in one sequential read or write.
const TRANSFER_PAGES: u64 = 32;
/// A merge syncs after this many writes (4 MiB), so that a sync of the log never waits for more.
const WRITES_PER_SYNC: u64 = 32;

/// A run covers the heights `first..end`. Its `level` is the number of merges that built it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RunName {
    pub(crate) first: Height,
    pub(crate) end: Height,
    pub(crate) level: u8,
}

impl RunName {
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let [first, end, level] = Vec::from_iter(name.strip_prefix(FILE_PREFIX)?.split('-'))[..]
        else {
            return None;
        };
        let name = Self {
            first: first.parse().ok()?,
            end: end.parse().ok()?,
            level: level.parse().ok()?,
        };
        Some(name).filter(Self::is_valid)
    }

    pub(crate) fn is_valid(&self) -> bool {
        (1..=MAX_RUN_HEIGHTS).contains(&self.end.0.saturating_sub(self.first.0))
    }
}

impl fmt::Display for RunName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{FILE_PREFIX}{:012}-{:012}-{}",
            self.first, self.end, self.level
        )
    }
}

#[derive(Clone)]
pub(crate) struct Run {
    pub(crate) name: RunName,
    pub(crate) byte_count: u64,
    /// The state root after the last block of the run.
    state_root: StateRoot,
    file: Arc<dyn File>,
}

/// Returns the checksum of the `entries` of page `page_index`. It is valid at no other position, in
/// no other run, and for no other sequence of blocks than the one that led to `state_root`.
fn compute_page_checksum(
    name: RunName,
    state_root: StateRoot,
    page_index: u64,
    entries: &[u8],
) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&encode(&(name.first, name.end, state_root, page_index)));
    hasher.update(entries);
    hasher.finalize().to_le_bytes()
}

impl Run {
    /// Opens the run `name` after checking its last page, which a truncated run lacks.
    pub(crate) fn open(
        directory: &dyn FileSystem,
        name: RunName,
        state_root: StateRoot,
    ) -> StorageResult<Self> {
        let file_name = name.to_string();
        let file = (directory.open_file(&file_name)?)
            .ok_or_else(|| StorageError::from_corruption(&file_name, "the file is missing"))?;
        FORMAT.check_header(&file_name, &file.read_bytes(0, HEADER_BYTES)?)?;
        let run = Self {
            name,
            byte_count: file.get_length()?,
            state_root,
            file,
        };
        if (run.byte_count - HEADER_BYTES as u64).is_multiple_of(PAGE_BYTES as u64) {
            return Err(StorageError::from_corruption(
                file_name,
                "the last page is missing",
            ));
        }
        run.read_pages(run.get_page_count() - 1, 1)?;
        Ok(run)
    }

    fn get_page_count(&self) -> u64 {
        (self.byte_count - HEADER_BYTES as u64).div_ceil(PAGE_BYTES as u64)
    }

    /// Durably writes the ascending entries that `get_next_entry` returns.
    pub(crate) fn write(
        directory: &dyn FileSystem,
        name: RunName,
        state_root: StateRoot,
        mut get_next_entry: impl FnMut() -> StorageResult<Option<Entry>>,
    ) -> StorageResult<Self> {
        replace_file(directory, &name.to_string(), |file| {
            file.append(&FORMAT.encode_header())?;
            let (mut buffer, mut page_start, mut page_index) = (Vec::new(), 0, 0);
            loop {
                let entry = get_next_entry()?;
                if let Some(entry) = entry {
                    buffer.extend_from_slice(&entry.to_le_bytes());
                    if buffer.len() - page_start + CHECKSUM_BYTES < PAGE_BYTES {
                        continue;
                    }
                }
                buffer.extend(compute_page_checksum(
                    name,
                    state_root,
                    page_index,
                    &buffer[page_start..],
                ));
                if entry.is_none() {
                    return file.append(&buffer);
                }
                page_index += 1;
                if page_index.is_multiple_of(TRANSFER_PAGES) {
                    file.append(&buffer)?;
                    buffer.clear();
                }
                if page_index.is_multiple_of(TRANSFER_PAGES * WRITES_PER_SYNC) {
                    file.sync()?;
                }
                page_start = buffer.len();
            }
        })?;
        Self::open(directory, name, state_root)
    }

    /// Writes the entries of `sources`, which are within the heights of `name`, as one run.
    pub(crate) fn merge(
        directory: &dyn FileSystem,
        name: RunName,
        sources: &[Self],
    ) -> StorageResult<Self> {
        let mut readers = Vec::from_iter(
            sources
                .iter()
                .map(|run| RunReader::new(run, 0, TRANSFER_PAGES)),
        );
        let mut read_source = |index: usize| -> StorageResult<_> {
            let shift = sources[index].name.first.0 - name.first.0;
            Ok(readers[index]
                .read_entry()?
                .map(|entry| Reverse((entry + shift, index))))
        };
        let mut heads = BinaryHeap::new();
        for index in 0..sources.len() {
            heads.extend(read_source(index)?);
        }
        Self::write(
            directory,
            name,
            sources[sources.len() - 1].state_root,
            || {
                let Some(mut head) = heads.peek_mut() else {
                    return Ok(None);
                };
                let Reverse((entry, index)) = *head;
                match read_source(index)? {
                    Some(next) => *head = next,
                    None => drop(std::collections::binary_heap::PeekMut::pop(head)),
                }
                Ok(Some(entry))
            },
        )
    }

    /// Appends to `heights`, until it has `limit` items, the heights of `key` from `first` on.
    pub(crate) fn find_heights(
        &self,
        key: Key,
        first: Height,
        limit: usize,
        heights: &mut Vec<Height>,
    ) -> StorageResult<()> {
        if first >= self.name.end || heights.len() >= limit {
            return Ok(());
        }
        let target = key.to_entry(first.0.saturating_sub(self.name.first.0));
        // The last page that starts at or before `target`, or else the first page.
        let (mut low, mut high) = (0, self.get_page_count());
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self
                .read_pages(middle, 1)?
                .first()
                .is_some_and(|entry| *entry <= target)
            {
                low = middle;
            } else {
                high = middle;
            }
        }
        let mut reader = RunReader::new(self, low, 1);
        while let Some(entry) = reader.read_entry()?.filter(|_| heights.len() < limit) {
            match key.match_entry(entry) {
                _ if entry < target => {}
                Some(offset) => heights.push(Height(self.name.first.0 + offset)),
                None => break,
            }
        }
        Ok(())
    }

    /// Returns the entries of up to `page_count` pages from `first_page`.
    fn read_pages(&self, first_page: u64, page_count: u64) -> StorageResult<Vec<Entry>> {
        let offset = (HEADER_BYTES as u64 + first_page * PAGE_BYTES as u64).min(self.byte_count);
        let length = (page_count * PAGE_BYTES as u64).min(self.byte_count - offset) as usize;
        let mut entries = Vec::with_capacity(length / size_of::<Entry>());
        let bytes = self.file.read_bytes(offset, length)?;
        for (page, page_index) in bytes.chunks(PAGE_BYTES).zip(first_page..) {
            let parts = page.split_last_chunk().filter(|(content, checksum)| {
                **checksum == compute_page_checksum(self.name, self.state_root, page_index, content)
            });
            let (content, _) = parts.ok_or_else(|| {
                StorageError::from_corruption(self.file.get_name(), "checksum mismatch")
            })?;
            entries.extend(
                content
                    .as_chunks()
                    .0
                    .iter()
                    .copied()
                    .map(Entry::from_le_bytes),
            );
        }
        Ok(entries)
    }
}

struct RunReader<'a> {
    run: &'a Run,
    next_page: u64,
    pages_per_read: u64,
    entries: std::vec::IntoIter<Entry>,
}

impl<'a> RunReader<'a> {
    fn new(run: &'a Run, next_page: u64, pages_per_read: u64) -> Self {
        Self {
            run,
            next_page,
            pages_per_read,
            entries: Vec::new().into_iter(),
        }
    }

    fn read_entry(&mut self) -> StorageResult<Option<Entry>> {
        if self.entries.len() == 0 {
            self.entries = self
                .run
                .read_pages(self.next_page, self.pages_per_read)?
                .into_iter();
            self.next_page += self.pages_per_read;
        }
        Ok(self.entries.next())
    }
}
