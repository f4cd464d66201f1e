//! The webhooks of one state directory.

mod delivery;
mod destination;
mod state_record;
mod store;

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File, TryLockError},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::task::{AbortHandle, block_in_place};
use vidalia_client::Client;
use vidalia_system::files::FileError;
use vidalia_types::AccountId;

pub use self::{
    delivery::WebhookEvent,
    destination::{Destination, WebhookOrigin},
    store::{WebhookName, WebhookStatus},
};
use self::{
    delivery::deliver_events,
    destination::Sender,
    state_record::StateRecord,
    store::{StoredWebhook, Webhook},
};
use crate::error::{ApiError, ApiResult, ErrorCode};

/// Each reads the feed by itself.
const MAX_WEBHOOKS: usize = 64;

pub struct WebhookOptions<'a> {
    /// Created by the first start. One process at a time can use it.
    pub directory: &'a Path,
    /// A file beside it records that start.
    pub token_file: &'a Path,
    pub origins: Vec<WebhookOrigin>,
}

type Entries = BTreeMap<WebhookName, (Arc<Webhook>, AbortHandle)>;

/// No method awaits, so a caller that disconnects cannot leave a change half done.
pub struct Webhooks {
    client: Client,
    sender: Arc<Sender>,
    directory: PathBuf,
    locked_directory: File,
    entries: Mutex<Entries>,
}

/// Creates and locks `directory`, and lists its files.
fn open_directory(directory: &Path) -> io::Result<(File, Vec<PathBuf>)> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    // The entries of the new directories must be durable too.
    for ancestor in directory.canonicalize()?.ancestors().skip(1).take(2) {
        File::open(ancestor).and_then(|file| file.sync_all()).ok();
    }
    let file = File::open(directory)?;
    file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::other("another gateway uses this directory"),
        TryLockError::Error(error) => error,
    })?;
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    Ok((file, paths.collect::<io::Result<_>>()?))
}

fn build_unknown_error(name: &WebhookName) -> ApiError {
    ApiError::new(
        ErrorCode::NotFound,
        format!("webhook {} does not exist", name.0),
    )
}

impl Webhooks {
    /// Resumes the stored webhooks. A damaged file is an error, because its changes would be skipped.
    pub fn start(client: Client, options: WebhookOptions) -> Result<Self, FileError> {
        let directory = options.directory.join("webhooks");
        let record = StateRecord::new(options.token_file, &directory)?;
        record.check_directory()?;
        let (locked_directory, paths) =
            open_directory(&directory).map_err(|cause| FileError::new(&directory, cause))?;
        record.store_record();
        let sender =
            Sender::new(options.origins).map_err(|cause| FileError::new(&directory, cause))?;
        let webhooks = Self {
            client,
            sender: sender.into(),
            directory,
            locked_directory,
            entries: Mutex::default(),
        };
        let mut loaded = Vec::new();
        for path in paths {
            let file_name = path.file_name().unwrap_or_default().to_string_lossy();
            if let Some(name) = file_name.strip_suffix(".json") {
                let name = WebhookName::try_from(name.to_owned())
                    .map_err(|cause| FileError::new(&path, cause))?;
                loaded.push((name, StoredWebhook::load_file(&path)?));
            } else if file_name.starts_with(".tmp") {
                // A write that was interrupted.
                fs::remove_file(&path).ok();
            }
        }
        for (name, stored) in loaded {
            webhooks.spawn_delivery(&mut webhooks.entries.lock(), &name, stored);
        }
        Ok(webhooks)
    }

    fn get_path(&self, name: &WebhookName) -> PathBuf {
        self.directory.join(format!("{}.json", name.0))
    }

    fn spawn_delivery(
        &self,
        entries: &mut Entries,
        name: &WebhookName,
        stored: StoredWebhook,
    ) -> WebhookStatus {
        let webhook = Arc::new(Webhook::new(name.clone(), self.get_path(name), stored));
        let status = webhook.get_status();
        let task = tokio::spawn(deliver_events(
            self.client.clone(),
            self.sender.clone(),
            webhook.clone(),
        ));
        entries.insert(name.clone(), (webhook, task.abort_handle()));
        status
    }

    /// Returns `None` if webhook `name` does not exist, and can be created.
    fn update_entry(
        &self,
        entries: &Entries,
        name: &WebhookName,
        account: AccountId,
        destination: &Destination,
    ) -> ApiResult<Option<WebhookStatus>> {
        self.sender.parse_destination(destination)?;
        let refuse_call = |message| Err(ApiError::new(ErrorCode::Refused, message));
        let Some((webhook, _)) = entries.get(name) else {
            return match entries.len() < MAX_WEBHOOKS {
                true => Ok(None),
                false => refuse_call(format!(
                    "the gateway has {MAX_WEBHOOKS} webhooks, which is the limit"
                )),
            };
        };
        let stored_account = webhook.state.lock().stored.account;
        if stored_account != account {
            return refuse_call(format!(
                "webhook {} follows account {stored_account}; delete it first",
                name.0
            ));
        }
        (webhook.update_file(|stored| stored.destination = destination.clone()))
            .map_err(ApiError::from_internal)?;
        webhook.retry_signal.notify_one();
        Ok(Some(webhook.get_status()))
    }

    /// Replaces the destination of webhook `name`, if it exists.
    pub fn try_update_webhook(
        &self,
        name: &WebhookName,
        account: AccountId,
        destination: &Destination,
    ) -> ApiResult<Option<WebhookStatus>> {
        block_in_place(|| self.update_entry(&self.entries.lock(), name, account, destination))
    }

    /// Creates webhook `name` at `cursor`, unless a concurrent call has done so.
    pub fn create_webhook(
        &self,
        name: &WebhookName,
        account: AccountId,
        destination: &Destination,
        cursor: String,
    ) -> ApiResult<WebhookStatus> {
        block_in_place(|| {
            let mut entries = self.entries.lock();
            if let Some(status) = self.update_entry(&entries, name, account, destination)? {
                return Ok(status);
            }
            let stored = StoredWebhook::new(account, destination.clone(), cursor);
            stored
                .save_file(&self.get_path(name))
                .map_err(ApiError::from_internal)?;
            Ok(self.spawn_delivery(&mut entries, name, stored))
        })
    }

    pub fn delete_webhook(&self, name: &WebhookName) -> ApiResult<WebhookStatus> {
        block_in_place(|| {
            let mut entries = self.entries.lock();
            let (webhook, task) = entries
                .get(name)
                .cloned()
                .ok_or_else(|| build_unknown_error(name))?;
            webhook.remove_file().map_err(ApiError::from_internal)?;
            task.abort();
            entries.remove(name);
            self.locked_directory
                .sync_all()
                .map_err(ApiError::from_internal)?;
            Ok(webhook.get_status())
        })
    }

    pub fn get_status(&self, name: &WebhookName) -> ApiResult<WebhookStatus> {
        let status = block_in_place(|| Some(self.entries.lock().get(name)?.0.get_status()));
        status.ok_or_else(|| build_unknown_error(name))
    }

    pub fn list_statuses(&self) -> Vec<WebhookStatus> {
        block_in_place(|| {
            Vec::from_iter(
                self.entries
                    .lock()
                    .values()
                    .map(|(webhook, _)| webhook.get_status()),
            )
        })
    }
}
