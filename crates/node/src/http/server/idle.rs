//! Tracks idle connections, so that a server at its connection limit can close the oldest.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

/// A connection is kept at least this long, so that its first request can arrive.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

/// When a connection became idle, and its number.
type IdleKey = (Instant, u64);
type IdleMap = Arc<Mutex<BTreeMap<IdleKey, Arc<Notify>>>>;

#[derive(Default)]
pub struct IdleConnections {
    idle: IdleMap,
    connection_count: u64,
}

impl IdleConnections {
    /// Adds a connection, which is idle until its first request.
    pub fn add_connection(&mut self) -> Arc<ConnectionActivity> {
        self.connection_count += 1;
        let activity = Arc::new(ConnectionActivity {
            idle: self.idle.clone(),
            key: Mutex::new((Instant::now(), self.connection_count)),
            eviction: Arc::default(),
        });
        activity.mark_idle();
        activity
    }

    /// Evicts the connection that has been idle for longest, if that is `MIN_IDLE_DURATION`.
    pub fn evict_oldest(&self) {
        if let Some(oldest) = self.idle.lock().first_entry()
            && oldest.key().0.elapsed() >= MIN_IDLE_DURATION
        {
            oldest.remove().notify_one();
        }
    }
}

/// The state of one connection, which carries one request at a time.
pub struct ConnectionActivity {
    idle: IdleMap,
    key: Mutex<IdleKey>,
    eviction: Arc<Notify>,
}

impl ConnectionActivity {
    pub async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }

    pub fn start_request(self: &Arc<Self>) -> RequestGuard {
        self.mark_busy();
        RequestGuard(self.clone())
    }

    /// Returns whether a `RequestGuard` exists. Only the connection's task holds `self` otherwise.
    pub fn is_busy(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1
    }

    fn mark_busy(&self) {
        let key = self.key.lock();
        self.idle.lock().remove(&key);
    }

    fn mark_idle(&self) {
        let (mut key, mut idle) = (self.key.lock(), self.idle.lock());
        idle.remove(&key);
        key.0 = Instant::now();
        idle.insert(*key, self.eviction.clone());
    }
}

impl Drop for ConnectionActivity {
    fn drop(&mut self) {
        self.mark_busy();
    }
}

/// Keeps a connection busy until it is dropped.
pub struct RequestGuard(Arc<ConnectionActivity>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.mark_idle();
    }
}
