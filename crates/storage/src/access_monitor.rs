//! Detects threads that wait for a hung disk.

use std::{
    cell::OnceCell,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

struct Access {
    start: Instant,
    stall_guard: Option<Arc<()>>,
}

/// The running disk access of one thread.
type AccessSlot = Arc<Mutex<Option<Access>>>;

thread_local! {
    static ACCESS_SLOT: OnceCell<AccessSlot> = const { OnceCell::new() };
}

/// Times the reads and path operations of some threads on any [`DiskFileSystem`](crate::DiskFileSystem).
#[derive(Clone, Default)]
pub struct AccessMonitor {
    slots: Arc<Mutex<Vec<AccessSlot>>>,
}

impl AccessMonitor {
    /// Adds the calling thread.
    pub fn register_thread(&self) {
        let slot = ACCESS_SLOT.with(|slot| slot.get_or_init(AccessSlot::default).clone());
        self.slots.lock().push(slot);
    }

    /// Returns whether an access has run for `timeout`. Each such access keeps one result of
    /// `create_guard` until it returns.
    pub fn mark_stalls(&self, timeout: Duration, create_guard: impl Fn() -> Arc<()>) -> bool {
        let mut is_stalled = false;
        for slot in self.slots.lock().iter() {
            if let Some(access) = slot.lock().as_mut()
                && access.start.elapsed() >= timeout
            {
                access.stall_guard.get_or_insert_with(&create_guard);
                is_stalled = true;
            }
        }
        is_stalled
    }
}

#[expect(clippy::disallowed_methods, reason = "only real disks are timed")]
pub(crate) fn time_access<T>(access: impl FnOnce() -> T) -> T {
    // A destructor of another thread-local value can access a file after this one is gone.
    let Ok(Some(slot)) = ACCESS_SLOT.try_with(|slot| slot.get().cloned()) else {
        return access();
    };
    *slot.lock() = Some(Access {
        start: Instant::now(),
        stall_guard: None,
    });
    let result = access();
    *slot.lock() = None;
    result
}
