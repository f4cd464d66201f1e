//! The compact encoding of receipt records on disk, about 9 bytes each.
//!
//! A block has up to `BLOCK_LENGTH` records. For each field it stores the least value, a number of
//! bits, and each record's difference from the least value in that many bits.

use bitpacking::{BitPacker, BitPacker4x};
use zerocopy::{FromZeros, transmute, transmute_mut};

use crate::records::ReceiptRecord;

pub(crate) const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;

/// A record is eight little-endian words. Each field is a word's index, a shift and a mask.
const FIELDS: [(usize, u32, u32); 10] = [
    (0, 0, u32::MAX),
    (1, 0, u32::MAX),
    (2, 0, u32::MAX),
    (3, 0, u32::MAX),
    (4, 0, u32::MAX),
    (5, 0, u32::MAX),
    (6, 0, u32::MAX),
    (7, 0, 0xffff),
    (7, 16, 0xff),
    (7, 24, 0xff),
];

type Words = [[u8; 4]; 8];

/// Appends the block of `records`, which are 1 to `BLOCK_LENGTH`, to `output`.
pub(crate) fn pack_block(records: &[ReceiptRecord], output: &mut Vec<u8>) {
    let (packer, mut packed) = (BitPacker4x::new(), [0; 4 * BLOCK_LENGTH]);
    for (word, shift, mask) in FIELDS {
        // Signed values put `NO_PLEDGEE` next to the account ids.
        let read_field = |record: &ReceiptRecord| {
            let words: Words = transmute!(*record);
            (u32::from_le_bytes(words[word]) >> shift & mask) as i32
        };
        let mut values = [read_field(&records[0]); BLOCK_LENGTH];
        (values.iter_mut().zip(records)).for_each(|(value, record)| *value = read_field(record));
        let minimum = values.iter().copied().fold(i32::MAX, i32::min);
        let differences = values.map(|value| value.wrapping_sub(minimum) as u32);
        let bit_count = packer.num_bits(&differences);
        let length = packer.compress(&differences, &mut packed, bit_count);
        output.extend_from_slice(&minimum.to_le_bytes());
        output.push(bit_count);
        output.extend_from_slice(&packed[..length]);
    }
}

/// Fills `records`, which are at most `BLOCK_LENGTH`, from the block that `input` starts with.
pub(crate) fn unpack_block(input: &mut &[u8], records: &mut [ReceiptRecord]) -> Option<()> {
    let (packer, mut differences) = (BitPacker4x::new(), [0; BLOCK_LENGTH]);
    let mut columns = [[0; BLOCK_LENGTH]; 8];
    for (word, shift, mask) in FIELDS {
        let (minimum, rest) = input.split_first_chunk()?;
        let (bit_count, rest) = rest.split_first().filter(|(count, _)| **count <= 32)?;
        let packed;
        (packed, *input) = rest.split_at_checked(BitPacker4x::compressed_block_size(*bit_count))?;
        packer.decompress(packed, &mut differences, *bit_count);
        for (value, difference) in columns[word].iter_mut().zip(differences) {
            *value |= (u32::from_le_bytes(*minimum).wrapping_add(difference) & mask) << shift;
        }
    }
    for (index, record) in records.iter_mut().enumerate().take(BLOCK_LENGTH) {
        let words: &mut Words = transmute_mut!(record);
        *words = std::array::from_fn(|word| u32::to_le_bytes(columns[word][index]));
    }
    Some(())
}

/// Returns the length of the block that `input` starts with, which may exceed that of `input`.
pub(crate) fn measure_block(input: &[u8]) -> Option<usize> {
    FIELDS.iter().try_fold(0, |offset, _| {
        let bit_count = input.get(offset + 4).filter(|count| **count <= 32)?;
        Some(offset + 5 + BitPacker4x::compressed_block_size(*bit_count))
    })
}

/// Appends the number of `records` and their blocks to `output`.
pub(crate) fn pack_records(records: &[ReceiptRecord], output: &mut Vec<u8>) {
    output.extend_from_slice(&(records.len() as u32).to_le_bytes());
    (records.chunks(BLOCK_LENGTH)).for_each(|block| pack_block(block, output));
}

/// Reads what `pack_records` wrote into the start of `records`, and returns the number of records.
pub(crate) fn unpack_records_into(
    input: &mut &[u8],
    records: &mut [ReceiptRecord],
) -> Option<usize> {
    let count;
    (count, *input) = input.split_first_chunk()?;
    let records = records.get_mut(..u32::from_le_bytes(*count) as usize)?;
    (records.chunks_mut(BLOCK_LENGTH)).try_for_each(|block| unpack_block(input, block))?;
    Some(records.len())
}

/// Reads what `pack_records` wrote, unless that is more than `max_count` records.
pub(crate) fn unpack_records(input: &mut &[u8], max_count: usize) -> Option<Vec<ReceiptRecord>> {
    let count = u32::from_le_bytes(*input.first_chunk()?) as usize;
    let mut records = vec![ReceiptRecord::new_zeroed(); count.min(max_count)];
    unpack_records_into(input, &mut records).map(|_| records)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use zerocopy::IntoBytes;

    use super::*;

    #[test]
    fn restore_any_bytes_and_refuse_any_truncation() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for count in [0, 1, 127, 128, 129, 300] {
            for mask in [0, 1, 0x81, u8::MAX] {
                let mut records = vec![ReceiptRecord::new_zeroed(); count];
                let bytes = records.as_mut_bytes().iter_mut();
                bytes.for_each(|byte| *byte = !(rng.random::<u8>() & mask));
                let mut packed = Vec::new();
                pack_records(&records, &mut packed);
                let unpacked = unpack_records(&mut &packed[..], count).unwrap();
                assert_eq!(unpacked.as_bytes(), records.as_bytes());
                let length = rng.random_range(0..packed.len());
                assert!(unpack_records(&mut &packed[..length], count).is_none());
                assert!(count == 0 || unpack_records(&mut &packed[..], count - 1).is_none());
            }
        }
    }
}
