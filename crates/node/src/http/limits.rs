//! Limits on the connections and requests of one client address.

use std::{collections::HashMap, net::IpAddr, num::NonZero, sync::Arc};

use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use vidalia_types::api::ErrorCode;

use super::{ApiError, ApiResult, memory::MemoryBudget};
use crate::listener::get_client_address;

/// Addresses without a connection are forgotten after this many new ones.
const ADDRESSES_PER_CLEANUP: usize = 4_096;

/// The address of a request's client, or its IPv6 prefix.
#[derive(Clone, Copy)]
pub struct ClientAddress(pub IpAddr);

/// The request budget of one address. Each of its connections holds one clone.
#[derive(Clone)]
pub struct AddressBudget {
    limiter: Option<Arc<DefaultDirectRateLimiter>>,
    pub memory: MemoryBudget,
    pub address: ClientAddress,
}

impl AddressBudget {
    /// `AddressLimits` holds one clone itself.
    fn count_connections(&self) -> usize {
        self.limiter
            .as_ref()
            .map_or(0, |limiter| Arc::strong_count(limiter) - 1)
    }

    /// Counts one request.
    pub fn check_rate(&self) -> ApiResult<()> {
        if self
            .limiter
            .as_ref()
            .is_some_and(|limiter| limiter.check().is_err())
        {
            let message = "the client address exceeded requests_per_second_per_address";
            return Err(ApiError::new(ErrorCode::RateLimited, message));
        }
        Ok(())
    }
}

/// The budgets of all recent addresses.
pub struct AddressLimits {
    /// `None` turns the limits of an address off.
    requests_per_second: Option<NonZero<u32>>,
    max_connections: usize,
    budgets: HashMap<IpAddr, AddressBudget>,
    /// The length of `budgets` after the last cleanup.
    retained_count: usize,
    memory: MemoryBudget,
}

impl AddressLimits {
    pub fn new(requests_per_second: u32, max_connections: usize) -> Self {
        Self {
            requests_per_second: NonZero::new(requests_per_second),
            max_connections,
            budgets: HashMap::new(),
            retained_count: 0,
            memory: MemoryBudget::default(),
        }
    }

    /// Returns the budget that a new connection of `address` holds until it ends, or `None` if
    /// the address has `max_connections`.
    pub fn try_admit_connection(&mut self, address: IpAddr) -> Option<Arc<AddressBudget>> {
        let key = get_client_address(address);
        let Some(rate) = self.requests_per_second else {
            return Some(Arc::new(AddressBudget {
                limiter: None,
                memory: self.memory.clone(),
                address: ClientAddress(key),
            }));
        };
        let create_budget = || AddressBudget {
            limiter: Some(Arc::new(RateLimiter::direct(Quota::per_second(rate)))),
            memory: self.memory.create_address_budget(),
            address: ClientAddress(key),
        };
        let budget = self.budgets.entry(key).or_insert_with(create_budget);
        // A proxy on this machine carries the connections of all clients.
        let has_room = address.to_canonical().is_loopback()
            || budget.count_connections() < self.max_connections;
        let budget = has_room.then(|| Arc::new(budget.clone()));
        if self.budgets.len() >= self.retained_count + ADDRESSES_PER_CLEANUP {
            self.budgets
                .retain(|_, budget| budget.count_connections() > 0);
            self.retained_count = self.budgets.len();
        }
        budget
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit_text(limits: &mut AddressLimits, address: &str) -> Option<Arc<AddressBudget>> {
        limits.try_admit_connection(address.parse().unwrap())
    }

    #[test]
    fn limit_connections_of_each_address_and_ipv6_prefix() {
        let mut limits = AddressLimits::new(1, 1);
        let held = ["192.0.2.1", "192.0.2.2", "2001:db8::1"]
            .map(|address| admit_text(&mut limits, address).unwrap());
        assert!(admit_text(&mut limits, "::ffff:192.0.2.1").is_none());
        assert!(admit_text(&mut limits, "2001:db8::2").is_none());
        assert!(admit_text(&mut limits, "2001:db8:0:1::1").is_some());
        drop(held);
        assert!(admit_text(&mut limits, "192.0.2.1").is_some());
    }

    #[test]
    fn count_connection_with_a_request_in_progress_once() {
        let mut limits = AddressLimits::new(1, 2);
        let connection = admit_text(&mut limits, "192.0.2.1").unwrap();
        let _request = connection.clone();
        assert!(admit_text(&mut limits, "192.0.2.1").is_some());
    }

    #[test]
    fn exempt_local_proxy_from_connection_limit() {
        let mut limits = AddressLimits::new(1, 1);
        let held = ["127.0.0.1", "::ffff:127.0.0.1", "::1", "::1"]
            .map(|address| admit_text(&mut limits, address));
        assert!(held.iter().all(Option::is_some));
    }

    #[test]
    fn keep_request_budget_across_connections() {
        let mut limits = AddressLimits::new(1, 1);
        let mut send_request = |address| {
            admit_text(&mut limits, address)
                .unwrap()
                .check_rate()
                .is_ok()
        };
        assert!(send_request("192.0.2.1"));
        assert!(!(0..50).all(|_| send_request("192.0.2.1")));
        assert!(send_request("192.0.2.2"));
    }

    #[test]
    fn forget_addresses_without_connections() {
        let mut limits = AddressLimits::new(1, 1);
        for bits in 0..3 * ADDRESSES_PER_CLEANUP as u32 {
            limits.try_admit_connection(std::net::Ipv4Addr::from_bits(bits).into());
            assert!(limits.budgets.len() <= ADDRESSES_PER_CLEANUP);
        }
    }
}
