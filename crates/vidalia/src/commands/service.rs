//! The life cycle of `gateway` and `mirror`, which follow their registry file.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Result, ensure};
use axum::Router;
use tokio::{
    runtime::{Builder, Runtime},
    time::sleep,
};
use vidalia_cli::failure::{CommandResult, ExitStatus};
use vidalia_client::Client;
use vidalia_node::{
    config::ApiConfig,
    http::serve_http,
    listener::{bind_listener, raise_descriptor_limit},
};
use vidalia_system::shutdown::listen_for_shutdown;
use vidalia_types::api::RegistryFile;

use super::registry::RegistryArguments;

const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

fn list_urls(registry: &RegistryFile) -> Vec<&String> {
    let operators = registry.operators.iter().map(|operator| &operator.api_url);
    operators
        .chain(registry.mirrors.iter().map(|mirror| &mirror.api_url))
        .collect()
}

/// Returns the content of the file and its client, if it has other URLs than `current`.
fn load_changed_file(
    arguments: &RegistryArguments,
    current: &RegistryFile,
) -> Result<Option<(RegistryFile, Client)>> {
    let registry = arguments.read_file()?;
    let (expected, actual) = (current.group_public_key, registry.group_public_key);
    ensure!(
        actual == expected,
        "expected group_public_key {expected}, got {actual}"
    );
    if list_urls(&registry) == list_urls(current) {
        return Ok(None);
    }
    let client = arguments.create_client_of(&registry)?;
    Ok(Some((registry, client)))
}

async fn wait_for_changed_file(
    arguments: &RegistryArguments,
    current: &RegistryFile,
) -> (RegistryFile, Client) {
    let mut last_error = String::new();
    loop {
        sleep(FILE_CHECK_INTERVAL).await;
        match load_changed_file(arguments, current).map_err(|error| format!("{error:#}")) {
            Ok(Some(changed)) => return changed,
            Ok(None) => last_error.clear(),
            Err(error) if error == last_error => {}
            Err(error) => {
                tracing::warn!(%error, "ignored the changed registry file");
                last_error = error;
            }
        }
    }
}

/// Serves the router of `start_service` until SIGINT or SIGTERM. When the registry file gets other
/// URLs, it ends the open calls and all tasks, and starts the service again at the same address.
pub fn run_service(
    arguments: &RegistryArguments,
    mut config: ApiConfig,
    start_service: impl Fn(Client, SocketAddr) -> Result<Router>,
) -> CommandResult {
    let registry = arguments.read_file()?;
    let client = arguments.create_client_of(&registry)?;
    raise_descriptor_limit();
    // This runtime outlives each service, so that no signal is lost between two.
    let signals = Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    let mut shutdown = signals.spawn(signals.block_on(async { listen_for_shutdown() })?);
    let mut next = Some((registry, client));
    while let Some((registry, client)) = next.take() {
        Runtime::new()?.block_on(async {
            let listener = bind_listener(config.listen_address)?;
            config.listen_address = listener.local_addr()?;
            let router = start_service(client, config.listen_address)?;
            let wait_for_end = async {
                tokio::select! {
                    _ = &mut shutdown => {}
                    changed = wait_for_changed_file(arguments, &registry) => {
                        tracing::info!("restarting with the URLs of the changed registry file");
                        next = Some(changed);
                    }
                }
            };
            serve_http(listener, router, config.clone(), wait_for_end).await;
            anyhow::Ok(())
        })?;
    }
    Ok(ExitStatus::Success)
}
