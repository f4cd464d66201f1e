//! The stored forms of a chunk: one piece with its content at some height, and patches since then.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{File, StorageResult};
use vidalia_types::encode;
use zerocopy::IntoBytes;

use super::payload::Payload;
use crate::{
    packing::{pack_records, unpack_records, unpack_records_into},
    records::ReceiptRecord,
};

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Encoding {
    /// The bytes that peers exchange.
    Plain,
    /// Receipts from the start of the chunk.
    Packed,
    /// Offsets in a chunk of receipts, and the records that replace or extend those.
    Patch,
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

/// Fills `records` with the chunk of receipts that consists of `pieces`.
pub(super) fn read_receipts(
    file: &dyn File,
    pieces: &[Piece],
    records: &mut [ReceiptRecord],
) -> StorageResult<()> {
    for Piece { encoding, payload } in pieces {
        let result = match encoding {
            Encoding::Plain => Some(payload.read_into(file, records.as_mut_bytes())?),
            Encoding::Packed => {
                unpack_records_into(&mut &payload.read_bytes(file)?[..], records).map(drop)
            }
            Encoding::Patch => apply_patch(&payload.read_bytes(file)?, |offset, record| {
                records.get_mut(offset).map(|stored| *stored = record)
            }),
        };
        result.ok_or_else(|| payload.build_error(file))?;
    }
    Ok(())
}
