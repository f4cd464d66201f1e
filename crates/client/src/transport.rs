//! HTTP calls to one operator, with bounded duration and response size.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use parking_lot::RwLock;
use reqwest::{ClientBuilder, NoProxy, Proxy, Url, header, redirect};
use rustls::{RootCertStore, crypto::aws_lc_rs, pki_types::CertificateDer};
use rustls_platform_verifier::Verifier;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{sync::Semaphore, time::Instant};
use vidalia_types::{
    Hash,
    api::{BINARY_CONTENT_TYPE, ErrorResponse, LAGGING_HEADER, RegistryMirror},
    hash_parts,
    limits::MAX_OPERATORS,
    signed_answer::{AnswerSignature, NONCE_PARAMETER, hash_call},
};

use crate::{ConfigurationError, failover::WRITE_WAIT_MS};

/// The `wait_ms` of a read.
pub(crate) const WAIT_MS: u64 = 5_000;
/// Longest silence of a call after its upload.
const READ_TIMEOUT: Duration = Duration::from_millis(WRITE_WAIT_MS + 2_000);
/// The timeout of a response head allows for an upload at 64 kbit/s.
const SLOWEST_UPLOAD_BYTES_PER_MS: u64 = 8;
/// Holds the largest valid response: `MAX_PROOF_RECEIPTS` proofs with the longest terms.
const MAX_RESPONSE_BYTES: usize = 8 * 1024 * 1024;
/// A response above this size may fill a slow link.
const LARGE_RESPONSE_BYTES: usize = 8 * 1024;
/// Connections to all operators together. Each call in flight holds one.
pub(crate) const MAX_CONNECTIONS: usize = 12_800;
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// An HTTP request: a POST if it has a body, otherwise a GET.
#[derive(Clone)]
pub(crate) struct Call {
    pub path: String,
    body: Option<Bytes>,
    is_binary: bool,
    has_nonce: bool,
}

impl Call {
    pub fn build_get(path: String) -> Self {
        Self {
            path,
            body: None,
            is_binary: false,
            has_nonce: false,
        }
    }

    pub fn build_post(path: String, bytes: Vec<u8>) -> Self {
        Self {
            body: Some(bytes.into()),
            is_binary: true,
            ..Self::build_get(path)
        }
    }

    pub fn build_json_post(path: String, value: &impl Serialize) -> Self {
        let bytes = serde_json::to_vec(value).expect("every request has a JSON form");
        Self {
            body: Some(bytes.into()),
            ..Self::build_get(path)
        }
    }

    /// Asks for a signature on the answer. The result serves one HTTP request.
    pub fn with_nonce(mut self) -> Self {
        let separator = if self.path.contains('?') { '&' } else { '?' };
        self.path += &format!(
            "{separator}{NONCE_PARAMETER}={:032x}",
            rand::random::<u128>()
        );
        Self {
            has_nonce: true,
            ..self
        }
    }

    /// Removes the signature from the response `body`, and returns it with what it covers.
    fn take_statement(&self, status: u16, body: &mut Vec<u8>) -> Option<Statement> {
        let signer = self
            .has_nonce
            .then(|| AnswerSignature::remove_from_body(body))??;
        let method = if self.body.is_some() { "POST" } else { "GET" };
        let request_body = self.body.as_deref().unwrap_or_default();
        Some(Statement {
            signer,
            call_hash: hash_call(method, &self.path, self.is_binary, request_body),
            status,
            body_hash: hash_parts(&[body]),
        })
    }
}

/// The unverified signature of a response, and what it must cover.
pub(crate) struct Statement {
    pub signer: AnswerSignature,
    pub call_hash: Hash,
    pub status: u16,
    pub body_hash: Hash,
}

/// A part of a response that has arrived.
pub(crate) enum Progress {
    Head,
    /// A chunk after the first `LARGE_RESPONSE_BYTES` of the body.
    LargeBody {
        /// The time since the head or the previous such chunk.
        duration: Duration,
        /// The rest of a body of known length takes this long at the rate so far.
        remaining_duration: Option<Duration>,
    },
}

