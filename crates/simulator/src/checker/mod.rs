//! Checkers of the five promises. They see what operators send and serve, never their memory.

mod authority_model;
mod block_proofs;
mod chain;
mod commits;
mod deal_model;
mod freshness;
mod ledger_model;
mod statements;
mod ticket_model;
mod timeliness;
mod violation;

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use vidalia_checkpoint::{Message as SigningMessage, Statement, Subject};
use vidalia_consensus::Body;
use vidalia_crypto::{Bls, SignatureScheme, VerifyingKey};
use vidalia_replica::{Frontend, Message};
use vidalia_storage::BlockLog;
use vidalia_types::{
    Acknowledgment, BlockDigest, BlsSignature, Checkpoint, Committee, Genesis, Height, OperatorId,
    Outcome, Period, Receipt, ReceiptId, ReceiptProof, RegistryId, RequestBody, RequestId,
    RestartDocument,
};
use vidalia_verify::{
    BlockProof, Expectation, Freshness, GroupKey, VerifyError, verify_acknowledgment,
    verify_receipt_proof,
};

pub use self::violation::{Property, Violation};
use self::{
    chain::Chain,
    commits::Commits,
    freshness::AcknowledgedHeights,
    ledger_model::{Holding, LedgerModel, ModelResult},
    statements::Statements,
};
pub(crate) use self::{
    ledger_model::WAREHOUSE, ticket_model::build_ticket_terms, timeliness::Timeliness,
};
use crate::{
    DisturbanceKind, FaultKind, OperatorSet, Scenario,
    cluster::{Disks, TEST_STATE},
    cost::{CostMeter, MeteredScheme},
    scheme::{InsecureScheme, observe_signing},
};
pub use authority_model::{AuthorityModel, REGISTRAR, REGISTRAR_DELAY_MS};

pub(crate) struct Checker {
    pub registry_id: RegistryId,
    /// The scheme of all operators; it reports their votes to `commits`.
    pub scheme: Arc<dyn SignatureScheme>,
    commits: Arc<Mutex<Commits>>,
    has_real_signatures: bool,
    /// Operators that may send or report anything, so that no checker trusts or judges them.
    pub untrusted: OperatorSet,
    /// Operators whose log is lost, and those among them whose loss no peer may be able to see.
    forgetful: OperatorSet,
    pub rolled_back: OperatorSet,
    /// The first group key that an honest operator reported.
    group_key: Option<(VerifyingKey, GroupKey)>,
    chain: Chain,
    statements: Statements,
    pub checkpoints: BTreeMap<Period, Checkpoint>,
    /// The period of the first checkpoint that was signed in this run.
    first_period: Option<Period>,
    acknowledgments: BTreeMap<RequestId, Acknowledgment>,
    pub acknowledged_heights: AcknowledgedHeights,
    proofs: Vec<ReceiptProof>,
    pub block_proofs: Vec<BlockProof>,
    /// The last height of each process that has been compared.
    compared_heights: BTreeMap<OperatorId, Height>,
}

impl Checker {
    pub fn new(scenario: &Scenario, genesis: &Genesis, meter: Arc<CostMeter>) -> Self {
        let inner: Arc<dyn SignatureScheme> = match scenario.setup.has_real_signatures {
            true => Arc::new(Bls),
            false => Arc::new(MeteredScheme(InsecureScheme::default(), meter)),
        };
        let commits = Arc::new(Mutex::new(Commits::default()));
        let recorder = commits.clone();
        let scheme = observe_signing(inner, move |key, dst, message| {
            recorder.lock().record_signature(key, dst, message)
        });
        let is_rollback = |kind: &FaultKind| {
            matches!(
                kind,
                FaultKind::OldDisk { .. } | FaultKind::CorruptDisk { .. }
            )
        };
        let rotten = scenario
            .list_disturbed_operators(|kind| matches!(kind, DisturbanceKind::BitRot { .. }));
        let rolled_back = &rotten | &scenario.list_operators(|fault| is_rollback(&fault.kind));
        let mut chain = Chain::new(&genesis.test_state.unwrap_or(TEST_STATE));
        chain.deals.authorities.renews_cancelled_holds =
            scenario.setup.protocol_version >= vidalia_types::ProtocolVersion::V5;
        Self {
            registry_id: genesis.compute_registry_id(),
            scheme,
            commits,
            has_real_signatures: scenario.setup.has_real_signatures,
            untrusted: &scenario.list_byzantine_operators()
                | &scenario.list_disturbed_operators(|kind| kind == DisturbanceKind::WrongRoot),
            forgetful: &rolled_back
                | &scenario.list_operators(|fault| fault.kind == FaultKind::Wipe),
            rolled_back,
            group_key: None,
            chain,
            statements: Statements::default(),
            checkpoints: BTreeMap::new(),
            first_period: None,
            acknowledgments: BTreeMap::new(),
            acknowledged_heights: AcknowledgedHeights::default(),
            proofs: Vec::new(),
            block_proofs: Vec::new(),
            compared_heights: BTreeMap::new(),
        }
    }

