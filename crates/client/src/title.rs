//! Proofs of the past: of a request, and of the whole history of a receipt.

use vidalia_types::{Period, ReceiptId, RequestId, queries::TitleQuery};
use vidalia_verify::{Anchor, Expectation, Freshness, RequestProof, Title, TitleProof, TitleWalk};

use crate::{
    Client, ProofTarget, ReadError, failover::driver::Verdict, freshness::PeriodSelector,
    read_exchange::Read, transport::parse_json,
};

impl Client {
    /// Returns a verified proof of the content and the result of request `id`, of any age. It is
    /// refused with `ErrorCode::NotFound` if no block up to `target` has a result.
    pub async fn fetch_request_proof(
        &self,
        id: &RequestId,
        target: ProofTarget,
    ) -> Result<RequestProof, ReadError> {
        let path = format!("/v1/requests/{id}/proof");
        let build_read = |selector: PeriodSelector| {
            Read::from_path(&selector.build_path(&path)).with_optional_data()
        };
        self.run_proved_read(target, build_read, |selector, body| {
            let proof: RequestProof = parse_json(body).map_err(Verdict::Invalid)?;
            let Anchor::BlocksTree { checkpoint, .. } = proof.anchor else {
                return Err(Verdict::Invalid("expected a checkpoint".to_owned()));
            };
            let period = selector
                .check_period(checkpoint.period)
                .map_err(Verdict::Invalid)?;
            Freshness::Period(period).check_period(checkpoint.period)?;
            self.get_verifier().verify_request_proof(&proof, id)?;
            Ok((proof, period))
        })
        .await
    }

    /// Returns the verified history of receipt `id`, from its issue until `target`.
    pub async fn fetch_title(
        &self,
        id: ReceiptId,
        target: ProofTarget,
    ) -> Result<Title, ReadError> {
        let (mut proof, mut walk) = self
            .fetch_title_page(id, TitleQuery::default(), target)
            .await?;
        let period = proof.current.checkpoint.period;
        proof.requests.reverse();
        while let Some(reached) = walk.0 {
            let query = TitleQuery {
                version: Some(reached.version),
                last_height: proof
                    .requests
                    .last()
                    .map(|entry| entry.request.block.height),
            };
            let page;
            // The pages of a long title outlast `period`, and a mirror could delay each of them.
            (page, walk) = (self.without_mirrors())
                .fetch_title_page(reached.id, query, ProofTarget::NotBefore(period))
                .await?;
            for entry in page.requests.into_iter().rev() {
                let block_count = proof.current.state.blocks.size;
                let entry =
                    (proof.requests.last()).and_then(|next| entry.rebase_entry(next, block_count));
                let message = "a page of the title is not of the history of the first page";
                proof
                    .requests
                    .push(entry.ok_or_else(|| ReadError::Inconsistent(message.to_owned()))?);
            }
            proof.test_genesis = page.test_genesis;
        }
        proof.requests.reverse();
        (self
            .get_verifier()
            .verify_title_proof(proof, &build_expectation(id, period)))
        .map_err(|error| ReadError::Inconsistent(error.to_string()))
    }

    /// Returns one verified response of a title proof, and the walk before its requests.
    pub async fn fetch_title_page(
        &self,
        id: ReceiptId,
        query: TitleQuery,
        target: ProofTarget,
    ) -> Result<(TitleProof, TitleWalk), ReadError> {
        let build_read = |selector: PeriodSelector| {
            let mut path = selector.build_path(&format!("/v1/receipts/{id}/title"));
            path.extend(query.version.map(|version| format!("&version={version}")));
            path.extend(
                query
                    .last_height
                    .map(|height| format!("&last_height={height}")),
            );
            Read::from_path(&path).with_optional_data()
        };
        self.run_proved_read(target, build_read, |selector, body| {
            let page: TitleProof = parse_json(body).map_err(Verdict::Invalid)?;
            let period = selector
                .check_period(page.current.checkpoint.period)
                .map_err(Verdict::Invalid)?;
            let expectation = build_expectation(id, period);
            let (_, walk) =
                self.get_verifier()
                    .verify_title_page(&page, &expectation, query.version)?;
            Ok(((page, walk), period))
        })
        .await
    }
}

fn build_expectation(id: ReceiptId, period: Period) -> Expectation {
    Expectation::new(id, Freshness::Period(period))
}
