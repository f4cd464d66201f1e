//! Reading and writing of proof files, which may be far larger than other text files.

use std::{fs::File, io::Read, path::Path};

use serde::Serialize;
use vidalia_node::files::{FileError, write_text};
use vidalia_verify::MAX_LARGE_DOCUMENT_BYTES;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Returns the content of `path` without a byte-order mark, or enough of it to exceed every limit.
pub fn read_document(path: &Path) -> Result<Vec<u8>, FileError> {
    let (mut bytes, limit) = (
        Vec::new(),
        MAX_LARGE_DOCUMENT_BYTES + BYTE_ORDER_MARK.len() + 1,
    );
    let result = File::open(path).and_then(|file| file.take(limit as u64).read_to_end(&mut bytes));
    result.map_err(|cause| FileError::new(path, cause))?;
    if bytes.starts_with(BYTE_ORDER_MARK) {
        bytes.drain(..BYTE_ORDER_MARK.len());
    }
    Ok(bytes)
}

pub fn write_compact_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text = serde_json::to_string(value).map_err(|cause| FileError::new(path, cause))?;
    write_text(path, &(text + "\n"))
}
