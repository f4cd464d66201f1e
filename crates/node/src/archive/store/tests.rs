use std::{io::Write, process::Command, thread};

use axum::{Router, http::StatusCode, routing::get};
use vidalia_storage::MemoryArchive;
use vidalia_types::Height;

use super::*;
use crate::log_fixtures::Disks;

/// Names the file from which `faketime` reads the offset of all clocks.
const CLOCK_OFFSET_VARIABLE: &str = "FAKETIME_TIMESTAMP_FILE";

/// Returns an archive in a mock bucket that answers with `status` for all objects but the marker.
fn open_mock_bucket(status: StatusCode) -> ObjectArchive {
    let router = Router::new()
        .route(&format!("/bucket/{MARKER_KEY}"), get(MARKER_CONTENT))
        .fallback(status);
    open_routed_bucket(router, true)
}

fn open_routed_bucket(router: Router, is_in_use: bool) -> ObjectArchive {
    let mut archive = ObjectArchive::open("file:///unused", is_in_use).unwrap();
    let listener = (archive.runtime).block_on(tokio::net::TcpListener::bind("127.0.0.1:0"));
    let listener = listener.unwrap();
    let bucket = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_access_key_id("id")
        .with_secret_access_key("key")
        .with_bucket_name("bucket")
        .with_retry(RetryConfig {
            max_retries: 0,
            ..RetryConfig::default()
        });
    (archive.runtime).spawn(crate::http::serve_http(
        listener,
        router,
        Default::default(),
        std::future::pending(),
    ));
    (archive.store, archive.directory) = (Arc::new(bucket.build().unwrap()), None);
    archive
}

#[test]
fn create_marker_after_a_conflict_that_wrote_nothing() {
    let put_count = Arc::new(std::sync::atomic::AtomicUsize::new(0));
    let observed_count = put_count.clone();
    let handle_put = async move || match put_count.fetch_add(1, Ordering::Relaxed) {
        0 => (StatusCode::CONFLICT, [("etag", "1")]),
        _ => (StatusCode::OK, [("etag", "1")]),
    };
    let handle_get = async move || match observed_count.load(Ordering::Relaxed) {
        0 | 1 => Err(StatusCode::NOT_FOUND),
        _ => Ok(MARKER_CONTENT),
    };
    let route = get(handle_get).put(handle_put);
    let router = Router::new().route(&format!("/bucket/{MARKER_KEY}"), route);
    let archive = open_routed_bucket(router, false);
    assert!(archive.prepare_upload().is_err());
    archive.prepare_upload().unwrap();
}

#[test]
fn report_throttled_object_as_unavailable_and_missing_one_as_corrupt() {
    for (status, is_corrupt) in [
        (503, false),
        (500, false),
        (429, false),
        (403, false),
        (404, true),
    ] {
        let archive = open_mock_bucket(status.try_into().unwrap());
        let error = archive.read_object("segment", 0..10).unwrap_err();
        assert_eq!(error.is_corruption(), is_corrupt, "{error}");
        archive.check_marker().unwrap();
    }
}

/// Newcomers require only the blocks that some member claims, and a member claims none in a gap.
#[test]
fn keep_claiming_blocks_of_a_bucket_that_keeps_throttling() {
    let (disks, store) = (Disks::default(), Arc::<MemoryArchive>::default());
    let maintenance = disks.write_rounds(40).get_maintenance();
    maintenance.set_archive_store(store.clone());
    maintenance.move_below(Height(38)).unwrap();
    maintenance.archive_oldest_segment().unwrap().unwrap();

    let bucket = Arc::new(open_mock_bucket(StatusCode::SERVICE_UNAVAILABLE));
    let (log, _) = disks.open_log().unwrap();
    log.get_maintenance().set_archive_store(bucket.clone());
    let reader = log.get_reader();
    let (key, _) = store.lock_state().objects.pop_first().unwrap();
    let start = Instant::now();
    for hour_count in 0..100 {
        if let Some(path) = env::var_os(CLOCK_OFFSET_VARIABLE) {
            let mut file = tempfile::NamedTempFile::new().unwrap();
            write!(file, "+{hour_count}h").unwrap();
            file.persist(path).unwrap();
            assert!(start.elapsed().as_secs() >= hour_count * 3_600);
        }
        let error = reader.read_batches(Height(1)).unwrap_err();
        assert!(error.to_string().contains(&key), "{error}");
        assert_eq!(reader.list_gaps(), []);
    }
}

/// Runs the previous test in a process whose clocks advance by one hour for each read.
#[test]
#[ignore = "needs the program faketime"]
fn keep_claiming_blocks_of_a_bucket_that_throttles_for_days() {
    let offset_file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&offset_file, "+0h").unwrap();
    let output = Command::new("faketime")
        .args(["-m", "now", "env", "-u", "FAKETIME", "FAKETIME_NO_CACHE=1"])
        .arg(env::current_exe().unwrap())
        .arg("keep_claiming_blocks_of_a_bucket_that_keeps_throttling")
        .env(CLOCK_OFFSET_VARIABLE, offset_file.path())
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains("ok. 1 passed"), "{output:?}");
}

#[test]
fn use_directory_again_although_earlier_calls_never_return() {
    let directory = tempfile::tempdir().unwrap();
    let marker = directory.path().join(MARKER_KEY);
    // Opening a named pipe without a writer blocks, also after its removal.
    rustix::fs::mkfifoat(rustix::fs::CWD, &marker, rustix::fs::Mode::RUSR).unwrap();
    let url = format!("file://{}", directory.path().display());
    let archive = ObjectArchive::open(&url, true).unwrap();
    thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| archive.check_marker().unwrap_err());
        }
    });
    fs::remove_file(&marker).unwrap();
    fs::write(&marker, MARKER_CONTENT).unwrap();
    archive.check_marker().unwrap();
    assert_eq!(archive.read_object(MARKER_KEY, 0..6).unwrap(), b"format");
}
