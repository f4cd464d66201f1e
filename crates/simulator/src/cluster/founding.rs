//! The founding of a simulated registry, and the cache of disk images that runs start from.

use std::{
    collections::BTreeMap,
    mem::discriminant,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use vidalia_consensus::{Body, sign_batch};
use vidalia_crypto::sign_request;
use vidalia_governance::{GovernanceOperation, testing::build_fake_ceremony};
use vidalia_replica::{Completion, Message};
use vidalia_storage::LogReader;
use vidalia_types::{Epoch, Height, Job, OperatorId, Recipient, RequestId, append_request};

use super::{
    Cluster,
    image::{Image, create_registry},
};
use crate::{Scenario, Setup, Violation};

/// The jobs whose results `run_fake_key_generation` replaces.
const CEREMONY_JOB_NAMES: [&str; 3] = ["create_dealing", "verify_dealing", "decrypt_share"];
const FAKE_CEREMONY_POLL_INTERVAL_MS: u64 = 16;
const CEREMONY_STEP_TIMEOUT_MS: u64 = 55_000;

type ImageSlot = Arc<OnceLock<Result<Arc<Image>, Violation>>>;

/// Images are a pure function of their key, so the cache cannot change a run.
static IMAGES: Mutex<BTreeMap<(Setup, bool), ImageSlot>> = Mutex::new(BTreeMap::new());

/// Returns the disks of `setup` before the first start or, if `has_group_key`, after key generation.
pub(super) fn load_image(setup: Setup, has_group_key: bool) -> Result<Arc<Image>, Violation> {
    let slot = IMAGES
        .lock()
        .entry((setup, has_group_key))
        .or_default()
        .clone();
    let build_image = || {
        if !has_group_key {
            return Ok(Arc::new(create_registry(setup, |_| ())));
        }
        let scenario = Scenario {
            load_ms: 0,
            ..Scenario::new(0, setup)
        };
        let mut cluster = Cluster::start(&scenario, &*load_image(setup, false)?)?;
        if setup.request_weight.is_some() {
            cluster.poll_interval_ms = FAKE_CEREMONY_POLL_INTERVAL_MS;
            cluster.run_fake_key_generation()?;
        }
        cluster.run_until_signing()?;
        let disks = cluster
            .machines
            .iter()
            .map(|machine| machine.disks.copy_files())
            .collect();
        Ok(Arc::new(Image {
            genesis: cluster.genesis,
            disks,
            unix_ms: cluster.queue.now_ms,
        }))
    };
    slot.get_or_init(build_image).clone()
}

impl Cluster<'_> {
    pub(super) fn is_skipped(&self, job: &Job<Completion>) -> bool {
        self.scenario.setup.request_weight.is_some() && CEREMONY_JOB_NAMES.contains(&job.name)
    }

    /// Commits dealings, approvals and reports that give every operator the group secret as its share.
    fn run_fake_key_generation(&mut self) -> Result<(), Violation> {
        let frontend = self
            .get_frontend(OperatorId(0))
            .expect("every operator runs");
        self.run_until(CEREMONY_STEP_TIMEOUT_MS, |_| {
            frontend.get_ledger().is_some()
        })?;
        let (ledger, governance) = frontend
            .get_ledger()
            .zip(frontend.get_governance())
            .expect("the state is loaded");
        // The operators first register their next keys on their lanes.
        self.run_for(2_000)?;
        let operations = build_fake_ceremony(&governance);
        for step in
            operations.chunk_by(|first, second| discriminant(&first.1) == discriminant(&second.1))
        {
            let mut ids = Vec::new();
            for (signer, operation) in step {
                ids.push(self.inject_operation(&frontend.get_log(), *signer, operation)?);
            }
            self.run_until(CEREMONY_STEP_TIMEOUT_MS, |_| {
                // The switch need not wait for the last reports.
                (frontend.get_governance())
                    .is_some_and(|governance| governance.get_sharing().is_some())
                    || ids.iter().all(|id| ledger.find_result_height(id).is_some())
            })?;
        }
        Ok(())
    }

    /// Appends `operation` to the idle lane of `signer`, which admits nothing before a checkpoint.
    fn inject_operation(
        &mut self,
        log: &LogReader,
        signer: OperatorId,
        operation: &GovernanceOperation,
    ) -> Result<RequestId, Violation> {
        let body =
            operation.build_request_body(signer, self.queue.now_ms + CEREMONY_STEP_TIMEOUT_MS);
        let (registry_id, key) = (
            self.checker.registry_id,
            &self.load_secrets(signer).identity_key,
        );
        let ((id, request), mut payload) = (sign_request(&registry_id, key, &body), Vec::new());
        append_request(&mut payload, &request);
        let blocks = (1..).map_while(|height| log.read_block(Height(height)).ok().flatten());
        let batch_count = blocks
            .flat_map(|(block, _)| block.batches.clone())
            .filter(|batch| batch.lane == signer)
            .count();
        let batch = sign_batch(
            &registry_id,
            key,
            (Epoch(0), signer, batch_count as u64 + 1),
            payload,
        );
        let message = Message::Consensus(vidalia_consensus::Message {
            epoch: Epoch(0),
            body: Body::Batch(batch),
        });
        self.inject_message(signer, Recipient::All, &message)?;
        Ok(id)
    }
}
