//! Signatures on request, including those whose statement is only in the caller's log.

use vidalia_types::{Height, Now};

use super::ThresholdSigner;
use crate::{StoredStatement, Subject, slot::Slot};

/// Time for which a requested statement stays in memory, however old it is.
pub const REQUEST_RETENTION_MS: u64 = 30_000;

impl ThresholdSigner {
    /// Asks peers for the signature of `subject` until it arrives, for at least
    /// `REQUEST_RETENTION_MS`. The subject may be of any age.
    pub fn request_signature(&mut self, now: Now, subject: Subject) {
        if self.store.is_evicted(subject) {
            if self.load_queue.push_subject(self.operator, subject) {
                self.own_loads.insert(subject);
            }
        } else if self.store.is_pending(subject) {
            self.schedule.expedite_timer(subject, now.monotonic_ms);
            if let Some(slot) = self.store.slots.get_mut(&subject) {
                slot.retained_until_ms = now.monotonic_ms + REQUEST_RETENTION_MS;
            }
        }
    }

    /// Returns up to `max_count` old subjects that this operator or a peer has requested. The
    /// caller reads each from its log and passes the result to `handle_loaded`. Its rate bounds
    /// the memory and the CPU time that old subjects take.
    pub fn take_subjects_to_load(&mut self, max_count: usize) -> Vec<Subject> {
        let mut subjects = Vec::new();
        while subjects.len() < max_count
            && let Some(subject) = self.load_queue.pop_subject()
        {
            if !self.store.is_evicted(subject) {
                self.own_loads.remove(&subject);
            } else if !subjects.contains(&subject) {
                subjects.push(subject);
            }
        }
        subjects
    }

    /// Adds what the log holds about `subject`, which `take_subjects_to_load` returned.
    pub fn handle_loaded(&mut self, now: Now, subject: Subject, stored: Option<StoredStatement>) {
        let is_own_request = self.own_loads.remove(&subject);
        let Some(stored) = stored.filter(|_| self.store.is_evicted(subject)) else {
            return;
        };
        assert_eq!(stored.statement.get_subject(), subject);
        self.store.remove_expired(now.monotonic_ms, subject);
        self.store.insert_slot(Slot {
            signature: stored.signature,
            is_loaded: true,
            retained_until_ms: now.monotonic_ms + REQUEST_RETENTION_MS,
            ..Slot::new(stored.statement, Height(0), true)
        });
        self.has_new_subjects = true;
        if is_own_request {
            self.request_signature(now, subject);
        }
    }

    /// Returns whether the signer still works on `subject`, which `request_signature` was given.
    pub fn is_request_pending(&self, subject: Subject) -> bool {
        self.own_loads.contains(&subject) || self.store.is_pending(subject)
    }
}
