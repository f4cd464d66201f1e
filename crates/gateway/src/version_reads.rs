//! Reads of the versions that receipts had when a call began. Concurrent ones share a call.

use futures_util::future::join_all;
use tokio::{sync::oneshot, time::Instant};
use vidalia_client::{Client, ReadError};
use vidalia_types::ReceiptId;

use crate::batcher::Batcher;

type VersionsResult = Result<Vec<Option<u32>>, ReadError>;

struct QueuedRead {
    ids: Vec<ReceiptId>,
    started_at: Instant,
    result: oneshot::Sender<VersionsResult>,
}

pub struct VersionReader(Batcher<QueuedRead>);

/// A version that is current, and older than the earliest start, is older than every start.
async fn answer_reads(client: Client, mut reads: Vec<QueuedRead>) {
    let ids = Vec::from_iter(reads.iter().flat_map(|read| &read.ids).copied());
    let Some(started_at) = reads.iter().map(|read| read.started_at).min() else {
        return;
    };
    let result = tokio::select! {
        result = client.fetch_start_versions(&ids, started_at) => result,
        _ = join_all(reads.iter_mut().map(|read| read.result.closed())) => return,
    };
    let mut versions = result.map(Vec::into_iter);
    for read in reads {
        let result = match &mut versions {
            Ok(versions) => Ok(versions.take(read.ids.len()).collect()),
            Err(error) => Err(error.clone()),
        };
        read.result.send(result).ok();
    }
}

impl VersionReader {
    pub fn start(client: Client) -> Self {
        Self(Batcher::start(move |reads| {
            tokio::spawn(answer_reads(client.clone(), reads));
        }))
    }

    /// Like [`Client::fetch_start_versions`]. A version from just before `started_at` may be `None`.
    pub async fn read_versions(&self, ids: Vec<ReceiptId>, started_at: Instant) -> VersionsResult {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let (result, receiver) = oneshot::channel();
        self.0.queue_item(QueuedRead {
            ids,
            started_at,
            result,
        });
        receiver.await.map_err(|_| ReadError::Unavailable {
            last_error: "the gateway is stopping".to_owned(),
        })?
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::{Json, Router, routing::post};
    use vidalia_crypto::BlsSecretKey;
    use vidalia_types::{
        api::ReceiptsRequest,
        signed_answer::{AgesResponse, VersionAge},
    };

    use super::*;

    /// Receipt `i` has had version `i` for `i` minutes.
    async fn report_ages(Json(request): Json<ReceiptsRequest>) -> Json<AgesResponse> {
        let build_age = |id: &ReceiptId| VersionAge {
            version: id.0 as u32,
            age_ms: id.0 * 60_000,
            is_exact: true,
        };
        let ages = request.receipts.iter().map(build_age).map(Some).collect();
        Json(AgesResponse { ages })
    }

    #[tokio::test]
    async fn answer_concurrent_reads_with_one_call_as_of_the_earliest_start() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = Router::new().route("/v1/receipts/ages", post(report_ages));
        tokio::spawn(axum::serve(listener, router).into_future());
        let group_key = BlsSecretKey::generate(&mut rand::rng()).get_public_key();
        let client = Client::new(&group_key, [url]).unwrap();
        let reader = VersionReader::start(client.clone());
        let reads = [(&[5, 6][..], 0), (&[1, 7], 61), (&[8], 0)].map(|(ids, elapsed_s)| {
            let ids = ids.iter().copied().map(ReceiptId).collect();
            reader.read_versions(ids, Instant::now() - Duration::from_secs(elapsed_s))
        });
        let versions = Vec::from_iter(join_all(reads).await.into_iter().map(Result::unwrap));
        let expected: [&[_]; 3] = [&[Some(5), Some(6)], &[None, Some(7)], &[Some(8)]];
        assert_eq!(versions, expected);
        assert_eq!(client.get_statistics().call_count, 1);
    }
}
