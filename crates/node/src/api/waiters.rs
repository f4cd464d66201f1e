//! One task that watches all awaited requests, and wakes a handler only with its acknowledgment.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout, timeout_at},
};
use vidalia_replica::{AcknowledgmentLookup, Frontend, Input};
use vidalia_types::{Acknowledgment, Height, RequestId};

use crate::driver::CoreHandle;

/// Time for which the combiners may leave an executed block unsigned before this operator asks its
/// peers for shares.
const SIGNATURE_DELAY: Duration = Duration::from_millis(300);
/// Execution sends no notification, so the task also looks for results at this interval.
const RECHECK_INTERVAL: Duration = Duration::from_millis(150);

/// Each HTTP connection has at most one waiter that is not closed.
type WaiterList = Vec<(RequestId, oneshot::Sender<Box<Acknowledgment>>)>;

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
        self.added.lock().push((id, sender));
        // The task may have handled the block's signature between the first lookup and the push.
        match find_acknowledgment() {
            None => timeout_at(deadline, receiver).await.ok()?.ok(),
            acknowledgment => acknowledgment,
        }
    }
}

/// Sends each waiter its acknowledgment, and asks for each late block once per `SIGNATURE_DELAY`.
async fn dispatch_acknowledgments(core: CoreHandle, added: Arc<Mutex<WaiterList>>) {
    let mut notifications = core.notifications.subscribe();
    let (mut waiters, mut request_times) = (WaiterList::new(), BTreeMap::<Height, Instant>::new());
    loop {
        timeout(RECHECK_INTERVAL, notifications.changed())
            .await
            .ok();
        waiters.append(&mut added.lock());
        let (now, previous_times) = (Instant::now(), std::mem::take(&mut request_times));
        for (id, sender) in std::mem::take(&mut waiters) {
            match core.frontend.get_acknowledgment(&id) {
                _ if sender.is_closed() => {}
                AcknowledgmentLookup::Ready(acknowledgment) => drop(sender.send(acknowledgment)),
                AcknowledgmentLookup::Unsigned(height) => {
                    let due = previous_times.get(&height).copied();
                    request_times.insert(height, due.unwrap_or(now + SIGNATURE_DELAY));
                    waiters.push((id, sender));
                }
                AcknowledgmentLookup::Unknown => waiters.push((id, sender)),
            }
        }
        for (height, due) in request_times.iter_mut().filter(|(_, due)| **due <= now) {
            *due = now + SIGNATURE_DELAY;
            core.inputs
                .try_send_item(Input::RequestBlockSignature(*height));
        }
    }
}
