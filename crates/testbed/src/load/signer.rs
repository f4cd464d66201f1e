//! Signs the writes of a workload, before the timed run where possible.

use std::{collections::HashMap, ops::Range, time::Instant};

use rayon::prelude::*;
use vidalia_client::{SignedRequest, get_unix_ms};
use vidalia_crypto::{SigningKey, derive_test_account_key};
use vidalia_types::{
    AccountId, DAY_MS, PublicKey, RegistryId, RequestBody, Signer, VersionedReceipt,
    limits::{FORMAT_VERSION, MAX_EXPIRY_MS},
};

use super::deals::build_operation;
use crate::workload::{Action, Expectation, StepIndex, Workload};

/// Leaves a margin for clock skew below `MAX_EXPIRY_MS`.
pub const MAX_LIFETIME_MS: u64 = MAX_EXPIRY_MS - 10_000;
/// Number of steps whose signing time predicts that of all.
const SAMPLE_COUNT: usize = 20_000;

pub struct WorkloadSigner<'a> {
    workload: &'a Workload,
    registry_id: RegistryId,
    lifetime_ms: u64,
    /// The validity of every deal, so that a lock and its settlement name the same one.
    deal_interval_ms: Range<u64>,
    keys: HashMap<AccountId, SigningKey>,
    /// The time of the last duplicate of each write that has one.
    duplicated_until_ms: HashMap<StepIndex, u32>,
    /// By step; taken when it is sent.
    presigned: Vec<Option<SignedRequest>>,
    /// The bytes that were sent for each write that has a duplicate.
    duplicated: HashMap<StepIndex, SignedRequest>,
}

impl<'a> WorkloadSigner<'a> {
    pub fn new(workload: &'a Workload, registry_id: RegistryId, lifetime_ms: u64) -> Self {
        let mut signers = std::collections::HashSet::new();
        let mut duplicated_until_ms = HashMap::new();
        for step in &workload.steps {
            match step.action {
                Action::Write(write) => {
                    signers.extend([write.signer].into_iter().chain(write.change.get_party()))
                }
                Action::Duplicate(original) => duplicated_until_ms.extend([(original, step.at_ms)]),
                Action::Prove { .. } => {}
            }
        }
        let now_ms = get_unix_ms();
        let derive_key = |signer| (signer, derive_test_account_key(signer));
        Self {
            workload,
            registry_id,
            lifetime_ms,
            deal_interval_ms: now_ms - MAX_EXPIRY_MS..now_ms + 7 * DAY_MS,
            keys: signers.into_par_iter().map(derive_key).collect(),
            duplicated_until_ms,
            presigned: Vec::new(),
            duplicated: HashMap::new(),
        }
    }

    /// Returns whether another step repeats the bytes of the write at `index`.
    pub fn has_duplicate(&self, index: StepIndex) -> bool {
        self.duplicated_until_ms.contains_key(&index)
    }

    /// Signs the step at `index`, if it is a write, for sending at Unix time `send_at_ms`.
    fn sign_step(&self, index: StepIndex, send_at_ms: u64) -> Option<SignedRequest> {
        let step = &self.workload.steps[index as usize];
        let Action::Write(write) = step.action else {
            return None;
        };
        let receipt = VersionedReceipt {
            id: step.receipt,
            version: write.version,
        };
        let operation = build_operation(
            (write.signer, receipt, write.change),
            (&self.registry_id, &self.deal_interval_ms),
            |account| &self.keys[&account],
        );
        let extension_ms = self
            .duplicated_until_ms
            .get(&index)
            .map_or(0, |at_ms| at_ms - step.at_ms);
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(write.signer),
            expires_at_ms: send_at_ms
                + MAX_LIFETIME_MS.min(self.lifetime_ms + u64::from(extension_ms)),
            nonce: index,
            operations: vec![operation],
        };
        let mut request =
            SignedRequest::sign_body(&self.registry_id, &self.keys[&write.signer], &body);
        if write.expected == Expectation::InvalidSignature {
            // The signature follows the public key.
            request.bytes[size_of::<PublicKey>()] ^= 1;
        }
        Some(request)
    }

    fn sign_steps(&self, count: usize, start_unix_ms: u64) -> Vec<Option<SignedRequest>> {
        (self.workload.steps[..count].par_iter().enumerate())
            .map(|(index, step)| {
                self.sign_step(index as StepIndex, start_unix_ms + u64::from(step.at_ms))
            })
            .collect()
    }

    /// Signs every write, and returns the Unix time at which the load starts: at least `delay_ms`
    /// after signing, and not before `min_start_unix_ms`. Expiry times depend on that start, so it
    /// is predicted from a sample.
    pub fn presign_writes(&mut self, min_start_unix_ms: u64, delay_ms: u64) -> u64 {
        let step_count = self.workload.steps.len();
        let started_at = Instant::now();
        self.sign_steps(step_count.min(SAMPLE_COUNT), 0);
        let mut signing_ms =
            (started_at.elapsed().as_millis() as usize * step_count.div_ceil(SAMPLE_COUNT)) as u64;
        loop {
            let signing_start_ms = get_unix_ms();
            let predicted_ms = min_start_unix_ms.max(signing_start_ms + signing_ms + delay_ms);
            self.presigned.clear();
            self.presigned = self.sign_steps(step_count, predicted_ms);
            let start_ms = predicted_ms.max(get_unix_ms() + delay_ms);
            // A later start shortens every lifetime.
            if start_ms - predicted_ms <= self.lifetime_ms / 4 {
                return start_ms;
            }
            signing_ms = (start_ms - signing_start_ms) * 5 / 4;
        }
    }

    /// Returns the request to send at Unix time `now_ms` for the write at `index`. It is signed
    /// again if it was never sent and waiting has used up half of its lifetime.
    pub fn take_request(&mut self, index: StepIndex, now_ms: u64) -> SignedRequest {
        if let Some(request) = self.duplicated.get(&index) {
            return request.clone();
        }
        let request = (self.presigned[index as usize].take())
            .filter(|request| request.expires_at_ms >= now_ms + self.lifetime_ms / 2)
            .or_else(|| self.sign_step(index, now_ms))
            .expect("index is that of a write");
        if self.duplicated_until_ms.contains_key(&index) {
            self.duplicated.insert(index, request.clone());
        }
        request
    }
}
