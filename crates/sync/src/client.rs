//! The client: fetches and stores a snapshot and its terms.
//!
//! The steps are manifest, committee, ancestry, terms, snapshot. Terms are immutable and take
//! longest, so they are fetched under whichever manifest came first, and the snapshot is chosen again after
//! them. A change of snapshot starts over from the manifest and keeps everything that matches.
//! The last terms are deferred until after the snapshot, so that the link stays busy while the
//! operator loads it and executes the later blocks.
//!
//! Beside a running ledger the client defers nothing, and changes no file that the ledger uses
//! until `install_snapshot`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vidalia_crypto::SignatureScheme;
use vidalia_guard::RestartBound;
use vidalia_ledger::{
    ChunkId, LedgerContext, LedgerResult, Manifest, PagedManifest, Section, SnapshotAssembler,
    decode_governance, read_served_manifests, verify_chunk,
};
use vidalia_storage::StagedTerms;
use vidalia_types::{
    BlockHash, BlsPublicKey, Committee, Epoch, Hash, Height, Now, OperatorId, OperatorIdentity,
    Queue, decode,
};

use crate::{
    Action, Completion, Item, Message, Offer, SignedState, SyncPhase, SyncProgress,
    action::Event,
    ancestry::{AncestryCheck, Placement},
    backfill::Context,
    discovery::{MAX_PEERS, PeerDiscovery},
    offers::OfferTable,
    progress::RateMeter,
    terms::TermsTransfer,
    worker::Worker,
};

/// Interval at which peers are asked for their offers and the choice of snapshot is reviewed.
const REVIEW_INTERVAL_MS: u64 = 1_000;
/// Interval of progress reports in the log.
const REPORT_INTERVAL_MS: u64 = 5_000;
/// Time for which the client waits for an agreed offer before it accepts a fallback offer.
const AGREEMENT_TIMEOUT_MS: u64 = 3_000;
/// Time without valid data after which the snapshot is chosen again.
const STALL_TIMEOUT_MS: u64 = 20_000;

enum Step {
    /// Results of jobs from an earlier step are dropped here.
    Selection,
    Manifest,
    TermsRoots(Box<PagedManifest>),
    Committee(Arc<Manifest>),
    Ancestry(Arc<Manifest>, Box<AncestryCheck>),
    /// The own block is no ancestor of a snapshot of the registry's chain.
    Conflict,
    Terms(Arc<Manifest>),
    /// A job is opening the assembler.
    Reuse,
    /// The chunks to fetch. A job copies the local ones meanwhile.
    Snapshot(Arc<SnapshotAssembler>, BTreeSet<ChunkId>),
    /// The snapshot is complete, and waits for the ledger to end.
    Staged(Arc<SnapshotAssembler>),
    /// A job is completing the snapshot file.
    Publication,
    DeferredTerms,
    Finished,
}

/// Rebuilds the state in a `LedgerContext`, which no `Ledger` may use before the action
/// `SnapshotStored` or `Finished`, unless `enable_staging` is called.
pub struct SyncClient {
    context: LedgerContext,
    operator: OperatorId,
    worker: Worker,
    offers: OfferTable,
    has_new_offers: bool,
    /// Set from the stall of an agreed target until the next one has given its committee. The
    /// members that agreed may have left long ago, so that target need only be signed.
    is_agreement_suspect: bool,
    discovery: PeerDiscovery,
    /// Whether operators were reported that the committee of the target does not know.
    has_new_peers: bool,
    staged_terms: Option<Arc<StagedTerms>>,
    /// The last signed state of the ledger beside which the client runs.
    replaced_state: Option<SignedState>,
    /// The snapshot being fetched.
    target: Option<Offer>,
    /// The peers that have denied a chunk of `target`, if it was agreed when its chunks were first
    /// requested. The others may serve it although they no longer offer it.
    chunk_deniers: Option<BTreeSet<OperatorId>>,
    step: Step,
    /// The governance chunks of the latest manifest; `None` until one has arrived.
    governance_chunks: BTreeMap<ChunkId, Option<Vec<u8>>>,
    /// The key in the latest fetched governance state.
    group_key: Option<BlsPublicKey>,
    bound: Option<RestartBound>,
    own_block: Option<(Height, BlockHash)>,
    terms: Option<TermsTransfer>,
    start_ms: u64,
    last_event_ms: u64,
    next_review_ms: u64,
    next_report_ms: u64,
    remaining_snapshot_bytes: u64,
    rate_meter: RateMeter,
    /// The fields that `get_progress` does not derive.
    progress: SyncProgress,
}

