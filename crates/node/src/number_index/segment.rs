//! The immutable files of the number index (`docs/protocol/storage.md`).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{
    FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult, append_checksum,
    replace_file, strip_checksum,
};
use vidalia_types::{Hash, SiteId, decode, encode};

const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLNUMBR",
    version: 2,
};
const FILE_PREFIX: &str = "number-index-";
/// The header and the offset of the directory.
const PREAMBLE_BYTES: usize = HEADER_BYTES + size_of::<u64>();

/// One issued receipt.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub fingerprint: u64,
    pub similarity_hash: u32,
    pub terms_index: u32,
}

/// Consecutive serials of one site.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Run {
    pub first_serial: u64,
    pub entries: Vec<Entry>,
}

/// The position of a site's `Run` in a file.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct RunPosition {
    offset: u64,
    byte_count: u32,
    pub next_serial: u64,
}

/// The directory of the file with the terms from index `first` to `end`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Segment {
    pub first: u64,
    pub end: u64,
    /// Identifies all terms before `end`.
    pub prefix_hash: Hash,
    pub positions: BTreeMap<SiteId, RunPosition>,
}

fn build_name(first: u64) -> String {
    format!("{FILE_PREFIX}{first:010}")
}

fn append_value(bytes: &mut Vec<u8>, value: &impl BorshSerialize) {
    let start = bytes.len();
    bytes.extend(encode(value));
    append_checksum(bytes, start);
}

fn decode_value<T: BorshDeserialize>(name: &str, bytes: &[u8]) -> StorageResult<T> {
    (strip_checksum(bytes).and_then(|content| decode(content).ok()))
        .ok_or_else(|| StorageError::from_corruption(name, "checksum mismatch"))
}

impl Segment {
    /// Writes `runs`, which have the terms from `first` to `end`.
    pub(super) fn write_file(
        directory: &dyn FileSystem,
        (first, end, prefix_hash): (u64, u64, Hash),
        runs: &BTreeMap<SiteId, Run>,
    ) -> StorageResult<Self> {
        let (mut bytes, mut positions) = (FORMAT.encode_header(), BTreeMap::new());
        bytes.resize(PREAMBLE_BYTES, 0);
        for (site, run) in runs {
            let offset = bytes.len();
            append_value(&mut bytes, run);
            let position = RunPosition {
                offset: offset as u64,
                byte_count: (bytes.len() - offset) as u32,
                next_serial: run.first_serial + run.entries.len() as u64,
            };
            positions.insert(*site, position);
        }
        let offset = bytes.len() as u64;
        bytes[HEADER_BYTES..PREAMBLE_BYTES].copy_from_slice(&offset.to_le_bytes());
        let segment = Self {
            first,
            end,
            prefix_hash,
            positions,
        };
        append_value(&mut bytes, &segment);
        replace_file(directory, &build_name(first), |file| file.append(&bytes))?;
        Ok(segment)
    }

    /// Reads the directory of the file that starts at the terms index `first`, if that exists.
    pub(super) fn open_file(directory: &dyn FileSystem, first: u64) -> StorageResult<Option<Self>> {
        let name = build_name(first);
        let Some(file) = directory.open_file(&name)? else {
            return Ok(None);
        };
        let preamble = file.read_bytes(0, PREAMBLE_BYTES)?;
        FORMAT.check_header(&name, &preamble)?;
        let offset = u64::from_le_bytes(*preamble.last_chunk().expect("it ends with the offset"));
        let byte_count = file.get_length()?.saturating_sub(offset) as usize;
        let segment: Self = decode_value(&name, &file.read_bytes(offset, byte_count)?)?;
        Ok(Some(segment).filter(|segment| segment.first == first && segment.end > first))
    }

    pub(super) fn read_run(
        &self,
        directory: &dyn FileSystem,
        position: RunPosition,
    ) -> StorageResult<Run> {
        let name = build_name(self.first);
        let file = (directory.open_file(&name)?)
            .ok_or_else(|| StorageError::from_corruption(&name, "the file is missing"))?;
        let bytes = file.read_bytes(position.offset, position.byte_count as usize)?;
        decode_value(&name, &bytes)
    }

    pub(super) fn remove_file(&self, directory: &dyn FileSystem) -> StorageResult<()> {
        directory.remove_file(&build_name(self.first))
    }
}
