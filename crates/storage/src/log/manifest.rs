//! The local files that list the segments in the archive and in each shard.
//!
//! A file starts with the coverage of its entries. Only that is read at the start and kept in
//! memory, so neither grows with the number of segments.

use std::{fmt, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{decode, encode};

use super::{
    coverage::{Coverage, Ranges, has_overlap, merge_ranges},
    index::{Index, SealedName, Table},
};
use crate::{
    File, FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult, append_checksum,
    archive::ObjectDigest, parse_file_number, replace_file, strip_checksum,
};

/// The start of the name of every manifest file of the archive.
pub const MANIFEST_PREFIX: &str = "log-manifest-";
const SHARD_PREFIX: &str = "log-shard-";
const SHARD_SUFFIX: &str = ".manifest";
/// Most entries of one file, which is rewritten for each new one.
pub(super) const MAX_MANIFEST_ENTRIES: usize = 4_096;
const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLMANIF",
    version: 1,
};
/// The header is followed by the offset of the entries.
const COVERAGE_OFFSET: usize = HEADER_BYTES + size_of::<u32>();

/// The kind and number of a manifest file. `Display` gives its name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ManifestId {
    Archive(u64),
    Shard(u64),
}

impl ManifestId {
    pub(super) fn parse(name: &str) -> Option<Self> {
        (parse_file_number(name, MANIFEST_PREFIX, "").map(Self::Archive))
            .or_else(|| parse_file_number(name, SHARD_PREFIX, SHARD_SUFFIX).map(Self::Shard))
    }
}

impl fmt::Display for ManifestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Archive(number) => write!(formatter, "{MANIFEST_PREFIX}{number:06}"),
            Self::Shard(number) => write!(formatter, "{SHARD_PREFIX}{number:06}{SHARD_SUFFIX}"),
        }
    }
}

/// Returns the name of the manifest file `number` of the archive.
pub fn format_manifest_name(number: u64) -> String {
    ManifestId::Archive(number).to_string()
}

/// A segment in the archive or in a shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ManifestEntry {
    pub(super) name: SealedName,
    /// Zero in a shard.
    pub(super) digest: ObjectDigest,
    /// The periods that have a checkpoint, so that a search for unsigned ones needs no archive.
    pub(super) signed_periods: Ranges,
}

impl ManifestEntry {
    pub(super) fn new(name: SealedName, index: &Index, digest: ObjectDigest) -> Self {
        let periods = index.iterate_keys_descending(Table::Checkpoints, 0..u64::MAX);
        Self {
            name,
            digest,
            signed_periods: merge_ranges(periods.map(|period| period..period + 1)),
        }
    }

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

fn encode_part(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(value);
    append_checksum(&mut bytes, 0);
    bytes
}

/// Durably replaces the manifest file `id`.
pub(super) fn write_manifest(
    directory: &dyn FileSystem,
    id: ManifestId,
    entries: &[ManifestEntry],
) -> StorageResult<()> {
    let coverage = encode_part(&compute_coverage(entries.iter()));
    let entries_offset = ((COVERAGE_OFFSET + coverage.len()) as u32).to_le_bytes();
    replace_file(directory, &id.to_string(), |file| {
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
    pub(super) fn open(directory: &dyn FileSystem, id: ManifestId) -> StorageResult<Self> {
        let name = id.to_string();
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
