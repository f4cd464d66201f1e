//! The task of one webhook. It stores an event together with the cursor after it, and reads further
//! only once the receiver has accepted that event. So a crash can repeat an event, and never skips one.

use std::{sync::Arc, time::Duration};

use schemars::JsonSchema;
use serde::Serialize;
use tokio::time::timeout;
use vidalia_client::Client;
use vidalia_types::AccountId;
use vidalia_workflows::account_changes::{AccountFeedError, AccountPage};

use super::{
    destination::Sender,
    store::{StoredWebhook, Webhook, WebhookName},
};
use crate::{
    cursor::{format_cursor, parse_cursor},
    endpoint::format_file,
};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

type StepResult = Result<(), Box<dyn std::error::Error + Send + Sync>>;

#[derive(Clone, Copy, Debug, Serialize, JsonSchema)]
pub enum EventType {
    #[serde(rename = "account.changes")]
    Changes,
    /// The next blocks are pruned or lost, so the webhook cannot continue. Delete it, load a
    /// portfolio, and create it with that cursor.
    #[serde(rename = "account.cursor_lost")]
    CursorLost,
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct WebhookEvent {
    r#type: EventType,
    webhook: WebhookName,
    account: AccountId,
    /// Counts the events of the webhook from 1, and returns to an earlier value after a restore of the
    /// state directory. Only `webhook-id` identifies an event: a repetition has the same one and body.
    sequence: u64,
    #[serde(flatten)]
    page: AccountPage,
}

fn compute_retry_delay(failure_count: u32) -> Duration {
    let factor = 2u32.saturating_pow(failure_count.saturating_sub(1));
    FIRST_RETRY_DELAY
        .saturating_mul(factor)
        .min(MAX_RETRY_DELAY)
}

async fn store_next_event(client: &Client, webhook: &Webhook, stored: StoredWebhook) -> StepResult {
    let registry_id = client.get_registry_id().await?;
    let cursor = parse_cursor(&registry_id, stored.account, &stored.cursor)
        .map_err(|error| error.message)?;
    let format_event = |r#type, page| {
        let (account, sequence) = (stored.account, stored.delivered_count + 1);
        format_file(&WebhookEvent {
            r#type,
            webhook: webhook.name.clone(),
            account,
            sequence,
            page,
        })
    };
    cursor.wait_for_change(client).await;
    match cursor.fetch_page(client).await {
        Ok((page, cursor)) => webhook.update_file(|stored| {
            let has_event = !page.changes.is_empty() || !page.site_changes.is_empty();
            (stored.cursor, stored.height) =
                (format_cursor(&registry_id, &cursor), Some(page.height));
            if has_event {
                stored.set_pending_event(format_event(EventType::Changes, page));
            }
            stored.is_loss_reported = false;
        })?,
        // The cursor stays, because operators with that history may return.
        Err(AccountFeedError::LostCursor(_)) if !stored.is_loss_reported => {
            webhook.update_file(|stored| {
                let page = AccountPage {
                    height: stored.height.unwrap_or_default(),
                    has_more: true,
                    ..AccountPage::default()
                };
                stored.set_pending_event(format_event(EventType::CursorLost, page));
                stored.is_loss_reported = true;
            })?
        }
        Err(error) => return Err(error.into()),
    }
    Ok(())
}

async fn run_step(client: &Client, sender: &Sender, webhook: &Webhook) -> StepResult {
    let stored = webhook.state.lock().stored.clone();
    let Some(body) = stored.pending_event else {
        return store_next_event(client, webhook, stored).await;
    };
    let sequence = stored.delivered_count + 1;
    let id = format!("{}_{sequence}", stored.id_prefix);
    sender.send_event(&stored.destination, &id, body).await?;
    Ok(webhook
        .update_file(|stored| (stored.delivered_count, stored.pending_event) = (sequence, None))?)
}

/// Runs until it is aborted.
pub async fn deliver_events(client: Client, sender: Arc<Sender>, webhook: Arc<Webhook>) {
    loop {
        let error = run_step(&client, &sender, &webhook)
            .await
            .err()
            .map(|error| error.to_string());
        let failure_count = {
            let mut state = webhook.state.lock();
            state.failure_count = error
                .as_ref()
                .map_or(0, |_| state.failure_count.saturating_add(1));
            state.last_error.clone_from(&error);
            state.failure_count
        };
        if let Some(error) = error {
            let delay = compute_retry_delay(failure_count);
            tracing::warn!(
                webhook = webhook.name.0,
                failure_count,
                ?delay,
                error,
                "a webhook will retry"
            );
            timeout(delay, webhook.retry_signal.notified()).await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn double_the_retry_delay_up_to_its_limit() {
        let delays = [1, 2, 7, 8, 40, u32::MAX].map(|count| compute_retry_delay(count).as_millis());
        assert_eq!(delays, [500, 1_000, 32_000, 60_000, 60_000, 60_000]);
    }
}