/// An operator's answer, before verification.
pub(crate) struct Reply {
    /// The body of a successful response, or the operator's error.
    pub content: Result<Vec<u8>, ErrorResponse>,
    pub statement: Option<Statement>,
    /// No later than the operator received the call.
    pub sent_at: Instant,
    pub retry_after: Option<Duration>,
    /// Whether the response has `LAGGING_HEADER`.
    pub is_lagging: bool,
    /// The `Date` header as a Unix time.
    pub date_ms: Option<u64>,
}

pub(crate) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    serde_json::from_slice(body).map_err(|error| format!("malformed JSON: {error}"))
}

pub(crate) fn parse_binary<T: borsh::BorshDeserialize>(body: &[u8]) -> Result<T, String> {
    vidalia_types::decode(body).map_err(|error| error.to_string())
}

pub(crate) struct Transport {
    http: reqwest::Client,
    /// Those of the operators, followed by those of the mirrors.
    api_urls: RwLock<Vec<String>>,
    operator_count: usize,
    /// Not that of reqwest, which runs from the start of the upload until the response head.
    read_timeout: Duration,
    /// Each server's share of `MAX_CONNECTIONS`. The failover policy stays within it, so only calls
    /// outside the policy cause a wait.
    connection_permits: Vec<Semaphore>,
}

impl Transport {
    pub fn new(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        mirrors: &[RegistryMirror],
    ) -> Result<Self, ConfigurationError> {
        let mut api_urls = Vec::new();
        for url in urls {
            api_urls.push(check_url(url.as_ref(), &api_urls)?);
        }
        if !(1..=MAX_OPERATORS).contains(&api_urls.len()) {
            return Err(ConfigurationError::OperatorCount(api_urls.len()));
        }
        let operator_count = api_urls.len();
        for mirror in mirrors {
            api_urls.push(check_url(&mirror.api_url, &api_urls)?);
        }
        let permit_count = MAX_CONNECTIONS.div_ceil(operator_count);
        let mut builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(redirect::Policy::none())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .pool_max_idle_per_host(permit_count);
        if api_urls.iter().all(|url| url.starts_with("http:")) {
            // Plain HTTP must work on a machine without root certificates.
            builder = builder.tls_certs_only([]);
        } else {
            builder = builder.tls_backend_preconfigured(build_tls_config()?);
            builder = add_https_proxy(builder)?;
        }
        Ok(Self {
            http: builder.build()?,
            connection_permits: Vec::from_iter(
                api_urls.iter().map(|_| Semaphore::new(permit_count)),
            ),
            api_urls: RwLock::new(api_urls),
            operator_count,
            read_timeout: READ_TIMEOUT,
        })
    }

    pub fn get_operator_count(&self) -> usize {
        self.operator_count
    }

    pub fn get_mirror_count(&self) -> usize {
        self.api_urls.read().len() - self.operator_count
    }

    pub fn get_url(&self, operator: usize) -> String {
        self.api_urls.read()[operator].clone()
    }

    pub fn set_url(&self, operator: usize, url: &str) -> Result<(), ConfigurationError> {
        let mut api_urls = self.api_urls.write();
        api_urls[operator] = check_url(url, &api_urls)?;
        Ok(())
    }

    /// Sends `call` to `operator`. The error describes a failure that left no well-formed reply.
    pub async fn send_call(&self, operator: usize, call: Call) -> Result<Reply, String> {
        self.send_observed_call(operator, call, |_| {}).await
    }

