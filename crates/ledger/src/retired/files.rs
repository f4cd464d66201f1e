//! The file of a pruned chunk: a header, the end offset of each page, and the pages. A page is a
//! packed block, its index in the registry, and their checksum.

use std::{collections::BTreeSet, ops::Range};

use parking_lot::Mutex;
use vidalia_merkle::{CHUNK_LENGTH, PAGE_LENGTH, SparseChunk};
use vidalia_storage::{
    FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult, TEMPORARY_SUFFIX,
    append_checksum, parse_file_number, strip_checksum,
};
use zerocopy::{FromBytes, FromZeros, IntoBytes, little_endian::U32};

use crate::{
    packing::{BLOCK_LENGTH, pack_block, unpack_block},
    records::ReceiptRecord,
};

const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLARETD",
    version: 1,
};
const PREFIX: &str = "retired/receipts-";
const PAGE_COUNT: usize = CHUNK_LENGTH / PAGE_LENGTH;
const PAGES_OFFSET: usize = HEADER_BYTES + 4 * PAGE_COUNT;
const MAX_PAGE_BYTES: usize = 2 * PAGE_LENGTH * size_of::<ReceiptRecord>();
const _: () = assert!(PAGE_LENGTH == BLOCK_LENGTH);

/// What the readers and writers of the files share.
#[derive(Default)]
pub(crate) struct RetiredFiles {
    /// Held from the choice of a file's content until memory matches it.
    pub(crate) write_lock: Mutex<()>,
    /// The chunks whose files are missing, corrupt or stale.
    pub(crate) damaged: Mutex<BTreeSet<usize>>,
}

fn format_name(chunk_index: usize) -> String {
    format!("{PREFIX}{chunk_index:06}")
}

pub(super) fn list_chunks(data: &dyn FileSystem) -> StorageResult<BTreeSet<usize>> {
    let names = data.list_files_with_prefix(PREFIX)?;
    let numbers = (names.iter()).filter_map(|name| parse_file_number(name, PREFIX, ""));
    Ok(numbers.map(|number| number as usize).collect())
}

/// Atomically replaces the file of chunk `chunk_index`. The caller syncs the directory.
pub(super) fn write_chunk(
    data: &dyn FileSystem,
    chunk_index: usize,
    records: &[ReceiptRecord],
) -> StorageResult<()> {
    let (mut ends, mut pages) = (Vec::new(), Vec::new());
    for (records, page) in records.chunks(PAGE_LENGTH).zip(chunk_index * PAGE_COUNT..) {
        let start = pages.len();
        pack_block(records, &mut pages);
        pages.extend_from_slice(&(page as u32).to_le_bytes());
        append_checksum(&mut pages, start);
        ends.push(U32::new(pages.len() as u32));
    }
    let temporary_name = format!("receipts-{chunk_index:06}{TEMPORARY_SUFFIX}");
    let file = data.create_file(&temporary_name)?;
    (file.append_parts(&[&FORMAT.encode_header(), ends.as_bytes(), &pages]))
        .and_then(|()| file.sync())
        .and_then(|()| data.rename_file(&temporary_name, &format_name(chunk_index)))
        .inspect_err(|_| drop(data.remove_file(&temporary_name)))?;
    file.evict_cached_pages();
    Ok(())
}

/// Returns the stored records of `pages`, which are in one chunk.
fn read_pages(data: &dyn FileSystem, pages: Range<usize>) -> StorageResult<Vec<ReceiptRecord>> {
    let name = format_name(pages.start / PAGE_COUNT);
    let build_error = |reason| StorageError::from_corruption(&name, reason);
    let file = (data.open_file(&name)?).ok_or_else(|| build_error("the file is missing"))?;
    let head = file.read_bytes(0, PAGES_OFFSET)?;
    FORMAT.check_header(&name, &head)?;
    let ends = <[U32]>::ref_from_bytes(&head[HEADER_BYTES..]).expect("the length is fixed");
    let get_start =
        |position: usize| (position.checked_sub(1)).map_or(0, |last| ends[last].get() as usize);
    let first = pages.start % PAGE_COUNT;
    let start = get_start(first);
    let length = (get_start(first + pages.len()).checked_sub(start))
        .filter(|length| *length <= pages.len() * MAX_PAGE_BYTES)
        .ok_or_else(|| build_error("invalid page offsets"))?;
    let bytes = file.read_bytes((PAGES_OFFSET + start) as u64, length)?;
    let mut records = vec![ReceiptRecord::new_zeroed(); pages.len() * PAGE_LENGTH];
    for (records, page) in records.chunks_mut(PAGE_LENGTH).zip(pages) {
        let [from, to] = [0, 1].map(|next| get_start(page % PAGE_COUNT + next).wrapping_sub(start));
        (bytes.get(from..to).and_then(strip_checksum))
            .and_then(|block| block.strip_suffix(&(page as u32).to_le_bytes()))
            .and_then(|mut block| unpack_block(&mut block, records))
            .ok_or_else(|| build_error("a page is damaged"))?;
    }
    Ok(records)
}

/// Returns the records in `range`, within one pruned chunk: the ascending `held` ones, and the others
/// from its file. A page in which one of those is active precedes the pruning.
pub(super) fn read_records(
    data: &dyn FileSystem,
    range: Range<usize>,
    held: impl Iterator<Item = (usize, ReceiptRecord)>,
) -> StorageResult<Vec<ReceiptRecord>> {
    let pages = range.start / PAGE_LENGTH..range.end.div_ceil(PAGE_LENGTH);
    let mut records = read_pages(data, pages).map_err(StorageError::into_recoverable)?;
    records.drain(..range.start % PAGE_LENGTH);
    records.truncate(range.len());
    let mut held = held.peekable();
    for (record, index) in records.iter_mut().zip(range) {
        match held.next_if(|held| held.0 == index) {
            Some((_, held)) => *record = held,
            None if record.is_active() => {
                let name = format_name(index / CHUNK_LENGTH);
                return Err(StorageError::from_corruption(&name, "a page is stale"));
            }
            None => {}
        }
    }
    Ok(records)
}

/// Returns all records of `chunk`, whose index is `chunk_index`.
pub(crate) fn restore_chunk(
    data: &dyn FileSystem,
    chunk_index: usize,
    chunk: &SparseChunk<ReceiptRecord>,
) -> StorageResult<Vec<ReceiptRecord>> {
    let range = chunk_index * CHUNK_LENGTH..(chunk_index + 1) * CHUNK_LENGTH;
    let held = chunk.iterate_records(range.clone());
    read_records(data, range, held.map(|(index, record)| (index, *record)))
}
