//! The file of a pruned chunk: a header, the end offset of each page, and the pages. A page is a
//! packed block, its index in the registry, and their checksum.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use parking_lot::Mutex;
use vidalia_merkle::{CHUNK_LENGTH, PAGE_LENGTH, SparseChunk};
use vidalia_storage::{
    CHECKSUM_BYTES, File, FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult,
    TEMPORARY_SUFFIX, append_checksum, parse_file_number, salvage_file, strip_checksum,
};
use zerocopy::{FromBytes, FromZeros, IntoBytes, little_endian::U32};

use crate::{
    packing::{BLOCK_LENGTH, measure_block, pack_block, unpack_block},
    records::ReceiptRecord,
};

const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLARETD",
    version: 1,
};
const PREFIX: &str = "retired/receipts-";
pub(super) const PAGE_COUNT: usize = CHUNK_LENGTH / PAGE_LENGTH;
const PAGES_OFFSET: usize = HEADER_BYTES + 4 * PAGE_COUNT;
const MAX_PAGE_BYTES: usize = 2 * PAGE_LENGTH * size_of::<ReceiptRecord>();
const _: () = assert!(PAGE_LENGTH == BLOCK_LENGTH);

/// The records of some pages of one chunk, by the index of the page in the chunk.
pub(super) type Pages = BTreeMap<usize, Vec<ReceiptRecord>>;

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

pub(super) fn split_pages(records: &[ReceiptRecord]) -> Pages {
    let pages = records.chunks(PAGE_LENGTH).map(<[_]>::to_vec);
    pages.enumerate().collect()
}

/// Returns the end offset of each page of chunk `chunk_index`, and the bytes of `pages`.
pub(super) fn encode_pages(chunk_index: usize, pages: &Pages) -> (Vec<U32>, Vec<u8>) {
    let (mut ends, mut bytes) = (Vec::with_capacity(PAGE_COUNT), Vec::new());
    for page in 0..PAGE_COUNT {
        if let Some(records) = pages.get(&page) {
            let start = bytes.len();
            pack_block(records, &mut bytes);
            bytes.extend_from_slice(&((chunk_index * PAGE_COUNT + page) as u32).to_le_bytes());
            append_checksum(&mut bytes, start);
        }
        ends.push(U32::new(bytes.len() as u32));
    }
    (ends, bytes)
}

/// Fills `records` from `bytes` if those are the intact page with the index `page` in the registry.
fn decode_page(bytes: &[u8], page: usize, records: &mut [ReceiptRecord]) -> Option<()> {
    let mut block = strip_checksum(bytes)?.strip_suffix(&(page as u32).to_le_bytes())?;
    unpack_block(&mut block, records)
}

/// Returns the intact pages of chunk `chunk_index` that start at any offset of `bytes`.
pub(super) fn find_pages(chunk_index: usize, bytes: &[u8]) -> Pages {
    let find_page = |bytes: &[u8]| {
        let block_length = measure_block(bytes)?;
        let page = u32::from_le_bytes(*bytes.get(block_length..)?.first_chunk()?) as usize;
        let length = block_length + size_of::<u32>() + CHECKSUM_BYTES;
        (page / PAGE_COUNT == chunk_index && length <= bytes.len()).then_some((page, length))
    };
    let bytes = &bytes[..bytes.len().min(PAGES_OFFSET + PAGE_COUNT * MAX_PAGE_BYTES)];
    let (mut pages, mut offset) = (Pages::new(), 0);
    let mut records = [ReceiptRecord::new_zeroed(); PAGE_LENGTH];
    while offset < bytes.len() {
        offset += match find_page(&bytes[offset..]) {
            Some((page, length))
                if decode_page(&bytes[offset..][..length], page, &mut records).is_some() =>
            {
                pages.insert(page % PAGE_COUNT, records.to_vec());
                length
            }
            _ => 1,
        };
    }
    pages
}

/// Returns what `read` gets from the start of the file of chunk `chunk_index`, or no bytes if that is
/// missing or damaged. It fails for an unknown version, and if the file cannot be read now.
fn salvage_bytes(
    data: &dyn FileSystem,
    chunk_index: usize,
    read: impl FnOnce(&dyn File) -> StorageResult<Vec<u8>>,
) -> StorageResult<Vec<u8>> {
    let name = format_name(chunk_index);
    let bytes =
        (data.open_file(&name)).and_then(|file| file.map_or(Ok(Vec::new()), |file| read(&*file)));
    let bytes = match bytes.map_err(StorageError::into_recoverable) {
        Err(error) if error.is_corruption() => Vec::new(),
        bytes => bytes?,
    };
    match FORMAT.check_header(&name, &bytes) {
        Err(error) if !error.is_corruption() => Err(error),
        _ => Ok(bytes),
    }
}

/// Returns the intact pages in the file of chunk `chunk_index`, even if its offsets are damaged.
pub(super) fn salvage_pages(data: &dyn FileSystem, chunk_index: usize) -> StorageResult<Pages> {
    let bytes = salvage_bytes(data, chunk_index, salvage_file)?;
    Ok(find_pages(chunk_index, &bytes))
}

/// Atomically replaces the file of chunk `chunk_index`, unless that has an unknown version. The caller
/// syncs the directory.
pub(super) fn write_pages(
    data: &dyn FileSystem,
    chunk_index: usize,
    pages: &Pages,
) -> StorageResult<()> {
    salvage_bytes(data, chunk_index, |file| file.read_bytes(0, HEADER_BYTES))?;
    let (ends, pages) = encode_pages(chunk_index, pages);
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
        (bytes.get(from..to))
            .and_then(|bytes| decode_page(bytes, page, records))
            .ok_or_else(|| build_error("a page is damaged"))?;
    }
    Ok(records)
}

/// Returns the records of `pages`, within one pruned chunk: the ascending `held` ones, and the others
/// from its file. A page in which one of those is active precedes the pruning.
pub(super) fn read_records(
    data: &dyn FileSystem,
    pages: Range<usize>,
    held: impl Iterator<Item = (usize, ReceiptRecord)>,
) -> StorageResult<Vec<ReceiptRecord>> {
    let start = pages.start * PAGE_LENGTH;
    let mut records = read_pages(data, pages).map_err(StorageError::into_recoverable)?;
    let mut held = held.peekable();
    for (record, index) in records.iter_mut().zip(start..) {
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
    let held = chunk.iterate_records(range);
    let pages = chunk_index * PAGE_COUNT..(chunk_index + 1) * PAGE_COUNT;
    read_records(data, pages, held.map(|(index, record)| (index, *record)))
}