impl SyncClient {
    /// Returns a client for a snapshot at `min_height` or above. Without a valid `group_key`, it
    /// trusts what `f + 1` members agree on. These are the founders until `set_committee`;
    /// `peers` are further sources.
    #[expect(clippy::too_many_arguments, reason = "all are required")]
    pub fn new(
        now: Now,
        context: LedgerContext,
        scheme: Arc<dyn SignatureScheme>,
        operator: OperatorId,
        peers: Vec<OperatorId>,
        group_key: Option<BlsPublicKey>,
        min_height: Height,
        seed: [u8; 32],
    ) -> Self {
        let offers = OfferTable::new(context.genesis.clone(), scheme, min_height);
        let founders = offers.get_committee().clone();
        let mut client = Self {
            offers,
            is_agreement_suspect: false,
            discovery: PeerDiscovery::new(&founders),
            has_new_peers: false,
            staged_terms: None,
            replaced_state: None,
            context,
            operator,
            worker: Worker::new(Queue::Transfer, operator, seed),
            has_new_offers: false,
            target: None,
            chunk_deniers: None,
            step: Step::Selection,
            governance_chunks: BTreeMap::new(),
            group_key: None,
            bound: None,
            own_block: None,
            terms: None,
            start_ms: now.monotonic_ms,
            last_event_ms: now.monotonic_ms,
            next_review_ms: now.monotonic_ms,
            next_report_ms: now.monotonic_ms + REPORT_INTERVAL_MS,
            remaining_snapshot_bytes: 0,
            rate_meter: RateMeter::default(),
            progress: SyncProgress::default(),
        };
        client.set_committee(&founders, group_key);
        client.add_peers(peers);
        client
    }

    /// Returns the newest committee that the client knows, and the group key of its snapshots.
    pub(crate) fn get_committee(&self) -> (&Committee, Option<BlsPublicKey>) {
        (self.offers.get_committee(), self.group_key)
    }

    /// Without a `bound`, the client takes only a state of the first epoch or of one that has ended.
    pub fn set_restart_bound(&mut self, bound: Option<RestartBound>) {
        self.bound = bound;
    }

    /// Makes the client refuse a snapshot that has another hash at the height of `own_block`.
    pub fn require_ancestor(&mut self, own_block: Option<(Height, BlockHash)>) {
        self.own_block = own_block;
    }

    /// Returns whether the registry's chain lacks the required ancestor. The client can then be dropped.
    pub fn has_conflict(&self) -> bool {
        matches!(self.step, Step::Conflict) && self.is_idle()
    }

    /// Lets the client run beside a ledger. Call it before the first poll.
    pub fn enable_staging(&mut self) {
        self.staged_terms = Some(Arc::new(StagedTerms::new(self.context.bulk.clone())));
    }

    /// Returns the height of the staged snapshot, once it is complete and verified.
    pub fn get_staged_height(&self) -> Option<Height> {
        let target = self.target.filter(|_| matches!(self.step, Step::Staged(_)));
        target.map(|target| target.summary.height)
    }

    /// Has `install_snapshot` keep `state`, which proves the blocks of the log to other operators.
    pub fn set_replaced_state(&mut self, state: SignedState) {
        self.replaced_state = Some(state);
    }

    /// Replaces the local state with the staged snapshot. No ledger may be running.
    ///
    /// # Panics
    /// If `get_staged_height` returns `None`.
    pub fn install_snapshot(&mut self) {
        let Step::Staged(assembler) = &self.step else {
            panic!("no snapshot is staged");
        };
        self.publish_snapshot(assembler.clone());
    }

    fn publish_snapshot(&mut self, assembler: Arc<SnapshotAssembler>) {
        let staged = self.staged_terms.take().zip(self.target);
        self.step = Step::Publication;
        let (context, replaced_state) = (self.context.clone(), self.replaced_state);
        self.worker.run_job("finish_snapshot", move || {
            store_replaced_state(&context, replaced_state)?;
            if let Some((staged_terms, target)) = staged {
                staged_terms.install_segments(target.summary.terms.size)?;
            }
            assembler.finish().map(|()| Event::SnapshotStored)
        });
    }

