//! The state of a file beside the key share whose last write has failed.
//!
//! Such a failure does not end the process, whose memory may hold the only copy of the share.

use vidalia_storage::{StorageError, StorageResult};

const RETRY_INTERVAL_MS: u64 = 1_000;

#[derive(Default)]
pub(crate) struct WriteRetry {
    /// The error of the last write, and the earliest time of the next.
    failure: Option<(String, u64)>,
}

impl WriteRetry {
    pub fn record_result<T>(&mut self, now_ms: u64, result: StorageResult<T>) -> Option<T> {
        let has_failed_before = self.failure.take().is_some();
        let record_failure = |error: StorageError| {
            if !has_failed_before {
                tracing::error!(%error, "cannot write to secrets_directory; keep this process running until it is writable");
            }
            self.failure = Some((error.to_string(), now_ms + RETRY_INTERVAL_MS));
        };
        result.map_err(record_failure).ok()
    }

    pub fn is_write_allowed(&self, now_ms: u64) -> bool {
        (self.failure.as_ref()).is_none_or(|(_, retry_ms)| now_ms >= *retry_ms)
    }

    pub fn get_error(&self) -> Option<&String> {
        self.failure.as_ref().map(|(error, _)| error)
    }
}
