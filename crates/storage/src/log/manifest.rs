//! The local files that list the archived segments.
//!
//! A file starts with the coverage of its entries. Only that is read at the start and kept in
//! memory, so neither grows with the number of segments.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{decode, encode};

use super::{
    coverage::{Coverage, Ranges, has_overlap, merge_ranges},
    index::{SealedName, Table},
};
use crate::{
    File, FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult, append_checksum,
    archive::ObjectDigest, replace_file, strip_checksum,
};

/// The start of the name of every manifest file.
pub const MANIFEST_PREFIX: &str = "log-manifest-";
/// Most entries of one file, which is rewritten for each new one.
pub(super) const MAX_MANIFEST_ENTRIES: usize = 4_096;
const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLMANIF",
    version: 1,
};
/// The header is followed by the offset of the entries.
const COVERAGE_OFFSET: usize = HEADER_BYTES + size_of::<u32>();

/// An archived segment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ManifestEntry {
    pub(super) name: SealedName,
    pub(super) digest: ObjectDigest,
    /// The periods that have a checkpoint, so that a search for unsigned ones needs no archive.
    pub(super) signed_periods: Ranges,
}

impl ManifestEntry {
    pub(super) fn has_any_key(&self, table: Table, keys: &Range<u64>) -> bool {
        match table {
            Table::Checkpoints => has_overlap(&self.signed_periods, keys),
            _ => has_overlap(&[self.name.get_range(table)], keys),
        }
    }
}

/// Returns the coverage of `entries`, whose `checkpoints` are exactly the signed periods.
pub(super) fn compute_coverage<'a>(
    entries: impl Iterator<Item = &'a ManifestEntry> + Clone,
) -> Coverage {
    let signed_periods = entries.clone().flat_map(|entry| &entry.signed_periods);
    Coverage {
        checkpoints: merge_ranges(signed_periods.cloned()),
        ..Coverage::from_names(entries.map(|entry| &entry.name))
    }
}

fn format_name(number: u64) -> String {
    format!("{MANIFEST_PREFIX}{number:06}")
}

fn encode_part(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(value);
    append_checksum(&mut bytes, 0);
    bytes
}

/// Durably replaces the manifest file `number`.
pub(super) fn write_manifest(
    directory: &dyn FileSystem,
    number: u64,
    entries: &[ManifestEntry],
) -> StorageResult<()> {
    let coverage = encode_part(&compute_coverage(entries.iter()));
    let entries_offset = ((COVERAGE_OFFSET + coverage.len()) as u32).to_le_bytes();
    replace_file(directory, &format_name(number), |file| {
        file.append_parts(&[
            &FORMAT.encode_header(),
            &entries_offset,
            &coverage,
            &encode_part(&entries),
        ])
    })
}

/// An open manifest file.
pub(super) struct ManifestFile {
    file: std::sync::Arc<dyn File>,
    entries_range: Range<u64>,
}

impl ManifestFile {
    pub(super) fn open(directory: &dyn FileSystem, number: u64) -> StorageResult<Self> {
        let name = format_name(number);
        let file = (directory.open_file(&name)?)
            .ok_or_else(|| StorageError::from_corruption(&name, "the file is missing"))?;
        let mut start = [0; COVERAGE_OFFSET];
        file.read_at(0, &mut start)?;
        FORMAT.check_header(&name, &start)?;
        let offset = u32::from_le_bytes(*start.last_chunk().expect("the offset ends the array"));
        let length = file.get_length()?;
        Ok(Self {
            entries_range: length.min(offset.into())..length,
            file,
        })
    }

    pub(super) fn read_coverage(&self) -> StorageResult<Coverage> {
        self.read_part(COVERAGE_OFFSET as u64..self.entries_range.start)
    }

    pub(super) fn read_entries(&self) -> StorageResult<Vec<ManifestEntry>> {
        self.read_part(self.entries_range.clone())
    }

    fn read_part<T: BorshDeserialize>(&self, range: Range<u64>) -> StorageResult<T> {
        let bytes = self.file.read_bytes(range.start, range.count())?;
        (strip_checksum(&bytes).and_then(|body| decode(body).ok()))
            .ok_or_else(|| StorageError::from_corruption(self.file.get_name(), "checksum mismatch"))
    }
}
