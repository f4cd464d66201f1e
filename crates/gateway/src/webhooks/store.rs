//! The file of one webhook, `NAME.json`, which each change replaces atomically and durably.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, task::block_in_place};
use vidalia_system::{
    files::{FileError, read_limited_text, write_file},
    output_file::PRIVATE_MODE,
};
use vidalia_types::{AccountId, Height};

use super::destination::Destination;
use crate::endpoint::format_file;

const WEBHOOK_FILE_VERSION: u8 = 1;
const MAX_FILE_BYTES: u64 = 1 << 30;
const MAX_NAME_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "String")]
#[schemars(inline, !try_from)]
pub struct WebhookName(#[schemars(pattern(r"^[a-z0-9_-]{1,64}$"))] pub String);

impl TryFrom<String> for WebhookName {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let is_valid = (1..=MAX_NAME_BYTES).contains(&text.len())
            && (text.bytes()).all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-'));
        (is_valid.then_some(Self(text))).ok_or(format!(
            "expected a name of 1 to {MAX_NAME_BYTES} of a-z, 0-9, _ and -"
        ))
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredWebhook {
    format_version: u8,
    pub account: AccountId,
    pub destination: Destination,
    /// Random for each event, because `delivered_count` repeats after a restore of this file.
    pub id_prefix: String,
    pub delivered_count: u64,
    /// The body of the next event. It is stored before it is sent, so every attempt has the same one.
    pub pending_event: Option<String>,
    /// The position after `pending_event`.
    pub cursor: String,
    pub height: Option<Height>,
    /// Whether the last event has reported that `cursor` is lost.
    pub is_loss_reported: bool,
}

impl StoredWebhook {
    pub fn new(account: AccountId, destination: Destination, cursor: String) -> Self {
        Self {
            format_version: WEBHOOK_FILE_VERSION,
            account,
            destination,
            id_prefix: String::new(),
            delivered_count: 0,
            pending_event: None,
            cursor,
            height: None,
            is_loss_reported: false,
        }
    }

    /// Makes `body` the next event, under an id that no other event has had.
    pub fn set_pending_event(&mut self, body: String) {
        self.id_prefix = format!("{:032x}", rand::random::<u128>());
        self.pending_event = Some(body);
    }

    pub fn load_file(path: &Path) -> Result<Self, FileError> {
        // The parser's message could quote the secret.
        match serde_json::from_str::<Self>(&read_limited_text(path, MAX_FILE_BYTES)?) {
            Ok(stored) if stored.format_version == WEBHOOK_FILE_VERSION => Ok(stored),
            _ => Err(FileError::new(
                path,
                format!("expected a webhook of format_version {WEBHOOK_FILE_VERSION}"),
            )),
        }
    }

    pub fn save_file(&self, path: &Path) -> Result<(), FileError> {
        block_in_place(|| {
            write_file(
                path,
                format_file(self).as_bytes(),
                PRIVATE_MODE,
                &|_| Ok(()),
            )
        })
    }
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct WebhookStatus {
    name: WebhookName,
    account: AccountId,
    url: String,
    /// The `sequence` of the last event that the receiver has accepted.
    delivered_count: u64,
    has_pending_event: bool,
    /// The block up to which changes have been read.
    height: Option<Height>,
    /// The failures since the last success, and the last of them.
    failure_count: u32,
    last_error: Option<String>,
}

pub struct WebhookState {
    /// Equals the file.
    pub stored: StoredWebhook,
    pub failure_count: u32,
    pub last_error: Option<String>,
    is_deleted: bool,
}

pub struct Webhook {
    pub name: WebhookName,
    pub state: Mutex<WebhookState>,
    /// Ends the wait for the next attempt.
    pub retry_signal: Notify,
    path: PathBuf,
}

impl Webhook {
    pub fn new(name: WebhookName, path: PathBuf, stored: StoredWebhook) -> Self {
        let state = WebhookState {
            stored,
            failure_count: 0,
            last_error: None,
            is_deleted: false,
        };
        Self {
            name,
            state: Mutex::new(state),
            retry_signal: Notify::new(),
            path,
        }
    }

    /// Applies `edit` to the file, and only then to the state.
    pub fn update_file(&self, edit: impl FnOnce(&mut StoredWebhook)) -> Result<(), FileError> {
        let mut state = self.state.lock();
        if state.is_deleted {
            return Err(FileError::new(&self.path, "the webhook is deleted"));
        }
        let mut stored = state.stored.clone();
        edit(&mut stored);
        stored.save_file(&self.path)?;
        state.stored = stored;
        Ok(())
    }

    /// After this, `update_file` cannot restore the file. The caller syncs the directory.
    pub fn remove_file(&self) -> Result<(), FileError> {
        let mut state = self.state.lock();
        std::fs::remove_file(&self.path).map_err(|cause| FileError::new(&self.path, cause))?;
        state.is_deleted = true;
        Ok(())
    }

    pub fn get_status(&self) -> WebhookStatus {
        let state = self.state.lock();
        WebhookStatus {
            name: self.name.clone(),
            account: state.stored.account,
            url: state.stored.destination.url.clone(),
            delivered_count: state.stored.delivered_count,
            has_pending_event: state.stored.pending_event.is_some(),
            height: state.stored.height,
            failure_count: state.failure_count,
            last_error: state.last_error.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cursor::{format_cursor, parse_cursor};

    #[test]
    fn read_and_reproduce_version_1() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data");
        let read_text = |name| std::fs::read_to_string(directory.join(name)).unwrap();
        let stored = StoredWebhook::load_file(&directory.join("webhook-1.json")).unwrap();
        assert_eq!(format_file(&stored), read_text("webhook-1.json"));
        let registry_id = read_text("registry-id.txt").trim().parse().unwrap();
        let cursor = parse_cursor(&registry_id, stored.account, &stored.cursor).unwrap();
        assert_eq!(format_cursor(&registry_id, &cursor), stored.cursor);
        assert!(parse_cursor(&Default::default(), stored.account, &stored.cursor).is_err());
    }
}
