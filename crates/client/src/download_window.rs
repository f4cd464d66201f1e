//! The pages of one download that are in flight together. On a slow link, many pages and their
//! hedges would all exceed the timeout.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

use crate::Client;

const MAX_WINDOW_PAGES: usize = 8;
/// A faster page widens the window by one page, and a slower one narrows it. It is below the 5 s after
/// which an arriving response is hedged.
const TARGET_PAGE_DURATION: Duration = Duration::from_secs(4);

/// The window of one download, which starts with one page.
pub struct DownloadWindow {
    permits: Semaphore,
    page_count: Mutex<usize>,
    min_page_duration: Mutex<Duration>,
    /// Two pages of this duration and a hedge can share a link within the timeout.
    max_target_duration: Duration,
}

impl DownloadWindow {
    /// Creates the window for pages that `client` reads.
    pub fn new(client: &Client) -> Self {
        let options = client.options;
        Self {
            permits: Semaphore::new(1),
            page_count: Mutex::new(1),
            min_page_duration: Mutex::new(Duration::MAX),
            max_target_duration: (options.read_timeout + options.max_timeout_extension) / 3,
        }
    }

    /// Returns whether a page that took `duration` widens the window. One that is about as fast as the
    /// fastest did not compete with others for the link.
    fn record_duration(&self, duration: Duration) -> bool {
        let mut minimum = self.min_page_duration.lock();
        *minimum = duration.min(*minimum);
        duration < TARGET_PAGE_DURATION.max(self.max_target_duration.min(*minimum * 5 / 4))
    }

    /// Runs `fetch` once the window has room.
    pub async fn run_page<T>(&self, fetch: impl Future<Output = T>) -> T {
        let permit = self.permits.acquire().await.expect("it is never closed");
        let started_at = Instant::now();
        let result = fetch.await;
        let is_fast = self.record_duration(started_at.elapsed());
        let mut page_count = self.page_count.lock();
        if is_fast && *page_count < MAX_WINDOW_PAGES {
            *page_count += 1;
            self.permits.add_permits(1);
        } else if !is_fast && *page_count > 1 {
            *page_count -= 1;
            permit.forget();
        }
        result
    }
}
