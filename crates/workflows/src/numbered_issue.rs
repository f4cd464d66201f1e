//! Issues one receipt at whichever serial is next when its block executes.
//!
//! It submits *candidates*: requests for consecutive serials with the same conditions, of which
//! at most one commits. Concurrent clerks of a site thus commit in one block.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use vidalia_client::{SignedRequest, SubmitError, SubmitResult};
use vidalia_types::{Acknowledgment, Extension, Issuance, NumberCondition, Operation, Outcome};

use crate::{Context, batches::BatchSubmitter, error::Result};

/// One candidate commits unless this many other receipts are issued after the check of the number.
const CANDIDATE_COUNT: u64 = 8;
/// No further candidate is signed after this time, so a signer that asks its user asks once.
const MAX_SIGNING_DURATION: Duration = Duration::from_millis(200);
/// The index of the first condition among the operations of a candidate.
const CONDITION_INDEX: u8 = 1;

/// Returns whether `rejection` is that of a registry before protocol version 4, or for two
/// conditions before version 5.
pub fn is_condition_unsupported(rejection: &Acknowledgment) -> bool {
    let result = &rejection.result;
    (result.outcome, result.operation_index) == (Outcome::InvalidOperation, CONDITION_INDEX)
}

pub struct NumberedIssue<'a> {
    pub context: Context<'a>,
    /// No serial below its own has one of `fingerprints`.
    pub issuance: &'a Issuance,
    pub fingerprints: Vec<u64>,
}

impl NumberedIssue<'_> {
    /// Returns the acknowledgment of the committed candidate, or a rejection if all are rejected.
    /// Rejected candidates stay in the log, so the first is sent alone unless `is_contended`.
    pub async fn submit_candidates(
        &self,
        batches: &mut BatchSubmitter,
        is_contended: bool,
    ) -> Result<Acknowledgment> {
        let mut offsets = 0..if is_contended { CANDIDATE_COUNT } else { 1 };
        loop {
            let (requests, is_signer_slow) = self.sign_candidates(offsets.clone()).await?;
            let results = (batches.submit_until(self.context, &requests, is_committed)).await?;
            let (index, result) = select_result(results);
            let acknowledgment = result?;
            (self.context.observer).record_outcome(&requests[index], &acknowledgment);
            offsets = offsets.end..CANDIDATE_COUNT;
            let is_overtaken = acknowledgment.result.outcome == Outcome::WrongSerial;
            if !is_overtaken || is_signer_slow || offsets.is_empty() {
                return Ok(acknowledgment);
            }
        }
    }

    /// Returns the candidates of a prefix of `offsets`, and whether signing reached its time limit.
    async fn sign_candidates(&self, offsets: Range<u64>) -> Result<(Vec<SignedRequest>, bool)> {
        let build_condition = |&fingerprint: &u64| {
            let condition = NumberCondition {
                first_serial: self.issuance.serial,
                fingerprint,
            };
            Extension::NewNumber(condition).to_operation()
        };
        let (mut requests, started_at) = (Vec::new(), Instant::now());
        for offset in offsets {
            let issue = Operation::Issue(Box::new(Issuance {
                serial: self.issuance.serial + offset,
                ..self.issuance.clone()
            }));
            let operations = Vec::from_iter(
                [issue]
                    .into_iter()
                    .chain(self.fingerprints.iter().map(build_condition)),
            );
            requests.push(self.context.sign_operations(operations).await?);
            if started_at.elapsed() > MAX_SIGNING_DURATION {
                return Ok((requests, true));
            }
        }
        Ok((requests, false))
    }
}

fn is_committed(result: &SubmitResult) -> bool {
    matches!(result, Ok(acknowledgment) if acknowledgment.result.outcome == Outcome::Committed)
}

/// Returns the one of `results` that holds for all candidates, with its index: the commit, an
/// unknown outcome, another error, a rejection other than `WrongSerial`, or the latest one.
fn select_result(results: Vec<SubmitResult>) -> (usize, SubmitResult) {
    let candidate_count = results.len();
    let (index, mut result) = (results.into_iter().enumerate())
        .max_by_key(|(_, result)| match result {
            _ if is_committed(result) => (4, None),
            Err(SubmitError::Unknown { .. }) => (3, None),
            Err(_) => (2, None),
            Ok(rejection) => (
                u8::from(rejection.result.outcome != Outcome::WrongSerial),
                Some(rejection.block.record.height),
            ),
        })
        .expect("at least one candidate is signed");
    if let (Err(SubmitError::Unknown { last_error, .. }), 2..) = (&mut result, candidate_count) {
        *last_error = format!(
            "any one of {candidate_count} requests for this number may commit, so the outcome of this one does not decide; {last_error}"
        );
    }
    (index, result)
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use vidalia_types::{Height, Outcome::*, RequestId};

    use super::*;

    fn build_result(outcome: Outcome, height: u64) -> SubmitResult {
        let mut acknowledgment =
            Acknowledgment::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        acknowledgment.result.outcome = outcome;
        acknowledgment.block.record.height = Height(height);
        Ok(acknowledgment)
    }

    #[test]
    fn report_a_rejection_only_if_no_candidate_can_commit() {
        let unknown = Err(SubmitError::Unknown {
            request_id: RequestId::default(),
            expires_at_ms: 0,
            last_error: String::new(),
        });
        let mut results = vec![
            build_result(Committed, 1),
            unknown,
            build_result(QuotaExceeded, 1),
            build_result(WrongSerial, 3),
            build_result(WrongSerial, 2),
        ];
        let (_, result) = select_result(results[1..].to_vec());
        assert!(
            result
                .unwrap_err()
                .to_string()
                .contains("any one of 4 requests")
        );
        while !results.is_empty() {
            assert_eq!(select_result(results.clone()).0, 0, "{results:?}");
            results.remove(0).ok();
        }
    }
}
