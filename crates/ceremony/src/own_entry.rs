//! Whether the registry's entry under this operator's id is its own.

use vidalia_governance::Governance;
use vidalia_types::OperatorIdentity;

use crate::key_ring::KeyRing;

/// Returns whether `entry` has the keys of `own`. The encryption key no longer matters once the
/// operator has joined and erased its first one from `ring`.
pub(crate) fn is_own_entry(
    entry: &OperatorIdentity,
    own: &OperatorIdentity,
    ring: &KeyRing,
) -> bool {
    (entry.identity_key, entry.vote_key) == (own.identity_key, own.vote_key)
        && (entry.encryption_key == own.encryption_key
            || !ring.has_decryption_key(&own.encryption_key))
}

/// Returns whether `governance` gives, or gave, the id of `own` to other keys.
pub(crate) fn has_foreign_entry(
    governance: &Governance,
    own: &OperatorIdentity,
    ring: &KeyRing,
) -> bool {
    match governance.find_identity(own.id) {
        Some(entry) => !is_own_entry(entry, own, ring),
        None => governance.is_retired(own.id) && !governance.was_approved(own),
    }
}
