//! Bounds the memory of request bodies, waiting requests and unread responses.

use std::sync::Arc;

use axum::{
    body::{Body, HttpBody, to_bytes},
    response::Response,
};
use bytes::Bytes;
use futures_util::StreamExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use vidalia_types::api::ErrorCode;

use super::{ApiError, ApiResult};

const SERVER_BYTES: usize = 256 << 20;
const ADDRESS_BYTES: usize = SERVER_BYTES / 4;
/// Bytes of each reservation that `max_connections` bounds instead, so that large transfers
/// cannot cause the refusal of single requests and proofs.
const UNCHARGED_BYTES: usize = 16 << 10;

/// The bytes that a client may occupy. Each semaphore has one permit for each free byte.
#[derive(Clone)]
pub struct MemoryBudget {
    server: Arc<Semaphore>,
    address: Option<Arc<Semaphore>>,
}

impl Default for MemoryBudget {
    fn default() -> Self {
        Self {
            server: Arc::new(Semaphore::new(SERVER_BYTES)),
            address: None,
        }
    }
}

impl MemoryBudget {
    /// Returns the part of this budget that one further client address may use.
    pub fn create_address_budget(&self) -> Self {
        Self {
            server: self.server.clone(),
            address: Some(Arc::new(Semaphore::new(ADDRESS_BYTES))),
        }
    }

    pub fn create_reservation(&self) -> Reservation {
        Reservation {
            budget: self.clone(),
            byte_count: 0,
            permits: [None, None],
        }
    }

    /// Charges the body of `response` until the socket has taken it. A streamed body that exceeds
    /// the budget ends its connection, because its status has been sent.
    pub async fn charge_response(&self, response: Response) -> ApiResult<Response> {
        let (head, body) = response.into_parts();
        let body = match body.size_hint().exact() {
            Some(length) if length <= UNCHARGED_BYTES as u64 => body,
            Some(_) => {
                let bytes = to_bytes(body, usize::MAX).await;
                self.charge_bytes(bytes.map_err(ApiError::from_internal)?)?
                    .into()
            }
            None => {
                let budget = self.clone();
                Body::from_stream(body.into_data_stream().map(move |bytes| {
                    budget
                        .charge_bytes(bytes?)
                        .map_err(|error| axum::Error::new(error.0))
                }))
            }
        };
        Ok(Response::from_parts(head, body))
    }

    /// hyper drops a body once it has queued the bytes, so they must own their reservation.
    fn charge_bytes(&self, bytes: Bytes) -> ApiResult<Bytes> {
        let mut reservation = self.create_reservation();
        reservation.add_bytes(bytes.len())?;
        Ok(Bytes::from_owner(ChargedBytes {
            bytes,
            _reservation: reservation,
        }))
    }
}

struct ChargedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Bytes that count against a `MemoryBudget` until this value is dropped.
pub struct Reservation {
    budget: MemoryBudget,
    byte_count: usize,
    permits: [Option<OwnedSemaphorePermit>; 2],
}

impl Reservation {
    /// Returns an empty reservation of the same budget.
    pub fn create_sibling(&self) -> Self {
        self.budget.create_reservation()
    }

    pub fn add_bytes(&mut self, byte_count: usize) -> ApiResult<()> {
        self.byte_count += byte_count;
        let charged_count = byte_count.min(self.byte_count.saturating_sub(UNCHARGED_BYTES));
        if charged_count == 0 {
            return Ok(());
        }
        let semaphores = self.budget.address.iter().chain([&self.budget.server]);
        for (semaphore, held) in semaphores.zip(&mut self.permits) {
            let permit = (semaphore.clone())
                .try_acquire_many_owned(u32::try_from(charged_count).unwrap_or(u32::MAX))
                .map_err(|_| {
                    let message = "too many bytes of requests and responses are in progress";
                    ApiError::new(ErrorCode::Overloaded, message)
                })?;
            match held {
                Some(held) => held.merge(permit),
                None => *held = Some(permit),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reserve_bytes(budget: &MemoryBudget, byte_count: usize) -> Option<Reservation> {
        let mut reservation = budget.create_reservation();
        reservation.add_bytes(byte_count).ok().map(|()| reservation)
    }

    #[test]
    fn limit_each_address_and_the_server_but_not_small_reservations() {
        let server = MemoryBudget::default();
        let mut reservations = Vec::new();
        for _ in 0..4 {
            let address = server.create_address_budget();
            reservations.push(reserve_bytes(&address, UNCHARGED_BYTES + ADDRESS_BYTES).unwrap());
            assert!(reserve_bytes(&address, UNCHARGED_BYTES + 1).is_none());
        }
        let address = server.create_address_budget();
        assert!(reserve_bytes(&address, UNCHARGED_BYTES + 1).is_none());
        assert!(reserve_bytes(&address, UNCHARGED_BYTES).is_some());
        reservations.pop();
        assert!(reserve_bytes(&address, ADDRESS_BYTES).is_some());
    }
}
