//! Decoding of lists with a maximum length.

use std::io;

use borsh::BorshDeserialize;

/// Decodes a list of at most `MAX_LENGTH` items, for items that are much larger than their encoding.
pub(crate) fn read_bounded_list<T: BorshDeserialize, R: io::Read, const MAX_LENGTH: usize>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_LENGTH {
        let message = format!("expected a list of at most {MAX_LENGTH} items, got {length}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    (0..length).map(|_| T::deserialize_reader(reader)).collect()
}
