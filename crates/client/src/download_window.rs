//! The pages of one download that are in flight together. On a slow link, many pages and their
//! hedges would all exceed the timeout.

use std::{cell::Cell, time::Duration};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

const MAX_WINDOW_PAGES: usize = 8;
/// A page whose body arrives faster widens the window by one page, and a slower one narrows it. The wait
/// for its head uses no bandwidth. It is below the 5 s after which an arriving response is hedged.
const TARGET_PAGE_DURATION: Duration = Duration::from_secs(4);

tokio::task_local! {
    /// The time for which large responses of the current page have been arriving.
    static TRANSFER_DURATION: Cell<Duration>;
}

/// Adds `duration` to the transfer of the current page, if there is one.
pub(crate) fn record_transfer(duration: Duration) {
    (TRANSFER_DURATION.try_with(|sum| sum.set(sum.get() + duration))).ok();
}

/// The window of one download, which starts with one page.
pub struct DownloadWindow {
    permits: Semaphore,
    page_count: Mutex<usize>,
    max_page_count: usize,
}

impl Default for DownloadWindow {
    fn default() -> Self {
        Self::new(MAX_WINDOW_PAGES)
    }
}

impl DownloadWindow {
    pub fn new(max_page_count: usize) -> Self {
        Self {
            permits: Semaphore::new(1),
            page_count: Mutex::new(1),
            max_page_count,
        }
    }

    /// Runs `fetch` once the window has room.
    pub async fn run_page<T>(&self, fetch: impl Future<Output = T>) -> T {
        let permit = self.permits.acquire().await.expect("it is never closed");
        let measure_page = async { (fetch.await, TRANSFER_DURATION.with(Cell::get)) };
        let (result, duration) = TRANSFER_DURATION.scope(Cell::default(), measure_page).await;
        let is_fast = duration < TARGET_PAGE_DURATION;
        let mut page_count = self.page_count.lock();
        if is_fast && *page_count < self.max_page_count {
            *page_count += 1;
            self.permits.add_permits(1);
        } else if !is_fast && *page_count > 1 {
            *page_count -= 1;
            permit.forget();
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn fetch_pages_concurrently_if_only_their_latency_is_high() {
        let (window, started_at) = (DownloadWindow::default(), Instant::now());
        let latency = TARGET_PAGE_DURATION + Duration::from_millis(200);
        let pages = (0..24).map(|_| window.run_page(async { tokio::time::sleep(latency).await }));
        futures_util::future::join_all(pages).await;
        assert!(started_at.elapsed() < Duration::from_secs(64));
    }

    #[tokio::test(start_paused = true)]
    async fn fetch_one_page_at_a_time_if_their_transfer_is_slow() {
        let (window, started_at) = (DownloadWindow::default(), Instant::now());
        let transfer_page = async || {
            tokio::time::sleep(TARGET_PAGE_DURATION).await;
            record_transfer(TARGET_PAGE_DURATION);
        };
        futures_util::future::join_all((0..5).map(|_| window.run_page(transfer_page()))).await;
        assert_eq!(started_at.elapsed(), 5 * TARGET_PAGE_DURATION);
    }
}
