//! Lets a test with a wall-clock limit run while no other test uses the processors.

use std::cell::{Cell, RefCell};

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

static MACHINE: RwLock<()> = RwLock::new(());

thread_local! {
    static SHARED_GUARD: RefCell<Option<RwLockReadGuard<'static, ()>>> = const { RefCell::new(None) };
    static IS_EXCLUSIVE: Cell<bool> = const { Cell::new(false) };
}

/// Waits while another test has an `ExclusiveMachine`, and prevents one until this thread ends.
pub fn share_machine() {
    if !IS_EXCLUSIVE.get() {
        // A plain read would wait behind a writer, which may wait for the parent of this thread.
        SHARED_GUARD.set(Some(MACHINE.read_recursive()));
    }
}

/// While it exists, no other test has a `Workspace`.
pub struct ExclusiveMachine {
    _guard: RwLockWriteGuard<'static, ()>,
}

impl ExclusiveMachine {
    pub fn acquire() -> Self {
        // With `--test-threads 1`, earlier tests have run on this thread.
        SHARED_GUARD.take();
        let guard = MACHINE.write();
        IS_EXCLUSIVE.set(true);
        Self { _guard: guard }
    }
}

impl Drop for ExclusiveMachine {
    fn drop(&mut self) {
        IS_EXCLUSIVE.set(false);
    }
}
