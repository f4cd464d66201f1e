//! The approved set of operators, which becomes the committee at the next switch.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    Hash, OperatorId, OperatorIdentity, hash_parts, hash_value, limits::MAX_OPERATORS,
};

use crate::{
    GovernanceError,
    identity::{check_identity_text, validate_identity},
};

fn hash_operator_id(operator: OperatorId) -> Hash {
    hash_parts(&[&operator.0.to_le_bytes()])
}

/// Returns the hashes of the id and the keys that no other operator may ever have. An encryption
/// key needs none, because its proof of possession names its operator.
fn compute_unique_hashes(identity: &OperatorIdentity) -> [Hash; 3] {
    [
        hash_operator_id(identity.id),
        hash_parts(&[&identity.identity_key.0]),
        hash_parts(&[&identity.vote_key.0]),
    ]
}

/// Replaces the addresses of `operator` if it is one of `members`.
pub(crate) fn set_addresses(
    members: &mut [OperatorIdentity],
    operator: OperatorId,
    peer_address: &str,
    api_url: &str,
) {
    if let Some(member) = members.iter_mut().find(|member| member.id == operator) {
        peer_address.clone_into(&mut member.peer_address);
        api_url.clone_into(&mut member.api_url);
    }
}

/// The approved operators, and every id and key that was ever approved.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Roster {
    /// Sorted by id.
    pub members: Arc<Vec<OperatorIdentity>>,
    used_hashes: Arc<BTreeSet<Hash>>,
}

impl Roster {
    /// Checks everything about a membership change except the validity of the added keys.
    pub fn check_change(
        &self,
        added: &[OperatorIdentity],
        removed: &[OperatorId],
    ) -> Result<(), GovernanceError> {
        if added.is_empty() && removed.is_empty() {
            return Err(GovernanceError::EmptyChange);
        }
        let mut remaining: BTreeSet<_> = self.members.iter().map(|member| member.id).collect();
        if let Some(&operator) = removed.iter().find(|operator| !remaining.remove(operator)) {
            return Err(GovernanceError::UnknownOperator(operator));
        }
        let member_count = remaining.len() + added.len();
        if !(1..=MAX_OPERATORS).contains(&member_count) {
            return Err(GovernanceError::CommitteeSize(member_count));
        }
        let mut added_hashes = BTreeSet::new();
        for identity in added {
            check_identity_text(identity)?;
            for hash in compute_unique_hashes(identity) {
                if self.used_hashes.contains(&hash) || !added_hashes.insert(hash) {
                    return Err(GovernanceError::Reused(identity.id));
                }
            }
        }
        Ok(())
    }

    /// Applies a membership change, all or nothing. It costs a pairing for each of `added`.
    pub fn apply_change(
        &mut self,
        added: &[OperatorIdentity],
        removed: &[OperatorId],
    ) -> Result<(), GovernanceError> {
        self.check_change(added, removed)?;
        added.iter().try_for_each(validate_identity)?;
        Arc::make_mut(&mut self.used_hashes).extend(added.iter().flat_map(compute_unique_hashes));
        let members = Arc::make_mut(&mut self.members);
        members.retain(|member| !removed.contains(&member.id));
        members.extend_from_slice(added);
        members.sort_by_key(|member| member.id);
        Ok(())
    }

    /// Returns a hash that changes with every membership change and never repeats, because an
    /// addition extends `used_hashes` for good.
    pub fn compute_id(&self) -> Hash {
        let ids = Vec::from_iter(self.members.iter().map(|member| member.id));
        hash_value("vidalia/roster/v1", &(ids, &*self.used_hashes))
    }

    pub fn has_member(&self, operator: OperatorId) -> bool {
        self.members.iter().any(|member| member.id == operator)
    }

    pub fn was_approved(&self, identity: &OperatorIdentity) -> bool {
        compute_unique_hashes(identity)
            .iter()
            .all(|hash| self.used_hashes.contains(hash))
    }

    pub fn is_id_used(&self, operator: OperatorId) -> bool {
        self.used_hashes.contains(&hash_operator_id(operator))
    }

    /// Returns whether `members` are exactly the approved operators.
    pub fn matches_members(&self, members: &[OperatorIdentity]) -> bool {
        let get_id = |member: &OperatorIdentity| member.id;
        self.members
            .iter()
            .map(get_id)
            .eq(members.iter().map(get_id))
    }
}
