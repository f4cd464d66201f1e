//! A proxy that holds a member's identity key, and so can sign false answers.

use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, Method, StatusCode, Uri, header},
};
use serde_json::Value;
use tokio::sync::watch;
use vidalia_ceremony::OperatorSecrets;
use vidalia_crypto::SigningKey;
use vidalia_storage::DiskFileSystem;
use vidalia_types::{
    Hash, OperatorId, RegistryId,
    api::BINARY_CONTENT_TYPE,
    hash_parts,
    signed_answer::{ANSWER_NAMESPACE, AnswerSignature, build_answer_message, hash_call},
};

use crate::harness::{TestCluster, create_http_client};

/// Holds the calls of proxies until it is opened.
#[derive(Clone)]
pub struct Barrier {
    has_call: watch::Sender<bool>,
    is_open: watch::Sender<bool>,
}

impl Barrier {
    pub fn new(is_open: bool) -> Self {
        Self {
            has_call: watch::Sender::new(false),
            is_open: watch::Sender::new(is_open),
        }
    }

    /// Runs `action` after the first call has arrived, and then lets all calls pass.
    pub async fn hold_calls_during(&self, action: impl Future<Output = ()>) {
        (self.has_call.subscribe().wait_for(|value| *value).await).unwrap();
        action.await;
        self.is_open.send_replace(true);
    }

    pub async fn wait_until_open(&self) {
        self.has_call.send_replace(true);
        (self.is_open.subscribe().wait_for(|value| *value).await).unwrap();
    }
}

/// Signs answers as one member.
#[derive(Clone)]
pub struct AnswerSigner {
    pub key: SigningKey,
    pub registry_id: RegistryId,
}

impl AnswerSigner {
    pub fn load(cluster: &TestCluster, operator: OperatorId) -> Self {
        let config = cluster
            .processes
            .get_layout()
            .load_config(operator)
            .unwrap();
        let directory = DiskFileSystem::open_private(&config.secrets_directory).unwrap();
        Self {
            key: OperatorSecrets::load(&directory).unwrap().identity_key,
            registry_id: cluster.registry.registry_id.unwrap(),
        }
    }

    pub fn sign_body(&self, call_hash: &Hash, status: StatusCode, body: &[u8]) -> Vec<u8> {
        let message = build_answer_message(
            &self.registry_id,
            call_hash,
            status.as_u16(),
            &hash_parts(&[body]),
        );
        let signature = AnswerSignature {
            identity_key: self.key.get_public_key(),
            signature: self.key.sign(ANSWER_NAMESPACE, &message),
        };
        signature.append_to_body(body).unwrap()
    }
}

pub fn hash_received_call(method: &Method, uri: &Uri, headers: &HeaderMap, body: &[u8]) -> Hash {
    let content_type = headers.get(header::CONTENT_TYPE);
    let is_binary = content_type.is_some_and(|value| value == BINARY_CONTENT_TYPE);
    hash_call(method.as_str(), &uri.to_string(), is_binary, body)
}

/// Returns a router that forwards each call to `operator` after `barrier`. It passes the URI, status and
/// body of each JSON response to `edit_answer`, and signs the result if the operator has signed.
pub fn build_member_proxy(
    cluster: &TestCluster,
    operator: OperatorId,
    barrier: Barrier,
    edit_answer: impl Fn(&Uri, &mut StatusCode, &mut Value) + Clone + Send + Sync + 'static,
) -> Router {
    let (signer, api_url) = (
        AnswerSigner::load(cluster, operator),
        cluster.get_url(operator, ""),
    );
    Router::new().fallback(
        async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
            barrier.wait_until_open().await;
            let call_hash = hash_received_call(&method, &uri, &headers, &body);
            let request = create_http_client().request(method, format!("{api_url}{uri}"));
            let response = request.headers(headers).body(body).send().await.unwrap();
            let (mut status, mut body) = (
                response.status(),
                Vec::from(response.bytes().await.unwrap()),
            );
            let original_signature = AnswerSignature::remove_from_body(&mut body);
            if let Ok(original) = serde_json::from_slice::<Value>(&body) {
                let mut json = original.clone();
                edit_answer(&uri, &mut status, &mut json);
                // Another order of the members would change the digest of a page.
                if json != original {
                    body = json.to_string().into_bytes();
                }
            }
            if original_signature.is_some() {
                body = signer.sign_body(&call_hash, status, &body);
            }
            (status, body)
        },
    )
}
