//! Small files that hold one value and are replaced as a whole.

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroizing;

use crate::{
    File, FileSystem, StorageError, StorageResult,
    header::{CHECKSUM_BYTES, FileFormat, HEADER_BYTES, append_checksum, strip_checksum},
    replace_file,
};

const MAGIC: [u8; 8] = *b"VDLVALUE";

/// Durably replaces the file `name` with `value` in format `version`. Buffers are zeroized, so
/// `value` may be a secret.
pub fn write_atomic_file<T: BorshSerialize + ?Sized>(
    directory: &dyn FileSystem,
    name: &str,
    version: u32,
    value: &T,
) -> StorageResult<()> {
    replace_file(directory, name, |file| write_value(file, version, value))
}

/// Appends what `write_atomic_file` writes to the empty `file`.
fn write_value<T: BorshSerialize + ?Sized>(
    file: &dyn File,
    version: u32,
    value: &T,
) -> StorageResult<()> {
    let add_context = |cause| StorageError::from_io("encode", file.get_name(), cause);
    // The exact capacity prevents a reallocation, which would leave a copy in freed memory.
    let length = borsh::object_length(value).map_err(add_context)?;
    let mut body = Zeroizing::new(Vec::with_capacity(length + CHECKSUM_BYTES));
    value.serialize(&mut *body).map_err(add_context)?;
    append_checksum(&mut body, 0);
    let header = build_format(version).encode_header();
    file.append_parts(&[&header, &body])
}

/// Reads a value that `write_atomic_file` wrote, or returns `None` if `name` does not exist.
pub fn read_atomic_file<T: BorshDeserialize>(
    directory: &dyn FileSystem,
    name: &str,
    version: u32,
) -> StorageResult<Option<T>> {
    let Some(file) = directory.open_file(name)? else {
        return Ok(None);
    };
    let name = file.get_name();
    let bytes = Zeroizing::new(file.read_all()?);
    build_format(version).check_header(name, &bytes)?;
    let body = strip_checksum(&bytes[HEADER_BYTES..])
        .ok_or_else(|| StorageError::from_corruption(name, "checksum mismatch"))?;
    vidalia_types::decode(body)
        .map(Some)
        .map_err(|error| StorageError::from_corruption(name, error))
}

fn build_format(version: u32) -> FileFormat {
    FileFormat {
        magic: MAGIC,
        version,
    }
}
