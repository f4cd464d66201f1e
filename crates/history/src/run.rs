//! Immutable files of sorted entries (`docs/protocol/storage.md`).
//!
//! A run is a static B-tree. Layer 0 has the entries, and each higher layer has the first entry of
//! every page below it, so a lookup in a terabyte reads five pages.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{
    CHECKSUM_BYTES, File, FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult,
    TEMPORARY_SUFFIX,
};
use vidalia_types::{Height, RegistryId, StateRoot, decode, encode};

use crate::entry::{Entry, Key, MAX_RUN_HEIGHTS};

const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLHINDX",
    version: 4,
};
/// The start of the name of every index file.
pub const INDEX_PREFIX: &str = "history-index-";
/// Each merge at least doubles the number of flushes in a run, so no real level is higher.
const MAX_LEVEL: u8 = MAX_RUN_HEIGHTS.ilog2() as u8;
const DESCRIPTOR_BYTES: usize = 72;
const ENTRY_BYTES: u64 = size_of::<Entry>() as u64;
/// Entries under one checksum; only the last page of a layer may have fewer.
const PAGE_ENTRIES: u64 = 511;
const PAGE_BYTES: u64 = PAGE_ENTRIES * ENTRY_BYTES + CHECKSUM_BYTES as u64;
/// Pages in one sequential read or write.
const TRANSFER_PAGES: u64 = 32;
/// A writer syncs after this many entries (4 MiB), so that a sync of the log never waits for more.
const ENTRIES_PER_SYNC: u64 = 1 << 19;

/// A run covers the heights `first..end`. Its `level` is the number of merges that built it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunName {
    pub(crate) first: Height,
    pub(crate) end: Height,
    pub(crate) level: u8,
}

impl RunName {
    pub(crate) fn get_last_height(&self) -> Height {
        Height(self.end.0 - 1)
    }

    pub(crate) fn format_temporary_name(&self) -> String {
        format!("{self}{TEMPORARY_SUFFIX}")
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let [first, end, level] = Vec::from_iter(name.strip_prefix(INDEX_PREFIX)?.split('-'))[..]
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
            && self.level <= MAX_LEVEL
    }
}

impl fmt::Display for RunName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{INDEX_PREFIX}{:012}-{:012}-{}",
            self.first, self.end, self.level
        )
    }
}

/// What follows the file header.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunDescriptor {
    pub(crate) registry_id: RegistryId,
    /// The state root after the last block of the run.
    pub(crate) state_root: StateRoot,
    pub(crate) entry_count: u64,
}

#[derive(Clone, Copy)]
struct Layer {
    offset: u64,
    entry_count: u64,
}

impl Layer {
    /// Returns the layers of a run, from its entries up to its one top page. The file has them in
    /// the opposite order.
    fn list_layers(entry_count: u64) -> Vec<Self> {
        let get_next_count =
            |count: &u64| (*count > PAGE_ENTRIES).then(|| count.div_ceil(PAGE_ENTRIES));
        let counts = std::iter::successors(Some(entry_count), get_next_count);
        let mut layers = Vec::from_iter(counts.map(|entry_count| Self {
            offset: 0,
            entry_count,
        }));
        let mut offset = (HEADER_BYTES + DESCRIPTOR_BYTES) as u64;
        for layer in layers.iter_mut().rev() {
            layer.offset = offset;
            offset = layer.get_end_offset();
        }
        layers
    }

    fn get_end_offset(self) -> u64 {
        let checksum_bytes = self.entry_count.div_ceil(PAGE_ENTRIES) * CHECKSUM_BYTES as u64;
        self.offset + self.entry_count * ENTRY_BYTES + checksum_bytes
    }
}

pub(crate) struct Run {
    pub(crate) name: RunName,
    pub(crate) descriptor: RunDescriptor,
    layers: Vec<Layer>,
    file: Arc<dyn File>,
    is_corrupt: AtomicBool,
}

