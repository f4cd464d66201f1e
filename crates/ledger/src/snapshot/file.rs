//! The snapshot file: a header, the manifest's frame, and one frame for each chunk in any order.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_governance::Governance;
use vidalia_storage::{
    CHECKSUM_BYTES, File, FileFormat, HEADER_BYTES, StorageError, StorageResult, append_checksum,
    strip_checksum,
};
use vidalia_types::{Genesis, decode, encode};

use super::{ChunkId, Manifest, Section, decode_governance};
use crate::{LedgerError, LedgerResult};

const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLASNAP",
    version: 1,
};
/// The format of a snapshot whose manifest has `counts`.
const COUNTS_FORMAT: FileFormat = FileFormat {
    version: 2,
    ..FORMAT
};
/// Encoded lengths of a `ChunkId` and a `PayloadHeader`.
const CHUNK_ID_BYTES: usize = 45;
const PAYLOAD_HEADER_BYTES: usize = 8;
/// A writer syncs after this many bytes, so that other files' syncs never wait for gigabytes.
const SYNC_INTERVAL_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct PayloadHeader {
    length: u32,
    checksum: u32,
}

/// The position of a frame's payload.
#[derive(Clone, Copy)]
struct Payload {
    offset: u64,
    header: PayloadHeader,
}

impl Payload {
    fn get_end_offset(&self) -> u64 {
        self.offset + u64::from(self.header.length)
    }

    fn read_into(&self, file: &dyn File, buffer: &mut [u8]) -> StorageResult<()> {
        file.read_at(self.offset, buffer)?;
        if buffer.len() != self.header.length as usize
            || crc32fast::hash(buffer) != self.header.checksum
        {
            let reason = format_args!("the payload at offset {} fails its checksum", self.offset);
            return Err(StorageError::from_corruption(file.get_name(), reason));
        }
        Ok(())
    }

    fn read_bytes(&self, file: &dyn File) -> StorageResult<Vec<u8>> {
        let mut bytes = vec![0; self.header.length as usize];
        self.read_into(file, &mut bytes).map(|()| bytes)
    }
}

/// Reads the header of the frame at `offset`, whose key has `key_bytes`. Returns `None` unless the
/// header is intact and the frame ends within `file_length`.
fn read_frame<K: BorshDeserialize>(
    file: &dyn File,
    file_length: u64,
    offset: u64,
    key_bytes: usize,
) -> StorageResult<Option<(K, Payload)>> {
    let header_length = key_bytes + PAYLOAD_HEADER_BYTES + CHECKSUM_BYTES;
    let payload_offset = offset + header_length as u64;
    if payload_offset > file_length {
        return Ok(None);
    }
    Ok(strip_checksum(&file.read_bytes(offset, header_length)?)
        .and_then(|fields| decode(fields).ok())
        .map(|(key, header)| {
            (
                key,
                Payload {
                    offset: payload_offset,
                    header,
                },
            )
        })
        .filter(|(_, payload)| payload.get_end_offset() <= file_length))
}

fn find_manifest(file: &dyn File) -> StorageResult<Payload> {
    let (name, header) = (file.get_name(), file.read_bytes(0, HEADER_BYTES)?);
    (FORMAT.check_header(name, &header)).or_else(|_| COUNTS_FORMAT.check_header(name, &header))?;
    let frame = read_frame::<()>(file, file.get_length()?, HEADER_BYTES as u64, 0)?;
    (frame.map(|((), payload)| payload))
        .ok_or_else(|| StorageError::from_corruption(file.get_name(), "invalid manifest frame"))
}

pub(super) fn read_manifest(file: &dyn File) -> StorageResult<Manifest> {
    decode(&find_manifest(file)?.read_bytes(file)?)
        .map_err(|error| StorageError::from_corruption(file.get_name(), error))
}

/// A snapshot file and the positions of its chunks.
pub(super) struct SnapshotFile {
    file: Arc<dyn File>,
    chunks: BTreeMap<ChunkId, Payload>,
    end_offset: u64,
    synced_offset: u64,
}

impl SnapshotFile {
    /// Indexes the frames of `file` up to the first one with a damaged header.
    pub(super) fn open(file: Arc<dyn File>) -> StorageResult<Self> {
        let file_length = file.get_length()?;
        let mut end_offset = find_manifest(&*file)?.get_end_offset();
        let mut chunks = BTreeMap::new();
        while let Some((id, payload)) = read_frame(&*file, file_length, end_offset, CHUNK_ID_BYTES)?
        {
            chunks.insert(id, payload);
            end_offset = payload.get_end_offset();
        }
        Ok(Self {
            file,
            chunks,
            end_offset,
            synced_offset: end_offset,
        })
    }

