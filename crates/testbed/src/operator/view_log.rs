//! Records the views that an operator sees end.

use std::{collections::VecDeque, sync::Arc, thread, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vidalia_client::get_unix_ms;
use vidalia_replica::Frontend;
use vidalia_types::{Epoch, OperatorId, View};

/// The replica publishes its status every 100 ms, so only some operators see a shorter view.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_ENTRY_COUNT: usize = 10_000;

/// A view that a view change ended. That excludes the last view of an epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EndedView {
    pub epoch: Epoch,
    pub view: View,
    pub leader: OperatorId,
    pub end_unix_ms: u64,
}

#[derive(Clone, Default)]
pub struct ViewLog(Arc<Mutex<VecDeque<EndedView>>>);

impl ViewLog {
    /// Samples the status of `frontend` until the process ends.
    pub fn start_recording(&self, frontend: Frontend) {
        let entries = self.0.clone();
        let mut previous: Option<EndedView> = None;
        thread::spawn(move || {
            loop {
                thread::sleep(SAMPLE_INTERVAL);
                let status = frontend.get_status();
                let Some(consensus) = &status.consensus else {
                    continue;
                };
                let current = EndedView {
                    // Epoch 1 has the first key.
                    epoch: Epoch(status.key_epoch + 1),
                    view: consensus.view,
                    leader: consensus.leader,
                    end_unix_ms: get_unix_ms(),
                };
                let has_ended =
                    |old: &EndedView| old.epoch == current.epoch && old.view < current.view;
                let mut entries = entries.lock();
                let ended = previous.replace(current).filter(has_ended);
                entries.extend(ended.map(|ended| EndedView {
                    end_unix_ms: current.end_unix_ms,
                    ..ended
                }));
                if entries.len() > MAX_ENTRY_COUNT {
                    entries.pop_front();
                }
            }
        });
    }

    pub fn list_ended_views(&self) -> Vec<EndedView> {
        self.0.lock().iter().copied().collect()
    }
}
