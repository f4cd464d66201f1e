//! Checks clients' requests before they enter the own lane, outside the core's thread.

mod quotas;
#[cfg(test)]
mod tests;

use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use vidalia_crypto::{SignatureBatch, verify_signature};
use vidalia_governance::Governance;
use vidalia_ledger::LedgerReader;
use vidalia_types::{
    DecodeError, Now, PublicKey, REQUEST_NAMESPACE, RawRequest, RegistryId, RequestBody, RequestId,
    RequestLengthError, Signer,
    api::ErrorCode,
    decode, hash_value,
    limits::{FORMAT_VERSION, MAX_EXPIRY_MS},
};

use self::quotas::{Quotas, Sender};
use crate::{Capability, Restriction, ServingState};

/// Why this operator does not pass a request on. A refusal is not an outcome.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Length(#[from] RequestLengthError),
    #[error("the request body has a {0}")]
    Malformed(#[from] DecodeError),
    #[error("format_version is {0}, expected {FORMAT_VERSION}")]
    Version(u8),
    #[error("the signature is not valid for this request, key and registry")]
    InvalidSignature,
    #[error(
        "expires_at_ms is {expires_at_ms}, expected at most {MAX_EXPIRY_MS} ms after the operator's time {now_ms}"
    )]
    InvalidExpiry { expires_at_ms: u64, now_ms: u64 },
    #[error(
        "the request has expired: expires_at_ms is {expires_at_ms}, and the operator's time is {now_ms}; if it was submitted before, GET /v1/requests/{id} gives its outcome"
    )]
    Expired {
        id: RequestId,
        expires_at_ms: u64,
        now_ms: u64,
    },
    #[error("the operator's lane is full")]
    Overloaded,
    #[error(
        "the key is not a current key of the signer, and such requests exceed their rate limit"
    )]
    UnknownKeyRate,
    #[error("the operator's lane is contended, and the signer exceeds its share")]
    SignerRate,
    #[error(transparent)]
    NotReady(#[from] Restriction),
}

impl Refusal {
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Length(RequestLengthError(length))
                if *length > vidalia_types::limits::MAX_REQUEST_BYTES =>
            {
                ErrorCode::TooLarge
            }
            Self::Length(_) | Self::Malformed(_) | Self::Version(_) => ErrorCode::MalformedRequest,
            Self::InvalidSignature => ErrorCode::InvalidSignature,
            Self::InvalidExpiry { .. } | Self::Expired { .. } => ErrorCode::InvalidExpiry,
            Self::Overloaded | Self::UnknownKeyRate | Self::SignerRate => ErrorCode::Overloaded,
            Self::NotReady(_) => ErrorCode::NotReady,
        }
    }
}

/// Admitted requests on their way to the core. They count against the lane until dropped.
pub struct Submission {
    /// In the format of a batch payload.
    pub(crate) payload: Vec<u8>,
    admission: Arc<Admission>,
}

impl Drop for Submission {
    fn drop(&mut self) {
        self.admission
            .reserved_bytes
            .fetch_sub(self.payload.len(), Relaxed);
    }
}

pub(crate) struct Admission {
    registry_id: RegistryId,
    secret_seed: [u8; 32],
    seed_counter: AtomicU64,
    /// Bytes that the lane can take, as of the core's last poll.
    budget_bytes: AtomicUsize,
    reserved_bytes: AtomicUsize,
    /// The lane's equal share of the ordering rate.
    lane_bytes_per_second: AtomicU64,
    quotas: Mutex<Quotas>,
}

/// What admission reads from the last executed block.
pub(crate) trait ExecutedState {
    fn has_result(&self, id: &RequestId) -> bool;
    fn identify_sender(&self, signer: Signer, key: &PublicKey) -> Sender;
    fn check_capability(&self, capability: Capability) -> Result<(), Restriction>;
}

/// `ledger` and `governance` are absent until the operator has loaded them.
pub(crate) struct PublishedState {
    pub serving_state: ServingState,
    pub ledger: Option<LedgerReader>,
    pub governance: Option<Arc<Governance>>,
}

impl ExecutedState for PublishedState {
    fn check_capability(&self, capability: Capability) -> Result<(), Restriction> {
        self.serving_state.check_capability(capability)
    }

    fn has_result(&self, id: &RequestId) -> bool {
        (self.ledger.as_ref()).is_some_and(|ledger| ledger.find_result_height(id).is_some())
    }

    fn identify_sender(&self, signer: Signer, key: &PublicKey) -> Sender {
        let sender = match signer {
            Signer::Account(id) => (self.ledger.as_ref())
                .and_then(|ledger| ledger.find_key_role(id, key))
                .map(|role| Sender::Account(id, role)),
            Signer::Operator(id) => (self.governance.as_ref())
                .and_then(|governance| governance.find_identity(id))
                .filter(|identity| identity.identity_key == *key)
                .map(|_| Sender::Operator(id)),
        };
        sender.unwrap_or(Sender::Unknown)
    }
}

/// A well-formed request that is within its validity interval or has a result.
struct Candidate<'a> {
    id: RequestId,
    request: RawRequest<'a>,
    /// `None` if the request has a result, and so needs no room in the lane.
    sender: Option<Sender>,
    /// False if the lane has no room for the request, which is then refused unverified.
    needs_verification: bool,
}

fn has_valid_signature(id: &RequestId, request: &RawRequest) -> bool {
    verify_signature(
        &request.get_public_key(),
        REQUEST_NAMESPACE,
        &id.0,
        &request.get_signature(),
    )
}

