//! Limits on the connections and requests of one client address, and of all together.

use std::{collections::HashMap, net::IpAddr, num::NonZero, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::Semaphore,
    time::{Instant, sleep},
};
use vidalia_types::{
    TokenBucket,
    api::{ErrorCode, MAX_SUBMITTED_REQUESTS},
};

use super::{ApiError, ApiResult, memory::MemoryBudget};
use crate::{fair_rate::FairRate, listener::get_client_address};

/// Addresses without a connection are forgotten after this many new ones.
const ADDRESSES_PER_CLEANUP: usize = 4_096;
/// A refusal costs as much as a small answer, so those beyond this rate wait for `REFUSAL_DELAY`.
const REFUSALS_PER_SECOND: u64 = 100;
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// New connections of one address, after a burst of as many as it may hold.
const CONNECTIONS_PER_SECOND: u64 = 1_000;
/// Calls of all addresses together for each HTTP thread, which they occupy about half of the time.
const CALLS_PER_SECOND_PER_THREAD: u64 = 25_000;
/// A new connection counts as this many calls in that rate.
const CONNECTION_COST: usize = 4;
/// Calls beyond that rate wait this long for their refusal, so that `max_connections` bounds them.
const SERVER_REFUSAL_DELAY: Duration = Duration::from_secs(4);

tokio::task_local! {
    /// The client of the call that the current task answers.
    pub(super) static CLIENT_ADDRESS: ClientAddress;
}

struct AddressRates {
    address: IpAddr,
    origin: Instant,
    server: Arc<Mutex<FairRate>>,
    requests: Mutex<TokenBucket>,
    refusals: Mutex<TokenBucket>,
    connections: Mutex<TokenBucket>,
    /// One permit for each signature that may be in verification, and so is not charged yet.
    verifications: Semaphore,
}

impl AddressRates {
    fn new(limits: &AddressLimits, address: IpAddr, requests_per_second: u64) -> Self {
        let create_bucket = |rate, burst| Mutex::new(TokenBucket::new(rate, burst));
        Self {
            address,
            origin: limits.origin,
            server: limits.server_rate.clone(),
            requests: create_bucket(requests_per_second, requests_per_second),
            refusals: create_bucket(REFUSALS_PER_SECOND, REFUSALS_PER_SECOND),
            connections: create_bucket(
                CONNECTIONS_PER_SECOND,
                CONNECTIONS_PER_SECOND.max(limits.max_connections as u64),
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

    fn try_charge_server(&self, cost: usize) -> bool {
        (self.server.lock()).try_charge_cost(self.get_elapsed_ms(), self.address, cost)
    }

    async fn check_server_rate(&self, cost: usize) -> ApiResult<()> {
        if self.try_charge_server(cost) {
            return Ok(());
        }
        sleep(SERVER_REFUSAL_DELAY).await;
        let message = "the client address exceeded its share of the calls of all addresses";
        Err(ApiError::new(ErrorCode::RateLimited, message))
    }

    async fn build_refusal(&self) -> ApiError {
        if !(self.try_take_token(&self.refusals) && self.try_charge_server(1)) {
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
        match &self.rates {
            None => Ok(()),
            Some(rates) if rates.try_take_token(&rates.requests) => {
                rates.check_server_rate(1).await
            }
            Some(rates) => Err(rates.build_refusal().await),
        }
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
        rates.check_server_rate(0).await?;
        let (value, request_count) = verify();
        rates
            .server
            .lock()
            .charge_cost(rates.address, request_count);
        rates.requests.lock().charge(request_count);
        Ok(value)
    }

    /// Counts one new connection, and returns whether it may stay open.
    pub fn check_connection_rate(&self) -> bool {
        (self.rates.as_ref()).is_none_or(|rates| {
            rates.try_take_token(&rates.connections) && rates.try_charge_server(CONNECTION_COST)
        })
    }
}

/// The budgets of all recent addresses.
pub struct AddressLimits {
    /// `None` turns the limits of an address off.
    requests_per_second: Option<NonZero<u32>>,
    max_connections: usize,
    origin: Instant,
    server_rate: Arc<Mutex<FairRate>>,
    budgets: HashMap<IpAddr, AddressBudget>,
    /// The length of `budgets` after the last cleanup.
    retained_count: usize,
    memory: MemoryBudget,
}

impl AddressLimits {
    /// `requests_per_second` and `max_connections` apply to one address.
    pub fn new(requests_per_second: u32, max_connections: usize) -> Self {
        let thread_count =
            Handle::try_current().map_or(1, |runtime| runtime.metrics().num_workers());
        // One address, which may use half of the burst, reaches its own limits first.
        let rate = (CALLS_PER_SECOND_PER_THREAD * thread_count as u64)
            .max(4 * u64::from(requests_per_second));
        let burst = rate + (2 * CONNECTION_COST * max_connections) as u64;
        Self {
            origin: Instant::now(),
            server_rate: Arc::new(Mutex::new(FairRate::new(rate, burst))),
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
        if !self.budgets.contains_key(&key) {
            let budget = AddressBudget {
                rates: Some(Arc::new(AddressRates::new(self, key, rate.get().into()))),
                memory: self.memory.create_address_budget(),
                address: ClientAddress(key),
            };
            self.budgets.insert(key, budget);
        }
        let budget = &self.budgets[&key];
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
    async fn limit_calls_of_many_addresses_together() {
        let mut limits = AddressLimits::new(5_000, 1);
        let light = admit_text(&mut limits, "192.0.2.1").unwrap();
        let budgets =
            Vec::from_iter((0..100).map(|prefix| {
                admit_text(&mut limits, &format!("2001:db8:0:{prefix}::1")).unwrap()
            }));
        let mut cost = 0;
        for _ in 0..400 {
            // Half of the addresses send invalid signatures. No client waits for a delayed refusal.
            for (index, budget) in budgets.iter().enumerate().cycle().take(2_000) {
                let call = async {
                    budget.check_rate().await?;
                    cost += 1;
                    budget
                        .run_verification(1, || (cost += index % 2 * 3, index % 2 * 3))
                        .await
                };
                tokio::task::unconstrained(call).now_or_never();
            }
            assert!(light.check_rate().now_or_never().unwrap().is_ok());
            sleep(Duration::from_millis(10)).await;
        }
        let rate = CALLS_PER_SECOND_PER_THREAD as usize;
        assert!((4 * rate..=5 * rate).contains(&cost), "{cost}");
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
