//! The stored forms of a chunk: one piece with its content at some height, and patches since then.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_merkle::{CHUNK_LENGTH, ChunkMask, SparseChunk};
use vidalia_storage::{File, StorageResult};
use vidalia_types::encode;
use zerocopy::{FromBytes, IntoBytes};

use super::payload::Payload;
use crate::{
    packing::{pack_records, unpack_records, unpack_records_into},
    records::ReceiptRecord,
    retired::ChunkSummary,
};

pub(super) type PrunedChunk = (Box<SparseChunk<ReceiptRecord>>, ChunkSummary);

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Encoding {
    /// The bytes that peers exchange, or receipts as they are in memory.
    Plain,
    /// Receipts from the start of the chunk.
    Packed,
    /// Offsets in a chunk of receipts, and the records that replace or extend those.
    Patch,
    /// A pruned chunk of receipts, with this many records.
    Sparse(u16),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Piece {
    pub(super) encoding: Encoding,
    pub(super) payload: Payload,
}

pub(super) fn encode_patch(offsets: &[u16], records: &[ReceiptRecord]) -> Vec<u8> {
    let mut bytes = encode(offsets);
    pack_records(records, &mut bytes);
    bytes
}

/// Calls `set_record` with each offset and record of the patch `bytes`.
fn apply_patch(
    mut bytes: &[u8],
    mut set_record: impl FnMut(usize, ReceiptRecord) -> Option<()>,
) -> Option<()> {
    let offsets = Vec::<u16>::deserialize(&mut bytes).ok()?;
    let records = unpack_records(&mut bytes, offsets.len())?;
    (offsets.into_iter().zip(records))
        .try_for_each(|(offset, record)| set_record(offset.into(), record))
}

pub(super) fn encode_sparse_chunk(
    chunk: &SparseChunk<ReceiptRecord>,
    summary: &ChunkSummary,
) -> (Encoding, Vec<u8>) {
    let (mask, records, nodes) = chunk.get_parts();
    let mut bytes = encode(&(summary, mask.0));
    pack_records(records, &mut bytes);
    bytes.extend_from_slice(nodes.as_bytes());
    (Encoding::Sparse(records.len() as u16), bytes)
}

fn decode_sparse_chunk(mut bytes: &[u8]) -> Option<PrunedChunk> {
    let (summary, mask) = <(ChunkSummary, _)>::deserialize(&mut bytes).ok()?;
    let records = unpack_records(&mut bytes, CHUNK_LENGTH)?;
    let nodes = <[[u8; 32]]>::ref_from_bytes(bytes).ok()?.to_vec();
    Some((
        SparseChunk::from_parts(ChunkMask(mask), records, nodes)?,
        summary,
    ))
}

/// Fills `records` with the chunk of receipts that consists of `pieces`, or returns it if it is pruned.
pub(super) fn read_receipts(
    file: &dyn File,
    pieces: &[Piece],
    records: &mut [ReceiptRecord],
) -> StorageResult<Option<PrunedChunk>> {
    let mut pruned = None;
    for Piece { encoding, payload } in pieces {
        let result = match encoding {
            Encoding::Plain => Some(payload.read_into(file, records.as_mut_bytes())?),
            Encoding::Packed => {
                unpack_records_into(&mut &payload.read_bytes(file)?[..], records).map(drop)
            }
            Encoding::Sparse(_) => (decode_sparse_chunk(&payload.read_bytes(file)?))
                .filter(|_| records.len() == CHUNK_LENGTH)
                .map(|chunk| pruned = Some(chunk)),
            Encoding::Patch => apply_patch(&payload.read_bytes(file)?, |offset, record| {
                let stored = match &mut pruned {
                    Some((chunk, _)) => chunk.get_record_mut(offset),
                    None => records.get_mut(offset),
                };
                stored.map(|stored| *stored = record)
            }),
        };
        result.ok_or_else(|| payload.build_error(file))?;
    }
    Ok(pruned)
}
