//! A snapshot file. An assembled one has a header, the manifest's frame, and one frame for each
//! chunk in any order. A written one has the format of `indexed`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_governance::Governance;
use vidalia_merkle::{compute_root, hash_records};
use vidalia_storage::{
    CHECKSUM_BYTES, File, FileFormat, FileSystem, HEADER_BYTES, StorageError, StorageResult,
    append_checksum, strip_checksum,
};
use vidalia_types::{Genesis, decode, encode};
use zerocopy::FromZeros;

use super::{
    ChunkId, Manifest, Section,
    chunk::encode_receipts,
    decode_governance,
    indexed::{ChunkIndex, INDEXED_FORMAT, Trailer},
    payload::{Payload, PayloadHeader},
    pieces::{Encoding, Piece, PrunedChunk, read_receipts},
    verify_chunk,
};
use crate::{LedgerError, LedgerResult, records::ReceiptRecord, retired::restore_chunk};

const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLASNAP",
    version: 3,
};
/// The versions of earlier releases, whose receipts are not packed.
const PLAIN_VERSIONS: [u32; 2] = [1, 2];
/// Encoded lengths of a `ChunkId` and a `PayloadHeader`.
const CHUNK_ID_BYTES: usize = 45;
const PAYLOAD_HEADER_BYTES: usize = 8;
/// A writer syncs after this many bytes, so that other files' syncs never wait for gigabytes.
const SYNC_INTERVAL_BYTES: u64 = 32 << 20;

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

fn has_plain_receipts(file: &dyn File) -> StorageResult<bool> {
    let header = file.read_bytes(0, HEADER_BYTES)?;
    let has_version = |version| FileFormat { version, ..FORMAT }.encode_header() == header;
    if PLAIN_VERSIONS.into_iter().any(has_version) {
        return Ok(true);
    }
    FORMAT
        .check_header(file.get_name(), &header)
        .map(|()| false)
}

fn find_manifest(file: &dyn File) -> StorageResult<Payload> {
    has_plain_receipts(file)?;
    let frame = read_frame::<()>(file, file.get_length()?, HEADER_BYTES as u64, 0)?;
    (frame.map(|((), payload)| payload))
        .ok_or_else(|| StorageError::from_corruption(file.get_name(), "invalid manifest frame"))
}

/// Returns `None` unless `file` has the indexed format.
fn find_trailer(file: &dyn File, file_length: u64) -> StorageResult<Option<Trailer>> {
    (file.read_bytes(0, HEADER_BYTES)? == INDEXED_FORMAT.encode_header())
        .then(|| Trailer::read(file, file_length))
        .transpose()
}

pub(super) fn read_manifest(file: &dyn File) -> StorageResult<Manifest> {
    match find_trailer(file, file.get_length()?)? {
        Some(trailer) => trailer.read_manifest(file),
        None => find_manifest(file)?.read_value(file),
    }
}

fn list_frame_piece(id: &ChunkId, payload: Payload, has_plain_receipts: bool) -> Vec<Piece> {
    let encoding = match id.section == Section::Receipts && !has_plain_receipts {
        true => Encoding::Packed,
        false => Encoding::Plain,
    };
    vec![Piece { encoding, payload }]
}

/// A snapshot file and the positions of its chunks.
pub(super) struct SnapshotFile {
    file: Arc<dyn File>,
    chunks: ChunkIndex,
    /// Present if the file was opened in the indexed format.
    pub(super) trailer: Option<Trailer>,
    end_offset: u64,
    synced_offset: u64,
}

