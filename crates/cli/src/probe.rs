//! Unverified reads from one given server, for status displays.

use std::time::Duration;

use serde::{Serialize, de::DeserializeOwned};

use crate::failure::UnavailableError;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// An HTTP client without failover.
#[derive(Clone)]
pub struct Probe(reqwest::Client);

impl Probe {
    pub fn new() -> reqwest::Result<Self> {
        let create_builder = || reqwest::Client::builder().no_proxy().timeout(PROBE_TIMEOUT);
        // Plain HTTP must work on a machine without root certificates.
        (create_builder().build())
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
    let result = async { request.send().await?.error_for_status()?.json().await }.await;
    result.map_err(|error: reqwest::Error| {
        UnavailableError(format!(
            "cannot read {url}: {}",
            anyhow::Error::from(error).root_cause()
        ))
    })
}
