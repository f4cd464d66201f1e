//! Submission of governance operations, repeated until the state reflects them.

use std::collections::BTreeMap;

use vidalia_crypto::{SigningKey, sign_request};
use vidalia_governance::{CeremonyId, GovernanceOperation};
use vidalia_types::{
    BlsPublicKey, EncryptionKey, Epoch, Now, OperatorId, Period, RegistryId,
    limits::{MAX_EXPIRY_MS, MAX_OPERATORS},
};

/// Largest request of an operator that is not a member yet: a report with every public share.
pub const MAX_RECIPIENT_REQUEST_BYTES: usize = 256 + MAX_OPERATORS * size_of::<BlsPublicKey>();
/// Half of the permitted lifetime, which tolerates clock skew in both directions.
const REQUEST_LIFETIME_MS: u64 = MAX_EXPIRY_MS / 2;
/// Time before the first resubmission of a small request.
const MIN_RETRY_INTERVAL_MS: u64 = 2_000;
/// A large request waits longer, so that resubmissions add at most 8 KB/s to a lane.
const RETRY_BYTES_PER_MS: u64 = 8;
/// Number of times that the retry interval doubles.
const MAX_RETRY_DOUBLINGS: u32 = 2;

/// Identifies an operation across its resubmissions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Registration(EncryptionKey),
    Reshare(Epoch),
    Dealing(CeremonyId),
    /// With the number of dealings that the operator has found valid.
    Approvals(CeremonyId, usize),
    Report(CeremonyId),
    Withdrawal(CeremonyId),
    Reseed(Period),
}

#[derive(Default)]
struct Retry {
    due_ms: u64,
    submission_count: u32,
    is_required: bool,
}

/// Each planning pass names the operations that the state still lacks; the others are forgotten.
pub(crate) struct Outbox {
    registry_id: RegistryId,
    operator: OperatorId,
    identity_key: SigningKey,
    retries: BTreeMap<Subject, Retry>,
    requests: Vec<Vec<u8>>,
}

impl Outbox {
    pub fn new(registry_id: RegistryId, operator: OperatorId, identity_key: SigningKey) -> Self {
        Self {
            registry_id,
            operator,
            identity_key,
            retries: BTreeMap::new(),
            requests: Vec::new(),
        }
    }

    /// Submits the operation for `subject` if it is new or its last submission has timed out.
    pub fn require_operation(
        &mut self,
        now: Now,
        subject: Subject,
        build_operation: impl FnOnce() -> GovernanceOperation,
    ) {
        let retry = self.retries.entry(subject).or_default();
        retry.is_required = true;
        if now.monotonic_ms < retry.due_ms {
            return;
        }
        let body =
            build_operation().build_request_body(self.operator, now.unix_ms + REQUEST_LIFETIME_MS);
        let (_, request) = sign_request(&self.registry_id, &self.identity_key, &body);
        let interval_ms = MIN_RETRY_INTERVAL_MS + request.len() as u64 / RETRY_BYTES_PER_MS;
        retry.due_ms =
            now.monotonic_ms + (interval_ms << retry.submission_count.min(MAX_RETRY_DOUBLINGS));
        retry.submission_count = retry.submission_count.saturating_add(1);
        self.requests.push(request);
    }

    /// Ends a planning pass. Returns its signed requests and the time of the next resubmission.
    pub fn finish_pass(&mut self) -> (Vec<Vec<u8>>, Option<u64>) {
        self.retries
            .retain(|_, retry| std::mem::take(&mut retry.is_required));
        (
            std::mem::take(&mut self.requests),
            self.retries.values().map(|retry| retry.due_ms).min(),
        )
    }
}