impl Run {
    fn new(name: RunName, descriptor: RunDescriptor, file: Arc<dyn File>) -> Self {
        Self {
            name,
            descriptor,
            layers: Layer::list_layers(descriptor.entry_count),
            file,
            is_corrupt: AtomicBool::new(false),
        }
    }

    /// Opens the run `name` after checking its length and its descriptor.
    pub(crate) fn open(directory: &dyn FileSystem, name: RunName) -> StorageResult<Self> {
        let file_name = name.to_string();
        let build_error = |reason| StorageError::from_corruption(&file_name, reason);
        let file =
            (directory.open_file(&file_name)?).ok_or_else(|| build_error("the file is missing"))?;
        let (start, length) = (
            file.read_bytes(0, HEADER_BYTES + DESCRIPTOR_BYTES)?,
            file.get_length()?,
        );
        FORMAT.check_header(&file_name, &start)?;
        let trailer = file.read_bytes(length - CHECKSUM_BYTES as u64, CHECKSUM_BYTES)?;
        (decode(&start[HEADER_BYTES..]).ok())
            .filter(|descriptor: &RunDescriptor| descriptor.entry_count < length)
            .map(|descriptor| Self::new(name, descriptor, file))
            .filter(|run| run.get_byte_count() == length && trailer == run.compute_checksum(0, &[]))
            .ok_or_else(|| build_error("its descriptor does not match its name or its length"))
    }

    pub(crate) fn get_byte_count(&self) -> u64 {
        self.layers[0].get_end_offset() + CHECKSUM_BYTES as u64
    }

    /// Returns whether a read has found corruption.
    pub(crate) fn is_corrupt(&self) -> bool {
        self.is_corrupt.load(Ordering::Relaxed)
    }

