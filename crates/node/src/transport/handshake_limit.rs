//! Limits inbound handshakes, each of which costs a key exchange and a signature before the client is
//! authenticated. Addresses at which members have authenticated are limited apart from all others, so
//! no number of other addresses displaces them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    net::IpAddr,
};

use vidalia_types::OperatorId;

use super::peers::PeerTable;
use crate::fair_rate::FairRate;

/// The rate of each of the two classes of addresses.
const HANDSHAKES_PER_SECOND: u64 = 250;
/// One address may use half of this, which holds every channel of every peer.
const BURST: u64 = 1_024;

/// All addresses are those of `get_client_address`.
pub struct HandshakeLimit {
    /// The address of each member's last inbound and last outbound session.
    member_addresses: BTreeMap<(OperatorId, bool), IpAddr>,
    /// For other addresses, and for those of members.
    rates: [FairRate; 2],
}

impl HandshakeLimit {
    pub fn new() -> Self {
        Self {
            member_addresses: BTreeMap::new(),
            rates: [(); 2].map(|()| FairRate::new(HANDSHAKES_PER_SECOND, BURST)),
        }
    }

    /// Records a session of `operator` at `address`, and forgets the operators that have left `peers`.
    pub fn record_session(
        &mut self,
        peers: &PeerTable,
        operator: OperatorId,
        is_outbound: bool,
        address: IpAddr,
    ) {
        self.member_addresses
            .insert((operator, is_outbound), address);
        let is_member = |id| peers.get(&id).is_some_and(|peer| !peer.is_former);
        self.member_addresses.retain(|(id, _), _| is_member(*id));
    }

    fn is_member_address(&self, address: IpAddr) -> bool {
        self.member_addresses
            .values()
            .any(|other| *other == address)
    }

    pub fn try_admit_handshake(&mut self, now_ms: u64, address: IpAddr) -> bool {
        let index = usize::from(self.is_member_address(address));
        self.rates[index].try_charge_cost(now_ms, address, 1)
    }

    /// Returns the index of the handshake to abort among the `addresses` of the pending ones, oldest
    /// first: the oldest of the address that has the most, in the class that has the most.
    pub fn select_abortion(&self, addresses: &[IpAddr]) -> Option<usize> {
        let mut counts = HashMap::<IpAddr, (bool, usize)>::new();
        let mut member_count = 0;
        for address in addresses {
            let entry = counts.entry(*address);
            let (is_member, count) = entry.or_insert_with(|| (self.is_member_address(*address), 0));
            *count += 1;
            member_count += usize::from(*is_member);
        }
        (0..addresses.len()).min_by_key(|index| {
            let (is_member, count) = counts[&addresses[*index]];
            (
                is_member != (2 * member_count > addresses.len()),
                Reverse(count),
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::PublicKey;

    use super::*;
    use crate::transport::Peer;

    fn get_address(host: u16) -> IpAddr {
        let [high_byte, low_byte] = host.to_be_bytes();
        [198, 18, high_byte, low_byte].into()
    }

    /// Operator `id` has had a session at `get_address(id)`. Operator 0 is a former member.
    fn create_limit(operator_count: u16) -> HandshakeLimit {
        let build_peer = |id| Peer {
            address: String::new(),
            alternative_addresses: Vec::new(),
            identity_key: PublicKey([0; 32]),
            is_former: id == 0,
            is_history_source: false,
        };
        let peers = (0..operator_count)
            .map(|id| (OperatorId(id), build_peer(id)))
            .collect();
        let mut limit = HandshakeLimit::new();
        for id in 0..operator_count {
            limit.record_session(&peers, OperatorId(id), false, get_address(id));
        }
        limit
    }

    #[test]
    fn admit_occasional_address_while_33_others_flood() {
        for operator_count in [0, 100] {
            let (mut limit, mut admitted_count) = (create_limit(operator_count), 0);
            for now_ms in 0..10_000 {
                let mut admit_host =
                    |host: &u16| limit.try_admit_handshake(now_ms, get_address(*host));
                admitted_count += (1..=33).filter(&mut admit_host).count();
                assert!(now_ms % 300 != 0 || admit_host(&34), "{now_ms}");
            }
            assert!((3_400..3_525).contains(&admitted_count), "{admitted_count}");
        }
    }

    #[test]
    fn admit_occasional_address_while_2000_others_flood() {
        let mut limit = create_limit(2);
        let admitted = (2..2_002).filter(|host| limit.try_admit_handshake(0, get_address(*host)));
        assert_eq!(admitted.count(), BURST as usize);
        let verdicts = [0, 1].map(|host| limit.try_admit_handshake(0, get_address(host)));
        assert_eq!(verdicts, [false, true]);
    }

    #[test]
    fn abort_handshake_of_the_larger_class() {
        let limit = create_limit(3);
        for (hosts, expected) in [
            ([1, 1, 7, 8, 9], 2),
            ([7, 7, 1, 2, 2], 3),
            ([1, 7, 8, 8, 2], 2),
        ] {
            assert_eq!(
                limit.select_abortion(&hosts.map(get_address)),
                Some(expected)
            );
        }
    }
}