    /// Returns whether no job is running or waits for the next poll.
    fn is_idle(&self) -> bool {
        !self.worker.has_running_jobs()
    }

    /// Returns whether a quorum, this operator included, has no snapshot, and no other peer has
    /// offered a usable one in time. The client can then be dropped.
    pub fn is_snapshot_unavailable(&self, now: Now) -> bool {
        let members = (self.offers.iterate_empty_peers(now.monotonic_ms)).chain([self.operator]);
        matches!(self.step, Step::Selection)
            && self.is_idle()
            && now.monotonic_ms >= self.last_event_ms + 2 * AGREEMENT_TIMEOUT_MS
            && self
                .offers
                .get_committee()
                .count_members(members)
                .has_quorum()
    }

    /// Counts the members of `committee` unless a later one is known. Earlier peers stay sources.
    /// Trusts `group_key` unless a key is known.
    pub fn set_committee(&mut self, committee: &Committee, group_key: Option<BlsPublicKey>) {
        if self.offers.try_set_committee(committee, group_key) {
            let peers = Vec::from_iter(self.worker.fetcher.iterate_peers());
            self.worker.fetcher.set_committee(committee, self.operator);
            self.add_peers(peers);
            self.discovery = PeerDiscovery::new(committee);
        }
    }

    fn add_peers(&mut self, peers: impl IntoIterator<Item = OperatorId>) {
        for peer in peers.into_iter().filter(|peer| *peer != self.operator) {
            self.worker.fetcher.add_peer(peer);
        }
    }

    fn connect_peers(&mut self, identities: Vec<OperatorIdentity>) {
        self.add_peers(identities.iter().map(|identity| identity.id));
        self.worker.push_action(Action::AddPeers(identities));
        // A peer is a source only once it has made an offer.
        self.worker.broadcast_message(&Message::ListOffers);
    }

    fn list_known_operators(&self) -> Vec<OperatorId> {
        (self.worker.fetcher.iterate_peers())
            .chain([self.operator])
            .collect()
    }

    fn handle_reported_peers(&mut self, from: OperatorId, identities: Vec<OperatorIdentity>) {
        let mut identities = self.discovery.record_report(from, identities);
        let known = self.list_known_operators();
        identities.retain(|identity| !known.contains(&identity.id));
        identities.truncate((2 * MAX_PEERS).saturating_sub(known.len()));
        if !identities.is_empty() {
            self.has_new_peers = true;
            self.connect_peers(identities);
        }
    }

    /// Handles an offer or a response, and ignores requests.
    pub fn handle_message(&mut self, now: Now, from: OperatorId, message: Message) {
        let (now_ms, worker) = (now.monotonic_ms, &mut self.worker);
        match message {
            Message::Offers(offers) if worker.fetcher.is_usable(now_ms, from) => {
                self.offers.set_offers(now_ms, from, offers);
                self.has_new_offers = true;
            }
            Message::Peers(identities) => self.handle_reported_peers(from, identities),
            Message::Response { item, bytes } => {
                if let Step::Ancestry(_, check) = &mut self.step {
                    check.handle_response(from, item, bytes.as_deref().unwrap_or_default());
                }
                let is_needed = worker.accept_response(now_ms, from, item, bytes.is_some());
                if let (Item::Chunk(id), None, Step::Snapshot(_, missing), Some(deniers)) =
                    (item, &bytes, &self.step, &mut self.chunk_deniers)
                    && missing.contains(&id)
                {
                    deniers.insert(from);
                }
                if let Some(bytes) = bytes.filter(|_| is_needed) {
                    self.verify_response(from, item, bytes);
                }
            }
            _ => {}
        }
    }

