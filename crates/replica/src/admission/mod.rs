//! Checks clients' requests before they enter the own lane, outside the core's thread.

mod quotas;
mod refusal;
#[cfg(test)]
mod tests;
mod volumes;

use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use vidalia_consensus::LaneClosure;
use vidalia_crypto::{SignatureBatch, SigningKey, sign_request, verify_signature};
use vidalia_governance::Governance;
use vidalia_ledger::{KeyRole, LedgerReader};
use vidalia_types::{
    AccountId, Extension, LEDGER_ACCOUNT, Nonce, Now, Operation, OperatorId, Outcome, ParsedBatch,
    ProtocolVersion, PublicKey, REQUEST_NAMESPACE, RawRequest, RegistryId, RequestBody, RequestId,
    Signature, SignedDeal, Signer, decode, hash_value,
    limits::{FORMAT_VERSION, MAX_EXPIRY_MS},
};
use vidalia_verify::build_nonce_body;

use self::quotas::{LaneCapacity, Quotas, Sender};
use crate::{Capability, Restriction, ServingState};

pub use self::refusal::Refusal;

/// Admitted requests on their way to the core. They count against the lane until dropped.
pub struct Submission {
    /// In the format of a batch payload.
    pub(crate) payload: Vec<u8>,
    admission: Arc<Admission>,
}

impl Submission {
    pub fn count_requests(&self) -> usize {
        vidalia_types::split_payload(&self.payload).count()
    }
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
    /// Signs the requests that order readers' nonces. It has no authority.
    nonce_key: SigningKey,
    seed_counter: AtomicU64,
    /// Bytes that the lane can take, as of the core's last poll.
    budget_bytes: AtomicUsize,
    reserved_bytes: AtomicUsize,
    /// See `LaneCapacity`.
    backlog_bytes: AtomicUsize,
    lane_bytes_per_second: AtomicU64,
    closure: Mutex<Option<LaneClosure>>,
    quotas: Mutex<Quotas>,
}

/// What admission reads from the last executed block.
pub(crate) trait ExecutedState {
    fn has_result(&self, id: &RequestId) -> bool;
    fn identify_sender(&self, signer: Signer, key: &PublicKey) -> Sender;
    /// See `LedgerReader::is_authorized_deal`.
    fn is_authorized_deal(&self, registry_id: &RegistryId, deal: &KeylessDeal) -> bool;
    /// See `LedgerReader::has_table_room`.
    fn has_table_room(&self, signer: AccountId, operations: &[Operation]) -> bool;
    fn check_capability(&self, capability: Capability) -> Result<(), Restriction>;
}

/// A submission or a lock whose signer is `LEDGER_ACCOUNT`, so that any key may sign it.
pub(crate) struct KeylessDeal {
    signed: SignedDeal,
    locking_account: Option<AccountId>,
    /// The locking account, or else that of the first leg. The request counts against it.
    party: AccountId,
}

impl KeylessDeal {
    fn from_operations(operations: &[Operation]) -> Option<Self> {
        let [operation] = operations else {
            return None;
        };
        let (signed, locking_account) = match Extension::from_operation(operation)? {
            Extension::SubmitDeal(signed) => (signed, None),
            Extension::LockDeal(signed, account) => (signed, Some(account)),
            _ => return None,
        };
        Some(Self {
            party: locking_account.unwrap_or(signed.deal.legs.first()?.account),
            signed,
            locking_account,
        })
    }
}

/// Returns the sender that bears the debt and the volume of the request with `body`, whatever its key.
fn find_debtor(body: &[u8]) -> Option<Sender> {
    // These are the first fields of a `RequestBody`.
    let (_, signer) = <(u8, Signer)>::deserialize(&mut &*body).ok()?;
    Some(match signer {
        Signer::Account(LEDGER_ACCOUNT) => {
            let operations = decode::<RequestBody>(body).ok()?.operations;
            Sender::Keyless(KeylessDeal::from_operations(&operations)?.party)
        }
        Signer::Account(id) => Sender::Account(id, KeyRole::Signing),
        Signer::Operator(id) => Sender::Operator(id),
    })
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

    fn is_authorized_deal(&self, registry_id: &RegistryId, deal: &KeylessDeal) -> bool {
        (self.ledger.as_ref()).is_some_and(|ledger| {
            ledger.is_authorized_deal(registry_id, &deal.signed, deal.locking_account)
        })
    }

    fn has_table_room(&self, signer: AccountId, operations: &[Operation]) -> bool {
        // From version 5, execution rejects such a request.
        let is_unlimited = (self.governance.as_ref())
            .is_some_and(|governance| !governance.get_rules().has_version(ProtocolVersion::V5));
        (self.ledger.as_ref().filter(|_| is_unlimited))
            .is_none_or(|ledger| ledger.has_table_room(signer, operations))
    }
}

