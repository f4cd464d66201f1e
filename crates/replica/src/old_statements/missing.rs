//! Tells the requested statements that no member has signed from those that only this log lacks.

use std::collections::BTreeMap;

use vidalia_checkpoint::{REQUEST_RETENTION_MS, Subject};

/// A member repeats its request until it has the signature, which a holder sends within this time.
const MAX_ANSWER_MS: u64 = 2_000;

/// The subjects that members have recently requested, and of which the log has no statement.
#[derive(Default)]
pub(crate) struct MissingSubjects {
    /// The times of the first and the last request. The rate of the loads bounds its size.
    request_times_ms: BTreeMap<Subject, (u64, u64)>,
}

impl MissingSubjects {
    /// Records a request for `subject`, and returns whether that has stayed unanswered.
    pub fn record_request(&mut self, now_ms: u64, subject: Subject) -> bool {
        let times_ms = &mut self.request_times_ms;
        times_ms.retain(|_, (_, last_ms)| now_ms < *last_ms + REQUEST_RETENTION_MS);
        let (first_ms, last_ms) = times_ms.entry(subject).or_insert((now_ms, now_ms));
        *last_ms = now_ms;
        now_ms >= *first_ms + MAX_ANSWER_MS
    }
}
