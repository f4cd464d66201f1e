//! The verified client and the workflows as a local HTTP service (`docs/gateway.md`).
//!
//! The gateway holds no account key, and no state but that of webhooks. A prepared request, a deal
//! file and a cursor each hold all that a later call needs, so any gateway of the registry can take
//! that call.

mod accounts;
mod batcher;
mod block_reads;
mod context;
mod cursor;
mod deals;
mod endpoint;
mod error;
mod operations;
mod outcomes;
mod receipts;
mod registrar;
mod requests;
mod routes;
mod submissions;
mod token;
mod version_reads;
mod webhooks;

use std::sync::Arc;

use axum::Router;
use vidalia_client::Client;
use vidalia_system::files::FileError;

pub use self::{
    token::BearerToken,
    webhooks::{WebhookOptions, WebhookOrigin},
};

/// Spawns the gateway's tasks on the current multi-threaded runtime, and returns its routes.
pub fn start_gateway(
    client: Client,
    token: BearerToken,
    webhooks: Option<WebhookOptions>,
) -> Result<Router, FileError> {
    let webhooks = webhooks.map(|options| webhooks::Webhooks::start(client.clone(), options));
    let gateway = Arc::new(context::Context::start(client, webhooks.transpose()?));
    Ok(routes::build_router(gateway, token))
}
