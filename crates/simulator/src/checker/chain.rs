//! The committed chain as honest operators report it (promise 2), replayed in the model.

use std::collections::BTreeMap;

use vidalia_checkpoint::Subject;
use vidalia_crypto::verify_signature;
use vidalia_storage::LogReader;
use vidalia_types::{
    BlockDigest, BlockRecord, Height, Outcome, ParsedBatch, Period, REQUEST_NAMESPACE, RegistryId,
    RequestBody, RequestId, RestartDocument, StateRoot, TestState,
};

use super::{deal_model::DealModel, ledger_model::LedgerModel};
use crate::{Property, Violation};

pub(super) struct Chain {
    pub digests: BTreeMap<Height, BlockDigest>,
    pub model: LedgerModel,
    pub deals: DealModel,
    /// The last block that the model has executed.
    pub model_height: Height,
    pub restarts: Vec<RestartDocument>,
    /// What clients have signed.
    pub requests: BTreeMap<RequestId, RequestBody>,
}

impl Chain {
    pub fn new(state: &TestState) -> Self {
        Self {
            digests: BTreeMap::new(),
            model: LedgerModel::new(state),
            deals: DealModel::default(),
            model_height: Height(0),
            restarts: Vec::new(),
            requests: BTreeMap::new(),
        }
    }

    pub fn is_period_excluded(&self, period: Period) -> bool {
        (self.restarts.iter()).any(|restart| restart.excluded_periods.contains(&period))
    }

    pub fn is_block_lost(&self, block: &BlockRecord) -> bool {
        let period = Period::from_timestamp(block.timestamp_ms);
        (self.restarts.iter()).any(|restart| {
            restart.excluded_periods.contains(&period)
                && (restart.base_height.get_next()..=restart.lost_height).contains(&block.height)
                && self
                    .digests
                    .get(&block.height)
                    .is_none_or(|digest| digest.record != *block)
        })
    }

    /// Records `digest`; another one at its height breaks `property`.
    pub fn record_digest(
        &mut self,
        property: Property,
        digest: BlockDigest,
    ) -> Result<(), Violation> {
        let height = digest.record.height;
        let expected = *self.digests.entry(height).or_insert(digest);
        property.require_equal(expected, digest, || {
            format!("the digest of height {height}")
        })
    }

    /// Executes in the model the reported blocks that `log` holds.
    pub fn advance_model(
        &mut self,
        registry_id: &RegistryId,
        log: &LogReader,
    ) -> Result<(), Violation> {
        while let Some(digest) = self.digests.get(&self.model_height.get_next())
            && let height = digest.record.height
            && let Ok(Some((block, _))) = log.read_block(height)
            && let Ok(Some(batches)) = log.read_batches(height)
            && let Ok(Some(execution)) = log.read_execution(height)
        {
            Property::Promise2.require_equal(
                digest.record.block_hash,
                block.compute_hash(registry_id),
                || format!("the logged block of height {height}"),
            )?;
            self.deals.begin_block(&mut self.model, &block);
            let mut outcomes = execution.outcomes.into_iter();
            for batch in batches
                .into_iter()
                .flat_map(|batch| ParsedBatch::parse(registry_id, batch))
            {
                // A flood is sampled: an invalid signature is injected only at the end of a batch.
                if let Some((id, request)) = batch.iterate_requests().last()
                    && !verify_signature(
                        &request.get_public_key(),
                        REQUEST_NAMESPACE,
                        &id.0,
                        &request.get_signature(),
                    )
                {
                    return Err(Property::Promise4.build_violation(format!(
                        "request {id} is committed with an invalid signature"
                    )));
                }
                for ((id, _), outcome) in batch.iterate_requests().zip(outcomes.by_ref()) {
                    if let Some(body) = self.requests.get(id) {
                        let expected = self.model.execute_request(
                            &block,
                            *id,
                            body,
                            |model, signer, extension| {
                                self.deals.execute_extension(
                                    model,
                                    &block,
                                    (signer, extension),
                                    outcome,
                                )
                            },
                        );
                        let actual = outcome.map(|outcome| outcome == Outcome::Committed);
                        Property::Promise1.require_equal(expected, actual, || {
                            format!("the success of {body:?} at height {height}, with outcome {outcome:?},")
                        })?;
                    }
                }
            }
            Property::Promise1.require_equal(None, self.deals.repeated_id, || {
                "the deal that has committed after its end".to_owned()
            })?;
            Property::Promise1.require_equal(None, self.model.tickets.repeated_number, || {
                "the ticket that is issued twice".to_owned()
            })?;
            self.model_height = height;
        }
        Ok(())
    }

    /// Checks that `root` is the committed root of `subject`, and that the block that makes it final
    /// was at most at `committed_height`. A subject beyond the reported blocks is not judged.
    pub fn check_signed_root(
        &self,
        subject: Subject,
        root: StateRoot,
        committed_height: Option<Height>,
    ) -> Result<(), Violation> {
        let deciding = match subject {
            Subject::Height(height) => self
                .digests
                .get(&height)
                .map(|digest| (height, digest.state_root)),
            Subject::Period(period) if self.is_period_excluded(period) => None,
            Subject::Period(period) => {
                let restart = self
                    .restarts
                    .iter()
                    .rfind(|restart| restart.timestamp_ms < period.get_end_ms());
                let first_height =
                    restart.map_or(Height(0), |restart| restart.base_height.get_next());
                let mut records = self
                    .digests
                    .range(first_height..)
                    .map(|(_, digest)| digest.record);
                let next = records.find(|record| record.timestamp_ms >= period.get_end_ms());
                next.map(|record| (record.height, record.parent_state_root))
            }
        };
        let Some((height, expected)) = deciding else {
            return Ok(());
        };
        if committed_height.is_some_and(|committed| committed < height) {
            return Err(Property::Promise4.build_violation(format!(
                "a share on {subject:?} left before height {height} was committed"
            )));
        }
        Property::Promise4
            .require_equal(expected, root, || format!("the signed root of {subject:?}"))
    }
}
