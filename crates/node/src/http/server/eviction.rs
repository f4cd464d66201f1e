//! Chooses the connection that a server at its connection limit closes for a new one.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

/// A connection is kept at least this long, so that its first request can arrive.
const MIN_CONNECTION_AGE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConnectionState {
    Idle,
    /// A request or its streamed response is in progress.
    Busy,
}

/// When a connection entered its state, when it was accepted, and its number.
type ConnectionKey = (Instant, Instant, u64);
/// Holds the state in which a connection was evicted.
type EvictionSignal = watch::Sender<Option<ConnectionState>>;
/// Indexed by `ConnectionState`.
type ConnectionMaps = Arc<Mutex<[BTreeMap<ConnectionKey, EvictionSignal>; 2]>>;

#[derive(Default)]
pub struct OpenConnections {
    maps: ConnectionMaps,
    connection_count: u64,
}

impl OpenConnections {
    /// Adds a connection, which is idle until its first request.
    pub fn add_connection(&mut self) -> Arc<ConnectionActivity> {
        self.connection_count += 1;
        let activity = Arc::new(ConnectionActivity {
            maps: self.maps.clone(),
            entry: Mutex::new((
                ConnectionState::Idle,
                (Instant::now(), Instant::now(), self.connection_count),
            )),
            eviction: EvictionSignal::default(),
        });
        activity.set_state(ConnectionState::Idle);
        activity
    }

    /// Evicts the oldest call if calls hold over three quarters of `max_connections`. That is a stream
    /// or a long poll, because a submission ends with its commit. Otherwise it evicts the connection
    /// that has been idle for longest, once it has `MIN_CONNECTION_AGE`.
    pub fn evict_oldest(&self, max_connections: usize) {
        let [idle, busy] = &mut *self.maps.lock();
        let (map, state, min_age) = if 4 * busy.len() > 3 * max_connections {
            (busy, ConnectionState::Busy, Duration::ZERO)
        } else {
            (idle, ConnectionState::Idle, MIN_CONNECTION_AGE)
        };
        if let Some(oldest) = map.first_entry()
            && oldest.key().1.elapsed() >= min_age
        {
            oldest.remove().send_replace(Some(state));
        }
    }
}

/// The state of one connection, which carries one request at a time.
pub struct ConnectionActivity {
    maps: ConnectionMaps,
    entry: Mutex<(ConnectionState, ConnectionKey)>,
    eviction: EvictionSignal,
}

impl ConnectionActivity {
    /// Returns the state in which the connection was evicted, once `is_expected` holds for it.
    pub async fn wait_for_eviction(
        &self,
        is_expected: fn(ConnectionState) -> bool,
    ) -> Option<ConnectionState> {
        *self
            .eviction
            .subscribe()
            .wait_for(|state| state.is_some_and(is_expected))
            .await
            .ok()?
    }

    pub fn start_request(self: &Arc<Self>) -> RequestGuard {
        self.set_state(ConnectionState::Busy);
        RequestGuard(self.clone())
    }

    /// Returns whether a `RequestGuard` exists. Only the connection's task holds `self` otherwise.
    pub fn is_busy(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1
    }

    fn set_state(&self, new_state: ConnectionState) {
        let ((state, key), mut maps) = (&mut *self.entry.lock(), self.maps.lock());
        maps[*state as usize].remove(key);
        (*state, key.0) = (new_state, Instant::now());
        maps[*state as usize].insert(*key, self.eviction.clone());
    }
}

impl Drop for ConnectionActivity {
    fn drop(&mut self) {
        let (state, key) = *self.entry.get_mut();
        self.maps.lock()[state as usize].remove(&key);
    }
}

/// Keeps a connection busy until it is dropped.
pub struct RequestGuard(Arc<ConnectionActivity>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.set_state(ConnectionState::Idle);
    }
}