    /// Starts the snapshot of `manifest` in the empty `file`.
    pub(super) fn create(file: Arc<dyn File>, manifest: &Manifest) -> StorageResult<Self> {
        let format = manifest.counts.map_or(FORMAT, |_| COUNTS_FORMAT);
        file.append(&format.encode_header())?;
        let mut snapshot = Self {
            file,
            chunks: BTreeMap::new(),
            end_offset: HEADER_BYTES as u64,
            synced_offset: 0,
        };
        snapshot.append_frame(&(), &encode(manifest))?;
        Ok(snapshot)
    }

    fn append_frame(&mut self, key: &impl BorshSerialize, bytes: &[u8]) -> StorageResult<Payload> {
        let header = PayloadHeader {
            length: bytes.len() as u32,
            checksum: crc32fast::hash(bytes),
        };
        let mut frame_header = encode(&(key, header));
        append_checksum(&mut frame_header, 0);
        self.file.append_parts(&[&frame_header, bytes])?;
        let payload = Payload {
            offset: self.end_offset + frame_header.len() as u64,
            header,
        };
        self.end_offset = payload.get_end_offset();
        Ok(payload)
    }

    pub(super) fn append_chunk(&mut self, id: &ChunkId, bytes: &[u8]) -> StorageResult<()> {
        let payload = self.append_frame(id, bytes)?;
        self.chunks.insert(*id, payload);
        Ok(())
    }

    /// Returns the file, once for every `SYNC_INTERVAL_BYTES`, for the caller to sync.
    pub(super) fn take_due_sync(&mut self) -> Option<Arc<dyn File>> {
        (self.end_offset - self.synced_offset >= SYNC_INTERVAL_BYTES).then(|| {
            self.synced_offset = self.end_offset;
            self.file.clone()
        })
    }

    pub(super) fn sync(&mut self) -> StorageResult<()> {
        self.synced_offset = self.end_offset;
        self.file.sync()
    }

    /// Syncs the file and frees its cached pages, which the next writes then reuse.
    pub(super) fn sync_and_evict(&mut self) -> StorageResult<()> {
        self.sync().map(|()| self.file.evict_cached_pages())
    }

    pub(super) fn evict_cached_pages(&self) {
        self.file.evict_cached_pages();
    }

    fn find_payload(&self, id: &ChunkId) -> StorageResult<&Payload> {
        self.chunks.get(id).ok_or_else(|| {
            let reason = format_args!("chunk {} of section {:?} is missing", id.index, id.section);
            StorageError::from_corruption(self.file.get_name(), reason)
        })
    }

    /// Returns chunk `id`. A missing chunk is a `Corrupt` error.
    pub(super) fn read_chunk(&self, id: &ChunkId) -> StorageResult<Vec<u8>> {
        self.find_payload(id)?.read_bytes(&*self.file)
    }

    pub(super) fn get_name_and_length(&self) -> (String, u64) {
        (self.file.get_name().to_owned(), self.end_offset)
    }

    /// Like `read_chunk`, into a `buffer` of the chunk's length.
    pub(super) fn read_chunk_into(&self, id: &ChunkId, buffer: &mut [u8]) -> StorageResult<()> {
        self.find_payload(id)?.read_into(&*self.file, buffer)
    }

    /// Returns the concatenated items of the chunks of `section`, which `decode_items` decodes.
    pub(super) fn read_section<T>(
        &self,
        manifest: &Manifest,
        section: Section,
        decode_items: impl Fn(&[u8]) -> Option<Vec<T>>,
    ) -> LedgerResult<Vec<T>> {
        let mut items = Vec::new();
        for id in manifest.list_section(section) {
            let chunk_items = decode_items(&self.read_chunk(&id)?);
            items.extend(chunk_items.ok_or(LedgerError::InvalidSnapshot { part: "a chunk" })?);
        }
        Ok(items)
    }

    pub(super) fn read_governance(
        &self,
        genesis: &Genesis,
        manifest: &Manifest,
    ) -> LedgerResult<Governance> {
        let ids = manifest.list_section(Section::Governance);
        let chunks: StorageResult<Vec<_>> = ids.iter().map(|id| self.read_chunk(id)).collect();
        decode_governance(genesis, &chunks?)
    }
}