/// A well-formed request that is within its validity interval or has a result.
struct Candidate<'a> {
    id: RequestId,
    request: RawRequest<'a>,
    /// The sender and the bytes in the lane; `None` if the request has a result.
    charge: Option<(Sender, usize)>,
}

/// Returns the bytes of `request` in a payload.
fn compute_entry_bytes(request: &RawRequest) -> usize {
    size_of::<u32>() + size_of::<PublicKey>() + size_of::<Signature>() + request.get_body().len()
}

/// Refuses all `candidates` that need room if one has found none. A client learns of a partial refusal
/// only once the admitted requests commit, but takes a whole call to another operator at once.
fn extend_refusal(candidates: &mut [Result<Candidate<'_>, Refusal>]) {
    if (candidates.iter())
        .any(|result| matches!(result, Err(Refusal::Overloaded | Refusal::SignerRate)))
    {
        for result in candidates {
            if result
                .as_ref()
                .is_ok_and(|candidate| candidate.charge.is_some())
            {
                *result = Err(Refusal::Overloaded);
            }
        }
    }
}

fn is_revocation(operations: &[Operation]) -> bool {
    matches!(operations, [operation] if matches!(Extension::from_operation(operation), Some(Extension::RemoveDelegate(_))))
}

fn has_valid_signature(id: &RequestId, request: &RawRequest) -> bool {
    (request.iterate_signatures(*id))
        .all(|(key, id, signature)| verify_signature(&key, REQUEST_NAMESPACE, &id.0, &signature))
}

impl Admission {
    pub fn new(registry_id: RegistryId, secret_seed: [u8; 32]) -> Self {
        Self {
            registry_id,
            secret_seed,
            nonce_key: SigningKey::from_seed(&hash_value("vidalia/nonce-key/v1", &secret_seed).0),
            seed_counter: 0.into(),
            budget_bytes: 0.into(),
            reserved_bytes: 0.into(),
            backlog_bytes: 0.into(),
            lane_bytes_per_second: 0.into(),
            closure: Mutex::default(),
            quotas: Mutex::default(),
        }
    }

    /// Sets the bytes that the lane can take, the size of its backlog, and its equal share of the
    /// ordering rate.
    pub fn set_lane_limits(
        &self,
        budget_bytes: usize,
        backlog_bytes: usize,
        bytes_per_second: u64,
    ) {
        self.budget_bytes.store(budget_bytes, Relaxed);
        self.backlog_bytes.store(backlog_bytes, Relaxed);
        self.lane_bytes_per_second.store(bytes_per_second, Relaxed);
    }

    /// Sets the reason for a `budget_bytes` of 0, if it is not the backlog.
    pub fn set_lane_closure(&self, closure: Option<LaneClosure>) {
        *self.closure.lock() = closure;
    }

    /// Returns the id, the key and the encoding of the request that orders `root` in a block after one
    /// with `timestamp_ms`. Its expiry is the latest that each such block allows, so it needs no clock,
    /// and is the first to leave the expiries that a restart excludes.
    pub fn sign_nonce_request(
        &self,
        root: Nonce,
        timestamp_ms: u64,
    ) -> (RequestId, PublicKey, Vec<u8>) {
        let body = build_nonce_body(root, timestamp_ms + MAX_EXPIRY_MS);
        let (id, request) = sign_request(&self.registry_id, &self.nonce_key, &body);
        (id, self.nonce_key.get_public_key(), request)
    }

    fn get_capacity(&self) -> LaneCapacity {
        LaneCapacity {
            backlog_bytes: self.backlog_bytes.load(Relaxed),
            bytes_per_second: self.lane_bytes_per_second.load(Relaxed),
        }
    }

    fn get_free_bytes(&self) -> usize {
        (self.budget_bytes.load(Relaxed)).saturating_sub(self.reserved_bytes.load(Relaxed))
    }

    /// Updates the accounts' volumes with a block's `batches`, which have `outcomes`, and the signers'
    /// debts with those of `own_lane`. A skipped request succeeds if `has_committed` finds that another copy did.
    pub fn record_outcomes(
        &self,
        own_lane: OperatorId,
        timestamp_ms: u64,
        batches: &[Arc<ParsedBatch>],
        mut outcomes: &[Option<Outcome>],
        has_committed: impl Fn(&RequestId) -> bool,
    ) {
        let (mut results, mut committed) = (Vec::new(), Vec::new());
        let nonce_key = self.nonce_key.get_public_key();
        for batch in batches {
            let batch_outcomes = outcomes.split_off(..batch.get_request_count());
            let batch_outcomes = batch_outcomes.expect("each request has an entry");
            let is_own = batch.get_batch().header.lane == own_lane;
            for ((id, request), outcome) in batch.iterate_requests().zip(batch_outcomes) {
                let Some(signer) = find_debtor(request.get_body()) else {
                    continue;
                };
                let byte_count = compute_entry_bytes(&request);
                if let (
                    Sender::Account(account, _) | Sender::Keyless(account),
                    Some(Outcome::Committed),
                ) = (signer, outcome)
                {
                    committed.push((account, byte_count));
                }
                // Execution rejects each nonce request, and their rate has its own bound.
                if is_own && request.get_public_key() != nonce_key {
                    let has_succeeded = outcome.map_or_else(
                        || has_committed(id),
                        |outcome| outcome == Outcome::Committed,
                    );
                    results.push((signer, byte_count, has_succeeded));
                }
            }
        }
        let mut quotas = self.quotas.lock();
        quotas.volumes.record_block(timestamp_ms, &committed);
        for (signer, byte_count, has_succeeded) in results {
            quotas.record_outcome(signer, byte_count, has_succeeded);
        }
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
        let (mut free_bytes, capacity) = (self.get_free_bytes(), self.get_capacity());
        self.quotas.lock().advance_time(now.monotonic_ms, capacity);
        let has_backlog = free_bytes < capacity.backlog_bytes;
        let mut candidates: Vec<_> = requests
            .iter()
            .map(|bytes| self.check_request(now, bytes, state, &mut free_bytes))
            .collect();
        if has_backlog {
            extend_refusal(&mut candidates);
        }
        let mut signatures = SignatureBatch::new();
        for Candidate { id, request, .. } in candidates.iter().flatten() {
            request
                .iterate_signatures(*id)
                .for_each(|(key, id, signature)| {
                    signatures.add(&key, REQUEST_NAMESPACE, &id.0, &signature);
                });
        }
        let seed = hash_value(
            "vidalia/admission/v1",
            &(self.secret_seed, self.seed_counter.fetch_add(1, Relaxed)),
        );
        let are_all_valid = signatures.len() > 1 && signatures.verify(seed.0);
        let check_signature = |candidate: Result<Candidate<'a>, Refusal>| {
            let candidate = candidate?;
            let is_accepted =
                are_all_valid || has_valid_signature(&candidate.id, &candidate.request);
            is_accepted
                .then_some(candidate)
                .ok_or(Refusal::InvalidSignature)
        };
        let candidates: Vec<_> = candidates.into_iter().map(check_signature).collect();

        // Only now are bytes reserved, so that invalid requests never displace concurrent ones.
        let mut quotas = self.quotas.lock();
        let results = candidates
            .into_iter()
            .zip(requests)
            .map(|(candidate, bytes)| {
                let candidate = candidate?;
                if let Some(charge) = candidate.charge {
                    quotas.check_sender(charge, self.get_free_bytes(), capacity)?;
                    quotas.charge_sender(charge);
                    self.reserved_bytes.fetch_add(charge.1, Relaxed);
                    vidalia_types::append_request(&mut submission.payload, bytes);
                }
                Ok(candidate.id)
            });
        (
            results.collect(),
            (!submission.payload.is_empty()).then_some(submission),
        )
    }

    /// Runs every check but that of the signature, so that a refusal costs little.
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
            operations,
            ..
        } = decode(request.get_body())?;
        let id = request.compute_id(&self.registry_id);
        if state.has_result(&id) {
            return Ok(Candidate {
                id,
                request,
                charge: None,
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
        if *free_bytes == 0 {
            return Err((*self.closure.lock()).map_or(Refusal::Overloaded, Refusal::LaneClosed));
        }
        let sender = match state.identify_sender(signer, &request.get_public_key()) {
            Sender::Account(id, KeyRole::Signing) if is_revocation(&operations) => {
                Sender::Revocation(id)
            }
            Sender::Unknown if signer == Signer::Account(LEDGER_ACCOUNT) => {
                (KeylessDeal::from_operations(&operations))
                    .filter(|deal| state.is_authorized_deal(&self.registry_id, deal))
                    .map_or(Sender::Unknown, |deal| Sender::Keyless(deal.party))
            }
            sender => sender,
        };
        let charge = (sender, compute_entry_bytes(&request));
        (self.quotas.lock()).check_sender(charge, *free_bytes, self.get_capacity())?;
        if let Signer::Account(id) = signer
            && !state.has_table_room(id, &operations)
        {
            return Err(Refusal::SystemTableFull);
        }
        *free_bytes = free_bytes.saturating_sub(charge.1);
        Ok(Candidate {
            id,
            request,
            charge: Some(charge),
        })
    }
}
