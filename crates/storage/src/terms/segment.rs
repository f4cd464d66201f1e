//! The files of the terms store.
//!
//! A segment is a header and its entries. Sealing appends a table with the offset of every
//! `GROUP_TERMS`-th entry and of the end of the last one. The table needs no checksum, because
//! each entry holds its own index.

use std::ops::Range;

use crate::{
    File, FileSystem, MAX_TERMS_ENTRY_BYTES, StorageError, StorageResult, TermsChunk,
    header::{FileFormat, HEADER_BYTES},
    ignore_corruption, open_replaceable_file, replace_file, salvage_file,
};

/// Number of terms in a sealed segment.
pub const SEGMENT_TERMS: u64 = 1 << 16;
/// Suffix of a full, immutable segment, which directories may share by hard links.
pub const SEALED_TERMS_SUFFIX: &str = ".sealed";
const TAIL_SUFFIX: &str = ".tail";
/// The start of the name of every terms file.
pub const TERMS_PREFIX: &str = "terms-";
pub(super) const GROUP_TERMS: u64 = 16;
const TABLE_BYTES: u64 = 4 * (SEGMENT_TERMS / GROUP_TERMS + 1);
pub(super) const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLTERMS",
    version: 1,
};

pub(super) fn format_sealed_name(segment: u64) -> String {
    format!("{TERMS_PREFIX}{segment:06}{SEALED_TERMS_SUFFIX}")
}

pub(super) fn format_tail_name(segment: u64) -> String {
    format!("{TERMS_PREFIX}{segment:06}{TAIL_SUFFIX}")
}

/// Returns those of `segments` that have no sealed file in `directory`.
pub fn list_unsealed_segments(
    directory: &dyn FileSystem,
    segments: Range<u64>,
) -> StorageResult<Vec<u64>> {
    let names = directory.list_files_with_prefix(TERMS_PREFIX)?;
    let is_unsealed = |segment: &u64| names.binary_search(&format_sealed_name(*segment)).is_err();
    Ok(segments.filter(is_unsealed).collect())
}

/// The offsets of the groups of one segment.
#[derive(Clone, Default)]
pub(super) struct OffsetTable {
    group_offsets: Vec<u32>,
    pub(super) entry_count: u64,
    entry_bytes: u32,
}

impl OffsetTable {
    pub(super) fn add_chunk(&mut self, chunk: &TermsChunk) {
        for span in chunk.iterate_spans() {
            if self.entry_count.is_multiple_of(GROUP_TERMS) {
                self.group_offsets.push(self.get_end_offset());
            }
            self.entry_count += 1;
            self.entry_bytes += span.len() as u32;
        }
    }

    pub(super) fn get_end_offset(&self) -> u32 {
        HEADER_BYTES as u32 + self.entry_bytes
    }

    /// Returns the offset of `group`, or the end offset if it has no entry.
    pub(super) fn get_group_offset(&self, group: u64) -> u64 {
        let offset = self.group_offsets.get(group as usize).copied();
        offset.unwrap_or(self.get_end_offset()).into()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let offsets = self.group_offsets.iter().copied();
        let offsets = offsets.chain([self.get_end_offset()]);
        offsets.flat_map(u32::to_le_bytes).collect()
    }
}

/// Returns the offset of `group` in the sealed segment `file`, which has `file_length` bytes.
pub(super) fn read_group_offset(
    file: &dyn File,
    file_length: u64,
    group: u64,
) -> StorageResult<u64> {
    let mut offset = [0; 4];
    let table_offset = file_length.saturating_sub(TABLE_BYTES);
    file.read_at(table_offset + 4 * group, &mut offset)?;
    Ok(u32::from_le_bytes(offset).into())
}