impl SnapshotFile {
    /// Reads the index of `file`, or its frames up to the first one with a damaged header.
    pub(super) fn open(file: Arc<dyn File>) -> StorageResult<Self> {
        let file_length = file.get_length()?;
        if let Some(trailer) = find_trailer(&*file, file_length)? {
            let mut chunks: ChunkIndex = trailer.index.read_value(&*file)?;
            chunks.retain(|_, pieces| !pieces.is_empty());
            return Ok(Self {
                chunks,
                trailer: Some(trailer),
                ..Self::new(file, file_length)
            });
        }
        let mut end_offset = find_manifest(&*file)?.get_end_offset();
        let (mut chunks, is_plain) = (ChunkIndex::new(), has_plain_receipts(&*file)?);
        while let Some((id, payload)) = read_frame(&*file, file_length, end_offset, CHUNK_ID_BYTES)?
        {
            chunks.insert(id, list_frame_piece(&id, payload, is_plain));
            end_offset = payload.get_end_offset();
        }
        Ok(Self {
            chunks,
            ..Self::new(file, end_offset)
        })
    }

    /// Returns a snapshot without chunks that continues after the `length` bytes of `file`.
    pub(super) fn new(file: Arc<dyn File>, length: u64) -> Self {
        Self {
            file,
            chunks: ChunkIndex::new(),
            trailer: None,
            end_offset: length,
            synced_offset: length,
        }
    }

    /// Starts the snapshot of `manifest` in the empty `file`.
    pub(super) fn create(file: Arc<dyn File>, manifest: &Manifest) -> StorageResult<Self> {
        file.append(&FORMAT.encode_header())?;
        let mut snapshot = Self::new(file, HEADER_BYTES as u64);
        snapshot.append_frame(&(), &encode(manifest))?;
        Ok(snapshot)
    }

    fn append_frame(&mut self, key: &impl BorshSerialize, bytes: &[u8]) -> StorageResult<Payload> {
        let header = PayloadHeader::from_bytes(bytes);
        let mut frame_header = encode(&(key, header));
        append_checksum(&mut frame_header, 0);
        self.append_parts(&frame_header, header, bytes)
    }

    fn append_parts(
        &mut self,
        prefix: &[u8],
        header: PayloadHeader,
        bytes: &[u8],
    ) -> StorageResult<Payload> {
        self.file.append_parts(&[prefix, bytes])?;
        let offset = self.end_offset + prefix.len() as u64;
        let payload = Payload { offset, header };
        self.end_offset = payload.get_end_offset();
        Ok(payload)
    }

    /// Appends `bytes` to a file of the indexed format.
    pub(super) fn append_payload(&mut self, bytes: &[u8]) -> StorageResult<Payload> {
        self.append_parts(&[], PayloadHeader::from_bytes(bytes), bytes)
    }

    pub(super) fn set_pieces(&mut self, id: ChunkId, pieces: Vec<Piece>) {
        self.chunks.insert(id, pieces);
    }

    /// Completes a file of the indexed format, which may have the `terms_roots` of `manifest`.
    pub(super) fn append_trailer(
        &mut self,
        mut manifest: Manifest,
        terms_roots: Option<Payload>,
    ) -> StorageResult<()> {
        let roots = std::mem::take(&mut manifest.terms_roots);
        let trailer = Trailer {
            terms_roots: terms_roots.map_or_else(|| self.append_payload(&encode(&roots)), Ok)?,
            manifest: self.append_payload(&encode(&manifest))?,
            index: self.append_payload(&encode(&self.chunks))?,
        };
        self.append_payload(&trailer.encode_bytes()).map(drop)
    }

    pub(super) fn append_chunk(&mut self, id: &ChunkId, bytes: &[u8]) -> StorageResult<()> {
        let payload = self.append_frame(id, bytes)?;
        self.set_pieces(*id, list_frame_piece(id, payload, false));
        Ok(())
    }

    pub(super) fn get_unsynced_bytes(&self) -> u64 {
        self.end_offset - self.synced_offset
    }

