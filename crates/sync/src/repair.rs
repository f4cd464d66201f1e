//! Repairs that run while the operator votes and signs: corrupt terms and retired receipts, and gaps in the history.

use std::sync::Arc;

use vidalia_crypto::SignatureScheme;
use vidalia_governance::Governance;
use vidalia_ledger::{LedgerContext, LedgerReader, LedgerResult, read_manifests};
use vidalia_storage::{LogReader, SEGMENT_TERMS, TermsReader};
use vidalia_types::{Committee, Height, Now, OperatorId, Period, Queue};

use crate::{
    Action, Completion, Item, Message,
    action::Event,
    backfill::{
        BackfillEvent, BlockBackfill, CheckpointBackfill, Context, ExpectedBlock, FormerSources,
    },
    handover::{HistoryHandover, OwnHistory},
    offers::CheckpointVerifier,
    retired::RetiredRepair,
    scrub::Scrubber,
    terms::TermsTransfer,
    worker::Worker,
};

enum TermsRepair {
    Idle,
    /// A job is reading the local manifest for this segment.
    Preparing(u64),
    Running(TermsTransfer),
    /// Only a `SyncClient` can replace the corrupt terms.
    Impossible,
}

/// Replaces the terms segments in which a read finds corruption, and backfills the history.
pub struct RepairClient {
    context: LedgerContext,
    scheme: Arc<dyn SignatureScheme>,
    operator: OperatorId,
    worker: Worker,
    terms_reader: TermsReader,
    terms_repair: TermsRepair,
    retired: RetiredRepair,
    log: LogReader,
    /// The height of the loaded snapshot. The gap below it shows once `log` has reached it.
    snapshot_height: Height,
    is_pruning: bool,
    blocks: BlockBackfill,
    checkpoints: CheckpointBackfill,
    scrubber: Scrubber,
    /// The time of the first step of the backfill.
    backfill_start_ms: Option<u64>,
    /// The time of the last step at which the blocks were incomplete.
    last_incomplete_ms: u64,
    /// Set at a newcomer for `switch_deadline_ms`, by which it may delay the switch in any case. It
    /// ends one holder timeout after `last_incomplete_ms`, because a period that was never signed
    /// can remain a gap while any member is silent.
    needs_complete_history: bool,
    /// `None` until there is a group key.
    sources: Option<Sources>,
    former_sources: FormerSources,
    handover: HistoryHandover,
}

/// The members from which `operator` backfills, and the verifier of their checkpoints.
struct Sources {
    operator: OperatorId,
    committee: Arc<Committee>,
    former_source: Option<OperatorId>,
    switch_deadline_ms: u64,
    verifier: CheckpointVerifier,
}

impl Sources {
    fn build_context<'a>(&'a self, now: Now, worker: &'a mut Worker) -> Context<'a> {
        Context {
            now_ms: now.monotonic_ms,
            operator: self.operator,
            committee: &self.committee,
            former_source: self.former_source,
            verifier: &self.verifier,
            worker,
        }
    }
}

impl RepairClient {
    /// Returns a client for the ledger of `reader` and for `log`. With `is_pruning`, it fetches no
    /// checkpoints, and blocks below the oldest stored one only after `request_pruned_blocks`.
    pub fn new(
        context: LedgerContext,
        scheme: Arc<dyn SignatureScheme>,
        operator: OperatorId,
        reader: &LedgerReader,
        log: LogReader,
        is_pruning: bool,
        seed: [u8; 32],
    ) -> Self {
        let snapshot_digest = reader.get_recent_digests().pop();
        let (snapshot_height, snapshot_ms) = snapshot_digest.map_or((Height(0), 0), |digest| {
            (digest.record.height, digest.record.timestamp_ms)
        });
        let mut blocks = BlockBackfill::new(log.clone(), context.bulk.clone(), is_pruning);
        blocks.expected_blocks.extend(snapshot_digest.map(|digest| {
            let expected = ExpectedBlock::Hash(digest.registry_id, digest.record.block_hash);
            (snapshot_height, expected)
        }));
        Self {
            scrubber: Scrubber::new(reader.get_terms_reader(), log.clone(), seed),
            blocks,
            checkpoints: CheckpointBackfill::new(log.clone(), Period::from_timestamp(snapshot_ms)),
            snapshot_height,
            log,
            is_pruning,
            context,
            scheme,
            operator,
            worker: Worker::new(Queue::Background, operator, seed),
            terms_reader: reader.get_terms_reader(),
            terms_repair: TermsRepair::Idle,
            retired: RetiredRepair::new(reader.clone()),
            sources: None,
            former_sources: FormerSources::default(),
            handover: HistoryHandover::default(),
            backfill_start_ms: None,
            last_incomplete_ms: 0,
            needs_complete_history: false,
        }
    }

