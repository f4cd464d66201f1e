//! A directory or an S3 bucket as an [`ArchiveStore`].
//!
//! After a failed read, all reads fail at once until `check_marker` succeeds. An archive that hangs
//! therefore delays each thread of the operator by one timeout at most.

use std::{
    env, io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    time::Duration,
};

use object_store::{
    ClientOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, aws::AmazonS3Builder,
    local::LocalFileSystem, path::Path, prefix::PrefixStore,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use url::Url;
use vidalia_storage::{ArchiveStore, StorageError, StorageResult};

use crate::jobs::lower_thread_priority;

/// An object that tells a lost segment from an unmounted directory or a wrong URL.
const MARKER_KEY: &str = "vidalia-archive";
const MARKER_CONTENT: &[u8] = b"format version 1\n";
/// An operation may take this long, plus the time of its bytes at `MIN_BYTES_PER_MS`.
const BASE_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_BYTES_PER_MS: u64 = 500;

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
    runtime: Handle,
    /// Whether the marker must exist already.
    is_in_use: AtomicBool,
    outage: Mutex<Option<String>>,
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
        .with_retry(RetryConfig {
            max_retries: 2,
            ..RetryConfig::default()
        });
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
            .max_blocking_threads(8)
            .thread_name("archive")
            .on_thread_start(lower_thread_priority)
            .enable_all()
            .build()?;
        Ok(Self {
            store: Arc::new(PrefixStore::new(store, prefix)),
            // Dropping it would wait for any call on a file system that hangs.
            runtime: Box::leak(Box::new(runtime)).handle().clone(),
            is_in_use: is_in_use.into(),
            outage: Mutex::default(),
        })
    }

    /// Returns why reads are being refused.
    pub fn get_outage(&self) -> Option<String> {
        self.outage.lock().clone()
    }

    /// Checks that the archive answers and has its marker, if it is in use.
    /// Success ends an outage.
    pub fn check_marker(&self) -> StorageResult<()> {
        if self.fetch_length(MARKER_KEY)?.is_none() && self.is_in_use.load(Ordering::Relaxed) {
            return Err(self.start_outage(format!(
                "it lacks the object {MARKER_KEY}; check archive_url and its mount"
            )));
        }
        if self.outage.lock().take().is_some() {
            tracing::info!("the archive is available again");
        }
        Ok(())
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
        let timeout = BASE_TIMEOUT + Duration::from_millis(byte_count / MIN_BYTES_PER_MS);
        let (future, (sender, receiver)) =
            (operation(self.store.clone(), key.into()), mpsc::channel());
        let task = self
            .runtime
            .spawn(async move { sender.send(future.await).ok() });
        let result = receiver.recv_timeout(timeout);
        task.abort();
        (result.map_err(|_| format!("no answer within {timeout:.1?}"))?)
            .map_err(|error| error.to_string())
    }

    fn put_object(&self, key: &str, content: Vec<u8>) -> Result<(), String> {
        self.run_operation(key, content.len() as u64, async |store, path| {
            match store
                .put_opts(&path, content.into(), PutMode::Create.into())
                .await
            {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                result => result.map(drop),
            }
        })
    }

    /// Returns the length of the object `key`, or `None` if it is missing.
    fn fetch_length(&self, key: &str) -> StorageResult<Option<u64>> {
        let result =
            self.run_operation(key, 0, async |store, path| match store.head(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                result => result.map(|metadata| Some(metadata.size)),
            });
        result.map_err(|reason| self.start_outage(reason))
    }
}

impl ArchiveStore for ObjectArchive {
    fn create_object(&self, key: &str, content: Vec<u8>) -> StorageResult<()> {
        if !self.is_in_use.load(Ordering::Relaxed) {
            (self.put_object(MARKER_KEY, MARKER_CONTENT.to_vec()))
                .map_err(StorageError::from_unavailability)?;
            self.is_in_use.store(true, Ordering::Relaxed);
        }
        self.check_marker()?;
        self.put_object(key, content)
            .map_err(StorageError::from_unavailability)
    }

    fn read_object(&self, key: &str, range: Range<u64>) -> StorageResult<Vec<u8>> {
        if let Some(reason) = self.get_outage() {
            return Err(StorageError::from_unavailability(reason));
        }
        let end = range.end;
        let result = self.run_operation(key, end - range.start, async |store, path| {
            Ok(store.get_range(&path, range).await)
        });
        let error = match result.map_err(|reason| self.start_outage(reason))? {
            Ok(bytes) => return Ok(bytes.into()),
            Err(error) => error,
        };
        // The library has no error kind for a range beyond the end of an object.
        if self.fetch_length(key)? >= Some(end) {
            return Err(self.start_outage(error.to_string()));
        }
        self.check_marker()?;
        Err(StorageError::from_corruption(
            format!("archive object {key}"),
            "it is missing or truncated",
        ))
    }
}