    fn verify_response(&mut self, peer: OperatorId, item: Item, bytes: Vec<u8>) {
        self.progress.fetched_bytes += bytes.len() as u64;
        let worker = &mut self.worker;
        match (item, &self.step, &mut self.terms) {
            (Item::Manifest(_), ..) => {
                let target = self.target;
                worker.run_verification("verify_manifest", peer, item, move || {
                    let manifest = target.and_then(|target| verify_manifest(&target, &bytes));
                    Ok(manifest.map(|manifest| Event::PagedManifestVerified(Box::new(manifest))))
                });
            }
            (Item::TermsRoots { page_index, .. }, Step::TermsRoots(paged), _) => {
                let page = paged.describe_page(page_index);
                worker.run_verification("verify_manifest", peer, item, move || {
                    let roots = decode::<Vec<Hash>>(&bytes)
                        .ok()
                        .filter(|roots| page.verify_roots(roots));
                    Ok(roots.map(|roots| Event::TermsRootsVerified(page_index, roots)))
                });
            }
            (Item::Terms { start, end }, _, Some(terms)) => {
                self.progress.fetched_terms_bytes += bytes.len() as u64;
                terms.verify_response(worker, peer, start..end, bytes);
            }
            (Item::Chunk(id), Step::Snapshot(assembler, _), _) => {
                let assembler = assembler.clone();
                worker.run_verification("store_chunk", peer, item, move || {
                    let result =
                        verify_chunk(&id, &bytes).then(|| assembler.add_chunk(&id, &bytes));
                    Ok(result.transpose()?.map(|()| Event::ChunkStored(id)))
                });
            }
            (Item::Chunk(id), ..) => {
                worker.run_verification("verify_chunk", peer, item, move || {
                    Ok(verify_chunk(&id, &bytes).then_some(Event::GovernanceVerified(id, bytes)))
                })
            }
            _ => unreachable!("only requested items are accepted"),
        }
    }

