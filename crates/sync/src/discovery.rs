//! Learns of operators that join during a rebuild, before those that are known have left.
//!
//! No snapshot may name them yet. An identity therefore counts once `f + 1` members report it. It
//! only makes its operator a source, whose data is verified like that of any other.

use std::collections::BTreeMap;

use vidalia_types::{Committee, OperatorId, OperatorIdentity, Tally, limits::MAX_OPERATORS};

/// Most current and incoming operators.
pub(crate) const MAX_PEERS: usize = 3 * MAX_OPERATORS;
/// Exceeds the encoded size of every identity that governance accepts.
const MAX_IDENTITY_BYTES: usize = 2_048;

/// The identities that each member has last reported.
pub(crate) struct PeerDiscovery(Tally<BTreeMap<OperatorId, OperatorIdentity>>);

impl PeerDiscovery {
    pub(crate) fn new(committee: &Committee) -> Self {
        Self(Tally::new(committee))
    }

    /// Records the `identities` that `peer` reports, and returns those that an honest member reports.
    pub(crate) fn record_report(
        &mut self,
        peer: OperatorId,
        mut identities: Vec<OperatorIdentity>,
    ) -> Vec<OperatorIdentity> {
        identities.truncate(MAX_PEERS);
        identities.retain(|identity| {
            borsh::object_length(identity).is_ok_and(|length| length <= MAX_IDENTITY_BYTES)
        });
        let report = identities
            .iter()
            .map(|identity| (identity.id, identity.clone()));
        self.0.set_value(peer, report.collect());
        identities.retain(|identity| {
            let reporters = self
                .0
                .count_matching(|report| report.get(&identity.id) == Some(identity));
            reporters.has_honest_member()
        });
        identities
    }
}
