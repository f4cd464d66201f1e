//! The download window with pages that are slow for their latency, or for the bandwidth.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};
use vidalia_client::DownloadWindow;

use crate::mock::{Behavior, Cluster};

const PAGE_DURATION: Duration = Duration::from_millis(4_200);

async fn create_window() -> DownloadWindow {
    DownloadWindow::new(&Cluster::start(1, 0, Behavior::Honest).await.client)
}

#[tokio::test(start_paused = true)]
async fn fetch_pages_concurrently_if_only_their_latency_is_high() {
    let (window, started_at) = (create_window().await, Instant::now());
    join_all((0..24).map(|_| window.run_page(async { sleep(PAGE_DURATION).await }))).await;
    assert!(started_at.elapsed() < Duration::from_secs(30));
}

#[tokio::test(start_paused = true)]
async fn fetch_at_most_two_slow_pages_that_share_a_link() {
    let (window, link) = (create_window().await, Mutex::new(()));
    let fetch_page = async || {
        let started_at = Instant::now();
        for _ in 0..42 {
            let _link = link.lock().await;
            sleep(PAGE_DURATION / 42).await;
        }
        started_at.elapsed()
    };
    let durations = join_all((0..24).map(|_| window.run_page(fetch_page()))).await;
    assert_eq!(durations.into_iter().max(), Some(2 * PAGE_DURATION));
}
