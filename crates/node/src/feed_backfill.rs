//! Sends the checkpoints that the backfill stores to the streams. The signer obtains only those of
//! recent periods. A stream ends if neither obtains one that may be signed.

use std::time::Duration;

use vidalia_replica::{Capability, Frontend};
use vidalia_storage::{LogReader, StorageResult};
use vidalia_types::{Exclusions, Period};

use crate::http::CheckpointFeed;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Most checkpoints of one poll. They must fit into the queue of a stream.
const MAX_CHECKPOINT_COUNT: usize = 128;
/// Periods after a gap for which streams wait for the signer, if the operator does not backfill.
const SIGNER_TIMEOUT_PERIODS: u64 = 5;
/// The same for a backfill, which lasts for as long as no peer has the checkpoints.
const BACKFILL_TIMEOUT_PERIODS: u64 = 300;

/// Publishes some checkpoints of `log` that `feed` has skipped.
fn publish_stored_checkpoints(
    feed: &CheckpointFeed,
    log: &LogReader,
    exclusions: &Exclusions,
) -> StorageResult<()> {
    let mut periods = Vec::new();
    for gap in feed.list_gaps().into_iter().rev() {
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

/// Abandons the gaps that `frontend` has not filled in time, and cannot prove to be unsigned.
fn abandon_overdue_gaps(feed: &CheckpointFeed, frontend: &Frontend) {
    let latest = feed.get_latest().map(|checkpoint| checkpoint.period);
    let is_repairing = frontend.is_repairing_history();
    feed.abandon_gaps(|gap| {
        let is_overdue = |period_count| latest >= Some(Period(gap.end.0 + period_count));
        (is_overdue(SIGNER_TIMEOUT_PERIODS) && frontend.check_tracking(gap.start).is_err())
            || (is_overdue(BACKFILL_TIMEOUT_PERIODS) && is_repairing)
    });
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
            abandon_overdue_gaps(&feed, &frontend);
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
    async fn fill_a_gap_behind_many_that_stay_empty() {
        let (feed, log) = (CheckpointFeed::default(), Disks::default().write_rounds(20));
        for period in [10, 12, 100, 110, 120, 130, 140, 150] {
            feed.publish_checkpoint(build_checkpoint(period));
        }
        publish_stored_checkpoints(&feed, &log.get_reader(), &Exclusions::default()).unwrap();
        let gaps = feed.list_gaps();
        assert!(gaps[0].start > Period(12), "{gaps:?}");
    }

    #[tokio::test]
    async fn end_only_the_streams_that_began_before_an_abandoned_gap() {
        let feed = CheckpointFeed::default();
        let mut streams = [10, 20].map(|period| {
            feed.publish_checkpoint(build_checkpoint(period));
            feed.build_stream_response().into_body().into_data_stream()
        });
        let mut list_ends = || {
            streams.each_mut().map(|stream| {
                let count = tokio::task::unconstrained(stream.count());
                count.now_or_never().is_some()
            })
        };
        feed.abandon_gaps(|_| false);
        assert_eq!(list_ends(), [false, false]);
        feed.abandon_gaps(|gap| gap.contains(&Period(15)));
        assert_eq!(list_ends(), [true, false]);
    }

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
