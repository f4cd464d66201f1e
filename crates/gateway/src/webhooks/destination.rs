//! Where events go, and their signature (Standard Webhooks 1.0.0, scheme `v1`).

use std::{error::Error, iter::successors, str::FromStr, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use hmac::{Hmac, KeyInit, Mac};
use reqwest::{Url, header, redirect};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use vidalia_client::get_unix_ms;

use crate::error::{ApiError, ApiResult, ErrorCode};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_URL_BYTES: usize = 2_048;

/// The scheme, host and port of a server that may receive webhooks. Without such a list, the token
/// would let a caller reach any server of the gateway's network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WebhookOrigin(Url);

fn parse_url(text: &str) -> Option<Url> {
    Url::parse(text).ok().filter(|url| {
        matches!(url.scheme(), "http" | "https")
            && url.username().is_empty()
            && url.password().is_none()
            && text.len() <= MAX_URL_BYTES
    })
}

impl FromStr for WebhookOrigin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let url = parse_url(text).filter(|url| url.path() == "/" && url.query().is_none());
        url.map(Self)
            .ok_or("expected http:// or https://, a host and any port, without a path")
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    pub url: String,
    pub secret: String,
}

fn compute_signature(key: &[u8], id: &str, timestamp_s: u64, body: &str) -> String {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    let tag = mac
        .chain_update(format!("{id}.{timestamp_s}."))
        .chain_update(body)
        .finalize();
    format!("v1,{}", BASE64_STANDARD.encode(tag.into_bytes()))
}

/// Sends events to the allowed origins only: it follows no redirect and uses no proxy.
pub struct Sender {
    http: reqwest::Client,
    origins: Vec<WebhookOrigin>,
}

impl Sender {
    pub fn new(origins: Vec<WebhookOrigin>) -> reqwest::Result<Self> {
        let mut builder = (reqwest::Client::builder().no_proxy())
            .redirect(redirect::Policy::none())
            .timeout(ATTEMPT_TIMEOUT);
        if origins.iter().all(|origin| origin.0.scheme() == "http") {
            // Plain HTTP must work on a machine without root certificates.
            builder = builder.tls_certs_only([]);
        }
        Ok(Self {
            http: builder.build()?,
            origins,
        })
    }

    /// Returns the URL and the key of `destination`. An error never quotes the secret.
    pub fn parse_destination(&self, destination: &Destination) -> ApiResult<(Url, Vec<u8>)> {
        let url = parse_url(&destination.url).ok_or_else(|| {
            ApiError::from_malformed(format!("expected an http or https `url` of at most {MAX_URL_BYTES} bytes, without credentials"))
        })?;
        let key = (destination.secret.strip_prefix("whsec_"))
            .and_then(|text| BASE64_STANDARD.decode(text).ok())
            .filter(|key| (24..=64).contains(&key.len()))
            .ok_or_else(|| {
                ApiError::from_malformed(
                    "expected a `secret` of whsec_ and the base64 of 24 to 64 bytes",
                )
            })?;
        if self
            .origins
            .iter()
            .all(|origin| origin.0.origin() != url.origin())
        {
            let message = format!(
                "{} is no --webhook-origin of the gateway",
                url.origin().ascii_serialization()
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        Ok((url, key))
    }

    /// Makes one attempt, which succeeds with a status from 200 to 299.
    pub async fn send_event(
        &self,
        destination: &Destination,
        id: &str,
        body: String,
    ) -> Result<(), String> {
        let (url, key) = self
            .parse_destination(destination)
            .map_err(|error| error.message)?;
        let timestamp_s = get_unix_ms() / 1_000;
        let request = (self.http.post(url))
            .header(header::CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp_s)
            .header(
                "webhook-signature",
                compute_signature(&key, id, timestamp_s, &body),
            );
        match request.body(body).send().await {
            Ok(response) if response.status().is_success() => Ok(()),
            Ok(response) => Err(format!("the receiver answered {}", response.status())),
            Err(error) => {
                // The query of a URL may have a secret.
                let error = error.without_url();
                let causes = successors(Some(&error as &dyn Error), |&cause| cause.source());
                Err(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: &str = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";

    #[test]
    fn match_the_signature_of_the_standard_webhooks_libraries() {
        let key = BASE64_STANDARD.decode(&SECRET["whsec_".len()..]).unwrap();
        let actual = compute_signature(
            &key,
            "msg_p5jXN8AQM9LWM0D4loKWxJek",
            1614265330,
            r#"{"test": 2432232314}"#,
        );
        assert_eq!(actual, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }

    #[test]
    fn accept_only_listed_origins_and_long_secrets() {
        let sender = Sender::new(vec!["http://bank.test".parse().unwrap()]).unwrap();
        let get_code = |url: &str, secret: &str| {
            let destination = Destination {
                url: url.to_owned(),
                secret: secret.to_owned(),
            };
            sender
                .parse_destination(&destination)
                .err()
                .map(|error| error.code)
        };
        assert_eq!(get_code("http://BANK.test:80/hook?key=1", SECRET), None);
        for url in [
            "https://bank.test/",
            "http://bank.test:81/",
            "http://bank.test.other.test/",
        ] {
            assert_eq!(get_code(url, SECRET), Some(ErrorCode::Forbidden), "{url}");
        }
        for (url, secret) in [
            ("http://bank.test@other.test/", SECRET),
            ("file:///hook", SECRET),
            ("http://bank.test/", "whsec_AAAA"),
            ("http://bank.test/", &SECRET[6..]),
        ] {
            assert_eq!(
                get_code(url, secret),
                Some(ErrorCode::MalformedRequest),
                "{url}"
            );
        }
        assert!("http://bank.test/hook".parse::<WebhookOrigin>().is_err());
    }
}