    /// Makes the committee of `governance` the peers. Call it at the start, in each new epoch and
    /// after each new exclusion.
    pub fn set_governance(&mut self, governance: &Governance) {
        let committee = governance.get_committee();
        self.worker.fetcher.set_committee(committee, self.operator);
        for exclusion in &governance.get_exclusions().0 {
            if !self.checkpoints.exclusions.0.contains(exclusion) {
                (self.blocks.expected_blocks.entry(exclusion.height))
                    .or_insert(ExpectedBlock::Restart);
            }
        }
        self.checkpoints.exclusions = governance.get_exclusions().clone();
        self.blocks.exclusions = governance.get_exclusions().clone();
        let group_key = governance.get_group_key();
        let verifier = group_key.and_then(|key| CheckpointVerifier::new(self.scheme.clone(), &key));
        self.sources = verifier.map(|verifier| Sources {
            operator: self.operator,
            committee: committee.clone(),
            former_source: None,
            switch_deadline_ms: governance.get_rules().parameters.switch_deadline_ms,
            verifier,
        });
    }

    /// Lets an operator that prunes fetch the blocks below its oldest one for some seconds.
    pub fn request_pruned_blocks(&mut self, now: Now) {
        self.blocks.request_pruned_blocks(now.monotonic_ms);
    }

    /// Records that the ledger has executed a block with `timestamp_ms`.
    pub fn record_execution(&mut self, timestamp_ms: u64) {
        (self.checkpoints).record_block_period(Period::from_timestamp(timestamp_ms));
    }

    /// Returns whether the log has all blocks and checkpoints that this operator is to keep, except
    /// those that a quorum lacks and whose deadline has passed.
    pub fn has_required_history(&self) -> bool {
        self.blocks.has_required_history()
            && (self.is_pruning || self.checkpoints.has_required_history())
            && (!self.needs_complete_history || self.is_history_complete())
    }

    /// Returns whether the log has all blocks and checkpoints that this operator is to keep and
    /// that a member may hold. No deadline applies.
    pub fn is_history_complete(&self) -> bool {
        self.blocks.is_complete() && (self.is_pruning || self.checkpoints.is_complete())
    }

    /// Returns whether corrupt terms are in a segment that the ledger appends to or that no local
    /// snapshot covers. The caller must then drop the ledger and run a `SyncClient`.
    pub fn is_rebuild_required(&self) -> bool {
        matches!(self.terms_repair, TermsRepair::Impossible)
    }

    /// Returns whether the log holds a block that a restart has abandoned. The caller must then halt.
    pub fn has_abandoned_block(&self) -> bool {
        self.blocks.has_conflict
    }

    /// Returns the height of a stored block that is wrong despite its checksum. The caller must
    /// append a `Record::Diverged` for it, after which the backfill replaces it.
    pub fn take_altered_height(&mut self) -> Option<Height> {
        self.blocks.altered_height.take()
    }

    /// Records a `Message::OfferHistory` of the former operator `peer`.
    pub fn record_history_offer(&mut self, now: Now, peer: OperatorId) {
        if !self.is_pruning {
            self.former_sources.record_offer(now.monotonic_ms, peer);
        }
    }

    /// Returns the former operator whose responses the caller must pass to `handle_message`.
    pub fn get_former_source(&self) -> Option<OperatorId> {
        self.sources.as_ref()?.former_source
    }

    /// Returns whether this operator prunes, or `poll_handover` has found that `f + 1` members
    /// retain each of its blocks, block signatures and checkpoints.
    pub fn is_handover_finished(&self) -> bool {
        self.is_pruning || matches!(self.handover, HistoryHandover::Finished)
    }

