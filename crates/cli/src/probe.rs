//! Unverified reads from one given server, for status displays.

use std::time::Duration;

use anyhow::ensure;
use serde::{Serialize, de::DeserializeOwned};
use vidalia_client::{add_https_proxy, escape_server_text};

use crate::failure::UnavailableError;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Far above the largest status or governance summary.
const MAX_BODY_BYTES: usize = 16 << 20;

/// An HTTP client without failover.
#[derive(Clone)]
pub struct Probe(reqwest::Client);

impl Probe {
    pub fn new() -> reqwest::Result<Self> {
        let create_builder = || {
            reqwest::Client::builder()
                .no_proxy()
                .redirect(reqwest::redirect::Policy::none())
                .timeout(PROBE_TIMEOUT)
        };
        // Plain HTTP must work on a machine without root certificates, or with an invalid proxy URL.
        (add_https_proxy(create_builder()).and_then(reqwest::ClientBuilder::build))
            .or_else(|_| create_builder().tls_certs_only([]).build())
            .map(Self)
    }

    pub async fn fetch_json<T: DeserializeOwned>(
        &self,
        base_url: &str,
        path: &str,
    ) -> Result<T, UnavailableError> {
        let url = join_url(base_url, path);
        send_request(&url, self.0.get(&url)).await
    }

    pub async fn post_json<T: DeserializeOwned>(
        &self,
        base_url: &str,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, UnavailableError> {
        let url = join_url(base_url, path);
        send_request(&url, self.0.post(&url).json(body)).await
    }
}

fn join_url(base_url: &str, path: &str) -> String {
    format!("{}{path}", base_url.trim_end_matches('/'))
}

async fn send_request<T: DeserializeOwned>(
    url: &str,
    request: reqwest::RequestBuilder,
) -> Result<T, UnavailableError> {
    read_json(request).await.map_err(|error| {
        UnavailableError(format!(
            "cannot read {url}: {}",
            escape_server_text(error.root_cause())
        ))
    })
}

async fn read_json<T: DeserializeOwned>(request: reqwest::RequestBuilder) -> anyhow::Result<T> {
    let (mut response, mut body) = (request.send().await?, Vec::new());
    ensure!(
        response.status().is_success(),
        "HTTP status {}",
        response.status()
    );
    while let Some(chunk) = response.chunk().await? {
        ensure!(
            body.len() + chunk.len() <= MAX_BODY_BYTES,
            "the body exceeds {MAX_BODY_BYTES} bytes"
        );
        body.extend_from_slice(&chunk);
    }
    Ok(serde_json::from_slice(&body)?)
}
