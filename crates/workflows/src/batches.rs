//! The batches of a bulk workflow: their size, and their interruption.

use std::{
    io,
    time::{Duration, Instant},
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use tokio::sync::Notify;
use vidalia_client::{SignedRequest, SubmitError, SubmitResult};

use crate::Context;

/// The size of the first batch. It takes 1 s at 64 kbit/s, and hedged copies share that link.
pub const MIN_BATCH_BYTES: usize = 8 * 1024;
const MAX_BATCH_BYTES: usize = 4 * 1024 * 1024;
/// Half of the time for which an operator waits for a body.
const TARGET_DURATION_MS: usize = 5_000;
/// A batch ends after this time of signing, so that a slow signer does not let its first request expire.
pub const MAX_SIGNING_DURATION: Duration = Duration::from_secs(1);

/// Submits the consecutive batches of one workflow.
pub struct BatchSubmitter {
    max_bytes: usize,
    /// Set for the first batch. It also keeps an interruption that arrives between two batches.
    interruption: Option<Shared<BoxFuture<'static, ()>>>,
}

impl Default for BatchSubmitter {
    fn default() -> Self {
        Self {
            max_bytes: MIN_BATCH_BYTES,
            interruption: None,
        }
    }
}

/// Returns the size of the batch after one of `byte_count` that took `duration`.
fn compute_next_bytes(byte_count: usize, duration: Duration) -> usize {
    let next_bytes = match duration.as_millis() as usize {
        ..500 => byte_count * 4,
        // Hedges make the duration of a longer upload grow faster than its size.
        duration_ms => (byte_count * TARGET_DURATION_MS / duration_ms).min(byte_count * 2),
    };
    next_bytes.clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES)
}

impl BatchSubmitter {
    /// Returns the size at which the caller must end the next batch.
    pub fn get_max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// Returns one result for each of `requests`. After an interruption, each open request is unknown.
    pub async fn submit_batch(
        &mut self,
        context: Context<'_>,
        requests: &[SignedRequest],
    ) -> io::Result<Vec<SubmitResult>> {
        let results = self.submit_until(context, requests, |_| false).await?;
        for (request, result) in requests.iter().zip(&results) {
            if let Ok(acknowledgment) = result {
                context.observer.record_outcome(request, acknowledgment);
            }
        }
        Ok(results)
    }

    /// Like `submit_batch`, but it records no outcome, and a result that `is_final` interrupts it.
    pub async fn submit_until(
        &mut self,
        Context {
            client, observer, ..
        }: Context<'_>,
        requests: &[SignedRequest],
        is_final: fn(&SubmitResult) -> bool,
    ) -> io::Result<Vec<SubmitResult>> {
        let interruption = match &mut self.interruption {
            Some(interruption) => interruption,
            absent => absent.insert(observer.listen_for_interruption()?.shared()),
        };
        let (started_at, mut results) = (Instant::now(), vec![None; requests.len()]);
        let completion = Notify::new();
        let store_result = |index: usize, result| {
            if is_final(results[index].insert(result)) {
                completion.notify_one();
            }
        };
        tokio::select! {
            biased;
            () = interruption.clone() => {}
            () = completion.notified() => {}
            () = client.stream_batch(requests, store_result) => {}
        }
        let byte_count = requests.iter().map(|request| request.bytes.len()).sum();
        self.max_bytes = compute_next_bytes(byte_count, started_at.elapsed());
        let complete_result = |(result, request): (Option<SubmitResult>, _)| {
            result.unwrap_or_else(|| Err(build_interruption_error(request)))
        };
        Ok(results
            .into_iter()
            .zip(requests)
            .map(complete_result)
            .collect())
    }
}

/// Returns the result of `request`, which was open at an interruption.
pub fn build_interruption_error(request: &SignedRequest) -> SubmitError {
    request.build_unknown_error("interrupted".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the size and the duration of 20 batches on a link with `latency_ms`. After a second,
    /// hedges halve its rate.
    fn simulate_batches(bytes_per_ms: usize, latency_ms: usize) -> Vec<(usize, usize)> {
        let mut byte_count = MIN_BATCH_BYTES;
        Vec::from_iter((0..20).map(|_| {
            let upload_ms = byte_count / bytes_per_ms;
            let duration_ms = latency_ms + upload_ms + upload_ms.saturating_sub(1_000);
            let batch = (byte_count, duration_ms);
            byte_count = compute_next_bytes(byte_count, Duration::from_millis(duration_ms as u64));
            batch
        }))
    }

    #[test]
    fn end_each_batch_within_the_body_timeout() {
        for bytes_per_ms in 4..2_000 {
            let batches = simulate_batches(bytes_per_ms, 100);
            assert!(batches.iter().all(|batch| batch.1 < 10_000), "{batches:?}");
        }
    }

    #[test]
    fn reach_largest_batch_despite_latency() {
        assert_eq!(simulate_batches(12_500, 100)[5].0, MAX_BATCH_BYTES);
        assert_eq!(simulate_batches(12_500, 2_000)[9].0, MAX_BATCH_BYTES);
        assert_eq!(simulate_batches(12_500, 3_000)[14].0, MAX_BATCH_BYTES);
    }
}
