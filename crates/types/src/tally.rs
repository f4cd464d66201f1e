//! Counts claims and approvals toward the thresholds of one committee.

use crate::{Committee, Epoch, OperatorId, get_fault_limit, get_quorum};

/// At most one value from each member of one committee.
///
/// The members and both thresholds come from the same `Committee`, so a newcomer, a former member
/// or a repeated message never counts toward `f + 1` or a quorum.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tally<V = ()> {
    epoch: Epoch,
    /// Sorted by operator.
    entries: Vec<(OperatorId, Option<V>)>,
}

/// A number of distinct members of one committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberCount {
    count: usize,
    committee_size: usize,
}

impl MemberCount {
    pub fn get_count(self) -> usize {
        self.count
    }

    /// Returns whether the count is at least `f + 1`.
    pub fn has_honest_member(self) -> bool {
        self.count > get_fault_limit(self.committee_size)
    }

    /// Returns whether the count is at least `n - f`.
    pub fn has_quorum(self) -> bool {
        self.count >= get_quorum(self.committee_size).max(1)
    }
}

impl<V> Tally<V> {
    /// Returns an empty tally of `committee`.
    pub fn new(committee: &Committee) -> Self {
        let members = committee.members.iter();
        Self {
            epoch: committee.epoch,
            entries: members.map(|member| (member.id, None)).collect(),
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    fn find_index(&self, operator: OperatorId) -> Option<usize> {
        (self.entries.binary_search_by_key(&operator, |(id, _)| *id)).ok()
    }

    /// Sets the value of `operator`, replacing an earlier one. Returns false, and stores nothing,
    /// if `operator` is not a member.
    pub fn set_value(&mut self, operator: OperatorId, value: V) -> bool {
        let index = self.find_index(operator);
        (index.map(|index| self.entries[index].1 = Some(value))).is_some()
    }

    pub fn get_value(&self, operator: OperatorId) -> Option<&V> {
        self.entries[self.find_index(operator)?].1.as_ref()
    }

    pub fn remove_value(&mut self, operator: OperatorId) -> Option<V> {
        let index = self.find_index(operator)?;
        self.entries[index].1.take()
    }

    /// Removes the values for which `should_keep` is false.
    pub fn retain_values(&mut self, mut should_keep: impl FnMut(&V) -> bool) {
        for (_, value) in &mut self.entries {
            value.take_if(|value| !should_keep(value));
        }
    }

    /// Returns the members that have a value, by ascending id.
    pub fn iterate_values(&self) -> impl Iterator<Item = (OperatorId, &V)> {
        (self.entries.iter()).filter_map(|(id, value)| Some((*id, value.as_ref()?)))
    }

    /// Counts the members that have a value.
    pub fn count_members(&self) -> MemberCount {
        self.count_matching(|_| true)
    }

    /// Counts the members whose value satisfies `is_match`.
    pub fn count_matching(&self, is_match: impl Fn(&V) -> bool) -> MemberCount {
        let matching = self.iterate_values().filter(|(_, value)| is_match(value));
        MemberCount {
            count: matching.count(),
            committee_size: self.entries.len(),
        }
    }

    /// Returns the highest key that `f + 1` members reach, so an honest member reaches it. Values
    /// for which `get_key` returns `None` are skipped.
    pub fn find_honest_bound<K: Ord>(&self, get_key: impl Fn(&V) -> Option<K>) -> Option<K> {
        self.find_bound(get_fault_limit(self.entries.len()) + 1, get_key)
    }

    /// Returns the highest key that a quorum reaches. Values for which `get_key` returns `None`
    /// are skipped.
    pub fn find_quorum_bound<K: Ord>(&self, get_key: impl Fn(&V) -> Option<K>) -> Option<K> {
        self.find_bound(get_quorum(self.entries.len()).max(1), get_key)
    }

    fn find_bound<K: Ord>(&self, count: usize, get_key: impl Fn(&V) -> Option<K>) -> Option<K> {
        let values = self.iterate_values();
        let mut keys: Vec<K> = values.filter_map(|(_, value)| get_key(value)).collect();
        let index = keys.len().checked_sub(count)?;
        keys.select_nth_unstable(index);
        Some(keys.swap_remove(index))
    }
}

impl Committee {
    /// Returns the tally of `values`, without those of operators that are not members.
    pub fn tally_values<V>(&self, values: impl IntoIterator<Item = (OperatorId, V)>) -> Tally<V> {
        let mut tally = Tally::new(self);
        for (operator, value) in values {
            tally.set_value(operator, value);
        }
        tally
    }

    /// Counts the distinct members among `operators`.
    pub fn count_members(&self, operators: impl IntoIterator<Item = OperatorId>) -> MemberCount {
        let values = operators.into_iter().map(|operator| (operator, ()));
        self.tally_values(values).count_members()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::{BlsPublicKey, BlsSignature, EncryptionKey, OperatorIdentity, PublicKey};

    pub(crate) fn build_committee(ids: impl IntoIterator<Item = u16>) -> Committee {
        let build_member = |id| OperatorIdentity {
            format_version: Default::default(),
            id: OperatorId(id),
            name: String::new(),
            peer_address: String::new(),
            api_url: String::new(),
            identity_key: PublicKey([0; _]),
            vote_key: BlsPublicKey([0; _]),
            vote_key_proof: BlsSignature([0; _]),
            encryption_key: EncryptionKey([0; _]),
        };
        Committee {
            epoch: Epoch(1),
            members: ids.into_iter().map(build_member).collect(),
        }
    }

    #[test]
    fn count_only_distinct_members() {
        let committee = build_committee([2, 3, 5, 7, 11, 13, 17]);
        let get_thresholds = |ids: &[u16]| {
            let count = committee.count_members(ids.iter().copied().map(OperatorId));
            (count.has_honest_member(), count.has_quorum())
        };
        assert_eq!(get_thresholds(&[2, 2, 3, 0, 1, 4, 18]), (false, false));
        assert_eq!(get_thresholds(&[2, 3, 17]), (true, false));
        assert_eq!(get_thresholds(&[2, 3, 5, 17, 17, 18]), (true, false));
        assert_eq!(get_thresholds(&[2, 3, 5, 7, 17]), (true, true));
    }

    #[test]
    fn ignore_keys_of_faulty_members_and_outsiders_in_bounds() {
        let heights = [(0, u64::MAX), (1, 30), (2, 20), (3, 10), (4, u64::MAX)];
        let mut tally =
            build_committee(0..4).tally_values(heights.map(|(id, key)| (OperatorId(id), key)));
        assert_eq!(tally.find_honest_bound(|height| Some(*height)), Some(30));
        assert_eq!(tally.find_quorum_bound(|height| Some(*height)), Some(20));
        tally.retain_values(|height| *height > 30);
        assert_eq!(tally.find_honest_bound(|height| Some(*height)), None);
    }
}