impl Admission {
    pub fn new(registry_id: RegistryId, secret_seed: [u8; 32]) -> Self {
        Self {
            registry_id,
            secret_seed,
            seed_counter: 0.into(),
            budget_bytes: 0.into(),
            reserved_bytes: 0.into(),
            lane_bytes_per_second: 0.into(),
            quotas: Mutex::default(),
        }
    }

    /// Sets the bytes that the lane can take, and the lane's equal share of the ordering rate, from
    /// which each signer's rate follows.
    pub fn set_lane_limits(&self, budget_bytes: usize, bytes_per_second: u64) {
        self.budget_bytes.store(budget_bytes, Relaxed);
        self.lane_bytes_per_second.store(bytes_per_second, Relaxed);
    }

    /// Checks `requests`. One that has a result in `state` is accepted whatever its expiry and
    /// the load, so that a retry returns the first outcome, and it is not submitted again.
    pub fn admit_requests<'a>(
        self: &Arc<Self>,
        now: Now,
        requests: &[&'a [u8]],
        state: &impl ExecutedState,
    ) -> (Vec<Result<RequestId, Refusal>>, Option<Submission>) {
        let mut submission = Submission {
            payload: Vec::new(),
            admission: self.clone(),
        };
        let mut free_bytes =
            (self.budget_bytes.load(Relaxed)).saturating_sub(self.reserved_bytes.load(Relaxed));
        let candidates: Vec<_> = requests
            .iter()
            .map(|bytes| self.check_request(now, bytes, state, &mut free_bytes))
            .collect();
        let mut signatures = SignatureBatch::new();
        let unverified =
            (candidates.iter().flatten()).filter(|candidate| candidate.needs_verification);
        for Candidate { id, request, .. } in unverified {
            signatures.add(
                &request.get_public_key(),
                REQUEST_NAMESPACE,
                &id.0,
                &request.get_signature(),
            );
        }
        let seed = hash_value(
            "vidalia/admission/v1",
            &(self.secret_seed, self.seed_counter.fetch_add(1, Relaxed)),
        );
        let are_all_valid = signatures.len() > 1 && signatures.verify(seed.0);
        let check_signature = |candidate: Result<Candidate<'a>, Refusal>| {
            let candidate = candidate?;
            let is_accepted = !candidate.needs_verification
                || are_all_valid
                || has_valid_signature(&candidate.id, &candidate.request);
            is_accepted
                .then_some(candidate)
                .ok_or(Refusal::InvalidSignature)
        };
        let candidates: Vec<_> = candidates.into_iter().map(check_signature).collect();

        let lane_rate = self.lane_bytes_per_second.load(Relaxed);
        let mut quotas = self.quotas.lock();
        let results = candidates
            .into_iter()
            .zip(requests)
            .map(|(candidate, bytes)| {
                let (candidate, byte_count) = (candidate?, size_of::<u32>() + bytes.len());
                if let Some(sender) = candidate.sender {
                    let try_reserve =
                        || candidate.needs_verification && self.try_reserve_bytes(byte_count);
                    quotas.try_charge(
                        now.monotonic_ms,
                        sender,
                        byte_count,
                        lane_rate,
                        try_reserve,
                    )?;
                    vidalia_types::append_request(&mut submission.payload, bytes);
                }
                Ok(candidate.id)
            });
        (
            results.collect(),
            (!submission.payload.is_empty()).then_some(submission),
        )
    }

    /// Runs after the signature check, so that invalid requests never displace concurrent ones.
    fn try_reserve_bytes(&self, byte_count: usize) -> bool {
        let add_bytes = |reserved: usize| {
            Some(reserved + byte_count).filter(|total| *total <= self.budget_bytes.load(Relaxed))
        };
        let result = self
            .reserved_bytes
            .fetch_update(Relaxed, Relaxed, add_bytes);
        result.is_ok()
    }

    fn check_request<'a>(
        &self,
        now: Now,
        bytes: &'a [u8],
        state: &impl ExecutedState,
        free_bytes: &mut usize,
    ) -> Result<Candidate<'a>, Refusal> {
        let request = RawRequest::parse(bytes)?;
        if let Some(version) = request
            .get_body()
            .first()
            .filter(|version| **version != FORMAT_VERSION)
        {
            return Err(Refusal::Version(*version));
        }
        let RequestBody {
            signer,
            expires_at_ms,
            ..
        } = decode(request.get_body())?;
        let id = request.compute_id(&self.registry_id);
        if state.has_result(&id) {
            return Ok(Candidate {
                id,
                request,
                sender: None,
                needs_verification: true,
            });
        }
        state.check_capability(match signer {
            Signer::Account(_) => Capability::AdmitClients,
            Signer::Operator(_) => Capability::AdmitGovernance,
        })?;
        if expires_at_ms <= now.unix_ms {
            return Err(Refusal::Expired {
                id,
                expires_at_ms,
                now_ms: now.unix_ms,
            });
        }
        if expires_at_ms > now.unix_ms + MAX_EXPIRY_MS {
            return Err(Refusal::InvalidExpiry {
                expires_at_ms,
                now_ms: now.unix_ms,
            });
        }
        let remaining_bytes = free_bytes.checked_sub(size_of::<u32>() + bytes.len());
        *free_bytes = remaining_bytes.unwrap_or(*free_bytes);
        Ok(Candidate {
            id,
            request,
            sender: Some(state.identify_sender(signer, &request.get_public_key())),
            needs_verification: remaining_bytes.is_some(),
        })
    }
}
