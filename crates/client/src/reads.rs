//! Verified reads of checkpoints and proofs.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use vidalia_types::{
    Checkpoint, Period, Receipt, ReceiptId, ReceiptProof,
    api::{
        ErrorCode, ErrorResponse, MAX_PROOF_RECEIPTS, ProofsResponse, ReceiptsRequest,
        ReceiptsResponse,
    },
    encode, get_quorum,
};
use vidalia_verify::{Expectation, Freshness};

use crate::{
    Client, ProofTarget, ReadError,
    agreement::Tally,
    failover::{
        Plan, Traffic,
        driver::{Exchange, Verdict},
    },
    freshness::PeriodSelector,
    transport::{Call, Reply, WAIT_MS, parse_binary, parse_json},
};

/// Longest wait for the end of a requested period.
const MAX_PERIOD_WAIT: Duration = Duration::from_secs(10);

/// Number of HTTP calls of one `fetch_proofs` that are in flight together.
const MAX_CONCURRENT_PAGES: usize = 4;

/// A call that any operator can answer.
pub(crate) struct Read {
    pub call: Call,
    pub traffic: Traffic,
    /// The period that an operator must have signed before it can answer.
    pub period: Option<Period>,
    /// The answer must include every request that was acknowledged before this time.
    pub current_at: Option<Instant>,
    /// Whether the answer has no proof, so that more operators than can be faulty must give it.
    needs_agreement: bool,
    /// Whether the answer needs history or an index that only some operators keep.
    needs_optional_data: bool,
    /// Whether a later period is signed, so that waiting does not cure `NotSigned`.
    is_past: bool,
}

impl Read {
    pub fn new(call: Call) -> Self {
        Self {
            call,
            traffic: Traffic::Read,
            period: None,
            current_at: None,
            needs_agreement: false,
            needs_optional_data: false,
            is_past: false,
        }
    }

    pub fn from_path(path: &str) -> Self {
        Self::new(Call::build_get(path.to_owned()))
    }

    pub fn with_agreement(self) -> Self {
        Self {
            needs_agreement: true,
            ..self.with_optional_data()
        }
    }

    pub fn with_optional_data(self) -> Self {
        Self {
            needs_optional_data: true,
            ..self
        }
    }

    fn for_checkpoint(path: &str) -> Self {
        Self {
            traffic: Traffic::Checkpoint,
            ..Self::from_path(path)
        }
    }

    pub fn with_period(self, period: Period) -> Self {
        let traffic = match self.traffic {
            Traffic::Read => Traffic::Proof,
            traffic => traffic,
        };
        Self {
            period: Some(period),
            traffic,
            ..self
        }
    }
}

struct ReadExchange<T, F> {
    read: Read,
    verify_body: F,
    operator_count: usize,
    agreement_count: usize,
    quorum: usize,
    refusals: Tally<ErrorCode>,
    /// An error that an honest operator gave.
    refusal: Option<ErrorResponse>,
    result: Option<Result<T, ErrorResponse>>,
}

impl<T, F: FnMut(usize, &[u8]) -> Result<T, Verdict>> Exchange for ReadExchange<T, F> {
    fn build_call(&mut self, _operator: usize) -> Call {
        let mut call = self.read.call.clone();
        let age = self.read.current_at.map(|time| time.elapsed());
        (call.path).extend(age.map(|age| format!("&max_age_ms={}", age.as_millis())));
        call
    }

    fn handle_reply(&mut self, operator: usize, reply: Reply) -> Verdict {
        let error = match reply
            .content
            .map(|body| (self.verify_body)(operator, &body))
        {
            Ok(Ok(value)) => {
                self.result = Some(Ok(value));
                return Verdict::Accepted;
            }
            Ok(Err(verdict)) => return verdict,
            Err(error) => error,
        };
        let description = error.to_string();
        match error.code {
            code if code.is_transient() => Verdict::RetryLater(description),
            ErrorCode::NotSigned if !self.read.is_past => Verdict::Pending(description),
            ErrorCode::Internal => Verdict::Pending(description),
            // A mirror does not count toward an agreement.
            _ if operator >= self.operator_count => Verdict::Pending(description),
            code => {
                let count = self.refusals.add_answer(operator, code);
                // Enough other operators may still keep the history or the index.
                let is_local = self.read.needs_optional_data
                    && matches!(
                        code,
                        ErrorCode::PeriodExpired | ErrorCode::Disabled | ErrorCode::NotSigned
                    );
                if count >= self.quorum || (count >= self.agreement_count && !is_local) {
                    self.result = Some(Err(error));
                } else if count >= self.agreement_count {
                    self.refusal = Some(error);
                }
                Verdict::Unconfirmed(description)
            }
        }
    }

    fn is_complete(&self) -> bool {
        self.result.is_some()
    }
}

impl Client {
    /// Returns the first value that `verify_body` accepts; its parameters are the operator and
    /// the response body.
    pub(crate) async fn run_read<T>(
        &self,
        read: Read,
        verify_body: impl FnMut(usize, &[u8]) -> Result<T, Verdict>,
    ) -> Result<T, ReadError> {
        let end_ms = read.period.map_or(0, Period::get_end_ms);
        let now_ms = self.get_clock_offset().correct_time(self.get_device_ms());
        let wait = Duration::from_millis(end_ms.saturating_sub(now_ms));
        let wait = wait.min(MAX_PERIOD_WAIT);
        let plan = Plan {
            traffic: read.traffic,
            needs_agreement: read.needs_agreement,
            ready_at_ms: self.shared.driver.get_now_ms() + wait.as_millis() as u64,
            period: read.period.map(|period| period.0),
            first_operator: self.first_operator,
            // With a slow clock, a current proof rests on the clock of the server.
            prefers_mirrors: self.uses_mirrors
                && read.period.is_some()
                && read.current_at.is_none()
                && !read.needs_agreement,
        };
        let mut exchange = ReadExchange {
            read,
            verify_body,
            operator_count: self.get_operator_count(),
            agreement_count: self.get_agreement_count(),
            quorum: get_quorum(self.get_operator_count()),
            refusals: Tally::new(),
            refusal: None,
            result: None,
        };
        let last_error = self
            .run_exchange(&mut exchange, plan, wait + self.options.read_timeout)
            .await;
        let result = exchange.result.or(exchange.refusal.map(Err));
        (result.ok_or(ReadError::Unavailable { last_error })?).map_err(ReadError::Refused)
    }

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
        self.read_checkpoint(
            Read::for_checkpoint("/v1/checkpoints/latest"),
            ProofTarget::Latest,
        )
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
        let fetches: Vec<_> = pages
            .map(|page| self.fetch_proof_page(page, target))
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
            Read::new(Call::build_post(selector.build_path("/v1/proofs"), body))
        };
        self.run_proved_read(target, build_read, |selector, body| {
            let ProofsResponse { proofs } = parse_binary(body).map_err(Verdict::Invalid)?;
            let period = self.verify_proofs(ids, &proofs, selector);
            Ok((proofs, period.map_err(Verdict::Invalid)?))
        })
        .await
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