    /// Replaces `poll_actions` once this operator has been removed. Its state ends there, so it asks
    /// the members of `newest` if that committee is later.
    pub fn poll_handover(&mut self, now: Now, newest: &Committee) -> Vec<Action> {
        if let Some(sources) = &mut self.sources
            && sources.committee.epoch < newest.epoch
        {
            sources.committee = Arc::new(newest.clone());
            self.worker.fetcher.set_committee(newest, self.operator);
        }
        if let Some(sources) = &self.sources
            && !self.is_handover_finished()
        {
            let history = OwnHistory {
                log: self.log.clone(),
                bulk: self.context.bulk.clone(),
                exclusions: self.checkpoints.exclusions.clone(),
                periods_end: self.checkpoints.max_end,
            };
            (self.handover)
                .advance_step(&mut sources.build_context(now, &mut self.worker), history);
        }
        self.worker.poll_actions(now.monotonic_ms, |_, _| false)
    }

    fn update_former_source(&mut self, now_ms: u64) {
        let source = self.former_sources.select_source(now_ms);
        if let Some(sources) = &mut self.sources
            && std::mem::replace(&mut sources.former_source, source) != source
        {
            (self.worker.fetcher).set_committee(&sources.committee, self.operator);
            if let Some(peer) = source {
                tracing::info!("the former operator {peer} offers its history");
                self.worker.fetcher.add_peer(peer);
                self.blocks.schedule_all_turns(now_ms);
            }
        }
    }

    /// Handles a response, and ignores other messages.
    pub fn handle_message(&mut self, now: Now, from: OperatorId, message: Message) {
        let Message::Response { item, bytes } = message else {
            return;
        };
        let (now_ms, worker) = (now.monotonic_ms, &mut self.worker);
        let is_needed = worker.accept_response(now_ms, from, item, bytes.is_some());
        if let (Item::Terms { start, end }, TermsRepair::Running(terms)) =
            (item, &mut self.terms_repair)
            && is_needed
        {
            return terms.verify_response(worker, from, start..end, bytes.unwrap_or_default());
        }
        if let Item::RetiredPages(index) = item
            && is_needed
        {
            return (self.retired).verify_response(worker, from, index, bytes.unwrap_or_default());
        }
        let Some(sources) = &self.sources else {
            return;
        };
        let (context, bytes) = (
            &mut sources.build_context(now, worker),
            bytes.unwrap_or_default(),
        );
        match item {
            Item::History { .. } if is_needed => {
                self.blocks.handle_page(context, from, item, bytes)
            }
            Item::History { .. } if bytes.is_empty() && sources.former_source == Some(from) => {
                self.blocks.withdraw_claim(from, item)
            }
            Item::HistoryEnd(_) | Item::SignedState(_) | Item::RecordProof { .. } => {
                self.blocks.handle_anchor(from, item, &bytes)
            }
            Item::ExecutionHashes { .. } => self.blocks.handle_hashes(from, item, &bytes),
            Item::HistoryStart(_) => {
                self.blocks.handle_claim(now_ms, from, item, &bytes);
                self.checkpoints.handle_claim(from, item, &bytes)
            }
            Item::RetainedHeights(_) | Item::RetainedPeriods(_) | Item::RetainedSignatures(_) => {
                self.handover.handle_claim(from, item, &bytes)
            }
            Item::Checkpoints { .. } => {
                (self.checkpoints).handle_response(context, (from, item), &bytes, is_needed)
            }
            _ => {}
        }
    }

