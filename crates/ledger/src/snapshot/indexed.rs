//! The format of the snapshots that an operator writes: payloads, and a trailer that locates them.
//!
//! A later snapshot appends what has changed and a new trailer to the file, and refers to the rest.
//! Written bytes never change, so a reader of the earlier snapshot is not disturbed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{
    CHECKSUM_BYTES, File, FileFormat, StorageError, StorageResult, append_checksum, strip_checksum,
};
use vidalia_types::{decode, encode};

use super::{ChunkId, Manifest, payload::Payload, pieces::Piece};

pub(super) const INDEXED_FORMAT: FileFormat = FileFormat {
    magic: *b"VDLASNAP",
    version: 4,
};
const TRAILER_BYTES: usize = 3 * 16 + CHECKSUM_BYTES;

pub(super) type ChunkIndex = BTreeMap<ChunkId, Vec<Piece>>;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Trailer {
    /// The manifest with empty `terms_roots`, which are large and change only with an issue.
    pub(super) manifest: Payload,
    pub(super) terms_roots: Payload,
    pub(super) index: Payload,
}

impl Trailer {
    /// Reads the trailer that ends at `file_length`.
    pub(super) fn read(file: &dyn File, file_length: u64) -> StorageResult<Self> {
        let offset = file_length.saturating_sub(TRAILER_BYTES as u64);
        strip_checksum(&file.read_bytes(offset, TRAILER_BYTES)?)
            .and_then(|fields| decode::<Self>(fields).ok())
            .filter(|trailer| {
                [trailer.manifest, trailer.terms_roots, trailer.index]
                    .iter()
                    .all(|payload| payload.offset.saturating_add(payload.get_length()) <= offset)
            })
            .ok_or_else(|| StorageError::from_corruption(file.get_name(), "invalid trailer"))
    }

    pub(super) fn encode_bytes(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        append_checksum(&mut bytes, 0);
        bytes
    }

    pub(super) fn read_manifest(&self, file: &dyn File) -> StorageResult<Manifest> {
        Ok(Manifest {
            terms_roots: self.terms_roots.read_value(file)?,
            ..self.manifest.read_value(file)?
        })
    }
}
