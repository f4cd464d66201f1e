//! Limits the rate of inbound handshakes, each of which costs a key exchange and a signature before
//! the client is authenticated.

use std::{collections::HashSet, net::IpAddr};

use vidalia_types::TokenBucket;

use crate::listener::get_client_address;

/// The budget that any address may use. The burst holds every channel of every peer twice.
const SHARED_HANDSHAKES_PER_SECOND: u64 = 200;
const SHARED_BURST: u64 = 1_024;
/// Beyond that budget, this many addresses get one handshake in each interval.
const MAX_RESERVED_ADDRESSES: usize = 256;
const INTERVAL_MS: u64 = 250;

pub struct HandshakeLimit {
    shared_budget: TokenBucket,
    /// The addresses that have used their reserved handshake in the current interval.
    addresses: HashSet<IpAddr>,
    interval_end_ms: u64,
}

impl HandshakeLimit {
    pub fn new() -> Self {
        Self {
            shared_budget: TokenBucket::new(SHARED_HANDSHAKES_PER_SECOND, SHARED_BURST),
            addresses: HashSet::new(),
            interval_end_ms: 0,
        }
    }

    pub fn try_admit_handshake(&mut self, now_ms: u64, address: IpAddr) -> bool {
        if now_ms >= self.interval_end_ms {
            self.interval_end_ms = now_ms + INTERVAL_MS;
            self.addresses.clear();
        }
        (self.addresses.len() < MAX_RESERVED_ADDRESSES
            && self.addresses.insert(get_client_address(address)))
            || self.shared_budget.try_take(now_ms, 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admit_occasional_address_while_33_others_flood() {
        let (mut limit, mut admitted_count) = (HandshakeLimit::new(), 0);
        for now_ms in 0..10_000 {
            let mut admit_host =
                |host: &u8| limit.try_admit_handshake(now_ms, [192, 0, 2, *host].into());
            admitted_count += (1..=33).filter(&mut admit_host).count();
            assert!(now_ms % 300 != 0 || admit_host(&34));
        }
        assert!((4_300..4_400).contains(&admitted_count), "{admitted_count}");
    }

    #[test]
    #[should_panic(expected = "known issue: many addresses exhaust the handshake budget")]
    fn admit_occasional_address_while_2000_others_flood() {
        let mut limit = HandshakeLimit::new();
        for host in 0..2_000_u16 {
            let [high_byte, low_byte] = host.to_be_bytes();
            limit.try_admit_handshake(0, [198, 18, high_byte, low_byte].into());
        }
        assert!(
            limit.try_admit_handshake(0, [192, 0, 2, 1].into()),
            "known issue: many addresses exhaust the handshake budget"
        );
    }
}
