//! Repairs that run while the operator votes and signs: corrupt terms, and gaps in the history.

use std::sync::Arc;

use vidalia_crypto::SignatureScheme;
use vidalia_governance::Governance;
use vidalia_ledger::{LedgerContext, LedgerReader, LedgerResult, read_manifests};
use vidalia_storage::{LogReader, SEGMENT_TERMS, TermsReader};
use vidalia_types::{Now, OperatorId, Queue};

use crate::{
    Action, Completion, Item, Message, action::Event, backfill::Backfill,
    offers::CheckpointVerifier, scrub::Scrubber, terms::TermsTransfer, worker::Worker,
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
    backfill: Option<Backfill>,
    scrubber: Scrubber,
    /// `None` until there is a group key.
    verifier: Option<CheckpointVerifier>,
    fault_limit: usize,
}

impl RepairClient {
    /// Returns a client for the ledger of `reader`. It backfills `log`, if that is set.
    pub fn new(
        context: LedgerContext,
        scheme: Arc<dyn SignatureScheme>,
        operator: OperatorId,
        reader: &LedgerReader,
        log: Option<LogReader>,
        seed: [u8; 32],
    ) -> Self {
        Self {
            scrubber: Scrubber::new(reader.get_terms_reader(), log.clone(), seed),
            backfill: log.map(|log| Backfill::new(context.genesis.compute_registry_id(), log)),
            context,
            scheme,
            operator,
            worker: Worker::new(Queue::Background, operator, seed),
            terms_reader: reader.get_terms_reader(),
            terms_repair: TermsRepair::Idle,
            verifier: None,
            fault_limit: 0,
        }
    }

    /// Makes the committee of `governance` the peers. Call it at the start and in each new epoch.
    pub fn set_governance(&mut self, governance: &Governance) {
        let committee = governance.get_committee();
        self.worker.fetcher.set_committee(committee, self.operator);
        self.fault_limit = committee.get_fault_limit();
        let group_key = governance.get_group_key();
        self.verifier =
            group_key.and_then(|key| CheckpointVerifier::new(self.scheme.clone(), &key));
    }

    /// Returns whether corrupt terms are in a segment that the ledger appends to or that no local
    /// snapshot covers. The caller must then drop the ledger and run a `SyncClient`.
    pub fn is_rebuild_required(&self) -> bool {
        matches!(self.terms_repair, TermsRepair::Impossible)
    }

    /// Handles a response, and ignores other messages.
    pub fn handle_message(&mut self, now: Now, from: OperatorId, message: Message) {
        let Message::Response { item, bytes } = message else {
            return;
        };
        let (now_ms, worker) = (now.monotonic_ms, &mut self.worker);
        let is_needed = worker.accept_response(now_ms, from, item, bytes.is_some());
        let Some(bytes) = bytes.filter(|_| worker.fetcher.is_usable(now_ms, from)) else {
            return;
        };
        match (
            item,
            &mut self.terms_repair,
            self.backfill.as_mut().zip(self.verifier.as_ref()),
        ) {
            (Item::Terms { start, end }, TermsRepair::Running(terms), _) if is_needed => {
                terms.verify_response(worker, from, start..end, bytes);
            }
            (Item::History { .. }, _, Some((backfill, verifier))) if is_needed => {
                backfill.verify_response(worker, verifier.clone(), (from, item), bytes);
            }
            (Item::ExecutionsHash { start, end }, _, Some((backfill, _))) => {
                backfill.add_confirmation(
                    now_ms,
                    worker,
                    self.fault_limit,
                    (from, start..end),
                    &bytes,
                );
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
        match (event, &mut self.terms_repair, &mut self.backfill) {
            (Event::Invalid(_), ..) => {}
            (Event::ManifestVerified(manifest), TermsRepair::Preparing(segment), _) => {
                let terms = TermsTransfer::new(self.context.bulk.clone(), manifest);
                self.terms_repair = TermsRepair::Running(terms.restrict_to_segment(*segment));
            }
            (Event::Scrubbed(cursor), ..) => self.scrubber.finish_step(now_ms, cursor),
            (Event::ManifestMissing, ..) => self.terms_repair = TermsRepair::Impossible,
            (Event::Terms(event), TermsRepair::Running(terms), _) => {
                terms.handle_event(worker, event)
            }
            (Event::Backfill(event), _, Some(backfill)) => {
                backfill.handle_event(now_ms, worker, event)
            }
            _ => unreachable!("each job ends in the step that started it"),
        }
        Ok(())
    }

    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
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
        if let Some(backfill) = self.backfill.as_mut().filter(|_| self.verifier.is_some()) {
            backfill.advance_step(now.monotonic_ms, &mut self.worker);
        }
        self.worker.poll_actions(now.monotonic_ms, |_, _| true)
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
