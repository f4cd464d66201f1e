//! The JSON form of checkpoints, proofs and acknowledgments.

use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::VerifyError;

/// Several times the largest receipt proof, which has 4 KiB of terms and two paths of 32 hashes.
pub const MAX_DOCUMENT_BYTES: usize = 256 * 1024;
/// The limit of a request, title, batch or portfolio proof.
pub const MAX_LARGE_DOCUMENT_BYTES: usize = 2 << 30;

/// Parses an unverified document. Unlike `serde_json::from_slice`, it refuses the alternative
/// forms of a value: an array for a structure, and an object for an enumeration.
pub fn parse_document<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, VerifyError> {
    parse_limited_document(bytes, MAX_DOCUMENT_BYTES)
}

/// Like [`parse_document`], for up to `MAX_LARGE_DOCUMENT_BYTES`.
pub fn parse_large_document<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
) -> Result<T, VerifyError> {
    parse_limited_document(bytes, MAX_LARGE_DOCUMENT_BYTES)
}

fn parse_limited_document<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    max_bytes: usize,
) -> Result<T, VerifyError> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    if bytes.len() > max_bytes {
        return Err(VerifyError::Malformed(format!(
            "expected at most {max_bytes} bytes"
        )));
    }
    let convert_error = |error: serde_json::Error| VerifyError::Malformed(error.to_string());
    let document: T = serde_json::from_slice(bytes).map_err(convert_error)?;
    // This library's own text has no other form, and a `Value` takes ten times its memory.
    if serde_json::to_vec(&document).is_ok_and(|text| text == bytes.trim_ascii()) {
        return Ok(document);
    }
    let actual: Value = serde_json::from_slice(bytes).map_err(convert_error)?;
    if actual != serde_json::to_value(&document).map_err(convert_error)? {
        let message = "expected an object for each structure and a string for each enumeration";
        return Err(VerifyError::Malformed(message.to_owned()));
    }
    Ok(document)
}
