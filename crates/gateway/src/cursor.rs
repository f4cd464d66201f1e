//! The text of a cursor: base64url of a version byte, the encoded cursor and a checksum.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use vidalia_types::{AccountId, RegistryId, decode, encode, hash_parts};
use vidalia_workflows::account_changes::AccountCursor;

use crate::error::{ApiError, ApiResult};

const CURSOR_VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = 8;

/// A changed cursor, or that of another registry, would silently skip changes.
fn compute_checksum(registry_id: &RegistryId, bytes: &[u8]) -> Vec<u8> {
    hash_parts(&[&registry_id.0, bytes]).0[..CHECKSUM_BYTES].to_vec()
}

pub fn format_cursor(registry_id: &RegistryId, cursor: &AccountCursor) -> String {
    let mut bytes = encode(&(CURSOR_VERSION, cursor));
    bytes.extend(compute_checksum(registry_id, &bytes));
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

pub fn parse_cursor(
    registry_id: &RegistryId,
    account: AccountId,
    text: &str,
) -> ApiResult<AccountCursor> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
    let (payload, checksum) = bytes.split_at(bytes.len().saturating_sub(CHECKSUM_BYTES));
    match decode::<(u8, AccountCursor)>(payload) {
        Ok((CURSOR_VERSION, cursor))
            if checksum == compute_checksum(registry_id, payload) && cursor.account == account =>
        {
            Ok(cursor)
        }
        _ => Err(ApiError::from_malformed(format!(
            "`cursor` is not one of account {account} in this registry"
        ))),
    }
}