    /// Returns the checksum of the `entries` at `offset`. It is valid at no other position, in no
    /// other run, and for no other sequence of blocks than the one that led to the state root.
    fn compute_checksum(&self, offset: u64, entries: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&encode(&(
            self.name.first,
            self.name.end,
            self.descriptor,
            offset,
        )));
        hasher.update(entries);
        hasher.finalize().to_le_bytes()
    }

    /// Appends to `heights`, until it has `limit` items, the heights of `key` from `first` on.
    pub(crate) fn find_heights(
        self: &Arc<Self>,
        key: Key,
        first: Height,
        limit: usize,
        heights: &mut Vec<Height>,
    ) -> StorageResult<()> {
        if first >= self.name.end || heights.len() >= limit {
            return Ok(());
        }
        let target = key.to_entry(first.0.saturating_sub(self.name.first.0));
        // In each layer, the last page that starts at or before `target`, or else the first page.
        let mut page_index = 0;
        for layer in self.layers[1..].iter().rev() {
            let starts = self.read_pages(*layer, page_index, 1)?;
            let index = starts
                .partition_point(|start| *start <= target)
                .saturating_sub(1);
            page_index = page_index * PAGE_ENTRIES + index as u64;
        }
        let mut reader = RunReader {
            next_page: page_index,
            pages_per_read: 1,
            ..RunReader::new(self.clone())
        };
        while let Some(entry) = reader.read_entry()?.filter(|_| heights.len() < limit) {
            match key.match_entry(entry) {
                _ if entry < target => {}
                Some(offset) => heights.push(Height(self.name.first.0 + offset)),
                None => break,
            }
        }
        Ok(())
    }

    /// Returns the entries of up to `page_count` pages of `layer` from `first_page`.
    fn read_pages(
        &self,
        layer: Layer,
        first_page: u64,
        page_count: u64,
    ) -> StorageResult<Vec<Entry>> {
        let offset = layer
            .get_end_offset()
            .min(layer.offset + first_page * PAGE_BYTES);
        let length = (page_count * PAGE_BYTES).min(layer.get_end_offset() - offset);
        (self.file.read_bytes(offset, length as usize))
            .and_then(|bytes| self.parse_pages(offset, &bytes))
            .inspect_err(|error| {
                _ = self
                    .is_corrupt
                    .fetch_or(error.is_corruption(), Ordering::Relaxed)
            })
    }

    fn parse_pages(&self, offset: u64, bytes: &[u8]) -> StorageResult<Vec<Entry>> {
        let mut entries = Vec::with_capacity(bytes.len() / size_of::<Entry>());
        for (page, offset) in
            (bytes.chunks(PAGE_BYTES as usize)).zip((offset..).step_by(PAGE_BYTES as usize))
        {
            let (content, _) = (page.split_last_chunk())
                .filter(|(content, checksum)| **checksum == self.compute_checksum(offset, content))
                .ok_or_else(|| {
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

/// Reads the entries of a run in order.
pub(crate) struct RunReader {
    pub(crate) run: Arc<Run>,
    next_page: u64,
    pages_per_read: u64,
    entries: std::vec::IntoIter<Entry>,
}

impl RunReader {
    pub(crate) fn new(run: Arc<Run>) -> Self {
        Self {
            run,
            next_page: 0,
            pages_per_read: TRANSFER_PAGES,
            entries: Vec::new().into_iter(),
        }
    }

    /// Returns a reader whose first entry has `entry_index`.
    pub(crate) fn open_at(run: Arc<Run>, entry_index: u64) -> StorageResult<Self> {
        let mut reader = Self {
            next_page: entry_index / PAGE_ENTRIES,
            ..Self::new(run)
        };
        for _ in 0..entry_index % PAGE_ENTRIES {
            reader.read_entry()?;
        }
        Ok(reader)
    }

    pub(crate) fn read_entry(&mut self) -> StorageResult<Option<Entry>> {
        if self.entries.len() == 0 {
            let entries =
                (self.run).read_pages(self.run.layers[0], self.next_page, self.pages_per_read)?;
            self.entries = entries.into_iter();
            self.next_page += self.pages_per_read;
        }
        Ok(self.entries.next())
    }
}

/// The part of one layer that is not written yet.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LayerBuffer {
    bytes: Vec<u8>,
    /// Includes the written entries.
    entry_count: u64,
}

/// Writes a run under a temporary name.
pub(crate) struct RunWriter {
    directory: Arc<dyn FileSystem>,
    temporary_name: String,
    pub(crate) run: Run,
    buffers: Vec<LayerBuffer>,
    /// Whether the file outlives this writer.
    is_resumable: bool,
}

impl RunWriter {
    pub(crate) fn create(
        directory: Arc<dyn FileSystem>,
        name: RunName,
        descriptor: RunDescriptor,
    ) -> StorageResult<Self> {
        let temporary_name = name.format_temporary_name();
        let run = Run::new(name, descriptor, directory.create_file(&temporary_name)?);
        let writer = Self {
            buffers: vec![LayerBuffer::default(); run.layers.len()],
            directory,
            temporary_name,
            run,
            is_resumable: false,
        };
        (writer.run.file).append_parts(&[&FORMAT.encode_header(), &encode(&descriptor)])?;
        Ok(writer)
    }

    /// Makes the written pages durable, and returns what `resume_run` needs to continue after them.
    pub(crate) fn save_buffers(&mut self) -> StorageResult<Vec<LayerBuffer>> {
        self.run.file.sync()?;
        self.directory.sync_directory()?;
        self.is_resumable = true;
        Ok(self.buffers.clone())
    }

    /// Continues after `save_buffers` returned `buffers`, unless the file is missing.
    pub(crate) fn resume_run(
        directory: Arc<dyn FileSystem>,
        (name, descriptor): (RunName, RunDescriptor),
        buffers: Vec<LayerBuffer>,
    ) -> StorageResult<Option<Self>> {
        let temporary_name = name.format_temporary_name();
        let file = directory.open_writable_file(&temporary_name)?;
        Ok(file.map(|file| Self {
            directory,
            temporary_name,
            run: Run::new(name, descriptor, file),
            buffers,
            is_resumable: true,
        }))
    }

    /// Adds the next of the ascending entries.
    pub(crate) fn push_entry(&mut self, entry: Entry) -> StorageResult<()> {
        for (buffer, layer) in self.buffers.iter_mut().zip(&self.run.layers) {
            let (page_index, page_length) = (
                buffer.entry_count / PAGE_ENTRIES,
                buffer.entry_count % PAGE_ENTRIES + 1,
            );
            buffer.bytes.extend(entry.to_le_bytes());
            buffer.entry_count += 1;
            let is_last = buffer.entry_count == layer.entry_count;
            if page_length == PAGE_ENTRIES || is_last {
                let page_offset = layer.offset + page_index * PAGE_BYTES;
                let page_start = buffer.bytes.len() - (page_length * ENTRY_BYTES) as usize;
                let checksum = self
                    .run
                    .compute_checksum(page_offset, &buffer.bytes[page_start..]);
                buffer.bytes.extend(checksum);
                if (page_index + 1).is_multiple_of(TRANSFER_PAGES) || is_last {
                    self.run
                        .file
                        .write_at(page_offset - page_start as u64, &buffer.bytes)?;
                    buffer.bytes.clear();
                }
            }
            if page_length > 1 {
                break;
            }
        }
        if self.buffers[0].entry_count.is_multiple_of(ENTRIES_PER_SYNC) {
            self.run.file.sync()?;
        }
        Ok(())
    }

    /// Durably gives the run its name.
    ///
    /// # Panics
    /// If the number of entries differs from that of the descriptor.
    pub(crate) fn finish_run(self) -> StorageResult<Arc<Run>> {
        let run = &self.run;
        assert_eq!(self.buffers[0].entry_count, run.descriptor.entry_count);
        (run.file).write_at(
            run.layers[0].get_end_offset(),
            &run.compute_checksum(0, &[]),
        )?;
        run.file.sync()?;
        self.directory
            .rename_file(&self.temporary_name, &run.name.to_string())?;
        self.directory.sync_directory()?;
        Run::open(&*self.directory, run.name).map(Arc::new)
    }
}

impl Drop for RunWriter {
    /// If this fails, the next start removes the file.
    fn drop(&mut self) {
        if !self.is_resumable {
            self.directory.remove_file(&self.temporary_name).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use vidalia_storage::MemoryFileSystem;
    use vidalia_types::ReceiptId;

    use super::*;

    #[test]
    fn find_keys_at_every_page_boundary_of_up_to_three_layers() -> StorageResult<()> {
        let name = RunName {
            first: Height(10),
            end: Height(13),
            level: 0,
        };
        let get_key = |index| Key::from_receipt(ReceiptId(index));
        for entry_count in [
            0,
            1,
            510,
            511,
            512,
            511 * 32,
            511 * 511,
            511 * 511 + 1,
            600_000,
        ] {
            let (registry_id, state_root) = Default::default();
            let descriptor = RunDescriptor {
                registry_id,
                state_root,
                entry_count,
            };
            let mut writer =
                RunWriter::create(Arc::new(MemoryFileSystem::new()), name, descriptor)?;
            (0..entry_count)
                .try_for_each(|index| writer.push_entry(get_key(index / 3).to_entry(index % 3)))?;
            let run = writer.finish_run()?;
            for id in (0..entry_count + 600).step_by(511).map(|index| index / 3) {
                let mut heights = Vec::new();
                run.find_heights(get_key(id), Height(0), 9, &mut heights)?;
                let expected_count = entry_count.saturating_sub(3 * id).min(3);
                assert_eq!(
                    heights,
                    Vec::from_iter((10..10 + expected_count).map(Height))
                );
            }
        }
        Ok(())
    }
}
