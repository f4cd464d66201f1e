//! `gateway`: a local HTTP service through which programs in any language use the verified client.

use std::{
    net::SocketAddr,
    num::NonZero,
    path::{Path, PathBuf},
};

use vidalia_cli::{failure::CommandResult, logging::initialize_logging, output::Output};
use vidalia_gateway::{BearerToken, WebhookOptions, WebhookOrigin, start_gateway};
use vidalia_node::config::ApiConfig;

use super::{registry::RegistryArguments, service::run_service};

/// Exceeds the limits on calls in progress. A further connection evicts an old one.
const MAX_CONNECTIONS: NonZero<u32> = NonZero::new(16_384).unwrap();

#[derive(Debug, clap::Args)]
pub struct GatewayArguments {
    #[command(flatten)]
    registry: RegistryArguments,
    /// Address of the HTTP server, which has no TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7600")]
    listen_address: SocketAddr,
    /// File with the bearer token that callers must send
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Directory for the secrets and positions of webhooks [default: no webhooks]
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
    /// A server that may receive webhooks, such as https://loans.example:8443; repeatable
    #[arg(long, value_name = "URL", requires = "state_directory")]
    webhook_origin: Vec<WebhookOrigin>,
}

pub fn run_gateway(arguments: GatewayArguments, output: Output) -> CommandResult {
    let _log_guard = initialize_logging(output);
    let token = BearerToken::load_file(&arguments.token_file)?;
    let config = ApiConfig {
        listen_address: arguments.listen_address,
        max_connections: MAX_CONNECTIONS,
        requests_per_second_per_address: 0,
    };
    run_service(&arguments.registry, config, |client, address| {
        let webhooks =
            (arguments.state_directory.as_deref()).map(|directory: &Path| WebhookOptions {
                directory,
                token_file: &arguments.token_file,
                origins: arguments.webhook_origin.clone(),
            });
        let router = start_gateway(client, token, webhooks)?;
        tracing::info!(%address, "the gateway is listening");
        if !address.ip().to_canonical().is_loopback() {
            tracing::warn!(
                "listen_address is not on loopback, and the gateway has no TLS: the network can read the token and forge answers"
            );
        }
        Ok(router)
    })
}
