//! Verified reads of checkpoints and proofs.

use futures_util::{StreamExt, TryStreamExt, stream};
use vidalia_types::{
    Checkpoint, Period, Receipt, ReceiptId, ReceiptProof,
    api::{
        ErrorCode, ErrorResponse, MAX_PROOF_RECEIPTS, ProofsResponse, ReceiptsRequest,
        ReceiptsResponse,
    },
    encode,
};
use vidalia_verify::{Expectation, Freshness};

use crate::{
    Client, DownloadWindow, ProofTarget, ReadError,
    failover::driver::Verdict,
    freshness::PeriodSelector,
    read_exchange::Read,
    transport::{Call, WAIT_MS, parse_binary, parse_json},
};

/// Number of HTTP calls of one `fetch_proofs` that are in flight together.
const MAX_CONCURRENT_PAGES: usize = 4;

impl Client {
    /// Returns the verified checkpoint of `period`, as soon as it is signed.
    pub async fn fetch_checkpoint(&self, period: Period) -> Result<Checkpoint, ReadError> {
        let path = format!("/v1/checkpoints/{period}?wait_ms={WAIT_MS}");
        self.read_checkpoint(Read::for_checkpoint(&path), ProofTarget::Period(period))
            .await
    }

    /// Like [`Client::fetch_checkpoint`], for a period before a signed one. It does not wait, and is
    /// refused with `ErrorCode::NotSigned` once a quorum lacks the checkpoint.
    pub async fn fetch_past_checkpoint(&self, period: Period) -> Result<Checkpoint, ReadError> {
        let read = Read {
            is_past: true,
            ..Read::for_checkpoint(&format!("/v1/checkpoints/{period}")).with_optional_data()
        };
        self.read_checkpoint(read, ProofTarget::Period(period))
            .await
    }

    /// Returns a verified checkpoint that satisfies [`ProofTarget::Latest`].
    pub async fn fetch_latest_checkpoint(&self) -> Result<Checkpoint, ReadError> {
        let offset = self.get_clock_offset();
        let checkpoint = self.fetch_newest_checkpoint(ProofTarget::Latest).await?;
        if offset.is_confirmed_by(self.get_clock_offset()) {
            return Ok(checkpoint);
        }
        // The required period came from a clock that has since been found wrong.
        self.fetch_newest_checkpoint(ProofTarget::Latest).await
    }

    /// Returns the newest checkpoint of a server whose newest one satisfies `target`.
    pub(crate) async fn fetch_newest_checkpoint(
        &self,
        target: ProofTarget,
    ) -> Result<Checkpoint, ReadError> {
        self.read_checkpoint(Read::for_checkpoint("/v1/checkpoints/latest"), target)
            .await
    }

    async fn read_checkpoint(
        &self,
        read: Read,
        target: ProofTarget,
    ) -> Result<Checkpoint, ReadError> {
        let verify_body = |selector: PeriodSelector, body: &[u8]| {
            let checkpoint: Checkpoint = parse_json(body).map_err(Verdict::Invalid)?;
            let result = self.shared.verifier.verify_checkpoint(&checkpoint);
            result.map_err(|error| Verdict::Invalid(error.to_string()))?;
            // The latest checkpoint of an honest operator may be late.
            let period = selector
                .check_period(checkpoint.period)
                .map_err(Verdict::Pending)?;
            let result = Freshness::Period(period).check_period(checkpoint.period);
            result.map_err(|error| Verdict::Invalid(error.to_string()))?;
            Ok((checkpoint, period))
        };
        self.run_proved_read(target, |_| read, verify_body).await
    }

    /// Returns a verified proof of receipt `id`, as soon as the checkpoint `target` is signed.
    pub async fn fetch_proof(
        &self,
        id: ReceiptId,
        target: ProofTarget,
    ) -> Result<ReceiptProof, ReadError> {
        Ok(self.fetch_proof_page(&[id], target).await?.remove(0))
    }

