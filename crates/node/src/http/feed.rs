//! New checkpoints, for any number of readers: polls, long polls and event streams.

use std::{convert::Infallible, ops::Range, sync::Arc, time::Duration};

use axum::{
    body::Bytes,
    http::header,
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{
    broadcast::{self, error::RecvError},
    watch,
};
use vidalia_types::{
    Checkpoint, Period,
    api::{ErrorCode, MAX_WAIT_MS},
};

use super::{ApiError, ApiResult, CACHE_BRIEFLY, NO_STORE};

/// Exceeds the number of periods that are signed in a burst after an outage.
const MAX_QUEUED_EVENTS: usize = 256;
/// Most gaps between published periods that a feed remembers.
const MAX_GAP_COUNT: usize = 1_024;

/// Returns the duration of a long poll whose `wait_ms` parameter is `wait_ms`.
pub fn limit_wait(wait_ms: Option<u64>) -> Duration {
    Duration::from_millis(wait_ms.unwrap_or(0).min(MAX_WAIT_MS))
}

/// Returns the error for a `period` that has no checkpoint yet.
pub fn build_unsigned_error(period: Period) -> ApiError {
    ApiError::new(
        ErrorCode::NotSigned,
        format!("period {period} has no checkpoint here yet"),
    )
}

/// A checkpoint and its JSON, which is encoded once.
type EncodedCheckpoint = (Checkpoint, Bytes);

#[derive(Clone, Debug)]
enum FeedEvent {
    Checkpoint(EncodedCheckpoint),
    /// This period may be signed, and will not be sent.
    Omission(Period),
}

#[derive(Clone, Debug)]
pub struct CheckpointFeed {
    latest: watch::Sender<Option<EncodedCheckpoint>>,
    events: broadcast::Sender<FeedEvent>,
    /// The ascending gaps between the periods of `events`. Its lock orders publications and
    /// subscriptions.
    gaps: Arc<Mutex<Vec<Range<Period>>>>,
}

impl Default for CheckpointFeed {
    fn default() -> Self {
        Self {
            latest: watch::Sender::default(),
            events: broadcast::Sender::new(MAX_QUEUED_EVENTS),
            gaps: Arc::default(),
        }
    }
}

impl CheckpointFeed {
    /// Sends `checkpoint` to the streams once, and makes it the newest if its period is later. No
    /// stream needs a period before the first published one.
    pub fn publish_checkpoint(&self, checkpoint: Checkpoint) {
        let (mut gaps, period) = (self.gaps.lock(), checkpoint.period);
        let next = (self.get_latest()).map_or(period, |latest| latest.period.get_next());
        if period >= next {
            gaps.push(next..period);
        } else if let Some(index) = gaps.iter().position(|gap| gap.contains(&period)) {
            let end = std::mem::replace(&mut gaps[index].end, period);
            gaps.insert(index + 1, period.get_next()..end);
        } else {
            return;
        }
        gaps.retain(|gap| !gap.is_empty());
        if gaps.len() > MAX_GAP_COUNT {
            self.events
                .send(FeedEvent::Omission(gaps.remove(0).start))
                .ok();
        }
        self.send_event(checkpoint, period >= next);
    }

    fn send_event(&self, checkpoint: Checkpoint, is_latest: bool) {
        let json = serde_json::to_vec(&checkpoint).expect("a checkpoint has a JSON form");
        let event = (checkpoint, Bytes::from(json));
        if is_latest {
            self.latest.send_replace(Some(event.clone()));
        }
        self.events.send(FeedEvent::Checkpoint(event)).ok();
    }

    /// Like `publish_checkpoint`, and forgets all later periods, as a reset of block time requires.
    pub fn replace_latest(&self, checkpoint: Checkpoint) {
        let mut gaps = self.gaps.lock();
        if self.get_latest().map(|latest| latest.period) > Some(checkpoint.period) {
            gaps.retain(|gap| gap.end <= checkpoint.period);
            self.send_event(checkpoint, true);
        }
        drop(gaps);
        self.publish_checkpoint(checkpoint);
    }

    /// Returns the ascending gaps between the published periods.
    pub(crate) fn list_gaps(&self) -> Vec<Range<Period>> {
        self.gaps.lock().clone()
    }

    /// Forgets each gap for which `is_lost` holds, and ends the streams that began before it.
    pub(crate) fn abandon_gaps(&self, is_lost: impl Fn(&Range<Period>) -> bool) {
        let mut gaps = self.gaps.lock();
        if let Some(gap) = gaps.extract_if(.., |gap| is_lost(gap)).last() {
            self.events.send(FeedEvent::Omission(gap.start)).ok();
        }
    }

    pub fn get_latest(&self) -> Option<Checkpoint> {
        self.latest
            .borrow()
            .as_ref()
            .map(|(checkpoint, _)| *checkpoint)
    }

    /// Returns the newest checkpoint once its period is at least `min_period`.
    pub async fn wait_for_period(
        &self,
        min_period: Period,
        timeout: Duration,
    ) -> ApiResult<Checkpoint> {
        let get_match = || {
            self.get_latest()
                .filter(|latest| latest.period >= min_period)
        };
        if get_match().is_none() && !timeout.is_zero() {
            let mut receiver = self.latest.subscribe();
            let update = receiver.wait_for(|latest| {
                latest
                    .as_ref()
                    .is_some_and(|(latest, _)| latest.period >= min_period)
            });
            tokio::time::timeout(timeout, update).await.ok();
        }
        get_match().ok_or_else(|| build_unsigned_error(min_period))
    }

    /// Answers `GET /v1/checkpoints/latest`.
    pub fn build_latest_response(&self) -> ApiResult<Response> {
        let json = self.latest.borrow().as_ref().map(|(_, json)| json.clone());
        let json = json.ok_or_else(|| {
            ApiError::new(ErrorCode::NotSigned, "there is no checkpoint here yet")
        })?;
        Ok((
            CACHE_BRIEFLY,
            [(header::CONTENT_TYPE, "application/json")],
            json,
        )
            .into_response())
    }

    /// Returns the newest checkpoint, and a receiver of those that are published after it.
    fn subscribe_events(&self) -> (Option<EncodedCheckpoint>, broadcast::Receiver<FeedEvent>) {
        let _gaps = self.gaps.lock();
        (self.latest.borrow().clone(), self.events.subscribe())
    }

    /// Answers `GET /v1/checkpoints/stream`: the newest checkpoint, then each later one in the order
    /// of signing. A reader that is `MAX_QUEUED_EVENTS` behind skips the oldest. The stream ends
    /// at any other omission.
    pub fn build_stream_response(&self) -> Response {
        let (first, receiver) = self.subscribe_events();
        let first_period = first.as_ref().map(|(checkpoint, _)| checkpoint.period);
        let later = stream::unfold(receiver, move |mut receiver| async move {
            loop {
                match receiver.recv().await {
                    Ok(FeedEvent::Checkpoint(event)) if Some(event.0.period) > first_period => {
                        return Some((event, receiver));
                    }
                    Ok(FeedEvent::Omission(period)) if Some(period) > first_period => return None,
                    Ok(_) | Err(RecvError::Lagged(_)) => {}
                    Err(RecvError::Closed) => return None,
                }
            }
        });
        let events = stream::iter(first).chain(later).map(|(checkpoint, json)| {
            let event = Event::default().id(checkpoint.period.to_string());
            Ok::<_, Infallible>(event.data(String::from_utf8_lossy(&json)))
        });
        (NO_STORE, Sse::new(events).keep_alive(KeepAlive::new())).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn return_to_an_earlier_period_after_a_reset() {
        let feed = CheckpointFeed::default();
        let build_checkpoint = |period| Checkpoint {
            period: Period(period),
            root: Default::default(),
            signature: Default::default(),
        };
        feed.publish_checkpoint(build_checkpoint(1_000));
        feed.replace_latest(build_checkpoint(5));
        feed.publish_checkpoint(build_checkpoint(6));
        assert_eq!(feed.get_latest(), Some(build_checkpoint(6)));
    }
}