    /// Like `send_call`, and calls `record_progress` as the response arrives.
    pub async fn send_observed_call(
        &self,
        operator: usize,
        call: Call,
        record_progress: impl Fn(Progress),
    ) -> Result<Reply, String> {
        let _permit = self.connection_permits[operator].acquire().await;
        let url = self.get_url(operator) + &call.path;
        let body_bytes = call.body.as_ref().map_or(0, Bytes::len) as u64;
        let upload_duration = Duration::from_millis(body_bytes / SLOWEST_UPLOAD_BYTES_PER_MS);
        let sent_at = Instant::now();
        let request = match call.body.clone() {
            Some(body) => {
                let content_type = if call.is_binary {
                    BINARY_CONTENT_TYPE
                } else {
                    "application/json"
                };
                let request = self.http.post(url).body(body);
                request.header(header::CONTENT_TYPE, content_type)
            }
            None => self.http.get(url),
        };
        let mut response =
            wait_for_data(upload_duration + self.read_timeout, request.send()).await?;
        record_progress(Progress::Head);
        let retry_after = (response.headers().get(header::RETRY_AFTER))
            .and_then(|value| value.to_str().ok()?.parse().ok())
            .map(Duration::from_secs);
        let date_ms = (response.headers().get(header::DATE))
            .and_then(|value| httpdate::parse_http_date(value.to_str().ok()?).ok())
            .and_then(|date| Some(date.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64));
        let (mut body, length) = (Vec::new(), response.content_length());
        let [head_at, mut recorded_at] = [Instant::now(); 2];
        while let Some(chunk) = wait_for_data(self.read_timeout, response.chunk()).await? {
            if body.len() + chunk.len() > MAX_RESPONSE_BYTES {
                return Err(format!("the response exceeds {MAX_RESPONSE_BYTES} bytes"));
            }
            if body.len() >= LARGE_RESPONSE_BYTES {
                let (now, received_bytes) = (Instant::now(), (body.len() + chunk.len()) as u64);
                let remaining_duration =
                    (length.filter(|length| *length <= MAX_RESPONSE_BYTES as u64)).map(|length| {
                        (now - head_at) * length.saturating_sub(received_bytes) as u32
                            / received_bytes as u32
                    });
                record_progress(Progress::LargeBody {
                    duration: now - std::mem::replace(&mut recorded_at, now),
                    remaining_duration,
                });
            }
            body.extend_from_slice(&chunk);
        }
        let status = response.status();
        let statement = call.take_statement(status.as_u16(), &mut body);
        let content = if status.is_success() {
            Ok(body)
        } else {
            Err(parse_json(&body).map_err(|_| format!("HTTP status {status}"))?)
        };
        Ok(Reply {
            content,
            statement,
            sent_at,
            retry_after,
            is_lagging: response.headers().contains_key(LAGGING_HEADER),
            date_ms,
        })
    }
}

/// Returns the system's root certificates if `SSL_CERT_FILE` or `SSL_CERT_DIR` hides them from
/// `Verifier`. Such a variable may be meant for another server, such as the receiver of a webhook.
fn load_hidden_roots() -> impl Iterator<Item = CertificateDer<'static>> {
    let is_hidden = openssl_probe::has_ssl_cert_env_vars();
    (openssl_probe::candidate_cert_dirs().filter(move |_| is_hidden))
        .flat_map(|path| rustls_native_certs::load_certs_from_paths(None, Some(path)).certs)
        .filter(|certificate| RootCertStore::empty().add(certificate.clone()).is_ok())
}

/// By default rustls prefers P-384 to X25519, which costs a server without ML-KEM several times the
/// CPU time of a handshake.
fn build_tls_config() -> Result<rustls::ClientConfig, rustls::Error> {
    let mut provider = aws_lc_rs::default_provider();
    (provider.kx_groups).sort_by_key(|group| group.name() == rustls::NamedGroup::secp384r1);
    let provider = Arc::new(provider);
    let verifier = Verifier::new_with_extra_roots(load_hidden_roots(), provider.clone())?;
    Ok(rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth())
}

/// Makes `builder` follow `HTTPS_PROXY` and `NO_PROXY`. Plain HTTP is for local networks, and never
/// uses a proxy.
pub fn add_https_proxy(builder: ClientBuilder) -> reqwest::Result<ClientBuilder> {
    let url = (["HTTPS_PROXY", "https_proxy"].iter())
        .find_map(|name| std::env::var(name).ok().filter(|url| !url.is_empty()));
    Ok(match url {
        Some(url) => builder.proxy(Proxy::https(url)?.no_proxy(NoProxy::from_env())),
        None => builder,
    })
}