    pub fn get_latest_period(&self) -> Option<Period> {
        (self.checkpoints.keys().copied()).rfind(|period| !self.chain.is_period_excluded(*period))
    }

    pub fn find_digest(&self, height: Height) -> Option<&BlockDigest> {
        self.chain.digests.get(&height)
    }

    pub fn get_model(&self) -> &LedgerModel {
        &self.chain.model
    }

    /// Returns the last block that the model has executed.
    pub fn get_model_height(&self) -> Height {
        self.chain.model_height
    }

    /// Returns the highest height that an acknowledgment has shown to a client.
    fn get_acknowledged_height(&self) -> Height {
        self.acknowledged_heights.get_height(u64::MAX)
    }

    /// Returns whether `frontend` serves the committed state, at or above every acknowledged height.
    pub fn is_up_to_date(&self, frontend: &Frontend) -> bool {
        let mut known = self.chain.digests.range(..=frontend.get_status().height);
        known.next_back().is_some_and(|(height, digest)| {
            *height >= self.get_acknowledged_height()
                && frontend.get_block_digest(*height).ok() == Some(Some(*digest))
        })
    }

    pub fn record_request(&mut self, id: RequestId, body: RequestBody) {
        self.chain.requests.insert(id, body);
    }

    /// A restarted operator must report the same roots again.
    pub fn record_start(&mut self, operator: OperatorId) {
        self.compared_heights.remove(&operator);
    }

    /// Returns whether `message` belongs to an epoch for which `record_committee` is still due.
    pub fn is_committee_unknown(&self, message: &Message) -> bool {
        matches!(message, Message::Consensus(message) if !self.commits.lock().member_counts.contains_key(&message.epoch))
    }

    /// Forgets the blocks above the base of `document`, if it declares a loss. Shares on periods and
    /// checkpoints stay, so a second root for a lost period still breaks a promise.
    pub fn record_restart(&mut self, document: &RestartDocument) {
        self.chain.restarts.push(document.clone());
        self.chain.model.exclude_periods(&document.excluded_periods);
        let base = document.base_height;
        if document.lost_height > base {
            let is_lost = |height| base < height && height <= document.lost_height;
            self.acknowledgments
                .retain(|_, acknowledgment| !is_lost(acknowledgment.block.record.height));
            self.proofs.retain(|proof| !is_lost(proof.state.height));
            self.block_proofs
                .retain(|proof| !is_lost(proof.state.height));
            self.statements
                .first_shares
                .retain(|subject, _| !matches!(subject, Subject::Height(height) if *height > base));
            self.acknowledged_heights = AcknowledgedHeights::default();
            self.chain.digests.split_off(&base.get_next());
            self.chain.model.remove_blocks_above(base);
            self.chain.deals.remove_blocks_above(base);
            self.chain.model_height = self.chain.model_height.min(base);
        }
    }

    pub fn get_authorities(&self) -> &AuthorityModel {
        &self.chain.deals.authorities
    }

    /// Returns the numbers of locks, expired locks, withdrawals and commits of deals.
    pub fn count_deal_phases(&self) -> [usize; 4] {
        self.chain.deals.count_phases()
    }

    pub fn record_committee(&mut self, committee: &Committee) {
        (self.commits.lock().member_counts).insert(committee.epoch, committee.members.len());
    }

    pub fn observe_message(
        &mut self,
        from: OperatorId,
        message: &Message,
    ) -> Result<(), Violation> {
        match message {
            _ if self.untrusted.contains(&from) => Ok(()),
            Message::Consensus(vidalia_consensus::Message {
                epoch,
                body: Body::Vote { data, .. },
            }) if !self.rolled_back.contains(&from) => {
                self.statements.observe_vote(from, *epoch, data)
            }
            Message::Signing(SigningMessage::Shares(shares)) => {
                shares.iter().try_for_each(|share| {
                    self.statements
                        .observe_share(from, share, self.commits.lock().height)
                })
            }
            _ => Ok(()),
        }
    }