/// Reads from the start of the group of `range.start` to `range.end`, all within one segment.
pub(super) fn read_entries(
    file: &dyn File,
    range: Range<u64>,
    get_group_offset: impl Fn(u64) -> StorageResult<u64>,
) -> StorageResult<TermsChunk> {
    let segment_start = range.start - range.start % SEGMENT_TERMS;
    let first_index = range.start - range.start % GROUP_TERMS;
    let start = get_group_offset((first_index - segment_start) / GROUP_TERMS)?;
    let end = get_group_offset((range.end - segment_start).div_ceil(GROUP_TERMS))?;
    let entry_count = range.end - first_index;
    let byte_count = (end.saturating_sub(start)).min(entry_count * MAX_TERMS_ENTRY_BYTES as u64);
    let bytes = file.read_bytes(start, byte_count as usize)?;
    let chunk = TermsChunk::parse_prefix(first_index, bytes, entry_count);
    match chunk.get_range().end {
        end if end == range.end => Ok(chunk),
        index => Err(StorageError::from_corruption(
            file.get_name(),
            format_args!("invalid entry at terms index {index}"),
        )),
    }
}

/// Durably replaces `segment` with `chunks`, which are consecutive from its first index. It is
/// sealed if they hold `SEGMENT_TERMS` entries. Different segments may be written in parallel.
/// No `TermsStore` may be appending to `segment`.
///
/// # Panics
/// If `chunks` are not consecutive or pass the end of `segment`.
pub fn write_terms_segment(
    directory: &dyn FileSystem,
    segment: u64,
    chunks: &[TermsChunk],
) -> StorageResult<()> {
    let mut table = OffsetTable::default();
    for chunk in chunks {
        let next_index = segment * SEGMENT_TERMS + table.entry_count;
        assert_eq!(chunk.get_range().start, next_index, "first index of chunk");
        table.add_chunk(chunk);
    }
    assert!(table.entry_count <= SEGMENT_TERMS, "entry count of segment");
    let (sealed_name, tail_name) = (format_sealed_name(segment), format_tail_name(segment));
    let (name, other_name, encoded_table) = match table.entry_count {
        SEGMENT_TERMS => (sealed_name, tail_name, table.encode()),
        _ => (tail_name, sealed_name, Vec::new()),
    };
    let header = FORMAT.encode_header();
    let mut parts = vec![header.as_slice()];
    parts.extend(chunks.iter().map(TermsChunk::get_bytes));
    parts.push(&encoded_table);
    replace_file(directory, &name, |file| {
        file.append_parts(&parts)?;
        // The next segment reuses these pages, so a rebuild does not displace the page cache.
        file.sync().map(|()| file.evict_cached_pages())
    })?;
    if directory.open_file(&other_name)?.is_some() {
        directory.remove_file(&other_name)?;
        directory.sync_directory()?;
    }
    Ok(())
}

/// What a segment file still holds.
pub struct SalvagedSegment {
    /// For each requested range, its longest valid prefix.
    pub chunks: Vec<TermsChunk>,
    /// Whether the file is sealed and is exactly what `write_terms_segment` makes of `chunks`.
    pub is_intact: bool,
    /// The size of the file, all of which was read.
    pub file_bytes: usize,
}

/// Reads `ranges`, which are consecutive from the first index of `segment`, from a file that may
/// be missing, inaccessible, short or corrupt. Fails for a file of another format version.
pub fn salvage_terms_segment(
    directory: &dyn FileSystem,
    segment: u64,
    ranges: impl IntoIterator<Item = Range<u64>>,
) -> StorageResult<SalvagedSegment> {
    let mut file = open_replaceable_file(directory, &format_sealed_name(segment))?;
    let is_sealed = file.is_some();
    if !is_sealed {
        file = directory.open_file(&format_tail_name(segment))?;
    }
    let mut bytes = Vec::new();
    if let Some(file) = file {
        bytes = salvage_file(&*file)?;
        ignore_corruption(FORMAT.check_header(file.get_name(), &bytes))?;
    }
    let mut rest = bytes.get(HEADER_BYTES..).unwrap_or(&[]);
    let chunks: Vec<_> = (ranges.into_iter())
        .map(|range| TermsChunk::search_entries(range, &mut rest))
        .collect();
    let mut table = OffsetTable::default();
    chunks.iter().for_each(|chunk| table.add_chunk(chunk));
    let is_intact = is_sealed
        && table.entry_count == SEGMENT_TERMS
        && bytes.starts_with(&FORMAT.encode_header())
        && bytes[table.get_end_offset() as usize..] == table.encode();
    Ok(SalvagedSegment {
        chunks,
        is_intact,
        file_bytes: bytes.len(),
    })
}
