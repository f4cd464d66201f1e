//! Limits the bytes of submissions that await a response head. Bodies that share a slow uplink would
//! otherwise all exceed the time that an operator allows for one.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

/// The window of an idle client.
const MIN_WINDOW_BYTES: usize = 32 * 1024;
/// The window grows by the bytes that arrived within this time, so an upload takes about as long.
const TARGET_UPLOAD_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
struct WindowState {
    open_bytes: usize,
    /// The end and the size of each recent upload.
    uploads: VecDeque<(Instant, usize)>,
    /// The sum of their sizes.
    uploaded_bytes: usize,
    waiters: VecDeque<(usize, oneshot::Sender<UploadPermit>)>,
}

impl WindowState {
    fn compute_limit(&mut self) -> usize {
        let is_old = |upload: &mut (Instant, _)| upload.0.elapsed() >= TARGET_UPLOAD_DURATION;
        while let Some((_, byte_count)) = self.uploads.pop_front_if(is_old) {
            self.uploaded_bytes -= byte_count;
        }
        MIN_WINDOW_BYTES + self.uploaded_bytes
    }

    /// Removes the first waiter if the window has room for it, and counts its bytes as open.
    fn try_admit_waiter(&mut self) -> Option<(usize, oneshot::Sender<UploadPermit>)> {
        while self
            .waiters
            .pop_front_if(|waiter| waiter.1.is_closed())
            .is_some()
        {}
        let byte_count = self.waiters.front()?.0;
        if self.open_bytes > 0 && self.open_bytes + byte_count > self.compute_limit() {
            return None;
        }
        self.open_bytes += byte_count;
        self.waiters.pop_front()
    }
}

/// The window of one client. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct UploadWindow(Arc<Mutex<WindowState>>);

impl UploadWindow {
    /// Returns a page size that leaves room for another page while one operator is silent.
    pub fn compute_page_bytes(&self) -> usize {
        self.0.lock().compute_limit() / 2
    }

    /// Waits, in the order of the calls, until the window has room for `byte_count`.
    pub async fn acquire_permit(&self, byte_count: usize) -> UploadPermit {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().waiters.push_back((byte_count, sender));
        self.admit_waiters();
        receiver.await.expect("only a closed waiter is dropped")
    }

    fn admit_waiters(&self) {
        // A permit that cannot be sent is dropped, which takes the lock.
        let try_admit_waiter = || self.0.lock().try_admit_waiter();
        while let Some((byte_count, sender)) = try_admit_waiter() {
            let window = self.clone();
            sender.send(UploadPermit { window, byte_count }).ok();
        }
    }
}

/// Occupies a part of the window until it is dropped.
pub(crate) struct UploadPermit {
    window: UploadWindow,
    byte_count: usize,
}

impl UploadPermit {
    /// Records that an operator has received the bytes.
    pub fn finish_upload(self) {
        let mut state = self.window.0.lock();
        state.uploads.push_back((Instant::now(), self.byte_count));
        state.uploaded_bytes += self.byte_count;
        state.compute_limit();
    }
}

impl Drop for UploadPermit {
    fn drop(&mut self) {
        self.window.0.lock().open_bytes -= self.byte_count;
        self.window.admit_waiters();
    }
}