    /// Returns the file, once for every `SYNC_INTERVAL_BYTES`, for the caller to sync.
    pub(super) fn take_due_sync(&mut self) -> Option<Arc<dyn File>> {
        (self.get_unsynced_bytes() >= SYNC_INTERVAL_BYTES).then(|| {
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

    /// Returns the chunk that has the section and the index of `id`, whatever its content.
    pub(super) fn find_position(&self, id: &ChunkId) -> Option<(&ChunkId, &[Piece])> {
        let first = ChunkId {
            item_count: 0,
            ..*id
        };
        let (other, pieces) = self.chunks.range(first..).next()?;
        ((other.section, other.index) == (id.section, id.index)).then_some((other, pieces))
    }

    pub(super) fn has_chunk(&self, id: &ChunkId) -> bool {
        self.chunks.contains_key(id)
    }

    fn find_pieces(&self, id: &ChunkId) -> StorageResult<&Vec<Piece>> {
        self.chunks.get(id).ok_or_else(|| {
            let reason = format_args!("chunk {} of section {:?} is missing", id.index, id.section);
            StorageError::from_corruption(self.file.get_name(), reason)
        })
    }

    /// Returns chunk `id`, with retired receipts from the directory `data`. A missing chunk is a
    /// `Corrupt` error.
    pub(super) fn read_chunk(&self, data: &dyn FileSystem, id: &ChunkId) -> StorageResult<Vec<u8>> {
        let is_stored_whole =
            matches!(&self.find_pieces(id)?[..], [piece] if piece.encoding == Encoding::Packed);
        if id.section != Section::Receipts || is_stored_whole {
            return self.read_first_piece(id);
        }
        let mut records = vec![ReceiptRecord::new_zeroed(); id.item_count as usize];
        if let Some((chunk, _)) = self.read_receipts(id, &mut records)? {
            records = restore_chunk(data, id.index as usize, &chunk)?;
        }
        Ok(encode_receipts(&records))
    }

    fn read_first_piece(&self, id: &ChunkId) -> StorageResult<Vec<u8>> {
        self.find_pieces(id)?[0].payload.read_bytes(&*self.file)
    }

    /// Fills `records`, which has the length of the chunk of receipts `id`, or returns that chunk if
    /// it is pruned.
    pub(super) fn read_receipts(
        &self,
        id: &ChunkId,
        records: &mut [ReceiptRecord],
    ) -> StorageResult<Option<PrunedChunk>> {
        read_receipts(&*self.file, self.find_pieces(id)?, records)
    }

    /// Returns whether the chunk of receipts `id` is not pruned in a file that an operator has
    /// written from its memory.
    pub(super) fn is_known_dense(&self, id: &ChunkId) -> bool {
        let is_dense = |pieces: &Vec<Piece>| !matches!(pieces[0].encoding, Encoding::Sparse(_));
        self.trailer.is_some() && self.chunks.get(id).is_some_and(is_dense)
    }

    /// Returns whether this file's part of chunk `id` matches its hash.
    pub(super) fn verify_chunk(&self, id: &ChunkId) -> StorageResult<bool> {
        if id.section != Section::Receipts {
            return Ok(verify_chunk(id, &self.read_first_piece(id)?));
        }
        let mut records = vec![ReceiptRecord::new_zeroed(); id.item_count as usize];
        Ok(match self.read_receipts(id, &mut records)? {
            Some((chunk, _)) => chunk.compute_root(id.index as usize) == id.hash,
            None => compute_root(hash_records(id.get_range().start, &records)) == id.hash,
        })
    }

    pub(super) fn get_name_and_length(&self) -> (String, u64) {
        (self.file.get_name().to_owned(), self.end_offset)
    }

    /// Like `read_chunk` for another section than the receipts, into a `buffer` of the chunk's length.
    pub(super) fn read_chunk_into(&self, id: &ChunkId, buffer: &mut [u8]) -> StorageResult<()> {
        (self.find_pieces(id)?[0].payload).read_into(&*self.file, buffer)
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
            let chunk_items = decode_items(&self.read_first_piece(&id)?);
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
        let chunks: StorageResult<Vec<_>> =
            ids.iter().map(|id| self.read_first_piece(id)).collect();
        decode_governance(genesis, &chunks?)
    }
}