/// Returns the one spelling of the HTTP or HTTPS `url`: its scheme and host in lower case, without a
/// default port and trailing slashes.
pub fn normalize_url(url: &str) -> Result<String, ConfigurationError> {
    (Url::parse(url).ok())
        .filter(|parsed| matches!(parsed.scheme(), "http" | "https"))
        .map(|parsed| parsed.as_str().trim_end_matches('/').to_owned())
        .ok_or_else(|| ConfigurationError::InvalidUrl(url.to_owned()))
}

/// Returns the normalized `url`. A repeated one is an error, because its answers would count twice.
fn check_url(url: &str, other_urls: &[String]) -> Result<String, ConfigurationError> {
    let url = normalize_url(url)?;
    if other_urls.contains(&url) {
        return Err(ConfigurationError::DuplicateUrl(url));
    }
    Ok(url)
}

async fn wait_for_data<T>(
    timeout: Duration,
    data: impl Future<Output = reqwest::Result<T>>,
) -> Result<T, String> {
    let result = tokio::time::timeout(timeout, data).await;
    (result.map_err(|_| format!("no data within {timeout:?}"))?).map_err(describe_error)
}

/// Returns the root cause of `error`, such as a refused connection.
fn describe_error(error: reqwest::Error) -> String {
    let mut cause: &dyn std::error::Error = &error;
    while let Some(source) = cause.source() {
        cause = source;
    }
    cause.to_string()
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, NamedGroup, server::Acceptor};

    use super::*;

    #[test]
    fn offer_x25519_first_to_a_server_without_ml_kem() {
        let (config, name) = (build_tls_config().unwrap(), "localhost".try_into().unwrap());
        let (mut hello, mut acceptor) = (Vec::new(), Acceptor::default());
        let mut connection = ClientConnection::new(config.into(), name).unwrap();
        connection.write_tls(&mut hello).unwrap();
        acceptor.read_tls(&mut hello.as_slice()).unwrap();
        let accepted = acceptor.accept().unwrap().unwrap();
        let groups = accepted.client_hello().named_groups().unwrap();
        let curves = [
            NamedGroup::X25519,
            NamedGroup::secp256r1,
            NamedGroup::secp384r1,
        ];
        let first = groups.iter().find(|group| curves.contains(group));
        assert_eq!(first, Some(&NamedGroup::X25519));
    }

    #[tokio::test]
    async fn exclude_upload_from_read_timeout() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let read_slowly = async |request: axum::extract::Request| {
            if request.method() == "GET" {
                std::future::pending::<()>().await;
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
            axum::body::to_bytes(request.into_body(), usize::MAX)
                .await
                .unwrap();
        };
        tokio::spawn(
            axum::serve(listener, axum::Router::new().fallback(read_slowly)).into_future(),
        );
        let mut transport = Transport::new([url], &[]).unwrap();
        transport.read_timeout = Duration::from_millis(100);
        let upload = Call::build_post("/".to_owned(), vec![0; 500_000]);
        assert_eq!(transport.send_call(0, upload).await.err(), None);
        let silent_call = transport
            .send_call(0, Call::build_get("/".to_owned()))
            .await;
        assert_eq!(silent_call.err().unwrap(), "no data within 100ms");
    }

    #[tokio::test]
    async fn limit_connections_to_a_silent_operator_to_its_share() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let urls = (0..MAX_OPERATORS).map(|index| format!("http://{address}/{index}"));
        let transport = Transport::new(urls, &[]).unwrap();
        let calls = (0..120).map(|_| transport.send_call(0, Call::build_get("/".to_owned())));
        let accept_connections = async {
            let mut connections = Vec::new();
            for _ in 0..100 {
                connections.push(listener.accept().await.unwrap());
            }
            let surplus = tokio::time::timeout(Duration::from_millis(300), listener.accept()).await;
            assert!(surplus.is_err(), "the client opened connection 101");
            connections.pop();
            listener.accept().await.unwrap();
        };
        tokio::select! {
            _ = futures_util::future::join_all(calls) => panic!("the calls ended without a response"),
            () = accept_connections => {}
        }
    }
}
