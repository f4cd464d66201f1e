//! A member's signature on an HTTP response, and the ages of receipt versions
//! (`docs/protocol/clients.md`).

use serde::{Deserialize, Serialize};

use crate::{Hash, PublicKey, RegistryId, Signature, encode, hash_parts};

/// The namespace in which an identity key signs [`build_answer_message`].
pub const ANSWER_NAMESPACE: &[u8] = b"vidalia/ans/v1";
/// The query parameter that requests a signature.
pub const NONCE_PARAMETER: &str = "answer_nonce";
/// Most receipts in one call of `POST /v1/receipts/ages`.
pub const MAX_AGE_RECEIPTS: usize = 4_096;
/// Time for which an operator remembers when a receipt changed.
pub const MAX_VERSION_AGE_MS: u64 = 64_000;

const SUFFIX_START: &str = r#","answer_signature":""#;
const SUFFIX_END: &str = r#""}"#;
const KEY_DIGITS: usize = 2 * size_of::<PublicKey>();
const SUFFIX_BYTES: usize =
    SUFFIX_START.len() + KEY_DIGITS + 2 * size_of::<Signature>() + SUFFIX_END.len();

/// Returns the hash of everything in an HTTP call that can affect its answer. `target` is the path and
/// the query, with the nonce.
pub fn hash_call(method: &str, target: &str, is_binary: bool, body: &[u8]) -> Hash {
    let format = if is_binary { 'B' } else { 'J' };
    hash_parts(&[format!("{method} {target} {format}").as_bytes(), body])
}

/// Returns the message by which a member states that it answers the call with `call_hash` with the
/// HTTP `status` and the body with `body_hash`.
pub fn build_answer_message(
    registry_id: &RegistryId,
    call_hash: &Hash,
    status: u16,
    body_hash: &Hash,
) -> Vec<u8> {
    encode(&(registry_id, call_hash, status, body_hash))
}

/// The last member of a signed JSON object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnswerSignature {
    pub identity_key: PublicKey,
    pub signature: Signature,
}

impl AnswerSignature {
    /// Returns `body` with this signature, or `None` unless it ends as a JSON object does.
    pub fn append_to_body(&self, body: &[u8]) -> Option<Vec<u8>> {
        let (key, signature) = (self.identity_key, self.signature);
        let suffix = format!("{SUFFIX_START}{key}{signature}{SUFFIX_END}");
        Some([body.strip_suffix(b"}")?, suffix.as_bytes()].concat())
    }

    /// Restores the original `body` and returns its unverified signature. A `body` without one is
    /// unchanged.
    pub fn remove_from_body(body: &mut Vec<u8>) -> Option<Self> {
        let length = body.len().checked_sub(SUFFIX_BYTES)?;
        let suffix = str::from_utf8(&body[length..]).ok()?;
        let digits = suffix.strip_prefix(SUFFIX_START)?;
        let (key, signature) = (digits.strip_suffix(SUFFIX_END)?).split_at_checked(KEY_DIGITS)?;
        let result = Self {
            identity_key: key.parse().ok()?,
            signature: signature.parse().ok()?,
        };
        body.truncate(length);
        body.push(b'}');
        Some(result)
    }
}

/// One operator's statement that a receipt has had `version` for at least `age_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct VersionAge {
    pub version: u32,
    pub age_ms: u64,
    /// Whether the operator did not have `version` before that time.
    pub is_exact: bool,
}

/// The response of `POST /v1/receipts/ages`; `None` for an unknown receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct AgesResponse {
    pub ages: Vec<Option<VersionAge>>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restore_original_body_of_a_signed_object() {
        let signature = AnswerSignature {
            identity_key: PublicKey([1; _]),
            signature: Signature([2; _]),
        };
        let original = br#"{"a":{"b":1}}"#;
        let mut body = signature.append_to_body(original).unwrap();
        assert_eq!(body.len(), original.len() - 1 + 215);
        assert_eq!(
            AnswerSignature::remove_from_body(&mut body),
            Some(signature)
        );
        assert_eq!(body, original);
        assert_eq!(AnswerSignature::remove_from_body(&mut body), None);
        assert_eq!(signature.append_to_body(b"ready\n"), None);
    }

    #[test]
    fn ignore_suffix_that_is_not_hex() {
        let digits = "é".repeat(95);
        let original = format!(r#"{{"a":1{SUFFIX_START}0{digits}0{SUFFIX_END}"#).into_bytes();
        let mut body = original.clone();
        assert_eq!(AnswerSignature::remove_from_body(&mut body), None);
        assert_eq!(body, original);
    }
}