    /// Handles the result of one of this client's jobs. An error is a failure of the local disk.
    pub fn handle_completion(&mut self, now: Now, completion: Completion) -> LedgerResult<()> {
        let (now_ms, worker) = (now.monotonic_ms, &mut self.worker);
        let Some(event) = worker.finish_job(now_ms, completion)? else {
            return Ok(());
        };
        match (event, &mut self.terms_repair, &self.sources) {
            (Event::Invalid(_), ..) => {}
            (Event::ManifestVerified(manifest), TermsRepair::Preparing(segment), _) => {
                let terms = TermsTransfer::new(self.context.bulk.clone(), manifest);
                self.terms_repair = TermsRepair::Running(terms.restrict_to_segment(*segment));
            }
            (
                Event::RetiredPagesStored {
                    peer,
                    chunk_index,
                    is_intact,
                },
                ..,
            ) => (self.retired).finish_response((worker, now_ms), peer, chunk_index, is_intact),
            (Event::Scrubbed(cursor), ..) => self.scrubber.finish_step(now_ms, cursor),
            (Event::ManifestMissing, ..) => self.terms_repair = TermsRepair::Impossible,
            (Event::Terms(event), TermsRepair::Running(terms), _) => {
                terms.handle_event(worker, event)
            }
            (Event::Backfill(BackfillEvent::Blocks(event)), _, Some(sources)) => {
                (self.blocks).handle_event(&mut sources.build_context(now, worker), event)
            }
            (Event::Backfill(BackfillEvent::Checkpoints(event)), _, Some(sources)) => {
                (self.checkpoints).handle_event(&mut sources.build_context(now, worker), event)
            }
            (Event::HandoverItemSelected(request, cursor), _, Some(sources)) => {
                (self.handover).start_survey(&sources.build_context(now, worker), request, cursor)
            }
            _ => unreachable!("each job ends in the step that started it"),
        }
        Ok(())
    }

    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        self.update_former_source(now.monotonic_ms);
        self.retired
            .start_due_round(&mut self.worker, now.monotonic_ms);
        match &mut self.terms_repair {
            TermsRepair::Idle => match self.terms_reader.take_corrupt_segment() {
                Some(segment) => self.start_terms_repair(segment),
                None => self
                    .scrubber
                    .start_due_step(now.monotonic_ms, &mut self.worker),
            },
            TermsRepair::Running(terms) if terms.is_finished() => {
                tracing::info!("repaired a terms segment");
                self.terms_repair = TermsRepair::Idle;
            }
            TermsRepair::Running(terms) => terms.open_segments(&mut self.worker),
            TermsRepair::Preparing(_) | TermsRepair::Impossible => {}
        }
        if let Some(sources) = &self.sources
            && self.log.get_last_height() >= self.snapshot_height
        {
            let start_ms = *self.backfill_start_ms.get_or_insert(now.monotonic_ms);
            let context = &mut sources.build_context(now, &mut self.worker);
            if !self.blocks.is_complete() {
                self.last_incomplete_ms = now.monotonic_ms;
            }
            self.needs_complete_history = sources.committee.find_index(self.operator).is_none()
                && now.monotonic_ms - start_ms < sources.switch_deadline_ms
                && now.monotonic_ms - self.last_incomplete_ms < context.get_holder_timeout_ms();
            self.blocks.advance_step(context);
            if !self.is_pruning {
                self.checkpoints.advance_step(context);
            }
        }
        self.poll_worker(now.monotonic_ms)
    }

    fn poll_worker(&mut self, now_ms: u64) -> Vec<Action> {
        let former_source = self.get_former_source();
        let is_source = |peer, item: &Item| match item {
            Item::History { .. } => self.blocks.is_source(peer),
            Item::RetiredPages(index) if !self.retired.is_source(peer, *index) => false,
            _ => Some(peer) != former_source,
        };
        let mut actions = Vec::new();
        for action in self.worker.poll_actions(now_ms, is_source) {
            if let Action::Send {
                to,
                message: Message::Request(Item::History { .. }),
            } = action
            {
                let limit = self.blocks.get_page_limit().map(Message::LimitNextPage);
                actions.extend(limit.map(|message| Action::Send { to, message }));
            }
            actions.push(action);
        }
        actions
    }

    fn start_terms_repair(&mut self, segment: u64) {
        tracing::warn!("terms segment {segment} is corrupt");
        self.terms_repair = TermsRepair::Preparing(segment);
        let context = self.context.clone();
        self.worker.run_job("read_manifest", move || {
            let registry_id = context.genesis.compute_registry_id();
            let manifest = read_manifests(&context)?.into_iter().find(|manifest| {
                segment < manifest.summary.terms.size / SEGMENT_TERMS
                    && manifest.verify(&registry_id).is_ok()
            });
            Ok(manifest.map_or(Event::ManifestMissing, |manifest| {
                Event::ManifestVerified(Arc::new(manifest))
            }))
        });
    }
}
