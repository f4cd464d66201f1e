//! Detection of two processes that have one identity.
//!
//! They keep replacing each other's connections, which to each looks like a fault of its peers. A
//! peer sees a process id return after another one, which no restart causes, and tells both.

use std::time::{Duration, Instant};

use super::hello::Hello;

/// How long a finding holds. Two such processes dial about once a second.
const FINDING_LIFETIME: Duration = Duration::from_secs(10);

/// What the hellos of one peer have shown.
#[derive(Debug, Default)]
pub struct DuplicateDetector {
    /// The last two different process ids, the latest first.
    process_ids: [Option<u64>; 2],
    found_at: Option<Instant>,
    reported_at: Option<Instant>,
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now < time + FINDING_LIFETIME)
}

impl DuplicateDetector {
    pub fn record_hello(&mut self, hello: &Hello, now: Instant) {
        let ([latest, previous], id) = (self.process_ids, Some(hello.process_id));
        if id != latest {
            self.process_ids = [id, latest];
            self.found_at = (id == previous).then_some(now);
        }
        if hello.reports_duplicate {
            self.reported_at = Some(now);
        }
    }

    /// Returns whether the peer runs as two processes.
    pub fn is_peer_duplicated(&self, now: Instant) -> bool {
        is_recent(self.found_at, now)
    }

    /// Returns whether the peer claims that this operator runs as two processes.
    pub fn has_report(&self, now: Instant) -> bool {
        is_recent(self.reported_at, now)
    }
}
