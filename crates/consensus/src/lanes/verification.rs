//! Signature checks of received batches, combined across lanes.

use std::sync::Arc;

use rand::RngExt;
use vidalia_crypto::{SignatureBatch, SignatureScheme};
use vidalia_types::{
    BATCH_NAMESPACE, Batch, Committee, Job, ParsedBatch, Queue, REQUEST_NAMESPACE, RegistryId,
};

use super::{
    recent::SharedRequests,
    verdict::{Verdict, VerifiedBatches},
};
use crate::context::{Action, Context};

/// The batches that one sender contributed to a job.
pub(super) struct Group {
    pub sender: usize,
    /// Whether the group is left out of the combined check.
    pub is_isolated: bool,
    /// The lane and sequence of each batch.
    pub positions: Vec<(usize, u64)>,
    pub batches: Vec<Arc<Batch>>,
}

/// The parameters of one job.
struct JobParameters {
    scheme: Arc<dyn SignatureScheme>,
    committee: Arc<Committee>,
    /// An operator outside the committee checks only the owners' signatures. It neither votes nor
    /// serves lanes, and executes only batches that a quorum has verified.
    is_member: bool,
    recent: SharedRequests,
    now_ms: u64,
    seed: [u8; 32],
}

pub(super) fn start_job(
    context: &mut Context,
    now_ms: u64,
    recent: SharedRequests,
    groups: Vec<Group>,
) {
    let registry_id = context.local.registry_id;
    let parameters = JobParameters {
        committee: context.committee.clone(),
        scheme: context.local.scheme.clone(),
        is_member: context.committee.find_index(context.local.id).is_some(),
        recent,
        now_ms,
        seed: context.rng.random(),
    };
    let job = Job::new(Queue::Verify, "verify_batches", move || {
        verify_groups(&registry_id, &parameters, groups)
    });
    context.actions.push(Action::Run(job));
}

/// Checks all groups in one combined verification, and each group alone only if that fails.
fn verify_groups(
    registry_id: &RegistryId,
    parameters: &JobParameters,
    groups: Vec<Group>,
) -> VerifiedBatches {
    let parse_batch = |batch| {
        let batch = ParsedBatch::parse(registry_id, Arc::unwrap_or_clone(batch));
        batch.ok().map(Arc::new)
    };
    let parse_group = |group: Group| {
        let verdict = Verdict {
            sender: group.sender,
            positions: group.positions,
            batches: group.batches.into_iter().map(parse_batch).collect(),
        };
        (group.is_isolated, verdict)
    };
    let mut parsed = Vec::from_iter(groups.into_iter().map(parse_group));
    let combined = parsed
        .iter()
        .filter(|(is_isolated, _)| !is_isolated)
        .flat_map(|(_, verdict)| verdict.batches.iter().flatten());
    let mut signature_count = 0;
    let is_combined_valid = verify_batches(parameters, combined, &mut signature_count);
    for (_, verdict) in parsed
        .iter_mut()
        .filter(|(is_isolated, _)| *is_isolated || !is_combined_valid)
    {
        verdict
            .batches
            .take_if(|batches| !verify_batches(parameters, batches.iter(), &mut signature_count));
    }
    VerifiedBatches {
        epoch: parameters.committee.epoch,
        signature_count,
        verdicts: parsed.into_iter().map(|(_, verdict)| verdict).collect(),
    }
}

/// Checks the owners' signatures, and once each request that is not known to be valid.
fn verify_batches<'a>(
    parameters: &JobParameters,
    batches: impl Iterator<Item = &'a Arc<ParsedBatch>>,
    signature_count: &mut usize,
) -> bool {
    let (mut signatures, mut batches) = (SignatureBatch::new(), Vec::from_iter(batches));
    for batch in &batches {
        let Some(owner) = parameters
            .committee
            .find_member(batch.get_batch().header.lane)
        else {
            return false;
        };
        signatures.add(
            &owner.identity_key,
            BATCH_NAMESPACE,
            &batch.get_digest().0,
            &batch.get_batch().signature,
        );
    }
    batches.retain(|_| parameters.is_member);
    let insertion = (parameters.recent.lock()).insert_batches(parameters.now_ms, &batches);
    let requests = batches.iter().flat_map(|batch| batch.iterate_requests());
    for ((id, request), _) in requests
        .zip(&insertion.are_new)
        .filter(|(_, is_new)| **is_new)
    {
        request
            .iterate_signatures(*id)
            .for_each(|(key, id, signature)| {
                signatures.add(&key, REQUEST_NAMESPACE, &id.0, &signature);
            });
    }
    *signature_count += signatures.len();
    let is_valid = parameters.scheme.verify_batch(signatures, parameters.seed);
    if is_valid {
        parameters.recent.lock().mark_valid(insertion);
    }
    is_valid
}
