//! Sends the checkpoints that the backfill stores to the streams. The signer obtains only those of
//! recent periods.

use std::time::Duration;

use vidalia_replica::{Capability, Frontend};
use vidalia_storage::{LogReader, StorageResult};
use vidalia_types::Exclusions;

use crate::http::CheckpointFeed;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Most checkpoints of one poll. They must fit into the queue of a stream.
const MAX_CHECKPOINT_COUNT: usize = 128;
/// Number of newest gaps that are read. Those of a halt are never filled.
const MAX_GAP_COUNT: usize = 4;

/// Publishes some checkpoints of `log` that `feed` has skipped.
fn publish_stored_checkpoints(
    feed: &CheckpointFeed,
    log: &LogReader,
    exclusions: &Exclusions,
) -> StorageResult<()> {
    let mut periods = Vec::new();
    for gap in feed.list_gaps().into_iter().rev().take(MAX_GAP_COUNT) {
        periods.extend(log.list_signed_periods(gap, MAX_CHECKPOINT_COUNT - periods.len())?);
    }
    for period in periods {
        if !exclusions.contains_period(period)
            && let Some(checkpoint) = log.read_checkpoint(period)?
        {
            feed.publish_checkpoint(checkpoint);
        }
    }
    Ok(())
}

/// Starts a thread that runs until the process ends.
pub(crate) fn start_feed_backfill(feed: CheckpointFeed, frontend: Frontend) -> std::io::Result<()> {
    let run_polls = move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            if (frontend.get_status().restrictions).has_capability(Capability::PassHealthCheck)
                && let Some(governance) = frontend.get_governance()
                && let Err(error) = publish_stored_checkpoints(
                    &feed,
                    &frontend.get_log(),
                    governance.get_exclusions(),
                )
            {
                tracing::warn!(%error, "cannot read the checkpoints that the streams lack");
            }
        }
    };
    let builder = std::thread::Builder::new().name("feed-backfill".to_owned());
    builder.spawn(run_polls).map(drop)
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, StreamExt};

    use super::*;
    use crate::log_fixtures::{Disks, build_checkpoint};

    #[tokio::test]
    async fn stream_each_stored_checkpoint_of_a_long_gap_once() {
        let (feed, log) = (
            CheckpointFeed::default(),
            Disks::default().write_rounds(402),
        );
        feed.publish_checkpoint(build_checkpoint(10));
        let mut stream = feed.build_stream_response().into_body().into_data_stream();
        for period in [400, 399, 200] {
            feed.publish_checkpoint(build_checkpoint(period));
        }
        let mut text = String::new();
        for _ in 0..5 {
            publish_stored_checkpoints(&feed, &log.get_reader(), &Exclusions::default()).unwrap();
            while let Some(chunk) = tokio::task::unconstrained(stream.next()).now_or_never() {
                text += str::from_utf8(&chunk.unwrap().unwrap()).unwrap();
            }
        }
        let ids = text.lines().filter_map(|line| line.strip_prefix("id: "));
        let mut periods = Vec::from_iter(ids.map(|id| id.parse::<u64>().unwrap()));
        periods.sort_unstable();
        assert_eq!(periods, Vec::from_iter(10..=400));
    }
}
