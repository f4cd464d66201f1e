//! One task that watches all awaited requests and block reads, and wakes a handler only with its answer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout, timeout_at},
};
use vidalia_replica::{AcknowledgmentLookup, BlockRead, BlockReadProgress, Frontend, Input};
use vidalia_types::{Acknowledgment, Height, RequestId};

use crate::driver::CoreHandle;

/// Time for which the combiners may leave an executed block unsigned before this operator asks its
/// peers for shares.
const SIGNATURE_DELAY: Duration = Duration::from_millis(300);
/// Execution sends no notification, so the task also looks for results at this interval.
const RECHECK_INTERVAL: Duration = Duration::from_millis(150);

/// Returns whether a wait ends at this progress.
type ProgressCheck = fn(BlockReadProgress) -> bool;

enum Waiter {
    Request(RequestId, oneshot::Sender<Box<Acknowledgment>>),
    Read(BlockRead, ProgressCheck, oneshot::Sender<()>),
}

impl Waiter {
    /// Wakes the handler if its answer exists. Otherwise returns the waiter, unless the handler has
    /// left, and the block whose signature it lacks.
    fn try_wake(self, frontend: &Frontend) -> Option<(Self, Option<Height>)> {
        match self {
            Self::Request(_, sender) if sender.is_closed() => None,
            Self::Read(_, _, sender) if sender.is_closed() => None,
            Self::Request(id, sender) => match frontend.get_acknowledgment(&id) {
                AcknowledgmentLookup::Ready(acknowledgment) => {
                    sender.send(acknowledgment).ok();
                    None
                }
                AcknowledgmentLookup::Unsigned(height) => {
                    Some((Self::Request(id, sender), Some(height)))
                }
                AcknowledgmentLookup::Unknown => Some((Self::Request(id, sender), None)),
            },
            Self::Read(read, is_done, sender) => match read.get_progress() {
                progress if is_done(progress) => {
                    sender.send(()).ok();
                    None
                }
                BlockReadProgress::Unsigned(height) => {
                    Some((Self::Read(read, is_done, sender), Some(height)))
                }
                _ => Some((Self::Read(read, is_done, sender), None)),
            },
        }
    }
}

/// Each HTTP connection has at most one waiter that is not closed.
type WaiterList = Vec<Waiter>;

pub struct Waiters {
    frontend: Frontend,
    added: Arc<Mutex<WaiterList>>,
}

impl Waiters {
    /// Spawns the task on the current runtime.
    pub fn start(core: &CoreHandle) -> Self {
        let added = Arc::<Mutex<WaiterList>>::default();
        tokio::spawn(dispatch_acknowledgments(core.clone(), added.clone()));
        Self {
            frontend: core.frontend.clone(),
            added,
        }
    }

    /// Returns the acknowledgment of request `id` if it exists by `deadline`.
    pub async fn wait_for_acknowledgment(
        &self,
        id: RequestId,
        deadline: Instant,
    ) -> Option<Box<Acknowledgment>> {
        let find_acknowledgment = || match self.frontend.get_acknowledgment(&id) {
            AcknowledgmentLookup::Ready(acknowledgment) => Some(acknowledgment),
            AcknowledgmentLookup::Unsigned(_) | AcknowledgmentLookup::Unknown => None,
        };
        let acknowledgment = find_acknowledgment();
        if acknowledgment.is_some() || Instant::now() >= deadline {
            return acknowledgment;
        }
        let (sender, receiver) = oneshot::channel();
        self.added.lock().push(Waiter::Request(id, sender));
        // The task may have handled the block's signature between the first lookup and the push.
        match find_acknowledgment() {
            None => timeout_at(deadline, receiver).await.ok()?.ok(),
            acknowledgment => acknowledgment,
        }
    }

    /// Returns once the progress of `read` satisfies `is_done`, at the latest at `deadline`.
    pub async fn wait_for_block_read(
        &self,
        read: &BlockRead,
        is_done: ProgressCheck,
        deadline: Instant,
    ) {
        if is_done(read.get_progress()) {
            return;
        }
        let (sender, receiver) = oneshot::channel();
        self.added
            .lock()
            .push(Waiter::Read(read.clone(), is_done, sender));
        if !is_done(read.get_progress()) {
            timeout_at(deadline, receiver).await.ok();
        }
    }
}

/// Sends each waiter its answer, and asks for each late block once per `SIGNATURE_DELAY`.
async fn dispatch_acknowledgments(core: CoreHandle, added: Arc<Mutex<WaiterList>>) {
    let mut notifications = core.notifications.subscribe();
    let (mut waiters, mut request_times) = (WaiterList::new(), BTreeMap::<Height, Instant>::new());
    loop {
        timeout(RECHECK_INTERVAL, notifications.changed())
            .await
            .ok();
        waiters.append(&mut added.lock());
        let (now, previous_times) = (Instant::now(), std::mem::take(&mut request_times));
        for waiter in std::mem::take(&mut waiters) {
            let Some((waiter, unsigned_height)) = waiter.try_wake(&core.frontend) else {
                continue;
            };
            waiters.push(waiter);
            if let Some(height) = unsigned_height {
                let due = previous_times.get(&height).copied();
                request_times.insert(height, due.unwrap_or(now + SIGNATURE_DELAY));
            }
        }
        for (height, due) in request_times.iter_mut().filter(|(_, due)| **due <= now) {
            *due = now + SIGNATURE_DELAY;
            core.inputs
                .try_send_item(Input::RequestBlockSignature(*height));
        }
    }
}
