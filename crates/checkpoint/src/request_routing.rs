//! Who combines the shares of a block, who may send a request to all peers, and whom the others ask.
//!
//! Each block has its own combiners, so a slow or faulty one needs no replacement, and the nearest
//! one delivers first.
//!
//! When a quorum is slow, a signature is late at every operator. So only one member in each time
//! slice, the collector, asks all peers. Clock offsets shift the slices but add no request.

use vidalia_types::{Committee, Height, Now, OperatorId, hash_value};

/// The length of a time slice.
const COLLECTION_INTERVAL_MS: u64 = 100;
/// The recipients of a request that does not go to all peers.
pub(crate) const SAMPLE_SIZE: usize = 3;
/// The recipients of each attempt to send a block share. With a third faulty, all are in 3% of the blocks.
const MAX_COMBINER_COUNT: usize = 3;

pub(crate) struct RequestRouting {
    /// All members in a pseudorandom order.
    members: Vec<OperatorId>,
    combiner_count: usize,
    /// The other members in that order, which starts after this operator.
    peers: Vec<OperatorId>,
    /// This operator's index in that order, if it is a member.
    own_index: Option<usize>,
    next_peer_index: usize,
    /// The number of own time slices that had begun at the last poll.
    slice_count: Option<u64>,
    /// The last peer that sent a new signature.
    pub(crate) last_responder: Option<OperatorId>,
}

impl RequestRouting {
    pub(crate) fn new(committee: &Committee, operator: OperatorId) -> Self {
        let mut peers = Vec::from_iter(committee.members.iter().map(|member| member.id));
        peers.sort_by_cached_key(|id| hash_value("vidalia/collector/v1", &(committee.epoch, id)).0);
        let members = peers.clone();
        let own_index = peers.iter().position(|id| *id == operator);
        peers.rotate_left(own_index.unwrap_or(0));
        peers.retain(|id| *id != operator);
        Self {
            members,
            combiner_count: MAX_COMBINER_COUNT.min(committee.get_fault_limit() + 1),
            peers,
            own_index,
            next_peer_index: 0,
            slice_count: None,
            last_responder: None,
        }
    }

    /// Returns the recipients of the shares of `height` in `attempt`, which counts from 0.
    pub(crate) fn list_combiners(&self, height: Height, attempt: u64) -> Vec<OperatorId> {
        let member_count = self.members.len() as u64;
        let first = (height.0 % member_count + attempt) as usize * self.combiner_count;
        let members = self.members.iter().cycle().skip(first);
        members.take(self.combiner_count).copied().collect()
    }

    /// Returns whether a time slice of this operator has begun since the last call.
    pub(crate) fn poll_collection(&mut self, now: Now) -> bool {
        let Some(own_index) = self.own_index else {
            return false;
        };
        let member_count = self.peers.len() as u64 + 1;
        let count = (now.unix_ms / COLLECTION_INTERVAL_MS + own_index as u64) / member_count;
        (self.slice_count.replace(count)).is_some_and(|previous| previous < count)
    }

    pub(crate) fn is_sample_complete(&self) -> bool {
        self.peers.len() <= SAMPLE_SIZE
    }

    /// Returns `last_responder` and the next peers in round-robin order, `SAMPLE_SIZE` in all.
    pub(crate) fn take_sample(&mut self) -> Vec<OperatorId> {
        let mut sample = Vec::from_iter(self.last_responder.filter(|id| self.peers.contains(id)));
        while sample.len() < SAMPLE_SIZE.min(self.peers.len()) {
            let peer = self.peers[self.next_peer_index];
            self.next_peer_index = (self.next_peer_index + 1) % self.peers.len();
            if !sample.contains(&peer) {
                sample.push(peer);
            }
        }
        sample
    }
}