    /// Checks the `disks` of `operator` right after a power loss.
    pub fn check_durability(&self, operator: OperatorId, disks: &Disks) -> Result<(), Violation> {
        if self.forgetful.contains(&operator) || self.untrusted.contains(&operator) {
            return Ok(());
        }
        let copy = disks.copy_files();
        let (_, recovered) = BlockLog::open(copy.get_data(), copy.get_bulk(), self.registry_id)
            .map_err(|error| {
                Property::Durability.build_violation(format!(
                    "the log of operator {operator} does not open: {error}"
                ))
            })?;
        self.statements.check_recovered(operator, &recovered)
    }

    /// Checks the group key, the new blocks and the latest checkpoints that `operator` serves.
    pub fn observe_operator(
        &mut self,
        operator: OperatorId,
        frontend: &Frontend,
    ) -> Result<(), Violation> {
        if let Some(key) = frontend
            .get_governance()
            .and_then(|governance| governance.get_group_key())
        {
            let parse_keys = || {
                VerifyingKey::parse(&key)
                    .ok()
                    .zip(GroupKey::parse(&key).ok())
            };
            self.group_key = self.group_key.take().or_else(parse_keys);
            let original = self
                .group_key
                .as_ref()
                .map(|(original, _)| original.get_encoding());
            Property::Promise4.require_equal(original, Some(&key), || {
                format!("the group key of operator {operator}")
            })?;
            let latest = frontend
                .get_latest_checkpoint()
                .map_or(0, |checkpoint| checkpoint.period.0);
            let recent = (latest.saturating_sub(3)..=latest)
                .filter_map(|period| frontend.get_recent_checkpoint(Period(period)));
            recent
                .into_iter()
                .try_for_each(|checkpoint| self.observe_checkpoint(checkpoint))?;
        }
        if self.untrusted.contains(&operator) {
            return Ok(());
        }
        let status = frontend.get_status();
        if let Some(committed) = self
            .commits
            .lock()
            .height
            .filter(|committed| status.height > *committed)
        {
            return Err(Property::Promise1.build_violation(format!("operator {operator} executed height {}, but a quorum's votes commit only {committed}", status.height)));
        }
        let compared = self.compared_heights.entry(operator).or_default();
        for height in (compared.0 + 1..=status.height.0).map(Height) {
            if let Ok(Some(digest)) = frontend.get_block_digest(height) {
                self.chain.record_digest(Property::Promise2, digest)?;
            }
        }
        *compared = status.height;
        if status.state_root == Some(Default::default()) {
            let description = format!("operator {operator} reports a root of zeros");
            return Err(Property::Promise2.build_violation(description));
        }
        if let Some(digest) = self.chain.digests.get(&status.height) {
            Property::Promise2.require_equal(Some(digest.state_root), status.state_root, || {
                format!(
                    "the root of operator {operator} at height {}",
                    status.height
                )
            })?;
        }
        self.chain
            .advance_model(&self.registry_id, &frontend.get_log())
    }

    fn check_signature(
        &self,
        property: Property,
        statement: &Statement,
        signature: &BlsSignature,
    ) -> Result<(), Violation> {
        let is_valid = (self.group_key.iter()).any(|(key, _)| {
            self.scheme.verify(
                &[key],
                statement.get_dst(),
                &statement.build_message(),
                signature,
            )
        });
        property.require_equal(true, is_valid, || {
            format!("the validity of the signature on {statement:?}")
        })
    }

    /// Checks with the product's verifier. Under `InsecureScheme` it refuses the signature, but only
    /// after the Merkle paths have passed.
    fn check_paths(
        &self,
        property: Property,
        verify: impl FnOnce(&GroupKey) -> Result<(), VerifyError>,
    ) -> Result<(), Violation> {
        let expected = if self.has_real_signatures {
            Ok(())
        } else {
            Err(VerifyError::InvalidSignature)
        };
        let actual = self.group_key.as_ref().map(|(_, key)| verify(key));
        property.require_equal(Some(expected), actual, || {
            "the verifier's result".to_owned()
        })
    }

    fn observe_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(), Violation> {
        let Checkpoint {
            period,
            root,
            signature,
        } = checkpoint;
        if self.checkpoints.get(&period) == Some(&checkpoint) {
            return Ok(());
        }
        self.check_signature(
            Property::Promise4,
            &Statement::Checkpoint { period, root },
            &signature,
        )?;
        let expected = *self.checkpoints.entry(period).or_insert(checkpoint);
        Property::Promise3.require_equal(expected, checkpoint, || {
            format!("the checkpoint of period {period}")
        })
    }

