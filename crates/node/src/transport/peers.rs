//! The set of operators to which this operator connects.

use std::{collections::BTreeMap, sync::Arc};

use tokio::sync::watch;
use vidalia_types::{OperatorId, PublicKey};

/// Where a peer listens and how it authenticates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// `host:port`.
    pub address: String,
    /// Dialed like `address`, because it is unknown which is the newest.
    pub alternative_addresses: Vec<String>,
    pub identity_key: PublicKey,
    /// A former member may connect, but gets no broadcasts and is dialed rarely without a message to it.
    pub is_former: bool,
    /// Whether its `Bulk` link has the limits of a current peer, although it is a former member.
    pub is_history_source: bool,
}

/// The peers by id.
pub type PeerTable = BTreeMap<OperatorId, Peer>;

/// Observes the current `PeerTable` from any thread.
pub type PeerWatch = watch::Receiver<Arc<PeerTable>>;

/// Returns the current peer whose identity key is `key`.
pub fn find_operator(peers: &PeerWatch, key: &PublicKey) -> Option<OperatorId> {
    let table = peers.borrow();
    let entry = table.iter().find(|(_, peer)| peer.identity_key == *key);
    entry.map(|(operator, _)| *operator)
}
