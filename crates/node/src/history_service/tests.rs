//! History queries that do not return, and pauses of the index.

use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::time::timeout;
use vidalia_storage::DiskFileSystem;
use vidalia_types::RegistryId;

use super::*;
use crate::log_fixtures::Disks;

fn start_service() -> HistoryService {
    let disks = Disks::default();
    let log = disks.write_rounds(4).get_reader();
    let frontend = Frontend::new(RegistryId([0; 32]), log, [0; 32]);
    HistoryService::start(frontend, Arc::new(disks.bulk), &QueriesConfig::default()).unwrap()
}

fn is_stall_reported(service: &HistoryService) -> bool {
    let state = service.frontend.get_serving_state(Default::default());
    serde_json::to_string(&state)
        .unwrap()
        .contains("reads_stalled")
}

#[tokio::test]
async fn fail_history_query_that_waits_for_a_hung_disk() {
    let (service, directory) = (start_service(), tempfile::tempdir().unwrap());
    // Opening a FIFO blocks until it has a writer.
    let path = directory.path().join("segment");
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let disk = Arc::new(DiskFileSystem::open(&directory).unwrap());
    let query = service.run_query(move || Ok(disk.open_file("segment")?.is_some()));
    let response =
        (timeout(Duration::from_secs(30), query).await).expect("the query has no timeout");
    assert_eq!(response.unwrap_err().0.code, ErrorCode::NotReady);
    assert!(is_stall_reported(&service));
    std::fs::write(path, []).unwrap();
    let wait_for_recovery = async {
        while is_stall_reported(&service) {
            sleep(CATCH_UP_INTERVAL).await;
        }
    };
    timeout(Duration::from_secs(30), wait_for_recovery)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn keep_waiting_for_a_long_query_that_waits_for_no_disk() {
    let (service, is_released) = (start_service(), Arc::new(OnceLock::new()));
    let receiver = is_released.clone();
    let query = service.run_query(move || Ok(*receiver.wait()));
    assert!(timeout(Duration::from_secs(600), query).await.is_err());
    assert!(!is_stall_reported(&service));
    is_released.set(true).unwrap();
}

/// Returns the checks of a saturation that lasts for five, and whether a later pause is possible.
fn count_saturation_checks(max_duration: Duration, has_query: bool) -> (u32, bool) {
    let check_count = std::cell::Cell::new(0);
    let mut deadline = Some(std::time::Instant::now() + max_duration);
    let is_saturated = || check_count.replace(check_count.get() + 1) < 5;
    defer_maintenance(&mut deadline, &has_query.into(), is_saturated);
    (check_count.get(), deadline.is_some())
}

#[test]
fn defer_maintenance_until_the_saturation_ends_or_a_query_or_the_deadline_comes() {
    assert_eq!(count_saturation_checks(MAX_DEFERRAL, false), (6, true));
    assert_eq!(count_saturation_checks(MAX_DEFERRAL, true), (0, false));
    let actual = count_saturation_checks(2 * DEFERRAL_STEP, false);
    assert!(matches!(actual, (..=2, false)), "{actual:?}");
}
