//! Limits the transfers in progress to what the link has recently carried. Transfers that share a slow
//! link would otherwise all exceed the timeout of one.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

struct WindowState {
    min_size: usize,
    target_duration: Duration,
    open_size: usize,
    /// The end and the size of each transfer of the last `target_duration`.
    transfers: VecDeque<(Instant, usize)>,
    /// The sum of their sizes.
    transferred_size: usize,
    waiters: VecDeque<(usize, oneshot::Sender<WindowPermit>)>,
}

impl WindowState {
    fn compute_limit(&mut self) -> usize {
        let is_old = |(end, _): &mut (Instant, _)| end.elapsed() >= self.target_duration;
        while let Some((_, size)) = self.transfers.pop_front_if(is_old) {
            self.transferred_size -= size;
        }
        self.min_size + self.transferred_size
    }

    /// Removes the first waiter if the window has room for it, and counts its size as open.
    fn try_admit_waiter(&mut self) -> Option<(usize, oneshot::Sender<WindowPermit>)> {
        while self
            .waiters
            .pop_front_if(|waiter| waiter.1.is_closed())
            .is_some()
        {}
        let size = self.waiters.front()?.0;
        if self.open_size > 0 && self.open_size + size > self.compute_limit() {
            return None;
        }
        self.open_size += size;
        self.waiters.pop_front()
    }
}

/// Clones share one window. Sizes have any one unit.
#[derive(Clone)]
pub struct ThroughputWindow(Arc<Mutex<WindowState>>);

impl ThroughputWindow {
    /// The window is `min_size` plus the transfers that ended within `target_duration`, so on a full
    /// link a transfer takes about that long.
    pub fn new(min_size: usize, target_duration: Duration) -> Self {
        Self(Arc::new(Mutex::new(WindowState {
            min_size,
            target_duration,
            open_size: 0,
            transfers: VecDeque::new(),
            transferred_size: 0,
            waiters: VecDeque::new(),
        })))
    }

    pub fn compute_limit(&self) -> usize {
        self.0.lock().compute_limit()
    }

    /// Waits, in the order of the calls, until the window has room for `size`.
    pub async fn acquire_permit(&self, size: usize) -> WindowPermit {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().waiters.push_back((size, sender));
        self.admit_waiters();
        receiver.await.expect("only a closed waiter is dropped")
    }

    fn admit_waiters(&self) {
        // A permit that cannot be sent is dropped, which takes the lock.
        let try_admit_waiter = || self.0.lock().try_admit_waiter();
        while let Some((size, sender)) = try_admit_waiter() {
            let window = self.clone();
            sender.send(WindowPermit { window, size }).ok();
        }
    }
}

/// Occupies a part of the window until it is dropped.
pub struct WindowPermit {
    window: ThroughputWindow,
    size: usize,
}

impl WindowPermit {
    /// Records that the transfer has succeeded.
    pub fn finish_transfer(self) {
        let mut state = self.window.0.lock();
        state.transfers.push_back((Instant::now(), self.size));
        state.transferred_size += self.size;
        state.compute_limit();
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        self.window.0.lock().open_size -= self.size;
        self.window.admit_waiters();
    }
}
