//! Submission of signed requests. Concurrent ones share a call.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use tokio::sync::{Semaphore, mpsc};
use vidalia_client::{
    Client, ReadError, SignedRequest, SubmitError, SubmitResult, VerifiedBlockProof,
};
use vidalia_types::{Acknowledgment, ReceiptId};

use crate::batcher::Batcher;

/// Submissions in progress that have their own call, in which the operator also returns the proof.
/// Further ones share calls, and need another round trip for a proof.
const MAX_PROVED_SUBMISSIONS: usize = 64;

/// A proof that arrived with an acknowledgment, or the reason for its absence.
pub type AttachedProof = Option<Result<VerifiedBlockProof, ReadError>>;

/// The sender is no `oneshot::Sender`, which could not report a departed caller while it is shared.
type QueuedRequest = (SignedRequest, mpsc::Sender<SubmitResult>);

pub struct Submitter {
    client: Client,
    batcher: Batcher<QueuedRequest>,
    proved_permits: Semaphore,
}

/// Submits each distinct request once, until all have a result or all callers have left.
async fn submit_queued_requests(client: Client, queued: Vec<QueuedRequest>) {
    let mut callers = BTreeMap::<_, Vec<_>>::new();
    let mut requests = Vec::new();
    for (request, sender) in queued {
        let senders = callers.entry(request.id).or_default();
        requests.extend(senders.is_empty().then_some(request));
        senders.push(sender);
    }
    let report_result = |index: usize, result: SubmitResult| {
        for sender in &callers[&requests[index].id] {
            sender.try_send(result.clone()).ok();
        }
    };
    let departures = Vec::from_iter(callers.values().flatten().map(mpsc::Sender::closed));
    tokio::select! {
        () = client.stream_batch(&requests, report_result) => {}
        _ = join_all(departures) => {}
    }
}

impl Submitter {
    pub fn start(client: Client) -> Self {
        let batch_client = client.clone();
        Self {
            client,
            batcher: Batcher::start(move |queued| {
                tokio::spawn(submit_queued_requests(batch_client.clone(), queued));
            }),
            proved_permits: Semaphore::new(MAX_PROVED_SUBMISSIONS),
        }
    }

    /// Submits `request`, whose signatures are valid. It may also prove the receipts `ids`.
    pub async fn submit_request(
        &self,
        request: &SignedRequest,
        ids: &[ReceiptId],
    ) -> Result<(Acknowledgment, AttachedProof), SubmitError> {
        if !ids.is_empty()
            && let Ok(_permit) = self.proved_permits.try_acquire()
        {
            let (acknowledgment, proof) = self.client.submit_with_block_proof(request, ids).await?;
            return Ok((acknowledgment, Some(proof)));
        }
        let (sender, mut results) = mpsc::channel(1);
        self.batcher.queue_item((request.clone(), sender));
        let result = results
            .recv()
            .await
            .ok_or_else(|| request.build_unknown_error("the gateway is stopping".to_owned()))?;
        Ok((result?, None))
    }
}
