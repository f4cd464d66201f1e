//! A directory or an S3 bucket as an [`ArchiveStore`].
//!
//! After a read that times out, or fails while the marker does, all reads fail at once until `check_marker` succeeds. An archive that hangs
//! therefore delays each thread of the operator by one timeout at most.

use std::{
    env, fs, io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};

use object_store::{
    ClientOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3Builder, Checksum},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use url::Url;
use vidalia_storage::{ArchiveStore, StorageError, StorageResult};

use super::failures::HungCalls;
use crate::jobs::lower_thread_priority;

/// An object that tells a lost segment from an unmounted directory or a wrong URL.
const MARKER_KEY: &str = "vidalia-archive";
const MARKER_CONTENT: &[u8] = b"format version 1\n";
/// An operation may take this long, plus the time of its bytes at `MIN_BYTES_PER_MS`.
const BASE_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_BYTES_PER_MS: u64 = 500;
/// Exceeds the number of calls that `HungCalls` allows in ten years.
const MAX_BLOCKING_THREADS: usize = 512;

/// An `archive_url` that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveSetupError {
    #[error(
        "archive_url must be file:///PATH or s3://BUCKET/PREFIX, without a user, port or query"
    )]
    Url,
    #[error("an s3:// archive_url needs the environment variable {0}")]
    MissingVariable(&'static str),
    #[error("the S3 endpoint must be an http:// or https:// URL, got {0:?}")]
    Endpoint(String),
    #[error("cannot open archive_url: {0}")]
    Store(#[from] object_store::Error),
    #[error("cannot start the threads of the archive: {0}")]
    Io(#[from] io::Error),
}

#[derive(Debug)]
pub struct ObjectArchive {
    store: Arc<dyn ObjectStore>,
    /// The path of a `file://` archive.
    directory: Option<PathBuf>,
    runtime: Handle,
    /// Whether the marker must exist already.
    is_in_use: AtomicBool,
    outage: Mutex<Option<String>>,
    hung_calls: Mutex<Option<HungCalls>>,
}

fn read_variable(name: &'static str) -> Result<String, ArchiveSetupError> {
    // The values go into HTTP headers, and the library panics at one that is not valid there.
    let is_valid =
        |value: &String| !value.is_empty() && value.bytes().all(|byte| byte.is_ascii_graphic());
    (env::var(name).ok().filter(is_valid)).ok_or(ArchiveSetupError::MissingVariable(name))
}

/// The keys are required, because the library would otherwise ask a cloud's metadata service.
fn open_bucket(bucket: &str) -> Result<Box<dyn ObjectStore>, ArchiveSetupError> {
    let mut builder = AmazonS3Builder::new()
        .with_access_key_id(read_variable("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(read_variable("AWS_SECRET_ACCESS_KEY")?)
        .with_bucket_name(bucket)
        // A bucket with a default Object Lock retention refuses an upload without a checksum.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_retry(RetryConfig {
            max_retries: 2,
            ..RetryConfig::default()
        });
    if env::var_os("AWS_SESSION_TOKEN").is_some_and(|token| !token.is_empty()) {
        builder = builder.with_token(read_variable("AWS_SESSION_TOKEN")?);
    }
    if let Ok(region) = read_variable("AWS_REGION") {
        builder = builder.with_region(region);
    }
    let mut options = ClientOptions::new().with_timeout_disabled();
    if let Ok(endpoint) = read_variable("AWS_ENDPOINT_URL").or(read_variable("AWS_ENDPOINT")) {
        let url = Url::parse(&endpoint)
            .ok()
            .filter(|url| ["http", "https"].contains(&url.scheme()));
        let url = url.ok_or(ArchiveSetupError::Endpoint(endpoint))?;
        let is_plain = url.scheme() == "http";
        options = options
            .with_allow_http(is_plain)
            .with_no_system_certificates(is_plain);
        builder = builder.with_endpoint(url);
    }
    Ok(Box::new(builder.with_client_options(options).build()?))
}

/// Runs `operation` on a thread that may block.
async fn run_blocking(
    operation: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> object_store::Result<()> {
    (tokio::task::spawn_blocking(operation).await?).map_err(|error| object_store::Error::Generic {
        store: "LocalFileSystem",
        source: error.into(),
    })
}

/// Durably creates the object `path` in `directory` unless it exists. The library's `PutMode::Create`
/// needs hard links, and syncs no directory for an object that an interrupted upload has left.
async fn put_file(
    store: Arc<dyn ObjectStore>,
    (directory, path): (PathBuf, Path),
    content: Vec<u8>,
) -> object_store::Result<()> {
    match store.head(&path).await {
        // A key determines its content, so a concurrent writer would store the same bytes.
        Err(object_store::Error::NotFound { .. }) => _ = store.put(&path, content.into()).await?,
        result => _ = result?,
    }
    run_blocking(move || {
        let file = directory.join(path.as_ref());
        (file.ancestors().skip(1).take(path.parts().count()))
            .try_for_each(|parent| fs::File::open(parent)?.sync_all())
    })
    .await
}

impl ObjectArchive {
    /// Prepares access to `url`, and sends nothing. `is_in_use` says whether it holds segments.
    pub fn open(url: &str, is_in_use: bool) -> Result<Self, ArchiveSetupError> {
        let is_plain = |parsed: &Url| {
            url.contains("://")
                && parsed.authority() == parsed.host_str().unwrap_or_default()
                && parsed.query().or(parsed.fragment()).is_none()
        };
        let url = Url::parse(url)
            .ok()
            .filter(is_plain)
            .ok_or(ArchiveSetupError::Url)?;
        let prefix = Path::from_url_path(url.path()).map_err(|_| ArchiveSetupError::Url)?;
        let store = match (url.scheme(), url.host_str()) {
            ("file", None) if url.path() != "/" => {
                Box::new(LocalFileSystem::new().with_fsync(true))
            }
            ("s3", Some(bucket)) => open_bucket(bucket)?,
            _ => return Err(ArchiveSetupError::Url),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .thread_name("archive")
            .on_thread_start(lower_thread_priority)
            .enable_all()
            .build()?;
        Ok(Self {
            store: Arc::new(PrefixStore::new(store, prefix)),
            directory: url.to_file_path().ok().filter(|_| url.scheme() == "file"),
            // Dropping it would wait for any call on a file system that hangs.
            runtime: Box::leak(Box::new(runtime)).handle().clone(),
            is_in_use: is_in_use.into(),
            outage: Mutex::default(),
            hung_calls: Mutex::default(),
        })
    }

    /// Returns whether the archive may hold history.
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Ordering::Relaxed)
    }

    /// Returns why reads are being refused.
    pub fn get_outage(&self) -> Option<String> {
        self.outage.lock().clone()
    }

    /// Checks that the marker can be read or, before the first use, that the directory or the
    /// bucket exists. Success ends an outage.
    pub fn check_marker(&self) -> StorageResult<()> {
        let result = self.run_operation(MARKER_KEY, 0, async |store, path| {
            match store.get(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(false),
                result => result?.bytes().await.map(|_| true),
            }
        });
        let result = result.and_then(|has_marker| match has_marker {
            true => Ok(()),
            false if self.is_in_use() => Err(format!(
                "it lacks the object {MARKER_KEY}; check archive_url and its mount"
            )),
            false => self.check_location(),
        });
        result.map_err(|reason| self.start_outage(reason))?;
        if self.outage.lock().take().is_some() {
            tracing::info!("the archive is available again");
        }
        Ok(())
    }

    /// Like `check_marker`, after creating the marker at the first use. Some stores create a bucket
    /// with its first object, but a missing directory may be a file system that is not mounted.
    pub(super) fn prepare_upload(&self) -> StorageResult<()> {
        if !self.is_in_use() {
            (self
                .directory
                .iter()
                .try_for_each(|_| self.check_location()))
            .and_then(|()| self.put_object(MARKER_KEY, MARKER_CONTENT.to_vec()))
            // S3 also reports a conflict with an unfinished write as an existing object.
            .and_then(|()| {
                self.run_operation(MARKER_KEY, 0, async |store, path| store.head(&path).await)
            })
            .map_err(|reason| self.start_outage(reason))?;
            self.is_in_use.store(true, Ordering::Relaxed);
        }
        self.check_marker()
    }

    /// Checks that the directory or the bucket exists.
    fn check_location(&self) -> Result<(), String> {
        let directory = self.directory.clone();
        self.run_operation(MARKER_KEY, 0, async |store, path| {
            let Some(directory) = directory else {
                return store.list_with_delimiter(Some(&path)).await.map(drop);
            };
            run_blocking(move || match directory.is_dir() {
                true => Ok(()),
                false => Err(io::Error::other(format!(
                    "{} is not a directory; mount it, or create it",
                    directory.display()
                ))),
            })
            .await
        })
    }

    fn start_outage(&self, reason: String) -> StorageError {
        if self.outage.lock().replace(reason.clone()).is_none() {
            tracing::warn!(reason, "the archive is unavailable");
        }
        StorageError::from_unavailability(reason)
    }

    /// Blocks until `operation` on the object `key`, which transfers `byte_count`, has ended.
    fn run_operation<T: Send + 'static, F>(
        &self,
        key: &str,
        byte_count: u64,
        operation: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<T, String>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let start = Instant::now();
        if (self.hung_calls.lock().as_ref()).is_some_and(|calls| !calls.allows_call(start)) {
            return Err("no answer to an earlier call".to_owned());
        }
        let timeout = BASE_TIMEOUT + Duration::from_millis(byte_count / MIN_BYTES_PER_MS);
        let (future, (sender, receiver)) =
            (operation(self.store.clone(), key.into()), mpsc::channel());
        let task = self
            .runtime
            .spawn(async move { sender.send(future.await).ok() });
        let result = receiver.recv_timeout(timeout);
        let mut hung_calls = self.hung_calls.lock();
        let first_start = hung_calls.take().map_or(start, |calls| calls.first_start);
        if result.is_err() && self.directory.is_some() {
            *hung_calls = Some(HungCalls {
                first_start,
                last_start: start,
                last_task: task.abort_handle(),
            });
        } else {
            task.abort();
        }
        (result.map_err(|_| format!("no answer within {timeout:.1?}"))?)
            .map_err(|error| error.to_string())
    }

    fn put_object(&self, key: &str, content: Vec<u8>) -> Result<(), String> {
        let directory = self.directory.clone();
        self.run_operation(key, content.len() as u64, async |store, path| {
            if let Some(directory) = directory {
                return put_file(store, (directory, path), content).await;
            }
            match store
                .put_opts(&path, content.into(), PutMode::Create.into())
                .await
            {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                result => result.map(drop),
            }
        })
    }

    /// Returns the bytes `range` of the object `key`, or the error with which the store answers.
    fn fetch_range(
        &self,
        key: &str,
        range: Range<u64>,
    ) -> StorageResult<object_store::Result<Vec<u8>>> {
        let result = self.run_operation(key, range.end - range.start, async |store, path| {
            Ok(store.get_range(&path, range).await.map(Vec::from))
        });
        result.map_err(|reason| self.start_outage(reason))
    }

    /// Returns whether the store states that the object `key` is missing or ends before `end`.
    fn is_range_missing(&self, key: &str, end: u64) -> bool {
        let result = self.run_operation(key, 0, async move |store, path| {
            match store.head(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(true),
                result => Ok(result?.size < end),
            }
        });
        result == Ok(true)
    }
}

impl ArchiveStore for ObjectArchive {
    fn create_object(&self, key: &str, content: Vec<u8>) -> StorageResult<()> {
        self.prepare_upload()?;
        self.put_object(key, content)
            .map_err(StorageError::from_unavailability)
    }

    /// An object is corrupt if it fails twice, and the marker is readable after each failure. A
    /// bucket's errors can be transient, so there it must also be missing or short.
    fn read_object(&self, key: &str, range: Range<u64>) -> StorageResult<Vec<u8>> {
        if let Some(reason) = self.get_outage() {
            return Err(StorageError::from_unavailability(reason));
        }
        if let Ok(bytes) = self.fetch_range(key, range.clone())? {
            return Ok(bytes);
        }
        self.check_marker()?;
        self.fetch_range(key, range.clone())?.or_else(|error| {
            self.check_marker()?;
            if self.directory.is_none() && !self.is_range_missing(key, range.end) {
                return Err(StorageError::from_unavailability(format!(
                    "cannot read the object {key}: {error}"
                )));
            }
            let name = format!("archive object {key}");
            Err(StorageError::from_corruption(name, error))
        })
    }
}

#[cfg(test)]
mod tests;
