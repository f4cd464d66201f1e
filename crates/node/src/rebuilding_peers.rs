//! Withholds the own lane from peers that download a state, and so would discard it.
//!
//! Such a peer asks for offers every second, and runs no consensus. It still gets a progress report each
//! second, from which it learns the committed height. Its first consensus message ends that.

use std::collections::BTreeMap;

use vidalia_consensus::Body;
use vidalia_replica::Message;
use vidalia_types::OperatorId;

/// A peer that runs consensus sends several progress reports within this time.
const MIN_SILENCE_MS: u64 = 1_000;
/// A request for offers counts for this long.
const REQUEST_LIFETIME_MS: u64 = 2_500;
const REPORT_INTERVAL_MS: u64 = 1_000;

/// The times of the first and the last request for offers since each peer's last consensus message.
#[derive(Default)]
pub struct RebuildingPeers {
    requests_ms: BTreeMap<OperatorId, (u64, u64)>,
    next_report_ms: u64,
}

impl RebuildingPeers {
    pub fn record_message(&mut self, now_ms: u64, from: OperatorId, message: &Message) {
        match message {
            Message::Consensus(_) => drop(self.requests_ms.remove(&from)),
            Message::Sync(vidalia_sync::Message::ListOffers) => {
                self.requests_ms.entry(from).or_insert((now_ms, now_ms)).1 = now_ms;
            }
            _ => {}
        }
    }

    /// Returns the peers that a broadcast of `message` omits, in ascending order.
    pub fn list_omitted_peers(&mut self, now_ms: u64, message: &Message) -> Vec<OperatorId> {
        match message {
            Message::Consensus(message) if message.is_lane_traffic() => {
                if matches!(message.body, Body::Progress(_)) && now_ms >= self.next_report_ms {
                    self.next_report_ms = now_ms + REPORT_INTERVAL_MS;
                    return Vec::new();
                }
            }
            _ => return Vec::new(),
        }
        (self.requests_ms).retain(|_, (_, last_ms)| now_ms < *last_ms + REQUEST_LIFETIME_MS);
        (self.requests_ms.iter())
            .filter(|(_, (first_ms, _))| now_ms >= first_ms + MIN_SILENCE_MS)
            .map(|(peer, _)| *peer)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use vidalia_consensus::Progress;
    use vidalia_types::{Epoch, Height};

    use super::*;

    fn build_message(body: Body) -> Message {
        let epoch = Epoch(0);
        Message::Consensus(vidalia_consensus::Message { epoch, body })
    }

    #[test]
    fn omit_only_peers_that_ask_for_offers_and_run_no_consensus() {
        let report = build_message(Body::Progress(Progress {
            view: Default::default(),
            committed_height: Height(1),
            is_voting: true,
            work_delay_ms: 0,
            is_saturated: false,
            held_sequences: Default::default(),
            sent_ms: 0,
            echoes_ms: Default::default(),
        }));
        let request = Message::Sync(vidalia_sync::Message::ListOffers);
        let (mut peers, mut omitted_counts) = (RebuildingPeers::default(), [[0; 8]; 3]);
        // Peer 0 runs consensus throughout, and peer 1 from 4 s on. Peer 2 ends its download after 3 s.
        for now_ms in (0..8_000).step_by(250) {
            for (peer, start_ms, end_ms) in [(0, 0, 8_000), (1, 4_000, 8_000), (2, 8_000, 3_000)] {
                if now_ms >= start_ms {
                    peers.record_message(now_ms, OperatorId(peer), &report);
                }
                if now_ms % 1_000 == 0 && now_ms <= end_ms {
                    peers.record_message(now_ms, OperatorId(peer), &request);
                }
            }
            assert_eq!(peers.list_omitted_peers(now_ms, &request), []);
            for peer in peers.list_omitted_peers(now_ms, &report) {
                omitted_counts[usize::from(peer.0)][now_ms as usize / 1_000] += 1;
            }
        }
        let expected = [[0; 8], [0, 3, 3, 3, 0, 0, 0, 0], [0, 3, 3, 3, 3, 1, 0, 0]];
        assert_eq!(omitted_counts, expected);
    }
}
