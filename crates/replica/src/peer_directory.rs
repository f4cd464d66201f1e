//! The operators with which this one communicates.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_governance::Governance;
use vidalia_types::{OperatorId, OperatorIdentity, limits::MAX_OPERATORS};

use crate::known_committee::KnownCommittee;

/// Most former operators that are remembered; those that left first are forgotten first.
const MAX_FORMER_PEERS: usize = 2 * MAX_OPERATORS;

/// The peers of one operator, which may be among them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerDirectory {
    /// Members and incoming operators, sorted by id.
    pub current: Vec<OperatorIdentity>,
    /// Operators that have left. They may fetch what tells them so, but get no broadcast.
    pub former: Vec<OperatorIdentity>,
    /// The one of `former` from which the backfill fetches, and whose large responses are read.
    pub history_source: Option<OperatorId>,
    /// The identities of the configuration, whose addresses may be older or newer than the others.
    pub configured: Vec<OperatorIdentity>,
    /// The addresses whose approval a restart may have undone.
    pub lost_addresses: Vec<(OperatorId, String)>,
}

impl PeerDirectory {
    /// Returns the configured and the lost addresses of `peer` that differ from `peer.peer_address`.
    pub fn list_alternative_addresses(&self, peer: &OperatorIdentity) -> Vec<String> {
        let configured = (self.configured.iter())
            .filter(|other| other.identity_key == peer.identity_key)
            .map(|other| &other.peer_address);
        let lost = (self.lost_addresses.iter())
            .filter(|(operator, _)| *operator == peer.id)
            .map(|(_, address)| address);
        let mut addresses = BTreeSet::from_iter(configured.chain(lost));
        addresses.remove(&peer.peer_address);
        addresses.into_iter().cloned().collect()
    }

    pub(crate) fn is_former(&self, operator: OperatorId) -> bool {
        self.former.iter().any(|peer| peer.id == operator)
    }

    /// Returns these peers and `added`, which takes precedence. Of two identities with one id in
    /// `added`, the earlier one counts. Those for which `is_retired` holds become former peers.
    pub(crate) fn merge_peers(
        &self,
        added: impl IntoIterator<Item = OperatorIdentity>,
        is_retired: impl Fn(OperatorId) -> bool,
    ) -> Self {
        let mut identities = BTreeMap::new();
        for peer in added.into_iter().chain(self.current.iter().cloned()) {
            identities.entry(peer.id).or_insert(peer);
        }
        let (retired, current): (Vec<_>, Vec<_>) =
            (identities.into_values()).partition(|peer| is_retired(peer.id));
        let mut former = self.former.clone();
        former.extend(retired.into_iter().filter(|peer| !self.is_former(peer.id)));
        former.retain(|peer| {
            !(current.iter())
                .any(|other| other.id == peer.id || other.identity_key == peer.identity_key)
        });
        former.drain(..former.len().saturating_sub(MAX_FORMER_PEERS));
        Self {
            current,
            former,
            history_source: self.history_source,
            configured: self.configured.clone(),
            lost_addresses: self.lost_addresses.clone(),
        }
    }

    /// Returns the peers of an operator whose state has `governance`. An operator that is missing
    /// from a later `known` committee has left, although the state names it.
    pub(crate) fn merge_governance(
        &self,
        governance: &Governance,
        known: Option<&KnownCommittee>,
    ) -> Self {
        let later = known.filter(|known| known.revision > governance.get_revision());
        let is_retired = |operator| {
            governance.is_retired(operator)
                || later.is_some_and(|later| {
                    governance.find_identity(operator).is_some()
                        && later.peers.iter().all(|peer| peer.id != operator)
                })
        };
        let peers = (later.into_iter().flat_map(|later| later.peers.clone()))
            .chain(governance.get_peers())
            .chain(self.configured.iter().cloned())
            .chain(governance.get_former_members().iter().cloned());
        self.merge_peers(peers, is_retired)
    }
}
