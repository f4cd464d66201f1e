//! Permits for concurrent work, of which one client address gets only a share.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};
use vidalia_types::api::ErrorCode;

use super::{ApiError, ApiResult, limits::CLIENT_ADDRESS, read_budget::QUEUE_TIMEOUT};

/// The excess calls of an address wait in its own queue, so they delay no other address.
pub struct FairSemaphore {
    permits: Arc<Semaphore>,
    address_permit_count: usize,
    /// The addresses that hold or await a permit. `None` stands for work outside a call.
    addresses: Mutex<HashMap<Option<IpAddr>, Weak<Semaphore>>>,
}

/// Dropping it releases the permit.
pub struct FairPermit {
    _permits: [OwnedSemaphorePermit; 2],
}

impl FairSemaphore {
    pub fn new(permit_count: usize, address_permit_count: usize) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(permit_count)),
            address_permit_count,
            addresses: Mutex::default(),
        }
    }

    /// Waits for a permit for the client of the current call, for at most `QUEUE_TIMEOUT`.
    pub async fn acquire_permit(&self) -> ApiResult<FairPermit> {
        let share = self.get_share(CLIENT_ADDRESS.try_with(|address| address.0).ok());
        let acquire = async {
            let address_permit = share.acquire_owned().await.ok()?;
            let permit = self.permits.clone().acquire_owned().await.ok()?;
            Some(FairPermit {
                _permits: [address_permit, permit],
            })
        };
        let permit = timeout(QUEUE_TIMEOUT, acquire).await;
        permit.ok().flatten().ok_or_else(|| {
            let message =
                format!("the server had no capacity for this read within {QUEUE_TIMEOUT:?}");
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }

    fn get_share(&self, address: Option<IpAddr>) -> Arc<Semaphore> {
        let mut addresses = self.addresses.lock();
        if let Some(share) = addresses.get(&address).and_then(Weak::upgrade) {
            return share;
        }
        if addresses.len() == addresses.capacity() {
            addresses.retain(|_, share| share.strong_count() > 0);
            let used_count = addresses.len();
            addresses.reserve(used_count);
        }
        let share = Arc::new(Semaphore::new(self.address_permit_count));
        addresses.insert(address, Arc::downgrade(&share));
        share
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use futures_util::FutureExt;

    use super::*;
    use crate::http::limits::ClientAddress;

    async fn acquire_as(semaphore: &FairSemaphore, bits: u32) -> ApiResult<FairPermit> {
        let address = ClientAddress(Ipv4Addr::from_bits(bits).into());
        CLIENT_ADDRESS
            .scope(address, semaphore.acquire_permit())
            .await
    }

    #[tokio::test(start_paused = true)]
    async fn queue_excess_calls_of_an_address_behind_its_own_share() {
        let semaphore = FairSemaphore::new(2, 1);
        let first = acquire_as(&semaphore, 1).await.unwrap();
        let mut excess = Box::pin(acquire_as(&semaphore, 1));
        assert!((&mut excess).now_or_never().is_none());
        let _other = acquire_as(&semaphore, 2).now_or_never().unwrap().unwrap();
        drop(first);
        let _second = excess.await.unwrap();
        let ApiError(error) = acquire_as(&semaphore, 3).await.err().unwrap();
        assert_eq!(error.code, ErrorCode::Overloaded);
    }

    #[tokio::test]
    async fn forget_addresses_without_a_permit() {
        let semaphore = FairSemaphore::new(1, 1);
        for bits in 0..1_000 {
            acquire_as(&semaphore, bits).await.unwrap();
        }
        assert!(semaphore.addresses.lock().len() < 16);
    }
}
