//! Traffic counters and the connection state of each peer.

use std::{collections::BTreeMap, fmt::Display, time::Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use vidalia_types::{Channel, OperatorId};

use super::{duplicates::DuplicateDetector, hello::Hello, peers::PeerTable};

/// The traffic of one channel, over all peers.
#[derive(Debug, Default)]
pub struct ChannelCounters {
    pub sent_messages: Counter,
    pub sent_bytes: Counter,
    pub received_messages: Counter,
    pub received_bytes: Counter,
    /// Messages that found a full queue or expired without a connection.
    pub dropped_messages: Counter,
    pub established_connections: Counter,
}

/// The state of the `Control` connection to one peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub address: String,
    pub is_connected: bool,
    /// Why the last connection or connection attempt failed, while there is no connection.
    pub last_error: Option<String>,
    /// Oversized or malformed frames on any channel.
    pub violation_count: u64,
    /// Whether the peer claims that a second process has this operator's identity.
    pub reports_duplicate: bool,
}

/// What the transport reports to the metrics and status endpoints.
#[derive(Debug, Default)]
pub struct TransportStatistics {
    channels: [ChannelCounters; Channel::ALL.len()],
    peers: Mutex<BTreeMap<OperatorId, PeerStatus>>,
    duplicates: Mutex<BTreeMap<OperatorId, DuplicateDetector>>,
}

impl TransportStatistics {
    pub fn get_counters(&self, channel: Channel) -> &ChannelCounters {
        &self.channels[channel as usize]
    }

    pub fn get_peers(&self) -> BTreeMap<OperatorId, PeerStatus> {
        let (mut peers, now) = (self.peers.lock().clone(), Instant::now());
        for (operator, detector) in self.duplicates.lock().iter() {
            peers
                .entry(*operator)
                .and_modify(|peer| peer.reports_duplicate = detector.has_report(now));
        }
        peers
    }

    pub(super) fn is_peer_duplicated(&self, operator: OperatorId) -> bool {
        (self.duplicates.lock().get(&operator))
            .is_some_and(|detector| detector.is_peer_duplicated(Instant::now()))
    }

    pub(super) fn record_hello(&self, operator: OperatorId, hello: &Hello) {
        if self.peers.lock().contains_key(&operator) {
            (self.duplicates.lock().entry(operator).or_default())
                .record_hello(hello, Instant::now());
        }
    }

    pub(super) fn set_peers(&self, table: &PeerTable) {
        let mut peers = self.peers.lock();
        peers.retain(|operator, _| table.get(operator).is_some_and(|peer| !peer.is_former));
        (self.duplicates.lock()).retain(|operator, _| peers.contains_key(operator));
        for (operator, peer) in table.iter().filter(|(_, peer)| !peer.is_former) {
            peers.entry(*operator).or_default().address = peer.address.clone();
        }
    }

    pub(super) fn record_connection(&self, operator: OperatorId, channel: Channel) {
        self.get_counters(channel).established_connections.inc();
        if let (Channel::Control, Some(peer)) = (channel, self.peers.lock().get_mut(&operator)) {
            (peer.is_connected, peer.last_error) = (true, None);
        }
    }

    pub(super) fn record_disconnection(
        &self,
        operator: OperatorId,
        channel: Channel,
        error: &dyn Display,
    ) {
        if let (Channel::Control, Some(peer)) = (channel, self.peers.lock().get_mut(&operator)) {
            (peer.is_connected, peer.last_error) = (false, Some(error.to_string()));
        }
    }

    /// Counts a violation. It is logged at powers of two, so that a peer cannot fill the log.
    pub(super) fn record_violation(&self, operator: OperatorId, error: &dyn Display) {
        if let Some(peer) = self.peers.lock().get_mut(&operator) {
            peer.violation_count += 1;
            if peer.violation_count.is_power_of_two() {
                tracing::warn!(peer = %operator, count = peer.violation_count, %error, "invalid frame");
            }
        }
    }
}
