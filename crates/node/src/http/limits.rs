//! Limits on the connections and requests of one client address.

use std::{collections::HashMap, net::IpAddr, num::NonZero, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};
use vidalia_types::{
    TokenBucket,
    api::{ErrorCode, MAX_SUBMITTED_REQUESTS},
};

use super::{ApiError, ApiResult, memory::MemoryBudget};
use crate::listener::get_client_address;

/// Addresses without a connection are forgotten after this many new ones.
const ADDRESSES_PER_CLEANUP: usize = 4_096;
/// A refusal costs as much as a small answer, so those beyond this rate wait for `REFUSAL_DELAY`.
const REFUSALS_PER_SECOND: u64 = 100;
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// New connections of one address, after a burst of as many as it may hold.
const CONNECTIONS_PER_SECOND: u64 = 1_000;

tokio::task_local! {
    /// The client of the call that the current task answers.
    pub(super) static CLIENT_ADDRESS: ClientAddress;
}

struct AddressRates {
    origin: Instant,
    requests: Mutex<TokenBucket>,
    refusals: Mutex<TokenBucket>,
    connections: Mutex<TokenBucket>,
    /// One permit for each signature that may be in verification, and so is not charged yet.
    verifications: Semaphore,
}

impl AddressRates {
    fn new(requests_per_second: u64, max_connections: usize) -> Self {
        let create_bucket = |rate, burst| Mutex::new(TokenBucket::new(rate, burst));
        Self {
            origin: Instant::now(),
            requests: create_bucket(requests_per_second, requests_per_second),
            refusals: create_bucket(REFUSALS_PER_SECOND, REFUSALS_PER_SECOND),
            connections: create_bucket(
                CONNECTIONS_PER_SECOND,
                CONNECTIONS_PER_SECOND.max(max_connections as u64),
            ),
            verifications: Semaphore::new(MAX_SUBMITTED_REQUESTS),
        }
    }

    fn try_take_token(&self, bucket: &Mutex<TokenBucket>) -> bool {
        bucket.lock().try_take(self.get_elapsed_ms(), 1)
    }

    fn get_elapsed_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }

    async fn build_refusal(&self) -> ApiError {
        if !self.try_take_token(&self.refusals) {
            sleep(REFUSAL_DELAY).await;
        }
        let message = "the client address exceeded requests_per_second_per_address";
        ApiError::new(ErrorCode::RateLimited, message)
    }
}

/// The address of a request's client, or its IPv6 prefix.
#[derive(Clone, Copy)]
pub struct ClientAddress(pub IpAddr);

/// The request budget of one address. Each of its connections holds one clone.
#[derive(Clone)]
pub struct AddressBudget {
    rates: Option<Arc<AddressRates>>,
    pub memory: MemoryBudget,
    pub address: ClientAddress,
}

impl AddressBudget {
    /// `AddressLimits` holds one clone itself.
    fn count_connections(&self) -> usize {
        (self.rates.as_ref()).map_or(0, |rates| Arc::strong_count(rates) - 1)
    }

    /// Counts one request.
    pub async fn check_rate(&self) -> ApiResult<()> {
        if let Some(rates) = &self.rates
            && !rates.try_take_token(&rates.requests)
        {
            return Err(rates.build_refusal().await);
        }
        Ok(())
    }

    /// Runs `verify` for `signature_count` signatures, unless the address is in debt, and charges
    /// the number of requests that it returns beside its value.
    pub async fn run_verification<T>(
        &self,
        signature_count: usize,
        verify: impl FnOnce() -> (T, usize),
    ) -> ApiResult<T> {
        let Some(rates) = &self.rates else {
            return Ok(verify().0);
        };
        let permit_count = signature_count.min(MAX_SUBMITTED_REQUESTS) as u32;
        let permits = rates.verifications.acquire_many(permit_count).await;
        if rates.requests.lock().has_debt(rates.get_elapsed_ms()) {
            drop(permits);
            return Err(rates.build_refusal().await);
        }
        let (value, request_count) = verify();
        rates.requests.lock().charge(request_count);
        Ok(value)
    }

    /// Counts one new connection, and returns whether it may stay open.
    pub fn check_connection_rate(&self) -> bool {
        (self.rates.as_ref()).is_none_or(|rates| rates.try_take_token(&rates.connections))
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
                rates: None,
                memory: self.memory.clone(),
                address: ClientAddress(key),
            }));
        };
        let create_budget = || AddressBudget {
            rates: Some(Arc::new(AddressRates::new(
                rate.get().into(),
                self.max_connections,
            ))),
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
    use futures_util::FutureExt;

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

    #[tokio::test(start_paused = true)]
    async fn limit_rate_of_new_connections_of_each_address() {
        let mut limits = AddressLimits::new(1, 2_000);
        let mut count_accepted = |address| {
            let connect = |_: &_| {
                admit_text(&mut limits, address)
                    .unwrap()
                    .check_connection_rate()
            };
            (0..3_000).filter(connect).count()
        };
        assert_eq!(
            ["192.0.2.1", "192.0.2.1", "192.0.2.2"].map(&mut count_accepted),
            [2_000, 0, 2_000]
        );
        sleep(Duration::from_secs(1)).await;
        assert_eq!(count_accepted("192.0.2.1"), 1_000);
    }

    #[tokio::test(start_paused = true)]
    async fn keep_request_budget_across_connections() {
        let mut limits = AddressLimits::new(1, 1);
        let mut send_request = |address| {
            admit_text(&mut limits, address)
                .unwrap()
                .check_rate()
                .now_or_never()
                .unwrap()
                .is_ok()
        };
        assert!(send_request("192.0.2.1"));
        assert!(!(0..50).all(|_| send_request("192.0.2.1")));
        assert!(send_request("192.0.2.2"));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: the limits add up over many addresses")]
    async fn limit_calls_of_many_addresses_together() {
        let mut limits = AddressLimits::new(5_000, 1);
        let mut call_count = 0;
        for prefix in 0..100 {
            let budget = admit_text(&mut limits, &format!("2001:db8:0:{prefix}::1")).unwrap();
            while budget.check_rate().await.is_ok() {
                call_count += 1;
            }
        }
        assert!(
            call_count < 100 * 5_000,
            "known issue: the limits add up over many addresses"
        );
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
