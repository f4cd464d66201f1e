//! The checks of an operator's identity, and the signature that binds its fields together.

use serde::{Deserialize, Serialize};
use vidalia_crypto::{SigningKey, is_valid_account_key, verify_possession, verify_signature};
use vidalia_dealing::verify_encryption_key;
use vidalia_types::{EncryptionKey, Hash, OperatorId, OperatorIdentity, Signature, hash_value};

/// Domain of a fingerprint, and Ed25519 namespace of the signature on it.
const IDENTITY_DOMAIN: &str = "vidalia/identity/v1";
/// Longest name, address or URL.
const MAX_TEXT_BYTES: usize = 255;

/// An operator identity or a site definition that the registry does not accept.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityError {
    #[error("{field} must have 1 to {MAX_TEXT_BYTES} bytes and no control character")]
    Text { field: &'static str },
    #[error("peer_address must be host:port, got {0:?}")]
    PeerAddress(String),
    #[error("api_url must start with http:// or https://, got {0:?}")]
    ApiUrl(String),
    #[error("{field} of operator {operator} is not a valid key, or its proof of possession fails")]
    Key {
        operator: OperatorId,
        field: &'static str,
    },
    #[error(
        "the identity of operator {0} has no signature; its owner adds one with `vidalia governance sign-identity`"
    )]
    Unsigned(OperatorId),
    #[error("the identity of operator {0} differs from the one that its identity key signed")]
    Signature(OperatorId),
}

pub(crate) fn check_text(field: &'static str, text: &str) -> Result<(), IdentityError> {
    let is_valid = (1..=MAX_TEXT_BYTES).contains(&text.len()) && !text.contains(char::is_control);
    is_valid.then_some(()).ok_or(IdentityError::Text { field })
}

pub(crate) fn check_addresses(peer_address: &str, api_url: &str) -> Result<(), IdentityError> {
    check_text("peer_address", peer_address)?;
    check_text("api_url", api_url)?;
    let has_host_and_port = peer_address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    if !has_host_and_port {
        return Err(IdentityError::PeerAddress(peer_address.to_owned()));
    }
    if !api_url.starts_with("http://") && !api_url.starts_with("https://") {
        return Err(IdentityError::ApiUrl(api_url.to_owned()));
    }
    Ok(())
}

pub(crate) fn check_identity_text(identity: &OperatorIdentity) -> Result<(), IdentityError> {
    check_text("name", &identity.name)?;
    check_addresses(&identity.peer_address, &identity.api_url)
}

pub(crate) fn check_encryption_key(
    operator: OperatorId,
    key: &EncryptionKey,
) -> Result<(), IdentityError> {
    verify_encryption_key(operator, key).map_err(|_| IdentityError::Key {
        operator,
        field: "encryption_key",
    })
}

/// Checks the text, the keys and the proofs of possession of `identity`. It costs a pairing.
pub fn validate_identity(identity: &OperatorIdentity) -> Result<(), IdentityError> {
    check_identity_text(identity)?;
    let operator = identity.id;
    if !is_valid_account_key(&identity.identity_key) {
        return Err(IdentityError::Key {
            operator,
            field: "identity_key",
        });
    }
    if !verify_possession(&identity.vote_key, &identity.vote_key_proof) {
        return Err(IdentityError::Key {
            operator,
            field: "vote_key",
        });
    }
    check_encryption_key(operator, &identity.encryption_key)
}

/// Returns the hash of every field of `identity`, which people compare before they approve it.
pub fn compute_fingerprint(identity: &OperatorIdentity) -> Hash {
    hash_value(IDENTITY_DOMAIN, identity)
}

/// Returns the signature with which `identity_key` claims every field of `identity`.
pub fn sign_identity(identity: &OperatorIdentity, identity_key: &SigningKey) -> Signature {
    identity_key.sign(IDENTITY_DOMAIN.as_bytes(), &compute_fingerprint(identity).0)
}

/// Checks that the owner of the identity key chose the other fields. A proof of possession shows
/// only that somebody knows the secret of a vote key or an encryption key.
pub(crate) fn verify_identity_signature(
    identity: &OperatorIdentity,
    signature: &Signature,
) -> Result<(), IdentityError> {
    let (namespace, message) = (IDENTITY_DOMAIN.as_bytes(), compute_fingerprint(identity).0);
    verify_signature(&identity.identity_key, namespace, &message, signature)
        .then_some(())
        .ok_or(IdentityError::Signature(identity.id))
}

/// The content of an identity file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdentityDocument {
    #[serde(flatten)]
    pub identity: OperatorIdentity,
    /// Absent in a file that was exported from the ledger or written by release 0.1.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signature: Option<Signature>,
}

impl IdentityDocument {
    /// Returns the signature, if it is present and valid.
    pub fn verify_signature(&self) -> Result<Signature, IdentityError> {
        let signature = self
            .signature
            .ok_or(IdentityError::Unsigned(self.identity.id))?;
        verify_identity_signature(&self.identity, &signature).map(|()| signature)
    }
}

/// Returns `api_url` in lower case, without trailing slashes and a default port. Execution uses no URL
/// library, because its result must never change.
pub(crate) fn normalize_url(api_url: &str) -> String {
    let url = api_url.trim_end_matches('/').to_ascii_lowercase();
    let Some((scheme, rest)) = url.split_once("://") else {
        return url;
    };
    let (authority, path) = rest.split_once('/').unwrap_or((rest, ""));
    let default_port = if scheme == "https" { ":443" } else { ":80" };
    let host = authority.strip_suffix(default_port).unwrap_or(authority);
    format!("{scheme}://{host}/{path}")
}