    /// Returns verified proofs of the receipts `ids`, in order, all against one checkpoint.
    pub async fn fetch_proofs(
        &self,
        ids: &[ReceiptId],
        target: ProofTarget,
    ) -> Result<Vec<ReceiptProof>, ReadError> {
        let mut pages = ids.chunks(MAX_PROOF_RECEIPTS);
        let Some(first_page) = pages.next() else {
            return Ok(Vec::new());
        };
        let proofs = self.fetch_proof_page(first_page, target).await?;
        let target = ProofTarget::Period(proofs[0].checkpoint.period);
        let window = DownloadWindow::default();
        let fetches: Vec<_> = pages
            .map(|page| window.run_page(self.fetch_proof_page(page, target)))
            .collect();
        let other_proofs = stream::iter(fetches)
            .buffered(MAX_CONCURRENT_PAGES)
            .try_concat()
            .await?;
        Ok(proofs.into_iter().chain(other_proofs).collect())
    }

    async fn fetch_proof_page(
        &self,
        ids: &[ReceiptId],
        target: ProofTarget,
    ) -> Result<Vec<ReceiptProof>, ReadError> {
        let receipts = ids.to_vec();
        let build_read = |selector: PeriodSelector| {
            let body = encode(&ReceiptsRequest { receipts });
            let is_exact = matches!(target, ProofTarget::Period(_));
            Read {
                required_receipt: ids.iter().copied().max().filter(|_| is_exact),
                ..Read::new(Call::build_post(selector.build_path("/v1/proofs"), body))
            }
        };
        self.run_proved_read(target, build_read, |selector, body| {
            let ProofsResponse { proofs } = parse_binary(body).map_err(Verdict::Invalid)?;
            let period = self.verify_proofs(ids, &proofs, selector);
            Ok((proofs, period.map_err(Verdict::Invalid)?))
        })
        .await
    }

    /// Returns a refusal if the tree of the period of `read` ends before its required receipt. The proof
    /// of receipt 0 has that size, and needs no committee, which less than a quorum cannot confirm.
    pub(crate) async fn prove_absence(&self, read: &Read) -> Option<ErrorResponse> {
        let (id, period) = read.required_receipt.zip(read.period)?;
        let body = encode(&ReceiptsRequest {
            receipts: vec![ReceiptId(0)],
        });
        let call = Call::build_post(format!("/v1/proofs?period={period}"), body);
        let expectation = Expectation::new(ReceiptId(0), Freshness::Period(period));
        let read = self.run_listed_read(Read::new(call).with_period(period), |_, body| {
            let ProofsResponse { proofs } = parse_binary(body).map_err(Verdict::Invalid)?;
            let proof =
                (proofs.first()).ok_or(Verdict::Invalid("expected 1 proof, got 0".to_owned()))?;
            self.get_verifier()
                .verify_receipt_proof(proof, &expectation)?;
            Ok(proof.state.receipts.size)
        });
        let message = format!("receipt {id} does not exist in period {period}");
        (id.0 >= read.await.ok()?).then(|| ErrorResponse::new(ErrorCode::NotFound, message))
    }

    /// Checks that `proofs` prove `ids`, which is not empty, against one checkpoint of `selector`,
    /// and returns its period.
    pub(crate) fn verify_proofs(
        &self,
        ids: &[ReceiptId],
        proofs: &[ReceiptProof],
        selector: PeriodSelector,
    ) -> Result<Period, String> {
        if proofs.len() != ids.len() {
            return Err(format!(
                "expected {} proofs, got {}",
                ids.len(),
                proofs.len()
            ));
        }
        let period = selector.check_period(proofs[0].checkpoint.period)?;
        for (id, proof) in ids.iter().zip(proofs) {
            let expectation = Expectation::new(*id, Freshness::Period(period));
            let result = (self.shared.verifier).verify_receipt_proof(proof, &expectation);
            result.map_err(|error| error.to_string())?;
        }
        Ok(period)
    }

    /// Returns the latest state of the receipts `ids`, at most `api::MAX_READ_RECEIPTS`, from the
    /// first operator that answers, and may lie.
    pub async fn fetch_unverified_receipts(
        &self,
        ids: &[ReceiptId],
    ) -> Result<Vec<Option<Receipt>>, ReadError> {
        let receipts = ids.to_vec();
        let call = Call::build_post(
            "/v1/receipts".to_owned(),
            encode(&ReceiptsRequest { receipts }),
        );
        self.run_read(Read::new(call), |_, body| {
            let ReceiptsResponse { receipts } = parse_binary(body).map_err(Verdict::Invalid)?;
            if receipts.len() != ids.len() {
                let description =
                    format!("expected {} receipts, got {}", ids.len(), receipts.len());
                return Err(Verdict::Invalid(description));
            }
            Ok(receipts)
        })
        .await
    }
}