    /// Checks a `checkpoint` of any age that `operator` has just combined or received.
    pub fn observe_publication(
        &mut self,
        operator: OperatorId,
        checkpoint: Checkpoint,
    ) -> Result<(), Violation> {
        if self.untrusted.contains(&operator) || self.group_key.is_none() {
            return Ok(());
        }
        self.first_period.get_or_insert(checkpoint.period);
        self.observe_checkpoint(checkpoint)
    }

    /// Returns a period between the first published one and `end` that has a block and no checkpoint.
    pub fn find_unsigned_block_period(&self, end: Period) -> Option<Period> {
        let periods = self.first_period?..end;
        (self.chain.digests.values())
            .map(|digest| Period::from_timestamp(digest.record.timestamp_ms))
            .find(|period| periods.contains(period) && !self.checkpoints.contains_key(period))
    }

    pub fn observe_acknowledgment(
        &mut self,
        unix_ms: u64,
        id: &RequestId,
        acknowledgment: Acknowledgment,
    ) -> Result<(), Violation> {
        (self.acknowledged_heights).record_height(unix_ms, acknowledgment.block.record.height);
        self.check_paths(Property::Promise1, |key| {
            verify_acknowledgment(key, &acknowledgment, id)
        })?;
        self.check_signature(
            Property::Promise1,
            &Statement::Block(acknowledgment.block),
            &acknowledgment.signature,
        )?;
        self.chain
            .record_digest(Property::Promise1, acknowledgment.block)?;
        let expected = self
            .acknowledgments
            .entry(*id)
            .or_insert_with(|| acknowledgment.clone());
        Property::Promise1.require_equal(&*expected, &acknowledgment, || {
            format!("the acknowledgment of request {id}")
        })
    }

    /// Returns whether the Byzantine `operator` serves a period that a restart has excluded. Such a
    /// proof still verifies, and no promise covers it.
    pub fn is_lost_proof(&self, operator: OperatorId, proof: &ReceiptProof) -> bool {
        self.untrusted.contains(&operator) && self.chain.is_period_excluded(proof.checkpoint.period)
    }

    pub fn observe_proof(
        &mut self,
        receipt: ReceiptId,
        period: Period,
        proof: ReceiptProof,
    ) -> Result<(), Violation> {
        let expectation = Expectation::new(receipt, Freshness::Period(period));
        Property::Freshness.require_equal(period, proof.checkpoint.period, || {
            "the period of a proof".to_owned()
        })?;
        self.check_paths(Property::Promise4, |key| {
            verify_receipt_proof(key, &proof, &expectation)
        })?;
        Property::Promise4.require_equal(receipt, proof.receipt.id, || {
            "the receipt of a proof".to_owned()
        })?;
        self.observe_checkpoint(proof.checkpoint)?;
        self.proofs.push(proof);
        Ok(())
    }

    fn iterate_proved_receipts(&self) -> impl Iterator<Item = (&Receipt, Height)> {
        let in_blocks = self.block_proofs.iter().flat_map(|proof| {
            (proof.iterate_holdings()).map(|holding| (holding.receipt, proof.state.height))
        });
        (self.proofs.iter())
            .map(|proof| (&proof.receipt, proof.state.height))
            .chain(in_blocks)
    }

    /// Returns whether the model has executed every block that a client has seen.
    pub fn is_model_complete(&self) -> bool {
        let proved = self.iterate_proved_receipts().map(|(_, height)| height);
        self.chain.model_height >= proved.fold(self.get_acknowledged_height(), Height::max)
    }

    /// Compares all acknowledgments, proofs, checkpoints and shares with the model and the chain.
    pub fn check_history(&self) -> Result<(), Violation> {
        for (id, Acknowledgment { result, block, .. }) in &self.acknowledgments {
            let actual = ModelResult {
                height: block.record.height,
                is_committed: result.outcome == Outcome::Committed,
            };
            Property::Promise1.require_equal(
                self.chain.model.get_result(id),
                Some(actual),
                || format!("the {:?} result of request {id}", result.outcome),
            )?;
        }
        for (receipt, height) in self.iterate_proved_receipts() {
            let expected = self.chain.model.get_holding(receipt.id, height);
            Property::Promise4.require_equal(expected, Some(Holding::from(receipt)), || {
                format!("receipt {} at height {height}", receipt.id)
            })?;
        }
        for Checkpoint { period, root, .. } in self.checkpoints.values() {
            self.chain
                .check_signed_root(Subject::Period(*period), *root, None)?;
        }
        let mut shares = self.statements.first_shares.iter();
        shares.try_for_each(|(subject, (root, committed))| {
            self.chain.check_signed_root(*subject, *root, *committed)
        })
    }
}
