//! Proofs of sites, accounts and the committee.

use vidalia_types::{
    AccountId, AccountProof, LeafProof, SiteId, SiteProof, encode,
    signed_history::{CommitteeProof, GOVERNANCE_LEAF_INDEX, MemberContact},
};

use crate::{
    Freshness, GroupKey, VerifyError,
    statement::{check_path, check_state},
    verify_checkpoint,
};

/// Verifies that `proof.leaf`, with its outstanding totals, is the site `id`.
pub fn verify_site_proof(
    key: &GroupKey,
    proof: &SiteProof,
    id: SiteId,
    freshness: Freshness,
) -> Result<(), VerifyError> {
    check_path(
        "sites",
        &proof.state.sites,
        id.0.into(),
        &encode(&proof.leaf),
        &proof.path,
    )?;
    check_signed_state(key, proof, freshness)
}

/// Verifies that `proof.leaf` is the account `id`.
pub fn verify_account_proof(
    key: &GroupKey,
    proof: &AccountProof,
    id: AccountId,
    freshness: Freshness,
) -> Result<(), VerifyError> {
    check_path(
        "accounts",
        &proof.state.accounts,
        id.0.into(),
        &encode(&proof.leaf),
        &proof.path,
    )?;
    check_signed_state(key, proof, freshness)
}

/// Returns the members that `proof` proves, whatever its age.
pub fn verify_committee_proof(
    key: &GroupKey,
    proof: &CommitteeProof,
) -> Result<Vec<MemberContact>, VerifyError> {
    let (head, tree, index) = (&proof.governance, "governance", proof.get_leaf_index());
    check_path(
        "system",
        &head.state.system,
        GOVERNANCE_LEAF_INDEX,
        &encode(&head.leaf),
        &head.path,
    )?;
    check_path(tree, &head.leaf, index, &proof.leaf.0, &proof.path)?;
    check_signed_state(key, head, Freshness::Period(head.checkpoint.period))?;
    (proof.decode_members()).ok_or(VerifyError::InvalidPath { tree, index })
}

fn check_signed_state<T>(
    key: &GroupKey,
    proof: &LeafProof<T>,
    freshness: Freshness,
) -> Result<(), VerifyError> {
    check_state(proof.format_version, &proof.checkpoint, &proof.state)?;
    verify_checkpoint(key, &proof.checkpoint)?;
    freshness.check_period(proof.checkpoint.period)
}