    /// Handles the result of one of this client's jobs. An error is a local failure, such as a
    /// full disk; a new client continues from what is stored.
    pub fn handle_completion(&mut self, now: Now, completion: Completion) -> LedgerResult<()> {
        let Some(event) = self.worker.finish_job(now.monotonic_ms, completion)? else {
            return Ok(());
        };
        if !matches!(event, Event::Invalid(_)) {
            self.last_event_ms = now.monotonic_ms;
        }
        match (event, &mut self.step, &mut self.terms) {
            (Event::Invalid(peer), ..) => {
                if !self.progress.banned_peers.contains(&peer) {
                    self.progress.banned_peers.push(peer);
                }
                self.offers.set_offers(now.monotonic_ms, peer, Vec::new());
            }
            (Event::PagedManifestVerified(paged), Step::Manifest, _) => {
                self.start_terms_roots(paged)?
            }
            (Event::TermsRootsVerified(page_index, roots), Step::TermsRoots(paged), _) => {
                paged.add_page(page_index, roots);
                self.try_finish_manifest()?;
            }
            (Event::GovernanceVerified(id, bytes), Step::Committee(manifest), _) => {
                let manifest = manifest.clone();
                self.governance_chunks.insert(id, Some(bytes));
                self.try_finish_committee(manifest)?;
            }
            (Event::Terms(event), Step::Terms(_) | Step::DeferredTerms, Some(terms)) => {
                terms.handle_event(&mut self.worker, event)
            }
            (Event::AssemblerOpened(assembler), Step::Reuse, _) => {
                let agreed = self.target.filter(|target| self.offers.is_agreed(target));
                self.chunk_deniers = agreed.map(|_| [self.operator].into());
                self.remaining_snapshot_bytes = 0;
                self.step = Step::Snapshot(assembler.clone(), BTreeSet::new());
                self.fetch_chunks(assembler.list_remote_chunks());
                self.worker.run_job("reuse_chunks", move || {
                    assembler.reuse_chunks().map(Event::ChunksReused)
                });
            }
            (Event::ChunksReused(damaged), ..) => self.fetch_chunks(damaged),
            (Event::ChunkStored(id), Step::Snapshot(_, missing), _) => {
                missing.remove(&id);
                self.remaining_snapshot_bytes -= estimate_bytes(&[id]);
            }
            (Event::SnapshotStored, _, terms) => {
                match terms
                    .as_mut()
                    .and_then(TermsTransfer::resume_deferred_segments)
                {
                    Some(first_terms_segment) => {
                        self.step = Step::DeferredTerms;
                        self.worker.push_action(Action::SnapshotStored {
                            first_terms_segment,
                        });
                    }
                    None => self.finish_sync(),
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Has no effect after the target was abandoned.
    fn fetch_chunks(&mut self, ids: Vec<ChunkId>) {
        if let Step::Snapshot(_, missing) = &mut self.step {
            self.remaining_snapshot_bytes += estimate_bytes(&ids);
            (ids.iter()).for_each(|id| self.worker.fetcher.add_item(Item::Chunk(*id)));
            missing.extend(ids);
        }
    }

    fn finish_sync(&mut self) {
        self.step = Step::Finished;
        self.report_progress();
        self.worker.push_action(Action::Finished);
    }

    fn start_terms_roots(&mut self, paged: Box<PagedManifest>) -> LedgerResult<()> {
        let root = paged.compute_state_root();
        for page_index in 0..paged.count_pages() {
            (self.worker.fetcher).add_item(Item::TermsRoots { root, page_index });
        }
        self.step = Step::TermsRoots(paged);
        self.try_finish_manifest()
    }

    fn try_finish_manifest(&mut self) -> LedgerResult<()> {
        if let Step::TermsRoots(paged) = &self.step
            && let Some(manifest) = paged.try_build_manifest()
        {
            self.start_committee(Arc::new(manifest))?;
        }
        Ok(())
    }

    fn start_committee(&mut self, manifest: Arc<Manifest>) -> LedgerResult<()> {
        let ids = manifest.list_chunks();
        self.remaining_snapshot_bytes = estimate_bytes(&ids);
        let mut earlier_chunks = std::mem::take(&mut self.governance_chunks);
        for id in ids
            .into_iter()
            .filter(|id| id.section == Section::Governance)
        {
            let bytes = earlier_chunks.remove(&id).flatten();
            if bytes.is_none() {
                self.worker.fetcher.add_item(Item::Chunk(id));
            }
            self.governance_chunks.insert(id, bytes);
        }
        self.step = Step::Committee(manifest.clone());
        self.try_finish_committee(manifest)
    }

    /// Once all governance chunks are present, adds their operators as peers.
    fn try_finish_committee(&mut self, manifest: Arc<Manifest>) -> LedgerResult<()> {
        let chunks = self.governance_chunks.values().map(Option::as_deref);
        if let Some(chunks) = chunks.collect::<Option<Vec<_>>>() {
            let governance = decode_governance(&self.context.genesis, &chunks)?;
            self.set_committee(governance.get_committee(), governance.get_group_key());
            self.group_key = governance.get_group_key();
            self.connect_peers(governance.get_peers());
            (self.is_agreement_suspect, self.has_new_peers) = (false, false);
            // The first epoch has no restart, and its states have no group key.
            match manifest.position.epoch {
                Epoch(0) => self.start_terms(manifest),
                _ => self.step = Step::Ancestry(manifest, Box::default()),
            }
        }
        Ok(())
    }

    fn advance_ancestry_check(&mut self, now_ms: u64) {
        let (Step::Ancestry(manifest, check), Some(verifier)) =
            (&mut self.step, self.offers.get_verifier())
        else {
            return;
        };
        let mut context = Context {
            now_ms,
            operator: self.operator,
            committee: self.offers.get_committee(),
            former_source: None,
            verifier,
            worker: &mut self.worker,
        };
        let (manifest, height) = (manifest.clone(), manifest.summary.height);
        match check.poll_placement(&mut context, &manifest, self.bound, self.own_block) {
            None => {}
            Some(Placement::Accepted) => self.start_terms(manifest),
            Some(Placement::Unconfirmed) => {
                tracing::warn!(%height, "too few members confirm a snapshot from before their last restart");
                (self.target.iter()).for_each(|target| self.offers.mark_unconfirmed(target));
                self.abandon_target();
            }
            Some(Placement::Conflicting) => {
                tracing::error!(%height, own_block = ?self.own_block, "the own block is no ancestor of a signed snapshot");
                self.step = Step::Conflict;
            }
        }
    }

    fn start_terms(&mut self, manifest: Arc<Manifest>) {
        match &mut self.terms {
            Some(terms) => terms.set_manifest(manifest.clone()),
            None => {
                let directory = match &self.staged_terms {
                    Some(staged_terms) => staged_terms.clone(),
                    None => self.context.bulk.clone(),
                };
                self.terms = Some(TermsTransfer::new(directory, manifest.clone()))
            }
        }
        self.step = Step::Terms(manifest);
    }

    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        let now_ms = now.monotonic_ms;
        if now_ms >= self.next_review_ms && !matches!(self.step, Step::Finished) {
            self.review_target(now_ms);
        }
        self.advance_ancestry_check(now_ms);
        self.advance_step(now_ms);
        // A peer with another snapshot serves the terms and chunks that it shares with the target.
        let is_source = |peer, item: &Item| match (item, &self.target) {
            (Item::Manifest(_) | Item::TermsRoots { .. }, Some(target)) => {
                self.offers.has_offer(peer, target)
            }
            _ => self.offers.has_any_offer(peer),
        };
        self.worker.poll_actions(now_ms, is_source)
    }

    /// Asks for offers, and abandons a target that has stalled or that honest peers have pruned.
    fn review_target(&mut self, now_ms: u64) {
        self.next_review_ms = now_ms + REVIEW_INTERVAL_MS;
        self.worker.broadcast_message(&Message::ListOffers);
        self.worker
            .broadcast_message(&Message::ListPeers(self.list_known_operators()));
        self.offers.expire_offers(now_ms);
        self.has_new_offers = true;
        let done_bytes = self.progress.fetched_bytes + self.get_reused_bytes();
        self.rate_meter.add_sample(now_ms, done_bytes);
        if now_ms >= self.next_report_ms {
            self.next_report_ms = now_ms + REPORT_INTERVAL_MS;
            self.report_progress();
        }
        let Some(target) = self.target else {
            if now_ms - self.start_ms > AGREEMENT_TIMEOUT_MS
                && self.select_offer(now_ms, true).is_none()
            {
                self.offers.clear_unconfirmed();
            }
            return;
        };
        let needs_target = match &self.step {
            Step::Manifest | Step::TermsRoots(_) | Step::Committee(..) | Step::Ancestry(..) => true,
            Step::Snapshot(_, missing) => !missing.is_empty(),
            _ => false,
        };
        let needs_committee = matches!(self.step, Step::Terms(_)) && self.has_new_peers;
        if needs_target && now_ms - self.last_event_ms >= STALL_TIMEOUT_MS {
            self.is_agreement_suspect =
                !self.is_agreement_suspect && self.offers.is_agreed(&target);
            self.offers.record_failure(&target);
            self.abandon_target();
        } else if (needs_target || needs_committee)
            && !self.is_agreement_suspect
            && !self.offers.is_agreed(&target)
            && !self.is_target_retained()
            && self.select_offer(now_ms, needs_committee).is_some()
        {
            self.abandon_target();
        }
    }

    /// Returns whether an honest member may still serve the chunks of the target.
    fn is_target_retained(&self) -> bool {
        matches!(self.step, Step::Snapshot(..))
            && self.chunk_deniers.as_ref().is_some_and(|deniers| {
                let committee = self.offers.get_committee();
                !committee
                    .count_members(deniers.iter().copied())
                    .has_quorum()
            })
    }

    /// Returns the highest agreed offer or, with `allows_fallback`, else a fallback offer.
    fn select_offer(&mut self, now_ms: u64, allows_fallback: bool) -> Option<Offer> {
        let agreed = self.offers.select_agreed_offer(now_ms);
        if allows_fallback && (agreed.is_none() || self.is_agreement_suspect) {
            return self.offers.select_fallback_offer(now_ms).or(agreed);
        }
        agreed
    }

    fn abandon_target(&mut self) {
        self.worker.fetcher.retain_items(|_| false);
        (self.target, self.step, self.has_new_offers) = (None, Step::Selection, true);
    }

    fn advance_step(&mut self, now_ms: u64) {
        let is_idle = self.is_idle();
        match (&self.step, &mut self.terms) {
            (Step::Terms(_), Some(terms)) if !terms.is_finished() => {
                if self.staged_terms.is_none() {
                    terms.defer_segments(&mut self.worker);
                }
                terms.open_segments(&mut self.worker)
            }
            (Step::DeferredTerms, Some(terms)) if !terms.is_finished() => {
                terms.open_segments(&mut self.worker)
            }
            (Step::DeferredTerms, _) if is_idle => self.finish_sync(),
            (Step::Terms(manifest), _) => {
                let newest = self.offers.select_agreed_offer(now_ms);
                if newest.is_some_and(|newest| newest.summary.height > manifest.summary.height) {
                    self.abandon_target();
                    return;
                }
                let (context, manifest) = (self.context.clone(), Manifest::clone(manifest));
                let chunks = self.governance_chunks.clone();
                self.step = Step::Reuse;
                self.worker.run_job("open_snapshot", move || {
                    let assembler = SnapshotAssembler::open(&context, manifest)?;
                    for (id, bytes) in &chunks {
                        bytes
                            .iter()
                            .try_for_each(|bytes| assembler.add_chunk(id, bytes))?;
                    }
                    Ok(Event::AssemblerOpened(Arc::new(assembler)))
                });
            }
            (Step::Snapshot(assembler, missing), _) if missing.is_empty() && is_idle => {
                if self.staged_terms.is_some() {
                    self.step = Step::Staged(assembler.clone());
                } else {
                    self.publish_snapshot(assembler.clone());
                }
            }
            (Step::Selection, _) if self.has_new_offers && is_idle => {
                self.has_new_offers = false;
                self.target =
                    self.select_offer(now_ms, now_ms - self.start_ms >= AGREEMENT_TIMEOUT_MS);
                if let Some(Offer { summary, .. }) = &self.target {
                    tracing::info!(
                        "state sync fetches the snapshot at height {}",
                        summary.height
                    );
                    self.worker
                        .fetcher
                        .add_item(Item::Manifest(summary.compute_root()));
                    (self.step, self.last_event_ms) = (Step::Manifest, now_ms);
                }
            }
            _ => {}
        }
    }

    fn get_reused_bytes(&self) -> u64 {
        self.terms.as_ref().map_or(0, |terms| terms.reused_bytes)
    }

    pub fn get_progress(&self) -> SyncProgress {
        let phase = match self.step {
            Step::Selection => SyncPhase::WaitingForSnapshot,
            Step::Manifest | Step::TermsRoots(_) => SyncPhase::Manifest,
            Step::Committee(..) | Step::Ancestry(..) | Step::Conflict => SyncPhase::Committee,
            Step::Terms(_) | Step::DeferredTerms => SyncPhase::Terms,
            Step::Reuse | Step::Snapshot(..) | Step::Staged(_) | Step::Publication => {
                SyncPhase::Snapshot
            }
            Step::Finished => SyncPhase::Finished,
        };
        let terms_bytes = self
            .terms
            .as_ref()
            .map(TermsTransfer::estimate_remaining_bytes);
        let remaining_bytes = terms_bytes.unwrap_or(0) + self.remaining_snapshot_bytes;
        let bytes_per_second = self.rate_meter.get_bytes_per_second();
        SyncProgress {
            phase,
            height: self.target.map(|target| target.summary.height),
            reused_terms_bytes: self.get_reused_bytes(),
            remaining_bytes,
            bytes_per_second,
            remaining_seconds: terms_bytes.and(remaining_bytes.checked_div(bytes_per_second)),
            ..self.progress.clone()
        }
    }

    fn report_progress(&self) {
        let progress = self.get_progress();
        if progress.phase == SyncPhase::WaitingForSnapshot {
            tracing::warn!(
                "too few peers offer a usable snapshot; if the committee has changed, set \
                 group_public_key and list a current operator in peers.identity_files"
            );
        }
        tracing::info!(
            phase = ?progress.phase,
            fetched_bytes = progress.fetched_bytes,
            fetched_terms_bytes = progress.fetched_terms_bytes,
            reused_terms_bytes = progress.reused_terms_bytes,
            remaining_bytes = progress.remaining_bytes,
            bytes_per_second = progress.bytes_per_second,
            remaining_seconds = progress.remaining_seconds,
            "state sync"
        );
    }
}

/// Stores `state`, or else that of the newest snapshot, because no peer may have the next block.
fn store_replaced_state(context: &LedgerContext, state: Option<SignedState>) -> LedgerResult<()> {
    let snapshot_states = (read_served_manifests(context)?.into_iter()).filter_map(|manifest| {
        Some(SignedState {
            checkpoint: manifest.checkpoint?,
            summary: manifest.summary,
        })
    });
    let highest = snapshot_states
        .chain(state)
        .max_by_key(|state| state.summary.height);
    Ok(highest.map_or(Ok(()), |state| state.write_file(&*context.bulk))?)
}

/// Returns the manifest in `bytes`, if it is that of `offer`.
fn verify_manifest(offer: &Offer, bytes: &[u8]) -> Option<PagedManifest> {
    let mut manifest: Manifest = decode(bytes).ok()?;
    // One state may have several checkpoints, and only that of `offer` is trusted.
    manifest.checkpoint = offer.checkpoint;
    (manifest.summary == offer.summary).then(|| PagedManifest::new(manifest).ok())?
}

fn estimate_bytes(ids: &[ChunkId]) -> u64 {
    ids.iter().map(ChunkId::estimate_bytes).sum()
}
